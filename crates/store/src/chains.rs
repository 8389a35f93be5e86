//! Remembers which segments hold the chains of the pages that have lately been written. So a checkpoint knows what a whole image
//! turns into garbage, and cleaning knows what is live, without asking every segment.
//!
//! It is a cache. The segments are searched for any other page, as for a read, and a new leader begins with none.

use std::collections::BTreeMap;

use loom_pages::{Index, KeyHash, prefetch};
use loom_units::{HashMap, quick_hash, table_hash};
use smallvec::SmallVec;

use super::directory::{Directory, Item, Kind};
use super::segments::Segments;
use crate::{DiskError, Reader, SegmentId};

/// The store folds a chain once its deltas count for so many times its whole image. The engine, which need not read the
/// page, images it at half of that if it has room.
const DEBT_PER_IMAGE: u64 = 4;
/// But not before it has so many deltas, since a page that only grows has paid from the start.
const FEW_DELTAS: usize = 16;
/// A page is forgotten once so many checkpoints have had no use for it. Most such pages have been deleted.
const IDLE_CHECKPOINTS: u8 = 32;

/// Two hashes of a key, of 128 bits together and with the process's secrets.
type PageId = (u64, u64);
/// Stands for a segment while it is listed. None is used twice.
type Tag = u32;

/// What one term's checkpoints hand on to each other.
#[derive(Default)]
pub(crate) struct Chains {
    /// For each place, and the reverse.
    tags: Vec<(SegmentId, Tag)>,
    places: HashMap<Tag, usize>,
    used_tags: Tag,
    pages: Vec<Links>,
    index: Index,
    /// Beyond so many pages, the hand goes round and forgets one that has not been used since it last came by.
    max_pages: usize,
    hand: usize,
}

/// One page's chain, in no order. A link to a segment that is no longer listed counts for nothing.
struct Links {
    id: PageId,
    links: SmallVec<[Link; 10]>,
    /// The size of the page, if it has been surveyed since its last whole image.
    page_bytes: u32,
    /// If not, the chain may have older images too.
    is_complete: bool,
    was_used: bool,
    idle_checkpoints: u8,
}

#[derive(Clone, Copy)]
struct Link {
    segment: Tag,
    weight: u32,
}

impl Chains {
    /// Knows no page of these segments.
    pub(crate) fn new(segments: &Segments) -> Self {
        let mut chains = Self::default();
        chains.tag(segments);
        chains
    }

    /// Reads the directories of the segments that the last checkpoint has added. Returns the pages whose chains have thereby
    /// earned a whole image, in order, each with its chain's weight.
    pub(super) fn follow(
        &mut self,
        reader: &dyn Reader,
        segments: &mut Segments,
        memory_bytes: usize,
        delta_charge: usize,
    ) -> Result<Vec<(Vec<u8>, u64)>, DiskError> {
        self.max_pages = (memory_bytes / (size_of::<Links>() + 4 * size_of::<u64>())).max(1);
        self.forget_idle();
        let first_new = self.used_tags;
        self.tag(segments);
        let first_newest = self.tags.iter().rposition(|&(_, tag)| tag < first_new).map_or(0, |known| known + 1);
        let mut keys = Vec::new();
        for (place, segment) in segments.iter().enumerate() {
            let (_, tag) = self.tags[place];
            for piece in 0..if tag < first_new { 0 } else { segment.pieces() } {
                let directory = segment.read_directory(reader, piece)?;
                for (item, id) in std::iter::zip(&directory.items, self.fetch(&directory)) {
                    if place < first_newest {
                        self.note_copy(id, item, tag);
                    } else if self.note_newest(id, item, tag).may_be_long(delta_charge) {
                        keys.push(directory.key(item).to_vec());
                    }
                }
            }
        }
        keys.sort_unstable();
        keys.dedup();
        let mut long_chains = Vec::new();
        for key in keys {
            let slot = self.complete(reader, segments, &key)?;
            let chain = &self.pages[slot];
            if chain.may_be_long(delta_charge) {
                long_chains.push((key, chain.weights().sum()));
            }
        }
        Ok(long_chains)
    }

    /// Takes the items that are known to be garbage out of a directory of the segment at this place. It reads nothing.
    pub(super) fn weed(&self, directory: &mut Directory, place: usize) {
        let (mut ids, (_, tag)) = (self.fetch(directory).into_iter(), self.tags[place]);
        directory.items.retain(|_| {
            let chain = ids.next().and_then(|id| self.find(id)).map(|slot| &self.pages[slot]);
            chain.is_none_or(|chain| !chain.is_complete || chain.links.iter().any(|link| link.segment == tag))
        });
    }

    /// The places of the segments that a page needs. One that has not been written lately is not remembered for this.
    pub(super) fn places_of(
        &mut self,
        reader: &dyn Reader,
        segments: &mut Segments,
        key: &[u8],
    ) -> Result<SmallVec<[usize; 16]>, DiskError> {
        if self.find(id_of(key)).is_none() {
            return Ok(segments.chain(reader, key)?.iter().map(|&(place, _)| place).collect());
        }
        let slot = self.complete(reader, segments, key)?;
        Ok(self.pages[slot].links.iter().map(|link| self.places[&link.segment]).collect())
    }

    /// The page gets a whole image. Returns the images that this replaces, each as its segment's place and its weight.
    pub(super) fn end(
        &mut self,
        reader: &dyn Reader,
        segments: &mut Segments,
        key: &[u8],
    ) -> Result<impl Iterator<Item = (usize, u64)>, DiskError> {
        let slot = self.complete(reader, segments, key)?;
        let links = std::mem::take(&mut self.pages[slot].links);
        Ok(links.into_iter().map(|link| (self.places[&link.segment], link.weight.into())))
    }

    /// A survey has found the page to be so large.
    pub(super) fn note_size(&mut self, key: &[u8], bytes: u64) {
        let slot = self.touch(id_of(key));
        self.pages[slot].page_bytes = bytes.try_into().unwrap_or(u32::MAX);
    }

    fn forget_idle(&mut self) {
        for slot in (0..self.pages.len()).rev() {
            self.pages[slot].idle_checkpoints += 1;
            if self.pages[slot].idle_checkpoints > IDLE_CHECKPOINTS {
                self.index.remove(hash_of(self.pages.swap_remove(slot).id), slot);
                if let Some(moved) = self.pages.get(slot) {
                    self.index.remove(hash_of(moved.id), self.pages.len());
                    self.index.insert(hash_of(moved.id), slot);
                }
            }
        }
    }

    fn tag(&mut self, segments: &Segments) {
        let known: BTreeMap<_, _> = self.tags.drain(..).collect();
        self.places.clear();
        for (place, segment) in segments.iter().enumerate() {
            let id = segment.file().id;
            let tag = known.get(&id).copied().unwrap_or(self.used_tags);
            self.used_tags = self.used_tags.max(tag + 1);
            self.tags.push((id, tag));
            self.places.insert(tag, place);
        }
    }

    /// Takes an item that is newer than all others that it has been told of.
    fn note_newest(&mut self, id: PageId, item: &Item, tag: Tag) -> &Links {
        let slot = self.touch(id);
        let chain = &mut self.pages[slot];
        if item.kind == Kind::Whole {
            (chain.links, chain.page_bytes, chain.is_complete) = (SmallVec::new(), 0, true);
        }
        chain.add(tag, item.weight());
        chain
    }

    /// Takes an item that cleaning has put in the place of others.
    fn note_copy(&mut self, id: PageId, item: &Item, tag: Tag) {
        if let Some(slot) = self.find(id) {
            self.pages[slot].links.retain(|link| self.places.contains_key(&link.segment));
            self.pages[slot].add(tag, item.weight());
        }
    }

    /// The slot of a page, which then has just the links of its chain.
    fn complete(&mut self, reader: &dyn Reader, segments: &mut Segments, key: &[u8]) -> Result<usize, DiskError> {
        let slot = self.touch(id_of(key));
        let chain = &mut self.pages[slot];
        if !chain.is_complete {
            let images = segments.chain(reader, key)?;
            (chain.links, chain.is_complete) = (SmallVec::new(), true);
            images.iter().for_each(|&(place, found)| chain.add(self.tags[place].1, found.weight()));
        }
        chain.links.retain(|link| self.places.contains_key(&link.segment));
        Ok(slot)
    }

    /// The ids of a directory's pages. It starts to fetch them all, so that the waits for memory overlap.
    fn fetch(&self, directory: &Directory) -> Vec<PageId> {
        let ids = directory.items.iter().map(|item| id_of(directory.key(item)));
        let ids: Vec<_> = ids.inspect(|&id| self.index.prefetch(hash_of(id))).collect();
        ids.iter().filter_map(|&id| self.index.places(hash_of(id)).next()).for_each(|slot| prefetch(&self.pages[slot]));
        ids
    }

    fn find(&self, id: PageId) -> Option<usize> {
        self.index.places(hash_of(id)).find(|&slot| self.pages[slot].id == id)
    }

    /// The slot of a page, which is given one if need be.
    fn touch(&mut self, id: PageId) -> usize {
        if let Some(slot) = self.find(id) {
            (self.pages[slot].was_used, self.pages[slot].idle_checkpoints) = (true, 0);
            return slot;
        }
        let chain = Links {
            id,
            links: SmallVec::new(),
            page_bytes: 0,
            is_complete: false,
            was_used: false,
            idle_checkpoints: 0,
        };
        let mut slot = self.pages.len();
        if slot < self.max_pages {
            self.pages.push(chain);
        } else {
            loop {
                self.hand = (self.hand + 1) % self.pages.len();
                if !std::mem::take(&mut self.pages[self.hand].was_used) {
                    break;
                }
            }
            slot = self.hand;
            self.index.remove(hash_of(std::mem::replace(&mut self.pages[slot], chain).id), slot);
        }
        self.index.insert(hash_of(id), slot);
        slot
    }
}

impl Links {
    /// An image of several items has one link, unless it has gigabytes.
    fn add(&mut self, segment: Tag, mut weight: u64) {
        if self.links.last().is_some_and(|link| link.segment == segment) {
            weight += self.links.pop().map_or(0, |link| u64::from(link.weight));
        }
        while weight > 0 {
            let part = u32::try_from(weight).unwrap_or(u32::MAX);
            self.links.push(Link { segment, weight: part });
            weight -= u64::from(part);
        }
    }

    fn weights(&self) -> impl Iterator<Item = u64> {
        self.links.iter().map(|link| link.weight.into())
    }

    /// Its largest image counts as the whole one, unless the page is known to be larger.
    fn may_be_long(&self, delta_charge: usize) -> bool {
        let deltas = self.links.len().saturating_sub(1);
        let has_paid = || {
            let whole = self.weights().fold(self.page_bytes.into(), u64::max);
            self.weights().sum::<u64>().saturating_sub(whole) + (deltas * delta_charge) as u64 >= DEBT_PER_IMAGE * whole
        };
        deltas >= FEW_DELTAS && (!self.is_complete || has_paid())
    }
}

fn id_of(key: &[u8]) -> PageId {
    (table_hash(key), quick_hash(key))
}

fn hash_of((hash, _): PageId) -> KeyHash {
    KeyHash::from_hash(hash)
}
