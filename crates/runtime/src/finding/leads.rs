//! One step of a search for a context by its unique name.

use loom_engine::Scope;
use loom_protocol::{Path, Payload};

use super::{About, ENTRIES, Entry, hints, is_bucket, key_of};
use crate::cell::Cell;
use crate::encoding::{decode_arguments, encode};
use crate::invocation::Invocation;

/// Asks an address on another shard for its [`leads`].
pub(crate) const TRACE: &str = "loom.trace";

/// Where to look next for the context that has the kind and name of `wanted`. None if it is here.
pub(crate) fn leads(scope: &Scope, wanted: &Path) -> Option<Vec<Path>> {
    let path = scope.path();
    if is_bucket(&path) {
        let entry: Entry = Cell::new(scope, ENTRIES, key_of(wanted).as_bytes()).read().unwrap_or_default();
        return Some(hints(&entry).collect());
    }
    (!scope.exists(&path)).then(|| Vec::from_iter(scope.moved_to()))
}

/// Runs [`TRACE`].
pub(crate) fn trace(scope: &Scope, args: &Payload) -> Invocation {
    let About::<Path> { path } = decode_arguments(args)?;
    Ok(Ok(encode(&leads(scope, &path))))
}
