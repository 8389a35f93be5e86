//! The pages that a standby has built, and keeps current by the log, so that its engine need not build them as it takes over.
//!
//! Most are only a cache, and may be left out or dropped at any time. But a built page that the leader's engine keeps is *lent*:
//! the tail drops its runs, and so needs the page until a manifest covers them.

mod bulk;
mod offer;
mod preload;

use std::sync::{Mutex, MutexGuard, PoisonError};
use std::time::Duration;

use loom_pages::{Cells, Index, Item, Keeper, KeyHash, Malformed, items, items_and_bytes, prefetch, same_key};
use loom_units::{HashSet, LogIndex, Moment, table_hash};

use self::bulk::PendingRuns;
pub use self::offer::WarmPages;
use super::tail::Tail;
use super::warm_page::WarmPage;

/// A page that has not been written for this long is dropped.
const IDLE_LIMIT: Duration = Duration::from_secs(300);
/// Beside a page's place: the tail is given no runs under this number.
const LENT: u32 = 1 << 31;
/// In place of a page that is not tracked.
const UNTRACKED: u32 = LENT - 1;

/// Which pages may be built ahead of their use, and in what steps.
#[derive(Clone, Copy)]
pub struct Limits {
    pub is_wanted: fn(&[u8]) -> bool,
    pub is_vacant: fn(&[u8], &Cells) -> bool,
    pub max_bytes: usize,
    /// Whether the disk has room for a checkpoint of whole pages, which is the only kind that lent ones can have.
    pub may_lend: bool,
    /// Runs are applied once so many bytes of them have gathered.
    pub bulk_bytes: usize,
    /// Once so many pages were needed and not built, those of the newest segments are built too, up to this weight.
    pub many_pages: usize,
    pub recent_weight: u64,
}

/// The pages that the log has lately written to.
#[derive(Default)]
pub(super) struct WarmSet {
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
    pending: PendingRuns,
    /// The pages reflect the entries up to here from the start.
    as_of: LogIndex,
    /// The tail has dropped the entries up to here.
    covered: LogIndex,
    bytes: usize,
    /// What the last sweep had to leave because it was lent.
    pinned_bytes: usize,
}

struct Tracked {
    key: Box<[u8]>,
    written: Moment,
    /// A standby has it alone. A leader shares it with its checkpoint.
    slot: Mutex<Slot>,
}

#[derive(Default)]
struct Slot {
    state: State,
    /// The last entry that has lent the page.
    lent_in: LogIndex,
    /// Whether a leader's engine has taken it or written to it.
    is_withdrawn: bool,
}

#[derive(Default)]
#[expect(
    clippy::large_enum_variant,
    reason = "nearly all are built, and a box would cost each write a miss of the cache"
)]
enum State {
    #[default]
    Cold,
    Queued,
    Built(WarmPage),
}

impl Slot {
    #[inline]
    fn cells(&mut self) -> Option<&mut Cells> {
        if let State::Built(page) = &mut self.state { Some(&mut page.cells) } else { None }
    }
}

impl Tracked {
    fn bytes(&mut self) -> usize {
        size_of::<Self>() + self.key.len() + self.slot().cells().map_or(0, |cells| cells.bytes())
    }

    #[inline]
    fn slot(&mut self) -> &mut Slot {
        self.slot.get_mut().unwrap_or_else(PoisonError::into_inner)
    }

    fn lock(&self) -> MutexGuard<'_, Slot> {
        self.slot.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

/// What is left of a batch for the tail.
pub(super) struct Rest {
    /// Its definitions name the writer as the keeper of just the pages that are lent.
    pub(super) batch: Vec<u8>,
    pub(super) lent_bytes: usize,
}

impl WarmSet {
    /// Queues the pages that a tail has, none of which is lent.
    pub(super) fn of_tail(now: Moment, tail: &Tail, limits: Limits) -> Self {
        let (mut set, mut places) = (Self::default(), Vec::with_capacity(tail.pages()));
        for key in tail.keys() {
            let place = if (limits.is_wanted)(key) { set.want(now, key, limits) } else { None };
            places.push(place.map_or(UNTRACKED, |place| place as u32));
        }
        set.numbered = tail.numbered().iter().map(|&place| places[place as usize]).collect();
        set
    }

    /// Begins with pages that are just as the entry `as_of` has left them. The next batch must begin a numbering, and be no later.
    pub(super) fn of_pages(
        now: Moment,
        as_of: LogIndex,
        pages: impl Iterator<Item = (Box<[u8]>, WarmPage)>,
        limits: Limits,
    ) -> Self {
        let mut set = Self { as_of, ..Self::default() };
        for (key, page) in pages.filter(|(key, _)| (limits.is_wanted)(key)) {
            if set.bytes < limits.max_bytes {
                set.insert(now, key, State::Built(page));
            }
        }
        set
    }

    /// About how much memory it takes.
    pub(super) fn bytes(&self) -> usize {
        self.bytes
    }

    pub(super) fn pinned_bytes(&self) -> usize {
        self.pinned_bytes
    }

    pub(super) fn queued_pages(&self) -> usize {
        self.queue.len()
    }

    /// Takes the batch of the next entry. Those of its pages that are wanted and not built are queued, while there is room.
    pub(super) fn add(
        &mut self,
        now: Moment,
        entry: LogIndex,
        batch: &[u8],
        limits: Limits,
    ) -> Result<Rest, Malformed> {
        for item in items(batch) {
            match item? {
                Item::Restart => {}
                Item::Definition(key, _) => self.index.prefetch(KeyHash::of(key)),
                Item::Run(number, _) => self.numbered.get(number as usize).into_iter().for_each(prefetch),
            }
        }
        let mut rest = Rest { batch: Vec::with_capacity(batch.len()), lent_bytes: 0 };
        for item in items_and_bytes(batch) {
            match item? {
                (Item::Restart, bytes) => {
                    self.numbered.clear();
                    self.left_out = HashSet::default();
                    rest.batch.extend_from_slice(bytes);
                }
                (Item::Definition(key, keeper), _) => {
                    let place = if (limits.is_wanted)(key) { self.want(now, key, limits) } else { None };
                    let lent_bytes = place.and_then(|place| self.define(place, entry, keeper, limits));
                    let flag = if lent_bytes.is_some() { LENT } else { 0 };
                    self.numbered.push(place.map_or(UNTRACKED, |place| place as u32 | flag));
                    rest.lent_bytes += lent_bytes.unwrap_or(0);
                    lent_bytes.map_or(Keeper::Store, |_| Keeper::Writer).put_definition(key, &mut rest.batch);
                }
                (Item::Run(number, run), bytes) => {
                    let place = *self.numbered.get(number as usize).ok_or(Malformed)?;
                    if place & LENT == 0 {
                        rest.batch.extend_from_slice(bytes);
                    }
                    if place != UNTRACKED && entry > self.as_of {
                        self.pending.add(place & !LENT, run);
                    }
                }
            }
        }
        // To shrink it in place would keep up to half of the room.
        rest.batch = rest.batch.as_slice().into();
        if self.pending.bytes() >= limits.bulk_bytes {
            self.catch_up()?;
        }
        Ok(rest)
    }

    /// Applies the runs that have gathered. A page that was built meanwhile has them already, and replaying them changes nothing.
    pub(super) fn catch_up(&mut self) -> Result<(), Malformed> {
        self.bytes = self.bytes.saturating_add_signed(self.pending.apply(&mut self.pages)?);
        Ok(())
    }

    /// Tracks a page, and queues it unless it is built. Returns its place, unless there is no room for it.
    pub(super) fn want(&mut self, now: Moment, key: &[u8], limits: Limits) -> Option<usize> {
        let has_capacity = self.bytes < limits.max_bytes;
        let place = self.find(key).or_else(|| {
            if !has_capacity || self.left_out.contains(&table_hash(key)) {
                self.left_out.insert(table_hash(key));
                return None;
            }
            Some(self.insert(now, key.into(), State::Cold))
        })?;
        self.pages[place].written = now;
        let slot = self.pages[place].slot();
        if has_capacity && matches!(slot.state, State::Cold) {
            slot.state = State::Queued;
            self.queue.push(place as u32);
            self.unsorted += 1;
        }
        Some(place)
    }

    fn insert(&mut self, now: Moment, key: Box<[u8]>, state: State) -> usize {
        self.index.insert(KeyHash::of(&key), self.pages.len());
        let mut page = Tracked { key, written: now, slot: Mutex::new(Slot { state, ..Slot::default() }) };
        self.bytes += page.bytes();
        self.pages.push(page);
        self.pages.len() - 1
    }

    /// A numbering has begun to write to a page. Returns the page's size, if that lends it.
    ///
    /// Only a page that the leader keeps is lent. The next checkpoint owes a whole image of it anyway.
    fn define(&mut self, place: usize, entry: LogIndex, keeper: Keeper, limits: Limits) -> Option<usize> {
        let Slot { state: State::Built(page), lent_in, .. } = self.pages[place].slot() else { return None };
        if keeper == Keeper::Store {
            page.deltas += usize::from(entry > self.as_of);
            return None;
        }
        (page.image_bytes, page.deltas) = (page.cells.bytes(), 0);
        (limits.may_lend && self.bytes < limits.max_bytes).then(|| {
            *lent_in = entry;
            page.image_bytes
        })
    }

    fn find(&self, key: &[u8]) -> Option<usize> {
        self.index.places(KeyHash::of(key)).find(|&place| same_key(&self.pages[place].key, key))
    }

    /// The keys of the next few pages that [`Self::build_next`] will build.
    pub(super) fn coming_keys(&mut self, count: usize) -> impl Iterator<Item = &[u8]> {
        // Neighbours share their segments' directories and blocks.
        if 2 * self.unsorted > self.queue.len() {
            self.queue.sort_unstable_by_key(|&place| std::cmp::Reverse(&self.pages[place as usize].key));
            self.unsorted = 0;
        }
        self.queue.iter().rev().take(count).map(|&place| &*self.pages[place as usize].key)
    }

    /// Builds the next queued page by `read`, which must reflect all the batches that have been added, and no others.
    pub(super) fn build_next(&mut self, read: impl FnOnce(&[u8]) -> Option<WarmPage>) {
        let Some(tracked) = self.queue.pop().map(|place| &mut self.pages[place as usize]) else { return };
        let (page, slot) = (read(&tracked.key), tracked.slot());
        assert!(matches!(slot.state, State::Queued), "a page is queued once, and only while it is not built");
        self.bytes += page.as_ref().map_or(0, |page| page.cells.bytes());
        slot.state = page.map_or(State::Cold, State::Built);
    }

    /// Whether a sweep would free enough to be worth its time.
    pub(super) fn is_overfull(&self, max_bytes: usize) -> bool {
        let most = max_bytes.max(self.pinned_bytes);
        self.bytes > most.saturating_add(most / 16)
    }

    /// Forgets the pages that are cold, vacant or idle, and those that don't fit, unless an entry after `covered` has lent them.
    pub(super) fn sweep(&mut self, now: Moment, covered: LogIndex, limits: Limits) -> Result<(), Malformed> {
        self.catch_up()?;
        self.covered = covered;
        let pinned = |page: &mut Tracked| if page.slot().lent_in > covered { page.bytes() } else { 0 };
        self.pinned_bytes = self.pages.iter_mut().map(pinned).sum();
        self.bytes = self.pinned_bytes;
        let (mut new_places, mut kept) = (Vec::with_capacity(self.pages.len()), 0);
        self.pages.retain_mut(|page| {
            let (bytes, Slot { state, lent_in, .. }) = (page.bytes(), &*page.lock());
            let is_useful = || match state {
                State::Built(built) => !(limits.is_vacant)(&page.key, &built.cells),
                State::Queued => true,
                State::Cold => false,
            };
            let is_lent = *lent_in > covered;
            let stays =
                is_lent || now - page.written < IDLE_LIMIT && self.bytes + bytes <= limits.max_bytes && is_useful();
            new_places.push(if stays { kept } else { UNTRACKED });
            if stays {
                (kept, self.bytes) = (kept + 1, self.bytes + if is_lent { 0 } else { bytes });
            } else {
                self.left_out.insert(table_hash(&page.key));
            }
            stays
        });
        if self.pages.len() == new_places.len() {
            return Ok(());
        }
        for place in self.numbered.iter_mut().chain(&mut self.queue).filter(|place| **place != UNTRACKED) {
            let new_place = new_places[(*place & !LENT) as usize];
            // A number is still here after its numbering has been covered, until the next one begins.
            *place = if new_place == UNTRACKED { UNTRACKED } else { new_place | *place & LENT };
        }
        self.queue.retain(|&place| place != UNTRACKED);
        self.index = Index::with_capacity(self.pages.len());
        for (place, page) in self.pages.iter().enumerate() {
            self.index.insert(KeyHash::of(&page.key), place);
        }
        Ok(())
    }
}
