//! The segments that one manifest lists, read together.

use std::collections::BTreeMap;
use std::sync::Arc;

use loom_pages::Cells;
use smallvec::SmallVec;

use super::listing::Listing;
use super::merge::Met;
use super::segment::{Cursor, Found, Segment, filter_hash};
use super::warm_page::WarmPage;
use crate::{DiskError, Reader, SegmentId};

/// A search asks the filters newest first. So many of their waits for memory overlap.
const PREFETCHED_FILTERS: usize = 128;
/// A longer chain is never in memory all at once, since it may be far larger than its page.
const LONG_CHAIN_BYTES: usize = 4 << 20;

/// Oldest first. A segment is known by its place here.
#[derive(Default)]
pub struct Segments {
    cursors: Vec<Cursor>,
    /// What the cursors' [locators](super::locator) take, its bound, and the place of the last one to give them up.
    locator_bytes: usize,
    max_locator_bytes: usize,
    hand: usize,
}

/// The images that a page is built from, each with its segment's place: newest first, and back to a whole one.
pub(super) type Chain = SmallVec<[(usize, Found); 4]>;

pub(super) fn chain_bytes(chain: &[(usize, Found)]) -> usize {
    chain.iter().map(|(_, found)| found.bytes).sum()
}

impl Segments {
    pub fn new(segments: impl IntoIterator<Item = Arc<Segment>>) -> Self {
        Self { cursors: segments.into_iter().map(Cursor::new).collect(), ..Self::default() }
    }

    /// Lets reads keep so many bytes of locators.
    pub fn with_locators(self, max_locator_bytes: usize) -> Self {
        Self { max_locator_bytes, ..self }
    }

    /// Takes the locators that those of an earlier manifest have for the same segments.
    pub(super) fn inherit(&mut self, earlier: &mut Self) {
        let mut known: BTreeMap<_, _> = earlier.cursors.iter_mut().map(|it| (it.segment.file().id, it)).collect();
        for cursor in &mut self.cursors {
            if let Some(known) = known.remove(&cursor.segment.file().id) {
                std::mem::swap(cursor, known);
                self.locator_bytes += cursor.locator_bytes;
            }
        }
    }

    pub fn iter(&self) -> impl ExactSizeIterator<Item = &Arc<Segment>> {
        self.cursors.iter().map(|cursor| &cursor.segment)
    }

    pub(super) fn id(&self, place: usize) -> SegmentId {
        self.cursors[place].segment.file().id
    }

    /// Whether any may have an image of this page. It reads nothing.
    pub fn may_hold(&self, key: &[u8]) -> bool {
        let hash = filter_hash(key);
        self.cursors.iter().rev().any(|cursor| cursor.segment.may_hold(hash))
    }

    /// Whether one of those whose places `counts` picks has an image of this page.
    pub(super) fn any_holds(
        &mut self,
        reader: &dyn Reader,
        key: &[u8],
        counts: impl Fn(usize) -> bool,
    ) -> Result<bool, DiskError> {
        let hash = filter_hash(key);
        for (place, cursor) in self.cursors.iter_mut().enumerate() {
            if counts(place) && cursor.find(reader, key, hash, false)?.is_some() {
                return Ok(true);
            }
        }
        Ok(false)
    }

    pub(super) fn chain(&mut self, reader: &dyn Reader, key: &[u8]) -> Result<Chain, DiskError> {
        self.find_chain(reader, key, false)
    }

    fn find_chain(&mut self, reader: &dyn Reader, key: &[u8], keeps_locators: bool) -> Result<Chain, DiskError> {
        let (hash, mut chain) = (filter_hash(key), Chain::new());
        self.cursors.iter().rev().take(PREFETCHED_FILTERS).for_each(|cursor| cursor.segment.prefetch_filter(hash));
        for (place, cursor) in self.cursors.iter_mut().enumerate().rev() {
            let before = cursor.locator_bytes;
            let found = cursor.find(reader, key, hash, keeps_locators);
            self.locator_bytes += cursor.locator_bytes - before;
            if let Some(found) = found? {
                chain.push((place, found));
                if found.is_whole {
                    break;
                }
            }
        }
        Ok(chain)
    }

    /// Whether a page's newest image is settled.
    pub(super) fn is_settled(&mut self, reader: &dyn Reader, key: &[u8]) -> Result<bool, DiskError> {
        let hash = filter_hash(key);
        let newest = self.cursors.iter_mut().rev().find_map(|cursor| cursor.find(reader, key, hash, false).transpose());
        Ok(newest.transpose()?.is_some_and(|newest| newest.is_settled))
    }

    /// The run of one image, or a run that builds the same page from nothing as several do.
    pub(super) fn read(&mut self, reader: &dyn Reader, chain: &[(usize, Found)]) -> Result<Vec<u8>, DiskError> {
        if chain.len() > 1 && chain_bytes(chain) > LONG_CHAIN_BYTES {
            let cells = self.build(reader, chain)?;
            let mut run = Vec::with_capacity(cells.bytes());
            cells.encode(&[], &mut run);
            return Ok(run);
        }
        let mut run = Vec::with_capacity(chain_bytes(chain));
        for &(place, found) in chain.iter().rev() {
            if found.bytes > 0 {
                self.cursors[place].read(reader, found, &mut run)?;
            }
        }
        Ok(run)
    }

    /// The cells that some of a chain make. It reads one image at a time.
    pub(super) fn build(&mut self, reader: &dyn Reader, chain: &[(usize, Found)]) -> Result<Cells, DiskError> {
        let mut cells = Cells::default();
        for &link in chain.iter().rev() {
            cells.apply_run(&self.read(reader, &[link])?)?;
        }
        Ok(cells)
    }

    /// A page, with these later `runs`.
    pub(super) fn build_page(&mut self, reader: &dyn Reader, key: &[u8], runs: &[u8]) -> Result<WarmPage, DiskError> {
        let chain = self.locate(reader, key)?;
        let image_bytes = chain_bytes(&chain);
        let cells = if image_bytes > LONG_CHAIN_BYTES {
            let mut cells = self.build(reader, &chain)?;
            cells.apply_run(runs)?;
            cells
        } else {
            let mut run = self.read(reader, &chain)?;
            run.extend_from_slice(runs);
            Cells::from_run(&run)?
        };
        Ok(WarmPage { cells, image_bytes, deltas: chain.len().saturating_sub(1) })
    }

    /// The runs of the items that a merge has met, oldest first.
    pub(super) fn read_items(&mut self, reader: &dyn Reader, chain: &[Met]) -> Result<Vec<u8>, DiskError> {
        let mut run = Vec::new();
        for met in chain.chunk_by(|one, other| one.place == other.place).rev().flatten() {
            self.cursors[met.place].read_item(reader, met.item, met.block.clone(), &mut run)?;
        }
        Ok(run)
    }

    /// The run that builds a page, and how many deltas are in it.
    pub(super) fn read_page(&mut self, reader: &dyn Reader, key: &[u8]) -> Result<(Vec<u8>, usize), DiskError> {
        let chain = self.locate(reader, key)?;
        Ok((self.read(reader, &chain)?, chain.len().saturating_sub(1)))
    }

    /// The same as [`Self::chain`], for a read that may keep locators.
    pub(super) fn locate(&mut self, reader: &dyn Reader, key: &[u8]) -> Result<Chain, DiskError> {
        while self.locator_bytes > self.max_locator_bytes {
            self.hand = (self.hand + 1) % self.cursors.len();
            let cursor = &mut self.cursors[self.hand];
            self.locator_bytes -= cursor.locator_bytes;
            *cursor = Cursor::new(cursor.segment.clone());
        }
        self.find_chain(reader, key, self.max_locator_bytes > 0)
    }

    /// Those of them that may have an image of this page.
    pub(super) fn for_page(&self, key: &[u8]) -> Self {
        let hash = filter_hash(key);
        Self::new(self.iter().filter(|segment| segment.may_hold(hash)).cloned())
    }

    /// Offers their keys.
    pub(super) fn list(&mut self, reader: &dyn Reader, listing: &mut Listing<'_>) -> Result<(), DiskError> {
        for cursor in self.cursors.iter_mut().rev() {
            cursor.visit_keys(reader, listing.from(), |key, is_tombstone| listing.offer(key, is_tombstone))?;
        }
        Ok(())
    }

    /// Shows `visit` the keys of the pages in the newest segments, until those come to this weight. A key may come more than once.
    /// It is only a hint, so what can't be read is left out.
    pub(super) fn visit_recent_keys(&mut self, reader: &dyn Reader, mut weight: u64, mut visit: impl FnMut(&[u8])) {
        for cursor in self.cursors.iter_mut().rev() {
            let _left_out = cursor.visit_keys(reader, &[], |key, is_tombstone| {
                if !is_tombstone {
                    visit(key);
                }
                true
            });
            weight = weight.saturating_sub(cursor.segment.weight());
            if weight == 0 {
                break;
            }
        }
    }

    /// The same segments, for another thread.
    pub(super) fn fork(&self) -> Self {
        Self::new(self.iter().cloned())
    }

    /// Every page's key, and the run that builds it.
    pub fn read_all(&mut self, reader: &dyn Reader) -> Result<BTreeMap<Vec<u8>, Vec<u8>>, DiskError> {
        let (mut listing, mut pages) = (Listing::new(&[], &[], usize::MAX), BTreeMap::new());
        self.list(reader, &mut listing)?;
        for key in listing.into_keys().into_keys() {
            let (run, _) = self.read_page(reader, &key)?;
            pages.insert(key, run);
        }
        Ok(pages)
    }
}

#[cfg(test)]
mod tests {
    use std::cell::Cell;
    use std::ops::Range;

    use loom_units::{LogIndex, ShardId, Term};

    use super::*;
    use crate::LogEntry;
    use crate::{Builder, Kind, SegmentIds, Sizes};

    #[derive(Default)]
    struct Files(BTreeMap<SegmentId, Vec<u8>>, Cell<usize>);

    impl Reader for Files {
        fn read_entries(&self, _: ShardId, _: Range<LogIndex>, _: usize) -> Result<Vec<LogEntry>, DiskError> {
            unreachable!("a segment is read without the log")
        }

        fn read_segment(&self, _: ShardId, id: SegmentId, range: Range<u64>) -> Result<Vec<u8>, DiskError> {
            self.1.update(|reads| reads + 1);
            Ok(self.0[&id][range.start as usize..range.end as usize].to_vec())
        }
    }

    #[test]
    fn locators_spare_the_reads_of_directories_outlast_a_manifest_and_keep_to_their_memory() {
        let mut builder =
            Builder::new(SegmentIds::new(Term(1)), Sizes { block: 1, piece: 1000, segment: u64::MAX, image: u64::MAX });
        for kind in [Kind::Whole, Kind::Delta, Kind::Delta] {
            (0..=255).for_each(|page| builder.add(&[page], kind, &[page]));
            builder.close_segment();
        }
        let mut files = Files::default();
        for built in builder.built() {
            files.0.entry(built.part.segment).or_default().extend_from_slice(&built.part.data);
        }
        let load = |&file| Arc::new(Segment::load(&files, ShardId(1), file).unwrap());
        let open = |max_bytes| Segments::new(builder.files().iter().map(load)).with_locators(max_bytes);
        let reads_of = |segments: &mut Segments, page| {
            files.1.set(0);
            assert_eq!(segments.read_page(&files, &[page]).unwrap(), (vec![page; 3], 2));
            files.1.get()
        };
        let (mut first, mut second, mut small) = (open(1 << 20), open(1 << 20), open(8000));
        assert_eq!([1, 100, 2, 101].map(|page| reads_of(&mut first, page)), [6, 6, 3, 3]);
        second.inherit(&mut first);
        assert_eq!(reads_of(&mut second, 3), 3);
        for page in 0..=255 {
            reads_of(&mut second, page);
            reads_of(&mut small, page);
            assert!(small.cursors.iter().map(|cursor| cursor.locator_bytes).sum::<usize>() < 12_000);
        }
        assert!(second.locator_bytes > 24_000);
    }
}
