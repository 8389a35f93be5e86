//! The verdict: one line for each promise, and counter-examples for the broken ones.

use std::fmt;

use serde::{Deserialize, Serialize};

use crate::{Ending, Record};

/// Later violations mostly follow from the first ones, so they are only counted.
const EXAMPLES_PER_CHECK: usize = 3;

/// What [`check`](crate::check) found.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Report {
    /// One for each promise that was checked.
    pub checks: Vec<Check>,
}

/// The verdict on one promise.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Check {
    /// A stable name, for scripts.
    pub name: String,
    /// The promise in a few words.
    pub promise: String,
    /// How many events, outputs or moves were held against it. With none, passing means nothing.
    pub examined: u64,
    /// How many broke it.
    pub violations: u64,
    /// The first few violations.
    pub examples: Vec<String>,
    /// What was measured, and what could not be checked.
    pub notes: Vec<String>,
}

impl Report {
    /// Whether every promise was kept.
    pub fn passed(&self) -> bool {
        self.broken().next().is_none()
    }

    /// The verdicts on two load machines' shares, as one.
    pub fn plus(mut self, other: Self) -> Self {
        for theirs in other.checks {
            let Some(ours) = self.checks.iter_mut().find(|check| check.name == theirs.name) else {
                self.checks.push(theirs);
                continue;
            };
            ours.examined += theirs.examined;
            ours.violations += theirs.violations;
            ours.examples.extend(theirs.examples);
            ours.examples.truncate(EXAMPLES_PER_CHECK);
            for note in theirs.notes {
                if !ours.notes.contains(&note) {
                    ours.notes.push(note);
                }
            }
        }
        self
    }

    /// The names of the checks that failed.
    pub fn broken(&self) -> impl Iterator<Item = &str> {
        self.checks.iter().filter(|check| check.violations > 0).map(|check| check.name.as_str())
    }
}

impl Check {
    pub(crate) fn new(name: &str, promise: &str) -> Self {
        let (name, promise) = (name.to_owned(), promise.to_owned());
        Self { name, promise, examined: 0, violations: 0, examples: Vec::new(), notes: Vec::new() }
    }

    pub(crate) fn violate(&mut self, example: impl FnOnce() -> String) {
        self.violations += 1;
        if self.examples.len() < EXAMPLES_PER_CHECK {
            self.examples.push(example());
        }
    }
}

impl fmt::Display for Report {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        for check in &self.checks {
            let verdict = if check.violations == 0 { "ok" } else { "BROKEN" };
            writeln!(f, "{verdict:<6} {:<10} {:>10}  {}", check.name, check.examined, check.promise)?;
            for note in &check.notes {
                writeln!(f, "{:30}({note})", "")?;
            }
        }
        for check in &self.checks {
            for (number, example) in (1..).zip(&check.examples) {
                writeln!(f, "\n{}, violation {number} of {}: {example}", check.name, check.violations)?;
            }
        }
        Ok(())
    }
}

impl fmt::Display for Record {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { client, seq, event, sent, ended, .. } = self;
        write!(
            f,
            "client {client:?} seq {seq}: {event:?}\n      sent at {sent:?}, ended {:.1?} later",
            ended.since(*sent)
        )?;
        if let Some(node) = self.node {
            write!(f, ", through {node}")?;
        }
        write!(f, ": {}", self.ending)
    }
}

impl fmt::Display for Ending {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Decided(stamp, answer) => write!(f, "{answer:?}, stamp {stamp}"),
            Self::GivenUp => write!(f, "declined, and given up"),
            Self::Refused(code) => write!(f, "refused as {code:?}"),
            Self::Unknown => f.write_str("no final reply"),
        }
    }
}
