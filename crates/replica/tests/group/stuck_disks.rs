//! Disks whose reads or page stores hang, and neither end nor fail.

use std::time::Duration;

use loom_replica::{CommandError, Settings};
use loom_units::Moment;

use crate::world::{World, id, small_settings};

/// Whether one more write is confirmed within ten seconds.
fn writes_in_time(world: &mut World) -> bool {
    let goal = world.confirmed.len() + 1;
    (0..2000).any(|_| {
        if let Some(leader) = world.leader() {
            world.propose(leader);
        }
        world.run(5);
        world.confirmed.len() >= goal
    })
}

/// No replica's reads end until one has been elected. Then all do, but for the winner's if it `keeps_hanging`.
fn writes_after_an_election(keeps_hanging: bool) -> bool {
    let mut world = World::five();
    world.write(200);
    world.settle();
    (1..5).for_each(|node| world.nodes[node].side_jobs_wait_until = Moment::NEVER);
    world.kill(0);
    world.run_until("another is elected", |world| world.view(1).leader.is_some_and(|node| node != id(0)));
    let winner = world.view(1).leader.filter(|_| keeps_hanging);
    for node in (1..5).filter(|&node| Some(id(node)) != winner) {
        world.nodes[node].side_jobs_wait_until = world.now;
    }
    writes_in_time(&mut world)
}

#[test]
fn an_elected_replica_whose_reads_have_ended_serves() {
    assert!(writes_after_an_election(false));
}

#[test]
fn an_elected_replica_whose_reads_hang_makes_way() {
    assert!(writes_after_an_election(true), "three sound replicas confirm nothing");
}

/// The first write that is not confirmed in time, while this node's page store hangs.
fn first_stuck_write(node: usize) -> Option<usize> {
    let mut world = World::five();
    world.nodes[node].has_stuck_pages = true;
    (0..2000).find(|_| !writes_in_time(&mut world))
}

#[test]
fn a_follower_whose_page_store_hangs_holds_up_no_write() {
    assert_eq!(first_stuck_write(4), None);
}

#[test]
fn a_leader_whose_page_store_hangs_makes_way() {
    assert_eq!(first_stuck_write(0), None, "nothing is confirmed from this write on");
}

#[test]
fn a_checkpoint_gives_way_to_a_busy_lane_until_it_falls_behind() {
    let next_job_gives_way = |world: &mut World| {
        world.run_until("a side job", |world| !world.nodes[0].disk.side_jobs.borrow().is_empty());
        let disk = &world.nodes[0].disk;
        let side_job = disk.side_jobs.borrow_mut().pop_front().unwrap();
        let gives_way = side_job.gives_way();
        side_job.run(&**disk);
        gives_way
    };
    for (cpu_use, expected) in [(0.1, [false, false]), (0.6, [true, false])] {
        let mut world = World::five_with(Settings { message_bytes: 100, ..small_settings() });
        world.write(200);
        world.settle();
        world.run_until("the checkpoint's end", |world| !world.replica(0).is_checkpointing());
        world.run_until("no side job", |world| world.nodes[0].disk.side_jobs.borrow().is_empty());
        world.nodes[0].disk.budget.borrow().set_cpu_use(cpu_use);
        world.nodes[0].side_jobs_wait_until = Moment::NEVER;
        world.run_until("a full tail", |world| {
            (0..10).for_each(|_| world.propose(0));
            world.replica(0).is_tail_full()
        });
        assert_eq!([(); 2].map(|()| next_job_gives_way(&mut world)), expected);
        assert!(world.replica(0).is_checkpointing());
    }
}

#[test]
fn a_leader_whose_reads_hang_makes_way() {
    let mut world = World::five();
    world.nodes[0].side_jobs_wait_until = Moment::NEVER;
    assert_eq!((0..2000).find(|_| !writes_in_time(&mut world)), None);
}

#[test]
fn a_replica_whose_reads_hang_is_not_handed_the_lead_and_is_not_healthy() {
    let mut world = World::five();
    world.write(200);
    world.settle();
    world.nodes[3].side_jobs_wait_until = Moment::NEVER;
    let began = world.now;
    world.replica(0).transfer_leadership(began, Some(id(3))).unwrap();
    while world.now - began < Duration::from_secs(4) {
        let proposed = world.now;
        world.write(1);
        assert!(world.now - proposed < Duration::from_millis(50));
        world.run(20);
    }
    let now = world.now;
    assert_eq!(world.replica(0).transfer_leadership(now, Some(id(3))), Err(CommandError::Unhealthy));
    assert_eq!(world.replica(0).healthy_replicas(), 4);

    world.nodes[3].side_jobs_wait_until = now;
    world.run(500);
    let now = world.now;
    world.replica(0).transfer_leadership(now, Some(id(3))).unwrap();
    world.run_until("it leads", |world| world.leader() == Some(3));
}

#[test]
fn a_shard_serves_if_every_replica_takes_long_to_get_ready() {
    let mut world = World::five();
    world.write(200);
    world.settle();
    let ready_at = world.now + Duration::from_secs(20);
    (1..5).for_each(|node| world.nodes[node].side_jobs_wait_until = ready_at);
    world.kill(0);
    world.write(1);
    assert!(world.now - ready_at < Duration::from_millis(200), "{:?}", world.now - ready_at);
}

#[test]
fn a_leader_whose_log_is_slow_spares_a_busy_heir_unless_the_log_hangs() {
    for (flush_ms, is_heir_busy, hands_over) in [(2500, false, true), (2500, true, false), (5000, true, true)] {
        let mut world = World::five();
        world.settle();
        world.replica(0).set_heir_busy(is_heir_busy);
        world.nodes[0].flush_delay = flush_ms * 2;
        let has_handed_over = (0..100).any(|_| {
            world.propose(0);
            world.run(100);
            world.leader() != Some(0)
        });
        assert_eq!(has_handed_over, hands_over, "with flushes of {flush_ms} ms");
    }
}
