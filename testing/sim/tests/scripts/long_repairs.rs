//! Repairs that take longer than the placer waits for a replica that makes no headway.

use std::time::Duration;

use loom_sim::workloads::{Grove, GroveEvent, Step};
use loom_sim::{Shape, Simulation, Violation};
use serde_json::json;

use crate::stage::*;

/// How long it takes to make up for a lost replica, if under ten minutes, while the shard runs an event in each `interval_ms`.
///
/// The shard's pages take about a minute at the pace of repair, as 2 GiB do at the usual pace.
fn time_to_repair(interval_ms: u64) -> Result<Option<Duration>, Violation> {
    let mut shape = Shape::of(6);
    shape.tuning.resident_bytes = 1 << 30;
    let replicas = &mut shape.tuning.replicas;
    replicas.snapshot_bytes_per_second = 2 << 10;
    replicas.message_bytes = 1 << 10;
    replicas.memory_bytes = 320 << 10;
    replicas.checkpoint_log_bytes = 16 << 10;
    replicas.retained_log_bytes = 1 << 30;
    let (mut grove, branch) = (Simulation::<Grove>::found(&shape, 1)?, path("/branch:a"));
    let event = || GroveEvent::Run(branch.clone(), vec![Step::Add(1)]);
    grove.place(&branch, FIRST)?;
    let shard = grove.shard_of(event())?;
    // A client that is pinned sends no `ack`, so its retry records fill pages.
    let filler = grove.add_client(Some(FIRST));
    for _ in 0..4000 {
        grove.submit(filler, event());
        grove.run_for(ms(1))?;
    }
    grove.run_for(ms(2000))?;
    let victim = grove.cluster.voters(shard)[1];
    grove.destroy(victim);
    let (client, began) = (grove.add_client(Some(FIRST)), grove.cluster.time());
    while grove.cluster.time() - began < ms(600_000) {
        for _ in 0..5000 / interval_ms {
            grove.submit(client, event());
            grove.run_for(ms(interval_ms))?;
        }
        if grove.insist("status", json!({}), |answer| answer.status == 200)?["tolerates"] == 2 {
            return Ok(Some(grove.cluster.time() - began));
        }
    }
    Ok(None)
}

#[test]
fn a_large_shard_is_repaired_while_it_is_quiet() {
    assert!(time_to_repair(2500).unwrap().is_some());
}

#[test]
fn a_large_shard_is_repaired_while_it_is_busy() {
    let took = time_to_repair(100).unwrap().expect("the shard is still a replica short after ten minutes");
    // A later try can succeed by luck.
    assert!(took < ms(300_000), "it took {took:?}, so a replica that was gaining has been given up");
}
