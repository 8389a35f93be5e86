//! One core's share of a node, free of I/O: its copies of shards, the engines of those that it leads, and the gateway
//! for its client connections.

mod clocks;
mod control;
mod control_message;
mod copy;
mod driver;
mod gateway;
mod inputs;
mod packet;
mod post;
mod router;
mod timing;

use std::collections::BTreeMap;
use std::rc::Rc;
use std::sync::Arc;
use std::time::Duration;

use loom_engine::{Application, Engine, GatewayId, HandlerProbe, Outgoing, Quarantine, ToGateway};
use loom_protocol::NodeMessage;
use loom_protocol::timing::Cause;
use loom_replica::{Append, Disk, DiskError, Host, Replica};
use loom_units::{HashSet, LaneKey, Moment, NodeId, Now, Random, ShardId};

use crate::clocks::Clocks;
use crate::control::Control;
use crate::copy::{Copy, Leading};
pub use crate::driver::*;
pub use crate::gateway::Start;
use crate::gateway::{Calls, Desk, ERRANDS, Subscriptions};
use crate::packet::{Letter, Peer};
pub use crate::packet::{PeerMessage, read_packet};
use crate::post::Post;
use crate::router::{Change, Router};
pub use crate::timing::{Activity, Flush, Ledger, MachineTimes, PacketDelay, ThreadMeter, ThreadTimes, Usage};
use crate::timing::{CallTimes, SlowCalls, Timing};

/// One core's share of a node. Not `Send`: it is made on the thread that runs it.
///
/// A driver calls any number of `handle_*` methods, then [`Lane::turn`], and sleeps until the returned deadline or the
/// next input. Nothing leaves the lane but in a turn.
pub struct Lane {
    node: Arc<NodeSettings>,
    application: Arc<dyn Application>,
    probe: Arc<HandlerProbe>,
    host: Host,
    random: Random,
    clocks: Clocks,
    control: Control,
    copies: BTreeMap<ShardId, Copy>,
    router: Router,
    calls: Calls,
    subscriptions: Subscriptions,
    to_clients: Vec<(ConnectionId, NodeMessage)>,
    /// The nodes to which there has been a link.
    linked: HashSet<NodeId>,
    /// For engines that start later.
    quarantines: Vec<(u64, Quarantine, Moment)>,
    cpu_use: f32,
    counted: Gauges,
    raft_outbox: Vec<(NodeId, loom_replica::Message)>,
    timing: Timing,
    call_times: CallTimes,
    slow_calls: SlowCalls,
}

impl Lane {
    /// Starts lane `index` of the node, with the copies that its disk holds.
    pub fn new(
        now: Now,
        node: Arc<NodeSettings>,
        index: usize,
        application: Arc<dyn Application>,
        probe: Arc<HandlerProbe>,
        disk: Rc<dyn Disk>,
    ) -> Result<Self, DiskError> {
        let mut random =
            Random(Random(node.identity.generation.0).next_u64() ^ (index as u64).wrapping_mul(0xd6e8_feb8_6659_fd93));
        let host = Host { node: NodeId::of(&node.identity.name), disk, settings: node.tuning.copies.clone() };
        let mut copies = BTreeMap::new();
        for saved in host.disk.saved_replicas()? {
            copies.insert(saved.shard, Copy::new(Replica::open(now.moment, host.clone(), saved, random.next_u64())?));
        }
        Ok(Self {
            copies,
            router: Router::new(Post::new(host.node, index, node.identity.lanes)),
            calls: Calls::new(random.next_u64()),
            subscriptions: Subscriptions::new(random.next_u64()),
            clocks: Clocks::new(now),
            control: Control::new(now, &node, index, &*host.disk)?,
            to_clients: Vec::new(),
            linked: HashSet::default(),
            quarantines: Vec::new(),
            cpu_use: 0.0,
            counted: Gauges::default(),
            raft_outbox: Vec::new(),
            timing: Timing::new(now.moment, host.node, node.tuning.stopwatch, node.tuning.thread_meter),
            call_times: CallTimes::new(node.tuning.slow_call),
            slow_calls: SlowCalls::new(now.moment),
            node,
            application,
            probe,
            host,
            random,
        })
    }

    /// Does a bounded amount of work, and returns when to call again at the latest, which may be now.
    pub fn turn(&mut self, own_time: Now, driver: &mut impl Driver) -> Moment {
        self.timing.begin_turn(own_time.moment);
        self.revise_clocks(own_time);
        let now = self.clocks.agreed(own_time);
        self.router.routes.borrow_mut().root = self.control.directory().root_shard();

        // Commits come first, since the answers that they release let further calls go into this turn's batch.
        self.poll_copies(now);
        self.move_letters(now);
        self.poll_gateway(now);
        self.move_letters(now);
        let mut deadline = self.poll_gateway(now);
        let window = self.node.tuning.longest_window.mul_f32(self.cpu_use);
        deadline =
            self.copies.values_mut().map(|copy| copy.work(now, window, &mut self.timing)).fold(deadline, Moment::min);
        self.timing.ledger.switch_to(Activity::Control);
        self.slow_calls.poll(&self.timing.ledger);
        deadline = deadline.min(self.poll_control(now, driver));
        deadline = deadline.min(self.poll_copies(now));
        self.collect_engines_mail(now);
        deadline = deadline.min(self.router.poll(now.moment, self.control.directory()));

        let cluster = self.cluster_id();
        self.router.post.flush(cluster, own_time.unix_ms, self.timing.end_turn(), driver);
        if !self.to_clients.is_empty() {
            self.timing.ledger.switch_to(Activity::Clients);
            let (record, directory) = (&mut self.slow_calls, self.control.directory());
            self.call_times.explain_replies(&self.timing, record, now.unix_ms, directory, &mut self.to_clients);
        }
        for (connection, outputs) in self.subscriptions.replays.drain(..) {
            driver.note_replay(connection, outputs);
        }
        for (connection, message) in self.to_clients.drain(..) {
            if connection == ERRANDS {
                self.control.wake().handle_admin_op(now.moment, message);
                deadline = now.moment;
            } else {
                driver.send_client(connection, &message);
            }
        }
        for (connection, reply, repeats) in self.calls.repeated_replies.drain(..) {
            for _ in 0..repeats {
                driver.send_client(connection, &reply);
            }
        }
        let unwanted = self.subscriptions.stranded.drain().chain(self.calls.unruly.drain());
        unwanted.for_each(|connection| driver.close_client(connection));
        if !self.router.post.local.is_empty() || !self.router.changed.is_empty() { now.moment } else { deadline }
    }

    /// The time that this node and its peers agree on, for `hello`, `Date` and tokens.
    pub fn cluster_time(&self, now: Now) -> u64 {
        self.clocks.for_clients(now.moment)
    }

    /// About how much memory the gateway keeps for a connection's clients, beside their open calls.
    pub fn connection_bytes(&self, connection: ConnectionId) -> usize {
        self.calls.connection_bytes(connection)
    }

    /// How long a commit has lately taken, in the slowest of the shards that this lane leads.
    pub fn commit_time(&self) -> Duration {
        self.copies().filter_map(Replica::commit_time).max().unwrap_or_default()
    }

    /// The account of this lane's time. A driver with a clock enters its own work and its waits there.
    pub fn ledger(&mut self) -> &mut Ledger {
        &mut self.timing.ledger
    }

    /// The seconds that the slowest 1% of its clients' calls have taken since the start, by cause and node.
    pub fn slowest_seconds(&self) -> Vec<(Cause, String, f64)> {
        let name = |node| Some(self.control.directory().node(node)?.name.clone());
        self.slow_calls.slowest_seconds().filter_map(|(cause, node, time)| Some((cause, name(node)?, time))).collect()
    }

    /// The copies that this lane holds, for the simulator's checks.
    pub fn copies(&self) -> impl Iterator<Item = &Replica> {
        self.copies.values().map(|copy| &copy.replica)
    }

    /// Counters and gauges since the start.
    pub fn gauges(&self) -> Gauges {
        let engines = || self.copies.values().flat_map(|copy| &copy.leading).map(|leading| &leading.engine);
        Gauges {
            serving: self.control.directory().root_shard().is_some() && self.counted.serving,
            shards_led: engines().count() as u64,
            copies: self.copies.len() as u64,
            contexts: engines().map(Engine::contexts).sum(),
            dead_letters: engines().map(Engine::dead_letters).sum(),
            resident_bytes: engines().map(|engine| engine.resident_bytes() as u64).sum(),
            postponed: engines().map(|engine| engine.postponed() as u64).sum(),
            open_calls: self.calls.len() as u64,
            overloaded: self.counted.overloaded + self.calls.turned_away(),
            ..self.counted.clone()
        }
    }

    /// Zero until the node belongs to a cluster.
    fn cluster_id(&self) -> u64 {
        self.control.directory().root_shard().map_or(0, |root| root.0)
    }

    fn revise_clocks(&mut self, own_time: Now) {
        if !self.clocks.revise(own_time) {
            return;
        }
        for engine in self.copies.values_mut().filter_map(Copy::engine) {
            engine.handle_uncertainty(self.clocks.uncertainty());
        }
        if self.router.post.me.1 == LaneKey::FIRST
            && let Some(readings) = self.clocks.share(own_time.moment)
        {
            let letter = Letter::Clocks(readings);
            for lane in 1..self.node.identity.lanes {
                self.router.post.send_away(Peer(self.host.node, LaneKey(lane as u8)), &letter);
            }
        }
    }

    /// Lets each copy take its turn, and has the engines follow: start, stop, or learn of commits.
    fn poll_copies(&mut self, now: Now) -> Moment {
        self.timing.ledger.switch_to(Activity::Replication);
        let mut deadline = Moment::NEVER;
        // Only a shard with a single copy can be led by a node that has heard nobody.
        let knows_time = !self.clocks.awaits_first_reading(now.moment) || self.control.directory().nodes().len() == 1;
        for (&shard, copy) in &mut self.copies {
            deadline = deadline.min(copy.replica.poll(now.moment, &mut self.raft_outbox));
            for (node, message) in self.raft_outbox.drain(..) {
                let to = Peer(node, shard.lane());
                if let Some(index) = message.append().and_then(Append::last_index) {
                    copy.shard_times.note_sent(&self.timing, node, index);
                } else if message.is_ack()
                    && let Some(stages) = copy.log_times.take_stages(&self.timing)
                {
                    self.router.post.send_away(to, &Letter::Flushed { shard, index: copy.replica.flushed(), stages });
                }
                self.router.post.send_away(to, &Letter::Raft(shard, message));
            }
            if copy.follow_log(now.moment, &mut self.router.post, &self.timing) {
                deadline = now.moment;
            }
            let routes = &self.router.routes;
            let settings = |term| loom_engine::Settings {
                shard,
                term,
                application: self.application.clone(),
                probe: self.probe.clone(),
                stopwatch: self.node.tuning.stopwatch,
                routes: routes.clone(),
                retry_window: self.node.tuning.retry_window,
                records: self.node.tuning.records,
                resident_bytes: self.node.tuning.resident_bytes / self.node.identity.lanes,
                seed: self.random.next_u64(),
            };
            // An engine must know whether it is the root's, which a node that lost its notes learns by gossip.
            let may_start = routes.borrow().root.is_some() && knows_time;
            if may_start && copy.start_engine(now, self.clocks.uncertainty(), &mut self.router.post, settings) {
                self.timing.ledger.advance_to_present();
                copy.shard_times.note_engine_start(&self.timing);
                (self.counted.elections, deadline) = (self.counted.elections + 1, now.moment);
                self.quarantines.retain(|&(.., until)| now.moment < until);
                for &(fingerprint, quarantine, until) in &self.quarantines {
                    copy.engine()
                        .into_iter()
                        .for_each(|engine| engine.handle_quarantine(fingerprint, quarantine, until));
                }
            }
        }
        self.copies.retain(|_, copy| !copy.replica.is_destroyed());
        deadline
    }

    fn poll_gateway(&mut self, now: Now) -> Moment {
        self.timing.ledger.switch_to(Activity::Clients);
        let mut changed = std::mem::take(&mut self.router.changed);
        changed.dedup();
        for &(shard, change) in &changed {
            self.copies.values_mut().filter_map(Copy::engine).for_each(|engine| match change {
                Change::Leader => engine.handle_new_leader(now, shard),
                Change::Routes => engine.handle_new_routes(now, shard),
            });
        }
        let (calls, subscriptions, mut desk) = self.gateway(now.moment);
        for (shard, change) in changed {
            calls.handle_change(&mut desk, shard, change);
            subscriptions.handle_change(now.moment, shard);
        }
        calls.poll(&mut desk).min(subscriptions.poll(&mut desk))
    }

    /// Posts what the engines have to send, and delivers the letters that stay on this lane.
    fn move_letters(&mut self, now: Now) {
        self.collect_engines_mail(now);
        let me = self.router.post.me;
        let mut letters = std::mem::take(&mut self.router.post.local);
        self.take_letters(now, me, true, None, letters.drain(..));
        if self.router.post.local.is_empty() {
            self.router.post.local = letters;
        }
    }

    fn collect_engines_mail(&mut self, now: Now) {
        for (&from, copy) in &mut self.copies {
            let Some(Leading { engine, events, .. }) = &mut copy.leading else { continue };
            let counts = engine.take_counts();
            *events += counts.events;
            self.counted.add(counts);
            for (place, outgoing) in engine.outbox().drain(..).enumerate() {
                self.timing.ledger.switch_to(Activity::Peers);
                match outgoing {
                    Outgoing::Gateway(to @ GatewayId(node, lane), message) => {
                        let gateway = Peer(node, lane);
                        if let ToGateway::Response(id, _) = message
                            && let Some(served) = copy.shard_times.note_response(&self.timing, place, (to, id))
                        {
                            self.router.post.send(gateway, Letter::Served(served));
                        }
                        self.router.post.send(gateway, Letter::ToGateway(from, message))
                    }
                    Outgoing::Shard(to, message) => {
                        if let Some(peer) =
                            self.router.address(now.moment, to, message.expects_answer(), self.control.directory())
                        {
                            self.router.post.send(peer, Letter::Between { from, to, message });
                        }
                    }
                }
            }
            copy.shard_times.note_empty_outbox();
        }
    }

    #[inline]
    fn gateway(&mut self, now: Moment) -> (&mut Calls, &mut Subscriptions, Desk<'_>) {
        let desk = Desk {
            now,
            router: &mut self.router,
            directory: self.control.directory(),
            to_clients: &mut self.to_clients,
            timing: &self.timing,
            call_times: &mut self.call_times,
        };
        (&mut self.calls, &mut self.subscriptions, desk)
    }
}

impl Gauges {
    fn add(&mut self, counts: loom_engine::Counts) {
        self.events += counts.events;
        self.cross_shard_events += counts.cross_shard_events;
        self.overloaded += counts.overloaded;
        self.timers_rejected += counts.timers_rejected;
    }
}
