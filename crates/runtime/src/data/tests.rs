//! Holds each type's description against its decoder. Values are drawn from the description, so a part that it lacks is never read,
//! and one that it has wrongly is refused.

mod changes;

use std::any::type_name;
use std::borrow::Cow;
use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet, BinaryHeap, HashMap, HashSet, LinkedList, VecDeque};
use std::fmt::Debug;
use std::marker::PhantomData;
use std::net::{IpAddr, Ipv4Addr, Ipv6Addr, SocketAddrV4};
use std::num::{NonZero, Saturating, Wrapping};
use std::ops::{Bound, Range};
use std::path::PathBuf;
use std::rc::Rc;
use std::sync::Arc;
use std::time::{Duration, SystemTime};

use loom_protocol::message_pack::SOME;
use loom_protocol::schema::{Build, Field, Kind, Special, Type};
use loom_units::Random;
use proptest::collection::{hash_map, hash_set, vec};
use proptest::prelude::*;
use serde_json::Value as Json;

use super::{Data, Raw, Types, read_stored, recode};
use crate::encoding::{decode, encode};
use crate::{Address, Bounded, Name, Text};

#[loom::context]
struct World {}

#[loom::events]
impl World {}

#[loom::data]
struct Unit;

#[loom::data]
#[derive(Eq, PartialOrd, Ord, Hash)]
struct Id<T>(T);

#[loom::data]
struct Marked<T>(u8, #[serde(skip)] PhantomData<T>, bool);

#[loom::data]
#[serde(transparent)]
struct Forest(Vec<Forest>);

#[loom::data]
#[derive(Eq, PartialOrd, Ord)]
struct Purse {
    coins: u8,
}

#[loom::data]
#[derive(Eq, PartialOrd, Ord)]
#[serde(rename_all = "camelCase")]
struct Wallet {
    coins: u16,
    #[serde(default, rename(serialize = "jewels"), alias = "jewels")]
    gems: u8,
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    old_cards: Vec<Name>,
    #[serde(skip_serializing_if = "Option::is_none")]
    spare: Option<Option<Box<Wallet>>>,
}

#[loom::data]
#[derive(Default)]
#[serde(default, deny_unknown_fields)]
struct Settings {
    coins: u8,
    any: Raw,
}

#[loom::data]
#[derive(Eq, PartialOrd, Ord, Hash)]
enum Slot {
    Head,
    Hand,
}

#[loom::data]
#[derive(Eq, PartialOrd, Ord, Hash)]
enum MoreSlots {
    Foot,
    #[serde(alias = "Glove")]
    Hand,
    Head,
}

macro_rules! enums {
    ($($name:ident $(#[$form:meta])? { $($more:tt)* })*) => {$(
        #[loom::data]
        $(#[$form])?
        enum $name<T> {
            /// Described.
            Head,
            Held(Purse),
            Hand,
            Named { value: T, next: Option<Box<Self>> },
            $($more)*
        }
    )*};
}

enums! {
    External { Pair(T, bool), One(T), Empty() }
    Adjacent #[serde(tag = "is", content = "of")] { Pair(T, bool), One(T) }
    Internal #[serde(tag = "is")] { Empty {} }
}

/// One type, with nothing left to know of it at compile time.
struct Subject {
    name: &'static str,
    kind: Kind,
    /// The bytes that it writes for what it reads of these.
    rewrite: fn(&[u8]) -> Result<Vec<u8>, String>,
    /// The same, though it may pass over members.
    recode: fn(&[u8]) -> Option<Vec<u8>>,
    /// Whether its decoder refuses values that its form allows.
    is_narrower: bool,
}

fn subject<T: Data + Debug>(is_narrower: bool) -> Subject {
    let mut types = Types::default();
    let field = Field { shape: "value".into(), key: None, value: types.of::<T>(), kept: None };
    let kind = Kind {
        version: 1,
        fields: [("f".to_owned(), field)].into(),
        types: types.finish(),
        is_exact: true,
        ..Kind::default()
    };
    let rewrite = |bytes: &[u8]| {
        let reading = read_stored::<T>(bytes)?;
        assert_eq!(reading.passed_over, None, "{} passed over members", type_name::<T>());
        let written = encode(&reading.value);
        let back = read_stored::<T>(&written).unwrap_or_else(|why| panic!("{:?} is unreadable: {why}", reading.value));
        assert_eq!((encode(&back.value), back.passed_over), (written.clone(), None));
        if !type_name::<T>().contains("::hash::") {
            assert_eq!(format!("{:?}", back.value), format!("{:?}", reading.value));
        }
        Ok(written)
    };
    Subject { name: type_name::<T>(), kind, rewrite, recode: recode::<T>, is_narrower }
}

fn subjects() -> Vec<Subject> {
    macro_rules! all {
        ($($exact:ty),*; $($narrower:ty),*) => { vec![$(subject::<$exact>(false),)* $(subject::<$narrower>(true),)*] };
    }
    all!(
        (), bool, u8, u16, u32, u64, usize, u128, i8, i16, i32, i64, isize, i128, f32, f64, NonZero<u8>, Bounded<1, 9>,
        Wrapping<u8>, Saturating<i16>, Reverse<u32>, String, Box<str>, Rc<str>, Arc<str>, Cow<'static, str>, PathBuf, Name,
        Text<1>, Text<20>, Address<World>, IpAddr, Ipv4Addr, Ipv6Addr, PhantomData<u8>, Unit, Raw, Option<Raw>,
        Option<()>, Option<Option<()>>, Option<Unit>, Option<u8>, Option<Option<u8>>, Option<Option<Option<u16>>>,
        Option<Id<Option<u8>>>, Box<Option<u8>>, Rc<u8>, Arc<Purse>, Result<u8, Name>, Result<u16, String>, Range<u8>, Bound<u8>,
        Vec<u8>, Vec<Option<Option<u8>>>, VecDeque<u16>, LinkedList<u8>, Box<[u8]>, Rc<[u8]>, Arc<[u8]>, [u8; 0], [u8; 2],
        [u16; 2], (u8,), (u8, Name), (u16, String), BTreeSet<u8>, HashSet<u16>, BTreeSet<Purse>, BTreeSet<Wallet>,
        BTreeMap<u8, u8>, HashMap<u16, u8>, BTreeMap<i8, u8>, BTreeMap<Bounded<0, 9>, u8>, BTreeMap<NonZero<u8>, u8>,
        BTreeMap<Id<u8>, u8>, BTreeMap<u128, u8>, BTreeMap<String, u8>, HashMap<Name, u8>, BTreeMap<Text<1>, u8>,
        BTreeMap<bool, u8>, BTreeMap<IpAddr, u8>, BTreeMap<(u8, u8), u8>, HashMap<(u16, u8), u8>, BTreeMap<Purse, u8>,
        BTreeMap<Wallet, u8>, BTreeMap<Slot, u8>, HashMap<MoreSlots, u8>, BTreeMap<Option<u8>, Purse>,
        Id<u8>, Marked<Unit>, Forest, Purse, Wallet, Settings, Slot, MoreSlots, serde_bytes::ByteBuf, bytes::Bytes,
        External<u8>, External<u128>, External<Option<Option<u8>>>, Adjacent<u8>, Adjacent<u16>, Adjacent<Option<()>>,
        Adjacent<i128>, Internal<u8>, Internal<f32>, Internal<f64>, Internal<Raw>, Internal<Option<Option<Unit>>>,
        Internal<HashMap<i8, Wallet>>, Internal<(serde_bytes::ByteBuf, [u8; 2], External<Id<u8>>)>, Internal<Adjacent<u8>>,
        Internal<((), Unit, PhantomData<u8>, Marked<u8>, [u8; 0], bool, i64, u64)>, Internal<(Result<(), Name>, Range<u8>, Bound<u8>)>,
        Internal<(PathBuf, IpAddr, Address<World>, Text<20>, Bounded<1, 9>, bytes::Bytes, Cow<'static, str>, Settings)>,
        Internal<(BTreeMap<bool, u8>, BTreeMap<(u8, u8), u8>, BTreeMap<Slot, u8>, BTreeMap<Option<u8>, u8>, BTreeMap<Purse, u8>)>;
        Internal<(char, NonZero<i8>)>, Internal<SocketAddrV4>, Internal<Duration>, Internal<SystemTime>, Internal<Json>,
        Internal<serde_json::Number>,
        char, NonZero<i8>, NonZero<u128>, SocketAddrV4, Duration, SystemTime, Json, Option<Json>, Vec<Json>, NonZero<i16>, serde_json::Number,
        serde_json::Map<String, Json>
    )
}

/// Draws encoded values of a type.
struct Draw<'a> {
    types: &'a BTreeMap<String, Type>,
    random: Random,
    bytes: Vec<u8>,
}

impl Draw<'_> {
    fn pick<'t, T>(&mut self, choices: &'t [T]) -> &'t T {
        &choices[self.random.next_u64() as usize % choices.len()]
    }

    fn put(&mut self, value: &impl serde::Serialize) {
        self.bytes.extend(encode(value));
    }

    /// Below a `depth` of zero, a value has as few parts as it can.
    fn value(&mut self, of: &Type, depth: i8) {
        let some = if depth > 0 { *self.pick(&[0, 1, 2, 3]) } else { 0 };
        match of {
            Type::Any => {
                let any = [Type::Null, Type::Float(64), super::text(None, None), Type::Other("Some(None)".into())];
                let all =
                    Type::OneOf(any.into_iter().chain([Types::default().of::<BTreeMap<String, Vec<Raw>>>()]).collect());
                self.value(&all, depth);
            }
            Type::Special(Special::Char, _) => self.put(if some > 1 { &'😀' } else { &'a' }),
            Type::Special(_, form) => self.value(form, depth),
            Type::Null => self.put(&()),
            Type::Bool => self.put(&(some > 1)),
            Type::Integer { min, max } => match *self.pick(&[*min, *max, 0.clamp(*min, *max), min.midpoint(*max)]) {
                number @ 0.. => self.put(&(number as u64)),
                number => self.put(&(number as i64)),
            },
            Type::Float(bits) => match *self.pick(&[0.1, -0.0, 1e300, f64::NAN, f64::NEG_INFINITY]) {
                number if *bits == 32 => self.put(&(number as f32)),
                number => self.put(&number),
            },
            Type::Text { max, form } => {
                let texts: &[&str] = match (max, form.as_deref()) {
                    (Some(1), _) => &["", "a", "b"],
                    (_, None) => &["", "a", "é b", "10.0.0.1:80"],
                    (_, Some("ip")) => &["10.0.0.1", "::1"],
                    (_, Some("ipv4")) => &["10.0.0.1"],
                    (_, Some("ipv6")) => &["::1", "::ffff:10.0.0.1"],
                    (_, Some("world-address")) => &["/"],
                    _ => &["ada", "b", "aa"],
                };
                let text = self.pick(texts);
                self.put(text);
            }
            Type::Constant(_) | Type::Variant(..) => self.put(&of.variant().unwrap().0),
            Type::List { item, min, max, .. } => {
                let length = some.clamp(*min, max.unwrap_or(u64::MAX));
                self.bytes.push(0x90 | length as u8);
                (0..length).for_each(|_| self.value(item, depth - 1));
            }
            Type::Tuple(parts) => {
                self.bytes.push(0x90 | parts.len() as u8);
                parts.iter().for_each(|part| self.value(part, depth - 1));
            }
            Type::Map { keys, value, key, .. } => {
                let key = key.as_deref().cloned().unwrap_or_else(|| super::text(None, keys.as_deref()));
                self.bytes.push(0x80 | some as u8);
                for _ in 0..some {
                    self.value(&key, depth - 1);
                    self.value(value, depth - 1);
                }
            }
            Type::Struct(_) => self.members(std::slice::from_ref(of), depth),
            Type::AllOf(parts) => self.members(parts, depth),
            Type::OneOf(options) if depth <= 0 && options.contains(&Type::Null) => self.put(&()),
            Type::OneOf(options) => {
                let option = self.pick(options);
                self.value(option, depth);
            }
            // Within a key, only `Wallet` holds itself.
            Type::Other(name) if name == "Wallet" => self.put(&Purse { coins: 1 }),
            Type::Other(name) if name.ends_with("128") => {
                let number = self.pick(&[0, 1, u128::MAX]);
                self.put(number);
            }
            Type::Other(somes) => self.bytes.extend(somes.matches("Some").map(|_| SOME).chain(encode(&()))),
            Type::Named(name) => self.value(&self.types[name], depth),
        }
    }

    fn members(&mut self, structs: &[Type], depth: i8) {
        let mut chosen = Vec::new();
        for part in structs {
            let part = if let Type::Named(name) = part { &self.types[name] } else { part };
            let Type::Struct(members) = part else { panic!("{part} has no members") };
            chosen.extend(members.iter().filter(|(_, it)| it.required || (depth > 0 && *self.pick(&[true, false]))));
        }
        self.bytes.push(0x80 | chosen.len() as u8);
        for (name, member) in chosen {
            self.put(name);
            self.value(&member.value, depth - 1);
        }
    }
}

impl Subject {
    /// What it has written for some values.
    fn samples(&self, seed: u64) -> Vec<Vec<u8>> {
        let mut draw = Draw { types: &self.kind.types, random: Random(seed), bytes: Vec::new() };
        let sample = |_| {
            draw.value(&self.kind.fields["f"].value, 4);
            let drawn = std::mem::take(&mut draw.bytes);
            let may_be_refused = |why: &String| self.is_narrower || why.contains("takes for the same");
            (self.rewrite)(&drawn).inspect_err(|why| assert!(may_be_refused(why), "{}: {why}", self.name)).ok()
        };
        let samples = Vec::from_iter((0..200).filter_map(sample).take(20));
        assert!(!samples.is_empty(), "{} has read no value", self.name);
        samples
    }

    fn is_let_in_after(&self, old: &Self) -> bool {
        Build { kinds: vec![self.kind.clone()] }.differences([&old.kind]).is_empty()
    }
}

proptest! {
    #![proptest_config(ProptestConfig { cases: 16, max_shrink_iters: 0, ..ProptestConfig::default() })]

    #[test]
    fn every_type_reads_all_that_it_describes_and_writes_it_so_that_it_comes_back(seed: u64) {
        for subject in subjects() {
            for sample in subject.samples(seed) {
                prop_assert_eq!(&encode(&decode::<Raw>(&sample).unwrap()), &sample, "a `Raw` changed a {}", subject.name);
            }
        }
    }

    #[test]
    fn a_type_that_a_deploy_lets_in_reads_every_old_value_whole(seed: u64) {
        let (all, mut changes) = (subjects(), 0);
        for old in &all {
            let samples = old.samples(seed);
            for new in all.iter().filter(|new| new.is_let_in_after(old)) {
                changes += 1;
                for sample in &samples {
                    let change = format!("from {} to {}, with {:?}", old.name, new.name, decode::<Raw>(sample));
                    let rewritten = (new.rewrite)(sample).unwrap_or_else(|why| panic!("{change}: {why}"));
                    // A `Raw` keeps the order of a map's entries, which `serde_json` sorts.
                    let is_sorted = ["Raw", "Settings"].iter().any(|it| old.name.contains(it)) && new.name.contains("serde_json");
                    let is_same = |again: Vec<u8>| again == *sample || (is_sorted && again.len() == sample.len());
                    // The old type passes over what the new one has added, and must find all else as it was.
                    prop_assert!((old.recode)(&rewritten).is_none_or(is_same), "{change}");
                }
            }
        }
        prop_assert!(changes > 5 * all.len(), "only {changes} changes were let in");
    }

    #[test]
    fn a_heap_comes_back_in_its_order(items: Vec<u8>) {
        let heap = BinaryHeap::from(items);
        prop_assert_eq!(decode::<BinaryHeap<u8>>(&encode(&heap)).unwrap().into_vec(), heap.into_vec());
    }

    #[test]
    fn a_hash_table_is_written_as_a_tree_is(
        table in hash_map((-2..200_i64, ".{0,3}"), hash_set(vec(any::<i16>(), 0..3), 0..9), 0..40),
    ) {
        let tree = BTreeMap::from_iter(table.iter().map(|(key, set)| (key, BTreeSet::from_iter(set))));
        prop_assert_eq!(encode(&table), encode(&tree));
    }
}

/// Bindings expect an empty list only where a definition is null.
#[test]
fn phantom_data_has_the_schema_of_a_struct_without_members() {
    fn defined_type<T: Data>() -> Option<Json> {
        let mut generator = schemars::SchemaGenerator::default();
        generator.subschema_for::<T::Schema>().get("$ref")?;
        generator.definitions().values().next().map(|definition| definition["type"].clone())
    }
    assert_eq!(defined_type::<Unit>(), Some("null".into()));
    assert_eq!(defined_type::<PhantomData<u8>>(), defined_type::<Unit>());
}
