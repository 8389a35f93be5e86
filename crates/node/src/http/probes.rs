//! The health checks. They need no token, since load balancers and orchestrators have none.
//!
//! Each asks more than the one before. All but `/readyz` pass for as long as this node can serve: a check that steers
//! calls, and failed whenever other nodes did, would take the whole cluster out of service for a loss that it survives.

use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use loom_protocol::CLUSTER_HEADER;

use super::{Request, Response, respond};
use crate::node::Node;
use crate::os::clock;

/// A lane that has published nothing for this long is stuck.
const STUCK_AFTER: Duration = loom_units::Silence::Down.after();

/// Passes, or says why not.
type Verdict = Result<(), &'static str>;

pub(super) fn answer(verdict: Verdict) -> Response {
    match verdict {
        Ok(()) => respond(200, "text/plain", "ok\n"),
        Err(why) => respond(503, "text/plain", format!("{why}\n")),
    }
}

/// Confirms the cluster that the request names, if it is the node's. So a stranger learns no id.
pub(super) fn confirm_cluster(node: &Node, request: &Request, mut response: Response) -> Response {
    if let Some((named, own)) = request.headers().get(CLUSTER_HEADER).zip(node.config.cluster.member_of())
        && *named == own.to_string()
    {
        response.headers_mut().insert(CLUSTER_HEADER, named.clone());
    }
    response
}

/// `/livez` fails only for what a restart may mend.
pub(super) fn alive(node: &Node) -> Verdict {
    let now = clock::moment();
    if node.metrics().iter().any(|lane| now - lane.at > STUCK_AFTER) { Err("a lane is stuck") } else { Ok(()) }
}

/// `/healthz` says whether the node takes players' calls. Machines that fail it get destroyed, so each lasting reason must
/// also keep replicas away, as an `Unfitness`.
pub(super) fn serving(node: &Node) -> Verdict {
    serving_operators(node)?;
    if node.config.cluster.lacks_id() {
        Err("serving only operators: this node has not been given its cluster's id")
    } else if is_closed_fork(node) {
        Err("serving only operators: this fork has not been found whole")
    } else {
        Ok(())
    }
}

/// Without keys, every caller is an operator.
fn is_closed_fork(node: &Node) -> bool {
    node.config.keys.is_some() && node.is_unproven_fork.load(Relaxed)
}

fn serving_operators(node: &Node) -> Verdict {
    if node.is_stopping() {
        Err("stopping")
    } else if node.vanished_files().is_some() {
        Err("files of this node's data directory have vanished: see its log")
    } else if !node.metrics().iter().all(|lane| lane.gauges.serving) {
        Err("not serving: the cluster is not founded yet, has not let this build in yet, or this node's disk fails")
    } else if is_cut_off(node) {
        Err("cut off: this node hears too few others to serve any call")
    } else {
        alive(node)
    }
}

/// A node that leads a shard has a quorum, whatever gossip says. It may be its own, in a cluster that tolerates no loss.
fn is_cut_off(node: &Node) -> bool {
    let lanes = node.metrics();
    lanes[0].gauges.is_cut_off && lanes.iter().all(|lane| lane.gauges.shards_led == 0)
}

/// `/caughtupz` says whether the node has its part in the cluster again. It is for a probe that both steers calls and paces a rollout.
/// It does not ask for the cluster's id, since that may come with a rollout.
pub(super) fn caught_up(node: &Node) -> Verdict {
    serving_operators(node)?;
    let gauges = node.lanes[0].metrics.lock().gauges.clone();
    if gauges.draining {
        Err("draining")
    } else if !gauges.has_caught_up {
        Err("this node's replicas have not caught up since it started")
    } else {
        Ok(())
    }
}

/// `/readyz` says whether a rolling restart may go on to the next node.
pub(super) fn ready(node: &Node) -> Verdict {
    caught_up(node)?;
    if node.lanes[0].metrics.lock().gauges.may_restart_a_node {
        Ok(())
    } else {
        Err("the cluster tolerates fewer losses than it was founded to: see `loom status`")
    }
}
