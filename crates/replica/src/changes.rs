//! Committed writes that the page store does not hold yet. Adding to them is nearly all of a follower's work.

use loom_pages::{Index, KeyHash, Malformed, prefetch, same_key};
use smallvec::SmallVec;

/// The spare room in a page's buffer. Most pages are a player's, whose writes take about a third of it each.
const LEAST_ROOM: usize = 256;
/// Buffers with less than this are so many, and so quickly squashed, that they get no more room than the least.
const SMALL_LIVE: usize = 2 << 10;
/// A buffer of at most this size is squashed at once when cells are cleared, as when a context leaves its address.
const SMALL_BUFFER: usize = 8 << 10;
/// No more than this is squashed at once, which takes a millisecond or two. A checkpoint does the rest.
const LONGEST_SQUASH: usize = 1 << 20;
/// Each squash reads the live writes again. So the few pages that are squashed this often between two checkpoints get
/// this many times the usual spare room.
const BUSY_SQUASHES: u8 = 48;
const BUSY_SLACK: usize = 4;
/// Runs whose lookups go forward together. A core can wait for about this many cache lines at once.
const GROUP: usize = 16;
/// `Write::ERASE`, encoded. Every other `Write::Clear` starts with the same two low bits.
const ERASE: u8 = 2;

/// A run of writes for each of some pages.
#[derive(Debug, Default)]
pub struct Changes {
    /// In the order in which they were first written.
    pages: Vec<Buffer>,
    index: Index,
    bytes: usize,
    scratch: Vec<u8>,
}

#[derive(Debug)]
struct Buffer {
    key: SmallVec<[u8; 48]>,
    /// Squashed whenever it is full.
    run: Vec<u8>,
    /// How much at the start is left out of squashes. That is a long first run, as when a context has just arrived,
    /// until later writes come to half as much; or what is too long to squash again.
    settled: usize,
    /// How many more times it grows without a squash, because the last gained nothing. Some pages are only added to.
    reprieves: u8,
    squashes: u8,
}

impl Changes {
    /// Empty, with room for as many pages as `like` has, so that no write waits for a large table to grow.
    pub(crate) fn sized_like(like: &Self) -> Self {
        Self {
            pages: Vec::with_capacity(like.pages.len()),
            index: Index::with_capacity(like.pages.len()),
            ..Self::default()
        }
    }

    /// Appends a run to a page's.
    pub fn add(&mut self, key: &[u8], run: &[u8]) -> Result<(), Malformed> {
        self.add_hashed(KeyHash::of(key), key, run)
    }

    /// Appends all the runs of a `loom_pages::Batch`.
    pub(crate) fn add_batch(&mut self, batch: &[u8]) -> Result<(), Malformed> {
        let mut runs = loom_pages::runs(batch);
        loop {
            let mut group = SmallVec::<[(KeyHash, &[u8], &[u8]); GROUP]>::new();
            for run in runs.by_ref().take(GROUP) {
                let (key, run) = run?;
                let hash = KeyHash::of(key);
                self.index.prefetch(hash);
                group.push((hash, key, run));
            }
            if group.is_empty() {
                return Ok(());
            }
            let mut likely = [None; GROUP];
            for (&(hash, ..), likely) in group.iter().zip(&mut likely) {
                *likely = self.index.places(hash).next().inspect(|&place| prefetch(&self.pages[place]));
            }
            for (place, &(_, _, run)) in likely.into_iter().zip(&group) {
                place.into_iter().for_each(|place| self.pages[place].prefetch_for(run));
            }
            group.iter().try_for_each(|&(hash, key, run)| self.add_hashed(hash, key, run))?;
        }
    }

    #[inline]
    fn add_hashed(&mut self, hash: KeyHash, key: &[u8], run: &[u8]) -> Result<(), Malformed> {
        let place = self.find(hash, key).unwrap_or_else(|| {
            self.index.insert(hash, self.pages.len());
            self.pages.push(Buffer { key: key.into(), run: Vec::new(), settled: 0, reprieves: 0, squashes: 0 });
            self.bytes += size_of::<Buffer>() + 16;
            self.pages.len() - 1
        });
        let buffer = &mut self.pages[place];
        let before = buffer.run.capacity();
        if erases(run) || (before <= SMALL_BUFFER && run.first().is_some_and(|head| head & 3 == ERASE)) {
            buffer.clear(run, &mut self.scratch)?;
        } else {
            if buffer.is_full_for(run) {
                buffer.make_room(run, &mut self.scratch)?;
            }
            buffer.run.extend_from_slice(run);
        }
        self.bytes = self.bytes + buffer.run.capacity() - before;
        Ok(())
    }

    #[inline]
    fn find(&self, hash: KeyHash, key: &[u8]) -> Option<usize> {
        self.index.places(hash).find(|&place| same_key(&self.pages[place].key, key))
    }

    /// Each page's key and run, by key.
    pub fn sorted(&self) -> Vec<(&[u8], &[u8])> {
        let mut pages: Vec<_> = self.pages.iter().map(|buffer| (&buffer.key[..], &buffer.run[..])).collect();
        pages.sort_unstable_by_key(|(key, _)| *key);
        pages
    }

    /// The keys of the pages, in the order in which they were first written.
    pub(crate) fn keys(&self) -> impl ExactSizeIterator<Item = &[u8]> {
        self.pages.iter().map(|buffer| &buffer.key[..])
    }

    pub(crate) fn free_one_by_one(self) -> impl Iterator<Item = ()> {
        self.pages.into_iter().map(drop)
    }

    /// A page's run, which is empty if the page has not changed.
    pub fn run(&self, key: &[u8]) -> &[u8] {
        self.find(KeyHash::of(key), key).map_or(&[], |place| &self.pages[place].run)
    }

    /// About how much memory this takes.
    pub fn bytes(&self) -> usize {
        self.bytes
    }
}

impl Buffer {
    /// Fetches where `run` will go; or all of a small buffer that it will not fit, which is then squashed.
    #[inline]
    fn prefetch_for(&mut self, run: &[u8]) {
        match self.run.spare_capacity_mut().get(..run.len()) {
            Some(room) => prefetch(room),
            None => prefetch(&self.run[..self.run.len().min(1024)]),
        }
    }

    /// Whether it must be squashed or grown before it takes `run`.
    #[inline]
    fn is_full_for(&self, run: &[u8]) -> bool {
        let length = self.run.len() + run.len();
        length > self.run.capacity() || length - self.settled > LONGEST_SQUASH
    }

    fn make_room(&mut self, run: &[u8], scratch: &mut Vec<u8>) -> Result<(), Malformed> {
        if self.run.len() <= LONGEST_SQUASH && self.run.len() - self.settled > self.settled / 2 + SMALL_LIVE {
            self.settled = 0;
        }
        let before = self.run.len() - self.settled;
        if self.reprieves > 0 {
            self.reprieves -= 1;
        } else {
            self.squash(scratch)?;
            self.squashes = self.squashes.saturating_add(1);
            if self.run.len() - self.settled == before && before > 2 * LEAST_ROOM {
                self.reprieves = 6;
            }
        }
        let live = self.run.len() - self.settled;
        if live + run.len() > LONGEST_SQUASH / 2 || (self.run.is_empty() && run.len() > 2 * LEAST_ROOM) {
            self.settled = self.run.len() + run.len();
        }
        let (needed, slack) = (self.run.len() + run.len(), self.slack(live));
        if self.run.capacity() < needed + slack / 2 {
            self.run.reserve_exact(run.len() + slack);
        } else if self.run.capacity() > needed + 3 * slack {
            // It has held a large value for a while, such as the result of a read in a retry record.
            let mut smaller = Vec::with_capacity(needed + slack);
            smaller.extend_from_slice(&self.run);
            self.run = smaller;
        }
        Ok(())
    }

    /// How much room to leave after a squash that kept `live` bytes.
    fn slack(&self, live: usize) -> usize {
        match self.run.len() {
            length if length > LONGEST_SQUASH => length,
            _ if self.squashes >= BUSY_SQUASHES => (BUSY_SLACK * live).max(LEAST_ROOM),
            _ if live < SMALL_LIVE => LEAST_ROOM,
            _ => live,
        }
    }

    /// Appends a run that starts by removing many cells, and gives their room back.
    fn clear(&mut self, run: &[u8], scratch: &mut Vec<u8>) -> Result<(), Malformed> {
        (self.settled, self.reprieves) = (0, 0);
        if erases(run) {
            self.run = run.to_vec();
            return Ok(());
        }
        self.run.extend_from_slice(run);
        self.squash(scratch)?;
        self.run = self.run.clone();
        Ok(())
    }

    fn squash(&mut self, scratch: &mut Vec<u8>) -> Result<(), Malformed> {
        scratch.clear();
        loom_pages::squash(&self.run[self.settled..], scratch)?;
        self.run.truncate(self.settled);
        self.run.append(scratch);
        scratch.shrink_to(1 << 20);
        Ok(())
    }
}

/// Whether a run starts by removing the whole page, so that nothing before it matters.
pub(crate) fn erases(run: &[u8]) -> bool {
    run.first() == Some(&ERASE)
}

#[cfg(test)]
mod tests {
    use loom_pages::{Write, fold};
    use loom_units::Random;

    use super::*;

    #[test]
    fn a_buffer_has_the_effect_of_all_its_runs_however_long_it_gets() {
        for (seed, cells, value_bytes, runs) in [(1, 8, 20, 3000), (2, 200, 700, 3000), (3, 5000, 600, 20_000)] {
            let (mut random, mut changes, mut all) = (Random(seed), Changes::default(), Vec::new());
            for _ in 0..runs {
                let (key, mut run) = (random.below(cells).to_le_bytes(), Vec::new());
                match random.below(100) {
                    0 => Write::Clear(&key[..1]).encode(&mut run),
                    1..10 => Write::Remove(&key).encode(&mut run),
                    fill => Write::Put(&key, &vec![fill as u8; value_bytes]).encode(&mut run),
                }
                changes.add(b"page", &run).unwrap();
                all.append(&mut run);
            }
            assert_eq!(fold(&[changes.run(b"page")]), fold(&[&all]), "seed {seed}");
            assert!(changes.run(b"page").len() < all.len());
        }
    }
}
