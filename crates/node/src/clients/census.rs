//! Finds each caller's [`Account`] and counts its connections, so that none can crowd out the others.

use std::collections::{HashMap, VecDeque};
use std::net::{IpAddr, Ipv6Addr};
use std::sync::Arc;

use compact_str::CompactString;
use loom_protocol::{CallError, Caller, ErrorCode, Role};
use loom_units::Moment;
use parking_lot::Mutex;

use super::account::{Account, BURST, Quota};
use crate::clock;
use crate::config::Limits;

/// A connection's memory is counted in whole steps of this size, so that most messages change no shared count.
const MEMORY_STEP_BYTES: usize = 4 << 10;

pub(crate) struct Census {
    limits: Limits,
    accounts: Mutex<Accounts>,
}

/// An account outlives its connections until it is settled, or else connecting again would renew its burst.
#[derive(Default)]
struct Accounts {
    by_holder: HashMap<Holder, Arc<Account>>,
    /// Every account once, with the time at which to see whether it is settled.
    to_review: VecDeque<(Moment, Holder)>,
}

#[derive(Clone, PartialEq, Eq, Hash)]
enum Holder {
    Everyone,
    Address(IpAddr),
    /// At the peer port, so that a flood of the client port keeps no node at the same address out.
    PeerAddress(IpAddr),
    Subject(CompactString, Role),
}

/// One connection's part in an account, given back when it is dropped.
pub(crate) struct Seat {
    account: Arc<Account>,
    memory_bytes: usize,
}

impl Census {
    pub(crate) fn new(limits: Limits) -> Self {
        Self { limits, accounts: Mutex::default() }
    }

    /// For every connection, as long as it lasts.
    pub(crate) fn seat_connection(&self) -> Option<Seat> {
        self.seat(Holder::Everyone, Quota { connections: self.limits.client_connections, ..Quota::UNLIMITED })
    }

    /// For a connection that no token stands for.
    pub(crate) fn seat_address(&self, address: IpAddr) -> Option<Seat> {
        self.seat(Holder::Address(host(address)), self.limits.address)
    }

    /// For a connection to the peer port that has not shown a node's certificate yet.
    pub(crate) fn seat_peer_address(&self, address: IpAddr) -> Option<Seat> {
        let quota = Quota { connections: self.limits.peer_handshakes / 2, ..self.limits.address };
        self.seat(Holder::PeerAddress(host(address)), quota)
    }

    /// For a WebSocket with a token, or an HTTP request in flight.
    pub(crate) fn seat_caller(&self, caller: &Caller) -> Result<Seat, CallError> {
        let quota = if caller.role == Role::Player { self.limits.player } else { self.limits.server };
        let Some(seat) = self.seat(Holder::Subject(caller.subject.clone(), caller.role), quota) else {
            let why = format!("a player may have {} connections to a node", quota.connections);
            return Err(CallError::new(ErrorCode::Overloaded, why));
        };
        if seat.account.debt(clock::moment()).is_zero() { Ok(seat) } else { Err(seat.over_rate_error()) }
    }

    fn seat(&self, holder: Holder, quota: Quota) -> Option<Seat> {
        let now = clock::moment();
        let mut accounts = self.accounts.lock();
        accounts.forget_some(now);
        let Accounts { by_holder, to_review } = &mut *accounts;
        let account = by_holder.entry(holder).or_insert_with_key(|holder| {
            to_review.push_back((now + BURST, holder.clone()));
            Arc::new(Account::new(quota))
        });
        if account.connections() >= quota.connections {
            return None;
        }
        account.add_connection();
        Some(Seat { account: account.clone(), memory_bytes: 0 })
    }
}

/// One IPv6 host commonly has a whole /64.
fn host(address: IpAddr) -> IpAddr {
    match address {
        IpAddr::V6(address) => Ipv6Addr::from_bits(address.to_bits() >> 64 << 64).into(),
        v4 => v4,
    }
}

impl Accounts {
    /// Looks at a few accounts for each that may be opened, so they are forgotten as fast as they come, and in small steps.
    fn forget_some(&mut self, now: Moment) {
        for _ in 0..4 {
            let Some((_, holder)) = self.to_review.pop_front_if(|(due, _)| *due <= now) else { return };
            if self.by_holder[&holder].is_settled(now) {
                self.by_holder.remove(&holder);
            } else {
                self.to_review.push_back((now + BURST, holder));
            }
        }
    }
}

impl Seat {
    #[inline]
    pub(crate) fn account(&self) -> &Account {
        &self.account
    }

    /// Notes how much memory its connection takes. An error says that the connection must be closed for it.
    #[inline]
    pub(crate) fn set_memory(&mut self, bytes: usize) -> Result<(), CallError> {
        let bytes = bytes - bytes % MEMORY_STEP_BYTES;
        if bytes != self.memory_bytes {
            self.account.change_memory(self.memory_bytes, bytes);
            self.memory_bytes = bytes;
        }
        if bytes > 0 && self.account.is_too_much_memory(bytes) {
            let mib = self.account.quota().memory_bytes >> 20;
            let why = format!("this caller's connections may take {mib} MiB of a node's memory");
            return Err(CallError::new(ErrorCode::Overloaded, why));
        }
        Ok(())
    }

    /// What to tell a caller that has gone beyond its rate.
    pub(crate) fn over_rate_error(&self) -> CallError {
        let rate = self.account.quota().rate.map_or(0, u32::from);
        let why = format!(
            "this caller may send a node {rate} messages a second, and fewer if they or their replies are large"
        );
        let after_ms = self.account.debt(clock::moment()).as_millis() as u32 + 1000;
        CallError { after_ms: Some(after_ms), ..CallError::new(ErrorCode::Overloaded, why) }
    }
}

impl Drop for Seat {
    fn drop(&mut self) {
        self.account.change_memory(self.memory_bytes, 0);
        self.account.remove_connection();
    }
}
