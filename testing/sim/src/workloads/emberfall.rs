//! The reference game in a world so small that events conflict all the time, judged by `emberfall-check`.

use std::sync::Arc;

use emberfall_check::{Ending, Event, History, Items, Limits, Name, Record, Room, Scope, Seen, Sighting, Time};
use loom_engine::Application;
use loom_protocol::{Encoding, Path};
use loom_units::Random;

use super::{Exchange, Feed, Request, Workload};
use crate::dice::Dice;
use crate::violation::{Violation, demand};

const REGIONS: u32 = 2;
const ROOMS: u32 = 3;
const PLAYERS: u32 = 18;
const ITEM_KINDS: u32 = 2;

/// Two regions of three rooms. Player `p` starts in room `p % 3` of region `p / 3 % 2`.
pub struct Emberfall {
    /// Where each player was last known to be.
    locations: Vec<Room>,
    random: Random,
}

impl Emberfall {
    /// Now and then one that is not open yet.
    fn any_room(&mut self) -> Room {
        let spare = u64::from(self.random.one_in(10));
        let mut number = |count: u32| Name::number(self.random.below(u64::from(count) + spare) as u32);
        Room::new(number(REGIONS), number(ROOMS))
    }

    fn any_player(&mut self) -> (Name, Room) {
        let player = self.random.index(self.locations.len());
        (Name::number(player as u32), self.locations[player])
    }

    fn any_neighbour(&mut self, player: Name, room: Room) -> Name {
        let present = (0..PLAYERS).filter(|&other| self.locations[other as usize] == room).map(Name::number);
        self.random.any(present.filter(|&other| other != player)).unwrap_or(player)
    }
}

fn spawn(room: Room, player: Name) -> Event {
    Event::Spawn { room, player, gold: 500, items: Items::of_each(ITEM_KINDS, 10) }
}

fn path(event: &Event) -> Path {
    event.target().expect("numbers are names")
}

fn history(events: &[Event], exchanges: &[Exchange]) -> History {
    let mut history = History::default();
    for (event, Exchange { client, seq, sent, ending, .. }) in events.iter().zip(exchanges) {
        let (ended, outcome) = ending.as_ref().expect("every event has ended");
        history.record(Record {
            client: (*client as u32).into(),
            seq: *seq,
            event: event.clone(),
            node: None,
            sent: Time(sent.0),
            ended: Time(ended.0),
            ending: Ending::of(event, outcome),
        });
    }
    history
}

impl Workload for Emberfall {
    type Event = Event;

    fn new(random: Random) -> Self {
        let first_room = |player: u32| Room::new(Name::number(player / ROOMS % REGIONS), Name::number(player % ROOMS));
        Self { locations: (0..PLAYERS).map(first_room).collect(), random }
    }

    fn application() -> Arc<dyn Application> {
        loom::application::<emberfall::World>()
    }

    fn request(event: &Event) -> Request {
        Request { to: path(event), event: event.name(), args: event.args(Encoding::Binary), is_malformed: false }
    }

    fn set_up(&mut self) -> Vec<Event> {
        let regions = (0..REGIONS).map(|region| Event::OpenRegion { region: Name::number(region), treasury: 10_000 });
        let rooms = self.locations[..(REGIONS * ROOMS) as usize].iter().map(|&room| Event::OpenRoom { room });
        let players = (0..).zip(&self.locations).map(|(player, &room)| spawn(room, Name::number(player)));
        regions.chain(rooms).chain(players).collect()
    }

    fn watched(&mut self) -> Vec<Path> {
        [0, 0, 1, 4].iter().map(|&player| path(&Event::Look { room: self.locations[player] })).collect()
    }

    fn draw(&mut self) -> Event {
        let ((player, room), elsewhere) = (self.any_player(), self.any_room());
        let (region, amount) = (room.region, 1 + self.random.below(100) as u32);
        match self.random.below(100) {
            0..12 => Event::Walk { room, player, x: amount as i32, y: 0 },
            12..20 => Event::Inspect { room, player },
            20..45 => {
                let (buyer, item) = (self.any_neighbour(player, room), Name::item(amount % ITEM_KINDS));
                Event::Trade { room, seller: player, buyer, item, count: 1, price: amount }
            }
            45..51 => Event::Say { room, player, text: amount.to_string().into() },
            51..56 => Event::Look { room },
            56..58 => Event::Ledger { room },
            58..74 => {
                let on = if elsewhere.region == region { Scope::Region(region) } else { Scope::World };
                Event::Travel { on, player, from: room, to: elsewhere }
            }
            74..80 => Event::Grant { room, player, gold: amount },
            80..83 => Event::SetTax { region, percent: (amount % 21) as u8 },
            83..86 => Event::Collect { region },
            86..89 => Event::Audit { on: Scope::Region(region) },
            89..92 => Event::Audit { on: Scope::World },
            92..94 => Event::Fund { region, gold: amount },
            94 => Event::Despawn { room, player },
            95..98 => spawn(room, player),
            98 => Event::OpenRoom { room: elsewhere },
            _ => Event::OpenRegion { region: elsewhere.region, treasury: amount },
        }
    }

    fn draw_context(&mut self) -> Path {
        let (player, room) = self.any_player();
        match self.random.below(20) {
            0 => Path::root(),
            1..5 => path(&Event::Collect { region: room.region }),
            5..14 => path(&Event::Look { room }),
            _ => path(&Event::Inspect { room, player }),
        }
    }

    fn learn(&mut self, event: &Event) {
        if let Event::Travel { player, to: room, .. } | Event::Spawn { player, room, .. } = *event
            && let Some(known) = player.as_number().and_then(|player| self.locations.get_mut(player as usize))
        {
            *known = room;
        }
    }

    fn closing_reads(&self, events: &[Event], exchanges: &[Exchange]) -> Vec<Event> {
        emberfall_check::closing_reads(&mut history(events, exchanges))
    }

    fn check(
        &self,
        events: &[Event],
        exchanges: &[Exchange],
        feeds: &[&Feed],
        complete: bool,
    ) -> Result<(), Violation> {
        let mut history = history(events, exchanges);
        for (subscriber, feed) in (0..).zip(feeds) {
            let room = Room::of(&feed.context).expect("only rooms are watched");
            demand("ends", feed.ends.is_empty(), || format!("a subscription to {room} was ended"))?;
            let mut sight = |at, seen| history.sight(Sighting { subscriber: subscriber.into(), room, at, seen });
            sight(Time(0), Seen::Subscribed { next: 1 });
            feed.outputs.iter().for_each(|(at, output)| sight(Time(at.0), Seen::output(output)));
            if complete && !feed.has_lapsed {
                let now = Time(crate::trace::time().0);
                sight(now, Seen::Finished { complete_to: now });
            }
        }
        let report = emberfall_check::check(&mut history, &Limits::safety_only());
        let broken = report.checks.iter().find(|check| check.violations > 0);
        broken.map_or(Ok(()), |check| Err(Violation::new(&check.name, check.examples[0].clone())))
    }
}
