//! How much time a lane has for calls.
//!
//! On a shared machine that swings, since other threads and other guests of its host take the core for seconds at a time. Moves
//! that followed the swings would never end. So a lane sheds by what it *usually* has, and takes work by the *lowest* that it has had.
//!
//! A lane that often sleeps also waits for its core at each wakeup. It can spend most of its time like that and still have room,
//! since more calls would only make its turns longer. So waits count in full only while it falls behind.

use std::collections::VecDeque;
use std::time::Duration;

use super::settings::SETTINGS;
use crate::record::MIN_CAPACITY;

/// The share of its time that a lane could give to calls. Replication, other nodes' calls and other processes take the rest.
#[derive(Debug)]
pub(super) struct Capacity {
    /// The newest comes first.
    samples: VecDeque<Reading>,
    /// The median loss after each sample, with the time that the sample covers. The newest comes first.
    past_losses: VecDeque<(Duration, f32)>,
    /// What it had when it was last starved into an overload, and for how much longer that counts.
    shortage: Option<(f32, Duration)>,
    median: f32,
    usual: f32,
    lowest: f32,
}

/// What one sample says of the capacity.
#[derive(Clone, Copy, Debug)]
struct Reading {
    capacity: f32,
    /// How much more that would be if the lane ran whenever it wanted.
    loss: f32,
    /// The capacity if more calls were kept from the core as much as the present ones are.
    at_worst: f32,
    /// The shares of all time, and of the time in which the lane had something to do, for which it was kept from running.
    withheld: f32,
    withheld_if_busy: f32,
}

impl Default for Capacity {
    fn default() -> Self {
        let [capacity, at_worst, median, usual, lowest] = [SETTINGS.usable_idle; _];
        let reading = Reading { capacity, loss: 0.0, at_worst, withheld: 0.0, withheld_if_busy: 0.0 };
        let samples = vec![reading; SETTINGS.capacity_samples].into();
        Self { samples, past_losses: VecDeque::new(), shortage: None, median, usual, lowest }
    }
}

impl Capacity {
    pub(super) fn get(&self) -> f32 {
        self.median
    }

    /// The same without a loss of time that has not lasted yet.
    pub(super) fn usual(&self) -> f32 {
        self.usual
    }

    /// The same with the greatest loss of time that it has lately had.
    pub(super) fn lowest(&self) -> f32 {
        self.lowest
    }

    /// What it counts on when it takes its own contexts back, which can wait.
    pub(super) fn assured(&self) -> f32 {
        self.shortage.map_or(self.lowest, |(capacity, _)| capacity.min(self.lowest))
    }

    /// The lane is overloaded. If that is because it is starved, the same may well happen again.
    pub(super) fn handle_overload(&mut self) {
        let shortage = self.while_starved().map(|capacity| (capacity, SETTINGS.shortage_remembered_for));
        self.shortage = shortage.or(self.shortage);
    }

    /// What it has at this moment, if that is less.
    pub(super) fn at_present(&self) -> f32 {
        self.samples[0].capacity.clamp(MIN_CAPACITY, self.median)
    }

    /// Whether it has run whenever it wanted, in most of the latest samples.
    pub(super) fn is_unhindered(&self) -> bool {
        self.median_of(SETTINGS.starvation_samples, |it| it.withheld_if_busy) < SETTINGS.min_idle
    }

    /// Whether it hardly sleeps though it hardly runs. It then has no room, however little work it has.
    pub(super) fn is_crowded_out(&self) -> bool {
        self.median_of(SETTINGS.starvation_samples, |it| it.withheld) > SETTINGS.least_granted
    }

    /// What it has had at worst in the latest samples, if it was starved in most of them.
    pub(super) fn while_starved(&self) -> Option<f32> {
        self.latest_if_starved_by(|it| it.withheld)
    }

    /// What other lanes may count on. A starved one compares this with its own latest samples, so it must fall as soon, even
    /// in a lane that has too little work to starve.
    pub(super) fn to_report(&self) -> f32 {
        self.latest_if_starved_by(|it| it.withheld_if_busy).map_or(self.median, |it| it.min(self.median))
    }

    fn latest_if_starved_by(&self, share: fn(&Reading) -> f32) -> Option<f32> {
        let latest = |figure| self.median_of(SETTINGS.starvation_samples, figure);
        (latest(share) > SETTINGS.starved).then(|| latest(|it| it.at_worst).max(MIN_CAPACITY))
    }

    /// Takes the shares of a sample's time that went to calls, that went to nothing, and in which the lane was kept from running.
    /// The fuller the lane, the less is guessed.
    pub(super) fn observe(&mut self, [calls, idle, withheld]: [f32; 3], is_behind: bool, elapsed: Duration) {
        let withheld_if_busy = withheld / (1.0 - idle).max(withheld).max(MIN_CAPACITY);
        let at_worst = calls + idle * SETTINGS.usable_idle.min(1.0 - withheld_if_busy);
        let at_best = calls + (idle + withheld) * SETTINGS.usable_idle;
        let capacity = if is_behind { at_worst } else { at_worst.max(at_best * SETTINGS.least_granted) };
        self.samples.pop_back();
        self.samples.push_front(Reading { capacity, loss: at_best - capacity, at_worst, withheld, withheld_if_busy });
        self.median = self.median_of(self.samples.len(), |it| it.capacity).max(MIN_CAPACITY);

        self.shortage = self.shortage.and_then(|(capacity, left)| Some((capacity, left.checked_sub(elapsed)?)));
        let loss = self.median_of(self.samples.len(), |it| it.loss);
        self.past_losses.push_front((elapsed, loss));
        let (mut age, mut least, mut most, mut kept) = (Duration::ZERO, loss, loss, 0);
        for &(elapsed, earlier) in &self.past_losses {
            if age >= SETTINGS.loss_remembered_for {
                break;
            } else if age < SETTINGS.loss_lasts_after {
                least = least.min(earlier);
            }
            (age, most, kept) = (age + elapsed, most.max(earlier), kept + 1);
        }
        self.past_losses.truncate(kept);
        (self.usual, self.lowest) = (self.median + loss - least, (self.median + loss - most).max(MIN_CAPACITY));
    }

    fn median_of(&self, latest: usize, figure: fn(&Reading) -> f32) -> f32 {
        *Vec::from_iter(self.samples.iter().take(latest).map(figure))
            .select_nth_unstable_by(latest / 2, f32::total_cmp)
            .1
    }
}
