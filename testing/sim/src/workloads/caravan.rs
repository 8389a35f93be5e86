//! Letters to the present and former addresses of riders who keep changing owner, some of whom share a name. In the end
//! each letter has been received, taken back or kept as a dead letter: exactly one of these, and only once.

use std::collections::BTreeMap;
use std::sync::Arc;

use loom_engine::Application;
use loom_protocol::{Encoding, Path, Payload};
use loom_test_apps::caravan::{Diary, Fallback};
use loom_units::Random;
use serde_json::{Value, json};

use super::{Exchange, Feed, Request, Workload};
use crate::dice::Dice;
use crate::violation::{Violation, demand};

const CAMPS: u64 = 3;
/// Where the riders start. Two wagons share a name, and so do three riders.
const SEATS: [Seat; 6] = [Seat(0, 0, 0), Seat(0, 0, 1), Seat(1, 0, 0), Seat(1, 1, 2), Seat(2, 2, 0), Seat(2, 2, 3)];

/// Three camps, four wagons and six riders.
pub struct Caravan {
    /// Where each rider was last known to be.
    seats: Vec<Seat>,
    /// Addresses that some rider is known to have had.
    visited: Vec<Seat>,
    next_letter: u64,
    random: Random,
}

/// The numbers of a camp, of a wagon in it, and of a rider in that.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Seat(pub u64, pub u64, pub u64);

impl Seat {
    /// The rider's address.
    pub fn path(self) -> Path {
        format!("{}/rider:{}", self.wagon(), self.2).parse().expect("numbers are names")
    }

    fn wagon(self) -> String {
        format!("{}/wagon:{}", camp(self.0), self.1)
    }
}

fn camp(number: u64) -> String {
    format!("/camp:{number}")
}

/// An event of the caravan.
#[derive(Clone, Copy, Debug)]
pub enum CaravanEvent {
    /// Creates a rider.
    Join(Seat),
    /// Takes a rider's wagon to the camp with this number.
    Drive(Seat, u64),
    /// Takes the first rider to the wagon of the second.
    Hop(Seat, Seat),
    /// Puts a rider to sleep, or wakes it.
    Rest(Seat, bool),
    /// Has a rider send letters.
    Write {
        /// The sender.
        from: Seat,
        /// The address on the letters.
        to: Seat,
        /// The first of their ids.
        first: u64,
        /// How many.
        count: u64,
        /// What the sender does if they are rejected.
        fallback: Fallback,
    },
    /// Reads every rider's diary.
    Diaries,
}

impl Workload for Caravan {
    type Event = CaravanEvent;

    const HAS_DEAD_LETTERS: bool = true;

    fn new(random: Random) -> Self {
        // Lower ids are left to scripts.
        Self { seats: SEATS.into(), visited: SEATS.into(), next_letter: 10_000, random }
    }

    fn application() -> Arc<dyn Application> {
        loom::application::<loom_test_apps::caravan::Caravan>()
    }

    fn request(event: &CaravanEvent) -> Request {
        let (to, event, args) = match *event {
            CaravanEvent::Join(Seat(camp, wagon, rider)) => {
                let [camp, wagon, rider] = [camp, wagon, rider].map(|number| number.to_string());
                (Path::root(), "join", json!({"camp": camp, "wagon": wagon, "rider": rider}))
            }
            CaravanEvent::Drive(Seat(from, wagon, _), to) => {
                (Path::root(), "drive", json!({"wagon": wagon.to_string(), "from": camp(from), "to": camp(to)}))
            }
            CaravanEvent::Hop(from, to) => {
                (Path::root(), "hop", json!({"rider": from.2.to_string(), "from": from.wagon(), "to": to.wagon()}))
            }
            CaravanEvent::Rest(seat, asleep) => (seat.path(), "rest", json!({"asleep": asleep})),
            CaravanEvent::Write { from, to, first, count, fallback } => {
                (from.path(), "write", json!({"to": to.path(), "first": first, "count": count, "fallback": fallback}))
            }
            CaravanEvent::Diaries => (Path::root(), "diaries", json!({})),
        };
        let args = Payload::from_value(Encoding::Json, &args).expect("JSON can be encoded");
        Request { to, event, args, is_malformed: false }
    }

    fn set_up(&mut self) -> Vec<CaravanEvent> {
        SEATS.map(CaravanEvent::Join).into()
    }

    fn watched(&mut self) -> Vec<Path> {
        Vec::new()
    }

    fn draw(&mut self) -> CaravanEvent {
        let seat = self.random.pick(&self.seats);
        match self.random.below(100) {
            0..20 => CaravanEvent::Drive(seat, self.random.below(CAMPS)),
            20..35 => CaravanEvent::Hop(seat, self.random.pick(&self.seats)),
            35..45 => CaravanEvent::Rest(seat, self.random.one_in(3)),
            _ => {
                // Most letters go to the first few addresses, so that their queues grow long.
                let among = if self.random.one_in(3) { &self.visited[..] } else { &SEATS[..2] };
                let (to, count) = (self.random.pick(among), self.random.pick(&[1, 1, 2, 6]));
                let fallback =
                    self.random.pick(&[Fallback::TakeBack, Fallback::TakeBack, Fallback::Fail, Fallback::Nothing]);
                self.next_letter += count;
                CaravanEvent::Write { from: seat, to, first: self.next_letter - count, count, fallback }
            }
        }
    }

    fn draw_context(&mut self) -> Path {
        let seat = self.random.pick(&self.seats);
        let path = match self.random.below(4) {
            0 => seat.path().to_string(),
            1 => seat.wagon(),
            _ => camp(seat.0),
        };
        path.parse().expect("numbers are names")
    }

    fn learn(&mut self, event: &CaravanEvent) {
        for seat in &mut self.seats {
            match *event {
                CaravanEvent::Drive(from, to) if (seat.0, seat.1) == (from.0, from.1) => seat.0 = to,
                CaravanEvent::Hop(from, to) if *seat == from => *seat = Seat(to.0, to.1, from.2),
                _ => {}
            }
        }
        // Replies come out of order, so `seats` is a guess. What an event names itself is certain.
        if let CaravanEvent::Hop(from, to) = *event {
            self.visited.extend([from, Seat(to.0, to.1, from.2)]);
        }
    }

    fn closing_reads(&self, _: &[CaravanEvent], _: &[Exchange]) -> Vec<CaravanEvent> {
        vec![CaravanEvent::Diaries]
    }

    /// No letter goes to a rider who never had its address.
    fn check(&self, events: &[CaravanEvent], exchanges: &[Exchange], _: &[&Feed], _: bool) -> Result<(), Violation> {
        let diaries = last_diaries(events, exchanges)?;
        let sent = diaries.iter().flat_map(|diary| &diary.sent);
        let addresses: BTreeMap<_, _> = sent.map(|(_, letter)| (letter.id, &letter.to)).collect();
        for diary in &diaries {
            for id in &diary.received {
                let to = addresses.get(id);
                demand("follow_ups", to.is_some_and(|to| diary.visited.contains(to)), || {
                    format!("letter {id} for {to:?} went to a rider who has only been at {:?}", diary.visited)
                })?;
            }
        }
        Ok(())
    }

    fn check_dead_letters(
        &self,
        events: &[CaravanEvent],
        exchanges: &[Exchange],
        kept: &[Value],
        may_have_forgotten: bool,
    ) -> Result<(), Violation> {
        let diaries = last_diaries(events, exchanges)?;
        let mut ends = BTreeMap::<u64, Vec<End<'_>>>::new();
        for (rider, diary) in diaries.iter().enumerate() {
            for (place, id) in diary.received.iter().enumerate() {
                ends.entry(*id).or_default().push(End::Received { rider, place });
            }
            for (id, code) in &diary.returned {
                ends.entry(*id).or_default().push(End::Returned(code));
            }
        }
        for letter in kept {
            let id = letter["args"]["letter"]["id"].as_u64();
            let id = id.ok_or_else(|| Violation::new("follow_ups", format!("{letter} is no letter")))?;
            let [code, message] = ["code", "message"].map(|member| letter[member].as_str().unwrap_or_default());
            ends.entry(id).or_default().push(End::Kept(loom_test_apps::caravan::reason(code, message)));
        }

        for diary in &diaries {
            // For each address of this sender's, address on a letter, and receiver: the place of the last letter.
            let mut last_places = BTreeMap::new();
            for (from, letter) in &diary.sent {
                let (id, found) = (letter.id, ends.remove(&letter.id).unwrap_or_default());
                demand("follow_ups", found.len() == 1, || format!("{letter:?} came to {found:?}"))?;
                match found[0] {
                    // The others may have been retried by the operator, which puts them last.
                    End::Received { rider, place } if letter.fallback == Fallback::TakeBack => {
                        let last = last_places.insert((diary.visited[*from].path(), letter.to.path(), rider), place);
                        let is_right = last < Some(place) || (may_have_forgotten && *from + 1 < diary.visited.len());
                        demand("follow_ups", is_right, || format!("{letter:?} passed an earlier letter"))?;
                    }
                    End::Received { .. } => {}
                    End::Returned(code) | End::Kept(code) => {
                        let has_been_there = |it: &&Diary| it.visited.iter().any(|at| at.path() == letter.to.path());
                        let is_right = match code {
                            "no_such_context" => may_have_forgotten,
                            "in_doubt" => may_have_forgotten || diaries.iter().filter(has_been_there).count() > 1,
                            _ => code == "asleep",
                        };
                        demand("follow_ups", is_right, || format!("letter {id} was rejected with {code}"))?;
                    }
                }
                let is_kept = matches!(found[0], End::Kept(_));
                demand("follow_ups", !is_kept || letter.fallback != Fallback::TakeBack || may_have_forgotten, || {
                    format!("{letter:?} was not returned to its sender")
                })?;
            }
        }
        demand("follow_ups", ends.is_empty(), || format!("nobody sent {ends:?}"))
    }
}

/// What became of a letter. One that was rejected has the code.
#[derive(Clone, Copy, Debug)]
enum End<'a> {
    Received { rider: usize, place: usize },
    Returned(&'a str),
    Kept(&'a str),
}

fn last_diaries(events: &[CaravanEvent], exchanges: &[Exchange]) -> Result<Vec<Diary>, Violation> {
    super::last_result("follow_ups", events, exchanges, |event| matches!(event, CaravanEvent::Diaries))
}
