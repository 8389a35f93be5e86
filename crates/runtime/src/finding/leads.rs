//! The search for a context by its unique name.
//!
//! The directory gives a path at which the context was a moment ago, and forwarding addresses lead on from there. The event reads each
//! of those as it reads any cell, so the context is where the search ends at the event's stamp.
//!
//! A dead end proves nothing. Only the directory can say that nobody has the name, and only an address that its context was deleted
//! there. Without either, the event waits until the directory has caught up.

use std::collections::BTreeSet;

use loom_engine::{CallKind, Scope};
use loom_protocol::{Path, Payload};
use serde::{Deserialize, Serialize};

use super::{ENTRIES, Entry, RESERVED, bucket_of, hints, is_bucket, key_of};
use crate::cell::Cell;
use crate::encoding::{decode_arguments, encode};
use crate::invocation::Invocation;
use crate::link::Link;

/// Asks an address on another shard for its [`leads`].
pub(crate) const TRACE: &str = "loom.trace";

/// A change usually reaches the directory within a few commits.
const WAIT_MS: u32 = 20;

/// The arguments of [`TRACE`].
#[derive(Serialize, Deserialize)]
pub(crate) struct Search {
    /// A path that ends in the wanted kind and name.
    pub(crate) wanted: Path,
    /// Whether the name is wanted for another context. Such a search need not wait until a restore has opened the holder, but
    /// must until the directory has heard of a deletion.
    pub(crate) is_claim: bool,
}

/// What an address, or a bucket, knows of a context that is not there.
#[derive(Serialize, Deserialize)]
struct Leads {
    /// Where to look next.
    paths: Vec<Path>,
    /// Whether it knows that the event can use no context of the name: none has it, a restore is bringing it, or this very event
    /// has deleted or detached it.
    is_absent: bool,
}

impl Search {
    /// Where the context with the name is, within an event of the root.
    pub(crate) fn holder(&self, root: &Scope) -> Option<Path> {
        let (mut open, mut seen, mut is_absent) = (vec![bucket_of(&self.wanted)], BTreeSet::new(), false);
        while let Some(path) = open.pop() {
            let leads: Option<Leads> = match Link::new(root, root.reach(&path)) {
                Link::Here(scope) => scope.call_here(CallKind::Returning, || self.leads(&scope)),
                Link::Elsewhere(remote) => remote.call(TRACE, encode(self)),
            };
            let Some(leads) = leads else { return Some(path) };
            is_absent |= leads.is_absent;
            let diversions = Vec::from_iter(leads.paths.iter().flat_map(|lead| root.diversions_from(lead)));
            let is_new = |lead: &Path| lead.last() == self.wanted.last() && seen.insert(lead.clone());
            open.extend(leads.paths.into_iter().chain(diversions).filter(is_new));
        }
        if !is_absent {
            let name = key_of(&self.wanted);
            root.come_back_later(format!("the directory of names has yet to hear what has become of {name}"), WAIT_MS);
        }
        None
    }

    /// None if the wanted context is here.
    fn leads(&self, scope: &Scope) -> Option<Leads> {
        let path = scope.path();
        if is_bucket(&path) {
            let key = key_of(&self.wanted);
            let entry: Entry = Cell::new(scope, ENTRIES, key.as_bytes()).read().unwrap_or_default();
            let is_absent = entry.is_empty() || Cell::new(scope, RESERVED, key.as_bytes()).read::<Path>().is_some();
            return Some(Leads { paths: hints(&entry).collect(), is_absent });
        }
        if self.is_claim && scope.is_being_restored() {
            return Some(Leads { paths: Vec::new(), is_absent: true });
        }
        (!scope.exists(&path)).then(|| {
            let is_absent = scope.has_vacated() || (!self.is_claim && scope.has_seen_deletion());
            Leads { paths: Vec::from_iter(scope.moved_to()), is_absent }
        })
    }
}

/// Runs [`TRACE`].
pub(crate) fn trace(scope: &Scope, args: &Payload) -> Invocation {
    Ok(Ok(encode(&decode_arguments::<Search>(args)?.leads(scope))))
}
