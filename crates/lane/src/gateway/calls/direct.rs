//! The calls that went straight to an engine on this lane, and of which nothing unusual is known.
//!
//! Nearly all calls are such: they are run as they are read, commit, and are answered. So all that is kept of one is a few
//! numbers and its bytes, at the end of a list. It has no place in a pipeline, no timer and no envelope. If anything else
//! happens to it or to its client, it is [opened](super::Calls::open_direct_calls_of) as a call that has been sent, and goes
//! on like any other. Only that first path must therefore be right twice.

use std::collections::VecDeque;
use std::hash::BuildHasher;

use hashbrown::HashTable;
use loom_engine::{Purpose, Request, RequestId};
use loom_protocol::{Call, Caller, Claims, Encoding, Payload, Role};
use loom_units::{HashMap, Moment, ShardId, TableHashing};

use super::request_id;
use crate::ConnectionId;
use crate::timing::CallClock;

/// A larger call is not copied into the list.
pub(super) const MAX_ARGUMENT_BYTES: usize = 1024;

/// Calls are numbered in the order that they came.
#[derive(Default)]
pub(super) struct DirectCalls {
    /// The first has not ended. Later ones may have.
    calls: VecDeque<DirectCall>,
    first: u64,
    open: usize,
    /// Each call's client, target, event and subject. Like `arguments`, it starts at or before the first call's.
    names: String,
    arguments: Vec<u8>,
    /// How many bytes have been dropped from the starts of those two.
    dropped: (usize, usize),
    /// Only those that have direct calls. Two that share a hash are told apart when a call is added.
    clients: HashTable<Client>,
    hashing: TableHashing,
    /// The opened calls whose engine has not responded: each one's id in the table of open calls, and when it was sent.
    opened: HashMap<u64, (RequestId, Moment)>,
}

#[derive(Clone, Copy)]
struct Client {
    hash: u64,
    last: u64,
    open: u32,
}

pub(super) struct DirectCall {
    pub(super) connection: ConnectionId,
    pub(super) shard: ShardId,
    pub(super) seq: u64,
    pub(super) ack: u64,
    pub(super) arrived: Moment,
    /// None once it has been answered or opened.
    pub(super) clock: Option<CallClock>,
    at: u64,
    arrived_ms: u64,
    client_hash: u64,
    /// Its client's previous call, if that was direct and open when this one came.
    previous: Option<u64>,
    names: usize,
    /// Where each of the four ends, counted from `names`.
    name_ends: [u16; 4],
    arguments: usize,
    argument_bytes: u16,
    encoding: Encoding,
    role: Role,
    claims: Claims,
}

/// A client's latest direct call, with how many it has.
pub(super) struct Latest<'a> {
    pub(super) call: &'a DirectCall,
    pub(super) open: u32,
}

impl DirectCalls {
    /// How many have not ended.
    #[inline]
    pub(super) fn len(&self) -> usize {
        self.open
    }

    #[inline]
    pub(super) fn hash(&self, connection: ConnectionId, client: &str) -> u64 {
        self.hashing.hash_one((connection, client))
    }

    #[inline]
    fn get(&self, number: u64) -> Option<&DirectCall> {
        self.calls.get(usize::try_from(number.checked_sub(self.first)?).ok()?)
    }

    /// The call with this id, unless it has ended.
    #[inline]
    pub(super) fn open_call(&self, id: RequestId) -> Option<&DirectCall> {
        self.get(request_id::direct_number(id)?).filter(|call| call.clock.is_some())
    }

    /// That of the client with this hash, or very rarely of another.
    #[inline]
    pub(super) fn latest(&self, hash: u64) -> Option<Latest<'_>> {
        let client = self.clients.find(hash, |client| client.hash == hash)?;
        Some(Latest { call: self.get(client.last)?, open: client.open })
    }

    /// Whether none of its client's earlier direct calls is still open.
    #[inline]
    pub(super) fn is_first_of_client(&self, call: &DirectCall) -> bool {
        call.previous.and_then(|previous| self.get(previous)).is_none_or(|previous| previous.clock.is_none())
    }

    #[inline]
    fn name(&self, call: &DirectCall, part: usize) -> &str {
        let start = call.names - self.dropped.0;
        let from = part.checked_sub(1).map_or(0, |before| call.name_ends[before]);
        &self.names[start + usize::from(from)..start + usize::from(call.name_ends[part])]
    }

    #[inline]
    pub(super) fn client_of(&self, call: &DirectCall) -> &str {
        self.name(call, 0)
    }

    #[inline]
    pub(super) fn target_of(&self, call: &DirectCall) -> &str {
        self.name(call, 1)
    }

    /// Keeps a copy of a request whose home is its target, and returns its id.
    #[inline]
    pub(super) fn add(&mut self, sending: Sending, request: &Request) -> RequestId {
        let Sending { connection, client_hash, shard, arrived, clock } = sending;
        let (number, Request { caller, call, .. }) = (self.first + self.calls.len() as u64, request);
        let entry = self.clients.entry(client_hash, |client| client.hash == client_hash, |client| client.hash);
        let client = entry.or_insert(Client { hash: client_hash, last: number, open: 0 }).into_mut();
        let previous = (client.open > 0).then_some(client.last);
        client.last = number;
        client.open += 1;

        let (names, arguments) = (self.names.len(), self.arguments.len());
        let name_ends = [call.client.as_str(), call.to.as_str(), &call.event, &caller.subject].map(|name| {
            self.names.push_str(name);
            u16::try_from(self.names.len() - names).expect("the names of an admitted call are short")
        });
        self.arguments.extend_from_slice(&call.args.bytes);
        self.calls.push_back(DirectCall {
            connection,
            shard,
            seq: call.seq,
            ack: call.ack,
            arrived,
            clock: Some(clock),
            at: call.at,
            arrived_ms: request.arrived_ms,
            client_hash,
            previous,
            names: self.dropped.0 + names,
            name_ends,
            arguments: self.dropped.1 + arguments,
            argument_bytes: call.args.bytes.len().try_into().expect("a direct call is small"),
            encoding: call.args.encoding,
            role: caller.role,
            claims: caller.claims.clone(),
        });
        self.open += 1;
        request_id::direct(number)
    }

    /// The request that a call was made from.
    pub(super) fn request_of(&self, call: &DirectCall) -> Request {
        let bytes = self.arguments[call.arguments - self.dropped.1..][..call.argument_bytes.into()].to_vec();
        Request {
            id: RequestId::default(),
            purpose: Purpose::Event,
            caller: Caller { subject: self.name(call, 3).into(), role: call.role, claims: call.claims.clone() },
            call: Call {
                client: self.client_of(call).into(),
                seq: call.seq,
                at: call.at,
                ack: call.ack,
                to: self.target_of(call).parse().expect("it was a path"),
                event: self.name(call, 2).into(),
                args: Payload { encoding: call.encoding, bytes },
            },
            home: None,
            after: None,
            arrived_ms: call.arrived_ms,
            number: None,
        }
    }

    /// Ends an open call here, and returns its clock.
    #[inline]
    pub(super) fn end(&mut self, id: RequestId) -> CallClock {
        let place = request_id::direct_number(id).expect("only a direct call ends here") - self.first;
        let call = &mut self.calls[place as usize];
        let (clock, hash) = (call.clock.take().expect("a call ends once"), call.client_hash);
        let Ok(mut client) = self.clients.find_entry(hash, |client| client.hash == hash) else {
            unreachable!("an open call's client is listed")
        };
        client.get_mut().open -= 1;
        if client.get().open == 0 {
            client.remove();
        }
        self.open -= 1;
        while self.calls.pop_front_if(|call| call.clock.is_none()).is_some() {
            self.first += 1;
        }
        clock
    }

    /// The open calls of the client with this hash, in order.
    pub(super) fn ids_of(&self, hash: u64) -> Vec<RequestId> {
        let mut ids = Vec::new();
        let mut next = self.clients.find(hash, |client| client.hash == hash).map(|client| client.last);
        while let Some((number, call)) = next.and_then(|number| Some((number, self.get(number)?))) {
            if call.clock.is_some() {
                ids.push(request_id::direct(number));
            }
            next = call.previous;
        }
        ids.reverse();
        ids
    }

    /// The calls that have not ended, oldest first, each with its client's hash.
    pub(super) fn iter(&self) -> impl Iterator<Item = (u64, &DirectCall)> {
        self.calls.iter().filter(|call| call.clock.is_some()).map(|call| (call.client_hash, call))
    }

    /// The response to a direct call is from now on one to this sending of an open call.
    pub(super) fn note_opened(&mut self, direct: RequestId, open: RequestId, sent: Moment) {
        self.opened.insert(direct.0, (open, sent));
    }

    pub(super) fn take_opened(&mut self, direct: RequestId) -> Option<(RequestId, Moment)> {
        self.opened.remove(&direct.0)
    }

    /// Forgets the opened calls that have ended. An engine that is dropped never responds.
    pub(super) fn forget_opened(&mut self, has_ended: impl Fn(RequestId) -> bool) {
        self.opened.retain(|_, &mut (id, _)| !has_ended(id));
    }

    /// Drops the bytes of calls that have ended, once they are most.
    #[inline]
    pub(super) fn tidy(&mut self) {
        let kept = self.calls.front().map(|first| (first.names - self.dropped.0, first.arguments - self.dropped.1));
        let (names, arguments) = kept.unwrap_or((self.names.len(), self.arguments.len()));
        if 4 * names >= 3 * self.names.len() {
            self.names.drain(..names);
            self.arguments.drain(..arguments);
            self.dropped = (self.dropped.0 + names, self.dropped.1 + arguments);
        }
    }
}

/// What the gateway knows of a direct call besides its request.
pub(super) struct Sending {
    pub(super) connection: ConnectionId,
    pub(super) client_hash: u64,
    pub(super) shard: ShardId,
    pub(super) arrived: Moment,
    pub(super) clock: CallClock,
}
