//! What a shard admits fits its disks and its memory, however few bytes it logs for the pages that it changes.

use loom_protocol::{Outcome, Path};
use loom_sim::workloads::{Grove, GroveEvent, Step};
use loom_sim::{Shape, Simulation, Violation, node_name};
use serde_json::{Value, json};

use crate::stage::*;

const NODES: usize = 5;
const DISK_BYTES: u64 = 2 << 20;
const LEAF_BYTES: usize = 3000;

/// A branch whose children each hold a small page that does not compress.
struct Orchard {
    grove: Simulation<Grove>,
    branch: Path,
    client: usize,
}

impl Orchard {
    fn plant(resident_bytes: usize, disk_bytes: Option<u64>, leaves: usize) -> Result<Self, Violation> {
        Self::plant_in(Shape::of(NODES), resident_bytes, disk_bytes, leaves)
    }

    fn plant_in(
        mut shape: Shape,
        resident_bytes: usize,
        disk_bytes: Option<u64>,
        leaves: usize,
    ) -> Result<Self, Violation> {
        shape.tuning.resident_bytes = resident_bytes;
        shape.tuning.replicas.checkpoint_log_bytes = 256 << 10;
        shape.tuning.replicas.message_bytes = 4 << 10;
        let (mut grove, branch) = (Simulation::<Grove>::found(&shape, 1)?, path("/branch:a"));
        grove.place(&branch, FIRST)?;
        for node in 0..NODES {
            grove.cluster.limit_disk(node, disk_bytes);
        }
        let client = grove.add_client(Some(SPARE));
        let mut orchard = Self { grove, branch, client };
        for leaf in 0..leaves {
            orchard.run(grow(leaf))?;
        }
        Ok(orchard)
    }

    fn run(&mut self, steps: Vec<Step>) -> Verdict {
        let handle = self.grove.submit(self.client, GroveEvent::Run(self.branch.clone(), steps));
        assert!(committed(&self.grove.reply(handle)?));
        Ok(())
    }

    fn status(&mut self) -> Result<Value, Violation> {
        let request = self.grove.ask(SPARE, "status", json!({}));
        self.grove.run_until("the status", |grove| grove.answer(request).is_some())?;
        Ok(self.grove.answer(request).unwrap().body.clone())
    }

    /// Leaves each disk so little that it is full, but not overfull. A full disk cleans, so that takes a few tries.
    fn shrink_disks(&mut self) -> Verdict {
        for _ in 0..3 {
            for node in 0..NODES {
                let bytes = self.grove.cluster.disk_bytes(node);
                self.grove.cluster.limit_disk(node, Some(bytes * 10 / 9));
            }
            self.grove.run_for(ms(3000))?;
        }
        assert!(self.status()?["advice"].to_string().contains("disks are full"));
        Ok(())
    }

    /// What the fullest disk holds.
    fn most_held(&self) -> u64 {
        (0..NODES).map(|node| self.grove.cluster.disk_bytes(node)).max().expect("there are nodes")
    }

    fn lift_limits(&mut self) {
        (0..NODES).for_each(|node| self.grove.cluster.limit_disk(node, None));
    }

    fn letters(&mut self, postbox: u64) -> Result<usize, Violation> {
        let Outcome::Ok(_, letters) = self.grove.call(GroveEvent::Letters(postbox))? else { panic!("a read failed") };
        Ok(letters.to_value::<Vec<Value>>().unwrap().len())
    }

    #[track_caller]
    fn assert_within_budget(&self) {
        for node in 0..NODES {
            let bytes = self.grove.cluster.disk_bytes(node);
            assert!(bytes <= DISK_BYTES, "n{node} has {bytes}");
        }
    }
}

fn grow(leaf: usize) -> Vec<Step> {
    grow_to(leaf, LEAF_BYTES)
}

/// Noise of one length is always the same, so neighbours differ in length.
fn grow_to(leaf: usize, bytes: usize) -> Vec<Step> {
    vec![Step::Create(leaf.to_string()), Step::Call(leaf.to_string(), vec![Step::Noise(bytes + leaf % 32)])]
}

fn touch(leaves: impl Iterator<Item = usize>) -> Vec<Step> {
    leaves.map(|leaf| Step::Call(leaf.to_string(), vec![Step::Add(1)])).collect()
}

/// Each delta counts for so much that the engine keeps a leaf's page from its first write, as it does a busy page.
fn keep_every_page(shape: &mut Shape) {
    shape.tuning.replicas.delta_charge_bytes = 2 << 10;
}

#[test]
fn small_writes_to_pages_that_take_a_third_of_the_disk_go_on_through_failovers() -> Verdict {
    const LEAVES: usize = 230;
    // With the second, a single event changes every page.
    for at_once in [10, LEAVES] {
        let mut orchard = Orchard::plant(1 << 30, Some(DISK_BYTES), LEAVES)?;
        let shard = orchard.grove.shard_of(GroveEvent::Run(orchard.branch.clone(), Vec::new()))?;
        for round in 0..12 {
            for first in (0..LEAVES).step_by(at_once) {
                orchard.run(touch(first..first + at_once))?;
                orchard.assert_within_budget();
            }
            if let Some(leader) = orchard.grove.cluster.leader(shard).filter(|_| round % 4 == 3) {
                orchard.grove.cluster.kill(leader);
                orchard.grove.cluster.start(leader);
            }
            orchard.grove.run_for(ms(if round % 2 == 0 { 0 } else { 500 }))?;
        }
        orchard.grove.finish()?;
    }
    Ok(())
}

#[test]
fn small_writes_to_a_world_that_is_larger_than_memory_keep_few_pages_resident() -> Verdict {
    const RESIDENT_BYTES: usize = 128 << 10;
    let mut orchard = Orchard::plant(RESIDENT_BYTES, None, 300)?;
    orchard.grove.run_for(ms(2000))?;
    for first in (0..300).step_by(5) {
        orchard.run(touch(first..first + 5))?;
        orchard.grove.run_for(ms(10))?;
        let resident = orchard.grove.cluster.resident_bytes(FIRST);
        assert!(resident < RESIDENT_BYTES as u64 * 3 / 2, "{resident} bytes are resident");
    }
    orchard.grove.finish()
}

#[test]
fn disks_that_are_full_of_pages_refuse_growth_serve_reads_and_deletions_and_recover_by_themselves() -> Verdict {
    let mut orchard = Orchard::plant(1 << 30, Some(DISK_BYTES), 0)?;
    let (branch, mut leaves) = (orchard.branch.clone(), 0);
    let refused = loop {
        let handle = orchard.grove.submit(orchard.client, GroveEvent::Run(branch.clone(), grow(leaves)));
        let deadline = orchard.grove.cluster.time() + ms(5000);
        orchard.grove.run_until("a reply", |it| it.outcome(handle).is_some() || it.cluster.time() > deadline)?;
        orchard.assert_within_budget();
        if orchard.grove.outcome(handle).is_none() {
            break handle;
        }
        leaves += 1;
    };
    assert!((leaves * LEAF_BYTES) as u64 > DISK_BYTES * 2 / 3, "only {leaves} leaves fitted");

    orchard.client = orchard.grove.add_client(Some(SPARE));
    orchard.run(vec![Step::Call("0".into(), vec![Step::Tally])])?;
    assert!(orchard.grove.outcome(refused).is_none());
    assert!(orchard.status()?["advice"].to_string().contains("disks are full"));
    // Every segment stays mostly live, and nothing more is written.
    orchard.run((0..leaves).step_by(5).map(|leaf| Step::Delete(leaf.to_string())).collect())?;
    assert!(committed(&orchard.grove.reply(refused)?));
    for leaf in 1..leaves / 10 {
        orchard.run(grow(leaves + leaf))?;
        orchard.assert_within_budget();
    }
    orchard.grove.finish()
}

#[test]
fn a_move_that_does_not_fit_fails_and_leaves_room_for_events() -> Verdict {
    const LEAVES: usize = 320;
    let mut orchard = Orchard::plant(1 << 30, Some(DISK_BYTES), LEAVES)?;
    let request = orchard.grove.ask(SPARE, "move", json!({"context": orchard.branch, "node": node_name(SECOND)}));
    orchard.grove.run_until("the move ends", |grove| grove.answer(request).is_some())?;
    for leaf in LEAVES..LEAVES + 100 {
        orchard.run(grow(leaf))?;
        orchard.assert_within_budget();
    }
    orchard.grove.finish()
}

#[test]
fn an_event_whose_checkpoint_would_not_fit_is_refused_until_there_is_room() -> Verdict {
    let mut orchard = Orchard::plant(1 << 30, Some(DISK_BYTES), 0)?;
    let (client, steps) = (orchard.grove.add_client(Some(SPARE)), vec![Step::Noise(DISK_BYTES as usize * 2 / 5)]);
    orchard.grove.run_for(ms(500))?;
    let large = orchard.grove.submit(client, GroveEvent::Run(orchard.branch.clone(), steps));
    orchard.grove.run_for(ms(3000))?;
    orchard.run(grow(0))?;
    assert!(orchard.grove.outcome(large).is_none());
    for node in 0..NODES {
        orchard.grove.cluster.limit_disk(node, None);
    }
    assert!(committed(&orchard.grove.reply(large)?));
    orchard.grove.finish()
}

#[test]
fn a_follower_whose_own_log_has_used_up_its_credit_is_sent_a_snapshot() -> Verdict {
    const SMALL_DISK_BYTES: u64 = 100 << 10;
    let mut shape = Shape::of(NODES);
    shape.tuning.replicas = loom_replica::Settings { checkpoint_age: ms(3000), ..Default::default() };
    let (mut grove, branch) = (Simulation::<Grove>::found(&shape, 1)?, path("/branch:a"));
    grove.place(&branch, FIRST)?;
    grove.run_for(ms(4000))?;
    grove.cluster.limit_disk(SECOND, Some(SMALL_DISK_BYTES));
    for more in 0..40 {
        grove.call(GroveEvent::Run(branch.clone(), vec![Step::Noise(LEAF_BYTES + more)]))?;
    }
    assert!(grove.cluster.disk_bytes(SECOND) > SMALL_DISK_BYTES / 3);
    grove.run_for(ms(8000))?;
    assert!(grove.cluster.disk_bytes(SECOND) < SMALL_DISK_BYTES / 4, "{}", grove.cluster.disk_bytes(SECOND));
    grove.finish()
}

#[test]
fn one_event_reads_a_world_that_is_larger_than_memory_a_part_at_a_time() -> Verdict {
    const RESIDENT_BYTES: usize = 128 << 10;
    let mut orchard = Orchard::plant(RESIDENT_BYTES, None, 300)?;
    // The second also writes to some of the pages, and comes back to them when it has read all the others.
    let read_all = || vec![Step::Each(vec![Step::Tally])];
    for steps in [read_all(), [read_all(), touch((0..300).step_by(50)), read_all()].concat()] {
        orchard.grove.run_for(ms(2000))?;
        let handle = orchard.grove.submit(orchard.client, GroveEvent::Run(orchard.branch.clone(), steps));
        orchard.grove.run_until("a reply", |grove| {
            let resident = grove.cluster.resident_bytes(FIRST);
            assert!(resident < RESIDENT_BYTES as u64 * 2, "{resident} bytes are resident");
            grove.outcome(handle).is_some()
        })?;
    }
    orchard.grove.finish()
}

#[test]
fn timers_and_follow_ups_wait_while_the_disks_are_full_and_then_run_once() -> Verdict {
    for fails_over in [false, true] {
        let mut orchard = Orchard::plant(1 << 30, Some(DISK_BYTES), 300)?;
        let shard = orchard.grove.shard_of(GroveEvent::Run(orchard.branch.clone(), Vec::new()))?;
        orchard.run(vec![Step::Arm(2, 20_000), Step::Arm(5, 20_000)])?;
        orchard.grove.run_for(ms(9000))?;
        orchard.shrink_disks()?;
        // It removes more than it adds, but its follow-up does not.
        orchard.run(vec![Step::Delete("0".into()), Step::Send(6, 1)])?;
        orchard.grove.run_for(ms(4000))?;
        if let Some(leader) = orchard.grove.cluster.leader(shard).filter(|_| fails_over) {
            orchard.grove.cluster.kill(leader);
            orchard.grove.cluster.start(leader);
            orchard.grove.run_for(ms(2000))?;
        }
        assert_eq!((orchard.letters(0)?, orchard.letters(1)?), (0, 0));
        orchard.lift_limits();
        orchard.grove.run_for(ms(25_000))?;
        // One timer rings twice, and the letter comes back once.
        assert_eq!((orchard.letters(0)?, orchard.letters(1)?), (3, 2));
        assert!(orchard.grove.dead_letters()?.is_empty());
        orchard.grove.finish()?;
    }
    Ok(())
}

#[test]
fn an_event_that_would_grow_another_full_shard_waits_and_holds_up_no_read_or_deletion() -> Verdict {
    let mut orchard = Orchard::plant(1 << 30, Some(DISK_BYTES), 300)?;
    orchard.grove.run_for(ms(9000))?;
    orchard.grove.place(&path("/branch:a/branch:c"), SECOND)?;
    orchard.shrink_disks()?;
    let at_c = |steps| Step::Call("c".into(), steps);
    let steps = vec![Step::Delete("0".into()), at_c(vec![Step::Mix(1), Step::Noise(2 * LEAF_BYTES)])];
    let client = orchard.grove.add_client(Some(SPARE));
    let growing = orchard.grove.submit(client, GroveEvent::Run(orchard.branch.clone(), steps));
    for steps in [
        vec![Step::Call("0".into(), vec![Step::Tally]), at_c(vec![Step::Digest])],
        vec![at_c(vec![Step::Delete("a".into())])],
    ] {
        orchard.grove.run_for(ms(3000))?;
        let began = orchard.grove.cluster.time();
        orchard.run(steps)?;
        assert!(orchard.grove.cluster.time() - began < ms(1000), "{:?}", orchard.grove.cluster.time() - began);
    }
    assert!(orchard.grove.outcome(growing).is_none());
    orchard.lift_limits();
    assert!(committed(&orchard.grove.reply(growing)?));
    orchard.grove.finish()
}

#[test]
fn an_event_whose_result_would_not_fit_in_its_retry_record_is_refused_until_there_is_room() -> Verdict {
    let mut orchard = Orchard::plant(1 << 30, Some(DISK_BYTES), 0)?;
    orchard.grove.run_for(ms(500))?;
    orchard.run((0..100).map(|leaf| Step::Create(leaf.to_string())).collect())?;
    orchard.run(vec![Step::Each(vec![Step::Mix(1)])])?;
    // Each digest takes nine bytes.
    let (client, steps) = (orchard.grove.add_client(Some(SPARE)), vec![Step::Each(vec![Step::Digest; 900])]);
    let large = orchard.grove.submit(client, GroveEvent::Run(orchard.branch.clone(), steps));
    orchard.grove.run_for(ms(1000))?;
    orchard.run(grow(100))?;
    assert!(orchard.grove.outcome(large).is_none());
    orchard.lift_limits();
    assert!(committed(&orchard.grove.reply(large)?));
    orchard.grove.finish()
}

#[test]
fn a_follower_keeps_to_its_budget_though_one_entry_and_one_block_are_larger() -> Verdict {
    const SMALL_DISK_BYTES: u64 = 400 << 10;
    let mut orchard = Orchard::plant(1 << 30, None, 0)?;
    orchard.grove.run_for(ms(2000))?;
    orchard.grove.cluster.limit_disk(SECOND, Some(SMALL_DISK_BYTES));
    orchard.grove.run_for(ms(500))?;
    let steps = vec![Step::Noise(2 * SMALL_DISK_BYTES as usize)];
    orchard.grove.submit(orchard.client, GroveEvent::Run(orchard.branch.clone(), steps));
    for _ in 0..300 {
        orchard.grove.run_for(ms(10))?;
        let bytes = orchard.grove.cluster.disk_bytes(SECOND);
        assert!(bytes <= SMALL_DISK_BYTES, "it has {bytes}");
    }
    orchard.run(grow(0))?;
    orchard.lift_limits();
    orchard.grove.finish()
}

/// The follower gets a snapshot, some of whose chunks are still being written when its disk is next measured.
#[test]
fn a_follower_keeps_to_its_budget_when_nodes_restart_amid_an_entry_that_is_larger() -> Verdict {
    const SMALL_DISK_BYTES: u64 = 400 << 10;
    for (restarted, after) in [FIRST, SECOND].into_iter().flat_map(|node| (0..6).map(move |after| (node, after))) {
        let mut orchard = Orchard::plant(1 << 30, None, 0)?;
        orchard.grove.run_for(ms(2000))?;
        orchard.grove.cluster.limit_disk(SECOND, Some(SMALL_DISK_BYTES));
        orchard.grove.run_for(ms(500))?;
        let steps = vec![Step::Noise(2 * SMALL_DISK_BYTES as usize)];
        orchard.grove.submit(orchard.client, GroveEvent::Run(orchard.branch.clone(), steps));
        for step in 0..300 {
            if step == after {
                orchard.grove.cluster.kill(restarted);
                orchard.grove.cluster.start(restarted);
            }
            orchard.grove.run_for(ms(10))?;
            let bytes = orchard.grove.cluster.disk_bytes(SECOND);
            assert!(bytes <= SMALL_DISK_BYTES, "it has {bytes}, with n{restarted} restarted at step {after}");
        }
        orchard.run(grow(0))?;
        orchard.lift_limits();
        orchard.grove.finish()?;
    }
    Ok(())
}

/// A new leader begins the snapshot again, while the follower's disk is still writing chunks of the first.
#[test]
fn a_follower_with_a_slow_disk_keeps_to_its_budget_when_its_snapshot_starts_over() -> Verdict {
    const SMALL_DISK_BYTES: u64 = 400 << 10;
    for (flush_ms, after) in [30, 150].into_iter().flat_map(|flush_ms| (0..60).step_by(6).map(move |at| (flush_ms, at)))
    {
        let mut orchard = Orchard::plant(1 << 30, None, 0)?;
        orchard.grove.run_for(ms(2000))?;
        orchard.grove.cluster.limit_disk(SECOND, Some(SMALL_DISK_BYTES));
        orchard.grove.cluster.slow_disk(SECOND, Some(ms(flush_ms)));
        orchard.grove.run_for(ms(500))?;
        let steps = vec![Step::Noise(2 * SMALL_DISK_BYTES as usize)];
        orchard.grove.submit(orchard.client, GroveEvent::Run(orchard.branch.clone(), steps));
        for step in 0..300 {
            if step == after {
                orchard.grove.cluster.kill(FIRST);
                orchard.grove.cluster.start(FIRST);
            }
            orchard.grove.run_for(ms(10))?;
            let bytes = orchard.grove.cluster.disk_bytes(SECOND);
            assert!(
                bytes <= SMALL_DISK_BYTES,
                "it has {bytes}, with flushes of {flush_ms} ms and a restart at step {after}"
            );
        }
    }
    Ok(())
}

/// Five shards on small disks are each sent an event of `kib`, one in each `interval_ms`. A deletion must go through after that,
/// and all five events once the disks are larger. Returns how many were committed before.
fn commits_of_large_events(kib: usize, interval_ms: u64) -> Result<usize, Violation> {
    let mut shape = Shape::of(5);
    shape.tuning.replicas.checkpoint_log_bytes = 256 << 10;
    shape.tuning.replicas.message_bytes = 4 << 10;
    let mut grove = Simulation::<Grove>::found(&shape, 1)?;
    let branches =
        ["/branch:b", "/branch:a/branch:c", "/branch:a/branch:d", "/branch:b/branch:c", "/branch:b/branch:d"];
    for (node, branch) in branches.into_iter().enumerate() {
        grove.place(&path(branch), node)?;
        grove.cluster.limit_disk(node, Some(2 << 20));
    }
    grove.run_for(ms(500))?;
    let mut events = Vec::new();
    for (node, branch) in branches.into_iter().enumerate() {
        let client = grove.add_client(Some(node));
        events.push(grove.submit(client, GroveEvent::Run(path(branch), vec![Step::Noise((kib << 10) + node)])));
        grove.run_for(ms(interval_ms))?;
    }
    grove.run_for(ms(2000))?;
    let client = grove.add_client(Some(FIRST));
    let deletion = grove.submit(client, GroveEvent::Run(path(branches[1]), vec![Step::Delete("a".into())]));
    grove.run_for(ms(10_000))?;
    assert!(grove.outcome(deletion).is_some(), "nothing is served after events of {kib} KiB");
    let commits = events.iter().filter(|event| grove.outcome(**event).is_some()).count();
    (0..NODES).for_each(|node| grove.cluster.limit_disk(node, None));
    for event in events {
        assert!(committed(&grove.reply(event)?));
    }
    Ok(commits)
}

#[test]
fn large_events_that_come_one_after_another_leave_room_for_deletions() -> Verdict {
    commits_of_large_events(280, 1000).map(drop)
}

#[test]
fn large_events_that_come_to_several_shards_at_once_leave_room_for_deletions() -> Verdict {
    [25, 50, 100, 200, 280].into_iter().try_for_each(|kib| commits_of_large_events(kib, 0).map(drop))
}

#[test]
fn events_that_fit_the_shares_of_their_replicas_are_all_committed_at_once() {
    assert_eq!(commits_of_large_events(40, 0).unwrap(), 5);
}

#[test]
#[should_panic(expected = "disk-9")]
fn a_large_event_that_comes_alone_may_use_the_room_of_its_whole_lane() {
    assert!(
        commits_of_large_events(280, 1000).unwrap() > 0,
        "disk-9: an event is refused though the disks could take it"
    );
}

/// Whether a read and a deletion are answered within a minute each, once another program has left each disk `free` bytes.
/// Whatever comes of that, the shard must go on when there is room again, and have lost nothing.
fn serves_with_only(mut orchard: Orchard, free: u64) -> Result<bool, Violation> {
    let held = orchard.most_held();
    (0..NODES).for_each(|node| orchard.grove.cluster.limit_disk(node, Some(held + free)));
    still_serves(orchard)
}

fn still_serves(mut orchard: Orchard) -> Result<bool, Violation> {
    orchard.grove.run_for(ms(5000))?;

    let mut serves = true;
    for step in [Step::Call("0".into(), vec![Step::Tally]), Step::Delete("1".into())] {
        let client = orchard.grove.add_client(Some(SPARE));
        let handle = orchard.grove.submit(client, GroveEvent::Run(orchard.branch.clone(), vec![step]));
        orchard.grove.run_for(ms(60_000))?;
        serves &= orchard.grove.outcome(handle).is_some_and(committed);
    }
    orchard.lift_limits();
    orchard.run(touch(2..3))?;
    orchard.grove.finish()?;
    Ok(serves)
}

const SETTLED_LEAVES: usize = 160;

/// An orchard that has been checkpointed, and then had so many of its pages changed by one small event.
fn orchard_that_owes(pages: usize, leaf_bytes: usize, resident_bytes: usize) -> Result<Orchard, Violation> {
    let mut shape = Shape::of(NODES);
    keep_every_page(&mut shape);
    touched_orchard(shape, pages, leaf_bytes, resident_bytes)
}

fn touched_orchard(shape: Shape, pages: usize, leaf_bytes: usize, resident_bytes: usize) -> Result<Orchard, Violation> {
    let mut orchard = Orchard::plant_in(shape, resident_bytes, None, 0)?;
    for leaf in 0..SETTLED_LEAVES {
        orchard.run(grow_to(leaf, leaf_bytes))?;
    }
    orchard.grove.run_for(ms(70_000))?;
    orchard.run(touch(0..pages))?;
    Ok(orchard)
}

#[test]
fn disks_that_shrink_while_little_is_owed_serve_reads_and_deletions() -> Verdict {
    let orchard = orchard_that_owes(1, LEAF_BYTES, 1 << 30)?;
    let held = orchard.most_held();
    assert!(serves_with_only(orchard, 2 * held)?);
    Ok(())
}

#[test]
fn disks_that_shrink_below_what_a_checkpoint_owes_serve_reads_and_deletions() -> Verdict {
    for percent in [200, 300, 100, 50, 25] {
        let orchard = orchard_that_owes(SETTLED_LEAVES, LEAF_BYTES, 1 << 30)?;
        let held = orchard.most_held();
        assert!(serves_with_only(orchard, held * percent / 100)?, "nothing is served with {percent}% as much free");
    }
    Ok(())
}

#[test]
fn disks_that_shrink_while_deltas_are_owed_serve_reads_and_deletions() -> Verdict {
    for percent in [200, 300, 100, 50, 25] {
        let orchard = touched_orchard(Shape::of(NODES), SETTLED_LEAVES, LEAF_BYTES, 1 << 30)?;
        let held = orchard.most_held();
        assert!(serves_with_only(orchard, held * percent / 100)?, "nothing is served with {percent}% as much free");
    }
    Ok(())
}

/// With little memory the store keeps the writes, and its checkpoint of deltas is only about a hundredth of the pages.
#[test]
fn disks_that_shrink_during_a_checkpoint_serve_reads_and_deletions() -> Verdict {
    let keeping = |resident_bytes| orchard_that_owes(SETTLED_LEAVES, LEAF_BYTES / 2, resident_bytes);
    // With the usual settings, a page is kept once it has been written twice over.
    let rewritten = |resident_bytes| -> Result<Orchard, Violation> {
        let mut orchard = touched_orchard(Shape::of(NODES), SETTLED_LEAVES, LEAF_BYTES / 2, resident_bytes)?;
        let thrice = |leaf: usize| (1..=3).map(|round| Step::Noise(LEAF_BYTES / 2 + 32 * round + leaf)).collect();
        orchard.run((0..30).map(|leaf| Step::Call(leaf.to_string(), thrice(leaf))).collect())?;
        Ok(orchard)
    };
    let (ample, scant) = (1 << 30, 16 << 10);
    let cases = [(keeping(ample)?, 20), (keeping(scant)?, 400), (rewritten(ample)?, 20), (rewritten(scant)?, 20)];
    for (case, (mut orchard, begun_share)) in cases.into_iter().enumerate() {
        let held = orchard.most_held();
        (0..NODES).for_each(|node| orchard.grove.cluster.slow_disk(node, Some(ms(20))));
        let has_begun = (0..10_000).find_map(|_| match orchard.grove.run_for(ms(10)) {
            Ok(()) if orchard.most_held() < held + held / begun_share => None,
            verdict => Some(verdict),
        });
        has_begun.expect("a checkpoint begins")?;
        assert!(orchard.most_held() < held + held / 2, "most of the checkpoint is still to come");
        assert!(serves_with_only(orchard, held)?, "nothing is served in case {case}");
    }
    Ok(())
}

/// The log holds 64 KB of new data, which no delta makes smaller.
#[test]
fn disks_that_another_program_fills_just_after_new_data_serve_reads_and_deletions() -> Verdict {
    for (free, keeps_pages) in [(160 << 10, true), (0, true), (160 << 10, false), (0, false)] {
        let mut orchard = if keeps_pages {
            orchard_that_owes(1, LEAF_BYTES, 1 << 30)?
        } else {
            touched_orchard(Shape::of(NODES), 1, LEAF_BYTES, 1 << 30)?
        };
        orchard.run(vec![Step::Noise(64 << 10)])?;
        // The last two followers get the entry a little later.
        orchard.grove.run_for(ms(100))?;
        (0..NODES).for_each(|node| orchard.grove.cluster.crowd_disk(node, free));
        assert!(still_serves(orchard)?, "with {free} bytes free");
    }
    Ok(())
}

/// The same, but the nodes' reserves are taken too.
fn serves_after_new_data_with_only(free: u64) -> bool {
    let mut orchard = orchard_that_owes(1, LEAF_BYTES, 1 << 30).unwrap();
    orchard.run(vec![Step::Noise(64 << 10)]).unwrap();
    serves_with_only(orchard, free).unwrap()
}

#[test]
fn disks_that_shrink_to_what_new_data_needs_serve_reads_and_deletions() {
    assert!(serves_after_new_data_with_only(400 << 10));
    assert!(serves_after_new_data_with_only(160 << 10));
}

/// Its images and its segment take 128 KiB.
#[test]
#[should_panic(expected = "shrink-1")]
fn disks_that_shrink_below_what_new_data_needs_serve_reads_and_deletions() {
    assert!(serves_after_new_data_with_only(100 << 10), "shrink-1: the shard served nothing until it was given room");
}

/// Each term is far too short for a checkpoint. Leaves are rewritten all the while, and the faults never end.
#[test]
fn checkpoints_end_within_small_disks_though_every_term_ends_within_one() -> Verdict {
    const LEAVES: usize = 60;
    let mut shape = Shape::of(NODES);
    shape.tuning.replicas.image_bytes_per_second = 200 << 10;
    let mut orchard = Orchard::plant_in(shape, 1 << 30, Some(2 * DISK_BYTES), LEAVES)?;
    let (mut rewritten, mut open, mut kills) = (0, None, 0);
    let deadline = orchard.grove.cluster.time() + ms(300_000);
    while kills < 200 {
        let grove = &mut orchard.grove;
        assert!(grove.cluster.time() < deadline, "the shard has stopped after {kills} kills and {rewritten} writes");
        if open.is_none_or(|handle| grove.outcome(handle).is_some()) {
            let step = Step::Call((rewritten % LEAVES).to_string(), vec![Step::Noise(LEAF_BYTES + rewritten % 31)]);
            open = Some(grove.submit(orchard.client, GroveEvent::Run(orchard.branch.clone(), vec![step])));
            rewritten += 1;
        }
        grove.run_for(ms(2))?;
        for node in grove.cluster.amid_checkpoints(12 << 10) {
            grove.cluster.kill(node);
            grove.cluster.start(node);
            kills += 1;
        }
    }
    // That is more than the disks could hold without checkpoints.
    assert!(rewritten > 600, "only {rewritten} writes got through");
    orchard.grove.finish()
}

/// A leader that leaves its checkpoint must not make the next one do the same, even if it is its own successor.
#[test]
fn the_only_replica_of_a_shard_ends_one_term_when_its_disk_shrinks() -> Verdict {
    let mut shape = Shape { tolerate: 0, ..Shape::of(1) };
    assert!(leaders_after_the_only_disk_shrinks(shape.clone())?.len() <= 3);
    keep_every_page(&mut shape);
    assert_eq!(leaders_after_the_only_disk_shrinks(shape)?, [Some(0), None, Some(0)]);
    Ok(())
}

/// A deletion must be served afterwards.
fn leaders_after_the_only_disk_shrinks(mut shape: Shape) -> Result<Vec<Option<usize>>, Violation> {
    shape.tuning.resident_bytes = 1 << 30;
    shape.tuning.replicas.checkpoint_log_bytes = 256 << 10;
    shape.tuning.replicas.message_bytes = 4 << 10;
    let (mut grove, branch) = (Simulation::<Grove>::found(&shape, 1)?, path("/branch:a"));
    grove.place(&branch, 0)?;
    let shard = grove.shard_of(GroveEvent::Run(branch.clone(), Vec::new()))?;
    let client = grove.add_client(Some(0));
    let mut orchard = Orchard { grove, branch, client };
    (0..SETTLED_LEAVES).try_for_each(|leaf| orchard.run(grow(leaf)))?;
    orchard.grove.run_for(ms(70_000))?;
    orchard.run(touch(0..SETTLED_LEAVES))?;
    let held = orchard.grove.cluster.disk_bytes(0);
    orchard.grove.cluster.limit_disk(0, Some(2 * held));

    let mut leaders = vec![Some(0)];
    for _ in 0..2000 {
        orchard.grove.run_for(ms(10))?;
        leaders.push(orchard.grove.cluster.leader(shard));
    }
    leaders.dedup();
    orchard.run(vec![Step::Delete("1".into())])?;
    orchard.grove.finish().map(|()| leaders)
}

/// All that the leaves hold is in deltas, so the segment with their first images weighs next to nothing.
#[test]
fn a_renewal_fits_the_disks_when_contexts_have_grown_after_their_first_checkpoint() -> Verdict {
    const LEAVES: usize = 130;
    let mut shape = Shape::of(NODES);
    shape.tuning.replicas.erase_within = ms(600_000);
    let mut orchard = Orchard::plant_in(shape, 1 << 30, Some(DISK_BYTES), 0)?;
    orchard.run((0..LEAVES).map(|leaf| Step::Create(leaf.to_string())).collect())?;
    orchard.grove.run_for(ms(70_000))?;
    for leaf in 0..LEAVES {
        orchard.run(vec![Step::Call(leaf.to_string(), vec![Step::Noise(3 * LEAF_BYTES + leaf)])])?;
    }
    for _ in 0..200 {
        orchard.grove.run_for(ms(1000))?;
        orchard.assert_within_budget();
    }
    orchard.run(touch(0..1))?;
    orchard.grove.finish()
}

#[test]
fn a_context_that_is_too_large_for_the_engine_to_keep_takes_a_few_times_its_size() -> Verdict {
    const BYTES: usize = 40 << 10;
    let mut orchard = Orchard::plant(1 << 30, Some(DISK_BYTES), 0)?;
    for round in 0..60 {
        orchard.run(vec![Step::Noise(BYTES + round)])?;
        orchard.grove.run_for(ms(500))?;
        assert!(orchard.most_held() < 6 * BYTES as u64, "{} bytes after {round} rounds", orchard.most_held());
    }
    orchard.grove.finish()
}

#[test]
fn full_disks_judge_a_deletion_across_shards_as_a_whole() -> Verdict {
    let mut orchard = Orchard::plant(1 << 30, Some(DISK_BYTES), 300)?;
    let at_c = |steps| Step::Call("c".into(), steps);
    orchard.run(vec![at_c(grow(0))])?;
    orchard.grove.run_for(ms(9000))?;
    orchard.grove.place(&path("/branch:a/branch:c"), SECOND)?;
    orchard.shrink_disks()?;
    // Each adds a little at the shard where it does not delete.
    orchard.run(vec![Step::Mix(1), at_c(vec![Step::Delete("0".into())])])?;
    orchard.run(vec![at_c(vec![Step::Mix(2)]), Step::Delete("0".into())])?;
    // This one says more about an empty context than it frees.
    orchard.run(vec![at_c(vec![Step::Delete("a".into()), Step::Emit(3), Step::Send(4, 1)])])?;
    let growing = orchard.grove.submit(orchard.client, GroveEvent::Run(orchard.branch.clone(), vec![at_c(grow(1))]));
    orchard.grove.run_for(ms(2000))?;
    assert!(orchard.grove.outcome(growing).is_none());
    orchard.lift_limits();
    assert!(committed(&orchard.grove.reply(growing)?));
    orchard.grove.finish()
}

/// They are rows in the root shard's log, and may be just what ends the filling.
/// With some of these workloads, the disks fill amid a checkpoint.
#[test]
fn bans_and_rules_are_taken_while_all_disks_are_full() -> Verdict {
    (295..330).try_for_each(|leaves| take_a_ban_and_a_rule_on_full_disks(leaves, ms(0)))
}

#[test]
fn bans_and_rules_are_taken_on_disks_that_have_filled_between_checkpoints() -> Verdict {
    (295..=305).try_for_each(|leaves| take_a_ban_and_a_rule_on_full_disks(leaves, ms(1000)))
}

/// The disks shrink so long after the last write.
fn take_a_ban_and_a_rule_on_full_disks(leaves: usize, rest: std::time::Duration) -> Verdict {
    let mut orchard = Orchard::plant(64 << 20, Some(DISK_BYTES), leaves)?;
    if !rest.is_zero() {
        orchard.grove.run_for(rest)?;
    }
    orchard.shrink_disks()?;
    let grove = &mut orchard.grove;
    for (endpoint, change) in
        [("bans", json!({"subject": "eve"})), ("rules", json!({"target": "branch", "place": "with_owner"}))]
    {
        let request = grove.ask(SPARE, endpoint, change);
        grove.run_until("an answer", |grove| grove.answer(request).is_some())?;
        assert_eq!(grove.answer(request).unwrap().status, 200, "{endpoint}, with {leaves} leaves");
    }
    assert!((0..NODES).all(|node| grove.cluster.is_banned_at(node, "eve")));
    Ok(())
}
