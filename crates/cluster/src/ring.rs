//! The rings that nodes stand on, from which both gossip's neighbours and a shard's replicas are chosen.
//!
//! This is consistent hashing: a shard's replicas go to its preferred leader and the nodes that follow that one. So
//! every node has as many replicas as every other, it talks to the same few peers however large the cluster is, and a
//! node that comes or goes changes one replica in each of five shards. Every node works this out alone and gets the
//! same answer, so repair needs no master.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use loom_units::{Moment, NodeId, Random};

use crate::{Directory, Health, NodeRecord};

/// Gossip runs along this many rings. The first is the ring of replicas, whose connections are open anyway. The second
/// is an unrelated shuffle, which makes the distance between any two nodes logarithmic.
const GOSSIP_RINGS: u64 = 2;
/// How many nodes that are down are tried in each direction, so that the sides of a partition find each other again.
const PROBED_PER_DIRECTION: usize = 2;
/// For so long a node that is down still counts towards its zone. A short outage must not push a zone's replicas into the
/// others, but a zone that is gone for good must not keep every shard short of them.
const ZONE_OUTAGE: Duration = Duration::from_secs(300);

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

/// The rules that a set of replicas must keep: one to a machine, and few enough in a zone that it may be lost.
pub(crate) struct Spread<'a> {
    directory: &'a Directory,
    replicas: usize,
    per_zone: usize,
}

/// How many replicas a zone may have, as of one [`Directory::roster`].
#[derive(Debug, Default)]
pub(crate) struct ZoneLimit {
    roster: u64,
    /// Or until the next node has been down for too long.
    until: Moment,
    per_zone: Option<usize>,
}

impl<'a> Spread<'a> {
    /// The rules for a shard of `replicas` replicas.
    pub(crate) fn new(now: Moment, directory: &'a Directory, replicas: usize) -> Self {
        Self::remembering(now, directory, replicas, &mut ZoneLimit::default())
    }

    /// The same, for a caller that asks often. Working the limit out means looking at every node.
    pub(crate) fn remembering(now: Moment, directory: &'a Directory, replicas: usize, limit: &mut ZoneLimit) -> Self {
        if limit.roster != directory.roster() || now >= limit.until {
            *limit = Self::zone_limit(now, directory, replicas);
        }
        Self { directory, replicas, per_zone: limit.per_zone.unwrap_or(usize::MAX) }
    }

    fn zone_limit(now: Moment, directory: &Directory, replicas: usize) -> ZoneLimit {
        let mut zones: BTreeMap<Option<&str>, Vec<&str>> = BTreeMap::new();
        let mut until = Moment::NEVER;
        for (id, node) in directory.nodes().filter(|(_, node)| node.health != Health::Lost && !node.draining) {
            let down_since = directory.steady_since(id).filter(|_| !node.is_up());
            let counts_until = down_since.map_or(Moment::NEVER, |since| since + ZONE_OUTAGE);
            if now >= counts_until {
                continue;
            }
            until = until.min(counts_until);
            let machines = zones.entry(node.zone.as_deref()).or_default();
            if machines.len() < replicas && !machines.contains(&node.failure_unit()) {
                machines.push(node.failure_unit());
            }
        }
        let has_room = |cap: &usize| zones.values().map(|machines| machines.len().min(*cap)).sum::<usize>() >= replicas;
        let per_zone = if zones.len() < 3 { None } else { ((replicas / 2).max(1)..replicas).find(has_room) };
        ZoneLimit { roster: directory.roster(), until, per_zone }
    }

    /// Whether `node` may have a replica beside `others`.
    pub(crate) fn admits(&self, others: impl Iterator<Item = NodeId>, node: &NodeRecord) -> bool {
        let mut in_zone = 0;
        for other in others.filter_map(|other| self.directory.node(other)) {
            if other.failure_unit() == node.failure_unit() {
                return false;
            }
            in_zone += usize::from(other.zone == node.zone);
        }
        in_zone < self.per_zone
    }

    /// Where the replicas of a shard belong: on the first nodes that are `usable`, from its preferred leader on. There
    /// are fewer than the shard needs if machines are lacking.
    pub(crate) fn choose(&self, preferred_leader: NodeId, usable: impl Fn(NodeId, &NodeRecord) -> bool) -> Vec<NodeId> {
        let mut chosen = Vec::with_capacity(self.replicas);
        for (id, node) in self.directory.nodes_from(preferred_leader) {
            if chosen.len() == self.replicas {
                break;
            }
            if usable(id, node) && self.admits(chosen.iter().copied(), node) {
                chosen.push(id);
            }
        }
        chosen
    }
}
