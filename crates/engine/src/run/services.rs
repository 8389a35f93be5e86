//! What visits and feeds ask of a run.

use loom_protocol::{CallError, ErrorCode};

use super::{Interrupt, Scope};
use crate::background::follow_up_of_fact;
use crate::fact::{self, FactRecord};
use crate::limits;
use crate::message::{Failure, Writing};
use crate::records::FollowUp;
use crate::state::Usage;
use crate::state::layout::{self, TIMER, join};

impl Scope {
    /// Whether this context's timer `name` is set.
    pub fn has_timer(&self, name: &str) -> bool {
        let ((mut run, slot), key) = (self.own_page(), join(&[TIMER, name.as_bytes()]));
        run.read(slot, &key, Usage::Read).get(&key).is_some()
    }

    /// Like [`Self::begin_query`], for an address where no context need exist yet.
    pub fn begin_query_of_address(&self) {
        let (is_query, mut run) = (self.is_clients_call(), self.run());
        (run.footprint.is_query, run.footprint.writing) = (is_query, Writing::Never);
    }

    /// Adds MessagePack to the feed with this name, if the event commits. While the shard has no room for that feed, the event waits,
    /// unless the record `may_be_dropped`. It is then only counted.
    pub fn record(&self, feed: &str, data: &[u8], may_be_dropped: bool) {
        let (mut run, slot) = self.own_page();
        run.check_limit(data.len() <= limits::FACT_BYTES, "FACT_BYTES");
        let (event, context) = (&run.job.facts, run.state.pages[slot].path.as_str());
        let record = FactRecord { time_ms: event.time_ms, context, caller: &event.caller.subject, data };
        let mut emission = layout::encode(&(fact::MARK[0], fact::MARK[1], feed, record));
        if run.job.facts.replay.as_ref().is_some_and(|replay| replay.is_in_place()) {
            // It goes alone, so that it can be held at the border.
            let stamp = run.state.tick();
            drop(run);
            let FollowUp { to, method, args } =
                follow_up_of_fact(stamp, stamp, &emission[fact::MARK.len()..]).follow_up;
            return self.send(&to, &method, args.bytes, false);
        }
        if run.state.full_feeds.contains(feed) {
            if may_be_dropped {
                emission = layout::encode(&(fact::MARK[0], fact::MARK[1], feed));
            } else {
                let why = format!("the feed `{feed}` has yet to take the facts that this shard has for it");
                let error = CallError::new(ErrorCode::Unavailable, why);
                run.interrupt_unless_unwinding(Interrupt::Failed(Failure::Refused(error)));
            }
        }
        drop(run);
        self.emit(&emission);
    }

    /// Tells what this shard commits under its present leader from all else, even in a world that was restored or copied.
    pub fn reign(&self) -> u64 {
        self.run().state.reign
    }
}
