//! Room for checkpoints, and the credit and pace with which followers are sent them.

use std::time::Duration;

use loom_replica::Settings;

use crate::disk::DataDirectory;
use crate::world::{World, small_settings};

#[test]
fn the_segments_of_a_checkpoint_go_when_its_term_ends_without_a_manifest() {
    let mut world = World::five_with(Settings { image_bytes_per_second: 100, ..small_settings() });
    world.run_until("a checkpoint has written some of its images", |world| !world.directory(1).segments.is_empty());
    assert!(world.directory(1).record.is_none());
    world.kill(0);
    world.run_until("the segments are gone", |world| world.directory(1).segments.is_empty());
    assert!(world.directory(1).record.is_none(), "they were kept until the next manifest");
    world.start(0);
    world.settle();
}

#[test]
fn a_snapshot_is_not_paced_while_no_event_runs() {
    let mut world = World::five_with(Settings { snapshot_bytes_per_second: 100, ..small_settings() });
    world.write(500);
    world.run(5000);
    // Nothing tells this leader's budget that time has passed since its last proposal. The next leader makes none.
    world.kill(0);
    world.restart_with(4, DataDirectory::default());
    let took = world.run_until("the snapshot is installed", |world| {
        world.nodes[4].replica.is_some() && world.view(4).counters.snapshots_installed == 1
    });
    assert!(took < Duration::from_secs(2), "{took:?}");
}

#[test]
fn followers_with_far_less_memory_than_their_leader_are_sent_images_while_events_go_on() {
    let mut world = World::five_with(Settings { memory_bytes: 1 << 20, ..small_settings() });
    world.settings.memory_bytes = 4000;
    for node in 1..5 {
        world.restart_with(node, world.directory(node));
        world.settle();
    }
    world.write(200);
    assert_eq!(world.leader(), Some(0));
    assert!(world.view(0).counters.checkpoints > 1, "{:?}", world.view(0).counters);
}
