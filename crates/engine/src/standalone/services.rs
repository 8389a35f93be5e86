//! How a standalone world stands in for what visits, feeds and shared tables need of a cluster.

use std::rc::Rc;

use loom_protocol::schema::UPGRADE;
use loom_protocol::{Caller, Encoding, Path, Payload, Role, facts};
use loom_units::ShardId;

use super::Standalone;
use super::shard::Shard;
use crate::background::Keeping;
use crate::message::{AdminOp, Purpose, Request};
use crate::state::manifest::Manifest;
use crate::state::shared::Revision;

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
        let root = state.records(root);
        if Manifest::of(root) != self.revision.manifest && crate::background::is_whole(&root) {
            self.revision = Rc::new(Revision::of(root, &self.revision.editions));
        }
    }

    /// In a cluster, the first reader of a table has the root upgraded, and is sent again. If this fails, so do the root's events.
    pub(super) fn upgrade_tables(&mut self) {
        if self.builds.has_shared_tables && self.revision.manifest.version < self.builds.root.version {
            let (seed, purpose) = (self.seed, Purpose::Admin(Box::new(AdminOp::Upgrade)));
            let (caller, args) = (Caller::new("/", Role::Server), Payload::empty_object(Encoding::Binary));
            self.request((purpose, None), &caller, &Path::root(), UPGRADE, args);
            self.seed = seed;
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
        parts.core.state.shared.provide(revision);
    }
}
