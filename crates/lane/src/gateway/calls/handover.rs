//! Takes what is kept for a connection's clients to another lane.
//!
//! That happens only while the connection has no open call. So no reply can be lost or doubled, and no later call can pass an
//! earlier one, except for those that have left gaps. The gaps go along.

use compact_str::CompactString;
use loom_units::{HashMap, Moment};

use super::Calls;
use super::gaps::BlockedClients;
use super::pipeline::ClientPipeline;
use crate::ConnectionId;
use crate::gateway::windows::Flow;

pub(in crate::gateway) struct Released {
    /// Those that have gaps.
    pipelines: Vec<(CompactString, ClientPipeline)>,
    answered: Option<HashMap<CompactString, u64>>,
    flow: Option<Flow>,
}

impl Calls {
    pub(in crate::gateway) fn oldest_of(&self, connection: ConnectionId) -> Option<Moment> {
        if !self.windows.has_open_calls(connection) {
            return None;
        }
        let direct = self.direct.iter().find(|(_, call)| call.connection == connection).map(|(_, call)| call.arrived);
        let open = self.open.iter().filter(|(_, call)| call.connection() == connection).map(|(_, call)| call.arrived());
        open.chain(direct).min()
    }

    pub(in crate::gateway) fn release(&mut self, connection: ConnectionId) -> Option<Released> {
        if self.windows.has_open_calls(connection) {
            return None;
        }
        let mut pipelines = Vec::new();
        for client in self.connections.remove(&connection).unwrap_or_default().into_clients() {
            let key = (connection, client);
            let pipeline = self.pipelines.remove(&key).expect("a blocked client has a pipeline");
            pipelines.push((key.1, pipeline));
        }
        Some(Released {
            pipelines,
            answered: self.answered.release(connection),
            flow: self.windows.release(connection),
        })
    }

    pub(in crate::gateway) fn adopt(&mut self, now: Moment, connection: ConnectionId, released: Released) {
        let mut blocked = BlockedClients::default();
        for (client, pipeline) in released.pipelines {
            blocked.note(&client, pipeline.gaps());
            self.pipelines.insert((connection, client), pipeline);
        }
        let earlier = self.connections.insert(connection, blocked);
        assert!(earlier.is_none(), "a connection is adopted under an id that is in use");
        if let Some(answered) = released.answered {
            self.answered.adopt(connection, answered);
        }
        if let Some(flow) = released.flow {
            self.windows.adopt(now, connection, flow);
        }
    }
}
