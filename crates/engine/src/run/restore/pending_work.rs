//! Loads what has yet to happen: timers, follow-ups, dead letters, tasks, upgrades and forwarding addresses.
//!
//! What the backup has pending may have been done since, and is [marked](crate::replay) so. A restore *in place* undoes a history that
//! the rest of the world has seen, and what the address has kept since may come of events that are now undone.

use loom_protocol::backup::{self, Extent, Import, Restore};
use loom_protocol::{Path, visit};

use crate::background::{dead_letter_of, doubt_about, restored_forwarding, shares_after_write, time_of_deletion};
use crate::records::{DeadLetterTally, Forwarding, Pending, Record, Stored, StoredLetter, StoredTask, Timer};
use crate::replay::Replay;
use crate::run::Run;
use crate::state::layout::{
    CellKind, DEAD_LETTER, DEAD_LETTER_TALLY, DORMANT, EXISTS, FOLLOW_UP, FOLLOW_UP_COUNT, MAY_BE_UNDONE,
    REPEATED_UPGRADE, STILL_SENT, TIMER, UNDONE, VERSION_FIELD,
};
use crate::state::manifest::version_in;
use crate::state::{Kind, Slot};
use crate::task::TaskKey;

/// By so much the clock that dated a deletion may have been behind the one that fired a timer.
const CLOCKS_DIFFER_MS: u64 = 2000;

/// The history that a restore undoes.
pub(super) struct Undone {
    /// See [`Replay::root`].
    border: Path,
    /// When the backup was taken, if the command says.
    begun_ms: Option<u64>,
    /// See [`Import::stopped_at`].
    stopped_ms: Option<u64>,
    /// The clock of the backup's stamp.
    clock: u64,
    /// See [`backup::precedes_all_since`].
    precedes_all_since: bool,
    /// Whether another cluster has gone on from the backup too, where no deletion in this one has ended anything.
    has_gone_on_elsewhere: bool,
}

impl Undone {
    pub(super) fn by(import: &Import, event: &str) -> Self {
        Self {
            border: if event == backup::IMPORT { Path::root() } else { import.restore.extent.root.clone() },
            has_gone_on_elsewhere: event == backup::IMPORT_COPY_IN_PLACE,
            begun_ms: import.at,
            stopped_ms: import.stopped_at,
            clock: import.stamp.clock,
            precedes_all_since: backup::precedes_all_since(import.stamp),
        }
    }

    /// The latest time at which it may have ended.
    fn ended_ms(&self, now_ms: u64) -> u64 {
        self.stopped_ms.unwrap_or(now_ms)
    }

    pub(super) fn is_in_place(&self) -> bool {
        !self.border.is_root()
    }
}

impl Run {
    /// The cell with a mark, if it holds work that may have been done since. Every restored cell passes here.
    pub(super) fn marked(&self, slot: Slot, key: &[u8], cell: &[u8], undone: &Undone) -> Option<Stored> {
        let here = self.marked_within(slot, key, cell, undone);
        // A follow-up is marked whenever its sender was deleted.
        if !undone.has_gone_on_elsewhere || key.starts_with(FOLLOW_UP) {
            return here;
        }
        let elsewhere = Undone { border: Path::root(), ..*undone };
        self.marked_within(slot, key, here.as_deref().unwrap_or(cell), &elsewhere).or(here)
    }

    fn marked_within(&self, slot: Slot, key: &[u8], cell: &[u8], undone: &Undone) -> Option<Stored> {
        let (border, ended_ms, page) =
            (&undone.border, undone.ended_ms(self.conditions.latest_ms), self.state.records(slot));
        match CellKind::of(key) {
            CellKind::Timer => {
                let deleted_ms = time_of_deletion(page).filter(|_| undone.is_in_place());
                let last_due_ms = deleted_ms.unwrap_or(u64::MAX).min(ended_ms).saturating_add(CLOCKS_DIFFER_MS);
                let timer: Timer = page.damage.read(cell)?;
                // A visit may have ended at any time since the backup, whatever clock has dated it.
                let began_ms = visit::ticket_of_timer(&key[TIMER.len()..]).and_then(visit::beginning_of);
                let due_ms = began_ms.map_or(timer.due, |ms| ms.min(undone.begun_ms.unwrap_or(ms)).min(last_due_ms));
                if due_ms > last_due_ms {
                    return None;
                }
                let replay = Replay::new(border, due_ms, ended_ms.saturating_add(CLOCKS_DIFFER_MS));
                Some(Timer { replay: Replay::join(timer.replay, replay), ..timer }.to_cell())
            }
            CellKind::FollowUp => Some(page.damage.read::<Pending>(cell)?.undone(border, ended_ms).to_cell()),
            CellKind::Task | CellKind::OrphanedTask => {
                let orphan =
                    page.read::<StoredTask<'_>>(&TaskKey::of_cell(key)?.orphan_cell()).filter(|_| undone.is_in_place());
                // One that the deletion has left had not ended, unless it had before an earlier restore.
                let replay = orphan.map_or_else(|| self.replay_since_backup(undone), |orphan| orphan.replay);
                let task: StoredTask<'_> = page.damage.read(cell)?;
                Some(StoredTask { replay: Replay::join(task.replay, replay), ..task }.to_cell())
            }
            CellKind::DeadLetter => {
                // One that is still here has not been retried, unless a restore has brought it back.
                let kept = page.read::<StoredLetter>(key).filter(|_| undone.is_in_place());
                let is_untouched = kept.is_some() && page.get(&doubt_about(key)).is_none();
                let replay = self.replay_since_backup(undone).filter(|_| !is_untouched);
                let replay = Replay::join(kept.and_then(|kept| kept.pending.ties.replay), replay)?;
                let mut letter: StoredLetter = page.damage.read(cell)?;
                letter.pending.ties.replay = Replay::join(letter.pending.ties.replay, Some(replay));
                Some(letter.to_cell())
            }
            // See `mark_upgrade`.
            CellKind::RepeatedUpgrade => None,
            // These hold no work. There is no wildcard, so that no new kind can be forgotten.
            CellKind::Exists
            | CellKind::Child
            | CellKind::TimerCount
            | CellKind::Journey
            | CellKind::TaskCount
            | CellKind::TaskShare
            | CellKind::Order
            | CellKind::ExpiredStretches
            | CellKind::ShardFloors
            | CellKind::ExpiredBefore
            | CellKind::RecordPointer
            | CellKind::Client
            | CellKind::Sender
            | CellKind::Outputs
            | CellKind::DelayedOutput
            | CellKind::FollowUpCount
            | CellKind::Forwarding
            | CellKind::Dormant
            | CellKind::Staged
            | CellKind::Restoring
            | CellKind::Resumed
            | CellKind::RestoredFrom
            | CellKind::RestoredArrival
            | CellKind::Incarnations
            | CellKind::End
            | CellKind::EarlierForwarding
            | CellKind::DeadLetterTally
            | CellKind::DeadLetterShare
            | CellKind::Doubt
            | CellKind::Succession
            | CellKind::ChangeOfHands
            | CellKind::OrphanedTaskBytes
            | CellKind::Pristine
            | CellKind::Field => None,
        }
    }

    fn replay_since_backup(&self, undone: &Undone) -> Option<Box<Replay>> {
        let ended_ms = undone.ended_ms(self.conditions.latest_ms);
        Replay::new(
            &undone.border,
            undone.begun_ms.unwrap_or(ended_ms).min(ended_ms),
            ended_ms.saturating_add(CLOCKS_DIFFER_MS),
        )
    }

    /// An upgrade that is due has no cell but the version, which may come in any part of the context.
    pub(super) fn mark_upgrade(&mut self, slot: Slot, undone: &Undone) {
        let (path, cells) = (&self.state.pages[slot].path, &self.state.pages[slot].cells);
        let exists = path.is_root() || cells.get(EXISTS).is_some();
        let earlier = self.state.records(slot).read(REPEATED_UPGRADE).map(Box::new);
        if exists && version_in(cells.get(&VERSION_FIELD.prefix())) < self.builds.latest_version(path) {
            if let Some(replay) = Replay::join(earlier, self.replay_since_backup(undone)) {
                self.write(slot, Kind::Put, REPEATED_UPGRADE, &replay.to_cell());
            }
        } else if earlier.is_some() {
            self.write(slot, Kind::Remove, REPEATED_UPGRADE, &[]);
        }
    }

    /// Marks what an interrupted run has loaded here without knowing that it was in place, unless that has been woken.
    pub(super) fn mark_loaded(&mut self, slot: Slot, undone: &Undone) {
        let cells = &self.state.pages[slot].cells;
        if cells.get(DORMANT).is_none() {
            return;
        }
        for doubt in Vec::from_iter(cells.scan(DEAD_LETTER).map(|(key, _)| doubt_about(key))) {
            if self.state.pages[slot].cells.get(&doubt).is_none() {
                self.write(slot, Kind::Put, &doubt, STILL_SENT);
            }
        }
        self.mark_undone_letters(slot, undone);
        // The event does not say whose backup it was.
        let undone = &Undone { border: undone.border.clone(), has_gone_on_elsewhere: true, ..*undone };
        let cells = self.state.pages[slot].cells.scan(&[]);
        let marked = cells.filter_map(|(key, cell)| Some((key.to_vec(), self.marked(slot, key, cell, undone)?)));
        for (key, cell) in Vec::from_iter(marked) {
            match CellKind::of(&key) {
                CellKind::OrphanedTask if let Some(task) = TaskKey::of_cell(&key) => {
                    self.write_orphan(slot, task, Some(&cell));
                }
                CellKind::DeadLetter => self.write_dead_letter(slot, &key, Some(&cell)),
                _ => self.write(slot, Kind::Put, &key, &cell),
            }
        }
        self.mark_upgrade(slot, undone);
    }

    pub(super) fn import_follow_up(&mut self, slot: Slot, key: &[u8], cell: &[u8], restore: &Restore) {
        // Without the directory of names, a restore lists each name as it stands after these changes.
        let pending =
            self.state.log.damage.read::<Pending>(cell).filter(|it| !it.is_relisting() || restore.extent.is_whole());
        let Some(pending) = pending else { return };
        let restored = pending.restored_by(restore).loaded_at(self.conditions.likeliest_ms).to_cell();
        // It may have been rejected here since the backup, and must not be both sent and kept.
        self.write_dead_letter(slot, &dead_letter_of(key), None);
        if self.state.pages[slot].cells.get(&doubt_about(key)).is_some() {
            self.write(slot, Kind::Remove, &doubt_about(key), &[]);
        }
        if self.state.pages[slot].cells.get(key).is_none() {
            self.write(slot, Kind::Add, FOLLOW_UP_COUNT, &1_i64.to_le_bytes());
        }
        self.write(slot, Kind::Put, key, &restored);
    }

    /// Stores or removes a dead letter, and keeps their tally and its caller's share.
    fn write_dead_letter(&mut self, slot: Slot, key: &[u8], stored: Option<&[u8]>) {
        let cells = self.state.records(slot);
        if stored.is_none() && cells.get(key).is_none() {
            return;
        }
        let tally = DeadLetterTally::after_write(cells, key, stored).map(|tally| tally.to_cell());
        let shares = shares_after_write(cells, key, stored);
        let shares = shares.iter().map(|(share, bytes)| (&share[..], bytes.as_deref()));
        for (key, value) in [(key, stored), (DEAD_LETTER_TALLY, tally.as_deref())].into_iter().chain(shares) {
            self.write(slot, if value.is_some() { Kind::Put } else { Kind::Remove }, key, value.unwrap_or_default());
        }
    }

    pub(super) fn import_task(&mut self, slot: Slot, key: TaskKey, cell: &[u8]) {
        // The deletion of its context may have left the same task here.
        if self.state.pages[slot].cells.get(&key.orphan_cell()).is_some() {
            self.write_orphan(slot, key, None);
        }
        // The old cluster may have finished it since, so long ago that the outside has forgotten its key.
        let Some(task) = self.state.log.damage.read::<StoredTask<'_>>(cell) else { return };
        let now_ms = self.job.facts.time_ms;
        let task = if task.is_parked() { task } else { task.park("it was restored from a backup", now_ms) };
        self.write(slot, Kind::Put, &key.cell(), &task.to_cell());
    }

    /// Dead letters never expire. So in place, one that is gone has been retried or discarded.
    pub(super) fn import_dead_letter(&mut self, slot: Slot, key: &[u8], cell: &[u8], is_in_place: bool) {
        let cells = &self.state.pages[slot].cells;
        // This backup has its sending, though an older one may have undone that.
        if (is_in_place && cells.get(key).is_none()) || cells.get(&doubt_about(key)).is_some() {
            self.write(slot, Kind::Put, &doubt_about(key), STILL_SENT);
        }
        self.write_dead_letter(slot, key, Some(cell));
    }

    /// Marks the dead letters that the backup lacks, or may lack. Their timers are back, and so is what their events paid.
    /// Loading a letter takes its mark back.
    pub(super) fn mark_undone_letters(&mut self, slot: Slot, undone: &Undone) {
        let cells = &self.state.pages[slot].cells;
        // A context that an interrupted run has woken may have sent them since.
        let is_awake = cells.get(EXISTS).is_some() && cells.get(DORMANT).is_none();
        let mark = |(key, cell): (&[u8], &[u8])| {
            let is_later = key.last_chunk().is_some_and(|number| u64::from_be_bytes(*number) > undone.clock);
            // One that has come through a restore may be of another history than the backup's, whatever its number.
            let is_repeat =
                self.state.log.damage.read(cell).is_some_and(|it: StoredLetter| it.pending.ties.replay.is_some());
            // Neither another cluster's clock nor a rescue's tells. Those that the file has are marked as repeats when they are loaded.
            let stamp_tells = undone.precedes_all_since && !undone.has_gone_on_elsewhere;
            let is_lacking = is_later || (!stamp_tells && !is_repeat);
            let doubt = doubt_about(key);
            let stands = cells.get(&doubt).is_some_and(|earlier| is_awake || earlier == UNDONE);
            let mark = if is_lacking && !is_awake { UNDONE } else { MAY_BE_UNDONE };
            ((is_lacking || is_repeat) && !stands).then_some((doubt, mark))
        };
        for (doubt, mark) in Vec::from_iter(cells.scan(DEAD_LETTER).filter_map(mark)) {
            self.write(slot, Kind::Put, &doubt, mark);
        }
    }

    pub(super) fn import_forwarding(&mut self, slot: Slot, key: &[u8], cell: &[u8], extent: &Extent) {
        let left = self.state.log.damage.read::<Forwarding>(cell).and_then(|left| left.journey);
        if let Some(key) = restored_forwarding(self.state.records(slot), key, left, extent) {
            self.write(slot, Kind::Put, &key, cell);
        }
    }
}
