//! Memberships joined by a network that delays, loses and parts, with no shards beneath them.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use loom_cluster::{Action, Directory, Identity, InitError, Membership, Message};
use loom_units::{GenerationId, LaneKey, Moment, NodeId, Now, Random};

const STEP: Duration = Duration::from_millis(10);

#[derive(Default)]
pub(crate) struct Node {
    pub(crate) identity: Identity,
    /// Empty while it is stopped.
    pub(crate) lanes: Vec<Membership>,
    pub(crate) saved: Option<Vec<u8>>,
    pub(crate) inits: Vec<Result<(), InitError>>,
    pub(crate) halted: Option<String>,
    pub(crate) peers: BTreeSet<NodeId>,
    pub(crate) sent: usize,
    pub(crate) dials: Vec<NodeId>,
    pub(crate) greetings: usize,
    /// How far its wall clock is ahead.
    pub(crate) skew_ms: i64,
    /// When its monotonic clock read zero. Unless this is set, all nodes share one.
    pub(crate) origin: Moment,
}

pub(crate) struct Network {
    pub(crate) now: Moment,
    pub(crate) nodes: Vec<Node>,
    pub(crate) loss_percent: u64,
    /// These nodes reach only each other.
    pub(crate) parted: BTreeSet<usize>,
    /// The first of each pair can send nothing to the second, until it greets that or learns its present address.
    pub(crate) wrong_addresses: BTreeSet<(usize, usize)>,
    /// These two reach all but each other.
    pub(crate) broken_link: Option<[usize; 2]>,
    random: Random,
    in_flight: Vec<(usize, NodeId, LaneKey, Message)>,
    index: BTreeMap<NodeId, usize>,
}

pub(crate) fn id(node: usize) -> NodeId {
    NodeId::of(&format!("n{node}"))
}

impl Network {
    /// Starts `count` nodes, whose seeds are the first three.
    pub(crate) fn start(seed: u64, count: usize, lanes: usize) -> Self {
        let (nodes, parted, wrong_addresses, broken_link, in_flight, index) = Default::default();
        let mut network = Self {
            now: Moment(1),
            nodes,
            loss_percent: 0,
            parted,
            wrong_addresses,
            broken_link,
            random: Random(seed),
            in_flight,
            index,
        };
        for _ in 0..count {
            network.join(lanes, 0..count.min(3));
        }
        network
    }

    pub(crate) fn founded(count: usize, lanes: usize) -> Self {
        let mut network = Self::start(1, count, lanes);
        network.run(2.0);
        network.init(0, 2);
        network.run(2.0);
        assert_eq!(network.nodes[0].inits, [Ok(())]);
        network
    }

    pub(crate) fn join(&mut self, lanes: usize, seeds: std::ops::Range<usize>) -> usize {
        let node = self.nodes.len();
        let identity = Identity {
            name: format!("n{node}"),
            peer_address: node.to_string(),
            machine: format!("m{node}"),
            seeds: seeds.map(|seed| seed.to_string()).collect(),
            lanes,
            ..Identity::default()
        };
        self.index.insert(id(node), node);
        self.nodes.push(Node { identity, ..Node::default() });
        self.restart(node);
        node
    }

    pub(crate) fn restart(&mut self, node: usize) {
        let unix_ms = (1_800_000_000_000 + self.now.0 / 1_000_000).saturating_add_signed(self.nodes[node].skew_ms);
        let now = Now { moment: self.moment_at(node), unix_ms };
        let Node { identity, lanes, saved, .. } = &mut self.nodes[node];
        identity.generation = GenerationId(self.random.next_u64());
        *lanes = (0..identity.lanes).map(|lane| Membership::new(now, identity, lane, saved.as_deref())).collect();
    }

    fn moment_at(&self, node: usize) -> Moment {
        Moment(self.now.0 - self.nodes[node].origin.0)
    }

    pub(crate) fn wipe(&mut self, node: usize) {
        self.nodes[node].saved = None;
        self.restart(node);
    }

    pub(crate) fn init(&mut self, node: usize, tolerate: u8) {
        self.nodes[node].lanes[0].init(self.now, tolerate);
    }

    pub(crate) fn directory(&self, node: usize) -> &Directory {
        self.nodes[node].lanes[0].directory()
    }

    pub(crate) fn directories(&self) -> impl Iterator<Item = &Directory> {
        self.nodes.iter().flat_map(|node| &node.lanes).map(Membership::directory)
    }

    pub(crate) fn run(&mut self, seconds: f64) {
        let end = self.now + Duration::from_secs_f64(seconds);
        while self.now < end {
            self.now = self.now + STEP;
            self.deliver();
            (0..self.nodes.len()).for_each(|node| self.turn(node));
        }
    }

    /// The messages that are on their way, each with its sender.
    pub(crate) fn in_flight(&self) -> impl Iterator<Item = (usize, &Message)> {
        self.in_flight.iter().map(|(from, .., message)| (*from, message))
    }

    fn reaches(&self, from: usize, to: usize) -> bool {
        self.parted.contains(&from) == self.parted.contains(&to)
            && self.broken_link.is_none_or(|ends| ends != [from, to] && ends != [to, from])
            && self.nodes.get(to).is_some_and(|node| !node.lanes.is_empty())
    }

    fn deliver(&mut self) {
        for (from, to, lane, message) in std::mem::take(&mut self.in_flight) {
            // A garbled record can name a node that does not exist.
            let Some(&target) = self.index.get(&to) else { continue };
            if self.random.below(100) < self.loss_percent {
                // Half as many again are not lost but overtaken.
                if self.random.below(2) == 0 {
                    self.in_flight.push((from, to, lane, message));
                }
            } else if self.reaches(from, target) && !self.wrong_addresses.contains(&(from, target)) {
                let now = self.moment_at(target);
                let lanes = &mut self.nodes[target].lanes;
                let lane = lane.index(lanes.len());
                lanes[lane].handle_message(now, id(from), message);
            }
        }
    }

    fn turn(&mut self, node: usize) {
        let now = self.moment_at(node);
        let mut actions = Vec::new();
        for lane in &mut self.nodes[node].lanes {
            lane.turn(now);
            actions.extend(std::iter::from_fn(|| lane.poll_action()));
        }
        for action in actions {
            match action {
                Action::Send { to, lane, message } => {
                    self.nodes[node].peers.insert(to);
                    self.nodes[node].sent += 1;
                    self.in_flight.push((node, to, lane, message));
                }
                Action::Greet(address) => {
                    let seed = address.parse().unwrap();
                    self.nodes[node].greetings += 1;
                    if self.reaches(node, seed) && self.nodes[node].halted.is_none() {
                        self.wrong_addresses.retain(|&pair| pair != (node, seed) && pair != (seed, node));
                        self.nodes[node].lanes[0].handle_greeted(now, &address, id(seed));
                    }
                }
                Action::Dial(other) => {
                    self.nodes[node].dials.push(other);
                    let is_reached =
                        |&to: &usize| self.reaches(node, to) && !self.wrong_addresses.contains(&(node, to));
                    let found = self.index.get(&other).copied().filter(is_reached);
                    let found = found.map(|to| self.nodes[to].identity.generation);
                    if let Some(first) = self.nodes[node].lanes.first_mut() {
                        first.handle_dialled(now, other, found);
                    }
                }
                Action::LearnAddress(other, address) => {
                    let is_learnt = |to: usize| id(to) == other && self.nodes[to].identity.peer_address == address;
                    self.wrong_addresses.retain(|&(from, to)| from != node || !is_learnt(to));
                }
                Action::Enroll | Action::Ban(..) => {}
                Action::Save(saved) => self.nodes[node].saved = Some(saved),
                Action::InitEnded(outcome) => self.nodes[node].inits.push(outcome),
                Action::Halt(advice) => {
                    self.nodes[node].halted = Some(advice);
                    self.nodes[node].lanes.clear();
                }
            }
        }
    }
}
