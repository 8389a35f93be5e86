//! Reads the whole page store, slowly, so that damage is found while the other copies can still make up for it.
//!
//! A follower reads only the pages that a checkpoint changes, so rot could otherwise gather on one copy after another.
//! The scrub asks for no wakeup: it takes its steps when a heartbeat has the copy polled anyway.

use std::time::Duration;

use loom_units::Moment;

use super::Replica;
use crate::Standing;

/// One step reads about this much, on the lane's own thread.
const STEP_BYTES: usize = 32 << 10;

#[derive(Default)]
pub(super) struct Scrub {
    /// The first page that this pass has not read.
    next: Vec<u8>,
    step_at: Moment,
}

impl Replica {
    pub(super) fn poll_scrub(&mut self, now: Moment) {
        // A copy that finds damage gives up all its pages, which it should not do while there is nobody to repair it.
        if now < self.scrub.step_at || self.standing != Standing::Voter || !self.has_living_leader(now) {
            return;
        }
        let settings = &self.host.settings;
        // The next poll hears of damage from the pages, as after any read.
        self.scrub = match self.pages.check_stored(&self.scrub.next, STEP_BYTES) {
            Ok((bytes, Some(next))) => {
                let seconds = bytes as f64 / settings.scrub_bytes_per_second as f64;
                Scrub { next, step_at: now + Duration::from_secs_f64(seconds) }
            }
            Ok((_, None)) | Err(_) => Scrub { next: Vec::new(), step_at: now + settings.scrub_rest },
        };
    }
}
