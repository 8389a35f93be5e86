//! All that the gateway may ask of the rest of its lane.

use std::rc::Rc;
use std::time::Duration;

use compact_str::CompactString;
use loom_cluster::Directory;
use loom_engine::{FromGateway, Purpose, Request, Route};
use loom_protocol::Path;
use loom_units::{Moment, NodeId, ShardId, Silence, Term};

use crate::network::census::Census;
use crate::network::outbox::Outbox;
use crate::network::packet::{Envelope, Peer};
use crate::network::router::Router;
use crate::timing::Timing;

/// The gateway's way to the shards, and its clock. The lane lends it for one input at a time, since its engines use the same
/// router and outbox.
pub struct Uplink<'a> {
    now: Moment,
    router: &'a mut Router,
    outbox: &'a mut Outbox,
    directory: &'a Directory,
    timing: &'a Timing,
}

impl<'a> Uplink<'a> {
    /// Borrows the lane's parts for one input.
    #[inline]
    pub fn new(
        now: Moment,
        router: &'a mut Router,
        outbox: &'a mut Outbox,
        directory: &'a Directory,
        timing: &'a Timing,
    ) -> Self {
        Self { now, router, outbox, directory, timing }
    }

    #[inline]
    pub(super) fn now(&self) -> Moment {
        self.now
    }

    #[inline]
    pub(super) fn timing(&self) -> &'a Timing {
        self.timing
    }

    pub(super) fn node(&self) -> NodeId {
        self.outbox.me().0
    }

    pub(super) fn me(&self) -> Peer {
        self.outbox.me()
    }

    pub(super) fn is_me(&self, lane: Peer) -> bool {
        self.outbox.is_me(lane)
    }

    pub(super) fn directory(&self) -> &'a Directory {
        self.directory
    }

    /// The lane that is thought to lead the shard of `context`.
    pub(super) fn leading_lane(&self, context: &Path) -> Option<Peer> {
        let shard = self.owner(context)?;
        Some(Peer(self.leader(shard)?, shard.lane()))
    }

    pub(super) fn send_census(&mut self, to: Peer, context: &Path, census: Census) {
        self.outbox.send(to, Envelope::Census(Box::new((context.clone(), census))));
    }

    /// Whether this node belongs to a founded cluster.
    #[inline]
    pub(super) fn is_founded(&self) -> bool {
        self.directory.root_shard().is_some()
    }

    /// The number that tells clients this cluster from others. It is never 0, and JavaScript holds it exactly.
    pub(super) fn cluster_number(&self) -> u64 {
        self.directory.root_shard().map_or(0, |root| root.0 % (1 << 52)) + 1
    }

    /// The shard that is thought to own `path`.
    #[inline]
    pub(super) fn owner(&self, path: &Path) -> Option<ShardId> {
        self.router.owner(path)
    }

    /// The shard that is to get `request`.
    #[inline]
    pub(super) fn shard_for(&self, request: &Request) -> Option<ShardId> {
        if matches!(request.purpose, Purpose::Denied(_)) { self.router.root() } else { self.owner(request.home()) }
    }

    pub(super) fn is_root(&self, shard: ShardId) -> bool {
        self.router.root() == Some(shard)
    }

    /// The shard `from` has said that it does not own `path`, and perhaps which one does.
    pub(super) fn correct_route(&mut self, from: ShardId, path: &Path, hint: Option<Route>) {
        self.router.correct_route(from, path, hint);
    }

    /// Asks for all of a shard's routes, unless that was done a moment ago.
    pub(super) fn fetch_map(&mut self, shard: ShardId) {
        self.router.fetch_map(self.now, shard, self.outbox);
    }

    /// Sends a message to a shard's leader. While none is known it is dropped, and a change follows once there is one.
    pub(super) fn send(&mut self, shard: ShardId, message: FromGateway) {
        if let Some(peer) = self.router.address(self.now, shard, true, self.directory) {
            self.outbox.send(peer, Envelope::FromGateway(shard, message));
        }
    }

    /// The same for a message that says nothing new. A shard that has failed gets none, since the search for its leader asks on behalf
    /// of all that waits for it, and has a budget. That search is kept going.
    pub(super) fn repeat(&mut self, shard: ShardId, message: FromGateway) {
        if self.has_failed(shard) {
            self.keep_searching(shard);
        } else {
            self.send(shard, message);
        }
    }

    /// Something still waits for the silent shard, though nothing is sent to it.
    pub(super) fn keep_searching(&mut self, shard: ShardId) {
        self.router.address(self.now, shard, true, self.directory);
    }

    /// Whether the shard has been silent for longer than it takes to replace a leader.
    pub(super) fn has_failed(&self, shard: ShardId) -> bool {
        self.silent_for(shard) >= Silence::Failed.after()
    }

    /// The lane that is to get a request for the shard now, and the term in which it leads. While none is known, a change follows once
    /// there is one.
    #[inline]
    pub(super) fn way_to(&mut self, shard: ShardId) -> Option<(Peer, Term)> {
        Some((self.router.address(self.now, shard, true, self.directory)?, self.router.term(shard)))
    }

    /// Sends a request that the gateway keeps, and that an engine on this lane shares.
    #[inline(always)]
    pub(super) fn send_request(&mut self, to: Peer, shard: ShardId, request: Rc<Request>) {
        if self.outbox.is_me(to) {
            self.outbox.own_requests.add(shard, request);
        } else {
            self.outbox.send_away(to, &Envelope::FromGateway(shard, FromGateway::Request(request)));
        }
    }

    pub(super) fn leader(&self, shard: ShardId) -> Option<NodeId> {
        self.router.leader(shard)
    }

    /// For how long the shard has owed an answer without a sign of its engine.
    pub(super) fn silent_for(&self, shard: ShardId) -> Duration {
        self.router.silent_for(self.now, shard)
    }

    /// For how long the shard has owed an answer without a word from any leader.
    pub(super) fn leaderless_for(&self, shard: ShardId) -> Duration {
        self.router.leaderless_for(self.now, shard)
    }

    /// Whether the shard is silent, and this node can reach too few of its replicas for there to be a leader among them.
    pub(super) fn is_out_of_reach(&self, shard: ShardId) -> bool {
        self.router.is_out_of_reach(shard)
    }

    /// Whether the shard has been [out of reach](Self::is_out_of_reach) for longer than a failover takes.
    pub(super) fn is_cut_off_from(&self, shard: ShardId) -> bool {
        self.silent_for(shard) >= Silence::Failed.after() && self.router.is_out_of_reach(shard)
    }

    /// Where a client would reach the shard without a further hop, unless that is here.
    #[inline]
    pub(super) fn via_leader(&self, shard: ShardId) -> Option<CompactString> {
        self.client_address(self.leader(shard).filter(|&leader| leader != self.outbox.me().0)?)
    }

    /// The lane that leads the shard, at this node unless that `is_elsewhere`. None if it is this lane, or its node's only one.
    #[inline]
    pub(super) fn lane_of(&self, shard: ShardId, is_elsewhere: bool) -> Option<u8> {
        if !is_elsewhere {
            return self.outbox.other_lane(shard.lane());
        }
        let lanes = self.directory.node(self.leader(shard)?)?.lanes;
        if lanes > 1 { shard.lane().index(lanes).try_into().ok() } else { None }
    }

    /// A node that is more likely than this one to reach the silent shard. The choice varies with time, in case it is wrong.
    ///
    /// If most replicas answer, it is one of those, and so is running. If not, those that answer are cut off with this node, and it is one
    /// of the others. The root shard is asked for whatever has no route, so any node may be named in place of its few replicas.
    pub(super) fn via_another_replica(&self, shard: ShardId) -> Option<CompactString> {
        let (record, is_cut_off) = (self.directory.shard(shard)?, self.is_out_of_reach(shard));
        let mut nodes = record.members.clone();
        nodes.retain(|&node| self.router.has_answered(shard, node) != is_cut_off);
        if self.is_root(shard) {
            let others = self.directory.nodes().map(|(node, _)| node).filter(|node| !record.members.contains(node));
            nodes.extend(others.filter(|&node| self.directory.is_up(node)));
        }
        nodes.retain(|node| ![self.node(), record.leader].contains(node));
        let turn = (self.now.0 >> 28).wrapping_add(self.node().0) as usize;
        self.client_address(nodes[turn.checked_rem(nodes.len())?])
    }

    pub(super) fn client_address(&self, node: NodeId) -> Option<CompactString> {
        Some(self.directory.node(node)?.client_address.as_str()).filter(|address| !address.is_empty()).map(Into::into)
    }
}
