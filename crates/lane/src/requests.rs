//! A call's way from the driver to an engine, and that of the requests which other lanes send.
//!
//! The gateway admits calls in batches and sends each to its shard. Those for this lane's own shards are delivered at once,
//! while they are still in the cache. From there on they are like those that came in a packet.

use std::rc::Rc;

use loom_engine::{FromGateway, Incoming, Request};
use loom_gateway::network::packet::Peer;
use loom_gateway::timing::{Activity, PacketDelay, Receipt};
use loom_protocol::{Call, CallError, Caller};
use loom_units::{Now, ShardId};

use crate::{ConnectionId, Lane};

/// Requests that have come one after another from one gateway.
#[derive(Default)]
pub(crate) struct RequestRun {
    shard: Option<ShardId>,
    requests: Vec<Rc<Request>>,
}

/// A run ends at this length, so that its requests are still in the cache when they start.
const MAX_RUN: usize = 64;

impl Lane {
    /// A client's call, in whose place an earlier one is left, for its memory. The first message of a connection opens it, and
    /// its subject and role must never change. It may have `limit` calls open, and as many duplicates of them.
    #[inline]
    pub fn handle_call(&mut self, now: Now, connection: ConnectionId, caller: &Caller, call: &mut Call, limit: usize) {
        let arrived_ms = self.clocks.agreed(now).unix_ms;
        self.last_call = now;
        let (gateway, uplink) = self.gateway_and_uplink(now.moment);
        if gateway.handle_call(&uplink, (connection, limit), caller, call, arrived_ms) {
            self.admit_calls();
            // The driver read its clock before it read the calls, and no event's time may lie before its call was sent.
            self.timing.ledger.switch_to(Activity::Events);
            self.deliver_own_envelopes(self.clocks.agreed(Now { moment: self.timing.now().max(now.moment), ..now }));
            self.timing.ledger.switch_to(Activity::Clients);
        }
    }

    /// A call that the driver refuses itself. The lane answers it, and keeps the client's later calls behind it if the error is
    /// retryable.
    pub fn handle_refused_call(&mut self, now: Now, connection: ConnectionId, call: &Call, error: CallError) {
        self.last_call = now;
        let (gateway, uplink) = self.gateway_and_uplink(now.moment);
        gateway.handle_refused_call(&uplink, connection, call, error);
        self.admit_calls();
    }

    /// Has the gateway admit its batch of calls, however small that is.
    #[inline]
    pub(crate) fn admit_calls(&mut self) {
        if self.gateway.has_arrivals() {
            let (gateway, mut uplink) = self.gateway_and_uplink(self.last_call.moment);
            gateway.admit_arrivals(&mut uplink);
        }
    }

    /// Gives each of this lane's engines what its gateway has for it.
    pub(crate) fn deliver_own_requests(&mut self, now: Now) {
        let (me, receipt) = (self.outbox.me(), self.timing.receipt(self.host.node, PacketDelay::default()));
        while let Some(shard) = self.outbox.own_requests.take_run(&mut self.run.requests) {
            self.timing.ledger.switch_to(Activity::Events);
            self.run.shard = Some(shard);
            self.deliver_requests(now, me, receipt);
        }
    }

    /// Adds a request to the run, which must be [delivered](Self::deliver_requests) before any other envelope is handled.
    #[inline]
    pub(crate) fn add_request(&mut self, now: Now, from: Peer, receipt: Receipt, shard: ShardId, request: Rc<Request>) {
        if self.run.shard != Some(shard) || self.run.requests.len() == MAX_RUN {
            self.deliver_requests(now, from, receipt);
            self.run.shard = Some(shard);
        }
        self.run.requests.push(request);
    }

    #[inline]
    pub(crate) fn deliver_requests(&mut self, now: Now, from: Peer, receipt: Receipt) {
        if let Some(shard) = self.run.shard.take()
            && !self.deliver_run(now, from, receipt, shard)
        {
            self.run.requests.clear();
            self.send_leader_info(now, from, shard, false);
        }
    }

    /// False if the shard has no engine here, and none is about to start.
    fn deliver_run(&mut self, now: Now, from: Peer, receipt: Receipt, shard: ShardId) -> bool {
        let Some(hosted) = self.hosted.get_mut(&shard) else { return false };
        let (gateway, requests) = (from.into(), &mut self.run.requests);
        hosted.note_interest(now.moment, from);
        // This lane's own gateway knows when its requests came.
        if from != self.outbox.me() {
            hosted.shard_times.note_requests(gateway, requests.iter().map(|request| request.id), receipt);
        }
        let Some(engine) = hosted.engine() else {
            let mut early = requests.drain(..).map(|request| Incoming::Gateway(gateway, FromGateway::Request(request)));
            return early.all(|message| hosted.deliver(now, self.host.node, message, self.node.tuning.memory.queues));
        };
        engine.handle_requests(now, gateway, requests);
        true
    }
}
