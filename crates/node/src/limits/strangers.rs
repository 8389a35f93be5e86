//! Bounds the memory, and so the number, of all HTTP connections that have never shown a token, whatever their addresses.
//!
//! The oldest make way. If the newest were refused, strangers could keep everybody else out.

use std::collections::BTreeMap;
use std::sync::Arc;

use parking_lot::Mutex;
use tokio::sync::Notify;

/// About what a connection takes for TLS and HTTP before it has sent much.
pub(crate) const STRANGER_BYTES: usize = 32 << 10;

pub(super) struct Strangers {
    limit_bytes: usize,
    list: Mutex<List>,
}

#[derive(Default)]
struct List {
    /// Each with its memory, and with what tells it to close.
    by_serial: BTreeMap<u64, (usize, Arc<Notify>)>,
    last_serial: u64,
    bytes: usize,
}

impl Strangers {
    pub(super) fn new(limit_bytes: usize) -> Self {
        Self { limit_bytes, list: Mutex::default() }
    }

    /// Lists a new connection, and returns its serial number.
    pub(super) fn add(&self, eviction: Arc<Notify>) -> u64 {
        let serial = {
            let mut list = self.list.lock();
            list.last_serial += 1;
            let serial = list.last_serial;
            list.by_serial.insert(serial, (0, eviction));
            serial
        };
        self.grow(serial, STRANGER_BYTES);
        serial
    }

    /// A connection takes so much more memory. It is ignored if it is no longer listed.
    pub(super) fn grow(&self, serial: u64, more_bytes: usize) {
        let mut list = self.list.lock();
        let Some((bytes, _)) = list.by_serial.get_mut(&serial) else { return };
        *bytes += more_bytes;
        list.bytes += more_bytes;
        while list.bytes > self.limit_bytes {
            let (_, (bytes, eviction)) = list.by_serial.pop_first().expect("only listed connections are counted");
            list.bytes -= bytes;
            eviction.notify_one();
        }
    }

    /// A connection has shown a token, or has ended.
    pub(super) fn remove(&self, serial: u64) {
        let mut list = self.list.lock();
        if let Some((bytes, _)) = list.by_serial.remove(&serial) {
            list.bytes -= bytes;
        }
    }
}
