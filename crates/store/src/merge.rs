//! Goes through several segments at once, by key.

use std::cmp::Ordering;
use std::collections::BinaryHeap;
use std::collections::binary_heap::PeekMut;
use std::ops::Range;
use std::sync::Arc;

use super::directory::{Directory, Item, Kind};
use super::segment::Segment;
use crate::{DiskError, Reader};

/// Takes the items that a merge is to skip out of a directory of the segment at this place.
pub(super) type Weed<'a> = &'a dyn Fn(&mut Directory, usize);

/// Reads each directory once, and no image.
#[derive(Default)]
pub(super) struct Merge {
    walks: BinaryHeap<Box<Walk>>,
    /// The page that it has come to, and its items, newest first.
    pub(super) key: Vec<u8>,
    pub(super) met: Vec<Met>,
}

/// An item that a [`Merge`] has come to.
pub(super) struct Met {
    /// That of its segment.
    pub(super) place: usize,
    pub(super) item: Item,
    pub(super) block: Range<u64>,
}

/// A place in one segment.
struct Walk {
    segment: Arc<Segment>,
    place: usize,
    next_piece: usize,
    directory: Directory,
    nth: usize,
}

impl Merge {
    /// Over these segments, each with its place, from a key on.
    pub(super) fn new<'a>(
        reader: &dyn Reader,
        segments: impl Iterator<Item = (usize, &'a Arc<Segment>)>,
        from: &[u8],
        weed: Weed<'_>,
    ) -> Result<Self, DiskError> {
        let mut merge = Self::default();
        for (place, segment) in segments {
            let (next_piece, directory) = (segment.first_piece_reaching(from), Directory::default());
            let mut walk = Box::new(Walk { segment: segment.clone(), place, next_piece, directory, nth: 0 });
            let weed_and_skip = |directory: &mut Directory, place| {
                directory.items.drain(..directory.items.partition_point(|item| directory.key(item) < from));
                weed(directory, place);
            };
            if walk.refill(reader, &weed_and_skip)? {
                merge.walks.push(walk);
            }
        }
        Ok(merge)
    }

    /// Skips nothing.
    pub(super) fn all(_: &mut Directory, _: usize) {}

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
    pub(super) fn advance(&mut self, reader: &dyn Reader, weed: Weed<'_>) -> Result<bool, DiskError> {
        let Some(first) = self.walks.peek() else { return Ok(false) };
        first.key().clone_into(&mut self.key);
        self.met.clear();
        while let Some(mut walk) = self.walks.peek_mut().filter(|walk| walk.key() == self.key) {
            let item = walk.directory.items[walk.nth];
            self.met.push(Met { place: walk.place, item, block: walk.directory.block(&item) });
            walk.nth += 1;
            if !walk.refill(reader, weed)? {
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

    /// Reads directories until it is at an item. False if there is none.
    fn refill(&mut self, reader: &dyn Reader, weed: Weed<'_>) -> Result<bool, DiskError> {
        while self.nth == self.directory.items.len() {
            if self.next_piece == self.segment.pieces() {
                return Ok(false);
            }
            (self.directory, self.nth) = (self.segment.read_directory(reader, self.next_piece)?, 0);
            weed(&mut self.directory, self.place);
            self.next_piece += 1;
        }
        Ok(true)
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
