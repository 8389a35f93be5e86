//! The number by which a shard's answer finds its call.
//!
//! A request id is the serial number of a sending, and its call's slot in the table. Serials start at random, so that an answer
//! to an earlier process fits nothing. They rise with each sending, so the requests of one packet have a range of ids to themselves.

use loom_engine::RequestId;

const SLOT_BITS: u32 = 18;

/// How many slots an id can name.
pub(super) const SLOTS: usize = 1 << SLOT_BITS;

#[inline]
pub(super) fn new(serial: u64, slot: usize) -> RequestId {
    assert!(slot < SLOTS, "an id has no room for slot {slot}");
    RequestId(serial << SLOT_BITS | slot as u64)
}

#[inline]
pub(super) fn slot(RequestId(id): RequestId) -> usize {
    id as usize & (SLOTS - 1)
}

/// Whether `id` was given out from `first` to `last`. Serials wrap around.
#[inline]
pub(super) fn is_between(id: RequestId, first: RequestId, last: RequestId) -> bool {
    id.0.wrapping_sub(first.0) <= last.0.wrapping_sub(first.0)
}
