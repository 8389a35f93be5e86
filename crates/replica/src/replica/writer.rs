//! A copy's writes in flight, and what each one's completion sets in motion.

use std::collections::VecDeque;

use loom_units::Moment;

use super::{Life, Replica};
use crate::saved::{self, Promises, State};
use crate::{Completion, LogEntry, LogJob, Mark, Outcome, PageJob};

pub(super) struct Writer {
    /// Of the last append submitted.
    mark: Mark,
    /// As last submitted, or `None` to write them even if they have not changed.
    written: Option<Promises>,
    /// The last entry that has been submitted.
    submitted: u64,
    /// The last entry that is durable.
    pub(super) flushed: u64,
    /// The last membership whose commit is durable.
    pub(super) flushed_members_version: u64,
    flushed_serial: u64,
    /// The last append from before the copy ceased to be known stale.
    last_stale_serial: Option<u64>,
    log_jobs: VecDeque<(Moment, LogTicket)>,
    page_jobs: VecDeque<PageTicket>,
    log_trouble: Option<String>,
    page_trouble: Option<String>,
}

pub(super) enum LogTicket {
    Append {
        serial: u64,
        last_index: u64,
        members_version: u64,
    },
    Clear,
    Remove,
    /// Nothing waits for it.
    Other,
}

pub(super) enum PageTicket {
    Checkpoint,
    Chunk,
    Clear,
    /// It was for contents that have since been given up.
    Forgotten,
}

impl Writer {
    pub(super) fn new(mark: Mark) -> Self {
        Self {
            mark,
            written: Some(Promises::NONE),
            submitted: 0,
            flushed: 0,
            flushed_members_version: 0,
            flushed_serial: mark.serial,
            last_stale_serial: None,
            log_jobs: VecDeque::new(),
            page_jobs: VecDeque::new(),
            log_trouble: None,
            page_trouble: None,
        }
    }

    /// Makes the next round write the state.
    pub(super) fn insist(&mut self) {
        self.written = None;
    }

    /// The copy is no longer known stale, which the next round will write.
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

    /// When the oldest open log job was submitted.
    pub(super) fn busy_since(&self) -> Option<Moment> {
        self.log_jobs.front().map(|(since, _)| *since)
    }

    /// Disowns every open job, because the log is now another one, stored up to `last_index`.
    pub(super) fn forget_contents(&mut self, last_index: u64) {
        self.cut_after(0);
        self.submitted = last_index;
        self.insist();
        for (_, ticket) in &mut self.log_jobs {
            if matches!(ticket, LogTicket::Clear) {
                *ticket = LogTicket::Other;
            }
        }
        self.page_jobs.iter_mut().for_each(|ticket| *ticket = PageTicket::Forgotten);
    }

    /// The entries after `index` are being replaced, so no earlier write vouches for those indexes.
    fn cut_after(&mut self, index: u64) {
        self.submitted = self.submitted.min(index);
        self.flushed = self.flushed.min(index);
        for (_, ticket) in &mut self.log_jobs {
            if let LogTicket::Append { last_index, .. } = ticket {
                *last_index = index.min(*last_index);
            }
        }
    }
}

impl Replica {
    /// A completion whose [`Completion::shard`] is this copy's.
    pub fn handle_disk(&mut self, now: Moment, completion: Completion) {
        match completion {
            Completion::Log(_, Outcome::Done) => self.finish_log_job(now),
            Completion::Log(_, Outcome::Stalled(reason) | Outcome::Damaged(reason)) => {
                self.note_stall(now, &reason);
                self.writer.log_trouble = Some(reason);
            }
            Completion::Pages(_, Outcome::Done) => self.finish_page_job(now, None),
            Completion::Pages(_, Outcome::Damaged(reason)) => self.finish_page_job(now, Some(reason)),
            Completion::Pages(_, Outcome::Stalled(reason)) => {
                self.note_stall(now, &reason);
                self.writer.page_trouble = Some(reason);
            }
            Completion::Note(..) => {}
        }
    }

    fn note_stall(&mut self, now: Moment, reason: &str) {
        if self.writer.trouble().is_none() {
            tracing::error!(shard = ?self.shard, reason, "this copy waits until its disk takes writes again");
            self.resign(now);
        }
    }

    fn finish_log_job(&mut self, now: Moment) {
        self.writer.log_trouble = None;
        match self.writer.log_jobs.pop_front().map(|(_, ticket)| ticket) {
            Some(LogTicket::Append { serial, last_index, members_version }) => {
                self.writer.flushed_serial = serial;
                self.writer.flushed = last_index;
                self.writer.flushed_members_version = members_version;
                self.raft.raft_log.persisted = last_index;
            }
            Some(LogTicket::Clear) => self.submit_pages(PageJob::Clear, PageTicket::Clear),
            Some(LogTicket::Remove) => self.life = Life::Destroyed,
            Some(LogTicket::Other) | None => {}
        }
        if self.post.release(None, self.writer.flushed_serial) {
            self.allow_time_for_votes(now);
        }
    }

    fn finish_page_job(&mut self, now: Moment, damage: Option<String>) {
        self.writer.page_trouble = None;
        match (self.writer.page_jobs.pop_front(), damage) {
            (Some(PageTicket::Forgotten) | None, _) => {}
            (Some(PageTicket::Clear), _) => self.finish_clearing(now),
            (Some(PageTicket::Checkpoint), None) => self.finish_checkpoint(),
            (Some(PageTicket::Checkpoint), Some(reason)) => self.note_damage(now, &reason),
            (Some(PageTicket::Chunk), None) => self.finish_chunk(now),
            (Some(PageTicket::Chunk), Some(_)) => self.clear(now),
        }
    }

    /// Adds an entry to the log, to be written in the next round.
    pub(super) fn store(&mut self, entry: LogEntry) {
        if entry.index <= self.log().last().index {
            self.writer.cut_after(entry.index - 1);
        }
        self.raft.raft_log.store.push(entry);
    }

    /// Submits, as one job, whatever has changed since the last round.
    pub(super) fn write(&mut self, now: Moment) {
        let promises = Promises {
            term: self.raft.term,
            vote: self.raft.vote,
            standing: self.standing,
            contents: self.contents,
            admitted_at: self.admitted_at,
            least_candidate: self.least_candidate,
            members_version: self.members.version,
        };
        let last_index = self.log().last().index;
        let has_entries = self.writer.submitted < last_index;
        if has_entries || self.writer.written != Some(promises) {
            let entries = has_entries.then(|| self.log().read(self.writer.submitted + 1, last_index, usize::MAX));
            let entries = entries.transpose().expect("entries stay in memory until flushed").unwrap_or_default();
            self.writer.mark.serial += 1;
            self.writer.written = Some(promises);
            self.writer.submitted = last_index;
            let mark = self.writer.mark;
            let state = saved::encode(&State { mark, promises, committed: self.committed(), last_index });
            let ticket = LogTicket::Append { serial: mark.serial, last_index, members_version: self.members.version };
            self.submit_log(now, LogJob::Append { entries, state, mark }, ticket);
        }
        self.post.release(Some(self.writer.mark.serial), self.writer.flushed_serial);
    }

    /// Submits a job that nothing waits for, behind the state that justifies it.
    pub(super) fn submit_housekeeping(&mut self, now: Moment, job: LogJob) {
        self.write(now);
        self.submit_log(now, job, LogTicket::Other);
    }

    pub(super) fn submit_log(&mut self, now: Moment, job: LogJob, ticket: LogTicket) {
        self.writer.log_jobs.push_back((now, ticket));
        self.host.disk.submit_log(self.shard, job);
    }

    pub(super) fn submit_pages(&mut self, job: PageJob, ticket: PageTicket) {
        self.writer.page_jobs.push_back(ticket);
        self.host.disk.submit_pages(self.shard, job);
    }
}
