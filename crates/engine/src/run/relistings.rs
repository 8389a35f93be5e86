//! Tells the walk that lists older contexts when the changes that owners have sent to the directory of names have arrived.
//!
//! Each shard answers for its own piece of a subtree, from what it has committed, and names the pieces that others have. So a move
//! hides no follow-up: whichever shard has its sender is asked by the address.

use loom_protocol::Path;
use serde::{Deserialize, Serialize};

use super::{Run, Scope};
use crate::background::{TimerEntry, has_relisting_by};
use crate::state::Damaged;
use crate::txn::Participant;

/// What one shard's piece of a subtree is waited for. The numbers are readings of the shard's clock. Part of the stored format.
#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
pub enum Relistings {
    /// The shard has not been asked yet.
    #[default]
    Unknown,
    /// Events that were prepared there by this time may be decided elsewhere, and have yet to send their follow-ups.
    Prepared(u64),
    /// Some that were sent by this time are under way.
    Sent(u64),
    /// All have arrived that were sent before the first question. These subtrees are on other shards.
    Arrived(Vec<Path>),
}

impl Scope {
    /// How far the changes of the directory of names have come, which were sent from this address or from beneath it.
    pub fn relistings_after(&self, earlier: &Relistings) -> Relistings {
        let (mut run, slot) = self.own_page();
        let top = run.state.pages[slot].path.clone();
        run.relistings_after(&top, earlier).unwrap_or_else(|damaged| run.fail(damaged.to_string()))
    }
}

impl Run {
    fn relistings_after(&mut self, top: &Path, earlier: &Relistings) -> Result<Relistings, Damaged> {
        let (now, piece) = (self.state.totals.clock, self.state.map.subtree(top));
        let sent_by = if let Relistings::Sent(clock) = *earlier {
            clock
        } else {
            let prepared_by = if let Relistings::Prepared(clock) = *earlier { clock } else { now };
            if Participant::may_send(&*self.state.committed, &piece, prepared_by)? {
                return Ok(Relistings::Prepared(prepared_by));
            }
            now
        };
        if self.state.log.last_remainder > self.state.log.committed {
            return Ok(Relistings::Sent(sent_by));
        }
        for sender in TimerEntry::senders(&*self.state.committed)?.iter().filter(|it| piece.covers(it.as_str())) {
            let slot = self.enter(sender).ok();
            if slot.is_none_or(|slot| has_relisting_by(self.state.records(slot), sent_by)) {
                return Ok(Relistings::Sent(sent_by));
            }
        }
        Ok(Relistings::Arrived(piece.holes.into_iter().map(|hole| hole.prefix).collect()))
    }
}
