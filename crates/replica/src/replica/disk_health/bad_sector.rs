//! Tells a bad sector from a device that fails for a while.
//!
//! A disk usually rots by failing the reads of one block, and not by returning wrong bytes. But a volume that several nodes
//! share may fail all their reads for some time, and replicas that all took that for damage would give up their shard. So
//! the read is repeated, and counts as damage only if it keeps failing and the leader finds that the shard can spare this
//! replica. A follower can't judge that: others may be about to give up too, and a leader that can't read publishes no news.

use std::time::Duration;

use loom_units::{Moment, NodeId};

use crate::replica::Replica;
use crate::{DiskError, Place};

const TRY_INTERVAL: Duration = Duration::from_secs(1);
/// A sector is bad once so many tries have failed.
const TRIES: usize = 5;

/// A place that the device has failed to read, and has not read since.
pub(in crate::replica) struct Suspect {
    place: Place,
    try_at: Moment,
    failures: usize,
}

impl Replica {
    pub(in crate::replica) fn suspect_sector(&mut self, now: Moment, place: &Place) {
        if self.suspect.is_none() {
            tracing::warn!(shard = ?self.shard, ?place, "the disk has failed a read, which will be tried again");
            self.suspect = Some(Suspect { place: place.clone(), try_at: now + TRY_INTERVAL, failures: 0 });
        }
    }

    /// Like the scrub, this asks for no wakeup.
    pub(in crate::replica) fn poll_suspect(&mut self, now: Moment) {
        let Some(suspect) = self.suspect.take_if(|suspect| now >= suspect.try_at) else { return };
        let read = match suspect.place.clone() {
            Place::Entry(index) => self.host.disk.read_entries(self.shard, index..index.next(), 1).map(drop),
            Place::Segment(segment, range) => self.host.disk.read_segment(self.shard, segment, range).map(drop),
        };
        // It may also have been trimmed or removed meanwhile. If it is still needed, the next read finds what is wrong.
        let Err(error @ DiskError::Unreadable(_)) = read else { return };
        self.suspect = Some(Suspect { try_at: now + TRY_INTERVAL, failures: suspect.failures + 1, ..suspect });
        if !self.has_bad_sector() || self.lead.is_none() {
            return;
        }
        if self.members.voters.len() == 1 {
            self.give_up_on_bad_sector();
        } else if !self.has_quorum_without(now, self.host.node) && self.transfer_leadership(now, None).is_ok() {
            // Another leader can repair the others, and then this one can be spared.
            tracing::warn!(shard = ?self.shard, %error, "handing over, because this disk keeps failing a read");
        }
    }

    pub(in crate::replica) fn has_bad_sector(&self) -> bool {
        self.suspect.as_ref().is_some_and(|suspect| suspect.failures >= TRIES)
    }

    /// Takes it for damage, if there is one. The next poll hears of that.
    pub(in crate::replica) fn give_up_on_bad_sector(&mut self) {
        if let Some(Suspect { place, .. }) = self.suspect.take_if(|suspect| suspect.failures >= TRIES) {
            self.damage.replace(Some(DiskError::Damaged(DiskError::Unreadable(place).to_string())));
        }
    }

    /// Chooses the one replica that may give up. It stays chosen until it has done so, or no longer needs to or may. Otherwise
    /// the leader goes first, since it may not be able to rebuild the others.
    pub(in crate::replica) fn review_bad_sectors(&mut self, now: Moment) {
        let peers = &self.lead.as_ref().expect("only a leader ticks").peers;
        let ailing = peers.iter().filter(|peer| peer.has_bad_sector && self.is_healthy(now, peer.node));
        let chosen = (ailing.clone().filter(|peer| peer.may_give_up).map(|peer| peer.node))
            .chain(self.has_bad_sector().then_some(self.host.node))
            .chain(ailing.map(|peer| peer.node))
            .find(|&node| self.has_quorum_without(now, node));
        for peer in &mut self.lead.as_mut().expect("only a leader ticks").peers {
            peer.may_give_up = chosen == Some(peer.node);
        }
        if chosen == Some(self.host.node) {
            self.give_up_on_bad_sector();
        }
    }

    fn has_quorum_without(&self, now: Moment, node: NodeId) -> bool {
        let others = self.members.voters.iter().filter(|&&other| other != node && self.is_healthy(now, other));
        others.count() >= self.members.quorum()
    }
}
