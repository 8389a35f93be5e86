//! What replicas of one shard say to each other. The packet that carries a message gives it a version and a checksum.

use std::time::Duration;

use bytes::Bytes;
use loom_store::Fullness;
use loom_units::{GenerationId, LogIndex, NodeId, Term};
use serde::{Deserialize, Serialize};

use crate::budget::Headroom;
use crate::history::Tip;
use crate::lineages::Rejoined;
use crate::log::Position;
use crate::saved::Manifest;
use crate::{RecoveryStatus, SegmentId, SegmentPart, Sightings};

/// Stands for a generation that is not known. No replica draws it.
pub(crate) const NO_GENERATION: GenerationId = GenerationId(0);

/// From one replica to another of the same shard. The lane adds the shard's id.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Message {
    pub(crate) from_generation: GenerationId,
    /// [`NO_GENERATION`] if the sender has never heard from the receiver.
    pub(crate) to_generation: GenerationId,
    /// The sender's term; in a pre-vote and its grant, the term that would follow.
    pub(crate) term: Term,
    pub(crate) recovery_status: RecoveryStatus,
    /// That of the sender's flush mark. It is the same throughout a generation.
    pub(crate) lineage: u64,
    /// That of the sender's last flush, or 0 before its first.
    pub(crate) serial: u64,
    /// Where the sender's history ends.
    pub(crate) tip: Tip,
    pub(crate) body: Body,
}

impl Message {
    /// Whether a node with no replica of the shard should make one with [`crate::Replica::empty`]. If not, it drops
    /// this.
    pub fn creates_replica(&self) -> bool {
        match &self.body {
            Body::Append(_) => true,
            Body::Status(status) => status.asks && status.is_voter,
            _ => false,
        }
    }

    /// Its contents, if it is an append or a heartbeat.
    pub fn append(&self) -> Option<&Append> {
        if let Body::Append(append) = &self.body { Some(append) } else { None }
    }

    /// Whether it acknowledges an append or a heartbeat.
    pub fn is_ack(&self) -> bool {
        matches!(self.body, Body::Ack(_))
    }

    /// Whether it asks for a vote or a pre-vote.
    pub fn asks_for_vote(&self) -> bool {
        matches!(self.body, Body::AskVote { .. })
    }

    /// The message's name in `docs/internals/replication.md`, for traces.
    pub fn name(&self) -> &'static str {
        match &self.body {
            Body::Append(append) if append.entries.is_empty() => "heartbeat",
            Body::Append(_) => "append",
            Body::Ack(_) => "ack",
            Body::Mismatch { .. } => "mismatch",
            Body::Status(_) => "status",
            Body::AskVote { kind: Ballot::Pre, .. } => "ask-pre-vote",
            Body::AskVote { .. } => "ask-vote",
            Body::Vote { pre: true, .. } => "pre-vote",
            Body::Vote { .. } => "vote",
            Body::AskRecoveryVote { .. } => "ask-recovery-vote",
            Body::RecoveryVote => "recovery-vote",
            Body::Pledge => "pledge",
            Body::Assent => "assent",
            Body::TimeoutNow { .. } => "timeout-now",
            Body::Chunk(_) => "chunk",
            Body::WantChunk { .. } => "want-chunk",
            Body::Charge { .. } => "charge",
            Body::Rest(_) => "rest",
            Body::Removed { .. } => "removed",
        }
    }
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) enum Body {
    Append(Append),
    Ack(Ack),
    /// The follower lacks the entry at index `previous`. The logs agree at `hint` at the latest.
    Mismatch {
        previous: LogIndex,
        hint: Position,
    },
    Status(Box<Status>),
    AskVote {
        kind: Ballot,
        last: Position,
    },
    Vote {
        pre: bool,
        granted: bool,
    },
    /// Asks for the vote of any replica, recovering or not.
    AskRecoveryVote {
        last: Position,
        /// The voters that the election leaves out.
        omitted: Vec<NodeId>,
    },
    /// A vote in a recovery election.
    RecoveryVote,
    /// The leader has stepped down in the receiver's favour. The generation ids save it a round trip.
    TimeoutNow {
        generations: Vec<(NodeId, GenerationId)>,
    },
    Chunk(Box<Chunk>),
    /// The chunks before `number` have come. Zero asks for a fresh start.
    WantChunk {
        snapshot: u64,
        number: u64,
        /// How many bytes of later ones the follower takes.
        credit: u64,
        /// After the first chunk: the segments that it has already, and need not be sent.
        kept: Vec<SegmentId>,
    },
    /// The committed membership with this version leaves the receiver out.
    Removed {
        version: LogIndex,
        /// The last entry that the sender has applied. That membership still holds there.
        as_of: Position,
    },
    /// The sender's disk has the position of this term's first entry, and it votes as if its log ended there.
    Pledge,
    /// Stands in for a recovery vote, from a replica that can't write: the candidate's log has all that its own has.
    Assent,
    /// The receiver has just been sent so many bytes of repair that nothing waits for.
    Charge {
        bytes: u32,
    },
    /// The sender's lane needs so many microseconds before more of that.
    Rest(u32),
}

impl Body {
    /// Whether it counts only from the lineage that last rejoined. A recovery election is open to any.
    pub(crate) fn needs_lineage(&self) -> bool {
        matches!(self, Self::Vote { .. } | Self::Pledge | Self::Ack(_) | Self::Mismatch { .. } | Self::WantChunk { .. })
    }

    /// Whether it tells of a vote, the sender's own as a candidate included, which must be on the disk first.
    pub(crate) fn needs_flush(&self) -> bool {
        match self {
            Self::AskVote { kind, .. } => *kind != Ballot::Pre,
            Self::Vote { pre, granted } => !pre && *granted,
            Self::AskRecoveryVote { .. } | Self::RecoveryVote | Self::Pledge => true,
            _ => false,
        }
    }
}

/// New entries or, with none, a heartbeat.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Append {
    pub(crate) previous: Position,
    /// Each one's term and data.
    pub entries: Vec<(Term, Bytes)>,
    /// The index up to which the leader has committed.
    pub committed: LogIndex,
    /// The last membership whose commit all of its voters have flushed.
    pub(crate) settled_version: LogIndex,
    /// Lets a recovering replica acknowledge in this term. It may vote once it holds the entry with this index,
    /// committed.
    pub rejoin_grant: Option<LogIndex>,
    /// Asks for a [pledge](Body::Pledge) to the term's first entry, which has this index.
    pub(crate) asks_pledge: Option<LogIndex>,
    pub(crate) succession: Succession,
    /// Whether the shard can spare the receiver, should it still have a bad sector.
    pub(crate) may_give_up: bool,
    /// Whether the leader will write again within [`loom_units::Liveness::PROMISED_GAP`].
    pub(crate) promises_more: bool,
    pub(crate) warmth: Warmth,
    /// The leader's, at most once in a tick. Followers don't hear each other.
    pub(crate) sightings: Sightings,
}

/// Whether a follower is to build the pages that are being written, and why.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum Warmth {
    #[default]
    Cold,
    /// It is to lead if the leader fails.
    Heir,
    /// A transfer waits for it.
    Transferee,
}

/// How likely a leader thinks it that a follower will lead next. No promise rests on it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum Succession {
    None,
    /// It has the longest log, or nearly. Should the leader fall silent, it gets ready and campaigns before the others.
    Successor,
    /// It is about to be handed the lead, and gets ready now.
    Transferee,
    /// The leader means to succeed itself by a recovery election, for which every replica is to leave it time.
    Recovery,
}

impl Append {
    /// The index of its last entry, unless it is a heartbeat.
    pub fn last_index(&self) -> Option<LogIndex> {
        (!self.entries.is_empty()).then(|| LogIndex(self.previous.index.0.saturating_add(self.entries.len() as u64)))
    }
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Ack {
    /// The logs agree up to here.
    pub(crate) agreed: LogIndex,
    /// And up to here that is durable.
    pub(crate) flushed: LogIndex,
    /// Whether its disk keeps failing a read.
    pub(crate) has_bad_sector: bool,
    /// The last membership that its disk knows to be committed.
    pub(crate) members_version: LogIndex,
    /// Whether it could serve almost at once.
    pub(crate) is_ready_to_lead: bool,
    /// Whether it has also built nearly all the pages that are being written.
    pub(crate) is_warm: bool,
    /// The other voters that have answered it since it became the transferee.
    pub(crate) reached: Vec<NodeId>,
    /// How long a side job or its page store has been waiting for its disk.
    pub(crate) disk_wait: Duration,
    /// How many bytes it takes beyond `flushed`.
    pub(crate) credit: u64,
    /// How many it would take if nothing waited for its disk.
    pub(crate) max_credit: usize,
    pub(crate) fullness: Fullness,
    /// Whether its own log has used up its credit, so that it can't be sent the manifest which would trim that.
    pub(crate) wants_snapshot: bool,
    /// What its disk can take of checkpoints.
    pub(crate) headroom: Headroom,
}

/// A replica's account of itself: a request to rejoin, and what a recovery election is planned from.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Status {
    /// Whether the receiver should answer with its own.
    pub(crate) asks: bool,
    /// Whether the sender is among the voters that it knows of.
    pub(crate) is_voter: bool,
    pub(crate) has_leader: bool,
    /// In a recovery election, it votes for no log that ends before this.
    pub(crate) floor: Position,
    pub(crate) committed: Position,
    /// The furthest entry that an append of this term has asked it about.
    pub(crate) probed: Position,
    /// How the *receiver's* node last rejoined, by the sender's log.
    pub(crate) receiver: Option<Rejoined>,
    /// Whether it has been told that the shard has had a leader.
    pub(crate) is_founded: bool,
    /// The memory of the pages that it keeps built, at a leader's recent request.
    pub(crate) warm_bytes: usize,
    pub(crate) sightings: Sightings,
    pub(crate) voice: Voice,
}

/// What a replica's disk lets it do in an election.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum Voice {
    Ready,
    /// A vote or a candidacy of its own waits for a flush.
    Flushing,
    /// It has been able to write no promise since its machine booted, and can only [assent](Body::Assent).
    Mute,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum Ballot {
    Pre,
    Ordinary,
    /// At the last leader's request, so nobody's trust in that leader stands in the way.
    Transfer,
}

/// Some of the segments that a manifest lists.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Chunk {
    /// Rises within a term.
    pub(crate) snapshot: u64,
    pub(crate) number: u64,
    /// Whole only in the first chunk, since it holds the shard's map. The others say just what it covers.
    pub(crate) base: Manifest,
    /// Nothing, if the manifest lists no segments.
    pub(crate) part: Option<SegmentPart>,
    pub(crate) is_last: bool,
}

impl Chunk {
    pub(crate) fn bytes(&self) -> usize {
        self.part.as_ref().map_or(0, |part| part.data.len())
    }
}
