//! Tells a call that is sent again from another call under the same id.
//!
//! A [`CallDigest`] covers a call's target, its event and the *value* of its arguments, as a JSON client would see that. So the
//! encoding, the spacing, the order of keys and the way of writing a number or a string make no difference. Digests are stored,
//! so a record of any release must still match its call. Nobody gains by forging one, since an id belongs to its subject.
//!
//! Any player can have a digest worked out, so that takes a few passes over the arguments at most, whatever they are.

mod wide;

use std::cell::{Cell, RefCell};
use std::fmt;

use loom_protocol::message_pack::{Token, Tokens, as_text};
use loom_protocol::{Call, CallError, Encoding, ErrorCode, KeyWriter, Path, Payload, VALUE_DEPTH, name_of_float};
use loom_units::{Random, stable_hash};
use serde::de::{DeserializeSeed, Deserializer, Error, MapAccess, SeqAccess, Visitor};

/// What a call asks for.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct CallDigest {
    /// Takes a member that is `null` for one that is left out, sixteen bytes for the integer that they make, and a large float for
    /// the integer of its shortest digits.
    pub(super) value: u64,
    /// Tells those apart. Zero if the call has none of them.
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

    /// The `value` that records of data format 10 have for such a call. It differs only if the call has a large float.
    pub(crate) fn former_value(to: &Path, event: &str, args: &Payload) -> u64 {
        let target = mix(stable_hash(to.as_str().as_bytes()), stable_hash(event.as_bytes()));
        mix(target, hash_widely(args, Reading::Wide))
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
        let (written, notes) = hash_arguments(args, Reading::Written);
        Self {
            written,
            meant: if notes.may_be_wide.get() { hash_widely(args, Reading::Meant) } else { written },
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

    /// Whether it is the retry of a call whose record has its [former value](CallDigest::former_value).
    pub(super) fn repeats_former(self, value: u64, at: u64, former_value: impl FnOnce() -> u64) -> bool {
        self.at == at && self.digest.form != 0 && former_value() == value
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

/// The answer to a call while another with its id is open at another home. It is a call of its own, but must wait for that one.
#[cold]
pub fn put_off_reused_id() -> CallError {
    CallError::new(
        ErrorCode::Unavailable,
        "another call with this `client` and `seq` is under way: send this one again",
    )
}

/// Which forms of a number get one hash.
#[derive(Clone, Copy, Default, PartialEq)]
enum Reading {
    /// A float is the integer that it equals, if that has 64 bits.
    #[default]
    Written,
    /// Sixteen bytes are also the integer that they make.
    Wide,
    /// And a large float is the integer of its shortest digits, as JavaScript writes it.
    Meant,
}

/// The hash of all but the members that are `null`.
fn hash_arguments(args: &Payload, reading: Reading) -> (u64, Notes) {
    let notes = Notes::new(args, reading);
    let hash = match args.encoding {
        Encoding::Binary => Value(&notes).hash_next(&mut Tokens::new(&args.bytes), VALUE_DEPTH),
        Encoding::Json => args.to_value_with(Value(&notes)).ok(),
    };
    let hash = match (hash, args.encoding) {
        (Some(hash), Encoding::Json) if notes.may_be_rounded.get() && reading == Reading::Written => {
            let words = args.bytes.split(|&byte| !byte.is_ascii_digit() && byte != b'-');
            words.filter_map(|word| wide::long_integer(word).map(|_| stable_hash(word))).fold(hash, u64::wrapping_add)
        }
        (Some(hash), _) => hash,
        (None, Encoding::Json) => stable_hash(&args.bytes),
        (None, Encoding::Binary) => return (stable_hash(&args.bytes), Notes::default()),
    };
    (hash, notes)
}

/// The same hash, but that an integer of 128 bits has only one in all its forms.
#[inline(never)]
fn hash_widely(args: &Payload, reading: Reading) -> u64 {
    match args.encoding {
        Encoding::Binary => hash_arguments(args, reading).0,
        encoding @ Encoding::Json => {
            hash_arguments(&Payload { encoding, bytes: wide::as_bytes(&args.bytes) }, reading).0
        }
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
    reading: Reading,
    keys: RefCell<KeyWriter>,
    /// Set by all that another reading may give another hash.
    may_be_wide: Cell<bool>,
    /// The last natural number that the visitor has seen.
    last_natural: Cell<u64>,
    /// Set by a number that may have been an integer of over 64 bits.
    may_be_rounded: Cell<bool>,
    /// The hash of the members that are `null` within the last value, and of where they are. The list or map around it takes this.
    nulls: Cell<u64>,
}

impl Notes {
    #[inline]
    fn new(args: &Payload, reading: Reading) -> Self {
        Self { reading, keys: KeyWriter::new(args.bytes.len()).into(), ..Self::default() }
    }
}

/// The sums of the hashes of a map's entries.
#[derive(Default)]
struct Entries {
    sum: u64,
    nulls: u64,
}

impl Entries {
    /// `value` is the last that has been hashed.
    #[inline(always)]
    fn add(&mut self, notes: &Notes, key: u64, value: u64) {
        if value == Kind::Null.with(0) {
            self.nulls = self.nulls.wrapping_add(mix(key, value));
        } else {
            self.sum = self.sum.wrapping_add(mix(key, value));
        }
        if notes.nulls.get() != 0 {
            self.nulls = self.nulls.wrapping_add(mix(key, notes.nulls.take()));
        }
    }

    #[inline(always)]
    fn finish(self, notes: &Notes) -> u64 {
        if self.nulls != 0 {
            notes.nulls.set(mix(self.sum, self.nulls));
        }
        Kind::Map.with(self.sum)
    }
}

/// The hashes of a list's items so far.
#[derive(Default)]
struct Items {
    hash: u64,
    nulls: u64,
}

impl Items {
    /// `item` is the last value that has been hashed.
    #[inline(always)]
    fn add(&mut self, notes: &Notes, item: u64) {
        self.hash = mix(self.hash, item);
        if notes.nulls.get() != 0 {
            // The hash of the items up to this one stands for its place.
            self.nulls = self.nulls.wrapping_add(mix(self.hash, notes.nulls.take()));
        }
    }

    #[inline(always)]
    fn finish(self, notes: &Notes) -> u64 {
        notes.nulls.set(self.nulls);
        Kind::List.with(self.hash)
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

    /// The `bits` of a list's earlier items and the `item` that has just been hashed, if all are bytes.
    fn add_byte(self, bits: Option<u128>, item: u64) -> Option<u128> {
        let byte = self.0.last_natural.get() as u8;
        bits.filter(|_| item == Kind::Natural.with(byte.into())).map(|bits| bits << 8 | u128::from(byte))
    }

    /// `hash` is that of a list of sixteen items, which have these `bits` if they are bytes.
    fn hash_wide(self, bits: Option<u128>, hash: u64) -> u64 {
        let Some(bits) = bits else { return hash };
        self.0.may_be_wide.set(true);
        match (u64::try_from(bits), i64::try_from(bits as i128)) {
            _ if self.0.reading == Reading::Written => hash,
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
                    entries.add(self.0, Key(self.0).hash_next(tokens)?, self.hash_next(tokens, levels)?);
                }
                Some(entries.finish(self.0))
            }
            Token::Array(length) if length as usize == wide::BYTES => {
                let (mut list, mut bits, levels) = (Items::default(), Some(0), levels.checked_sub(1)?);
                for _ in 0..length {
                    let item = self.hash_any(tokens, levels)?;
                    list.add(self.0, item);
                    bits = self.add_byte(bits, item);
                }
                Some(self.hash_wide(bits, list.finish(self.0)))
            }
            Token::Array(length) => {
                let (mut list, levels) = (Items::default(), levels.checked_sub(1)?);
                for _ in 0..length {
                    list.add(self.0, self.hash_next(tokens, levels)?);
                }
                Some(list.finish(self.0))
            }
            Token::Text(text) => self.hash_text(text),
            Token::Nil => self.visit_unit::<Unread>().ok(),
            Token::Bool(truth) => self.visit_bool::<Unread>(truth).ok(),
            Token::Unsigned(number) => self.visit_u64::<Unread>(number).ok(),
            Token::Signed(number) => self.visit_i64::<Unread>(number).ok(),
            Token::F32(number) => self.visit_f32::<Unread>(number).ok(),
            Token::F64(number) => self.visit_f64::<Unread>(number).ok(),
            Token::Bytes(bytes) => self.visit_bytes::<Unread>(bytes).ok(),
            Token::Some => {
                let within = std::iter::from_fn(|| tokens.read()).find(|token| *token != Token::Some)?;
                (within == Token::Nil).then(|| Kind::Null.with(0))
            }
            Token::Extension => None,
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
            return self.visit_str(name_of_float(number));
        }
        if number.abs() > wide::EXACT_FLOATS {
            self.0.may_be_wide.set(true);
            if self.0.reading == Reading::Meant
                && let Some(bits) = wide::of_float(number)
            {
                return self.visit_bytes(&bits.to_be_bytes());
            }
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
        Ok(self.hash_wide(bytes.try_into().ok().map(u128::from_be_bytes), hash))
    }

    fn visit_seq<A: SeqAccess<'de>>(self, mut items: A) -> Result<u64, A::Error> {
        let (mut list, mut length, mut bits) = (Items::default(), 0, Some(0_u128));
        while let Some(item) = items.next_element_seed(self)? {
            list.add(self.0, item);
            (bits, length) = (self.add_byte(bits, item), length + 1);
        }
        let hash = list.finish(self.0);
        Ok(if length == wide::BYTES { self.hash_wide(bits, hash) } else { hash })
    }

    fn visit_map<A: MapAccess<'de>>(self, mut entries: A) -> Result<u64, A::Error> {
        let mut sums = Entries::default();
        while let Some((key, value)) = entries.next_entry_seed(Key(self.0), self)? {
            sums.add(self.0, key, value);
        }
        Ok(sums.finish(self.0))
    }
}

/// Hashes a key as the string that JSON has for it.
#[derive(Clone, Copy)]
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
        let mut key = *tokens;
        match tokens.read()? {
            Token::Text(text) => self.visit_str::<Unread>(as_text(text)?).ok(),
            Token::Unsigned(number) => self.visit_u64::<Unread>(number).ok(),
            Token::Signed(number) => self.visit_i64::<Unread>(number).ok(),
            _ => {
                let packed = key.take_value()?;
                *tokens = key;
                self.visit_str::<Unread>(self.0.keys.borrow_mut().write(packed)?).ok()
            }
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
            if self.0.reading != Reading::Written {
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
mod tests;
