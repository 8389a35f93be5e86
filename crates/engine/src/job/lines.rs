//! The lines of branches that wait for the same cell.
//!
//! The end of an intent wakes all that wait for it, and only one gets the cell. So only the oldest few, the *front*, claim it
//! and are woken. The others are not run until they get there, and a crowd costs no more for each turn than a handful does.
//!
//! Dry runs wait in line too. That is how an event whose attempt has timed out keeps its place without holding anything.

use std::collections::{BTreeMap, BTreeSet};

use super::Job;
use crate::message::{JobId, Priority};
use crate::state::{Access, Slot};

/// Enough that the cell is not left idle while a dry run comes back as a locking attempt.
const FRONT: usize = 4;

#[derive(Default)]
pub(super) struct Lines(BTreeMap<(Slot, Access), BTreeSet<(Priority, JobId)>>);

impl Lines {
    /// Returns whether the job is in the front.
    pub(super) fn join(&mut self, job: &mut Job, wanted: (Slot, Access)) -> bool {
        let line = self.0.entry(wanted.clone()).or_default();
        line.insert((job.priority, job.id));
        job.line = Some(wanted);
        line.iter().take(FRONT).any(|&(_, id)| id == job.id)
    }

    /// Takes the job out of its line, if it is in one, and returns the front of that.
    pub(super) fn leave(&mut self, job: &mut Job) -> Vec<JobId> {
        let Some(wanted) = job.line.take() else { return Vec::new() };
        let line = self.0.get_mut(&wanted).expect("a line lasts while it has a job");
        assert!(line.remove(&(job.priority, job.id)), "a branch keeps its priority");
        let front: Vec<_> = line.iter().take(FRONT).map(|&(_, id)| id).collect();
        if front.is_empty() {
            self.0.remove(&wanted);
        }
        front
    }
}
