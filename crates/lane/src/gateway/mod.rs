//! Serves this lane's client connections: keeps each client's calls in order, finds their shards or turns them away, and
//! hands out outputs. It remembers nothing that a promise rests on, so any node can take over any client.

mod calls;
mod doors;
mod refusals;
mod subscriptions;

use loom_cluster::Directory;
use loom_protocol::NodeMessage;
use loom_units::Moment;

pub(crate) use calls::{Calls, ERRANDS};
pub use subscriptions::Start;
pub(crate) use subscriptions::Subscriptions;

use crate::ConnectionId;
use crate::router::Router;
use crate::timing::{CallTimes, Timing};

/// What the gateway's two halves work with.
pub(crate) struct Desk<'a> {
    pub(crate) now: Moment,
    pub(crate) router: &'a mut Router,
    pub(crate) directory: &'a Directory,
    pub(crate) to_clients: &'a mut Vec<(ConnectionId, NodeMessage)>,
    pub(crate) timing: &'a Timing,
    pub(crate) call_times: &'a mut CallTimes,
}
