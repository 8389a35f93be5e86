//! Recovery elections and rejoins while node 4 can't take the leader's log.

use std::time::Duration;

use loom_replica::{RecoveryStatus, Settings};

use crate::disk::DataDirectory;
use crate::lineages::salvaged;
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

#[test]
fn a_follower_with_a_full_disk_holds_up_no_rejoin() {
    for (full, rebooted) in [(&[4][..], &[2, 3][..]), (&[4], &[0, 1]), (&[3, 4], &[2]), (&[3, 4], &[0])] {
        let mut world = World::five();
        full.iter().for_each(|&node| world.use_up_disk(node, true));
        world.write(100);
        reboot(&mut world, rebooted);
        world.write(5);
        full.iter().for_each(|&node| world.use_up_disk(node, false));
        world.settle();
    }
}

#[test]
fn a_follower_that_has_pledged_holds_up_no_later_rejoin() {
    let mut world = rebooted_with_full_disks(&[4]);
    world.write(5);
    let leader = world.leader().unwrap();
    reboot(&mut world, &[(leader + 1) % 4, (leader + 2) % 4]);
    world.write(5);
}

#[test]
fn a_leader_keeps_its_term_if_no_recovery_election_would_let_it_commit() {
    // A voter is away, or too few disks have room.
    for (full, away, wiped) in [(&[4][..], &[3][..], &[2][..]), (&[2, 3, 4], &[], &[1])] {
        let mut world = World::five();
        full.iter().for_each(|&node| world.use_up_disk(node, true));
        world.run(300);
        world.cut(away);
        wiped.iter().for_each(|&node| world.restart_with(node, DataDirectory::default()));
        assert_stuck(&mut world);
        assert_eq!(world.leader(), Some(0));
    }
}

/// Whether a write is confirmed within half a minute after all five have rebooted.
fn writes_after_a_reboot(mut world: World) -> bool {
    reboot(&mut world, &ALL);
    writes_soon(world)
}

/// Whether a write is confirmed within half a minute.
fn writes_soon(mut world: World) -> bool {
    let confirmed = world.confirmed.len();
    (0..300).any(|_| {
        ALL.into_iter().for_each(|node| world.propose(node));
        world.run(100);
        world.confirmed.len() > confirmed
    })
}

#[test]
fn an_empty_follower_pledges_in_a_shard_that_was_once_salvaged() {
    let (mut world, _) = salvaged(5);
    world.use_up_disk(0, true);
    world.loses = Box::new(|_, _, name| name == "chunk");
    world.restart_with(0, DataDirectory::default());
    assert!(writes_after_a_reboot(world));
}

#[test]
fn a_full_disk_from_before_a_salvage_holds_up_no_recovery_election() {
    // A leader that had to send a snapshot would have it give that log up.
    let mut world = World::five_with(Settings::default());
    let before = world.directory(4);
    ALL.into_iter().take(3).for_each(|node| world.restart_with(node, DataDirectory::default()));
    world.salvage();
    world.write(5);
    world.settle();
    world.use_up_disk(4, true);
    world.restart_with(4, before);
    assert!(writes_after_a_reboot(world), "raft-5: four sound replicas confirm nothing");
}

#[test]
fn a_log_with_writes_that_a_salvage_gave_up_is_rebuilt_though_its_replica_has_pledged() {
    for writes_after in [2, 30, 300] {
        let (mut world, mut machines) = salvaged(writes_after);
        world.use_up_disk(0, true);
        world.change_machine(0, machines.swap_remove(0));
        reboot(&mut world, &ALL);
        world.write(5);
        assert!(world.sent.contains_key("pledge"));
        reboot(&mut world, &[0]);
        world.use_up_disk(0, false);
        world.settle();
    }
}

#[test]
fn a_disk_that_fails_every_write_holds_up_no_recovery_election() {
    let mut world = World::five();
    world.nodes[4].is_full = true;
    assert!(writes_after_a_reboot(world), "four sound replicas confirm nothing");
}

#[test]
fn an_election_ends_although_a_voter_that_it_needs_takes_nine_seconds_for_each_flush() {
    for reboots in [false, true] {
        let mut world = World::five();
        if reboots {
            reboot(&mut world, &ALL);
        } else {
            [0, 1].into_iter().for_each(|node| world.kill(node));
        }
        world.nodes[4].flush_delay = 36_000;
        world.run(90_000);
        assert!(world.leader().is_some(), "after reboots: {reboots}");
    }
}

#[test]
fn writes_that_only_a_failing_disk_still_holds_are_not_given_up() {
    let mut world = World::five();
    let before = ALL.map(|node| world.directory(node));
    world.cut(&[3, 4]);
    world.write(5);
    ALL.into_iter().for_each(|node| world.power_off(node));
    world.nodes[2].is_full = true;
    [0, 1].into_iter().for_each(|node| world.restart_with(node, before[node].clone()));
    ALL.into_iter().for_each(|node| world.start(node));
    world.cut(&[]);
    assert_stuck(&mut world);
    world.nodes[2].is_full = false;
    world.write(1);
    world.settle();
}

#[test]
fn one_recovery_election_lets_replicas_rejoin_past_a_full_follower_though_flushes_are_slow() {
    for (full, rebooted) in [(&[4][..], &[2, 3][..]), (&[3, 4], &[2])] {
        for slow in [&[0][..], &[2], &[4], &ALL] {
            let mut world = World::five();
            full.iter().for_each(|&node| world.use_up_disk(node, true));
            world.write(100);
            let term = world.view(0).term;
            reboot(&mut world, rebooted);
            slow.iter().for_each(|&node| world.nodes[node].flush_delay = 1800);
            world.write(1);
            assert_eq!(world.view(0).term, term.next());
        }
    }
}

#[test]
fn followers_that_wait_for_their_leaders_recovery_election_go_on_without_it() {
    let mut world = World::five();
    world.use_up_disk(4, true);
    world.write(100);
    reboot(&mut world, &[2, 3]);
    world.run_until("it stands", |world| world.leader().is_none());
    world.power_off(0);
    world.start(0);
    world.write(1);
}

#[test]
fn replicas_rejoin_past_a_full_follower_though_one_voter_takes_seconds_to_flush() {
    let mut world = World::five();
    world.use_up_disk(4, true);
    world.write(100);
    reboot(&mut world, &[2, 3]);
    // That is 3.5 s.
    world.nodes[4].flush_delay = 7000;
    assert!(writes_soon(world), "raft-13: four sound replicas confirm nothing");
}

#[test]
fn replicas_rejoin_past_a_full_follower_whichever_voters_take_seconds_to_flush() {
    for slow in [&[0][..], &[1], &[2], &[4], &ALL] {
        let mut world = World::five();
        world.use_up_disk(4, true);
        world.write(100);
        reboot(&mut world, &[2, 3]);
        slow.iter().for_each(|&node| world.nodes[node].flush_delay = 7000);
        world.write(1);
    }
}

#[test]
fn the_back_off_of_a_shard_that_was_blocked_slows_no_later_failover() {
    let mut world = World::five();
    world.use_up_disk(4, true);
    world.write(100);
    reboot(&mut world, &[2, 3]);
    world.nodes[1].flush_delay = 7000;
    world.write(1);
    world.nodes[1].flush_delay = 0;
    world.use_up_disk(4, false);
    world.settle();
    for round in 0..30 {
        let (leader, start) = (world.leader().unwrap(), world.now);
        world.kill(leader);
        if round % 3 == 0 {
            world.refuse(leader);
        }
        world.write(1);
        assert!(world.now - start < Duration::from_millis(1500), "failover {round} took {:?}", world.now - start);
        world.start(leader);
    }
    world.settle();
}

#[test]
fn a_leaders_recovery_election_on_slow_disks_outlives_a_fault_of_any_voter() {
    let faults: [fn(&mut World, usize); 2] = [World::kill, World::power_off];
    for (wait, fault) in (0..3000).step_by(500).flat_map(|wait| faults.map(|fault| (wait, fault))) {
        for victim in ALL {
            let mut world = World::five();
            world.use_up_disk(4, true);
            world.write(100);
            reboot(&mut world, &[2, 3]);
            ALL.into_iter().for_each(|node| world.nodes[node].flush_delay = 450);
            world.run(wait);
            fault(&mut world, victim);
            world.run(700);
            world.start(victim);
            world.write(1);
            world.use_up_disk(4, false);
            world.settle();
        }
    }
}

/// A known issue.
#[test]
#[should_panic(expected = "three replicas with room")]
fn replicas_rejoin_past_a_full_follower_while_another_voter_is_down() {
    let mut world = World::five();
    world.use_up_disk(4, true);
    world.write(100);
    world.kill(3);
    reboot(&mut world, &[2]);
    world.run(30_000);
    assert_eq!(world.recovery_status(2), Some(RecoveryStatus::Trusted), "three replicas with room confirm nothing");
}
