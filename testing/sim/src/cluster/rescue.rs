//! Does what `loom rescue` does, with simulated disks.

use std::collections::BTreeMap;
use std::rc::Rc;

use loom_engine::{Committed, Damaged};
use loom_protocol::backup::Part;
use loom_protocol::{Path, Stamp};
use loom_replica::{BestReplica, Disk, StoppedPages, StoppedReplica};
use loom_rescue::{Finding, Rescue, Side};
use loom_units::{NodeId, ShardId};

use super::disk::LaneDisk;
use super::{Cluster, node_name};

/// The backup that a rescue has made, and its report.
#[derive(Debug, PartialEq)]
pub struct Rescued {
    /// The backup's stamp.
    pub stamp: Stamp,
    /// The backup's chunks.
    pub chunks: Vec<Vec<Part>>,
    /// The contexts that were left out.
    pub left_out: Vec<Path>,
    /// Whether each shard that has a replica is proven intact, and its subtrees.
    pub shards: BTreeMap<ShardId, (bool, Vec<Path>)>,
    /// Why the other shards are not.
    pub doubts: Vec<String>,
    /// What is known to be amiss.
    pub findings: Vec<Finding>,
}

impl Cluster {
    /// Kills every node, and reads all disks.
    pub fn rescue(&mut self) -> Rescued {
        let mut replicas = BTreeMap::<_, Vec<_>>::new();
        for node in 0..self.size() {
            self.kill(node);
            let disk =
                Rc::new(LaneDisk { platter: self.machines[node].disk.clone(), lane: 0, lanes: 1, clock_origin: 0 });
            for saved in disk.saved_replicas().expect("a simulated disk can be listed") {
                let replica =
                    StoppedReplica::open(NodeId::of(&node_name(node)), &node_name(node), disk.clone(), &saved);
                replicas.entry(saved.shard).or_default().extend(replica.ok());
            }
        }
        let best = replicas.into_iter().filter_map(|(shard, all)| Some((shard, BestReplica::of(all, |_, _| {})?)));
        let best = BTreeMap::from_iter(best);
        let intact = BTreeMap::from_iter(best.iter().map(|(&shard, best)| (shard, best.doubts.is_empty())));
        let open = |shard| Ok(Box::new(Store(best[&shard].pages().map_err(|_| Damaged)?)) as Box<dyn Committed>);
        let rescue = Rescue::new(&intact, &open, |shard, commit| best[&shard].lacks(commit))
            .expect("the best replicas have been checked");

        let (mut chunks, mut left_out) = (Vec::new(), Vec::new());
        let written = rescue.write(|side, parts| {
            match side {
                Side::World => chunks.push(parts),
                Side::LeftOut => left_out.extend(parts.into_iter().filter(|it| it.exists).map(|it| it.context)),
            }
            Ok::<_, Damaged>(())
        });
        written.expect("the best replicas have been checked");
        let needed = intact.iter().filter(|&(&shard, _)| !rescue.does_without(shard));
        let shards = needed.clone().map(|(&shard, &is_intact)| (shard, (is_intact, rescue.subtrees(shard)))).collect();
        let doubts = needed.flat_map(|(shard, _)| best[shard].doubts.clone()).collect();
        Rescued { stamp: rescue.stamp, chunks, left_out, shards, doubts, findings: rescue.findings }
    }
}

struct Store(StoppedPages);

impl Committed for Store {
    fn read(&self, page: &[u8]) -> Result<Vec<u8>, Damaged> {
        self.0.read_run(page).map_err(|_| Damaged)
    }

    fn keys(&self, prefix: &[u8], after: Option<&[u8]>, limit: usize) -> Result<Vec<Vec<u8>>, Damaged> {
        self.0.keys(prefix, after, limit).map_err(|_| Damaged)
    }
}
