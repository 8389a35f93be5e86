//! Gets envelopes to the node that leads a shard, and finds the new one when that changes.
//!
//! The directory is the first guess. When a shard's leader refuses connections, says that it does not lead, or is
//! silent, all the shard's replicas are asked. Each remembers who asked, and the one that wins the election tells them.
//! If most of them don't answer either, it is this node that is cut off, and its clients had better go elsewhere.
//! If only the leader does not answer, there may be a way round to it.
//! Envelopes are not kept meanwhile: their senders are told of the new leader, and send what is still open again.

use std::cell::RefCell;
use std::rc::Rc;
use std::time::Duration;

use loom_cluster::Directory;
use loom_engine::{Route, Routes};
use loom_protocol::Path;
use loom_units::{HEARTBEAT, HashMap, Liveness, Moment, NodeId, ShardId, Silence, Term};

use crate::network::outbox::Outbox;
use crate::network::packet::{Envelope, LeaderInfo, Peer, Signal};

/// A shard that nothing has been sent to for this long is no longer searched for.
const INTEREST_LASTS: Duration = Duration::from_secs(2);
/// A redirect has the shard's whole map fetched, at most this often, so that its other routes are known beforehand.
const MAP_EVERY: Duration = Duration::from_secs(1);

pub struct Router {
    me: NodeId,
    /// Shared with the lane's engines, which use and correct the same guesses.
    routes: Rc<RefCell<Routes>>,
    shards: HashMap<ShardId, Contact>,
    /// Shards whose senders should send again: they have a new leader, or there are new routes past them.
    changed: Vec<(ShardId, Change)>,
    /// When the next shard's silence gets too long.
    deadline: Moment,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Change {
    Leader,
    Routes,
}

#[derive(Default)]
struct Contact {
    term: Term,
    leader: Option<NodeId>,
    members: Vec<NodeId>,
    search: Option<Search>,
    ask_at: Moment,
    last_sent: Moment,
    /// When its leader may next be asked for its map, and when its replicas. The one must not put off the other: calls
    /// whose stale routes lead through a silent shard are waiting for that map.
    map_at: Moment,
    replicas_map_at: Moment,
}

/// A time in which a shard has owed an answer without a sign of its engine. Its replicas are asked after each [`HEARTBEAT`].
struct Search {
    engine: Liveness,
    /// When a leader last answered that has no engine yet.
    starting_at: Option<Moment>,
    /// How many replicas were asked in the latest round, and how long the silence was by then.
    asked: usize,
    silence: Duration,
    answered: Vec<NodeId>,
    /// The node that the latest round has probed, until its echo comes.
    probed: Option<NodeId>,
}

impl Search {
    fn since(since: Moment) -> Self {
        Self {
            engine: Liveness::heard_at(since),
            starting_at: None,
            asked: 0,
            silence: Duration::ZERO,
            answered: Vec::new(),
            probed: None,
        }
    }

    fn most_replicas_answer(&self) -> bool {
        2 * self.answered.len() > self.asked
    }

    /// The nodes through which to probe in this round: all replicas that answer, since some of them may be cut off from their
    /// leader too. If none does, the other nodes take turns.
    fn next_relays(&self, me: NodeId, leader: NodeId, directory: &Directory) -> Vec<NodeId> {
        let is_between = |node: &NodeId| *node != me && *node != leader;
        let replicas: Vec<_> = self.answered.iter().copied().filter(is_between).collect();
        if !replicas.is_empty() {
            return replicas;
        }
        let nodes: Vec<_> = directory.nodes().map(|(node, _)| node).filter(is_between).collect();
        let turn = ((self.silence.as_nanos() / HEARTBEAT.as_nanos()) as usize).checked_rem(nodes.len());
        Vec::from_iter(turn.map(|turn| nodes[turn]))
    }
}

impl Router {
    pub fn new(me: NodeId) -> Self {
        Self { me, routes: Rc::default(), shards: HashMap::default(), changed: Vec::new(), deadline: Moment::NEVER }
    }

    /// The routes, for an engine that starts on this lane.
    pub fn share_routes(&self) -> Rc<RefCell<Routes>> {
        self.routes.clone()
    }

    #[inline]
    pub fn root(&self) -> Option<ShardId> {
        self.routes.borrow().root
    }

    #[inline]
    pub fn set_root(&mut self, root: Option<ShardId>) {
        self.routes.borrow_mut().root = root;
    }

    /// The shard that is thought to own `path`. There is always one once the root shard is known.
    #[inline]
    pub(crate) fn owner(&self, path: &Path) -> Option<ShardId> {
        self.routes.borrow().owner(path)
    }

    /// The shard `from` has said that it does not own `path`, and perhaps which one does.
    pub(crate) fn correct_route(&mut self, from: ShardId, path: &Path, hint: Option<Route>) {
        self.routes.borrow_mut().correct(from, path, hint);
    }

    #[inline]
    pub fn has_changes(&self) -> bool {
        !self.changed.is_empty()
    }

    /// The shards whose senders should send again, and why.
    pub fn take_changes(&mut self) -> Vec<(ShardId, Change)> {
        self.changed.dedup();
        std::mem::take(&mut self.changed)
    }

    /// Where to send an envelope for the engine of `shard`. None while it has no known leader.
    #[inline]
    pub fn address(
        &mut self,
        now: Moment,
        shard: ShardId,
        expects_answer: bool,
        directory: &Directory,
    ) -> Option<Peer> {
        let contact = self.shards.entry(shard).or_insert_with(|| {
            let record = directory.shard(shard);
            Contact {
                term: record.map_or(Term::NONE, |it| it.term),
                leader: record.map(|it| it.leader),
                ..Contact::default()
            }
        });
        contact.last_sent = now;
        if contact.search.is_none() && (expects_answer || contact.leader.is_none()) {
            contact.search = Some(Search::since(now));
            contact.ask_at = if contact.leader.is_some() { now + HEARTBEAT } else { now };
            self.deadline = self.deadline.min(contact.ask_at);
        }
        contact.leader.map(|node| Peer(node, shard.lane()))
    }

    /// An envelope has come from an engine of `shard` at `node`.
    #[inline]
    pub fn hear(&mut self, now: Moment, shard: ShardId, node: NodeId) {
        let contact = self.shards.entry(shard).or_insert_with(|| Contact { leader: Some(node), ..Contact::default() });
        if contact.leader == Some(node) {
            if contact.search.take().is_some() {
                self.routes.borrow_mut().end_silence(shard);
            }
        } else if contact.search.is_none() {
            // It may be the new leader or a deposed one.
            contact.search = Some(Search::since(now));
            contact.last_sent = now;
            contact.ask_at = now;
            self.deadline = now;
        }
    }

    pub(crate) fn silent_for(&self, now: Moment, shard: ShardId) -> Duration {
        let search = self.shards.get(&shard).and_then(|contact| contact.search.as_ref());
        search.map_or(Duration::ZERO, |search| search.engine.silence(now))
    }

    /// The same, but the answers of a leader that is still starting its engine count too.
    pub(crate) fn leaderless_for(&self, now: Moment, shard: ShardId) -> Duration {
        let starting_at = self.shards.get(&shard).and_then(|contact| contact.search.as_ref()?.starting_at);
        self.silent_for(now, shard).min(starting_at.map_or(Duration::MAX, |at| now - at))
    }

    pub(crate) fn longest_silence(&self, now: Moment) -> Duration {
        let searches = self.shards.values().filter_map(|contact| contact.search.as_ref());
        searches.map(|search| search.engine.silence(now)).max().unwrap_or_default()
    }

    /// The term in which the shard's leader is thought to lead.
    #[inline]
    pub(crate) fn term(&self, shard: ShardId) -> Term {
        self.shards.get(&shard).map_or(Term::NONE, |contact| contact.term)
    }

    /// The silent shards of which this node can reach too few replicas for there to be a leader among them.
    pub(crate) fn out_of_reach(&self) -> Vec<ShardId> {
        let is_out = |search: &Search| search.silence >= Silence::Late.after() && !search.most_replicas_answer();
        let out = self.shards.iter().filter(|(_, contact)| contact.search.as_ref().is_some_and(is_out));
        out.map(|(&shard, _)| shard).collect()
    }

    #[inline]
    pub fn leader(&self, shard: ShardId) -> Option<NodeId> {
        self.shards.get(&shard)?.leader
    }

    /// Asks the leader of `shard` for its map, unless that was done a moment ago.
    pub(crate) fn fetch_map(&mut self, now: Moment, shard: ShardId, outbox: &mut Outbox) {
        if let Some(contact) = self.shards.get_mut(&shard)
            && let Some(leader) = contact.leader
            && now >= contact.map_at
        {
            contact.map_at = now + MAP_EVERY;
            outbox.send(Peer(leader, shard.lane()), Envelope::Lookup { shard, with_map: true });
        }
    }

    pub fn handle_leader_info(&mut self, now: Moment, from: NodeId, info: LeaderInfo) {
        let (shard, contact) = (info.shard, self.shards.entry(info.shard).or_default());
        if !info.members.is_empty() {
            contact.members = info.members;
        }
        if let Some(search) = contact.search.as_mut().filter(|search| !search.answered.contains(&from)) {
            search.answered.push(from);
        }
        if info.serving && info.term >= contact.term {
            let is_new = (contact.term, contact.leader) != (info.term, Some(from));
            if is_new {
                self.changed.push((shard, Change::Leader));
            }
            (contact.term, contact.leader) = (info.term, Some(from));
            // A leader on this node goes on answering for a while when both are cut off.
            let is_over = |search: &mut Search| is_new || from != self.me || search.most_replicas_answer();
            if contact.search.take_if(is_over).is_some() {
                self.routes.borrow_mut().end_silence(shard);
            }
        } else if !info.serving && contact.leader == Some(from) {
            // Only a leader's own statement is taken for its term: a follower's may be stale, or that of a failed election.
            contact.leader = None;
            contact.ask_at = now;
            contact.search.get_or_insert(Search::since(now));
            self.deadline = now;
        }
        let is_starting = !info.serving && info.term != Term::NONE && info.term >= contact.term;
        if let Some(search) = contact.search.as_mut().filter(|_| is_starting) {
            search.starting_at = Some(now);
        }
        if let Some(map) = info.map {
            let mut routes = self.routes.borrow_mut();
            if contact.search.is_some() {
                routes.keep_silent_map(shard, &map);
                self.changed.push((shard, Change::Routes));
            }
            routes.learn_map(shard, map);
        }
    }

    /// Takes in the changes of leader that gossip has brought, so that a lane which was not writing to a shard at the
    /// time does not first try a node that may have stopped since.
    pub fn follow(&mut self, directory: &Directory) {
        for (&shard, contact) in &mut self.shards {
            if let Some(record) = directory.shard(shard).filter(|record| record.term > contact.term) {
                (contact.term, contact.leader) = (record.term, Some(record.leader));
                self.changed.push((shard, Change::Leader));
            }
        }
    }

    /// The node's process is gone.
    pub fn handle_refused(&mut self, now: Moment, node: NodeId) {
        for contact in self.shards.values_mut().filter(|contact| contact.leader == Some(node)) {
            contact.leader = None;
            contact.ask_at = now;
            self.deadline = now;
            contact.search.get_or_insert(Search::since(now));
        }
    }

    /// What was lately sent to the node, or by it, may have been lost.
    pub fn handle_new_link(&mut self, node: NodeId) {
        let led_there = self.shards.iter().filter(|(_, contact)| contact.leader == Some(node));
        self.changed.extend(led_there.map(|(&shard, _)| (shard, Change::Leader)));
    }

    /// Whether the echo of a probe from `node` is still awaited.
    pub fn take_echo(&mut self, shard: ShardId, node: NodeId) -> bool {
        let search = self.shards.get_mut(&shard).and_then(|contact| contact.search.as_mut());
        search.is_some_and(|it| !it.answered.contains(&node) && it.probed.take_if(|probed| *probed == node).is_some())
    }

    /// Asks about the shards that are silent, and returns when to look again.
    pub fn poll(&mut self, now: Moment, directory: &Directory, outbox: &mut Outbox) -> Moment {
        if now < self.deadline {
            return self.deadline;
        }
        self.deadline = Moment::NEVER;
        for (&shard, contact) in &mut self.shards {
            if contact.search.take_if(|_| now - contact.last_sent > INTEREST_LASTS).is_some() {
                self.routes.borrow_mut().end_silence(shard);
            }
            let Some(search) = &mut contact.search else { continue };
            if now >= contact.ask_at {
                // A round is late only if this lane stood still, and that is not held against the shard.
                search.engine.excuse_for(now, now - std::mem::replace(&mut contact.ask_at, now + HEARTBEAT));
                let before = std::mem::replace(&mut search.silence, search.engine.silence(now));
                let mut nodes: Vec<NodeId> = contact.members.iter().copied().chain(contact.leader).collect();
                nodes.extend(directory.shard(shard).into_iter().flat_map(|record| record.members.iter().copied()));
                nodes.sort_unstable();
                nodes.dedup();
                search.asked = nodes.len();
                // A busy shard is often silent for one round. A map that was fetched for that lacks what has moved since.
                let has_become_unusual = before < 2 * HEARTBEAT && search.silence >= 2 * HEARTBEAT;
                let with_map = now >= contact.replicas_map_at || has_become_unusual;
                if with_map {
                    contact.replicas_map_at = now + MAP_EVERY;
                }
                for node in nodes {
                    outbox.send(Peer(node, shard.lane()), Envelope::Lookup { shard, with_map });
                }
                if search.silence >= Silence::Late.after()
                    && let Some(leader) = contact.leader.or_else(|| Some(directory.shard(shard)?.leader))
                    && leader != self.me
                    && !search.answered.contains(&leader)
                {
                    search.probed = Some(leader);
                    for via in search.next_relays(self.me, leader, directory) {
                        outbox.send_via(via, Peer(leader, shard.lane()), Signal::Probe(shard));
                    }
                }
            }
            self.deadline = self.deadline.min(contact.ask_at);
        }
        self.deadline
    }
}
