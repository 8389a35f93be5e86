//! What came back: results, rejections and outputs, read from their payloads into a few words each.
//!
//! Inventories, ledgers and texts are kept only as digests, which the model can compute too.

use std::fmt;

use loom_protocol::{Encoding, ErrorCode, Outcome, Payload, Stamp};
use loom_units::{Random, stable_hash};
use serde::de::{DeserializeOwned, Deserializer, MapAccess, Visitor};
use serde::{Deserialize, Serialize};

use super::{Event, Name, numbers};

/// How a call ended.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Ending {
    /// The event took this place in the order.
    Decided(Stamp, Answer),
    /// A final error.
    Refused(ErrorCode),
    /// No final reply came, so the event may or may not have been applied.
    Unknown,
    /// Every copy was declined, and the client gave the event up. It must never be applied.
    GivenUp,
}

impl Ending {
    /// Reads the last reply to `event`.
    pub fn of(event: &Event, outcome: &Outcome) -> Self {
        match outcome {
            Outcome::Ok(stamp, result) => Self::Decided(*stamp, Answer::read(event, result).unwrap_or(Answer::Garbled)),
            Outcome::Rejected(stamp, why) => Self::Decided(*stamp, Answer::Rejected(Code::of(&why.code))),
            Outcome::Error(error) if error.is_declined => Self::GivenUp,
            Outcome::Error(error) if error.code.is_retryable() => Self::Unknown,
            Outcome::Error(error) => Self::Refused(error.code),
        }
    }
}

/// An event's result or rejection.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[expect(missing_docs, reason = "the names are those of the table of events")]
pub enum Answer {
    /// `{}`.
    Done,
    Walked {
        steps: u64,
    },
    Inspected {
        gold: u64,
        items: Digest,
        x: i32,
        y: i32,
        steps: u64,
    },
    /// The result of `despawn` and of `travel`.
    Carried {
        gold: u64,
    },
    Traded {
        entry: u64,
        fee: u64,
        seller_gold: u64,
        buyer_gold: u64,
    },
    Looked {
        players: u32,
        gold: u64,
        till: u64,
        tax: u8,
        trades: u64,
    },
    Ledger {
        entries: u32,
        digest: Digest,
    },
    Granted {
        treasury: u64,
        gold: u64,
    },
    Taxed {
        rooms: u64,
    },
    Collected {
        collected: u64,
        treasury: u64,
    },
    Audited {
        players: u64,
        gold: u64,
    },
    Funded {
        minted: u64,
        treasury: u64,
    },
    Rejected(Code),
    /// A result without the fields that it should have.
    Garbled,
}

/// A rejection's code.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[expect(missing_docs, reason = "the names are those of the table of events")]
pub enum Code {
    NoSuchContext,
    Exists,
    NoSuchPlayer,
    NoSuchRoom,
    NoSuchRegion,
    SamePlayer,
    SameRoom,
    Outside,
    NotEnoughItems,
    NotEnoughGold,
    /// One that the rules never give, such as `handler_failed`.
    Other(Name),
}

impl Code {
    fn of(code: &str) -> Self {
        match code {
            "no_such_context" => Self::NoSuchContext,
            "exists" => Self::Exists,
            "no_such_player" => Self::NoSuchPlayer,
            "no_such_room" => Self::NoSuchRoom,
            "no_such_region" => Self::NoSuchRegion,
            "same_player" => Self::SamePlayer,
            "same_room" => Self::SameRoom,
            "outside" => Self::Outside,
            "not_enough_items" => Self::NotEnoughItems,
            "not_enough_gold" => Self::NotEnoughGold,
            other => Self::Other(Name::new(other)),
        }
    }
}

/// Stands for an inventory, a ledger or a text.
#[derive(Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Digest(pub u64);

impl Digest {
    /// An inventory's digest is linear in its counts, so it can follow trades even where the counts are unknown.
    pub(crate) fn with_items(self, item: Name, count: u64) -> Self {
        Self(self.0.wrapping_add(item.fingerprint().wrapping_mul(count)))
    }

    /// A ledger's digest, after one more entry.
    pub(crate) fn with_entry(self, entry: &Entry) -> Self {
        let Entry { entry, seller, buyer, item, count, price } = *entry;
        let words = [entry, seller.fingerprint(), buyer.fingerprint(), item.fingerprint(), count.into(), price.into()];
        Self(words.into_iter().fold(self.0, |digest, word| Random(digest ^ word).next_u64()))
    }

    pub(crate) fn of_text(text: &str) -> Self {
        Self(stable_hash(text.as_bytes()))
    }
}

impl fmt::Debug for Digest {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "#{:016x}", self.0)
    }
}

/// A line of a room's ledger.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[expect(missing_docs, reason = "the names are those of the table of events")]
pub struct Entry {
    pub entry: u64,
    pub seller: Name,
    pub buyer: Name,
    pub item: Name,
    pub count: u32,
    pub price: u32,
}

/// The `data` of an output.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[expect(missing_docs, reason = "the names are those of the list of outputs")]
pub enum Emitted {
    Traded(Entry),
    Said { player: Name, text: Digest },
    Left { player: Name },
    Arrived { player: Name },
    Tax { percent: u8 },
    Garbled,
}

impl Emitted {
    /// Reads an output's `data`.
    pub fn of(data: &Payload) -> Self {
        Self::read(data).unwrap_or(Self::Garbled)
    }

    fn read(data: &Payload) -> Option<Self> {
        Some(match decode(data)? {
            OutputFields { traded: Some(entry), .. } => Self::Traded(entry.into()),
            OutputFields { said: Some(said), .. } => {
                Self::Said { player: said.player?.0, text: Digest::of_text(&said.text?) }
            }
            OutputFields { left: Some(left), .. } => Self::Left { player: left.player?.0 },
            OutputFields { arrived: Some(arrived), .. } => Self::Arrived { player: arrived.player?.0 },
            OutputFields { tax, .. } => Self::Tax { percent: tax?.percent? },
        })
    }
}

impl Answer {
    fn read(event: &Event, result: &Payload) -> Option<Self> {
        let quickly = match event {
            Event::Walk { .. } => numbers::read(result, ["steps"]).map(|[steps]| Self::Walked { steps }),
            Event::Trade { .. } => numbers::read(result, ["entry", "fee", "seller_gold", "buyer_gold"])
                .map(|[entry, fee, seller_gold, buyer_gold]| Self::Traded { entry, fee, seller_gold, buyer_gold }),
            _ => None,
        };
        quickly.or_else(|| Self::read_any(event, result))
    }

    fn read_any(event: &Event, result: &Payload) -> Option<Self> {
        let got: ResultFields = decode(result)?;
        Some(match event {
            Event::Spawn { .. } | Event::Say { .. } | Event::OpenRoom { .. } | Event::OpenRegion { .. } => Self::Done,
            Event::Walk { .. } => Self::Walked { steps: got.steps? },
            Event::Inspect { .. } => {
                Self::Inspected { gold: got.gold?, items: got.items?.0, x: got.x?, y: got.y?, steps: got.steps? }
            }
            Event::Despawn { .. } | Event::Travel { .. } => Self::Carried { gold: got.gold? },
            Event::Trade { .. } => Self::Traded {
                entry: got.entry?,
                fee: got.fee?,
                seller_gold: got.seller_gold?,
                buyer_gold: got.buyer_gold?,
            },
            Event::Look { .. } => Self::Looked {
                players: got.players?.try_into().ok()?,
                gold: got.gold?,
                till: got.till?,
                tax: got.tax?,
                trades: got.trades?,
            },
            Event::Ledger { .. } => Self::of_ledger(got.entries?.into_iter().map(Entry::from)),
            Event::Grant { .. } => Self::Granted { treasury: got.treasury?, gold: got.gold? },
            Event::SetTax { .. } => Self::Taxed { rooms: got.rooms? },
            Event::Collect { .. } => Self::Collected { collected: got.collected?, treasury: got.treasury? },
            Event::Audit { .. } => Self::Audited { players: got.players?, gold: got.gold? },
            Event::Fund { .. } => Self::Funded { minted: got.minted?, treasury: got.treasury? },
        })
    }

    pub(crate) fn of_ledger(entries: impl ExactSizeIterator<Item = Entry>) -> Self {
        let count = entries.len() as u32;
        Self::Ledger { entries: count, digest: entries.fold(Digest(0), |digest, entry| digest.with_entry(&entry)) }
    }
}

fn decode<T: DeserializeOwned>(payload: &Payload) -> Option<T> {
    match payload.encoding {
        Encoding::Json => serde_json::from_slice(&payload.bytes).ok(),
        Encoding::Binary => rmp_serde::from_slice(&payload.bytes).ok(),
    }
}

/// Every field that any result has.
#[derive(Deserialize)]
struct ResultFields {
    steps: Option<u64>,
    gold: Option<u64>,
    items: Option<Inventory>,
    x: Option<i32>,
    y: Option<i32>,
    entry: Option<u64>,
    fee: Option<u64>,
    seller_gold: Option<u64>,
    buyer_gold: Option<u64>,
    players: Option<u64>,
    till: Option<u64>,
    tax: Option<u8>,
    trades: Option<u64>,
    entries: Option<Vec<EntryFields>>,
    treasury: Option<u64>,
    rooms: Option<u64>,
    collected: Option<u64>,
    minted: Option<u64>,
}

#[derive(Deserialize)]
struct OutputFields {
    traded: Option<EntryFields>,
    said: Option<Details>,
    left: Option<Details>,
    arrived: Option<Details>,
    tax: Option<Details>,
}

#[derive(Deserialize)]
struct Details {
    player: Option<Spelled>,
    text: Option<String>,
    percent: Option<u8>,
}

#[derive(Deserialize)]
struct EntryFields {
    entry: u64,
    seller: Spelled,
    buyer: Spelled,
    item: Spelled,
    count: u32,
    price: u32,
}

impl From<EntryFields> for Entry {
    fn from(EntryFields { entry, seller, buyer, item, count, price }: EntryFields) -> Self {
        Self { entry, seller: seller.0, buyer: buyer.0, item: item.0, count, price }
    }
}

/// A name read from a string, without allocating.
struct Spelled(Name);

impl<'de> Deserialize<'de> for Spelled {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        struct Text;
        impl Visitor<'_> for Text {
            type Value = Spelled;

            fn expecting(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
                f.write_str("a name")
            }

            fn visit_str<E>(self, text: &str) -> Result<Spelled, E> {
                Ok(Spelled(Name::new(text)))
            }
        }
        deserializer.deserialize_str(Text)
    }
}

/// A map of items read straight into its digest.
struct Inventory(Digest);

impl<'de> Deserialize<'de> for Inventory {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        deserializer.deserialize_map(Self(Digest(0)))
    }
}

impl<'de> Visitor<'de> for Inventory {
    type Value = Self;

    fn expecting(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("a map from items to counts above zero")
    }

    fn visit_map<A: MapAccess<'de>>(mut self, mut map: A) -> Result<Self, A::Error> {
        while let Some((Spelled(item), count)) = map.next_entry::<_, std::num::NonZeroU64>()? {
            self.0 = self.0.with_items(item, count.get());
        }
        Ok(self)
    }
}
