//! How fast a running checkpoint proposes its images.
//!
//! It runs on its lane's [slack](crate::Slack). Writes pay only for what the slack has left undone of a schedule, which begins at
//! nothing and grows steadily steeper. So a lane that is full for a moment owes nothing, and one that stays full meets no deadline.

use loom_units::Moment;

/// Each byte of writes pays for at most so many bytes of images.
pub(super) const MAX_IMAGES_PER_WRITE: usize = 8;
/// By its schedule, a checkpoint ends once this share of the next period has been written.
const ENDS_AT: f64 = 2.0 / 3.0;

pub(super) struct Pace {
    /// About how many bytes of images the checkpoint has in all.
    expected_bytes: usize,
    /// How many the writes have paid for and have not been proposed. It is negative while the slack keeps it ahead.
    credit: i64,
    /// The writes since the checkpoint began, as of the last payment, and what share of a period that was.
    paid_bytes: usize,
    lateness: f64,
    /// When the slack allows the next part.
    pub(super) rests_until: Moment,
}

impl Pace {
    pub(super) fn new(now: Moment, expected_bytes: usize) -> Self {
        Self { expected_bytes, credit: 0, paid_bytes: 0, lateness: 0.0, rests_until: now }
    }

    /// Takes the writes since the checkpoint began, and returns how many bytes of images the new ones pay for. What can't be spent
    /// soon is forfeit, beyond `max_credit`.
    pub(super) fn pay(&mut self, logged_bytes: usize, period: usize, must_hurry: bool, max_credit: usize) -> usize {
        let period = period.max(1) as f64;
        self.lateness = (logged_bytes as f64 / period).max(f64::from(u8::from(must_hurry)));
        let size = self.expected_bytes as f64 / period;
        let full = (2.0 * size).clamp(2.0, MAX_IMAGES_PER_WRITE as f64);
        let scheduled = (2.0 * size * self.lateness / ENDS_AT.powi(2)).min(full);
        let overrun = ((self.lateness - ENDS_AT) / (1.0 - ENDS_AT)).clamp(0.0, 1.0);
        let written = logged_bytes - std::mem::replace(&mut self.paid_bytes, logged_bytes);
        let earned = (written as f64 * (scheduled + (full - scheduled) * overrun)).ceil() as usize;
        // It is larger than was expected, so a lead on the schedule means nothing.
        let least = if self.is_overdue() { -(max_credit as i64) } else { i64::MIN };
        self.credit = self.credit.clamp(least, max_credit as i64) + earned as i64;
        earned
    }

    /// How many bytes of images one turn of the slack may have, before the new writes are [paid for](Self::pay). A checkpoint that ends
    /// soon leaves a short log, which a disk that shrinks can still checkpoint.
    pub(super) fn turn_bytes(&self, logged_bytes: usize) -> usize {
        2 * (logged_bytes - self.paid_bytes)
    }

    pub(super) fn is_behind(&self) -> bool {
        self.credit > 0
    }

    pub(super) fn note_images(&mut self, bytes: usize) {
        self.credit -= bytes as i64;
    }

    /// Whether the next checkpoint is due already, or something waits for this one.
    pub(super) fn is_overdue(&self) -> bool {
        self.lateness >= 1.0
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// What each hundredth of a period pays for on a lane without slack, until so many bytes are imaged.
    fn payments(expected_bytes: usize, mut bytes: usize) -> Vec<usize> {
        let (mut pace, mut paid) = (Pace::new(Moment(0), expected_bytes), Vec::new());
        while bytes > 0 {
            let earned = pace.pay((paid.len() + 1) * 10_000, 1_000_000, false, 1000);
            pace.note_images(earned);
            bytes = bytes.saturating_sub(earned);
            paid.push(earned);
        }
        paid
    }

    #[test]
    fn without_slack_it_ends_well_within_its_period_and_at_about_twice_its_mean_pace() {
        let paid = payments(200_000, 200_000);
        assert!((65..70).contains(&paid.len()) && paid[0] < 100);
        assert!(paid.iter().all(|&bytes| bytes <= 2 * 200_000 / 60));
    }

    #[test]
    fn one_that_is_far_larger_than_expected_speeds_up_without_a_step() {
        let paid = payments(0, 1_000_000);
        assert!(paid.len() < 140 && paid.windows(2).all(|pair| pair[1].abs_diff(pair[0]) < 700));
    }

    #[test]
    fn writes_pay_nothing_while_the_slack_keeps_it_ahead() {
        let mut pace = Pace::new(Moment(0), 200_000);
        pace.note_images(100_000);
        for logged_bytes in (0..450_000).step_by(10_000) {
            pace.pay(logged_bytes, 1_000_000, false, 1000);
            assert!(!pace.is_behind());
        }
        pace.pay(460_000, 1_000_000, true, 1000);
        assert!(pace.is_behind() && pace.is_overdue());
    }
}
