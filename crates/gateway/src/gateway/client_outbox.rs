//! What the gateway has for its connections, kept until the end of the turn.

use std::cell::RefCell;
use std::rc::Weak;

use compact_str::CompactString;
use loom_protocol::delivery::Delivery;
use loom_protocol::{NodeMessage, Outcome, Reply};
use loom_units::{HashMap, HashSet};

use super::pacing::FeedBudget;
use crate::{ConnectionId, Transport};

/// The `via` and `lane` with which a reply would draw its connection to a context's leader.
pub(super) type LeaderHint = RefCell<(Option<CompactString>, Option<u8>)>;

/// Stands for the node itself, as the client of admin operations.
pub(super) const ADMIN: ConnectionId = ConnectionId(u64::MAX);

#[derive(Default)]
pub(super) struct ClientOutbox {
    messages: Vec<(ConnectionId, NodeMessage)>,
    /// The replies to send again, each so many times, since their calls had duplicates while they were open.
    repeated: Vec<(ConnectionId, NodeMessage, u32)>,
    /// How many old outputs new subscribers have asked for.
    replays: Vec<(ConnectionId, u64)>,
    /// The work that connections have caused beyond what they send and are sent, in bytes.
    charges: Vec<(ConnectionId, usize)>,
    /// Each with the number of `messages` that go before it.
    deliveries: Vec<(usize, ConnectionId, Delivery)>,
    /// What is left of the turn's time for subscriptions, and for mirrors.
    pub(super) for_outputs: FeedBudget,
    pub(super) for_updates: FeedBudget,
    /// For each watcher in a crowd, the hints that its replies go without.
    pub(super) leader_hints: HashMap<ConnectionId, Weak<LeaderHint>>,
    to_hand_over: Vec<(ConnectionId, u8)>,
    to_resume: Vec<ConnectionId>,
    to_close: HashSet<ConnectionId>,
}

impl ClientOutbox {
    #[inline]
    pub(super) fn send(&mut self, connection: ConnectionId, message: NodeMessage) {
        self.messages.push((connection, message));
    }

    /// Sends a reply, and once more for each of its call's duplicates.
    #[inline(always)]
    pub(super) fn reply(&mut self, connection: ConnectionId, reply: Reply, duplicates: u32) {
        self.messages.push((connection, NodeMessage::Reply(reply)));
        if duplicates > 0 || !self.leader_hints.is_empty() {
            self.revise_reply(duplicates);
        }
    }

    fn revise_reply(&mut self, duplicates: u32) {
        let Some((connection, NodeMessage::Reply(reply))) = self.messages.last_mut() else { return };
        if let Some(leader_hint) = self.leader_hints.get(connection).and_then(Weak::upgrade)
            && let (via, lane) = &*leader_hint.borrow()
            && (via, lane) == (&reply.via, &reply.lane)
            && !matches!(reply.outcome, Outcome::Error(_))
        {
            (reply.via, reply.lane) = (None, None);
        }
        if duplicates > 0 && *connection != ADMIN {
            self.repeated.push((*connection, NodeMessage::Reply(reply.clone()), duplicates));
        }
    }

    #[cfg(test)]
    pub(super) fn closes_any(&self) -> bool {
        !self.to_close.is_empty()
    }

    pub(super) fn give_way_to_calls(&mut self) {
        self.for_outputs.give_way();
        self.for_updates.give_way();
    }

    pub(super) fn hand_over(&mut self, connection: ConnectionId, lane: u8) {
        self.to_hand_over.push((connection, lane));
    }

    pub(super) fn deliver(&mut self, connection: ConnectionId, delivery: Delivery) {
        self.deliveries.push((self.messages.len(), connection, delivery));
    }

    pub(super) fn note_replay(&mut self, connection: ConnectionId, outputs: u64) {
        self.replays.push((connection, outputs));
    }

    #[cfg(test)]
    pub(super) fn charged(&self, connection: ConnectionId) -> usize {
        self.charges.iter().filter(|(to, _)| *to == connection).map(|(_, bytes)| bytes).sum()
    }

    /// Counts work against the connection's rate, as if it had sent so many bytes.
    pub(super) fn charge(&mut self, connection: ConnectionId, bytes: usize) {
        if bytes > 0 && connection != ADMIN {
            self.charges.push((connection, bytes));
        }
    }

    /// Has a connection read again, whose reading the gateway had stopped.
    pub(super) fn resume(&mut self, connection: ConnectionId) {
        self.to_resume.push(connection);
    }

    /// Has the connection closed, after the turn's messages. Its clients then try another node.
    pub(super) fn close(&mut self, connection: ConnectionId) {
        assert_ne!(connection, ADMIN, "the driver knows no such connection");
        self.to_close.insert(connection);
    }

    pub(super) fn has_any_for(&self, connection: ConnectionId) -> bool {
        self.messages.iter().any(|&(to, _)| to == connection)
            || self.deliveries.iter().any(|&(_, to, _)| to == connection)
            || self.to_resume.contains(&connection)
            || self.to_close.contains(&connection)
    }

    /// How many messages wait, and so the index that the next one gets.
    #[inline]
    pub(super) fn len(&self) -> usize {
        self.messages.len()
    }

    #[cfg(test)]
    pub(super) fn replayed(&self) -> u64 {
        self.replays.iter().map(|(_, outputs)| outputs).sum()
    }

    pub(super) fn messages(&mut self) -> &mut [(ConnectionId, NodeMessage)] {
        &mut self.messages
    }

    pub(super) fn flush<T: Transport>(&mut self, driver: &mut T, mut admin_reply: impl FnMut(NodeMessage)) {
        self.for_outputs.end_turn();
        self.for_updates.end_turn();
        for (connection, outputs) in self.replays.drain(..) {
            driver.note_replay(connection, outputs);
        }
        for (connection, bytes) in self.charges.drain(..) {
            driver.charge(connection, bytes);
        }
        let mut sent = 0;
        let mut send_up_to = |driver: &mut T, end: usize| {
            for run in self.messages[std::mem::replace(&mut sent, end)..end].chunk_by(|a, b| a.0 == b.0) {
                let (connection, messages) = (run[0].0, run.iter().map(|(_, message)| message));
                match connection {
                    ADMIN => messages.cloned().for_each(&mut admin_reply),
                    _ => driver.send_run(connection, messages),
                }
            }
        };
        for (after, connection, delivery) in self.deliveries.drain(..) {
            send_up_to(driver, after);
            driver.deliver(connection, &delivery);
        }
        send_up_to(driver, self.messages.len());
        self.messages.clear();
        for (connection, reply, times) in self.repeated.drain(..) {
            for _ in 0..times {
                driver.send_client(connection, &reply);
            }
        }
        for (connection, lane) in self.to_hand_over.drain(..) {
            driver.hand_over(connection, lane);
        }
        for connection in self.to_resume.drain(..) {
            driver.resume_client(connection);
        }
        for connection in self.to_close.drain() {
            driver.close_client(connection);
        }
    }
}

#[cfg(test)]
impl ClientOutbox {
    /// Ends a turn, but keeps its messages, with those of its deliveries among them.
    pub(super) fn spell_out_deliveries(&mut self) {
        for (place, connection, delivery) in self.deliveries.drain(..).rev() {
            self.messages.splice(place..place, delivery.to_messages().into_iter().map(|message| (connection, message)));
        }
        (self.for_outputs, self.for_updates) = Default::default();
    }

    pub(super) fn take_messages(&mut self) -> Vec<(ConnectionId, NodeMessage)> {
        std::mem::take(&mut self.messages)
    }

    /// How many messages a flush would send.
    pub(super) fn owed_messages(&self) -> usize {
        self.messages.len() + self.repeated.iter().map(|&(.., times)| times as usize).sum::<usize>()
    }

    pub(super) fn will_resume(&self, connection: ConnectionId) -> bool {
        self.to_resume.contains(&connection)
    }

    pub(super) fn will_close(&self, connection: ConnectionId) -> bool {
        self.to_close.contains(&connection)
    }
}
