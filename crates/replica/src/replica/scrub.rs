//! Reads the whole page store, slowly, so that damage is found while the other replicas can still make up for it.
//!
//! A follower reads only the pages that a checkpoint changes, so rot could otherwise gather on one replica after
//! another. The scrub asks for no wakeup: it takes its steps when a heartbeat has the replica polled anyway.

use std::time::Duration;

use loom_units::Moment;

use super::Replica;
use crate::RecoveryStatus;

/// One step reads about this much, on the lane's own thread.
const STEP_BYTES: usize = 32 << 10;

#[derive(Default)]
pub(super) struct Scrub {
    /// How many replicas the cluster last took for healthy. A follower can't see that for itself.
    healthy_by_hearsay: usize,
    /// The first page that this pass has not read.
    next: Vec<u8>,
    step_at: Moment,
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

    pub(super) fn poll_scrub(&mut self, now: Moment) {
        if now < self.scrub.step_at || self.recovery_status != RecoveryStatus::Trusted || !self.can_be_spared(now) {
            return;
        }
        let settings = &self.host.settings;
        // The next poll hears of damage from the pages, as after any read.
        (self.scrub.next, self.scrub.step_at) = match self.pages.check_stored(&self.scrub.next, STEP_BYTES) {
            Ok((bytes, Some(next))) => {
                let seconds = bytes as f64 / settings.scrub_bytes_per_second as f64;
                (next, now + Duration::from_secs_f64(seconds))
            }
            Ok((_, None)) | Err(_) => (Vec::new(), now + settings.scrub_rest),
        };
    }
}
