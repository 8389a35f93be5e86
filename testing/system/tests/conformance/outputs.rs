//! "Outputs": subscribing, numbering and resuming.

use std::ops::RangeInclusive;

use loom_local::LocalCluster;
use serde_json::{Value, json};

use crate::wire::Socket;
use crate::world::{Region, move_to, options, shared};

fn subscribe(address: &str, context: &str, from: Option<u64>, next: u64) -> Socket {
    let mut socket = Socket::open(address);
    let answer = socket.ask(&json!({"op": "subscribe", "context": context, "from": from}));
    assert_eq!(answer, json!({"op": "subscribed", "context": context, "next": next}));
    socket
}

/// Says each number in the first room, and returns the outputs that this must cause.
fn say(region: &mut Region, numbers: RangeInclusive<u64>) -> Vec<Value> {
    let room = &region.rooms[0];
    let calls: Vec<_> = numbers.clone().map(|n| region.caller.say(room, n)).collect();
    let replies = calls.chunks(500).flat_map(|calls| region.socket.settle_all(calls));
    let output = |(n, reply): (u64, Value)| {
        let data = json!({"said": {"player": "p", "text": n.to_string()}});
        json!({"op": "output", "context": room, "n": n, "stamp": reply["stamp"], "data": data})
    };
    numbers.zip(replies).map(output).collect()
}

fn assert_hears(socket: &mut Socket, outputs: &[Value]) {
    outputs.iter().for_each(|output| assert_eq!(&socket.receive(), output));
}

#[test]
fn outputs_are_numbered_from_one_and_the_same_for_every_subscriber() {
    let mut region = Region::spread(shared());
    let room = region.rooms[0].clone();
    let mut early: Vec<_> = shared().addresses().iter().map(|address| subscribe(address, &room, None, 1)).collect();
    let mut outputs = say(&mut region, 1..=10);
    let mut from_now_on = subscribe(&shared().address(0), &room, None, 11);
    let mut from_before = subscribe(&shared().address(0), &room, Some(4), 4);
    outputs.extend(say(&mut region, 11..=20));
    early.iter_mut().for_each(|socket| assert_hears(socket, &outputs));
    assert_hears(&mut from_now_on, &outputs[10..]);
    assert_hears(&mut from_before, &outputs[3..]);
}

#[test]
fn a_rejected_event_and_a_retry_emit_nothing() {
    let Region { rooms: [room, _], mut socket, mut caller, .. } = Region::spread(shared());
    let mut subscriber = subscribe(&shared().address(1), &room, None, 1);
    let once = caller.say(&room, "once");
    let rejected = caller.call(&room, "say", json!({"player": "nobody", "text": "never"}));
    [&once, &rejected, &once, &caller.say(&room, "last")].into_iter().for_each(|call| drop(socket.settle(call)));
    assert_eq!([(); 2].map(|()| subscriber.receive()["data"]["said"]["text"].take()), ["once", "last"]);
}

#[test]
fn an_event_across_nodes_emits_at_each_context_with_its_one_stamp() {
    let Region { path, rooms, mut socket, mut caller, .. } = Region::spread(shared());
    let subscribers = rooms.each_ref().map(|room| subscribe(&shared().address(4), room, None, 1));
    let reply = socket.settle(&caller.call(&path, "travel", json!({"player": "p", "from": rooms[0], "to": rooms[1]})));
    for (mut subscriber, what) in subscribers.into_iter().zip(["left", "arrived"]) {
        let output = subscriber.receive();
        assert_eq!((&output["stamp"], &output["data"]), (&reply["stamp"], &json!({what: {"player": "p"}})));
    }
}

#[test]
fn unsubscribing_ends_only_that_subscription() {
    let mut region = Region::open(shared());
    let room = region.rooms[0].clone();
    let [mut leaves, mut stays] = [(); 2].map(|()| subscribe(&shared().address(1), &room, None, 1));
    leaves.send(&json!({"op": "unsubscribe", "context": room}));
    assert_eq!(leaves.ask(&json!({"op": "ping"}))["op"], "hello");
    assert_hears(&mut stays, &say(&mut region, 1..=3));
    let again = leaves.ask(&json!({"op": "subscribe", "context": room}));
    assert_eq!(again, json!({"op": "subscribed", "context": room, "next": 4}));
}

#[test]
fn a_request_that_is_withdrawn_has_one_answer() {
    let room = Region::open(shared()).rooms[0].clone();
    let mut socket = Socket::open(&shared().address(1));
    socket.send(&json!([{"op": "subscribe", "context": room, "from": 1}, {"op": "withdraw", "context": room}]));
    let answer = socket.receive();
    assert!(
        answer["context"] == room && (answer["error"]["retry"] == true || answer["op"] == "subscribed"),
        "{answer}"
    );
    socket.send(&json!({"op": "withdraw", "context": room}));
    let missing = "/region:nowhere/room:0";
    assert_eq!(socket.ask(&json!({"op": "subscribe", "context": missing}))["context"], missing);
}

#[test]
fn a_missing_context_is_refused() {
    let context = "/region:nowhere/room:0";
    let answer = Socket::open(&shared().address(2)).ask(&json!({"op": "subscribe", "context": context}));
    assert_eq!([&answer["op"], &answer["context"], &answer["error"]["code"]], ["error", context, "no_such_context"]);
}

#[test]
fn a_subscription_ends_when_its_context_changes_owner_even_if_it_comes_back_at_once() {
    let Region { path, rooms, mut socket, mut caller, .. } = Region::spread(shared());
    let [old, new] = rooms.each_ref().map(|room| format!("{room}/player:p"));
    let mut subscriber = subscribe(&shared().address(4), &old, None, 1);
    let travels = [[0, 1], [1, 0]]
        .map(|[from, to]| caller.call(&path, "travel", json!({"player": "p", "from": rooms[from], "to": rooms[to]})));
    socket.settle_all(&travels);
    let end = subscriber.receive();
    assert_eq!([&end["op"], &end["context"]], ["error", &old]);
    assert_eq!([&end["error"]["code"], &end["error"]["moved_to"]], ["no_such_context", &new]);
    let again = subscriber.ask(&json!({"op": "subscribe", "context": old}));
    assert_eq!(again, json!({"op": "subscribed", "context": old, "next": 1, "incarnation": 1}));
}

/// A restored cluster has the same contexts as the one before, and numbers their outputs from 1 again.
#[test]
fn a_subscription_resumes_at_any_node_of_its_cluster_and_ends_at_another_cluster() {
    let other = LocalCluster::start(loom_local::Options { nodes: 1, ..options() }).unwrap();
    let first = Socket::open(&shared().address(0)).ask(&json!({"op": "subscribe", "context": "/", "cluster": 0}));
    let resume = json!({"op": "subscribe", "context": "/", "from": 21, "incarnation": 0, "cluster": first["cluster"]});

    let [mut own, mut foreign] = [shared().address(1), other.address(0)].map(|address| Socket::open(&address));
    assert_eq!(own.ask(&resume)["op"], "subscribed");
    assert_eq!(own.ask(&json!({"op": "ping"}))["op"], "hello");
    assert_eq!(foreign.ask(&resume)["op"], "subscribed");
    let end = foreign.ask(&json!({"op": "ping"}));
    assert_eq!((&end["ended"], &end["error"]["code"]), (&json!(true), &json!("no_such_context")));
}

#[test]
fn a_subscriber_misses_nothing_through_moves_and_failover() {
    let mut cluster = LocalCluster::start(options()).unwrap();
    let mut region = Region::spread(&cluster);
    let room = region.rooms[0].clone();
    let mut subscriber = subscribe(&cluster.address(1), &room, None, 1);
    let mut outputs = say(&mut region, 1..=10);
    move_to(&cluster, &room, 4);
    outputs.extend(say(&mut region, 11..=20));
    cluster.kill(4);
    outputs.extend(say(&mut region, 21..=30));
    assert_hears(&mut subscriber, &outputs);
    assert_hears(&mut subscribe(&cluster.address(3), &room, Some(25), 25), &outputs[24..]);
}

#[test]
fn what_is_no_longer_kept_is_a_gap() {
    const COUNT: u64 = 70_000;
    let cluster = LocalCluster::start(loom_local::Options { nodes: 1, ..options() }).unwrap();
    let mut region = Region::open(&cluster);
    let room = region.rooms[0].clone();
    let mut never_reads = subscribe(&cluster.address(0), &room, None, 1);
    let outputs = say(&mut region, 1..=COUNT);

    // How much is kept is the node's choice, but a gap must be told, and what follows it must be whole.
    let mut late = Socket::open(&cluster.address(0));
    let mut next = late.ask(&json!({"op": "subscribe", "context": room, "from": 1}))["next"].as_u64().unwrap();
    let mut was_told = next == 1;
    while next <= COUNT {
        let message = late.receive();
        if message["op"] == "gap" {
            (next, was_told) = (message["next"].as_u64().unwrap(), true);
        } else {
            assert!(was_told && message == outputs[next as usize - 1], "{message}");
            next += 1;
        }
    }
    assert_eq!(never_reads.receive(), outputs[0]);
}
