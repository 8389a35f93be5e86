//! The destination's side of a move. Pages go straight into the log. Those of a subtree that is not large are also built
//! as they come, since the calls that waited out the pause would else have to load them all at once. Of a large one, the
//! rest is loaded like any other page.

use std::collections::BTreeMap;
use std::time::Duration;

use loom_pages::{Cells, Write, runs, writes};
use loom_protocol::{Path, Stamp};
use loom_units::{HashMap, Moment};

use super::{ERASE_BUDGET, Refusal, erase};
use crate::state::layout::{ARRIVALS_PAGE, DEAD_LETTER_TALLY, decode, encode, page_key, parse_page_key};
use crate::state::{Barrier, Piece, Scan, State, Stops, read_table};
use crate::upkeep::index_sender;
use crate::{Address, Age, AttemptId, Chunk, Damaged, Engine, Message, Offer, Route, Seal};

const MAX_ARRIVALS: usize = 32;
/// So many arrivals are copied at once, not counting those that have taken this long. When a festival ends, dozens of shards send
/// their rooms back at once, and together they would fill the log that the shard's own events need.
const STARTS: (usize, Duration) = (3, Duration::from_millis(100));
/// One source paces its own copies, and is in a hurry if it sends many.
const STARTS_FROM_ONE_SOURCE: usize = 8;
/// Bounds the pages that are built for one arrival, and so the turn that makes them resident.
const MAX_BUILT_PAGES: usize = 4096;
const MAX_BUILT_BYTES: usize = 8 << 20;
const MAX_EARLY_CHUNKS: usize = 64;
const ASK_EVERY: Duration = Duration::from_millis(100);

pub(super) struct Arrival {
    pub(super) piece: Piece,
    phase: Phase,
    built: Built,
    ask_at: Moment,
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
        if is_top || has_room || self.pages.contains_key(path) {
            self.bytes += run.len();
            self.pages.entry_ref(path).or_default().apply_run(run).ok()?;
        }
        Some(())
    }
}

enum Phase {
    /// Erasing what an earlier stay, or a move that failed, has left of the subtree.
    Clearing(Scan),
    Receiving {
        since: Moment,
        welcome: u64,
        next: u64,
        early: BTreeMap<u64, Chunk>,
    },
    /// Logged, so that a later leader waits for the decision too.
    Sealed(Seal),
}

pub(super) fn load(state: &mut State, now: Moment) -> Result<BTreeMap<AttemptId, Arrival>, Damaged> {
    let mut arrivals = BTreeMap::new();
    for (key, value) in read_table(&*state.committed, ARRIVALS_PAGE)?.scan(&[]) {
        let (attempt, (piece, seal)): (AttemptId, (Piece, Seal)) = (decode(key)?, decode(value)?);
        state.barriers.push(barrier(attempt, &piece));
        arrivals.insert(attempt, Arrival { piece, phase: Phase::Sealed(seal), built: Built::default(), ask_at: now });
    }
    Ok(arrivals)
}

/// Calls that the source sends on may get here before its decision does.
fn barrier(owner: AttemptId, piece: &Piece) -> Barrier {
    Barrier { owner, piece: piece.clone(), age: Age::default(), stops: Stops::Everything }
}

impl Engine {
    /// Answers an offer that is not to be [handled](Self::handle).
    pub fn refuse_offer(&mut self, offer: &Offer, refusal: Refusal) {
        self.mail.send(Address::Shard(offer.attempt.shard), Message::Welcome(offer.attempt, Err(refusal)));
    }

    pub(crate) fn take_offer(&mut self, offer: Offer) {
        if self.moves.arrivals.contains_key(&offer.attempt) {
            return;
        }
        if self.moves.overlap(&offer.prefix)
            || self.moves.arrivals.len() >= MAX_ARRIVALS
            || self.state.map.owns(&offer.prefix)
        {
            return self.refuse_offer(&offer, Refusal::Busy);
        }
        let phase = Phase::Clearing(Scan::new(&self.state, page_key(&offer.prefix)));
        let piece = Piece { prefix: offer.prefix, holes: offer.holes };
        let (built, ask_at) = (Built::default(), self.now.moment + ASK_EVERY);
        self.moves.arrivals.insert(offer.attempt, Arrival { piece, phase, built, ask_at });
    }

    /// Returns whether there is more to clear at once.
    pub(super) fn advance_arrivals(&mut self) -> bool {
        let (now, mut more) = (self.now.moment, false);
        let is_new = |it: &&Arrival| matches!(it.phase, Phase::Receiving { since, .. } if now - since < STARTS.1);
        let mut starting = self.moves.arrivals.values().filter(is_new).count();
        let mut sources = self.moves.arrivals.keys().map(|attempt| attempt.shard);
        let first = sources.next();
        let most = if sources.all(|source| Some(source) == first) { STARTS_FROM_ONE_SOURCE } else { STARTS.0 };
        for (&attempt, arrival) in &mut self.moves.arrivals {
            let Phase::Clearing(scan) = &mut arrival.phase else { continue };
            if !scan.is_ready(&self.state) || starting >= most {
                continue;
            }
            starting += 1;
            let keys: Vec<_> = std::iter::from_fn(|| scan.next(&mut self.state)).take(ERASE_BUDGET).collect();
            for (key, (path, _)) in keys.iter().filter_map(|key| Some((key, parse_page_key(key)?))) {
                if !self.state.map.owns(&path) {
                    erase(&mut self.state, &path, key);
                }
            }
            if keys.len() == ERASE_BUDGET {
                more = true;
            } else {
                let welcome = self.random.next_u64();
                arrival.phase = Phase::Receiving { since: now, welcome, next: 0, early: BTreeMap::new() };
                self.mail.send(Address::Shard(attempt.shard), Message::Welcome(attempt, Ok(welcome)));
            }
        }
        more
    }

    pub(crate) fn take_chunk(&mut self, chunk: Chunk) {
        let attempt = chunk.attempt;
        let Some(mut arrival) = self.moves.arrivals.remove(&attempt) else { return };
        if let Phase::Receiving { welcome, next, early, .. } = &mut arrival.phase
            && chunk.welcome == *welcome
            && chunk.number >= *next
        {
            early.insert(chunk.number, chunk);
            let mut seal = None;
            while let Some(chunk) = early.remove(next) {
                if self.log_chunk(&arrival.piece, &mut arrival.built, &chunk.batch).is_none() {
                    return self.lift_barrier(attempt);
                }
                (*next, seal) = (*next + 1, chunk.seal);
            }
            while early.len() > MAX_EARLY_CHUNKS {
                early.pop_last();
            }
            self.mail.send_after_commit(Address::Shard(attempt.shard), Message::Stored(attempt, *next));
            if let Some(seal) = seal {
                let record = encode(&(&arrival.piece, &seal));
                self.state.log.write_table(ARRIVALS_PAGE, Write::Put(&encode(&attempt), &record));
                self.state.barriers.push(barrier(attempt, &arrival.piece));
                arrival.phase = Phase::Sealed(seal);
            }
        }
        self.moves.arrivals.insert(attempt, arrival);
    }

    /// None if the chunk is malformed, or has a page that this shard owns, as one from a deposed leader may.
    fn log_chunk(&mut self, piece: &Piece, built: &mut Built, batch: &[u8]) -> Option<()> {
        for run in runs(batch) {
            let (key, run) = run.ok()?;
            let (path, chunk) = parse_page_key(key)?;
            (piece.covers(path.as_str()) && !self.state.map.owns(&path)).then_some(())?;
            for write in writes(run) {
                if let (Write::Put(cell, value), None) = (write.ok()?, chunk) {
                    self.agenda.note_arrival(&path, cell, value, &mut self.state.log);
                    if cell == DEAD_LETTER_TALLY {
                        index_sender(&path, &mut self.state.log);
                    }
                }
            }
            if chunk.is_none() {
                built.apply(&path, path == piece.prefix, run)?;
            }
            self.state.write_unowned(&path, key, run);
        }
        Some(())
    }

    pub(crate) fn resolve_arrival(&mut self, attempt: AttemptId, stamp: Option<Stamp>) {
        let Some(Arrival { piece, phase, built, .. }) = self.moves.arrivals.remove(&attempt) else { return };
        self.lift_barrier(attempt);
        self.sweep.note_activity(self.now.moment);
        let Phase::Sealed(seal) = phase else { return };
        let state = &mut *self.state;
        state.log.write_table(ARRIVALS_PAGE, Write::Remove(&encode(&attempt)));
        let Some(stamp) = stamp else { return };
        state.map.take(&piece, stamp.clock, &mut state.log);
        for (path, cells) in built.pages {
            if state.resident(path.as_str()).is_none() {
                state.admit(&path, cells);
            }
        }
        state.totals.expired_before = state.totals.expired_before.max(seal.expired_before);
        state.totals.contexts += seal.contexts;
        self.dead_letter_count.change(0, seal.dead_letters, &mut state.log);
        for (account, bytes) in &seal.charges {
            state.change_balance(account, 0, *bytes);
        }
        self.reclaimer.note_arrival(&piece.prefix);
        self.spoil_snapshots(&piece.prefix);

        let route = Route { prefix: piece.prefix, shard: self.settings.shard, epoch: stamp.clock };
        self.settings.routes.borrow_mut().learn(route.clone());
        if let Some(parent) = route.prefix.parent() {
            let owner = self.likely_owner(&parent);
            self.mail.send(Address::Shard(owner), Message::Relocated(Box::new(route)));
        }
    }

    pub(crate) fn take_relocation(&mut self, route: Route) {
        let state = &mut *self.state;
        state.map.shorten(&route, &mut state.log);
        self.settings.routes.borrow_mut().learn(route);
    }

    pub(super) fn ask_about_arrivals(&mut self) {
        for (&attempt, arrival) in self.moves.arrivals.iter_mut().filter(|(_, it)| self.now.moment >= it.ask_at) {
            arrival.ask_at = self.now.moment + ASK_EVERY;
            self.mail.send(Address::Shard(attempt.shard), Message::Ask { attempt, wound: false });
        }
    }
}
