//! "Running nodes": the operator's calls.

use loom_local::{LocalCluster, Options};
use serde_json::{Value, json};

use crate::wire::{Socket, eventually, request, settle_request};
use crate::world::{Region, move_to, options, shared};

fn await_status(address: &str, what: &str, holds: impl Fn(&Value) -> bool) -> Value {
    eventually(what, || match request(address, "/v1/status", None).body {
        status if holds(&status) => Ok(status),
        status => Err(status),
    })
}

fn state_of<'a>(status: &'a Value, name: &str) -> &'a Value {
    let node = status["nodes"].as_array().unwrap().iter().find(|node| node["name"] == name);
    node.map_or(&Value::Null, |node| &node["state"])
}

#[test]
fn init_needs_enough_machines_and_happens_once() {
    let mut cluster = LocalCluster::start_unfounded(Options { nodes: 3, ..options() }).unwrap();
    let [first, last] = [0, 2].map(|node| cluster.address(node));
    let init = |address: &str, body: &str| request(address, "/v1/init", Some(body)).status;
    let status = await_status(&first, "the nodes to meet", |status| status["nodes"].as_array().unwrap().len() == 3);
    assert_eq!(status["ready"], false);
    assert_ne!(request(&first, "/healthz", None).status, 200);
    assert_eq!([init(&first, ""), init(&first, "{}"), init(&first, r#"{"tolerate":2}"#)], [412; 3]);
    assert_eq!(init(&first, r#"{"tolerate":1}"#), 200);
    assert_eq!([init(&first, r#"{"tolerate":1}"#), init(&last, r#"{"tolerate":0}"#)], [409; 2]);
    await_status(&last, "readiness", |status| status["ready"] == true && status["tolerates"] == 1);

    cluster.kill(2);
    cluster.wipe(2).unwrap();
    cluster.restart(2).unwrap();
    assert_eq!(init(&last, r#"{"tolerate":0}"#), 409);
    let newcomer = cluster.join().unwrap();
    await_status(&first, "a node to join", |status| state_of(status, &cluster.name(newcomer)) == "up");
}

#[test]
fn every_node_tells_its_status_and_health() {
    for address in shared().addresses() {
        let status = await_status(&address, "readiness", |status| status["ready"] == true && status["tolerates"] == 2);
        let nodes = status["nodes"].as_array().unwrap();
        let mut addresses: Vec<_> = nodes.iter().map(|node| node["address"].as_str().unwrap()).collect();
        addresses.retain(|listed| shared().addresses().iter().any(|address| address == listed));
        assert_eq!((nodes.len(), addresses.len()), (5, 5), "{status}");
        assert!(nodes.iter().all(|node| node["contexts"].is_u64() && node["events_per_s"].is_number()), "{status}");
        assert_eq!(request(&address, "/healthz", None).status, 200);
        assert!(request(&address, "/metrics", None).body.as_str().unwrap().contains("# TYPE "));
    }
}

#[test]
fn a_move_takes_what_is_placed_with_the_context_and_is_listed() {
    let region = Region::open(shared());
    let room = &region.rooms[0];
    move_to(shared(), room, 1);
    move_to(shared(), room, 3);
    for (address, context) in
        shared().addresses().iter().flat_map(|address| [(address, room), (address, &region.player)])
    {
        let place = settle_request(address, &format!("/v1/where?context={context}"), None).body;
        assert_eq!((&place["node"], &place["address"]), (&json!("n3"), &json!(shared().address(3))), "{place}");
        let copies = place["copies"].as_array().unwrap();
        assert!(copies.len() == 5 && copies.contains(&place["node"]), "{place}");
    }
    let moves = request(&shared().address(1), "/v1/moves", None).body;
    let is_it = |entry: &&Value| entry["context"] == *room && entry["from"] == "n1" && entry["to"] == "n3";
    let entry = moves["moves"].as_array().unwrap().iter().find(is_it).unwrap_or_else(|| panic!("{moves}"));
    assert!(entry["at"].is_u64() && entry["pause_ms"].is_number() && entry["why"].is_string(), "{entry}");
}

#[test]
fn wrong_requests_are_refused_with_a_reason() {
    let region = Region::open(shared());
    let cases = [
        ("/v1/where", None, 400),
        ("/v1/where?context=nonsense", None, 400),
        ("/v1/move", Some(json!({"context": region.path})), 400),
        ("/v1/move", Some(json!({"context": region.path, "node": "nobody"})), 404),
        ("/v1/move", Some(json!({"context": "/region:nowhere", "node": "n1"})), 404),
        ("/v1/drain", Some(json!({"node": "nobody"})), 404),
        ("/v1/nonsense", None, 404),
    ];
    for (target, body, status) in cases {
        let response = settle_request(&shared().address(0), target, body.as_ref());
        assert!(
            response.status == status && response.body["error"]["message"].is_string(),
            "{target}: {}",
            response.body
        );
    }
}

#[test]
fn a_drained_node_holds_nothing_and_is_up_again_after_a_restart() {
    let mut cluster = LocalCluster::start(Options { nodes: 6, ..options() }).unwrap();
    let Region { player, mut caller, .. } = Region::spread(&cluster);
    let address = cluster.address(0);
    assert_eq!(settle_request(&address, "/v1/drain", Some(&json!({"node": "n2"}))).status, 200);
    await_status(&address, "the drain to show", |status| state_of(status, "n2") == "draining");
    let place = settle_request(&address, &format!("/v1/where?context={player}"), None).body;
    assert!(place["node"] != "n2" && !place["copies"].as_array().unwrap().contains(&json!("n2")), "{place}");

    cluster.kill(2);
    assert_eq!(Socket::open(&address).settle(&caller.walk(&player))["ok"]["steps"], 1);
    await_status(&address, "full tolerance", |status| state_of(status, "n2") != "up" && status["tolerates"] == 2);
    cluster.restart(2).unwrap();
    await_status(&address, "the node to be up", |status| state_of(status, "n2") == "up");
}

#[test]
fn tolerates_falls_with_each_machine_lost() {
    let mut cluster = LocalCluster::start(options()).unwrap();
    for (node, left) in [(4, 1), (3, 0)] {
        cluster.kill(node);
        await_status(&cluster.address(0), "the loss to show", |status| {
            state_of(status, &cluster.name(node)) == "down" && status["tolerates"] == left && status["ready"] == true
        });
    }
}
