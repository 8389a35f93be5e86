//! What the balancer is told of a shard's load.

use super::bench::*;
use super::*;

#[test]
fn the_events_of_timers_count_as_load() {
    let mut world = world_of(|scope, method, period| {
        let (method, args, every) = ((method == "start").then(|| "tick".into()), args(&0), Some(period));
        if let Some(method) = method {
            let timer = Timer {
                due: 0,
                every,
                method,
                args,
                by_later_clock: None,
                never_skips: false,
                failed_periods: 0,
                most_told: None,
            };
            scope.set_timer_after("tick", period, timer);
        }
    });
    commit(&mut world, "start", 1);
    world.shards[0].engine.sample();
    world.advance(Duration::from_secs(1));
    let busiest = world.shards[0].engine.sample();
    assert!(matches!(&busiest[..], [crate::Calls { home, count: 500.0..2000.0, .. }] if home.is_root()), "{busiest:?}");
}
