//! Trimmed entries leave the log's files, and renewing those loses no other.

#[expect(dead_code, reason = "these tests need only some of it")]
mod support;

use std::fs;
use std::time::{Duration, Instant};

use loom_replica::{Disk, LogJob, Outcome, Reader};
use loom_storage::Options;
use loom_units::{LogIndex, Random, ShardId};
use support::{Machine, Running, SHARD, append, entry};

fn log_holds(machine: &Machine, index: u64) -> bool {
    let text = format!("entry {index:06} of term");
    let files = fs::read_dir(machine.path("data/log")).unwrap().flatten();
    files.filter_map(|file| fs::read(file.path()).ok()).any(|it| memchr::memmem::find(&it, text.as_bytes()).is_some())
}

#[test]
fn trimmed_entries_leave_every_file_and_spare_though_the_node_keeps_restarting() {
    let machine = Machine::new();
    let options = || Options { erase_within: Duration::from_secs(16), ..machine.options() };
    let node = machine.start();
    for round in 1..=40 {
        node.log(append(round * 100 - 99..=round * 100, 1, round));
        node.log(LogJob::Trim(LogIndex(round * 100 - 5)));
    }
    drop(node);
    assert!(log_holds(&machine, 3995));

    // No run lasts as long as the interval between renewals.
    let began = Instant::now();
    while (5..=3995).step_by(10).any(|index| log_holds(&machine, index)) {
        assert!(began.elapsed() < Duration::from_secs(60));
        let _node = Running::new(options());
        std::thread::sleep(Duration::from_millis(300));
    }
    let node = machine.start();
    assert_eq!(node.disk.saved_replicas().unwrap()[0].entries, Some(LogIndex(3996)..=LogIndex(4000)));
    assert_eq!(node.disk.read_entries(SHARD, LogIndex(4000)..LogIndex(4001), 1).unwrap(), [entry(4000, 1)]);
}

#[test]
fn renewals_beside_writes_trims_and_clearings_lose_nothing() {
    const OTHER: ShardId = ShardId(0x200);
    let machine = Machine::new();
    let options = || Options { erase_within: Duration::from_millis(32), ..machine.options() };
    for run in 0..10 {
        let node = Running::new(options());
        let last = (run + 1) * 3000;
        for end in (last - 2900..=last).step_by(100) {
            node.log(append(end - 99..=end, 1, end));
            node.log(LogJob::Trim(LogIndex(end.saturating_sub(250))));
            for job in [LogJob::Clear, append([end], 2, end)] {
                node.disk.submit_log(OTHER, job);
                assert!(matches!(node.outcome(), Outcome::Done));
            }
        }
        assert_eq!(node.vanished(), None);
        drop(node);

        let node = machine.start();
        let stored: Vec<_> = node.disk.saved_replicas().unwrap().into_iter().map(|saved| saved.entries).collect();
        assert_eq!(stored, [Some(LogIndex(last - 249)..=LogIndex(last)), Some(LogIndex(last)..=LogIndex(last))]);
        let entries = node.disk.read_entries(SHARD, LogIndex(last - 249)..LogIndex(last + 1), usize::MAX).unwrap();
        assert_eq!(entries, (last - 249..=last).map(|index| entry(index, 1)).collect::<Vec<_>>());
    }
}

/// Entries are overwritten, trimmed and cleared while their copies are made, and the watcher never rests.
#[test]
fn renewals_and_purges_among_random_jobs_change_no_entry_and_raise_no_alarm() {
    for seed in 0..4 {
        let (machine, mut random) = (Machine::new(), Random(seed));
        let (erase_within, watch_interval) = (Duration::from_millis(16 << seed), Duration::ZERO);
        // Each shard's first index, and the terms of its entries from there.
        let mut logs: [(u64, Vec<u64>); 3] = Default::default();
        let (shards, mut term) = ([SHARD, ShardId(0x200), ShardId(0x300)], 0);
        for _ in 0..10 {
            let node = Running::new(Options { erase_within, watch_interval, ..machine.options() });
            for (shard, (first, terms)) in shards.into_iter().zip(&logs).filter(|(_, log)| !log.1.is_empty()) {
                let saved = node.disk.saved_replicas().unwrap().into_iter().find(|saved| saved.shard == shard);
                let end = first + terms.len() as u64;
                assert_eq!(saved.unwrap().entries, Some(LogIndex(*first)..=LogIndex(end - 1)), "seed {seed}");
                let entries = node.disk.read_entries(shard, LogIndex(*first)..LogIndex(end), usize::MAX).unwrap();
                assert!(entries.into_iter().eq((*first..).zip(terms).map(|(index, &term)| entry(index, term))));
            }
            for _ in 0..random.below(120) {
                let which = random.below(3) as usize;
                let (first, terms) = &mut logs[which];
                let some = random.below(terms.len() as u64 + 1);
                let job = match random.below(12) {
                    0 => {
                        terms.clear();
                        LogJob::Clear
                    }
                    1 | 2 if some > 0 => {
                        terms.drain(..some as usize);
                        *first += some;
                        LogJob::Trim(LogIndex(*first - 1))
                    }
                    kind => {
                        *first = (*first).max(1);
                        if kind < 5 {
                            terms.truncate(some as usize);
                        }
                        let (start, count) = (*first + terms.len() as u64, 1 + random.below(100));
                        term += 1;
                        terms.extend((0..count).map(|_| term));
                        append(start..start + count, term, term)
                    }
                };
                node.disk.submit_log(shards[which], job);
                assert!(matches!(node.outcome(), Outcome::Done), "seed {seed}");
                assert_eq!(node.vanished(), None);
            }
        }
    }
}
