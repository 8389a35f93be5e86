//! Tells when a draining node can be destroyed. The replica placers of its shards do the draining.
//!
//! An operator may destroy every machine whose drain has succeeded. So each shard in which the node keeps a replica must
//! have a quorum on nodes that are not draining at all.
//!
//! Gossip can't show that, since it may be late with the news of another drain. So those nodes are asked, and only once
//! this one is known to be draining. Of several drains, the last to begin then counts on none of the others' nodes.
//!
//! Nor can a shard's record show that the node has no replica, since its leader may have stalled while adding one. So a draining
//! node begins no replica, and itself lists those that it has.

use std::collections::BTreeSet;
use std::time::Duration;

use loom_cluster::{Directory, NodeRecord, Overview, ShardState, ShardSummary};
use loom_gateway::network::control_message::{Message, TaskId};
use loom_units::{GenerationId, LaneKey, Moment, NodeId, ShardId};
use serde_json::json;

use super::Progress;
use super::error::ApiError;
use crate::control::{Effect, name_of};

/// If no replica could be moved for this long, the drain has got as far as it will.
const STUCK_AFTER: Duration = Duration::from_secs(8);
/// Drains that begin together learn of each other only later, so each keeps looking whether its replicas have room.
const CHECK_ROOM_EVERY: Duration = Duration::from_secs(1);

#[derive(Debug)]
pub(super) struct Drain {
    pub(super) node: NodeId,
    /// Of the process that was asked to drain. A restart undoes it.
    generation: GenerationId,
    last_headway: Moment,
    check_room_at: Moment,
    /// The nodes that have said that they are not draining.
    staying: BTreeSet<NodeId>,
}

impl Drain {
    pub(super) fn new(now: Moment, node: &NodeRecord) -> Self {
        Self {
            node: node.id(),
            generation: node.generation,
            last_headway: now,
            check_room_at: now,
            staying: BTreeSet::new(),
        }
    }

    pub(super) fn handle_staying(&mut self, node: NodeId) {
        self.staying.insert(node);
    }

    /// Succeeds once `node` leads nothing, has no replica that could be elsewhere, and is needed for no quorum.
    pub(super) fn advance(
        &mut self,
        now: Moment,
        task_id: TaskId,
        node: &NodeRecord,
        directory: &Directory,
        effects: &mut Vec<Effect>,
    ) -> Progress {
        if node.generation != self.generation {
            return Err(ApiError::unavailable("the node has restarted, which ends a drain"));
        } else if !node.draining {
            effects.push(Effect::Send(self.node, LaneKey::FIRST, Message::Drain { generation: self.generation }));
            return Ok(None);
        } else if now >= self.check_room_at {
            self.check_room_at = now + CHECK_ROOM_EVERY;
            check_room(now, node, directory)?;
        }
        let overview = Overview::of(directory);
        let hosted: Vec<_> = overview.shards.iter().filter(|shard| has_replica(self.node, shard)).collect();
        let movable: Vec<_> = hosted.iter().filter(|shard| shard.could_move(now, self.node, directory)).collect();
        // A placer moves a working replica only while all the others work.
        if hosted.iter().any(|shard| shard.record.learner.is_some())
            || movable.iter().any(|shard| shard.state == ShardState::Serving)
        {
            self.last_headway = now;
        }
        let is_stuck = now - self.last_headway > STUCK_AFTER;
        if !movable.is_empty() && !is_stuck {
            return Ok(None);
        } else if !is_accounted_for(node, directory) {
            let refusal = format!(
                "do not stop {} yet: it may have a replica that is being added or removed, and whose shard has not said so. \
                 See `loom status`, start the missing nodes, and try again",
                node.name
            );
            return if is_stuck { Err(ApiError::unavailable(refusal)) } else { Ok(None) };
        }

        let others: BTreeSet<_> = hosted.iter().flat_map(|shard| working_replicas(shard, directory)).collect();
        let unasked = others.difference(&self.staying);
        effects.extend(unasked.map(|&other| Effect::Send(other, LaneKey::FIRST, Message::AskIfStaying(task_id))));
        match hosted.iter().find(|shard| self.is_needed(shard, directory)) {
            None => Ok(Some(json!({ "node": node.name, "copies": hosted.len() }))),
            Some(_) if !is_stuck => Ok(None),
            Some(shard) => Err(self.refusal(now, shard, directory)),
        }
    }

    fn is_needed(&self, shard: &ShardSummary, directory: &Directory) -> bool {
        let staying = working_replicas(shard, directory).filter(|node| self.staying.contains(node));
        (shard.record.is_founded() && shard.record.leader == self.node) || !is_quorum(staying.count(), shard)
    }

    /// A shard that lacks machines needs an operator. One whose other replicas are only away may come right by itself.
    fn refusal(&self, now: Moment, shard: &ShardSummary, directory: &Directory) -> ApiError {
        let (name, id) = (name_of(directory, self.node), shard.record.id.0);
        let is_leaving = |id| directory.node(id).is_some_and(|node| node.is_up() && node.draining);
        let may_stay = shard.record.members.iter().filter(|&&id| !is_leaving(id)).count();
        if is_quorum(may_stay, shard) || shard.could_move(now, self.node, directory) {
            return ApiError::unavailable(format!(
                "do not stop {name} yet: shard {id:016x} needs it for a quorum, since other replicas are down, behind or \
                 out of reach. See `loom status`, start the missing nodes or new ones, and try again"
            ));
        }
        let message = format!(
            "do not stop {name}: shard {id:016x} has no quorum without the nodes that are draining, and no other machine \
             may take the replica, since a machine holds one of a shard's and, among three or more zones, a zone two. Start \
             more nodes and drain it again, or restart it to use it again"
        );
        ApiError::new(409, "node_needed", message)
    }
}

/// Refuses a drain for which the other nodes' disks have no room.
pub(super) fn check_room(now: Moment, node: &NodeRecord, directory: &Directory) -> Result<(), ApiError> {
    let Some(shard) = directory.shard_without_room(now, node.id()).filter(|_| directory.is_in_a_shard(node.id()))
    else {
        return Ok(());
    };
    let state = if node.draining { "It goes on draining until it is restarted" } else { "It is not draining" };
    let message = format!(
        "do not stop {}: no other node's disk has room for the {} MiB of shard {:016x}. {state}. Start more nodes, or give \
         them larger disks, and drain it again",
        node.name,
        shard.load.stored_bytes.div_ceil(1 << 20),
        shard.id.0
    );
    Err(ApiError::new(409, "no_room", message))
}

/// Whether a draining node has got that far, by gossip alone.
pub(super) fn is_drained(now: Moment, node: NodeId, overview: &Overview, directory: &Directory) -> bool {
    if !directory.node(node).is_some_and(|node| is_accounted_for(node, directory)) {
        return false;
    }
    overview.shards.iter().filter(|shard| has_replica(node, shard)).all(|shard| {
        let is_moving = shard.record.learner.is_some() || shard.state == ShardState::Serving;
        let is_leading = shard.record.is_founded() && shard.record.leader == node;
        !is_leading
            && is_quorum(working_replicas(shard, directory).count(), shard)
            && !(is_moving && shard.could_move(now, node, directory))
    })
}

/// The nodes whose drain could not finish as things are, by gossip alone.
pub(super) fn needed_nodes(now: Moment, overview: &Overview, directory: &Directory) -> Vec<NodeId> {
    let mut needed = BTreeSet::new();
    for shard in &overview.shards {
        if !is_quorum(working_replicas(shard, directory).count().saturating_sub(1), shard) {
            let may_move =
                |node: &NodeId| shard.state == ShardState::Serving && shard.could_move(now, *node, directory);
            needed.extend(working_replicas(shard, directory).filter(|node| !may_move(node)));
        }
    }
    needed.into_iter().collect()
}

/// Whether a draining node has listed its replicas, and the shards' records know of each.
fn is_accounted_for(node: &NodeRecord, directory: &Directory) -> bool {
    let is_known = |&shard: &ShardId| {
        directory.shard(shard).is_some_and(|it| it.is_abandoned() || it.holders().any(|holder| holder == node.id()))
    };
    node.fitness.replicas_left.as_ref().is_some_and(|shards| shards.iter().all(is_known))
}

fn has_replica(node: NodeId, shard: &ShardSummary) -> bool {
    shard.record.holders().any(|holder| holder == node)
}

/// The replicas that work together, and whose nodes take work. A shard that is being founded has nobody to vouch for them yet.
fn working_replicas(shard: &ShardSummary, directory: &Directory) -> impl Iterator<Item = NodeId> {
    let replicas = if shard.record.is_founded() { &shard.connected } else { &shard.record.members };
    replicas.iter().copied().filter(|&id| directory.node(id).is_some_and(NodeRecord::takes_work))
}

fn is_quorum(replicas: usize, shard: &ShardSummary) -> bool {
    replicas * 2 > shard.record.members.len()
}
