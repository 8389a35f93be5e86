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
