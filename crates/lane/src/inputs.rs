//! Everything that a driver tells a lane.

use std::panic::{AssertUnwindSafe, catch_unwind};
use std::time::Duration;

use loom_engine::{BetweenShards, FromGateway, Incoming, Purpose, Quarantine, Request, RequestId, ToGateway, limits};
use loom_protocol::{Call, CallError, Caller, ErrorCode, NodeMessage, Path};
use loom_replica::{Append, Completion, Outcome, Replica};
use loom_units::{Moment, NodeId, Now, ShardId, Term};

use crate::copy::Copy;
use crate::packet::{self, Letter, Peer, Whereabouts};
use crate::timing::{Activity, Answer, Flush, MachineTimes, PacketDelay, Receipt, Usage};
use crate::{ConnectionId, Lane, LinkNews, OperatorRequest, OperatorRequestId, Start};

/// How long a suspicion holds, unless it is renewed. It need only outlast a failover.
const SUSPICION_KEPT: Duration = Duration::from_secs(3);
const MAX_QUARANTINES: usize = 1024;

impl Lane {
    /// A client's call. The first message of a connection opens it, and its subject and role must never change.
    pub fn handle_call(&mut self, now: Now, connection: ConnectionId, caller: &Caller, call: Call) {
        let admitted = if caller.subject.len() > limits::PATH_BYTES {
            Err(CallError::new(ErrorCode::Unauthorized, "the token's subject is too long"))
        } else if let Some(purpose) = loom_engine::admit_backup_event(caller, &call.event) {
            purpose.map(|purpose| (purpose, None))
        } else {
            // Access rules and the decoding of arguments are the author's code, and any client can reach them.
            catch_unwind(AssertUnwindSafe(|| self.application.admit(caller, &call.to, &call.event, &call.args)))
                .unwrap_or_else(|_| Err(CallError::new(ErrorCode::Forbidden, "the event's access rule panicked")))
                .map(|home| (Purpose::Event, home))
        };
        let arrived_ms = self.clocks.agreed(now).unix_ms;
        let (calls, _, mut desk) = self.gateway(now.moment);
        match admitted {
            Ok((purpose, home)) => {
                let request = Request {
                    id: RequestId::default(),
                    purpose,
                    caller: caller.clone(),
                    call,
                    home,
                    after: None,
                    arrived_ms,
                };
                calls.take(&mut desk, connection, request);
            }
            Err(error) => calls.refuse(&mut desk, (connection, call.client), call.seq, error),
        }
    }

    /// The calls that the driver reads from now on came no earlier than this.
    pub fn handle_unread_since(&mut self, since: Moment) {
        self.call_times.set_unread_since(since);
    }

    /// A call that the driver could tie to an event but refuses itself. The lane answers it, and keeps the client's
    /// later calls behind it if the error is retryable.
    pub fn handle_refused_call(
        &mut self,
        connection: ConnectionId,
        _: &Caller,
        client: &str,
        seq: u64,
        error: CallError,
    ) {
        let (calls, _, mut desk) = self.gateway(Default::default());
        calls.refuse(&mut desk, (connection, client.into()), seq, error);
    }

    /// A client's subscription.
    pub fn handle_subscribe(
        &mut self,
        now: Now,
        connection: ConnectionId,
        caller: &Caller,
        context: Path,
        start: Start,
    ) {
        if context.as_str().len() > limits::PATH_BYTES {
            let error = CallError::new(ErrorCode::NoSuchContext, "no context has so long a path");
            self.to_clients.push((connection, NodeMessage::Error { context: Some(context), error }));
        } else if catch_unwind(AssertUnwindSafe(|| self.application.may_subscribe(caller, &context))).unwrap_or(false) {
            self.subscriptions.subscribe(now.moment, connection, context, start);
        } else {
            let error = CallError::new(ErrorCode::Forbidden, "this token may not subscribe to that context");
            self.to_clients.push((connection, NodeMessage::Error { context: Some(context), error }));
        }
    }

    /// How many subscriptions the connection has, confirmed or not, apart from any to `context`.
    pub fn other_subscriptions(&self, connection: ConnectionId, context: &Path) -> usize {
        self.subscriptions.of(connection).map_or(0, |all| all.len() - usize::from(all.contains(context)))
    }

    /// The connection has lost its right to subscribe, so each of its subscriptions ends with `error`.
    pub fn revoke_subscriptions(&mut self, connection: ConnectionId, error: &CallError) {
        self.subscriptions.revoke(connection, error, &mut self.to_clients);
    }

    /// The end of a subscription.
    pub fn handle_unsubscribe(&mut self, connection: ConnectionId, context: &Path) {
        self.subscriptions.unsubscribe(connection, context);
    }

    /// Whether a connection's send buffer is filling up. While it is, it gets no outputs, and catches up afterwards.
    pub fn handle_congestion(&mut self, connection: ConnectionId, congested: bool) {
        self.subscriptions.handle_congestion(connection, congested);
    }

    /// A connection is gone. Its id is not used again.
    pub fn handle_close(&mut self, connection: ConnectionId) {
        self.calls.handle_close(connection);
        self.subscriptions.handle_close(connection);
    }

    /// A packet from a lane of another node, or of this one. `now` must have been read after it came.
    pub fn handle_packet(&mut self, now: Now, from: NodeId, packet: &[u8], delay: PacketDelay) {
        self.timing.ledger.advance(now.moment);
        let Some((header, letters)) = packet::open(packet) else { return };
        let is_ours = header.cluster != 0 && header.cluster == self.cluster_id();
        if is_ours && from != self.host.node {
            self.clocks.hear(now, from, header.unix_ms);
        }
        let packet = Some((delay, header.turn));
        self.take_letters(self.clocks.agreed(now), Peer(from, header.lane), is_ours, packet, letters);
        self.timing.ledger.switch_to(Activity::Peers);
    }

    /// A flush of the node's log. The completions of this lane's jobs in it follow.
    pub fn handle_flush(&mut self, flush: Flush) {
        self.timing.flush = flush;
        self.slow_calls.note_flush(flush);
    }

    /// The end of a write to this lane's disk.
    pub fn handle_disk(&mut self, now: Now, completion: Completion) {
        if let Some(copy) = completion.shard().and_then(|shard| self.copies.get_mut(&shard)) {
            copy.replica.handle_disk(now.moment, completion);
            copy.log_times.note_flush(copy.replica.flushed(), self.timing.flush);
            copy.shard_times.note_flush(&self.timing, copy.replica.flushed());
        } else if let Completion::Metadata(name, Outcome::Done) = &completion {
            self.control.handle_metadata_saved(name, &*self.host.disk);
        }
    }

    /// News of a link to another node. Every lane is told.
    pub fn handle_link(&mut self, now: Now, news: LinkNews) {
        match news {
            LinkNews::Up(node) if !self.linked.insert(node) => self.router.handle_new_link(node),
            LinkNews::Refused(node) => {
                self.copies.values_mut().for_each(|copy| copy.replica.handle_refused(now.moment, node));
                self.router.handle_refused(now.moment, node);
                self.control.wake().membership.handle_refused(now.moment, node);
            }
            LinkNews::Greeted(address, Some(node)) => {
                self.control.wake().membership.handle_greeted(now.moment, &address, node)
            }
            LinkNews::Up(_) | LinkNews::Greeted(..) => {}
        }
    }

    /// An operator's request. These go to the first lane.
    pub fn handle_operator(&mut self, now: Now, id: OperatorRequestId, request: OperatorRequest) {
        self.control.wake().handle_request(now.moment, id, &request);
    }

    /// A watchdog has quarantined a call, at this node or another. Every lane is told.
    pub fn handle_quarantine(&mut self, now: Now, fingerprint: u64, quarantine: Quarantine) {
        let kept = if quarantine == Quarantine::Poisoned { self.node.tuning.retry_window } else { SUSPICION_KEPT };
        self.quarantines.drain(..self.quarantines.len().saturating_sub(MAX_QUARANTINES));
        self.quarantines.push((fingerprint, quarantine, now.moment + kept));
        self.copies
            .values_mut()
            .filter_map(Copy::engine)
            .for_each(|engine| engine.handle_quarantine(fingerprint, quarantine, now.moment + kept));
    }

    /// The share of a core, 0 to 1, that this lane has lately used, with its part of the node's other threads.
    pub fn handle_cpu_use(&mut self, share: f32) {
        self.cpu_use = share.clamp(0.0, 1.0);
    }

    /// What the host and other processes have taken of the node's cores.
    pub fn handle_machine_times(&mut self, times: MachineTimes) {
        self.slow_calls.note_machine(times);
    }

    /// The process was asked to stop: hand leadership over. Every lane is told.
    pub fn handle_shutdown(&mut self, _now: Now) {
        self.control.wake().stopping = true;
    }

    /// `is_ours` says that the sender belongs to the same cluster as this node. Letters that came in a `packet` have
    /// its delay, and what their sender did in the turn that made it.
    pub(crate) fn take_letters(
        &mut self,
        now: Now,
        from: Peer,
        is_ours: bool,
        packet: Option<(PacketDelay, Usage)>,
        letters: impl Iterator<Item = Letter>,
    ) {
        let receipt = self.timing.receipt(from.0, packet.map(|(delay, _)| delay).unwrap_or_default());
        let their_turn = packet.map(|(_, turn)| turn);
        // The shard whose engine the previous letter was for, or from. Most letters are like the one before them.
        let (mut last_to, mut last_from) = (None, None);
        for letter in letters {
            self.timing.ledger.switch_to(letter.activity());
            let (shard, message) = match letter {
                Letter::Control(message) => {
                    self.handle_control(now, from, is_ours, *message);
                    continue;
                }
                Letter::Clocks(readings) => {
                    for (node, unix_ms) in readings.into_iter().filter(|_| from.0 == self.host.node) {
                        self.clocks.hear(now, node, unix_ms);
                    }
                    continue;
                }
                _ if !is_ours => continue,
                Letter::Raft(shard, message) => {
                    self.take_raft(now, from.0, shard, message, receipt);
                    continue;
                }
                Letter::Flushed { shard, index, stages } => {
                    if let (Some(copy), Some(their_turn)) = (self.copies.get_mut(&shard), their_turn) {
                        copy.shard_times.note_acknowledged(index, Answer { stages, their_turn, receipt });
                    }
                    continue;
                }
                Letter::Served(served) => {
                    self.call_times.begin_responses(served, receipt, their_turn);
                    continue;
                }
                Letter::Lookup { shard, with_map } => {
                    self.tell_whereabouts(now, from, shard, with_map);
                    continue;
                }
                Letter::Whereabouts(said) => {
                    self.router.handle_whereabouts(now.moment, from.0, *said);
                    continue;
                }
                Letter::ToGateway(shard, message) => {
                    if last_from.replace(shard) != Some(shard) {
                        self.router.hear(now.moment, shard, from.0);
                    }
                    self.take_for_gateway(now, shard, message);
                    continue;
                }
                Letter::FromGateway(shard, message) => (shard, Incoming::Gateway(from.into(), message)),
                Letter::Between { from: sender, to, message } => {
                    self.router.hear(now.moment, sender, from.0);
                    (to, Incoming::Shard(sender, message))
                }
            };
            let is_first = last_to.replace(shard) != Some(shard);
            let delivered = self.copies.get_mut(&shard).is_some_and(|copy| {
                if is_first {
                    copy.note_interest(now.moment, from);
                }
                if let (Incoming::Shard(_, BetweenShards::Offer(offer)), Some(engine)) = (&message, copy.engine())
                    && !self.control.screen(now.moment, shard, offer, engine)
                {
                    return true;
                }
                if let Incoming::Gateway(gateway, FromGateway::Request(request)) = &message {
                    copy.shard_times.note_request(*gateway, request.id, receipt);
                }
                copy.deliver(now, self.host.node, message)
            });
            if !delivered && is_first {
                self.tell_whereabouts(now, from, shard, false);
            }
        }
        self.call_times.end_responses();
    }

    fn take_raft(&mut self, now: Now, from: NodeId, shard: ShardId, message: loom_replica::Message, receipt: Receipt) {
        if message.creates_replica() && !self.copies.contains_key(&shard) {
            self.copies
                .insert(shard, Copy::new(Replica::empty(now.moment, self.host.clone(), shard, self.random.next_u64())));
        }
        if let Some(copy) = self.copies.get_mut(&shard) {
            let last_index = message.append().and_then(Append::last_index);
            copy.replica.handle_message(now.moment, from, message);
            if let Some(index) = last_index.filter(|&index| index > copy.replica.flushed()) {
                copy.log_times.note_append(index, receipt);
            }
        }
    }

    #[inline]
    fn take_for_gateway(&mut self, now: Now, from: ShardId, message: ToGateway) {
        let (calls, subscriptions, mut desk) = self.gateway(now.moment);
        match message {
            ToGateway::Response(id, response) => calls.handle_response(&mut desk, from, id, response),
            ToGateway::Backlog(backlog) => calls.handle_backlog(now.moment, from, *backlog),
            ToGateway::Feed(feed) => subscriptions.handle_feed(&mut desk, *feed),
            ToGateway::Redirect(context, hint) => subscriptions.handle_redirect(&mut desk, from, &context, hint),
        }
    }

    fn tell_whereabouts(&mut self, now: Now, asker: Peer, shard: ShardId, with_map: bool) {
        let letter = match self.copies.get_mut(&shard) {
            Some(copy) => {
                copy.note_interest(now.moment, asker);
                copy.whereabouts(with_map)
            }
            None => Letter::Whereabouts(Box::new(Whereabouts {
                shard,
                term: Term::NONE,
                serving: false,
                members: Vec::new(),
                map: None,
            })),
        };
        self.router.post.send(asker, letter);
    }
}
