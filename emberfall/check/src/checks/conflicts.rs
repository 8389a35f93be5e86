//! Turns footprints into the edges of a graph: for each event, the earlier ones that it conflicts with, or enough of
//! them to imply the rest.
//!
//! Nearly every look-up of a cell misses the cache, so the cells are split into stripes that are worked in parallel.
//!
//! Real time is part of the order too, so an edge is left out where [`Horizon`] says that real time implies it. What
//! remains joins events that overlapped, or that broke the promise, and is small however long the run.

use std::hash::BuildHasher;
use std::time::Duration;

use loom_units::{HashMap, HashSet};
use rayon::prelude::*;
use smallvec::{SmallVec, smallvec};

use super::Run;
use crate::model::{Cell, Mode};
use crate::{Answer, Event, Record, Time};

/// An event's index, or with this bit set a junction: it follows a group of events that commute, and precedes the
/// next such group, which saves an edge for every pair.
pub(super) type Node = u32;
pub(super) const JUNCTION: Node = 1 << 31;
pub(super) const NONE: Node = Node::MAX;

const STRIPES: usize = 16;
/// A batch's cells are dealt to the stripes in runs of so many events.
const EVENTS_PER_RUN: usize = if cfg!(all(test, debug_assertions)) { 7 } else { 2_048 };

/// How long before one event was sent another must have ended, for an edge between them to add nothing.
///
/// It is twice the clocks' margin. Take a path from `x` to `y`, though `y` ended before `x` was sent, and on it such an
/// edge from `a` to `b`. Then `a` ended more than a margin before `x` was sent, or `y` more than a margin before `b` was.
/// So one of the two shorter paths breaks the promise as well. On a cycle, `b` is `x` and `a` is `y`.
#[derive(Clone, Copy)]
pub(super) struct Horizon(Duration);

impl Horizon {
    pub(super) fn implies_order(self, ended: Time, sent: Time) -> bool {
        ended.plus(self.0) < sent
    }
}

/// What a batch of events read and changed.
#[derive(Default)]
pub(super) struct Footprints {
    /// For each event, when it was sent and ended, and where its cells are.
    events: Vec<(Time, Time, std::ops::Range<usize>)>,
    cells: Vec<(Cell, Mode)>,
}

/// The graph, while events are being added in stamp order.
pub(super) struct Conflicts {
    horizon: Horizon,
    /// The counts of items that some rejected trade read, or `None` to follow all. Other counts are used only by trades
    /// that succeeded, which their room's ledger puts in order already, and there may be a hundred million of them.
    contested: Option<HashSet<Cell>>,
    events: Lists,
    stripes: [Stripe; STRIPES],
}

/// The finished graph.
pub(super) struct Edges {
    pub(super) horizon: Horizon,
    events: Lists,
    /// Stripe `s` numbers its junctions `s`, `s + STRIPES`, ….
    junctions: [Lists; STRIPES],
}

#[derive(Default)]
struct Stripe {
    cells: HashMap<Cell, Group>,
    junctions: Lists,
}

/// The latest events on a cell that all commute. Each node comes with when it, or the last that it joins, ended.
struct Group {
    mode: Mode,
    after: (Node, Time),
    members: SmallVec<[(Node, Time); 2]>,
}

#[derive(Default)]
struct Lists {
    nodes: Vec<Node>,
    ends: Vec<usize>,
}

/// One use of a cell, as the places in a batch of the event and of the cell.
type Use = (u32, u32);

impl Footprints {
    pub(super) fn with_capacity(events: usize) -> Self {
        const USUAL_CELLS: usize = 12;
        Self { events: Vec::with_capacity(events), cells: Vec::with_capacity(USUAL_CELLS * events) }
    }

    pub(super) fn push(&mut self, record: &Record, footprint: &[(Cell, Mode)]) {
        let first = self.cells.len();
        self.cells.extend_from_slice(footprint);
        self.events.push((record.sent, record.ended.max(record.sent), first..self.cells.len()));
    }
}

impl Conflicts {
    pub(super) fn new(run: &Run<'_>) -> Self {
        let contested = run.history.records.select(|record| match (&record.event, record.answer()?) {
            (&Event::Trade { room, seller, item, .. }, Answer::Rejected(_)) => Some(Cell::Item(room, seller, item)),
            _ => None,
        });
        let mut events = Lists::default();
        events.ends.reserve_exact(run.decided as usize);
        let contested = Some(contested.into_iter().collect());
        Self { horizon: Horizon(2 * run.margin), contested, events, stripes: Default::default() }
    }

    /// A graph that leaves nothing out, to hold the usual one against.
    #[cfg(test)]
    pub(super) fn unabridged() -> Self {
        let horizon = Horizon(Duration::from_nanos(u64::MAX));
        Self { horizon, contested: None, events: Lists::default(), stripes: Default::default() }
    }

    /// Adds the next events.
    pub(super) fn link(&mut self, batch: &Footprints) {
        let runs = batch.events.len().div_ceil(EVENTS_PER_RUN);
        let dealt = Vec::from_par_iter((0..runs).into_par_iter().map(|run| self.deal(batch, run)));
        let (first, horizon) = (self.events.ends.len() as Node, self.horizon);
        let linked = self.stripes.par_iter_mut().enumerate().map(|(number, stripe)| {
            Vec::from_iter(dealt.iter().map(|run| stripe.link(number, batch, &run[number], first, horizon)))
        });
        let linked = Vec::from_par_iter(linked);
        let edges = Vec::from_par_iter((0..runs).into_par_iter().map(|run| {
            let mut edges = Vec::from_iter(linked.iter().flat_map(|stripe| &stripe[run]).copied());
            edges.sort_unstable();
            edges.dedup();
            edges
        }));
        let mut edges = edges.iter().flatten().peekable();
        for event in first..first + batch.events.len() as Node {
            self.events.push(std::iter::from_fn(|| edges.next_if(|edge| edge.0 == event)).map(|edge| edge.1));
        }
    }

    pub(super) fn finish(self) -> Edges {
        Edges { horizon: self.horizon, events: self.events, junctions: self.stripes.map(|stripe| stripe.junctions) }
    }

    fn deal(&self, batch: &Footprints, run: usize) -> [Vec<Use>; STRIPES] {
        let mut uses: [Vec<Use>; STRIPES] = std::array::from_fn(|_| Vec::with_capacity(EVENTS_PER_RUN));
        for event in run * EVENTS_PER_RUN..batch.events.len().min((run + 1) * EVENTS_PER_RUN) {
            for at in batch.events[event].2.clone() {
                let cell = batch.cells[at].0;
                if matches!(cell, Cell::Item(..)) && self.contested.as_ref().is_some_and(|read| !read.contains(&cell)) {
                    continue;
                }
                // The tables use the hash's two ends.
                let stripe = (self.stripes[0].cells.hasher().hash_one(cell) >> 40) as usize % STRIPES;
                uses[stripe].push((event as u32, at as u32));
            }
        }
        uses
    }
}

impl Stripe {
    /// Pairs the event of each use with what it must follow. The batch begins with the event `first`.
    fn link(
        &mut self,
        stripe: usize,
        batch: &Footprints,
        uses: &[Use],
        first: Node,
        horizon: Horizon,
    ) -> Vec<(Node, Node)> {
        let mut edges = Vec::new();
        for &(event, cell) in uses {
            let (sent, ended, _) = batch.events[event as usize];
            let (cell, mode) = batch.cells[cell as usize];
            let event = first + event;
            let group =
                self.cells.entry(cell).or_insert(Group { mode, after: (NONE, Time(0)), members: SmallVec::new() });
            if group.members.is_empty() || !group.mode.conflicts_with(mode) {
                if group.members.len() == group.members.capacity() {
                    // Whatever follows the group follows this event, and so also the members that real time puts before it.
                    group.members.retain(|&mut (_, ended)| !horizon.implies_order(ended, sent));
                    group.members.reserve(group.members.len());
                }
                group.members.push((event, ended));
            } else {
                let after = match group.members[..] {
                    [only] => only,
                    _ => {
                        let last = group.members.iter().map(|&(_, ended)| ended).max().unwrap_or_default();
                        let number = self.junctions.push(group.members.iter().map(|&(node, _)| node));
                        (JUNCTION | (number * STRIPES + stripe) as Node, last)
                    }
                };
                *group = Group { mode, after, members: smallvec![(event, ended)] };
            }
            if group.after.0 != NONE && !horizon.implies_order(group.after.1, sent) {
                edges.push((event, group.after.0));
            }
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
