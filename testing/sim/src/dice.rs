//! Seeded draws, in the shapes that the simulator needs.

use std::time::Duration;

use loom_units::Random;

pub(crate) trait Dice {
    /// True so many times in a thousand.
    fn permille(&mut self, chance: u64) -> bool;
    fn one_in(&mut self, times: u64) -> bool;
    fn index(&mut self, length: usize) -> usize;
    /// As likely to fall in one order of magnitude as in another, since races hide at every scale.
    fn between(&mut self, shortest: Duration, longest: Duration) -> Duration;
    /// An independent generator, so that one part's draws don't shift another's.
    fn fork(&mut self) -> Random;

    fn pick<T: Clone>(&mut self, choices: &[T]) -> T {
        choices[self.index(choices.len())].clone()
    }

    fn any<T: Clone>(&mut self, choices: impl IntoIterator<Item = T>) -> Option<T> {
        let choices: Vec<_> = choices.into_iter().collect();
        (!choices.is_empty()).then(|| self.pick(&choices))
    }
}

impl Dice for Random {
    fn permille(&mut self, chance: u64) -> bool {
        chance > 0 && self.below(1000) < chance
    }

    fn one_in(&mut self, times: u64) -> bool {
        self.below(times) == 0
    }

    fn index(&mut self, length: usize) -> usize {
        self.below(length as u64) as usize
    }

    fn between(&mut self, shortest: Duration, longest: Duration) -> Duration {
        // Integers only: floating-point functions differ between machines, and a seed must not.
        let (shortest, longest) = (shortest.as_nanos() as u64, longest.as_nanos() as u64);
        let low = shortest << self.below(u64::from((longest / shortest).ilog2()) + 1);
        let low = if low >= longest { shortest } else { low };
        Duration::from_nanos(low + self.below(low.min(longest - low)))
    }

    fn fork(&mut self) -> Random {
        Random(self.next_u64())
    }
}

pub(crate) const fn ms(count: u64) -> Duration {
    Duration::from_millis(count)
}

pub(crate) const fn micros(count: u64) -> Duration {
    Duration::from_micros(count)
}
