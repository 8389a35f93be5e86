//! Each thing that a secure cluster forbids is tried, beside a client that keeps its service.

use std::sync::Arc;
use std::time::Duration;

use loom_protocol::Role;
use rustls::pki_types::pem::PemObject;
use rustls::pki_types::{CertificateDer, PrivateKeyDer};
use serde_json::json;

use crate::support::{Fixture, Keys, code, connect, eventually, exchange, trusting};

const COUNT: &str = r#"{"to":"/","event":"count"}"#;

#[test]
fn missing_forged_and_expired_tokens_get_nothing_and_no_secret_is_logged() {
    let fixture = Fixture::secure(1, &["--log=trace"]);
    let forged = Keys::new().token("mallory", Role::Operator);
    let expired = fixture.keys().token_for("mallory", Role::Operator, Duration::ZERO);
    for token in [None, Some("nonsense"), Some(&forged), Some(&expired)] {
        for request in ["POST /v1/call", "GET /v1/status", "GET /v1/schema", "GET /metrics"] {
            assert_eq!(fixture.http(request, token, COUNT).status, 401, "{request}");
        }
        let mut socket = fixture.try_socket(0, None).unwrap();
        if let Some(token) = token {
            assert_eq!(fixture.try_socket(0, Some(token)).err(), Some(401));
            let call = socket.prepare("/", "count", json!({}));
            socket.send(&json!([{"op": "auth", "token": token}, call]));
            assert_eq!(code(&socket.next().unwrap()), "unauthorized");
            assert_eq!(socket.next(), None);
        } else {
            assert_eq!(code(&socket.call("count", json!({}))), "unauthorized");
            assert_eq!(code(&socket.subscribe("/")), "unauthorized");
        }
    }
    let plain = exchange(connect(&fixture.cluster.address(0), None), b"GET /v1/status HTTP/1.1\r\nHost: node\r\n\r\n");
    assert!(!plain.starts_with(b"HTTP"));
    assert_eq!(fixture.http("GET /healthz", None, "").status, 200);

    let (good, mut socket) = (fixture.keys().token("alice", Role::Player), fixture.try_socket(0, None).unwrap());
    socket.send(&json!({"op": "auth", "token": good}));
    assert_eq!(socket.count(), 1);
    assert_eq!(fixture.http("POST /v1/call", Some(&good), COUNT).json()["ok"], 2);

    let file = |name| std::fs::read_to_string(fixture.keys().folder.path().join(name)).unwrap();
    let (log, key) = (fixture.log(0), file("node.key"));
    for secret in [&good, &forged, &expired, &file("token.secret"), key.lines().nth(2).unwrap()] {
        assert!(!log.contains(&secret[secret.len() - 20..]));
    }
}

#[test]
fn a_player_can_do_only_what_the_author_allowed() {
    let fixture = Fixture::secure(1, &[]);
    fixture.socket(0, "server").call("build", json!({"name": "a"}));
    let mut player = fixture.player("alice");
    assert_eq!(code(&player.call("shout", json!({"bytes": 1}))), "forbidden");
    assert_eq!(code(&player.subscribe("/vault:a")), "forbidden");
    assert_eq!(code(&player.call("add_one", json!({}))), "unknown_event");
    assert_eq!(code(&fixture.socket(0, "internal").call("add_one", json!({}))), "unknown_event");

    for role in [Role::Player, Role::Server] {
        let token = fixture.keys().token("mallory", role);
        let gets = ["status", "inspect?context=/", "history", "tree", "./status"].map(|path| format!("GET /v1/{path}"));
        let posts = ["init", "move", "drain", "lost", "faults"].map(|path| format!("POST /v1/{path}"));
        for request in gets.iter().chain(&posts).map(String::as_str).chain(["GET /metrics"]) {
            assert_eq!(fixture.http(request, Some(&token), "{}").status, 403, "{request}");
        }
        for query in ["find?name=a", "limits", "top?by=event", "history?all=true", "why?context=/", "failovers"] {
            assert_eq!(fixture.http(&format!("GET /v1/{query}"), Some(&token), "").status, 403, "{query}");
        }
    }
    let operator = fixture.keys().token("admin", Role::Operator);
    assert_eq!(fixture.http("POST /v1/faults", Some(&operator), "{}").status, 404);
    assert_eq!(player.count(), 1);
}

#[test]
fn no_client_reads_or_spoils_another_subjects_results() {
    let fixture = Fixture::secure(1, &[]);
    let (mut alice, mut mallory) = (fixture.player("alice"), fixture.player("mallory"));
    let call = alice.prepare("/", "whoami", json!({}));
    let first = alice.settle(&call).unwrap();
    assert_eq!(first["ok"], "alice");
    assert_eq!(mallory.settle(&call).unwrap()["ok"], "mallory");

    let mut acknowledgement = call.clone();
    (acknowledgement["seq"], acknowledgement["ack"]) = (2.into(), 1.into());
    assert_eq!(mallory.settle(&acknowledgement).unwrap()["ok"], "mallory");
    assert_eq!(alice.settle(&call).unwrap(), first);

    alice.send(&json!({"op": "auth", "token": fixture.keys().token("mallory", Role::Player)}));
    assert_eq!(code(&alice.next().unwrap()), "unauthorized");
    assert_eq!(alice.next(), None);
}

#[test]
fn a_token_expires_on_an_open_socket_unless_it_is_renewed() {
    let fixture = Fixture::secure(1, &[]);
    let open = |name| {
        loop {
            // On a very busy machine, the token may expire before it is used.
            let token = fixture.keys().token_for(name, Role::Player, Duration::from_secs(4));
            if let Ok(mut socket) = fixture.try_socket(0, Some(&token))
                && socket.subscribe("/")["op"] == "subscribed"
            {
                return socket;
            }
        }
    };
    let mut renewed = open("renewed");
    renewed.send(&json!({"op": "auth", "token": fixture.keys().token("renewed", Role::Player)}));
    let mut lapsed = open("lapsed");

    let notice = lapsed.next().unwrap();
    assert_eq!((&notice["context"], code(&notice)), (&json!("/"), "unauthorized"));
    fixture.socket(0, "server").call("shout", json!({"bytes": 1}));
    assert_eq!(renewed.next().unwrap()["op"], "output");
    assert_eq!(code(&lapsed.call("count", json!({}))), "unauthorized");
    assert_eq!(renewed.count(), 1);
}

/// A client that renews in time is in this position if the network holds up what it has sent, and then loses the replies.
#[test]
fn a_call_that_met_an_expired_token_is_not_overtaken_if_its_refusal_is_lost() {
    let fixture = Fixture::secure(1, &[]);
    let short = || fixture.keys().token_for("ada", Role::Player, Duration::from_secs(3));
    let mut socket = std::iter::repeat_with(short).find_map(|token| fixture.try_socket(0, Some(&token)).ok()).unwrap();
    eventually("the token to expire", || code(&socket.subscribe("/")) == "unauthorized");
    let [first, second] = [(); 2].map(|()| socket.prepare("/", "count", json!({})));
    socket.send(&json!([first, {"op": "auth", "token": fixture.keys().token("ada", Role::Player)}, second]));
    while socket.next().is_some_and(|reply| reply["seq"] != 2) {}

    let mut socket = fixture.player("ada");
    let [first, second] = [first, second].map(|call| socket.settle(&call).unwrap()["ok"].as_u64());
    assert!(first < second, "the calls took the places {first:?} and {second:?}");
}

#[test]
fn a_client_that_has_had_its_refusal_goes_on_with_a_late_token() {
    let fixture = Fixture::secure(1, &[]);
    let auth = json!({"op": "auth", "token": fixture.keys().token("ada", Role::Player)});
    for (number, ack) in [(1, 1), (2, 0)] {
        let mut socket = fixture.try_socket(0, None).unwrap();
        let [mut first, mut second] = [(); 2].map(|()| socket.prepare("/", "count", json!({})));
        for call in [&mut first, &mut second] {
            call["client"] = format!("late-{number}").into();
        }
        (first["ack"], second["ack"]) = (0.into(), ack.into());
        socket.send(&json!([first, auth, second]));
        assert_eq!(code(&socket.next().unwrap()), "unauthorized");
        if ack == 0 {
            assert_eq!(code(&socket.next().unwrap()), "unavailable");
            socket.send(&second);
        }
        assert_eq!(socket.next().unwrap()["ok"], number);
    }
}

#[test]
fn a_call_does_not_overtake_a_refused_one_however_many_others_were_refused() {
    let fixture = Fixture::secure(1, &[]);
    let mut socket = fixture.try_socket(0, None).unwrap();
    let [first, second] = [(); 2].map(|()| socket.prepare("/", "count", json!({})));
    for other in 0..300 {
        let mut call = first.clone();
        call["client"] = format!("other-{other}").into();
        socket.send(&call);
    }
    socket.send(&json!([first, {"op": "auth", "token": fixture.keys().token("ada", Role::Player)}, second]));
    while socket.next().is_some_and(|reply| reply["seq"] != 2) {}
    assert_eq!(fixture.player("ada").settle(&first).unwrap()["ok"], 1);
}

#[test]
fn nothing_without_the_clusters_certificate_passes_for_a_node() {
    let mut fixture = Fixture::secure(3, &[]);
    let (own, foreign) = (fixture.keys().folder.path().to_owned(), Keys::new());
    let showing = |folder: &std::path::Path| {
        let chain = vec![CertificateDer::from_pem_file(folder.join("node.pem")).unwrap()];
        let key = PrivateKeyDer::from_pem_file(folder.join("node.key")).unwrap();
        Arc::new(trusting(&own).with_client_auth_cert(chain, key).unwrap())
    };
    // A node answers an impossible version with its own hello, so this shows who gets as far as the handshake.
    let is_answered =
        |tls| exchange(connect(&fixture.cluster.peer_address(0), tls), b"LOOM\x63\x00").starts_with(b"LOOM");
    let (as_node, as_foreigner) = (showing(&own), showing(foreign.folder.path()));
    assert!(is_answered(Some(&as_node)));
    assert!(!is_answered(Some(&as_foreigner)));
    assert!(!is_answered(Some(&fixture.keys().client)));
    assert!(!is_answered(None));

    // A whole node that shows clients the right certificate, but nodes a foreign one.
    for (from, to) in [("node.pem", "public.pem"), ("node.key", "public.key"), ("token.secret", "token.secret")] {
        std::fs::copy(own.join(from), foreign.folder.path().join(to)).unwrap();
    }
    fixture.cluster.options_mut().flags = vec!["--keys".into(), foreign.folder.path().display().to_string()];
    let impostor = fixture.cluster.join().unwrap();
    eventually("the impostor to complain", || fixture.log(impostor).contains("certificate"));
    assert_eq!(fixture.cluster.operator().status(&fixture.cluster.address(0)).unwrap().nodes.len(), 3);
    assert_eq!(fixture.socket(2, "c").count(), 1);
}

#[test]
fn a_renewed_certificate_works_beside_the_old_one() {
    let mut fixture = Fixture::secure(3, &[]);
    let keys = fixture.keys().folder.path().into();
    loom_keys::KeysArgs { keys, hosts: vec!["game.example.com".into()], renew: true }.make().unwrap();
    fixture.cluster.restart(1).unwrap();
    fixture.cluster.await_health().unwrap();
    assert_eq!(fixture.socket(1, "c").count(), 1);
}
