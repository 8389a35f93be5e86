//! One core's share of a node, free of I/O.
#![allow(unused)]

mod driver;

pub use driver::*;

use loom_engine::{Application, Beacon, Verdict};
use loom_protocol::{Call, Caller, Path};
use loom_units::{LaneKey, Moment, NodeId, Now};
use std::sync::Arc;

/// One core's share of a node. Not `Send`: it is made on the thread that runs it.
///
/// A driver calls any number of `handle_*` methods, which are cheap and only take note, then [`Lane::turn`], and
/// sleeps until the returned deadline or the next input.
pub struct Lane;

impl Lane {
    // `new` also takes this lane's `loom_replica::Disk`, and `handle_disk` takes that disk's completions.
    /// Starts lane `index` of the node, with the copies that its disk holds.
    pub fn new(now: Now, node: Arc<NodeSettings>, index: usize, application: Arc<dyn Application>, beacon: Arc<Beacon>) -> Self { todo!() }
    /// A client's call. The first message of a connection opens it.
    pub fn handle_call(&mut self, now: Now, connection: ConnectionId, caller: &Caller, call: Call) {}
    /// A call that the driver could tie to an event but refuses itself. The lane answers it, and keeps the client's
    /// later calls behind it if the error is retryable.
    pub fn handle_refused_call(&mut self, connection: ConnectionId, caller: &Caller, client: &str, seq: u64, error: loom_protocol::CallError) {}
    /// A client's subscription.
    pub fn handle_subscribe(&mut self, now: Now, connection: ConnectionId, caller: &Caller, context: Path, from: Option<u64>) {}
    /// The end of a subscription.
    pub fn handle_unsubscribe(&mut self, connection: ConnectionId, context: &Path) {}
    /// Whether a connection's send buffer is filling up. While it is, it gets no outputs, and catches up afterwards.
    pub fn handle_congestion(&mut self, connection: ConnectionId, congested: bool) {}
    /// A connection is gone. Its id is not used again.
    pub fn handle_close(&mut self, connection: ConnectionId) {}
    /// A packet from a lane of another node, or of this one.
    pub fn handle_packet(&mut self, now: Now, from: NodeId, packet: &[u8]) {}
    /// News of a link to another node. Every lane is told.
    pub fn handle_link(&mut self, now: Now, news: LinkNews) {}
    /// An operator's request. These go to the first lane.
    pub fn handle_operator(&mut self, now: Now, id: RequestId, request: OperatorRequest) {}
    /// A watchdog's verdict, from this node or another. Every lane is told.
    pub fn handle_verdict(&mut self, now: Now, fingerprint: u64, verdict: Verdict) {}
    /// The share of a core, 0 to 1, that this lane has lately used, with its part of the node's other threads.
    pub fn handle_cpu_use(&mut self, share: f32) {}
    /// The process was asked to stop: hand leadership over. Every lane is told.
    pub fn handle_shutdown(&mut self, now: Now) {}
    /// Does a bounded amount of work, and returns when to call again at the latest, which may be now.
    pub fn turn(&mut self, now: Now, driver: &mut impl Driver) -> Moment { Moment::NEVER }
    /// The median of the clocks of this node and its peers, for `hello` and `Date`.
    pub fn cluster_time(&self, now: Now) -> u64 { now.unix_ms }
    /// Counters and gauges since the start.
    pub fn gauges(&self) -> Gauges { Gauges::default() }
}
