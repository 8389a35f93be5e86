//! Events across shards.
//!
//! The shard of an event's home *coordinates* it. Each call to another shard is a *branch*, and leaves an *intent*
//! there: its locks and its effects, committed before the branch answers. The coordinator's *decision*, in the same
//! batch as its own effects, commits the event, and is kept until every participant has committed its resolution.
//! An attempt without a decision, that its coordinator no longer runs, is aborted.

mod caller;
mod coordinator;
mod cut;
mod pace;
mod participant;

pub(crate) use coordinator::Decisions;
pub(crate) use cut::{Cut, Holds};
pub(crate) use pace::Pace;
pub(crate) use participant::Intents;
