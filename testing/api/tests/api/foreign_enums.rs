//! Untagged enums that are not `#[loom::data]`, in values that no `==` can compare.

use std::collections::{BTreeMap, HashMap};
use std::fmt;

use loom::prelude::*;
use loom::testing::{Sandbox, json};
use schemars::JsonSchema;
use serde::{Deserialize, Serialize};

use crate::name;

/// An enum whose later variant is read back as the earlier one.
macro_rules! prize {
    ($name:ident $(, $derived:ident)*) => {
        #[derive(Serialize, Deserialize $(, $derived)*)]
        #[serde(untagged, rename_all = "snake_case")]
        enum $name {
            GoldCoins(u8),
            Gems(u8),
        }
    };
}

prize!(Mute, JsonSchema);
prize!(Shown, JsonSchema, Debug);
prize!(Equal, JsonSchema, Debug, PartialEq, Clone);
prize!(Secret, JsonSchema);
prize!(Undescribed, Debug);
prize!(Bare);

impl fmt::Debug for Secret {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("Secret")
    }
}

/// Hides its contents from Loom's own comparison.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, JsonSchema)]
struct Chest<T> {
    weight: f64,
    slots: HashMap<u32, Option<T>>,
}

fn chest<T>(prize: impl Fn() -> T) -> Chest<T> {
    Chest { weight: f64::NAN, slots: (0..20).map(|slot| (slot, Some(prize()))).collect() }
}

#[derive(Debug, Serialize, Deserialize, JsonSchema)]
enum Metal {
    Gold,
    #[serde(untagged)]
    Other(String),
}

#[derive(Serialize, Deserialize, JsonSchema)]
#[serde(untagged)]
enum Purse {
    Gold { count: u8 },
    Gems { count: u8 },
}

#[derive(Serialize, Deserialize, JsonSchema)]
#[serde(tag = "is")]
enum Flattened {
    Belt {
        holes: u8,
        #[serde(flatten)]
        purse: Purse,
    },
}

/// No two of its variants are written alike, but for small numbers.
#[derive(Serialize, Deserialize, JsonSchema)]
#[serde(untagged)]
enum Distinct {
    Nothing,
    Small(u8),
    Large(u64),
    Real(f64),
    Word(String),
    High { x: u8, z: u8 },
    Flat { x: u8 },
    Pair(bool, bool),
    Triple(bool, bool, bool),
    ByNumber(BTreeMap<u8, u8>),
    Left { inner: Box<Self>, left: () },
    Right { inner: Box<Self>, right: () },
}

#[loom::data]
#[serde(untagged)]
enum Noted {
    Gold(u8),
    Gems(u8),
}

/// A small count could also be either variant of the enum within `Other`.
#[derive(Debug, Serialize, Deserialize, JsonSchema)]
#[serde(untagged)]
enum Setting {
    Count(u8),
    Other(Shown),
}

/// Both variants can be written as `None` is.
#[derive(Debug, Serialize, Deserialize, JsonSchema)]
#[serde(untagged)]
enum Note {
    Empty,
    Free(serde_json::Value),
}

/// It has no schema and no `==`, and its author does not want the cache passed on.
#[derive(Debug, Serialize, Deserialize)]
struct Cached<T> {
    value: T,
    #[serde(skip)]
    #[expect(dead_code, reason = "only `Debug` reads it")]
    cache: Option<Vec<Metal>>,
}

fn cached<T>(value: T) -> Cached<T> {
    Cached { value, cache: Some(vec![Metal::Gold]) }
}

/// Usual types, in one that has no `==`.
#[derive(Serialize, Deserialize, JsonSchema)]
struct Usual {
    json: Vec<serde_json::Value>,
    options: Vec<Option<Option<()>>>,
    address: Option<std::net::IpAddr>,
    time: std::time::SystemTime,
    results: Vec<Result<Option<u8>, String>>,
    either: Vec<Either<u32, Either<String, Vec<u32>>>>,
}

#[derive(Serialize, Deserialize, JsonSchema)]
#[serde(untagged)]
enum Either<L, R> {
    Left(L),
    Right(R),
}

fn usual() -> Usual {
    Usual {
        json: vec![json!(null), json!({"B": [1, -1, 0.5, "Text"], "A": {}})],
        options: vec![None, Some(None), Some(Some(()))],
        address: "::1".parse().ok(),
        time: std::time::UNIX_EPOCH,
        results: vec![Ok(None), Err("No".into())],
        either: vec![Either::Left(1), Either::Right(Either::Left("1".into())), Either::Right(Either::Right(vec![]))],
    }
}

#[derive(Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize, JsonSchema)]
#[serde(untagged)]
enum Slot {
    Left(u8),
    Right(u8),
}

#[derive(Serialize, Deserialize, JsonSchema)]
struct Rack(BTreeMap<Slot, u8>);

/// Its label and its skipped fields look like keys.
#[derive(Debug, Serialize, Deserialize, JsonSchema)]
#[expect(dead_code, reason = "only `Debug` reads what is skipped")]
struct Shelf {
    label: String,
    racks: Vec<BTreeMap<Slot, Option<u8>>>,
    #[serde(skip)]
    cache: BTreeMap<Slot, u8>,
    #[serde(skip, default = "hint")]
    hint: (char, &'static str, Option<Metal>),
}

fn hint() -> (char, &'static str, Option<Metal>) {
    ('"', "\" {Left: 1} \\", Some(Metal::Gold))
}

fn shelf(slot: Slot) -> Shelf {
    let (racks, cache) = (vec![[(slot, None)].into()], [(Slot::Right(1), 1)].into());
    Shelf { label: "{Right: \"".into(), racks, cache, hint: ('{', "", None) }
}

#[loom::context]
struct Vault {
    guards: Children<Guard>,
    mute: Map<u32, Chest<Mute>>,
    shown: Map<u32, Chest<Shown>>,
    equal: Map<u32, Chest<Equal>>,
    secret: Map<u32, Chest<Secret>>,
    metal: Map<u32, Metal>,
    flattened: Map<u32, Flattened>,
    setting: Map<u32, Setting>,
    note: Map<u32, Option<Note>>,
    usual: Map<u32, Usual>,
    rack: Map<u32, Rack>,
    shelf: Map<u32, Shelf>,
    distinct: Map<u32, (Vec<Option<Distinct>>, Noted)>,
}

#[loom::context(owner = Vault, placement = Apart)]
struct Guard {}

#[loom::events]
impl Vault {
    #[event]
    fn keep(&self, cx: &Cx<Self>, what: String, is_gold: bool) {
        macro_rules! prize {
            ($ty:ident) => {
                if is_gold { $ty::GoldCoins(1) } else { $ty::Gems(1) }
            };
        }
        let guard = self.guards.get_or_create(&name("a"));
        match &*what {
            "mute" => _ = self.mute.insert(&0, chest(|| prize!(Mute))),
            "shown" => _ = self.shown.insert(&0, chest(|| prize!(Shown))),
            "beside a NaN" => _ = self.equal.insert(&0, chest(|| prize!(Equal))),
            "secret" => _ = self.secret.insert(&0, chest(|| prize!(Secret))),
            "former" => _ = cx.former::<Map<u32, Equal>>("retired").insert(&0, prize!(Equal)),
            "partly tagged" => {
                self.metal.insert(&0, if is_gold { Metal::Gold } else { Metal::Other("Gold".into()) });
            }
            "flattened" => _ = self.flattened.insert(&0, Flattened::Belt { holes: 1, purse: Purse::Gems { count: 1 } }),
            "nested" => {
                self.setting.insert(&0, if is_gold { Setting::Count(1) } else { Setting::Other(Shown::GoldCoins(1)) });
            }
            "optional" => _ = self.note.insert(&0, (!is_gold).then_some(Note::Free(json!(null)))),
            "usual" => {
                self.usual.insert(&0, guard.echo(usual()));
                cx.former::<Map<u32, Usual>>("retired").insert(&0, usual());
            }
            "key" => _ = self.rack.insert(&0, Rack([(Slot::Right(1), 1)].into())),
            "key, shown" => _ = self.shelf.insert(&0, shelf(if is_gold { Slot::Left(1) } else { Slot::Right(1) })),
            "passed, with a cache" => guard.cached(cached(prize!(Undescribed))),
            "passed, mute" => guard.mute(&[prize!(Mute)]),
            "passed, shown" => guard.shown(prize!(Shown)),
            "passed, undescribed" => guard.undescribed(prize!(Undescribed)),
            "passed, bare" => guard.bare(vec![prize!(Bare)]),
            "returned, mute" => _ = guard.make(),
            other => unreachable!("{other}"),
        }
    }

    #[event]
    fn keep_distinct(&self, cx: &Cx<Self>, large: u64) {
        use Distinct::*;
        let values = || {
            let deep = (0..100).fold(Nothing, |inner, _| Left { inner: Box::new(inner), left: () });
            let plain = [Nothing, Large(large), Real(1.0), Word("a".into()), High { x: 1, z: 2 }, Flat { x: 1 }];
            let others = [Pair(true, true), Triple(true, true, true), ByNumber([(1, 1)].into()), deep];
            (plain.into_iter().chain(others).map(Some).chain([None]).collect(), Noted::Gold(1))
        };
        self.distinct.insert(&0, values());
        cx.former::<Map<u32, (Vec<Option<Distinct>>, Noted)>>("retired").insert(&0, values());
    }
}

#[loom::events]
impl Guard {
    #[internal]
    fn mute(&self, _prizes: &[Mute]) {}

    #[internal]
    fn shown(&self, _prize: Shown) {}

    #[internal]
    fn undescribed(&self, _prize: Undescribed) {}

    #[internal]
    fn cached(&self, _prize: Cached<Undescribed>) {}

    #[internal]
    fn echo(&self, usual: Usual) -> Usual {
        usual
    }

    #[internal]
    fn bare(&self, _prizes: Vec<Bare>) {}

    #[internal]
    fn make(&self) -> Option<Mute> {
        Some(Mute::Gems(1))
    }
}

/// Why the event is rejected, which must be the same in both placements.
#[track_caller]
fn refusal(event: &str, args: loom::testing::Value) -> Option<String> {
    let together = Sandbox::<Vault>::together().call("/", event, args.clone());
    assert_eq!(together, Sandbox::<Vault>::new().call("/", event, args));
    let declined = together.err()?;
    assert!(declined.code == "handler_failed" && declined.message.contains("come back"), "{declined}");
    Some(declined.message)
}

fn is_kept(what: &str, is_gold: bool) -> bool {
    refusal("keep", json!({"what": what, "is_gold": is_gold})).is_none()
}

const SHOWN: [&str; 9] = [
    "key, shown",
    "shown",
    "beside a NaN",
    "partly tagged",
    "nested",
    "optional",
    "passed, shown",
    "passed, undescribed",
    "passed, with a cache",
];
const HIDDEN: [&str; 6] = ["mute", "secret", "former", "flattened", "passed, mute", "returned, mute"];

#[test]
fn a_variant_that_would_come_back_as_an_earlier_one_is_refused() {
    assert_eq!(Vec::from_iter(SHOWN.iter().chain(&HIDDEN).filter(|what| is_kept(what, false))), [&""; 0]);
}

#[test]
fn the_earlier_one_is_taken_if_debug_shows_which_it_is() {
    assert_eq!(Vec::from_iter(SHOWN.iter().filter(|what| !is_kept(what, true))), [&""; 0]);
}

#[test]
fn what_only_one_variant_can_have_written_is_taken_and_a_refusal_says_what_to_do() {
    assert_eq!(refusal("keep_distinct", json!({"large": 256})), None);
    let said = refusal("keep_distinct", json!({"large": 255})).expect("a large number comes back as a small one");
    assert!(said.contains("give that enum a tag, or `#[loom::data]`"), "{said}");
}

#[test]
fn usual_types_are_taken_without_debug_or_equality() {
    assert!(is_kept("usual", true));
}

#[test]
#[should_panic(expected = "engine-5")]
fn it_is_refused_as_a_key_of_a_map_though_the_value_has_no_debug() {
    assert!(!is_kept("key", false), "engine-5: the right slot was stored, and comes back as the left");
}

#[test]
fn nobody_else_sees_the_marks_in_a_schema() {
    assert!(!schemars::schema_for!(Noted).as_value().to_string().contains("loom"));
}

#[test]
#[should_panic(expected = "engine-5")]
fn it_is_refused_in_a_call_though_its_type_has_nothing_but_serde() {
    assert!(!is_kept("passed, bare", false), "engine-5: gems were passed, and arrive as gold");
}
