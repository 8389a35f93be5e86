//! Wide reads, which read a snapshot instead of locking all that they read.
//!
//! The coordinator has every shard of the subtree *hold*. First each finishes the intents that write there, which takes
//! a commit or two and stops no local event. Only when all have does each stop writes. When all do so at the same time
//! it draws the stamp, and each shard *cuts*: raises its clock to the stamp, and lets writes go on, copying pages
//! before they change. The handler then runs at leisure.
//!
//! Finding the shards is only a guess. What makes the read right is that a branch is refused by any shard that did
//! not cut, whose hold lapsed first, or whose share of the subtree has changed since; and that its answer waits for a
//! commit, like any other.

use std::collections::BTreeMap;
use std::time::Duration;

use loom_protocol::{Path, Stamp};
use loom_units::{Moment, ShardId};

use super::Pace;
use super::caller::{IDLE_PATIENCE, snapshot_allowance};
use crate::events::{Job, Stop};
use crate::run::Lent;
use crate::state::{Barrier, Blocker, Piece, Stops};
use crate::{Address, Age, AttemptId, Engine, Hold, Holding, Message, Mode, Step};

/// The longest that a hold stops anybody, whatever happens to its coordinator. See [`hold_limit`].
const USUAL_HOLD: Duration = Duration::from_millis(200);
const MAX_HOLD: Duration = Duration::from_millis(1600);
const ASK_AFTER: Duration = Duration::from_millis(250);
/// A snapshot that has had to copy more than this is given up.
const MAX_SNAPSHOT_BYTES: usize = 1 << 30;

/// A read that runs out of time although its trials get through has shards that are alive and slow, as on a link that
/// loses packets. It would starve unless it were given longer. A silent shard never lets a trial through.
fn hold_limit(pace: &Pace, timeouts: u32) -> Duration {
    pace.allowance(timeouts).clamp(USUAL_HOLD, MAX_HOLD)
}

/// The coordinator's side: each shard that was asked to hold.
#[derive(Default)]
pub(crate) struct Cut {
    parts: BTreeMap<ShardId, Part>,
    step: Step,
}

#[derive(Default)]
struct Part {
    /// The subtrees that the shard is thought to own.
    sought: Vec<Path>,
    answer: Option<Box<Holding>>,
}

impl Cut {
    pub(crate) fn awaited(&self) -> impl Iterator<Item = ShardId> {
        self.parts.iter().filter(|(_, part)| part.answer.is_none()).map(|(&shard, _)| shard)
    }

    /// Starts afresh, and returns the shards that were asked.
    pub(super) fn reset(&mut self) -> impl Iterator<Item = ShardId> + use<> {
        std::mem::take(&mut self.parts).into_keys()
    }
}

/// The side of the shards that hold.
#[derive(Default)]
pub(crate) struct Holds(BTreeMap<AttemptId, Held>);

struct Held {
    piece: Piece,
    age: Age,
    since: Moment,
    limit: Duration,
    phase: Phase,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Phase {
    /// Has yet to answer this step.
    Waiting(Step),
    Drained,
    /// With the clock at which it began, which tells it from one that a repeated message makes after it has lapsed.
    Holding(u64),
    Cut {
        ask_at: Moment,
    },
}

impl Holds {
    pub(crate) fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub(crate) fn is_cut(&self, attempt: AttemptId) -> bool {
        self.0.get(&attempt).is_some_and(|held| matches!(held.phase, Phase::Cut { .. }))
    }

    pub(super) fn is_younger(&self, attempt: AttemptId, age: Age) -> bool {
        self.0.get(&attempt).is_some_and(|held| held.age > age)
    }

    /// Whether a wide read relies on this shard keeping its share of `prefix`.
    pub(crate) fn pin(&self, prefix: &Path) -> bool {
        self.0
            .values()
            .any(|held| matches!(held.phase, Phase::Holding(_) | Phase::Cut { .. }) && held.piece.overlaps(prefix))
    }
}

impl Engine {
    pub(crate) fn start_cut(&mut self, mut job: Lent<Job>) {
        self.abandon_attempt(&mut job);
        job.cut = Some(Box::default());
        self.gather_holds(job);
    }

    pub(crate) fn gather_holds(&mut self, mut job: Lent<Job>) {
        if job.attempt.is_none() {
            self.begin_attempt(&mut job, true);
            job.deadline = job.deadline.min(self.now.moment + hold_limit(&self.pace, job.timeouts));
            let step = if job.mode == Mode::Trial { Step::Trial } else { Step::Drain };
            job.cut = Some(Box::new(Cut { parts: BTreeMap::new(), step }));
            // The target may be above the home, and so on another shard.
            let (home, to) = (job.home().clone(), job.to.clone());
            let leads = vec![(self.likely_owner(&to), to), (self.settings.shard, home)];
            self.seek(&mut job, leads);
        }
        self.park(job, None);
    }

    /// Follows each lead until it ends at a shard that holds and owns the subtree, or at one that has yet to answer.
    /// Shards that merely once had a part are left out, since a read must not wait for a machine that it does not need.
    fn seek(&mut self, job: &mut Job, mut leads: Vec<(ShardId, Path)>) {
        while let Some((shard, prefix)) = leads.pop() {
            let Some(cut) = &mut job.cut else { return };
            let part = cut.parts.entry(shard).or_default();
            if part.sought.contains(&prefix) {
                continue;
            }
            leads.extend(part.answer.iter().filter_map(|answer| answer.onward(shard, &prefix)));
            part.sought.push(prefix);
            if part.sought.len() == 1 {
                self.send_hold(job, shard);
            }
        }
    }

    fn send_hold(&mut self, job: &Job, shard: ShardId) {
        let (Some(attempt), Some(cut)) = (job.attempt, &job.cut) else { return };
        let hold = Hold { attempt, age: job.age, timeouts: job.timeouts, prefix: job.to.clone(), step: cut.step };
        self.mail.send(Address::Shard(shard), Message::Hold(Box::new(hold)));
    }

    pub(super) fn resend_holds(&mut self, job: &Job, only_to: Option<ShardId>) {
        let awaited = job.cut.iter().flat_map(|cut| cut.awaited());
        awaited.filter(|&shard| only_to.is_none_or(|only| only == shard)).for_each(|shard| self.send_hold(job, shard));
    }

    pub(crate) fn take_holding(&mut self, from: ShardId, holding: Box<Holding>) {
        let attempt = holding.attempt;
        let Some(mut job) = self.jobs.coordinator_of(attempt).and_then(|id| self.jobs.parked.remove(&id)) else {
            return;
        };
        let Some(part) = job
            .cut
            .as_mut()
            .filter(|cut| cut.step == holding.step)
            .and_then(|cut| cut.parts.get_mut(&from))
            .filter(|part| part.answer.is_none())
        else {
            return self.jobs.put_back(job);
        };
        self.state.witness(holding.clock);
        let boundaries = holding.routes.iter().filter(|(_, is_boundary)| *is_boundary);
        let mut leads: Vec<_> = boundaries.map(|(route, _)| (route.shard, route.prefix.clone())).collect();
        leads.extend(part.sought.iter().filter_map(|prefix| holding.onward(from, prefix)));
        part.answer = Some(holding);
        self.seek(&mut job, leads);
        let Some(cut) = job.cut.as_mut().filter(|cut| cut.awaited().next().is_none()) else {
            return self.jobs.put_back(job);
        };
        match cut.step {
            Step::Trial => return self.restart(job, Mode::Real),
            Step::Drain => {
                cut.step = Step::Stop;
                cut.parts.values_mut().for_each(|part| part.answer = None);
                self.resend_holds(&job, None);
                return self.jobs.put_back(job);
            }
            Step::Stop => {}
        }
        let stamp = self.state.tick();
        for (shard, holding) in cut.parts.iter().filter_map(|(&shard, part)| Some((shard, part.answer.as_ref()?))) {
            self.mail.send(Address::Shard(shard), Message::Cut(attempt, holding.clock, stamp));
        }
        job.mode = Mode::Snapshot(stamp);
        job.deadline = self.now.moment + snapshot_allowance(job.timeouts);
        self.advance(job);
    }

    pub(crate) fn take_hold(&mut self, Hold { attempt, age, timeouts, prefix, step }: Hold) {
        if let Some(held) = self.holds.0.get_mut(&attempt) {
            if step == Step::Stop && matches!(held.phase, Phase::Waiting(Step::Drain) | Phase::Drained) {
                held.phase = Phase::Waiting(step);
            }
            return;
        }
        let piece = Piece::whole(prefix);
        if step != Step::Trial {
            self.state.barriers.push(Barrier { owner: attempt, piece: piece.clone(), age, stops: Stops::NewIntents });
        }
        let (since, limit) = (self.now.moment, hold_limit(&self.pace, timeouts));
        self.holds.0.insert(attempt, Held { piece, age, since, limit, phase: Phase::Waiting(step) });
    }

    pub(crate) fn grant_holds(&mut self) {
        let waiting = self.holds.0.iter().filter_map(|(&attempt, held)| match held.phase {
            Phase::Waiting(step) => Some((attempt, step)),
            _ => None,
        });
        for (attempt, step) in waiting.collect::<Vec<_>>() {
            let held = &self.holds.0[&attempt];
            let (age, trial) = (held.age, step == Step::Trial);
            let writers = self.intents.within(&held.piece, true);
            let writers: Vec<_> =
                writers.filter(|&writer| !trial || self.intents.since(writer) <= held.since).collect();
            let mut barriers = self.state.barriers.iter();
            let moving = barriers.any(|it| it.stops == Stops::Everything && it.piece.overlaps(&held.piece.prefix));
            if moving || !writers.is_empty() {
                writers.into_iter().filter(|_| !trial).for_each(|writer| self.wound(Blocker::Intent(writer), age));
                continue;
            }
            let (map, prefix) = (&self.state.map, &held.piece.prefix);
            let above = map.route(prefix).map(|route| (route.clone(), false));
            let beneath = map.beneath(prefix).map(|route| (route.clone(), map.is_boundary(route)));
            let (routes, number) = (above.into_iter().chain(beneath).collect(), self.state.tick().clock);
            let holding = Message::Holding(Box::new(Holding { attempt, step, clock: number, routes }));
            if trial {
                self.holds.0.remove(&attempt);
                self.mail.send_after_commit(Address::Shard(attempt.shard), holding);
                continue;
            }
            let mut phase = Phase::Drained;
            if step == Step::Stop {
                // Copying starts now and not at the cut, because upkeep goes on meanwhile. It might strike off a
                // follow-up that a shard which was cut sooner has applied only after its cut.
                self.state.start_snapshot(attempt, held.piece.prefix.clone());
                let barriers = self.state.barriers.iter_mut();
                barriers.filter(|barrier| barrier.owner == attempt).for_each(|barrier| barrier.stops = Stops::Writes);
                phase = Phase::Holding(number);
            }
            self.holds.0.entry(attempt).and_modify(|held| held.phase = phase);
            self.mail.send(Address::Shard(attempt.shard), holding);
        }
    }

    pub(crate) fn take_cut(&mut self, attempt: AttemptId, hold: u64, stamp: Stamp) {
        let Some(held) = self.holds.0.get_mut(&attempt).filter(|held| held.phase == Phase::Holding(hold)) else {
            return;
        };
        held.phase = Phase::Cut { ask_at: self.now.moment + ASK_AFTER };
        self.state.witness(stamp.clock);
        self.lift_barrier(attempt);
    }

    /// Stops a job that is to read a snapshot which this shard does not have, or not yet.
    pub(crate) fn check_snapshot(&self, job: &Job) -> Result<(), Stop> {
        match job.attempt.and_then(|attempt| Some((attempt, self.holds.0.get(&attempt)?.phase))) {
            Some((_, Phase::Cut { .. })) => Ok(()),
            Some((attempt, Phase::Holding(_))) => Err(Stop::Wait(Blocker::Barrier(attempt))),
            _ => Err(Stop::Lost),
        }
    }

    pub(super) fn drop_hold(&mut self, attempt: AttemptId) {
        if self.holds.0.remove(&attempt).is_some() {
            self.state.snapshots.retain(|snapshot| snapshot.attempt != attempt);
            self.lift_barrier(attempt);
        }
    }

    /// A subtree has arrived at `prefix`, perhaps with writes from after a cut, so no snapshot that overlaps it can be
    /// read any more. A departure needs no such rule: it waits for the snapshots to end, and none begins until it has.
    pub(crate) fn spoil_snapshots(&mut self, prefix: &Path) {
        #[cfg(feature = "planted")]
        if crate::planted::is_planted(crate::planted::Bug::SnapshotOutlivesArrival) {
            return;
        }
        let granted =
            self.holds.0.iter().filter(|(_, held)| matches!(held.phase, Phase::Holding(_) | Phase::Cut { .. }));
        let spoilt: Vec<_> =
            granted.filter(|(_, held)| held.piece.overlaps(prefix)).map(|(&attempt, _)| attempt).collect();
        spoilt.into_iter().for_each(|attempt| self.drop_hold(attempt));
    }

    pub(crate) fn lift_barrier(&mut self, owner: AttemptId) {
        self.state.barriers.retain(|barrier| barrier.owner != owner);
        self.jobs.wake(Blocker::Barrier(owner));
    }

    pub(crate) fn time_out_holds(&mut self) {
        let now = self.now.moment;
        let too_big = self.state.snapshots.iter().filter(|snapshot| snapshot.bytes > MAX_SNAPSHOT_BYTES);
        let mut lapsed: Vec<_> = too_big.map(|snapshot| snapshot.attempt).collect();
        for (&attempt, held) in &mut self.holds.0 {
            match &mut held.phase {
                Phase::Waiting(Step::Trial) if now - held.since > IDLE_PATIENCE => lapsed.push(attempt),
                Phase::Waiting(Step::Drain | Step::Stop) | Phase::Drained | Phase::Holding(_)
                    if now - held.since > held.limit =>
                {
                    lapsed.push(attempt)
                }
                Phase::Cut { ask_at } if now >= *ask_at => {
                    *ask_at = now + ASK_AFTER;
                    self.mail.send(Address::Shard(attempt.shard), Message::Ask { attempt, wound: false });
                }
                _ => {}
            }
        }
        lapsed.into_iter().for_each(|attempt| self.drop_hold(attempt));
    }
}

impl Holding {
    /// Where to look next for `prefix`, unless the shard that said this owns it.
    fn onward(&self, shard: ShardId, prefix: &Path) -> Option<(ShardId, Path)> {
        // The routes are sorted, so the last that contains it is the longest.
        let (route, _) = self.routes.iter().rfind(|(route, _)| route.prefix.contains(prefix))?;
        (route.shard != shard).then(|| (route.shard, prefix.clone()))
    }
}
