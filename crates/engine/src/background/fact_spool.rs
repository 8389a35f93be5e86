//! Sends the facts that events record to their feeds, as few and large follow-ups.
//!
//! Facts gather in memory, and become one follow-up for each feed before their events' batch is sealed. So they commit with their
//! events, and from then on they fail over, move, are backed up and arrive exactly once as any follow-up does. They must also be
//! [flushed](Spool::flush) before a snapshot or a move cuts the shard's history.
//!
//! The follow-ups' sender is a *carrier*: an address of this shard where no context lives, so that no context's limits count them.
//! Each feed has its own, so that one which is out of reach takes no room from another.

use std::collections::BTreeMap;

use compact_str::CompactString;
use loom_protocol::backup::SPOOL_KIND;
use loom_protocol::facts::{APPEND, address_of};
use loom_protocol::{Encoding, Path, Payload, Stamp};

use super::follow_ups::FollowUps;
use super::follow_ups::pending::{FollowUp, Pending};
use crate::core::Core;
use crate::fact::FactChunk;
use crate::limits;
use crate::state::{Slot, State};

/// With so much gathered, the chunks are flushed at once. The log must know of all that is large.
const CHUNK_BYTES: usize = 64 << 10;

#[derive(Default)]
pub(crate) struct Spool {
    /// Each with its feed's name.
    chunks: Vec<(CompactString, FactChunk)>,
    bytes: usize,
    /// The context of the first of those facts.
    origin: Option<Path>,
    /// By their feeds.
    carriers: BTreeMap<CompactString, Path>,
}

impl Spool {
    #[inline]
    pub(crate) fn is_empty(&self) -> bool {
        self.chunks.is_empty()
    }

    #[inline]
    pub(super) fn is_full(&self) -> bool {
        self.bytes >= CHUNK_BYTES
    }

    /// Takes in a feed's name and a record, as [`Scope::record`](crate::Scope::record) has encoded them.
    pub(super) fn add(&mut self, context: &Path, stamp: Stamp, fact: &[u8]) {
        let (feed, record) = split(fact);
        let place = self.chunks.iter().rposition(|(name, chunk)| name == feed && chunk.records.len() < CHUNK_BYTES);
        let place = place.unwrap_or_else(|| {
            self.chunks.push((feed.into(), FactChunk::default()));
            self.chunks.len() - 1
        });
        self.chunks[place].1.push(stamp, record);
        self.bytes += fact.len();
        self.origin.get_or_insert_with(|| context.clone());
    }

    /// Logs all that has gathered.
    pub(super) fn flush(&mut self, core: &mut Core, follow_ups: &mut FollowUps) {
        let Some(origin) = self.origin.take() else { return };
        self.bytes = 0;
        for (feed, mut chunk) in std::mem::take(&mut self.chunks) {
            let carrier = self.open_carrier(&mut core.state, &feed, &origin);
            chunk.id = core.state.tick();
            // Play never waits for a feed. Its consumers are told how many records they have missed.
            if core.state.pages[carrier].cells.bytes() > limits::PENDING_FOLLOW_UP_BYTES {
                chunk.records = Vec::new();
            }
            follow_ups.enqueue_paced(core, carrier, follow_up(&feed, &chunk));
        }
    }

    /// The last carrier is kept while it can be, since only one sender's follow-ups keep their order.
    fn open_carrier(&mut self, state: &mut State, feed: &str, origin: &Path) -> Slot {
        if let Some(slot) = self.carriers.get(feed).and_then(|carrier| state.open_unless_frozen(carrier)) {
            return slot;
        }
        let top = state.map.route(origin).map_or_else(|| origin.clone(), |route| route.prefix.clone());
        let vacant = top.child(SPOOL_KIND, feed).ok().filter(|path| path.as_str().len() <= limits::PATH_BYTES);
        let found =
            vacant.into_iter().chain([origin.clone()]).find_map(|path| Some((state.open_unless_frozen(&path)?, path)));
        let (slot, carrier) = found.expect("facts are flushed before their contexts are frozen");
        self.carriers.insert(feed.into(), carrier);
        slot
    }
}

/// The follow-up that takes one fact of the event at `stamp` to its feed, as the chunk `id`.
pub(crate) fn follow_up_of_fact(id: Stamp, stamp: Stamp, fact: &[u8]) -> Pending {
    let ((feed, record), mut chunk) = (split(fact), FactChunk { id, ..FactChunk::default() });
    chunk.push(stamp, record);
    let time_ms = chunk.records().next().map_or(0, |(_, record)| record.time_ms);
    follow_up(feed, &chunk).dated(time_ms)
}

fn split(fact: &[u8]) -> (&str, &[u8]) {
    postcard::take_from_bytes(fact).expect("a fact begins with its feed")
}

fn follow_up(feed: &str, chunk: &FactChunk) -> Pending {
    let to = address_of(feed).expect("a feed's name is checked when the application is made");
    let args = Payload::from_value(Encoding::Binary, chunk).expect("a chunk can be encoded");
    Pending::new(FollowUp { to, method: APPEND.into(), args }, false)
}
