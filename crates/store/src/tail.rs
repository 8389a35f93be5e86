//! A stretch of the log, by page. Only a leader has one, or a replica that is about to lead.

use std::ops::Range;

use loom_pages::{Burst, Index, Item, Keeper, KeyHash, Malformed, Write, items, prefetch, same_key, writes};

/// What so many items of a batch will touch is fetched into the cache together.
const FETCHED_AT_ONCE: usize = 64;
const MAX_FETCHED_RUNS: usize = 16 << 10;

/// A page's place in a [`Tail`].
pub type Place = u32;

/// Holds batches as they came, and chains each page's runs within them.
#[derive(Default)]
pub struct Tail {
    batches: Vec<Vec<u8>>,
    bytes: usize,
    pages: Vec<DirtyPage>,
    index: Index,
    runs: Vec<Run>,
    /// The place of each page of the present numbering.
    numbered: Vec<Place>,
    has_lent: bool,
    /// From when its standby serves.
    loan: Option<Box<dyn Loan>>,
}

/// A tail's claim on the pages that it has lent. They are as they were when the term began. It takes long to drop.
pub(super) trait Loan: Send + Sync {
    /// About how large they are.
    fn bytes(&self) -> usize;
    /// Appends a run that replaces a page by the lent one.
    fn append_page(&self, key: &[u8], run: &mut Vec<u8>);
    /// The tail no longer needs this page.
    fn release(&mut self, key: &[u8]);
}

/// Where a batch comes from, which decides what becomes of the pages that it says its writer keeps.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Source {
    /// It is as the log has it. Its writer may be gone, and so keeps nothing.
    Log,
    /// A standby has taken out the runs of the pages that it has built, and those are [lent](PageState::Lent).
    Standby,
    /// It is of this term, and has been through the batch filter.
    Writer,
}

#[derive(Clone, Copy)]
struct Span {
    batch: u32,
    start: u32,
    bytes: u32,
}

struct DirtyPage {
    key: Span,
    /// One more than the place of its last run, or zero.
    last_run: u32,
    state: PageState,
}

struct Run {
    span: Span,
    /// As [`DirtyPage::last_run`].
    previous: u32,
}

/// How much a tail knows of one of its pages.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum PageState {
    /// Its runs change what was there before.
    Changed,
    /// Its runs start by erasing it, so they are all of it.
    Replaced,
    /// The batches' writer has the page, and the tail has none of its runs.
    Kept,
    /// The standby has the page as it was when the term began, and the tail has only this term's runs.
    Lent,
}

/// Changes whenever a tail takes a write to one page. The default is that of a page which it does not have.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub(super) struct Version(Option<(PageState, u32)>);

impl Tail {
    /// Empty, with room for as much as `like` has, so that no write waits for a large table to grow.
    pub(super) fn sized_like(like: &Self) -> Self {
        Self {
            batches: Vec::with_capacity(like.batches.len()),
            bytes: 0,
            pages: Vec::with_capacity(like.pages.len()),
            index: Index::with_capacity(like.pages.len()),
            runs: Vec::with_capacity(like.runs.len()),
            numbered: Vec::with_capacity(like.numbered.len()),
            has_lent: false,
            loan: None,
        }
    }

    /// Adds a batch as the log has it.
    pub fn add_logged(&mut self, batch: Vec<u8>) -> Result<(), Malformed> {
        self.add(batch, Source::Log)
    }

    pub(super) fn add(&mut self, batch: Vec<u8>, source: Source) -> Result<(), Malformed> {
        if batch.is_empty() {
            return Ok(());
        }
        self.bytes += batch.len();
        self.batches.push(batch);
        let (mut start, mut burst, mut hashes) = (0, Burst::default(), Vec::new());
        loop {
            let length = self.fetch_for_items(start, &mut hashes, &mut burst)?;
            if length == 0 {
                return self.add_items(start..self.batches[self.batches.len() - 1].len(), &[], source);
            }
            self.add_items(start..start + length, &hashes, source)?;
            start += length;
        }
    }

    /// Fetches what the next few items of the last batch will touch, and hashes the keys that they define. Returns their length,
    /// up to the last that is no restart.
    fn fetch_for_items(&self, start: usize, hashes: &mut Vec<KeyHash>, burst: &mut Burst) -> Result<usize, Malformed> {
        let (rest, mut length) = (&self.batches[self.batches.len() - 1][start..], 0);
        let mut places = [None; FETCHED_AT_ONCE];
        hashes.clear();
        for (place, item) in places.iter_mut().zip(items(rest).filter(|item| !matches!(item, Ok(Item::Restart)))) {
            let last = match item? {
                Item::Restart => unreachable!("those are left out"),
                Item::Definition(key, _) => {
                    let hash = KeyHash::of(key);
                    self.index.first_entry(hash).inspect(|entry| burst.add(*entry));
                    hashes.push(hash);
                    key
                }
                Item::Run(number, run) => {
                    *place = self.numbered.get(number as usize).inspect(|place| burst.add(*place));
                    run
                }
            };
            length = last.as_ptr_range().end.addr() - rest.as_ptr().addr();
        }
        burst.issue();
        places.into_iter().flatten().for_each(|&place| burst.add(&self.pages[place as usize]));
        burst.issue();
        Ok(length)
    }

    /// Chains a stretch of the last batch, which defines the keys with these hashes.
    fn add_items(&mut self, stretch: Range<usize>, mut hashes: &[KeyHash], source: Source) -> Result<(), Malformed> {
        let Self { batches, pages, index, runs, numbered, has_lent, loan, .. } = self;
        let batch = &batches[batches.len() - 1];
        let span_of = |part: &[u8]| Span {
            batch: batches.len() as u32 - 1,
            start: (part.as_ptr().addr() - batch.as_ptr().addr()) as u32,
            bytes: part.len() as u32,
        };
        let mut start_over = |page: &mut DirtyPage, state: PageState| {
            if let (PageState::Lent, Some(loan)) = (page.state, &mut *loan) {
                loan.release(page.key.of(batches));
            }
            (page.state, page.last_run) = (state, 0);
        };
        for item in items(&batch[stretch]) {
            match item? {
                Item::Restart => numbered.clear(),
                Item::Definition(key, keeper) => {
                    let hash = *hashes.split_off_first().expect("each key has been hashed");
                    let known = index.places(hash).find(|&place| same_key(pages[place].key.of(batches), key));
                    let place = known.unwrap_or_else(|| {
                        index.insert(hash, pages.len());
                        pages.push(DirtyPage { key: span_of(key), last_run: 0, state: PageState::Changed });
                        pages.len() - 1
                    });
                    numbered.push(place as Place);
                    match (keeper, source) {
                        (Keeper::Writer, Source::Writer) => start_over(&mut pages[place], PageState::Kept),
                        (Keeper::Writer, Source::Standby) => {
                            start_over(&mut pages[place], PageState::Lent);
                            *has_lent = true;
                        }
                        _ => {}
                    }
                }
                Item::Run(number, run) => {
                    let page = &mut pages[*numbered.get(number as usize).ok_or(Malformed)? as usize];
                    if page.state == PageState::Lent && source != Source::Writer {
                        continue;
                    }
                    // Only a kept page needs every erasure to be noticed. For the others it just saves work.
                    let examined = if page.state == PageState::Kept { usize::MAX } else { 1 };
                    if writes(run).take(examined).any(|write| write == Ok(Write::ERASE)) {
                        start_over(page, PageState::Replaced);
                    }
                    if page.state != PageState::Kept {
                        runs.push(Run { span: span_of(run), previous: page.last_run });
                        page.last_run = runs.len() as u32;
                    }
                }
            }
        }
        Ok(())
    }

    pub(super) fn has_lent(&self) -> bool {
        self.has_lent
    }

    pub(super) fn set_loan(&mut self, loan: Option<Box<dyn Loan>>) {
        self.loan = loan;
    }

    /// About how large the pages are that it has lent, each of which a checkpoint must image whole.
    #[inline]
    pub fn lent_bytes(&self) -> usize {
        self.loan.as_ref().map_or(0, |loan| loan.bytes())
    }

    /// The place of each page of the present numbering.
    pub(super) fn numbered(&self) -> &[Place] {
        &self.numbered
    }

    /// The keys of its pages, by place.
    pub(super) fn keys(&self) -> impl Iterator<Item = &[u8]> {
        self.keys_from(0)
    }

    pub(super) fn keys_from(&self, first: usize) -> impl Iterator<Item = &[u8]> {
        self.pages.iter().enumerate().skip(first).map(|(place, page)| {
            self.pages.get(place + FETCHED_AT_ONCE / 4).inspect(|coming| prefetch(coming.key.of(&self.batches)));
            page.key.of(&self.batches)
        })
    }

    pub(super) fn into_batches(self) -> Vec<Vec<u8>> {
        self.batches
    }

    /// The size of its batches.
    #[inline]
    pub fn bytes(&self) -> usize {
        self.bytes
    }

    /// How many pages it writes to.
    pub(crate) fn pages(&self) -> usize {
        self.pages.len()
    }

    /// Whether it writes to any page but this one.
    pub(super) fn has_pages_beside(&self, key: &[u8]) -> bool {
        self.pages() > usize::from(self.find(key).is_some())
    }

    #[inline]
    pub fn key(&self, place: Place) -> &[u8] {
        self.pages[place as usize].key.of(&self.batches)
    }

    pub(super) fn find(&self, key: &[u8]) -> Option<Place> {
        self.index.places(KeyHash::of(key)).map(|place| place as Place).find(|&place| same_key(self.key(place), key))
    }

    pub(super) fn state(&self, place: Place) -> PageState {
        self.pages[place as usize].state
    }

    pub(super) fn version(&self, key: &[u8]) -> Version {
        Version(self.find(key).map(|place| (self.state(place), self.pages[place as usize].last_run)))
    }

    /// Whether nothing that older segments hold of this page matters any more.
    pub(super) fn supersedes(&self, key: &[u8]) -> bool {
        self.find(key).is_some_and(|place| self.state(place) != PageState::Changed)
    }

    /// Appends a page's runs to `run`.
    pub(super) fn append_runs(&self, place: Place, run: &mut Vec<u8>) {
        if self.state(place) == PageState::Lent {
            self.loan.as_ref().expect("a standby builds no page that it has").append_page(self.key(place), run);
        }
        // The chain goes backwards, and so does the copying.
        let mut end = run.len() + self.runs_backwards(place).map(<[u8]>::len).sum::<usize>();
        run.resize(end, 0);
        for part in self.runs_backwards(place) {
            run[end - part.len()..end].copy_from_slice(part);
            end -= part.len();
        }
    }

    /// Fetches the runs of these pages into the cache. It follows all their chains at once, so that the waits overlap.
    pub(super) fn prefetch_runs<'a>(&self, keys: impl Iterator<Item = &'a [u8]>) {
        let hashes: Vec<_> = keys.map(KeyHash::of).inspect(|&hash| self.index.prefetch(hash)).collect();
        let likely = hashes.into_iter().filter_map(|hash| self.index.places(hash).next());
        let pages: Vec<_> = likely.map(|place| &self.pages[place]).inspect(|page| prefetch(*page)).collect();
        pages.iter().for_each(|page| prefetch(page.key.of(&self.batches)));
        let fetch = |link: u32| self.runs.get((link as usize).checked_sub(1)?).inspect(|run| prefetch(*run));
        let mut runs: Vec<_> = pages.iter().filter_map(|page| fetch(page.last_run)).collect();
        // No more than this would stay in the cache.
        let mut left = MAX_FETCHED_RUNS;
        while !runs.is_empty() && runs.len() <= left {
            left -= runs.len();
            runs.retain_mut(|run| {
                prefetch(&run.span.of(&self.batches)[..(run.span.bytes as usize).min(256)]);
                fetch(run.previous).map(|previous| *run = previous).is_some()
            });
        }
    }

    /// Every page, by key.
    pub(super) fn sorted(&self) -> Vec<Place> {
        // The keys lie all over the batches, and their copies fit the cache.
        let (places, mut keys) = (0..self.pages.len() as Place, Vec::new());
        self.keys().for_each(|key| keys.extend_from_slice(key));
        let mut rest = &keys[..];
        let copy_of = |place: Place| (rest.split_off(..self.pages[place as usize].key.bytes as usize), place);
        let mut places: Vec<_> = places.map(copy_of).collect();
        places.sort_unstable_by_key(|&(key, _)| key);
        places.into_iter().map(|(_, place)| place).collect()
    }

    /// Starts to fetch what will be read of these pages, which are gone through in order. Each step needs the one before.
    pub(super) fn prefetch(&self, coming: &[Place]) {
        let page = |ahead: usize| coming.get(ahead).map(|&place| &self.pages[place as usize]);
        let last_run = |ahead| self.runs.get((page(ahead)?.last_run as usize).checked_sub(1)?);
        page(3).into_iter().for_each(prefetch);
        last_run(2).into_iter().for_each(prefetch);
        page(2).into_iter().for_each(|page| prefetch(page.key.of(&self.batches)));
        last_run(1).into_iter().for_each(|run| prefetch(run.span.of(&self.batches)));
    }

    fn runs_backwards(&self, place: Place) -> impl Iterator<Item = &[u8]> {
        let run = |link: u32| link.checked_sub(1).map(|place| &self.runs[place as usize]);
        let last = run(self.pages[place as usize].last_run);
        std::iter::successors(last, move |later| run(later.previous)).map(|run| run.span.of(&self.batches))
    }

    /// Whether a page's last write is [`Write::SETTLE`], if it has any here.
    pub(super) fn is_settled(&self, place: Place) -> Option<bool> {
        let run = self.runs_backwards(place).find(|run| !run.is_empty())?;
        Some(run.ends_with(Write::SETTLE.key()) && writes(run).last() == Some(Ok(Write::SETTLE)))
    }

    pub(super) fn was_just_erased(&self, place: Place) -> bool {
        self.state(place) == PageState::Replaced
            && self.runs_backwards(place).next().is_some_and(|run| writes(run).eq([Ok(Write::ERASE)]))
    }
}

impl Span {
    fn of(self, batches: &[Vec<u8>]) -> &[u8] {
        &batches[self.batch as usize][self.start as usize..][..self.bytes as usize]
    }
}
