//! Properties of the encoder and the decoder. `rmp-serde` stands for clients, and for the builds that stored with it.

use std::collections::BTreeMap;
use std::net::IpAddr;

use proptest::collection::{btree_map, vec};
use proptest::option::of;
use proptest::prelude::*;
use serde::{Deserialize, Serialize};
use serde_bytes::ByteBuf;
use serde_json::Value as Json;

use super::*;

/// Floats that are compared by their bits, so that a NaN equals itself and the two zeros differ.
#[derive(Clone, Debug, Serialize, Deserialize)]
struct Floats(f32, f64);

impl PartialEq for Floats {
    fn eq(&self, other: &Self) -> bool {
        self.0.to_bits() == other.0.to_bits() && self.1.to_bits() == other.1.to_bits()
    }
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
struct Unit;

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
struct Newtype(Option<Option<u8>>);

/// Every part of serde's data model, each of which may stand inside every representation of an enum.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
enum Any {
    Bare,
    Integers(u8, i8, u16, i16, u32, i32, u64, i64),
    Floats(Floats),
    Scalars { truth: bool, letter: char, text: String, bytes: ByteBuf, address: IpAddr },
    Nothing(Option<()>, Option<Unit>, Option<Option<Option<()>>>, Option<Newtype>, Unit),
    Json(Option<Json>),
    Maybe(Option<Option<Box<Any>>>),
    Outcome(Box<Result<Option<()>, Any>>),
    List(Vec<Any>),
    Keyed(BTreeMap<(i64, Option<bool>), Any>, BTreeMap<Option<Option<u8>>, u8>),
    Internal(Box<Internal>),
    Adjacent(Box<Adjacent>),
    Untagged(Option<Box<Untagged>>),
    Flat(Box<Flat>),
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(tag = "is")]
enum Internal {
    Bare,
    Full { any: Any },
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(tag = "is", content = "with")]
enum Adjacent {
    Bare,
    Maybe(Option<Option<Any>>),
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(untagged)]
enum Untagged {
    Bare,
    Full { any: Any },
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
struct Flat {
    #[serde(skip_serializing_if = "Option::is_none")]
    own: Option<Option<u8>>,
    #[serde(flatten)]
    rest: BTreeMap<String, Any>,
}

/// Serde's own buffers have no integers of 128 bits, so those stand outside.
type Whole = (Any, u128, Option<i128>, BTreeMap<i128, u8>);

fn json() -> impl Strategy<Value = Json> {
    let leaf = prop_oneof![
        Just(Json::Null),
        any::<i64>().prop_map(Json::from),
        any::<f64>().prop_map(Json::from),
        ".{0,5}".prop_map(Json::from)
    ];
    leaf.prop_recursive(2, 8, 3, |inner| {
        prop_oneof![
            vec(inner.clone(), 0..3).prop_map(Json::from),
            btree_map(".?", inner, 0..3).prop_map(Json::from_iter)
        ]
    })
}

fn leaf() -> impl Strategy<Value = Any> {
    // Shifting gives numbers of every width.
    let integers = (any::<i64>(), 0..64).prop_map(|(bits, shift)| {
        let n = bits >> shift;
        Any::Integers(n as _, n as _, n as _, n as _, n as _, n as _, n as _, n)
    });
    let floats = any::<(u32, u64)>().prop_map(|(a, b)| Any::Floats(Floats(f32::from_bits(a), f64::from_bits(b))));
    let scalars = (any::<(bool, char, IpAddr)>(), ".{0,90}", vec(any::<u8>(), 0..300)).prop_map(
        |((truth, letter, address), text, bytes)| Any::Scalars { truth, letter, text, bytes: bytes.into(), address },
    );
    let nothing =
        (any::<Option<()>>(), of(Just(Unit)), of(of(of(Just(())))), of(of(of(any::<u8>())).prop_map(Newtype)))
            .prop_map(|(a, b, c, d)| Any::Nothing(a, b, c, d, Unit));
    prop_oneof![Just(Any::Bare), integers, floats, scalars, nothing, of(json()).prop_map(Any::Json)]
}

fn whole() -> impl Strategy<Value = Whole> {
    let tree = leaf().prop_recursive(4, 40, 3, |inner| {
        let internal = of(inner.clone()).prop_map(|it| it.map_or(Internal::Bare, |any| Internal::Full { any }));
        let adjacent = of(of(of(inner.clone()))).prop_map(|it| it.map_or(Adjacent::Bare, Adjacent::Maybe));
        let untagged = of(inner.clone()).prop_map(|it| it.map_or(Untagged::Bare, |any| Untagged::Full { any }));
        let flat = (of(of(any::<u8>())), btree_map("[a-n]{1,9}", inner.clone(), 0..20));
        let keyed = (
            btree_map(any::<(i64, Option<bool>)>(), inner.clone(), 0..3),
            btree_map(of(of(any::<u8>())), any::<u8>(), 0..4),
        );
        prop_oneof![
            of(of(inner.clone().prop_map(Box::new))).prop_map(Any::Maybe),
            proptest::result::maybe_ok(any::<Option<()>>(), inner.clone()).prop_map(|it| Any::Outcome(it.into())),
            vec(inner, 0..20).prop_map(Any::List),
            keyed.prop_map(|(first, second)| Any::Keyed(first, second)),
            internal.prop_map(|it| Any::Internal(it.into())),
            adjacent.prop_map(|it| Any::Adjacent(it.into())),
            of(untagged.prop_map(Box::new)).prop_map(Any::Untagged),
            flat.prop_map(|(own, rest)| Any::Flat(Flat { own, rest }.into())),
        ]
    });
    (tree, any::<u128>(), any::<Option<i128>>(), btree_map(any::<i128>(), any::<u8>(), 0..2))
}

fn written(value: &impl Serialize, form: Form) -> Vec<u8> {
    let mut on_heap = Vec::new();
    let mut on_stack = Buffer::default();
    write(&mut on_heap, value, form, VALUE_DEPTH).unwrap();
    write(&mut on_stack, value, form, VALUE_DEPTH).unwrap();
    assert_eq!(on_heap, on_stack.bytes());
    on_heap
}

fn written_by_library(value: &impl Serialize) -> Vec<u8> {
    Payload::from_value(Encoding::Binary, value).unwrap().bytes
}

fn binary(bytes: Vec<u8>) -> Payload {
    Payload { encoding: Encoding::Binary, bytes }
}

proptest! {
    #[test]
    fn every_value_is_read_back_as_it_was_written(value in whole()) {
        let bytes = written(&value, Form::Exact);
        prop_assert!(measure(&value).unwrap().length() >= bytes.len());
        prop_assert_eq!(&decode::<Whole>(&bytes).unwrap(), &value);

        let args = binary(Arguments::new(1).with("it", &value).finish());
        prop_assert_eq!(&decode_arguments::<BTreeMap<String, Whole>>(&args).unwrap()["it"], &value);
    }

    #[test]
    fn clients_get_plain_message_pack(value in whole()) {
        match write(&mut Tally::default(), &value, Form::Public, VALUE_DEPTH) {
            Ok(()) => prop_assert_eq!(written(&value, Form::Public), written_by_library(&value)),
            Err(_) => prop_assert!(format!("{value:?}").contains("Some(None): "), "only that key is refused"),
        }
    }

    #[test]
    fn what_earlier_builds_stored_is_read_as_they_read_it(value in whole()) {
        let stored = binary(written_by_library(&value));
        prop_assert_eq!(decode::<Whole>(&stored.bytes).ok(), stored.to_value::<Whole>().ok());
    }

    #[test]
    fn damaged_bytes_are_an_error_or_a_value(value in whole(), at: prop::sample::Index, byte: u8) {
        let mut bytes = written(&value, Form::Exact);
        let at = at.index(bytes.len());
        prop_assert!(decode::<Whole>(&bytes[..at]).is_err());
        bytes[at] = byte;
        let _either = (decode::<Whole>(&bytes), decode::<Json>(&bytes), binary(bytes).is_deeper_than(3));
    }

    #[test]
    fn the_encoder_and_the_scan_count_the_same_levels(value in whole(), levels in 0..16_u16) {
        let is_refused = write(&mut Tally::default(), &value, Form::Exact, levels).is_err();
        prop_assert_eq!(binary(written(&value, Form::Exact)).is_deeper_than(levels), is_refused);
    }

    #[test]
    fn both_encodings_have_the_same_levels(value in json(), levels in 0..4_u16) {
        let is_deeper = |encoding| Payload::from_value(encoding, &value).unwrap().is_deeper_than(levels);
        prop_assert_eq!(is_deeper(Encoding::Json), is_deeper(Encoding::Binary));
    }
}

#[test]
fn a_value_is_encoded_alike_on_either_side_of_the_stack_buffers_end() {
    for length in (0..300).chain([0xffff, 0x1_0000]) {
        let text = "x".repeat(length);
        let value = (&text, 70_000, format_args!("{text}y"), ByteBuf::from(text.clone()), vec![0; length]);
        assert_eq!(written(&value, Form::Exact), written_by_library(&value));
    }
}

#[test]
fn what_can_be_measured_crosses_shards_as_an_argument_and_as_a_result() {
    let mut deepest = Json::Null;
    for _ in 0..VALUE_DEPTH {
        deepest = Json::Array(vec![deepest]);
    }
    assert!(measure(&deepest).is_ok());
    assert_eq!(measure(&[&deepest]).err(), Some(TooDeep));

    let args = binary(Arguments::new(1).with("it", &deepest).finish());
    assert_eq!(decode_arguments::<BTreeMap<String, Json>>(&args).unwrap()["it"], deepest);
    let result: Result<Json, ()> = Ok(deepest);
    assert_eq!(decode::<Result<Json, ()>>(&encode(&result)).unwrap(), result);
}

#[test]
fn an_enum_that_an_earlier_build_stored_beyond_the_limit_is_still_read() {
    #[derive(Debug, PartialEq, Serialize, Deserialize)]
    enum Chain {
        End,
        Link(Box<Chain>),
    }

    let chain = (0..1_000).fold(Chain::End, |chain, _| Chain::Link(chain.into()));
    assert_eq!(decode::<Chain>(&written_by_library(&chain)).unwrap(), chain);
}

#[test]
fn an_operator_sees_the_exact_form_as_json() {
    let stored = binary(encode(&(Some(Some(())), 1)));
    assert_eq!(stored.to_json().unwrap(), serde_json::json!([null, 1]));
}

#[test]
fn an_argument_is_read_a_few_times_at_most_however_many_others_are_read_as_json() {
    thread_local! {
        static READINGS: Cell<u32> = const { Cell::new(0) };
    }

    fn counted<'de, D: serde::Deserializer<'de>>(deserializer: D) -> Result<u8, D::Error> {
        READINGS.set(READINGS.get() + 1);
        u8::deserialize(deserializer)
    }

    #[derive(Deserialize)]
    struct Many {
        #[serde(deserialize_with = "counted")]
        a: u8,
        b: BTreeMap<u8, u8>,
        c: BTreeMap<u8, u8>,
        d: BTreeMap<u8, u8>,
        e: BTreeMap<u8, u8>,
    }

    let value = serde_json::json!({"a": 1, "b": {"2": 2}, "c": {"3": 3}, "d": {"4": 4}, "e": {"5": 5}});
    let args = Payload::from_value(Encoding::Binary, &value).unwrap();
    let Many { a, b, c, d, e } = decode_arguments(&args).unwrap();
    assert_eq!((a, b[&2], c[&3], d[&4], e[&5], READINGS.get()), (1, 2, 3, 4, 5, 3));

    let pairs = b"\xa1b\x81\xa12\x02\xa1c\x81\xa13\x03".repeat(0x4000);
    let repeated = Payload { encoding: Encoding::Binary, bytes: [&b"\xde\x80\x00"[..], &pairs].concat() };
    assert!(decode_arguments::<Many>(&repeated).is_err());
}
