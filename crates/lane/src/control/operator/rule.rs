//! Changes a placement rule so that the change outlasts a failure, and outranks every one that was answered before it.
//!
//! Gossip alone would do neither, since it takes time and starts from one node's memory. So a rule is a register that is
//! kept by the nodes of the root shard's replicas: a majority of them is asked what it has saved, and a majority then
//! saves the new rule with a higher version. Gossip tells all other nodes, and so those that get such a replica later.

use std::collections::BTreeSet;

use loom_cluster::{Membership, Place, RuleRecord};
use loom_units::{LaneKey, NodeId, Now};

use crate::control::Effect;
use crate::control_message::{Message, TaskId};

#[derive(Debug)]
pub(super) struct RuleChange {
    target: String,
    place: Option<Place>,
    /// The new rule, once a majority has said what it must outrank.
    published: Option<RuleRecord>,
    /// The nodes that have answered since the start, or since the rule was published.
    answered: BTreeSet<NodeId>,
}

impl RuleChange {
    pub(super) fn new(target: String, place: Option<Place>) -> Self {
        Self { target, place, published: None, answered: BTreeSet::new() }
    }

    /// `node` has this rule for the target on its disk. The directory must have been told of it.
    pub(super) fn handle_saved(&mut self, node: NodeId, saved: Option<&RuleRecord>) {
        if saved.map(RuleRecord::rank) >= self.published.as_ref().map(RuleRecord::rank) {
            self.answered.insert(node);
        }
    }

    /// Returns whether a majority has saved the change.
    pub(super) fn advance(
        &mut self,
        now: Now,
        task_id: TaskId,
        membership: &mut Membership,
        effects: &mut Vec<Effect>,
    ) -> bool {
        let directory = membership.directory();
        let root = directory.root_shard().and_then(|root| directory.shard(root));
        let keepers = root.map(|root| root.members.clone()).unwrap_or_default();
        if keepers.iter().filter(|node| self.answered.contains(node)).count() * 2 > keepers.len() {
            if self.published.is_some() {
                return true;
            }
            self.published = Some(membership.set_rule(now, self.target.clone(), self.place.clone()));
            self.answered.clear();
        }
        for node in keepers.into_iter().filter(|node| !self.answered.contains(node)) {
            let message = Message::SaveRule { task_id, target: self.target.clone(), rule: self.published.clone() };
            effects.push(Effect::Send(node, LaneKey::FIRST, message));
        }
        false
    }
}
