//! Keeps a forwarding address until the directory of names has heard that its context has left, however long that takes.
//!
//! Whoever goes by a name is sent to the old address until then. The directory is told by a follow-up of the address's owner, so
//! the sweep looks there. If another shard has the owner, it asks that one, and acts on the answer in its next pass.

use loom_layout::directory::bucket_of;
use loom_pages::Write;
use loom_protocol::Path;
use loom_units::{HashMap, Moment};

use super::follow_ups::forwarding::{date_of_first_departure, renewed_forwardings};
use crate::core::Core;
use crate::message::{BetweenShards, Departed};
use crate::records::{Pending, queue_key, split_key};
use crate::state::{Slot, Subtree};

/// The shard's clock is read so many times in a retry window.
const READINGS: u32 = 8;

pub(crate) struct Unheard {
    /// The addresses whose owners' shards have answered before this pass and within it, each with the date that was asked about.
    heard: HashMap<Path, u64>,
    heard_lately: HashMap<Path, u64>,
    /// The last reading of the clock but one. A busy owner always has something on its way, and only what it had then is overdue.
    overdue_up_to: u64,
    last_reading: (Moment, u64),
}

impl Unheard {
    pub(super) fn new(now: Moment, clock: u64) -> Self {
        Self {
            heard: HashMap::default(),
            heard_lately: HashMap::default(),
            overdue_up_to: clock,
            last_reading: (now, clock),
        }
    }

    pub(super) fn tick(&mut self, core: &Core) {
        if core.now.moment - self.last_reading.0 >= core.retry_window / READINGS {
            self.overdue_up_to = self.last_reading.1;
            self.last_reading = (core.now.moment, core.state.totals.clock);
        }
    }

    pub(super) fn begin_pass(&mut self) {
        self.heard = std::mem::take(&mut self.heard_lately);
    }

    /// The Unix ms before which the forwarding addresses at `slot` may be forgotten, if by their age that is `cutoff`.
    pub(super) fn cutoff_at(&self, core: &mut Core, slot: Slot, cutoff: u64) -> u64 {
        let Some(since_ms) = date_of_first_departure(core.state.records(slot)) else { return cutoff };
        let address = core.state.pages[slot].path.clone();
        // A standalone world delivers every follow-up before any time passes.
        let Some(owner) = address.parent().filter(|_| core.state.handovers.is_none()) else { return cutoff };
        let before_ms = core.now.unix_ms.saturating_sub((2 * core.retry_window / READINGS).as_millis() as u64);
        let allowed = if !core.state.map.owns(&owner) {
            let heard = self.heard.get(&address).map_or(0, |&before_ms| before_ms.min(cutoff));
            let query = Departed { asker: core.shard, address, before_ms, redirects: 1 };
            core.outbox.to_shard(core.likely_owner(&owner), BetweenShards::QueryRelisted(Box::new(query)));
            heard
        } else if self.is_overdue(core, &owner, &address, before_ms) {
            // Those whom the directory sends here until it hears need time to come.
            for (key, cell) in renewed_forwardings(core.state.records(slot), core.now.unix_ms) {
                if !core.state.log.is_full() {
                    core.state.write(slot, Write::Put(&key, &cell));
                }
            }
            core.note_activity();
            0
        } else {
            cutoff
        };
        if (allowed..cutoff).contains(&since_ms) {
            // The sweep must go on, though the shard is idle.
            core.note_activity();
        }
        allowed
    }

    /// `oldest_writer` gives the clock of the oldest intent that will change something in a subtree.
    pub(crate) fn handle_query(
        &self,
        core: &mut Core,
        oldest_writer: impl Fn(&Subtree) -> u64,
        mut query: Box<Departed>,
    ) {
        let Some(owner) = query.address.parent() else { return };
        if !core.state.map.owns(&owner) {
            if let Some(next) = core.next_hop(&owner, &mut query.redirects) {
                core.outbox.to_shard(next, BetweenShards::QueryRelisted(query));
            }
        } else if oldest_writer(&Subtree::whole(owner.clone())) > self.overdue_up_to
            && !self.is_overdue(core, &owner, &query.address, query.before_ms)
        {
            core.outbox.to_shard_after_commit(query.asker, BetweenShards::Relisted(query));
        }
    }

    pub(crate) fn handle_answer(&mut self, answer: Departed) {
        self.heard_lately.insert(answer.address, answer.before_ms);
    }

    /// Whether the `owner` of an address may still have something for the bucket of that name, from an event before that Unix ms.
    ///
    /// Such a follow-up has its event's date, as the forwarding address has, until it has waited so long that it is dated anew.
    fn is_overdue(&self, core: &mut Core, owner: &Path, address: &Path, before_ms: u64) -> bool {
        let Some(slot) = core.state.open_unless_frozen(owner) else { return true };
        let (page, queue) = (core.state.records(slot), queue_key(&bucket_of(address)));
        let mut waiting = page.read_all::<Pending>(&queue);
        waiting.any(|(key, pending)| split_key(key).1 <= self.overdue_up_to || pending.at < before_ms)
    }
}
