//! Far more work than a shard can do.

use std::time::{Duration, Instant};

use loom_client::{Client, Error, Path, Settings};
use serde_json::{Value, json};

use crate::support::Fixture;

#[test]
fn each_call_of_a_burst_has_an_outcome_or_is_declined_for_good_within_ten_seconds() {
    let fixture = Fixture::insecure(1);
    let mut socket = fixture.socket(0, "crowd");
    let (slow, count) = (socket.prepare("/", "dawdle", json!({"ms": 50})), socket.prepare("/", "count", json!({})));
    // Half a minute of work, in which each client's second call follows its first.
    let mut calls = Vec::new();
    for client in 0..600 {
        for mut call in [slow.clone(), count.clone()] {
            call["client"] = client.to_string().into();
            calls.push(call);
        }
    }
    let began = Instant::now();
    socket.send(&calls.clone().into());

    let (mut counted, mut declined, mut narrowest) = (0, 0, u64::MAX);
    let replies = std::iter::from_fn(|| socket.next()).filter(|message| message["op"] == "reply");
    for reply in replies.take(calls.len()) {
        narrowest = narrowest.min(reply["window"].as_u64().unwrap_or(u64::MAX));
        if reply["error"].is_null() {
            counted += i64::from(reply["seq"] == 2);
        } else {
            assert_eq!((&reply["error"]["code"], &reply["error"]["taken"]), (&json!("overloaded"), &json!(false)));
            declined += 1;
        }
    }
    assert!(began.elapsed() < Duration::from_secs(10));
    assert!(counted > 0 && declined > 0 && narrowest == 1, "{counted} {declined} {narrowest}");
    assert_eq!(fixture.socket(0, "auditor").count(), counted + 1);
}

#[tokio::test(flavor = "multi_thread")]
async fn events_with_deadlines_are_given_up_without_a_trace_and_those_without_get_through() {
    let fixture = Fixture::insecure(1);
    let client = Client::connect(Settings::new(fixture.cluster.addresses())).await.unwrap();
    let (mut hasty, mut patient) = (Vec::new(), Vec::new());
    for _ in 0..20 {
        let session = client.session();
        let with_deadline = session.with_deadline(Duration::from_millis(200));
        for _ in 0..50 {
            drop(with_deadline.call::<Value>(&Path::root(), "dawdle", &json!({"ms": 20})));
            hasty.push(with_deadline.call::<i64>(&Path::root(), "count", &json!({})));
        }
        patient.push(session.call::<i64>(&Path::root(), "count", &json!({})));
    }
    let (mut counted, mut given_up) = (0, 0);
    for answer in hasty {
        match answer.await {
            Ok(_) => counted += 1,
            Err(Error::GivenUp) => given_up += 1,
            Err(error) => panic!("{error}"),
        }
    }
    for answer in patient {
        answer.await.unwrap();
        counted += 1;
    }
    assert!(given_up > 0);
    assert_eq!(fixture.socket(0, "auditor").count(), counted + 1);
}
