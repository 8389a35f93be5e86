//! One connection to another node, and the packets that wait for it.
//!
//! A link notices its own death without idle traffic: whoever receives bytes sends some back within half a second, if
//! only a pulse, so a sender that hears nothing for seconds knows. Time is counted in the lane's ticks, so a pause of
//! this process is not held against the other.

use std::cell::Cell;
use std::collections::VecDeque;
use std::io;
use std::rc::Rc;
use std::time::Duration;

use loom_lane::PacketClass;
use loom_units::{GenerationId, LaneKey};

use super::frame::{Frame, MAX_PACKET_BYTES};
use crate::clock;
use crate::inbox::{Channel, Established, Packet};
use crate::metrics::Traffic;
use crate::socket::{Carry, READ_BYTES, Scratch, Socket};

const PULSE_AFTER_TICKS: u32 = 2;
const DEAD_AFTER_TICKS: u32 = 12;
const IDLE_AFTER_TICKS: u32 = 240;
/// How much is framed ahead of the socket, and so how far back a vital packet can be stuck.
const FRAMED_BYTES: usize = 256 << 10;
/// How many full reads one link gets in one turn.
const READS_PER_TURN: usize = 8;

pub(super) struct Link {
    pub(super) channel: Channel,
    pub(super) generation: GenerationId,
    pub(super) dialled: bool,
    pub(super) socket: Socket,
    carry: Carry,
    /// Ticks since it opened.
    pub(super) age: u32,
    /// Ticks since the last packet in either direction.
    idle: u32,
    /// Ticks since we first sent something without hearing anything afterwards.
    unanswered: Option<u32>,
    /// Ticks since we first heard something without sending anything afterwards.
    owing: Option<u32>,
    said_goodbye: bool,
    pub(super) heard_goodbye: bool,
}

#[derive(Debug, PartialEq)]
pub(super) enum Health {
    Well,
    Idle,
    Dead,
}

impl Link {
    pub(super) fn new(Established { channel, generation, dialled, socket }: Established) -> Self {
        Self {
            channel,
            generation,
            dialled,
            socket,
            carry: Carry::default(),
            age: 0,
            idle: 0,
            unanswered: None,
            owing: None,
            said_goodbye: false,
            heard_goodbye: false,
        }
    }

    pub(super) fn read(
        &mut self,
        scratch: &mut Scratch,
        traffic: &mut Traffic,
        mut deliver: impl FnMut(LaneKey, PacketClass, Duration, &[u8]),
    ) -> io::Result<()> {
        for _ in 0..READS_PER_TURN {
            if !self.socket.is_readable() {
                break;
            }
            let fresh = self.socket.read(scratch, READ_BYTES)?;
            traffic.bytes_in += fresh.len() as u64;
            if !fresh.is_empty() {
                self.unanswered = None;
            }
            let packets_before = traffic.messages_in;
            self.carry.feed(fresh, |bytes| {
                let mut used = 0;
                while let Some((frame, length)) = Frame::decode(&bytes[used..]).map_err(io::Error::other)? {
                    used += length;
                    match frame {
                        Frame::Packet(lane, class, unsent, packet) => {
                            traffic.messages_in += 1;
                            deliver(lane, class, unsent, packet);
                        }
                        Frame::Goodbye => self.heard_goodbye = true,
                        Frame::Pulse | Frame::Hello(_) => {}
                    }
                }
                io::Result::Ok(used)
            })?;
            if traffic.messages_in > packets_before || self.carry.len() > 0 {
                self.idle = 0;
                self.owing.get_or_insert(0);
            }
        }
        Ok(())
    }

    /// Sends what was framed before, and as much of `queue` as the socket takes.
    pub(super) fn write(&mut self, mut queue: Option<&mut Queue>, traffic: &mut Traffic) -> io::Result<()> {
        // Packets that have had to wait for the link were held up by the network, and not by a lane.
        let now =
            queue.as_ref().filter(|queue| !queue.is_empty() && !queue.has_waited_for_link).map(|_| clock::moment());
        loop {
            while self.socket.backlog() < FRAMED_BYTES
                && let Some(packet) = queue.as_mut().and_then(|queue| queue.pop())
            {
                let unsent = now.map_or(Duration::ZERO, |now| now - packet.since);
                Frame::Packet(packet.lane, packet.class, unsent, &packet.bytes).encode(self.socket.buffer());
                traffic.messages_out += 1;
                (self.idle, self.owing) = (0, None);
                self.unanswered.get_or_insert(0);
            }
            traffic.bytes_out += self.socket.flush()? as u64;
            if self.socket.is_blocked() || queue.as_ref().is_none_or(|queue| queue.is_empty()) {
                if let Some(queue) = queue {
                    queue.has_waited_for_link = !queue.is_empty();
                }
                return Ok(());
            }
        }
    }

    /// Promises to send no more packets. The link is still read until the other side promises the same.
    pub(super) fn say_goodbye(&mut self) {
        if !std::mem::replace(&mut self.said_goodbye, true) {
            Frame::Goodbye.encode(self.socket.buffer());
            self.idle = 0;
        }
    }

    pub(super) fn is_finished(&self) -> bool {
        self.said_goodbye && self.heard_goodbye && self.socket.is_flushed()
    }

    pub(super) fn tick(&mut self) -> Health {
        let counts = [Some(&mut self.age), Some(&mut self.idle), self.unanswered.as_mut(), self.owing.as_mut()];
        for ticks in counts.into_iter().flatten() {
            *ticks = ticks.saturating_add(1);
        }
        if self.idle > PULSE_AFTER_TICKS || self.socket.buffer().capacity() > 4 * FRAMED_BYTES {
            self.socket.shrink();
        }
        if self.owing.take_if(|ticks| *ticks >= PULSE_AFTER_TICKS).is_some() {
            Frame::Pulse.encode(self.socket.buffer());
        }
        if self.unanswered >= Some(DEAD_AFTER_TICKS) || (self.said_goodbye && self.idle >= DEAD_AFTER_TICKS) {
            Health::Dead
        } else if self.idle >= IDLE_AFTER_TICKS {
            Health::Idle
        } else {
            Health::Well
        }
    }
}

/// The memory that all of a lane's queues share.
#[derive(Clone, Default)]
pub(super) struct Pool {
    bytes: usize,
    taken: Rc<Cell<usize>>,
}

impl Pool {
    pub(super) fn new(bytes: usize) -> Self {
        Self { bytes, taken: Rc::default() }
    }
}

/// The packets that wait for one peer. Each class has its own bound, and vital ones leave first.
#[derive(Default)]
pub(super) struct Queue {
    classes: [(VecDeque<Packet>, usize); 2],
    /// That of its packets.
    pool: Option<Pool>,
    /// Whether the oldest found no link, or no room in its socket.
    pub(super) has_waited_for_link: bool,
}

impl Queue {
    /// False if the packet was dropped. A class may grow only while it is smaller than what the pool has left, so neither a
    /// dead peer nor a flood of ordinary packets can take all of that.
    pub(super) fn push(&mut self, packet: Packet, pool: &Pool) -> bool {
        let pool = self.pool.get_or_insert_with(|| pool.clone());
        let (packets, bytes) = &mut self.classes[usize::from(packet.class == PacketClass::Ordinary)];
        let fits = (*bytes == 0 || *bytes + pool.taken.get() < pool.bytes) && packet.bytes.len() <= MAX_PACKET_BYTES;
        if fits {
            *bytes += packet.weight();
            pool.taken.update(|taken| taken + packet.weight());
            packets.push_back(packet);
        }
        fits
    }

    fn pop(&mut self) -> Option<Packet> {
        let (packets, bytes) = self.classes.iter_mut().find(|(packets, _)| !packets.is_empty())?;
        let packet = packets.pop_front()?;
        *bytes -= packet.weight();
        self.pool.as_ref()?.taken.update(|taken| taken - packet.weight());
        Some(packet)
    }

    pub(super) fn len(&self) -> usize {
        self.classes.iter().map(|(packets, _)| packets.len()).sum()
    }

    pub(super) fn is_empty(&self) -> bool {
        self.len() == 0
    }
}

impl Drop for Queue {
    fn drop(&mut self) {
        while self.pop().is_some() {}
    }
}

#[cfg(test)]
mod tests {
    use std::net::{TcpListener, TcpStream};

    use loom_units::NodeId;

    use super::*;

    /// Blocking sockets, so that a read waits for what was written.
    fn pair() -> [Link; 2] {
        let listener = TcpListener::bind("127.0.0.1:0").unwrap();
        let sockets = [TcpStream::connect(listener.local_addr().unwrap()).unwrap(), listener.accept().unwrap().0];
        sockets.map(|socket| {
            Link::new(Established {
                channel: Channel { peer: NodeId(1), lane: None },
                generation: GenerationId(1),
                dialled: true,
                socket: Socket::new(socket, None),
            })
        })
    }

    fn send_one(link: &mut Link) {
        let mut queue = Queue::default();
        queue.push(
            Packet::new(NodeId(1), LaneKey::FIRST, PacketClass::Vital, vec![7], clock::moment()),
            &Pool::default(),
        );
        link.write(Some(&mut queue), &mut Traffic::default()).unwrap();
    }

    fn ticks_until_unwell(link: &mut Link) -> (u32, Health) {
        (1..).map(|ticks| (ticks, link.tick())).find(|(_, health)| *health != Health::Well).unwrap()
    }

    #[test]
    fn a_link_that_swallows_packets_is_found_dead() {
        let [mut sender, _deaf] = pair();
        send_one(&mut sender);
        assert_eq!(ticks_until_unwell(&mut sender), (DEAD_AFTER_TICKS, Health::Dead));
    }

    #[test]
    fn a_pulse_keeps_a_one_way_link_alive_until_it_is_idle() {
        let ([mut sender, mut receiver], mut scratch, mut traffic) = (pair(), Scratch::new(), Traffic::default());
        send_one(&mut sender);
        receiver.read(&mut scratch, &mut traffic, |_, _, _, packet| assert_eq!(packet, [7])).unwrap();
        (0..PULSE_AFTER_TICKS).for_each(|_| assert_eq!(receiver.tick(), Health::Well));
        receiver.write(None, &mut traffic).unwrap();
        sender.read(&mut scratch, &mut traffic, |_, _, _, _| unreachable!()).unwrap();
        assert_eq!(ticks_until_unwell(&mut sender), (IDLE_AFTER_TICKS, Health::Idle));
        assert!(sender.socket.is_flushed(), "a pulse is not answered");
    }

    #[test]
    fn a_flood_of_ordinary_packets_neither_delays_nor_drops_a_vital_one() {
        let packet = |class| Packet::new(NodeId(1), LaneKey::FIRST, class, vec![0; 1 << 20], clock::moment());
        let mut queue = Queue::default();
        let pool = Pool::new(64 << 20);
        while queue.push(packet(PacketClass::Ordinary), &pool) {}
        assert_eq!(queue.len(), 32);
        assert!(queue.push(packet(PacketClass::Vital), &pool));
        assert_eq!(queue.pop().unwrap().class, PacketClass::Vital);
    }

    #[test]
    fn the_queues_of_dead_peers_together_keep_to_the_pool_and_give_it_back() {
        let packet = || Packet::new(NodeId(1), LaneKey::FIRST, PacketClass::Vital, vec![0; 1 << 10], clock::moment());
        let pool = Pool::new(1 << 20);
        let fill = || {
            let mut queue = Queue::default();
            while queue.push(packet(), &pool) {}
            queue
        };
        let queues = [(); 5].map(|()| fill());
        let lengths = queues.each_ref().map(Queue::len);
        assert!(lengths.iter().sum::<usize>() < 1024 && lengths[4] > 10, "{lengths:?}");
        drop(queues);
        assert_eq!(fill().len(), lengths[0]);
    }
}
