//! Bounds how long a lane's input can have lain unread.
//!
//! A socket does not say when each of its bytes came. But whatever a lane reads came after it last looked and left nothing
//! behind, and after it last slept, since input would have woken it.

use std::time::Duration;

use loom_lane::{Ledger, PacketDelay};
use loom_units::Moment;

use crate::inbox::Packet;

/// For each source of input, the earliest that what is read in this turn can have come.
pub(super) struct Unread {
    last_look: Moment,
    inbox: Moment,
    links: Moment,
    clients: Moment,
    /// Whether the last turn's budgets left something unread there.
    links_are_behind: bool,
    clients_are_behind: bool,
}

impl Unread {
    pub(super) fn new(now: Moment) -> Self {
        Self {
            last_look: now,
            inbox: now,
            links: now,
            clients: now,
            links_are_behind: false,
            clients_are_behind: false,
        }
    }

    pub(super) fn note_backlog(&mut self, links_are_behind: bool, clients_are_behind: bool) {
        self.links_are_behind = links_are_behind;
        self.clients_are_behind = clients_are_behind;
    }

    /// The lane has just asked which of its sockets are ready.
    pub(super) fn note_look(&mut self, ledger: &Ledger) {
        self.inbox = self.last_look.max(ledger.idle_until());
        self.last_look = ledger.now();
        if !self.links_are_behind {
            self.links = self.inbox;
        }
        if !self.clients_are_behind {
            self.clients = self.inbox;
        }
    }

    pub(super) fn inbox(&self) -> Moment {
        self.inbox
    }

    pub(super) fn links(&self) -> Moment {
        self.links
    }

    pub(super) fn clients(&self) -> Moment {
        self.clients
    }

    /// The waits of a packet that this lane reads from a link itself.
    pub(super) fn of_link(now: Moment, since: Moment, unsent: Duration) -> PacketDelay {
        PacketDelay { unsent, relayed: Duration::ZERO, unread: now - since }
    }

    /// The waits of a packet that another lane has passed on.
    pub(super) fn of_inbox(&self, now: Moment, packet: &Packet) -> PacketDelay {
        let here_since = self.inbox.max(packet.since);
        PacketDelay { unsent: packet.unsent, relayed: here_since - packet.since, unread: now - here_since }
    }
}
