//! A cluster of a test application, a client of it, and the upheaval that every test goes through.

use std::sync::atomic::{AtomicBool, Ordering};
use std::thread::sleep;
use std::time::{Duration, Instant};

use loom_client::{Client, Error, Path, Session, Settings};
use loom_local::{LocalCluster, Options};
use loom_units::Random;
use serde::de::DeserializeOwned;
use serde_json::{Value, json};
use tokio::runtime::Runtime;

/// Only tells a hang from a slow machine.
const PATIENCE: Duration = Duration::from_secs(60);

pub(crate) const DOCKS: u64 = 4;

pub(crate) fn dock(number: u64) -> String {
    format!("/dock:{number}")
}

pub(crate) fn path(text: &str) -> Path {
    text.parse().unwrap()
}

pub(crate) fn build(name: &str) -> Vec<(String, String)> {
    vec![("LOOM_TEST_APP".into(), name.into())]
}

/// A client that waits for each answer.
pub(crate) struct Caller {
    pub(crate) client: Client,
    pub(crate) session: Session,
    runtime: Runtime,
}

impl Caller {
    pub(crate) fn wait<T>(&self, answer: impl Future<Output = T>) -> T {
        self.runtime.block_on(async { tokio::time::timeout(PATIENCE, answer).await.expect("an answer in time") })
    }

    pub(crate) fn try_call<T: DeserializeOwned + 'static>(
        &self,
        to: &str,
        event: &str,
        args: Value,
    ) -> Result<T, Error> {
        self.wait(self.session.call(&path(to), event, &args)).map(|committed| committed.value)
    }

    #[track_caller]
    pub(crate) fn call<T: DeserializeOwned + 'static>(&self, to: &str, event: &str, args: Value) -> T {
        match self.try_call(to, event, args) {
            Ok(result) => result,
            Err(error) => panic!("{event} at {to}: {error}"),
        }
    }

    #[track_caller]
    pub(crate) fn send(&self, to: &str, event: &str, args: Value) {
        self.call::<Value>(to, event, args);
    }
}

pub(crate) fn start(application: &str, node_flags: &[&str]) -> (LocalCluster, Caller) {
    let flags = node_flags.iter().map(ToString::to_string).collect();
    let options = Options { environment: build(application), flags, ..Options::new(env!("CARGO_BIN_EXE_test-app")) };
    let cluster = LocalCluster::start(options).unwrap();
    let runtime = tokio::runtime::Builder::new_multi_thread().worker_threads(1).enable_all().build().unwrap();
    let client = runtime.block_on(Client::connect(Settings::new(cluster.addresses()))).unwrap();
    (cluster, Caller { session: client.session(), client, runtime })
}

/// A harbor with [`DOCKS`] docks, whose paths are also returned.
pub(crate) fn harbor(node_flags: &[&str]) -> (LocalCluster, Caller, Vec<String>) {
    let (cluster, caller) = start("harbor", node_flags);
    (0..DOCKS).for_each(|dock| caller.send("/", "open", json!({"dock": dock.to_string()})));
    (cluster, caller, (0..DOCKS).map(dock).collect())
}

/// Repeats `step`, with a pause between, for as long as `disturb` takes.
pub(crate) fn during(disturb: impl FnOnce() + Send, mut step: impl FnMut(&mut Random)) {
    struct Finish<'a>(&'a AtomicBool);
    impl Drop for Finish<'_> {
        fn drop(&mut self) {
            self.0.store(true, Ordering::Relaxed);
        }
    }

    let (finished, mut random) = (AtomicBool::new(false), Random(1));
    std::thread::scope(|scope| {
        scope.spawn(|| {
            let _finish = Finish(&finished);
            disturb();
        });
        while !finished.load(Ordering::Relaxed) {
            step(&mut random);
            sleep(Duration::from_millis(1));
        }
    });
}

/// Moves every context, kills two nodes that host some, moves them all again, and then kills every node at once.
pub(crate) fn upheaval(cluster: &mut LocalCluster, contexts: &[String]) {
    move_all(cluster, contexts);
    let host = eventually(|| cluster.host_of(&contexts[0]));
    let victims = [host, (host + 1) % cluster.all().len()];
    cluster.kill_all(&victims);
    sleep(Duration::from_secs(1));
    cluster.restart_all(&victims).unwrap();
    cluster.await_health().unwrap();
    move_all(cluster, contexts);
    restart_every_node(cluster);
}

pub(crate) fn restart_every_node(cluster: &mut LocalCluster) {
    let all = Vec::from_iter(cluster.all());
    cluster.kill_all(&all);
    cluster.restart_all(&all).unwrap();
    cluster.await_health().unwrap();
}

fn move_all(cluster: &LocalCluster, contexts: &[String]) {
    for context in contexts {
        let next = (eventually(|| cluster.host_of(context)) + 1) % cluster.all().len();
        let order = json!({"context": context, "node": cluster.name(next)});
        eventually(|| cluster.operator().post(&cluster.address(0), "/v1/move", &order));
        sleep(Duration::from_millis(100));
    }
}

/// Tries `attempt` until it succeeds.
#[track_caller]
pub(crate) fn eventually<T>(mut attempt: impl FnMut() -> anyhow::Result<T>) -> T {
    let deadline = Instant::now() + PATIENCE;
    loop {
        match attempt() {
            Ok(result) => return result,
            Err(error) => assert!(Instant::now() < deadline, "{error:#}"),
        }
        sleep(Duration::from_millis(50));
    }
}
