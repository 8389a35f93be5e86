//! Durations in buckets, small enough to keep one for every node and second of a run on hundreds of nodes.

use std::time::Duration;

use serde::{Deserialize, Serialize};

/// Each doubling has 64 buckets, so a percentile errs by at most 1.6%, and always upwards.
const PRECISION_BITS: u32 = 6;

/// The latency of an event that was given up or left unsent. It is a number, so that scripts can compare it.
pub(crate) const NEVER_MS: f64 = 1e9;

/// Counts of durations. Only the buckets between the shortest and the longest take memory.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct Histogram {
    first: usize,
    counts: Vec<u64>,
    max_us: u64,
}

impl Histogram {
    pub(crate) fn record(&mut self, duration: Duration) {
        let micros = duration.as_secs() * 1_000_000 + u64::from(duration.subsec_micros());
        let shift = (micros | 1).ilog2().saturating_sub(PRECISION_BITS);
        self.add(((shift as usize) << PRECISION_BITS) + (micros >> shift) as usize, 1);
        self.max_us = self.max_us.max(micros);
    }

    pub(crate) fn absorb(&mut self, other: &Self) {
        (other.first..).zip(&other.counts).for_each(|(bucket, &count)| self.add(bucket, count));
        self.max_us = self.max_us.max(other.max_us);
    }

    pub(crate) fn count(&self) -> u64 {
        self.counts.iter().sum()
    }

    /// The duration that this share of all are within, in ms. Zero if there are none.
    pub(crate) fn quantile_ms(&self, share: f64) -> f64 {
        self.quantile_beside_ms(0, share)
    }

    /// The same, if so many `dropped` events count as slower than any other.
    pub(crate) fn quantile_beside_ms(&self, dropped: u64, share: f64) -> f64 {
        let count = self.count();
        let mut wanted = ((count + dropped) as f64 * share).ceil() as u64;
        if wanted > count {
            return NEVER_MS;
        }
        let reached = self.counts.iter().position(|&count| {
            wanted = wanted.saturating_sub(count);
            wanted == 0
        });
        let bucket = self.first + reached.unwrap_or(0);
        let shift = (bucket >> PRECISION_BITS).saturating_sub(1);
        let top = (((bucket - (shift << PRECISION_BITS)) as u64 + 1) << shift) - 1;
        top.min(self.max_us) as f64 / 1000.0
    }

    fn add(&mut self, bucket: usize, count: u64) {
        if self.counts.is_empty() {
            self.first = bucket;
        } else if bucket < self.first {
            self.counts.splice(..0, std::iter::repeat_n(0, self.first - bucket));
            self.first = bucket;
        }
        *super::slot(&mut self.counts, bucket - self.first) += count;
    }
}

impl<'a> FromIterator<&'a Self> for Histogram {
    fn from_iter<I: IntoIterator<Item = &'a Self>>(parts: I) -> Self {
        let mut sum = Self::default();
        parts.into_iter().for_each(|part| sum.absorb(part));
        sum
    }
}

#[test]
fn merged_percentiles_err_slightly_and_only_upwards() {
    let mut halves = [Histogram::default(), Histogram::default()];
    (1..=100_000).rev().for_each(|micros| halves[micros as usize % 2].record(Duration::from_micros(micros)));
    let all: Histogram = halves.iter().collect();
    for share in [0.0005, 0.5, 0.99, 1.0] {
        assert!((100.0 * share..=101.6 * share).contains(&all.quantile_ms(share)), "{share}");
    }
    assert_eq!(all.quantile_beside_ms(2000, 0.99), NEVER_MS);
    assert_eq!(all.quantile_beside_ms(100_000, 0.25), all.quantile_ms(0.5));
    assert_eq!((all.count(), Histogram::default().quantile_ms(0.99)), (100_000, 0.0));
}
