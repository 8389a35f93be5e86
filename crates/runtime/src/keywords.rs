//! What JSON Schema's references and formats of integers mean.

use loom_protocol::schema::Type;
use serde_json::Value;

/// A reference is a JSON pointer within a URI's fragment, and each of those escapes some characters.
pub(crate) fn definition_name(reference: &str) -> String {
    let escaped = reference.rsplit('/').next().unwrap_or_default();
    percent_encoding::percent_decode_str(escaped).decode_utf8_lossy().replace("~1", "/").replace("~0", "~")
}

pub(crate) fn reduce_integer(format: &str, schema: &Value) -> Type {
    let is_unsigned = format.starts_with('u');
    let bits: u32 = format.trim_start_matches(char::is_alphabetic).parse().unwrap_or(64);
    if !(1..=64).contains(&bits) {
        // Integers of 128 bits are stored as their bytes.
        return Type::Other(format!("{}{bits}", if is_unsigned { 'u' } else { 'i' }));
    }
    let (min, max) = if is_unsigned { (0, (1 << bits) - 1) } else { (-1 << (bits - 1), (1 << (bits - 1)) - 1) };
    let bound = |keyword: &str| schema[keyword].as_number().and_then(serde_json::Number::as_i128);
    Type::Integer { min: bound("minimum").unwrap_or(min), max: bound("maximum").unwrap_or(max) }
}
