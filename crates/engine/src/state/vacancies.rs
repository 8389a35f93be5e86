//! Finds the addresses that have been placed for a context's sake, and have none any more.

use loom_pages::Cells;
use loom_protocol::Path;
use loom_units::HashSet;

use super::State;
use super::layout::{DORMANT, EXISTS, page_key};

/// So many pages are looked for in the store at one time.
const READS_AT_ONCE: usize = 64;
/// A longer page takes too long to build for this, and is taken to have a context.
const LONGEST_READ: usize = 256 << 10;

impl State {
    /// Some of these addresses that have no context, and nothing on another shard beneath them. It is only a hint, and
    /// it takes several calls to find all.
    pub(crate) fn find_vacant<'a>(&mut self, addresses: impl Iterator<Item = &'a Path>) -> Vec<Path> {
        let (mut vacant, mut occupied, mut reads) = (Vec::new(), HashSet::default(), 0);
        let is_vacant = |cells: &Cells| cells.get(EXISTS).is_none() && cells.get(DORMANT).is_none();
        for path in addresses {
            if let Some(known) = self.occupied.take(path) {
                occupied.insert(known);
                continue;
            }
            let found_vacant = if !self.map.owns(path) {
                continue;
            } else if let Some(slot) = self.find(path.as_str()) {
                is_vacant(&self.pages[slot].cells)
            } else {
                reads += 1;
                if reads > READS_AT_ONCE || self.committed.load(&page_key(path)).is_some() {
                    continue;
                }
                let Ok(run) = self.committed.read(&page_key(path)) else { continue };
                run.len() <= LONGEST_READ && Cells::from_run(&run).is_ok_and(|cells| is_vacant(&cells))
            };
            if !found_vacant {
                occupied.insert(path.clone());
            } else if !self.map.beneath(path).any(|route| self.map.is_boundary(route)) {
                vacant.push(path.clone());
            }
        }
        self.occupied = occupied;
        vacant
    }
}
