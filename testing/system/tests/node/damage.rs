//! Starts that go wrong, for want of resources or because files are damaged. None may cost data that is intact.

use std::fs;
use std::io::{BufRead, BufReader};
use std::path::{Path, PathBuf};
use std::process::{Command, Stdio};

use loom_local::{LocalCluster, Options};
use serde_json::{Value, json};
use tempfile::TempDir;

use crate::support::{Fixture, PROGRAM, eventually};

/// A cluster that has counted to three, with that in its page stores, and the directory of its rollback guards.
fn counted(nodes: usize) -> (Fixture, TempDir) {
    let guards = tempfile::tempdir().unwrap();
    let environment = vec![("LOOM_WITNESS_DIR".into(), guards.path().to_str().unwrap().into())];
    let flags = vec!["--pending-mib=1".into()];
    let cluster = LocalCluster::start(Options { nodes, environment, flags, ..Options::new(PROGRAM) }).unwrap();
    let fixture = Fixture { cluster, keys: None };
    let mut socket = fixture.socket(0, "before");
    for expected in 1..=3 {
        assert_eq!(socket.count(), expected);
    }
    eventually("checkpoints", || {
        socket.call("shout", json!({ "bytes": 50_000 }));
        fixture.cluster.all().all(|node| stores(&fixture, node).iter().any(|store| store.join("manifest").exists()))
    });
    (fixture, guards)
}

fn files(folder: &Path) -> Vec<PathBuf> {
    let mut files: Vec<_> = fs::read_dir(folder).into_iter().flatten().map(|file| file.unwrap().path()).collect();
    files.sort();
    files
}

fn stores(fixture: &Fixture, node: usize) -> Vec<PathBuf> {
    let mut files = files(&fixture.cluster.data_directory(node).join("pages"));
    files.retain(|file| file.is_dir());
    files
}

fn set_aside(fixture: &Fixture, node: usize) -> Vec<PathBuf> {
    files(&fixture.cluster.data_directory(node).join("set-aside"))
}

/// Flips a bit, or flips it back.
fn flip(path: &Path, at: usize) {
    let mut bytes = fs::read(path).unwrap();
    bytes[at] ^= 1;
    fs::write(path, bytes).unwrap();
}

const ONLY_LOG_FILE: &str = "log/0000000000000001.raftlog";
/// A byte of that file's header, and one of its first batch's.
const IN_HEADER: usize = 33;
const IN_FIRST_BATCH: usize = 48;

/// A shell that runs `script`, with the first node's command line as its arguments.
fn node_under(fixture: &Fixture, guards: &Path, script: &str) -> Command {
    let mut command = Command::new("sh");
    command.arg("-c").arg(script).args(["sh", PROGRAM]);
    command.args(["node", "--name=n0", "--machine=n0", "--cores=1", "--insecure"]);
    command.args(["--listen", &fixture.cluster.address(0), "--peer-listen", &fixture.cluster.peer_address(0)]);
    command.arg("--data").arg(fixture.cluster.data_directory(0)).env("LOOM_WITNESS_DIR", guards);
    // Root is exempt from the limit on threads. With stacks this large, a limit on address space has the same effect.
    command.env("RUST_MIN_STACK", (512 << 20).to_string()).env("MALLOC_ARENA_MAX", "1");
    command
}

/// Starts the first node under a shell's `ulimit`, and kills it if it gets going. Returns what it said if it did not.
fn failure_under(fixture: &Fixture, guards: &Path, limit: &str) -> Option<String> {
    let mut command = node_under(fixture, guards, &format!("ulimit {limit} && exec \"$@\""));
    let mut child = command.stderr(Stdio::piped()).spawn().unwrap();
    let mut said = String::new();
    let mut lines = BufReader::new(child.stderr.take().unwrap());
    while !said.contains("started") && lines.read_line(&mut said).unwrap() > 0 {}
    child.kill().unwrap();
    child.wait().unwrap();
    (!said.contains("started")).then_some(said)
}

/// Raises a limit step by step until the node starts. Each step lets the start get a little further before it fails.
fn nothing_is_lost_under(limits: impl Iterator<Item = String>, expected_failure: &str) {
    let (mut fixture, guards) = counted(1);
    fixture.cluster.terminate(0).unwrap();
    let stored = stores(&fixture, 0);
    let failures: Vec<_> = limits.map_while(|limit| failure_under(&fixture, guards.path(), &limit)).collect();
    let is_expected = |said: &String| said.contains(expected_failure) && said.contains("No data was removed");
    assert!(failures.iter().any(is_expected), "{failures:#?}");
    assert_eq!((stores(&fixture, 0), set_aside(&fixture, 0)), (stored, Vec::new()));

    fixture.cluster.restart(0).unwrap();
    assert_eq!(fixture.http("POST /v1/init", None, r#"{"tolerate":0}"#).status, 409);
    assert_eq!(fixture.socket(0, "after").count(), 4);
}

#[test]
#[cfg(target_os = "linux")]
fn a_start_without_threads_loses_nothing() {
    nothing_is_lost_under((1..60).map(|step| format!("-v {}", step * (256 << 10))), "the storage library panicked");
}

/// Somewhere in this range the threads of the log's recovery don't fit, and nor would the symbols for a backtrace.
#[test]
#[cfg(target_os = "linux")]
fn a_start_without_memory_ends_though_backtraces_are_asked_for() {
    let (mut fixture, guards) = counted(1);
    fixture.cluster.terminate(0).unwrap();
    for mebibytes in (512..1280).step_by(8) {
        let limits = format!("ulimit -v {} && RUST_BACKTRACE=1 exec timeout 60 \"$@\"", mebibytes << 10);
        let ended = node_under(&fixture, guards.path(), &limits).output().unwrap();
        assert_ne!(ended.status.code(), Some(124), "it hangs with {mebibytes} MiB");
    }
}

#[test]
fn a_start_without_file_descriptors_loses_nothing() {
    nothing_is_lost_under((4..100).map(|files| format!("-n {files}")), "Too many open files");
}

#[test]
fn when_every_log_is_damaged_the_files_are_kept_and_init_is_refused() {
    for (nodes, at) in [(1, IN_HEADER), (3, IN_FIRST_BATCH)] {
        let (mut fixture, _guards) = counted(nodes);
        let all: Vec<_> = fixture.cluster.all().collect();
        fixture.cluster.kill_all(&all);
        let stored: Vec<_> = all.iter().map(|&node| stores(&fixture, node).len()).collect();
        for &node in &all {
            flip(&fixture.cluster.data_directory(node).join(ONLY_LOG_FILE), at);
        }
        for _ in 0..2 {
            fixture.cluster.restart_all(&all).unwrap();
            for &node in &all {
                let (address, body) = (fixture.cluster.address(node), json!({ "tolerate": 0 }));
                let (status, text) = fixture.cluster.operator().request(&address, "/v1/init", Some(&body)).unwrap();
                assert!(status == 409 && text.contains("loom restore"), "{status}: {text}");
                assert_eq!(set_aside(&fixture, node).len(), 1 + stored[node]);
                assert!(fixture.log(node).contains("damaged data was set aside"));
            }
            assert_eq!(fixture.http("GET /v1/status", None, "").json()["founded"], Value::Bool(true));
            assert_eq!(fixture.http("GET /healthz", None, "").status, 503);
        }

        // Nothing was changed: mended and put back, the files serve as before.
        fixture.cluster.kill_all(&all);
        for &node in &all {
            let data = fixture.cluster.data_directory(node);
            fs::remove_dir_all(data.join("log")).unwrap();
            for path in set_aside(&fixture, node) {
                let (_, name) = path.file_name().unwrap().to_str().unwrap().split_once('-').unwrap();
                fs::rename(&path, if name == "log" { data.join(name) } else { data.join("pages").join(name) }).unwrap();
            }
            flip(&data.join(ONLY_LOG_FILE), at);
        }
        fixture.cluster.restart_all(&all).unwrap();
        assert_eq!(fixture.socket(0, "after").count(), 4);
    }
}

#[test]
fn damaged_files_are_kept_until_their_replicas_are_rebuilt() {
    let (mut fixture, _guards) = counted(3);
    fixture.cluster.kill_all(&[0, 1, 2]);
    flip(&fixture.cluster.data_directory(0).join(ONLY_LOG_FILE), IN_HEADER);
    let kept = 1 + stores(&fixture, 0).len();

    // It learns of the cluster from one other node, but no shard can have a leader.
    fixture.cluster.restart_all(&[0, 1]).unwrap();
    eventually("the node to rejoin", || fixture.http("GET /v1/status", None, "").json()["cluster"].is_string());
    std::thread::sleep(std::time::Duration::from_secs(2));
    assert_eq!(set_aside(&fixture, 0).len(), kept);

    fixture.cluster.restart(2).unwrap();
    eventually("the files to be removed", || set_aside(&fixture, 0).is_empty());
    fixture.cluster.await_health().unwrap();

    fixture.cluster.kill(1);
    let mut manifests = stores(&fixture, 1).into_iter().map(|store| store.join("manifest"));
    flip(&manifests.find(|manifest| manifest.exists()).unwrap(), 0);
    fixture.cluster.restart(1).unwrap();
    eventually("the store to be set aside and removed", || fixture.log(1).contains("damaged data was removed"));
    assert!(set_aside(&fixture, 1).is_empty());
    fixture.cluster.await_health().unwrap();
    fixture.cluster.kill(2);
    assert_eq!(fixture.socket(0, "after").count(), 4);
}
