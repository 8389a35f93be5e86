//! What the directory tells a replica of its shard. It stands in for a tombstone that the node has lost with its disk, or that
//! an earlier release did not leave.

use std::time::Duration;

use loom_cluster::{Directory, Health, ShardRecord};
use loom_replica::Replica;
use loom_units::{LogIndex, Moment, NodeId};

use super::Control;

/// So long a fork's shard has to elect a leader among its latest members, once all nodes run.
const FORK_PATIENCE: Duration = Duration::from_secs(10);

impl Control {
    /// What the directory does not say means nothing until it is settled.
    pub(crate) fn tell_of_shard(&self, now: Moment, replica: &mut Replica) {
        let (directory, is_settled) = (self.directory(), self.membership.is_settled());
        let record = directory.shard(replica.shard());
        let is_founded = record.is_some_and(ShardRecord::is_founded);
        if is_founded || is_settled {
            replica.handle_founding(is_founded);
        }
        let voters = record.map_or(&[][..], |record| &record.members);
        let is_empty = replica.members().version == LogIndex::NONE;
        match directory.history(replica.shard()) {
            // The record that names an empty replica may be a left-over node's, which outranks a saved one of its term.
            Some(history) if is_empty || !voters.contains(&replica.node()) => replica.hear_of_commit(history.end()),
            None if is_empty && is_settled && self.membership.is_fork() && have_all_long_run(now, directory) => {
                replica.revoke_removal()
            }
            _ => {}
        }
        if is_settled && !(is_empty && record.is_some_and(|it| may_have_gone_on(directory, it, replica.node()))) {
            replica.hear_of_voters(voters);
        }
    }
}

/// Whether the shard seems to have left this node, and enough nodes are missing to be all that know how far it has got.
fn may_have_gone_on(directory: &Directory, shard: &ShardRecord, me: NodeId) -> bool {
    let mut missing =
        directory.nodes().filter(|&(id, node)| node.health == Health::Down && directory.is_in_a_shard(id));
    shard.is_founded()
        && !shard.members.contains(&me)
        && directory.config().is_some_and(|config| missing.nth(config.tolerate.into()).is_some())
}

/// Whether every node with replicas has been up, or declared lost, for [`FORK_PATIENCE`].
fn have_all_long_run(now: Moment, directory: &Directory) -> bool {
    directory.nodes().all(|(id, node)| {
        let is_steady = directory.steady_since(id).is_some_and(|since| now - since >= FORK_PATIENCE);
        is_steady && (node.health != Health::Down || !directory.is_in_a_shard(id))
    })
}

#[test]
fn a_node_that_a_shard_has_left_waits_while_the_missing_nodes_could_be_its_quorum() {
    use Health::{Down, Lost, Up};
    use loom_cluster::{ClusterConfig, ClusterId, NodeRecord, Record};

    for (healths, me, waits) in [
        ([Down, Down, Up], "d", true),
        ([Down, Up, Up], "d", false),
        ([Down, Lost, Up], "d", false),
        ([Down, Down, Up], "c", false),
    ] {
        let (mut directory, id, names) = (Directory::default(), loom_units::ShardId(0x100), ["a", "b", "c"]);
        let (members, leader, term) = (names.map(NodeId::of).to_vec(), NodeId::of("a"), loom_units::Term(1));
        let (learner, flags, strikes, healthy, load) = Default::default();
        let shard = ShardRecord {
            id,
            term,
            counter: 0,
            members,
            leader,
            preferred_leader: leader,
            learner,
            flags,
            strikes,
            healthy,
            load,
        };
        directory.merge(Moment(0), Record::Shard(shard.clone()));
        directory
            .merge(Moment(0), Record::Config(ClusterConfig { cluster: ClusterId(1), root_shard: id, tolerate: 1 }));
        for (name, health) in names.into_iter().zip(healths) {
            directory.merge(
                Moment(0),
                Record::Node(NodeRecord { name: name.into(), health, lanes: 1, ..NodeRecord::default() }),
            );
        }
        assert_eq!(may_have_gone_on(&directory, &shard, NodeId::of(me)), waits, "{healths:?} at {me}");
    }
}
