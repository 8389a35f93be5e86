//! Namesakes who take each other's addresses all the time. Every letter, rejection, retried timer, task's result and retirement must
//! reach the one that it was meant for.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use loom_engine::Application;
use loom_protocol::{Encoding, Outcome, Path, Payload};
use loom_test_apps::inn::{Diary, Letter};
use loom_units::Random;
use serde_json::{Value, json};

use super::{Exchange, Feed, Request, Workload};
use crate::violation::{Violation, demand};

const CHAMBERS: u64 = 5;
const CHECK: &str = "namesakes";

/// Five chambers.
pub struct Inn {
    next_id: u64,
    random: Random,
}

/// An event of the inn.
#[derive(Clone, Copy, Debug)]
pub enum InnEvent {
    /// Creates a chamber.
    Open(u64),
    /// Sends a letter, or has lodgers change places, or both.
    Act {
        /// Unique to the event.
        id: u64,
        /// The chambers of the letter's sender and of its receiver.
        post: Option<(u64, u64)>,
        /// The chamber that gets a new lodger, and the one to which its old lodger goes.
        turn: Option<(u64, u64)>,
    },
    /// Sends a letter with this id from one chamber to another, whose lodger is to have that serial number. Then it reads the number.
    PostAndLook(u64, u64, u64),
    /// The same at the sender's chamber alone, which is told the receiver's serial number last.
    Post(u64, u64, u64, u64),
    /// Replaces a chamber's candle, which has just asked to be deleted.
    Relight(u64),
    /// Gives the player `p1` a seat at a chamber's lodger, or takes it away.
    Befriend(u64, bool),
    /// Counts the visits to a chamber's lodger.
    Visitors(u64),
    /// Reads every diary.
    Diaries,
}

fn chamber(number: u64) -> Path {
    format!("/chamber:{number}").parse().expect("numbers are names")
}

impl Inn {
    /// The address of a chamber's lodger.
    pub fn lodger(number: u64) -> Path {
        chamber(number).child("lodger", "x").expect("both are names")
    }
}

impl Workload for Inn {
    type Event = InnEvent;

    const HAS_DEAD_LETTERS: bool = true;

    fn new(random: Random) -> Self {
        // Lower ids are left to scripts.
        Self { next_id: 10_000, random }
    }

    fn application() -> Arc<dyn Application> {
        loom::application::<loom_test_apps::inn::Inn>()
    }

    fn request(event: &InnEvent) -> Request {
        let (to, event, args) = match *event {
            InnEvent::Open(id) => (Path::root(), "open", json!({"id": id})),
            InnEvent::Act { id, post, turn } => (Path::root(), "act", json!({"id": id, "post": post, "turn": turn})),
            InnEvent::PostAndLook(id, from, to) => {
                (Path::root(), "post_and_look", json!({"id": id, "from": from, "to": to}))
            }
            InnEvent::Post(id, from, to, serial) => {
                (chamber(from), "post", json!({"id": id, "to": to, "meant_for": serial}))
            }
            InnEvent::Relight(at) => (chamber(at), "relight", json!({})),
            InnEvent::Befriend(at, is) => (Self::lodger(at), "befriend", json!({"player": "p1", "is_friend": is})),
            InnEvent::Visitors(at) => (Self::lodger(at), "visitors", json!({})),
            InnEvent::Diaries => (Path::root(), "diaries", json!({})),
        };
        let args = Payload::from_value(Encoding::Json, &args).expect("JSON can be encoded");
        Request { to, event, args, is_malformed: false }
    }

    fn set_up(&mut self) -> Vec<InnEvent> {
        (0..CHAMBERS).map(InnEvent::Open).collect()
    }

    fn watched(&mut self) -> Vec<Path> {
        Vec::new()
    }

    fn draw(&mut self) -> InnEvent {
        let [from, to] = [(); 2].map(|()| self.random.below(CHAMBERS));
        let turn = |at: u64| Some((at, (at + 1) % CHAMBERS));
        let (post, turn) = match self.random.below(20) {
            0..2 => return InnEvent::Relight(from),
            2..5 => (None, turn(from)),
            5 => (Some((from, to)), turn(from)),
            6 => (Some((from, to)), turn(to)),
            _ => (Some((from, to)), None),
        };
        self.next_id += 1;
        InnEvent::Act { id: self.next_id, post, turn }
    }

    fn draw_context(&mut self) -> Path {
        let number = self.random.below(2 * CHAMBERS);
        if number < CHAMBERS { chamber(number) } else { Self::lodger(number - CHAMBERS) }
    }

    fn learn(&mut self, _: &InnEvent) {}

    fn closing_reads(&self, _: &[InnEvent], _: &[Exchange]) -> Vec<InnEvent> {
        vec![InnEvent::Diaries]
    }

    fn check(&self, events: &[InnEvent], exchanges: &[Exchange], _: &[&Feed], _: bool) -> Result<(), Violation> {
        for (event, exchange) in events.iter().zip(exchanges) {
            match (event, exchange.ending.as_ref().map(|(_, outcome)| outcome)) {
                (_, Some(Outcome::Rejected(_, why))) => {
                    return Err(Violation::new(CHECK, format!("{exchange}: {why:?}")));
                }
                (InnEvent::Relight(_), Some(Outcome::Ok(_, was_lit))) => {
                    let was_lit = was_lit.to_value().unwrap_or(false);
                    demand(CHECK, was_lit, || format!("{exchange} found a candle deleted that had not asked for it"))?;
                }
                _ => {}
            }
        }
        let (living, deleted) = last_diaries(events, exchanges)?;
        for diary @ Diary { serial, .. } in living.iter().chain(&deleted) {
            let mut origins = diary.echoes.iter().chain(diary.returned.iter().map(|letter| &letter.sender));
            demand(CHECK, origins.all(|origin| origin == serial), || format!("{diary:?} has heard of another's work"))?;
            let stray = diary.received.iter().find(|letter| letter.meant_for != *serial);
            demand(CHECK, stray.is_none(), || {
                format!("{stray:?} went to {serial}, who has been at {:?}", diary.stays)
            })?;
        }
        Ok(())
    }

    fn check_dead_letters(
        &self,
        events: &[InnEvent],
        exchanges: &[Exchange],
        kept: &[Value],
        may_have_forgotten: bool,
    ) -> Result<(), Violation> {
        let (living, deleted) = last_diaries(events, exchanges)?;
        let reachable = BTreeSet::from_iter(living.iter().map(|diary| diary.serial).filter(|_| !may_have_forgotten));
        let kept = kept.iter().filter_map(|it| serde_json::from_value::<Letter>(it["args"]["letter"].clone()).ok());
        let (mut sent, mut ended) = (Vec::<u64>::new(), Vec::new());
        for letter in kept {
            demand(CHECK, !reachable.contains(&letter.sender), || format!("{letter:?} did not come back"))?;
            ended.push(letter.id);
        }
        for diary in living.iter().chain(&deleted) {
            sent.extend(&diary.sent);
            let mut counts = BTreeMap::new();
            for letter in &diary.received {
                let is_in_order = counts.insert((letter.sender, letter.to), letter.count) < Some(letter.count);
                demand(CHECK, is_in_order || may_have_forgotten, || format!("{letter:?} was passed by a later one"))?;
                ended.push(letter.id);
            }
            ended.extend(diary.returned.iter().map(|letter| letter.id));
        }
        sent.sort_unstable();
        ended.sort_unstable();
        demand(CHECK, sent == ended, || format!("{sent:?} were sent, and {ended:?} have ended"))
    }
}

/// Those of the lodgers who are there, and those of the deleted.
fn last_diaries(events: &[InnEvent], exchanges: &[Exchange]) -> Result<(Vec<Diary>, Vec<Diary>), Violation> {
    super::last_result(CHECK, events, exchanges, |event| matches!(event, InnEvent::Diaries))
}
