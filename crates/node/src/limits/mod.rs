//! Finds each caller's [`Account`] and counts its connections, so that none can crowd out the others.

mod account;
pub(crate) mod banned_subjects;
mod byte_meter;
mod seats;
mod strangers;

use std::collections::{HashMap, VecDeque};
use std::net::{IpAddr, Ipv6Addr};
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use compact_str::CompactString;
use loom_protocol::{CallError, Caller, Overload, Role, Timeouts};
use loom_units::Moment;
use parking_lot::Mutex;

use self::account::BURST;
pub(crate) use self::account::{Account, Quota, cost};
pub(crate) use self::byte_meter::ByteMeter;
use self::seats::Seat;
use self::strangers::Strangers;
pub(crate) use self::strangers::{STRANGER_BYTES, Stranger};
use crate::os::clock;

/// A connection's memory is counted in whole steps of this size, so that most messages change no shared count.
const MEMORY_STEP_BYTES: usize = 4 << 10;

/// What callers may use. See [`NodeArgs`](crate::NodeArgs) for those that can be set.
#[derive(Clone, Copy)]
pub(crate) struct Limits {
    pub(crate) client_connections: usize,
    pub(crate) peer_handshakes: usize,
    /// For all connections that have never shown a token.
    pub(crate) strangers_bytes: usize,
    pub(crate) address: Quota,
    pub(crate) player: Quota,
    /// For operators too.
    pub(crate) server: Quota,
    pub(crate) player_calls: usize,
    pub(crate) player_subscriptions: usize,
}

pub(crate) struct ConnectionLimits {
    limits: Limits,
    accounts: Mutex<Accounts>,
    strangers: Arc<Strangers>,
    /// Proxies' connections whose preambles have yet to come. They make way only for each other.
    unnamed: Arc<Strangers>,
    errands: Arc<()>,
}

/// Goes with word to a lane to list a stranger or to drop one. Once the lane has done so, a place may be free.
pub(crate) struct Errand {
    _counted: Arc<()>,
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
pub(crate) struct Permit {
    account: Arc<Account>,
    memory_bytes: usize,
    /// Only a player's WebSocket has one.
    seat: Option<Arc<Seat>>,
}

impl ConnectionLimits {
    pub(crate) fn new(limits: Limits) -> Self {
        let strangers = Arc::new(Strangers::new(limits.strangers_bytes));
        let unnamed = Arc::new(Strangers::new(limits.strangers_bytes / 2));
        Self { limits, accounts: Mutex::default(), strangers, unnamed, errands: Arc::default() }
    }

    pub(crate) fn errand(&self) -> Errand {
        Errand { _counted: self.errands.clone() }
    }

    /// Whether all places are taken, but some perhaps only because a lane has yet to deal with strangers.
    pub(crate) fn is_making_way(&self) -> bool {
        Arc::strong_count(&self.errands) > 1 && self.permit_for_connection().is_none()
    }

    /// For every connection, as long as it lasts.
    pub(crate) fn permit_for_connection(&self) -> Option<Permit> {
        self.permit(Holder::Everyone, Quota { connections: self.limits.client_connections, ..Quota::UNLIMITED })
    }

    /// For a connection that no token stands for.
    pub(crate) fn permit_for_address(&self, address: IpAddr) -> Option<Permit> {
        self.permit(Holder::Address(host(address)), self.limits.address)
    }

    /// For work that is done for an address although it has got no permit.
    pub(crate) fn account_of_address(&self, address: IpAddr) -> Arc<Account> {
        self.accounts.lock().open(clock::moment(), Holder::Address(host(address)), self.limits.address).clone()
    }

    /// For work that is done for a player whose connection has ended.
    pub(crate) fn account_of_player(&self, subject: &str) -> Arc<Account> {
        let holder = Holder::Subject(subject.into(), Role::Player);
        self.accounts.lock().open(clock::moment(), holder, self.limits.player).clone()
    }

    /// For an HTTP connection, which has this permit for its address.
    pub(crate) fn meter(&self, by_address: &Permit) -> ByteMeter {
        ByteMeter::new(by_address.account.clone(), false, &self.strangers)
    }

    /// For a connection that a proxy shares among its clients, and which has this permit as a connection.
    pub(crate) fn shared_meter(&self, permit: &Permit) -> ByteMeter {
        ByteMeter::new(permit.account.clone(), true, &self.strangers)
    }

    /// For a proxy's connection, until its preamble has come. `evict` is called if it must make way for newer ones.
    pub(crate) fn awaiting_preamble(&self, evict: impl FnOnce() + Send + 'static) -> Stranger {
        self.unnamed.add(evict)
    }

    /// For a WebSocket that has shown no token yet. `evict` is called if it must make way for newer ones.
    pub(crate) fn stranger(&self, evict: impl FnOnce() + Send + 'static) -> Stranger {
        self.strangers.add(evict)
    }

    /// For a connection to the peer port that has not shown a node's certificate yet.
    pub(crate) fn permit_for_peer_address(&self, address: IpAddr) -> Option<Permit> {
        let quota = Quota { connections: self.limits.peer_handshakes / 2, ..self.limits.address };
        self.permit(Holder::PeerAddress(host(address)), quota)
    }

    /// For a WebSocket with a token, or an HTTP request in flight.
    pub(crate) fn permit_for_caller(&self, caller: &Caller) -> Result<Permit, CallError> {
        let quota = if caller.role == Role::Player { self.limits.player } else { self.limits.server };
        let Some(permit) = self.permit(Holder::Subject(caller.subject.clone(), caller.role), quota) else {
            return Err(too_many_connections(quota));
        };
        if permit.account.debt(clock::moment()).is_zero() { Ok(permit) } else { Err(permit.over_rate_error()) }
    }

    fn permit(&self, holder: Holder, quota: Quota) -> Option<Permit> {
        let now = clock::moment();
        let mut accounts = self.accounts.lock();
        let account = accounts.open(now, holder, quota);
        // Those that have made way still count until they have ended.
        let may_displace = account.connections() < quota.connections.saturating_mul(2) && account.debt(now).is_zero();
        if account.connections() >= quota.connections && !(may_displace && account.seats.make_way(now)) {
            return None;
        }
        account.add_connection();
        Some(Permit { account: account.clone(), memory_bytes: 0, seat: None })
    }
}

fn too_many_connections(quota: Quota) -> CallError {
    Overload::CallerConnections(quota.connections).error(Timeouts::STANDARD)
}

/// One IPv6 host commonly has a whole /64.
pub(crate) fn host(address: IpAddr) -> IpAddr {
    match address {
        IpAddr::V6(address) => Ipv6Addr::from_bits(address.to_bits() >> 64 << 64).into(),
        v4 => v4,
    }
}

impl Accounts {
    fn open(&mut self, now: Moment, holder: Holder, quota: Quota) -> &Arc<Account> {
        self.forget_some(now);
        self.by_holder.entry(holder).or_insert_with_key(|holder| {
            self.to_review.push_back((now + BURST, holder.clone()));
            Arc::new(Account::new(quota))
        })
    }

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

impl Permit {
    #[inline]
    pub(crate) fn account(&self) -> &Account {
        &self.account
    }

    pub(crate) fn share_account(&self) -> Arc<Account> {
        self.account.clone()
    }

    /// Its connection is a player's WebSocket, and has just spoken.
    #[inline]
    pub(crate) fn note_heard(&mut self, now: Moment) {
        self.seat.get_or_insert_with(|| self.account.seats.add(now)).note_heard(now);
    }

    /// An error says that its connection must make way for a newer one of the same player.
    pub(crate) fn check_seat(&self) -> Result<(), CallError> {
        if self.seat.as_ref().is_some_and(|seat| seat.is_lost()) {
            Err(too_many_connections(self.account.quota()))
        } else {
            Ok(())
        }
    }

    /// Counts what an HTTP connection keeps between requests. Those may take half of their caller's memory together.
    pub(crate) fn reserve_idle(&self, bytes: usize) -> Option<BodyMemory> {
        let fits = self.account.memory_bytes().saturating_add(bytes) <= self.account.quota().memory_bytes / 2;
        if bytes == 0 || fits { self.reserve_response(bytes) } else { None }
    }

    /// Notes how much memory its connection takes. An error says that the connection must be closed for it.
    #[inline]
    pub(crate) fn set_memory(&mut self, bytes: usize) -> Result<(), CallError> {
        set_memory(&self.account, &mut self.memory_bytes, bytes)
    }

    /// Notes that a response of so many bytes waits to be sent, unless its caller's memory is used up already. One response
    /// may thus be larger than the limit.
    pub(crate) fn reserve_response(&self, bytes: usize) -> Option<BodyMemory> {
        let bytes = bytes - bytes % MEMORY_STEP_BYTES;
        (bytes == 0 || !self.account.is_memory_used_up()).then(|| {
            self.account.change_memory(0, bytes);
            BodyMemory { account: self.account.clone(), bytes }
        })
    }

    /// For the body of the request that has this permit.
    pub(crate) fn body_memory(&self) -> BodyMemory {
        BodyMemory { account: self.account.clone(), bytes: 0 }
    }

    /// What to tell a caller that has gone beyond its rate.
    pub(crate) fn over_rate_error(&self) -> CallError {
        let rate = self.account.quota().rate.map_or(0, u32::from);
        Overload::CallerRate { rate, debt: self.account.debt(clock::moment()) }.error(Timeouts::STANDARD)
    }
}

impl Drop for Permit {
    fn drop(&mut self) {
        self.account.change_memory(self.memory_bytes, 0);
        self.account.remove_connection();
    }
}

/// An HTTP body, which counts against its caller's memory until this is dropped.
pub(crate) struct BodyMemory {
    account: Arc<Account>,
    bytes: usize,
}

impl BodyMemory {
    /// An error says that the request must be refused for it.
    pub(crate) fn set(&mut self, bytes: usize) -> Result<(), CallError> {
        set_memory(&self.account, &mut self.bytes, bytes)
    }

    /// For a body that is kept until its response has room. Several of those would otherwise wait for each other for ever.
    pub(crate) fn keep_until_answered(self) -> WaitingBody {
        self.account.waiting_bytes.fetch_add(self.bytes, Relaxed);
        WaitingBody(self)
    }
}

/// A body that still counts against its caller's memory, but keeps no response out.
pub(crate) struct WaitingBody(BodyMemory);

impl Drop for WaitingBody {
    fn drop(&mut self) {
        self.0.account.waiting_bytes.fetch_sub(self.0.bytes, Relaxed);
    }
}

impl Drop for BodyMemory {
    fn drop(&mut self) {
        self.account.change_memory(self.bytes, 0);
    }
}

/// Replaces what is `counted` for one connection of the account.
#[inline]
fn set_memory(account: &Account, counted: &mut usize, bytes: usize) -> Result<(), CallError> {
    let bytes = bytes - bytes % MEMORY_STEP_BYTES;
    if bytes != *counted {
        account.change_memory(*counted, bytes);
        *counted = bytes;
    }
    if bytes > 0 && account.is_too_much_memory(bytes) {
        return Err(Overload::CallerMemory(account.quota().memory_bytes >> 20).error(Timeouts::STANDARD));
    }
    Ok(())
}
