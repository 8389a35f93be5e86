//! Logs the events that end with `handler_failed`, which a client may be able to cause thousands of times a second.
//!
//! The first failure of a method is logged at once. While more follow, one line a second says how many, and gives the
//! latest. Methods are told apart so that a flood of one does not hide another.

use std::collections::BTreeMap;
use std::time::Duration;

use loom_protocol::Path;
use loom_units::Moment;

const INTERVAL: Duration = Duration::from_secs(1);
/// Further methods share one line.
const MAX_METHODS: usize = 16;
const MAX_REASON_CHARS: usize = 1000;

#[derive(Default)]
pub(super) struct FailureLog {
    /// By kind and method, for those that have failed lately.
    methods: BTreeMap<(String, String), Failures>,
}

struct Failures {
    next_line: Moment,
    /// How many have not been logged. The other fields are those of the latest.
    count: u64,
    context: Path,
    event: String,
    reason: String,
}

impl FailureLog {
    #[cold]
    pub(super) fn note(&mut self, now: Moment, context: &Path, event: &str, reason: &str) {
        let mut key = (context.last().map_or("/", |(kind, _)| kind).to_owned(), event.to_owned());
        if self.methods.len() >= MAX_METHODS && !self.methods.contains_key(&key) {
            key = Default::default();
        }
        let earlier = self.methods.remove(&key);
        let mut failures = Failures {
            next_line: earlier.as_ref().map_or(now, |earlier| earlier.next_line),
            count: earlier.map_or(1, |earlier| earlier.count + 1),
            context: context.clone(),
            event: event.to_owned(),
            reason: reason.chars().take(MAX_REASON_CHARS).collect(),
        };
        failures.log_if_due(now);
        self.methods.insert(key, failures);
    }

    pub(super) fn tick(&mut self, now: Moment) {
        self.methods.retain(|_, failures| {
            failures.log_if_due(now);
            now < failures.next_line
        });
    }
}

impl Drop for FailureLog {
    /// The term has ended.
    fn drop(&mut self) {
        for failures in self.methods.values_mut() {
            failures.log_if_due(failures.next_line);
        }
    }
}

impl Failures {
    fn log_if_due(&mut self, now: Moment) {
        if self.count > 0 && now >= self.next_line {
            let Self { count, context, event, reason, .. } = self;
            tracing::error!(%context, event, count, reason, "an event was rejected with handler_failed");
            self.count = 0;
            self.next_line = now + INTERVAL;
        }
    }
}
