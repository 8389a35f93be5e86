//! What runs do to the cells of tasks. The [part that schedules them](crate::background::Tasks) only reads those.

use std::collections::BTreeSet;

use loom_protocol::{Caller, Overload, Rejection, Role, Timeouts};

use super::{Interrupt, Run, Scope};
use crate::background::{TaskStep, destinations_from};
use crate::fair_share::fair_share;
use crate::limits;
use crate::message::Failure;
use crate::records::{Record, Stored, StoredTask, caller_digest};
use crate::state::layout::{EXISTS, ORPHANED_TASK_BYTES, TASK, TASK_COUNT, TASK_SHARE, TASKS_STARTED, read_counter};
use crate::state::{Kind, Slot, Usage};
use crate::task::{TaskKey, TaskRemedy};

/// So many of an address's forwarding addresses are read for a task that is not there.
const MOST_DEPARTURES: usize = 1024;

impl Scope {
    /// Starts a task of this kind, if the event commits. `input` is MessagePack.
    pub fn start_task(&self, kind: &str, input: &[u8]) -> TaskKey {
        self.check_copy(input);
        let key = TaskKey::new(self.now_ms(), self.random());
        let (mut run, slot) = self.own_page();
        run.check_limit(input.len() <= limits::TASK_BYTES, "TASK_BYTES");
        let orphaned = run.peek_counter(slot, ORPHANED_TASK_BYTES);
        run.check_total(orphaned < limits::ORPHANED_TASK_BYTES, "ORPHANED_TASK_BYTES");
        let mut task =
            StoredTask::new(kind, input, run.job.facts.dates()).started_for(caller_digest(&run.job.facts.caller));
        if run.job.facts.replay.is_some() {
            (task.replay, task.may_be_applied) = (run.job.facts.replay.clone(), true);
            task =
                task.park("a restore has run its event again, which may have started it before", run.job.facts.time_ms);
        }
        // Only events that overlap can get the same one.
        task.ordinal = run.peek_counter(slot, TASKS_STARTED) as u64;
        run.write(slot, Kind::Add, TASKS_STARTED, &1_i64.to_le_bytes());
        let of_caller = run.count_task(slot, &task);
        run.check_share_of_context(slot, of_caller);
        run.check_share_of_shard(of_caller);
        run.write(slot, Kind::Put, &key.cell(), &task.to_cell());
        key
    }

    /// Changes the cell of a task, which the executor has just found fit for this step.
    pub(super) fn take_task_step(&self, key: TaskKey, step: &TaskStep) {
        let ((mut run, slot), cell) = (self.own_page(), key.cell());
        let stored = run.copy_of(slot, &cell).expect("a step is checked before each run");
        let Some(task) = run.state.log.damage.read::<StoredTask<'_>>(&stored) else { return };
        match step {
            TaskStep::Record(_, result) => run.write(slot, Kind::Put, &cell, &task.with_result(result).to_cell()),
            #[cfg(feature = "planted")]
            TaskStep::Finish if crate::planted::is_planted(crate::planted::Bug::TaskOutlivesResult) => {}
            TaskStep::Finish => run.remove_task(slot, key, &task),
            TaskStep::Park(why) => {
                let parked = task.park(why, run.job.facts.time_ms);
                run.annotate_task(slot, &cell, &parked);
            }
            TaskStep::Pause(pause) => run.annotate_task(slot, &cell, &task.paused(*pause)),
        }
    }

    /// Retries or discards parked tasks at an address, where no context need exist. The result is JSON.
    /// Its `elsewhere` has the addresses to which the tasks that are not here may have gone.
    pub(super) fn remedy_tasks(&self, remedies: &[(TaskKey, TaskRemedy)], even_if_applied: bool) -> Vec<u8> {
        let (mut run, slot) = self.own_page();
        let cells = run.state.records(slot);
        let is_risky = |&&(key, remedy): &&(TaskKey, TaskRemedy)| {
            remedy != TaskRemedy::Discard && StoredTask::find(cells, key).is_some_and(|task| task.may_be_applied)
        };
        if let Some((key, _)) = remedies.iter().find(is_risky).filter(|_| !even_if_applied) {
            drop(run);
            let why = format!(
                "the task {key} may have run under another key, since a restore has repeated or undone its event. If you know that \
                 it is still to run, retry it with --even-if-applied"
            );
            self.abort(Rejection::new("bad_request", why));
        }
        let is_any_missing = remedies
            .iter()
            .any(|&(key, _)| [key.cell(), key.orphan_cell()].iter().all(|cell| cells.get(cell).is_none()));
        let elsewhere =
            BTreeSet::from_iter(destinations_from(cells).take(if is_any_missing { MOST_DEPARTURES } else { 0 }));
        let mut found = 0;
        for &(key, remedy) in remedies {
            found += usize::from(run.remedy_task(slot, key, remedy));
        }
        serde_json::json!({ "found": found, "elsewhere": elsewhere }).to_string().into_bytes()
    }
}

impl Run {
    fn peek_counter(&self, slot: Slot, cell: &[u8]) -> i128 {
        self.state.records(slot).count(cell)
    }

    /// Counts one more task of the context. Returns how many its caller now has there.
    fn count_task(&mut self, slot: Slot, task: &StoredTask<'_>) -> i128 {
        self.count_one_more(slot, TASK_COUNT, limits::TASKS, "TASKS");
        let Some(share) = task.share_cell() else { return 0 };
        self.write(slot, Kind::Add, &share, &1_i64.to_le_bytes());
        self.peek_counter(slot, &share)
    }

    /// Keeps the second half of a context's [`limits::TASKS`] from the players and the other contexts that have most.
    fn check_share_of_context(&mut self, slot: Slot, of_caller: i128) {
        let (page, Caller { subject, role, .. }) = (&self.state.pages[slot], &self.job.facts.caller);
        let is_limited = *role == Role::Player || (subject.starts_with('/') && subject != page.path.as_str());
        let earlier = self.peek_counter(slot, TASK_COUNT) - 1;
        if is_limited && earlier + page.locks.pending().additions as i128 > limits::TASKS / 2 {
            // The verdict rests on open intents too. No share changes without this count.
            self.access_contended(slot, TASK_COUNT, Usage::Read);
            let space = limits::TASKS as u64;
            let share = fair_share(space, limits::MIN_TASKS, earlier.max(0) as u64, space);
            self.check_total(of_caller <= i128::from(share), "TASKS");
        }
    }

    /// Has an event try again later, if its caller has more than its share here. That is no rejection, since it depends on
    /// what else the shard has. A timer or a follow-up is postponed. The event of a task's result is never held back, since
    /// it is what makes room.
    fn check_share_of_shard(&mut self, of_caller: i128) {
        if of_caller > i128::from(self.conditions.task_share) && !self.job.facts.ends_task {
            let error = Overload::Tasks.error(Timeouts::STANDARD);
            self.interrupt_unless_unwinding(Interrupt::Failed(Failure::Refused(error)));
        }
    }

    /// This must not fail, so it may take the context past its limit, by the length of one reason.
    fn annotate_task(&mut self, slot: Slot, cell: &[u8], task: &StoredTask<'_>) {
        self.access(slot, cell, Usage::Write);
        self.state.apply(slot, Kind::Put, cell, &task.to_cell());
    }

    fn copy_of(&mut self, slot: Slot, cell: &[u8]) -> Option<Vec<u8>> {
        self.read(slot, cell, Usage::Read).get(cell).map(<[u8]>::to_vec)
    }

    fn remove_task(&mut self, slot: Slot, key: TaskKey, task: &StoredTask<'_>) {
        self.write(slot, Kind::Remove, &key.cell(), &[]);
        self.write(slot, Kind::Add, TASK_COUNT, &(-1_i64).to_le_bytes());
        // No intent ends a task, so open ones can only add. Removing the cell waits for those.
        match task.share_cell() {
            Some(share) if self.peek_counter(slot, &share) <= 1 => self.write(slot, Kind::Remove, &share, &[]),
            Some(share) => self.write(slot, Kind::Add, &share, &(-1_i64).to_le_bytes()),
            None => {}
        }
        // That leaves no count of starts, nor of the callers whose tasks an older build has ended.
        if self.peek_counter(slot, TASK_COUNT) == 0 && self.state.pages[slot].cells.scan(TASK_SHARE).next().is_some() {
            self.write(slot, Kind::Clear, TASK_SHARE, &[]);
        }
    }

    /// False if there is no such parked task, or no context to retry it for.
    fn remedy_task(&mut self, slot: Slot, key: TaskKey, remedy: TaskRemedy) -> bool {
        let now = self.job.facts.dates();
        if let Some(stored) = self.copy_of(slot, &key.cell()) {
            let Some(task) = self.state.log.damage.read::<StoredTask<'_>>(&stored) else { return false };
            match remedy {
                _ if !task.is_parked() => return false,
                TaskRemedy::Retry | TaskRemedy::Adopt => {
                    self.write(slot, Kind::Put, &key.cell(), &task.unpark(now).to_cell())
                }
                TaskRemedy::Discard => self.remove_task(slot, key, &task),
            }
            return true;
        }
        let Some(orphan) = self.copy_of(slot, &key.orphan_cell()) else { return false };
        if remedy != TaskRemedy::Discard {
            if remedy == TaskRemedy::Retry || self.copy_of(slot, EXISTS).is_none() {
                return false;
            }
            let Some(task) = self.state.log.damage.read(&orphan).map(|it: StoredTask<'_>| it.unpark(now)) else {
                return false;
            };
            self.count_task(slot, &task);
            self.write(slot, Kind::Put, &key.cell(), &task.to_cell());
        }
        self.write_orphan(slot, key, None);
        true
    }

    /// The tasks of a context that is about to be deleted, as they are to be [left](Self::write_orphan) at its address.
    pub(super) fn orphans_of(&self, slot: Slot) -> Vec<(TaskKey, Stored)> {
        let mut orphans = Vec::new();
        for (cell, task) in self.state.records(slot).read_all::<StoredTask<'_>>(TASK) {
            let task = task.park("its context was deleted", self.job.facts.time_ms);
            orphans.extend(TaskKey::of_cell(cell).map(|key| (key, task.to_cell())));
        }
        orphans
    }

    /// Stores one of those. It counts against a limit of its own, and not as written by the handler.
    pub(super) fn leave_orphan(&mut self, slot: Slot, key: TaskKey, stored: &[u8]) {
        let written = std::mem::take(&mut self.footprint.spent.written_bytes);
        self.write_orphan(slot, key, Some(stored));
        let spent = &mut self.footprint.spent;
        spent.deleted_task_bytes += std::mem::replace(&mut spent.written_bytes, written);
        self.check_spending();
    }

    /// Stores or removes an orphan, and keeps the sum of their sizes.
    pub(super) fn write_orphan(&mut self, slot: Slot, key: TaskKey, stored: Option<&[u8]>) {
        let cell = key.orphan_cell();
        let size = |stored: Option<&[u8]>| stored.map_or(0, |stored| (cell.len() + stored.len()) as i64);
        let change = size(stored) - size(self.read(slot, &cell, Usage::Read).get(&cell));
        match stored {
            Some(stored) => self.write(slot, Kind::Put, &cell, stored),
            None => self.write(slot, Kind::Remove, &cell, &[]),
        }
        self.write(slot, Kind::Add, ORPHANED_TASK_BYTES, &change.to_le_bytes());
        self.state.watch_fullness(slot);
        // Nothing is to be left at an address that has no use any more.
        if stored.is_none() && read_counter(self.copy_of(slot, ORPHANED_TASK_BYTES).as_deref()) == Some(0) {
            self.write(slot, Kind::Remove, ORPHANED_TASK_BYTES, &[]);
        }
    }
}
