//! Finds a call's home under the key that a stored schema names, with none of the application's code.

use loom_protocol::message_pack::{Token, Tokens};
use loom_protocol::{Encoding, Path, Payload};
use serde::de::{DeserializeSeed, Deserializer, IgnoredAny, MapAccess, Visitor};

/// What a build that has an event's home under some key makes of a call.
#[derive(PartialEq, Eq)]
pub(super) enum Home {
    At(Path),
    /// It finds no home, and so can't have applied the call.
    Absent,
    /// There is no telling. MessagePack can give an argument [by its position](gives_position), which no schema has.
    Hidden,
}

/// No build takes arguments that are no map, or that repeat a key. So for those any answer is right.
pub(super) fn home_under(key: &str, args: &Payload) -> Home {
    match args.encoding {
        Encoding::Binary => in_message_pack(key, &args.bytes),
        Encoding::Json => {
            let mut found = None;
            // What follows the home makes no difference.
            let _ = args.to_value_with(InJson { key, found: &mut found });
            found.map(Home::At)
        }
    }
    .unwrap_or(Home::Absent)
}

/// Whether some argument has a number for its key, which serde takes for its position.
pub(super) fn gives_position(args: &Payload) -> bool {
    let find = || {
        let mut tokens = Tokens::new(&args.bytes);
        let Token::Map(entries) = tokens.read()? else { return None };
        for _ in 0..entries {
            if !matches!(tokens.read()?, Token::Text(_) | Token::Bytes(_)) {
                return Some(());
            }
            tokens.skip()?;
        }
        None
    };
    args.encoding == Encoding::Binary && find().is_some()
}

fn in_message_pack(key: &str, bytes: &[u8]) -> Option<Home> {
    let (mut tokens, mut home) = (Tokens::new(bytes), Home::Absent);
    let Token::Map(entries) = tokens.read()? else { return None };
    for _ in 0..entries {
        match tokens.read()? {
            Token::Text(found) | Token::Bytes(found) if found == key.as_bytes() => {
                let (Token::Text(text) | Token::Bytes(text)) = tokens.read()? else { return None };
                return str::from_utf8(text).ok()?.parse().ok().map(Home::At);
            }
            Token::Text(_) | Token::Bytes(_) => {}
            Token::Unsigned(_) => home = Home::Hidden,
            _ => return None,
        }
        tokens.skip()?;
    }
    Some(home)
}

struct InJson<'a> {
    key: &'a str,
    found: &'a mut Option<Path>,
}

impl<'de> DeserializeSeed<'de> for InJson<'_> {
    type Value = ();

    fn deserialize<D: Deserializer<'de>>(self, deserializer: D) -> Result<(), D::Error> {
        deserializer.deserialize_map(self)
    }
}

impl<'de> Visitor<'de> for InJson<'_> {
    type Value = ();

    fn expecting(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        f.write_str("arguments")
    }

    fn visit_map<A: MapAccess<'de>>(self, mut entries: A) -> Result<(), A::Error> {
        while let Some(key) = entries.next_key::<String>()? {
            if key == self.key {
                return entries.next_value().map(|home| *self.found = Some(home));
            }
            entries.next_value::<IgnoredAny>()?;
        }
        Ok(())
    }
}
