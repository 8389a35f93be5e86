//! A feed, a shared table and a visit, through a backup and a restore.

use std::process::Command;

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

fn command(loom: &Shell, arguments: &str) -> Command {
    let mut command = Command::new(env!("CARGO_BIN_EXE_loom"));
    command.env_clear().env("LOOM_ADDRESS", &loom.0).args(arguments.split(' '));
    command
}

/// What the consumer's next run writes to a file.
fn consume(loom: &Shell) -> String {
    let file = tempfile::NamedTempFile::new().unwrap();
    assert!(command(loom, "feed sales --consumer audit").stdout(file.reopen().unwrap()).status().unwrap().success());
    std::fs::read_to_string(file).unwrap()
}

pub(crate) fn a_restored_world_has_its_feed_and_its_tables_and_its_visits_lapse() {
    let (cluster, loom) = unfounded();
    loom.says("init --tolerate 0", "Its id is");
    loom.says(r#"call / pitch {"tent":"a"}"#, "{}");
    loom.says(r#"call / reprice {"ballast":1500000}"#, "1");
    loom.soon_says(r#"call /tent:a sell {"id":1}"#, "1");
    loom.says(r#"call /tent:a sell {"id":2}"#, "1");
    loom.soon_says("feed sales", r#""id":2"#);
    assert!(consume(&loom).contains(r#""id":2"#));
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
    assert_eq!(consume(&loom).trim(), records.lines().last().unwrap());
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
    let (_, records) = loom.run("feed sales");

    // This reader takes all, as a filter does whose own reader has failed.
    let filtered = command(&loom, "feed sales --consumer audit").output().unwrap();
    assert_eq!((filtered.status.code(), filtered.stdout), (Some(1), records.clone().into_bytes()));
    assert!(String::from_utf8(filtered.stderr).unwrap().contains(">> FILE"));
    for arguments in ["feed sales --consumer audit", "status"] {
        let (_, unread) = std::io::pipe().unwrap();
        assert_eq!(command(&loom, arguments).stdout(unread).status().unwrap().code(), Some(141));
    }
    assert_eq!(consume(&loom), records);
    assert_eq!(consume(&loom), "");

    let file = tempfile::NamedTempFile::new().unwrap();
    let mut follower =
        command(&loom, "feed sales --consumer audit --follow").stdout(file.reopen().unwrap()).spawn().unwrap();
    loom.says(r#"call /tent:a sell {"id":4}"#, "");
    let has_written = is_soon(|| file.as_file().metadata().unwrap().len() > 0);
    file.close().unwrap();
    loom.says(r#"call /tent:a sell {"id":5}"#, "");
    let has_ended = is_soon(|| follower.try_wait().unwrap().is_some());
    follower.kill().unwrap();
    assert_eq!((has_written, has_ended, follower.wait().unwrap().code()), (true, true, Some(1)));
    assert!(consume(&loom).contains(r#""id":5"#), "a removed file got the record");
}

fn is_soon(mut is_so: impl FnMut() -> bool) -> bool {
    (0..1200).any(|_| {
        std::thread::sleep(std::time::Duration::from_millis(50));
        is_so()
    })
}
