//! What one lane's control says to another's.

use std::time::Duration;

use loom_cluster::{Directive, GateRecord, Record, Topic};
use loom_engine::{
    ContextCost, Cost, CostOrder, DeadLetterId, DeadLetterListing, EventName, ExportError, NearlyFull, PackedStretch,
    Sighting, Sought, TaskListing, TaskRef,
};
use loom_protocol::Path;
use loom_protocol::backup::{Keep, Read};
use loom_replica::{Members, Occasion, Position, ShortMark, Sightings};
use loom_units::{GenerationId, NodeId, ShardId, Term};
use serde::{Deserialize, Serialize};

use crate::timing::{LaneReport, WhyQuestion};

/// From one lane's control to another's.
#[derive(Debug, Serialize, Deserialize)]
pub enum Message {
    /// The only kind that is taken from a node of no cluster, or of another.
    Membership(loom_cluster::Message),
    /// Asks the process of this generation to drain.
    Drain { generation: GenerationId },
    /// Part of a cluster query.
    Query { task_id: TaskId, question: Question },
    /// A lane's answer to that.
    Rows { task_id: TaskId, rows: Vec<Row> },
    /// An operator waits for this shard's preferred leader to lead it again.
    EndProbation(ShardId),
    /// Asks a node, on behalf of another's drain, to answer if it is not draining itself.
    AskIfStaying(TaskId),
    /// That answer.
    Staying(TaskId),
    /// For a shard's leader, which answers with a [`Row::Told`].
    Errand { task_id: TaskId, step: u32, shard: ShardId, errand: Errand },
    /// The root shard's leader asks a member for the records that its directory has kept from an earlier release.
    AskWhatIsKept,
    /// That answer, with whether the member's disk is known to have lost nothing.
    Kept { records: Vec<Record>, is_whole: bool },
    /// Asks the root shard's leader to let a new build in. This is its stored schema, in JSON.
    Enroll(String),
    /// Asks the root shard's leader to log those of these issuers of tokens that it lacks, and to tell the cluster of all.
    LogIssuers(Vec<String>),
    /// An operator declares these nodes lost to the replicas that still stand as they did, and asks how all of the lane's stand.
    /// Each is also told the latest that any replica of its shard knows, and whose disks are `old`.
    DeclareLost { task_id: TaskId, nodes: Vec<NodeId>, old: Vec<NodeId>, occasions: Vec<(ShardId, Occasion, Latest)> },
    /// That answer.
    Stances { task_id: TaskId, stances: Stances },
    /// A replica of the sender's waits for its disk to take writes again. This is repeated for as long as that lasts.
    DiskFails,
    /// Asks a replica for a stretch of a backup.
    ReadBackup { task_id: TaskId, read: Read },
    /// That answer.
    BackupStretch { task_id: TaskId, stretch: Result<PackedStretch, ExportError> },
    /// Asks a node to take in these records, and to answer once its disk has them.
    Save { task_id: TaskId, records: Vec<Record> },
    /// That answer.
    Saved(TaskId),
    /// Asks the root shard's leader to tell the cluster again of those of these shards that have retired.
    AskIfRetired(Vec<ShardId>),
    /// Asks the process of this generation to announce an absence of so many seconds.
    Away { generation: GenerationId, seconds: u32 },
    /// Asks a shard's leader to give contexts away.
    Spread(ShardId, loom_cluster::Gifts),
}

impl Message {
    /// Such a message must not delay the vital ones.
    pub(crate) fn may_be_large(&self) -> bool {
        match self {
            Self::Errand { errand, .. } => errand.is_large(),
            Self::Save { records, .. } => records.len() > 1,
            _ => matches!(self, Self::Rows { .. } | Self::Enroll(_) | Self::Kept { .. } | Self::BackupStretch { .. }),
        }
    }
}

/// What the root shard's leader is to change, and then to tell. The leader of any other shard only tells.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Errand {
    /// Each is made only if its row has no later version than `replaces`.
    pub changes: Vec<Directive>,
    pub replaces: u64,
    /// Kinds to remember, in JSON.
    pub kinds: Vec<String>,
    pub topics: Vec<Topic>,
}

impl Errand {
    pub fn writes(&self) -> bool {
        !self.changes.is_empty() || !self.kinds.is_empty()
    }

    pub fn is_large(&self) -> bool {
        self.changes.len() > 1 || !self.kinds.is_empty()
    }
}

/// One for each of a lane's replicas.
pub type Stances = Vec<Testimony>;

/// What a replica says to the node at which others are being declared lost.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Testimony {
    pub shard: ShardId,
    pub stance: Stance,
    pub latest: Latest,
    pub unverified_mark: Option<ShortMark>,
    pub sightings: Sightings,
    /// Those of the declared nodes that are its members.
    pub fellows: Vec<NodeId>,
}

/// The last entry and the last membership that are known to be committed.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Latest {
    pub committed: Position,
    pub members: Members,
}

impl Latest {
    pub fn learn(&mut self, other: &Self) {
        self.committed = self.committed.max(other.committed);
        if other.members.version > self.members.version {
            self.members.clone_from(&other.members);
        }
    }
}

/// How a replica stands towards an operator's declaration that nodes are lost.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Stance {
    /// It leads, and has a quorum without them.
    Serves,
    /// It has a leader, which may not serve.
    Follows,
    /// It has no leader, and holds the declaration.
    Holds,
    /// It has neither.
    Lacks(Occasion),
}

/// Names an operator's request that is open at a node.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(transparent)]
pub struct TaskId(pub u64);

/// What a cluster query asks of each lane.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Question {
    Tree { context: Path, depth: usize, limit: usize },
    Top { subtree: Path, order: CostOrder, limit: usize },
    TopEvents { order: CostOrder, limit: usize },
    NearlyFull { limit: usize },
    Find(Sought),
    History { after_ms: u64, until_ms: u64 },
    Waits { limit: usize },
    Moves { limit: usize },
    Failovers { limit: usize },
    DeadLetters { subtree: Path, after: Option<DeadLetterId>, limit: usize },
    Why(WhyQuestion),
    ParkedTasks { subtree: Path, after: Option<TaskRef>, limit: usize },
    // Asks only that the lane go by this record before it answers.
    Gate(GateRecord),
    KeepBackup(Keep),
}

/// A node's figures around one whole second, in few bytes.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Reading {
    pub unix_s: u64,
    pub nodes_up: usize,
    pub events_per_s: f32,
    pub calls_per_s: f32,
    pub p50_ms: f32,
    pub p99_ms: f32,
    pub cpu: f32,
}

/// One row of a lane's answer.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Row {
    /// The lane has this context. Its calls a second, with those beneath it that get no row of their own.
    Here {
        context: String,
        events_per_s: f32,
        placed: bool,
    },
    /// The lane runs so many calls beneath this context, which is not its own.
    Beneath {
        context: String,
        events_per_s: f32,
    },
    /// The lane has given this context to that shard.
    Elsewhere {
        context: String,
        shard: ShardId,
    },
    /// The lane's other rows say all that there is to say of this shard.
    Led(ShardId),
    Costly(ContextCost),
    /// What each event has cost the lane in the last `window`.
    Events {
        window: Duration,
        costs: Vec<(EventName, Cost)>,
    },
    NearlyFull(NearlyFull),
    /// The end of one shard's [search](loom_engine::Search).
    Found {
        contexts: Vec<(Path, Sighting)>,
        is_doubtful: bool,
    },
    History(Vec<Reading>),
    Wait {
        context: Path,
        event: String,
        waited_ms: f32,
        on: String,
    },
    Move {
        context: Path,
        to: NodeId,
        at: u64,
        pause_ms: f32,
        why: String,
    },
    Failover {
        shard: ShardId,
        from: NodeId,
        at: u64,
        term: Term,
        was_handed_over: bool,
        /// From the last word of the old leader until the new one served, unless it never heard the old one.
        pause_ms: Option<f32>,
        contexts: u64,
        /// The highest roots of the shard's subtrees, and how many others it has.
        subtrees: Vec<Path>,
        more_subtrees: usize,
    },
    /// From each shard that the lane leads, even if it has none.
    DeadLetters {
        shard: ShardId,
        listing: DeadLetterListing,
        /// See [`loom_engine::Engine::moves_of_dead_letters`].
        moves: Option<u64>,
    },
    Why(Box<LaneReport>),
    /// From each shard that the lane leads and that has found all its tasks, even if none is parked.
    ParkedTasks {
        shard: ShardId,
        listing: TaskListing,
        moves: Option<u64>,
    },
    /// The lane's replica of this shard keeps the backup's cut.
    Cut(ShardId),
    /// The records of an errand's topics, in their order.
    Told {
        step: u32,
        shard: ShardId,
        records: Vec<Record>,
    },
}

impl Row {
    /// The shard whose stored state it lists.
    pub fn listed_shard(&self) -> Option<ShardId> {
        match *self {
            Self::DeadLetters { shard, .. } | Self::ParkedTasks { shard, .. } => Some(shard),
            _ => None,
        }
    }

    /// Busier, longer and later are higher.
    pub fn rank(&self) -> f64 {
        match *self {
            Self::Here { events_per_s, .. } | Self::Beneath { events_per_s, .. } => events_per_s.into(),
            Self::Wait { waited_ms, .. } => waited_ms.into(),
            Self::Move { at, .. } | Self::Failover { at, .. } => at as f64,
            Self::NearlyFull(ref context) => context.ratio(),
            Self::Led(_) => f64::INFINITY,
            _ => 0.0,
        }
    }
}
