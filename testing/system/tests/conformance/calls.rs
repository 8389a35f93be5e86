//! "Calls": the forms of messages, and the answers to bad ones.

use loom_local::LocalCluster;
use serde_json::{Value, json};
use tungstenite::Message;

use crate::wire::{Socket, eventually, is_retryable, with};
use crate::world::{Caller, Region, options, shared};

#[test]
fn the_node_speaks_first_and_answers_pings() {
    let mut socket = Socket::open(&shared().address(3));
    assert_eq!((&socket.hello["op"], &socket.hello["node"]), (&json!("hello"), &json!("n3")));
    let local_ms = std::time::UNIX_EPOCH.elapsed().unwrap().as_millis() as u64;
    assert!(socket.hello["time"].as_u64().unwrap().abs_diff(local_ms) < 60_000);
    socket.raw.send(Message::Ping("p".into())).unwrap();
    assert_eq!(socket.raw.read().unwrap(), Message::Pong("p".into()));
    assert_eq!(socket.ask(&json!({"op": "ping"}))["op"], "hello");
}

#[test]
fn every_node_takes_calls_and_via_names_the_host() {
    let Region { player, mut caller, .. } = Region::spread(shared());
    for node in shared().all() {
        let call = with(&caller.walk(&player), json!({"from_a_later_version": [1]}));
        let reply = Socket::open(&shared().address(node)).settle(&call);
        assert_eq!((&reply["client"], &reply["seq"]), (&call["client"], &call["seq"]));
        assert_eq!(reply["ok"], json!({"steps": node + 1}));
        assert!(reply["via"].is_null() || reply["via"] == shared().address(2), "{reply}");
    }
}

#[test]
fn a_rejection_has_a_stamp_and_changes_nothing() {
    let Region { path, rooms, mut socket, mut caller, .. } = Region::open(shared());
    let cases = [
        (caller.call(&path, "grant", json!({"room": "0", "player": "p", "gold": 1001})), "not_enough_gold"),
        (caller.walk(&format!("{}/player:nobody", rooms[0])), "no_such_context"),
        (caller.walk("/region:nowhere/room:0/player:p"), "no_such_context"),
    ];
    for (call, code) in cases {
        let reply = socket.settle(&call);
        assert_eq!(reply["rejected"]["code"], code, "{reply}");
        assert!(reply["stamp"].is_string() && reply["rejected"]["message"].is_string() && reply.get("ok").is_none());
    }
    assert_eq!(socket.settle(&caller.call(&path, "audit", json!({})))["ok"], json!({"players": 1, "gold": 1000}));
}

#[test]
fn a_call_to_an_old_path_says_where_the_context_went() {
    let Region { path, rooms, player, mut socket, mut caller } = Region::spread(shared());
    socket.settle(&caller.call(&path, "travel", json!({"player": "p", "from": rooms[0], "to": rooms[1]})));
    let rejected = &socket.settle(&caller.walk(&player))["rejected"];
    assert_eq!(rejected["code"], "no_such_context");
    assert_eq!(rejected["moved_to"], format!("{}/player:p", rooms[1]));
}

#[test]
fn a_final_error_is_not_applied_and_holds_nothing_up() {
    let mut region = Region::open(shared());
    let cases = [
        (json!({"event": "fly"}), "unknown_event"),
        (json!({"args": {"x": "far", "y": 1}}), "bad_request"),
        (json!({"args": {}}), "bad_request"),
        (json!({"args": 7}), "bad_request"),
        (json!({"to": "/region:a/"}), "bad_request"),
        (json!({"to": format!("/region:{}", "a".repeat(65))}), "bad_request"),
        (json!({"at": null}), "bad_request"),
        (json!({"seq": 0}), "bad_request"),
        (json!({"client": "c".repeat(65)}), "bad_request"),
        (json!({"args": {"x": 1, "y": 1, "padding": "x".repeat(1 << 20)}}), "too_large"),
        (json!({"at": region.caller.at - 3_600_000}), "expired"),
    ];
    for (walks, (changes, code)) in (1..).zip(cases) {
        let calls = [with(&region.caller.walk(&region.player), changes), region.caller.walk(&region.player)];
        let replies = region.socket.settle_all(&calls);
        assert_eq!((&replies[0]["error"]["code"], &replies[0]["error"]["retry"]), (&json!(code), &json!(false)));
        assert!(replies[0]["error"]["message"].is_string());
        assert_eq!(replies[1]["ok"]["steps"], walks, "after {code}: {}", replies[1]);
    }
}

#[test]
fn a_call_of_nearly_a_mebibyte_is_served() {
    let Region { player, mut socket, mut caller, .. } = Region::spread(shared());
    let call = caller.call(&player, "walk", json!({"x": 1, "y": 1, "padding": "x".repeat((1 << 20) - 1000)}));
    assert_eq!(socket.settle(&call)["ok"]["steps"], 1);
}

#[test]
fn a_bad_frame_harms_no_other_connection() {
    let mut region = Region::open(shared());
    let texts = ["", "{", "7", "{}", "[[]]", r#"{"op":"dance"}"#, r#"{"op":"call"}"#, r#"{"op":"subscribe"}"#];
    for frame in texts.map(Message::text).into_iter().chain([Message::binary(vec![0xff; 9])]) {
        let mut socket = Socket::open(&shared().address(0));
        socket.raw.send(frame.clone()).unwrap();
        let answer = socket.receive();
        assert_eq!((&answer["op"], &answer["error"]["code"]), (&json!("error"), &json!("bad_request")), "{frame}");
    }
    assert_eq!(region.steps(), 0);
}

/// Otherwise the calls of the next frame would overtake those that were dropped with the rest of this one.
#[test]
fn no_call_is_served_after_a_frame_that_could_not_be_read_to_its_end() {
    let mut region = Region::open(shared());
    let [dropped, later] = [(); 2].map(|()| region.caller.walk(&region.player));
    let mut socket = Socket::open(&shared().address(0));
    socket.raw.write(Message::text(format!("[{{,{dropped}]"))).unwrap();
    socket.send(&later);
    assert_eq!(socket.receive()["error"]["code"], "bad_request");
    let next = socket.raw.read();
    assert!(matches!(next, Ok(Message::Close(_))), "{next:?}");
    assert_eq!(region.steps(), 0);
}

#[test]
fn stamps_are_unique_and_replay_the_replies_of_many_clients() {
    let region = Region::spread(shared());
    let play = |node| {
        let mut socket = Socket::open(&shared().address(node));
        let calls =
            (0..20).map(|_| Caller::new(&socket)).flat_map(|mut caller| [(); 5].map(|()| caller.walk(&region.player)));
        let calls: Vec<_> = calls.collect();
        socket.settle_all(&calls)
    };
    let mut replies: Vec<Value> = std::thread::scope(|scope| {
        let players: Vec<_> = shared().all().map(|node| scope.spawn(move || play(node))).collect();
        players.into_iter().flat_map(|player| player.join().unwrap()).collect()
    });
    replies.sort_by_key(|reply| reply["stamp"].as_str().unwrap().to_owned());
    replies.dedup_by_key(|reply| reply["stamp"].clone());
    let steps: Vec<_> = replies.iter().map(|reply| reply["ok"]["steps"].as_u64().unwrap()).collect();
    assert_eq!(steps, Vec::from_iter(1..=500));
}

#[test]
fn a_node_that_is_cut_off_still_answers_and_commits_nothing() {
    let mut cluster = LocalCluster::start(options()).unwrap();
    let Region { player, mut caller, .. } = Region::open(&cluster);
    let host = cluster.host_of(&player).unwrap();
    let mut socket = Socket::open(&cluster.address(host));
    cluster.cut(&[host]).unwrap();
    let call = caller.walk(&player);
    let reply = socket.ask(&call);
    assert!(is_retryable(&reply) && reply["error"]["code"] == "unavailable", "{reply}");

    let elsewhere = Socket::open(&cluster.address((host + 1) % 5)).settle(&call);
    assert_eq!(elsewhere["ok"]["steps"], 1);
    cluster.reconnect(&[host]).unwrap();
    let again =
        eventually("the old host", || Some(socket.ask(&call)).filter(|reply| !is_retryable(reply)).ok_or(json!(0)));
    assert_eq!(again["stamp"], elsewhere["stamp"]);
}

#[test]
fn a_call_that_follows_a_context_reaches_no_namesake() {
    let Region { path, rooms, player, mut socket, mut caller } = Region::open(shared());
    let third = format!("{path}/room:2");
    for call in [
        caller.call(&path, "open_room", json!({"room": "2"})),
        caller.call(&path, "travel", json!({"player": "p", "from": rooms[0], "to": rooms[1]})),
        caller.call(&path, "travel", json!({"player": "p", "from": rooms[1], "to": third})),
        caller.call(&rooms[1], "spawn", json!({"player": "p", "gold": 7, "items": {}})),
    ] {
        assert!(socket.settle(&call).get("ok").is_some(), "{call}");
    }
    let mut target = player;
    for room in [&rooms[1], &third] {
        let reply = socket.settle(&caller.walk(&target));
        assert_eq!(reply["rejected"]["moved_to"], format!("{room}/player:p"), "{reply}");
        target = reply["rejected"]["fields"]["follow"].as_str().unwrap().into();
    }
    assert!(socket.settle(&caller.walk(&target)).get("ok").is_some());
}
