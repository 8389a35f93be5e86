//! Findable ships that are launched, sailed and scrapped at random, so that changes race each other to the directory
//! of names. In the end, it must list exactly the ships that exist.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use loom_engine::Application;
use loom_protocol::{Encoding, Outcome, Path, Payload};
use loom_units::Random;
use serde::Deserialize;
use serde_json::json;

use super::{Exchange, Feed, Request, Workload};
use crate::violation::{Violation, demand};

const DOCKS: u64 = 4;
const SHIPS: u64 = 6;

/// Four docks and six names for ships. Ships at different docks may share a name.
pub struct Harbor {
    /// Where a ship of each name was last known to be.
    locations: [u64; SHIPS as usize],
    random: Random,
}

/// An event of the harbor. Where there are several numbers, the first is a ship's and the others are docks'.
#[derive(Clone, Copy, Debug)]
pub enum HarborEvent {
    /// Creates a dock.
    Open(u64),
    /// Deletes a dock, with its ships.
    Demolish(u64),
    /// Creates a ship.
    Launch(u64, u64),
    /// Deletes a ship.
    Scrap(u64, u64),
    /// Takes a ship from one dock to another.
    Sail(u64, u64, u64),
    /// Asks whether a ship is at a dock.
    Hail(u64, u64),
    /// Asks the directory for a ship.
    Find(u64),
}

#[derive(Deserialize)]
struct Hints {
    paths: BTreeSet<String>,
}

fn dock(number: u64) -> String {
    format!("/dock:{number}")
}

fn berth(ship: u64, at: u64) -> String {
    format!("/dock:{at}/ship:{ship}")
}

impl Workload for Harbor {
    type Event = HarborEvent;

    fn new(random: Random) -> Self {
        Self { locations: Default::default(), random }
    }

    fn application() -> Arc<dyn Application> {
        loom::application::<loom_test_apps::harbor::Harbor>()
    }

    fn request(event: &HarborEvent) -> Request {
        let (to, event, args) = match *event {
            HarborEvent::Open(at) => ("/".into(), "open", json!({"dock": at.to_string()})),
            HarborEvent::Demolish(at) => ("/".into(), "demolish", json!({"dock": at.to_string()})),
            HarborEvent::Launch(ship, at) => (dock(at), "launch", json!({"ship": ship.to_string()})),
            HarborEvent::Scrap(ship, at) => (dock(at), "scrap", json!({"ship": ship.to_string()})),
            HarborEvent::Sail(ship, from, to) => {
                ("/".into(), "sail", json!({"ship": ship.to_string(), "from": dock(from), "to": dock(to)}))
            }
            HarborEvent::Hail(ship, at) => (berth(ship, at), "loom.here", json!({})),
            HarborEvent::Find(ship) => ("/".into(), "loom.find", json!({"kind": "ship", "name": ship.to_string()})),
        };
        let args = Payload::from_value(Encoding::Binary, &args).expect("JSON can be encoded");
        Request { to: to.parse().expect("numbers are names"), event, args, is_malformed: false }
    }

    fn set_up(&mut self) -> Vec<HarborEvent> {
        (0..DOCKS).map(HarborEvent::Open).chain((0..SHIPS).map(|ship| HarborEvent::Launch(ship, 0))).collect()
    }

    fn watched(&mut self) -> Vec<Path> {
        Vec::new()
    }

    fn draw(&mut self) -> HarborEvent {
        let (ship, elsewhere) = (self.random.below(SHIPS), self.random.below(DOCKS));
        let at = self.locations[ship as usize];
        match self.random.below(100) {
            0 => HarborEvent::Demolish(elsewhere),
            1..8 => HarborEvent::Open(elsewhere),
            8..18 => HarborEvent::Launch(ship, elsewhere),
            18..28 => HarborEvent::Scrap(ship, elsewhere),
            28..80 => HarborEvent::Sail(ship, at, elsewhere),
            _ => HarborEvent::Find(ship),
        }
    }

    fn draw_context(&mut self) -> Path {
        let ship = self.random.below(SHIPS);
        let path = match self.random.below(10) {
            0..5 => dock(self.random.below(DOCKS)),
            5..7 => berth(ship, self.locations[ship as usize]),
            _ => loom_test_apps::harbor::bucket_of(ship),
        };
        path.parse().expect("numbers are names")
    }

    fn learn(&mut self, event: &HarborEvent) {
        if let HarborEvent::Launch(ship, at) | HarborEvent::Sail(ship, _, at) = *event {
            self.locations[ship as usize] = at;
        }
    }

    fn closing_reads(&self, _: &[HarborEvent], _: &[Exchange]) -> Vec<HarborEvent> {
        let reads = |ship| (0..DOCKS).map(move |at| HarborEvent::Hail(ship, at)).chain([HarborEvent::Find(ship)]);
        (0..SHIPS).flat_map(reads).collect()
    }

    fn check(&self, events: &[HarborEvent], exchanges: &[Exchange], _: &[&Feed], done: bool) -> Result<(), Violation> {
        let (mut existing, mut listed) = (BTreeSet::new(), BTreeMap::new());
        for (event, exchange) in events.iter().zip(exchanges) {
            match (*event, exchange.ending.as_ref().map(|(_, outcome)| outcome)) {
                (_, Some(Outcome::Rejected(_, why))) if why.code == "handler_failed" => {
                    return Err(Violation::new("finding", format!("{exchange}: {}", why.message)));
                }
                (HarborEvent::Hail(ship, at), Some(Outcome::Ok(..))) => _ = existing.insert(berth(ship, at)),
                (HarborEvent::Find(ship), Some(Outcome::Ok(_, hints))) => {
                    let hints = hints.to_value::<Hints>().map_err(|bad| Violation::new("finding", bad.to_string()))?;
                    listed.insert(ship, hints.paths);
                }
                _ => {}
            }
        }
        let listed: BTreeSet<String> = listed.into_values().flatten().collect();
        demand("finding", !done || listed == existing, || format!("{listed:?} are listed, and {existing:?} exist"))
    }
}
