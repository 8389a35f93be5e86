//! Keeps a ticket of a player's own making from telling him whether a context exists, or where it has gone.
//!
//! The ticket itself does that, since it names its context's id. But a ticket or a context of an earlier release has no id that is secret.

use loom_engine::Scope;
use loom_protocol::{Payload, Role, visit};
use loom_units::stable_hash;

use super::{Which, dismissals};
use crate::Name;
use crate::context::trail;
use crate::encoding::decode_arguments;
use crate::invocation::Invocation;

/// Asks an address to which a context has gone whether that knows a ticket.
pub(crate) const ASK: &str = "loom.ask_ticket";

/// Whether nothing shows that the caller has ever been let in with this ticket.
pub(super) fn is_stranger(scope: &Scope, ticket: &Name) -> bool {
    scope.is_clients_call()
        && scope.caller().role == Role::Player
        && visit::context_of(ticket).is_none_or(|id| id == stable_hash(scope.path().as_str().as_bytes()))
        && !is_known(scope, ticket)
        && !(scope.is_missing()
            && trail::is_welcome_further_on(scope, ASK, &Which { visit: ticket.clone(), name: None }))
}

/// Runs [`ASK`].
pub(crate) fn answer(scope: &Scope, question: &Payload) -> Invocation {
    trail::answer(scope, || decode_arguments(question).map(|which: Which| is_known(scope, &which.visit)))
}

fn is_known(scope: &Scope, ticket: &Name) -> bool {
    let key = || (Name::of_subject(&scope.caller().subject), ticket.clone());
    scope.has_timer(&visit::timer_name(ticket)) || dismissals(scope).contains(&key())
}
