//! The rings that nodes stand on, from which both gossip's neighbours and a shard's copies are chosen.
//!
//! A shard's copies go to its home and the nodes that follow it. So every node holds as many copies as every other,
//! it talks to the same few peers however large the cluster is, and a node that comes or goes changes one copy in each
//! of five shards. Every node works this out alone and gets the same answer, so repair needs no coordinator.

use std::collections::{BTreeMap, BTreeSet};

use loom_units::{NodeId, Random};

use crate::{Directory, Health, NodeRecord};

/// Gossip runs along this many rings. The first is the ring of copies, whose connections are open anyway. The second
/// is an unrelated shuffle, which makes the distance between any two nodes logarithmic.
const GOSSIP_RINGS: u64 = 2;
/// How many nodes that are down are tried in each direction, so that the sides of a partition find each other again.
const PROBED_PER_DIRECTION: usize = 2;

/// What a node finds in both directions of each ring, as far as the nearest node that is up.
#[derive(Debug, Default)]
pub(crate) struct Surroundings {
    /// Those that it gossips with: the nearest that is up, and a few nearer ones that are down.
    pub(crate) neighbours: BTreeSet<NodeId>,
    /// The others that are down. Every node that is thought down is near some node that is up, in one of these ways.
    pub(crate) passed_over: BTreeSet<NodeId>,
}

pub(crate) fn surroundings(directory: &Directory, me: NodeId) -> Surroundings {
    let Surroundings { mut neighbours, mut passed_over } = Surroundings::default();
    for ring in 0..GOSSIP_RINGS {
        let position = |node: NodeId| if ring == 0 { node.0 } else { Random(node.0 ^ ring).next_u64() };
        let others = directory.nodes().filter(|&(id, _)| id != me);
        let mut others: Vec<_> = others.map(|(id, node)| (position(id).wrapping_sub(position(me)), id, node)).collect();
        others.sort_unstable_by_key(|&(distance, ..)| distance);
        for _ in ["forwards", "backwards"] {
            let down = others.iter().take_while(|(.., node)| !node.is_up()).map(|&(_, id, _)| id);
            neighbours.extend(down.clone().take(PROBED_PER_DIRECTION));
            passed_over.extend(down.skip(PROBED_PER_DIRECTION));
            neighbours.extend(others.iter().find(|(.., node)| node.is_up()).map(|&(_, id, _)| id));
            others.reverse();
        }
    }
    Surroundings { neighbours, passed_over }
}

/// The rules that a set of copies must keep: one to a machine, and few enough in a zone that it may be lost.
pub(crate) struct Spread<'a> {
    directory: &'a Directory,
    copies: usize,
    per_zone: usize,
}

/// How many copies a zone may hold, as of one [`Directory::roster`].
#[derive(Debug, Default)]
pub(crate) struct ZoneLimit {
    roster: u64,
    per_zone: Option<usize>,
}

impl<'a> Spread<'a> {
    /// The rules for a shard of `copies` copies.
    pub(crate) fn new(directory: &'a Directory, copies: usize) -> Self {
        Self::remembering(directory, copies, &mut ZoneLimit::default())
    }

    /// The same, for a caller that asks often. Working the limit out means looking at every node.
    pub(crate) fn remembering(directory: &'a Directory, copies: usize, limit: &mut ZoneLimit) -> Self {
        if limit.roster != directory.roster() {
            *limit = ZoneLimit { roster: directory.roster(), per_zone: Self::per_zone(directory, copies) };
        }
        Self { directory, copies, per_zone: limit.per_zone.unwrap_or(copies) }
    }

    fn per_zone(directory: &Directory, copies: usize) -> Option<usize> {
        // Nodes that are down count: a zone's outage must not push its copies into the zones that remain.
        let mut zones: BTreeMap<Option<&str>, Vec<&str>> = BTreeMap::new();
        for (_, node) in directory.nodes().filter(|(_, node)| node.health != Health::Lost) {
            let machines = zones.entry(node.zone.as_deref()).or_default();
            if machines.len() < copies && !machines.contains(&node.machine.as_str()) {
                machines.push(&node.machine);
            }
        }
        let has_room = |cap: &usize| zones.values().map(|machines| machines.len().min(*cap)).sum::<usize>() >= copies;
        if zones.len() < 3 { None } else { ((copies / 2).max(1)..copies).find(has_room) }
    }

    /// Whether `node` may hold a copy beside `others`.
    pub(crate) fn admits(&self, others: impl Iterator<Item = NodeId>, node: &NodeRecord) -> bool {
        let mut in_zone = 0;
        for other in others.filter_map(|other| self.directory.node(other)) {
            if other.machine == node.machine {
                return false;
            }
            in_zone += usize::from(other.zone == node.zone);
        }
        in_zone < self.per_zone
    }

    /// Where the copies of a shard with this home belong: on the first nodes from there on that are `usable`. There
    /// are fewer than the shard needs if machines are lacking.
    pub(crate) fn choose(&self, home: NodeId, usable: impl Fn(NodeId, &NodeRecord) -> bool) -> Vec<NodeId> {
        let mut chosen = Vec::with_capacity(self.copies);
        for (id, node) in self.directory.nodes_from(home) {
            if chosen.len() == self.copies {
                break;
            }
            if usable(id, node) && self.admits(chosen.iter().copied(), node) {
                chosen.push(id);
            }
        }
        chosen
    }
}
