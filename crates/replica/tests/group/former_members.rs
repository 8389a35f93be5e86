//! Where changes of members meet old disks, blackouts and lost zones.

use loom_replica::RecoveryStatus;

use crate::disk::DataDirectory;
use crate::world::{Machine, World, id, small_settings};

fn three() -> World {
    let mut world = World::founding(1, 3, small_settings());
    world.write(10);
    world.settle();
    world
}

fn replace(world: &mut World, old: usize, new: usize) {
    world.run_until("the change begins", |world| {
        world.leader().is_some_and(|leader| world.replica(leader).replace_replica(id(old), id(new)).is_ok())
    });
    world.run_until("it is replaced", |world| !world.members.contains(id(old)));
    world.settle();
    world.run(1000);
}

/// Nodes 0, 1 and 2 have been replaced by 5, 6 and 7, while node 2 was down. Also returns an image of node 1 from before that.
fn moved_on() -> (World, DataDirectory) {
    let mut world = three();
    let image = world.directory(1);
    world.kill(2);
    [(2, 5), (1, 6), (0, 7)].into_iter().for_each(|(old, new)| replace(&mut world, old, new));
    world.write(10);
    (world, image)
}

/// Starts the old group, with node 1 on its image, where it hears nothing of the new one.
fn revive(world: &mut World, image: DataDirectory) {
    world.cut(&[0, 1, 2]);
    world.power_off(1);
    world.restart_with(1, image);
    world.start(2);
}

fn assert_old_group_elects_nobody(world: &mut World) {
    for _ in 0..200 {
        world.run(100);
        for node in (0..3).filter(|&node| world.nodes[node].replica.is_some()) {
            assert_eq!(world.view(node).counters.elections, 0, "node {node} has led the old group");
        }
    }
}

#[test]
fn an_old_image_of_a_removed_member_does_not_revive_its_group() {
    for reboots in [false, true] {
        let (mut world, image) = moved_on();
        if reboots {
            world.power_off(0);
            world.start(0);
        }
        revive(&mut world, image);
        assert_old_group_elects_nobody(&mut world);
    }
}

#[test]
fn a_tombstone_outlives_the_empty_replicas_that_are_made_over_it() {
    let (mut world, image) = moved_on();
    world.cut(&[0, 1, 2]);
    for _ in 0..3 {
        world.start(2);
        world.run_until("node 0 is asked", |world| world.nodes[0].replica.is_some());
        world.kill(2);
        world.run_until("its empty replica goes", |world| world.nodes[0].replica.is_none());
    }
    revive(&mut world, image);
    assert_old_group_elects_nobody(&mut world);
}

#[test]
fn a_commit_that_is_known_by_hearsay_stands_in_for_a_lost_tombstone() {
    let (mut world, image) = moved_on();
    let leader = world.leader().unwrap();
    world.gossiped_commit = world.replica(leader).history().end();
    world.restart_with(0, DataDirectory::default());
    revive(&mut world, image);
    assert_old_group_elects_nobody(&mut world);
}

#[test]
fn a_left_over_replica_erases_itself_once_it_hears_who_the_voters_are() {
    for is_damaged in [false, true] {
        let (mut world, _) = moved_on();
        if is_damaged {
            world.nodes[2].disk.directory.borrow_mut().record = Some("damaged".into());
        }
        world.start(2);
        world.run(10_000);
        assert!(world.nodes[2].replica.is_some());
        world.gossiped_voters = world.members.voters.clone();
        world.run_until("it erases itself", |world| world.nodes[2].replica.is_none());
        assert!(world.directory(2).entries.is_empty() && world.directory(2).segments.is_empty());
    }
}

#[test]
fn the_old_machine_of_a_node_that_was_replaced_and_taken_back_does_not_vote() {
    let mut world = three();
    let first = world.change_machine(2, Machine::default());
    world.settle();
    world.kill(2);
    replace(&mut world, 2, 5);
    world.loses = Box::new(|_, to, name| to == 2 && name == "removed");
    world.start(2);
    replace(&mut world, 5, 2);

    world.kill(1);
    world.write(10);
    world.kill(0);
    world.change_machine(2, first);
    world.start(1);
    world.run(10_000);
    assert_eq!(world.leader(), None);
    world.start(0);
    world.write(1);
    world.settle();
}

/// Node 5 takes the place of node 4, and both are in the zone of node 3.
#[test]
fn a_zone_or_any_two_machines_may_be_lost_at_each_step_of_a_replacement() {
    let pairs = (0..6).flat_map(|one| (0..one).map(move |other| vec![one, other]));
    for lost in pairs.chain([vec![3, 4, 5], vec![0, 4, 5]]) {
        for steps in 0..30 {
            let mut world = World::five();
            world.replica(0).replace_replica(id(4), id(5)).unwrap();
            world.run_until("the learner has rejoined", |world| {
                world.recovery_status(5) == Some(RecoveryStatus::Trusted)
            });
            let flushed = world.replica(0).flushed();
            world.run_until("it is to be a voter", |world| world.replica(0).flushed() > flushed);
            (0..steps).for_each(|_| world.step());
            lost.iter().for_each(|&node| world.kill(node));
            world.write(1);
        }
    }
}

#[test]
fn two_disks_may_be_lost_in_a_blackout_just_as_a_removed_replica_has_erased_itself() {
    let mut world = World::five();
    [2, 3, 5].into_iter().for_each(|node| world.nodes[node].flush_delay = 300);
    world.replica(0).replace_replica(id(4), id(5)).unwrap();
    world.run_until("the old replica erases itself", |world| world.nodes[4].replica.is_none());
    (0..6).for_each(|node| world.power_off(node));
    world.run(10);
    [0, 1].into_iter().for_each(|node| world.restart_with(node, DataDirectory::default()));
    (2..6).for_each(|node| world.start(node));
    world.write(1);
    world.settle();
}

#[test]
fn machines_that_boot_once_with_old_volumes_do_not_take_their_right_ones_for_old() {
    let mut world = World::five();
    let images = [0, 1, 2].map(|node| world.directory(node));
    world.write(10);
    (0..5).for_each(|node| world.power_off(node));
    world.run(10);
    let right = [0, 1, 2].map(|node| world.directory(node));
    images.into_iter().enumerate().for_each(|(node, image)| world.restart_with(node, image));
    world.run(2000);
    for (node, directory) in right.into_iter().enumerate() {
        world.restart_with(node, directory);
        assert_eq!(world.recovery_status(node), Some(RecoveryStatus::Unverified));
    }
    [3, 4].into_iter().for_each(|node| world.start(node));
    world.write(1);
    world.settle();
}

/// An image of node 1 with its memory, and so with its rollback guard. Node 1 then commits with node 0 alone, and goes back to it.
fn resume_image(world: &mut World) {
    let image = Machine { directory: world.directory(1), rollback_guard: *world.nodes[1].disk.rollback_guard.borrow() };
    world.plan_transfer(0, 2).unwrap();
    world.run_until("node 2 leads", |world| world.leader() == Some(2));
    (0..10).for_each(|_| world.write(1));
    world.kill(2);
    world.write(10);
    world.kill(0);
    world.change_machine(1, image);
    world.start(2);
    world.run(10_000);
    assert_eq!(world.leader(), None);
}

#[test]
fn an_image_with_its_guard_is_exposed_by_a_fellow_that_has_seen_more() {
    let mut world = three();
    resume_image(&mut world);
    assert_eq!(world.recovery_status(1), Some(RecoveryStatus::Stale));
    world.start(0);
    world.write(1);
    world.settle();
}

/// The limit that the guarantees state. Nodes 1 and 2 start from the very same machines, whether or not node 1 has confirmed
/// more since its image. If it has not, they must go on. So they can be stopped only by a replica that knows better.
#[test]
fn an_image_with_its_guard_is_believed_only_while_no_replica_that_knows_of_later_writes_is_heard() {
    for has_confirmed_more in [false, true] {
        let mut world = three();
        world.kill(2);
        let rollback_guard = *world.nodes[1].disk.rollback_guard.borrow();
        let image = Machine { directory: world.directory(1), rollback_guard };
        if has_confirmed_more {
            world.write(10);
            world.change_machine(1, image);
            world.run_until("it is exposed", |world| world.recovery_status(1) == Some(RecoveryStatus::Stale));
            world.start(2);
        } else {
            world.kill(0);
            world.change_machine(1, image);
            world.start(2);
            world.write(1);
            world.start(0);
        }
        world.write(1);
        world.settle();
    }
}

/// The other side of that limit. Nodes 1 and 2 are just as they were in the world above in which nothing more was confirmed.
#[test]
#[should_panic(expected = "the leader of 3 lost")]
fn what_such_an_image_has_confirmed_since_is_lost_if_no_such_replica_is_heard() {
    let mut world = three();
    world.kill(2);
    let image = Machine { directory: world.directory(1), rollback_guard: *world.nodes[1].disk.rollback_guard.borrow() };
    world.write(10);
    world.kill(0);
    world.change_machine(1, image);
    world.start(2);
    world.write(1);
}

#[test]
fn an_old_group_that_has_gone_on_beside_a_wiped_member_is_known_for_a_revival() {
    let mut real = World::five();
    let mut old = real.copy(2);
    old.restart_with(4, DataDirectory::default());
    let [real, old] = [&mut real, &mut old].map(|world| {
        world.write(5);
        world.replica(world.leader().unwrap()).history()
    });
    assert!(old.is_revival_of(&real) && !real.is_revival_of(&old));
}

#[test]
fn a_follower_exposes_the_image_of_a_follower_that_it_never_hears() {
    let mut world = three();
    world.run(1000);
    let image = Machine { directory: world.directory(1), rollback_guard: None };
    for _ in 0..10 {
        world.write(1);
        world.run(200);
    }
    (0..3).for_each(|node| world.kill(node));
    world.change_machine(1, image);
    world.start(2);
    let end = world.replica(1).unverified_mark().unwrap();
    assert!(world.replica(2).sightings().expose(end));
}

#[test]
fn an_uncommitted_entry_on_a_lost_disk_makes_no_revival_of_the_real_shard() {
    let mut world = World::five();
    (1..5).for_each(|node| world.kill(node));
    world.propose(0);
    world.run(20);
    let [mut real, mut copy] = [2, 3].map(|seed| world.copy(seed));
    real.kill(0);
    real.run(3000);
    real.declare_lost(&[1, 2, 3, 4], &[0]);
    let [real, copy] = [&mut real, &mut copy].map(|world| {
        world.write(5);
        world.replica(world.leader().unwrap()).history()
    });
    assert!(!real.is_revival_of(&copy));
}

#[test]
fn a_follower_that_has_yet_to_hear_of_a_branchs_commit_knows_what_it_parts_from() {
    let mut real = World::five();
    let (mut copy, earlier) = (real.copy(2), real.replica(0).history());
    real.write(5);
    copy.run_until("a branch is committed", |copy| (0..5).any(|node| copy.replica(node).history().branch_count() == 1));
    let follower = (copy.leader().unwrap() + 1) % 5;
    let (history, branch) = (copy.replica(follower).history(), copy.replica(follower).open_branch().unwrap());
    let leaders = copy.replica(copy.leader().unwrap()).history();
    let others = [real.replica(0).history(), earlier, leaders];
    assert_eq!(others.map(|other| history.would_part_from(branch, &other)), [true, false, false]);
}
