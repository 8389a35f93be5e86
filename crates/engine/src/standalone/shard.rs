//! One shard of a standalone world: an engine, and pages in memory to which it commits at once.

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::ops::Bound;
use std::rc::Rc;
use std::time::Duration;

use loom_protocol::Path;
use loom_units::{Moment, Now};

use crate::background::TimerEntry;
use crate::engine::{Engine, Settings};
use crate::routes::Route;
use crate::state::{Committed, Damaged, Handovers, Layout, Subtree};

/// The most turns in which an idle engine makes up for lost time. With [`TURNS_IN_A_WINDOW`] they span several retry
/// windows, after which it has forgotten all that it ever will.
const MAX_MISSED_TURNS: usize = 128;
const TURNS_IN_A_WINDOW: u32 = 16;
/// An engine that asks for its next turn sooner than this is in the middle of something.
const IDLE_PAUSE: Duration = Duration::from_secs(1);

pub(super) struct Shard {
    pub(super) engine: Engine,
    pub(super) pages: Pages,
    /// When the engine wants its next turn.
    pub(super) deadline: Moment,
    /// Its entry in the world's list of timers.
    pub(super) next_timer: Option<TimerEntry>,
}

#[derive(Clone, Default)]
pub(super) struct Pages(pub(super) Rc<RefCell<BTreeMap<Vec<u8>, Vec<u8>>>>);

impl Committed for Pages {
    fn read(&self, page: &[u8]) -> Result<Vec<u8>, Damaged> {
        Ok(self.0.borrow().get(page).cloned().unwrap_or_default())
    }

    fn keys(&self, prefix: &[u8], after: Option<&[u8]>, limit: usize) -> Result<Vec<Vec<u8>>, Damaged> {
        let pages = self.0.borrow();
        let keys = pages.range::<[u8], _>((after.map_or(Bound::Included(prefix), Bound::Excluded), Bound::Unbounded));
        Ok(keys.map(|(key, _)| key).take_while(|key| key.starts_with(prefix)).take(limit).cloned().collect())
    }
}

impl Shard {
    pub(super) fn open(now: Now, settings: Settings, layout: Layout) -> Self {
        let pages = Pages::default();
        let mut engine = Engine::open(now, settings, Box::new(pages.clone())).expect("an empty store can be read");
        engine.parts.core.state.handovers = Some(Handovers::new(layout));
        engine.parts.background.timers.pause();
        engine.parts.background.tasks.ignore_concurrency();
        engine.parts.background.follow_ups.lift_bounds();
        Self { engine, pages, deadline: now.moment, next_timer: None }
    }

    /// Has the engine work and commit. Returns whether it has more to do at once.
    pub(super) fn turn(&mut self, now: Now) -> bool {
        self.deadline = self.engine.work(now, true);
        let commits = self.engine.unsealed().is_some();
        if commits {
            self.commit();
        }
        commits || self.deadline <= now.moment
    }

    /// Gives an idle engine the turns that it has missed. All that it does in them is forget what is old, which nobody
    /// can see until the shard is next used. So time passes at no cost for thousands of idle shards.
    pub(super) fn catch_up(&mut self, now: Now) {
        for _ in 0..MAX_MISSED_TURNS {
            let last = self.engine.parts.core.now;
            let mut pause = (self.deadline.max(last.moment) - last.moment).max(Duration::from_millis(1));
            if pause >= IDLE_PAUSE {
                pause = pause.max(self.engine.parts.core.retry_window / TURNS_IN_A_WINDOW);
            }
            if last.moment + pause >= now.moment {
                return;
            }
            let unix_ms = now.unix_ms.min(last.unix_ms + pause.as_millis() as u64);
            self.turn(Now { moment: last.moment + pause, unix_ms });
        }
        // The rest is skipped, or the next call would go on from here, and might fire a timer at a time that is past.
        self.engine.parts.core.set_time(now);
    }

    /// Gives `path` away if it belongs to another shard.
    pub(super) fn check_ownership(&mut self, path: &Path) {
        self.engine.parts.core.state.keep_to_layout(path);
    }

    /// The subtrees that it has given away since the last call, each with the path within it that was wanted.
    pub(super) fn take_handovers(&mut self) -> Vec<(Route, Path)> {
        self.engine.parts.core.state.handovers.as_mut().map(Handovers::take).unwrap_or_default()
    }

    /// Takes over a subtree that has no pages yet.
    pub(super) fn take_over(&mut self, route: Route) {
        let state = &mut *self.engine.parts.core.state;
        state.advance_clock(route.epoch);
        state.map.take(&Subtree::whole(route.prefix.clone()), route.epoch, &mut state.log);
        self.engine.parts.core.routes.borrow_mut().learn(route);
    }

    fn commit(&mut self) {
        let batch = self.engine.seal(true);
        let mut pages = self.pages.0.borrow_mut();
        for (key, run) in loom_pages::runs(&batch).flatten() {
            let page = pages.entry(key.to_vec()).or_default();
            if page.capacity() - page.len() < run.len() {
                *page = loom_pages::fold(&[page]).expect("the engine wrote it");
                page.reserve(page.len() + run.len());
            }
            page.extend_from_slice(run);
        }
        self.engine.handle_commit();
        self.engine.handle_checkpoint(self.engine.parts.core.state.log.committed);
    }
}
