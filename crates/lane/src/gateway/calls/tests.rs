//! Clients that the simulator's well-behaved ones don't resemble.

use loom_cluster::{Charter, Directory, Record};
use loom_engine::Purpose;
use loom_protocol::{Call, Caller, Encoding, Payload, Role, Stamp};
use loom_units::NodeId;

use super::*;
use crate::post::Post;
use crate::router::Router;

const SHARD: ShardId = ShardId(0x100);
const CONNECTION: ConnectionId = ConnectionId(1);

fn with_gateway(test: impl FnOnce(&mut Calls, &mut Desk<'_>)) {
    let (mut directory, mut router) = (Directory::default(), Router::new(Post::new(NodeId(1), 0, 1)));
    directory.merge(Moment(0), Record::Charter(Charter { cluster: 1, root_shard: SHARD, tolerate: 2 }));
    router.routes.borrow_mut().root = Some(SHARD);
    let to_clients = &mut Vec::new();
    test(&mut Calls::new(0), &mut Desk { now: Moment(0), router: &mut router, directory: &directory, to_clients });
}

/// Of a client that never acknowledges.
fn request(seq: u64, to: &str) -> Request {
    let (to, args) = (to.parse().unwrap(), Payload::empty_object(Encoding::Binary));
    let call = Call { client: "client".into(), seq, at: 0, ack: 0, to, event: "event".into(), args };
    let caller = Caller { subject: "someone".into(), role: Role::Player };
    Request { ticket: 0, purpose: Purpose::Event, caller, call, home: None, after: None, waited_ms: 0 }
}

fn answer_first(calls: &mut Calls, desk: &mut Desk<'_>, outcome: Outcome) {
    calls.handle_response(desk, SHARD, calls.open[0].request().ticket, Response::Done(outcome));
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

fn backlog(home: Option<&str>, long_ms: u64, full_ms: u64) -> Backlog {
    let [long_for, full_for, line, per_call] = [long_ms, full_ms, 2000, 10].map(Duration::from_millis);
    Backlog { home: home.map(|home| home.parse().unwrap()), long_for, full_for, line, per_call }
}

/// The pause that the call is refused with, if it is.
fn pause_for(calls: &mut Calls, desk: &mut Desk<'_>, (client, seq): (&str, u64), to: &str) -> Option<u32> {
    let mut request = request(seq, to);
    request.call.client = client.into();
    calls.connections.entry(CONNECTION).or_default();
    calls.take(desk, CONNECTION, request);
    match desk.to_clients.pop()? {
        (_, NodeMessage::Reply(Reply { outcome: Outcome::Error(error), .. })) => error.after_ms,
        other => panic!("{other:?}"),
    }
}

#[test]
fn refused_clients_come_back_as_far_apart_as_their_calls_take() {
    with_gateway(|calls, desk| {
        calls.handle_backlog(desk.now, SHARD, backlog(None, 500, 0));
        let pauses = [("a", 1), ("a", 2), ("a", 3), ("b", 1), ("c", 1)].map(|id| pause_for(calls, desk, id, "/"));
        assert_eq!(pauses, [2000, 2000, 2000, 2030, 2040].map(Some));
        assert_eq!(calls.len(), 0);
    });
}

#[test]
fn a_client_that_has_waited_passes_newcomers_but_not_by_coming_early() {
    with_gateway(|calls, desk| {
        let mut pause_at = |ms, full_ms, id| {
            desk.now = Moment(0) + Duration::from_millis(ms);
            calls.handle_backlog(desk.now, SHARD, backlog(None, 500, full_ms));
            pause_for(calls, desk, id, "/")
        };
        assert_eq!(pause_at(0, 0, ("a", 1)), Some(2000));
        assert_eq!(pause_at(50, 0, ("a", 1)), Some(1950));
        assert_eq!(pause_at(2000, 200, ("a", 1)), Some(1205), "the queue is full");
        assert_eq!(pause_at(3205, 0, ("a", 1)), None);
        assert!(pause_at(3205, 0, ("a", 2)).is_some());
    });
}

#[test]
fn a_flooded_home_turns_away_only_its_own_calls_and_only_for_a_while() {
    with_gateway(|calls, desk| {
        calls.handle_backlog(desk.now, SHARD, backlog(Some("/room:1"), 500, 500));
        assert!(pause_for(calls, desk, ("a", 1), "/room:1").is_some());
        assert_eq!(pause_for(calls, desk, ("b", 1), "/room:2"), None);
        desk.now = desk.now + Duration::from_millis(500);
        assert_eq!(pause_for(calls, desk, ("c", 1), "/room:1"), None);
        desk.now = desk.now + Duration::from_secs(2);
        calls.poll(desk);
        assert!(calls.doors.is_empty());
    });
}

#[test]
fn a_call_with_a_connection_of_its_own_needs_only_room() {
    with_gateway(|calls, desk| {
        calls.handle_backlog(desk.now, SHARD, backlog(None, 500, 0));
        calls.take(desk, CONNECTION, request(1, "/"));
        assert_eq!(calls.len(), 1);
    });
}
