//! The nodes that a client knows of: which to dial, which to use, and the frame being filled for each.
//!
//! One connection, to the *home* node, is always kept. Others are opened to follow `via`, and closed when unused.

use std::collections::HashMap;
use std::sync::Arc;
use std::time::Duration;

use loom_protocol::{Call, ClientMessage, FrameStart, Path};
use loom_units::Moment;
use rand::seq::SliceRandom;
use tokio::sync::mpsc;

use crate::Error;
use crate::link::{Link, News, NodeIndex};
use crate::transport::Transport;

/// Further addresses in `via` are ignored.
const MAX_KNOWN_NODES: usize = 4096;
/// When this many routes are known they are all forgotten, at the cost of one extra hop each.
const MAX_ROUTES: usize = 1 << 16;
/// A frame takes no further call once it has this many bytes.
const FULL_FRAME_BYTES: usize = 64 << 10;
/// While there is no home, another node is dialled this often, without waiting for the earlier ones.
const HEDGE_INTERVAL: Duration = Duration::from_millis(200);
/// The wait before dialling a node again doubles from the first to the last of these.
const FIRST_REDIAL: Duration = Duration::from_millis(100);
const LONGEST_REDIAL: Duration = Duration::from_secs(2);
/// A node that only gives retryable errors may be cut off from the others. It is avoided for this long.
const SUSPICION: Duration = Duration::from_secs(5);
const UNUSED_LIFETIME: Duration = Duration::from_secs(60);

pub(super) struct Nodes {
    transport: Arc<Transport>,
    news: mpsc::Sender<(NodeIndex, News)>,
    nodes: Vec<Node>,
    by_address: HashMap<String, NodeIndex>,
    routes: HashMap<Path, NodeIndex>,
    home: Option<NodeIndex>,
    /// The nodes that have an open frame.
    unflushed: Vec<NodeIndex>,
    next_hedge: Moment,
}

#[derive(Default)]
struct Node {
    address: String,
    state: State,
    frame: Vec<u8>,
    used_at: Moment,
    suspect_until: Moment,
    redial_at: Moment,
    /// Connections in a row that failed or soon ended.
    failures: u32,
    last_fault: Option<String>,
}

#[derive(Default)]
enum State {
    #[default]
    Closed,
    /// A link exists, but is opening or closing.
    Changing,
    Open {
        frames: mpsc::Sender<Vec<u8>>,
        since: Moment,
    },
}

impl Node {
    fn is_open(&self) -> bool {
        matches!(self.state, State::Open { .. })
    }
}

impl Nodes {
    pub(super) fn new(transport: Arc<Transport>, news: mpsc::Sender<(NodeIndex, News)>) -> Self {
        let mut addresses = transport.settings.addresses.clone();
        addresses.shuffle(&mut rand::rng());
        let mut nodes = Self {
            transport,
            news,
            nodes: Vec::new(),
            by_address: HashMap::new(),
            routes: HashMap::new(),
            home: None,
            unflushed: Vec::new(),
            next_hedge: Moment(0),
        };
        addresses.iter().for_each(|address| _ = nodes.learn(address));
        nodes
    }

    /// An open connection for whatever has no better place.
    pub(super) fn home(&self) -> Option<NodeIndex> {
        self.home
    }

    /// The open connection that serves `context` without a further hop, if that is known.
    pub(super) fn route(&self, now: Moment, context: &Path) -> Option<NodeIndex> {
        self.routes.get(context).copied().filter(|&node| self.is_sound(now, node))
    }

    /// Whether the node's connection is open and not under suspicion.
    pub(super) fn is_sound(&self, now: Moment, node: NodeIndex) -> bool {
        self.nodes[node].is_open() && now >= self.nodes[node].suspect_until
    }

    /// Whether a connection is open, once that or the failure of every address is known.
    pub(super) fn reachability(&self) -> Option<Result<(), Error>> {
        if self.home.is_some() {
            return Some(Ok(()));
        }
        let fault = |node: &Node| Some(format!("{}: {}", node.address, node.last_fault.as_ref()?));
        let faults: Vec<_> = self.nodes.iter().map(fault).collect::<Option<_>>()?;
        Some(Err(Error::Unreachable(faults.join("; "))))
    }

    /// With a retryable error there is no `context`: the address is not its host, only another node to try.
    pub(super) fn handle_via(&mut self, now: Moment, context: Option<Path>, address: &str) {
        let limit = self.transport.settings.max_connections;
        let Some(node) = (limit > 1).then(|| self.learn(address)).flatten() else { return };
        if self.routes.len() == MAX_ROUTES {
            self.routes.clear();
        }
        self.routes.extend(context.map(|context| (context, node)));
        if self.may_dial(now, node)
            && self.nodes.iter().filter(|node| !matches!(node.state, State::Closed)).count() < limit
        {
            self.dial(node);
        }
    }

    pub(super) fn suspect(&mut self, now: Moment, node: NodeIndex) {
        self.nodes[node].suspect_until = now + SUSPICION;
        self.choose_home(now);
    }

    pub(super) fn handle_opened(&mut self, now: Moment, node: NodeIndex, frames: mpsc::Sender<Vec<u8>>) {
        self.nodes[node].state = State::Open { frames, since: now };
        self.nodes[node].used_at = now;
        self.choose_home(now);
    }

    pub(super) fn handle_closed(&mut self, now: Moment, index: NodeIndex, why: String) {
        let node = &mut self.nodes[index];
        if matches!(node.state, State::Open { since, .. } if now - since > LONGEST_REDIAL) {
            node.failures = 0;
        }
        // The jitter keeps a dead node's clients from all coming back at once.
        let wait = (FIRST_REDIAL * (1 << node.failures.min(8))).min(LONGEST_REDIAL);
        node.redial_at = now + wait.mul_f64(rand::random_range(0.5..1.0));
        node.failures = node.failures.saturating_add(1);
        (node.state, node.frame, node.last_fault) = (State::Closed, Vec::new(), Some(why));
        self.unflushed.retain(|other| *other != index);
        self.next_hedge = now;
        self.choose_home(now);
    }

    /// Keeps a sound home, and closes connections that are not needed.
    pub(super) fn tick(&mut self, now: Moment) {
        self.choose_home(now);
        let has_home = self.home.is_some_and(|home| self.is_sound(now, home));
        if (!has_home || self.transport.clock.is_in_doubt()) && now >= self.next_hedge {
            let candidates = (0..self.nodes.len()).filter(|&node| self.may_dial(now, node));
            if let Some(node) = candidates.min_by_key(|&node| self.nodes[node].redial_at) {
                self.dial(node);
                self.next_hedge = now + HEDGE_INTERVAL;
            }
        }
        for (index, node) in self.nodes.iter_mut().enumerate() {
            if node.is_open() && Some(index) != self.home && now - node.used_at > UNUSED_LIFETIME {
                node.state = State::Changing;
            }
        }
    }

    /// Whether the node's connection can take another call now.
    pub(super) fn has_room(&mut self, now: Moment, node: NodeIndex) -> bool {
        if self.nodes[node].frame.len() >= FULL_FRAME_BYTES && self.flush_one(now, node) {
            self.unflushed.retain(|other| *other != node);
        }
        self.nodes[node].frame.len() < FULL_FRAME_BYTES
    }

    pub(super) fn send_call(&mut self, node: NodeIndex, call: &Call) {
        self.transport.settings.encoding.append_call(call, self.open_frame(node));
    }

    pub(super) fn send(&mut self, node: NodeIndex, message: &ClientMessage) {
        self.transport.settings.encoding.append_client_message(message, self.open_frame(node));
    }

    /// Hands the open frames to their links. Returns whether all had room.
    pub(super) fn flush(&mut self, now: Moment) -> bool {
        let mut unflushed = std::mem::take(&mut self.unflushed);
        unflushed.retain(|&node| !self.flush_one(now, node));
        self.unflushed = unflushed;
        self.unflushed.is_empty()
    }

    fn flush_one(&mut self, now: Moment, node: NodeIndex) -> bool {
        let node = &mut self.nodes[node];
        if let State::Open { frames, .. } = &node.state {
            let Ok(room) = frames.try_reserve() else { return false };
            self.transport.settings.encoding.close_frame(FrameStart(0), &mut node.frame);
            room.send(node.frame.clone());
            node.used_at = now;
        }
        node.frame.clear();
        true
    }

    fn open_frame(&mut self, node: NodeIndex) -> &mut Vec<u8> {
        let frame = &mut self.nodes[node].frame;
        if frame.is_empty() {
            let _at_zero = self.transport.settings.encoding.open_frame(frame);
            self.unflushed.push(node);
        }
        frame
    }

    /// Keeps a sound home. Failing that, takes the open connection that was suspected longest ago.
    fn choose_home(&mut self, now: Moment) {
        if !self.home.is_some_and(|home| self.is_sound(now, home)) {
            let open = (0..self.nodes.len()).filter(|&node| self.nodes[node].is_open());
            self.home = open.min_by_key(|&node| self.nodes[node].suspect_until);
        }
    }

    fn learn(&mut self, address: &str) -> Option<NodeIndex> {
        if !self.by_address.contains_key(address) && self.nodes.len() < MAX_KNOWN_NODES {
            self.by_address.insert(address.into(), self.nodes.len());
            self.nodes.push(Node { address: address.into(), ..Node::default() });
        }
        self.by_address.get(address).copied()
    }

    fn may_dial(&self, now: Moment, node: NodeIndex) -> bool {
        matches!(self.nodes[node].state, State::Closed) && now >= self.nodes[node].redial_at
    }

    fn dial(&mut self, node: NodeIndex) {
        self.nodes[node].state = State::Changing;
        let address = self.nodes[node].address.clone();
        tokio::spawn(Link { node, address, transport: self.transport.clone(), hub: self.news.clone() }.run());
    }
}
