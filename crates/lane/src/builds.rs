//! What the lane makes of the builds that its directory remembers, for its engines and its gateway.

use std::collections::BTreeSet;
use std::rc::Rc;

use loom_cluster::Membership;
use loom_engine::Builds;
use loom_protocol::schema::Kind;

pub(crate) struct KnownBuilds {
    pub(crate) builds: Rc<Builds>,
    /// The kinds of the builds that are running now, this one's apart.
    pub(crate) running: Rc<[Kind]>,
    /// Whether this node's build can take over all that is remembered.
    pub(crate) takes_over: bool,
    /// What all that was worked out from.
    shape: u64,
    kind_count: usize,
    running_digests: BTreeSet<u64>,
}

impl KnownBuilds {
    pub(crate) fn new(membership: &Membership) -> Self {
        let (running, running_digests) = Default::default();
        let builds = Rc::new(Builds::new(membership.build(), &[]));
        let mut known = Self { builds, running, takes_over: true, shape: 0, kind_count: 0, running_digests };
        known.follow(membership);
        known
    }

    #[inline]
    pub(crate) fn follow(&mut self, membership: &Membership) {
        if self.shape != membership.directory().shape() {
            self.revise(membership);
        }
    }

    fn revise(&mut self, membership: &Membership) {
        let (directory, own) = (membership.directory(), membership.build());
        self.shape = directory.shape();
        let running = directory.running_kinds();
        let has_new_kinds = self.kind_count != directory.kind_count();
        if !has_new_kinds && running == self.running_digests {
            return;
        }
        let mut kinds = directory.kinds();
        if has_new_kinds {
            self.builds = Rc::new(Builds::new(own, &kinds));
            self.takes_over = own.differences(&kinds).is_empty();
        }
        kinds.retain(|kind| !own.kinds.contains(kind) && running.contains(&kind.digest()));
        (self.running, self.kind_count, self.running_digests) = (kinds.into(), directory.kind_count(), running);
    }
}
