//! The pages that a standby has built, and keeps current by the log, so that its engine need not build them as it takes over.
//!
//! They are only a cache. The tail and the segments have every page too, so one may be left out or dropped at any time.

use std::cell::RefCell;
use std::rc::Rc;
use std::time::Duration;

use loom_pages::{
    Burst, Cells, Index, Item, Keeper, KeyHash, Malformed, Position, Write, items, prefetch, same_key, writes,
};
use loom_units::{HashSet, Moment, table_hash};

/// A page that has not been written for this long is dropped.
const IDLE_LIMIT: Duration = Duration::from_secs(300);
/// Writes are applied in groups of this many, whose waits for memory overlap.
const GROUP: usize = 48;
/// In place of a page that is not tracked.
const UNTRACKED: u32 = u32::MAX;

/// A committed page, built ahead of its first use.
pub struct WarmPage {
    /// Its cells.
    pub cells: Cells,
    /// About how large its images in the segments are.
    pub image_bytes: usize,
    /// About how many of those are deltas.
    pub deltas: usize,
}

/// A cheap handle on the pages that a serving leader built before its term, and that nothing has written to since.
#[derive(Clone, Default)]
pub struct WarmPages(Rc<RefCell<WarmSet>>);

/// The pages that the log has lately written to.
#[derive(Default)]
pub struct WarmSet {
    pages: Vec<Tracked>,
    index: Index,
    /// The place of each page of the present numbering.
    numbered: Vec<u32>,
    /// The hashes of the pages that have been left out or dropped during it. Writes under their numbers would be missed, so they
    /// are not tracked before the next.
    left_out: HashSet<u64>,
    /// The places of the pages to build, last first, and how many have joined since they were sorted.
    queue: Vec<u32>,
    unsorted: usize,
    bytes: usize,
    taken: u64,
}

struct Tracked {
    key: Box<[u8]>,
    state: State,
    written: Moment,
}

#[expect(
    clippy::large_enum_variant,
    reason = "nearly all are built, and a box would cost each write a miss of the cache"
)]
enum State {
    Cold,
    Queued,
    Built(WarmPage),
}

impl Tracked {
    fn bytes(&self) -> usize {
        size_of::<Self>() + self.key.len() + self.cells().map_or(0, Cells::bytes)
    }

    #[inline]
    fn cells(&self) -> Option<&Cells> {
        if let State::Built(page) = &self.state { Some(&page.cells) } else { None }
    }
}

impl WarmSet {
    /// About how much memory it takes.
    pub(super) fn bytes(&self) -> usize {
        self.bytes
    }

    pub(super) fn has_pages_to_build(&self) -> bool {
        !self.queue.is_empty()
    }

    /// Applies the next batch to the pages that are built. Those of its other pages that `is_wanted` picks are queued, while the
    /// set takes less than `max_bytes`.
    pub(super) fn apply(
        &mut self,
        now: Moment,
        batch: &[u8],
        is_wanted: fn(&[u8]) -> bool,
        max_bytes: usize,
    ) -> Result<(), Malformed> {
        let mut group = Vec::with_capacity(GROUP);
        for item in items(batch) {
            match item? {
                Item::Restart => {
                    self.numbered.clear();
                    self.left_out = HashSet::default();
                }
                Item::Definition(key, _) if !is_wanted(key) => self.numbered.push(UNTRACKED),
                Item::Definition(key, keeper) => {
                    let place = self.define(now, key, keeper, self.bytes < max_bytes);
                    self.numbered.push(place.map_or(UNTRACKED, |place| place as u32));
                }
                Item::Run(number, run) => {
                    let place = *self.numbered.get(number as usize).ok_or(Malformed)? as usize;
                    let Some(page) = self.pages.get(place) else { continue };
                    prefetch(page);
                    for write in writes(run) {
                        group.push((place, write?));
                        if group.len() == GROUP {
                            self.apply_group(&mut group)?;
                        }
                    }
                }
            }
        }
        self.apply_group(&mut group)
    }

    /// Each pass fetches what the next one reads.
    fn apply_group(&mut self, group: &mut Vec<(usize, Write<'_>)>) -> Result<(), Malformed> {
        let with_cells = group.iter().filter_map(|(place, write)| Some((self.pages[*place].cells()?, write.key())));
        let (mut wanted, mut burst) = (Vec::with_capacity(GROUP), Burst::default());
        for (cells, key) in with_cells {
            if let Some((&first, rest @ [_, ..])) = key.split_first_chunk()
                && cells.fetch_start(first, rest, &mut burst)
            {
                wanted.push((cells, first, rest, Position::default()));
            }
        }
        burst.issue();
        for (cells, first, rest, position) in &mut wanted {
            *position = cells.fetch_leaf(*first, rest, &mut burst);
        }
        burst.issue();
        for (cells, first, rest, position) in wanted {
            cells.fetch_cell(position, first, rest, true, &mut burst);
        }
        burst.issue();
        for (place, write) in group.drain(..) {
            let State::Built(WarmPage { cells, .. }) = &mut self.pages[place].state else { continue };
            if write.key().len() > Cells::MAX_KEY {
                return Err(Malformed);
            }
            self.bytes -= cells.bytes();
            cells.apply(write);
            self.bytes += cells.bytes();
        }
        Ok(())
    }

    /// A numbering has begun to write to a page. Returns its place, if it is tracked.
    fn define(&mut self, now: Moment, key: &[u8], keeper: Keeper, has_capacity: bool) -> Option<usize> {
        let place = self.find(key).or_else(|| {
            if !has_capacity || self.left_out.contains(&table_hash(key)) {
                self.left_out.insert(table_hash(key));
                return None;
            }
            let page = Tracked { key: key.into(), state: State::Cold, written: now };
            self.bytes += page.bytes();
            self.index.insert(KeyHash::of(key), self.pages.len());
            self.pages.push(page);
            Some(self.pages.len() - 1)
        })?;
        let tracked = &mut self.pages[place];
        tracked.written = now;
        match (&mut tracked.state, keeper) {
            (State::Built(page), Keeper::Writer) => (page.image_bytes, page.deltas) = (page.cells.bytes(), 0),
            (State::Built(page), Keeper::Store) => page.deltas += 1,
            (State::Cold, _) if has_capacity => {
                tracked.state = State::Queued;
                self.queue.push(place as u32);
                self.unsorted += 1;
            }
            (State::Cold | State::Queued, _) => {}
        }
        Some(place)
    }

    fn find(&self, key: &[u8]) -> Option<usize> {
        self.index.places(KeyHash::of(key)).find(|&place| same_key(&self.pages[place].key, key))
    }

    /// Builds the next queued page by `read`, which must reflect all the batches that have been applied, and no others.
    pub(super) fn build_next(&mut self, read: impl FnOnce(&[u8]) -> Option<WarmPage>) {
        // Neighbours share their segments' directories and blocks.
        if 2 * self.unsorted > self.queue.len() {
            self.queue.sort_unstable_by_key(|&place| std::cmp::Reverse(&self.pages[place as usize].key));
            self.unsorted = 0;
        }
        let Some(tracked) = self.queue.pop().map(|place| &mut self.pages[place as usize]) else { return };
        assert!(matches!(tracked.state, State::Queued), "a page is queued once, and only while it is not built");
        tracked.state = read(&tracked.key).map_or(State::Cold, State::Built);
        self.bytes += tracked.cells().map_or(0, Cells::bytes);
    }

    /// Forgets the pages that are cold, vacant or idle, and those that don't fit into `max_bytes`.
    pub(super) fn sweep(&mut self, now: Moment, is_vacant: fn(&[u8], &Cells) -> bool, max_bytes: usize) {
        let (mut new_places, mut kept) = (Vec::with_capacity(self.pages.len()), 0);
        self.bytes = 0;
        self.pages.retain(|page| {
            let is_useful =
                page.cells().map_or(matches!(page.state, State::Queued), |cells| !is_vacant(&page.key, cells));
            let stays = is_useful && now - page.written < IDLE_LIMIT && self.bytes + page.bytes() <= max_bytes;
            new_places.push(if stays { kept } else { UNTRACKED });
            if stays {
                (kept, self.bytes) = (kept + 1, self.bytes + page.bytes());
            } else {
                self.left_out.insert(table_hash(&page.key));
            }
            stays
        });
        if self.pages.len() == new_places.len() {
            return;
        }
        for place in self.numbered.iter_mut().chain(&mut self.queue).filter(|place| **place != UNTRACKED) {
            *place = new_places[*place as usize];
        }
        self.queue.retain(|&place| place != UNTRACKED);
        self.index = Index::with_capacity(self.pages.len());
        for (place, page) in self.pages.iter().enumerate() {
            self.index.insert(KeyHash::of(&page.key), place);
        }
    }

    fn take(&mut self, key: &[u8]) -> Option<WarmPage> {
        let place = self.find(key)?;
        let State::Built(page) = std::mem::replace(&mut self.pages[place].state, State::Cold) else { return None };
        self.bytes -= page.cells.bytes();
        Some(page)
    }
}

impl WarmPages {
    /// Whether [`Self::take`] would give this page.
    pub fn has(&self, key: &[u8]) -> bool {
        let set = self.0.borrow();
        set.find(key).is_some_and(|place| set.pages[place].cells().is_some())
    }

    /// Gives a page away. It is just what the replica's served pages would build.
    pub fn take(&self, key: &[u8]) -> Option<WarmPage> {
        let mut set = self.0.borrow_mut();
        set.take(key).inspect(|_| set.taken += 1)
    }

    pub fn new(set: WarmSet) -> Self {
        Self(Rc::new(RefCell::new(set)))
    }

    #[inline]
    pub fn bytes(&self) -> usize {
        self.0.borrow().bytes
    }

    /// How many have been taken since the last call.
    pub fn count_taken(&self) -> u64 {
        std::mem::take(&mut self.0.borrow_mut().taken)
    }

    /// Drops the pages that one of the term's batches writes to. The term's first write to a page follows a definition.
    #[inline]
    pub fn forget_written(&self, batch: &[u8]) {
        let mut set = self.0.borrow_mut();
        if set.pages.is_empty() {
            return;
        }
        for item in items(batch) {
            if let Ok(Item::Definition(key, _)) = item {
                set.take(key);
            }
        }
    }

    /// Takes out all that is left, for it to be freed elsewhere.
    pub fn clear(&self) -> WarmSet {
        self.0.take()
    }
}
