//! How other threads reach a lane. Pushing an input costs a system call only if the lane is asleep.

use std::any::Any;
use std::num::NonZeroUsize;
use std::time::Duration;

use loom_engine::{Quarantine, TryEnding, TryId};
use loom_keys::Grant;
use loom_lane::{ConnectionId, Flush, LinkNews, OperatorRequest, PacketClass, Parcel, ResponseWriter};
use loom_protocol::{Call, Caller, Encoding, Reply};
use loom_replica::Completion;
use loom_units::{GenerationId, LaneKey, Moment, NodeId, ShardId};
use mio::Waker;
use parking_lot::Mutex;
use tokio::sync::oneshot;

use crate::limits::{Errand, Permit};
use crate::transport::socket::Socket;

pub(crate) enum Input {
    /// A packet for this lane.
    Inbound(Packet),
    /// A packet for a common link that this lane looks after.
    Outbound(Packet),
    Linked(Box<Established>),
    DialFailed(Channel, DialFailure),
    /// This process of another node's is no longer admitted.
    Unlink(NodeId, GenerationId),
    /// The node's settings now name its cluster.
    ClusterIdFound,
    /// The operator has named this cluster among the keys.
    ClusterIdGiven(loom_lane::ClusterId),
    News(LinkNews),
    FaultsChanged,
    /// The flush of the log that the next completions come from.
    Flush(Flush),
    Disk(Completion),
    /// With an errand if it has shown no token.
    WebSocket(Box<NewWebSocket>, Option<Errand>),
    /// This WebSocket had shown no token, and must make way for newer connections.
    MakeWay(ConnectionId, Errand),
    /// A connection from another lane. Only the lanes' clients know its type.
    HandedOver(Box<dyn Any + Send>),
    HttpCall(Box<(Caller, Call)>, oneshot::Sender<Reply>),
    Operator(Box<OperatorRequest>, oneshot::Sender<ResponseWriter>),
    Quarantine(u64, Quarantine),
    Ban(u64),
    TryEnded(ShardId, Box<(TryId, TryEnding)>),
    Shutdown,
}

/// A packet inside this node, on its way to or from `peer`.
pub(crate) struct Packet {
    pub(crate) peer: NodeId,
    pub(crate) lane: LaneKey,
    pub(crate) class: PacketClass,
    pub(crate) bytes: Parcel,
    /// When its sender's turn ended or, if it came over a link, the earliest that it can have come.
    pub(crate) since: Moment,
    /// How long it waited at another node to be written to the link.
    pub(crate) unsent: Duration,
}

impl Packet {
    pub(crate) fn new(
        peer: NodeId,
        lane: LaneKey,
        class: PacketClass,
        bytes: impl Into<Parcel>,
        since: Moment,
    ) -> Self {
        Self { peer, lane, class, bytes: bytes.into(), since, unsent: Duration::ZERO }
    }

    /// What it counts for in a bounded queue.
    pub(crate) fn weight(&self) -> usize {
        size_of::<Self>() + self.bytes.len()
    }
}

/// What a link is for. Two nodes have one common link, and one for each lane that replicates from one to the other.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub(crate) struct Channel {
    pub(crate) peer: NodeId,
    /// The lane's number at the node that sends. None for the common link.
    pub(crate) lane: Option<u8>,
}

/// A connection to another node, ready for packets.
pub(crate) struct Established {
    pub(crate) channel: Channel,
    pub(crate) generation: GenerationId,
    /// How many lanes the other node has.
    pub(crate) lanes: NonZeroUsize,
    /// Whether this node dialled it.
    pub(crate) dialled: bool,
    pub(crate) socket: Socket,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum DialFailure {
    /// The machine answered that nothing listens there.
    Refused,
    /// Anything else, which proves nothing about the node.
    Unknown,
}

/// A connection that the acceptor has upgraded to a WebSocket.
pub(crate) struct NewWebSocket {
    pub(crate) socket: Socket,
    /// What the client sent after its request.
    pub(crate) early_bytes: Vec<u8>,
    pub(crate) encoding: Encoding,
    pub(crate) grant: Option<Grant>,
    /// The grant's permit, or else the address's.
    pub(crate) callers_permit: Permit,
    pub(crate) permit: Permit,
    /// Whether the client has asked for this lane.
    pub(crate) is_pinned: bool,
}

pub(crate) struct Inbox {
    state: Mutex<State>,
    waker: Waker,
    /// How much may wait as packets; further ones are dropped. All other input is bounded by its senders: each item
    /// stands for an open connection, a dial, a disk job or a try of a task.
    max_packet_bytes: usize,
}

#[derive(Default)]
struct State {
    inputs: Vec<Input>,
    packet_bytes: usize,
    is_asleep: bool,
}

impl Inbox {
    pub(crate) fn new(waker: Waker, max_packet_bytes: usize) -> Self {
        Self { state: Mutex::default(), waker, max_packet_bytes }
    }

    pub(crate) fn push(&self, input: Input) {
        self.push_all([input]);
    }

    /// Returns how many packets were dropped.
    pub(crate) fn push_all(&self, inputs: impl IntoIterator<Item = Input>) -> u64 {
        let mut dropped = 0;
        let mut state = self.state.lock();
        for input in inputs {
            if let Input::Inbound(packet) | Input::Outbound(packet) = &input {
                if state.packet_bytes >= self.max_packet_bytes {
                    dropped += 1;
                    continue;
                }
                state.packet_bytes += packet.weight();
            }
            state.inputs.push(input);
        }
        let was_asleep = std::mem::take(&mut state.is_asleep);
        drop(state);
        if was_asleep {
            self.waker.wake().expect("a lane can be woken");
        }
        dropped
    }

    /// Asks to be woken by the next input. False if there is one already.
    pub(crate) fn fall_asleep(&self) -> bool {
        let mut state = self.state.lock();
        state.is_asleep = state.inputs.is_empty();
        state.is_asleep
    }

    /// Trades an empty vector for the waiting inputs.
    pub(crate) fn collect(&self, into: &mut Vec<Input>) {
        assert!(into.is_empty(), "inputs would be handled out of order");
        let mut state = self.state.lock();
        state.is_asleep = false;
        state.packet_bytes = 0;
        std::mem::swap(&mut state.inputs, into);
    }
}
