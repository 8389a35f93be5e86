//! The follow-ups that have been sent, and how many more each receiving shard may be sent.
//!
//! One event may start a hundred thousand queues. If all left at once they would overfill the link, time out, and leave at
//! once again. So queues wait in line for their shard. Each shard has a line of its own, so a dead one holds up no other.

use std::collections::{BTreeMap, VecDeque};

use loom_units::{HashMap, ShardId};

use crate::message::RequestId;

/// A shard is sent no further follow-ups while it owes the answers to so many, or to so many bytes.
pub(crate) const MAX_REQUESTS: usize = 1024;
const MAX_BYTES: usize = 4 << 20;

/// `Q` names a queue.
pub(in crate::background) struct InFlight<Q> {
    requests: HashMap<RequestId, Sending<Q>>,
    loads: BTreeMap<ShardId, Load<Q>>,
    is_unbounded: bool,
}

struct Sending<Q> {
    queue: Q,
    /// The shard and the bytes that it counts for, until it is answered or overdue.
    counted: Option<(ShardId, usize)>,
}

struct Load<Q> {
    requests: usize,
    bytes: usize,
    line: VecDeque<Q>,
}

impl<Q> Load<Q> {
    fn has_capacity(&self) -> bool {
        self.requests < MAX_REQUESTS && self.bytes < MAX_BYTES
    }
}

impl<Q> Default for InFlight<Q> {
    fn default() -> Self {
        Self { requests: HashMap::default(), loads: BTreeMap::new(), is_unbounded: false }
    }
}

impl<Q> InFlight<Q> {
    pub(in crate::background) fn lift_bounds(&mut self) {
        self.is_unbounded = true;
    }

    pub(in crate::background) fn queue_of(&self, request: RequestId) -> Option<&Q> {
        self.requests.get(&request).map(|sending| &sending.queue)
    }

    /// Whether a queue may send to `shard`. One that does not come from the head of its line may not pass that.
    pub(in crate::background) fn may_send(&self, shard: ShardId, was_in_line: bool) -> bool {
        self.is_unbounded
            || self.loads.get(&shard).is_none_or(|load| load.has_capacity() && (was_in_line || load.line.is_empty()))
    }

    pub(in crate::background) fn insert(&mut self, request: RequestId, queue: Q, shard: ShardId, bytes: usize) {
        self.stop_counting(request);
        self.requests.insert(request, Sending { queue, counted: Some((shard, bytes)) });
        let load = self.load_of(shard);
        load.requests += 1;
        load.bytes += bytes;
    }

    /// Gives the request's place to another. Its answer is still taken.
    pub(in crate::background) fn stop_counting(&mut self, request: RequestId) {
        if let Some((shard, bytes)) = self.requests.get_mut(&request).and_then(|sending| sending.counted.take()) {
            let load = self.load_of(shard);
            load.requests -= 1;
            load.bytes -= bytes;
        }
    }

    pub(in crate::background) fn remove(&mut self, request: RequestId) {
        self.stop_counting(request);
        self.requests.remove(&request);
    }

    pub(in crate::background) fn join_line(&mut self, shard: ShardId, queue: Q) {
        self.load_of(shard).line.push_back(queue);
    }

    /// Takes a queue from the head of a line whose shard has room.
    pub(in crate::background) fn next_in_line(&mut self) -> Option<Q> {
        self.loads.values_mut().filter(|load| load.has_capacity()).find_map(|load| load.line.pop_front())
    }

    pub(in crate::background) fn forget_idle_shards(&mut self) {
        self.loads.retain(|_, load| load.requests > 0 || !load.line.is_empty());
    }

    fn load_of(&mut self, shard: ShardId) -> &mut Load<Q> {
        self.loads.entry(shard).or_insert_with(|| Load { requests: 0, bytes: 0, line: VecDeque::new() })
    }
}
