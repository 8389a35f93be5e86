//! Measures how long the log's flushes take while checkpoints run, and how long a restart after a crash takes.
//!
//! `cargo run --release -p loom-storage --example checkpoint_pressure -- DIRECTORY [PAGES]`. It ends by aborting in the
//! middle of a checkpoint, so a second run on the same directory times the recovery.

use std::sync::{Arc, mpsc};
use std::time::{Duration, Instant};

use loom_pages::Write;
use loom_replica::{Changes, Completion, Disk, FlushMark, LogEntry, LogJob, PageJob};
use loom_storage::{LaneDisk, Options, Storage};
use loom_units::{LogIndex, ShardId, Term};

const SHARDS: [ShardId; 5] = [ShardId(0x100), ShardId(0x200), ShardId(0x300), ShardId(0x400), ShardId(0x500)];
const FLUSH_INTERVAL: Duration = Duration::from_millis(2);
const ENTRY: &[u8] = &[7; 4000];

fn main() -> Result<(), Box<dyn std::error::Error>> {
    let mut arguments = std::env::args().skip(1);
    let directory = std::path::PathBuf::from(arguments.next().ok_or("name a directory")?);
    let pages: usize = arguments.next().map_or(Ok(300_000), |text| text.parse())?;
    let (sender, completions) = mpsc::channel();
    let started = Instant::now();
    let options =
        Options { rollback_guard_directory: directory.join("guard"), ..Options::new(directory.join("data"), "n1", 1) };
    let storage = Storage::open(options, move |_, done| done.into_iter().for_each(|one| drop(sender.send(one))))?;
    println!("opened in {:.0?}", started.elapsed());
    let disk = storage.disk(0);
    SHARDS.iter().for_each(|&shard| disk.submit_log(shard, LogJob::Clear));
    disk.dispatch();
    completions.iter().take(SHARDS.len()).for_each(drop);

    let mut index = 0;
    for (phase, value_bytes) in [("log alone", None), ("whole pages", Some(1000)), ("one cell of each", Some(8))] {
        let mut open_folds = value_bytes.map_or(0, |bytes| checkpoint(&disk, pages, bytes));
        let (started, mut waits) = (Instant::now(), Vec::new());
        while open_folds > 0 || waits.len() < 1000 {
            let sent = Instant::now();
            index += 1;
            append(&disk, index);
            let flushes = completions.iter().filter(|completion| {
                open_folds -= usize::from(matches!(completion, Completion::Pages(..)));
                matches!(completion, Completion::Log(..))
            });
            flushes.take(2 * SHARDS.len()).for_each(drop);
            waits.push(sent.elapsed());
            std::thread::sleep(FLUSH_INTERVAL.saturating_sub(sent.elapsed()));
        }
        waits.sort();
        let [p50, p99, max] = [50, 99, 100].map(|percent| waits[(waits.len() - 1) * percent / 100]);
        println!("{phase}: {:.1?}; flush p50 {p50:.2?}, p99 {p99:.2?}, max {max:.2?}", started.elapsed());
    }
    checkpoint(&disk, pages, 8);
    std::thread::sleep(Duration::from_millis(300));
    std::process::abort();
}

fn append(disk: &LaneDisk, index: u64) {
    for shard in SHARDS {
        let entries = vec![LogEntry { index: LogIndex(index), term: Term(1), data: ENTRY.into() }];
        disk.submit_log(shard, LogJob::Append { entries, state: "state".into(), mark: FlushMark::default() });
        disk.submit_log(shard, LogJob::Trim(LogIndex(index.saturating_sub(1000))));
    }
    disk.dispatch();
}

/// Sets one cell of every page. Returns the number of jobs.
fn checkpoint(disk: &LaneDisk, pages: usize, value_bytes: usize) -> usize {
    let (mut run, mut changes) = (Vec::new(), Changes::default());
    Write::Put(&value_bytes.to_le_bytes(), &vec![1; value_bytes]).encode(&mut run);
    for page in 0..pages / SHARDS.len() {
        changes.add(format!("/region:1/room:{}/player:{page}", page / 33).as_bytes(), &run).expect("a valid run");
    }
    let job = PageJob::Fold { changes: Arc::new(changes), record: Some("record".into()), paced: true };
    SHARDS.iter().for_each(|&shard| disk.submit_pages(shard, job.clone()));
    SHARDS.len()
}
