//! A banned subject is let in nowhere, and nobody else notices.

use loom_protocol::Role;
use serde_json::{Value, json};

use crate::support::{Fixture, code, eventually};

fn post(fixture: &Fixture, endpoint: &str, body: Value) -> Value {
    let mut answer = None;
    eventually("an answer", || {
        answer = fixture.cluster.operator().post(&fixture.cluster.address(0), endpoint, &body).ok();
        answer.is_some()
    });
    answer.unwrap()
}

fn version(fixture: &Fixture, subject: &str) -> Value {
    let (path, mut listed) = (format!("/v1/bans?subject={subject}"), None::<Value>);
    eventually("a version", || {
        listed = fixture.cluster.operator().get(&fixture.cluster.address(0), &path).ok();
        listed.is_some()
    });
    listed.unwrap()["version"].take()
}

#[test]
fn a_ban_or_a_lift_without_a_version_replaces_no_other() {
    let fixture = Fixture::secure(1, &[]);
    let [operator, player] =
        [Role::Operator, Role::Player].map(|role| fixture.keys().token(&format!("{role:?}"), role));
    let status = |request, body: Value| fixture.http(request, Some(&operator), &body.to_string()).status;
    let is_served = || fixture.try_socket(0, Some(&player)).is_ok();

    post(&fixture, "/v1/bans", json!({"subject": "Player"}));
    eventually("the ban", || !is_served());
    assert_eq!(status("POST /v1/bans/lift", json!({"subject": "Player"})), 409);
    assert_eq!(status("POST /v1/bans", json!({"subject": "Player", "seconds": 1})), 409);
    assert!(!is_served());

    post(&fixture, "/v1/bans/lift", json!({"subject": "Player", "version": version(&fixture, "Player")}));
    eventually("the lift", is_served);
    assert_eq!(status("POST /v1/bans", json!({"subject": "Player"})), 409);
    assert!(is_served());
}

#[test]
fn a_ban_ends_idle_connections_at_every_node_and_outlasts_a_restart_of_all_until_it_is_lifted() {
    let mut fixture = Fixture::secure_with_cores(3, 2, &[]);
    let (token, mut ada) = (fixture.keys().token("mallory", Role::Player), fixture.player("ada"));
    let open = |at: usize| fixture.try_socket_at(at / 2, &format!("?lane={}", at % 2), Some(&token)).unwrap();
    let mut sockets: Vec<_> = (0..6).map(open).collect();
    let mut browser = fixture.try_socket(1, None).unwrap();

    assert_eq!(post(&fixture, "/v1/bans", json!({"subject": "mallory"}))["until"], Value::Null);
    for socket in &mut sockets {
        let error = socket.next().unwrap();
        assert!(code(&error) == "unauthorized" && error.to_string().contains("banned"), "{error}");
        assert_eq!(socket.next(), None);
    }
    browser.send(&json!({"op": "auth", "token": token}));
    assert_eq!((code(&browser.next().unwrap()), browser.next()), ("unauthorized", None));
    assert_eq!(fixture.http("POST /v1/call", Some(&token), r#"{"to":"/","event":"count"}"#).status, 401);
    assert_eq!(ada.count(), 1);

    fixture.cluster.kill_all(&[0, 1, 2]);
    (0..3).for_each(|node| fixture.cluster.restart(node).unwrap());
    fixture.cluster.await_health().unwrap();
    (0..3).for_each(|node| assert_eq!(fixture.try_socket(node, Some(&token)).err(), Some(401)));
    post(&fixture, "/v1/bans/lift", json!({"subject": "mallory", "version": version(&fixture, "mallory")}));
    (0..3).for_each(|node| eventually("the end of the ban", || fixture.try_socket(node, Some(&token)).is_ok()));
}

#[test]
fn a_ban_ends_by_itself_and_only_an_operator_makes_one() {
    let fixture = Fixture::secure(1, &[]);
    let [operator, server] = [Role::Operator, Role::Server].map(|role| fixture.keys().token("staff", role));
    assert_eq!(fixture.http("POST /v1/bans", Some(&server), r#"{"subject":"ada"}"#).status, 403);
    for bad in ["{}", r#"{"subject":""}"#, r#"{"subject":"/a:b"}"#, r#"{"subject":"ada","seconds":-1}"#] {
        assert_eq!(fixture.http("POST /v1/bans", Some(&operator), bad).status, 400, "{bad}");
    }
    let (token, listed) =
        (fixture.keys().token("ada", Role::Player), || fixture.http("GET /v1/bans", Some(&operator), ""));
    let ban = post(&fixture, "/v1/bans", json!({"subject": "ada", "seconds": 3600}));
    assert!(fixture.http("GET /v1/schema", Some(&token), "").body.contains("banned until"));
    assert_eq!(listed().json(), json!({"bans": [ban]}));
    post(&fixture, "/v1/bans", json!({"subject": "ada", "seconds": 1, "version": version(&fixture, "ada")}));
    eventually("the end of the ban", || fixture.try_socket(0, Some(&token)).is_ok());
    eventually("an empty list", || listed().json() == json!({"bans": []}));
}
