//! Subtrees as they were at the cuts of snapshot reads. Each page is copied before its first change.

use loom_pages::Cells;
use loom_protocol::Path;
use loom_units::HashMap;

use super::{OWN_PAGE, Slot, State};
use crate::message::AttemptId;

pub(crate) struct Snapshot {
    pub(crate) attempt: AttemptId,
    prefix: Path,
    before: HashMap<Path, Cells>,
    /// The copies that share memory with their pages, and the bytes of all others.
    large: Vec<Path>,
    small_bytes: usize,
}

impl State {
    pub(crate) fn start_snapshot(&mut self, attempt: AttemptId, prefix: Path) {
        self.snapshots.push(Snapshot {
            attempt,
            prefix,
            before: HashMap::default(),
            large: Vec::new(),
            small_bytes: 0,
        });
    }

    /// A page as the attempt's snapshot has it.
    pub(crate) fn cells_at_cut(&self, attempt: AttemptId, slot: Slot) -> &Cells {
        let (page, snapshot) = (&self.pages[slot], self.snapshots.iter().find(|snapshot| snapshot.attempt == attempt));
        debug_assert_eq!(page.number, OWN_PAGE, "no snapshot has retry records");
        snapshot.and_then(|snapshot| snapshot.before.get(&page.path)).unwrap_or(&page.cells)
    }

    /// The largest snapshot, if all together take more memory than `limit`.
    pub(crate) fn snapshot_beyond(&self, limit: usize) -> Option<AttemptId> {
        let sizes = Vec::from_iter(self.snapshots.iter().map(|snapshot| (self.bytes_of(snapshot), snapshot.attempt)));
        let all: usize = sizes.iter().map(|(bytes, _)| bytes).sum();
        sizes.into_iter().max().filter(|_| all > limit).map(|(_, attempt)| attempt)
    }

    fn bytes_of(&self, snapshot: &Snapshot) -> usize {
        let own_bytes = |path: &Path| {
            let copy = &snapshot.before[path];
            self.find(path.as_str()).map_or(copy.bytes(), |slot| copy.bytes_apart_from(&self.pages[slot].cells))
        };
        snapshot.small_bytes + snapshot.large.iter().map(own_bytes).sum::<usize>()
    }

    #[inline(always)]
    pub(super) fn preserve(&mut self, slot: Slot) {
        if !self.snapshots.is_empty() {
            self.copy_for_snapshots(slot);
        }
    }

    fn copy_for_snapshots(&mut self, slot: Slot) {
        for snapshot in &mut self.snapshots {
            let page = &self.pages[slot];
            if page.number != OWN_PAGE || !snapshot.prefix.contains(&page.path) {
                continue;
            }
            let copy = || {
                if page.cells.is_large() {
                    snapshot.large.push(page.path.clone());
                } else {
                    snapshot.small_bytes += page.cells.bytes();
                }
                page.cells.clone()
            };
            snapshot.before.entry_ref(&page.path).or_insert_with(copy);
        }
    }
}
