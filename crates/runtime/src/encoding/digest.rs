//! Compares encodings without regard to order, since a hash table is written in another each time.

use loom_protocol::message_pack::{Token, Tokens};
use loom_units::{Random, stable_hash};

/// A hash of one value that the encoder has written, and whose depth is therefore bounded. The order of an array's items
/// and of a map's entries has no part in it.
pub(super) fn digest(bytes: &[u8]) -> Option<u64> {
    digest_next(bytes, &mut Tokens::new(bytes))
}

fn digest_next(bytes: &[u8], tokens: &mut Tokens<'_>) -> Option<u64> {
    let start = bytes.len() - tokens.bytes_left();
    let token = tokens.read()?;
    let mut sum = stable_hash(&bytes[start..bytes.len() - tokens.bytes_left()]);
    let is_map = matches!(token, Token::Map(_));
    for _ in 0..token.items() / if is_map { 2 } else { 1 } {
        let key = if is_map { Random(digest_next(bytes, tokens)?).next_u64() } else { 0 };
        sum = sum.wrapping_add(Random(key ^ digest_next(bytes, tokens)?).next_u64());
    }
    Some(sum)
}
