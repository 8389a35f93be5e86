//! Takes a rejection to a sender that has changed owner.
//!
//! Such a *return* is a follow-up in the cell of the one that was rejected. So all that waits for that one to end waits until
//! its sender has been told, and the sender hears of rejections in the order of its sendings.

use crate::records::{Pending, RETURNED, Records, Undelivered, split_key};

fn is_return(page: Records<'_>, cell: &[u8]) -> bool {
    page.damage.read::<Pending>(cell).is_some_and(|pending| pending.is_return_in_place())
}

/// Whether the cell `key` still has the follow-up that was `rejected`.
pub(crate) fn awaits_report(page: Records<'_>, key: &[u8], rejected: &Undelivered) -> bool {
    page.get(key).is_some_and(|cell| rejected.event == RETURNED || !is_return(page, cell))
}

/// Whether a return is at the head of the queue of the cell `key`.
pub(crate) fn is_behind_a_return(page: Records<'_>, key: &[u8]) -> bool {
    page.scan(split_key(key).0).next().is_some_and(|(first, cell)| first != key && is_return(page, cell))
}
