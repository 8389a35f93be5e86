//! The answers that come from the directory alone.

use std::collections::BTreeMap;

use loom_cluster::{
    Advice, Directory, Health, InitError, NodeRecord, Overview, Place, RuleRecord, ShardState, ShardSummary,
};
use loom_protocol::Path;
use loom_protocol::operator::{NodeStatus, Placement};
use loom_protocol::schema::{Build, Remembered};
use loom_units::{Moment, NodeId, ShardId};
use serde_json::{Value, json};

use super::drain::{is_drained, needed_nodes};
use super::unfit::Findings;
use crate::control::{name_of, rounded};

/// So many of the contexts that are nearly full are named.
pub(super) const MAX_NAMED: usize = 20;

/// What a node knew when it was asked for `status`.
#[derive(Debug)]
pub(super) struct Survey {
    pub(super) directory: Directory,
    pub(super) now: Moment,
    pub(super) me: NodeId,
    /// It hears no other node, so it vouches for nothing.
    pub(super) isolated: bool,
    pub(super) awaited_cluster: Option<InitError>,
    pub(super) failing_disks: Vec<NodeId>,
}

impl Survey {
    /// The answer, with the contexts that [those leaders](leaders_near_a_limit) have named, fullest first.
    pub(super) fn report(self, nearly_full: Value) -> Value {
        let mut status =
            status(self.now, &self.directory, self.me, self.isolated, self.awaited_cluster, &self.failing_disks);
        let warning = match ["context", "limit"].map(|field| nearly_full[0][field].as_str()) {
            [Some(context), Some(limit)] => Some(format!("{context} is near the limit {limit}")),
            _ => leaders_near_a_limit(&self.directory).next().map(|_| "Some context is near a limit".into()),
        };
        if let (Some(warning), Some(advice)) = (warning, status["advice"].as_array_mut()) {
            advice.push(
                format!("{warning}, at which its events will fail. To see all such contexts, run: loom limits").into(),
            );
        }
        status["nearly_full"] = nearly_full;
        status
    }
}

/// The nodes that lead the first few shards in which some context is nearly full.
pub(super) fn leaders_near_a_limit(directory: &Directory) -> impl Iterator<Item = (NodeId, &NodeRecord)> {
    let shards = directory.shards().filter(|shard| shard.flags.near_a_limit && directory.is_up(shard.leader));
    shards.filter_map(|shard| Some((shard.leader, directory.node(shard.leader)?))).take(MAX_NAMED)
}

fn status(
    now: Moment,
    directory: &Directory,
    me: NodeId,
    isolated: bool,
    awaited_cluster: Option<InitError>,
    failing_disks: &[NodeId],
) -> Value {
    let overview = Overview::of(directory);
    let config = directory.config();
    let mut nodes: Vec<_> = directory.nodes().collect();
    nodes.sort_by_key(|(_, node)| (node.name.len(), &node.name));
    let nodes = nodes.into_iter().map(|(id, node)| {
        let work = &overview.nodes[&id];
        let is_down = !node.is_up() || (isolated && id != me);
        NodeStatus {
            name: node.name.clone(),
            address: node.client_address.clone(),
            state: if is_down {
                "down"
            } else if node.draining {
                "draining"
            } else {
                "up"
            }
            .into(),
            contexts: work.contexts,
            events_per_s: rounded(work.events_per_s, 1),
            machine: node.machine.clone(),
            zone: node.zone.clone(),
            cores: node.lanes as u64,
            cpu: rounded(work.cpu, 3),
            load: rounded(work.load, 3),
            resident_bytes: work.resident_bytes,
            memory: rounded(work.memory, 3),
            leads: work.leads as u64,
            copies: work.replicas as u64,
            stored_bytes: directory.stored_bytes(id),
            disk_bytes: node.disk_bytes,
            away_s: directory.absent_until(id).filter(|&until| now < until).map(|until| (until - now).as_secs()),
            lost: node.health == Health::Lost,
            may_stop: !is_down && !isolated && node.draining && is_drained(now, id, &overview, directory),
        }
    });
    let awaited: Vec<_> = overview.awaited.iter().filter_map(|&id| directory.node(id)).collect();
    let capacity = overview.capacity;
    let findings = Findings::of(now, directory);
    let advice = if let Some(why) = &awaited_cluster {
        vec![why.to_string()]
    } else {
        advice(directory, &overview, &awaited, failing_disks, &findings, isolated)
    };
    json!({
        "ready": overview.ready && !isolated,
        "tolerates": if isolated { 0 } else { overview.tolerates },
        "tolerates_zone": overview.tolerates_zone.map(|may| may && !isolated),
        "founded": config.is_some() || awaited_cluster.is_some(),
        "restoring": directory.gate().is_restoring,
        "tolerate": config.map(|config| config.tolerate),
        "cluster": config.map(|config| config.cluster.to_string()),
        "root_shard": config.map(|config| format!("{:016x}", config.root_shard.0)),
        "node": name_of(directory, me),
        "nodes": nodes.collect::<Vec<_>>(),
        "shards": overview.shards.iter().map(|summary| shard(directory, summary)).collect::<Vec<_>>(),
        "isolated": isolated,
        "unavailable_shards": overview.unavailable_shards(),
        "full_shards": overview.full_shards(),
        "torn_shards": torn_shards(&overview),
        "failing_disks": names(directory, failing_disks),
        "unfit": findings.unfit(),
        "broken_links": findings.broken_links(),
        "needed": names(directory, &needed_nodes(now, &overview, directory)),
        "dead_letters": dead_letters(&overview),
        "parked_tasks": parked_tasks(&overview),
        "capacity": {
            "cores": capacity.cores,
            "cores_used": rounded(capacity.cores_used, 2),
            "cores_wanted": capacity.cores_wanted,
            "spare_machines": capacity.spare_machines,
            "advice": match capacity.advice {
                Advice::NeedsMore => "needs_more",
                Advice::Enough => "enough",
                Advice::CouldShrink => "could_shrink",
            },
        },
        "awaited": awaited.iter().map(|node| json!({ "node": node.name, "machine": node.machine })).collect::<Vec<_>>(),
        "advice": advice,
    })
}

fn torn_shards(overview: &Overview) -> Vec<String> {
    let torn = overview.shards.iter().filter(|shard| shard.record.flags.torn);
    torn.map(|shard| format!("{:016x}", shard.record.id.0)).collect()
}

fn dead_letters(overview: &Overview) -> u64 {
    overview.shards.iter().map(|shard| shard.record.load.dead_letters).sum()
}

fn parked_tasks(overview: &Overview) -> u64 {
    overview.shards.iter().map(|shard| shard.record.load.parked_tasks).sum()
}

fn shard(directory: &Directory, summary: &ShardSummary) -> Value {
    let record = summary.record;
    json!({
        "id": format!("{:016x}", record.id.0),
        "state": match summary.state {
            ShardState::Serving => "serving",
            ShardState::Degraded => "degraded",
            ShardState::Founding => "founding",
            ShardState::Unavailable => "unavailable",
        },
        "leader": name_of(directory, record.leader),
        "preferred_leader": name_of(directory, record.preferred_leader),
        "retiring": record.is_retiring(),
        "term": record.term,
        "full": summary.is_full(),
        "quorum": record.members.iter().filter(|&&node| directory.is_up(node)).count() * 2 > record.members.len(),
        "copies": names(directory, &record.members),
        "healthy": names(directory, &summary.healthy),
        "contexts": record.load.contexts,
        "stored_bytes": record.load.stored_bytes,
        "events_per_s": rounded(record.load.events_per_s, 1),
    })
}

/// What is left to do once a shard has lost more disks than it tolerates.
const LAST_RESORT: &str = "If not, stop all nodes and keep their disks. Then restore a backup into a new cluster, or make one \
    of what is left, which may lack confirmed events: loom rescue --help";

fn advice(
    directory: &Directory,
    overview: &Overview,
    awaited: &[&NodeRecord],
    failing_disks: &[NodeId],
    findings: &Findings,
    isolated: bool,
) -> Vec<String> {
    if isolated {
        return vec!["This node hears no other, so what it says may be old. Ask another node.".into()];
    } else if directory.config().is_none() {
        return vec!["The cluster is not founded. When all its first nodes are listed, run: loom init".into()];
    }
    // A declaration is refused while too many of these are left out of it, whichever shards they have.
    let missing = directory.nodes().filter(|&(id, node)| !node.is_up() && directory.is_in_a_shard(id));
    let mut missing = Vec::from_iter(missing.map(|(_, node)| node.name.as_str()));
    missing.sort_by_key(|&name| (name.len(), name));
    let name_all = format!(
        "Name at once all nodes that will not come back with their disks. If none will, run: loom lost {}",
        missing.join(" ")
    );
    let for_node = |NodeRecord { name, machine, .. }: &&NodeRecord| {
        let start =
            format!("Some contexts have no leader, and {name} on {machine} has a replica of them. Start it again.");
        if missing.len() > 1 {
            start
        } else {
            format!("{start} If it will not come back with its disk, run: loom lost {name}")
        }
    };
    let is_up = |&node: &NodeId| directory.node(node).is_some_and(NodeRecord::is_up);
    let absent =
        |shard: &ShardSummary| -> Vec<_> { shard.record.members.iter().copied().filter(|node| !is_up(node)).collect() };
    let root = overview.shards.iter().find(|shard| Some(shard.record.id) == directory.root_shard());
    if let Some(root) = root.filter(|root| root.state == ShardState::Founding && !absent(root).is_empty()) {
        return vec![format!(
            "The founding waits for {}, since the first election needs all its nodes. Start each again under its name, \
             with an empty data directory if its own is gone. To go on without, run: loom lost {}",
            names(directory, &absent(root)).join(", "),
            names(directory, &absent(root)).join(" ")
        )];
    }
    let mut advice: Vec<_> = awaited.iter().map(for_node).collect();
    advice.extend((!awaited.is_empty() && missing.len() > 1).then(|| name_all.clone()));
    advice.extend((!awaited.is_empty()).then(|| {
        format!(
            "Old disks know only the cluster of their time, and these know {} nodes. If others have joined since, or a missing \
             node was drained, declare nothing lost. Start the later nodes.",
            directory.nodes().len()
        )
    }));
    let has_nameless = |shard: &ShardSummary| shard.record.members.iter().any(|&node| directory.node(node).is_none());
    if overview.shards.iter().any(|shard| shard.state == ShardState::Unavailable && has_nameless(shard)) {
        advice.push(
            "Some contexts have no leader, and have a replica on a node that joined too late for its name to be saved. Start \
             it again. If it will not come back with its disk, give its name to `loom lost`."
                .into(),
        );
    }
    advice.extend(names(directory, failing_disks).iter().map(|name| {
        format!(
            "The disk of {name} takes no writes. Give it room, or repair it. If some contexts have no leader and it can't be \
             repaired, stop that node and run: loom lost {name}"
        )
    }));
    let is_lost = |&node: &NodeId| directory.node(node).is_some_and(|node| node.health == Health::Lost);
    for shard in overview.shards.iter().filter(|shard| shard.state == ShardState::Unavailable) {
        let absent = absent(shard);
        if !absent.is_empty() && absent.iter().all(is_lost) {
            advice.push(format!(
                "Some contexts have no leader, and their replicas on {} are said to be lost. {name_all}. If that \
                 does not help, too few are left. Bring those nodes back with their disks if you can. {LAST_RESORT}",
                names(directory, &absent).join(", "),
            ));
            break;
        }
    }
    let is_working = |node: &NodeId| is_up(node) && !failing_disks.contains(node);
    let stuck =
        |shard: &ShardSummary| shard.state == ShardState::Unavailable && shard.record.members.iter().all(is_working);
    if overview.shards.iter().any(stuck) {
        advice.push(format!(
            "Some contexts have no leader, though all their nodes are up. If that lasts, and their disks have room and \
             their links work, too many disks are empty or old. Put the right ones back if you can. {LAST_RESORT}"
        ));
    }
    if !torn_shards(overview).is_empty() {
        advice.push(
            "The world is not whole: some shards have lost commits on which others rely, as when disks are copied at different \
             moments. Contexts may be missing or doubled, and events half done. Make a fork anew from disks of one moment, or \
             restore a backup into a new cluster. To mend the tree and keep the rest, see: loom rescue --help. A fork \
             that is not whole serves only operators, unless it was made with --even-if-torn. So does a cluster that was not \
             whole at its upgrade. To let players in all the same, restart one node with --even-if-torn and the cluster's id"
                .into(),
        );
    }
    if directory.gate().is_restoring {
        advice.push(
            "The world is being restored, and no calls are served until that ends. If `loom restore` has stopped, run it \
             again. To serve the world as it is, post {\"restoring\":false} to /v1/restoring."
                .into(),
        );
    }
    advice.extend(findings.advice());
    if overview.capacity.advice == Advice::NeedsMore && overview.ready {
        advice.push("The cluster is short of machines. Start more nodes; they join by themselves.".into());
    }
    advice.extend(zone_advice(directory, overview));
    if let count @ 1.. = overview.full_shards() {
        advice.push(format!(
            "Shards that refuse events which add data, because their disks are full: {count}. Delete contexts, start more \
             nodes, or give them larger disks or a larger --disk-mib."
        ));
    }
    if let count @ 1.. = dead_letters(overview) {
        advice.push(format!(
            "Follow-ups that were rejected and not handled: {count}. To see them, run: loom dead-letters"
        ));
    }
    if let count @ 1.. = parked_tasks(overview) {
        advice.push(format!("Tasks that are parked: {count}. To see them, run: loom tasks"));
    }
    advice
}

/// What to do about labels that keep a zone from being lost, or that make replicas uneven.
fn zone_advice(directory: &Directory, overview: &Overview) -> Option<String> {
    let mut zones: BTreeMap<Option<&str>, Vec<&str>> = BTreeMap::new();
    for (_, node) in directory.nodes().filter(|(_, node)| node.takes_work()) {
        zones.entry(node.zone.as_deref()).or_default().push(&node.name);
    }
    let unlabelled = zones.remove(&None);
    let (config, nodes) = (directory.config()?, zones.values().map(Vec::len).sum::<usize>());
    let (largest, in_largest) =
        zones.iter().map(|(zone, names)| (zone.unwrap_or_default(), names.len())).max_by_key(|it| it.1)?;
    let is_lopsided = zones.values().any(|names| names.len() + 1 < in_largest);
    let most = overview.nodes.values().map(|node| node.replicas).max()? * nodes;
    let is_uneven = is_lopsided && most * 2 > 3 * config.replicas() * overview.shards.len();
    if zones.len() < 2 || config.tolerate == 0 || overview.shards.iter().any(|it| it.state != ShardState::Serving) {
        None
    } else if let Some(names) = unlabelled {
        Some(format!(
            "Nodes that have no --zone: {}, such as {}. Give each its zone, so that a zone may be lost.",
            names.len(),
            names[0]
        ))
    } else if overview.tolerates_zone == Some(false) {
        Some("No zone may be lost. That takes three zones or more of about the same size, and time for the replicas to move.".into())
    } else {
        is_uneven.then(|| {
            format!("The nodes of small zones have far more replicas than those of {largest}, so that a zone may be lost. Make the zones equal in size.")
        })
    }
}

/// The answer to `where`, if the directory knows who leads the shard.
pub(super) fn placement(directory: &Directory, context: &Path, shard: ShardId) -> Option<Value> {
    last_placement(directory, context, shard)
        .filter(|_| directory.shard(shard).is_some_and(|it| directory.is_up(it.leader)))
}

/// The same with the last leader, even if that is down.
pub(super) fn last_placement(directory: &Directory, context: &Path, shard: ShardId) -> Option<Value> {
    let shard = directory.shard(shard)?;
    let leader = directory.node(shard.leader)?;
    let mut answer = json!(Placement {
        node: leader.name.clone(),
        address: leader.client_address.clone(),
        copies: names(directory, &shard.members),
        shard: format!("{:016x}", shard.id.0),
    });
    answer["context"] = json!(context);
    Some(answer)
}

pub(super) fn rules<'a>(rules: impl IntoIterator<Item = &'a RuleRecord>) -> Value {
    let rules = rules.into_iter().filter_map(|rule| {
        Some(match rule.place.as_ref()? {
            Place::Free => json!({ "target": rule.target, "place": "free" }),
            Place::WithOwner => json!({ "target": rule.target, "place": "with_owner" }),
            Place::Apart => json!({ "target": rule.target, "place": "apart" }),
            Place::Pinned(node) => json!({ "target": rule.target, "place": "pin", "node": node }),
        })
    });
    json!({ "rules": rules.collect::<Vec<_>>() })
}

fn names(directory: &Directory, nodes: &[NodeId]) -> Vec<String> {
    nodes.iter().map(|&node| name_of(directory, node)).collect()
}

pub(super) fn build(build: &Build, disk_bytes: Option<u64>) -> Value {
    json!({ "build": serde_json::to_value(build).unwrap_or_default(), "backup_layout": loom_engine::BACKUP_LAYOUT, "disk_bytes_per_core": disk_bytes })
}

pub(super) fn stored_schema(directory: &Directory, build: &Build) -> Value {
    let up = directory.nodes().map(|(_, node)| node).filter(|node| node.is_up());
    let running = up.filter_map(|node| Some((node.name.clone(), node.schema?))).collect();
    // Only a bound that no stored integer can have is beyond JSON's numbers.
    serde_json::to_value(Remembered { kinds: directory.kinds(), running, build: build.clone() }).unwrap_or_default()
}

#[cfg(test)]
mod tests {
    use loom_cluster::{ClusterConfig, ClusterId, Record, ShardRecord};
    use loom_units::{GenerationId, Moment, Term};

    use super::*;

    fn advice_for(term: Term, healths: [Health; 5]) -> String {
        status_of(term, healths, "     ")["advice"].to_string()
    }

    /// Of five nodes, each with a letter for its zone, and a root shard whose latest leader was n0 in that term.
    fn status_of(term: Term, healths: [Health; 5], zones: &str) -> Value {
        let (mut directory, id) = (Directory::default(), ShardId(0x100));
        let members: Vec<_> = (0..5).map(|node| NodeId::of(&format!("n{node}"))).collect();
        let (leader, healthy) = (members[0], members.iter().map(|&node| (node, GenerationId(0))).collect());
        let (learner, flags, strikes, load) = Default::default();
        let root = ShardRecord {
            id,
            term,
            counter: 1,
            members,
            leader,
            preferred_leader: leader,
            learner,
            flags,
            strikes,
            healthy,
            load,
        };
        directory.merge(Moment(0), Record::Shard(root));
        directory
            .merge(Moment(0), Record::Config(ClusterConfig { cluster: ClusterId(1), root_shard: id, tolerate: 2 }));
        for (node, health) in healths.into_iter().enumerate() {
            let name = format!("n{node}");
            let zone = zones.chars().nth(node).filter(|&zone| zone != ' ').map(String::from);
            let record = NodeRecord { machine: name.clone(), name, zone, health, lanes: 1, ..NodeRecord::default() };
            directory.merge(Moment(0), Record::Node(record));
        }
        status(Moment(0), &directory, leader, false, None, &[])
    }

    #[test]
    fn status_says_whether_a_zone_may_be_lost_and_why_not() {
        use Health::{Down, Up};
        for (zones, last, tolerates_zone, advice) in [
            ("     ", Up, Value::Null, ""),
            ("aabbc", Up, json!(true), ""),
            ("aabbc", Down, json!(false), "short of machines"),
            ("aaaaa", Up, json!(false), ""),
            ("aabbb", Up, json!(false), "three zones"),
            ("aabb ", Up, json!(false), "no --zone: 1, such as n4"),
        ] {
            let status = status_of(Term(1), [Up, Up, Up, Up, last], zones);
            let given = status["advice"][0].as_str().unwrap_or_default();
            assert_eq!(status["tolerates_zone"], tolerates_zone, "{zones}");
            assert!(given.contains(advice) && given.is_empty() == advice.is_empty(), "{zones}: {given}");
        }
    }

    #[test]
    fn a_rescue_is_advised_once_too_many_nodes_are_declared_lost_and_none_is_awaited() {
        use Health::{Down, Lost, Up};
        let advice = advice_for(Term(1), [Up, Up, Lost, Lost, Lost]);
        assert!(advice.contains("n2, n3, n4") && advice.contains("loom rescue"), "{advice}");
        for healths in [[Up, Up, Up, Lost, Lost], [Up, Up, Down, Lost, Lost]] {
            assert!(!advice_for(Term(1), healths).contains("rescue"));
        }
    }

    #[test]
    fn one_declaration_is_advised_for_all_missing_nodes() {
        use Health::{Down, Lost, Up};
        for healths in [[Up, Up, Down, Down, Down], [Up, Up, Down, Lost, Lost]] {
            let advice = advice_for(Term(1), healths);
            assert!(advice.contains("loom lost n2 n3 n4") && advice.matches("loom lost").count() == 1, "{advice}");
        }
    }

    #[test]
    fn a_founding_names_the_node_that_it_waits_for() {
        for gone in [Health::Down, Health::Lost] {
            let advice = advice_for(Term::NONE, [Health::Up, Health::Up, Health::Up, gone, Health::Up]);
            assert!(advice.contains("waits for n3") && advice.contains("empty data directory"), "{advice}");
        }
    }
}
