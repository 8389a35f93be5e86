//! A move, and what its source tells its destination.

use loom_protocol::Path;
use loom_units::ShardId;
use serde::{Deserialize, Serialize};

/// A subtree that should go to another shard.
#[derive(Clone, Debug, PartialEq)]
pub struct Move {
    /// Its top.
    pub context: Path,
    /// The destination.
    pub to: ShardId,
    /// For the destination's [`Balancer::admit`](crate::Balancer::admit).
    pub offer: Offer,
}

/// What a destination is told about a move, so that it can decline.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Offer {
    /// The reason.
    pub why: Why,
    /// What the subtree brings, as far as that is known.
    pub weight: Weight,
    /// When the destination should take it.
    pub condition: Condition,
}

impl Offer {
    /// For a move that must be made whatever the load.
    pub fn unconditional(why: Why) -> Self {
        Self { why, weight: Weight::default(), condition: Condition::None }
    }
}

/// What some contexts ask of the lane that runs them.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Weight {
    /// The share of a core that their calls need.
    pub work: f32,
    /// Their events.
    pub events_per_s: f32,
}

impl std::iter::Sum for Weight {
    fn sum<I: Iterator<Item = Self>>(weights: I) -> Self {
        let add = |a: Self, b: Self| Self { work: a.work + b.work, events_per_s: a.events_per_s + b.events_per_s };
        weights.fold(Self::default(), add)
    }
}

/// What a destination checks by its own figures, which are fresher than gossip.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub enum Condition {
    /// Nothing.
    None,
    /// That the subtree leaves its lane's load at most this high.
    LoadAtMost {
        /// That load.
        most: f32,
        /// The source.
        from: ShardId,
        /// Whether the source can't wait for room that will last.
        is_overloaded: bool,
    },
    /// That it has room, and fewer than so many contexts that are kept apart.
    FewerApartThan(u32),
    /// That it has room for its own contexts again.
    TakesBack {
        /// The source.
        borrower: ShardId,
        /// All that the source has of the destination's contexts.
        loan: Weight,
    },
    /// That its lane is idle. The subtree is too much for the lane that it leaves, and may be for this one.
    Idle(Trial),
}

/// How far a subtree has got in its search for a faster machine.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Trial {
    /// The shard that has served it best.
    pub(super) best: ShardId,
    /// Its events a second there.
    pub(super) served: f32,
    pub(super) tries_left: u8,
}

/// Why a context moves.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Why {
    /// An operator asked.
    Operator,
    /// Its lane was busy, or about to be.
    Hot,
    /// A node has joined, and had nothing to do.
    Spread,
    /// Things have cooled, and it returns to its owner.
    Fold,
    /// It is to be kept apart from its siblings.
    Apart,
    /// It is pinned to the destination's node.
    Pinned,
    /// It is to be kept with its owner.
    WithOwner,
    /// It has been deleted, and its address returns to its owner.
    Deleted,
    /// Its shard is retiring.
    Retired,
    /// A disk of its shard is crowded.
    Disk,
    /// An operator is spreading the world, as before a launch.
    Launch,
}

impl Why {
    /// The word that operators see.
    pub fn name(self) -> &'static str {
        match self {
            Self::Operator => "operator",
            Self::Hot => "hot",
            Self::Spread => "spread",
            Self::Fold => "fold",
            Self::Apart => "apart",
            Self::Pinned => "pinned",
            Self::WithOwner => "with_owner",
            Self::Deleted => "deleted",
            Self::Retired => "retired",
            Self::Disk => "disk",
            Self::Launch => "launch",
        }
    }
}
