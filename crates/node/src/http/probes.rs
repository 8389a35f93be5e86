//! The health checks. They need no token, since load balancers and orchestrators have none.
//!
//! Each asks more than the one before. All are about this node: one that failed whenever another node did would take
//! the whole cluster out of service for the loss of one machine.

use std::time::Duration;

use super::{Response, respond};
use crate::clock;
use crate::node::Node;

/// A lane that has published nothing for this long is stuck.
const STUCK_AFTER: Duration = Duration::from_secs(2);

/// Passes, or says why not.
type Verdict = Result<(), &'static str>;

pub(super) fn answer(verdict: Verdict) -> Response {
    match verdict {
        Ok(()) => respond(200, "text/plain", "ok\n"),
        Err(why) => respond(503, "text/plain", format!("{why}\n")),
    }
}

/// `/livez` fails only for what a restart may mend.
pub(super) fn alive(node: &Node) -> Verdict {
    let now = clock::moment();
    if node.metrics().iter().any(|lane| now - lane.at > STUCK_AFTER) { Err("a lane is stuck") } else { Ok(()) }
}

/// `/healthz` says whether the node takes calls.
pub(super) fn serving(node: &Node) -> Verdict {
    if node.is_stopping() {
        Err("stopping")
    } else if !node.metrics().iter().all(|lane| lane.gauges.serving) {
        Err("not serving: the cluster is not founded yet, has not let this build in yet, or this node's disk fails")
    } else {
        alive(node)
    }
}

/// `/readyz` says whether a rolling restart may go on to the next node.
pub(super) fn ready(node: &Node) -> Verdict {
    serving(node)?;
    let gauges = node.lanes[0].metrics.lock().gauges.clone();
    if gauges.draining {
        Err("draining")
    } else if !gauges.has_caught_up {
        Err("this node's replicas have not caught up since it started")
    } else {
        Ok(())
    }
}
