//! The queries that have lately been run here.
//!
//! A call starts once its client's previous call has left a retry record, and a query leaves none. So that the next query need
//! not wait for the query's reply, the leader remembers each client's latest query for a while. Forgetting one costs only
//! time: the next query is turned back, and its gateway sends it again after that reply.

use loom_units::HashMap;

use crate::retry_records::CallId;
use crate::state::layout::Key;

/// All are forgotten when there are more.
const MAX_CLIENTS: usize = 4096;

#[derive(Default)]
pub(crate) struct RecentQueries(HashMap<Key, u64>);

impl RecentQueries {
    pub(crate) fn note(&mut self, query: &CallId) {
        if self.0.len() >= MAX_CLIENTS {
            self.0.clear();
        }
        self.0.insert(Key::from_slice(&query.client), query.seq);
    }

    pub(crate) fn contains(&self, client: &Key, seq: u64) -> bool {
        self.0.get(client) == Some(&seq)
    }
}
