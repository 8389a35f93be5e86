//! Questions that only the lanes themselves can answer, since the answers are too large or too fleeting to gossip. The
//! asking node puts one to every lane, and joins their findings.

use std::collections::{BTreeMap, BTreeSet};

use loom_cluster::{Directory, Heat, NodeRecord};
use loom_engine::{DeadLetter, DeadLetterId, DeadLetterListing};
use loom_protocol::Path;
use loom_units::{LaneKey, NodeId, ShardId, Term};
use serde::{Deserialize, Serialize};
use serde_json::{Value, json};

use super::{Effect, Message, rounded};
use crate::timing::{LaneReport, WhyQuestion, why};

/// Bounds a tree, and each lane's part of it. The busiest entries are kept.
pub(super) const LARGEST_TREE: usize = 100_000;
/// Bounds a cluster-wide list of moves or failovers. The newest are kept.
const LONGEST_HISTORY: usize = 10_000;

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) enum Question {
    Tree { context: Path, depth: usize, limit: usize },
    Top { limit: usize },
    Waits { limit: usize },
    Moves,
    Failovers,
    DeadLetters { subtree: Path, after: Option<DeadLetterId>, limit: usize },
    Why(WhyQuestion),
}

/// One line of a lane's answer.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) enum Finding {
    /// The lane has this context. Its calls a second, with those beneath it that get no line of their own.
    Here {
        context: String,
        events_per_s: f32,
        placed: bool,
    },
    /// The lane runs so many calls beneath this context, which is not its own.
    Beneath {
        context: String,
        events_per_s: f32,
    },
    Wait {
        context: Path,
        event: String,
        waited_ms: f32,
        on: String,
    },
    Move {
        context: Path,
        to: NodeId,
        at: u64,
        pause_ms: f32,
        why: String,
    },
    Failover {
        shard: ShardId,
        from: NodeId,
        at: u64,
        term: Term,
        was_handed_over: bool,
    },
    /// From each shard that the lane leads, even if it has none.
    DeadLetters {
        shard: ShardId,
        listing: DeadLetterListing,
    },
    Why(Box<LaneReport>),
}

#[derive(Debug)]
pub(super) struct Survey {
    question: Question,
    awaited: BTreeSet<(NodeId, LaneKey)>,
    findings: Vec<(NodeId, Finding)>,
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

impl Survey {
    pub(super) fn begin<'a>(
        ticket: u64,
        question: Question,
        nodes: impl Iterator<Item = (NodeId, &'a NodeRecord)>,
        directory: &Directory,
        effects: &mut Vec<Effect>,
    ) -> Self {
        let lanes = nodes.flat_map(|(id, node)| (0..node.lanes).map(move |lane| (id, LaneKey(lane as u8))));
        let awaited: BTreeSet<_> = lanes.collect();
        let ask = |&(node, lane): &_| Effect::Send(node, lane, Message::Ask { ticket, question: question.clone() });
        effects.extend(awaited.iter().map(ask));
        let names = directory.nodes().map(|(id, node)| (id, node.name.clone())).collect();
        let shards = directory.shards().filter(|shard| shard.is_founded()).map(|shard| shard.id).collect();
        Self { question, awaited, findings: Vec::new(), names, shards }
    }

    pub(super) fn receive(&mut self, from: (NodeId, LaneKey), findings: Vec<Finding>) {
        if self.awaited.remove(&from) {
            self.findings.extend(findings.into_iter().map(|finding| (from.0, finding)));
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
            Question::Moves => json!({ "moves": self.ranked(LONGEST_HISTORY, names).collect::<Vec<_>>() }),
            Question::Failovers => json!({ "failovers": self.ranked(LONGEST_HISTORY, names).collect::<Vec<_>>() }),
            Question::DeadLetters { limit, .. } => self.dead_letters(*limit),
            Question::Why(question) => {
                let lanes = self.findings.iter().filter_map(|(node, finding)| match finding {
                    Finding::Why(report) => Some((*node, &**report)),
                    _ => None,
                });
                why(question, &lanes.collect::<Vec<_>>(), names)
            }
        };
        let missing: BTreeSet<_> = self.awaited.iter().map(|&(node, _)| names.get(&node)).collect();
        report["missing"] = json!(missing);
        report
    }

    /// The `limit` findings of highest rank, lowest first.
    fn ranked(&self, limit: usize, names: &Names) -> impl DoubleEndedIterator<Item = Value> {
        let mut findings: Vec<_> = self.findings.iter().collect();
        findings.sort_by(|(_, a), (_, b)| a.rank().total_cmp(&b.rank()));
        let dropped = findings.len().saturating_sub(limit);
        findings.into_iter().skip(dropped).map(|(node, finding)| finding.to_json(*node, names))
    }

    /// Merges the shards' listings, as far as all of them reach.
    fn dead_letters(&self, limit: usize) -> Value {
        let (mut letters, mut silent) = (BTreeMap::new(), self.shards.clone());
        let mut next: Option<&DeadLetterId> = None;
        for (_, finding) in &self.findings {
            let Finding::DeadLetters { shard, listing } = finding else { continue };
            silent.remove(shard);
            letters.extend(listing.letters.iter().map(|letter| (&letter.id, letter)));
            next = next.into_iter().chain(&listing.stopped_at).min();
        }
        let mut letters: Vec<_> = letters.into_values().filter(|it| next.is_none_or(|next| it.id <= *next)).collect();
        if letters.len() > limit {
            letters.truncate(limit);
            next = letters.last().map(|letter| &letter.id);
        }
        json!({
            "dead_letters": letters.into_iter().map(DeadLetter::to_json).collect::<Vec<_>>(),
            "next": next.map(ToString::to_string),
            "missing_shards": silent.iter().map(|shard| format!("{:016x}", shard.0)).collect::<Vec<_>>(),
        })
    }

    fn tree(&self, top: &Path, limit: usize, names: &Names) -> Value {
        let mut tree: BTreeMap<&str, TreeEntry> = BTreeMap::new();
        for (node, finding) in &self.findings {
            let (Finding::Here { context, events_per_s, .. } | Finding::Beneath { context, events_per_s }) = finding
            else {
                continue;
            };
            lineage(context).for_each(|path| tree.entry(path).or_default().events_per_s += events_per_s);
            if let (Finding::Here { placed, .. }, Some(entry)) = (finding, tree.get_mut(context.as_str())) {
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

impl Finding {
    /// Busier, longer and later are higher.
    pub(super) fn rank(&self) -> f64 {
        match *self {
            Self::Here { events_per_s, .. } | Self::Beneath { events_per_s, .. } => events_per_s.into(),
            Self::Wait { waited_ms, .. } => waited_ms.into(),
            Self::Move { at, .. } | Self::Failover { at, .. } => at as f64,
            Self::DeadLetters { .. } | Self::Why(_) => 0.0,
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
            Self::Why(_) => Value::Null,
        }
    }
}

/// One shard's part of the answer to [`Question::Tree`], from the roots of its subtrees and its heat.
pub(super) fn tree_findings(top: &Path, depth: usize, roots: &[Path], heat: &BTreeMap<&str, Heat>) -> Vec<Finding> {
    let deepest = lineage(top.as_str()).count() + depth;
    let roots: BTreeSet<_> = roots.iter().map(Path::as_str).collect();
    let idle_roots = roots.iter().filter(|&root| !heat.contains_key(root)).map(|&root| (root, Heat::default()));
    let contexts = heat.iter().map(|(&path, &heat)| (path, heat)).chain(idle_roots);
    let findings = contexts.filter_map(|(path, heat)| {
        let (placed, level) = (roots.contains(path), lineage(path).count());
        let here = |events_per_s| Finding::Here { context: path.into(), events_per_s, placed };
        if !top.contains(path) {
            // What lies above the top only says where the top is.
            (placed && top.lineage().any(|owner| owner == path)).then(|| here(0.0))
        } else if level <= deepest {
            Some(here(if level == deepest { heat.subtree } else { heat.own }))
        } else {
            let context = lineage(path).nth(level - deepest).filter(|_| placed)?;
            Some(Finding::Beneath { context: context.into(), events_per_s: heat.subtree })
        }
    });
    findings.collect()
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
        let heat = |own, subtree| Heat { own, subtree };
        let region = [("/region:0", heat(1.0, 31.0)), ("/region:0/room:0", heat(30.0, 30.0))].into();
        let lent = [("/region:0/room:1", heat(100.0, 100.0))].into();
        let findings = [(1, "/", &BTreeMap::new()), (2, "/region:0", &region), (3, "/region:0/room:1", &lent)].map(
            |(node, root, heat)| {
                tree_findings(&Path::root(), 1, &[root.parse().unwrap()], heat)
                    .into_iter()
                    .map(move |finding| (NodeId(node), finding))
            },
        );
        let survey = Survey {
            question: Question::Moves,
            awaited: BTreeSet::new(),
            shards: BTreeSet::new(),
            findings: findings.into_iter().flatten().collect(),
            names: (1..4).map(|node| (NodeId(node), format!("n{node}"))).collect(),
        };
        let expected = json!([
            { "context": "/", "node": "n1", "events_per_s": 131.0, "placed": true },
            { "context": "/region:0", "node": "n2", "events_per_s": 131.0, "placed": true },
        ]);
        assert_eq!(survey.tree(&Path::root(), 10, &survey.names)["entries"], expected);
    }
}
