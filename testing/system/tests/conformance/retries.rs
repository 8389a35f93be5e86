//! "Retry": an event takes effect once, and every duplicate of its call gets the same outcome.

use loom_local::{LocalCluster, Options};
use serde_json::{Value, json};

use crate::wire::{Socket, eventually, is_retryable, outcome, with};
use crate::world::{Caller, Region, move_to, options, shared};

/// Calls of every kind with their outcomes, each of which would differ if the event ran again.
fn history(region: &mut Region) -> Vec<(Value, Value)> {
    let Region { path, rooms, player, socket, caller } = region;
    let calls = [
        caller.call(player, "inspect", json!({})),
        caller.walk(player),
        caller.call(path, "audit", json!({})),
        caller.call(path, "grant", json!({"room": "0", "player": "p", "gold": 5})),
        caller.call(&rooms[1], "despawn", json!({"player": "q"})),
        caller.call(&format!("{path}/room:late"), "look", json!({})),
        caller.call(&rooms[1], "spawn", json!({"player": "q", "gold": 7, "items": {}})),
        caller.call(path, "open_room", json!({"room": "late"})),
        caller.call(path, "travel", json!({"player": "p", "from": rooms[0], "to": rooms[1]})),
    ];
    calls.map(|call| (call.clone(), outcome(&socket.settle(&call)))).into()
}

fn assert_repeats(cluster: &LocalCluster, history: &[(Value, Value)]) {
    for node in cluster.running() {
        let mut socket = Socket::open(&cluster.address(node));
        // An answered call may be sent again anywhere, at any time: so in any order.
        for (call, original) in history.iter().rev() {
            assert_eq!(&outcome(&socket.settle(call)), original, "{call} at node {node}");
            let dated_anew = with(call, json!({"at": call["at"].as_u64().unwrap() + 1}));
            assert_eq!(&outcome(&socket.settle(&dated_anew)), original, "{dated_anew} at node {node}");
            let with_null = with(&dated_anew, json!({"args": with(&call["args"], json!({"note": null}))}));
            assert_eq!(&outcome(&socket.settle(&with_null)), original, "{with_null} at node {node}");
            if call["args"]["gold"].is_number() {
                let other = with(&dated_anew, json!({"args": with(&call["args"], json!({"gold": 55}))}));
                assert_reused(&socket.settle(&other));
            }
        }
    }
}

#[track_caller]
fn assert_reused(reply: &Value) {
    let error = &reply["error"];
    let says_why = error["message"].as_str().is_some_and(|why| why.contains("belong to another call"));
    assert!(error["code"] == "expired" && error["retry"] == false && says_why, "{reply}");
}

#[test]
fn of_different_calls_that_race_under_one_id_only_one_is_applied() {
    let mut region = Region::spread(shared());
    let mut sockets: Vec<_> = shared().addresses().iter().map(|address| Socket::open(address)).collect();
    let mut gold = 0;
    for _ in 0..20 {
        let first = region.caller.call(&region.path, "grant", json!({}));
        let call = |node: usize| with(&first, json!({"args": {"room": "0", "player": "p", "gold": 1 + node}}));
        sockets.iter_mut().enumerate().for_each(|(node, socket)| socket.send(&call(node)));
        let mut applied = 0;
        for (node, socket) in sockets.iter_mut().enumerate() {
            let reply = Some(socket.receive()).filter(|reply| !is_retryable(reply));
            let reply = reply.unwrap_or_else(|| socket.settle(&call(node)));
            if reply["error"].is_object() {
                assert_reused(&reply);
            } else {
                (applied, gold) = (applied + 1, gold + 1 + node);
                assert_eq!(reply["ok"]["gold"], gold);
            }
        }
        assert_eq!(applied, 1);
    }
}

#[test]
fn a_retry_may_send_null_for_a_member_that_was_left_out() {
    let mut region = Region::open(shared());
    let first = region.caller.walk(&region.player);
    let retry = with(&first, json!({"args": with(&first["args"], json!({"note": null}))}));
    region.socket.send(&json!([first, retry]));
    let reply = region.socket.receive();
    assert!(reply["ok"]["steps"] == 1 || is_retryable(&reply), "{reply}");
    for address in shared().addresses() {
        assert_eq!(Socket::open(&address).settle(&retry)["ok"]["steps"], 1);
    }
}

#[test]
fn two_calls_with_one_id_in_one_frame_do_not_share_a_result() {
    let mut region = Region::open(shared());
    let first = region.caller.walk(&region.player);
    region.socket.send(&json!([first, with(&first, json!({"event": "inspect", "args": {}}))]));
    let replies = [region.socket.receive(), region.socket.receive()];
    assert_reused(replies.iter().find(|reply| reply["error"].is_object()).unwrap_or(&replies[1]));
    assert_eq!(region.socket.settle(&first)["ok"]["steps"], 1);
}

#[test]
fn a_retry_gets_the_original_outcome_whatever_moved() {
    let mut region = Region::open(shared());
    let history = history(&mut region);
    assert_repeats(shared(), &history);
    let late = format!("{}/room:late", region.path);
    for (context, node) in [(&region.path, 4), (&region.rooms[0], 1), (&region.rooms[1], 2), (&late, 3)] {
        move_to(shared(), context, node);
        assert_repeats(shared(), &history);
    }
}

#[test]
fn a_retry_gets_the_original_outcome_whatever_crashed() {
    let mut cluster = LocalCluster::start(options()).unwrap();
    let history = history(&mut Region::spread(&cluster));
    cluster.kill_all(&[1, 2]);
    assert_repeats(&cluster, &history);
    cluster.kill_all(&[0, 3, 4]);
    cluster.restart_all(&[0, 1, 2, 3, 4]).unwrap();
    assert_repeats(&cluster, &history);
}

#[test]
fn duplicates_that_race_at_every_node_take_effect_once() {
    let mut region = Region::spread(shared());
    let mut sockets: Vec<_> = shared().addresses().iter().map(|address| Socket::open(address)).collect();
    for round in 1..=20 {
        let call = region.caller.call(&region.path, "grant", json!({"room": "0", "player": "p", "gold": 1}));
        sockets.iter_mut().for_each(|socket| socket.send(&call));
        let mut outcomes = Vec::new();
        for socket in &mut sockets {
            let first = socket.receive();
            outcomes.push(outcome(&if is_retryable(&first) { socket.settle(&call) } else { first }));
        }
        outcomes.dedup();
        assert!(outcomes.len() == 1 && outcomes[0][1]["gold"] == round, "{outcomes:?}");
    }
}

#[test]
fn an_ack_gives_up_only_its_own_results_and_never_the_ids() {
    let mut region = Region::open(shared());
    let (player, mut other) = (region.player.clone(), Caller::new(&region.socket));
    let calls = [region.caller.walk(&player), region.caller.walk(&player), other.walk(&player)];
    let replies = calls.each_ref().map(|call| region.socket.settle(call));
    region.socket.settle(&with(&region.caller.walk(&player), json!({"ack": 1})));

    let mut elsewhere = Socket::open(&shared().address(4));
    let given_up = elsewhere.settle(&calls[0]);
    assert!(given_up["error"]["code"] == "expired" || outcome(&given_up) == outcome(&replies[0]), "{given_up}");
    assert_eq!(outcome(&elsewhere.settle(&with(&calls[1], json!({"ack": 1})))), outcome(&replies[1]));
    assert_eq!(outcome(&elsewhere.settle(&calls[2])), outcome(&replies[2]));
    assert_eq!(region.steps(), 4);
}

#[test]
fn a_wrong_clock_gets_only_its_own_calls_refused() {
    let mut region = Region::open(shared());
    for error_ms in [-31_000_000_000, 31_000_000_000, i64::MAX] {
        let mut caller = Caller::new(&region.socket);
        caller.at = caller.at.saturating_add_signed(error_ms);
        let reply = region.socket.ask(&caller.walk(&region.player));
        assert!(reply["error"].is_object(), "{reply}");
    }
    assert_eq!(region.socket.settle(&region.caller.walk(&region.player))["ok"]["steps"], 1);
}

#[test]
fn an_id_older_than_the_window_expires_and_is_never_applied_again() {
    let flags = vec!["--retry-window=5".into()];
    let cluster = LocalCluster::start(Options { nodes: 1, flags, ..options() }).unwrap();
    let mut socket = Socket::open(&cluster.address(0));
    let call = Caller::new(&socket).call("/", "open_region", json!({"region": "r", "treasury": 0}));
    let original = outcome(&socket.settle(&call));
    eventually("the id to expire", || match socket.settle(&call) {
        reply if reply["error"]["code"] == "expired" => Ok(()),
        reply => {
            assert_eq!(outcome(&reply), original);
            Err(reply)
        }
    });
}
