//! Deliberate bugs, which show that the simulator's checks can fail. Only with the `planted` feature.

use std::cell::Cell;

/// A deliberate bug.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Bug {
    /// An event is answered as soon as it has run.
    EarlyReply,
    /// A leader finds only the retry records that it made itself.
    LostRetryRecord,
    /// A `trade` commits without its effects on other shards.
    HalfTrade,
    /// A read is answered without a commit, which is what proves that the leader still leads.
    StaleRead,
    /// Timers fire 500 ms before their time.
    EarlyTimers,
    /// The outputs of events across shards are numbered in the order in which their decisions arrive.
    EarlyOutput,
    /// A snapshot can still be read after a subtree has moved into it.
    SnapshotOutlivesArrival,
    /// A task is tried before the event that started it has committed.
    EarlyTask,
    /// Only the leader's memory says that a task's result has been handled.
    TaskOutlivesResult,
    /// A view's watermark takes no account of open intents.
    WatermarkPassesIntents,
    /// A question about a view is answered from the gateway's cache.
    HastySync,
    /// Additions reach mirrors as sums, in the order of the log.
    MirroredSums,
    /// The removal of a cell does not reach mirrors.
    UnmirroredRemoval,
    /// A view's feed leaves before its batch has committed.
    EarlyViewFeed,
    /// A change to an entry is sent even to those who may not see it.
    UnguardedUpdate,
    /// A range does not lock the keys before a cell that it finds.
    UnlockedGap,
    /// A length or a rank locks nothing.
    UnlockedCount,
    /// A query is answered without a commit, since it has nothing to log.
    HastyQuery,
    /// A visit lapses as soon as no gateway vouches for it.
    NoGrace,
    /// The visits of a silent gateway never lapse.
    EverlastingRoll,
    /// Facts may be logged a batch after their events.
    LateFacts,
    /// Each part of an event reads the revision of its own shard.
    MixedRevisions,
    /// A search by name believes the directory, and follows no forwarding address.
    ShortSearch,
    /// A private output goes to every subscriber.
    Eavesdropping,
}

thread_local! {
    static PLANTED: Cell<Option<Bug>> = const { Cell::new(None) };
}

/// Gives every engine on this thread the bug, or none.
pub fn plant(bug: Option<Bug>) {
    PLANTED.set(bug);
}

/// Whether this thread has the bug.
pub fn is_planted(bug: Bug) -> bool {
    PLANTED.get() == Some(bug)
}
