//! Where a piece's images lie, as a leader keeps it in memory. A page with deltas would otherwise cost a directory for each.

use loom_units::table_hash;

use super::directory::{Directory, Item};

/// A directory with a hash in place of each key.
///
/// The hashes have 64 bits and the process's secret. A key is held against those of one piece, so it is taken for another
/// less than once in 10^16 lookups.
pub(super) struct Locator {
    hashes: Box<[u64]>,
    pub(super) directory: Directory,
}

impl Locator {
    pub(super) fn new(mut directory: Directory) -> Self {
        let hashes = directory.items.iter().map(|item| table_hash(directory.key(item))).collect();
        directory.keys = Vec::new();
        Self { hashes, directory }
    }

    pub(super) fn find(&self, key: &[u8]) -> Option<Item> {
        let hash = table_hash(key);
        self.hashes.iter().position(|&other| other == hash).map(|nth| self.directory.items[nth])
    }

    /// The memory that it takes.
    pub(super) fn bytes(&self) -> usize {
        let Directory { items, block_bounds, .. } = &self.directory;
        size_of::<Self>() + size_of_val(&*self.hashes) + size_of_val(&**items) + size_of_val(&**block_bounds)
    }
}
