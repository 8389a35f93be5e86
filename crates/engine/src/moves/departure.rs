//! The source's side of a move.

mod copying;

use std::collections::BTreeMap;
use std::time::Duration;

use loom_pages::Batch;
use loom_protocol::{CallError, Encoding, ErrorCode, Outcome, Path, Payload, Rejection};
use loom_units::{HashMap, Moment, ShardId};

use super::{Moved, Refusal};
use crate::events::Asker;
use crate::state::layout::{Key, page_key};
use crate::state::{Barrier, Piece, Scan, Share, Stops, Tap};
use crate::{Address, Age, AttemptId, Chunk, Engine, Message, Offer, Response, Route, Seal};

const MAX_DEPARTURES: usize = 48;
/// The fewest and the most chunks copied in one turn, over all departures. Between them, it is one for each stretch of
/// this length that a turn takes: a saturated lane has few turns, and moves are its only way out.
const CHUNKS_PER_TURN: (usize, usize) = (2, 16);
const CHUNK_EVERY: Duration = Duration::from_millis(3);
const CHUNK_BYTES: usize = 128 << 10;
/// Chunks that the destination has not committed yet. This paces the copy.
const CHUNKS_IN_FLIGHT: u64 = 8;
/// Live writes are sent on at least this often, so that few are left for the pause.
const FORWARD_EVERY: Duration = Duration::from_millis(5);
const MAX_SILENCE: Duration = Duration::from_secs(2);
/// How long new intents are kept out while the open ones finish, and then how long they are let in again. An intent
/// takes some turns to finish, so on a saturated lane they are kept out for that many more.
const MAX_DRAIN: Duration = Duration::from_millis(100);
const TURNS_OF_AN_INTENT: u32 = 6;
const MAX_DRAINS: u32 = 10;
/// The pause is about three round trips to the destination's log, so the subtree is frozen only after a quick one. Each
/// slow one lets the next take a little longer. The source's own turns are not counted: if those are long, it is saturated,
/// and the pause is the lesser evil.
const QUICK_TRIP: Duration = Duration::from_millis(50);
const SLOWER_TRIP: Duration = Duration::from_millis(15);
const MAX_SLOW_TRIPS: u32 = 14;
const MAX_FREEZE: Duration = Duration::from_millis(250);

pub(super) struct Departure {
    pub(super) piece: Piece,
    to: ShardId,
    why: String,
    asker: Option<Asker>,
    phase: Phase,
    welcome: u64,
    sent: u64,
    stored: u64,
    last_sent: Moment,
    last_heard: Moment,
    drains: u32,
    slow_trips: u32,
}

#[expect(clippy::large_enum_variant, reason = "a shard has only a few moves at once")]
enum Phase {
    Offered,
    /// With the page that is partly copied, and its first cell that is not.
    Copying(Scan, Option<(Path, Key)>),
    /// Until the destination has this many chunks, and it is this late. A round trip is timed from then.
    CatchingUp(u64, Moment),
    Draining(Moment),
    Frozen(Moment),
    /// The decision is in this batch. Calls are sent on only once it has committed.
    Decided(Moment, u64),
    HandedOver(Moment),
}

impl Departure {
    pub(super) fn is_handed_over(&self) -> bool {
        matches!(self.phase, Phase::HandedOver(_))
    }
}

impl Engine {
    /// Starts moving the subtree at `prefix` to the shard `to`, with `terms` for the [`Offer`]. Unless this
    /// fails at once, its end is told by [`Self::take_moves`].
    pub fn start_move(&mut self, prefix: Path, to: ShardId, why: String, terms: Vec<u8>) -> Result<(), Refusal> {
        self.depart(prefix, to, why, terms, None)
    }

    pub(crate) fn start_asked_move(&mut self, prefix: Path, to: ShardId, why: String, asker: Asker) {
        let mut departures = self.moves.departures.values_mut();
        if let Some(same) = departures.find(|it| it.piece.prefix == prefix && it.to == to && !it.is_handed_over()) {
            same.asker = Some(asker);
        } else if to == self.settings.shard {
            self.tell_asker(asker, &Ok(Duration::ZERO));
        } else if let Err(refusal) = self.depart(prefix, to, why, Vec::new(), Some(asker)) {
            self.tell_asker(asker, &Err(refusal));
        }
    }

    fn depart(
        &mut self,
        prefix: Path,
        to: ShardId,
        why: String,
        terms: Vec<u8>,
        asker: Option<Asker>,
    ) -> Result<(), Refusal> {
        let busy = self.moves.overlap(&prefix) || self.moves.departures.len() >= MAX_DEPARTURES;
        // The prefix becomes a cell's key in the map, and the balancer may pick any address that is called a lot.
        let fits = prefix.as_str().len() <= crate::limits::PATH_BYTES;
        if busy || !fits || to == self.settings.shard || !self.state.map.owns(&prefix) {
            return Err(Refusal::Busy);
        }
        let (attempt, piece, now) = (self.new_attempt(), self.state.map.piece(&prefix), self.now.moment);
        let offer = Offer { attempt, prefix, terms, holes: piece.holes.clone() };
        self.mail.send(Address::Shard(to), Message::Offer(Box::new(offer)));
        let phase = Phase::Offered;
        let departure = Departure {
            piece,
            to,
            why,
            asker,
            phase,
            welcome: 0,
            sent: 0,
            stored: 0,
            last_sent: now,
            last_heard: now,
            drains: 0,
            slow_trips: 0,
        };
        self.moves.departures.insert(attempt, departure);
        Ok(())
    }

    pub(crate) fn take_welcome(&mut self, attempt: AttemptId, welcome: Result<u64, Refusal>) {
        let departure = self.moves.departures.get_mut(&attempt);
        let Some(departure) = departure.filter(|departure| matches!(departure.phase, Phase::Offered)) else { return };
        match welcome {
            Ok(number) => departure.welcome = number,
            Err(refusal) => return self.call_off(attempt, refusal),
        }
        departure.last_heard = self.now.moment;
        departure.phase = Phase::Copying(Scan::new(&self.state, page_key(&departure.piece.prefix)), None);
        let piece = departure.piece.clone();
        let tap = Tap {
            attempt,
            piece,
            batch: Batch::default(),
            pages: HashMap::default(),
            dead_letters: HashMap::default(),
            share: Share::default(),
        };
        self.state.log.taps.push(tap);
    }

    pub(crate) fn take_stored(&mut self, attempt: AttemptId, chunks: u64) {
        let Some(departure) = self.moves.departures.get_mut(&attempt) else { return };
        (departure.stored, departure.last_heard) = (departure.stored.max(chunks), self.now.moment);
        let Phase::Frozen(since) = departure.phase else { return };
        if departure.stored < departure.sent {
            return;
        }
        departure.phase = Phase::Decided(since, self.state.log.open());
        let (prefix, shard) = (departure.piece.prefix.clone(), departure.to);
        let (stamp, state) = (self.state.tick(), &mut *self.state);
        let tap =
            state.log.taps.extract_if(.., |tap| tap.attempt == attempt).next().expect("a frozen move has its tap");
        assert!(tap.batch.is_empty(), "{prefix} was written to while it was frozen");
        state.totals.contexts = state.totals.contexts.saturating_sub(contexts(&tap));
        self.dead_letter_count.change(tap.dead_letters.values().sum(), 0, &mut state.log);
        for (account, bytes) in tap.share.charges() {
            state.change_balance(account, bytes, 0);
        }
        state.map.give(Route { prefix: prefix.clone(), shard, epoch: stamp.clock }, &mut state.log);
        self.moves.litter.extend(tap.pages.into_keys());
        assert!(!self.holds.pin(&prefix), "a snapshot of {prefix} began while it was frozen");
        self.log_decision(attempt, stamp, BTreeMap::from([(shard, Vec::new())]));
    }

    /// The destination has committed its takeover.
    pub(crate) fn finish_departure(&mut self, attempt: AttemptId) {
        self.hand_over(attempt);
        if let Some(departure @ Departure { phase: Phase::HandedOver(since), .. }) =
            self.moves.departures.remove(&attempt)
        {
            self.report(departure, Ok(self.now.moment - since));
        }
    }

    /// Returns whether there is more to copy at once.
    pub(super) fn advance_departures(&mut self) -> bool {
        let earned = self.moves.turn_length.div_duration_f32(CHUNK_EVERY) as usize;
        let (mut more, mut copies) = (false, earned.clamp(CHUNKS_PER_TURN.0, CHUNKS_PER_TURN.1));
        for attempt in self.moves.departures.keys().copied().collect::<Vec<_>>() {
            let Some(mut departure) = self.moves.departures.remove(&attempt) else { continue };
            more |= self.advance_departure(attempt, &mut departure, &mut copies);
            self.moves.departures.insert(attempt, departure);
        }
        more
    }

    /// Ends the pauses of the moves whose decisions have committed. That needs no room in the log.
    pub(crate) fn hand_over_decided(&mut self) {
        let is_committed =
            |it: &Departure| matches!(it.phase, Phase::Decided(_, batch) if batch <= self.state.log.committed);
        let decided = self.moves.departures.iter().filter(|(_, departure)| is_committed(departure));
        for attempt in decided.map(|(&attempt, _)| attempt).collect::<Vec<_>>() {
            self.hand_over(attempt);
        }
    }

    fn advance_departure(&mut self, attempt: AttemptId, departure: &mut Departure, copies: &mut usize) -> bool {
        let (now, has_window) = (self.now.moment, departure.sent - departure.stored < CHUNKS_IN_FLIGHT);
        let mut more = false;
        match departure.phase {
            Phase::Copying(ref scan, _) if has_window && scan.is_ready(&self.state) => {
                more = *copies == 0 || self.copy_some(attempt, departure);
                *copies = copies.saturating_sub(1);
            }
            Phase::Copying(..) => {}
            Phase::CatchingUp(chunks, from) if departure.stored < chunks || now < from => {}
            Phase::CatchingUp(_, from)
                if now - from > QUICK_TRIP + SLOWER_TRIP * departure.slow_trips + 2 * self.moves.turn_length =>
            {
                self.send_chunk(attempt, departure, None);
                (departure.phase, departure.slow_trips) =
                    (Phase::CatchingUp(departure.sent, now), departure.slow_trips + 1);
            }
            Phase::CatchingUp(..) => {
                let (piece, stops) = (departure.piece.clone(), Stops::NewIntents);
                self.state.barriers.push(Barrier { owner: attempt, piece, age: Age::default(), stops });
                (departure.phase, more) = (Phase::Draining(now), true);
            }
            Phase::Draining(since) => {
                if self.intents.within(&departure.piece, false).next().is_none()
                    && !self.holds.pin(&departure.piece.prefix)
                {
                    self.freeze(attempt, departure);
                    return false;
                } else if now - since > MAX_DRAIN + TURNS_OF_AN_INTENT * self.moves.turn_length {
                    self.lift_barrier(attempt);
                    (departure.phase, departure.drains) = (Phase::CatchingUp(0, now + MAX_DRAIN), departure.drains + 1);
                }
            }
            Phase::Offered | Phase::Frozen(_) | Phase::Decided(..) | Phase::HandedOver(_) => return false,
        }
        let gathered = self.tap(attempt).batch.len();
        if gathered >= CHUNK_BYTES || (gathered > 0 && now - departure.last_sent >= FORWARD_EVERY) {
            self.send_chunk(attempt, departure, None);
        }
        more
    }

    fn freeze(&mut self, attempt: AttemptId, departure: &mut Departure) {
        let barriers = self.state.barriers.iter_mut();
        barriers.filter(|barrier| barrier.owner == attempt).for_each(|barrier| barrier.stops = Stops::Everything);
        let seal = Seal {
            expired_before: self.state.totals.expired_before,
            contexts: contexts(self.tap(attempt)),
            dead_letters: self.tap(attempt).dead_letters.values().sum(),
            charges: self
                .tap(attempt)
                .share
                .charges()
                .map(|(account, bytes)| (account.to_vec().into(), bytes))
                .collect(),
        };
        self.send_chunk(attempt, departure, Some(seal));
        departure.phase = Phase::Frozen(self.now.moment);
    }

    fn tap(&mut self, attempt: AttemptId) -> &mut Tap {
        self.state.log.taps.iter_mut().find(|tap| tap.attempt == attempt).expect("a move that copies has a tap")
    }

    /// Chunks run ahead of the source's commits, which is safe: the decision comes later in the same log.
    fn send_chunk(&mut self, attempt: AttemptId, departure: &mut Departure, seal: Option<Seal>) {
        let batch = self.tap(attempt).batch.take().into();
        let chunk = Chunk { attempt, welcome: departure.welcome, number: departure.sent, batch, seal };
        self.mail.send(Address::Shard(departure.to), Message::Chunk(Box::new(chunk)));
        if departure.sent == departure.stored {
            departure.last_heard = self.now.moment;
        }
        (departure.sent, departure.last_sent) = (departure.sent + 1, self.now.moment);
    }

    fn hand_over(&mut self, attempt: AttemptId) {
        let Some(departure) = self.moves.departures.get_mut(&attempt) else { return };
        let Phase::Decided(since, _) = departure.phase else { return };
        departure.phase = Phase::HandedOver(since);
        let piece = departure.piece.clone();
        let route = self.state.map.route(&piece.prefix).cloned();
        route.iter().for_each(|route| self.settings.routes.borrow_mut().learn(route.clone()));
        self.outputs.send_watchers_on(&piece, route, &mut self.mail);
        self.lift_barrier(attempt);
        self.send_queued_calls_on(&piece);
    }

    pub(super) fn time_out_departures(&mut self) {
        let now = self.now.moment;
        let has_failed = |departure: &Departure| match departure.phase {
            Phase::Decided(..) | Phase::HandedOver(_) => false,
            Phase::Frozen(since) => now - since > MAX_FREEZE,
            Phase::Offered => now - departure.last_heard > MAX_SILENCE,
            _ => {
                departure.drains >= MAX_DRAINS
                    || departure.slow_trips > MAX_SLOW_TRIPS
                    || (departure.stored < departure.sent && now - departure.last_heard > MAX_SILENCE)
            }
        };
        let failed = self.moves.departures.iter().filter(|(_, departure)| has_failed(departure));
        for attempt in failed.map(|(&attempt, _)| attempt).collect::<Vec<_>>() {
            self.call_off(attempt, Refusal::Busy);
        }
    }

    fn call_off(&mut self, attempt: AttemptId, refusal: Refusal) {
        let Some(departure) = self.moves.departures.remove(&attempt) else { return };
        self.state.log.taps.retain(|tap| tap.attempt != attempt);
        self.lift_barrier(attempt);
        self.abort_at(attempt, [departure.to]);
        self.report(departure, Err(refusal));
    }

    fn report(&mut self, departure: Departure, pause: Result<Duration, Refusal>) {
        departure.asker.into_iter().for_each(|asker| self.tell_asker(asker, &pause));
        self.moves.ended.push(Moved { context: departure.piece.prefix, to: departure.to, why: departure.why, pause });
    }

    fn tell_asker(&mut self, asker: Asker, pause: &Result<Duration, Refusal>) {
        let outcome = match pause {
            Ok(pause) => {
                let bytes = format!(r#"{{"pause_ms":{:.2}}}"#, pause.as_secs_f64() * 1e3).into_bytes();
                Outcome::Ok(self.state.tick(), Payload { encoding: Encoding::Json, bytes })
            }
            Err(Refusal::Full(why)) => Outcome::Rejected(self.state.tick(), Box::new(Rejection::new("refused", why))),
            Err(busy) => CallError::new(ErrorCode::Unavailable, busy.to_string()).into(),
        };
        self.mail.send_after_commit(asker.from, Message::Response(asker.ticket, Response::Done(outcome)));
    }
}

fn contexts(tap: &Tap) -> u64 {
    tap.pages.values().filter(|&&exists| exists).count() as u64 + u64::from(tap.piece.prefix.is_root())
}
