//! Nodes that are destroyed before the cluster has got used to them.

use loom_sim::{Shape, Violation, node_name};
use serde_json::{Value, json};

use crate::found::is_gossip;
use crate::stage::*;

fn declare_and_await_service(stage: &mut Stage, lost: &[usize]) -> Verdict {
    let names = Vec::from_iter(lost.iter().map(|&node| node_name(node)));
    stage.insist("lost", json!({"nodes": names}), |answer| answer.body["serving"] == true)?;
    stage.insist("status", json!({}), |answer| answer.body["ready"] == true).map(drop)
}

/// These nodes are destroyed at this step of `init`. Gives the status of 5 s later.
fn founding_without(lost: &[usize], step: u64) -> Result<(Stage, Value), Violation> {
    let mut stage = Stage::unfounded(&Shape::of(5), step)?;
    stage.run_for(ms(1000))?;
    stage.ask(0, "init", json!({"tolerate": 2}));
    stage.run_for(ms(step * step / 8))?;
    lost.iter().for_each(|&node| stage.destroy(node));
    stage.run_for(ms(5000))?;
    let status = stage.insist("status", json!({}), |answer| answer.status == 200)?;
    Ok((stage, status))
}

/// A known issue.
#[test]
#[should_panic(expected = "founding-1")]
fn a_founding_needs_no_operator_if_one_node_is_destroyed() {
    for step in 0..40 {
        let (_, status) = founding_without(&[3], step).unwrap();
        assert!(!status["advice"].to_string().contains("The founding waits"), "founding-1: at step {step}");
    }
}

#[test]
fn a_founding_goes_on_without_nodes_that_are_destroyed_at_any_moment_of_it() -> Verdict {
    let mut waits = 0;
    for lost in [&[0][..], &[3], &[0, 4]] {
        for step in 0..40 {
            let (mut stage, status) = founding_without(lost, step)?;
            if status["founded"] == true {
                waits += usize::from(status["advice"].to_string().contains("The founding waits"));
                declare_and_await_service(&mut stage, lost)?;
                for _ in lost {
                    stage.cluster.add_node(1);
                }
                stage.run_for(ms(30_000))?;
                stage.insist("status", json!({}), |answer| answer.body["tolerates"] == 2)?;
            }
        }
    }
    assert!(waits > 0, "no loss fell within the founding");
    Ok(())
}

#[test]
fn a_node_may_be_declared_lost_although_the_operators_node_never_heard_its_name() -> Verdict {
    let mut stage = Stage::found(&Shape::of(5), 1)?;
    stage.run_for(ms(3000))?;
    let deaf = 1;
    stage.cluster.hold(move |packet| packet.to == deaf && packet.from != deaf && is_gossip(packet));
    let new = stage.cluster.add_node(1);
    stage.run_for(ms(9000))?;
    stage.destroy(new);
    (0..5).for_each(|node| stage.cluster.power_off(node));
    (0..5).for_each(|node| stage.cluster.start(node));
    stage.run_for(ms(3000))?;
    for (names, status) in [(json!([node_name(new), "nobody"]), 404), (json!([node_name(new)]), 200)] {
        let (request, engines) = (stage.ask(deaf, "lost", json!({"nodes": names})), stage.cluster.engines_started());
        stage.run_until("the answer", |stage| stage.answer(request).is_some())?;
        let answer = stage.answer(request).unwrap();
        assert_eq!((answer.status, answer.body["serving"] == true), (status, status == 200), "{}", answer.body);
        assert_eq!(stage.cluster.engines_started() > engines, status == 200);
    }
    Ok(())
}
