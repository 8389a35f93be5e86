//! Who may send an event, and where it runs. Both are decided from the call alone, never from state.

use loom_protocol::{CallError, Caller, ErrorCode, Path, Role, stands_for_subject};
use loom_units::stable_hash;

use crate::members::Names;

/// What an access rule sees as `caller`: who is asking, and at which context.
///
/// ```
/// # use loom::{prelude::*, testing::{Sandbox, json}};
/// # #[loom::context] struct Square {}
/// #[loom::events]
/// impl Square {
///     #[event(allow = caller.is(&speaker))]
///     fn wave(&self, speaker: Name) {}
/// }
///
/// let square = Sandbox::<Square>::new();
/// assert!(square.call_as("ada", "/", "wave", json!({"speaker": "ada"})).is_ok());
/// assert!(square.call_as("bob", "/", "wave", json!({"speaker": "ada"})).is_err());
/// ```
#[derive(Clone, Copy, Debug)]
pub struct Applicant<'a> {
    pub(crate) caller: &'a Caller,
    pub(crate) target: &'a Path,
}

impl<'a> Applicant<'a> {
    /// Whether `name` is the [name](crate::Name::of_subject) of the token's subject. Text that can't be a name, such as an
    /// e-mail address, is compared with the subject itself.
    pub fn is(self, name: impl AsRef<str>) -> bool {
        stands_for_subject(name.as_ref(), self.subject())
    }

    /// Whether the context that is asked has the name of the token's subject.
    pub fn is_target(self) -> bool {
        self.target.last().is_some_and(|(_, name)| self.is(name))
    }

    /// The token's subject.
    pub fn subject(self) -> &'a str {
        &self.caller.subject
    }

    /// One of the token's claims, as in `caller.claim("tier") == "gold"`. See [`Caller::claim`].
    pub fn claim(self, name: &str) -> serde_json::Value {
        self.caller.claim(name)
    }

    /// The context that is asked.
    pub fn target(self) -> &'a Path {
        self.target
    }

    /// Whether this is a server or an operator, who pass every rule.
    pub fn is_trusted(self) -> bool {
        self.caller.role >= Role::Server
    }
}

/// A call's home, if that is not its target, or why it is refused.
pub type Admission = Result<Option<Path>, CallError>;

/// Turns a rule's verdict into `forbidden`.
#[inline]
pub fn permit(allowed: bool, event: &str) -> Result<(), CallError> {
    if allowed {
        Ok(())
    } else {
        Err(CallError::new(ErrorCode::Forbidden, format!("this token may not send `{event}`")))
    }
}

/// The type of an argument that is an event's `home`.
#[diagnostic::on_unimplemented(
    message = "a `home` is an `Address`, and this is a `{Self}`",
    note = "if this event has been deployed, give it a new name along with the new argument"
)]
pub trait Home: AsRef<Path> {}

/// The home that an event names, if that lies beneath its target.
pub fn home(caller: Applicant<'_>, wanted: &impl Home) -> Option<Path> {
    let wanted = wanted.as_ref();
    (wanted != caller.target && caller.target.contains(wanted)).then(|| wanted.clone())
}

/// The key of the `member` of an `#[args]` struct that is an event's `home`, or what is wrong with that member.
pub const fn home_key(mut plain: Names, member: &str) -> Result<&'static str, &'static str> {
    while let [(name, key), rest @ ..] = plain {
        if stable_hash(name.as_bytes()) == stable_hash(member.as_bytes()) {
            return Ok(key);
        }
        plain = rest;
    }
    Err("every call must name its `home` under one key, so that member has no `default` and no `alias`")
}
