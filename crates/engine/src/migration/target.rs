//! The target's side of a move. Pages go straight into the log. Those of a subtree that is not large are also built
//! as they come, since the calls that waited out the pause would else have to load them all at once. Of a large one, the
//! rest is loaded like any other page.

use std::collections::BTreeMap;
use std::time::Duration;

use loom_pages::{Cells, Write, runs, writes};
use loom_protocol::{Path, Stamp};
use loom_units::{HashMap, Moment};

use super::ERASE_BUDGET;
use crate::background::{Background, index_sender};
use crate::core::{Core, Growth, LogLimits};
use crate::message::{AttemptId, BetweenShards, Chunk, MoveError, Offer, Priority, Seal};
use crate::routes::Route;
use crate::state::layout::{DEAD_LETTER_TALLY, INCOMING_MOVES_PAGE, decode, encode, page_key, parse_page_key};
use crate::state::{Barrier, Damaged, Scan, Stops, Subtree, read_table};
use crate::txn::SnapshotReads;

const MAX_MOVES: usize = 32;
/// So many moves are copied at once, not counting those that have taken this long. When a festival ends, dozens of shards send
/// their rooms back at once, and together they would fill the log that the shard's own events need.
const STARTS: (usize, Duration) = (3, Duration::from_millis(100));
/// One source paces its own copies, and is in a hurry if it sends many.
const STARTS_FROM_ONE_SOURCE: usize = 8;
/// Bounds the pages that are built for one move, and so the turn that makes them resident.
const MAX_BUILT_PAGES: usize = 4096;
const MAX_BUILT_BYTES: usize = 8 << 20;
const MAX_EARLY_CHUNKS: usize = 64;
const QUERY_EVERY: Duration = Duration::from_millis(100);

/// The moves to this shard.
pub(crate) struct IncomingMoves {
    moves: BTreeMap<AttemptId, IncomingMove>,
    /// Goes over the pages of the moves that have failed while the disks were short of space. The sweep would take minutes.
    litter: Vec<Scan>,
}

struct IncomingMove {
    subtree: Subtree,
    phase: Phase,
    built: Built,
    query_at: Moment,
}

/// Pages as far as they have come. A later leader has none.
#[derive(Default)]
struct Built {
    pages: HashMap<Path, Cells>,
    /// All that was applied to them. It never falls, so no page is begun after its first writes were passed over.
    bytes: usize,
}

impl Built {
    /// The top page is built whatever the size: it lists every child and nearly every event needs it.
    fn apply(&mut self, path: &Path, is_top: bool, run: &[u8]) -> Option<()> {
        let has_room = self.pages.len() < MAX_BUILT_PAGES && self.bytes < MAX_BUILT_BYTES;
        let may_grow = self.bytes < MAX_BUILT_BYTES && self.pages.contains_key(path);
        if is_top || has_room || may_grow {
            self.bytes += run.len();
            self.pages.entry_ref(path).or_default().apply_run(run).ok()?;
        } else {
            // It would lack this write, so it is left to be loaded like any other page.
            self.pages.remove(path);
        }
        Some(())
    }
}

enum Phase {
    /// Erasing what an earlier stay, or a move that failed, has left of the subtree.
    Clearing(Scan),
    Receiving {
        since: Moment,
        acceptance: u64,
        next: u64,
        early: BTreeMap<u64, Chunk>,
    },
    /// Logged, so that a later leader waits for the decision too.
    Sealed(Seal),
}

/// Calls that the source sends on may get here before its decision does.
fn barrier(owner: AttemptId, subtree: &Subtree) -> Barrier {
    Barrier { owner, subtree: subtree.clone(), priority: Priority::default(), stops: Stops::Everything }
}

impl IncomingMoves {
    pub(crate) fn load(core: &mut Core) -> Result<Self, Damaged> {
        let mut moves = Self { moves: BTreeMap::new(), litter: Vec::new() };
        for (key, value) in read_table(&*core.state.committed, INCOMING_MOVES_PAGE)?.scan(&[]) {
            let (attempt, (subtree, seal)): (AttemptId, (Subtree, Seal)) = (decode(key)?, decode(value)?);
            core.state.barriers.push(barrier(attempt, &subtree));
            moves.add(core, attempt, subtree, Phase::Sealed(seal), core.now.moment);
        }
        Ok(moves)
    }

    pub(crate) fn is_empty(&self) -> bool {
        self.moves.is_empty() && self.litter.is_empty()
    }

    fn add(&mut self, core: &mut Core, attempt: AttemptId, subtree: Subtree, phase: Phase, query_at: Moment) {
        core.state.arriving.insert(attempt, subtree.clone());
        self.moves.insert(attempt, IncomingMove { subtree, phase, built: Built::default(), query_at });
    }

    /// Ends a move here, with its barrier.
    fn remove(&mut self, core: &mut Core, attempt: AttemptId) -> Option<IncomingMove> {
        let incoming = self.moves.remove(&attempt)?;
        core.state.arriving.remove(&attempt);
        core.lift_barrier(attempt);
        Some(incoming)
    }

    /// `is_leaving` says that a move from this shard overlaps the offered subtree.
    pub(crate) fn handle_offer(&mut self, core: &mut Core, offer: Offer, is_leaving: bool) {
        if self.moves.contains_key(&offer.attempt) {
            return;
        }
        let is_arriving = self.moves.values().any(|incoming| incoming.subtree.overlaps(&offer.prefix));
        let is_busy = is_leaving || is_arriving || self.moves.len() >= MAX_MOVES;
        core.kinds.add(&core.builds, &mut core.state.log);
        // Gossip brings the kinds that it lacks in a moment.
        if is_busy || core.state.map.owns(&offer.prefix) || !core.kinds.has_all(&offer.kinds) {
            return core
                .outbox
                .to_shard(offer.attempt.shard, BetweenShards::Accept(offer.attempt, Err(MoveError::Busy)));
        }
        let phase = Phase::Clearing(Scan::new(&core.state, page_key(&offer.prefix)));
        let subtree = Subtree { prefix: offer.prefix, holes: offer.holes };
        self.add(core, offer.attempt, subtree, phase, core.now.moment + QUERY_EVERY);
    }

    /// Returns whether there is more to clear at once.
    pub(crate) fn advance(&mut self, core: &mut Core) -> bool {
        let (now, mut more) = (core.now.moment, self.erase_litter(core));
        let is_new = |it: &&IncomingMove| matches!(it.phase, Phase::Receiving { since, .. } if now - since < STARTS.1);
        let mut starting = self.moves.values().filter(is_new).count();
        let mut sources = self.moves.keys().map(|attempt| attempt.shard);
        let first = sources.next();
        let most = if sources.all(|source| Some(source) == first) { STARTS_FROM_ONE_SOURCE } else { STARTS.0 };
        for (&attempt, incoming) in &mut self.moves {
            let Phase::Clearing(scan) = &mut incoming.phase else { continue };
            if !scan.is_ready(&core.state) || starting >= most {
                continue;
            }
            starting += 1;
            let keys: Vec<_> = std::iter::from_fn(|| scan.next(&mut core.state)).take(ERASE_BUDGET).collect();
            for (key, (path, _)) in keys.iter().filter_map(|key| Some((key, parse_page_key(key)?))) {
                if !core.state.map.owns(&path) {
                    core.state.erase_unowned(&path, key);
                }
            }
            if keys.len() == ERASE_BUDGET {
                more = true;
            } else {
                let acceptance = core.random.next_u64();
                incoming.phase = Phase::Receiving { since: now, acceptance, next: 0, early: BTreeMap::new() };
                core.outbox.to_shard(attempt.shard, BetweenShards::Accept(attempt, Ok(acceptance)));
            }
        }
        more
    }

    /// Returns whether there is more to erase at once.
    fn erase_litter(&mut self, core: &mut Core) -> bool {
        let Some(scan) = self.litter.last_mut().filter(|scan| scan.is_ready(&core.state)) else { return false };
        let keys: Vec<_> = std::iter::from_fn(|| scan.next(&mut core.state)).take(ERASE_BUDGET).collect();
        for (key, (path, _)) in keys.iter().filter_map(|key| Some((key, parse_page_key(key)?))) {
            core.state.erase_if_stray(&path, key);
        }
        if keys.len() < ERASE_BUDGET {
            self.litter.pop();
        }
        !self.litter.is_empty()
    }

    pub(crate) fn handle_chunk(&mut self, core: &mut Core, background: &mut Background, chunk: Chunk) {
        let attempt = chunk.attempt;
        // The move may have been called off.
        let Some(incoming) = self.moves.get_mut(&attempt) else { return };
        if let Phase::Receiving { acceptance, next, early, .. } = &mut incoming.phase
            && chunk.acceptance == *acceptance
            && chunk.number >= *next
        {
            early.insert(chunk.number, chunk);
            while early.len() > MAX_EARLY_CHUNKS {
                early.pop_last();
            }
            self.store_chunks(core, background, attempt);
        }
    }

    /// Logs the chunks that have waited for room on the disks.
    pub(crate) fn store_held_chunks(&mut self, core: &mut Core, background: &mut Background) {
        let is_held =
            |it: &IncomingMove| matches!(&it.phase, Phase::Receiving { next, early, .. } if early.contains_key(next));
        let held: Vec<_> = self.moves.iter().filter(|(_, it)| is_held(it)).map(|(&attempt, _)| attempt).collect();
        for attempt in held {
            self.store_chunks(core, background, attempt);
        }
    }

    /// Logs a move's chunks in order, as far as the disks have room. A source that hears nothing for long calls the move off.
    fn store_chunks(&mut self, core: &mut Core, background: &mut Background, attempt: AttemptId) {
        let incoming = self.moves.get_mut(&attempt).expect("only a move that is open has chunks");
        let Phase::Receiving { next, early, .. } = &mut incoming.phase else { unreachable!("it is being received") };
        let is_held = |core: &Core, chunk: &Chunk| {
            let LogLimits { growth, event_bytes, .. } = core.log_limits;
            !core.has_room_on_disks() || growth < Growth::Any || chunk.batch.len() > event_bytes
        };
        if early.get(next).is_some_and(|chunk| is_held(core, chunk)) {
            return;
        }
        let mut seal = None;
        while early.get(next).is_some_and(|chunk| !is_held(core, chunk))
            && let Some(chunk) = early.remove(next)
        {
            if log_chunk(core, background, &incoming.subtree, &mut incoming.built, &chunk.batch).is_none() {
                self.remove(core, attempt);
                return;
            }
            // These are true whether or not the move commits.
            let state = &mut *core.state;
            chunk.floors.iter().for_each(|(client, floor)| state.floors.raise(client, *floor, &mut state.log));
            if let Some(last) = chunk.last_old_call {
                core.kinds.note_old_calls(last, &mut state.log);
            }
            if let Some(seal) = chunk.seal.as_ref().filter(|_| !chunk.floors.is_empty()) {
                // They may be forgotten before the decision comes, and the dates of their calls must be known by then.
                state.expiry.merge(seal.expiry.clone());
            }
            *next += 1;
            seal = chunk.seal;
        }
        core.outbox.to_shard_after_commit(attempt.shard, BetweenShards::Stored(attempt, *next));
        if let Some(seal) = seal {
            let record = encode(&(&incoming.subtree, &seal));
            core.state.log.write_table(INCOMING_MOVES_PAGE, Write::Put(&encode(&attempt), &record));
            core.state.barriers.push(barrier(attempt, &incoming.subtree));
            incoming.phase = Phase::Sealed(seal);
        }
    }

    /// Takes the subtree over if the move has a `stamp`, and otherwise forgets the move. The attempt need be no move.
    pub(crate) fn resolve(
        &mut self,
        core: &mut Core,
        background: &mut Background,
        snapshot_reads: &mut SnapshotReads,
        attempt: AttemptId,
        stamp: Option<Stamp>,
    ) {
        let Some(IncomingMove { subtree, phase, built, .. }) = self.remove(core, attempt) else { return };
        core.note_activity();
        let was_held = matches!(&phase, Phase::Receiving { next, early, .. } if early.contains_key(next));
        if stamp.is_none() && (was_held || core.log_limits.growth < Growth::Any) {
            self.litter.push(Scan::new(&core.state, page_key(&subtree.prefix)));
        }
        let Phase::Sealed(seal) = phase else { return };
        let state = &mut *core.state;
        state.log.write_table(INCOMING_MOVES_PAGE, Write::Remove(&encode(&attempt)));
        let Some(stamp) = stamp else { return };
        let givers = state.map.take_from(attempt.shard, &subtree, stamp.clock, &mut state.log);
        state.last_takeover = state.totals.clock;
        for (path, cells) in built.pages {
            if state.resident(path.as_str()).is_none() {
                state.admit(&path, cells);
            }
        }
        state.expiry.merge(seal.expiry);
        state.totals.contexts += seal.contexts;
        background.dead_letters.change(0, seal.dead_letters, &mut state.log);
        for (account, bytes) in &seal.charges {
            state.change_balance(account, 0, *bytes);
        }
        background.reclaimer.note_moved_in(&subtree.prefix);
        background.outputs.note_moved_in(core.now.moment, &subtree.prefix);
        snapshot_reads.spoil_snapshots(core, &subtree.prefix);

        let route = Route { prefix: subtree.prefix, shard: core.shard, epoch: stamp.clock };
        core.routes.borrow_mut().learn(route.clone());
        if let Some(into) = core.state.map.route(&route.prefix).filter(|_| seal.contexts == 0) {
            for (giver, entry) in givers {
                core.outbox.to_shard_after_commit(giver, BetweenShards::Absorbed(Box::new((entry, into.clone()))));
            }
        }
        if let Some(parent) = route.prefix.parent() {
            let owner = core.likely_owner(&parent);
            core.outbox.to_shard(owner, BetweenShards::Relocated(Box::new(route)));
        }
    }

    pub(crate) fn query_sources(&mut self, core: &mut Core) {
        for (&attempt, incoming) in self.moves.iter_mut().filter(|(_, it)| core.now.moment >= it.query_at) {
            incoming.query_at = core.now.moment + QUERY_EVERY;
            core.outbox.to_shard(attempt.shard, BetweenShards::QueryStatus { attempt, wound: false });
        }
    }
}

/// None if the chunk is malformed, or has a page that this shard owns, as one from a deposed leader may.
fn log_chunk(
    core: &mut Core,
    background: &mut Background,
    subtree: &Subtree,
    built: &mut Built,
    batch: &[u8],
) -> Option<()> {
    for run in runs(batch) {
        let (key, run) = run.ok()?;
        let (path, chunk) = parse_page_key(key)?;
        if !subtree.covers(path.as_str()) || core.state.map.owns(&path) {
            return None;
        }
        for write in writes(run) {
            if let (Write::Put(cell, value), None) = (write.ok()?, chunk) {
                background.note_moved_in(&path, cell, value, &mut core.state.log);
                if cell == DEAD_LETTER_TALLY {
                    index_sender(&path, &mut core.state.log);
                }
            }
        }
        if chunk.is_none() {
            built.apply(&path, path == subtree.prefix, run)?;
        }
        core.state.write_unowned(&path, key, run);
    }
    Some(())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_built_page_is_given_up_when_it_outgrows_the_bound_and_never_begun_again() {
        let (mut built, path) = (Built::default(), "/room:a/player:b".parse().unwrap());
        for megabytes in 1..=2 * (MAX_BUILT_BYTES >> 20) {
            let mut run = Vec::new();
            Write::Put(&megabytes.to_be_bytes(), &vec![0; 1 << 20]).encode(&mut run);
            built.apply(&path, false, &run).unwrap();
            assert_eq!(built.pages.contains_key(&path), megabytes <= MAX_BUILT_BYTES >> 20);
        }
    }
}
