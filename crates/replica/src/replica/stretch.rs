//! Some applied entries, as a replica that gets ready to lead reads them back.

use std::ops::Range;

use loom_units::{LogIndex, Moment, ShardId};

use super::Replica;
use crate::payload::{self, Payload};
use crate::store::Standby;
use crate::{DiskError, LogEntry, Reader};

/// Entries are read from the disk so many bytes at a time.
const READ_BYTES: usize = 1 << 20;

/// First the entries that must be read from the disk, then those that were in memory.
pub(super) struct Stretch {
    shard: ShardId,
    stored: Vec<Range<LogIndex>>,
    cached: Vec<LogEntry>,
}

impl Stretch {
    pub(super) fn add_to(
        &self,
        now: Moment,
        standby: &mut Standby,
        reader: &dyn Reader,
        is_wanted: &dyn Fn() -> bool,
    ) -> Result<(), DiskError> {
        let mut add = |entries: &[LogEntry]| {
            for entry in entries {
                if let Payload::Writes { batch, .. } = payload::decode(&entry.data)? {
                    standby.add(now, entry.index, batch.unpack()?)?;
                }
            }
            Ok(())
        };
        for mut range in self.stored.iter().cloned() {
            while !range.is_empty() {
                if !is_wanted() {
                    return Err(DiskError::Unavailable("the entries are no longer wanted".into()));
                }
                let entries = reader.read_entries(self.shard, range.clone(), READ_BYTES)?;
                range.start = range.start + entries.len() as u64;
                add(&entries)?;
            }
        }
        add(&self.cached)
    }
}

impl Replica {
    /// The applied entries after `index`, but for most of those that hold images.
    pub(super) fn stretch_after(&self, index: LogIndex) -> Stretch {
        let end = self.applied().next();
        let first_cached = self.log().first_cached().clamp(index.next(), end);
        let (mut stored, mut start) = (Vec::new(), index.next());
        for image in self.store.image_entries_after(index).take_while(|&image| image < first_cached) {
            stored.push(start..image);
            start = image.next();
        }
        stored.extend((start < first_cached).then_some(start..first_cached));
        let mut cached = Vec::new();
        if first_cached < end {
            cached = self.log().read(first_cached, self.applied(), usize::MAX).expect("reading from memory can't fail");
        }
        Stretch { shard: self.shard, stored, cached }
    }
}
