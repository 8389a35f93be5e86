//! Sorts the hash maps in a call's arguments that the encoder can't know for what they are.
//!
//! Serde hands over the entries of a flattened map one by one, and its type may care for their order. But if the same bytes are
//! read twice, and a map is then written in two orders, its receiver will never see the order in which it was sent.

use std::collections::BTreeMap;

use loom_protocol::message_pack::{Token, Tokens};

use super::digest::digest;

/// `sent`, with those maps sorted by key that have different orders in two `readings` of it. None if that changes nothing.
pub(super) fn sort_unordered(sent: &[u8], readings: [&[u8]; 2]) -> Option<Vec<u8>> {
    let mut sorted = Vec::with_capacity(sent.len());
    sort(sent, readings, &mut sorted)?;
    (sorted != sent).then_some(sorted)
}

fn sort(sent: &[u8], [one, other]: [&[u8]; 2], sorted: &mut Vec<u8>) -> Option<()> {
    // The items of a set may have changed places, so that these are not the same value.
    if one == other || digest(one) != digest(sent) || digest(other) != digest(sent) {
        sorted.extend_from_slice(sent);
        return Some(());
    }
    let ((token, header, items), (.., ones), (.., others)) = (split(sent)?, split(one)?, split(other)?);
    sorted.extend_from_slice(header);
    if !matches!(token, Token::Map(_)) {
        return (0..items.len()).try_for_each(|at| sort(items[at], [ones.get(at)?, others.get(at)?], sorted));
    }
    let mut entries = items.as_chunks::<2>().0.to_vec();
    if !ones.iter().step_by(2).eq(others.iter().step_by(2)) {
        entries.sort_by_key(|[key, _]| *key);
    }
    let [ones, others] = [&ones, &others]
        .map(|items| BTreeMap::from_iter(items.as_chunks::<2>().0.iter().map(|&[key, value]| (key, value))));
    entries.into_iter().try_for_each(|[key, value]| {
        sorted.extend_from_slice(key);
        sort(value, [ones.get(key)?, others.get(key)?], sorted)
    })
}

/// A value's first token, the bytes of that, and those of each of its items.
type Parts<'a> = (Token<'a>, &'a [u8], Vec<&'a [u8]>);

fn split(value: &[u8]) -> Option<Parts<'_>> {
    let mut tokens = Tokens::new(value);
    let token = tokens.read()?;
    let header = &value[..value.len() - tokens.bytes_left()];
    let items = (0..token.items()).map(|_| {
        let start = value.len() - tokens.bytes_left();
        tokens.skip()?;
        Some(&value[start..value.len() - tokens.bytes_left()])
    });
    Some((token, header, items.collect::<Option<_>>()?))
}
