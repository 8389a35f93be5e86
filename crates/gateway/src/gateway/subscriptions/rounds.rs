//! Hands a topic's outputs to its subscribers, in rounds that may take many turns.

use std::time::Duration;

use loom_engine::{Feed, Multicast};
use loom_protocol::NodeMessage;
use loom_units::{HashSet, Moment};

use super::stretch::Stretch;
use super::{ASK_AGAIN_AFTER, Cursor, Subscriber, Topic};
use crate::ConnectionId;
use crate::gateway::client_outbox::ClientOutbox;
use crate::gateway::pacing;

/// For each subscriber, so much of the new outputs is kept for those who are congested.
const KEPT_PER_SUBSCRIBER: usize = 4 << 10;
/// At least so much is kept while a subscriber is catching up, so that it can join the others.
const KEPT_FOR_CATCHING_UP: usize = 512 << 10;
/// New outputs count as flowing for this long after a feed of them.
const FLOW_LASTS: Duration = Duration::from_millis(100);

impl Topic {
    /// Takes in the outputs of a feed, and has a round hand them out.
    pub(super) fn take_outputs(&mut self, now: Moment, feed: Feed) {
        if feed.token == 0 {
            (self.flows_until, self.missed_at) = (now + FLOW_LASTS, None);
        } else if (1..feed.next).contains(&self.next) {
            self.missed_at.get_or_insert(now);
        }
        // An answer overtakes the latest outputs. To ask for those would bring another such answer, for as long as they flow.
        if feed.token == 0 || now >= self.flows_until {
            self.next = self.next.max(feed.next);
        }
        self.current = self.current.max(feed.current);
        if feed.outputs.is_empty() {
            return;
        }
        if feed.token == 0 {
            self.live.trim(0, self.kept_bytes().max(KEPT_FOR_CATCHING_UP));
            self.live.extend(feed);
            self.round_at = self.round_at.min(self.last_round + pacing::period(self.subscribers.len()));
        } else {
            self.fetched = Stretch::default();
            self.fetched.extend(feed);
            self.fetched.seal();
            // All whom it serves have had their turns. Else one who is behind a lagging crowd would wait for a turn of each.
            self.subscribers.sort_by_key(|it| {
                matches!(it.cursor, Cursor::At { n, incarnation } if self.fetched.has(incarnation, n))
                    && Some(it.connection) != self.turn
            });
            self.round_at = now;
        }
    }

    /// Whether to ask for feeds straight from the shard, since some have lately failed to come.
    pub(super) fn shuns_relays(&mut self, now: Moment) -> bool {
        if self.missed_at.take_if(|since| now - *since >= ASK_AGAIN_AFTER).is_some() {
            self.shuns_relays_until = now + Multicast::SHUNNED_FOR;
        }
        now < self.shuns_relays_until
    }

    /// Moves on the subscribers whose next outputs are no longer kept, by this answer. Those who have only been passed over
    /// since the last answer are told how far, so that they would not resume from outputs that are gone.
    pub(super) fn skip_gaps(&mut self, clients: &mut ClientOutbox, feed: &Feed, congested: &HashSet<ConnectionId>) {
        let oldest = feed.incarnation.end.as_ref().map_or(feed.oldest, |end| end.next.min(feed.oldest));
        for Subscriber { connection, cursor, addressee } in &mut self.subscribers {
            if !congested.contains(connection) {
                addressee.tell_of_withheld(clients, *connection, &feed.context);
            }
            if let Cursor::At { n, incarnation } = cursor
                && *n < oldest
                && *incarnation == feed.incarnation.number
                && !congested.contains(connection)
                && !self.live.has(*incarnation, *n)
                && !self.fetched.has(*incarnation, *n)
            {
                *n = oldest;
                clients.send(*connection, NodeMessage::Gap { context: feed.context.clone(), next: oldest });
            }
        }
    }

    pub(super) fn put_hindmost_first(&mut self, congested: &HashSet<ConnectionId>) {
        let cursors = self.subscribers.iter().enumerate().filter_map(|(place, it)| match it.cursor {
            Cursor::At { n, .. } if !congested.contains(&it.connection) => Some((n, place)),
            _ => None,
        });
        if let Some((_, place)) = cursors.min() {
            self.subscribers[..=place].rotate_right(1);
        }
    }

    /// Whether the lane has this output at hand.
    pub(super) fn holds(&self, incarnation: u64, n: u64) -> bool {
        self.live.has(incarnation, n) || self.fetched.has(incarnation, n)
    }

    pub(super) fn begin_round(&mut self) {
        self.round_at = Moment::NEVER;
        self.visited = Some(0);
    }

    /// Goes on with the round while the turn has time, giving each subscriber about `limit` bytes at most. Returns whether
    /// the round is over.
    pub(super) fn visit_some(
        &mut self,
        now: Moment,
        clients: &mut ClientOutbox,
        congested: &HashSet<ConnectionId>,
        limit: usize,
    ) -> bool {
        let visited = self.visited.as_mut().expect("a round is under way");
        if *visited == 0 {
            self.live.seal();
            self.last_round = now;
        }
        while let Some(Subscriber { connection, cursor, addressee }) = self.subscribers.get_mut(*visited) {
            if clients.for_outputs.is_spent() {
                return false;
            }
            *visited += 1;
            let mut bytes = 0;
            if let Cursor::At { n, incarnation } = cursor
                && (congested.is_empty() || !congested.contains(connection))
            {
                for stretch in [&self.fetched, &self.live] {
                    if stretch.has(*incarnation, *n) {
                        bytes += stretch.give(clients, (*connection, addressee), n, limit.saturating_sub(bytes));
                    }
                }
            }
            clients.for_outputs.spend(bytes);
            if bytes >= limit {
                self.round_at = now;
            }
        }
        self.visited = None;
        self.end_round(now, congested);
        true
    }

    /// Drops what nobody needs, and says when the next round is due. A round may have passed somebody over, since
    /// subscribers come, go and change places meanwhile.
    fn end_round(&mut self, now: Moment, congested: &HashSet<ConnectionId>) {
        let (mut wanted, mut kept_bytes, mut needs_fetched) = (u64::MAX, self.kept_bytes(), false);
        for Subscriber { connection, cursor, .. } in &self.subscribers {
            let &Cursor::At { n, incarnation } = cursor else { continue };
            wanted = wanted.min(n);
            if (n >= self.next && incarnation == self.current) || congested.contains(connection) {
                continue;
            }
            if self.live.has(incarnation, n) {
                self.round_at = self.round_at.min(self.last_round + pacing::period(self.subscribers.len()));
                kept_bytes = usize::MAX;
            } else {
                needs_fetched |= self.fetched.has(incarnation, n);
                kept_bytes = kept_bytes.max(KEPT_FOR_CATCHING_UP);
            }
        }
        self.live.trim(wanted, kept_bytes);
        if needs_fetched {
            self.round_at = now;
        } else {
            self.fetched = Stretch::default();
        }
    }

    fn kept_bytes(&self) -> usize {
        self.subscribers.len() * KEPT_PER_SUBSCRIBER
    }
}
