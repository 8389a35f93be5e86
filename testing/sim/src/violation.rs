//! How a run can fail.

use std::fmt;

use loom_units::Moment;

/// A broken promise.
#[derive(Clone)]
pub struct Violation {
    /// The name of the check that caught it.
    pub check: String,
    /// When, in simulated time.
    pub at: Moment,
    /// The counter-example.
    pub evidence: String,
}

impl Violation {
    pub(crate) fn new(check: &str, evidence: String) -> Self {
        Self { check: check.to_owned(), at: crate::trace::time(), evidence }
    }
}

pub(crate) fn demand(check: &str, holds: bool, evidence: impl FnOnce() -> String) -> Result<(), Violation> {
    if holds { Ok(()) } else { Err(Violation::new(check, evidence())) }
}

impl fmt::Display for Violation {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "`{}` failed at {:.3?}: {}", self.check, self.at - Moment(0), self.evidence)
    }
}

/// A test that returns one prints it with `Debug`.
impl fmt::Debug for Violation {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        fmt::Display::fmt(self, f)
    }
}
