//! Clients that the simulator's well-behaved ones don't resemble.

use loom_cluster::{ClusterConfig, ClusterId, Directory, Record};
use loom_engine::Purpose;
use loom_protocol::{Call, Caller, Encoding, Payload, Role, Stamp};
use loom_units::NodeId;

use super::*;
use crate::post::Post;
use crate::router::Router;
use crate::timing::{CallTimes, Timing};

const SHARD: ShardId = ShardId(0x100);
const CONNECTION: ConnectionId = ConnectionId(1);

fn with_gateway(test: impl FnOnce(&mut Calls, &mut Desk<'_>)) {
    let (mut directory, mut router) = (Directory::default(), Router::new(Post::new(NodeId(1), 0, 1)));
    directory.merge(Moment(0), Record::Config(ClusterConfig { cluster: ClusterId(1), root_shard: SHARD, tolerate: 2 }));
    router.routes.borrow_mut().root = Some(SHARD);
    let to_clients = &mut Vec::new();
    let timing = &Timing::new(Moment(0), NodeId(1), None, None);
    let call_times = &mut CallTimes::new(Duration::ZERO);
    test(
        &mut Calls::new(0),
        &mut Desk { now: Moment(0), router: &mut router, directory: &directory, to_clients, timing, call_times },
    );
}

/// Of a client that never acknowledges.
fn request(seq: u64, to: &str) -> Request {
    let (to, args) = (to.parse().unwrap(), Payload::empty_object(Encoding::Binary));
    let call = Call { client: "client".into(), seq, at: 0, ack: 0, to, event: "event".into(), args };
    let caller = Caller { subject: "someone".into(), role: Role::Player };
    Request { id: RequestId::default(), purpose: Purpose::Event, caller, call, home: None, after: None, arrived_ms: 0 }
}

fn answer_first(calls: &mut Calls, desk: &mut Desk<'_>, outcome: Outcome) {
    calls.handle_response(desk, SHARD, calls.open[0].request().id, Response::Done(outcome));
}

#[test]
fn a_call_to_a_path_that_no_context_can_have_goes_nowhere() {
    with_gateway(|calls, desk| {
        calls.take(desk, CONNECTION, request(1, &"/a:b".repeat(1000)));
        assert!(calls.open.is_empty() && calls.lines.is_empty());
    });
}

#[test]
fn a_refused_repeat_bars_nothing_once_the_original_is_answered() {
    with_gateway(|calls, desk| {
        calls.take(desk, CONNECTION, request(1, "/"));
        calls.refuse(desk, (CONNECTION, "client".into()), 1, loom_engine::overloaded("full", 0));
        answer_first(calls, desk, Outcome::Ok(Stamp::default(), Payload::empty_object(Encoding::Binary)));
        calls.take(desk, CONNECTION, request(2, "/"));
        assert_eq!(calls.len(), 1);
    });
}

#[test]
fn calls_that_fail_after_their_connection_has_closed_leave_nothing() {
    with_gateway(|calls, desk| {
        (1..=3).for_each(|seq| calls.take(desk, CONNECTION, request(seq, "/")));
        calls.handle_close(CONNECTION);
        answer_first(calls, desk, loom_engine::overloaded("full", 0).into());
        assert!(calls.open.is_empty() && calls.lines.is_empty());
    });
}

fn backlog(home: Option<&str>, long_ms: u64, full_ms: u64, line_ms: u64) -> Backlog {
    let [long_for, full_for, line, per_call, longest_pause] =
        [long_ms, full_ms, line_ms, 10, 60_000].map(Duration::from_millis);
    Backlog { home: home.map(|home| home.parse().unwrap()), long_for, full_for, line, per_call, longest_pause }
}

fn at_ms(ms: u64) -> Moment {
    Moment(0) + Duration::from_millis(ms)
}

/// Whether the call is let in, on a connection that has been used before.
fn gets_in(calls: &mut Calls, desk: &mut Desk<'_>, (client, seq): (&str, u64), to: &str) -> bool {
    let (mut request, open) = (request(seq, to), calls.len());
    request.call.client = client.into();
    calls.connections.entry(CONNECTION).or_default();
    calls.take(desk, CONNECTION, request);
    calls.len() > open
}

/// Lets time pass until no refusal is held. Returns when each left and its `after_ms`.
fn await_refusals(calls: &mut Calls, desk: &mut Desk<'_>) -> Vec<(u64, u32)> {
    let mut refusals = Vec::new();
    loop {
        let (next, now) = (calls.refusals.poll(desk), (desk.now - at_ms(0)).as_millis() as u64);
        refusals.extend(desk.to_clients.drain(..).map(|(_, message)| match message {
            NodeMessage::Reply(Reply { outcome: Outcome::Error(error), .. }) => (now, error.after_ms.unwrap()),
            other => panic!("{other:?}"),
        }));
        if next == Moment::NEVER {
            return refusals;
        }
        desk.now = next;
    }
}

#[test]
fn refused_clients_hear_of_it_as_far_apart_as_their_calls_take() {
    with_gateway(|calls, desk| {
        calls.handle_backlog(desk.now, SHARD, backlog(None, 500, 0, 2000));
        for id in [("a", 1), ("a", 2), ("a", 3), ("b", 1), ("c", 1)] {
            assert!(!gets_in(calls, desk, id, "/"));
        }
        assert_eq!(await_refusals(calls, desk), [2000, 2000, 2000, 2030, 2040].map(|at| (at, 0)));
    });
}

#[test]
fn a_client_that_has_waited_passes_newcomers_but_not_by_coming_early() {
    with_gateway(|calls, desk| {
        let mut refusals_at = |ms, full_ms, id| {
            desk.now = at_ms(ms);
            calls.handle_backlog(desk.now, SHARD, backlog(None, 500, full_ms, 8000));
            gets_in(calls, desk, id, "/");
            await_refusals(calls, desk)
        };
        assert_eq!(refusals_at(0, 0, ("a", 1)), [(3000, 5000)]);
        assert_eq!(refusals_at(3000, 0, ("a", 1)), [(6000, 2000)]);
        assert_eq!(refusals_at(8000, 200, ("a", 1)), [(11_000, 1205)], "the queue is full");
        assert_eq!(refusals_at(12_205, 0, ("a", 1)), []);
        assert_eq!(refusals_at(12_205, 0, ("a", 2)).len(), 1);
    });
}

#[test]
fn a_flooded_home_turns_away_only_its_own_calls_and_only_for_a_while() {
    with_gateway(|calls, desk| {
        calls.handle_backlog(desk.now, SHARD, backlog(Some("/room:1"), 500, 500, 2000));
        assert!(!gets_in(calls, desk, ("a", 1), "/room:1"));
        assert!(gets_in(calls, desk, ("b", 1), "/room:2"));
        desk.now = at_ms(500);
        assert!(gets_in(calls, desk, ("c", 1), "/room:1"));
        desk.now = at_ms(2500);
        calls.poll(desk);
        assert!(calls.doors.is_empty());
    });
}

#[test]
fn the_first_calls_of_a_new_connection_need_only_room() {
    with_gateway(|calls, desk| {
        calls.handle_backlog(desk.now, SHARD, backlog(None, 500, 0, 2000));
        (1..=2).for_each(|seq| calls.take(desk, CONNECTION, request(seq, "/")));
        desk.now = at_ms(200);
        calls.take(desk, CONNECTION, request(3, "/"));
        assert_eq!(calls.len(), 2);
    });
}

#[test]
fn a_crowd_that_meets_a_short_stall_is_not_sent_away_for_long() {
    with_gateway(|calls, desk| {
        let longest_pause = Duration::from_millis(1500);
        calls.handle_backlog(desk.now, SHARD, Backlog { longest_pause, ..backlog(None, 1000, 1000, 0) });
        (0..2500).for_each(|client| assert!(!gets_in(calls, desk, (&client.to_string(), 1), "/")));
        desk.now = at_ms(100);
        assert!(!gets_in(calls, desk, ("0", 1), "/"), "it has waited, and is put off");
        let last = await_refusals(calls, desk).into_iter().map(|(at, after_ms)| at + u64::from(after_ms)).max();
        assert_eq!(last, Some(1600));
    });
}

#[test]
fn a_backlog_with_absurd_times_stops_no_node() {
    with_gateway(|calls, desk| {
        for (client, longest_pause) in [("a", Duration::MAX), ("b", Duration::MAX), ("c", Duration::ZERO)] {
            let [long_for, full_for, line, per_call] = [Duration::MAX; 4];
            let backlog = Backlog { home: None, long_for, full_for, line, per_call, longest_pause };
            calls.handle_backlog(desk.now, SHARD, backlog);
            assert!(!gets_in(calls, desk, (client, 1), "/"));
        }
        assert_eq!(await_refusals(calls, desk).len(), 3);
    });
}

fn ok() -> Outcome {
    Outcome::Ok(Stamp::default(), Payload::empty_object(Encoding::Binary))
}

fn answer_seq(calls: &mut Calls, desk: &mut Desk<'_>, seq: u64, outcome: Outcome) {
    let mut requests = calls.open.iter().map(|(_, open)| open.request());
    let id = requests.find(|request| request.call.seq == seq).unwrap().id;
    calls.handle_response(desk, SHARD, id, Response::Done(outcome));
}

#[test]
fn a_repeat_that_crossed_its_answer_and_is_turned_away_bars_nothing() {
    with_gateway(|calls, desk| {
        (1..=2).for_each(|seq| assert!(gets_in(calls, desk, ("a", seq), "/")));
        [2, 1].into_iter().for_each(|seq| answer_seq(calls, desk, seq, ok()));
        calls.handle_backlog(desk.now, SHARD, backlog(None, 500, 0, 2000));
        (1..=3).for_each(|seq| assert!(!gets_in(calls, desk, ("a", seq), "/")));
        desk.now = at_ms(3000);
        assert!(!gets_in(calls, desk, ("a", 4), "/"), "the third has no answer, and must come first");
        assert!(gets_in(calls, desk, ("a", 3), "/"));
    });
}

#[test]
fn a_repeat_of_an_answered_call_that_fails_holds_up_no_later_one() {
    with_gateway(|calls, desk| {
        assert!(gets_in(calls, desk, ("a", 1), "/"));
        answer_seq(calls, desk, 1, ok());
        (1..=2).for_each(|seq| assert!(gets_in(calls, desk, ("a", seq), "/")));
        answer_seq(calls, desk, 1, loom_engine::overloaded("full", 0).into());
        assert_eq!(calls.len(), 1);
        answer_seq(calls, desk, 2, ok());
        calls.refuse(desk, (CONNECTION, "a".into()), 1, loom_engine::overloaded("full", 0));
        assert!(calls.lines.is_empty());
    });
}

#[test]
fn a_call_without_an_answer_bars_its_line_though_a_later_one_has_had_one() {
    with_gateway(|calls, desk| {
        (1..=2).for_each(|seq| assert!(gets_in(calls, desk, ("a", seq), "/")));
        answer_seq(calls, desk, 2, ok());
        answer_seq(calls, desk, 1, loom_engine::overloaded("full", 0).into());
        assert!(!gets_in(calls, desk, ("a", 3), "/"));
    });
}

#[test]
fn barred_clients_are_counted_and_too_many_close_their_connection() {
    with_gateway(|calls, desk| {
        for client in 0..=MAX_OPEN {
            assert!(calls.unruly.is_empty());
            calls.refuse(desk, (CONNECTION, client.to_string().into()), 1, loom_engine::overloaded("full", 0));
            desk.to_clients.clear();
        }
        assert!(calls.unruly.contains(&CONNECTION));
        assert!(calls.connection_bytes(CONNECTION) > MAX_OPEN * size_of::<(LineKey, Line)>());
        calls.handle_close(CONNECTION);
        assert!(calls.lines.is_empty() && calls.connection_bytes(CONNECTION) == 0);
    });
}

#[test]
fn a_client_is_not_stuck_for_good_behind_a_refused_repeat_of_a_call_that_was_answered_elsewhere() {
    for sends_it_again in [true, false] {
        with_gateway(|calls, desk| {
            let refuse_first = |calls: &mut Calls, desk: &mut Desk<'_>| {
                assert!(gets_in(calls, desk, ("a", 1), "/"));
                answer_seq(calls, desk, 1, loom_engine::overloaded("full", 0).into());
            };
            refuse_first(calls, desk);
            for second in 0..10 {
                desk.now = at_ms(1000 * second);
                if sends_it_again {
                    refuse_first(calls, desk);
                }
                assert!(!gets_in(calls, desk, ("a", 2), "/"));
            }
            assert_eq!(calls.unruly.contains(&CONNECTION), !sends_it_again);
        });
    }
}
