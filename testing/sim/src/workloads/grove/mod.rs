//! A made-up application for all that Emberfall never does: a type that owns its own kind, calls nested across many
//! shards, errors that are swallowed, subtrees that change owner, timers and follow-ups.

mod application;
mod checks;
mod model;
mod orchard;

use std::sync::Arc;
use std::time::Duration;

use loom_engine::Application;
use loom_protocol::{Encoding, Path, Payload};
use loom_units::Random;
use serde_json::json;

use self::model::{Branch, child_path};
pub(crate) use self::orchard::DENSE_ORCHARD_BYTES;
pub use self::orchard::Orchard;
use super::{Exchange, Feed, Request, UnaskedRun, Workload};
use crate::dice::Dice;
use crate::violation::Violation;

const NAMES: [&str; 4] = ["a", "b", "c", "d"];
const POSTBOXES: u64 = 2;
/// Branches are deleted more than they are created once there are this many.
const LUSH: usize = 16;

/// One step of a program that a branch runs. Ids are unique to a step.
#[loom::data]
pub enum Step {
    /// Mixes an id into the digest.
    Mix(u64),
    /// Reads the digest.
    Digest,
    /// Adds to the tally without reading it.
    Add(i64),
    /// Reads the tally.
    Tally,
    /// Ends the program with an error.
    Fail,
    /// Ends the whole event, whatever its callers would do with an error.
    Panic,
    /// Sets a field of so many bytes, so that moves, snapshots and parcels take several messages.
    Ballast(usize),
    /// The same, with bytes that don't compress, so that they take as much room in a segment.
    Noise(usize),
    /// Creates a child.
    Create(String),
    /// Deletes a child and all that it owns.
    Delete(String),
    /// Runs steps at a child.
    Call(String, Vec<Step>),
    /// The same, but goes on if they fail.
    Try(String, Vec<Step>),
    /// Tries steps at every child at once.
    Each(Vec<Step>),
    /// Gives the first child to the second.
    Sink(String, String),
    /// Takes the first, a grandchild, from the second.
    Raise(String, String),
    /// Mixes an id, and emits it.
    Emit(u64),
    /// Only emits an id. Such events need not conflict here, so only a script that makes them conflict elsewhere may
    /// expect their outputs in stamp order.
    Announce(u64),
    /// Mixes an id, and sends it to the postbox with this number.
    Send(u64, u64),
    /// Sets a timer that sends an id to the first postbox after so many ms. An odd id's repeats once.
    Arm(u64, u64),
}

/// What a postbox gets.
#[loom::data]
#[derive(Copy, Eq, PartialOrd, Ord)]
enum Letter {
    Sent(u64),
    /// It was passed on, and came back rejected.
    Returned(u64),
    Rang(u64),
}

/// What the grove's clients ask for.
#[derive(Clone, Debug)]
pub enum GroveEvent {
    /// Creates a top branch and a postbox.
    Plant(String, u64),
    /// Runs a program at a branch.
    Run(Path, Vec<Step>),
    /// Reads a whole subtree.
    Survey(Path),
    /// The root's event, which runs at `from`.
    Transplant {
        /// The owner so far.
        from: Path,
        /// The name of the branch that changes owner.
        branch: String,
        /// The new owner.
        to: Path,
    },
    /// Reads a postbox.
    Letters(u64),
    /// Is refused for good: by the gateway if the event is unknown, or else by the shard for its arguments.
    Nonsense(Path, &'static str),
}

/// Starts with the branches `a` and `b`, which each own a `c` and a `d`, which each own an `a`.
pub struct Grove {
    /// The tree as replies have shown it, in the order of their coming.
    guess: Branch,
    last_id: u64,
    /// Whether this run has large states and floods of outputs, which cost time.
    is_heavy: bool,
    random: Random,
}

/// Kept short, for people who read traces.
fn mix(digest: u64, id: u64) -> u64 {
    Random(digest ^ id.rotate_left(32)).next_u64() >> 40
}

fn noise(bytes: usize) -> String {
    let mut random = Random(bytes as u64);
    (0..bytes).map(|_| char::from(random.below(128) as u8)).collect()
}

fn postbox_path(number: u64) -> Path {
    Path::root().child("postbox", &number.to_string()).expect("numbers are names")
}

impl Grove {
    fn any_branch(&mut self) -> Path {
        let mut path = Path::root();
        while (path.is_root() || !self.random.one_in(3))
            && let Some(name) = self.any_child(&path)
        {
            path = child_path(&path, &name);
        }
        path
    }

    fn any_child(&mut self, owner: &Path) -> Option<String> {
        self.random.any(self.guess.find(owner)?.branches.keys().cloned())
    }

    fn any_name(&mut self) -> String {
        self.random.pick(&NAMES).to_owned()
    }

    fn likely_child(&mut self, owner: &Path) -> String {
        self.any_child(owner).filter(|_| !self.random.one_in(20)).unwrap_or_else(|| self.any_name())
    }

    fn program(&mut self, at: &Path, depth: u32) -> Vec<Step> {
        (0..=self.random.below(3)).map(|_| self.step(at, depth)).collect()
    }

    fn step(&mut self, at: &Path, depth: u32) -> Step {
        self.last_id += 1;
        let (id, child) = (self.last_id, self.likely_child(at));
        let beneath = child_path(at, &child);
        let may_descend = depth > 0 && self.any_child(at).is_some();
        let (is_lush, is_shallow) = (self.guess.size() > LUSH, at.segments().count() < 4);
        match self.random.below(100) {
            0..25 if may_descend => Step::Call(child, self.program(&beneath, depth - 1)),
            0..37 if may_descend => Step::Try(child, self.program(&beneath, depth - 1)),
            0..43 if may_descend => Step::Each(self.program(&beneath, depth - 1)),
            0..15 | 43..50 => Step::Mix(id),
            15..25 => Step::Tally,
            25..43 | 50..60 => Step::Digest,
            60..67 => Step::Add(id as i64),
            67 if self.random.one_in(2) => Step::Panic,
            67..72 => Step::Fail,
            72..79 => Step::Emit(id),
            79..83 => Step::Send(id, self.random.below(POSTBOXES)),
            83..86 => Step::Arm(id, self.random.below(800)),
            86..89 if is_shallow => Step::Sink(self.likely_child(at), child),
            86..92 => Step::Raise(self.likely_child(&beneath), child),
            92..98 if is_shallow && !is_lush => Step::Create(self.any_name()),
            92..95 => Step::Create(self.any_name()),
            _ => Step::Delete(child),
        }
    }
}

impl Workload for Grove {
    type Event = GroveEvent;

    fn new(mut random: Random) -> Self {
        // Lower ids are left to scripts.
        Self { guess: Branch::default(), last_id: 1000, is_heavy: random.one_in(6), random }
    }

    fn application() -> Arc<dyn Application> {
        loom::application::<application::Root>()
    }

    fn request(event: &GroveEvent) -> Request {
        let is_malformed = matches!(event, GroveEvent::Nonsense(..));
        let (to, event, args) = match event {
            GroveEvent::Plant(branch, postbox) => {
                (Path::root(), "plant", json!({"branch": branch, "postbox": postbox.to_string()}))
            }
            GroveEvent::Run(at, steps) => (at.clone(), "run", json!({"steps": steps})),
            GroveEvent::Survey(at) => (at.clone(), "survey", json!({})),
            GroveEvent::Transplant { from, branch, to } => {
                (Path::root(), "transplant", json!({"from": from, "branch": branch, "to": to}))
            }
            GroveEvent::Nonsense(at, event) => (at.clone(), *event, json!({"steps": "none"})),
            GroveEvent::Letters(postbox) => (postbox_path(*postbox), "letters", json!({})),
        };
        Request { to, event, args: Payload::from_value(Encoding::Json, &args).expect("JSON encodes"), is_malformed }
    }

    fn set_up(&mut self) -> Vec<GroveEvent> {
        let create = |name: &str| Step::Create(name.to_owned());
        let grow = vec![create("c"), create("d"), Step::Each(vec![create("a")])];
        let plant = |(postbox, name): (u64, &str)| {
            [
                GroveEvent::Plant(name.to_owned(), postbox),
                GroveEvent::Run(child_path(&Path::root(), name), grow.clone()),
            ]
        };
        (0..POSTBOXES).zip(NAMES).flat_map(plant).collect()
    }

    fn watched(&mut self) -> Vec<Path> {
        let paths =
            ["/branch:a", "/branch:b", "/branch:a/branch:c", "/branch:b/branch:d", "/branch:b/branch:c/branch:a"];
        paths.iter().map(|path| path.parse().expect("these are paths")).collect()
    }

    fn draw(&mut self) -> GroveEvent {
        let at = self.any_branch();
        match self.random.below(100) {
            0..3 => GroveEvent::Survey(Path::root()),
            3..10 => GroveEvent::Survey(at),
            10..15 => GroveEvent::Transplant { branch: self.likely_child(&at), from: at, to: self.any_branch() },
            15..17 => GroveEvent::Nonsense(at, self.random.pick(&["run", "prune"])),
            17 if self.is_heavy => GroveEvent::Run(at, vec![Step::Ballast(self.random.pick(&[0, 2000, 150_000]))]),
            18..22 if self.is_heavy => {
                // Enough to fill pages of outputs, which are then trimmed and moved.
                self.last_id += 1;
                GroveEvent::Run(child_path(&Path::root(), "a"), vec![Step::Emit(self.last_id); 60])
            }
            _ => GroveEvent::Run(at.clone(), self.program(&at, 3)),
        }
    }

    fn draw_context(&mut self) -> Path {
        match self.random.below(20) {
            0 => Path::root(),
            1..4 => postbox_path(self.random.below(POSTBOXES)),
            _ => self.any_branch(),
        }
    }

    fn learn(&mut self, event: &GroveEvent) {
        // Replies come out of order, so the guess may refuse what the cluster did.
        let _ = self.guess.apply(event, &mut Vec::new());
    }

    fn timers_set(event: &GroveEvent) -> Vec<(u64, Duration)> {
        let GroveEvent::Run(_, steps) = event else { return Vec::new() };
        let (mut timers, mut steps) = (Vec::new(), Vec::from_iter(steps));
        while let Some(step) = steps.pop() {
            match step {
                Step::Arm(id, wait_ms) => timers.push((*id, Duration::from_millis(*wait_ms))),
                Step::Call(_, inner) | Step::Try(_, inner) | Step::Each(inner) => steps.extend(inner),
                _ => {}
            }
        }
        timers
    }

    fn timer_fired(run: &UnaskedRun) -> Option<u64> {
        if run.method != "ring" {
            return None;
        }
        run.args.to_value::<serde_json::Value>().ok()?["id"].as_u64()
    }

    fn closing_reads(&self, _: &[GroveEvent], _: &[Exchange]) -> Vec<GroveEvent> {
        (0..POSTBOXES).map(GroveEvent::Letters).chain([GroveEvent::Survey(Path::root())]).collect()
    }

    fn check(
        &self,
        events: &[GroveEvent],
        exchanges: &[Exchange],
        feeds: &[&Feed],
        complete: bool,
    ) -> Result<(), Violation> {
        checks::check(events, exchanges, feeds, complete)
    }
}
