//! The access rules that see state. They are asked at the context, as the first step of the event.
//!
//! A missing context has no state to let anybody in by. If it has changed owner, its guard is asked where it is now, and only a
//! player who passes is told of that.

use loom_engine::Scope;
use loom_protocol::{Encoding, Payload, Role, following};
use serde::{Deserialize, Serialize};
use serde_bytes::ByteBuf;

use crate::context::{enter, trail};
use crate::encoding::decode_arguments;
use crate::invocation::{Invocation, Mode};
use crate::{Applicant, Context};

/// Asks a guard at an address to which its context has gone.
pub(crate) const ASK: &str = "loom.ask_guard";

#[derive(Serialize, Deserialize)]
struct Question {
    event: String,
    args: ByteBuf,
}

/// Rejects a player's event with `forbidden`, unless `rule` holds.
pub fn guard<C: Context>(scope: &Scope, mode: Mode, event: &str, rule: impl FnOnce(&C, Applicant<'_>) -> bool) {
    let caller = scope.caller();
    let is_asked = caller.role < Role::Server && (scope.is_clients_call() || mode == Mode::Guard);
    if is_asked && !rule(&enter(scope), Applicant { caller: &caller, target: &scope.path() }) {
        forbid(scope, event);
    }
}

/// The same if the context is missing, unless it has changed owner and would let the player in.
pub fn guard_absence(scope: &Scope, event: &str, is_query: bool, args: impl FnOnce() -> Vec<u8>) {
    if !scope.is_clients_call() || !scope.is_missing() || scope.caller().role >= Role::Server {
        return;
    } else if is_query {
        scope.begin_query_of_address();
    }
    if !trail::is_welcome_further_on(scope, ASK, &Question { event: event.to_owned(), args: args().into() }) {
        forbid(scope, event);
    }
}

/// Runs [`ASK`].
pub(crate) fn answer<C: Context>(scope: &Scope, question: &Payload) -> Invocation {
    let Question { event, args } = decode_arguments(question)?;
    let args = Payload { encoding: Encoding::Binary, bytes: args.into_vec() };
    trail::answer(scope, || {
        // In a rollout, this build may have an `allow` in the guard's place.
        let admission = C::admit_event(Applicant { caller: &scope.caller(), target: &scope.path() }, &event, &args);
        Ok(admission.is_ok() && C::invoke_method(scope, &event, &args, Mode::Guard)?.is_ok())
    })
}

fn forbid(scope: &Scope, event: &str) -> ! {
    scope.abort(following::refusal_by_guard(event))
}
