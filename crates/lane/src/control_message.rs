//! What one lane's control says to another's.

use loom_cluster::{Directive, GateRecord, Record};
use loom_engine::{DeadLetterId, DeadLetterListing, ExportError, PackedStretch, TaskListing, TaskRef};
use loom_protocol::Path;
use loom_protocol::backup::{Keep, Read};
use loom_replica::Occasion;
use loom_units::{GenerationId, NodeId, ShardId, Term};
use serde::{Deserialize, Serialize};

use crate::timing::{LaneReport, WhyQuestion};

/// From one lane's control to another's.
#[derive(Debug, Serialize, Deserialize)]
pub(crate) enum Message {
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
    /// Asks a node to take in `record`, if there is one, and to answer once its disk has all the rules and bans that it knows.
    SaveDirective { task_id: TaskId, directive: Directive, record: Option<Record> },
    /// That answer, with the node's record for the directive's target or subject.
    SavedDirective { task_id: TaskId, record: Option<Record> },
    /// Asks the root shard's leader to let a new build in. This is its stored schema, in JSON.
    Enroll(String),
    /// An operator declares these nodes lost to the replicas that still stand as they did, and asks how all of the lane's stand.
    DeclareLost { task_id: TaskId, nodes: Vec<NodeId>, occasions: Vec<(ShardId, Occasion)> },
    /// That answer.
    Stances { task_id: TaskId, stances: Vec<(ShardId, Stance)> },
    /// A replica of the sender's waits for its disk to take writes again. This is repeated for as long as that lasts.
    DiskFails,
    /// Asks a replica for a stretch of a backup.
    ReadBackup { task_id: TaskId, read: Read },
    /// That answer.
    BackupStretch { task_id: TaskId, stretch: Result<PackedStretch, ExportError> },
}

impl Message {
    /// Such a message must not delay the vital ones.
    pub(crate) fn may_be_large(&self) -> bool {
        matches!(self, Self::Rows { .. } | Self::Enroll(_) | Self::BackupStretch { .. })
    }
}

/// How a replica stands towards an operator's declaration that nodes are lost.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum Stance {
    /// It leads, and has a quorum without them.
    Serves,
    /// It has no leader, and holds the declaration.
    Holds,
    /// It has neither.
    Lacks(Occasion),
}

/// Names an operator's request that is open at a node.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(transparent)]
pub(crate) struct TaskId(pub(crate) u64);

/// What a cluster query asks of each lane.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) enum Question {
    Tree { context: Path, depth: usize, limit: usize },
    Top { limit: usize },
    Waits { limit: usize },
    Moves,
    Failovers,
    DeadLetters { subtree: Path, after: Option<DeadLetterId>, limit: usize },
    Why(WhyQuestion),
    ParkedTasks { subtree: Path, after: Option<TaskRef>, limit: usize },
    // Asks only that the lane go by this record before it answers.
    Gate(GateRecord),
    KeepBackup(Keep),
}

/// One row of a lane's answer.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) enum Row {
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
    },
    /// From each shard that the lane leads, even if it has none.
    DeadLetters {
        shard: ShardId,
        listing: DeadLetterListing,
    },
    Why(Box<LaneReport>),
    /// From each shard that the lane leads and that has found all its tasks, even if none is parked.
    ParkedTasks {
        shard: ShardId,
        listing: TaskListing,
    },
    /// The lane's replica of this shard keeps the backup's cut.
    Cut(ShardId),
}
