//! Where in a shard's part of the tree its calls have lately run, and what they cost.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use loom_protocol::Path;

use super::settings::SETTINGS;

/// The calls at one home during a sample.
#[derive(Clone, Debug)]
pub struct Calls {
    /// Where they ran.
    pub home: Path,
    /// About how many there were.
    pub count: f32,
    /// How many of them called other contexts.
    pub reaching: f32,
    /// About how long they took.
    pub seconds: f32,
}

/// How busy one context is.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub struct Heat {
    /// The calls a second that run at the context itself.
    pub own: f32,
    /// Those of them that call other contexts.
    pub reaching: f32,
    /// Those that run at or beneath it, on this shard.
    pub subtree: f32,
    /// The share of the shard's work that the latter take.
    pub share: f32,
    /// Their share of its calls.
    pub share_of_calls: f32,
}

/// The last few samples, kept raw: adding them up the tree is work that only a hot shard or an operator asks for.
#[derive(Debug, Default)]
pub(super) struct HeatLog {
    samples: VecDeque<(Duration, Vec<Calls>)>,
}

impl HeatLog {
    pub(super) fn push(&mut self, elapsed: Duration, calls: Vec<Calls>) {
        if self.samples.len() == SETTINGS.heat_samples {
            self.samples.pop_front();
        }
        self.samples.push_back((elapsed, calls));
    }

    /// The newest sample's calls.
    pub(super) fn latest(&self) -> impl Iterator<Item = &Calls> {
        self.samples.back().into_iter().flat_map(|(_, calls)| calls)
    }

    fn calls(&self) -> impl Iterator<Item = &Calls> {
        self.samples.iter().flat_map(|(_, calls)| calls)
    }

    fn count(&self) -> f32 {
        self.calls().map(|calls| calls.count).sum::<f32>().max(1.0)
    }

    fn seconds_of_work(&self) -> f32 {
        self.calls().map(|calls| calls.seconds).sum::<f32>().max(f32::MIN_POSITIVE)
    }

    /// The seconds that the average call has taken.
    pub(super) fn cost_of_a_call(&self) -> f32 {
        self.seconds_of_work() / self.count()
    }

    /// Forgets the calls whose home has moved away, and returns their share of the work.
    pub(super) fn retain(&mut self, stays: impl Fn(&Path) -> bool) -> f32 {
        let before = self.seconds_of_work();
        self.samples.iter_mut().for_each(|(_, calls)| calls.retain(|calls| stays(&calls.home)));
        1.0 - self.seconds_of_work() / before
    }

    /// Every context with a call at or beneath it. Calls count up to the nearest owner that `is_root`.
    pub(super) fn tree(&self, is_root: impl Fn(&str) -> bool) -> BTreeMap<&str, Heat> {
        let seconds = self.samples.iter().map(|(elapsed, _)| elapsed.as_secs_f32()).sum::<f32>().max(1e-3);
        let (work, count) = (self.seconds_of_work(), self.count());
        let mut tree = loom_units::HashMap::<&str, Heat>::default();
        for calls in self.calls() {
            let rate = calls.count / seconds;
            for (height, path) in calls.home.lineage().enumerate() {
                let heat = tree.entry(path).or_default();
                heat.share += calls.seconds / work;
                heat.share_of_calls += calls.count / count;
                heat.subtree += rate;
                if height == 0 {
                    heat.own += rate;
                    heat.reaching += calls.reaching / seconds;
                }
                if is_root(path) {
                    break;
                }
            }
        }
        tree.into_iter().collect()
    }
}

/// The owner of a path that is known to be well formed.
pub(super) fn owner_of(path: &str) -> Option<&str> {
    (path.len() > 1).then(|| &path[..path.rfind('/').unwrap_or(0).max(1)])
}

/// Whether one of two paths is the other or lies beneath it.
pub(super) fn overlap(a: &str, b: &str) -> bool {
    let (short, long) = if a.len() <= b.len() { (a, b) } else { (b, a) };
    short == "/" || long.strip_prefix(short).is_some_and(|rest| rest.is_empty() || rest.starts_with('/'))
}
