//! The follow-ups that are on their way in a standalone world. They arrive one at a time, in an order that does not
//! depend on which shards sent them.

use std::collections::{BTreeMap, VecDeque};
use std::rc::Rc;

use compact_str::CompactString;
use loom_protocol::Path;
use loom_units::ShardId;

use crate::message::Request;

/// A follow-up's sender, its receiver, and its number among theirs.
type Id = (CompactString, Path, u64);

/// A request, and who is to get the response.
pub(super) type Delivery = (ShardId, Rc<Request>);

#[derive(Default)]
pub(super) struct FollowUps {
    /// The latest sending of each.
    waiting: BTreeMap<Id, Delivery>,
    order: VecDeque<Id>,
    /// Those that have come since the last was taken.
    new: Vec<Id>,
    running: Option<Id>,
}

impl FollowUps {
    /// Hands the request back if it repeats the one that is running, which has had its place in the order.
    pub(super) fn add(&mut self, from: ShardId, request: Rc<Request>) -> Option<Delivery> {
        let id = (request.caller.subject.clone(), request.call.to.clone(), request.call.seq);
        if self.running.as_ref() == Some(&id) {
            return Some((from, request));
        }
        if self.waiting.insert(id.clone(), (from, request)).is_none() {
            self.new.push(id);
        }
        None
    }

    /// The next to run, once the last has ended.
    pub(super) fn take_next(&mut self) -> Option<Delivery> {
        self.new.sort_unstable();
        self.order.extend(self.new.drain(..));
        self.running = self.order.pop_front();
        self.waiting.remove(self.running.as_ref()?)
    }
}
