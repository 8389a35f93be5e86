//! Follow-ups and timers in numbers that no turn has time for.

use std::cell::Cell;

use loom_protocol::Rejection;

use super::*;
use crate::standalone::shard::Pages;
use crate::state::{Damaged, SomeKeys};

/// Counts the keys that are listed.
struct Counting(Pages, Rc<Cell<usize>>);

impl Committed for Counting {
    fn read(&self, page: &[u8]) -> Result<Vec<u8>, Damaged> {
        self.0.read(page)
    }

    fn keys(&self, prefix: &[u8], after: Option<&[u8]>, limit: usize) -> Result<Vec<Vec<u8>>, Damaged> {
        self.0.keys(prefix, after, limit).inspect(|keys| self.1.update(|listed| listed + keys.len()))
    }

    fn some_keys(&self, prefix: &[u8], after: Option<&[u8]>, limit: usize) -> Result<SomeKeys, Damaged> {
        self.keys(prefix, after, limit).map(|keys| SomeKeys { may_be_more: keys.len() == limit, keys })
    }
}

/// Those of the shard's next leader, which works as one in a cluster does.
pub(super) fn next_settings(world: &Standalone) -> Settings {
    let old = &world.shards[0].engine.parts.core;
    Settings {
        builds: Default::default(),
        shard: old.shard,
        term: old.term.next(),
        application: Arc::new(Obliging),
        probe: Arc::default(),
        stopwatch: None,
        assumed_cost: Duration::ZERO,
        costs: Default::default(),
        timeouts: old.timeouts,
        routes: old.routes.clone(),
        retry_window: old.retry_window,
        records: crate::RecordLimits::default(),
        memory: crate::MemoryLimits::NONE,
        seed: 0,
        secret: loom_units::Secret::default(),
    }
}

/// Gives the shard such a leader. Returns its count of listed keys.
fn fail_over(world: &mut Standalone) -> Rc<Cell<usize>> {
    let (settings, listed) = (next_settings(world), Rc::default());
    let pages = Counting(world.shards[0].pages.clone(), Rc::clone(&listed));
    world.shards[0].engine = Engine::open(world.now, settings, Box::new(pages)).unwrap();
    listed
}

/// A world whose root has been sent this event, and whose follow-ups the test is to answer.
fn sender(event: &str, count: u32) -> Standalone {
    let mut world = world();
    settle(&mut world);
    fail_over(&mut world);
    let at = world.now.unix_ms;
    let call =
        Call { client: "c".into(), seq: 1, at, ack: 0, to: Path::root(), event: event.into(), args: args(&count) };
    let (id, purpose, caller) = (RequestId(1), Purpose::Event, player());
    let request = Request { id, purpose, caller, call, home: None, after: None, arrived_ms: at, number: None };
    world.shards[0].engine.handle(world.now, Incoming::Gateway(GATEWAY, FromGateway::Request(Rc::new(request))));
    world
}

/// Has the root send follow-ups to so many contexts, and answers each after `delay`. Returns how many were answered in
/// time, and the most that were on their way at once.
fn scatter(receivers: u32, delay: Duration) -> (usize, usize) {
    let mut world = sender("scatter", receivers);
    let (mut on_the_way, mut most, mut released) = (VecDeque::new(), 0, 0);
    for _ in 0..3000 {
        for message in settle(&mut world) {
            match message {
                Outgoing::Shard(_, BetweenShards::FollowUp(request)) => {
                    on_the_way.push_back((world.now.moment + delay, request.id))
                }
                Outgoing::Shard(_, BetweenShards::Release(_)) => released += 1,
                _ => {}
            }
        }
        most = most.max(on_the_way.len());
        world.now.moment = world.now.moment + Duration::from_millis(10);
        while let Some((_, id)) = on_the_way.pop_front_if(|(due, _)| *due <= world.now.moment) {
            let response = Response::Done(Outcome::Ok(Stamp::default(), args(&())));
            let message = Incoming::Shard(Sender::behind(ROOT_SHARD), BetweenShards::FollowUpResponse(id, response));
            world.shards[0].engine.handle(world.now, message);
        }
    }
    (released, most)
}

#[test]
fn follow_ups_end_though_every_answer_comes_after_their_timeout() {
    for (receivers, delay_ms) in [(1, 600), (1, 5000), (3000, 1200)] {
        assert_eq!(scatter(receivers, Duration::from_millis(delay_ms)).0, receivers as usize, "{delay_ms} ms");
    }
}

#[test]
fn a_wide_fan_out_leaves_a_part_at_a_time() {
    let (ended, most_at_once) = scatter(20_000, Duration::from_millis(20));
    assert!(ended == 20_000 && most_at_once <= 1024, "{ended} ended, and {most_at_once} were sent at once");
}

fn follow_ups_sent(world: &mut Standalone) -> Vec<Rc<Request>> {
    let follow_up = |message| match message {
        Outgoing::Shard(_, BetweenShards::FollowUp(request)) => Some(request),
        _ => None,
    };
    settle(world).into_iter().filter_map(follow_up).collect()
}

fn answer(world: &mut Standalone, request: &Request, outcome: Outcome) {
    let message = BetweenShards::FollowUpResponse(request.id, Response::Done(outcome));
    world.shards[0].engine.handle(world.now, Incoming::Shard(Sender::behind(ROOT_SHARD), message));
}

#[test]
fn large_follow_ups_that_are_redirected_together_are_spread_over_entries_and_keep_their_order() {
    let (mut world, mut sent) = (sender("heap", 60), Vec::new());
    let moved_to: Path = "/kind:1".parse().unwrap();
    let rejection = Rejection { moved_to: Some(moved_to.clone()), ..Rejection::new("loom.redirected", "1.1.") };
    let redirect = Outcome::Rejected(Stamp::default(), rejection.into());
    // The first answer comes last, so that all are acted on at once.
    for _ in 0..60 {
        for request in follow_ups_sent(&mut world) {
            if !sent.is_empty() {
                answer(&mut world, &request, redirect.clone());
            }
            sent.push(request);
        }
    }
    assert_eq!(sent.len(), 60);
    answer(&mut world, &sent[0], redirect);
    world.shards[0].engine.work(world.now, true);
    assert!(world.shards[0].engine.unsealed().unwrap() < 32 << 20);

    let mut arrived = Vec::new();
    for _ in 0..60 {
        for request in follow_ups_sent(&mut world) {
            answer(&mut world, &request, Outcome::Ok(Stamp::default(), args(&())));
            arrived.push((request.call.to.clone(), request.call.seq));
        }
    }
    assert_eq!(arrived, Vec::from_iter(sent.iter().map(|request| (moved_to.clone(), request.call.seq))));
}

/// Lets the new leader catch up with the clock, and returns how many events that took.
fn events_until(world: &mut Standalone, unix_ms: u64) -> u64 {
    world.now.unix_ms = unix_ms;
    settle(world);
    world.shards[0].engine.take_counts().events
}

#[test]
fn a_new_leader_lists_only_the_timers_that_are_near_and_in_the_end_fires_all() {
    let (mut world, count) = (world(), 10_000);
    let first = world.now.unix_ms + 60_000;
    world.call(&player(), &Path::root(), "spread", args(&(count, first, 2000_u64)));
    let listed = fail_over(&mut world);
    assert_eq!(events_until(&mut world, first + 2000), 2);
    assert!(listed.get() < 2000, "{} pages were listed", listed.get());
    assert_eq!(events_until(&mut world, first + 2000 * count), count - 2);
}

#[test]
fn all_timers_of_one_moment_fire_though_they_are_loaded_in_parts() {
    let (mut world, count) = (world(), 10_000);
    let due = world.now.unix_ms + 60_000;
    world.call(&player(), &Path::root(), "spread", args(&(count, due, 0_u64)));
    fail_over(&mut world);
    assert_eq!(events_until(&mut world, due), count);
}

/// Sends one call many times, with these ids, to a shard whose log has no room. Returns the ids that are answered before it
/// has room again, and those that are answered with the call's result then.
fn repeat_while_queued(ids: impl Iterator<Item = u64>) -> (Vec<u64>, BTreeSet<u64>) {
    let mut world = world();
    settle(&mut world);
    let (now, engine) = (world.now, &mut world.shards[0].engine);
    engine.work(now, false);
    for id in ids {
        let (at, to, args) = (now.unix_ms, Path::root(), args(&0_usize));
        let request = Request {
            id: RequestId(id),
            purpose: Purpose::FollowUp(Box::default()),
            caller: player(),
            call: Call { client: "sender".into(), seq: 1, at, ack: 0, to, event: "reply".into(), args },
            home: None,
            after: None,
            arrived_ms: at,
            number: None,
        };
        engine.handle(now, Incoming::Shard(Sender::behind(ShardId(0x200)), BetweenShards::FollowUp(Rc::new(request))));
        engine.work(now, false);
    }
    let answer = |message| match message {
        Outgoing::Shard(_, BetweenShards::FollowUpResponse(id, response)) => Some((id.0, response)),
        _ => None,
    };
    let early = engine.outbox().drain(..).filter_map(answer).map(|(id, _)| id).collect();
    let results = settle(&mut world).into_iter().filter_map(answer);
    (early, results.filter(|(_, it)| matches!(it, Response::Done(Outcome::Ok(..)))).map(|(id, _)| id).collect())
}

#[test]
fn a_queued_follow_up_that_is_repeated_under_its_id_gets_no_answer_but_its_result() {
    assert_eq!(repeat_while_queued(std::iter::repeat_n(7, 30)), (Vec::new(), [7].into()));
}

#[test]
fn each_sending_with_an_id_of_its_own_is_either_superseded_or_given_the_result() {
    let (superseded, served) = repeat_while_queued(0..30);
    assert_eq!(served.len(), crate::message::MAX_SENDINGS);
    assert_eq!(superseded, (0..30).filter(|id| !served.contains(id)).collect::<Vec<_>>());
}

#[test]
fn a_sender_that_goes_to_and_fro_has_one_marker_at_each_address() {
    let mut world = sender("shuttle", 100);
    settle(&mut world);
    let state = &mut world.shards[0].engine.parts.core.state;
    for (address, pending) in [("/kind:a/kind:x", 2), ("/kind:b/kind:x", 1)] {
        let slot = state.open(&address.parse().unwrap()).unwrap();
        let cells = &state.pages[slot].cells;
        assert_eq!(cells.scan(layout::FOLLOW_UP).count(), pending);
        assert_eq!(layout::read_counter(cells.get(layout::FOLLOW_UP_COUNT)), Some(pending as i128));
    }
}
