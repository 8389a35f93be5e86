//! Has one field or argument of each form. `0.1.0.json` is the stored schema that release 0.1.0 gave for this file, so don't change it.

#![expect(dead_code, reason = "these types are only described")]
#![allow(clippy::type_complexity)]

use std::collections::{BTreeMap, BTreeSet, BinaryHeap, HashMap, HashSet, LinkedList, VecDeque};
use std::marker::PhantomData;
use std::net::{IpAddr, Ipv4Addr, Ipv6Addr, SocketAddrV4};
use std::num::{NonZeroI8, NonZeroU8, Wrapping};
use std::ops::{Bound, Range};
use std::sync::Arc;
use std::time::{Duration, SystemTime};

use loom::prelude::*;
use loom::testing::Value as Json;

#[loom::data]
#[derive(Default)]
struct Unit;

#[loom::data]
#[derive(Eq, PartialOrd, Ord)]
struct Id<T>(T);

#[loom::data]
#[serde(transparent)]
struct Clear {
    inner: Option<u8>,
}

/// Described.
#[loom::data]
#[serde(transparent)]
struct Described(u8);

#[loom::data]
struct Marked(u8, #[serde(skip)] PhantomData<u8>, bool);

fn five() -> u8 {
    5
}

#[loom::data]
#[serde(rename = "Renamed", rename_all = "camelCase")]
struct Members {
    plain_one: u8,
    r#type: Option<Id<u8>>,
    boxed: Box<Option<u8>>,
    clear: Clear,
    #[serde(default = "five", alias = "old")]
    defaulted: u8,
    #[serde(default, rename(serialize = "out"), alias = "out")]
    two_ways: (f32, String, Unit),
    #[serde(rename = "other", default, skip_serializing_if = "Option::is_none")]
    absent: Option<Box<Members>>,
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    empty: Vec<Id<bool>>,
    any: Json,
}

#[loom::data]
#[derive(Default)]
#[serde(default)]
struct Defaults {
    number: u8,
    text: Option<String>,
}

#[loom::data]
#[derive(Eq, PartialOrd, Ord)]
enum Bare {
    One,
    #[serde(alias = "Second")]
    Two,
}

#[loom::data]
#[derive(Eq, PartialOrd, Ord)]
enum Documented {
    /// Described.
    One,
    Two,
}

macro_rules! enums {
    ($($name:ident $(#[$form:meta])? { $($more:tt)* })*) => {$(
        #[loom::data]
        $(#[$form])?
        enum $name {
            /// Described.
            First,
            Held(Defaults),
            #[serde(rename = "bare")]
            Bare,
            Named { value: u8, next: Option<Box<$name>> },
            $($more)*
        }
    )*};
}

enums! {
    External { Pair(u8, bool), #[serde(alias = "Single")] One(Option<u8>), Empty() }
    Adjacent #[serde(tag = "is", content = "of")] { Pair(u8, bool) }
    Internal #[serde(tag = "is")] {}
}

/// Each of its forms is recorded just as it was.
#[loom::context(owner = Root)]
struct Same {
    integers: Map<u32, (u8, u16, u32, u64, usize, u128, i8, i16, i32, i64, isize, i128)>,
    numbers: Map<i64, (f32, f64, NonZeroU8, NonZeroI8, Wrapping<u8>, Bounded<1, 9>, serde_json::Number)>,
    texts: Map<Name, (char, String, Arc<str>, Text<5>, Name, Address<Root>, std::path::PathBuf)>,
    hosts: Map<Text<5>, (IpAddr, Ipv4Addr, Ipv6Addr, SocketAddrV4)>,
    lists: Recent<(Vec<u8>, VecDeque<u8>, LinkedList<u8>, BinaryHeap<u8>, Box<[u8]>, [u8; 0], [u8; 2]), 3>,
    sets: Value<(BTreeSet<u8>, HashSet<Name>, HashMap<Name, u8>, BTreeMap<Bare, Option<u8>>)>,
    others: Map<Address<Root>, ((), bool, Json, Option<Json>, Duration, SystemTime, PhantomData<u8>)>,
    structs: Map<String, (Unit, Id<Id<u8>>, Described, Marked, Members, Defaults)>,
    enums: Map<u32, (Bare, Documented, Option<External>, Adjacent, Internal)>,
    count: Counter,
}

#[loom::task]
async fn work(_task: &Task, input: Bare) -> Result<Option<Bare>, Retry> {
    Ok(Some(input))
}

#[loom::events]
impl Same {
    #[event]
    fn take(&self, _text: &str, _maybe: Option<u8>, #[default] _defaults: Defaults, _any: Json, _unit: ()) {}

    #[event]
    fn take_whole(&self, #[args] _all: Members) {}

    #[internal]
    fn take_child(&self, _parcel: Parcel<Self>) {}

    #[on_finished(work)]
    fn worked(&self) {}
}

/// Each of its forms is now recorded more exactly, or under another name.
#[loom::context]
pub(super) struct Root {
    same: Children<Same>,
    integers: Value<(BTreeMap<u8, u8>, HashMap<i32, u8>, BTreeMap<u128, u8>, BTreeMap<Id<u16>, u8>)>,
    ranges: Value<(BTreeMap<NonZeroU8, u8>, BTreeMap<Bounded<0, 9>, u8>, BTreeMap<Bounded<1, 9>, u8>)>,
    texts: Value<(BTreeMap<String, u8>, BTreeMap<Text<5>, u8>, BTreeMap<IpAddr, u8>, serde_json::Map<String, Json>)>,
    others: Value<(BTreeMap<bool, u8>, BTreeMap<(u8, u8), u8>, BTreeMap<Documented, u8>, BTreeMap<Id<Bare>, u8>)>,
    options: Value<(Option<()>, Option<Option<u8>>, Option<Unit>)>,
    generic: Map<u32, (Result<u8, String>, Range<u8>, Bound<u8>)>,
}

#[loom::events]
impl Root {
    #[internal]
    fn take_children(&self, _parcels: Vec<Parcel<Same>>, _maybe: Option<Parcel<Same>>) {}
}
