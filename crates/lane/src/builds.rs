//! What the lane makes of the builds that its directory remembers, for its engines and its gateway.

use std::collections::BTreeSet;
use std::rc::Rc;

use loom_cluster::Membership;
use loom_engine::{BetweenShards, Builds};
use loom_gateway::network::packet::Authors;
use loom_protocol::schema::{Build, Kind, SchemaId};

pub(crate) struct KnownBuilds {
    pub(crate) builds: Rc<Builds>,
    /// The kinds of the builds that are running now, this one's apart.
    pub(crate) running: Rc<[Kind]>,
    /// Whether this node's build can take over all that is remembered.
    pub(crate) takes_over: bool,
    /// Those of the values that this node sends. The first is its own build, unless that has no stored schema.
    authors: Authors,
    /// The digests of the remembered kinds, and the ids of the builds that have no others.
    heard_of: BTreeSet<u64>,
    /// What all that was worked out from.
    shape: u64,
    kind_count: usize,
    build_count: usize,
    running_digests: BTreeSet<u64>,
    later_digests: BTreeSet<u64>,
    is_alone: bool,
    id: SchemaId,
}

impl KnownBuilds {
    pub(crate) fn new(membership: &Membership) -> Self {
        let (running, running_digests, heard_of) = Default::default();
        let builds = Rc::new(Builds::new(membership.build(), &[]));
        let authors = Authors::from_iter(id_of(membership.build()));
        let (shape, kind_count, build_count) = (0, 0, 0);
        let mut known = Self {
            builds,
            running,
            takes_over: true,
            authors,
            heard_of,
            shape,
            kind_count,
            build_count,
            running_digests,
            later_digests: BTreeSet::new(),
            is_alone: false,
            id: membership.build().id(),
        };
        known.follow(membership);
        known
    }

    #[inline]
    pub(crate) fn follow(&mut self, membership: &Membership) {
        if self.shape != membership.directory().shape() {
            self.revise(membership);
        }
    }

    #[inline]
    pub(crate) fn authors_of(&self, message: &BetweenShards) -> Authors {
        if message.carries_values() { self.authors.clone() } else { Authors::new() }
    }

    #[inline]
    pub(crate) fn has_heard_of(&self, authors: &Authors) -> bool {
        authors.iter().all(|author| self.authors.contains(author) || self.heard_of.contains(author))
    }

    fn revise(&mut self, membership: &Membership) {
        let (directory, own) = (membership.directory(), membership.build());
        self.shape = directory.shape();
        let (running, later) = (directory.running_kinds(self.id), directory.later_kinds(self.id));
        let is_alone = directory.has_only_schema(self.id);
        let runs_same = running == self.running_digests && later == self.later_digests && is_alone == self.is_alone;
        let has_new_kinds = self.kind_count != directory.kind_count();
        if !has_new_kinds && self.build_count == directory.builds().len() && runs_same {
            return;
        }
        let mut kinds = directory.kinds();
        if has_new_kinds || !runs_same {
            self.builds = Rc::new(Builds::while_running(own, &kinds, &running, &later).alone(is_alone));
            (self.later_digests, self.is_alone) = (later, is_alone);
        }
        if has_new_kinds {
            self.takes_over = own.differences(&kinds).is_empty();
            self.authors = id_of(own).into_iter().chain(self.builds.kinds_ahead()).collect();
        }
        let digests = BTreeSet::from_iter(kinds.iter().map(Kind::digest));
        let complete = directory.builds().filter(|(_, kinds)| kinds.iter().all(|kind| digests.contains(kind)));
        self.heard_of = complete.map(|(id, _)| id.0).chain(digests.iter().copied()).collect();
        self.build_count = directory.builds().len();
        kinds.retain(|kind| !own.kinds.contains(kind) && running.contains(&kind.digest()));
        (self.running, self.kind_count, self.running_digests) = (kinds.into(), directory.kind_count(), running);
    }
}

/// A build without kinds publishes no record of itself.
fn id_of(build: &Build) -> Option<u64> {
    (!build.kinds.is_empty()).then(|| build.id().0)
}
