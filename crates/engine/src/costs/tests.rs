use super::*;

const QUICK: Duration = Duration::from_micros(2);
const SLOW: Duration = Duration::from_millis(40);

/// Returns whether the run was timed.
fn run(costs: &mut Costs, to: &str, method: &str, took: Duration) -> bool {
    let ticket = costs.begin_run(&to.parse().unwrap(), method, Trigger::Call, || true);
    costs.end_run(ticket, Cost { calls: 1, runs: 1, ..Cost::default() }, false);
    if ticket.is_timed() {
        costs.note_time(ticket, to, took, true);
    }
    ticket.is_timed()
}

fn after(seconds: u64) -> Moment {
    Moment::default() + Duration::from_secs(seconds)
}

#[test]
fn a_few_slow_events_outrank_many_quick_ones_of_which_few_are_timed() {
    let (mut costs, mut timed) = (Costs::default(), 0);
    for call in 0..400_000 {
        timed += u32::from(run(&mut costs, "/room:busy", "trade", QUICK));
        if call % 12_500 == 0 {
            assert!(run(&mut costs, "/room:slow", "sort", SLOW));
        }
    }
    assert!(timed < 15_000, "{timed}");
    let top = costs.costliest(after(4), CostOrder::Time, 9, |_| true);
    assert_eq!((&*top[0].context, &*top[0].event, top[0].calls_per_s, top[0].cores), ("/room:slow", "sort", 8.0, 0.32));
    assert!((top[1].cores - 0.2).abs() < 0.001 && (top[1].calls_per_s - 1e5).abs() < 50.0, "{top:?}");
    assert_eq!(costs.costliest(after(4), CostOrder::Calls, 1, |_| true)[0].context, "/room:busy");
}

#[test]
fn contexts_that_take_turns_get_equal_shares() {
    let mut costs = Costs::default();
    for call in 0..500_000 {
        run(&mut costs, &format!("/room:{}", call % 10), "trade", QUICK);
    }
    let top = costs.costliest(after(1), CostOrder::Time, 99, |_| true);
    assert!(top.len() == 10 && top.iter().all(|room| (room.cores - 0.1).abs() < 0.015), "{top:?}");
}

#[test]
fn kinds_that_end_alike_are_counted_apart() {
    let mut costs = Costs::default();
    for to in ["/room:1", "/ballroom:1", "/", "/ballroom:1/room:2"] {
        run(&mut costs, to, "open", QUICK);
    }
    let calls: Vec<_> = costs.totals().map(|(name, cost)| format!("{} {}", name.kind, cost.calls)).collect();
    assert_eq!(calls, ["room 2", "ballroom 1", "/ 1"]);
}

#[test]
fn names_and_contexts_are_bounded_and_the_costliest_stay() {
    let mut costs = Costs::default();
    run(&mut costs, "/room:slow", "sort", SLOW);
    for call in 0..200_000 {
        run(&mut costs, &format!("/room:{call}"), &format!("event{}", call % 2000), QUICK);
    }
    assert_eq!((costs.totals().count(), costs.totals().map(|(_, it)| it.calls).sum()), (MAX_EVENTS + 1, 200_001_u64));
    let all = costs.costliest(after(1), CostOrder::Time, usize::MAX, |_| true);
    assert!(all.len() <= MAX_CONTEXTS && all[0].context == "/room:slow");
}

#[test]
fn rates_forget_and_totals_do_not() {
    let mut costs = Costs::default();
    run(&mut costs, "/room:1", "sort", SLOW);
    for (seconds, listed) in [(3, 1), (5, 1), (6, 0)] {
        costs.tick(after(seconds));
        let contexts = costs.costliest(after(seconds), CostOrder::Time, 9, |_| true);
        assert_eq!((costs.recent().count(), contexts.len(), costs.totals().count()), (listed, listed, 1));
    }
}
