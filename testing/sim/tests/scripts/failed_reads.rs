//! A leader whose reads fail, as for want of open files, must not keep its shard from answering.

use loom_sim::workloads::{Grove, GroveEvent, Step};
use loom_sim::{ReadFailures, Shape, Simulation, Violation};

use crate::stage::*;

#[derive(Clone, Copy, PartialEq)]
enum ReadBack {
    ToApply,
    /// What was first sent to the followers is lost.
    ToSend,
}

/// Whether an event is answered within 10 s whose entry has left its leader's memory by the time that it commits.
fn answers_a_large_event(read_back: ReadBack, leader_fails_reads: bool) -> Result<bool, Violation> {
    let mut shape = Shape::of(7);
    (shape.tuning.resident_bytes, shape.tuning.replicas.memory_bytes) = (1 << 30, 20 << 10);
    let mut grove = Simulation::<Grove>::found(&shape, 1)?;
    grove.place(&path("/branch:a"), FIRST)?;
    assert!(committed(&grove.call(GroveEvent::Run(path("/branch:a"), vec![Step::Add(1)]))?));
    grove.run_for(ms(2000))?;
    let others = || (0..7).filter(|&node| node != FIRST);
    others().for_each(|node| grove.cluster.slow_disk(node, Some(ms(20))));
    let failures = ReadFailures { chance: 1000, is_device: false };
    grove.cluster.fail_some_reads(FIRST, leader_fails_reads.then_some(failures));
    let call = grove.send(GroveEvent::Run(path("/branch:a"), vec![Step::Noise(20_000)]));
    others().for_each(|node| grove.cluster.set_cut(FIRST, node, read_back == ReadBack::ToSend));
    grove.run_for(ms(100))?;
    others().for_each(|node| grove.cluster.set_cut(FIRST, node, false));
    grove.run_for(ms(9900))?;
    let is_answered = grove.outcome(call).is_some();
    grove.cluster.fail_some_reads(FIRST, None);
    assert!(committed(&grove.reply(call)?));
    grove.finish()?;
    Ok(is_answered)
}

#[test]
fn a_leader_reads_back_an_entry_that_has_left_its_memory() {
    assert!(answers_a_large_event(ReadBack::ToApply, false).unwrap());
    assert!(answers_a_large_event(ReadBack::ToSend, false).unwrap());
}

#[test]
fn a_leader_that_cannot_read_an_entry_to_apply_it_makes_way() {
    assert!(answers_a_large_event(ReadBack::ToApply, true).unwrap(), "nothing was answered until it could read");
}

#[test]
fn a_leader_that_cannot_read_an_entry_to_send_it_makes_way() {
    assert!(answers_a_large_event(ReadBack::ToSend, true).unwrap(), "nothing was answered until it could read");
}

/// The next commit needs a snapshot that takes about 6 s, and would start over in a new term. Nobody else can be elected.
#[test]
fn a_leader_that_fails_only_some_reads_finishes_the_snapshot_that_its_commits_need() -> Verdict {
    let mut shape = Shape::of(5);
    shape.tuning.resident_bytes = 1 << 30;
    shape.tuning.replicas.checkpoint_log_bytes = 4 << 20;
    shape.tuning.replicas.checkpoint_age = ms(500);
    shape.tuning.replicas.message_bytes = 4 << 10;
    let (mut grove, branch) = (Simulation::<Grove>::found(&shape, 1)?, path("/branch:a"));
    grove.place(&branch, FIRST)?;
    let followers: Vec<_> = (0..5).filter(|&node| node != FIRST).collect();
    let (behind, current) = followers.split_at(2);
    behind.iter().for_each(|&node| grove.cluster.kill(node));
    let grow =
        |leaf: usize| [Step::Create(leaf.to_string()), Step::Call(leaf.to_string(), vec![Step::Noise(30_000 + leaf)])];
    assert!(committed(&grove.call(GroveEvent::Run(branch.clone(), (0..40).flat_map(grow).collect()))?));
    grove.run_for(ms(3000))?;

    grove.cluster.limit_rate(200 << 10);
    grove.cluster.fail_some_reads(FIRST, Some(ReadFailures { chance: 30, is_device: false }));
    behind.iter().for_each(|&node| grove.cluster.start(node));
    grove.run_for(ms(300))?;
    current.iter().for_each(|&node| grove.cluster.kill(node));
    let client = grove.add_client(Some(FIRST));
    let call = grove.submit(client, GroveEvent::Run(branch, vec![Step::Add(1)]));
    grove.run_for(ms(4000))?;
    assert!(grove.outcome(call).is_none(), "the snapshot is too short to show anything");
    grove.run_for(ms(6000))?;
    assert!(grove.outcome(call).is_some_and(committed), "the snapshot keeps starting over");
    current.iter().for_each(|&node| grove.cluster.start(node));
    grove.finish()
}
