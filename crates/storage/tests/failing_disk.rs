//! Writes that fail stay open, and succeed once the disk does. One test, since its faults affect the whole process.

mod support;

use std::sync::Arc;

use loom_replica::{Disk, Outcome, Reader};
use loom_units::LogIndex;
use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};
use support::{Machine, Running, SHARD, append, checkpoint, entry};

fn limit_files_to(bytes: Option<u64>) {
    setrlimit(Resource::Fsize, Rlimit { current: bytes, ..getrlimit(Resource::Fsize) }).unwrap();
}

fn wait_until_done(node: &Running) {
    let mut outcomes = std::iter::repeat_with(|| node.outcome());
    assert!(matches!(outcomes.find(|outcome| !matches!(outcome, Outcome::Stalled(_))), Some(Outcome::Done)));
}

#[test]
fn a_full_disk_only_delays_writes() {
    signal_hook::flag::register(signal_hook::consts::SIGXFSZ, Arc::default()).unwrap();
    let unlimited = getrlimit(Resource::Fsize).current;
    let big = vec![1; 4_000_000];
    let machine = Machine::new();
    let node = machine.start();
    node.log(append(1..=10, 1, 1));
    node.pages(checkpoint(0..10, &big[..2000], "first"));

    limit_files_to(Some(100_000));
    assert!(matches!(node.log(append(11..=200, 1, 2)), Outcome::Stalled(_)));
    assert_eq!(node.disk.read_entries(SHARD, LogIndex(10)..LogIndex(11), 1).unwrap(), [entry(10, 1)]);
    limit_files_to(unlimited);
    wait_until_done(&node);

    limit_files_to(Some(2_000_000));
    assert!(matches!(node.pages(checkpoint([10], &big, "second")), Outcome::Stalled(_)));
    limit_files_to(unlimited);
    wait_until_done(&node);
    drop(node);

    let node = machine.start();
    let replica = node.disk.saved_replicas().unwrap().remove(0);
    assert_eq!(
        (replica.entries, replica.record, replica.guarded_mark.unwrap().serial),
        (Some(LogIndex(1)..=LogIndex(200)), Some("second".into()), 2)
    );
    assert_eq!(node.disk.read_entries(SHARD, LogIndex(1)..LogIndex(201), usize::MAX).unwrap().len(), 200);
    assert_eq!(node.read(10, big.len()).unwrap(), big);
}
