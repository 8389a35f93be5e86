//! How a standalone world stands in for what visits, feeds and shared tables need of a cluster.

use std::rc::Rc;

use loom_pages::Cells;
use loom_protocol::{Path, facts};
use loom_units::ShardId;

use super::Standalone;
use super::shard::Shard;
use crate::background::Keeping;
use crate::message::Request;
use crate::state::shared::{Manifest, Revision, SharedTables};

impl Standalone {
    /// From now on every visit lapses at once, as those of a restored world do in the end. Otherwise none ever does.
    pub fn let_visits_lapse(&mut self) {
        self.visits = Keeping::Never;
    }

    /// Has what the root has published take effect everywhere, before the next event.
    pub(super) fn share_tables(&mut self) {
        let state = &mut *self.shards[0].engine.parts.core.state;
        // An event that has published has just used the root's page.
        let Some(root) = state.was_used(&Path::root()).then(|| state.resident("/")).flatten() else { return };
        let (root, mut revision) = (&state.pages[root].cells, Revision::default());
        let manifest = Manifest::of(root);
        if manifest.revision != self.revision.number && crate::background::is_whole(root) {
            revision.number = manifest.revision;
            revision.push(Cells::from_run(&manifest.piece(root, &[], usize::MAX).0).expect("the engine wrote it"));
            self.revision = Rc::new(revision);
        }
    }

    /// How many follow-ups a feed takes depends on the layout, so those leave the seed of the next event as it is.
    pub(super) fn run_follow_up(&mut self, from: ShardId, request: Rc<Request>) {
        let (seed, is_for_feed) = (self.seed, request.call.event.starts_with(facts::METHODS));
        self.send_follow_up(from, request);
        if is_for_feed {
            self.finish_event();
            self.seed = seed;
        }
    }
}

impl Shard {
    pub(super) fn provide(&mut self, revision: &Rc<Revision>, visits: Keeping) {
        let parts = &mut self.engine.parts;
        parts.background.attendance.keeping = visits;
        if parts.core.state.shared.latest() != Some(revision.number) {
            parts.core.state.shared = SharedTables::standalone(revision);
        }
    }
}
