//! The order in which the entries of a hash table are written.

use std::cmp::Ordering;

use crate::message_pack::{Token, Tokens};

/// Compares two encoded values part by part: numbers by value, strings by their bytes, and lists as a dictionary does.
pub(super) fn compare(one: &[u8], other: &[u8]) -> Ordering {
    compare_next(&mut Tokens::new(one), &mut Tokens::new(other)).then_with(|| one.cmp(other))
}

/// The encoder has written both, so their depth is bounded.
fn compare_next(one: &mut Tokens<'_>, other: &mut Tokens<'_>) -> Ordering {
    let Some((first, second)) = one.read().zip(other.read()) else { return Ordering::Equal };
    let by_itself = rank(first).cmp(&rank(second));
    let items = (0..first.items().min(second.items())).map(|_| compare_next(one, other));
    let differing = [by_itself].into_iter().chain(items).find(|order| order.is_ne());
    differing.unwrap_or_else(|| first.items().cmp(&second.items()))
}

/// What sorts a token among others, apart from its items.
fn rank(token: Token<'_>) -> (u8, i128, &[u8]) {
    match token {
        Token::Nil | Token::Extension => (0, 0, &[]),
        Token::Some => (1, 0, &[]),
        Token::Bool(truth) => (2, truth.into(), &[]),
        Token::Unsigned(number) => (3, number.into(), &[]),
        Token::Signed(number) => (3, number.into(), &[]),
        Token::F32(number) => (4, number.to_bits().into(), &[]),
        Token::F64(number) => (5, number.to_bits().into(), &[]),
        Token::Text(bytes) => (6, 0, bytes),
        Token::Bytes(bytes) => (7, 0, bytes),
        Token::Array(_) => (8, 0, &[]),
        Token::Map(_) => (9, 0, &[]),
    }
}
