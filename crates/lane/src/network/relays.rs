//! Passes a feed for many gateways down a tree of nodes, so that what a shard sends does not grow with its audience.
//!
//! A lane takes its own copy, gives one to each other lane of its node that is named, and divides the other nodes into a few
//! groups. One lane of each group gets the feed with the names of that group, and does the same. So each node gets it once.
//!
//! Relays keep nothing. Every gateway still has its lease from the shard, and asks the shard itself for what a relay has lost.

use loom_cluster::Directory;
use loom_engine::{GatewayId, Multicast};
use loom_gateway::network::outbox::Outbox;
use loom_gateway::network::packet::{Envelope, Peer};
use loom_units::{Moment, NodeId, ShardId};

use crate::Lane;

/// To how many other nodes a lane passes one feed at most. Three hops then reach 584 nodes.
const FAN_OUT: usize = 8;

impl Lane {
    /// A feed that `leader` has made for `shard`, and that has come `from` there or from a relay.
    pub(crate) fn handle_multicast(
        &mut self,
        now: Moment,
        from: NodeId,
        (shard, leader): (ShardId, NodeId),
        multicast: Multicast,
    ) {
        let Some(own) = pass_on(&mut self.outbox, self.control.directory(), (shard, leader), multicast) else { return };
        if from == leader {
            self.router.hear(now, shard, leader);
        }
        let (gateway, mut uplink) = self.gateway_and_uplink(now);
        for message in own.into_messages() {
            gateway.handle_message(&mut uplink, shard, message);
        }
    }
}

/// Sends on all of a multicast but this lane's own copy, which it returns.
fn pass_on(
    outbox: &mut Outbox,
    directory: &Directory,
    (shard, leader): (ShardId, NodeId),
    mut multicast: Multicast,
) -> Option<Multicast> {
    let (me, mut gateways) = (GatewayId::from(outbox.me()), multicast.gateways());
    // The order stays the same from feed to feed, so that they seldom overtake each other. It differs from leader to leader.
    gateways.sort_unstable_by_key(|&GatewayId(node, lane)| (node.0 ^ leader.0, lane));
    gateways.dedup();
    let (near, far): (Vec<_>, Vec<_>) = gateways.into_iter().partition(|gateway| gateway.0 == me.0);
    let nodes = Vec::from_iter(far.chunk_by(|a, b| a.0 == b.0).map(|lanes| lanes[0]));
    for group in nodes.chunks(nodes.len().div_ceil(FAN_OUT).max(1)) {
        let is_sound = |it: &&GatewayId| directory.is_up(it.0) && !outbox.has_detour(it.0);
        let GatewayId(node, lane) = *group.iter().find(is_sound).unwrap_or(&group[0]);
        let multicast = Box::new(multicast.split_off(|gateway| group.iter().any(|it| it.0 == gateway.0)));
        outbox.send(Peer(node, lane), Envelope::Multicast { shard, leader, multicast });
    }
    for &neighbour in &near {
        // A lease may outlast a restart with fewer lanes, and so name this lane by another's key.
        if outbox.is_me(Peer(me.0, neighbour.1)) {
            continue;
        }
        let multicast = Box::new(multicast.split_off(|gateway| gateway == neighbour));
        outbox.send(Peer(me.0, neighbour.1), Envelope::Multicast { shard, leader, multicast });
    }
    near.contains(&me).then_some(multicast)
}
