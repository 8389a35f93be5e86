//! Calls reach the lane that leads their context, through the one client port.

use std::time::Instant;

use loom_client::{Client, Path, Settings};
use loom_local::{LocalCluster, Options};
use loom_protocol::Role;
use serde_json::{Value, json};

use crate::support::{Fixture, PATIENCE, PROGRAM, Socket, eventually};

/// Returns the lane that leads the root, and a socket on the other one, to which that was said.
fn roots_lane(fixture: &Fixture, sockets: [Socket; 2]) -> (u64, Socket) {
    let mut told: Vec<_> = sockets
        .into_iter()
        .filter_map(|mut socket| Some((socket.call("whoami", json!({}))["lane"].as_u64()?, socket)))
        .collect();
    assert_eq!(told.len(), 1, "one of two lanes leads the root: {}", fixture.log(0));
    told.remove(0)
}

#[test]
fn a_client_that_always_has_calls_open_is_handed_over_and_misses_nothing() {
    let fixture = Fixture::secure_with_cores(1, 2, &[]);
    let (_, mut socket) = roots_lane(&fixture, [fixture.socket(0, "a"), fixture.socket(0, "b")]);
    assert_eq!(socket.subscribe("/")["op"], "subscribed");

    let (began, mut sent, mut counted, mut outputs, mut direct) = (Instant::now(), 0, 0, 0, 0);
    while direct < 200 || counted < sent || outputs < sent {
        assert!(began.elapsed() < PATIENCE, "the connection was never handed over");
        while direct < 200 && sent < counted + 8 {
            let calls = [socket.prepare("/", "shout", json!({"bytes": 10})), socket.prepare("/", "count", json!({}))];
            socket.send(&json!(calls));
            sent += 1;
        }
        let message = socket.next().expect("the connection stays open");
        if message["op"] == "output" {
            outputs += 1;
            assert_eq!(message["n"], outputs, "{message}");
            continue;
        }
        assert!(message["error"].is_null() && (direct == 0 || message["lane"].is_null()), "{message}");
        direct += u64::from(message["lane"].is_null());
        if message["ok"].is_number() {
            counted += 1;
            assert_eq!(message["ok"], counted, "{message}");
        }
    }
    eventually("the handover to be counted", || fixture.metric("loom_clients_handed_over_total") == 1.0);
}

#[test]
fn a_client_gets_the_lane_that_it_asks_for_and_stays_there() {
    let fixture = Fixture::secure_with_cores(1, 2, &[]);
    let token = fixture.keys().token("server", Role::Server);
    let dial = |lane: u64, client| fixture.try_socket_at(0, &format!("?lane={lane}"), Some(&token)).unwrap().of(client);
    let (lane, mut elsewhere) = roots_lane(&fixture, [dial(0, "a"), dial(1, "b")]);
    for client in ["c", "d"] {
        assert!(dial(lane, client).call("whoami", json!({}))["lane"].is_null());
    }
    let began = Instant::now();
    while began.elapsed().as_secs() < 1 {
        assert_eq!(elsewhere.call("whoami", json!({}))["lane"], lane);
    }
    assert!(dial(200, "e").count() > 0, "a lane that does not exist is no error");
}

#[tokio::test(flavor = "multi_thread")]
async fn the_rust_client_dials_a_lane_only_for_much_traffic() {
    let cluster = LocalCluster::start(Options { nodes: 1, cores: 2, ..Options::new(PROGRAM) }).unwrap();
    let fixture = Fixture { cluster, keys: None };
    // Connections are dealt out in turn, so one of these is on the wrong lane.
    let connect = || Client::connect(Settings::new(fixture.cluster.addresses()));
    let clients = [connect().await.unwrap(), connect().await.unwrap()];
    let call_at_once = async |calls| {
        let sessions: Vec<_> = clients.iter().flat_map(|client| (0..calls).map(|_| client.session())).collect();
        let answers = sessions.iter().map(|session| session.call::<Value>(&Path::root(), "whoami", &json!({})));
        for answer in answers.collect::<Vec<_>>() {
            answer.await.unwrap();
        }
    };
    call_at_once(10).await;
    call_at_once(10).await;
    eventually("two connections", || fixture.metric("loom_websockets") == 2.0);
    call_at_once(2500).await;
    eventually("a third connection", || fixture.metric("loom_websockets") == 3.0);
}
