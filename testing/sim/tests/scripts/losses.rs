//! An operator's declaration that nodes are lost: each replica must hold it, and it ends when the node returns.

use emberfall_check::Event;
use loom_lane::OperatorResponse;
use loom_sim::{Harm, Shape, Violation, node_name};
use serde_json::json;

use crate::stage::*;

/// Every shard is on all five nodes.
fn five() -> Result<Stage, Violation> {
    let mut stage = Stage::found(&Shape::of(5), 1)?;
    stage.run_for(ms(3000))?;
    Ok(stage)
}

fn declare(stage: &mut Stage, asked: usize, lost: &[usize]) -> Result<OperatorResponse, Violation> {
    let request = stage.ask(asked, "lost", json!({"nodes": lost.iter().copied().map(node_name).collect::<Vec<_>>()}));
    stage.run_until("the answer", |stage| stage.answer(request).is_some())?;
    Ok(stage.answer(request).unwrap().clone())
}

fn reboot(stage: &mut Stage, nodes: &[usize]) {
    nodes.iter().for_each(|&node| stage.cluster.power_off(node));
    nodes.iter().for_each(|&node| stage.cluster.start(node));
}

fn assert_waits_for(stage: &mut Stage, node: usize) -> Verdict {
    let client = stage.add_client(None);
    let look = stage.submit(client, look(0));
    stage.run_for(ms(15_000))?;
    assert!(stage.outcome(look).is_none());
    let status = stage.insist("status", json!({}), |answer| answer.status == 200)?;
    let is_awaited = status["awaited"].as_array().unwrap().iter().any(|it| it["node"] == node_name(node));
    assert!(status["ready"] == false && is_awaited, "{status}");
    Ok(())
}

#[test]
fn the_call_fails_until_every_replica_that_it_does_not_name_has_taken_it() -> Verdict {
    let mut stage = five()?;
    [3, 4].into_iter().for_each(|node| stage.destroy(node));
    reboot(&mut stage, &[0, 1, 2]);
    stage.run_for(ms(3000))?;
    let refusal = declare(&mut stage, 0, &[4])?;
    assert!(refusal.status == 503 && refusal.body["error"]["message"].as_str().unwrap().contains("on n3 have"));

    stage.cluster.set_isolated(2, true);
    let refusal = declare(&mut stage, 0, &[3, 4])?;
    assert!(refusal.status == 503 && refusal.body["error"]["message"].as_str().unwrap().contains("on n2 have"));
    stage.cluster.set_isolated(2, false);
    assert_waits_for(&mut stage, 3)?;

    assert_eq!(declare(&mut stage, 1, &[3, 4])?.body["serving"], true);
    assert!(committed(&stage.call(look(0))?));
    Ok(())
}

/// Node 4 is declared lost at every replica. It returns, commits with nodes 1 and 2 alone, and goes again. Those two are then rewound, so
/// nothing that runs knows of its return.
#[test]
fn a_declaration_is_not_held_against_a_return_that_all_have_forgotten_whatever_the_clocks_say() -> Verdict {
    for skew_ms in [0, 3_600_000, -3_600_000] {
        let mut stage = five()?;
        stage.cluster.kill(4);
        // Nodes 0 and 3 can be told, but hear no Raft.
        stage
            .cluster
            .hold(|packet| [0, 3].iter().any(|it| [packet.from, packet.to].contains(it)) && packet.has_raft(|_| true));
        stage.run_for(ms(4000))?;
        assert_eq!(declare(&mut stage, 0, &[4])?.body["serving"], false);
        [0, 3].into_iter().for_each(|node| stage.cluster.set_isolated(node, true));
        stage.cluster.stop_holding();
        [1, 2].into_iter().for_each(|node| stage.cluster.back_up(node));

        stage.cluster.start(4);
        let client = stage.add_client(Some(1));
        let grant = stage.submit(client, Event::Grant { room: room(0), player: name(0), gold: 7 });
        assert!(committed(&stage.reply(grant)?));
        [1, 2, 4].into_iter().for_each(|node| stage.cluster.power_off(node));
        for node in [1, 2] {
            stage.cluster.harm(node, Harm::Rewind);
            stage.cluster.skew_clock(node, skew_ms);
            stage.cluster.start(node);
        }
        [0, 3].into_iter().for_each(|node| stage.cluster.set_isolated(node, false));
        assert_waits_for(&mut stage, 4)?;
        [1, 2].into_iter().for_each(|node| stage.cluster.skew_clock(node, 0));
        stage.finish()?;
    }
    Ok(())
}

/// One or two restart and die, the others reboot, and the dead return once they have been declared lost.
#[test]
fn a_cluster_is_soon_whole_when_nodes_return_that_were_declared_lost_just_after_restarts() -> Verdict {
    for seed in 0..2 {
        let (mut stage, mut random) = (Stage::found(&Shape::of(5), seed)?, loom_units::Random(seed));
        for round in 0..12 {
            let (left, gone) = [0, 1, 2, 3, 4].split_at(4 - round / 2 % 2);
            gone.iter().for_each(|&node| stage.cluster.kill(node));
            gone.iter().for_each(|&node| stage.cluster.start(node));
            stage.run_for(ms(random.below([10, 100, 600][round / 4])))?;
            gone.iter().for_each(|&node| stage.cluster.kill(node));
            reboot(&mut stage, left);
            while declare(&mut stage, round % left.len(), gone)?.body["serving"] != true {
                stage.run_for(ms(10))?;
            }
            for &node in gone {
                stage.cluster.harm(node, if round % 2 == 1 { Harm::Wipe } else { Harm::None });
                stage.cluster.start(node);
            }
            stage.run_for(ms(5000))?;
            let status = stage.insist("status", json!({}), |answer| answer.status == 200)?;
            let are_up = status["nodes"].as_array().unwrap().iter().all(|node| node["state"] == "up");
            assert!(status["tolerates"] == 2 && are_up, "seed {seed}, round {round}: {status}");
        }
    }
    Ok(())
}
