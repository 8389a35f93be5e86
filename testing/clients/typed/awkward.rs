//! An application whose types and names are hard on a generator. This prints its schema, and values as serde writes them.

use std::collections::BTreeMap;
use std::net::{Ipv4Addr, SocketAddr};
use std::num::NonZeroI32;

use loom::prelude::*;
use loom::serde::{Deserialize, Deserializer};
use serde_json::json;

/// Ends a comment */, a "string" \ or an <element> & """ too.
#[loom::data]
struct Everything {
    numbers: (u8, i32, u32, i64, u64, f32, f64),
    by_number: BTreeMap<u32, Vec<Option<(String, bool)>>>,
    nothing: (),
    class: Option<Class>,
    #[serde(rename = "odd-name", default, skip_serializing_if = "Option::is_none")]
    odd_name: Option<i32>,
    #[serde(default = "five")]
    limit: Option<u64>,
    everything: [Task; 2],
    external: Vec<External>,
    internal: Vec<Internal>,
    adjacent: Vec<Adjacent>,
    untagged: Vec<Untagged>,
    alike: Vec<Alike>,
    narrow: Vec<Narrow>,
    guests: Vec<Guest>,
    keyed: Vec<Keyed>,
    subtle: Vec<Subtle>,
    hidden: Vec<Hidden>,
    foreign: Vec<Foreign>,
    advised: Vec<Advised>,
    notes: Vec<Note>,
    sums: Vec<Sum>,
    circles: Vec<Circle>,
    loads: Vec<Load>,
    sized: Vec<Measured>,
    orders: Vec<Order>,
    flat: Flat,
    tree: Tree,
}

/// To each of these members, null means something else than absence.
#[loom::data]
struct Patch {
    #[serde(default = "five")]
    limit: Option<u64>,
    #[serde(default, deserialize_with = "present", skip_serializing_if = "Option::is_none")]
    class: Option<Option<Class>>,
    #[serde(default, deserialize_with = "present", skip_serializing_if = "Option::is_none")]
    title: Option<Option<String>>,
}

fn five() -> Option<u64> {
    Some(5)
}

fn present<'de, D: Deserializer<'de>, T: Deserialize<'de>>(deserializer: D) -> Result<Option<T>, D::Error> {
    T::deserialize(deserializer).map(Some)
}

#[loom::data]
enum Class {
    /// One that is described gets a schema of its own.
    Knight,
    Unrecognized,
    None,
}

#[loom::data]
struct Task {
    json: String,
    list: Vec<u8>,
    from: Name,
    tree: i32,
}

#[loom::data]
#[serde(rename_all = "snake_case")]
enum External {
    Unit,
    Task(Task),
    Pair(i32, String),
    Value(Option<u32>),
    Moved { moved: i32, unit: bool },
}

#[loom::data]
#[serde(tag = "type")]
enum Internal {
    Idle,
    Working(Task),
    Waiting { until: u64 },
}

#[loom::data]
#[serde(tag = "t", content = "c")]
enum Adjacent {
    Off,
    Level(u8),
}

#[loom::data]
#[serde(untagged)]
enum Untagged {
    Nothing,
    Whole(i64),
    Real(f64),
    Class(Class),
    Many(Vec<Untagged>),
}

/// Each variant begins like the one before or after it.
#[loom::data]
#[serde(untagged)]
enum Alike {
    Small(u32),
    Signed(i64),
    Numbers(Vec<u32>),
    Words(Vec<String>),
    ByNumber { id: u32 },
    ByName { id: String },
}

/// In C#, each odd variant has a type that would also read the next one.
#[loom::data]
#[serde(untagged)]
enum Narrow {
    Byte(u8),
    Word(u32),
    Classes(Vec<Class>),
    Words(Vec<String>),
    Near { at: Option<i16> },
    Far { at: i64 },
}

/// A later build may add to `Class`.
#[loom::data]
#[serde(untagged)]
enum Guest {
    Player { name: String, class: Class },
    Visitor { name: String },
    Party(Vec<Class>),
}

#[loom::data]
#[serde(untagged)]
enum Keyed {
    ByNumber(BTreeMap<u32, i32>),
    ByName(BTreeMap<String, i64>),
}

/// Only the last of each pair of variants takes that one's sample, and the schema shows why.
#[loom::data]
#[serde(untagged)]
enum Subtle {
    DeepByte(Deep<u8>),
    DeepWord(Deep<u32>),
    Tagged { within: Adjacent },
    Untagged { within: Level },
    Named { name: Name },
    Said { name: String, more: Option<bool> },
    Short { text: Text<2> },
    Long { text: String, more: Option<bool> },
    Letter { letter: char },
    Letters { letter: String, more: Option<bool> },
    Host { at: Ipv4Addr },
    Place { at: String, more: Option<bool> },
    Root { of: Address<World> },
    Path { of: String, more: Option<bool> },
    Few { count: Bounded<1, 3>, odd: NonZeroI32 },
    Many { count: i32, odd: i32 },
    Pair { items: [u32; 2] },
    List { items: Vec<u64> },
    Strict(Strict),
    Loose { only: u32, more: bool },
    Names { by: BTreeMap<Name, u32> },
    Texts { by: BTreeMap<String, u64> },
    Other(serde_json::Value),
}

type Deep<T> = Vec<Vec<Vec<Vec<Vec<Vec<T>>>>>>;

#[loom::data]
struct Level {
    t: String,
    c: u32,
}

#[loom::data]
#[serde(deny_unknown_fields)]
struct Strict {
    only: u32,
}

/// The first of each pair of variants refuses values, and the schema does not show which.
#[loom::data]
#[serde(untagged)]
enum Hidden {
    Even(Even),
    Odd(i64),
    Socket { at: SocketAddr },
    Place { at: String, more: Option<bool> },
    Grid { by: BTreeMap<(u8, u8), u32> },
    Texts { by: BTreeMap<String, u64> },
    Real { real: f64 },
    Word { real: String },
}

#[loom::data]
#[serde(try_from = "u32")]
struct Even(u32);

impl TryFrom<u32> for Even {
    type Error = &'static str;

    fn try_from(number: u32) -> Result<Self, Self::Error> {
        if number.is_multiple_of(2) { Ok(Self(number)) } else { Err("it is odd") }
    }
}

#[derive(Clone, Debug, PartialEq, loom::serde::Serialize, Deserialize, loom::schemars::JsonSchema)]
#[serde(crate = "loom::serde", untagged)]
#[schemars(crate = "loom::schemars")]
enum Foreign {
    Socket { at: SocketAddr },
    Place { at: String, more: Option<bool> },
    Count(u32),
    Any(serde_json::Value),
}

/// Serde goes by none of these bounds. And no float is written as an integer.
#[loom::data]
#[serde(untagged)]
enum Advised {
    Short {
        #[schemars(length(max = 2))]
        text: String,
    },
    Low {
        #[schemars(range(max = 9))]
        level: u8,
    },
    High {
        level: u32,
        more: Option<bool>,
    },
    Whole(i64),
    Real(f64),
}

#[loom::data]
struct Note {
    id: u32,
    #[serde(flatten)]
    body: Body,
}

#[loom::data]
enum Body {
    Line(#[schemars(length(max = 2))] String),
    Count(u32),
}

/// Its variants are told apart only after all that they hold has been looked at.
#[loom::data]
#[serde(untagged)]
enum Sum {
    Small { of: Vec<Sum>, plus: u8 },
    Large { of: Vec<Sum>, plus: u32 },
}

/// It leads back to itself in many ways, without any nesting in its values.
#[loom::data]
#[serde(untagged)]
enum Circle {
    End(i64),
    North(Box<Circle>),
    East(Box<Circle>),
    South(Box<Circle>),
    West(Box<Circle>),
    Up(Box<Circle>),
    Down(Box<Circle>),
    In(Box<Circle>),
    Out(Box<Circle>),
}

#[loom::data]
#[serde(tag = "type")]
enum Load {
    Bag(BTreeMap<String, String>),
    Crate { weight: u32 },
}

#[loom::data]
struct Measured {
    id: u32,
    #[serde(flatten)]
    size: Size,
}

#[loom::data]
#[serde(untagged)]
enum Size {
    Small { size: u8 },
    Large { size: u32 },
}

#[loom::data]
struct Shift {
    id: u32,
    #[serde(flatten)]
    state: Option<Internal>,
}

#[loom::data]
struct Order {
    id: u32,
    mark: Mark,
    #[serde(flatten)]
    what: External,
}

#[loom::data]
struct Mark;

#[loom::data]
struct Flat {
    id: u32,
    #[serde(flatten)]
    state: Internal,
}

#[loom::data]
struct Tree {
    branches: Vec<Tree>,
}

#[loom::context]
struct World {
    news: Outputs<Internal>,
}

#[loom::events]
impl World {
    #[event]
    fn echo(&self, #[args] all: Everything) -> Everything {
        all
    }

    #[event]
    fn subscribe(&self, class: Class, from: Option<u32>, event: Vec<Class>) -> Option<Class> {
        self.news.emit(Internal::Idle);
        from.map(|_| class).or(event.into_iter().next())
    }

    #[event]
    fn patch(&self, #[args] patch: Patch) -> Patch {
        patch
    }

    #[event]
    fn shift(&self) -> Shift {
        Shift { id: 1, state: None }
    }

    #[event]
    fn list(&self, #[args] state: Internal) -> Vec<Internal> {
        vec![state]
    }
}

fn main() -> anyhow::Result<()> {
    let task = Task { json: "\"\\\n\u{2028}é😀".into(), list: vec![0, 255], from: "ada".parse()?, tree: -1 };
    let full = Everything {
        numbers: (255, i32::MIN, u32::MAX, i64::MIN, u64::MAX, 0.5, 0.1 + 0.2),
        by_number: [(7, vec![None, Some(("x".into(), true))])].into(),
        nothing: (),
        class: Some(Class::Unrecognized),
        odd_name: Some(1),
        limit: Some(2),
        everything: [task.clone(), task.clone()],
        external: vec![
            External::Unit,
            External::Task(task.clone()),
            External::Pair(1, "two".into()),
            External::Value(None),
            External::Moved { moved: 3, unit: false },
        ],
        internal: vec![Internal::Idle, Internal::Working(task.clone()), Internal::Waiting { until: 9 }],
        adjacent: vec![Adjacent::Off, Adjacent::Level(2)],
        untagged: vec![
            Untagged::Whole(1),
            Untagged::Many(vec![Untagged::Nothing, Untagged::Real(1.5), Untagged::Class(Class::None)]),
        ],
        alike: vec![
            Alike::Small(1),
            Alike::Signed(-1),
            Alike::Numbers(vec![1]),
            Alike::Words(vec!["one".into()]),
            Alike::ByNumber { id: 1 },
            Alike::ByName { id: "one".into() },
        ],
        narrow: vec![
            Narrow::Byte(255),
            Narrow::Word(256),
            Narrow::Classes(vec![Class::None]),
            Narrow::Words(vec!["one".into()]),
            Narrow::Near { at: None },
            Narrow::Far { at: -40_000 },
        ],
        guests: vec![Guest::Visitor { name: "bo".into() }, Guest::Party(vec![Class::Knight])],
        keyed: vec![Keyed::ByName([("one".into(), 1)].into())],
        subtle: Vec::new(),
        hidden: vec![Hidden::Odd(-1), Hidden::Real { real: 0.5 }, Hidden::Word { real: "one".into() }],
        foreign: vec![Foreign::Any(true.into())],
        advised: Vec::new(),
        notes: Vec::new(),
        sums: vec![
            (0..50).fold(Sum::Small { of: Vec::new(), plus: 1 }, |sum, _| Sum::Large { of: vec![sum], plus: 256 }),
        ],
        circles: vec![Circle::End(1)],
        loads: vec![Load::Crate { weight: 1 }],
        sized: vec![Measured { id: 1, size: Size::Large { size: 256 } }],
        orders: [External::Unit, External::Pair(1, "two".into())].map(|what| Order { id: 1, mark: Mark, what }).into(),
        flat: Flat { id: 1, state: Internal::Working(task) },
        tree: Tree { branches: vec![Tree { branches: Vec::new() }] },
    };
    let flat = Flat { id: 2, state: Internal::Idle };
    let sparse = Everything { class: None, odd_name: None, limit: None, flat, ..full.clone() };
    let schema: serde_json::Value = serde_json::from_str(&loom::application::<World>().schema())?;
    println!("{}", json!({"schema": schema, "samples": [full, sparse], "subtle": subtle()?}));
    Ok(())
}

/// A value for each variant of `Subtle`, in order, which serde takes for that variant.
fn subtle() -> anyhow::Result<Vec<serde_json::Value>> {
    let values = json!([
        [[[[[[255]]]]]], [[[[[[256]]]]]],
        {"within": {"t": "Level", "c": 255}}, {"within": {"t": "Level", "c": 256}},
        {"name": "ada"}, {"name": "ada\n"},
        {"text": "é"}, {"text": "éa"},
        {"letter": "😀"}, {"letter": "ab"},
        {"at": "10.0.0.255"}, {"at": "10.0.0.256"},
        {"of": "/"}, {"of": "/room:1"},
        {"count": 3, "odd": -1}, {"count": 3, "odd": 0},
        {"items": [1, 2]}, {"items": [1, 2, 3]},
        {"only": 1}, {"only": 1, "more": true},
        {"by": {"ada": 1}}, {"by": {"a b": 1}},
        {"by": {"ada": -1}},
    ]);
    let read = Vec::<Subtle>::deserialize(&values)?;
    let variants = std::collections::HashSet::<_>::from_iter(read.iter().map(std::mem::discriminant));
    anyhow::ensure!(variants.len() == read.len(), "serde takes two values for one variant: {read:?}");
    Ok(serde_json::from_value(values)?)
}
