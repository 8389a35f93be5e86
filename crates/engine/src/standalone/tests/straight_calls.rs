//! Each clause of the short condition keeps something from happening. Here that is tried with the clause, and without it.

use std::panic::{AssertUnwindSafe, catch_unwind};

use loom_protocol::ErrorCode;

use super::bench::hand;
use super::*;
use crate::clauses::Clause;
use crate::state::{Barrier, Stops, Subtree};
use crate::{Growth, LogLimits, Predecessor, Quarantine, fingerprint_of_player};

/// No player may pass this number.
const FORBIDDEN: usize = 13;

/// `write` stores so many bytes, and `reply` returns them. `stray` takes a new child to another name than it was bound for, and
/// `shuttle` renames one that has just sent a follow-up. `post` sends one to an unused address. Any other event needs a context.
struct App;

impl Application for App {
    fn admit(&self, _: &Caller, _: &Path, _: &str, args: &Payload) -> Result<Option<Path>, CallError> {
        if layout::decode(&args.bytes).ok() == Some(FORBIDDEN) {
            Err(CallError::new(ErrorCode::Forbidden, "no"))
        } else {
            Ok(None)
        }
    }

    fn may_subscribe(&self, _: &Caller, _: &Path) -> Result<bool, CallError> {
        Ok(false)
    }

    fn invoke(&self, scope: Scope, method: &str, args: &Payload) -> Result<Vec<u8>, Failure> {
        let number: usize = layout::decode(&args.bytes).unwrap();
        let (old, new) = (format!("old{number}"), format!("new{number}"));
        match method {
            "reply" => return Ok(vec![0; number]),
            "post" => scope.send(&home().child("kind", "nobody").unwrap(), "reply", vec![0], false),
            "write" => scope.put(FieldId::of("field"), &args.bytes, &vec![0; number]),
            "stray" | "shuttle" => {
                scope.create_child("kind", &old);
                if let ("shuttle", Reach::Here(child)) = (method, scope.reach_child("kind", &old)) {
                    child.send(&Path::root(), "reply", vec![0], false);
                }
                let bound_for = home().child("kind", if method == "stray" { "elsewhere" } else { &new }).unwrap();
                scope.attach_child("kind", &new, &scope.detach_child("kind", &old, Some(&bound_for)).unwrap());
            }
            _ => scope.begin(false),
        }
        Ok(Vec::new())
    }

    fn report(&self, _: Scope, _: &Undelivered) -> Result<(), Failure> {
        Ok(())
    }

    fn placement(&self, _: &str) -> Placement {
        Placement::Free
    }

    fn schema(&self) -> String {
        String::new()
    }

    fn inspect(&self, _: Scope) -> String {
        String::new()
    }
}

fn home() -> Path {
    "/kind:home".parse().unwrap()
}

struct Trial {
    world: Standalone,
    clients: u64,
}

impl Trial {
    /// One in which calls go straight.
    fn new() -> Self {
        let mut trial = Self { world: Standalone::with_layout(Arc::new(App), 1_000_000, Layout::Together), clients: 0 };
        settle(&mut trial.world);
        for event in ["reply", "write", "stray", "shuttle", "post"] {
            let mut request = trial.request(event, 1);
            request.caller = Caller::new("earlier", Role::Operator);
            assert!(matches!(trial.outcome(request), Outcome::Ok(..)));
        }
        trial.engine().take_counts();
        for event in ["reply", "write"] {
            assert!(matches!(trial.call(event, 2), Outcome::Ok(..)));
        }
        assert_eq!(trial.engine().take_counts().straight_calls, 2);
        trial
    }

    fn engine(&mut self) -> &mut Engine {
        &mut self.world.shards[0].engine
    }

    fn limit(&mut self, limits: LogLimits) {
        self.engine().handle_log_limits(limits);
        settle(&mut self.world);
    }

    /// The first of a new client.
    fn request(&mut self, event: &str, number: usize) -> Request {
        self.clients += 1;
        let (client, at) = (self.clients.to_string().into(), self.world.now.unix_ms);
        let call = Call { client, seq: 1, at, ack: 0, to: home(), event: event.into(), args: args(&number) };
        let (id, caller) = (RequestId(self.clients), Caller::new("someone", Role::Player));
        Request { id, purpose: Purpose::Event, caller, call, home: None, after: None, arrived_ms: at, number: None }
    }

    fn send(&mut self, request: Request) -> Vec<(RequestId, Response)> {
        hand(&mut self.world, Incoming::Gateway(GATEWAY, FromGateway::Request(Rc::new(request))));
        let response = |message| match message {
            Outgoing::Gateway(_, ToGateway::Response(id, response)) => Some((id, response)),
            _ => None,
        };
        settle(&mut self.world).into_iter().filter_map(response).collect()
    }

    fn outcome(&mut self, request: Request) -> Outcome {
        let [(_, Response::Done(outcome))] = &self.send(request)[..] else { panic!("the call has no outcome") };
        outcome.clone()
    }

    fn call(&mut self, event: &str, number: usize) -> Outcome {
        let request = self.request(event, number);
        self.outcome(request)
    }

    fn waits(&mut self, event: &str, number: usize) -> bool {
        let request = self.request(event, number);
        self.send(request).is_empty()
    }

    /// Whether a call gets this error once it has been changed.
    fn fails_with(&mut self, code: ErrorCode, change: impl FnOnce(&mut Request)) -> bool {
        let mut request = self.request("reply", 0);
        change(&mut request);
        is_error(&self.outcome(request), code)
    }

    /// Has the players' records fill half of their room, and returns how many calls that has taken.
    fn fill_room(&mut self) -> usize {
        self.limit(LogLimits { players_record_bytes: 64 << 10, ..LogLimits::NONE });
        std::iter::repeat_with(|| self.call("reply", 1000)).take_while(|it| matches!(it, Outcome::Ok(..))).count()
    }

    /// Whether a call is applied once, though it is sent again in this role.
    fn is_applied_once(&mut self, role: Role) -> bool {
        let request = self.request("write", 3);
        let again = Request { caller: Caller::new("someone", role), ..request.clone() };
        self.outcome(request) == self.outcome(again)
    }

    /// Whether the engine does what the clause is there for.
    fn keeps(&mut self, clause: Clause) -> bool {
        let now = self.world.now.unix_ms;
        match clause {
            Clause::Admitted => self.fails_with(ErrorCode::Expired, |it| it.purpose = Purpose::Recall),
            Clause::NoQuarantine => {
                self.engine().handle_quarantine(fingerprint_of_player(b"someone"), Quarantine::Poisoned, Moment::NEVER);
                matches!(self.call("reply", 0), Outcome::Rejected(..))
            }
            Clause::DiskSpace => {
                self.limit(LogLimits { growth: Growth::Records, ..LogLimits::NONE });
                is_error(&self.call("write", 5000), ErrorCode::Unavailable)
            }
            Clause::ShortTail => {
                self.limit(LogLimits { may_start: false, earned_bytes: 1 << 20, ..LogLimits::NONE });
                self.waits("write", 5000)
            }
            Clause::RoomInBatch => {
                self.limit(LogLimits { batch_bytes: 0, ..LogLimits::NONE });
                self.waits("write", 3)
            }
            Clause::NotExpired => {
                self.engine().parts.core.state.expiry.expire_up_to(now - 1);
                self.fails_with(ErrorCode::Expired, |it| it.call.at = now - 1)
            }
            Clause::NotEarly => self.fails_with(ErrorCode::Unavailable, |it| it.call.at = 1 << 50),
            Clause::NotClosed => {
                let state = &mut self.engine().parts.core.state;
                let slot = state.open(&home()).unwrap();
                state.write(slot, Write::Put(layout::DORMANT, layout::AWAITED));
                self.fails_with(ErrorCode::Unavailable, |_| {})
            }
            Clause::NoBarrier => {
                let core = &mut self.engine().parts.core;
                let (owner, subtree) = (core.new_attempt(), Subtree::whole(home()));
                core.state.barriers.push(Barrier { owner, subtree, priority: Stamp::default(), stops: Stops::Writes });
                self.waits("reply", 0)
            }
            Clause::NotOpen => {
                self.limit(LogLimits { batch_bytes: 0, ..LogLimits::NONE });
                let first = self.request("write", 3);
                let (id, rival) = (first.id, Call { args: args(&4), ..first.call.clone() });
                let rival = Request { id: RequestId(0), call: rival, ..first.clone() };
                assert!(self.send(first).is_empty());
                self.engine().handle_log_limits(LogLimits::NONE);
                self.send(rival).iter().any(|it| it.0 == id && matches!(it.1, Response::Done(Outcome::Ok(..))))
            }
            Clause::NoRecord => self.is_applied_once(Role::Player),
            Clause::NoOtherRole => self.is_applied_once(Role::Server),
            Clause::InOrder => {
                let mut request = self.request("write", 3);
                (request.call.seq, request.after) = (2, Some(Predecessor { seq: 1, home: None, is_query: false }));
                matches!(self.send(request)[..], [(_, Response::OutOfOrder)])
            }
            Clause::WithinQuota => self.fill_room() < 32,
            Clause::Allowed => is_error(&self.call("reply", FORBIDDEN), ErrorCode::Forbidden),
            Clause::NotDiverted => {
                self.call("stray", 2);
                let mut request = self.request("visit", 0);
                request.call.to = home().child("kind", "old2").unwrap();
                matches!(self.outcome(request), Outcome::Rejected(_, why) if why.moved_to == home().child("kind", "new2").ok())
            }
            // Only a job asks whom a follow-up is for.
            Clause::AllBound => {
                matches!(self.call("post", 0), Outcome::Ok(..)) && self.engine().take_counts().straight_calls == 0
            }
            // What it has found its context to leave behind must not be there for the next call.
            Clause::StillBlank => {
                matches!(self.call("shuttle", 2), Outcome::Ok(..)) && self.engine().take_counts().straight_calls == 0
            }
            Clause::SmallEvent => {
                self.limit(LogLimits { event_bytes: 1000, ..LogLimits::NONE });
                is_error(&self.call("write", 5000), ErrorCode::Unavailable)
            }
            Clause::RoomForResult => {
                self.fill_room();
                let request = Request { caller: Caller::new("another", Role::Player), ..self.request("reply", 20_000) };
                is_error(&self.outcome(request), ErrorCode::Overloaded)
            }
        }
    }
}

fn is_error(outcome: &Outcome, code: ErrorCode) -> bool {
    matches!(outcome, Outcome::Error(error) if error.code == code)
}

#[test]
fn each_clause_is_missed_if_it_is_left_out() {
    use Clause::*;

    let before =
        [Admitted, NoQuarantine, DiskSpace, ShortTail, RoomInBatch, NotExpired, NotEarly, NotClosed, NoBarrier];
    let of_records = [NotOpen, NoRecord, NoOtherRole, InOrder, WithinQuota, Allowed];
    let clauses =
        before.into_iter().chain(of_records).chain([NotDiverted, AllBound, StillBlank, SmallEvent, RoomForResult]);
    let verdicts = clauses.map(|clause| {
        let keeps = |left_out| {
            let mut trial = Trial::new();
            Clause::leave_out(left_out);
            let is_kept = catch_unwind(AssertUnwindSafe(|| trial.keeps(clause))).ok();
            Clause::leave_out(None);
            is_kept
        };
        (clause, keeps(None), keeps(Some(clause)))
    });
    let wrong = Vec::from_iter(verdicts.filter(|&(_, with, without)| (with, without) != (Some(true), Some(false))));
    assert!(wrong.is_empty(), "whether the promise holds with each clause, and without it: {wrong:?}");
}
