//! Clean-up jobs and slips that take files from under running nodes.

use std::fs;
use std::path::{Path, PathBuf};

use loom_local::{LocalCluster, Options};
use serde_json::json;

use crate::support::{Fixture, PROGRAM, eventually};

fn files(directory: &Path, extension: &str) -> Vec<PathBuf> {
    let paths = fs::read_dir(directory).into_iter().flatten().flatten().map(|entry| entry.path());
    let found = |path: PathBuf| if path.is_dir() { files(&path, extension) } else { vec![path] };
    paths.flat_map(found).filter(|path| path.extension().is_some_and(|found| found == extension)).collect()
}

/// A cluster that has counted to one, and has segments on every node.
fn counted(nodes: usize) -> Fixture {
    let options = Options { nodes, flags: vec!["--pending-mib=1".into()], ..Options::new(PROGRAM) };
    let fixture = Fixture { cluster: LocalCluster::start(options).unwrap(), keys: None };
    let mut socket = fixture.socket(0, "before");
    assert_eq!(socket.count(), 1);
    eventually("checkpoints", || {
        socket.call("shout", json!({ "bytes": 50_000 }));
        fixture.cluster.all().all(|node| !files(&fixture.cluster.data_directory(node), "seg").is_empty())
    });
    fixture
}

#[test]
fn a_node_whose_files_are_removed_fetches_its_replicas_again() {
    let mishaps: [fn(&Path); 2] = [
        |data| fs::rename(data, data.with_extension("moved")).unwrap(),
        |data| files(data, "seg").iter().for_each(|segment| drop(fs::remove_file(segment))),
    ];
    for (mishap, may_a_read_notice) in mishaps.into_iter().zip([false, true]) {
        let mut fixture = counted(3);
        mishap(&fixture.cluster.data_directory(0));
        // A read that comes before the node's next look at its files has the replica rebuilt, with no restart.
        eventually("the node to notice", || {
            let log = fixture.log(0);
            let has_restarted = log.matches(" started ").count() == 2 && log.contains("data files have vanished");
            let is_rebuilt = log.contains(" is missing") && log.contains("damaged data was set aside");
            has_restarted || may_a_read_notice && is_rebuilt
        });
        fixture.cluster.await_health().unwrap();
        eventually("new segments", || !files(&fixture.cluster.data_directory(0), "seg").is_empty());

        fixture.cluster.kill_all(&[0, 1, 2]);
        fixture.cluster.restart_all(&[0, 1]).unwrap();
        assert_eq!(fixture.socket(0, "after").count(), 2);
    }
}

#[test]
fn a_job_that_removes_every_log_file_on_every_node_costs_nothing() {
    for nodes in [1, 3] {
        let mut fixture = counted(nodes);
        let all: Vec<_> = fixture.cluster.all().collect();
        let removed = files(fixture.cluster.folder(), "raftlog");
        assert!(removed.len() >= nodes);
        removed.iter().for_each(|file| fs::remove_file(file).unwrap());
        assert_eq!(fixture.socket(0, "meanwhile").count(), 2);
        eventually("the files to be back", || removed.iter().all(|file| file.exists()));
        assert_eq!(fixture.socket(0, "afterwards").count(), 3);

        fixture.cluster.kill_all(&all);
        fixture.cluster.restart_all(&all).unwrap();
        assert_eq!(fixture.socket(0, "after").count(), 4);
    }
}

#[test]
fn a_lone_node_fails_its_health_check_until_its_directory_is_back() {
    let fixture = counted(1);
    let data = fixture.cluster.data_directory(0);
    fs::rename(&data, data.with_extension("moved")).unwrap();
    eventually("the check to fail", || fixture.http("GET /healthz", None, "").body.contains("vanished"));
    assert_eq!(fixture.http("GET /healthz", None, "").status, 503);
    fs::rename(data.with_extension("moved"), &data).unwrap();
    eventually("the check to pass", || fixture.http("GET /healthz", None, "").status == 200);
    assert_eq!(fixture.socket(0, "after").count(), 2);
}

#[cfg(target_os = "linux")]
#[test]
fn a_restart_by_the_watchdog_closes_the_files_of_the_log() {
    let fixture = Fixture::secure(1, &["--handler-limit-ms=500"]);
    let open_log_files = || {
        let descriptors = fs::read_dir(format!("/proc/{}/fd", fixture.cluster.pid(0).unwrap())).unwrap();
        let targets = descriptors.flatten().filter_map(|descriptor| fs::read_link(descriptor.path()).ok());
        targets.filter(|target| target.extension().is_some_and(|extension| extension == "raftlog")).count()
    };
    let mut socket = fixture.socket(0, "hanging");
    let call = socket.prepare("/", "dawdle", json!({ "ms": 3_600_000 }));
    socket.send(&call);
    eventually("the node to restart itself", || fixture.log(0).matches(" started ").count() == 2);
    eventually("one descriptor for the one file", || open_log_files() == 1);
}
