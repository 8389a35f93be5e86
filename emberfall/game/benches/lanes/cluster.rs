//! Five nodes of one lane, each driven as a lane's thread does it, with one client's connection each.

use std::rc::Rc;
use std::sync::Arc;
use std::time::Duration;

use loom::testing::{START_MS, Value, json};
use loom_lane::{
    ConnectionId, Driver, Identity, Lane, LinkNews, NodeSettings, OperatorRequest, OperatorRequestId, OperatorResponse,
    PacketClass, Transport, Tuning,
};
use loom_protocol::{Call, Caller, Encoding, Found, FrameCursor, FrameStart, NodeMessage, Role};
use loom_units::{GenerationId, LaneKey, Moment, NodeId, Now, ShardId};

use crate::disk::MemoryDisk;

const NODES: usize = 5;
const STEP: Duration = Duration::from_micros(250);
const OPEN_CALLS: usize = 1 << 18;

pub(crate) struct Cluster {
    pub(crate) now: Now,
    pub(crate) encoding: Encoding,
    nodes: Vec<Node>,
    sent_bytes: u64,
}

/// Counts since the start, over all nodes.
pub(crate) struct Totals {
    pub(crate) logged_bytes: u64,
    pub(crate) sent_bytes: u64,
    pub(crate) checkpoints: u64,
    pub(crate) heirs: usize,
}

impl Cluster {
    pub(crate) fn found(tuning: &Tuning, encoding: Encoding) -> Self {
        let now = Now { moment: Moment(0), unix_ms: START_MS };
        let mut cluster = Self {
            now,
            encoding,
            nodes: (0..NODES).map(|nth| Node::new(now, nth, tuning, encoding)).collect(),
            sent_bytes: 0,
        };
        cluster.wait(Duration::from_secs(5));
        cluster.insist("init", &json!({"tolerate": 2}), |answer| [200, 409].contains(&answer.status));
        cluster.insist("status", &json!({}), |answer| answer.body["ready"] == true);
        cluster
    }

    /// The node of this name.
    pub(crate) fn number_of(name: &str) -> usize {
        usize::from(name.as_bytes()[1] - b'0')
    }

    pub(crate) fn send(&mut self, node: usize, call: &Call) {
        let frame = &mut self.nodes[node].calls;
        if frame.is_empty() {
            let _start = self.encoding.open_frame(frame);
        }
        self.encoding.append_call(call, frame);
    }

    /// Lets a little time pass. Each frame that a node sends to its client goes to `receive`.
    pub(crate) fn step(&mut self, mut receive: impl FnMut(usize, &[u8])) {
        self.now.moment = self.now.moment + STEP;
        self.now.unix_ms = START_MS + self.now.moment.0 / 1_000_000;
        for nth in 0..NODES {
            self.nodes[nth].run(self.now);
            self.pass_on(nth);
            let frame = &mut self.nodes[nth].sent.frame;
            if !frame.is_empty() {
                self.encoding.close_frame(FrameStart(0), frame);
                receive(nth, frame);
                frame.clear();
            }
        }
    }

    pub(crate) fn totals(&self) -> Totals {
        let lanes = || self.nodes.iter().map(|node| &node.lane);
        Totals {
            logged_bytes: self.nodes.iter().map(|node| node.disk.logged_bytes()).sum::<u64>() / NODES as u64,
            sent_bytes: self.sent_bytes,
            checkpoints: lanes().flat_map(|lane| lane.gauges().checkpoints).map(|(_, count)| count).sum(),
            heirs: lanes()
                .flat_map(Lane::replicas)
                .filter(|replica| replica.serving_term().is_none() && replica.warm_bytes() > 0)
                .count(),
        }
    }

    fn wait(&mut self, time: Duration) {
        let end = self.now.moment + time;
        while self.now.moment < end {
            self.step(|_, _| {});
        }
    }

    /// Asks the first node until it gives a good answer.
    fn insist(&mut self, endpoint: &str, arguments: &Value, is_good: fn(&OperatorResponse) -> bool) {
        while !self.nodes[0].sent.answer.take().is_some_and(|answer| is_good(&answer)) {
            assert!(self.now.moment < Moment(0) + Duration::from_secs(120), "{endpoint} gets no good answer");
            let (changes, endpoint, arguments) = (endpoint == "init", endpoint.into(), arguments.clone());
            let request = OperatorRequest { subject: String::new(), changes, endpoint, arguments };
            self.nodes[0].lane.handle_operator(self.now, OperatorRequestId(self.now.moment.0), request);
            self.nodes[0].deadline = self.now.moment;
            self.wait(Duration::from_millis(500));
        }
    }

    #[inline(never)]
    fn pass_on(&mut self, nth: usize) {
        let from = self.nodes[nth].id;
        for (to, packet) in std::mem::take(&mut self.nodes[nth].sent.packets) {
            self.sent_bytes += packet.len() as u64;
            self.nodes.iter_mut().find(|node| node.id == to).expect("there are no others").inbox.push((from, packet));
        }
        for node in std::mem::take(&mut self.nodes[nth].sent.dials) {
            let generation = self.nodes.iter().position(|it| it.id == node).map(generation_of);
            self.nodes[nth].lane.handle_link(self.now, LinkNews::Dialled(node, generation));
        }
        for address in std::mem::take(&mut self.nodes[nth].sent.greetings) {
            let found = address.split(':').next().map(NodeId::of);
            self.nodes[nth].lane.handle_link(self.now, LinkNews::Greeted(address, found));
        }
    }
}

fn generation_of(nth: usize) -> GenerationId {
    GenerationId(1 + nth as u64)
}

struct Node {
    id: NodeId,
    lane: Lane,
    disk: Rc<MemoryDisk>,
    sent: Sent,
    inbox: Vec<(NodeId, Vec<u8>)>,
    /// The frame that its client is filling.
    calls: Vec<u8>,
    deadline: Moment,
    last_turn: Moment,
}

impl Node {
    fn new(now: Now, nth: usize, tuning: &Tuning, encoding: Encoding) -> Self {
        let name = format!("n{nth}");
        let (id, disk) = (NodeId::of(&name), Rc::<MemoryDisk>::default());
        let identity = Identity {
            client_address: format!("{name}:7700"),
            peer_address: format!("{name}:7800"),
            machine: name.clone(),
            zone: None,
            seeds: vec!["n0:7800".into()],
            lanes: 1,
            generation: generation_of(nth),
            build: Arc::default(),
            cluster: None,
            fork: None,
            is_unproven_fork: false,
            even_if_torn: None,
            forced_schema: None,
            name,
        };
        let settings = Arc::new(NodeSettings { identity, tuning: tuning.clone(), secret: Default::default() });
        let lane = Lane::new(now, settings, 0, loom::application::<emberfall::World>(), Arc::default(), disk.clone());
        let lane = lane.expect("an empty disk can be read");
        let (packets, greetings, dials, frame, answer) = Default::default();
        let sent = Sent { encoding, packets, greetings, dials, frame, answer };
        Self { id, lane, disk, sent, inbox: Vec::new(), calls: Vec::new(), deadline: now.moment, last_turn: now.moment }
    }

    fn run(&mut self, now: Now) {
        if now.moment < self.lane.rests_until(self.last_turn).min(self.deadline) {
            return;
        }
        let done = self.disk.complete();
        let has_heard = !done.is_empty() || !self.inbox.is_empty();
        let has_calls = !self.calls.is_empty() && now.moment >= self.lane.clients_due();
        for completion in done {
            self.lane.handle_disk(now, completion);
        }
        for (from, packet) in self.inbox.drain(..) {
            self.lane.handle_packet(now, from, &packet, Default::default());
        }
        if has_heard && (has_calls || self.lane.has_work()) {
            self.lane.finish(now, &mut self.sent);
        }
        if has_calls {
            self.read_calls(now);
        }
        if has_heard || has_calls || now.moment >= self.deadline {
            (self.deadline, self.last_turn) = (self.lane.turn(now, &mut self.sent), now.moment);
        }
    }

    #[inline(never)]
    fn read_calls(&mut self, now: Now) {
        self.sent.encoding.close_frame(FrameStart(0), &mut self.calls);
        let (mut cursor, mut call) = (FrameCursor::new(self.sent.encoding), Call::default());
        let caller = Caller::new("", Role::Operator);
        while !cursor.is_finished() {
            if let Some(Found::Call) = cursor.step_into(&self.calls, &mut call).message {
                self.lane.handle_call(now, ConnectionId(1), &caller, &mut call, OPEN_CALLS);
            }
        }
        self.lane.handle_clients_read(now.moment, false);
        self.calls.clear();
    }
}

/// What a lane has sent in this step.
struct Sent {
    encoding: Encoding,
    packets: Vec<(NodeId, Vec<u8>)>,
    greetings: Vec<String>,
    dials: Vec<NodeId>,
    frame: Vec<u8>,
    answer: Option<OperatorResponse>,
}

impl Transport for Sent {
    fn send_packet(&mut self, to: NodeId, _: LaneKey, _: PacketClass, packet: Vec<u8>) {
        self.packets.push((to, packet));
    }

    fn send_client(&mut self, _: ConnectionId, message: &NodeMessage) {
        if self.frame.is_empty() {
            let _start = self.encoding.open_frame(&mut self.frame);
        }
        self.encoding.append_node_message(message, &mut self.frame);
    }

    fn close_client(&mut self, _: ConnectionId) {
        panic!("a lane has closed its client's connection");
    }
}

impl Driver for Sent {
    fn answer_operator(&mut self, _: OperatorRequestId, response: OperatorResponse) {
        self.answer = Some(response);
    }

    fn greet(&mut self, address: &str) {
        self.greetings.push(address.into());
    }

    fn dial(&mut self, node: NodeId) {
        self.dials.push(node);
    }

    fn halt(&mut self, reason: String) {
        panic!("{reason}");
    }

    fn try_task(&mut self, _: ShardId, _: Box<loom_engine::TaskTry>) {}

    fn learn_address(&mut self, _: NodeId, _: &str) {}

    fn ban_subject(&mut self, _: &str, _: u64) {}
}
