//! Purges the log on one thread while another writes it, and compares what a restart finds with a model.

use std::collections::BTreeMap;
use std::sync::atomic::{AtomicBool, Ordering::SeqCst};
use std::time::{Duration, Instant};

use loom_units::Random;

use super::failure_tests::{Contents, contents, on_own_thread, temporary, until_done};
use super::*;
use crate::log::files::faults::Faults;

/// What the writer knows of one shard.
#[derive(Clone, Default)]
struct Shard {
    trimmed: u64,
    entries: Vec<LogEntry>,
    state: Option<Bytes>,
}

impl Shard {
    fn next_job(&mut self, random: &mut Random, serial: u64) -> LogJob {
        let count = self.entries.len() as u64;
        match random.below(20) {
            0 => {
                *self = Self::default();
                LogJob::Remove
            }
            1 => {
                (self.trimmed, self.entries) = (random.below(20), Vec::new());
                LogJob::Clear
            }
            2..8 => {
                let trimmed = random.below(count + 2).min(count);
                self.entries.drain(..trimmed as usize);
                self.trimmed += trimmed;
                LogJob::Trim(LogIndex(self.trimmed))
            }
            choice => {
                let kept = if choice < 11 { random.below(count + 1) } else { count };
                let indexes = (0..=random.below(4)).map(|number| LogIndex(self.trimmed + kept + 1 + number));
                // The engine copies a shard in several batches once it has 128 KiB.
                let data = Bytes::from(vec![serial as u8; if random.below(8) == 0 { 70_000 } else { 100 }]);
                let entries: Vec<_> =
                    indexes.map(|index| LogEntry { index, term: Term(serial), data: data.clone() }).collect();
                self.entries.splice(kept as usize.., entries.clone());
                let state = self.state.insert(serial.to_string().into()).clone();
                LogJob::Append { entries, state, mark: Some(FlushMark::default()), is_only_copy: false }
            }
        }
    }
}

fn expected(shards: &BTreeMap<ShardId, Shard>) -> Contents {
    shards.iter().filter_map(|(&id, shard)| Some((id, (shard.state.clone()?, shard.entries.clone())))).collect()
}

fn run(seed: u64) {
    let (_folder, directory) = temporary();
    let faults = Faults::default().install(&directory);
    let set_aside = SetAsideDirectory::open(directory.with_file_name("set-aside")).unwrap();
    let (mut random, mut shards, mut serial) = (Random(seed), BTreeMap::<ShardId, Shard>::new(), 0);
    let lanes = 1 + random.below(4) as usize;
    for _ in 0..10 {
        let log = until_done(|| Log::open(&directory, 2000, 2, lanes, &set_aside));
        assert_eq!(set_aside.items(), [], "seed {seed}: the log was taken for damaged");
        assert!(contents(&log) == Ok(expected(&shards)), "seed {seed}: the log is not as it was");
        let is_done = AtomicBool::new(false);
        // It ends the purges if the writer has failed.
        let deadline = Instant::now() + Duration::from_secs(60);
        std::thread::scope(|scope| {
            scope.spawn(|| {
                while !is_done.load(SeqCst) && Instant::now() < deadline {
                    let purged = log.purge(0).and_then(|()| log.shrink());
                    assert!(!matches!(purged, Err(DiskError::Damaged(_))), "seed {seed}: {purged:?}");
                }
            });
            for _ in 0..random.below(200) {
                serial += 1;
                if seed % 2 == 1 && random.below(30) == 0 {
                    let faults = &mut *faults.lock().unwrap();
                    (faults.passing, faults.failing) = (random.below(20) as usize, 1 + random.below(3) as usize);
                    (faults.keeps_bytes, faults.lacks_space) = (true, true);
                }
                let jobs: Vec<_> = (0..=random.below(3))
                    .map(|_| {
                        // Some shards are busy, and others quiet.
                        let most = 1 + random.below(8);
                        let id = ShardId(0x100 + random.below(most));
                        Job::Shard(id, shards.entry(id).or_default().next_job(&mut random, serial))
                    })
                    .collect();
                until_done(|| if log.last_batch()? < serial { log.write(&jobs, serial).map(drop) } else { Ok(()) });
            }
            is_done.store(true, SeqCst);
        });
        faults.lock().unwrap().failing = 0;
    }
    std::mem::take(&mut *faults.lock().unwrap());
}

/// Writes fail now and then at the odd seeds.
#[test]
fn purges_that_race_with_writes_change_nothing() {
    (0..4).for_each(|seed| on_own_thread(|| run(seed)));
}

#[test]
fn a_shard_that_must_wait_for_a_purge_holds_up_no_other() {
    let (_folder, directory) = temporary();
    let set_aside = SetAsideDirectory::open(directory.with_file_name("set-aside")).unwrap();
    let log = Log::open(&directory, 2000, 2, 1, &set_aside).unwrap();
    let (cleared, other) = (ShardId(0x100), ShardId(0x101));
    let append = |shard, index| {
        let entries = vec![LogEntry { index: LogIndex(index), term: Term(1), data: Bytes::new() }];
        Job::Shard(
            shard,
            LogJob::Append { entries, state: "s".into(), mark: Some(FlushMark::default()), is_only_copy: false },
        )
    };
    let ends = || Vec::from_iter(log.replicas().unwrap().into_iter().map(|it| it.entries.unwrap().end().0));
    log.write(&[append(cleared, 1), append(other, 1)], 1).unwrap();

    let mut jobs = vec![append(cleared, 2), Job::Shard(cleared, LogJob::Clear), append(other, 2), append(cleared, 9)];
    let mut put_off = Vec::new();
    std::thread::scope(|scope| {
        let _purge = log.lock_copying();
        let writer = scope.spawn(|| log.write_or_put_off(&mut jobs, &mut put_off, 2).unwrap());
        let began = Instant::now();
        while !writer.is_finished() {
            assert!(began.elapsed() < Duration::from_secs(20), "the whole log waits for the purge");
            std::thread::sleep(PUT_OFF_INTERVAL);
        }
    });
    assert_eq!(ends(), [1, 2]);
    log.write_or_put_off(&mut put_off, &mut Vec::new(), 3).unwrap();
    assert_eq!(ends(), [9, 2]);
}
