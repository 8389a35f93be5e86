//! Generated handlers, to show that an answer never depends on placement.
//!
//! Events carry random programs, which an application interprets. The judge is the same application on one shard, where
//! a call is a plain call. `layouts` plays a series of events on several layouts of shards without faults, and `replay`
//! repeats what a simulated cluster did.

mod application;
mod author;
mod backups;
mod language;
mod layouts;
mod replay;

use std::sync::Arc;

use loom::Name;
use loom_engine::Application;
use loom_protocol::{Encoding, Path, Payload};
use loom_units::Random;
use serde::{Deserialize, Serialize};
use serde_json::json;

use self::author::Author;
pub use self::language::{Method, Op, Target};
pub use self::layouts::{Compared, compare_layouts};
use super::{Exchange, Feed, Request, Workload};
use crate::dice::Dice;
use crate::violation::Violation;

const NAMES: [&str; 3] = ["a", "b", "c"];

/// What clients ask of the interpreter.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum ProgramEvent {
    /// Creates a top node.
    Plant(Name),
    /// Runs a program at a node.
    Run(Path, Vec<Op>),
    /// The same, as a read-only event.
    Read(Path, Vec<Op>),
    /// The root's event with this home, which runs programs at any nodes.
    Relay(Path, Vec<(Path, Method, Vec<Op>)>),
    /// Reads the whole tree.
    Survey,
}

impl ProgramEvent {
    fn request(&self) -> Request {
        let (to, event, args) = match self {
            Self::Plant(name) => (Path::root(), "plant", json!({"name": name})),
            Self::Run(at, ops) => (at.clone(), "run", json!({"ops": ops})),
            Self::Read(at, ops) => (at.clone(), "read", json!({"ops": ops})),
            Self::Relay(home, calls) => (Path::root(), "relay", json!({"home": home, "calls": calls})),
            Self::Survey => (Path::root(), "survey", json!({})),
        };
        let args = Payload::from_value(Encoding::Json, &args).expect("JSON encodes");
        Request { to, event, args, is_malformed: false }
    }
}

fn node_path(names: &[Name]) -> Path {
    names.iter().fold(Path::root(), |owner, name| owner.child("node", name).expect("these are names"))
}

fn interpreter() -> Arc<dyn Application> {
    loom::application::<application::Root>()
}

/// The programs as a cluster's workload. They have no timers or follow-ups, whose stamps no client learns.
pub struct Programs {
    author: Author,
    /// The most calls that a long chain makes in this run, and in how many events there is one.
    longest_chain: u32,
    chain_rarity: u64,
    random: Random,
}

impl Workload for Programs {
    type Event = ProgramEvent;

    fn new(mut random: Random) -> Self {
        let (longest_chain, chain_rarity) = random.pick(&[(10, 20), (10, 20), (60, 50), (400, 200)]);
        Self { author: Author::new(random.fork(), false), longest_chain, chain_rarity, random }
    }

    fn application() -> Arc<dyn Application> {
        replay::recording_interpreter()
    }

    fn request(event: &ProgramEvent) -> Request {
        event.request()
    }

    fn set_up(&mut self) -> Vec<ProgramEvent> {
        replay::forget_runs();
        self.author.set_up()
    }

    fn watched(&mut self) -> Vec<Path> {
        self.author.all_names().map(|name| node_path(&[name])).collect()
    }

    fn draw(&mut self) -> ProgramEvent {
        if self.random.one_in(self.chain_rarity) { self.author.chain(self.longest_chain) } else { self.author.event() }
    }

    fn draw_context(&mut self) -> Path {
        if self.random.one_in(20) { Path::root() } else { self.author.context() }
    }

    fn learn(&mut self, _: &ProgramEvent) {}

    fn closing_reads(&self, _: &[ProgramEvent], _: &[Exchange]) -> Vec<ProgramEvent> {
        vec![ProgramEvent::Survey]
    }

    fn check(
        &self,
        _: &[ProgramEvent],
        exchanges: &[Exchange],
        feeds: &[&Feed],
        complete: bool,
    ) -> Result<(), Violation> {
        replay::check(exchanges, feeds, complete)
    }
}
