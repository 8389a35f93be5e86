//! The committed pages as a reader sees them: the segments, under the tail that is being imaged, under the newest tail.

use std::cell::RefCell;
use std::rc::Rc;
use std::sync::Arc;

use loom_pages::Malformed;
use loom_units::ShardId;

use super::listing::{Listing, successor};
use super::loads::{Loads, NonBlockingReader};
use super::order::Order;
use super::segments::{Segments, chain_bytes};
use super::tail::{PageState, Source, Tail};
use super::warm_page::WarmPage;
use crate::side_job::{self, Pending, SideJobs};
use crate::{Disk, DiskError, Reader};

/// A listing that meets only pages that are gone gives up after so many tries, each for as many keys as were asked for.
const LISTING_TRIES: usize = 16;
/// A page of more bytes would hold up its lane for milliseconds, and so is built by a side job.
const LARGE_PAGE_BYTES: usize = 256 << 10;
/// The runs of so many pages fit the cache.
const GATHERED_AT_ONCE: usize = 256;

/// A cheap handle on a shard's committed pages. Damage that a read finds makes the replica rebuild itself from the
/// others.
#[derive(Clone)]
pub struct Pages(Rc<RefCell<Layers>>);

/// Where readers leave word of damage, or of a read that the device has failed, for their replica's next poll.
pub type DamageReport = Rc<RefCell<Option<DiskError>>>;

pub(crate) type Key = Box<[u8]>;

/// Some pages to build: each one's key, its runs in the tails, and whether those build on what the segments hold.
pub(crate) struct Slice {
    pub(crate) pages: Vec<(Key, Vec<u8>, bool)>,
    pub(crate) segments: Segments,
}

struct Layers {
    disk: Rc<dyn Disk>,
    shard: ShardId,
    damage: DamageReport,
    /// If set, every read fails with this.
    failure: Option<DiskError>,
    segments: Segments,
    /// What the segments hold of the page that was last found to need no load, since it is about to be read.
    at_hand: Option<(Vec<u8>, Vec<u8>, usize)>,
    loads: Loads,
    side_jobs: SideJobs,
    frozen: Arc<Tail>,
    frozen_order: Order,
    tail: Tail,
    tail_order: Order,
}

impl Pages {
    /// A run that builds the page from nothing.
    pub fn read_run(&self, key: &[u8]) -> Result<Vec<u8>, DiskError> {
        self.read_chain(key).map(|(run, _)| run)
    }

    /// The same, and how many of the segments' deltas are in it.
    pub fn read_chain(&self, key: &[u8]) -> Result<(Vec<u8>, usize), DiskError> {
        self.reading(|layers| {
            let (runs, needs_segments) = layers.runs_in_tails(key)?;
            let (mut run, mut deltas) = (Vec::new(), 0);
            if needs_segments {
                (run, deltas) = match layers.at_hand.take() {
                    Some((its_key, run, deltas)) if its_key == key => (run, deltas),
                    _ => layers.segments.read_page(&*layers.disk, key)?,
                };
            }
            run.extend_from_slice(&runs);
            Ok((run, deltas))
        })
    }

    /// Whether the page is known to be [settled](loom_pages::Write::SETTLE). It reads directories, and no image.
    pub fn is_settled(&self, key: &[u8]) -> Result<bool, DiskError> {
        self.reading(|layers| {
            let in_tail = |tail: &Tail| Some(tail.is_settled(tail.find(key)?).unwrap_or(false));
            let newest = in_tail(&layers.tail).or_else(|| in_tail(&layers.frozen));
            newest.map_or_else(|| layers.segments.is_settled(&*layers.disk, key), Ok)
        })
    }

    /// If reading this page would take long, since it is large or the device must be waited for, begins to load it and returns
    /// a number. Once [`Self::take_loaded`] has given that back, [`Self::take_built`] is likely to have the page.
    pub fn load(&self, key: &[u8]) -> Option<u64> {
        self.0.borrow_mut().load(key, true)
    }

    /// The same, but only for a large page.
    pub fn load_if_large(&self, key: &[u8]) -> Option<u64> {
        self.0.borrow_mut().load(key, false)
    }

    /// Gives away a page that a load has built. It is just what [`Self::read_run`] would build.
    pub fn take_built(&self, key: &[u8]) -> Option<WarmPage> {
        let layers = &mut *self.0.borrow_mut();
        layers.loads.take_page(key, &layers.tail).filter(|_| layers.failure.is_none())
    }

    /// The loads that have ended since the last call, well or badly.
    pub fn take_loaded(&self) -> Vec<u64> {
        self.0.borrow_mut().loads.take_ended()
    }

    /// The page as a run of sorted puts, which is empty if there is no such page.
    pub fn read(&self, key: &[u8]) -> Result<Vec<u8>, DiskError> {
        let run = self.read_run(key)?;
        self.reading(|_| Ok(loom_pages::fold(&[&run])?))
    }

    /// In order, the first `limit` keys of pages that start with `prefix` and are greater than `after`. It reads each.
    pub fn keys(&self, prefix: &[u8], after: Option<&[u8]>, limit: usize) -> Result<Vec<Vec<u8>>, DiskError> {
        let (mut keys, mut after) = (Vec::new(), after.map(<[u8]>::to_vec));
        loop {
            let (mut possible, may_be_more) = self.possible_keys(prefix, after.as_deref(), limit - keys.len())?;
            after = possible.last().cloned();
            for key in possible.drain(..) {
                if !self.read(&key)?.is_empty() {
                    keys.push(key);
                }
            }
            if !may_be_more || keys.len() == limit {
                return Ok(keys);
            }
        }
    }

    /// The same without reading any page, so that some may be empty; and whether more may follow the last. It may stop
    /// short of `limit`, but then gives at least one key if there may be more.
    pub fn possible_keys(
        &self,
        prefix: &[u8],
        after: Option<&[u8]>,
        limit: usize,
    ) -> Result<(Vec<Vec<u8>>, bool), DiskError> {
        self.reading(|layers| {
            let mut from = after.map(successor).unwrap_or_default();
            for tries in 1.. {
                let mut listing = Listing::new(prefix, &from, limit);
                layers.tail_order.list(&layers.tail, &mut listing);
                layers.frozen_order.list(&layers.frozen, &mut listing);
                layers.segments.list(&*layers.disk, &mut listing)?;
                let may_be_more = listing.is_full();
                let listed = listing.into_keys();
                let Some(last) = listed.keys().next_back().cloned() else { break };
                let keys: Vec<_> = listed.into_iter().filter(|(_, is_gone)| !is_gone).map(|(key, _)| key).collect();
                if !keys.is_empty() || !may_be_more {
                    return Ok((keys, may_be_more));
                } else if tries == LISTING_TRIES {
                    return Ok((vec![last], true));
                }
                from = successor(&last);
            }
            Ok((Vec::new(), false))
        })
    }

    pub fn new(
        disk: Rc<dyn Disk>,
        shard: ShardId,
        damage: DamageReport,
        side_jobs: SideJobs,
        contents: Result<(Segments, Tail), DiskError>,
    ) -> Self {
        let failure = contents.as_ref().err().cloned();
        let (segments, tail) = contents.unwrap_or_default();
        let (at_hand, frozen, frozen_order, tail_order) = Default::default();
        let loads = Loads::new(side_jobs.clone());
        let layers = Layers {
            disk,
            shard,
            damage,
            failure,
            segments,
            at_hand,
            loads,
            side_jobs,
            frozen,
            frozen_order,
            tail,
            tail_order,
        };
        Self(Rc::new(RefCell::new(layers)))
    }

    /// What the images of its segments weigh, garbage included.
    pub fn weight(&self) -> u64 {
        self.0.borrow().segments.iter().map(|segment| segment.weight()).sum()
    }

    /// Adds a committed batch of this term, which has been through the batch filter.
    pub fn apply(&self, batch: Vec<u8>) -> Result<(), Malformed> {
        self.0.borrow_mut().tail.add(batch, Source::Writer)
    }

    /// See [`Tail::lent_bytes`]. Only the newest tail counts.
    pub fn lent_bytes(&self) -> usize {
        self.0.borrow().tail.lent_bytes()
    }

    /// Has a side job list the wanted pages of the tails and of the newest segments up to this weight, in order.
    pub(super) fn list_recent(&self, is_wanted: fn(&[u8]) -> bool, weight: u64) -> Pending<Vec<Key>> {
        let layers = &*self.0.borrow();
        let (mut bytes, mut lengths, mut segments) = (Vec::new(), Vec::new(), layers.segments.fork());
        for key in layers.frozen.keys().chain(layers.tail.keys()).filter(|key| is_wanted(key)) {
            bytes.extend_from_slice(key);
            lengths.push(key.len());
        }
        self.submit(false, move |reader, _| {
            let mut rest = &bytes[..];
            let mut keys: Vec<Key> = lengths.into_iter().filter_map(|it| rest.split_off(..it)).map(Key::from).collect();
            let add = |key: &[u8]| keys.extend(is_wanted(key).then(|| key.into()));
            segments.visit_recent_keys(reader, weight, add);
            // Each segment's are sorted already.
            keys.sort();
            keys.dedup();
            keys
        })
    }

    /// What a side job needs to build these pages as they are now. The term must not have written to any.
    pub(super) fn gather(&self, keys: Vec<Key>) -> Slice {
        let (layers, mut pages) = (&*self.0.borrow(), Vec::with_capacity(keys.len()));
        for group in keys.chunks(GATHERED_AT_ONCE) {
            for tail in [&*layers.frozen, &layers.tail].into_iter().filter(|tail| tail.pages() > 0) {
                tail.prefetch_runs(group.iter().map(|key| &**key));
            }
            let gather =
                |key: &Key| layers.runs_in_tails(key).ok().map(|(runs, is_delta)| (key.clone(), runs, is_delta));
            pages.extend(group.iter().filter_map(gather));
        }
        Slice { pages, segments: layers.segments.fork() }
    }

    pub(super) fn submit<T: Send + 'static>(
        &self,
        gives_way: bool,
        work: impl FnOnce(&dyn Reader, &dyn Fn() -> bool) -> T + Send + 'static,
    ) -> Pending<T> {
        let layers = self.0.borrow();
        layers.side_jobs.submit_giving_way_if(gives_way, &*layers.disk, layers.shard, work)
    }

    /// Sets the tail aside for a checkpoint. The previous one must have ended.
    pub fn freeze(&self) -> Arc<Tail> {
        let layers = &mut *self.0.borrow_mut();
        let untaken = layers.loads.end_tail(&layers.tail);
        if !untaken.is_empty() {
            side_job::discard(&*layers.disk, layers.shard, untaken);
        }
        let fresh = Tail::sized_like(&layers.tail);
        layers.frozen = Arc::new(std::mem::replace(&mut layers.tail, fresh));
        layers.frozen_order = std::mem::take(&mut layers.tail_order);
        layers.frozen.clone()
    }

    /// Goes on with the segments of a later manifest, which hold all that the frozen tail does.
    pub fn install(&self, mut segments: Segments) {
        let layers = &mut *self.0.borrow_mut();
        segments.inherit(&mut layers.segments);
        let spent = (std::mem::replace(&mut layers.segments, segments), std::mem::take(&mut layers.frozen));
        layers.frozen_order = Order::default();
        layers.at_hand = None;
        side_job::discard(&*layers.disk, layers.shard, spent);
    }

    /// Fails every later read. The segments' files may soon be removed, and that must not be taken for damage.
    pub fn close(&self) {
        self.install(Segments::default());
        let layers = &mut *self.0.borrow_mut();
        layers.failure = Some(DiskError::Unavailable("this replica no longer leads".into()));
        side_job::discard(&*layers.disk, layers.shard, std::mem::take(&mut layers.tail));
    }

    fn reading<T>(&self, read: impl FnOnce(&mut Layers) -> Result<T, DiskError>) -> Result<T, DiskError> {
        let layers = &mut *self.0.borrow_mut();
        let result = layers.failure.clone().map_or_else(|| read(layers), Err);
        match &result {
            Err(error @ DiskError::Damaged(_)) => drop(layers.damage.replace(Some(error.clone()))),
            Err(error @ DiskError::Unreadable(_)) => _ = layers.damage.borrow_mut().get_or_insert(error.clone()),
            Ok(_) | Err(DiskError::Unavailable(_)) => {}
        }
        result
    }
}

impl Layers {
    /// A page's runs in both tails, and whether they build on what the segments hold.
    fn runs_in_tails(&self, key: &[u8]) -> Result<(Vec<u8>, bool), DiskError> {
        let (mut runs, mut needs_segments) = (Vec::new(), true);
        for tail in [&*self.frozen, &self.tail].into_iter().skip(self.tail.supersedes(key).into()) {
            let Some(place) = tail.find(key) else { continue };
            if tail.state(place) == PageState::Kept {
                // The term ends over this, and the next leader has all of the page from the log.
                debug_assert!(false, "the engine has let go of page {} too early", key.escape_ascii());
                return Err(DiskError::Unavailable("the engine was to keep this page".into()));
            }
            needs_segments &= tail.state(place) == PageState::Changed;
            tail.append_runs(place, &mut runs);
        }
        Ok((runs, needs_segments))
    }

    fn load(&mut self, key: &[u8], minds_device: bool) -> Option<u64> {
        if let Some(number) = self.loads.find(key) {
            return number;
        }
        let (runs, needs_segments) = self.runs_in_tails(key).ok()?;
        let is_slow = runs.len() > LARGE_PAGE_BYTES || needs_segments && !self.take_to_hand(key, minds_device);
        if !is_slow {
            return None;
        }
        let segments = if needs_segments { self.segments.for_page(key) } else { Segments::default() };
        self.loads.begin(&*self.disk, self.shard, (key, self.tail.version(key)), segments, runs)
    }

    /// Reads what the segments hold of a page. False if that would take long.
    fn take_to_hand(&mut self, key: &[u8], minds_device: bool) -> bool {
        let impatient = NonBlockingReader::new(&*self.disk);
        let reader: &dyn Reader = if minds_device { &impatient } else { &*self.disk };
        if let Ok(chain) = self.segments.locate(reader, key) {
            if chain_bytes(&chain) > LARGE_PAGE_BYTES {
                return false;
            }
            let run = self.segments.read(reader, &chain).ok();
            self.at_hand = run.map(|run| (key.to_vec(), run, chain.len().saturating_sub(1)));
        }
        !impatient.has_missed()
    }
}

impl From<Malformed> for DiskError {
    fn from(error: Malformed) -> Self {
        Self::Damaged(error.to_string())
    }
}
