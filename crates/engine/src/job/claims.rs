//! A waiting job's claims, which are its places in the queues of locks.
//!
//! No answer depends on them, since a run is atomic. They keep younger jobs from passing, so that nobody starves.

use std::time::Duration;

use super::Job;
use crate::core::Core;
use crate::message::{AttemptId, Mode};
use crate::state::{Access, Blocker, Holder, Locks, Slot, Usage};
use crate::txn::Participant;

/// See [`Job::holder_is_slow`].
const MAX_DOUBLINGS: u32 = 4;

impl Job {
    pub(crate) fn has_claims(&self) -> bool {
        !self.claims.is_empty()
    }

    /// What an access of its run must wait for, among a page's locks.
    #[inline]
    pub(crate) fn lock_in_the_way(&self, locks: &Locks, key: &[u8], usage: Usage) -> Option<Blocker> {
        // The newest lock is likely to be the last to go, so waiting for it saves runs.
        locks.conflicting(key, usage).find_map(|holder| match holder {
            Holder::Intent { attempt, .. } => (Some(attempt) != self.attempt_id()).then_some(Blocker::Intent(attempt)),
            Holder::Claim { job: other, priority, protects_reads, .. } => {
                let would_spoil = protects_reads && !usage.is_read();
                (priority < self.priority && (self.is_branch() || would_spoil)).then_some(Blocker::Claim(other))
            }
        })
    }

    /// What its next run would wait for where its last did, if it is a slow one. Of many that wait for a cell, only one gets it.
    #[inline]
    pub(crate) fn lock_still_in_the_way(&self, core: &Core) -> Option<Blocker> {
        let (slot, path, access) = self.history.slowly_reached.as_deref()?;
        let page = core.state.pages.get(*slot).filter(|page| page.address() == Some(path))?;
        self.lock_in_the_way(&page.locks, &access.key, access.usage)
    }

    pub(crate) fn claimed(&self, core: &Core) -> impl Iterator<Item = (Slot, Access)> {
        let resident = self.claims.iter().filter(|(slot, ..)| core.state.pages.get(*slot).is_some());
        resident.map(|(slot, access, _)| (*slot, access.clone()))
    }

    /// Claims the `accesses` of the job's last run, if it needs that to get anywhere.
    pub(crate) fn stake_claims(
        &mut self,
        core: &mut Core,
        participant: &Participant,
        blocker: Option<Blocker>,
        accesses: &mut Vec<(Slot, Access)>,
    ) {
        let queues = match blocker {
            Some(Blocker::Intent(holder)) if self.holder_is_slow(core, participant, holder) => {
                self.history.lapses += 1;
                false
            }
            Some(Blocker::Intent(_) | Blocker::Claim(_)) => true,
            Some(_) => false,
            None => self.history.protects_reads,
        };
        if !queues || self.mode != Mode::Locking {
            return self.drop_claims(core);
        }
        self.remove_claims(core);
        accesses.sort_unstable();
        accesses.dedup();
        let local = self.attempt.is_none();
        let holder =
            Holder::Claim { job: self.id, priority: self.priority, protects_reads: self.history.protects_reads, local };
        for (slot, access) in accesses {
            let locks = &mut core.state.pages[*slot].locks;
            if !local || !locks.is_claimed_for(access, self.priority) {
                locks.add(access, holder);
                self.claims.push((*slot, access.clone(), holder));
            }
        }
    }

    /// Lets others pass, if the intent that the job waits for is taking too long.
    pub(crate) fn let_claims_lapse(&mut self, core: &mut Core, participant: &Participant, holder: AttemptId) {
        if self.holder_is_slow(core, participant, holder) {
            self.history.lapses += u32::from(self.has_claims());
            self.drop_claims(core);
        }
    }

    /// A holder that has taken this long probably needs a silent shard, and that wait must not spread through queues.
    /// The time doubles whenever the job has had to let others pass, or it would starve where every holder takes that long.
    fn holder_is_slow(&self, core: &Core, participant: &Participant, holder: AttemptId) -> bool {
        let allowed: Duration = core.commit_latency.attempt_timeout(self.history.lapses.min(MAX_DOUBLINGS));
        core.now.moment - participant.last_active(holder) >= allowed
    }

    pub(super) fn drop_claims(&mut self, core: &mut Core) {
        self.remove_claims(core);
        core.release(Blocker::Claim(self.id));
    }

    fn remove_claims(&mut self, core: &mut Core) {
        for (slot, access, holder) in self.claims.drain(..) {
            // A page that moved away may have been unloaded, claims and all.
            if let Some(page) = core.state.pages.get_mut(slot) {
                page.locks.remove(&access, holder);
            }
        }
    }
}
