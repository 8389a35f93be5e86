//! Keeps the work that a restore in place runs again from reaching the rest of the world, which has had it.
//!
//! The backup's timers and follow-ups get a [`Replay`], and their events pass it on to the timers, follow-ups and reports that
//! they cause. Such an event's follow-ups to the outside are held as dead letters, and its tasks are parked.

use loom_protocol::Path;
use serde::{Deserialize, Serialize};

/// Says that some work may have been done before, in a history that a restore has undone. Part of the stored format.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Replay {
    /// The root of the subtree that was restored.
    pub(crate) root: Path,
    /// For how long that history may have gone on after this work.
    left_ms: u64,
}

impl Replay {
    /// That of work which was due at `due_ms`, unless the history had ended by then.
    pub(crate) fn new(root: &Path, due_ms: u64, ended_ms: u64) -> Option<Box<Self>> {
        Some(Box::new(Self { root: root.clone(), left_ms: ended_ms.checked_sub(due_ms)? }))
    }

    /// That of work which is due so much later.
    #[cold]
    pub(crate) fn after(&self, wait_ms: u64) -> Option<Box<Self>> {
        Self::new(&self.root, wait_ms, self.left_ms)
    }
}
