//! Takes calls in fairly.
//!
//! A call normally runs the moment it arrives. When the turn's budget is spent, or its home has too much under way,
//! it joins that home's own queue. A third of the service goes round the queues, so a flooded context fills its own,
//! while its neighbours hardly wait. The rest goes to the oldest calls, so a context that is merely popular does not
//! starve when the whole shard is overloaded.
//!
//! A call ages from when it reached its gateway. One that was redirected, slow on its way, or held back behind its client's
//! previous call has done its waiting, and would otherwise do it again. Its `at` does not count, since its client chooses that.
//!
//! A call that follows a queued call of its client joins the same queue, behind it. Anywhere else it might come up
//! first, and would have to be bounced.
//!
//! Queues are kept short by the gateways, which are told of a [backlog](super::backlog). The refusals here are a last resort.

use std::collections::{BTreeMap, VecDeque};
use std::hash::BuildHasher;
use std::ops::Bound;
use std::time::Duration;

use loom_protocol::{CallError, ErrorCode, Path};
use loom_units::{HashMap, Moment};
use smallvec::smallvec;

use super::backlog::{Load, Service};
use super::{Asker, CallOrigin, Origin, records};
use crate::state::Piece;
use crate::stint::Stint;
use crate::upkeep::Journey;
use crate::{Address, Engine, Message, Purpose, Request, Response};

/// A turn takes fewer calls from queues than a node reads in one, so that a flood ends up in its own queue and not in a
/// socket that it shares.
const USUAL_TURN: Budget = Budget { arrivals: 512, oldest: 256, queued: 384 };
/// A commit takes several turns, and a lock is held for two commits. So if a shard that is always behind took long
/// turns, its events would wait for each other's locks on top of waiting for the core.
const SHORT_TURN: Budget = Budget { arrivals: 96, oldest: 96, queued: 144 };
/// Until queues have lasted this long they may be a burst, which long turns get through more cheaply.
const SHORT_TURNS_AFTER: Duration = Duration::from_millis(100);
/// Calls taken from one queue before the next has its turn.
const QUANTUM: usize = 16;
const GROUP: usize = 16;
/// Calls of one home that are this close in age are served together.
const SAME_AGE: Duration = Duration::from_millis(20);
/// A gateway gives up on a call at this age.
const MAX_AGE: Duration = Duration::from_secs(4);
/// A call that has been queued this long is refused, since its gateway has given up. Until then waiting is better: it
/// costs nothing, while a refused call comes back with all that its client has sent since.
const MAX_QUEUE_DELAY: Duration = Duration::from_secs(4);
/// If its home has no room for it, it is refused while its gateway can still pass the reason on.
const MAX_DELAY_WITHOUT_ROOM: Duration = Duration::from_secs(3);
/// A client that is refused for a full queue is asked to wait between one and three times this.
const COME_BACK_AFTER_MS: u32 = 1200;
/// Long queues refuse calls once all queues together take two thirds of this, and short ones at all of it.
const MAX_QUEUED_BYTES: usize = 96 << 20;
const MAX_WAITING_AT_HOME: u32 = 32_768;
const MAX_WAITING: usize = 131_072;
/// Real attempts across shards, under way from one home.
const MAX_ATTEMPTS_AT_HOME: u32 = 256;
/// Of the sendings of a call that is still open, only this many of the latest are answered.
const MAX_ASKERS: usize = 4;
/// A gateway has answered `unavailable` well before this.
pub(super) const CALL_LIFETIME: Duration = Duration::from_secs(6);

#[derive(Default)]
pub(crate) struct Intake {
    /// Only homes that have something queued or waiting.
    pub(super) homes: HashMap<Path, Home>,
    rotation: VecDeque<Path>,
    /// The first call of each queue.
    fronts: BTreeMap<Place, Path>,
    last_serial: u64,
    /// The clients that have calls queued.
    lines: HashMap<u64, Line>,
    queued_bytes: usize,
    /// Calls that have just come, whose pages are to be fetched into the cache together.
    gathered: Vec<(Address, Box<Request>)>,
    pub(super) load: Load,
    budget: Budget,
    /// Of the calls that start as they come. The turn's first begins it.
    arrivals: Option<Stint>,
}

/// How many calls may start in one turn.
#[derive(Clone, Copy, Default)]
struct Budget {
    arrivals: usize,
    /// Of those that are taken from queues, the ones that are chosen by age.
    oldest: usize,
    queued: usize,
}

/// A call's place in the one order of all queues: when it will reach [`MAX_AGE`], and a serial number.
type Place = (Moment, u64);

/// Where a client's latest queued call is.
struct Line {
    queue: Path,
    last: Place,
    seq: u64,
}

struct Queued {
    from: Address,
    request: Box<Request>,
    joined: Moment,
}

#[derive(Default)]
pub(crate) struct Home {
    queue: BTreeMap<Place, Queued>,
    in_rotation: bool,
    pub(super) service: Service,
    pub(crate) waiting: u32,
    pub(crate) attempts: u32,
}

impl Home {
    pub(super) fn queued(&self) -> usize {
        self.queue.len()
    }

    fn is_idle(&self) -> bool {
        !self.in_rotation && self.waiting == 0 && self.attempts == 0
    }

    fn has_room(&self) -> bool {
        self.waiting < MAX_WAITING_AT_HOME && self.attempts < MAX_ATTEMPTS_AT_HOME
    }
}

impl Intake {
    pub(crate) fn begin_turn(&mut self, now: Moment, log_has_room: bool) {
        let is_behind = self.load.begin_turn(now) > SHORT_TURNS_AFTER;
        self.arrivals = None;
        self.budget = match (log_has_room, is_behind) {
            (false, _) => Budget::default(),
            (true, false) => USUAL_TURN,
            (true, true) => SHORT_TURN,
        };
    }

    pub(crate) fn update(&mut self, path: &Path, change: impl FnOnce(&mut Home)) {
        let home = self.homes.entry_ref(path).or_default();
        change(home);
        if home.is_idle() {
            self.homes.remove(path);
        }
    }

    fn enqueue(&mut self, path: Path, due: Moment, call: Queued) {
        self.last_serial += 1;
        let (place, now) = ((due, self.last_serial), call.joined);
        self.queued_bytes += size(&call.request);
        let home = self.homes.entry_ref(&path).or_default();
        if !std::mem::replace(&mut home.in_rotation, true) {
            home.service = Service::new(now);
            self.rotation.push_back(path.clone());
        }
        self.load.note_queued(home.queue.len());
        let front = home.queue.keys().next().copied();
        if front.is_none_or(|front| place < front) {
            front.and_then(|front| self.fronts.remove(&front));
            self.fronts.insert(place, path.clone());
        }
        self.lines.insert(line_key(&call.request), Line { queue: path, last: place, seq: call.request.call.seq });
        home.queue.insert(place, call);
    }

    /// The first call in a home's queue, if it is `wanted`.
    fn take_front(&mut self, path: &Path, wanted: impl Fn(&Home, Place, &Queued) -> bool) -> Option<Queued> {
        let home = self.homes.get_mut(path)?;
        home.queue.first_key_value().filter(|&(&place, call)| wanted(home, place, call))?;
        let (place, call) = home.queue.pop_first()?;
        self.load.note_taken(home.queue.len());
        if let (Some(path), Some(&next)) = (self.fronts.remove(&place), home.queue.keys().next()) {
            self.fronts.insert(next, path);
        }
        self.queued_bytes -= size(&call.request);
        let key = line_key(&call.request);
        if self.lines.get(&key).is_some_and(|line| line.last == place) {
            self.lines.remove(&key);
        }
        Some(call)
    }
}

fn size(request: &Request) -> usize {
    size_of::<Request>() + request.call.args.bytes.len()
}

/// A refusal for lack of room. The client then sends all its open calls again, so it is asked to take its time, and
/// `spread` keeps clients that were refused together from coming back together.
pub fn overloaded(why: &str, spread: u64) -> CallError {
    let after_ms = Some(COME_BACK_AFTER_MS + (spread % u64::from(2 * COME_BACK_AFTER_MS)) as u32);
    CallError { after_ms, ..CallError::new(ErrorCode::Overloaded, why) }
}

/// Two clients that share a key only wait for each other a little.
fn line_key(request: &Request) -> u64 {
    loom_units::TableHashing::default().hash_one((&request.caller, &request.call.client))
}

impl Engine {
    #[inline]
    pub(crate) fn gather_request(&mut self, from: Address, request: Box<Request>) {
        self.intake.gathered.push((from, request));
        if self.intake.gathered.len() == GROUP {
            self.take_gathered_requests();
        }
    }

    #[inline]
    pub(crate) fn take_gathered_requests(&mut self) {
        if !self.intake.gathered.is_empty() {
            let mut gathered = std::mem::take(&mut self.intake.gathered);
            self.state.prefetch_all(gathered.iter().map(|(_, request)| request.home()));
            gathered.drain(..).for_each(|(from, request)| self.take_request(from, request));
            self.intake.gathered = gathered;
        }
    }

    fn take_request(&mut self, from: Address, request: Box<Request>) {
        let intake = &mut self.intake;
        let after = request.after.as_ref().filter(|_| !intake.lines.is_empty());
        // A call that is sent again does not go behind the first copies of its client's later ones.
        let line = after.and_then(|after| intake.lines.get(&line_key(&request)).filter(|line| line.seq <= after.seq));
        let path = line.map_or(request.home(), |line| &line.queue);
        let home = if intake.homes.is_empty() { None } else { intake.homes.get(path) };
        let has_room = home.is_none_or(|home| home.queue.is_empty() && home.has_room());
        let stint = intake.arrivals.get_or_insert_with(|| Stint::begin(self.settings.stopwatch, Stint::LONG));
        if has_room && intake.budget.arrivals > 0 && self.jobs.parked.len() < MAX_WAITING && !stint.is_over() {
            intake.budget.arrivals -= 1;
            return self.start(from, *request);
        }
        let age = Duration::from_millis(self.now.unix_ms.saturating_sub(request.arrived_ms));
        let due = (self.now.moment + MAX_AGE.saturating_sub(age)).max(line.map_or(Moment(0), |line| line.last.0));
        let is_long = home.is_some_and(|home| home.queue.len() > QUANTUM);
        let bytes_allowed = if is_long { MAX_QUEUED_BYTES / 3 * 2 } else { MAX_QUEUED_BYTES };
        if intake.queued_bytes > bytes_allowed {
            let error = overloaded("the context's queue is full", self.random.next_u64());
            return self.refuse(from, &request, error);
        }
        let path = path.clone();
        intake.enqueue(path.clone(), due, Queued { from, request, joined: self.now.moment });
        if matches!(from, Address::Gateway(..)) {
            self.warn_of_backlog(from, Some(&path));
        }
    }

    /// Returns whether it stopped only because the turn is over.
    pub(crate) fn drain_intake(&mut self) -> bool {
        let Budget { oldest, queued, .. } = self.intake.budget;
        let stint = self.stint(Stint::LONG);
        let served = self.serve_oldest(oldest, stint);
        let (is_late, stint) = (stint.is_over(), self.stint(Stint::SHORT));
        let served = served + self.serve_in_rotation(queued - served, stint);
        let load = &mut self.intake.load;
        load.is_busy = served >= queued || is_late || stint.is_over();
        if !load.is_busy && self.jobs.parked.len() < MAX_WAITING {
            load.had_time_at = self.now.moment;
        }
        load.is_busy
    }

    fn serve_oldest(&mut self, budget: usize, stint: Stint) -> usize {
        let (mut served, mut after) = (0, Bound::Unbounded);
        while served < budget
            && self.jobs.parked.len() < MAX_WAITING
            && let Some((&place, path)) = self.intake.fronts.range((after, Bound::Unbounded)).next()
            && !stint.is_over()
        {
            served += self.serve(&path.clone(), place.0 + SAME_AGE, budget - served, stint);
            after = Bound::Excluded(place);
        }
        served
    }

    fn serve_in_rotation(&mut self, budget: usize, stint: Stint) -> usize {
        let (mut served, mut idle) = (0, 0);
        while served < budget && idle < self.intake.rotation.len() && !stint.is_over() {
            let Some(path) = self.intake.rotation.pop_front() else { break };
            let taken = self.serve(&path, Moment::NEVER, QUANTUM, stint);
            served += taken;
            if self.intake.homes.get(&path).is_some_and(|home| !home.queue.is_empty()) {
                idle = if taken == 0 { idle + 1 } else { 0 };
                self.intake.rotation.push_back(path);
            } else {
                self.intake.update(&path, |home| home.in_rotation = false);
            }
        }
        served
    }

    /// Starts at most `limit` of a home's calls, none with a place after `until`, and returns how many.
    fn serve(&mut self, path: &Path, until: Moment, limit: usize, stint: Stint) -> usize {
        let (now, mut served) = (self.now.moment, 0);
        let is_stale = |home: &Home, _, call: &Queued| {
            now - call.joined > if home.has_room() { MAX_QUEUE_DELAY } else { MAX_DELAY_WITHOUT_ROOM }
        };
        while let Some(Queued { from, request, .. }) = self.intake.take_front(path, is_stale) {
            // It has waited long enough not to need a pause as well.
            self.refuse(from, &request, CallError::new(ErrorCode::Overloaded, "the context's queue is too slow"));
        }
        while served < limit
            && (served == 0 || !stint.is_over())
            && self.jobs.parked.len() < MAX_WAITING
            && let Some(call) = self.intake.take_front(path, |home, (due, _), _| home.has_room() && due <= until)
        {
            self.start(call.from, *call.request);
            served += 1;
        }
        if let Some(home) = self.intake.homes.get_mut(path) {
            home.service.note(now, served);
        }
        served
    }

    /// Redirects what is queued for a piece that has moved away, which would else wait its turn only to be told so.
    pub(crate) fn send_queued_calls_on(&mut self, piece: &Piece) {
        let gone: Vec<Path> = self.intake.rotation.iter().filter(|home| piece.covers(home.as_str())).cloned().collect();
        for home in gone {
            while let Some(call) = self.intake.take_front(&home, |_, _, _| true) {
                self.start(call.from, *call.request);
            }
        }
    }

    fn refuse(&mut self, from: Address, request: &Request, error: CallError) {
        self.counts.overloaded += 1;
        self.mail.send(from, Message::Response(request.ticket, Response::Done(error.into())));
    }

    fn start(&mut self, from: Address, request: Request) {
        let Request { ticket, purpose, caller, call, home, after, .. } = request;
        let (asker, expires) = (Asker { from, ticket }, self.now.moment + CALL_LIFETIME);
        let client = match purpose {
            Purpose::FollowUp => records::sender_key(&caller.subject, &call.client),
            Purpose::Event | Purpose::Errand(_) => records::client_key(&caller, &call.client),
        };
        // Every shard must give a client the same voice, so it can't depend on this node's secret.
        let voice = loom_units::stable_digest(&client);
        let origin = match purpose {
            Purpose::Errand(errand) => Origin::Errand { asker, errand },
            Purpose::Event | Purpose::FollowUp => {
                let open =
                    if self.jobs.is_empty() { None } else { self.jobs.by_event.get(&(client.clone(), call.seq)) };
                if let Some(job) = open.and_then(|id| self.jobs.parked.get_mut(id))
                    && let Origin::Call(origin) = &mut job.origin
                {
                    origin.askers.retain(|earlier| earlier.from != from || earlier.ticket != ticket);
                    origin.askers.insert(0, asker);
                    origin.askers.truncate(MAX_ASKERS);
                    job.expires = expires;
                    return;
                }
                let sought =
                    if records::is_follow_up(&client) { Journey::from_client_name(&call.client) } else { None };
                let (seq, at, ack) = (call.seq, call.at, call.ack);
                Origin::Call(CallOrigin { askers: smallvec![asker], client, seq, at, ack, after, sought })
            }
        };
        let facts = self.new_facts(caller, voice);
        let mut job = self.new_job(origin, facts, call.to, call.event, call.args);
        (job.home, job.expires) = (home, expires);
        self.heat.note(job.home(), job.facts.seed);
        self.intake.load.started += 1;
        self.advance(job);
    }
}
