//! Measures where the shard's load is, for the balancer.

use std::sync::Arc;

use loom_protocol::Path;
use loom_units::{HashMap, Moment};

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

/// One call in so many is counted, at random.
const SAMPLING: u64 = 8;
/// Bounds what is kept between two samples.
const MAX_NOTED: usize = 65_536;

pub(crate) struct Heat {
    application: Arc<dyn Application>,
    since: Moment,
    calls: HashMap<Path, u32>,
    created: Vec<Path>,
}

/// The shard's load since the last sample.
#[derive(Clone, Debug)]
pub struct Sample {
    /// Calls a second, by home. A context that stays with its owner is counted with that owner.
    pub busiest: Vec<(Path, f32)>,
}

impl Heat {
    pub(crate) fn new(now: Moment, application: Arc<dyn Application>) -> Self {
        Self { application, since: now, calls: HashMap::default(), created: Vec::new() }
    }

    #[inline]
    pub(crate) fn note_call(&mut self, home: &Path, random: u64) {
        if random.is_multiple_of(SAMPLING) && self.calls.len() < MAX_NOTED {
            match self.calls.get_mut(home) {
                Some(calls) => *calls += 1,
                None => drop(self.calls.insert(home.clone(), 1)),
            }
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

    /// The shard's load since the last call.
    pub(crate) fn sample(&mut self, now: Moment, map: &Map) -> Sample {
        let seconds = (now - std::mem::replace(&mut self.since, now)).as_secs_f32().max(0.001);
        let application = &self.application;
        let mut rates: HashMap<Path, f32> = HashMap::default();
        for (path, calls) in self.calls.drain() {
            let unit = unit_of(path.as_str(), |kind| application.placement(kind));
            let rate = calls as f32 * SAMPLING as f32 / seconds;
            match rates.get_mut(unit) {
                Some(sum) => *sum += rate,
                None => drop(rates.insert(unit.parse().expect("the owner of a path is a path"), rate)),
            }
        }
        Sample { busiest: rates.into_iter().filter(|(path, _)| map.owns(path)).collect() }
    }
}
