//! When the history that a restore undoes has ended. Work that was due until then may have run, and is marked so.

use std::time::{Duration, SystemTime};

use anyhow::{Result, ensure};
use loom_protocol::backup::precedes_all_since;

use super::file::Header;
use crate::dates::{to_the_ms, to_the_second};

/// By so much the command's idea of the cluster's time may be behind.
pub(super) const CLOCKS_DIFFER_MS: u64 = 2000;
/// A larger difference between two times is put to the operator.
const NOTABLE: Duration = Duration::from_secs(60);

/// The value of `--stopped-at`, in Unix ms.
pub(super) fn end_of_history(header: &Header, stopped: SystemTime) -> Result<u64> {
    // A rescue is dated after the stop. Its date is a bound that no slip of the operator's can move.
    let is_rescue = header.application.is_empty();
    ensure!(
        stopped >= header.taken() || is_rescue,
        "--stopped-at is before the backup, which was taken at {}",
        to_the_ms(header.taken())
    );
    Ok(unix_ms(stopped.max(header.taken())))
}

/// The present by this machine's clock or the backup's, if one is ahead of the nodes'. The old cluster may have come so far.
pub(super) fn later_present(header: &Header, nodes_ms: u64) -> Option<u64> {
    // A rescue is dated by no clock of that cluster's.
    let reached_ms = if precedes_all_since(header.stamp) { header.at } else { 0 };
    Some(unix_ms(SystemTime::now()).max(reached_ms)).filter(|&latest| latest > nodes_ms + CLOCKS_DIFFER_MS)
}

/// What to ask if the nodes' clocks are far behind this machine's. Its figures are on lines that may change after an answer.
pub(super) fn slow_nodes(nodes_ms: u64) -> Option<String> {
    let (theirs, own) = (time_of(nodes_ms), SystemTime::now());
    (own > theirs + NOTABLE).then(|| {
        format!(
            "The nodes' clocks are behind this machine's:\n  {} against {}\nSet the wrong ones right. Otherwise all work that \
             is due by the later time counts as a repeat, and its tasks are parked.",
            to_the_second(theirs),
            to_the_second(own)
        )
    })
}

/// What to ask if a rescue has had a disk that was last written long before its cluster stopped.
pub(super) fn old_disk(header: &Header, stopped: SystemTime) -> Option<String> {
    let written = header.oldest_disk_at.map(time_of).filter(|&written| written + NOTABLE < stopped)?;
    Some(format!(
        "A directory of this rescue was last written at {}, long before --stopped-at. Unless its node was down or idle from then \
         on, it is an old copy, and confirmed events may be missing.",
        to_the_second(written)
    ))
}

pub(super) fn unix_ms(time: SystemTime) -> u64 {
    time.duration_since(SystemTime::UNIX_EPOCH).unwrap_or_default().as_millis().try_into().unwrap_or(u64::MAX)
}

pub(super) fn time_of(unix_ms: u64) -> SystemTime {
    SystemTime::UNIX_EPOCH + Duration::from_millis(unix_ms)
}
