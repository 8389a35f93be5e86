//! Holds the parameters of an `#[on_rejected]` method against the arguments of the follow-ups that it takes back.

use super::types::{Comparison, unsettled};
use super::{Kind, Member, Type};
use crate::message_pack::{Token, Tokens};
use crate::values::write_map_header;
use crate::{Encoding, Payload};

impl Kind {
    /// Says what is wrong, if this kind's `handler` would not get what a follow-up passes to `method` of `receiver`.
    pub fn check_returned_arguments(&self, handler: &str, receiver: &Self, method: &str) -> Result<(), String> {
        let reads = |taken: &Type, sent: &Type, place: &str| {
            let mut comparison = Comparison::new(self, receiver);
            let verdict = comparison.reads(taken, sent, place).map_err(|how| how.to_string()).and_then(|()| {
                comparison.readings.retain(|it| !it.is_for_old_nodes());
                unsettled(comparison.readings, std::iter::empty()).map_or(Ok(()), Err)
            });
            verdict.map_err(|how| format!("`{handler}` can't read every `{place}` that `{method}` takes: {how}"))
        };
        let Some((taken, sent)) = self.arguments(handler).zip(receiver.arguments(method)) else {
            // Such as a map of all the arguments. A parameter with a name may then be missing.
            let takes_nothing = self.arguments(handler).is_some_and(|taken| taken.is_empty());
            let (taken, sent) = (&self.methods[handler].arguments, &receiver.methods[method].arguments);
            return if takes_nothing { Ok(()) } else { reads(taken, sent, "#[args]") };
        };
        for (name, parameter) in taken {
            let alias = name.strip_prefix('_').map_or_else(|| format!("_{name}"), str::to_owned);
            match sent.get(name).or_else(|| sent.get(&alias).filter(|_| self.has_parameters(handler))) {
                Some(argument) => reads(&parameter.value, &argument.value, name)?,
                // Follow-ups of an earlier build may have it.
                None if !parameter.required && receiver.has_retired(method, name) => {}
                None => {
                    let names = Vec::from_iter(sent.keys().map(|name| format!("`{name}`")));
                    let names = if names.is_empty() { "none".into() } else { names.join(", ") };
                    return Err(format!("`{handler}` takes `{name}`, but the arguments of `{method}` are {names}"));
                }
            }
        }
        Ok(())
    }

    /// These stored `arguments` as this kind's `method` reads them: each under its own name, and none left out.
    /// None if they are so already.
    pub fn as_received(&self, method: &str, arguments: &Payload) -> Option<Payload> {
        let members = self.arguments(method).filter(|_| arguments.encoding == Encoding::Binary)?;
        let (Token::Map(_), parts) = Tokens::new(&arguments.bytes).split()? else { return None };
        let mut entries = Vec::new();
        for [key, value] in parts.as_chunks::<2>().0 {
            let key = Tokens::new(key).text()?;
            let name = members.iter().find(|(_, it)| it.names.aliases.contains(key)).map_or(key, |(name, _)| name);
            entries.push((name, value.to_vec()));
        }
        for (name, member) in members {
            if entries.iter().all(|(key, _)| key != name) {
                entries.extend(self.encoded_default(member).map(|value| (name.as_str(), value)));
            }
        }
        let mut bytes = Vec::new();
        write_map_header(&mut bytes, entries.len() as u32);
        for (name, value) in entries {
            rmp::encode::write_str(&mut bytes, name).expect("a vector takes every write");
            bytes.extend(value);
        }
        (bytes != arguments.bytes).then_some(Payload { encoding: Encoding::Binary, bytes })
    }

    /// What a missing `member` is read as. None if that is nothing, or its JSON does not tell.
    fn encoded_default(&self, member: &Member) -> Option<Vec<u8>> {
        let json = member.when_missing().filter(|json| *json != "null" && !member.is_entry())?;
        let mut bytes = Vec::new();
        Payload { encoding: Encoding::Json, bytes: json.into() }.write_as(Encoding::Binary, &mut bytes).ok()?;
        (matches!(member.value, Type::Float(_)) || !member.value.changes(&bytes, &self.types)).then_some(bytes)
    }

    /// Whether a method has a parameter for each argument, and no `#[args]` struct.
    fn has_parameters(&self, method: &str) -> bool {
        matches!(self.methods[method].arguments, Type::Struct(_))
    }
}
