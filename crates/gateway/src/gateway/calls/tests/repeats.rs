//! Calls that meet an open call of their client, and what they may cost.

use std::time::Instant;

use super::*;

fn with_args(seq: u64, event: &str, args: &impl serde::Serialize) -> Request {
    let mut request = request(seq, "/");
    (request.call.event, request.call.args) = (event.into(), Payload::from_value(Encoding::Binary, args).unwrap());
    request
}

#[test]
fn small_calls_under_the_id_of_a_large_one_have_it_hashed_once() {
    with_gateway(|bench| {
        bench.take(with_args(1, "event", &vec![0.1_f32; 200_000]));
        let mut time_of = |calls| {
            let began = Instant::now();
            (0..calls).for_each(|n| bench.take(with_args(1, "event", &n)));
            began.elapsed()
        };
        let (first, others) = (time_of(1), time_of(250));
        assert!(others < 50 * first, "the first took {first:?}, and the others {others:?}");
    });
}

#[test]
fn a_digest_ends_with_its_call() {
    with_gateway(|bench| {
        for seq in 1..=2 {
            let mut in_json = with_args(seq, "event", &seq);
            in_json.call.args = in_json.call.args.in_json().unwrap();
            bench.take(with_args(seq, "event", &seq));
            bench.take(in_json);
            assert_eq!(bench.calls.len(), 1, "it is no duplicate");
            answer_seq(bench, seq, ok());
        }
    });
}

#[test]
fn an_id_that_is_open_at_another_home_is_put_off_and_then_taken() {
    with_gateway(|bench| {
        bench.take(request(1, "/"));
        bench.take(request(1, "/room:b"));
        let is_put_off = |reply: &Reply| matches!(&reply.outcome, Outcome::Error(it) if it.code.is_retryable());
        assert!(matches!(bench.clients.messages(), [(_, NodeMessage::Reply(reply))] if is_put_off(reply)));
        answer_seq(bench, 1, ok());
        bench.take(request(1, "/room:b"));
        assert_eq!((sent(bench), &bench.calls.open[0].request().purpose), (1, &Purpose::Event));
    });
}

#[test]
fn small_queries_before_a_large_one_pay_for_each_time_that_it_is_sent_again() {
    with_queries(["peek", "peek"], |bench| {
        (1..=2).for_each(|seq| answer_seq(bench, seq, ok()));
        bench.take(with_args(100, "peek", &"x".repeat(10_000)));
        let large = bench.calls.open.iter().next().unwrap().0;
        let mut sendings = std::collections::BTreeSet::from([bench.calls.open[large].request().id.0]);
        for seq in (90..100).rev() {
            bench.take(with_args(seq, "peek", &0));
            sendings.insert(bench.calls.open[large].request().id.0);
        }
        for seq in 90..100 {
            answer_seq(bench, seq, ok());
        }
        sendings.insert(bench.calls.open[large].request().id.0);
        assert_eq!((sendings.len(), bench.clients.charged(CONNECTION) / 10_000), (2, 1));
        answer_seq(bench, 100, ok());
        assert_eq!(bench.calls.len(), 0);
    });
}
