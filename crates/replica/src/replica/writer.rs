//! A replica's writes in flight, and what each one's completion sets in motion.

use std::collections::VecDeque;
use std::time::Duration;

use loom_units::{LogIndex, Moment, Term};

use super::{Lifecycle, Replica};
use crate::ancestry::Ancestry;
use crate::saved::{self, Contents, HardState, State};
use crate::{Completion, FlushMark, LogJob, Outcome, PageJob};

pub(super) struct Writer {
    /// Of the last append submitted.
    mark: FlushMark,
    /// Whether the rollback guard is told of its flushes. Unless the guard has vouched for this disk, it is not, until the replica
    /// votes or may acknowledge. Till then another disk of this node's can be put back, and has forgotten nothing.
    pub(super) is_guarded: bool,
    pub(super) ancestry: Ancestry,
    /// As last submitted, or `None` to write them even if they have not changed.
    written: Option<HardState>,
    /// The term in the last append submitted.
    written_term: Term,
    /// The last entry that has been submitted.
    submitted: LogIndex,
    /// The last entry that is durable.
    pub(super) flushed: LogIndex,
    /// The last membership whose commit is durable.
    pub(super) flushed_members_version: LogIndex,
    flushed_serial: u64,
    /// What was read at the start may only have reached the system's cache.
    has_flushed: bool,
    /// The last append from before the replica ceased to be stale.
    last_stale_serial: Option<u64>,
    log_jobs: VecDeque<(Moment, OpenLogJob)>,
    /// When the log last finished a job.
    pub(super) log_job_ended: Moment,
    page_jobs: VecDeque<OpenPageJob>,
    /// When the first of those was first seen to be the first.
    page_job_since: Option<Moment>,
    log_trouble: Option<String>,
    page_trouble: Option<String>,
}

pub(super) enum OpenLogJob {
    Append {
        serial: u64,
        last_index: LogIndex,
        members_version: LogIndex,
    },
    Clear,
    /// Nothing waits for it.
    Other,
}

pub(super) enum OpenPageJob {
    Images,
    Removal,
    Chunks,
    Clear,
    /// It was for contents that have since been given up.
    Forgotten,
}

impl Writer {
    pub(super) fn new(mark: FlushMark) -> Self {
        Self {
            mark,
            is_guarded: false,
            ancestry: Ancestry::default(),
            written: Some(HardState::NONE),
            written_term: Term::NONE,
            submitted: LogIndex::NONE,
            flushed: LogIndex::NONE,
            flushed_members_version: LogIndex::NONE,
            flushed_serial: mark.serial,
            has_flushed: false,
            last_stale_serial: None,
            log_jobs: VecDeque::new(),
            log_job_ended: Moment(0),
            page_jobs: VecDeque::new(),
            page_job_since: None,
            log_trouble: None,
            page_trouble: None,
        }
    }

    pub(super) fn check_invariants(&self, last_index: LogIndex) {
        let indexes = [self.flushed, self.submitted, last_index];
        assert!(indexes.is_sorted(), "the flushed, submitted and last indexes are {indexes:?}");
    }

    pub(super) fn lineage(&self) -> u64 {
        self.mark.lineage
    }

    pub(super) fn submitted_mark(&self) -> FlushMark {
        self.mark
    }

    /// The mark that the disk is sure to reach, whatever happens.
    pub(super) fn flushed_mark(&self) -> FlushMark {
        FlushMark { serial: if self.has_flushed { self.flushed_serial } else { 0 }, ..self.mark }
    }

    pub(super) fn begin_lineage(&mut self, lineage: u64) {
        if self.is_guarded {
            self.ancestry.add(self.mark);
        }
        self.mark.lineage = lineage;
    }

    /// The replica is about to promise something, which the node's other disks won't know.
    pub(super) fn claim_guard(&mut self) {
        if !std::mem::replace(&mut self.is_guarded, true) {
            self.insist();
        }
    }

    /// Makes the next round write the state.
    pub(super) fn insist(&mut self) {
        self.written = None;
    }

    /// The replica is no longer stale, which the next round will write.
    pub(super) fn note_recovery(&mut self) {
        self.last_stale_serial = Some(self.mark.serial);
    }

    /// Whether a power loss would still undo that.
    pub(super) fn is_recovery_unflushed(&self) -> bool {
        self.last_stale_serial.is_some_and(|serial| self.flushed_serial <= serial)
    }

    pub(super) fn trouble(&self) -> Option<&String> {
        self.log_trouble.as_ref().or(self.page_trouble.as_ref())
    }

    pub(super) fn is_writing_segments(&self) -> bool {
        self.page_jobs.iter().any(|job| matches!(job, OpenPageJob::Images))
    }

    /// When the oldest open log job was submitted.
    pub(super) fn busy_since(&self) -> Option<Moment> {
        self.log_jobs.front().map(|(since, _)| *since)
    }

    /// How long the page store has been seen to work on one job.
    pub(super) fn page_job_wait(&mut self, now: Moment) -> Duration {
        if self.page_jobs.is_empty() { Duration::ZERO } else { now - *self.page_job_since.get_or_insert(now) }
    }

    /// Disowns every open job, because the log is now another one, stored up to `last_index`.
    pub(super) fn forget_contents(&mut self, last_index: LogIndex) {
        self.cut_after(LogIndex::NONE);
        self.submitted = last_index;
        self.insist();
        for (_, open_job) in &mut self.log_jobs {
            if matches!(open_job, OpenLogJob::Clear) {
                *open_job = OpenLogJob::Other;
            }
        }
        for open_job in &mut self.page_jobs {
            *open_job = OpenPageJob::Forgotten;
        }
    }

    /// The entries after `index` are being replaced, so no earlier write vouches for those indexes.
    pub(super) fn cut_after(&mut self, index: LogIndex) {
        self.submitted = self.submitted.min(index);
        self.flushed = self.flushed.min(index);
        for (_, open_job) in &mut self.log_jobs {
            if let OpenLogJob::Append { last_index, .. } = open_job {
                *last_index = index.min(*last_index);
            }
        }
    }
}

impl Replica {
    /// The last entry that is durable on this node's disk.
    pub fn flushed(&self) -> LogIndex {
        self.writer.flushed
    }

    /// Whether it waits for its disk to take a write that has failed.
    pub fn is_unwritable(&self) -> bool {
        self.writer.trouble().is_some()
    }

    /// A completion whose [`Completion::shard`] is this replica's.
    pub fn handle_disk(&mut self, now: Moment, completion: Completion) {
        match completion {
            Completion::Log(_, Outcome::Done) => self.finish_log_job(now),
            Completion::Log(_, Outcome::Stalled(reason)) => {
                self.note_stall(now, &reason);
                self.writer.log_trouble = Some(reason);
            }
            Completion::Pages(_, Outcome::Done) => self.finish_page_job(now),
            Completion::Pages(_, Outcome::Stalled(reason)) => {
                self.note_stall(now, &reason);
                self.writer.page_trouble = Some(reason);
            }
            // The next poll finds what a side job has left.
            Completion::SideJob(_) | Completion::Metadata(..) => {}
        }
    }

    fn note_stall(&mut self, now: Moment, reason: &str) {
        if self.writer.trouble().is_none() {
            tracing::error!(shard = ?self.shard, reason, "this replica waits until its disk takes writes again");
            self.resign(now);
        }
    }

    fn finish_log_job(&mut self, now: Moment) {
        self.writer.log_trouble = None;
        self.writer.log_job_ended = now;
        let (_, finished) = self.writer.log_jobs.pop_front().expect("the disk finishes only jobs that are open");
        match finished {
            OpenLogJob::Append { serial, last_index, members_version } => {
                assert!(
                    serial >= self.writer.flushed_serial && last_index >= self.writer.flushed,
                    "a flush went backwards"
                );
                (self.writer.flushed_serial, self.writer.has_flushed) = (serial, true);
                self.writer.flushed = last_index;
                self.writer.flushed_members_version = members_version;
                self.consensus.note_flushed(last_index);
            }
            OpenLogJob::Clear if self.incoming.as_ref().is_some_and(|incoming| incoming.keeps_page_store) => {
                self.finish_clearing(now)
            }
            OpenLogJob::Clear => self.submit_pages(PageJob::Clear, OpenPageJob::Clear),
            OpenLogJob::Other => {}
        }
        if self.contents == Contents::Erased && self.writer.log_jobs.is_empty() {
            self.lifecycle = Lifecycle::Destroyed;
        }
        if self.outbox.release(None, self.writer.flushed_serial) {
            self.allow_time_for_votes(now);
        }
    }

    fn finish_page_job(&mut self, now: Moment) {
        self.writer.page_trouble = None;
        self.writer.page_job_since = None;
        let finished = self.writer.page_jobs.pop_front().expect("the disk finishes only jobs that are open");
        match finished {
            OpenPageJob::Images => self.finish_images(),
            OpenPageJob::Chunks => self.finish_snapshot_step(now),
            OpenPageJob::Clear => self.finish_clearing(now),
            OpenPageJob::Removal | OpenPageJob::Forgotten => {}
        }
    }

    fn hard_state(&self) -> HardState {
        HardState {
            term: self.term(),
            vote: self.consensus.vote().map_or(0, |node| node.0),
            recovery_status: self.recovery_status,
            contents: self.contents,
            rejoined_at: self.rejoined_at,
            least_candidate: self.least_candidate,
            members_version: self.members.version,
        }
    }

    pub(super) fn state(&self) -> State {
        State {
            mark: self.writer.mark,
            hard_state: self.hard_state(),
            committed: self.committed(),
            last_index: self.log().last().index,
            ancestry: self.writer.ancestry.clone(),
            is_unguarded: !self.writer.is_guarded,
            sightings: self.sightings.clone(),
        }
    }

    /// Submits, as one job, whatever has changed since the last round.
    pub(super) fn write(&mut self, now: Moment) {
        self.check_invariants();
        let hard_state = self.hard_state();
        let last_index = self.log().last().index;
        let has_entries = self.writer.submitted < last_index;
        // An empty replica that has only heard of a term has promised nothing.
        let is_blank = self.writer.written == Some(HardState::NONE)
            && HardState { term: Term::NONE, ..hard_state } == HardState::NONE;
        if has_entries || self.writer.written != Some(hard_state) && !is_blank {
            assert!(hard_state.term >= self.writer.written_term, "term {} would replace a later one", hard_state.term);
            let mut entries = Vec::new();
            if has_entries {
                let first = self.writer.submitted.next();
                assert!(first >= self.log().first_cached(), "entries stay in memory until they are flushed");
                entries = self.log().read(first, last_index, usize::MAX).expect("reading from memory can't fail");
            }
            self.writer.mark.serial = self.writer.mark.serial.saturating_add(1);
            self.writer.written_term = hard_state.term;
            self.writer.written = Some(hard_state);
            self.writer.submitted = last_index;
            let mark = self.writer.mark;
            let state = saved::encode(&self.state());
            let open_job =
                OpenLogJob::Append { serial: mark.serial, last_index, members_version: self.members.version };
            let mark = self.writer.is_guarded.then_some(mark);
            let is_only_copy = has_entries && self.members.quorum() == 1;
            self.submit_log(now, LogJob::Append { entries, state, mark, is_only_copy }, open_job);
        }
        self.outbox.release(Some(self.writer.mark.serial), self.writer.flushed_serial);
    }

    /// Submits a job that nothing waits for, behind the state that justifies it.
    pub(super) fn submit_housekeeping(&mut self, now: Moment, job: LogJob) {
        self.write(now);
        self.submit_log(now, job, OpenLogJob::Other);
    }

    pub(super) fn submit_log(&mut self, now: Moment, job: LogJob, open_job: OpenLogJob) {
        match job {
            LogJob::Trim(index) => {
                assert!(index <= self.store.saved().covers.index, "no flushed checkpoint covers entry {index}")
            }
            LogJob::Clear => assert_eq!(self.log().last().index, self.log().compaction_index(), "the log is in use"),
            LogJob::Remove => assert_eq!(self.lifecycle, Lifecycle::Destroying, "the replica is in use"),
            LogJob::Append { ref entries, .. } => {
                self.host.budget.note_write(entries.iter().map(|entry| entry.data.len() as u64).sum(), true)
            }
        }
        self.writer.log_jobs.push_back((now, open_job));
        self.host.disk.submit_log(self.shard, job);
    }

    pub(super) fn submit_pages(&mut self, job: PageJob, open_job: OpenPageJob) {
        // A crash amid any other job leaves segments that mean nothing, which the saved state must tell the next start.
        let expected = if matches!(open_job, OpenPageJob::Images | OpenPageJob::Removal) {
            Contents::Whole
        } else {
            Contents::Partial
        };
        assert_eq!(self.contents, expected, "the job does not suit the page store's contents");
        if let PageJob::Write { parts, .. } = &job {
            self.host.budget.note_write(parts.iter().map(|part| part.data.len() as u64).sum(), false);
        }
        self.writer.page_jobs.push_back(open_job);
        self.host.disk.submit_pages(self.shard, job);
    }
}
