//! Cluster queries: questions that only the lanes themselves can answer, since the answers are too large or too
//! fleeting to gossip. The asking node scatters one to every lane, and gathers the rows that they send back.

use std::collections::{BTreeMap, BTreeSet};

use loom_cluster::{Directory, Heat, NodeRecord};
use loom_engine::{DeadLetter, ParkedTask};
use loom_protocol::Path;
use loom_units::{LaneKey, NodeId, ShardId};
use serde_json::{Value, json};

use super::{Effect, rounded};
use crate::control_message::{Message, Question, Row, TaskId};
use crate::timing::why;

/// Bounds a tree, and each lane's part of it. The busiest entries are kept.
pub(super) const LARGEST_TREE: usize = 100_000;
/// Bounds a cluster-wide list of moves or failovers. The newest are kept.
const LONGEST_HISTORY: usize = 10_000;

#[derive(Debug)]
pub(super) struct ClusterQuery {
    question: Question,
    awaited: BTreeSet<(NodeId, LaneKey)>,
    rows: Vec<(NodeId, Row)>,
    names: Names,
    /// The shards that may own something.
    shards: BTreeSet<ShardId>,
}

/// The report is written on another thread, which has no directory.
type Names = BTreeMap<NodeId, String>;

#[derive(Default)]
struct TreeEntry {
    node: Option<NodeId>,
    events_per_s: f32,
    placed: bool,
}

impl ClusterQuery {
    pub(super) fn begin<'a>(
        task_id: TaskId,
        question: Question,
        nodes: impl Iterator<Item = (NodeId, &'a NodeRecord)>,
        directory: &Directory,
        effects: &mut Vec<Effect>,
    ) -> Self {
        let lanes = nodes.flat_map(|(id, node)| (0..node.lanes).map(move |lane| (id, LaneKey(lane as u8))));
        let awaited: BTreeSet<_> = lanes.collect();
        let ask = |&(node, lane): &_| Effect::Send(node, lane, Message::Query { task_id, question: question.clone() });
        effects.extend(awaited.iter().map(ask));
        let names = directory.nodes().map(|(id, node)| (id, node.name.clone())).collect();
        let shards = directory.shards().filter(|shard| shard.is_founded()).map(|shard| shard.id).collect();
        Self { question, awaited, rows: Vec::new(), names, shards }
    }

    pub(super) fn receive(&mut self, from: (NodeId, LaneKey), rows: Vec<Row>) {
        // A packet may be repeated.
        if self.awaited.remove(&from) {
            self.rows.extend(rows.into_iter().map(|row| (from.0, row)));
        }
    }

    pub(super) fn is_complete(&self) -> bool {
        self.awaited.is_empty()
    }

    pub(super) fn report(&self) -> Value {
        let names = &self.names;
        let mut report = match &self.question {
            Question::Tree { context, limit, .. } => self.tree(context, *limit, names),
            Question::Top { limit } => json!({ "top": self.ranked(*limit, names).rev().collect::<Vec<_>>() }),
            Question::Waits { limit } => json!({ "waits": self.ranked(*limit, names).rev().collect::<Vec<_>>() }),
            Question::Gate(gate) => json!({ "restoring": gate.is_restoring }),
            Question::KeepBackup(_) => json!({ "replicas": self.ranked(usize::MAX, names).collect::<Vec<_>>() }),
            Question::Moves => json!({ "moves": self.ranked(LONGEST_HISTORY, names).collect::<Vec<_>>() }),
            Question::Failovers => json!({ "failovers": self.ranked(LONGEST_HISTORY, names).collect::<Vec<_>>() }),
            Question::DeadLetters { limit, .. } => self.dead_letters(*limit),
            Question::ParkedTasks { limit, .. } => self.parked_tasks(*limit),
            Question::Why(question) => {
                let lanes = self.rows.iter().filter_map(|(node, row)| match row {
                    Row::Why(report) => Some((*node, &**report)),
                    _ => None,
                });
                why(question, &lanes.collect::<Vec<_>>(), names)
            }
        };
        let missing: BTreeSet<_> = self.awaited.iter().map(|&(node, _)| names.get(&node)).collect();
        report["missing"] = json!(missing);
        report
    }

    /// The `limit` rows of highest rank, lowest first.
    fn ranked(&self, limit: usize, names: &Names) -> impl DoubleEndedIterator<Item = Value> {
        let mut rows: Vec<_> = self.rows.iter().collect();
        rows.sort_by(|(_, a), (_, b)| a.rank().total_cmp(&b.rank()));
        let dropped = rows.len().saturating_sub(limit);
        rows.into_iter().skip(dropped).map(|(node, row)| row.to_json(*node, names))
    }

    fn dead_letters(&self, limit: usize) -> Value {
        let listings = self.rows.iter().filter_map(|(_, row)| match row {
            Row::DeadLetters { shard, listing } => Some((*shard, &listing.letters[..], listing.stopped_at.as_ref())),
            _ => None,
        });
        self.merge("dead_letters", listings, limit, |letter| &letter.id, DeadLetter::to_json)
    }

    fn parked_tasks(&self, limit: usize) -> Value {
        let listings = self.rows.iter().filter_map(|(_, row)| match row {
            Row::ParkedTasks { shard, listing } => Some((*shard, &listing.tasks[..], listing.stopped_at.as_ref())),
            _ => None,
        });
        self.merge("tasks", listings, limit, |task| &task.id, ParkedTask::to_json)
    }

    /// Merges the shards' listings, each with where it stopped, as far as all of them reach.
    fn merge<'a, T: 'a, Id: Ord + ToString + 'a>(
        &self,
        name: &str,
        listings: impl Iterator<Item = (ShardId, &'a [T], Option<&'a Id>)>,
        limit: usize,
        id_of: fn(&T) -> &Id,
        to_json: fn(&T) -> Value,
    ) -> Value {
        let (mut items, mut silent) = (BTreeMap::new(), self.shards.clone());
        let mut next: Option<&Id> = None;
        for (shard, listed, stopped_at) in listings {
            silent.remove(&shard);
            items.extend(listed.iter().map(|item| (id_of(item), item)));
            next = next.into_iter().chain(stopped_at).min();
        }
        let mut items: Vec<_> = items.into_values().filter(|it| next.is_none_or(|next| id_of(it) <= next)).collect();
        if items.len() > limit {
            items.truncate(limit);
            next = items.last().map(|item| id_of(item));
        }
        json!({
            name: items.into_iter().map(to_json).collect::<Vec<_>>(),
            "next": next.map(ToString::to_string),
            "missing_shards": silent.iter().map(|shard| format!("{:016x}", shard.0)).collect::<Vec<_>>(),
        })
    }

    fn tree(&self, top: &Path, limit: usize, names: &Names) -> Value {
        let mut tree: BTreeMap<&str, TreeEntry> = BTreeMap::new();
        for (node, row) in &self.rows {
            let (Row::Here { context, events_per_s, .. } | Row::Beneath { context, events_per_s }) = row else {
                continue;
            };
            lineage(context).for_each(|path| tree.entry(path).or_default().events_per_s += events_per_s);
            if let (Row::Here { placed, .. }, Some(entry)) = (row, tree.get_mut(context.as_str())) {
                (entry.node, entry.placed) = (Some(*node), *placed);
            }
        }
        let mut entries: Vec<_> = tree.iter().filter(|(path, _)| top.contains(path)).collect();
        let truncated = entries.len() > limit;
        if truncated {
            entries.sort_by(|(_, a), (_, b)| b.events_per_s.total_cmp(&a.events_per_s));
            entries.truncate(limit);
            entries.sort_by_key(|&(path, _)| path);
        }
        let entries = entries.into_iter().map(|(path, entry)| {
            let node = lineage(path).find_map(|owner| tree.get(owner)?.node).and_then(|node| names.get(&node));
            json!({ "context": path, "node": node, "events_per_s": rounded(entry.events_per_s, 1), "placed": entry.placed })
        });
        json!({ "context": top, "truncated": truncated, "entries": entries.collect::<Vec<_>>() })
    }
}

impl Row {
    /// Busier, longer and later are higher.
    pub(super) fn rank(&self) -> f64 {
        match *self {
            Self::Here { events_per_s, .. } | Self::Beneath { events_per_s, .. } => events_per_s.into(),
            Self::Wait { waited_ms, .. } => waited_ms.into(),
            Self::Move { at, .. } | Self::Failover { at, .. } => at as f64,
            Self::DeadLetters { .. } | Self::ParkedTasks { .. } | Self::Why(_) | Self::Cut(_) => 0.0,
        }
    }

    fn to_json(&self, node: NodeId, names: &Names) -> Value {
        let node = names.get(&node);
        match self {
            Self::Here { context, events_per_s, .. } | Self::Beneath { context, events_per_s } => {
                json!({ "context": context, "node": node, "events_per_s": rounded(*events_per_s, 1) })
            }
            Self::Wait { context, event, waited_ms, on } => {
                json!({ "context": context, "event": event, "node": node, "waited_ms": rounded(*waited_ms, 1), "on": on })
            }
            Self::Move { context, to, at, pause_ms, why } => {
                let (to, pause_ms) = (names.get(to), rounded(*pause_ms, 2));
                json!({ "context": context, "from": node, "to": to, "at": at, "pause_ms": pause_ms, "why": why })
            }
            Self::Failover { shard, from, at, term, was_handed_over } => json!({
                "shard": format!("{:016x}", shard.0),
                "from": names.get(from),
                "to": node,
                "at": at,
                "term": term,
                "why": if *was_handed_over { "handover" } else { "failure" },
            }),
            Self::DeadLetters { listing, .. } => listing.letters.iter().map(DeadLetter::to_json).collect(),
            Self::Cut(shard) => json!([shard.0, node]),
            Self::ParkedTasks { .. } | Self::Why(_) => Value::Null,
        }
    }
}

/// One shard's part of the answer to [`Question::Tree`], from the roots of its subtrees and its heat.
pub(super) fn tree_rows(top: &Path, depth: usize, roots: &[Path], heat: &BTreeMap<&str, Heat>) -> Vec<Row> {
    let deepest = lineage(top.as_str()).count().saturating_add(depth);
    let roots: BTreeSet<_> = roots.iter().map(Path::as_str).collect();
    let idle_roots = roots.iter().filter(|&root| !heat.contains_key(root)).map(|&root| (root, Heat::default()));
    let contexts = heat.iter().map(|(&path, &heat)| (path, heat)).chain(idle_roots);
    let rows = contexts.filter_map(|(path, heat)| {
        let (placed, level) = (roots.contains(path), lineage(path).count());
        let here = |events_per_s| Row::Here { context: path.into(), events_per_s, placed };
        if !top.contains(path) {
            // What lies above the top only says where the top is.
            (placed && top.lineage().any(|owner| owner == path)).then(|| here(0.0))
        } else if level <= deepest {
            Some(here(if level == deepest { heat.subtree } else { heat.own }))
        } else {
            let context = lineage(path).nth(level - deepest).filter(|_| placed)?;
            Some(Row::Beneath { context: context.into(), events_per_s: heat.subtree })
        }
    });
    rows.collect()
}

/// As [`Path::lineage`], for text.
fn lineage(path: &str) -> impl Iterator<Item = &str> {
    std::iter::successors(Some(path), |path| match path.rsplit_once('/')? {
        (_, "") => None,
        ("", _) => Some("/"),
        (owner, _) => Some(owner),
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_tree_counts_load_wherever_it_lives() {
        let heat = |own, subtree| Heat { own, subtree, ..Heat::default() };
        let region = [("/region:0", heat(1.0, 31.0)), ("/region:0/room:0", heat(30.0, 30.0))].into();
        let lent = [("/region:0/room:1", heat(100.0, 100.0))].into();
        let rows = [(1, "/", &BTreeMap::new()), (2, "/region:0", &region), (3, "/region:0/room:1", &lent)].map(
            |(node, root, heat)| {
                tree_rows(&Path::root(), 1, &[root.parse().unwrap()], heat)
                    .into_iter()
                    .map(move |row| (NodeId(node), row))
            },
        );
        let query = ClusterQuery {
            question: Question::Moves,
            awaited: BTreeSet::new(),
            shards: BTreeSet::new(),
            rows: rows.into_iter().flatten().collect(),
            names: (1..4).map(|node| (NodeId(node), format!("n{node}"))).collect(),
        };
        let expected = json!([
            { "context": "/", "node": "n1", "events_per_s": 131.0, "placed": true },
            { "context": "/region:0", "node": "n2", "events_per_s": 131.0, "placed": true },
        ]);
        assert_eq!(query.tree(&Path::root(), 10, &query.names)["entries"], expected);
    }
}
