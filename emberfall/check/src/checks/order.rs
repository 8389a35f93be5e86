//! One serial order agrees with the stamps on every conflict, with each client's `seq`, and with real time.
//!
//! Conflicts and client order make a graph, which must have no cycle. Real time needs no edges: if a cycle has two
//! steps of real time, one of them can be made to skip the other, so it is enough to look for an event that was
//! answered before one of its ancestors was sent. That is one pass over the graph for each clock.

use std::borrow::Cow;
use std::collections::VecDeque;
use std::fmt::Write;
use std::sync::atomic::{AtomicU32, Ordering};
use std::time::Duration;

use loom_units::HashMap;
use rayon::prelude::*;

use super::conflicts::{Edges, JUNCTION, NONE, Node};
use super::{Index, Run};
use crate::Check;
use crate::history::Header;

/// A longer cycle is shown by its two ends.
const SHOWN_OF_A_CYCLE: usize = 12;
/// The times of so many nodes are unpacked at once.
const NODES_PER_BATCH: usize = 1 << 16;

struct Graph<'a> {
    run: &'a Run<'a>,
    conflicts: Edges,
    /// For each event, its client's one before, unless real time orders the two anyway.
    previous: Vec<Node>,
}

pub(super) fn check(run: &Run<'_>, conflicts: Edges) -> Check {
    let mut check = Check::new("order", "conflicts, client order and real time form no cycle");
    check.examined = run.decided.into();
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
        let decided = || run.by_client.iter().copied().filter(|&index| index < run.decided);
        let in_order = if run.undecided().is_empty() { Cow::from(&run.by_client) } else { Cow::from_iter(decided()) };
        let previous = Vec::from_iter((0..run.decided).map(|_| AtomicU32::new(NONE)));
        in_order.par_windows(2).for_each(|pair| {
            let (before, after) = (run.header(pair[0]), run.header(pair[1]));
            let is_implied = conflicts.horizon.implies_order(before.ended.max(before.sent), after.sent);
            if before.client == after.client && !is_implied {
                previous[pair[1] as usize].store(pair[0], Ordering::Relaxed);
            }
        });
        let previous = previous.into_iter().map(AtomicU32::into_inner).collect();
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
        let timed = |node: Node| {
            let is_on_the_clock = |header: &Header| machine.is_none_or(|machine| machine == header.client.machine);
            (node & JUNCTION == 0).then(|| self.run.header(node)).filter(is_on_the_clock)
        };
        // For each node, when it or an ancestor was last sent.
        let mut latest = vec![0; self.size()];
        let (mut count, mut first) = (0, None);
        for nodes in sorted.chunks(NODES_PER_BATCH) {
            let headers = Vec::from_par_iter(nodes.par_iter().map(|&node| timed(node).map(|it| (it.sent, it.ended))));
            for (&node, times) in nodes.iter().zip(headers) {
                let mut found = self.before(node).map(|before| latest[self.slot(before)]).max().unwrap_or(0);
                if let Some((sent, ended)) = times {
                    if ended.plus(margin).0 < found {
                        count += 1;
                        first.get_or_insert((found, node));
                    }
                    found = found.max(sent.0);
                }
                latest[self.slot(node)] = found;
            }
        }
        let (sent, node) = first?;
        let is_on_the_way = |between| latest[self.slot(between)] == sent;
        let step_back = |from: Node| self.before(from).find(|&before| is_on_the_way(before));
        let ancestor = std::iter::successors(step_back(node), |&from| step_back(from))
            .find(|&ancestor| timed(ancestor).is_some_and(|header| header.sent.0 == sent))
            .expect("the time came from an ancestor");
        Some((count, self.describe(&self.shortest_path(ancestor, node, is_on_the_way), true)))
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
