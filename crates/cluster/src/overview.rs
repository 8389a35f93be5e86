//! What a directory says about the health and the load of the whole cluster.

use std::collections::{BTreeMap, BTreeSet};

use loom_units::{Moment, NodeId, Silence};

use crate::balancer::SETTINGS;
use crate::spread::Spread;
use crate::{Directory, Fill, Health, NodeRecord, ShardRecord, Unfitness};

/// The state of the cluster, as one node sees it.
#[derive(Debug)]
pub struct Overview<'a> {
    /// Whether the cluster is founded and every shard that may own a context is served.
    pub ready: bool,
    /// How many more machines may be lost with every context still served.
    pub tolerates: usize,
    /// Whether any one zone may be lost with every context still served. `None` if no node has a zone.
    pub tolerates_zone: Option<bool>,
    /// Whether every context is served, and the cluster tolerates as many losses as it was founded to.
    pub may_restart_a_node: bool,
    /// Whether some shard has most of its replicas on nodes that are up. If none has, no call can be served.
    pub has_any_quorum: bool,
    /// Every shard that is founded, or may yet be.
    pub shards: Vec<ShardSummary<'a>>,
    /// The work of every node.
    pub nodes: BTreeMap<NodeId, NodeSummary>,
    /// The nodes that are down, and have a replica of a shard that is not served.
    pub awaited: BTreeSet<NodeId>,
    /// Whether there are enough machines.
    pub capacity: Capacity,
}

/// How a shard is doing.
#[derive(Debug)]
pub struct ShardSummary<'a> {
    /// Its leader's latest record.
    pub record: &'a ShardRecord,
    /// Whether it is served, and by all its replicas.
    pub state: ShardState,
    /// The replicas that the leader vouched for, and that have neither gone down nor restarted since.
    pub healthy: Vec<NodeId>,
    /// The most of those that can all dial each other. Only they are sure to elect a leader without this one.
    pub connected: Vec<NodeId>,
}

/// Whether a shard is served, and by all its replicas.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ShardState {
    /// All its replicas are healthy.
    Serving,
    /// It serves, with some replicas missing or out of each other's reach.
    Degraded,
    /// It has never had a leader.
    Founding,
    /// It has no leader, or no quorum.
    Unavailable,
}

/// A node's work: that of the shards which it leads.
#[derive(Clone, Debug, Default)]
pub struct NodeSummary {
    /// Shards that it leads.
    pub leads: usize,
    /// Replicas that it has.
    pub replicas: usize,
    /// Contexts that it serves.
    pub contexts: u64,
    /// Events that it runs each second.
    pub events_per_s: f32,
    /// The cores that their calls need.
    pub work: f32,
    /// The cores that it has for calls.
    pub capacity: f32,
    /// The mean load of its lanes.
    pub load: f32,
    /// The mean share of its cores that is in use.
    pub cpu: f32,
    /// Memory taken by resident contexts.
    pub resident_bytes: u64,
    /// The share of the memory allowed for them that is taken.
    pub memory: f32,
}

/// The cores that the cluster has, and those that its load calls for.
#[derive(Clone, Copy, Debug)]
pub struct Capacity {
    /// The cores of the nodes that take work.
    pub cores: usize,
    /// How many of them are busy.
    pub cores_used: f32,
    /// How many would carry the load with room to spare.
    pub cores_wanted: usize,
    /// How many machines could fail, the largest first, before the others had no room for their work.
    pub spare_machines: usize,
    /// What follows from that.
    pub advice: Advice,
}

/// Whether to add machines.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Advice {
    /// Cores or disks are short, or there are too few machines for every replica.
    NeedsMore,
    /// Neither.
    Enough,
    /// A node could be drained.
    CouldShrink,
}

impl<'a> Overview<'a> {
    /// Sums up a directory.
    pub fn of(directory: &'a Directory) -> Self {
        let wanted = directory.config().map_or(0, |config| config.replicas());
        let may_be_founded =
            |shard: &ShardRecord| directory.is_up(shard.preferred_leader) || Some(shard.id) == directory.root_shard();
        let shards =
            directory.shards().filter(|shard| shard.is_founded() || (!shard.is_abandoned() && may_be_founded(shard)));
        let shards: Vec<_> = shards.map(|shard| ShardSummary::of(directory, shard, wanted)).collect();
        // Only the root owns anything before it has had a leader.
        let owners = shards
            .iter()
            .filter(|shard| shard.state != ShardState::Founding || Some(shard.record.id) == directory.root_shard());
        let has_root = directory.root_shard().is_some_and(|root| directory.shard(root).is_some());
        let ready = has_root && owners.clone().all(ShardSummary::is_served);
        let spare = owners.clone().map(|shard| shard.spare_machines(directory)).min();
        let has_zones = directory.nodes().any(|(_, node)| node.is_up() && node.zone.is_some());
        let tolerates_zone = has_zones.then(|| ready && owners.clone().all(|shard| shard.tolerates_zone(directory)));
        let awaited = owners.filter(|shard| !shard.is_served()).flat_map(|shard| shard.awaited(directory)).collect();
        let nodes = summarize_nodes(directory, &shards);
        let tolerates = spare.filter(|_| ready).unwrap_or(0);
        let may_restart_a_node = ready && tolerates >= wanted / 2;
        let capacity = Capacity::of(directory, &nodes, wanted, may_restart_a_node);
        let has_any_quorum = shards
            .iter()
            .map(|shard| &shard.record.members)
            .any(|members| members.iter().filter(|&&id| directory.is_up(id)).count() * 2 > members.len());
        Self { ready, tolerates, tolerates_zone, may_restart_a_node, has_any_quorum, shards, nodes, awaited, capacity }
    }

    /// How many shards have no leader, or no quorum.
    pub fn unavailable_shards(&self) -> usize {
        self.shards.iter().filter(|shard| shard.state == ShardState::Unavailable).count()
    }

    /// How many are [full](ShardSummary::is_full).
    pub fn full_shards(&self) -> usize {
        self.shards.iter().filter(|shard| shard.is_full()).count()
    }

    /// Whether every context is served, and all the replicas that a node has are healthy.
    pub fn has_caught_up(&self, node: NodeId) -> bool {
        let mut founded = self.shards.iter().filter(|shard| shard.state != ShardState::Founding);
        self.ready && founded.all(|shard| !shard.record.members.contains(&node) || shard.healthy.contains(&node))
    }
}

impl<'a> ShardSummary<'a> {
    /// The members that are not up. Replicas may have dropped a declaration that the directory still has, so a member that is said
    /// to be lost is among them for as long as a new declaration could help.
    fn awaited(&self, directory: &Directory) -> Vec<NodeId> {
        let members = self.record.members.iter().filter_map(|&id| directory.node(id));
        let absent: Vec<_> = members.filter(|node| !node.is_up()).collect();
        let are_too_many = 2 * absent.len() >= self.record.members.len();
        absent.into_iter().filter(|node| node.health == Health::Down || !are_too_many).map(|node| node.id()).collect()
    }

    fn of(directory: &Directory, record: &'a ShardRecord, wanted: usize) -> Self {
        let healthy: Vec<_> = directory.healthy_replicas(record).collect();
        let connected = directory.largest_connected(&healthy);
        let state = if !record.is_founded() {
            ShardState::Founding
        } else if !healthy.contains(&record.leader) || healthy.len() * 2 <= record.members.len() {
            ShardState::Unavailable
        } else if connected.len() < wanted.max(record.members.len()) {
            ShardState::Degraded
        } else {
            ShardState::Serving
        };
        Self { record, state, healthy, connected }
    }

    /// Whether it has a leader and a quorum.
    pub fn is_served(&self) -> bool {
        matches!(self.state, ShardState::Serving | ShardState::Degraded)
    }

    /// Whether it refuses the events that add data, and only those.
    pub fn is_full(&self) -> bool {
        self.record.flags.full && self.state != ShardState::Unavailable
    }

    /// Whether it could do without the replica on `node`: that is one too many, or some other node may take it.
    pub fn could_move(&self, now: Moment, node: NodeId, directory: &Directory) -> bool {
        let (members, wanted) = (&self.record.members, directory.config().map_or(0, |config| config.replicas()));
        let (spread, others) = (Spread::new(now, directory, wanted), members.iter().copied().filter(|&id| id != node));
        let is_new = |id| directory.steady_since(id).is_some_and(|since| now - since < Silence::Hopeless.after());
        let may_take_it = |id, other: &NodeRecord| other.takes_replicas() || other.is_starting() && is_new(id);
        let is_parted = |id| self.connected.iter().any(|&fellow| fellow != node && directory.are_parted(id, fellow));
        let mut outsiders =
            directory.nodes().filter(|&(id, other)| may_take_it(id, other) && !members.contains(&id) && !is_parted(id));
        others.clone().count() >= wanted || outsiders.any(|(_, other)| spread.admits(others.clone(), other))
    }

    /// Whether it keeps a quorum without any one zone. A node that has no label may be in that zone too.
    fn tolerates_zone(&self, directory: &Directory) -> bool {
        let zones = || self.connected.iter().filter_map(|&id| directory.node(id)?.zone.as_ref());
        let left = zones().map(|lost| zones().filter(|&zone| zone != lost).count()).min();
        left.is_some_and(|left| left * 2 > self.record.members.len())
    }

    /// How many machines may be lost, those with most replicas first, before it has no quorum. With fewer members than
    /// the cluster config asks for, that is less than it promised.
    fn spare_machines(&self, directory: &Directory) -> usize {
        let nodes = self.connected.iter().filter_map(|&id| directory.node(id));
        let machines: BTreeSet<_> = nodes.map(|node| node.failure_unit()).collect();
        machines.len().saturating_sub(self.record.members.len() / 2 + 1)
    }
}

fn summarize_nodes(directory: &Directory, shards: &[ShardSummary]) -> BTreeMap<NodeId, NodeSummary> {
    let mut nodes: BTreeMap<_, _> = directory.nodes().map(|(id, _)| (id, NodeSummary::default())).collect();
    let mut lanes_counted = BTreeSet::new();
    for ShardSummary { record, healthy, .. } in shards {
        for member in &record.members {
            nodes.entry(*member).and_modify(|node| node.replicas += 1);
        }
        // A shard's record may come before that of its leader.
        let Some((leader, node)) = directory.node(record.leader).zip(nodes.get_mut(&record.leader)) else { continue };
        node.leads += usize::from(record.is_founded());
        node.contexts = node.contexts.saturating_add(record.load.contexts);
        if healthy.contains(&record.leader) {
            node.events_per_s += record.load.events_per_s;
            node.resident_bytes = node.resident_bytes.saturating_add(record.load.resident_bytes);
            node.work += record.load.work;
            // Shards that share a lane each report the whole lane.
            if lanes_counted.insert((record.leader, record.id.lane().index(leader.lanes))) {
                node.capacity += record.load.capacity;
                node.load += record.load.lane / leader.lanes as f32;
                node.cpu += record.load.cpu / leader.lanes as f32;
                node.memory += record.load.memory / leader.lanes as f32;
            }
        }
    }
    nodes
}

impl Capacity {
    fn of(directory: &Directory, nodes: &BTreeMap<NodeId, NodeSummary>, replicas: usize, is_whole: bool) -> Self {
        let (mut cores, mut cores_used, mut full_lanes, mut smallest) = (0, 0.0, 0.0, usize::MAX);
        let mut machines = BTreeMap::new();
        for (id, node) in directory.nodes() {
            cores_used += nodes[&id].cpu * node.lanes as f32;
            full_lanes += nodes[&id].load * node.lanes as f32;
            // More machines would not help a fork to open.
            if node.takes_work() || node.is_up() && !node.draining && node.fitness.unfit == Some(Unfitness::ClosedFork)
            {
                cores += node.lanes;
                smallest = smallest.min(node.lanes);
                *machines.entry(node.failure_unit()).or_default() += nodes[&id].capacity;
            }
        }
        let for_load = (full_lanes / SETTINGS.level).ceil() as usize;
        let cores_wanted = for_load.max(replicas * if cores == 0 { 1 } else { smallest });
        let disks = Disks::of(directory);
        let advice = if cores_wanted > cores || machines.len() < replicas || disks.are_crowded() {
            Advice::NeedsMore
        } else if is_whole
            && cores - cores_wanted >= smallest.max(cores / 4)
            && disks.could_spare_one()
            && Places::of(directory.nodes().map(|(_, node)| node)).could_spare_one(replicas)
        {
            Advice::CouldShrink
        } else {
            Advice::Enough
        };
        let spare_machines =
            spare_machines(machines.into_values().collect(), nodes.values().map(|node| node.work).sum());
        Self { cores, cores_used, cores_wanted, spare_machines, advice }
    }
}

/// How many nodes that take work each machine has, by its zone.
struct Places<'a>(BTreeMap<Option<&'a str>, BTreeMap<&'a str, usize>>);

impl<'a> Places<'a> {
    fn of(nodes: impl Iterator<Item = &'a NodeRecord>) -> Self {
        let mut zones = BTreeMap::<_, BTreeMap<_, _>>::new();
        for node in nodes.filter(|node| node.takes_work()) {
            *zones.entry(node.zone.as_deref()).or_default().entry(node.failure_unit()).or_default() += 1;
        }
        Self(zones)
    }

    /// Whether any one node could go. Each replica must still have a machine, and a zone that may be lost now must stay so.
    fn could_spare_one(&self, replicas: usize) -> bool {
        let places = |per_zone: usize, shrunk: Option<Option<&str>>| -> usize {
            let in_zone = |(zone, machines): (&Option<&str>, &BTreeMap<&str, usize>)| {
                let loses_one = shrunk == Some(*zone) && machines.values().any(|&nodes| nodes == 1);
                usize::min(machines.len() - usize::from(loses_one), per_zone)
            };
            self.0.iter().map(in_zone).sum()
        };
        let minority = (replicas / 2).max(1);
        let per_zone = if places(minority, None) >= replicas { minority } else { replicas };
        self.0.keys().all(|&zone| places(per_zone, Some(zone)) >= replicas)
    }
}

/// The disks of the nodes that take work.
struct Disks {
    /// None if some size is unknown.
    budgets: Option<Vec<u64>>,
    /// What they must hold once every shard has all its replicas there, and the most of one shard.
    needed: u64,
    largest_shard: u64,
}

impl Disks {
    fn of(directory: &Directory) -> Self {
        let budgets = directory.nodes().filter(|(_, node)| node.takes_work()).map(|(_, node)| node.disk_bytes);
        let shards = directory.shards().map(|shard| shard.load.stored_bytes);
        let replicas = directory.config().map_or(0, |config| config.replicas() as u64);
        let needed = shards.clone().sum::<u64>().saturating_mul(replicas);
        Self { budgets: budgets.collect(), needed, largest_shard: shards.max().unwrap_or(0) }
    }

    fn total(budgets: &[u64]) -> u64 {
        budgets.iter().copied().fold(0, u64::saturating_add)
    }

    fn are_crowded(&self) -> bool {
        self.budgets.as_ref().is_some_and(|budgets| self.needed > Fill::Crowded.of(Self::total(budgets)))
    }

    /// Whether any one could go. The others must then have the planned room, and each of them room for any shard beside that.
    fn could_spare_one(&self) -> bool {
        let Some(budgets) = &self.budgets else { return true };
        let (Some(&smallest), Some(&largest)) = (budgets.iter().min(), budgets.iter().max()) else { return false };
        let left = Self::total(budgets) - largest;
        let on_smallest = (self.needed as f64 * smallest as f64 / left.max(1) as f64) as u64;
        self.needed <= Fill::Planned.of(left) && on_smallest + self.largest_shard <= Fill::Drain.of(smallest)
    }
}

/// How many of the machines with these `capacities` could fail before `work` took the others past the balancer's edge.
fn spare_machines(mut capacities: Vec<f32>, work: f32) -> usize {
    capacities.sort_by(f32::total_cmp);
    let mut headroom = 0.0;
    let last_needed = capacities.iter().position(|capacity| {
        headroom += capacity * SETTINGS.edge;
        headroom >= work
    });
    last_needed.map_or(0, |at| capacities.len() - 1 - at)
}

#[test]
fn no_node_is_spared_whose_machine_or_zone_a_replica_needs() {
    let could_spare_one = |labels: &str| {
        let node = |label: &str| NodeRecord {
            machine: label.into(),
            zone: label.split_once('-').map(|(zone, _)| zone.into()),
            ..NodeRecord::default()
        };
        Places::of(Vec::from_iter(labels.split(' ').map(node)).iter()).could_spare_one(5)
    };
    for enough in ["1 2 3 4 5 6", "1 1 2 2 3 3 4 4 5 5", "a-1 a-2 b-1 b-2 c-1 c-2", "a-1 a-2 a-3 b-1 b-2 b-3"] {
        assert!(could_spare_one(enough), "{enough}");
    }
    for too_few in ["1 2 3 4 5", "1 1 2 2 3 3 4 4 5", "a-1 a-2 a-3 b-1 b-2 b-3 c-1"] {
        assert!(!could_spare_one(too_few), "{too_few}");
    }
}

#[test]
fn the_largest_machines_are_taken_to_fail_first() {
    let spare = |work| spare_machines(vec![1.0, 4.0, 1.0, 1.0, 1.0], work);
    assert_eq!([0.0, 1.0, 2.0, 3.0, 3.2, 9.0].map(spare), [4, 3, 2, 1, 0, 0]);
}
