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
    /// A leader images pages before it has proposed their latest writes.
    EarlyImage,
    /// A manifest leaves out a segment that has not been cleaned.
    DroppedSegment,
    /// A replica trims its log before its page store has saved the manifest.
    EarlyTrim,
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
