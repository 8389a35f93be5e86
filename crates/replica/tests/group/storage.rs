//! Checkpoints, trimming, and disks that are full or damaged.

use loom_replica::RecoveryStatus;

use crate::disk::DataDirectory;
use crate::world::World;

#[test]
fn the_log_stays_bounded_even_with_a_dead_follower() {
    let mut world = World::five();
    world.kill(4);
    for _ in 0..20 {
        world.write(100);
        assert!((0..4).all(|node| world.directory(node).entries.len() < 200));
    }
    world.start(4);
    world.settle();
    assert_eq!(world.view(4).counters.snapshots_installed, 1);
}

#[test]
fn an_idle_group_writes_nothing() {
    let mut world = World::five();
    world.run(5000);
    let marks = |world: &World| Vec::from_iter(world.nodes.iter().map(|node| *node.disk.rollback_guard.borrow()));
    let (before, checkpoints) = (marks(&world), world.view(0).counters.checkpoints);
    world.run(20_000);
    assert_eq!((marks(&world), world.view(0).counters.checkpoints), (before, checkpoints));
    assert!(world.directory(0).entries.is_empty());
}

#[test]
fn replay_over_a_half_finished_checkpoint_is_right() {
    let mut world = World::five();
    for pages in 0..20 {
        world.run_until("a checkpoint starts", |world| {
            world.propose(0);
            !world.nodes[1].disk.page_jobs.borrow().is_empty()
        });
        world.nodes[1].disk.do_page_job(pages);
        world.stop(1);
        world.start(1);
        world.settle();
    }
}

#[test]
fn a_checkpoint_ahead_of_the_log_means_known_stale() {
    let mut world = World::five();
    let old = world.directory(1);
    world.write(200);
    world.power_off(1);
    world.restart_with(1, DataDirectory { state: old.state, entries: old.entries, ..world.directory(1) });
    assert_eq!(world.recovery_status(1), Some(RecoveryStatus::Stale));
    world.settle();
}

#[test]
fn a_leader_that_reads_a_damaged_page_is_rebuilt() {
    let mut world = World::five();
    world.write(200);
    world.run(5000);
    let key = world.directory(0).pages.into_keys().next().unwrap();
    world.nodes[0].disk.directory.borrow_mut().rotten_pages.insert(key.clone());
    assert!(world.replica(0).pages().read(&key).is_err());
    world.step();
    assert_eq!((world.leader(), world.recovery_status(0)), (None, Some(RecoveryStatus::Stale)));
    world.settle();
}

#[test]
fn damage_to_a_page_that_nobody_reads_is_found_and_repaired() {
    let mut world = World::five();
    world.write(200);
    world.run(5000);
    for node in [0, 3] {
        let (key, _) = world.directory(node).pages.pop_last().unwrap();
        world.nodes[node].disk.directory.borrow_mut().rotten_pages.insert(key);
    }
    world.run(20_000);
    assert!([0, 3].iter().all(|&node| world.view(node).counters.snapshots_installed == 1));
    world.settle();
}

#[test]
fn the_scrub_waits_while_the_shard_has_a_bare_quorum() {
    for rotten in [0, 1] {
        let mut world = World::five();
        world.write(200);
        world.run(5000);
        world.cut(&[3, 4]);
        world.run(1000);
        let (key, _) = world.directory(rotten).pages.pop_last().unwrap();
        world.nodes[rotten].disk.directory.borrow_mut().rotten_pages.insert(key);
        world.run(30_000);
        assert_eq!((world.leader(), world.recovery_status(rotten)), (Some(0), Some(RecoveryStatus::Trusted)));
        world.cut(&[]);
        world.run_until("the replica is rebuilt", |world| world.view(rotten).counters.snapshots_installed == 1);
        world.settle();
    }
}

#[test]
fn a_damaged_replica_keeps_its_files_while_the_others_are_away() {
    let mut world = World::five();
    world.write(200);
    world.cut(&[1]);
    world.restart_with(1, DataDirectory { record: Some(Default::default()), ..world.directory(1) });
    world.run(20_000);
    assert!(!world.directory(1).pages.is_empty());
    world.cut(&[]);
    world.settle();
}

#[test]
fn a_leader_with_a_full_disk_steps_down_and_follows_when_there_is_room() {
    let mut world = World::five();
    world.nodes[0].is_full = true;
    world.write(20);
    assert!(world.leader() != Some(0) && world.view(0).disk_trouble.is_some());
    world.nodes[0].is_full = false;
    world.settle();
}
