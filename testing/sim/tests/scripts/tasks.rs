//! Tasks whose leader, shard, owner or build changes at the worst moment.

use loom_sim::workloads::{Arcade, ArcadeEvent, Gamer, Provider};
use loom_sim::{Shape, Simulation, Violation};
use serde_json::{Value, json};

use crate::stage::{Script, Verdict, committed, found_across_a_failover, list_amid_moves, ms};

type Stage = Simulation<Arcade>;

const ADA: Gamer = Gamer(0, 0);
const BOB: Gamer = Gamer(0, 1);
/// The node of hall 0.
const HALL: usize = 1;

fn stage(provider: Provider) -> Result<Stage, Violation> {
    let mut stage = Stage::found(&Shape::of(7), 1)?;
    stage.cluster.provider = provider;
    stage.run_for(ms(1500))?;
    stage.place(&ADA.path().parent().unwrap(), HALL)?;
    stage.place(&ADA.purse(), 2)?;
    Ok(stage)
}

fn commit(stage: &mut Stage, event: ArcadeEvent) -> Verdict {
    assert!(committed(&stage.call(event)?));
    Ok(())
}

fn credits(stage: &mut Stage) -> Result<usize, Violation> {
    let loom_protocol::Outcome::Ok(_, ledgers) = stage.call(ArcadeEvent::Ledgers)? else { panic!("a read failed") };
    let ledgers: Vec<Value> = ledgers.to_value().unwrap();
    Ok(ledgers.iter().map(|ledger| ledger["credited"].as_array().unwrap().len()).sum())
}

fn await_calls(stage: &mut Stage, count: usize) -> Verdict {
    stage.run_until("a call to the outside", |stage| stage.cluster.outside_calls().len() >= count)
}

#[test]
fn a_failover_a_move_and_a_change_of_owner_between_call_and_result_give_one_key_and_one_credit() -> Verdict {
    let mut stage = stage(Provider::Steady(ms(280)))?;
    commit(&mut stage, ArcadeEvent::Buy(ADA, vec![1]))?;
    await_calls(&mut stage, 1)?;
    stage.cluster.kill(HALL);
    await_calls(&mut stage, 2)?;
    stage.place(&ADA.path(), 3)?;
    await_calls(&mut stage, 3)?;
    commit(&mut stage, ArcadeEvent::Hop(ADA, 1))?;
    stage.run_for(ms(500))?;
    assert_eq!(stage.cluster.outside_calls().last().unwrap().task.context, Gamer(1, 0).path());
    assert_eq!(credits(&mut stage)?, 1);
    stage.finish()
}

#[test]
fn a_leader_that_dies_at_any_moment_leaves_one_credit() -> Verdict {
    for after_ms in 0..30 {
        let mut stage = stage(Provider::Steady(ms(2)))?;
        let buy = stage.send(ArcadeEvent::Buy(ADA, vec![1]));
        stage.run_for(ms(after_ms))?;
        stage.cluster.power_off(HALL);
        stage.reply(buy)?;
        stage.finish()?;
        assert_eq!(credits(&mut stage)?, 1, "after {after_ms} ms");
    }
    Ok(())
}

#[test]
fn tries_are_limited_and_contexts_take_turns() -> Verdict {
    let mut stage = stage(Provider::Steady(ms(100)))?;
    commit(&mut stage, ArcadeEvent::Buy(ADA, (1..=30).collect()))?;
    commit(&mut stage, ArcadeEvent::Buy(BOB, vec![31]))?;
    stage.finish()?;
    let calls = stage.cluster.outside_calls();
    assert!(calls.len() == 31 && calls.windows(4).all(|calls| calls[3].at - calls[0].at >= ms(100)), "{calls:?}");
    assert!(calls[..6].iter().any(|call| call.task.context == BOB.path()), "{calls:?}");
    Ok(())
}

#[test]
fn parked_tasks_outlast_a_move_and_a_failover_and_are_retried_once() -> Verdict {
    let mut stage = stage(Provider::Down)?;
    commit(&mut stage, ArcadeEvent::Buy(ADA, (1..=120).collect()))?;
    stage.insist("status", json!({}), |answer| answer.body["parked_tasks"] == 120)?;
    let tries = stage.cluster.outside_calls().len();
    assert!((2 * 120..=7 * 120).contains(&tries), "{tries} tries");

    stage.place(&ADA.path(), 3)?;
    stage.cluster.power_off(3);
    stage.cluster.provider = Provider::Steady(ms(1));
    let ids: Vec<Value> = stage.parked_tasks()?.iter().map(|task| task["id"].clone()).collect();
    assert_eq!((ids.len(), stage.cluster.outside_calls().len()), (120, tries));
    for found in [120, 0] {
        assert_eq!(stage.insist("tasks/retry", json!({"ids": ids}), |answer| answer.status == 200)?["found"], found);
    }
    stage.finish()?;
    assert_eq!(credits(&mut stage)?, 120);
    Ok(())
}

fn stage_with_parked_tasks(count: u64) -> Result<Stage, Violation> {
    let mut stage = stage(Provider::Down)?;
    commit(&mut stage, ArcadeEvent::Buy(ADA, (1..=count).collect()))?;
    stage.insist("status", json!({}), |answer| answer.body["parked_tasks"] == count)?;
    Ok(stage)
}

#[test]
fn a_listing_lacks_no_parked_task_that_is_being_moved() -> Verdict {
    let mut stage = stage_with_parked_tasks(3)?;
    list_amid_moves(&mut stage, ("tasks", "tasks"), (&ADA.path().parent().unwrap(), HALL), 3)?;
    stage.finish()
}

#[test]
fn a_retry_that_the_node_repeats_counts_the_tasks_that_it_has_let_go_on() -> Verdict {
    let mut stage = stage_with_parked_tasks(3)?;
    stage.cluster.provider = Provider::Steady(ms(1));
    let ids: Vec<Value> = stage.parked_tasks()?.iter().map(|task| task["id"].clone()).collect();
    assert_eq!(found_across_a_failover(&mut stage, HALL, "tasks/retry", json!({"ids": ids}))?, 3);
    stage.finish()?;
    assert_eq!(credits(&mut stage)?, 3);
    Ok(())
}

#[test]
fn a_result_that_meets_an_old_build_waits_and_is_not_fetched_again() -> Verdict {
    let mut stage = stage(Provider::Steady(ms(100)))?;
    commit(&mut stage, ArcadeEvent::Buy(ADA, vec![1]))?;
    await_calls(&mut stage, 1)?;
    stage.cluster.feign_old_build(HALL, true);
    stage.insist("waits", json!({}), |answer| answer.body["waits"][0]["event"] == "charge.finished")?;
    stage.run_for(ms(3000))?;
    stage.cluster.kill(HALL);
    stage.cluster.feign_old_build(HALL, false);
    stage.finish()?;
    assert_eq!((credits(&mut stage)?, stage.cluster.outside_calls().len()), (1, 1));
    Ok(())
}

#[test]
fn a_result_that_comes_while_the_disks_are_full_waits_and_is_credited_once() -> Verdict {
    let mut stage = stage(Provider::Steady(ms(280)))?;
    stage.run_for(ms(3000))?;
    commit(&mut stage, ArcadeEvent::Buy(ADA, vec![1]))?;
    for node in 0..7 {
        let bytes = stage.cluster.disk_bytes(node);
        stage.cluster.limit_disk(node, Some(bytes * 10 / 9));
    }
    stage.run_for(ms(5000))?;
    (0..7).for_each(|node| stage.cluster.limit_disk(node, None));
    stage.finish()?;
    assert_eq!(credits(&mut stage)?, 1);
    assert!(stage.parked_tasks()?.is_empty());
    Ok(())
}
