//! Bounds how long a lane's input can have lain unread.
//!
//! A socket does not say when each of its bytes came. But whatever a lane reads came after it last looked and left nothing
//! behind, and after it last slept in such a way that the input would have woken it.

use std::time::Duration;

use loom_lane::{Ledger, PacketDelay};
use loom_units::Moment;

use crate::inbox::Packet;

/// For each source of input, the earliest that what is read in this turn can have come.
pub(super) struct Unread {
    inbox: Moment,
    links: Moment,
    clients: Moment,
    last_look_at_peers: Moment,
    last_look_at_clients: Moment,
}

impl Unread {
    pub(super) fn new(now: Moment) -> Self {
        Self { inbox: now, links: now, clients: now, last_look_at_peers: now, last_look_at_clients: now }
    }

    /// The lane asks which of its links are ready. They `are_behind` if the last turn left something unread there.
    pub(super) fn note_look_at_peers(&mut self, ledger: &Ledger, are_behind: bool) {
        self.inbox = std::mem::replace(&mut self.last_look_at_peers, ledger.now()).max(ledger.idle_until());
        if !are_behind {
            self.links = self.inbox;
        }
    }

    /// The same for its clients, which may have been left to gather while it slept.
    pub(super) fn note_look_at_clients(&mut self, ledger: &Ledger, are_behind: bool, could_wake_it: bool) {
        let last_look = std::mem::replace(&mut self.last_look_at_clients, ledger.now());
        if !are_behind {
            self.clients = if could_wake_it { last_look.max(ledger.idle_until()) } else { last_look };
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
