//! Holds one stored value against a type, where nothing tells which build has written it.

use std::collections::{BTreeMap, BTreeSet};

use super::{Member, Special, Type, resolve};
use crate::message_pack::{Token, Tokens};

/// A value that nests more deeply, with its options and newtypes, counts as changed.
const MAX_STEPS: u16 = 512;

impl Type {
    /// Whether this type would drop or change a part of `value` without failing. It may also say so of a value that it can't read.
    pub(in crate::schema) fn changes(&self, value: &[u8], types: &BTreeMap<String, Self>) -> bool {
        !self.keeps(value, types, MAX_STEPS)
    }

    fn keeps(&self, value: &[u8], types: &BTreeMap<String, Self>, steps: u16) -> bool {
        let Some(((first, parts), steps)) = Tokens::new(value).split().zip(steps.checked_sub(1)) else { return false };
        let keeps = |place: &Self, value: &[u8]| place.keeps(value, types, steps);
        let entries = parts.as_chunks::<2>().0;
        match (self, first) {
            (Self::Any | Self::Other(_) | Self::Special(Special::JsonText | Special::Decimal, _), _) => true,
            (Self::Named(_), _) => keeps(resolve(self, types), value),
            (Self::Special(Special::Bytes, _), Token::Bytes(_)) => true,
            (Self::Special(_, form), _) => keeps(form, value),
            (Self::OneOf(options), _) => options.iter().any(|option| match option {
                Self::Other(name) if name.starts_with("Some(") => first == Token::Some,
                _ => keeps(option, value),
            }),
            (Self::Null, Token::Nil)
            | (Self::Bool, Token::Bool(_))
            | (Self::Integer { .. }, Token::Unsigned(_) | Token::Signed(_))
            | (Self::Float(_), Token::F32(_))
            | (Self::Float(64), Token::F64(_))
            | (Self::Text { .. }, Token::Text(_)) => true,
            (Self::Constant(_) | Self::Variant(..), Token::Text(text)) => self
                .variant()
                .is_some_and(|(name, others)| others.aliases.iter().chain([&name]).any(|name| name.as_bytes() == text)),
            (Self::List { item, is_set, .. }, Token::Array(_)) => {
                parts.iter().all(|part| keeps(item, part))
                    && (!is_set || BTreeSet::from_iter(&parts).len() == parts.len())
            }
            (Self::Tuple(places), Token::Array(_)) => {
                places.len() == parts.len() && places.iter().zip(&parts).all(|(place, part)| keeps(place, part))
            }
            (Self::Map { key: keys, value: values, .. }, Token::Map(_)) => entries
                .iter()
                .all(|[key, value]| keys.as_ref().is_none_or(|keys| keeps(keys, key)) && keeps(values, value)),
            (Self::Struct(_) | Self::AllOf(_), Token::Map(_)) => {
                let mut missing = self.own_members(types);
                let is_read = |[key, value]: &[&[u8]; 2]| {
                    let Some(key) = Tokens::new(key).text() else { return false };
                    let place = missing.iter().position(|(name, it)| *name == key || it.names.aliases.contains(key));
                    place.is_some_and(|place| keeps(&missing.swap_remove(place).1.value, value))
                };
                entries.iter().all(is_read) && missing.iter().all(|(_, member)| member.may_be_missing())
            }
            _ => false,
        }
    }

    /// Those of a struct, or of a tagged variant that holds one.
    fn own_members<'a>(&'a self, types: &'a BTreeMap<String, Self>) -> Vec<(&'a String, &'a Member)> {
        match resolve(self, types) {
            Self::Struct(members) => members.iter().collect(),
            Self::AllOf(parts) => parts.iter().flat_map(|part| part.own_members(types)).collect(),
            _ => Vec::new(),
        }
    }
}

impl Member {
    /// Whether a value without it is read rightly, also if its writer has left it out for being empty.
    fn may_be_missing(&self) -> bool {
        let is_option = matches!(&self.value, Type::OneOf(options) if options.contains(&Type::Null));
        let empty = if is_option { Some("null") } else { self.value.empty() };
        !self.required && (self.is_entry() || empty.is_none() || self.when_missing() == empty)
    }
}
