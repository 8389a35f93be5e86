//! What gateways are fed of a context's outputs.

use super::bench::*;
use super::*;

fn watch(world: &mut Standalone) {
    let watch = Watch { context: Path::root(), token: 1, from: None, incarnation: None };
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
