//! A client that waits for each answer, and a load that checks its own count.

use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::thread::sleep;
use std::time::{Duration, Instant};

use loom_client::{Client, Error, Session, Settings};
use serde_json::{Value, json};
use tokio::runtime::Runtime;

pub(crate) const UNRULY: &str = env!("CARGO_BIN_EXE_unruly");
/// Only tells a hang from a slow machine.
pub(crate) const PATIENCE: Duration = Duration::from_secs(90);

pub(crate) struct Caller {
    session: Session,
    _client: Client,
    runtime: Runtime,
}

impl Caller {
    pub(crate) fn new(settings: Settings) -> Self {
        let runtime = tokio::runtime::Builder::new_multi_thread().worker_threads(1).enable_all().build().unwrap();
        let client = runtime.block_on(Client::connect(settings)).unwrap();
        Self { session: client.session(), _client: client, runtime }
    }

    pub(crate) fn call(&self, to: &str, event: &str, args: Value) -> Result<Value, Error> {
        let answer =
            async { tokio::time::timeout(PATIENCE, self.session.call(&to.parse().unwrap(), event, &args)).await };
        self.runtime.block_on(answer).expect("an answer in time").map(|committed| committed.value)
    }

    /// Sends `unruly` one more `count`, and returns the total.
    pub(crate) fn count(&self) -> i64 {
        self.call("/", "count", json!({})).unwrap().as_i64().unwrap()
    }

    /// Counts for as long as `disturb` takes. No call may fail, be lost or be doubled. Returns the total.
    pub(crate) fn count_during(&self, disturb: impl FnOnce()) -> i64 {
        let mut total = self.count();
        during(disturb, || {
            total += 1;
            assert_eq!(self.count(), total);
        });
        total
    }
}

/// Repeats `step` on another thread, for as long as `disturb` takes.
pub(crate) fn during(disturb: impl FnOnce(), mut step: impl FnMut() + Send) {
    struct Finish<'a>(&'a AtomicBool);
    impl Drop for Finish<'_> {
        fn drop(&mut self) {
            self.0.store(true, Relaxed);
        }
    }

    let finished = AtomicBool::new(false);
    std::thread::scope(|threads| {
        let _finish = Finish(&finished);
        threads.spawn(|| {
            while !finished.load(Relaxed) {
                step();
                sleep(Duration::from_millis(5));
            }
        });
        disturb();
    });
}

#[track_caller]
pub(crate) fn eventually(what: &str, mut holds: impl FnMut() -> bool) {
    let start = Instant::now();
    while !holds() {
        assert!(start.elapsed() < PATIENCE, "gave up waiting for {what}");
        sleep(Duration::from_millis(50));
    }
}
