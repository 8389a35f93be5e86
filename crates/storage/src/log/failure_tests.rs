//! Makes each call to the log's files fail in turn, while the log is written, trimmed and purged.

use std::collections::{BTreeMap, BTreeSet};
use std::path::PathBuf;

use loom_replica::{Completion, Disk, Outcome};
use tempfile::TempDir;

use super::*;
use crate::log::files::faults::Faults;
use crate::{Options, Storage};

const FILE_BYTES: u64 = 2000;
const BUSY: ShardId = ShardId(0x100);
const IDLE: ShardId = ShardId(0x200);
const REMOVED: ShardId = ShardId(0x300);

/// Each shard's state and entries.
pub(super) type Contents = BTreeMap<ShardId, (Bytes, Vec<LogEntry>)>;

fn append(shard: ShardId, indexes: RangeInclusive<u64>, term: u64) -> Job {
    let state = format!("{indexes:?} of {term}").into();
    let data = |index| format!("{index:03} of {term} at {shard:?};").repeat(25).into();
    let entries = indexes.map(|index| LogEntry { index: LogIndex(index), term: Term(term), data: data(index) });
    Job::Shard(
        shard,
        LogJob::Append { entries: entries.collect(), state, mark: Some(FlushMark::default()), is_only_copy: false },
    )
}

/// The quiet shards' entries are copied, and then overwritten, trimmed and removed. Their copies are copied again.
fn batch(serial: u64) -> Vec<Job> {
    let mut jobs = vec![append(BUSY, serial..=serial, 1), Job::Shard(BUSY, LogJob::Trim(LogIndex(serial - 1)))];
    jobs.extend(match serial {
        1 => vec![append(IDLE, 1..=6, 1), append(REMOVED, 1..=3, 1)],
        7 => vec![append(IDLE, 4..=5, 2), Job::Shard(IDLE, LogJob::Trim(LogIndex(4)))],
        9 => vec![Job::Shard(REMOVED, LogJob::Remove)],
        _ => Vec::new(),
    });
    jobs
}
const BATCHES: u64 = 20;

fn expected(batches: u64) -> Contents {
    let mut contents = Contents::new();
    for job in (1..=batches).flat_map(batch) {
        let Job::Shard(shard, job) = job else { continue };
        let (saved, stored) = contents.entry(shard).or_default();
        match job {
            LogJob::Append { entries, state, .. } => {
                stored.retain(|entry| entry.index < entries[0].index);
                stored.extend(entries);
                *saved = state;
            }
            LogJob::Trim(last) => stored.retain(|entry| entry.index > last),
            LogJob::Clear | LogJob::Remove => drop(contents.remove(&shard)),
        }
    }
    contents
}

pub(super) fn contents(log: &Log) -> Result<Contents, DiskError> {
    let read = |replica: LoggedReplica| {
        let range = replica.entries.map_or(LogIndex(1)..LogIndex(1), |range| *range.start()..range.end().next());
        Ok((replica.shard, (replica.state, log.entries(replica.shard, range, usize::MAX)?)))
    };
    log.replicas()?.into_iter().map(read).collect()
}

/// In memory if possible, since there are many flushes.
pub(super) fn temporary() -> (TempDir, PathBuf) {
    let directory = tempfile::tempdir_in("/dev/shm").or_else(|_| tempfile::tempdir()).unwrap();
    let log = directory.path().join("log");
    (directory, log)
}

fn open(directory: &Path) -> Result<Log, DiskError> {
    let set_aside = SetAsideDirectory::open(directory.with_file_name("set-aside")).unwrap();
    let log = Log::open(directory, FILE_BYTES, 2, 1, &set_aside);
    assert_eq!(set_aside.items(), [], "the log was taken for damaged");
    log
}

/// The engine has a cache for each thread, which does not tell one log from another.
pub(super) fn on_own_thread<T: Send>(body: impl FnOnce() -> T + Send) -> T {
    std::thread::scope(|scope| scope.spawn(body).join().unwrap())
}

pub(super) fn until_done<T>(attempt: impl FnMut() -> Result<T, DiskError>) -> T {
    let mut outcomes = std::iter::repeat_with(attempt).take(20);
    let outcome = outcomes.find(|outcome| !matches!(outcome, Err(DiskError::Unavailable(_))));
    outcome.expect("the log does not recover").expect("a failure was taken for damage")
}

fn after_power_loss(directory: &Path, faults: &Faults) -> (TempDir, PathBuf) {
    let (folder, copy) = temporary();
    fs::create_dir(&copy).unwrap();
    for path in fs::read_dir(directory).unwrap().map(|file| file.unwrap().path()) {
        let bytes = faults.flushed.get(&path).cloned().unwrap_or_default();
        fs::write(copy.join(path.file_name().unwrap()), bytes).unwrap();
    }
    (folder, copy)
}

/// Starts from what a loss of power would leave now, which must be all of `batches`, and perhaps the next.
fn check_power_loss(directory: &Path, faults: &Faults, batches: u64) {
    let (_folder, copy) = after_power_loss(directory, faults);
    on_own_thread(|| {
        let log = open(&copy).unwrap();
        let found = log.last_batch().unwrap();
        assert!(found == batches || found == batches + 1, "{found} of {batches} are left after {:?}", faults.failed);
        assert!(contents(&log) == Ok(expected(found)), "batch {found} is not as it was, after {:?}", faults.failed);
    });
}

/// Returns the calls that failed.
fn run(faults: Faults) -> Vec<String> {
    let (_folder, directory) = temporary();
    let faults = faults.install(&directory);
    let log = until_done(|| open(&directory));
    let mut checks = 0;
    for serial in 1..=BATCHES {
        until_done(|| {
            if log.last_batch()? < serial {
                log.write(&batch(serial), serial)
                    .inspect_err(|_| check_power_loss(&directory, &faults.lock().unwrap(), serial - 1))?;
            }
            Ok(())
        });
        assert!(!matches!(log.purge(0), Err(DiskError::Damaged(_))));
        match contents(&log) {
            Err(DiskError::Unavailable(_)) => {}
            found => assert!(found == Ok(expected(serial))),
        }
        let faults = faults.lock().unwrap();
        if !faults.failed.is_empty() && checks < 2 || serial == BATCHES {
            check_power_loss(&directory, &faults, serial);
            checks += 1;
        }
    }
    // Closing flushes too.
    drop(log);
    let log = until_done(|| open(&directory));
    assert!(contents(&log) == Ok(expected(BATCHES)));
    until_done(|| log.purge(0));
    let bytes: u64 = fs::read_dir(&directory).unwrap().map(|file| file.unwrap().metadata().unwrap().len()).sum();
    assert!(bytes < 10 * FILE_BYTES, "{bytes} bytes are left");
    drop(log);
    std::mem::take(&mut *faults.lock().unwrap()).failed
}

fn fail_each_call(faults: impl Fn() -> Faults + Sync) -> BTreeSet<String> {
    let runs = (0..).map(|passing| on_own_thread(|| run(Faults { passing, ..faults() })));
    runs.take_while(|failed| !failed.is_empty()).flatten().collect()
}

#[test]
fn no_failed_call_loses_a_batch_or_passes_for_damage() {
    let failed = fail_each_call(|| Faults { failing: 1, ..Faults::default() });
    for call in ["Create", "Allocate", "Write", "Flush", "Remove"] {
        assert!(["raftlog", "rewrite"].iter().all(|queue| failed.contains(&format!("{call} {queue}"))), "{failed:?}");
    }
    assert!(
        ["Truncate rewrite", "Rename raftlog", "Rename spare"].iter().all(|call| failed.contains(*call)),
        "{failed:?}"
    );
}

#[test]
fn no_run_of_failed_calls_loses_a_batch_or_passes_for_damage() {
    fail_each_call(|| Faults { failing: 4, ..Faults::default() });
}

#[test]
fn no_moment_without_space_loses_a_batch_or_passes_for_damage() {
    fail_each_call(|| Faults { failing: 3, lacks_space: true, ..Faults::default() });
}

#[test]
fn no_flush_that_fails_after_writing_loses_a_batch_or_passes_for_damage() {
    fail_each_call(|| Faults { failing: 2, keeps_bytes: true, ..Faults::default() });
}

/// Whether a start notices that one of these batches was damaged, after a loss of power.
fn is_damage_noticed(damaged: u64, batches: u64, are_only_copies: bool) -> bool {
    let (_folder, directory) = temporary();
    let faults = Faults::default().install(&directory);
    let set_aside = SetAsideDirectory::open(directory.with_file_name("set-aside")).unwrap();
    let log = Log::open(&directory, 1 << 20, 2, 1, &set_aside).unwrap();
    for serial in 1..=batches {
        let mut jobs = [append(BUSY, serial..=serial, 1)];
        if let [Job::Shard(_, LogJob::Append { is_only_copy, .. })] = &mut jobs {
            *is_only_copy = are_only_copies;
        }
        log.write(&jobs, serial).unwrap();
        log.vouch_for(&jobs).unwrap();
    }

    is_noticed_after_power_loss(&directory, &faults.lock().unwrap(), damaged)
}

fn is_noticed_after_power_loss(directory: &Path, faults: &Faults, damaged: u64) -> bool {
    let (_folder, sound) = after_power_loss(directory, faults);
    on_own_thread(|| open(&sound).map(drop)).unwrap();

    let (_folder, copy) = after_power_loss(directory, faults);
    let path = copy.join("0000000000000001.raftlog");
    let mut bytes = fs::read(&path).unwrap();
    let state = memchr::memmem::find(&bytes, format!("{damaged}..={damaged} of").as_bytes()).unwrap();
    bytes[state] ^= 1;
    fs::write(path, bytes).unwrap();
    let set_aside = SetAsideDirectory::open(copy.with_file_name("set-aside")).unwrap();
    on_own_thread(|| Log::open(&copy, 1 << 20, 2, 1, &set_aside).map(drop)).unwrap();
    !set_aside.items().is_empty()
}

#[test]
fn damage_to_the_last_batch_but_one_is_noticed_after_a_power_loss() {
    assert!(is_damage_noticed(4, 5, false));
}

#[test]
fn damage_to_the_very_last_batch_of_an_only_replica_is_noticed_after_a_power_loss() {
    assert!(is_damage_noticed(5, 5, true), "it passes for a torn write");
}

/// Has a node's storage append an only copy, of whose calls one fails, and damages it as soon as it is reported done.
fn append_only_copy(passing: usize, lacks_space: bool) -> Vec<String> {
    let (folder, _) = temporary();
    let options = Options {
        rollback_guard_directory: folder.path().join("guard"),
        ..Options::new(folder.path().join("data"), "n1", 1)
    };
    let directory = folder.path().join("data/log");
    let faults = Faults::default().install(&directory);
    let (sender, completions) = std::sync::mpsc::channel();
    let storage = Storage::open(options, move |_, done| drop(sender.send(done))).unwrap();
    let disk = storage.disk(0);
    for index in 1..=2 {
        let Job::Shard(_, LogJob::Append { entries, state, .. }) = append(BUSY, index..=index, 1) else { panic!() };
        if index == 2 {
            let mut faults = faults.lock().unwrap();
            (faults.passing, faults.failing, faults.lacks_space) = (passing, 1, lacks_space);
        }
        let mark = FlushMark { lineage: 1, serial: index };
        disk.submit_log(BUSY, LogJob::Append { entries, state, mark: Some(mark), is_only_copy: true });
        disk.dispatch();
        while !matches!(completions.recv().unwrap()[..], [Completion::Log(_, Outcome::Done)]) {}
    }
    let mut faults = faults.lock().unwrap();
    assert!(is_noticed_after_power_loss(&directory, &faults, 2), "it passes for torn after {:?}", faults.failed);
    faults.failing = 0;
    faults.failed.clone()
}

#[test]
fn an_only_copy_is_not_reported_done_until_damage_to_it_would_be_noticed_whichever_call_fails() {
    for (lacks_space, call_to_record) in [(false, "Flush "), (true, "Write ")] {
        let runs = (0..).map(|passing| append_only_copy(passing, lacks_space));
        let failed: Vec<_> = runs.take_while(|failed| !failed.is_empty()).flatten().collect();
        assert!(failed.iter().any(|call| call == call_to_record), "{failed:?}");
    }
}
