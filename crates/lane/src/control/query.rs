//! Cluster queries: questions that only the lanes themselves can answer, since the answers are too large or too
//! fleeting to gossip. The asking node scatters one to every lane, and gathers the rows that they send back.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use loom_cluster::{Directory, Heat, NodeRecord};
use loom_engine::{DeadLetter, ParkedTask, Route};
use loom_gateway::network::control_message::{Message, Question, Row, TaskId};
use loom_gateway::timing::why;
use loom_protocol::Path;
use loom_units::{LaneKey, Moment, NodeId, ShardId};
use serde_json::{Value, json};

use super::{Effect, rounded, top};
use crate::history;

/// Bounds a tree, and each lane's part of it. The busiest entries are kept.
pub(super) const MAX_TREE: usize = 100_000;
/// Bounds a cluster-wide list of moves or failovers. The newest are kept.
pub(super) const MAX_HISTORY: usize = 10_000;
/// A search that may have missed its context is made so often at most.
const MAX_ROUNDS: u8 = 3;
const REPEAT_LISTING_FOR: Duration = Duration::from_secs(2);

#[derive(Debug)]
pub(super) struct ClusterQuery {
    question: Question,
    awaited: BTreeSet<(NodeId, LaneKey)>,
    rows: Vec<(NodeId, Row)>,
    names: Names,
    /// The shards that may own something.
    shards: BTreeSet<ShardId>,
    rounds: u8,
    /// Until when a listing may be repeated, and its last round, which this one is to bear out.
    unproven: Option<(Moment, Vec<(NodeId, Row)>)>,
    /// Whether `rows` are such a round.
    is_borne_out: bool,
}

/// The report is written on another thread, which has no directory.
type Names = BTreeMap<NodeId, String>;

#[derive(Default)]
struct TreeEntry {
    node: Option<NodeId>,
    events_per_s: f32,
    placed: bool,
    /// Whether it was given to a shard that has not answered.
    is_out_of_sight: bool,
}

impl ClusterQuery {
    pub(super) fn begin<'a>(
        task_id: TaskId,
        question: Question,
        nodes: impl Iterator<Item = (NodeId, &'a NodeRecord)>,
        directory: &Directory,
        effects: &mut Vec<Effect>,
    ) -> Self {
        let lanes_of = |node: &NodeRecord| if matches!(question, Question::History { .. }) { 1 } else { node.lanes };
        let lanes = nodes.flat_map(|(id, node)| (0..lanes_of(node)).map(move |lane| (id, LaneKey(lane as u8))));
        let awaited: BTreeSet<_> = lanes.collect();
        let ask = |&(node, lane): &_| Effect::Send(node, lane, Message::Query { task_id, question: question.clone() });
        effects.extend(awaited.iter().map(ask));
        let names = directory.nodes().map(|(id, node)| (id, node.name.clone())).collect();
        let shards = directory.shards().filter(|shard| shard.is_founded()).map(|shard| shard.id).collect();
        Self { question, awaited, rows: Vec::new(), names, shards, rounds: 1, unproven: None, is_borne_out: false }
    }

    /// Begins a search anew if it has found nothing, while a context of that name or a subtree was on the move.
    pub(super) fn repeat_if_doubtful(&mut self, task_id: TaskId, directory: &Directory, effects: &mut Vec<Effect>) {
        if self.is_complete()
            && matches!(self.question, Question::Find(_))
            && self.rounds < MAX_ROUNDS
            && self.rows.iter().any(|(_, row)| matches!(row, Row::Found { is_doubtful: true, .. }))
            && self.found().is_empty()
        {
            let up = directory.nodes().filter(|(_, node)| node.is_up());
            *self =
                Self { rounds: self.rounds + 1, ..Self::begin(task_id, self.question.clone(), up, directory, effects) };
        }
    }

    /// Shards list at different moments, so a round misses what leaves one before it lists, and reaches the other after that has.
    /// Rounds are therefore repeated until the next finds that no move has brought anything, or is about to.
    /// To be called when a round has ended. Returns whether another has begun.
    pub(super) fn repeat_until_borne_out(
        &mut self,
        now: Moment,
        task_id: TaskId,
        directory: &Directory,
        effects: &mut Vec<Effect>,
    ) -> bool {
        self.shards.retain(|&shard| !directory.is_retired(shard));
        if !matches!(self.question, Question::DeadLetters { .. } | Question::ParkedTasks { .. }) {
            return false;
        }
        let listed = moves_by_shard(&self.rows);
        let lacks_none = self.shards.iter().all(|shard| listed.contains_key(shard));
        let repeat_until = match self.unproven.take() {
            Some((_, earlier))
                if lacks_none && listed.values().all(Option::is_some) && listed == moves_by_shard(&earlier) =>
            {
                (self.rows, self.is_borne_out) = (earlier, true);
                return false;
            }
            Some((until, _)) if now < until => until,
            None if lacks_none => now + REPEAT_LISTING_FOR,
            _ => return false,
        };
        let unproven = Some((repeat_until, std::mem::take(&mut self.rows)));
        let up = directory.nodes().filter(|(_, node)| node.is_up());
        *self = Self { unproven, ..Self::begin(task_id, self.question.clone(), up, directory, effects) };
        true
    }

    /// The shards whose part of a listing may lack something.
    fn shards_in_doubt(&self) -> BTreeSet<ShardId> {
        let listed = moves_by_shard(&self.rows);
        let silent = BTreeSet::from_iter(self.shards.iter().copied().filter(|shard| !listed.contains_key(shard)));
        if self.is_borne_out || !silent.is_empty() { silent } else { self.shards.clone() }
    }

    /// A context that was seen at several paths has only the last.
    fn found(&self) -> BTreeMap<&Path, NodeId> {
        let of_shards = self.rows.iter().filter_map(|(node, row)| match row {
            Row::Found { contexts, .. } => Some(contexts.iter().map(|(context, sighting)| (context, sighting, *node))),
            _ => None,
        });
        let sightings: Vec<_> = of_shards.flatten().collect();
        let mut last_legs = BTreeMap::new();
        for (_, sighting, _) in sightings.iter().filter(|(_, sighting, _)| sighting.identity != 0) {
            let last = last_legs.entry(sighting.identity).or_insert(sighting.leg);
            *last = sighting.leg.max(*last);
        }
        let latest =
            sightings.into_iter().filter(|(_, it, _)| last_legs.get(&it.identity).is_none_or(|last| *last == it.leg));
        latest.map(|(context, _, node)| (context, node)).collect()
    }

    /// The shards for which no lane has sent [`Row::Led`].
    fn silent_shards(&self) -> BTreeSet<ShardId> {
        let led = self.rows.iter().filter_map(|(_, row)| if let Row::Led(shard) = row { Some(*shard) } else { None });
        &self.shards - &led.collect()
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
            Question::Top { order, limit, .. } => {
                let all = self.rows.iter().filter_map(|(node, row)| match row {
                    Row::Costly(cost) => Some((names.get(node), cost)),
                    _ => None,
                });
                json!({ "top": top::contexts(all.collect(), *order, *limit) })
            }
            Question::TopEvents { order, limit } => {
                let lanes = self.rows.iter().filter_map(|(_, row)| match row {
                    Row::Events { window, costs } => Some((*window, &costs[..])),
                    _ => None,
                });
                json!({ "events": top::events(lanes, *order, *limit) })
            }
            Question::NearlyFull { limit } => {
                json!({ "nearly_full": self.ranked(*limit, names).rev().collect::<Vec<_>>() })
            }
            Question::Find(sought) => {
                let all = self.found();
                let found = all
                    .iter()
                    .take(sought.limit)
                    .map(|(context, node)| json!({ "context": context, "node": names.get(node) }));
                json!({
                    "found": found.collect::<Vec<_>>(),
                    "truncated": all.len() > sought.limit,
                    "missing_shards": shard_names(&self.silent_shards()),
                })
            }
            Question::History { .. } => {
                let nodes = self
                    .rows
                    .iter()
                    .filter_map(|(node, row)| if let Row::History(it) = row { Some((node, it)) } else { None });
                let latest =
                    nodes.clone().filter_map(|(node, all)| Some((names.get(node)?, rounded(all.last()?.cpu, 3))));
                let history = history::of_cluster(nodes.flat_map(|(_, readings)| readings));
                json!({ "history": history, "cpu_by_node": BTreeMap::from_iter(latest) })
            }
            Question::Waits { limit } => json!({ "waits": self.ranked(*limit, names).rev().collect::<Vec<_>>() }),
            Question::Gate(gate) => json!({ "restoring": gate.is_restoring }),
            Question::KeepBackup(_) => json!({ "replicas": self.ranked(usize::MAX, names).collect::<Vec<_>>() }),
            Question::Moves { limit } => json!({ "moves": self.ranked(*limit, names).collect::<Vec<_>>() }),
            Question::Failovers { limit } => json!({ "failovers": self.ranked(*limit, names).collect::<Vec<_>>() }),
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
        rows.into_iter().skip(dropped).map(|(node, row)| row_to_json(row, *node, names))
    }

    fn dead_letters(&self, limit: usize) -> Value {
        let listings = self.rows.iter().filter_map(|(_, row)| match row {
            Row::DeadLetters { listing, .. } => Some((&listing.letters[..], listing.stopped_at.as_ref())),
            _ => None,
        });
        self.merge("dead_letters", listings, limit, |letter| &letter.id, DeadLetter::to_json)
    }

    fn parked_tasks(&self, limit: usize) -> Value {
        let listings = self.rows.iter().filter_map(|(_, row)| match row {
            Row::ParkedTasks { listing, .. } => Some(listing),
            _ => None,
        });
        let arrivals = listings.clone().try_fold(0_u64, |sum, listing| Some(sum.wrapping_add(listing.arrivals?)));
        let listings = listings.map(|listing| (&listing.tasks[..], listing.stopped_at.as_ref()));
        let mut report = self.merge("tasks", listings, limit, |task| &task.id, ParkedTask::to_json);
        report["arrivals"] = json!(arrivals.map(|sum| format!("{sum:016x}")));
        report
    }

    /// Merges the shards' listings, each with where it stopped, as far as all of them reach.
    fn merge<'a, T: 'a, Id: Ord + ToString + 'a>(
        &self,
        name: &str,
        listings: impl Iterator<Item = (&'a [T], Option<&'a Id>)>,
        limit: usize,
        id_of: fn(&T) -> &Id,
        to_json: fn(&T) -> Value,
    ) -> Value {
        let mut items = BTreeMap::new();
        let mut next: Option<&Id> = None;
        for (listed, stopped_at) in listings {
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
            "missing_shards": shard_names(&self.shards_in_doubt()),
        })
    }

    fn tree(&self, top: &Path, limit: usize, names: &Names) -> Value {
        let mut tree: BTreeMap<&str, TreeEntry> = BTreeMap::new();
        let silent = self.silent_shards();
        for (node, row) in &self.rows {
            if let Row::Elsewhere { context, shard } = row
                && silent.contains(shard)
            {
                lineage(context).for_each(|path| tree.entry(path).or_default().is_out_of_sight |= path == context);
            }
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
            let mut owners = lineage(path).filter_map(|owner| tree.get(owner));
            let node = owners.find(|owner| owner.node.is_some() || owner.is_out_of_sight).and_then(|owner| owner.node);
            let mut shown = json!({
                "context": path,
                "node": node.and_then(|node| names.get(&node)),
                "events_per_s": rounded(entry.events_per_s, 1),
                "placed": entry.placed || (entry.is_out_of_sight && node.is_none()),
            });
            if node.is_none() && !silent.is_empty() {
                shown["unknown"] = true.into();
            }
            shown
        });
        let entries: Vec<_> = entries.collect();
        json!({ "context": top, "truncated": truncated, "entries": entries, "missing_shards": shard_names(&silent) })
    }
}

fn row_to_json(row: &Row, node: NodeId, names: &Names) -> Value {
    let node = names.get(&node);
    match row {
        Row::NearlyFull(it) => {
            json!({ "context": it.context, "node": node, "limit": it.limit, "used": it.used, "most": it.most })
        }
        Row::Wait { context, event, waited_ms, on } => {
            json!({ "context": context, "event": event, "node": node, "waited_ms": rounded(*waited_ms, 1), "on": on })
        }
        Row::Move { context, to, at, pause_ms, why } => {
            let (to, pause_ms) = (names.get(to), rounded(*pause_ms, 2));
            json!({ "context": context, "from": node, "to": to, "at": at, "pause_ms": pause_ms, "why": why })
        }
        Row::Failover { shard, from, at, term, was_handed_over, pause_ms, contexts, subtrees, more_subtrees } => {
            json!({
                "shard": format!("{:016x}", shard.0),
                "from": names.get(from),
                "to": node,
                "at": at,
                "term": term,
                "why": if *was_handed_over { "handover" } else { "failure" },
                "pause_ms": pause_ms.map(|ms| rounded(ms, 1)),
                "contexts": contexts,
                "subtrees": subtrees,
                "more_subtrees": more_subtrees,
            })
        }
        Row::DeadLetters { listing, .. } => listing.letters.iter().map(DeadLetter::to_json).collect(),
        Row::Cut(shard) => json!([shard.0, node]),
        _ => Value::Null,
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

/// The subtrees within that answer's reach which `shard` has given to others, by its map. They are listed even if those don't answer.
pub(super) fn rows_of_others<'a>(
    top: &Path,
    depth: usize,
    shard: ShardId,
    map: impl Iterator<Item = &'a Route>,
) -> Vec<Row> {
    let deepest = top.lineage().count().saturating_add(depth);
    let is_in_reach = |path: &Path| path.contains(top) || (top.contains(path) && path.lineage().count() <= deepest);
    let given = map.filter(|route| route.shard != shard && is_in_reach(&route.prefix));
    given.map(|route| Row::Elsewhere { context: route.prefix.to_string(), shard: route.shard }).collect()
}

/// What each shard that has listed says of moves.
fn moves_by_shard(rows: &[(NodeId, Row)]) -> BTreeMap<ShardId, Option<u64>> {
    let of_row = |(_, row): &(NodeId, Row)| match *row {
        Row::DeadLetters { shard, moves, .. } | Row::ParkedTasks { shard, moves, .. } => Some((shard, moves)),
        _ => None,
    };
    rows.iter().filter_map(of_row).collect()
}

fn shard_names(shards: &BTreeSet<ShardId>) -> Vec<String> {
    shards.iter().map(|shard| format!("{:016x}", shard.0)).collect()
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
            question: Question::Moves { limit: 1 },
            rounds: 1,
            unproven: None,
            is_borne_out: false,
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
