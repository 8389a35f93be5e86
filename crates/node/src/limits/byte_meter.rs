//! Counts the raw bytes that are read from an HTTP connection, beneath TLS.
//!
//! Much can be sent that never becomes part of a request: TLS records without data, empty lines, a head that does not end.
//! Until a request has shown a token, its bytes count against the rate and the memory of its address. From then on, those
//! that carry none of its data count against its sender.
//!
//! On a connection that a proxy shares among its clients, nobody knows whose a head is until it is whole. It is counted then.

use std::io;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use tokio::sync::Notify;

use super::account::Account;
use super::strangers::{Stranger, Strangers};
use super::{Permit, cost};
use crate::os::clock;

/// A request's own cost pays for this many bytes, which are enough for a TLS handshake and a usual head.
const FREE_BYTES: usize = 4 << 10;
/// A head may share a whole TLS record with the start of its body. Its token is looked at without a wait for the address.
const UNPAUSED_BYTES: usize = FREE_BYTES + (17 << 10);
/// Beyond that it pauses after each read even without a debt, so that its address's burst is not spent in one turn.
const MIN_PAUSE: Duration = Duration::from_millis(1);
/// The most that may be read for a request with a token, beyond twice its size. It allows for reading ahead.
const MAX_SPARE_BYTES: usize = 256 << 10;
/// Each chunk of a body may take this many more: for its size and its line breaks, and for a TLS record around each part.
const CHUNK_BYTES: usize = 80;
/// TLS keeps up to this much of responses that the socket does not take.
const UNSENT_BYTES: usize = 64 << 10;
/// HTTP's buffer grows by doubling and is kept for the next request, and TLS has one of its own.
const MEMORY_PER_BYTE: usize = 3;

/// One connection's.
pub(crate) struct ByteMeter {
    is_shared: bool,
    eviction: Arc<Notify>,
    reading: Mutex<Reading>,
}

struct Reading {
    address: Arc<Account>,
    stranger: Stranger,
    /// What has been read for the present request.
    raw_bytes: usize,
    /// While a request with a token is served: how much of its head and its body has come.
    data_bytes: Option<usize>,
    /// In how many chunks that body has come.
    chunks: usize,
    /// What senders have paid for as carrying no data. It may yet prove to be the start of a pipelined request.
    spare_bytes: usize,
    /// Whether the latest request came without a token.
    is_stranger: bool,
    /// What the connection counts for in its address's memory.
    memory_bytes: usize,
    /// The part of that which earlier requests without a token have left in its buffers.
    kept_bytes: usize,
    /// The most that was read for one request with a token.
    largest_bytes: usize,
}

/// A request with a token is being served. Dropping this charges its sender, who so gains nothing by hanging up.
pub(crate) struct Serving<'a> {
    meter: &'a ByteMeter,
    sender: &'a Account,
}

impl ByteMeter {
    pub(super) fn new(address: Arc<Account>, is_shared: bool, strangers: &Arc<Strangers>) -> Self {
        let eviction = Arc::new(Notify::new());
        let reading = Reading {
            address,
            stranger: strangers.add(notice(&eviction)),
            raw_bytes: 0,
            data_bytes: None,
            chunks: 0,
            spare_bytes: 0,
            is_stranger: false,
            memory_bytes: 0,
            kept_bytes: 0,
            largest_bytes: 0,
        };
        Self { is_shared, eviction, reading: Mutex::new(reading) }
    }

    /// Waits until the connection must be closed, to make room for others that have shown no token either.
    pub(crate) async fn eviction(&self) {
        self.eviction.notified().await;
    }

    /// Counts one read. Returns how long the next must wait, or an error if the connection must be closed.
    pub(crate) fn count(&self, bytes: usize) -> io::Result<Duration> {
        let mut reading = self.reading.lock();
        reading.raw_bytes += bytes;
        if let Some(data_bytes) = reading.data_bytes {
            let is_padded = reading.raw_bytes > 2 * data_bytes + reading.chunks * CHUNK_BYTES + MAX_SPARE_BYTES;
            return if is_padded { Err(io::ErrorKind::QuotaExceeded.into()) } else { Ok(Duration::ZERO) };
        }
        if self.is_shared { Ok(Duration::ZERO) } else { reading.charge_address(bytes) }
    }

    /// A head has come on a shared connection, from the client that has this permit. Nothing that earlier clients have sent
    /// counts against it. Returns an error if the connection must be closed.
    pub(crate) fn pass_to(&self, by_address: &Permit, head_bytes: usize) -> io::Result<()> {
        let reading = &mut *self.reading.lock();
        reading.address.change_memory(reading.memory_bytes, 0);
        reading.address = by_address.account.clone();
        (reading.memory_bytes, reading.kept_bytes, reading.spare_bytes) = (0, 0, 0);
        reading.raw_bytes = head_bytes;
        reading.charge_address(head_bytes).map(drop)
    }

    /// Whether its buffers count against its address.
    pub(crate) fn has_grown(&self) -> bool {
        self.reading.lock().memory_bytes > 0
    }

    /// The socket takes no more for now. Returns an error if the connection must be closed.
    pub(crate) fn note_unsent(&self) -> io::Result<()> {
        let mut reading = self.reading.lock();
        if reading.is_stranger { reading.grow_to(UNSENT_BYTES) } else { Ok(()) }
    }

    /// A request's head has come, without a token that is good for it.
    pub(crate) fn note_stranger(&self) {
        let mut reading = self.reading.lock();
        reading.raw_bytes = 0;
        reading.is_stranger = true;
        reading.kept_bytes = reading.memory_bytes;
        // An earlier client's token does not stand for this one.
        if self.is_shared {
            reading.stranger.renew(notice(&self.eviction));
        }
    }

    /// A request's head has come, with a token. Its address gets back what it has paid for the request.
    pub(crate) fn begin_serving<'a>(&'a self, sender: &'a Permit, head_bytes: usize) -> Serving<'a> {
        let mut reading = self.reading.lock();
        reading.stranger.remove();
        reading.address.refund(reading.raw_bytes.saturating_sub(FREE_BYTES) as u64 * cost::TLS_BYTE);
        reading.address.change_memory(reading.memory_bytes, reading.kept_bytes);
        reading.memory_bytes = reading.kept_bytes;
        reading.data_bytes = Some(head_bytes);
        reading.chunks = 0;
        reading.is_stranger = false;
        Serving { meter: self, sender: &sender.account }
    }

    /// About how far requests with a token have grown buffers whose limit is `most`. Those stay so while it is idle.
    pub(crate) fn idle_bytes(&self, most: usize) -> usize {
        (self.reading.lock().largest_bytes.saturating_sub(FREE_BYTES) * MEMORY_PER_BYTE).min(2 * most)
    }

    /// Another chunk of the body has come.
    pub(crate) fn note_body(&self, bytes: usize) {
        let mut reading = self.reading.lock();
        reading.chunks += 1;
        if let Some(data_bytes) = &mut reading.data_bytes {
            *data_bytes += bytes;
        }
    }
}

fn notice(eviction: &Arc<Notify>) -> impl FnOnce() + Send + use<> {
    let eviction = eviction.clone();
    move || eviction.notify_one()
}

impl Reading {
    /// For the last `bytes` of `raw_bytes`. Returns how long the next read must wait.
    fn charge_address(&mut self, bytes: usize) -> io::Result<Duration> {
        if self.raw_bytes <= FREE_BYTES {
            return Ok(Duration::ZERO);
        }
        let now = clock::moment();
        self.address.charge(now, bytes.min(self.raw_bytes - FREE_BYTES) as u64 * cost::TLS_BYTE);
        self.grow_to(self.raw_bytes * MEMORY_PER_BYTE)?;
        Ok(if self.raw_bytes > UNPAUSED_BYTES { self.address.debt(now).max(MIN_PAUSE) } else { Duration::ZERO })
    }

    fn grow_to(&mut self, memory_bytes: usize) -> io::Result<()> {
        if memory_bytes > self.memory_bytes {
            self.stranger.grow(memory_bytes - self.memory_bytes);
            self.address.change_memory(std::mem::replace(&mut self.memory_bytes, memory_bytes), memory_bytes);
            if self.address.is_too_much_memory(memory_bytes) {
                return Err(io::ErrorKind::QuotaExceeded.into());
            }
        }
        Ok(())
    }
}

impl Drop for Serving<'_> {
    fn drop(&mut self) {
        let mut reading = self.meter.reading.lock();
        let data_bytes = reading.data_bytes.take().unwrap_or(0);
        let raw_bytes = std::mem::take(&mut reading.raw_bytes);
        reading.largest_bytes = reading.largest_bytes.max(raw_bytes);
        let spare_bytes = raw_bytes.saturating_sub(data_bytes + FREE_BYTES);
        let read_ahead = data_bytes.saturating_sub(raw_bytes).min(reading.spare_bytes);
        reading.spare_bytes = reading.spare_bytes + spare_bytes - read_ahead;
        self.sender.refund(read_ahead as u64 * cost::TLS_BYTE);
        self.sender.charge(clock::moment(), spare_bytes as u64 * cost::TLS_BYTE);
    }
}

impl Drop for Reading {
    fn drop(&mut self) {
        self.address.change_memory(self.memory_bytes, 0);
    }
}

#[cfg(test)]
mod tests {
    use std::pin::pin;
    use std::task::{Context, Waker};

    use super::*;
    use crate::limits::{ConnectionLimits, Limits, Quota, STRANGER_BYTES};

    fn limits(strangers_bytes: usize) -> ConnectionLimits {
        let quota = Quota { rate: 1.try_into().ok(), memory_bytes: 100 << 10, ..Quota::UNLIMITED };
        ConnectionLimits::new(Limits {
            client_connections: 9,
            peer_handshakes: 0,
            strangers_bytes,
            address: quota,
            player: quota,
            server: Quota::UNLIMITED,
            player_calls: 0,
            player_subscriptions: 0,
        })
    }

    #[test]
    fn what_a_stranger_sends_on_a_shared_connection_counts_against_no_other_client() {
        let limits = limits(usize::MAX);
        let meter = limits.shared_meter(&limits.permit_for_connection().unwrap());
        let [stranger, player] = [1, 2].map(|host| limits.permit_for_address([192, 0, 2, host].into()).unwrap());
        let is_in_debt = |permit: &Permit| !permit.account.debt(clock::moment()).is_zero();

        assert_eq!(meter.count(30 << 10).unwrap(), Duration::ZERO);
        meter.pass_to(&stranger, 30 << 10).unwrap();
        meter.note_stranger();
        assert!(is_in_debt(&stranger) && stranger.account.memory_bytes() == 90 << 10);

        // The stranger's body, and then a player's head.
        assert_eq!(meter.count(60 << 10).unwrap(), Duration::ZERO);
        meter.pass_to(&player, 300).unwrap();
        drop(meter.begin_serving(&player, 300));
        assert!(!is_in_debt(&player) && player.account.memory_bytes() == 0);
        assert!(meter.pass_to(&stranger, 60 << 10).is_err());
        drop(meter);
        assert_eq!(stranger.account.memory_bytes(), 0);
    }

    #[test]
    fn a_shared_connection_makes_way_only_while_a_stranger_has_it() {
        let limits = limits(STRANGER_BYTES);
        let meter = limits.shared_meter(&limits.permit_for_connection().unwrap());
        let client = limits.permit_for_address([192, 0, 2, 1].into()).unwrap();
        let makes_way = || {
            let _newer = limits.stranger(|| {});
            pin!(meter.eviction()).poll(&mut Context::from_waker(Waker::noop())).is_ready()
        };
        meter.pass_to(&client, 300).unwrap();
        drop(meter.begin_serving(&client, 300));
        assert!(!makes_way());
        meter.pass_to(&client, 300).unwrap();
        meter.note_stranger();
        assert!(makes_way());
    }
}
