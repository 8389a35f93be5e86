//! Keeps an older build from dropping the members that a later one has added to a value.
//!
//! Serde passes over what a type does not know, and in several ways. So this compares encodings: the value as it *came*, and what
//! the build *knows* of it, which is that value decoded and encoded again. A member is lost if its name is more often in the first.
//! One that is at its default is not, since the later build reads it as that again.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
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

    /// Whether `new` has a struct that `before` had not, and that a later build would give this `member`. It may be a copy of
    /// one that was read without it. The outermost struct is none if it was changed `in_place`.
    pub(crate) fn may_hold_copy(&self, member: &str, before: &[u8], new: &[u8], in_place: bool) -> bool {
        !self.added_structs(member, before, new, in_place).is_empty()
    }

    /// Whether the values here are structs, and so can be changed in place.
    pub(crate) fn holds_structs(&self) -> bool {
        self.place == Place::Struct
    }

    /// The structs that a later build would give this `member`, and that are more often in `new` than in `before`.
    fn added_structs<'a>(&self, member: &str, before: &[u8], new: &'a [u8], in_place: bool) -> Vec<&'a [u8]> {
        let mut left: BTreeMap<&[u8], usize> = BTreeMap::new();
        self.structs_for(member, before).into_iter().for_each(|it| *left.entry(it).or_default() += 1);
        let mut added = self.structs_for(member, new);
        added.retain(|it| match left.get_mut(it) {
            _ if in_place && it.len() == new.len() => false,
            Some(count @ 1..) => {
                *count -= 1;
                false
            }
            _ => true,
        });
        added
    }

    /// The structs in `value`, at any depth, that a later build would give this `member`.
    fn structs_for<'a>(&self, member: &str, value: &'a [u8]) -> Vec<&'a [u8]> {
        let Some(companions) = self.companions.get(member) else { return Vec::new() };
        let (mut found, mut open) = (Vec::new(), vec![value]);
        while let Some(next) = open.pop() {
            match Parts::of(next) {
                Parts::Map(entries) => {
                    let has = |name: &String| entries.iter().any(|(key, _)| text_of(key) == Some(name));
                    found.extend(companions.iter().any(|names| names.iter().all(has)).then_some(next));
                    open.extend(entries.into_iter().flat_map(|(key, value)| [key, value]));
                }
                Parts::Array(items) => open.extend(items),
                Parts::F64(_) | Parts::Other => {}
            }
        }
        found
    }

    /// Whether `new` has a further copy of a struct that `came` with this `member`.
    fn repeats(&self, member: &str, (came, knows): (&[u8], &[u8]), new: &[u8]) -> bool {
        let originals = self.structs_for(member, came);
        self.added_structs(member, knows, new, true).into_iter().any(|added| {
            let is_its_original = |original: &&[u8]| {
                covers(original, added, &|key| self.is_member(key)) && self.lost(original, added).is_some()
            };
            originals.iter().any(is_its_original)
        })
    }

    /// What to store when this build has made `new` of a value: `new` with all that the build does not know of the old one.
    /// That can be done for the parts that are unchanged, and for the outermost struct if it was changed `in_place`. Any other part may
    /// have been replaced, and what belonged to it may belong elsewhere now.
    ///
    /// # Errors
    /// The name of something that would be lost.
    pub fn keep(&self, came: &[u8], knows: &[u8], new: &[u8], in_place: bool) -> Result<Vec<u8>, &str> {
        let unknown = self.surplus(came, knows);
        if unknown.is_empty() {
            return Ok(new.to_vec());
        }
        if let Some(name) = unknown.keys().find(|name| self.repeats(name, (came, knows), new)) {
            return Err(name);
        }
        let mut merged = Vec::new();
        self.merge((came, knows), new, in_place && self.holds_structs(), &mut merged);
        let kept = self.surplus(&merged, new);
        // More than that has been kept if an item of a set was taken for another, which has all its members and more.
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

    /// Appends `new`, with the unknown members that can be kept. It recurses no deeper than `new` nests, which is bounded.
    fn merge(&self, (came, knows): (&[u8], &[u8]), new: &[u8], in_place: bool, out: &mut Vec<u8>) {
        match (Parts::of(came), Parts::of(knows), Parts::of(new)) {
            (Parts::Map(old), Parts::Map(known), Parts::Map(entries)) => {
                let known = BTreeMap::from_iter(known);
                let may_keep = in_place || covers(knows, new, &|_| false);
                let unknown = old.iter().filter(|(key, _)| may_keep && !known.contains_key(key) && self.is_member(key));
                let present = BTreeSet::from_iter(entries.iter().map(|(key, _)| *key));
                let unknown = Vec::from_iter(unknown.filter(|(key, _)| !present.contains(key)).copied());
                let length = (entries.len() + unknown.len()) as u32;
                rmp::encode::write_map_len(out, length).expect("a vector takes every write");
                let old = BTreeMap::from_iter(old);
                for (key, value) in entries {
                    out.extend(key);
                    match old.get(key).zip(known.get(key)) {
                        Some((came, knows)) => self.merge((came, knows), value, false, out),
                        None => out.extend(value),
                    }
                }
                out.extend(unknown.into_iter().flat_map(|(key, value)| [key, value]).flatten());
            }
            (Parts::Array(old), Parts::Array(known), Parts::Array(items)) => {
                // Items are found again by what is known of them. A set may have put them in another order.
                let mut unchanged: BTreeMap<&[u8], VecDeque<&[u8]>> = BTreeMap::new();
                for (came, knows) in old.into_iter().zip(known) {
                    if came == knows || covers(came, knows, &|key| self.is_member(key)) {
                        unchanged.entry(knows).or_default().push_back(came);
                    }
                }
                rmp::encode::write_array_len(out, items.len() as u32).expect("a vector takes every write");
                for item in items {
                    out.extend(unchanged.get_mut(item).and_then(VecDeque::pop_front).unwrap_or(item));
                }
            }
            (Parts::F64(wide), ..) if knows == new && new.ends_with(&(wide as f32).to_be_bytes()) => out.extend(came),
            _ => out.extend(new),
        }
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
    F64(f64),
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
            Some(Token::F64(number)) => Some(Self::F64(number)),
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

/// Whether `whole` is `part`, apart from the order of maps and from entries whose keys `may_add` allows.
fn covers(whole: &[u8], part: &[u8], may_add: &dyn Fn(&[u8]) -> bool) -> bool {
    let mut open = vec![(whole, part)];
    while let Some((whole, part)) = open.pop() {
        if whole == part {
            continue;
        }
        match (Parts::of(whole), Parts::of(part)) {
            (Parts::Map(whole), Parts::Map(part)) => {
                let mut whole = BTreeMap::from_iter(whole);
                for (key, value) in part {
                    let Some(same) = whole.remove(key) else { return false };
                    open.push((same, value));
                }
                if !whole.into_keys().all(may_add) {
                    return false;
                }
            }
            (Parts::Array(whole), Parts::Array(part)) if whole.len() == part.len() => {
                open.extend(whole.into_iter().zip(part));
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
