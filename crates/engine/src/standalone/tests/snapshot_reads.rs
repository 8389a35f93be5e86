//! A snapshot read sees nothing that happened after its cut.

use loom_protocol::backup::{self, Opened};

use super::bench::*;
use super::*;

#[test]
fn a_missing_context_has_not_gone_where_it_went_after_the_cut() {
    let mut world = world_of(|scope, _, _| {
        scope.create_child("kind", "passing");
        let parcel = scope.detach_child("kind", "passing", Some(&"/kind:later".parse().unwrap())).unwrap();
        scope.attach_child("kind", "later", &parcel);
    });
    let Opened { stamp, .. } = operate(&mut world, &Path::root(), backup::OPEN, &()).to_value().unwrap();
    let attempt = world.shards[0].engine.parts.core.state.snapshots[0].attempt;
    commit(&mut world, "pass_through", 0);

    let returned = branch(&mut world, (attempt, Mode::Snapshot(stamp)), &"/kind:passing".parse().unwrap(), "read", 0);
    let Err(Failure::Rejected(rejection)) = returned.result else { panic!("the context was found") };
    assert_eq!((&*rejection.code, rejection.moved_to), ("no_such_context", None));
}
