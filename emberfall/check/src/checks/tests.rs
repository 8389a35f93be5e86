//! The graph that leaves out what real time implies, against the one that has every edge.

use loom_units::Random;

use super::*;
use crate::tests::generated::faithful_history;

fn breaks_order(run: &Run<'_>, conflicts: Conflicts) -> bool {
    order::check(run, replay::check(run, conflicts).conflicts).violations > 0
}

#[test]
fn leaving_out_implied_edges_changes_no_verdict() {
    let mut verdicts = [0; 2];
    for seed in 0..1_000 {
        let random = &mut Random(seed);
        let machines = 1 + random.below(3);
        let mut records = faithful_history(random, 200, machines);
        // A few events go to another time or another place in their client's order, by much or by little.
        for _ in 0..1 + random.below(4) {
            let record = &mut records[random.below(200) as usize];
            let reach = [30, 150, 700][random.below(3) as usize];
            let shift = |time: Time, by: u64| Time(time.0 + by * 1_000_000 - reach * 1_000_000);
            let by = random.below(2 * reach);
            if random.below(4) == 0 {
                record.seq = record.seq + by / 10 - reach / 10;
            } else {
                record.sent = shift(record.sent, by);
                record.ended = shift(record.ended, by);
            }
        }
        let mut history = History::default();
        records.into_iter().for_each(|record| history.record(record));
        let run = Run::new(&mut history, Duration::from_millis(random.below(60)));
        let is_broken = breaks_order(&run, Conflicts::unabridged());
        assert_eq!(breaks_order(&run, Conflicts::new(&run)), is_broken, "seed {seed}");
        verdicts[usize::from(is_broken)] += 1;
    }
    assert!(verdicts.iter().all(|&count| count > 200), "{verdicts:?}");
}
