//! Turns footprints into the edges of a graph: for each event, the earlier ones that it conflicts with, or enough of
//! them to imply the rest.
//!
//! Nearly every look-up of a cell misses the cache, so the cells are split into stripes that are worked in parallel.

use std::hash::BuildHasher;

use loom_units::HashMap;
use rayon::prelude::*;
use smallvec::{SmallVec, smallvec};

use crate::model::{Cell, Mode};

/// An event's index, or with this bit set a junction: it follows a group of events that commute, and precedes the
/// next such group, which saves an edge for every pair.
pub(super) type Node = u32;
pub(super) const JUNCTION: Node = 1 << 31;
pub(super) const NONE: Node = Node::MAX;

const STRIPES: usize = 16;
const EVENTS_PER_BATCH: usize = 1 << 17;

/// The graph, while events are being added in stamp order.
#[derive(Default)]
pub(super) struct Conflicts {
    added: usize,
    events: Lists,
    stripes: [Stripe; STRIPES],
}

/// The finished graph.
pub(super) struct Edges {
    events: Lists,
    /// Stripe `s` numbers its junctions `s`, `s + STRIPES`, ….
    junctions: [Lists; STRIPES],
}

#[derive(Default)]
struct Stripe {
    batch: Vec<(Node, Cell, Mode)>,
    cells: HashMap<Cell, Group>,
    junctions: Lists,
}

/// The latest events on a cell that all commute.
struct Group {
    mode: Mode,
    after: Node,
    members: SmallVec<[Node; 4]>,
}

#[derive(Default)]
struct Lists {
    nodes: Vec<Node>,
    ends: Vec<usize>,
}

impl Conflicts {
    /// Adds the next event.
    pub(super) fn push(&mut self, footprint: &[(Cell, Mode)]) {
        for &(cell, mode) in footprint {
            // The tables use the hash's two ends.
            let stripe = (self.stripes[0].cells.hasher().hash_one(cell) >> 40) as usize % STRIPES;
            self.stripes[stripe].batch.push((self.added as Node, cell, mode));
        }
        self.added += 1;
        if self.added.is_multiple_of(EVENTS_PER_BATCH) {
            self.link_batch();
        }
    }

    pub(super) fn finish(mut self) -> Edges {
        self.link_batch();
        Edges { events: self.events, junctions: self.stripes.map(|stripe| stripe.junctions) }
    }

    fn link_batch(&mut self) {
        let mut edges: Vec<_> =
            self.stripes.par_iter_mut().enumerate().flat_map_iter(|(at, stripe)| stripe.link(at)).collect();
        edges.par_sort_unstable();
        edges.dedup();
        let mut rest = edges.as_slice();
        for event in self.events.ends.len()..self.added {
            let (own, later) = rest.split_at(rest.iter().take_while(|edge| edge.0 as usize == event).count());
            self.events.push(own.iter().map(|edge| edge.1));
            rest = later;
        }
    }
}

impl Stripe {
    /// Pairs each event of the batch with what it must follow.
    fn link(&mut self, stripe: usize) -> Vec<(Node, Node)> {
        let mut edges = Vec::with_capacity(self.batch.len());
        for (event, cell, mode) in self.batch.drain(..) {
            let group = self.cells.entry(cell).or_insert(Group { mode, after: NONE, members: SmallVec::new() });
            if group.members.is_empty() || !group.mode.conflicts_with(mode) {
                group.members.push(event);
            } else {
                let after = match group.members[..] {
                    [only] => only,
                    _ => JUNCTION | (self.junctions.push(group.members.drain(..)) * STRIPES + stripe) as Node,
                };
                *group = Group { mode, after, members: smallvec![event] };
            }
            edges.extend((group.after != NONE).then_some((event, group.after)));
        }
        edges
    }
}

impl Edges {
    /// All junctions have numbers below this.
    pub(super) fn junction_bound(&self) -> usize {
        self.junctions.iter().map(|lists| lists.ends.len() * STRIPES).max().unwrap_or(0)
    }

    pub(super) fn before(&self, node: Node) -> &[Node] {
        let number = (node & !JUNCTION) as usize;
        if node & JUNCTION == 0 {
            self.events.get(number)
        } else {
            self.junctions[number % STRIPES].get(number / STRIPES)
        }
    }
}

impl Lists {
    /// Adds a list, and returns its number.
    fn push(&mut self, nodes: impl Iterator<Item = Node>) -> usize {
        self.nodes.extend(nodes);
        self.ends.push(self.nodes.len());
        self.ends.len() - 1
    }

    fn get(&self, list: usize) -> &[Node] {
        &self.nodes[list.checked_sub(1).map_or(0, |before| self.ends[before])..self.ends[list]]
    }
}

#[cfg(test)]
mod tests {
    use std::collections::HashSet;

    use super::*;
    use crate::{Name, Room};

    /// A long run has tens of millions of cells, and a look-up walks all those that share its hash.
    #[test]
    fn cells_that_differ_little_have_different_hashes() {
        let stripe = Stripe::default();
        let (mut cells, mut hashes) = (0, HashSet::new());
        for room in 0..200_u32 {
            for player in 0..100_u32 {
                for item in 0..20_u32 {
                    let cell = Cell::Item(Room::new(room % 3, room), Name::from(player), Name::from(item));
                    hashes.insert(stripe.cells.hasher().hash_one(cell));
                    cells += 1;
                }
            }
        }
        assert_eq!(hashes.len(), cells);
    }
}
