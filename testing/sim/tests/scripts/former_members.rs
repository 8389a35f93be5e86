//! Zones that are lost while replicas move.

use loom_sim::{Shape, node_name};
use serde_json::json;

use crate::stage::*;

#[test]
fn a_zone_may_be_lost_at_each_step_of_a_move_within_it() -> Verdict {
    let mut sizes = Vec::new();
    for step in 0..20 {
        let mut stage = stage_in(&Shape::of(9))?;
        for node in 0..9 {
            stage.cluster.kill(node);
            stage.cluster.set_zone(node, ["a", "b", "c"][node % 3]);
            stage.cluster.start(node);
        }
        stage.run_for(ms(12_000))?;
        let shard = stage.shard_of(look(0))?;
        (0..9).for_each(|node| stage.cluster.slow_disk(node, Some(ms(100))));
        stage.ask(GATEWAY, "drain", json!({"node": node_name(FIRST)}));
        stage.run_for(ms(200 * step))?;
        sizes.push(stage.cluster.voters(shard).len());
        (0..9).filter(|node| node % 3 == FIRST % 3).for_each(|node| stage.cluster.kill(node));
        (0..9).for_each(|node| stage.cluster.slow_disk(node, None));
        stage.run_for(ms(3000))?;
        stage.insist("status", json!({}), |answer| answer.body["ready"] == true)?;
    }
    assert!(sizes.contains(&6), "no loss fell within a replacement: {sizes:?}");
    Ok(())
}
