//! One check for each promise, and what they share: the history, sorted.

mod conflicts;
mod disturbance;
mod order;
mod outputs;
mod periods;
mod replay;
mod retries;
mod waits;

use std::time::Duration;

use loom_protocol::{ErrorCode, Stamp};
use rayon::prelude::*;

use crate::model::Model;
use crate::{Answer, Check, Ending, Event, History, Record, Report, Time};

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

/// Holds a history against every promise. It sorts the history in place.
pub fn check(history: &mut History, limits: &Limits) -> Report {
    let run = &Run::new(history, limits.clock_margin);
    let (mut checks, others) = rayon::join(
        || {
            let replayed = replay::check(run);
            vec![replayed.replies, replayed.gold, stamps(run), order::check(run, replayed.conflicts)]
        },
        || {
            let mut checks = vec![retries::check(run), outputs::check(run)];
            checks.extend(limits.patience.iter().flat_map(|patience| waits::check(run, patience)));
            checks
        },
    );
    checks.extend(others);
    Report { checks }
}

/// The events that read the final state: send them once all others have ended, and record them like any other.
pub fn closing_reads(history: &mut History) -> Vec<Event> {
    sort_by_stamp(history);
    let mut model = Model::new(history.focus.clone());
    for record in history.records.iter().filter(|record| record.event.writes() && history.follows(&record.event)) {
        if let Some(answer) = record.answer().filter(|answer| !matches!(answer, Answer::Rejected(_))) {
            model.run(&record.event, answer);
        }
    }
    model.closing_reads()
}

/// The place of a record in [`Run::records`].
type Index = u32;

/// A history, ready to be checked.
struct Run<'a> {
    history: &'a History,
    /// The decided events in stamp order, then the others.
    records: &'a [Record],
    /// The first part of `records`.
    decided: &'a [Record],
    /// All records, by client and `seq`.
    by_client: Vec<Index>,
    /// The load machines that clients and subscribers ran on.
    machines: Vec<u16>,
    /// Zero with one machine.
    margin: Duration,
}

impl<'a> Run<'a> {
    fn new(history: &'a mut History, clock_margin: Duration) -> Self {
        sort_by_stamp(history);
        let records = history.records.as_slice();
        let decided = &records[..records.partition_point(|record| record.stamp().is_some())];
        let by_client = sorted_by(records, |record| (record.client, record.seq));
        let mut machines: Vec<u16> = records.iter().map(|record| record.client.machine).collect();
        machines.extend(history.sightings.iter().map(|sighting| sighting.subscriber.machine));
        machines.par_sort_unstable();
        machines.dedup();
        let margin = if machines.len() > 1 { clock_margin } else { Duration::ZERO };
        Self { history, records, decided, by_client, machines, margin }
    }

    fn record(&self, index: Index) -> &'a Record {
        &self.records[index as usize]
    }

    /// The events that may have been applied, though no stamp is known.
    fn open(&self) -> impl Iterator<Item = &'a Record> {
        use ErrorCode::{Expired, Forbidden, Unauthorized};
        let undecided = self.records[self.decided.len()..].iter();
        undecided.filter(|record| {
            matches!(record.ending, Ending::Unknown | Ending::Refused(Expired | Forbidden | Unauthorized))
        })
    }
}

fn sort_by_stamp(history: &mut History) {
    let key = |record: &Record| (record.stamp().is_none(), record.stamp(), record.client, record.seq);
    history.records.par_sort_unstable_by_key(key);
}

/// The keys are copied out first: sorting through the records would miss the cache at every comparison.
fn sorted_by<K: Ord + Send>(records: &[Record], key: impl Fn(&Record) -> K + Sync) -> Vec<Index> {
    let mut keyed: Vec<_> = records.par_iter().enumerate().map(|(at, record)| (key(record), at as Index)).collect();
    keyed.par_sort_unstable();
    keyed.iter().map(|&(_, index)| index).collect()
}

fn stamps(run: &Run<'_>) -> Check {
    let mut check = Check::new("stamps", "no two events have the same stamp");
    check.examined = run.decided.len() as u64;
    for pair in run.decided.windows(2).filter(|pair| pair[0].stamp() == pair[1].stamp()) {
        check.violate(|| format!("these have the same stamp\n  {}\n  {}", pair[0], pair[1]));
    }
    check
}

impl Record {
    fn stamp(&self) -> Option<Stamp> {
        if let Ending::Decided(stamp, _) = self.ending { Some(stamp) } else { None }
    }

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
