//! Lets a side job that no call waits for make way for work that one does, however slow its reads are.

use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use loom_units::{LogIndex, ShardId};

use crate::{DiskError, LogEntry, Reader, SegmentId};

/// Its clones share the request.
#[derive(Clone, Default)]
pub struct Interruption(Arc<AtomicBool>);

impl Interruption {
    #[inline]
    pub fn set(&self, is_requested: bool) {
        self.0.store(is_requested, Ordering::Relaxed);
    }

    pub(super) fn is_requested(&self) -> bool {
        self.0.load(Ordering::Relaxed)
    }
}

/// Its reads fail at once while the interruption is requested.
pub(super) struct InterruptibleReader<'a>(pub(super) &'a dyn Reader, pub(super) &'a Interruption);

impl InterruptibleReader<'_> {
    fn reader(&self) -> Result<&dyn Reader, DiskError> {
        if self.1.is_requested() { Err(DiskError::Unavailable("other work comes first".into())) } else { Ok(self.0) }
    }
}

impl Reader for InterruptibleReader<'_> {
    fn read_entries(&self, shard: ShardId, indexes: Range<LogIndex>, most: usize) -> Result<Vec<LogEntry>, DiskError> {
        self.reader()?.read_entries(shard, indexes, most)
    }

    fn read_segment(&self, shard: ShardId, segment: SegmentId, range: Range<u64>) -> Result<Vec<u8>, DiskError> {
        self.reader()?.read_segment(shard, segment, range)
    }
}
