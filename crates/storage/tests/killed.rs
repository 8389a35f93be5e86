//! A process that is killed while it writes, rotates and purges its log, and writes checkpoints, leaves no damage.

#[allow(dead_code, reason = "the other test programs use the rest")]
mod support;

use std::io::{BufRead, BufReader};
use std::path::PathBuf;
use std::process::{Command, Stdio};
use std::time::Duration;

use loom_replica::{Disk, LogJob, Outcome};
use loom_storage::Options;
use loom_units::{LogIndex, Random, ShardId};
use support::{Machine, Running, SHARD, append, checkpoint};

/// Set for the process that is killed, which is this same test.
const MACHINE: &str = "LOOM_KILLED_MACHINE";

#[test]
fn a_kill_is_never_taken_for_damage() {
    if let Some(machine) = std::env::var_os(MACHINE) {
        write_until_killed(machine.into());
    }
    let (machine, mut random) = (Machine::new(), Random(1));
    for _ in 0..40 {
        let mut command = Command::new(std::env::current_exe().unwrap());
        command.arg("--nocapture").env(MACHINE, machine.path("")).stdout(Stdio::piped());
        let mut child = command.spawn().unwrap();
        let mut lines = BufReader::new(child.stdout.take().unwrap()).lines();
        assert!(lines.any(|line| line.unwrap().ends_with("intact")), "the last kill left damage");
        std::thread::sleep(Duration::from_micros(random.below(50_000)));
        child.kill().unwrap();
        child.wait().unwrap();
    }
}

fn write_until_killed(machine: PathBuf) -> ! {
    let node = Running::new(Options {
        rollback_guard_directory: machine.join("guard"),
        log_file_bytes: 64 << 10,
        log_files_per_lane: 2,
        purge_spacing: Duration::ZERO,
        ..Options::new(machine.join("data"), "n1", 1)
    });
    let saved = node.disk.saved_replicas().unwrap();
    if saved.is_empty() {
        // An idle shard's entries have to be rewritten.
        node.disk.submit_log(ShardId(0x200), append(1..=300, 1, 1));
        node.outcome();
        node.log(append([1], 1, 1));
    }
    assert!(node.disk.set_aside().is_empty());
    assert!(saved.iter().all(|replica| replica.record.as_ref().is_none_or(|record| record == "record")));
    assert!(matches!(node.pages(checkpoint(0..1, b"b", "record")), Outcome::Done));
    println!("intact");

    let mut last = saved.first().and_then(|replica| replica.entries.clone()).map_or(1, |entries| entries.end().0);
    loop {
        node.disk.submit_pages(SHARD, checkpoint(0..last % 7, &[1; 60_000], "record"));
        node.disk.submit_log(SHARD, LogJob::Trim(LogIndex(last - 1)));
        node.log(append(last + 1..=last + 30, 1, last));
        node.outcome();
        node.outcome();
        last += 30;
    }
}
