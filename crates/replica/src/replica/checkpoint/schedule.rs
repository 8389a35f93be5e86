//! When a leader begins its next checkpoint, and why.

use loom_units::{Moment, Now};

use super::Checkpoints;
use crate::replica::Replica;
use crate::{CheckpointReason, Fullness, Host};

/// A checkpoint waits for so many bytes of writes for each that the last one took for contexts' pages.
const WRITES_PER_CONTEXT_BYTE: usize = 8;
/// That period goes down to this share of the [short one](Replica::short_period). A shard whose engine is short
/// of memory, or whose disks are full, waits for that share of the shortest.
const MIN_PERIOD_SHARE: usize = 4;
/// Such a shard also waits only for this share of the usual age.
const SHORT_OF_MEMORY_AGE_SHARE: u32 = 60;
/// A checkpoint begins at a sixth of the room, so with at most this [leverage](Replica::leverage) its deltas fit even if they don't shrink at all.
const MAX_LEVERAGE: usize = 5;
/// See [`Replica::max_busy_page_bytes`].
const BUSY_PAGES_PER_WRITE: usize = 2;
/// After so many passes over all keys, neither a chain nor a tombstone is left that would free anything.
const FRUITLESS_PASSES: usize = 3;
/// The pause between further tries doubles so often, from one heartbeat.
const MAX_DOUBLINGS: usize = 7;

impl Replica {
    /// When to call [`Self::begin_checkpoint`], as things stand.
    pub fn checkpoint_due(&self, now: Moment, is_short_of_memory: bool) -> Moment {
        self.next_checkpoint(now, is_short_of_memory).map_or(Moment::NEVER, |(due, _)| due)
    }

    /// Why the checkpoint is due that is about to begin.
    pub(in crate::replica) fn checkpoint_reason(&self, now: Moment) -> CheckpointReason {
        let due = self.next_checkpoint(now, false).filter(|&(due, _)| due <= now);
        due.map_or(CheckpointReason::Memory, |(_, reason)| reason)
    }

    fn next_checkpoint(&self, now: Moment, is_short_of_memory: bool) -> Option<(Moment, CheckpointReason)> {
        let (checkpoints, latest, settings) = (self.checkpoints()?, self.store.latest(), &self.host.settings);
        // A checkpoint builds on the last manifest, which may be an earlier leader's.
        if self.is_checkpointing() || self.promotion.as_ref()?.manifest() != latest.entry || self.is_transferring() {
            return None;
        }
        let (period, reason) = self.present_period(checkpoints, is_short_of_memory);
        let is_past = |bytes: usize, period: usize| bytes > period.saturating_mul(checkpoints.percent as usize) / 100;
        if is_past(checkpoints.logged_bytes, period) || checkpoints.inherited.needs_instalments {
            return Some((now, reason));
        }
        if is_past(checkpoints.stored_bytes, self.host.budget.max_period_in_memory(settings))
            || self.is_loan_too_large()
        {
            return Some((now, CheckpointReason::Memory));
        }
        // Kept pages have their own bound, and count only if the room has shrunk beneath them. A checkpoint that they began
        // would image them again the sooner.
        if checkpoints.owed_bytes() > self.max_owed() / 8 * 7 {
            return Some((now, CheckpointReason::Disk));
        }
        let wants_room = |erased| latest.covers.index < erased || self.fullness() >= Fullness::Tight;
        let is_disk_full = self.fullness() >= Fullness::Full || checkpoints.made_room_at.is_some_and(wants_room);
        let mut age = settings.checkpoint_age.min(settings.max_holdover());
        if is_short_of_memory || is_disk_full {
            age /= SHORT_OF_MEMORY_AGE_SHARE;
        }
        let step_at = |date: Now| Some(date.moment + self.renewal().wait(date.unix_ms, settings.renewal_period())?);
        let step = (checkpoints.date.and_then(step_at).unwrap_or(Moment::NEVER), CheckpointReason::Renewal);
        match self.store.first_change() {
            Some(first) => {
                let reason = if is_disk_full { CheckpointReason::Disk } else { CheckpointReason::Age };
                Some(step.min((first + age * checkpoints.percent / 100, reason)))
            }
            // On a full disk a checkpoint trims the log that a snapshot needs, and the follower would have to start over.
            None if self.is_snapshot_advancing(now) => None,
            None if is_disk_full || checkpoints.has_pages_to_thin() => {
                Some(step.min((self.idle_cleaning_due(checkpoints), CheckpointReason::Disk)))
            }
            None => Some(step),
        }
    }

    /// Only checkpoints clean, so on a full disk, or to thin a page, even an idle shard makes them while they free something.
    /// If they have left garbage, they lacked the room or could not read. No write need come when that ends, so it tries ever more seldom.
    fn idle_cleaning_due(&self, checkpoints: &Checkpoints) -> Moment {
        let (latest, settings) = (self.store.latest(), &self.host.settings);
        let pause = match checkpoints.fruitless.checked_sub(FRUITLESS_PASSES) {
            None => settings.heartbeat,
            Some(_) if latest.garbage_weight() == Some(0) && !checkpoints.has_pages_to_thin() => return Moment::NEVER,
            Some(tries) => settings.heartbeat * (2 << tries.min(MAX_DOUBLINGS - 1)),
        };
        checkpoints.last_begun + pause
    }

    /// How much this leader may owe to its next checkpoint, before compression.
    pub(in crate::replica) fn max_owed(&self) -> usize {
        (self.headroom().max_owed() as f64 * self.leverage()) as usize
    }

    /// How many bytes may be owed for each that the disks have room for. Checkpoints are squashed and compressed, and the next is
    /// expected to shrink as the last did. If it does not, it needs the room of the lane's other replicas, which bounds the bet.
    pub(in crate::replica) fn leverage(&self) -> f64 {
        let Some(checkpoints) = self.checkpoints().filter(|_| self.fullness() < Fullness::Full) else { return 1.0 };
        let headroom = self.headroom();
        checkpoints.shrinkage.min((headroom.lane / headroom.share.max(1)).min(MAX_LEVERAGE) as f64).max(1.0)
    }

    /// The period as things stand, and what sets it.
    pub(super) fn present_period(
        &self,
        checkpoints: &Checkpoints,
        is_short_of_memory: bool,
    ) -> (usize, CheckpointReason) {
        let (settings, period) = (&self.host.settings, self.checkpoint_period(checkpoints));
        let wanted = (WRITES_PER_CONTEXT_BYTE * checkpoints.context_bytes).min(settings.checkpoint_log_bytes);
        let usual = if self.lacks_disk() {
            (self.hurried_period(), CheckpointReason::Disk)
        } else if is_short_of_memory {
            (self.hurried_period(), CheckpointReason::Memory)
        } else if period >= wanted {
            (period, CheckpointReason::Writes)
        } else if period == self.host.budget.max_logged_period(settings) {
            (period, CheckpointReason::Memory)
        } else {
            (period, CheckpointReason::Disk)
        };
        usual.min((self.max_owed() / 2, CheckpointReason::Disk))
    }

    /// How many bytes of writes there are to each checkpoint. A longer period saves only the images of contexts' pages,
    /// since the others grow with it. So it follows those, and a small shard has a short tail.
    fn checkpoint_period(&self, checkpoints: &Checkpoints) -> usize {
        let longest = self.host.budget.max_period(&self.host.settings, self.leverage());
        (WRITES_PER_CONTEXT_BYTE * checkpoints.context_bytes)
            .clamp(self.short_period(self.leverage()).div_ceil(MIN_PERIOD_SHARE), longest)
    }

    /// The longest period of a shard whose engine keeps no pages, or whose pages are too few to gain by a longer one.
    pub(super) fn short_period(&self, leverage: f64) -> usize {
        let Host { budget, settings, .. } = &self.host;
        budget
            .max_period(settings, leverage)
            .min(budget.max_period_in_memory(settings))
            .min(settings.short_period())
            .max(1)
    }

    /// How many bytes of pages the writer may keep from their first write on, without their having earned it. The images of so many
    /// cost less than the store would spend on the writes of the longest period that this shard has time to fill.
    pub fn max_busy_page_bytes(&self) -> usize {
        let Some(checkpoints) = self.checkpoints().filter(|_| self.fullness() == Fullness::Ample) else { return 0 };
        let longest = self.host.budget.max_period(&self.host.settings, self.leverage()).min(self.max_owed() / 2);
        let period = longest.min(checkpoints.bytes_within_age);
        period.saturating_mul(BUSY_PAGES_PER_WRITE).min(self.max_kept_bytes())
    }

    fn hurried_period(&self) -> usize {
        self.short_period(1.0) / MIN_PERIOD_SHARE / MIN_PERIOD_SHARE
    }
}
