//! The shards that have let a question run out of time. Nothing waits for one of them until it has answered another in time.

use std::collections::BTreeMap;
use std::time::Duration;

use loom_units::{Moment, ShardId};

use super::send;
use crate::core::Core;
use crate::message::binding::{Binding, Inquiry, Tag};

/// A shard to which nothing has been sent for so long is forgotten. It may have retired.
const KEPT_FOR: Duration = Duration::from_secs(30);

#[derive(Default)]
pub(crate) struct Silence(BTreeMap<ShardId, Silent>);

struct Silent {
    wanted_at: Moment,
    /// The empty question whose answer would still be in time, and until when.
    probe: Option<(Tag, Moment)>,
}

impl Silence {
    pub(crate) fn insert(&mut self, now: Moment, shard: ShardId) {
        self.0.insert(shard, Silent { wanted_at: now, probe: None });
    }

    pub(crate) fn remove(&mut self, shard: ShardId) {
        self.0.remove(&shard);
    }

    /// Whether a question for this shard is to be left unasked.
    pub(crate) fn spares(&mut self, core: &Core, shard: ShardId) -> bool {
        self.0.get_mut(&shard).map(|silent| silent.wanted_at = core.now.moment).is_some() || core.silent.contains(shard)
    }

    pub(crate) fn note_answer(&mut self, from: ShardId, tag: Tag) {
        if self.0.get(&from).is_some_and(|silent| silent.probe.is_some_and(|(asked, _)| asked == tag)) {
            self.remove(from);
        }
    }

    pub(crate) fn tick(&mut self, core: &mut Core) {
        let now = core.now.moment;
        self.0.retain(|_, silent| now - silent.wanted_at < KEPT_FOR);
        for (&shard, silent) in self.0.iter_mut().filter(|(_, it)| it.probe.is_none_or(|(_, until)| now >= until)) {
            let tag = Tag { term: core.term, clock: core.state.tick().clock };
            silent.probe = Some((tag, now + core.commit_latency.attempt_timeout(0)));
            send(core, shard, Binding::Inquiry(Inquiry { tag, own: None, sendings: Vec::new() }));
        }
    }
}
