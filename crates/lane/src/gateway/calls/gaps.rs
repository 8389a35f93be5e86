//! Bounds what a connection's gaps take. A gap can't be forgotten while its connection lasts.

use compact_str::CompactString;
use loom_units::HashMap;

use super::open::MAX_OPEN;

/// A connection with more blocked clients than this is closed.
const MAX_CLIENTS: usize = MAX_OPEN;
/// What a blocked client takes at most, with its entries in two tables that have just grown; and each of its gaps.
const CLIENT_BYTES: usize = 768;
const GAP_BYTES: usize = 24;

/// Those of a connection's clients whose pipelines have gaps, each with their number.
#[derive(Default)]
pub(super) struct BlockedClients {
    clients: HashMap<CompactString, usize>,
    gaps: usize,
}

impl BlockedClients {
    /// The client's pipeline now has so many gaps.
    pub(super) fn note(&mut self, client: &str, gaps: usize) {
        let before = if gaps == 0 { self.clients.remove(client) } else { self.clients.insert(client.into(), gaps) };
        self.gaps = self.gaps + gaps - before.unwrap_or(0);
    }

    pub(super) fn are_too_many(&self) -> bool {
        self.clients.len() > MAX_CLIENTS
    }

    /// About how much memory they take.
    pub(super) fn bytes(&self) -> usize {
        self.clients.len() * CLIENT_BYTES + self.gaps * GAP_BYTES
    }

    pub(super) fn into_clients(self) -> impl Iterator<Item = CompactString> {
        self.clients.into_keys()
    }
}
