//! Logs that have been purged: what a restart finds in them, how much room they take, and what is noticed when files are lost.

#[allow(dead_code, reason = "the other test programs use the rest")]
mod support;

use std::fs;
use std::ops::RangeInclusive;
use std::os::unix::fs::{FileExt, PermissionsExt};
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

use bytes::Bytes;
use loom_replica::{Disk, FlushMark, LogEntry, LogJob, PageJob, Reader};
use loom_storage::Options;
use loom_units::{LogIndex, ShardId, Term};
use support::{Machine, Running, SHARD, append, checkpoint, entry, part};

const IDLE: ShardId = ShardId(0x200);

fn log_files(machine: &Machine, extension: &str) -> Vec<PathBuf> {
    let files = fs::read_dir(machine.path("data/log")).unwrap().map(|file| file.unwrap().path());
    let mut files: Vec<_> = files.filter(|file| file.extension() == Some(extension.as_ref())).collect();
    files.sort();
    files
}

fn log_bytes(machine: &Machine) -> u64 {
    let files = fs::read_dir(machine.path("data/log")).unwrap();
    files.filter_map(|file| file.unwrap().metadata().ok()).map(|file| file.len()).sum()
}

fn eventually(what: &str, mut is_done: impl FnMut() -> bool) {
    let deadline = Instant::now() + Duration::from_secs(30);
    while !is_done() {
        assert!(Instant::now() < deadline, "{what}");
        std::thread::sleep(Duration::from_millis(5));
    }
}

fn log_idle(node: &Running, job: LogJob) {
    node.disk.submit_log(IDLE, job);
    node.outcome();
}

/// Writes and trims the busy shard's log after `last`, until the file that is now the newest has been used again or removed.
fn churn(machine: &Machine, node: &Running, last: &mut u64) {
    let newest = log_files(machine, "raftlog").pop().unwrap();
    eventually("the log is not purged", || {
        node.log(append(*last + 1..=*last + 100, 1, *last));
        node.log(LogJob::Trim(LogIndex(*last + 99)));
        *last += 100;
        !newest.exists()
    });
}

/// The directory as a kill would leave it now.
fn copy(machine: &Machine) -> Machine {
    let copy = Machine::new();
    fs::create_dir_all(copy.path("data/log")).unwrap();
    for file in fs::read_dir(machine.path("data/log")).unwrap().map(Result::unwrap) {
        fs::copy(file.path(), copy.path("data/log").join(file.file_name())).unwrap();
    }
    copy
}

fn is_set_aside(machine: &Machine) -> bool {
    let node = machine.start();
    let is_set_aside = !node.disk.set_aside().is_empty();
    assert_eq!(node.disk.saved_replicas().unwrap().is_empty(), is_set_aside);
    is_set_aside
}

#[test]
fn entries_that_were_copied_and_then_trimmed_do_not_come_back() {
    for (overwritten, trimmed, left) in [(10..=10, 9, Some(10)), (4..=6, 6, None), (4..=7, 6, Some(7))] {
        // The engine has a cache for each thread, which does not tell one log from another.
        std::thread::spawn(move || check_trim(overwritten, trimmed, left)).join().unwrap();
    }
}

fn check_trim(overwritten: RangeInclusive<u64>, trimmed: u64, left: Option<u64>) {
    let (machine, mut last) = (Machine::new(), 0);
    let node = machine.start();
    log_idle(&node, append(1..=9, 1, 1));
    churn(&machine, &node, &mut last);
    log_idle(&node, append(overwritten, 2, 2));
    log_idle(&node, LogJob::Trim(LogIndex(trimmed)));
    churn(&machine, &node, &mut last);
    drop(node);

    let node = machine.start();
    let idle = node.disk.saved_replicas().unwrap().remove(1);
    assert_eq!(idle.entries, left.map(|index| LogIndex(index)..=LogIndex(index)));
    assert_eq!(idle.state, "state 000002");
    let next = left.unwrap_or(trimmed) + 1;
    log_idle(&node, append([next], 3, 3));
    assert_eq!(node.disk.read_entries(IDLE, LogIndex(next)..LogIndex(next + 1), 1).unwrap(), [entry(next, 3)]);
}

#[test]
fn a_log_that_rots_under_a_running_node_is_damage_to_its_readers_and_takes_further_writes() {
    let (machine, mut last) = (Machine::new(), 0);
    let node = machine.start();
    log_idle(&node, append(1..=9, 1, 1));
    let file = fs::File::options().write(true).open(&log_files(&machine, "raftlog")[0]).unwrap();
    file.write_all_at(&[0xa5; 4000], 100).unwrap();
    assert!(matches!(
        node.disk.read_entries(IDLE, LogIndex(1)..LogIndex(2), 1),
        Err(loom_replica::DiskError::Damaged(_))
    ));
    // Enough for many purges, each of which tries to copy the rotten entries.
    for _ in 0..100 {
        assert!(matches!(node.log(append(last + 1..=last + 100, 1, last)), loom_replica::Outcome::Done));
        node.log(LogJob::Trim(LogIndex(last + 99)));
        last += 100;
    }
    log_idle(&node, LogJob::Clear);
    churn(&machine, &node, &mut last);
}

#[test]
fn a_log_that_has_lost_any_file_is_set_aside() {
    let (machine, mut last) = (Machine::new(), 0);
    let node = machine.start();
    log_idle(&node, append(1..=9, 1, 1));
    churn(&machine, &node, &mut last);
    drop(node);
    // Too many entries to be copied at once, so all of their files are needed.
    let node = Running::new(Options { log_files_per_lane: 100, ..machine.options() });
    for round in 0..10 {
        node.log(append(last + round * 100 + 1..=last + round * 100 + 100, 1, last));
    }
    drop(node);

    assert!(!is_set_aside(&copy(&machine)));
    let files = [log_files(&machine, "raftlog"), log_files(&machine, "rewrite")].concat();
    assert!(files.len() > 4);
    for file in files {
        let harmed = copy(&machine);
        fs::remove_file(harmed.path("data/log").join(file.file_name().unwrap())).unwrap();
        assert!(is_set_aside(&harmed), "nobody misses {file:?}");
    }
}

#[test]
fn a_bad_page_is_no_torn_write_even_if_the_power_loss_took_the_record_of_its_flush() {
    let machine = Machine::new();
    let node = machine.start();
    node.log(append([1], 1, 1));
    let record = fs::read(machine.path("data/log/FLUSHED")).unwrap();
    (2..=100).for_each(|index| drop(node.log(append([index], 1, index))));

    for page in [None, Some(2), Some(20)] {
        let harmed = copy(&machine);
        fs::write(harmed.path("data/log/FLUSHED"), &record).unwrap();
        let file = fs::File::options().write(true).open(&log_files(&harmed, "raftlog")[0]).unwrap();
        page.into_iter().for_each(|page| file.write_all_at(&[0; 4096], page * 4096).unwrap());
        assert_eq!(is_set_aside(&harmed), page.is_some());
    }
}

/// Another log's batches are as much as a client could put into a value.
#[test]
fn a_torn_write_whose_entry_looks_like_later_batches_is_no_damage() {
    let (other, machine) = (Machine::new(), Machine::new());
    let node = other.start();
    (1..=100).for_each(|index| drop(node.log(append([index], 1, index))));
    drop(node);
    let data = fs::read(&log_files(&other, "raftlog")[0]).unwrap().into();

    let node = machine.start();
    node.log(append([1], 1, 1));
    let record = fs::read(machine.path("data/log/FLUSHED")).unwrap();
    let entries = vec![LogEntry { index: LogIndex(2), term: Term(1), data }];
    node.log(LogJob::Append {
        entries,
        state: Bytes::new(),
        mark: Some(FlushMark { lineage: 7, serial: 2 }),
        is_only_copy: false,
    });
    drop(node);
    fs::write(machine.path("data/log/FLUSHED"), record).unwrap();
    let file = fs::File::options().write(true).open(&log_files(&machine, "raftlog")[0]).unwrap();
    file.write_all_at(&[0; 4096], 4096).unwrap();
    assert!(!is_set_aside(&machine));
}

/// A stopped node whose log has over 4 MB that were trimmed, and not yet purged.
fn with_trimmed_log() -> Machine {
    let machine = Machine::new();
    let node = Running::new(Options { log_files_per_lane: 100, ..machine.options() });
    for round in 0..50 {
        node.log(append(round * 100 + 1..=round * 100 + 100, 1, round));
    }
    node.log(LogJob::Trim(LogIndex(4999)));
    machine
}

/// Waits for the purge that follows the first write after a start.
fn write_and_await_purge(machine: &Machine, node: &Running) {
    node.log(append([5001], 1, 100));
    eventually("the log is not purged", || log_bytes(machine) < 1_500_000);
}

#[test]
fn a_start_removes_the_purged_files_that_a_kill_has_left() {
    let machine = with_trimmed_log();
    let before = copy(&machine);
    assert!(log_bytes(&before) > 4_000_000);
    write_and_await_purge(&machine, &machine.start());

    // Removals are not flushed, so a power loss may undo any of them.
    let old = log_files(&before, "raftlog");
    for step in [1, 2] {
        let killed = copy(&machine);
        for file in old.iter().step_by(step) {
            let path = killed.path("data/log").join(file.file_name().unwrap());
            if !path.exists() {
                fs::copy(file, path).unwrap();
            }
        }
        let replica = killed.start().disk.saved_replicas().unwrap().remove(0);
        assert_eq!(replica.entries, Some(LogIndex(5000)..=LogIndex(5001)));
        assert!(log_bytes(&killed) < 1_500_000, "{} bytes are left", log_bytes(&killed));
    }
}

#[test]
fn a_few_large_entries_are_purged_like_many_small_ones() {
    let machine = Machine::new();
    let node = Running::new(Options { log_files_per_lane: 16, budget_bytes: 32 << 20, ..machine.options() });
    for index in 1..=8 {
        let entries = vec![LogEntry { index: LogIndex(index), term: Term(1), data: vec![1; 2 << 20].into() }];
        node.log(LogJob::Append {
            entries,
            state: Bytes::new(),
            mark: Some(FlushMark { lineage: 7, serial: index }),
            is_only_copy: false,
        });
        node.log(LogJob::Trim(LogIndex(index)));
    }
    eventually("the log takes over a quarter of the budget", || {
        node.disk.reclaim_log();
        log_bytes(&machine) < 8 << 20
    });
}

#[test]
fn copies_of_large_entries_are_purged_beside_many_small_ones_that_live_on() {
    let machine = Machine::new();
    let node = Running::new(Options { log_files_per_lane: 16, budget_bytes: 32 << 20, ..machine.options() });
    log_idle(&node, append(1..=30, 1, 1));
    for index in 1..=8 {
        let entries = vec![LogEntry { index: LogIndex(index), term: Term(1), data: vec![1; 2 << 20].into() }];
        node.log(LogJob::Append {
            entries,
            state: Bytes::new(),
            mark: Some(FlushMark { lineage: 7, serial: index }),
            is_only_copy: false,
        });
        let holder = log_files(&machine, "raftlog").pop().unwrap();
        node.log(LogJob::Trim(LogIndex(index - 1)));
        // The file goes once its entry has been copied, unless the log is too small to be purged.
        eventually("the entry is not copied", || {
            node.disk.reclaim_log();
            !holder.exists() || log_bytes(&machine) < 8 << 20
        });
    }
    node.log(LogJob::Trim(LogIndex(8)));
    eventually("the log takes over a quarter of the budget", || {
        node.disk.reclaim_log();
        log_bytes(&machine) < 8 << 20
    });
    assert_eq!(node.disk.read_entries(IDLE, LogIndex(30)..LogIndex(31), 1).unwrap(), [entry(30, 1)]);
}

/// As much as the disk's whole reserve may gather before a purge is due.
#[test]
fn a_full_disk_gets_back_the_room_of_a_log_that_is_too_small_to_be_purged() {
    let machine = Machine::new();
    let node = Running::new(Options { log_files_per_lane: 16, budget_bytes: 32 << 20, ..machine.options() });
    for last in (100..=3500).step_by(100) {
        node.log(append(last - 99..=last, 1, last));
    }
    node.log(LogJob::Trim(LogIndex(3499)));
    assert!(log_bytes(&machine) > 3 << 20);
    eventually("the log takes over a quarter of the reserve", || {
        node.disk.reclaim_log();
        log_bytes(&machine) < 1 << 20
    });
    assert_eq!(node.disk.read_entries(SHARD, LogIndex(3500)..LogIndex(3501), 1).unwrap(), [entry(3500, 1)]);
}

fn identity(format: u32) -> String {
    let body = format!("format {format}\nnode n1\n");
    format!("{body}checksum {:08x}\n", crc32fast::hash(body.as_bytes()))
}

/// In format 4, `FLUSHED` had only its first 40 bytes.
fn make_format_4(machine: &Machine) {
    fs::write(machine.path("data/identity"), identity(4)).unwrap();
    fs::File::options().write(true).open(machine.path("data/log/FLUSHED")).unwrap().set_len(40).unwrap();
}

#[test]
fn a_directory_of_format_4_is_converted_with_all_that_its_kills_and_full_disks_left() {
    for is_next_file_reused in [false, true] {
        check_conversion(is_next_file_reused, 40);
    }
}

/// A file system may store a file's new length before its new bytes.
#[test]
fn a_conversion_is_repeated_if_a_power_loss_has_left_only_the_length_of_its_record() {
    check_conversion(false, 68);
}

#[test]
fn a_conversion_keeps_the_files_that_the_record_of_flushes_has_not_heard_of() {
    let machine = Machine::new();
    let node = Running::new(Options { log_files_per_lane: 100, ..machine.options() });
    node.log(append([1], 1, 1));
    let record = fs::read(machine.path("data/log/FLUSHED")).unwrap();
    node.log(append(2..=400, 1, 2));
    node.log(append([401], 1, 3));
    drop(node);
    assert_eq!(log_files(&machine, "raftlog").len(), 2);
    fs::write(machine.path("data/log/FLUSHED"), record).unwrap();
    make_format_4(&machine);
    assert_eq!(machine.start().disk.saved_replicas().unwrap()[0].entries, Some(LogIndex(1)..=LogIndex(401)));
}

/// A limit in the guarantees. The files before the gap are just like those that format 4 had purged, and kept for reuse.
#[test]
fn a_lost_file_passes_for_a_purged_one_only_in_format_4_and_only_if_it_was_not_the_newest() {
    let machine = with_trimmed_log();
    let is_missed = |file: &Path, is_converted_first: bool| {
        let harmed = copy(&machine);
        make_format_4(&harmed);
        if is_converted_first {
            drop(harmed.start());
        }
        fs::remove_file(harmed.path("data/log").join(file.file_name().unwrap())).unwrap();
        is_set_aside(&harmed)
    };
    let files = log_files(&machine, "raftlog");
    for file in &files[..2] {
        assert!(!is_missed(file, false) && is_missed(file, true), "{file:?}");
    }
    assert!(is_missed(files.last().unwrap(), false));
}

fn check_conversion(is_next_file_reused: bool, record_bytes: u64) {
    let machine = with_trimmed_log();
    let before = copy(&machine);
    write_and_await_purge(&machine, &machine.start());
    make_format_4(&machine);
    fs::File::options().write(true).open(machine.path("data/log/FLUSHED")).unwrap().set_len(record_bytes).unwrap();
    // Files that waited for reuse lie before a gap.
    let leaked = machine.path("data/log/0000000000000001.raftlog");
    fs::copy(&log_files(&before, "raftlog")[0], &leaked).unwrap();
    // The next file was made while there was no space, and the log went on in the one before.
    let newest = log_files(&machine, "raftlog").pop().unwrap();
    let file = fs::File::options().write(true).open(&newest).unwrap();
    file.set_len(file.metadata().unwrap().len() + 5000).unwrap();
    let number: u64 = newest.file_stem().unwrap().to_str().unwrap().parse().unwrap();
    let next = if is_next_file_reused { fs::read(&leaked).unwrap() } else { Vec::new() };
    fs::write(machine.path(&format!("data/log/{:016}.raftlog", number + 1)), next).unwrap();

    for _ in 0..2 {
        let node = machine.start();
        assert_eq!(node.disk.saved_replicas().unwrap()[0].entries, Some(LogIndex(5000)..=LogIndex(5001)));
        assert_eq!(node.disk.read_entries(SHARD, LogIndex(5001)..LogIndex(5002), 1).unwrap(), [entry(5001, 1)]);
        assert_eq!(fs::read_to_string(machine.path("data/identity")).unwrap(), identity(11));
        assert!(!leaked.exists());
    }
}

fn mode(path: &Path) -> u32 {
    fs::metadata(path).unwrap().permissions().mode() & 0o777
}

#[test]
fn only_its_owner_may_enter_a_data_directory() {
    let machine = Machine::new();
    let data = machine.path("data");
    drop(machine.start());
    assert_eq!(mode(&data), 0o700);

    make_format_4(&machine);
    fs::set_permissions(&data, fs::Permissions::from_mode(0o755)).unwrap();
    drop(machine.start());
    assert_eq!(mode(&data), 0o700);
}

#[test]
fn what_is_set_aside_counts_against_the_budget_once_and_until_it_is_removed() {
    let machine = Machine::new();
    let options = Options { budget_bytes: 32 << 20, ..machine.options() };
    let node = Running::new(options.clone());
    node.log(append([1], 1, 1));
    node.pages(checkpoint([1], &vec![1; 8 << 20], "record"));
    let free_mib = |node: &Running| node.disk.space().unwrap().free_bytes >> 20;
    assert_eq!(free_mib(&node), 23);
    node.disk.mark_damaged(SHARD);
    node.pages(PageJob::Clear);
    assert_eq!(free_mib(&node), 23);
    node.pages(checkpoint([1], &vec![1; 8 << 20], "record"));
    drop(node);

    fs::remove_dir_all(machine.path("data/log")).unwrap();
    let node = Running::new(options);
    assert_eq!(free_mib(&node), 15);
    node.disk.set_aside().into_iter().for_each(|item| node.disk.discard(item));
    eventually("the room is not given back", || free_mib(&node) == 31);
}

/// Linux may forget that a file's pages could not be written, once nobody has it open.
#[test]
#[cfg(target_os = "linux")]
fn a_segment_stays_open_from_its_write_until_its_flush() {
    let machine = Machine::new();
    let node = machine.start();
    let pages = machine.path("data/pages").canonicalize().unwrap();
    let open_segments = || {
        let files = fs::read_dir("/proc/self/fd").unwrap().filter_map(|file| fs::read_link(file.ok()?.path()).ok());
        files.filter(|file| file.starts_with(&pages)).count()
    };
    node.pages(PageJob::Write { parts: vec![part(1, 0, b"a"), part(2, 0, b"b")], record: None });
    assert_eq!(open_segments(), 2);
    node.pages(PageJob::Write { parts: (3..20).map(|number| part(number, 0, b"c")).collect(), record: None });
    assert!(open_segments() <= 4);
    node.pages(checkpoint([20], b"d", "record"));
    assert_eq!(open_segments(), 0);
}
