//! The thread that looks whether a restart would still find the node's files.
//!
//! While it would not, no write is reported done, so the node's replicas count towards no commit.

use std::sync::PoisonError;
use std::sync::atomic::Ordering;
use std::sync::mpsc::{Receiver, RecvTimeoutError};
use std::time::Duration;

use crate::shared::{Shared, Vanished};

/// A look takes a few microseconds for each file. The rest does not go by the clock, or a busy machine would lengthen it.
const REST_PER_FILE: Duration = Duration::from_micros(500);
const MAX_REST: Duration = Duration::from_secs(20);

/// Runs until the sender of `stop` is dropped.
pub(crate) fn run(shared: &Shared, interval: Duration, stop: &Receiver<()>) {
    let mut rest = Duration::ZERO;
    while stop.recv_timeout(rest) == Err(RecvTimeoutError::Timeout) {
        look(shared);
        shared.usage.adjust_reserve(shared.lanes);
        let files = u32::try_from(shared.stores.watched_files()).unwrap_or(u32::MAX);
        rest = (REST_PER_FILE * files).min(MAX_REST).max(interval);
    }
}

fn look(shared: &Shared) {
    let reason = shared.log.put_back_vanished().err().or_else(|| shared.stores.find_vanished());
    let can_be_rebuilt = !shared.has_only_copy.load(Ordering::Relaxed);
    let vanished = reason.map(|reason| Vanished { reason, can_be_rebuilt });
    match (&shared.vanished(), &vanished) {
        (None, Some(Vanished { reason, can_be_rebuilt: true })) => {
            tracing::error!(reason, "data files have vanished. The node restarts, and fetches its replicas again");
        }
        (None, Some(Vanished { reason, can_be_rebuilt: false })) => tracing::error!(
            reason,
            "data files have vanished, and no other node has a copy. The node takes no calls until they are back. If they \
             are gone for good, start it with an empty directory and run `loom restore`"
        ),
        (Some(_), None) => tracing::info!("the data files are back"),
        _ => {}
    }
    *shared.vanished.lock().unwrap_or_else(PoisonError::into_inner) = vanished;
}
