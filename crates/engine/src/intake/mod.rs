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
//! first, and would be answered as out of order.
//!
//! Queues are kept short by the gateways, which are told of a [backlog](backlog). The refusals here are a last resort.

mod backlog;

use std::collections::{BTreeMap, VecDeque};
use std::hash::BuildHasher;
use std::ops::Bound;
use std::time::Duration;

use loom_protocol::{CallError, ErrorCode, Path};
use loom_units::{HashMap, Moment};

use self::backlog::{Load, Service};
use crate::core::Core;
use crate::executor::Executor;
use crate::job::Jobs;
use crate::message::{Address, ReplyTo, Request, Response};
use crate::parts::Parts;
use crate::state::Subtree;
use crate::time_slice::TimeSlice;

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

#[derive(Default)]
pub(crate) struct Intake {
    /// Only homes that are in the rotation.
    homes: HashMap<Path, Home>,
    rotation: VecDeque<Path>,
    /// The first call of each queue.
    fronts: BTreeMap<Place, Path>,
    last_serial: u64,
    /// The clients that have calls queued.
    lines: HashMap<u64, Line>,
    queued_bytes: usize,
    /// Calls that have just come, whose pages are to be fetched into the cache together.
    gathered: Vec<(Address, Box<Request>)>,
    load: Load,
    budget: Budget,
    /// Of the calls that start as they come. The turn's first begins it.
    arrivals: Option<TimeSlice>,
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
struct Home {
    queue: BTreeMap<Place, Queued>,
    in_rotation: bool,
    service: Service,
}

impl Home {
    fn queued(&self) -> usize {
        self.queue.len()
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
    fn take_front(&mut self, path: &Path, wanted: impl Fn(Place, &Queued) -> bool) -> Option<Queued> {
        let home = self.homes.get_mut(path)?;
        home.queue.first_key_value().filter(|&(&place, call)| wanted(place, call))?;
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

impl Intake {
    #[inline]
    pub(crate) fn gather_request(
        &mut self,
        parts: &mut Parts,
        executor: &mut Executor,
        from: Address,
        request: Box<Request>,
    ) {
        self.gathered.push((from, request));
        if self.gathered.len() == GROUP {
            self.handle_gathered_requests(parts, executor);
        }
    }

    #[inline]
    pub(crate) fn handle_gathered_requests(&mut self, parts: &mut Parts, executor: &mut Executor) {
        if !self.gathered.is_empty() {
            let mut gathered = std::mem::take(&mut self.gathered);
            let keys =
                gathered.iter().map(|(_, request)| crate::records::client_key(&request.caller, &request.call.client));
            let keys: smallvec::SmallVec<[_; GROUP]> = keys.collect();
            executor.prefetch(
                &parts.core,
                gathered.iter().zip(&keys).map(|((_, request), client)| crate::executor::Upcoming {
                    home: request.home(),
                    client,
                    event: &request.call.event,
                    args: &request.call.args,
                }),
            );
            for (from, request) in gathered.drain(..) {
                self.handle_request(parts, executor, from, request);
            }
            self.gathered = gathered;
        }
    }

    fn handle_request(&mut self, parts: &mut Parts, executor: &mut Executor, from: Address, request: Box<Request>) {
        let after = request.after.as_ref().filter(|_| !self.lines.is_empty());
        // A call that is sent again does not go behind the first copies of its client's later ones.
        let line = after.and_then(|after| self.lines.get(&line_key(&request)).filter(|line| line.seq <= after.seq));
        let path = line.map_or(request.home(), |line| &line.queue);
        let home = if self.homes.is_empty() { None } else { self.homes.get(path) };
        let has_room = home.is_none_or(|home| home.queue.is_empty()) && has_room(executor.jobs(), path);
        let slice = self.arrivals.get_or_insert_with(|| TimeSlice::begin(parts.core.stopwatch, TimeSlice::LONG));
        if has_room && self.budget.arrivals > 0 && executor.jobs().len() < MAX_WAITING && !slice.is_over() {
            self.budget.arrivals -= 1;
            return self.start(parts, executor, from, *request);
        }
        let age = Duration::from_millis(parts.core.now.unix_ms.saturating_sub(request.arrived_ms));
        let due = (parts.core.now.moment + MAX_AGE.saturating_sub(age)).max(line.map_or(Moment(0), |line| line.last.0));
        let is_long = home.is_some_and(|home| home.queue.len() > QUANTUM);
        let bytes_allowed = if is_long { MAX_QUEUED_BYTES / 3 * 2 } else { MAX_QUEUED_BYTES };
        if self.queued_bytes > bytes_allowed {
            let error = overloaded("the context's queue is full", parts.core.random.next_u64());
            return refuse(&mut parts.core, from, &request, error);
        }
        let path = path.clone();
        self.enqueue(path.clone(), due, Queued { from, request, joined: parts.core.now.moment });
        if let Address::Gateway(gateway) = from {
            self.warn_of_backlog(&mut parts.core, gateway, Some(&path));
        }
    }

    /// Returns whether it stopped only because the turn is over.
    pub(crate) fn drain(&mut self, parts: &mut Parts, executor: &mut Executor) -> bool {
        let Budget { oldest, queued, .. } = self.budget;
        let slice = parts.core.time_slice(TimeSlice::LONG);
        let served = self.serve_oldest(parts, executor, oldest, slice);
        let (is_late, slice) = (slice.is_over(), parts.core.time_slice(TimeSlice::SHORT));
        let served = served + self.serve_in_rotation(parts, executor, queued - served, slice);
        let load = &mut self.load;
        load.is_busy = served >= queued || is_late || slice.is_over();
        if !load.is_busy && executor.jobs().len() < MAX_WAITING {
            load.had_time_at = parts.core.now.moment;
        }
        load.is_busy
    }

    fn serve_oldest(&mut self, parts: &mut Parts, executor: &mut Executor, budget: usize, slice: TimeSlice) -> usize {
        let (mut served, mut after) = (0, Bound::Unbounded);
        while served < budget
            && executor.jobs().len() < MAX_WAITING
            && let Some((&place, path)) = self.fronts.range((after, Bound::Unbounded)).next()
            && !slice.is_over()
        {
            served += self.serve(parts, executor, &path.clone(), place.0 + SAME_AGE, budget - served, slice);
            after = Bound::Excluded(place);
        }
        served
    }

    fn serve_in_rotation(
        &mut self,
        parts: &mut Parts,
        executor: &mut Executor,
        budget: usize,
        slice: TimeSlice,
    ) -> usize {
        let (mut served, mut idle) = (0, 0);
        while served < budget && idle < self.rotation.len() && !slice.is_over() {
            let Some(path) = self.rotation.pop_front() else { break };
            let taken = self.serve(parts, executor, &path, Moment::NEVER, QUANTUM, slice);
            served += taken;
            if self.homes.get(&path).is_some_and(|home| !home.queue.is_empty()) {
                idle = if taken == 0 { idle + 1 } else { 0 };
                self.rotation.push_back(path);
            } else {
                self.homes.remove(&path);
            }
        }
        served
    }

    /// Starts at most `limit` of a home's calls, none with a place after `until`, and returns how many.
    fn serve(
        &mut self,
        parts: &mut Parts,
        executor: &mut Executor,
        path: &Path,
        until: Moment,
        limit: usize,
        slice: TimeSlice,
    ) -> usize {
        let (now, mut served) = (parts.core.now.moment, 0);
        let max_delay = if has_room(executor.jobs(), path) { MAX_QUEUE_DELAY } else { MAX_DELAY_WITHOUT_ROOM };
        let is_stale = |_, call: &Queued| now - call.joined > max_delay;
        while let Some(Queued { from, request, .. }) = self.take_front(path, is_stale) {
            // It has waited long enough not to need a pause as well.
            refuse(
                &mut parts.core,
                from,
                &request,
                CallError::new(ErrorCode::Overloaded, "the context's queue is too slow"),
            );
        }
        while served < limit
            && (served == 0 || !slice.is_over())
            && executor.jobs().len() < MAX_WAITING
            && has_room(executor.jobs(), path)
            && let Some(call) = self.take_front(path, |(due, _), _| due <= until)
        {
            self.start(parts, executor, call.from, *call.request);
            served += 1;
        }
        if let Some(home) = self.homes.get_mut(path) {
            home.service.note(now, served);
        }
        served
    }

    /// Redirects what is queued for a subtree that has moved away, which would else wait its turn only to be told so.
    pub(crate) fn send_queued_calls_on(&mut self, parts: &mut Parts, executor: &mut Executor, subtree: &Subtree) {
        let gone: Vec<Path> = self.rotation.iter().filter(|home| subtree.covers(home.as_str())).cloned().collect();
        for home in gone {
            while let Some(call) = self.take_front(&home, |_, _| true) {
                self.start(parts, executor, call.from, *call.request);
            }
        }
    }

    fn start(&mut self, parts: &mut Parts, executor: &mut Executor, from: Address, request: Request) {
        self.load.started += usize::from(executor.start(parts, from, request));
    }
}

/// Whether the home has few enough jobs under way to start another.
fn has_room(jobs: &Jobs, home: &Path) -> bool {
    let load = jobs.load_of(home);
    load.waiting < MAX_WAITING_AT_HOME && load.attempts < MAX_ATTEMPTS_AT_HOME
}

fn refuse(core: &mut Core, from: Address, request: &Request, error: CallError) {
    core.counts.overloaded += 1;
    core.outbox.respond(ReplyTo { address: from, request: request.id }, Response::Done(error.into()));
}
