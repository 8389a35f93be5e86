//! Deliberate bugs, which show that the simulator's checks can fail. Only with the `planted` feature.

use std::cell::Cell;

/// A deliberate bug.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Bug {
    /// A leader takes an entry for committed when two replicas hold it.
    CommitOnTwo,
    /// A follower acknowledges entries before they are flushed.
    SkippedFlush,
    /// A replica with an empty or old disk votes at once.
    WipedNodeVotes,
}

thread_local! {
    static PLANTED: Cell<Option<Bug>> = const { Cell::new(None) };
}

/// Gives every replica on this thread the bug, or none.
pub fn plant(bug: Option<Bug>) {
    PLANTED.set(bug);
}

/// Whether this thread's replicas have the bug.
pub fn is_planted(bug: Bug) -> bool {
    PLANTED.get() == Some(bug)
}
