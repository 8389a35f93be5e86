//! A context's limits hold as they would on one shard, while an event of another shard has an intent open there.

use super::bench::*;
use super::*;

fn handler(scope: &Scope, method: &str, number: u64) {
    let timer = Timer {
        due: u64::MAX,
        every: None,
        method: "never".into(),
        args: args(&0),
        by_later_clock: None,
        never_skips: false,
        failed_periods: 0,
        most_told: None,
        replay: None,
    };
    match method {
        "set_many" => (0..number).for_each(|number| scope.set_timer(&number.to_string(), &timer)),
        "set" => scope.set_timer(&number.to_string(), &timer),
        "cancel" => assert!(scope.cancel_timer(&number.to_string())),
        "store" => scope.put(FieldId::of("field"), &number.to_be_bytes(), &vec![0; limits::STATE_BYTES / 9 * 2]),
        _ => scope.remove(FieldId::of("field"), &number.to_be_bytes()),
    }
}

/// The outcome of the local event `second`, which is sent while the intent of `first` is open. That then commits.
fn race(world: &mut Standalone, first: (&str, u64), second: (&str, u64)) -> Outcome {
    let attempt = AttemptId { shard: COORDINATOR, term: Term(1), number: second.1 };
    let returned = branch(world, (attempt, Mode::Locking), &Path::root(), first.0, first.1);
    assert!(returned.result.is_ok());
    send(world, second.0, second.1);
    let mut sent = settle(world);

    let stamp = Some(Stamp { clock: returned.clock + 1, shard: COORDINATOR.0 });
    let resolution = Resolution {
        decided_ms: None,
        tenants: Default::default(),
        eras: None,
        attempt,
        stamp,
        remainder: None,
        revision: 0,
        apply: returned.intents.iter().map(|intent| intent.id).collect(),
    };
    hand(world, Incoming::Shard(Sender::behind(COORDINATOR), BetweenShards::Resolve(Box::new(resolution))));
    sent.extend(settle(world));
    let outcome = sent.into_iter().find_map(|message| match message {
        Outgoing::Gateway(_, ToGateway::Response(_, Response::Done(outcome))) => Some(outcome),
        _ => None,
    });
    outcome.expect("the local event is answered")
}

fn has_passed(outcome: &Outcome, limit: &str) -> bool {
    matches!(outcome, Outcome::Rejected(_, why) if why.message.contains(limit))
}

#[test]
fn the_timers_that_an_open_intent_sets_or_cancels_count() {
    let (mut world, most) = (world_of(handler), limits::TIMERS as u64);
    commit(&mut world, "set_many", most - 1);
    assert!(has_passed(&race(&mut world, ("set", most), ("set", most + 1)), "TIMERS"));
    assert!(matches!(race(&mut world, ("cancel", 0), ("set", most + 2)), Outcome::Ok(..)));
}

#[test]
fn the_bytes_that_an_open_intent_stores_or_removes_count() {
    let mut world = world_of(handler);
    (0..3).for_each(|key| commit(&mut world, "store", key));
    assert!(has_passed(&race(&mut world, ("store", 3), ("store", 4)), "STATE_BYTES, which is 128 MiB: / would have 1"));
    assert!(matches!(race(&mut world, ("remove", 0), ("store", 5)), Outcome::Ok(..)));
}

#[test]
fn a_context_counts_as_nearly_full_until_it_shrinks() {
    let mut world = world_of(handler);
    for (method, key, count) in [("store", 0, 0), ("store", 1, 0), ("store", 2, 0), ("store", 3, 1), ("remove", 0, 0)] {
        commit(&mut world, method, key);
        assert_eq!(world.shards[0].engine.nearly_full_contexts().len(), count);
    }
}
