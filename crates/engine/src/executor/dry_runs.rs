//! After a timeout an event waits, holding nothing, for what was in its attempt's way. So a wait for a silent shard does not
//! spread to others.
//!
//! Such a *dry run* runs no handler. Without locks and intents, a handler would see states that no order of events has.

use serde_bytes::ByteBuf;

use super::Executor;
use crate::addressee::Place;
use crate::core::Core;
use crate::handler_probe::Quarantine;
use crate::job::{CallKey, Digest, Job, Obstacle, Prelude};
use crate::lent::Lent;
use crate::message::{Mode, PrepareResult, Returned, Spent, Writing};
use crate::parts::Parts;
use crate::state::{Blocker, Holder, Stops};

impl Executor {
    /// Notes what a job of a locking attempt is about to wait for.
    pub(super) fn note_obstacles(&mut self, core: &Core, job: &mut Job, blocker: Option<Blocker>) {
        let here = blocker.and_then(|blocker| match blocker {
            Blocker::Intent(_) | Blocker::Claim(_) | Blocker::Line => {
                self.runner.footprint.blocked_at.take().map(|(slot, access)| Obstacle::Lock(slot, access))
            }
            Blocker::Barrier(owner) => Some(Obstacle::Barrier(owner)),
            Blocker::Quarantine => Some(Obstacle::Suspicion(job.identity().fingerprint())),
            _ => blocker.is_shortage().then_some(Obstacle::Shortage(blocker, core.ended_shortages)),
        });
        if job.is_branch() {
            let obstacles = job.awaited_callees().into_iter().chain(here).collect();
            self.traces.leave(core, job, obstacles, job.history.run_times.total());
        } else {
            job.history.obstacles = Vec::from_iter(here);
        }
    }

    /// Has a job of a dry run wait for its obstacles, or ends it if they are gone.
    pub(super) fn advance_dry_run(&mut self, parts: &mut Parts, mut job: Lent<Job>) {
        let core = &mut parts.core;
        for obstacle in std::mem::take(&mut job.history.obstacles) {
            let Obstacle::Callee(to) = obstacle else {
                job.history.obstacles.push(obstacle);
                continue;
            };
            let follows = Digest::default();
            let key = CallKey {
                to,
                method: "".into(),
                args: Vec::new(),
                writing: Writing::Never,
                follows,
                place: None,
                replay: None,
                spent_before: None,
            };
            if job.calls.find(&key).is_none() {
                job.calls.add(key, Place::default(), Prelude::default());
            }
        }
        if let Some(round) = job.calls.begin_round(0) {
            self.send_round(core, &mut job, &round);
        }
        let mut obstacles = job.history.obstacles.iter();
        if let Some((obstacle, blocker)) = obstacles.find_map(|it| Some((it, self.remainder_of(it, core, &job)?))) {
            let wanted = if let Obstacle::Lock(slot, access) = obstacle { Some((*slot, access.clone())) } else { None };
            let blocker = self.line_up(core, &mut job, Some(blocker), wanted);
            return self.park(parts, job, blocker);
        }
        if job.calls.awaited().next().is_some() {
            return self.park(parts, job, None);
        }
        let Some(branch) = job.branch() else { return self.restart(parts, job, Mode::Locking) };
        let returned = Returned {
            result: Ok(ByteBuf::new()),
            intents: Vec::new(),
            clock: core.state.totals.clock,
            draws: Vec::new(),
            spent: Spent::default(),
            loose_parcels: 0,
            diverted: Vec::new(),
            partly_read: Default::default(),
            open_sendings: Vec::new(),
        };
        let took = job.history.run_times.total();
        self.answers.keep(core, branch.call, &returned, took);
        branch.answer(core, PrepareResult::Returned(returned, took));
        self.retire(parts, job);
    }

    /// What still stands of an obstacle on this shard.
    fn remainder_of(&self, obstacle: &Obstacle, core: &Core, job: &Job) -> Option<Blocker> {
        match obstacle {
            Obstacle::Callee(_) => unreachable!("it has been called"),
            Obstacle::Lock(slot, access) => {
                let mut holders = core.state.pages.get(*slot)?.locks.conflicting(&access.key, access.usage);
                holders.find_map(|holder| match holder {
                    // A dry run has no place in the queue, so it would starve if it waited for later intents too.
                    Holder::Intent { attempt, id } if id.0 < job.history.began => Some(Blocker::Intent(attempt)),
                    Holder::Intent { .. } | Holder::Claim { .. } => None,
                })
            }
            &Obstacle::Barrier(owner) => {
                let is_frozen = core.state.barriers.iter().any(|it| it.owner == owner && it.stops == Stops::Everything);
                is_frozen.then_some(Blocker::Barrier(owner))
            }
            Obstacle::Suspicion(fingerprint) => {
                let is_suspected = matches!(self.quarantines.get(fingerprint), Some((Quarantine::Suspected, _)));
                is_suspected.then_some(Blocker::Quarantine)
            }
            &Obstacle::Shortage(blocker, ended) => (ended == core.ended_shortages).then_some(blocker),
        }
    }
}
