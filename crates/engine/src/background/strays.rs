//! Erases the pages of subtrees that this shard does not own: those that have moved away, and those whose move here has failed.
//!
//! The duty is logged no later than the batch that makes such pages, so it outlasts leaders.

use std::collections::BTreeMap;

use loom_pages::Write;
use loom_protocol::Path;

use crate::scheduling::time_slice::TimeSlice;
use crate::state::layout::{STRAYS_PAGE, page_key, parse_page_key};
use crate::state::{Damaged, Log, Scan, State, read_paths};

pub(crate) struct Strays {
    /// By the root of the subtree that each goes over.
    scans: BTreeMap<Path, Scan>,
}

impl Strays {
    pub(super) fn load(state: &State) -> Result<Self, Damaged> {
        let with_scan = |prefix: Path| (prefix.clone(), Scan::new(state, page_key(&prefix)));
        Ok(Self { scans: read_paths(&*state.committed, STRAYS_PAGE)?.into_iter().map(with_scan).collect() })
    }

    pub(crate) fn is_empty(&self) -> bool {
        self.scans.is_empty()
    }

    /// Whether [`Self::erase_some`] has something to do now.
    pub(crate) fn is_ready(&self, state: &State) -> bool {
        self.scans.values().any(|scan| scan.is_ready(state))
    }

    /// Pages of this subtree are about to be logged, though the shard may never own it.
    pub(crate) fn expect(prefix: &Path, log: &mut Log) {
        log.write_table(STRAYS_PAGE, Write::Put(prefix.as_str().as_bytes(), &[]));
    }

    /// Has all pages of this subtree erased that the shard does not own.
    pub(crate) fn add(&mut self, state: &mut State, prefix: &Path) {
        Self::expect(prefix, &mut state.log);
        self.scans.insert(prefix.clone(), Scan::new(state, page_key(prefix)));
    }

    /// Ends the logged duty, unless another move of this subtree still needs it.
    pub(crate) fn discharge(&self, state: &mut State, prefix: &Path) {
        if !self.scans.contains_key(prefix) && !state.arriving.values().any(|subtree| subtree.prefix == *prefix) {
            state.log.write_table(STRAYS_PAGE, Write::Remove(prefix.as_str().as_bytes()));
        }
    }

    /// Looks at up to so many pages.
    pub(crate) fn erase_some(&mut self, state: &mut State, pages: usize, slice: TimeSlice) {
        for _ in (0..pages).take_while(|_| !slice.is_over()) {
            let Some((prefix, scan)) = self.scans.iter_mut().find(|(_, scan)| scan.is_ready(state)) else { return };
            if let Some(key) = scan.next(state) {
                parse_page_key(&key).inspect(|(path, _)| state.erase_if_stray(path, &key));
            } else {
                let prefix = prefix.clone();
                self.scans.remove(&prefix);
                self.discharge(state, &prefix);
            }
        }
    }
}
