//! Reads of a stretch of neighbouring cells, from either end, which lock no more than they have seen.
//!
//! Each read locks the keys that it has passed over, those without a cell too. So it waits for an open intent that adds,
//! changes or removes a cell there, and for no other.

use std::ops::Bound;

use loom_pages::{Cells, after_all_with};

use super::tree::listing;
use super::{Run, Scope};
use crate::limits;
use crate::state::layout::{Key, join};
use crate::state::{Access, FieldId, Kind, Slot};

/// A lock on a stretch is joined to a neighbour among so many of the run's latest accesses, which keeps its intent small.
const JOINED_WITHIN: usize = 16;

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
        if start < end && !self.is_quiet_at(slot) {
            self.access_between(slot, start, end);
        }
        self.cells(slot)
    }

    /// What the run has just read is not looked at again. A handler that keeps taking the first entry would otherwise pass over
    /// all those that it has taken, each time.
    fn access_between(&mut self, slot: Slot, start: &[u8], end: &[u8]) {
        let latest = self.footprint.accesses.iter().rev().take(JOINED_WITHIN).filter(|(page, _)| *page == slot);
        let (start, end) = latest.fold((start, end), |(start, end), (_, access)| access.unread(start, end));
        if start >= end {
            return;
        }
        let (unread, noted) = (Access::between(start, end), self.footprint.accesses.len());
        self.access_contended(slot, &unread.key, unread.usage);
        let ((start, end), (earlier, new)) = (unread.bounds(), self.footprint.accesses.split_at_mut(noted));
        let mut latest = earlier.iter_mut().rev().take(JOINED_WITHIN);
        if !new.is_empty()
            && let Some(age) = latest.position(|(page, access)| *page == slot && access.extend(start, end))
        {
            // The joined access becomes the latest, so that it stays within reach of the next.
            earlier[noted - 1 - age..].rotate_left(1);
            self.footprint.accesses.pop();
        }
    }
}
