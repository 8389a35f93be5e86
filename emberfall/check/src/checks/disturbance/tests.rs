//! The quick search for stalled events against the plain pass over all of them.

use loom_units::Random;

use super::*;
use crate::tests::generated::draw;
use crate::{Ending, History};

/// A minute of random events, some of them slow, with moves and now and then a fault. Times are coarse, so many are equal.
fn random_history(random: &mut Random) -> History {
    let time = |ticks: u64| Time(ticks * 50_000_000);
    let (machines, slow_one_in) = (1 + random.below(2), 2 + random.below(20));
    let mut history = History::default();
    for seq in 0..1_000 {
        let longest = if random.below(slow_one_in) == 0 { [6, 10, 30, 300][random.below(31) as usize / 10] } else { 3 };
        let (sent, event) = (random.below(1_200), draw(random));
        let client = Client { machine: random.below(machines) as u16, number: random.below(20) as u32 };
        let node = [None, Some("n0".into()), Some("n1".into())][random.below(3) as usize];
        let (sent, ended) = (time(sent), time(sent + random.below(longest)));
        history.record(Record { client, seq, event, node, sent, ended, ending: Ending::Unknown });
    }
    for _ in 0..random.below(60) {
        let (began, room) = (random.below(1_200), format!("/region:{}/room:{}", random.below(3), random.below(4)));
        let context = room[..if random.below(8) == 0 { "/region:0".len() } else { room.len() }].parse().unwrap();
        let (began, ended) = (time(began), time(began + random.below(20)));
        history.moved(Move { context, began, ended, pause: Duration::ZERO });
    }
    if random.below(2) == 0 {
        let hosted = Some(["/region:1", "/region:0/room:1"].map(|path| path.parse().unwrap()).into());
        history.fault(Fault {
            node: "n1".into(),
            what: "kill".into(),
            from: time(random.below(1_200)),
            until: None,
            hosted,
        });
    }
    history
}

#[test]
fn both_ways_find_the_same_stalled_events() {
    let (limit, mut found) = (Duration::from_millis(200), 0);
    for seed in 0..100 {
        let mut history = random_history(&mut Random(seed));
        let run = Run::new(&mut history, Duration::from_millis(250));
        let History { faults, moves, .. } = run.history;
        let faults = faults.iter().map(|fault| Disturbance::of_fault(fault, moves));
        let timeline = Timeline::new(&run, faults.chain(moves.iter().map(Disturbance::of_move)).collect(), limit);
        for subject in &timeline.disturbances {
            let quickly: Vec<u64> = timeline.stalled(subject, limit).map(|record| record.seq).collect();
            let plainly: Vec<u64> =
                timeline.bystanders(subject, limit).stalled.iter().map(|record| record.seq).collect();
            assert_eq!(quickly, plainly, "seed {seed}");
            found += quickly.len();
        }
    }
    assert!(found > 0);
}
