//! What the tests of the gateway's halves put in the place of a lane.

use std::rc::Rc;

use loom_cluster::{ClusterConfig, ClusterId, Directory, Record};
use loom_engine::{FromGateway, Request};
use loom_protocol::NodeMessage;
use loom_units::{LaneKey, Moment, NodeId, ShardId, Term};

use super::Uplink;
use crate::network::outbox::Outbox;
use crate::network::packet::{LeaderInfo, read_packet};
use crate::network::router::Router;
use crate::timing::{Timing, Usage};
use crate::{ConnectionId, PacketClass, Transport};

pub(super) const NODE: NodeId = NodeId(1);
/// The root shard, which owns everything.
pub(super) const SHARD: ShardId = ShardId(0x100);

pub(super) struct FakeLane {
    pub(super) router: Router,
    pub(super) outbox: Outbox,
    directory: Directory,
    timing: Timing,
}

#[derive(Default)]
struct Wire(Vec<Rc<Request>>);

impl Transport for Wire {
    fn send_packet(&mut self, _: NodeId, _: LaneKey, _: PacketClass, packet: Vec<u8>) {
        for message in read_packet(&packet) {
            if let Some(FromGateway::Request(request)) = message.sent_by_gateway() {
                self.0.push(request.clone());
            }
        }
    }

    fn send_client(&mut self, _: ConnectionId, _: &NodeMessage) {}
    fn close_client(&mut self, _: ConnectionId) {}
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

    /// The requests that have been sent to other nodes since the last look.
    pub(super) fn take_requests(&mut self) -> Vec<Rc<Request>> {
        let mut wire = Wire::default();
        self.outbox.flush(1, 0, Usage::default(), &mut wire);
        wire.0
    }

    pub(super) fn uplink(&mut self, now: Moment) -> Uplink<'_> {
        Uplink::new(now, &mut self.router, &mut self.outbox, &self.directory, &self.timing)
    }
}
