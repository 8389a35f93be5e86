//! Bounds the memory that all of a lane's views take together. The largest is not counted, so any one view fits.
//!
//! Each view's bytes are split among its viewers. When room is short, the views go that only the largest users have. So
//! a player who mirrors many loses his own, and not one that he shares with somebody modest.

use std::collections::BTreeMap;

use loom_protocol::{CallError, ErrorCode};

use super::Mirrors;
use crate::gateway::client_outbox::ClientOutbox;

const COME_BACK_AFTER_MS: u32 = 2000;

pub(super) struct Room {
    bound: usize,
    used: usize,
    /// What the largest view took when room was last short.
    largest: usize,
}

impl Room {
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
    pub(super) fn make_room(&mut self, clients: &mut ClientOutbox) {
        if !self.room.is_over(self.room.bound) {
            return;
        }
        // Servers and operators have no name, and count as one user.
        let mut usage = BTreeMap::<Option<&str>, usize>::new();
        for topic in self.topics.values() {
            for mirror in topic.mirrors.values() {
                *usage.entry(mirror.viewer.name()).or_default() += topic.bytes / topic.mirrors.len();
            }
        }
        let mut ranked = Vec::from_iter(self.topics.iter().map(|(context, topic)| {
            let least_usage = topic.mirrors.values().map(|mirror| usage[&mirror.viewer.name()]).min();
            (least_usage, topic.bytes, context.clone())
        }));
        ranked.sort_unstable_by(|a, b| b.cmp(a));
        let largest = (0..ranked.len()).max_by_key(|&at| ranked[at].1).expect("only a view takes room");
        self.room.largest = ranked.remove(largest).1;

        let error = CallError::new(ErrorCode::Overloaded, "this node has no memory for so many views: mirror fewer");
        let error = CallError { after_ms: Some(COME_BACK_AFTER_MS), ..error };
        for (_, _, context) in ranked {
            if !self.room.is_over(self.room.bound - self.room.bound / 8) {
                break;
            }
            for id in Vec::from_iter(self.topics[&context].mirrors.keys().copied()) {
                self.end(clients, id, error.clone());
            }
        }
    }
}
