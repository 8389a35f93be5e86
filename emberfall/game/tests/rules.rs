//! The table of `emberfall/README.md`, as a client sees it.

use emberfall::World;
use loom::testing::{Sandbox, Value, json};

const HALL: &str = "/region:0/room:hall";
const YARD: &str = "/region:0/room:yard";
const DOCK: &str = "/region:1/room:dock";
const NOWHERE: &str = "/region:0/room:nowhere";
const ADA: &str = "/region:0/room:hall/player:ada";

/// Two regions of 1,000 gold. Ada and Bob are in the hall, and another Bob in the yard, each with 200 gold and 3 ore.
fn world() -> Sandbox<World> {
    let world = Sandbox::new();
    for region in ["0", "1"] {
        world.call("/", "open_region", json!({"region": region, "treasury": 1000})).unwrap();
    }
    for (region, room) in [("/region:0", "hall"), ("/region:0", "yard"), ("/region:1", "dock")] {
        world.call(region, "open_room", json!({ "room": room })).unwrap();
    }
    for (room, player) in [(HALL, "ada"), (HALL, "bob"), (YARD, "bob")] {
        let spawned = world.call(room, "spawn", json!({"player": player, "gold": 200, "items": {"ore": 3, "gem": 0}}));
        assert_eq!(spawned, Ok(json!({})));
    }
    world
}

fn deal(seller: &str, buyer: &str, count: i64, price: i64) -> Value {
    json!({"seller": seller, "buyer": buyer, "item": "ore", "count": count, "price": price})
}

fn journey(player: &str, from: &str, to: &str) -> Value {
    json!({"player": player, "from": from, "to": to})
}

#[track_caller]
fn check(world: &Sandbox<World>, to: &str, event: &str, args: Value, result: Value) {
    assert_eq!(world.call(to, event, args), Ok(result), "{event} at {to}");
}

#[test]
fn a_trade_moves_items_and_gold_and_is_taxed_and_recorded() {
    let world = world();
    let receipt = json!({"entry": 1, "fee": 4, "seller_gold": 295, "buyer_gold": 101});
    check(&world, HALL, "trade", deal("ada", "bob", 3, 99), receipt);
    check(&world, ADA, "walk", json!({"x": -4, "y": 7}), json!({"steps": 1}));
    check(&world, ADA, "inspect", json!({}), json!({"gold": 295, "items": {}, "x": -4, "y": 7, "steps": 1}));
    check(&world, HALL, "look", json!({}), json!({"players": 2, "gold": 396, "till": 4, "tax": 5, "trades": 1}));
    let entry = json!({"entry": 1, "seller": "ada", "buyer": "bob", "item": "ore", "count": 3, "price": 99});
    check(&world, HALL, "ledger", json!({}), json!({ "entries": [entry] }));
    assert_eq!(world.outputs(HALL), [json!({ "traded": entry })]);
}

#[test]
fn the_ledger_keeps_the_last_64_trades() {
    let world = world();
    for _ in 0..70 {
        world.call(HALL, "trade", deal("ada", "bob", 0, 0)).unwrap();
    }
    let ledger = world.at::<emberfall::Room>(HALL).ledger();
    assert!(ledger.entries.iter().map(|trade| trade.entry).eq(7..=70));
}

#[test]
fn owners_move_gold_and_none_is_lost() {
    let world = world();
    check(&world, "/region:0", "set_tax", json!({"percent": 50}), json!({"rooms": 2}));
    world.call(HALL, "trade", deal("ada", "bob", 1, 100)).unwrap();
    check(&world, "/region:0", "collect", json!({}), json!({"collected": 50, "treasury": 1050}));
    let grant = json!({"room": "hall", "player": "bob", "gold": 1050});
    check(&world, "/region:0", "grant", grant, json!({"treasury": 0, "gold": 1150}));
    check(&world, "/", "fund", json!({"region": "1", "gold": 7}), json!({"minted": 7, "treasury": 1007}));
    check(&world, YARD, "despawn", json!({"player": "bob"}), json!({"gold": 200}));
    check(&world, "/region:0", "audit", json!({}), json!({"players": 2, "gold": 1400}));
    check(&world, "/", "audit", json!({}), json!({"players": 2, "gold": 2407}));
    assert_eq!(world.outputs(YARD), [json!({"tax": {"percent": 50}})]);

    world.call("/region:0", "open_room", json!({"room": "nowhere"})).unwrap();
    check(&world, NOWHERE, "look", json!({}), json!({"players": 0, "gold": 0, "till": 0, "tax": 50, "trades": 0}));
    assert!(world.outputs(NOWHERE).is_empty());
}

#[test]
fn a_traveller_keeps_all_its_state_and_its_old_path_says_where_it_went() {
    let world = world();
    world.call(ADA, "walk", json!({"x": 1, "y": 2})).unwrap();
    check(&world, "/region:0", "travel", journey("ada", HALL, YARD), json!({"gold": 200}));
    check(&world, "/", "travel", journey("ada", YARD, DOCK), json!({"gold": 200}));
    let sheet = json!({"gold": 200, "items": {"ore": 3}, "x": 1, "y": 2, "steps": 1});
    check(&world, "/region:1/room:dock/player:ada", "inspect", json!({}), sheet);
    check(&world, "/region:1", "audit", json!({}), json!({"players": 1, "gold": 1200}));
    assert_eq!(world.outputs(YARD), [json!({"arrived": {"player": "ada"}}), json!({"left": {"player": "ada"}})]);
    let gone = world.call(ADA, "inspect", json!({})).unwrap_err();
    assert_eq!(gone.moved_to.unwrap().as_str(), "/region:0/room:yard/player:ada");
}

#[test]
fn refusals_come_in_the_order_of_the_rules_and_change_nothing() {
    let world = world();
    let grant = |room, player| json!({"room": room, "player": player, "gold": 1001});
    let cases = [
        (HALL, "spawn", json!({"player": "ada", "gold": 1, "items": {}}), "exists"),
        (HALL, "despawn", json!({"player": "cy"}), "no_such_player"),
        (NOWHERE, "trade", deal("cy", "cy", 9, 999), "no_such_context"),
        (HALL, "trade", deal("cy", "cy", 9, 999), "same_player"),
        (HALL, "trade", deal("ada", "cy", 9, 999), "no_such_player"),
        (HALL, "trade", deal("ada", "bob", 9, 999), "not_enough_items"),
        (HALL, "trade", deal("ada", "bob", 3, 201), "not_enough_gold"),
        (HALL, "say", json!({"player": "cy", "text": ""}), "no_such_player"),
        ("/region:0", "open_room", json!({"room": "hall"}), "exists"),
        ("/region:0", "grant", grant("nowhere", "cy"), "no_such_room"),
        ("/region:0", "grant", grant("hall", "cy"), "no_such_player"),
        ("/region:0", "grant", grant("hall", "ada"), "not_enough_gold"),
        ("/region:9", "travel", journey("cy", "/region:9/room:0", DOCK), "no_such_context"),
        ("/region:0", "travel", journey("cy", DOCK, DOCK), "outside"),
        ("/region:0", "travel", journey("cy", NOWHERE, DOCK), "outside"),
        ("/region:0", "travel", journey("cy", NOWHERE, NOWHERE), "same_room"),
        ("/region:0", "travel", journey("cy", NOWHERE, HALL), "no_such_room"),
        ("/region:0", "travel", journey("cy", HALL, NOWHERE), "no_such_room"),
        ("/", "travel", journey("cy", "/region:9/room:0", HALL), "no_such_room"),
        ("/", "travel", journey("ada", YARD, HALL), "no_such_player"),
        ("/", "travel", journey("bob", HALL, YARD), "exists"),
        ("/", "open_region", json!({"region": "0", "treasury": 1}), "exists"),
        ("/", "fund", json!({"region": "9", "gold": 1}), "no_such_region"),
        (NOWHERE, "trade", deal("ada", "bob", -1, 1), "bad_request"),
        (HALL, "trade", deal("ada", "bob", 1, 1 << 32), "bad_request"),
        (HALL, "trade", deal("a da", "bob", 1, 1), "bad_request"),
        (HALL, "spawn", json!({"player": "cy", "gold": 1, "items": {"": 1}}), "bad_request"),
        (HALL, "say", json!({"player": "ada", "text": "é".repeat(513)}), "bad_request"),
        (ADA, "walk", json!({"x": 1_u64 << 31, "y": 0}), "bad_request"),
        ("/region:0", "set_tax", json!({"percent": 101}), "bad_request"),
        ("/", "travel", journey("ada", HALL, "/room:yard"), "bad_request"),
        ("/", "travel", journey("ada", ADA, YARD), "bad_request"),
        (HALL, "audit", json!({}), "unknown_event"),
        (ADA, "earn", json!({"amount": 5}), "unknown_event"),
    ];
    let state = || ["/", "/region:0", HALL, YARD, ADA].map(|context| (world.inspect(context), world.outputs(context)));
    let before = state();
    for (to, event, args, code) in cases {
        let declined = world.call(to, event, args.clone()).expect_err(code);
        assert_eq!(declined.code, code, "{event} {args} at {to}");
        assert_eq!(state(), before, "{event} {args} at {to}");
    }
}

#[test]
fn a_player_may_act_only_as_itself() {
    let world = world();
    let cases = [
        (ADA, "walk", json!({"x": 0, "y": 0}), [true, false]),
        (ADA, "inspect", json!({}), [true, false]),
        (HALL, "say", json!({"player": "ada", "text": "hello"}), [true, false]),
        (HALL, "look", json!({}), [true, true]),
        (HALL, "ledger", json!({}), [true, true]),
        (HALL, "trade", deal("ada", "bob", 1, 1), [false, false]),
        (HALL, "spawn", json!({"player": "ada", "gold": 1, "items": {}}), [false, false]),
        ("/", "audit", json!({}), [false, false]),
        ("/region:0", "travel", journey("ada", HALL, YARD), [true, false]),
        ("/", "travel", journey("ada", YARD, DOCK), [true, false]),
    ];
    for (to, event, args, allowed) in cases {
        let may = |subject| !world.call_as(subject, to, event, args.clone()).is_err_and(|it| it.code == "forbidden");
        assert_eq!([may("ada"), may("bob")], allowed, "{event} at {to}");
    }
    assert!(world.may_subscribe("ada", YARD) && !world.may_subscribe("ada", "/region:0"));
}
