//! What every replica does with committed entries. It unpacks none: images go to their segments' files as they are.
//!
//! At a manifest the files are flushed and the manifest is saved. Only then is the log trimmed, and are the files
//! removed that the manifest leaves out.

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use loom_pages::{Cells, Malformed};
use loom_units::{LogIndex, Moment, Term};

use super::Replica;
use super::writer::OpenPageJob;
use crate::log::{ENTRY_OVERHEAD_BYTES, Position};
use crate::payload::{self, Payload};
use crate::saved::{self, Contents, Manifest};
use crate::{DiskError, Host, LogEntry, LogJob, Members, PageJob, SegmentId, SegmentPart};

/// One poll applies about this much, so that a long replay does not starve the lane's other shards.
const APPLY_BYTES_PER_POLL: usize = 512 << 10;
/// A follower that is sent a snapshot may hold back this many times the usual amount of log, and as many times what it
/// is sent. With a fixed bound, a large and busy shard would outrun every snapshot, and start the next for ever.
const SNAPSHOT_RETENTION: u64 = 4;
/// Images that are not written at once take at most this share of the credit.
const GATHERED_CREDIT_SHARE: usize = 32;

/// A replica's page store, as it will be once the disk has done all that it was given.
pub(super) struct Store {
    /// The manifest that the disk has.
    saved: Manifest,
    /// The later ones that have been applied.
    unsaved: VecDeque<Manifest>,
    /// How many of those the open job saves, by saving the last of them.
    saving: usize,
    /// The length of each segment that the last manifest lists, or that has been begun since.
    files: BTreeMap<SegmentId, u64>,
    /// The term of the last entry that was applied.
    term: Term,
    /// How many terms have begun since the last manifest, and how many of those found the images of an unfinished checkpoint.
    new_terms: usize,
    cut_checkpoints: usize,
    /// The segments that are no longer needed once the manifest at this position is saved.
    dead: Vec<(Position, SegmentId)>,
    /// They have not been submitted. The bytes also count those of the open job.
    parts: Vec<SegmentPart>,
    unwritten_bytes: usize,
    /// Until then, a few of them are not worth a job.
    gathers_until: Moment,
    /// The applied entries that hold images, as far as the log has them. Nobody needs to read those again.
    image_entries: VecDeque<LogIndex>,
    public_page: Cells,
    /// The log's compaction index, and for it and each applied entry after it, the size of all up to there.
    first_measured: LogIndex,
    bytes_through: VecDeque<u64>,
    /// What each saved manifest covers that the log has not been trimmed to.
    untrimmed: VecDeque<LogIndex>,
    /// Since when the first of those has waited for a follower.
    retained_since: Option<Moment>,
    /// Since when the log has had entries that no manifest covers.
    first_change: Option<Moment>,
}

impl Store {
    /// A store that has this manifest. Any other segment that the disk holds is a leftover of an unfinished checkpoint.
    pub(super) fn new(saved: Manifest, on_disk: impl IntoIterator<Item = SegmentId>) -> Self {
        let mut files: BTreeMap<_, _> = on_disk.into_iter().map(|id| (id, 0)).collect();
        files.extend(saved.segments.iter().map(|file| (file.id, file.bytes)));
        Self {
            public_page: Cells::from_run(&saved.public_page).unwrap_or_default(),
            first_measured: saved.covers.index,
            saved,
            unsaved: VecDeque::new(),
            saving: 0,
            files,
            term: Term::NONE,
            new_terms: 0,
            cut_checkpoints: 0,
            dead: Vec::new(),
            parts: Vec::new(),
            unwritten_bytes: 0,
            gathers_until: Moment(0),
            image_entries: VecDeque::new(),
            bytes_through: [0].into(),
            untrimmed: VecDeque::new(),
            retained_since: None,
            first_change: None,
        }
    }

    pub(super) fn saved(&self) -> &Manifest {
        &self.saved
    }

    /// All that the disk may hold, but for those that it has been told to remove.
    pub(super) fn segments_on_disk(&self) -> impl Iterator<Item = SegmentId> {
        self.files.keys().copied().chain(self.dead.iter().map(|&(_, id)| id))
    }

    /// The last manifest that was applied.
    pub(super) fn latest(&self) -> &Manifest {
        self.unsaved.back().unwrap_or(&self.saved)
    }

    /// The size of the applied entries after `index`, which is not before the compaction index.
    pub(super) fn bytes_after(&self, index: LogIndex) -> u64 {
        self.applied_bytes() - self.bytes_through[index.entries_since(self.first_measured) as usize]
    }

    pub(super) fn applied_bytes(&self) -> u64 {
        self.bytes_through[self.bytes_through.len() - 1]
    }

    pub(super) fn new_terms(&self) -> usize {
        self.new_terms
    }

    pub(super) fn cut_checkpoints(&self) -> usize {
        self.cut_checkpoints
    }

    pub(super) fn first_change(&self) -> Option<Moment> {
        self.first_change
    }

    /// In order, the applied entries after `index` that hold images.
    pub(super) fn image_entries_after(&self, index: LogIndex) -> impl Iterator<Item = LogIndex> {
        self.image_entries.range(self.image_entries.partition_point(|&image| image <= index)..).copied()
    }

    pub(super) fn public_page(&self) -> Vec<u8> {
        let mut run = Vec::new();
        self.public_page.encode(&[], &mut run);
        run
    }

    fn add_images(&mut self, part: SegmentPart) -> Result<(), DiskError> {
        let length = self.files.entry(part.segment).or_default();
        if part.offset != *length {
            return Err(DiskError::Damaged(format!("segment {} does not end at {}", part.segment, part.offset)));
        }
        // After a restart, a leftover is taken for dead until the replay gets to it.
        if part.offset == 0 {
            self.dead.retain(|&(_, id)| id != part.segment);
        }
        *length += part.data.len() as u64;
        self.unwritten_bytes += part.data.len();
        self.parts.push(part);
        Ok(())
    }

    /// Gives up the segments of the checkpoints that earlier terms have left unfinished. No manifest will list them, and the
    /// next one may need their room.
    fn begin_term(&mut self, term: Term) {
        self.term = term;
        let listed: BTreeSet<_> = self.latest().segments.iter().map(|file| file.id).collect();
        let abandoned = self.files.extract_if(.., |id, _| id.term < term && !listed.contains(id));
        let abandoned: BTreeMap<_, _> = abandoned.collect();
        self.new_terms += usize::from(term > self.latest().entry.term);
        // A leftover from before a restart has no length, and counts once the replay has got past it.
        self.cut_checkpoints += usize::from(abandoned.values().any(|&bytes| bytes > 0));
        for part in self.parts.extract_if(.., |part| abandoned.contains_key(&part.segment)) {
            self.unwritten_bytes -= part.data.len();
        }
        self.dead.extend(abandoned.into_keys().map(|id| (Position::default(), id)));
    }

    fn add_manifest(&mut self, now: Moment, manifest: Manifest) -> Result<(), DiskError> {
        let mut live = BTreeMap::new();
        for file in &manifest.segments {
            if self.files.remove(&file.id) != Some(file.bytes) {
                return Err(DiskError::Damaged(format!("a manifest lists segment {}, which is not here", file.id)));
            }
            live.insert(file.id, file.bytes);
        }
        let left_out = std::mem::replace(&mut self.files, live);
        self.dead.extend(left_out.into_keys().map(|id| (manifest.entry, id)));
        self.first_change = if manifest.covers == manifest.entry { None } else { Some(now) };
        (self.new_terms, self.cut_checkpoints) = (0, 0);
        self.unsaved.push_back(manifest);
        Ok(())
    }
}

impl Replica {
    /// The [public page](crate::PUBLIC_PAGE) as far as this replica has applied the log, unless it is being rebuilt.
    pub fn public_page(&self) -> Option<Vec<u8>> {
        if self.contents == Contents::Whole { Some(self.store.public_page()) } else { None }
    }

    /// Applies some committed entries, and returns when to go on.
    pub(super) fn apply_committed(&mut self, now: Moment) -> Moment {
        let may_apply = |replica: &Self| {
            replica.applied() < replica.committed() && (replica.lead.is_some() || !replica.is_page_store_behind())
        };
        if !may_apply(self) {
            return Moment::NEVER;
        }
        let entries = self.log().read(self.applied().next(), self.committed(), APPLY_BYTES_PER_POLL);
        match entries.and_then(|entries| entries.iter().try_for_each(|entry| self.apply(now, entry))) {
            Ok(()) if may_apply(self) => now,
            Ok(()) => Moment::NEVER,
            Err(error) => self.note_failed_log_read(now, &error),
        }
    }

    fn apply(&mut self, now: Moment, entry: &LogEntry) -> Result<(), DiskError> {
        let position = Position { term: entry.term, index: entry.index };
        // After a restart or a snapshot, the log goes over the saved manifest's own checkpoint once more.
        let is_stored = position <= self.store.saved.entry;
        self.store.first_change.get_or_insert(now);
        if entry.term > self.store.term {
            self.store.begin_term(entry.term);
        }
        match payload::decode(&entry.data)? {
            Payload::Writes { public_run: [], .. } => {}
            Payload::Writes { public_run, .. } => self.store.public_page.apply_run(public_run)?,
            Payload::Members(members) => self.adopt_members(now, Members { version: entry.index, ..members }),
            Payload::Lineages(lineages) => self.lineages.add(position, &lineages),
            Payload::Cut(_) if is_stored => {}
            Payload::Cut(mark) => self.apply_cut(now, position, mark),
            Payload::Images(part) => {
                if !is_stored {
                    self.store.add_images(part)?;
                }
                self.store.image_entries.push_back(entry.index);
            }
            Payload::Manifest(_) if is_stored => {}
            Payload::Manifest(manifest) => {
                let may_cover = self.store.latest().covers.index..=entry.index;
                if manifest.entry != position
                    || !may_cover.contains(&manifest.covers.index)
                    || !self.consensus.holds(manifest.covers)
                {
                    return Err(Malformed.into());
                }
                self.store.add_manifest(now, manifest)?;
            }
        }
        let bytes = (entry.data.len() + ENTRY_OVERHEAD_BYTES) as u64;
        self.store.bytes_through.push_back(self.store.applied_bytes() + bytes);
        self.consensus.note_applied(entry.index);
        self.note_own_commit(entry.index)
    }

    /// The size of the applied entries that its log still has.
    pub fn log_bytes(&self) -> u64 {
        self.store.bytes_after(self.store.first_measured)
    }

    /// How many more bytes of entries this replica has room for.
    pub(super) fn credit(&self) -> usize {
        let in_memory = self.applied().max(self.log().first_cached().previous());
        let unapplied = self.log().bytes_after(in_memory).expect("these entries are in memory");
        self.host.budget.credit_for_entries(&self.host.settings, self.store.unwritten_bytes, unapplied)
    }

    /// Whether too many images wait for the disk. A follower then gives no credit, and a leader proposes no more of them.
    pub(super) fn is_page_store_behind(&self) -> bool {
        self.store.unwritten_bytes > self.host.budget.unwritten_bytes(&self.host.settings)
    }

    pub(super) fn poll_store(&mut self, now: Moment) {
        self.write_segments(now);
        self.abandon_stalled_snapshots(now);
        self.remove_dead_segments();
        self.trim(now);
        let peers = self.lead.iter().flat_map(|lead| &lead.peers);
        let unwanted = peers.map(|peer| peer.matched).fold(self.applied(), LogIndex::min);
        let most = self.host.budget.backlog_bytes(&self.host.settings);
        self.consensus.evict(self.writer.flushed, unwanted, most);
    }

    /// Submits, as one job, whatever has gathered while the last was open.
    fn write_segments(&mut self, now: Moment) {
        if self.writer.is_writing_segments() || self.store.parts.is_empty() && self.store.unsaved.is_empty() {
            return;
        }
        // A job wakes the disk's thread and then the lane, so images gather for up to a heartbeat, while that takes little credit.
        let Host { budget, settings, .. } = &self.host;
        let (enough, store) =
            (settings.message_bytes.min(budget.max_credit(settings) / GATHERED_CREDIT_SHARE), &mut self.store);
        // The page store must never be ahead of the flushed log: at a restart that would look like a rewound log.
        store.saving = store.unsaved.partition_point(|manifest| manifest.entry.index <= self.writer.flushed);
        if store.saving > 0 || store.unwritten_bytes > if now < store.gathers_until { enough } else { 0 } {
            store.gathers_until = now + settings.heartbeat;
            let record = store.saving.checked_sub(1).map(|last| saved::encode(&store.unsaved[last]));
            let job = PageJob::Write { parts: std::mem::take(&mut store.parts), record };
            self.submit_pages(job, OpenPageJob::Images);
        }
        #[cfg(feature = "planted")]
        if crate::planted::is_planted(crate::planted::Bug::EarlyTrim) && self.store.saving > 0 {
            self.finish_images();
        }
    }

    pub(super) fn finish_images(&mut self) {
        let store = &mut self.store;
        store.unwritten_bytes = store.parts.iter().map(|part| part.data.len()).sum();
        for manifest in store.unsaved.drain(..std::mem::take(&mut store.saving)) {
            let index = manifest.entry.index;
            assert!(index <= self.writer.flushed, "the manifest at {index} is ahead of the flushed log");
            if manifest.is_interim() {
                self.counters.instalments += 1;
            } else {
                store.untrimmed.push_back(manifest.covers.index);
                self.counters.checkpoints += 1;
                self.disk_wait.note_checkpoint();
            }
            store.saved = manifest;
        }
    }

    fn remove_dead_segments(&mut self) {
        if self.store.dead.is_empty() {
            return;
        }
        let oldest_in_use = self.promotion.as_ref().map_or(self.store.saved.entry, |promotion| promotion.manifest());
        let is_being_sent = |id: SegmentId| {
            let mut snapshots = self.lead.iter().flat_map(|lead| &lead.peers).flat_map(|peer| &peer.snapshot);
            snapshots.any(|snapshot| snapshot.base.segments.iter().any(|file| file.id == id))
        };
        let is_needed = |id| is_being_sent(id) || self.cuts.need_segment(id);
        let unused = self.store.dead.extract_if(.., |&mut (since, id)| since <= oldest_in_use && !is_needed(id));
        let unused: Vec<_> = unused.map(|(_, id)| id).collect();
        if !unused.is_empty() {
            self.submit_pages(PageJob::Remove(unused), OpenPageJob::Removal);
        }
    }

    /// Trims to the latest manifest that no follower is behind, or that one is too far or too long behind to wait for.
    fn trim(&mut self, now: Moment) {
        let store = &mut self.store;
        let mut compaction_index = None;
        while let (Some(&index), Some(&newest)) = (store.untrimmed.front(), store.untrimmed.back()) {
            let retained = store.bytes_after(store.first_measured) - store.bytes_after(newest);
            let allowed = self.host.budget.retained_log_bytes(&self.host.settings);
            let keeping_up = self.lead.as_ref().map_or(LogIndex::NONE, |lead| lead.recent_commits[0]);
            // The entries may hold what has been erased.
            let is_overdue = now - *store.retained_since.get_or_insert(now) > self.host.settings.max_holdover();
            let is_wanted = self.lead.iter().flat_map(|lead| &lead.peers).any(|peer| {
                let holds = peer.snapshot.as_ref().map_or(peer.matched, |snapshot| snapshot.base.covers.index);
                // A checkpoint may end just after a snapshot has begun.
                let due = peer.snapshot.as_ref().map_or(0, |snapshot| snapshot.base.bytes());
                let with_snapshot =
                    |sent: u64| allowed.saturating_add(sent.max(due)).saturating_mul(SNAPSHOT_RETENTION);
                let has_capacity =
                    self.host.budget.may_retain_log() && retained <= peer.snapshot_bytes.map_or(allowed, with_snapshot);
                // Even without room it waits for a follower that is only a moment behind.
                holds < index
                    && (has_capacity || peer.matched >= keeping_up)
                    && (!is_overdue || peer.snapshot.is_some())
                    && !peer.needs_snapshot()
            });
            if is_wanted || self.promotion.as_ref().is_some_and(|promotion| promotion.needs_entry(index)) {
                break;
            }
            if self.cuts.need_entry(index) {
                break;
            }
            store.untrimmed.pop_front();
            store.retained_since.take_if(|_| !is_overdue || store.untrimmed.is_empty());
            store.bytes_through.drain(..index.entries_since(store.first_measured) as usize);
            store.first_measured = index;
            compaction_index = Some(index);
        }
        if let Some(compaction_index) = compaction_index {
            while store.image_entries.pop_front_if(|index| *index <= compaction_index).is_some() {}
            self.consensus.compact(compaction_index);
            self.submit_housekeeping(now, LogJob::Trim(compaction_index));
        }
    }
}
