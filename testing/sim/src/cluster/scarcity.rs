//! Budgets that all kinds of traffic share: the packets that a machine can get, and the time of its lanes.
//!
//! With them, what a node sends in an emergency competes with what would end it. As with TCP, a packet that finds no room is
//! sent again, which takes room too, and holds up its link meanwhile. It is lost only if the link breaks.

use std::collections::VecDeque;
use std::time::Duration;

use loom_units::{HashMap, Moment};

use super::{Cluster, Happening, Packet};
use crate::dice::ms;
use crate::trace::trace;

/// The wait before a packet is sent again. It doubles each time.
const FIRST_REPEAT_AFTER: Duration = ms(20);
const LINK_BREAKS_AFTER: Duration = ms(3000);

/// What every machine can do.
#[derive(Clone, Copy, Debug)]
pub struct Capacity {
    /// How many packets it can get from other machines in a second.
    pub packets: u32,
    /// How many may wait for that. Further ones must be sent again.
    pub queue: u32,
    /// How long a lane works on each packet that it sends or gets, and on each message for a client.
    pub time_for_each: Duration,
}

#[derive(Default)]
pub(crate) struct Scarcity {
    capacity: Option<Capacity>,
    /// What waits at each machine, the first of which is being taken in. All that a link has held up takes one place.
    queues: HashMap<usize, VecDeque<Vec<Packet>>>,
    /// By sender and receiver: the packets that are held up, and since when.
    held_up: HashMap<(usize, usize), (Vec<Packet>, Moment)>,
    offered: HashMap<usize, u64>,
}

impl Scarcity {
    /// How long a lane needs for so many packets and messages.
    pub(super) fn time_for(&self, count: usize) -> Duration {
        self.capacity.map_or(Duration::ZERO, |capacity| capacity.time_for_each * count as u32)
    }
}

impl Cluster {
    /// Limits what each machine can do, or lifts that limit.
    pub fn set_capacity(&mut self, capacity: Option<Capacity>) {
        trace!("each machine's capacity is {capacity:?}");
        self.network.scarcity.capacity = capacity;
    }

    /// A packet has reached its machine.
    pub(super) fn arrive(&mut self, packet: Packet) {
        let (scarcity, link @ (from, to)) = (&mut self.network.scarcity, (packet.from, packet.to));
        *scarcity.offered.entry(to).or_default() += u64::from(from != to);
        if let Some((packets, _)) = scarcity.held_up.get_mut(&link) {
            packets.push(packet);
        } else if scarcity.capacity.is_none() || from == to || self.network.routes[from][to].is_cut {
            self.deliver(packet);
        } else {
            self.offer(link, vec![packet], self.time());
        }
    }

    pub(super) fn repeat(&mut self, link: (usize, usize)) {
        let (packets, since) = self.network.scarcity.held_up.remove(&link).expect("only what is held up is repeated");
        self.offer(link, packets, since);
    }

    fn offer(&mut self, link @ (from, to): (usize, usize), packets: Vec<Packet>, since: Moment) {
        let (now, scarcity) = (self.time(), &mut self.network.scarcity);
        let queue = scarcity.queues.entry(to).or_default();
        if scarcity.capacity.is_none_or(|capacity| queue.len() < capacity.queue as usize) {
            queue.push_back(packets);
            if queue.len() == 1 {
                self.begin_intake(to);
            }
        } else if now - since < LINK_BREAKS_AFTER {
            scarcity.held_up.insert(link, (packets, since));
            let repeat_at = now + (now - since) + FIRST_REPEAT_AFTER;
            self.schedule.add(repeat_at.min(since + LINK_BREAKS_AFTER), Happening::Repeat(link));
        } else {
            self.set_linked(from, to, false);
        }
    }

    fn begin_intake(&mut self, node: usize) {
        let takes = self.network.scarcity.capacity.map_or(Duration::ZERO, |it| Duration::from_secs(1) / it.packets);
        self.schedule.add(self.time() + takes, Happening::Intake(node));
    }

    pub(super) fn end_intake(&mut self, node: usize) {
        let queue = self.network.scarcity.queues.entry(node).or_default();
        let packets = queue.pop_front().expect("one was being taken in");
        if !queue.is_empty() {
            self.begin_intake(node);
        }
        packets.into_iter().for_each(|packet| self.deliver(packet));
    }

    /// How many packets other machines have sent this one, whether or not there was room for them. Repeats don't count.
    pub fn packets_offered(&self, node: usize) -> u64 {
        self.network.scarcity.offered.get(&node).copied().unwrap_or(0)
    }
}
