//! Connections between nodes.
//!
//! The front dials, accepts and shakes hands (`dialling`, `handshake`), since those steps wait on DNS and TLS. It then
//! gives the connection to the one lane that looks after that peer (`links`, `link`), and all packets between the two
//! nodes pass through that lane, in checksummed frames (`frame`).

mod dialling;
mod faults;
pub(crate) mod frame;
pub(crate) mod handshake;
mod link;
mod links;
mod retransmission;

pub(crate) use dialling::{DialFailure, Established, greet, serve, spread_verdict};
pub(crate) use faults::Faults;
pub(crate) use links::Links;

use std::time::Duration;

use loom_lane::PacketClass;
use loom_units::{LaneKey, Moment, NodeId};

/// A packet inside this node, on its way to or from `peer`.
pub(crate) struct Packet {
    pub(crate) peer: NodeId,
    pub(crate) lane: LaneKey,
    pub(crate) class: PacketClass,
    pub(crate) bytes: Vec<u8>,
    /// When its sender's turn ended or, if it came over a link, the earliest that it can have come.
    pub(crate) since: Moment,
    /// How long it waited at another node to be written to the link.
    pub(crate) unsent: Duration,
}

impl Packet {
    pub(crate) fn new(peer: NodeId, lane: LaneKey, class: PacketClass, bytes: Vec<u8>, since: Moment) -> Self {
        Self { peer, lane, class, bytes, since, unsent: Duration::ZERO }
    }

    /// What it counts for in a bounded queue.
    pub(crate) fn weight(&self) -> usize {
        size_of::<Self>() + self.bytes.len()
    }
}
