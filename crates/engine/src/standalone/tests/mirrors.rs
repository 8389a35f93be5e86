//! Views that are assembled while a subtree is being restored, or while commits are slow.

use loom_protocol::backup::{self, Import};
use loom_views::{Assembly, Viewer};

use super::bench::*;
use super::*;
use crate::message::view_stream::{News, Record, Slice, Step, ViewAsk, ViewFeed};

#[test]
fn a_view_that_was_copied_during_a_restore_shows_the_subtree_once_its_owner_lists_it() {
    let handler = |scope: &Scope, _: &str, _| assert!(scope.create_child("kind", "saved"));
    let (mut old, mut new) = (world_of(handler), world_of(handler));
    let child = Path::root().child("kind", "saved").unwrap();
    commit(&mut old, "create", 0);
    let (stamp, chunks) = old.back_up(&child).unwrap();
    let parts = chunks.concat();

    operate(
        &mut new,
        &child,
        backup::IMPORT,
        &Import { stamp, at: None, stopped_at: None, parts, restore: Default::default() },
    );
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

#[test]
fn a_mirror_of_a_restored_world_starts_above_the_stamps_of_the_worlds_before_it() {
    let handler = |scope: &Scope, _: &str, name: u64| assert!(scope.create_child("kind", &name.to_string()));
    let stamp_of_mirror = |world: &mut Standalone| {
        let mut assembly =
            Assembly::new(world.now.moment, GATEWAY.0, Path::root(), world.application.views(), world.seq);
        assert!(world.catch_up(&mut assembly));
        assembly.cache().stamp()
    };
    let (mut world, child) = (world_of(handler), Path::root().child("kind", "0").unwrap());
    commit(&mut world, "create", 0);
    let (stamp, chunks) = world.back_up(&child).unwrap();
    for minutes in 1..3 {
        world.advance(Duration::from_secs(59));
        (1..100).for_each(|name| commit(&mut world, "create", name));
        let seen = stamp_of_mirror(&mut world);
        world = world_of(handler);
        world.now.unix_ms += minutes * 60_000;
        let import = Import { stamp, at: None, stopped_at: None, parts: chunks.concat(), restore: Default::default() };
        operate(&mut world, &child, backup::IMPORT, &import);
        operate(&mut world, &Path::root(), backup::ADOPT, &child);
        assert!(stamp_of_mirror(&mut world) > seen, "after restore {minutes}");
    }
}

/// The shards are played by hand. Each has one child, and answers at once.
#[test]
fn a_view_of_many_parts_asks_for_a_few_in_each_turn() {
    let now = Moment(0);
    let views = world_of(|_, _, _| {}).application.views();
    let mut tops = Vec::from_iter((0..15_000).map(|name| Path::root().child("kind", &name.to_string()).unwrap()));
    tops.sort();
    let mut assembly = Assembly::new(now, GATEWAY.0, Path::root(), views, 1);
    for _ in 0..200 {
        let mut asks = Vec::new();
        assembly.poll(now, |ask| asks.push(ask));
        assert!(asks.len() <= 1000, "one turn has asked for {} parts", asks.len());
        for ViewAsk { context, top, stream, .. } in asks {
            let mut records = Vec::new();
            Record { stamp: Stamp::default(), path: top.as_str(), step: Step::Put(layout::EXISTS, &[1]) }
                .append_to(&mut records);
            let copied = Some((1, if top.is_root() { tops.clone() } else { Vec::new() }));
            let (origin, records) = (Default::default(), records.into());
            let slice = Slice { origin, number: 0, records, copied, watermark: 1, answer: Some((1, 1)) };
            assembly.handle_feed(now, ViewFeed { context, top, stream, news: News::Slice(slice) });
        }
    }
    assert_eq!(assembly.answered(), 1);
    let view = views::snapshot(&assembly, &Viewer::new(&player(), true));
    assert_eq!(view["children"].as_object().unwrap().len(), tops.len());
}
