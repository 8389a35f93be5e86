//! A snapshot read sees nothing that happened after its cut.

use super::bench::*;
use super::*;
use crate::message::{AttemptId, RaiseBarrier, Sender, Step};

#[test]
fn a_missing_context_has_not_gone_where_it_went_after_the_cut() {
    let mut world = world_of(|scope, _, _| {
        scope.create_child("kind", "passing");
        let parcel = scope.detach_child("kind", "passing", Some(&"/kind:later".parse().unwrap())).unwrap();
        scope.attach_child("kind", "later", &parcel);
    });
    let (attempt, prefix) = (AttemptId { shard: COORDINATOR, term: Term(1), number: 1 }, Path::root());
    let stop =
        RaiseBarrier { attempt, priority: Default::default(), timeouts: 0, prefix, step: Step::Stop, is_backup: false };
    hand(&mut world, Incoming::Shard(Sender::behind(COORDINATOR), BetweenShards::RaiseBarrier(Box::new(stop))));
    let [Outgoing::Shard(_, BetweenShards::BarrierRaised(raised))] = &settle(&mut world)[..] else { panic!() };
    let stamp = loom_protocol::Stamp { clock: raised.clock + 1, shard: COORDINATOR.0 };
    hand(&mut world, Incoming::Shard(Sender::behind(COORDINATOR), BetweenShards::Cut(attempt, raised.clock, stamp)));
    commit(&mut world, "pass_through", 0);

    let returned = branch(&mut world, (attempt, Mode::Snapshot(stamp)), &"/kind:passing".parse().unwrap(), "read", 0);
    let Err(Failure::Rejected(rejection, _)) = returned.result else { panic!("the context was found") };
    assert_eq!((&*rejection.code, rejection.moved_to), ("no_such_context", None));
}
