//! Visits every address of a restore's extent, and not only those that its backup has.
//!
//! A context that was created after the backup, and deleted with the subtree, may have left follow-ups, dead letters and
//! tasks at its address. They all come of events that the restore undoes.

use loom_protocol::Rejection;
use loom_protocol::backup::{self, Sweep, Swept};

use super::pending_work::Undone;
use crate::backup::{CHUNK_BYTES, PAGES_PER_CHUNK};
use crate::records::{Record, StoredTask};
use crate::run::Run;
use crate::state::layout::{DORMANT, EXISTS, FOLLOW_UP, ORPHANED_TASK, page_key, parse_page_key};
use crate::state::{Slot, Usage};
use crate::task::TaskKey;

const WHY_UNDONE: &str = "its context was deleted, and a restore has undone the event that started it";

impl Run {
    /// The store has all pages that matter, since the deletion of their contexts has committed.
    pub(super) fn sweep(&mut self, sweep: &Sweep) -> Result<Swept, Rejection> {
        let (top, restore) = (self.job.to.clone(), &sweep.import.restore);
        let undone = sweep.marks_as.as_ref().map(|event| Undone::by(&sweep.import, event));
        let elsewhere = self.state.map.subtree(&top).holes.into_iter().map(|hole| hole.prefix).collect();
        let mut done = sweep.after.clone().unwrap_or_default();
        let after = Some(&done[..]).filter(|page| !page.is_empty());
        let listed = self.state.committed.some_keys(&page_key(&top), after, PAGES_PER_CHUNK);
        let listed = self.state.checked(listed);
        for page in listed.keys {
            if let Some((path, None)) = parse_page_key(&page)
                && let Some(slot) = self.enter_restored(&path)
            {
                self.check_run(slot, restore)?;
                let cells = self.read(slot, &[], Usage::ReadAll);
                let (is_loaded, exists) = (cells.get(DORMANT).is_some(), cells.get(EXISTS).is_some());
                // A carrier has the facts of all its shard's contexts, and sends them only to feeds.
                let is_carrier = matches!(path.last(), Some((backup::SPOOL_KIND, _)));
                if !is_loaded && !exists && !is_carrier {
                    self.check_settled(slot)?;
                }
                if let Some(undone) = &undone {
                    if !is_loaded {
                        self.mark_undone_letters(slot, undone);
                    }
                    if !self.mark_undone_orphans(slot) {
                        return Ok(Swept { next: Some(done), elsewhere });
                    }
                }
            }
            done = page.into();
            if self.footprint.spent.written_bytes >= CHUNK_BYTES {
                return Ok(Swept { next: Some(done), elsewhere });
            }
        }
        Ok(Swept { next: listed.may_be_more.then_some(done), elsewhere })
    }

    pub(super) fn check_settled(&self, slot: Slot) -> Result<(), Rejection> {
        let page = &self.state.pages[slot];
        if page.cells.scan(FOLLOW_UP).next().is_some() {
            let why = format!("follow-ups that were sent from {} are still on their way", page.path);
            return Err(Rejection::new(backup::UNSETTLED, why));
        }
        Ok(())
    }

    /// Loading a task takes its mark back. Returns false if the rest must wait for another event.
    fn mark_undone_orphans(&mut self, slot: Slot) -> bool {
        let keys = self.state.pages[slot].cells.scan(ORPHANED_TASK).filter_map(|(key, _)| TaskKey::of_cell(key));
        for key in Vec::from_iter(keys) {
            let unmarked = self.state.records(slot).read(&key.orphan_cell());
            let Some(task) = unmarked.filter(|it: &StoredTask<'_>| it.parked != Some(WHY_UNDONE)) else { continue };
            if self.footprint.spent.written_bytes >= CHUNK_BYTES {
                return false;
            }
            let marked = StoredTask { may_be_applied: true, parked: Some(WHY_UNDONE), ..task }.to_cell();
            self.write_orphan(slot, key, Some(&marked));
        }
        true
    }
}
