//! The number by which a shard's answer finds its call.
//!
//! A request id is a serial number, a count of the call's sendings, and its slot in the table. Serials start at random,
//! so that an answer to an earlier process fits nothing. The id of a direct call has its top bit set, and never leaves the lane.

use loom_engine::RequestId;

const DIRECT: u64 = 1 << 63;
const SLOT_BITS: u32 = 18;
const SENDING_BITS: u32 = 6;
const SERIAL_SHIFT: u32 = SLOT_BITS + SENDING_BITS;
const SENDINGS: u64 = ((1 << SENDING_BITS) - 1) << SLOT_BITS;

/// How many slots an id can name.
pub(super) const SLOTS: usize = 1 << SLOT_BITS;

pub(super) fn new(serial: u64, slot: usize) -> RequestId {
    assert!(slot < SLOTS, "an id has no room for slot {slot}");
    RequestId(serial << SERIAL_SHIFT & !DIRECT | slot as u64)
}

#[inline]
pub(super) fn direct(number: u64) -> RequestId {
    RequestId(DIRECT | number)
}

/// The number of a direct call, if this is the id of one.
#[inline]
pub(crate) fn direct_number(RequestId(id): RequestId) -> Option<u64> {
    (id & DIRECT != 0).then_some(id & !DIRECT)
}

pub(super) fn slot(RequestId(id): RequestId) -> usize {
    id as usize & (SLOTS - 1)
}

/// Whether both are of one call, though perhaps of different sendings.
pub(super) fn is_same_call(RequestId(one): RequestId, RequestId(other): RequestId) -> bool {
    one >> SERIAL_SHIFT == other >> SERIAL_SHIFT
}

/// Whether the next sending will have an id that an earlier one has had.
pub(super) fn is_last_sending(RequestId(id): RequestId) -> bool {
    id & SENDINGS == SENDINGS
}

/// The count wraps around.
pub(super) fn next_sending(RequestId(id): RequestId) -> RequestId {
    RequestId(id & !SENDINGS | id.wrapping_add(1 << SLOT_BITS) & SENDINGS)
}
