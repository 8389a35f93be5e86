//! The access rules that see state. They are asked at the context, as the first step of the event.

use loom_engine::Scope;
use loom_protocol::Rejection;

use crate::context::enter;
use crate::{Applicant, Context};

/// Rejects a player's event with `forbidden`, unless `rule` holds.
pub fn guard<C: Context>(scope: &Scope, event: &str, rule: impl FnOnce(&C, Applicant<'_>) -> bool) {
    let caller = Applicant { caller: &scope.caller(), target: &scope.path() };
    if scope.is_clients_call() && !caller.is_trusted() && !rule(&enter(scope), caller) {
        scope.abort(Rejection::new("forbidden", format!("this token may not send `{event}`")));
    }
}
