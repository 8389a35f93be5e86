//! What a shard admits fits its disks and its memory, however few bytes it logs for the pages that it changes.

use loom_protocol::Path;
use loom_sim::workloads::{Grove, GroveEvent, Step};
use loom_sim::{Shape, Simulation, Violation};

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

    #[track_caller]
    fn assert_within_budget(&self) {
        for node in 0..NODES {
            let bytes = self.grove.cluster.disk_bytes(node);
            assert!(bytes <= DISK_BYTES, "n{node} has {bytes}");
        }
    }
}

fn grow(leaf: usize) -> Vec<Step> {
    vec![Step::Create(leaf.to_string()), Step::Call(leaf.to_string(), vec![Step::Noise(LEAF_BYTES, leaf as u64)])]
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
