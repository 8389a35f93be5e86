//! Finds a call's retry record, whichever build took its first copy.

use std::collections::{BTreeMap, BTreeSet};
use std::panic::{AssertUnwindSafe, catch_unwind};

use loom_layout::limits::PATH_BYTES;
use loom_layout::message::{Purpose, Request};
use loom_protocol::schema::{Build, Kind};
use loom_protocol::{Call, CallError, ErrorCode, Path};

use super::homes::{Home, gives_position, home_under};
use super::{Builds, OutdatedRules, kind_of};

/// Another build could not find the retry record of such a call.
const BY_POSITION: &str = "bad arguments: an event that has a home takes them only by name";

#[derive(Default)]
pub(super) struct Events {
    /// Those that this build lacks, or to which some build gives a home or a guard. By their names, and then by their kinds.
    homes: BTreeMap<String, BTreeMap<String, Homes>>,
    /// The kinds that the first release has recorded, which left out their events.
    unrecorded: BTreeSet<String>,
    /// The kinds and names of this build's events that [ignore a call's form](Kind::ignores_form).
    formless: BTreeSet<(String, String)>,
}

/// Where the builds of a cluster keep the retry records of one event.
#[derive(Default)]
struct Homes {
    /// Whether this build has the event.
    is_known: bool,
    /// Whether some build has it without a home, so that it runs at its target in all.
    is_at_target: bool,
    /// The keys of its home in a call. There is one at most, unless a deploy was forced.
    keys: BTreeSet<String>,
    /// Whether a build of an earlier release worked its home out by code of its own.
    is_worked_out: bool,
    /// Whether some build gives it a guard.
    is_guarded: bool,
}

impl Homes {
    /// Where the call's record is, if a build with one of the keys has applied it.
    fn of(&self, call: &Call) -> Home {
        let mut found = self.keys.iter().map(|key| home_under(key, &call.args)).filter(|home| *home != Home::Absent);
        match found.next() {
            None => Home::Absent,
            Some(home) if found.all(|other| other == home) => home,
            Some(_) => Home::Hidden,
        }
    }
}

impl Events {
    pub(super) fn new(own: &Build, remembered: &[Kind]) -> Self {
        let mut events = Self::default();
        for kind in &own.kinds {
            let formless = kind.methods.keys().filter(|name| kind.ignores_form(name));
            events.formless.extend(formless.map(|name| (kind.name.clone(), name.clone())));
        }
        for kind in own.kinds.iter().chain(remembered) {
            if kind.may_hide_homes() {
                events.unrecorded.insert(kind.name.clone());
            }
            for (name, method) in kind.methods.iter().filter(|(_, method)| method.is_event) {
                let is_known = own.kind(&kind.name).is_some_and(|own| own.event(name).is_some());
                if is_known && method.home.is_none() && !method.is_guarded {
                    continue;
                }
                let homes = events.homes.entry(name.clone()).or_default().entry(kind.name.clone()).or_default();
                homes.is_known = is_known;
                homes.is_guarded |= method.is_guarded;
                homes.is_at_target = kind.runs_at_target(name, own.kinds.iter().chain(remembered));
                match kind.home_key(name) {
                    _ if homes.is_at_target => {}
                    Some(key) => drop(homes.keys.insert(key.to_owned())),
                    None => homes.is_worked_out = true,
                }
            }
        }
        events
    }

    #[inline]
    fn of(&self, call: &Call) -> Option<&Homes> {
        self.homes.get(call.event.as_str())?.get(kind_of(&call.to))
    }
}

impl Builds {
    /// Whether some build gives the event a guard.
    #[inline]
    pub fn guard(&self, to: &Path, event: &str) -> bool {
        self.events.homes.get(event).and_then(|kinds| kinds.get(kind_of(to))).is_some_and(|homes| homes.is_guarded)
    }

    /// Whether this build's event [ignores a call's form](Kind::ignores_form).
    pub fn ignores_form(&self, to: &Path, event: &str) -> bool {
        self.events.formless.contains(&(kind_of(to).into(), event.into()))
    }

    /// A call's purpose, and its home if that is not its target. `admit` gives this build's own
    /// verdict.
    ///
    /// If another build may have admitted an earlier copy that this one can't, the call is [`Purpose::Unadmitted`]. That may be a
    /// build of which this node has not heard, so only a shard can deny that there is such an event, or such arguments.
    ///
    /// So is a call to an event with a guard. The leader's build may lack the guard, and must then go by its own rule. And so is
    /// one whose rule a later build has changed, which the leader may have.
    #[inline]
    pub fn admit(
        &self,
        call: &Call,
        admit: impl FnOnce() -> Result<Option<Path>, CallError>,
    ) -> Result<(Purpose, Option<Path>), CallError> {
        let homes = self.events.of(call);
        let (purpose, home) = Self::place(call, homes, guarded(admit))?;
        let is_undecided =
            homes.is_some_and(|it| it.is_guarded) || (purpose == Purpose::Event && self.outdated.cover_call(call));
        let is_for_leader = is_undecided && call.to.as_str().len() <= PATH_BYTES;
        Ok((if is_for_leader { Purpose::Unadmitted } else { purpose }, home))
    }

    /// The same for a node that would run the call itself.
    #[inline]
    fn place(
        call: &Call,
        homes: Option<&Homes>,
        verdict: Result<Option<Path>, CallError>,
    ) -> Result<(Purpose, Option<Path>), CallError> {
        let is_known = homes.is_none_or(|homes| homes.is_known);
        match verdict {
            Ok(home) if is_known => {
                let home = home.filter(|_| homes.is_none_or(|it| !it.is_at_target));
                let is_refused = home.is_some() && gives_position(&call.args);
                Ok((if is_refused { Purpose::Unadmitted } else { Purpose::Event }, home))
            }
            Err(error) if is_known && !is_denial(&error) => Err(error),
            // No shard can look there, and no build can have applied anything there.
            _ if call.to.as_str().len() > PATH_BYTES => verdict.map(|_| (Purpose::Event, None)),
            _ => {
                let named = if let Some(Home::At(home)) = homes.map(|it| it.of(call)) { Some(home) } else { None };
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
        match Self::place(call, self.events.of(call), verdict.clone()) {
            Ok((Purpose::Event, wanted)) if wanted.as_ref() == home => None,
            Ok((_, wanted)) if wanted.as_ref() != home => {
                Some(CallError::new(ErrorCode::Unavailable, "the node's build can't tell where this event runs"))
            }
            Ok((_, Some(_))) if verdict.is_ok() && gives_position(&call.args) => {
                Some(CallError::new(ErrorCode::BadRequest, BY_POSITION))
            }
            _ => verdict.err().or_else(|| Some(CallError::new(ErrorCode::UnknownEvent, "this build has no such kind"))),
        }
    }

    /// Why a player's call may not be run, if it may not. A handler relies on the rule of its own build, and the gateway's may be
    /// another, even with the same stored schema.
    #[inline]
    pub fn players_refusal(
        &self,
        request: &Request,
        may_wait: impl FnOnce() -> bool,
        admit: impl FnOnce() -> Result<Option<Path>, CallError>,
    ) -> Option<CallError> {
        if request.purpose == Purpose::Event {
            return guarded(admit).err();
        }
        self.refusal(&request.call, request.home.as_ref(), admit).or_else(|| {
            let error = self.outdated.cover_call(&request.call).then(OutdatedRules::error)?;
            Some(if may_wait() { error } else { CallError::new(ErrorCode::Forbidden, error.message) })
        })
    }

    /// The root shard's verdict on a call that was [denied](Purpose::Denied) at `home`.
    pub fn review(
        &self,
        call: &Call,
        home: Option<&Path>,
        denial: &CallError,
        admit: impl FnOnce() -> Result<Option<Path>, CallError>,
    ) -> CallError {
        self.refusal(call, home, admit).filter(|error| !is_denial(error)).unwrap_or_else(|| denial.clone())
    }

    /// What the client is told in place of a `refusal`. A denial says that no copy of the call was applied, so it stands only if the
    /// call's record has been looked for wherever it can be. `expired` is as final, and says nothing about an earlier copy.
    ///
    /// `may_be_old` tells whether the call's date allows that an earlier release has taken it.
    pub fn last_word(&self, call: &Call, refusal: CallError, may_be_old: bool) -> CallError {
        let homes = self.events.of(call);
        let is_worked_out =
            homes.is_some_and(|homes| homes.is_worked_out) || self.events.unrecorded.contains(kind_of(&call.to));
        let is_hidden = || refusal.message != BY_POSITION && homes.is_some_and(|homes| homes.of(call) == Home::Hidden);
        if is_denial(&refusal) && ((is_worked_out && may_be_old) || is_hidden()) {
            let why =
                format!("{}, and there is no telling whether another build has applied this call", refusal.message);
            return CallError::new(ErrorCode::Expired, why);
        }
        refusal
    }

    /// Whether an earlier release may have put retry records where no schema shows.
    #[inline]
    pub fn has_worked_out_homes(&self) -> bool {
        let mut all = self.events.homes.values().flat_map(BTreeMap::values);
        !self.events.unrecorded.is_empty() || all.any(|homes| homes.is_worked_out)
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
