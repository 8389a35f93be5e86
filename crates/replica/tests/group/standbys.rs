//! Heirs and transferees, which build pages before they lead. The world holds each such page against the served one.

use std::time::Duration;

use loom_pages::{Batch, Cells, Keeper, Write, fold};
use loom_replica::{Settings, Space, WarmPage};
use loom_units::Moment;

use crate::world::{World, id, small_settings};

/// Node 3 has been the heir through many checkpoints.
fn with_an_heir() -> World {
    let mut world = World::five();
    world.replica(0).name_heir(Some(id(3)));
    world.write(400);
    world.run(300);
    assert!(world.view(3).counters.checkpoints > 5);
    world
}

fn fail_over(world: &mut World) -> Duration {
    world.kill(0);
    world.refuse(0);
    world.run_until("the heir serves", |world| world.leader() == Some(3))
}

#[test]
fn an_heir_takes_over_with_its_pages_built_and_needs_no_side_job() {
    let mut world = with_an_heir();
    assert!([1, 2, 4].iter().all(|&node| world.replica(node).warm_bytes() == 0));
    world.nodes[3].side_jobs_wait_until = Moment::NEVER;
    assert!(fail_over(&mut world) < Duration::from_millis(20));
    assert_eq!(world.view(3).counters.cold_starts, 0);
    assert!((1..16).step_by(2).all(|number| world.replica(3).warm_pages().has(&[b'm', number])));
    world.check_pages(3);
}

#[test]
fn an_heir_that_takes_over_does_not_end_its_step_of_warming_up() {
    let mut world = World::five();
    world.nodes.iter().for_each(|node| node.disk.skips_audit.set(true));
    world.write_to_many_pages(b'p');
    world.run(8000);
    world.replica(0).name_heir(Some(id(3)));
    world.run(1000);
    world.nodes[3].side_jobs_wait_until = Moment::NEVER;
    let mut batch = Batch::default();
    (0..100).for_each(|page| batch.write(&[b'p', page], Write::Put(b"more", b"")));
    world.replica(0).propose(&batch.take()).unwrap();
    world.run(300);
    world.kill(0);
    world.refuse(0);
    world.run_until("the heir leads", |world| world.replica(3).leading_term().is_some());
    assert!(world.replica(3).serving_term().is_none(), "no step is under way");
    let (disk, before) = (world.nodes[3].disk.clone(), world.nodes[3].disk.segment_reads.get());
    disk.side_jobs.take().into_iter().for_each(|side_job| side_job.run(&*disk));
    assert!(disk.segment_reads.get() <= before + 2, "more was read than the index and the head of a new segment");
    world.nodes[3].side_jobs_wait_until = world.now;
    world.run_until("the heir serves", |world| world.replica(3).serving_term().is_some());
}

/// Its engine does that on the lane, when it opens.
#[test]
fn a_cold_leader_lists_its_tables_without_a_read() {
    let mut world = World::five();
    world.nodes.iter().for_each(|node| node.disk.skips_audit.set(true));
    world.write_to_many_pages(b'!');
    world.write_to_many_pages(b'/');
    world.run(8000);
    world.kill(0);
    world.run_until("another serves", |world| world.leader().is_some());
    let leader = world.leader().unwrap();
    let (pages, disk) = (world.replica(leader).served_pages().unwrap(), world.nodes[leader].disk.clone());
    let before = disk.segment_reads.get();
    assert_eq!(pages.possible_keys(b"!", None, 1000).unwrap().0.len(), 100);
    assert_eq!(disk.segment_reads.get(), before);
    assert_eq!(pages.possible_keys(b"/", None, 1000).unwrap().0.len(), 100);
}

/// A leader that inherits a long tail begins a checkpoint at once.
#[test]
fn an_heir_drops_the_tail_that_manifests_cover_though_it_saves_them_late() {
    let mut world = with_an_heir();
    world.nodes[3].has_stuck_pages = true;
    world.write(100);
    world.nodes[3].has_stuck_pages = false;
    world.run(8000);
    let checkpoints = world.view(3).counters.checkpoints;
    fail_over(&mut world);
    world.run(500);
    assert_eq!((world.view(3).counters.checkpoints, world.view(3).counters.cold_starts), (checkpoints, 0));
}

#[test]
fn a_warm_page_is_not_given_out_once_the_term_has_written_to_it() {
    let mut world = with_an_heir();
    fail_over(&mut world);
    let mut batch = Batch::default();
    batch.write(&[b'm', 1], Write::Put(b"new", b"cell"));
    world.replica(3).propose(&batch.take()).unwrap();
    let pages = world.replica(3).warm_pages();
    assert!(pages.take(&[b'm', 1]).is_none() && pages.take(&[b'm', 3]).is_some());
}

#[test]
fn a_warm_page_misses_no_write_under_a_number_that_was_given_while_it_did_not_fit() {
    let (mut world, mut batch) = (with_an_heir(), Batch::default());
    world.run(8000);
    let mut commit = |batch: &mut Batch, max_warm_bytes| {
        world.nodes[3].disk.budget.borrow().set_warm_bytes(max_warm_bytes, 0);
        world.replica(0).propose(&batch.take_and_keep_numbering()).unwrap();
        world.run(300);
    };
    let first = batch.define(b"page", Keeper::Store);
    commit(&mut batch, 0);
    batch.write(b"other", Write::Put(b"cell", b"old"));
    commit(&mut batch, usize::MAX);
    batch.write(b"page", Write::Put(b"cell", b"old"));
    commit(&mut batch, usize::MAX);
    batch.write_numbered(first, Write::Put(b"cell", b"new"));
    commit(&mut batch, usize::MAX);
    fail_over(&mut world);
    assert!(world.replica(3).warm_pages().take(b"page").is_none_or(|page| page.cells.get(b"cell") == Some(b"new")));
}

#[test]
fn an_heir_keeps_to_its_memory_and_gives_it_back_once_it_is_heir_no_longer() {
    let mut world = with_an_heir();
    let all = world.replica(3).warm_bytes();
    world.nodes[3].disk.budget.borrow().set_warm_bytes(all / 4, 0);
    world.write(100);
    assert!((1..all / 3).contains(&world.replica(3).warm_bytes()));
    world.replica(0).name_heir(None);
    world.run(3200);
    assert_eq!(world.replica(3).warm_bytes(), 0);
}

#[test]
fn a_new_heir_reads_a_long_tail_in_short_steps_and_gains_on_the_log() {
    for checkpoint_log_bytes in [1 << 30, 2 << 20] {
        let settings = Settings { checkpoint_log_bytes, checkpoint_age: Duration::from_secs(3600), ..small_settings() };
        let mut world = World::five_with(settings);
        world.write(1500);
        world.replica(0).name_heir(Some(id(3)));
        let mut steps = 0;
        // Its built pages take more than the list of them does.
        while world.replica(3).warm_bytes() < 15_000 {
            world.nodes[3].side_jobs_wait_until = Moment::NEVER;
            world.write(100);
            let side_jobs = world.nodes[3].disk.side_jobs.take();
            side_jobs.into_iter().for_each(|side_job| side_job.run(&*world.nodes[3].disk));
            steps += 1;
            assert!(steps < 100, "it does not gain on the log");
        }
        assert!(steps > 5, "it read all in {steps} steps");
        world.nodes[3].side_jobs_wait_until = world.now;
        world.run(300);
        fail_over(&mut world);
        assert_eq!(world.view(3).counters.cold_starts, 0);
        world.check_pages(3);
    }
}

#[test]
fn a_planned_transfer_waits_until_its_transferee_is_warm() {
    let mut world = World::five();
    world.nodes[3].side_jobs_wait_until = world.now + Duration::from_secs(1);
    world.plan_transfer(0, 3).unwrap();
    while world.now < world.nodes[3].side_jobs_wait_until {
        assert!(world.leader() == Some(0) && !world.replica(0).is_handing_over());
        world.write(1);
    }
    assert!(world.run_until("it leads", |world| world.leader() == Some(3)) < Duration::from_millis(100));
    assert_eq!(world.view(3).counters.cold_starts, 0);
    world.settle();
}

/// The leader's last entries miss the heir, and the leader falls silent with a follower. So the heir can't win an election.
fn lose_two_with_the_heir_behind() -> World {
    let mut world = with_an_heir();
    world.loses = Box::new(|from, to, _| (from, to) == (0, 3));
    world.write(2);
    [0, 1].into_iter().for_each(|node| world.kill(node));
    world
}

#[test]
fn a_cold_replica_that_wins_by_a_longer_log_passes_the_lead_to_the_heir() {
    let mut world = lose_two_with_the_heir_behind();
    let taken = world.run_until("the heir serves", |world| world.leader() == Some(3));
    assert!(taken < world.settings.election_timeout * 6 / 5, "{taken:?}");
    assert_eq!(world.view(3).counters.cold_starts, 0);
    world.write(10);
    world.check_pages(3);
}

#[test]
fn a_cold_winner_soon_keeps_the_lead_if_the_heir_does_not_get_ready() {
    let mut world = lose_two_with_the_heir_behind();
    world.loses = Box::new(|from, _, name| from == 3 && name == "ack");
    let passing = |world: &mut World| [2, 4].into_iter().find(|&node| world.replica(node).is_passing_lead_on());
    world.run_until("one passes the lead on", |world| passing(world).is_some());
    let winner = passing(&mut world);
    let taken = world.run_until("it gives that up", |world| passing(world).is_none());
    assert!(taken < world.settings.election_timeout * 3 / 5, "{taken:?}");
    world.cut(&[]);
    world.write(10);
    assert_eq!(world.leader(), winner);
}

/// Only a checkpoint's age begins one.
fn patient_world() -> World {
    World::five_with(Settings {
        checkpoint_log_bytes: 1 << 30,
        checkpoint_age: Duration::from_secs(30),
        ..small_settings()
    })
}

/// Commits some writes to one page, and adds them to the `expected` run.
fn commit(world: &mut World, page: &[u8], keeper: Keeper, writes: &[Write<'_>], expected: &mut Vec<u8>) {
    let (mut batch, leader) = (Batch::default(), world.leader().unwrap());
    let number = batch.define(page, keeper);
    for &write in writes {
        batch.write_numbered(number, write);
        write.encode(expected);
    }
    world.replica(leader).propose(&batch.take()).unwrap();
    world.run(100);
}

fn assert_serves(world: &mut World, page: &[u8], expected: &[u8]) {
    let served = world.replica(world.leader().unwrap()).served_pages().unwrap();
    assert_eq!(served.read(page).unwrap(), fold(&[expected]).unwrap());
}

/// Node 3 has lent a page of 100 kB, to which the tail has one small write. Returns the run that builds it.
fn lend_a_page(world: &mut World) -> Vec<u8> {
    let (mut expected, mut random) = (Vec::new(), loom_units::Random(1));
    world.replica(0).name_heir(Some(id(3)));
    for cell in 0..100 {
        let value: Vec<_> = (0..1000).map(|_| random.below(256) as u8).collect();
        commit(world, b"page", Keeper::Store, &[Write::Put(&[cell], &value)], &mut expected);
    }
    world.run(31_000);
    commit(world, b"page", Keeper::Writer, &[Write::Put(b"kept", b"1"), Write::Remove(&[7])], &mut expected);
    expected
}

#[test]
fn a_lent_page_outlasts_its_engines_taking_it_and_gets_later_writes_and_a_whole_image() {
    for last_write in [Write::Put(b"later", b"2"), Write::ERASE] {
        let mut world = patient_world();
        let mut expected = lend_a_page(&mut world);
        fail_over(&mut world);
        assert_eq!(world.view(3).counters.starts_with_loans, 1);
        assert!(world.replica(3).warm_pages().take(b"page").unwrap().cells.get(b"kept") == Some(b"1"));
        assert_serves(&mut world, b"page", &expected);
        commit(&mut world, b"page", Keeper::Store, &[last_write], &mut expected);
        assert_serves(&mut world, b"page", &expected);
        let checkpoints = world.view(3).counters.checkpoints;
        world.run_until("a checkpoint", |world| world.view(3).counters.checkpoints > checkpoints);
        world.run(100);
        assert_serves(&mut world, b"page", &expected);
        assert!(world.replica(3).warm_bytes() < 50_000, "the loan has not ended");
    }
}

#[test]
fn an_heir_whose_memory_shrinks_beneath_its_lent_pages_starts_over_and_loses_no_write() {
    let mut world = patient_world();
    let mut expected = lend_a_page(&mut world);
    world.nodes[3].disk.budget.borrow().set_warm_bytes(20_000, 0);
    commit(&mut world, b"page", Keeper::Writer, &[Write::Put(b"later", b"2")], &mut expected);
    world.run(1000);
    assert!(world.replica(3).warm_bytes() < 25_000);
    fail_over(&mut world);
    assert_eq!(world.view(3).counters.starts_with_loans, 0);
    assert_serves(&mut world, b"page", &expected);
}

#[test]
fn a_leader_whose_lent_pages_no_longer_fit_the_disks_leaves_the_checkpoint_to_one_that_writes_deltas() {
    let mut world = patient_world();
    let expected = lend_a_page(&mut world);
    let checkpoints = world.view(1).counters.checkpoints;
    for node in &world.nodes {
        node.disk.space.set(Some(Space { bytes: 1 << 20, free_bytes: 300_000, log_bytes: 0 }));
    }
    fail_over(&mut world);
    let term = world.view(3).term;
    world.run_until("a checkpoint", |world| world.view(1).counters.checkpoints > checkpoints);
    assert!(world.view(1).term > term);
    assert_serves(&mut world, b"page", &expected);
}

#[test]
fn a_cold_leader_builds_its_busy_pages_aside_once_its_engine_has_missed_one() {
    let mut world = patient_world();
    world.write(100);
    world.run(31_000);
    world.write(3);
    world.kill(0);
    world.run_until("another serves", |world| world.leader().is_some());
    let leader = world.leader().unwrap();
    let pages = world.replica(leader).warm_pages();
    // The world has asked for the even ones.
    assert!(pages.take(&[b'm', 1]).is_none());
    world.run(200);
    assert!(!pages.has(&[b'm', 1]) && (3..16).step_by(2).all(|number| pages.has(&[b'm', number])));
    world.write(5);
    world.check_pages(leader);
}

#[test]
fn a_leader_that_hands_over_keeps_its_pages_if_it_is_soon_made_an_heir() {
    for (wait_ms, legacies_used) in [(500, 1), (4000, 0)] {
        let (mut world, mut expected) = (patient_world(), Vec::new());
        commit(&mut world, b"page", Keeper::Store, &[Write::Put(b"a", b"1"), Write::Put(b"b", b"1")], &mut expected);
        let left = WarmPage { cells: Cells::from_run(&expected).unwrap(), image_bytes: 0, deltas: 0 };
        world.plan_transfer(0, 1).unwrap();
        world.run_until("the handover", |world| world.leader() == Some(1));
        world.replica(0).bequeath(Box::new([(b"page"[..].into(), left)].into_iter()));
        commit(&mut world, b"page", Keeper::Writer, &[Write::Put(b"a", b"2")], &mut expected);
        world.run(wait_ms);
        world.replica(1).name_heir(Some(id(0)));
        world.run(500);
        world.kill(1);
        world.run_until("the heir serves", |world| world.leader() == Some(0));
        let counters = world.view(0).counters;
        assert_eq!((counters.legacies_used, counters.starts_with_loans), (legacies_used, legacies_used));
        assert_serves(&mut world, b"page", &expected);
    }
}
