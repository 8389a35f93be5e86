//! Reads the whole page store, slowly, so that damage is found while the other replicas can still make up for it.
//!
//! A follower reads none of its segments, so rot could otherwise gather on one replica after another.
//! The scrub asks for no wakeup: it takes its steps when a heartbeat has the replica polled anyway.

use std::ops::Range;
use std::time::Duration;

use loom_store::read_checked;
use loom_units::{LogIndex, Moment, ShardId};

use crate::replica::Replica;
use crate::{Disk, DiskError, LogEntry, Reader, RecoveryStatus, SegmentId};

/// One step reads about this much, on the lane's own thread.
const STEP_BYTES: usize = 32 << 10;
/// A step whose read has failed is repeated after this long.
const RETRY_INTERVAL: Duration = Duration::from_secs(1);

#[derive(Default)]
pub(in crate::replica) struct Scrub {
    /// How many replicas the cluster last took for healthy. A follower can't see that for itself.
    healthy_by_hearsay: usize,
    /// The first block that this pass has not read, by its segment and offset.
    next: (SegmentId, u64),
    /// The newest segment when this pass began. A pass that went on to later ones might never end.
    last: Option<SegmentId>,
    step_at: Moment,
}

/// A disk without the system's cache, which would hide the rot until a reboot.
struct Device<'a>(&'a dyn Disk);

impl Reader for Device<'_> {
    fn read_entries(&self, shard: ShardId, indexes: Range<LogIndex>, most: usize) -> Result<Vec<LogEntry>, DiskError> {
        self.0.read_entries(shard, indexes, most)
    }

    fn read_segment(&self, shard: ShardId, segment: SegmentId, range: Range<u64>) -> Result<Vec<u8>, DiskError> {
        self.0.read_anew(shard, segment, range)
    }
}

impl Replica {
    /// How many of the shard's replicas are healthy, as far as the cluster knows. A follower scrubs only once it is
    /// told.
    pub fn handle_healthy_replicas(&mut self, healthy: usize) {
        self.scrub.healthy_by_hearsay = healthy;
    }

    /// A replica that finds damage gives up its vote and all its pages, so it looks only while the shard can do without
    /// it. An only replica gives up nothing, and its operator had better know.
    fn can_be_spared(&self, now: Moment) -> bool {
        let healthy = self.lead.as_ref().map_or(self.scrub.healthy_by_hearsay, |lead| lead.healthy);
        self.has_living_leader(now) && (healthy > self.members.quorum() || self.members.voters.len() == 1)
    }

    pub(in crate::replica) fn poll_scrub(&mut self, now: Moment) {
        if now < self.scrub.step_at || self.recovery_status != RecoveryStatus::Trusted || !self.can_be_spared(now) {
            return;
        }
        let (settings, scrub, files) = (&self.host.settings, &mut self.scrub, &self.store.saved().segments);
        scrub.last = scrub.last.or_else(|| files.iter().map(|file| file.id).max());
        let unread = files.iter().filter(|file| (file.id, file.bytes) > scrub.next && Some(file.id) <= scrub.last);
        if let Some(file) = unread.min_by_key(|file| file.id) {
            let offset = if file.id == scrub.next.0 { scrub.next.1 } else { 0 };
            match read_checked(&Device(&*self.host.disk), self.shard, file, offset, STEP_BYTES) {
                Ok(blocks) => {
                    let seconds = blocks.len() as f64 / settings.scrub_bytes_per_second as f64;
                    scrub.next = (file.id, offset + blocks.len() as u64);
                    scrub.step_at = now + Duration::from_secs_f64(seconds);
                    return;
                }
                // The next poll hears of it, as after any read.
                Err(error @ DiskError::Damaged(_)) => drop(self.damage.replace(Some(error))),
                Err(error) => {
                    // Nothing repairs an only replica, and its later segments must have their turn.
                    if matches!(error, DiskError::Unreadable(_)) && self.members.voters.len() == 1 {
                        scrub.next = (file.id, file.bytes);
                    }
                    scrub.step_at = now + RETRY_INTERVAL;
                    self.damage.borrow_mut().get_or_insert(error);
                    return;
                }
            }
        }
        scrub.next = Default::default();
        scrub.last = None;
        scrub.step_at = now + settings.scrub_rest;
    }
}
