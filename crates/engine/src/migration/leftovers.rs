//! Drops the map's entries for addresses that once passed through this shard, and have no context any more.
//!
//! A holder is usually told with `Absorbed`, but a change of leader can lose that. So it also asks, a few entries at a time.
//! Only the address's present owner answers, and only after a commit, which shows that it owned the address after the question.

use std::time::Duration;

use loom_protocol::Path;
use loom_units::Moment;

use crate::core::Core;
use crate::message::{BetweenShards, LeftoverQuery};

const ASK_EVERY: Duration = Duration::from_secs(60);
const ENTRIES_AT_ONCE: usize = 64;
/// A question that has not found the owner by then is asked again in the next round.
const HOPS: u8 = 8;

pub(crate) struct Leftovers {
    ask_at: Moment,
    last_asked: Option<Path>,
}

impl Leftovers {
    pub(crate) fn new(now: Moment) -> Self {
        Self { ask_at: now + ASK_EVERY, last_asked: None }
    }

    pub(crate) fn tick(&mut self, core: &mut Core) {
        if core.now.moment < self.ask_at {
            return;
        }
        self.ask_at = core.now.moment + ASK_EVERY;
        let entries: Vec<_> =
            core.state.map.leftovers_after(self.last_asked.as_ref()).take(ENTRIES_AT_ONCE).cloned().collect();
        self.last_asked = entries.get(ENTRIES_AT_ONCE - 1).map(|entry| entry.prefix.clone());
        for entry in entries {
            let query = LeftoverQuery { asker: core.shard, entry, hops_left: HOPS };
            core.outbox.to_shard(query.entry.shard, BetweenShards::QueryLeftover(Box::new(query)));
        }
    }

    pub(crate) fn handle_query(core: &mut Core, query: LeftoverQuery) {
        let path = &query.entry.prefix;
        let draw = core.now.moment.0 >> 20;
        let Some(route) = core.state.map.redirect(path, draw).cloned() else { return };
        if route.shard != core.shard {
            let Some(hops_left) = query.hops_left.checked_sub(1) else { return };
            core.outbox
                .to_shard(route.shard, BetweenShards::QueryLeftover(Box::new(LeftoverQuery { hops_left, ..query })));
        } else if route.prefix != *path && core.state.is_vacant(path, &mut 0) == Some(true) {
            core.outbox.to_shard_after_commit(query.asker, BetweenShards::Absorbed(Box::new((query.entry, route))));
        }
    }
}
