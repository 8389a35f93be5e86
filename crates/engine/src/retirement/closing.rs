//! A closed shard's side of its retirement. Its map no longer changes, so any of its leaders can send it from the start.

use std::time::Duration;

use loom_pages::Write;
use loom_protocol::Path;
use loom_units::Moment;

use crate::core::Core;
use crate::message::{Bequest, BetweenShards};
use crate::state::layout::{SHARD_CLOSED, SHARD_PAGE};
use crate::state::{Committed, Damaged, Log, Reliances, read_table};

const RESEND_AFTER: Duration = Duration::from_millis(500);
const ROUTES_AT_ONCE: usize = 256;

#[derive(Default)]
pub(crate) struct Closing {
    /// The batch that has closed the shard, if that was in this term.
    closed_in: u64,
    /// The root shard has committed the entries up to this one.
    inherited: Option<Path>,
    send_at: Moment,
}

impl Closing {
    pub(crate) fn load(committed: &dyn Committed) -> Result<Option<Self>, Damaged> {
        Ok(read_table(committed, SHARD_PAGE)?.get(SHARD_CLOSED).map(|_| Self::default()))
    }

    pub(crate) fn begin(log: &mut Log) -> Self {
        log.write_table(SHARD_PAGE, Write::Put(SHARD_CLOSED, &[]));
        Self { closed_in: log.open(), ..Self::default() }
    }

    pub(crate) fn handle_inherited(&mut self, last: Path) {
        if self.inherited.as_ref() < Some(&last) {
            (self.inherited, self.send_at) = (Some(last), Moment::default());
        }
    }

    /// Sends the next part of the bequest if that is due. The last is repeated until the shard is erased.
    pub(crate) fn bequeath(&mut self, core: &mut Core, reliances: &Reliances) {
        let root = core.routes.borrow().root;
        let is_due = core.state.log.committed >= self.closed_in && core.now.moment >= self.send_at;
        let Some(root) = root.filter(|_| is_due) else { return };
        self.send_at = core.now.moment + RESEND_AFTER;
        let routes = Vec::from_iter(core.state.map.routes_after(self.inherited.as_ref()).take(ROUTES_AT_ONCE).cloned());
        assert!(routes.iter().all(|route| route.shard != core.shard), "a closed shard owns nothing");
        let reliances = reliances.all().filter(|_| routes.is_empty()).map(|(_, shard, commit)| (shard, commit));
        let mut reliances = Vec::from_iter(reliances);
        reliances.sort_unstable();
        core.outbox.to_shard(root, BetweenShards::Bequest(Box::new(Bequest { routes, reliances })));
    }
}
