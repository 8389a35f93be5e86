use std::collections::{BTreeMap, BTreeSet};

use serde::Serialize;
use serde_bytes::ByteBuf;

use super::*;

fn call(to: &str, event: &str, args: Payload) -> Call {
    Call { client: "c".into(), seq: 1, at: 2, ack: 0, to: to.parse().unwrap(), event: event.into(), args }
}

fn of_json(text: &str) -> CallDigest {
    CallDigest::of(&call("/", "pay", Payload { encoding: Encoding::Json, bytes: text.into() }))
}

fn of_binary(value: &impl Serialize) -> CallDigest {
    CallDigest::of(&call("/", "pay", Payload::from_value(Encoding::Binary, value).unwrap()))
}

#[test]
fn the_way_of_writing_a_call_makes_no_difference() {
    let same = [
        (r#"{"a":1,"b":{"c":[],"d":"é/"}}"#, " {\"b\": {\"d\": \"\\u00e9\\/\", \"c\": [ ]},\n \"\\u0061\": 1} "),
        ("[100, -3, 0.5, 0, 1e30]", "[1e2, -3.0, 5e-1, -0.0, 1E+30]"),
        (r#"{"a":123456789012345678901234,"b":1}"#, r#"{"b": 1, "a": 123456789012345678901234}"#),
    ];
    for (one, other) in same {
        assert_eq!(of_json(one), of_json(other), "{one}");
    }
    let scalars = ((), true, u64::MAX, i64::MIN, 7i8, 0.1f32, 0.1f64, 3f32, 1e30, "é");
    assert_eq!(of_binary(&scalars), of_json(&serde_json::to_string(&scalars).unwrap()));
    assert_eq!(of_binary(&ByteBuf::from([0, 255])), of_json("[0,255]"));
    assert_eq!(of_binary(&BTreeMap::from([(-1, 0), (20, 1)])), of_json(r#"{"20":1,"-1":0}"#));
    assert_eq!(of_binary(&BTreeMap::from([((1, true), 0)])), of_json(r#"{"[1,true]":0}"#));
    assert_eq!(of_binary(&(f32::NAN, f64::NEG_INFINITY)), of_json(r#"["NaN","-Infinity"]"#));
}

#[test]
fn any_difference_in_content_does() {
    let texts = r#"null false true 0 1 -1 "" "0" "1" [] {} [0] [[]] [0,0] [0,1] [1,0] [[0],1] [0,[1]] {"a":null} {"a":1,"b":2}
        {"a":2,"b":1} {"a":"b"} {"b":"a"} {"a":"a"} {"b":"b"} {"a":{"b":1}} {"b":{"a":1}} ["a",1] 1000000.01 1000000.02
        9007199254740992 9007199254740993 18446744073709551615 18446744073709551616 18446744073709551617 {bad {worse"#;
    let mut digests: Vec<_> = texts.split_whitespace().map(of_json).collect();
    digests.extend((2..10_000).map(|gold| of_json(&format!(r#"{{"gold":{gold}}}"#))));
    for (to, event) in [("/", "paz"), ("/a:b", "pay"), ("/a:bp", "ay")] {
        digests.push(CallDigest::of(&call(to, event, Payload::empty_object(Encoding::Json))));
    }
    assert_eq!(digests.iter().map(|it| (it.value, it.form)).collect::<BTreeSet<_>>().len(), digests.len());
}

impl CallDigest {
    fn matches(self, other: Self, has_same_date: bool) -> bool {
        let (one, other) = (Repeat { digest: self, at: 1 }, Repeat { digest: other, at: has_same_date.into() });
        let is_same = one.repeats(other, || false);
        assert!(!has_same_date || is_same == Repeat { at: 2, ..one }.repeats(other, || true));
        is_same
    }
}

#[test]
fn an_integer_of_128_bits_is_the_same_in_each_of_its_forms() {
    let unsigned = [0, 7, u64::MAX.into(), 1 << 64, (1 << 100) + 1, u128::MAX].map(|it| (it.to_string(), it));
    let signed = [-1, i64::MIN.into(), -(1 << 63) - 1, i128::MIN].map(|it| (it.to_string(), it as u128));
    for (text, bits) in unsigned.into_iter().chain(signed) {
        let number = of_json(&format!(r#"[{text},{{"{text}":"\"{text}"}},1e30]"#));
        let bytes = |bits: u128| ByteBuf::from(bits.to_be_bytes());
        let wide = |it, key| of_binary(&(bytes(it), BTreeMap::from([(bytes(key), format!("\"{text}"))]), 1e30));
        assert!(wide(bits, bits).matches(number, true), "{text}");
        assert!(!wide(bits ^ 1, bits).matches(number, true) && !wide(bits, bits ^ 1).matches(number, true));
        assert!(of_binary(&bits.to_be_bytes()).matches(of_json(&text), true), "{text}");
    }
}

#[test]
fn calls_that_share_the_short_digest_are_told_apart() {
    let mut seen = BTreeMap::new();
    let mut calls = (0_u64..).map(|gold| of_binary(&gold));
    let (one, other) = calls.find_map(|it| Some((it, seen.insert(it.short, it)?))).unwrap();
    assert!(!one.matches(other, true) && !one.matches(other, false));
}

#[test]
fn a_null_member_is_one_that_is_left_out_under_the_same_date_or_if_the_types_say_so() {
    let without = of_json(r#"{"a":1,"b":{}}"#);
    for text in [r#"{"a":1,"b":{},"c":null}"#, r#"{"a":1,"b":{"c":null}}"#] {
        assert!(of_json(text).matches(without, true) && without.matches(of_json(text), true), "{text}");
        assert!(!of_json(text).matches(without, false), "{text}");
    }
    for text in [r#"{"a":null,"b":{}}"#, r#"{"a":1,"b":null}"#, r#"{"a":1,"b":{},"c":[null]}"#] {
        assert!(!of_json(text).matches(without, true), "{text}");
    }
    assert_eq!(of_binary(&BTreeMap::from([("a", None), ("b", Some(1))])), of_json(r#"{"b":1,"a":null}"#));
}

/// Stored digests were made by way of Serde's reader, and of JSON if that failed.
#[test]
fn any_bytes_get_the_hash_that_serdes_reader_gives_them() {
    let (mut random, mut well_formed) = (Random(1), 0);
    let mut inputs = Vec::from_iter([600, 601].map(|levels| [vec![0x91; levels], vec![0]].concat()));
    for _ in 0..200_000 {
        let bytes = (0..random.below(24)).map(|_| {
            let (first, count) =
                [(0, 4), (0x80, 4), (0x90, 4), (0xa0, 4), (0xc0, 32), (0, 256)][random.below(6) as usize];
            (first + random.below(count)) as u8
        });
        inputs.push(bytes.collect());
    }
    for (bytes, reading) in inputs.into_iter().zip([Reading::Written, Reading::Wide].into_iter().cycle()) {
        let args = Payload { encoding: Encoding::Binary, bytes };
        let (ours, serdes) = (Notes::new(&args, reading), Notes::new(&args, reading));
        let mut tokens = Tokens::new(&args.bytes);
        let hash = Value(&ours).hash_next(&mut tokens, VALUE_DEPTH);
        let value = Payload { bytes: args.bytes[..args.bytes.len() - tokens.bytes_left()].into(), ..args };
        let by_serde = args.to_value_with(Value(&serdes)).ok().map(|it| (it, serdes.nulls.get()));
        let expected = by_serde.or_else(|| {
            let (json, notes) = (value.in_json().ok()?, Notes::new(&args, reading));
            json.to_value_with(Value(&notes)).ok().map(|it| (it, notes.nulls.get()))
        });
        // JSON has no form for a string that is not UTF-8, and so none for a value that has one beside an unusual key.
        let has_bad_text = || {
            let mut tokens = Tokens::new(&value.bytes);
            std::iter::from_fn(|| tokens.read()).any(|it| matches!(it, Token::Text(text) if as_text(text).is_none()))
        };
        if expected.is_some() || !has_bad_text() {
            assert_eq!(hash.map(|it| (it, ours.nulls.get())), expected, "{:x?}", args.bytes);
        }
        well_formed += u32::from(hash.is_some());
    }
    assert!(well_formed > 50_000, "{well_formed}");
}

/// With another digest, every retry across an upgrade or a restore would be refused.
#[test]
fn the_digest_is_pinned() {
    assert_eq!(of_json(r#"{"a":[null,true,1,-1,0.5,"b"]}"#).short, [162, 79, 104, 10]);
    let digest = of_json(r#"{"a":[null,true,1,-1,0.5,"b"],"c":null,"d":18446744073709551616}"#);
    assert_eq!((digest.value, digest.form), (4311352106329973341, 16634239654217130367));
}

fn packed(bytes: &[u8]) -> Call {
    call("/", "pay", Payload { encoding: Encoding::Binary, bytes: bytes.into() })
}

#[test]
fn unusual_binary_calls_have_the_values_of_data_format_10() {
    let stored: [(&[u8], u64); 6] = [
        (b"\x81\xa1a\xcb\x44\x15\xaf\x1d\x78\xb5\x8c\x40", 247531048254193077),
        (b"\x81\xa1a\xca\x60\xad\x78\xec", 247531048254193077),
        (b"\x81\xa1a\x81\x92\x01\xc3\xcb\x44\x15\xaf\x1d\x78\xb5\x8c\x40", 2587534974730632085),
        (&[b"\x81\xa1a", &[0x81; 8][..], b"\xa1\"", &[1; 8]].concat(), 4618346143004435057),
        (b"\x82\xa1a\xca\x7f\xc0\x00\x00\xa1b\x81\xc0\xc0", 16103741025124510770),
        (b"\x81\xa1a\x81\xc4\x10aaaaaaaaaaaaaaaa\xc4\x10bbbbbbbbbbbbbbbb", 17420809052524025826),
    ];
    for (bytes, value) in stored {
        let call = packed(bytes);
        let (repeat, former) = (Repeat::from(&call), || CallDigest::former_value(&call.to, &call.event, &call.args));
        assert!(repeat.digest.value == value || repeat.repeats_former(value, call.at, former), "{bytes:x?}");
    }
}

#[test]
fn no_two_small_values_have_one_digest() {
    let mut values = vec!["null".to_owned(), "0".into()];
    for _ in 0..3 {
        let inner = Vec::from_iter(values.iter().take(60).cloned());
        values = vec!["null".into(), "0".into(), "{}".into(), "[]".into()];
        for one in &inner {
            values.extend([format!("[{one}]"), format!(r#"{{"a":{one}}}"#), format!(r#"{{"b":{one}}}"#)]);
        }
        for (one, other) in inner.iter().flat_map(|one| inner.iter().map(move |other| (one, other))) {
            values.extend([format!("[{one},{other}]"), format!(r#"{{"a":{one},"b":{other}}}"#)]);
        }
    }
    let mut seen = BTreeMap::new();
    for text in &values {
        let digest = of_json(text);
        assert_eq!(seen.insert((digest.value, digest.form), text), None, "{text}");
    }
}

#[test]
fn a_large_float_is_the_integer_that_javascript_writes_for_it() {
    let mut random = Random(1);
    let floats = (0..2000).map(|_| (random.next_u64() >> 11 | 1 << 52) as f64 * 2_f64.powi(random.below(75) as i32));
    for float in floats.chain([1e16, 1e20, 2_f64.powi(63), 2_f64.powi(64)]).flat_map(|it| [it, -it]) {
        let digits = of_json(&format!("[{float}]"));
        assert!(of_binary(&[float]).matches(digits, true), "{float}");
        assert!(of_json(&format!("[{float:e}]")).matches(digits, true), "{float}");
        assert!(!of_binary(&[float.next_up()]).matches(digits, true), "{float}");
    }
    assert!(of_binary(&1e20_f32).matches(of_json("100000000000000000000"), true));
    // One float is nearest to both, but they are different integers.
    assert!(!of_json("9223372036854776000").matches(of_json("9223372036854775808"), true));
}

/// Each key around another doubles its text. So such arguments are hashed as they are, once that has grown to twice their size.
#[test]
fn keys_within_keys_are_spelt_out_only_within_a_bound() {
    let within_keys = |depth: usize, key: &[u8]| [&vec![0x81; depth], key, &vec![1; depth]].concat();
    let many = [&b"\xdc\x10\x00"[..], &within_keys(8, b"\xa1\"").repeat(0x1000)].concat();
    let long = within_keys(4, &[&b"\x91\xda\xf0\x00"[..], &[b'"'; 0xf000]].concat());
    for bytes in [many, long] {
        assert_eq!(ArgumentsDigest::of(&packed(&bytes).args).written, stable_hash(&bytes));
    }
    let usual = Vec::from_iter((0..20_000).map(|n| BTreeMap::from([(BTreeMap::from([((n, n), true)]), n)])));
    let usual = Payload::from_value(Encoding::Binary, &usual).unwrap();
    assert_eq!(CallDigest::of(&call("/", "pay", usual.in_json().unwrap())), CallDigest::of(&call("/", "pay", usual)));
}
