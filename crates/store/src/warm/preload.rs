//! A leader that has started cold builds its busy pages in side jobs, while it serves.
//!
//! In the order of their keys, neighbours share their directories and blocks, and the waits for their runs overlap. So that takes
//! a fraction of what the lane would, one event at a time. Each page that the engine had to build itself pays for some more, so a
//! quiet shard builds next to nothing, and a busy one all that it has lately written.

use loom_units::{HashMap, HashSet, table_hash};

use super::{Limits, WarmPage};
use crate::Pages;
use crate::side_job::Pending;

const PAGES_PER_MISS: usize = 256;
/// All but one [give way](crate::disk::SideJob::gives_way), and so use only the cores that the node's lanes leave.
const JOBS: usize = 4;
/// The lane gathers a job's runs, so a job has at most so many pages.
const PAGES_PER_JOB: usize = 256;

pub(crate) type Key = Box<[u8]>;

pub(super) struct Preload {
    is_wanted: fn(&[u8]) -> bool,
    /// The hashes of the pages that the engine has taken, built or written to.
    touched: HashSet<u64>,
    misses: usize,
    plan: Plan,
    /// How many pages the jobs have been given.
    begun: usize,
    jobs: [Option<Pending<Vec<(Key, WarmPage)>>>; JOBS],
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
        let (touched, jobs, built) = Default::default();
        Self { is_wanted, touched, misses: 0, plan: Plan::Unneeded, begun: 0, jobs, built, bytes: 0 }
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
        if !(self.is_wanted)(key) || !self.touched.insert(table_hash(key)) && self.built.is_empty() {
            return None;
        }
        self.built.remove(key).inspect(|page| self.bytes -= page.cells.bytes())
    }

    /// Takes what has been built, and begins one more job. Returns how many pages it has taken, and whether it has begun one.
    pub(super) fn poll(
        &mut self,
        served: &Pages,
        limits: Limits,
        is_inherited: impl Fn(&[u8]) -> bool,
    ) -> (usize, bool) {
        let keys = match &mut self.plan {
            Plan::Unneeded if self.misses >= limits.many_pages => {
                self.plan = Plan::Listing(Some(served.list_recent(limits)));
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
        let before = self.built.len();
        for (key, page) in self.jobs.iter_mut().filter_map(Pending::take_from).flatten() {
            if !self.touched.contains(&table_hash(&key)) {
                self.bytes += page.cells.bytes();
                self.built.insert(key, page);
            }
        }
        let added = self.built.len() - before;
        let may_begin = keys.len() > 0 && self.begun < self.misses * PAGES_PER_MISS && self.bytes < limits.max_bytes;
        let Some(free) = self.jobs.iter().position(Option::is_none).filter(|_| may_begin) else {
            return (added, false);
        };
        let is_needed = |key: &Key| !self.touched.contains(&table_hash(key)) && !is_inherited(key);
        let needed: Vec<_> = keys.take(PAGES_PER_JOB.min(limits.many_pages)).filter(is_needed).collect();
        self.begun += needed.len();
        if !needed.is_empty() {
            self.jobs[free] = Some(served.build_aside(needed, (limits.max_bytes - self.bytes) / JOBS, free > 0));
        }
        (added, true)
    }
}
