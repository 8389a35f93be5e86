//! What gateways are fed of a context's outputs.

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
        attempt,
        stamp,
        remainder: None,
        revision: 0,
        apply: vec![returned.intents[0].id],
    };
    hand(&mut world, Incoming::Shard(ROOT_SHARD, BetweenShards::Resolve(Box::new(resolution))));
    settle(&mut world);
    assert_eq!(Vec::from_iter(world.outputs(&Path::root(), 1).iter().map(|output| output.data.bytes[0])), [1, 2]);
}
