//! Asks a type's own decoder what it expects at some place within a value.
//!
//! Serde tells a deserializer the names of a struct's members or an enum's variants with all their aliases, and the width of an
//! integer. So this one leads the decoder to the place, and ends it there with an error that holds the answer. No value has
//! to be valid on the way, but for the items before one of a tuple.
//!
//! It can't see into an untagged, internally tagged or flattened type, which serde decodes from a buffer of its own.

use std::fmt::Display;
use std::hash::{BuildHasher, BuildHasherDefault, DefaultHasher};

use serde::de::{self, DeserializeOwned, DeserializeSeed, Deserializer, Visitor};
use serde_json::Value;

use crate::encoding::{Complain, complaint, decode_with};

/// Ends the way through a type that holds itself in an option or a newtype.
const MAX_WRAPPERS: u8 = 32;

/// The ways to question the `Deserialize` of a field's values, or of a method's arguments.
pub(crate) struct Decoder {
    pub(crate) complain: Complain,
    pub(crate) ask: Ask,
}

impl Decoder {
    pub(crate) fn of<T: DeserializeOwned>() -> Self {
        Self { complain: complaint::<T>, ask: ask::<T> }
    }
}

/// One step into a value.
#[derive(Clone)]
pub(crate) enum Step {
    /// To the item that follows these.
    Item(Vec<Value>),
    /// To a member, or to a variant's contents. The struct's `tags` come before it.
    Entry {
        tags: Vec<(String, Value)>,
        key: String,
    },
    MapKey,
    MapValue,
    /// No step: the item, member or value that the last one leads to is decoded from these bytes.
    Given(Vec<u8>),
}

/// What a decoder has asked for at the end of the steps.
#[derive(Debug, PartialEq, Eq, thiserror::Error)]
#[error("{self:?}")]
pub(crate) enum Answer {
    /// A struct or an enum with these names.
    Names(&'static [&'static str]),
    /// It was given a name. This is the same for all that stand for one member or variant.
    Meaning(u64),
    /// An integer of the type with this name.
    Integer(&'static str),
    /// Whatever is there, as for a buffer.
    Anything,
    Other,
    /// It did not get there.
    Nothing,
}

impl de::Error for Answer {
    fn custom<T: Display>(_: T) -> Self {
        Self::Nothing
    }

    fn unknown_variant(name: &str, expected: &'static [&'static str]) -> Self {
        if name == NO_NAME { Self::Names(expected) } else { Self::Nothing }
    }
}

const NO_NAME: &str = "no name";

/// Takes the steps, and then gives the decoder the name, if there is one.
pub(crate) type Ask = fn(&[Step], Option<&str>) -> Answer;

fn ask<T: DeserializeOwned>(steps: &[Step], name: Option<&str>) -> Answer {
    let decode = || T::deserialize(Probe { steps, name, wrappers: 0 }).err();
    std::panic::catch_unwind(decode).ok().flatten().unwrap_or(Answer::Nothing)
}

#[derive(Clone, Copy)]
struct Probe<'a> {
    steps: &'a [Step],
    name: Option<&'a str>,
    wrappers: u8,
}

type Asked<T> = Result<T, Answer>;

/// Serde decodes a name as a variant of an enum of its own.
fn meaning<T>(identifier: &T) -> Answer {
    Answer::Meaning(BuildHasherDefault::<DefaultHasher>::default().hash_one(std::mem::discriminant(identifier)))
}

impl<'de> Probe<'de> {
    fn next(self) -> Self {
        Self { steps: &self.steps[1..], wrappers: 0, ..self }
    }

    fn wrapped(self) -> Asked<Self> {
        if self.wrappers < MAX_WRAPPERS {
            Ok(Self { wrappers: self.wrappers + 1, ..self })
        } else {
            Err(Answer::Nothing)
        }
    }

    fn end<T>(self, answer: Answer) -> Asked<T> {
        Err(if self.steps.is_empty() { answer } else { Answer::Nothing })
    }

    /// Takes the next step into a collection. At the end, `answer` is given.
    fn enter<V: Visitor<'de>>(self, visitor: V, answer: Answer) -> Asked<V::Value> {
        match self.steps.first() {
            None => Err(answer),
            Some(Step::Item(_)) => visitor.visit_seq(Within::new(self)),
            Some(_) => visitor.visit_map(Within::new(self)),
        }
    }

    /// Decodes what the next step leads to. Only a tag is ever decoded to its end.
    fn arrive<S: DeserializeSeed<'de>, T>(self, seed: S) -> Asked<T> {
        if let [_, Step::Given(bytes)] = self.steps {
            drop(decode_with(seed, bytes));
            return Err(Answer::Nothing);
        }
        let value = seed.deserialize(self.next())?;
        self.next().end(if self.name.is_some() { meaning(&value) } else { Answer::Other })
    }
}

macro_rules! answers {
    ($($method:ident => $answer:expr),*) => {$(
        fn $method<V: Visitor<'de>>(self, _: V) -> Asked<V::Value> {
            self.end($answer)
        }
    )*};
}

impl<'de> Deserializer<'de> for Probe<'de> {
    type Error = Answer;

    serde::forward_to_deserialize_any! {
        bool u128 i128 f32 f64 char str string bytes byte_buf unit unit_struct ignored_any
    }

    answers! {
        deserialize_u8 => Answer::Integer("u8"), deserialize_u16 => Answer::Integer("u16"),
        deserialize_u32 => Answer::Integer("u32"), deserialize_u64 => Answer::Integer("u64"),
        deserialize_i8 => Answer::Integer("i8"), deserialize_i16 => Answer::Integer("i16"),
        deserialize_i32 => Answer::Integer("i32"), deserialize_i64 => Answer::Integer("i64")
    }

    /// The tag of an internally tagged enum is not buffered.
    fn deserialize_any<V: Visitor<'de>>(self, visitor: V) -> Asked<V::Value> {
        match self.steps {
            [Step::Entry { tags, .. }] if tags.is_empty() => self.enter(visitor, Answer::Nothing),
            _ => self.end(Answer::Anything),
        }
    }

    fn deserialize_identifier<V: Visitor<'de>>(self, visitor: V) -> Asked<V::Value> {
        if self.steps.is_empty() { visitor.visit_str(self.name.unwrap_or(NO_NAME)) } else { Err(Answer::Nothing) }
    }

    fn deserialize_option<V: Visitor<'de>>(self, visitor: V) -> Asked<V::Value> {
        visitor.visit_some(self.wrapped()?)
    }

    fn deserialize_newtype_struct<V: Visitor<'de>>(self, _: &str, visitor: V) -> Asked<V::Value> {
        visitor.visit_newtype_struct(self.wrapped()?)
    }

    fn deserialize_seq<V: Visitor<'de>>(self, visitor: V) -> Asked<V::Value> {
        self.enter(visitor, Answer::Other)
    }

    fn deserialize_tuple<V: Visitor<'de>>(self, _: usize, visitor: V) -> Asked<V::Value> {
        self.enter(visitor, Answer::Other)
    }

    fn deserialize_tuple_struct<V: Visitor<'de>>(self, _: &str, _: usize, visitor: V) -> Asked<V::Value> {
        self.enter(visitor, Answer::Other)
    }

    fn deserialize_map<V: Visitor<'de>>(self, visitor: V) -> Asked<V::Value> {
        self.enter(visitor, Answer::Other)
    }

    fn deserialize_struct<V: Visitor<'de>>(
        self,
        _: &str,
        names: &'static [&'static str],
        visitor: V,
    ) -> Asked<V::Value> {
        if self.steps.is_empty() && self.name.is_some() {
            return visitor.visit_map(Within::new(self));
        }
        self.enter(visitor, Answer::Names(names))
    }

    fn deserialize_enum<V: Visitor<'de>>(self, _: &str, names: &'static [&'static str], visitor: V) -> Asked<V::Value> {
        if self.steps.is_empty() && self.name.is_none() { Err(Answer::Names(names)) } else { visitor.visit_enum(self) }
    }
}

/// The collection that the next step leads into. It ends after the step's own item, for a decoder that passes over errors.
struct Within<'a> {
    probe: Probe<'a>,
    /// How many items or keys have been asked for.
    asked: usize,
}

impl<'a> Within<'a> {
    fn new(probe: Probe<'a>) -> Self {
        Self { probe, asked: 0 }
    }

    /// The position of the next item or key, if there is one.
    fn advance(&mut self) -> Option<usize> {
        let last = match self.probe.steps.first() {
            Some(Step::Item(before)) => before.len(),
            Some(Step::Entry { tags, .. }) => tags.len(),
            _ => 0,
        };
        self.asked += 1;
        Some(self.asked - 1).filter(|at| *at <= last)
    }
}

fn give<'de, S: DeserializeSeed<'de>>(seed: S, value: impl Into<Value>) -> Asked<S::Value> {
    seed.deserialize(value.into()).map_err(|_| Answer::Nothing)
}

impl<'de> de::SeqAccess<'de> for Within<'de> {
    type Error = Answer;

    fn next_element_seed<S: DeserializeSeed<'de>>(&mut self, seed: S) -> Asked<Option<S::Value>> {
        let (Some(at), Some(Step::Item(before))) = (self.advance(), self.probe.steps.first()) else { return Ok(None) };
        match before.get(at) {
            Some(item) => give(seed, item.clone()).map(Some),
            None => self.probe.arrive(seed),
        }
    }
}

impl<'de> de::MapAccess<'de> for Within<'de> {
    type Error = Answer;

    fn next_key_seed<S: DeserializeSeed<'de>>(&mut self, seed: S) -> Asked<Option<S::Value>> {
        let Some(at) = self.advance() else { return Ok(None) };
        match self.probe.steps.first() {
            Some(Step::Entry { tags, key }) => give(seed, tags.get(at).map_or(key, |(tag, _)| tag).as_str()).map(Some),
            Some(Step::MapKey) => self.probe.arrive(seed),
            None => Err(meaning(&give(seed, self.probe.name)?)),
            Some(_) => Err(Answer::Nothing),
        }
    }

    fn next_value_seed<S: DeserializeSeed<'de>>(&mut self, seed: S) -> Asked<S::Value> {
        let Some(Step::Entry { tags, .. }) = self.probe.steps.first() else { return Err(Answer::Nothing) };
        match tags.get(self.asked.saturating_sub(1)) {
            Some((_, tag)) => give(seed, tag.clone()),
            None => self.probe.arrive(seed),
        }
    }

    /// A map asks for both at once, so no key has to be made up.
    fn next_entry_seed<K: DeserializeSeed<'de>, V: DeserializeSeed<'de>>(
        &mut self,
        key: K,
        value: V,
    ) -> Asked<Option<(K::Value, V::Value)>> {
        match (self.advance(), self.probe.steps.first()) {
            (None, _) | (_, None) => Ok(None),
            (_, Some(Step::MapKey)) => self.probe.arrive(key),
            _ => self.probe.arrive(value),
        }
    }
}

impl<'de> de::EnumAccess<'de> for Probe<'de> {
    type Error = Answer;
    type Variant = Self;

    fn variant_seed<S: DeserializeSeed<'de>>(self, seed: S) -> Asked<(S::Value, Self)> {
        match self.steps.first() {
            Some(Step::Entry { key, .. }) => Ok((give(seed, key.as_str())?, self.next())),
            None => Err(meaning(&give(seed, self.name)?)),
            Some(_) => Err(Answer::Nothing),
        }
    }
}

impl<'de> de::VariantAccess<'de> for Probe<'de> {
    type Error = Answer;

    fn unit_variant(self) -> Asked<()> {
        Err(Answer::Nothing)
    }

    fn newtype_variant_seed<S: DeserializeSeed<'de>>(self, seed: S) -> Asked<S::Value> {
        seed.deserialize(self)
    }

    fn tuple_variant<V: Visitor<'de>>(self, _: usize, visitor: V) -> Asked<V::Value> {
        self.deserialize_seq(visitor)
    }

    fn struct_variant<V: Visitor<'de>>(self, names: &'static [&'static str], visitor: V) -> Asked<V::Value> {
        self.deserialize_struct("", names, visitor)
    }
}
