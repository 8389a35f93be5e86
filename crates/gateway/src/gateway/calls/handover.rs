//! Takes what is kept for a connection's clients to another lane.
//!
//! That happens only while the connection has no open call. So no reply can be lost or doubled, and no later call can pass an
//! earlier one, except for those that have left gaps. The gaps go along.

use loom_units::Moment;

use super::Calls;
use super::table::Client;
use crate::ConnectionId;
use crate::gateway::windows::Flow;

pub(in crate::gateway) struct Released {
    clients: Vec<Client>,
    flow: Flow,
}

impl Calls {
    fn has_open_calls(&self, connection: ConnectionId) -> bool {
        self.table.connection(connection).is_some_and(|it| it.load.calls > 0)
            || self.arrivals.iter().any(|arrival| arrival.connection == connection)
    }

    pub(in crate::gateway) fn oldest_of(&self, connection: ConnectionId) -> Option<Moment> {
        if !self.has_open_calls(connection) {
            return None;
        }
        self.table.calls_of(connection).map(|slot| self.open[slot].arrived()).min()
    }

    pub(in crate::gateway) fn release(&mut self, connection: ConnectionId) -> Option<Released> {
        if self.has_open_calls(connection) {
            return None;
        }
        self.windows.release(connection);
        let (clients, flow) = self.table.release(connection);
        Some(Released { clients, flow: flow.unwrap_or_default() })
    }

    pub(in crate::gateway) fn adopt(&mut self, now: Moment, connection: ConnectionId, released: Released) {
        self.windows.adopt(now, connection, &released.flow);
        self.table.adopt(connection, released.clients, released.flow);
    }
}
