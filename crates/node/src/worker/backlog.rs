//! Bounds the time that a turn spends on packets, however many have come.
//!
//! A lane that took them all at once would fall silent for ever longer, and its peers would send it copies. So once a turn's slice is
//! over, ordinary packets wait here for the next, in their order. The other classes are few, and pass them as they do on a link.

use std::borrow::Cow;
use std::collections::VecDeque;
use std::time::Duration;

use loom_lane::{PacketClass, PacketDelay};
use loom_units::{Moment, NodeId};

/// Far longer than a lane needs that keeps up, and far shorter than a heartbeat.
const SLICE: Duration = Duration::from_millis(10);

/// A packet for this lane, with its waits so far.
pub(super) struct Arrival<'a> {
    pub(super) peer: NodeId,
    pub(super) class: PacketClass,
    pub(super) bytes: Cow<'a, [u8]>,
    pub(super) delay: PacketDelay,
}

pub(super) struct Backlog {
    /// Each with the time since which it has waited here.
    packets: VecDeque<(Arrival<'static>, Moment)>,
    bytes: usize,
    max_bytes: usize,
    slice_ends: Moment,
    dropped: u64,
}

impl Arrival<'_> {
    fn weight(&self) -> usize {
        size_of::<Self>() + self.bytes.len()
    }
}

impl Backlog {
    /// While `max_bytes` wait, further packets are dropped.
    pub(super) fn new(max_bytes: usize) -> Self {
        Self { packets: VecDeque::new(), bytes: 0, max_bytes, slice_ends: Moment(0), dropped: 0 }
    }

    pub(super) fn is_empty(&self) -> bool {
        self.packets.is_empty()
    }

    pub(super) fn begin_slice(&mut self, now: Moment) {
        self.slice_ends = now + SLICE;
    }

    /// The oldest packet, unless the slice is over.
    pub(super) fn next(&mut self, now: Moment) -> Option<Arrival<'static>> {
        let (mut packet, since) = self.packets.pop_front_if(|_| now < self.slice_ends)?;
        self.bytes -= packet.weight();
        packet.delay.unread += now - since;
        Some(packet)
    }

    /// Hands a new packet back, if it is to be handled at once.
    #[inline]
    pub(super) fn admit<'a>(&mut self, now: Moment, packet: Arrival<'a>) -> Option<Arrival<'a>> {
        if packet.class != PacketClass::Ordinary || (self.is_empty() && now < self.slice_ends) {
            return Some(packet);
        }
        if self.bytes < self.max_bytes {
            self.bytes += packet.weight();
            self.packets.push_back((Arrival { bytes: packet.bytes.into_owned().into(), ..packet }, now));
        } else {
            self.dropped += 1;
        }
        None
    }

    /// How many packets have been dropped since this was last called.
    pub(super) fn take_dropped(&mut self) -> u64 {
        std::mem::take(&mut self.dropped)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const COST: Duration = Duration::from_millis(1);

    fn packet(class: PacketClass, number: u64) -> Arrival<'static> {
        Arrival { peer: NodeId(number), class, bytes: vec![0; 1000].into(), delay: PacketDelay::default() }
    }

    /// Returns the packets that a turn handles, each of which takes [`COST`].
    fn turn(backlog: &mut Backlog, now: &mut Moment, new: Vec<Arrival<'static>>) -> Vec<Arrival<'static>> {
        let (mut handled, began) = (Vec::new(), *now);
        backlog.begin_slice(began);
        while let Some(packet) = backlog.next(began + COST * handled.len() as u32) {
            handled.push(packet);
        }
        for packet in new {
            handled.extend(backlog.admit(began + COST * handled.len() as u32, packet));
        }
        *now = began + COST * handled.len() as u32;
        handled
    }

    #[test]
    fn a_flood_is_handled_in_slices_and_in_order_and_holds_up_no_other_class() {
        let (mut backlog, mut now, mut ordinary) = (Backlog::new(1 << 20), Moment(0), Vec::new());
        let mut new = Vec::from_iter((0..100).map(|number| packet(PacketClass::Ordinary, number)));
        while !new.is_empty() || !backlog.is_empty() {
            new.push(packet(PacketClass::Replication, 100));
            let mut handled = turn(&mut backlog, &mut now, std::mem::take(&mut new));
            assert_eq!((handled.len(), handled.pop().unwrap().class), (11, PacketClass::Replication));
            ordinary.extend(handled);
        }
        assert!(ordinary.iter().map(|packet| packet.peer.0).eq(0..100));
        assert!(ordinary[99].delay.unread > 9 * SLICE);
    }

    #[test]
    fn a_full_backlog_drops_packets_until_it_has_room() {
        let (mut backlog, mut now) = (Backlog::new(5000), Moment(0));
        for _ in 0..2 {
            let flood = Vec::from_iter((0..100).map(|number| packet(PacketClass::Ordinary, number)));
            assert_eq!(turn(&mut backlog, &mut now, flood).len(), 10);
            assert_eq!((turn(&mut backlog, &mut now, Vec::new()).len(), backlog.take_dropped()), (5, 85));
        }
    }
}
