//! Each leaf type, within each container, key and tag, comes back equal from the store and from a client of either encoding.

use std::any::type_name;
use std::collections::{BTreeMap, BTreeSet};
use std::fmt::Debug;
use std::marker::PhantomData;
use std::net::IpAddr;
use std::num::NonZero;
use std::ops::Bound;
use std::time::{Duration, Instant};

use loom::generated::{decode_arguments, encode, public_json};
use loom::{Data, Name, Raw};
use loom_protocol::{Encoding, Payload};
use serde_json::json;
use serde_json::value::RawValue;

#[loom::data]
#[derive(Eq, PartialOrd, Ord)]
struct Member<T> {
    it: T,
}

#[loom::data]
#[derive(Eq, PartialOrd, Ord)]
struct Newtype<T>(T);

#[loom::data]
#[derive(Eq, PartialOrd, Ord)]
struct Unit;

#[loom::data]
#[derive(Eq, PartialOrd, Ord)]
#[serde(rename_all = "lowercase")]
enum External<T> {
    Null,
    One(T),
    Pair(T, bool),
    Named { it: T },
}

/// JSON with sorted keys has its content before its tag.
#[loom::data]
#[serde(tag = "t", content = "c")]
enum Adjacent<T> {
    One(T),
    Pair(T, bool),
    Named { it: T },
}

#[loom::data]
#[derive(Eq, PartialOrd, Ord)]
#[serde(tag = "is")]
enum Internal<T> {
    Held(Member<T>),
    Named { it: T, next: Option<Box<Self>> },
}

trait Sample: Data + Clone + Debug {}

impl<T: Data + Clone + Debug> Sample for T {}

fn comes_back<T: Sample>(it: T) {
    let value = Member { it };
    let check = |way: &str, back: Result<Member<T>, String>| {
        assert_eq!(back.map(|it| format!("{it:?}")), Ok(format!("{value:?}")), "a {} {way}", type_name::<T>());
    };
    let at_node = |args: &Payload| decode_arguments(args).map_err(|error| error.message);
    let shown = Payload { encoding: Encoding::Json, bytes: public_json(&value).unwrap().to_string().into_bytes() };
    check("as it is stored", at_node(&Payload { encoding: Encoding::Binary, bytes: encode(&value) }));
    check("that a JSON client sends back", at_node(&shown));
    check("that a Rust client reads from JSON", shown.to_value().map_err(|error| error.0));
    check("from a Rust client", at_node(&Payload::from_arguments(Encoding::Binary, &value).unwrap()));
    check("from a Rust client, in JSON", at_node(&Payload::from_arguments(Encoding::Json, &value).unwrap()));
}

fn in_containers<T: Sample>(leaf: &T) -> impl Sample {
    let it = || leaf.clone();
    let external = [External::Null, External::One(it()), External::Pair(it(), true), External::Named { it: it() }];
    let adjacent = vec![Adjacent::One(it()), Adjacent::Pair(it(), true), Adjacent::Named { it: it() }];
    let map = BTreeMap::from([(7, Box::new(it()))]);
    (Newtype(it()), Some((it(),)), Ok::<T, T>(it()), Bound::Included(it()), it()..it(), map, external, adjacent)
}

fn in_tags<T: Sample>(it: T) -> Internal<T> {
    Internal::Named { it: it.clone(), next: Some(Box::new(Internal::Held(Member { it }))) }
}

fn anywhere<T: Sample, const N: usize>(leaves: [T; N]) {
    for leaf in leaves {
        comes_back((in_containers(&leaf), in_tags(in_containers(&leaf))));
    }
}

/// For what does not compile within an internally tagged enum.
fn outside_tags<T: Sample, const N: usize>(leaves: [T; N]) {
    leaves.iter().map(in_containers).for_each(comes_back);
}

fn as_keys<K: Sample + Ord>(keys: &[K]) -> impl Sample {
    fn map<K: Clone, L: Ord>(keys: &[K], wrap: fn(K) -> L) -> BTreeMap<L, u8> {
        keys.iter().cloned().map(wrap).zip(1..).collect()
    }
    let nested = map(keys, |key| BTreeMap::from([(key, 0)]));
    Adjacent::One((map(keys, |key| key), map(keys, Newtype), map(keys, |key| (key, 1)), nested))
}

fn keys<K: Sample + Ord, const N: usize>(keys: [K; N]) {
    for some in keys.chunks(1).chain([&keys[..]]) {
        comes_back((as_keys(some), in_tags(as_keys(some))));
    }
}

macro_rules! cases {
    ($($name:ident: $case:expr;)*) => {$(
        #[test]
        fn $name() {
            $case;
        }
    )*};
}

const TEXTS: [&str; 9] = ["", "null", "\"null\"", "\"\"null\"", "null\"", "NaN", "5", "[1]", "{\"é\\\n"];

cases! {
    integers: anywhere([(u64::MAX, i64::MIN, NonZero::<i8>::MIN, true)]);
    wide_integers: outside_tags([(u128::MAX, i128::MIN, NonZero::<u128>::MAX), (5, -5, NonZero::<u128>::MIN)]);
    doubles: anywhere([0.1 + 0.2, -0.0, 1e300, f64::NAN, f64::INFINITY, f64::NEG_INFINITY]);
    singles: anywhere([0.1, 7.038531e-26, f32::MAX, f32::NAN, f32::NEG_INFINITY]);
    texts: anywhere(TEXTS.map(String::from));
    nothing: anywhere([((), Unit, PhantomData::<u8>, None::<u8>, [0_u8; 0])]);
    others: anywhere([('😀', Duration::MAX, IpAddr::from([10, 0, 0, 1]), BTreeSet::from([1, 2]))]);
    any_values: anywhere([(json!({"null": [1, -2.5, "NaN", null]}), Raw::encode(&json!({"5": [1, "x"]})).unwrap())]);
    json_text: outside_tags(["{\"sword\":[1]}", "null"].map(|text| RawValue::from_string(text.into()).unwrap()));
    integer_keys: keys([i64::MIN, 0, 5]);
    wide_keys: comes_back((as_keys(&[5, u128::MAX]), as_keys(&[Some(-5_i128), None])));
    bool_keys: keys([false, true]);
    text_keys: keys(TEXTS.map(String::from));
    optional_text_keys: keys(TEXTS.map(|text| (!text.is_empty()).then(|| text.to_owned())));
    optional_name_keys: keys(["", "null", "red"].map(|name| name.parse::<Name>().ok().map(Newtype)));
    optional_number_keys: keys([None, Some(5)]);
    letter_keys: keys(['"', '5']);
    address_keys: keys([IpAddr::from([10, 0, 0, 1]), IpAddr::from([1_u16; 8])]);
    empty_keys: (keys([()]), keys([Unit]));
    variant_keys: keys([None, Some(External::Null), Some(External::One(1)), Some(External::Named { it: 2 })]);
    tagged_keys: keys([in_tags(BTreeMap::from([(1, 2)]))]);
    list_keys: keys([vec![], vec![Duration::MAX]]);
}

#[test]
fn a_key_that_clients_could_not_read_is_not_written() {
    fn within<K: Ord>(key: K) -> BTreeMap<K, u8> {
        BTreeMap::from([(key, 1)])
    }
    let deepest = within(within(within(within(vec![""; 5000]))));
    assert!(public_json(&deepest).is_some());
    assert_eq!(public_json(&within(within(within(within(within(1)))))), None);
    assert_eq!(public_json(&BTreeMap::from([(None, 500), (Some(None::<u8>), 1)])), None);
}

#[test]
fn json_that_a_binary_client_sends_back_is_read_as_json() {
    let value = Member { it: (BTreeMap::from([(5, f64::INFINITY)]), in_tags(BTreeMap::from([((1, -2), 3)]))) };
    let args = Payload::from_arguments(Encoding::Binary, &public_json(&value)).unwrap();
    assert_eq!(decode_arguments(&args), Ok(value));
}

#[test]
fn a_binary_client_that_sends_json_back_keeps_none_apart_from_its_name() {
    for key in [None, Some("null".to_owned())] {
        let value = Member { it: BTreeMap::from([(key, 500)]) };
        let args = Payload::from_arguments(Encoding::Binary, &public_json(&value)).unwrap();
        assert_eq!(decode_arguments(&args), Ok(value));
    }
}

/// An access rule decodes only the arguments that it names.
#[test]
fn a_binary_argument_means_the_same_whatever_others_are_decoded() {
    type Gift = (BTreeMap<Option<String>, u8>, f64);

    #[loom::data]
    struct All {
        it: Gift,
        items: BTreeMap<u32, u8>,
    }

    #[loom::data]
    struct Sent {
        it: (BTreeMap<String, u8>, f32),
        items: BTreeMap<String, u8>,
    }

    let sent = Sent { it: ([("null".into(), 9)].into(), 0.1), items: [("5".into(), 1)].into() };
    let args = Payload::from_value(Encoding::Binary, &sent).unwrap();
    let Member::<Gift> { it } = decode_arguments(&args).unwrap();
    assert_eq!(decode_arguments(&args), Ok(All { it, items: [(5, 1)].into() }));
}

#[test]
fn a_long_call_keeps_its_forms_within_many_tags() {
    let leaf = || (BTreeMap::from([(None::<String>, 1)]), "x".repeat(10_000));
    comes_back((0..20).fold(in_tags(leaf()), |next, _| Internal::Named { it: leaf(), next: Some(Box::new(next)) }));
}

#[test]
fn tags_within_tags_do_not_multiply_the_work() {
    let fastest = |tags: usize| {
        let (open, close) = (r#"{"is":"Named","it":1,"next":"#.repeat(tags), "}".repeat(tags));
        let text = format!(r#"{{"it":{open}{{"is":"Held","it":1,"unknown":{:?}}}{close}}}"#, vec![0; 20_000]);
        let args = Payload { encoding: Encoding::Json, bytes: text.into_bytes() };
        let time = |_| {
            let start = Instant::now();
            decode_arguments::<Member<Internal<u8>>>(&args).unwrap();
            start.elapsed()
        };
        (0..30).map(time).min().unwrap()
    };
    assert!(fastest(60) < 15 * fastest(1));
}

#[test]
fn a_tagged_enum_that_is_not_looms_refuses_the_forms_of_json_that_it_can_not_read() {
    #[derive(Debug, loom::serde::Deserialize)]
    #[serde(crate = "loom::serde", tag = "is")]
    enum Foreign<T> {
        Named { it: T },
    }

    fn is_refused_or_right<T: Sample>(it: T) {
        let shown = public_json(&Internal::Named { it: it.clone(), next: None }).unwrap().to_string();
        if let Ok(Foreign::<T>::Named { it: read }) =
            (Payload { encoding: Encoding::Json, bytes: shown.into() }).to_value()
        {
            assert_eq!(format!("{read:?}"), format!("{it:?}"));
        }
    }

    is_refused_or_right(BTreeMap::from([(5, 1)]));
    is_refused_or_right(BTreeMap::from([((None::<String>, 5), 1)]));
    is_refused_or_right(BTreeMap::from([(External::Null, 1), (External::One(2), 3)]));
    is_refused_or_right(BTreeMap::from(TEXTS.map(|text| (text.to_owned(), 1))));
    is_refused_or_right(Some(f64::NAN));
    is_refused_or_right(Some(Unit));
}

#[test]
fn a_member_of_phantom_data_is_described_as_a_struct_without_members() {
    #[loom::data]
    struct Ticket {
        kind: PhantomData<Instant>,
    }

    let schema = loom::schemars::schema_for!(Ticket);
    assert_eq!(schema.pointer("/properties/kind/$ref"), Some(&json!("#/$defs/PhantomData")));
}

/// Reads `json` as a member, within each kind of tag, and before an adjacent one.
fn read_everywhere<T: Sample>(json: &str) -> [Result<T, String>; 3] {
    fn read<T: Data>(json: String) -> Result<T, String> {
        let args = Payload { encoding: Encoding::Json, bytes: format!(r#"{{"it":{json}}}"#).into_bytes() };
        decode_arguments(&args).map(|Member { it }| it).map_err(|error| error.message)
    }
    let internal = |(Internal::Held(Member { it }) | Internal::Named { it, .. })| it;
    let adjacent = |(Adjacent::One(it) | Adjacent::Pair(it, _) | Adjacent::Named { it })| it;
    [
        read(json.to_owned()),
        read(format!(r#"{{"it":{json},"is":"Held"}}"#)).map(internal),
        read(format!(r#"{{"c":{json},"t":"One"}}"#)).map(adjacent),
    ]
}

#[test]
fn a_single_is_the_one_that_is_nearest_to_its_digits() {
    let ties = [
        "1.00000005960464477539062499999",
        "1.000000059604644775390625",
        "1.00000005960464477539062500001",
        "-1.00000017881393432617187499999",
        "16777217.0",
        "16777217.000000000000000001",
        "18446745173221179393",
        "7.00649232162408535461864791644958066e-46",
        "340282356779733661637539395458142568447",
    ];
    for digits in ties {
        let nearest = digits.parse::<f32>().unwrap().to_bits();
        for read in read_everywhere(digits) {
            assert_eq!(read.map(f32::to_bits), Ok(nearest), "{digits}");
        }
    }
    // These are one double, so the reader can't tell which digits belong where.
    let both = read_everywhere::<(f32, f32)>(&format!("[{},{}]", ties[0], ties[2]));
    assert!(both.iter().all(|it| it.as_ref().is_err_and(|why| why.contains("fewer digits"))), "{both:?}");
}

#[test]
fn a_negative_zero_keeps_its_sign_as_a_float_and_is_zero_as_an_integer() {
    for read in read_everywhere::<(f32, f64, u8, i64, Duration)>(r#"[-0,-0,-0,-0,{"secs":-0,"nanos":1}]"#) {
        assert_eq!(format!("{read:?}"), "Ok((-0.0, -0.0, 0, 0, 1ns))");
    }
    let wide = Payload { encoding: Encoding::Json, bytes: b"[-0,-0]".to_vec() };
    assert_eq!(wide.to_value(), Ok((0_u128, 0_i128)));
    for other in ["0.5", "1.0", "-1", "256", r#""0""#] {
        assert!(read_everywhere::<u8>(other).iter().all(Result::is_err), "{other}");
    }
}

#[test]
fn a_zero_with_a_sign_is_an_integer_in_a_value_of_any_form_unless_it_has_a_fraction() {
    #[loom::data]
    #[serde(tag = "type")]
    enum Tagged {
        One { raw: loom::Raw, float: f64 },
    }

    #[loom::data]
    struct Zeros {
        raw: loom::Raw,
        value: serde_json::Value,
        float: f64,
        tagged: Tagged,
    }

    for (zero, is_integer) in [("-0", true), ("-0.0", false)] {
        let text = r#"{"raw":[Z],"value":{"a\"":"-0.0","x":Z},"float":Z,"tagged":{"type":"One","raw":Z,"float":Z}}"#;
        let args = Payload { encoding: Encoding::Json, bytes: text.replace('Z', zero).into() };
        let Zeros { raw, value, float, tagged: Tagged::One { raw: inner_raw, float: inner_float } } =
            decode_arguments(&args).unwrap();
        let are_integers = [raw.decode::<[i8; 1]>().is_ok(), value["x"].is_u64(), inner_raw.decode::<u8>().is_ok()];
        assert_eq!(are_integers, [is_integer; 3], "{zero}");
        assert!(float.is_sign_negative() && inner_float.is_sign_negative(), "{zero}");
    }
}
