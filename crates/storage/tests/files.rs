//! The `Disk` contract on real files: what survives a restart, and what is noticed when files are tampered with.

mod support;

use std::fs;
use std::path::Path;
use std::time::Duration;

use loom_pages::Write;
use loom_replica::{Disk, DiskError, LogJob, Outcome, PageJob, SavedCopy};
use loom_storage::{OpenError, Options, Storage};
use loom_units::ShardId;
use support::{Machine, Running, SHARD, append, entry, fold, key, run};

fn saved(machine: &Machine) -> SavedCopy {
    machine.start().disk.saved_copies().unwrap().remove(0)
}

fn files(folder: &Path) -> Vec<std::path::PathBuf> {
    let mut files: Vec<_> = fs::read_dir(folder).unwrap().map(|file| file.unwrap().path()).collect();
    files.sort();
    files
}

/// Flips a bit wherever a file of the folder has `text`.
fn damage(folder: &Path, text: &[u8]) {
    let mut hits = 0;
    for file in files(folder) {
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
fn entries_state_pages_and_notes_survive_a_restart() {
    let machine = Machine::new();
    let node = machine.start();
    node.log(append(1..=9, 1, 1));
    node.log(append(6..=7, 2, 2));
    node.log(LogJob::Trim(3));
    node.pages(fold(0..3000, Write::Put(b"a", &[1; 700]), "first"));
    node.pages(fold(1..2999, Write::ERASE, "second"));
    node.disk.write_note("cluster", b"founded".to_vec());
    node.outcome();
    drop(node);

    let node = machine.start();
    let copy = node.disk.saved_copies().unwrap().remove(0);
    assert_eq!((copy.entries, &copy.state[..]), (Some(4..=7), &b"state 000002"[..]));
    assert_eq!((copy.record.unwrap(), copy.witness.unwrap().serial), ("second".into(), 2));
    assert_eq!(node.disk.read_entries(SHARD, 5..8, usize::MAX).unwrap(), [entry(5, 1), entry(6, 2), entry(7, 2)]);
    assert_eq!(node.disk.read_entries(SHARD, 5..8, 1).unwrap().len(), 1);
    assert!(matches!(node.disk.read_entries(SHARD, 3..5, 1), Err(DiskError::Damaged(_))));
    assert_eq!(node.disk.read_page(SHARD, &key(0)).unwrap(), run(Write::Put(b"a", &[1; 700])));
    assert!(node.disk.read_page(SHARD, &key(1)).unwrap().is_empty());
    let mut keys = Vec::new();
    let mut visit = |key: &[u8], _: &[u8]| {
        keys.push(key.to_vec());
        true
    };
    node.disk.scan_pages(SHARD, &key(1), &mut visit).unwrap();
    assert_eq!(keys, [key(2999)]);
    assert_eq!(node.disk.read_note("cluster").unwrap().unwrap(), b"founded");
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
    assert_eq!(saved(&machine).entries, Some(3..=4));

    let node = machine.start();
    node.pages(fold(0..1, Write::Put(b"a", b"b"), "record"));
    node.log(LogJob::Remove);
    drop(node);
    assert!(machine.start().disk.saved_copies().unwrap().is_empty());
    assert!(files(&machine.path("witness")).is_empty() && files(&machine.path("data/pages")).is_empty());
}

#[test]
fn the_witness_exposes_an_old_disk_until_a_reboot() {
    let machine = Machine::new();
    machine.start().log(append(1..=1, 1, 1));
    let log = machine.path("data/log");
    let backup: Vec<_> = files(&log).into_iter().map(|file| (fs::read(&file).unwrap(), file)).collect();
    machine.start().log(append(2..=2, 1, 2));
    backup.into_iter().for_each(|(bytes, file)| fs::write(file, bytes).unwrap());

    let copy = saved(&machine);
    assert_eq!((copy.state, copy.witness.unwrap().serial), ("state 000001".into(), 2));
    fs::remove_dir_all(machine.path("witness")).unwrap();
    assert_eq!(saved(&machine).witness, None);
}

#[test]
fn a_write_that_outran_its_witness_is_noted_at_the_next_start() {
    let machine = Machine::new();
    machine.start().log(append(1..=1, 1, 1));
    let witness = files(&machine.path("witness")).remove(0);
    let earlier = fs::read(&witness).unwrap();
    machine.start().log(append(2..=2, 1, 2));
    fs::write(&witness, &earlier).unwrap();
    assert_eq!(saved(&machine).witness.unwrap().serial, 2);
    assert_ne!(fs::read(&witness).unwrap(), earlier);
}

#[test]
fn damage_to_the_log_is_never_silent() {
    let damaged = |appends: u64, text: &[u8]| {
        let machine = Machine::new();
        let node = machine.start();
        (1..=appends).for_each(|index| drop(node.log(append([index], 1, index))));
        drop(node);
        damage(&machine.path("data/log"), text);
        machine
    };
    let cut_short = saved(&damaged(30, b"state 000010"));
    assert_eq!((cut_short.entries, cut_short.witness.unwrap().serial), (Some(1..=9), 30));

    let bad_entry = damaged(30, b"entry 000010");
    assert!(matches!(bad_entry.start().disk.read_entries(SHARD, 10..11, 1), Err(DiskError::Damaged(_))));

    let bad_old_file = damaged(400, b"state 000010");
    let node = bad_old_file.start();
    assert!(node.disk.saved_copies().unwrap().is_empty());
    assert!(matches!(node.log(append(1..=1, 1, 1)), Outcome::Done));
}

#[test]
fn a_damaged_page_or_key_is_an_error_until_the_store_is_cleared() {
    for text in [&b"the needle"[..], &key(500)] {
        let machine = Machine::new();
        let node = machine.start();
        node.log(append(1..=1, 1, 1));
        node.pages(fold(0..1000, Write::Put(b"a", b"hay"), "record"));
        node.pages(fold([500], Write::Put(b"b", b"the needle"), "record"));
        drop(node);
        damage(&machine.path("data/pages"), text);

        let node = machine.start();
        if node.disk.saved_copies().unwrap()[0].record.as_deref() == Some(b"record") {
            assert!(matches!(node.disk.read_page(SHARD, &key(500)), Err(DiskError::Damaged(_))));
        }
        assert!(matches!(node.pages(fold([500], Write::Put(b"c", b""), "later")), Outcome::Damaged(_)));
        assert!(matches!(node.pages(PageJob::Clear), Outcome::Done));
        assert!(matches!(node.pages(fold([1], Write::Put(b"a", b""), "anew")), Outcome::Done));
        assert!(node.disk.read_page(SHARD, &key(500)).unwrap().is_empty());
    }
}

#[test]
fn an_unreadable_store_costs_only_its_own_copy() {
    let (machine, other) = (Machine::new(), ShardId(0x200));
    let node = machine.start();
    for shard in [SHARD, other] {
        node.disk.submit_log(shard, append(1..=1, 1, 1));
        node.outcome();
        node.disk.submit_pages(shard, fold(0..10, Write::Put(b"a", b"b"), "record"));
        node.outcome();
    }
    drop(node);
    fs::write(&files(&machine.path("data/pages"))[0], [0xab; 9000]).unwrap();
    let records: Vec<_> = machine.start().disk.saved_copies().unwrap().into_iter().map(|copy| copy.record).collect();
    assert_eq!(records, [Some("".into()), Some("record".into())]);
}

#[test]
fn a_trimmed_log_stays_small_beside_an_idle_one() {
    let (machine, idle) = (Machine::new(), ShardId(0x200));
    let node = machine.start();
    node.disk.submit_log(idle, append(1..=100, 1, 1));
    node.outcome();
    for round in 0..200 {
        node.disk.submit_log(SHARD, LogJob::Trim(round * 200));
        node.log(append(round * 200 + 1..=round * 200 + 200, 1, round));
        node.outcome();
        // Purges share a thread with page jobs, so this waits for them.
        node.pages(PageJob::Clear);
    }
    drop(node);
    let bytes: u64 = files(&machine.path("data/log")).iter().map(|file| file.metadata().unwrap().len()).sum();
    assert!(bytes < 8 << 20, "{bytes} bytes are left of about 40 MB");
    assert_eq!(machine.start().disk.read_entries(idle, 1..101, usize::MAX).unwrap().len(), 100);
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
fn a_folder_serves_one_process_and_one_name() {
    let machine = Machine::new();
    let node = machine.start();
    let refusal = Storage::open(machine.options(), |_, _| ()).err().unwrap();
    assert!(refusal.to_string().contains(&format!("in use by process {}", std::process::id())));
    drop(node);
    let renamed = Options { node: "n2".to_owned(), ..machine.options() };
    assert!(matches!(Storage::open(renamed, |_, _| ()), Err(OpenError::OtherNode { .. })));
}

#[test]
fn a_long_page_grows_shrinks_and_shows_its_damage() {
    let machine = Machine::new();
    let node = machine.start();
    node.log(append(1..=1, 1, 1));
    for length in [200_000, 40_000, 10, 100_000] {
        let value = [&b"the needle"[..], &vec![7; length]].concat();
        node.pages(fold([1], Write::Put(b"a", &value), "record"));
        assert_eq!(node.disk.read_page(SHARD, &key(1)).unwrap(), run(Write::Put(b"a", &value)));
        assert!(node.disk.read_page(SHARD, &key(2)).unwrap().is_empty());
    }
    drop(node);
    damage(&machine.path("data/pages"), b"the needle");

    let node = machine.start();
    if node.disk.saved_copies().unwrap()[0].record.as_deref() == Some(b"record") {
        assert!(matches!(node.disk.read_page(SHARD, &key(1)), Err(DiskError::Damaged(_))));
    }
}
