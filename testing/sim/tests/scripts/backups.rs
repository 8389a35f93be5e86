//! What happens while a backup is cut, and between its cut and its reads.

use loom_sim::workloads::{Grove, GroveEvent, Step};
use loom_sim::{Packet, Shape, Simulation, Violation};

use crate::stage::*;

const SENDER: usize = 1;
const RECEIVER: usize = 2;

type Sieve = fn(&Packet) -> bool;

/// Sends a follow-up, of which `part` is kept back. Lets that through while the backup's own message `step` is kept
/// back, and then lets the backup go on.
fn race(part: Sieve, step: Sieve) -> Result<(), Violation> {
    let mut stage = Simulation::<Grove>::found(&Shape::of(7), 1)?;
    for (context, node) in [("/", WORLD), ("/branch:a", SENDER), ("/postbox:1", RECEIVER)] {
        stage.place(&path(context), node)?;
    }
    stage.cluster.hold(part);
    stage.cluster.hold(step);
    stage.call(GroveEvent::Run(path("/branch:a"), vec![Step::Send(1, 1)]))?;
    stage.await_held()?;
    stage.run_for(ms(50))?;

    stage.start_backups(0);
    stage.run_until("the backup's step", |this| this.cluster.held().iter().any(step))?;
    stage.run_for(ms(10))?;
    let (steps, parts) = stage.cluster.stop_holding().into_iter().partition(step);
    stage.cluster.hold_if_any(step);
    stage.cluster.release(parts);
    stage.run_for(ms(40))?;
    stage.cluster.release(steps);
    stage.release_all();
    stage.run_for(ms(300))?;
    stage.finish()?;
    assert!(stage.check_backups()? > 0);
    Ok(())
}

fn acknowledges_follow_up(packet: &Packet) -> bool {
    carries!(packet, BetweenShards::FollowUpResponse(..))
}

#[test]
fn one_that_arrives_after_its_receivers_cut_is_still_in_its_senders_outbox() -> Verdict {
    race(
        |packet| packet.from == SENDER && carries!(packet, BetweenShards::FollowUp(_)),
        |packet| packet.to == SENDER && carries!(packet, BetweenShards::Cut(..)),
    )
}

#[test]
fn one_that_is_acknowledged_after_its_senders_hold_does_not_block_its_line() -> Verdict {
    race(
        |packet| packet.from == RECEIVER && packet.to == SENDER && acknowledges_follow_up(packet),
        |packet| {
            packet.to == RECEIVER
                && carries!(packet, BetweenShards::RaiseBarrier(barrier) if barrier.step == loom_engine::Step::Stop)
        },
    )
}

/// Trades in both rooms and between them, for long enough that every shard makes checkpoints and cleans.
fn play(stage: &mut Stage) -> Verdict {
    for _ in 0..30 {
        for event in [trade(0, 6, 0), travel(12, 0, 1), trade(1, 7, 1), trade(6, 0, 0), travel(12, 1, 0), walk(7, 1)] {
            stage.call(event)?;
        }
    }
    stage.call(trade(0, 6, 0)).map(drop)
}

/// The backup that is cut before `meanwhile` must be read whole after it, and be of its stamp.
fn outlasts(meanwhile: impl FnOnce(&mut Stage) -> Verdict) -> Verdict {
    // A follower that is sent a snapshot gives up its segments, and its cuts with them.
    let mut shape = Shape::of(7);
    shape.tuning.replicas.retained_log_bytes = 1 << 20;
    let mut stage = stage_in(&shape)?;
    play(&mut stage)?;
    stage.cut_backup()?;
    meanwhile(&mut stage)?;
    assert!(stage.read_backup()?, "the snapshot was lost");
    stage.finish()?;
    assert_eq!(stage.check_backups()?, 1);
    Ok(())
}

#[test]
fn a_backup_outlasts_checkpoints_and_keeps_no_log() -> Verdict {
    outlasts(|stage| {
        (0..3).try_for_each(|_| play(stage))?;
        let shard = stage.shard_of(look(0))?;
        let lanes = stage.cluster.kill_and_keep_lanes(FIRST);
        let replica = lanes.iter().flat_map(|lane| lane.replicas()).find(|it| it.shard() == shard).unwrap();
        assert!(replica.log_bytes() < 20_000, "the log has {} bytes", replica.log_bytes());
        Ok(())
    })
}

#[test]
fn contexts_move_while_a_backup_is_open() -> Verdict {
    outlasts(|stage| {
        for (context, node) in [(room_path(0), SECOND), (room_path(1), SPARE), (path("/"), FIRST)] {
            let began = stage.cluster.time();
            stage.place(&context, node)?;
            assert!(stage.cluster.time() - began < ms(1000));
        }
        play(stage)
    })
}

#[test]
fn a_backup_outlasts_the_restart_of_all_replicas_but_one() -> Verdict {
    outlasts(|stage| {
        let shard = stage.shard_of(look(0))?;
        let followers = stage.cluster.voters(shard).into_iter().filter(|&node| node != FIRST);
        for node in [FIRST].into_iter().chain(followers.skip(1)) {
            play(stage)?;
            stage.cluster.kill(node);
            stage.cluster.start(node);
            stage.run_for(ms(2000))?;
        }
        Ok(())
    })
}

#[test]
fn a_backup_outlasts_the_loss_of_two_leaders_machines() -> Verdict {
    outlasts(|stage| {
        stage.run_for(ms(100))?;
        [FIRST, WORLD].into_iter().for_each(|node| stage.destroy(node));
        play(stage)
    })
}

/// That shard goes on with its old clock, so its later events may have stamps before the backup's.
#[test]
fn a_shard_that_never_hears_of_the_cut_gives_no_share() -> Verdict {
    let mut stage = stage()?;
    stage.cluster.hold(|packet| packet.to == FIRST && carries!(packet, BetweenShards::Cut(..)));
    stage.cut_backup()?;
    play(&mut stage)?;
    stage.release_all();
    assert!(!stage.read_backup()?);
    stage.finish()
}

#[test]
fn no_backup_is_cut_while_a_subtree_is_between_two_shards() -> Verdict {
    let mut stage = stage()?;
    stage.cluster.hold(|packet| {
        packet.to == SPARE && carries!(packet, BetweenShards::Resolve(resolution) if resolution.stamp.is_some())
    });
    stage.ask(GATEWAY, "move", serde_json::json!({"context": room_path(0), "node": loom_sim::node_name(SPARE)}));
    stage.await_held()?;
    stage.start_backups(0);
    stage.run_for(ms(1500))?;
    stage.release_all();
    stage.run_for(ms(3000))?;
    stage.finish()?;
    assert!(stage.check_backups()? > 0);
    Ok(())
}

#[test]
fn no_move_ends_between_the_two_steps_of_a_cut() -> Verdict {
    let mut stage = stage()?;
    hold_all!(stage, BetweenShards::RaiseBarrier(barrier) if barrier.step == loom_engine::Step::Stop);
    stage.start_backups(0);
    stage.await_held()?;
    let moving =
        stage.ask(GATEWAY, "move", serde_json::json!({"context": room_path(0), "node": loom_sim::node_name(SPARE)}));
    stage.run_for(ms(80))?;
    assert!(stage.answer(moving).is_none());
    stage.release_all();
    stage.run_for(ms(1000))?;
    assert_eq!(stage.answer(moving).map(|answer| answer.status), Some(200));
    stage.finish()?;
    assert!(stage.check_backups()? > 0);
    Ok(())
}

const DISK_BYTES: u64 = 2 << 20;

/// Whether the steps commit within a few seconds.
fn is_admitted(grove: &mut Simulation<Grove>, client: usize, steps: Vec<Step>) -> Result<bool, Violation> {
    let handle = grove.submit(client, GroveEvent::Run(path("/branch:a"), steps));
    let deadline = grove.cluster.time() + ms(5000);
    grove.run_until("a reply", |it| it.outcome(handle).is_some() || it.cluster.time() > deadline)?;
    assert!((0..5).all(|node| grove.cluster.disk_bytes(node) <= DISK_BYTES));
    Ok(grove.outcome(handle).is_some_and(committed))
}

/// Small disks with so many pages of 3 KB, or as many as fit; and a client.
fn fill(leaves: usize) -> Result<(Simulation<Grove>, usize), Violation> {
    let mut shape = Shape::of(5);
    shape.tuning.resident_bytes = 1 << 30;
    shape.tuning.replicas.checkpoint_log_bytes = 256 << 10;
    shape.tuning.replicas.message_bytes = 4 << 10;
    let mut grove = Simulation::<Grove>::found(&shape, 1)?;
    grove.place(&path("/branch:a"), FIRST)?;
    (0..5).for_each(|node| grove.cluster.limit_disk(node, Some(DISK_BYTES)));
    let client = grove.add_client(Some(SPARE));
    for leaf in 0..leaves {
        let noise = Step::Call(leaf.to_string(), vec![Step::Noise(3000 + leaf % 32)]);
        if !is_admitted(&mut grove, client, vec![Step::Create(leaf.to_string()), noise])? {
            break;
        }
    }
    Ok((grove, client))
}

#[test]
fn disks_that_are_full_give_a_backup() {
    let (mut grove, _) = fill(usize::MAX).unwrap();
    grove.cut_backup().unwrap();
    assert!(grove.read_backup().unwrap(), "the snapshot was lost");
    (0..5).for_each(|node| grove.cluster.limit_disk(node, None));
    grove.finish().unwrap();
    assert_eq!(grove.check_backups().unwrap(), 1);
}

/// A full disk cleans all the time, so some of these cuts fall within a checkpoint.
#[test]
fn disks_that_are_full_give_a_backup_at_any_moment() -> Verdict {
    let (mut grove, client) = fill(usize::MAX)?;
    for pause in 0..60 {
        for leaf in 3 * pause..3 * pause + 3 {
            is_admitted(&mut grove, client, vec![Step::Call(leaf.to_string(), vec![Step::Noise(2990)])])?;
        }
        grove.run_for(ms(pause * 7 % 100))?;
        grove.cut_backup()?;
        assert!(grove.read_backup()?, "the snapshot {pause} was lost");
        assert!((0..5).all(|node| grove.cluster.disk_bytes(node) <= DISK_BYTES));
    }
    Ok(())
}

#[test]
fn a_cut_keeps_segments_that_have_been_cleaned_until_events_need_the_room() -> Verdict {
    for (leaves, fits_twice) in [(150, true), (420, false)] {
        let (mut grove, client) = fill(leaves)?;
        grove.cut_backup()?;
        for step in 0..400 {
            let noise = Step::Noise(2900 + step % 61);
            assert!(is_admitted(&mut grove, client, vec![Step::Call((step % leaves).to_string(), vec![noise])])?);
        }
        assert_eq!(grove.read_backup()?, fits_twice);
        grove.finish()?;
        assert_eq!(grove.check_backups()? > 0, fits_twice);
    }
    Ok(())
}
