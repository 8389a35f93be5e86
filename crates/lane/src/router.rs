//! Gets letters to the node that leads a shard, and finds the new one when that changes.
//!
//! The directory is the first guess. When a shard's leader refuses connections, says that it does not lead, or is
//! silent, all the shard's copies are asked. Each remembers who asked, and the one that wins the election tells them.
//! Letters are not kept meanwhile: their senders are told of the new leader, and send what is still open again.

use std::cell::RefCell;
use std::rc::Rc;
use std::time::Duration;

use loom_cluster::Directory;
use loom_engine::Routes;
use loom_units::{HashMap, Moment, NodeId, ShardId};

use crate::packet::{Letter, Peer, Whereabouts};
use crate::post::Post;

/// A shard that owes an answer may be silent this long before its copies are asked, and they are asked this often.
const SILENCE: Duration = Duration::from_millis(100);
/// A shard that nothing has been sent to for this long is no longer searched for.
const INTEREST_LASTS: Duration = Duration::from_secs(2);
/// A redirect has the shard's whole map fetched, at most this often, so that its other routes are known beforehand.
const MAP_EVERY: Duration = Duration::from_secs(1);

pub(crate) struct Router {
    pub(crate) routes: Rc<RefCell<Routes>>,
    pub(crate) post: Post,
    shards: HashMap<ShardId, Contact>,
    /// Shards whose senders should send again: they have a new leader, or there are new routes past them.
    pub(crate) changed: Vec<(ShardId, Change)>,
    /// When the next shard's silence gets too long.
    deadline: Moment,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Change {
    Leader,
    Routes,
}

#[derive(Default)]
struct Contact {
    term: u64,
    leader: Option<NodeId>,
    members: Vec<NodeId>,
    /// Since when it has owed an answer without a sign of its engine.
    silent_since: Option<Moment>,
    ask_at: Moment,
    last_sent: Moment,
    map_at: Moment,
}

impl Router {
    pub(crate) fn new(post: Post) -> Self {
        Self { routes: Rc::default(), post, shards: HashMap::default(), changed: Vec::new(), deadline: Moment::NEVER }
    }

    /// Where to send a letter for the engine of `shard`. None while it has no known leader.
    #[inline]
    pub(crate) fn address(
        &mut self,
        now: Moment,
        shard: ShardId,
        expects_answer: bool,
        directory: &Directory,
    ) -> Option<Peer> {
        let contact = self.shards.entry(shard).or_insert_with(|| {
            let record = directory.shard(shard);
            Contact { term: record.map_or(0, |it| it.term), leader: record.map(|it| it.leader), ..Contact::default() }
        });
        contact.last_sent = now;
        if contact.silent_since.is_none() && (expects_answer || contact.leader.is_none()) {
            contact.silent_since = Some(now);
            contact.ask_at = if contact.leader.is_some() { now + SILENCE } else { now };
            self.deadline = self.deadline.min(contact.ask_at);
        }
        contact.leader.map(|node| Peer(node, shard.lane()))
    }

    /// A letter has come from an engine of `shard` at `node`.
    #[inline]
    pub(crate) fn hear(&mut self, now: Moment, shard: ShardId, node: NodeId) {
        let contact = self.shards.entry(shard).or_insert_with(|| Contact { leader: Some(node), ..Contact::default() });
        if contact.leader == Some(node) {
            contact.silent_since = None;
        } else if contact.silent_since.is_none() {
            // It may be the new leader or a deposed one.
            (contact.silent_since, contact.last_sent, contact.ask_at, self.deadline) = (Some(now), now, now, now);
        }
    }

    pub(crate) fn silent_for(&self, now: Moment, shard: ShardId) -> Duration {
        self.shards.get(&shard).and_then(|contact| contact.silent_since).map_or(Duration::ZERO, |since| now - since)
    }

    pub(crate) fn leader(&self, shard: ShardId) -> Option<NodeId> {
        self.shards.get(&shard)?.leader
    }

    /// `shard` has redirected a call.
    pub(crate) fn want_map(&mut self, now: Moment, shard: ShardId) {
        if let Some(contact @ Contact { leader: Some(_), .. }) =
            self.shards.get_mut(&shard).filter(|it| now >= it.map_at)
        {
            contact.map_at = now + MAP_EVERY;
            contact
                .leader
                .into_iter()
                .for_each(|node| self.post.send(Peer(node, shard.lane()), Letter::Lookup { shard, with_map: true }));
        }
    }

    pub(crate) fn handle_whereabouts(&mut self, now: Moment, from: NodeId, said: Whereabouts) {
        let (shard, contact) = (said.shard, self.shards.entry(said.shard).or_default());
        if !said.members.is_empty() {
            contact.members = said.members;
        }
        if said.serving && said.term >= contact.term {
            if (contact.term, contact.leader) != (said.term, Some(from)) {
                self.changed.push((shard, Change::Leader));
            }
            (contact.term, contact.leader, contact.silent_since) = (said.term, Some(from), None);
        } else if !said.serving && contact.leader == Some(from) {
            // Only a leader's own word is taken for its term: a follower's may be stale, or that of a failed election.
            contact.leader = None;
            contact.ask_at = now;
            contact.silent_since.get_or_insert(now);
            self.deadline = now;
        }
        if let Some(map) = said.map {
            self.routes.borrow_mut().learn_map(shard, map);
            if contact.silent_since.is_some() {
                self.changed.push((shard, Change::Routes));
            }
        }
    }

    /// Takes in the changes of leader that gossip has brought, so that a lane which was not writing to a shard at the
    /// time does not first try a node that may have stopped since.
    pub(crate) fn follow(&mut self, directory: &Directory) {
        for (&shard, contact) in &mut self.shards {
            if let Some(record) = directory.shard(shard).filter(|record| record.term > contact.term) {
                (contact.term, contact.leader) = (record.term, Some(record.leader));
                self.changed.push((shard, Change::Leader));
            }
        }
    }

    /// The node's process is gone.
    pub(crate) fn handle_refused(&mut self, now: Moment, node: NodeId) {
        for contact in self.shards.values_mut().filter(|contact| contact.leader == Some(node)) {
            (contact.leader, contact.ask_at, self.deadline) = (None, now, now);
            contact.silent_since.get_or_insert(now);
        }
    }

    /// What was lately sent to the node, or by it, may have been lost.
    pub(crate) fn handle_new_link(&mut self, node: NodeId) {
        let led_there = self.shards.iter().filter(|(_, contact)| contact.leader == Some(node));
        self.changed.extend(led_there.map(|(&shard, _)| (shard, Change::Leader)));
    }

    /// Asks about the shards that are silent, and returns when to look again.
    pub(crate) fn poll(&mut self, now: Moment, directory: &Directory) -> Moment {
        if now < self.deadline {
            return self.deadline;
        }
        self.deadline = Moment::NEVER;
        for (&shard, contact) in self.shards.iter_mut().filter(|(_, contact)| contact.silent_since.is_some()) {
            if now - contact.last_sent > INTEREST_LASTS {
                contact.silent_since = None;
                continue;
            }
            if now >= contact.ask_at {
                contact.ask_at = now + SILENCE;
                let mut nodes: Vec<NodeId> = contact.members.iter().copied().chain(contact.leader).collect();
                nodes.extend(directory.shard(shard).into_iter().flat_map(|record| record.members.iter().copied()));
                nodes.sort_unstable();
                nodes.dedup();
                let with_map = now >= contact.map_at;
                if with_map {
                    contact.map_at = now + MAP_EVERY;
                }
                nodes
                    .into_iter()
                    .for_each(|node| self.post.send(Peer(node, shard.lane()), Letter::Lookup { shard, with_map }));
            }
            self.deadline = self.deadline.min(contact.ask_at);
        }
        self.deadline
    }
}
