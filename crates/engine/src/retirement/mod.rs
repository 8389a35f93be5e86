//! The end of a shard.
//!
//! Moves first take all that it owns, with the retry records, follow-ups, outputs and forwarding addresses. Then:
//!
//! 1. It *closes*, once it has no part in any event or move. That is logged, and it never takes a subtree again.
//! 2. It bequeaths its map and its reliances to the root shard, which logs that it has *retired*.
//! 3. Gossip tells of that. Its replicas erase themselves, and every route to it leads to the root shard instead.
//!
//! A closed shard has no decision and no intent, and can get none. So whoever knows that it has retired knows its answers too:
//! each of its attempts has aborted, and it has confirmed each decision.

mod closing;
mod retired;

pub(crate) use self::closing::Closing;
use self::retired::RetiredTable;
pub use self::retired::read_retired;
use crate::state::{Committed, Damaged};

pub(crate) struct Retirement {
    /// Once this shard has closed.
    pub(crate) closing: Option<Closing>,
    /// It is empty in any shard but the root.
    pub(crate) table: RetiredTable,
}

impl Retirement {
    pub(crate) fn load(committed: &dyn Committed) -> Result<Self, Damaged> {
        Ok(Self { closing: Closing::load(committed)?, table: RetiredTable::load(committed)? })
    }
}
