//! Gathers a turn's envelopes into one packet for each destination. Messages are the scarce thing, not bytes.

use std::collections::{BTreeMap, VecDeque};

use bytes::Bytes;
use loom_units::{LaneKey, NodeId};

use crate::network::own_requests::OwnRequests;
use crate::network::packet::{Envelope, Header, MessageCounts, MessageKind, Peer, Relay, Signal, VERSION};
use crate::parcel::Parcel;
use crate::timing::Usage;
use crate::{PacketClass, Transport};

/// A packet is closed at about this size, so that a link can put vital ones in between.
const PACKET_BYTES: usize = 256 << 10;

/// What a lane has to send, to other lanes and to itself.
pub struct Outbox {
    me: Peer,
    lanes: usize,
    /// Envelopes from this lane to itself, which are never encoded.
    local: VecDeque<Envelope>,
    pub own_requests: OwnRequests,
    /// A lane has few correspondents in one turn, and writes to the same one many times in a row.
    packets: Vec<Packet>,
    /// For each node that can't be reached directly, the one to go through.
    detours: BTreeMap<NodeId, NodeId>,
    sent: MessageCounts,
}

struct Packet {
    to: Peer,
    via: Option<NodeId>,
    class: PacketClass,
    /// The envelopes. The header is written last.
    bytes: Parcel,
}

impl Outbox {
    pub fn new(node: NodeId, lane: usize, lanes: usize) -> Self {
        assert!(lane < lanes, "a node of {lanes} lanes has no lane {lane}");
        let key = LaneKey(lane.try_into().expect("a lane is selected by one byte"));
        let (local, own_requests, packets, detours, sent) = Default::default();
        Self { me: Peer(node, key), lanes, local, own_requests, packets, detours, sent }
    }

    /// This lane.
    #[inline]
    pub fn me(&self) -> Peer {
        self.me
    }

    /// What has been sent to other nodes.
    pub fn sent(&self) -> MessageCounts {
        self.sent
    }

    #[inline]
    pub fn is_me(&self, Peer(node, lane): Peer) -> bool {
        node == self.me.0 && lane.index(self.lanes) == usize::from(self.me.1.0)
    }

    /// The lane of this node that `key` selects, unless it is this one.
    #[inline]
    pub(crate) fn other_lane(&self, key: LaneKey) -> Option<u8> {
        Some(key.index(self.lanes) as u8).filter(|&lane| lane != self.me.1.0)
    }

    #[inline]
    pub fn send(&mut self, to: Peer, envelope: Envelope) {
        if self.is_me(to) { self.local.push_back(envelope) } else { self.send_away(to, &envelope) }
    }

    /// Sends to another lane.
    pub fn send_away(&mut self, to: Peer, envelope: &Envelope) {
        let via = self.detours.get(&to.0).copied().filter(|_| envelope.takes_detours());
        self.append(to, via, envelope);
    }

    /// Sends a signal through another node.
    pub fn send_via(&mut self, via: NodeId, to: Peer, signal: Signal) {
        self.append(to, Some(via), &Envelope::Detour(signal));
    }

    pub fn set_detour(&mut self, to: NodeId, via: Option<NodeId>) {
        self.detours.remove(&to);
        self.detours.extend(via.map(|via| (to, via)));
    }

    #[inline]
    pub fn has_detour(&self, to: NodeId) -> bool {
        self.detours.contains_key(&to)
    }

    fn append(&mut self, to: Peer, via: Option<NodeId>, envelope: &Envelope) {
        self.sent[envelope.kind() as usize] += u64::from(to.0 != self.me.0);
        let class = match envelope {
            Envelope::FromGateway(..) | Envelope::ToGateway(..) | Envelope::Between { .. } | Envelope::Served(_) => {
                PacketClass::Ordinary
            }
            // All that goes through another node is of one class, so that it stays in order.
            _ if via.is_some() => PacketClass::Ordinary,
            Envelope::Relayed(_) | Envelope::Multicast { .. } | Envelope::Census(_) => PacketClass::Ordinary,
            Envelope::Control(message) if message.may_be_large() => PacketClass::Ordinary,
            Envelope::Raft(..) | Envelope::Flushed { .. } => PacketClass::Replication,
            _ if envelope.kind() == MessageKind::Gossip => PacketClass::Gossip,
            _ => PacketClass::Vital,
        };
        envelope.append_to(self.packet_with_space(to, via, class));
    }

    fn packet_with_space(&mut self, to: Peer, via: Option<NodeId>, class: PacketClass) -> &mut Parcel {
        let latest =
            self.packets.iter().rposition(|packet| packet.to == to && packet.via == via && packet.class == class);
        let at = latest.filter(|&at| self.packets[at].bytes.len() < PACKET_BYTES).unwrap_or_else(|| {
            self.packets.push(Packet { to, via, class, bytes: Vec::with_capacity(1024).into() });
            self.packets.len() - 1
        });
        &mut self.packets[at].bytes
    }

    /// Whether the lane has sent itself something that it has not taken yet.
    #[inline]
    pub fn has_local(&self) -> bool {
        !self.local.is_empty() || !self.own_requests.is_empty()
    }

    /// Whether it has anything for other lanes.
    #[inline]
    pub fn has_packets(&self) -> bool {
        !self.packets.is_empty()
    }

    /// Trades an empty queue for the envelopes that the lane has sent itself.
    #[inline]
    pub fn take_local(&mut self, into: &mut VecDeque<Envelope>) {
        assert!(into.is_empty(), "envelopes would be delivered out of order");
        std::mem::swap(&mut self.local, into);
    }

    /// Hands the packets for other lanes to the driver.
    pub fn flush(&mut self, cluster: u64, unix_ms: u64, turn: Usage, driver: &mut impl Transport) {
        let header = Header { version: VERSION, cluster, lane: self.me.1, unix_ms, turn };
        let header =
            Bytes::from(postcard::to_extend(&header, Vec::with_capacity(64)).expect("a vector takes any value"));
        for Packet { to: Peer(node, lane), via, class, mut bytes } in self.packets.drain(..) {
            bytes.prepend(header.clone());
            if via.is_some() {
                let relay = Envelope::Relay(Relay { node, lane, packet: bytes.into_vec() });
                bytes = header.to_vec().into();
                relay.append_to(&mut bytes);
            }
            driver.send_parcel(via.unwrap_or(node), lane, class, bytes);
        }
    }
}
