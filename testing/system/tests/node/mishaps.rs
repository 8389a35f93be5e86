//! A slow disk or a wrong clock costs only time. `mishaps.c` brings them about.
#![cfg(all(target_os = "linux", target_env = "gnu"))]

use std::fs::File;
use std::os::unix::fs::FileExt;
use std::process::Command;
use std::thread::sleep;
use std::time::{Duration, Instant, SystemTime};

use loom_local::{LocalCluster, Options};
use serde_json::{Value, json};
use tempfile::TempDir;

use crate::support::{Fixture, PROGRAM, code, eventually};

/// Together they fill many checkpoints.
const VAULTS: u32 = 250;
const HOUR_S: i64 = 3600;
/// Well over the time that a handler may take.
const STALL_S: i64 = 3;

/// Where each of the library's orders is in its file.
#[derive(Clone, Copy)]
pub(crate) enum Order {
    ClockAhead = 0,
    Stall = 8,
    SlowFlush = 16,
    LosePackets = 24,
    StallSideJob = 32,
}

pub(crate) struct Mishaps {
    pub(crate) fixture: Fixture,
    folder: TempDir,
}

impl Mishaps {
    pub(crate) fn start(nodes: usize) -> Self {
        // Checkpoints come early, so that pages are on the disk.
        Self::start_with(Options { nodes, flags: vec!["--pending-mib=1".into()], ..Options::new(PROGRAM) })
    }

    pub(crate) fn start_with(mut options: Options) -> Self {
        let folder = tempfile::tempdir().unwrap();
        let library = folder.path().join("mishaps.so");
        let source = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/node/mishaps.c");
        assert!(Command::new("cc").args(["-shared", "-fPIC", source, "-o"]).arg(&library).status().unwrap().success());
        let variables = [("LD_PRELOAD", library.as_path()), ("MISHAPS", folder.path())];
        options.environment.extend(variables.map(|(name, path)| (name.into(), path.display().to_string())));
        let cluster = LocalCluster::start(options).unwrap();
        Self { fixture: Fixture { cluster, keys: None }, folder }
    }

    fn orders(&self, node: usize) -> File {
        let path = self.folder.path().join(self.fixture.cluster.pid(node).unwrap().to_string());
        File::options().read(true).write(true).open(path).unwrap()
    }

    pub(crate) fn order(&self, node: usize, order: Order, amount: i64) {
        self.orders(node).write_all_at(&amount.to_ne_bytes(), order as u64).unwrap();
    }

    fn has_stalled(&self, node: usize, order: Order) -> bool {
        let mut seconds = [0; 8];
        self.orders(node).read_exact_at(&mut seconds, order as u64).unwrap();
        seconds == [0; 8]
    }

    /// A lone node, with vaults that are on its disk and not in its memory.
    fn with_cold_vaults() -> Self {
        let (flags, environment) = (vec!["--pending-mib=1".into()], vec![("NOTHING_CACHED".into(), "1".into())]);
        let mut this = Self::start_with(Options { nodes: 1, flags, environment, ..Options::new(PROGRAM) });
        let mut socket = this.fixture.socket(0, "builder");
        for vault in 0..VAULTS {
            assert_ok(&socket.call("fill", json!({"name": vault.to_string(), "bytes": 64 << 10})));
        }
        eventually("a checkpoint", || this.fixture.metric("loom_pages_written_total") >= 200.0);
        this.fixture.cluster.terminate(0).unwrap();
        this.fixture.cluster.restart(0).unwrap();
        this.fixture.cluster.await_health().unwrap();
        this
    }
}

#[track_caller]
fn assert_ok(reply: &Value) {
    assert!(reply.get("ok").is_some(), "{reply}");
}

fn unix_ms() -> i64 {
    SystemTime::UNIX_EPOCH.elapsed().unwrap().as_millis() as i64
}

#[test]
fn a_slow_read_neither_rejects_a_call_nor_spends_a_timer() {
    let mishaps = Mishaps::with_cold_vaults();
    let mut socket = mishaps.fixture.socket(0, "visitor");
    assert_eq!(socket.count(), 1);

    // Some vaults may be in that cache, so visits go on until one has met the slow read.
    let mut visits = 0;
    for event in ["visit", "visit_later"] {
        mishaps.order(0, Order::Stall, STALL_S);
        while !mishaps.has_stalled(0, Order::Stall) {
            assert!(visits < VAULTS, "no vault was read from the disk");
            assert_ok(&socket.call(event, json!({"name": visits.to_string(), "ms": 0})));
            visits += 1;
            eventually("the visit", || socket.call("visits", json!({}))["ok"] == visits);
        }
    }
    assert_eq!(mishaps.fixture.metric("loom_hung_calls"), 0.0);
}

#[test]
fn a_page_that_is_slow_to_load_holds_up_no_other_call() {
    let mishaps = Mishaps::with_cold_vaults();
    let (mut visitor, mut other) = (mishaps.fixture.socket(0, "visitor"), mishaps.fixture.socket(0, "other"));
    assert_eq!(other.count(), 1);
    // Had the other call waited for the read, it would outlast every time limit of this test.
    mishaps.order(0, Order::StallSideJob, HOUR_S);
    let visit = visitor.prepare("/", "visit", json!({"name": "0", "ms": 0}));
    visitor.send(&visit);
    eventually("the read", || mishaps.has_stalled(0, Order::StallSideJob));
    assert_eq!(other.count(), 2);
}

/// Has the clock of the root's leader go a day ahead and then a day behind, with a timer set before and one meanwhile.
fn check_a_wrong_clock(mishaps: &Mishaps, leader: usize) {
    let mut socket = mishaps.fixture.socket(leader, "honest");
    assert_ok(&socket.call("visit_later", json!({"name": "in-an-hour", "ms": 1000 * HOUR_S})));

    mishaps.order(leader, Order::ClockAhead, 24 * HOUR_S);
    sleep(Duration::from_secs(1));
    let mut liar = mishaps.fixture.socket(leader, "liar");
    let mut call = liar.prepare("/", "whoami", json!({}));
    call["at"] = json!(unix_ms() + 23_000 * HOUR_S);
    liar.send(&call);
    liar.next().unwrap();

    mishaps.order(leader, Order::ClockAhead, -24 * HOUR_S);
    sleep(Duration::from_secs(1));
    let set_at = Instant::now();
    assert_ok(&socket.call("visit_later", json!({"name": "soon", "ms": 2000})));
    mishaps.order(leader, Order::ClockAhead, 0);

    let mut visits = Value::Null;
    eventually("the timer", || {
        let reply = socket.call("visits", json!({}));
        assert_ok(&reply);
        visits = reply["ok"].clone();
        visits != 0
    });
    assert!(set_at.elapsed() > Duration::from_millis(1900), "a timer fired early");
    assert_eq!(visits, 1);
}

#[test]
fn one_wrong_clock_of_two_fires_no_timer_early_and_expires_no_call() {
    let mut mishaps = Mishaps::start(3);
    let leader = mishaps.fixture.cluster.host_of("/").unwrap();
    mishaps.fixture.cluster.kill((leader + 1) % 3);
    // Until the others have forgotten its clock.
    sleep(Duration::from_secs(12));
    check_a_wrong_clock(&mishaps, mishaps.fixture.cluster.host_of("/").unwrap());
}

#[test]
fn the_wrong_clock_of_a_lone_node_fires_no_timer_early_and_expires_no_call() {
    check_a_wrong_clock(&Mishaps::start(1), 0);
}

#[test]
fn calls_work_at_once_after_a_lone_node_has_believed_a_wrong_clock_for_several_windows() {
    const WINDOW: Duration = Duration::from_secs(3);
    const AHEAD: &str = "CLOCK_AHEAD_S";
    let flags = vec![format!("--retry-window={}", WINDOW.as_secs())];
    let environment = vec![(AHEAD.into(), (24 * HOUR_S).to_string())];
    let mut mishaps = Mishaps::start_with(Options { nodes: 1, flags, environment, ..Options::new(PROGRAM) });
    let fixture = &mut mishaps.fixture;
    let mut total = 0;
    let mut count_for = |fixture: &Fixture, time: Duration| {
        let start = Instant::now();
        while start.elapsed() < time {
            total += 1;
            assert_eq!(fixture.socket(0, &format!("visitor{total}")).count(), total);
            total += 1;
            let without_id = fixture.http("POST /v1/call", None, r#"{"to":"/","event":"count","args":{}}"#);
            assert_eq!(without_id.json()["ok"], total, "{}", without_id.body);
            sleep(Duration::from_millis(100));
        }
    };

    let mut socket = fixture.socket(0, "early");
    assert!(socket.hello["time"].as_i64().unwrap() > unix_ms() + 23_000 * HOUR_S);
    let forgotten = socket.prepare("/", "whoami", json!({}));
    assert_ok(&socket.settle(&forgotten).unwrap());
    count_for(fixture, 4 * WINDOW);
    eventually("the record to be forgotten", || code(&socket.settle(&forgotten).unwrap()) == "expired");

    fixture.cluster.kill(0);
    fixture.cluster.options_mut().environment.retain(|(name, _)| name != AHEAD);
    fixture.cluster.restart(0).unwrap();
    fixture.cluster.await_health().unwrap();
    // This lasts until records with true dates have been forgotten too.
    count_for(fixture, 3 * WINDOW);
    let mut socket = fixture.socket(0, "early");
    assert!(socket.hello["time"].as_i64().unwrap() < unix_ms() + 1000 * HOUR_S);
    assert_eq!(code(&socket.settle(&forgotten).unwrap()), "expired");
}
