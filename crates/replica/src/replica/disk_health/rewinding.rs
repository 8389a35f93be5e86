//! Exposing a machine that has been set back to an image, by what its fellows have [seen](crate::Sightings) of it since.

use loom_units::{Moment, NodeId};

use crate::message::{Body, Message, Status};
use crate::replica::Replica;
use crate::{FlushMark, RecoveryStatus, ShortMark, Sightings};

impl Replica {
    /// What it has seen of its fellows' disks.
    pub fn sightings(&self) -> &Sightings {
        &self.sightings
    }

    /// Where its disk had got to, if nothing vouches for that disk.
    pub fn unverified_mark(&self) -> Option<ShortMark> {
        self.writer.ancestry.last().filter(|_| self.recovery_status == RecoveryStatus::Unverified)
    }

    /// Whether it has found, since the last call, that its machine's memory has been set back. Its lane's other replicas
    /// must then be [told](Self::handle_rewinding).
    pub fn take_rewinding(&mut self) -> bool {
        std::mem::take(&mut self.is_rewound)
    }

    /// The rollback guard has been set back together with the disk, so it vouches for nothing.
    pub fn handle_rewinding(&mut self, now: Moment) {
        self.distrust(now, RecoveryStatus::Unverified, "its machine has been set back to an image");
    }

    /// A sighting is written with the next append. Only the first after a restart, between a leader and a follower, gets a
    /// flush of its own: images are often taken while a node is stopped.
    pub(in crate::replica) fn note_sighting(&mut self, from: NodeId, message: &Message, is_new_generation: bool) {
        let mark = FlushMark { lineage: message.lineage, serial: message.serial }.into();
        let contact = self.outbox.contact_mut(from).expect("it was just heard");
        contact.is_sighting_old |= is_new_generation && self.sightings.have_lineage_of(mark);
        if message.recovery_status == RecoveryStatus::Trusted && message.serial > 0 && self.members.contains(from) {
            if let Body::Append(append) = &message.body {
                self.sightings.adopt(&append.sightings, self.writer.submitted_mark().into());
            }
            self.sightings.note(mark);
            if matches!(message.body, Body::Append(_) | Body::Ack(_)) && std::mem::take(&mut contact.is_sighting_old) {
                self.writer.insist();
            }
        }
    }

    pub(super) fn review_sightings(&mut self, now: Moment, status: &Status) {
        if status.sightings.expose(self.writer.submitted_mark().into()) {
            self.is_rewound = true;
            self.distrust(now, RecoveryStatus::Stale, "another replica has seen this disk flush more than it has");
        }
    }
}
