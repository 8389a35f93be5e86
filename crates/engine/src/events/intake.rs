//! Takes calls in fairly.
//!
//! A call normally runs the moment it arrives. When the turn's budget is spent, or its home has too much under way,
//! it joins that home's own queue. Half of the service goes round the queues, so a flooded context fills its own and is
//! refused, while its neighbours hardly wait. The other half goes to the oldest calls, so a context that is merely
//! popular does not starve when the whole shard is overloaded.
//!
//! A call that follows a queued call of its client joins the same queue. In any other it might come up first, and would
//! have to be bounced.

use std::collections::VecDeque;
use std::hash::BuildHasher;
use std::time::Duration;

use loom_protocol::{CallError, ErrorCode, Path};
use loom_units::{HashMap, Moment};
use smallvec::smallvec;

use super::{Asker, CallOrigin, Origin, records};
use crate::state::Piece;
use crate::{Address, Engine, Message, Purpose, Request, Response};

/// Calls run on arrival between two turns. A flood's neighbours wait a few turns, so these must be short.
const ARRIVALS_PER_TURN: u32 = 512;
/// Calls taken from queues in one turn. It is less than a node reads in one, so that a flood ends up in its own queue and
/// not in a socket that it shares; and not much less, or a lane could spend all its time on refusals.
const QUEUED_PER_TURN: usize = 384;
/// Calls taken from one queue before the next has its turn.
const QUANTUM: usize = 16;
const GROUP: usize = 16;
/// A call that has been queued this long is refused: its gateway would give up before it could be answered. Until then
/// waiting is better, since it costs nothing, while a refused call comes back with all that its client has sent since.
const MAX_QUEUE_DELAY: Duration = Duration::from_secs(3);
/// A long queue is fine if it is a burst, as after a failover. If it is also this slow it is a flood, and is kept that
/// short until it has run empty, so that it leaves the memory for queues to its neighbours.
const LONG_QUEUE: usize = 32_768;
const FLOOD_DELAY: Duration = Duration::from_millis(400);
/// A refused client is asked to wait between one and three times this.
const COME_BACK_AFTER_MS: u32 = 1200;
/// Long queues refuse calls once all queues together take half of this, and short ones at all of it.
const MAX_QUEUED_BYTES: usize = 64 << 20;
const MAX_WAITING_AT_HOME: u32 = 32_768;
const MAX_WAITING: usize = 131_072;
/// Real attempts across shards, under way from one home.
const MAX_ATTEMPTS_AT_HOME: u32 = 256;
/// A gateway has answered `unavailable` well before this.
pub(super) const CALL_LIFETIME: Duration = Duration::from_secs(6);

#[derive(Default)]
pub(crate) struct Intake {
    /// Only homes that have something queued or waiting.
    homes: HashMap<Path, Home>,
    rotation: VecDeque<Path>,
    /// When calls joined which queue. The rotation may have served them since.
    by_age: VecDeque<(Path, Moment)>,
    /// The clients that have calls queued.
    lines: HashMap<u64, Line>,
    queued_bytes: usize,
    /// Calls that have just come, whose pages are to be fetched into the cache together.
    gathered: Vec<(Address, Box<Request>)>,
    budget: u32,
}

/// Where a client's latest queued call is, and its `seq`.
struct Line {
    queue: Path,
    last: u64,
}

#[derive(Default)]
pub(crate) struct Home {
    queue: VecDeque<(Address, Request, Moment)>,
    in_rotation: bool,
    is_flooded: bool,
    pub(crate) waiting: u32,
    pub(crate) attempts: u32,
}

impl Home {
    fn is_idle(&self) -> bool {
        !self.in_rotation && self.waiting == 0 && self.attempts == 0
    }

    fn has_room(&self) -> bool {
        self.waiting < MAX_WAITING_AT_HOME && self.attempts < MAX_ATTEMPTS_AT_HOME
    }
}

impl Intake {
    pub(crate) fn set_budget(&mut self, log_has_room: bool) {
        self.budget = if log_has_room { ARRIVALS_PER_TURN } else { 0 };
    }

    pub(crate) fn update(&mut self, path: &Path, change: impl FnOnce(&mut Home)) {
        let home = self.homes.entry_ref(path).or_default();
        change(home);
        if home.is_idle() {
            self.homes.remove(path);
        }
    }

    /// The next call in a home's queue, if `is_due` holds of the home and of when the call joined it.
    fn take_front(&mut self, path: &Path, is_due: impl Fn(&Home, Moment) -> bool) -> Option<(Address, Request)> {
        let home = self.homes.get_mut(path).filter(|home| home.queue.front().is_some_and(|it| is_due(home, it.2)))?;
        let (from, request, _) = home.queue.pop_front()?;
        self.queued_bytes -= size(&request);
        let key = line_key(&request);
        if self.lines.get(&key).is_some_and(|line| line.last == request.call.seq) {
            self.lines.remove(&key);
        }
        Some((from, request))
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
    foldhash::fast::FixedState::default().hash_one((&request.caller.subject, &request.call.client))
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
            gathered.drain(..).for_each(|(from, request)| self.take_request(from, *request));
            self.intake.gathered = gathered;
        }
    }

    fn take_request(&mut self, from: Address, request: Request) {
        let intake = &mut self.intake;
        let follows = request.after.is_some() && !intake.lines.is_empty();
        let line = if follows { intake.lines.get(&line_key(&request)) } else { None };
        let path = line.map_or(request.home(), |line| &line.queue);
        let home = if intake.homes.is_empty() { None } else { intake.homes.get(path) };
        let has_room = home.is_none_or(|home| home.queue.is_empty() && home.has_room());
        if has_room && intake.budget > 0 && self.jobs.parked.len() < MAX_WAITING {
            intake.budget -= 1;
            return self.start(from, request);
        }
        let length = home.map_or(0, |home| home.queue.len());
        let is_flooded = length >= LONG_QUEUE && home.is_some_and(|home| home.is_flooded);
        if is_flooded || intake.queued_bytes > MAX_QUEUED_BYTES >> u32::from(length > QUANTUM) {
            let error = overloaded("the context's queue is full", self.random.next_u64());
            return self.refuse(from, &request, error);
        }
        let path = path.clone();
        intake.queued_bytes += size(&request);
        let home = intake.homes.entry_ref(&path).or_default();
        if !std::mem::replace(&mut home.in_rotation, true) {
            intake.rotation.push_back(path.clone());
        }
        if home.queue.back().is_none_or(|&(.., since)| since < self.now.moment) {
            intake.by_age.push_back((path.clone(), self.now.moment));
        }
        intake.lines.insert(line_key(&request), Line { queue: path, last: request.call.seq });
        home.queue.push_back((from, request, self.now.moment));
        home.is_flooded |= length >= LONG_QUEUE && self.now.moment - home.queue[0].2 > FLOOD_DELAY;
    }

    /// Returns whether it stopped only because the turn is over.
    pub(crate) fn drain_intake(&mut self) -> bool {
        let served = self.serve_oldest(QUEUED_PER_TURN / 2);
        served + self.serve_in_rotation(QUEUED_PER_TURN - served) >= QUEUED_PER_TURN || !self.intake.by_age.is_empty()
    }

    fn serve_oldest(&mut self, budget: usize) -> usize {
        let mut served = 0;
        while let Some((path, until)) = self.intake.by_age.pop_front() {
            served += self.serve(&path, until, budget - served);
            if served == budget {
                self.intake.by_age.push_front((path, until));
                break;
            }
        }
        served
    }

    fn serve_in_rotation(&mut self, budget: usize) -> usize {
        let (mut served, mut idle) = (0, 0);
        while served < budget && idle < self.intake.rotation.len() {
            let Some(path) = self.intake.rotation.pop_front() else { break };
            let taken = self.serve(&path, Moment::NEVER, QUANTUM);
            served += taken;
            if self.intake.homes.get(&path).is_some_and(|home| !home.queue.is_empty()) {
                idle = if taken == 0 { idle + 1 } else { 0 };
                self.intake.rotation.push_back(path);
            } else {
                self.intake.update(&path, |home| (home.in_rotation, home.is_flooded) = (false, false));
            }
        }
        served
    }

    /// Starts at most `limit` of the calls that joined a home's queue `until` then, and returns how many.
    fn serve(&mut self, path: &Path, until: Moment, limit: usize) -> usize {
        let now = self.now.moment;
        while let Some((from, request)) = self.intake.take_front(path, |_, since| now - since > MAX_QUEUE_DELAY) {
            // It has waited long enough not to need a pause as well.
            self.refuse(from, &request, CallError::new(ErrorCode::Overloaded, "the context's queue is too slow"));
        }
        for served in 0..limit {
            let has_room = self.jobs.parked.len() < MAX_WAITING;
            let next = self.intake.take_front(path, |home, since| has_room && home.has_room() && since <= until);
            let Some((from, request)) = next else { return served };
            self.start(from, request);
        }
        limit
    }

    /// Redirects what is queued for a piece that has moved away, which would else wait its turn only to be told so.
    pub(crate) fn send_queued_calls_on(&mut self, piece: &Piece) {
        let gone: Vec<Path> = self.intake.rotation.iter().filter(|home| piece.covers(home.as_str())).cloned().collect();
        for home in gone {
            while let Some((from, request)) = self.intake.take_front(&home, |_, _| true) {
                self.start(from, request);
            }
        }
    }

    fn refuse(&mut self, from: Address, request: &Request, error: CallError) {
        self.counts.overloaded += 1;
        self.mail.send(from, Message::Response(request.ticket, Response::Done(error.into())));
    }

    fn start(&mut self, from: Address, request: Request) {
        let Request { ticket, purpose, caller, call, home, after } = request;
        let (asker, expires) = (Asker { from, ticket }, self.now.moment + CALL_LIFETIME);
        let client = records::client_key(purpose == Purpose::FollowUp, &caller.subject, &call.client);
        let voice = foldhash::fast::FixedState::default().hash_one(client.as_slice());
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
                    origin.askers.truncate(4);
                    job.expires = expires;
                    return;
                }
                let (seq, at, ack) = (call.seq, call.at, call.ack);
                Origin::Call(CallOrigin { askers: smallvec![asker], client, seq, at, ack, after })
            }
        };
        let facts = self.new_facts(caller, voice);
        let mut job = self.new_job(origin, facts, call.to, call.event, call.args);
        (job.home, job.expires) = (home, expires);
        self.heat.note(job.home(), job.facts.seed);
        self.advance(job);
    }
}
