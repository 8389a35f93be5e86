//! Sends the facts that events record to their feeds, as few and large follow-ups.
//!
//! Facts gather in memory, and become one follow-up for each feed before their events' batch is sealed. So they commit with their
//! events, and from then on they fail over, move, are backed up and arrive exactly once as any follow-up does. They must also be
//! [flushed](Spool::flush) before a snapshot or a move cuts the shard's history.
//!
//! The follow-ups' sender is a *carrier*: an address of this shard where no context lives, so that no context's limits count them.
//! Each feed has its own, so that one which is out of reach takes no room from another.
//!
//! No committed fact is ever dropped. A feed for which the shard has [`limits::SPOOLED_FACT_BYTES`] is *full*, and a run that would
//! record there is refused, and so holds no lock while it waits. Delivery needs no such run, so a full feed always drains. What has
//! passed that check is kept beyond the bound: the rest of a batch, open intents, and the carriers that a move brings.

use std::collections::BTreeMap;

use compact_str::CompactString;
use loom_protocol::backup::SPOOL_KIND;
use loom_protocol::facts::{APPEND, address_of};
use loom_protocol::{Encoding, Path, Payload, Stamp};

use super::follow_ups::FollowUps;
use crate::core::Core;
use crate::fact::FactChunk;
use crate::limits;
use crate::records::{FollowUp, Pending};
use crate::state::layout::{DORMANT, FOLLOW_UP, FOLLOW_UP_COUNT};
use crate::state::{Slot, State};

/// With so much gathered, the chunks are flushed at once. The log must know of all that is large.
const CHUNK_BYTES: usize = 64 << 10;
/// A carrier takes no more from here on, since a move or a restore must have room for its page.
const CARRIER_BYTES: usize = limits::STATE_BYTES;

#[derive(Default)]
pub(crate) struct Spool {
    /// Each with its feed's name.
    chunks: Vec<(CompactString, FactChunk)>,
    bytes: usize,
    /// The context of the first of those facts.
    origin: Option<Path>,
    /// By their feeds.
    carriers: BTreeMap<CompactString, Carriers>,
    /// The carriers that have yet to be counted.
    found: Vec<Path>,
}

/// Those of one feed. Failovers and moves can leave a shard with several.
#[derive(Default)]
struct Carriers {
    /// The one that takes new chunks.
    current: Option<Path>,
    /// Each with at least the bytes that it has on their way.
    loads: BTreeMap<Path, usize>,
}

impl Carriers {
    fn may_be_full(&self) -> bool {
        self.loads.values().sum::<usize>() >= limits::SPOOLED_FACT_BYTES
    }

    /// A carrier that a restore has yet to wake does not count, or the restore's own events could wait for it.
    ///
    /// If the loads were exact at the last turn, no page is read for this. One that is not in memory has not changed.
    fn is_full(&mut self, state: &mut State, were_exact: bool) -> bool {
        self.loads.retain(|carrier, load| {
            if were_exact && !state.is_in_memory(carrier) {
                return state.map.owns(carrier);
            }
            let cells = state.open(carrier).map(|slot| &state.pages[slot].cells);
            let awake = cells.filter(|cells| cells.get(DORMANT).is_none());
            *load = awake.map_or(0, |cells| cells.bytes_between(FOLLOW_UP, FOLLOW_UP_COUNT));
            *load > 0
        });
        self.may_be_full()
    }

    /// The last carrier is kept while it can be, since only one sender's follow-ups keep their order.
    fn open(&mut self, state: &mut State, feed: &str, origin: &Path) -> Slot {
        let open_with_room = |state: &mut State, carrier: &Path| {
            state.open_unless_frozen(carrier).filter(|&slot| state.pages[slot].cells.bytes() < CARRIER_BYTES)
        };
        if let Some(slot) = self.current.as_ref().and_then(|carrier| open_with_room(state, carrier)) {
            return slot;
        }
        let top = state.map.route(origin).map_or_else(|| origin.clone(), |route| route.prefix.clone());
        let beneath =
            |path: &Path| path.child(SPOOL_KIND, feed).ok().filter(|path| path.as_str().len() <= limits::PATH_BYTES);
        let vacant = std::iter::successors(beneath(&top), beneath).find_map(|path| open_with_room(state, &path));
        let slot = vacant.or_else(|| state.open_unless_frozen(origin));
        let slot = slot.expect("facts are flushed before their contexts are frozen");
        self.current = Some(state.pages[slot].path.clone());
        slot
    }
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
            let carrier = self.carriers.entry(feed.clone()).or_default().open(&mut core.state, &feed, &origin);
            chunk.id = core.state.tick();
            follow_ups.enqueue_paced(core, carrier, follow_up(&feed, &chunk));
            self.note_load(&mut core.state, &feed, carrier);
        }
    }

    /// Has a sender counted that a new leader has found, a move brings or a restore has woken, if it is a carrier.
    pub(super) fn note_sender(&mut self, sender: &Path) {
        if matches!(sender.last(), Some((SPOOL_KIND, _))) {
            self.found.push(sender.clone());
        }
    }

    fn note_load(&mut self, state: &mut State, feed: &str, carrier: Slot) {
        let (carriers, page) = (self.carriers.entry(feed.into()).or_default(), &state.pages[carrier]);
        carriers.loads.insert(page.path.clone(), page.cells.bytes());
        if carriers.may_be_full() && !state.full_feeds.contains(feed) && carriers.is_full(state, false) {
            state.full_feeds.insert(feed.into());
        }
    }

    /// Brings the full feeds up to date. It must follow each delivery, before pages leave memory.
    #[inline]
    pub(super) fn review(&mut self, state: &mut State) {
        if !self.found.is_empty() || !state.full_feeds.is_empty() {
            self.count_again(state);
        }
    }

    #[cold]
    fn count_again(&mut self, state: &mut State) {
        for path in std::mem::take(&mut self.found) {
            if state.arriving_by(&path).is_some() {
                self.found.push(path);
            } else if let Some(((_, feed), carrier)) = path.last().zip(state.open(&path)) {
                self.note_load(state, feed, carrier);
            }
        }
        let mut full = std::mem::take(&mut state.full_feeds);
        full.retain(|feed| self.carriers.get_mut(feed).is_some_and(|carriers| carriers.is_full(state, true)));
        state.full_feeds = full;
    }
}

/// The follow-up that takes one fact of the event at `stamp` to its feed, as the chunk `id`.
pub fn follow_up_of_fact(id: Stamp, stamp: Stamp, fact: &[u8]) -> Pending {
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
