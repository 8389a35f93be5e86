//! What shards say to each other in order to bind follow-ups to their receivers.

use loom_protocol::Path;
use loom_units::Term;
use serde::{Deserialize, Serialize};

use super::{AttemptId, IntentId};
pub use crate::addressee::Tenant;
use crate::addressee::{Era, Place};
use crate::routes::Route;

/// See [`BetweenShards::Binding`](super::BetweenShards::Binding).
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Binding {
    /// Asks who has some addresses.
    Inquiry(Inquiry),
    /// Answers that, for each sending's number, and passes on an era. It is sent after commit, which proves that its engine still led the shard.
    Findings(Tag, Vec<(usize, Finding)>, Era),
    /// Asks the root shard for the present era. With a tag, that is to be one that begins now.
    AskEra(Option<Tag>),
    /// Answers that. The era has been committed.
    Era(Option<Tag>, Era),
}

/// Tells an engine's question from all others of its shard.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Tag {
    pub term: Term,
    /// A reading of the shard's clock.
    pub clock: u64,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Inquiry {
    pub tag: Tag,
    /// The sending event's own intents at the receiving shard, which it has just decided to apply. Or those of an event that
    /// the asker has decided earlier, at whose [end](Place::last) the sendings are then placed.
    pub own: Option<(AttemptId, Vec<IntentId>)>,
    /// The number of each sending, its address, and its place in its event.
    pub sendings: Vec<(usize, Path, Place)>,
}

/// What a shard has found out about one address.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Finding {
    Is(Tenant),
    /// That holds unless this attempt, which brings another context, comes before the sending.
    Unless(AttemptId, Tenant),
    /// It is to be asked again.
    Later,
    NotOwner(Option<Route>),
}
