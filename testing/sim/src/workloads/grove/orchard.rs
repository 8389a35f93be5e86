//! The grove with one more branch, whose many leaves each have a page that does not compress, and emit all the time.

use std::sync::Arc;
use std::time::Duration;

use loom_engine::Application;
use loom_protocol::Path;
use loom_units::Random;

use super::model::child_path;
use super::{Grove, GroveEvent, Step};
use crate::dice::Dice;
use crate::violation::Violation;
use crate::workloads::{Exchange, Feed, Request, UnaskedRun, Workload};

const NAME: &str = "orchard";
const LEAF_BYTES: usize = 3000;
const DENSE_LEAVES: usize = 160;
const WATCHED_LEAVES: usize = 16;
/// About what the leaves of a dense orchard take.
pub(crate) const DENSE_ORCHARD_BYTES: u64 = (DENSE_LEAVES * LEAF_BYTES) as u64;

/// A dense one has many leaves, and stays the same size. The other has few, and some very large or slow events.
/// One that `REWRITES` also replaces its leaves' noise, so that even its deltas are large.
pub struct Orchard<const IS_DENSE: bool, const REWRITES: bool = false> {
    /// It knows nothing of the orchard, and so leaves it alone.
    grove: Grove,
    /// How many more large or slow events there may be.
    giants: u32,
}

fn trunk() -> Path {
    child_path(&Path::root(), NAME)
}

fn leaf_path(leaf: usize) -> Path {
    child_path(&trunk(), &leaf.to_string())
}

impl<const IS_DENSE: bool, const REWRITES: bool> Orchard<IS_DENSE, REWRITES> {
    const LEAVES: usize = if IS_DENSE { DENSE_LEAVES } else { WATCHED_LEAVES };

    fn at_some_leaves(&mut self, among: usize, step: Step) -> GroveEvent {
        let random = &mut self.grove.random;
        let (first, count) = (random.index(among), among.min(random.pick(&[1, 10, 10, 40, DENSE_LEAVES])));
        let call = |leaf: usize| Step::Call((leaf % among).to_string(), vec![step.clone()]);
        GroveEvent::Run(trunk(), (first..first + count).map(call).collect())
    }
}

impl<const IS_DENSE: bool, const REWRITES: bool> Workload for Orchard<IS_DENSE, REWRITES> {
    type Event = GroveEvent;

    fn new(random: Random) -> Self {
        Self { grove: Grove { is_heavy: false, ..Grove::new(random) }, giants: if IS_DENSE { 0 } else { 3 } }
    }

    fn application() -> Arc<dyn Application> {
        Grove::application()
    }

    fn request(event: &GroveEvent) -> Request {
        Grove::request(event)
    }

    fn set_up(&mut self) -> Vec<GroveEvent> {
        // Noise of one length is always the same, so neighbours differ in length.
        let grow = |leaf: usize| {
            let noise = vec![Step::Noise(LEAF_BYTES + leaf % 32)];
            GroveEvent::Run(trunk(), vec![Step::Create(leaf.to_string()), Step::Call(leaf.to_string(), noise)])
        };
        let orchard = [GroveEvent::Plant(NAME.into(), 0)].into_iter().chain((0..Self::LEAVES).map(grow));
        self.grove.set_up().into_iter().chain(orchard).collect()
    }

    fn watched(&mut self) -> Vec<Path> {
        self.grove.watched().into_iter().chain((0..WATCHED_LEAVES).map(leaf_path)).collect()
    }

    fn draw(&mut self) -> GroveEvent {
        self.grove.last_id += 1;
        let (id, leaf) = (self.grove.last_id, leaf_path(self.grove.random.index(Self::LEAVES)));
        match self.grove.random.below(100) {
            0..2 if self.giants > 0 => {
                self.giants -= 1;
                let large = GroveEvent::Run(leaf, vec![Step::Noise(200_000 + self.giants as usize)]);
                self.grove.random.pick(&[large, GroveEvent::Plant(NAME.into(), 0)])
            }
            0..30 => self.grove.draw(),
            30..70 if REWRITES => GroveEvent::Run(leaf, vec![Step::Noise(LEAF_BYTES + id as usize % 32)]),
            30..80 if IS_DENSE => self.at_some_leaves(Self::LEAVES, Step::Add(1)),
            _ => self.at_some_leaves(WATCHED_LEAVES, Step::Emit(id)),
        }
    }

    fn draw_context(&mut self) -> Path {
        match self.grove.random.below(10) {
            0 => trunk(),
            1 => leaf_path(self.grove.random.index(2)),
            _ => self.grove.draw_context(),
        }
    }

    fn learn(&mut self, event: &GroveEvent) {
        if !matches!(event, GroveEvent::Plant(name, _) if name == NAME) {
            self.grove.learn(event);
        }
    }

    fn timers_set(event: &GroveEvent) -> Vec<(u64, Duration)> {
        Grove::timers_set(event)
    }

    fn timer_fired(run: &UnaskedRun) -> Option<u64> {
        Grove::timer_fired(run)
    }

    fn closing_reads(&self, events: &[GroveEvent], exchanges: &[Exchange]) -> Vec<GroveEvent> {
        self.grove.closing_reads(events, exchanges)
    }

    fn check(
        &self,
        events: &[GroveEvent],
        exchanges: &[Exchange],
        feeds: &[&Feed],
        complete: bool,
    ) -> Result<(), Violation> {
        self.grove.check(events, exchanges, feeds, complete)
    }
}
