//! Regions race to create accounts with a few unique names, hand them on, delete them, and write to them by name. No two
//! accounts ever share a name, a name is taken only while an account has it, and each letter arrives or comes back, once and in order.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use loom_engine::Application;
use loom_protocol::{Encoding, Outcome, Path, Payload};
use loom_test_apps::realm::{Annals, bucket_of};
use loom_units::Random;
use serde_json::{Value, json};

use super::{Exchange, Feed, Request, Workload};
use crate::dice::Dice;
use crate::violation::{Violation, demand};

const REGIONS: u64 = 3;
const NAMES: u64 = 5;
/// The accounts with numbers below this are created first, and never closed.
const LASTING: u64 = 2;

/// Three regions and five names.
pub struct Realm {
    /// Where each account was last known to be.
    regions: [u64; NAMES as usize],
    next_letter: u64,
    random: Random,
}

/// An event of the realm. The first number is a name, and the second a region.
#[derive(Clone, Copy, Debug)]
pub enum RealmEvent {
    /// Creates the region with this number.
    Found(u64),
    /// Deletes it, with its accounts. The model does not know of that, so it is for scripts only.
    Raze(u64),
    /// Creates an account.
    SignUp(u64, u64),
    /// Takes an account to the third number's region.
    Emigrate(u64, u64, u64),
    /// Takes it to the fourth number's, and says that it is bound for the third's. For scripts only.
    Stray(u64, u64, u64, u64),
    /// Asks the directory for an account. For scripts only.
    Find(u64),
    /// Deletes an account.
    Close(u64, u64),
    /// Has the region send letters to the name, with ids from the third number on. The fourth says how many.
    Write(u64, u64, u64, u64),
    /// Reads every region's annals.
    Annals,
    /// Tries to take a name once everything has settled.
    LastSignUp(u64),
}

fn region(number: u64) -> Path {
    Path::root().child("region", &number.to_string()).expect("numbers are names")
}

impl Workload for Realm {
    type Event = RealmEvent;

    const HAS_DEAD_LETTERS: bool = true;

    fn new(random: Random) -> Self {
        Self { regions: [0; _], next_letter: 0, random }
    }

    fn application() -> Arc<dyn Application> {
        loom::application::<loom_test_apps::realm::Realm>()
    }

    fn request(event: &RealmEvent) -> Request {
        let (to, event, args) = match *event {
            RealmEvent::Found(number) => (Path::root(), "found", json!({"region": number.to_string()})),
            RealmEvent::Raze(number) => (Path::root(), "raze", json!({"region": number.to_string()})),
            RealmEvent::SignUp(name, at) => {
                (Path::root(), "sign_up", json!({"name": name.to_string(), "region": region(at)}))
            }
            RealmEvent::LastSignUp(name) => return Self::request(&RealmEvent::SignUp(name, 0)),
            RealmEvent::Emigrate(name, from, to) => {
                (Path::root(), "emigrate", json!({"name": name.to_string(), "from": region(from), "to": region(to)}))
            }
            RealmEvent::Stray(name, from, told, to) => {
                let [from, told, to] = [from, told, to].map(region);
                (Path::root(), "stray", json!({"name": name.to_string(), "from": from, "told": told, "to": to}))
            }
            RealmEvent::Find(name) => (Path::root(), "loom.find", json!({"kind": "account", "name": name.to_string()})),
            RealmEvent::Close(name, at) => (region(at), "close", json!({"name": name.to_string()})),
            RealmEvent::Write(name, from, first, count) => {
                (region(from), "write", json!({"to": name.to_string(), "first": first, "count": count}))
            }
            RealmEvent::Annals => (Path::root(), "annals", json!({})),
        };
        let args = Payload::from_value(Encoding::Json, &args).expect("JSON can be encoded");
        Request { to, event, args, is_malformed: false }
    }

    fn set_up(&mut self) -> Vec<RealmEvent> {
        (0..REGIONS).map(RealmEvent::Found).chain((0..LASTING).map(|name| RealmEvent::SignUp(name, 0))).collect()
    }

    fn watched(&mut self) -> Vec<Path> {
        Vec::new()
    }

    fn draw(&mut self) -> RealmEvent {
        let (name, any_region) = (self.random.below(NAMES), self.random.below(REGIONS));
        let at = self.regions[name as usize];
        match self.random.below(100) {
            0..25 => RealmEvent::SignUp(name, any_region),
            25..45 if name >= LASTING => RealmEvent::Close(name, at),
            25..65 => RealmEvent::Emigrate(name, at, any_region),
            _ => {
                let count = self.random.pick(&[1, 1, 2, 6]);
                self.next_letter += count;
                RealmEvent::Write(name, any_region, self.next_letter - count, count)
            }
        }
    }

    fn draw_context(&mut self) -> Path {
        let name = self.random.below(NAMES);
        let at = region(self.regions[name as usize]);
        match self.random.below(3) {
            0 => at,
            1 => at.child("account", &name.to_string()).expect("numbers are names"),
            _ => bucket_of(&name.to_string()).parse().expect("a bucket has a path"),
        }
    }

    fn learn(&mut self, event: &RealmEvent) {
        if let RealmEvent::SignUp(name, at) | RealmEvent::Emigrate(name, _, at) = *event {
            self.regions[name as usize] = at;
        }
    }

    fn closing_reads(&self, _: &[RealmEvent], _: &[Exchange]) -> Vec<RealmEvent> {
        [RealmEvent::Annals].into_iter().chain((0..NAMES).map(RealmEvent::LastSignUp)).collect()
    }

    fn check(
        &self,
        events: &[RealmEvent],
        exchanges: &[Exchange],
        _: &[&Feed],
        complete: bool,
    ) -> Result<(), Violation> {
        const GIVEN_UP: &str = "the directory of names has yet to hear";
        let mut history = Vec::new();
        for (&event, exchange) in events.iter().zip(exchanges) {
            match (event, exchange.ending.as_ref().map(|(_, outcome)| outcome)) {
                (RealmEvent::Found(_) | RealmEvent::Write(..) | RealmEvent::Annals, _) => {}
                (_, Some(Outcome::Ok(stamp, _))) => history.push((*stamp, event, "ok")),
                (_, Some(Outcome::Rejected(stamp, why))) if why.message.starts_with(GIVEN_UP) => {
                    history.push((*stamp, event, GIVEN_UP));
                }
                (_, Some(Outcome::Rejected(stamp, why))) => history.push((*stamp, event, why.code.as_str())),
                // A write whose outcome expired may or may not have happened, so there is nothing to replay.
                _ => return Ok(()),
            }
        }
        history.sort_by_key(|&(stamp, ..)| stamp);
        let (mut owners, mut closed) = (BTreeMap::new(), BTreeSet::new());
        for (stamp, event, answer) in history {
            let expected = match event {
                RealmEvent::SignUp(name, _) | RealmEvent::LastSignUp(name) if owners.contains_key(&name) => "taken",
                // The deletion has not reached the directory within half a retry window.
                RealmEvent::SignUp(name, _) if answer == GIVEN_UP && closed.contains(&name) => GIVEN_UP,
                RealmEvent::LastSignUp(name) if answer == GIVEN_UP && closed.contains(&name) && !complete => GIVEN_UP,
                RealmEvent::Emigrate(name, at, _) | RealmEvent::Close(name, at) if owners.get(&name) != Some(&at) => {
                    "missing"
                }
                RealmEvent::SignUp(name, at) | RealmEvent::Emigrate(name, _, at) => {
                    owners.insert(name, at);
                    "ok"
                }
                // The closing reads may be repeated, and must then find the name taken.
                RealmEvent::LastSignUp(name) => {
                    owners.insert(name, 0);
                    "ok"
                }
                RealmEvent::Close(name, _) => {
                    owners.remove(&name);
                    closed.insert(name);
                    "ok"
                }
                _ => "ok",
            };
            demand("names", answer == expected, || format!("{event:?} at {stamp} gave {answer}, not {expected}"))?;
        }
        Ok(())
    }

    fn check_dead_letters(
        &self,
        events: &[RealmEvent],
        exchanges: &[Exchange],
        kept: &[Value],
        may_have_forgotten: bool,
    ) -> Result<(), Violation> {
        demand("follow_ups", kept.is_empty(), || format!("{kept:?} did not come back"))?;
        let annals = last_annals(events, exchanges)?;
        // Each letter's name, and its inbox and place there unless it came back.
        let mut ends = BTreeMap::<u64, Vec<_>>::new();
        for (number, inbox) in annals.iter().flat_map(|region| region.open.iter().chain(&region.closed)).enumerate() {
            for (place, id) in inbox.letters.iter().enumerate() {
                ends.entry(*id).or_default().push((&inbox.name, Some((number, place))));
            }
        }
        for (name, id) in annals.iter().flat_map(|region| &region.returned) {
            ends.entry(*id).or_default().push((name, None));
        }
        for region in &annals {
            let mut last_places = BTreeMap::new();
            for (name, id) in &region.sent {
                let found = ends.remove(id).unwrap_or_default();
                let is_right = match found[..] {
                    [(at, Some((inbox, place)))] => at == name && last_places.insert(inbox, place) < Some(place),
                    [(at, None)] => at == name && (may_have_forgotten || name.parse().is_ok_and(|n: u64| n >= LASTING)),
                    _ => false,
                };
                demand("follow_ups", is_right, || format!("letter {id} for {name} came to {found:?}"))?;
            }
        }
        demand("follow_ups", ends.is_empty(), || format!("nobody sent {ends:?}"))
    }
}

fn last_annals(events: &[RealmEvent], exchanges: &[Exchange]) -> Result<Vec<Annals>, Violation> {
    let read = events.iter().zip(exchanges).rfind(|(event, _)| matches!(event, RealmEvent::Annals));
    match read.and_then(|(_, exchange)| exchange.ending.as_ref()) {
        Some((_, Outcome::Ok(_, result))) => result.to_value().map_err(|bad| Violation::new("names", bad.to_string())),
        ending => Err(Violation::new("names", format!("reading the annals gave {ending:?}"))),
    }
}
