//! Records of a shard's own tables, and of the root's.

use std::collections::{BTreeMap, BTreeSet};

use loom_protocol::{Path, Stamp};
use loom_units::ShardId;
use serde::{Deserialize, Serialize};

use super::Record;
use crate::message::{Chunk, IntentId};

/// A coordinator's record that an attempt has committed.
#[derive(Serialize, Deserialize)]
pub struct Commitment {
    /// The event's stamp.
    pub stamp: Stamp,
    /// Each participant that has not confirmed, with the intents that it is to apply.
    pub unconfirmed: BTreeMap<ShardId, Vec<IntentId>>,
    /// See [`Resolution::decided_ms`](crate::message::Resolution::decided_ms).
    pub decided_ms: Option<u64>,
}

impl Record<'_> for Commitment {}

/// As the remainder of a move.
impl Record<'_> for Chunk {}

/// How many dead letters a shard owns.
#[derive(Serialize, Deserialize)]
pub struct LetterCount {
    pub count: u64,
    /// Otherwise they must be counted anew.
    pub is_exact: bool,
}

impl Record<'_> for LetterCount {}

/// The subtrees whose entries in a shard's indexes may be out of date.
#[derive(Default, Serialize, Deserialize)]
pub struct ReviewedSubtrees {
    pub under_review: BTreeSet<Path>,
    pub waiting: BTreeSet<Path>,
}

impl Record<'_> for ReviewedSubtrees {}

/// What the root's [`MANIFEST`](crate::layout::MANIFEST) holds.
#[derive(Default, Serialize, Deserialize)]
pub struct StoredManifest {
    pub revision: u64,
    /// By their published sides.
    pub tables: BTreeMap<[u8; 4], StoredTable>,
    pub broken_drafts: BTreeSet<[u8; 4]>,
}

impl Record<'_> for StoredManifest {}

#[derive(Serialize, Deserialize)]
pub struct StoredTable {
    pub edition: u64,
    /// The root's version when it published the rows. If that is not known, they have the root's present one.
    pub version: Option<u32>,
}
