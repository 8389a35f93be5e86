//! What the health checks say as other nodes fail.

use loom_local::{LocalCluster, Options};

use crate::support::{Fixture, PROGRAM, eventually};

/// Waits until the node passes just so many of the checks, of which each asks more than the one before.
#[track_caller]
fn await_passing(cluster: &LocalCluster, node: usize, count: usize) {
    let passes = |path| cluster.operator().request(&cluster.address(node), path, None).is_ok_and(|it| it.0 == 200);
    let expected = [0, 1, 2, 3].map(|check| check < count);
    eventually(&format!("n{node} to pass {count} checks"), || {
        ["/livez", "/healthz", "/caughtupz", "/readyz"].map(passes) == expected
    });
}

#[test]
fn nodes_that_are_cut_off_leave_the_service_and_the_others_stay_but_may_not_be_restarted() {
    let mut cluster = Fixture::insecure(5).cluster;
    cluster.all().for_each(|node| await_passing(&cluster, node, 4));
    for side in [&[4][..], &[3, 4]] {
        cluster.cut(side).unwrap();
        side.iter().for_each(|&node| await_passing(&cluster, node, 1));
        (0..3).for_each(|node| await_passing(&cluster, node, 3));
        cluster.reconnect(side).unwrap();
        cluster.all().for_each(|node| await_passing(&cluster, node, 4));
    }
}

#[test]
fn a_cluster_that_tolerates_no_loss_may_be_restarted_and_its_last_node_serves() {
    let mut cluster = LocalCluster::start(Options { nodes: 2, ..Options::new(PROGRAM) }).unwrap();
    cluster.all().for_each(|node| await_passing(&cluster, node, 4));
    cluster.kill(1);
    await_passing(&cluster, 0, 3);
    std::thread::sleep(std::time::Duration::from_secs(5));
    await_passing(&cluster, 0, 3);
}
