//! Counts of what a run has met, so that a test can tell that its seeds still reach what it is about.

use std::collections::BTreeMap;
use std::fmt;
use std::ops::AddAssign;

/// How often each case has come up, by names such as `fault Kill`, `committed drive` or `rejected asleep`.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Cases(BTreeMap<String, u64>);

impl Cases {
    /// How often this one has.
    pub fn count(&self, case: &str) -> u64 {
        self.0.get(case).copied().unwrap_or(0)
    }

    pub(crate) fn add(&mut self, case: impl Into<String>, times: usize) {
        if times > 0 {
            *self.0.entry(case.into()).or_default() += times as u64;
        }
    }
}

impl AddAssign for Cases {
    fn add_assign(&mut self, other: Self) {
        other.0.into_iter().for_each(|(case, times)| *self.0.entry(case).or_default() += times);
    }
}

impl fmt::Display for Cases {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(&Vec::from_iter(self.0.iter().map(|(case, times)| format!("{case} {times}"))).join(", "))
    }
}
