//! Where in a shard's part of the tree its calls have lately run.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use loom_protocol::Path;

/// How many samples are remembered. At four a second, a festival shows at once and noise mostly cancels.
const SAMPLES_KEPT: usize = 12;

/// The calls a second of one context.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub struct Heat {
    /// Those that run at the context itself.
    pub own: f32,
    /// Those that run at or beneath it, on this shard.
    pub subtree: f32,
}

/// The last few samples, kept raw: adding them up the tree is work that only a hot shard or an operator asks for.
#[derive(Debug, Default)]
pub(super) struct HeatLog {
    samples: VecDeque<(Duration, Vec<(Path, f32)>)>,
}

impl HeatLog {
    pub(super) fn push(&mut self, elapsed: Duration, calls: Vec<(Path, f32)>) {
        if self.samples.len() == SAMPLES_KEPT {
            self.samples.pop_front();
        }
        self.samples.push_back((elapsed, calls));
    }

    /// The homes of the newest sample's calls.
    pub(super) fn latest(&self) -> impl Iterator<Item = &(Path, f32)> {
        self.samples.back().into_iter().flat_map(|(_, calls)| calls)
    }

    /// Forgets the calls whose home has moved away, and returns their share of all.
    pub(super) fn retain(&mut self, stays: impl Fn(&Path) -> bool) -> f32 {
        let (mut gone, mut all) = (0.0, 0.0);
        for (_, calls) in &mut self.samples {
            all += calls.iter().map(|(_, calls)| calls).sum::<f32>();
            gone += calls.extract_if(.., |(home, _)| !stays(home)).map(|(_, calls)| calls).sum::<f32>();
        }
        gone / all.max(1.0)
    }

    /// Every context with a call at or beneath it. Calls count up to the nearest owner that `is_root`.
    pub(super) fn tree(&self, is_root: impl Fn(&str) -> bool) -> BTreeMap<&str, Heat> {
        let seconds = self.samples.iter().map(|(elapsed, _)| elapsed.as_secs_f32()).sum::<f32>().max(1e-3);
        let mut tree = loom_units::HashMap::<&str, Heat>::default();
        for (home, calls) in self.samples.iter().flat_map(|(_, calls)| calls) {
            let rate = calls / seconds;
            for (height, path) in home.lineage().enumerate() {
                let heat = tree.entry(path).or_default();
                heat.subtree += rate;
                heat.own += if height == 0 { rate } else { 0.0 };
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
