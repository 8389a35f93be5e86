//! Snapshots that are interrupted.

use loom_sim::workloads::{Grove, GroveEvent, Step};
use loom_sim::{Harm, Shape, Simulation, Violation};

use crate::stage::*;

/// Whether a replica that has most of a snapshot keeps that, if its leader then `restarts` or does not.
fn keeps_most_of_a_snapshot(restarts: bool) -> Result<bool, Violation> {
    let mut shape = Shape::of(5);
    shape.tuning.replicas.checkpoint_log_bytes = 16 << 10;
    shape.tuning.replicas.message_bytes = 4 << 10;
    shape.tuning.replicas.snapshot_bytes_per_second = 50 << 10;
    shape.tuning.replicas.retained_log_bytes = 1 << 20;
    let (mut grove, branch) = (Simulation::<Grove>::found(&shape, 1)?, path("/branch:a"));
    grove.place(&branch, FIRST)?;
    let client = grove.add_client(Some(SPARE));
    for leaf in 0..100 {
        let steps = vec![Step::Create(leaf.to_string()), Step::Call(leaf.to_string(), vec![Step::Noise(3000 + leaf)])];
        let handle = grove.submit(client, GroveEvent::Run(branch.clone(), steps));
        grove.reply(handle)?;
    }
    grove.cluster.kill(SECOND);
    grove.cluster.harm(SECOND, Harm::Wipe);
    grove.cluster.start(SECOND);
    let mut most = 0;
    // A new leader is idle at first, and so may send much of a snapshot again within a few milliseconds.
    for step in 0..15_000 {
        // Snapshots are paced only while there are events.
        if step % 50 == 0 {
            grove.submit(client, GroveEvent::Run(branch.clone(), vec![Step::Add(1)]));
        }
        grove.run_for(ms(1))?;
        let bytes = grove.cluster.disk_bytes(SECOND);
        if restarts && most < 200 << 10 && bytes >= 200 << 10 {
            grove.cluster.kill(FIRST);
            grove.cluster.start(FIRST);
        }
        most = most.max(bytes);
        if most >= 200 << 10 && bytes < 100 << 10 {
            return Ok(false);
        }
    }
    assert!(most > 300_000, "the snapshot did not end");
    Ok(true)
}

#[test]
fn a_snapshot_that_is_not_interrupted_is_sent_once() {
    assert!(keeps_most_of_a_snapshot(false).unwrap());
}

#[test]
fn a_snapshot_that_is_interrupted_keeps_the_segments_that_have_arrived() {
    assert!(keeps_most_of_a_snapshot(true).unwrap(), "the snapshot has started over from nothing");
}

/// Returns how long an event then waited. It fails if there is no answer.
fn reboot_two_during_a_snapshot(
    leaves: usize,
    message_bytes: usize,
    bytes_per_second: u64,
) -> Result<(Simulation<Grove>, std::time::Duration), Violation> {
    let mut shape = Shape::of(5);
    shape.tuning.replicas.checkpoint_log_bytes = 4 << 20;
    shape.tuning.replicas.checkpoint_age = ms(500);
    shape.tuning.replicas.message_bytes = message_bytes;
    let (mut grove, branch) = (Simulation::<Grove>::found(&shape, 1)?, path("/branch:a"));
    grove.place(&branch, FIRST)?;
    let shard = grove.shard_of(GroveEvent::Run(branch.clone(), Vec::new()))?;
    let [_, behind, rebooted @ .., _] = &grove.cluster.voters(shard)[..] else { panic!("it has five voters") };
    grove.cluster.kill(*behind);
    let grow =
        |leaf: usize| [Step::Create(leaf.to_string()), Step::Call(leaf.to_string(), vec![Step::Noise(30_000 + leaf)])];
    assert!(committed(&grove.call(GroveEvent::Run(branch.clone(), (0..leaves).flat_map(grow).collect()))?));
    grove.run_for(ms(3000))?;

    grove.cluster.limit_rate(bytes_per_second);
    grove.cluster.record(|packet| packet.has_raft(|message| message.name() == "want-chunk"));
    grove.cluster.start(*behind);
    grove.run_for(ms(300))?;
    assert!(!grove.cluster.take_recorded().is_empty(), "no snapshot is under way");
    grove.cluster.stop_holding();
    for &node in rebooted {
        grove.cluster.power_off(node);
        grove.cluster.start(node);
    }
    let began = grove.cluster.time();
    assert!(committed(&grove.call(GroveEvent::Run(branch, vec![Step::Add(1)]))?));
    let waited = grove.cluster.time() - began;
    Ok((grove, waited))
}

/// The leader's request for recovery votes waits behind the chunks, so the other voters' word of its new term comes first.
#[test]
fn a_shard_serves_when_two_replicas_reboot_while_a_third_takes_a_long_snapshot() -> Verdict {
    let (mut grove, waited) = reboot_two_during_a_snapshot(100, 16 << 10, 1 << 20)?;
    assert!(waited < ms(10_000), "the event waited for {waited:?}");
    grove.finish()
}

/// One chunk of the usual size takes longer than a blocked leader waits, so even its word that it is blocked comes too late.
#[test]
fn a_shard_serves_when_two_replicas_reboot_while_a_third_takes_a_snapshot_over_a_slow_link() -> Verdict {
    let (mut grove, _) = reboot_two_during_a_snapshot(400, 256 << 10, 200 << 10)?;
    grove.cluster.limit_rate(1 << 30);
    grove.finish()
}

/// The link needs about 45 s for the shard, which is longer than `finish` waits for a cluster whose links have room.
#[test]
fn a_repair_that_keeps_a_slow_link_full_is_not_taken_for_a_stuck_one() -> Verdict {
    let mut shape = Shape::of(5);
    shape.tuning.replicas.checkpoint_log_bytes = 4 << 20;
    shape.tuning.replicas.checkpoint_age = ms(500);
    shape.tuning.replicas.message_bytes = 256 << 10;
    let (mut grove, branch) = (Simulation::<Grove>::found(&shape, 1)?, path("/branch:a"));
    grove.place(&branch, FIRST)?;
    grove.cluster.kill(SECOND);
    let grow =
        |leaf: usize| [Step::Create(leaf.to_string()), Step::Call(leaf.to_string(), vec![Step::Noise(30_000 + leaf)])];
    assert!(committed(&grove.call(GroveEvent::Run(branch, (0..300).flat_map(grow).collect()))?));
    grove.run_for(ms(3000))?;

    grove.cluster.limit_rate(200 << 10);
    let began = grove.cluster.time();
    grove.finish()?;
    assert!(grove.cluster.time() - began > ms(40_000), "the repair was quick, so it shows nothing");
    Ok(())
}
