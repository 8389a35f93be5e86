//! What the balancer is told of a shard's load.

use super::bench::*;
use super::*;

#[test]
fn the_events_of_timers_count_as_load() {
    let mut world = world_of(|scope, method, period| {
        if method == "start" {
            scope.set_timer_after("tick", period, Timer { every: Some(period), ..timer_of("tick", 0) });
        }
    });
    commit(&mut world, "start", 1);
    world.shards[0].engine.sample();
    world.advance(Duration::from_secs(1));
    let busiest = world.shards[0].engine.sample();
    assert!(matches!(&busiest[..], [crate::Calls { home, count: 500.0..2000.0, .. }] if home.is_root()), "{busiest:?}");
}
