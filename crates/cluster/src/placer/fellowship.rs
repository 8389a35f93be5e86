//! Which of a shard's replicas can be counted on: those whose nodes are fit, and can all dial each other.

use std::collections::BTreeMap;

use loom_replica::View;
use loom_units::{Moment, NodeId};

use super::{GRACE, ReplicaPlacer, Step};
use crate::fitness::links_between;
use crate::{Directory, NodeRecord, ShardRecord, Unfitness, Urgency};

#[derive(Debug, Default)]
pub(super) struct Fellowship {
    reviewed: Moment,
    /// The healthy replicas that can't dial all the others, or be dialled by them, and since when.
    parted: BTreeMap<NodeId, Moment>,
    /// The members whose nodes have been unfit for the grace period.
    long_unfit: Vec<NodeId>,
    /// The healthy replicas that are to stay, and that a new one must reach.
    core: Vec<NodeId>,
}

impl Fellowship {
    pub(super) fn review(&mut self, now: Moment, record: &ShardRecord, directory: &Directory) {
        let is_long_unfit = |&id: &NodeId| {
            directory.node(id).is_some_and(|node| node.is_up() && !node.fitness.is_sound())
                && directory.judged_since(id).is_some_and(|since| now - since > GRACE)
        };
        self.long_unfit = record.members.iter().copied().filter(is_long_unfit).collect();
        let is_leaving = |id| self.long_unfit.contains(&id) || directory.node(id).is_some_and(|node| node.draining);
        let mut healthy = Vec::from_iter(record.healthy.iter().map(|&(id, _)| id));
        healthy.sort_by_key(|&id| (is_leaving(id), id != record.preferred_leader, id != record.leader));
        self.core = directory.largest_connected(&healthy);
        healthy.retain(|id| !self.core.contains(id));
        self.core.retain(|&id| !is_leaving(id));
        self.parted = healthy.into_iter().map(|id| (id, self.parted.get(&id).copied().unwrap_or(now))).collect();
        self.reviewed = now;
    }

    pub(super) fn is_long_parted(&self, node: NodeId) -> bool {
        self.parted.get(&node).is_some_and(|&since| self.reviewed - since > GRACE)
    }

    /// Whether a member's replica should go, although it may work.
    pub(super) fn is_misfit(&self, node: NodeId) -> bool {
        self.long_unfit.contains(&node) || self.is_long_parted(node)
    }

    /// Whether nothing is known to part `new` from the replicas that are to stay, if `old` goes.
    pub(super) fn would_reach(&self, new: NodeId, old: Option<NodeId>, directory: &Directory) -> bool {
        !self.core.iter().any(|&fellow| Some(fellow) != old && directory.are_parted(new, fellow))
    }
}

impl ReplicaPlacer {
    /// The links that must be [vetted](crate::Membership::vet) before this step is taken. The step has already allowed for
    /// those that are known to be broken.
    pub fn links_to_vet(&self, step: Step, directory: &Directory) -> Vec<(NodeId, NodeId)> {
        let (new, old) = match step {
            Step::Replace { old, new } => (new, Some(old)),
            Step::Add(new) => (new, None),
            Step::HandOver(_) | Step::Remove(_) => return Vec::new(),
        };
        let leader = self.record.leader;
        // The leader may vouch for a replica whose node gossip has missed, and nobody dials such a node.
        let others = self.fellowship.core.iter().copied().filter(|&id| id != leader && Some(id) != old);
        let fellows = others.filter(|&id| directory.is_up(id)).chain([leader]);
        links_between(new, &Vec::from_iter(fellows.filter(|&id| !directory.are_parted(new, id)))).collect()
    }

    /// That of the links which are vetted for its next step.
    pub fn urgency(&self, directory: &Directory) -> Urgency {
        let is_short = directory.config().is_some_and(|config| self.fellowship.core.len() < config.replicas());
        if is_short { Urgency::Repair } else { Urgency::Routine }
    }

    /// Whether a healthy replica is one to hand the lead to.
    pub(super) fn may_lead(&self, node: NodeId, directory: &Directory) -> bool {
        directory.node(node).is_some_and(NodeRecord::takes_work) && !self.fellowship.parted.contains_key(&node)
    }

    /// Whether the learner still deserves a vote. One that has only restarted keeps what it has been sent.
    pub(super) fn may_keep_learner(&self, learner: NodeId, view: &View, directory: &Directory) -> bool {
        let is_unfit = |node: &NodeRecord| !node.fitness.is_sound() && node.fitness.unfit != Some(Unfitness::Starting);
        let is_needed = directory.config().is_some_and(|config| self.record.healthy.len() < config.replicas());
        !directory.node(learner).is_some_and(|node| node.is_up() && (node.draining || is_unfit(node)))
            && (is_needed || self.fellowship.would_reach(learner, view.members.leaving, directory))
    }
}
