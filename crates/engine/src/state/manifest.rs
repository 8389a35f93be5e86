//! What the root says of its shared tables. This is a disk format.
//!
//! A table has two *sides* among the root's cells: its field, and the [twin](FieldId::twin) of that. One is published, and the other
//! holds the draft. Publishing swaps them, so it takes the same short time however large the table is.

use std::collections::{BTreeMap, BTreeSet};

use loom_pages::Cells;
use serde::{Deserialize, Serialize};

use super::layout::{FieldId, MANIFEST, VERSION_FIELD, read_counter};
use crate::records::{Record, Records, Stored, StoredManifest, StoredTable};

/// What the keys of a field's cells start with.
type Prefix = [u8; 4];

/// One revision of all the tables.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct Manifest {
    /// Zero until the root publishes.
    pub(crate) revision: u64,
    /// That of the root's state. Its upgrades have brought every table so far.
    pub(crate) version: u32,
    /// By their published sides.
    tables: BTreeMap<Prefix, Published>,
    /// The tables whose drafts an upgrade has thrown away unasked, perhaps in the middle of an upload.
    pub(crate) broken_drafts: BTreeSet<Prefix>,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct Published {
    /// Names these rows. Several tables may be of one edition.
    pub(crate) edition: u64,
    /// The root's version when it published them.
    pub(crate) version: u32,
}

impl Default for Manifest {
    fn default() -> Self {
        Self::new(None, 1)
    }
}

/// The version in a context's [`VERSION_FIELD`].
pub(crate) fn version_in(cell: Option<&[u8]>) -> u32 {
    read_counter(cell).and_then(|version| u32::try_from(version).ok()).unwrap_or(u32::MAX).max(1)
}

impl Manifest {
    /// That of a root whose state has this version.
    pub(crate) fn new(stored: Option<StoredManifest>, version: u32) -> Self {
        let StoredManifest { revision, tables, broken_drafts } = stored.unwrap_or_default();
        let published = |it: StoredTable| Published { edition: it.edition, version: it.version.unwrap_or(version) };
        let tables = tables.into_iter().map(|(side, table)| (side, published(table))).collect();
        Self { revision, version, tables, broken_drafts }
    }

    pub(crate) fn to_cell(&self) -> Stored {
        let stored = |it: &Published| StoredTable { edition: it.edition, version: Some(it.version) };
        let tables = self.tables.iter().map(|(&side, table)| (side, stored(table))).collect();
        StoredManifest { revision: self.revision, tables, broken_drafts: self.broken_drafts.clone() }.to_cell()
    }

    pub(crate) fn of(root: Records<'_>) -> Self {
        Self::new(root.read(&MANIFEST.prefix()), version_in(root.get(&VERSION_FIELD.prefix())))
    }

    pub(crate) fn draft_and_published(&self, table: FieldId) -> [FieldId; 2] {
        if self.tables.contains_key(&table.prefix()) { [table.twin(), table] } else { [table, table.twin()] }
    }

    /// None if the table has never been published.
    pub(crate) fn published(&self, table: FieldId) -> Option<Published> {
        self.tables.get(&self.draft_and_published(table)[1].prefix()).copied()
    }

    /// Makes this the next revision. With the time in it, a restored revision does not have the number of one that it replaces.
    pub(crate) fn renumber(&mut self, now_ms: u64) {
        self.revision = self.revision.saturating_add(1).max(now_ms);
    }

    /// Makes this the next revision, which has the table's draft. The event's seed tells the edition from those of other worlds.
    pub(crate) fn publish(&mut self, table: FieldId, now_ms: u64, seed: u64) {
        let [draft, published] = self.draft_and_published(table);
        self.renumber(now_ms);
        self.tables.remove(&published.prefix());
        self.tables.insert(draft.prefix(), Published { edition: seed ^ self.revision, version: self.version });
    }

    pub(crate) fn editions(&self) -> BTreeSet<u64> {
        self.tables.values().map(|table| table.edition).collect()
    }

    /// The published sides that make up an edition. One of several tables loses a side with each that is published anew.
    pub(crate) fn sides_of(&self, edition: u64) -> impl Iterator<Item = &Prefix> {
        self.tables.iter().filter(move |(_, table)| table.edition == edition).map(|(side, _)| side)
    }

    /// The root's cells that make up an edition, from the key `start` on.
    pub(crate) fn cells_of<'a>(
        &'a self,
        edition: u64,
        root: &'a Cells,
        start: &'a [u8],
    ) -> impl Iterator<Item = (&'a [u8], &'a [u8])> {
        self.sides_of(edition).flat_map(move |side| {
            root.scan_from(start.max(side.as_slice())).take_while(move |(key, _)| key.starts_with(side))
        })
    }
}
