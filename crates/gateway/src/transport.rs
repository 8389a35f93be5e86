//! The part of a lane's driver that carries packets and talks to clients.

use std::time::Duration;

use loom_protocol::NodeMessage;
use loom_protocol::delivery::Delivery;
use loom_units::{LaneKey, NodeId};

use crate::parcel::Parcel;

/// Carries what a lane sends to other lanes and to its clients. No method may block.
pub trait Transport {
    /// Sends a packet to a lane of a node, perhaps this node, dialling if need be. Packets may be lost, as when a
    /// link's bounded buffer is full, and a lane is correct if they are also delayed, repeated or reordered.
    fn send_packet(&mut self, to: NodeId, lane: LaneKey, class: PacketClass, packet: Vec<u8>);
    /// The same, for a driver that can write a packet from its pieces.
    fn send_parcel(&mut self, to: NodeId, lane: LaneKey, class: PacketClass, parcel: Parcel) {
        self.send_packet(to, lane, class, parcel.into_vec());
    }
    /// Sends a message to a client.
    fn send_client(&mut self, connection: ConnectionId, message: &NodeMessage);
    /// Sends several. A driver can do its accounting once for all of them.
    fn send_run<'a>(&mut self, connection: ConnectionId, messages: impl Iterator<Item = &'a NodeMessage>) {
        messages.for_each(|message| self.send_client(connection, message));
    }
    /// Tells of calls whose replies are about to be sent, for a driver that counts latencies and memory.
    fn note_answered(&mut self, _connection: ConnectionId, _answered: Answered) {}
    /// Tells that a connection is being given this many outputs from before it subscribed, for a driver that limits clients' rates.
    fn note_replay(&mut self, _connection: ConnectionId, _outputs: u64) {}
    /// Tells the same driver that a connection has caused as much work as these bytes would, such as a mirror's first update.
    fn charge(&mut self, _connection: ConnectionId, _bytes: usize) {}
    /// Sends a client the messages of a delivery. A driver that encodes them can share that work among clients.
    fn deliver(&mut self, connection: ConnectionId, delivery: &Delivery) {
        delivery.to_messages().iter().for_each(|message| self.send_client(connection, message));
    }
    /// Has a connection read again, for a driver that asks `Lane::may_read_on`.
    fn resume_client(&mut self, _connection: ConnectionId) {}
    /// Advises that another lane of this node take a connection over, to spread a crowd.
    fn hand_over(&mut self, _connection: ConnectionId, _lane: u8) {}
    /// Closes a client's connection, which should then try another node. `Lane::handle_close` follows.
    fn close_client(&mut self, connection: ConnectionId);
}

/// Some calls of one connection that came together and are answered together.
#[derive(Clone, Copy, Debug)]
pub struct Answered {
    /// How many replies they get, with those to their duplicates.
    pub replies: u64,
    /// How long ago they came.
    pub waited: Duration,
    /// The size of the arguments of the connection's calls that are still open.
    pub open_bytes: usize,
}

/// Which packets go first, and which are dropped first, on a busy link.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum PacketClass {
    /// Raft. It is vital too, and passes only between the few nodes that share shards.
    Replication,
    /// Who leads, and operators' business.
    Vital,
    /// Calls, replies and everything else.
    Ordinary,
    /// Membership. It is vital too, and passes only between a few neighbours.
    Gossip,
}

/// A client's connection to one lane.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct ConnectionId(pub u64);
