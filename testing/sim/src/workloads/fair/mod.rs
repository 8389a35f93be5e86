//! Visits, outputs for groups, a feed, two shared tables and calls by name, all at three tents that keep moving.

mod model;

use std::sync::Arc;
use std::time::Duration;

use loom_engine::Application;
use loom_protocol::{Encoding, Path, Payload, facts};
use loom_units::Random;
use serde_json::json;

use super::{Exchange, Feed, Hearing, Request, Workload};
use crate::cluster::visitor_name;
use crate::dice::Dice;
use crate::violation::Violation;

const TENTS: u64 = 3;
const VISITORS: u64 = 6;
const PEDLARS: u64 = 3;
/// The records of so many sales fit one batch, so a single read gives the whole feed.
const MAX_SALES: u64 = 400;
/// With so much in each row, a revision takes two pieces.
const BALLAST: usize = 11 << 10;

/// Three tents.
pub struct Fair {
    sales: u64,
    random: Random,
}

/// An event of the fair. Tents, pedlars and visitors go by their numbers.
#[derive(Clone, Copy, Debug)]
pub enum FairEvent {
    /// Creates a tent.
    Pitch(u64),
    /// Publishes prices with this ballast.
    Reprice(usize),
    /// A sale, and the two tents that record it.
    Sell(u64, [u64; 2]),
    /// Creates a pedlar at a tent.
    Hire(u64, u64),
    /// A sale, the pedlar who records it, the tent to which that then goes, and whether it is deleted instead.
    Hail(u64, u64, u64, bool),
    /// Seats a visitor at a table of its tent.
    Seat(u64, u64),
    /// Has a tent tell one table, or everybody.
    Cry(u64, Option<u64>),
    /// Has a tent dismiss a visitor.
    TurnOut(u64),
    /// Reads a tent's edition and visits.
    Books(u64),
    /// Reads the whole feed.
    Read,
}

fn tent(number: u64) -> Path {
    format!("/tent:{number}").parse().expect("numbers are names")
}

fn feed() -> Path {
    facts::address_of("sales").expect("that is a name")
}

impl Workload for Fair {
    type Event = FairEvent;

    const QUERIES: &[&str] = &[facts::READ];
    /// A dismissal is remembered for ten minutes.
    const SETTLING: Duration = Duration::from_secs(11 * 60);

    fn new(random: Random) -> Self {
        Self { sales: 0, random }
    }

    fn application() -> Arc<dyn Application> {
        loom::application::<loom_test_apps::fair::Fair>()
    }

    fn request(event: &FairEvent) -> Request {
        let root = Path::root();
        let (to, event, args) = match *event {
            FairEvent::Pitch(at) => (root, "pitch", json!({"tent": at.to_string()})),
            FairEvent::Reprice(ballast) => (root, "reprice", json!({"ballast": ballast})),
            FairEvent::Sell(id, [at, other]) => (root, "sell", json!({"at": tent(at), "other": tent(other), "id": id})),
            FairEvent::Hire(name, at) => (root, "hire", json!({"at": tent(at), "name": name.to_string()})),
            FairEvent::Hail(id, name, at, fire) => {
                (root, "hail", json!({"at": tent(at), "name": name.to_string(), "id": id, "fire": fire}))
            }
            FairEvent::Seat(visitor, table) => {
                (tent(visitor % TENTS), "seat", json!({"player": visitor_name(visitor), "table": table}))
            }
            FairEvent::Cry(at, table) => (tent(at), "cry", json!({"table": table})),
            FairEvent::TurnOut(at) => (tent(at), "turn_out", json!({})),
            FairEvent::Books(at) => (tent(at), "books", json!({})),
            FairEvent::Read => (feed(), facts::READ, json!({"consumer": "auditor"})),
        };
        let args = Payload::from_value(Encoding::Binary, &args).expect("JSON can be encoded");
        Request { to, event, args, is_malformed: false }
    }

    fn set_up(&mut self) -> Vec<FairEvent> {
        (0..TENTS).map(FairEvent::Pitch).collect()
    }

    fn watched(&mut self) -> Vec<Path> {
        (0..TENTS).map(tent).collect()
    }

    fn attended(&mut self) -> Vec<Path> {
        (0..VISITORS).map(|visitor| tent(visitor % TENTS)).collect()
    }

    fn draw(&mut self) -> FairEvent {
        let random = &mut self.random;
        let (at, other, pedlar) = (random.below(TENTS), random.below(TENTS), random.below(PEDLARS));
        match random.below(100) {
            choice @ 0..60 if self.sales < MAX_SALES => {
                self.sales += 1;
                match choice {
                    0..40 => FairEvent::Sell(self.sales, [at, other]),
                    _ => FairEvent::Hail(self.sales, pedlar, at, random.one_in(6)),
                }
            }
            60..66 => FairEvent::Hire(pedlar, at),
            66..68 => FairEvent::Reprice(if random.one_in(8) { BALLAST } else { 0 }),
            68 => FairEvent::TurnOut(at),
            69 if random.one_in(3) => FairEvent::Read,
            70..80 => FairEvent::Seat(random.below(VISITORS), other),
            _ => FairEvent::Cry(at, (!random.one_in(3)).then_some(other)),
        }
    }

    fn draw_context(&mut self) -> Path {
        match self.random.below(10) {
            0 => Path::root(),
            1 => feed(),
            2 if self.random.one_in(3) => feed().child("loom.segment", "0").expect("those are names"),
            _ => tent(self.random.below(TENTS)),
        }
    }

    fn learn(&mut self, _: &FairEvent) {}

    fn closing_reads(&self, _: &[FairEvent], _: &[Exchange]) -> Vec<FairEvent> {
        (0..TENTS).map(FairEvent::Books).chain([FairEvent::Read]).collect()
    }

    fn check(
        &self,
        events: &[FairEvent],
        exchanges: &[Exchange],
        _: &[&Feed],
        complete: bool,
    ) -> Result<(), Violation> {
        model::check(events, exchanges, complete)
    }

    fn check_hearings(&self, hearings: &[&Hearing], feeds: &[&Feed], complete: bool) -> Result<(), Violation> {
        hearings.iter().try_for_each(|hearing| model::check_hearing(hearing, feeds, complete))
    }
}
