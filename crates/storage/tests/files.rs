//! The `Disk` contract on real files: what survives a restart, and what is noticed when files are tampered with.

mod support;

use std::collections::BTreeMap;
use std::fs;
use std::os::unix::ffi::OsStrExt;
use std::path::{Path, PathBuf};
use std::time::Duration;

use loom_replica::{CLUSTER_ID_METADATA, Disk, DiskError, LogJob, Outcome, PageJob, Reader, SavedReplica, SideJob};
use loom_storage::{OpenError, Options, StoppedDirectory, Storage};
use loom_units::{LogIndex, ShardId};
use support::{Machine, Running, SHARD, append, checkpoint, entry, part, segment};

fn saved(machine: &Machine) -> SavedReplica {
    machine.start().disk.saved_replicas().unwrap().remove(0)
}

fn files(directory: &Path) -> Vec<PathBuf> {
    let mut files: Vec<_> = fs::read_dir(directory).unwrap().map(|file| file.unwrap().path()).collect();
    files.sort();
    files
}

/// Flips a bit wherever a file of the directory has `text`.
fn damage(directory: &Path, text: &[u8]) {
    let mut hits = 0;
    for file in files(directory) {
        let mut bytes = fs::read(&file).unwrap();
        for at in 0..bytes.len() {
            if bytes[at..].starts_with(text) {
                bytes[at] ^= 0x10;
                hits += 1;
            }
        }
        fs::write(file, bytes).unwrap();
    }
    assert!(hits > 0);
}

#[test]
fn entries_state_pages_and_metadata_survive_a_restart() {
    let machine = Machine::new();
    let node = machine.start();
    node.log(append(1..=9, 1, 1));
    node.log(append(6..=7, 2, 2));
    node.log(LogJob::Trim(LogIndex(3)));
    node.pages(checkpoint(0..3, b"old", "first"));
    node.pages(PageJob::Write {
        parts: vec![part(3, 0, b"one "), part(4, 0, b"x"), part(3, 4, b"two ")],
        record: None,
    });
    node.pages(PageJob::Remove([1, 2, 4, 9].map(segment).into()));
    node.pages(PageJob::Write { parts: vec![part(3, 8, b"three")], record: Some("second".into()) });
    node.disk.write_metadata("cluster", b"founded".to_vec());
    node.outcome();
    drop(node);

    let node = machine.start();
    let replica = node.disk.saved_replicas().unwrap().remove(0);
    assert_eq!((replica.entries, &replica.state[..]), (Some(LogIndex(4)..=LogIndex(7)), &b"state 000002"[..]));
    assert_eq!((replica.record.unwrap(), replica.guarded_mark.unwrap().serial), ("second".into(), 2));
    assert_eq!(
        node.disk.read_entries(SHARD, LogIndex(5)..LogIndex(8), usize::MAX).unwrap(),
        [entry(5, 1), entry(6, 2), entry(7, 2)]
    );
    assert_eq!(node.disk.read_entries(SHARD, LogIndex(5)..LogIndex(8), 1).unwrap().len(), 1);
    assert!(matches!(node.disk.read_entries(SHARD, LogIndex(3)..LogIndex(5), 1), Err(DiskError::Damaged(_))));
    assert_eq!(replica.segments, [(segment(0), 3), (segment(3), 13)].into());
    assert_eq!(node.read(3, 13).unwrap(), b"one two three");
    assert!([node.read(3, 14), node.read(1, 1)].iter().all(|read| matches!(read, Err(DiskError::Damaged(_)))));
    assert_eq!(node.disk.read_metadata("cluster").unwrap().unwrap(), b"founded");
}

#[test]
fn a_cleared_log_keeps_its_state_and_a_removed_one_nothing() {
    let machine = Machine::new();
    let node = machine.start();
    node.log(append(10..=19, 1, 1));
    node.log(LogJob::Clear);
    drop(node);
    assert_eq!((saved(&machine).entries, saved(&machine).state), (None, "state 000001".into()));

    let node = machine.start();
    for job in [append(50..=51, 2, 2), LogJob::Clear] {
        node.disk.submit_log(SHARD, job);
    }
    node.log(append(3..=4, 3, 3));
    drop(node);
    assert_eq!(saved(&machine).entries, Some(LogIndex(3)..=LogIndex(4)));

    let node = machine.start();
    node.pages(checkpoint(0..1, b"b", "record"));
    node.log(LogJob::Remove);
    drop(node);
    assert!(machine.start().disk.saved_replicas().unwrap().is_empty());
    assert!(files(&machine.path("guard")).is_empty() && files(&machine.path("data/pages")).is_empty());
}

#[test]
fn the_rollback_guard_exposes_an_old_disk_until_a_reboot() {
    let machine = Machine::new();
    machine.start().log(append(1..=1, 1, 1));
    let log = machine.path("data/log");
    let backup: Vec<_> = files(&log).into_iter().map(|file| (fs::read(&file).unwrap(), file)).collect();
    machine.start().log(append(2..=2, 1, 2));
    backup.into_iter().for_each(|(bytes, file)| fs::write(file, bytes).unwrap());

    let replica = saved(&machine);
    assert_eq!((replica.state, replica.guarded_mark.unwrap().serial), ("state 000001".into(), 2));
    fs::remove_dir_all(machine.path("guard")).unwrap();
    assert_eq!(saved(&machine).guarded_mark, None);
}

#[test]
fn a_namesake_in_another_cluster_does_not_make_an_intact_disk_look_old() {
    let [original, fork] = [(); 2].map(|()| Machine::new());
    for (machine, cluster) in [(&original, 1_u64), (&fork, 2)] {
        let node =
            support::Running::new(Options { rollback_guard_directory: original.path("guard"), ..machine.options() });
        node.disk.write_metadata(loom_replica::CLUSTER_ID_METADATA, cluster.to_le_bytes().to_vec());
        node.outcome();
        node.log(append(1..=1, 1, cluster));
        drop(node);
        assert_eq!(saved(&original).guarded_mark.is_some(), cluster == 1);
    }
}

#[test]
fn a_rollback_guard_that_is_swept_away_under_a_running_node_is_put_back() {
    let machine = Machine::new();
    let running = machine.start();
    running.log(append(1..=1, 1, 1));
    running.log(append(2..=2, 1, 2));
    let mark = files(&machine.path("guard")).remove(0);
    fs::remove_dir_all(machine.path("guard")).unwrap();
    (0..200).take_while(|_| !mark.exists()).for_each(|_| std::thread::sleep(Duration::from_millis(50)));
    drop(running);
    assert_eq!(saved(&machine).guarded_mark.map(|mark| mark.serial), Some(2));
}

/// Only root can give a file away, so for any other user this checks nothing.
#[test]
fn a_rollback_guard_in_the_hands_of_another_user_is_not_used() {
    let machine = Machine::new();
    let (guard, elsewhere) = (machine.path("guard"), machine.path("elsewhere"));
    let give_away = || std::os::unix::fs::lchown(&guard, Some(54_321), None);
    let refusal = || Storage::open(machine.options(), |_, _| {}).err().map(|error| error.to_string());
    fs::create_dir(&guard).unwrap();
    if give_away().is_err() {
        return;
    }
    assert!(refusal().is_some_and(|why| why.contains("LOOM_WITNESS_DIR")));

    // The directory is removed while the node runs, and the other user puts a link in its place.
    fs::remove_dir(&guard).unwrap();
    let running = machine.start();
    fs::remove_dir(&guard).unwrap();
    fs::create_dir(&elsewhere).unwrap();
    std::os::unix::fs::symlink(&elsewhere, &guard).unwrap();
    give_away().unwrap();
    running.log(append(1..=1, 1, 1));
    assert_eq!(files(&elsewhere), [] as [PathBuf; 0]);
    drop(running);
    assert!(refusal().is_some());
}

#[test]
fn a_write_that_outran_its_rollback_guard_is_recorded_at_the_next_start() {
    let machine = Machine::new();
    machine.start().log(append(1..=1, 1, 1));
    let rollback_guard = files(&machine.path("guard")).remove(0);
    let earlier = fs::read(&rollback_guard).unwrap();
    machine.start().log(append(2..=2, 1, 2));
    fs::write(&rollback_guard, &earlier).unwrap();
    assert_eq!(saved(&machine).guarded_mark.unwrap().serial, 2);
    assert_ne!(fs::read(&rollback_guard).unwrap(), earlier);
}

/// Every file beneath a directory, by its path from there.
fn contents(directory: &Path) -> BTreeMap<PathBuf, Vec<u8>> {
    let mut all = BTreeMap::new();
    for path in files(directory) {
        let name = PathBuf::from(path.file_name().unwrap());
        if path.is_dir() {
            all.extend(contents(&path).into_iter().map(|(inner, bytes)| (name.join(inner), bytes)));
        } else {
            all.insert(name, fs::read(path).unwrap());
        }
    }
    all
}

/// A stopped node with a page store, a cluster, and a log that ends with this many appends.
fn used_machine(appends: u64) -> Machine {
    let machine = Machine::new();
    let node = machine.start();
    node.disk.write_metadata(CLUSTER_ID_METADATA, b"ours".to_vec());
    node.outcome();
    for index in 1..=appends {
        node.log(append([index], 1, index));
    }
    node.pages(checkpoint(0..10, b"b", "record"));
    drop(node);
    machine
}

const FIRST_LOG_FILE: &str = "data/log/0000000000000001.raftlog";

fn edit(path: &Path, change: impl FnOnce(&mut Vec<u8>)) {
    let mut bytes = fs::read(path).unwrap();
    change(&mut bytes);
    fs::write(path, bytes).unwrap();
}

#[test]
fn a_damaged_log_is_set_aside_whole_and_never_served_in_part() {
    type Harm = fn(&Machine);
    let cases: [(&str, u64, Harm); 9] = [
        ("the middle of the only file", 30, |machine| damage(&machine.path("data/log"), b"state 000010")),
        ("the last state", 30, |machine| damage(&machine.path("data/log"), b"state 000030")),
        ("the last entry", 30, |machine| damage(&machine.path("data/log"), b"entry 000030")),
        ("an old file", 400, |machine| damage(&machine.path("data/log"), b"state 000010")),
        ("the only file's header", 30, |machine| edit(&machine.path(FIRST_LOG_FILE), |bytes| bytes[33] ^= 1)),
        ("a zeroed file", 30, |machine| edit(&machine.path(FIRST_LOG_FILE), |bytes| bytes.fill(0))),
        ("a shortened file", 30, |machine| edit(&machine.path(FIRST_LOG_FILE), |bytes| bytes.truncate(9000))),
        ("a missing file", 30, |machine| fs::remove_file(machine.path(FIRST_LOG_FILE)).unwrap()),
        ("a header, with no record of flushes", 30, |machine| {
            fs::write(machine.path("data/log/FLUSHED"), []).unwrap();
            edit(&machine.path(FIRST_LOG_FILE), |bytes| bytes[0] ^= 1);
        }),
    ];
    for (what, appends, harm) in cases {
        let machine = used_machine(appends);
        harm(&machine);
        // The rollback guard is gone after a reboot, so the files alone must show the damage.
        fs::remove_dir_all(machine.path("guard")).unwrap();
        let (log, pages) = (contents(&machine.path("data/log")), contents(&machine.path("data/pages")));
        for _ in 0..3 {
            let node = machine.start();
            assert!(node.disk.saved_replicas().unwrap().is_empty(), "{what}");
            assert_eq!(node.disk.read_metadata(CLUSTER_ID_METADATA).unwrap().unwrap(), b"ours", "{what}");
            let [kept_log, kept_store] = &files(&machine.path("data/set-aside"))[..] else { panic!("{what}") };
            assert!(contents(kept_log) == log && pages.values().eq(contents(kept_store).values()), "{what}");
        }

        let node = machine.start();
        assert!(matches!(node.log(append(1..=1, 1, 1)), Outcome::Done));
        for item in node.disk.set_aside() {
            node.disk.discard(item);
        }
        // Removals share a thread with page jobs, so this waits for them.
        node.pages(PageJob::Clear);
        assert!(node.disk.set_aside().is_empty() && files(&machine.path("data/set-aside")).is_empty());
    }
}

#[test]
fn a_damaged_entry_is_an_error_when_it_is_read() {
    let machine = used_machine(30);
    damage(&machine.path("data/log"), b"entry 000010");
    assert!(matches!(
        machine.start().disk.read_entries(SHARD, LogIndex(10)..LogIndex(11), 1),
        Err(DiskError::Damaged(_))
    ));
}

/// As when an operator removes it to save what can be saved.
#[test]
fn without_the_record_of_flushes_the_log_is_cut_short_and_the_rollback_guard_shows_it() {
    let machine = used_machine(30);
    damage(&machine.path("data/log"), b"state 000010");
    fs::remove_file(machine.path("data/log/FLUSHED")).unwrap();
    let cut_short = saved(&machine);
    assert_eq!((cut_short.entries, cut_short.guarded_mark.unwrap().serial), (Some(LogIndex(1)..=LogIndex(9)), 30));
}

#[test]
fn a_torn_write_is_no_damage() {
    let machine = used_machine(30);
    let record = fs::read(machine.path("data/log/FLUSHED")).unwrap();
    machine.start().log(append([31], 1, 31));
    fs::write(machine.path("data/log/FLUSHED"), record).unwrap();
    edit(&machine.path(FIRST_LOG_FILE), |bytes| bytes.truncate(bytes.len() - 20));
    assert_eq!(saved(&machine).entries, Some(LogIndex(1)..=LogIndex(30)));
    assert!(!machine.path("data/set-aside").exists());
}

#[test]
fn setting_aside_carries_on_after_a_crash_and_keeps_what_is_there() {
    let machine = used_machine(30);
    let pages = contents(&machine.path("data/pages"));
    // The log has been moved, and the page store not yet. The cluster's id is lost as well.
    fs::create_dir(machine.path("data/set-aside")).unwrap();
    fs::rename(machine.path("data/log"), machine.path("data/set-aside/1-log")).unwrap();
    fs::remove_file(machine.path("data/cluster-id")).unwrap();
    let node = machine.start();
    assert!(matches!(node.disk.read_metadata(CLUSTER_ID_METADATA), Err(DiskError::Damaged(_))));
    node.log(append([1], 1, 1));
    drop(node);
    let kept = contents(&machine.path("data/set-aside"));
    assert!(pages.values().all(|store| kept.values().any(|bytes| bytes == store)));

    damage(&machine.path("data/log"), b"state 000001");
    assert_eq!(machine.start().disk.set_aside().len(), 3);
    let later = contents(&machine.path("data/set-aside"));
    assert!(kept.iter().all(|(path, bytes)| later[path] == *bytes));
}

#[test]
fn a_damaged_store_is_set_aside_when_it_is_cleared_but_only_the_first() {
    let machine = used_machine(1);
    for needle in [&b"first needle"[..], b"second needle"] {
        machine.start().pages(checkpoint([50], needle, "record"));
        machine.start().disk.mark_damaged(SHARD);
        // A leader may let the replica rejoin only after another restart.
        machine.start().pages(PageJob::Clear);
        let [kept] = &files(&machine.path("data/set-aside"))[..] else { panic!("not one store is set aside") };
        assert!(contents(kept).values().any(|file| file == b"first needle"));
        assert!(files(&machine.path("data/pages")).is_empty());
    }
}

#[test]
fn a_segment_that_has_lost_its_start_gets_no_record() {
    let machine = used_machine(1);
    let job = PageJob::Write { parts: vec![part(50, 4, b"late")], record: Some("later".into()) };
    assert!(matches!(machine.start().pages(job), Outcome::Stalled(_)));
    assert_eq!(saved(&machine).record.unwrap(), "record");
}

#[test]
fn a_side_job_reads_what_the_lane_does() {
    let machine = used_machine(1);
    let (node, (sender, read)) = (machine.start(), std::sync::mpsc::channel());
    let side_job = move |reader: &dyn Reader| sender.send(reader.read_segment(SHARD, segment(0), 0..1)).unwrap();
    node.disk.submit_side_job(SHARD, SideJob::new(side_job));
    node.outcome();
    assert_eq!(read.try_recv().unwrap(), node.read(0, 1));
}

#[test]
#[cfg(target_os = "linux")]
fn only_a_side_job_that_gives_way_has_a_lower_priority_than_its_lane() {
    let niceness = || rustix::process::getpriority_process(None).unwrap();
    let machine = used_machine(1);
    let node = machine.start();
    let found = [false, true].map(|gives_way| {
        let (sender, found) = std::sync::mpsc::channel();
        let side_job = SideJob::new(move |_| sender.send(niceness()).unwrap());
        node.disk.submit_side_job(SHARD, side_job.giving_way_if(gives_way));
        found.recv().unwrap()
    });
    assert_eq!(found, [niceness(), (niceness() + 10).min(19)]);
}

#[test]
fn an_unreadable_store_costs_only_its_own_replica() {
    let (machine, other) = (Machine::new(), ShardId(0x200));
    let node = machine.start();
    for shard in [SHARD, other] {
        node.disk.submit_log(shard, append(1..=1, 1, 1));
        node.outcome();
        node.disk.submit_pages(shard, checkpoint(0..10, b"b", "record"));
        node.outcome();
    }
    drop(node);
    fs::write(files(&machine.path("data/pages"))[0].join("manifest"), [0xab; 9000]).unwrap();
    let records: Vec<_> =
        machine.start().disk.saved_replicas().unwrap().into_iter().map(|replica| replica.record).collect();
    assert_eq!(records, [Some("".into()), Some("record".into())]);
}

#[test]
fn a_trimmed_log_stays_small_beside_an_idle_one() {
    let (machine, idle) = (Machine::new(), ShardId(0x200));
    let node = machine.start();
    node.disk.submit_log(idle, append(1..=100, 1, 1));
    node.outcome();
    for round in 0..200 {
        node.disk.submit_log(SHARD, LogJob::Trim(LogIndex(round * 200)));
        node.log(append(round * 200 + 1..=round * 200 + 200, 1, round));
        node.outcome();
    }
    drop(node);
    let bytes: u64 = files(&machine.path("data/log")).iter().map(|file| file.metadata().unwrap().len()).sum();
    assert!(bytes < 8 << 20, "{bytes} bytes are left of about 40 MB");
    assert_eq!(machine.start().disk.read_entries(idle, LogIndex(1)..LogIndex(101), usize::MAX).unwrap().len(), 100);
}

#[test]
fn a_log_that_grows_fast_is_not_copied_before_its_checkpoint() {
    let machine = Machine::new();
    let node = Running::new(Options { purge_spacing: Duration::from_secs(3600), ..machine.options() });
    for round in 0..100 {
        node.log(append(round * 200 + 1..=round * 200 + 200, 1, round));
        node.pages(PageJob::Clear);
    }
    drop(node);
    let copied =
        files(&machine.path("data/log")).into_iter().filter(|file| file.extension() == Some("rewrite".as_ref()));
    let bytes: u64 = copied.map(|file| file.metadata().unwrap().len()).sum();
    assert!(bytes < 1 << 20, "{bytes} bytes of about 20 MB were copied");
}

#[test]
fn a_directory_serves_one_process_and_one_name() {
    let machine = Machine::new();
    let node = machine.start();
    let error = Storage::open(machine.options(), |_, _| ()).err().unwrap();
    assert!(error.to_string().contains(&format!("in use by process {}", std::process::id())));
    drop(node);
    let renamed = Options { node: "n2".to_owned(), ..machine.options() };
    assert!(matches!(Storage::open(renamed, |_, _| ()), Err(OpenError::OtherNode { .. })));
}

#[test]
fn files_that_others_leave_beside_the_log_stop_neither_a_start_nor_a_rescue_and_are_kept() {
    let names: [&[u8]; 9] = [
        b"0000000000000001 (copy).raftlog",
        b"0000000000000001.bak.rewrite",
        b"0000000000000001.old.raftlog.reserved",
        "Bitte niemals l\u{f6}schen.txt".as_bytes(),
        b"l\xf6schen.txt",
        b"7.raftlog",
        b"+000000000000001.raftlog",
        b"keys.spare",
        b"notes/today.txt",
    ];
    for name in names.map(std::ffi::OsStr::from_bytes) {
        let machine = Machine::new();
        machine.start().log(append(1..=9, 1, 1));
        let log = machine.path("data/log");
        fs::create_dir(log.join("notes")).unwrap();
        // A script may leave the same name again.
        for text in ["first", "second"] {
            fs::write(log.join(name), text).unwrap();
            let stopped =
                StoppedDirectory::open(&machine.path("data"), &machine.path(""), &["cluster".into()]).unwrap();
            assert_eq!((stopped.replicas.len(), &stopped.damage[..]), (1, &[][..]), "{name:?}");
            drop(stopped);
            assert_eq!(saved(&machine).entries, Some(LogIndex(1)..=LogIndex(9)), "{name:?}");
            let mut all =
                files(&log).into_iter().flat_map(|path| if path.is_dir() { files(&path) } else { vec![path] });
            assert!(all.any(|file| fs::read(file).unwrap() == text.as_bytes()), "{name:?} is gone");
        }
    }
}

#[test]
fn trouble_in_the_scratch_folder_is_not_taken_for_damage_to_a_stopped_nodes_log() {
    let machine = Machine::new();
    machine.start().log(append(1..=3, 1, 1));
    // The log is copied there, and then can't be recovered, as on a disk that has just filled up.
    let scratch = machine.path("").join(std::ffi::OsStr::from_bytes(b"\xff"));
    fs::create_dir(&scratch).unwrap();
    let opened =
        StoppedDirectory::open(&machine.path("data"), &scratch, &["directory".into()]).map(|stopped| stopped.damage);
    assert!(matches!(opened, Err(loom_storage::Unusable::Scratch(_))), "{opened:?}");

    fs::remove_dir_all(machine.path("data/log")).unwrap();
    let stopped = StoppedDirectory::open(&machine.path("data"), &machine.path(""), &["directory".into()]).unwrap();
    assert!(stopped.damage[0].contains("only its checkpoints are left"), "{:?}", stopped.damage);
}

#[cfg(target_os = "linux")]
#[test]
fn a_pass_through_a_cached_segment_reads_all_of_it_from_the_device() {
    const BYTES: u64 = 5 << 20;
    const STEP: u64 = 40_000;
    let read_from_device = || {
        let counts = fs::read_to_string("/proc/thread-self/io").unwrap_or_default();
        counts.lines().find_map(|line| line.strip_prefix("read_bytes: ")?.parse().ok()).unwrap_or(0_u64)
    };
    // The usual temporary folder may be in memory.
    let (machine, folder) = (Machine::new(), tempfile::tempdir_in(env!("CARGO_TARGET_TMPDIR")).unwrap());
    let node = Running::new(Options { directory: folder.path().into(), ..machine.options() });
    node.pages(checkpoint([1], &vec![7; BYTES as usize], "record"));

    let before = read_from_device();
    for start in (0..BYTES).step_by(STEP as usize) {
        let bytes = node.disk.read_anew(SHARD, segment(1), start..BYTES.min(start + STEP)).unwrap();
        assert!(bytes.iter().all(|&byte| byte == 7));
    }
    let by_pass = read_from_device() - before;

    // Some file systems have no device, or count no reads.
    let file = files(&files(&folder.path().join("pages"))[0]).into_iter().find(|it| it.extension().is_some()).unwrap();
    rustix::fs::fadvise(fs::File::open(&file).unwrap(), 0, None, rustix::fs::Advice::DontNeed).unwrap();
    let before = read_from_device();
    assert_eq!(fs::read(file).unwrap().len() as u64, BYTES);
    let uncached = read_from_device() - before;
    assert!(by_pass >= uncached.min(BYTES), "the pass read {by_pass} bytes from the device, and not {uncached}");
}
