//! Loads what has yet to happen: timers, follow-ups, dead letters, tasks and forwarding addresses.
//!
//! A restore *in place* undoes a history that the rest of the world has seen. What the backup has pending may have been done since,
//! and what the address has kept since may come of events that are now undone.

use loom_protocol::backup::{Extent, Restore};

use crate::background::{
    Pending, StoredTask, Timer, dead_letter_of, doubt_about, restored_forwarding, shares_after_write, time_of_deletion,
};
use crate::replay::Replay;
use crate::run::Run;
use crate::state::layout::{DEAD_LETTER, DEAD_LETTER_TALLY, DeadLetterTally, FOLLOW_UP_COUNT, decode, encode, join};
use crate::state::{Kind, Slot};
use crate::task::TaskKey;

/// By so much the clock that dated a deletion may have been behind the one that fired a timer.
const CLOCKS_DIFFER_MS: u64 = 2000;

impl Run {
    pub(super) fn import_timer_in_place(&mut self, slot: Slot, key: &[u8], cell: &[u8], extent: &Extent) {
        let deleted_ms = time_of_deletion(&mut self.state, slot).unwrap_or(u64::MAX).saturating_add(CLOCKS_DIFFER_MS);
        let now_ms = self.conditions.latest_ms.saturating_add(CLOCKS_DIFFER_MS);
        match decode::<Timer>(cell) {
            Ok(timer) if timer.due <= deleted_ms.min(now_ms) => {
                let replay = Replay::new(&extent.root, timer.due, now_ms);
                self.write(slot, Kind::Put, key, &encode(&Timer { replay, ..timer }));
            }
            _ => self.write(slot, Kind::Put, key, cell),
        }
    }

    pub(super) fn import_follow_up(
        &mut self,
        slot: Slot,
        key: &[u8],
        cell: &[u8],
        restore: &Restore,
        is_in_place: bool,
    ) {
        let restored = match Pending::decode(cell) {
            // Without the directory of names, a restore lists each name as it stands after these changes.
            Ok(pending) if pending.is_relisting() && !restore.extent.is_whole() => return,
            Ok(pending) if is_in_place => pending.restored_in_place(restore, self.conditions.latest_ms).encode(),
            Ok(pending) => pending.restored_by(restore).encode(),
            // It becomes a dead letter when it is to be sent.
            Err(_) => cell.to_vec(),
        };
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
        let cells = &self.state.pages[slot].cells;
        if stored.is_none() && cells.get(key).is_none() {
            return;
        }
        let tally = DeadLetterTally::after_write(cells, key, stored).map(|tally| encode(&tally));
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
        let (task, now_ms) = (StoredTask::decode(cell), self.job.facts.time_ms);
        let task = if task.is_parked() { task } else { task.park("it was restored from a backup", now_ms) };
        self.write(slot, Kind::Put, &key.cell(), &task.encode());
    }

    /// Dead letters never expire. So in place, one that is gone has been retried or discarded.
    pub(super) fn import_dead_letter(&mut self, slot: Slot, key: &[u8], cell: &[u8], is_in_place: bool) {
        if is_in_place && self.state.pages[slot].cells.get(key).is_none() {
            self.write(slot, Kind::Put, &doubt_about(key), &[]);
        }
        self.write_dead_letter(slot, key, Some(cell));
    }

    /// Marks the dead letters that were sent after the backup's `clock`. Their timers are back, and so is what their events paid.
    pub(super) fn doubt_later_dead_letters(&mut self, slot: Slot, clock: u64) {
        let first = join(&[DEAD_LETTER, &(clock + 1).to_be_bytes()]);
        let later = self.state.pages[slot].cells.scan_from(&first).take_while(|(key, _)| key.starts_with(DEAD_LETTER));
        for doubt in Vec::from_iter(later.map(|(key, _)| doubt_about(key))) {
            self.write(slot, Kind::Put, &doubt, &[]);
        }
    }

    pub(super) fn import_forwarding(&mut self, slot: Slot, key: &[u8], cell: &[u8], extent: &Extent) {
        if let Some((key, cell)) = restored_forwarding(&self.state.pages[slot].cells, key, cell, extent) {
            self.write(slot, Kind::Put, &key, &cell);
        }
    }
}
