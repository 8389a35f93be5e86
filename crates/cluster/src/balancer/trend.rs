//! Whether a shard's events are becoming more frequent, and how fast.
//!
//! Counts show that sooner than times do. They are exact, and a lane that gets busier needs less time for each event.

use std::time::Duration;

use super::settings::SETTINGS;

/// Follows a shard's events from sample to sample, for a surge, and from second to second, for a slow rise.
#[derive(Debug, Default)]
pub(super) struct Trend([Rates; 2]);

#[derive(Debug, Default)]
struct Rates {
    /// The events a second in the last three periods, oldest first.
    latest: [f32; 3],
    /// How many seconds each has lasted.
    lengths: [f32; 3],
    /// The period that has begun.
    events: f32,
    elapsed: Duration,
    /// By what share of itself the rate grows in a second, while it grows steadily.
    growth: f32,
}

impl Trend {
    pub(super) fn observe(&mut self, events: f32, elapsed: Duration) {
        for (rates, horizon) in self.0.iter_mut().zip(&SETTINGS.horizons) {
            (rates.events, rates.elapsed) = (rates.events + events, rates.elapsed + elapsed);
            if rates.elapsed >= horizon.period {
                rates.end_period();
            }
        }
    }

    /// The events a second in the last sample.
    pub(super) fn rate(&self) -> f32 {
        self.0[0].latest[2]
    }

    /// How many times as frequent the events will soon be.
    pub(super) fn factor(&self) -> f32 {
        let gains = self.0.iter().zip(&SETTINGS.horizons).map(|(rates, it)| rates.growth * it.foresight.as_secs_f32());
        1.0 + gains.fold(0.0, f32::max)
    }

    /// Whether they rise from sample to sample.
    pub(super) fn is_sudden(&self) -> bool {
        self.0[0].growth > 0.0
    }

    /// Whether so many events since the last sample may be the beginning of a surge.
    pub(super) fn is_surprised_by(&self, events: f32, elapsed: Duration) -> bool {
        // The last sample alone may have had the calls that a hiccup kept from the one before.
        let ([_, before, last], [.., last_second]) = (self.0[0].latest, self.0[1].latest);
        is_more(events, last_second.max(f32::midpoint(before, last)) * elapsed.as_secs_f32(), SETTINGS.surprise)
    }

    /// A move has changed the rate, which is no trend.
    pub(super) fn restate(&mut self, change: impl Fn(f32) -> f32) {
        for rates in &mut self.0 {
            rates.latest = rates.latest.map(&change);
            let seconds = rates.elapsed.as_secs_f32();
            rates.events = if seconds > 0.0 { change(rates.events / seconds) * seconds } else { 0.0 };
        }
    }
}

impl Rates {
    /// It takes three rises in a row, since a single step shows as two if it comes within a period.
    fn end_period(&mut self) {
        let ([first, second, third], seconds) = (self.latest, self.elapsed.as_secs_f32());
        let rates = [first, second, third, self.events / seconds];
        let lengths = [self.lengths[0], self.lengths[1], self.lengths[2], seconds];
        let slope_to = |at: usize| {
            let has_risen = is_more(rates[at] * lengths[at], rates[at - 1] * lengths[at], SETTINGS.min_rise);
            if has_risen { (rates[at] - rates[at - 1]) / lengths[at] } else { 0.0 }
        };
        let has_grown = rates[3] > first * (1.0 + SETTINGS.min_growth);
        let growth = if has_grown { slope_to(1).min(slope_to(2)).min(slope_to(3)) / rates[3] } else { 0.0 };
        let ([_, latest @ ..], [_, lengths @ ..]) = (rates, lengths);
        *self = Self { latest, lengths, growth, ..Self::default() };
    }
}

/// Whether a count exceeds the expected one by this share, and by more than chance explains.
fn is_more(count: f32, expected: f32, share: f32) -> bool {
    count - expected > (share * expected).max(3.0 * count.sqrt())
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The greatest factor that samples of so many ms, at so many events a second, give.
    fn factor(samples: &[(u64, f32)]) -> f32 {
        let mut trend = Trend::default();
        let observe = |&(ms, rate): &(u64, f32)| {
            trend.observe(rate * ms as f32 / 1e3, Duration::from_millis(ms));
            trend.factor()
        };
        [(250, 3000.0); 16].iter().chain(samples).map(observe).fold(0.0, f32::max)
    }

    #[test]
    fn a_ramp_is_a_surge_whatever_the_lengths_of_its_samples_and_a_step_is_none() {
        assert!(factor(&[(50, 6000.0), (50, 12_000.0), (270, 31_000.0)]) > 2.0);
        assert_eq!(factor(&[(50, 20_000.0), (50, 31_000.0), (50, 31_500.0), (250, 31_000.0)]), 1.0);
    }
}
