//! *Eras* prove that an address changed hands before a follow-up was sent, with no clock.
//!
//! Only the root shard begins an era, when a shard asks it to. A follow-up notes the latest era that its shard has heard of. An
//! address that ceases to stand for a context is marked, and the mark is later given an era that began after it. If the follow-up's
//! era is no earlier, then the change, that era's beginning and the sending came in this order.
//!
//! So an [unbound](crate::addressee::Unbound) follow-up is for whoever has its address, if no change lacks that proof. Time only
//! decides how soon a proof exists, and so how many are rejected.

use loom_pages::Write;

use super::State;
use super::layout::{ERAS, SHARD_PAGE, encode};
use crate::addressee::{Era, Eras};

impl State {
    /// An era that has begun. The shards of a standalone world have a common clock, which serves for that.
    #[inline]
    pub(crate) fn known_era(&self) -> Era {
        if self.handovers.is_some() { Era(self.totals.clock) } else { self.eras.known }
    }

    /// This need not be logged: an earlier era only proves less.
    pub(crate) fn hear_of_era(&mut self, era: Era) {
        self.eras.known = self.eras.known.max(era);
        self.advance_clock(era.0);
    }

    /// Takes the later of each of its eras and of these, and logs them if any is new to the log.
    pub(crate) fn raise_eras(&mut self, other: Eras) {
        self.hear_of_era(other.known);
        self.eras.forgotten = self.eras.forgotten.max(other.forgotten);
        self.eras.restored = self.eras.restored.max(other.restored);
        if std::mem::replace(&mut self.logged_eras, self.eras) != self.eras {
            self.log.write_table(SHARD_PAGE, Write::Put(ERAS, &encode(&self.eras)));
        }
    }
}
