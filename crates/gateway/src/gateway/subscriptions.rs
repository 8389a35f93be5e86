//! Hands a context's outputs to this lane's subscribers.
//!
//! The lane watches each context once, however many subscribe. It owns every subscriber's cursor, and whatever a
//! cursor lacks, after a move, a failover or a slow spell, it asks the shard for. Nothing is queued for anybody.
//!
//! A subscription is to one *incarnation*: one context's stay at the path. Every feed says which is the current one.
//! A subscriber to any other is behind in the same way, and is ended once it has had all of its own outputs.

mod addressee;
mod rounds;
mod stretch;

use std::collections::{BTreeSet, VecDeque};
use std::time::Duration;

use loom_engine::{Existence, Feed, FromGateway, Incarnation, Route, Watch};
use loom_protocol::{CallError, ErrorCode, NodeMessage, Path};
use loom_units::{HashMap, HashSet, Moment, ShardId};

pub(super) use self::addressee::Addressee;
use self::stretch::Stretch;
use super::client_outbox::ClientOutbox;
use super::pacing::{Beat, period, visit_bytes};
use super::uplink::Uplink;
use crate::ConnectionId;

const RENEW_EVERY: Duration = Duration::from_secs(1);
const ASK_AGAIN_AFTER: Duration = Duration::from_millis(300);
/// The wait after a shard has turned the lane away without a better address.
const PAUSE: Duration = Duration::from_millis(5);
/// Longer than any failover. It may be this node that is cut off, so its subscribers are sent away, and resume
/// elsewhere while their outputs are still kept.
const MAX_SILENCE: Duration = loom_units::Silence::Stuck.after();
/// They stay if the shard's leader has spoken within this time. It is then only slow, and no other node would do better.
const LEADER_SILENCE: Duration = loom_units::Silence::Down.after();
/// One poll asks the shards for about this much for one connection, or for an output if that is more.
const READ_AHEAD_BYTES: usize = 2 << 20;

/// Each topic has a subscriber, and `by_connection` lists exactly the topics' subscribers.
pub(super) struct Subscriptions {
    topics: HashMap<Path, Topic>,
    by_connection: HashMap<ConnectionId, HashSet<Path>>,
    congested: HashSet<ConnectionId>,
    last_token: u64,
    /// Has each topic at its `due`.
    agenda: BTreeSet<(Moment, Path)>,
    /// Has the topics whose rounds are under way, in the order of their turns.
    rounds: VecDeque<Path>,
    /// What all of the lane's connections may hold in their buffers.
    unsent_bytes: usize,
}

#[derive(Default)]
struct Topic {
    /// In the order in which they take turns to say where the shard is to read from.
    subscribers: Vec<Subscriber>,
    /// Whose turn it was last.
    turn: Option<ConnectionId>,
    /// How many turns have been taken since nobody was behind.
    turns: u64,
    /// The highest number that is known to have been reached.
    next: u64,
    /// The latest incarnation that is known of.
    current: u64,
    /// New outputs that some subscriber lacks, and those of the last answer.
    live: Stretch,
    fetched: Stretch,
    flows_until: Moment,
    /// When an answer told of new outputs, if no feed of any has come since.
    missed_at: Option<Moment>,
    shuns_relays_until: Moment,
    /// How many subscribers the round has visited, if one is under way.
    visited: Option<usize>,
    /// When the last round began, and when the next is due.
    last_round: Moment,
    round_at: Moment,
    due: Moment,
    beat: Beat,
    shard: Option<ShardId>,
    /// The token of the question that is out.
    asked: Option<u64>,
    /// The shard has a new leader, which has not been asked.
    has_new_leader: bool,
    ask_at: Moment,
    unanswered_since: Option<Moment>,
    answered_at: Moment,
    /// The size of the first output in the last answer. The next is likely to have as much, whatever its `rivals`.
    min_feed_bytes: usize,
}

/// What one poll has asked the shards to read for one connection.
#[derive(Default)]
struct Reads {
    count: usize,
    min_bytes: usize,
}

struct Subscriber {
    connection: ConnectionId,
    cursor: Cursor,
    addressee: Addressee,
}

#[derive(Clone, Copy)]
enum Cursor {
    /// Not confirmed yet. Only the answer to a question asked after the subscription can say what "now" is.
    Starting {
        start: Start,
        asked: bool,
    },
    At {
        n: u64,
        incarnation: u64,
    },
}

/// A connection's subscriptions, on their way to another lane.
pub(super) struct Released {
    cursors: Vec<(Path, Cursor, Addressee)>,
    is_congested: bool,
}

/// Where a subscription is to begin, as far as its client has info.
#[derive(Clone, Copy, Debug, Default)]
pub struct Start {
    /// The first output wanted; by default, the next to be emitted.
    pub from: Option<u64>,
    /// Which of the contexts that have lived at the path; by default, the one that `from` belongs to.
    pub incarnation: Option<u64>,
    /// The cluster's number when it gave those, or 0 if the client wants to be told.
    pub cluster: Option<u64>,
}

impl Subscriptions {
    pub(super) fn new(seed: u64, unsent_bytes: usize) -> Self {
        Self {
            topics: HashMap::default(),
            by_connection: HashMap::default(),
            congested: HashSet::default(),
            last_token: seed >> 1,
            agenda: BTreeSet::new(),
            rounds: VecDeque::new(),
            unsent_bytes,
        }
    }

    pub(super) fn subscribe(
        &mut self,
        now: Moment,
        (connection, addressee): (ConnectionId, Addressee),
        context: Path,
        start: Start,
    ) {
        let start = Start { from: start.from.map(|from| from.max(1)), ..start };
        let cursor = Cursor::Starting { start, asked: false };
        self.add(now, context, Subscriber { connection, cursor, addressee }, false);
    }

    /// With `asks_afresh`, the answer to a question that is out is not heeded.
    fn add(&mut self, now: Moment, context: Path, subscriber: Subscriber, asks_afresh: bool) {
        let connection = subscriber.connection;
        let beat = Beat::new(self.topics.len(), self.last_token.wrapping_add(self.topics.len() as u64));
        let new_topic = || Topic { round_at: Moment::NEVER, due: Moment::NEVER, beat, ..Topic::default() };
        let topic = self.topics.entry(context.clone()).or_insert_with(new_topic);
        if !self.by_connection.entry(connection).or_default().insert(context.clone()) {
            topic.subscribers.retain(|subscriber| subscriber.connection != connection);
        }
        topic.subscribers.push(subscriber);
        topic.asked.take_if(|_| asks_afresh);
        if topic.asked.is_none() {
            topic.ask_at = now;
            topic.schedule(&context, &mut self.agenda);
        }
    }

    pub(super) fn unsubscribe(&mut self, connection: ConnectionId, context: &Path) {
        if let Some(contexts) = self.by_connection.get_mut(&connection) {
            contexts.remove(context);
        }
        if let Some(topic) = self.topics.get_mut(context) {
            topic.subscribers.retain(|subscriber| subscriber.connection != connection);
            if topic.subscribers.is_empty() {
                self.agenda.remove(&(topic.due, context.clone()));
                self.topics.remove(context);
            }
        }
    }

    pub(super) fn is_unconfirmed(&self, connection: ConnectionId, context: &Path) -> bool {
        let mut subscribers = self.topics.get(context).into_iter().flat_map(|topic| &topic.subscribers);
        subscribers.any(|it| it.connection == connection && matches!(it.cursor, Cursor::Starting { .. }))
    }

    pub(super) fn count_at(&self, context: &Path) -> usize {
        self.topics.get(context).map_or(0, |topic| topic.subscribers.len())
    }

    pub(super) fn of(&self, connection: ConnectionId) -> Option<&HashSet<Path>> {
        self.by_connection.get(&connection)
    }

    /// Ends the connection's subscriptions, or refuses those that are not confirmed yet.
    pub(super) fn revoke(&mut self, clients: &mut ClientOutbox, connection: ConnectionId, error: &CallError) {
        for context in self.by_connection.remove(&connection).into_iter().flatten() {
            let is_confirmed = !self.is_unconfirmed(connection, &context);
            self.unsubscribe(connection, &context);
            let error = error.clone();
            let message = if is_confirmed {
                NodeMessage::Ended { context, error }
            } else {
                NodeMessage::Error { context: Some(context), error }
            };
            clients.send(connection, message);
        }
    }

    pub(super) fn connections(&self) -> impl Iterator<Item = ConnectionId> {
        self.by_connection.iter().filter(|(_, all)| !all.is_empty()).map(|(&connection, _)| connection)
    }

    /// Disconnects the players who subscribe to the `chosen` contexts. Unlike an end of their subscriptions, that has them ask again.
    pub(super) fn send_players_away(&mut self, clients: &mut ClientOutbox, chosen: impl Fn(&Path) -> bool) {
        let subscribers = self.topics.iter().filter(|(context, _)| chosen(context)).flat_map(|(_, it)| &it.subscribers);
        for connection in BTreeSet::from_iter(subscribers.filter(|it| it.addressee.is_player()).map(|it| it.connection))
        {
            self.handle_close(connection);
            clients.close(connection);
        }
    }

    pub(super) fn handle_close(&mut self, connection: ConnectionId) {
        self.congested.remove(&connection);
        for context in self.by_connection.remove(&connection).into_iter().flatten() {
            self.unsubscribe(connection, &context);
        }
    }

    pub(super) fn release(&mut self, connection: ConnectionId) -> Released {
        let mut cursors = Vec::new();
        for context in self.by_connection.remove(&connection).into_iter().flatten() {
            let subscriber = self.topics[&context].subscribers.iter().find(|it| it.connection == connection);
            let subscriber = subscriber.expect("a listed subscription is in its topic");
            let (cursor, addressee) = (subscriber.cursor, subscriber.addressee.clone());
            self.unsubscribe(connection, &context);
            cursors.push((context, cursor, addressee));
        }
        Released { cursors, is_congested: self.congested.remove(&connection) }
    }

    /// Whatever the cursors have missed on the way is asked for, as after any other delay.
    pub(super) fn adopt(&mut self, now: Moment, connection: ConnectionId, released: Released) {
        for (context, mut cursor, addressee) in released.cursors {
            if let Cursor::Starting { asked, .. } = &mut cursor {
                *asked = false;
            }
            // The answer to a question that is out may be older than what this subscriber has seen, and must not end it.
            self.add(now, context, Subscriber { connection, cursor, addressee }, true);
        }
        if released.is_congested {
            self.congested.insert(connection);
        }
    }

    pub(super) fn handle_congestion(&mut self, connection: ConnectionId, congested: bool) {
        if congested {
            self.congested.insert(connection);
        } else if self.congested.remove(&connection) {
            for context in self.by_connection.get(&connection).into_iter().flatten() {
                let topic = self.topics.get_mut(context).expect("a subscription has a topic");
                // The end of a round also finds out whether the shard must be asked.
                topic.round_at = topic.round_at.min(topic.last_round + period(topic.subscribers.len()));
                topic.schedule(context, &mut self.agenda);
            }
        }
    }

    pub(super) fn handle_feed(&mut self, uplink: &Uplink<'_>, clients: &mut ClientOutbox, feed: Feed) {
        // A shard goes on feeding a lane for a while after its last subscriber has left.
        let Some(topic) = self.topics.get_mut(&feed.context) else { return };
        let (now, context) = (uplink.now(), feed.context.clone());
        if topic.asked.take_if(|token| *token == feed.token).is_some() {
            for gone in topic.handle_answer(uplink, clients, feed, &self.congested) {
                let was_listed = self.by_connection.get_mut(&gone).is_some_and(|all| all.remove(&context));
                assert!(was_listed, "a subscriber is listed under its connection");
            }
        } else {
            let follows = feed.token == 0 && feed.first <= topic.next && feed.current == topic.current;
            topic.take_outputs(now, feed);
            if !follows {
                topic.ask_if_needed(now, &self.congested);
            }
        }
        if topic.subscribers.is_empty() {
            self.agenda.remove(&(topic.due, context.clone()));
            self.topics.remove(&context);
        } else if topic.visited.is_none() && topic.round_at <= now {
            topic.begin_round();
            topic.schedule(&context, &mut self.agenda);
            self.rounds.push_back(context);
            self.hand_out(now, clients);
        } else {
            topic.schedule(&context, &mut self.agenda);
        }
    }

    /// Goes on with the rounds for as long as the turn has time. A crowd's round gives way to the others after each turn.
    fn hand_out(&mut self, now: Moment, clients: &mut ClientOutbox) {
        let limit = visit_bytes(self.unsent_bytes, self.by_connection.len(), self.congested.len());
        while let Some(context) = self.rounds.pop_front_if(|_| !clients.for_outputs.is_spent()) {
            // Its subscribers may have left.
            let Some(topic) = self.topics.get_mut(&context).filter(|topic| topic.visited.is_some()) else { continue };
            if topic.visit_some(now, clients, &self.congested, limit) {
                topic.ask_if_needed(now, &self.congested);
                topic.schedule(&context, &mut self.agenda);
            } else {
                self.rounds.push_back(context);
            }
        }
    }

    pub(super) fn handle_redirect(
        &mut self,
        uplink: &mut Uplink<'_>,
        from: ShardId,
        context: &Path,
        hint: Option<Route>,
    ) {
        // The subscribers may have left, or the lane may have asked another shard since.
        let Some(topic) = self.topics.get_mut(context).filter(|topic| topic.shard == Some(from)) else { return };
        (topic.asked, topic.flows_until) = (None, Moment(0));
        topic.ask_at = if hint.is_some() { uplink.now() } else { uplink.now() + PAUSE };
        topic.schedule(context, &mut self.agenda);
        if hint.is_some() {
            uplink.correct_route(from, context, hint);
        }
    }

    pub(super) fn handle_change(&mut self, now: Moment, shard: ShardId) {
        for (context, topic) in self.topics.iter_mut().filter(|(_, topic)| topic.shard == Some(shard)) {
            (topic.ask_at, topic.flows_until, topic.has_new_leader) = (now, Moment(0), true);
            topic.schedule(context, &mut self.agenda);
        }
    }

    /// Asks the questions that are due, hands out outputs, and returns when to look again.
    #[inline]
    pub(super) fn poll(&mut self, uplink: &mut Uplink<'_>, clients: &mut ClientOutbox) -> Moment {
        let now = uplink.now();
        clients.for_outputs.renew(now);
        if self.next_due() <= now {
            self.poll_topics(uplink, clients);
        }
        if !self.rounds.is_empty() {
            self.hand_out(now, clients);
        }
        if self.rounds.is_empty() { self.next_due().max(now) } else { now }
    }

    fn next_due(&self) -> Moment {
        self.agenda.first().map_or(Moment::NEVER, |(due, _)| *due)
    }

    fn poll_topics(&mut self, uplink: &mut Uplink<'_>, clients: &mut ClientOutbox) {
        let now = uplink.now();
        // A connection can take only so much at once, so each further read for it is smaller than the last.
        let mut reads: HashMap<ConnectionId, Reads> = HashMap::default();
        while self.next_due() <= now {
            let (_, context) = self.agenda.pop_first().expect("it has just been seen");
            let topic = self.topics.get_mut(&context).expect("only a topic is on the agenda");
            topic.due = Moment::NEVER;
            let may_be_cut_off = || topic.shard.is_none_or(|shard| uplink.leaderless_for(shard) > LEADER_SILENCE);
            if topic.unanswered_since.take_if(|since| now - *since > MAX_SILENCE && may_be_cut_off()).is_some() {
                for gone in topic.send_away(clients, &context) {
                    let was_listed = self.by_connection.get_mut(&gone).is_some_and(|all| all.remove(&context));
                    assert!(was_listed, "a subscriber is listed under its connection");
                }
                if topic.subscribers.is_empty() {
                    self.topics.remove(&context);
                    continue;
                }
            }
            if now >= topic.ask_at && topic.would_read_in_vain(now, &reads, &self.congested) {
                topic.ask_at = now + PAUSE;
            } else if now >= topic.ask_at {
                self.last_token += 1;
                let Start { from, incarnation, .. } = topic.take_turn(&self.congested).unwrap_or_default();
                let mut rivals = 0;
                if let Some(connection) = topic.turn {
                    let reads = reads.entry(connection).or_default();
                    rivals = reads.count;
                    reads.count += 1;
                    reads.min_bytes += topic.min_feed_bytes;
                }
                let (token, shuns_relays) = (self.last_token, topic.shuns_relays(now));
                let watch = Watch { context: context.clone(), token, from, incarnation, rivals, shuns_relays };
                topic.ask(uplink, watch);
            }
            if topic.visited.is_none() && topic.round_at <= now {
                topic.begin_round();
                self.rounds.push_back(context.clone());
            }
            topic.schedule(&context, &mut self.agenda);
        }
    }
}

impl Topic {
    /// Has the topic looked at when its next question or round is due.
    fn schedule(&mut self, context: &Path, agenda: &mut BTreeSet<(Moment, Path)>) {
        let at = if self.visited.is_some() { self.ask_at } else { self.ask_at.min(self.round_at) };
        if at < self.due {
            agenda.remove(&(std::mem::replace(&mut self.due, at), context.clone()));
            agenda.insert((at, context.clone()));
        }
    }

    /// Takes in the answer to the latest question. Returns the connections whose subscriptions it has refused or ended.
    fn handle_answer(
        &mut self,
        uplink: &Uplink<'_>,
        clients: &mut ClientOutbox,
        feed: Feed,
        congested: &HashSet<ConnectionId>,
    ) -> Vec<ConnectionId> {
        let now = uplink.now();
        self.ask_at = self.beat.next(uplink.node(), now, RENEW_EVERY);
        self.unanswered_since = None;
        self.answered_at = now;
        self.min_feed_bytes = feed.outputs.first().map_or(0, |(_, data)| data.len());
        // A path that has long been empty has no count, so an answer may lower it.
        if std::mem::replace(&mut self.current, feed.current) > feed.current {
            (self.live, self.fetched) = Default::default();
        }
        let is_vague = matches!(feed.existence, Existence::Unknown) && feed.outputs.is_empty();
        if !self.live.is_empty() {
            // A new subscriber's place may lie in those outputs.
            self.round_at = self.round_at.min(self.last_round + period(self.subscribers.len()));
        }
        let mut gone = self.confirm(clients, &feed, uplink);
        self.skip_gaps(clients, &feed, congested);
        gone.extend(self.end(clients, &feed.context, &feed.incarnation));
        self.take_outputs(now, feed);
        self.ask_if_needed(if is_vague { now + PAUSE } else { now }, congested);
        gone
    }

    /// Has the shard asked at this moment, if a subscriber is new or lacks what the lane does not hold.
    fn ask_if_needed(&mut self, at: Moment, congested: &HashSet<ConnectionId>) {
        if self.asked.is_none() && (self.is_any_starting() || self.first_in_need(congested).is_some()) {
            self.ask_at = self.ask_at.min(at);
        }
    }

    fn is_any_starting(&self) -> bool {
        self.subscribers.iter().any(|it| matches!(it.cursor, Cursor::Starting { .. }))
    }

    /// Whether a question had better wait: the last answer has not all been handed out, or this one could only bring more than
    /// its connection can take. One that is out, or that the lease needs, never waits.
    fn would_read_in_vain(
        &self,
        now: Moment,
        reads: &HashMap<ConnectionId, Reads>,
        congested: &HashSet<ConnectionId>,
    ) -> bool {
        let is_full = |connection| reads.get(&connection).is_some_and(|it| it.min_bytes >= READ_AHEAD_BYTES);
        self.asked.is_none()
            && now < self.answered_at + RENEW_EVERY
            && (!self.fetched.is_empty()
                || !self.is_any_starting() && self.first_in_need(congested).is_some_and(|(it, _)| is_full(it)))
    }

    /// The first subscriber that the shard is to be asked about, and its place. It is a new one that has named a place,
    /// or one that lacks earlier outputs or its end and can take them.
    fn first_in_need(&self, congested: &HashSet<ConnectionId>) -> Option<(ConnectionId, Start)> {
        self.subscribers.iter().find_map(|&Subscriber { connection, cursor, .. }| match cursor {
            Cursor::Starting { start, .. } if start.from.is_some() => Some((connection, start)),
            Cursor::At { n, incarnation }
                if (n < self.next || incarnation != self.current)
                    && !self.holds(incarnation, n)
                    && !congested.contains(&connection) =>
            {
                Some((connection, Start { from: Some(n), incarnation: Some(incarnation), cluster: None }))
            }
            _ => None,
        })
    }

    /// Where to start reading, if anybody is behind. They take turns, since a choice by distance starves some while
    /// others keep arriving. What is read for one also serves all whose cursors lie in it.
    fn take_turn(&mut self, congested: &HashSet<ConnectionId>) -> Option<Start> {
        if let Some(last) = self.turn.take()
            && let Some(place) = self.subscribers.iter().position(|subscriber| subscriber.connection == last)
        {
            self.subscribers[place..].rotate_left(1);
        }
        // With equal turns, groups that are behind would stay apart, and together gain nothing on a hot room. So after the first
        // two, three turns in four are the hindmost's, who thus joins the group before it.
        if self.turns >= 2 && self.turns % 4 != 1 && self.fetched.is_empty() {
            self.put_hindmost_first(congested);
        }
        let needed = self.first_in_need(congested);
        if needed.is_none() {
            self.turns = 0;
        }
        let (connection, awaited) = needed.filter(|_| self.fetched.is_empty())?;
        self.turns += 1;
        self.turn = Some(connection);
        Some(awaited)
    }

    fn ask(&mut self, uplink: &mut Uplink<'_>, watch: Watch) {
        // A repeated question keeps its token, or a shard that is slower than the repeats would never be heard.
        let is_repeat = self.asked.is_some();
        let watch = Watch { token: *self.asked.get_or_insert(watch.token), ..watch };
        self.ask_at = uplink.now() + ASK_AGAIN_AFTER;
        self.unanswered_since.get_or_insert(uplink.now());
        for subscriber in self.subscribers.iter_mut().filter(|_| !is_repeat) {
            if let Cursor::Starting { asked, .. } = &mut subscriber.cursor {
                *asked = true;
            }
        }
        let asked_before = std::mem::replace(&mut self.shard, uplink.owner(&watch.context));
        let is_news = std::mem::take(&mut self.has_new_leader) || self.shard != asked_before;
        match self.shard {
            Some(shard) if is_news => uplink.send(shard, FromGateway::Watch(Box::new(watch))),
            Some(shard) => uplink.repeat(shard, FromGateway::Watch(Box::new(watch))),
            None => {}
        }
    }

    /// Has the subscribers ask elsewhere. Returns those that are put off, and keep their connections.
    ///
    /// Those are the ones that have never been served here, and choose their nodes by themselves. If the whole cluster is silent, they
    /// will want to wait at one node. Any other is disconnected.
    fn send_away(&mut self, clients: &mut ClientOutbox, context: &Path) -> Vec<ConnectionId> {
        let may_stay = |it: &mut Subscriber| it.addressee.is_guided && matches!(it.cursor, Cursor::Starting { .. });
        let put_off = Vec::from_iter(self.subscribers.extract_if(.., may_stay).map(|it| it.connection));
        let error =
            CallError::new(ErrorCode::Unavailable, "this node can't reach a leader among the context's replicas");
        for &connection in &put_off {
            clients.send(connection, NodeMessage::Error { context: Some(context.clone()), error: error.clone() });
        }
        self.subscribers.iter().for_each(|it| clients.close(it.connection));
        put_off
    }

    /// Answers the new subscribers for whom this answer tells enough. Returns those who are refused.
    fn confirm(&mut self, clients: &mut ClientOutbox, feed: &Feed, uplink: &Uplink<'_>) -> Vec<ConnectionId> {
        let (mut refused, cluster) = (Vec::new(), uplink.cluster_number());
        self.subscribers.retain_mut(|subscriber| {
            let Cursor::Starting { start, asked: true } = subscriber.cursor else { return true };
            let Some(incarnation) = start.resolve(feed) else { return true };
            let (context, next) = (feed.context.clone(), start.from.unwrap_or(feed.next));
            // An incarnation that has ended is confirmed too, since its subscriber may lack its last outputs.
            match &feed.existence {
                _ if start.cluster.is_some_and(|its| its != 0 && its != cluster) => {
                    let subscribed =
                        NodeMessage::Subscribed { context: context.clone(), next, incarnation, cluster: start.cluster };
                    clients.send(subscriber.connection, subscribed);
                    clients.send(subscriber.connection, NodeMessage::Ended { context, error: numbered_afresh() });
                    refused.push(subscriber.connection);
                    false
                }
                Existence::Unknown if incarnation == feed.current => true,
                Existence::Missing(moved_to) if incarnation == feed.current => {
                    let error = no_such_context(&context, moved_to.clone());
                    clients.send(subscriber.connection, NodeMessage::Error { context: Some(context), error });
                    refused.push(subscriber.connection);
                    false
                }
                _ => {
                    subscriber.cursor = Cursor::At { n: next, incarnation };
                    subscriber.addressee.live_from = feed.next;
                    let cluster = start.cluster.map(|_| cluster);
                    clients
                        .send(subscriber.connection, NodeMessage::Subscribed { context, next, incarnation, cluster });
                    true
                }
            }
        });
        refused
    }

    /// Ends the subscriptions to `ended` that have had all of its outputs, and returns their connections.
    ///
    /// Only the answer to the latest question may do this. An older one may call an incarnation unknown that has
    /// begun since.
    fn end(&mut self, clients: &mut ClientOutbox, context: &Path, ended: &Incarnation) -> Vec<ConnectionId> {
        let Some(end) = &ended.end else { return Vec::new() };
        let is_done = |subscriber: &mut Subscriber| match subscriber.cursor {
            Cursor::At { n, incarnation } => incarnation == ended.number && n >= end.next,
            Cursor::Starting { .. } => false,
        };
        let done: Vec<_> = self.subscribers.extract_if(.., is_done).map(|subscriber| subscriber.connection).collect();
        let error = no_such_context(context, end.moved_to.clone());
        for &connection in &done {
            clients.send(connection, NodeMessage::Ended { context: context.clone(), error: error.clone() });
        }
        done
    }
}

impl Start {
    /// The incarnation that is meant, if this answer tells.
    fn resolve(self, feed: &Feed) -> Option<u64> {
        match (self.incarnation, self.from) {
            (Some(incarnation), _) => Some(incarnation),
            (None, Some(from)) if feed.incarnation.contains(from) => Some(feed.incarnation.number),
            (None, Some(from)) if from < feed.next && feed.current > 0 => None,
            (None, _) => Some(feed.current),
        }
    }
}

fn numbered_afresh() -> CallError {
    CallError::new(ErrorCode::NoSuchContext, "outputs have been numbered afresh, by another cluster")
}

fn no_such_context(context: &Path, moved_to: Option<Path>) -> CallError {
    let why = match &moved_to {
        Some(path) => format!("{context} has moved to {path}"),
        None => format!("there is no context {context}"),
    };
    CallError { moved_to: moved_to.map(Box::new), ..CallError::new(ErrorCode::NoSuchContext, why) }
}

#[cfg(test)]
mod tests;
