//! Open bugs that were first seen in long or large runs. As in `open_bugs`, each test is expected to fail and has a control.
//!
//! Each stages one way to the symptom. `journal/runs/2027-01-02-open-bugs-that-had-no-test.md` says how that differs
//! from the run.

use loom_lane::{Start, Tuning};
use loom_protocol::{Call, ClientMessage, NodeMessage, Outcome};
use loom_sim::workloads::{Grove, GroveEvent, Step, Workload};
use loom_sim::{Shape, Simulation, Violation, node_name};
use serde_json::json;

use crate::stage::*;

/// So many nodes with the default settings, which move nothing by themselves.
pub(crate) fn usual(nodes: usize) -> Shape {
    Shape { tuning: Tuning { is_balancing_off: true, ..Tuning::default() }, ..Shape::of(nodes) }
}

fn run(branch: &str, step: Step) -> GroveEvent {
    GroveEvent::Run(path(branch), vec![step])
}

/// Whether a subscriber gets a gap who never stops reading, but whose link carries only so many outputs a second.
/// Its context emits 6,000 in a burst, and then ten a second.
///
/// As a node's do, its connection counts as congested from 256 KiB until 64 KiB are left, at 64 bytes for each output.
fn gets_a_gap(reads_per_second: usize) -> Result<bool, Violation> {
    let mut grove = Simulation::<Grove>::found(&usual(5), 1)?;
    let branch = path("/branch:a/branch:d");
    let subscriber = grove.subscribe(0, &branch, Start::default());
    let (client, mut read, mut is_congested) = (grove.add_client(None), 0, false);
    for second in 0..300 {
        let outputs = vec![Step::Announce(second); if second < 6 { 1000 } else { 10 }];
        grove.submit(client, GroveEvent::Run(branch.clone(), outputs));
        grove.run_for(ms(1000))?;
        let sent = grove.received(subscriber);
        if sent.iter().any(|message| matches!(message, NodeMessage::Gap { .. })) {
            return Ok(true);
        }
        read = sent.len().min(read + reads_per_second);
        if read > 6000 {
            return Ok(false);
        }
        is_congested = sent.len() - read > if is_congested { 1024 } else { 4096 };
        grove.cluster.congest(subscriber, is_congested);
    }
    panic!("the subscriber got only {read} messages");
}

#[test]
fn a_subscriber_on_a_slow_link_gets_no_gap() {
    assert!(!gets_a_gap(150).unwrap());
}

/// It still reads faster than its context emits.
#[test]
#[should_panic(expected = "known-5")]
fn a_subscriber_on_a_starved_link_gets_no_gap() {
    assert!(!gets_a_gap(25).unwrap(), "known-5: it kept reading, but its outputs were dropped after two minutes");
}

/// The longest wait in ms at a room whose node's links to four others are silent for 3 s. The room keeps its leader and a quorum,
/// and no node fails. The calls come through those four, or through all the rest.
fn longest_wait_beside_silent_links(through_the_four: bool) -> Result<u128, Violation> {
    let mut stage = stage_in(&usual(10))?;
    let shard = stage.shard_of(walk(0, 0))?;
    let voters = stage.cluster.voters(shard);
    let four = Vec::from_iter((0..10).filter(|node| !voters.contains(node)).take(2).chain([voters[1], voters[2]]));
    for &other in &four {
        stage.cluster.set_cut(FIRST, other, true);
        stage.cluster.set_cut(other, FIRST, true);
    }
    let (mut open, mut longest) = (Vec::new(), 0);
    for step in 0..300 {
        for gateway in (0..10).filter(|node| step % 10 == 0 && four.contains(node) == through_the_four) {
            let client = stage.add_client(Some(gateway));
            open.push((stage.submit(client, walk(0, 0)), stage.cluster.time()));
        }
        stage.run_for(ms(10))?;
        open.retain(|&(call, _)| stage.outcome(call).is_none());
        longest = longest.max(open.first().map_or(0, |&(_, sent)| (stage.cluster.time() - sent).as_millis()));
    }
    assert_eq!(stage.cluster.leader(shard), Some(FIRST));
    stage.finish()?;
    Ok(longest)
}

#[test]
fn silent_links_hold_up_no_event_that_does_not_cross_them() {
    let wait = longest_wait_beside_silent_links(false).unwrap();
    assert!(wait < 500, "{wait} ms");
}

#[test]
fn silent_links_hold_up_no_event_that_needs_no_failed_node() {
    let wait = longest_wait_beside_silent_links(true).unwrap();
    assert!(wait < 500, "known-6: an event waited for {wait} ms");
}

/// The longest time in ms without a reply from a branch that is called every 10 ms. Two nodes are cut off, and 3 s later
/// another branch, which has a value of so many bytes, moves to its node. Links carry 100 Mbit/s.
fn longest_pause_beside_a_move(bytes: usize) -> Result<u128, Violation> {
    let mut grove = Simulation::<Grove>::found(&usual(7), 1)?;
    for (context, node) in [("/", GATEWAY), ("/branch:a", FIRST), ("/branch:b", SECOND)] {
        grove.place(&path(context), node)?;
    }
    assert!(committed(&grove.call(run("/branch:a/branch:c", Step::Noise(bytes)))?));
    let client = grove.add_client(Some(SECOND));
    grove.cluster.limit_rate(12_500_000);
    [REGION, WORLD].into_iter().for_each(|node| grove.cluster.set_isolated(node, true));
    grove.run_for(ms(3000))?;
    let lesson = grove.submit(client, run("/branch:b", Step::Add(1)));
    grove.reply(lesson)?;
    let request = grove.ask(GATEWAY, "move", json!({"context": "/branch:a/branch:c", "node": node_name(SECOND)}));
    let (mut open, mut answered, mut longest) = (Vec::new(), grove.cluster.time(), 0);
    for _ in 0..300 {
        open.push(grove.submit(client, run("/branch:b", Step::Add(1))));
        grove.run_for(ms(10))?;
        let before = open.len();
        open.retain(|&call| grove.outcome(call).is_none());
        if open.len() < before {
            answered = grove.cluster.time();
        }
        longest = longest.max((grove.cluster.time() - answered).as_millis());
    }
    assert!(grove.answer(request).is_some_and(|answer| answer.status == 200), "the move has not ended");
    Ok(longest)
}

#[test]
fn the_move_of_a_small_context_amid_a_cut_pauses_no_other() {
    let pause = longest_pause_beside_a_move(1000).unwrap();
    assert!(pause < 300, "{pause} ms");
}

#[test]
#[should_panic(expected = "promises-6")]
fn the_move_of_a_large_context_amid_a_cut_pauses_no_other() {
    let pause = longest_pause_beside_a_move(5_000_000).unwrap();
    assert!(pause < 300, "promises-6: a context at the target answered nothing for {pause} ms");
}

/// Whether a small branch changes its owner within 10 s, while others on both shards keep writing so many bytes at a time.
/// The nodes have the least memory that a seed gives them, and flushes take 10 ms.
fn changes_owner_in_time(bytes: usize) -> Result<bool, Violation> {
    let mut shape = Shape::of(7);
    (shape.tuning.is_balancing_off, shape.tuning.slow_call) = (true, ms(60_000));
    let replicas = &mut shape.tuning.replicas;
    (replicas.memory_bytes, replicas.tail_bytes) = (20 << 10, 4 << 10);
    (replicas.message_bytes, replicas.image_bytes_per_second) = (300, 50 << 10);
    let mut grove = Simulation::<Grove>::found(&shape, 1)?;
    for (node, context) in ["/", "/branch:a", "/branch:b"].into_iter().enumerate() {
        grove.place(&path(context), node)?;
    }
    (0..7).for_each(|node| grove.cluster.slow_disk(node, Some(ms(10))));
    let mut writers =
        ["/branch:a/branch:d", "/branch:a/branch:d/branch:a", "/branch:b/branch:d", "/branch:b/branch:d/branch:a"]
            .map(|branch| (branch, grove.add_client(Some(GATEWAY)), None));
    let mut change = None;
    for step in 0..1200 {
        for (branch, client, last) in &mut writers {
            if last.is_none_or(|call| grove.outcome(call).is_some()) {
                *last = Some(grove.submit(*client, run(branch, Step::Noise(bytes + step % 7))));
            }
        }
        if step == 200 {
            let (from, to) = (path("/branch:a"), path("/branch:b/branch:c"));
            change = Some(grove.send(GroveEvent::Transplant { from, branch: "c".into(), to }));
        }
        grove.run_for(ms(10))?;
        if let Some(outcome) = change.and_then(|call| grove.outcome(call)) {
            assert!(committed(outcome));
            return Ok(true);
        }
    }
    Ok(false)
}

#[test]
fn a_change_of_owner_ends_within_10_s_while_checkpoints_keep_up() {
    assert!(changes_owner_in_time(100).unwrap());
}

#[test]
fn a_change_of_owner_ends_within_10_s_while_checkpoints_are_behind() {
    assert!(changes_owner_in_time(150_000).unwrap(), "raft-9: it has waited for over 10 s");
}

/// The longest wait in ms in a flood of so many clients that ignore `after_ms`. Each keeps a call of 20 ms open at one branch,
/// and sends it again as soon as it is refused. It stops at the first wait that passes 10 s.
fn longest_wait_of_hasty_clients(clients: usize) -> Result<u64, Violation> {
    let mut shape = usual(7);
    shape.tuning.stopwatch = Some(loom_sim::stopwatch);
    shape.tuning.slow_call = ms(3_600_000);
    let mut grove = Simulation::<Grove>::found(&shape, 1)?;
    grove.place(&path("/branch:a"), FIRST)?;
    grove.cluster.slow_down("run", ms(20));
    let request = Grove::request(&run("/branch:a", Step::Add(1)));
    let mut hasty = Vec::new();
    for number in 0..clients {
        let (client, at) = (format!("hasty{number}").into(), grove.cluster.unix_ms());
        let (to, event, args) = (request.to.clone(), request.event.into(), request.args.clone());
        let call = Call { client, seq: 1, at, ack: 0, to, event, args };
        hasty.push((grove.send_once(GATEWAY, ClientMessage::Call(call.clone())), call, 0));
    }
    let (end, mut longest) = (grove.cluster.unix_ms() + 20_000, 0);
    while longest <= 10_000 && grove.cluster.unix_ms() < end {
        grove.run_for(ms(50))?;
        let now = grove.cluster.unix_ms();
        for (connection, call, read) in &mut hasty {
            let news = &grove.received(*connection)[*read..];
            *read += news.len();
            let Some(reply) =
                news.iter().find_map(|it| if let NodeMessage::Reply(reply) = it { Some(reply) } else { None })
            else {
                longest = longest.max(now - call.at);
                continue;
            };
            match &reply.outcome {
                Outcome::Ok(..) => (call.ack, call.seq, call.at) = (call.seq, call.seq + 1, now),
                other => assert!(matches!(other, Outcome::Error(error) if error.code.is_retryable()), "{other:?}"),
            }
            longest = longest.max(now - call.at);
            grove.cluster.send(*connection, ClientMessage::Call(call.clone()));
        }
    }
    Ok(longest)
}

#[test]
fn no_wait_passes_10_s_when_hasty_clients_keep_a_second_of_work_open() {
    let wait = longest_wait_of_hasty_clients(50).unwrap();
    assert!(wait <= 10_000, "{wait} ms");
}

#[test]
fn no_wait_passes_10_s_when_hasty_clients_keep_five_seconds_of_work_open() {
    assert!(longest_wait_of_hasty_clients(250).unwrap() <= 10_000, "flood-1: a call has waited for over 10 s");
}
