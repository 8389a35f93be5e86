//! A leader that has started cold builds its busy pages in side jobs, while it serves.
//!
//! In the order of their keys, neighbours share their directories and blocks, and the waits for their runs overlap. So that takes
//! a fraction of what the lane would, one event at a time. Each page that the engine had to build itself pays for some more, so a
//! quiet shard builds next to nothing, and a busy one all that it has lately written.

use std::collections::VecDeque;
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};

use loom_units::{HashMap, HashSet, table_hash};

use super::{Limits, WarmPage};
use crate::pages::{Key, Slice};
use crate::segments::Segments;
use crate::side_job::Pending;
use crate::{Pages, Reader};

const PAGES_PER_MISS: usize = 256;
/// All but one [give way](crate::disk::SideJob::gives_way), and so use only the cores that the node's lanes leave.
const BUILDERS: usize = 4;
/// The lane gathers a slice's runs in one go. It has so many times [`Limits::many_pages`].
const SLICE_LENGTH: usize = 4;

/// What the lane and the builders pass to each other. A busy lane has long turns, so a builder must not need one for each slice.
#[derive(Default)]
struct Bench {
    slices: VecDeque<Slice>,
    built: Vec<(Key, WarmPage)>,
    /// The memory that is left for pages.
    room: usize,
}

pub(super) struct Preload {
    is_wanted: fn(&[u8]) -> bool,
    /// The hashes of the pages that the engine has taken, built or written to.
    touched: HashSet<u64>,
    misses: usize,
    plan: Plan,
    /// How many pages the builders have been given.
    begun: usize,
    bench: Arc<Mutex<Bench>>,
    builders: [Option<Pending<()>>; BUILDERS],
    built: HashMap<Key, WarmPage>,
    bytes: usize,
}

enum Plan {
    Unneeded,
    Listing(Option<Pending<Vec<Key>>>),
    Building(std::vec::IntoIter<Key>),
}

impl Preload {
    pub(super) fn new(is_wanted: fn(&[u8]) -> bool) -> Self {
        let (touched, bench, builders, built) = Default::default();
        Self { is_wanted, touched, misses: 0, plan: Plan::Unneeded, begun: 0, bench, builders, built, bytes: 0 }
    }

    pub(super) fn bytes(&self) -> usize {
        self.bytes
    }

    pub(super) fn has(&self, key: &[u8]) -> bool {
        self.built.contains_key(key)
    }

    pub(super) fn take(&mut self, key: &[u8]) -> Option<WarmPage> {
        let page = self.withdraw(key);
        self.misses += usize::from(page.is_none());
        page
    }

    pub(super) fn withdraw(&mut self, key: &[u8]) -> Option<WarmPage> {
        let is_first = (self.is_wanted)(key) && self.touched.insert(table_hash(key));
        if !is_first && self.built.is_empty() {
            return None;
        }
        self.built.remove(key).inspect(|page| self.bytes -= page.cells.bytes())
    }

    /// Takes what has been built, and gathers one more slice. Returns how many pages it has taken, and whether to call again at once.
    pub(super) fn poll(
        &mut self,
        served: &Pages,
        limits: Limits,
        is_inherited: impl Fn(&[u8]) -> bool,
    ) -> (usize, bool) {
        let keys = match &mut self.plan {
            Plan::Unneeded if self.misses >= limits.many_pages => {
                self.plan = Plan::Listing(Some(served.list_recent(self.is_wanted, limits.recent_weight)));
                return (0, false);
            }
            Plan::Unneeded => return (0, false),
            Plan::Listing(listing) => {
                let Some(keys) = Pending::take_from(listing) else { return (0, false) };
                self.plan = Plan::Building(keys.into_iter());
                return (0, true);
            }
            Plan::Building(keys) => keys,
        };
        self.builders.iter_mut().for_each(|builder| _ = Pending::take_from(builder));
        let (before, mut bench) = (self.built.len(), lock(&self.bench));
        for (key, page) in bench.built.drain(..).filter(|(key, _)| !self.touched.contains(&table_hash(key))) {
            self.bytes += page.cells.bytes();
            self.built.insert(key, page);
        }
        bench.room = limits.max_bytes.saturating_sub(self.bytes);
        let is_paid = self.begun < self.misses * PAGES_PER_MISS;
        let (mut waiting, gathers) =
            (bench.slices.len(), keys.len() > 0 && is_paid && bench.room > 0 && bench.slices.len() < BUILDERS);
        drop(bench);
        if gathers {
            let is_needed = |key: &Key| !self.touched.contains(&table_hash(key)) && !is_inherited(key);
            let slice = served.gather(keys.take(SLICE_LENGTH * limits.many_pages).filter(is_needed).collect());
            self.begun += slice.pages.len();
            lock(&self.bench).slices.push_back(slice);
            waiting += 1;
        }
        for (nth, builder) in self.builders.iter_mut().enumerate().filter(|(_, it)| it.is_none()).take(waiting) {
            let bench = self.bench.clone();
            *builder = Some(served.submit(nth > 0, move |reader, is_wanted| build(&bench, reader, is_wanted)));
        }
        (self.built.len() - before, gathers)
    }
}

/// Builds slices until there is none. It leaves out the pages that it can't read, or has no room for.
fn build(bench: &Mutex<Bench>, reader: &dyn Reader, is_wanted: &dyn Fn() -> bool) {
    while is_wanted() {
        let Some(Slice { pages, mut segments }) = lock(bench).slices.pop_front() else { return };
        let (mut built, room, mut bytes) = (Vec::with_capacity(pages.len()), lock(bench).room / BUILDERS, 0);
        for (key, runs, needs_segments) in pages {
            let segments = if needs_segments { &mut segments } else { &mut Segments::default() };
            if bytes < room
                && let Ok(page) = segments.build_page(reader, &key, &runs)
            {
                bytes += page.cells.bytes();
                built.push((key, page));
            }
        }
        let mut bench = lock(bench);
        bench.room = bench.room.saturating_sub(bytes);
        bench.built.append(&mut built);
    }
}

fn lock(bench: &Mutex<Bench>) -> MutexGuard<'_, Bench> {
    bench.lock().unwrap_or_else(PoisonError::into_inner)
}
