//! What `status` says of the nodes that get no replicas, and of the links that can't be dialled.

use std::collections::BTreeMap;
use std::time::Duration;

use loom_cluster::{Directory, NodeRecord, Unfitness};
use loom_units::Moment;
use serde_json::{Value, json};

/// Every node is unfit as it starts, which is worth telling only after this long.
const START_TAKES: Duration = Duration::from_secs(5);
/// One piece of advice names so many nodes, or links.
const MAX_NAMED: usize = 20;

/// The findings of one directory.
pub(super) struct Findings<'a> {
    unfit: BTreeMap<Unfitness, Vec<&'a str>>,
    /// Each dialler, with the node that it can't dial.
    broken_links: Vec<(&'a str, &'a str)>,
}

impl<'a> Findings<'a> {
    pub(super) fn of(now: Moment, directory: &'a Directory) -> Self {
        let mut nodes = Vec::from_iter(directory.nodes().filter(|(_, node)| node.is_up()));
        nodes.sort_by_key(|(_, node)| (node.name.len(), &node.name));
        let (mut unfit, mut broken_links) = (BTreeMap::<_, Vec<_>>::new(), Vec::new());
        for (id, node) in nodes.into_iter().filter(|_| directory.config().is_some()) {
            let is_new = directory.steady_since(id).is_some_and(|since| now - since < START_TAKES);
            if let Some(why) = node.fitness.unfit.filter(|&why| why != Unfitness::Starting || !is_new) {
                unfit.entry(why).or_default().push(node.name.as_str());
            }
            for &(other, generation) in &node.fitness.unreached {
                let is_current = |other: &&NodeRecord| other.is_up() && other.generation == generation;
                broken_links.extend(directory.node(other).filter(is_current).map(|it| (&*node.name, &*it.name)));
            }
        }
        Self { unfit, broken_links }
    }

    pub(super) fn unfit(&self) -> Value {
        let entries = self.unfit.iter().flat_map(|(&why, names)| names.iter().map(move |name| (name, explain(why).0)));
        entries.map(|(name, why)| json!({ "node": name, "why": why })).collect()
    }

    pub(super) fn broken_links(&self) -> Value {
        self.broken_links.iter().map(|(from, to)| json!({ "from": from, "to": to })).collect()
    }

    pub(super) fn advice(&self) -> Vec<String> {
        let for_nodes = self.unfit.iter().map(|(&why, names)| {
            let (_, cause, remedy) = explain(why);
            format!("These nodes get no replicas, since {cause}: {}. {remedy}", some_of(names))
        });
        let links = Vec::from_iter(self.broken_links.iter().map(|(from, to)| format!("{from} to {to}")));
        let for_links = (!links.is_empty()).then(|| {
            format!(
                "Some nodes can't dial others, so they can't stand in for each other: {}. Open the peer port between all nodes. \
                 At the first node of a pair, `unreachable` in `loom status --json` has the cause.",
                some_of(&links)
            )
        });
        for_nodes.chain(for_links).collect()
    }
}

fn some_of(items: &[impl AsRef<str>]) -> String {
    let named = Vec::from_iter(items.iter().take(MAX_NAMED).map(AsRef::as_ref)).join(", ");
    if items.len() > MAX_NAMED { format!("{named} and {} more", items.len() - MAX_NAMED) } else { named }
}

/// The fault's name in the API, its cause and its remedy.
fn explain(why: Unfitness) -> (&'static str, &'static str, &'static str) {
    match why {
        Unfitness::DiskFails => ("disk_fails", "their disks take no writes", "Repair or replace the disks."),
        Unfitness::FilesVanished => ("files_vanished", "files of their data have vanished", "See their logs."),
        Unfitness::Stuck => ("stuck", "each has a lane that is stuck", "See their logs."),
        Unfitness::Starting => ("starting", "they have not finished starting", "See their logs."),
        Unfitness::BuildUnchecked => {
            ("build_unchecked", "the cluster has not let their build in", "That takes a leader of the root shard.")
        }
        Unfitness::NotDialled => (
            "not_dialled",
            "others can't dial them",
            "Check their --advertise, their keys and the peer port's firewall.",
        ),
        Unfitness::LacksId => {
            ("lacks_id", "they lack the cluster's id", "Give them --cluster, or cluster.id among their keys.")
        }
        Unfitness::ClosedFork => {
            let remedy =
                "That takes a leader of every shard, or one node's restart with --even-if-torn and the cluster's id.";
            ("closed_fork", "this fork has not been found whole", remedy)
        }
        Unfitness::DiskFull => ("disk_full", "their disks are full", "Give them more room."),
    }
}
