//! Input that is too large or too odd for the simulator's workloads to make.

mod backlogs;
mod bench;
mod capacity;
mod damage;
mod dead_letter_counts;
mod eras;
mod full_disks;
mod heat;
mod large_views;
mod limits_of_a_context;
mod mirrors;
mod outputs;
mod restored_floors;
mod runs;
mod snapshot_reads;
mod straight_calls;

use std::rc::Rc;

use loom_pages::{Cells, Write};
use loom_protocol::{CallError, Role, Stamp};

use super::*;
use crate::intake::Intake;
use crate::message::{Allowance, Allowances, Sender, SendingNumber, Writing};
use crate::state::layout::{self, EXISTS};
use crate::{
    AttemptId, BetweenShards, CallRef, Committed, Engine, EventFacts, Failure, FieldId, IntentId, JobId, Mode,
    Placement, Prepare, Reach, Resolution, Scope, Timer, Undelivered, limits,
};

/// `reply` gives a result of the length that it is told. `attach` plants its arguments as a parcel. `store` sets
/// a cell to a megabyte, and `clear` removes all those. `arm` sets as many timers as it may. `create`, `detach` and
/// `delete` do that to the child that they are told, and `alternate` writes to it and its owner in turn. `emit` emits.
/// `scatter` sends a follow-up to so many contexts, `heap` sends so many of a megabyte to one, and `spread` sets so many
/// timers so many ms apart. `shuttle` has a grandchild send a follow-up, and then change owner so often.
struct Obliging;

impl Application for Obliging {
    fn admit(&self, _: &Caller, _: &Path, _: &str, _: &Payload) -> Result<Option<Path>, CallError> {
        Ok(None)
    }

    fn may_subscribe(&self, _: &Caller, _: &Path) -> Result<bool, CallError> {
        Ok(true)
    }

    fn invoke(&self, scope: Scope, method: &str, args: &Payload) -> Result<Vec<u8>, Failure> {
        scope.begin(false);
        let name = || layout::decode::<String>(&args.bytes).unwrap();
        Ok(match method {
            "attach" => vec![scope.attach_child("kind", "name", &layout::decode(&args.bytes).unwrap()).into()],
            "store" => {
                scope.put(FieldId::of("field"), &args.bytes, &vec![0; 1 << 20]);
                Vec::new()
            }
            "clear" => {
                scope.clear(FieldId::of("field"));
                Vec::new()
            }
            "arm" => {
                let timer = Timer {
                    due: u64::MAX,
                    every: None,
                    method: "reply".into(),
                    args: args.clone(),
                    by_later_clock: None,
                    never_skips: false,
                    failed_periods: 0,
                    most_told: None,
                    replay: None,
                };
                (0..limits::TIMERS).for_each(|number| scope.set_timer(&number.to_string(), &timer));
                Vec::new()
            }
            "alternate" => {
                let Reach::Here(child) = scope.reach_child("kind", &name()) else { unreachable!("there is one shard") };
                (0..60_000).for_each(|_| [&scope, &child].iter().for_each(|it| it.add(FieldId::of("count"), 1)));
                Vec::new()
            }
            "scatter" => {
                for number in 0..layout::decode::<u32>(&args.bytes).unwrap() {
                    scope.send(&format!("/kind:{number}").parse().unwrap(), "reply", vec![0], false);
                }
                Vec::new()
            }
            "heap" => {
                for _ in 0..layout::decode::<u32>(&args.bytes).unwrap() {
                    scope.send(&"/kind:0".parse().unwrap(), "reply", vec![0; 1 << 20], false);
                }
                Vec::new()
            }
            "spread" => {
                let (count, first, apart_ms): (u64, u64, u64) = layout::decode(&args.bytes).unwrap();
                for number in 0..count {
                    let (due, method) = (first + number * apart_ms, "reply".into());
                    let timer = Timer {
                        due,
                        every: None,
                        method,
                        args: self::args(&0),
                        by_later_clock: None,
                        never_skips: false,
                        failed_periods: 0,
                        most_told: None,
                        replay: None,
                    };
                    scope.set_timer(&number.to_string(), &timer);
                }
                Vec::new()
            }
            "shuttle" => {
                let make = |owner: &Scope, name| {
                    owner.create_child("kind", name);
                    let Reach::Here(child) = owner.reach_child("kind", name) else {
                        unreachable!("there is one shard")
                    };
                    child
                };
                let owners = ["a", "b"].map(|name| make(&scope, name));
                make(&owners[0], "x").send(&"/kind:far".parse().unwrap(), "reply", vec![0], false);
                for hop in 0..layout::decode::<usize>(&args.bytes).unwrap() {
                    let parcel = owners[hop % 2].detach_child("kind", "x", None).unwrap();
                    owners[1 - hop % 2].attach_child("kind", "x", &parcel);
                }
                Vec::new()
            }
            "emit" => {
                scope.emit(&args.bytes);
                Vec::new()
            }
            "create" => vec![scope.create_child("kind", &name()).into()],
            "detach" => vec![scope.detach_child("kind", &name(), None).is_some().into()],
            "delete" => vec![scope.delete_child("kind", &name()).into()],
            _ => vec![0; layout::decode(&args.bytes).unwrap()],
        })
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

fn world() -> Standalone {
    Standalone::new(Arc::new(Obliging), 1_000_000)
}

/// Has the engine work until it is done, and returns what it has sent. For tests that play its peers themselves.
fn settle(world: &mut Standalone) -> Vec<Outgoing> {
    while world.shards[0].turn(world.now) {}
    world.shards[0].engine.outbox().drain(..).collect()
}

fn player() -> Caller {
    Caller::new("someone", Role::Player)
}

fn args(value: &impl serde::Serialize) -> Payload {
    Payload { encoding: Encoding::Binary, bytes: layout::encode(value).into_vec() }
}

#[test]
fn a_path_that_would_not_fit_the_map_is_not_moved() {
    let path = "/a:b".repeat(Cells::MAX_KEY).parse().unwrap();
    assert!(world().shards[0].engine.start_move(path, ShardId(0x200), "hot".into(), Vec::new()).is_err());
}

#[test]
fn a_burst_of_large_results_is_spread_over_entries_in_order() {
    let (mut world, calls) = (world(), 64);
    settle(&mut world);
    for seq in 1..=calls {
        let (at, to, args) = (world.now.unix_ms, Path::root(), args(&(1_usize << 20)));
        let call = Call { client: "burst".into(), seq, at, ack: seq - 1, to, event: "reply".into(), args };
        let after = (seq > 1).then(|| crate::Predecessor { seq: seq - 1, home: None, is_query: false });
        let request = Request {
            id: RequestId(seq),
            purpose: Purpose::Event,
            caller: player(),
            call,
            home: None,
            after,
            arrived_ms: at,
            number: None,
        };
        world.shards[0].engine.handle(world.now, Incoming::Gateway(GATEWAY, FromGateway::Request(Rc::new(request))));
    }
    world.shards[0].engine.work(world.now, true);
    assert!(world.shards[0].engine.unsealed().unwrap() < 32 << 20);
    let answered = settle(&mut world).into_iter().map(|message| match message {
        Outgoing::Gateway(_, ToGateway::Response(id, Response::Done(Outcome::Ok(..)))) => id.0,
        _ => 0,
    });
    assert!(answered.eq(1..=calls));
}

#[test]
fn a_burst_of_large_resolutions_is_spread_over_entries() {
    let (mut world, coordinator) = (world(), ShardId(0x200));
    let attempts = (0..40).map(|number| AttemptId { shard: coordinator, term: Term(1), number });
    for attempt in attempts.clone() {
        let prepare = Prepare {
            call: CallRef { attempt, job: JobId(0), index: 0 },
            mode: Mode::Locking,
            priority: Stamp::default(),
            timeouts: 0,
            longest_step: Duration::ZERO,
            patience: None,
            writing: Writing::Allowed,
            event: EventFacts {
                caller: player(),
                time_ms: 0,
                maybe_later_ms: 0,
                seed: 0,
                client_hash: None,
                fingerprint: None,
                upgrades: false,
                upgrades_root: false,
                missed_periods: 0,
                ends_task: false,
                replay: None,
                revision: 0,
                destinations: None,
            },
            to: Path::root(),
            method: "store".into(),
            args: args(&attempt.number),
            earlier: Vec::new(),
            draws: Vec::new(),
            place: Default::default(),
            spent_before: None,
            wants_provisional: false,
        };
        world.shards[0]
            .engine
            .handle(world.now, Incoming::Shard(Sender::behind(coordinator), BetweenShards::Prepare(Box::new(prepare))));
        settle(&mut world);
    }
    let intents = crate::state::read_table(&world.shards[0].pages, layout::INTENTS_PAGE).unwrap();
    let numbers: Vec<_> = intents.scan(&[]).map(|(key, _)| u64::from_be_bytes(key.try_into().unwrap())).collect();
    assert_eq!(numbers.len(), 40);
    // A coordinator repeats its resolution until that is confirmed.
    for _ in 0..3 {
        for (attempt, &number) in attempts.clone().zip(&numbers) {
            let resolution = Resolution {
                decided_ms: None,
                tenants: Default::default(),
                eras: None,
                remainder: None,
                attempt,
                stamp: Some(Stamp { clock: number + 1, shard: coordinator.0 }),
                apply: vec![IntentId(number)],
                revision: 0,
            };
            world.shards[0].engine.handle(
                world.now,
                Incoming::Shard(Sender::behind(coordinator), BetweenShards::Resolve(Box::new(resolution))),
            );
        }
        assert!(world.shards[0].engine.unsealed().unwrap() < 32 << 20);
        settle(&mut world);
    }
    assert!(world.shards[0].engine.is_settled());
    assert!(world.shards[0].pages.read(&layout::page_key(&Path::root())).unwrap().len() > 40 << 20);
}

#[test]
fn more_may_be_cleared_than_one_event_may_write() {
    let mut world = world();
    for key in 0..=limits::EVENT_BYTES >> 20 {
        world.call(&player(), &Path::root(), "store", args(&key));
    }
    assert!(matches!(world.call(&player(), &Path::root(), "clear", args(&0)), Outcome::Ok(..)));
}

fn is_too_large(outcome: Outcome) -> bool {
    matches!(outcome, Outcome::Rejected(_, why) if why.message.contains("EVENT_BYTES"))
}

fn create(world: &mut Standalone, owner: &Path, name: &str) -> Path {
    assert!(matches!(world.call(&player(), owner, "create", args(&name)), Outcome::Ok(..)));
    owner.child("kind", name).unwrap()
}

#[test]
fn what_could_not_be_attached_is_not_detached() {
    let mut world = world();
    let child = create(&mut world, &Path::root(), "large");
    for key in 0..=limits::EVENT_BYTES >> 20 {
        world.call(&player(), &child, "store", args(&key));
    }
    assert!(is_too_large(world.call(&player(), &Path::root(), "detach", args(&"large"))));
    assert!(matches!(world.call(&player(), &Path::root(), "delete", args(&"large")), Outcome::Ok(..)));
}

#[test]
fn the_timers_of_a_deleted_subtree_do_not_overfill_an_entry() {
    let mut world = world();
    let top = (0..5).fold(Path::root(), |owner, _| create(&mut world, &owner, &"x".repeat(64)));
    let owner = create(&mut world, &top, "both");
    for name in ["one", "other"] {
        let child = create(&mut world, &owner, name);
        assert!(matches!(world.call(&player(), &child, "arm", args(&0)), Outcome::Ok(..)));
    }
    assert!(is_too_large(world.call(&player(), &top, "delete", args(&"both"))));
    assert!(matches!(world.call(&player(), &owner, "delete", args(&"one")), Outcome::Ok(..)));
    assert!(matches!(world.call(&player(), &top, "delete", args(&"both")), Outcome::Ok(..)));
}

#[test]
fn timers_that_are_set_on_a_long_path_do_not_overfill_an_entry() {
    let mut world = world();
    let deep = (0..10).fold(Path::root(), |owner, _| create(&mut world, &owner, &"x".repeat(64)));
    assert!(is_too_large(world.call(&player(), &deep, "arm", args(&0))));
}

#[test]
fn small_writes_to_long_paths_in_turn_do_not_overfill_an_entry() {
    let mut world = world();
    let deep = (0..9).fold(Path::root(), |owner, _| create(&mut world, &owner, &"x".repeat(64)));
    create(&mut world, &deep, "other");
    assert!(is_too_large(world.call(&player(), &deep, "alternate", args(&"other"))));
}

#[test]
fn a_result_that_would_not_fit_an_entry_is_rejected() {
    assert!(is_too_large(world().call(&player(), &Path::root(), "reply", args(&(limits::EVENT_BYTES + 1)))));
}

#[test]
fn a_forged_parcel_is_rejected() {
    for key in [&[0; Cells::MAX_KEY + 1][..], layout::OUTPUTS] {
        let mut cells = Vec::new();
        [EXISTS, key].iter().for_each(|key| Write::Put(key, &[]).encode(&mut cells));
        let outcome = world().call(&player(), &Path::root(), "attach", args(&(cells, Vec::<()>::new())));
        assert!(matches!(outcome, Outcome::Rejected(..)));
    }
}

#[test]
fn the_sweep_keeps_up_with_addresses_where_no_context_lives() {
    let (mut world, a_second) = (world(), 2000);
    world.shards[0].engine.parts.core.retry_window = Duration::from_secs(2);
    for number in 0..20 * a_second {
        world.call(&player(), &format!("/gone:{number:05}").parse().unwrap(), "reply", args(&0));
        world.advance(Duration::from_millis(number % 2));
    }
    let left = pages_left(&world);
    assert!(left < 8 * a_second, "{left} pages are left");
}

#[test]
fn the_sweep_keeps_up_though_no_leader_lasts_a_window() {
    let (mut world, window, a_second) = (world(), Duration::from_secs(40), 100);
    for second in 0..400 {
        if second % 5 == 0 {
            let old = &world.shards[0].engine.parts.core;
            let settings = Settings {
                shard: old.shard,
                builds: Default::default(),
                term: Term(old.term.0 + 1),
                application: Arc::new(Obliging),
                probe: Arc::default(),
                stopwatch: None,
                assumed_cost: Duration::ZERO,
                costs: Default::default(),
                timeouts: loom_protocol::Timeouts::STANDARD,
                routes: old.routes.clone(),
                retry_window: window,
                records: crate::RecordLimits::default(),
                memory: crate::MemoryLimits::NONE,
                seed: 0,
                secret: loom_units::Secret::default(),
            };
            world.shards[0].engine =
                Engine::open(world.now, settings, Box::new(world.shards[0].pages.clone())).unwrap();
        }
        for number in 0..a_second {
            world.call(&player(), &format!("/gone:{number}-{second}").parse().unwrap(), "reply", args(&0));
        }
        world.advance(Duration::from_secs(1));
    }
    let left = pages_left(&world);
    assert!((40 * a_second..160 * a_second).contains(&left), "{left} pages are left");
}

fn pages_left(world: &Standalone) -> u64 {
    world.shards[0].pages.0.borrow().values().filter(|page| !loom_pages::fold(&[page]).unwrap().is_empty()).count()
        as u64
}

/// A shard whose calls each count as taking a millisecond, and a gateway that numbers its sendings.
struct Swamp {
    world: Standalone,
    sendings: u64,
    responses: Vec<(RequestId, Response)>,
    allowances: Option<Allowances>,
}

impl Swamp {
    fn new() -> Self {
        let mut world = world();
        settle(&mut world);
        let application = world.application.clone();
        world.shards[0].engine.intake = Intake::new(application, None, Duration::from_millis(1));
        let mut swamp = Self { world, sendings: 0, responses: Vec::new(), allowances: None };
        swamp.run_for(1);
        swamp.offer(0, 0);
        swamp.run_for(5);
        swamp.responses.clear();
        swamp
    }

    /// Sends the first call of this client.
    fn offer(&mut self, client: u64, home: u64) -> Request {
        self.sendings += 1;
        let (to, at) = (format!("/kind:{home}").parse().unwrap(), self.world.now.unix_ms);
        let request = Request {
            id: RequestId(self.sendings),
            purpose: Purpose::Event,
            caller: player(),
            call: Call {
                client: client.to_string().into(),
                seq: 1,
                at,
                ack: 0,
                to,
                event: "reply".into(),
                args: args(&0),
            },
            home: None,
            after: None,
            arrived_ms: at,
            number: Some(SendingNumber { term: Term(1), serial: self.sendings }),
        };
        self.deliver(request.clone());
        request
    }

    /// Sends the first follow-up of this sender.
    fn offer_follow_up(&mut self, like: &Request, sender: u64, home: u64) -> Request {
        let request = Request {
            id: RequestId(u64::MAX - sender),
            purpose: Purpose::FollowUp(Box::default()),
            caller: Caller::new(format!("/kind:{sender}"), Role::Server),
            call: Call { client: "".into(), to: format!("/kind:{home}").parse().unwrap(), ..like.call.clone() },
            number: None,
            ..like.clone()
        };
        let message = Incoming::Shard(Sender::behind(ROOT_SHARD), BetweenShards::FollowUp(Rc::new(request.clone())));
        self.world.shards[0].engine.handle(self.world.now, message);
        request
    }

    fn deliver(&mut self, request: Request) {
        let message = Incoming::Gateway(GATEWAY, FromGateway::Request(Rc::new(request)));
        self.world.shards[0].engine.handle(self.world.now, message);
    }

    fn run_for(&mut self, ms: u32) {
        for _ in 0..ms {
            self.world.shards[0].turn(self.world.now);
            self.world.now.moment = self.world.now.moment + Duration::from_millis(1);
            for message in self.world.shards[0].engine.outbox().drain(..) {
                match message {
                    Outgoing::Gateway(_, ToGateway::Response(id, response))
                    | Outgoing::Shard(_, BetweenShards::FollowUpResponse(id, response)) => {
                        self.responses.push((id, response));
                    }
                    Outgoing::Gateway(_, ToGateway::Allowances(allowances)) => self.allowances = Some(*allowances),
                    _ => {}
                }
            }
        }
    }

    fn responses_to(&self, request: &Request) -> Vec<&Response> {
        self.responses.iter().filter(|(id, _)| *id == request.id).map(|(_, response)| response).collect()
    }
}

#[test]
fn gateways_are_told_whether_one_home_is_flooded_or_the_whole_shard() {
    for is_one_home in [true, false] {
        let mut swamp = Swamp::new();
        for client in 1..800 {
            swamp.offer(client, if is_one_home && client % 20 > 0 { 0 } else { client % 100 });
        }
        swamp.run_for(50);
        let Allowances { shard, units, .. } = swamp.allowances.clone().unwrap();
        let flooded = vec![("/kind:0".parse().unwrap(), Allowance::ONE)];
        assert_eq!((shard, units), if is_one_home { (Allowance::WIDEST, flooded) } else { (Allowance::ONE, vec![]) });
        swamp.run_for(2000);
        assert_eq!(swamp.allowances, Some(Allowances { shard: Allowance::WIDEST, units: vec![], is_guest: false }));
    }
}

#[test]
fn a_flood_is_declined_beyond_a_second_of_work_and_neither_delays_its_neighbours_nor_grows_by_repeats() {
    let mut swamp = Swamp::new();
    let flood: Vec<_> = (1..2000).map(|client| swamp.offer(client, 0)).collect();
    let (neighbour, repeat) = (swamp.offer(5000, 1), swamp.offer(500, 0));
    swamp.run_for(10);
    assert!(matches!(swamp.responses_to(&neighbour)[..], [Response::Done(_)]));
    let declined = swamp.responses.iter().filter(|(_, response)| matches!(response, Response::Declined(_))).count();
    assert!((950..1050).contains(&declined), "{declined}");
    swamp.run_for(520);
    let [Response::Done(first)] = swamp.responses_to(&flood[499])[..] else { panic!("it has not kept its place") };
    assert!(matches!(swamp.responses_to(&repeat)[..], [Response::Done(again)] if again == first));
}

/// Its gateway does not know it for a retry, as over HTTP or after a change of node.
#[test]
fn a_declined_call_gets_its_turn_in_a_flood_if_it_comes_back_after_its_pause_and_not_sooner() {
    let (mut swamp, mut crowd) = (Swamp::new(), 1000..);
    let mut flood = |swamp: &mut Swamp, ms| {
        for _ in 0..ms {
            crowd.by_ref().take(2).for_each(|client| _ = swamp.offer(client, 0));
            swamp.run_for(1);
        }
        // The newcomers have taken all the room.
        crowd.by_ref().take(10).for_each(|client| _ = swamp.offer(client, 0));
    };
    flood(&mut swamp, 1200);
    let first = swamp.offer(1, 0);
    flood(&mut swamp, 50);
    let [&Response::Declined(pause)] = swamp.responses_to(&first)[..] else { panic!("it was not declined") };
    let early = swamp.offer(1, 0);
    flood(&mut swamp, pause.as_millis());
    assert!(matches!(swamp.responses_to(&early)[..], [Response::Declined(_)]));
    let patient = swamp.offer(1, 0);
    flood(&mut swamp, 1000);
    assert!(matches!(swamp.responses_to(&patient)[..], [Response::Done(_)]));
}

#[test]
fn a_crowd_that_meets_a_short_stall_is_not_sent_away_for_long() {
    let mut swamp = Swamp::new();
    for client in 1..3600 {
        swamp.offer(client, client % 100);
    }
    swamp.run_for(10);
    let mut pauses = Vec::new();
    for (_, response) in &swamp.responses {
        if let Response::Declined(pause) = response {
            pauses.push(*pause);
        }
    }
    assert!(pauses.len() >= 2500, "{}", pauses.len());
    assert!(pauses.iter().all(|&pause| pause <= Duration::from_millis(1500)));
}

#[test]
fn a_shard_that_is_reading_pages_declines_nothing_until_its_queue_has_stood() {
    let mut swamp = Swamp::new();
    _ = swamp.world.call(&player(), &Path::root(), "emit", args(&0));
    let state = &mut swamp.world.shards[0].engine.parts.core.state;
    let committed = state.log.open() - 1;
    state.note_checkpoint(committed);
    state.evict(0, 1000);
    state.open(&Path::root());
    let is_declined = |(_, response): &(_, Response)| matches!(response, Response::Declined(_));
    for client in 1..2000 {
        swamp.offer(client, 0);
    }
    swamp.run_for(200);
    assert!(!swamp.responses.iter().any(is_declined));
    swamp.run_for(100);
    swamp.offer(2000, 0);
    swamp.run_for(10);
    assert!(swamp.responses.iter().any(is_declined));
}

#[test]
fn every_sending_of_a_call_that_waits_is_answered() {
    let mut swamp = Swamp::new();
    for client in 1..100 {
        swamp.offer(client, 0);
    }
    let sendings: Vec<_> = (0..20).map(|_| swamp.offer(500, 0)).collect();
    swamp.run_for(200);
    assert!(sendings.iter().all(|sending| swamp.responses_to(sending).len() == 1));
}

#[test]
fn a_declined_sending_is_not_applied_when_it_arrives_again_or_in_another_term() {
    let mut swamp = Swamp::new();
    let last = (1..2000).map(|client| swamp.offer(client, 0)).collect::<Vec<_>>().pop().unwrap();
    swamp.run_for(1500);
    swamp.deliver(last.clone());
    swamp.deliver(Request { number: Some(SendingNumber { term: Term(0), serial: u64::MAX }), ..last.clone() });
    swamp.run_for(10);
    let responses = swamp.responses_to(&last);
    assert!(matches!(responses[..], [Response::Declined(_), Response::Misnumbered(_), Response::Misnumbered(_)]));
}

/// Emits a hundred outputs a second at the root, which a gateway watches or not.
fn emit_for(world: &mut Standalone, seconds: u32, is_watched: bool) {
    for _ in 0..seconds {
        if is_watched {
            world.outputs(&Path::root(), u64::MAX);
        }
        (0..100).for_each(|_| _ = world.call(&player(), &Path::root(), "emit", args(&0)));
        world.advance(Duration::from_secs(1));
    }
}

#[test]
fn a_subscriber_whose_outputs_were_stuck_on_the_way_can_still_resume() {
    let mut world = world();
    emit_for(&mut world, 100, true);
    emit_for(&mut world, 10, false);
    assert_eq!(world.outputs(&Path::root(), 1)[0].n, 1);
}

#[test]
fn old_outputs_are_forgotten_even_with_subscribers_and_sooner_without() {
    let mut world = world();
    emit_for(&mut world, 150, true);
    assert!(world.outputs(&Path::root(), 1).len() < 12_200);
    emit_for(&mut world, 40, false);
    assert!(world.outputs(&Path::root(), 1).len() < 1300);
}

#[test]
fn homes_that_wait_for_another_shard_narrow_no_window_of_others() {
    let mut swamp = Swamp::new();
    for home in 0..40 {
        let jobs = swamp.world.shards[0].engine.executor.jobs_mut();
        jobs.change_load(&format!("/kind:{home}").parse().unwrap(), |load| load.attempts = u32::MAX);
    }
    let stuck: Vec<_> = (1..800).map(|client| swamp.offer(client, client % 40)).collect();
    for round in 1..30 {
        let bystanders: Vec<_> = (0..20).map(|call| swamp.offer(1000 * round + call, 100 + call)).collect();
        swamp.run_for(110);
        assert!(bystanders.iter().all(|call| matches!(swamp.responses_to(call)[..], [Response::Done(_)])));
        assert!(swamp.allowances.as_ref().is_none_or(|allowances| allowances.shard == Allowance::WIDEST));
    }
    assert!(stuck.iter().all(|call| matches!(swamp.responses_to(call)[..], [Response::Declined(_)])));
}

/// Whether clients of one context are served in time behind 10 s of follow-ups, which go to it and others, so many in all.
fn serves_clients_behind_follow_ups(receivers: u64) -> bool {
    let mut swamp = Swamp::new();
    let like = swamp.offer(1, 0);
    for sender in 0..10_000 {
        swamp.offer_follow_up(&like, sender, sender % receivers);
    }
    (2..10).all(|client| {
        swamp.run_for(200);
        let call = swamp.offer(client, 0);
        swamp.run_for(100);
        // It has run, and found no context there.
        matches!(swamp.responses_to(&call)[..], [Response::Done(Outcome::Rejected(..))])
    })
}

#[test]
fn a_flood_of_follow_ups_keeps_no_client_out_of_their_receiver() {
    assert!(serves_clients_behind_follow_ups(1));
}

#[test]
fn follow_ups_to_very_many_contexts_keep_no_client_out_of_their_shard() {
    assert!(serves_clients_behind_follow_ups(5000));
}

#[test]
fn a_turn_of_slow_handlers_ends_in_time() {
    thread_local!(static READINGS: std::cell::Cell<u64> = const { std::cell::Cell::new(0) });
    let mut swamp = Swamp::new();
    // It is read about once for each call, which so seems to take a millisecond.
    let stopwatch = || loom_units::Moment(READINGS.replace(READINGS.get() + 1) * 1_000_000);
    swamp.world.shards[0].engine.intake = Intake::new(swamp.world.application.clone(), Some(stopwatch), Duration::ZERO);
    swamp.run_for(1);
    swamp.world.shards[0].engine.take_counts();
    for client in 1..2000 {
        swamp.offer(client, 0);
    }
    swamp.run_for(1);
    let events = swamp.world.shards[0].engine.take_counts().events;
    assert!((1..10).contains(&events), "{events}");
}

#[test]
fn follow_ups_to_homes_that_wait_for_another_shard_hold_up_no_others() {
    let mut swamp = Swamp::new();
    let like = swamp.offer(1, 100);
    for home in 0..40 {
        let jobs = swamp.world.shards[0].engine.executor.jobs_mut();
        jobs.change_load(&format!("/kind:{home}").parse().unwrap(), |load| load.attempts = u32::MAX);
    }
    let mut late = 0;
    for round in 1..=100 {
        (0..40).for_each(|home| _ = swamp.offer_follow_up(&like, 1000 * round + home, home));
        let bystander = swamp.offer_follow_up(&like, 1000 * round + 100, 100);
        swamp.run_for(200);
        // It has run, and found no context there.
        late += u32::from(!matches!(swamp.responses_to(&bystander)[..], [Response::Done(Outcome::Rejected(..))]));
    }
    assert_eq!(late, 0);
}
