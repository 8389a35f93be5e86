//! Keeps the second half of a context's room for pending follow-ups from the players who have most there.
//!
//! Callers are counted only while a context is past half, so that no other pays for it, and only in the leader's memory. A new
//! leader gives each caller a share again, but one that is as small as the room has become.

use loom_pages::Cells;
use loom_protocol::Path;
use loom_units::HashMap;

use super::layout::{FOLLOW_UP, FOLLOW_UP_COUNT, read_counter};
use super::{Slot, State};
use crate::fair_share::fair_share;
use crate::limits;
use crate::records::Pending;

/// A number of follow-ups, and their bytes.
type Amount = [u64; 2];

const ROOM: Amount = [limits::PENDING_FOLLOW_UPS as u64, limits::PENDING_FOLLOW_UP_BYTES as u64];
const LEAST_SHARE: Amount = [4, 4 << 10];

/// For each crowded context, what each caller's pending follow-ups have grown by since it became so.
#[derive(Default)]
pub(super) struct Crowds(HashMap<Path, HashMap<u64, Amount>>);

/// All that is pending, if it takes over half of the room.
fn crowd(cells: &Cells) -> Option<Amount> {
    if cells.bytes() as u64 <= ROOM[0] / 2 {
        return None;
    }
    let count = read_counter(cells.get(FOLLOW_UP_COUNT)).unwrap_or(0).max(0) as u64;
    let may_be_large = cells.bytes() as u64 > ROOM[1] / 2;
    let bytes = if may_be_large { cells.bytes_between(FOLLOW_UP, FOLLOW_UP_COUNT) as u64 } else { 0 };
    (count > ROOM[0] / 2 || bytes > ROOM[1] / 2).then_some([count, bytes])
}

impl State {
    /// The follow-up in the cell `key` has just been stored, or is about to end: `change` adds or subtracts.
    pub(crate) fn count_in_crowd(&mut self, slot: Slot, key: &[u8], change: fn(u64, u64) -> u64) {
        let (page, crowds) = (&self.pages[slot], &mut self.crowds.0);
        let Some(cell) = crowd(&page.cells).and_then(|_| page.cells.get(key)) else {
            if !crowds.is_empty() {
                crowds.retain(|path, _| *path != page.path && self.map.owns(path));
            }
            return;
        };
        let Some(Pending { caller, .. }) = self.log.damage.read(cell) else { return };
        let callers = crowds.entry(page.path.clone()).or_default();
        let [count, bytes] = callers.remove(&caller).unwrap_or_default();
        if change(count, 1) > 0 {
            callers.insert(caller, [change(count, 1), change(bytes, cell.len() as u64)]);
        }
    }

    /// Whether the caller with this digest has more than its share of the context's pending follow-ups.
    pub(crate) fn crowds_others_out(&self, slot: Slot, caller: u64) -> bool {
        let page = &self.pages[slot];
        let Some(own) = self.crowds.0.get(&page.path).and_then(|callers| callers.get(&caller)) else { return false };
        crowd(&page.cells)
            .is_some_and(|all| (0..2).any(|it| own[it] > fair_share(ROOM[it], LEAST_SHARE[it], all[it], ROOM[it])))
    }
}
