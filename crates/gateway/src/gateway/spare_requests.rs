//! The requests of answered calls, kept so that the next calls are read into their memory.

use std::rc::Rc;

use loom_engine::{Purpose, Request, RequestId};
use loom_pages::prefetch;
use loom_protocol::{Call, Caller, Role};

/// More than a full lane answers in one period.
const MAX_KEPT: usize = 4096;
/// A request is not kept if its target, event and arguments take more than this.
const MAX_BYTES: usize = 512;
/// A request is fetched into the cache so many calls before its turn.
const LOOKAHEAD: usize = 4;

#[derive(Default)]
pub(super) struct SpareRequests(Vec<Rc<Request>>);

/// Whether the request's memory is worth keeping. That is asked as its call comes, since by the end it has left the cache.
#[inline]
pub(super) fn is_reusable(Request { call, .. }: &Request) -> bool {
    call.args.bytes.capacity() + call.to.as_str().len() + call.event.len() <= MAX_BYTES
}

impl SpareRequests {
    /// Takes [reusable](is_reusable) requests. An engine may still have some of them.
    #[inline]
    pub(super) fn put(&mut self, requests: impl Iterator<Item = Rc<Request>>) {
        self.0.extend(requests);
        self.0.truncate(MAX_KEPT);
    }

    /// A request of which each field must be overwritten.
    #[inline]
    pub(super) fn take(&mut self) -> Rc<Request> {
        if let Some([later, .., next, _]) = self.0.last_chunk::<LOOKAHEAD>() {
            prefetch(&**later);
            next.call.args.bytes.first().into_iter().for_each(prefetch);
        }
        self.0.pop().unwrap_or_else(blank)
    }
}

#[cold]
fn blank() -> Rc<Request> {
    Rc::new(Request {
        id: RequestId::default(),
        purpose: Purpose::Event,
        caller: Caller::new("", Role::Player),
        call: Call::default(),
        home: None,
        after: None,
        arrived_ms: 0,
        number: None,
    })
}
