//! What gateways are fed of a context's outputs.

use super::backlogs::next_settings;
use super::bench::*;
use super::*;

fn watch(world: &mut Standalone) {
    let watch =
        Watch { context: Path::root(), token: 1, from: None, incarnation: None, rivals: 0, shuns_relays: false };
    hand(world, Incoming::Gateway(GATEWAY, FromGateway::Watch(Box::new(watch))));
}

#[test]
fn outputs_keep_their_numbers_when_a_lease_lapses_and_another_begins_within_one_batch() {
    let mut world = world_of(|scope, _, number| scope.emit(&[number as u8]));
    watch(&mut world);
    settle(&mut world);
    world.now.moment = world.now.moment + Duration::from_secs(5);
    send(&mut world, "emit", 1);
    world.shards[0].engine.work(world.now, true);
    send(&mut world, "emit", 2);
    watch(&mut world);
    send(&mut world, "emit", 3);

    let mut fed = Vec::new();
    for message in settle(&mut world) {
        if let Outgoing::Gateway(_, ToGateway::Feed(feed)) = message {
            fed.extend((feed.first..).zip(feed.outputs.iter().map(|(_, data)| u64::from(data[0]))));
        }
    }
    assert!(fed.contains(&(3, 3)) && fed.iter().all(|(n, data)| n == data), "{fed:?}");
}

/// What that event wrote here as its own coordinator has no lock, so the local one may have read it.
#[test]
fn a_local_event_does_not_overtake_one_that_was_decided_here_and_whose_call_came_back() {
    let mut world = world_of(|scope, _, number| scope.emit(&[number as u8]));
    let attempt = AttemptId { shard: ROOT_SHARD, term: Term(1), number: 0 };
    let returned = branch(&mut world, (attempt, Mode::Locking), &Path::root(), "emit", 1);
    let stamp = Some(world.shards[0].engine.parts.core.state.tick());
    send(&mut world, "emit", 2);
    settle(&mut world);
    let resolution = Resolution {
        decided_ms: None,
        tenants: Default::default(),
        eras: None,
        attempt,
        stamp,
        remainder: None,
        revision: 0,
        apply: vec![returned.intents[0].id],
    };
    hand(&mut world, Incoming::Shard(Sender::behind(ROOT_SHARD), BetweenShards::Resolve(Box::new(resolution))));
    settle(&mut world);
    assert_eq!(Vec::from_iter(world.outputs(&Path::root(), 1).iter().map(|output| output.data.bytes[0])), [1, 2]);
}

#[test]
fn events_wait_once_held_outputs_have_taken_their_part_of_the_disk() {
    let mut world = world_of(|scope, _, number| scope.emit(&vec![number as u8; 1 << 20]));
    world.shards[0].engine.handle_log_limits(crate::LogLimits { held_output_bytes: 5 << 20, ..crate::LogLimits::NONE });
    let attempt = AttemptId { shard: ROOT_SHARD, term: Term(1), number: 0 };
    let apply = vec![branch(&mut world, (attempt, Mode::Locking), &Path::root(), "emit", 21).intents[0].id];
    for number in 1..=20 {
        send(&mut world, "emit", number);
        settle(&mut world);
    }
    assert_eq!(world.shards[0].engine.take_counts().events, 5);
    let stamp = Some(world.shards[0].engine.parts.core.state.tick());
    let resolution = Resolution {
        attempt,
        stamp,
        remainder: None,
        revision: 0,
        decided_ms: None,
        tenants: Default::default(),
        eras: None,
        apply,
    };
    hand(&mut world, Incoming::Shard(Sender::behind(ROOT_SHARD), BetweenShards::Resolve(Box::new(resolution))));
    (0..10).for_each(|_| drop(settle(&mut world)));
    let numbers = Vec::from_iter(world.outputs(&Path::root(), 1).iter().map(|output| output.data.bytes[0]));
    assert_eq!(numbers, Vec::from_iter((1..=5).chain([21]).chain(6..=20)));
}

const HELD: u64 = 60;

/// The child `/kind:a` holds back [`HELD`] outputs of a MiB for an open intent. Returns the decision to commit that, and with
/// `deletes` also the deletion of the child.
fn hold_outputs(deletes: bool) -> (Standalone, Path, Resolution) {
    let mut world = world_of(|scope, method, number| match method {
        "create" => assert!(scope.create_child("kind", "a")),
        "delete" => assert!(scope.delete_child("kind", "a")),
        "pass on" if let Some(Reach::Here(child)) = scope.child("kind", "a") => {
            child.emit(&vec![number as u8; 1 << 20])
        }
        _ => scope.emit(&vec![number as u8; 1 << 20]),
    });
    let (attempt, child) = (AttemptId { shard: ROOT_SHARD, term: Term(1), number: 0 }, "/kind:a".parse().unwrap());
    commit(&mut world, "create", 0);
    let mut apply = vec![branch(&mut world, (attempt, Mode::Locking), &child, "emit", HELD + 1).intents[0].id];
    for number in 1..=HELD {
        send(&mut world, "pass on", number);
        settle(&mut world);
    }
    if deletes {
        apply.push(branch(&mut world, (attempt, Mode::Locking), &Path::root(), "delete", 0).intents[0].id);
    }
    let stamp = Some(world.shards[0].engine.parts.core.state.tick());
    (
        world,
        child,
        Resolution {
            attempt,
            stamp,
            remainder: None,
            revision: 0,
            decided_ms: None,
            tenants: Default::default(),
            eras: None,
            apply,
        },
    )
}

#[test]
fn outputs_that_have_piled_up_are_released_in_order_in_entries_of_bounded_size() {
    for (deletes, fails_over) in [(false, false), (false, true), (true, false), (true, true)] {
        let (mut world, child, resolution) = hold_outputs(deletes);
        for _ in 0..8 {
            hand(
                &mut world,
                Incoming::Shard(Sender::behind(ROOT_SHARD), BetweenShards::Resolve(Box::new(resolution.clone()))),
            );
            world.shards[0].engine.work(world.now, true);
            let bytes = world.shards[0].engine.unsealed();
            assert!(bytes < Some(20 << 20), "an entry has {bytes:?} bytes");
            world.shards[0].turn(world.now);
            if fails_over {
                let pages = Box::new(world.shards[0].pages.clone());
                world.shards[0].engine = Engine::open(world.now, next_settings(&world), pages).unwrap();
            }
        }
        let chunk = crate::state::read_table(&world.shards[0].pages, &layout::chunk_key(&child, 0)).unwrap();
        let numbers = Vec::from_iter(chunk.scan(&[]).map(|(_, output)| u64::from(*output.last().unwrap())));
        assert_eq!(numbers, Vec::from_iter(1..=HELD + 1));
        assert!(world.shards[0].engine.is_settled());
        assert_eq!(world.shards[0].engine.contexts(), if deletes { 1 } else { 2 });
    }
}
