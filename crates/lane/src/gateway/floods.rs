//! Homes that have just refused a call as `overloaded`. Their next calls are refused at the gateway, at half the cost.

use std::time::Duration;

use loom_engine::Request;
use loom_protocol::{CallError, ErrorCode, Path};
use loom_units::{HashMap, Moment};

/// A flooded home's queue lasts much longer than this.
const REFUSAL_LASTS: Duration = Duration::from_millis(25);
/// Calls that were sent this close together would get the same answer.
const SAME_AGE_MS: u64 = 100;

#[derive(Default)]
pub(super) struct Floods(HashMap<Path, Refusal>);

struct Refusal {
    error: CallError,
    /// When the refused call was first sent. A home takes older calls first, so those are left to it.
    at: u64,
    until: Moment,
}

impl Floods {
    /// Takes note of the error with which a home has answered at once.
    pub(super) fn note(&mut self, now: Moment, request: &Request, error: &CallError) {
        if error.code == ErrorCode::Overloaded {
            let refusal = Refusal { error: error.clone(), at: request.call.at, until: now + REFUSAL_LASTS };
            self.0.insert(request.home().clone(), refusal);
        }
    }

    /// What the call's home would answer, if that is sure to be a refusal.
    #[inline]
    pub(super) fn refusal(&self, now: Moment, request: &Request) -> Option<CallError> {
        if self.0.is_empty() {
            return None;
        }
        let refusal = self
            .0
            .get(request.home())
            .filter(|it| now < it.until && request.call.at.saturating_add(SAME_AGE_MS) >= it.at)?;
        Some(refusal.error.clone())
    }

    pub(super) fn forget_old(&mut self, now: Moment) {
        self.0.retain(|_, refusal| now < refusal.until);
    }
}
