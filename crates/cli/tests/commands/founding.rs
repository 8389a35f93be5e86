//! A restore of the whole world founds its cluster, and no caller sees that world before it is whole.

use std::io::Write;
use std::net::TcpStream;

use loom_local::{LocalCluster, Options};
use loom_protocol::backup::{CHECK, IMPORT};
use serde_json::json;

use crate::paused::Paused;
use crate::shell::Shell;

const LOOK: &str = "call /region:7/room:12 look --timeout 500ms";

fn unfounded() -> (LocalCluster, Shell) {
    let cluster = LocalCluster::start_unfounded(Options { nodes: 1, cores: 2, ..Options::default() }).unwrap();
    let loom = Shell::of(&cluster);
    (cluster, loom)
}

fn with_a_backup() -> (LocalCluster, String) {
    let (cluster, loom) = unfounded();
    loom.says("init --tolerate 0", "Its id is");
    loom.open_room();
    let file = cluster.folder().join("world").display().to_string();
    loom.says(&format!("backup {file}"), "contexts");
    (cluster, file)
}

fn paused_at(loom: &Shell, arguments: &str, event: &'static str) -> Paused {
    Paused::start(loom, arguments, move |message| message.contains(event))
}

pub(crate) fn a_restore_founds_a_cluster_that_serves_nobody_until_it_ends() {
    let (_original, file) = with_a_backup();
    for event in [CHECK, IMPORT] {
        let (_restored, loom) = unfounded();
        let paused = paused_at(&loom, &format!("restore {file} --tolerate 0"), event);
        let said = [LOOK, "call / audit --timeout 500ms"].map(|call| loom.run(call).1);
        loom.says("status", "being restored");
        let (code, restored) = paused.finish();
        assert!(said.iter().all(|said| said.contains("no outcome in time")), "{said:?}");
        let id = loom.json("status")["cluster"].take();
        assert!(code == 0 && restored.contains(id.as_str().unwrap()), "{restored}");
        loom.says(LOOK, "25");
    }
}

pub(crate) fn a_node_confirms_its_cluster_from_the_first_moment_and_names_it_to_nobody() {
    let (mut cluster, _) = unfounded();
    let address = cluster.address(0);
    let answer = |header: &str| {
        let mut stream = TcpStream::connect(&address).unwrap();
        write!(stream, "GET /livez HTTP/1.1\r\nhost: node\r\nconnection: close\r\n{header}\r\n").unwrap();
        std::io::read_to_string(stream).unwrap()
    };
    let founded = cluster.operator().post(&address, "/v1/init", &json!({"tolerate": 0})).unwrap();
    let id = founded["cluster"].as_str().unwrap();
    let own = format!("loom-cluster: {id}\r\n");
    assert!(answer(&own).contains(&own));
    for header in ["", "loom-cluster: 0000000000000001\r\n"] {
        assert!(!answer(header).contains("loom-cluster"));
    }
    cluster.restart(0).unwrap();
    assert!(answer(&own).contains(&own));
}

pub(crate) fn a_restore_founds_nothing_until_the_old_nodes_are_stopped() {
    let ((mut original, file), (_restored, loom)) = (with_a_backup(), unfounded());
    let restore = || loom.run_with(&format!("restore {file} --tolerate 0 --yes"), &[("LOOM_RESTORE_AS_COPY", "false")]);
    let (code, said) = restore();
    assert!(code == 1 && said.contains(&format!("at {} answers", original.address(0))), "{said}");
    original.pause(0);
    let (code, said) = restore();
    assert!(code == 1 && said.contains("is silent"), "{said}");
    assert!(loom.json("status")["cluster"].is_null());

    // A node that is not of that cluster may have its address.
    original.wipe(0).unwrap();
    original.restart(0).unwrap();
    let (code, said) = restore();
    assert_eq!(code, 0, "{said}");
    loom.says(LOOK, "25");
}

pub(crate) fn a_restore_closes_a_cluster_that_init_has_founded_unless_it_is_refused() {
    let (_original, file) = with_a_backup();
    let (_restored, loom) = unfounded();
    loom.says("init --tolerate 0", "ready");
    let paused = paused_at(&loom, &format!("restore {file}"), IMPORT);
    let said = loom.run(LOOK).1;
    assert_eq!(paused.finish().0, 0);
    assert!(said.contains("no outcome in time"), "{said}");
    loom.ends_with(3, &format!("restore {file}"), "not_empty");
    loom.says(LOOK, "25");
}
