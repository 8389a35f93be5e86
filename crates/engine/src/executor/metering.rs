//! Charges each run of a handler to its event's [account](crate::Costs).

use loom_protocol::Path;
use loom_units::Moment;

use super::Executor;
use crate::core::Core;
use crate::costs::{Cost, Ticket, Trigger};
use crate::heat::unit_of;
use crate::job::{Job, Origin};

/// What is known of the run that is under way.
#[derive(Default)]
pub(super) struct Meter {
    /// None for an operator's request, which is no event of the application's.
    ticket: Option<Ticket>,
    log_bytes_before: usize,
    /// Its home and its start, if it is timed.
    timed: Option<(Path, Moment)>,
    /// Whether its event was rejected, if the run has ended that.
    pub(super) is_rejected: Option<bool>,
}

impl Meter {
    #[inline(always)]
    pub(super) fn start(&mut self, core: &Core, account: u16, home: &Path) {
        let ticket = core.costs.borrow_mut().begin_run_at(account);
        (self.ticket, self.log_bytes_before, self.is_rejected) = (Some(ticket), core.state.log.bytes(), None);
        if ticket.is_timed() {
            self.timed = Some((home.clone(), core.present()));
        }
    }
}

impl Executor {
    #[inline]
    pub(super) fn start_meter(&mut self, core: &Core, job: &Job) {
        let trigger = match job.origin {
            Origin::Call(_) if job.has_client() => Trigger::Call,
            Origin::Call(_) | Origin::Report { .. } => Trigger::FollowUp,
            Origin::Timer(_) => Trigger::Timer,
            Origin::Task { .. } => Trigger::Task,
            Origin::Branch(_) => Trigger::Branch,
            Origin::Admin { .. } => return,
        };
        let may_exist = || self.application.may_exist(&job.to);
        let account = core.costs.borrow_mut().account_of(&job.to, &job.method, trigger, may_exist);
        self.meter.start(core, account, job.home());
    }

    #[inline(always)]
    pub(super) fn stop_meter(&mut self, core: &Core) {
        let Some(ticket) = self.meter.ticket.take() else { return };
        let cost = Cost {
            calls: self.meter.is_rejected.is_some().into(),
            rejections: (self.meter.is_rejected == Some(true)).into(),
            runs: 1,
            logged_bytes: core.state.log.bytes().saturating_sub(self.meter.log_bytes_before) as u64,
            nanos: 0,
        };
        core.costs.borrow_mut().end_run(ticket, cost, self.runner.footprint.is_query);
        if ticket.is_timed() {
            self.charge_time(core, ticket);
        }
    }

    #[inline(never)]
    fn charge_time(&mut self, core: &Core, ticket: Ticket) {
        let (home, began) = self.meter.timed.take().expect("a timed run has noted its start");
        let took = core.present() - began;
        let unit = unit_of(home.as_str(), |kind| self.application.placement(kind));
        core.costs.borrow_mut().note_time(ticket, unit, took, self.meter.is_rejected.is_some());
    }
}
