//! A task as it is stored, from the event that starts it to the event that takes its result.

use loom_pages::Cells;
use serde::{Deserialize, Serialize};

use super::{Record, Records};
use crate::layout::{Key, ORPHANED_TASK, TASK, TASK_SHARE, join};
use crate::lifetime::Dates;
use crate::replay::Replay;
use crate::task::{TASK_FINISHED, TaskKey};

/// Longer reasons for parking are cut.
const WHY_BYTES: usize = 1024;

/// What a [`TASK`] or an [`ORPHANED_TASK`] cell holds.
#[derive(Clone, Serialize, Deserialize)]
pub struct StoredTask<'a> {
    pub kind: &'a str,
    #[serde(with = "serde_bytes")]
    pub input: &'a [u8],
    /// When it was started, parked or retried, whichever came last.
    pub since_ms: u64,
    #[serde(with = "serde_bytes", borrow)]
    pub result: Option<&'a [u8]>,
    /// Why it is parked, if it is.
    pub parked: Option<&'a str>,
    /// The digest of the caller whose event started it, if that is known.
    pub caller: Option<u64>,
    /// Set if its result may have been handled before a restore.
    pub replay: Option<Box<Replay>>,
    /// A restore has undone the event that started it, or that has run again and may have started it before under another key.
    pub may_be_applied: bool,
    /// `since_ms` by the later clock, if the clocks disagreed.
    pub later_since_ms: Option<u64>,
    /// Higher than those of the tasks that its context had when it was started.
    pub ordinal: u64,
    pub pause: Option<Pause>,
}

impl<'a> Record<'a> for StoredTask<'a> {}

/// A pause that a try has asked for.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct Pause {
    /// In Unix ms.
    pub until_ms: u64,
    /// No more than this is ever left of it, whatever the clocks say.
    pub ms: u64,
}

/// What a task needs next.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Need {
    Result,
    Handler,
    Operator,
}

impl<'a> StoredTask<'a> {
    pub fn new(kind: &'a str, input: &'a [u8], now: Dates) -> Self {
        let (since_ms, later_since_ms) = now.to_stored();
        Self {
            kind,
            input,
            since_ms,
            later_since_ms,
            result: None,
            parked: None,
            caller: None,
            replay: None,
            may_be_applied: false,
            ordinal: 0,
            pause: None,
        }
    }

    pub fn started_for(self, caller: u64) -> Self {
        Self { caller: Some(caller), ..self }
    }

    /// The cell that counts it among its caller's tasks.
    pub fn share_cell(&self) -> Option<Key> {
        self.caller.map(|caller| join(&[TASK_SHARE, &caller.to_be_bytes()]))
    }

    /// The context's task with this key, or else the one that a deleted context has left at the address.
    pub fn find(page: Records<'a>, key: TaskKey) -> Option<Self> {
        page.read(&key.cell()).or_else(|| {
            let orphan: Self = page.read(&key.orphan_cell())?;
            Some(Self { parked: orphan.parked.or(Some("")), ..orphan })
        })
    }

    /// When the time to its deadline began.
    pub fn since(&self) -> Dates {
        Dates::from_stored(self.since_ms, self.later_since_ms)
    }

    pub fn is_parked(&self) -> bool {
        self.parked.is_some()
    }

    pub fn need(&self) -> Need {
        match (self.parked, self.result) {
            (Some(_), _) => Need::Operator,
            (None, Some(_)) => Need::Handler,
            (None, None) => Need::Result,
        }
    }

    pub fn with_result(self, result: &'a [u8]) -> Self {
        Self { result: Some(result), ..self }
    }

    pub fn paused(self, pause: Pause) -> Self {
        Self { pause: Some(pause), ..self }
    }

    pub fn park(self, why: &'a str, now_ms: u64) -> Self {
        Self {
            parked: Some(&why[..why.floor_char_boundary(WHY_BYTES)]),
            since_ms: now_ms,
            later_since_ms: None,
            ..self
        }
    }

    /// Whoever retries one that may have been applied has said that it was not.
    pub fn unpark(self, now: Dates) -> Self {
        let (since_ms, later_since_ms) = now.to_stored();
        let replay = self.replay.filter(|_| !self.may_be_applied);
        Self { parked: None, since_ms, later_since_ms, replay, may_be_applied: false, pause: None, ..self }
    }

    /// The method that takes its result.
    pub fn handler(&self) -> String {
        [self.kind, TASK_FINISHED].concat()
    }

    /// That method's arguments.
    pub fn arguments(&self) -> Vec<u8> {
        const ARRAY_OF_TWO: &[u8] = &[0x92];
        [ARRAY_OF_TWO, self.input, self.result.unwrap_or_default()].concat()
    }
}

/// The keys of all the tasks at an address.
pub fn task_keys(cells: &Cells) -> impl Iterator<Item = TaskKey> {
    cells.scan(TASK).chain(cells.scan(ORPHANED_TASK)).filter_map(|(cell, _)| TaskKey::of_cell(cell))
}
