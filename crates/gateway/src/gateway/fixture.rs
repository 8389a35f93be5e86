//! What the tests of the gateway's halves put in the place of a lane.

use loom_cluster::{ClusterConfig, ClusterId, Directory, Record};
use loom_units::{Moment, NodeId, ShardId, Term};

use super::Uplink;
use crate::network::outbox::Outbox;
use crate::network::packet::LeaderInfo;
use crate::network::router::Router;
use crate::timing::Timing;

pub(super) const NODE: NodeId = NodeId(1);
/// The root shard, which owns everything.
pub(super) const SHARD: ShardId = ShardId(0x100);

pub(super) struct FakeLane {
    pub(super) router: Router,
    pub(super) outbox: Outbox,
    directory: Directory,
    timing: Timing,
}

impl FakeLane {
    pub(super) fn new() -> Self {
        let mut directory = Directory::default();
        directory
            .merge(Moment(0), Record::Config(ClusterConfig { cluster: ClusterId(1), root_shard: SHARD, tolerate: 2 }));
        let mut router = Router::new(NODE);
        router.set_root(Some(SHARD));
        Self { router, outbox: Outbox::new(NODE, 0, 1), directory, timing: Timing::new(Moment(0), NODE, None, None) }
    }

    /// Another node has begun to lead the shard in this term.
    pub(super) fn elect(&mut self, term: u64) {
        let info = LeaderInfo { shard: SHARD, term: Term(term), serving: true, members: Vec::new(), map: None };
        self.router.handle_leader_info(Moment(0), NodeId(NODE.0 + term), info);
    }

    pub(super) fn poll_router(&mut self, now: Moment) {
        self.router.poll(now, &self.directory, &mut self.outbox);
    }

    pub(super) fn uplink(&mut self, now: Moment) -> Uplink<'_> {
        Uplink::new(now, &mut self.router, &mut self.outbox, &self.directory, &self.timing)
    }
}
