//! A node keeps to its budgets of memory and disk, whatever the load and however slow the others are.
#![cfg(all(target_os = "linux", target_env = "gnu"))]

use std::path::Path;
use std::time::{Duration, Instant};

use loom_local::Options;
use serde_json::{Value, json};

use crate::mishaps::{Mishaps, Order};
use crate::support::{Fixture, PROGRAM, Socket, eventually};

const DISK_BYTES: u64 = 48 << 20;
const VAULT_BYTES: u32 = 128 << 10;

fn start() -> Mishaps {
    let flags = vec![format!("--disk-mib={}", DISK_BYTES >> 20), "--memory-mib=128".into()];
    Mishaps::start_with(Options { nodes: 3, flags, ..Options::new(PROGRAM) })
}

fn stuffing(vault: u32, seed: u32) -> Value {
    json!({"name": vault.to_string(), "bytes": VAULT_BYTES, "seed": seed})
}

fn stuff(socket: &mut Socket, vault: u32, seed: u32) {
    let reply = socket.call("stuff", stuffing(vault, seed));
    assert!(reply.get("ok").is_some(), "{reply}");
}

fn size_of(path: &Path) -> u64 {
    match std::fs::read_dir(path) {
        Ok(entries) => entries.flatten().map(|entry| size_of(&entry.path())).sum(),
        Err(_) => path.metadata().map_or(0, |file| file.len()),
    }
}

#[track_caller]
fn assert_within_budget(fixture: &Fixture) {
    for node in 0..3 {
        let folder = fixture.cluster.data_directory(node);
        let (log, all) = (size_of(&folder.join("log")), size_of(&folder));
        assert!(log <= DISK_BYTES / 2 && all <= DISK_BYTES, "node {node} has {all} bytes, and {log} in its log");
    }
}

#[test]
fn a_slow_follower_falls_behind_and_later_gets_a_snapshot_while_every_log_keeps_to_its_bound() {
    let mut mishaps = start();
    let fixture = &mishaps.fixture;
    let leader = fixture.cluster.host_of("/").unwrap();
    let (slow, mut socket) = ((leader + 1) % 3, fixture.socket(leader, "writer"));
    mishaps.order(slow, Order::SlowFlush, 1000);
    for seed in 0..2 * (DISK_BYTES as u32 / VAULT_BYTES) {
        stuff(&mut socket, seed % 8, seed);
        assert_within_budget(fixture);
    }
    mishaps.order(slow, Order::SlowFlush, 0);
    mishaps.fixture.cluster.await_health().unwrap();
    assert!(mishaps.fixture.log(leader).contains("sending a snapshot"));
}

#[test]
fn a_slow_quorum_shrinks_the_windows() {
    let mishaps = start();
    let leader = mishaps.fixture.cluster.host_of("/").unwrap();
    let mut socket = mishaps.fixture.socket(leader, "writer");
    for follower in [1, 2] {
        mishaps.order((leader + follower) % 3, Order::SlowFlush, 100);
    }
    for seed in 0..40 {
        let call = socket.prepare("/", "stuff", stuffing(seed % 8, seed));
        socket.send(&call);
    }
    let windows: Vec<_> = (0..40).map(|_| socket.next().unwrap()["window"].as_u64()).collect();
    assert_within_budget(&mishaps.fixture);
    // Without a queue it would be the calls in flight, which are over 20, and two more.
    assert!(windows[..20].iter().flatten().any(|&window| window < 10), "{windows:?}");
}

#[test]
fn a_full_disk_refuses_writes_and_loses_nothing() {
    let mut mishaps = start();
    let fixture = &mut mishaps.fixture;
    let (mut socket, mut confirmed) = (fixture.socket(0, "writer"), 0);
    // A change of leader, or a checkpoint that makes room, refuses a call for less long.
    let refused = 'filling: loop {
        let (call, began) = (socket.prepare("/", "stuff", stuffing(confirmed, confirmed)), Instant::now());
        loop {
            socket.send(&call);
            let reply = socket.next().unwrap();
            assert_within_budget(fixture);
            if reply.get("ok").is_some() {
                break;
            }
            assert_eq!(reply["error"]["retry"], true, "{reply}");
            if began.elapsed() > Duration::from_secs(3) {
                break 'filling call;
            }
            std::thread::sleep(Duration::from_millis(20));
        }
        confirmed += 1;
    };
    assert!(u64::from(confirmed * VAULT_BYTES) > DISK_BYTES / 3, "only {confirmed} vaults fitted");
    eventually("the alarm", || {
        let metrics =
            |node| fixture.cluster.operator().request(&fixture.cluster.address(node), "/metrics", None).unwrap().1;
        (0..3).any(|node| metrics(node).contains("\nloom_disk_full 1"))
    });

    fixture.cluster.options_mut().flags.remove(0);
    for node in 0..3 {
        fixture.cluster.kill(node);
        fixture.cluster.restart(node).unwrap();
    }
    fixture.cluster.await_health().unwrap();
    assert!(fixture.socket(0, "writer").settle(&refused).unwrap().get("ok").is_some());
    let mut socket = fixture.socket(0, "reader");
    for vault in 0..=confirmed {
        assert_eq!(socket.call("weigh", json!({"name": vault.to_string()}))["ok"], VAULT_BYTES);
    }
}
