//! The part of a checkpoint that needs no engine, and so is done away from the lane: it sorts the dirty pages, images those whose
//! runs the store has kept, and counts and cleans the garbage of old segments.
//!
//! What it copies from old segments is cold, and tables and outputs die at their own pace. So each of the two gets
//! segments of its own, apart from the engine's pages.

use std::collections::{BTreeSet, VecDeque};
use std::sync::Arc;

use loom_pages::{Write, fold, squash, writes};

use super::builder::{Builder, Built, SegmentIds, Sizes};
use super::chains::Chains;
use super::cleaning::{Spare, StepBudget, choose_fates};
use super::copying::{Copying, Workspace, folded};
use super::directory::Kind;
use super::instalments::{Instalments, left_to_image};
use super::ledger::Ledger;
use super::segment::Found;
use super::segments::{Segments, chain_bytes};
use super::squeeze::Squeeze;
use super::tail::{PageState, Place, Tail};
use super::thinning::Thinning;
use crate::renewal::{Renewal, TOTALS_PAGE};
use crate::segment_file::SegmentFile;
use crate::{DiskError, Fullness, Reader};

/// To see whether a context's page is gone, so much of it is read for each byte of a delta that only removes.
const READ_PER_REMOVING_BYTE: usize = 256;

/// What a checkpoint builds on.
pub struct Older {
    /// Those of the last manifest, and its weights of garbage.
    pub segments: Segments,
    pub garbage: Vec<u64>,
    /// From the checkpoint that made that manifest, if it was of this term.
    pub notes: Option<Notes>,
    /// If it is to be made in those. It then writes only what it must, and leaves the garbage for the next to count.
    pub instalments: Option<Instalments>,
}

/// What a checkpoint leaves in memory for the next.
pub struct Notes {
    chains: Chains,
    squeeze: Squeeze,
    thinning: Thinning,
}

impl Notes {
    /// Whether the next checkpoint on a full disk begins a pass over all keys.
    pub fn is_between_passes(&self) -> bool {
        self.squeeze.is_at_start()
    }

    /// Whether some pages wait to be cut down, which needs checkpoints even if nothing is written.
    pub fn has_pages_to_thin(&self) -> bool {
        !self.thinning.is_empty()
    }
}

pub struct Rewriter {
    ledger: Ledger,
    sizes: Sizes,
    builder: Builder,
    squeeze: Squeeze,
    thinning: Thinning,
    /// The pages that the next checkpoint is to survey.
    to_survey: Vec<Vec<u8>>,
    copying: Copying,
    /// The pages whose runs the tail has, by key, and how many of them are done.
    stored: Vec<Place>,
    done: usize,
    /// Once a read has failed, it starts over and reads nothing. So even a shard's only replica goes on trimming its log.
    avoids_reads: bool,
    /// The instalments of earlier terms, if it is made in instalments. It reads nothing else.
    carried: Option<Segments>,
    failure: Option<DiskError>,
    copied_bytes: u64,
    spare: Spare,
    /// What whole pages have taken beyond the deltas that would have done.
    spent_bytes: usize,
    /// The size of the images of contexts' own pages. A longer period would save some of those.
    context_bytes: usize,
    /// Reused for each page: its runs, and their delta.
    scratch: (Vec<u8>, Vec<u8>),
}

impl Rewriter {
    /// Plans the checkpoint of `tail`. Also returns the pages that the engine keeps, by key.
    pub fn plan(
        reader: &dyn Reader,
        tail: Arc<Tail>,
        older: Older,
        ids: SegmentIds,
        sizes: Sizes,
        spare: Spare,
    ) -> (Self, Vec<Place>) {
        let (Older { segments, garbage, notes, instalments }, sorted) = (older, tail.sorted());
        let carried =
            instalments.map(|it| Segments::new(segments.iter().skip(segments.iter().len() - it.carried).cloned()));
        let (kept, stored) = sorted.iter().partition(|&&place| tail.state(place) == PageState::Kept);
        let Notes { chains, squeeze, thinning } = notes.unwrap_or_else(|| Notes {
            chains: Chains::new(&segments),
            squeeze: Squeeze::default(),
            thinning: Thinning::inherited(&segments),
        });
        let mut rewriter = Self {
            copying: Copying::nothing(&segments),
            ledger: Ledger::new(tail, segments, chains),
            sizes,
            builder: Builder::new(ids, sizes),
            squeeze,
            thinning,
            to_survey: Vec::new(),
            stored,
            done: 0,
            avoids_reads: carried.is_some(),
            carried,
            failure: None,
            copied_bytes: 0,
            spare,
            spent_bytes: 0,
            context_bytes: 0,
            scratch: Default::default(),
        };
        rewriter.builder.set_instalments(instalments.map(|it| it.first_bytes));
        if !rewriter.avoids_reads
            && let Err(error) = rewriter.plan_copying(reader, garbage, &sorted)
        {
            rewriter.start_over(error);
        }
        (rewriter, kept)
    }

    fn plan_copying(&mut self, reader: &dyn Reader, garbage: Vec<u64>, sorted: &[Place]) -> Result<(), DiskError> {
        let (tail, ledger, spare) = (self.ledger.tail.clone(), &mut self.ledger, self.spare);
        ledger.open(reader, garbage)?;
        let mut long_chains =
            ledger.chains.follow(reader, &mut ledger.segments, spare.chain_bytes, spare.delta_charge)?;
        for &place in sorted.iter().filter(|&&place| tail.state(place) != PageState::Changed) {
            ledger.replace(reader, tail.key(place))?;
        }
        if spare.fullness >= Fullness::Full {
            // On a disk that has stopped, all events wait for this checkpoint.
            let may_read = spare.fullness < Fullness::Stopped;
            long_chains.extend(self.squeeze.advance(reader, &mut ledger.segments, may_read, self.sizes.segment)?);
            long_chains.sort_unstable();
            long_chains.dedup_by(|(one, _), (other, _)| one == other);
        }
        let mut to_fold = BTreeSet::new();
        let mut folds = |key: &[u8], bytes: u64| {
            let most = self.sizes.segment.max(spare.whole_pages as u64).min(spare.largest_item as u64);
            let fits = self.spent_bytes <= spare.whole_pages / 2 && bytes <= most;
            if fits && to_fold.insert(key.to_vec()) {
                self.spent_bytes += bytes as usize;
            }
            fits
        };
        for (key, bytes) in long_chains.into_iter().filter(|(key, _)| !tail.supersedes(key)) {
            // A larger page has several images even when it has just been folded.
            let is_folded = bytes <= self.sizes.image && folds(&key, bytes);
            if !is_folded && bytes > self.sizes.piece as u64 {
                self.thinning.add_if_new(key);
            }
        }
        let thinned = self.thinning.plan(reader, ledger, spare, folds)?;
        let fates = choose_fates(&ledger.garbage, &thinned, self.sizes, spare);
        let step_budget = StepBudget::new(&ledger.garbage, &fates, self.sizes, spare);
        self.copying = Copying::new(fates, to_fold.into_iter().collect(), step_budget);
        Ok(())
    }

    /// Works until so many parts are built, or all is done.
    pub fn advance(&mut self, reader: &dyn Reader, parts: usize) {
        while self.builder.built().len() < parts && !self.is_done() {
            if let Err(error) = self.step(reader) {
                self.start_over(error);
            }
        }
        if self.is_done() {
            self.builder.close_segment();
        }
    }

    /// From now on, whole pages get at most so many more bytes, since the room may have shrunk after the plan was made.
    pub fn limit_whole_pages(&mut self, bytes: usize) {
        self.spare.whole_pages = self.spare.whole_pages.min(self.spent_bytes.saturating_add(bytes));
    }

    #[inline]
    pub fn is_done(&self) -> bool {
        self.copying.is_done() && self.done == self.stored.len()
    }

    /// The parts that are ready for the log, in order. The caller empties it.
    pub fn built(&mut self) -> &mut VecDeque<Built> {
        self.builder.built()
    }

    pub fn take_failure(&mut self) -> Option<DiskError> {
        self.failure.take()
    }

    /// For the manifest: the old segments that stay, its own and the `kept` ones, in order, and their weights of garbage.
    pub fn files(&self, kept: &[SegmentFile]) -> (Vec<SegmentFile>, Vec<u64>) {
        assert!(self.is_done(), "a manifest would leave out pages that have not been copied");
        let built = [self.builder.files(), kept].concat();
        let (files, garbage) = self.copying.files(&self.ledger.garbage, &built).into_iter().unzip();
        (files, if self.avoids_reads { Vec::new() } else { garbage })
    }

    /// What the renewal has come to with this checkpoint.
    pub fn renew(&self, mut renewal: Renewal, now_ms: u64) -> Renewal {
        renewal.note_cleaned(&self.copying.successor_counts());
        if self.copying.has_copied_keys || self.ledger.tail.has_pages_beside(TOTALS_PAGE) {
            renewal.note_change(now_ms);
        }
        renewal
    }

    /// The length of its own segments: those that cleaning has made, and the others.
    #[inline]
    pub fn bytes(&self) -> (u64, u64) {
        (self.copied_bytes, self.builder.closed_bytes() - self.copied_bytes)
    }

    pub fn context_bytes(&self) -> usize {
        self.context_bytes
    }

    /// For the next checkpoint, which must build on this one's manifest.
    pub fn take_notes(&mut self) -> Option<Notes> {
        let (squeeze, mut thinning) = (std::mem::take(&mut self.squeeze), std::mem::take(&mut self.thinning));
        self.to_survey.drain(..).for_each(|key| thinning.add(key));
        (!self.avoids_reads).then(|| Notes { chains: std::mem::take(&mut self.ledger.chains), squeeze, thinning })
    }

    fn start_over(&mut self, error: DiskError) {
        assert!(!self.avoids_reads, "nothing can fail without reading");
        self.avoids_reads = true;
        self.failure = Some(error);
        self.copying = Copying::nothing(&self.ledger.segments);
        self.ledger =
            Ledger::new(self.ledger.tail.clone(), std::mem::take(&mut self.ledger.segments), Chains::default());
        self.done = 0;
        self.copied_bytes = 0;
        self.builder.start_over();
    }

    fn step(&mut self, reader: &dyn Reader) -> Result<(), DiskError> {
        if self.copying.is_folding() || self.done == self.stored.len() {
            let before = self.builder.closed_bytes();
            let Self { ledger, builder, thinning, sizes, .. } = self;
            self.copying.step(Workspace { reader, ledger, builder, thinning, segment_bytes: sizes.segment })?;
            self.copied_bytes += self.builder.closed_bytes() - before;
            return Ok(());
        }
        self.ledger.tail.prefetch(&self.stored[self.done..]);
        self.done += 1;
        let (mut run, mut delta) = std::mem::take(&mut self.scratch);
        self.image_stored(reader, self.stored[self.done - 1], &mut run, &mut delta)?;
        run.clear();
        delta.clear();
        self.scratch = (run, delta);
        if self.done == self.stored.len() {
            // The last needs no interim manifest.
            self.builder.set_instalments(None);
            self.builder.close_segment();
        }
        Ok(())
    }

    fn image_stored(
        &mut self,
        reader: &dyn Reader,
        place: Place,
        run: &mut Vec<u8>,
        delta: &mut Vec<u8>,
    ) -> Result<(), DiskError> {
        let tail = self.ledger.tail.clone();
        let key = tail.key(place);
        tail.append_runs(place, run);
        if run.is_empty() || self.ledger.is_folded(key) {
            return Ok(());
        }
        let is_settled = tail.is_settled(place) == Some(true);
        if is_settled {
            run.truncate(run.len() - Write::SETTLE.encoded_len());
        }
        if self.carried.is_some() {
            match self.image_remainder(reader, place, is_settled, run) {
                Ok(()) => return Ok(()),
                Err(error) => (self.failure, self.carried) = (Some(error), None),
            }
            self.builder.set_instalments(None);
        }
        // A delta is right for a new page too, and a short run is seldom one, so it is not worth asking every filter.
        let may_be_new = is_table(key) || is_chunk(key) || run.len() > 2 * self.spare.delta_charge;
        let is_whole = tail.state(place) != PageState::Changed || may_be_new && !self.ledger.segments.may_hold(key);
        if self.avoids_reads {
            let run = if squash(run, delta).is_ok() { delta } else { run };
            self.builder.add(key, if is_whole { Kind::Whole } else { Kind::Delta }, run);
            return Ok(());
        }
        let page = if is_whole {
            let erased = writes(run).next().filter(|first| *first == Ok(Write::ERASE));
            Some(folded(run[erased.map_or(0, |_| Write::ERASE.encoded_len())..].to_vec())?)
        } else {
            squash(run, delta)?;
            self.page_instead_of(reader, key, delta)?
        };
        let (kind, image) = page.as_ref().map_or((Kind::Delta, &*delta), |page| (Kind::Whole, page));
        if page.is_none() && delta.ends_with(Write::SURVEY.key()) {
            self.to_survey.push(key.to_vec());
        }
        if !is_table(key) && !is_chunk(key) {
            self.context_bytes += key.len() + image.len();
        }
        if !image.is_empty() || self.ledger.segments.may_hold(key) {
            self.builder.add_marked(key, kind, is_settled, image);
        }
        Ok(())
    }

    /// Images what the instalments of earlier terms lack of a page's `run`.
    fn image_remainder(
        &mut self,
        reader: &dyn Reader,
        place: Place,
        is_settled: bool,
        run: &[u8],
    ) -> Result<(), DiskError> {
        let (Ledger { tail, segments, .. }, mut delta) = (&self.ledger, Vec::new());
        let (key, carried) = (tail.key(place), self.carried.as_mut().expect("it is made in instalments"));
        squash(run, &mut delta)?;
        let Some(rest) = left_to_image(reader, carried, (key, is_settled), delta)? else { return Ok(()) };
        let (is_erased, is_new) = (writes(&rest).next() == Some(Ok(Write::ERASE)), !segments.may_hold(key));
        let clears = writes(&rest).any(|write| matches!(write, Ok(Write::Clear(_))));
        let (kind, image) = if is_erased || is_new { (Kind::Whole, fold(&[&rest])?) } else { (Kind::Delta, rest) };
        if clears && !is_new || tail.state(place) == PageState::Lent {
            // A part of it would lose the other cells. The replay may lack those, since a standby's tail can have lent pages, and can
            // begin before the entry that the last manifest covers.
            self.builder.add_indivisible(key, kind, is_settled, &image);
        } else if !image.is_empty() || !is_new {
            self.builder.add_marked(key, kind, is_settled, &image);
        }
        Ok(())
    }

    /// The whole page after `delta`, if that is the better image. Older segments may hold the page.
    fn page_instead_of(&mut self, reader: &dyn Reader, key: &[u8], delta: &[u8]) -> Result<Option<Vec<u8>>, DiskError> {
        let is_removal = |write| matches!(write, Ok(Write::Remove(_) | Write::Clear(_)));
        // Only the page itself can tell how much a removal frees. The engine images a page that has shrunk, but on a disk that
        // is full it may have no room to. Otherwise the question is only whether the page is gone.
        let minds_shrinking = is_table(key) || self.spare.fullness >= Fullness::Full;
        let removes = if minds_shrinking { writes(delta).any(is_removal) } else { writes(delta).all(is_removal) };
        if !is_table(key) && (!removes || delta.is_empty()) || self.ledger.carried_forward.contains(key) {
            return Ok(None);
        }
        let chain = self.ledger.segments.chain(reader, key)?;
        let prefers_delta = self.prefers_delta(key, &chain, delta.len());
        let chain_bytes = chain_bytes(&chain);
        let is_long = chain_bytes as u64 > self.sizes.image;
        // The engine never images a chunk of outputs, so nobody else would see that it is gone.
        let is_worth_reading = minds_shrinking && !is_long
            || is_table(key)
            || is_chunk(key)
            || chain_bytes <= READ_PER_REMOVING_BYTE * delta.len();
        if prefers_delta && !(removes && is_worth_reading) {
            return Ok(None);
        }
        let older = self.ledger.segments.read(reader, &chain)?;
        let page = fold(&[&older, delta])?;
        let is_disk_full = self.spare.fullness >= Fullness::Full;
        let has_shrunk =
            if is_disk_full && !is_long { page.len() < chain_bytes } else { 2 * page.len() <= chain_bytes };
        let should_be_whole = !prefers_delta && !is_long || has_shrunk;
        let is_whole = chain.is_empty() || should_be_whole && self.spend(page.len().saturating_sub(delta.len()));
        if is_whole {
            self.ledger.replace_folded(reader, key)?;
        } else if has_shrunk && is_long {
            self.to_survey.push(key.to_vec());
        }
        Ok(is_whole.then_some(page))
    }

    /// Whether a page should not be written whole, though its deltas grow by `more` bytes.
    fn prefers_delta(&self, key: &[u8], chain: &[(usize, Found)], more: usize) -> bool {
        let Some(((_, whole), deltas)) = chain.split_last() else { return false };
        let delta_bytes = more + deltas.iter().map(|(_, delta)| delta.bytes).sum::<usize>();
        let is_cheap = whole.bytes <= self.sizes.block && self.spent_bytes < self.spare.small_pages;
        !is_table(key) || !is_cheap && 2 * delta_bytes < whole.bytes
    }

    /// Takes room for writing a page whole, which is so many bytes more than its delta. False if there is none.
    fn spend(&mut self, bytes: usize) -> bool {
        let fits = bytes == 0 || self.spent_bytes <= self.spare.whole_pages && bytes <= self.spare.largest_item;
        if fits {
            self.spent_bytes += bytes;
        }
        fits
    }
}

/// Whether a page is one of the shard's own. All others get their deltas without a look at the segments: the engine images a
/// context's pages when that pays, and outputs only grow until they are erased.
fn is_table(key: &[u8]) -> bool {
    !key.starts_with(b"/")
}

/// Whether a page that is no table holds outputs or retry records.
fn is_chunk(key: &[u8]) -> bool {
    key.contains(&b'#')
}
