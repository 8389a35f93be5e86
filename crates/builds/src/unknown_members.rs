//! Keeps an older build from dropping the members that a later one has added to a value.
//!
//! Serde passes over what a type does not know, and in several ways. So this compares encodings: the value as it *came*, and what
//! the build *knows* of it, which is that value decoded and encoded again. A member is lost if it is more often in the first, under
//! the same outer members. One that is at its default is not, since the later build reads it as that again.

use std::collections::{BTreeMap, BTreeSet};
use std::rc::Rc;

use loom_protocol::message_pack::{Token, Tokens};
use loom_protocol::schema::MemberOf;
use loom_protocol::{Encoding, Payload};
use serde_json::Value;

use super::members::PassedOver;

/// Counts as the name of a number that needs 64 bits. An `f32` reads such a number without complaint.
const WIDE_FLOAT: &str = "an f64";
/// Counts as the name of a member that is written under a name which no schema has.
const UNDESCRIBED: &str = "a renamed member";

/// What other builds may have put in one place, of which this build does not know all.
#[derive(Clone, PartialEq)]
pub struct UnknownMembers {
    /// The names of their members, each with its default if they agree on one.
    members: BTreeMap<String, Option<Value>>,
    /// The names that any other build has had here. One that is not among the `members` has been given up.
    described: BTreeSet<String>,
    /// The names under which they write members that this build has too, but does not read by those.
    respelled: BTreeSet<String>,
    place: Place,
}

/// What holds the values of a [`UnknownMembers`].
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Place {
    /// A field whose type in this build is a struct.
    Struct,
    /// A client's arguments. JSON does not say how wide a number is.
    ClientsCall,
    /// What an owner gets from another shard. No schema describes that, so only what may have been stored counts.
    Answer,
    Other,
}

/// The entries of two values, by the keys that lead to them. Each comes after the one that it is within.
#[derive(Default)]
struct Entries<'a> {
    positions: BTreeMap<(Option<usize>, &'a str), usize>,
    all: Vec<Entry<'a>>,
}

struct Entry<'a> {
    within: Option<usize>,
    key: &'a str,
    surplus: i64,
}

/// What this build makes of an entry, or of one that it is within.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Fate {
    Kept,
    Lost,
    /// It has a name that only earlier builds wrote, and is meant to be dropped or renamed.
    GivenUp,
}

impl<'a> Entries<'a> {
    fn add(&mut self, within: Option<usize>, key: &'a str, step: i64) -> usize {
        let position = *self.positions.entry((within, key)).or_insert(self.all.len());
        if position == self.all.len() {
            self.all.push(Entry { within, key, surplus: 0 });
        }
        self.all[position].surplus += step;
        position
    }
}

type Counts<'a> = BTreeMap<&'a str, i64>;

impl UnknownMembers {
    /// From the members of each build of which this one does not read all, and from those that `any` other has had here.
    /// None if there is no such build.
    pub(super) fn of(builds: &[Vec<MemberOf<'_>>], any: &[MemberOf<'_>], place: Place) -> Option<Rc<Self>> {
        Self::beyond(&[], builds, any, place)
    }

    /// The same, given the members that this build has there.
    pub(super) fn beyond(
        own: &[MemberOf<'_>],
        builds: &[Vec<MemberOf<'_>>],
        any: &[MemberOf<'_>],
        place: Place,
    ) -> Option<Rc<Self>> {
        let mut respelled = BTreeSet::new();
        let mut defaults: BTreeMap<&str, BTreeSet<Option<&String>>> = BTreeMap::new();
        let mut written = BTreeSet::new();
        for &(name, all) in builds.iter().flatten() {
            let member = &all[name];
            // Elsewhere such a key counts as undescribed, so that it is never put back beside this build's key for the same member.
            let aliases = member.names.aliases.iter().filter(|_| place == Place::ClientsCall);
            let others = aliases.chain(member.names.written.iter().filter(|_| place == Place::Answer));
            for key in others.map(String::as_str).chain([name]) {
                // A default that the schema does not give agrees with no other.
                defaults.entry(key).or_default().extend((!member.required).then_some(member.default.as_ref()));
            }
            written.extend(member.names.written.as_deref());
            respelled.extend(member.names.written.iter().filter(|key| is_missed(own, (name, all), key)).cloned());
        }
        let agreed =
            |all: BTreeSet<Option<&String>>| serde_json::from_str((*all.first().filter(|_| all.len() == 1)?)?).ok();
        let members = defaults.into_iter().map(|(name, all)| (name.to_owned(), agreed(all))).collect();
        let described =
            any.iter().filter(|(name, _)| !written.contains(name)).map(|&(name, _)| name.to_owned()).collect();
        (!builds.is_empty()).then(|| Rc::new(Self { members, described, respelled, place }))
    }

    /// The name of something that the value which `came` has, and that is missing from what this build `knows` of it.
    pub fn lost(&self, came: &[u8], knows: &[u8]) -> Option<&str> {
        self.surplus(came, knows).into_keys().next()
    }

    /// Whether a reader that has passed over these members lacks something of its value.
    pub fn are_lacked(&self, passed_over: &PassedOver) -> bool {
        passed_over.names.iter().any(|&start| {
            let entry = &passed_over.bytes[start..];
            let mut tokens = Tokens::new(entry);
            let name = take(entry, &mut tokens).and_then(text_of).expect("a name begins there");
            match self.members.get(name) {
                Some(Some(default)) => !take(entry, &mut tokens).is_some_and(|value| is(value, default)),
                Some(None) => true,
                None => !self.described.contains(name),
            }
        })
    }

    /// The names that this build can [misread](Self::misread) here, if there are any.
    pub(crate) fn respelled(&self) -> Option<&BTreeSet<String>> {
        Some(&self.respelled).filter(|names| !names.is_empty())
    }

    /// The name under which the value that `came` has a member that this build has too, and has taken to be missing.
    pub fn misread(&self, came: &[u8], knows: &[u8]) -> Option<&str> {
        if self.respelled.is_empty() {
            return None;
        }
        let mut entries = Entries::default();
        self.count(came, 1, &mut entries);
        self.count(knows, -1, &mut entries);
        entries
            .all
            .iter()
            .filter(|entry| entry.surplus > 0)
            .find_map(|entry| self.respelled.get(entry.key))
            .map(String::as_str)
    }

    /// The parts of `new` that a handler can have changed, if it has only `used` some members.
    pub fn used_parts<'a>(&self, new: &'a [u8], used: Option<&[&str]>) -> Vec<&'a [u8]> {
        self.used_entries(new, used).map_or_else(|| vec![new], |used| used.into_values().collect())
    }

    /// The entries of a struct that have these keys. None if one is left out, since its member may be hiding anything.
    fn used_entries<'a>(&self, value: &'a [u8], used: Option<&[&str]>) -> Option<BTreeMap<&'a [u8], &'a [u8]>> {
        let (Place::Struct, Parts::Map(entries)) = (self.place, Parts::of(value)) else { return None };
        used?.iter().map(|name| entries.iter().find(|(key, _)| text_of(key) == Some(name)).copied()).collect()
    }

    /// What to store when this build has made `new` of a value: `new` with all that the build does not know of the old one.
    /// That can be done only for a struct of which the handler has `used` some entries, none of which holds anything unknown.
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

    /// The names that are more often in some place of `whole` than there in `part`, each with how much more.
    fn surplus(&self, whole: &[u8], part: &[u8]) -> Counts<'_> {
        let (mut entries, mut counts) = (Entries::default(), Counts::new());
        if whole != part {
            self.count(whole, 1, &mut entries);
            self.count(part, -1, &mut entries);
        }
        let mut fates: Vec<Fate> = Vec::with_capacity(entries.all.len());
        for Entry { within, key, surplus } in entries.all {
            let outer = within.map_or(Fate::Kept, |outer| fates[outer]);
            let (fate, name) = match self.members.get_key_value(key) {
                _ if surplus <= 0 || outer == Fate::GivenUp => (outer, None),
                Some((name, _)) => (Fate::Lost, Some(name.as_str())),
                None if key == WIDE_FLOAT => (Fate::Lost, Some(WIDE_FLOAT)),
                // It may be the key of a map.
                None if outer == Fate::Lost => (outer, None),
                // What this build spells otherwise than the client, or leaves out, may still hold a new member.
                None if self.place == Place::ClientsCall => (outer, None),
                None if self.described.contains(key) => (Fate::GivenUp, None),
                None => (Fate::Lost, Some(UNDESCRIBED)),
            };
            if let Some(name) = name {
                *counts.entry(name).or_default() += surplus;
            }
            fates.push(fate);
        }
        counts
    }

    /// Adds `step` for each entry in `value` that is not a member at its default.
    fn count<'a>(&self, value: &'a [u8], step: i64, entries: &mut Entries<'a>) -> Option<()> {
        let may_be_undescribed = matches!(self.place, Place::Struct | Place::Other);
        // For each collection that is open: whether it is a map, how many values it has left, and the entry that it is within.
        let (mut tokens, mut open) = (Tokens::new(value), vec![(false, 1, None)]);
        // The entry whose key has just been read.
        let mut begun = None;
        while let Some((is_map, left, outer)) = open.last_mut() {
            let Some(after) = u64::checked_sub(*left, 1) else {
                open.pop();
                continue;
            };
            *left = after;
            let (token, within) = (tokens.read()?, begun.take().or(*outer));
            if let (true, Token::Text(key)) = (*is_map && after % 2 == 1, token)
                && let Ok(key) = str::from_utf8(key)
                && (may_be_undescribed || self.members.contains_key(key) || self.described.contains(key))
            {
                let (mut rest, default) = (tokens, self.members.get(key).and_then(Option::as_ref));
                if default.is_some_and(|default| take(value, &mut rest).is_some_and(|it| is(it, default))) {
                    (tokens, *left) = (rest, after - 1);
                } else {
                    begun = Some(entries.add(within, key, step));
                }
            } else if matches!(token, Token::F64(number) if f64::from(number as f32) != number && !number.is_nan()) {
                entries.add(within, WIDE_FLOAT, if self.place == Place::ClientsCall { 0 } else { step });
            } else if token.items() > 0 {
                open.push((matches!(token, Token::Map(_)), token.items(), within));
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
                // One that a function of the author's writes may have changed all the same.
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

/// Whether one of this build's `own` members may be that of another build, and is not read by the `key` under which that is written.
fn is_missed(own: &[MemberOf<'_>], (name, theirs): MemberOf<'_>, key: &str) -> bool {
    let namesakes = own.iter().filter(|(it, _)| *it == name).map(|&(_, all)| all);
    let (reading, missing): (Vec<_>, Vec<_>) = namesakes.partition(|all| all[name].names.aliases.contains(key));
    // A later build's struct has all the members that it had here.
    missing.iter().any(|all| reading.is_empty() || all.keys().all(|it| theirs.contains_key(it)))
}

/// Whether a map anywhere in `value` has one of these keys.
pub fn has_key_among(value: &[u8], keys: &BTreeSet<String>) -> bool {
    has_map(value, |entries| entries.iter().any(|(key, _)| text_of(key).is_some_and(|it| keys.contains(it))))
}

/// Whether the entries of a map anywhere in `value` are `sought`.
pub(super) fn has_map(value: &[u8], sought: impl Fn(&[(&[u8], &[u8])]) -> bool) -> bool {
    let mut open = vec![value];
    while let Some(next) = open.pop() {
        match Parts::of(next) {
            Parts::Map(entries) if sought(&entries) => return true,
            Parts::Map(entries) => open.extend(entries.into_iter().flat_map(|(key, value)| [key, value])),
            Parts::Array(items) => open.extend(items),
            Parts::Other => {}
        }
    }
    false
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
pub(super) fn is(value: &[u8], default: &Value) -> bool {
    if default.is_null() {
        return Tokens::new(value).read() == Some(Token::Nil);
    }
    let value = Payload { encoding: Encoding::Binary, bytes: value.to_vec() };
    value.to_value_with(std::marker::PhantomData::<Value>).is_ok_and(|it| it == *default)
}
