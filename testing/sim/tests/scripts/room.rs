//! What a shard admits fits its disks and its memory, however few bytes it logs for the pages that it changes.

use loom_protocol::Path;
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
        let mut shape = Shape::of(NODES);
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

    #[track_caller]
    fn assert_within_budget(&self) {
        for node in 0..NODES {
            let bytes = self.grove.cluster.disk_bytes(node);
            assert!(bytes <= DISK_BYTES, "n{node} has {bytes}");
        }
    }
}

/// Noise of one length is always the same, so neighbours differ in length.
fn grow(leaf: usize) -> Vec<Step> {
    vec![Step::Create(leaf.to_string()), Step::Call(leaf.to_string(), vec![Step::Noise(LEAF_BYTES + leaf % 32)])]
}

fn touch(leaves: impl Iterator<Item = usize>) -> Vec<Step> {
    leaves.map(|leaf| Step::Call(leaf.to_string(), vec![Step::Add(1)])).collect()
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
