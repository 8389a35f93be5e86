//! What visits, feeds and shared tables ask of a run.

use loom_protocol::Path;

use super::{Interrupt, Scope};
use crate::fact::{self, FactRecord};
use crate::limits;
use crate::state::layout::{self, TIMER, join};
use crate::state::shared::{self, Manifest};
use crate::state::{FieldId, Usage};

impl Scope {
    /// Whether this context's timer `name` is set.
    pub fn has_timer(&self, name: &str) -> bool {
        let ((mut run, slot), key) = (self.own_page(), join(&[TIMER, name.as_bytes()]));
        run.read(slot, &key, Usage::Read).get(&key).is_some()
    }

    /// Like [`Self::begin_query`], for an address where no context need exist yet.
    pub fn begin_query_of_address(&self) {
        let (is_query, mut run) = (self.is_clients_call(), self.run());
        (run.footprint.is_query, run.footprint.read_only) = (is_query, true);
    }

    /// Adds MessagePack to the feed with this name, if the event commits.
    pub fn record(&self, feed: &str, data: &[u8]) {
        let (mut run, slot) = self.own_page();
        run.check_limit(data.len() <= limits::FACT_BYTES, "FACT_BYTES");
        let (event, context) = (&run.job.facts, run.state.pages[slot].path.as_str());
        let record = FactRecord { time_ms: event.time_ms, context, caller: &event.caller.subject, data };
        let emission = layout::encode(&(fact::MARK[0], fact::MARK[1], feed, record));
        drop(run);
        self.emit(&emission);
    }

    /// Whether the root's `field` is among those that it has [published](Self::publish).
    pub fn is_published(&self, field: FieldId) -> bool {
        self.get(shared::MANIFEST, &[], Manifest::from_cell).fields.contains(&field.prefix())
    }

    /// Makes a new revision of the shared tables, which has the root's `field` in place of `former`. The field must not change any more.
    pub fn publish(&self, field: FieldId, former: FieldId) {
        assert_eq!(self.path(), Path::root(), "only the root has shared tables");
        let mut manifest = self.get(shared::MANIFEST, &[], Manifest::from_cell);
        manifest.fields.remove(&former.prefix());
        manifest.fields.insert(field.prefix());
        // With the time in it, a restored revision does not have the number of one that it replaces.
        manifest.revision = manifest.revision.saturating_add(1).max(self.now_ms());
        self.put(shared::MANIFEST, &[], &layout::encode(&manifest));
    }

    /// Shows `visit` the cells of a published field in the event's revision, from `key` on, for as long as it returns true. It must not
    /// use any scope.
    pub fn scan_shared(&self, field: FieldId, key: &[u8], mut visit: impl FnMut(&[u8], &[u8]) -> bool) {
        let mut run = self.run();
        let job = run.job.id;
        let Some(revision) = run.state.shared.revision_for(job) else {
            // If no build's root has a table, nothing will ever be fetched.
            if run.builds.has_shared_tables {
                run.interrupt_unless_unwinding(Interrupt::Blocked(shared::FETCH));
            }
            return;
        };
        let prefix = field.prefix();
        for (key, value) in revision.scan_from(&field.cell(key)) {
            run.count_step(key.len());
            if !key.strip_prefix(&prefix).is_some_and(|key| visit(key, value)) {
                break;
            }
        }
    }
}
