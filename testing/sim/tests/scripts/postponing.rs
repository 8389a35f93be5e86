//! Timers and follow-ups that meet an old build, or whose handlers are quarantined, wait and then run exactly once.

use loom_protocol::Outcome;
use loom_sim::{Shape, Violation};
use serde_json::json;

use crate::belfry::*;
use crate::stage::{Verdict, ms};

/// The towers are on nodes 0 and 1, and the bell on node 2.
fn spread_town() -> Result<Town, Violation> {
    let mut shape = Shape::of(5);
    shape.tuning.retry_window = ms(20_000);
    town(&shape, &[NORTH, SOUTH, BELL])
}

/// Restarts these nodes at once, with the old build or the new, and lets them take their shards back.
fn roll(town: &mut Town, nodes: &[usize], is_old: bool) -> Verdict {
    town.cluster.deploy(if is_old { loom::application::<old::Town>() } else { loom::application::<new::Town>() });
    for &node in nodes {
        town.cluster.kill(node);
        town.cluster.start(node);
    }
    town.cluster.deploy(loom::application::<new::Town>());
    town.run_for(ms(15_000))
}

/// What the operator is shown as waiting for another build.
fn postponed(town: &mut Town) -> Result<Vec<String>, Violation> {
    let answer = town.insist("waits", json!({}), |answer| answer.status == 200)?;
    let waits = answer["waits"].as_array().unwrap().iter().filter(|wait| wait["on"].to_string().contains("a build"));
    let mut events: Vec<_> = waits.map(|wait| wait["event"].as_str().unwrap().to_owned()).collect();
    events.sort();
    Ok(events)
}

#[test]
fn timers_wait_out_a_build_that_lacks_their_method_arguments_kind_or_version() -> Verdict {
    let mut town = spread_town()?;
    result(&mut town, NORTH, "arm", json!({"method": "chime", "ms": 3000}))?;
    result(&mut town, SOUTH, "arm", json!({"method": "noted", "ms": 3000}))?;
    result(&mut town, BELL, "arm", json!({"ms": 3000}))?;
    result(&mut town, VANE, "arm", json!({"ms": 3000}))?;
    roll(&mut town, &[0, 1, 2, 3, 4], true)?;
    assert_eq!(postponed(&mut town)?, ["chime", "note", "toll", "turn"]);

    let tries = town.cluster.unasked_runs().len();
    town.run_for(ms(120_000))?;
    assert!(town.cluster.unasked_runs().len() - tries < 4 * 20, "they are tried too often");
    town.place(&SOUTH.parse().unwrap(), 3)?;
    town.run_for(ms(200))?;
    assert_eq!(postponed(&mut town)?.len(), 4);

    roll(&mut town, &[0, 1, 2, 3, 4], false)?;
    assert_eq!([diary(&mut town, NORTH)?, diary(&mut town, SOUTH)?], [json!(["chimed"]), json!(["noted"])]);
    assert_eq!(result(&mut town, BELL, "count", json!({}))?, 1);
    assert_eq!(result(&mut town, VANE, "count", json!({}))?, 1);
    assert!(postponed(&mut town)?.is_empty());
    town.finish()
}

#[test]
fn a_timer_waits_for_the_build_of_a_shard_that_it_calls_and_a_client_does_not() -> Verdict {
    let mut town = spread_town()?;
    roll(&mut town, &[2], true)?;
    result(&mut town, NORTH, "arm", json!({"method": "pull", "ms": 100}))?;
    town.run_for(ms(5000))?;
    assert_eq!(postponed(&mut town)?, ["pull"]);
    assert_eq!(diary(&mut town, NORTH)?, json!([]));
    let outcome = call(&mut town, NORTH, "pull", json!({}))?;
    assert!(matches!(outcome, Outcome::Rejected(_, why) if why.code == "handler_failed"));

    roll(&mut town, &[2], false)?;
    assert_eq!(diary(&mut town, NORTH)?, json!(["pulled"]));
    assert_eq!(result(&mut town, BELL, "count", json!({}))?, 1);
    assert!(postponed(&mut town)?.is_empty());
    town.finish()
}

#[test]
fn follow_ups_and_their_reports_wait_for_the_new_build_in_order() -> Verdict {
    let mut town = spread_town()?;
    roll(&mut town, &[1], true)?;
    result(&mut town, NORTH, "write", json!({"to": SOUTH, "numbers": [2, 3, 4, 5]}))?;
    town.run_for(ms(10_000))?;
    result(&mut town, NORTH, "write", json!({"to": SOUTH, "numbers": [6]}))?;
    assert_eq!(postponed(&mut town)?, ["receive"]);
    assert!(town.cluster.unasked_runs().len() < 25, "they are tried too often");

    // Now the receiver can run them, and the sender can't hear of their rejection.
    roll(&mut town, &[0, 1, 2, 3, 4], true)?;
    roll(&mut town, &[1], false)?;
    assert_eq!(diary_at(&mut town, SOUTH)?, json!(["got 2", "got 4", "got 6"]));
    assert_eq!(postponed(&mut town)?, ["the rejection of receive"]);

    roll(&mut town, &[0, 2, 3, 4], false)?;
    assert_eq!(diary(&mut town, NORTH)?, json!(["took back 3", "took back 5"]));
    assert_eq!(diary(&mut town, SOUTH)?, json!(["got 2", "got 4", "got 6"]));
    assert!(postponed(&mut town)?.is_empty());
    town.finish()
}

#[test]
fn a_report_waits_for_the_build_whose_only_novelty_is_the_method_that_takes_it() -> Verdict {
    let mut town = spread_town()?;
    roll(&mut town, &[1], true)?;
    result(&mut town, NORTH, "write", json!({"to": SOUTH, "numbers": [3]}))?;
    town.cluster.deploy(loom::application::<heedless::Town>());
    for node in 0..5 {
        town.cluster.kill(node);
        town.cluster.start(node);
    }
    town.run_for(ms(15_000))?;
    assert_eq!(postponed(&mut town)?, ["the rejection of receive"]);

    roll(&mut town, &[0, 1, 2, 3, 4], false)?;
    assert_eq!(diary(&mut town, NORTH)?, json!(["took back 3"]));
    town.finish()
}

/// A tower's diary as an operator sees it, which takes no event that a gateway's build must know.
fn diary_at(town: &mut Town, tower: &str) -> Result<serde_json::Value, Violation> {
    Ok(town.insist("inspect", json!({"context": tower}), |answer| answer.status == 200)?["fields"]["diary"].take())
}

#[test]
fn a_poisoned_timer_or_follow_up_runs_once_when_the_quarantine_has_lapsed() -> Verdict {
    let arm = |method| ("arm", json!({"method": method, "ms": 100}));
    let write = ("write", json!({"to": SOUTH, "numbers": [2, 3]}));
    let cases = [
        (0, "chime", arm("chime"), json!(["chimed"])),
        (2, "^toll", arm("pull"), json!(["pulled"])),
        (2, "^strike", arm("tell_time"), json!(["told"])),
        (1, "receive", write.clone(), json!(["took back 3"])),
        (0, "report", write, json!(["took back 3"])),
    ];
    for (node, method, (event, args), expected) in cases {
        let mut town = spread_town()?;
        town.cluster.hang_once(node, Some(method));
        result(&mut town, NORTH, event, args)?;
        town.run_for(ms(15_000))?;
        assert_eq!(postponed(&mut town)?.len(), 1, "{method}");
        assert_eq!(diary(&mut town, NORTH)?, json!([]), "{method}");
        town.run_for(ms(20_000))?;
        assert_eq!(diary(&mut town, NORTH)?, expected, "{method}");
        town.finish()?;
    }
    Ok(())
}

#[test]
fn a_quarantine_rejects_the_clients_call_and_holds_for_no_other_caller() -> Verdict {
    for (node, method) in [(0, "pull"), (2, "^toll")] {
        let mut town = spread_town()?;
        town.cluster.hang_once(node, Some(method));
        let outcome = call(&mut town, NORTH, "pull", json!({}))?;
        assert!(matches!(outcome, Outcome::Rejected(_, why) if why.code == "handler_failed"), "{method}");
        result(&mut town, NORTH, "arm", json!({"method": "pull", "ms": 100}))?;
        town.run_for(ms(3000))?;
        assert_eq!(diary(&mut town, NORTH)?, json!(["pulled"]), "{method}");
        town.finish()?;
    }
    Ok(())
}

#[test]
fn follow_ups_wait_while_a_node_with_their_method_is_down_and_become_dead_letters_once_none_has_it() -> Verdict {
    let mut town = spread_town()?;
    let letters = |town: &mut Town| {
        let answer = town.insist("dead-letters", json!({}), |answer| answer.status == 200)?;
        Ok::<_, Violation>(Vec::from_iter(
            answer["dead_letters"].as_array().unwrap().iter().map(|it| it["event"].clone()),
        ))
    };
    roll(&mut town, &[1], true)?;
    result(&mut town, NORTH, "write", json!({"to": SOUTH, "numbers": [2, 3]}))?;
    roll(&mut town, &[0, 2, 3], true)?;
    town.cluster.kill(4);
    town.run_for(ms(660_000))?;
    assert_eq!((postponed(&mut town)?.len(), letters(&mut town)?.len()), (1, 0));

    roll(&mut town, &[4], true)?;
    town.run_for(ms(660_000))?;
    assert_eq!(letters(&mut town)?, ["receive", "receive"]);
    assert!(postponed(&mut town)?.is_empty());
    Ok(())
}
