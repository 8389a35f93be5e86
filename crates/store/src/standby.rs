//! What a follower makes of its log in order to lead: the tail and, if it has been asked in time, the pages that are being
//! written. Side jobs pass it along, so all of this runs away from the lane.

use std::collections::VecDeque;

use loom_pages::{Malformed, Shapes};
use loom_units::{LogIndex, Moment};

use super::interruption::{InterruptibleReader, Interruption};
use super::segments::Segments;
use super::tail::{Source, Tail};
use super::warm::{Limits, WarmPages, WarmSet};
use super::warm_page::WarmPage;
use crate::Reader;

/// A turn builds about so many pages, or so many bytes of them.
const PAGES_PER_TURN: usize = 256;
const BYTES_PER_TURN: usize = 1 << 20;
/// A warm standby builds so many new pages in any step. A step that reads more from the segments shows that the log is still
/// coming to cold ones, at a rate that would hold a leader up.
const FEW_PAGES: usize = 32;
/// So much of the newest segments is built for each page that the log has come to.
const WEIGHT_PER_COLD_PAGE: u64 = 256 << 10;

#[derive(Default)]
pub struct Standby {
    tail: Tail,
    shapes: Shapes,
    /// One for each entry of the tail that has writes.
    entries: VecDeque<Entry>,
    /// What the last manifest covers that the tail was trimmed to.
    covered: LogIndex,
    /// From the first step of warming up.
    warm: Option<(WarmSet, Limits)>,
    has_listed_segments: bool,
    is_warm: bool,
}

struct Entry {
    index: LogIndex,
    /// The size of its batch in the log, and of the pages that it has lent.
    logged_bytes: usize,
    lent_bytes: usize,
    /// How the tail has taken its batch, unless nothing was left of that.
    source: Option<Source>,
}

/// What a leader begins its term with.
pub struct Inheritance {
    pub tail: Tail,
    pub warm_pages: WarmPages,
    /// The size of the batches that the tail stands for.
    pub logged_bytes: usize,
}

impl Standby {
    /// One that has these pages built, just as the entry `as_of` has left them. Its first batch must begin a numbering, and be no
    /// later than the next entry's.
    pub fn with_pages(
        now: Moment,
        as_of: LogIndex,
        pages: impl Iterator<Item = (Box<[u8]>, WarmPage)>,
        limits: Limits,
    ) -> Self {
        let warm = Some((WarmSet::of_pages(now, as_of, pages, limits), limits));
        Self { warm, has_listed_segments: true, ..Self::default() }
    }

    /// What unpacks the next entry's batch.
    pub fn shapes(&mut self) -> &mut Shapes {
        &mut self.shapes
    }

    /// Takes the batch of the next entry that has one.
    pub fn add(&mut self, now: Moment, index: LogIndex, batch: Vec<u8>) -> Result<(), Malformed> {
        let logged_bytes = batch.len();
        let (batch, lent_bytes, source) = match &mut self.warm {
            _ if batch.is_empty() => return Ok(()),
            Some((set, limits)) => {
                set.add(now, index, &batch, *limits).map(|it| (it.batch, it.lent_bytes, Source::Standby))?
            }
            None => (batch, 0, Source::Log),
        };
        self.entries.push_back(Entry {
            index,
            logged_bytes,
            lent_bytes,
            source: (!batch.is_empty()).then_some(source),
        });
        self.tail.add(batch, source)
    }

    /// These hold from the next batch on.
    pub fn set_limits(&mut self, limits: Limits) {
        self.warm.iter_mut().for_each(|(_, old)| *old = limits);
    }

    /// Builds so many `turns`' worth of pages, from the `segments` of a manifest that `covers` an entry which has been added. No
    /// older segments will do for the tail from now on. An `interruption` ends the building after the read that is under way.
    pub fn warm_up(
        &mut self,
        now: Moment,
        (reader, interruption): (&dyn Reader, &Interruption),
        (mut segments, covers): (Segments, LogIndex),
        limits: Limits,
        turns: usize,
    ) -> Result<(), Malformed> {
        let (reader, has_trimmed) = (&InterruptibleReader(reader, interruption), self.trim(covers)?);
        let (set, _) = self.warm.get_or_insert_with(|| (WarmSet::of_tail(now, &self.tail, limits), limits));
        if has_trimmed || set.is_overfull(limits.max_bytes) {
            set.sweep(now, self.covered, limits)?;
        }
        if turns > 0 && !self.has_listed_segments && set.queued_pages() >= limits.many_pages {
            let weight = limits.recent_weight.min(set.queued_pages() as u64 * WEIGHT_PER_COLD_PAGE);
            segments.visit_recent_keys(reader, weight, |key| {
                _ = (limits.is_wanted)(key).then(|| set.want(now, key, limits))
            });
            self.has_listed_segments = !interruption.is_requested();
        }
        let max_pages = turns * PAGES_PER_TURN + if self.is_warm { FEW_PAGES } else { 0 };
        let (mut tried, mut read_bytes, mut from_segments, mut runs) = (0, 0, 0, Vec::new());
        while set.queued_pages() > 0
            && tried < max_pages
            && read_bytes < turns.max(1) * BYTES_PER_TURN
            && !interruption.is_requested()
        {
            let has_capacity = set.bytes() < limits.max_bytes;
            if has_capacity && tried % PAGES_PER_TURN == 0 {
                self.tail.prefetch_runs(set.coming_keys(PAGES_PER_TURN.min(max_pages - tried)));
            }
            set.build_next(|key| {
                has_capacity.then(|| tried += 1)?;
                runs.clear();
                self.tail.find(key).into_iter().for_each(|place| self.tail.append_runs(place, &mut runs));
                let segments = if self.tail.supersedes(key) { &mut Segments::default() } else { &mut segments };
                // A page that can't be read stays cold. The engine's own read then finds out what is wrong.
                let page = segments.build_page(reader, key, &runs).ok()?;
                read_bytes += page.image_bytes + runs.len();
                from_segments += usize::from(page.image_bytes > 0);
                Some(page)
            });
        }
        self.is_warm = set.queued_pages() == 0 && from_segments <= FEW_PAGES;
        Ok(())
    }

    /// Drops the batches up to the entry that a manifest `covers`, and returns whether there were any. A numbering ends there.
    fn trim(&mut self, covers: LogIndex) -> Result<bool, Malformed> {
        let covered = self.entries.partition_point(|entry| entry.index <= covers);
        if covered > 0 {
            self.covered = covers;
            let dropped = self.entries.drain(..covered).filter(|entry| entry.source.is_some()).count();
            let shorter = Tail::sized_like(&self.tail);
            let batches = std::mem::replace(&mut self.tail, shorter).into_batches().into_iter().skip(dropped);
            for (batch, source) in batches.zip(self.entries.iter().filter_map(|entry| entry.source)) {
                self.tail.add(batch, source)?;
            }
        }
        Ok(covered > 0)
    }

    /// Applies the runs that have gathered for its pages, so that a takeover has little left to do.
    pub fn catch_up(&mut self) -> Result<(), Malformed> {
        self.warm.iter_mut().try_for_each(|(set, _)| set.catch_up())
    }

    /// Whether nearly all the pages that are being written are built, as far as they fit.
    #[inline]
    pub fn is_warm(&self) -> bool {
        self.is_warm
    }

    /// The memory that its pages take.
    #[inline]
    pub fn warm_bytes(&self) -> usize {
        self.warm.as_ref().map_or(0, |(set, _)| set.bytes())
    }

    /// How much of that its last sweep could not drop, since the tail has lent it.
    pub fn pinned_bytes(&self) -> usize {
        self.warm.as_ref().map_or(0, |(set, _)| set.pinned_bytes())
    }

    /// For a leader whose engine holds the pages that `is_wanted` picks.
    pub fn into_inheritance(mut self, is_wanted: fn(&[u8]) -> bool) -> Result<Inheritance, Malformed> {
        self.catch_up()?;
        let lent_bytes = self.tail.has_lent().then(|| self.entries.iter().map(|entry| entry.lent_bytes).sum());
        // A warm one has nothing to preload.
        let preload = (!self.is_warm).then_some(is_wanted);
        let (warm_pages, loan) = WarmPages::new(self.warm.map(|(set, _)| set).unwrap_or_default(), lent_bytes, preload);
        self.tail.set_loan(loan);
        Ok(Inheritance {
            tail: self.tail,
            warm_pages,
            logged_bytes: self.entries.iter().map(|it| it.logged_bytes).sum(),
        })
    }
}
