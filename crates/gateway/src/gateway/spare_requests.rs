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

impl SpareRequests {
    #[inline]
    pub(super) fn put(&mut self, request: Rc<Request>) {
        let is_small =
            request.call.args.bytes.capacity() + request.call.to.as_str().len() + request.call.event.len() <= MAX_BYTES;
        if self.0.len() < MAX_KEPT && is_small && Rc::strong_count(&request) == 1 {
            self.0.push(request);
        }
    }

    /// A request to which nothing else refers. Each of its fields must be overwritten.
    #[inline]
    pub(super) fn take(&mut self) -> Rc<Request> {
        if let Some([later, .., next, _]) = self.0.last_chunk::<LOOKAHEAD>() {
            prefetch(&**later);
            prefetch(&next.call.args.bytes[..]);
        }
        self.0.pop().unwrap_or_else(|| {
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
        })
    }
}
