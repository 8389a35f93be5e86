//! One serial order agrees with the stamps on every conflict, with each client's `seq`, and with real time.
//!
//! Conflicts and client order make a graph, which must have no cycle. Real time needs no edges: if a cycle has two
//! steps of real time, one of them can be made to skip the other, so it is enough to look for an event that was
//! answered before one of its ancestors was sent. That is one pass over the graph for each clock.

use std::collections::VecDeque;
use std::fmt::Write;
use std::time::Duration;

use loom_units::HashMap;
use rayon::prelude::*;
use smallvec::{SmallVec, smallvec};

use super::{Index, Run};
use crate::Check;
use crate::model::{Cell, Mode};

/// An event's index, or with this bit set a junction: it follows a group of events that commute, and precedes the
/// next such group, which saves an edge for every pair.
type Node = u32;
const JUNCTION: Node = 1 << 31;
const NONE: Node = Node::MAX;

/// A longer cycle is shown by its two ends.
const SHOWN_OF_A_CYCLE: usize = 12;

/// For each event in stamp order, the earlier ones that it conflicts with, or enough of them to imply the rest.
#[derive(Default)]
pub(super) struct Conflicts {
    cells: HashMap<Cell, Group>,
    events: Lists,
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
        let (event, first) = (self.events.ends.len() as Node, self.events.nodes.len());
        for &(cell, mode) in footprint {
            let group = self.cells.entry(cell).or_insert(Group { mode, after: NONE, members: SmallVec::new() });
            if group.members.is_empty() || !group.mode.conflicts_with(mode) {
                group.members.push(event);
            } else {
                let after = match group.members[..] {
                    [only] => only,
                    _ => JUNCTION | self.junctions.push(&group.members),
                };
                *group = Group { mode, after, members: smallvec![event] };
            }
            if group.after != NONE && !self.events.nodes[first..].contains(&group.after) {
                self.events.nodes.push(group.after);
            }
        }
        self.events.push(&[]);
    }
}

impl Lists {
    /// Ends the current list with `nodes`, and returns its number.
    fn push(&mut self, nodes: &[Node]) -> Node {
        self.nodes.extend_from_slice(nodes);
        self.ends.push(self.nodes.len());
        self.ends.len() as Node - 1
    }

    fn get(&self, list: usize) -> &[Node] {
        &self.nodes[list.checked_sub(1).map_or(0, |before| self.ends[before])..self.ends[list]]
    }
}

struct Graph<'a> {
    run: &'a Run<'a>,
    events: Lists,
    junctions: Lists,
    /// For each event, its client's one before.
    previous: Vec<Node>,
}

pub(super) fn check(run: &Run<'_>, conflicts: Conflicts) -> Check {
    let mut check = Check::new("order", "conflicts, client order and real time form no cycle");
    check.examined = run.decided.len() as u64;
    let graph = Graph::new(run, conflicts);
    let sorted = match graph.sort() {
        Ok(sorted) => sorted,
        Err(node) => {
            check.violate(|| graph.describe(&graph.shortest_path(node, node, |_| true), false));
            return check;
        }
    };
    // Each machine's own clock is exact; all of them together are good to within the margin.
    let mut clocks: Vec<_> = run.machines.iter().map(|&machine| (Some(machine), Duration::ZERO)).collect();
    if clocks.len() > 1 {
        clocks.push((None, run.margin));
    }
    let found: Vec<_> =
        clocks.par_iter().filter_map(|&(machine, margin)| graph.against_time(&sorted, machine, margin)).collect();
    for (count, example) in found {
        check.violate(|| example);
        check.violations += count - 1;
    }
    check
}

impl<'a> Graph<'a> {
    fn new(run: &'a Run<'a>, Conflicts { events, junctions, .. }: Conflicts) -> Self {
        let mut previous = vec![NONE; run.decided.len()];
        let mut last = None;
        for &index in run.by_client.iter().filter(|&&index| (index as usize) < run.decided.len()) {
            let client = run.record(index).client;
            if let Some((_, before)) = last.replace((client, index)).filter(|&(before, _)| before == client) {
                previous[index as usize] = before;
            }
        }
        Self { run, events, junctions, previous }
    }

    fn size(&self) -> usize {
        self.previous.len() + self.junctions.ends.len()
    }

    /// The node's place in a table of [`size`](Self::size) entries.
    fn slot(&self, node: Node) -> usize {
        if node & JUNCTION == 0 { node as usize } else { self.previous.len() + (node ^ JUNCTION) as usize }
    }

    fn before(&self, node: Node) -> impl Iterator<Item = Node> {
        let (conflicts, previous) = match node & JUNCTION {
            0 => (self.events.get(node as usize), self.previous[node as usize]),
            _ => (self.junctions.get((node ^ JUNCTION) as usize), NONE),
        };
        conflicts.iter().copied().chain((previous != NONE).then_some(previous))
    }

    /// Every node after all that precede it, or else a node that lies on a cycle.
    fn sort(&self) -> Result<Vec<Node>, Node> {
        #[derive(Clone, Copy)]
        enum Visit {
            Not,
            Begun,
            Done,
        }
        let mut visits = vec![Visit::Not; self.size()];
        let mut sorted = Vec::with_capacity(self.size());
        let mut stack = Vec::new();
        for start in 0..self.previous.len() as Node {
            let mut next = Some(start);
            loop {
                match next.map(|node| (node, visits[self.slot(node)])) {
                    Some((node, Visit::Not)) => {
                        visits[self.slot(node)] = Visit::Begun;
                        stack.push((node, self.before(node)));
                    }
                    Some((node, Visit::Begun)) => return Err(node),
                    Some((_, Visit::Done)) => {}
                    None => {
                        let (node, _) = stack.pop().expect("only a node on the stack runs out of edges");
                        visits[self.slot(node)] = Visit::Done;
                        sorted.push(node);
                    }
                }
                let Some((_, edges)) = stack.last_mut() else { break };
                next = edges.next();
            }
        }
        Ok(sorted)
    }

    /// Counts the events that were answered before an ancestor was sent, and describes the first.
    fn against_time(&self, sorted: &[Node], machine: Option<u16>, margin: Duration) -> Option<(u64, String)> {
        // For each node, the ancestor (or itself) that was sent last, and when.
        let mut latest = vec![(0, NONE); self.size()];
        let (mut count, mut first) = (0, None);
        for &node in sorted {
            let mut found = self.before(node).map(|before| latest[self.slot(before)]).max().unwrap_or((0, NONE));
            let record = (node & JUNCTION == 0).then(|| self.run.record(node));
            if let Some(record) = record.filter(|record| machine.is_none_or(|machine| machine == record.client.machine))
            {
                if record.ended.plus(margin).0 < found.0 {
                    count += 1;
                    first.get_or_insert((found, node));
                }
                found = found.max((record.sent.0, node));
            }
            latest[self.slot(node)] = found;
        }
        let (ancestor, node) = first?;
        let path = self.shortest_path(ancestor.1, node, |between| latest[self.slot(between)] == ancestor);
        Some((count, self.describe(&path, true)))
    }

    /// The events on a shortest path of at least one step, which must exist among the allowed nodes.
    fn shortest_path(&self, from: Node, to: Node, allowed: impl Fn(Node) -> bool) -> Vec<Index> {
        let mut towards: HashMap<Node, Node> = HashMap::default();
        let mut queue = VecDeque::from([to]);
        while let Some(node) = queue.pop_front().filter(|_| !towards.contains_key(&from)) {
            for before in self.before(node).filter(|&before| allowed(before)) {
                towards.entry(before).or_insert_with(|| {
                    queue.push_back(before);
                    node
                });
            }
        }
        let mut path = vec![from, towards[&from]];
        while let Some(&last) = path.last().filter(|&&last| last != to) {
            path.push(towards[&last]);
        }
        if from == to {
            path.pop();
        }
        path.retain(|node| node & JUNCTION == 0);
        path
    }

    fn describe(&self, cycle: &[Index], closed_by_time: bool) -> String {
        let mut text =
            format!("each of these {} events must come before the next, and the last before the first", cycle.len());
        let hidden = SHOWN_OF_A_CYCLE / 2..cycle.len().saturating_sub(SHOWN_OF_A_CYCLE / 2);
        for (at, &index) in cycle.iter().enumerate() {
            let why = match cycle.get(at + 1) {
                None if closed_by_time => "was answered before the first was sent",
                next if self.previous[*next.unwrap_or(&cycle[0]) as usize] == index => {
                    "is its client's event before the next"
                }
                _ => "conflicts with the next, and has the lower stamp",
            };
            if !hidden.contains(&at) {
                let _ = write!(text, "\n  {}\n    {why}", self.run.record(index));
            } else if at == hidden.start {
                let _ = write!(text, "\n  ({} more)", hidden.len());
            }
        }
        text
    }
}
