//! Publishes delayed outputs. Much may have piled up behind one intent, so that can take many batches.
//!
//! Meanwhile the log counts as full. Nothing else happens at the shard, just as if one batch had them all.

use loom_pages::Write;
use loom_protocol::Stamp;

use super::{Outputs, emitters, output_counter, split_stamp};
use crate::core::Core;
use crate::state::layout::{DELAYED_OUTPUT, Key, RELEASES_PAGE};
use crate::state::{FULL_BATCH_BYTES, Slot};

/// A release may fill a batch so far even if the disks are short of room, so that a usual one is never put off.
const MIN_BATCH_BYTES: usize = 256 << 10;

impl Outputs {
    /// Whether delayed outputs have taken all that they may of the memory or of the disks.
    #[inline]
    pub(crate) fn can_hold_no_more(&self, core: &Core) -> bool {
        self.held_bytes > MIN_BATCH_BYTES
            && self.held_bytes > core.log_limits.held_output_bytes.min(core.memory.resident_bytes / 2)
    }

    /// Publishes the delayed outputs that no open intent can come before any more.
    pub(crate) fn release_delayed(&mut self, core: &mut Core, slot: Slot) {
        if !self.release_some(core, slot) {
            let path = core.state.pages[slot].path.clone();
            core.state.log.write_table(RELEASES_PAGE, Write::Put(path.as_str().as_bytes(), &[]));
            core.state.log.has_backlog = true;
            self.backlog.insert(path);
        }
    }

    /// Goes on with the releases that did not fit their batches.
    #[inline]
    pub(crate) fn release_backlog(&mut self, core: &mut Core) {
        while let Some(path) = self.backlog.first().filter(|_| core.has_disk_capacity()).cloned()
            && core.state.open(&path).is_none_or(|slot| self.release_some(core, slot))
        {
            self.backlog.remove(&path);
            core.state.log.write_table(RELEASES_PAGE, Write::Remove(path.as_str().as_bytes()));
            core.state.log.has_backlog = !self.backlog.is_empty();
            core.note_activity();
        }
    }

    /// An event with this stamp has been decided, which ends the context and so [publishes all](Self::end_incarnation) that it has
    /// delayed. Publishes some of what comes before that event, and returns whether that was all.
    pub(crate) fn release_before_end(&mut self, core: &mut Core, slot: Slot, end: Stamp) -> bool {
        self.release_while(core, slot, batch_bytes(core), |stamp| stamp < end)
    }

    fn release_some(&mut self, core: &mut Core, slot: Slot) -> bool {
        let earliest = emitters(core, slot).map(|(id, _)| id.0).min().unwrap_or(u64::MAX);
        self.release_while(core, slot, batch_bytes(core), |stamp| stamp.clock <= earliest)
    }

    /// Publishes delayed outputs in order while they are free. False if the batch has come to `batch_bytes` first.
    pub(super) fn release_while(
        &mut self,
        core: &mut Core,
        slot: Slot,
        batch_bytes: usize,
        is_free: impl Fn(Stamp) -> bool,
    ) -> bool {
        let next = |core: &Core| {
            let (key, data) = core.state.pages[slot].cells.scan(DELAYED_OUTPUT).next()?;
            let (stamp, _) = split_stamp(&key[DELAYED_OUTPUT.len()..])?;
            is_free(stamp).then(|| (stamp, Key::from(key), data.to_vec()))
        };
        let mut counter = output_counter(core, slot);
        let (delayed, mut free) = (counter.delayed, next(core));
        while let Some((stamp, key, data)) = free.take_if(|_| core.state.log.bytes() < batch_bytes) {
            core.state.write(slot, Write::Remove(&key));
            self.publish(core, slot, &mut counter, stamp, &data);
            counter.delayed -= 1;
            self.held_bytes = self.held_bytes.saturating_sub(key.len() + data.len());
            free = next(core);
        }
        if counter.delayed < delayed {
            counter.store(core, slot);
        }
        free.is_none()
    }
}

fn batch_bytes(core: &Core) -> usize {
    core.log_limits.batch_bytes.clamp(MIN_BATCH_BYTES, FULL_BATCH_BYTES)
}
