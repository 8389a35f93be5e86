//! The requests that a lane's gateway has for the lane's own engines. They need no envelopes, and each engine gets its own in one run.

use std::rc::Rc;

use loom_engine::Request;
use loom_units::ShardId;

/// A lane leads few shards, so a search beats a hash.
#[derive(Default)]
pub struct OwnRequests {
    /// Those from `used` on are empty, and are kept for their memory.
    runs: Vec<(ShardId, Vec<Rc<Request>>)>,
    used: usize,
}

impl OwnRequests {
    #[inline]
    pub fn is_empty(&self) -> bool {
        self.used == 0
    }

    #[inline]
    pub(crate) fn add(&mut self, shard: ShardId, request: Rc<Request>) {
        let at = self.runs[..self.used].iter().position(|run| run.0 == shard).unwrap_or_else(|| self.begin_run(shard));
        self.runs[at].1.push(request);
    }

    fn begin_run(&mut self, shard: ShardId) -> usize {
        match self.runs.get_mut(self.used) {
            Some(run) => run.0 = shard,
            None => self.runs.push((shard, Vec::new())),
        }
        self.used += 1;
        self.used - 1
    }

    /// Trades an empty list for one shard's requests, and returns that shard.
    #[inline]
    pub fn take_run(&mut self, into: &mut Vec<Rc<Request>>) -> Option<ShardId> {
        assert!(into.is_empty(), "requests would go to the wrong shard");
        self.used = self.used.checked_sub(1)?;
        let (shard, requests) = &mut self.runs[self.used];
        std::mem::swap(requests, into);
        Some(*shard)
    }
}
