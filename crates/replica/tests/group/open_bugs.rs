//! Bugs that are still open. Each test is expected to fail with its finding's id, and has a control that passes.

use loom_units::Moment;

use crate::world::{World, id};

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
#[should_panic(expected = "raft-4")]
fn an_elected_replica_whose_reads_hang_makes_way() {
    assert!(writes_after_an_election(true), "raft-4: three sound replicas confirm nothing");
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
#[should_panic(expected = "raft-4")]
fn a_leader_whose_page_store_hangs_makes_way() {
    assert_eq!(first_stuck_write(0), None, "raft-4: nothing is confirmed from this write on");
}
