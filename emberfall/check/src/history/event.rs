//! Emberfall's events, and the calls that carry them.

use std::sync::Arc;

use loom_protocol::{BadPath, Encoding, Path, Payload};
use serde::{Deserialize, Serialize};

use super::name::push_decimal;
use super::{Name, Room};

/// An event with its target. `emberfall/README.md` says what each does.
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
        self.target_by_way_of(&mut Vec::new())
    }

    /// The same, for senders that reuse a buffer.
    pub fn target_by_way_of(&self, buffer: &mut Vec<u8>) -> Result<Path, BadPath> {
        buffer.clear();
        self.push_target(buffer);
        str::from_utf8(buffer).map_err(|_| BadPath)?.parse()
    }

    fn push_target(&self, text: &mut Vec<u8>) {
        match *self {
            Self::Walk { room, player, .. } | Self::Inspect { room, player } => {
                room.push_to(text);
                text.extend_from_slice(b"/player:");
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
                text.extend_from_slice(b"/region:");
                region.push_to(text);
            }
            Self::Travel { on: Scope::World, .. }
            | Self::Audit { on: Scope::World }
            | Self::OpenRegion { .. }
            | Self::Fund { .. } => text.push(b'/'),
        }
    }

    /// The call's `args`.
    pub fn args(&self, encoding: Encoding) -> Payload {
        let mut args = Payload { encoding, bytes: Vec::new() };
        self.write_args(&mut args);
        args
    }

    /// Replaces what `args` holds, in its encoding.
    pub fn write_args(&self, args: &mut Payload) {
        use Value::{Name, Number};
        let fields: &[(&str, Value<'_>)] = match *self {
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
        args.bytes.clear();
        Writer(args).map(fields.iter().map(|(key, value)| (Value::Key(key), *value)));
    }
}

#[derive(Clone, Copy)]
enum Value<'a> {
    Number(i64),
    /// A short text that needs no escapes.
    Key(&'a str),
    Name(Name),
    Room(Room),
    Text(&'a str),
    Items(&'a Items),
}

/// Writes JSON or MessagePack. The runner does this millions of times a second, so numbered names skip `serde`.
struct Writer<'a>(&'a mut Payload);

impl Writer<'_> {
    fn map<'v>(&mut self, entries: impl ExactSizeIterator<Item = (Value<'v>, Value<'v>)>) {
        match self.0.encoding {
            Encoding::Json => self.0.bytes.push(b'{'),
            Encoding::Binary => _ = rmp::encode::write_map_len(&mut self.0.bytes, entries.len() as u32),
        }
        for (at, (key, value)) in entries.enumerate() {
            if at > 0 {
                self.punctuate(b',');
            }
            self.value(key);
            self.punctuate(b':');
            self.value(value);
        }
        self.punctuate(b'}');
    }

    fn value(&mut self, value: Value<'_>) {
        match value {
            Value::Number(number) if self.0.encoding == Encoding::Binary => {
                _ = rmp::encode::write_sint(&mut self.0.bytes, number);
            }
            Value::Number(number) => {
                if number < 0 {
                    self.0.bytes.push(b'-');
                }
                push_decimal(&mut self.0.bytes, number.unsigned_abs().try_into().expect("amounts have 32 bits"));
            }
            Value::Key(key) => self.short_text(|bytes| bytes.extend_from_slice(key.as_bytes())),
            Value::Name(name) if name.is_numbered() => self.short_text(|bytes| name.push_to(bytes)),
            Value::Name(name) => self.text(&name.to_string()),
            Value::Room(room) => self.text(&room.to_string()),
            Value::Text(text) => self.text(text),
            Value::Items(items) => self.items(items),
        }
    }

    fn items(&mut self, items: &Items) {
        self.map(items.0.iter().map(|&(item, count)| (Value::Name(item), Value::Number(count.into()))));
    }

    /// `write` adds under 32 bytes, which need no escapes.
    fn short_text(&mut self, write: impl FnOnce(&mut Vec<u8>)) {
        let Payload { encoding, bytes } = self.0;
        let first = bytes.len();
        bytes.push(b'"');
        write(bytes);
        match encoding {
            Encoding::Json => bytes.push(b'"'),
            Encoding::Binary => bytes[first] = rmp::Marker::FixStr((bytes.len() - first - 1) as u8).to_u8(),
        }
    }

    fn text(&mut self, text: &str) {
        match self.0.encoding {
            Encoding::Json => _ = serde_json::to_writer(&mut self.0.bytes, text),
            Encoding::Binary => _ = rmp::encode::write_str(&mut self.0.bytes, text),
        }
    }

    fn punctuate(&mut self, mark: u8) {
        if self.0.encoding == Encoding::Json {
            self.0.bytes.push(mark);
        }
    }
}
