//! Network faults that a test asks for with `POST /v1/faults`, so that it needs neither root nor a firewall.

use std::time::Duration;

use loom_units::NodeId;
use serde::Deserialize;

/// Each request replaces the last, so an empty one heals everything.
#[derive(Clone, Debug, Default, Deserialize)]
#[serde(from = "Request")]
pub(crate) struct Faults {
    cut: Vec<NodeId>,
    delay: Duration,
}

#[derive(Default, Deserialize)]
#[serde(default)]
struct Request {
    /// Nothing passes to or from these nodes.
    cut: Vec<String>,
    /// What is sent to any other node is held this long.
    delay_ms: u64,
}

impl From<Request> for Faults {
    fn from(request: Request) -> Self {
        let cut = request.cut.iter().map(|name| NodeId::of(name)).collect();
        Self { cut, delay: Duration::from_millis(request.delay_ms) }
    }
}

impl Faults {
    pub(crate) fn cuts(&self, peer: NodeId) -> bool {
        self.cut.contains(&peer)
    }

    pub(crate) fn delay(&self, peer: NodeId) -> Option<Duration> {
        (!self.delay.is_zero() && !self.cuts(peer)).then_some(self.delay)
    }
}
