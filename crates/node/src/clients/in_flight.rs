//! Counts the calls that a connection has given its lane, which answers each of them once, duplicates included.

use std::hash::BuildHasher;
use std::time::Duration;

use loom_protocol::{Call, Reply};
use loom_units::{HashMap, Moment};

/// Lanes answer within five seconds. This only guards against a count that drifts.
const LONGEST_CALL: Duration = loom_protocol::Timeouts::STANDARD.forgotten();

#[derive(Default)]
pub(super) struct InFlight {
    /// By a hash of the event's id.
    events: HashMap<u64, Event>,
    duplicates: usize,
    bytes: usize,
}

struct Event {
    arrived: Moment,
    /// How many replies are owed beside the first.
    duplicates: u32,
    /// The size of the arguments that the lane keeps.
    bytes: u32,
}

impl InFlight {
    pub(super) fn is_empty(&self) -> bool {
        self.events.is_empty()
    }

    pub(super) fn bytes(&self) -> usize {
        self.bytes
    }

    /// Notes that a call is owed a reply. Returns false if that must be an error, since the connection has `limit` events
    /// in flight or, if this is a duplicate, that many duplicates.
    #[inline]
    pub(super) fn add(&mut self, call: &Call, now: Moment, limit: usize) -> bool {
        let key = self.key(&call.client, call.seq);
        if let Some(event) = self.events.get_mut(&key) {
            event.duplicates += 1;
            self.duplicates += 1;
            return self.duplicates <= limit;
        }
        self.bytes += call.args.bytes.len();
        self.events.insert(key, Event { arrived: now, duplicates: 0, bytes: call.args.bytes.len() as u32 });
        self.events.len() <= limit
    }

    /// Notes a reply, and returns when its call arrived.
    #[inline]
    pub(super) fn answer(&mut self, reply: &Reply) -> Option<Moment> {
        let key = self.key(&reply.client, reply.seq);
        let event = self.events.remove(&key)?;
        if event.duplicates > 0 {
            self.duplicates -= 1;
            self.events.insert(key, Event { duplicates: event.duplicates - 1, ..event });
        } else {
            self.bytes -= event.bytes as usize;
        }
        Some(event.arrived)
    }

    pub(super) fn review(&mut self, now: Moment) {
        for (_, event) in self.events.extract_if(|_, event| now - event.arrived >= LONGEST_CALL) {
            self.duplicates -= event.duplicates as usize;
            self.bytes -= event.bytes as usize;
        }
        if self.events.is_empty() {
            self.events.shrink_to_fit();
        }
    }

    #[inline]
    fn key(&self, client: &str, seq: u64) -> u64 {
        self.events.hasher().hash_one((client, seq))
    }
}
