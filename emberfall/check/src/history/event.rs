//! Emberfall's events, and the calls that carry them.

use std::sync::Arc;

use loom_protocol::{BadPath, Encoding, Path, Payload};
use serde::ser::{SerializeMap, Serializer};
use serde::{Deserialize, Serialize};

use super::{Name, Room};

/// An event with its target. `docs/emberfall.md` says what each does.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[expect(missing_docs, reason = "the names are those of the table of events")]
pub enum Event {
    Walk { room: Room, player: Name, x: i32, y: i32 },
    Inspect { room: Room, player: Name },
    Spawn { room: Room, player: Name, gold: u32, items: Items },
    Despawn { room: Room, player: Name },
    Trade { room: Room, seller: Name, buyer: Name, item: Name, count: u32, price: u32 },
    Say { room: Room, player: Name, text: Box<str> },
    Look { room: Room },
    Ledger { room: Room },
    OpenRoom { room: Room },
    Grant { room: Room, player: Name, gold: u32 },
    SetTax { region: Name, percent: u8 },
    Collect { region: Name },
    Travel { on: Scope, player: Name, from: Room, to: Room },
    Audit { on: Scope },
    OpenRegion { region: Name, treasury: u32 },
    Fund { region: Name, gold: u32 },
}

/// The target of an event that both regions and the world take.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Scope {
    /// `/`.
    World,
    /// `/region:NAME`.
    Region(Name),
}

/// What a player is spawned with. Clones share one list, so make it once.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Items(pub Arc<Vec<(Name, u32)>>);

impl Items {
    /// `count` of each of `item0`, `item1`, ….
    pub fn of_each(kinds: u32, count: u32) -> Self {
        Self(Arc::new((0..kinds).map(|kind| (Name::item(kind), count)).collect()))
    }
}

impl Event {
    /// The call's `event`.
    pub fn name(&self) -> &'static str {
        match self {
            Self::Walk { .. } => "walk",
            Self::Inspect { .. } => "inspect",
            Self::Spawn { .. } => "spawn",
            Self::Despawn { .. } => "despawn",
            Self::Trade { .. } => "trade",
            Self::Say { .. } => "say",
            Self::Look { .. } => "look",
            Self::Ledger { .. } => "ledger",
            Self::OpenRoom { .. } => "open_room",
            Self::Grant { .. } => "grant",
            Self::SetTax { .. } => "set_tax",
            Self::Collect { .. } => "collect",
            Self::Travel { .. } => "travel",
            Self::Audit { .. } => "audit",
            Self::OpenRegion { .. } => "open_region",
            Self::Fund { .. } => "fund",
        }
    }

    /// The call's `to`. It fails only if a name in it is malformed.
    pub fn target(&self) -> Result<Path, BadPath> {
        let mut text = String::with_capacity(48);
        self.push_target(&mut text);
        text.as_str().parse()
    }

    /// Appends the call's `to`, for senders that reuse a buffer.
    pub fn push_target(&self, text: &mut String) {
        match *self {
            Self::Walk { room, player, .. } | Self::Inspect { room, player } => {
                room.push_to(text);
                text.push_str("/player:");
                player.push_to(text);
            }
            Self::Spawn { room, .. }
            | Self::Despawn { room, .. }
            | Self::Trade { room, .. }
            | Self::Say { room, .. }
            | Self::Look { room }
            | Self::Ledger { room } => room.push_to(text),
            Self::OpenRoom { room: Room { region, .. } }
            | Self::Grant { room: Room { region, .. }, .. }
            | Self::SetTax { region, .. }
            | Self::Collect { region }
            | Self::Travel { on: Scope::Region(region), .. }
            | Self::Audit { on: Scope::Region(region) } => {
                text.push_str("/region:");
                region.push_to(text);
            }
            Self::Travel { on: Scope::World, .. }
            | Self::Audit { on: Scope::World }
            | Self::OpenRegion { .. }
            | Self::Fund { .. } => text.push('/'),
        }
    }

    /// The call's `args`.
    pub fn args(&self, encoding: Encoding) -> Payload {
        let mut bytes = Vec::with_capacity(96);
        match encoding {
            Encoding::Json => serde_json::to_writer(&mut bytes, &Args(self)).expect("keys are strings"),
            Encoding::Binary => rmp_serde::encode::write(&mut bytes, &Args(self)).expect("lengths are known"),
        }
        Payload { encoding, bytes }
    }
}

struct Args<'a>(&'a Event);

enum Value<'a> {
    Number(i64),
    Name(Name),
    Room(Room),
    Text(&'a str),
    Items(&'a Items),
}

impl Serialize for Args<'_> {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        use Value::{Name, Number};
        let fields: &[(&str, Value<'_>)] = match *self.0 {
            Event::Walk { x, y, .. } => &[("x", Number(x.into())), ("y", Number(y.into()))],
            Event::Spawn { player, gold, ref items, .. } => {
                &[("player", Name(player)), ("gold", Number(gold.into())), ("items", Value::Items(items))]
            }
            Event::Despawn { player, .. } => &[("player", Name(player))],
            Event::Trade { seller, buyer, item, count, price, .. } => &[
                ("seller", Name(seller)),
                ("buyer", Name(buyer)),
                ("item", Name(item)),
                ("count", Number(count.into())),
                ("price", Number(price.into())),
            ],
            Event::Say { player, ref text, .. } => &[("player", Name(player)), ("text", Value::Text(text))],
            Event::OpenRoom { room } => &[("room", Name(room.name))],
            Event::Grant { room, player, gold } => {
                &[("room", Name(room.name)), ("player", Name(player)), ("gold", Number(gold.into()))]
            }
            Event::SetTax { percent, .. } => &[("percent", Number(percent.into()))],
            Event::Travel { player, from, to, .. } => {
                &[("player", Name(player)), ("from", Value::Room(from)), ("to", Value::Room(to))]
            }
            Event::OpenRegion { region, treasury } => {
                &[("region", Name(region)), ("treasury", Number(treasury.into()))]
            }
            Event::Fund { region, gold } => &[("region", Name(region)), ("gold", Number(gold.into()))],
            Event::Inspect { .. }
            | Event::Look { .. }
            | Event::Ledger { .. }
            | Event::Collect { .. }
            | Event::Audit { .. } => &[],
        };
        let mut map = serializer.serialize_map(Some(fields.len()))?;
        for (key, value) in fields {
            map.serialize_entry(key, value)?;
        }
        map.end()
    }
}

impl Serialize for Value<'_> {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        match self {
            Self::Number(number) => serializer.serialize_i64(*number),
            Self::Name(name) => serializer.collect_str(name),
            Self::Room(room) => serializer.collect_str(room),
            Self::Text(text) => serializer.serialize_str(text),
            Self::Items(items) => {
                serializer.collect_map(items.0.iter().map(|&(item, count)| (Self::Name(item), count)))
            }
        }
    }
}
