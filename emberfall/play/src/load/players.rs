//! Who is in one thread's rooms, and what they do when their turn comes.

use std::sync::Arc;

use emberfall_check::{Event, Items, Name, Scope};
use loom_pages::prefetch;
use loom_units::HashMap;
use rand::RngExt;
use rand::seq::IndexedRandom;

use super::arrivals::{Lottery, Source};
use crate::plan::{Plan, Rng, RoomId};
use crate::scenario::{Kind, Place, Stream};

/// How often a room is drawn again before the event is given up for lack of players.
const MAX_DRAWS: usize = 200;
/// So many players of a room are fetched with the one that acts, since its partner is among them.
const FETCHED_NEIGHBOURS: usize = 48;
const ITEMS_OF_EACH_KIND: u32 = 10;

/// An event, and the player whose client sends it, unless a server does.
pub(super) type Deed = (Option<u32>, Kind, Event);

pub(super) struct Players {
    plan: Arc<Plan>,
    /// By room: the players who may be drawn. Other threads' rooms are empty.
    present: Vec<Vec<u32>>,
    /// Those who are travelling or being respawned: the room that they left, and where they will be.
    away: HashMap<u32, (RoomId, RoomId)>,
    /// By stream: its whole mix, and the rooms where its far travel may end.
    streams: Vec<(Lottery<Kind>, Vec<RoomId>)>,
    items: Items,
}

/// The player who sends a burst.
#[derive(Clone, Copy)]
struct Actor {
    number: u32,
    /// Where the events before this one will have taken the player.
    room: RoomId,
    /// The player's place in its room's list, until it leaves that.
    seat: Option<usize>,
}

impl Players {
    pub(super) fn new(plan: Arc<Plan>) -> Self {
        let streams = plan.scenario.streams.iter().map(|stream| {
            let mix = Lottery::new(stream.mix.0.iter().copied()).expect("a mix has weight");
            let towards = plan.rooms_in(stream.towards().unwrap_or(Place::World));
            (mix, towards.filter(|&room| plan.is_reachable(room)).collect())
        });
        Self {
            present: vec![Vec::new(); plan.rooms_in(Place::World).len()],
            away: HashMap::default(),
            streams: streams.collect(),
            items: Items::of_each(*plan.scenario.world.item_kinds.get_ref(), ITEMS_OF_EACH_KIND),
            plan,
        }
    }

    pub(super) fn spawn(&self, room: RoomId, player: u32) -> Event {
        let (room, gold) = (self.plan.name_of(room), self.plan.scenario.world.gold);
        Event::Spawn { room, player: player.into(), gold, items: self.items.clone() }
    }

    pub(super) fn seat(&mut self, player: u32, room: RoomId) {
        self.present[room as usize].push(player);
    }

    /// Notes that a journey did not take place.
    pub(super) fn turn_back(&mut self, player: u32, from: RoomId, to: RoomId) {
        if let Some((_, bound_for)) = self.away.get_mut(&player).filter(|(_, bound_for)| *bound_for == to) {
            *bound_for = from;
        }
    }

    /// For a player who was away and has had all replies: the room that it left, and where it is now.
    pub(super) fn take_returned(&mut self, player: u32) -> Option<(RoomId, RoomId)> {
        self.away.remove(&player)
    }

    /// Draws where each of some bursts first looks for its player, and brings that into the cache.
    pub(super) fn draw_seats(&self, source: &Source, count: usize, random: &mut Rng, seats: &mut Vec<Seat>) {
        seats.clear();
        let Some(rooms) = &source.rooms else { return seats.resize(count, Seat::default()) };
        seats.extend((0..count).map(|_| Seat::draw(rooms, random)));
        seats.iter().for_each(|seat| prefetch(&self.present[seat.room as usize]));
        for present in seats.iter().map(|seat| &self.present[seat.room as usize]) {
            prefetch(&present[..present.len().min(FETCHED_NEIGHBOURS)]);
        }
    }

    /// Who has the seat now.
    pub(super) fn player_at(&self, seat: Seat) -> Option<u32> {
        let present = self.present.get(seat.room as usize)?;
        present.get(seat.among(present)).copied()
    }

    /// Draws one burst, or `None` if no room had the players for it. If the player's client `is_full`, the events
    /// are drawn all the same, for the count, but nobody leaves.
    pub(super) fn draw(
        &mut self,
        (source, first_seat): (&Source, Seat),
        is_full: impl Fn(u32) -> bool,
        random: &mut Rng,
        deeds: &mut Vec<Deed>,
    ) -> Option<Drawn> {
        let rooms = source.rooms.as_ref()?;
        let kind = source.first_kinds.draw(random);
        let (mut actor, first) = (0..MAX_DRAWS).find_map(|draws| {
            let drawn = if draws == 0 { first_seat } else { Seat::draw(rooms, random) };
            let (room, present) = (drawn.room, &self.present[drawn.room as usize]);
            let seat = drawn.among(present);
            let actor = Actor { number: *present.get(seat)?, room, seat: Some(seat) };
            Some((actor, self.compose(source.stream, kind, actor, random)?))
        })?;
        let held_back = is_full(actor.number);
        let mut next = Some((kind, first));
        for _ in 0..self.plan.scenario.streams[source.stream].burst() {
            let drawn = next.take().or_else(|| {
                (0..MAX_DRAWS).find_map(|_| {
                    let kind = self.streams[source.stream].0.draw(random);
                    Some((kind, self.compose(source.stream, kind, actor, random)?))
                })
            });
            let Some((kind, event)) = drawn else { break };
            match event {
                _ if held_back => {}
                Event::Travel { to, .. } => self.leave(&mut actor, self.plan.id_of(to)),
                Event::Despawn { .. } => {
                    let room = actor.room;
                    self.leave(&mut actor, room);
                }
                _ => {}
            }
            deeds.push(((!kind.is_servers()).then_some(actor.number), kind, event));
            if kind == Kind::Respawn {
                deeds.push((Some(actor.number), kind, self.spawn(actor.room, actor.number)));
            }
        }
        Some(Drawn { held_back })
    }

    fn leave(&mut self, actor: &mut Actor, bound_for: RoomId) {
        if let Some(seat) = actor.seat.take() {
            self.present[actor.room as usize].swap_remove(seat);
        }
        self.away.entry(actor.number).or_insert((actor.room, bound_for)).1 = bound_for;
        actor.room = bound_for;
    }

    /// `None` if the player can't do this where it is.
    fn compose(&self, stream: usize, kind: Kind, actor: Actor, random: &mut Rng) -> Option<Event> {
        let (room, player) = (self.plan.name_of(actor.room), Name::number(actor.number));
        let (settings, region) = (&self.plan.scenario.streams[stream], room.region);
        Some(match kind {
            Kind::Walk => {
                Event::Walk { room, player, x: random.random_range(-1000..=1000), y: random.random_range(-1000..=1000) }
            }
            Kind::Trade => {
                let partner = Name::number(self.partner(actor, random)?);
                let (seller, buyer) = if random.random() { (player, partner) } else { (partner, player) };
                let item = Name::item(random.random_range(0..self.items.0.len() as u32));
                Event::Trade { room, seller, buyer, item, count: 1, price: random.random_range(1..=100) }
            }
            Kind::Say => Event::Say { room, player, text: chatter(settings.text_bytes(), random) },
            Kind::Inspect => Event::Inspect { room, player },
            Kind::Look => Event::Look { room },
            Kind::Ledger => Event::Ledger { room },
            Kind::Travel => {
                let to = self.nearby(settings, actor.room, random)?;
                Event::Travel { on: Scope::Region(region), player, from: room, to: self.plan.name_of(to) }
            }
            Kind::TravelFar => {
                let to = *self.streams[stream].1.choose(random).filter(|&&to| to != actor.room)?;
                Event::Travel { on: Scope::World, player, from: room, to: self.plan.name_of(to) }
            }
            Kind::Respawn => Event::Despawn { room, player },
            Kind::Grant => Event::Grant { room, player, gold: random.random_range(1..=100) },
            Kind::SetTax => Event::SetTax { region, percent: random.random_range(0..=20) },
            Kind::Collect => Event::Collect { region },
            Kind::Audit => Event::Audit { on: Scope::Region(region) },
            Kind::AuditWorld => Event::Audit { on: Scope::World },
            Kind::Fund => Event::Fund { region, gold: random.random_range(1..=100) },
        })
    }

    fn partner(&self, actor: Actor, random: &mut Rng) -> Option<u32> {
        let present = &self.present[actor.room as usize];
        match actor.seat {
            None => present.choose(random).copied(),
            Some(_) if present.len() < 2 => None,
            Some(seat) => Some(present[(seat + random.random_range(1..present.len())) % present.len()]),
        }
    }

    /// Another room of the same region, and of `towards` if the stream has that.
    fn nearby(&self, stream: &Stream, from: RoomId, random: &mut Rng) -> Option<RoomId> {
        let region = self.plan.rooms_in(Place::Region(self.plan.region_of(from)));
        let towards = self.plan.rooms_in(stream.towards().unwrap_or(Place::World));
        let both = region.start.max(towards.start)..region.end.min(towards.end);
        let to = (!both.is_empty()).then(|| random.random_range(both))?;
        (to != from && self.plan.is_reachable(to)).then_some(to)
    }
}

/// A room, and how far along its list of players. That list may change before the seat is used.
#[derive(Clone, Copy, Default)]
pub(super) struct Seat {
    room: RoomId,
    fraction: u32,
}

impl Seat {
    fn draw(rooms: &Lottery<RoomId>, random: &mut Rng) -> Self {
        Self { room: rooms.draw(random), fraction: random.random() }
    }

    fn among(self, present: &[u32]) -> usize {
        ((u64::from(self.fraction) * present.len() as u64) >> 32) as usize
    }
}

/// A burst that was drawn.
pub(super) struct Drawn {
    /// It must not be sent.
    pub held_back: bool,
}

/// Random letters, so that no layer can save on them by compression.
fn chatter(bytes: usize, random: &mut Rng) -> Box<str> {
    let mut letters = vec![0_u8; bytes];
    random.fill(&mut letters[..]);
    letters.iter_mut().for_each(|byte| *byte = b"abcdefghijklmnopqrstuvwxyz .,!? "[usize::from(*byte % 32)]);
    String::from_utf8(letters).expect("they are letters").into()
}
