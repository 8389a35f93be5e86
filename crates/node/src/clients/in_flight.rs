//! Counts the calls that a connection has given its lane, which answers each of them once, duplicates included.
//!
//! Most calls are answered in the order in which they came, and far below any limit, where it does not matter which are
//! duplicates. Those pass through a queue, and are never looked up.

use std::collections::VecDeque;
use std::hash::BuildHasher;
use std::time::Duration;

use loom_protocol::{Call, Reply};
use loom_units::{HashMap, Moment};

/// Lanes answer within five seconds. This only guards against a count that drifts.
const LONGEST_CALL: Duration = loom_protocol::Timeouts::STANDARD.forgotten();

/// A call with larger arguments is always looked up, so that its duplicates do not count as memory.
const MAX_QUEUED_BYTES: usize = 1024;

#[derive(Default)]
pub(super) struct InFlight {
    /// The latest calls, each with a hash of its event's id.
    in_order: VecDeque<(u64, Event)>,
    /// The others, by that hash.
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
        self.events.is_empty() && self.in_order.is_empty()
    }

    pub(super) fn bytes(&self) -> usize {
        self.bytes
    }

    /// Notes that a call is owed a reply. Returns false if that must be an error, since the connection has `limit` events
    /// in flight or, if this is a duplicate, that many duplicates.
    #[inline]
    pub(super) fn add(&mut self, call: &Call, now: Moment, limit: usize) -> bool {
        let (key, bytes) = (self.key(&call.client, call.seq), call.args.bytes.len());
        let event = Event { arrived: now, duplicates: 0, bytes: bytes as u32 };
        self.bytes += bytes;
        if self.in_order.len() + self.events.len() + self.duplicates < limit && bytes <= MAX_QUEUED_BYTES {
            self.in_order.push_back((key, event));
            return true;
        }
        while let Some((key, earlier)) = self.in_order.pop_front() {
            self.file(key, earlier);
        }
        if self.file(key, event) { self.duplicates <= limit } else { self.events.len() <= limit }
    }

    /// Puts a call where it can be looked up. Returns whether it is a duplicate.
    fn file(&mut self, key: u64, call: Event) -> bool {
        let Some(event) = self.events.get_mut(&key) else {
            self.events.insert(key, call);
            return false;
        };
        event.duplicates += 1;
        self.duplicates += 1;
        self.bytes -= call.bytes as usize;
        true
    }

    /// Notes a reply, and returns when its call arrived.
    #[inline]
    pub(super) fn answer(&mut self, reply: &Reply) -> Option<Moment> {
        let key = self.key(&reply.client, reply.seq);
        if self.events.is_empty() || !self.events.contains_key(&key) {
            loop {
                let (first, event) = self.in_order.pop_front()?;
                if first == key {
                    self.bytes -= event.bytes as usize;
                    return Some(event.arrived);
                }
                self.file(first, event);
            }
        }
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
        while let Some((key, event)) = self.in_order.pop_front_if(|(_, event)| now - event.arrived >= LONGEST_CALL) {
            self.file(key, event);
        }
        for (_, event) in self.events.extract_if(|_, event| now - event.arrived >= LONGEST_CALL) {
            self.duplicates -= event.duplicates as usize;
            self.bytes -= event.bytes as usize;
        }
        if self.is_empty() {
            self.events.shrink_to_fit();
            self.in_order.shrink_to_fit();
        }
    }

    #[inline]
    fn key(&self, client: &str, seq: u64) -> u64 {
        self.events.hasher().hash_one((client, seq))
    }
}

#[test]
fn limits_and_bytes_are_kept_in_whatever_order_calls_are_repeated_and_answered() {
    use loom_protocol::{CallError, Encoding, ErrorCode, Path, Payload};

    const LIMIT: usize = 6;
    let (mut in_flight, mut owed, mut random) = (InFlight::default(), Vec::new(), loom_units::Random(1));
    for _ in 0..10_000 {
        if random.below(20) >= owed.len() as u64 {
            let (seq, args) = (random.below(10), Payload::empty_object(Encoding::Json));
            let call = Call { client: "c".into(), seq, at: 0, ack: 0, to: Path::root(), event: "e".into(), args };
            let is_duplicate = owed.contains(&seq);
            owed.push(seq);
            let events = owed.iter().collect::<std::collections::BTreeSet<_>>().len();
            let count = if is_duplicate { owed.len() - events } else { events };
            assert_eq!(in_flight.add(&call, Moment(0), LIMIT), count <= LIMIT);
            continue;
        }
        let answers = if random.below(10) == 0 { owed.len() } else { 1 };
        for _ in 0..answers {
            let seq = owed.remove(random.below(owed.len() as u64) as usize);
            let outcome = CallError::new(ErrorCode::Expired, "").into();
            let reply = Reply { client: "c".into(), seq, outcome, via: None, lane: None, stages: None, window: None };
            assert!(in_flight.answer(&reply).is_some());
        }
        assert_eq!((in_flight.is_empty(), in_flight.bytes() == 0), (owed.is_empty(), owed.is_empty()));
    }
}
