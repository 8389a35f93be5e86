//! Faults and moves as the same thing: for a while, some contexts may keep their events waiting. This module tells
//! those events from bystanders, which may not wait.

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::time::Duration;

use loom_units::{HashMap, HashSet};
use rayon::prelude::*;

use super::periods::{Periods, PeriodsBy};
use super::{Index, Run};
use crate::history::{Header, MAX_WAIT};
use crate::parts::Part;
use crate::{Client, Event, Fault, Move, Name, Record, Time};

/// What a client loses when it was connected to the failed node: a second of silence, and as much to reconnect.
const LEAVING_A_NODE: Duration = Duration::from_secs(2);

/// How far the listing of a node's contexts may be from the blow that it precedes.
const LISTING: Duration = Duration::from_secs(1);

/// A fault or a move.
pub(super) struct Disturbance {
    pub(super) from: Time,
    /// A fault lasts until its node has been back for the longest wait, since taking its place again is a pause too.
    pub(super) to: Time,
    /// The failed node; none for a move.
    pub(super) node: Option<Name>,
    /// Contexts that are hit themselves, though not always what they own.
    contexts: HashSet<Part>,
    /// Contexts that are hit with all they own.
    subtrees: HashSet<Part>,
}

impl Disturbance {
    pub(super) fn of_fault(fault: &Fault, moves: &[Move]) -> Self {
        let to = fault.until.unwrap_or(fault.from).plus(MAX_WAIT);
        let contexts = fault.hosted.iter().flatten().map(Part::at).collect();
        // What was moving just then may have reached the node after its contexts were listed.
        let moving = moves
            .iter()
            .filter(|moved| moved.began <= fault.from.plus(LISTING) && fault.from <= moved.ended.plus(LISTING));
        let subtrees =
            moving.map(|moved| Part::at(&moved.context)).chain(fault.hosted.is_none().then_some(Part::World)).collect();
        Self { from: fault.from, to, node: Some(fault.node), contexts, subtrees }
    }

    pub(super) fn of_move(moved: &Move) -> Self {
        Self::of_subtree(Part::at(&moved.context), moved.began, moved.ended)
    }

    pub(super) fn of_subtree(part: Part, from: Time, to: Time) -> Self {
        Self { from, to, node: None, contexts: HashSet::default(), subtrees: [part].into_iter().collect() }
    }

    pub(super) fn meets(&self, from: Time, to: Time) -> bool {
        self.from <= to && from <= self.to
    }

    fn blows(&self) -> impl Iterator<Item = Blow> {
        let hit = self.contexts.iter().chain(&self.subtrees);
        let within: HashSet<Part> = hit.flat_map(|part| part.lineage()).collect();
        (within.into_iter().map(Blow::Within))
            .chain(self.contexts.iter().copied().map(Blow::Context))
            .chain(self.subtrees.iter().copied().map(Blow::Subtree))
    }
}

/// How a part of the world is hit by a disturbance, or held by an event that waits for one.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
enum Blow {
    /// The context itself, though not always what it owns.
    Context(Part),
    Subtree(Part),
    /// Something at or beneath it.
    Within(Part),
}

impl Blow {
    /// Those that stop an event which needs all of `part`.
    fn to_part(part: Part) -> impl Iterator<Item = Self> {
        [Self::Within(part)].into_iter().chain(part.lineage().map(Self::Subtree))
    }

    /// Those that stop `event`.
    fn to_event(event: &Event) -> impl Iterator<Item = Self> {
        let to_context = |part: Part| [Self::Context(part)].into_iter().chain(part.lineage().map(Self::Subtree));
        event.parts().flat_map(Self::to_part).chain(event.passes().flat_map(to_context))
    }

    /// Those of an event that holds `part`.
    fn of_holding(part: Part) -> impl Iterator<Item = Self> {
        [Self::Subtree(part)].into_iter().chain(part.lineage().map(Self::Within))
    }
}

/// A run's events by time, and all that disturbed them. Thousands of moves can't each look at millions of events, so
/// whatever a judgement asks for is indexed.
pub(super) struct Timeline<'a> {
    run: &'a Run<'a>,
    by_time: Vec<Index>,
    /// Those that waited long enough to bear on any limit.
    slow: Vec<Index>,
    /// Those of the slow that no disturbance explains, and those so long that the one which does may be far away.
    unexplained: Vec<Index>,
    /// Those that took longer than the least limit.
    late: Periods<Index>,
    /// All events of the clients that had a late one, first sent first.
    by_client: HashMap<Client, Vec<Index>>,
    /// Those of the slow that needed a context while it was hit, by what they may have held meanwhile.
    holding: PeriodsBy<Blow, Index>,
    /// The world is built in bulk, so until then events wait for each other and say nothing about disturbances.
    play_began: Time,
    /// Every disturbance, and the failed node of each fault.
    all: Periods<()>,
    faults: Periods<Name>,
    blows: PeriodsBy<Blow, ()>,
    pub(super) disturbances: Vec<Disturbance>,
}

/// How the bystanders of one disturbance fared.
pub(super) struct Bystanders {
    /// How many microseconds each took, by the second of the disturbance in which it was sent.
    waits: BTreeMap<u64, Vec<u32>>,
    pub(super) limit: Duration,
    /// Those that took longer than the limit, first sent first.
    pub(super) stalled: Vec<Record>,
}

impl<'a> Timeline<'a> {
    /// No wait will be judged by a limit below `least_limit`.
    pub(super) fn new(run: &'a Run<'a>, disturbances: Vec<Disturbance>, least_limit: Duration) -> Self {
        let by_time =
            if disturbances.is_empty() { Vec::new() } else { run.sorted_by(|header| (header.sent, header.seq)) };
        let first_of_play = by_time.iter().map(|&index| run.record(index)).find(|record| !builds(&record.event));
        let all: Periods<()> = disturbances.iter().map(|it| (it.from, it.to, ())).collect();
        let blows: PeriodsBy<Blow, ()> =
            disturbances.iter().flat_map(|it| it.blows().map(|blow| (blow, it.from, it.to, ()))).collect();

        let span = |record: &Record| (record.sent.minus(run.margin), record.ended.plus(run.margin));
        let slow = select_by_header(run, &by_time, |record| record.wait() > least_limit / 4);
        let unexplained = select(run, &slow, |record| {
            let (from, to) = span(record);
            let is_unexplained = all.meeting(from, to).next().is_none() || record.wait() + run.margin >= MAX_WAIT;
            record.wait() > least_limit / 2 && is_unexplained
        });
        let late = select(run, &slow, |record| record.wait() > least_limit);
        let mut by_client: HashMap<Client, Vec<Index>> =
            late.iter().map(|&index| (run.header(index).client, Vec::new())).collect();
        let wanted = if late.is_empty() { &[][..] } else { &by_time };
        for index in select_by_header(run, wanted, |header| by_client.contains_key(&header.client)) {
            by_client.entry(run.header(index).client).or_default().push(index);
        }
        let hit = select(run, &slow, |record| is_hit(&blows, &record.event, span(record)));
        let holding = hit.into_iter().flat_map(|index| {
            let record = run.record(index);
            let (from, to) = span(&record);
            record.event.parts().flat_map(Blow::of_holding).map(move |blow| (blow, from, to, index))
        });
        Self {
            late: late.into_iter().map(|index| (run.header(index).sent, run.header(index).ended, index)).collect(),
            holding: holding.collect(),
            play_began: first_of_play.map_or(Time::NEVER, |record| record.sent),
            faults: disturbances.iter().filter_map(|it| Some((it.from, it.to, it.node?))).collect(),
            run,
            by_time,
            by_client,
            slow,
            unexplained,
            all,
            blows,
            disturbances,
        }
    }

    /// For each part, the events that need nothing outside it and were sent in one of its periods, first sent first.
    pub(super) fn confined_to(&self, parts: &PeriodsBy<Part, ()>) -> HashMap<Part, Vec<Index>> {
        let pairs = self.by_time.par_iter().flat_map_iter(|&index| {
            let Record { event, sent, .. } = self.run.record(index);
            let first = event.parts().next().filter(|_| event.passes().next().is_none());
            let is_enclosing = move |enclosing: &Part| {
                parts.meeting(*enclosing, sent, sent).next().is_some()
                    && event.parts().all(|part| part.lineage().any(|outer| outer == *enclosing))
            };
            first.into_iter().flat_map(Part::lineage).filter(is_enclosing).map(move |enclosing| (enclosing, index))
        });
        let mut confined: HashMap<Part, Vec<Index>> = HashMap::default();
        for (enclosing, index) in pairs.collect_vec_list().into_iter().flatten() {
            confined.entry(enclosing).or_default().push(index);
        }
        confined
    }

    /// Those of a list by time that were sent from `from` on, and before `to`.
    pub(super) fn among(&self, by_time: &[Index], from: Time, to: Time) -> impl Iterator<Item = Record> {
        let place = |time| by_time.partition_point(|&index| self.run.header(index).sent < time);
        by_time[place(from)..place(to.max(from))].iter().map(|&index| self.run.record(index))
    }

    /// Judges the events that were under way during `subject`, but that neither it nor any other disturbance excuses.
    pub(super) fn bystanders(&self, subject: &Disturbance, least_limit: Duration) -> Bystanders {
        let criteria = Criteria::new(self, subject, least_limit);
        let mut found = Bystanders { waits: BTreeMap::new(), limit: criteria.limit, stalled: Vec::new() };
        let mut excused_until: HashMap<Client, Time> = HashMap::default();
        for record in self.among(&self.by_time, criteria.earliest, subject.to) {
            if excused_until.get(&record.client).is_some_and(|&until| record.sent <= until) || criteria.excuses(&record)
            {
                let until = excused_until.entry(record.client).or_default();
                *until = record.ended.max(*until);
            } else if record.ended >= subject.from && record.sent >= self.play_began && self.run.can_time(&record) {
                let micros = record.wait().as_micros().try_into().unwrap_or(u32::MAX);
                found.waits.entry(record.sent.since(subject.from).as_secs()).or_default().push(micros);
                if criteria.is_too_slow(&record) {
                    found.stalled.push(record);
                }
            }
        }
        found.waits.values_mut().for_each(|waits| waits.sort_unstable());
        found
    }

    /// The same as [`Bystanders::stalled`], found one by one among the few events that were late.
    pub(super) fn stalled(&self, subject: &Disturbance, least_limit: Duration) -> impl Iterator<Item = Record> {
        let criteria = Criteria::new(self, subject, least_limit);
        let judged = criteria.earliest.max(self.play_began)..subject.to;
        let stalled = self.late.meeting_since(judged.start, subject.from, subject.to).filter(move |&&index| {
            let record = &self.run.record(index);
            judged.contains(&record.sent)
                && self.run.can_time(record)
                && criteria.is_too_slow(record)
                && !criteria.excuses(record)
                && !criteria.excuses_a_predecessor(index)
        });
        stalled.map(|&index| self.run.record(index))
    }
}

/// The terms on which the bystanders of one disturbance are judged.
struct Criteria<'t, 'a> {
    timeline: &'t Timeline<'a>,
    /// What is further away than the longest wait has no bearing.
    earliest: Time,
    latest: Time,
    limit: Duration,
    /// When each blow that has been asked about was dealt by an event that counts. A crowded room's backlog asks very often.
    held: RefCell<HashMap<Blow, Periods<()>>>,
}

impl<'t, 'a> Criteria<'t, 'a> {
    fn new(timeline: &'t Timeline<'a>, subject: &Disturbance, limit: Duration) -> Self {
        let (earliest, latest) = (subject.from.minus(MAX_WAIT), subject.to.plus(MAX_WAIT));
        let criteria = Self { timeline, earliest, latest, limit, held: RefCell::default() };

        // A cluster that was slow before is not slow because of this. What explains the very first may be too early.
        let (from, edge) = (earliest.max(timeline.play_began), earliest.plus(timeline.run.margin).min(subject.from));
        let before =
            timeline.among(&timeline.unexplained, from, subject.from).chain(timeline.among(&timeline.slow, from, edge));
        let is_usual = |record: &Record| {
            let (from, to) = criteria.span(record);
            !builds(&record.event) && timeline.all.meeting(from, to).next().is_none()
        };
        let raise = |limit, record: Record| {
            if 2 * record.wait() > limit && is_usual(&record) { 2 * record.wait() } else { limit }
        };
        Self { limit: before.fold(limit, raise), ..criteria }
    }

    /// When a disturbance must have been under way to bear on an event.
    fn span(&self, record: &Record) -> (Time, Time) {
        let margin = self.timeline.run.margin;
        (record.sent.minus(margin).max(self.earliest), record.ended.plus(margin).min(self.latest))
    }

    fn failed_nodes(&self, record: &Record) -> impl Iterator<Item = &Name> {
        let (from, to) = self.span(record);
        self.timeline.faults.meeting(from, to)
    }

    fn is_too_slow(&self, record: &Record) -> bool {
        let may_have_left = record.node.is_none() && self.failed_nodes(record).next().is_some();
        record.wait() > self.limit + if may_have_left { LEAVING_A_NODE } else { Duration::ZERO }
    }

    /// Whether the event needed what was hit, came through a failed node, or met a slow event that needed what was hit.
    fn excuses(&self, record: &Record) -> bool {
        self.is_needy(record)
            || self.failed_nodes(record).any(|&node| Some(node) == record.node)
            || record.event.parts().flat_map(Blow::to_part).any(|blow| self.is_held(blow, record))
    }

    fn is_needy(&self, record: &Record) -> bool {
        is_hit(&self.timeline.blows, &record.event, self.span(record))
    }

    fn is_held(&self, blow: Blow, record: &Record) -> bool {
        let Timeline { run, holding, .. } = self.timeline;
        let counts = |holder: &Record| {
            (self.earliest..self.latest).contains(&holder.sent)
                && holder.wait() > self.limit / 4
                && self.is_needy(holder)
        };
        let mut held = self.held.borrow_mut();
        let periods = held.entry(blow).or_insert_with(|| {
            let near = holding.meeting_since(blow, self.earliest.minus(run.margin), Time(0), self.latest);
            let holders = near.map(|&index| run.record(index)).filter(counts);
            holders.map(|holder| (holder.sent.minus(run.margin), holder.ended.plus(run.margin), ())).collect()
        });
        periods.meeting(record.sent, record.ended).next().is_some()
    }

    /// Whether its client had an excused event open when it sent this one, or one that had, and so on.
    fn excuses_a_predecessor(&self, index: Index) -> bool {
        let (run, record) = (self.timeline.run, self.timeline.run.record(index));
        let own = &self.timeline.by_client[&record.client];
        let order = |index: Index| (run.header(index).sent, run.header(index).seq, index);
        let earlier = own[..own.partition_point(|&other| order(other) < order(index))].iter().rev();
        let mut waiting_since = record.sent;
        earlier.map(|&other| run.record(other)).take_while(|other| other.sent >= self.earliest).any(|other| {
            let was_open = other.ended >= waiting_since;
            waiting_since = if was_open { other.sent } else { waiting_since };
            was_open && self.excuses(&other)
        })
    }
}

fn select(run: &Run<'_>, among: &[Index], wanted: impl Fn(&Record) -> bool + Sync) -> Vec<Index> {
    among.par_iter().copied().filter(|&index| wanted(&run.record(index))).collect()
}

fn select_by_header(run: &Run<'_>, among: &[Index], wanted: impl Fn(Header) -> bool + Sync) -> Vec<Index> {
    among.par_iter().copied().filter(|&index| wanted(run.header(index))).collect()
}

/// Whether the event needs a context that is hit at some time of the span.
fn is_hit(blows: &PeriodsBy<Blow, ()>, event: &Event, (from, to): (Time, Time)) -> bool {
    Blow::to_event(event).any(|blow| blows.meeting(blow, from, to).next().is_some())
}

/// Whether the event is of a kind that sets the world up.
fn builds(event: &Event) -> bool {
    matches!(event, Event::Spawn { .. } | Event::OpenRoom { .. } | Event::OpenRegion { .. })
}

impl Bystanders {
    pub(super) fn count(&self) -> u64 {
        self.waits.values().map(|waits| waits.len() as u64).sum()
    }

    /// The wait that this many in a hundred stayed within, in the worst second.
    pub(super) fn percentile(&self, percent: usize) -> Duration {
        let each = self.waits.values().map(|waits| waits[(waits.len() * percent).div_ceil(100) - 1]);
        Duration::from_micros(each.max().unwrap_or(0).into())
    }
}

#[cfg(test)]
mod tests;
