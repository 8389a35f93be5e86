//! Which images of a manifest's segments are known to be dead, and a merge of all the others by key.

use std::cmp::Ordering;
use std::collections::BinaryHeap;
use std::collections::binary_heap::PeekMut;
use std::ops::Range;
use std::sync::Arc;

use super::directory::{Directory, Item, Kind, MOST_ITEMS};
use super::segment::Segment;
use crate::{DiskError, Reader};

/// A bit for each item of a piece.
type Marks = [u64; MOST_ITEMS / 64];

const ALL: Marks = [u64::MAX; MOST_ITEMS / 64];

/// The images of one segment that no page needs. An image that has died stays dead, so this is never too much.
pub(super) struct Garbage {
    pub(super) segment: Arc<Segment>,
    /// For each piece. Once one of its items is marked, so are the places that it does not use.
    marks: Vec<Marks>,
    pub(super) weight: u64,
}

impl Garbage {
    pub(super) fn none(segment: Arc<Segment>) -> Self {
        let marks = vec![Marks::default(); segment.last_keys().len()];
        Self { marks, segment, weight: 0 }
    }

    /// What the segment's other images weigh.
    pub(super) fn live_weight(&self) -> u64 {
        self.segment.weight() - self.weight
    }

    pub(super) fn add(&mut self, met: &Met) {
        let marks = &mut self.marks[met.piece];
        assert!(!is_marked(marks, met.nth), "an image would be counted as garbage twice");
        let unused = if *marks == Marks::default() { met.items_in_piece..MOST_ITEMS } else { 0..0 };
        for nth in unused.chain([met.nth]) {
            marks[nth / 64] |= 1 << (nth % 64);
        }
        self.weight += met.item.weight();
    }
}

fn is_marked(marks: &Marks, nth: usize) -> bool {
    marks[nth / 64] >> (nth % 64) & 1 == 1
}

/// An item that a [`Merge`] has come to.
pub(super) struct Met {
    /// That of its segment.
    pub(super) place: usize,
    pub(super) item: Item,
    pub(super) block: Range<u64>,
    piece: usize,
    nth: usize,
    items_in_piece: usize,
}

/// Goes through some segments page by page. It reads each directory once, unless all its items are dead, and no image.
#[derive(Default)]
pub(super) struct Merge {
    walks: BinaryHeap<Box<Walk>>,
    /// The page that it has come to, and those of its items that are not known to be dead, newest first.
    pub(super) key: Vec<u8>,
    pub(super) met: Vec<Met>,
}

/// A place in one segment.
struct Walk {
    place: usize,
    piece: usize,
    directory: Directory,
    nth: usize,
}

impl Merge {
    /// Over the segments at these places, from a key on.
    pub(super) fn new(
        reader: &dyn Reader,
        garbage: &[Garbage],
        places: impl Iterator<Item = usize>,
        from: &[u8],
    ) -> Result<Self, DiskError> {
        let mut merge = Self::default();
        for place in places {
            let piece = garbage[place].segment.first_piece_reaching(from);
            let mut walk = Box::new(Walk { place, piece, directory: Directory::default(), nth: 0 });
            while walk.skip_garbage(reader, &garbage[place])? {
                if walk.key() >= from {
                    merge.walks.push(walk);
                    break;
                }
                walk.nth += 1;
            }
        }
        Ok(merge)
    }

    /// The page that [`Self::advance`] will come to.
    pub(super) fn next_key(&self) -> Option<&[u8]> {
        self.walks.peek().map(|walk| walk.key())
    }

    /// The items that it has come to, back to the newest whole image.
    pub(super) fn chain(&self) -> &[Met] {
        let base = self.met.iter().find(|met| met.item.kind == Kind::Whole).map_or(0, |whole| whole.place);
        &self.met[..self.met.partition_point(|met| met.place >= base)]
    }

    /// False if there is no further page.
    pub(super) fn advance(&mut self, reader: &dyn Reader, garbage: &[Garbage]) -> Result<bool, DiskError> {
        let Some(first) = self.walks.peek() else { return Ok(false) };
        first.key().clone_into(&mut self.key);
        self.met.clear();
        while let Some(mut walk) = self.walks.peek_mut().filter(|walk| walk.key() == self.key) {
            let Walk { place, piece, nth, ref directory } = **walk;
            let item = directory.items[nth];
            self.met.push(Met {
                place,
                item,
                block: directory.block(&item),
                piece,
                nth,
                items_in_piece: directory.items.len(),
            });
            walk.nth += 1;
            if !walk.skip_garbage(reader, &garbage[place])? {
                PeekMut::pop(walk);
            }
        }
        Ok(true)
    }
}

impl Walk {
    /// Empty after a read has failed.
    #[inline]
    fn key(&self) -> &[u8] {
        self.directory.items.get(self.nth).map_or(&[], |item| self.directory.key(item))
    }

    /// Goes on until it is at an item that may be live. False if there is none.
    fn skip_garbage(&mut self, reader: &dyn Reader, garbage: &Garbage) -> Result<bool, DiskError> {
        while let Some(marks) = garbage.marks.get(self.piece) {
            if self.directory.items.is_empty() && *marks != ALL {
                self.directory = garbage.segment.read_directory(reader, self.piece)?;
            }
            if let Some(nth) = (self.nth..self.directory.items.len()).find(|&nth| !is_marked(marks, nth)) {
                self.nth = nth;
                return Ok(true);
            }
            self.directory.items.clear();
            (self.piece, self.nth) = (self.piece + 1, 0);
        }
        Ok(false)
    }
}

/// The greatest has the least key, and is in the newest segment that has it.
impl Ord for Walk {
    #[inline]
    fn cmp(&self, other: &Self) -> Ordering {
        other.key().cmp(self.key()).then(self.place.cmp(&other.place))
    }
}

impl PartialOrd for Walk {
    #[inline]
    fn partial_cmp(&self, other: &Self) -> Option<Ordering> {
        Some(self.cmp(other))
    }
}

impl PartialEq for Walk {
    fn eq(&self, other: &Self) -> bool {
        self.cmp(other).is_eq()
    }
}

impl Eq for Walk {}
