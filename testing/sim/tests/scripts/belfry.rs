//! Three builds of a small application, for the scripts about timers, clocks and upgrades.

use std::marker::PhantomData;
use std::sync::Arc;

use loom_engine::Application;
use loom_protocol::{Encoding, Outcome, Path, Payload};
use loom_sim::workloads::{Exchange, Feed, Request, Workload};
use loom_sim::{Shape, Simulation, Violation};
use loom_units::Random;
use serde_json::{Value, json};

use crate::stage::{Script, Verdict, ms};

pub(crate) const NORTH: &str = "/tower:north";
pub(crate) const SOUTH: &str = "/tower:south";
/// The north tower's.
pub(crate) const BELL: &str = "/tower:north/bell:great";
pub(crate) const VANE: &str = "/tower:north/vane:gilt";

pub(crate) mod new {
    use std::time::Duration;

    use loom::prelude::*;

    #[loom::refusal]
    enum Refusal {
        /// The number is odd.
        Odd,
    }

    #[loom::context]
    pub(crate) struct Town {
        towers: Children<Tower>,
    }

    #[loom::context(owner = Town, placement = Apart)]
    struct Tower {
        diary: Value<Vec<String>>,
        bells: Children<Bell>,
        vanes: Children<Vane>,
    }

    #[loom::context(owner = Tower, placement = Apart, version = 2)]
    struct Bell {
        tolls: Counter,
    }

    #[loom::context(owner = Tower)]
    struct Vane {
        turns: Counter,
    }

    #[loom::events]
    impl Town {
        #[event]
        fn build(&self, tower: Name) {
            self.towers.get_or_create(&tower).furnish();
        }
    }

    #[loom::events]
    impl Tower {
        #[event]
        fn arm(&self, cx: &Cx<Self>, method: String, ms: u64) {
            let timer = cx.timer(&method).after(Duration::from_millis(ms));
            match method.as_str() {
                "chime" => timer.chime(),
                "pull" => timer.pull(),
                "tell_time" => timer.tell_time(),
                _ => timer.note(method.clone()),
            }
        }

        #[event]
        fn repeat(&self, cx: &Cx<Self>, ms: u64) {
            cx.timer("repeat").every(Duration::from_millis(ms)).chime();
        }

        #[event]
        fn keep_time(&self, cx: &Cx<Self>, ms: u64) -> u64 {
            cx.timer("beat").every(Duration::from_millis(ms)).beat();
            cx.now_ms()
        }

        #[internal]
        fn beat(&self, cx: &Cx) {
            self.note(format!("{} {}", cx.now_ms(), cx.missed_periods()));
        }

        #[event]
        fn write(&self, cx: &Cx<Self>, to: Address<Self>, numbers: Vec<u64>) {
            for number in numbers {
                cx.send(&to).receive(number);
            }
        }

        #[event(read_only)]
        fn diary(&self) -> Vec<String> {
            self.diary.get()
        }

        #[event]
        fn pull(&self) {
            self.note("pulled".into());
            self.bells.at_once(|bell| bell.toll());
        }

        #[internal]
        fn tell_time(&self, cx: &Cx) {
            self.note("told".into());
            self.bells.at_once(|bell| bell.strike(cx.now_ms()));
        }

        #[internal]
        fn furnish(&self) {
            self.bells.create(&"great".parse().unwrap());
            self.vanes.create(&"gilt".parse().unwrap());
        }

        #[internal]
        fn note(&self, text: String) {
            self.diary.update(|diary| diary.push(text));
        }

        #[internal]
        fn chime(&self) {
            self.note("chimed".into());
        }

        #[internal]
        fn receive(&self, number: u64) -> Result<(), Refusal> {
            self.note(format!("got {number}"));
            if number % 2 == 1 { Err(Refusal::Odd) } else { Ok(()) }
        }

        #[on_rejected(Tower::receive)]
        fn take_back(&self, number: u64) {
            self.note(format!("took back {number}"));
        }
    }

    #[loom::events]
    impl Bell {
        #[upgrade]
        fn upgrade(&self, _from: u32) {}

        #[event]
        fn arm(&self, cx: &Cx<Self>, ms: u64) {
            cx.timer("toll").after(Duration::from_millis(ms)).toll();
        }

        #[event(read_only)]
        fn count(&self) -> i64 {
            self.tolls.get()
        }

        #[internal]
        fn strike(&self, _now_ms: u64) {}

        #[internal]
        fn toll(&self) {
            self.tolls.add(1);
        }
    }

    #[loom::events]
    impl Vane {
        #[event]
        fn arm(&self, cx: &Cx<Self>, ms: u64) {
            cx.timer("turn").after(Duration::from_millis(ms)).turn();
        }

        #[event(read_only)]
        fn count(&self) -> i64 {
            self.turns.get()
        }

        #[internal]
        fn turn(&self) {
            self.turns.add(1);
        }
    }
}

/// It has no vanes, chimes or letters, its notes are numbers, and its bells are of version 1.
pub(crate) mod old {
    use loom::prelude::*;

    #[loom::context]
    pub(crate) struct Town {
        towers: Children<Tower>,
    }

    #[loom::context(owner = Town, placement = Apart)]
    struct Tower {
        diary: Value<Vec<String>>,
        bells: Children<Bell>,
    }

    #[loom::context(owner = Tower, placement = Apart)]
    struct Bell {
        tolls: Counter,
    }

    #[loom::events]
    impl Town {}

    #[loom::events]
    impl Tower {
        #[internal]
        fn note(&self, text: u64) {
            self.diary.update(|diary| diary.push(text.to_string()));
        }
    }

    #[loom::events]
    impl Bell {
        #[internal]
        fn toll(&self) {
            self.tolls.add(100);
        }
    }
}

/// Its towers take letters, and have no method for those that come back.
pub(crate) mod heedless {
    use loom::prelude::*;

    #[loom::refusal]
    enum Refusal {
        /// The number is odd.
        Odd,
    }

    #[loom::context]
    pub(crate) struct Town {
        towers: Children<Tower>,
    }

    #[loom::context(owner = Town, placement = Apart)]
    struct Tower {}

    #[loom::events]
    impl Town {}

    #[loom::events]
    impl Tower {
        #[internal]
        fn receive(&self, number: u64) -> Result<(), Refusal> {
            if number % 2 == 1 { Err(Refusal::Odd) } else { Ok(()) }
        }
    }
}

/// Sends whatever a script says, and leaves the judging to it.
pub(crate) struct Belfry<R = new::Town>(PhantomData<R>);

pub(crate) type Town = Simulation<Belfry>;

impl<R: loom::Root> Workload for Belfry<R> {
    type Event = (&'static str, &'static str, Value);

    fn new(_: Random) -> Self {
        Self(PhantomData)
    }

    fn application() -> Arc<dyn Application> {
        loom::application::<R>()
    }

    fn request((to, event, args): &Self::Event) -> Request {
        let args = Payload::from_value(Encoding::Json, args).unwrap();
        Request { to: to.parse().unwrap(), event, args, is_malformed: false }
    }

    fn set_up(&mut self) -> Vec<Self::Event> {
        ["north", "south"].map(|tower| ("/", "build", json!({"tower": tower}))).into()
    }

    fn watched(&mut self) -> Vec<Path> {
        Vec::new()
    }

    fn draw(&mut self) -> Self::Event {
        (NORTH, "diary", json!({}))
    }

    fn draw_context(&mut self) -> Path {
        Path::root()
    }

    fn learn(&mut self, _: &Self::Event) {}

    fn closing_reads(&self, _: &[Self::Event], _: &[Exchange]) -> Vec<Self::Event> {
        Vec::new()
    }

    fn check(&self, _: &[Self::Event], _: &[Exchange], _: &[&Feed], _: bool) -> Verdict {
        Ok(())
    }
}

/// A town in which each of these contexts is on the node with the number of its place.
pub(crate) fn town(shape: &Shape, contexts: &[&str]) -> Result<Town, Violation> {
    let mut town = Town::found(shape, 1)?;
    town.run_for(ms(1500))?;
    for (node, context) in contexts.iter().enumerate() {
        town.place(&context.parse().unwrap(), node)?;
    }
    Ok(town)
}

/// Sends an event through node 0, since an old build's gateway would not know it.
pub(crate) fn call(town: &mut Town, to: &'static str, event: &'static str, args: Value) -> Result<Outcome, Violation> {
    let client = town.add_client(Some(0));
    let handle = town.submit(client, (to, event, args));
    town.reply(handle)
}

/// The result of an event that must commit.
pub(crate) fn result(town: &mut Town, to: &'static str, event: &'static str, args: Value) -> Result<Value, Violation> {
    match call(town, to, event, args)? {
        Outcome::Ok(_, result) => Ok(result.to_value().unwrap()),
        other => panic!("{event} at {to} got {other:?}"),
    }
}

pub(crate) fn diary(town: &mut Town, tower: &'static str) -> Result<Value, Violation> {
    result(town, tower, "diary", json!({}))
}
