//! Retry records: whose they are, and how many one subject may have.

use loom_protocol::Role;
use serde_json::json;

use crate::support::{Fixture, code};

#[test]
fn a_player_without_ack_meets_its_bound_even_after_a_restart_and_one_ack_frees_it() {
    let mut fixture = Fixture::secure(1, &["--player-records-mib=1"]);
    let large = || json!({"bytes": 100_000});
    let mut hoarder = fixture.player("hoarder");
    let first = hoarder.prepare("/", "answer", large());
    let original = hoarder.settle(&first).unwrap();
    for _ in 0..10 {
        assert_eq!(code(&hoarder.call("answer", large())), "no error");
    }
    let mut refused = hoarder.prepare("/", "count", json!({}));

    fixture.cluster.kill(0);
    fixture.cluster.restart(0).unwrap();
    fixture.cluster.await_health().unwrap();
    let mut hoarder = fixture.player("hoarder");
    let again = hoarder.settle(&first).unwrap();
    assert_eq!((&again["stamp"], &again["ok"]), (&original["stamp"], &original["ok"]));
    hoarder.send(&refused);
    let error = &hoarder.next().unwrap()["error"];
    assert_eq!((&error["code"], &error["retry"]), (&json!("overloaded"), &json!(true)));
    assert!(error["message"].as_str().unwrap().contains("`ack`"));

    assert_eq!(fixture.player("modest").count(), 1);
    let mut server = fixture.socket(0, "shop");
    for _ in 0..30 {
        assert_eq!(code(&server.call("answer", large())), "no error");
    }
    refused["ack"] = 11.into();
    hoarder.send(&refused);
    assert_eq!(hoarder.next().unwrap()["ok"], 2);
}

#[test]
fn a_player_with_a_servers_name_shares_neither_its_records_nor_its_ids() {
    let fixture = Fixture::secure(1, &[]);
    let (mut server, mut player) = (fixture.socket(0, "c"), fixture.player("server"));
    assert_eq!([server.count(), player.count(), player.count(), server.count()], [1, 2, 3, 4]);

    let client_name = |role| {
        let token = fixture.keys().token("server", role);
        fixture.http("POST /v1/call", Some(&token), r#"{"to":"/","event":"count"}"#).json()["client"].clone()
    };
    let servers = client_name(Role::Server);
    assert_ne!(client_name(Role::Player), servers);
    assert_eq!(client_name(Role::Server), servers);
}
