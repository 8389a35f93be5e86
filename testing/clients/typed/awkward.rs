//! An application whose types and names are hard on a generator. This prints its schema, and values as clients get them.

use std::collections::BTreeMap;

use loom::Raw;
use loom::prelude::*;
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
    raw: Vec<Raw>,
    loads: Vec<Load>,
    marks: Vec<Mark>,
    tree: Tree,
    purses: BTreeMap<(Option<Name>,), u8>,
    tiles: BTreeMap<(i8, i8), u8>,
    respelled: Vec<Respelled>,
    only: (OnlyWord, OnlyWrapped, Option<OnlyTagged>),
    wallet: BTreeMap<Currency, u32>,
}

#[loom::data]
#[derive(Eq, PartialOrd, Ord)]
enum Currency {
    Gold,
    Silver,
}

/// Each of its names is written otherwise than it is first read.
#[loom::data]
#[serde(rename_all(serialize = "lowercase"))]
enum Respelled {
    #[serde(alias = "bare")]
    Bare,
    #[serde(alias = "full")]
    Full {
        #[serde(rename(serialize = "guild"), alias = "guild")]
        clan: Option<String>,
        #[serde(rename(deserialize = "grade"), alias = "rank")]
        rank: Option<u8>,
        #[cfg_attr(not(doc), serde(rename(deserialize = "in"), rename(serialize = "out"), alias = "out"))]
        both: Option<u8>,
    },
}

#[loom::data]
enum OnlyWord {
    Healed,
}

#[loom::data]
enum OnlyWrapped {
    Healed(Option<u32>),
}

#[loom::data]
#[serde(tag = "type")]
enum OnlyTagged {
    Healed { points: u32 },
}

/// To each of these members, null means something else than absence.
#[loom::data]
struct Patch {
    #[serde(default = "five")]
    limit: Option<u64>,
    #[serde(default = "knight")]
    class: Option<Class>,
    #[serde(default = "sir")]
    title: Option<String>,
}

fn knight() -> Option<Class> {
    Some(Class::Knight)
}

fn sir() -> Option<String> {
    Some("Sir".into())
}

fn five() -> Option<u64> {
    Some(5)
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

/// Its variants differ only in their tags, and one holds a struct that takes no other members.
#[loom::data]
#[serde(tag = "type")]
enum Load {
    Crate { weight: u32 },
    Sack { weight: u32 },
    Sealed(Strict),
}

#[loom::data]
#[serde(deny_unknown_fields)]
struct Strict {
    only: u32,
}

#[loom::data]
struct Mark;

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
        internal: vec![Internal::Idle, Internal::Working(task), Internal::Waiting { until: 9 }],
        adjacent: vec![Adjacent::Off, Adjacent::Level(2)],
        raw: vec![Raw::default(), Raw::encode(&json!({"one": [1, -2.5, "three"]}))?],
        loads: vec![Load::Sack { weight: 1 }, Load::Crate { weight: 2 }, Load::Sealed(Strict { only: 3 })],
        marks: vec![Mark],
        tree: Tree { branches: vec![Tree { branches: Vec::new() }] },
        purses: [((None,), 1), ((Some("null".parse()?),), 2)].into(),
        tiles: [((1, -2), 3)].into(),
        respelled: vec![Respelled::Bare, Respelled::Full { clan: Some("red".into()), rank: Some(1), both: Some(2) }],
        only: (OnlyWord::Healed, OnlyWrapped::Healed(Some(1)), Some(OnlyTagged::Healed { points: 1 })),
        wallet: [(Currency::Gold, 5)].into(),
    };
    let sparse = Everything { class: None, odd_name: None, limit: None, ..full.clone() };
    let schema: serde_json::Value = serde_json::from_str(&loom::application::<World>().schema())?;
    println!("{}", json!({"schema": schema, "samples": loom::generated::public_json(&[full, sparse])}));
    Ok(())
}
