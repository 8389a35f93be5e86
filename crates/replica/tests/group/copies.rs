//! A second group that was started from copies of the first one's disks, and whose messages reach the first.

use loom_replica::{Kinship, RecoveryStatus};

use crate::restarts::{ALL, reboot};
use crate::world::World;

/// A copy that has been used and rebooted `reboots` times, so that it is ahead in terms and in entries.
fn with_a_copy(reboots: usize) -> (World, World) {
    let original = World::five();
    let mut copy = original.copy(7);
    for _ in 0..reboots {
        copy.write(30);
        reboot(&mut copy, &ALL);
    }
    copy.write(30);
    copy.settle();
    (original, copy)
}

/// Each side's messages reach the other too, whoever has those names there.
fn run_together(original: &mut World, copy: &mut World, milliseconds: u64) {
    for _ in 0..milliseconds * 2 {
        (original.overheard, copy.overheard) = (Some(Vec::new()), Some(Vec::new()));
        original.step();
        copy.step();
        original.overhear(copy.overheard.take().unwrap());
        copy.overhear(original.overheard.take().unwrap());
    }
}

/// Neither side changes its leader or its term, doubts a disk or loses a write.
fn assert_that_they_ignore_each_other(original: &mut World, copy: &mut World) {
    let look = |world: &World| (world.leader(), ALL.map(|node| (world.view(node).term, world.recovery_status(node))));
    let before = (look(original), look(copy));
    run_together(original, copy, 3000);
    assert_eq!((look(original), look(copy)), before);
    for world in [original, copy] {
        world.write(5);
        world.settle();
    }
}

fn kinship(a: &mut World, b: &mut World) -> Kinship {
    let (a, b) = (a.replica(1).history(), b.replica(1).history());
    a.judge(None, &b).max(b.judge(None, &a))
}

#[test]
fn an_original_that_has_gone_on_ignores_its_copy() {
    for (reboots, writes) in [(0, 1), (0, 300), (3, 1), (3, 300)] {
        let (mut original, mut copy) = with_a_copy(reboots);
        original.write(writes);
        original.settle();
        assert_eq!(kinship(&mut original, &mut copy), Kinship::Diverged);
        assert_that_they_ignore_each_other(&mut original, &mut copy);
    }
}

#[test]
fn an_original_that_was_idle_ignores_its_copy() {
    for reboots in [0, 3] {
        let (mut original, mut copy) = with_a_copy(reboots);
        assert_eq!(kinship(&mut original, &mut copy), Kinship::Ahead);
        let before = (original.leader(), ALL.map(|node| original.view(node).term));
        run_together(&mut original, &mut copy, 1000);
        assert_eq!((original.leader(), ALL.map(|node| original.view(node).term)), before);
        original.write(5);
        original.settle();
    }
}

#[test]
fn two_sides_that_have_both_rebooted_ignore_each_other() {
    for (original_reboots, copy_reboots) in [(1, 0), (1, 3), (4, 0)] {
        let (mut original, mut copy) = with_a_copy(copy_reboots);
        for _ in 0..original_reboots {
            reboot(&mut original, &ALL);
            original.settle();
        }
        assert_that_they_ignore_each_other(&mut original, &mut copy);
    }
}

#[test]
fn an_original_that_comes_back_beside_its_copy_keeps_its_own_writes() {
    for reboots in [0, 3] {
        let (mut original, mut copy) = with_a_copy(reboots);
        original.write(3);
        original.settle();
        reboot(&mut original, &ALL);
        run_together(&mut original, &mut copy, 3000);
        assert!(ALL.iter().all(|&node| original.recovery_status(node) == Some(RecoveryStatus::Trusted)));
        assert_that_they_ignore_each_other(&mut original, &mut copy);
    }
}

#[test]
fn branches_outlast_checkpoints_restarts_and_snapshots() {
    let mut world = World::five();
    for _ in 0..3 {
        reboot(&mut world, &ALL);
        world.write(300);
    }
    world.restart_with(4, Default::default());
    world.settle();
    reboot(&mut world, &ALL);
    world.settle();
    let history = world.replica(0).history();
    assert_eq!(history.branch_count(), 4);
    for node in ALL {
        world.kill(node);
        world.start(node);
        // Before it has applied anything.
        assert_eq!(world.replica(node).history().judge(None, &history), Kinship::Shared);
        assert_eq!(world.replica(node).history().branch_count(), 4);
    }
}
