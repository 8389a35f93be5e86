//! The nodes that a client knows of: which to dial, which to use, and the frame being filled for each.
//!
//! One connection, the *primary*, is always kept. Others are opened to follow `via`, and closed when unused. A lane
//! of a node gets a connection of its own while it has enough calls, and an entry in the list of nodes for it.
//!
//! Leaving a node costs a handshake, and every unanswered call again. If it is the network that is short of packets,
//! that is the worst thing to do, and thousands of clients do it at once. So a silent connection is given up only for
//! one that works, and a client that has seen its network *strained* is slower to look for one.
//!
//! A *given* address, one of the settings, may be a load balancer, and the only one that can be reached. So it is dialled
//! again while its connections are in trouble, until it leads to a node that is not, and no dial of a *hint* from `via` delays it.

mod feeds;
mod setbacks;

use std::collections::HashMap;
use std::convert::Infallible;
use std::num::NonZeroU32;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use loom_net::{Address, Order};
use loom_protocol::{Call, CallError, ClientMessage, ErrorCode, FrameStart, Path};
use loom_units::Moment;
use rand::seq::SliceRandom;
use tokio::sync::{mpsc, oneshot};

use crate::link::{Frame, Handle, Link, News, NodeIndex};
use crate::roaming::jittered;
use crate::transport::Transport;
use crate::{Error, FramePacer, Haste, LaneTraffic, Pulse, Roaming};

/// Further addresses in `via` are ignored.
const MAX_KNOWN_NODES: usize = 4096;
/// When this many routes are known they are all forgotten, at the cost of one extra hop each.
const MAX_ROUTES: usize = 1 << 16;
/// Routes are looked for among so many of a context's lineage. All of a long path's would take quadratic time.
const ROUTE_DEPTH: usize = 4;
/// A frame takes no further call once it has this many bytes.
const FULL_FRAME_BYTES: usize = 64 << 10;
/// While there is no primary, another node is dialled after this long, without waiting for the earlier ones. The wait
/// doubles with each further dial that is under way, since it is then more likely the network that is slow.
const FIRST_HEDGE: Duration = Duration::from_millis(200);
const MAX_HEDGE: Duration = Duration::from_secs(2);
/// While a dial of a given address hangs, another begins after this long. The first may be of a network that is gone.
const DIAL_AGAIN_AFTER: Duration = Duration::from_millis(1500);
/// The wait before dialling a node again doubles from the first to the last of these.
const FIRST_REDIAL: Duration = Duration::from_millis(100);
const MAX_REDIAL: Duration = Duration::from_millis(1500);
/// The longest wait between dials of addresses that have two connections which answer.
const SEARCH_INTERVAL: Duration = Duration::from_secs(1);
const UNUSED_LIFETIME: Duration = Duration::from_secs(60);
/// A network counts as strained for this long after the last sign. The allowed silence, and the waits before a ping
/// and between dials, are then so many times as long. That still keeps a failover within 10 s.
const STRAIN_LASTS: Duration = Duration::from_secs(10);
const PATIENCE_UNDER_STRAIN: u32 = 4;
/// After so many times the allowed silence, a connection is closed even if there is no other.
const MAX_SILENCE: u32 = 7;
/// A connection that falls silent no later than this after it has opened has *stalled*, unless it had settled.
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
    /// Where nodes have said that contexts are best watched.
    feed_routes: HashMap<Path, NodeIndex>,
    primary: Option<NodeIndex>,
    /// The node that has served the client last, or has since been named as the one that would.
    base: Option<NodeIndex>,
    roaming: Roaming,
    /// The nodes that have an open frame.
    unflushed: Vec<NodeIndex>,
    /// When the next given address may be dialled to be the primary, and when the next hint.
    next_hedge: Moment,
    next_hint_hedge: Moment,
    /// When an address that has two connections which answer may next be dialled.
    next_search: Moment,
    /// How often the machine has been seen to sleep.
    wakings: u32,
    haste: Haste,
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
    address: Address,
    is_given: bool,
    /// Present if this entry stands for a further connection to a given address. The first entry keeps the record of dials.
    twin_of: Option<NodeIndex>,
    /// Whether any connection to it has opened.
    has_worked: bool,
    /// How often the machine had slept when it was last dialled.
    wakings: u32,
    /// Whether its present connection has outlasted the allowed silence with every call answered.
    has_caught_up: bool,
    /// Whether its present connection has been asked for outputs or a view.
    has_feeds: bool,
    /// Present if this entry stands for one lane of the node.
    lane: Option<Lane>,
    /// The entries for its lanes.
    lanes: Vec<(u8, NodeIndex)>,
    /// What its connection and those of its lanes know together.
    pulse: Pulse,
    state: State,
    /// Dropping it ends a dial that is under way.
    keeps_dialling: Option<oneshot::Sender<Infallible>>,
    /// The subject and role of the token that its connection presented last.
    caller: Option<Arc<str>>,
    /// Whether its present connection has been the primary.
    has_been_primary: bool,
    frame: Vec<u8>,
    calls_in_frame: u32,
    pacer: FramePacer,
    /// The calls on this connection that have had no reply. A node answers each copy once.
    in_flight: u32,
    /// The connection's, if the node has told of one.
    window: Option<NonZeroU32>,
    used_at: Moment,
    /// When its present connection last carried a subscription or a mirror.
    fed_at: Option<Moment>,
    suspected_at: Moment,
    suspect_until: Moment,
    /// Whether the client has run out of patience with its present connection, since that last served.
    has_failed: bool,
    /// As the `hello` of its present connection has told.
    name: String,
    /// Kept by the first entry of an address.
    suspects: setbacks::Suspects,
    redial_at: Moment,
    /// Connections in a row that failed or soon ended.
    failures: u32,
    last_fault: Option<String>,
    /// Whether its present connection has opened.
    has_opened: bool,
    /// Whether its present connection has been refused for its token.
    is_refused: bool,
    /// When the node stopped taking the token of its open connection. That takes no more calls, and waits for its replies.
    revoked_at: Option<Moment>,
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
    /// Whether no large message can have been left over from an earlier connection.
    fn has_settled(&self) -> bool {
        self.has_caught_up && !self.has_feeds
    }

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
            feed_routes: HashMap::new(),
            primary: None,
            base: None,
            roaming: Roaming::default(),
            unflushed: Vec::new(),
            next_hedge: Moment(0),
            next_hint_hedge: Moment(0),
            next_search: Moment(0),
            wakings: 0,
            haste: Haste::default(),
            strained_until: Moment(0),
            last_silence: None,
            refused_since: Moment(0),
            stalls: 0,
            stalled: Vec::new(),
            fell_silent_at: Moment(0),
            grace_from: Moment(0),
        };
        for address in &addresses {
            nodes.learn(address.trim());
        }
        nodes.nodes.iter_mut().for_each(|node| node.is_given = true);
        nodes
    }

    /// An open connection for whatever has no better place.
    pub(super) fn primary(&self) -> Option<NodeIndex> {
        self.primary
    }

    /// The open connection that takes a call to `context` with the fewest hops, as far as that is known. A context that has no
    /// route of its own is taken to be with its nearest owner that has one.
    pub(super) fn route(&mut self, now: Moment, context: &Path) -> Option<NodeIndex> {
        let best = *context.lineage().take(ROUTE_DEPTH).find_map(|path| self.routes.get(path))?;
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
        let faults: Vec<_> = self.trusted().map(fault).collect::<Option<_>>()?;
        if let Some(refuser) = self.trusted().find(|node| node.last_dial == Some(FailedDial::Unauthorized)) {
            return Some(Err(Error::Refused(CallError::new(ErrorCode::Unauthorized, fault(refuser)?))));
        }
        Some(Err(Error::Unreachable(faults.join("; "))))
    }

    /// Whether every node has been tried in vain, and one has refused a token that can't be replaced.
    pub(super) fn is_locked_out(&self) -> bool {
        let dials = || self.trusted().map(|node| node.last_dial);
        self.primary.is_none()
            && self.transport.settings.is_token_fixed
            && dials().any(|dial| dial == Some(FailedDial::Unauthorized))
            && dials().all(|dial| dial.is_some())
    }

    pub(super) fn knows_several(&self) -> bool {
        self.trusted().nth(1).is_some()
    }

    /// One entry for each address that was given or has worked. A hint may be out of reach for good.
    fn trusted(&self) -> impl Iterator<Item = &Node> {
        let firsts = self.nodes.iter().filter(|node| node.lane.is_none() && node.twin_of.is_none());
        firsts.filter(|node| node.is_given || node.has_worked)
    }

    /// After the machine's sleep, its connections are probably dead, and its network is another. True if it has slept.
    pub(super) fn notice_waking(&mut self) -> bool {
        let wakings = self.transport.clock.wakings();
        if std::mem::replace(&mut self.wakings, wakings) == wakings {
            return false;
        }
        for node in &mut self.nodes {
            (node.failures, node.redial_at) = (0, Moment(0));
            if !matches!(node.state, State::Closed) {
                node.state = State::Changing;
            }
        }
        (self.primary, self.next_hedge, self.strained_until) = (None, Moment(0), Moment(0));
        true
    }

    /// With a retryable error there is no `context`: the address is not its host, only another node to try.
    pub(super) fn handle_via(&mut self, now: Moment, context: Option<Path>, address: &str, lane: Option<u8>) {
        if self.transport.settings.max_connections == 1 {
            return;
        }
        let Some(node) = self.learn(address) else { return };
        // Saving a hop is not worth a handshake over a starved network.
        let is_worthwhile = if context.is_some() { now >= self.strained_until } else { !self.roaming.is_staying(now) };
        if is_worthwhile {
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
        self.base = Some(node);
        if self.routes.len() >= MAX_ROUTES {
            self.routes.clear();
        }
        let best = lane.and_then(|lane| self.learn_lane(node, lane)).unwrap_or(node);
        // Most contexts are with their owners, so one reply teaches the way to a whole room, and a first guess for its region.
        let mut owners =
            std::iter::successors(context.parent(), Path::parent).take(ROUTE_DEPTH - 1).filter(|it| !it.is_root());
        self.routes.extend(owners.next().map(|parent| (parent, best)));
        for owner in owners {
            self.routes.entry(owner).or_insert(best);
        }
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

    /// The first entry for this one's address, which may be the given one.
    fn first_of(&self, index: NodeIndex) -> NodeIndex {
        self.nodes[index].twin_of.unwrap_or(index)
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

    pub(super) fn caller(&self, node: NodeIndex) -> Option<&Arc<str>> {
        self.nodes[node].caller.as_ref()
    }

    pub(super) fn handle_caller(&mut self, node: NodeIndex, caller: Arc<str>) {
        self.nodes[node].caller = Some(caller);
    }

    pub(super) fn handle_settled(&mut self, node: NodeIndex) {
        self.nodes[node].has_caught_up = true;
    }

    pub(super) fn handle_refused(&mut self, node: NodeIndex) {
        self.nodes[node].is_refused = true;
    }

    pub(super) fn handle_revoked(&mut self, now: Moment, node: NodeIndex) {
        self.nodes[node].revoked_at = Some(now);
    }

    /// A call whose refusal is not read would stay in doubt, and could never be given up.
    fn leave_revoked_nodes(&mut self, now: Moment) {
        for node in self.nodes.iter_mut().filter(|node| node.is_open()) {
            if node.revoked_at.is_some_and(|at| node.in_flight == 0 || now - at > self.transport.settings.silence) {
                node.state = State::Changing;
            }
        }
    }

    pub(super) fn handle_opened(&mut self, now: Moment, node: NodeIndex, link: Handle) {
        self.nodes.iter_mut().for_each(|node| node.last_dial = None);
        self.nodes[node].has_opened = true;
        let first = self.first_of(node);
        self.nodes[first].has_worked = true;
        if self.nodes[node].wakings != self.wakings {
            return;
        }
        if let State::Candidate { since } = self.nodes[node].state {
            if self.has_sound_primary(now) || !self.make_way_for(now, node) {
                // It has lost the race or is of no help, and would only be pinged for a minute.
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
        // Their nodes may have a crowd to greet, and spend nothing on a dial that has been given up.
        if self.has_sound_primary(now) {
            for rival in self.nodes.iter_mut().filter(|node| matches!(node.state, State::Candidate { .. })) {
                (rival.state, rival.keeps_dialling) = (State::Changing, None);
            }
        }
    }

    pub(super) fn handle_silence(&mut self, now: Moment, node: NodeIndex, times: u32) {
        let (first, has_settled) = (self.first_of(node), self.nodes[node].has_settled());
        let is_only_node = !self.knows_several();
        let State::Open { silences, since, .. } = &mut self.nodes[node].state else { return };
        *silences = times;
        self.haste.note_silence(now);
        // A move has not helped. Nodes that fail together say nothing about the network, nor does one that flaps.
        if let Some((left, at)) = self.last_silence.replace((first, now))
            && (at < *since && now - at < STRAIN_LASTS)
            && (left != first || is_only_node)
            && !has_settled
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
        let state = std::mem::take(&mut self.nodes[index].state);
        // A lost primary or a refused dial is followed by another dial at once. A dial that ran out of time is not.
        if self.primary == Some(index) || matches!(state, State::Candidate { since } if now - since < MAX_HEDGE) {
            (self.next_hedge, self.next_hint_hedge) = (now, now);
        }
        let first = self.first_of(index);
        let first = &mut self.nodes[first];
        if matches!(state, State::Open { since, .. } if now - since > MAX_REDIAL) {
            first.failures = 0;
        }
        // The jitter keeps a dead node's clients from all coming back at once.
        let wait = (FIRST_REDIAL * (1 << first.failures.min(8))).min(MAX_REDIAL);
        first.redial_at = now + jittered(wait);
        first.failures = first.failures.saturating_add(1);
        first.last_fault = Some(why);
        let node = &mut self.nodes[index];
        (node.frame, node.has_caught_up, node.has_feeds) = (Vec::new(), false, false);
        node.calls_in_frame = 0;
        node.in_flight = 0;
        node.window = None;
        (node.fed_at, node.revoked_at) = (None, None);
        (node.has_been_primary, node.has_failed) = (false, false);
        self.unflushed.retain(|other| *other != index);
        self.choose_primary(now);
    }

    /// A failure counts only if its dial began after the first refusal. The network may have been down before.
    fn note_failed_dial(&mut self, now: Moment, index: NodeIndex) {
        let first = self.first_of(index);
        if std::mem::take(&mut self.nodes[index].is_refused) {
            if self.whole_nodes().all(|node| self.nodes[node].last_dial != Some(FailedDial::Unauthorized)) {
                self.refused_since = now;
                self.nodes.iter_mut().for_each(|node| node.last_dial = None);
            }
            self.nodes[first].last_dial = Some(FailedDial::Unauthorized);
        } else if matches!(self.nodes[index].state, State::Candidate { since } if since >= self.refused_since) {
            self.nodes[first].last_dial = Some(FailedDial::Other);
        }
    }

    /// Keeps a sound primary, and closes connections that are silent or not needed.
    pub(super) fn tick(&mut self, now: Moment) {
        self.transport.patience.store(self.patience(now), Ordering::Relaxed);
        self.transport.is_hasty.store(self.is_hasty(now), Ordering::Relaxed);
        self.leave_silent_nodes(now);
        self.leave_revoked_nodes(now);
        if let Some(base) = self.base_of_stay(now) {
            self.dial_if_allowed(now, base);
        }
        self.choose_primary(now);
        if !self.has_sound_primary(now) {
            self.dial_candidate(now, true);
            self.dial_candidate(now, false);
        }
        self.leave_unused_nodes(now);
    }

    /// Dials a given address or a hint, if one is due.
    fn dial_candidate(&mut self, now: Moment, is_given: bool) {
        if now < if is_given { self.next_hedge } else { self.next_hint_hedge } {
            return;
        }
        let of_kind = || self.whole_nodes().filter(|&node| self.nodes[node].is_given == is_given);
        let under_way = of_kind().filter(|&node| matches!(self.nodes[node].state, State::Candidate { .. })).count();
        let in_use: Vec<_> = of_kind().filter(|&node| !matches!(self.nodes[node].state, State::Closed)).collect();
        let connections =
            |first| in_use.iter().copied().filter(|&node| self.first_of(node) == first).collect::<Vec<_>>();
        let is_due = |&first: &NodeIndex| {
            let node = &self.nodes[first];
            (node.is_given == is_given && node.twin_of.is_none() && now >= node.redial_at)
                && if is_given {
                    self.are_in_trouble(now, first, &connections(first))
                } else {
                    self.may_dial(now, first)
                }
        };
        // After several stalls, the first dial is to a node that has stalled, since only that can get a long grace.
        let stalled = self.stalled.iter().copied().filter(is_due).rfind(|&first| connections(first).is_empty());
        let first = stalled.filter(|_| self.stalls >= STALLS_BEFORE_GRACE && under_way == 0).or_else(|| {
            of_kind().filter(is_due).min_by_key(|&first| (connections(first).len(), self.nodes[first].redial_at))
        });
        let Some(first) = first else { return };
        let has_connections = !connections(first).is_empty();
        let entry = self.closed_entry(first);
        if has_connections {
            // A further connection may lead to another node.
            self.nodes[entry].suspected_at = Moment(0);
            self.next_search = now + jittered(SEARCH_INTERVAL);
        }
        self.dial(entry, State::Candidate { since: now });
        let first_wait = FIRST_HEDGE * self.patience(now);
        let next = if is_given { &mut self.next_hedge } else { &mut self.next_hint_hedge };
        *next = now + (first_wait * (1 << under_way.min(8))).min(MAX_HEDGE);
        // A given address has a head start, unless it has just failed.
        if is_given && self.nodes[first].last_dial.is_none() {
            self.next_hint_hedge = self.next_hint_hedge.max(now + first_wait);
        }
    }

    /// Whether one address's connections call for another. Two that answer but can't serve may point to the cluster.
    fn are_in_trouble(&self, now: Moment, first: NodeIndex, connections: &[NodeIndex]) -> bool {
        let is_young = |&node: &NodeIndex| matches!(self.nodes[node].state, State::Candidate { since } if now - since < DIAL_AGAIN_AFTER);
        !connections.iter().any(is_young)
            && (self.is_search_due(now, first)
                || connections.iter().filter(|&&node| self.is_responsive(now, node)).count() < 2)
    }

    /// An entry for this one's address that has no connection.
    fn closed_entry(&mut self, first: NodeIndex) -> NodeIndex {
        let is_free =
            |&node: &NodeIndex| self.first_of(node) == first && matches!(self.nodes[node].state, State::Closed);
        (0..self.nodes.len()).find(is_free).unwrap_or_else(|| {
            let address = self.nodes[first].address.clone();
            self.nodes.push(Node { address, is_given: true, twin_of: Some(first), ..Node::default() });
            self.nodes.len() - 1
        })
    }

    pub(super) fn handle_window(&mut self, node: NodeIndex, calls: NonZeroU32) {
        self.nodes[node].window = Some(calls);
    }

    pub(super) fn note_reply(&mut self, node: NodeIndex) {
        self.nodes[node].in_flight = self.nodes[node].in_flight.saturating_sub(1);
    }

    /// Whether the node wants no further call on its connection until it has answered one.
    pub(super) fn is_window_full(&self, node: NodeIndex) -> bool {
        let Node { window, in_flight, revoked_at, .. } = &self.nodes[node];
        revoked_at.is_some() || window.is_some_and(|window| *in_flight >= window.get())
    }

    /// Whether the node's connection can take another call now.
    pub(super) fn has_capacity(&mut self, now: Moment, node: NodeIndex) -> bool {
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
        self.nodes[node].has_feeds = true;
    }

    /// Hands the open frames to their links. Returns whether all have left.
    pub(super) fn flush(&mut self, now: Moment) -> bool {
        let mut unflushed = std::mem::take(&mut self.unflushed);
        unflushed.retain(|&index| {
            let node = &mut self.nodes[index];
            // With a full window, no further call could join the frame.
            let is_full = node.window.is_some_and(|window| node.in_flight >= window.get());
            let leaves = is_full || node.pacer.releases(now, node.calls_in_frame, node.in_flight);
            !(leaves && self.flush_one(now, index))
        });
        self.unflushed = unflushed;
        self.unflushed.is_empty()
    }

    fn flush_one(&mut self, now: Moment, node: NodeIndex) -> bool {
        let node = &mut self.nodes[node];
        if let State::Open { link, .. } = &node.state {
            let Ok(space) = link.frames.try_reserve() else { return false };
            self.transport.settings.encoding.close_frame(FrameStart(0), &mut node.frame);
            space.send(Frame { bytes: node.frame.clone(), calls: node.calls_in_frame });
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
    /// During a stay, the base comes first.
    fn choose_primary(&mut self, now: Moment) {
        if let Some(base) = self.base_of_stay(now).filter(|&base| self.is_sound(now, base)) {
            self.primary = Some(base);
            self.nodes[base].has_been_primary = true;
        } else if !self.has_sound_primary(now) {
            let open = self.whole_nodes().filter(|&node| self.nodes[node].is_open());
            self.primary = open.min_by_key(|&node| {
                (!self.is_responsive(now, node), !self.is_sound(now, node), self.nodes[node].suspected_at)
            });
            if let Some(primary) = self.primary {
                self.nodes[primary].has_been_primary = true;
            }
        }
    }

    fn leave_silent_nodes(&mut self, now: Moment) {
        let has_choice = self.whole_nodes().any(|node| self.is_responsive(now, node));
        let allowed = if has_choice { self.patience(now) } else { MAX_SILENCE };
        for node in 0..self.nodes.len() {
            if let State::Open { silences, since, .. } = self.nodes[node].state
                && silences >= allowed
                && now >= self.grace_until(node)
            {
                self.nodes[node].state = State::Changing;
                self.count_stall(now, node, since, silences);
                if now - since > MAX_REDIAL {
                    let first = self.first_of(node);
                    self.nodes[first].failures = 0;
                }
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
        if self.nodes[node].has_settled() || answered_for >= STALL + silence * PATIENCE_UNDER_STRAIN {
            self.stalls = 0;
            return self.stalled.clear();
        }
        let node = self.first_of(node);
        if self.stalls <= STALLS_BEFORE_GRACE || self.stalled.contains(&node) {
            self.stalls += 1;
        }
        self.stalled.retain(|&other| other != node);
        self.stalled.push(node);
        self.grace_from = now;
    }

    /// Until then the node does not count as silent.
    fn grace_until(&self, node: NodeIndex) -> Moment {
        if self.stalls < STALLS_BEFORE_GRACE || self.nodes[node].has_settled() {
            return Moment(0);
        }
        let doublings = if self.stalled.contains(&self.first_of(self.whole_node(node))) {
            self.stalls
        } else {
            STALLS_BEFORE_GRACE
        };
        self.grace_from + self.transport.settings.silence * 2_u32.saturating_pow(doublings)
    }

    fn is_responsive(&self, now: Moment, node: NodeIndex) -> bool {
        matches!(self.nodes[node].state, State::Open { silences, .. } if silences < self.patience(now) || now < self.grace_until(node))
    }

    fn patience(&self, now: Moment) -> u32 {
        if now < self.strained_until { PATIENCE_UNDER_STRAIN } else { 1 }
    }

    fn is_hasty(&self, now: Moment) -> bool {
        now >= self.strained_until && self.haste.is_on(now, self.transport.settings.silence)
    }

    pub(super) fn has_sound_primary(&self, now: Moment) -> bool {
        self.primary.is_some_and(|primary| self.is_sound(now, primary))
    }

    fn learn(&mut self, address: &str) -> Option<NodeIndex> {
        if !self.by_address.contains_key(address) && self.nodes.len() < MAX_KNOWN_NODES {
            let parsed = self.transport.hinted(address)?;
            self.by_address.insert(address.into(), self.nodes.len());
            self.nodes.push(Node { address: parsed, ..Node::default() });
        }
        self.by_address.get(address).copied()
    }

    fn may_dial(&self, now: Moment, node: NodeIndex) -> bool {
        matches!(self.nodes[node].state, State::Closed) && now >= self.nodes[node].redial_at
    }

    fn dial(&mut self, node: NodeIndex, state: State) {
        let order = if matches!(state, State::Candidate { .. }) { Order::InTurn } else { Order::AsBefore };
        self.nodes[node].state = state;
        self.nodes[node].wakings = self.wakings;
        let address = self.nodes[node].address.clone();
        let lane = self.nodes[node].lane.as_ref().map(|lane| lane.number);
        let (keeps_dialling, given_up) = oneshot::channel();
        self.nodes[node].keeps_dialling = Some(keeps_dialling);
        let pulse = self.nodes[self.whole_node(node)].pulse.clone();
        tokio::spawn(
            Link::new(node, address, lane, pulse, self.transport.clone(), self.news.clone()).run(order, given_up),
        );
    }
}

#[cfg(test)]
mod tests;
