//! Looks through a shard for the contexts that have a name, a little at a time. Unlike the directory of names, this costs events
//! nothing and finds any kind, but it reads the key of every page. So only operators may ask for it.

use std::collections::BTreeMap;

use compact_str::CompactString;
use loom_protocol::Path;
use serde::{Deserialize, Serialize};

use crate::addressee::Journey;
use crate::scheduling::time_slice::TimeSlice;
use crate::state::layout::{EXISTS, FORWARDING, Key, OwnPage, identity_of, parse_page_key};
use crate::state::{Page, Scan, Slot, State};

/// The clock is read once for so many pages.
const PAGES_AT_ONCE: usize = 256;
/// Bounds a step on a lane that has no clock.
const ROUNDS_IN_A_STEP: usize = 16;

/// What to look for.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Sought {
    /// How its path ends: `:name`, or `/kind:name`.
    pub ending: CompactString,
    /// The search ends once it has found more than this.
    pub limit: usize,
}

/// Tells two contexts of one name from one that was seen before and after it changed owner.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Sighting {
    /// The same wherever the context goes, or 0 if it has none.
    pub identity: u64,
    /// Rises with each change of owner.
    pub leg: Option<u64>,
}

/// A search of one shard, in one term.
pub struct Search {
    sought: Sought,
    /// Resident pages come first. One that is evicted meanwhile is then in the store.
    next_slot: Slot,
    stored: Option<Scan>,
    /// An address with that name whose page could not be read yet, and how often that had to come from the disk.
    candidate: Option<(Path, u8)>,
    map_version: Option<u32>,
    /// Each context was at its path at some moment of the search.
    pub found: BTreeMap<Path, Sighting>,
    /// Whether one may have slipped past, by changing owner or shard.
    pub is_doubtful: bool,
}

impl Search {
    /// One that has looked at nothing yet.
    pub fn new(sought: Sought) -> Self {
        let (stored, candidate, map_version, found) = Default::default();
        Self { sought, next_slot: 0, stored, candidate, map_version, found, is_doubtful: false }
    }

    /// Returns whether it has ended.
    pub(crate) fn step(&mut self, state: &mut State, slice: TimeSlice) -> bool {
        self.is_doubtful |= *self.map_version.get_or_insert(state.map.version) != state.map.version;
        for page in 1..=PAGES_AT_ONCE * ROUNDS_IN_A_STEP {
            if let Some((path, mut loads)) = self.candidate.take()
                && !self.examine(state, &path, &mut loads)
            {
                self.candidate = Some((path, loads));
                return false;
            }
            if self.found.len() > self.sought.limit || !self.look_at_next_page(state) {
                return true;
            } else if page.is_multiple_of(PAGES_AT_ONCE) && slice.is_over() {
                break;
            }
        }
        false
    }

    /// False if the page is on its way from the disk, or an event that has not been resolved here may be bringing the context.
    fn examine(&mut self, state: &mut State, path: &Path, loads: &mut u8) -> bool {
        let Ok(slot) = state.open_or_load(path, loads) else { return false };
        let Some(slot) = slot else { return true };
        let (cells, locks) = (state.records(slot), &state.pages[slot].locks);
        self.is_doubtful |= cells.get(FORWARDING).is_some();
        if cells.get(EXISTS).is_none() {
            return locks.is_empty();
        }
        let sighting =
            Sighting { identity: identity_of(&cells), leg: Journey::so_far(cells).map(|journey| journey.leg) };
        self.found.insert(path.clone(), sighting);
        true
    }

    /// False if there is none.
    fn look_at_next_page(&mut self, state: &mut State) -> bool {
        let ending = self.sought.ending.as_str();
        let address = if self.stored.is_none() && self.next_slot < state.pages.end() {
            self.next_slot += 1;
            let page = state.pages.get(self.next_slot - 1);
            page.and_then(Page::address).filter(|path| path.as_str().ends_with(ending)).cloned()
        } else {
            let scan = self.stored.get_or_insert_with(|| Scan::new(state, Key::from_slice(b"/")));
            let Some(key) = scan.next(state) else { return false };
            let path = OwnPage::of(&key).and_then(|page| page.key().strip_suffix(b"/"));
            let is_it = path.is_some_and(|path| path.ends_with(ending.as_bytes()));
            is_it.then(|| parse_page_key(&key)).flatten().map(|(path, _)| path)
        };
        self.candidate = address.map(|path| (path, 0));
        true
    }
}
