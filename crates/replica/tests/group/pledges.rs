//! Recovery elections in which node 4 can't take the winner's log.

use loom_replica::RecoveryStatus;

use crate::disk::DataDirectory;
use crate::restarts::{ALL, assert_stuck, reboot};
use crate::world::World;

/// These followers' disks are used up, and they have missed writes. Then all five reboot.
fn rebooted_with_full_disks(full: &[usize]) -> World {
    let mut world = World::five();
    full.iter().for_each(|&node| world.use_up_disk(node, true));
    world.write(100);
    reboot(&mut world, &ALL);
    world
}

#[test]
fn followers_with_full_disks_hold_up_no_recovery_election_and_catch_up_later() {
    for full in [&[4][..], &[3, 4]] {
        let mut world = rebooted_with_full_disks(full);
        world.write(5);
        assert_eq!(world.recovery_status(4), Some(RecoveryStatus::Unverified));
        full.iter().for_each(|&node| world.use_up_disk(node, false));
        world.settle();
    }
}

#[test]
fn a_follower_that_needs_a_snapshot_holds_up_no_recovery_election() {
    let mut world = World::five();
    world.write(200);
    world.loses = Box::new(|_, _, name| name == "chunk");
    world.restart_with(4, DataDirectory::default());
    reboot(&mut world, &ALL);
    world.write(5);
    world.cut(&[]);
    world.settle();
}

#[test]
fn nothing_is_committed_without_the_pledge_of_a_full_follower() {
    let mut world = rebooted_with_full_disks(&[4]);
    world.loses = Box::new(|_, _, name| name == "pledge");
    assert_stuck(&mut world);
}

#[test]
fn no_pledge_is_given_for_an_entry_that_could_still_be_lost() {
    let mut world = rebooted_with_full_disks(&[3, 4]);
    world.loses = Box::new(|_, to, name| to < 3 && name == "append");
    assert_stuck(&mut world);
    assert_eq!(world.sent.get("pledge"), None);
}

/// More disks are lost than the group tolerates, and only the pledge tells of that.
#[test]
fn a_replica_that_has_pledged_an_entry_votes_for_no_log_without_it() {
    let mut world = rebooted_with_full_disks(&[4]);
    let before = ALL.map(|node| world.directory(node));
    world.write(5);
    ALL.into_iter().for_each(|node| world.power_off(node));
    (0..4).for_each(|node| world.restart_with(node, before[node].clone()));
    world.start(4);
    assert_stuck(&mut world);
}
