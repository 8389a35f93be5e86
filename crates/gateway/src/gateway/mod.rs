//! Serves this lane's client connections: keeps each client's calls in order, finds their shards, tells clients their
//! windows, and hands out outputs. It remembers nothing that a promise rests on, so any node can take over any client.
//!
//! The [`Gateway`] has four parts, `calls`, `subscriptions`, `mirrors` and `visits`, which know nothing of each other, and a `guide` for
//! the watchers. All reach shards through an [`Uplink`], and clients through a [`ClientOutbox`].

mod audiences;
mod calls;
mod client_count;
mod client_outbox;
mod gate;
mod guide;
mod mirrors;
mod pacing;
mod spare_requests;
mod subscriptions;
mod uplink;
mod visits;
mod windows;

use std::collections::BTreeSet;
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::rc::Rc;
use std::sync::Arc;
use std::time::Duration;

use loom_cluster::{Directory, Membership};
use loom_engine::{
    Application, Builds, OutdatedRules, Purpose, Request, RequestId, Response, ToGateway, Viewer, limits,
};
use loom_protocol::schema::Kind;
use loom_protocol::{Call, CallError, Caller, ErrorCode, NodeMessage, Path, Role, Stamp, Timeouts, following, visit};
use loom_units::{Moment, Random, ShardId};

use self::calls::{Calls, Queries};
use self::client_outbox::{ADMIN, ClientOutbox};
use self::gate::Gate;
use self::guide::{Feeds, Guide};
use self::mirrors::Mirrors;
pub use self::pacing::unsent_share;
use self::spare_requests::SpareRequests;
pub use self::subscriptions::Start;
use self::subscriptions::{Addressee, Subscriptions};
pub use self::uplink::Uplink;
use self::visits::Visits;
use self::windows::Windows;
use crate::network::census::Census;
use crate::network::packet::Peer;
use crate::network::router::Change;
use crate::timing::{Activity, CallTimes, SlowCalls, Timing};
use crate::{ConnectionId, Transport};

/// A gateway's bounds on time and memory.
#[derive(Clone, Copy, Debug)]
pub struct Settings {
    /// How long calls may wait.
    pub timeouts: Timeouts,
    /// No call that is quicker than this is explained.
    pub slow_call: Duration,
    /// For the calls that are open.
    pub open_call_bytes: usize,
    /// For the buffers of its clients' connections.
    pub connection_bytes: usize,
    /// For the views that its clients mirror, beside the largest.
    pub view_bytes: usize,
}

/// The part of a lane that serves client connections.
///
/// Its lane calls any number of `handle_*` methods, then [`Gateway::poll`], and [`Gateway::flush`] at the end of the turn.
pub struct Gateway {
    application: Arc<dyn Application>,
    builds: Rc<Builds>,
    /// The kinds of the other builds that are running.
    running: Rc<[Kind]>,
    /// The cluster may yet refuse this node's build, which must not decide where a call runs or what a mirror shows.
    awaits_schema_check: bool,
    /// See [`Gate::of`].
    pub lacks_id: bool,
    gate: Gate,
    calls: Calls,
    spare_requests: SpareRequests,
    subscriptions: Subscriptions,
    mirrors: Mirrors,
    guide: Guide,
    visits: Visits,
    clients: ClientOutbox,
}

/// All that a gateway keeps for a connection that has no open call, on its way to another lane.
pub struct ConnectionState {
    calls: calls::Released,
    subscriptions: subscriptions::Released,
    mirrors: mirrors::Released,
    is_guided: bool,
    visits: BTreeSet<Path>,
}

impl Gateway {
    /// A gateway without connections. It draws its seeds from `random`.
    pub fn new(application: Arc<dyn Application>, settings: Settings, random: &mut Random) -> Self {
        let placer = application.clone();
        let windows = Windows::new(settings.timeouts, Box::new(move |kind| placer.placement(kind)));
        let queries = Queries::of(&application.schema());
        let mut gateway = Self {
            // Its seed is not drawn, so that the lane's other choices are the same whether or not anything is mirrored.
            mirrors: Mirrors::new(application.views(), settings.view_bytes, !random.0),
            guide: Guide::new(random.0.rotate_left(32)),
            visits: Visits::new(Random(random.0.rotate_left(16))),
            application,
            builds: Rc::default(),
            running: Rc::default(),
            awaits_schema_check: false,
            lacks_id: false,
            gate: Gate::default(),
            calls: Calls::new(
                random.next_u64(),
                settings.open_call_bytes,
                settings.slow_call,
                settings.timeouts,
                windows,
            ),
            spare_requests: SpareRequests::default(),
            subscriptions: Subscriptions::new(random.next_u64(), settings.connection_bytes),
            clients: ClientOutbox::default(),
        };
        gateway.calls.queries = queries;
        gateway
    }

    /// Takes in what the lane knows of other builds. It costs nothing if that is the same as before.
    #[inline]
    pub fn follow_builds(&mut self, builds: &Rc<Builds>, running: &Rc<[Kind]>, membership: &Membership) {
        self.awaits_schema_check = membership.directory().kind_count() > 0 && !membership.has_passed_schema_check();
        if !Rc::ptr_eq(&self.builds, builds) || !Rc::ptr_eq(&self.running, running) {
            (self.builds, self.running) = (builds.clone(), running.clone());
            self.calls.builds = self.builds.clone();
            self.mirrors.narrow(&mut self.clients, &self.application.views(), &self.running, &self.builds);
            self.subscriptions.send_players_away(&mut self.clients, |it| self.builds.outdated.cover_subscription(it));
        }
    }

    /// Takes in whom the cluster serves.
    #[inline]
    pub fn follow_gate(&mut self, directory: &Directory) {
        let gate = Gate::of(directory, self.lacks_id);
        if std::mem::replace(&mut self.gate, gate) != gate && gate != Gate::Open {
            // Unlike an end of their subscriptions, this has them ask again.
            let watchers = BTreeSet::from_iter(self.subscriptions.connections().chain(self.visits.connections()));
            for connection in watchers {
                self.subscriptions.handle_close(connection);
                self.clients.close(connection);
            }
        }
    }

    /// A client's call, which came at `arrived_ms` by the cluster's clock, on a connection with this limit on its open calls. An
    /// earlier call is left in its place. Returns whether the calls that have come should be [admitted](Self::admit_arrivals) now.
    #[inline]
    pub fn handle_call(
        &mut self,
        uplink: &Uplink<'_>,
        (connection, limit): (ConnectionId, usize),
        caller: &Caller,
        call: &mut Call,
        arrived_ms: u64,
    ) -> bool {
        assert_ne!(connection, ADMIN, "a driver has given a client the id that stands for the node itself");
        let mut request = self.spare_requests.take();
        // Each sending sets the fields that are left out here.
        let Request {
            purpose,
            home,
            caller: its_caller,
            call: its_call,
            arrived_ms: its_ms,
            id: _,
            after: _,
            number: _,
        } = Rc::make_mut(&mut request);
        let mut objection = None;
        let admission = match following::split(&call.to) {
            None => self.authorize(caller, call),
            Some((to, _)) => self.authorize_following(caller, Call { to, ..call.clone() }),
        };
        (*purpose, *home) = admission.unwrap_or_else(|error| {
            objection = Some(Box::new(error));
            (Purpose::Unadmitted, None)
        });
        if call.to.as_str().len() > limits::PATH_BYTES && matches!(purpose, Purpose::Event) {
            (call.to, *home) = (stand_in_for(&call.to), None);
        }
        std::mem::swap(its_call, call);
        its_caller.clone_from(caller);
        *its_ms = arrived_ms;
        self.calls.add_arrival(uplink, (connection, limit), request, objection)
    }

    /// Whether calls have come that are not admitted yet.
    #[inline]
    pub fn has_arrivals(&self) -> bool {
        self.calls.has_arrivals()
    }

    /// Sends those calls on their way, or refuses them.
    #[inline]
    pub fn admit_arrivals(&mut self, uplink: &mut Uplink<'_>) {
        self.calls.admit_arrivals(uplink, &mut self.clients);
    }

    /// Checks that the caller may make this call. Returns its purpose, and its home if that is not its target.
    #[inline]
    fn authorize(&self, caller: &Caller, call: &Call) -> Result<(Purpose, Option<Path>), CallError> {
        if caller.subject.len() > limits::PATH_BYTES {
            return Err(CallError::new(ErrorCode::Unauthorized, "the token's subject is too long"));
        }
        if let Some(purpose) = loom_engine::admit_backup_event(caller, &call.event) {
            let purpose = purpose?;
            self.check_build()?;
            return Ok((purpose, None));
        }
        // The restore of a rescued world takes its names while all others are kept out.
        if !loom_engine::is_restore_event(caller, &call.event) {
            self.gate.check(caller)?;
        }
        self.check_build()?;
        self.builds.admit(call, || self.application.admit(caller, &call.to, &call.event, &call.args))
    }

    /// The same for a call whose target had an id after this one. It always has a home, by which it is routed.
    #[cold]
    fn authorize_following(&self, caller: &Caller, call: Call) -> Result<(Purpose, Option<Path>), CallError> {
        let (purpose, home) = self.authorize(caller, &call)?;
        Ok((purpose, home.or(Some(call.to))))
    }

    /// A node is let in only once it has heard all that the cluster knows, and so who is banned.
    #[inline]
    fn check_build(&self) -> Result<(), CallError> {
        if self.awaits_schema_check {
            return Err(CallError::new(ErrorCode::Unavailable, "the cluster has not let this node's build in yet"));
        }
        Ok(())
    }

    /// A call that the driver has refused with `error`. It joins those that await admission, and so keeps its place among them.
    pub fn handle_refused_call(
        &mut self,
        uplink: &Uplink<'_>,
        connection: ConnectionId,
        call: &Call,
        error: CallError,
    ) {
        let mut request = self.spare_requests.take();
        let Request { call: refused, arrived_ms, .. } = Rc::make_mut(&mut request);
        (refused.client, refused.seq, refused.at, *arrived_ms) = (call.client.clone(), call.seq, call.at, call.at);
        self.calls.add_arrival(uplink, (connection, 0), request, Some(error.into()));
    }

    /// Whether the driver should read more of the connection now.
    #[inline]
    pub fn may_read_on(&mut self, now: Moment, connection: ConnectionId) -> bool {
        self.calls.may_read_on(now, connection)
    }

    /// An admin operation of this node's own. [`Gateway::flush`] hands its reply back.
    pub fn handle_admin_request(&mut self, uplink: &mut Uplink<'_>, request: Request) {
        assert!(matches!(request.purpose, Purpose::Admin(_)), "an event must come from a client, and be authorized");
        self.calls.add_arrival(uplink, (ADMIN, usize::MAX), request.into(), None);
        self.admit_arrivals(uplink);
    }

    /// A client's request for a context's outputs, or for a visit.
    pub fn handle_subscribe(
        &mut self,
        now: Moment,
        connection: ConnectionId,
        caller: &Caller,
        context: Path,
        start: Start,
    ) {
        if let Err(error) = self.gate.check(caller) {
            return self.clients.send(connection, NodeMessage::Error { context: Some(context), error });
        }
        if visit::ticket_at(&context).is_some()
            && context.parent().is_some_and(|it| it.as_str().len() <= limits::PATH_BYTES)
        {
            return self.visits.subscribe(&mut self.clients, connection, caller, context);
        }
        let may_subscribe = AssertUnwindSafe(|| self.application.may_subscribe(caller, &context));
        let error = if context.as_str().len() > limits::PATH_BYTES {
            CallError::new(ErrorCode::NoSuchContext, "no context has so long a path")
        } else if let Err(error) = self.application.check_caller(caller) {
            error
        } else if let verdict @ (Ok(false) | Err(_)) = catch_unwind(may_subscribe).unwrap_or(Ok(false)) {
            let forbidden = || CallError::new(ErrorCode::Forbidden, "this token may not subscribe to that context");
            verdict.err().unwrap_or_else(forbidden)
        } else if caller.role == Role::Player && self.builds.outdated.cover_subscription(&context) {
            OutdatedRules::error()
        } else {
            self.guide.note(connection, &context);
            let addressee = Addressee::of(caller, self.guide.guides(connection));
            return self.subscriptions.subscribe(now, (connection, addressee), context, start);
        };
        self.clients.send(connection, NodeMessage::Error { context: Some(context), error });
    }

    /// The lane has calls to run, so this turn gives watchers less of its time.
    #[inline]
    pub fn give_way_to_calls(&mut self) {
        self.clients.give_way_to_calls();
    }

    /// A client's wish to be told where its later subscriptions and mirrors are best served.
    pub fn handle_guide(&mut self, connection: ConnectionId) {
        self.guide.add(connection);
    }

    /// What another gateway says of a context's watchers.
    pub fn handle_census(&mut self, uplink: &Uplink<'_>, from: Peer, census: (Path, Census)) {
        self.guide.handle_census(uplink, &mut self.clients, Feeds(&self.subscriptions, &self.mirrors), from, census);
    }

    /// The end of a subscription or a visit.
    pub fn handle_unsubscribe(&mut self, connection: ConnectionId, context: &Path) {
        self.subscriptions.unsubscribe(connection, context);
        self.visits.unsubscribe(connection, context);
    }

    /// The same, with an answer to the request if that has had none.
    pub fn handle_withdrawal(&mut self, connection: ConnectionId, context: Path) {
        let is_unanswered = self.subscriptions.is_unconfirmed(connection, &context);
        self.handle_unsubscribe(connection, &context);
        if is_unanswered {
            let error = CallError::new(ErrorCode::Unavailable, "the request was withdrawn");
            self.clients.send(connection, NodeMessage::Error { context: Some(context), error });
        }
    }

    /// A client's request for a mirror, with its connection and its id.
    pub fn handle_mirror(
        &mut self,
        uplink: &Uplink<'_>,
        (connection, id): (ConnectionId, u32),
        caller: &Caller,
        context: &str,
        from: Option<Stamp>,
        identity: Option<u64>,
    ) {
        let opened = match context.parse::<Path>() {
            Err(fault) => Err(CallError::new(ErrorCode::BadRequest, format!("`context`: {fault}"))),
            Ok(_) if context.len() > limits::PATH_BYTES => {
                Err(CallError::new(ErrorCode::NoSuchContext, "no context has so long a path"))
            }
            Ok(context) => self.application.check_caller(caller).and_then(|()| {
                let may_mirror = AssertUnwindSafe(|| self.application.may_mirror(caller, &context));
                let viewer = Viewer::new(caller, catch_unwind(may_mirror).unwrap_or(Ok(false))?);
                self.gate
                    .check(caller)
                    .and_then(|()| self.check_build())
                    .and_then(|()| self.mirrors.open(uplink, (connection, id), context.clone(), viewer, from, identity))
                    .map(|()| self.guide.note(connection, &context))
            }),
        };
        if let Err(error) = opened {
            self.mirrors.close((connection, id));
            self.clients.send(connection, NodeMessage::MirrorError { id, error });
        }
    }

    /// A client's request that a mirror reflect every event which has been answered.
    pub fn handle_sync(&mut self, now: Moment, connection: ConnectionId, id: u32, n: u64) {
        self.mirrors.sync(now, (connection, id), n);
    }

    /// The end of a mirror.
    pub fn handle_unmirror(&mut self, connection: ConnectionId, id: u32) {
        self.mirrors.close((connection, id));
    }

    /// How many mirrors the connection has.
    pub fn mirrors_of(&self, connection: ConnectionId) -> usize {
        self.mirrors.count_of(connection)
    }

    /// The connection has lost its right to subscribe, so each of its subscriptions and mirrors ends with `error`.
    pub fn handle_revocation(&mut self, connection: ConnectionId, error: &CallError) {
        self.subscriptions.revoke(&mut self.clients, connection, error);
        self.mirrors.revoke(&mut self.clients, connection, error);
        self.visits.revoke(&mut self.clients, connection, error);
    }

    /// The connection has begun or ceased to have too much unsent.
    pub fn handle_congestion(&mut self, connection: ConnectionId, congested: bool) {
        self.subscriptions.handle_congestion(connection, congested);
        self.mirrors.handle_congestion(connection, congested);
    }

    /// The connection has ended.
    pub fn handle_close(&mut self, connection: ConnectionId) {
        self.calls.handle_close(connection);
        self.subscriptions.handle_close(connection);
        self.mirrors.handle_close(connection);
        self.guide.remove(connection);
        self.visits.release(connection);
    }

    /// When the oldest of the connection's open calls came.
    pub fn oldest_open_call(&self, connection: ConnectionId) -> Option<Moment> {
        self.calls.oldest_of(connection)
    }

    /// Gives a connection up for another lane, unless it has an open call or a message to send.
    pub fn release(&mut self, connection: ConnectionId) -> Option<ConnectionState> {
        if self.clients.has_any_for(connection) {
            return None;
        }
        let calls = self.calls.release(connection)?;
        Some(ConnectionState {
            calls,
            subscriptions: self.subscriptions.release(connection),
            mirrors: self.mirrors.release(connection),
            is_guided: self.guide.remove(connection),
            visits: self.visits.release(connection),
        })
    }

    /// Takes over a connection that another lane has [released](Self::release).
    pub fn adopt(&mut self, uplink: &Uplink<'_>, connection: ConnectionId, state: ConnectionState) {
        self.calls.adopt(uplink.now(), connection, state.calls);
        self.subscriptions.adopt(uplink.now(), connection, state.subscriptions);
        self.mirrors.adopt(uplink, connection, state.mirrors);
        if state.is_guided {
            self.guide.add(connection);
            for context in
                self.subscriptions.of(connection).into_iter().flatten().chain(self.mirrors.contexts_of(connection))
            {
                self.guide.note(connection, context);
            }
        }
        self.visits.adopt(connection, state.visits);
    }

    /// The last of a run of [messages](Self::handle_message) has come. This must be told before any other input.
    #[inline]
    pub fn end_messages(&mut self, uplink: &mut Uplink<'_>) {
        self.calls.handle_responses(uplink, &mut self.clients);
        self.calls.times().set_explanation(None);
    }

    /// The most usual [message](Self::handle_message).
    #[inline(always)]
    pub fn handle_response(&mut self, uplink: &mut Uplink<'_>, from: ShardId, id: RequestId, response: Response) {
        self.calls.add_response(uplink, &mut self.clients, from, id, response);
    }

    /// A message from an engine of the shard `from`. It may be late, repeated, or from a deposed leader.
    #[inline]
    pub fn handle_message(&mut self, uplink: &mut Uplink<'_>, from: ShardId, message: ToGateway) {
        let clients = &mut self.clients;
        match message {
            ToGateway::Response(id, response) => self.handle_response(uplink, from, id, response),
            ToGateway::Allowances(allowances) => {
                self.calls.windows().handle_allowances(uplink.now(), from, *allowances)
            }
            ToGateway::Roll(roll, answer) => self.visits.handle_answer(uplink, clients, (from, roll), *answer),
            ToGateway::View(feed) => self.mirrors.handle_feed(uplink, clients, from, *feed),
            ToGateway::Feed(feed) => self.subscriptions.handle_feed(uplink, clients, *feed),
            ToGateway::Redirect(context, hint) => self.subscriptions.handle_redirect(uplink, from, &context, hint),
        }
    }

    /// This lane no longer leads the shard.
    pub fn handle_engine_stop(&mut self, uplink: &mut Uplink<'_>, shard: ShardId) {
        self.calls.handle_change(uplink, &mut self.clients, shard, Change::Leader);
    }

    /// What was sent to `shard` may have gone to the wrong node or the wrong shard.
    pub fn handle_change(&mut self, uplink: &mut Uplink<'_>, shard: ShardId, change: Change) {
        self.calls.handle_change(uplink, &mut self.clients, shard, change);
        self.subscriptions.handle_change(uplink.now(), shard);
        self.mirrors.handle_change(uplink, shard);
        self.visits.handle_change(uplink.now(), shard);
    }

    /// Does what is due, and returns when to call again.
    pub fn poll(&mut self, uplink: &mut Uplink<'_>) -> Moment {
        let mut deadline = self.calls.poll(uplink, &mut self.clients);
        deadline = deadline.min(self.subscriptions.poll(uplink, &mut self.clients));
        deadline = deadline.min(self.visits.poll(uplink, &mut self.clients));
        deadline = deadline.min(self.guide.poll(uplink, &mut self.clients, Feeds(&self.subscriptions, &self.mirrors)));
        deadline.min(self.mirrors.poll(uplink, &mut self.clients))
    }

    /// Explains the slow ones among the calls that this turn answers, in `record` and in their replies.
    pub fn explain_replies(
        &mut self,
        timing: &mut Timing,
        record: &mut SlowCalls,
        unix_ms: u64,
        directory: &Directory,
    ) {
        if self.clients.len() > 0 {
            timing.ledger.switch_to(Activity::Clients);
            let times = self.calls.times();
            times.explain_replies(timing, record, unix_ms, directory, self.clients.messages());
            self.spare_requests.put(times.take_requests());
        }
        self.calls.times().end_turn();
    }

    /// Hands all that is for clients to the driver, and the replies to admin operations to `admin_reply`.
    pub fn flush(&mut self, now: Moment, driver: &mut impl Transport, admin_reply: impl FnMut(NodeMessage)) {
        self.calls.report_answered(now, driver);
        self.clients.flush(driver, admin_reply);
    }

    /// The account of its calls' time, to which the lane adds what only it knows.
    #[inline]
    pub fn call_times(&mut self) -> &mut CallTimes {
        self.calls.times()
    }

    /// How many calls await an answer.
    #[inline]
    pub fn open_calls(&self) -> usize {
        self.calls.len()
    }

    /// How many calls have had their outcomes from this lane's own engines, since the start.
    pub fn direct_calls(&self) -> u64 {
        self.calls.direct()
    }

    /// How many calls it has itself refused as overloaded since the start.
    pub fn turned_away(&self) -> u64 {
        self.calls.turned_away()
    }

    /// About how much memory it keeps for a connection's clients, beside their open calls.
    #[inline]
    pub fn connection_bytes(&self, connection: ConnectionId) -> usize {
        self.calls.connection_bytes(connection)
    }

    /// The size of the arguments of the connection's open calls.
    #[inline]
    pub fn open_call_bytes(&self, connection: ConnectionId) -> usize {
        self.calls.open_bytes(connection)
    }

    /// The memory that the views of the connection's mirrors take.
    pub fn mirrored_bytes(&self, connection: ConnectionId) -> usize {
        self.mirrors.view_bytes(connection)
    }

    /// What is left to send of the connection's long update.
    pub fn unsent_update_bytes(&self, connection: ConnectionId) -> usize {
        self.mirrors.unsent_bytes(connection)
    }

    /// How many subscriptions the connection has, confirmed or not, apart from any to `context`.
    pub fn other_subscriptions(&self, connection: ConnectionId, context: &Path) -> usize {
        self.subscriptions.of(connection).map_or(0, |all| all.len() - usize::from(all.contains(context)))
            + self.visits.count_of(connection, Some(context))
    }

    /// Whether the connection keeps a visit open.
    pub fn has_visits(&self, connection: ConnectionId) -> bool {
        self.visits.count_of(connection, None) > 0
    }
}

#[cfg(test)]
mod fixture;

/// No context can live at a path that is too long for a shard's keys, and no retry record either. So a call to one goes to
/// this address, where none lives, and is rejected and remembered like any call to a context that does not exist.
#[cold]
fn stand_in_for(too_long: &Path) -> Path {
    let (kind, name) = too_long.last().expect("the root's path is short");
    format!("/loom.path:too-long/{kind}:{name}").parse().expect("its parts are those of a path")
}
