//! Copies what a checkpoint keeps of older segments.
//!
//! A page that is *folded* is read from its whole chain, and its image comes after all the older segments. That is done first.
//! Later deltas may have made a page far larger than a stale segment shows. A step of a renewal whose room is used up keeps
//! its stale segments, and the next one goes on with the pages that still need them.
//! Of a page that is larger than a segment, a step *carries forward* only the cells that the stale segments make, as a new delta.
//!
//! Neighbours that are cleaned are merged into segments that take their place in the manifest. That writes no more than was
//! live. It is done last, when all that the checkpoint replaces is known, so no new segment has garbage.

use std::collections::VecDeque;
use std::ops::Range;

use loom_pages::{Malformed, Write, fold, squash, writes};

use super::builder::Builder;
use super::cleaning::{Fate, StepBudget};
use super::directory::Kind;
use super::garbage::Garbage;
use super::ledger::Ledger;
use super::merge::{Merge, Met};
use super::segment::Found;
use super::segments::{Segments, chain_bytes};
use super::thinning::Thinning;
use crate::segment_file::SegmentFile;
use crate::{DiskError, Reader};

/// What a step of the copying works with.
pub(super) struct Workspace<'a> {
    pub(super) reader: &'a dyn Reader,
    pub(super) ledger: &'a mut Ledger,
    pub(super) builder: &'a mut Builder,
    pub(super) thinning: &'a Thinning,
    pub(super) segment_bytes: u64,
}

pub(super) struct Copying {
    fates: Vec<Fate>,
    /// What stands for each of the segments that have been dealt with. The first of several that were merged has all.
    successors: Vec<Vec<SegmentFile>>,
    long_chains: VecDeque<Vec<u8>>,
    step_budget: StepBudget,
    stage: Stage,
    /// Whether a folded page has left a tombstone, which names what was erased.
    pub(super) has_copied_keys: bool,
}

enum Stage {
    Planned,
    /// The pages of the stale segments, and those with long chains.
    Folding(Merge),
    Between,
    /// The neighbours at these places, for which the builder's segments count from `first_file`.
    Merging {
        merge: Merge,
        places: Range<usize>,
        first_file: usize,
    },
    Done,
}

impl Copying {
    pub(super) fn new(fates: Vec<Fate>, long_chains: VecDeque<Vec<u8>>, step_budget: StepBudget) -> Self {
        Self { fates, successors: Vec::new(), long_chains, step_budget, stage: Stage::Planned, has_copied_keys: false }
    }

    /// All segments stay, and nothing is read.
    pub(super) fn nothing(segments: &Segments) -> Self {
        Self::new(vec![Fate::Stays; segments.iter().len()], VecDeque::new(), StepBudget::default())
    }

    pub(super) fn is_folding(&self) -> bool {
        matches!(self.stage, Stage::Planned | Stage::Folding(_))
    }

    pub(super) fn is_done(&self) -> bool {
        matches!(self.stage, Stage::Done)
    }

    /// For each of the older segments, how many stand in its place.
    pub(super) fn successor_counts(&self) -> Vec<usize> {
        self.successors.iter().map(Vec::len).collect()
    }

    /// Those, and then the rest of what has been `built`, each with the weight of its garbage.
    pub(super) fn files(&self, garbage: &[Garbage], built: &[SegmentFile]) -> Vec<(SegmentFile, u64)> {
        let mut files = Vec::new();
        for (place, successors) in self.successors.iter().enumerate() {
            let weight = if self.fates[place] == Fate::Stays { garbage[place].weight } else { 0 };
            files.extend(successors.iter().map(|&file| (file, weight)));
        }
        for &file in built {
            if !files.contains(&(file, 0)) {
                files.push((file, 0));
            }
        }
        files
    }

    pub(super) fn step(&mut self, mut with: Workspace<'_>) -> Result<(), DiskError> {
        match &mut self.stage {
            Stage::Planned => {
                let is_stale = |&place: &usize| is_stale(self.fates[place], &with.ledger.garbage[place]);
                self.stage = Stage::Folding(with.merge((0..self.fates.len()).filter(is_stale))?);
            }
            Stage::Folding(stale) => {
                let next = stale.next_key().into_iter().chain(self.long_chains.front().map(Vec::as_slice)).min();
                let Some(key) = next.map(<[u8]>::to_vec) else {
                    with.builder.close_segment();
                    self.stage = Stage::Between;
                    return Ok(());
                };
                if stale.next_key() == Some(&key) {
                    with.advance(stale)?;
                }
                let is_long = self.long_chains.pop_front_if(|long| *long == key).is_some();
                self.fold_page(with, &key, is_long)?;
            }
            Stage::Between => self.stage = self.next_merge(&with)?,
            Stage::Merging { merge, places, first_file } => {
                if with.advance(merge)? {
                    return with.merge_page(merge, &self.fates[..places.start]);
                }
                with.builder.close_segment();
                self.successors.push(with.builder.files()[*first_file..].to_vec());
                self.successors.resize(places.end, Vec::new());
                self.stage = Stage::Between;
            }
            Stage::Done => unreachable!("all has been copied"),
        }
        Ok(())
    }

    fn next_merge(&mut self, with: &Workspace<'_>) -> Result<Stage, DiskError> {
        for place in self.successors.len()..self.fates.len() {
            match self.fates[place] {
                Fate::Stays => self.successors.push(vec![with.ledger.garbage[place].segment.file()]),
                Fate::Dropped => self.successors.push(Vec::new()),
                Fate::Merged => {
                    let end = place + self.fates[place..].iter().take_while(|&&fate| fate != Fate::Stays).count();
                    let merge = with.merge((place..end).filter(|&place| self.fates[place] == Fate::Merged))?;
                    return Ok(Stage::Merging { merge, places: place..end, first_file: with.builder.files().len() });
                }
            }
        }
        Ok(Stage::Done)
    }

    /// Writes a page whole, with its runs in the tail, if its chain `is_long` or reaches a segment that is dropped.
    fn fold_page(&mut self, with: Workspace<'_>, key: &[u8], is_long: bool) -> Result<(), DiskError> {
        let Workspace { reader, ledger, builder, segment_bytes, .. } = with;
        if ledger.is_replaced(key) {
            return Ok(());
        }
        let chain = ledger.segments.chain(reader, key)?;
        // The stale segments that are dropped are the oldest of all.
        let (later, stale) = chain.split_at(chain.partition_point(|&(place, _)| self.fates[place] != Fate::Dropped));
        if !is_long && stale.is_empty() {
            return Ok(());
        }
        let was_settled = chain.first().is_some_and(|(_, newest)| newest.is_settled);
        if !is_long && !later.is_empty() && chain_bytes(&chain) as u64 > segment_bytes {
            let delta = carry_forward(reader, &mut ledger.segments, stale, later)?;
            if !self.step_budget.take(delta.len()) {
                self.keep_stale_segments(&ledger.garbage);
            } else if !delta.is_empty() {
                builder.add_marked(key, Kind::Delta, was_settled, &delta);
                ledger.carried_forward.insert(key.to_vec());
            }
            return Ok(());
        }
        let (mut run, in_tail) = (ledger.segments.read(reader, &chain)?, ledger.tail.find(key));
        if let Some(place) = in_tail {
            ledger.tail.append_runs(place, &mut run);
        }
        let page = folded(run)?;
        if !is_long && !self.step_budget.take(page.len()) {
            self.keep_stale_segments(&ledger.garbage);
            return Ok(());
        }
        if !page.is_empty() || ledger.segments.any_holds(reader, key, |place| self.fates[place] != Fate::Dropped)? {
            let is_settled = in_tail.and_then(|place| ledger.tail.is_settled(place)).unwrap_or(was_settled);
            ledger.replace_folded(reader, key)?;
            builder.add_marked(key, Kind::Whole, is_settled, &page);
            self.has_copied_keys |= page.is_empty();
        }
        Ok(())
    }

    /// Ends the step of a renewal. The pages that it has folded are right with or without their older images.
    fn keep_stale_segments(&mut self, garbage: &[Garbage]) {
        for (fate, garbage) in std::iter::zip(&mut self.fates, garbage) {
            if is_stale(*fate, garbage) {
                *fate = Fate::Stays;
            }
        }
        self.stage = Stage::Folding(Merge::default());
    }
}

/// Whether a segment is to go though pages need it.
fn is_stale(fate: Fate, garbage: &Garbage) -> bool {
    fate == Fate::Dropped && garbage.live_weight() > 0
}

impl Workspace<'_> {
    /// Over the images of the segments at these places, but for those that are known to be garbage.
    fn merge(&self, places: impl Iterator<Item = usize>) -> Result<Merge, DiskError> {
        let segments = places.map(|place| (place, &self.ledger.garbage[place].segment));
        Merge::new(self.reader, segments, &[], &|directory, place| self.ledger.chains.weed(directory, place))
    }

    fn advance(&self, merge: &mut Merge) -> Result<bool, DiskError> {
        merge.advance(self.reader, &|directory, place| self.ledger.chains.weed(directory, place))
    }

    /// Writes one image in place of the live ones that `merge` has come to. The segments before it have the `older` fates.
    fn merge_page(&mut self, merge: &mut Merge, older: &[Fate]) -> Result<(), DiskError> {
        let Self { reader, ledger, .. } = self;
        if merge.met.iter().any(|met| ledger.garbage[met.place].weight > 0) {
            if ledger.is_replaced(&merge.key) {
                return Ok(());
            }
            let needed = ledger.chains.places_of(*reader, &mut ledger.segments, &merge.key)?;
            merge.met.retain(|met| needed.contains(&met.place));
        }
        let Merge { key, met: chain, .. } = &*merge;
        let Some(newest) = chain.first() else { return Ok(()) };
        let mut run = self.read_needed(key, chain)?;
        let Self { reader, ledger, builder, .. } = self;
        let kind = if chain.iter().any(|met| met.item.kind == Kind::Whole) { Kind::Whole } else { Kind::Delta };
        if chain.iter().any(|met| met.place != newest.place) {
            match kind {
                Kind::Whole => run = folded(run)?,
                _ => squash(&std::mem::take(&mut run), &mut run)?,
            }
        }
        // A thinned image is not its page's newest, which says whether that is settled.
        if kind == Kind::Delta
            && run.is_empty()
            && self.thinning.needed(key, ledger.segments.id(newest.place)).is_some()
        {
            return Ok(());
        }
        // A tombstone is needed while an older segment has the page, though that image is garbage.
        let stays = |place| older.get(place) == Some(&Fate::Stays);
        if kind == Kind::Delta || !run.is_empty() || ledger.segments.any_holds(*reader, key, stays)? {
            builder.add_marked(key, kind, newest.item.is_settled, &run);
        }
        Ok(())
    }

    /// The writes of a page's items, oldest first, but for those that thinning drops.
    fn read_needed(&mut self, key: &[u8], chain: &[Met]) -> Result<Vec<u8>, DiskError> {
        let (segments, mut run) = (&mut self.ledger.segments, Vec::new());
        for image in chain.chunk_by(|one, other| one.place == other.place).rev() {
            match self.thinning.needed(key, segments.id(image[0].place)) {
                Some(needed) if needed.bytes == 0 => {}
                Some(needed) => needed.pick(&segments.read_items(self.reader, image)?, &mut run)?,
                None if run.is_empty() => run = segments.read_items(self.reader, image)?,
                None => run.append(&mut segments.read_items(self.reader, image)?),
            }
        }
        Ok(run)
    }
}

/// As puts, the cells of a page that would be wrong without the `stale` images of its chain, which has the `later` ones too.
fn carry_forward(
    reader: &dyn Reader,
    segments: &mut Segments,
    stale: &[(usize, Found)],
    later: &[(usize, Found)],
) -> Result<Vec<u8>, DiskError> {
    let (mut cells, mut delta) = (segments.build(reader, stale)?, Vec::new());
    for &link in later.iter().rev() {
        if cells.is_empty() {
            break;
        }
        for write in writes(&segments.read(reader, &[link])?) {
            match write? {
                Write::Put(key, _) => cells.apply(Write::Remove(key)),
                Write::Join(key, _) if cells.get(key).is_none() => {}
                write => cells.apply(write),
            }
        }
    }
    cells.encode(&[], &mut delta);
    Ok(delta)
}

/// The page that `run` builds, as sorted puts. Most runs that get here are just that already.
pub(super) fn folded(run: Vec<u8>) -> Result<Vec<u8>, Malformed> {
    let mut last = None;
    let is_folded = writes(&run).all(|write| matches!(write, Ok(Write::Put(key, _)) if last.replace(key) < Some(key)));
    if is_folded { Ok(run) } else { fold(&[&run]) }
}
