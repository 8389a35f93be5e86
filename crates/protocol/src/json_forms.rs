//! The forms that JSON gives to what it has no word for. Their writers and their readers agree here.

/// The key by which `serde_json` marks text that is JSON already. Its `Value` parses whatever stands under this key.
pub const RAW_JSON: &str = "$serde_json::private::RawValue";

/// A key that is not a string is written as JSON and then quoted. Each key around it doubles its quotes, so only this
/// many may lie within one another.
pub(crate) const KEY_DEPTH: u8 = 4;

/// The key `None` is `null` in JSON. A key that is `Some` of such a text therefore gets one more pair of quotes.
///
/// MessagePack does not show a `Some`. It has that text under a header of 32 bits, though its length fits 16, which makes no
/// difference to any reader but the one that turns it into JSON.
pub(crate) fn resembles_none(key: &str) -> bool {
    key.trim_matches('"') == "null"
}

/// What JavaScript, C# and Python each parse as this number, which is not finite.
pub fn name_of_float(number: f64) -> &'static str {
    match number {
        f64::INFINITY => "Infinity",
        f64::NEG_INFINITY => "-Infinity",
        _ => "NaN",
    }
}

pub(crate) fn float_named(name: &str) -> Option<f64> {
    [f64::NAN, f64::INFINITY, f64::NEG_INFINITY].into_iter().find(|&number| name_of_float(number) == name)
}
