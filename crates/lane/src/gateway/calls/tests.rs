//! Clients that the simulator's well-behaved ones don't resemble.

use loom_engine::Purpose;
use loom_protocol::{Call, Caller, Encoding, NodeMessage, Payload, Role, Stamp};
use loom_units::Random;

use super::open::MAX_OPEN;
use super::*;
use crate::gateway::fixture::{FakeLane, SHARD};

const CONNECTION: ConnectionId = ConnectionId(1);

/// The calls of a gateway, and what surrounds them.
struct Bench {
    now: Moment,
    calls: Calls,
    clients: ClientOutbox,
    lane: FakeLane,
}

impl Bench {
    fn take(&mut self, request: Request) {
        self.calls.handle_request(&mut self.lane.uplink(self.now), &mut self.clients, CONNECTION, request);
    }

    fn refuse(&mut self, key: PipelineKey, seq: u64, error: CallError) {
        self.calls.refuse(self.lane.uplink(self.now).timing(), &mut self.clients, key, seq, error);
    }

    fn respond(&mut self, id: RequestId, response: Response) {
        self.calls.handle_response(&mut self.lane.uplink(self.now), &mut self.clients, SHARD, id, response);
    }

    fn poll(&mut self) {
        self.calls.poll(&mut self.lane.uplink(self.now), &mut self.clients);
    }
}

fn with_gateway(test: impl FnOnce(&mut Bench)) {
    let calls = Calls::new(0, Duration::ZERO);
    test(&mut Bench { now: Moment(0), calls, clients: ClientOutbox::default(), lane: FakeLane::new() });
}

/// Of a client that never acknowledges.
fn request(seq: u64, to: &str) -> Request {
    let (to, args) = (to.parse().unwrap(), Payload::empty_object(Encoding::Binary));
    let call = Call { client: "client".into(), seq, at: 0, ack: 0, to, event: "event".into(), args };
    let caller = Caller { subject: "someone".into(), role: Role::Player };
    Request { id: RequestId::default(), purpose: Purpose::Event, caller, call, home: None, after: None, arrived_ms: 0 }
}

fn answer_first(bench: &mut Bench, outcome: Outcome) {
    bench.respond(bench.calls.open[0].request().id, Response::Done(outcome));
}

#[test]
fn a_call_to_a_path_that_no_context_can_have_goes_nowhere() {
    with_gateway(|bench| {
        bench.take(request(1, &"/a:b".repeat(1000)));
        assert!(bench.calls.len() == 0 && bench.calls.pipelines.is_empty());
    });
}

#[test]
fn a_refused_duplicate_leaves_no_gap_once_the_original_is_answered() {
    with_gateway(|bench| {
        bench.take(request(1, "/"));
        bench.refuse((CONNECTION, "client".into()), 1, loom_engine::overloaded("full", 0));
        answer_first(bench, Outcome::Ok(Stamp::default(), Payload::empty_object(Encoding::Binary)));
        bench.take(request(2, "/"));
        assert_eq!(bench.calls.len(), 1);
    });
}

#[test]
fn calls_that_fail_after_their_connection_has_closed_leave_nothing() {
    with_gateway(|bench| {
        (1..=3).for_each(|seq| bench.take(request(seq, "/")));
        bench.calls.handle_close(CONNECTION);
        answer_first(bench, loom_engine::overloaded("full", 0).into());
        assert!(bench.calls.len() == 0 && bench.calls.pipelines.is_empty());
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
fn gets_in(bench: &mut Bench, (client, seq): (&str, u64), to: &str) -> bool {
    let (mut request, open) = (request(seq, to), bench.calls.len());
    request.call.client = client.into();
    bench.calls.connections.entry(CONNECTION).or_default();
    bench.take(request);
    bench.calls.len() > open
}

/// Lets time pass until no refusal is held. Returns when each left and its `after_ms`.
fn await_refusals(bench: &mut Bench) -> Vec<(u64, u32)> {
    let mut refusals = Vec::new();
    loop {
        let (next, now) =
            (bench.calls.refusals.poll(bench.now, &mut bench.clients), (bench.now - at_ms(0)).as_millis() as u64);
        refusals.extend(bench.clients.take_messages().into_iter().map(|(_, message)| match message {
            NodeMessage::Reply(Reply { outcome: Outcome::Error(error), .. }) => (now, error.after_ms.unwrap()),
            other => panic!("{other:?}"),
        }));
        if next == Moment::NEVER {
            return refusals;
        }
        bench.now = next;
    }
}

#[test]
fn refused_clients_hear_of_it_as_far_apart_as_their_calls_take() {
    with_gateway(|bench| {
        bench.calls.handle_backlog(bench.now, SHARD, backlog(None, 500, 0, 2000));
        for id in [("a", 1), ("a", 2), ("a", 3), ("b", 1), ("c", 1)] {
            assert!(!gets_in(bench, id, "/"));
        }
        assert_eq!(await_refusals(bench), [2000, 2000, 2000, 2030, 2040].map(|at| (at, 0)));
    });
}

#[test]
fn a_client_that_has_waited_passes_newcomers_but_not_by_coming_early() {
    with_gateway(|bench| {
        let mut refusals_at = |ms, full_ms, id| {
            bench.now = at_ms(ms);
            bench.calls.handle_backlog(bench.now, SHARD, backlog(None, 500, full_ms, 8000));
            gets_in(bench, id, "/");
            await_refusals(bench)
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
    with_gateway(|bench| {
        bench.calls.handle_backlog(bench.now, SHARD, backlog(Some("/room:1"), 500, 500, 2000));
        assert!(!gets_in(bench, ("a", 1), "/room:1"));
        assert!(gets_in(bench, ("b", 1), "/room:2"));
        bench.now = at_ms(500);
        assert!(gets_in(bench, ("c", 1), "/room:1"));
        bench.now = at_ms(2500);
        bench.poll();
        assert!(bench.calls.doors.is_empty());
    });
}

#[test]
fn the_first_calls_of_a_new_connection_need_only_room() {
    with_gateway(|bench| {
        bench.calls.handle_backlog(bench.now, SHARD, backlog(None, 500, 0, 2000));
        (1..=2).for_each(|seq| bench.take(request(seq, "/")));
        bench.now = at_ms(200);
        bench.take(request(3, "/"));
        assert_eq!(bench.calls.len(), 2);
    });
}

#[test]
fn a_crowd_that_meets_a_short_stall_is_not_sent_away_for_long() {
    with_gateway(|bench| {
        let longest_pause = Duration::from_millis(1500);
        bench.calls.handle_backlog(bench.now, SHARD, Backlog { longest_pause, ..backlog(None, 1000, 1000, 0) });
        (0..2500).for_each(|client| assert!(!gets_in(bench, (&client.to_string(), 1), "/")));
        bench.now = at_ms(100);
        assert!(!gets_in(bench, ("0", 1), "/"), "it has waited, and is put off");
        let last = await_refusals(bench).into_iter().map(|(at, after_ms)| at + u64::from(after_ms)).max();
        assert_eq!(last, Some(1600));
    });
}

#[test]
fn a_backlog_with_absurd_times_stops_no_node() {
    with_gateway(|bench| {
        for (client, longest_pause) in [("a", Duration::MAX), ("b", Duration::MAX), ("c", Duration::ZERO)] {
            let [long_for, full_for, line, per_call] = [Duration::MAX; 4];
            let backlog = Backlog { home: None, long_for, full_for, line, per_call, longest_pause };
            bench.calls.handle_backlog(bench.now, SHARD, backlog);
            assert!(!gets_in(bench, (client, 1), "/"));
        }
        assert_eq!(await_refusals(bench).len(), 3);
    });
}

fn ok() -> Outcome {
    Outcome::Ok(Stamp::default(), Payload::empty_object(Encoding::Binary))
}

fn answer_seq(bench: &mut Bench, seq: u64, outcome: Outcome) {
    let id = bench.calls.open.iter().find(|(_, open)| open.seq() == seq).unwrap().1.request().id;
    bench.respond(id, Response::Done(outcome));
}

#[test]
fn a_duplicate_that_crossed_its_answer_and_is_turned_away_leaves_no_gap() {
    with_gateway(|bench| {
        (1..=2).for_each(|seq| assert!(gets_in(bench, ("a", seq), "/")));
        [2, 1].into_iter().for_each(|seq| answer_seq(bench, seq, ok()));
        bench.calls.handle_backlog(bench.now, SHARD, backlog(None, 500, 0, 2000));
        (1..=3).for_each(|seq| assert!(!gets_in(bench, ("a", seq), "/")));
        bench.now = at_ms(3000);
        assert!(!gets_in(bench, ("a", 4), "/"), "the third has no answer, and must come first");
        assert!(gets_in(bench, ("a", 3), "/"));
    });
}

#[test]
fn a_duplicate_of_an_answered_call_that_fails_holds_up_no_later_one() {
    with_gateway(|bench| {
        assert!(gets_in(bench, ("a", 1), "/"));
        answer_seq(bench, 1, ok());
        (1..=2).for_each(|seq| assert!(gets_in(bench, ("a", seq), "/")));
        answer_seq(bench, 1, loom_engine::overloaded("full", 0).into());
        assert_eq!(bench.calls.len(), 1);
        answer_seq(bench, 2, ok());
        bench.refuse((CONNECTION, "a".into()), 1, loom_engine::overloaded("full", 0));
        assert!(bench.calls.pipelines.is_empty());
    });
}

#[test]
fn a_call_without_an_answer_leaves_a_gap_though_a_later_one_has_had_one() {
    with_gateway(|bench| {
        (1..=2).for_each(|seq| assert!(gets_in(bench, ("a", seq), "/")));
        answer_seq(bench, 2, ok());
        answer_seq(bench, 1, loom_engine::overloaded("full", 0).into());
        assert!(!gets_in(bench, ("a", 3), "/"));
    });
}

#[test]
fn blocked_clients_are_counted_and_too_many_close_their_connection() {
    with_gateway(|bench| {
        for client in 0..=MAX_OPEN {
            assert!(!bench.clients.will_close(CONNECTION));
            bench.refuse((CONNECTION, client.to_string().into()), 1, loom_engine::overloaded("full", 0));
            bench.clients.take_messages();
        }
        assert!(bench.clients.will_close(CONNECTION));
        assert!(bench.calls.connection_bytes(CONNECTION) > MAX_OPEN * size_of::<(PipelineKey, ClientPipeline)>());
        bench.calls.handle_close(CONNECTION);
        assert!(bench.calls.pipelines.is_empty() && bench.calls.connection_bytes(CONNECTION) == 0);
    });
}

#[test]
fn a_client_is_not_stuck_for_good_behind_a_refused_duplicate_of_a_call_that_was_answered_elsewhere() {
    for sends_it_again in [true, false] {
        with_gateway(|bench| {
            let refuse_first = |bench: &mut Bench| {
                assert!(gets_in(bench, ("a", 1), "/"));
                answer_seq(bench, 1, loom_engine::overloaded("full", 0).into());
            };
            refuse_first(bench);
            for second in 0..10 {
                bench.now = at_ms(1000 * second);
                if sends_it_again {
                    refuse_first(bench);
                }
                assert!(!gets_in(bench, ("a", 2), "/"));
            }
            assert_eq!(bench.clients.will_close(CONNECTION), !sends_it_again);
        });
    }
}

/// Clients that keep no rule, and a shard whose responses are late, repeated and of any kind.
#[test]
fn no_disorder_breaks_an_invariant_and_every_call_gets_one_reply() {
    for seed in 0..300 {
        with_gateway(|bench| {
            let mut random = Random(seed);
            let mut below = |bound: u64| random.next_u64() % bound;
            let (mut connection, mut calls_made) = (CONNECTION, 0);
            let mut ids = vec![RequestId::default()];
            for _ in 0..400 {
                let client = ["a", "b"][below(2) as usize];
                let seq = [0, 1, 2, 3, 4, 5, u64::MAX][below(7) as usize];
                let code = [ErrorCode::Overloaded, ErrorCode::Forbidden][below(2) as usize];
                let uplink = &mut bench.lane.uplink(bench.now);
                let (calls, clients) = (&mut bench.calls, &mut bench.clients);
                match below(20) {
                    0..8 => {
                        let mut request = request(seq, "/");
                        request.call.client = client.into();
                        request.call.ack = [0, 0, 0, 2, u64::MAX][below(5) as usize];
                        calls.handle_request(uplink, clients, connection, request);
                        calls_made += 1;
                    }
                    8 => {
                        let key = (connection, client.into());
                        calls.refuse(uplink.timing(), clients, key, seq, CallError::new(code, ""));
                        calls_made += 1;
                    }
                    9..16 => {
                        let response = match below(4) {
                            0 => Response::Done(ok()),
                            1 => Response::Done(CallError::new(code, "").into()),
                            2 => Response::NotOwner(None),
                            _ => Response::OutOfOrder,
                        };
                        calls.handle_response(uplink, clients, SHARD, ids[below(ids.len() as u64) as usize], response);
                    }
                    16 => calls.handle_change(uplink, SHARD, Change::Leader),
                    17 => calls.handle_backlog(bench.now, SHARD, backlog(None, 300, below(300), 1000)),
                    18 => {
                        calls.poll(uplink, clients);
                        bench.now = bench.now + Duration::from_millis(below(2000));
                    }
                    _ => {
                        calls.handle_close(connection);
                        connection.0 += 1;
                    }
                }
                ids.extend(calls.open.iter().map(|(_, call)| call.request().id));
                ids.drain(..ids.len().saturating_sub(16));
            }
            bench.calls.handle_close(connection);
            bench.now = bench.now + Duration::from_secs(10);
            bench.poll();
            assert_eq!(bench.clients.owed_messages(), calls_made, "seed {seed}");
            assert!(bench.calls.len() == 0 && bench.calls.pipelines.is_empty(), "seed {seed}");
        });
    }
}
