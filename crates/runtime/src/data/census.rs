//! Finds what a stored value has that its reader would drop.
//!
//! Serde passes over an unknown member, merges equal keys, and makes null of what JSON lacks, all in silence. The decoder notes cheaply
//! whether any of that may have happened. Only then are the bytes compared with the reader's [`Type`].

use std::any::TypeId;
use std::cell::RefCell;
use std::collections::BTreeMap;
use std::rc::Rc;

use loom_engine::{Gap, Outline, PassedOver, Scope};
use loom_protocol::message_pack::{Token, Tokens};
use loom_protocol::schema::{Member, Type};
use loom_protocol::values::write_map_header;
use loom_protocol::{CallError, Encoding, Payload};

use super::{Exact, Types, Walk};
use crate::encoding::{Notes, decode_arguments, decode_noting, rewrite};

/// More options and newtypes than the decoder takes within one another.
const MAX_REFERENCES: u8 = 128;

/// A stored value as one build has read it.
pub(crate) struct Reading<T> {
    pub(crate) value: T,
    /// None if it knows all the members.
    pub(crate) passed_over: Option<Box<PassedOver>>,
}

/// Reads a cell. Fails if anything but members of structs would be missing from the value.
#[inline(never)]
pub(crate) fn read_stored<T: Exact>(bytes: &[u8]) -> Result<Reading<T>, String> {
    if let Some(value) = crate::data::plain_code::read_whole(bytes) {
        return Ok(Reading { value, passed_over: None });
    }
    read_telling_if_rounded(bytes).map(|(reading, _)| reading)
}

/// The same, with whether a number was rounded to an `f32`.
#[inline]
pub(crate) fn read_telling_if_rounded<T: Exact>(bytes: &[u8]) -> Result<(Reading<T>, bool), String> {
    let (value, notes) =
        decode_noting::<T>(bytes).or_else(|error| decode_known(bytes).ok_or_else(|| error.to_string()))?;
    let may_lack_something = notes.has_read_untyped || (notes.items > 1 && Walk::items_in(&value) < notes.items);
    let passed_over = if may_lack_something { compare(bytes, &value)? } else { None };
    Ok((Reading { value, passed_over }, notes.has_rounded))
}

/// Reads a value without the members that a `T` lacks. `deny_unknown_fields` is for clients: another build may add or retire one.
#[cold]
fn decode_known<T: Exact>(bytes: &[u8]) -> Option<(T, Notes)> {
    let described = Described::of::<T>();
    let Census { unknown, shortened, .. } = described.census(bytes);
    // A key of a map is no member, though the map is described as a struct.
    let is_map = |place: &&Type| matches!(place, Type::Struct(members) if members.values().any(Member::is_entry));
    if unknown.is_empty() || unknown.values().any(is_map) {
        return None;
    }
    let (mut tokens, mut known) = (Tokens::new(bytes), Vec::new());
    while tokens.bytes_left() > 0 {
        let start = bytes.len() - tokens.bytes_left();
        if unknown.contains_key(&start) {
            tokens.skip().and_then(|_| tokens.skip())?;
            continue;
        }
        match (tokens.read()?, shortened.get(&start)) {
            (Token::Map(entries), Some(fewer)) => write_map_header(&mut known, entries - fewer),
            _ => known.extend(&bytes[start..bytes.len() - tokens.bytes_left()]),
        }
    }
    let (value, notes) = decode_noting(&known).ok()?;
    Some((value, Notes { has_read_untyped: true, ..notes }))
}

/// An `#[args]` struct. Only a client is held to its `deny_unknown_fields`, since another build may have had a further argument.
#[inline(never)]
pub fn decode_whole_arguments<T: Exact>(scope: &Scope, args: &Payload) -> Result<T, CallError> {
    decode_arguments(args).or_else(|error| {
        let is_from_a_build = args.encoding == Encoding::Binary && !scope.is_clients_call();
        is_from_a_build.then(|| decode_known(&args.bytes)).flatten().map(|(value, _)| value).ok_or(error)
    })
}

/// What this build knows of an encoded `T`: that, decoded and encoded again. None if it is no `T`.
pub(crate) fn recode<T: Exact>(bytes: &[u8]) -> Option<Vec<u8>> {
    rewrite(&decode_noting::<T>(bytes).ok().or_else(|| decode_known(bytes))?.0).ok()
}

/// The members that a `T` lacks of the `bytes` from which it has been read.
#[cold]
pub(crate) fn gaps<T: Exact>(bytes: &[u8]) -> Vec<Gap<'_>> {
    let described = Described::of::<T>();
    let gap = |(start, structure): (usize, &Type)| {
        let mut tokens = Tokens::new(&bytes[start..]);
        let (name, from) = (tokens.text()?, bytes.len() - tokens.bytes_left());
        tokens.skip()?;
        Some(Gap { name, value: &bytes[from..bytes.len() - tokens.bytes_left()], within: described.outline(structure) })
    };
    described.census(bytes).unknown.into_iter().map(|it| gap(it).expect("a member begins there")).collect()
}

#[cold]
fn compare<T: Exact>(bytes: &[u8], value: &T) -> Result<Option<Box<PassedOver>>, String> {
    let described = Described::of::<T>();
    let stored = described.census(bytes);
    if stored.keys > 1 || stored.beyond_json > 0 {
        let kept = described.census(&rewrite(value).unwrap_or_default());
        if kept.keys < stored.keys {
            return Err("a set or a map has keys that this build takes for the same".to_owned());
        } else if kept.beyond_json < stored.beyond_json {
            return Err("it has a value that JSON lacks: read it as a `loom::Raw`".to_owned());
        }
    }
    let passed_over = || PassedOver { bytes: bytes.to_vec(), names: stored.unknown.keys().copied().collect() };
    Ok((!stored.unknown.is_empty()).then(|| Box::new(passed_over())))
}

struct Described {
    top: Type,
    types: BTreeMap<String, Type>,
}

/// What is in the bytes of a value.
#[derive(Default)]
struct Census<'a> {
    /// Where the name of each member begins that the type lacks, with the struct that lacks it.
    unknown: BTreeMap<usize, &'a Type>,
    /// Where each struct with such members begins, and how many it has.
    shortened: BTreeMap<usize, u32>,
    /// Those of its sets and maps.
    keys: usize,
    /// Its `Some(None)`s, NaNs and infinities, where the type takes any value.
    beyond_json: usize,
}

impl Census<'_> {
    fn add_any(&mut self, value: &[u8]) {
        let mut tokens = Tokens::new(value);
        while let Some(token) = tokens.read() {
            match token {
                Token::Map(entries) => self.keys += entries as usize,
                Token::Some => self.beyond_json += 1,
                Token::F32(number) if !number.is_finite() => self.beyond_json += 1,
                Token::F64(number) if !number.is_finite() => self.beyond_json += 1,
                _ => {}
            }
        }
    }
}

impl Described {
    fn of<T: Exact>() -> Rc<Self> {
        thread_local! {
            static KNOWN: RefCell<BTreeMap<TypeId, Rc<Described>>> = const { RefCell::new(BTreeMap::new()) };
        }
        KNOWN.with_borrow(|known| known.get(&TypeId::of::<T>()).cloned()).unwrap_or_else(|| {
            let mut types = Types::default();
            let described = Rc::new(Self { top: T::describe(&mut types), types: types.finish() });
            KNOWN.with_borrow_mut(|known| known.insert(TypeId::of::<T>(), described.clone()));
            described
        })
    }

    /// The parts of `bytes` that do not have this type's form are left out.
    fn census(&self, bytes: &[u8]) -> Census<'_> {
        let start_of = |part: &[u8]| part.as_ptr().addr() - bytes.as_ptr().addr();
        let (mut census, mut open) = (Census::default(), vec![(&self.top, bytes)]);
        while let Some((place, value)) = open.pop() {
            let Some((first, parts)) = Tokens::new(value).split() else { continue };
            let entries = parts.as_chunks::<2>().0;
            match self.choose(place, first, entries, MAX_REFERENCES) {
                Some(Type::Any) => census.add_any(value),
                Some(Type::List { item, is_set, .. }) => {
                    census.keys += if *is_set { parts.len() } else { 0 };
                    open.extend(parts.iter().map(|part| (&**item, *part)));
                }
                Some(Type::Tuple(places)) => open.extend(places.iter().zip(parts)),
                Some(Type::Map { value: place, key, .. }) => {
                    census.keys += entries.len();
                    open.extend(entries.iter().map(|[_, value]| (&**place, *value)));
                    open.extend(key.iter().flat_map(|place| entries.iter().map(|[key, _]| (&**place, *key))));
                }
                Some(structure) => {
                    let whole = value;
                    for [key, value] in entries {
                        let Some(name) = text_of(key) else { continue };
                        match self.member(structure, name) {
                            Some(member) => open.push((&member.value, value)),
                            None => {
                                census.unknown.insert(start_of(key), structure);
                                *census.shortened.entry(start_of(whole)).or_default() += 1;
                            }
                        }
                    }
                }
                None => {}
            }
        }
        census
    }

    /// The option of `place` that a value has which begins with `first`. None for a plain value of a known type.
    fn choose<'a>(&'a self, place: &'a Type, first: Token<'_>, entries: &[[&[u8]; 2]], left: u8) -> Option<&'a Type> {
        let within = |part| self.choose(part, first, entries, left.checked_sub(1)?);
        match (place, first) {
            (Type::Any, _)
            | (Type::List { .. } | Type::Tuple(_), Token::Array(_))
            | (Type::Map { .. }, Token::Map(_)) => Some(place),
            (Type::Special(_, form), _) => within(form),
            (Type::Named(name), _) => within(self.types.get(name)?),
            (Type::OneOf(options), _) => options.iter().find_map(within),
            (Type::AllOf(parts), _) => parts.iter().all(|part| within(part).is_some()).then_some(place),
            (Type::Struct(members), Token::Map(_)) => {
                let is_there = |(name, member): (&String, &Member)| {
                    let is_its_key = |key| text_of(key).is_some_and(|key| is_called(name, member, key));
                    entries.iter().any(|[key, value]| is_its_key(key) && fits_tag(&member.value, value))
                };
                members.iter().filter(|(_, member)| member.required).all(is_there).then_some(place)
            }
            _ => None,
        }
    }

    /// That of a struct, or of the one that a tagged variant holds, which a handler may take out of it.
    fn outline(&self, structure: &Type) -> Outline {
        let is_tag =
            |part: &&Type| matches!(part, Type::Struct(all) if all.values().any(|it| it.value.variant().is_some()));
        let inner = match structure {
            Type::Struct(members) => return Outline::of(members),
            Type::Named(name) => self.types.get(name),
            Type::AllOf(parts) => parts.iter().find(|part| !is_tag(part)),
            _ => None,
        };
        inner.map_or_else(|| Outline::of([]), |inner| self.outline(inner))
    }

    /// The member that is read by `key`, in a struct or in a tagged variant that holds one.
    fn member<'a>(&'a self, structure: &'a Type, key: &str) -> Option<&'a Member> {
        match structure {
            Type::Struct(members) => {
                members.get(key).or_else(|| members.values().find(|it| it.names.aliases.contains(key)))
            }
            Type::Named(name) => self.member(self.types.get(name)?, key),
            Type::AllOf(parts) => parts.iter().find_map(|part| self.member(part, key)),
            _ => None,
        }
    }
}

fn is_called(name: &str, member: &Member, key: &str) -> bool {
    key == name || member.names.aliases.contains(key)
}

/// False only if `place` is a tag, and `value` names another variant.
fn fits_tag(place: &Type, value: &[u8]) -> bool {
    place.variant().zip(text_of(value)).is_none_or(|((name, others), tag)| tag == name || others.aliases.contains(tag))
}

fn text_of(value: &[u8]) -> Option<&str> {
    Tokens::new(value).text()
}
