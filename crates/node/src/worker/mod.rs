//! A lane's thread: wait, read all that is ready, run one turn, and write once to each connection.

mod driver;
mod pacing;
mod unread;

use std::io;
use std::rc::Rc;
use std::sync::Arc;
use std::time::Duration;

use loom_lane::{Activity, Lane};
use loom_storage::LaneDisk;
use loom_units::{Moment, Now};
use mio::{Events, Poll};
use rustix::event::{PollFd, PollFlags};

use self::driver::NodeDriver;
use self::pacing::Pacing;
use self::unread::Unread;
use crate::clients::SessionCx;
use crate::clock;
use crate::inbox::{Input, Packet};
use crate::kernel::ThreadProbe;
use crate::metrics::LaneMetrics;
use crate::node::{Milestone, Node};
use crate::socket::{Scratch, Source};

const TICK: Duration = Duration::from_millis(1000 / clock::TICKS_PER_SECOND as u64);
/// A plain wait is rounded up to whole milliseconds. Shorter ones than this pay a second system call to be exact.
const EXACT_WAIT: Duration = Duration::from_millis(8);
const EVENTS_PER_TURN: usize = 1024;
/// How long a stopping lane tries to hand its shards over. There may be nobody to take them.
const HANDOVER_LIMIT: Duration = Duration::from_secs(2);
/// How long it then waits for its clients' open calls. They would be as well served by trying another node.
const DRAIN_LIMIT: Duration = Duration::from_millis(150);
/// How often a stopping lane looks at how far the others are.
const STOPPING_PACE: Duration = Duration::from_millis(2);

pub(crate) struct Worker {
    node: Arc<Node>,
    index: usize,
    lane: Lane,
    disk: Rc<LaneDisk>,
    driver: NodeDriver,
    poll: Poll,
    events: Events,
    inputs: Vec<Input>,
    scratch: Scratch,
    pacing: Pacing,
    unread: Unread,
    next_tick: Moment,
    turns: u64,
    phase: Phase,
}

/// A stopping node goes through these in order, each until the moment that it holds at the latest. Lanes carry each
/// other's packets, so none moves on before all are ready.
#[derive(Clone, Copy)]
enum Phase {
    Running,
    HandingOver(Moment),
    Draining(Moment),
}

impl Worker {
    pub(crate) fn new(node: Arc<Node>, index: usize, poll: Poll, disk: LaneDisk) -> io::Result<Self> {
        let (now, probe) = (clock::now(), node.lanes[index].probe.clone());
        crate::logging::watch_thread(probe.clone());
        if let Some(probe) = ThreadProbe::of_this_thread() {
            node.lanes[index].thread.get_or_init(|| probe);
        }
        let disk = Rc::new(disk);
        let lane = Lane::new(now, node.config.settings.clone(), index, node.application.clone(), probe, disk.clone());
        Ok(Self {
            lane: lane.map_err(io::Error::other)?,
            disk,
            driver: NodeDriver::new(node.clone(), index),
            pacing: Pacing::new(node.config.longest_gathering, now.moment),
            unread: Unread::new(now.moment),
            node,
            index,
            poll,
            events: Events::with_capacity(EVENTS_PER_TURN),
            inputs: Vec::new(),
            scratch: Scratch::new(),
            next_tick: now.moment,
            turns: 0,
            phase: Phase::Running,
        })
    }

    /// Returns when the node has stopped in good order.
    pub(crate) fn run(mut self) -> io::Result<()> {
        let mut deadline = Moment(0);
        loop {
            self.wait(deadline)?;
            self.lane.ledger().switch_to(Activity::Peers);
            self.unread.note_look(self.lane.ledger());
            let now = clock::now();
            self.pacing.begin_turn(now.moment);
            self.read(now);
            if now.moment >= self.next_tick {
                self.tick(now);
            }
            deadline = self.turn(clock::now()).min(self.next_tick);
            self.pacing.end_turn(clock::moment());
            if !matches!(self.phase, Phase::Running) {
                if self.advance_shutdown(now) {
                    return Ok(());
                }
                deadline = deadline.min(now.moment + STOPPING_PACE);
            }
        }
    }

    fn wait(&mut self, deadline: Moment) -> io::Result<()> {
        let has_backlog = self.driver.clients.has_backlog() || self.driver.links.has_backlog();
        self.unread.note_backlog(self.driver.links.has_backlog(), self.driver.clients.has_unread());
        if !has_backlog {
            self.pacing.gather(deadline, self.lane.ledger());
        }
        let mut timeout = if has_backlog { Duration::ZERO } else { deadline - clock::moment() };
        if !timeout.is_zero() && !self.node.lanes[self.index].inbox.fall_asleep() {
            timeout = Duration::ZERO;
        }
        if timeout.is_zero() {
            self.lane.ledger().switch_to(Activity::Peers);
        } else {
            self.lane.ledger().sleep(Activity::Idle, deadline);
        }
        if !timeout.is_zero() && timeout < EXACT_WAIT {
            let exact = std::mem::take(&mut timeout).try_into().ok();
            let mut sockets = [PollFd::new(self.poll.registry(), PollFlags::IN)];
            if rustix::event::poll(&mut sockets, exact.as_ref()) == Ok(0) {
                return Ok(());
            }
        }
        match self.poll.poll(&mut self.events, Some(timeout)) {
            Err(error) if error.kind() == io::ErrorKind::Interrupted => return Ok(()),
            other => other?,
        }
        for event in &self.events {
            match event.token().into() {
                Source::Inbox => {}
                Source::Link(key) => self.driver.links.note(key, event),
                Source::Client(slot) => self.driver.clients.note(slot, event),
            }
        }
        Ok(())
    }

    /// Each packet gets a fresh reading of the clock. The one before it may have waited seconds for the disk, and an
    /// event whose time lay before its call was sent would set its timers too early.
    fn read(&mut self, now: Now) {
        let mut inputs = std::mem::take(&mut self.inputs);
        self.node.lanes[self.index].inbox.collect(&mut inputs);
        for input in inputs.drain(..) {
            self.handle_input(now, input);
        }
        self.inputs = inputs;

        let NodeDriver { links, outgoing, .. } = &mut self.driver;
        let since = self.unread.links();
        links.read(&mut self.scratch, |peer, lane, class, unsent, bytes| match lane.index(self.node.lanes.len()) {
            index if index == self.index => {
                let now = clock::now();
                self.lane.handle_packet(now, peer, bytes, Unread::of_link(now.moment, since, unsent));
            }
            index => {
                outgoing[index].push(Input::Inbound(Packet { peer, lane, class, bytes: bytes.to_vec(), since, unsent }))
            }
        });
        // Other lanes' packets need not wait for this one's turn.
        self.driver.send_outgoing();
        self.driver.links.flush(now.moment);
        self.lane.ledger().switch_to(Activity::Clients);
        self.lane.handle_unread_since(self.unread.clients());
        self.driver.clients.read(&mut session_cx(&self.node, &mut self.lane, now), &mut self.scratch);
    }

    fn handle_input(&mut self, now: Now, input: Input) {
        let Self { node, lane, driver, poll, unread, .. } = self;
        match input {
            Input::Inbound(packet) => {
                assert_eq!(packet.lane.index(node.lanes.len()), self.index, "a packet is for another lane");
                let now = clock::now();
                lane.handle_packet(now, packet.peer, &packet.bytes, unread.of_inbox(now.moment, &packet));
            }
            Input::Outbound(packet) => {
                assert_eq!(node.lane_for(packet.peer), self.index, "one lane looks after each peer");
                driver.links.send(packet);
            }
            Input::Linked(link) => {
                assert_eq!(node.lane_for(link.peer), self.index, "one lane looks after each peer");
                driver.links.adopt(*link, poll.registry());
            }
            Input::DialFailed(peer, failure) => driver.links.dial_failed(peer, failure),
            Input::News(news) => lane.handle_link(now, news),
            Input::FaultsChanged => driver.links.faults = node.faults.read().clone(),
            Input::Flush(flush) => lane.handle_flush(flush),
            Input::Disk(completion) => lane.handle_disk(now, completion),
            Input::WebSocket(websocket) => {
                driver.clients.adopt(*websocket, &session_cx(node, lane, now), poll.registry())
            }
            Input::HttpCall(call, answer) => {
                let (caller, call) = *call;
                lane.handle_unread_since(unread.inbox());
                driver.clients.call_over_http(&mut session_cx(node, lane, now), &caller, call, answer);
            }
            Input::Operator(request, answer) => lane.handle_operator(now, driver.expect_answer(answer), *request),
            Input::Quarantine(fingerprint, quarantine) => lane.handle_quarantine(now, fingerprint, quarantine),
            Input::TryEnded(shard, ended) => {
                let (id, ending) = *ended;
                lane.handle_try_ending(now, shard, &id, ending);
            }
            Input::Shutdown => {
                lane.handle_shutdown(now);
                self.phase = Phase::HandingOver(now.moment + HANDOVER_LIMIT);
            }
        }
    }

    fn turn(&mut self, now: Now) -> Moment {
        self.turns += 1;
        self.driver.now = now.moment;
        self.driver.turn_ended = None;
        let deadline = self.lane.turn(now, &mut self.driver);
        self.lane.ledger().switch_to(Activity::Peers);
        self.disk.dispatch();
        let next_delayed = self.driver.links.flush(now.moment);
        self.driver.send_outgoing();
        self.lane.ledger().switch_to(Activity::Clients);
        let relieved = self.driver.clients.flush(&mut self.lane);
        if relieved { now.moment } else { deadline.min(next_delayed) }
    }

    fn tick(&mut self, now: Now) {
        self.lane.ledger().switch_to(Activity::Control);
        self.next_tick = now.moment + TICK;
        self.lane.handle_machine_times(self.node.machine.lock().totals());
        self.driver.tick(&mut session_cx(&self.node, &mut self.lane, now));
        let cpu = clock::thread_cpu();
        let beside = self.node.history.lock().cpu_beside_lanes / self.node.lanes.len() as f64;
        self.lane.handle_cpu_use(self.pacing.measure(now.moment, cpu, beside, self.lane.commit_time()) as f32);
        if self.index == 0 {
            self.node.set_cluster_time(self.lane.cluster_time(now), now.unix_ms);
        }
        *self.node.lanes[self.index].metrics.lock() = LaneMetrics {
            at: now.moment,
            gauges: self.lane.gauges(),
            clients: self.driver.clients.metrics.clone(),
            peers: self.driver.links.traffic.clone(),
            turns: self.turns,
            usage: self.lane.ledger().totals(),
            slowest_seconds: self.lane.slowest_seconds(),
            cpu,
        };
    }

    /// True once the lane may stop.
    fn advance_shutdown(&mut self, now: Now) -> bool {
        let progress = &self.node.lanes[self.index];
        match self.phase {
            Phase::HandingOver(limit) => {
                if self.lane.gauges().shards_led == 0 {
                    progress.reach(Milestone::HandedOver);
                }
                if now.moment >= limit || self.node.all_reached(Milestone::HandedOver) {
                    self.driver.clients.drain();
                    self.phase = Phase::Draining(now.moment + DRAIN_LIMIT);
                }
                false
            }
            Phase::Draining(limit) => {
                if self.driver.clients.is_drained() {
                    progress.reach(Milestone::Drained);
                }
                now.moment >= limit || self.node.all_reached(Milestone::Drained)
            }
            Phase::Running => false,
        }
    }
}

fn session_cx<'a>(node: &'a Node, lane: &'a mut Lane, now: Now) -> SessionCx<'a> {
    SessionCx { node, cluster_time: lane.cluster_time(now), lane, now }
}
