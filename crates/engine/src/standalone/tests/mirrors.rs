//! Views that are assembled while a subtree is being restored, or while commits are slow.

use loom_protocol::backup::{self, Import};

use super::bench::*;
use super::*;
use crate::view::{Assembly, Viewer};

#[test]
fn a_view_that_was_copied_during_a_restore_shows_the_subtree_once_its_owner_lists_it() {
    let handler = |scope: &Scope, _: &str, _| assert!(scope.create_child("kind", "saved"));
    let (mut old, mut new) = (world_of(handler), world_of(handler));
    let child = Path::root().child("kind", "saved").unwrap();
    commit(&mut old, "create", 0);
    let (stamp, chunks) = old.back_up(&child).unwrap();
    let parts = chunks.concat();

    operate(&mut new, &child, backup::IMPORT, &Import { stamp, at: None, parts, restore: Default::default() });
    let mut assembly = Assembly::new(new.now.moment, GATEWAY.0, Path::root(), new.application.views(), 1);
    assert!(new.catch_up(&mut assembly));
    operate(&mut new, &Path::root(), backup::ADOPT, &child);
    assert!(new.catch_up(&mut assembly));
    let view = views::snapshot(&assembly, &Viewer::new(&player(), true));
    assert_eq!(view, serde_json::json!({"children": {"saved": {}}}));
}

/// The first update is promised within 10 s.
#[test]
fn a_view_of_many_children_is_copied_in_time_though_a_commit_takes_100_ms() {
    let mut world = world_of(|scope, _, first| {
        (first..first + 1000).for_each(|name| assert!(scope.create_child("kind", &name.to_string())));
    });
    (0..40).for_each(|thousands| commit(&mut world, "create", thousands * 1000));
    let began = world.now.moment;
    let mut assembly = Assembly::new(began, GATEWAY.0, Path::root(), world.application.views(), 1);
    while assembly.answered() == 0 {
        assert!(world.now.moment - began < Duration::from_secs(10), "the first update is late");
        let mut asks = Vec::new();
        assembly.poll(world.now.moment, |ask| asks.push(ask));
        while assembly.is_rendering() {
            assembly.poll(world.now.moment, |ask| asks.push(ask));
        }
        for ask in asks {
            hand(&mut world, Incoming::Gateway(GATEWAY, FromGateway::View(Box::new(ask))));
        }
        world.shards[0].turn(world.now);
        world.now.moment = world.now.moment + Duration::from_millis(100);
        for message in world.shards[0].engine.outbox().drain(..) {
            if let Outgoing::Gateway(_, ToGateway::View(feed)) = message {
                assembly.handle_feed(world.now.moment, *feed);
            }
        }
    }
}
