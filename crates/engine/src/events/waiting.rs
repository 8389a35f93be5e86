//! Jobs that must wait: their places in the queue, whom they may wound, and their timeouts.

use std::time::Duration;

use loom_protocol::Path;
use loom_units::{Moment, ShardId};

use super::{Job, Origin};
use crate::run::Lent;
use crate::spanning::Pace;
use crate::state::{Blocker, Holder};
use crate::{Engine, Mode};

/// A job that holds nothing can't be part of a deadlock by itself, so it first gives the holder time to finish.
const WOUND_AFTER: Duration = Duration::from_millis(20);
/// See [`Job::claims_last`].
const MAX_DOUBLINGS: u32 = 4;

/// An event that is stuck, for an operator.
#[derive(Clone, Debug)]
pub struct Wait {
    /// Its target.
    pub context: Path,
    /// Its method.
    pub event: String,
    /// How long ago it arrived.
    pub waited: Duration,
    /// What it is behind.
    pub behind: String,
    /// The shard that has to act, if one is known.
    pub shard: Option<ShardId>,
}

impl Job {
    /// A holder that has taken this long probably needs a silent shard, and that wait must not spread through queues.
    /// It doubles each time that a job has had to let others pass, or it would starve where every holder takes that long.
    fn claims_last(&self, pace: &Pace) -> Duration {
        pace.allowance(self.lapses.min(MAX_DOUBLINGS))
    }
}

impl Engine {
    /// Puts a job in the table, until `blocker` goes or its calls are answered.
    pub(crate) fn park(&mut self, mut job: Lent<Job>, blocker: Option<Blocker>) {
        if !std::mem::replace(&mut job.has_waited, true) {
            self.intake.update(job.home(), |home| home.waiting += 1);
            if let Origin::Call(call) = &job.origin {
                self.jobs.by_event.insert((call.client.clone(), call.seq), job.id);
            }
        }
        let earlier = job.blocked.filter(|(blocker, _)| !matches!(blocker, Blocker::Predecessor(_)));
        let since = earlier.map_or(self.now.moment, |(_, since)| since);
        job.blocked = blocker.map(|blocker| (blocker, since));
        if let Some(blocker) = blocker {
            self.jobs.wait_for(blocker, job.id);
            if job.attempt.is_some() && job.mode == Mode::Real {
                self.wound(blocker, job.age);
            }
        }
        self.jobs.put_back(job);
    }

    pub(super) fn forget_waiter(&mut self, job: &mut Job) {
        self.drop_claims(job);
        self.intake.update(job.home(), |home| home.waiting -= 1);
        if let Origin::Call(call) = &mut job.origin {
            self.jobs.by_event.remove(&(std::mem::take(&mut call.client), call.seq));
            self.jobs.wake(Blocker::Predecessor(job.id));
        }
    }

    /// Claims what the job's last run used, if it needs that to get anywhere.
    pub(super) fn stake_claims(&mut self, job: &mut Job, blocker: Option<Blocker>) {
        let queues = match blocker {
            Some(Blocker::Intent(holder)) => {
                let is_young = self.now.moment - self.intents.last_active(holder) < job.claims_last(&self.pace);
                job.lapses += u32::from(!is_young);
                is_young
            }
            Some(Blocker::Claim(_)) => true,
            Some(_) => false,
            None => job.firm,
        };
        if !queues || job.mode != Mode::Real {
            return self.drop_claims(job);
        }
        self.remove_claims(job);
        let accesses = &mut self.runner.trace.accesses;
        accesses.sort_unstable();
        accesses.dedup();
        let local = job.attempt.is_none();
        let holder = Holder::Claim { job: job.id, age: job.age, firm: job.firm, local };
        for (slot, access) in accesses {
            let locks = &mut self.state.pages[*slot].locks;
            if !local || !locks.is_claimed_for(access, job.age) {
                locks.add(access, holder);
                job.claims.push((*slot, access.clone(), holder));
            }
        }
    }

    pub(crate) fn drop_claims(&mut self, job: &mut Job) {
        self.remove_claims(job);
        self.jobs.wake(Blocker::Claim(job.id));
    }

    fn remove_claims(&mut self, job: &mut Job) {
        for (slot, access, holder) in job.claims.drain(..) {
            // A page that moved away may have been unloaded, claims and all.
            if let Some(page) = self.state.pages.get_mut(slot) {
                page.locks.remove(&access, holder);
            }
        }
    }

    pub(crate) fn time_out_jobs(&mut self, can_run: bool) {
        let now = self.now.moment;
        let blocked_for = |job: &Job| job.blocked.map_or(Duration::ZERO, |(_, since)| now - since);
        // One that has all its answers, and is about to run, would be sooner done than undone.
        let is_late = |job: &Job| now >= job.deadline && !(job.woken && can_run && job.calls.are_all_answered());
        let is_due = |job: &Job| {
            let may_wound = matches!(job.blocked, Some((Blocker::Intent(_) | Blocker::Barrier(_), _)));
            now >= job.expires
                || is_late(job)
                || (may_wound
                    && blocked_for(job) >= WOUND_AFTER
                    && (blocked_for(job) < self.pace.allowance(0) || !job.claims.is_empty()))
        };
        let mut due: Vec<_> =
            self.jobs.parked.values().filter(|job| is_due(job)).map(|job| (job.age, job.id)).collect();
        due.sort_unstable();
        for (_, id) in due {
            let Some(mut job) = self.jobs.parked.remove(&id) else { continue };
            if now >= job.expires {
                self.retire(job);
            } else if is_late(&job) {
                self.lose_patience(job);
            } else {
                if let (Some((blocker, _)), Mode::Real) = (job.blocked, job.mode) {
                    self.wound(blocker, job.age);
                    if let Blocker::Intent(holder) = blocker
                        && now - self.intents.last_active(holder) >= job.claims_last(&self.pace)
                    {
                        job.lapses += u32::from(!job.claims.is_empty());
                        self.drop_claims(&mut job);
                    }
                }
                self.jobs.put_back(job);
            }
        }
    }

    /// The `limit` events that have waited longest.
    pub fn waits(&self, now: Moment, limit: usize) -> Vec<Wait> {
        let mut jobs: Vec<&Job> = self.jobs.parked.values().map(|job| &**job).collect();
        jobs.retain(|job| !(job.is_backup() && matches!(job.mode, Mode::Snapshot(_))));
        jobs.sort_unstable_by_key(|job| (job.arrived, job.age));
        let describe = |job: &&Job| {
            let (behind, shard) = match job.blocked {
                Some((Blocker::Intent(holder), _)) => ("a lock of an unfinished event", Some(holder.shard)),
                Some((Blocker::Claim(_), _)) => ("an older event that is waiting too", None),
                Some((Blocker::Barrier(owner), _)) => ("a move or a wide read", Some(owner.shard)),
                Some((Blocker::Predecessor(_), _)) => ("its client's previous event", None),
                Some((Blocker::Batch, _)) => ("room in the log", None),
                Some((Blocker::Suspicion, _)) => ("a handler that may never return", None),
                None => {
                    let called = job.calls.open().find_map(|(_, call)| call.sent_to);
                    ("another shard's answer", called.or_else(|| job.cut.as_ref()?.awaited().next()))
                }
            };
            let (context, event) = (job.to.clone(), job.method.to_string());
            Wait { context, event, waited: now - job.arrived, behind: behind.into(), shard }
        };
        let mut waits: Vec<Wait> = jobs.iter().take(limit).map(describe).collect();
        waits.extend(self.postponed.waits(now, limit));
        waits.sort_by_key(|wait| std::cmp::Reverse(wait.waited));
        waits.truncate(limit);
        waits
    }
}
