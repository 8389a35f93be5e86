//! Disks that the rollback guard can't expose, since their node has been on another machine meanwhile, and disks from
//! before an earlier release's salvage. Node 0 leads at first.

use loom_replica::RecoveryStatus;
use loom_units::Moment;

use crate::disk::DataDirectory;
use crate::restarts::{ALL, assert_stuck, heal, reboot};
use crate::world::{Machine, World, id};

/// Node 2 has moved to a spare machine, and only nodes 0, 1 and 2 hold the last writes. Returns its first machine.
fn with_writes_on_a_spare_machine(writes_before: usize) -> (World, Machine) {
    let mut world = World::five();
    let first = world.change_machine(2, Machine::default());
    world.settle();
    world.write(writes_before);
    world.settle();
    world.cut(&[3, 4]);
    world.write(5);
    (world, first)
}

fn restart(world: &mut World, nodes: &[usize]) {
    for &node in nodes {
        world.kill(node);
        world.start(node);
    }
}

#[test]
fn a_node_that_returns_to_its_earlier_machine_does_not_elect_a_replica_that_lacks_writes() {
    // With many writes, the others know the spare machine's lineage only from their manifests.
    for writes_before in [0, 300] {
        let (mut world, first) = with_writes_on_a_spare_machine(writes_before);
        world.cut(&[0, 1]);
        world.change_machine(2, first);
        restart(&mut world, &[3, 4]);
        assert_stuck(&mut world);
        assert_eq!(world.recovery_status(2), Some(RecoveryStatus::Stale));
        world.declare_lost(&[2, 3, 4], &[0, 1]);
        assert!((2..5).all(|node| world.replica(node).holds_lost(&[id(0), id(1)])));
        assert_stuck(&mut world);
        heal(&mut world);
    }
}

#[test]
fn an_idle_checkpoint_does_not_lose_a_lineage_that_is_named_while_it_runs() {
    let mut world = World::five();
    world.nodes[0].side_jobs_wait_until = Moment::NEVER;
    world.run_until("a checkpoint begins", |world| world.replica(0).is_checkpointing());
    world.run(100);
    let first = world.change_machine(2, Machine::default());
    world.run_until("it has rejoined", |world| world.recovery_status(2) == Some(RecoveryStatus::Trusted));
    world.nodes[0].side_jobs_wait_until = world.now;
    world.run(300);
    world.cut(&[3, 4]);
    world.write(5);
    world.cut(&[0, 1]);
    world.change_machine(2, first);
    restart(&mut world, &[3, 4]);
    assert_stuck(&mut world);
    heal(&mut world);
}

#[test]
fn the_vote_of_an_earlier_machine_counts_for_nothing_even_if_nobody_can_tell_it_so() {
    let (mut world, first) = with_writes_on_a_spare_machine(0);
    world.loses = Box::new(|from, to, name| (from < 2) != (to < 2) || to == 2 && name == "status");
    world.change_machine(2, first);
    assert_stuck(&mut world);
    assert_eq!(world.recovery_status(2), Some(RecoveryStatus::Trusted));
    heal(&mut world);
}

#[test]
fn a_lineage_counts_from_when_its_entry_is_in_the_log_and_across_a_restart() {
    let mut world = World::five();
    let last_entry = |world: &World, node| world.directory(node).entries.into_keys().next_back();
    let before = last_entry(&world, 3);
    // Nodes 3 and 4 commit the entry that fences node 2, and never hear that they have.
    world.cut(&[1]);
    let first = world.change_machine(2, Machine::default());
    world.run_until("the fence is held", |world| [3, 4].iter().all(|&it| last_entry(world, it) > before));
    world.loses = Box::new(|_, to, _| to > 2);
    world.write(5);
    world.loses = Box::new(|from, to, name| (from < 2) != (to < 2) || to == 2 && name == "status");
    world.change_machine(2, first);
    restart(&mut world, &[3, 4]);
    assert_stuck(&mut world);
    heal(&mut world);
}

#[test]
fn a_recovery_election_records_the_lineages_too() {
    let mut world = World::five();
    let first = world.change_machine(2, Machine::default());
    reboot(&mut world, &[0, 1, 3, 4]);
    world.settle();
    let leader = world.leader().unwrap();
    let laggards: Vec<_> = ALL.into_iter().filter(|&node| node != leader && node != 2).take(2).collect();
    world.cut(&laggards);
    world.write(5);
    world.cut(&[2, laggards[0], laggards[1]]);
    world.change_machine(2, first);
    assert_stuck(&mut world);
    heal(&mut world);
}

#[test]
fn a_late_request_to_rejoin_does_not_count_against_a_later_lineage() {
    for seed in 0..20 {
        let mut world = World::five();
        world.random.0 = seed;
        world.unreliability = 30;
        for _ in 0..3 {
            reboot(&mut world, &[4]);
            world.run(150);
        }
        world.unreliability = 0;
        world.settle();
        for _ in 0..4000 {
            world.step();
            assert_eq!(world.recovery_status(4), Some(RecoveryStatus::Trusted));
        }
    }
}

#[test]
fn a_replica_that_was_cut_off_does_not_hold_an_old_declaration_against_a_node() {
    let mut world = World::five();
    world.cut(&[4]);
    world.run(1000);
    world.declare_lost(&[4], &[0]);
    assert!(world.replica(4).holds_lost(&[id(0)]));
    // Node 0 is not lost after all, and commits with two whose disks are then rewound.
    world.write(1);
    world.run(300);
    let before = ALL.map(|node| world.directory(node));
    world.cut(&[3, 4]);
    world.write(5);
    [0, 1, 2].into_iter().for_each(|node| world.power_off(node));
    [1, 2].into_iter().for_each(|node| world.restart_with(node, before[node].clone()));
    world.cut(&[]);
    assert_stuck(&mut world);
    heal(&mut world);
}

/// Nodes 0 and 3 are cut off, and 4 is away. The `declaration` is made or prepared. Then node 4 returns, and commits with 1 and 2,
/// and goes again, and those two are rewound and rebooted. Only node 4 has its writes, so the shard must wait.
fn with_a_return_that_all_have_forgotten<T>(declaration: impl FnOnce(&mut World) -> T) -> (World, T) {
    let mut world = World::five();
    world.cut(&[0, 3]);
    world.kill(4);
    world.run(2000);
    let declared = declaration(&mut world);
    let before = ALL.map(|node| world.directory(node));
    world.start(4);
    world.write(5);
    [1, 2, 4].into_iter().for_each(|node| world.power_off(node));
    [1, 2].into_iter().for_each(|node| world.restart_with(node, before[node].clone()));
    world.cut(&[]);
    world.run(2000);
    (world, declared)
}

#[test]
fn a_declaration_is_not_held_against_a_return_that_all_have_forgotten() {
    let (mut world, ()) = with_a_return_that_all_have_forgotten(|world| {
        world.declare_lost(&[0, 1, 2, 3], &[4]);
        assert!((0..4).all(|node| world.replica(node).holds_lost(&[id(4)])));
    });
    assert_stuck(&mut world);
    heal(&mut world);
}

#[test]
fn a_late_declaration_is_not_held_against_a_return_that_all_have_forgotten() {
    let (mut world, occasions) =
        with_a_return_that_all_have_forgotten(|world| [0, 1, 2, 3].map(|node| world.replica(node).occasion()));
    for (node, occasion) in occasions.into_iter().enumerate() {
        let now = world.now;
        world.replica(node).declare_lost(now, occasion, &[id(4)]);
    }
    assert_stuck(&mut world);
    heal(&mut world);
}

#[test]
fn a_declaration_ends_when_its_node_is_heard_from() {
    let mut world = World::five();
    world.power_off(3);
    world.power_off(4);
    reboot(&mut world, &[0, 1, 2]);
    world.run(2000);
    world.declare_lost(&[0, 1, 2], &[3]);
    assert!((0..3).all(|node| world.replica(node).holds_lost(&[id(3)])));
    world.start(3);
    assert_stuck(&mut world);
    world.power_off(3);
    world.run(2000);
    world.declare_lost(&[0, 1, 2], &[4]);
    assert_stuck(&mut world);
    world.declare_lost(&[0, 1, 2], &[3]);
    world.write(1);
    heal(&mut world);
}

#[test]
fn a_declaration_ends_when_its_replica_has_a_leader() {
    let mut world = World::five();
    world.kill(4);
    world.cut(&[3]);
    world.run(2000);
    world.declare_lost(&[3], &[4]);
    assert!(world.replica(3).holds_lost(&[id(4)]));
    world.cut(&[]);
    world.run(2000);
    assert!(!world.replica(3).holds_lost(&[id(4)]));
}

#[test]
fn the_right_disks_serve_again_after_three_nodes_have_started_with_wrong_ones() {
    for (is_empty, pause) in [(true, 0), (true, 2000), (false, 0), (false, 2000)] {
        let mut world = World::five();
        let old = ALL.map(|node| world.directory(node));
        world.write(5);
        world.settle();
        [2, 3, 4].into_iter().for_each(|node| world.stop(node));
        let right = ALL.map(|node| world.directory(node));
        // Without a pause, the leader is still there to fence the wrong ones.
        world.run(pause);
        for node in [2, 3, 4] {
            world.restart_with(node, if is_empty { DataDirectory::default() } else { old[node].clone() });
        }
        assert_stuck(&mut world);
        [2, 3, 4].into_iter().for_each(|node| world.restart_with(node, right[node].clone()));
        heal(&mut world);
    }
}

/// Nodes 0, 1 and 2 have confirmed some writes alone, and then moved to spare machines. The shard was salvaged, and has
/// confirmed `writes_after`. Returns the three machines.
pub(crate) fn salvaged(writes_after: usize) -> (World, Vec<Machine>) {
    let mut world = World::five();
    let confirmed = world.confirmed.len();
    world.cut(&[3, 4]);
    world.write(20);
    world.run(300);
    world.write(3);
    let machines = [0, 1, 2].map(|node| world.change_machine(node, Machine::default())).to_vec();
    world.cut(&[]);
    world.salvage();
    world.run_until("the shard is salvaged", |world| world.leader().is_some());
    assert_eq!(world.confirmed.len(), confirmed);
    world.write(writes_after);
    world.settle();
    (world, machines)
}

#[test]
fn a_disk_from_before_a_salvage_is_rebuilt_and_undoes_nothing() {
    // Its log is longer than the leader's, or shorter, or ends before the leader's begins.
    for writes_after in [2, 30, 300] {
        for keeps_guard in [false, true] {
            let (mut world, mut machines) = salvaged(writes_after);
            let old = machines.swap_remove(0);
            if keeps_guard {
                world.restart_with(0, old.directory.clone());
            } else {
                world.change_machine(0, old.clone());
            }
            heal(&mut world);
            let (leader, now) = (world.leader().unwrap(), world.now);
            world.run(300);
            world.replica(leader).transfer_leadership(now, Some(id(0))).unwrap();
            world.run_until("it leads", |world| world.leader() == Some(0));
            heal(&mut world);
        }
    }
}

#[test]
fn all_the_disks_from_before_a_salvage_together_undo_nothing() {
    for (has_rebooted, news) in [(false, "heartbeat"), (false, "pre-vote"), (true, "heartbeat"), (true, "pre-vote")] {
        let (mut world, machines) = salvaged(5);
        // The leader must be one of the two that stay.
        if let Some(leader @ ..=2) = world.leader() {
            world.run(300);
            let now = world.now;
            world.replica(leader).transfer_leadership(now, Some(id(3))).unwrap();
            world.run_until("it leads", |world| world.leader() == Some(3));
            world.settle();
        }
        let leader = world.leader().unwrap();
        assert!(leader > 2);
        // Each hears of the new terms by one kind of message. Only then do they meet.
        world.loses = Box::new(move |from, to, name| to <= 2 && (from <= 2 || name != news));
        for (node, mut machine) in machines.into_iter().enumerate() {
            machine.rollback_guard.take_if(|_| has_rebooted);
            world.change_machine(node, machine);
        }
        assert_stuck(&mut world);
        world.cut(&[3, 4]);
        assert_stuck(&mut world);
        world.cut(&[]);
        assert_stuck(&mut world);
        assert!(world.view(leader).recovery_election.unwrap().has_lost_too_much);
        let confirmed = world.confirmed.len();
        world.salvage();
        world.run_until("the shard is salvaged", |world| world.leader().is_some());
        assert_eq!(world.confirmed.len(), confirmed);
        heal(&mut world);
    }
}

#[test]
fn a_disk_from_before_a_salvage_counts_as_lost_though_nobody_remembers_how_its_node_rejoined() {
    let (mut world, machines) = salvaged(5);
    let leader = world.leader().unwrap();
    world.replica(leader).replace_replica(id(0), id(5)).unwrap();
    world.settle();
    world.loses = Box::new(|_, to, name| to == 0 && name != "status");
    world.change_machine(0, machines[0].clone());
    world.run(2000);
    assert_eq!(world.recovery_status(0), Some(RecoveryStatus::Stale));
}

#[test]
fn a_member_that_a_salvage_has_forgotten_goes() {
    let mut world = World::five();
    let members = world.members.clone();
    world.cut(&[3, 4]);
    world.replica(0).replace_replica(id(3), id(5)).unwrap();
    world.run_until("node 3 has left", |world| !world.members.contains(id(3)));
    world.write(5);
    world.run(300);
    world.stop(5);
    [0, 1, 2].into_iter().for_each(|node| world.restart_with(node, DataDirectory::default()));
    world.members = members;
    world.cut(&[]);
    world.salvage();
    world.run_until("the shard is salvaged", |world| world.leader().is_some());
    world.write(1);
    world.settle();
    world.start(5);
    world.run_until("it is gone", |world| world.nodes[5].replica.is_none());
    world.write(1);
}

#[test]
fn disks_from_before_each_of_two_salvages_undo_nothing() {
    let (mut world, oldest) = salvaged(5);
    world.cut(&[0, 1]);
    world.write(20);
    world.run(300);
    let older = [2, 3, 4].map(|node| world.change_machine(node, Machine::default()));
    world.cut(&[]);
    world.salvage();
    world.run_until("the shard is salvaged again", |world| world.leader().is_some());
    world.write(5);
    world.settle();
    world.change_machine(0, oldest[0].clone());
    world.change_machine(3, older[1].clone());
    heal(&mut world);
}

#[test]
fn a_shard_that_has_lost_every_disk_does_not_go_on_empty() {
    let mut world = World::five();
    ALL.into_iter().for_each(|node| drop(world.change_machine(node, Machine::default())));
    assert_stuck(&mut world);
}

/// That disk is neither wiped nor rewound. But it keeps no trace of the other machine, so its own vouches for it again.
#[test]
fn a_disk_that_failed_every_write_on_another_machine_elects_no_old_log_when_it_is_back() {
    let mut world = World::five();
    world.nodes[2].is_full = true;
    let own = world.change_machine(2, Machine { directory: world.directory(2), rollback_guard: None });
    let earlier = [3, 4].map(|node| (node, world.change_machine(node, Machine::default())));
    for _ in 0..100 {
        ALL.into_iter().for_each(|node| world.propose(node));
        world.run(100);
    }
    world.cut(&[0, 1]);
    world.nodes[2].is_full = false;
    world.change_machine(2, Machine { directory: world.directory(2), ..own });
    earlier.into_iter().for_each(|(node, machine)| drop(world.change_machine(node, machine)));
    world.run(3000);
    heal(&mut world);
}
