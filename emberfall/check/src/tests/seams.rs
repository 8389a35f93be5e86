//! A history is cut into blocks, batches and load machines' shares. Nothing may slip through between them.

use loom_protocol::{Encoding, ErrorCode};
use loom_units::Random;
use serde_json::json;

use super::generated::faithful_history;
use super::*;

fn history_of(records: impl IntoIterator<Item = Record>) -> History {
    let mut history = History::default();
    for record in records {
        history.record(record);
    }
    history
}

#[test]
fn any_record_comes_back_from_its_block_and_its_file_as_it_was() {
    let random = &mut Random(1);
    let mut records = faithful_history(random, 5_000, 3);
    for record in records.iter_mut().step_by(3) {
        let mut extreme = || [0, u64::MAX, random.next_u64()][random.below(3) as usize];
        record.seq = extreme();
        record.sent = Time(extreme());
        record.ended = Time(extreme());
        record.node = Some(Name::new(&format!("node{}", extreme() % 300)));
        let decided =
            Ending::Decided(Stamp { clock: extreme(), shard: extreme() }, Answer::Walked { steps: extreme() });
        let endings = [decided, Ending::Unknown, Ending::GivenUp, Ending::Refused(ErrorCode::Expired)];
        record.ending = endings[random.below(4) as usize];
    }
    let history = history_of(records.clone());
    assert_eq!(history.records.select(Some), records);
    let mut file = Vec::new();
    history.write_to(&mut file).unwrap();
    assert_eq!(History::read_from(&file[..]).unwrap().records.select(Some), records);
}

#[test]
fn arguments_at_their_limits_are_written_alike_in_both_encodings() {
    let walk = Event::Walk { room: room(0), player: 1.into(), x: i32::MIN, y: -1 };
    let items = Items(vec![(Name::item((1 << 30) - 1), u32::MAX), ("a\"b".into(), 0)].into());
    let spawn = Event::Spawn { room: room(0), player: Name::new(&"p".repeat(40)), gold: u32::MAX, items };
    for (event, args) in [
        (walk, json!({ "x": i32::MIN, "y": -1 })),
        (
            spawn,
            json!({ "player": "p".repeat(40), "gold": u32::MAX, "items": { "item1073741823": u32::MAX, "a\"b": 0 } }),
        ),
    ] {
        for encoding in [Encoding::Json, Encoding::Binary] {
            assert_eq!(event.args(encoding).to_json().unwrap(), args);
        }
    }
}

#[test]
fn a_wrong_reply_is_found_at_every_place_in_a_batch() {
    let records = faithful_history(&mut Random(2), 130, 1);
    for at in 0..records.len() {
        let mut records = records.clone();
        records[at].ending = Ending::Decided(records[at].stamp().unwrap(), Answer::Garbled);
        let report = check(&mut history_of(records), &Limits::default());
        assert_eq!(report.checks.iter().map(|check| check.violations).sum::<u64>(), 1, "{at}\n{report}");
    }
}

#[test]
fn a_late_read_is_found_however_many_reads_lie_between_it_and_the_write() {
    for late in [0, 1, 2, 60, 2_047, 2_048, 2_999] {
        let mut story = Story::new();
        for read in 0..3_000 {
            let sent = if read == late { 9_000 } else { 1 + 2 * read };
            story.add(1 + read, (sent, sent + 1), inspect(1, 0));
        }
        story.add(5_000, (8_000, 8_001), walk(1, 1));
        story.breaks(&["order"]);
    }
}

#[test]
fn a_trade_that_lacked_an_item_conflicts_with_the_one_that_brought_it() {
    let mut story = Story::new();
    let item = Name::item(0);
    let of_two = Event::Trade { room: room(0), seller: 2.into(), buyer: 1.into(), item, count: 2, price: 0 };
    story.add(2, (1, 2), trade(1));
    story.add(1, (3, 4), (of_two, Answer::Rejected(Code::NotEnoughItems)));
    story.breaks(&["order"]);
}

#[test]
fn the_last_stamp_is_a_stamp_like_any_other() {
    let mut story = Story::new();
    story.add(1, (1, 2), walk(3, 1)).ending = Ending::GivenUp;
    for player in [1, 2] {
        let last = Stamp { clock: u64::MAX, shard: u64::MAX };
        story.add(1, (1, 2), walk(player, 1)).ending = Ending::Decided(last, Answer::Walked { steps: 1 });
    }
    story.breaks(&["stamps"]);
}

/// Machine 0 has all of region 0 and half of region 1. Either may have sent any event.
fn shares() -> [Share; 2] {
    let rooms = [(0, 0), (0, 1), (1, 0), (1, 1)].map(|(region, name)| Room::new(region, name));
    [0, 1].map(|machine| Share::new(machine, rooms.map(|room| (room, (room == rooms[3]) == (machine == 1)))))
}

fn check_apart(records: &[Record], faults: &History) -> [Report; 2] {
    let shares = shares();
    let own = |machine| history_of(records.iter().filter(|record| record.client.machine == machine).cloned());
    let mut histories = [own(0), own(1)];
    histories[0].merge(faults.clone());
    [0, 1].map(|machine| {
        let mut history = histories[machine].clone();
        let share = &shares[machine..=machine];
        history.merge(histories[1 - machine].extracts(&shares[1 - machine], share).remove(0));
        check_share(&mut history, &Limits::default(), &share[0])
    })
}

#[test]
fn each_machine_passes_a_faithful_run_and_one_of_them_finds_a_wrong_reply_in_any_room() {
    let mut found = 0;
    for seed in 0..300 {
        let random = &mut Random(seed);
        let mut records = faithful_history(random, 300, 2);
        for report in check_apart(&records, &History::default()) {
            assert!(report.passed(), "seed {seed}\n{report}");
        }
        let record = &mut records[random.below(300) as usize];
        let Ending::Decided(_, answer) = &mut record.ending else { unreachable!() };
        let (Answer::Traded { seller_gold: gold, .. }
        | Answer::Looked { gold, .. }
        | Answer::Granted { gold, .. }
        | Answer::Inspected { gold, .. }
        | Answer::Carried { gold }) = answer
        else {
            continue;
        };
        *gold += 1;
        assert!(check_apart(&records, &History::default()).iter().any(|report| !report.passed()), "seed {seed}");
        found += 1;
    }
    assert!(found > 20, "{found}");
}

#[test]
fn a_machine_judges_its_bystanders_by_a_fault_that_another_recorded() {
    let mut faults = History::default();
    let hosted = Some(vec!["/region:0/room:0".parse().unwrap()]);
    faults.fault(Fault { node: "n1".into(), what: "kill".into(), from: ms(1_000), until: None, hosted });
    let mut story = Story::new();
    story.add(1, (10, 11), walk(1, 1));
    let empty = Answer::Looked { players: 0, gold: 0, till: 0, tax: 5, trades: 0 };
    story.add(2, (1_100, 2_500), (Event::Look { room: Room::new(1, 1) }, empty)).client.machine = 1;
    let [first, second] = check_apart(&story.history.records.select(Some), &faults);
    assert!(first.passed(), "{first}");
    assert_eq!(Vec::from_iter(second.broken()), ["bystanders"]);
}
