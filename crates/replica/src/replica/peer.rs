//! What a leader knows of one follower, and how much it may send there.

use std::collections::VecDeque;

use loom_units::{Moment, NodeId};

use super::snapshot::Outgoing;
use crate::message::Ack;

pub(super) struct Peer {
    pub(super) node: NodeId,
    /// Its disk holds the leader's log up to here.
    pub(super) matched: u64,
    /// The first entry that has not been sent.
    pub(super) next: u64,
    /// Whether `next` is a guess, to be confirmed by a heartbeat before entries follow.
    pub(super) is_probing: bool,
    pub(super) rejoin: Rejoin,
    pub(super) snapshot: Option<Outgoing>,
    /// How much of its latest snapshot it was sent, until it has caught up with the log that follows that.
    pub(super) snapshot_bytes: Option<u64>,
    /// When it last answered in this term. That shows the link to work both ways.
    pub(super) answered: Moment,
    pub(super) members_version: u64,
    pub(super) owes_heartbeat: bool,
    /// Whether it was sent entries since the last tick, and so needs no heartbeat.
    pub(super) was_fed: bool,
    /// Whether it is sent entries at once.
    pub(super) is_eager: bool,
    /// Since when it has had entries waiting to be sent.
    pub(super) waiting_since: Option<Moment>,
    /// The last index and the size of each message that is not yet flushed there.
    in_flight: VecDeque<(u64, usize)>,
    in_flight_bytes: usize,
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Rejoin {
    /// It has not been seen silent.
    Unneeded,
    /// It is recovering, and is sent nothing until the entry with this index is committed without it.
    Fenced(u64),
    /// It is admitted for the entry with this index.
    Granted(u64),
}

impl Peer {
    pub(super) fn new(now: Moment, node: NodeId, next: u64) -> Self {
        Self {
            node,
            matched: 0,
            next,
            is_probing: false,
            rejoin: Rejoin::Unneeded,
            snapshot: None,
            snapshot_bytes: None,
            answered: now,
            members_version: 0,
            owes_heartbeat: false,
            was_fed: false,
            is_eager: false,
            waiting_since: None,
            in_flight: VecDeque::new(),
            in_flight_bytes: 0,
        }
    }

    /// Forgets all that it said in an earlier generation.
    pub(super) fn restart(&mut self, next: u64) {
        *self = Self::new(self.answered, self.node, next);
        self.probe(next - 1);
    }

    /// Asks whether it holds the entry at `previous`.
    pub(super) fn probe(&mut self, previous: u64) {
        self.next = previous + 1;
        self.is_probing = true;
        self.owes_heartbeat = true;
        self.in_flight.clear();
        self.in_flight_bytes = 0;
    }

    pub(super) fn is_fenced(&self) -> bool {
        matches!(self.rejoin, Rejoin::Fenced(_))
    }

    pub(super) fn takes_entries(&self, window_bytes: usize) -> bool {
        !self.is_probing && !self.is_fenced() && self.in_flight_bytes < window_bytes
    }

    pub(super) fn note_sent(&mut self, last_index: u64, bytes: usize) {
        self.next = last_index + 1;
        self.was_fed = true;
        self.in_flight.push_back((last_index, bytes));
        self.in_flight_bytes += bytes;
    }

    pub(super) fn note_ack(&mut self, now: Moment, ack: Ack) {
        self.answered = now;
        self.matched = self.matched.max(ack.flushed.min(ack.agreed));
        self.members_version = self.members_version.max(ack.members_version);
        if ack.agreed + 1 >= self.next {
            self.next = ack.agreed + 1;
            self.is_probing = false;
            self.snapshot = None;
        }
        while let Some((_, bytes)) = self.in_flight.pop_front_if(|(last_index, _)| *last_index <= self.matched) {
            self.in_flight_bytes -= bytes;
        }
    }
}
