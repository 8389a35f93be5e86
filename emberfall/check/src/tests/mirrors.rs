//! The check of mirrors accepts a true view, and catches one that is wrong, stale or going back.

use loom_protocol::{Change, Encoding, Payload, Stamp};
use serde_json::json;

use crate::{
    Answer, Ending, Event, Glimpse, History, Items, Limits, Name, Record, Room, RoomView, Time, ViewChanges, check,
};

fn stamp(clock: u64) -> Stamp {
    Stamp { clock, shard: 1 }
}

/// A player is spawned at 30, and walks at 40. Each event is answered at the time that its stamp has.
fn violations(clock: u64, steps: u64, before: u64, asked: u64) -> u64 {
    let (room, player) = (Room::new(1, 1), Name::number(7));
    let events = [
        (Event::OpenRegion { region: room.region, treasury: 0 }, Answer::Done),
        (Event::OpenRoom { room }, Answer::Done),
        (Event::Spawn { room, player, gold: 9, items: Items::of_each(1, 2) }, Answer::Done),
        (Event::Walk { room, player, x: 0, y: 0 }, Answer::Walked { steps: 1 }),
    ];
    let mut history = History::default();
    for ((event, answer), seq) in events.into_iter().zip(1..) {
        let (ended, ending) = (Time(10 * seq), Ending::Decided(stamp(10 * seq), answer));
        history.record(Record { client: 1.into(), seq, event, node: None, sent: Time(ended.0 - 1), ended, ending });
    }
    let players = json!({"7": {"position": [0, 0, steps], "gold": 9, "items": {"item0": 2}}});
    let snapshot = Payload::from_value(Encoding::Json, &json!({"tax": 5, "till": 0, "ledger": {}, "players": players}));
    let mut view = RoomView::default();
    view.apply(&ViewChanges::of(&[Change::new([].into(), snapshot.ok()).into()]));
    let view = view.digest();
    let (before, asked) = (Some(stamp(before)), Some(Time(asked)));
    history.glimpse(Glimpse { room, at: Time(99), stamp: stamp(clock), before, asked, view });
    let report = check(&mut history, &Limits::safety_only());
    report.checks.iter().find(|check| check.name == "mirrors").unwrap().violations
}

#[test]
fn a_mirror_must_be_exact_fresh_and_forward() {
    assert_eq!([violations(39, 0, 1, 35), violations(40, 1, 40, 45)], [0, 0]);
    assert_eq!([violations(39, 1, 1, 35), violations(39, 0, 1, 45), violations(40, 1, 41, 45)], [1, 1, 1]);
}
