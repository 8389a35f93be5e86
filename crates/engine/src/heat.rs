//! Measures where the shard's load is, for the balancer.

use std::sync::Arc;
use std::time::Duration;

use compact_str::CompactString;
use loom_protocol::Path;
use loom_units::HashMap;

use crate::run::{Application, Placement};
use crate::state::Map;

/// The *unit* of a home: the smallest context that moves with it, such as a player's room.
#[inline]
pub fn unit_of(home: &str, placement: impl Fn(&str) -> Placement) -> &str {
    let mut unit = home;
    while let Some(start) = unit.bytes().rposition(|byte| byte == b'/')
        && let Some(end) = unit[start..].bytes().position(|byte| byte == b':')
        && placement(&unit[start + 1..start + end]) == Placement::WithOwner
    {
        unit = &unit[..start.max(1)];
    }
    unit
}

/// About so many calls are timed between two samples, whatever the load. They are drawn at random.
const TIMED_CALLS: usize = 768;
/// Bounds the new contexts, and the names of events, that are remembered.
const MAX_NOTED: usize = 65_536;
const MAX_EVENTS: usize = 1024;
/// A call counts as at most so many times the usual cost of its event. A longer one has most likely lost the core, and it
/// stands for many that have not.
const OUTLIER: f32 = 16.0;
/// Each timed call takes that usual cost a step of this factor towards its own, so that it settles at the median.
const MEDIAN_STEP: f32 = 1.1;

pub(crate) struct Heat {
    application: Arc<dyn Application>,
    /// One call in so many is timed. It is a power of two.
    sampling: u64,
    timed: Vec<Calls>,
    /// In seconds, by the event's name.
    usual_costs: HashMap<CompactString, f32>,
    created: Vec<Path>,
}

/// The calls at one home since the last sample. A context that stays with its owner is counted with that owner.
#[derive(Clone, Debug)]
pub struct Calls {
    /// Where they ran.
    pub home: Path,
    /// About how many there were.
    pub count: f32,
    /// How many of them called other contexts.
    pub reaching: f32,
    /// About how long their first runs took.
    pub seconds: f32,
}

impl Heat {
    pub(crate) fn new(application: Arc<dyn Application>) -> Self {
        Self { application, sampling: 1, timed: Vec::new(), usual_costs: HashMap::default(), created: Vec::new() }
    }

    /// Whether to time the call that has drawn this number.
    #[inline]
    pub(crate) fn picks(&self, random: u64) -> bool {
        random & (self.sampling - 1) == 0
    }

    /// A call that was picked has taken so long. It `reaches` out if it has called other contexts.
    pub(crate) fn note_call(&mut self, home: Path, event: CompactString, took: Duration, reaches: bool) {
        if self.usual_costs.len() == MAX_EVENTS {
            self.usual_costs.clear();
        }
        let (count, took) = (self.sampling as f32, took.max(Duration::from_nanos(1)).as_secs_f32());
        let usual = self.usual_costs.entry(event).or_insert(took);
        *usual = took.clamp(*usual / MEDIAN_STEP, *usual * MEDIAN_STEP);
        let reaching = if reaches { count } else { 0.0 };
        self.timed.push(Calls { home, count, reaching, seconds: count * took.min(*usual * OUTLIER) });
        if self.timed.len().is_multiple_of(TIMED_CALLS) {
            self.sampling *= 2;
        }
    }

    /// A call that was picked will run later, and counts as a usual one.
    pub(crate) fn note_untimed_call(&mut self, home: Path, event: CompactString) {
        if let Some(&usual) = self.usual_costs.get(&event) {
            self.note_call(home, event, Duration::from_secs_f32(usual), true);
        }
    }

    pub(crate) fn note_creations(&mut self, created: impl Iterator<Item = Path>) {
        for path in created {
            let placement = path.last().map_or(Placement::Free, |(kind, _)| self.application.placement(kind));
            if matches!(placement, Placement::Apart | Placement::Pinned(_)) && self.created.len() < MAX_NOTED {
                self.created.push(path);
            }
        }
    }

    /// The contexts created since the last call that their author wants somewhere in particular.
    pub(crate) fn take_created(&mut self) -> Vec<Path> {
        std::mem::take(&mut self.created)
    }

    /// The shard's calls since the last sample.
    pub(crate) fn sample(&mut self, map: &Map) -> Vec<Calls> {
        let count: f32 = self.timed.iter().map(|calls| calls.count).sum();
        self.sampling = (count as u64).div_ceil(TIMED_CALLS as u64).next_power_of_two();
        let mut by_unit: HashMap<&str, (f32, f32, f32)> = HashMap::default();
        for calls in &self.timed {
            let sums =
                by_unit.entry(unit_of(calls.home.as_str(), |kind| self.application.placement(kind))).or_default();
            *sums = (sums.0 + calls.count, sums.1 + calls.reaching, sums.2 + calls.seconds);
        }
        let sample = by_unit.into_iter().map(|(unit, (count, reaching, seconds))| Calls {
            home: unit.parse().expect("the owner of a path is a path"),
            count,
            reaching,
            seconds,
        });
        let sample = sample.filter(|calls| map.owns(&calls.home)).collect();
        self.timed.clear();
        sample
    }
}
