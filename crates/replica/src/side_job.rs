//! Work that is too long for a lane, and so is done on one of the disk's threads.

use std::sync::{Arc, Mutex, PoisonError};

use loom_units::ShardId;

use crate::{Disk, Reader, SideJob};

/// The result of a side job that has been submitted. Dropping this calls the side job off.
pub(crate) struct Pending<T>(Arc<Mutex<Option<T>>>);

impl<T: Send + 'static> Pending<T> {
    /// Submits `work`. Its second argument tells it whether its result is still wanted.
    pub(crate) fn submit(
        disk: &dyn Disk,
        shard: ShardId,
        work: impl FnOnce(&dyn Reader, &dyn Fn() -> bool) -> T + Send + 'static,
    ) -> Self {
        let result = Arc::new(Mutex::new(None));
        let slot = Arc::downgrade(&result);
        let side_job = move |reader: &dyn Reader| {
            let is_wanted = || slot.strong_count() > 0;
            if is_wanted() {
                let value = work(reader, &is_wanted);
                if let Some(slot) = slot.upgrade() {
                    *slot.lock().unwrap_or_else(PoisonError::into_inner) = Some(value);
                }
            }
        };
        disk.submit_side_job(shard, SideJob::new(side_job));
        Self(result)
    }

    /// Takes the side job out of `pending` and returns its result, if it has ended.
    pub(crate) fn take_from(pending: &mut Option<Self>) -> Option<T> {
        let result = pending.as_ref()?.0.lock().unwrap_or_else(PoisonError::into_inner).take()?;
        *pending = None;
        Some(result)
    }
}

/// Frees something large away from the lane.
pub(crate) fn discard(disk: &dyn Disk, shard: ShardId, value: impl Send + 'static) {
    disk.submit_side_job(shard, SideJob::new(move |_| drop(value)));
}
