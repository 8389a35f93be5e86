//! Names in four bytes, so that events are small.

use std::fmt;
use std::num::NonZeroU32;
use std::sync::{LazyLock, PoisonError, RwLock};

use loom_protocol::Path;
use loom_units::{HashMap, Random, stable_hash};
use serde::{Deserialize, Serialize};

/// The name of a region, room, player, item or node.
///
/// The scenarios' own names (`7`, `item7`) are held as their numbers. Any other text goes into a table that lasts as
/// long as the process.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
#[serde(from = "Spelling", into = "Spelling")]
pub struct Name(NonZeroU32);

/// A name as files hold it: without reference to any process's table.
#[derive(Serialize, Deserialize)]
enum Spelling {
    Number(u32),
    Item(u32),
    Text(String),
}

const PAYLOAD_BITS: u32 = 30;
const NUMBER: u32 = 1;
const ITEM: u32 = 2;
const TEXT: u32 = 3;

#[derive(Default)]
struct Table {
    texts: Vec<&'static str>,
    places: HashMap<&'static str, u32>,
}

static TABLE: LazyLock<RwLock<Table>> = LazyLock::new(RwLock::default);

impl Name {
    /// The name with this text, which need not be well formed.
    pub fn new(text: &str) -> Self {
        if let Some(number) = canonical(text) {
            return Self::pack(NUMBER, number);
        }
        if let Some(number) = text.strip_prefix("item").and_then(canonical) {
            return Self::pack(ITEM, number);
        }
        if let Some(&place) = TABLE.read().unwrap_or_else(PoisonError::into_inner).places.get(text) {
            return Self::pack(TEXT, place);
        }
        let Table { texts, places } = &mut *TABLE.write().unwrap_or_else(PoisonError::into_inner);
        let text: &'static str = text.to_owned().leak();
        let place = places.entry(text).or_insert_with(|| {
            texts.push(text);
            texts.len() as u32 - 1
        });
        Self::pack(TEXT, *place)
    }

    /// The name that is this number in decimal.
    pub fn number(number: u32) -> Self {
        if number >> PAYLOAD_BITS == 0 { Self::pack(NUMBER, number) } else { Self::new(&number.to_string()) }
    }

    /// The name `item0`, `item1`, ….
    pub fn item(number: u32) -> Self {
        if number >> PAYLOAD_BITS == 0 { Self::pack(ITEM, number) } else { Self::new(&format!("item{number}")) }
    }

    /// The inverse of [`Name::number`], below 2^30.
    pub fn as_number(self) -> Option<u32> {
        let (form, payload) = self.unpack();
        (form == NUMBER).then_some(payload)
    }

    /// Whether it is one of the scenarios' own names, which are all well formed.
    pub(crate) fn is_numbered(self) -> bool {
        self.unpack().0 != TEXT
    }

    /// An odd hash that is the same in every process.
    pub(crate) fn fingerprint(self) -> u64 {
        let seed = match self.unpack() {
            (TEXT, place) => stable_hash(text_at(place).as_bytes()),
            _ => self.0.get().into(),
        };
        Random(seed).next_u64() | 1
    }

    /// Appends the text, faster than `write!` does.
    pub(crate) fn push_to(self, text: &mut Vec<u8>) {
        match self.unpack() {
            (NUMBER, number) => push_decimal(text, number),
            (ITEM, number) => {
                text.extend_from_slice(b"item");
                push_decimal(text, number);
            }
            (_, place) => text.extend_from_slice(text_at(place).as_bytes()),
        }
    }

    fn pack(form: u32, payload: u32) -> Self {
        Self(NonZeroU32::new(form << PAYLOAD_BITS | payload).expect("no form is zero"))
    }

    fn unpack(self) -> (u32, u32) {
        (self.0.get() >> PAYLOAD_BITS, self.0.get() & ((1 << PAYLOAD_BITS) - 1))
    }
}

fn text_at(place: u32) -> &'static str {
    TABLE.read().unwrap_or_else(PoisonError::into_inner).texts[place as usize]
}

/// The number that `text` is the one usual spelling of, if it fits a name.
fn canonical(text: &str) -> Option<u32> {
    let usual = text == "0" || text.starts_with(|first| matches!(first, '1'..='9'));
    text.parse().ok().filter(|number: &u32| usual && number >> PAYLOAD_BITS == 0)
}

pub(super) fn push_decimal(text: &mut Vec<u8>, mut number: u32) {
    let first = text.len();
    loop {
        text.push(b'0' + (number % 10) as u8);
        number /= 10;
        if number == 0 {
            return text[first..].reverse();
        }
    }
}

impl From<Spelling> for Name {
    #[inline]
    fn from(spelling: Spelling) -> Self {
        match spelling {
            Spelling::Number(number) => Self::number(number),
            Spelling::Item(number) => Self::item(number),
            Spelling::Text(text) => Self::new(&text),
        }
    }
}

impl From<Name> for Spelling {
    #[inline]
    fn from(name: Name) -> Self {
        match name.unpack() {
            (NUMBER, number) => Self::Number(number),
            (ITEM, number) => Self::Item(number),
            (_, place) => Self::Text(text_at(place).to_owned()),
        }
    }
}

impl From<u32> for Name {
    fn from(number: u32) -> Self {
        Self::number(number)
    }
}

impl From<&str> for Name {
    fn from(text: &str) -> Self {
        Self::new(text)
    }
}

impl fmt::Display for Name {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self.unpack() {
            (NUMBER, number) => f.pad(&number.to_string()),
            (ITEM, number) => f.pad(&format!("item{number}")),
            (_, place) => f.pad(text_at(place)),
        }
    }
}

impl fmt::Debug for Name {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        fmt::Display::fmt(self, f)
    }
}

/// A room, by its region's name and its own.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Room {
    /// The region that owns it.
    pub region: Name,
    /// Its name there.
    pub name: Name,
}

impl Room {
    /// `/region:REGION/room:NAME`, from numbers or text.
    pub fn new(region: impl Into<Name>, name: impl Into<Name>) -> Self {
        Self { region: region.into(), name: name.into() }
    }

    /// The room that `path` names, if it names one.
    pub fn of(path: &Path) -> Option<Self> {
        let mut segments = path.segments();
        match (segments.next(), segments.next(), segments.next()) {
            (Some(("region", region)), Some(("room", name)), None) => Some(Self::new(region, name)),
            _ => None,
        }
    }

    pub(crate) fn push_to(self, text: &mut Vec<u8>) {
        text.extend_from_slice(b"/region:");
        self.region.push_to(text);
        text.extend_from_slice(b"/room:");
        self.name.push_to(text);
    }
}

impl fmt::Display for Room {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "/region:{}/room:{}", self.region, self.name)
    }
}

impl fmt::Debug for Room {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        fmt::Display::fmt(self, f)
    }
}
