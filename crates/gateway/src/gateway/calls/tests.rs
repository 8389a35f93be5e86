//! Clients that the simulator's well-behaved ones don't resemble.

use loom_engine::{Allowance, Allowances, Placement, Purpose, Request, Response};
use loom_protocol::{Call, Caller, Encoding, NodeMessage, Payload, Role, Stamp};
use loom_units::Random;

use super::open::MAX_OPEN;
use super::*;
use crate::gateway::fixture::{FakeLane, SHARD};
use crate::gateway::windows::Flows;
use crate::network::router::Change;

mod outages;
mod repeats;

const CONNECTION: ConnectionId = ConnectionId(1);

/// The calls of a gateway, and what surrounds them.
struct Bench {
    now: Moment,
    limit: usize,
    calls: Calls,
    clients: ClientOutbox,
    lane: FakeLane,
}

impl Bench {
    fn take(&mut self, request: Request) {
        self.take_on(CONNECTION, request, None);
    }

    fn take_on(&mut self, connection: ConnectionId, request: Request, objection: Option<CallError>) {
        let uplink = &mut self.lane.uplink(self.now);
        self.calls.add_arrival(uplink, (connection, self.limit), request.into(), objection.map(Box::new));
        self.calls.admit_arrivals(uplink, &mut self.clients);
    }

    fn refuse(&mut self, (connection, client): (ConnectionId, CompactString), seq: u64, error: CallError) {
        let mut request = request(seq, "/");
        request.call.client = client;
        self.take_on(connection, request, Some(error));
    }

    fn respond(&mut self, id: RequestId, response: Response) {
        let uplink = &mut self.lane.uplink(self.now);
        self.calls.add_response(uplink, &mut self.clients, SHARD, id, response);
        self.calls.handle_responses(uplink, &mut self.clients);
    }

    fn poll(&mut self) {
        self.calls.poll(&mut self.lane.uplink(self.now), &mut self.clients);
    }
}

fn with_gateway(test: impl FnOnce(&mut Bench)) {
    let placement = |kind: &str| if kind == "player" { Placement::WithOwner } else { Placement::Free };
    let windows = Windows::new(Timeouts::STANDARD, Box::new(placement));
    let calls = Calls::new(0, 256 << 20, Duration::ZERO, Timeouts::STANDARD, windows);
    test(&mut Bench {
        now: Moment(0),
        limit: usize::MAX,
        calls,
        clients: ClientOutbox::default(),
        lane: FakeLane::new(),
    });
}

/// Of a client that never acknowledges.
fn request(seq: u64, to: &str) -> Request {
    let (to, args) = (to.parse().unwrap(), Payload::empty_object(Encoding::Binary));
    let call = Call { client: "client".into(), seq, at: 0, ack: 0, to, event: "event".into(), args };
    let caller = Caller::new("someone", Role::Player);
    Request {
        id: RequestId::default(),
        purpose: Purpose::Event,
        caller,
        call,
        home: None,
        after: None,
        arrived_ms: 0,
        number: None,
    }
}

fn full() -> CallError {
    CallError::new(ErrorCode::Overloaded, "full")
}

fn answer_first(bench: &mut Bench, outcome: Outcome) {
    bench.respond(bench.calls.open[0].request().id, Response::Done(outcome));
}

#[test]
fn a_call_to_a_path_that_no_context_can_have_goes_nowhere() {
    with_gateway(|bench| {
        bench.take(request(1, &"/a:b".repeat(1000)));
        assert!(bench.calls.len() == 0 && bench.calls.table.is_idle());
    });
}

#[test]
fn a_refused_duplicate_leaves_no_gap_once_the_original_is_answered() {
    with_gateway(|bench| {
        bench.take(request(1, "/"));
        bench.refuse((CONNECTION, "client".into()), 1, full());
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
        answer_first(bench, full().into());
        assert!(bench.calls.len() == 0 && bench.calls.table.is_empty());
    });
}

#[test]
fn a_connection_is_released_only_without_open_calls_and_takes_its_gaps_along() {
    with_gateway(|old| {
        old.take(request(1, "/"));
        assert!(old.calls.release(CONNECTION).is_none());
        answer_first(old, full().into());
        let released = old.calls.release(CONNECTION).unwrap();
        assert!(old.calls.table.is_empty());
        with_gateway(|new| {
            new.calls.adopt(new.now, CONNECTION, released);
            new.take(request(2, "/"));
            assert_eq!(new.calls.len(), 0, "the second call has passed the first");
            for seq in 1..=2 {
                new.take(request(seq, "/"));
            }
            assert_eq!(new.calls.len(), 2);
        });
    });
}

fn at_ms(ms: u64) -> Moment {
    Moment(0) + Duration::from_millis(ms)
}

/// Whether the call is let in.
fn gets_in(bench: &mut Bench, (client, seq): (&str, u64), to: &str) -> bool {
    let (mut request, open) = (request(seq, to), bench.calls.len());
    request.call.client = client.into();
    bench.take(request);
    bench.calls.len() > open
}

/// The replies since the last look: each one's `seq`, and whether it was declined.
fn replies(bench: &mut Bench) -> Vec<(u64, bool)> {
    let replies = bench.clients.take_messages().into_iter().filter_map(|(_, message)| match message {
        NodeMessage::Reply(Reply { seq, outcome: Outcome::Error(error), .. }) => Some((seq, error.is_declined)),
        NodeMessage::Reply(Reply { seq, .. }) => Some((seq, false)),
        _ => None,
    });
    replies.collect()
}

fn respond_to(bench: &mut Bench, seq: u64, response: Response) {
    let id = bench.calls.open.iter().find(|(_, open)| open.seq() == seq).unwrap().1.request().id;
    bench.respond(id, response);
}

const DECLINED: Response = Response::Declined(Duration::from_secs(1));

fn narrow(bench: &mut Bench, shard: Allowance, flooded: Option<&str>) {
    let units = flooded.into_iter().map(|unit| (unit.parse().unwrap(), Allowance::ONE)).collect();
    bench.calls.windows.handle_allowances(bench.now, SHARD, Allowances { shard, units, is_guest: false });
}

fn sent(bench: &Bench) -> usize {
    bench.calls.open.iter().filter(|(_, call)| call.sent_to().is_some()).count()
}

#[test]
fn later_calls_are_declined_with_the_first_once_the_shard_has_turned_them_away() {
    with_gateway(|bench| {
        for seq in 1..=2 {
            bench.take(request(seq, "/"));
        }
        respond_to(bench, 1, DECLINED);
        bench.take(request(3, "/"));
        assert_eq!((replies(bench), sent(bench)), (vec![], 1), "the second may yet be applied");
        respond_to(bench, 2, Response::OutOfOrder);
        bench.take(request(4, "/"));
        assert_eq!(replies(bench), [1, 2, 3, 4].map(|seq| (seq, true)));
    });
}

#[test]
fn a_call_with_a_sending_that_is_unaccounted_for_is_never_declined() {
    for is_misnumbered in [false, true] {
        with_gateway(|bench| {
            bench.lane.elect(1);
            for seq in 1..=2 {
                bench.take(request(seq, "/"));
            }
            respond_to(bench, 1, DECLINED);
            if is_misnumbered {
                respond_to(bench, 2, Response::Misnumbered(9));
            } else {
                bench.calls.handle_change(&mut bench.lane.uplink(bench.now), &mut bench.clients, SHARD, Change::Leader);
            }
            assert_eq!(replies(bench), [(1, true), (2, false)]);
        });
    }
}

#[test]
fn a_declined_call_that_comes_back_after_its_pause_counts_as_older_and_a_new_one_does_not() {
    for (seq, counted_from) in [(1, 4000), (2, 5000)] {
        with_gateway(|bench| {
            bench.take(request(1, "/"));
            respond_to(bench, 1, DECLINED);
            bench.now = at_ms(1000);
            let mut request = Request { arrived_ms: 5000, ..request(seq, "/") };
            request.call.ack = seq - 1;
            bench.take(request);
            assert_eq!(bench.calls.open[0].request().arrived_ms, counted_from);
        });
    }
}

#[test]
fn a_client_that_skips_its_pause_reaches_no_shard_and_is_soon_left_unread() {
    with_gateway(|bench| {
        bench.take(request(1, "/"));
        respond_to(bench, 1, DECLINED);
        let mut seq = 1;
        let next = |bench: &mut Bench, seq| {
            let mut request = request(seq, "/");
            request.call.ack = seq - 1;
            bench.take(request);
        };
        while bench.calls.may_read_on(bench.now, CONNECTION) {
            seq += 1;
            next(bench, seq);
            assert!(bench.calls.len() == 0 && seq < 10_000);
        }
        bench.now = at_ms(1000);
        bench.poll();
        assert!(bench.clients.will_resume(CONNECTION));
        next(bench, seq + 1);
        assert_eq!(sent(bench), 1);
    });
}

#[test]
fn a_connection_that_is_left_unread_keeps_hearing_from_its_node() {
    with_gateway(|bench| {
        bench.calls.table.open_connection(CONNECTION);
        while bench.calls.may_read_on(at_ms(240), CONNECTION) {
            bench.calls.windows.note_refusal(at_ms(0), CONNECTION, &mut bench.calls.table);
        }
        let mut heard_ms = 0;
        for ms in (25..240).step_by(25) {
            bench.now = at_ms(ms);
            bench.poll();
            if !bench.clients.take_messages().is_empty() {
                heard_ms = ms;
            }
            assert!(!bench.clients.will_resume(CONNECTION) && ms - heard_ms < 100, "silent from {heard_ms} to {ms} ms");
        }
    });
}

#[test]
fn an_absurd_pause_from_a_shard_stops_no_node_and_keeps_no_client_away_for_good() {
    for pause in [Duration::MAX, Duration::ZERO] {
        with_gateway(|bench| {
            bench.take(request(1, "/"));
            respond_to(bench, 1, Response::Declined(pause));
            assert_eq!(replies(bench), [(1, true)]);
            bench.now = bench.now + Timeouts::STANDARD.longest_pause();
            bench.take(request(1, "/"));
            assert_eq!(sent(bench), 1);
        });
    }
}

#[test]
fn calls_beyond_a_window_wait_at_the_gateway_and_only_a_flooded_unit_has_its_own() {
    for (home, window) in [("/room:1/player:1", 1), ("/room:1/stall:1", 3), ("/room:2", 3)] {
        with_gateway(|bench| {
            narrow(bench, Allowance::WIDEST, Some("/room:1"));
            for seq in 1..=3 {
                bench.take(request(seq, home));
            }
            assert_eq!(sent(bench), window);
            answer_seq(bench, 1, ok());
            assert_eq!(sent(bench), window.min(2));
        });
    }
}

#[test]
fn a_crowd_gets_a_window_for_its_connection_unless_it_floods_only_one_unit() {
    for is_one_unit in [false, true] {
        with_gateway(|bench| {
            for client in 0..4000 {
                assert!(gets_in(bench, (&client.to_string(), 1), "/room:1"));
            }
            let quarter = Allowance::ONE.stepped((-2 * Allowance::DOUBLING).into());
            let (shard, flooded) = if is_one_unit { (Allowance::WIDEST, Some("/room:1")) } else { (quarter, None) };
            narrow(bench, shard, flooded);
            answer_first(bench, ok());
            let windows_at = |bench: &mut Bench, ms| {
                bench.now = at_ms(ms);
                bench.poll();
                let windows = bench.clients.take_messages().into_iter().filter_map(|(_, message)| match message {
                    NodeMessage::Window(calls) => Some(calls.get()),
                    _ => None,
                });
                windows.last()
            };
            let window = windows_at(bench, 25);
            assert_eq!(bench.calls.may_read_on(bench.now, CONNECTION), is_one_unit);
            if is_one_unit {
                return assert!(window.is_none_or(|window| window > 4000), "{window:?}");
            }
            assert!((600..1500).contains(&window.unwrap()), "{window:?}");
            // The shard has failed, and answers no more.
            let last = (2..40).filter_map(|period| windows_at(bench, 25 * period)).last();
            assert_eq!(last, Some(MAX_OPEN as u32));
            assert!(bench.clients.will_resume(CONNECTION));
        });
    }
}

fn ok() -> Outcome {
    Outcome::Ok(Stamp::default(), Payload::empty_object(Encoding::Binary))
}

fn answer_seq(bench: &mut Bench, seq: u64, outcome: Outcome) {
    respond_to(bench, seq, Response::Done(outcome));
}

#[test]
fn a_duplicate_that_crossed_its_answer_and_is_turned_away_leaves_no_gap() {
    with_gateway(|bench| {
        (1..=2).for_each(|seq| assert!(gets_in(bench, ("a", seq), "/")));
        [2, 1].into_iter().for_each(|seq| answer_seq(bench, seq, ok()));
        for seq in 1..=3 {
            assert!(gets_in(bench, ("a", seq), "/"));
            respond_to(bench, seq, DECLINED);
        }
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
        answer_seq(bench, 1, full().into());
        assert_eq!(bench.calls.len(), 1);
        answer_seq(bench, 2, ok());
        bench.refuse((CONNECTION, "a".into()), 1, full());
        assert!(bench.calls.table.is_idle());
    });
}

#[test]
fn a_call_without_an_answer_leaves_a_gap_though_a_later_one_has_had_one() {
    with_gateway(|bench| {
        (1..=2).for_each(|seq| assert!(gets_in(bench, ("a", seq), "/")));
        answer_seq(bench, 2, ok());
        answer_seq(bench, 1, full().into());
        assert!(!gets_in(bench, ("a", 3), "/"));
    });
}

fn forbidden() -> CallError {
    CallError::new(ErrorCode::Forbidden, "no")
}

/// The `seq` that the shard is told must have ended before the only open call.
fn awaited(bench: &Bench) -> Option<u64> {
    let (_, call) = bench.calls.open.iter().next().unwrap();
    call.request().after.as_ref().map(|after| after.seq)
}

#[test]
fn a_call_behind_a_refusal_is_applied_only_once_its_client_is_known_to_have_that() {
    for acks in [false, true] {
        with_gateway(|bench| {
            bench.refuse((CONNECTION, "client".into()), 1, forbidden());
            let mut second = request(2, "/");
            second.call.ack = acks.into();
            bench.take(second.clone());
            if !acks {
                assert_eq!(awaited(bench), Some(1));
                respond_to(bench, 2, Response::OutOfOrder);
                bench.take(request(3, "/"));
                assert_eq!(replies(bench), [1, 2, 3].map(|seq| (seq, false)));
                bench.take(second);
            }
            assert_eq!((sent(bench), awaited(bench)), (1, None));
            answer_seq(bench, 2, ok());
            assert_eq!(bench.calls.table.is_idle(), acks, "only the third call's gap may be left");
        });
    }
}

#[test]
fn a_call_is_not_applied_behind_a_refusal_that_its_closed_connection_has_lost() {
    for closes_first in [false, true] {
        with_gateway(|bench| {
            (1..=2).for_each(|seq| bench.take(request(seq, "/")));
            if closes_first {
                bench.calls.handle_close(CONNECTION);
            }
            answer_seq(bench, 1, CallError::new(ErrorCode::UnknownEvent, "no").into());
            bench.calls.handle_close(CONNECTION);
            respond_to(bench, 2, Response::OutOfOrder);
            assert!(bench.calls.len() == 0 && bench.calls.table.is_empty());
        });
    }
}

#[test]
fn the_failure_of_a_later_call_lets_none_overtake_a_refusal() {
    with_gateway(|bench| {
        bench.refuse((CONNECTION, "client".into()), 1, forbidden());
        bench.take(request(2, "/"));
        bench.refuse((CONNECTION, "client".into()), 3, full());
        respond_to(bench, 2, Response::OutOfOrder);
        assert_eq!(bench.calls.len(), 0);
    });
}

/// Whether a good call gets to run, if its client sends the refused call before it again with each retry, as the protocol allows.
fn runs_behind_a_repeated_refusal(acks: bool) -> bool {
    let mut runs = false;
    with_gateway(|bench| {
        runs = (0..100).any(|round| {
            for seq in 1..=2 {
                let mut request = request(seq, "/");
                request.call.ack = (acks && round > 0).into();
                bench.take(request);
            }
            answer_seq(bench, 1, CallError::new(ErrorCode::UnknownEvent, "no").into());
            respond_to(bench, 2, Response::OutOfOrder);
            sent(bench) == 1 && awaited(bench).is_none()
        });
    });
    runs
}

/// Its replies are late, so it repeats both calls as overdue. Once it has read the refusal, it sends only the good one.
#[test]
fn a_good_call_gets_no_final_error_for_being_repeated_behind_an_unread_refusal() {
    with_gateway(|bench| {
        for _ in 0..10 {
            (1..=2).for_each(|seq| bench.take(request(seq, "/")));
            answer_seq(bench, 1, CallError::new(ErrorCode::UnknownEvent, "no").into());
            respond_to(bench, 2, Response::OutOfOrder);
        }
        let codes = bench.clients.take_messages().into_iter().filter_map(|(_, message)| match message {
            NodeMessage::Reply(Reply { seq: 2, outcome: Outcome::Error(error), .. }) => Some(error.code),
            _ => None,
        });
        assert_eq!(Vec::from_iter(codes), [ErrorCode::Unavailable; 10]);
        bench.take(request(2, "/"));
        assert!(sent(bench) == 1 && awaited(bench).is_none());
    });
}

#[test]
fn an_ack_lifts_a_refusal_that_is_given_again_after_it() {
    assert!(runs_behind_a_repeated_refusal(true));
}

#[test]
#[should_panic(expected = "ack-2")]
fn a_refused_call_may_be_sent_again_with_each_retry_and_no_ack() {
    assert!(runs_behind_a_repeated_refusal(false), "ack-2: the good call gets `unavailable` each time");
}

#[test]
fn calls_that_are_all_refused_need_no_retry() {
    with_gateway(|bench| {
        (1..=3).for_each(|seq| bench.take(request(seq, "/")));
        (1..=3).for_each(|seq| answer_seq(bench, seq, forbidden().into()));
        bench.take(request(4, "/"));
        answer_seq(bench, 4, forbidden().into());
        bench.calls.handle_close(CONNECTION);
        assert!(bench.calls.table.is_empty());
    });
}

#[test]
fn blocked_clients_are_counted_and_too_many_close_their_connection() {
    with_gateway(|bench| {
        for client in 0..=MAX_OPEN {
            assert!(!bench.clients.will_close(CONNECTION));
            bench.refuse((CONNECTION, client.to_string().into()), 1, full());
            bench.clients.take_messages();
        }
        assert!(bench.clients.will_close(CONNECTION));
        assert!(bench.calls.connection_bytes(CONNECTION) > MAX_OPEN * size_of::<table::Client>());
        bench.calls.handle_close(CONNECTION);
        assert!(bench.calls.table.is_empty() && bench.calls.connection_bytes(CONNECTION) == 0);
    });
}

#[test]
fn a_client_is_not_stuck_for_good_behind_a_refused_duplicate_of_a_call_that_was_answered_elsewhere() {
    for sends_it_again in [true, false] {
        with_gateway(|bench| {
            let refuse_first = |bench: &mut Bench| {
                assert!(gets_in(bench, ("a", 1), "/"));
                answer_seq(bench, 1, full().into());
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

#[test]
fn limits_and_bytes_are_kept_in_whatever_order_calls_are_repeated_and_answered() {
    with_gateway(|bench| {
        bench.limit = 6;
        let (mut owed, mut random) = (Vec::new(), Random(1));
        for _ in 0..10_000 {
            let events = owed.iter().collect::<std::collections::BTreeSet<_>>().len();
            assert_eq!((bench.calls.len(), bench.calls.open_bytes(CONNECTION)), (events, events));
            if random.below(20) < owed.len() as u64 {
                let seq = owed[random.below(owed.len() as u64) as usize];
                let before = bench.clients.owed_messages();
                answer_seq(bench, seq, ok());
                assert_eq!(bench.clients.owed_messages() - before, owed.extract_if(.., |other| *other == seq).count());
                bench.clients.take_messages();
                continue;
            }
            // Each client has one call, and sits out its pauses.
            bench.now = bench.now + Timeouts::STANDARD.longest_pause();
            let seq = 1 + random.below(10);
            let count = if owed.contains(&seq) { owed.len() - events } else { events };
            gets_in(bench, (&seq.to_string(), seq), "/");
            assert_eq!(replies(bench), Vec::from_iter((count >= bench.limit).then_some((seq, true))));
            owed.extend((count < bench.limit).then_some(seq));
        }
    });
}

#[test]
fn a_response_to_an_ended_call_does_not_answer_the_next_in_its_slot() {
    with_gateway(|bench| {
        bench.take(request(1, "/"));
        let first = bench.calls.open[0].request().id;
        answer_seq(bench, 1, ok());
        bench.take(request(2, "/"));
        let second = bench.calls.open[0].request().id;
        respond_to(bench, 2, Response::Misnumbered(9));
        bench.respond(first, Response::Done(ok()));
        bench.respond(second, DECLINED);
        assert_eq!(replies(bench), [(1, false)]);
        bench.respond(second, Response::Done(ok()));
        assert_eq!(replies(bench), [(2, false)], "an outcome counts for whichever sending it comes");
    });
}

/// Clients that keep no rule, and a shard whose responses are late, repeated and of any kind.
#[test]
fn no_disorder_breaks_an_invariant_and_every_call_gets_one_reply() {
    for (seed, limit) in (0..300).flat_map(|seed| [3, 10, usize::MAX].map(|limit| (seed, limit))) {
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
                let input = below(20);
                // Calls gather in a batch, which only the end of a connection must wait for. Responses do until anything else comes.
                if input == 19 || (input > 8 && (seed % 2 == 0 || below(2) == 0)) {
                    calls.admit_arrivals(uplink, clients);
                }
                if !(9..16).contains(&input) {
                    calls.handle_responses(uplink, clients);
                }
                match input {
                    0..=8 => {
                        let mut request = request(seq, "/");
                        request.call.client = client.into();
                        request.call.ack = [0, 0, 0, 2, u64::MAX][below(5) as usize];
                        let objection = (input == 8).then(|| CallError::new(code, "").into());
                        calls.add_arrival(uplink, (connection, limit), request.into(), objection);
                        calls_made += 1;
                    }
                    9..16 => {
                        let response = match below(6) {
                            0 => Response::Done(ok()),
                            1 => Response::Done(CallError::new(code, "").into()),
                            2 => Response::NotOwner(None),
                            3 => DECLINED,
                            4 => Response::Misnumbered([0, u64::MAX][below(2) as usize]),
                            _ => Response::OutOfOrder,
                        };
                        calls.add_response(uplink, clients, SHARD, ids[below(ids.len() as u64) as usize], response);
                    }
                    16 => {
                        let change = [Change::Leader, Change::Link, Change::Routes][below(3) as usize];
                        calls.handle_change(uplink, clients, SHARD, change);
                    }
                    17 => {
                        let allowances =
                            Allowances { shard: Allowance(below(256) as i8), units: Vec::new(), is_guest: false };
                        calls.windows.handle_allowances(bench.now, SHARD, allowances);
                    }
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
            bench.calls.admit_arrivals(&mut bench.lane.uplink(bench.now), &mut bench.clients);
            bench.calls.handle_close(connection);
            bench.now = bench.now + Duration::from_secs(10);
            bench.poll();
            assert_eq!(bench.clients.owed_messages(), calls_made, "seed {seed}");
            assert_eq!(bench.calls.answered.iter().map(|&(.., replies)| replies as usize).sum::<usize>(), calls_made);
            assert!(bench.calls.len() == 0 && bench.calls.table.is_empty(), "seed {seed}");
        });
    }
}

#[test]
fn calls_behind_a_refusal_go_to_the_shard_together_but_never_after_an_earlier_call() {
    for (refused, expected) in [(1, 3), (2, 1)] {
        with_gateway(|bench| {
            (1..=2).for_each(|seq| bench.take(request(seq, "/")));
            respond_to(bench, refused, Response::Done(CallError::new(ErrorCode::BadRequest, "bad").into()));
            (3..=4).for_each(|seq| bench.take(request(seq, "/")));
            assert_eq!(sent(bench), expected, "call {refused} was refused");
        });
    }
}

/// The first call is refused. The second has come back for that, and the third is still at the shard.
fn turn_one_back_behind_a_refusal(bench: &mut Bench) {
    (1..=3).for_each(|seq| bench.take(request(seq, "/")));
    answer_seq(bench, 1, forbidden().into());
    respond_to(bench, 2, Response::OutOfOrder);
}

#[test]
fn a_call_that_has_come_back_behind_a_refusal_goes_again_once_that_is_acknowledged() {
    with_gateway(|bench| {
        turn_one_back_behind_a_refusal(bench);
        let mut fourth = request(4, "/");
        fourth.call.ack = 1;
        bench.take(fourth);
        let (_, second) = bench.calls.open.iter().find(|(_, call)| call.seq() == 2).unwrap();
        assert!(second.sent_to().is_some() && second.request().after.is_none());
    });
}

#[test]
fn further_calls_do_not_put_off_the_answer_to_one_that_has_come_back_behind_a_refusal() {
    with_gateway(|bench| {
        turn_one_back_behind_a_refusal(bench);
        bench.take(request(4, "/"));
        respond_to(bench, 3, Response::OutOfOrder);
        assert_eq!(replies(bench), [1, 2, 3, 4].map(|seq| (seq, false)));
    });
}

/// Three calls come, of which the window lets one go to the shard. That one is in doubt when the shard turns it away, at 1.5 s.
fn fail_a_call_in_doubt(bench: &mut Bench) {
    narrow(bench, Allowance::ONE, None);
    (1..=3).for_each(|seq| bench.take(request(seq, "/")));
    respond_to(bench, 1, Response::Misnumbered(9));
    bench.now = at_ms(1500);
    respond_to(bench, 1, Response::Done(full().into()));
}

#[test]
fn unsent_calls_behind_one_in_doubt_are_declined() {
    with_gateway(|bench| {
        fail_a_call_in_doubt(bench);
        assert_eq!(replies(bench), [(1, false), (2, true), (3, true)]);
    });
}

#[test]
fn a_call_that_has_waited_long_behind_its_clients_others_is_declined_and_not_left_in_doubt() {
    with_gateway(|bench| {
        narrow(bench, Allowance::ONE, None);
        (1..=3).for_each(|seq| bench.take(request(seq, "/")));
        bench.now = at_ms(3500);
        respond_to(bench, 1, Response::Done(Outcome::Ok(Stamp::default(), Payload::empty_object(Encoding::Binary))));
        assert_eq!(replies(bench), [(1, false), (2, true), (3, true)]);
    });
}

#[test]
fn a_change_of_leader_puts_only_those_calls_in_doubt_that_had_left_for_the_old_one() {
    for has_left in [false, true] {
        with_gateway(|bench| {
            if has_left {
                bench.lane.elect(1);
            }
            bench.take(request(1, "/"));
            bench.lane.elect(2);
            bench.calls.handle_change(&mut bench.lane.uplink(bench.now), &mut bench.clients, SHARD, Change::Leader);
            assert_eq!(bench.calls.open[0].request().number.is_none(), has_left);
        });
    }
}

#[test]
fn only_a_call_that_has_waited_here_counts_as_older_when_it_comes_again() {
    with_gateway(|bench| {
        fail_a_call_in_doubt(bench);
        bench.take(request(4, "/"));
        (1..=5).for_each(|seq| bench.take(Request { arrived_ms: 5000, ..request(seq, "/") }));
        let mut ages: Vec<_> =
            bench.calls.open.iter().map(|(_, it)| (it.seq(), 5000 - it.request().arrived_ms)).collect();
        ages.sort_unstable();
        assert_eq!(ages, [(1, 1500), (2, 1500), (3, 1500), (4, 0), (5, 0)]);
    });
}

#[test]
fn a_call_that_is_left_waiting_far_ahead_lends_its_age_to_no_new_one() {
    with_gateway(|bench| {
        [1, 1000].into_iter().for_each(|seq| bench.take(request(seq, "/")));
        respond_to(bench, 1, Response::Done(full().into()));
        bench.now = at_ms(9000);
        [2, 1, 2].into_iter().for_each(|seq| bench.take(Request { arrived_ms: 9000, ..request(seq, "/") }));
        let (_, second) = bench.calls.open.iter().find(|(_, call)| call.seq() == 2).unwrap();
        assert_eq!(second.request().arrived_ms, 9000);
    });
}

#[test]
fn a_guest_narrows_no_connection_that_it_shares() {
    for (is_guest, is_shared, narrows) in [(false, true, true), (true, false, true), (true, true, false)] {
        with_gateway(|bench| {
            let (windows, table, clients) = (&mut bench.calls.windows, &mut bench.calls.table, &mut bench.clients);
            table.open_connection(CONNECTION);
            let flow = table.flow_of(CONNECTION).unwrap();
            let allowances = Allowances { shard: Allowance::NARROWEST, units: Vec::new(), is_guest };
            windows.handle_allowances(at_ms(0), SHARD, allowances);
            (0..200).for_each(|client| flow.note_call(at_ms(0), loom_units::table_hash(&[client])));
            for shard in [SHARD; 20].into_iter().chain(is_shared.then_some(ShardId(SHARD.0 + 1))) {
                windows.note_reply(at_ms(0), clients, (CONNECTION, flow), Some(shard), || "/");
            }
            // The other shard has no reply in the later reviews.
            (1..4).for_each(|review| _ = windows.poll(at_ms(25 * review), clients, table));
            let is_told = clients.take_messages().iter().any(|(_, message)| matches!(message, NodeMessage::Window(_)));
            assert_eq!(is_told, narrows, "guest: {is_guest}, shared: {is_shared}");
        });
    }
}

#[test]
fn a_retry_gets_its_outcome_while_another_call_with_its_id_is_open() {
    for outcome in [ok(), full().into()] {
        with_gateway(|bench| {
            let mut other = request(1, "/");
            other.call.event = "other".into();
            bench.take(other);
            bench.take(request(1, "/"));
            assert_eq!(replies(bench), [], "only the shard knows which of them is the retry");
            assert_eq!(bench.calls.open[1].request().purpose, Purpose::Recall);
            bench.respond(bench.calls.open[1].request().id, Response::Done(outcome));
            answer_first(bench, loom_engine::refuse_reused_id().into());
            assert_eq!(replies(bench).len(), 2);
            assert!(bench.calls.table.is_idle());
        });
    }
}

/// The gateway has got these calls of one client.
fn with_queries(events: [&str; 2], test: impl FnOnce(&mut Bench)) {
    with_gateway(|bench| {
        bench.calls.queries = Queries::of(r#"{"root":"w","contexts":{"w":{"events":{"peek":{"query":true}}}}}"#);
        for (seq, event) in (1..).zip(events) {
            let mut request = request(seq, "/");
            request.call.event = event.into();
            bench.take(request);
        }
        test(bench);
    });
}

#[test]
fn a_write_stays_back_while_a_query_before_it_may_be_read_again() {
    with_queries(["peek", "write"], |bench| {
        assert_eq!(sent(bench), 1);
        answer_seq(bench, 1, ok());
        assert_eq!((bench.calls.len(), sent(bench)), (1, 1));
    });
}

#[test]
fn a_query_is_never_answered_with_an_older_read_than_the_one_before_it() {
    for is_second_answer_late in [false, true] {
        with_queries(["peek", "peek"], |bench| {
            assert_eq!(sent(bench), 2);
            let old_read = bench.calls.open[1].request().id;
            if !is_second_answer_late {
                bench.respond(old_read, Response::Done(ok()));
            }
            bench.calls.send_all_again(&mut bench.lane.uplink(bench.now), &mut bench.clients, vec![0]);
            answer_seq(bench, 1, ok());
            bench.respond(old_read, Response::Done(ok()));
            assert_eq!(replies(bench), [(1, false)]);
            answer_seq(bench, 2, ok());
            assert_eq!(replies(bench), [(2, false)]);
        });
    }
}

#[test]
fn calls_that_meet_the_bound_of_records_are_declined_unless_an_earlier_sending_is_in_doubt() {
    for is_in_doubt in [false, true] {
        with_gateway(|bench| {
            bench.lane.elect(1);
            (1..=2).for_each(|seq| bench.take(request(seq, "/")));
            if is_in_doubt {
                bench.calls.send_all_again(&mut bench.lane.uplink(bench.now), &mut bench.clients, vec![0, 1]);
            }
            for seq in [2, 1] {
                answer_seq(bench, seq, Overload::RetryRecords.error(Timeouts::STANDARD).into());
            }
            assert_eq!(Vec::from_iter(replies(bench).iter().map(|it| it.1)), [!is_in_doubt; 2]);
        });
    }
}
