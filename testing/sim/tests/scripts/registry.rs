//! Bans, rules and the gate are decided in the root shard's log. Gossip only spreads them.

use std::time::Duration;

use loom_sim::{Harm, Shape, Violation, node_name};
use serde_json::{Value, json};

use crate::stage::*;

/// A change with this version may replace any other.
const ANY: u64 = u64::MAX;
const HOUR_MS: u64 = 3_600_000;
const DAY_MS: i64 = 86_400_000;

fn ask(stage: &mut Stage, node: usize, endpoint: &'static str, arguments: Value) -> Result<(u16, Value), Violation> {
    let request = stage.ask(node, endpoint, arguments);
    stage.run_until("an answer", |stage| stage.answer(request).is_some())?;
    Ok(stage.answer(request).map(|answer| (answer.status, answer.body.clone())).unwrap())
}

fn change(stage: &mut Stage, node: usize, endpoint: &'static str, subject: &str) -> Result<u16, Violation> {
    Ok(ask(stage, node, endpoint, json!({"subject": subject, "version": ANY}))?.0)
}

fn listed(stage: &mut Stage) -> Result<Vec<String>, Violation> {
    let bans = stage.insist("bans", json!({}), |answer| answer.status == 200)?;
    Ok(bans["bans"].as_array().unwrap().iter().map(|ban| ban["subject"].as_str().unwrap().into()).collect())
}

fn banning(stage: &Stage, subject: &str) -> Vec<usize> {
    (0..stage.cluster.size()).filter(|&node| stage.cluster.is_banned_at(node, subject)).collect()
}

/// The root shard's leader, and its other members.
fn root(stage: &mut Stage) -> Result<(usize, Vec<usize>), Violation> {
    let status = stage.insist("status", json!({}), |answer| answer.body["ready"] == true)?;
    let root = status["shards"].as_array().unwrap().iter().find(|shard| shard["id"] == status["root_shard"]).unwrap();
    let nodes = 0..stage.cluster.size();
    let leader = nodes.clone().find(|&node| root["leader"] == node_name(node)).unwrap();
    let follows =
        |&node: &usize| node != leader && root["copies"].as_array().unwrap().contains(&node_name(node).into());
    Ok((leader, nodes.filter(follows).collect()))
}

fn tolerating_one(nodes: usize) -> Result<Stage, Violation> {
    let mut stage = Stage::found(&Shape { tolerate: 1, ..Shape::of(nodes) }, 1)?;
    stage.run_for(ms(3000))?;
    Ok(stage)
}

#[test]
fn of_a_ban_and_a_lift_at_two_nodes_at_once_one_is_refused_and_the_other_holds() -> Verdict {
    let (mut stage, mut winners) = (stage()?, Vec::new());
    for (number, micros) in (0..2000).step_by(100).enumerate() {
        let (subject, mut endpoints) = (format!("p{number}"), ["bans", "bans/lift"]);
        endpoints.rotate_left(number % 2);
        let first = stage.ask(FIRST, endpoints[0], json!({"subject": subject}));
        stage.run_for(Duration::from_micros(micros))?;
        let requests = [first, stage.ask(GATEWAY, endpoints[1], json!({"subject": subject}))];
        stage.run_until("both answers", |stage| requests.iter().all(|&request| stage.answer(request).is_some()))?;
        let statuses = requests.map(|request| stage.answer(request).unwrap().status);
        assert!(matches!(statuses, [200, 409] | [409, 200]), "{statuses:?}, {micros} µs apart");
        if endpoints[usize::from(statuses[1] == 200)] == "bans" {
            winners.push(subject);
        }
    }
    winners.sort();
    assert!((1..20).contains(&winners.len()));
    assert_eq!(listed(&mut stage)?, winners);
    stage.finish()
}

#[test]
fn of_rules_at_all_nodes_at_once_only_one_is_taken() -> Verdict {
    let mut stage = stage()?;
    let pin = |node| json!({"target": room_path(10), "place": "pin", "node": node_name(node)});
    let requests = Vec::from_iter((0..7).map(|node| stage.ask(node, "rules", pin(node))));
    stage.run_until("all answers", |stage| requests.iter().all(|&request| stage.answer(request).is_some()))?;
    let taken = (0..7).filter(|&node| stage.answer(requests[node]).unwrap().status != 409);
    let taken = Vec::from_iter(taken.map(pin));
    assert_eq!((taken.len(), ask(&mut stage, FIRST, "rules", json!({}))?.1), (1, json!({"rules": taken})));
    Ok(())
}

#[test]
fn a_ban_is_not_dated_while_the_clocks_are_in_dispute() -> Verdict {
    let mut stage = tolerating_one(3)?;
    (0..3).for_each(|node| stage.cluster.kill(node));
    stage.cluster.skew_clock(0, DAY_MS);
    (0..2).for_each(|node| stage.cluster.start(node));
    stage.run_for(ms(3000))?;
    let for_an_hour = json!({"subject": "eve", "seconds": 3600});
    let (status, answer) = ask(&mut stage, 0, "bans", for_an_hour.clone())?;
    assert_eq!(status, 503, "the ban lasts until {}, and it is {}", answer["until"], stage.cluster.unix_ms());
    assert!(answer.to_string().contains("clocks"), "{answer}");
    assert_eq!(ask(&mut stage, 0, "bans", json!({"subject": "mallory"}))?.0, 200, "a ban without an end needs no date");
    assert_eq!(listed(&mut stage)?, ["mallory"]);

    stage.cluster.start(2);
    let (status, answer) = ask(&mut stage, 0, "bans", for_an_hour)?;
    assert_eq!(status, 200);
    assert!(answer["until"].as_u64().unwrap().abs_diff(stage.cluster.unix_ms() + HOUR_MS) < 2000, "{answer}");
    Ok(())
}

#[test]
fn a_node_with_a_wrong_clock_dates_a_ban_by_one_that_has_seen_the_clocks_agree() -> Verdict {
    for skew_ms in [DAY_MS, -DAY_MS] {
        let mut stage = tolerating_one(3)?;
        [2, 0].into_iter().for_each(|node| stage.cluster.kill(node));
        stage.cluster.skew_clock(0, skew_ms);
        stage.cluster.start(0);
        stage.run_for(ms(3000))?;
        let (_, answer) = ask(&mut stage, 0, "bans", json!({"subject": "eve", "seconds": 3600}))?;
        assert!(answer["until"].as_u64().unwrap().abs_diff(stage.cluster.unix_ms() + HOUR_MS) < 2000, "{answer}");
    }
    Ok(())
}

/// A node that hears nobody comes to believe its own clock.
#[test]
fn nor_does_a_node_date_a_ban_by_a_step_of_its_clock_that_it_has_followed_alone() -> Verdict {
    for skew_ms in [DAY_MS, -DAY_MS] {
        let mut stage = tolerating_one(3)?;
        stage.cluster.set_isolated(0, true);
        stage.cluster.skew_clock(0, skew_ms);
        stage.run_for(ms(620_000))?;
        stage.cluster.kill(2);
        stage.cluster.set_isolated(0, false);
        stage.run_for(ms(5000))?;
        let (_, answer) = ask(&mut stage, 0, "bans", json!({"subject": "eve", "seconds": 3600}))?;
        assert!(answer["until"].as_u64().unwrap().abs_diff(stage.cluster.unix_ms() + HOUR_MS) < 2000, "{answer}");
    }
    Ok(())
}

/// No disk is ever idle, since each has more to save whenever it has finished.
#[test]
fn a_ban_in_a_steady_wave_waits_for_no_later_one() -> Verdict {
    let mut stage = tolerating_one(3)?;
    (0..3).for_each(|node| stage.cluster.slow_disk(node, Some(ms(10 + 10 * node as u64))));
    let mut requests = Vec::new();
    for number in 0..600usize {
        requests.push(stage.ask(number % 3, "bans", json!({"subject": format!("p{number}")})));
        stage.run_for(ms(10))?;
        if let Some(earlier) = number.checked_sub(50) {
            assert_eq!(stage.answer(requests[earlier]).map(|answer| answer.status), Some(200), "ban {earlier}");
        }
    }
    Ok(())
}

/// Lifts Ada's ban, and then lets over a week pass with so many ended bans that gossip forgets them all.
fn lift_and_forget(stage: &mut Stage, node: usize) -> Verdict {
    assert_eq!(change(stage, node, "bans/lift", "ada")?, 200);
    let ended = Vec::from_iter((0..1 << 14).map(|number| json!({"subject": number.to_string(), "until": 1})));
    assert_eq!(ask(stage, node, "bans/restore", json!({"bans": ended}))?.0, 200);
    (0..stage.cluster.size()).for_each(|node| stage.cluster.skew_clock(node, 8 * DAY_MS));
    stage.run_for(ms(620_000))
}

#[test]
fn a_backup_brings_back_no_ban_however_long_ago_that_was_lifted() -> Verdict {
    let mut stage = tolerating_one(3)?;
    assert_eq!(change(&mut stage, 0, "bans", "ada")?, 200);
    lift_and_forget(&mut stage, 0)?;
    for _ in 0..2 {
        let backup = json!({"bans": [{"subject": "ada"}, {"subject": "mallory"}]});
        stage.insist("bans/restore", backup, |answer| answer.status == 200)?;
        assert_eq!((listed(&mut stage)?, banning(&stage, "ada")), (vec!["mallory".into()], vec![]));
        let (leader, _) = root(&mut stage)?;
        stage.cluster.kill(leader);
        stage.run_for(ms(3000))?;
    }
    Ok(())
}

#[test]
fn nor_does_a_node_that_has_been_away_since() -> Verdict {
    let mut stage = tolerating_one(4)?;
    assert_eq!(change(&mut stage, 3, "bans", "ada")?, 200);
    stage.run_for(ms(1000))?;
    stage.cluster.kill(3);
    stage.run_for(ms(3000))?;
    lift_and_forget(&mut stage, 0)?;
    stage.cluster.start(3);
    stage.run_for(ms(2000))?;
    assert_eq!((listed(&mut stage)?, banning(&stage, "ada")), (vec![], vec![]));
    Ok(())
}

#[test]
fn all_nodes_agree_with_the_list_whenever_the_leader_dies_during_a_ban() -> Verdict {
    let mut unanswered_bans = 0;
    for micros in (0..12_000).step_by(400) {
        let mut stage = tolerating_one(3)?;
        let (leader, followers) = root(&mut stage)?;
        let request = stage.ask(leader, "bans", json!({"subject": "eve"}));
        stage.run_for(Duration::from_micros(micros))?;
        let is_answered = stage.answer(request).is_some();
        stage.cluster.power_off(leader);
        stage.run_for(ms(3000))?;
        let is_listed = listed(&mut stage)? == ["eve"];
        assert!(is_listed || !is_answered, "after {micros} µs");
        assert_eq!(banning(&stage, "eve"), if is_listed { followers } else { vec![] }, "after {micros} µs");
        unanswered_bans += usize::from(is_listed && !is_answered);
    }
    assert!(unanswered_bans > 0, "the leader never died between the commit and the answer");
    Ok(())
}

#[test]
fn a_ban_goes_on_to_the_next_leader_and_is_not_refused_for_its_own_first_copy() -> Verdict {
    for micros in (0..12_000).step_by(800) {
        let mut stage = tolerating_one(3)?;
        let (leader, followers) = root(&mut stage)?;
        let request = stage.ask(followers[0], "bans", json!({"subject": "eve", "seconds": 60}));
        stage.run_for(Duration::from_micros(micros))?;
        stage.cluster.kill(leader);
        stage.run_until("an answer", |stage| stage.answer(request).is_some())?;
        assert_eq!(stage.answer(request).unwrap().status, 200, "after {micros} µs");
        assert_eq!(listed(&mut stage)?, ["eve"]);
    }
    Ok(())
}

#[test]
fn a_deposed_leader_neither_lists_nor_changes_nor_spreads_anything() -> Verdict {
    let mut stage = tolerating_one(3)?;
    let (leader, followers) = root(&mut stage)?;
    stage.cluster.set_isolated(leader, true);
    let requests = [json!({}), json!({"subject": "ada"})].map(|arguments| stage.ask(leader, "bans", arguments));
    assert_eq!(change(&mut stage, followers[0], "bans", "eve")?, 200);
    stage.run_for(ms(5000))?;
    assert_eq!(requests.map(|request| stage.answer(request).unwrap().status), [503; 2]);
    stage.cluster.set_isolated(leader, false);
    stage.run_for(ms(3000))?;
    assert_eq!((listed(&mut stage)?, banning(&stage, "ada")), (vec!["eve".into()], vec![]));
    Ok(())
}

#[test]
fn bans_rules_and_the_gate_outlast_the_wiping_of_every_node_in_turn() -> Verdict {
    let (mut stage, rule) = (tolerating_one(3)?, json!({"target": "room", "place": "with_owner"}));
    assert_eq!(ask(&mut stage, 0, "rules", rule.clone())?.0, 200);
    assert_eq!(ask(&mut stage, 0, "restoring", json!({"restoring": true}))?.0, 200);
    for node in 0..3 {
        assert_eq!(change(&mut stage, node, "bans", &format!("p{node}"))?, 200);
        stage.cluster.kill(node);
        stage.cluster.harm(node, Harm::Wipe);
        stage.cluster.start(node);
        stage.run_for(ms(3000))?;
        stage.run_until("the rejoin", |stage| stage.cluster.has_caught_up(node))?;
    }
    assert_eq!(
        (listed(&mut stage)?, banning(&stage, "p0")),
        (["p0", "p1", "p2"].map(String::from).into(), vec![0, 1, 2])
    );
    assert_eq!(ask(&mut stage, 1, "rules", json!({}))?.1, json!({"rules": [rule]}));
    assert_eq!(ask(&mut stage, 1, "status", json!({}))?.1["restoring"], true);
    assert_eq!(ask(&mut stage, 2, "restoring", json!({"restoring": false}))?.0, 200);
    assert_ne!(ask(&mut stage, 1, "status", json!({}))?.1["restoring"], true);
    Ok(())
}

#[test]
fn every_change_is_taken_while_the_nodes_are_stopped_and_started_in_turn() -> Verdict {
    let mut stage = stage_in(&Shape::of(5))?;
    for node in 0..5 {
        stage.cluster.ask_to_stop(node);
        assert_eq!(change(&mut stage, (node + 1) % 5, "bans", &format!("p{node}"))?, 200);
        for round in 0..20 {
            if round == 15 {
                stage.cluster.kill(node);
            }
            assert_eq!(change(&mut stage, (node + 2) % 5, "bans", "ada")?, 200);
            assert_eq!(change(&mut stage, (node + 3) % 5, "bans/lift", "ada")?, 200);
        }
        stage.cluster.start(node);
        stage.run_for(ms(3000))?;
    }
    assert_eq!((listed(&mut stage)?.len(), banning(&stage, "ada"), banning(&stage, "p4").len()), (5, vec![], 5));
    stage.finish()
}

#[test]
fn a_restarted_node_that_hears_nobody_has_every_ban_and_every_lift() -> Verdict {
    let mut stage = tolerating_one(4)?;
    let subjects = Vec::from_iter((0..300).map(|number| format!("p{number}")));
    let backup = Vec::from_iter(subjects.iter().map(|subject| json!({"subject": subject})));
    assert_eq!(ask(&mut stage, 0, "bans/restore", json!({"bans": backup}))?.0, 200);
    assert_eq!(change(&mut stage, 0, "bans/lift", "p0")?, 200);
    stage.run_for(ms(1000))?;
    for _ in 0..2 {
        stage.cluster.power_off(3);
        stage.cluster.set_isolated(3, true);
        stage.cluster.start(3);
        stage.run_for(ms(1000))?;
        assert!(subjects.iter().all(|subject| stage.cluster.is_banned_at(3, subject) == (subject != "p0")));
    }
    Ok(())
}
