//! Parked tasks, as an operator sees them.

use std::collections::BTreeSet;
use std::ops::Bound;

use loom_protocol::{Encoding, Path, Payload};
use serde::{Deserialize, Serialize};

use crate::records::StoredTask;
use crate::state::State;
use crate::task::{ORPHANED, TaskKey, TaskRef};

/// One listing stops once it has opened this many bytes of pages.
const PAGE_BYTES_PER_LISTING: usize = 4 << 20;
/// A listing leaves out longer inputs and results.
const LISTED_BYTES: usize = 4096;

/// A parked task, as it is listed.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ParkedTask {
    /// Its name.
    pub id: TaskRef,
    kind: String,
    input: Option<Payload>,
    has_result: bool,
    result: Option<Payload>,
    is_orphaned: bool,
    may_be_applied: bool,
    why: String,
    at_ms: u64,
}

impl ParkedTask {
    /// The form that the operator's API gives.
    pub fn to_json(&self) -> serde_json::Value {
        let json = |payload: &Option<Payload>| payload.as_ref().and_then(|payload| payload.to_json().ok());
        serde_json::json!({
            "id": format!("{}{}", self.id, if self.is_orphaned { ORPHANED } else { "" }),
            "context": self.id.context,
            "key": self.id.key.to_string(),
            "task": self.kind,
            "input": json(&self.input),
            "has_result": self.has_result,
            "result": json(&self.result),
            "orphaned": self.is_orphaned,
            "may_be_applied": self.may_be_applied,
            "why": self.why,
            "at": self.at_ms,
        })
    }
}

/// A stretch of one shard's parked tasks.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct TaskListing {
    /// In the order of their ids.
    pub tasks: Vec<ParkedTask>,
    /// How far the listing got, if there may be more.
    pub stopped_at: Option<TaskRef>,
    /// Changes whenever a parked task comes to the shard's part of the subtree. None while one is on its way.
    pub arrivals: Option<u64>,
}

/// Lists up to `limit` of those of `parked` that are in `subtree`, and whose ids come after `after`.
pub(super) fn list(
    parked: &BTreeSet<TaskRef>,
    state: &mut State,
    subtree: &Path,
    after: Option<&TaskRef>,
    limit: usize,
) -> TaskListing {
    let first = TaskRef { context: subtree.clone(), key: TaskKey::new(0, 0) };
    let start = after.filter(|&after| *after >= first).map_or(Bound::Included(&first), Bound::Excluded);
    let later = parked.range((start, Bound::Unbounded));
    let (mut listing, mut opened_bytes) = (TaskListing::default(), 0);
    for id in later.take_while(|id| id.context.as_str().starts_with(subtree.as_str())) {
        if !subtree.contains(&id.context) {
            continue;
        }
        let Some(slot) = state.open(&id.context) else { continue };
        let cells = state.records(slot);
        let Some(task) = StoredTask::find(cells, id.key) else { continue };
        if listing.tasks.last().is_none_or(|last| last.id.context != id.context) {
            opened_bytes += cells.bytes();
        }
        listing.tasks.push(ParkedTask {
            id: id.clone(),
            kind: task.kind.into(),
            input: if_short(task.input),
            has_result: task.result.is_some(),
            result: task.result.and_then(if_short),
            is_orphaned: cells.get(&id.key.cell()).is_none(),
            may_be_applied: task.may_be_applied,
            why: task.parked.unwrap_or_default().into(),
            at_ms: task.since_ms,
        });
        if listing.tasks.len() >= limit || opened_bytes >= PAGE_BYTES_PER_LISTING {
            listing.stopped_at = Some(id.clone());
            break;
        }
    }
    listing
}

fn if_short(bytes: &[u8]) -> Option<Payload> {
    if bytes.len() <= LISTED_BYTES { Some(Payload { encoding: Encoding::Binary, bytes: bytes.to_vec() }) } else { None }
}
