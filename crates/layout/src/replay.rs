//! Keeps the work that a restore runs again from crossing the restore's *border*, beyond which it may have had its effects.
//!
//! The border is that of the subtree in a restore in place, and otherwise that of the world. All that a backup has pending gets a
//! [`Replay`]: timers, and so visits, follow-ups, dead letters, tasks and upgrades. A run that has one passes it on to all that it leaves pending.
//! What it sends across the border waits for an operator: follow-ups and facts as dead letters, and tasks parked.

use loom_protocol::Path;
use serde::{Deserialize, Serialize};

/// Why repeated work waits at [`HELD_BYTES`](crate::limits::HELD_BYTES).
pub const TOO_MUCH_HELD: &str = "its address has reached HELD_BYTES since a restore";

/// Says that some work may have been done before, in a history that a restore has undone. Part of the stored format.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Replay {
    /// The top of what lies within the border.
    pub root: Path,
    /// For how long that history may have gone on after this work.
    left_ms: u64,
}

impl Replay {
    /// That of work which was due at `due_ms`, unless the history had ended by then.
    pub fn new(root: &Path, due_ms: u64, ended_ms: u64) -> Option<Box<Self>> {
        Some(Box::new(Self { root: root.clone(), left_ms: ended_ms.checked_sub(due_ms)? }))
    }

    /// That of work which is due so much later.
    #[cold]
    pub fn after(&self, wait_ms: u64) -> Option<Box<Self>> {
        Self::new(&self.root, wait_ms, self.left_ms)
    }

    /// Whether some of this world lies beyond the border, and so its feeds do.
    pub fn is_in_place(&self) -> bool {
        !self.root.is_root()
    }

    /// That of work which has come through two restores.
    pub fn join(earlier: Option<Box<Self>>, later: Option<Box<Self>>) -> Option<Box<Self>> {
        let (Some(first), Some(second)) = (&earlier, &later) else { return later.or(earlier) };
        let root = if second.root.contains(&first.root) { &first.root } else { &second.root };
        Self::new(root, 0, first.left_ms.max(second.left_ms))
    }
}
