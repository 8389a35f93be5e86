//! What a node reads back from its disk.

use std::fs;
use std::path::{Path, PathBuf};
use std::sync::{LazyLock, mpsc};

use loom_pages::{Batch, Cells, Write};
use loom_replica::{Disk, FlushMark, LogEntry, LogJob, PageJob, Reader, SegmentId, SegmentPart};
use loom_storage::{Options, Storage};
use loom_units::{LogIndex, ShardId, Term};

use crate::Target;

pub(crate) const TARGETS: &[Target] = &[
    Target { name: "log_entry", run: log_entry, seeds: log_entry_seeds, test_cases: 5000 },
    Target { name: "batches", run: batches, seeds: batches_seeds, test_cases: 2000 },
    Target { name: "page", run: page, seeds: || vec![run()], test_cases: 5000 },
    Target { name: "segment", run: loom_replica::fuzzing::segment, seeds: || vec![(0..24).collect()], test_cases: 500 },
    Target { name: "saved_state", run: saved_state, seeds: || vec![vec![1; 40]], test_cases: 5000 },
    Target { name: "data_folder", run: data_folder, seeds: || vec![(0..48).map(|n| n * 5).collect()], test_cases: 40 },
];

const SHARD: ShardId = ShardId(0x100);
const ENTRIES: u64 = 8;

fn run() -> Vec<u8> {
    let mut run = Vec::new();
    let writes = [Write::Put(b"ab", &[7; 200]), Write::Put(b"b", b"x"), Write::Clear(b"a"), Write::Remove(b"c")];
    writes.into_iter().for_each(|write| write.encode(&mut run));
    run
}

/// Entries one after another, each behind its length in two bytes.
fn log_entry(mut data: &[u8]) {
    let entries = std::iter::from_fn(|| {
        let (length, rest) = data.split_first_chunk()?;
        let entry;
        (entry, data) = rest.split_at(usize::from(u16::from_le_bytes(*length)).min(rest.len()));
        Some(entry)
    });
    for batch in loom_replica::fuzzing::entries(entries) {
        loom_pages::runs(&batch).flatten().for_each(|(_, run)| page(run));
    }
}

fn log_entry_seeds() -> Vec<Vec<u8>> {
    let entries = |pages, run: &[u8]| {
        let mut batch = Batch::default();
        let batches = [(); 3].map(|()| {
            (0..pages).for_each(|page| batch.extend(&[page], run));
            batch.take_and_keep_numbering()
        });
        loom_replica::fuzzing::entries_of(&batches)
    };
    let lz4 = [&[2, 11, 0, 0, 0, 0xb0][..], b"\x00\xfe\xff\xff\x00\xff\xff\xff\x02pq"].concat();
    // They are stored plainly, by their shapes and with Zstandard.
    let seeds =
        [entries(1, &run()), entries(4, &run()), entries(20, &run()), vec![lz4], vec![vec![3, 1, 1, 1, 1, 1, 1]]];
    let framed = |entry: &Vec<u8>| [&(entry.len() as u16).to_le_bytes()[..], entry].concat();
    seeds.map(|entries| entries.iter().flat_map(framed).collect()).into()
}

/// Makes batches of the input. Whichever way each is packed, they must all come back.
fn batches(input: &[u8]) {
    let (mut batch, mut batches) = (Batch::default(), Vec::new());
    for piece in input.split(|&byte| byte == 0xff) {
        let Some((&[page, step], value)) = piece.split_first_chunk() else { continue };
        batch.write(&[page], Write::Put(b"k", &value.repeat(usize::from(step >> 3))));
        match step & 7 {
            0 => batches.push(batch.take()),
            1..4 => batches.push(batch.take_and_keep_numbering()),
            _ => {}
        }
    }
    let entries = loom_replica::fuzzing::entries_of(&batches);
    assert_eq!(loom_replica::fuzzing::entries(entries.iter().map(Vec::as_slice)), batches);
}

fn batches_seeds() -> Vec<Vec<u8>> {
    let piece = |nth: u8| [&[nth % 3, nth.wrapping_mul(37)][..], b"a word or two", &[nth, 0xff]].concat();
    vec![(0..40).flat_map(piece).collect()]
}

/// Memory and the page store must make the same page of a run.
fn page(run: &[u8]) {
    let (Ok(folded), Ok(cells)) = (loom_pages::fold(&[run]), Cells::from_run(run)) else { return };
    let mut encoded = Vec::new();
    cells.encode(&[], &mut encoded);
    assert_eq!(encoded, folded);
}

fn saved_state(bytes: &[u8]) {
    loom_replica::fuzzing::saved(bytes);
    loom_node::fuzzing::poisoned(bytes);
}

/// The files of a small data folder.
static FILES: LazyLock<Vec<(PathBuf, Vec<u8>)>> = LazyLock::new(|| {
    let machine = tempfile::tempdir().unwrap();
    let (report, done) = mpsc::channel();
    let storage = Storage::open(options(machine.path()), move |_, completions| drop(report.send(completions))).unwrap();
    let disk = storage.disk(0);
    let entries = (1..=ENTRIES).map(LogIndex).map(entry).collect();
    disk.submit_log(
        SHARD,
        LogJob::Append { entries, state: "state".into(), mark: Some(FlushMark::default()), is_only_copy: false },
    );
    let parts = vec![SegmentPart { segment: SegmentId::default(), offset: 0, pages: 1, data: run().into() }];
    disk.submit_pages(SHARD, PageJob::Write { parts, record: Some("record".into()) });
    disk.dispatch();
    assert_eq!(done.iter().flatten().take(2).count(), 2);
    drop((disk, storage));

    let mut files = Vec::new();
    collect(machine.path(), Path::new("data"), &mut files);
    files.sort();
    files
});

fn collect(root: &Path, path: &Path, files: &mut Vec<(PathBuf, Vec<u8>)>) {
    match fs::read_dir(root.join(path)) {
        Ok(entries) => entries.for_each(|entry| collect(root, &path.join(entry.unwrap().file_name()), files)),
        Err(_) => files.push((path.into(), fs::read(root.join(path)).unwrap())),
    }
}

fn options(machine: &Path) -> Options {
    let rollback_guard_directory = machine.join("guard");
    Options { rollback_guard_directory, log_file_bytes: 64 << 10, ..Options::new(machine.join("data"), "n1", 1) }
}

fn entry(index: LogIndex) -> LogEntry {
    LogEntry { index, term: Term(1), data: format!("entry {index}").into() }
}

/// Every four bytes of the input damage one byte of a file. Reads may then fail, but must not return wrong data.
fn data_folder(input: &[u8]) {
    let mut files = FILES.clone();
    for &[file, high, low, flips] in input.as_chunks().0 {
        let bytes = &mut files[usize::from(file) % FILES.len()].1;
        // Most of a log's file is unused zeros.
        let used: Vec<_> = (0..bytes.len()).filter(|&at| bytes[at] != 0).collect();
        if !used.is_empty() {
            bytes[used[usize::from(u16::from_be_bytes([high, low])) % used.len()]] ^= flips;
        }
    }
    let machine = tempfile::tempdir().unwrap();
    for (path, bytes) in files {
        let path = machine.path().join(path);
        fs::create_dir_all(path.parent().unwrap()).and_then(|()| fs::write(path, bytes)).unwrap();
    }

    let Ok(storage) = Storage::open(options(machine.path()), |_, _| {}) else { return };
    let disk = storage.disk(0);
    for replica in disk.saved_replicas().unwrap_or_default() {
        assert!(replica.shard == SHARD && (replica.state.is_empty() || replica.state == "state"));
        let indexes = replica.entries.map_or(Default::default(), |indexes| *indexes.start()..indexes.end().next());
        for read in disk.read_entries(SHARD, indexes, usize::MAX).unwrap_or_default() {
            assert_eq!(read, entry(read.index));
        }
        assert!(replica.record.is_none_or(|record| record.is_empty() || record == "record"));
    }
}
