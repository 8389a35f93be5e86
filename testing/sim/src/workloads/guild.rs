//! Heroes that an old build creates and a new build uses, so that writes, reads and snapshot reads keep meeting state that
//! must be upgraded. Each upgrade gives one copper, so a replay shows any that was lost or run twice.

use std::collections::BTreeMap;
use std::sync::Arc;

use loom_engine::{Application, Failure, Placement, Scope, Undelivered};
use loom_protocol::{CallError, Caller, Encoding, Outcome, Path, Payload};
use loom_test_apps::guild::{first, upgraded};
use loom_units::Random;
use serde_json::json;

use super::{Exchange, Feed, Request, Workload};
use crate::violation::{Violation, demand};

const HEROES: u64 = 6;

/// Six heroes, who come and go.
pub struct Guild(Random);

/// An event of the guild. The number is a hero's.
#[derive(Clone, Copy, Debug)]
pub enum GuildEvent {
    /// Creates a hero with the old build's state.
    Enlist(u64),
    /// Deletes a hero.
    Dismiss(u64),
    /// Gives a hero one silver.
    Earn(u64),
    /// Reads a hero's copper.
    Worth(u64),
    /// Reads every hero's.
    TotalWorth,
}

/// Runs `enlist` in the old build, and all else in the new.
struct TwoBuilds {
    old: Arc<dyn Application>,
    new: Arc<dyn Application>,
}

impl Application for TwoBuilds {
    fn admit(&self, caller: &Caller, to: &Path, event: &str, args: &Payload) -> Result<Option<Path>, CallError> {
        self.new.admit(caller, to, event, args)
    }

    fn may_subscribe(&self, caller: &Caller, context: &Path) -> Result<bool, CallError> {
        self.new.may_subscribe(caller, context)
    }

    fn invoke(&self, scope: Scope, method: &str, args: &Payload) -> Result<Vec<u8>, Failure> {
        if method == "enlist" { &self.old } else { &self.new }.invoke(scope, method, args)
    }

    fn report(&self, scope: Scope, undelivered: &Undelivered) -> Result<(), Failure> {
        self.new.report(scope, undelivered)
    }

    fn placement(&self, kind: &str) -> Placement {
        self.new.placement(kind)
    }

    fn schema(&self) -> String {
        self.new.schema()
    }

    fn inspect(&self, scope: Scope) -> String {
        self.new.inspect(scope)
    }
}

fn hero(number: u64) -> Path {
    Path::root().child("hero", &number.to_string()).expect("numbers are names")
}

impl Workload for Guild {
    type Event = GuildEvent;

    fn new(random: Random) -> Self {
        Self(random)
    }

    fn application() -> Arc<dyn Application> {
        Arc::new(TwoBuilds { old: loom::application::<first::Guild>(), new: loom::application::<upgraded::Guild>() })
    }

    fn request(event: &GuildEvent) -> Request {
        let (to, event, args) = match *event {
            GuildEvent::Enlist(number) => (Path::root(), "enlist", json!({"hero": number.to_string()})),
            GuildEvent::Dismiss(number) => (Path::root(), "dismiss", json!({"hero": number.to_string()})),
            GuildEvent::Earn(number) => (hero(number), "earn", json!({"silver": 1})),
            GuildEvent::Worth(number) => (hero(number), "worth", json!({})),
            GuildEvent::TotalWorth => (Path::root(), "worth", json!({})),
        };
        Request {
            to,
            event,
            args: Payload::from_value(Encoding::Binary, &args).expect("JSON can be encoded"),
            is_malformed: false,
        }
    }

    fn set_up(&mut self) -> Vec<GuildEvent> {
        (0..HEROES).map(GuildEvent::Enlist).collect()
    }

    fn watched(&mut self) -> Vec<Path> {
        Vec::new()
    }

    fn draw(&mut self) -> GuildEvent {
        let number = self.0.below(HEROES);
        match self.0.below(100) {
            0..30 => GuildEvent::Enlist(number),
            30..45 => GuildEvent::Dismiss(number),
            45..65 => GuildEvent::Earn(number),
            65..80 => GuildEvent::Worth(number),
            _ => GuildEvent::TotalWorth,
        }
    }

    fn draw_context(&mut self) -> Path {
        hero(self.0.below(HEROES))
    }

    fn learn(&mut self, _: &GuildEvent) {}

    fn closing_reads(&self, _: &[GuildEvent], _: &[Exchange]) -> Vec<GuildEvent> {
        (0..HEROES).map(GuildEvent::Worth).chain([GuildEvent::TotalWorth]).collect()
    }

    fn check(&self, events: &[GuildEvent], exchanges: &[Exchange], _: &[&Feed], _: bool) -> Result<(), Violation> {
        let mut history = Vec::new();
        for (&event, exchange) in events.iter().zip(exchanges) {
            match (event, exchange.ending.as_ref().map(|(_, outcome)| outcome)) {
                (_, Some(Outcome::Ok(stamp, result))) => history.push((*stamp, event, Ok(result.to_value().ok()))),
                (_, Some(Outcome::Rejected(stamp, why))) => history.push((*stamp, event, Err(why.code.as_str()))),
                (GuildEvent::Worth(_) | GuildEvent::TotalWorth, _) => {}
                // A write whose outcome expired may or may not have happened, so there is nothing to replay.
                _ => return Ok(()),
            }
        }
        history.sort_by_key(|&(stamp, ..)| stamp);
        let mut copper = BTreeMap::<u64, i64>::new();
        history.into_iter().try_for_each(|(stamp, event, answer)| {
            let expected = replay(&mut copper, event).ok_or("no_such_context");
            demand("upgrades", answer == expected, || format!("{event:?} at {stamp} gave {answer:?}, not {expected:?}"))
        })
    }
}

/// The number that the event returns, if any. `None` if its hero is missing.
fn replay(copper: &mut BTreeMap<u64, i64>, event: GuildEvent) -> Option<Option<i64>> {
    match event {
        GuildEvent::Enlist(number) => _ = copper.entry(number).or_insert(1),
        GuildEvent::Dismiss(number) => _ = copper.remove(&number),
        GuildEvent::Earn(number) => *copper.get_mut(&number)? += 100,
        GuildEvent::Worth(number) => return Some(Some(*copper.get(&number)?)),
        GuildEvent::TotalWorth => return Some(Some(copper.values().sum())),
    }
    Some(None)
}
