//! The network between nodes: links that open and break as real ones do, and packets that may fare badly.

use std::time::Duration;

use loom_lane::{LinkNews, PacketClass, PeerMessage};
use loom_units::{HashMap, LaneKey, Moment, NodeId};

use super::filters::Filters;
use super::machine::Input;
use super::scarcity::Scarcity;
use super::{Cluster, Happening, Notice};
use crate::dice::{Dice, micros, ms};

/// Faults may name so many nodes before they are added.
const FIRST_SIZE: usize = 100;
/// A node's dials to a closed port are at least this far apart.
const REDIAL_INTERVAL: Duration = ms(200);
/// How often both ends are told of a long packet of replication that gets on.
const PIECE_INTERVAL: Duration = ms(50);
/// A packet is dropped if those before it will keep its link for this long.
const MAX_QUEUE: Duration = ms(3000);
const GREETING_TIMEOUT: Duration = ms(1000);
const DIAL_TIMEOUT: Duration = ms(1500);

/// What befalls packets between nodes, each in parts of a thousand.
#[derive(Clone, Copy, Debug, Default)]
pub struct Weather {
    /// Lost.
    pub loss: u64,
    /// Delivered a second time, perhaps much later.
    pub duplication: u64,
    /// Held up, so that others pass.
    pub delay: u64,
    /// The longest that a packet is held up.
    pub longest_delay: Duration,
}

/// A packet on its way.
#[derive(Clone, Debug)]
pub struct Packet {
    /// The sender.
    pub from: usize,
    /// The receiver.
    pub to: usize,
    pub(crate) lane: LaneKey,
    pub(crate) bytes: Vec<u8>,
}

impl Packet {
    /// How many bytes it has.
    pub fn size(&self) -> usize {
        self.bytes.len()
    }

    /// Its messages.
    pub fn messages(&self) -> impl Iterator<Item = PeerMessage> {
        loom_lane::read_packet(&self.bytes)
    }

    /// The same packet, as if a stale route had sent it to another node.
    pub fn sent_to(self, to: usize) -> Self {
        Self { to, ..self }
    }

    /// Whether it has a message between replicas that passes `test`.
    pub fn has_raft(&self, test: impl Fn(&loom_replica::Message) -> bool) -> bool {
        self.messages().any(|message| message.raft().is_some_and(|(_, message)| test(message)))
    }
}

#[derive(Default)]
pub(crate) struct Network {
    pub(crate) latency: Duration,
    pub(crate) weather: Weather,
    /// How many bytes a second each link carries between shards, and how many may wait for that.
    pub(super) bottleneck: Option<(u64, u64)>,
    /// The packets that found no room there.
    pub(super) overflows: u64,
    /// How many bytes a second each link carries of each class of packets.
    pub(super) rate: Option<u64>,
    /// When each will have sent all that waits, by the sender, its lane, the receiver and the class.
    pub(super) sent_at: HashMap<(usize, usize, usize, u8), Moment>,
    pub(super) scarcity: Scarcity,
    /// By sender, then receiver.
    pub(crate) routes: Vec<Vec<Route>>,
    /// A script's choice of packets, and those that it has kept back or recorded.
    pub(crate) filters: Filters,
    pub(crate) held: Vec<Packet>,
    pub(crate) recorded: Vec<Packet>,
}

#[derive(Clone, Copy, Default)]
pub(crate) struct Route {
    pub(crate) is_cut: bool,
    /// The sender can open no link, though it can use one that the other end has opened.
    pub(crate) is_walled: bool,
    /// What each packet takes beyond the network's latency.
    pub(crate) lag: Duration,
    is_linked: bool,
    /// Packets keep their order unless the weather says otherwise.
    last_arrival: Moment,
    next_dial: Moment,
    /// When all that waits at the bottleneck will have left.
    drained_at: Moment,
}

impl Network {
    pub(super) fn new(latency: Duration) -> Self {
        Self { latency, routes: vec![vec![Route::default(); FIRST_SIZE]; FIRST_SIZE], ..Self::default() }
    }

    pub(super) fn make_room_for(&mut self, node: usize) {
        let size = self.routes.len().max(node + 1);
        self.routes.resize(size, Vec::new());
        self.routes.iter_mut().for_each(|routes| routes.resize(size, Route::default()));
    }
}

impl Cluster {
    /// Has packets between shards take time by their size, and be dropped while `queue_bytes` of them wait, as on a real link.
    pub fn narrow_links(&mut self, bytes_per_second: u64, queue_bytes: u64) {
        self.network.bottleneck = Some((bytes_per_second, queue_bytes));
    }

    /// How many packets the narrowed links have dropped.
    pub fn overflows(&self) -> u64 {
        self.network.overflows
    }

    /// Has all packets take time by their size. Each class keeps its order on a link, and does not wait for the others.
    pub fn limit_rate(&mut self, bytes_per_second: u64) {
        self.network.rate = Some(bytes_per_second);
    }

    /// How long a link with a limited rate needs to carry all that the fullest disk holds.
    pub(crate) fn time_to_send_a_disk(&self) -> Duration {
        let fullest = (0..self.size()).map(|node| self.disk_bytes(node)).max().unwrap_or(0);
        self.network.rate.map_or(Duration::ZERO, |rate| Duration::from_secs_f64(fullest as f64 / rate as f64))
    }

    /// Whether some link with a limited rate has enough to send for all of the coming `time`.
    pub(crate) fn has_full_link_for(&self, time: Duration) -> bool {
        self.network.sent_at.values().any(|&sent_at| sent_at >= self.time() + time)
    }

    pub(super) fn send_packet(
        &mut self,
        (from, from_lane): (usize, usize),
        to: NodeId,
        lane: LaneKey,
        class: PacketClass,
        bytes: Vec<u8>,
    ) {
        let Some(to) = self.index_of(to) else { return };
        let packet = Packet { from, to, lane, bytes };
        self.note_packet(&packet);
        if self.network.filters.apply(&packet, &mut self.network.recorded) {
            self.notices.extend(self.network.held.is_empty().then_some(Notice::Held));
            return self.network.held.push(packet);
        }
        let now = self.time();
        if from == to {
            return self.schedule.add(now, Happening::Packet(packet));
        }
        if !self.machines[from].process.as_ref().is_some_and(|process| process.can_dial.contains(&self.machines[to].id))
        {
            return;
        }
        let Network { latency, weather, bottleneck, .. } = self.network;
        let route = &mut self.network.routes[from][to];
        route.last_arrival = route.last_arrival.max(now + route.lag + self.random.between(latency, latency * 2));
        let mut arrival = route.last_arrival;
        if let Some((bytes_per_second, queue_bytes)) = bottleneck
            && packet.messages().any(|message| message.between_shards().is_some())
        {
            let time_for = |bytes: u64| Duration::from_secs_f64(bytes as f64 / bytes_per_second as f64);
            if route.drained_at > now + time_for(queue_bytes) {
                return self.network.overflows += 1;
            }
            route.drained_at = route.drained_at.max(now) + time_for(packet.bytes.len() as u64);
            arrival = arrival.max(route.drained_at + latency);
        }
        if let Some(rate) = self.network.rate {
            let sent_at = self.network.sent_at.entry((from, from_lane, to, class as u8)).or_default();
            let begins = now.max(*sent_at);
            if begins - now > MAX_QUEUE {
                return self.network.overflows += 1;
            }
            let takes = Duration::from_nanos(packet.bytes.len() as u64 * 1_000_000_000 / rate);
            *sent_at = begins + takes;
            arrival = arrival.max(*sent_at + latency * 2);
            let ages = (1..).map(|nth| PIECE_INTERVAL * nth);
            for age in ages.take_while(|&age| age < takes && class == PacketClass::Replication) {
                self.schedule.add(begins + age, Happening::Piece(from, self.generation(from), from_lane, to));
            }
        }
        if self.random.permille(weather.duplication) {
            self.schedule.add(
                arrival + self.random.between(micros(100), weather.longest_delay),
                Happening::Packet(packet.clone()),
            );
        }
        if self.random.permille(weather.delay) {
            arrival = arrival + self.random.between(micros(100), weather.longest_delay);
        }
        if !self.random.permille(weather.loss) {
            self.schedule.add(arrival, Happening::Packet(packet));
        }
    }

    pub(super) fn deliver(&mut self, Packet { from, to, lane, bytes }: Packet) {
        if self.network.routes[from][to].is_cut {
            return self.set_linked(from, to, false);
        }
        if self.network.routes[from][to].is_walled && !self.network.routes[from][to].is_linked {
            return;
        }
        if self.machines[to].process.is_none() {
            return self.dial_closed_port(from, to);
        }
        let both_run = self.machines[from].is_running() && self.machines[to].is_running();
        if from != to && !self.network.routes[from][to].is_linked && both_run && self.can_talk(from, to) {
            self.set_linked(from, to, true);
            for (node, peer) in [(from, self.machines[to].id), (to, self.machines[from].id)] {
                self.learn_address(node, peer);
                if self.machines[node].process.as_mut().is_some_and(|process| !process.linked.insert(peer)) {
                    self.tell_lanes(node, || Input::Link(LinkNews::Up(peer)));
                }
            }
        }
        let [sender, receiver] = [from, to].map(|machine| (machine, self.machines[machine].skew_ms));
        self.heard_clocks.note(self.time(), sender, receiver);
        let lane = lane.index(self.machines[to].settings.identity.lanes);
        self.post(to, lane, Input::Packet(self.machines[from].id, bytes));
    }

    pub(super) fn deliver_piece(&mut self, from: usize, lane: usize, to: usize) {
        if self.can_talk(from, to) && self.machines[from].is_running() && self.machines[to].is_running() {
            let lanes = self.machines[from].settings.identity.lanes.try_into().expect("a node has a lane");
            let node = self.machines[from].id;
            self.tell_lanes(to, || Input::Link(LinkNews::Busy { node, lane, lanes }));
            self.post(from, lane, Input::Link(LinkNews::Receiving(self.machines[to].id)));
        }
    }

    /// The node's process has ended. Its peers notice if its machine still runs.
    pub(super) fn break_links(&mut self, node: usize) {
        self.network.sent_at.retain(|&(from, _, to, _), _| from != node && to != node);
        for peer in 0..self.machines.len() {
            if self.network.routes[peer][node].is_linked {
                self.set_linked(peer, node, false);
                self.network.routes[peer][node].next_dial = Moment(0);
                self.dial_closed_port(peer, node);
            }
        }
    }

    pub(super) fn greet(&mut self, from: usize, address: String) {
        let to = self.machines.iter().position(|machine| machine.settings.identity.peer_address == address);
        let to = to.filter(|&to| self.can_dial(from, to) && self.machines[to].has_power);
        let found = to.filter(|&to| self.machines[to].is_running()).map(|to| self.machines[to].id);
        let is_refused = to.is_some_and(|to| self.machines[to].process.is_none());
        found.into_iter().for_each(|peer| self.learn_address(from, peer));
        let wait = if found.is_some() || is_refused { self.network.latency * 4 } else { GREETING_TIMEOUT };
        self.news_later(from, wait, LinkNews::Greeted(address, found));
    }

    pub(super) fn dial(&mut self, from: usize, peer: NodeId) {
        let to = self.index_of(peer).filter(|&to| self.can_dial(from, to) && self.machines[to].has_power);
        let found = to.map(|to| &self.machines[to]).filter(|machine| machine.is_running());
        let found = found.map(|machine| machine.settings.identity.generation);
        let is_refused = to.is_some_and(|to| self.machines[to].process.is_none());
        let wait = if found.is_some() || is_refused { self.network.latency * 4 } else { DIAL_TIMEOUT };
        let news = Input::Link(LinkNews::Dialled(peer, found));
        self.schedule.add(self.time() + wait, Happening::Input(from, self.machines[from].generation, 0, news));
    }

    pub(super) fn learn_address(&mut self, node: usize, peer: NodeId) {
        if let Some(process) = &mut self.machines[node].process {
            process.can_dial.insert(peer);
        }
    }

    fn dial_closed_port(&mut self, from: usize, to: usize) {
        let now = self.time();
        if self.machines[to].has_power && self.can_talk(from, to) && self.network.routes[from][to].next_dial <= now {
            self.network.routes[from][to].next_dial = now + REDIAL_INTERVAL;
            let wait = self.random.between(self.network.latency, ms(20));
            self.news_later(from, wait, LinkNews::Refused(self.machines[to].id));
        }
    }

    fn news_later(&mut self, node: usize, wait: Duration, news: LinkNews) {
        self.schedule.add(self.time() + wait, Happening::News(node, self.machines[node].generation, news));
    }

    fn can_dial(&self, from: usize, to: usize) -> bool {
        self.can_talk(from, to) && !self.network.routes[from][to].is_walled
    }

    fn can_talk(&self, one: usize, other: usize) -> bool {
        !self.network.routes[one][other].is_cut && !self.network.routes[other][one].is_cut
    }

    pub(super) fn set_linked(&mut self, one: usize, other: usize, is_linked: bool) {
        self.network.routes[one][other].is_linked = is_linked;
        self.network.routes[other][one].is_linked = is_linked;
    }
}
