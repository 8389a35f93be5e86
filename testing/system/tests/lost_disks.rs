//! Real nodes that can't go on without an operator's declaration, and do with it.

use std::thread::sleep;
use std::time::{Duration, Instant};

use loom_local::{LocalCluster, Options};
use serde_json::{Value, json};

/// The node that is asked, and that always keeps its disk.
const ASKED: usize = 0;

/// Five nodes, all of which hold the region `r`.
fn cluster() -> LocalCluster {
    let mut cluster = LocalCluster::start(Options::new(env!("CARGO_BIN_EXE_emberfall-node"))).unwrap();
    let call = json!({"to": "/", "event": "open_region", "args": {"region": "r", "treasury": 0}});
    cluster.operator().post(&cluster.address(ASKED), "/v1/call", &call).unwrap();
    cluster.await_health().unwrap();
    cluster
}

/// Shows `is_done` the status until it is content.
fn watch(cluster: &LocalCluster, mut is_done: impl FnMut(&Value) -> bool) {
    let deadline = Instant::now() + Duration::from_secs(120);
    loop {
        let status: Value = cluster.operator().get(&cluster.address(ASKED), "/v1/status").unwrap();
        if is_done(&status) {
            return;
        }
        assert!(Instant::now() < deadline, "{status:#}");
        sleep(Duration::from_millis(100));
    }
}

fn assert_stays_unready(cluster: &LocalCluster) {
    sleep(Duration::from_secs(3));
    assert!(!cluster.operator().status(&cluster.address(ASKED)).unwrap().ready);
}

fn has_region(cluster: &LocalCluster) -> bool {
    cluster.operator().locate(&cluster.address(ASKED), "/region:r").is_ok()
}

#[test]
fn after_a_power_cut_the_missing_nodes_are_awaited_until_declared_lost() {
    let mut cluster = cluster();
    cluster.all().for_each(|node| cluster.power_off(node).unwrap());
    cluster.restart_all(&[0, 1, 2]).unwrap();
    watch(&cluster, |status| status["awaited"].as_array().is_some_and(|awaited| awaited.len() == 2));
    assert_stays_unready(&cluster);
    let nodes = [3, 4].map(|node| cluster.name(node));
    cluster.operator().post(&cluster.address(ASKED), "/v1/lost", &json!({"nodes": nodes})).unwrap();
    watch(&cluster, |status| status["ready"] == true && has_region(&cluster));
}

#[test]
fn three_wiped_nodes_stop_the_cluster_and_status_advises_a_rescue() {
    let mut cluster = cluster();
    cluster.kill_all(&[2, 3, 4]);
    [2, 3, 4].into_iter().for_each(|node| cluster.wipe(node).unwrap());
    cluster.restart_all(&[2, 3, 4]).unwrap();
    assert_stays_unready(&cluster);
    watch(&cluster, |status| status["advice"].to_string().contains("loom rescue"));
}
