//! What lanes send each other. A packet is a header and then any number of letters, all in postcard.

use loom_engine::{Address, Route};
use loom_units::{LaneKey, NodeId, ShardId};
use serde::{Deserialize, Serialize};

/// A lane takes packets of its own version and the one before, which is what lets a cluster be upgraded node by node.
pub(crate) const VERSION: u8 = 1;

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct Header {
    pub(crate) version: u8,
    /// Zero from a node that belongs to no cluster yet.
    pub(crate) cluster: u64,
    /// The sending lane.
    pub(crate) lane: LaneKey,
    /// The sender's wall clock.
    pub(crate) unix_ms: u64,
}

#[derive(Debug, Serialize, Deserialize)]
pub(crate) enum Letter {
    /// Between two copies of a shard.
    Raft(ShardId, loom_replica::Message),
    /// For a shard's engine, from the sending lane's gateway.
    FromGateway(ShardId, loom_engine::Message),
    /// From a shard's engine, for the receiving lane's gateway.
    ToGateway(ShardId, loom_engine::Message),
    /// From one shard's engine to another's.
    Between { from: ShardId, to: ShardId, message: loom_engine::Message },
    /// Asks a copy who leads its shard, and perhaps for the shard's map.
    Lookup { shard: ShardId, with_map: bool },
    /// What a copy knows of its shard. It answers a lookup, or a letter for an engine that is not here.
    Whereabouts(Box<Whereabouts>),
    /// Gossip, and operators' business.
    Control(Box<crate::control::Message>),
}

#[derive(Debug, Serialize, Deserialize)]
pub(crate) struct Whereabouts {
    pub(crate) shard: ShardId,
    /// The term of its engine, if it runs one.
    pub(crate) term: u64,
    /// Whether the sender runs the shard's engine.
    pub(crate) serving: bool,
    pub(crate) members: Vec<NodeId>,
    pub(crate) map: Option<Vec<Route>>,
}

/// A lane of some node.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub(crate) struct Peer(pub(crate) NodeId, pub(crate) LaneKey);

impl From<Peer> for Address {
    fn from(Peer(node, lane): Peer) -> Self {
        Self::Gateway(node, lane)
    }
}

/// A packet's header and its letters, as far as they can be read.
pub(crate) fn open(packet: &[u8]) -> Option<(Header, impl Iterator<Item = Letter>)> {
    let (header, mut rest) = postcard::take_from_bytes::<Header>(packet).ok()?;
    let letters = std::iter::from_fn(move || {
        let (letter, after) = postcard::take_from_bytes(rest).ok()?;
        rest = after;
        Some(letter)
    });
    (VERSION.checked_sub(header.version)? <= 1).then_some((header, letters))
}

/// A packet's letters as text, for traces and for tests that hold chosen ones back.
pub fn describe_packet(packet: &[u8]) -> Vec<String> {
    open(packet).into_iter().flat_map(|(_, letters)| letters).map(|letter| format!("{letter:?}")).collect()
}
