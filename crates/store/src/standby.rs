//! What a follower makes of its log in order to lead: the tail and, if it has been asked in time, the pages that are being
//! written. Side jobs pass it along, so all of this runs away from the lane.

use std::collections::VecDeque;

use loom_pages::{Cells, Malformed, Shapes};
use loom_units::{LogIndex, Moment};

use super::segments::Segments;
use super::tail::Tail;
use super::warm::WarmSet;
use crate::Reader;

/// A turn builds about so many pages, or so many bytes of them. A takeover waits for the step that is under way.
const PAGES_PER_TURN: usize = 128;
const BYTES_PER_TURN: usize = 512 << 10;
/// A warm standby builds so many new pages in any step. A step that reads more from the segments shows that the log is still
/// coming to cold ones, at a rate that would hold a leader up.
const FEW_PAGES: usize = 32;

#[derive(Default)]
pub struct Standby {
    tail: Tail,
    shapes: Shapes,
    /// The entry of each of the tail's batches.
    entries: VecDeque<LogIndex>,
    /// From the first step of warming up.
    warm: Option<(WarmSet, Limits)>,
    is_warm: bool,
}

/// Which pages a standby may build.
#[derive(Clone, Copy)]
pub struct Limits {
    pub is_wanted: fn(&[u8]) -> bool,
    pub is_vacant: fn(&[u8], &Cells) -> bool,
    pub max_bytes: usize,
}

impl Standby {
    /// What unpacks the next entry's batch.
    pub fn shapes(&mut self) -> &mut Shapes {
        &mut self.shapes
    }

    /// Takes the batch of the next entry that has one.
    pub fn add(&mut self, now: Moment, entry: LogIndex, batch: Vec<u8>) -> Result<(), Malformed> {
        if batch.is_empty() {
            return Ok(());
        }
        if let Some((set, limits)) = &mut self.warm {
            set.apply(now, &batch, limits.is_wanted, limits.max_bytes)?;
        }
        self.entries.push_back(entry);
        self.tail.add_logged(batch)
    }

    /// From now on it notes which pages to build, and keeps those current that it has built.
    pub fn track_pages(&mut self, now: Moment, limits: Limits) -> Result<(), Malformed> {
        let set = match self.warm.take() {
            Some((set, _)) => set,
            None => self.tail.batches().iter().try_fold(WarmSet::default(), |mut set, batch| {
                set.apply(now, batch, limits.is_wanted, limits.max_bytes).map(|()| set)
            })?,
        };
        self.warm = Some((set, limits));
        Ok(())
    }

    /// Builds so many `turns`' worth of pages, from the `segments` of a manifest that `covers` an entry which has been added. No
    /// older segments will do for the tail from now on.
    pub fn warm_up(
        &mut self,
        now: Moment,
        reader: &dyn Reader,
        (mut segments, covers): (Segments, LogIndex),
        turns: usize,
    ) -> Result<(), Malformed> {
        let has_trimmed = self.trim(covers)?;
        let (set, limits) = self.warm.as_mut().expect("only the pages that are tracked are built");
        let max_pages = turns * PAGES_PER_TURN + if self.is_warm { FEW_PAGES } else { 0 };
        // The slack spares a full set a sweep at every step.
        if has_trimmed || set.bytes() > limits.max_bytes.saturating_add(limits.max_bytes / 16) {
            set.sweep(now, limits.is_vacant, limits.max_bytes);
        }
        let (mut built, mut read_bytes, mut from_segments) = (0, 0, 0);
        while set.has_pages_to_build() && built < max_pages && read_bytes < turns.max(1) * BYTES_PER_TURN {
            let has_capacity = set.bytes() < limits.max_bytes;
            set.build_next(|key| {
                has_capacity.then(|| built += 1)?;
                // A page that can't be read stays cold. The engine's own read then finds out what is wrong.
                let (mut runs, mut none) = (Vec::new(), Segments::default());
                self.tail.find(key).into_iter().for_each(|place| self.tail.append_runs(place, &mut runs));
                let segments = if self.tail.supersedes(key) { &mut none } else { &mut segments };
                let page = segments.build_page(reader, key, &runs).ok()?;
                read_bytes += page.image_bytes + runs.len();
                from_segments += usize::from(page.image_bytes > 0);
                Some(page)
            });
        }
        self.is_warm = !set.has_pages_to_build() && from_segments <= FEW_PAGES;
        Ok(())
    }

    /// Drops the batches up to the entry that a manifest `covers`, and returns whether there were any. A numbering ends there.
    fn trim(&mut self, covers: LogIndex) -> Result<bool, Malformed> {
        let covered = self.entries.partition_point(|&entry| entry <= covers);
        if covered > 0 {
            self.entries.drain(..covered);
            let shorter = Tail::sized_like(&self.tail);
            for batch in std::mem::replace(&mut self.tail, shorter).into_batches().into_iter().skip(covered) {
                self.tail.add_logged(batch)?;
            }
        }
        Ok(covered > 0)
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

    pub fn into_parts(self) -> (Tail, WarmSet) {
        (self.tail, self.warm.map(|(set, _)| set).unwrap_or_default())
    }
}
