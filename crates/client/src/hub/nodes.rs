//! The nodes that a client knows of: which to dial, which to use, and the frame being filled for each.
//!
//! One connection, the *primary*, is always kept. Others are opened to follow `via`, and closed when unused. A lane
//! of a node gets a connection of its own while it has enough calls, and an entry in the list of nodes for it.
//!
//! Leaving a node costs a handshake, and every unanswered call again. If it is the network that is short of packets,
//! that is the worst thing to do, and thousands of clients do it at once. So a silent connection is given up only for
//! one that works, and a client that has seen its network *strained* is slower to look for one.

use std::collections::HashMap;
use std::num::NonZeroU32;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use loom_protocol::{Call, ClientMessage, FrameStart, Path};
use loom_units::Moment;
use rand::seq::SliceRandom;
use tokio::sync::mpsc;

use crate::link::{Frame, Handle, Link, News, NodeIndex};
use crate::transport::Transport;
use crate::{Error, LaneTraffic};

/// Further addresses in `via` are ignored.
const MAX_KNOWN_NODES: usize = 4096;
/// When this many routes are known they are all forgotten, at the cost of one extra hop each.
const MAX_ROUTES: usize = 1 << 16;
/// A frame takes no further call once it has this many bytes.
const FULL_FRAME_BYTES: usize = 64 << 10;
/// While there is no primary, another node is dialled after this long, without waiting for the earlier ones. The wait
/// doubles with each further dial that is under way, since it is then more likely the network that is slow.
const FIRST_HEDGE: Duration = Duration::from_millis(200);
const LONGEST_HEDGE: Duration = Duration::from_secs(2);
/// The wait before dialling a node again doubles from the first to the last of these.
const FIRST_REDIAL: Duration = Duration::from_millis(100);
const LONGEST_REDIAL: Duration = Duration::from_secs(2);
/// A node that only gives retryable errors may be cut off from the others. It is avoided for this long.
const SUSPICION: Duration = Duration::from_secs(5);
const UNUSED_LIFETIME: Duration = Duration::from_secs(60);
/// A network counts as strained for this long after the last sign. The allowed silence, and the waits before a ping
/// and between dials, are then so many times as long. That still keeps a failover within 10 s.
const STRAIN_LASTS: Duration = Duration::from_secs(10);
const PATIENCE_UNDER_STRAIN: u32 = 4;
/// After so many times the allowed silence, a connection is closed even if there is no other. A new one to the same
/// node may work, as when this machine's address has changed.
const LONGEST_SILENCE: u32 = 7;
/// A connection that falls silent no later than this after it has opened has *stalled*.
const STALL: Duration = loom_protocol::Timeouts::STANDARD.overdue();
/// After so many stalls in a row, silence is borne for a while. That doubles with each further one, but only for a node
/// that has stalled and come back, and so is more likely slow to reach than failing.
const STALLS_BEFORE_GRACE: u32 = 3;

pub(super) struct Nodes {
    transport: Arc<Transport>,
    news: mpsc::Sender<(NodeIndex, News)>,
    nodes: Vec<Node>,
    by_address: HashMap<String, NodeIndex>,
    routes: HashMap<Path, NodeIndex>,
    primary: Option<NodeIndex>,
    /// The nodes that have an open frame.
    unflushed: Vec<NodeIndex>,
    next_hedge: Moment,
    strained_until: Moment,
    /// Which node was last found silent, and when.
    last_silence: Option<(NodeIndex, Moment)>,
    /// Since when some node's latest dial has been a refusal of the token.
    refused_since: Moment,
    stalls: u32,
    /// The nodes that those were at, each once, and the latest last.
    stalled: Vec<NodeIndex>,
    /// About when the connection that was last closed for its silence fell silent.
    fell_silent_at: Moment,
    /// When the latest grace began.
    grace_from: Moment,
}

#[derive(Default)]
struct Node {
    address: String,
    /// Present if this entry stands for one lane of the node.
    lane: Option<Lane>,
    /// The entries for its lanes.
    lanes: Vec<(u8, NodeIndex)>,
    state: State,
    /// The subject and role of the token that its connection presented last.
    caller: Option<Arc<str>>,
    /// Whether its present connection has been the primary.
    has_been_primary: bool,
    frame: Vec<u8>,
    calls_in_frame: u32,
    /// The calls on this connection that have had no reply. A node answers each copy once.
    in_flight: u32,
    /// The connection's, if the node has told of one.
    window: Option<NonZeroU32>,
    used_at: Moment,
    suspect_until: Moment,
    redial_at: Moment,
    /// Connections in a row that failed or soon ended.
    failures: u32,
    last_fault: Option<String>,
    /// Whether its present connection has opened.
    has_opened: bool,
    /// Whether its present connection has been refused for its token.
    is_refused: bool,
    /// How its latest dial ended, if no connection has opened since.
    last_dial: Option<FailedDial>,
}

#[derive(Clone, Copy, PartialEq)]
enum FailedDial {
    Unauthorized,
    Other,
}

struct Lane {
    number: u8,
    /// The entry for the node as a whole, whose connection takes this lane's calls when it has none of its own.
    node: NodeIndex,
    traffic: LaneTraffic,
}

#[derive(Default)]
enum State {
    #[default]
    Closed,
    /// Dialled to be the primary, and not open yet.
    Candidate { since: Moment },
    /// Any other link that is opening or closing.
    Changing,
    Open {
        link: Handle,
        since: Moment,
        /// For how many times the allowed silence nothing has come.
        silences: u32,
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
            primary: None,
            unflushed: Vec::new(),
            next_hedge: Moment(0),
            strained_until: Moment(0),
            last_silence: None,
            refused_since: Moment(0),
            stalls: 0,
            stalled: Vec::new(),
            fell_silent_at: Moment(0),
            grace_from: Moment(0),
        };
        for address in &addresses {
            nodes.learn(address);
        }
        nodes
    }

    /// An open connection for whatever has no better place.
    pub(super) fn primary(&self) -> Option<NodeIndex> {
        self.primary
    }

    /// The open connection that takes a call to `context` with the fewest hops, if that is known.
    pub(super) fn route(&mut self, now: Moment, context: &Path) -> Option<NodeIndex> {
        let best = *self.routes.get(context)?;
        let node = self.whole_node(best);
        if !self.is_sound(now, node) {
            return None;
        }
        if !self.nodes[best].lane.as_mut().is_some_and(|lane| lane.traffic.note_call(now)) {
            return Some(node);
        }
        if now >= self.strained_until {
            self.dial_if_allowed(now, best);
        }
        Some(if self.is_sound(now, best) { best } else { node })
    }

    /// Whether the node's connection is open, not silent and not under suspicion.
    pub(super) fn is_sound(&self, now: Moment, node: NodeIndex) -> bool {
        self.is_responsive(now, node) && now >= self.nodes[node].suspect_until
    }

    /// For how long an answer has been awaited since `time`, not counting what a large message may need to cross.
    pub(super) fn waited_since(&self, now: Moment, time: Moment) -> Duration {
        now - time.max(self.primary.map_or(Moment(0), |primary| self.grace_until(primary)))
    }

    /// Whether a connection is open, once that or the failure of every address is known.
    pub(super) fn reachability(&self) -> Option<Result<(), Error>> {
        if self.primary.is_some() {
            return Some(Ok(()));
        }
        let fault = |node: &Node| Some(format!("{}: {}", node.address, node.last_fault.as_ref()?));
        let faults: Vec<_> = self.whole_nodes().map(|node| fault(&self.nodes[node])).collect::<Option<_>>()?;
        Some(Err(Error::Unreachable(faults.join("; "))))
    }

    /// Whether every node has been tried in vain, and one has refused a token that can't be replaced.
    pub(super) fn is_locked_out(&self) -> bool {
        let dials = || self.whole_nodes().map(|node| self.nodes[node].last_dial);
        self.primary.is_none()
            && self.transport.settings.is_token_fixed
            && dials().any(|dial| dial == Some(FailedDial::Unauthorized))
            && dials().all(|dial| dial.is_some())
    }

    /// With a retryable error there is no `context`: the address is not its host, only another node to try.
    pub(super) fn handle_via(&mut self, now: Moment, context: Option<Path>, address: &str, lane: Option<u8>) {
        if self.transport.settings.max_connections == 1 {
            return;
        }
        let Some(node) = self.learn(address) else { return };
        // Saving a hop is not worth a handshake over a starved network.
        if context.is_none() || now >= self.strained_until {
            self.dial_if_allowed(now, node);
        }
        if let Some(context) = context {
            self.learn_route(context, node, lane);
        }
    }

    /// A reply on this connection has said that another lane of the same node serves `context`.
    pub(super) fn handle_lane(&mut self, node: NodeIndex, context: Path, lane: u8) {
        if self.transport.settings.max_connections > 1 {
            self.learn_route(context, self.whole_node(node), Some(lane));
        }
    }

    fn learn_route(&mut self, context: Path, node: NodeIndex, lane: Option<u8>) {
        if self.routes.len() == MAX_ROUTES {
            self.routes.clear();
        }
        let best = lane.and_then(|lane| self.learn_lane(node, lane)).unwrap_or(node);
        self.routes.insert(context, best);
    }

    fn learn_lane(&mut self, node: NodeIndex, number: u8) -> Option<NodeIndex> {
        if let Some(&(_, known)) = self.nodes[node].lanes.iter().find(|&&(other, _)| other == number) {
            return Some(known);
        }
        let index = Some(self.nodes.len()).filter(|&index| index < MAX_KNOWN_NODES)?;
        let lane = Some(Lane { number, node, traffic: LaneTraffic::default() });
        self.nodes.push(Node { address: self.nodes[node].address.clone(), lane, ..Node::default() });
        self.nodes[node].lanes.push((number, index));
        Some(index)
    }

    /// The entry for the node as a whole, which may be the given one.
    fn whole_node(&self, index: NodeIndex) -> NodeIndex {
        self.nodes[index].lane.as_ref().map_or(index, |lane| lane.node)
    }

    /// Only these can be the primary.
    fn whole_nodes(&self) -> impl Iterator<Item = NodeIndex> {
        (0..self.nodes.len()).filter(|&node| self.nodes[node].lane.is_none())
    }

    fn dial_if_allowed(&mut self, now: Moment, node: NodeIndex) {
        let connections = || self.nodes.iter().filter(|node| !matches!(node.state, State::Closed)).count();
        if self.may_dial(now, node) && connections() < self.transport.settings.max_connections {
            self.dial(node, State::Changing);
        }
    }

    pub(super) fn suspect(&mut self, now: Moment, node: NodeIndex) {
        for index in [node, self.whole_node(node)] {
            self.nodes[index].suspect_until = now + SUSPICION;
        }
        self.choose_primary(now);
    }

    pub(super) fn caller(&self, node: NodeIndex) -> Option<&Arc<str>> {
        self.nodes[node].caller.as_ref()
    }

    pub(super) fn handle_caller(&mut self, node: NodeIndex, caller: Arc<str>) {
        self.nodes[node].caller = Some(caller);
    }

    pub(super) fn handle_refused(&mut self, node: NodeIndex) {
        self.nodes[node].is_refused = true;
    }

    pub(super) fn handle_opened(&mut self, now: Moment, node: NodeIndex, link: Handle) {
        self.nodes.iter_mut().for_each(|node| node.last_dial = None);
        self.nodes[node].has_opened = true;
        if let State::Candidate { since } = self.nodes[node].state {
            if self.has_sound_primary(now) {
                // It has lost the race, and would only be pinged for a minute.
                self.nodes[node].state = State::Changing;
                return;
            }
            // A slow handshake alone is no sign: a first connection often has one.
            let follows_silence = self.last_silence.is_some_and(|(_, at)| now - at < STRAIN_LASTS);
            if follows_silence && now - since > self.transport.settings.silence {
                self.strained_until = now + STRAIN_LASTS;
            }
        }
        self.nodes[node].state = State::Open { link, since: now, silences: 0 };
        self.nodes[node].used_at = now;
        self.choose_primary(now);
    }

    pub(super) fn handle_silence(&mut self, now: Moment, node: NodeIndex, times: u32) {
        let is_only_node = self.by_address.len() == 1;
        let State::Open { silences, since, .. } = &mut self.nodes[node].state else { return };
        *silences = times;
        // A move has not helped. Nodes that fail together say nothing about the network, nor does one that flaps.
        if let Some((left, at)) = self.last_silence.replace((node, now))
            && (at < *since && now - at < STRAIN_LASTS)
            && (left != node || is_only_node)
        {
            self.strained_until = now + STRAIN_LASTS;
        }
    }

    /// A silent node has spoken before any other could be reached, so the fault was on the way.
    pub(super) fn handle_late_answer(&mut self, now: Moment, node: NodeIndex) {
        if let State::Open { silences, .. } = &mut self.nodes[node].state {
            (*silences, self.strained_until) = (0, now + STRAIN_LASTS);
        }
    }

    pub(super) fn handle_closed(&mut self, now: Moment, index: NodeIndex, why: String) {
        if !std::mem::take(&mut self.nodes[index].has_opened) {
            self.note_failed_dial(now, index);
        }
        let node = &mut self.nodes[index];
        // A lost primary or a refused dial is followed by another dial at once. A dial that ran out of time is not.
        if self.primary == Some(index)
            || matches!(node.state, State::Candidate { since } if now - since < LONGEST_HEDGE)
        {
            self.next_hedge = now;
        }
        if matches!(node.state, State::Open { since, .. } if now - since > LONGEST_REDIAL) {
            node.failures = 0;
        }
        // The jitter keeps a dead node's clients from all coming back at once.
        let wait = (FIRST_REDIAL * (1 << node.failures.min(8))).min(LONGEST_REDIAL);
        node.redial_at = now + wait.mul_f64(rand::random_range(0.5..1.0));
        node.failures = node.failures.saturating_add(1);
        (node.state, node.frame, node.last_fault) = (State::Closed, Vec::new(), Some(why));
        node.calls_in_frame = 0;
        node.in_flight = 0;
        node.window = None;
        node.has_been_primary = false;
        self.unflushed.retain(|other| *other != index);
        self.choose_primary(now);
    }

    /// A failure counts only if its dial began after the first refusal. The network may have been down before.
    fn note_failed_dial(&mut self, now: Moment, index: NodeIndex) {
        if std::mem::take(&mut self.nodes[index].is_refused) {
            if self.whole_nodes().all(|node| self.nodes[node].last_dial != Some(FailedDial::Unauthorized)) {
                self.refused_since = now;
                self.nodes.iter_mut().for_each(|node| node.last_dial = None);
            }
            self.nodes[index].last_dial = Some(FailedDial::Unauthorized);
        } else if matches!(self.nodes[index].state, State::Candidate { since } if since >= self.refused_since) {
            self.nodes[index].last_dial = Some(FailedDial::Other);
        }
    }

    /// Keeps a sound primary, and closes connections that are silent or not needed.
    pub(super) fn tick(&mut self, now: Moment) {
        self.transport.patience.store(self.patience(now), Ordering::Relaxed);
        self.leave_silent_nodes(now);
        self.choose_primary(now);
        if (!self.has_sound_primary(now) || self.transport.clock.is_in_doubt()) && now >= self.next_hedge {
            let under_way = self.nodes.iter().filter(|node| matches!(node.state, State::Candidate { .. })).count();
            if let Some(node) = self.next_candidate(now, under_way) {
                let wait = FIRST_HEDGE * self.patience(now) * (1 << under_way.min(8));
                self.next_hedge = now + wait.min(LONGEST_HEDGE);
                self.dial(node, State::Candidate { since: now });
            }
        }
        for (index, node) in self.nodes.iter_mut().enumerate() {
            if node.is_open() && Some(index) != self.primary && now - node.used_at > UNUSED_LIFETIME {
                node.state = State::Changing;
            }
        }
    }

    /// After several stalls, the first dial is to a node that has stalled, since only that can get a long grace.
    fn next_candidate(&self, now: Moment, under_way: usize) -> Option<NodeIndex> {
        let may_dial = |node: &NodeIndex| self.may_dial(now, *node);
        let stalled = self.stalled.iter().copied().rfind(may_dial);
        stalled
            .filter(|_| self.stalls >= STALLS_BEFORE_GRACE && under_way == 0)
            .or_else(|| self.whole_nodes().filter(may_dial).min_by_key(|&node| self.nodes[node].redial_at))
    }

    pub(super) fn handle_window(&mut self, node: NodeIndex, calls: NonZeroU32) {
        self.nodes[node].window = Some(calls);
    }

    pub(super) fn note_reply(&mut self, node: NodeIndex) {
        self.nodes[node].in_flight = self.nodes[node].in_flight.saturating_sub(1);
    }

    /// Whether the node wants no further call on its connection until it has answered one.
    pub(super) fn is_window_full(&self, node: NodeIndex) -> bool {
        self.nodes[node].window.is_some_and(|window| self.nodes[node].in_flight >= window.get())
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
        self.nodes[node].calls_in_frame += 1;
        self.nodes[node].in_flight += 1;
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
        if let State::Open { link, .. } = &node.state {
            let Ok(room) = link.frames.try_reserve() else { return false };
            self.transport.settings.encoding.close_frame(FrameStart(0), &mut node.frame);
            room.send(Frame { bytes: node.frame.clone(), calls: node.calls_in_frame });
            node.used_at = now;
        }
        node.frame.clear();
        node.calls_in_frame = 0;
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

    /// Keeps a sound primary. Failing that, takes an open connection: not a silent one, and the one suspected longest ago.
    fn choose_primary(&mut self, now: Moment) {
        if !self.has_sound_primary(now) {
            let open = self.whole_nodes().filter(|&node| self.nodes[node].is_open());
            self.primary = open.min_by_key(|&node| (!self.is_responsive(now, node), self.nodes[node].suspect_until));
            if let Some(primary) = self.primary {
                self.nodes[primary].has_been_primary = true;
            }
        }
    }

    fn leave_silent_nodes(&mut self, now: Moment) {
        // The only node that there is, such as a load balancer, can't be dialled again before it is left.
        let has_choice = self.by_address.len() == 1 || self.whole_nodes().any(|node| self.is_responsive(now, node));
        let allowed = if has_choice { self.patience(now) } else { LONGEST_SILENCE };
        for node in 0..self.nodes.len() {
            if let State::Open { silences, since, .. } = self.nodes[node].state
                && silences >= allowed
                && now >= self.grace_until(node)
            {
                self.nodes[node].state = State::Changing;
                self.count_stall(now, node, since, silences);
            }
        }
    }

    /// A message that takes longer to cross than the allowed silence stalls every connection, soon after it has opened.
    fn count_stall(&mut self, now: Moment, node: NodeIndex, opened_at: Moment, silences: u32) {
        // It comes to the primary next, and a node that flaps does not. Connections that fall silent together count once.
        if !self.nodes[node].has_been_primary || opened_at < self.fell_silent_at {
            return;
        }
        let silence = self.transport.settings.silence;
        let answered_for = (now - opened_at).saturating_sub(silence * silences);
        self.fell_silent_at = opened_at + answered_for;
        // The quiet before the ping was silence too.
        if answered_for >= STALL + silence * PATIENCE_UNDER_STRAIN {
            self.stalls = 0;
            return self.stalled.clear();
        }
        if self.stalls <= STALLS_BEFORE_GRACE || self.stalled.contains(&node) {
            self.stalls += 1;
        }
        self.stalled.retain(|&other| other != node);
        self.stalled.push(node);
        self.grace_from = now;
    }

    /// Until then the node does not count as silent.
    fn grace_until(&self, node: NodeIndex) -> Moment {
        if self.stalls < STALLS_BEFORE_GRACE {
            return Moment(0);
        }
        let doublings = if self.stalled.contains(&self.whole_node(node)) { self.stalls } else { STALLS_BEFORE_GRACE };
        self.grace_from + self.transport.settings.silence * 2_u32.saturating_pow(doublings)
    }

    fn is_responsive(&self, now: Moment, node: NodeIndex) -> bool {
        matches!(self.nodes[node].state, State::Open { silences, .. } if silences < self.patience(now) || now < self.grace_until(node))
    }

    fn patience(&self, now: Moment) -> u32 {
        if now < self.strained_until { PATIENCE_UNDER_STRAIN } else { 1 }
    }

    fn has_sound_primary(&self, now: Moment) -> bool {
        self.primary.is_some_and(|primary| self.is_sound(now, primary))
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

    fn dial(&mut self, node: NodeIndex, state: State) {
        self.nodes[node].state = state;
        let address = self.nodes[node].address.clone();
        let lane = self.nodes[node].lane.as_ref().map(|lane| lane.number);
        tokio::spawn(Link::new(node, address, lane, self.transport.clone(), self.news.clone()).run());
    }
}

#[cfg(test)]
mod tests;
