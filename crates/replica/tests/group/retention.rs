//! What a replica keeps of its log for others, and how a follower gets from a snapshot back to the log.

use std::time::Duration;

use loom_replica::{Settings, Space};
use loom_units::Moment;

use crate::disk::DataDirectory;
use crate::world::{World, id, small_settings};

fn five_that_keep_much_log() -> World {
    World::five_with(Settings { retained_log_bytes: 1 << 30, ..small_settings() })
}

fn snapshots_installed(world: &World, node: usize) -> u64 {
    world.nodes[node].replica.as_ref().map_or(0, |replica| replica.view(world.now).counters.snapshots_installed)
}

#[test]
fn a_transferee_keeps_the_entries_that_it_has_yet_to_read() {
    let mut world = World::five();
    let is_tail_long = |world: &mut World| world.view(3).applied.entries_since(world.view(3).checkpointed) > 10;
    while !is_tail_long(&mut world) {
        world.write(1);
    }
    let generation = |world: &World| world.view(3).replicas[3].generation;
    let (now, before) = (world.now, generation(&world));
    world.nodes[3].side_jobs_wait_until = Moment::NEVER;
    world.replica(0).transfer_leadership(now, Some(id(3))).unwrap();
    let checkpoints = world.view(3).counters.checkpoints;
    while world.view(3).counters.checkpoints < checkpoints + 3 {
        world.write(1);
    }
    assert!(world.replica(0).is_handing_over());
    world.nodes[3].side_jobs_wait_until = world.now;
    world.run_until("it leads", |world| world.leader() == Some(3));
    assert_eq!(generation(&world), before, "it has taken a trimmed entry for damage");
    world.settle();
}

#[test]
fn a_leader_keeps_no_log_for_an_absent_follower_once_the_log_has_its_share_of_the_disk() {
    let kept_entries = |log_bytes| {
        let mut world = five_that_keep_much_log();
        world.nodes[0].disk.space.set(Some(Space { bytes: 32 << 20, free_bytes: 16 << 20, log_bytes }));
        world.cut(&[4]);
        world.write(1000);
        world.directory(0).entries.len()
    };
    assert!(kept_entries(1 << 20) > 1000);
    assert!(kept_entries(11 << 20) < 500);
}

#[test]
fn a_follower_that_keeps_up_needs_no_snapshot_however_little_log_is_kept() {
    // A whole checkpoint passes while entries are held back from the lazy followers.
    let mut world = World::five_with(Settings {
        retained_log_bytes: 0,
        message_bytes: 64_000,
        memory_bytes: 16 << 20,
        ..small_settings()
    });
    let installed = |world: &World| (0..5).map(|node| snapshots_installed(world, node)).sum::<u64>();
    let before = installed(&world);
    world.write(1500);
    assert_eq!(installed(&world), before);
}

/// A leader keeps old entries and segments for a follower for ten seconds.
fn five_that_erase_soon() -> World {
    let erase_within = Duration::from_secs(320);
    World::five_with(Settings { retained_log_bytes: 1 << 30, erase_within, ..small_settings() })
}

#[test]
fn a_leader_keeps_entries_for_an_absent_follower_only_for_a_part_of_the_time_for_erasure() {
    let mut world = five_that_erase_soon();
    world.cut(&[4]);
    world.write(300);
    assert!(world.directory(0).entries.len() > 300);
    world.run(20_000);
    assert_eq!(world.directory(0).entries.len(), 0);
    world.cut(&[]);
    world.settle();
}

#[test]
fn a_leader_keeps_the_segments_of_a_stalled_snapshot_only_for_a_part_of_the_time_for_erasure() {
    let mut world = five_that_erase_soon();
    world.write(200);
    world.loses = Box::new(|_, _, name| name == "chunk");
    world.restart_with(4, DataDirectory::default());
    world.run(1000);
    world.cut(&[4]);
    world.write(500);
    let segments = |world: &World, node| Vec::from_iter(world.directory(node).segments.into_keys());
    world.run(4000);
    assert_ne!(segments(&world, 0), segments(&world, 1));
    world.run(20_000);
    assert_eq!(segments(&world, 0), segments(&world, 1));
    assert_eq!(world.directory(0).entries.len(), 0);
    world.cut(&[]);
    world.settle();
}

#[test]
fn a_snapshot_ends_under_endless_writes_though_the_disk_can_keep_no_log_for_it() {
    let mut world = World::five_with(Settings { snapshot_bytes_per_second: 2000, ..small_settings() });
    world.write(3000);
    world.nodes[0].disk.space.set(Some(Space { bytes: 32 << 20, free_bytes: 16 << 20, log_bytes: 11 << 20 }));
    world.restart_with(4, DataDirectory::default());
    let (confirmed, deadline) = (world.confirmed.len(), world.now + Duration::from_secs(2));
    world.run_until("the follower has caught up", |world| {
        assert!(world.now < deadline, "every snapshot is outrun");
        if !world.replica(0).is_tail_full() {
            (0..8).for_each(|_| world.propose(0));
        }
        snapshots_installed(world, 4) > 0 && world.view(4).applied >= world.view(0).checkpointed
    });
    assert!(world.confirmed.len() > confirmed + 100, "the writes have stood still");
    world.settle();
}

#[test]
fn a_snapshot_goes_on_when_the_disk_has_room_again() {
    let mut world = World::five();
    world.write(200);
    world.use_up_disk(4, true);
    world.restart_with(4, DataDirectory::default());
    world.run(2000);
    assert_eq!(snapshots_installed(&world, 4), 0);
    assert!(world.sent.contains_key("want-chunk"));
    world.use_up_disk(4, false);
    world.run(500);
    assert_eq!(snapshots_installed(&world, 4), 1);
}

#[test]
fn a_follower_that_has_had_a_snapshot_goes_on_with_the_log_though_another_would_be_shorter() {
    let mut world = five_that_keep_much_log();
    world.write(200);
    world.loses = Box::new(|_, _, name| name == "chunk");
    world.restart_with(4, DataDirectory::default());
    world.write(500);
    // The first entries after the snapshot are lost, so the leader has to choose again.
    world.loses = Box::new(|_, to, name| to == 4 && name == "append");
    world.run_until("the snapshot is installed", |world| snapshots_installed(world, 4) == 1);
    world.run(300);
    world.cut(&[]);
    world.settle();
    assert_eq!(snapshots_installed(&world, 4), 1);
}

#[test]
fn an_idle_leader_cleans_full_disks_only_while_no_snapshot_advances() {
    let mut world = World::five();
    // The snapshot must have more chunks than are taken below.
    world.write(800);
    world.loses = Box::new(|_, _, name| name == "chunk");
    world.restart_with(4, DataDirectory::default());
    world.run(8000);
    assert_eq!(world.view(0).checkpointed, world.view(0).committed, "the shard is not idle");
    world.nodes[4].has_stuck_pages = true;
    world.cut(&[]);
    world.run_until("chunks are taken", |world| world.sent.get("want-chunk") > Some(&2));
    world.run(5);
    let full = Space { bytes: 1 << 30, free_bytes: 30_000, log_bytes: 0 };
    (1..4).for_each(|node| world.nodes[node].disk.space.set(Some(full)));
    let checkpoints = world.view(0).counters.checkpoints;
    world.run(400);
    assert_eq!(world.view(0).counters.checkpoints, checkpoints, "the snapshot has lost its log");
    world.run(1000);
    assert!(world.view(0).counters.checkpoints > checkpoints, "a stalled snapshot holds up the cleaning");
}
