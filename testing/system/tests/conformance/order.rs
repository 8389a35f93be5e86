//! "Order": one client's events take effect in `seq` order.

use serde_json::{Value, json};

use crate::wire::{Socket, is_retryable, outcome, with};
use crate::world::{Caller, Region, move_to, shared};

/// Events at three nodes, each of which succeeds only after the one before it. Returns each with its right result.
fn journey(region: &mut Region, laps: usize) -> (Vec<Value>, Vec<Value>) {
    let Region { path, rooms, caller, .. } = region;
    let lap = |lap: usize| {
        let (from, to, gold) = (&rooms[lap % 2], &rooms[(lap + 1) % 2], lap + 1);
        let grant = json!({"room": (lap % 2).to_string(), "player": "p", "gold": 1});
        [
            (caller.walk(&format!("{from}/player:p")), json!({"steps": lap + 1})),
            (caller.call(path, "grant", grant), json!({"treasury": 1000 - gold, "gold": gold})),
            (caller.call("/", "travel", json!({"player": "p", "from": from, "to": to})), json!({"gold": gold})),
            (caller.say(to, "here"), json!({})),
        ]
    };
    (0..laps).flat_map(lap).unzip()
}

fn assert_results(replies: &[Value], results: &[Value]) {
    replies.iter().zip(results).for_each(|(reply, result)| assert_eq!(&reply["ok"], result, "{reply}"));
}

#[test]
fn pipelined_events_keep_their_order_across_nodes() {
    let mut region = Region::spread(shared());
    let (calls, results) = journey(&mut region, 25);
    assert_results(&region.socket.settle_all(&calls), &results);
}

#[test]
fn pipelined_events_keep_their_order_through_moves() {
    let mut region = Region::spread(shared());
    let (calls, results) = journey(&mut region, 100);
    let Region { rooms, socket, .. } = &mut region;
    std::thread::scope(|scope| {
        scope.spawn(|| (0..10).for_each(|turn| move_to(shared(), &rooms[turn % 2], turn % 5)));
        let replies: Vec<_> = calls.chunks(20).flat_map(|calls| socket.settle_all(calls)).collect();
        assert_results(&replies, &results);
    });
}

#[test]
fn calls_sent_again_on_a_new_connection_keep_their_order() {
    let mut region = Region::spread(shared());
    let (calls, results) = journey(&mut region, 10);
    // The first connection stays open, so its calls race with the second's.
    region.socket.send(&json!(calls));
    assert_results(&Socket::open(&shared().address(4)).settle_all(&calls), &results);
}

/// Gets a retryable error for the next call, by sending it from the far future. Returns the call as it should be.
fn stumble(region: &mut Region) -> Value {
    let call = region.caller.walk(&region.player);
    let reply = region.socket.ask(&with(&call, json!({"at": region.caller.at + 86_400_000})));
    assert!(is_retryable(&reply) && reply["error"]["early"] == true, "{reply}");
    call
}

#[test]
fn after_a_retryable_error_later_calls_wait_until_it_arrives_again() {
    let mut region = Region::spread(shared());
    let refused = stumble(&mut region);
    let later = [region.caller.walk(&region.player), region.caller.call(&region.rooms[1], "look", json!({}))];
    for call in &later {
        let reply = region.socket.ask(call);
        assert!(is_retryable(&reply), "{reply}");
    }
    assert_eq!(region.steps(), 0, "another client on the connection is served");
    let replies = region.socket.settle_all(&[refused, later[0].clone(), later[1].clone()]);
    assert_results(&replies, &[json!({"steps": 1}), json!({"steps": 2})]);
}

#[test]
fn after_a_retryable_error_an_ack_lets_later_calls_through() {
    let mut region = Region::spread(shared());
    let refused = stumble(&mut region);
    assert_eq!(Socket::open(&shared().address(1)).settle(&refused)["ok"]["steps"], 1);
    let next = with(&region.caller.walk(&region.player), json!({"ack": 1}));
    assert_eq!(region.socket.settle(&next)["ok"]["steps"], 2);
}

#[test]
fn an_answered_call_sent_again_does_not_end_the_wait() {
    let mut region = Region::spread(shared());
    let answered = region.caller.walk(&region.player);
    let original = region.socket.settle(&answered);
    stumble(&mut region);
    assert_eq!(outcome(&region.socket.settle(&answered)), outcome(&original));
    let reply = region.socket.ask(&region.caller.walk(&region.player));
    assert!(is_retryable(&reply), "{reply}");
}

#[test]
fn a_connection_may_see_gaps() {
    let Region { player, socket, .. } = Region::spread(shared());
    let mut caller = Caller::new(&socket);
    let mut sockets = [socket, Socket::open(&shared().address(4))];
    for (steps, which) in (1..).zip([0, 1, 1, 0, 1, 0]) {
        assert_eq!(sockets[which].settle(&caller.walk(&player))["ok"]["steps"], steps);
    }
}
