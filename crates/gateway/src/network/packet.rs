//! What lanes send each other. A packet is a header and then any number of envelopes, all in postcard.

use bytes::Bytes;
use loom_engine::{BetweenShards, FromGateway, GatewayId, Route, ToGateway};
use loom_units::{Commit, LaneKey, LogIndex, NodeId, ShardId, Term};
use serde::{Deserialize, Serialize};
use smallvec::SmallVec;

use crate::network::control_message::Message;
use crate::parcel::Parcel;
use crate::timing::{Activity, Served, Stages, Usage};

/// A lane drops packets of any other.
pub(crate) const VERSION: u8 = 1;

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Header {
    pub(crate) version: u8,
    /// Zero from a node that belongs to no cluster yet.
    pub cluster: u64,
    /// The sending lane.
    pub lane: LaneKey,
    /// The sender's wall clock.
    pub unix_ms: u64,
    /// What the sending lane did in the turn that made the packet.
    pub turn: Usage,
}

/// The builds that may have written the values in a message: the id of its sender's, and the digests of kinds of later ones.
pub type Authors = SmallVec<[u64; 1]>;

#[derive(Debug, Serialize, Deserialize)]
pub enum Envelope {
    /// Between two replicas of a shard.
    Raft(ShardId, loom_replica::Message),
    /// For a shard's engine, from the sending lane's gateway.
    FromGateway(ShardId, FromGateway),
    /// From a shard's engine, for the receiving lane's gateway.
    ToGateway(ShardId, ToGateway),
    /// From one shard's engine to another's. It is dropped unless the receiver has heard of its `authors`. It was sent `after`
    /// that commit.
    Between { from: loom_engine::Sender, to: ShardId, message: BetweenShards, authors: Authors, after: Commit },
    /// Asks a replica who leads its shard, and perhaps for the shard's map.
    Lookup { shard: ShardId, with_map: bool },
    /// What a replica knows of its shard. It answers a lookup, or an envelope for an engine that is not here.
    LeaderInfo(Box<LeaderInfo>),
    /// Gossip, and operators' business.
    Control(Box<Message>),
    /// Peers' wall clocks in Unix ms, from a node's first lane to its others.
    Clocks(Vec<(NodeId, u64)>),
    /// Goes with a follower's acknowledgement: it has flushed the entries up to `index`, and that took these stages.
    Flushed { shard: ShardId, index: LogIndex, stages: Stages },
    /// Where the time went for the responses that follow.
    Served(Served),
    /// A packet to pass on to its node, which the sender can't reach.
    Relay(Relay),
    /// A packet that the sender passes on from its node.
    Relayed(Relay),
    /// Between the two ends of a detour.
    Detour(Signal),
    /// From a shard's engine at `leader`, for several gateways. The receiving lane passes it on.
    Multicast { shard: ShardId, leader: NodeId, multicast: Box<loom_engine::Multicast> },
    /// Between gateways, about a context's watchers.
    Census(Box<(loom_protocol::Path, crate::network::census::Census)>),
    /// The cluster's time in Unix ms, which most clocks have confirmed, for the first lane of a node whose clock is ahead.
    Testimony(u64),
    /// Asks for the receiver's wall clock.
    AskClock(ClockQuestion),
    /// The sender's wall clock in Unix ms, as it stood after the question had come.
    TellClock(ClockQuestion, u64),
}

/// When a lane asked for a peer's clock. It means nothing to the peer.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct ClockQuestion {
    /// Stands for the monotonic clock that gave `asked_ns`.
    pub epoch: u64,
    pub asked_ns: u64,
}

/// What a message between nodes is for, as the metrics count it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum MessageKind {
    /// Between the replicas of a shard.
    Raft,
    /// Calls and subscriptions that are passed on to a leader.
    FromGateway,
    /// Their replies and outputs.
    ToGateway,
    /// Events and moves that span shards.
    BetweenShards,
    /// Questions about who leads a shard, and their answers.
    Lookup,
    /// Probes for a way round a dead link, and the packets that a node passes on for others.
    Detour,
    /// The directory.
    Gossip,
    /// Operators' business, and clocks.
    Control,
}

impl MessageKind {
    /// The label of each kind, at its number.
    pub const LABELS: [&str; 8] =
        ["raft", "from_gateway", "to_gateway", "between_shards", "lookup", "detour", "gossip", "control"];
}

/// How many messages of each kind a lane has sent to other nodes.
pub type MessageCounts = [u64; MessageKind::LABELS.len()];

/// A whole packet on a detour.
#[derive(Debug, Serialize, Deserialize)]
pub struct Relay {
    pub node: NodeId,
    /// The lane that it is for.
    pub lane: LaneKey,
    #[serde(with = "serde_bytes")]
    pub packet: Vec<u8>,
}

/// The first five go through another node, and the last two directly.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub enum Signal {
    /// For the leader of this shard, which has been silent.
    Probe(ShardId),
    Echo(ShardId),
    /// The sender now takes this way, and so should the receiver.
    Taken,
    /// The sender has left this detour, and asks whether all that it has sent there has arrived.
    Last,
    Cleared,
    Ping,
    Pong,
}

/// Has `postcard` write at the end of a packet. Its own `to_extend` copies byte by byte.
struct Appender<'a> {
    parcel: &'a mut Parcel,
    /// The log entries that have yet to be written. They are shared, and not copied.
    entries: &'a [(Term, Bytes)],
}

impl postcard::ser_flavors::Flavor for Appender<'_> {
    type Output = ();

    #[inline]
    fn try_push(&mut self, byte: u8) -> postcard::Result<()> {
        self.parcel.end().push(byte);
        Ok(())
    }

    #[inline]
    fn try_extend(&mut self, bytes: &[u8]) -> postcard::Result<()> {
        match (bytes, self.entries) {
            // Most numbers and all tags are such, and need no call to copy them.
            (&[byte], []) => self.parcel.end().push(byte),
            (_, [(_, data), later @ ..]) if std::ptr::eq(bytes, &data[..]) => {
                self.parcel.append(data.clone());
                self.entries = later;
            }
            _ => self.parcel.end().extend_from_slice(bytes),
        }
        Ok(())
    }

    fn finalize(self) -> postcard::Result<()> {
        Ok(())
    }
}

impl Envelope {
    pub(crate) fn append_to(&self, parcel: &mut Parcel) {
        let append = if let Self::Raft(_, message) = self { message.append() } else { None };
        let entries = append.map_or(&[][..], |append| &append.entries);
        postcard::serialize_with_flavor(self, Appender { parcel, entries }).expect("an envelope always encodes");
    }

    pub fn takes_detours(&self) -> bool {
        match self {
            Self::FromGateway(..) | Self::ToGateway(..) | Self::Served(_) | Self::Between { .. } => true,
            Self::Lookup { .. } | Self::LeaderInfo(_) | Self::Multicast { .. } | Self::Census(_) => true,
            Self::Raft(..) | Self::Flushed { .. } | Self::Control(_) | Self::Clocks(_) => false,
            Self::Relay(_) | Self::Relayed(_) | Self::Detour(_) | Self::Testimony(_) => false,
            Self::AskClock(_) | Self::TellClock(..) => false,
        }
    }

    #[inline]
    pub(crate) fn kind(&self) -> MessageKind {
        match self {
            Self::Raft(..) | Self::Flushed { .. } => MessageKind::Raft,
            Self::FromGateway(..) | Self::Census(_) => MessageKind::FromGateway,
            Self::ToGateway(..) | Self::Served(_) | Self::Multicast { .. } => MessageKind::ToGateway,
            Self::Between { .. } => MessageKind::BetweenShards,
            Self::Lookup { .. } | Self::LeaderInfo(_) => MessageKind::Lookup,
            Self::Relay(_) | Self::Relayed(_) | Self::Detour(_) => MessageKind::Detour,
            Self::Control(message) if matches!(**message, Message::Membership(_)) => MessageKind::Gossip,
            Self::Control(_) | Self::Clocks(_) | Self::Testimony(_) => MessageKind::Control,
            Self::AskClock(_) | Self::TellClock(..) => MessageKind::Control,
        }
    }

    /// What a lane that takes it is doing.
    #[inline]
    pub fn activity(&self) -> Activity {
        match self {
            Self::FromGateway(..) | Self::Between { .. } => Activity::Events,
            Self::ToGateway(..) | Self::Served(_) => Activity::Clients,
            Self::Multicast { .. } | Self::Census(_) => Activity::Clients,
            Self::Relay(_) | Self::Relayed(_) | Self::Detour(_) => Activity::Peers,
            Self::Raft(..) | Self::Flushed { .. } => Activity::Replication,
            Self::Lookup { .. } | Self::LeaderInfo(_) | Self::Control(_) | Self::Clocks(_) => Activity::Control,
            Self::Testimony(_) | Self::AskClock(_) | Self::TellClock(..) => Activity::Control,
        }
    }
}

#[derive(Debug, Serialize, Deserialize)]
pub struct LeaderInfo {
    pub shard: ShardId,
    /// The term of its engine, or else the one in which it has been elected, if any.
    pub term: Term,
    /// Whether the sender runs the shard's engine.
    pub serving: bool,
    pub members: Vec<NodeId>,
    pub map: Option<Vec<Route>>,
}

/// A lane of some node.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Peer(pub NodeId, pub LaneKey);

impl From<Peer> for GatewayId {
    fn from(Peer(node, lane): Peer) -> Self {
        Self(node, lane)
    }
}

/// A packet's header and its envelopes, as far as they can be read.
pub fn open(packet: &[u8]) -> Option<(Header, impl Iterator<Item = Envelope>)> {
    let (header, mut rest) = postcard::take_from_bytes::<Header>(packet).ok()?;
    let envelopes = std::iter::from_fn(move || {
        let (envelope, after) = postcard::take_from_bytes(rest).ok()?;
        rest = after;
        Some(envelope)
    });
    (header.version == VERSION).then_some((header, envelopes))
}

/// A packet's messages, for traces and for tests that keep chosen ones back.
pub fn read_packet(packet: &[u8]) -> impl Iterator<Item = PeerMessage> {
    open(packet).into_iter().flat_map(|(_, envelopes)| envelopes).map(PeerMessage)
}

/// One message of a packet, as an onlooker sees it.
pub struct PeerMessage(Envelope);

impl PeerMessage {
    /// What it is for.
    pub fn kind(&self) -> MessageKind {
        self.0.kind()
    }

    /// The message and its shard, if it passes between two replicas.
    pub fn raft(&self) -> Option<(ShardId, &loom_replica::Message)> {
        if let Envelope::Raft(shard, message) = &self.0 { Some((*shard, message)) } else { None }
    }

    /// The message, if a gateway sends it to an engine.
    pub fn sent_by_gateway(&self) -> Option<&FromGateway> {
        if let Envelope::FromGateway(_, message) = &self.0 { Some(message) } else { None }
    }

    /// The message, if an engine sends it to a gateway.
    pub fn sent_to_gateway(&self) -> Option<&ToGateway> {
        if let Envelope::ToGateway(_, message) = &self.0 { Some(message) } else { None }
    }

    /// The feed, if it is for several gateways.
    pub fn multicast(&self) -> Option<&loom_engine::Multicast> {
        if let Envelope::Multicast { multicast, .. } = &self.0 { Some(multicast) } else { None }
    }

    /// The message, if one engine sends it to another.
    pub fn between_shards(&self) -> Option<&BetweenShards> {
        if let Envelope::Between { message, .. } = &self.0 { Some(message) } else { None }
    }

    /// The records that it spreads, if it is gossip.
    pub fn gossip(&self) -> Option<&[loom_cluster::Record]> {
        let Envelope::Control(control) = &self.0 else { return None };
        if let Message::Membership(message) = &**control { message.gossip() } else { None }
    }
}

impl std::fmt::Debug for PeerMessage {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        self.0.fmt(f)
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use loom_engine::{
        Allowance, Allowances, AttemptId, Predecessor, Purpose, Request, RequestId, Response, SendingNumber,
    };
    use loom_protocol::timing::{Cause, Span, Stage};
    use loom_protocol::{Call, Caller, Encoding, Path, Payload, Role};

    use super::*;

    fn header() -> Header {
        Header { version: VERSION, cluster: 2, lane: LaneKey(3), unix_ms: 4, turn: Usage::default() }
    }

    fn request() -> FromGateway {
        let args = Payload::empty_object(Encoding::Binary);
        FromGateway::Request(std::rc::Rc::new(Request {
            id: RequestId(6),
            purpose: Purpose::Event,
            caller: Caller::new("s", Role::Server),
            call: Call { client: "c".into(), seq: 9, at: 10, ack: 7, to: Path::root(), event: "e".into(), args },
            home: None,
            after: Some(Predecessor { seq: 8, home: None, is_query: true }),
            arrived_ms: 11,
            number: Some(SendingNumber { term: Term(12), serial: 13 }),
        }))
    }

    /// `postcard` has no names, so a reordered field or variant would misread older nodes without any error.
    #[test]
    fn the_format_is_pinned() {
        assert_eq!(postcard::to_stdvec(&header()).unwrap(), [1, 2, 3, 4, 0, 0, 0, 0, 0, 0, 0, 0, 0]);

        let (shard, to) = (ShardId(5), ShardId(6));
        let from = loom_engine::Sender { shard, clock: 20, revision: 21 };
        let between =
            |message| Envelope::Between { from, to, message, authors: Authors::new(), after: Commit::default() };
        let attempt = AttemptId { shard, term: Term(7), number: 8 };
        let leader_info = LeaderInfo { shard, term: Term(6), serving: true, members: vec![NodeId(7)], map: None };
        let allowances =
            Box::new(Allowances { shard: Allowance(-1), units: vec![(Path::root(), Allowance(6))], is_guest: true });
        let response = |response| Envelope::ToGateway(shard, ToGateway::Response(RequestId(6), response));
        let mut stages = Stages::default();
        stages.push(Span::new(Stage::Replicating, Cause::Flush, NodeId(7), 8));
        let cases: [(Envelope, &[u8]); _] = [
            (
                Envelope::FromGateway(shard, request()),
                b"\x01\x05\0\x06\0\x01s\x01\0\x01c\x09\x0a\x07\x01/\x01e\x01\x01\x80\0\x01\x08\0\x01\x0b\x01\x0c\x0d",
            ),
            (response(Response::OutOfOrder), &[2, 5, 0, 6, 2]),
            (response(Response::Declined(Duration::from_secs(7))), &[2, 5, 0, 6, 4, 7, 0]),
            (response(Response::Misnumbered(7)), &[2, 5, 0, 6, 5, 7]),
            (Envelope::ToGateway(shard, ToGateway::Allowances(allowances)), &[2, 5, 3, 255, 1, 1, b'/', 6, 1]),
            (between(BetweenShards::QueryStatus { attempt, wound: true }), &[3, 5, 20, 21, 6, 8, 5, 7, 8, 1, 0, 0, 0]),
            (between(BetweenShards::Stored(attempt, 9)), &[3, 5, 20, 21, 6, 16, 5, 7, 8, 9, 0, 0, 0]),
            (Envelope::Lookup { shard, with_map: true }, &[4, 5, 1]),
            (Envelope::LeaderInfo(Box::new(leader_info)), &[5, 5, 6, 1, 1, 7, 0]),
            (Envelope::Control(Box::new(Message::EndProbation(shard))), &[6, 4, 5]),
            (Envelope::Clocks(vec![(NodeId(5), 6)]), &[7, 1, 5, 6]),
            (Envelope::Testimony(6), &[15, 6]),
            (Envelope::Flushed { shard, index: LogIndex(6), stages }, &[8, 5, 6, 1, 9, 22, 7, 8, 0]),
            (Envelope::Served(Served::default()), &[9, 0]),
            (Envelope::Relay(Relay { node: NodeId(5), lane: LaneKey(6), packet: vec![7] }), &[10, 5, 6, 1, 7]),
            (Envelope::Detour(Signal::Echo(shard)), &[12, 1, 5]),
        ];
        for (envelope, bytes) in cases {
            assert_eq!(postcard::to_stdvec(&envelope).unwrap(), bytes, "{envelope:?}");
        }
    }

    #[test]
    fn only_this_version_is_taken() {
        let is_taken = |version| open(&postcard::to_stdvec(&Header { version, ..header() }).unwrap()).is_some();
        assert_eq!([VERSION - 1, VERSION, VERSION + 1].map(is_taken), [false, true, false]);
    }
}
