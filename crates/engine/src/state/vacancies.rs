//! Finds the addresses that have been placed for a context's sake, and have none any more.

use loom_pages::Cells;
use loom_protocol::Path;
use loom_units::HashSet;

use super::State;
use super::layout::{DORMANT, EXISTS, page_key};

/// So many pages are looked for in the store at one time.
const READS_AT_ONCE: usize = 64;
/// A longer page takes too long to build for this, and is taken to have a context.
const MAX_READ: usize = 256 << 10;

/// Whether the resident page with this key may leave memory for good, as after its context has travelled on.
pub fn is_vacant_page(key: &[u8], cells: &Cells) -> bool {
    holds_nothing(cells, !key.contains(&b'#'), key == b"/")
}

pub(super) fn holds_nothing(cells: &Cells, is_own_page: bool, is_of_root: bool) -> bool {
    if is_own_page { cells.get(EXISTS).is_none() && !is_of_root } else { cells.is_empty() }
}

impl State {
    /// Some of these addresses that have no context, and nothing on another shard beneath them. It is only a hint, and
    /// it takes several calls to find all.
    pub(crate) fn find_vacant<'a>(&mut self, addresses: impl Iterator<Item = &'a Path>) -> Vec<Path> {
        let (mut vacant, mut occupied, mut reads) = (Vec::new(), HashSet::default(), 0);
        for path in addresses {
            if let Some(known) = self.occupied.take(path) {
                occupied.insert(known);
                continue;
            }
            let Some(found_vacant) = self.is_vacant(path, &mut reads) else { continue };
            if !found_vacant {
                occupied.insert(path.clone());
            } else if !self.map.beneath(path).any(|route| self.map.is_boundary(route)) {
                vacant.push(path.clone());
            }
        }
        self.occupied = occupied;
        vacant
    }

    /// Whether an address of this shard's has no context, if that can be told now. `reads` counts the looks into the store.
    pub(crate) fn is_vacant(&mut self, path: &Path, reads: &mut usize) -> Option<bool> {
        let is_vacant = |cells: &Cells| cells.get(EXISTS).is_none() && cells.get(DORMANT).is_none();
        if !self.map.owns(path) {
            return None;
        } else if let Some(slot) = self.find(path.as_str()) {
            return Some(is_vacant(&self.pages[slot].cells));
        }
        *reads += 1;
        if *reads > READS_AT_ONCE || self.committed.load(&page_key(path)).is_some() {
            return None;
        }
        let run = self.committed.read(&page_key(path)).ok()?;
        Some(run.len() <= MAX_READ && Cells::from_run(&run).is_ok_and(|cells| is_vacant(&cells)))
    }
}
