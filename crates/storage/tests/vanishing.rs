//! Files that are removed, renamed or replaced while the storage has them in use.

#[expect(dead_code, reason = "these tests need only some of it")]
mod support;

use std::fs;
use std::io::ErrorKind;
use std::path::Path;
use std::time::{Duration, Instant};

use loom_replica::{Disk, LogJob, Outcome, PageJob, Reader};
use loom_storage::Options;
use loom_units::LogIndex;
use support::{Machine, Running, SHARD, append, checkpoint, entry, segment};

const FIRST_LOG_FILE: &str = "data/log/0000000000000001.raftlog";
const LAST_LOG_FILE: &str = "data/log/0000000000000002.raftlog";
const SEGMENT: &str = "data/pages/0000000000000100/1-1.seg";
const MANIFEST: &str = "data/pages/0000000000000100/manifest";

type Mishap = fn(&Path);

/// A directory goes file by file, and the storage puts back those of the log for as long as their directory is there.
const REMOVE: Mishap = |path| {
    if path.is_file() {
        return fs::remove_file(path).unwrap();
    }
    eventually("the removal", || match fs::remove_dir_all(path) {
        Err(error) if error.kind() == ErrorKind::DirectoryNotEmpty => false,
        removal => removal.map(|()| true).unwrap(),
    });
};
const RENAME: Mishap = |path| fs::rename(path, path.with_extension("moved")).unwrap();
const REPLACE: Mishap = |path| {
    fs::write(path.with_extension("other"), vec![7; fs::metadata(path).unwrap().len() as usize]).unwrap();
    fs::rename(path.with_extension("other"), path).unwrap();
};
const EMPTY: Mishap = |path| fs::write(path, []).unwrap();

fn watched(machine: &Machine) -> Running {
    Running::new(Options { watch_interval: Duration::from_millis(1), ..machine.options() })
}

/// Two files of log, with entries 1 to 400, and two segments.
fn used_machine() -> (Machine, Running) {
    let machine = Machine::new();
    let node = watched(&machine);
    node.log(append(1..=300, 1, 1));
    await_first_purge(&node);
    node.log(append(301..=400, 1, 2));
    node.pages(checkpoint(1..=2, b"the bytes of a segment", "a record"));
    assert!(machine.path(LAST_LOG_FILE).exists());
    (machine, node)
}

/// The first write asks for one. If that came after a file was put back, it would open the log anew amid the next mishap.
fn await_first_purge(node: &Running) {
    eventually("the first purge", || node.has_purged());
}

fn eventually(what: &str, mut holds: impl FnMut() -> bool) {
    let began = Instant::now();
    while !holds() {
        assert!(began.elapsed() < Duration::from_secs(60), "gave up waiting for {what}");
        std::thread::sleep(Duration::from_millis(2));
    }
}

#[test]
fn no_write_counts_once_a_file_is_lost() {
    let directories = ["data", "data/log", "data/pages", "data/pages/0000000000000100"];
    let cases = (directories.into_iter().flat_map(|name| [(name, REMOVE), (name, RENAME)]))
        .chain([SEGMENT, MANIFEST].into_iter().flat_map(|name| [REMOVE, RENAME, REPLACE, EMPTY].map(|it| (name, it))))
        .chain([(FIRST_LOG_FILE, EMPTY), (LAST_LOG_FILE, EMPTY)]);
    for (name, mishap) in cases {
        let (machine, node) = used_machine();
        mishap(&machine.path(name));
        eventually(name, || node.vanished().is_some_and(|vanished| vanished.can_be_rebuilt));
        assert!(matches!(node.log(append([401], 1, 3)), Outcome::Stalled(_)), "{name}");
    }
}

/// The watcher has had its only look.
fn unwatched_machine() -> (Machine, Running) {
    let machine = Machine::new();
    let node = Running::new(Options { watch_interval: Duration::from_secs(3600), ..machine.options() });
    std::thread::sleep(Duration::from_millis(200));
    node.log(append(1..=10, 1, 1));
    await_first_purge(&node);
    (machine, node)
}

#[test]
fn not_one_write_counts_once_the_directory_of_the_log_is_gone() {
    for (name, mishap) in ["data", "data/log"].into_iter().flat_map(|name| [(name, REMOVE), (name, RENAME)]) {
        let (machine, node) = unwatched_machine();
        mishap(&machine.path(name));
        assert!(matches!(node.log(append([11], 1, 2)), Outcome::Stalled(_)), "{name}");
    }
}

#[test]
fn a_write_counts_only_once_its_file_has_been_put_back() {
    for mishap in [REMOVE, RENAME, REPLACE] {
        let (machine, node) = unwatched_machine();
        for index in 11..=13 {
            mishap(&machine.path(FIRST_LOG_FILE));
            assert!(matches!(node.log(append([index], 1, index)), Outcome::Done));
        }
        drop(node);
        let entries = machine.start().disk.read_entries(SHARD, LogIndex(1)..LogIndex(14), usize::MAX).unwrap();
        assert_eq!(entries, (1..=13).map(|index| entry(index, 1)).collect::<Vec<_>>());
    }
}

#[test]
fn files_from_before_the_start_are_watched_too() {
    for name in [FIRST_LOG_FILE, SEGMENT, MANIFEST] {
        let machine = used_machine().0;
        let node = watched(&machine);
        EMPTY(&machine.path(name));
        eventually(name, || node.vanished().is_some());
    }
}

#[test]
fn a_log_file_that_is_emptied_is_missed_though_more_is_written_to_it() {
    let machine = Machine::new();
    let node = Running::new(Options { watch_interval: Duration::from_secs(1), ..machine.options() });
    // The first look then finds only the file's header.
    std::thread::sleep(Duration::from_millis(100));
    node.log(append(1..=10, 1, 1));
    EMPTY(&machine.path(FIRST_LOG_FILE));
    node.log(append(11..=20, 1, 2));
    eventually("the loss", || node.vanished().is_some());
}

#[test]
fn a_file_of_the_log_is_put_back() {
    for name in [FIRST_LOG_FILE, LAST_LOG_FILE] {
        for mishap in [REMOVE, RENAME, REPLACE] {
            let (machine, node) = used_machine();
            let (path, start) = (machine.path(name), fs::read(machine.path(name)).unwrap()[..1000].to_vec());
            mishap(&path);
            assert!(matches!(node.log(append([401], 1, 3)), Outcome::Done));
            eventually(name, || fs::read(&path).is_ok_and(|bytes| bytes.starts_with(&start)));
            assert!(matches!(node.log(append([402], 1, 4)), Outcome::Done));
            drop(node);

            let entries = machine.start().disk.read_entries(SHARD, LogIndex(1)..LogIndex(403), usize::MAX).unwrap();
            assert_eq!(entries, (1..=402).map(|index| entry(index, 1)).collect::<Vec<_>>());
        }
    }
}

#[test]
fn an_only_copy_waits_for_its_directory_to_come_back() {
    let (machine, node) = used_machine();
    let LogJob::Append { entries, state, mark, .. } = append([401], 1, 3) else { unreachable!() };
    node.log(LogJob::Append { entries, state, mark, is_only_copy: true });
    RENAME(&machine.path("data"));
    eventually("the loss", || node.vanished().is_some_and(|vanished| !vanished.can_be_rebuilt));
    assert!(matches!(node.log(append([402], 1, 4)), Outcome::Stalled(_)));

    fs::rename(machine.path("data.moved"), machine.path("data")).unwrap();
    eventually("the write", || matches!(node.outcome(), Outcome::Done));
    drop(node);
    assert_eq!(machine.start().disk.saved_replicas().unwrap()[0].entries, Some(LogIndex(1)..=LogIndex(402)));
}

#[test]
fn what_the_storage_removes_itself_is_not_missed() {
    let (_machine, node) = used_machine();
    for round in 3..100 {
        let last = round * 200;
        assert!(matches!(node.log(append(last - 199..=last, 1, round)), Outcome::Done));
        assert!(matches!(node.pages(checkpoint([round], &[round as u8; 100], "another record")), Outcome::Done));
        assert!(matches!(node.log(LogJob::Trim(LogIndex(last - 100))), Outcome::Done));
        let removal = if round % 10 == 0 { PageJob::Clear } else { PageJob::Remove(vec![segment(round - 1)]) };
        assert!(matches!(node.pages(removal), Outcome::Done));
        assert_eq!(node.vanished(), None);
    }
}

#[test]
fn a_segment_that_is_put_back_is_read_though_the_lost_one_was_open() {
    let (machine, node) = used_machine();
    let (path, read) = (machine.path(SEGMENT), || node.disk.read_segment(SHARD, segment(1), 0..9));
    fs::copy(&path, path.with_extension("copy")).unwrap();
    assert_eq!(read().unwrap(), b"the bytes");
    EMPTY(&path);
    assert!(read().is_err());
    fs::rename(path.with_extension("copy"), &path).unwrap();
    assert_eq!(read().unwrap(), b"the bytes");
}
