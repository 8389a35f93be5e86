//! From runs of writes to cells, and back. Loading a page, imaging it and handing it to a new owner all come to this.

use std::cell::Cell;

use super::leaf::{Draft, Leaf, Sought};
use super::leaves::Leaves;
use super::{Cells, ShortKey, ShortValue, size_of_cell};
use crate::key;
use crate::write::{Malformed, Write, writes};

/// A run of this size is sorted before it is applied.
const LONG_RUN_BYTES: usize = 1 << 20;

thread_local! {
    /// Empty, and kept for its memory.
    static DRAFT: Cell<Option<Box<Draft>>> = const { Cell::new(None) };
}

impl Cells {
    /// The page that a run builds from nothing.
    pub fn from_run(run: &[u8]) -> Result<Self, Malformed> {
        let mut cells = Self::default();
        cells.apply_run(run)?;
        Ok(cells)
    }

    /// Makes a run's changes, fastest if it is of sorted puts.
    pub fn apply_run(&mut self, run: &[u8]) -> Result<(), Malformed> {
        // Cells that belong before all that are there are built on their own, and the others added after them.
        let is_before =
            |first: &Leaf| writes(run).all(|write| matches!(write, Ok(Write::Put(key, _)) if key < first.key(0)));
        let later = if self.bytes < run.len() && self.leaves.first().is_some_and(is_before) {
            std::mem::take(&mut self.leaves)
        } else {
            Leaves::default()
        };
        let mut draft = DRAFT.take().unwrap_or_default();
        let applied = self.apply_writes(run, &mut draft);
        self.add_draft(&mut draft);
        DRAFT.set(Some(draft));
        if !later.is_empty() {
            self.leaves.append(later);
        }
        applied
    }

    fn apply_writes(&mut self, mut run: &[u8], draft: &mut Draft) -> Result<(), Malformed> {
        if run.len() >= LONG_RUN_BYTES && !writes(run).flatten().is_sorted_by(|a, b| a.key() <= b.key()) {
            return self.apply_by_key(run, draft);
        }
        while !run.is_empty() {
            self.apply_checked(Write::decode(&mut run)?, draft)?;
            self.bytes += draft.take_small_puts(&mut run, |key| self.front.has(Sought::new(key)));
        }
        Ok(())
    }

    /// Makes a run's changes in the order of their keys. That gives the same cells, since only a clearing affects any cell
    /// but its own. In their own order each might split a leaf and shift all later ones, which takes quadratic time.
    fn apply_by_key(&mut self, run: &[u8], draft: &mut Draft) -> Result<(), Malformed> {
        let write_at = |start: usize| Write::decode(&mut &run[start..]).expect("it has been decoded before");
        // The writes since the last clearing, each as the head of its key and where it starts.
        let mut stretch: Vec<([u8; 16], usize)> = Vec::new();
        let mut rest = run;
        loop {
            let start = run.len() - rest.len();
            let write = (!rest.is_empty()).then(|| Write::decode(&mut rest)).transpose()?;
            if let Some(write) = write.filter(|write| !matches!(write, Write::Clear(_))) {
                stretch.push((key::head(write.key()).to_be_bytes(), start));
                continue;
            }
            stretch.sort_unstable_by(|&(a_head, a), &(b_head, b)| {
                let by_head = u128::from_be_bytes(a_head).cmp(&u128::from_be_bytes(b_head));
                by_head.then_with(|| key::compare(write_at(a).key(), write_at(b).key())).then(a.cmp(&b))
            });
            for (_, start) in stretch.drain(..) {
                self.apply_checked(write_at(start), draft)?;
            }
            let Some(clearing) = write else { return Ok(()) };
            self.apply_checked(clearing, draft)?;
        }
    }

    /// Makes one change of a run. The draft has new cells that come after all those in leaves, and that are counted already.
    fn apply_checked(&mut self, write: Write<'_>, draft: &mut Draft) -> Result<(), Malformed> {
        match write {
            write if write.key().len() > Self::MAX_KEY => return Err(Malformed),
            Write::Put(key, value) if self.put_beside_leaves(key, value, draft) => {}
            write => {
                self.add_draft(draft);
                self.apply(write);
            }
        }
        Ok(())
    }

    /// Adds a cell that belongs in a free place for short cells, or at the end of the draft. False if it is any other.
    fn put_beside_leaves(&mut self, key: &[u8], value: &[u8], draft: &mut Draft) -> bool {
        if let Some(key) = ShortKey::of(key) {
            let is_new = self.short_keys_in_leaves & key.bit() == 0 && self.places.get(key).is_none();
            if !is_new || !ShortValue::of(value).is_some_and(|value| self.places.insert(key, value)) {
                return false;
            }
        } else {
            let last_in_leaves = || self.leaves.last().map(|id| self.leaves[id].key(self.leaves[id].len() - 1));
            let is_last = draft.last_key().or_else(last_in_leaves).is_none_or(|last| key::compare(last, key).is_lt());
            if !is_last || self.front.has(Sought::new(key)) {
                return false;
            }
            if !draft.push(key, value) {
                self.add_draft(draft);
                if !draft.push(key, value) {
                    return false;
                }
            }
        }
        self.bytes += size_of_cell(key, value);
        true
    }

    #[inline]
    fn add_draft(&mut self, draft: &mut Draft) {
        if let Some(leaf) = draft.finish() {
            self.leaves.append(Leaves::One(leaf));
        }
    }

    /// Appends a run that puts the cells whose keys start with `prefix`.
    pub fn encode(&self, prefix: &[u8], run: &mut Vec<u8>) {
        self.encode_while(prefix, usize::MAX, run, |key| key::starts_with(key, prefix));
    }

    /// Appends puts of the cells whose keys are `start` or later, until `bytes` or more have been added. Returns the key of
    /// the first cell that is left out.
    pub fn encode_from(&self, start: &[u8], bytes: usize, run: &mut Vec<u8>) -> Option<&[u8]> {
        self.encode_while(start, run.len().saturating_add(bytes), run, |_| true)
    }

    /// Stops once the run has `end` bytes, or at a key that is not wanted. No later key may be.
    fn encode_while(
        &self,
        start: &[u8],
        end: usize,
        run: &mut Vec<u8>,
        is_wanted: impl Fn(&[u8]) -> bool,
    ) -> Option<&[u8]> {
        let mut scan = self.start_scan(start, |key| is_wanted(key) && key::compare(key, start).is_ge());
        loop {
            let (key, value) = scan.next()?;
            if run.len() >= end || !is_wanted(key) {
                return Some(key);
            }
            Write::Put(key, value).encode(run);
            if let Some((_, leaf)) = scan.leaf
                && !scan.next.is_empty()
                && run.len() + leaf.max_encoded_bytes() <= end
                && is_wanted(leaf.key(scan.next.end - 1))
            {
                leaf.encode(scan.next.clone(), run);
                scan.next.start = scan.next.end;
            }
        }
    }
}
