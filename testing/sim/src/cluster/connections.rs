//! The cluster as clients and operators reach it. Their connections keep order, and no partition cuts them.

use loom_lane::{ConnectionId, OperatorRequest, OperatorRequestId, OperatorResponse};
use loom_protocol::{ClientMessage, NodeMessage};
use loom_units::Moment;

use super::machine::Input;
use super::sockets::{FromClient, HandedOver};
use super::{Cluster, Happening};
use crate::dice::{Dice, micros, ms};

/// One message in so many has its connection handed to some other lane, so that this meets every state of a gateway.
const MESSAGES_PER_HANDOVER: u64 = 40;

/// Something that reaches the outside world.
pub(crate) enum Notice {
    Message(ConnectionId, NodeMessage),
    Answer(OperatorRequestId, OperatorResponse),
    /// A script's filter has kept back its first packet, and the script may want to act at this very moment.
    Held,
    /// The name of a check that the driver itself makes, and how it failed.
    Broken(&'static str, String),
}

pub(super) struct Connection {
    node: usize,
    generation: u32,
    lane: usize,
    last_sent: Moment,
    last_received: Moment,
}

impl Cluster {
    /// Opens a connection, if the node runs.
    pub(crate) fn connect(&mut self, node: usize) -> Option<ConnectionId> {
        let machine = Some(&self.machines[node]).filter(|machine| machine.is_running())?;
        let (generation, lane) = (machine.generation, self.random.index(machine.settings.identity.lanes));
        self.last_number += 1;
        let id = ConnectionId(self.last_number);
        self.connections
            .insert(id, Connection { node, generation, lane, last_sent: Moment(0), last_received: Moment(0) });
        Some(id)
    }

    /// Since when the process at the other end has run without a pause. `None` if it would not answer a ping.
    pub(crate) fn responsive_since(&self, id: ConnectionId) -> Option<Moment> {
        let connection = self.connections.get(&id)?;
        let machine =
            Some(&self.machines[connection.node]).filter(|machine| machine.generation == connection.generation)?;
        let process = machine.process.as_ref().filter(|process| !process.is_paused)?;
        (process.stalled_until <= self.time()).then_some(process.running_since.max(process.stalled_until))
    }

    /// The node at the other end.
    pub fn node_of(&self, id: ConnectionId) -> Option<usize> {
        self.connections.get(&id).map(|connection| connection.node)
    }

    /// How much each of the node's lanes has for views.
    pub(crate) fn view_bytes(&self, node: usize) -> usize {
        self.machines[node].settings.tuning.memory.views
    }

    /// Sends a client's message on an open connection.
    pub fn send(&mut self, id: ConnectionId, message: ClientMessage) {
        self.send_input(id, FromClient::Message(Box::new(message)));
    }

    /// Tells the node that a client has stopped reading, or reads again.
    pub fn congest(&mut self, id: ConnectionId, congested: bool) {
        self.send_input(id, FromClient::Congestion(congested));
    }

    /// What was sent before still arrives, as it would in a socket's buffer.
    pub(crate) fn disconnect(&mut self, id: ConnectionId) {
        self.send_input(id, FromClient::Close);
        self.connections.remove(&id);
    }

    /// Sends an operator's request, which is lost if the node is down. Its subject is `operator at NODE`.
    pub(crate) fn request(
        &mut self,
        node: usize,
        changes: bool,
        endpoint: &str,
        arguments: serde_json::Value,
    ) -> OperatorRequestId {
        self.last_number += 1;
        let (id, request) = (
            OperatorRequestId(self.last_number),
            OperatorRequest {
                subject: format!("operator at {node}"),
                changes,
                endpoint: endpoint.to_owned(),
                arguments,
            },
        );
        self.post(node, 0, Input::Operator(id, Box::new(request)));
        id
    }

    pub(super) fn send_to_client(&mut self, id: ConnectionId, message: NodeMessage) {
        let arrival = self.time() + self.random.between(micros(50), ms(1));
        if let Some(connection) = self.connections.get_mut(&id) {
            connection.last_received = connection.last_received.max(arrival);
            self.schedule.add(connection.last_received, Happening::Notice(Notice::Message(id, message)));
        }
    }

    /// `lane` is the one that the connection had at first.
    pub(super) fn receive_from_client(&mut self, node: usize, lane: usize, id: ConnectionId, input: FromClient) {
        let process = self.machines[node].process.as_mut().expect("only a live process has connections");
        let lane = process.handed_to.get(&id).copied().unwrap_or(lane);
        process.lanes[lane].sockets.receive(id, input);
        self.wake_soon(node, lane);
    }

    /// The connection has been sent a message by this lane.
    pub(super) fn perhaps_begin_handover(&mut self, node: usize, lane: usize, id: ConnectionId) {
        let now = self.machines[node].now(self.time()).moment;
        let Some(process) = self.machines[node].process.as_mut().filter(|process| process.lanes.len() > 1) else {
            return;
        };
        let Some(connection) = self.connections.get(&id) else { return };
        if *process.handed_to.get(&id).unwrap_or(&connection.lane) == lane && self.random.one_in(MESSAGES_PER_HANDOVER)
        {
            let to = (lane + 1 + self.random.index(process.lanes.len() - 1)) % process.lanes.len();
            let core = &mut process.lanes[lane];
            core.sockets.begin_handover(&core.lane, now, id, to);
            self.wake_soon(node, lane);
        }
    }

    pub(super) fn hand_over(&mut self, node: usize, lane: usize, mut connection: HandedOver) {
        let (id, to) = (connection.id, connection.to);
        let Some(process) = &mut self.machines[node].process else { return };
        process.lanes[lane].sockets.send_along(&mut connection);
        process.handed_to.insert(id, to);
        let state = process.lanes[to].sockets.take_over(connection);
        self.handovers += 1;
        self.post(node, to, Input::Adopt(id, Box::new(state)));
    }

    fn send_input(&mut self, id: ConnectionId, input: FromClient) {
        let arrival = self.time() + self.random.between(micros(50), ms(1));
        if let Some(Connection { node, generation, lane, last_sent, .. }) = self.connections.get_mut(&id) {
            *last_sent = arrival.max(*last_sent);
            self.schedule.add(*last_sent, Happening::FromClient(*node, *generation, *lane, id, input));
        }
    }
}
