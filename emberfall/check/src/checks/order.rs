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

use super::conflicts::{Edges, JUNCTION, NONE, Node};
use super::{Index, Run};
use crate::Check;

/// A longer cycle is shown by its two ends.
const SHOWN_OF_A_CYCLE: usize = 12;

struct Graph<'a> {
    run: &'a Run<'a>,
    conflicts: Edges,
    /// For each event, its client's one before.
    previous: Vec<Node>,
}

pub(super) fn check(run: &Run<'_>, conflicts: Edges) -> Check {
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
    fn new(run: &'a Run<'a>, conflicts: Edges) -> Self {
        let mut previous = vec![NONE; run.decided.len()];
        let mut last = None;
        for &index in run.by_client.iter().filter(|&&index| (index as usize) < run.decided.len()) {
            let client = run.record(index).client;
            if let Some((_, before)) = last.replace((client, index)).filter(|&(before, _)| before == client) {
                previous[index as usize] = before;
            }
        }
        Self { run, conflicts, previous }
    }

    fn size(&self) -> usize {
        self.previous.len() + self.conflicts.junction_bound()
    }

    /// The node's place in a table of [`size`](Self::size) entries.
    fn slot(&self, node: Node) -> usize {
        if node & JUNCTION == 0 { node as usize } else { self.previous.len() + (node ^ JUNCTION) as usize }
    }

    fn before(&self, node: Node) -> impl Iterator<Item = Node> {
        let previous = if node & JUNCTION == 0 { self.previous[node as usize] } else { NONE };
        self.conflicts.before(node).iter().copied().chain((previous != NONE).then_some(previous))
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
