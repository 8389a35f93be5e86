//! Malformed input gets the protocol's errors, and disturbs nobody else.

use std::io::Write;

use serde_json::{Value, json};
use tungstenite::Message;

use crate::support::{Fixture, code, connect, exchange, garbage};

#[test]
fn bad_calls_are_answered_by_their_ids_and_spoil_no_neighbour() {
    let fixture = Fixture::insecure(1);
    let mut socket = fixture.socket(0, "c");
    socket.count();
    let calls = [
        (socket.prepare("/", "dance", json!({})), "unknown_event"),
        (socket.prepare("no path", "count", json!({})), "bad_request"),
        (socket.prepare("/", "shout", json!({"bytes": -1})), "bad_request"),
        (socket.prepare("/", "count", json!({"padding": "a".repeat(3 << 20)})), "too_large"),
        (socket.prepare("/", "count", json!({})), "no error"),
    ];
    let mut send_together = |calls: Vec<Value>| {
        socket.send(&json!(calls));
        let mut replies: Vec<_> = calls.iter().map(|_| socket.next().unwrap()).collect();
        replies.sort_by_key(|reply| reply["seq"].as_u64());
        assert!(calls.iter().zip(&replies).all(|(call, reply)| call["seq"] == reply["seq"]), "{replies:?}");
        replies.iter().map(|reply| code(reply).to_owned()).collect::<Vec<_>>()
    };
    let (mut calls, expected): (Vec<_>, Vec<_>) = calls.into_iter().unzip();

    // One client's call that would run behind a refusal is sent again first, since that refusal might have been lost.
    assert_eq!(send_together(calls.clone()), [&expected[..4], &["unavailable"]].concat());
    assert_eq!(send_together(vec![calls[4].clone()]), [expected[4]]);

    for (number, call) in calls.iter_mut().enumerate() {
        call["client"] = format!("neighbour-{number}").into();
    }
    assert_eq!(send_together(calls), expected);
    assert_eq!(socket.count(), 4);
}

#[test]
fn bad_frames_get_an_error_and_end_no_other_connection() {
    let fixture = Fixture::insecure(1);
    let mut bystander = fixture.socket(0, "bystander");
    let deep = "[".repeat(100_000);
    for text in ["", "{", "7", "[[]]", r#"{"op":"dance"}"#, r#"{"op":"call","seq":1}"#, &deep] {
        let mut socket = fixture.socket(0, "c");
        socket.raw.send(Message::text(text)).unwrap();
        let answer = socket.next().unwrap();
        assert_eq!((&answer["op"], code(&answer)), (&json!("error"), "bad_request"), "{text:.40}");
    }

    let unmasked = vec![0x81, 2, b'{', b'}'];
    let binary = vec![0x82, 0x80, 0, 0, 0, 0];
    let stray_continuation = vec![0x80, 0x80, 0, 0, 0, 0];
    let endless = [&[0x81, 0xff][..], &[0x7f; 12]].concat();
    for (bytes, expected) in [
        (unmasked, "bad_request"),
        (binary, "bad_request"),
        (stray_continuation, "bad_request"),
        (endless, "too_large"),
    ] {
        let mut socket = fixture.socket(0, "c");
        socket.raw.get_mut().write_all(&bytes).unwrap();
        assert_eq!(code(&socket.next().unwrap()), expected);
        assert_eq!(socket.next(), None);
    }

    let mut flood = fixture.socket(0, "c");
    flood.send(&json!(vec![json!({}); 100_000]));
    assert!(std::iter::from_fn(|| flood.next()).count() < 1000, "errors are not a way to make a node write");
    assert_eq!(bystander.count(), 1);
}

#[test]
fn garbage_on_both_ports_is_shrugged_off() {
    for mut fixture in [Fixture::insecure(1), Fixture::secure(1, &[])] {
        let mut bystander = fixture.socket(0, "bystander");
        for seed in 0..20 {
            let noise = garbage(seed, 100_000);
            exchange(connect(&fixture.cluster.address(0), None), &noise);
            exchange(fixture.connect(0), &noise);
            exchange(connect(&fixture.cluster.peer_address(0), None), &noise);
            exchange(connect(&fixture.cluster.peer_address(0), None), &[b"LOOM\x03\x00", &noise[..]].concat());
            let _closed_early = fixture.socket(0, "c").raw.get_mut().write_all(&noise);
            assert_eq!(bystander.count(), seed as i64 + 1);
        }
        assert_eq!(fixture.cluster.take_exits(), []);
        assert!(fixture.log(0).matches("refused a connection").count() < 20, "the log is not flooded");
    }
}

#[test]
fn a_node_two_versions_away_is_told_why_it_is_refused() {
    let fixture = Fixture::insecure(1);
    let answer = exchange(connect(&fixture.cluster.peer_address(0), None), b"LOOM\x63\x00");
    assert!(answer.starts_with(b"LOOM"));
    crate::support::eventually("the explanation", || fixture.log(0).contains("version 99 of the peer protocol"));
}
