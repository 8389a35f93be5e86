//! From committed entries to pending changes, from those to the page store, and then trimming the log.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use loom_units::{LogIndex, Moment, Random};

use super::Replica;
use super::writer::OpenPageJob;
use crate::log::ENTRY_OVERHEAD_BYTES;
use crate::payload::{self, Payload};
use crate::saved::{self, Checkpoint};
use crate::{Changes, DiskError, LogEntry, LogJob, Members, PageJob};

/// One poll applies about this much, compressed, so that a long replay does not starve the lane's other shards.
const APPLY_BYTES_PER_POLL: usize = 512 << 10;
/// Nobody waits for a follower's pages, while the shard that its lane leads waits for every poll. So it starts with a
/// sixteenth, and doubles that for each second in which it has not caught up.
const FOLLOWERS_HALVINGS: u64 = 4;
/// Pending changes may grow to this many times their usual limit while a slow checkpoint runs. Then a follower stops
/// applying, and a leader has no room.
const PENDING_OVERDRAFT: usize = 4;
/// A follower that is sent a snapshot may hold back this many times the usual amount of log, and as many times what it
/// was sent. With a fixed bound, a large and busy shard would outrun every snapshot, and start the next for ever.
const SNAPSHOT_RETENTION: u64 = 4;
const LONG_HISTORY_MESSAGES: u64 = 4;
const FREE_EVERY: Duration = Duration::from_millis(5);

pub(super) struct Checkpoints {
    /// The last entry that the page store covers.
    pub(super) covered: LogIndex,
    /// All that was ever applied, before compression. Differences of it measure stretches of the log.
    applied_bytes: u64,
    /// `applied_bytes` at the last freeze.
    frozen_bytes: u64,
    /// `applied_bytes` at the log's compaction index.
    compacted_bytes: u64,
    first_change: Option<Moment>,
    /// Since when committed entries have always been left to apply.
    behind_since: Option<Moment>,
    /// The share of each limit, in percent, that starts the next one. It differs so that replicas don't coincide.
    percent: u32,
    running: Option<Running>,
    /// Finished checkpoints that the log has not been trimmed to, each with `applied_bytes` at its entry.
    untrimmed: VecDeque<(LogIndex, u64)>,
}

struct Running {
    checkpoint: Checkpoint,
    /// Until they are submitted.
    changes: Option<Arc<Changes>>,
    paced: bool,
}

impl Checkpoints {
    pub(super) fn new(covered: LogIndex, random: &mut Random) -> Self {
        Self {
            covered,
            applied_bytes: 0,
            frozen_bytes: 0,
            compacted_bytes: 0,
            first_change: None,
            behind_since: None,
            percent: draw_percent(random),
            running: None,
            untrimmed: VecDeque::new(),
        }
    }
}

fn draw_percent(random: &mut Random) -> u32 {
    60 + random.below(41) as u32
}

impl Replica {
    /// Applies some committed entries, and fewer unless it `is_urgent`.
    pub(super) fn apply_committed(&mut self, now: Moment, is_urgent: bool) -> Moment {
        let may_apply = |replica: &Self| {
            replica.applied() < replica.committed() && (replica.lead.is_some() || !replica.is_page_store_behind())
        };
        if !may_apply(self) {
            return Moment::NEVER;
        }
        self.checkpoints.first_change.get_or_insert(now);
        let behind_since = self.checkpoints.behind_since.take().unwrap_or(now);
        let halvings = if is_urgent { 0 } else { FOLLOWERS_HALVINGS.saturating_sub((now - behind_since).as_secs()) };
        let entries = self.log().read(self.applied().next(), self.committed(), APPLY_BYTES_PER_POLL >> halvings);
        match entries.and_then(|entries| entries.iter().try_for_each(|entry| self.apply(now, entry))) {
            Ok(()) if may_apply(self) => {
                self.checkpoints.behind_since = Some(behind_since);
                now
            }
            Ok(()) => Moment::NEVER,
            Err(error) => self.note_failed_read(now, &error),
        }
    }

    fn apply(&mut self, now: Moment, entry: &LogEntry) -> Result<(), DiskError> {
        match payload::decode(&entry.data, &mut self.scratch)? {
            Payload::Writes(batch) => {
                self.pages.apply(batch)?;
                self.checkpoints.applied_bytes += batch.len() as u64;
            }
            Payload::Members(members) => self.adopt_members(now, Members { version: entry.index, ..members }),
        }
        self.checkpoints.applied_bytes += ENTRY_OVERHEAD_BYTES as u64;
        self.consensus.note_applied(entry.index);
        Ok(())
    }

    /// Whether sending the pages to an empty replica is less work than having it apply the whole log.
    pub(super) fn has_long_history(&self) -> bool {
        self.checkpoints.applied_bytes > LONG_HISTORY_MESSAGES * self.host.settings.message_bytes as u64
    }

    pub(super) fn is_page_store_behind(&self) -> bool {
        self.checkpoints.running.is_some()
            && self.pages.pending_bytes()
                > self.host.settings.checkpoint_pending_bytes.saturating_mul(PENDING_OVERDRAFT)
    }

    /// What a checkpoint or snapshot begun now would cover.
    pub(super) fn applied_checkpoint(&self) -> Checkpoint {
        Checkpoint { position: self.log().position(self.applied()), members: self.members.clone() }
    }

    pub(super) fn poll_checkpoints(&mut self, now: Moment) -> Moment {
        let mut deadline = self.freeze_if_due(now);
        if self.pages.free_some() {
            deadline = deadline.min(now + FREE_EVERY);
        }
        // The page store must never be ahead of the flushed log: at a restart that would look like a rewound log.
        if let Some(running) = &mut self.checkpoints.running
            && running.checkpoint.position.index <= self.writer.flushed
            && let Some(changes) = running.changes.take()
        {
            let job = PageJob::Fold { changes, record: Some(saved::encode(&running.checkpoint)), paced: running.paced };
            self.submit_pages(job, OpenPageJob::Checkpoint);
        }
        self.trim(now);
        let peers = self.lead.iter().flat_map(|lead| &lead.peers);
        let unwanted = peers.map(|peer| peer.matched).fold(self.applied(), LogIndex::min);
        let most = self.host.settings.cache_bytes.max(self.host.settings.backlog_bytes);
        self.consensus.evict(self.writer.flushed, unwanted, most);
        deadline
    }

    fn freeze_if_due(&mut self, now: Moment) -> Moment {
        let (settings, state) = (&self.host.settings, &self.checkpoints);
        let (None, Some(first_change)) = (&state.running, state.first_change) else { return Moment::NEVER };
        let log_percent =
            (state.applied_bytes - state.frozen_bytes) * 100 / settings.checkpoint_log_bytes.max(1) as u64;
        let pending_percent = self.pages.pending_bytes() * 100 / settings.checkpoint_pending_bytes.max(1);
        let fullness = log_percent.max(pending_percent as u64);
        let due = first_change + settings.checkpoint_age * state.percent / 100;
        if fullness < u64::from(state.percent) && now < due {
            return due;
        }
        // Well past the limit means that the last one was too slow.
        let paced = fullness < 150;
        let running = Running { checkpoint: self.applied_checkpoint(), changes: Some(self.pages.freeze()), paced };
        let state = &mut self.checkpoints;
        state.running = Some(running);
        state.frozen_bytes = state.applied_bytes;
        state.first_change = None;
        state.percent = draw_percent(&mut self.random);
        Moment::NEVER
    }

    pub(super) fn finish_checkpoint(&mut self) {
        let state = &mut self.checkpoints;
        let running = state.running.take().expect("a checkpoint's job is forgotten together with the checkpoint");
        let index = running.checkpoint.position.index;
        assert!(index >= state.covered, "the checkpoint at {index} follows one at {}", state.covered);
        assert!(index <= self.writer.flushed, "the checkpoint at {index} is ahead of the flushed log");
        state.covered = index;
        state.untrimmed.push_back((state.covered, state.frozen_bytes));
        self.pages.thaw();
        self.counters.checkpoints += 1;
    }

    /// Trims to the latest checkpoint that no follower is behind, or that one is too far behind to wait for.
    fn trim(&mut self, now: Moment) {
        let state = &mut self.checkpoints;
        let mut compaction_index = None;
        while let Some(&(index, bytes)) = state.untrimmed.front() {
            let retained = state.untrimmed.back().map_or(0, |(_, newest)| newest - state.compacted_bytes);
            let allowed = self.host.settings.retained_log_bytes as u64;
            let is_wanted = self.lead.iter().flat_map(|lead| &lead.peers).any(|peer| {
                let holds = peer.snapshot.as_ref().map_or(peer.matched, |snapshot| snapshot.base_index());
                holds < index
                    && retained
                        <= peer
                            .snapshot_bytes
                            .map_or(allowed, |sent| allowed.saturating_add(sent).saturating_mul(SNAPSHOT_RETENTION))
            });
            if is_wanted {
                break;
            }
            state.untrimmed.pop_front();
            state.compacted_bytes = bytes;
            compaction_index = Some(index);
        }
        if let Some(compaction_index) = compaction_index {
            self.consensus.compact(compaction_index);
            self.submit_housekeeping(now, LogJob::Trim(compaction_index));
        }
    }
}
