//! "Details of mirrors": which context a mirror shows.

use serde_json::json;

use crate::wire::Socket;
use crate::world::{Region, shared};

#[test]
fn a_mirror_that_names_its_context_is_led_to_it_and_never_shown_a_namesake() {
    let Region { path, rooms, mut socket, mut caller, .. } = Region::spread(shared());
    let [old, new] = rooms.each_ref().map(|room| format!("{room}/player:p"));
    let mirror = |context, identity| {
        Socket::open(&shared().address(4))
            .ask(&json!({"op": "mirror", "id": 1, "context": context, "identity": identity}))
    };
    let identity = mirror(&old, None)["identity"].as_u64();
    let travel = caller.call(&path, "travel", json!({"player": "p", "from": rooms[0], "to": rooms[1]}));
    let namesake = caller.call(&rooms[0], "spawn", json!({"player": "p", "gold": 0, "items": {}}));
    for reply in socket.settle_all(&[travel, namesake]) {
        assert!(reply.get("ok").is_some(), "{reply}");
    }

    let end = mirror(&old, identity);
    assert_eq!([&end["error"]["code"], &end["error"]["moved_to"]], ["no_such_context", &new]);
    assert_eq!(mirror(&new, identity)["identity"].as_u64(), identity);
    let other = mirror(&old, None)["identity"].as_u64();
    assert_eq!(mirror(&new, other)["error"]["code"], "no_such_context");
}

#[test]
fn a_mirror_is_led_to_its_context_though_a_namesake_has_come_and_left() {
    let Region { path, rooms, mut socket, mut caller, .. } = Region::spread(shared());
    let [old, new] = rooms.each_ref().map(|room| format!("{room}/player:p"));
    let mirror = |identity| {
        Socket::open(&shared().address(4)).ask(&json!({"op": "mirror", "id": 1, "context": old, "identity": identity}))
    };
    let identity = mirror(None)["identity"].as_u64();
    let travel = caller.call(&path, "travel", json!({"player": "p", "from": rooms[0], "to": rooms[1]}));
    let namesake = caller.call(&rooms[0], "spawn", json!({"player": "p", "gold": 0, "items": {}}));
    let leave = caller.call(&rooms[0], "despawn", json!({"player": "p"}));
    for reply in socket.settle_all(&[travel, namesake, leave]) {
        assert!(reply.get("ok").is_some(), "{reply}");
    }
    assert_eq!(mirror(identity)["error"]["moved_to"], new, "the mirror ends where it could follow");
    assert_eq!(mirror(identity.map(|it| it ^ 1))["error"].get("moved_to"), None);
}
