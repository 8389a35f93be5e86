//! A follow-up that is on its way while a backup's shards are held, each at a slightly different time.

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
