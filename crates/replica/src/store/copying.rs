//! Copies what a checkpoint keeps of older segments.
//!
//! Neighbours that are cleaned are merged into segments that take their place in the manifest. That reads no other segment,
//! and writes no more than was live. Only a page that is *folded* is read from its whole chain. Its image comes after all
//! the older segments.
//!
//! Later deltas may have made a page far larger than a stale segment shows. A step of a renewal whose room is used up keeps
//! its stale segments, and the next one goes on with the pages that still need them.

use std::collections::VecDeque;

use loom_pages::{Malformed, Write, fold, squash, writes};

use super::builder::Builder;
use super::cleaning::{Fate, StepRoom};
use super::directory::Kind;
use super::garbage::{Garbage, Merge};
use super::segments::Segments;
use super::tail::Tail;
use crate::saved::SegmentFile;
use crate::{DiskError, Reader};

/// What a step of the copying works with.
pub(super) struct Workspace<'a> {
    pub(super) reader: &'a dyn Reader,
    pub(super) tail: &'a Tail,
    pub(super) segments: &'a mut Segments,
    pub(super) garbage: &'a [Garbage],
    pub(super) builder: &'a mut Builder,
}

pub(super) struct Copying {
    fates: Vec<Fate>,
    /// What stands for each of the segments that have been dealt with. The first of several that were merged has all.
    successors: Vec<Vec<SegmentFile>>,
    long_chains: VecDeque<Vec<u8>>,
    step_room: StepRoom,
    stage: Stage,
    /// Whether a folded page has left a tombstone, which names what was erased.
    pub(super) has_copied_keys: bool,
}

enum Stage {
    Between,
    /// Neighbours up to the place `end`, for which the builder's segments count from `first_file`.
    Merging {
        merge: Merge,
        end: usize,
        first_file: usize,
    },
    /// The pages of the stale segments, and those with long chains.
    Folding(Merge),
    Done,
}

impl Copying {
    pub(super) fn new(fates: Vec<Fate>, long_chains: VecDeque<Vec<u8>>, step_room: StepRoom) -> Self {
        Self { fates, successors: Vec::new(), long_chains, step_room, stage: Stage::Between, has_copied_keys: false }
    }

    /// All segments stay, and nothing is read.
    pub(super) fn nothing(segments: &Segments) -> Self {
        Self::new(vec![Fate::Stays; segments.iter().len()], VecDeque::new(), StepRoom::default())
    }

    pub(super) fn is_done(&self) -> bool {
        matches!(self.stage, Stage::Done)
    }

    /// For each of the older segments, how many stand in its place.
    pub(super) fn successor_counts(&self) -> Vec<usize> {
        self.successors.iter().map(Vec::len).collect()
    }

    /// Those, and then the rest of what has been `built`.
    pub(super) fn files(&self, built: &[SegmentFile]) -> Vec<SegmentFile> {
        let mut files = self.successors.concat();
        let placed = built.iter().take_while(|file| files.contains(file)).count();
        files.extend_from_slice(&built[placed..]);
        files
    }

    pub(super) fn step(&mut self, mut with: Workspace<'_>) -> Result<(), DiskError> {
        match &mut self.stage {
            Stage::Between => self.stage = self.next_stage(&with)?,
            Stage::Merging { merge, end, first_file } => {
                if merge.advance(with.reader, with.garbage)? {
                    return with.merge_page(merge);
                }
                with.builder.close_segment();
                self.successors.push(with.builder.files()[*first_file..].to_vec());
                self.successors.resize(*end, Vec::new());
                self.stage = Stage::Between;
            }
            Stage::Folding(stale) => {
                let next = stale.next_key().into_iter().chain(self.long_chains.front().map(Vec::as_slice)).min();
                let Some(key) = next.map(<[u8]>::to_vec) else {
                    with.builder.close_segment();
                    self.stage = Stage::Done;
                    return Ok(());
                };
                if stale.next_key() == Some(&key) {
                    stale.advance(with.reader, with.garbage)?;
                }
                let is_long = self.long_chains.pop_front_if(|long| *long == key).is_some();
                self.fold_page(with, &key, is_long)?;
            }
            Stage::Done => unreachable!("all has been copied"),
        }
        Ok(())
    }

    fn next_stage(&mut self, with: &Workspace<'_>) -> Result<Stage, DiskError> {
        for place in self.successors.len()..self.fates.len() {
            match self.fates[place] {
                Fate::Stays => self.successors.push(vec![with.garbage[place].segment.file()]),
                Fate::Dropped => self.successors.push(Vec::new()),
                Fate::Merged => {
                    let end = place + self.fates[place..].iter().take_while(|&&fate| fate != Fate::Stays).count();
                    let merge = Merge::new(with.reader, with.garbage, place..end, &[])?;
                    return Ok(Stage::Merging { merge, end, first_file: with.builder.files().len() });
                }
            }
        }
        let dropped = (0..self.fates.len()).filter(|&place| self.fates[place] == Fate::Dropped);
        Ok(Stage::Folding(Merge::new(with.reader, with.garbage, dropped, &[])?))
    }

    /// Writes a page whole, if its chain `is_long` or reaches a segment that is dropped.
    fn fold_page(&mut self, with: Workspace<'_>, key: &[u8], is_long: bool) -> Result<(), DiskError> {
        let Workspace { reader, tail, segments, garbage, builder } = with;
        if tail.supersedes(key) {
            return Ok(());
        }
        let chain = segments.chain(reader, key)?;
        if !is_long && chain.iter().all(|&(place, _)| self.fates[place] != Fate::Dropped) {
            return Ok(());
        }
        let page = folded(segments.read(reader, &chain)?)?;
        if !is_long && !self.step_room.take(page.len()) {
            self.keep_stale_segments(garbage);
            return Ok(());
        }
        if !page.is_empty() || segments.any_holds(reader, key, |place| self.fates[place] != Fate::Dropped)? {
            builder.add_marked(key, Kind::Whole, chain.first().is_some_and(|(_, newest)| newest.is_settled), &page);
            self.has_copied_keys |= page.is_empty();
        }
        Ok(())
    }

    /// Ends the step of a renewal. The pages that it has folded are right with or without their older images.
    fn keep_stale_segments(&mut self, garbage: &[Garbage]) {
        for (place, stale) in garbage.iter().enumerate() {
            if self.fates[place] == Fate::Dropped && stale.live_weight() > 0 {
                assert!(self.successors[place].is_empty(), "a stale segment is both dropped and merged");
                (self.fates[place], self.successors[place]) = (Fate::Stays, vec![stale.segment.file()]);
            }
        }
        self.stage = Stage::Folding(Merge::default());
    }
}

impl Workspace<'_> {
    /// Writes one image in place of those that `merge` has come to.
    fn merge_page(&mut self, merge: &Merge) -> Result<(), DiskError> {
        if self.tail.supersedes(&merge.key) {
            return Ok(());
        }
        let (chain, mut run) = (merge.chain(), Vec::new());
        for met in chain.chunk_by(|one, other| one.place == other.place).rev().flatten() {
            self.segments.read_item(self.reader, met, &mut run)?;
        }
        let kind = if chain.iter().any(|met| met.item.kind == Kind::Whole) { Kind::Whole } else { Kind::Delta };
        if kind == Kind::Whole {
            run = folded(run)?;
        } else if chain.len() > 1 {
            squash(&std::mem::take(&mut run), &mut run)?;
        }
        self.builder.add_marked(&merge.key, kind, chain[0].item.is_settled, &run);
        Ok(())
    }
}

/// The page that `run` builds, as sorted puts. Most runs that get here are just that already.
pub(super) fn folded(run: Vec<u8>) -> Result<Vec<u8>, Malformed> {
    let mut last = None;
    let is_folded = writes(&run).all(|write| matches!(write, Ok(Write::Put(key, _)) if last.replace(key) < Some(key)));
    if is_folded { Ok(run) } else { fold(&[&run]) }
}
