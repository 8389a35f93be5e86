//! What a node judges others by: what its lanes know of the cluster's histories, and which process holds each name.

use std::collections::BTreeMap;
use std::time::Duration;

use foldhash::HashMap;
use loom_lane::{ClusterMismatch, ShardStanding, Standing};
use loom_units::{GenerationId, Moment, NodeId, ShardId};
use parking_lot::Mutex;
use tokio::sync::watch;

use crate::os::clock;
use crate::peer_protocol::handshake::Hello;

/// How long a new node waits for the gossip of the first member that it has met, before it will take another side.
const FIRST_MET_COUNTS_FOR: Duration = Duration::from_secs(5);

pub(crate) struct PeerIdentities {
    known: Mutex<Known>,
    /// Whether every lane has told what its disk holds.
    is_complete: watch::Sender<bool>,
}

/// The process that was last admitted under a name.
#[derive(Clone, PartialEq)]
pub(crate) struct Holder {
    pub(crate) generation: GenerationId,
    pub(crate) address: String,
}

#[derive(Default)]
struct Known {
    gossiped: Standing,
    root: Option<ShardId>,
    /// By lane.
    replicas: Vec<Option<BTreeMap<ShardId, ShardStanding>>>,
    /// Stands in for gossip at a node that has had none. So one that meets a cluster and its copy does not join the two.
    first_met: Option<(Moment, Standing)>,
    holders: HashMap<NodeId, Holder>,
    /// What each node said when this one had yet to hear of its name.
    introductions: HashMap<NodeId, Standing>,
}

impl PeerIdentities {
    pub(crate) fn new(lanes: usize) -> Self {
        let known = Known { replicas: vec![None; lanes], ..Known::default() };
        Self { known: Mutex::new(known), is_complete: watch::Sender::new(false) }
    }

    /// The first lane tells this before it first tells of its replicas.
    pub(crate) fn set_gossiped(&self, standing: Standing, root: Option<ShardId>) {
        let mut known = self.known.lock();
        (known.gossiped, known.root) = (standing, root);
    }

    /// Returns whether one of the lane's replicas has begun a new timeline.
    pub(crate) fn set_replicas(&self, lane: usize, replicas: BTreeMap<ShardId, ShardStanding>) -> bool {
        let mut known = self.known.lock();
        let has_branched = known.replicas[lane].iter().flatten().any(|(shard, before)| {
            replicas.get(shard).is_some_and(|now| now.history.branch_count() > before.history.branch_count())
        });
        if known.replicas[lane].replace(replicas).is_none() && known.replicas.iter().all(Option::is_some) {
            self.is_complete.send_replace(true);
        }
        has_branched
    }

    /// What to tell another node: of the root shard, which all know, and of this node's own replicas, which it knows best.
    /// Nothing may be judged before this has returned.
    pub(crate) async fn excerpt(&self) -> Standing {
        self.is_complete.subscribe().wait_for(|&is_complete| is_complete).await.expect("the sender is this one's own");
        let known = self.known.lock();
        let root = known.root.and_then(|root| Some((root, known.shard(root)?)));
        let own = known.replicas.iter().flatten().flatten().map(|(&shard, standing)| (shard, standing));
        Standing::excerpt(known.gossiped.cluster, root.into_iter().chain(own))
    }

    pub(crate) fn cluster_mismatch(&self, other: &Standing) -> Option<ClusterMismatch> {
        self.known.lock().cluster_mismatch(other)
    }

    pub(crate) fn is_behind(&self, other: &Standing) -> bool {
        let known = self.known.lock();
        other.is_ahead_of(|shard| known.shard(shard))
    }

    pub(crate) fn note_stranger(&self, hello: &Hello) {
        self.known.lock().introductions.insert(NodeId::of(&hello.name), hello.standing.clone());
    }

    /// A shard that the other serves, and of which this node's is a revival.
    ///
    /// A copy must not stop its original, whose names it has. So the other must have shown that history as a stranger. That may
    /// have been before the revival's first commit, when nothing kept the two from learning each other's names.
    pub(crate) fn revived_shard(&self, other: &Hello) -> Option<ShardId> {
        let known = self.known.lock();
        let [at_first, now] = [known.introductions.get(&NodeId::of(&other.name))?, &other.standing]
            .map(|standing| standing.revived_among(|shard| known.shard(shard)));
        now.into_iter().find(|shard| at_first.contains(shard) && other.standing.shards[shard].served_term.is_some())
    }

    pub(crate) fn holder(&self, claimant: &Hello) -> Option<Holder> {
        self.known.lock().holders.get(&NodeId::of(&claimant.name)).cloned()
    }

    /// Makes it the holder of its name, unless another handshake has meanwhile changed what it was judged against, or it
    /// is too early to judge it.
    pub(crate) fn admit(&self, hello: &Hello, judged_against: Option<&Holder>) -> bool {
        let (mut known, node) = (self.known.lock(), NodeId::of(&hello.name));
        let claimant = Holder { generation: hello.generation, address: hello.peer_address.clone() };
        let holder = known.holders.get(&node);
        if ![judged_against, Some(&claimant)].contains(&holder) || known.cluster_mismatch(&hello.standing).is_some() {
            return false;
        }
        // The two may be a copy and an original that has yet to commit again. Gossip will tell whose addresses count.
        if known.first_met().is_some_and(|first| first.is_on_another_timeline(&hello.standing)) {
            return false;
        }
        if known.first_met().is_none() && !hello.standing.shards.is_empty() {
            known.first_met = Some((clock::moment(), hello.standing.clone()));
        }
        known.holders.insert(node, claimant);
        true
    }

    /// Takes its name from it, and returns whether it held that.
    pub(crate) fn dismiss(&self, hello: &Hello) -> bool {
        let (mut known, node) = (self.known.lock(), NodeId::of(&hello.name));
        let is_holder = known.holders.get(&node).is_some_and(|holder| holder.generation == hello.generation);
        is_holder && known.holders.remove(&node).is_some()
    }

    /// Whether this node and any other have admitted each other.
    pub(crate) fn is_in_company(&self) -> bool {
        !self.known.lock().holders.is_empty()
    }
}

impl Known {
    fn shard(&self, shard: ShardId) -> Option<&ShardStanding> {
        let replicas = self.replicas[shard.lane().index(self.replicas.len())].as_ref();
        replicas.and_then(|replicas| replicas.get(&shard)).or_else(|| self.gossiped.shards.get(&shard))
    }

    fn first_met(&self) -> Option<&Standing> {
        let (when, standing) = self.first_met.as_ref().filter(|_| self.gossiped.shards.is_empty())?;
        (clock::moment() - *when < FIRST_MET_COUNTS_FOR).then_some(standing)
    }

    fn cluster_mismatch(&self, other: &Standing) -> Option<ClusterMismatch> {
        let first_met = self.first_met();
        let cluster = self.gossiped.cluster.or_else(|| first_met?.cluster);
        other.mismatch_with(cluster, |shard| self.shard(shard).or_else(|| first_met?.shards.get(&shard)))
    }
}
