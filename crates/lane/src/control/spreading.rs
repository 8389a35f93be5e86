//! Moves that go by size: those that relieve a crowded disk, and those of `loom spread`.

use std::time::Duration;

use loom_cluster::{Directory, Gifts, Move, Offer, Place, Why};
use loom_engine::{Application, Engine, Measure, Weighing};
use loom_protocol::Path;
use loom_replica::Replica;
use loom_units::{LogIndex, Moment, ShardId};

use super::balance::{declared_place, start_move};
use crate::Lane;
use crate::hosted_shard::HostedShard;

/// A walk takes so much of the lane's time, and then rests.
const STEP: (Duration, Duration) = (Duration::from_millis(1), Duration::from_millis(4));
const REVIEW_INTERVAL: Duration = Duration::from_millis(250);
/// A shard that has found nothing to give for a disk's sake looks again after this long.
const REST_AFTER_NOTHING: Duration = Duration::from_secs(60);

/// One led shard's, for one term.
#[derive(Default)]
pub(super) struct Spreading {
    stage: Stage,
    due: Moment,
    /// What an operator has asked for.
    gifts: Option<Gifts>,
}

#[derive(Default)]
enum Stage {
    #[default]
    Resting,
    Weighing(Box<Weighing>, ShardId, Why),
    Moving(Why),
    /// The shard's size shows what has left once a checkpoint covers this entry.
    Cleaning(LogIndex),
}

impl Spreading {
    /// A request that comes while one is carried out was planned by old figures.
    pub(super) fn give(&mut self, now: Moment, gifts: Gifts) {
        if matches!(self.stage, Stage::Resting) && self.gifts.is_none() {
            (self.gifts, self.due) = (Some(gifts), now);
        }
    }

    /// Returns how long to wait until the next step.
    fn step(
        &mut self,
        (replica, engine): (&mut Replica, &mut Engine),
        directory: &Directory,
        application: &dyn Application,
        seed: u64,
    ) -> Duration {
        match &mut self.stage {
            Stage::Resting => {
                let gift = self.gifts.as_mut().and_then(|gifts| gifts.next(engine.contexts()));
                self.gifts.take_if(|_| gift.is_none());
                let gift = gift.map(|gift| (gift, Measure::Contexts, Why::Launch));
                let relief = || {
                    let (to, bytes) = directory.relief_for(replica.shard(), seed)?;
                    Some(((to, replica.unpacked_bytes(bytes)), Measure::Bytes, Why::Disk))
                };
                let Some(((to, wanted), measure, why)) = gift.or_else(relief) else { return REVIEW_INTERVAL };
                self.stage = Stage::Weighing(Box::new(Weighing::new(measure, wanted)), to, why);
                Duration::ZERO
            }
            Stage::Weighing(weighing, to, why) => {
                let may_move = |path: &Path| {
                    let place = directory.place_of(path.as_str(), |kind| declared_place(application, kind));
                    matches!(place, Place::Free | Place::Apart)
                };
                if !engine.weigh(weighing, STEP.0, may_move) {
                    return STEP.1;
                }
                let (pieces, to, why) = (std::mem::take(&mut weighing.pieces), *to, *why);
                if pieces.is_empty() {
                    self.stage = Stage::Resting;
                    return if why == Why::Disk { REST_AFTER_NOTHING } else { Duration::ZERO };
                }
                for (context, _) in pieces {
                    // What can't move now is found again in the next round.
                    _ = start_move(engine, &Move { context, to, offer: Offer::unconditional(why) });
                }
                self.stage = Stage::Moving(why);
                STEP.1
            }
            Stage::Moving(..) if engine.is_giving() || engine.is_erasing() => REVIEW_INTERVAL / 4,
            Stage::Moving(Why::Disk) => {
                self.stage = Stage::Cleaning(replica.give_room_back());
                REVIEW_INTERVAL
            }
            Stage::Cleaning(index) if replica.checkpointed() < *index => REVIEW_INTERVAL,
            Stage::Cleaning(_) => {
                self.stage = Stage::Resting;
                directory.time_to_settle()
            }
            Stage::Moving(..) => {
                self.stage = Stage::Resting;
                Duration::ZERO
            }
        }
    }
}

impl Lane {
    /// Returns when to call again. A shard that rests is looked at with its reviews.
    pub(super) fn advance_spreading(&mut self, now: Moment) -> Moment {
        let (directory, mut due) = (self.control.membership.directory(), Moment::NEVER);
        for (shard, led) in self.control.led.iter_mut().filter(|(_, led)| !led.placer.is_retiring()) {
            let Some(HostedShard { replica, leading: Some(leading), .. }) = self.hosted.get_mut(shard) else {
                continue;
            };
            let spreading = &mut led.spreading;
            let may_begin =
                spreading.gifts.is_some() || !self.node.tuning.is_balancing_off && !directory.gate().is_restoring;
            let is_resting =
                |spreading: &Spreading| matches!(spreading.stage, Stage::Resting) && spreading.gifts.is_none();
            if now >= spreading.due && (may_begin || !is_resting(spreading)) {
                spreading.due =
                    now + spreading.step((replica, &mut leading.engine), directory, &*self.application, now.0);
            }
            due = if is_resting(spreading) { due } else { due.min(spreading.due) };
        }
        due
    }
}
