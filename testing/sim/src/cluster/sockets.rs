//! One lane's client connections, as its driver has them: what is unread, and which are to be handed to another lane.

use loom_lane::{Affinity, ConnectionId, ConnectionState, Lane};
use loom_protocol::{ClientMessage, Reply};
use loom_units::{HashMap, HashSet, Moment};

/// How many of its clients' messages a lane reads in one turn. It is few, so that some are often left.
const MESSAGES_PER_TURN: usize = 64;

pub(crate) enum FromClient {
    Message(Box<ClientMessage>),
    Congestion(bool),
    Close,
}

/// A connection between two lanes.
pub(crate) struct HandedOver {
    pub(super) id: ConnectionId,
    pub(super) to: usize,
    state: ConnectionState,
    affinity: Affinity,
    unread: Vec<(ConnectionId, FromClient)>,
}

#[derive(Default)]
pub(crate) struct Sockets {
    unread: Vec<(ConnectionId, FromClient)>,
    affinities: HashMap<ConnectionId, Affinity>,
    /// These are not read. Each has its new lane, and the time at which that is given up.
    leaving: HashMap<ConnectionId, (usize, Moment)>,
    /// The lane may still answer the calls that came on these, but a node has no socket left to hand over.
    closed: HashSet<ConnectionId>,
}

impl Sockets {
    pub(super) fn receive(&mut self, id: ConnectionId, input: FromClient) {
        self.unread.push((id, input));
    }

    pub(super) fn has_unread(&self) -> bool {
        self.unread.iter().any(|(id, _)| !self.leaving.contains_key(id))
    }

    pub(super) fn read(&mut self) -> Vec<(ConnectionId, FromClient)> {
        let read: Vec<_> =
            self.unread.extract_if(.., |(id, _)| !self.leaving.contains_key(id)).take(MESSAGES_PER_TURN).collect();
        for (id, input) in &read {
            if matches!(input, FromClient::Close) {
                self.closed.insert(*id);
            }
        }
        read
    }

    pub(super) fn note_reply(&mut self, lane: &Lane, now: Moment, id: ConnectionId, reply: &Reply) {
        if let Some(to) = self.affinities.entry(id).or_default().note_reply(now, reply, |_| false) {
            self.begin_handover(lane, now, id, to.into());
        }
    }

    pub(super) fn begin_handover(&mut self, lane: &Lane, now: Moment, id: ConnectionId, to: usize) {
        if self.closed.contains(&id) {
            return;
        }
        self.leaving.entry(id).or_insert_with(|| (to, lane.handover_deadline(now, id)));
    }

    /// Gives each connection that is ready to leave to `send`. Returns when to call again at the latest.
    pub(super) fn hand_over(&mut self, lane: &mut Lane, now: Moment, mut send: impl FnMut(HandedOver)) -> Moment {
        self.leaving.retain(|&id, &mut (to, deadline)| {
            let Some(state) = lane.release_connection(id) else { return now < deadline };
            let unread = self.unread.extract_if(.., |(from, _)| *from == id).collect();
            send(HandedOver { id, to, state, affinity: self.affinities.remove(&id).unwrap_or_default(), unread });
            false
        });
        self.leaving.values().map(|&(_, deadline)| deadline).min().unwrap_or(Moment::NEVER)
    }

    /// What has come while the turn lasted that released the connection is in its socket, and so goes with it.
    pub(super) fn send_along(&mut self, connection: &mut HandedOver) {
        connection.unread.extend(self.unread.extract_if(.., |(from, _)| *from == connection.id));
    }

    /// Returns what the lane must adopt before anything is read.
    pub(super) fn take_over(&mut self, connection: HandedOver) -> ConnectionState {
        self.affinities.insert(connection.id, connection.affinity);
        self.unread.extend(connection.unread);
        connection.state
    }
}
