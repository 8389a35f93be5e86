//! What the tavern of format 8 must hold, in its data directories and in its backups. The tests of the `loom` command use this too.

use serde_json::{Value, json};

/// `settles` waits until a call, given as its target, event and arguments, has a result that the function accepts.
/// `calls` are those that the old nodes answered.
pub(crate) fn assert_all_is_there(calls: &[Value], settles: impl Fn(&str, &str, Value, &dyn Fn(&Value) -> bool)) {
    let gives = |to: &str, event: &str, args: Value, expected: Value| settles(to, event, args, &|it| *it == expected);
    let run = |to: &str, event: &str, args: Value| settles(to, event, args, &|_| true);

    for round in ["checkpointed", "logged"] {
        let has_mail = |patron: &str, expected: &[&str]| {
            settles(&format!("{patron}-{round}"), "mail", json!({}), &|mail| {
                let mut mail: Vec<String> = serde_json::from_value(mail.clone()).unwrap();
                let place = |text: &str| mail.iter().position(|it| it == text);
                let is_in_order = place("first") <= place("second");
                mail.sort();
                is_in_order && mail == expected
            });
        };
        has_mail("/hall:b/patron:ada", &["returned stray", "returned unwanted", "task 2", "timer"]);
        has_mail("/hall:b/patron:bob", &["by name", "first", "second"]);
        has_mail("/hall:a/patron:cat", &["returned unwanted"]);
    }
    gives("/hall:a", "rank", json!({"buyer": "checkpointed"}), json!(2));

    for (consumer, coins) in [("books", json!([4])), ("newcomer", json!([3, 4]))] {
        settles("/loom.feed:sales", "loom.feed.read", json!({"consumer": consumer}), &|batch| {
            let records = batch["records"].as_array().unwrap().iter();
            batch["missed"] == 0 && Value::from_iter(records.map(|record| record["data"]["coins"].clone())) == coins
        });
    }

    for hall in ["/hall:a", "/hall:b"] {
        assert_at_once(&settles, hall, "ale", json!([7, 4]));
        assert_at_once(&settles, hall, "mead", json!([null, null]));
    }
    // The drafts are there too.
    run("/", "brew", json!({"drink": "ale", "hops": 8, "publish": true}));
    run("/", "chalk", json!({"drink": "ale", "coins": 5, "publish": true}));
    gives("/hall:b", "menu", json!({"drink": "ale"}), json!([8, 5]));
    assert_at_once(&settles, "/hall:b", "mead", json!([1, 9]));

    gives("/", "visits", json!({}), json!([0, ["lapsed", "lapsed"]]));
    gives("/hall:a", "visits", json!({}), json!([2, [{"dismissed": "replaced"}]]));
    for answer in calls.iter().filter(|it| it["call"]["to"] == "/hall:a" && it["call"]["event"] == "loom.attend") {
        run("/hall:a", "loom.leave", answer["reply"]["ok"].clone());
    }
    gives("/hall:a", "visits", json!({}), json!([0, [{"dismissed": "replaced"}, "left", "left"]]));
}

/// No event may see the tables otherwise, not even the first.
fn assert_at_once(settles: impl Fn(&str, &str, Value, &dyn Fn(&Value) -> bool), hall: &str, drink: &str, menu: Value) {
    settles(hall, "menu", json!({"drink": drink}), &|found| {
        assert_eq!(*found, menu, "{drink} in {hall}");
        true
    });
}
