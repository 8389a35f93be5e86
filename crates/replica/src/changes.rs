//! Committed writes that the page store does not hold yet: as they were logged, and gathered by page.
//!
//! Finding a write's page waits for memory, and doing that for a few entries at a time, between other work, costs several
//! times what it does in bulk. So a follower only keeps the entries. They are gathered when somebody needs the pages: the
//! disk's thread for a checkpoint, and a copy that leads or may have to.

use std::ops::Range;
use std::sync::atomic::{AtomicUsize, Ordering};

use bytes::Bytes;
use loom_pages::{Index, KeyHash, Malformed, prefetch, same_key};
use smallvec::SmallVec;

use crate::payload;

/// Runs whose lookups go forward together. A core can wait for about this many cache lines at once.
const GROUP: usize = 16;
const SMALL_TEXT_BYTES: usize = 1 << 20;
/// `Write::ERASE`, encoded.
const ERASE: u8 = 2;

/// Batches of writes in the order of the log, and as compressed as they are there.
#[derive(Debug, Default)]
pub struct Writes {
    pub(crate) entries: Vec<Bytes>,
    bytes: usize,
    /// Noted by whoever sorts them.
    pages: AtomicUsize,
}

impl Writes {
    /// Those of one encoded `loom_pages::Batch`.
    pub fn of(batch: &[u8]) -> Self {
        Self { entries: vec![payload::encode_writes(batch, &mut Vec::new())], bytes: batch.len(), ..Self::default() }
    }

    /// Their size before compression.
    pub fn bytes(&self) -> usize {
        self.bytes
    }

    /// How many pages they change, once they have been sorted.
    pub(crate) fn pages(&self) -> usize {
        self.pages.load(Ordering::Relaxed)
    }

    pub(crate) fn push(&mut self, entry: Bytes, bytes: usize) {
        self.entries.push(entry);
        self.bytes += bytes;
    }

    /// Gathers them by page, and sorts the pages. This reuses the memory of `spare`: touching fresh memory costs more
    /// than all the rest.
    pub fn sort(&self, spare: Sorted) -> Result<Sorted, Malformed> {
        let Sorted { mut changes, order, runs } = spare;
        changes.clear();
        changes.reserve(self.bytes, self.bytes);
        self.entries.iter().try_for_each(|entry| changes.add(entry))?;
        self.pages.store(changes.pages.len(), Ordering::Relaxed);
        Ok(Sorted::new(changes, order, runs))
    }
}

/// Writes by page. Adding a run copies nothing: it stays where its entry was unpacked, linked to its page's last.
#[derive(Debug, Default)]
pub(crate) struct Changes {
    /// The entries, unpacked, up to `filled`. What lies beyond is left over, and saves clearing memory.
    text: Vec<u8>,
    filled: usize,
    /// The pages' keys, close together so that they stay in the cache.
    keys: Vec<u8>,
    /// In the order in which they were first written.
    pages: Vec<Page>,
    index: Index,
    links: Vec<Link>,
}

#[derive(Debug)]
struct Page {
    key: Range<usize>,
    last_link: u32,
    /// How many of its latest runs matter. None before an erasure does.
    runs: u32,
}

#[derive(Clone, Copy, Debug)]
struct Link {
    run: Span,
    page: u32,
    previous: u32,
}

/// A place in the text.
#[derive(Clone, Copy, Debug, Default)]
struct Span {
    start: u32,
    end: u32,
}

impl Changes {
    /// Makes room for `bytes` of entries. A text that is no longer small gets room for all that is `expected`, untouched as
    /// yet, so that no entry waits for all the others to be copied.
    pub(crate) fn reserve(&mut self, bytes: usize, expected: usize) {
        if self.text.capacity() < bytes && bytes > SMALL_TEXT_BYTES {
            self.text.reserve_exact(bytes.max(expected) * 3 / 2 - self.text.len());
        }
    }

    /// Forgets everything, and keeps the memory.
    pub(crate) fn clear(&mut self) {
        self.filled = 0;
        self.keys.clear();
        self.pages.clear();
        self.index.clear();
        self.links.clear();
    }

    /// The size of the entries that were added, before compression.
    pub(crate) fn bytes(&self) -> usize {
        self.filled
    }

    /// Takes in an entry of writes.
    pub(crate) fn add(&mut self, entry: &[u8]) -> Result<(), Malformed> {
        let Self { text, filled, keys, pages, index, links } = self;
        let batch = *filled..*filled + payload::unpack_at(entry, text, *filled)?;
        // A copy stops applying long before this.
        *filled = u32::try_from(batch.end).map_err(|_| Malformed)? as usize;
        let mut runs = loom_pages::runs(&text[batch]);
        loop {
            let mut group = SmallVec::<[(KeyHash, &[u8], &[u8]); GROUP]>::new();
            for run in runs.by_ref().take(GROUP) {
                let (key, run) = run?;
                let hash = KeyHash::of(key);
                index.prefetch(hash);
                group.push((hash, key, run));
            }
            if group.is_empty() {
                return Ok(());
            }
            let likely = group.iter().filter_map(|&(hash, ..)| index.places(hash).next());
            let likely: SmallVec<[_; GROUP]> = likely.inspect(|&place| prefetch(&pages[place])).collect();
            likely.iter().for_each(|&place| prefetch(&keys[pages[place].key.clone()]));
            for &(hash, key, run) in &group {
                let known = index.places(hash).find(|&place| same_key(&keys[pages[place].key.clone()], key));
                let place = known.unwrap_or_else(|| {
                    index.insert(hash, pages.len());
                    pages.push(Page { key: keys.len()..keys.len() + key.len(), last_link: 0, runs: 0 });
                    keys.extend_from_slice(key);
                    pages.len() - 1
                });
                let (page, start) = (&mut pages[place], (run.as_ptr().addr() - text.as_ptr().addr()) as u32);
                let previous = std::mem::replace(&mut page.last_link, links.len() as u32);
                page.runs = if erases(run) { 1 } else { page.runs + 1 };
                links.push(Link { run: Span { start, end: start + run.len() as u32 }, page: place as u32, previous });
            }
        }
    }

    /// The keys of the pages, in the order in which they were first written.
    pub(crate) fn keys(&self) -> impl ExactSizeIterator<Item = &[u8]> {
        self.pages.iter().map(|page| &self.keys[page.key.clone()])
    }

    /// A page's runs, the newest first.
    pub(crate) fn runs(&self, key: &[u8]) -> impl Iterator<Item = &[u8]> + use<'_> {
        let page = self.index.places(KeyHash::of(key)).find(|&place| same_key(self.key(place as u32), key));
        let (mut link, count) = page.map_or((0, 0), |place| (self.pages[place].last_link, self.pages[place].runs));
        (0..count).map(move |_| {
            let Link { run, previous, .. } = self.links[link as usize];
            link = previous;
            self.text(run)
        })
    }

    #[inline]
    fn key(&self, page: u32) -> &[u8] {
        &self.keys[self.pages[page as usize].key.clone()]
    }

    #[inline]
    fn text(&self, span: Span) -> &[u8] {
        &self.text[span.start as usize..span.end as usize]
    }
}

/// [`Writes`] by page, in the order of the pages' keys.
#[derive(Debug, Default)]
pub struct Sorted {
    changes: Changes,
    /// Each page, and where its runs end.
    order: Vec<(u32, u32)>,
    /// Unlike a chain of links, these can be fetched ahead.
    runs: Vec<Span>,
}

impl Sorted {
    fn new(mut changes: Changes, mut order: Vec<(u32, u32)>, mut runs: Vec<Span>) -> Self {
        order.clear();
        order.extend((0..changes.pages.len() as u32).map(|page| (page, 0)));
        order.sort_unstable_by(|a, b| loom_pages::compare_keys(changes.key(a.0), changes.key(b.0)));
        let mut total = 0;
        for (page, end) in &mut order {
            // The links are not followed again, so a page now keeps where its runs start in place of its last link.
            let page = &mut changes.pages[*page as usize];
            (page.last_link, total) = (total, total + page.runs);
            *end = total;
        }
        runs.resize(total as usize, Span::default());
        for link in changes.links.iter().rev() {
            let page = &mut changes.pages[link.page as usize];
            if page.runs > 0 {
                page.runs -= 1;
                runs[(page.last_link + page.runs) as usize] = link.run;
            }
        }
        Self { changes, order, runs }
    }

    /// The key of the `nth` page, if there are so many.
    #[inline]
    pub fn key(&self, nth: usize) -> Option<&[u8]> {
        self.order.get(nth).map(|&(page, _)| self.changes.key(page))
    }

    /// Appends to `page` what the `nth` page becomes, if it was `stored`: a run of sorted puts, which may be empty.
    pub fn fold(&self, nth: usize, stored: &[u8], page: &mut Vec<u8>) -> Result<(), Malformed> {
        let start = nth.checked_sub(1).map_or(0, |before| self.order[before].1);
        let runs = (start as usize..self.order[nth].1 as usize).map(|at| {
            if let Some(later) = self.runs.get(at + GROUP).map(|&later| self.changes.text(later)) {
                prefetch(&later[..later.len().min(256)]);
            }
            self.changes.text(self.runs[at])
        });
        loom_pages::fold_onto(stored, runs, page)
    }
}

/// Whether a run starts by removing the whole page, so that nothing before it matters.
pub(crate) fn erases(run: &[u8]) -> bool {
    run.first() == Some(&ERASE)
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;

    use loom_pages::{Batch, Write, fold};
    use loom_units::Random;

    use super::*;

    #[test]
    fn gathering_and_sorting_keep_the_effect_of_every_run() {
        let mut sorted = Sorted::default();
        for (seed, pages, cells, entries) in [(1, 3, 5000, 900), (2, 700, 8, 300), (3, 40, 200, 1)] {
            let (mut random, mut writes, mut all) = (Random(seed), Writes::default(), BTreeMap::<_, Vec<u8>>::new());
            for _ in 0..entries {
                let mut batch = Batch::default();
                for _ in 0..random.below(60) {
                    let (page, key) = (random.below(pages).to_string(), random.below(cells).to_le_bytes());
                    let value = vec![7; random.below(90) as usize];
                    let write = match random.below(500) {
                        0 => Write::ERASE,
                        1..5 => Write::Clear(&key[..1]),
                        5..50 => Write::Remove(&key),
                        _ => Write::Put(&key, &value),
                    };
                    batch.write(page.as_bytes(), write);
                    write.encode(all.entry(page.into_bytes()).or_default());
                }
                let batch = batch.take();
                writes.push(payload::encode_writes(&batch, &mut Vec::new()), batch.len());
            }

            let mut changes = Changes::default();
            writes.entries.iter().for_each(|entry| changes.add(entry).unwrap());
            sorted = writes.sort(sorted).unwrap();
            let mut stored = Vec::new();
            Write::Put(b"old", b"cell").encode(&mut stored);
            for (nth, (key, run)) in all.iter().enumerate() {
                let (mut runs, mut page): (Vec<_>, _) = (changes.runs(key).chain([&stored[..]]).collect(), Vec::new());
                runs.reverse();
                sorted.fold(nth, &stored, &mut page).unwrap();
                assert_eq!((sorted.key(nth), &page), (Some(&key[..]), &fold(&[&stored, run]).unwrap()), "seed {seed}");
                assert_eq!(fold(&runs).unwrap(), page, "seed {seed}");
            }
            assert_eq!(sorted.key(all.len()), None);
        }
    }
}
