//! `POST /v1/call`.

use serde_json::json;

use crate::wire::{outcome, request, settle_request, with};
use crate::world::{Region, shared};

#[test]
fn the_status_tells_the_outcome() {
    let Region { player, mut caller, .. } = Region::spread(shared());
    let (address, at) = (shared().address(0), caller.at);
    let cases = [
        (json!({}), 200, "/ok/steps", json!(1)),
        (json!({"to": format!("{player}2")}), 422, "/rejected/code", json!("no_such_context")),
        (json!({"event": "fly"}), 404, "/error/code", json!("unknown_event")),
        (json!({"args": {}}), 400, "/error/code", json!("bad_request")),
        (json!({"at": null}), 400, "/error/code", json!("bad_request")),
        (json!({"at": at - 3_600_000}), 410, "/error/code", json!("expired")),
        (json!({"args": "x".repeat(1 << 20)}), 413, "/error/code", json!("too_large")),
    ];
    for (changes, status, field, value) in cases {
        let response = settle_request(&address, "/v1/call", Some(&with(&caller.walk(&player), changes)));
        assert_eq!((response.status, response.body.pointer(field)), (status, Some(&value)), "{}", response.body);
        assert!(response.headers.contains_key("date"));
    }
    let early = with(&caller.walk(&player), json!({"at": at + 86_400_000}));
    let response = request(&address, "/v1/call", Some(&early.to_string()));
    assert!(matches!(response.status, 429 | 503) && response.body["error"]["retry"] == true, "{}", response.body);
    let response = request(&address, "/v1/call", Some("{"));
    assert_eq!((response.status, &response.body["error"]["code"]), (400, &json!("bad_request")));
}

#[test]
fn an_id_is_the_same_over_http_and_websockets() {
    let Region { player, mut caller, mut socket, .. } = Region::spread(shared());
    let call = caller.walk(&player);
    let reply = settle_request(&shared().address(1), "/v1/call", Some(&call)).body;
    assert_eq!((&reply["op"], &reply["client"], &reply["seq"]), (&json!("reply"), &call["client"], &call["seq"]));
    assert_eq!(outcome(&socket.settle(&call)), outcome(&reply));
}

#[test]
fn each_call_without_an_id_is_a_new_event() {
    let Region { player, .. } = Region::spread(shared());
    let walk = json!({"to": player, "event": "walk", "args": {"x": 1, "y": 1}});
    let steps = |node| settle_request(&shared().address(node), "/v1/call", Some(&walk)).body["ok"]["steps"].as_u64();
    assert!([0, 0, 2, 2, 4].map(|node| steps(node).unwrap()).is_sorted_by(|a, b| a < b));
}
