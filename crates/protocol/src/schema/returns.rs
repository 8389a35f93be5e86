//! Holds the parameters of an `#[on_rejected]` method against the arguments of the follow-ups that it takes back.

use super::types::Comparison;
use super::{Kind, Type};

impl Kind {
    /// Says what is wrong, if this kind's `handler` would not get what a follow-up passes to `method` of `receiver`.
    pub fn check_returned_arguments(&self, handler: &str, receiver: &Self, method: &str) -> Result<(), String> {
        let reads = |taken: &Type, sent: &Type, place: &str| {
            let verdict = Comparison::new(self, receiver).reads(taken, sent, place);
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

    /// Whether a method has a parameter for each argument, and no `#[args]` struct.
    fn has_parameters(&self, method: &str) -> bool {
        matches!(self.methods[method].arguments, Type::Struct(_))
    }
}
