//! What an engine does about retirements, its own shard's and others'. [`crate::retirement`] has the protocol.

use std::collections::BTreeSet;
use std::sync::Arc;

use loom_units::{Now, ShardId};

use crate::Engine;
use crate::message::{AttemptId, Bequest, BetweenShards};
use crate::retirement::Closing;
use crate::routes::RetiredShards;
use crate::txn::abortion;

impl Engine {
    /// Whether the shard owns no address.
    pub fn owns_nothing(&self) -> bool {
        self.map().all(|route| route.shard != self.parts.core.shard)
    }

    /// Whether a subtree is on its way from here.
    pub fn is_giving(&self) -> bool {
        !self.parts.outgoing_moves.is_empty()
    }

    /// Closes the shard for good, unless it is the root or still has something. It then retires by itself.
    pub fn close(&mut self, now: Now) {
        let root = self.parts.core.routes.borrow().root;
        let is_done = self.owns_nothing() && self.is_settled() && !self.is_within_event();
        if is_done && !self.is_closed() && root.is_some_and(|root| root != self.parts.core.shard) {
            self.retirement.closing = Some(Closing::begin(&mut self.parts.core.state.log));
            self.next_tick = now.moment;
        }
    }

    /// Whether it has closed, in this term or an earlier one.
    pub fn is_closed(&self) -> bool {
        self.retirement.closing.is_some()
    }

    /// The shards that are known to have retired. Returns whether that is news, on which its next writes may rest.
    pub fn handle_retirements(&mut self, now: Now, retired: &RetiredShards) -> bool {
        let state = &mut *self.parts.core.state;
        if retired.is_empty() || Arc::ptr_eq(state.map.retired(), retired) {
            return false;
        }
        state.map.learn_of_retired(retired.clone());
        self.reliances.forget(|shard| retired.contains(&shard), &mut state.log);
        self.next_tick = now.moment;
        true
    }

    /// Every other shard that its stored state names.
    pub fn named_shards(&self) -> BTreeSet<ShardId> {
        let mut named = BTreeSet::from_iter(self.map().map(|route| route.shard));
        named.extend(self.reliances.all().map(|(_, shard, _)| shard));
        named.extend(self.others_attempts().map(|attempt| attempt.shard));
        named.extend(self.parts.coordinator.unconfirmed().map(|(_, shard)| shard));
        named.remove(&self.parts.core.shard);
        named
    }

    /// At the root shard: the retirements that have committed since the last call, each with its date in Unix ms. A term begins
    /// with the latest of earlier terms.
    pub fn take_retired(&mut self) -> Vec<(ShardId, u64)> {
        self.retirement.table.take_committed(&self.parts.core.state.log)
    }

    /// At the root shard: has this shard's retirement told again, if it has ever retired.
    pub fn recall_retirement(&mut self, shard: ShardId) {
        self.retirement.table.recall(&mut self.parts.core, shard);
    }

    pub(crate) fn handle_bequest(&mut self, from: ShardId, bequest: Bequest) {
        let core = &mut self.parts.core;
        if !core.is_root_shard() || from == core.shard || core.state.log.is_full() || !core.has_disk_capacity() {
            return;
        }
        let state = &mut *core.state;
        bequest.routes.iter().for_each(|route| state.map.inherit(route, &mut state.log));
        if let Some(last) = bequest.routes.last() {
            core.outbox.to_shard_after_commit(from, BetweenShards::Inherited(Box::new(last.prefix.clone())));
        } else {
            self.reliances.inherit(bequest.reliances.into_iter().filter(|&(shard, _)| shard != core.shard));
            self.retirement.table.add(core, from);
        }
    }

    pub(crate) fn handle_inherited(&mut self, last: loom_protocol::Path) {
        if let Some(closing) = &mut self.retirement.closing {
            closing.handle_inherited(last);
            self.next_tick = self.parts.core.now.moment;
        }
    }

    /// Returns whether it is to be called again soon.
    pub(crate) fn advance_retirements(&mut self) -> bool {
        let core = &mut self.parts.core;
        if let Some(closing) = &mut self.retirement.closing {
            closing.bequeath(core, &self.reliances);
        }
        let (retired, root) = (core.state.map.retired().clone(), core.routes.borrow().root);
        let Some(root) = root.filter(|_| !retired.is_empty()) else { return self.is_closed() };
        let aborted = BTreeSet::from_iter(self.others_attempts().filter(|attempt| retired.contains(&attempt.shard)));
        for attempt in aborted {
            self.handle_from_shard(attempt.shard, abortion(attempt));
        }
        let unconfirmed = self.parts.coordinator.unconfirmed().filter(|(_, shard)| retired.contains(shard));
        for (attempt, shard) in Vec::from_iter(unconfirmed) {
            self.handle_from_shard(shard, BetweenShards::Resolved(attempt));
        }
        let (is_closed, state) = (self.is_closed(), &mut *self.parts.core.state);
        is_closed || state.map.pass_by_retired(root, &mut state.log)
    }

    /// The attempts whose end it waits to hear of.
    fn others_attempts(&self) -> impl Iterator<Item = AttemptId> {
        let parts = &self.parts;
        parts
            .participant
            .attempts()
            .chain(parts.core.state.arriving.keys().copied())
            .chain(parts.snapshot_reads.attempts())
    }
}
