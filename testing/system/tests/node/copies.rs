//! Nodes that are started from copies of a cluster's disks, and clusters that merely have its names.

use std::fs::{self, File};
use std::path::{Path, PathBuf};
use std::process::{Command, Output};
use std::thread::sleep;
use std::time::Duration;

use loom_local::{LocalCluster, Options};
use serde_json::Value;
use tempfile::TempDir;

use crate::support::{Fixture, PROGRAM, eventually};

const ALL: [usize; 5] = [0, 1, 2, 3, 4];

fn original() -> Fixture {
    let fixture = Fixture::insecure(5);
    assert_eq!(fixture.socket(0, "first").count(), 1);
    fixture
}

/// A folder with copies of all data directories, as of one moment.
fn snapshots(cluster: &mut LocalCluster) -> TempDir {
    let folder = tempfile::tempdir().unwrap();
    let running = cluster.running();
    running.iter().for_each(|&node| cluster.pause(node));
    for node in cluster.all() {
        // It waits until the node is still.
        drop(cluster.copy_disk(node).unwrap());
        let copied = Command::new("cp").arg("-a").arg(cluster.data_directory(node)).arg(folder.path()).status();
        assert!(copied.unwrap().success());
    }
    running.iter().for_each(|&node| cluster.resume(node));
    cluster.await_health().unwrap();
    folder
}

fn start_on(folder: &Path) -> Fixture {
    let options = Options { data_folder: Some(folder.into()), ..Options::new(PROGRAM) };
    let mut cluster = LocalCluster::start_unfounded(options).unwrap();
    cluster.await_health().unwrap();
    Fixture { cluster, keys: None }
}

/// A copy that has been used while its original was down, and so never found it. Both run afterwards.
fn with_a_copy(original: &mut Fixture, meanwhile: impl FnOnce(&Fixture)) -> (TempDir, Fixture) {
    let copy = stopped_for_a_copy(original, meanwhile);
    original.cluster.restart_all(&ALL).unwrap();
    original.cluster.await_health().unwrap();
    copy
}

/// The same, but the original stays down.
fn stopped_for_a_copy(original: &mut Fixture, meanwhile: impl FnOnce(&Fixture)) -> (TempDir, Fixture) {
    let folder = snapshots(&mut original.cluster);
    meanwhile(original);
    original.cluster.kill_all(&ALL);
    let mut copy = start_on(folder.path());
    for (round, count) in (2..5).enumerate() {
        assert_eq!(copy.socket(0, &format!("test{round}")).count(), count);
        ALL.iter().for_each(|&node| copy.cluster.power_off(node).unwrap());
        copy.cluster.restart_all(&ALL).unwrap();
    }
    copy.cluster.await_health().unwrap();
    (folder, copy)
}

fn seeds_of(cluster: &LocalCluster) -> String {
    format!("--seeds={}", ALL.map(|node| cluster.peer_address(node)).join(","))
}

/// Runs a node on another machine until it exits with an error, and returns what it has said.
fn refused_start(data: &Path, name: &str, seeds: &str) -> String {
    refused_start_under(tempfile::tempdir().unwrap().path(), data, name, seeds)
}

fn refused_start_under(guard: &Path, data: &Path, name: &str, seeds: &str) -> String {
    let folder = tempfile::tempdir().unwrap();
    let log = folder.path().join("log");
    let mut command = Command::new(PROGRAM);
    command.args(["node", "--insecure", "--cores=1", "--listen=127.0.0.1:0", "--peer-listen=127.0.0.1:0", seeds]);
    command.args(["--name", name, "--data"]).arg(data).env("LOOM_WITNESS_DIR", guard);
    let mut node = Running(command.stderr(File::create(&log).unwrap()).spawn().unwrap());
    eventually("the node to give way", || node.0.try_wait().unwrap().is_some());
    assert!(!node.0.wait().unwrap().success());
    fs::read_to_string(log).unwrap()
}

struct Running(std::process::Child);

impl Drop for Running {
    fn drop(&mut self) {
        let _ended_already = (self.0.kill(), self.0.wait());
    }
}

fn status(fixture: &Fixture, node: usize) -> Value {
    fixture.cluster.operator().get(&fixture.cluster.address(node), "/v1/status").unwrap()
}

fn refuses(fixture: &Fixture, why: &str) -> bool {
    let says = |node| status(fixture, node)["advice"].to_string().contains(why) && fixture.log(node).contains(why);
    fixture.cluster.running().into_iter().any(says)
}

/// No node has exited or has taken a stranger's address, and the root has counted so far.
#[track_caller]
fn assert_unharmed(fixture: &mut Fixture, count: i64) {
    assert_eq!(fixture.cluster.take_exits(), []);
    for node in fixture.cluster.running() {
        for listed in status(fixture, node)["nodes"].as_array().unwrap() {
            assert!(fixture.cluster.addresses().iter().any(|own| listed["address"] == *own), "n{node} lists {listed}");
        }
        assert!(!fixture.log(node).contains("gives up its contents"));
    }
    assert_eq!(fixture.socket(0, &format!("after{count}")).count(), count + 1);
}

fn fork(data: &Path, label: &str) -> Output {
    Command::new(PROGRAM).args(["fork", "--label", label, "--data"]).arg(data).output().unwrap()
}

fn directory(folder: &TempDir, node: usize) -> PathBuf {
    folder.path().join(format!("n{node}"))
}

#[test]
fn copies_that_have_found_their_originals_running_never_start() {
    let mut original = original();
    let folder = snapshots(&mut original.cluster);
    for are_originals_down in [false, true] {
        if are_originals_down {
            original.cluster.kill_all(&ALL);
        }
        for node in ALL {
            let said = refused_start(&directory(&folder, node), &format!("n{node}"), &seeds_of(&original.cluster));
            assert!(said.contains(&original.cluster.peer_address(node)) && said.contains("fork --data"), "{said}");
        }
    }
    original.cluster.restart_all(&ALL).unwrap();
    assert_unharmed(&mut original, 1);
}

#[test]
fn a_second_claimant_of_the_leaders_name_gives_way_before_any_of_its_packets_counts() {
    let mut original = original();
    let folder = snapshots(&mut original.cluster);
    let leader = original.cluster.host_of("/").unwrap();
    let (name, data) = (original.cluster.name(leader), directory(&folder, leader));
    for is_empty in [false, true] {
        // Without this file it can't find its original by itself, and the others must refuse it.
        fs::remove_file(data.join("address")).unwrap();
        if is_empty {
            fs::remove_dir_all(&data).unwrap();
        }
        let other = (leader + 1) % 5;
        let said = refused_start(&data, &name, &format!("--seeds={}", original.cluster.peer_address(other)));
        assert!(
            said.contains(&format!("{} is already called `{name}`", original.cluster.peer_address(leader))),
            "{said}"
        );
    }
    assert!(refuses(&original, "has that name"));
    assert!(!original.log(leader).contains("neither votes nor acknowledges"));
    assert_unharmed(&mut original, 1);
    original.cluster.await_health().unwrap();
}

#[test]
fn a_copy_that_is_ahead_is_refused_even_under_the_name_of_a_node_that_is_down() {
    let mut original = original();
    let (_folder, mut copy) =
        with_a_copy(&mut original, |original| assert_eq!(original.socket(0, "second").count(), 2));
    original.cluster.kill_all(&[3, 4]);
    copy.cluster.options_mut().flags = vec![seeds_of(&original.cluster)];
    copy.cluster.kill_all(&ALL);
    copy.cluster.restart_all(&[3, 4]).unwrap();
    eventually("both sides to tell", || [&original, &copy].iter().all(|side| refuses(side, "another history")));
    assert_unharmed(&mut original, 2);

    // The real nodes come back, and both sides lose power.
    copy.cluster.restart_all(&ALL).unwrap();
    for side in [&mut original, &mut copy] {
        ALL.iter().for_each(|&node| side.cluster.power_off(node).unwrap());
        side.cluster.restart_all(&ALL).unwrap();
    }
    for (side, count) in [(&mut original, 3), (&mut copy, 4)] {
        side.cluster.await_health().unwrap();
        assert_unharmed(side, count);
    }
}

#[test]
fn a_new_node_that_meets_a_restarting_cluster_and_its_copy_joins_only_one() {
    let mut original = original();
    let (_folder, mut copy) = with_a_copy(&mut original, |_| ());
    original.cluster.options_mut().flags = vec![seeds_of(&copy.cluster)];
    let new = original.cluster.join().unwrap();
    eventually("it to join one side", || status(&original, new)["ready"] == true);
    eventually("it to refuse the other", || status(&original, new)["refused"][0].is_object());
    let listed = status(&original, new)["nodes"].take();
    let is_of = |side: &Fixture| ALL.iter().all(|&node| listed[node]["address"] == side.cluster.address(node));
    assert!(is_of(&original) || is_of(&copy), "{listed}");
    for (side, count) in [(&mut original, 2), (&mut copy, 5)] {
        assert_eq!(side.socket(0, "last").count(), count);
        assert!(ALL.iter().all(|&node| status(side, 0)["nodes"][node]["address"] == side.cluster.address(node)));
    }
}

#[test]
fn a_new_node_does_not_join_a_copy_to_an_idle_original_that_has_no_leader() {
    let mut original = original();
    let (_folder, copy) = stopped_for_a_copy(&mut original, |_| ());
    for node in ALL {
        original.cluster.cut(&[node]).unwrap();
        original.cluster.restart(node).unwrap();
    }
    original.cluster.options_mut().flags = vec![seeds_of(&copy.cluster)];
    let new = original.cluster.join().unwrap();
    eventually("it to join one side", || status(&original, new)["nodes"][5].is_object());
    for _ in 0..30 {
        for (side, other) in [(&original, &copy), (&copy, &original)] {
            for node in ALL {
                let listed = status(side, node)["nodes"].take();
                assert!(ALL.iter().all(|&it| listed[it]["address"] != other.cluster.address(it)), "{listed}");
            }
        }
        sleep(Duration::from_millis(100));
    }
    original.cluster.reconnect(&ALL).unwrap();
    assert_eq!((original.socket(0, "last").count(), copy.socket(0, "last").count()), (2, 5));
}

#[test]
fn a_node_of_an_idle_original_never_follows_a_copy_that_dials_it_however_long_it_is_alone() {
    let mut original = original();
    let (_folder, mut copy) = stopped_for_a_copy(&mut original, |_| ());
    original.cluster.restart(4).unwrap();
    copy.cluster.kill(4);
    copy.cluster.options_mut().flags = vec![format!("--seeds={}", original.cluster.peer_address(4))];
    copy.cluster.restart(0).unwrap();
    sleep(Duration::from_secs(35));
    assert_eq!(status(&original, 4)["nodes"][0]["address"], original.cluster.address(0));
    assert!(refuses(&original, "--seeds"));
    original.cluster.restart_all(&[0, 1, 2, 3]).unwrap();
    original.cluster.await_health().unwrap();
    assert_unharmed(&mut original, 1);
}

#[test]
fn another_cluster_with_the_same_names_is_refused() {
    let (mut production, mut staging) = (original(), original());
    staging.cluster.options_mut().flags = vec![seeds_of(&production.cluster)];
    staging.cluster.kill_all(&ALL);
    // Its own seeds are still among its flags, so it has no reason to stop.
    staging.cluster.restart_all(&ALL).unwrap();
    let id = status(&staging, 0)["cluster"].take();
    eventually("the refusal", || refuses(&production, &format!("another cluster, {}", id.as_str().unwrap())));
    assert_unharmed(&mut production, 1);

    staging.cluster.kill(0);
    let said = refused_start(&staging.cluster.data_directory(0), "n0", &seeds_of(&production.cluster));
    assert!(said.contains("belongs to another cluster than the seed"), "{said}");
    assert_unharmed(&mut production, 2);
}

#[test]
fn forked_copies_are_a_new_cluster_with_the_same_data() {
    let mut original = original();
    let folder = snapshots(&mut original.cluster);
    assert!(refused_start(&directory(&folder, 0), "n0", &seeds_of(&original.cluster)).contains("is a copy"));
    for (data, why) in [(original.cluster.data_directory(0), "in use"), (folder.path().into(), "not a node's")] {
        let refusal = fork(&data, "staging");
        assert!(!refusal.status.success() && String::from_utf8_lossy(&refusal.stderr).contains(why), "{refusal:?}");
    }
    // To repeat it changes nothing.
    let said =
        [0, 0, 1, 2, 3, 4].map(|node| String::from_utf8(fork(&directory(&folder, node), "staging").stdout).unwrap());

    let mut staging = start_on(folder.path());
    let id = status(&staging, 0)["cluster"].take();
    assert!(said.iter().all(|said| said.contains(id.as_str().unwrap())) && id != status(&original, 0)["cluster"]);
    assert_unharmed(&mut staging, 1);
    staging.cluster.wipe(1).unwrap();
    staging.cluster.restart_all(&ALL).unwrap();
    staging.cluster.await_health().unwrap();
    assert_unharmed(&mut staging, 2);
    assert_unharmed(&mut original, 1);
    assert!(!refuses(&original, "another cluster"), "a fork forgets the original's addresses");
}

#[test]
fn a_fork_may_be_made_anew_from_snapshots_on_the_same_machines() {
    let mut original = original();
    let (folder, guards) = (snapshots(&mut original.cluster), tempfile::tempdir().unwrap());
    for _ in 0..2 {
        let staging = tempfile::tempdir().unwrap();
        for node in ALL {
            let copied = Command::new("cp").arg("-a").arg(directory(&folder, node)).arg(staging.path()).status();
            assert!(copied.unwrap().success() && fork(&directory(&staging, node), "staging").status.success());
        }
        let environment = vec![("LOOM_WITNESS_DIR".into(), guards.path().to_str().unwrap().into())];
        let options = Options { data_folder: Some(staging.path().into()), environment, ..Options::new(PROGRAM) };
        let mut forked = Fixture { cluster: LocalCluster::start_unfounded(options).unwrap(), keys: None };
        forked.cluster.await_health().unwrap();
        assert_unharmed(&mut forked, 1);
        // It keeps its guard from one start to the next, or it would now wait for the fifth.
        forked.cluster.kill_all(&ALL);
        forked.cluster.restart_all(&[0, 1, 2, 3]).unwrap();
        assert_eq!(forked.socket(0, "restarted").count(), 3);
    }
}

#[test]
fn a_fork_serves_although_one_snapshot_is_from_after_its_node_was_drained() {
    let mut original = original();
    original.cluster.join().unwrap();
    original.cluster.await_health().unwrap();
    let (folder, cluster) = (snapshots(&mut original.cluster), &mut original.cluster);
    let drain = serde_json::json!({"node": "n2"});
    eventually("the drain", || cluster.operator().post(&cluster.address(0), "/v1/drain", &drain).is_ok());
    eventually("a tombstone", || original.log(2).contains("was removed from its group"));
    sleep(Duration::from_secs(1));
    original.cluster.kill_all(&[0, 1, 2, 3, 4, 5]);
    fs::remove_dir_all(directory(&folder, 2)).unwrap();
    assert!(
        Command::new("cp")
            .arg("-a")
            .arg(original.cluster.data_directory(2))
            .arg(folder.path())
            .status()
            .unwrap()
            .success()
    );
    (0..6).for_each(|node| assert!(fork(&directory(&folder, node), "staging").status.success()));
    let options = Options { nodes: 6, data_folder: Some(folder.path().into()), ..Options::new(PROGRAM) };
    let forked = Fixture { cluster: LocalCluster::start_unfounded(options).unwrap(), keys: None };
    eventually("all shards to serve", || status(&forked, 0)["ready"] == true);
    assert_eq!(forked.socket(0, "second").count(), 2);
}

#[test]
fn a_copy_does_not_start_on_the_machine_of_its_stopped_original_until_that_is_gone() {
    let guards = tempfile::tempdir().unwrap();
    let environment = vec![("LOOM_WITNESS_DIR".into(), guards.path().to_str().unwrap().into())];
    let options = || Options { nodes: 1, environment: environment.clone(), ..Options::new(PROGRAM) };
    let mut original = Fixture { cluster: LocalCluster::start(options()).unwrap(), keys: None };
    assert_eq!(original.socket(0, "first").count(), 1);
    original.cluster.kill(0);
    let (folder, data) = (tempfile::tempdir().unwrap(), original.cluster.data_directory(0));
    assert!(Command::new("cp").arg("-a").arg(&data).arg(folder.path()).status().unwrap().success());
    let seeds = format!("--seeds={}", original.cluster.peer_address(0));
    let said = refused_start_under(guards.path(), &directory(&folder, 0), "n0", &seeds);
    assert!(said.contains(&format!("is a copy of {}", data.canonicalize().unwrap().display())), "{said}");

    fs::remove_dir_all(data).unwrap();
    let cluster = LocalCluster::start_unfounded(Options { data_folder: Some(folder.path().into()), ..options() });
    let mut moved = Fixture { cluster: cluster.unwrap(), keys: None };
    moved.cluster.await_health().unwrap();
    assert_unharmed(&mut moved, 1);
}

#[test]
fn a_copy_does_not_start_at_the_very_address_of_its_stopped_original() {
    let mut original = Fixture::insecure(1);
    assert_eq!(original.socket(0, "first").count(), 1);
    original.cluster.kill(0);
    let (folder, data) = (tempfile::tempdir().unwrap(), original.cluster.data_directory(0));
    assert!(Command::new("cp").arg("-a").arg(&data).arg(folder.path()).status().unwrap().success());
    original.cluster.options_mut().data_folder = Some(folder.path().into());
    let said = format!("{:#}", original.cluster.restart(0).unwrap_err());
    assert!(said.contains(&format!("is a copy of {}", data.canonicalize().unwrap().display())), "{said}");

    original.cluster.options_mut().data_folder = None;
    original.cluster.restart(0).unwrap();
    assert_unharmed(&mut original, 1);

    // So a node moves to a larger disk.
    original.cluster.kill(0);
    assert!(Command::new("cp").arg("-a").arg(&data).arg(folder.path().join("larger")).status().unwrap().success());
    fs::remove_dir_all(directory(&folder, 0)).unwrap();
    fs::rename(folder.path().join("larger"), directory(&folder, 0)).unwrap();
    fs::rename(&data, data.with_extension("old")).unwrap();
    original.cluster.options_mut().data_folder = Some(folder.path().into());
    original.cluster.restart(0).unwrap();
    assert_unharmed(&mut original, 2);
}

/// Restarts all nodes with these flags. A refusal is what one of them has said.
fn restart_with(fixture: &mut Fixture, flags: &[&str]) -> Result<(), String> {
    let cluster = &mut fixture.cluster;
    cluster.options_mut().flags = flags.iter().map(|&flag| flag.into()).collect();
    cluster.restart_all(&Vec::from_iter(cluster.all())).map_err(|error| format!("{error:#}"))
}

#[test]
fn a_directory_starts_under_another_host_only_if_it_is_told_that_it_has_moved() {
    let mut fixture = Fixture::insecure(1);
    assert_eq!(fixture.socket(0, "first").count(), 1);
    fixture.cluster.power_off(0).unwrap();
    // A refusal notes nothing, so a supervisor's next try fares no better.
    for flags in [&["--advertise=localhost"][..], &["--advertise=localhost", "--moved-from=elsewhere"]] {
        let said = restart_with(&mut fixture, flags).unwrap_err();
        assert!(said.contains("--moved-from 127.0.0.1") && said.contains("exit status: 78"), "{said}");
    }
    for count in [1, 2] {
        restart_with(&mut fixture, &["--advertise=localhost", "--moved-from=127.0.0.1"]).unwrap();
        assert_eq!(fixture.socket(0, &format!("moved{count}")).count(), count + 1);
    }
    restart_with(&mut fixture, &["--advertise=LOCALHOST"]).unwrap();
    // A flag that was left in the settings excuses no later copy.
    let said = restart_with(&mut fixture, &["--moved-from=127.0.0.1"]).unwrap_err();
    assert!(said.contains("--moved-from LOCALHOST"), "{said}");
}

#[test]
fn a_whole_cluster_may_move_to_other_machines_with_its_disks() {
    let mut original = original();
    original.cluster.kill_all(&ALL);
    let mut moved = start_on(original.cluster.folder());
    assert_unharmed(&mut moved, 1);
    restart_with(&mut moved, &["--advertise=localhost", "--moved-from=127.0.0.1"]).unwrap();
    moved.cluster.await_health().unwrap();
    assert_eq!(moved.socket(0, "last").count(), 3);
}

#[test]
fn a_cluster_that_a_declaration_has_revived_stops_for_good_when_it_meets_the_real_one() {
    let cluster = LocalCluster::start(Options { nodes: 3, ..Options::new(PROGRAM) }).unwrap();
    let mut fixture = Fixture { cluster, keys: None };
    let post = |cluster: &LocalCluster, node, path, named: &str| {
        cluster.operator().post(&cluster.address(node), path, &serde_json::json!({"node": named}))
    };
    let cluster = &mut fixture.cluster;
    cluster.kill(0);
    let image = cluster.copy_disk(1).unwrap();
    let later = [(); 3].map(|()| cluster.join().unwrap());
    eventually("the first declaration", || post(cluster, 3, "/v1/lost", "n0").is_ok());
    for name in ["n1", "n2"] {
        eventually("a drain", || post(cluster, 3, "/v1/drain", name).is_ok());
    }
    assert_eq!(fixture.socket(3, "first").count(), 1);

    let cluster = &mut fixture.cluster;
    cluster.all().for_each(|node| cluster.power_off(node).unwrap());
    cluster.rewind(1, image).unwrap();
    cluster.restart_all(&[0, 1]).unwrap();
    eventually("the revival", || post(cluster, 0, "/v1/lost", "n2").is_ok_and(|answer| answer["serving"] == true));
    cluster.restart_all(&later).unwrap();
    let mut exits = Vec::new();
    eventually("the old nodes to stop", || {
        exits.extend(cluster.take_exits().into_iter().map(|(node, status)| (node, status.code())));
        exits.len() == 2
    });
    exits.sort_unstable();
    assert_eq!(exits, [(0, Some(78)), (1, Some(78))]);
    assert_eq!(fixture.socket(3, "second").count(), 2);
    fixture.cluster.kill_all(&later);
    let said = refused_start(&fixture.cluster.data_directory(0), "n0", &seeds_of(&fixture.cluster));
    assert!(said.contains("has revived an old state"), "{said}");
}
