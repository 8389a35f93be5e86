//! Keeps a node's certificates and keys up to date with their files, and tells the operator what is wrong with them.
//!
//! The files are read every second, since a mounted secret or a renewal tool changes them without a word. SIGHUP has them
//! read at once, and the key sets at URLs fetched.

use std::sync::Arc;
use std::time::{Duration, SystemTime};

use loom_keys::{Keyring, Validity};
use tokio::signal::unix::Signal;
use tokio::task::spawn_blocking;
use tokio::time::timeout;

const INTERVAL: Duration = Duration::from_secs(1);

/// Runs for as long as the node does. An insecure node has no keys, and ignores the signal.
pub(crate) async fn run(keys: Option<Arc<Keyring>>, mut hangup: Signal) {
    let mut told = Vec::new();
    loop {
        if let Some(keys) = &keys {
            let refreshing = keys.clone();
            let _is_ending = spawn_blocking(move || refreshing.refresh()).await;
            let warnings = expiry_warnings(keys);
            warnings.iter().filter(|warning| !told.contains(*warning)).for_each(|warning| tracing::warn!("{warning}"));
            told = warnings;
        }
        if let Ok(Some(())) = timeout(INTERVAL, hangup.recv()).await {
            tracing::info!("reading the keys again, on SIGHUP");
            keys.iter().for_each(|keys| keys.fetch_all());
        }
    }
}

/// For `status`.
pub(crate) fn advice(keys: &Keyring) -> Vec<String> {
    let faults = keys.faults().into_iter().map(|fault| {
        format!(
            "Something is wrong among this node's keys: {fault}. Mend that. For a file that can't be read, the node keeps its \
             last good keys until it restarts."
        )
    });
    expiry_warnings(keys).into_iter().chain(faults).collect()
}

fn expiry_warnings(keys: &Keyring) -> Vec<String> {
    let date = |seconds: i64| {
        let time = SystemTime::UNIX_EPOCH + Duration::from_secs(seconds.max(0) as u64);
        httpdate::fmt_http_date(time)
    };
    let warning = |validity: &Validity| {
        let news = match (validity.is_valid(), validity.is_overdue()) {
            (true, false) => return None,
            (true, true) => format!("expires on {}", date(validity.until_s)),
            (false, true) => format!("expired on {}", date(validity.until_s)),
            (false, false) => format!("is not valid before {}", date(validity.from_s)),
        };
        Some(format!("This node's certificate {} {news}. Replace the file, and the node takes it.", validity.file))
    };
    keys.tls().validities.iter().filter_map(warning).collect()
}
