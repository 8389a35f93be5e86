//! The root shard's table of what operators have decided for the whole cluster. The engine only stores its rows. The lane
//! knows what they mean.
//!
//! The rows are spread over pages by their keys' hashes, so that no page takes long to read. A head page names those that exist.

use loom_pages::{Cells, Write};
use loom_units::stable_hash;

use crate::core::Core;
use crate::state::layout::{REGISTRY_PAGES, join};
use crate::state::{Committed, Damaged, Log, read_table};

/// The head's cell that says that the table lacks nothing which an earlier release kept elsewhere.
const COMPLETE: &[u8] = b"complete";

/// One page of rows.
#[derive(Clone, Copy, Debug)]
pub struct RegistryPart(u8);

impl RegistryPart {
    /// The one where the row with this key belongs.
    pub fn of(key: &[u8]) -> Self {
        Self(stable_hash(key) as u8)
    }

    fn read(self, committed: &dyn Committed) -> Result<Cells, Damaged> {
        read_table(committed, &join(&[REGISTRY_PAGES, &[self.0]]))
    }
}

/// What the head page says.
#[derive(Debug, Default)]
pub struct RegistryHead {
    /// The parts that have rows.
    pub parts: Vec<RegistryPart>,
    /// False while the shard has yet to take over what an earlier release kept in the nodes' directories.
    pub is_complete: bool,
}

impl RegistryHead {
    fn read(committed: &dyn Committed) -> Result<Self, Damaged> {
        let head = read_table(committed, REGISTRY_PAGES)?;
        let parts = head.scan(&[]).filter_map(|(key, _)| key.try_into().ok()).map(|[part]: [u8; 1]| RegistryPart(part));
        Ok(Self { parts: parts.collect(), is_complete: head.get(COMPLETE).is_some() })
    }
}

/// All the rows that a root shard has committed.
pub fn read_registry(committed: &dyn Committed) -> Result<Vec<Vec<u8>>, Damaged> {
    let mut rows = Vec::new();
    for part in RegistryHead::read(committed)?.parts {
        rows.extend(part.read(committed)?.scan(&[]).map(|(_, row)| row.to_vec()));
    }
    Ok(rows)
}

/// A leader's access to the table. A page that can't be read ends the engine, and counts as empty until then.
pub struct RegistryTable<'a> {
    pub(crate) core: &'a mut Core,
    /// Whether the cluster was founded in this term, so that even the head may not have committed.
    pub(crate) is_new: bool,
}

impl RegistryTable<'_> {
    /// As of the start of the term, if it is read before the first write.
    pub fn head(&mut self) -> RegistryHead {
        let head = RegistryHead::read(&*self.core.state.committed);
        let mut head = self.core.state.checked(head);
        head.is_complete |= self.is_new;
        head
    }

    /// The committed rows of a part, by their keys.
    pub fn read(&mut self, part: RegistryPart) -> Cells {
        let cells = part.read(&*self.core.state.committed);
        self.core.state.checked(cells)
    }

    /// A row was read that makes no sense.
    pub fn note_damage(&mut self) {
        self.core.state.log.damage.note("a row of the registry");
    }

    /// Whether the open batch and the disks can take more rows.
    pub fn has_room(&self) -> bool {
        self.core.has_disk_capacity() && !self.core.state.log.is_full()
    }

    /// Adds a row to the open batch, in place of any other with its key.
    pub fn write(&mut self, key: &[u8], row: &[u8]) {
        let (part, log) = ([RegistryPart::of(key).0], &mut self.core.state.log);
        log.write_table(REGISTRY_PAGES, Write::Put(&part, &[]));
        log.write_table(&join(&[REGISTRY_PAGES, &part]), Write::Put(key, row));
    }

    /// See [`RegistryHead::is_complete`].
    pub fn mark_complete(&mut self) {
        mark_complete(&mut self.core.state.log);
    }
}

pub(crate) fn mark_complete(log: &mut Log) {
    log.write_table(REGISTRY_PAGES, Write::Put(COMPLETE, &[]));
}
