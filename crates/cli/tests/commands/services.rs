//! A feed, a shared table and a visit, through a backup and a restore.

use std::io::Read;
use std::process::{Command, Stdio};

use loom_local::{LocalCluster, Options};

use crate::APPLICATION;
use crate::shell::Shell;

fn unfounded() -> (LocalCluster, Shell) {
    let environment = vec![(APPLICATION.into(), "fair".into())];
    let cluster =
        LocalCluster::start_unfounded(Options { nodes: 1, cores: 2, environment, ..Options::default() }).unwrap();
    let loom = Shell::of(&cluster);
    (cluster, loom)
}

pub(crate) fn a_restored_world_has_its_feed_and_its_tables_and_its_visits_lapse() {
    let (cluster, loom) = unfounded();
    loom.says("init --tolerate 0", "Its id is");
    loom.says(r#"call / pitch {"tent":"a"}"#, "{}");
    loom.says(r#"call / reprice {"ballast":1500000}"#, "1");
    loom.soon_says(r#"call /tent:a sell {"id":1}"#, "1");
    loom.says(r#"call /tent:a sell {"id":2}"#, "1");
    loom.soon_says("feed sales --consumer audit", r#""id":2"#);
    loom.says("call /tent:a loom.attend", "visit");
    loom.says(r#"call /tent:a sell {"id":3}"#, "1");
    let file = cluster.folder().join("world").display().to_string();
    loom.says(&format!("backup {file}"), "contexts");
    loom.soon_says("feed sales", r#""id":3"#);
    let (_, records) = loom.run("feed sales");
    loom.ends_with(1, "feed gifts", "no feed");

    let (_restored, loom) = unfounded();
    loom.says(&format!("restore {file} --tolerate 0"), "contexts");
    assert_eq!(loom.json("call /tent:a books")["ok"][0], 1);
    loom.soon_says("feed sales", &records);
    assert_eq!(loom.run("feed sales --consumer audit").1.trim(), records.lines().last().unwrap());
    assert_eq!(loom.run("feed sales").1, records);
    loom.soon_says("call /tent:a books", "lapsed");
}

pub(crate) fn one_entry_of_a_map_can_be_inspected() {
    let (_cluster, loom) = unfounded();
    loom.says("init --tolerate 0", "Its id is");
    loom.says(r#"call / pitch {"tent":"a"}"#, "{}");
    loom.says(r#"call /tent:a seat {"player":"7","table":3}"#, "{}");
    loom.says(r#"call /tent:a seat {"player":"bob","table":4}"#, "{}");
    assert_eq!(loom.json("inspect /tent:a tables 7")["fields"], serde_json::json!({"tables": {"7": 3}}));
    assert_eq!(loom.json("inspect /tent:a tables cyd")["fields"], serde_json::json!({"tables": {}}));
    loom.ends_with(1, "inspect /tent:a tables a/b", "keys of another type");
    loom.ends_with(1, "inspect /tent:a edition 1", "no map `edition`");
}

pub(crate) fn a_command_whose_reader_stops_early_fails_and_acknowledges_nothing() {
    let (_cluster, loom) = unfounded();
    loom.says("init --tolerate 0", "Its id is");
    loom.says(r#"call / pitch {"tent":"a"}"#, "{}");
    (1..=3).for_each(|id| loom.says(&format!(r#"call /tent:a sell {{"id":{id}}}"#), ""));
    loom.soon_says("feed sales", r#""id":3"#);
    let command = |arguments: &str| {
        let mut command = Command::new(env!("CARGO_BIN_EXE_loom"));
        command.env_clear().env("LOOM_ADDRESS", &loom.0).args(arguments.split(' '));
        command
    };

    // The second reader takes all that the pipe has, as `head` does.
    for bytes in [1, 1 << 16] {
        let mut feed = command("feed sales --consumer audit").stdout(Stdio::piped()).spawn().unwrap();
        assert!(feed.stdout.take().unwrap().read(&mut vec![0; bytes]).unwrap() > 0);
        assert_eq!(feed.wait().unwrap().code(), Some(141), "after a read of {bytes} bytes");
    }
    assert_eq!(loom.run("feed sales --consumer audit"), loom.run("feed sales"));
    assert_eq!(loom.run("feed sales --consumer audit"), (0, String::new()));

    let (_, unread) = std::io::pipe().unwrap();
    assert_eq!(command("status").stdout(unread).status().unwrap().code(), Some(141));
}
