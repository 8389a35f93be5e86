//! Keeps the segments open that have lately been read, since opening a file costs more than reading a block of it.

use std::collections::BTreeMap;
use std::fs::File;
use std::io;
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};

use loom_replica::SegmentId;
use loom_units::ShardId;
use rustix::process::{Resource, getrlimit};

/// At most so many stay open, and at most this share of all the files that the process may have.
const MAX_OPEN: u64 = 512;
const DESCRIPTOR_SHARE: u64 = 16;

type Key = (ShardId, SegmentId);

pub(crate) struct OpenSegments {
    most: usize,
    state: Mutex<State>,
}

#[derive(Default)]
struct State {
    /// Each with the count of reads when it was last read.
    files: BTreeMap<Key, (Arc<File>, u64)>,
    reads: u64,
    closings: u64,
}

impl OpenSegments {
    pub(crate) fn new() -> Self {
        let limit = getrlimit(Resource::Nofile).current.unwrap_or(u64::MAX);
        Self { most: MAX_OPEN.min(limit / DESCRIPTOR_SHARE) as usize, state: Mutex::default() }
    }

    /// The segment's file. No other reader waits for `open`.
    pub(crate) fn get(&self, key: Key, open: impl FnOnce() -> io::Result<File>) -> io::Result<Arc<File>> {
        let closings = {
            let State { files, reads, closings } = &mut *self.state();
            *reads += 1;
            if let Some((file, last_read)) = files.get_mut(&key) {
                *last_read = *reads;
                return Ok(file.clone());
            }
            *closings
        };
        let (file, state) = (Arc::new(open()?), &mut *self.state());
        // Otherwise it may have been removed meanwhile.
        if state.closings == closings {
            state.files.insert(key, (file.clone(), state.reads));
        }
        if state.files.len() > self.most
            && let Some((&unused, _)) = state.files.iter().min_by_key(|(_, (_, last_read))| last_read)
        {
            state.files.remove(&unused);
        }
        Ok(file)
    }

    /// Call it after removing files. One that stayed open would keep its room, and what has been erased.
    pub(crate) fn close(&self, is_removed: impl Fn(Key) -> bool) {
        let mut state = self.state();
        state.closings += 1;
        let closed: Vec<_> = state.files.extract_if(.., |&key, _| is_removed(key)).collect();
        // To free a large file takes long.
        drop(state);
        drop(closed);
    }

    fn state(&self) -> MutexGuard<'_, State> {
        self.state.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

#[test]
fn the_files_that_were_last_read_stay_open_until_they_are_removed() {
    let segments = OpenSegments { most: 2, state: Mutex::default() };
    let opens = |number, is_removed_meanwhile| {
        let mut has_opened = false;
        let file = segments.get((ShardId(1), SegmentId { number, ..SegmentId::default() }), || {
            has_opened = true;
            if is_removed_meanwhile {
                segments.close(|(_, segment)| segment.number == number);
            }
            tempfile::tempfile()
        });
        file.is_ok() && has_opened
    };
    assert_eq!([1, 2, 1, 3, 1, 2].map(|number| opens(number, false)), [true, true, false, true, false, true]);
    segments.close(|(_, segment)| segment.number == 1);
    assert_eq!([2, 1].map(|number| opens(number, false)), [false, true]);
    assert!(opens(4, true) && opens(4, false));
}
