//! A task as it is stored, from the event that starts it to the event that takes its result.

use loom_pages::Cells;
use serde::{Deserialize, Serialize};

use crate::replay::Replay;
use crate::state::layout::{Key, ORPHANED_TASK, TASK, TASK_SHARE, decode, encode, join};
use crate::task::{TASK_FINISHED, TaskKey};

/// Longer reasons for parking are cut.
const WHY_BYTES: usize = 1024;

/// What a [`TASK`] or an [`ORPHANED_TASK`] cell holds.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct StoredTask<'a> {
    pub(super) kind: &'a str,
    #[serde(with = "serde_bytes")]
    pub(super) input: &'a [u8],
    /// When it was started, parked or retried, whichever came last.
    pub(super) since_ms: u64,
    #[serde(with = "serde_bytes", borrow)]
    pub(super) result: Option<&'a [u8]>,
    /// Why it is parked, if it is.
    pub(super) parked: Option<&'a str>,
    /// The digest of the caller whose event started it. It comes after the rest, but not in an older cell.
    #[serde(skip)]
    caller: Option<u64>,
    /// Set if its result may have been handled before a restore. This and the next come last, and only then.
    #[serde(skip)]
    pub(crate) replay: Option<Box<Replay>>,
    /// The event that started it has run again, and may have started it before under another key.
    #[serde(skip)]
    pub(crate) may_be_applied: bool,
}

/// What a task needs next.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Need {
    Result,
    Handler,
    Operator,
}

impl<'a> StoredTask<'a> {
    pub(crate) fn new(kind: &'a str, input: &'a [u8], now_ms: u64) -> Self {
        Self {
            kind,
            input,
            since_ms: now_ms,
            result: None,
            parked: None,
            caller: None,
            replay: None,
            may_be_applied: false,
        }
    }

    pub(crate) fn started_for(self, caller: u64) -> Self {
        Self { caller: Some(caller), ..self }
    }

    /// The cell that counts it among its caller's tasks.
    pub(crate) fn share_cell(&self) -> Option<Key> {
        self.caller.map(|caller| join(&[TASK_SHARE, &caller.to_be_bytes()]))
    }

    /// A cell that can't be decoded, which only a forged backup or parcel can bring, counts as a parked task.
    pub(crate) fn decode(cell: &'a [u8]) -> Self {
        match postcard::take_from_bytes(cell) {
            Ok((task, rest)) => match decode::<(u64, bool, _, _)>(rest) {
                Ok((caller, has_caller, replay, may_be_applied)) => {
                    Self { caller: has_caller.then_some(caller), replay, may_be_applied, ..task }
                }
                Err(_) => Self { caller: decode(rest).ok(), ..task },
            },
            Err(_) => Self::new("", &[], 0).park("it can't be decoded", 0),
        }
    }

    /// The context's task with this key, or else the one that a deleted context has left at the address.
    pub(crate) fn find(cells: &'a Cells, key: TaskKey) -> Option<Self> {
        match cells.get(&key.cell()) {
            Some(cell) => Some(Self::decode(cell)),
            None => {
                let orphan = Self::decode(cells.get(&key.orphan_cell())?);
                Some(Self { parked: orphan.parked.or(Some("")), ..orphan })
            }
        }
    }

    pub(crate) fn encode(&self) -> Vec<u8> {
        if self.replay.is_some() {
            return encode(&(self, self.caller.unwrap_or(0), self.caller.is_some(), &self.replay, self.may_be_applied))
                .into_vec();
        }
        self.caller.map_or_else(|| encode(self), |caller| encode(&(self, caller))).into_vec()
    }

    pub(crate) fn is_parked(&self) -> bool {
        self.parked.is_some()
    }

    pub(super) fn need(&self) -> Need {
        match (self.parked, self.result) {
            (Some(_), _) => Need::Operator,
            (None, Some(_)) => Need::Handler,
            (None, None) => Need::Result,
        }
    }

    pub(crate) fn with_result(self, result: &'a [u8]) -> Self {
        Self { result: Some(result), ..self }
    }

    pub(crate) fn park(self, why: &'a str, now_ms: u64) -> Self {
        Self { parked: Some(&why[..why.floor_char_boundary(WHY_BYTES)]), since_ms: now_ms, ..self }
    }

    /// Whoever retries one that may have been applied has said that it was not.
    pub(crate) fn unpark(self, now_ms: u64) -> Self {
        let replay = self.replay.filter(|_| !self.may_be_applied);
        Self { parked: None, since_ms: now_ms, replay, may_be_applied: false, ..self }
    }

    /// The method that takes its result.
    pub(crate) fn handler(&self) -> String {
        [self.kind, TASK_FINISHED].concat()
    }

    /// That method's arguments.
    pub(crate) fn arguments(&self) -> Vec<u8> {
        const ARRAY_OF_TWO: &[u8] = &[0x92];
        [ARRAY_OF_TWO, self.input, self.result.unwrap_or_default()].concat()
    }
}

impl TaskKey {
    pub(crate) fn cell(self) -> Key {
        join(&[TASK, &self.0])
    }

    pub(crate) fn orphan_cell(self) -> Key {
        join(&[ORPHANED_TASK, &self.0])
    }

    /// The key of the task in this cell, if it holds one.
    #[inline]
    pub(crate) fn of_cell(cell: &[u8]) -> Option<Self> {
        Some(Self(cell.strip_prefix(TASK).or(cell.strip_prefix(ORPHANED_TASK))?.try_into().ok()?))
    }
}

/// The keys of all the tasks at an address.
pub(super) fn keys(cells: &Cells) -> impl Iterator<Item = TaskKey> {
    cells.scan(TASK).chain(cells.scan(ORPHANED_TASK)).filter_map(|(cell, _)| TaskKey::of_cell(cell))
}

#[test]
fn the_format_is_pinned() {
    let bytes = [1, b'k', 1, 2, 4, 1, 1, 3, 1, 1, b'w'];
    assert_eq!(StoredTask::new("k", &[2], 0).with_result(&[3]).park("w", 4).encode(), bytes);
    assert_eq!(StoredTask::decode(&bytes).arguments(), [0x92, 2, 3]);
    assert_eq!(StoredTask::decode(&bytes).share_cell(), None);
    let with_caller = StoredTask::decode(&bytes).started_for(5).encode();
    assert_eq!(with_caller, [&bytes[..], &[5]].concat());
    assert_eq!(StoredTask::decode(&with_caller).share_cell().unwrap()[..], [0, 0x32, 0, 0, 0, 0, 0, 0, 0, 5]);
    let mut repeated = StoredTask::decode(&with_caller);
    (repeated.replay, repeated.may_be_applied) = (Replay::new(&loom_protocol::Path::root(), 0, 6), true);
    assert_eq!(repeated.encode(), [&with_caller[..], &[1, 1, 1, b'/', 6, 1]].concat());
    assert_eq!(StoredTask::decode(&repeated.encode()).encode(), repeated.encode());
    assert!(StoredTask::decode(&[9]).is_parked());
}
