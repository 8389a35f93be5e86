//! Shards that fall silent, and links that change.

use std::collections::VecDeque;

use super::super::resending::FIRST_COPIES;
use super::*;

fn pass(bench: &mut Bench, ms: u64) {
    for _ in 0..ms / 10 {
        bench.now = bench.now + Duration::from_millis(10);
        bench.lane.poll_router(bench.now);
        bench.poll();
    }
}

fn change(bench: &mut Bench, change: Change) {
    bench.calls.handle_change(&mut bench.lane.uplink(bench.now), &mut bench.clients, SHARD, change);
}

fn hear_leader(bench: &mut Bench) {
    bench.lane.elect(1);
}

/// The requests that have left since the last look.
fn sendings(bench: &mut Bench) -> Vec<RequestId> {
    bench.lane.take_requests().iter().map(|request| request.id).collect()
}

/// So many clients have a call each at the leader.
fn with_backlog(calls: usize, test: impl FnOnce(&mut Bench, Vec<RequestId>)) {
    with_gateway(|bench| {
        bench.lane.elect(1);
        (0..calls).for_each(|client| assert!(gets_in(bench, (&client.to_string(), 1), "/")));
        let originals = sendings(bench);
        test(bench, originals);
    });
}

/// A client has a new event each second, keeps its window and pauses for 100 ms after an error. Returns when it got errors.
fn call_in_vain(bench: &mut Bench, first_at: u64, seconds: u64) -> Vec<u64> {
    const EPOCH: u64 = 1_000_000;
    let (mut events, mut errors) = (VecDeque::from([EPOCH - first_at]), Vec::new());
    let (mut sent, mut window, mut pause_ends) = (0, usize::MAX, 0);
    bench.lane.elect(1);
    for ms in (0..seconds * 1000).step_by(10) {
        events.extend((ms % 1000 == 990).then_some(EPOCH + ms));
        while ms >= pause_ends && sent < window.min(events.len()) {
            let mut request = Request { arrived_ms: EPOCH + ms, ..request(sent as u64 + 1, "/") };
            request.call.at = events[sent];
            bench.take(request);
            sent += 1;
        }
        pass(bench, 10);
        for (_, message) in bench.clients.take_messages() {
            let NodeMessage::Reply(reply) = message else { continue };
            window = reply.window.map_or(window, |calls| calls.get() as usize);
            (sent, pause_ends) = (0, ms + 100);
            errors.push(ms);
        }
    }
    errors
}

#[test]
fn a_long_outage_costs_each_client_less_than_a_refusal_a_second() {
    with_gateway(|bench| {
        let errors = call_in_vain(bench, 0, 90);
        assert!(errors.len() < 45, "{errors:?}");
        assert!(errors.windows(2).all(|pair| pair[1] - pair[0] < 3500), "{errors:?}");
    });
}

#[test]
fn holding_keeps_no_client_at_a_node_that_is_cut_off() {
    for age in [0, 2000, 60_000] {
        with_gateway(|bench| {
            let errors = call_in_vain(bench, age, 3);
            assert!(errors[0] < 500, "the first refusal is never put off: {errors:?}");
            assert!(errors.iter().filter(|ms| (2000..2500).contains(*ms)).count() >= 2, "{errors:?}");
        });
    }
}

#[test]
fn a_held_call_is_sent_again_when_its_old_leader_is_heard() {
    with_gateway(|bench| {
        let errors = call_in_vain(bench, 0, 10);
        assert_eq!(bench.calls.len(), 1, "{errors:?}");
        sendings(bench);
        hear_leader(bench);
        pass(bench, 50);
        let [copy] = sendings(bench)[..] else { panic!("one copy is sent") };
        bench.respond(copy, Response::Done(ok()));
        let [(_, NodeMessage::Reply(reply))] = &bench.clients.take_messages()[..] else { panic!("it is answered") };
        assert!(reply.window > NonZeroU32::new(1));
    });
}

#[test]
fn a_new_link_repeats_only_a_few_calls_of_a_backlog_that_is_being_answered() {
    with_backlog(1000, |bench, originals| {
        change(bench, Change::Link);
        for part in originals.chunks(20) {
            hear_leader(bench);
            part.iter().for_each(|&id| bench.respond(id, Response::Done(ok())));
            pass(bench, 20);
        }
        assert_eq!((sendings(bench).len(), bench.calls.len()), (FIRST_COPIES, 0));
    });
}

#[test]
fn a_new_link_repeats_all_calls_once_they_are_known_to_be_lost() {
    for is_copy_answered in [false, true] {
        with_backlog(1000, |bench, _| {
            change(bench, Change::Link);
            let copies = sendings(bench);
            pass(bench, 200);
            assert_eq!(sendings(bench), [], "nothing shows that the new link works");
            hear_leader(bench);
            if is_copy_answered {
                bench.respond(copies[0], Response::Done(ok()));
            }
            pass(bench, if is_copy_answered { 10 } else { 50 });
            assert_eq!(sendings(bench).len(), 1000 - FIRST_COPIES);
        });
    }
}

#[test]
fn no_turn_repeats_or_gives_up_more_than_its_part_of_a_backlog() {
    with_backlog(3 * CALLS_PER_TURN + 1, |bench, _| {
        change(bench, Change::Leader);
        let turns = [(); 5].map(|()| {
            bench.poll();
            sendings(bench).len()
        });
        assert_eq!(turns, [CALLS_PER_TURN, CALLS_PER_TURN, CALLS_PER_TURN, 1, 0]);
        bench.now = at_ms(5000);
        while bench.calls.len() > 0 {
            assert!(
                bench.calls.poll(&mut bench.lane.uplink(bench.now), &mut bench.clients) <= bench.now
                    || bench.calls.len() == 0
            );
            assert!(replies(bench).len() <= CALLS_PER_TURN);
        }
    });
}
