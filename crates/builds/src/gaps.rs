//! Recognises the copies of a struct that this build has read without a later one's member.
//!
//! It goes by the names of the members, since a copy may be anywhere: in another type, under a tag, or in a `Raw`.

use std::collections::BTreeMap;

use loom_protocol::message_pack::Tokens;
use loom_protocol::schema::Member;

use super::unknown_members::has_map;

/// The defaults at which a member may be left out, in JSON.
const OMISSIBLE: [&str; 5] = ["null", "false", "\"\"", "[]", "{}"];

/// What this build writes of one sort of struct: the names of its members, each with whether it is always there.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Outline(BTreeMap<String, bool>);

/// A member that the reader of a value has passed over.
pub struct Gap<'a> {
    /// Its name.
    pub name: &'a str,
    /// Its value, in MessagePack.
    pub value: &'a [u8],
    /// The reader's struct that lacks it.
    pub within: Outline,
}

impl Outline {
    /// That of a struct with these members.
    pub fn of<'a>(members: impl IntoIterator<Item = (&'a String, &'a Member)>) -> Self {
        let entry = |(name, member): (&String, &Member)| {
            let is_always_there =
                member.required || member.default.as_deref().is_some_and(|it| !OMISSIBLE.contains(&it));
            (member.names.written.as_ref().unwrap_or(name).clone(), is_always_there)
        };
        Self(members.into_iter().map(entry).collect())
    }

    /// Whether such a struct is anywhere in `value`. It may have one further entry of text, which is a tag.
    pub fn is_in(&self, value: &[u8]) -> bool {
        has_map(value, |entries| {
            let (mut missing, mut tags) = (self.0.values().filter(|is_always_there| **is_always_there).count(), 0);
            for (key, value) in entries {
                match Tokens::new(key).text().and_then(|name| self.0.get(name)) {
                    Some(&is_always_there) => missing = missing.saturating_sub(is_always_there.into()),
                    None if Tokens::new(value).text().is_some() => tags += 1,
                    None => return false,
                }
            }
            missing == 0 && tags <= 1
        })
    }
}
