//! Changes a placement rule or a ban so that the change outlasts a failure, and outranks every one that was answered before it.
//!
//! Gossip alone would do neither, since it takes time and starts from one node's memory. So each is a register that is
//! kept by the nodes of the root shard's replicas: a majority of them is asked what it has saved, and a majority then
//! saves the new record with a higher version. Gossip tells all other nodes, and so those that get such a replica later.

use std::collections::BTreeSet;

use loom_cluster::{Directive, Membership, Record};
use loom_units::{LaneKey, NodeId, Now};

use crate::control::Effect;
use crate::network::control_message::{Message, TaskId};

#[derive(Debug)]
pub(super) struct DirectiveChange {
    pub(super) directive: Directive,
    /// The new record, once a majority has said what it must outrank.
    published: Option<Record>,
    /// The nodes that have answered since the start, or since the record was published.
    answered: BTreeSet<NodeId>,
}

impl DirectiveChange {
    pub(super) fn new(directive: Directive) -> Self {
        Self { directive, published: None, answered: BTreeSet::new() }
    }

    pub(super) fn is_published(&self) -> bool {
        self.published.is_some()
    }

    /// `node` has this record for the target or subject on its disk. The directory must have been told of it.
    pub(super) fn handle_saved(&mut self, node: NodeId, saved: Option<&Record>) {
        if self.published.as_ref().is_none_or(|published| saved.is_some_and(|it| Directive::is_covered(published, it)))
        {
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
            self.published = Some(membership.direct(now, &self.directive));
            self.answered.clear();
        }
        for node in keepers.into_iter().filter(|node| !self.answered.contains(node)) {
            let message =
                Message::SaveDirective { task_id, directive: self.directive.clone(), record: self.published.clone() };
            effects.push(Effect::Send(node, LaneKey::FIRST, message));
        }
        false
    }
}
