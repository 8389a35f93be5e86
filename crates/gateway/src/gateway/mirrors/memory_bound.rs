//! Bounds the memory that all of a lane's views take together. The largest is not counted, so any one view fits.
//!
//! When room is short, the views' histories go first. They only spare a snapshot to a copy that is behind, and a small view
//! that is busy has far more of history than of entries.
//!
//! If that is not enough, each view's bytes are split among its viewers, and the views go that only the largest users have.
//! So a player who mirrors many loses his own, and not one that he shares with somebody modest.

use std::collections::BTreeMap;

use loom_protocol::{Overload, Timeouts};

use super::Mirrors;
use crate::gateway::client_outbox::ClientOutbox;

pub(super) struct MemoryBound {
    bound: usize,
    used: usize,
    /// What the largest view took when room was last short.
    largest: usize,
}

impl MemoryBound {
    pub(super) fn new(bound: usize) -> Self {
        Self { bound, used: 0, largest: 0 }
    }

    pub(super) fn change(&mut self, old: usize, new: usize) {
        self.used = self.used + new - old;
    }

    fn is_over(&self, bound: usize) -> bool {
        self.used.saturating_sub(self.largest) > bound
    }
}

impl Mirrors {
    /// If room is short, frees an eighth of it, since this looks at every mirror.
    pub(super) fn evict_to_fit(&mut self, clients: &mut ClientOutbox) {
        if !self.memory_bound.is_over(self.memory_bound.bound) {
            return;
        }
        debug_assert_eq!(self.memory_bound.used, self.topics.values().map(|topic| topic.bytes).sum::<usize>());
        let target = self.memory_bound.bound - self.memory_bound.bound / 8;
        for history_bytes in [self.memory_bound.bound / 2 / self.topics.len(), 0] {
            // A picking that lost its steps would go on as a snapshot, of which the beginning is missing.
            for topic in self.topics.values_mut().filter(|topic| topic.picking.is_none()) {
                topic.assembly.limit_history(history_bytes, &mut self.deferred_drop);
                let bytes = topic.assembly.bytes();
                self.memory_bound.change(std::mem::replace(&mut topic.bytes, bytes), bytes);
            }
            self.memory_bound.largest =
                self.topics.values().map(|topic| topic.bytes).max().expect("only a view takes room");
            if !self.memory_bound.is_over(target) {
                return;
            }
        }
        // Servers and operators have no name, and count as one user.
        let mut usage = BTreeMap::<Option<&str>, usize>::new();
        for topic in self.topics.values() {
            for mirror in topic.mirrors.values() {
                *usage.entry(mirror.viewer.name()).or_default() += topic.bytes / topic.mirrors.len();
            }
        }
        let mut ranked = Vec::from_iter(self.topics.iter().map(|(context, topic)| {
            let min_usage = topic.mirrors.values().map(|mirror| usage[&mirror.viewer.name()]).min();
            (min_usage, topic.bytes, context.clone())
        }));
        ranked.sort_unstable_by(|a, b| b.cmp(a));
        let largest = (0..ranked.len()).max_by_key(|&at| ranked[at].1).expect("only a view takes room");
        ranked.remove(largest);

        let error = Overload::Views.error(Timeouts::STANDARD);
        for (_, _, context) in ranked {
            if !self.memory_bound.is_over(target) {
                break;
            }
            for id in Vec::from_iter(self.topics[&context].mirrors.keys().copied()) {
                self.end(clients, id, error.clone());
            }
        }
    }
}
