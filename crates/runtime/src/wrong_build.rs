//! The way out of an event that needs another build.

use std::fmt::Display;

use loom_engine::{Scope, UnknownMembers};
use loom_protocol::{Encoding, Payload};

use crate::data::{Exact, gaps, recode};

/// Ends an event that this build can't run, naming the context. See [`loom_engine::Failure::Unable`].
#[cold]
pub(crate) fn fail(scope: &Scope, reason: impl Display) -> ! {
    scope.give_up(format!("{}: {reason}", scope.path()))
}

/// Ends an event in which this build would drop `member` from `what`.
#[cold]
pub(crate) fn would_lose(scope: &Scope, what: &str, member: &str) -> ! {
    let path = scope.path();
    scope.leave_to_later_build(format!(
        "{path}: a later build has put `{member}` in {what}, and this build would lose it"
    ))
}

/// Ends an event in which this build would take a member of `what` to be missing, which is there under another `name`.
#[cold]
pub(crate) fn would_misread(scope: &Scope, what: &str, name: &str) -> ! {
    let path = scope.path();
    scope.leave_to_later_build(format!(
        "{path}: another build has written a member as `{name}` in {what}, and this build would miss it"
    ))
}

/// Notes what a handler lacks of the value that `came`, which it is given as a `T`. Returns the name of one such member.
#[cold]
pub(crate) fn note_gaps<'a, T: Exact>(
    scope: &Scope,
    unknown_members: &'a UnknownMembers,
    what: &str,
    came: &[u8],
) -> Option<&'a str> {
    let knows = recode::<T>(came)?;
    unknown_members.misread(came, &knows).inspect(|name| would_misread(scope, what, name));
    unknown_members.lost(came, &knows).inspect(|lost| scope.note_gaps(lost, gaps::<T>(came)))
}

/// Ends the event unless this build `knows` all of the value that `came`.
pub(crate) fn check_whole(scope: &Scope, unknown_members: &UnknownMembers, what: &str, came: &[u8], knows: &[u8]) {
    unknown_members.lost(came, knows).inspect(|lost| would_lose(scope, what, lost));
}

/// Ends the event if its arguments have more than this build `knows`, and it must not be dropped.
#[inline(always)]
pub fn check_arguments(scope: &Scope, method: &str, args: &Payload, knows: impl FnOnce() -> Vec<u8>) {
    if scope.has_foreign_arguments() {
        compare_arguments(scope, method, args, knows);
    }
}

#[cold]
fn compare_arguments(scope: &Scope, method: &str, args: &Payload, knows: impl FnOnce() -> Vec<u8>) {
    if let Some(unknown_members) = scope.unknown_in_arguments(method) {
        let mut came = Vec::new();
        if let Err(error) = args.write_as(Encoding::Binary, &mut came) {
            fail(scope, format_args!("the arguments of `{method}` can't be checked for a later build's: {error}"));
        }
        check_whole(scope, &unknown_members, &format!("the arguments of `{method}`"), &came, &knows());
    }
}
