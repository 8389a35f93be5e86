//! Counts what each caller holds of this node, so that none can crowd out the others.

use std::collections::HashMap;
use std::collections::hash_map::Entry;
use std::net::{IpAddr, Ipv6Addr};
use std::sync::Arc;

use compact_str::CompactString;
use loom_protocol::{CallError, Caller, ErrorCode, Role};
use parking_lot::Mutex;

use crate::config::Limits;

pub(crate) struct Census {
    limits: Limits,
    counts: Mutex<HashMap<Holder, usize>>,
}

#[derive(Clone, PartialEq, Eq, Hash)]
enum Holder {
    Everyone,
    Address(IpAddr),
    Subject(CompactString),
}

/// One unit of a limit, given back when it is dropped.
pub(crate) struct Seat {
    census: Arc<Census>,
    holder: Holder,
}

impl Census {
    pub(crate) fn new(limits: Limits) -> Self {
        Self { limits, counts: Mutex::default() }
    }

    /// For every connection, as long as it lasts.
    pub(crate) fn seat_connection(self: &Arc<Self>) -> Option<Seat> {
        self.seat(Holder::Everyone, self.limits.client_connections)
    }

    /// For a connection that no token stands for.
    pub(crate) fn seat_address(self: &Arc<Self>, address: IpAddr) -> Option<Seat> {
        let address = match address {
            // One IPv6 host commonly has a whole /64.
            IpAddr::V6(address) => Ipv6Addr::from_bits(address.to_bits() >> 64 << 64).into(),
            v4 => v4,
        };
        self.seat(Holder::Address(address), self.limits.address_connections)
    }

    /// For a WebSocket with a token, or an HTTP call in flight.
    pub(crate) fn seat_caller(self: &Arc<Self>, caller: &Caller) -> Result<Option<Seat>, CallError> {
        if caller.role != Role::Player {
            return Ok(None);
        }
        let limit = self.limits.player_connections;
        let full = || CallError::new(ErrorCode::Overloaded, format!("a player may have {limit} connections to a node"));
        self.seat(Holder::Subject(caller.subject.clone()), limit).map(Some).ok_or_else(full)
    }

    fn seat(self: &Arc<Self>, holder: Holder, limit: usize) -> Option<Seat> {
        let mut counts = self.counts.lock();
        if counts.get(&holder).copied().unwrap_or(0) >= limit {
            return None;
        }
        *counts.entry(holder.clone()).or_default() += 1;
        Some(Seat { census: self.clone(), holder })
    }
}

impl Drop for Seat {
    fn drop(&mut self) {
        if let Entry::Occupied(mut count) = self.census.counts.lock().entry(self.holder.clone()) {
            *count.get_mut() -= 1;
            if *count.get() == 0 {
                count.remove();
            }
        }
    }
}
