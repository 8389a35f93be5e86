//! Replicas that come back with an old or empty disk, rule by rule. Node 0 leads at first.

use std::time::Duration;

use loom_replica::{RecoveryElectionView, RecoveryStatus, Replica};

use crate::disk::DataDirectory;
use crate::world::{SHARD, World, id, small_settings};

pub(crate) const ALL: [usize; 5] = [0, 1, 2, 3, 4];

/// Nodes 0, 1 and 2 hold confirmed writes that 3 and 4, which are cut off, lack. Returns each directory from before.
fn with_writes_on_three() -> (World, Vec<DataDirectory>) {
    let mut world = World::five();
    let before = ALL.map(|node| world.directory(node)).to_vec();
    world.cut(&[3, 4]);
    world.write(5);
    (world, before)
}

pub(crate) fn reboot(world: &mut World, nodes: &[usize]) {
    for &node in nodes {
        world.power_off(node);
        world.start(node);
    }
}

/// Runs for a while, in which no new term may serve and nothing may be confirmed.
pub(crate) fn assert_stuck(world: &mut World) {
    let before = (world.leaders.len(), world.confirmed.len());
    for _ in 0..100 {
        ALL.into_iter().for_each(|node| world.propose(node));
        world.run(100);
    }
    assert_eq!((world.leaders.len(), world.confirmed.len()), before);
}

pub(crate) fn heal(world: &mut World) {
    world.cut(&[]);
    ALL.into_iter().for_each(|node| world.start(node));
    world.write(1);
    world.settle();
}

#[test]
fn the_rollback_guard_tells_an_intact_disk_from_an_unverified_and_a_stale_one() {
    let (mut world, before) = with_writes_on_three();
    world.kill(0);
    world.start(0);
    reboot(&mut world, &[1]);
    world.restart_with(2, before[2].clone());
    let statuses = [RecoveryStatus::Trusted, RecoveryStatus::Unverified, RecoveryStatus::Stale].map(Some);
    assert_eq!([0, 1, 2].map(|node| world.recovery_status(node)), statuses);

    // Alone, they write their recovery statuses down, and the rollback guard then vouches for those writes.
    world.loses = Box::new(|_, _, _| true);
    world.run(100);
    for node in [0, 1, 2] {
        world.kill(node);
        world.start(node);
    }
    assert_eq!([0, 1, 2].map(|node| world.recovery_status(node)), statuses);
    reboot(&mut world, &[2]);
    assert_eq!(world.recovery_status(2), Some(RecoveryStatus::Stale));
    heal(&mut world);
}

#[test]
fn a_directory_from_before_a_reboot_is_not_taken_for_a_later_one() {
    for (has_rejoined, status) in [(false, RecoveryStatus::Unverified), (true, RecoveryStatus::Stale)] {
        let (mut world, before) = with_writes_on_three();
        world.write(100);
        let longer = world.directory(2);
        world.power_off(2);
        world.restart_with(2, before[2].clone());
        world.cut(&[2]);
        world.run(10);
        if has_rejoined {
            heal(&mut world);
        }
        world.restart_with(2, longer);
        assert_eq!(world.recovery_status(2), Some(status));
    }
}

#[test]
fn trimmed_entries_that_come_back_make_no_replica_stale() {
    let mut world = World::five();
    let before = ALL.map(|node| world.directory(node));
    world.run(5000);
    for node in ALL {
        let mut directory = world.directory(node);
        assert!(directory.entries.is_empty() && !before[node].entries.is_empty());
        directory.bring_back_trimmed(&before[node]);
        world.restart_with(node, directory);
        assert_eq!(world.recovery_status(node), Some(RecoveryStatus::Trusted));
    }
    heal(&mut world);
}

#[test]
fn overwritten_entries_that_come_back_make_no_replica_stale() {
    for later_writes in [0, 3] {
        let mut world = World::five();
        world.cut(&[0]);
        (0..20).for_each(|_| world.propose(0));
        world.run(1500);
        let before = world.directory(0);
        heal(&mut world);
        world.run(5000);
        (0..later_writes).for_each(|_| world.write(1));
        world.settle();

        let (mut directory, applied) = (world.directory(0), world.view(0).applied);
        assert_eq!(directory.entries.is_empty(), later_writes == 0);
        assert!(before.entries.contains_key(&applied.next()));
        directory.bring_back_trimmed(&before);
        world.restart_with(0, directory);
        assert_eq!(world.recovery_status(0), Some(RecoveryStatus::Trusted));
        heal(&mut world);
    }
}

#[test]
fn a_log_from_before_its_checkpoint_is_stale_even_after_a_reboot() {
    for unconfirmed in 0..20 {
        let mut world = World::five();
        world.cut(&[0]);
        (0..unconfirmed).for_each(|_| world.propose(0));
        world.run(1500);
        let DataDirectory { state, entries, .. } = world.directory(0);
        heal(&mut world);
        world.run(5000);
        world.power_off(0);
        world.restart_with(0, DataDirectory { state, entries, ..world.directory(0) });
        assert_eq!(world.recovery_status(0), Some(RecoveryStatus::Stale));
    }
}

#[test]
fn a_log_whose_committed_entries_a_salvage_has_given_up_is_stale() {
    let roomy = loom_replica::Settings { checkpoint_log_bytes: 1 << 20, tail_bytes: 1 << 30, ..small_settings() };
    let mut world = World::five_with(roomy);
    let before = ALL.map(|node| world.directory(node));
    world.write(60);
    let DataDirectory { state, entries, .. } = world.directory(0);
    ALL.into_iter().zip(before).for_each(|(node, directory)| world.restart_with(node, directory));
    world.salvage();
    world.run(8000);
    let checkpointed = world.view(0).checkpointed;
    assert!(
        entries.contains_key(&checkpointed) && entries.contains_key(&(checkpointed + 2)),
        "{checkpointed} {:?}",
        entries.keys()
    );
    world.power_off(0);
    world.restart_with(0, DataDirectory { state, entries, ..world.directory(0) });
    assert_eq!(world.recovery_status(0), Some(RecoveryStatus::Stale));
}

#[test]
fn an_idle_only_replica_keeps_its_segments_when_its_manifest_is_missing() {
    let mut world = World::founding(1, 1, small_settings());
    world.write(10);
    world.run(5000);
    let before = world.directory(0);
    assert!(before.entries.is_empty() && !before.segments.is_empty());
    world.restart_with(0, DataDirectory { record: None, ..before.clone() });
    world.run(20_000);
    assert!(world.directory(0).segments == before.segments);
}

#[test]
fn only_an_only_replica_has_its_disk_vouch_for_each_entry() {
    for (mut world, is_alone) in [(World::founding(1, 1, small_settings()), true), (World::five(), false)] {
        world.write(1);
        let mut batch = loom_pages::Batch::default();
        batch.write(b"page", loom_pages::Write::Put(b"cell", b"value"));
        world.replica(0).propose(&batch.take()).unwrap();
        let flag_of_next_append = |world: &World| {
            world.nodes[0].disk.log_jobs.borrow().iter().find_map(|job| match job {
                loom_replica::LogJob::Append { entries, is_only_copy, .. } if !entries.is_empty() => {
                    Some(*is_only_copy)
                }
                _ => None,
            })
        };
        world.run_until("the entry is on its way to the disk", |world| flag_of_next_append(world).is_some());
        assert_eq!(flag_of_next_append(&world), Some(is_alone));
    }
}

#[test]
fn a_damaged_only_replica_keeps_its_log() {
    let mut world = World::founding(1, 1, small_settings());
    world.write(10);
    world.run(5000);
    world.write(3);
    let before = world.directory(0);
    assert!(!before.entries.is_empty() && !before.segments.is_empty());
    world.restart_with(0, DataDirectory { segments: Default::default(), ..before.clone() });
    world.run(6500);
    assert_eq!(world.leader(), None, "the shard has gone on empty");
    assert!(world.directory(0).entries == before.entries);
}

#[test]
fn a_kill_of_all_needs_no_recovery_election_and_no_more_than_three() {
    let mut world = World::five();
    ALL.into_iter().for_each(|node| world.kill(node));
    world.sent.clear();
    [1, 3, 4].into_iter().for_each(|node| world.start(node));
    assert!(world.run_until("there is a leader", |world| world.leader().is_some()) < Duration::from_millis(300));
    assert_eq!(world.sent.get("ask-recovery-vote"), None);
    heal(&mut world);
}

#[test]
fn any_two_wiped_or_rewound_replicas_rejoin_by_themselves() {
    for (first, second) in [(0, 1), (1, 2), (0, 4), (3, 4)] {
        let (mut world, before) = with_writes_on_three();
        world.restart_with(first, DataDirectory::default());
        world.restart_with(second, before[second].clone());
        heal(&mut world);
    }
}

#[test]
fn stale_replicas_do_not_elect_each_other() {
    for is_wiped in [true, false] {
        let (mut world, before) = with_writes_on_three();
        world.cut(&[0, 1]);
        world.restart_with(2, if is_wiped { DataDirectory::default() } else { before[2].clone() });
        assert_stuck(&mut world);
        heal(&mut world);
    }
}

#[test]
fn a_wiped_replica_does_not_help_a_deposed_leader_commit() {
    let mut world = World::five();
    world.cut(&[0, 1]);
    world.nodes[0].is_paused = true;
    world.nodes[1].is_paused = true;
    world.write(5);
    let wiped = (2..5).find(|node| world.leader() != Some(*node)).unwrap();
    world.cut(&[0, 1, wiped]);
    world.restart_with(wiped, DataDirectory::default());
    // Their clocks stood still too, so node 0 has no reason to doubt that it leads.
    let confirmed = world.confirmed.len();
    world.nodes[0].is_paused = false;
    world.nodes[1].is_paused = false;
    world.propose(0);
    assert_stuck(&mut world);
    assert_eq!((world.confirmed.len(), world.recovery_status(wiped)), (confirmed, Some(RecoveryStatus::Stale)));
    heal(&mut world);
}

#[test]
fn a_recovering_replica_rejoins_only_after_a_commit_without_it() {
    let (mut world, _) = with_writes_on_three();
    reboot(&mut world, &[2]);
    assert_stuck(&mut world);
    assert_eq!(world.recovery_status(2), Some(RecoveryStatus::Unverified));
    heal(&mut world);
}

#[test]
fn messages_for_an_earlier_generation_are_dropped() {
    let mut world = World::five();
    reboot(&mut world, &[4]);
    world.settle();
    // The leader goes on sending its rejoin grant, addressed to the generation that has just ended, and never hears
    // otherwise.
    world.loses = Box::new(|from, _, _| from == 4);
    reboot(&mut world, &[4]);
    world.write(5);
    world.run(2000);
    assert_eq!(world.recovery_status(4), Some(RecoveryStatus::Unverified));
    heal(&mut world);
}

#[test]
fn a_rejoining_replica_does_not_vote_before_it_has_caught_up_and_is_fenced_again_in_the_next_term() {
    let mut world = World::five();
    world.loses = Box::new(|_, to, name| to == 4 && matches!(name, "append" | "chunk"));
    reboot(&mut world, &[4]);
    world.run(500);
    assert_eq!(world.recovery_status(4), Some(RecoveryStatus::Unverified));
    world.kill(0);
    world.kill(1);
    world.cut(&[]);
    assert_stuck(&mut world);

    world.start(1);
    world.loses = Box::new(|_, to, name| to != 4 && name == "append");
    assert_stuck(&mut world);
    assert_eq!(world.recovery_status(4), Some(RecoveryStatus::Unverified));
    heal(&mut world);
}

#[test]
fn a_deposed_leaders_long_tail_loses_the_recovery_election() {
    let mut world = World::five();
    world.cut(&[0]);
    (0..20).for_each(|_| world.propose(0));
    world.run(1500);
    world.write(2);
    reboot(&mut world, &ALL);
    heal(&mut world);
}

#[test]
fn a_recovery_election_needs_every_replica_until_an_operator_declares_it_lost() {
    let mut world = World::five();
    reboot(&mut world, &ALL);
    world.power_off(3);
    world.power_off(4);
    assert_stuck(&mut world);
    let awaited = vec![id(3), id(4)];
    let expected = RecoveryElectionView {
        awaited: awaited.clone(),
        could_declare_lost: awaited,
        ..RecoveryElectionView::default()
    };
    assert_eq!(world.view(1).recovery_election, Some(expected));
    world.declare_lost(&[0, 1, 2], &[3]);
    assert_stuck(&mut world);
    world.declare_lost(&[0, 1], &[4]);
    assert_stuck(&mut world);
    world.declare_lost(&[2], &[4]);
    world.write(1);
    heal(&mut world);
}

#[test]
fn an_operators_declaration_does_not_omit_two_replicas_beside_a_stale_one() {
    let (mut world, before) = with_writes_on_three();
    world.cut(&[0, 1]);
    world.restart_with(2, before[2].clone());
    world.run(2000);
    world.declare_lost(&[2, 3, 4], &[0, 1, 2]);
    assert!((2..5).all(|node| world.replica(node).holds_lost(&[id(0), id(1)])));
    assert_stuck(&mut world);
    assert_eq!(world.view(3).recovery_election.unwrap().could_declare_lost, []);
    heal(&mut world);
}

#[test]
fn three_lost_disks_stop_the_shard() {
    let mut world = World::five();
    [0, 1, 2].into_iter().for_each(|node| world.restart_with(node, DataDirectory::default()));
    assert_stuck(&mut world);
    world.declare_lost(&ALL, &[0, 1, 2]);
    assert_stuck(&mut world);
    assert!(world.view(4).recovery_election.unwrap().has_lost_too_much);
}

#[test]
fn a_recovery_election_needs_every_named_vote() {
    let mut world = World::five();
    reboot(&mut world, &ALL);
    world.loses = Box::new(|from, _, name| from == 4 && matches!(name, "recovery-vote" | "ask-recovery-vote"));
    assert_stuck(&mut world);
    heal(&mut world);
}

#[test]
fn the_winner_of_a_recovery_election_commits_nothing_until_all_hold_its_first_entry() {
    let mut world = World::five();
    reboot(&mut world, &ALL);
    world.loses = Box::new(|from, to, name| (from == 4 || to == 4) && name == "append");
    assert_stuck(&mut world);
    assert!(ALL.iter().any(|node| world.view(*node).counters.elections > 0));
    heal(&mut world);
}

#[test]
fn a_rewound_and_rebooted_candidate_loses_the_recovery_election() {
    let (mut world, before) = with_writes_on_three();
    ALL.into_iter().for_each(|node| world.power_off(node));
    world.restart_with(0, before[0].clone());
    world.restart_with(1, before[1].clone());
    heal(&mut world);
    assert_eq!(world.leader(), Some(2));
}

#[test]
fn founding_needs_every_voter() {
    let mut world = World::founding(1, 5, small_settings());
    world.kill(4);
    assert_stuck(&mut world);
    heal(&mut world);
}

#[test]
fn founding_survives_a_kill_of_all_at_any_moment() {
    for steps in 6..60 {
        let mut world = World::founding(steps, 5, small_settings());
        (0..steps).for_each(|_| world.step());
        ALL.into_iter().for_each(|node| world.kill(node));
        heal(&mut world);
    }
}

#[test]
fn a_wiped_founder_does_not_found_the_shard_again() {
    let mut world = World::five();
    world.cut(&[3, 4]);
    [0, 1, 2].into_iter().for_each(|node| world.restart_with(node, DataDirectory::default()));
    world.nodes[0].replica = Some(Replica::found(world.now, world.host(0), SHARD, &ALL.map(id), 9));
    assert_stuck(&mut world);
    world.cut(&[]);
    assert_stuck(&mut world);
}

#[test]
fn a_replica_that_says_it_has_caught_up_is_not_stale_again_after_a_power_loss() {
    for needs_snapshot in [false, true] {
        let mut world = World::five();
        world.write(if needs_snapshot { 200 } else { 1 });
        world.restart_with(4, DataDirectory::default());
        world.nodes[4].flush_steps = 400;
        world.run_until("it has caught up", |world| world.recovery_status(4) == Some(RecoveryStatus::Trusted));
        world.power_off(4);
        world.start(4);
        assert_eq!(world.recovery_status(4), Some(RecoveryStatus::Unverified));
    }
}

#[test]
fn a_recovery_election_succeeds_though_each_flush_outlasts_a_round_of_statuses() {
    let mut world = World::five();
    reboot(&mut world, &ALL);
    ALL.into_iter().for_each(|node| world.nodes[node].flush_delay = 600);
    world.write(1);
}

#[test]
fn a_recovery_election_on_slow_disks_succeeds_though_a_trusted_replica_keeps_asking_for_pre_votes() {
    let mut world = World::five();
    world.cut(&[1]);
    world.write(100);
    reboot(&mut world, &[2, 3, 4]);
    world.cut(&[]);
    ALL.into_iter().for_each(|node| world.nodes[node].flush_delay = 1200);
    world.write(1);
}

#[test]
fn intact_disks_that_have_run_under_another_rollback_guard_are_not_taken_for_old_ones() {
    let mut world = World::five();
    let first_guards = ALL.map(|node| *world.nodes[node].disk.rollback_guard.borrow());
    for _ in 0..3 {
        reboot(&mut world, &ALL);
        heal(&mut world);
    }
    // Restarts before the guard is taken over begin a lineage each.
    world.loses = Box::new(|_, _, _| true);
    for _ in 0..20 {
        for node in ALL {
            world.stop(node);
            world.nodes[node].disk.rollback_guard.replace(first_guards[node]);
            world.start(node);
            assert_eq!(world.recovery_status(node), Some(RecoveryStatus::Unverified));
        }
        world.run(10);
    }
    heal(&mut world);
}

#[test]
fn a_disk_that_keeps_restarting_under_two_guards_before_it_has_rejoined_is_not_taken_for_old() {
    let mut world = World::five();
    let guard = |world: &World| *world.nodes[2].disk.rollback_guard.borrow();
    let first = guard(&world);
    reboot(&mut world, &[2]);
    heal(&mut world);
    let second = guard(&world);
    reboot(&mut world, &[2]);
    heal(&mut world);
    world.cut(&[2]);
    for guard in [first, second].repeat(10) {
        world.stop(2);
        world.nodes[2].disk.rollback_guard.replace(guard);
        world.start(2);
        assert_eq!(world.recovery_status(2), Some(RecoveryStatus::Unverified));
        world.run(10);
    }
    heal(&mut world);
}

#[test]
fn a_disk_whose_replica_was_removed_and_made_again_under_another_guard_is_not_taken_for_old() {
    let mut world = World::five();
    let first = *world.nodes[2].disk.rollback_guard.borrow();
    reboot(&mut world, &[2]);
    heal(&mut world);
    for (old, new) in [(2, 5), (5, 2)] {
        let leader = world.leader().unwrap();
        world.replica(leader).replace_replica(id(old), id(new)).unwrap();
        world.run_until("it is removed", |world| world.nodes[old].replica.is_none());
        world.settle();
    }
    world.stop(2);
    world.nodes[2].disk.rollback_guard.replace(first);
    world.start(2);
    assert_ne!(world.recovery_status(2), Some(RecoveryStatus::Stale));
}

#[test]
fn an_old_disk_stays_old_though_it_has_run_under_another_rollback_guard() {
    let (mut world, before) = with_writes_on_three();
    let guard = *world.nodes[2].disk.rollback_guard.borrow();
    world.cut(&[2]);
    world.power_off(2);
    world.restart_with(2, before[2].clone());
    world.run(10);
    world.stop(2);
    world.nodes[2].disk.rollback_guard.replace(guard);
    world.start(2);
    assert_eq!(world.recovery_status(2), Some(RecoveryStatus::Stale));
}
