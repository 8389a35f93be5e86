//! Gets envelopes to the node that leads a shard, and finds the new one when that changes.
//!
//! The directory is the first guess. When a shard's leader refuses connections, says that it does not lead, or is
//! silent, all the shard's replicas are asked. Each remembers who asked, and the one that wins the election tells them.
//! If most of them don't answer either, it is this node that is cut off, and its clients had better go elsewhere.
//! If only the leader does not answer, there may be a way round to it.
//! Envelopes are not kept meanwhile: their senders are told of the new leader, and send what is still open again.
//!
//! Lookups compete for the network with the elections that they wait for. So each round of them is [rationed](Ration), however
//! many shards are silent, and is free only if most replicas answer it promptly. Gossip tells of new leaders too.

use std::cell::RefCell;
use std::cmp::Reverse;
use std::collections::BinaryHeap;
use std::rc::Rc;
use std::time::Duration;

use loom_cluster::Directory;
use loom_engine::{RetiredShards, Route, Routes};
use loom_protocol::Path;
use loom_units::{HEARTBEAT, HashMap, Moment, NodeId, Ration, ShardId, Silence, Term, Try};

use super::search::{FalseAlarms, Round, Search};
use crate::network::outbox::Outbox;
use crate::network::packet::{Envelope, LeaderInfo, Peer, Signal};

/// A shard that nothing has been sent to for this long is no longer searched for.
const INTEREST_LASTS: Duration = Duration::from_secs(2);
/// A redirect has the shard's whole map fetched, at most this often, so that its other routes are known beforehand.
const MAP_EVERY: Duration = Duration::from_secs(1);
/// This is enough for all the shards of a large node that has failed.
const ROUNDS_IN_A_BURST: u32 = 32;
/// Repeats that are answered are free, so few need to be open at once.
const REPEATS_IN_A_BURST: u32 = 8;
/// With its answers and probes a round is about a dozen messages, and a whole idle node sends 140 a second.
const ROUND_PRICE: Duration = Duration::from_millis(750);

pub struct Router {
    me: NodeId,
    /// Shared with the lane's engines, which use and correct the same guesses.
    routes: Rc<RefCell<Routes>>,
    shards: HashMap<ShardId, Contact>,
    /// Shards whose senders should send again: they have a new leader, or there are new routes past them.
    changed: Vec<(ShardId, Change)>,
    looks: Looks,
    /// The shards that wait for a round.
    rounds: Ration<ShardId>,
    rounds_made: u64,
    false_alarms: FalseAlarms,
    /// When a replica on another node last answered.
    answered_at: Moment,
}

/// When to look at each search, soonest first. Most end long before that, and leave their entries for the next.
#[derive(Default)]
struct Looks(BinaryHeap<Reverse<(Moment, ShardId)>>);

impl Looks {
    #[inline]
    fn plan(&mut self, shard: ShardId, contact: &mut Contact, at: Moment) {
        contact.look_at = at;
        if contact.listed_at.is_none_or(|listed| at < listed) {
            contact.listed_at = Some(at);
            self.0.push(Reverse((at, shard)));
        }
    }

    /// Has the shard's replicas asked as soon as may be, since its lead may have changed.
    fn hurry(&mut self, now: Moment, shard: ShardId, contact: &mut Contact) {
        contact.search.get_or_insert(Search::since(now)).note_news(now);
        self.plan(shard, contact, now);
    }

    fn first(&self) -> Option<(Moment, ShardId)> {
        self.0.peek().map(|first| first.0)
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Change {
    Leader,
    Routes,
    /// The way to its leader. What was lately sent there, or from there, may have been lost.
    Link,
}

#[derive(Default)]
struct Contact {
    term: Term,
    leader: Option<NodeId>,
    members: Vec<NodeId>,
    search: Option<Search>,
    round: Round,
    /// When to look at the search, and the time of its entry in [`Looks`], which may be earlier.
    look_at: Moment,
    listed_at: Option<Moment>,
    last_sent: Moment,
    /// When its leader may next be asked for its map, and when its replicas. The one must not put off the other: calls
    /// whose stale routes lead through a silent shard are waiting for that map.
    map_at: Moment,
    replicas_map_at: Moment,
}

impl Router {
    pub fn new(me: NodeId) -> Self {
        let (routes, shards, changed, looks, rounds_made, answered_at) = Default::default();
        Self {
            me,
            routes,
            shards,
            changed,
            looks,
            rounds: Ration::new(ROUNDS_IN_A_BURST, ROUND_PRICE).with_further_burst(REPEATS_IN_A_BURST),
            rounds_made,
            false_alarms: FalseAlarms::default(),
            answered_at,
        }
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
    pub fn owner(&self, path: &Path) -> Option<ShardId> {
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
            let search = contact.search.insert(Search::since(now));
            let mut first_look = now;
            if contact.leader.is_some() {
                search.delay = self.false_alarms.delay(now);
                first_look = now + HEARTBEAT + search.delay / 2;
            }
            self.looks.plan(shard, contact, first_look);
        }
        contact.leader.map(|node| Peer(node, shard.lane()))
    }

    /// An envelope has come from an engine of `shard` at `node`.
    #[inline]
    pub fn hear(&mut self, now: Moment, shard: ShardId, node: NodeId) {
        let contact = self.shards.entry(shard).or_insert_with(|| Contact { leader: Some(node), ..Contact::default() });
        if contact.leader == Some(node) {
            if let Some(search) = contact.search.take() {
                self.false_alarms.note(now, &search);
                self.routes.borrow_mut().end_silence(shard);
            }
        } else if let Some(search) = &mut contact.search {
            search.note_news(now);
        } else {
            // It may be the new leader or a deposed one.
            contact.last_sent = now;
            self.looks.hurry(now, shard, contact);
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

    /// Whether the node has answered the present search for the shard's leader.
    pub(crate) fn has_answered(&self, shard: ShardId, node: NodeId) -> bool {
        self.shards.get(&shard).and_then(|it| it.search.as_ref()).is_some_and(|it| it.answered.contains(&node))
    }

    /// The term in which the shard's leader is thought to lead.
    #[inline]
    pub(crate) fn term(&self, shard: ShardId) -> Term {
        self.shards.get(&shard).map_or(Term::NONE, |contact| contact.term)
    }

    /// Whether the shard is silent, and this node can reach too few of its replicas for there to be a leader among them.
    pub(crate) fn is_out_of_reach(&self, shard: ShardId) -> bool {
        self.shards.get(&shard).is_some_and(|contact| self.is_out(contact))
    }

    /// A shard that still waits for its first round is judged by how the others' replicas answer.
    fn is_out(&self, contact: &Contact) -> bool {
        let late = contact.search.as_ref().filter(|search| search.silence >= Silence::Late.after() + search.delay);
        late.is_some_and(|it| if it.rounds == 0 { self.answered_at <= it.began } else { !it.most_replicas_answer() })
    }

    /// How many rounds of lookups the lane has made.
    pub fn rounds_made(&self) -> u64 {
        self.rounds_made
    }

    /// How many searches wait for a round that the lane can't afford yet.
    pub fn rounds_waiting(&self) -> usize {
        self.rounds.waiting()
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
        if let Some(paid_as) = contact.round.note_answer(now, from) {
            self.rounds.refund(paid_as, 1);
        }
        if from != self.me {
            self.answered_at = now;
        }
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
            if let Some(search) = contact.search.take_if(is_over) {
                if !is_new {
                    self.false_alarms.note(now, &search);
                }
                self.routes.borrow_mut().end_silence(shard);
            }
        } else if !info.serving && contact.leader == Some(from) {
            // Only a leader's own statement is taken for its term: a follower's may be stale, or that of a failed election.
            contact.leader = None;
            self.looks.hurry(now, shard, contact);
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

    /// Whatever was sent to these shards is to be sent again, by way of the root shard.
    pub fn forget_retired(&mut self, retired: &RetiredShards) {
        self.routes.borrow_mut().pass_by_retired(retired);
        self.looks.0.retain(|Reverse((_, shard))| !retired.contains(shard));
        for &shard in retired.iter().filter(|&shard| self.shards.remove(shard).is_some()) {
            self.rounds.withdraw(shard);
            self.changed.push((shard, Change::Leader));
        }
    }

    /// The node's process is gone.
    pub fn handle_refused(&mut self, now: Moment, node: NodeId) {
        for (&shard, contact) in self.shards.iter_mut().filter(|(_, contact)| contact.leader == Some(node)) {
            contact.leader = None;
            self.looks.hurry(now, shard, contact);
        }
    }

    /// What was lately sent to the node, or by it, may have been lost.
    pub fn handle_new_link(&mut self, node: NodeId) {
        let led_there = self.shards.iter().filter(|(_, contact)| contact.leader == Some(node));
        self.changed.extend(led_there.map(|(&shard, _)| (shard, Change::Link)));
    }

    /// Whether the echo of a probe from `node` is still awaited.
    pub fn take_echo(&mut self, shard: ShardId, node: NodeId) -> bool {
        let search = self.shards.get_mut(&shard).and_then(|contact| contact.search.as_mut());
        search.is_some_and(|it| it.probed.take_if(|probed| *probed == node).is_some())
    }

    /// Whether the shard is late, and `node` has not answered the search for its leader.
    pub fn is_unheard(&self, shard: ShardId, node: NodeId) -> bool {
        let search = self.shards.get(&shard).and_then(|contact| contact.search.as_ref());
        search.is_some_and(|it| it.silence >= Silence::Late.after() && !it.answered.contains(&node))
    }

    /// Asks about the shards that are silent, and returns when to look again.
    pub fn poll(&mut self, now: Moment, directory: &Directory, outbox: &mut Outbox) -> Moment {
        if self.looks.first().is_some_and(|(at, _)| at <= now) {
            self.take_looks(now);
        }
        while let Some((shard, paid_as)) = self.rounds.grant(now) {
            self.ask(now, shard, paid_as, directory, outbox);
        }
        self.rounds.deadline().min(self.looks.first().map_or(Moment::NEVER, |(at, _)| at))
    }

    /// Looks at the searches that are due. It drops the entries of ended ones early, so that none wakes the lane for nothing.
    fn take_looks(&mut self, now: Moment) {
        while let Some((at, shard)) = self.looks.first() {
            let contact = self.shards.get_mut(&shard).expect("no contact is forgotten");
            if at > now && at == contact.look_at && contact.search.is_some() {
                return;
            }
            self.looks.0.pop();
            if contact.listed_at.take_if(|listed| *listed == at).is_none() {
                continue;
            }
            if contact.search.take_if(|_| now - contact.last_sent > INTEREST_LASTS).is_some() {
                self.routes.borrow_mut().end_silence(shard);
            }
            let Some(search) = &mut contact.search else {
                self.rounds.withdraw(shard);
                continue;
            };
            if now >= contact.look_at {
                // A look is late only if this lane stood still, and that is not held against the shard.
                search.engine.excuse_for(now, now - contact.look_at);
                search.silence = search.engine.silence(now);
                if search.wants_round(now, &contact.round) {
                    self.rounds.request(shard, search.next_try(&contact.round));
                }
                // The searches that get no round all look again together, which saves turns.
                let beat = HEARTBEAT.as_nanos() as u64;
                contact.look_at = search.next_look(now, Moment((now.0 / beat + 1) * beat));
            }
            self.looks.plan(shard, contact, contact.look_at);
        }
    }

    /// Makes a round.
    fn ask(&mut self, now: Moment, shard: ShardId, paid_as: Try, directory: &Directory, outbox: &mut Outbox) {
        let contact = self.shards.get_mut(&shard).expect("no contact is forgotten");
        let Some(search) = &mut contact.search else { return self.rounds.refund(paid_as, 1) };
        let mut nodes: Vec<NodeId> = contact.members.iter().copied().chain(contact.leader).collect();
        nodes.extend(directory.shard(shard).into_iter().flat_map(|record| record.members.iter().copied()));
        nodes.sort_unstable();
        nodes.dedup();
        if search.is_wary() && contact.leader.is_some() {
            nodes.retain(|&node| Some(node) != contact.leader);
            nodes = Vec::from_iter(nodes.into_iter().min_by_key(|node| node.0 ^ self.me.0));
        }
        let with_map = now >= contact.replicas_map_at || search.lacks_map();
        if with_map {
            (contact.replicas_map_at, search.has_asked_for_map) = (now + MAP_EVERY, true);
        }
        for &node in &nodes {
            outbox.send(Peer(node, shard.lane()), Envelope::Lookup { shard, with_map });
        }
        if search.silence >= Silence::Late.after()
            && let Some(leader) = contact.leader.or_else(|| Some(directory.shard(shard)?.leader))
            && leader != self.me
            && !search.answered.contains(&leader)
        {
            search.probed = Some(leader);
            for via in search.next_relays(&contact.round, [self.me, leader], directory) {
                outbox.send_via(via, Peer(leader, shard.lane()), Signal::Probe(shard));
            }
        }
        contact.round = search.begin_round(now, nodes.len(), paid_as);
        let look_at = search.next_look(now, now + HEARTBEAT);
        self.looks.plan(shard, contact, look_at);
        if nodes.is_empty() {
            self.rounds.refund(paid_as, 1);
        } else {
            self.rounds_made += 1;
        }
    }
}
