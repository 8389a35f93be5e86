//! Plays one series of events on several layouts of shards, and compares all that a client could see. At the end
//! each world is backed up and restored, and what its timers then do is compared too.

use std::panic::{AssertUnwindSafe, catch_unwind};
use std::time::Duration;

use loom_engine::{Layout, Standalone};
use loom_protocol::{Caller, Outcome, Path, Role};
use loom_units::Random;
use serde_json::Value;

use super::author::Author;
use super::{NAMES, ProgramEvent, backups, interpreter};
use crate::cluster::EPOCH_MS;
use crate::dice::Dice;
use crate::violation::Violation;

const EVENTS: usize = 30;
/// One seed in so many has events that come near the limits, which take long.
const EXCESS_RARITY: u64 = 50;
/// The time between two events, and after the last. Timers fire in it.
const PAUSE: Duration = Duration::from_millis(100);
const SETTLING: Duration = Duration::from_secs(6);
/// Outputs are compared down to this depth.
const OUTPUTS_DEPTH: usize = 3;
/// How many smaller series are tried, to explain a difference.
const MAX_SHRINKS: usize = 3000;

/// What the layouts agreed on.
#[derive(Clone, Copy, Debug, Default)]
pub struct Compared {
    /// Events that committed.
    pub commits: u64,
    /// Events that were rejected.
    pub rejections: u64,
    /// Outputs.
    pub outputs: u64,
}

impl std::ops::AddAssign for Compared {
    fn add_assign(&mut self, other: Self) {
        self.commits += other.commits;
        self.rejections += other.rejections;
        self.outputs += other.outputs;
    }
}

/// What a client saw, without the stamps, which name shards.
#[derive(Default)]
struct Transcript {
    lines: Vec<String>,
    counts: Compared,
}

/// Draws a series of events, and compares one shard, a shard for each context, and two layouts in between.
pub fn compare_layouts(seed: u64) -> Result<Compared, Violation> {
    let mut random = Random(loom_units::stable_hash(&seed.to_le_bytes()));
    let mut author = Author::new(random.fork(), true);
    let mut events = author.set_up();
    let has_excess = random.one_in(EXCESS_RARITY);
    for number in 0..EVENTS {
        events.push(match number {
            10 if has_excess => author.excess(),
            20 => author.chain(40),
            _ => author.event(),
        });
    }
    let layouts = [Layout::Apart, Layout::Scattered { shards: 2, seed }, Layout::Scattered { shards: 4, seed }];
    compare(&events, &layouts).map_err(|(layout, difference)| {
        let (events, difference) = if has_excess { (events, difference) } else { shrink(events, layout, difference) };
        let events: String = events.iter().map(|event| format!("\n  {}", serde_json::json!(event))).collect();
        Violation::new("placement", format!("{difference}\n  for these events:{events}"))
    })
}

fn compare(events: &[ProgramEvent], layouts: &[Layout]) -> Result<Compared, (Layout, String)> {
    let together = play(events, Layout::Together).map_err(|panic| (Layout::Together, panic))?;
    for &layout in layouts {
        let other = play(events, layout).map_err(|panic| (layout, panic))?;
        if let Some((expected, found)) = together.lines.iter().zip(&other.lines).find(|(one, other)| one != other) {
            return Err((layout, format!("together, {expected}\n  but in {layout:?}, {found}")));
        }
    }
    Ok(together.counts)
}

/// The error is the message of a panic.
fn play(events: &[ProgramEvent], layout: Layout) -> Result<Transcript, String> {
    let (mut world, mut transcript) = (Standalone::with_layout(interpreter(), EPOCH_MS, layout), Transcript::default());
    let result = catch_unwind(AssertUnwindSafe(|| {
        for event in events {
            transcript.call(&mut world, "author", event);
            world.advance(PAUSE);
        }
        world.advance(SETTLING);
        transcript.call(&mut world, "author", &ProgramEvent::Survey);
        transcript.read_outputs(&mut world, &Path::root(), OUTPUTS_DEPTH);

        let unix_ms = EPOCH_MS + (PAUSE * events.len() as u32 + SETTLING).as_millis() as u64;
        let mut restored = Standalone::with_layout(interpreter(), unix_ms, layout);
        backups::copy(&mut world, &mut restored);
        // A restore takes more events the more shards there are.
        restored.set_facts(0, unix_ms);
        restored.advance(SETTLING);
        // The author's retry records have been restored, and a new world counts its calls from one.
        transcript.call(&mut restored, "reader", &ProgramEvent::Survey);
    }));
    match result {
        Ok(()) => Ok(transcript),
        Err(panic) => {
            let text = panic.downcast_ref::<String>().map(String::as_str).or(panic.downcast_ref().copied());
            Err(format!("in {layout:?}, event {} panicked: {}", transcript.lines.len(), text.unwrap_or("?")))
        }
    }
}

impl Transcript {
    fn call(&mut self, world: &mut Standalone, subject: &str, event: &ProgramEvent) {
        let (caller, request) = (Caller::new(subject, Role::Server), event.request());
        let answer = match world.call(&caller, &request.to, request.event, request.args) {
            Outcome::Ok(_, result) => {
                self.counts.commits += 1;
                result.to_json().unwrap_or_default().to_string()
            }
            Outcome::Rejected(_, rejection) => {
                self.counts.rejections += 1;
                format!("{rejection:?}")
            }
            Outcome::Error(error) => panic!("it was refused: {error}"),
        };
        self.lines.push(format!("event {} gives {answer}", self.lines.len()));
    }

    fn read_outputs(&mut self, world: &mut Standalone, owner: &Path, depth: usize) {
        for name in NAMES {
            let context = owner.child("node", name).expect("these are names");
            let outputs = world.outputs(&context, 1);
            let values: Vec<_> = outputs.iter().map(|output| output.data.to_value().unwrap_or(u64::MAX)).collect();
            self.counts.outputs += values.len() as u64;
            self.lines.push(format!("{context} has emitted {values:?}"));
            if depth > 1 {
                self.read_outputs(world, &context, depth - 1);
            }
        }
    }
}

/// Leaves out one event, instruction or name after another, as long as some difference remains.
fn shrink(mut events: Vec<ProgramEvent>, layout: Layout, mut difference: String) -> (Vec<ProgramEvent>, String) {
    let (mut position, mut has_shrunk) = (0, false);
    for _ in 0..MAX_SHRINKS {
        let mut smaller = serde_json::json!(events);
        if !remove_element(&mut smaller, &mut position.clone()) {
            if !std::mem::take(&mut has_shrunk) {
                break;
            }
            position = 0;
            continue;
        }
        match serde_json::from_value::<Vec<ProgramEvent>>(smaller)
            .map(|smaller| (compare(&smaller, &[layout]), smaller))
        {
            Ok((Err((_, remaining)), smaller)) => {
                events = smaller;
                difference = remaining;
                has_shrunk = true;
            }
            _ => position += 1,
        }
    }
    (events, difference)
}

/// Removes the element of any array within `value` that comes after `skip` others, the last and outermost first.
fn remove_element(value: &mut Value, skip: &mut usize) -> bool {
    match value {
        Value::Array(elements) if *skip < elements.len() => {
            elements.remove(elements.len() - 1 - *skip);
            true
        }
        Value::Array(elements) => {
            *skip -= elements.len();
            elements.iter_mut().any(|element| remove_element(element, skip))
        }
        Value::Object(members) => members.values_mut().any(|member| remove_element(member, skip)),
        _ => false,
    }
}
