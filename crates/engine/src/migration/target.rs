//! The target's side of a move. Pages go straight into the log. Those of a subtree that is not large are also built
//! as they come, since the calls that waited out the pause would else have to load them all at once. Of a large one, the
//! rest is loaded like any other page.

use std::collections::BTreeMap;
use std::time::Duration;

use loom_pages::{Cells, Write, runs, writes};
use loom_protocol::Path;
use loom_units::{HashMap, Moment};

use super::ERASE_BUDGET;
use super::pace::Pace;
use crate::background::{Background, Strays, index_sender, raise_first_incarnation};
use crate::core::{Core, Growth, LogLimits};
use crate::message::{AttemptId, BetweenShards, Chunk, MoveError, Offer, Priority, Resolution, Seal};
use crate::routes::Route;
use crate::scheduling::time_slice::TimeSlice;
use crate::state::layout::{
    DEAD_LETTER_TALLY, INCOMING_MOVES_PAGE, decode, encode, is_record_page, page_key, parse_page_key, rules_of,
};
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
const LONG_RUN_BYTES: usize = 32 << 10;
const MAX_EARLY_CHUNKS: usize = 512;
/// Beyond this many, a move's chunks no longer wait for the lane to have time.
const MAX_WAITING_CHUNKS: usize = MAX_EARLY_CHUNKS / 2;
const QUERY_EVERY: Duration = Duration::from_millis(100);

/// The moves to this shard.
pub(crate) struct IncomingMoves {
    moves: BTreeMap<AttemptId, IncomingMove>,
    pace: Pace,
    /// How many have brought dead letters in this term, and how many tasks.
    with_dead_letters: u64,
    with_tasks: u64,
}

struct IncomingMove {
    subtree: Subtree,
    phase: Phase,
    /// The latest. It is logged, so that a later leader waits for the decision too.
    seal: Option<Seal>,
    built: Built,
    query_at: Moment,
}

/// Pages as far as they have come. A later leader has none.
#[derive(Default)]
struct Built {
    pages: HashMap<Path, Cells>,
    /// All that was applied to them. It never falls, so no page is begun after its first writes were passed over.
    bytes: usize,
    /// How much has come of each page in runs of [`LONG_RUN_BYTES`], as nearly all of a large page does.
    long_pages: HashMap<Path, usize>,
}

impl Built {
    /// The top page is built whatever the size: it lists every child and nearly every event needs it.
    fn apply(&mut self, path: &Path, is_top: bool, run: &[u8]) -> Option<()> {
        let has_capacity = self.pages.len() < MAX_BUILT_PAGES && self.bytes < MAX_BUILT_BYTES;
        let may_grow = self.bytes < MAX_BUILT_BYTES && self.pages.contains_key(path);
        if is_top || has_capacity || may_grow {
            self.bytes += run.len();
            self.pages.entry_ref(path).or_default().apply_run(run).ok()?;
        } else {
            // It would lack this write, so it is left to be loaded like any other page.
            self.pages.remove(path);
        }
        Some(())
    }

    /// Whether so much has come of a page, with this run, that it may be near a limit on bytes. Cells take more in memory.
    fn may_be_nearly_full(&mut self, path: &Path, run: &[u8]) -> bool {
        run.len() >= LONG_RUN_BYTES && {
            let bytes = self.long_pages.entry_ref(path).or_default();
            *bytes += run.len();
            *bytes > MAX_BUILT_BYTES
        }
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
    /// An earlier leader has logged a seal.
    Inherited,
}

/// Calls that the source sends on may get here before its decision does.
fn barrier(owner: AttemptId, subtree: &Subtree) -> Barrier {
    Barrier { owner, subtree: subtree.clone(), priority: Priority::default(), stops: Stops::Everything }
}

impl IncomingMoves {
    pub(crate) fn load(core: &mut Core) -> Result<Self, Damaged> {
        let mut moves = Self { moves: BTreeMap::new(), pace: Pace::default(), with_dead_letters: 0, with_tasks: 0 };
        for (key, value) in read_table(&*core.state.committed, INCOMING_MOVES_PAGE)?.scan(&[]) {
            let (attempt, (subtree, seal)): (AttemptId, (Subtree, Seal)) = (decode(key)?, decode(value)?);
            core.state.barriers.push(barrier(attempt, &subtree));
            moves.add(core, attempt, subtree, Phase::Inherited, core.now.moment).seal = Some(seal);
        }
        Ok(moves)
    }

    pub(crate) fn is_empty(&self) -> bool {
        self.moves.is_empty()
    }

    /// How many moves have brought dead letters. None while a source may have given up some of `subtree` that are not here yet.
    pub(crate) fn count_with_dead_letters(&self, subtree: &Path) -> Option<u64> {
        let is_due = self.sealed_in(subtree).any(|(_, seal)| seal.dead_letters > 0);
        (!is_due).then_some(self.with_dead_letters)
    }

    /// The same for tasks.
    pub(crate) fn count_with_tasks(&self, subtree: &Path, background: &Background) -> Option<u64> {
        let is_due = self.sealed_in(subtree).any(|(moved, _)| background.tasks.are_arriving_in(moved));
        (!is_due).then_some(self.with_tasks)
    }

    fn sealed_in(&self, subtree: &Path) -> impl Iterator<Item = (&Subtree, &Seal)> {
        let overlapping = self.moves.values().filter(|incoming| incoming.subtree.overlaps(subtree));
        overlapping.filter_map(|incoming| Some((&incoming.subtree, incoming.seal.as_ref()?)))
    }

    fn add(
        &mut self,
        core: &mut Core,
        attempt: AttemptId,
        subtree: Subtree,
        phase: Phase,
        query_at: Moment,
    ) -> &mut IncomingMove {
        core.state.arriving.insert(attempt, subtree.clone());
        self.moves.entry(attempt).or_insert(IncomingMove {
            subtree,
            phase,
            seal: None,
            built: Built::default(),
            query_at,
        })
    }

    /// Ends a move here, with its barrier and its seal.
    fn remove(&mut self, core: &mut Core, attempt: AttemptId) -> Option<IncomingMove> {
        let incoming = self.moves.remove(&attempt)?;
        core.state.arriving.remove(&attempt);
        core.lift_barrier(attempt);
        if incoming.seal.is_some() {
            core.state.log.write_table(INCOMING_MOVES_PAGE, Write::Remove(&encode(&attempt)));
        }
        Some(incoming)
    }

    /// `is_leaving` says that a move from this shard overlaps the offered subtree, or that the shard has closed.
    pub(crate) fn handle_offer(&mut self, core: &mut Core, offer: Offer, is_leaving: bool) {
        if self.moves.contains_key(&offer.attempt) {
            return;
        }
        let is_arriving = self.moves.values().any(|incoming| incoming.subtree.overlaps(&offer.prefix));
        let lacks_tables = offer.revision.is_some_and(|revision| core.state.shared.is_far_from(revision));
        // A subtree would make a full tail longer, and then hold its events up behind that checkpoint.
        let lacks_room = !core.log_limits.may_start;
        let is_busy = is_leaving || is_arriving || lacks_tables || lacks_room || self.moves.len() >= MAX_MOVES;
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

    /// Returns whether there is more to do at once.
    ///
    /// Chunks come at their sources' pace, and some have live writes, which must not fall behind. So the target keeps to its share of
    /// time by putting further moves off.
    pub(crate) fn advance(&mut self, core: &mut Core, background: &mut Background) -> bool {
        if self.is_empty() {
            self.pace.rest();
            return false;
        }
        self.pace.note_turn(core.now.moment);
        let may_clear = self.pace.is_paid(core.now.moment);
        let has_work = |incoming: &IncomingMove| match &incoming.phase {
            Phase::Clearing(scan) => may_clear && scan.is_ready(&core.state),
            Phase::Receiving { next, early, .. } => early.contains_key(next),
            Phase::Inherited => false,
        };
        if !self.moves.values().any(has_work) {
            return false;
        }
        let mut pace = std::mem::take(&mut self.pace);
        let more = pace.spend(core, |core, slice| {
            (may_clear && self.accept_offers(core, slice)) | self.store_chunks(core, background, slice)
        });
        self.pace = pace;
        more
    }

    /// When it may accept further moves, if it rests.
    pub(crate) fn deadline(&self, now: Moment) -> Moment {
        if self.pace.is_paid(now) { Moment::NEVER } else { self.pace.paid_at }
    }

    pub(crate) fn set_share(&mut self, share: f32) {
        self.pace.share = share;
    }

    pub(crate) fn take_time_spent(&mut self) -> Duration {
        std::mem::take(&mut self.pace.spent)
    }

    /// Returns whether the slice has ended first.
    fn store_chunks(&mut self, core: &mut Core, background: &mut Background, slice: TimeSlice) -> bool {
        for attempt in self.moves.keys().copied().collect::<Vec<_>>() {
            while self.store_next_chunk(core, background, attempt) {
                if slice.is_over() {
                    return true;
                }
            }
        }
        false
    }

    /// Returns whether there is more to clear at once.
    fn accept_offers(&mut self, core: &mut Core, slice: TimeSlice) -> bool {
        let (now, mut more) = (core.now.moment, false);
        let is_new = |it: &&IncomingMove| matches!(it.phase, Phase::Receiving { since, .. } if now - since < STARTS.1);
        let mut starting = self.moves.values().filter(is_new).count();
        let mut sources = self.moves.keys().map(|attempt| attempt.shard);
        let first = sources.next();
        let most = if sources.all(|source| Some(source) == first) { STARTS_FROM_ONE_SOURCE } else { STARTS.0 };
        for (&attempt, incoming) in &mut self.moves {
            let Phase::Clearing(scan) = &mut incoming.phase else { continue };
            if !scan.is_ready(&core.state) || starting >= most || slice.is_over() {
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

    pub(crate) fn handle_chunk(&mut self, core: &mut Core, background: &mut Background, chunk: Chunk) {
        let attempt = chunk.attempt;
        // The move may have been called off.
        let Some(incoming) = self.moves.get_mut(&attempt) else { return };
        if let Phase::Receiving { acceptance, next, early, .. } = &mut incoming.phase
            && chunk.acceptance == *acceptance
            && chunk.number >= *next
        {
            // Events wait for a seal.
            let is_pressing = chunk.seal.is_some() || early.len() >= MAX_WAITING_CHUNKS;
            early.insert(chunk.number, chunk);
            while early.len() > MAX_EARLY_CHUNKS {
                early.pop_last();
            }
            while is_pressing && self.store_next_chunk(core, background, attempt) {}
        }
    }

    /// Logs a move's next chunk, if that has come and the disks have room, and returns whether it did. A source that hears nothing
    /// for long calls the move off.
    fn store_next_chunk(&mut self, core: &mut Core, background: &mut Background, attempt: AttemptId) -> bool {
        let incoming = self.moves.get_mut(&attempt).expect("only a move that is open has chunks");
        let Phase::Receiving { next, early, .. } = &mut incoming.phase else { return false };
        let LogLimits { growth, event_bytes, .. } = core.log_limits;
        let has_room = !core.state.log.is_full() && core.has_disk_capacity() && growth == Growth::Any;
        let has_capacity = |chunk: &Chunk| has_room && chunk.batch.len() <= event_bytes;
        let Some(first) = early.first_entry().filter(|first| first.key() == next && has_capacity(first.get())) else {
            return false;
        };
        *next += 1;
        let chunk = first.remove();
        if chunk.number == 0 {
            Strays::expect(&incoming.subtree.prefix, &mut core.state.log);
        }
        if log_chunk(core, background, &incoming.subtree, &mut incoming.built, &chunk).is_none() {
            background.strays.add(&mut core.state, &incoming.subtree.prefix);
            self.remove(core, attempt);
            return false;
        }
        core.outbox.to_shard_after_commit(attempt.shard, BetweenShards::Stored(attempt, chunk.number + 1));
        if let Some(seal) = chunk.seal {
            let record = encode(&(&incoming.subtree, &seal));
            core.state.log.write_table(INCOMING_MOVES_PAGE, Write::Put(&encode(&attempt), &record));
            if incoming.seal.replace(seal).is_none() {
                core.state.barriers.push(barrier(attempt, &incoming.subtree));
            }
        }
        true
    }

    /// Whether a resolution must wait, since the log has no room for its remainder. The source is then asked for it again.
    pub(crate) fn put_off_if_log_is_full(&mut self, core: &Core, resolution: &Resolution) -> bool {
        let lacks_capacity = resolution.remainder.is_some() && (core.state.log.is_full() || !core.has_disk_capacity());
        let Some(incoming) = self.moves.get_mut(&resolution.attempt).filter(|_| lacks_capacity) else { return false };
        incoming.query_at = core.now.moment;
        true
    }

    /// Takes the subtree over if the move is decided, and otherwise forgets the move. The attempt need be no move.
    pub(crate) fn resolve(
        &mut self,
        core: &mut Core,
        background: &mut Background,
        snapshot_reads: &mut SnapshotReads,
        &Resolution { attempt, stamp, ref remainder, eras, .. }: &Resolution,
    ) {
        let Some(IncomingMove { subtree, seal, built, .. }) = self.remove(core, attempt) else { return };
        core.note_activity();
        let (Some(mut seal), Some(stamp)) = (seal, stamp) else {
            return background.strays.add(&mut core.state, &subtree.prefix);
        };
        background.strays.discharge(&mut core.state, &subtree.prefix);
        let state = &mut *core.state;
        let givers = state.map.take_from(attempt.shard, &subtree, stamp.clock, &mut state.log);
        state.last_takeover = state.totals.clock;
        for (path, cells) in built.pages {
            if state.resident(path.as_str()).is_none() {
                state.admit(&path, cells);
            }
        }
        if let Some(remainder) = remainder {
            let applied = apply_remainder(core, background, &subtree, remainder);
            seal = core.state.checked(applied.and(remainder.seal.clone()).ok_or(Damaged));
        }
        let state = &mut *core.state;
        state.expiry.merge(seal.expiry);
        state.totals.contexts += seal.contexts;
        background.dead_letters.note_move(0, seal.dead_letters, &mut state.log);
        self.with_dead_letters += u64::from(seal.dead_letters > 0);
        self.with_tasks += u64::from(background.tasks.are_arriving_in(&subtree));
        for (account, bytes) in &seal.charges {
            state.change_balance(account, 0, *bytes);
        }
        background.reclaimer.note_moved_in(&subtree.prefix);
        background.outputs.note_moved_in(core, &subtree.prefix);
        core.state.raise_eras(eras.unwrap_or_default());
        background.witness.note_moved_in(&core.state, &subtree.prefix);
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
    chunk: &Chunk,
) -> Option<()> {
    for run in runs(&chunk.batch) {
        let (key, run) = run.ok()?;
        let (path, number) = parse_page_key(key)?;
        if !subtree.covers(path.as_str()) || core.state.map.owns(&path) {
            return None;
        }
        note_cells(core, background, subtree, &path, number, run)?;
        if number.is_none() {
            built.apply(&path, path == subtree.prefix, run)?;
            if built.may_be_nearly_full(&path, run) {
                core.state.expect_fullness(&path);
            }
        }
        core.state.write_unowned(&path, key, run);
    }
    learn_from_source(core, chunk);
    Some(())
}

/// The shard owns the subtree by now, and serves it before these writes have committed. So they go through resident pages, like
/// those of an event. None if they are malformed.
fn apply_remainder(core: &mut Core, background: &mut Background, subtree: &Subtree, remainder: &Chunk) -> Option<()> {
    for run in runs(&remainder.batch) {
        let (key, run) = run.ok()?;
        let (path, number) = parse_page_key(key)?;
        note_cells(core, background, subtree, &path, number, run)?;
        let own_page = core.state.open(&path)?;
        let slot = match number {
            None => own_page,
            Some(number) if is_record_page(number) => core.state.open_record_page(own_page, number),
            Some(_) => {
                writes(run).flatten().for_each(|write| core.state.log.write_output(path.as_str(), key, write));
                continue;
            }
        };
        writes(run).flatten().for_each(|write| core.state.write(slot, write));
    }
    core.state.log.last_remainder = core.state.log.open();
    learn_from_source(core, remainder);
    Some(())
}

/// Enters a page's timers, follow-ups, tasks and dead letters in the shard's indexes. None if the run is malformed.
fn note_cells(
    core: &mut Core,
    background: &mut Background,
    subtree: &Subtree,
    path: &Path,
    number: Option<u64>,
    run: &[u8],
) -> Option<()> {
    for write in writes(run) {
        if let (Write::Put(cell, value), None) = (write.ok()?, number) {
            background.note_moved_in(path, cell, value, &mut core.state.log);
            core.state.note_arriving_cell(path, cell, value);
            if rules_of(cell).is_indexed {
                background.index_review.add(&subtree.prefix, &mut core.state.log);
            }
            if cell == DEAD_LETTER_TALLY {
                index_sender(path, &mut core.state.log);
            }
        }
    }
    Some(())
}

/// Takes in what a chunk says of all the source's addresses, which is true whether or not the move commits.
fn learn_from_source(core: &mut Core, chunk: &Chunk) {
    let state = &mut *core.state;
    chunk.floors.iter().for_each(|(client, floor)| state.floors.raise(client, *floor, &mut state.log));
    raise_first_incarnation(state, chunk.first_incarnation);
    if let Some(last) = chunk.last_old_call {
        core.kinds.note_old_calls(last, &mut state.log);
    }
    if let Some(seal) = chunk.seal.as_ref().filter(|_| !chunk.floors.is_empty()) {
        // They may be forgotten before the decision comes, and the dates of their calls must be known by then.
        state.expiry.merge(seal.expiry.clone());
    }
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
