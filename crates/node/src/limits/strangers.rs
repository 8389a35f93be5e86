//! Bounds the memory, and so the number, of all connections that have never shown a token, whatever their addresses.
//!
//! The oldest make way. If the newest were refused, strangers could keep everybody else out.

use std::collections::BTreeMap;
use std::sync::Arc;

use parking_lot::Mutex;

/// About what a connection takes for TLS and HTTP before it has sent much.
pub(crate) const STRANGER_BYTES: usize = 32 << 10;

type Eviction = Box<dyn FnOnce() + Send>;

pub(super) struct Strangers {
    limit_bytes: usize,
    list: Mutex<List>,
}

#[derive(Default)]
struct List {
    /// Each with its memory, and with what tells it to close.
    by_serial: BTreeMap<u64, (usize, Eviction)>,
    last_serial: u64,
    bytes: usize,
}

/// A connection's place in the list, until this is dropped.
pub(crate) struct Stranger {
    strangers: Arc<Strangers>,
    serial: u64,
}

impl Strangers {
    pub(super) fn new(limit_bytes: usize) -> Self {
        Self { limit_bytes, list: Mutex::default() }
    }

    /// Lists a new connection. `evict` is called, under the list's lock, if it must make way.
    pub(super) fn add(self: &Arc<Self>, evict: impl FnOnce() + Send + 'static) -> Stranger {
        let serial = {
            let mut list = self.list.lock();
            list.last_serial += 1;
            let serial = list.last_serial;
            list.by_serial.insert(serial, (0, Box::new(evict)));
            serial
        };
        let stranger = Stranger { strangers: self.clone(), serial };
        stranger.grow(STRANGER_BYTES);
        stranger
    }
}

impl Stranger {
    /// The connection takes so much more memory. It is ignored if it is no longer listed.
    pub(super) fn grow(&self, more_bytes: usize) {
        let mut list = self.strangers.list.lock();
        let Some((bytes, _)) = list.by_serial.get_mut(&self.serial) else { return };
        *bytes += more_bytes;
        list.bytes += more_bytes;
        while list.bytes > self.strangers.limit_bytes {
            let (_, (bytes, evict)) = list.by_serial.pop_first().expect("only listed connections are counted");
            list.bytes -= bytes;
            evict();
        }
    }

    /// Lists the connection again, unless it is listed.
    pub(super) fn renew(&mut self, evict: impl FnOnce() + Send + 'static) {
        let is_listed = self.strangers.list.lock().by_serial.contains_key(&self.serial);
        if !is_listed {
            *self = self.strangers.add(evict);
        }
    }

    /// The connection has shown a token, or has ended.
    pub(super) fn remove(&self) {
        let mut list = self.strangers.list.lock();
        if let Some((bytes, _)) = list.by_serial.remove(&self.serial) {
            list.bytes -= bytes;
        }
    }
}

impl Drop for Stranger {
    fn drop(&mut self) {
        self.remove();
    }
}
