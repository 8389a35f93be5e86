//! What a replica tells the cluster layer about its group.

use loom_units::{GenerationId, LogIndex, NodeId, Term};
use serde::{Deserialize, Serialize};

use crate::{Fullness, Members};

/// One replica's knowledge of its group. Only a leader's is complete.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct View {
    /// The highest term that it has seen.
    pub term: Term,
    /// Who leads, as far as it knows.
    pub leader: Option<NodeId>,
    /// The committed membership. Empty in a replica that holds nothing yet.
    pub members: Members,
    /// Whether a change of membership is under way, so that another would be refused.
    pub changing: bool,
    /// At a leader, whether some healthy voter has yet to flush that the last change is committed. After a loss of power, that
    /// voter would count on the replica that has left.
    pub is_change_unflushed: bool,
    /// Each voter and learner, this replica too.
    pub replicas: Vec<ReplicaView>,
    /// Set while too few replicas may vote for an ordinary election.
    pub recovery_election: Option<RecoveryElectionView>,
    /// This replica's recovery status.
    pub recovery_status: RecoveryStatus,
    /// The last entry that it knows to be committed.
    pub committed: LogIndex,
    /// The last entry that it has applied.
    pub applied: LogIndex,
    /// The last entry that its page store covers.
    pub checkpointed: LogIndex,
    /// Why its disk takes no writes, if so.
    pub disk_trouble: Option<String>,
    /// Its own disk's, or at a leader a quorum's if that is worse.
    pub fullness: Fullness,
    /// Counts since it was opened.
    pub counters: Counters,
}

/// What one replica knows of another, or of itself.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct ReplicaView {
    /// Where it is.
    pub node: NodeId,
    /// Its generation, or zero if it has not been heard from.
    pub generation: GenerationId,
    /// Its recovery status when it was last heard from.
    pub recovery_status: Option<RecoveryStatus>,
    /// Whether it was heard from within the last two election timeouts. Followers don't hear from each other.
    pub reachable: bool,
    /// Whether it is reachable, may vote, has a working disk and is keeping up.
    pub healthy: bool,
    /// How many committed entries it is not known to hold.
    pub lag: u64,
    /// Whether it is being sent a snapshot, and has room for more of it.
    pub receiving_snapshot: bool,
}

/// How far a replica's disk can be trusted, best first. Until it is trusted, the replica is *recovering*: it does not
/// vote in ordinary elections, and acknowledges only with a rejoin grant.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum RecoveryStatus {
    /// It holds all that it ever acknowledged.
    Trusted,
    /// Probably so, but its machine has rebooted and nothing proves it.
    Unverified,
    /// Its disk is empty, old or damaged.
    Stale,
}

/// Why a group that needs a recovery election has not held it. If nothing is awaited or needed, it is being held.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct RecoveryElectionView {
    /// The voters that don't answer, and have not been declared lost.
    pub awaited: Vec<NodeId>,
    /// The voters that answer, and are stale.
    pub stale: Vec<NodeId>,
    /// Whom an operator could declare lost so that it goes ahead. Empty if that would not help.
    pub could_declare_lost: Vec<NodeId>,
    /// Whether all answer but too many are stale, so that the shard stays down unless better disks come back.
    pub has_lost_too_much: bool,
}

/// Counts since a replica was opened.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Counters {
    /// Elections won, of either kind.
    pub elections: u64,
    /// Terms that it began to serve without having warmed up.
    pub cold_starts: u64,
    /// Pages that its engines found built.
    pub warm_pages_used: u64,
    /// Terms that it began with pages which its tail had lent.
    pub starts_with_loans: u64,
    /// Pages that side jobs built for it after a cold start.
    pub pages_preloaded: u64,
    /// How often it began to keep warm with the pages of its own last term.
    pub legacies_used: u64,
    /// Checkpoints finished.
    pub checkpoints: u64,
    /// Those that it began with all busy pages kept by its engine.
    pub busy_checkpoints: u64,
    /// Interim manifests that it has saved, each for an instalment of a checkpoint.
    pub instalments: u64,
    /// Bytes of segments and entries read to bring other replicas up to date.
    pub repair_bytes_read: u64,
    /// Bytes of those sent, which is more if some had to be sent again.
    pub repair_bytes_sent: u64,
    /// Snapshots installed here.
    pub snapshots_installed: u64,
}

/// Why a replica did not do as it was asked.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum CommandError {
    /// It is not a serving leader.
    #[error("this replica does not lead its shard")]
    NotServing,
    /// Try again when the current change has ended.
    #[error("another change is under way")]
    Busy,
    /// A node is a member and should not be, or the reverse.
    #[error("the change does not fit the shard's members")]
    WrongMembers,
    /// It would leave too few healthy replicas, or hand leadership to an unhealthy one.
    #[error("too few replicas are healthy")]
    Unhealthy,
}
