//! Random runs of a tiny world, in which every rejection and every race is common.

use loom_units::Random;

use super::*;
use crate::model::{Cell, Mode, Model};

pub(crate) fn draw(random: &mut Random) -> Event {
    let mut below = |bound| random.below(bound) as u32;
    let [room, to] = [(); 2].map(|()| Room::new(below(2), below(2)));
    let [player, buyer] = [(); 2].map(|()| Name::number(below(3)));
    let (region, gold) = (room.region, below(3) * 30);
    let on = if below(2) == 0 { Scope::World } else { Scope::Region(region) };
    match below(24) {
        0 => Event::Walk { room, player, x: below(2).cast_signed(), y: 0 },
        1 => Event::Inspect { room, player },
        2..=4 => Event::Spawn { room, player, gold, items: Items::of_each(2, below(3)) },
        5 => Event::Despawn { room, player },
        6 => Event::Say { room, player, text: "hello".into() },
        7 => Event::Look { room },
        8 => Event::Ledger { room },
        9 => Event::OpenRoom { room },
        10 => Event::Grant { room, player, gold },
        11 => Event::SetTax { region, percent: [0, 5, 100][below(3) as usize] },
        12 => Event::Collect { region },
        13..=15 => Event::Travel { on, player, from: room, to },
        16 => Event::Audit { on },
        17 => Event::OpenRegion { region, treasury: gold },
        18 => Event::Fund { region, gold },
        _ => Event::Trade { room, seller: player, buyer, item: Name::item(below(2)), count: below(3), price: gold },
    }
}

fn run<'a>(events: impl IntoIterator<Item = &'a Event>) -> Vec<(Answer, Vec<(Cell, Mode)>)> {
    let mut model = Model::new(Focus::Everything);
    events.into_iter().map(|event| (model.run(event, Answer::Garbled), model.footprint.0.clone())).collect()
}

/// Shows that the footprints, small as they are, miss no conflict.
#[test]
fn swapping_neighbours_that_do_not_conflict_changes_no_reply() {
    for seed in 0..60 {
        let random = &mut Random(seed);
        let mut events: Vec<_> = (0..300).map(|_| draw(random)).collect();
        let ran = run(&events);
        for at in 1..events.len() {
            let conflict = ran[at - 1].1.iter().any(|&(cell, mode)| {
                ran[at].1.iter().any(|&(other, other_mode)| cell == other && mode.conflicts_with(other_mode))
            });
            if !conflict {
                events.swap(at - 1, at);
                let mut swapped = run(&events);
                events.swap(at - 1, at);
                swapped.swap(at - 1, at);
                assert!(swapped.iter().zip(&ran).all(|(a, b)| a.0 == b.0), "seed {seed}: {:?}", &events[at - 1..=at]);
            }
        }
    }
}

#[test]
fn a_faithful_run_passes_with_any_focus_and_with_lost_replies() {
    for seed in 0..600 {
        let random = &mut Random(seed);
        let events: Vec<_> = (0..400).map(|_| draw(random)).collect();
        let focus = if seed % 2 == 0 { Focus::Everything } else { Focus::Regions(vec![0.into()]) };
        let mut history = History::new(focus);
        for (clock, ((answer, _), event)) in (1..).zip(run(&events).into_iter().zip(events)) {
            let lost = seed % 3 == 0 && random.below(200) == 0;
            let ending = if lost { Ending::Unknown } else { Ending::Decided(stamp(clock), answer) };
            let client = Client { machine: random.below(2) as u16, number: random.below(3) as u32 };
            let time = 1_000 + 10 * clock + 90 * u64::from(client.machine);
            let (sent, ended) = (ms(time - random.below(50)), ms(time + random.below(50)));
            history.record(Record { client, seq: clock, event, node: None, sent, ended, ending });
        }
        let report = check(&mut history, &Limits::default());
        assert!(report.passed(), "seed {seed}\n{report}");
    }
}

/// A run that keeps every promise, with an event every 10 ms and clocks that agree. Most events overlap their neighbours,
/// and some overlap dozens.
pub(crate) fn faithful_history(random: &mut Random, length: usize, machines: u64) -> Vec<Record> {
    let regions = [0, 1].map(|region| Event::OpenRegion { region: Name::number(region), treasury: 100 });
    let rooms = [(0, 0), (0, 1), (1, 0)].map(|(region, name)| Event::OpenRoom { room: Room::new(region, name) });
    let drawn = std::iter::repeat_with(|| draw(random));
    let events: Vec<_> = regions.into_iter().chain(rooms).chain(drawn).take(length).collect();
    let mut records = Vec::new();
    for (clock, ((answer, _), event)) in (1..).zip(run(&events).into_iter().zip(events)) {
        let client = Client { machine: random.below(machines) as u16, number: random.below(20) as u32 };
        let (time, reach) = (2_000 + 10 * clock, if random.below(8) == 0 { 400 } else { 20 });
        let (sent, ended) = (ms(time - random.below(reach)), ms(time + random.below(reach)));
        let ending = Ending::Decided(stamp(clock), answer);
        records.push(Record { client, seq: 1_000 + clock, event, node: None, sent, ended, ending });
    }
    records
}
