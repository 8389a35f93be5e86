//! Dates the ends of bans. While the node can only guess the time, a ban counts from the later clock, so that it surely holds.
//! If that clock turns out to have been fast, the node shortens the ban to what was asked for.

use loom_cluster::{BanRecord, Directory};
use loom_engine::Uncertainty;
use loom_units::{Moment, Now};

use super::LOOKUP_LIMIT;

/// A ban that is too long by no more than this is left as it is.
const SLACK_MS: u64 = 2000;

#[derive(Debug, Default)]
pub(in crate::control) struct BanEnds {
    pub(in crate::control) uncertainty: Uncertainty,
    guesses: Vec<Guess>,
}

#[derive(Debug)]
struct Guess {
    subject: String,
    asked_at: Moment,
    length_ms: u64,
    until_ms: u64,
}

impl BanEnds {
    /// The end of a ban for so many seconds from now. Zero lifts it.
    pub(super) fn date(&mut self, now: Now, subject: &str, seconds: u64) -> u64 {
        if seconds == 0 {
            return 0;
        }
        let length_ms = seconds.saturating_mul(1000);
        let until_ms = self.uncertainty.beginning_ms(now.unix_ms).saturating_add(length_ms);
        if self.is_in_doubt(now) && until_ms < u64::MAX {
            self.guesses.push(Guess { subject: subject.into(), asked_at: now.moment, length_ms, until_ms });
        }
        until_ms
    }

    /// The records that replace those bans which are now known to be too long.
    pub(super) fn corrections(&mut self, now: Now, directory: &Directory) -> Vec<BanRecord> {
        let mut corrections = Vec::new();
        if self.guesses.is_empty() {
            return corrections;
        }
        // A cluster's only node is never confirmed by another.
        let is_in_doubt = self.is_in_doubt(now) || self.uncertainty.is_guess && directory.nodes().len() != 1;
        self.guesses.retain(|guess| {
            let passed = now.moment - guess.asked_at;
            let Some(ban) = directory.ban(&guess.subject).filter(|ban| ban.until_ms == guess.until_ms) else {
                // It may have yet to be published.
                return passed < 2 * LOOKUP_LIMIT;
            };
            let until_ms = now.unix_ms.saturating_add(guess.length_ms).saturating_sub(passed.as_millis() as u64);
            if !is_in_doubt && until_ms.saturating_add(SLACK_MS) < ban.until_ms {
                // The very next version, so that an operator's later change outranks it.
                corrections.push(BanRecord { version: ban.version.saturating_add(1), until_ms, ..ban.clone() });
            }
            is_in_doubt
        });
        corrections
    }

    fn is_in_doubt(&self, now: Now) -> bool {
        self.uncertainty.beginning_ms(now.unix_ms) - now.unix_ms > SLACK_MS
    }
}

#[test]
fn a_ban_that_is_dated_by_a_guess_lasts_as_long_as_was_asked_whichever_clock_was_wrong() {
    const START: u64 = 1_800_000_000_000;
    const DAY: u64 = 86_400_000;
    for earlier_ms in [START - DAY, START] {
        let (mut ends, mut directory) = (BanEnds::default(), Directory::default());
        ends.uncertainty = Uncertainty { earlier_ms: 0, later_ms: DAY, is_guess: true };
        let guessed = Now { moment: Moment(0), unix_ms: earlier_ms };
        let ban = BanRecord { subject: "eve".into(), version: 7, until_ms: ends.date(guessed, "eve", 60) };
        assert!(ban.until_ms >= START + 60_000);
        directory.merge(Moment(0), loom_cluster::Record::Ban(ban.clone()));
        assert_eq!(ends.corrections(guessed, &directory), []);
        ends.uncertainty.later_ms = 0;
        assert_eq!(ends.corrections(guessed, &directory), [], "hearing nobody settles nothing");

        ends.uncertainty = Uncertainty::default();
        let known = Now { moment: Moment(5_000_000_000), unix_ms: START + 5000 };
        assert_eq!(ends.corrections(known, &directory).pop().unwrap_or(ban).until_ms, START + 60_000);
        assert!(ends.guesses.is_empty());
    }
}
