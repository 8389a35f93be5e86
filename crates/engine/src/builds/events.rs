//! Finds a call's retry record, whichever build took its first copy.

use std::collections::BTreeMap;
use std::panic::{AssertUnwindSafe, catch_unwind};

use loom_protocol::schema::{Build, Kind};
use loom_protocol::{ARGUMENT_DEPTH, Call, CallError, ErrorCode, Path};
use serde::Deserialize;
use serde::de::IgnoredAny;

use super::{Builds, kind_of};
use crate::limits::PATH_BYTES;
use crate::message::Purpose;

/// The events that some other build admits otherwise than this one, by their names and then by their kinds.
#[derive(Default)]
pub(super) struct Events(BTreeMap<String, BTreeMap<String, ForeignEvent>>);

struct ForeignEvent {
    /// Whether this build has it at all.
    is_known: bool,
    /// The expression that names the home where its retry records are.
    home: Option<String>,
    /// Whether that is the name of an address that each call must pass.
    is_home_an_argument: bool,
}

impl ForeignEvent {
    /// Whether another build may have applied the call at a home that this one can't work out.
    fn hides_home(&self, call: &Call) -> bool {
        let Some(expression) = &self.home else { return false };
        let is_malformed = || self.is_home_an_argument && matches!(arguments_of(call), Some(Argument::Struct(_)));
        address_in(call, expression).is_none() && !is_malformed()
    }
}

impl Events {
    pub(super) fn new(own: &Build, remembered: &[Kind]) -> Self {
        let mut events = Self::default();
        for other in remembered {
            let kind = own.kind(&other.name);
            for (name, theirs) in other.methods.iter().filter(|(_, method)| method.is_event) {
                let event = kind.and_then(|kind| kind.event(name));
                let takes_more = kind.is_some_and(|kind| kind.unread_in_method(other, name).is_some());
                if takes_more || event.is_none_or(|event| event.home != theirs.home) {
                    let home = theirs.home.clone().filter(|_| !other.runs_at_target(name, remembered));
                    let is_home_an_argument = other.is_home_an_argument(name);
                    let foreign = ForeignEvent { is_known: event.is_some(), home, is_home_an_argument };
                    let of_name = events.0.entry(name.clone()).or_default();
                    of_name.entry(other.name.clone()).or_insert(foreign);
                }
            }
        }
        events
    }
}

impl Builds {
    /// A call's purpose, and its home if that is not its target. `admit` gives this build's own
    /// [verdict](crate::Application::admit).
    ///
    /// If another build may have admitted an earlier copy that this one can't, the call is [`Purpose::Unadmitted`]. That may be a
    /// build of which this node has not heard, so only a shard can deny that there is such an event, or such arguments.
    #[inline]
    pub fn admit(
        &self,
        call: &Call,
        admit: impl FnOnce() -> Result<Option<Path>, CallError>,
    ) -> Result<(Purpose, Option<Path>), CallError> {
        let verdict = guarded(admit);
        let event = self.foreign_event(call);
        let is_known = event.is_none_or(|event| event.is_known);
        match verdict {
            Ok(home) if is_known => Ok((Purpose::Event, home.filter(|_| event.is_none_or(|it| it.home.is_some())))),
            Err(error) if is_known && !is_denial(&error) => Err(error),
            // No shard can look there, and no build can have applied anything there.
            _ if call.to.as_str().len() > PATH_BYTES => verdict.map(|_| (Purpose::Event, None)),
            _ => {
                let named = event.and_then(|event| address_in(call, event.home.as_ref()?));
                let is_home =
                    |home: &Path| home.as_str().len() <= PATH_BYTES && *home != call.to && call.to.contains(home);
                Ok((Purpose::Unadmitted, named.filter(is_home)))
            }
        }
    }

    /// Why a call that has come [unadmitted](Purpose::Unadmitted) to `home` may not be run there, if it may not.
    pub(crate) fn refusal(
        &self,
        call: &Call,
        home: Option<&Path>,
        admit: impl FnOnce() -> Result<Option<Path>, CallError>,
    ) -> Option<CallError> {
        let verdict = guarded(admit);
        let is_home_unknown = || self.foreign_event(call).is_some_and(|event| event.hides_home(call));
        match self.admit(call, || verdict.clone()) {
            Ok((Purpose::Event, wanted)) if wanted.as_ref() == home => None,
            Ok((_, wanted)) if wanted.as_ref() != home || is_home_unknown() => {
                Some(CallError::new(ErrorCode::Unavailable, "the node's build can't tell where this event runs"))
            }
            _ => verdict.err().or_else(|| Some(CallError::new(ErrorCode::UnknownEvent, "this build has no such kind"))),
        }
    }

    /// The root shard's last word on a call that was [denied](Purpose::Denied) at `home`.
    pub(crate) fn review(
        &self,
        call: &Call,
        home: Option<&Path>,
        denial: &CallError,
        admit: impl FnOnce() -> Result<Option<Path>, CallError>,
    ) -> CallError {
        self.refusal(call, home, admit).filter(|error| !is_denial(error)).unwrap_or_else(|| denial.clone())
    }

    #[inline]
    fn foreign_event(&self, call: &Call) -> Option<&ForeignEvent> {
        self.events.0.get(call.event.as_str())?.get(kind_of(&call.to))
    }
}

/// Whether the error says that there is no such event, or no such arguments, and so that no copy of the call was applied.
pub fn is_denial(error: &CallError) -> bool {
    matches!(error.code, ErrorCode::UnknownEvent | ErrorCode::BadRequest)
}

/// Access rules and the decoding of arguments are the author's code, and any client can reach them.
#[inline]
fn guarded(admit: impl FnOnce() -> Result<Option<Path>, CallError>) -> Result<Option<Path>, CallError> {
    catch_unwind(AssertUnwindSafe(admit))
        .unwrap_or_else(|_| Err(CallError::new(ErrorCode::Forbidden, "the event's access rule panicked")))
}

#[derive(Deserialize)]
#[serde(untagged)]
enum Argument {
    Address(Path),
    Struct(BTreeMap<String, Argument>),
    Other(IgnoredAny),
}

fn arguments_of(call: &Call) -> Option<Argument> {
    if call.args.is_deeper_than(ARGUMENT_DEPTH) { None } else { call.args.to_value().ok() }
}

/// The address that `expression` names, if that is an argument or a member of one.
fn address_in(call: &Call, expression: &str) -> Option<Path> {
    let arguments = arguments_of(call)?;
    let member = |name: &str| name.trim().trim_start_matches("r#").to_owned();
    let named = expression.split('.').try_fold(arguments, |outer, name| match outer {
        Argument::Struct(mut members) => members.remove(&member(name)),
        _ => None,
    });
    match named? {
        Argument::Address(address) => Some(address),
        _ => None,
    }
}
