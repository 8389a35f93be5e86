//! Tells a bad sector from a device that fails for a while.
//!
//! A disk usually rots by failing the reads of one block, and not by returning wrong bytes. But a volume that several nodes
//! share may fail all their reads for some seconds, and replicas that all took that for damage would give up their shard. So
//! the read is repeated, and counts as damage only if it keeps failing while the shard can spare this replica.

use std::time::Duration;

use loom_units::Moment;

use super::Replica;
use crate::{DiskError, Place};

const TRY_INTERVAL: Duration = Duration::from_secs(1);
/// A leader gives up after so many tries.
const LEAST_TRIES: usize = 5;
/// Each follower makes so many more than the one before it, in which time it hears whether that has given up.
const STAGGER_TRIES: usize = 3;

/// A place that the device has failed to read, and has not read since.
pub(super) struct Suspect {
    place: Place,
    try_at: Moment,
    failures: usize,
    /// Those of them at which the replica could be spared.
    failures_while_spare: usize,
}

impl Replica {
    pub(super) fn suspect_sector(&mut self, now: Moment, place: &Place) {
        if self.suspect.is_none() {
            tracing::warn!(shard = ?self.shard, ?place, "the disk has failed a read, which will be tried again");
            let try_at = now + TRY_INTERVAL;
            self.suspect = Some(Suspect { place: place.clone(), try_at, failures: 0, failures_while_spare: 0 });
        }
    }

    /// Like the scrub, this asks for no wakeup.
    pub(super) fn poll_suspect(&mut self, now: Moment) {
        let Some(mut suspect) = self.suspect.take_if(|suspect| now >= suspect.try_at) else { return };
        let read = match suspect.place.clone() {
            Place::Entry(index) => self.host.disk.read_entries(self.shard, index..index.next(), 1).map(drop),
            Place::Segment(segment, range) => self.host.disk.read_segment(self.shard, segment, range).map(drop),
        };
        // It may also have been trimmed or removed meanwhile. If it is still needed, the next read finds what is wrong.
        let Err(error @ DiskError::Unreadable(_)) = read else { return };
        let is_spare = self.can_be_spared(now);
        suspect.try_at = now + TRY_INTERVAL;
        suspect.failures += 1;
        suspect.failures_while_spare += usize::from(is_spare);
        if is_spare && suspect.failures_while_spare >= self.tries_before_giving_up() {
            self.damage.replace(Some(DiskError::Damaged(error.to_string())));
            return;
        }
        // Another leader can repair the others, and then this one can be spared.
        if !is_spare && suspect.failures >= LEAST_TRIES && self.transfer_leadership(now, None).is_ok() {
            tracing::warn!(shard = ?self.shard, %error, "handing over, because this disk keeps failing a read");
        }
        self.suspect = Some(suspect);
    }

    fn tries_before_giving_up(&self) -> usize {
        let earlier = self.members.voters.iter().filter(|&&node| node <= self.host.node).count();
        LEAST_TRIES + if self.lead.is_some() { 0 } else { STAGGER_TRIES * earlier }
    }
}
