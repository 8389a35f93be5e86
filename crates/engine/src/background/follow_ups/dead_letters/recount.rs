//! Counts a shard's dead letters anew from their senders' pages, while the shard serves.
//!
//! That is done for a count that is not [exact](crate::records::LetterCount::is_exact), as after an upgrade.

use loom_protocol::Path;
use loom_units::HashMap;

use super::sender_of_index_page;
use crate::core::Core;
use crate::records::DeadLetterTally;
use crate::scheduling::time_slice::SLICE;
use crate::state::Scan;
use crate::state::layout::DEAD_LETTER_PAGES;

const SENDERS_PER_TURN: usize = 256;

#[derive(Default)]
pub(super) struct Recount {
    /// Over the index, which names every sender that has letters.
    scan: Option<Scan>,
    /// The sender whose page is being loaded, and how often that has been waited for.
    loading: Option<(Path, u8)>,
    counted: HashMap<Path, u64>,
}

pub(super) enum Progress {
    /// It must wait for a commit, a page or a move.
    Waiting,
    HasMore,
    Counted(u64),
}

impl Recount {
    pub(super) fn note_tally(&mut self, sender: &Path, count: u64) {
        self.counted.insert(sender.clone(), count);
    }

    /// Does a turn's share.
    pub(super) fn advance(&mut self, core: &mut Core) -> Progress {
        let scan = self.scan.get_or_insert_with(|| Scan::new(&core.state, DEAD_LETTER_PAGES.into()));
        if !scan.is_ready(&core.state) {
            return Progress::Waiting;
        }
        let (slice, state) = (core.time_slice(SLICE), &mut *core.state);
        for _ in (0..SENDERS_PER_TURN).take_while(|_| !slice.is_over()) {
            let mut listed = std::iter::from_fn(|| scan.next(state)).filter_map(|page| sender_of_index_page(&page));
            let Some((sender, mut loads)) = self.loading.take().or_else(|| Some((listed.next()?, 0))) else {
                // The count that an arriving subtree brings may be no more exact.
                let is_whole = state.arriving.is_empty();
                return if is_whole { Progress::Counted(self.counted.values().sum()) } else { Progress::Waiting };
            };
            let Ok(slot) = state.open_or_load(&sender, &mut loads) else {
                self.loading = Some((sender, loads));
                return Progress::Waiting;
            };
            self.counted.insert(sender, slot.map_or(0, |slot| DeadLetterTally::of(state.records(slot)).count));
        }
        Progress::HasMore
    }
}
