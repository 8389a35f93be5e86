//! Remembers how far each client's calls have been answered on its connection, as an `ack` would say.
//!
//! A duplicate may cross the answer to its call, and then be refused. If that left a gap, a client that sends no `ack`
//! would be stuck for good, since it never sends an answered call again.

use compact_str::CompactString;
use loom_units::HashMap;

use super::open::MAX_OPEN;
use super::pipeline::PipelineKey;
use crate::ConnectionId;

/// A connection with more clients than this has them forgotten, and begins again.
const MAX_CLIENTS: usize = MAX_OPEN;
/// A name of the greatest length, and its entry in a table that has just grown.
const CLIENT_BYTES: usize = 144;

#[derive(Default)]
pub(super) struct Answered(HashMap<ConnectionId, HashMap<CompactString, u64>>);

impl Answered {
    /// The client awaits no outcome up to `seq`, and no later call could pass one of those.
    pub(super) fn note(&mut self, (connection, client): &PipelineKey, seq: u64) {
        let clients = self.0.entry(*connection).or_default();
        if clients.len() >= MAX_CLIENTS && !clients.contains_key(client) {
            clients.clear();
        }
        let latest = clients.entry(client.clone()).or_default();
        *latest = seq.max(*latest);
    }

    pub(super) fn covers(&self, (connection, client): &PipelineKey, seq: u64) -> bool {
        self.0.get(connection).and_then(|clients| clients.get(client)).is_some_and(|&latest| seq <= latest)
    }

    /// About how much memory a connection's clients take here.
    pub(super) fn bytes(&self, connection: ConnectionId) -> usize {
        self.0.get(&connection).map_or(0, |clients| clients.len() * CLIENT_BYTES)
    }

    pub(super) fn release(&mut self, connection: ConnectionId) -> Option<HashMap<CompactString, u64>> {
        self.0.remove(&connection)
    }

    pub(super) fn adopt(&mut self, connection: ConnectionId, clients: HashMap<CompactString, u64>) {
        self.0.insert(connection, clients);
    }

    pub(super) fn forget(&mut self, connection: ConnectionId) {
        self.0.remove(&connection);
    }
}
