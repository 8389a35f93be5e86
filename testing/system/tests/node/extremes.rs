//! Numbers from outside, at the ends of their ranges. Overflow is checked in every build, so careless arithmetic on one
//! would stop the node.

use loom_protocol::Role;
use serde_json::{Value, json};

use crate::support::{Fixture, Socket, code, eventually};

/// Each is an end of some integer type, or is beside one, or becomes one when it is turned into ns.
const EXTREMES: [u64; 10] =
    [0, 1, u32::MAX as u64, 1 << 32, 1 << 53, u64::MAX / 1_000_000, i64::MAX as u64, 1 << 63, u64::MAX - 1, u64::MAX];

/// The node still serves, and has not been restarted on the way.
#[track_caller]
fn assert_unharmed(mut fixture: Fixture) {
    fixture.socket(0, "afterwards").count();
    assert_eq!(fixture.cluster.take_exits(), []);
    for node in fixture.cluster.all() {
        let log = fixture.log(node);
        assert!(!log.contains("panicked") && log.matches(" started ").count() == 1, "{log}");
    }
}

/// The next message that is not an output.
#[track_caller]
fn ask(socket: &mut Socket, message: &Value) -> Value {
    socket.send(message);
    loop {
        let Some(answer) = socket.next() else { panic!("{message} ended the connection") };
        if answer["op"] != "output" && answer["op"] != "gap" {
            return answer;
        }
    }
}

#[test]
fn a_call_may_have_any_seq_ack_and_time() {
    let fixture = Fixture::insecure(1);
    for seq in EXTREMES {
        for ack in EXTREMES {
            let mut socket = fixture.socket(0, &format!("{seq}-{ack}"));
            let mut call = socket.prepare("/", "count", json!({}));
            call["seq"] = seq.into();
            call["ack"] = ack.into();
            // The second is a retry, and the third comes after a leap, or long before.
            for seq in [seq, seq, seq.wrapping_add(1)] {
                call["seq"] = seq.into();
                assert_eq!(ask(&mut socket, &call)["seq"], seq);
            }
        }
    }
    for at in EXTREMES.map(Value::from).into_iter().chain([json!(-1), json!(i64::MIN), json!(f64::MAX)]) {
        let mut socket = fixture.socket(0, &at.to_string());
        let mut call = socket.prepare("/", "count", json!({}));
        call["at"] = at;
        assert!(ask(&mut socket, &call)["error"].is_object(), "{call}");
        assert!(fixture.http("POST /v1/call", None, &call.to_string()).json()["error"].is_object(), "{call}");
    }
    assert_unharmed(fixture);
}

#[test]
fn a_subscription_may_name_any_output_and_incarnation() {
    let fixture = Fixture::insecure(1);
    let mut shouter = fixture.socket(0, "shouter");
    let mut subscribers = Vec::new();
    shouter.call("shout", json!({"bytes": 1}));
    for from in EXTREMES {
        for incarnation in EXTREMES.map(Some).into_iter().chain([None]) {
            let mut socket = fixture.socket(0, "subscriber");
            ask(&mut socket, &json!({"op": "subscribe", "context": "/", "from": from, "incarnation": incarnation}));
            subscribers.push(socket);
        }
        shouter.call("shout", json!({"bytes": 1}));
    }
    assert_unharmed(fixture);
}

#[test]
fn a_timer_may_wait_for_any_time_and_be_moved() {
    let fixture = Fixture::insecure(3);
    let mut socket = fixture.socket(0, "c");
    for ms in EXTREMES {
        let reply = socket.call("visit_later", json!({"name": ms.to_string(), "ms": ms}));
        assert_eq!(code(&reply), "no error", "{reply}");
    }
    for node in fixture.cluster.all() {
        let order = json!({"context": "/", "node": fixture.cluster.name(node)}).to_string();
        eventually("the move", || fixture.http("POST /v1/move", None, &order).status == 200);
    }
    // Only those of 0 and 1 ms are due.
    eventually("two visits", || socket.call("visits", json!({}))["ok"] == 2);
    assert_unharmed(fixture);
}

#[test]
fn an_operator_may_give_any_number() {
    let fixture = Fixture::insecure(1);
    for n in EXTREMES {
        for query in [
            format!("tree?depth={n}"),
            format!("tree?limit={n}"),
            format!("top?limit={n}"),
            format!("waits?limit={n}"),
            format!("history?since={n}"),
            format!("dead-letters?limit={n}"),
            format!("dead-letters?after=/@{n}"),
        ] {
            let response = fixture.http(&format!("GET /v1/{query}"), None, "");
            assert!(matches!(response.status, 200 | 400), "{query}: {}", response.body);
        }
        for (endpoint, body) in [
            ("init", json!({"tolerate": n})),
            ("dead-letters/retry", json!({"ids": [format!("/@{n}")]})),
            ("dead-letters/discard", json!({"ids": [format!("/@{n}")]})),
        ] {
            let response = fixture.http(&format!("POST /v1/{endpoint}"), None, &body.to_string());
            assert!(response.status < 500, "{endpoint} {body}: {}", response.body);
        }
    }
    assert_unharmed(fixture);
}

#[test]
fn a_token_may_last_for_any_time() {
    let fixture = Fixture::secure(1, &[]);
    for seconds in EXTREMES.into_iter().filter(|&seconds| seconds > 1) {
        let token = fixture.keys().token_for("patient", Role::Server, std::time::Duration::from_secs(seconds));
        assert_eq!(code(&fixture.try_socket(0, Some(&token)).unwrap().call("whoami", json!({}))), "no error");
    }
    assert_unharmed(fixture);
}

/// The arguments that restore one cell of the root, which holds these numbers, from a backup made at this clock.
fn import(clock: u64, key: u8, numbers: &[u64]) -> Value {
    let mut value = Vec::new();
    for &(mut number) in numbers {
        while number >= 0x80 {
            value.push(number as u8 | 0x80);
            number >>= 7;
        }
        value.push(number as u8);
    }
    // The key and the value, each after its length, and a flag that the value is whole.
    let cells = [&[1, key, value.len() as u8], &value[..], &[1]].concat();
    let part = json!({"context": "/", "exists": false, "sleeps": false, "cells": cells});
    json!({"stamp": {"clock": clock, "shard": 0}, "parts": [part]})
}

#[test]
fn no_clock_or_bound_on_retries_in_a_backup_does_harm() {
    const EXPIRED_BEFORE: u8 = 0x0e;

    let fixture = Fixture::insecure(1);
    for number in EXTREMES {
        let mut socket = fixture.socket(0, &number.to_string());
        let reply = socket.call("loom.restore.import", import(number, EXPIRED_BEFORE, &[number]));
        // The upper half of the range is left for the clock to run on.
        assert_eq!(code(&reply), if number < 1 << 63 { "no error" } else { "handler_failed" }, "{reply}");
        socket.count();
    }
    assert_unharmed(fixture);
}

#[test]
fn a_backup_with_counts_that_no_cluster_could_have_reached_is_rejected() {
    const OUTPUTS: u8 = 0x13;
    const INCARNATIONS: u8 = 0x20;
    const DEAD_LETTER_TALLY: u8 = 0x42;

    let fixture = Fixture::insecure(1);
    let mut socket = fixture.socket(0, "c");
    for (key, numbers) in [
        (OUTPUTS, &[u64::MAX, 0, 0][..]),
        (INCARNATIONS, &[u64::MAX, u64::MAX, 0]),
        (DEAD_LETTER_TALLY, &[u64::MAX, 0]),
        (DEAD_LETTER_TALLY, &[1, u64::MAX]),
    ] {
        let reply = socket.call("loom.restore.import", import(0, key, numbers));
        assert_eq!(code(&socket.call("shout", json!({"bytes": 1}))), "no error");
        assert_eq!(code(&reply), "handler_failed", "cell {key:#x}: {reply}");
    }
    assert_unharmed(fixture);
}
