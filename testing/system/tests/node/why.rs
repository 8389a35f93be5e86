//! Whatever makes calls slow is named, with its node. Each test plants one cause, and demands no speed of anything.
#![cfg(all(target_os = "linux", target_env = "gnu"))]

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Instant;

use loom_protocol::Role;
use rustix::process::Pid;
use rustix::thread::{CpuSet, sched_getaffinity, sched_setaffinity};
use serde_json::{Value, json};

use crate::mishaps::{Mishaps, Order};
use crate::support::{Fixture, PATIENCE, Socket, eventually};

/// Three nodes, of which one is dead. So every commit needs the one follower that is left.
struct Pair {
    mishaps: Mishaps,
    leader: usize,
    follower: usize,
}

impl Pair {
    fn start() -> Self {
        let mut mishaps = Mishaps::start(3);
        let leader = mishaps.fixture.cluster.host_of("/").unwrap();
        mishaps.fixture.cluster.kill((leader + 2) % 3);
        Self { mishaps, leader, follower: (leader + 1) % 3 }
    }

    /// Makes calls at `gateway` until the largest part of the slowest ones' time is put down to `cause` at `node`, and is
    /// at least as long as what was planted. Some reply must have said the same. Returns the whole answer.
    fn expect(&self, gateway: usize, event: (&str, Value), cause: &str, node: usize, least_ms: f64) -> Value {
        let fixture = &self.mishaps.fixture;
        let (name, mut socket) = (fixture.cluster.name(node), fixture.socket(gateway, "asker"));
        let (began, mut was_told) = (Instant::now(), false);
        loop {
            for _ in 0..20 {
                let reply = socket.call(event.0, event.1.clone());
                was_told |= time_of(&reply, cause, &name) >= least_ms * 1e3;
            }
            // This covers only the latest period of ten seconds, so a hiccup of the machine is soon forgotten.
            let why = why(fixture, gateway, "seconds=0");
            // On a busy machine, cores are short everywhere.
            let mut causes = why["slowest"]["causes"].as_array().unwrap().iter();
            let largest = causes.find(|part| part["cause"] != "core" || cause == "core").unwrap_or(&Value::Null);
            let is_named = largest["cause"] == cause && largest["node"] == name;
            if was_told && is_named && largest["mean_ms"].as_f64() >= Some(least_ms) {
                assert!(why["slowest"]["unattributed"].as_f64() < Some(0.05), "{why:#}");
                return why;
            }
            assert!(began.elapsed() < PATIENCE, "{cause} at {name} was never named: {why:#}");
        }
    }
}

fn why(fixture: &Fixture, node: usize, query: &str) -> Value {
    fixture.cluster.operator().get(&fixture.cluster.address(node), &format!("/v1/why?{query}")).unwrap()
}

/// The microseconds that a reply's stages give to one cause at one node.
fn time_of(reply: &Value, cause: &str, node: &str) -> f64 {
    let spans = reply["stages"].as_array().into_iter().flatten();
    spans.filter(|span| span[1] == cause && span[2] == node).filter_map(|span| span[3].as_f64()).sum()
}

#[test]
fn a_followers_slow_disk_is_named() {
    let pair = Pair::start();
    pair.mishaps.order(pair.follower, Order::SlowFlush, 40);
    pair.expect(pair.leader, ("count", json!({})), "flush", pair.follower, 39.0);
}

#[test]
fn a_leaders_slow_disk_is_named_at_another_gateway() {
    let pair = Pair::start();
    pair.mishaps.order(pair.leader, Order::SlowFlush, 40);
    pair.expect(pair.follower, ("count", json!({})), "flush", pair.leader, 39.0);
}

#[test]
fn a_lossy_link_is_named() {
    let pair = Pair::start();
    pair.mishaps.order(pair.follower, Order::LosePackets, 10);
    // No kernel sends a lost packet again in under 15 ms.
    pair.expect(pair.leader, ("count", json!({})), "network", pair.follower, 15.0);
}

#[test]
fn a_stolen_core_is_named() {
    let pair = Pair::start();
    let _thieves = Thieves::start(pair.mishaps.fixture.cluster.pid(pair.follower).unwrap());
    let why = pair.expect(pair.leader, ("count", json!({})), "core", pair.follower, 10.0);

    let name = pair.mishaps.fixture.cluster.name(pair.follower);
    let lane = why["lanes"].as_array().unwrap().iter().find(|lane| lane["node"] == name);
    if let Some(lane) = lane {
        let whole: f64 = lane["time"].as_object().unwrap().values().filter_map(Value::as_f64).sum();
        assert!((whole - 1.0).abs() < 0.01, "{lane}");
    }
    let page = || {
        pair.mishaps.fixture.cluster.operator().request(
            &pair.mishaps.fixture.cluster.address(pair.follower),
            "/metrics",
            None,
        )
    };
    eventually("the metrics to show other processes on the core", || {
        let seconds = |(_, page): (u16, String)| {
            page.lines().find_map(|line| line.strip_prefix("loom_cores_others_seconds_total ")?.parse::<f64>().ok())
        };
        page().ok().and_then(seconds) > Some(1.0)
    });
}

#[test]
fn a_handler_that_computes_for_long_is_named() {
    let pair = Pair::start();
    let why = pair.expect(pair.follower, ("ponder", json!({})), "events", pair.leader, 10.0);
    let slowest = &why["calls"][0];
    assert_eq!(slowest["event"], "ponder");

    let query = format!("client=asker&seq={}", slowest["seq"]);
    assert_eq!(self::why(&pair.mishaps.fixture, pair.leader, &query)["calls"][0], *slowest);
}

#[test]
fn a_handler_that_sleeps_is_told_from_one_that_computes() {
    let pair = Pair::start();
    pair.expect(pair.leader, ("dawdle", json!({"ms": 60})), "blocked", pair.leader, 50.0);
}

#[test]
fn a_player_is_not_told_of_stages_but_its_slow_call_is_on_record() {
    let fixture = Fixture::secure(1, &[]);
    let ponder = |socket: &mut Socket| socket.call("ponder", json!({}));
    assert!(ponder(&mut fixture.socket(0, "server"))["stages"].is_array());
    let reply = ponder(&mut fixture.player("ann"));
    assert!(reply.get("ok").is_some() && reply.get("stages").is_none(), "{reply}");

    assert_eq!(why(&fixture, 0, "client=c&seq=1")["calls"][0]["subject"], "ann");
    assert_eq!(fixture.http("GET /v1/why", Some(&fixture.keys().token("ann", Role::Player)), "").status, 403);
}

/// Threads that compute on the one core to which a process has been confined, until this is dropped.
struct Thieves(Arc<AtomicBool>);

impl Thieves {
    fn start(victim: u32) -> Self {
        let allowed = sched_getaffinity(None).unwrap();
        let mut core = CpuSet::new();
        core.set((0..CpuSet::MAX_CPU).rfind(|&cpu| allowed.is_set(cpu)).unwrap());
        for thread in std::fs::read_dir(format!("/proc/{victim}/task")).unwrap() {
            let id = thread.unwrap().file_name().to_str().unwrap().parse().unwrap();
            let _thread_has_ended = sched_setaffinity(Pid::from_raw(id), &core);
        }
        let stop = Arc::new(AtomicBool::new(false));
        for _ in 0..16 {
            let stop = stop.clone();
            std::thread::spawn(move || {
                sched_setaffinity(None, &core).unwrap();
                while !stop.load(Relaxed) {}
            });
        }
        Self(stop)
    }
}

impl Drop for Thieves {
    fn drop(&mut self) {
        self.0.store(true, Relaxed);
    }
}
