//! What a rescue has to tell.

use loom_protocol::Path;
use loom_units::ShardId;
use serde::Serialize;

/// One thing that is lost, half done or mended.
#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
pub struct Finding {
    /// What has happened.
    pub sort: Sort,
    /// Where.
    pub contexts: Vec<Path>,
    /// A sentence for people, which names those contexts.
    pub message: String,
}

/// See [`Finding`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum Sort {
    /// No disk has this subtree or this context.
    Lost,
    /// A subtree is taken from the copy that a move had made.
    FromCopy,
    /// A shard that seemed intact is read from old disks: it lacks a commit that another has heard of, or owns what has moved away.
    OldCopy,
    /// An event has taken effect on one shard, and another has lost its part.
    HalfDone,
    /// An event's part is dropped, though nothing shows whether the event committed.
    InDoubt,
    /// A context is listed again by an owner that had forgotten it.
    Relisted,
    /// A lost context is there again, empty, as the owner of others.
    Recreated,
    /// A context's state is not part of the world, since it was deleted or has gone to another owner.
    LeftOut,
    /// Two contexts may be one, before and after a change of owner.
    Twins,
    /// A restore had not ended here.
    HalfRestored,
}

impl Finding {
    pub(super) fn of_missing_commits(shard: ShardId, contexts: Vec<Path>) -> Self {
        let names = Vec::from_iter(contexts.iter().map(Path::as_str)).join(", ");
        let message = format!(
            "The shard {:016x} lacks commits that another has heard of, so it comes from old copies of disks. It has {}.",
            shard.0,
            if names.is_empty() { "no context" } else { &names }
        );
        Self { sort: Sort::OldCopy, contexts, message }
    }

    pub(super) fn at(sort: Sort, context: &Path, message: String) -> Self {
        Self { sort, contexts: vec![context.clone()], message }
    }
}
