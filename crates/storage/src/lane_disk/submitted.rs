//! Checks each log job against those before it, on the lane's thread and before anything is written.
//!
//! On the log's thread it would be too late. `raft-engine` writes an entry that leaves a gap and only then panics, and
//! a flush mark that went backwards would make the rollback guard vouch for an old disk.

use std::collections::HashMap;
use std::ops::RangeInclusive;

use loom_replica::{FlushMark, LogEntry, LogJob, SavedReplica};
use loom_units::{LogIndex, ShardId};

/// What one lane's logs will hold once every job that has been submitted is done.
pub(crate) struct SubmittedLogs(HashMap<ShardId, SubmittedLog>);

#[derive(Default)]
struct SubmittedLog {
    entries: Option<RangeInclusive<LogIndex>>,
    /// Of the last append since the start.
    mark: Option<FlushMark>,
}

impl SubmittedLogs {
    pub(crate) fn new(saved: &[SavedReplica]) -> Self {
        let log = |saved: &SavedReplica| (saved.shard, SubmittedLog { entries: saved.entries.clone(), mark: None });
        Self(saved.iter().map(log).collect())
    }

    /// Panics if the job breaks the rules of [`LogJob`].
    pub(crate) fn add(&mut self, shard: ShardId, job: &LogJob) {
        let log = self.0.entry(shard).or_default();
        match job {
            LogJob::Append { entries, mark, .. } => log.append(shard, entries, *mark),
            LogJob::Trim(index) => {
                let left = log.entries.take().map(|stored| index.next().max(*stored.start())..=*stored.end());
                log.entries = left.filter(|left| !left.is_empty());
            }
            LogJob::Clear => log.entries = None,
            LogJob::Remove => {
                self.0.remove(&shard);
            }
        }
    }
}

impl SubmittedLog {
    fn append(&mut self, shard: ShardId, entries: &[LogEntry], mark: Option<FlushMark>) {
        if let Some(mark) = mark
            && let Some(earlier) = self.mark.replace(mark)
        {
            let goes_back = mark.lineage == earlier.lineage && mark.serial < earlier.serial;
            assert!(!goes_back, "at {shard:?}, {mark:?} follows {earlier:?}");
        }
        let (Some(first), Some(last)) = (entries.first(), entries.last()) else { return };
        let is_consecutive = entries.iter().map(|entry| entry.index).eq(first.index.until(last.index.next()));
        assert!(is_consecutive, "at {shard:?}, the entries from {} are not consecutive", first.index);
        let start = match &self.entries {
            None => first.index,
            Some(stored) => {
                let fits = (*stored.start()..=stored.end().next()).contains(&first.index);
                assert!(fits, "at {shard:?}, entry {} does not fit the stored entries {stored:?}", first.index);
                *stored.start()
            }
        };
        self.entries = Some(start..=last.index);
    }
}

#[cfg(test)]
mod tests {
    use bytes::Bytes;
    use loom_units::Term;

    use super::*;

    fn append(indexes: impl IntoIterator<Item = u64>, serial: u64) -> LogJob {
        let entry = |index| LogEntry { index: LogIndex(index), term: Term(1), data: Bytes::new() };
        let entries = indexes.into_iter().map(entry).collect();
        LogJob::Append {
            entries,
            state: Bytes::new(),
            mark: Some(FlushMark { lineage: 1, serial }),
            is_only_copy: false,
        }
    }

    /// Whether these jobs may follow the append of entries 1 to 9.
    fn allows(jobs: &[LogJob]) -> bool {
        let mut logs = SubmittedLogs::new(&[]);
        logs.add(ShardId(0x100), &append(1..=9, 5));
        let add_all = || {
            for job in jobs {
                logs.add(ShardId(0x100), job);
            }
        };
        crate::damage::contain(add_all).is_ok()
    }

    #[test]
    fn an_append_must_fit_the_log_and_must_not_take_the_flush_mark_back() {
        assert!(allows(&[append([10], 6), append([4], 7), append([5], 8)]));
        assert!(allows(&[LogJob::Trim(LogIndex(9)), append([50], 6)]));
        assert!(allows(&[LogJob::Clear, append([50], 6)]));
        assert!(allows(&[LogJob::Remove, append([50], 1)]));

        assert!(!allows(&[append([11], 6)]));
        assert!(!allows(&[append([10, 12], 6)]));
        assert!(!allows(&[append([4], 6), append([10], 7)]));
        assert!(!allows(&[LogJob::Trim(LogIndex(4)), append([4], 6)]));
        assert!(!allows(&[append([10], 4)]));
    }
}
