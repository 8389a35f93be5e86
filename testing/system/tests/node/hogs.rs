//! Clients that are slow, never read, or want too much, beside one that keeps its service.

use std::io::Write;
use std::time::{Duration, Instant};

use loom_protocol::Role;
use serde_json::json;

use crate::support::{Fixture, code, eventually};

#[test]
fn clients_that_never_read_are_dropped_and_a_reading_subscriber_misses_nothing() {
    const OUTPUTS: u64 = 1000;
    let fixture = Fixture::secure(1, &[]);
    let (mut deaf_subscriber, mut deaf_caller, mut reader) =
        (fixture.player("a"), fixture.player("b"), fixture.player("c"));
    for socket in [&mut deaf_subscriber, &mut reader] {
        assert_eq!(socket.subscribe("/")["op"], "subscribed");
    }
    let calls = (0..200).map(|_| deaf_caller.prepare("/", "answer", json!({"bytes": 100_000}))).collect();
    deaf_caller.send(&calls);

    let mut shouter = fixture.socket(0, "shouter");
    for n in 1..=OUTPUTS {
        assert_eq!(code(&shouter.call("shout", json!({"bytes": 16_000}))), "no error");
        assert_eq!(reader.next().unwrap()["n"], n);
    }
    eventually("both to be dropped", || shouter.count() > 0 && fixture.metric("loom_clients_evicted_total") == 2.0);
    assert!(reader.count() > 0);
}

/// Its reply is larger than what a connection may have unsent, and than a player's memory.
#[test]
fn the_largest_result_is_delivered() {
    const BYTES: usize = (64 << 20) - 64;
    let fixture = Fixture::secure(1, &["--handler-limit-ms=20000"]);
    let reply = fixture.player("reader").call("answer", json!({"bytes": BYTES}));
    assert_eq!((code(&reply), reply["ok"].as_str().map(str::len)), ("no error", Some(BYTES)));
}

#[test]
fn a_subscriber_that_reads_late_catches_up_without_a_gap() {
    const OUTPUTS: usize = 400;
    let fixture = Fixture::insecure(1);
    let (mut late, mut shouter) = (fixture.socket(0, "late"), fixture.socket(0, "shouter"));
    late.subscribe("/");
    let calls = (0..OUTPUTS).map(|_| shouter.prepare("/", "shout", json!({"bytes": 16_000}))).collect();
    shouter.send(&calls);
    (0..OUTPUTS).for_each(|_| assert_eq!(code(&shouter.next().unwrap()), "no error"));
    (1..=OUTPUTS).for_each(|n| assert_eq!(late.next().unwrap()["n"], n));
}

#[test]
fn slow_clients_are_served_at_their_own_pace_and_silent_ones_are_dropped() {
    let fixture = Fixture::secure(1, &[]);
    let mut half_requests: Vec<_> = (0..50).map(|_| fixture.connect(0)).collect();
    half_requests.iter_mut().for_each(|stream| stream.write_all(b"POST /v1/call HTTP/1.1\r\nHost:").unwrap());
    let mut without_token = fixture.try_socket(0, None).unwrap();

    let (mut slow, mut quick) = (fixture.player("slow"), fixture.player("quick"));
    let call = slow.prepare("/", "whoami", json!({})).to_string();
    let frame = [&[0x81, 0x80 | u8::try_from(call.len()).unwrap(), 0, 0, 0, 0], call.as_bytes()].concat();
    for (byte, total) in frame.into_iter().zip(1..) {
        slow.raw.get_mut().write_all(&[byte]).unwrap();
        assert_eq!(quick.count(), total);
    }
    assert_eq!(slow.next().unwrap()["ok"], "slow");
    assert_eq!(code(&without_token.next().unwrap()), "unauthorized");
    assert_eq!(without_token.next(), None);
}

#[test]
fn each_caller_has_limits_of_its_own() {
    let flags = ["--player-connections=2", "--player-calls=4", "--player-subscriptions=1", "--address-connections=8"];
    let fixture = Fixture::secure(1, &flags);
    let token = fixture.keys().token_for("greedy", Role::Player, Duration::from_secs(3600));
    let (mut first, second) = (fixture.player("greedy"), fixture.player("greedy"));
    assert_eq!(fixture.try_socket(0, Some(&token)).err(), Some(429));
    assert_eq!(fixture.http("POST /v1/call", Some(&token), "").status, 429);
    let mut third = fixture.try_socket(0, None).unwrap();
    third.send(&json!({"op": "auth", "token": token}));
    assert_eq!(code(&third.next().unwrap()), "overloaded");
    drop((second, third));
    eventually("a permit to be given back", || fixture.try_socket(0, Some(&token)).is_ok());

    // One frame is read in one turn, so none of these is answered before the last is seen.
    let calls: Vec<_> = (0..6).map(|_| first.prepare("/", "count", json!({}))).collect();
    first.send(&calls.clone().into());
    let refused = calls.iter().filter(|_| code(&first.next().unwrap()) == "overloaded").count();
    assert!(refused >= 1);
    for (call, total) in calls.iter().zip(1..) {
        assert_eq!(first.settle(call).unwrap()["ok"], total, "the refused calls keep their order");
    }
    assert_eq!(first.subscribe("/")["op"], "subscribed");
    assert!(first.subscribe("/vault:a")["error"]["message"].as_str().unwrap().contains("1 subscriptions"));

    let mut modest = fixture.player("modest");
    modest.send(&json!({"padding": "a".repeat(5 << 20)}));
    assert_eq!(code(&modest.next().unwrap()), "too_large");

    let mut bystander = fixture.player("bystander");
    let strangers: Vec<_> = (0..12).filter_map(|_| fixture.try_socket(0, None).ok()).collect();
    assert!((1..=8).contains(&strangers.len()));
    assert_eq!(bystander.count(), 7);
}

/// The lane's buffers get 16 MiB, the player may have 64, and a connection may take nothing for 15 s.
#[test]
fn a_result_that_is_larger_than_a_lanes_buffers_waits_for_a_slow_reader() {
    let fixture = Fixture::secure(1, &["--memory-mib=128", "--handler-limit-ms=20000"]);
    let mut reader = fixture.player("reader");
    reader.count();
    let call = reader.prepare("/", "answer", json!({"bytes": 40 << 20}));
    reader.send(&call);
    let patience = Instant::now() + Duration::from_secs(10);
    while Instant::now() < patience && fixture.metric("loom_clients_evicted_total") == 0.0 {
        std::thread::sleep(Duration::from_millis(100));
    }
    let reply = reader.next().expect("the connection was dropped with its reply");
    assert_eq!(code(&reply), "no error");
}

/// As above, with two such connections at one lane.
#[test]
fn two_results_that_are_larger_than_a_lanes_buffers_wait_for_their_slow_readers() {
    let fixture = Fixture::secure(1, &["--memory-mib=128", "--handler-limit-ms=20000"]);
    let mut readers = ["one", "other"].map(|name| fixture.player(name));
    for reader in &mut readers {
        reader.count();
    }
    for (reader, replies) in readers.iter_mut().zip([3.0, 4.0]) {
        let call = reader.prepare("/", "answer", json!({"bytes": 40 << 20}));
        reader.send(&call);
        eventually("the reply to be made", || fixture.metric("loom_call_duration_seconds_count") >= replies);
    }
    let patience = Instant::now() + Duration::from_secs(10);
    while Instant::now() < patience && fixture.metric("loom_clients_evicted_total") == 0.0 {
        std::thread::sleep(Duration::from_millis(100));
    }
    for reader in &mut readers {
        assert!(reader.next().is_some(), "clients-8: a connection was dropped with its reply");
    }
}
