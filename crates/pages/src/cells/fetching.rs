//! Fetches cells into the processor's cache in three steps. Each reads what the one before has fetched, and the first reads
//! the [`Cells`] themselves.

use super::leaf::{Leaf, Sought};
use super::leaves::Leaves;
use super::{Cells, Position};
use crate::prefetch::{AtOnce, Fetch};

/// A page's only leaf is fetched whole up to this size.
const SMALL_LEAF_BYTES: usize = 448;
/// The list of a page's leaves is fetched up to this length. A search reads little of a longer one.
const MAX_LISTED_LEAVES: usize = 24;
/// So much is fetched of a value that may be long.
const START_OF_VALUE_BYTES: usize = 128;
const MAX_CELL_BYTES: usize = 1024;

impl Leaf {
    #[inline(always)]
    fn is_small(&self) -> bool {
        self.memory().len() <= SMALL_LEAF_BYTES
    }

    /// What the first step fetches of a page's only leaf.
    #[inline(always)]
    fn first_fetched(&self) -> &[u8] {
        if self.is_small() { self.memory() } else { self.slots().as_flattened() }
    }
}

impl Cells {
    /// The first step for a page by itself.
    #[inline]
    pub fn prefetch(&self) {
        self.fetch_leaves(&mut AtOnce);
    }

    /// The first step for any cell that lies in a leaf.
    #[inline(always)]
    pub fn fetch_leaves(&self, burst: &mut impl Fetch) {
        match &self.leaves {
            Leaves::One(only) => burst.add(only.first_fetched()),
            Leaves::Few(leaves) if (1..=MAX_LISTED_LEAVES).contains(&leaves.len()) => burst.add(&leaves[..]),
            _ => {}
        }
    }

    /// The only step for the key that is these two parts joined, if the page itself has its cell.
    #[inline(always)]
    pub fn fetch_front(&self, first: [u8; 4], rest: &[u8], burst: &mut impl Fetch) -> Option<Position> {
        self.front.has(Sought::joined(first, rest)).then(|| {
            self.front.long_value().inspect(|value| burst.add(&value[..value.len().min(START_OF_VALUE_BYTES)]));
            Position::FRONT
        })
    }

    /// The first step, for the key that is these two parts joined. Returns whether the others are needed.
    #[inline(always)]
    pub fn fetch_start(&self, first: [u8; 4], rest: &[u8], burst: &mut impl Fetch) -> bool {
        if self.fetch_front(first, rest, burst).is_some() {
            return false;
        }
        self.fetch_leaves(burst);
        !matches!(&self.leaves, Leaves::One(only) if only.is_small())
    }

    /// The second step. Returns where the third is to look.
    #[inline(always)]
    pub fn fetch_leaf(&self, first: [u8; 4], rest: &[u8], burst: &mut impl Fetch) -> Position {
        if !matches!(self.leaves, Leaves::One(_))
            && let Some((id, leaf)) = self.leaves.likely_leaf_for(Sought::joined(first, rest))
        {
            burst.add(leaf.slots());
            return Position { leaf: id, at: 0 };
        }
        Position::default()
    }

    /// The second step for a cell whose position is known from earlier. No first is needed.
    #[inline]
    pub fn fetch_leaf_at(&self, position: Position, burst: &mut impl Fetch) {
        self.leaves.get(position.leaf).inspect(|leaf| burst.add(leaf.slots()));
    }

    /// The third step. If there is no such cell and it `may_be_added`, this fetches what adding it will read. Returns where the cell
    /// probably is.
    #[inline(always)]
    pub fn fetch_cell(
        &self,
        near: Position,
        first: [u8; 4],
        rest: &[u8],
        may_be_added: bool,
        burst: &mut impl Fetch,
    ) -> Position {
        let Some(leaf) = self.leaves.get(near.leaf) else { return near };
        let Some((at, onward)) = leaf.likely_cell_onward(Sought::joined(first, rest)) else {
            may_be_added.then(|| burst.add(leaf.memory()));
            return near;
        };
        // The cell's own length is in its header, which has yet to come.
        let mean = (leaf.live() as u32 / leaf.len() as u32) as usize;
        burst.add(&onward[..onward.len().min(mean + mean / 4 + 16).min(MAX_CELL_BYTES)]);
        Position { at, ..near }
    }

    /// The third step for a scan.
    #[inline]
    pub fn fetch_whole_leaf(&self, near: Position, burst: &mut impl Fetch) {
        self.leaves.get(near.leaf).inspect(|leaf| burst.add(leaf.memory()));
    }
}
