//! A task as it is stored, from the event that starts it to the event that takes its result.

use loom_pages::Cells;
use serde::{Deserialize, Serialize};

use crate::lifetime::Dates;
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
    /// Set if its result may have been handled before a restore. This and the next come only then, or before the rest.
    #[serde(skip)]
    pub(crate) replay: Option<Box<Replay>>,
    /// The event that started it has run again, and may have started it before under another key.
    #[serde(skip)]
    pub(crate) may_be_applied: bool,
    /// `since_ms` by the later clock, if the clocks disagreed. It is stored after the next two, if any of the three is set.
    #[serde(skip)]
    later_since_ms: Option<u64>,
    /// Higher than those of the tasks that its context had when it was started.
    #[serde(skip)]
    pub(crate) ordinal: u64,
    #[serde(skip)]
    pub(super) pause: Option<Pause>,
}

/// A pause that a try has asked for.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub(crate) struct Pause {
    /// In Unix ms.
    pub(super) until_ms: u64,
    /// No more than this is ever left of it, whatever the clocks say.
    pub(super) ms: u64,
}

/// What a task needs next.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Need {
    Result,
    Handler,
    Operator,
}

impl<'a> StoredTask<'a> {
    pub(crate) fn new(kind: &'a str, input: &'a [u8], now: Dates) -> Self {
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
            Ok((task, rest)) => match postcard::take_from_bytes::<(u64, bool, _, _)>(rest) {
                Ok(((caller, has_caller, replay, may_be_applied), rest)) => {
                    let (ordinal, pause, later_since_ms) = decode(rest).unwrap_or_default();
                    let caller = has_caller.then_some(caller);
                    Self { caller, replay, may_be_applied, ordinal, pause, later_since_ms, ..task }
                }
                Err(_) => Self { caller: decode(rest).ok(), ..task },
            },
            Err(_) => Self::new("", &[], Dates::default()).park("it can't be decoded", 0),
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
        let marked = (self, self.caller.unwrap_or(0), self.caller.is_some(), &self.replay, self.may_be_applied);
        if self.ordinal > 0 || self.pause.is_some() || self.later_since_ms.is_some() {
            return encode(&(marked, self.ordinal, self.pause, self.later_since_ms)).into_vec();
        } else if self.replay.is_some() {
            return encode(&marked).into_vec();
        }
        self.caller.map_or_else(|| encode(self), |caller| encode(&(self, caller))).into_vec()
    }

    /// When the time to its deadline began.
    pub(super) fn since(&self) -> Dates {
        Dates::from_stored(self.since_ms, self.later_since_ms)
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

    pub(crate) fn paused(self, pause: Pause) -> Self {
        Self { pause: Some(pause), ..self }
    }

    pub(crate) fn park(self, why: &'a str, now_ms: u64) -> Self {
        Self {
            parked: Some(&why[..why.floor_char_boundary(WHY_BYTES)]),
            since_ms: now_ms,
            later_since_ms: None,
            ..self
        }
    }

    /// Whoever retries one that may have been applied has said that it was not.
    pub(crate) fn unpark(self, now: Dates) -> Self {
        let (since_ms, later_since_ms) = now.to_stored();
        let replay = self.replay.filter(|_| !self.may_be_applied);
        Self { parked: None, since_ms, later_since_ms, replay, may_be_applied: false, pause: None, ..self }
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

/// The keys of all the tasks at an address.
pub(super) fn keys(cells: &Cells) -> impl Iterator<Item = TaskKey> {
    cells.scan(TASK).chain(cells.scan(ORPHANED_TASK)).filter_map(|(cell, _)| TaskKey::of_cell(cell))
}

#[test]
fn the_format_is_pinned() {
    let bytes = [1, b'k', 1, 2, 4, 1, 1, 3, 1, 1, b'w'];
    assert_eq!(StoredTask::new("k", &[2], Dates::default()).with_result(&[3]).park("w", 4).encode(), bytes);
    assert_eq!(StoredTask::decode(&bytes).arguments(), [0x92, 2, 3]);
    assert_eq!(StoredTask::decode(&bytes).share_cell(), None);
    let with_caller = StoredTask::decode(&bytes).started_for(5).encode();
    assert_eq!(with_caller, [&bytes[..], &[5]].concat());
    assert_eq!(StoredTask::decode(&with_caller).share_cell().unwrap()[..], [0, 0x32, 0, 0, 0, 0, 0, 0, 0, 5]);
    let mut repeated = StoredTask::decode(&with_caller);
    (repeated.replay, repeated.may_be_applied) = (Replay::new(&loom_protocol::Path::root(), 0, 6), true);
    assert_eq!(repeated.encode(), [&with_caller[..], &[1, 1, 1, b'/', 6, 1]].concat());
    assert_eq!(StoredTask::decode(&repeated.encode()).encode(), repeated.encode());
    let in_doubt = Dates { earlier_ms: 4, later_ms: 1 << 14 };
    let retried = StoredTask::decode(&with_caller).unpark(in_doubt).encode();
    assert_eq!(retried, [&bytes[..8], &[0, 5, 1, 0, 0, 0, 0, 1, 128, 128, 1]].concat());
    assert_eq!(StoredTask::decode(&retried).since(), in_doubt);
    let later = StoredTask { ordinal: 7, pause: Some(Pause { until_ms: 8, ms: 9 }), ..repeated.clone() }.encode();
    assert_eq!(later, [&repeated.encode()[..], &[7, 1, 8, 9, 0]].concat());
    assert_eq!(StoredTask::decode(&later).encode(), later);
    assert!(StoredTask::decode(&[9]).is_parked());
}
