//! Read-only events over many shards, which read a snapshot instead of locking all that they read.
//!
//! The coordinator has every shard of the subtree raise a *barrier*, in two steps. First each finishes the intents that
//! write there, which takes a commit or two and stops no local event. Only when all have does each stop writes. When
//! all do so at the same time the coordinator draws the stamp, and each shard *cuts*: it raises its clock to the stamp,
//! and lets writes go on, copying pages before they change. The handler then runs at leisure.
//!
//! Finding the shards is only a guess. What makes the read right is that a branch is refused by any shard that did
//! not cut, whose barrier lapsed first, or whose share of the subtree has changed since; and that its answer waits for
//! a commit, like any other. So a read leaves out the shards that have fallen silent, until it turns out to need them.
//!
//! A backup's shards copy nothing. Each marks its log where it stopped writes, and answers only once that mark has its place. So
//! no shard's mark comes after any shard's cut. A second mark confirms that the barrier held until the cut. A backup asks
//! no engine afterwards, so its coordinator checks that every path had an owner among the shards that answered.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use loom_pages::CutMark;
use loom_protocol::{Path, Stamp};
use loom_units::{Moment, ShardId};

use super::IDLE_PATIENCE;
use super::participant::Participant;
use crate::backup::snapshot_name;
use crate::core::Core;
use crate::message::{AttemptId, BarrierRaised, BetweenShards, Priority, RaiseBarrier, Step};
use crate::state::{Barrier, Stops, Subtree};

/// The longest that a barrier stops anybody, whatever happens to its coordinator. See [`barrier_limit`].
const USUAL_BARRIER: Duration = Duration::from_millis(200);
const MAX_BARRIER: Duration = Duration::from_millis(1600);
const QUERY_AFTER: Duration = Duration::from_millis(250);

/// A read that runs out of time although its dry runs get through has shards that are alive and slow, as on a link that
/// loses packets. It would starve unless it were given longer. A silent shard never lets a dry run through.
pub(crate) fn barrier_limit(core: &Core, timeouts: u32) -> Duration {
    core.commit_latency.attempt_timeout(timeouts).clamp(USUAL_BARRIER, MAX_BARRIER)
}

/// The coordinator's side of one snapshot read.
pub(crate) struct Cut {
    /// What each shard is asked, in the present step.
    request: RaiseBarrier,
    shards: BTreeMap<ShardId, Asked>,
    /// The subtrees that the read is known to call, each with the shard at which the search for it has begun.
    needed: BTreeMap<Path, ShardId>,
}

#[derive(Default)]
struct Asked {
    /// The subtrees that the shard is thought to own.
    sought: BTreeSet<Path>,
    reply: Option<Box<BarrierRaised>>,
}

/// How far a [`Cut`] has come.
pub(crate) enum CutProgress {
    Waiting,
    /// Every shard is alive, and no older writer is in the way.
    DryRunPassed,
    /// The shards have been told to cut at this stamp.
    Cut(Stamp),
    /// The same for a backup, of which these shards have shares. The first has its root.
    Backup(Stamp, Vec<ShardId>),
    /// A subtree of a backup was between two shards.
    Incomplete,
}

impl Cut {
    pub(crate) fn begin(core: &mut Core, request: RaiseBarrier, home: Path, needed: &BTreeSet<Path>) -> Self {
        // The target may be above the home, and so on another shard.
        let mut leads = vec![(core.likely_owner(&request.prefix), request.prefix.clone()), (core.shard, home)];
        let needed = BTreeMap::from_iter(needed.iter().map(|callee| (callee.clone(), core.likely_owner(callee))));
        leads.extend(needed.iter().map(|(callee, &shard)| (shard, callee.clone())));
        let mut cut = Self { request, shards: BTreeMap::new(), needed };
        cut.seek(core, leads);
        cut
    }

    pub(crate) fn has_asked(&self, shard: ShardId) -> bool {
        self.shards.contains_key(&shard)
    }

    fn needs(&self, prefix: &Path) -> bool {
        self.request.is_backup || prefix.lineage().any(|owner| self.needed.contains_key(owner))
    }

    /// Whether it waits for a shard that a new cut would not ask.
    pub(crate) fn waits_in_vain(&self, core: &Core) -> bool {
        self.awaited().filter(|&shard| core.silent.contains(shard)).any(|shard| {
            let is_misrouted = |prefix| self.needed.get(prefix) == Some(&shard) && core.likely_owner(prefix) != shard;
            self.shards[&shard].sought.iter().all(|prefix| !self.needs(prefix) || is_misrouted(prefix))
        })
    }

    /// Every shard that has been asked.
    pub(crate) fn shards(&self) -> impl Iterator<Item = ShardId> {
        self.shards.keys().copied()
    }

    pub(crate) fn awaited(&self) -> impl Iterator<Item = ShardId> {
        self.shards.iter().filter(|(_, asked)| asked.reply.is_none()).map(|(&shard, _)| shard)
    }

    pub(crate) fn resend(&self, core: &mut Core, only_to: Option<ShardId>) {
        for shard in self.awaited().filter(|&shard| only_to.is_none_or(|only| only == shard)) {
            self.ask(core, shard);
        }
    }

    fn ask(&self, core: &mut Core, shard: ShardId) {
        core.outbox.to_shard(shard, BetweenShards::RaiseBarrier(Box::new(self.request.clone())));
    }

    /// Follows each lead until it ends at a shard that has answered and owns the subtree, or at one that has yet to
    /// answer. Shards that merely once had a part are left out: a read must not wait for a machine that it does not need.
    fn seek(&mut self, core: &mut Core, mut leads: Vec<(ShardId, Path)>) {
        while let Some((shard, prefix)) = leads.pop() {
            if core.silent.contains(shard) && !self.has_asked(shard) && !self.needs(&prefix) {
                continue;
            }
            let asked = self.shards.entry(shard).or_default();
            if asked.sought.contains(&prefix) {
                continue;
            }
            leads.extend(asked.reply.iter().filter_map(|reply| onward(reply, shard, &prefix)));
            asked.sought.insert(prefix);
            if asked.sought.len() == 1 {
                self.ask(core, shard);
            }
        }
    }

    pub(crate) fn handle_reply(&mut self, core: &mut Core, from: ShardId, reply: Box<BarrierRaised>) -> CutProgress {
        assert!(reply.attempt == self.request.attempt, "a reply is given to the read that it is for");
        // It may be repeated, or answer the step before.
        let asked = self.shards.get_mut(&from).filter(|asked| asked.reply.is_none() && reply.step == self.request.step);
        let Some(asked) = asked else { return CutProgress::Waiting };
        core.state.advance_clock(reply.clock);
        let boundaries = reply.routes.iter().filter(|(_, is_boundary)| *is_boundary);
        let mut leads: Vec<_> = boundaries.map(|(route, _)| (route.shard, route.prefix.clone())).collect();
        leads.extend(asked.sought.iter().filter_map(|prefix| onward(&reply, from, prefix)));
        asked.reply = Some(reply);
        self.seek(core, leads);
        if self.awaited().next().is_some() {
            return CutProgress::Waiting;
        }
        // A subtree that is on its way at the first step has arrived by the second, as a rule. If one has not, no later try stops
        // writes in vain.
        let RaiseBarrier { is_backup, step, timeouts, .. } = self.request;
        let needs_owners = is_backup && (step == Step::Stop || step == Step::Drain && timeouts > 0);
        let owners = if needs_owners { self.owners() } else { Some(Vec::new()) };
        let Some(owners) = owners else { return CutProgress::Incomplete };
        match self.request.step {
            Step::DryRun => CutProgress::DryRunPassed,
            Step::Drain => {
                self.request.step = Step::Stop;
                for asked in self.shards.values_mut() {
                    asked.reply = None;
                }
                self.resend(core, None);
                CutProgress::Waiting
            }
            Step::Stop => {
                let stamp = core.state.tick();
                for (&shard, asked) in &self.shards {
                    let reply = asked.reply.as_ref().expect("no shard is awaited");
                    assert!(reply.clock < stamp.clock, "a cut comes after all that its shards have run");
                    core.outbox.to_shard(shard, BetweenShards::Cut(self.request.attempt, reply.clock, stamp));
                }
                if self.request.is_backup { CutProgress::Backup(stamp, owners) } else { CutProgress::Cut(stamp) }
            }
        }
    }

    /// The shards that own what was sought, with the root's first. Nothing if some lead has ended at no owner.
    fn owners(&self) -> Option<Vec<ShardId>> {
        let mut owners = BTreeMap::new();
        for (&shard, Asked { sought, reply }) in &self.shards {
            let reply = reply.as_ref().expect("no shard is awaited");
            let owned = sought.iter().filter(|prefix| route_in(reply, prefix) == Some(shard));
            owners.extend(owned.map(|prefix| (prefix, shard)));
        }
        let is_complete = self.shards.values().flat_map(|asked| &asked.sought).all(|it| owners.contains_key(it));
        let first = *owners.get(&self.request.prefix).filter(|_| is_complete)?;
        let others = BTreeSet::from_iter(owners.into_values().filter(|&shard| shard != first));
        Some(std::iter::once(first).chain(others).collect())
    }
}

/// Where to look next for `prefix`, unless the `shard` that replied owns it.
fn onward(reply: &BarrierRaised, shard: ShardId, prefix: &Path) -> Option<(ShardId, Path)> {
    route_in(reply, prefix).filter(|&next| next != shard).map(|next| (next, prefix.clone()))
}

fn route_in(reply: &BarrierRaised, prefix: &Path) -> Option<ShardId> {
    let place_of = |owner: &str| reply.routes.binary_search_by_key(&owner, |(route, _)| route.prefix.as_str()).ok();
    prefix.lineage().find_map(place_of).map(|place| reply.routes[place].0.shard)
}

/// This shard's side of the snapshot reads that it takes part in.
#[derive(Default)]
pub(crate) struct SnapshotReads {
    reads: BTreeMap<AttemptId, Read>,
}

struct Read {
    subtree: Subtree,
    priority: Priority,
    since: Moment,
    limit: Duration,
    phase: Phase,
    is_backup: bool,
    /// The number of the mark that holds this shard's share of the backup.
    hold: Option<u64>,
    /// Whether a backup keeps moves from ending already. One that ended between the two steps would hold up the second, while
    /// all other shards had stopped writes.
    holds_moves_off: bool,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Phase {
    /// This step has yet to be answered.
    Waiting(Step),
    Drained,
    /// Writes are stopped. The clock at which that began tells this barrier from one that a repeated message raises
    /// after it has lapsed.
    Stopped(u64),
    Cut {
        query_at: Moment,
    },
    /// Its snapshot has been dropped for want of memory.
    Outgrown {
        query_at: Moment,
    },
}

/// Whether a job can read its attempt's snapshot here.
#[derive(PartialEq, Eq)]
pub(crate) enum SnapshotStatus {
    Readable,
    AwaitingCut,
    Missing,
    Outgrown,
}

impl Read {
    fn has_snapshot_of(&self, prefix: &Path) -> bool {
        matches!(self.phase, Phase::Stopped(_) | Phase::Cut { .. }) && self.subtree.overlaps(prefix)
    }
}

impl SnapshotReads {
    pub(crate) fn is_empty(&self) -> bool {
        self.reads.is_empty()
    }

    pub(crate) fn contains(&self, attempt: AttemptId) -> bool {
        self.reads.contains_key(&attempt)
    }

    pub(crate) fn attempts(&self) -> impl Iterator<Item = AttemptId> {
        self.reads.keys().copied()
    }

    pub(crate) fn status(&self, attempt: AttemptId) -> SnapshotStatus {
        match self.reads.get(&attempt).map(|read| read.phase) {
            Some(Phase::Cut { .. }) => SnapshotStatus::Readable,
            Some(Phase::Stopped(_)) => SnapshotStatus::AwaitingCut,
            Some(Phase::Outgrown { .. }) => SnapshotStatus::Outgrown,
            Some(Phase::Waiting(_) | Phase::Drained) | None => SnapshotStatus::Missing,
        }
    }

    /// Whether a read relies on this shard keeping its share of `prefix`.
    pub(crate) fn pin(&self, prefix: &Path) -> bool {
        let pins = |read: &Read| read.has_snapshot_of(prefix) || read.holds_moves_off && read.subtree.overlaps(prefix);
        self.reads.values().any(pins)
    }

    /// Asks that `attempt` be aborted, if it is a read that is younger than an event of this priority.
    pub(crate) fn wound(&self, core: &mut Core, attempt: AttemptId, priority: Priority) {
        if self.reads.get(&attempt).is_some_and(|read| read.priority > priority) {
            core.outbox.to_shard(attempt.shard, BetweenShards::QueryStatus { attempt, wound: true });
        }
    }

    pub(crate) fn handle_raise_barrier(&mut self, core: &mut Core, request: RaiseBarrier) {
        let RaiseBarrier { attempt, priority, timeouts, prefix, step, is_backup } = request;
        if let Some(read) = self.reads.get_mut(&attempt) {
            if step == Step::Stop && matches!(read.phase, Phase::Waiting(Step::Drain) | Phase::Drained) {
                read.phase = Phase::Waiting(step);
            }
            return;
        }
        let subtree = Subtree::whole(prefix);
        if step != Step::DryRun {
            let barrier = Barrier { owner: attempt, subtree: subtree.clone(), priority, stops: Stops::NewIntents };
            core.state.barriers.push(barrier);
        }
        let limit = barrier_limit(core, timeouts);
        let (since, phase) = (core.now.moment, Phase::Waiting(step));
        self.reads.insert(
            attempt,
            Read { subtree, priority, since, limit, phase, is_backup, hold: None, holds_moves_off: false },
        );
    }

    /// Answers the steps that no writer and no move stands in the way of any more. A read that has yet to begin waits while
    /// its subtree `gives_way` to a move.
    pub(crate) fn raise_barriers(
        &mut self,
        core: &mut Core,
        participant: &mut Participant,
        gives_way: impl Fn(&Path) -> bool,
    ) {
        self.reads.retain(|&attempt, read| {
            let Phase::Waiting(step) = read.phase else { return true };
            if (step != Step::Stop && gives_way(&read.subtree.prefix)) || !is_clear(core, participant, read, step) {
                return true;
            }
            let (map, prefix) = (&core.state.map, &read.subtree.prefix);
            let above = map.route(prefix).map(|route| (route.clone(), false));
            let beneath = map.beneath(prefix).map(|route| (route.clone(), map.is_boundary(route)));
            let routes = Vec::from_iter(above.into_iter().chain(beneath));
            let has_share = routes.iter().any(|(route, _)| route.shard == core.shard);
            let clock = core.state.tick().clock;
            let reply = BetweenShards::BarrierRaised(Box::new(BarrierRaised { attempt, step, clock, routes }));
            match step {
                Step::DryRun => {
                    core.outbox.to_shard_after_commit(attempt.shard, reply);
                    return false;
                }
                Step::Drain => (read.phase, read.holds_moves_off) = (Phase::Drained, read.is_backup),
                Step::Stop => {
                    // The snapshot is of now and not of the cut, because background work goes on meanwhile. It might strike
                    // off a follow-up that a shard which was cut sooner has applied only after its cut.
                    if !read.is_backup {
                        core.state.start_snapshot(attempt, read.subtree.prefix.clone());
                    } else if has_share {
                        read.hold = Some(clock);
                        core.outbox.mark_cut(CutMark::Held(clock));
                    }
                    core.state.tighten_barrier(attempt, Stops::Writes);
                    read.phase = Phase::Stopped(clock);
                }
            }
            core.outbox.to_shard_after_marks(attempt.shard, reply);
            true
        });
    }

    /// `barrier` is the clock with which this shard said that it had stopped writes.
    pub(crate) fn handle_cut(&mut self, core: &mut Core, attempt: AttemptId, barrier: u64, stamp: Stamp) {
        // The barrier may have lapsed.
        let Some(read) = self.reads.get_mut(&attempt).filter(|read| read.phase == Phase::Stopped(barrier)) else {
            return;
        };
        read.phase = Phase::Cut { query_at: core.now.moment + QUERY_AFTER };
        core.state.advance_clock(stamp.clock);
        core.lift_barrier(attempt);
        if let Some(hold) = read.hold {
            core.outbox.mark_cut(CutMark::Confirmed(hold, snapshot_name(attempt)));
        }
        if read.is_backup {
            self.reads.remove(&attempt);
        }
    }

    /// Drops the attempt's barrier or snapshot, if it has one here.
    pub(crate) fn end(&mut self, core: &mut Core, attempt: AttemptId) {
        if let Some(read) = self.reads.remove(&attempt) {
            if let Some(hold) = read.hold {
                core.outbox.mark_cut(CutMark::Dropped(hold));
            }
            let_go(core, attempt);
        }
    }

    /// A subtree has arrived at `prefix`, perhaps with writes from after a cut, so no snapshot that overlaps it can be
    /// read any more. One that leaves needs no such rule: it waits for the snapshots to end, and none begins until it has.
    pub(crate) fn spoil_snapshots(&mut self, core: &mut Core, prefix: &Path) {
        #[cfg(feature = "planted")]
        if crate::planted::is_planted(crate::planted::Bug::SnapshotOutlivesArrival) {
            return;
        }
        let spoilt = self.reads.iter().filter(|(_, read)| read.has_snapshot_of(prefix));
        for attempt in spoilt.map(|(&attempt, _)| attempt).collect::<Vec<_>>() {
            self.end(core, attempt);
        }
    }

    pub(crate) fn time_out(&mut self, core: &mut Core) {
        let now = core.now.moment;
        if let Some(attempt) = core.state.snapshot_beyond(core.memory.snapshot_bytes) {
            self.reads.get_mut(&attempt).expect("a snapshot ends with its read").phase =
                Phase::Outgrown { query_at: now };
            let_go(core, attempt);
        }
        let mut lapsed = Vec::new();
        for (&attempt, read) in &mut self.reads {
            let limit = match &mut read.phase {
                Phase::Waiting(Step::DryRun) => IDLE_PATIENCE,
                Phase::Waiting(Step::Drain | Step::Stop) | Phase::Drained | Phase::Stopped(_) => read.limit,
                Phase::Cut { query_at } | Phase::Outgrown { query_at } => {
                    if now >= *query_at {
                        *query_at = now + QUERY_AFTER;
                        core.outbox.to_shard(attempt.shard, BetweenShards::QueryStatus { attempt, wound: false });
                    }
                    continue;
                }
            };
            if now - read.since > limit {
                lapsed.push(attempt);
            }
        }
        for attempt in lapsed {
            self.end(core, attempt);
        }
    }
}

fn let_go(core: &mut Core, attempt: AttemptId) {
    core.state.snapshots.retain(|snapshot| snapshot.attempt != attempt);
    core.lift_barrier(attempt);
}

/// Whether nothing is in the way of a read's step. The younger writers that are in its way are wounded.
fn is_clear(core: &mut Core, participant: &mut Participant, read: &Read, step: Step) -> bool {
    let mut writers = participant.writers_in(&read.subtree);
    if step == Step::DryRun {
        // A dry run keeps no later writer out, so it would starve if it waited for those too.
        writers.retain(|&(_, since)| since <= read.since);
    } else {
        for &(writer, _) in &writers {
            participant.wound(core, writer, read.priority);
        }
    }
    let is_frozen = |barrier: &Barrier| {
        matches!(barrier.stops, Stops::OtherShards | Stops::Everything)
            && barrier.subtree.overlaps(&read.subtree.prefix)
    };
    writers.is_empty() && !core.state.barriers.iter().any(is_frozen)
}

#[test]
fn the_owner_of_a_subtree_is_found_without_a_look_at_all_routes() {
    let route = |prefix: &str, shard| {
        (crate::routes::Route { prefix: prefix.parse().unwrap(), shard: ShardId(shard), epoch: 0 }, true)
    };
    let rooms = (1..300_000).map(|room| route(&format!("/room:{room:06}"), room));
    let attempt = AttemptId { shard: ShardId(0), term: Default::default(), number: 0 };
    let reply = BarrierRaised {
        attempt,
        step: Step::Stop,
        clock: 0,
        routes: [route("/", 0)].into_iter().chain(rooms).collect(),
    };
    #[allow(clippy::disallowed_methods, clippy::disallowed_types, reason = "nothing else counts this work")]
    let start = std::time::Instant::now();
    for (route, _) in &reply.routes {
        assert!(start.elapsed() < Duration::from_secs(30), "the search takes quadratic time");
        assert_eq!(route_in(&reply, &route.prefix.child("seat", "1").unwrap()), Some(route.shard));
    }
}
