//! How much a leader may have on its way to one follower.
//!
//! The follower's credit bounds its memory and disk. That can be far more than its link or its disk carry in a while, and
//! heartbeats wait behind entries. So the window also stays near what the follower has acknowledged in one heartbeat.

pub(super) struct Window {
    credit: u64,
    /// The bytes that it has acknowledged between the last two ticks, and since.
    acknowledged: [usize; 2],
}

impl Window {
    /// Lets one entry go, whose answer brings the first credit.
    pub(super) fn new() -> Self {
        Self { credit: 1, acknowledged: [0; 2] }
    }

    /// Whether another message may follow so many bytes.
    pub(super) fn admits(&self, in_flight_bytes: usize, min_window: usize) -> bool {
        let lately = self.acknowledged[0].max(self.acknowledged[1]);
        (in_flight_bytes as u64) < self.credit && in_flight_bytes < min_window + lately
    }

    /// How much of its credit is left beyond so many bytes.
    pub(super) fn credit_left(&self, in_flight_bytes: usize) -> usize {
        usize::try_from(self.credit).unwrap_or(usize::MAX).saturating_sub(in_flight_bytes)
    }

    pub(super) fn has_credit(&self) -> bool {
        self.credit > 0
    }

    pub(super) fn note_credit(&mut self, credit: u64) {
        self.credit = credit;
    }

    /// A long message may have taken many heartbeats to get there, so it counts for no more than `min_window`.
    pub(super) fn note_acknowledged(&mut self, message_bytes: usize, min_window: usize) {
        self.acknowledged[1] += message_bytes.min(min_window);
    }

    pub(super) fn tick(&mut self) {
        self.acknowledged = [self.acknowledged[1], 0];
    }
}
