//! The way out of an event that needs another build.

use std::fmt::Display;

use loom_engine::Scope;

/// Ends an event that this build can't run, naming the context. See [`loom_engine::Failure::Unable`].
#[cold]
pub(crate) fn fail(scope: &Scope, reason: impl Display) -> ! {
    scope.give_up(format!("{}: {reason}", scope.path()))
}
