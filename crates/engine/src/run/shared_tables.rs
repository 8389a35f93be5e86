//! How a run reads and publishes shared tables.
//!
//! A table is the root's state, though it is read from copies. So a build reads a copy only once the root has been upgraded to its
//! version, and never what a later version has published. And what the root makes of a table, it makes of the latest edition.

use std::ops::Bound::{Included, Unbounded};

use loom_protocol::Path;

use super::{Interrupt, Run, Scope};
use crate::message::{AdminOp, Failure};
use crate::records::{Record, StoredManifest};
use crate::state::layout::{MANIFEST, REVISION_LOCK, VERSION_FIELD, join};
use crate::state::manifest::{Manifest, Published, version_in};
use crate::state::{Blocker, FieldId, Holder, Slot, Usage};
use crate::{Collection, End};

/// What a run for the root has done with the tables.
#[derive(Default)]
pub(super) struct TableUse {
    /// Those that it has read from its shard's copy, each as it was there.
    read: Vec<(FieldId, Option<Published>)>,
    /// Each with the mark of the write set from before its publishing.
    published: Vec<(FieldId, usize)>,
    /// While the root's upgrade runs: the tables whose drafts have no rows from before that, each with the mark of its first use.
    fresh_drafts: Option<Vec<(FieldId, usize)>>,
}

impl TableUse {
    /// Forgets what the writes from `mark` on have done. What was read may have been passed on, so that stays.
    #[cold]
    pub(super) fn undo_from(&mut self, mark: usize) {
        for tables in [&mut self.published].into_iter().chain(&mut self.fresh_drafts) {
            tables.retain(|&(_, since)| since < mark);
        }
    }
}

impl Scope {
    /// The fields of the root that hold a table's draft, and its published rows unless it has never had any.
    pub fn draft_and_published(&self, table: FieldId) -> (FieldId, Option<FieldId>) {
        let manifest = self.manifest();
        let [draft, published] = manifest.draft_and_published(table);
        (draft, manifest.published(table).map(|_| published))
    }

    /// The field in which the root is to stage a table's rows.
    pub fn open_draft(&self, table: FieldId) -> FieldId {
        let mut manifest = self.manifest();
        self.await_latest_if_read(table, manifest.published(table));
        let [draft, _] = manifest.draft_and_published(table);
        // The upgrade would publish those rows as they are.
        if self.note_draft_in_upgrade(table) && self.count(&Collection::Entries(draft).all()) > 0 {
            self.clear(draft);
            manifest.broken_drafts.insert(table.prefix());
            self.put(MANIFEST, &[], &manifest.to_cell());
        }
        draft
    }

    /// Empties a table's draft.
    pub fn discard_draft(&self, table: FieldId) {
        let mut manifest = self.manifest();
        self.note_draft_in_upgrade(table);
        self.clear(manifest.draft_and_published(table)[0]);
        if manifest.broken_drafts.remove(&table.prefix()) {
            self.put(MANIFEST, &[], &manifest.to_cell());
        }
    }

    /// Makes a new revision of the shared tables, in which this one has the rows of its draft.
    pub fn publish(&self, table: FieldId) {
        assert_eq!(self.path(), Path::root(), "only the root has shared tables");
        self.open_draft(table);
        let mut manifest = self.manifest();
        assert!(
            self.is_upgrading_root() || !manifest.broken_drafts.contains(&table.prefix()),
            "an upgrade has dropped the rows that were staged before it: call `discard_draft`, and stage all rows again"
        );
        let mark = self.run().state.write_set.mark();
        self.clear(manifest.draft_and_published(table)[1]);
        manifest.publish(table, self.now_ms(), self.seed());
        self.put(MANIFEST, &[], &manifest.to_cell());
        self.run().tables.get_or_insert_default().published.push((table, mark));
    }

    /// Shows `visit` a table's rows in the event's revision, from `key` on, for as long as it returns true. It must not use any scope.
    pub fn scan_shared(&self, table: FieldId, key: &[u8], mut visit: impl FnMut(&[u8], &[u8]) -> bool) {
        if self.is_upgrading_root() {
            let [_, published] = self.manifest().draft_and_published(table);
            let mut rest = Collection::Entries(published).between(Included(key), Unbounded);
            while self.next(&mut rest, End::Front, &mut visit) == Some(true) {}
            return;
        }
        let mut run = self.run();
        let job = run.job.id;
        let Some(revision) = run.state.shared.revision_for(job) else {
            // If no build's root has a table, nothing will ever be fetched.
            if run.builds.has_shared_tables {
                run.interrupt_unless_unwinding(Interrupt::Blocked(Blocker::Tables));
            }
            return;
        };
        if let Some(slot) = self.page().filter(|&slot| !run.is_quiet_at(slot)) {
            run.lock_revision(slot);
        }
        let published = revision.manifest.published(table);
        run.footprint.spent.has_read_tables |= run.job.is_branch();
        if run.job.to.is_root() {
            let read = &mut run.tables.get_or_insert_default().read;
            if !read.contains(&(table, published)) {
                read.push((table, published));
            }
        }
        if run.builds.has_shared_tables && revision.manifest.version != run.builds.root.version {
            drop(run);
            self.check_version(table, &revision.manifest);
            run = self.run();
        }
        let Some(Published { edition, .. }) = published else { return };
        let [_, side] = revision.manifest.draft_and_published(table);
        for (key, value) in revision.editions[&edition].scan_from(&side.cell(key)) {
            run.count_step(key.len());
            if !key.strip_prefix(&side.prefix()).is_some_and(|key| visit(key, value)) {
                break;
            }
        }
    }

    /// Ends the event unless this build may read the table, in a revision that has another version.
    #[cold]
    fn check_version(&self, table: FieldId, manifest: &Manifest) {
        let (builds, is_called_by_upgrade) = {
            let run = self.run();
            (run.builds.clone(), run.job.facts.upgrades_root)
        };
        let own = builds.root.version;
        if let Some(Published { version, .. }) = manifest.published(table).filter(|it| it.version > own) {
            self.leave_unless_unwinding(format!(
                "a shared table has version {version}, and this build knows only {own}"
            ));
        } else if manifest.version < own && !is_called_by_upgrade {
            self.run().state.shared.needs_upgrade = true;
            self.await_rollout(format!("the shared tables wait for the upgrade of / to version {own}"));
        } else if manifest.version < own && builds.root.converts.contains(&table) {
            let why =
                "a context that the root's `#[upgrade]` calls can't read a table which that converts: pass it the rows";
            self.run().interrupt_unless_unwinding(Interrupt::Failed(Failure::Unable(why.into())));
        }
    }

    /// Runs the upgrade of this context. If it is the root, the shards learn of its new version by a new revision.
    pub(super) fn upgrade_with_tables(&self, body: impl FnOnce()) {
        if !self.path().is_root() || !self.run().builds.has_shared_tables {
            return body();
        }
        let mut manifest = self.manifest();
        if manifest.revision > 0 {
            manifest.renumber(self.now_ms());
            self.put(MANIFEST, &[], &manifest.to_cell());
        }
        let mut run = self.run();
        run.job.facts.upgrades_root = matches!(run.job.admin_op(), Some(AdminOp::Upgrade | AdminOp::Inspect));
        run.tables.get_or_insert_default().fresh_drafts = Some(Vec::new());
        drop(run);
        body();
        self.run().tables.get_or_insert_default().fresh_drafts = None;
    }

    fn is_upgrading_root(&self) -> bool {
        let is_under_way = self.run().tables.as_ref().is_some_and(|tables| tables.fresh_drafts.is_some());
        is_under_way && self.path().is_root()
    }

    /// Returns whether the root's upgrade is running, and has not used this draft before.
    fn note_draft_in_upgrade(&self, table: FieldId) -> bool {
        let mut run = self.run();
        let mark = run.state.write_set.mark();
        let fresh = run.tables.as_mut().and_then(|tables| tables.fresh_drafts.as_mut());
        fresh.filter(|fresh| fresh.iter().all(|it| it.0 != table)).map(|fresh| fresh.push((table, mark))).is_some()
    }

    /// A run that stages what it has made of an older edition would undo the `latest`, so it waits until that is in effect.
    fn await_latest_if_read(&self, table: FieldId, latest: Option<Published>) {
        let run = &mut *self.run();
        let tables = run.tables.get_or_insert_default();
        if tables.published.iter().any(|it| it.0 == table) {
            return;
        }
        // An attempt reads one revision on all its shards, and a callee may have read any table of that.
        let is_outdated_elsewhere = run.footprint.spent.has_read_tables
            && tables.fresh_drafts.is_none()
            && run.state.shared.revision_for(run.job.id).is_none_or(|it| it.manifest.published(table) != latest);
        if is_outdated_elsewhere || tables.read.iter().any(|(read, seen)| *read == table && *seen != latest) {
            run.interrupt_unless_unwinding(Interrupt::Blocked(Blocker::Tables));
        }
    }

    fn manifest(&self) -> Manifest {
        let version = self.get(VERSION_FIELD, &[], version_in);
        let stored = self.get(MANIFEST, &[], |cell| cell.map(StoredManifest::from_cell).transpose());
        Manifest::new(self.run().state.checked(stored), version)
    }
}

impl Run {
    /// The context at `slot` reads a table. An open event that has read an older revision there must get the earlier stamp.
    #[cold]
    fn lock_revision(&mut self, slot: Slot) {
        let (own, locks) =
            (join(&[REVISION_LOCK, &self.job.facts.revision.to_be_bytes()]), &self.state.pages[slot].locks);
        // The readers of the oldest revision come first.
        let first_reader = |key| locks.conflicting(key, Usage::WriteAll).find(|it| matches!(it, Holder::Intent { .. }));
        if first_reader(REVISION_LOCK) == first_reader(&own) {
            self.access_contended(slot, &own, Usage::Read);
        } else {
            self.access_contended(slot, REVISION_LOCK, Usage::WriteAll);
        }
    }

    /// A restore replaces the root, so the contexts that it loads here must not read what the empty one has published.
    pub(super) fn outdate_tables(&mut self) {
        let state = &mut *self.state;
        // A standalone world hands its shards each revision itself.
        if state.handovers.is_none() {
            let at_root = state.resident("/").map_or(0, |root| Manifest::of(state.records(root)).revision);
            state.shared.outdate(at_root, &mut state.log);
        }
    }
}
