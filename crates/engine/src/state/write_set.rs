//! The effects of the run in progress.
//!
//! They are made in place, so that reads need no overlay, and each remembers how to undo itself. A finished run's
//! write set is logged, or turned into an intent and undone; any other run's is just undone.

use std::ops::Range;

use loom_pages::Write;
use serde::{Deserialize, Serialize};

use super::layout::{read_counter, write_counter};
use super::{Slot, State};

/// What an effect does with its key and value.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum Kind {
    Put,
    Remove,
    /// Removes the cells that start with the key.
    Clear,
    /// Puts a run of cells, all of which start with the key, where there were none.
    Fill,
    /// Adds the value, eight bytes of a little-endian integer, to a counter.
    Add,
    /// The value is an output.
    Emit,
    /// The value is a follow-up event, for the queue of follow-ups that the key names.
    Send,
    /// The context leaves its path, which ends its subscriptions. The value is the path that it moves to, if any.
    End,
}

#[derive(Default)]
pub(crate) struct WriteSet {
    steps: Vec<Step>,
    bytes: Vec<u8>,
}

struct Step {
    slot: Slot,
    kind: Kind,
    key: Range<usize>,
    value: Range<usize>,
    /// For `Add`, the counter's new value.
    sum: Range<usize>,
    /// The cell's earlier value; for `Clear`, a run of the cells that were removed.
    old: Option<Range<usize>>,
}

/// One effect of a [`WriteSet`].
pub(crate) struct Effect<'a> {
    pub(crate) slot: Slot,
    pub(crate) kind: Kind,
    pub(crate) key: &'a [u8],
    pub(crate) value: &'a [u8],
    pub(crate) sum: &'a [u8],
    pub(crate) old: Option<&'a [u8]>,
}

impl WriteSet {
    /// A point to roll back to, or to list effects from.
    pub(crate) fn mark(&self) -> usize {
        self.steps.len()
    }

    pub(crate) fn is_empty(&self) -> bool {
        self.steps.is_empty()
    }

    pub(crate) fn since(&self, mark: usize) -> impl DoubleEndedIterator<Item = Effect<'_>> {
        self.steps[mark..].iter().map(|step| Effect {
            slot: step.slot,
            kind: step.kind,
            key: &self.bytes[step.key.clone()],
            value: &self.bytes[step.value.clone()],
            sum: &self.bytes[step.sum.clone()],
            old: step.old.clone().map(|old| &self.bytes[old]),
        })
    }

    pub(crate) fn truncate(&mut self, mark: usize) {
        if let Some(first) = self.steps.get(mark) {
            self.bytes.truncate(first.key.start);
            self.steps.truncate(mark);
        }
        if mark == 0 {
            self.bytes.shrink_to(1 << 20);
        }
    }

    #[inline]
    fn keep(&mut self, bytes: &[u8]) -> Range<usize> {
        self.bytes.extend_from_slice(bytes);
        self.bytes.len() - bytes.len()..self.bytes.len()
    }
}

impl State {
    /// Makes an effect, as part of the write set.
    #[inline]
    pub(crate) fn apply(&mut self, slot: Slot, kind: Kind, key: &[u8], value: &[u8]) {
        self.preserve(slot);
        let (write_set, page) = (&mut self.write_set, &mut self.pages[slot]);
        let cells = &mut page.cells;
        let mut step =
            Step { slot, kind, key: write_set.keep(key), value: write_set.keep(value), sum: 0..0, old: None };
        match kind {
            Kind::Put => cells.put(key, value, |old| step.old = Some(write_set.keep(old))),
            Kind::Add => {
                let amount = value.try_into().map_or(0, i64::from_le_bytes);
                let sum = write_counter(read_counter(cells.get(key)).unwrap_or(0) + i128::from(amount));
                step.sum = write_set.keep(&sum);
                cells.put(key, &sum, |old| step.old = Some(write_set.keep(old)));
            }
            Kind::Remove => {
                step.old = cells.get(key).map(|old| write_set.keep(old));
                cells.apply(Write::Remove(key));
            }
            Kind::Clear => {
                let start = write_set.bytes.len();
                cells.encode(key, &mut write_set.bytes);
                step.old = Some(start..write_set.bytes.len());
                cells.apply(Write::Clear(key));
            }
            // The run was checked when it was planted.
            Kind::Fill => drop(cells.apply_run(value)),
            Kind::Emit | Kind::Send | Kind::End => {}
        }
        write_set.steps.push(step);
    }

    /// Undoes the write set's effects from `mark` on.
    pub(crate) fn roll_back(&mut self, mark: usize) {
        for effect in self.write_set.since(mark).rev() {
            let cells = &mut self.pages[effect.slot].cells;
            match (effect.kind, effect.old) {
                (Kind::Emit | Kind::Send | Kind::End, _) => {}
                (Kind::Fill, _) => cells.apply(Write::Clear(effect.key)),
                (Kind::Clear, old) => cells.apply_run(old.unwrap_or_default()).expect("the cells encoded it"),
                (_, Some(old)) => cells.apply(Write::Put(effect.key, old)),
                (_, None) => cells.apply(Write::Remove(effect.key)),
            }
        }
        self.write_set.truncate(mark);
    }
}
