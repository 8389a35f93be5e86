//! All that a gateway keeps of each connection's calls: its clients, each with its pipeline, and what they come to.
//!
//! A client's name is hashed and looked up once, as a call arrives. From then on calls, clients and connections name each other
//! by their slots.

use std::ops::{Index, IndexMut};

use compact_str::CompactString;
use loom_pages::{KeyHash, Slots};
use loom_units::HashMap;

use super::pipeline::ClientPipeline;
use super::request_id;
use crate::ConnectionId;
use crate::gateway::client_outbox::ADMIN;
use crate::gateway::windows::{Flow, Flows};

/// A connection with more blocked clients than this is closed. One with more remembered clients has them forgotten.
const MAX_CLIENTS: usize = request_id::SLOTS;
/// What a client takes at most, with a name of the greatest length; one that is blocked; and each of its gaps.
const CLIENT_BYTES: usize = 256;
const BLOCKED_CLIENT_BYTES: usize = 768;
const GAP_BYTES: usize = 24;

/// Whoever changes a client must [settle](Self::settle) it afterwards. Its slot is good until then.
#[derive(Default)]
pub(super) struct Table {
    /// The slots of the connections that have not closed.
    by_id: HashMap<ConnectionId, usize>,
    /// The entry that was last used. Calls come by frames.
    latest: Option<(ConnectionId, usize)>,
    connections: Slots<Connection>,
    clients: Slots<Client>,
}

/// A closed connection stays until its open calls have ended.
pub(super) struct Connection {
    pub(super) id: ConnectionId,
    clients: loom_pages::Index,
    pub(super) load: Load,
    /// Absent if it has closed, or is the node itself.
    pub(super) flow: Option<Flow>,
    /// How many of its clients have gaps, and how many gaps those are.
    blocked: usize,
    gaps: usize,
    /// How many of its clients have [`Client::answered`].
    remembered: usize,
    is_closed: bool,
}

/// A connection's open calls.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub(super) struct Load {
    pub(super) calls: usize,
    /// How many replies they are owed beside their first ones.
    pub(super) duplicates: usize,
    /// The size of their arguments.
    pub(super) bytes: usize,
}

/// One client on one connection, whose subject and role never change. It has an open call, a gap, or something `answered`.
#[repr(align(64))]
pub(super) struct Client {
    pub(super) name: CompactString,
    hash: KeyHash,
    connection: u32,
    pub(super) pipeline: ClientPipeline,
    /// Its part of [`Connection::gaps`].
    counted_gaps: u32,
    /// How far its calls have been answered, as an `ack` would say, or zero.
    ///
    /// A duplicate may cross the answer to its call, and then be refused. If that left a gap, a client that sends no `ack`
    /// would be stuck for good, since it never sends an answered call again.
    answered: u64,
}

const _: () = assert!(size_of::<Option<Client>>() <= 128, "a client takes two lines of memory");

impl Client {
    pub(super) fn has_had_answer(&self, seq: u64) -> bool {
        (1..=self.answered).contains(&seq)
    }
}

impl Connection {
    /// Whether its clients may send further calls, for which gaps and answers must be remembered.
    #[inline]
    pub(super) fn expects_calls(&self) -> bool {
        !self.is_closed && self.id != ADMIN
    }

    /// A gap can't be forgotten while its connection lasts.
    pub(super) fn has_too_many_gaps(&self) -> bool {
        self.blocked > MAX_CLIENTS
    }

    /// About how much memory its clients take, beside their open calls.
    pub(super) fn bytes(&self) -> usize {
        self.remembered * CLIENT_BYTES + self.blocked * BLOCKED_CLIENT_BYTES + self.gaps * GAP_BYTES
    }
}

impl Table {
    #[inline]
    pub(super) fn connection(&self, id: ConnectionId) -> Option<&Connection> {
        self.by_id.get(&id).map(|&slot| &self.connections[slot])
    }

    #[inline]
    pub(super) fn connection_of(&mut self, client: usize) -> &mut Connection {
        &mut self.connections[self.clients[client].connection as usize]
    }

    /// The slot of the connection, which its first call opens.
    #[inline]
    pub(super) fn open_connection(&mut self, id: ConnectionId) -> usize {
        match self.latest {
            Some((latest, slot)) if latest == id => slot,
            _ => self.turn_to(id),
        }
    }

    fn turn_to(&mut self, id: ConnectionId) -> usize {
        let slot = *self.by_id.entry(id).or_insert_with(|| {
            let (clients, load, flow) =
                (loom_pages::Index::default(), Load::default(), (id != ADMIN).then(Flow::default));
            self.connections.insert(Connection {
                id,
                clients,
                load,
                flow,
                blocked: 0,
                gaps: 0,
                remembered: 0,
                is_closed: false,
            })
        });
        self.latest = Some((id, slot));
        slot
    }

    fn take_slot(&mut self, id: ConnectionId) -> Option<usize> {
        self.latest = None;
        self.by_id.remove(&id)
    }

    /// Starts to fetch what is needed to find a client by its hash, or to add one.
    #[inline]
    pub(super) fn prefetch_index(&self, connection: usize, hash: KeyHash) {
        self.connections[connection].clients.prefetch(hash);
    }

    /// The same for removing this client.
    #[inline]
    pub(super) fn prefetch_index_of(&self, client: &Client) {
        self.prefetch_index(client.connection as usize, client.hash);
    }

    /// The slot of a client that has this hash, and so very probably is the one sought.
    #[inline]
    pub(super) fn likely_client(&self, connection: usize, hash: KeyHash) -> Option<usize> {
        self.connections[connection].clients.find(hash, |_| true)
    }

    #[inline]
    pub(super) fn prefetch(&self, client: usize) {
        self.clients.prefetch(client);
    }

    /// The slot of the client whose name has this keyed hash. It is added if it is new.
    #[inline(always)]
    pub(super) fn open_client(&mut self, connection: usize, name: &CompactString, hash: KeyHash) -> usize {
        let known = self.connections[connection].clients.find(hash, |slot| self.clients[slot].name == *name);
        known.unwrap_or_else(|| self.add_client(connection, name.clone(), hash))
    }

    #[inline(always)]
    pub(super) fn add_client(&mut self, connection: usize, name: CompactString, hash: KeyHash) -> usize {
        let (connection, pipeline) = (connection as u32, ClientPipeline::default());
        self.insert(Client { name, hash, connection, pipeline, counted_gaps: 0, answered: 0 })
    }

    #[inline(always)]
    fn insert(&mut self, client: Client) -> usize {
        let (connection, hash) = (&mut self.connections[client.connection as usize], client.hash);
        let slot = self.clients.insert(client);
        connection.clients.insert(hash, slot);
        slot
    }

    /// The client awaits no outcome up to `seq`, and no later call could pass one of those.
    pub(super) fn remember_answers(&mut self, slot: usize, seq: u64) {
        if seq > 0 && self.clients[slot].answered == 0 {
            if self.connection_of(slot).remembered >= MAX_CLIENTS {
                for other in self.clients_of(self.clients[slot].connection as usize).filter(|&other| other != slot) {
                    self.forget_answers(other, u64::MAX);
                    self.settle(other);
                }
            }
            self.connection_of(slot).remembered += 1;
        }
        self.clients[slot].answered = seq.max(self.clients[slot].answered);
    }

    /// The client's own `ack` says as much as is remembered, if it is high enough.
    #[inline]
    pub(super) fn forget_answers(&mut self, slot: usize, ack: u64) {
        if (1..=ack).contains(&self.clients[slot].answered) {
            self.clients[slot].answered = 0;
            self.connection_of(slot).remembered -= 1;
        }
    }

    /// Charges the client's gaps to its connection.
    #[inline(always)]
    pub(super) fn count_gaps(&mut self, slot: usize) {
        let client = &mut self.clients[slot];
        let gaps = client.pipeline.gaps();
        let counted = client.counted_gaps as usize;
        if gaps != counted {
            let connection = &mut self.connections[client.connection as usize];
            connection.gaps = connection.gaps + gaps - counted;
            connection.blocked = connection.blocked + usize::from(gaps > 0) - usize::from(counted > 0);
            client.counted_gaps = gaps as u32;
        }
    }

    /// Brings the client's connection up to date, and forgets both if nothing is left of them.
    #[inline(always)]
    pub(super) fn settle(&mut self, slot: usize) {
        self.count_gaps(slot);
        let client = &mut self.clients[slot];
        if client.pipeline.is_idle() {
            self.retire(slot);
        }
    }

    #[inline]
    fn retire(&mut self, slot: usize) {
        let client = &mut self.clients[slot];
        if client.answered > 0 {
            client.pipeline = ClientPipeline::default();
            return;
        }
        let (hash, its_connection) = (client.hash, client.connection as usize);
        self.clients.remove(slot);
        let connection = &mut self.connections[its_connection];
        connection.clients.remove(hash, slot);
        if connection.is_closed {
            self.remove_if_ended(its_connection);
        }
    }

    /// The connection in this slot has closed.
    #[cold]
    fn remove_if_ended(&mut self, slot: usize) {
        if self.connections[slot].load.calls == 0 {
            let Connection { clients, load, gaps, remembered, .. } = self.connections.remove(slot);
            assert!(clients.all_places().next().is_none(), "a closed connection's clients end with their calls");
            assert!(load == Load::default() && gaps + remembered == 0, "a connection without clients counts nothing");
        }
    }

    /// The slots of the connection's open calls.
    pub(super) fn calls_of(&self, id: ConnectionId) -> impl Iterator<Item = usize> {
        let clients = self.connection(id).into_iter().flat_map(|connection| connection.clients.all_places());
        clients.flat_map(|client| self.clients[client].pipeline.slots())
    }

    fn clients_of(&self, connection: usize) -> impl Iterator<Item = usize> + use<> {
        Vec::from_iter(self.connections[connection].clients.all_places()).into_iter()
    }

    /// The connection's open calls run their course, unheard.
    pub(super) fn close(&mut self, id: ConnectionId) {
        let Some(connection) = self.take_slot(id) else { return };
        for slot in self.clients_of(connection) {
            self.clients[slot].pipeline.close();
            self.forget_answers(slot, u64::MAX);
            self.settle(slot);
        }
        (self.connections[connection].is_closed, self.connections[connection].flow) = (true, None);
        self.remove_if_ended(connection);
    }

    /// Removes a connection that has no open call, and returns what was kept for it.
    pub(super) fn release(&mut self, id: ConnectionId) -> (Vec<Client>, Option<Flow>) {
        let Some(slot) = self.take_slot(id) else { return Default::default() };
        let connection = self.connections.remove(slot);
        assert_eq!(connection.load, Load::default(), "a connection leaves with open calls");
        (connection.clients.all_places().map(|slot| self.clients.remove(slot)).collect(), connection.flow)
    }

    pub(super) fn adopt(&mut self, id: ConnectionId, clients: Vec<Client>, flow: Flow) {
        assert!(!self.by_id.contains_key(&id), "a connection is adopted under an id that is in use");
        let connection = self.open_connection(id);
        self.connections[connection].flow = Some(flow);
        for client in clients {
            self.connections[connection].remembered += usize::from(client.answered > 0);
            let slot = self.insert(Client { connection: connection as u32, counted_gaps: 0, ..client });
            self.count_gaps(slot);
        }
    }

    /// Gives back the memory of a crowd that has left.
    pub(super) fn shrink(&mut self) {
        self.clients.shrink_to_fit();
        self.connections.shrink_to_fit();
    }

    /// Whether no client has an open call or a gap.
    #[cfg(test)]
    pub(super) fn is_idle(&self) -> bool {
        self.clients.iter().all(|(_, client)| client.pipeline.is_idle() && client.answered > 0)
    }

    #[cfg(test)]
    pub(super) fn is_empty(&self) -> bool {
        self.clients.is_empty() && self.connections.is_empty() && self.by_id.is_empty()
    }
}

impl Flows for Table {
    fn flow_of(&mut self, connection: ConnectionId) -> Option<&mut Flow> {
        self.connections[*self.by_id.get(&connection)?].flow.as_mut()
    }
}

impl Index<usize> for Table {
    type Output = Client;

    #[inline]
    fn index(&self, slot: usize) -> &Client {
        &self.clients[slot]
    }
}

impl IndexMut<usize> for Table {
    #[inline]
    fn index_mut(&mut self, slot: usize) -> &mut Client {
        &mut self.clients[slot]
    }
}
