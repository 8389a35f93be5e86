//! Handlers that fail, panic or never return.

use serde_json::{Value, json};

use crate::support::{Fixture, code, eventually};

#[test]
fn a_handler_that_errs_or_panics_changes_nothing_and_the_node_lives() {
    let fixture = Fixture::insecure(1);
    let mut socket = fixture.socket(0, "c");
    assert_eq!(code(&socket.call("refuse", json!({}))), "no");
    let panics: Vec<_> = (0..500).map(|_| socket.prepare("/", "explode", json!({}))).collect();
    socket.send(&panics.clone().into());
    for _ in &panics {
        assert_eq!(code(&socket.next().unwrap()), "handler_failed");
    }
    assert_eq!(socket.count(), 1);
    let log = fixture.log(0);
    assert!(log.contains("explode at /") && log.contains("boom"), "{log}");
    assert!(log.lines().count() < 100, "{log}");
}

#[test]
fn every_handler_failed_is_counted_and_logged_and_a_flood_of_one_hides_no_other() {
    const FLOOD: u64 = 500;
    let fixture = Fixture::insecure(1);
    let mut socket = fixture.socket(0, "c");
    assert_eq!(code(&socket.call("refuse", json!({}))), "no");
    let started = std::time::Instant::now();
    let mut calls: Vec<_> = (0..FLOOD).map(|_| socket.prepare("/", "explode", json!({}))).collect();
    calls.push(socket.prepare("/", "answer", json!({"bytes": 65 << 20})));
    socket.send(&calls.clone().into());
    for _ in &calls {
        assert_eq!(code(&socket.next().unwrap()), "handler_failed");
    }

    let counts = |text: &str| -> Vec<u64> {
        let log = fixture.log(0);
        let lines = log.lines().filter(|line| line.contains("rejected with handler_failed") && line.contains(text));
        lines.filter_map(|line| line.split_once(" count=")?.1.split(' ').next()?.parse().ok()).collect()
    };
    eventually("every failure in the log", || counts("boom").iter().sum::<u64>() == FLOOD);
    assert!(counts("boom").len() as u64 <= 1 + started.elapsed().as_secs());
    assert_eq!(counts("EVENT_BYTES"), [1]);
    eventually("the count", || fixture.metric("loom_handler_failures_total") == FLOOD as f64 + 1.0);
}

#[test]
fn an_access_rule_that_panics_forbids() {
    let fixture = Fixture::secure(1, &[]);
    let mut player = fixture.player("alice");
    assert_eq!(code(&player.call("pick", json!({"number": 7}))), "forbidden");
    assert_eq!(player.call("pick", json!({"number": 0}))["ok"], 0);
}

/// Retries a call at one node after another, as a client does, until it has an outcome.
fn retry_everywhere(fixture: &Fixture, call: &Value) -> Value {
    let (mut node, mut reply) = (0, Value::Null);
    eventually("an outcome", || {
        node = (node + 1) % fixture.cluster.all().len();
        let Ok((status, body)) =
            fixture.cluster.operator().request(&fixture.cluster.address(node), "/v1/call", Some(call))
        else {
            return false;
        };
        reply = serde_json::from_str(&body).unwrap();
        !matches!(status, 429 | 503)
    });
    reply
}

#[test]
fn a_handler_that_takes_longer_than_an_election_commits_once() {
    let fixture = Fixture::secure(5, &["--handler-limit-ms", "10000"]);
    let mut socket = fixture.socket(0, "dawdler");
    let slow = socket.prepare("/", "dawdle", json!({"ms": 1500}));
    assert_eq!(retry_everywhere(&fixture, &slow)["ok"], json!({}));
}

fn check_a_hang(mut fixture: Fixture) {
    let hang = fixture.socket(0, "hanger").prepare("/", "hang", json!({}));
    assert_eq!(code(&retry_everywhere(&fixture, &hang)), "handler_failed");
    let count = json!({"client": "counter", "seq": 1, "at": hang["at"], "to": "/", "event": "count"});
    assert_eq!(retry_everywhere(&fixture, &count)["ok"], 1, "it changed nothing");

    let stuck = |fixture: &Fixture| {
        fixture.cluster.all().filter(|&node| fixture.log(node).contains("hang at /")).collect::<Vec<_>>()
    };
    let [node] = stuck(&fixture)[..] else { panic!("the handler ran at {:?}", stuck(&fixture)) };
    eventually("the node to restart itself", || fixture.log(node).matches(" started ").count() == 2);
    fixture.cluster.await_health().unwrap();
    assert_eq!(stuck(&fixture), [node]);
}

#[test]
fn a_handler_that_never_returns_is_named_and_stops_only_one_node() {
    check_a_hang(Fixture::secure(5, &[]));
}

#[test]
fn a_lone_node_remembers_a_handler_that_never_returned() {
    check_a_hang(Fixture::insecure(1));
}

#[test]
fn a_handler_that_computes_for_ever_is_quarantined_like_one_that_sleeps() {
    let fixture = Fixture::insecure(1);
    let spin = fixture.socket(0, "spinner").prepare("/", "spin", json!({}));
    assert_eq!(code(&retry_everywhere(&fixture, &spin)), "handler_failed");
}
