//! Takes an operator's declaration that nodes are lost to each replica that has no leader.
//!
//! No replica passes it on. So every lane of every other node is asked how its replicas stand, and is then told, until the shards
//! of the named nodes serve or the request ends. Lanes are asked, and not the shards' members, since this node's list of those may be old.
//!
//! The replicas that wait may be left over from a group that has been replaced, and the lost nodes may be the only ones among them
//! that knew. So each is told what every other replica of its shard has committed, and none is told while the nodes that have not
//! answered could be a quorum. The later nodes may be unknown here. But then one of the replicas that wait has an old disk, so each
//! is also told whose disks any replica has seen further on than they are.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use loom_cluster::{Directory, Membership, ShardRecord};
use loom_gateway::network::control_message::{Latest, Message, Stance, Stances, TaskId, Testimony};
use loom_units::{LaneKey, Moment, NodeId, ShardId};
use serde_json::json;

use super::{ApiError, Progress, known_node};
use crate::control::{Effect, name_of};

const ASK_INTERVAL: Duration = Duration::from_millis(100);
/// Lanes are asked less often in a large cluster.
const ASK_INTERVAL_PER_NODE: Duration = Duration::from_millis(1);

#[derive(Debug)]
pub(super) struct Declaration {
    nodes: Vec<NodeId>,
    /// In the same order. The directory may lack some.
    names: Vec<String>,
    /// Each lane's latest answer.
    answers: BTreeMap<(NodeId, LaneKey), Stances>,
    next_ask: Moment,
    /// A lane has had time to answer and to be told once it has been asked three times.
    rounds: u32,
}

impl Declaration {
    pub(super) fn new(now: Moment, names: &[String]) -> Self {
        let named = BTreeMap::from_iter(names.iter().map(|name| (NodeId::of(name), name.clone())));
        let (nodes, names) = named.into_iter().unzip();
        Self { nodes, names, answers: BTreeMap::new(), next_ask: now, rounds: 0 }
    }

    pub(super) fn handle_stances(&mut self, from: (NodeId, LaneKey), stances: Stances) {
        self.answers.insert(from, stances);
    }

    pub(super) fn advance(
        &mut self,
        now: Moment,
        is_late: bool,
        task_id: TaskId,
        membership: &mut Membership,
        effects: &mut Vec<Effect>,
    ) -> Progress {
        if let Some(&running) = self.nodes.iter().find(|&&node| membership.directory().is_up(node)) {
            let name = name_of(membership.directory(), running);
            return Err(ApiError::new(409, "node_up", format!("{name} is up. To retire it, run: loom drain {name}")));
        }
        if let Err(unknown) = self.check_names(membership.directory()) {
            let mut up = membership.directory().nodes().filter(|(_, record)| record.is_up());
            if is_late || up.all(|(node, record)| self.has_answered(node, record.lanes)) {
                return Err(unknown);
            } else if now >= self.next_ask {
                self.ask(now, task_id, membership.directory(), effects);
            }
            return Ok(None);
        }
        // Gossip may have brought a later record of the dead process.
        self.nodes.iter().for_each(|&node| membership.declare_lost(now, node));
        let directory = membership.directory();
        let has_nameless = |it: &Testimony| it.fellows.iter().any(|&node| directory.node(node).is_none());
        let nameless =
            BTreeSet::from_iter(self.testimonies().filter(|(_, it)| has_nameless(it)).map(|(_, it)| it.shard));
        let is_affected = |shard: &&ShardRecord| {
            (shard.is_founded() || Some(shard.id) == directory.root_shard())
                && (shard.members.iter().any(|it| self.nodes.contains(it)) || nameless.contains(&shard.id))
        };
        let serving: BTreeSet<_> =
            self.stances().filter(|(.., it)| *it == Stance::Serves).map(|(shard, ..)| shard).collect();
        let waiting: Vec<_> = directory.shards().filter(is_affected).filter(|it| !serving.contains(&it.id)).collect();
        let names = &self.names;
        // A blackout may have kept the news of a shard's founding from this node.
        let has_untold_stranger = self.stances().any(|(shard, _, stance)| {
            matches!(stance, Stance::Lacks(_)) && !directory.shard(shard).is_some_and(ShardRecord::is_founded)
        });
        if waiting.is_empty() && !has_untold_stranger && self.rounds >= 3 {
            return Ok(Some(json!({ "nodes": names, "serving": true })));
        }
        if is_late {
            let (untold, unheard) = (self.untold(&waiting, directory), self.unheard_quorum(directory));
            if untold.is_empty() {
                return Ok(Some(json!({ "nodes": names, "serving": false })));
            }
            let old = self.old_disks().into_iter().map(|node| name_of(directory, node));
            let old: Vec<_> = old.filter(|name| untold.contains(name)).collect();
            if !old.is_empty() {
                let why = format!(
                    "some contexts have no leader, and {} must have started from an old disk or image: other nodes have seen \
                     later writes there. The cluster may have gone on since, with nodes that these don't know. Start those \
                     nodes, or put the right disks back. If all of them are gone, restore a backup or see: loom rescue --help",
                    old.join(", ")
                );
                return Err(ApiError::new(409, "old_disk", why));
            }
            let obstacle = match unheard {
                Some(unheard) => format!("{} have not answered, and may have gone on with them", unheard.join(", ")),
                None => format!("their replicas on {} have not taken the declaration", untold.join(", ")),
            };
            let why = format!(
                "some contexts have no leader, and {obstacle}. Try again once those nodes run and can be reached, or \
                 name them too if they are lost"
            );
            return Err(ApiError::new(503, "awaiting_replicas", why));
        }
        if now >= self.next_ask {
            self.ask(now, task_id, directory, effects);
        }
        Ok(None)
    }

    /// A blackout may have come before any node had saved a name. Its id is then known only to its fellow replicas.
    fn check_names(&self, directory: &Directory) -> Result<(), ApiError> {
        let is_member =
            |node| directory.is_in_a_shard(node) || self.testimonies().any(|(_, it)| it.fellows.contains(&node));
        let mut others = self.names.iter().filter(|name| !is_member(NodeId::of(name)));
        others.try_for_each(|name| known_node(directory, name).map(drop))
    }

    fn has_answered(&self, node: NodeId, lanes: usize) -> bool {
        (0..lanes).all(|lane| self.answers.contains_key(&(node, LaneKey(lane as u8))))
    }

    fn stances(&self) -> impl Iterator<Item = (ShardId, NodeId, Stance)> {
        self.testimonies().map(|(node, it)| (it.shard, node, it.stance))
    }

    fn testimonies(&self) -> impl Iterator<Item = (NodeId, &Testimony)> {
        self.answers.iter().flat_map(|(&(node, _), all)| all.iter().map(move |testimony| (node, testimony)))
    }

    /// The nodes whose disks are proven old. The proof for one shard holds for all on that disk.
    fn old_disks(&self) -> BTreeSet<NodeId> {
        let mut sightings = BTreeMap::<ShardId, Vec<_>>::new();
        self.testimonies().for_each(|(_, it)| sightings.entry(it.shard).or_default().push(&it.sightings));
        let is_exposed = |it: &Testimony| {
            it.unverified_mark.is_some_and(|end| sightings[&it.shard].iter().any(|seen| seen.expose(end)))
        };
        self.testimonies().filter(|(_, it)| is_exposed(it)).map(|(node, _)| node).collect()
    }

    /// The names of the members of these shards that are not declared lost, and do not hold the declaration.
    fn untold(&self, shards: &[&ShardRecord], directory: &Directory) -> Vec<String> {
        let holders = self.stances().filter(|(.., stance)| *stance == Stance::Holds);
        let holders: BTreeSet<_> = holders.map(|(shard, node, _)| (shard, node)).collect();
        let members = shards.iter().flat_map(|shard| shard.members.iter().map(|&node| (shard.id, node)));
        let untold = members.filter(|member| !self.nodes.contains(&member.1) && !holders.contains(member));
        untold.map(|(_, node)| name_of(directory, node)).collect::<BTreeSet<_>>().into_iter().collect()
    }

    /// The names of the nodes that have replicas, are not declared lost and have not answered, if they could be a shard's quorum.
    fn unheard_quorum(&self, directory: &Directory) -> Option<Vec<String>> {
        let unheard = directory.nodes().filter(|&(node, record)| {
            !self.nodes.contains(&node) && !self.has_answered(node, record.lanes) && directory.is_in_a_shard(node)
        });
        let names: Vec<_> = unheard.map(|(_, record)| record.name.clone()).collect();
        (names.len() > usize::from(directory.config()?.tolerate)).then_some(names)
    }

    /// Nodes that seem to be down are asked too, since this one may have had no news of them.
    fn ask(&mut self, now: Moment, task_id: TaskId, directory: &Directory, effects: &mut Vec<Effect>) {
        self.next_ask = now + ASK_INTERVAL + ASK_INTERVAL_PER_NODE * directory.nodes().len() as u32;
        self.rounds += 1;
        let may_tell = self.unheard_quorum(directory).is_none() && self.check_names(directory).is_ok();
        let old = Vec::from_iter(self.old_disks());
        let mut latest = BTreeMap::<ShardId, Latest>::new();
        self.testimonies().for_each(|(_, it)| latest.entry(it.shard).or_default().learn(&it.latest));
        for (node, record) in directory.nodes().filter(|(node, _)| !self.nodes.contains(node)) {
            for lane in (0..record.lanes).map(|lane| LaneKey(lane as u8)) {
                let stances = self.answers.get(&(node, lane)).into_iter().flatten();
                let lacking = |&Testimony { shard, stance, .. }| match stance {
                    Stance::Lacks(occasion) if may_tell => Some((shard, occasion, latest[&shard].clone())),
                    _ => None,
                };
                let (nodes, occasions) = (self.nodes.clone(), stances.filter_map(lacking).collect());
                effects.push(Effect::Send(
                    node,
                    lane,
                    Message::DeclareLost { task_id, nodes, old: old.clone(), occasions },
                ));
            }
        }
    }
}
