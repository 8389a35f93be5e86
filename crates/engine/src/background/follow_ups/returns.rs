//! Takes a rejection to a sender that has changed owner.
//!
//! Such a *return* is a follow-up in the cell of the one that was rejected. So all that waits for that one to end waits until
//! its sender has been told, and the sender hears of rejections in the order of its sendings.

use loom_pages::Cells;

use super::forwarding::Redirect;
use super::pending::{Pending, RETURNED, Undelivered, split_key};
use crate::addressee::Journey;

impl Pending {
    /// A follow-up that an earlier release has stored does not name its sender, so its return is queued at the former address.
    pub(super) fn is_return_in_place(&self) -> bool {
        self.follow_up.method == RETURNED && self.ties.sender.is_some()
    }

    /// Makes a return to the former address of the sender with this `id` fit the cell of the follow-up that was `rejected`.
    pub(crate) fn in_place_of(mut self, rejected: &Undelivered, id: u64) -> Self {
        let to = std::mem::replace(&mut self.follow_up.to, rejected.to.clone());
        self.redirect = Some(Redirect { to, journey: Journey { id, leg: 0 } });
        (self.ties.sender, self.ties.leg) = (Some(id), rejected.ties.leg);
        self
    }
}

fn is_return(cell: &[u8]) -> bool {
    Pending::decode(cell).is_ok_and(|pending| pending.is_return_in_place())
}

/// Whether the cell `key` still has the follow-up that was `rejected`.
pub(crate) fn awaits_report(cells: &Cells, key: &[u8], rejected: &Undelivered) -> bool {
    cells.get(key).is_some_and(|cell| rejected.event == RETURNED || !is_return(cell))
}

/// Whether a return is at the head of the queue of the cell `key`.
pub(crate) fn is_behind_a_return(cells: &Cells, key: &[u8]) -> bool {
    cells.scan(split_key(key).0).next().is_some_and(|(first, cell)| first != key && is_return(cell))
}
