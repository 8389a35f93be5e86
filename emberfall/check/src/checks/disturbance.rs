//! Faults and moves as the same thing: for a while, some contexts may keep their events waiting. This module tells
//! those events from bystanders, which may not wait.

use std::collections::BTreeMap;
use std::time::Duration;

use loom_units::{HashMap, HashSet};
use rayon::prelude::*;

use super::{Index, Run, sorted_by};
use crate::history::LONGEST_WAIT;
use crate::parts::{Marks, Part};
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
    /// All of those, and their owners.
    reach: HashSet<Part>,
}

impl Disturbance {
    pub(super) fn of_fault(fault: &Fault, moves: &[Move]) -> Self {
        let to = fault.until.unwrap_or(fault.from).plus(LONGEST_WAIT);
        let contexts = fault.hosted.iter().flatten().map(Part::at).collect();
        // What was moving just then may have reached the node after its contexts were listed.
        let moving = moves
            .iter()
            .filter(|moved| moved.began <= fault.from.plus(LISTING) && fault.from <= moved.ended.plus(LISTING));
        let subtrees =
            moving.map(|moved| Part::at(&moved.context)).chain(fault.hosted.is_none().then_some(Part::World)).collect();
        Self::new(fault.from, to, Some(fault.node), contexts, subtrees)
    }

    pub(super) fn of_move(moved: &Move) -> Self {
        Self::of_subtree(Part::at(&moved.context), moved.began, moved.ended)
    }

    pub(super) fn of_subtree(part: Part, from: Time, to: Time) -> Self {
        Self::new(from, to, None, HashSet::default(), [part].into_iter().collect())
    }

    fn new(from: Time, to: Time, node: Option<Name>, contexts: HashSet<Part>, subtrees: HashSet<Part>) -> Self {
        let reach = contexts.iter().chain(&subtrees).flat_map(|part| part.lineage()).collect();
        Self { from, to, node, contexts, subtrees, reach }
    }

    pub(super) fn meets(&self, from: Time, to: Time) -> bool {
        self.from <= to && from <= self.to
    }

    /// Whether the event needs a context that is hit.
    fn hits(&self, event: &Event) -> bool {
        let covered = |part: Part| part.lineage().any(|outer| self.subtrees.contains(&outer));
        event.parts().any(|part| self.reach.contains(&part) || covered(part))
            || event.passes().any(|context| self.contexts.contains(&context) || covered(context))
    }
}

/// A run's events by time, and all that disturbed them.
pub(super) struct Timeline<'a> {
    run: &'a Run<'a>,
    by_time: Vec<Index>,
    /// The few of those that waited long enough to bear on any limit. Hundreds of moves can't each look at all events.
    slow: Vec<Index>,
    /// Those of the slow that needed a context while it was hit.
    slow_and_hit: Vec<Index>,
    /// The world is built in bulk, so until then events wait for each other and say nothing about disturbances.
    play_began: Time,
    pub(super) disturbances: Vec<Disturbance>,
}

/// How the bystanders of one disturbance fared.
pub(super) struct Bystanders<'a> {
    /// How long each took, by the second of the disturbance in which it was sent.
    waits: BTreeMap<u64, Vec<Duration>>,
    pub(super) limit: Duration,
    /// Those that took longer than the limit, first sent first.
    pub(super) stalled: Vec<&'a Record>,
}

impl<'a> Timeline<'a> {
    /// No wait will be judged by a limit below `least_limit`.
    pub(super) fn new(run: &'a Run<'a>, disturbances: Vec<Disturbance>, least_limit: Duration) -> Self {
        let by_time = if disturbances.is_empty() {
            Vec::new()
        } else {
            sorted_by(run.records, |record| (record.sent, record.seq))
        };
        let first_of_play = by_time.iter().map(|&index| run.record(index)).find(|record| !builds(&record.event));
        let slow: Vec<Index> =
            by_time.iter().copied().filter(|&index| run.record(index).wait() > least_limit / 4).collect();
        let is_hit = |record: &Record| {
            let (from, to) = (record.sent.minus(run.margin), record.ended.plus(run.margin));
            disturbances.iter().any(|other| other.meets(from, to) && other.hits(&record.event))
        };
        let slow_and_hit = slow.par_iter().copied().filter(|&index| is_hit(run.record(index))).collect();
        Self {
            run,
            by_time,
            slow,
            slow_and_hit,
            play_began: first_of_play.map_or(Time::NEVER, |record| record.sent),
            disturbances,
        }
    }

    pub(super) fn sent_between(&self, from: Time, to: Time) -> impl Iterator<Item = &'a Record> {
        self.among(&self.by_time, from, to)
    }

    fn among(&self, by_time: &[Index], from: Time, to: Time) -> impl Iterator<Item = &'a Record> {
        let place = |time| by_time.partition_point(|&index| self.run.record(index).sent < time);
        by_time[place(from)..place(to.max(from))].iter().map(|&index| self.run.record(index))
    }

    /// Judges the events that were under way during `subject`, but that neither it nor any other disturbance excuses.
    pub(super) fn bystanders(&self, subject: &Disturbance, least_limit: Duration) -> Bystanders<'a> {
        self.judge(subject, least_limit, |_| true)
    }

    /// The same as [`Bystanders::stalled`], found by looking only at the clients that had a long wait.
    pub(super) fn stalled(&self, subject: &Disturbance, least_limit: Duration) -> Vec<&'a Record> {
        let slow = self.among(&self.slow, subject.from.minus(LONGEST_WAIT), subject.to);
        let late = slow.filter(|record| record.wait() > least_limit && record.ended >= subject.from);
        let clients: HashSet<Client> = late.map(|record| record.client).collect();
        if clients.is_empty() {
            return Vec::new();
        }
        self.judge(subject, least_limit, |client| clients.contains(client)).stalled
    }

    fn judge(
        &self,
        subject: &Disturbance,
        least_limit: Duration,
        is_judged: impl Fn(&Client) -> bool,
    ) -> Bystanders<'a> {
        let (margin, earliest) = (self.run.margin, subject.from.minus(LONGEST_WAIT));
        let latest = subject.to.plus(LONGEST_WAIT);
        let nearby: Vec<_> = self.disturbances.iter().filter(|other| other.meets(earliest, latest)).collect();
        let during = |record: &Record| {
            let (from, to) = (record.sent.minus(margin), record.ended.plus(margin));
            nearby.iter().filter(move |other| other.meets(from, to))
        };

        // A cluster that was slow before is not slow because of this.
        let usual = self.among(&self.slow, earliest.max(self.play_began), subject.from).filter(|record| {
            record.wait() > least_limit / 2 && !builds(&record.event) && during(record).next().is_none()
        });
        let limit = least_limit.max(2 * usual.map(Record::wait).max().unwrap_or_default());

        let faulty = |record: &Record| during(record).any(|other| other.node.is_some());
        let needy = |record: &Record| during(record).any(|other| other.hits(&record.event));
        let mut held = Marks::default();
        for record in
            self.among(&self.slow_and_hit, earliest, latest).filter(|record| record.wait() > limit / 4 && needy(record))
        {
            record
                .event
                .parts()
                .for_each(|part| held.mark(part, record.sent.minus(margin)..=record.ended.plus(margin)));
        }

        let mut found = Bystanders { waits: BTreeMap::new(), limit, stalled: Vec::new() };
        let mut excused_until: HashMap<Client, Time> = HashMap::default();
        for record in self.sent_between(earliest, subject.to).filter(|record| is_judged(&record.client)) {
            let excused = needy(record)
                || during(record).any(|other| other.node.is_some() && other.node == record.node)
                || held.touch(&record.event, record.sent..=record.ended)
                || excused_until.get(&record.client).is_some_and(|&until| record.sent <= until);
            if excused {
                let until = excused_until.entry(record.client).or_default();
                *until = record.ended.max(*until);
            } else if record.ended >= subject.from && record.sent >= self.play_began {
                found.waits.entry(record.sent.since(subject.from).as_secs()).or_default().push(record.wait());
                let allowance = if record.node.is_none() && faulty(record) { LEAVING_A_NODE } else { Duration::ZERO };
                if record.wait() > limit + allowance {
                    found.stalled.push(record);
                }
            }
        }
        found.waits.values_mut().for_each(|waits| waits.sort_unstable());
        found
    }
}

/// Whether the event is of a kind that sets the world up.
fn builds(event: &Event) -> bool {
    matches!(event, Event::Spawn { .. } | Event::OpenRoom { .. } | Event::OpenRegion { .. })
}

impl Bystanders<'_> {
    pub(super) fn count(&self) -> u64 {
        self.waits.values().map(|waits| waits.len() as u64).sum()
    }

    /// The wait that this many in a hundred stayed within, in the worst second.
    pub(super) fn percentile(&self, percent: usize) -> Duration {
        self.waits.values().map(|waits| waits[(waits.len() * percent).div_ceil(100) - 1]).max().unwrap_or_default()
    }
}
