//! Takes calls in fairly.
//!
//! A call normally runs the moment it arrives. When the turn's budget is spent, or its home has too much under way,
//! it joins that home's own queue, and queues are served in rotation. So a flooded context fills its own queue and is
//! refused, while its neighbours hardly wait.

use std::collections::VecDeque;
use std::hash::BuildHasher;
use std::time::Duration;

use loom_protocol::{CallError, ErrorCode, Path};
use loom_units::{HashMap, Moment};
use smallvec::smallvec;

use super::{Asker, CallOrigin, Origin, records};
use crate::{Address, Engine, Message, Purpose, Request, Response};

/// Calls run on arrival between two turns, and calls taken from queues in one.
const TURN_BUDGET: u32 = 1024;
/// Calls taken from one queue before the next has its turn.
const QUANTUM: usize = 16;
const GROUP: usize = 16;
/// A queue refuses calls while its oldest has waited this long.
const MAX_QUEUE_DELAY: Duration = Duration::from_millis(500);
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
    queued_bytes: usize,
    /// Calls that have just come, whose pages are to be fetched into the cache together.
    gathered: Vec<(Address, Box<Request>)>,
    budget: u32,
}

#[derive(Default)]
pub(crate) struct Home {
    queue: VecDeque<(Address, Request, Moment)>,
    pub(crate) waiting: u32,
    pub(crate) attempts: u32,
}

impl Home {
    fn has_room(&self) -> bool {
        self.waiting < MAX_WAITING_AT_HOME && self.attempts < MAX_ATTEMPTS_AT_HOME
    }
}

impl Intake {
    pub(crate) fn set_budget(&mut self, log_has_room: bool) {
        self.budget = if log_has_room { TURN_BUDGET } else { 0 };
    }

    pub(crate) fn update(&mut self, path: &Path, change: impl FnOnce(&mut Home)) {
        let home = self.homes.entry_ref(path).or_default();
        change(home);
        if home.queue.is_empty() && home.waiting == 0 && home.attempts == 0 {
            self.homes.remove(path);
        }
    }
}

fn size(request: &Request) -> usize {
    size_of::<Request>() + request.call.args.bytes.len()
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
        let home = if intake.homes.is_empty() { None } else { intake.homes.get(request.home()) };
        let has_room = home.is_none_or(|home| home.queue.is_empty() && home.has_room());
        if has_room && intake.budget > 0 && self.jobs.parked.len() < MAX_WAITING {
            intake.budget -= 1;
            return self.start(from, request);
        }
        let is_long = home.is_some_and(|home| home.queue.len() > QUANTUM);
        let oldest = home.and_then(|home| home.queue.front()).map_or(self.now.moment, |&(_, _, since)| since);
        if self.now.moment - oldest > MAX_QUEUE_DELAY || intake.queued_bytes > MAX_QUEUED_BYTES >> u32::from(is_long) {
            self.counts.overloaded += 1;
            let error = CallError::new(ErrorCode::Overloaded, "the context's queue is full");
            return self.mail.send(from, Message::Response(request.ticket, Response::Done(error.into())));
        }
        intake.queued_bytes += size(&request);
        let home = intake.homes.entry_ref(request.home()).or_default();
        if home.queue.is_empty() {
            intake.rotation.push_back(request.home().clone());
        }
        home.queue.push_back((from, request, self.now.moment));
    }

    /// Returns whether it stopped only because the turn is over.
    pub(crate) fn drain_intake(&mut self) -> bool {
        let (mut budget, mut idle) = (TURN_BUDGET as usize, 0);
        while budget >= QUANTUM && idle < self.intake.rotation.len() && self.jobs.parked.len() < MAX_WAITING {
            let Some(path) = self.intake.rotation.pop_front() else { break };
            let (mut taken, mut emptied) = (0, false);
            while taken < QUANTUM && !emptied {
                let mut next = None;
                self.intake.update(&path, |home| {
                    next = if home.has_room() { home.queue.pop_front() } else { None };
                    emptied = home.queue.is_empty();
                });
                let Some((from, request, since)) = next else { break };
                self.intake.queued_bytes -= size(&request);
                if self.now.moment - since < CALL_LIFETIME {
                    self.start(from, request);
                }
                taken += 1;
            }
            idle = if taken == 0 { idle + 1 } else { 0 };
            budget -= taken;
            if !emptied {
                self.intake.rotation.push_back(path);
            }
        }
        budget < QUANTUM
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
