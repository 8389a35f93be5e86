//! Keeps an older build from dropping the members that a later one has added to a value.
//!
//! Serde passes over what a type does not know, and in several ways. So this compares encodings: the value as it *came*, and what
//! the build *knows* of it, which is that value decoded and encoded again. A member is lost if its name is more often in the first.
//! One that is at its default is not, since the later build reads it as that again.

use std::collections::{BTreeMap, BTreeSet};
use std::rc::Rc;

use loom_protocol::message_pack::{Token, Tokens};
use loom_protocol::schema::MemberOf;
use loom_protocol::{Encoding, Payload};
use serde_json::Value;

/// Counts as the name of a number that needs 64 bits. An `f32` reads such a number without complaint.
const WIDE_FLOAT: &str = "an f64";

/// What other builds may have put in one place, of which this build does not know all.
pub struct Novelty {
    /// The names of their members, each with its default if they agree on one.
    members: BTreeMap<String, Option<Value>>,
    /// For each of those names, the required members of each struct that has it. They tell that struct from others.
    companions: BTreeMap<String, BTreeSet<Vec<String>>>,
    place: Place,
}

/// What holds the values of a [`Novelty`].
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Place {
    /// A field whose type in this build is a struct.
    Struct,
    /// A client's arguments. JSON does not say how wide a number is.
    ClientsCall,
    Other,
}

type Counts<'a> = BTreeMap<&'a str, i64>;

impl Novelty {
    /// From the members of each build of which this one does not read all. None if there is no such build.
    pub(super) fn of(builds: &[Vec<MemberOf<'_>>], place: Place) -> Option<Rc<Self>> {
        let mut defaults: BTreeMap<&str, BTreeSet<Option<&String>>> = BTreeMap::new();
        let mut companions: BTreeMap<String, BTreeSet<Vec<String>>> = BTreeMap::new();
        for &(name, all) in builds.iter().flatten() {
            let required = all.iter().filter(|(other, it)| it.required && *other != name);
            companions.entry(name.to_owned()).or_default().insert(required.map(|(name, _)| name.clone()).collect());
            let member = &all[name];
            // A default that the schema does not give agrees with no other.
            defaults.entry(name).or_default().extend((!member.required).then_some(member.default.as_ref()));
        }
        let agreed =
            |all: BTreeSet<Option<&String>>| serde_json::from_str((*all.first().filter(|_| all.len() == 1)?)?).ok();
        let members = defaults.into_iter().map(|(name, all)| (name.to_owned(), agreed(all))).collect();
        (!builds.is_empty()).then(|| Rc::new(Self { members, companions, place }))
    }

    /// The name of something that the value which `came` has, and that is missing from what this build `knows` of it.
    pub fn lost(&self, came: &[u8], knows: &[u8]) -> Option<&str> {
        self.all_lost(came, knows).next()
    }

    /// All such names.
    pub fn all_lost<'a>(&'a self, came: &[u8], knows: &[u8]) -> impl Iterator<Item = &'a str> + use<'a> {
        self.surplus(came, knows).into_keys()
    }

    /// Whether `new` has a struct that a later build would give this `member`. It may be a copy of one that was read without it.
    /// If only some members of `new` were `used`, only those count.
    pub(crate) fn may_hold_copy(&self, member: &str, new: &[u8], used: Option<&[&str]>) -> bool {
        let Some(companions) = self.companions.get(member) else { return false };
        let mut open = self.used_entries(new, used).map_or_else(|| vec![new], |used| used.into_values().collect());
        while let Some(next) = open.pop() {
            match Parts::of(next) {
                Parts::Map(entries) => {
                    let has = |name: &String| entries.iter().any(|(key, _)| text_of(key) == Some(name));
                    if companions.iter().any(|names| names.iter().all(has)) {
                        return true;
                    }
                    open.extend(entries.into_iter().flat_map(|(key, value)| [key, value]));
                }
                Parts::Array(items) => open.extend(items),
                Parts::Other => {}
            }
        }
        false
    }

    /// The entries of a struct for the members that have these names in the source. None if one has no entry, since a flattened
    /// or transparent member may stand for all of the struct.
    fn used_entries<'a>(&self, value: &'a [u8], used: Option<&[&str]>) -> Option<BTreeMap<&'a [u8], &'a [u8]>> {
        let (Place::Struct, Parts::Map(entries)) = (self.place, Parts::of(value)) else { return None };
        // `rename_all` changes no more than this takes away.
        let plain = |name: &str| name.replace(['_', '-'], "").to_lowercase();
        let mut found = BTreeMap::new();
        for name in used?.iter().map(|name| plain(name)) {
            let mut named = entries.iter().filter(|(key, _)| text_of(key).is_some_and(|key| plain(key) == name));
            found.extend(std::iter::once(named.next()?).chain(named).copied());
        }
        Some(found)
    }

    /// What to store when this build has made `new` of a value: `new` with all that the build does not know of the old one.
    /// That can be done only for a struct of which the handler has `used` some members, none of which holds anything unknown.
    /// Whatever else it could reach it may have replaced or copied, even if that looks unchanged.
    ///
    /// # Errors
    /// The name of something that would be lost.
    pub fn keep(&self, came: &[u8], knows: &[u8], new: &[u8], used: Option<&[&str]>) -> Result<Vec<u8>, &str> {
        let unknown = self.surplus(came, knows);
        let Some(first) = unknown.keys().next() else { return Ok(new.to_vec()) };
        let merged = self.merge((came, knows), new, used).ok_or(*first)?;
        let kept = self.surplus(&merged, new);
        let wrong = unknown.keys().chain(kept.keys()).find(|name| kept.get(*name) != unknown.get(*name));
        wrong.map_or(Ok(merged), |name| Err(name))
    }

    /// The names that are more often in `whole` than in `part`, each with how much more.
    fn surplus(&self, whole: &[u8], part: &[u8]) -> Counts<'_> {
        let mut counts = Counts::new();
        if whole != part {
            self.count(whole, 1, &mut counts);
            self.count(part, -1, &mut counts);
            counts.retain(|_, count| *count > 0);
        }
        counts
    }

    /// Adds `step` for each member in `value` that is not at its default.
    fn count<'a>(&'a self, value: &[u8], step: i64, counts: &mut Counts<'a>) -> Option<()> {
        // For each collection that is open: whether it is a map, and how many values it has left.
        let (mut tokens, mut open) = (Tokens::new(value), vec![(false, 1)]);
        while let Some((is_map, left)) = open.last_mut() {
            let Some(after) = u64::checked_sub(*left, 1) else {
                open.pop();
                continue;
            };
            *left = after;
            let token = tokens.read()?;
            if let (true, Token::Text(key)) = (*is_map && after % 2 == 1, token)
                && let Some((name, default)) = str::from_utf8(key).ok().and_then(|key| self.members.get_key_value(key))
            {
                let mut rest = tokens;
                if default.as_ref().is_some_and(|default| take(value, &mut rest).is_some_and(|it| is(it, default))) {
                    (tokens, *left) = (rest, after - 1);
                } else {
                    *counts.entry(name).or_default() += step;
                }
            } else if matches!(token, Token::F64(number) if f64::from(number as f32) != number && !number.is_nan()) {
                *counts.entry(WIDE_FLOAT).or_default() += if self.place == Place::ClientsCall { 0 } else { step };
            } else if token.items() > 0 {
                open.push((matches!(token, Token::Map(_)), token.items()));
            }
        }
        Some(())
    }

    /// The struct `new`, with the unknown members put back, and with those that were not `used` as they came.
    fn merge(&self, (came, knows): (&[u8], &[u8]), new: &[u8], used: Option<&[&str]>) -> Option<Vec<u8>> {
        let used = self.used_entries(new, used)?;
        let (Parts::Map(old), Parts::Map(known), Parts::Map(mut entries)) =
            (Parts::of(came), Parts::of(knows), Parts::of(new))
        else {
            return None;
        };
        let known = BTreeMap::from_iter(known);
        for (key, came) in old.into_iter().filter(|(key, _)| !used.contains_key(key)) {
            match (entries.iter_mut().find(|(other, _)| *other == key), known.get(key)) {
                // A member that goes by another name in the source may have changed all the same.
                (Some((_, value)), Some(knows)) if is_same(knows, value) => *value = came,
                (None, None) if self.is_member(key) => entries.push((key, came)),
                _ => {}
            }
        }
        let mut merged = Vec::new();
        rmp::encode::write_map_len(&mut merged, entries.len() as u32).expect("a vector takes every write");
        merged.extend(entries.into_iter().flat_map(|(key, value)| [key, value]).flatten());
        Some(merged)
    }

    fn is_member(&self, key: &[u8]) -> bool {
        text_of(key).is_some_and(|name| self.members.contains_key(name))
    }
}

fn text_of(value: &[u8]) -> Option<&str> {
    let Token::Text(text) = Tokens::new(value).read()? else { return None };
    str::from_utf8(text).ok()
}

/// A value, taken apart by one level.
enum Parts<'a> {
    Map(Vec<(&'a [u8], &'a [u8])>),
    Array(Vec<&'a [u8]>),
    Other,
}

impl<'a> Parts<'a> {
    fn of(value: &'a [u8]) -> Self {
        let mut tokens = Tokens::new(value);
        let first = tokens.read();
        let mut next = || take(value, &mut tokens);
        let parts = match first {
            Some(Token::Map(length)) => (0..length).map(|_| next().zip(next())).collect::<Option<_>>().map(Self::Map),
            Some(Token::Array(length)) => (0..length).map(|_| next()).collect::<Option<_>>().map(Self::Array),
            _ => None,
        };
        parts.unwrap_or(Self::Other)
    }
}

/// Passes over the next value of `bytes`, which `tokens` are reading, and returns it.
fn take<'a>(bytes: &'a [u8], tokens: &mut Tokens<'a>) -> Option<&'a [u8]> {
    let start = bytes.len() - tokens.bytes_left();
    tokens.skip()?;
    Some(&bytes[start..bytes.len() - tokens.bytes_left()])
}

/// Whether two values are the same, apart from the order of maps.
fn is_same(one: &[u8], other: &[u8]) -> bool {
    let mut open = vec![(one, other)];
    while let Some((one, other)) = open.pop() {
        if one == other {
            continue;
        }
        match (Parts::of(one), Parts::of(other)) {
            (Parts::Map(one), Parts::Map(other)) if one.len() == other.len() => {
                let mut one = BTreeMap::from_iter(one);
                for (key, value) in other {
                    let Some(same) = one.remove(key) else { return false };
                    open.push((same, value));
                }
            }
            (Parts::Array(one), Parts::Array(other)) if one.len() == other.len() => {
                open.extend(one.into_iter().zip(other));
            }
            _ => return false,
        }
    }
    true
}

/// Whether an encoded value is `default`. JSON's null also stands for `Some(None)` and for NaN, which are no defaults.
fn is(value: &[u8], default: &Value) -> bool {
    if default.is_null() {
        return Tokens::new(value).read() == Some(Token::Nil);
    }
    Payload { encoding: Encoding::Binary, bytes: value.to_vec() }.to_value::<Value>().is_ok_and(|it| it == *default)
}
