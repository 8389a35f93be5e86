//! One sending of a call, as it goes from the intake to the executor.

use std::rc::Rc;

use crate::message::{Address, ReplyTo, Request};

pub(crate) struct Arrival {
    pub(crate) from: Address,
    pub(crate) request: Rc<Request>,
    /// Its event's [kind](kind_of).
    pub(crate) kind: u8,
}

impl Arrival {
    #[inline]
    pub(crate) fn new(from: Address, request: Rc<Request>) -> Self {
        Self { from, kind: kind_of(&request.call.event), request }
    }

    #[inline]
    pub(crate) fn reply_to(&self) -> ReplyTo {
        ReplyTo { address: self.from, request: self.request.id }
    }

    pub(crate) fn bytes(&self) -> usize {
        size_of::<Request>() + self.request.call.args.bytes.len()
    }
}

/// Sorts events by their names, roughly.
#[inline]
pub(crate) fn kind_of(event: &str) -> u8 {
    let last = event.as_bytes().last_chunk().map_or(0, |&last| u64::from_le_bytes(last));
    ((loom_pages::first_word(event.as_bytes()) ^ last.rotate_left(29)).wrapping_mul(0x9e37_79b9_7f4a_7c15) >> 56) as u8
}
