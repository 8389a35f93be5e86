//! The number by which a shard's answer finds its call.
//!
//! A request id is a serial number, a count of the call's sendings, and its place in the table. Serials start at random,
//! so that an answer to an earlier process fits nothing.

use loom_engine::RequestId;

const PLACE_BITS: u32 = 18;
const SENDING_BITS: u32 = 6;
const SERIAL_SHIFT: u32 = PLACE_BITS + SENDING_BITS;
const SENDINGS: u64 = ((1 << SENDING_BITS) - 1) << PLACE_BITS;

/// How many places an id can name.
pub(super) const PLACES: usize = 1 << PLACE_BITS;

pub(super) fn new(serial: u64, place: usize) -> RequestId {
    RequestId(serial << SERIAL_SHIFT | place as u64)
}

pub(super) fn place(RequestId(id): RequestId) -> usize {
    id as usize & (PLACES - 1)
}

/// Whether both are of one call, though perhaps of different sendings.
pub(super) fn is_same_call(RequestId(one): RequestId, RequestId(other): RequestId) -> bool {
    one >> SERIAL_SHIFT == other >> SERIAL_SHIFT
}

/// The count wraps around.
pub(super) fn next_sending(RequestId(id): RequestId) -> RequestId {
    RequestId(id & !SENDINGS | id.wrapping_add(1 << PLACE_BITS) & SENDINGS)
}
