//! Hands a WebSocket to the lane that serves most of its calls.
//!
//! The connection is left unread until its open calls have their replies, which takes about one commit. Then all of it goes
//! to the other lane: the socket with its TLS session, what is buffered in both directions, the token and the limits, and
//! what the gateway keeps. If a call is slow, the connection is read again where it is.
//!
//! Its mirrors get snapshots at the other lane, which count against its caller's rate. So it stays if that can't spare them.

use std::any::Any;

use loom_lane::{ConnectionId, ConnectionState, Lane};
use loom_units::Moment;
use mio::Registry;

use super::connection::Connection;
use super::{Clients, OVER_HTTP, SessionCx};
use crate::transport::socket::Source;

/// A connection between two lanes.
struct HandedOver {
    connection: Connection,
    state: ConnectionState,
}

/// A connection that is not read, since it is to be handed over.
pub(super) struct Leaving {
    id: ConnectionId,
    to: u8,
    /// When that is given up. The lane is asked after its turn.
    deadline: Option<Moment>,
}

impl Leaving {
    pub(super) fn new(id: ConnectionId, to: u8) -> Self {
        Self { id, to, deadline: None }
    }
}

impl Clients {
    /// Has a connection go to another lane, unless its client has asked for this one.
    pub(crate) fn begin_handover(&mut self, id: ConnectionId, to: u8) {
        if let Some(connection) = self.connections.get_mut(id.0 as usize & OVER_HTTP).filter(|it| it.session.id == id)
            && connection.affinity.is_some()
            && !std::mem::replace(&mut connection.is_leaving, true)
        {
            self.leaving.push(Leaving::new(id, to));
        }
    }

    /// Gives each connection that is ready to leave to `send`, with its new lane. Returns when to call again at the latest.
    pub(crate) fn hand_over(
        &mut self,
        lane: &mut Lane,
        now: Moment,
        registry: &Registry,
        mut send: impl FnMut(usize, Box<dyn Any + Send>),
    ) -> Moment {
        let mut next_deadline = Moment::NEVER;
        for mut leaving in std::mem::take(&mut self.leaving) {
            let (id, slot) = (leaving.id, leaving.id.0 as usize & OVER_HTTP);
            let Some(connection) = self.connections.get_mut(slot).filter(|it| it.session.id == id) else { continue };
            let is_affordable = connection.session.permit.account().can_spare(now, lane.mirrored_bytes(id) as u64);
            if is_affordable
                && !self.is_draining
                && let Some(state) = lane.release_connection(id)
            {
                let mut connection = self.connections.remove(slot);
                if connection.socket.deregister(registry).is_ok() {
                    self.metrics.handed_over += 1;
                    send(leaving.to.into(), Box::new(HandedOver { connection, state }));
                }
                continue;
            }
            let deadline = *leaving.deadline.get_or_insert_with(|| lane.handover_deadline(now, id));
            if is_affordable && now < deadline {
                next_deadline = next_deadline.min(deadline);
                self.leaving.push(leaving);
            } else {
                connection.is_leaving = false;
                self.schedule(slot);
            }
        }
        next_deadline
    }

    pub(crate) fn take_over(&mut self, handed_over: Box<dyn Any + Send>, cx: &mut SessionCx, registry: &Registry) {
        let HandedOver { mut connection, state } = *handed_over.downcast().expect("only connections are handed over");
        let slot = self.connections.vacant_key();
        if slot < OVER_HTTP && connection.socket.register(registry, Source::Client(slot).into()).is_ok() {
            connection.arrive(self.next_id(slot));
            cx.lane.adopt_connection(cx.now, connection.session.id, state);
            self.connections.insert(connection);
            self.schedule(slot);
        }
    }
}
