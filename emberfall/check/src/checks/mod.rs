//! One check for each promise, and what they share: the history, sorted.

mod conflicts;
mod disturbance;
mod mirrors;
mod order;
mod outputs;
mod periods;
mod replay;
mod retries;
#[cfg(test)]
mod tests;
mod waits;

use std::ops::Range;
use std::time::Duration;

use loom_protocol::{ErrorCode, Stamp};
use loom_units::HashSet;
use rayon::prelude::*;

use self::conflicts::Conflicts;
use crate::history::{Header, Location};
use crate::model::Model;
use crate::{Answer, Check, Ending, Event, History, Items, Record, Report, Share, Time};

/// What the checks may assume, and how much waiting they bear.
#[derive(Clone, Debug)]
pub struct Limits {
    /// How far two load machines' clocks may differ.
    pub clock_margin: Duration,
    /// `None` skips the promises about waiting.
    pub patience: Option<Patience>,
}

/// The numbers for the promises about waiting, where the protocol does not fix them.
#[derive(Clone, Debug)]
pub struct Patience {
    /// With more nodes than this out at once, nothing is promised until they are back.
    pub tolerates: usize,
    /// A bystander of a fault has waited if it took longer than this, and twice as long as any event just before.
    pub beside_a_fault: Duration,
    /// The same for a bystander of a move.
    pub beside_a_move: Duration,
}

impl Default for Limits {
    fn default() -> Self {
        let ms = Duration::from_millis;
        let patience = Patience { tolerates: 2, beside_a_fault: ms(500), beside_a_move: ms(200) };
        Self { clock_margin: ms(250), patience: Some(patience) }
    }
}

impl Limits {
    /// For runs whose faults go beyond what the promises about waiting allow for.
    pub fn safety_only() -> Self {
        Self { patience: None, ..Self::default() }
    }
}

/// Holds a history against every promise.
pub fn check(history: &mut History, limits: &Limits) -> Report {
    Run::new(history, limits.clock_margin).check(limits)
}

/// Holds one load machine's history against the promises, as far as its share goes. The other machines'
/// [extracts](History::extracts) for it must have been merged in.
pub fn check_share(history: &mut History, limits: &Limits, share: &Share) -> Report {
    Run { share: Some(share), ..Run::new(history, limits.clock_margin) }.check(limits)
}

/// The events that read the final state: send them once all others have ended, and record them like any other.
pub fn closing_reads(history: &mut History) -> Vec<Event> {
    closing_reads_after(&[history], Model::new(history.focus.clone()))
}

/// The same for the rooms of one load machine, from its own history and the others' extracts for it.
pub fn closing_reads_of_share(own: &History, extracts: &History, share: &Share) -> Vec<Event> {
    closing_reads_after(&[own, extracts], Model::new(own.focus.clone()).limited_to(Some(share)))
}

fn closing_reads_after(histories: &[&History], mut model: Model) -> Vec<Event> {
    use Event::{Despawn, OpenRegion, OpenRoom, Spawn, Travel};
    let no_items = Items::default();
    let mut placings = Vec::new();
    for history in histories {
        placings.append(&mut history.records.select(|record| {
            let Ending::Decided(stamp, answer) = record.ending else { return None };
            let event = match (record.event, answer) {
                // If another load machine was first to open it, it is open all the same.
                (event @ OpenRegion { .. }, _) => event,
                (_, Answer::Rejected(_)) => return None,
                (Spawn { room, player, gold, .. }, _) => Spawn { room, player, gold, items: no_items.clone() },
                (event @ (OpenRoom { .. } | Despawn { .. } | Travel { .. }), _) => event,
                _ => return None,
            };
            Some((stamp, event, answer))
        }));
    }
    placings.par_sort_unstable_by_key(|(stamp, ..)| *stamp);
    for (_, event, answer) in placings {
        model.run(&event, answer);
    }
    model.closing_reads()
}

/// A record's place in the order of stamps, where those without a stamp come last.
type Index = u32;

/// A history, ready to be checked. Its records stay packed, and are read when they are needed.
struct Run<'a> {
    history: &'a History,
    /// The rooms that are checked, if they are one load machine's.
    share: Option<&'a Share>,
    /// By [`Index`].
    locations: Vec<Location>,
    /// How many records have a stamp.
    decided: Index,
    /// Those whose stamp is also the next one's.
    twins: Vec<Index>,
    /// The events that may have been applied, though no stamp is known.
    open: Vec<Record>,
    /// All records, by client and `seq`.
    by_client: Vec<Index>,
    /// The load machines that clients and subscribers ran on.
    machines: Vec<u16>,
    /// Zero with one machine.
    margin: Duration,
}

impl<'a> Run<'a> {
    fn new(history: &'a mut History, clock_margin: Duration) -> Self {
        use ErrorCode::{Expired, Forbidden, Unauthorized};
        assert!(history.event_count() < conflicts::JUNCTION as usize, "a history has fewer than 2^31 events");
        history.records.pack();
        // A flag would make the key a third longer. So records without a stamp get the last, and are told apart afterwards.
        let mut keys = history.records.keys(|record, at| (record.stamp().unwrap_or(LAST_STAMP), at));
        keys.par_sort_unstable();
        let last = keys.partition_point(|&(stamp, _)| stamp < LAST_STAMP);
        let is_undecided = |&(_, at): &(Stamp, Location)| history.records.header(at).stamp.is_none();
        keys[last..].sort_by_cached_key(is_undecided);
        let decided = last + keys[last..].partition_point(|key| !is_undecided(key));
        let pairs = keys[..decided].par_windows(2).enumerate();
        let twins = pairs.filter(|(_, pair)| pair[0].0 == pair[1].0).map(|(at, _)| at as Index).collect();
        let locations = keys.par_iter().map(|&(_, at)| at).collect();
        drop(keys);

        let mut run = Self {
            history,
            share: None,
            locations,
            decided: decided as Index,
            twins,
            open: Vec::new(),
            by_client: Vec::new(),
            machines: Vec::new(),
            margin: Duration::ZERO,
        };
        let undecided = run.undecided().into_par_iter().map(|index| run.record(index));
        let open = undecided.filter(|record| {
            matches!(record.ending, Ending::Unknown | Ending::Refused(Expired | Forbidden | Unauthorized))
        });
        run.open = open.collect();
        run.by_client = run.sorted_by(|header| (header.client, header.seq));

        let mut machines: HashSet<u16> = run.history.sightings.iter().map(|seen| seen.subscriber.machine).collect();
        let mut rest = run.by_client.as_slice();
        while let Some(&first) = rest.first() {
            let machine = run.header(first).client.machine;
            machines.insert(machine);
            rest = &rest[rest.partition_point(|&index| run.header(index).client.machine == machine)..];
        }
        run.machines.extend(machines);
        run.machines.sort_unstable();
        if run.machines.len() > 1 {
            run.margin = clock_margin;
        }
        run
    }

    /// One check after the other, since each uses all cores and much memory.
    fn check(&self, limits: &Limits) -> Report {
        let replayed = replay::check(self, Conflicts::new(self));
        let order = order::check(self, replayed.conflicts);
        let outputs = outputs::check(self, limits.patience.as_ref());
        let mut checks = vec![replayed.replies, replayed.gold, stamps(self), order, retries::check(self), outputs];
        checks.extend(mirrors::check(self));
        checks.extend(limits.patience.iter().flat_map(|patience| waits::check(self, patience)));
        Report { checks }
    }

    fn all(&self) -> Range<Index> {
        0..self.locations.len() as Index
    }

    fn undecided(&self) -> Range<Index> {
        self.decided..self.all().end
    }

    fn record(&self, index: Index) -> Record {
        self.history.records.get(self.locations[index as usize])
    }

    fn header(&self, index: Index) -> Header {
        self.history.records.header(self.locations[index as usize])
    }

    /// Whether the model is to run the event.
    fn follows(&self, event: &Event) -> bool {
        self.history.follows(event) && self.share.is_none_or(|share| share.follows(event))
    }

    /// Whether all that may excuse the event's wait is in this history.
    fn can_time(&self, record: &Record) -> bool {
        self.share.is_none_or(|share| share.machine() == record.client.machine && share.encloses(&record.event))
    }

    /// The keys are copied out first: sorting through the records would miss the cache at every comparison.
    fn sorted_by<K: Ord + Send + Sync>(&self, key: impl Fn(Header) -> K + Sync) -> Vec<Index> {
        let mut keyed: Vec<_> = self.all().into_par_iter().map(|index| (key(self.header(index)), index)).collect();
        keyed.par_sort_unstable();
        keyed.par_iter().map(|&(_, index)| index).collect()
    }
}

const LAST_STAMP: Stamp = Stamp { clock: u64::MAX, shard: u64::MAX };

fn stamps(run: &Run<'_>) -> Check {
    let mut check = Check::new("stamps", "no two events have the same stamp");
    check.examined = run.decided.into();
    for &index in &run.twins {
        check.violate(|| format!("these have the same stamp\n  {}\n  {}", run.record(index), run.record(index + 1)));
    }
    check
}

impl Header {
    fn wait(&self) -> Duration {
        self.ended.since(self.sent)
    }
}

impl Record {
    fn answer(&self) -> Option<Answer> {
        if let Ending::Decided(_, answer) = self.ending { Some(answer) } else { None }
    }

    fn wait(&self) -> Duration {
        self.ended.since(self.sent)
    }
}

impl Time {
    const NEVER: Self = Self(u64::MAX);

    fn plus(self, duration: Duration) -> Self {
        Self(self.0.saturating_add(duration.as_nanos() as u64))
    }

    fn minus(self, duration: Duration) -> Self {
        Self(self.0.saturating_sub(duration.as_nanos() as u64))
    }
}
