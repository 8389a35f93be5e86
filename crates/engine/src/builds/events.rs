//! Finds a call's retry record, whichever build took its first copy.

use std::collections::BTreeMap;
use std::panic::{AssertUnwindSafe, catch_unwind};

use loom_protocol::schema::{Build, Kind};
use loom_protocol::{Call, CallError, ErrorCode, Path};

use super::homes::{Home, Way, likeliest_home, only_address_in};
use super::{Builds, kind_of};
use crate::limits::PATH_BYTES;
use crate::message::Purpose;

#[derive(Default)]
pub(super) struct Events {
    /// Those that some other build admits otherwise than this one.
    foreign: ByEvent<ForeignEvent>,
    /// The ways to the homes of this build's own. A build with the same schema may read arguments that this one can't.
    own: ByEvent<Option<Way>>,
}

/// By the names of events, and then by their kinds.
type ByEvent<T> = BTreeMap<String, BTreeMap<String, T>>;

#[inline]
fn of_call<'a, T>(all: &'a ByEvent<T>, call: &Call) -> Option<&'a T> {
    all.get(call.event.as_str())?.get(kind_of(&call.to))
}

struct ForeignEvent {
    /// Whether this build has it at all.
    is_known: bool,
    /// How each of those builds finds the home where its retry records are, if that can be told. Empty if they are at its target.
    ways: Vec<Option<Way>>,
}

impl ForeignEvent {
    /// Where the call's record is, if any of those builds has applied it. [`Home::Absent`] leaves only its target.
    fn home(&self, call: &Call) -> Home {
        let (mut found, mut address) = (Home::Absent, None);
        for way in &self.ways {
            match way.as_ref().map_or(Home::Hidden, |way| way.follow(call).0) {
                Home::Absent => {}
                Home::Hidden => found = Home::Hidden,
                // As when an earlier release has recorded the same event without its members' names in the source.
                Home::At(home) if address.as_ref().is_some_and(|other| *other != home) => return Home::Hidden,
                Home::At(home) => address = Some(home),
            }
        }
        address.map_or(found, Home::At)
    }

    /// Whether one of those builds may have kept the call's record elsewhere than at its [`home`](Self::home).
    fn is_home_in_doubt(&self, call: &Call) -> bool {
        let home = match self.home(call) {
            Home::Hidden => return true,
            Home::At(home) => Some(home),
            Home::Absent => None,
        };
        self.ways.iter().flatten().flat_map(|way| way.follow(call).1).any(|other| Some(other) != home)
    }
}

impl Events {
    pub(super) fn new(own: &Build, remembered: &[Kind]) -> Self {
        let mut events = Self::default();
        for other in remembered {
            let kind = own.kind(&other.name);
            for (name, theirs) in other.methods.iter().filter(|(_, method)| method.is_event) {
                let event = kind.and_then(|kind| kind.event(name));
                let takes_more = kind.is_some_and(|kind| {
                    kind.unread_in_method(other, name).is_some() || kind.lacks_alias_in_method(other, name)
                });
                if takes_more || event.is_none_or(|event| event.home != theirs.home) {
                    let home = theirs.home.as_ref().filter(|_| !other.runs_at_target(name, remembered));
                    let foreign = ForeignEvent { is_known: event.is_some(), ways: Vec::new() };
                    let of_name = events.foreign.entry(name.clone()).or_default();
                    let ways = &mut of_name.entry(other.name.clone()).or_insert(foreign).ways;
                    // Each way costs a reading of the call, and a cluster remembers any number of builds.
                    ways.extend(home.map(|home| Way::of(other, name, home)).filter(|way| !ways.contains(way)));
                }
            }
        }
        for kind in &own.kinds {
            for (name, method) in kind.methods.iter().filter(|(name, _)| !kind.runs_at_target(name, remembered)) {
                if let Some(way) = method.home.as_ref().map(|home| Way::of(kind, name, home)) {
                    events.own.entry(name.clone()).or_default().insert(kind.name.clone(), way);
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
            Ok(home) if is_known => Ok((Purpose::Event, home.filter(|_| event.is_none_or(|it| !it.ways.is_empty())))),
            Err(error) if is_known && !is_denial(&error) => Err(error),
            // No shard can look there, and no build can have applied anything there.
            _ if call.to.as_str().len() > PATH_BYTES => verdict.map(|_| (Purpose::Event, None)),
            _ => {
                let named = match (event.map_or(Home::Absent, |it| it.home(call)), of_call(&self.events.own, call)) {
                    (Home::At(home), _) => Some(home),
                    (_, Some(own)) => likeliest_home(own.as_ref(), call),
                    (Home::Hidden, None) => only_address_in(call),
                    (Home::Absent, None) => None,
                };
                let is_home =
                    |home: &Path| home.as_str().len() <= PATH_BYTES && *home != call.to && call.to.contains(home);
                Ok((Purpose::Unadmitted, named.filter(is_home)))
            }
        }
    }

    /// Why a call that has come [unadmitted](Purpose::Unadmitted) to `home` may not be run there, if it may not.
    pub fn refusal(
        &self,
        call: &Call,
        home: Option<&Path>,
        admit: impl FnOnce() -> Result<Option<Path>, CallError>,
    ) -> Option<CallError> {
        let verdict = guarded(admit);
        let is_home_unknown = || self.foreign_event(call).is_some_and(|event| event.is_home_in_doubt(call));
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
        of_call(&self.events.foreign, call)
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
