//! What the treasury must hold, in its data directories and in its backup. The tests of the `loom` command use this too.

use serde_json::{Value, json};

const ROUNDS: [&str; 2] = ["checkpointed", "logged"];

/// Asks again until the answer is this one.
type Settles<'a> = &'a dyn Fn(Value, &dyn Fn() -> Value);

/// The release that wrote the fixture.
#[derive(Clone, Copy)]
pub(crate) enum Written {
    Format9b,
    Format10,
    Format11,
}

/// `call` gives the result of an event. `list` gives the rows of an operator's listing.
pub(crate) fn assert_all_is_there(
    written: Written,
    call: impl Fn(&str, &str, Value) -> Value,
    list: impl Fn(&str) -> Value,
    settles: Settles<'_>,
) {
    let rows = |listing: &str, pointers: &[&str]| {
        let row = |it: &Value| Value::from_iter(pointers.iter().map(|pointer| it.pointer(pointer).cloned()));
        in_order(list(listing).as_array().into_iter().flatten().map(row))
    };
    let coins = |purse: &str| call(purse, "coins", json!({}));

    for round in ROUNDS {
        settles(json!([["held", 1], ["let across", 2]]), &|| coins(&format!("/town:port/purse:{round}")));
        settles(json!([["wages", 1]]), &|| coins(&format!("/town:{round}/purse:near")));
    }
    assert_eq!(coins("/town:port/purse:reused"), json!([["first", 1]]));
    let batch = call("/loom.feed:coinage", "loom.feed.read", json!({"consumer": "books"}));
    let labels = batch["records"].as_array().unwrap().iter().map(|record| record["data"]["label"].clone());
    assert_eq!((in_order(labels), &batch["missed"]), (json!(ROUNDS), &json!(0)));

    let letters = ROUNDS.into_iter().flat_map(|round| {
        let town = format!("/town:{round}");
        [
            json!([town, "/town:port/purse:nobody", format!("undone {round}"), "no_such_context", true]),
            json!([town, format!("/town:port/purse:{round}"), "held", "restored", true]),
            json!([town, "/loom.feed:coinage", null, "restored", true]),
            json!(["/town:port", "/town:nowhere/purse:nobody", format!("stray {round}"), "no_such_context", false]),
        ]
    });
    settles(in_order(letters), &|| rows("dead-letters", &["/sender", "/to", "/args/coin", "/code", "/may_be_applied"]));
    let marks = rows("dead-letters", &["/may_be_applied", "/may_be_undone", "/undone", "/args/coin"]);
    let is_right = |marks: &Value| match written {
        // Their marks don't say whose sending was undone.
        Written::Format9b => marks[0] == marks[1],
        Written::Format10 | Written::Format11 => {
            marks[1] == false && marks[2] == marks[3].to_string().contains("undone")
        }
    };
    assert!(marks.as_array().unwrap().iter().all(is_right), "{marks}");

    // Earlier releases did not mark a deleted context's task when a restore undid its start.
    let is_orphan_marked = matches!(written, Written::Format11);
    let tasks = ROUNDS.into_iter().flat_map(|round| {
        let town = format!("/town:{round}");
        [json!([town, 1, false, false]), json!([town, 2, true, is_orphan_marked]), json!([town, 2, false, true])]
    });
    settles(in_order(tasks), &|| rows("tasks", &["/context", "/input", "/orphaned", "/may_be_applied"]));
    for round in ROUNDS {
        assert_eq!(call(&format!("/town:{round}"), "scanned", json!({})), json!([]));
    }

    let ends: [u64; 2] = match written {
        Written::Format9b => [2_599_689_743_462, 2_599_689_835_801],
        Written::Format10 => [2_599_689_746_181, 2_599_689_839_737],
        Written::Format11 => [2_599_689_749_228, 2_599_689_842_106],
    };
    let bans = json!([
        ["banned-checkpointed", null],
        ["banned-logged", null],
        ["suspended-checkpointed", ends[0]],
        ["suspended-logged", ends[1]],
    ]);
    settles(bans, &|| rows("bans", &["/subject", "/until"]));
}

fn in_order(rows: impl Iterator<Item = Value>) -> Value {
    let mut rows = Vec::from_iter(rows);
    rows.sort_by_key(Value::to_string);
    rows.into()
}
