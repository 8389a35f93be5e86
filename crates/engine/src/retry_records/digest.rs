//! Tells a call that is sent again from another call under the same id.
//!
//! A [`CallDigest`] covers a call's target, its event and the *value* of its arguments, as a JSON client would see that. So the
//! encoding, the spacing, the order of keys and the way of writing a number or a string make no difference. Digests are stored,
//! so this must never change. Nobody gains by forging one, since an id belongs to its subject.

mod wide;

use std::cell::Cell;
use std::fmt;

use loom_protocol::message_pack::{Token, Tokens, as_text};
use loom_protocol::{Call, CallError, Encoding, ErrorCode, Payload, VALUE_DEPTH};
use loom_units::{Random, stable_hash};
use serde::de::{DeserializeSeed, Deserializer, Error, MapAccess, SeqAccess, Visitor};

/// What a call asks for.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct CallDigest {
    /// Takes a member that is `null` for one that is left out, and sixteen bytes for the integer that they make.
    pub(super) value: u64,
    /// Tells those apart. Zero if the call has neither.
    pub(super) form: u64,
    /// What records of data formats 6 to 9 hold. Its last byte alone tells a `null` from a member that is left out.
    short: [u8; 4],
}

/// A call whose id another copy or another call has had before.
#[derive(Clone, Copy)]
pub struct Repeat {
    /// Its digest.
    pub digest: CallDigest,
    /// Its `at`.
    pub at: u64,
}

impl CallDigest {
    /// Takes time in proportion to the call's arguments.
    #[inline]
    pub fn of(call: &Call) -> Self {
        ArgumentsDigest::of(&call.args).at(stable_hash(call.to.as_str().as_bytes()), stable_hash(call.event.as_bytes()))
    }
}

/// The arguments' part of a [`CallDigest`].
#[derive(Clone, Copy, Default)]
pub(crate) struct ArgumentsDigest {
    written: u64,
    meant: u64,
    nulls: u64,
}

/// So many of the first strings of a call's arguments are noted, the names of the arguments included.
pub(crate) const MAX_STRINGS: usize = 16;
/// Each one's start and length.
pub(crate) type StringPlaces = [(u16, u16); MAX_STRINGS];

/// The names that an event's arguments last had, in their order: each one's first eight bytes with its marker, and its hash.
#[derive(Default)]
pub(crate) struct KnownKeys([(u64, u64); 8]);

impl ArgumentsDigest {
    pub(crate) fn of(args: &Payload) -> Self {
        let (written, notes) = hash_arguments(args, false);
        Self {
            written,
            meant: if notes.may_be_wide.get() { hash_widely(args) } else { written },
            nulls: notes.nulls.get(),
        }
    }

    /// The same for a small binary map of short ASCII strings and natural numbers. It notes where its values' strings are.
    #[inline(always)]
    pub(crate) fn of_flat(args: &Payload, known: &mut KnownKeys, strings: &mut StringPlaces) -> Option<Self> {
        let (Encoding::Binary, [header @ 0x80..=0x88, body @ ..]) = (args.encoding, &args.bytes[..]) else {
            return None;
        };
        let (mut rest, mut sum, mut place) = (body, 0_u64, 0_usize);
        for known in &mut known.0[..usize::from(header & 0xf)] {
            let word = loom_pages::first_word(rest);
            let length = usize::from((word as u8).wrapping_sub(0xa0));
            let key = if length < 8 && word << (56 - 8 * length) == known.0 {
                known.1
            } else {
                let hash = hash_ascii(Tokens::new(rest).short_text()?)?;
                if length < 8 {
                    *known = (word << (56 - 8 * length), hash);
                }
                hash
            };
            rest = rest.get(length.wrapping_add(1)..)?;
            place = place.wrapping_add(1);
            let mut tokens = Tokens::new(rest);
            let value = if let Some(number) = tokens.small_unsigned() {
                Kind::Natural.with(number.into())
            } else {
                let (header, text) = match *rest {
                    [marker @ 0xa0..=0xbf, ref more @ ..] => (1, more.get(..usize::from(marker & 0x1f))?),
                    [0xd9, length, ref more @ ..] => (2, more.get(..length.into())?),
                    _ => return None,
                };
                let start = args.bytes.len().wrapping_sub(rest.len()).wrapping_add(header);
                strings[place % MAX_STRINGS] = (start as u16, text.len() as u16);
                place = place.wrapping_add(1);
                tokens = Tokens::new(&rest[header + text.len()..]);
                // Such a string would be taken for a `null`.
                hash_ascii(text).filter(|&hash| hash != Kind::Null.with(0))?
            };
            rest = &rest[rest.len().wrapping_sub(tokens.bytes_left())..];
            sum = sum.wrapping_add(mix(key, value));
        }
        let hash = Kind::Map.with(sum);
        rest.is_empty().then_some(Self { written: hash, meant: hash, nulls: 0 })
    }

    /// For the target and the event with these stable hashes.
    #[inline(always)]
    pub(crate) fn at(self, target: u64, event: u64) -> CallDigest {
        let (Self { written, meant, nulls }, target) = (self, mix(target, event));
        let as_written = mix(target, written);
        let [a, b, c, d, ..] = as_written.to_le_bytes();
        let short = [a, b, c, if nulls == 0 { d } else { d ^ (1 + nulls % 255) as u8 }];
        CallDigest {
            value: if meant == written { as_written } else { mix(target, meant) },
            form: nulls ^ written ^ meant,
            short,
        }
    }
}

/// None if it is not ASCII.
#[inline(always)]
fn hash_ascii(text: &[u8]) -> Option<u64> {
    let is_ascii =
        if text.len() <= 8 { loom_pages::first_word(text) & 0x8080_8080_8080_8080 == 0 } else { text.is_ascii() };
    is_ascii.then(|| stable_hash(text))
}

impl Repeat {
    /// Whether it is the same call as `earlier`. Whether the form matters depends on the application's types, which
    /// `ignores_form` asks. It does not if the calls have the same `at`, which shows that one is a retry.
    #[inline]
    pub fn repeats(self, earlier: Self, ignores_form: impl FnOnce() -> bool) -> bool {
        self.repeats_recorded((earlier.digest.value, earlier.digest.form), earlier.at, ignores_form)
    }

    pub(super) fn repeats_recorded(
        self,
        (value, form): (u64, u64),
        at: u64,
        ignores_form: impl FnOnce() -> bool,
    ) -> bool {
        self.digest.value == value && (self.digest.form == form || self.at == at || ignores_form())
    }

    pub(super) fn repeats_short(self, short: [u8; 4], at: u64) -> bool {
        self.digest.short == short || self.at == at && self.digest.short[..3] == short[..3]
    }
}

impl From<&Call> for Repeat {
    fn from(call: &Call) -> Self {
        Self { digest: CallDigest::of(call), at: call.at }
    }
}

/// The answer to a call whose id is another's. Its code says nothing about an earlier copy, so it is true in any case.
#[cold]
pub fn refuse_reused_id() -> CallError {
    CallError::new(
        ErrorCode::Expired,
        "this `client` and `seq` belong to another call, with a different target, event or arguments, so this one was not \
         applied: give each call a new `seq`, and each run of a program a new `client`",
    )
}

/// The hash of all but the members that are `null`.
fn hash_arguments(args: &Payload, is_wide: bool) -> (u64, Notes) {
    let notes = Notes { is_wide, ..Notes::default() };
    let hash = match args.encoding {
        Encoding::Binary if !is_wide => Value(&notes).hash_next(&mut Tokens::new(&args.bytes), VALUE_DEPTH),
        _ => args.to_value_with(Value(&notes)).ok(),
    };
    let hash = match (hash, args.encoding) {
        (Some(hash), Encoding::Json) if notes.may_be_rounded.get() && !is_wide => {
            notes.may_be_wide.set(true);
            let words = args.bytes.split(|&byte| !byte.is_ascii_digit() && byte != b'-');
            words.filter(|word| wide::long_integer(word).is_some()).map(stable_hash).fold(hash, u64::wrapping_add)
        }
        (Some(hash), _) => hash,
        // JSON has a form for keys that are neither strings nor integers.
        (None, Encoding::Binary) => {
            let mut json = Payload { encoding: Encoding::Json, bytes: Vec::new() };
            return match args.write_as(Encoding::Json, &mut json.bytes) {
                Ok(()) => hash_arguments(&json, is_wide),
                Err(_) => (stable_hash(&args.bytes), Notes::default()),
            };
        }
        (None, Encoding::Json) => stable_hash(&args.bytes),
    };
    (hash, notes)
}

/// The same hash, but that an integer of 128 bits has only one in all its forms.
#[inline(never)]
fn hash_widely(args: &Payload) -> u64 {
    match args.encoding {
        Encoding::Binary => hash_arguments(args, true).0,
        encoding @ Encoding::Json => hash_arguments(&Payload { encoding, bytes: wide::as_bytes(&args.bytes) }, true).0,
    }
}

#[inline(always)]
fn mix(hash: u64, more: u64) -> u64 {
    Random(hash.rotate_left(23) ^ more).next_u64()
}

/// Keeps values of different kinds apart. A string is hashed by itself.
#[derive(Clone, Copy)]
enum Kind {
    Null = 1,
    Bool,
    Natural,
    Negative,
    Float,
    List,
    Map,
}

impl Kind {
    #[inline(always)]
    fn with(self, bits: u64) -> u64 {
        mix(mix(0, self as u64), bits)
    }
}

/// Hashes any value.
#[derive(Clone, Copy)]
struct Value<'a>(&'a Notes);

/// What a value's hash leaves out.
#[derive(Default)]
struct Notes {
    /// Whether sixteen bytes are to be hashed as the integer that they make.
    is_wide: bool,
    /// Set by all that may then get another hash.
    may_be_wide: Cell<bool>,
    /// The last natural number that the visitor has seen.
    last_natural: Cell<u64>,
    /// Set by a number that may have been an integer of over 64 bits.
    may_be_rounded: Cell<bool>,
    /// The hash of the members that are `null`.
    nulls: Cell<u64>,
}

/// The sums of the hashes of a map's entries.
#[derive(Default)]
struct Entries {
    sum: u64,
    nulls: u64,
}

impl Entries {
    #[inline(always)]
    fn add(&mut self, key: u64, value: u64) {
        if value == Kind::Null.with(0) {
            self.nulls = self.nulls.wrapping_add(mix(key, value));
        } else {
            self.sum = self.sum.wrapping_add(mix(key, value));
        }
    }

    #[inline(always)]
    fn finish(self, notes: &Notes) -> u64 {
        if self.nulls != 0 {
            notes.nulls.update(|earlier| earlier.wrapping_add(mix(self.sum, self.nulls)));
        }
        Kind::Map.with(self.sum)
    }
}

/// Why a visitor failed makes no difference here.
type Unread = serde::de::value::Error;

impl Value<'_> {
    /// Hashes one value of MessagePack, which may have so many `levels`.
    #[inline(always)]
    fn hash_next(self, tokens: &mut Tokens<'_>, levels: u16) -> Option<u64> {
        if let Some(number) = tokens.small_unsigned() {
            Some(Kind::Natural.with(number.into()))
        } else if let Some(text) = tokens.short_text() {
            self.hash_text(text)
        } else {
            self.hash_any(tokens, levels)
        }
    }

    #[inline(always)]
    fn hash_text(self, text: &[u8]) -> Option<u64> {
        hash_utf8(text).or_else(|| self.visit_bytes::<Unread>(text).ok())
    }

    /// `hash` is that of these bytes as a list.
    fn hash_wide(self, bits: u128, hash: u64) -> u64 {
        self.0.may_be_wide.set(true);
        match (u64::try_from(bits), i64::try_from(bits as i128)) {
            _ if !self.0.is_wide => hash,
            (Ok(number), _) => {
                self.0.last_natural.set(number);
                Kind::Natural.with(number)
            }
            (_, Ok(number)) => Kind::Negative.with(number as u64),
            _ => hash,
        }
    }

    fn hash_any(self, tokens: &mut Tokens<'_>, levels: u16) -> Option<u64> {
        match tokens.read()? {
            Token::Map(length) => {
                let (mut entries, levels) = (Entries::default(), levels.checked_sub(1)?);
                for _ in 0..length {
                    entries.add(Key(self.0).hash_next(tokens)?, self.hash_next(tokens, levels)?);
                }
                Some(entries.finish(self.0))
            }
            Token::Array(length) => {
                let levels = levels.checked_sub(1)?;
                if length as usize == wide::BYTES {
                    self.0.may_be_wide.set(true);
                }
                let hash = (0..length).try_fold(0, |hash, _| Some(mix(hash, self.hash_next(tokens, levels)?)))?;
                Some(Kind::List.with(hash))
            }
            Token::Text(text) => self.hash_text(text),
            Token::Nil => self.visit_unit::<Unread>().ok(),
            Token::Bool(truth) => self.visit_bool::<Unread>(truth).ok(),
            Token::Unsigned(number) => self.visit_u64::<Unread>(number).ok(),
            Token::Signed(number) => self.visit_i64::<Unread>(number).ok(),
            Token::F32(number) => self.visit_f32::<Unread>(number).ok(),
            Token::F64(number) => self.visit_f64::<Unread>(number).ok(),
            Token::Bytes(bytes) => self.visit_bytes::<Unread>(bytes).ok(),
            Token::Some | Token::Extension => None,
        }
    }
}

/// None if it is not UTF-8.
#[inline(always)]
fn hash_utf8(text: &[u8]) -> Option<u64> {
    as_text(text).map(|_| stable_hash(text))
}

impl<'de> DeserializeSeed<'de> for Value<'_> {
    type Value = u64;

    #[inline]
    fn deserialize<D: Deserializer<'de>>(self, deserializer: D) -> Result<u64, D::Error> {
        deserializer.deserialize_any(self)
    }
}

impl<'de> Visitor<'de> for Value<'_> {
    type Value = u64;

    fn expecting(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str("a value")
    }

    fn visit_unit<E>(self) -> Result<u64, E> {
        Ok(Kind::Null.with(0))
    }

    fn visit_bool<E>(self, value: bool) -> Result<u64, E> {
        Ok(Kind::Bool.with(value.into()))
    }

    fn visit_u64<E>(self, number: u64) -> Result<u64, E> {
        self.0.last_natural.set(number);
        Ok(Kind::Natural.with(number))
    }

    fn visit_i64<E>(self, number: i64) -> Result<u64, E> {
        self.0.last_natural.set(number as u64);
        Ok(if number < 0 { Kind::Negative } else { Kind::Natural }.with(number as u64))
    }

    /// JSON has the shortest decimal that means this number, and that is read with 64 bits.
    fn visit_f32<E: Error>(self, number: f32) -> Result<u64, E> {
        let mut text = smallvec::SmallVec::<[u8; 32]>::new();
        serde_json::to_writer(&mut text, &number).map_err(E::custom)?;
        let decimal = str::from_utf8(&text).ok().and_then(|text| text.parse().ok());
        self.visit_f64(decimal.unwrap_or(number.into()))
    }

    fn visit_f64<E: Error>(self, number: f64) -> Result<u64, E> {
        if !number.is_finite() {
            return Err(E::custom("JSON has a name for this"));
        }
        if number.fract() == 0.0 && (0.0..u64::MAX as f64).contains(&number) {
            return self.visit_u64(number as u64);
        }
        if number.fract() == 0.0 && number < 0.0 && number > i64::MIN as f64 {
            return self.visit_i64(number as i64);
        }
        if number.fract() == 0.0 {
            self.0.may_be_rounded.set(true);
        }
        Ok(Kind::Float.with(number.to_bits()))
    }

    fn visit_str<E>(self, text: &str) -> Result<u64, E> {
        Ok(stable_hash(text.as_bytes()))
    }

    /// JSON has a list of numbers for bytes.
    fn visit_bytes<E>(self, bytes: &[u8]) -> Result<u64, E> {
        let hash = Kind::List.with(bytes.iter().fold(0, |hash, &byte| mix(hash, Kind::Natural.with(byte.into()))));
        Ok(bytes.try_into().map_or(hash, |bytes| self.hash_wide(u128::from_be_bytes(bytes), hash)))
    }

    fn visit_seq<A: SeqAccess<'de>>(self, mut items: A) -> Result<u64, A::Error> {
        let (mut hash, mut length, mut bits) = (0, 0, Some(0_u128));
        while let Some(item) = items.next_element_seed(self)? {
            let byte = self.0.last_natural.get() as u8;
            bits = bits.filter(|_| item == Kind::Natural.with(byte.into())).map(|bits| bits << 8 | u128::from(byte));
            (hash, length) = (mix(hash, item), length + 1);
        }
        let hash = Kind::List.with(hash);
        if length != wide::BYTES {
            return Ok(hash);
        }
        self.0.may_be_wide.set(true);
        Ok(bits.map_or(hash, |bits| self.hash_wide(bits, hash)))
    }

    fn visit_map<A: MapAccess<'de>>(self, mut entries: A) -> Result<u64, A::Error> {
        let mut sums = Entries::default();
        while let Some((key, value)) = entries.next_entry_seed(Key(self.0), self)? {
            sums.add(key, value);
        }
        Ok(sums.finish(self.0))
    }
}

/// Hashes a key as the string that JSON has for it.
struct Key<'a>(&'a Notes);

impl Key<'_> {
    #[inline(always)]
    fn hash_next(self, tokens: &mut Tokens<'_>) -> Option<u64> {
        match tokens.short_text() {
            Some(text) => self.visit_str::<Unread>(as_text(text)?).ok(),
            None => self.hash_any(tokens),
        }
    }

    #[inline(never)]
    fn hash_any(self, tokens: &mut Tokens<'_>) -> Option<u64> {
        match tokens.read()? {
            Token::Text(text) => self.visit_str::<Unread>(as_text(text)?).ok(),
            Token::Unsigned(number) => self.visit_u64::<Unread>(number).ok(),
            Token::Signed(number) => self.visit_i64::<Unread>(number).ok(),
            _ => None,
        }
    }
}

impl<'de> DeserializeSeed<'de> for Key<'_> {
    type Value = u64;

    #[inline]
    fn deserialize<D: Deserializer<'de>>(self, deserializer: D) -> Result<u64, D::Error> {
        deserializer.deserialize_any(self)
    }
}

impl Visitor<'_> for Key<'_> {
    type Value = u64;

    fn expecting(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str("a string or an integer")
    }

    #[inline(always)]
    fn visit_str<E>(self, text: &str) -> Result<u64, E> {
        if let Some(number) = wide::of_key(text) {
            self.0.may_be_wide.set(true);
            if self.0.is_wide {
                return Ok(stable_hash(number.to_string().as_bytes()));
            }
        }
        Ok(stable_hash(text.as_bytes()))
    }

    fn visit_u64<E: Error>(self, number: u64) -> Result<u64, E> {
        self.visit_str(&compact_str::ToCompactString::to_compact_string(&number))
    }

    fn visit_i64<E: Error>(self, number: i64) -> Result<u64, E> {
        self.visit_str(&compact_str::ToCompactString::to_compact_string(&number))
    }
}

#[cfg(test)]
mod tests {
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

    /// Stored digests were made by way of Serde's reader.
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
        for bytes in inputs {
            let (args, ours, serdes) =
                (Payload { encoding: Encoding::Binary, bytes }, Notes::default(), Notes::default());
            let hash = Value(&ours).hash_next(&mut Tokens::new(&args.bytes), VALUE_DEPTH);
            let expected = args.to_value_with(Value(&serdes)).ok();
            assert_eq!(hash.map(|it| (it, ours.nulls)), expected.map(|it| (it, serdes.nulls)), "{:x?}", args.bytes);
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
}
