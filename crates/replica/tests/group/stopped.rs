//! Which of a shard's stopped replicas a rescue takes, and when it calls that intact. Node 0 leads at first.

use loom_replica::BestReplica;

use crate::disk::DataDirectory;
use crate::lineages::salvaged;
use crate::restarts::ALL;
use crate::world::{Machine, NODES, World, id, small_settings};

/// The node whose replica is taken, whether that is proven intact, and whether it has every confirmed write.
fn rescue(world: &World, nodes: &[usize]) -> Option<(usize, bool, bool)> {
    let best = world.best_stopped(nodes.iter().copied())?;
    Some((best.node()[1..].parse().unwrap(), best.doubts.is_empty(), world.has_all_confirmed(&best)))
}

fn doubts(best: Option<BestReplica>) -> String {
    best.unwrap().doubts.join("; ")
}

fn with_writes_on_three() -> World {
    let mut world = World::five();
    world.cut(&[3, 4]);
    world.write(5);
    world
}

#[test]
fn any_three_disks_of_five_are_intact_and_no_two_are() {
    let world = with_writes_on_three();
    assert_eq!(rescue(&world, &[3, 4, 2]), Some((2, true, true)));
    assert_eq!(rescue(&world, &[3, 2]), Some((2, false, true)));
    assert_eq!(rescue(&world, &[3, 4]), Some((3, false, false)));
    assert_eq!(rescue(&world, &[3, 4, 4, 3]), Some((3, false, false)), "a disk that is given twice counts twice");
    assert_eq!(rescue(&world, &[5]), None);
}

#[test]
fn a_disk_that_is_known_to_be_old_vouches_for_nothing() {
    for has_rebooted_since in [false, true] {
        let mut world = World::five();
        let before = world.directory(2);
        world.cut(&[3, 4]);
        world.write(5);
        world.cut(&[0, 1]);
        world.restart_with(2, before);
        if has_rebooted_since {
            world.run(100);
            world.power_off(2);
        }
        assert!(matches!(rescue(&world, &[2, 3, 4]), Some((_, false, false))));
    }
}

#[test]
fn a_disk_whose_node_has_since_rejoined_with_another_vouches_for_nothing() {
    let mut world = World::five();
    let first = world.change_machine(2, Machine::default());
    world.settle();
    world.cut(&[3, 4]);
    world.write(5);
    world.change_machine(2, first);
    assert!(matches!(rescue(&world, &[2, 3, 4]), Some((_, false, false))));
}

#[test]
fn the_best_replica_is_taken_though_the_others_do_not_know_it_as_a_member() {
    let mut world = World::five();
    world.cut(&[3, 4]);
    world.replica(0).replace_replica(id(3), id(5)).unwrap();
    world.run_until("node 3 has left", |world| !world.members.contains(id(3)));
    world.write(5);
    world.run(300);
    assert_eq!(rescue(&world, &[3, 4, 5]), Some((5, false, true)), "a former member vouches for it");
    assert_eq!(rescue(&world, &[3, 4, 5, 0]).map(|(_, is_intact, _)| is_intact), Some(true));
}

#[test]
fn a_replica_that_is_taking_a_snapshot_vouches_for_a_log_that_reaches_that() {
    let mut world = World::five();
    world.cut(&[3, 4]);
    world.write(500);
    world.cut(&[3]);
    world.run_until("it has given up its log", |world| world.directory(4).entries.is_empty());
    world.stop(4);
    assert_eq!(rescue(&world, &[0, 3, 4]), Some((0, true, true)));
    assert_eq!(rescue(&world, &[3, 4]), Some((3, false, false)));
}

#[test]
fn a_snapshot_that_is_ahead_of_its_log_is_said_to_hold_events_in_part() {
    let mut world = World::five();
    world.cut(&[3, 4]);
    // Under steady writes, checkpoints image some that they don't cover.
    world.write(500);
    world.loses = Box::new(|from, to, name| from == 3 || to == 3 || to == 4 && name == "append");
    world.run_until("it has a snapshot", |world| {
        world.propose(0);
        world.view(4).counters.snapshots_installed == 1
    });
    world.cut(&[3, 4]);
    world.run(100);
    assert!(world.directory(4).entries.is_empty());
    assert!(doubts(world.best_stopped([3, 4])).contains("some events in part"));
}

#[test]
fn a_damaged_replica_gives_way_to_a_sound_one_and_is_taken_if_none_is_left() {
    let mut world = World::five();
    world.write(500);
    world.run(5000);
    world.cut(&[3, 4]);
    world.write(1);
    for node in [0, 1, 2] {
        let mut directory = world.nodes[node].disk.directory.borrow_mut();
        directory.rotten_segments = directory.segments.keys().map(|&segment| (segment, 0)).collect();
    }
    assert_eq!(rescue(&world, &ALL), Some((3, false, false)));
    assert!(doubts(world.best_stopped([0, 1, 2])).contains("is damaged, and lost"));
}

#[test]
fn an_only_replica_with_a_gap_in_its_log_gives_what_comes_before() {
    let mut world = World::founding(1, 1, small_settings());
    world.write(10);
    world.run(5000);
    world.write(3);
    world.stop(0);
    assert_eq!(rescue(&world, &[0]), Some((0, true, true)));
    let DataDirectory { entries, .. } = world.directory(0);
    world.nodes[0].disk.directory.borrow_mut().entries.remove(entries.keys().nth_back(1).unwrap());
    assert_eq!(rescue(&world, &[0]), Some((0, false, false)));
}

#[test]
fn disks_from_before_a_salvage_are_not_taken_and_vouch_for_nothing() {
    let (mut world, machines) = salvaged(5);
    machines.into_iter().enumerate().for_each(|(node, machine)| drop(world.change_machine(node, machine)));
    assert!(matches!(rescue(&world, &ALL), Some((3 | 4, false, true))));
}

#[test]
fn the_disks_of_a_copy_that_has_gone_its_own_way_are_named() {
    let roomy = loom_replica::Settings { checkpoint_log_bytes: 1 << 20, ..small_settings() };
    let [mut world, mut copy] = [(); 2].map(|()| World::five_with(roomy.clone()));
    copy.random.0 = 7;
    for world in [&mut world, &mut copy] {
        world.write(5);
        world.settle();
    }
    world.power_off(4);
    world.nodes[4].disk.directory.replace(copy.directory(4));
    assert!(doubts(world.best_stopped(0..NODES)).contains("has another history"));
}

/// Nodes 0 to 2 are given as they were before the last writes, and node 3 as it is, but with damaged pages.
#[test]
fn old_copies_are_not_intact_beside_a_damaged_disk_that_knows_of_later_commits() {
    let mut world = World::five();
    world.write(500);
    world.run(5000);
    let copies = [0, 1, 2].map(|node| world.directory(node));
    world.write(3);
    world.run(300);
    ALL.into_iter().for_each(|node| world.power_off(node));
    copies.into_iter().enumerate().for_each(|(node, copy)| drop(world.nodes[node].disk.directory.replace(copy)));
    let segments = world.directory(3).segments;
    world.nodes[3].disk.directory.borrow_mut().rotten_segments = segments.keys().map(|&it| (it, 0)).collect();
    assert!(matches!(rescue(&world, &[0, 1, 2, 3]), Some((0..3, false, false))));
}

/// Both have long since trimmed the entries in which they differ.
#[test]
fn a_copy_that_was_started_elsewhere_is_named_however_long_ago_that_was() {
    let [mut world, mut copy] = [(); 2].map(|()| World::five());
    ALL.into_iter().for_each(|node| copy.power_off(node));
    ALL.into_iter().for_each(|node| copy.start(node));
    copy.run_until("the copy has a leader", |copy| copy.leader().is_some());
    for (world, writes) in [(&mut world, 100), (&mut copy, 1000)] {
        world.write(writes);
        world.run(5000);
    }
    for node in [2, 3, 4] {
        world.power_off(node);
        world.nodes[node].disk.directory.replace(copy.directory(node));
    }
    assert!(doubts(world.best_stopped(ALL)).contains("the disk of n0 has another history"));
}
