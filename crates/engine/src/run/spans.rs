//! Reads of a stretch of neighbouring cells, from either end, which lock no more than they have seen.
//!
//! Each read locks the keys that it has passed over, those without a cell too. So it waits for an open intent that adds,
//! changes or removes a cell there, and for no other.

use std::ops::Bound;

use loom_pages::{Cells, after_all_with};
use smallvec::SmallVec;

use super::tree::listing;
use super::{Run, Scope};
use crate::limits;
use crate::state::layout::{Key, join};
use crate::state::{Access, FieldId, Kind, Slot};

/// A sorted set of cells in one context.
#[derive(Clone, Copy)]
pub enum Collection<'a> {
    /// A field's own.
    Entries(FieldId),
    /// Those that give a field's entries a second order. They have keys, and no values.
    Order(FieldId),
    /// One for each child of a kind, whose key is its name.
    Children(&'a str),
}

/// The part of a [`Collection`] that has not been read yet. It holds no cells, so it sees the run's own writes.
#[derive(Clone)]
pub struct Span {
    /// It always has the collection's prefix.
    start: Key,
    /// The first key that is left out.
    end: Key,
    prefix_bytes: usize,
}

/// An end of a [`Span`].
#[derive(Clone, Copy)]
pub enum End {
    /// That of the least keys.
    Front,
    /// That of the greatest.
    Back,
}

impl Collection<'_> {
    fn prefix(self) -> Key {
        match self {
            Self::Entries(field) => field.cell(&[]),
            Self::Order(field) => field.order_cell(&[]),
            Self::Children(kind) => listing(kind, ""),
        }
    }

    /// All of it.
    pub fn all(self) -> Span {
        self.between(Bound::Unbounded, Bound::Unbounded)
    }

    /// The cells within these bounds. There are none if the bounds are in the wrong order.
    pub fn between(self, lower: Bound<&[u8]>, upper: Bound<&[u8]>) -> Span {
        let prefix = self.prefix();
        let at = |key, more| bound(&prefix, key, more);
        let start = match lower {
            Bound::Included(key) => at(key, &[]),
            Bound::Excluded(key) => at(key, &[0]),
            Bound::Unbounded => prefix.clone(),
        };
        let end = match upper {
            Bound::Included(key) => at(key, &[0]),
            Bound::Excluded(key) => at(key, &[]),
            Bound::Unbounded => after_all_with(&prefix).expect("a context's state starts with a zero").into(),
        };
        Span { start, end, prefix_bytes: prefix.len() }
    }
}

impl Span {
    /// Leaves out the cells from one end as far as `key`, and that too.
    pub fn pass(&mut self, from: End, key: &[u8]) {
        let prefix = &self.start[..self.prefix_bytes];
        match from {
            End::Front => self.start = bound(prefix, key, &[0]).max(self.start.clone()),
            End::Back => self.end = bound(prefix, key, &[]).min(self.end.clone()),
        }
    }
}

/// No cell has a longer key, so what is cut off can't matter. A lock names its bounds, and must stay small.
fn bound(prefix: &[u8], key: &[u8], more: &[u8]) -> Key {
    join(&[prefix, &key[..key.len().min(Cells::MAX_KEY)], more])
}

impl Scope {
    /// Reads the cell at one end of `span`, and leaves it out from then on. `read` must not use any scope.
    pub fn next<R>(&self, span: &mut Span, from: End, read: impl FnOnce(&[u8], &[u8]) -> R) -> Option<R> {
        let (mut run, slot) = self.own_page();
        let cells = run.cells(slot);
        let found = match from {
            End::Front => cells.scan_from(&span.start).next(),
            End::Back => cells.last_before(&span.end),
        };
        let Some(key) = found.map(|(key, _)| Key::from_slice(key)).filter(|key| span.start <= *key && *key < span.end)
        else {
            run.read_between(slot, &span.start, &span.end);
            span.end.clear();
            return None;
        };
        let after = join(&[&key, &[0]]);
        let (start, end) = match from {
            End::Front => (std::mem::replace(&mut span.start, after.clone()), after),
            End::Back => (key.clone(), std::mem::replace(&mut span.end, key.clone())),
        };
        #[cfg(feature = "planted")]
        let start = if crate::planted::is_planted(crate::planted::Bug::UnlockedGap) { key.clone() } else { start };
        let value = run.read_between(slot, &start, &end).get(&key).expect("it has just been found");
        Some(read(&key[span.prefix_bytes..], value))
    }

    /// How many cells `span` has.
    pub fn count(&self, span: &Span) -> usize {
        let (mut run, slot) = self.own_page();
        #[cfg(feature = "planted")]
        if crate::planted::is_planted(crate::planted::Bug::UnlockedCount) {
            return run.cells(slot).count_between(&span.start, &span.end);
        }
        run.read_between(slot, &span.start, &span.end).count_between(&span.start, &span.end)
    }

    /// Leaves out `count` cells at one end of `span`, without visiting them.
    pub fn skip(&self, span: &mut Span, from: End, count: usize) {
        let (mut run, slot) = self.own_page();
        let cells = run.cells(slot);
        let place = match from {
            End::Front => Some(count),
            End::Back => (0..cells.count_between(&span.start, &span.end)).nth_back(count),
        };
        let next = place.and_then(|place| cells.nth_from(&span.start, place)).filter(|next| **next < span.end[..]);
        match (next.map(Key::from_slice), from) {
            (Some(next), End::Front) => run.read_between(slot, &std::mem::replace(&mut span.start, next), &span.start),
            (Some(next), End::Back) => {
                let end = std::mem::replace(&mut span.end, join(&[&next, &[0]]));
                run.read_between(slot, &span.end, &end)
            }
            (None, _) => run.read_between(slot, &span.start, &std::mem::take(&mut span.end)),
        };
    }

    /// The first `most` names after `after`, among the children of one kind.
    pub fn children_after(&self, kind: &str, after: &str, most: usize) -> Vec<String> {
        let mut rest = Collection::Children(kind).between(Bound::Excluded(after.as_bytes()), Bound::Unbounded);
        let next = || self.next(&mut rest, End::Front, |name, _| String::from_utf8_lossy(name).into_owned());
        std::iter::from_fn(next).take(most).collect()
    }

    /// Moves an entry within its field's [order](Collection::Order), or into it, or out of it.
    pub fn reorder(&self, field: FieldId, from: Option<&[u8]>, to: Option<&[u8]>) {
        let (mut run, slot) = self.own_page();
        if let Some(from) = from {
            run.write(slot, Kind::Remove, &field.order_cell(from), &[]);
        }
        if let Some(to) = to {
            run.check_limit(to.len() <= 2 * limits::KEY_BYTES, "KEY_BYTES");
            run.write(slot, Kind::Put, &field.order_cell(to), &[]);
        }
    }

    /// Removes a field's whole [order](Collection::Order).
    pub fn clear_order(&self, field: FieldId) {
        let (mut run, slot) = self.own_page();
        run.write(slot, Kind::Clear, &field.order_cell(&[]), &[]);
    }
}

impl Run {
    /// The cells of a page, for a read of the keys from `start` on and before `end`.
    fn read_between(&mut self, slot: Slot, start: &[u8], end: &[u8]) -> &Cells {
        self.count_step(start.len() + end.len());
        if self.converts(slot, start) {
            self.count_for_conversion(start.len() + end.len());
        } else if start < end && !self.is_quiet_at(slot) {
            self.access_between(slot, start, end);
        }
        self.cells(slot)
    }

    /// What the run has read is not looked at again. A handler that keeps taking the first entry would otherwise pass over all
    /// those that it has taken, each time.
    fn access_between(&mut self, slot: Slot, start: &[u8], end: &[u8]) {
        let noted = self.footprint.accesses.len();
        let read = self.ranges.entry(slot).or_default();
        let unread =
            SmallVec::<[_; 1]>::from_iter(read.gaps(start, end).map(|(start, end)| Access::between(start, end)));
        read.add(start, end);
        for Access { key, usage } in unread {
            self.access_contended(slot, &key, usage);
        }
        self.footprint.accesses.truncate(noted);
    }

    /// Notes the ranges of a run that has ended. They are joined, which keeps its intent small.
    pub(super) fn note_ranges(&mut self) {
        for (slot, read) in std::mem::take(&mut self.ranges).into_iter().filter(|_| self.tracked) {
            self.footprint.accesses.extend(read.iter().map(|(start, end)| (slot, Access::between(start, end))));
        }
    }
}
