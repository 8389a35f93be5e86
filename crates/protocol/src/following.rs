//! How a call names the very context that it follows to a new owner, so that it reaches no namesake.
//!
//! A rejection with `moved_to` has the target for the next call among its `fields`. That is the new path, with the context's id as one
//! more segment.

use std::num::NonZeroU64;

use crate::words::find_last;
use crate::{Path, Rejection};

const KIND: &str = "loom.context";
const FIELD: &str = "follow";

/// The rejection of a call at `from`, which the context with this id has left for `to`.
pub fn rejection(from: &Path, to: Option<Path>, id: Option<u64>) -> Rejection {
    let target = to.as_ref().zip(id).and_then(|(to, id)| to.child(KIND, &id.to_string()).ok());
    let fields = target.map(|target| Box::new(serde_json::json!({ FIELD: target })));
    Rejection { moved_to: to, fields, ..Rejection::new("no_such_context", format!("there is no context {from}")) }
}

/// What a guard answers a player whom it does not let in, wherever its context is.
pub fn refusal_by_guard(event: &str) -> Rejection {
    Rejection::new("forbidden", format!("this token may not send `{event}`"))
}

/// Where to send the call that follows a context which has changed owner.
pub fn next_target(rejection: &Rejection) -> Option<Path> {
    let (path, fields) = (rejection.moved_to.as_ref()?, rejection.fields.as_ref());
    fields.and_then(|fields| fields[FIELD].as_str()?.parse().ok()).or_else(|| Some(path.clone()))
}

/// The path and the id in such a target.
#[inline]
pub fn split(target: &Path) -> Option<(Path, NonZeroU64)> {
    let text = target.as_str().as_bytes();
    text[..find_last(text, b':')?].ends_with(KIND.as_bytes()).then(|| split_slowly(target))?
}

#[cold]
fn split_slowly(target: &Path) -> Option<(Path, NonZeroU64)> {
    let (_, id) = target.last().filter(|(kind, _)| *kind == KIND)?;
    target.parent().zip(id.parse().ok())
}
