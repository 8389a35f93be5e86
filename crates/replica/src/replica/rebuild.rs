//! Giving up a replica's contents: for a snapshot, because they are damaged, or because the replica is no longer
//! wanted.
//!
//! The state is first marked `Partial`, then the log is cleared, then the page store. A crash at any point leaves a replica
//! that starts empty and clears again. Its term, vote and recovery status are kept: it lacks a committed entry, so the
//! three disks that committed that entry hold all that this replica gives up; and it goes on voting as if it held that
//! entry.
//!
//! A segment has the same bytes at every replica. So for a snapshot the page store keeps those that it has whole and that the
//! snapshot lists, and loses only the others. That too waits until the log has been cleared.

use std::collections::{BTreeMap, BTreeSet};

use loom_store::SegmentFile;
use loom_units::{Moment, NodeId, Term};

use super::storing::Store;
use super::writer::{OpenLogJob, OpenPageJob};
use super::{Lifecycle, Replica};
use crate::log::{Log, Position};
use crate::message::{Body, Chunk};
use crate::saved::{self, Contents, Manifest};
use crate::{LogJob, PageJob, RecoveryStatus, SegmentId, SegmentPart};

/// A snapshot that is being received.
pub(super) struct Incoming {
    /// The leader's term, and its number for the snapshot.
    id: (Term, u64),
    base: Manifest,
    /// How many chunks have come, and whether the last is among them.
    received: u64,
    has_last: bool,
    /// How much has come of each segment.
    lengths: BTreeMap<SegmentId, u64>,
    /// Those that the replica had whole already: its own, or from a snapshot that was interrupted.
    kept: BTreeSet<SegmentId>,
    /// The others that it had, until the disk is ready to remove them.
    unwanted: Vec<SegmentId>,
    /// Whether the page store is spared from being cleared.
    pub(super) keeps_page_store: bool,
    /// What the chunks hold, until the disk is ready for it.
    waiting: Vec<SegmentPart>,
    /// The size of the parts in the open job, which the disk's measure may not show yet.
    writing_bytes: usize,
    /// The chunks that have overtaken another, by number: each one's part, and whether it is the last.
    early: BTreeMap<u64, (Option<SegmentPart>, bool)>,
    /// Whether it has refused credit since the last new chunk, so that the leader may be waiting for more.
    has_refused_credit: bool,
    step: Step,
}

impl Incoming {
    fn new(id: (Term, u64), base: Manifest) -> Self {
        Self {
            id,
            base,
            received: 0,
            has_last: false,
            lengths: BTreeMap::new(),
            kept: BTreeSet::new(),
            unwanted: Vec::new(),
            keeps_page_store: false,
            waiting: Vec::new(),
            writing_bytes: 0,
            early: BTreeMap::new(),
            has_refused_credit: false,
            step: Step::Clearing,
        }
    }

    /// Begins with those of a whole store's segments that the snapshot lists, if there are any.
    fn over(store: &Store, id: (Term, u64), base: Manifest) -> Option<Self> {
        let mut incoming = Self::new(id, store.saved().clone());
        incoming.keeps_page_store = true;
        incoming.lengths.extend(store.segments_on_disk().map(|id| (id, 0)));
        incoming.lengths.extend(store.saved().segments.iter().map(|file| (file.id, file.bytes)));
        incoming.turn_to(id, base);
        Some(incoming).filter(|incoming| !incoming.kept.is_empty())
    }

    /// Goes on with another snapshot, and keeps the segments that are whole and that both list.
    fn turn_to(&mut self, id: (Term, u64), base: Manifest) {
        let is_whole = |file: &&SegmentFile| self.lengths.get(&file.id) == Some(&file.bytes);
        let whole: BTreeMap<_, _> = self.base.segments.iter().filter(is_whole).map(|file| (file.id, file)).collect();
        self.kept = base.segments.iter().filter(|file| whole.get(&file.id) == Some(file)).map(|file| file.id).collect();
        self.waiting.retain(|part| self.kept.contains(&part.segment));
        (self.id, self.base, self.received) = (id, base, 0);
        self.early.clear();
        self.unwanted.extend(self.lengths.extract_if(.., |id, _| !self.kept.contains(id)).map(|(id, _)| id));
    }

    fn has_all_segments(&self) -> bool {
        self.base.segments.iter().all(|file| self.lengths.get(&file.id) == Some(&file.bytes))
    }

    fn waiting_bytes(&self) -> usize {
        self.waiting.iter().map(|part| part.data.len()).sum()
    }
}

/// What the disk is doing for a snapshot.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Step {
    Clearing,
    Idle,
    Writing,
    /// With the manifest.
    Saving,
}

impl Replica {
    /// Whether this replica has been erased from the disk. The lane then keeps only its [tombstone](Self::tombstone).
    pub fn is_destroyed(&self) -> bool {
        self.lifecycle == Lifecycle::Destroyed
    }

    pub(super) fn destroy_at(&mut self, now: Moment) {
        if self.lifecycle == Lifecycle::Running {
            self.lifecycle = Lifecycle::Destroying;
            self.recovery_status = RecoveryStatus::Stale;
            self.become_follower(now, self.term());
            self.clear(now);
        }
    }

    pub(super) fn note_damage(&mut self, now: Moment, reason: &str) {
        if self.members.voters == [self.host.node] {
            tracing::error!(shard = ?self.shard, reason, "the only replica of this shard is damaged");
        } else if self.contents == Contents::Whole && self.lifecycle == Lifecycle::Running {
            self.set_aside(now, reason);
        }
    }

    /// Begins a new generation as an empty, recovering replica, leaving what is on the disk until a leader lets it
    /// rejoin.
    pub(super) fn set_aside(&mut self, now: Moment, reason: &str) {
        tracing::error!(shard = ?self.shard, reason, "this replica is damaged, and will be rebuilt from the others");
        self.host.disk.mark_damaged(self.shard);
        self.begin_generation(now, RecoveryStatus::Stale);
        self.forget_contents(now, Contents::Damaged);
    }

    pub(super) fn clear(&mut self, now: Moment) {
        self.forget_contents(now, Contents::Partial);
        self.submit_log(now, LogJob::Clear, OpenLogJob::Clear);
    }

    fn forget_contents(&mut self, now: Moment, contents: Contents) {
        self.contents = contents;
        self.incoming = None;
        let log = Log::new(self.host.disk.clone(), self.shard, Position::default());
        self.restart_from(now, log, Store::new(Manifest::default(), []));
        self.write(now);
    }

    pub(super) fn finish_clearing(&mut self, now: Moment) {
        if self.lifecycle == Lifecycle::Destroying {
            self.contents = Contents::Erased;
            if self.needs_tombstone() {
                self.write(now);
            } else {
                self.submit_log(now, LogJob::Remove, OpenLogJob::Other);
            }
        } else if self.incoming.is_some() {
            self.finish_snapshot_step(now);
        } else {
            self.contents = Contents::Whole;
        }
    }

    pub(super) fn handle_chunk(&mut self, now: Moment, from: NodeId, term: Term, chunk: Chunk) {
        self.follow(now, from, term);
        if !self.may_acknowledge() {
            return self.send_status(from, false);
        }
        let (id, base) = ((term, chunk.snapshot), chunk.base.covers);
        let is_behind = base.index <= self.committed();
        if is_behind && !self.agrees_with_leader(base, [].into_iter()) {
            return self.disagree(now);
        }
        if is_behind || self.consensus.holds(base) {
            self.following.agreed = self.following.agreed.max(base.index);
            self.following.owes_ack = true;
            return;
        }
        if self.is_in_doubt(base.term, self.log().last().index) {
            // The leader no longer has the entries to compare these with.
            return self.disagree(now);
        }
        let fresh_start = Body::WantChunk { snapshot: chunk.snapshot, number: 0, credit: 0, kept: Vec::new() };
        match &mut self.incoming {
            // A late chunk of an earlier snapshot.
            Some(incoming) if incoming.id > id => return,
            Some(incoming) if incoming.id == id => {}
            _ if chunk.number > 0 => return self.send(from, fresh_start),
            // After a salvage, nothing is taken on trust from before it.
            Some(incoming) if !incoming.has_last && incoming.id.0.era() == term.era() => {
                self.least_candidate = self.least_candidate.max(base);
                incoming.turn_to(id, chunk.base);
            }
            _ => {
                self.least_candidate = self.least_candidate.max(base);
                let is_sound = self.contents == Contents::Whole
                    && self.suspect.is_none()
                    && self.store.saved().entry.term.era() == term.era();
                let over_own = is_sound.then(|| Incoming::over(&self.store, id, chunk.base.clone())).flatten();
                self.clear(now);
                self.incoming = Some(over_own.unwrap_or_else(|| Incoming::new(id, chunk.base)));
            }
        }
        let incoming = self.incoming.as_mut().expect("the chunk belongs to it");
        if chunk.number >= incoming.received {
            incoming.early.insert(chunk.number, (chunk.part, chunk.is_last));
        }
        while !incoming.has_last
            && let Some((part, is_last)) = incoming.early.remove(&incoming.received)
        {
            incoming.received += 1;
            incoming.has_refused_credit = false;
            incoming.has_last = is_last;
            if let Some(part) = part.filter(|part| !incoming.kept.contains(&part.segment)) {
                *incoming.lengths.entry(part.segment).or_default() += part.data.len() as u64;
                incoming.waiting.push(part);
            }
        }
        if incoming.has_last && !incoming.has_all_segments() {
            // The leader has left out what this replica had once kept, and has cleared since.
            self.clear(now);
            return self.send(from, fresh_start);
        }
        self.advance_snapshot();
    }

    /// Submits the chunks that have gathered, and asks for more without waiting for the disk.
    fn advance_snapshot(&mut self) {
        let incoming = self.incoming.as_mut().expect("a snapshot is being received");
        let mut job = None;
        let unwanted = if incoming.step == Step::Idle { std::mem::take(&mut incoming.unwanted) } else { Vec::new() };
        // A chunk is at least one block, which can be far larger than its credit. It then waits here, and the credit ends.
        let fits = self.host.budget.has_free(&self.host.settings, incoming.waiting_bytes());
        if incoming.step == Step::Idle && fits && (incoming.has_last || !incoming.waiting.is_empty()) {
            incoming.step = if incoming.has_last { Step::Saving } else { Step::Writing };
            let record = if incoming.has_last { Some(saved::encode(&incoming.base)) } else { None };
            incoming.writing_bytes = incoming.waiting_bytes();
            job = Some(PageJob::Write { parts: std::mem::take(&mut incoming.waiting), record });
        }
        self.ask_for_chunks();
        if !unwanted.is_empty() {
            self.submit_pages(PageJob::Remove(unwanted), OpenPageJob::Forgotten);
        }
        if let Some(job) = job {
            self.submit_pages(job, OpenPageJob::Chunks);
        }
    }

    /// The size of the chunks of a snapshot that its disk is writing.
    pub fn arriving_bytes(&self) -> u64 {
        self.incoming.as_ref().map_or(0, |incoming| incoming.writing_bytes as u64)
    }

    /// A heartbeat has come. Nothing else would tell the leader that the disk has room again.
    pub(super) fn renew_snapshot_credit(&mut self) {
        if self.incoming.as_ref().is_some_and(|incoming| incoming.has_refused_credit) {
            self.advance_snapshot();
        }
    }

    fn ask_for_chunks(&mut self) {
        let is_unfinished = |incoming: &&mut Incoming| !incoming.has_last || incoming.step == Step::Idle;
        let Some(incoming) = self.incoming.as_mut().filter(is_unfinished) else { return };
        let waiting_bytes = incoming.waiting_bytes();
        let credit = self.host.budget.credit(&self.host.settings, waiting_bytes, incoming.writing_bytes) as u64;
        incoming.has_refused_credit |= credit == 0;
        let ((term, snapshot), number) = (incoming.id, incoming.received);
        let kept = if number == 1 { incoming.kept.iter().copied().collect() } else { Vec::new() };
        if let Some(leader) = self.leader().filter(|_| term == self.term()) {
            self.send(leader, Body::WantChunk { snapshot, number, credit, kept });
        }
    }

    pub(super) fn finish_snapshot_step(&mut self, now: Moment) {
        let incoming = self.incoming.as_mut().expect("a snapshot's jobs are forgotten together with it");
        incoming.writing_bytes = 0;
        if std::mem::replace(&mut incoming.step, Step::Idle) != Step::Saving {
            return self.advance_snapshot();
        }
        let Incoming { id: (term, _), base, .. } = self.incoming.take().expect("it was just there");
        let (position, has_leader) = (base.covers, self.leader().is_some() && term == self.term());
        self.contents = Contents::Whole;
        self.restart_from(now, Log::new(self.host.disk.clone(), self.shard, position), Store::new(base, []));
        self.counters.snapshots_installed += 1;
        if has_leader {
            self.following.agreed = position.index;
        }
    }
}
