//! Calls, replies and files.

use loom_protocol::{Encoding, Outcome, Payload};
use serde_json::{Value, json};

use super::*;

fn in_both_encodings(value: &Value) -> [Payload; 2] {
    [
        Payload { encoding: Encoding::Json, bytes: serde_json::to_vec(value).unwrap() },
        Payload { encoding: Encoding::Binary, bytes: rmp_serde::to_vec_named(value).unwrap() },
    ]
}

#[test]
fn names_keep_their_spelling() {
    for text in ["0", "7", "007", "+7", "item7", "item07", "item", "1073741824", "A-b_c.d", ""] {
        assert_eq!(Name::new(text).to_string(), text);
    }
    assert_eq!(Name::new("1073741824"), Name::number(1 << 30));
}

#[test]
fn events_become_calls() {
    let travel = Event::Travel { on: Scope::World, player: "ann".into(), from: room(0), to: Room::new("x", 1) };
    let spawn = Event::Spawn { room: room(1), player: 9.into(), gold: 5, items: Items::of_each(2, 10) };
    for (event, target, args) in [
        (walk(1, 1).0, "/region:0/room:0/player:1", json!({"x": 1, "y": 2})),
        (travel, "/", json!({"player": "ann", "from": "/region:0/room:0", "to": "/region:x/room:1"})),
        (spawn, "/region:0/room:1", json!({"player": "9", "gold": 5, "items": {"item0": 10, "item1": 10}})),
        (Event::Collect { region: 3.into() }, "/region:3", json!({})),
    ] {
        assert_eq!(event.target().unwrap().as_str(), target);
        assert_eq!(serde_json::from_slice::<Value>(&event.args(Encoding::Json).bytes).unwrap(), args);
        assert_eq!(rmp_serde::from_slice::<Value>(&event.args(Encoding::Binary).bytes).unwrap(), args);
    }
}

#[test]
fn results_and_outputs_are_read() {
    let player = |items| json!({"gold": 100, "items": items, "x": 0, "y": 0, "steps": 0, "added_later": [1]});
    for ((event, answer), result) in [
        (inspect(1, 0), player(json!({"item0": 1}))),
        ((inspect(1, 0).0, Answer::Garbled), player(json!({"item0": 1, "item1": 0}))),
        (trade(1), json!({"entry": 1, "fee": 2, "seller_gold": 138, "buyer_gold": 60})),
        ((trade(1).0, Answer::Garbled), json!({"entry": 1})),
        (say(1), json!({})),
    ] {
        for payload in in_both_encodings(&result) {
            assert_eq!(Ending::of(&event, &Outcome::Ok(stamp(1), payload)), Ending::Decided(stamp(1), answer));
        }
    }
    for payload in in_both_encodings(&json!({"left": {"player": "7"}})) {
        assert_eq!(Emitted::of(&payload), Emitted::Left { player: 7.into() });
    }
}

#[test]
fn a_file_is_read_whole_or_not_at_all() {
    let mut story = Story::new();
    story.add(1, (1, 2), say(1));
    let file = tempfile::NamedTempFile::new().unwrap();
    story.history.save(&file).unwrap();
    assert_eq!(History::load(&file).unwrap(), story.history);

    let bytes = std::fs::read(&file).unwrap();
    for at in 0..bytes.len() {
        let mut flipped = bytes.clone();
        flipped[at] ^= 1;
        for damaged in [&flipped[..], &bytes[..at]] {
            std::fs::write(&file, damaged).unwrap();
            assert!(History::load(&file).is_err());
        }
    }
}
