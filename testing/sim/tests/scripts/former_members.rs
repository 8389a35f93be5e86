//! Zones that are lost while replicas move, and groups that have been replaced.

use emberfall_check::Event;
use loom_sim::{Harm, Shape, Violation, node_name};
use serde_json::json;

use crate::stage::*;

#[test]
fn a_zone_may_be_lost_at_each_step_of_a_move_within_it() -> Verdict {
    let mut sizes = Vec::new();
    for step in 0..60 {
        // The replacement begins only once the lead has been handed over, however long that takes.
        if step >= 20 && sizes.contains(&6) {
            break;
        }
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

const AWAY: usize = 0;
const RESTORED: usize = 1;
const RETIRED: usize = 2;
const LATER: [usize; 3] = [3, 4, 5];

fn grant(stage: &mut Stage) -> Verdict {
    assert!(committed(&stage.call(Event::Grant { room: room(0), player: name(0), gold: 7 })?));
    Ok(())
}

/// Three founders, of which one has an image that it has since gone beyond.
fn founders() -> Result<Stage, Violation> {
    let mut stage = Stage::found(&Shape { tolerate: 1, ..Shape::of(3) }, 1)?;
    stage.run_for(ms(3000))?;
    stage.cluster.back_up(RESTORED);
    for _ in 0..3 {
        for node in 0..3 {
            stage.place(&room_path(0), node)?;
            grant(&mut stage)?;
        }
    }
    Ok(stage)
}

/// New nodes take over from the founder that is away, and from the `drained` ones.
fn move_on(stage: &mut Stage, drained: &[usize]) -> Verdict {
    for _ in LATER {
        let node = stage.cluster.add_node(1);
        stage.cluster.start(node);
    }
    stage.run_for(ms(30_000))?;
    for &node in drained {
        stage.insist("drain", json!({"node": node_name(node)}), |answer| answer.status == 200)?;
    }
    grant(stage)?;
    stage.run_for(ms(3000))
}

fn assert_nobody_is_elected(stage: &mut Stage) -> Verdict {
    let engines = stage.cluster.engines_started();
    stage.run_for(ms(15_000))?;
    assert_eq!(stage.cluster.engines_started(), engines, "a former group has a leader");
    Ok(())
}

fn restore_image(stage: &mut Stage) {
    stage.cluster.power_off(RESTORED);
    stage.cluster.harm(RESTORED, Harm::Rewind);
    stage.cluster.start(RESTORED);
}

/// After a blackout two founders start alone, and the third is declared lost.
fn declare_among_founders(mut stage: Stage) -> Verdict {
    move_on(&mut stage, &[RESTORED, RETIRED])?;
    (0..6).for_each(|node| stage.cluster.power_off(node));
    restore_image(&mut stage);
    stage.cluster.start(AWAY);
    stage.run_for(ms(5000))?;
    let request = stage.ask(AWAY, "lost", json!({"node": node_name(RETIRED)}));
    assert_nobody_is_elected(&mut stage)?;
    assert_eq!(stage.answer(request).unwrap().body["error"]["code"], "old_disk");
    Ok(())
}

#[test]
fn a_declaration_is_refused_beside_a_disk_that_another_node_knows_to_be_old() -> Verdict {
    let mut stage = founders()?;
    stage.cluster.kill(AWAY);
    declare_among_founders(stage)
}

/// Seed 930273. The old disk still counts the retired node, and so sees three losses in a group that has two.
#[test]
fn an_old_disk_does_not_refuse_a_declaration_for_a_former_members_sake() -> Verdict {
    let mut stage = Stage::found(&Shape::of(5), 1)?;
    stage.run_for(ms(3000))?;
    stage.cluster.back_up(RESTORED);
    let later = stage.cluster.add_node(1);
    stage.cluster.start(later);
    stage.run_for(ms(3000))?;
    stage.insist("drain", json!({"node": node_name(RETIRED)}), |answer| answer.status == 200)?;
    grant(&mut stage)?;
    stage.run_for(ms(3000))?;
    (0..6).for_each(|node| stage.cluster.power_off(node));
    restore_image(&mut stage);
    LATER.into_iter().for_each(|node| stage.cluster.start(node));
    stage.run_for(ms(5000))?;
    let lost = json!({"nodes": [node_name(AWAY), node_name(RETIRED)]});
    stage.insist("lost", lost, |answer| answer.body["serving"] == true)?;
    grant(&mut stage)
}

/// The wiped node has heard of the later group and saved that. The node that is away has run all the time, cut off.
#[test]
fn a_wiped_former_member_refuses_its_old_group_whatever_a_left_over_node_gossips() -> Verdict {
    let mut stage = founders()?;
    stage.cluster.set_isolated(AWAY, true);
    move_on(&mut stage, &[RETIRED])?;
    stage.cluster.power_off(RETIRED);
    stage.cluster.harm(RETIRED, Harm::Wipe);
    stage.cluster.hold_if_any(|packet| packet.to == RETIRED && packet.has_raft(|_| true));
    stage.cluster.start(RETIRED);
    stage.run_for(ms(1000))?;
    (1..6).for_each(|node| stage.cluster.power_off(node));
    stage.cluster.stop_holding();
    stage.cluster.set_isolated(AWAY, false);
    // Gossip comes first.
    stage.cluster.hold(|packet| packet.has_raft(|_| true));
    stage.cluster.start(RETIRED);
    stage.run_for(ms(3000))?;
    stage.cluster.stop_holding();
    restore_image(&mut stage);
    assert_nobody_is_elected(&mut stage)
}

/// What has happened to the cluster since the image was taken.
#[derive(Clone, Copy, Debug, PartialEq)]
enum Since {
    /// It has confirmed nothing, so the founders are the cluster.
    Nothing,
    /// It has gone on among later nodes, of which one runs again.
    LaterNodeIsHeard,
    /// It has gone on among later nodes, which all stay silent.
    LaterNodesAreSilent,
}

/// The limit that the guarantees state. After a blackout one founder has its own old disk, one an image that nobody knows to
/// be old, and the third is wiped or declared lost. They must go on if nothing has happened since, and only a later node
/// can tell them otherwise.
fn founders_go_on_unless_a_later_node_is_heard(is_declared: bool) -> Verdict {
    for since in [Since::Nothing, Since::LaterNodeIsHeard, Since::LaterNodesAreSilent] {
        let mut stage = founders()?;
        stage.cluster.kill(AWAY);
        stage.cluster.back_up(RESTORED);
        if since != Since::Nothing {
            move_on(&mut stage, if is_declared { &[RESTORED, RETIRED] } else { &[RETIRED] })?;
        }
        (0..stage.cluster.size()).for_each(|node| stage.cluster.power_off(node));
        stage.cluster.harm(RETIRED, Harm::Wipe);
        restore_image(&mut stage);
        if since == Since::LaterNodeIsHeard {
            stage.cluster.start(LATER[0]);
            stage.run_for(ms(3000))?;
        }
        stage.cluster.start(AWAY);
        if is_declared {
            stage.run_for(ms(5000))?;
            stage.ask(AWAY, "lost", json!({"node": node_name(RETIRED)}));
        } else {
            stage.cluster.start(RETIRED);
        }
        let broken = stage.run_for(ms(15_000)).err().map(|violation| violation.check);
        assert_eq!(broken.as_deref(), (since == Since::LaterNodesAreSilent).then_some("succession"), "{since:?}");
        if since == Since::Nothing {
            grant(&mut stage)?;
        }
    }
    Ok(())
}

#[test]
fn founders_with_an_old_image_and_a_declaration_go_on_unless_a_later_node_is_heard() -> Verdict {
    founders_go_on_unless_a_later_node_is_heard(true)
}

#[test]
fn founders_with_an_old_image_and_a_wiped_disk_go_on_unless_a_later_node_is_heard() -> Verdict {
    founders_go_on_unless_a_later_node_is_heard(false)
}
