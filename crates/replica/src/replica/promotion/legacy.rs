//! A leader that has handed over has every busy page built already. If it is soon asked to keep warm, it goes on with those.

use loom_store::WarmPage;
use loom_units::{LogIndex, Moment, Silence};

use crate::replica::Replica;

/// The pages of an engine that has stopped, each with its key, just as its committed batches have left them.
pub type LeftPages = Box<dyn Iterator<Item = (Box<[u8]>, WarmPage)> + Send>;

pub(in crate::replica) struct Legacy {
    /// The last entry of the term. All were applied while it served.
    as_of: LogIndex,
    until: Moment,
    pages: Option<LeftPages>,
}

impl Replica {
    /// The term has just ended by a handover.
    pub(in crate::replica) fn expect_legacy(&mut self, now: Moment) {
        self.drop_legacy();
        self.legacy = Some(Legacy { as_of: self.applied(), until: now + Silence::Stuck.after(), pages: None });
    }

    /// Takes the pages of the engine whose term has just ended. Unless they are of use, they are freed away from the lane.
    pub fn bequeath(&mut self, pages: LeftPages) {
        match self.legacy.as_mut().filter(|legacy| legacy.pages.is_none()) {
            Some(legacy) => legacy.pages = Some(pages),
            None => self.discard(pages),
        }
    }

    /// The pages, if the log after the saved manifest's cover has all that they lack, and the entry as of which they are.
    pub(super) fn take_legacy(&mut self) -> Option<(LogIndex, LeftPages)> {
        let covered = self.store.saved().covers.index;
        let legacy = self.legacy.as_mut().filter(|legacy| covered <= legacy.as_of);
        let taken = legacy.and_then(|legacy| Some((legacy.as_of, legacy.pages.take()?)));
        self.drop_legacy();
        taken
    }

    /// Frees pages that nobody has come for, and returns when to call again.
    pub(super) fn poll_legacy(&mut self, now: Moment) -> Moment {
        if self.legacy.as_ref().is_some_and(|legacy| now >= legacy.until) {
            self.drop_legacy();
        }
        self.legacy.as_ref().map_or(Moment::NEVER, |legacy| legacy.until)
    }

    pub(in crate::replica) fn drop_legacy(&mut self) {
        if let Some(pages) = self.legacy.take().and_then(|legacy| legacy.pages) {
            self.discard(pages);
        }
    }
}
