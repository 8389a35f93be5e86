//! Hands a context's outputs to this lane's subscribers.
//!
//! The lane watches each context once, however many subscribe. It owns every subscriber's cursor, and whatever a
//! cursor lacks, after a move, a failover or a slow spell, it asks the shard for. Nothing is queued for anybody.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use loom_engine::{Feed, Message, Route, Watch};
use loom_protocol::{CallError, Encoding, ErrorCode, NodeMessage, Output, Path, Payload};
use loom_units::{HashMap, HashSet, Moment, ShardId};

use super::Desk;
use crate::ConnectionId;
use crate::packet::Letter;

const RENEW_EVERY: Duration = Duration::from_secs(1);
const ASK_AGAIN_AFTER: Duration = Duration::from_millis(300);
/// The wait after a shard has turned the lane away without a better address.
const PAUSE: Duration = Duration::from_millis(5);
/// Longer than any failover. It may be this node that is cut off, so its subscribers are disconnected, and resume
/// elsewhere while their outputs are still kept.
const MAX_SILENCE: Duration = Duration::from_secs(3);
/// New outputs that are kept while a subscriber is catching up, so that it can join the live ones.
const MAX_RECENT: usize = 4096;
/// Once a feed has given this many outputs to subscribers who were behind, the rest of them wait for the next. A dead
/// node's crowd would otherwise be served in one turn, which holds up Raft and fills every connection's buffer at once.
const CATCH_UP_PER_FEED: u64 = 8192;

pub(crate) struct Subscriptions {
    topics: HashMap<Path, Topic>,
    by_connection: HashMap<ConnectionId, HashSet<Path>>,
    congested: HashSet<ConnectionId>,
    /// The connections that the lane is to close.
    pub(crate) stranded: HashSet<ConnectionId>,
    last_token: u64,
    deadline: Moment,
}

#[derive(Default)]
struct Topic {
    /// In the order in which they take turns to say where the shard is to read from.
    subscribers: Vec<Subscriber>,
    /// Whose turn it was last.
    turn: Option<ConnectionId>,
    /// The highest number that is known to have been reached.
    next: u64,
    /// Consecutive.
    recent: VecDeque<Arc<Output>>,
    shard: Option<ShardId>,
    /// The token of the question that is out.
    asked: Option<u64>,
    ask_at: Moment,
    unanswered_since: Option<Moment>,
}

struct Subscriber {
    connection: ConnectionId,
    cursor: Cursor,
}

#[derive(Clone, Copy)]
enum Cursor {
    /// Not confirmed yet. Only the answer to a question asked after the subscription can say what "now" is.
    Starting {
        from: Option<u64>,
        asked: bool,
    },
    At(u64),
}

impl Subscriptions {
    pub(crate) fn new(seed: u64) -> Self {
        let (topics, by_connection, congested, stranded) = Default::default();
        Self { topics, by_connection, congested, stranded, last_token: seed >> 1, deadline: Moment::NEVER }
    }

    pub(crate) fn subscribe(&mut self, now: Moment, connection: ConnectionId, context: Path, from: Option<u64>) {
        let topic = self.topics.entry(context.clone()).or_default();
        if !self.by_connection.entry(connection).or_default().insert(context) {
            topic.subscribers.retain(|subscriber| subscriber.connection != connection);
        }
        topic.subscribers.push(Subscriber { connection, cursor: Cursor::Starting { from, asked: false } });
        if topic.asked.is_none() {
            (topic.ask_at, self.deadline) = (now, now);
        }
    }

    pub(crate) fn unsubscribe(&mut self, connection: ConnectionId, context: &Path) {
        self.by_connection.get_mut(&connection).map(|contexts| contexts.remove(context));
        if let Some(topic) = self.topics.get_mut(context) {
            topic.subscribers.retain(|subscriber| subscriber.connection != connection);
            if topic.subscribers.is_empty() {
                self.topics.remove(context);
            }
        }
    }

    pub(crate) fn handle_close(&mut self, connection: ConnectionId) {
        self.congested.remove(&connection);
        for context in self.by_connection.remove(&connection).into_iter().flatten() {
            self.unsubscribe(connection, &context);
        }
    }

    pub(crate) fn handle_congestion(&mut self, connection: ConnectionId, congested: bool) {
        if congested {
            self.congested.insert(connection);
        } else if self.congested.remove(&connection) {
            for context in self.by_connection.get(&connection).into_iter().flatten() {
                if let Some(topic) = self.topics.get_mut(context).filter(|topic| topic.asked.is_none()) {
                    (topic.ask_at, self.deadline) = Default::default();
                }
            }
        }
    }

    pub(crate) fn handle_feed(&mut self, desk: &mut Desk<'_>, feed: Feed) {
        let Some(topic) = self.topics.get_mut(&feed.context) else { return };
        if topic.asked.take_if(|token| *token == feed.token).is_some() {
            (topic.ask_at, topic.unanswered_since) = (desk.now + RENEW_EVERY, None);
            for connection in topic.confirm(desk, &feed) {
                self.by_connection.get_mut(&connection).map(|contexts| contexts.remove(&feed.context));
            }
        }
        let context = feed.context.clone();
        topic.deliver(desk, feed, &self.congested);
        let is_starting = topic.subscribers.iter().any(|it| matches!(it.cursor, Cursor::Starting { .. }));
        if !is_starting && topic.first_in_need(&self.congested).is_none() {
            topic.recent.clear();
        } else if topic.asked.is_none() {
            topic.ask_at = desk.now;
        }
        self.deadline = self.deadline.min(topic.ask_at);
        if topic.subscribers.is_empty() {
            self.topics.remove(&context);
        }
    }

    pub(crate) fn handle_astray(&mut self, desk: &mut Desk<'_>, from: ShardId, context: &Path, hint: Option<Route>) {
        let Some(topic) = self.topics.get_mut(context).filter(|topic| topic.shard == Some(from)) else { return };
        (topic.asked, topic.ask_at) = (None, if hint.is_some() { desk.now } else { desk.now + PAUSE });
        self.deadline = self.deadline.min(topic.ask_at);
        if hint.is_some() {
            desk.router.routes.borrow_mut().correct(from, context, hint);
        }
    }

    pub(crate) fn handle_change(&mut self, now: Moment, shard: ShardId) {
        for topic in self.topics.values_mut().filter(|topic| topic.shard == Some(shard)) {
            (topic.ask_at, self.deadline) = (now, now);
        }
    }

    /// Asks the questions that are due, and returns when to look again.
    pub(crate) fn poll(&mut self, desk: &mut Desk<'_>) -> Moment {
        if desk.now < self.deadline {
            return self.deadline;
        }
        self.deadline = Moment::NEVER;
        for (context, topic) in &mut self.topics {
            if topic.unanswered_since.take_if(|since| desk.now - *since > MAX_SILENCE).is_some() {
                self.stranded.extend(topic.subscribers.iter().map(|subscriber| subscriber.connection));
            }
            // Renewals that are nearly due go along, so that they come to share packets.
            let early = if topic.asked.is_none() && topic.ask_at - desk.now > 2 * PAUSE {
                RENEW_EVERY / 4
            } else {
                Duration::ZERO
            };
            if desk.now + early >= topic.ask_at {
                self.last_token += 1;
                let from = topic.take_turn(&self.congested);
                topic.ask(desk, Watch { context: context.clone(), token: self.last_token, from });
            }
            self.deadline = self.deadline.min(topic.ask_at);
        }
        self.deadline
    }
}

impl Topic {
    /// The first subscriber who may lack earlier outputs and can take them, and the number that it awaits.
    fn first_in_need(&self, congested: &HashSet<ConnectionId>) -> Option<(ConnectionId, u64)> {
        self.subscribers.iter().find_map(|subscriber| {
            let awaited = match subscriber.cursor {
                Cursor::Starting { from, .. } => from?,
                Cursor::At(n) => (n < self.next).then_some(n)?,
            };
            (!congested.contains(&subscriber.connection)).then_some((subscriber.connection, awaited))
        })
    }

    /// Where to start reading, if anybody is behind. They take turns, since a choice by distance starves some while
    /// others keep arriving. What is read for one also serves all whose cursors lie in it.
    fn take_turn(&mut self, congested: &HashSet<ConnectionId>) -> Option<u64> {
        if let Some(last) = self.turn.take()
            && let Some(place) = self.subscribers.iter().position(|subscriber| subscriber.connection == last)
        {
            self.subscribers[place..].rotate_left(1);
        }
        let (connection, awaited) = self.first_in_need(congested)?;
        self.turn = Some(connection);
        Some(awaited)
    }

    fn ask(&mut self, desk: &mut Desk<'_>, watch: Watch) {
        // A repeated question keeps its token, or a shard that is slower than the repeats would never be heard.
        let is_repeat = self.asked.is_some();
        let watch = Watch { token: *self.asked.get_or_insert(watch.token), ..watch };
        self.ask_at = desk.now + ASK_AGAIN_AFTER;
        self.unanswered_since.get_or_insert(desk.now);
        for subscriber in self.subscribers.iter_mut().filter(|_| !is_repeat) {
            if let Cursor::Starting { asked, .. } = &mut subscriber.cursor {
                *asked = true;
            }
        }
        self.shard = desk.router.routes.borrow().owner(&watch.context);
        if let Some(shard) = self.shard
            && let Some(peer) = desk.router.address(desk.now, shard, true, desk.directory)
        {
            desk.router.post.send(peer, Letter::FromGateway(shard, Message::Watch(Box::new(watch))));
        }
    }

    /// Answers the new subscribers. Returns those who are refused.
    fn confirm(&mut self, desk: &mut Desk<'_>, feed: &Feed) -> Vec<ConnectionId> {
        let mut refused = Vec::new();
        self.subscribers.retain_mut(|subscriber| {
            let Cursor::Starting { from, asked: true } = subscriber.cursor else { return true };
            let (context, next) = (feed.context.clone(), from.unwrap_or(feed.next).max(1));
            subscriber.cursor = Cursor::At(next);
            let message = if feed.exists {
                NodeMessage::Subscribed { context, next }
            } else {
                refused.push(subscriber.connection);
                let error = CallError::new(ErrorCode::NoSuchContext, format!("there is no context {context}"));
                NodeMessage::Error { context: Some(context), error }
            };
            desk.to_clients.push((subscriber.connection, message));
            feed.exists
        });
        refused
    }

    fn deliver(&mut self, desk: &mut Desk<'_>, feed: Feed, congested: &HashSet<ConnectionId>) {
        self.next = self.next.max(feed.next);
        let output = |((stamp, data), n): ((_, serde_bytes::ByteBuf), u64)| {
            let data = Payload { encoding: Encoding::Binary, bytes: data.into_vec() };
            Arc::new(Output { context: feed.context.clone(), n, stamp, data })
        };
        let mut fetched: VecDeque<_> = feed.outputs.into_iter().zip(feed.first..).map(output).collect();
        if feed.token == 0 {
            if self.recent.back().is_some_and(|last| last.n + 1 != feed.first) {
                self.recent.clear();
            }
            self.recent.drain(..self.recent.len().saturating_sub(MAX_RECENT));
            self.recent.append(&mut fetched);
        }
        let (first_live, mut allowance) = (if feed.token == 0 { feed.first } else { feed.next }, CATCH_UP_PER_FEED);
        for Subscriber { connection, cursor } in &mut self.subscribers {
            let Cursor::At(n) = cursor else { continue };
            if (*n < first_live && allowance == 0) || (!congested.is_empty() && congested.contains(connection)) {
                continue;
            }
            if *n < feed.oldest {
                *n = feed.oldest;
                desk.to_clients.push((*connection, NodeMessage::Gap { context: feed.context.clone(), next: *n }));
            }
            let before = *n;
            for outputs in [&fetched, &self.recent] {
                let Some(seen) = outputs.front().and_then(|first| n.checked_sub(first.n)) else { continue };
                for output in outputs.iter().skip(seen as usize) {
                    desk.to_clients.push((*connection, NodeMessage::Output(output.clone())));
                    *n += 1;
                }
            }
            if before < first_live {
                allowance = allowance.saturating_sub(*n - before);
            }
        }
    }
}

#[cfg(test)]
mod tests;
