//! Failover, and the absence of elections that are not needed. Durations are on the simulated clock.

use std::time::Duration;

use loom_replica::{CommandError, Replication, Settings};
use loom_units::Moment;

use crate::world::{World, id, small_settings};

fn time_to_next_leader(world: &mut World) -> Duration {
    let terms = world.leaders.len();
    world.run_until("another term serves", |world| world.leaders.len() > terms)
}

#[test]
fn a_refused_connection_fails_over_without_a_timeout() {
    let mut world = World::five();
    world.write(5);
    world.kill(0);
    world.refuse(0);
    assert!(time_to_next_leader(&mut world) < Duration::from_millis(80));
}

#[test]
fn a_silent_leader_is_replaced_within_a_second() {
    let mut world = World::five();
    world.nodes[0].is_paused = true;
    assert!(time_to_next_leader(&mut world) < Duration::from_millis(900));
    world.nodes[0].is_paused = false;
    world.run(1000);
    world.settle();
    assert_eq!(world.leaders.len(), 2);
}

/// Keeps these nodes in a long turn, for which their watchdogs vouch.
fn keep_busy(world: &mut World, busy: &[usize], milliseconds: u64) {
    busy.iter().for_each(|&node| world.nodes[node].is_paused = true);
    for _ in 0..milliseconds / 100 {
        world.run(100);
        let now = world.now;
        for node in (0..5).filter(|node| !busy.contains(node)) {
            busy.iter().for_each(|&other| world.replica(node).handle_busy(now, id(other)));
        }
    }
}

#[test]
fn a_long_turn_of_the_leader_or_of_most_followers_ends_no_term() {
    for busy in [&[0][..], &[1, 2, 3]] {
        let mut world = World::five();
        keep_busy(&mut world, busy, 3000);
        busy.iter().for_each(|&node| world.nodes[node].is_paused = false);
        world.write(5);
        world.run(2000);
        assert_eq!(world.leaders.len(), 1, "{busy:?} were busy");
    }
}

#[test]
fn a_leader_that_is_no_longer_vouched_for_is_replaced_within_a_second() {
    let mut world = World::five();
    keep_busy(&mut world, &[0], 3000);
    assert!(time_to_next_leader(&mut world) < Duration::from_millis(900));
}

/// Nothing gets from the leader to its followers for so long, and the links say that a long packet is the reason.
fn send_long_packet(world: &mut World, milliseconds: u64) {
    world.loses = Box::new(|from, _, _| from == 0);
    for _ in 0..milliseconds / 100 {
        world.run(100);
        let now = world.now;
        for node in 1..5 {
            world.replica(node).handle_busy(now, id(0));
            world.replica(0).handle_receiving(now, id(node));
        }
    }
}

#[test]
fn a_long_packet_ends_no_term_and_makes_no_follower_look_lost() {
    let mut world = World::five();
    send_long_packet(&mut world, 15_000);
    assert!(world.view(0).replicas.iter().all(|replica| replica.reachable));
    world.loses = Box::new(|_, _, _| false);
    world.write(5);
    world.run(2000);
    assert_eq!(world.leaders.len(), 1);
}

#[test]
fn a_leader_whose_long_packet_stops_is_replaced_within_a_second() {
    let mut world = World::five();
    send_long_packet(&mut world, 3000);
    assert!(time_to_next_leader(&mut world) < Duration::from_millis(900));
}

#[test]
fn a_busy_follower_keeps_no_dead_leader_in_office() {
    let mut world = World::five();
    world.nodes[0].is_paused = true;
    keep_busy(&mut world, &[4], 1200);
    assert_eq!(world.leaders.len(), 2);
}

#[test]
fn a_leader_that_only_sends_or_only_hears_is_replaced() {
    for is_deaf in [true, false] {
        let mut world = World::five();
        world.loses = Box::new(move |from, to, _| if is_deaf { to == 0 } else { from == 0 });
        assert!(time_to_next_leader(&mut world) < Duration::from_millis(1200));
        world.run(5000);
        assert_eq!((world.replica(0).serving_term(), world.leaders.len()), (None, 2));
    }
}

#[test]
fn a_flapping_or_deaf_follower_deposes_nobody() {
    let mut world = World::five();
    for round in 0..12 {
        match round % 3 {
            0 => world.cut(&[4]),
            1 => world.loses = Box::new(|_, to, _| to == 4),
            _ => world.loses = Box::new(|from, to, _| from == 0 && to >= 3),
        }
        world.run(1300);
        world.cut(&[]);
        world.write(3);
    }
    assert_eq!(world.leaders.len(), 1);
}

#[test]
fn slow_disks_keep_their_leader_and_can_elect_another() {
    let mut world = World::five();
    world.nodes.iter_mut().for_each(|node| node.flush_steps = 2400);
    world.write(20);
    assert_eq!(world.leaders.len(), 1);
    world.kill(0);
    world.write(3);
}

#[test]
fn a_leader_commits_without_its_own_disk_until_it_hands_over() {
    let mut world = World::five();
    world.nodes[0].flush_steps = u64::MAX / 2;
    world.write(5);
    assert_eq!(world.leader(), Some(0));
    (0..100).for_each(|_| world.propose(0));
    assert!(!world.replica(0).has_capacity());
    assert!(time_to_next_leader(&mut world) < Duration::from_secs(4));
}

#[test]
fn a_transfer_confirms_what_was_proposed_first() {
    let mut world = World::five();
    let (confirmed, now, mut proposed) = (world.confirmed.len(), world.now, 0);
    world.replica(0).transfer_leadership(now, Some(id(3))).unwrap();
    world.run_until("proposals stop", |world| {
        world.propose(0);
        proposed += usize::from(!world.replica(0).is_transferring());
        world.replica(0).is_transferring()
    });
    assert!(world.confirmed.len() < confirmed + proposed, "no proposal is open");
    assert_eq!(world.replica(0).propose(&[]), Err(CommandError::Busy));
    time_to_next_leader(&mut world);
    assert!(world.now - now < Duration::from_millis(20));
    assert_eq!((world.leader(), world.confirmed.len()), (Some(3), confirmed + proposed));
}

/// Five voters whose tail is long. From now on, it takes each of them this long to read it.
fn with_a_long_tail(reading: Duration) -> World {
    let settings =
        Settings { checkpoint_log_bytes: 1 << 30, checkpoint_age: Duration::from_secs(3600), ..small_settings() };
    let mut world = World::founding(1, 5, settings);
    world.write(200);
    world.run(300);
    for node in &mut world.nodes {
        node.side_jobs_wait_until = world.now + reading;
    }
    world
}

#[test]
fn a_transferee_reads_a_long_tail_while_writes_go_on() {
    let mut world = with_a_long_tail(Duration::from_millis(800));
    let now = world.now;
    world.replica(0).transfer_leadership(now, Some(id(3))).unwrap();
    while world.leader() != Some(3) {
        let began = world.now;
        world.write(1);
        assert!(world.now - began < Duration::from_millis(30) && world.now - now < Duration::from_secs(1));
    }
    world.settle();
}

/// Five voters whose leader has a long tail, and plans to hand over to node 3.
fn with_a_planned_transfer() -> World {
    let checkpoint_age = Duration::from_secs(3600);
    let mut world = World::five_with(Settings { checkpoint_log_bytes: 512 << 10, checkpoint_age, ..small_settings() });
    world.write(400);
    world.plan_transfer(0, 3).unwrap();
    assert!(!world.replica(0).is_handing_over());
    world
}

#[test]
fn a_transferee_that_is_ready_stays_so_when_a_checkpoint_ends() {
    // The images are few enough to be passed over without a side job, and the tail is not.
    let (message_bytes, checkpoint_age) = (32_000, Duration::from_secs(3600));
    let settings = Settings { checkpoint_log_bytes: 512 << 10, message_bytes, checkpoint_age, ..small_settings() };
    let mut world = World::five_with(settings);
    while !world.replica(0).is_checkpointing() {
        world.write(1);
    }
    let began = world.now;
    world.nodes[0].side_jobs_wait_until = began + Duration::from_millis(1800);
    world.run(10);
    // The missing link draws the transfer out to 2 s, so the checkpoint ends just before it.
    world.loses = Box::new(|from, to, _| (from, to) == (3, 4));
    let now = world.now;
    world.replica(0).transfer_leadership(now, Some(id(3))).unwrap();
    world.run(1700);
    world.nodes[3].has_stuck_pages = true;
    world.nodes[3].side_jobs_wait_until = began + Duration::from_secs(3);
    world.run_until("the term ends", |world| world.leader() != Some(0));
    let stood = world.run_until("it leads", |world| world.leader() == Some(3));
    assert!(stood < Duration::from_millis(50), "{stood:?}");
}

#[test]
fn a_transferee_that_always_has_a_manifest_to_save_gets_ready_all_the_same() {
    let mut world = World::five();
    let mut steps = 0;
    // Each job of its page store takes 0.8 s, and checkpoints come faster than that.
    let mut write = |world: &mut World| {
        steps += 1;
        world.nodes[3].has_stuck_pages = steps % 1600 != 0;
        if steps % 20 == 0 {
            world.propose(0);
        }
    };
    let now = world.now + Duration::from_secs(1);
    world.run_until("it is behind", |world| {
        write(world);
        world.now >= now
    });
    world.replica(0).transfer_leadership(now, Some(id(3))).unwrap();
    let waited = world.run_until("the transfer ends", |world| {
        write(world);
        !world.replica(0).is_handing_over()
    });
    assert!(waited < Duration::from_secs(1), "{waited:?}");
    world.run_until("it leads", |world| world.leader() == Some(3));
}

#[test]
fn a_planned_transfer_to_a_replica_that_dies_or_is_removed_stops_no_write() {
    for is_removed in [false, true] {
        let mut world = with_a_planned_transfer();
        if is_removed {
            world.replica(0).remove_replica(id(3)).unwrap();
        } else {
            world.kill(3);
        }
        let end = world.now + Duration::from_secs(3);
        while world.now < end {
            let began = world.now;
            world.write(1);
            assert!(world.now - began < Duration::from_millis(200));
        }
        assert_eq!(world.leader(), Some(0));
        assert!(!world.replica(0).is_handing_over());
    }
}

#[test]
fn a_planned_transfer_does_not_wait_beyond_its_deadline() {
    let mut world = with_a_planned_transfer();
    world.nodes[3].side_jobs_wait_until = world.now + Duration::from_millis(2100);
    world.run(1900);
    // Asking again does not put it off.
    world.plan_transfer(0, 3).unwrap();
    assert!(!world.replica(0).is_handing_over());
    world.run(150);
    assert!(world.replica(0).is_handing_over());
    let waited = world.run_until("the lead is handed over", |world| world.leader() == Some(3));
    assert!(waited < Duration::from_millis(150), "{waited:?}");
}

#[test]
fn a_planned_transfer_does_not_hold_up_an_urgent_one() {
    let mut world = with_a_planned_transfer();
    let now = world.now;
    world.replica(0).transfer_leadership(now, Some(id(2))).unwrap();
    assert!(time_to_next_leader(&mut world) < Duration::from_millis(50));
    world.run(3000);
    assert_eq!(world.leader(), Some(2));
}

#[test]
fn the_successor_of_a_silent_leader_has_read_its_tail_before_it_is_elected() {
    let mut world = with_a_long_tail(Duration::from_millis(400));
    world.nodes[0].is_paused = true;
    world.run(410);
    for node in &mut world.nodes {
        node.side_jobs_wait_until = Moment::NEVER;
    }
    assert!(time_to_next_leader(&mut world) < Duration::from_millis(200));
}

#[test]
fn a_killed_leaders_last_append_does_not_put_off_the_election() {
    let mut world = World::five();
    world.propose(0);
    world.step();
    world.kill(0);
    world.refuse(0);
    assert!(time_to_next_leader(&mut world) < Duration::from_millis(80));
}

#[test]
fn a_transfer_to_a_replica_that_falls_silent_is_called_off() {
    let mut world = World::five();
    let now = world.now;
    world.cut(&[3]);
    world.propose(0);
    world.replica(0).transfer_leadership(now, Some(id(3))).unwrap();
    world.write(2);
    assert_eq!(world.leaders.len(), 1);
}

#[test]
fn a_transferee_that_falls_silent_at_any_step_holds_writes_up_only_briefly() {
    for steps in 0..12 {
        let mut world = World::five();
        let now = world.now;
        world.replica(0).transfer_leadership(now, Some(id(3))).unwrap();
        for _ in 0..steps {
            world.propose(0);
            world.step();
        }
        // From when it campaigns, it is a leader that has failed.
        if world.view(3).term > world.view(1).term || world.leader() != Some(0) {
            continue;
        }
        world.cut(&[3]);
        world.write(20);
        assert!(
            world.now - now < Duration::from_millis(250),
            "{:?} if it is cut off after {steps} steps",
            world.now - now
        );
    }
}

#[test]
fn a_transferee_whose_flushes_are_far_slower_than_a_commit_gets_the_lead_in_the_end() {
    let mut world = World::five();
    world.nodes[3].flush_steps = 400;
    world.run_until("it leads", |world| {
        let now = world.now;
        world.replica(0).transfer_leadership(now, Some(id(3))).ok();
        world.propose(0);
        world.run(20);
        world.leader() == Some(3)
    });
}

#[test]
fn thrifty_replication_sends_fewer_messages_and_works_around_slow_followers() {
    let messages = |replication| {
        let mut world = World::founding(1, 5, Settings { replication, ..Settings::default() });
        world.settle();
        world.sent.clear();
        for _ in 0..2000 {
            world.propose(0);
            world.run(1);
        }
        let messages: u64 = world.sent.values().sum();
        for slow in [[1, 2], [3, 4], [1, 3]] {
            (1..5).for_each(|node| world.nodes[node].flush_steps = if slow.contains(&node) { 2000 } else { 2 });
            let start = world.now;
            world.write(100);
            assert!(world.now - start < Duration::from_millis(1300), "{:?}", world.now - start);
        }
        messages
    };
    let (thrifty, eager) = (messages(Replication::THRIFTY), messages(Replication::Eager));
    println!("{thrifty} messages against {eager}");
    assert!(thrifty * 100 < eager * 60);
}
