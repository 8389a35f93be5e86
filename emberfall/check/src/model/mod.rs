//! The rules of `emberfall/README.md`, run one event at a time on one machine.
//!
//! Outside the focus the model knows which rooms exist and how much gold there is in all, and believes the rest.
//! Sums wrap, so that no reply, however wrong, can make it panic.

mod footprint;
mod player;
mod regions;
mod rooms;

use std::collections::VecDeque;

pub(crate) use footprint::{Cell, Footprint, Mode};
use loom_protocol::is_name;
use loom_units::HashMap;
use player::Player;

use crate::{Answer, Code, Digest, Entry, Event, Focus, Name, Room, Scope, Share};

pub(crate) const FIRST_TAX: u8 = 5;
const LEDGER_LENGTH: usize = 64;
const MAX_TEXT_BYTES: usize = 1024;

/// The world, as it should be after the events so far.
pub(crate) struct Model {
    focus: Focus,
    /// For a check of one load machine's rooms. The others are treated as outside the focus.
    share: Option<Share>,
    minted: u64,
    totals: Totals,
    regions: HashMap<Name, RegionState>,
    rooms: HashMap<Room, RoomState>,
    /// What the last event read and changed.
    pub(crate) footprint: Footprint,
}

/// Counted from what comes in and goes out, never by summing: so an audit that agrees shows that gold is conserved.
#[derive(Default)]
struct Totals {
    players: u64,
    gold: u64,
}

struct RegionState {
    treasury: u64,
    tax: u8,
    rooms: Vec<Name>,
    totals: Totals,
}

#[derive(Default)]
struct RoomState {
    players: HashMap<Name, Player>,
    pockets: u64,
    till: u64,
    trades: u64,
    ledger: VecDeque<Entry>,
}

/// A result, or why the event is rejected.
type Ruling = Result<Answer, Code>;

impl Model {
    pub(crate) fn new(focus: Focus) -> Self {
        let (regions, rooms) = Default::default();
        Self {
            focus,
            share: None,
            minted: 0,
            totals: Totals::default(),
            regions,
            rooms,
            footprint: Footprint::default(),
        }
    }

    pub(crate) fn limited_to(self, share: Option<&Share>) -> Self {
        Self { share: share.cloned(), ..self }
    }

    fn knows_room(&self, room: Room) -> bool {
        self.focus.covers(room.region) && self.share.as_ref().is_none_or(|share| share.has_room(room))
    }

    fn knows_treasury(&self, region: Name) -> bool {
        self.focus.covers(region) && self.share.as_ref().is_none_or(|share| share.has_whole(region))
    }

    /// Runs an event, and says what its reply should be. `observed` only fills in what lies outside the focus.
    pub(crate) fn run(&mut self, event: &Event, observed: Answer) -> Answer {
        self.footprint.0.clear();
        self.rule(event, observed).unwrap_or_else(Answer::Rejected)
    }

    /// Brings the players of events that are about to run into the cache. Running them misses it several times each, one
    /// miss after the other, while the misses of these short loops overlap.
    pub(crate) fn prefetch<'e>(&self, events: impl Iterator<Item = &'e Event>) {
        let mut wanted = Vec::new();
        for event in events {
            match *event {
                Event::Trade { room, seller, buyer, .. } => {
                    wanted.extend(self.rooms.get(&room).into_iter().flat_map(|room| [(room, seller), (room, buyer)]));
                }
                Event::Walk { room, player, .. }
                | Event::Inspect { room, player }
                | Event::Say { room, player, .. } => {
                    wanted.extend(self.rooms.get(&room).map(|room| (room, player)));
                }
                _ => {}
            }
        }
        let players = Vec::from_iter(wanted.iter().filter_map(|(room, name)| room.players.get(name)));
        for player in players {
            player.prefetch();
        }
    }

    fn rule(&mut self, event: &Event, observed: Answer) -> Ruling {
        match *event {
            Event::Walk { room, player, x, y } => self.walk(room, player, (x, y), observed),
            Event::Inspect { room, player } => self.inspect(room, player, observed),
            Event::Spawn { room, player, gold, ref items } => {
                self.spawn(room, player, Player::new(gold, items), observed)
            }
            Event::Despawn { room, player } => self.despawn(room, player, observed),
            Event::Trade { room, seller, buyer, item, count, price } => {
                self.trade(room, Entry { entry: 0, seller, buyer, item, count, price }, observed)
            }
            Event::Say { room, player, .. } => self.say(room, player),
            Event::Look { room } => self.look(room),
            Event::Ledger { room } => self.ledger(room),
            Event::OpenRoom { room } => self.open_room(room),
            Event::Grant { room, player, gold } => self.grant(room, player, gold.into(), observed),
            Event::SetTax { region, percent } => self.set_tax(region, percent),
            Event::Collect { region } => self.collect(region, observed),
            Event::Travel { on, player, from, to } => self.travel(on, player, from, to, observed),
            Event::Audit { on } => self.audit(on),
            Event::OpenRegion { region, treasury } => self.open_region(region, treasury.into()),
            Event::Fund { region, gold } => self.fund(region, gold.into(), observed),
        }
    }

    /// A room's view as a server sees it. None if the room is missing, or has a player of whom something is not known.
    pub(crate) fn view(&self, room: Room) -> Option<Digest> {
        let state = self.rooms.get(&room).filter(|_| self.knows_room(room))?;
        let players = state.players.iter().map(|(&name, player)| player.view(name)).collect::<Option<_>>()?;
        Some(Digest::of_room(self.regions[&room.region].tax.into(), state.till, state.ledger.iter().copied(), players))
    }

    /// Events that change nothing, and together reveal all the state in focus.
    pub(crate) fn closing_reads(&self) -> Vec<Event> {
        let mut reads = vec![Event::Audit { on: Scope::World }];
        for (&region, state) in self.regions.iter().filter(|(region, _)| self.focus.covers(**region)) {
            let rooms = state.rooms.iter().map(|&name| Room { region, name }).filter(|&room| self.knows_room(room));
            if self.share.is_some() && rooms.clone().next().is_none() {
                continue;
            }
            // Nothing only reads a treasury or `minted`, but funding with nothing shows both.
            reads.extend([Event::Audit { on: Scope::Region(region) }, Event::Fund { region, gold: 0 }]);
            for room in rooms {
                reads.extend([Event::Look { room }, Event::Ledger { room }]);
                reads.extend(self.rooms[&room].players.keys().map(|&player| Event::Inspect { room, player }));
            }
        }
        reads
    }

    /// How many players in focus were inspected after their last change, and how many there are.
    pub(crate) fn confirmed_players(&self) -> (usize, usize) {
        let players = || self.rooms.values().flat_map(|room| room.players.values());
        (players().filter(|player| player.confirmed).count(), players().count())
    }
}

impl Totals {
    fn add(&mut self, players: i64, gold: u64) {
        self.players = self.players.wrapping_add_signed(players);
        self.gold = self.gold.wrapping_add(gold);
    }
}

/// Whether the event must be served, as opposed to refused as a `bad_request`.
pub(crate) fn is_well_formed(event: &Event) -> bool {
    let good = |name: &Name| name.is_numbered() || is_name(&name.to_string());
    let in_room = |room: Room, names: &[Name]| [room.region, room.name].iter().chain(names).all(good);
    let good_scope = |scope| if let Scope::Region(region) = scope { good(&region) } else { true };
    match *event {
        Event::Walk { room, player, .. }
        | Event::Inspect { room, player }
        | Event::Despawn { room, player }
        | Event::Grant { room, player, .. } => in_room(room, &[player]),
        Event::Spawn { room, player, ref items, .. } => {
            in_room(room, &[player]) && items.0.iter().all(|held| good(&held.0))
        }
        Event::Trade { room, seller, buyer, item, .. } => in_room(room, &[seller, buyer, item]),
        Event::Say { room, player, ref text } => in_room(room, &[player]) && text.len() <= MAX_TEXT_BYTES,
        Event::Look { room } | Event::Ledger { room } | Event::OpenRoom { room } => in_room(room, &[]),
        Event::SetTax { region, percent } => good(&region) && percent <= 100,
        Event::Collect { region } | Event::OpenRegion { region, .. } | Event::Fund { region, .. } => good(&region),
        Event::Travel { on, player, from, to } => good_scope(on) && in_room(from, &[player]) && in_room(to, &[]),
        Event::Audit { on } => good_scope(on),
    }
}
