//! Gathers a turn's letters into one packet for each destination. Messages are the scarce thing, not bytes.

use std::collections::VecDeque;

use loom_units::{LaneKey, NodeId};

use crate::packet::{Header, Letter, Peer, VERSION};
use crate::{Driver, PacketClass, Usage};

/// A packet is closed at about this size, so that a link can put vital ones in between.
const PACKET_BYTES: usize = 256 << 10;
/// Room for any header, which is written last.
const HEADER_ROOM: usize = 128;

pub(crate) struct Post {
    pub(crate) me: Peer,
    lanes: usize,
    /// Letters from this lane to itself, which are never encoded.
    pub(crate) local: VecDeque<Letter>,
    /// A lane has few correspondents in one turn, and writes to the same one many times in a row.
    open: Vec<(Peer, PacketClass, Vec<u8>)>,
}

impl Post {
    pub(crate) fn new(node: NodeId, lane: usize, lanes: usize) -> Self {
        Self { me: Peer(node, LaneKey(lane as u8)), lanes, local: VecDeque::new(), open: Vec::new() }
    }

    pub(crate) fn is_me(&self, Peer(node, lane): Peer) -> bool {
        node == self.me.0 && lane.index(self.lanes) == usize::from(self.me.1.0)
    }

    #[inline]
    pub(crate) fn send(&mut self, to: Peer, letter: Letter) {
        if self.is_me(to) { self.local.push_back(letter) } else { self.send_away(to, &letter) }
    }

    /// Sends to another lane.
    pub(crate) fn send_away(&mut self, to: Peer, letter: &Letter) {
        let class = match letter {
            Letter::FromGateway(..) | Letter::ToGateway(..) | Letter::Between { .. } | Letter::Served(_) => {
                PacketClass::Ordinary
            }
            Letter::Control(message) if message.may_be_large() => PacketClass::Ordinary,
            _ => PacketClass::Vital,
        };
        let found = self.open.iter().rposition(|packet| packet.0 == to && packet.1 == class);
        let at = found.filter(|&at| self.open[at].2.len() < PACKET_BYTES).unwrap_or_else(|| {
            self.open.push((to, class, Vec::with_capacity(1024)));
            self.open.last_mut().into_iter().for_each(|packet| packet.2.resize(HEADER_ROOM, 0));
            self.open.len() - 1
        });
        let bytes = &mut self.open[at].2;
        *bytes = postcard::to_extend(letter, std::mem::take(bytes)).expect("a letter always encodes");
    }

    pub(crate) fn flush(&mut self, cluster: u64, unix_ms: u64, turn: Usage, driver: &mut impl Driver) {
        let mut room = [0; HEADER_ROOM];
        let header = Header { version: VERSION, cluster, lane: self.me.1, unix_ms, turn };
        let header = postcard::to_slice(&header, &mut room).expect("a header fits its room");
        for (Peer(node, lane), class, mut bytes) in self.open.drain(..) {
            bytes.splice(..HEADER_ROOM, header.iter().copied());
            driver.send_packet(node, lane, class, bytes);
        }
    }
}
