//! Payments by gamers who keep changing owner, being banned and being deleted. In the end each order has been credited
//! or is parked: exactly one of these, and only once. The provider has seen one key for it, and none for any other.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use loom_engine::Application;
use loom_protocol::{Encoding, Outcome, Path, Payload};
use loom_test_apps::arcade::Ledger;
use loom_units::Random;
use serde_json::{Value, json};

use super::{Exchange, Feed, OutsideCall, Request, Workload};
use crate::dice::Dice;
use crate::violation::{Violation, demand};

const HALLS: u64 = 3;
const GAMERS: [Gamer; 5] = [Gamer(0, 0), Gamer(0, 1), Gamer(1, 2), Gamer(2, 3), Gamer(2, 4)];

/// Three halls and five gamers.
pub struct Arcade {
    /// Where each was last known to be.
    gamers: [Gamer; 5],
    next_order: u64,
    random: Random,
}

/// The numbers of a hall, and of a gamer in it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Gamer(pub u64, pub u64);

impl Gamer {
    /// Its address.
    pub fn path(self) -> Path {
        hall(self.0).child("gamer", &self.1.to_string()).expect("numbers are names")
    }

    /// The address of its purse.
    pub fn purse(self) -> Path {
        self.path().child("purse", "0").expect("numbers are names")
    }
}

fn hall(number: u64) -> Path {
    Path::root().child("hall", &number.to_string()).expect("numbers are names")
}

/// An event of the arcade.
#[derive(Clone, Debug)]
pub enum ArcadeEvent {
    /// Creates a gamer.
    Join(Gamer),
    /// Takes a gamer to the hall with this number.
    Hop(Gamer, u64),
    /// Deletes a gamer, and creates another of its name.
    Replace(Gamer),
    /// Bans a gamer, or lifts that.
    Ban(Gamer, bool),
    /// Has a gamer make these orders.
    Buy(Gamer, Vec<u64>),
    /// The same through its hall, and whether the hall then fails.
    Treat(Gamer, Vec<u64>, bool),
    /// Reads every ledger.
    Ledgers,
}

impl Workload for Arcade {
    type Event = ArcadeEvent;

    const HAS_TASKS: bool = true;

    fn new(random: Random) -> Self {
        // Lower numbers are left to scripts.
        Self { gamers: GAMERS, next_order: 10_000, random }
    }

    fn application() -> Arc<dyn Application> {
        loom::application::<loom_test_apps::arcade::Arcade>()
    }

    fn request(event: &ArcadeEvent) -> Request {
        let (to, event, args) = match event {
            ArcadeEvent::Join(Gamer(hall, gamer)) => {
                (Path::root(), "join", json!({"hall": hall.to_string(), "gamer": gamer.to_string()}))
            }
            ArcadeEvent::Hop(Gamer(from, gamer), to) => {
                (Path::root(), "hop", json!({"gamer": gamer.to_string(), "from": hall(*from), "to": hall(*to)}))
            }
            ArcadeEvent::Replace(Gamer(at, gamer)) => (hall(*at), "replace", json!({"gamer": gamer.to_string()})),
            ArcadeEvent::Ban(gamer, banned) => (gamer.path(), "ban", json!({"banned": banned})),
            ArcadeEvent::Buy(gamer, orders) => (gamer.path(), "buy", json!({"orders": orders})),
            ArcadeEvent::Treat(Gamer(at, gamer), orders, regret) => {
                (hall(*at), "treat", json!({"gamer": gamer.to_string(), "orders": orders, "regret": regret}))
            }
            ArcadeEvent::Ledgers => (Path::root(), "ledgers", json!({})),
        };
        let args = Payload::from_value(Encoding::Json, &args).expect("JSON can be encoded");
        Request { to, event, args, is_malformed: false }
    }

    fn set_up(&mut self) -> Vec<ArcadeEvent> {
        GAMERS.map(ArcadeEvent::Join).into()
    }

    fn watched(&mut self) -> Vec<Path> {
        Vec::new()
    }

    fn draw(&mut self) -> ArcadeEvent {
        let gamer = self.random.pick(&self.gamers);
        let first = self.next_order;
        self.next_order += self.random.pick(&[1, 1, 1, 4]);
        let orders = Vec::from_iter(first..self.next_order);
        match self.random.below(100) {
            0..20 => ArcadeEvent::Hop(gamer, self.random.below(HALLS)),
            20..23 => ArcadeEvent::Replace(gamer),
            23..40 => ArcadeEvent::Ban(gamer, self.random.one_in(5)),
            40..70 => ArcadeEvent::Treat(gamer, orders, self.random.one_in(4)),
            _ => ArcadeEvent::Buy(gamer, orders),
        }
    }

    fn draw_context(&mut self) -> Path {
        let gamer = self.random.pick(&self.gamers);
        match self.random.below(4) {
            0 => gamer.purse(),
            1 => gamer.path(),
            _ => hall(gamer.0),
        }
    }

    fn learn(&mut self, event: &ArcadeEvent) {
        if let ArcadeEvent::Hop(Gamer(_, gamer), to) = *event {
            self.gamers[gamer as usize].0 = to;
        }
    }

    fn closing_reads(&self, _: &[ArcadeEvent], _: &[Exchange]) -> Vec<ArcadeEvent> {
        vec![ArcadeEvent::Ledgers]
    }

    /// The ledgers have the orders that clients were told of, and no credit twice.
    fn check(&self, events: &[ArcadeEvent], exchanges: &[Exchange], _: &[&Feed], _: bool) -> Result<(), Violation> {
        let ledgers = last_ledgers(events, exchanges)?;
        let keys = keys_by_order(&ledgers);
        for (event, exchange) in events.iter().zip(exchanges) {
            let (ArcadeEvent::Buy(_, orders) | ArcadeEvent::Treat(_, orders, _)) = event else { continue };
            let was_made = keys.contains_key(&orders[0]);
            let is_right = match &exchange.ending {
                Some((_, Outcome::Ok(..))) => was_made,
                Some((_, Outcome::Rejected(..))) => !was_made,
                _ => true,
            };
            demand("tasks", is_right, || format!("the ledgers disagree with\n  {exchange}"))?;
        }
        let ordered: usize = ledgers.iter().map(|ledger| ledger.ordered.len()).sum();
        let distinct = BTreeSet::from_iter(keys.values()).len();
        demand("tasks", distinct == ordered, || format!("{ordered} orders have {distinct} keys"))?;

        let mut credited = BTreeSet::new();
        for ledger in &ledgers {
            demand("tasks", ledger.tokens == ledger.credited.len() as i64, || format!("a torn credit in {ledger:?}"))?;
            for (order, key) in &ledger.credited {
                demand("tasks", credited.insert(order), || format!("order {order} was credited twice"))?;
                demand("tasks", keys.get(order) == Some(&key.as_str()), || {
                    format!("order {order} came back as {key}")
                })?;
            }
        }
        Ok(())
    }

    fn check_tasks(
        &self,
        events: &[ArcadeEvent],
        exchanges: &[Exchange],
        parked: &[Value],
        calls: Option<&[OutsideCall]>,
    ) -> Result<(), Violation> {
        let ledgers = last_ledgers(events, exchanges)?;
        let keys = keys_by_order(&ledgers);
        let mut called = BTreeSet::new();
        for call in calls.unwrap_or_default() {
            let (order, key) = (call.input.to_value().unwrap_or(u64::MAX), call.task.key.to_string());
            demand("tasks", keys.get(&order) == Some(&key.as_str()), || {
                format!(
                    "the provider saw order {order} with the key {key}, and the ledgers have {:?}",
                    keys.get(&order)
                )
            })?;
            called.insert(order);
        }

        let mut ends = BTreeMap::<u64, Vec<String>>::new();
        for (order, _) in ledgers.iter().flat_map(|ledger| &ledger.credited) {
            demand("tasks", calls.is_none() || called.contains(order), || format!("order {order} was never paid"))?;
            ends.entry(*order).or_default().push("credited".into());
        }
        for task in parked {
            let order = task["input"].as_u64().unwrap_or(u64::MAX);
            demand("tasks", keys.get(&order).copied() == task["key"].as_str(), || format!("nobody started {task}"))?;
            ends.entry(order).or_default().push(task.to_string());
        }
        for order in keys.keys() {
            let found = ends.remove(order).unwrap_or_default();
            demand("tasks", found.len() == 1, || format!("order {order} came to {found:?}"))?;
        }
        Ok(())
    }
}

fn keys_by_order(ledgers: &[Ledger]) -> BTreeMap<u64, &str> {
    ledgers.iter().flat_map(|ledger| &ledger.ordered).map(|(order, key)| (*order, key.as_str())).collect()
}

fn last_ledgers(events: &[ArcadeEvent], exchanges: &[Exchange]) -> Result<Vec<Ledger>, Violation> {
    let read = events.iter().zip(exchanges).rfind(|(event, _)| matches!(event, ArcadeEvent::Ledgers));
    match read.and_then(|(_, exchange)| exchange.ending.as_ref()) {
        Some((_, Outcome::Ok(_, result))) => result.to_value().map_err(|bad| Violation::new("tasks", bad.to_string())),
        ending => Err(Violation::new("tasks", format!("reading the ledgers gave {ending:?}"))),
    }
}
