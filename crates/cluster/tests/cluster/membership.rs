//! Gossip, founding and finding one's shard.

use std::collections::BTreeSet;

use loom_cluster::{ClusterId, FormerCluster, Health, InitError, Place, Record, ShardRecord, Unfitness};
use loom_units::{GenerationId, Term};

use crate::network::{Network, id};

fn all_up(network: &Network) -> bool {
    network.directories().all(|directory| (0..network.nodes.len()).all(|node| directory.is_up(id(node))))
}

#[test]
fn every_lane_gets_a_shard_and_every_node_as_many_replicas() {
    let network = Network::founded(12, 3);
    for directory in network.directories() {
        assert_eq!(directory.shards().len(), 36);
        for node in 0..12 {
            let own = directory.shards().filter(|shard| shard.preferred_leader == id(node));
            assert_eq!(own.map(|shard| shard.id.lane().index(3)).collect::<BTreeSet<_>>().len(), 3);
            assert_eq!(directory.shards().filter(|shard| shard.members.contains(&id(node))).count(), 15);
        }
    }
}

#[test]
fn of_concurrent_inits_exactly_one_succeeds() {
    for seed in 0..60 {
        let mut network = Network::start(seed, 7, 1);
        network.loss_percent = seed % 3 * 10;
        network.run(seed as f64 / 100.0);
        (0..7).for_each(|node| network.init(node, 0));
        network.run(8.0);
        let outcomes: Vec<_> = network.nodes.iter().flat_map(|node| &node.inits).collect();
        assert_eq!(outcomes.len(), 7);
        assert_eq!(outcomes.iter().filter(|outcome| outcome.is_ok()).count(), 1, "seed {seed}: {outcomes:?}");
        let config = network.directory(0).config();
        assert!(network.directories().all(|directory| directory.config() == config));
    }
}

#[test]
fn init_needs_enough_machines() {
    let mut network = Network::start(1, 4, 1);
    network.init(0, 2);
    network.run(3.0);
    network.init(0, 1);
    network.run(1.0);
    assert_eq!(network.nodes[0].inits, [Err(InitError::TooFewMachines { met: 4, needed: 5 }), Ok(())]);
}

#[test]
fn two_places_that_each_reach_half_of_the_seeds_found_nothing() {
    let mut network = Network::start(1, 0, 1);
    (0..10).for_each(|_| _ = network.join(1, 4..6));
    network.parted = (0..5).collect();
    network.run(2.0);
    [0, 9].into_iter().for_each(|node| network.init(node, 2));
    network.run(5.0);
    for node in [0, 9] {
        assert!(matches!(network.nodes[node].inits[..], [Err(InitError::SeedsSilent(_))]));
    }
}

#[test]
fn a_founder_that_is_a_seed_counts_among_those_that_have_answered() {
    let mut network = Network::start(1, 6, 1);
    network.parted = [2].into();
    network.init(0, 2);
    network.run(5.0);
    assert_eq!(network.nodes[0].inits, [Ok(())]);
}

#[test]
fn a_wiped_node_founds_nothing() {
    let mut network = Network::founded(5, 1);
    network.wipe(4);
    network.parted = [4].into();
    network.init(4, 0);
    network.run(3.0);
    assert!(matches!(network.nodes[4].inits[..], [Err(InitError::SeedsSilent(_))]));

    // Even one that has no seed but itself is found in time.
    network.parted.clear();
    network.nodes[0].identity.seeds.truncate(1);
    network.wipe(0);
    network.init(0, 0);
    network.run(3.0);
    assert_eq!(network.nodes[0].inits[1..], [Err(InitError::AlreadyFounded)]);
    assert_eq!(network.directory(0).shards().len(), 5);
    assert!(all_up(&network));
}

/// By all that their disks and the network show, they are new, and one seed is not up yet. Only their settings tell.
#[test]
fn wiped_nodes_with_most_of_the_seeds_found_nothing_while_all_others_are_out_of_reach() {
    let mut network = Network::founded(10, 1);
    let cluster = network.directory(0).config().unwrap().cluster;
    network.nodes.iter_mut().for_each(|node| node.identity.cluster = Some(cluster));
    let wiped = [0, 1, 3, 4, 5];
    network.parted = wiped.into();
    wiped.into_iter().for_each(|node| network.nodes[node].lanes.clear());
    network.run(1.0);
    wiped.into_iter().for_each(|node| network.wipe(node));
    network.run(2.0);
    network.init(1, 2);
    network.run(5.0);
    assert_eq!(network.nodes[1].inits, [Err(InitError::HasId(cluster))]);
    network.parted.clear();
    network.run(5.0);
    assert!(all_up(&network) && network.directories().all(|it| it.config().is_some_and(|it| it.cluster == cluster)));
}

#[test]
fn no_lane_knows_a_cluster_that_was_founded_for_a_restore_without_knowing_that() {
    let mut network = Network::start(1, 7, 2);
    network.loss_percent = 20;
    network.run(3.0);
    let now = network.now;
    network.nodes[0].lanes[0].init_for_restore(now, 2);
    for _ in 0..800 {
        network.run(0.01);
        assert!(network.directories().all(|it| it.config().is_none() || it.gate().is_restoring));
    }
    assert!(network.directories().all(|it| it.gate().is_restoring));
    let now = network.now;
    let gate = loom_cluster::GateRecord { version: 2, is_restoring: false, ..network.directory(3).gate() };
    network.nodes[3].lanes[0].handle_gate(now, gate);
    network.run(8.0);
    (0..7).for_each(|node| network.restart(node));
    assert!((0..7).all(|node| !network.directory(node).gate().is_restoring));
}

#[test]
fn containers_on_one_kernel_count_as_one_machine() {
    for (kernels, outcome) in [(2, Err(InitError::TooFewMachines { met: 2, needed: 5 })), (5, Ok(()))] {
        let mut network = Network::start(1, 5, 1);
        for node in 0..5 {
            let (host_name, boot_id) = (format!("container{node}"), (node as u64 % kernels) << 32);
            network.nodes[node].identity.machine = loom_cluster::NodeRecord::default_machine(&host_name, boot_id);
            network.restart(node);
        }
        network.run(2.0);
        network.init(0, 2);
        network.run(3.0);
        assert_eq!(network.nodes[0].inits, [outcome]);
    }
}

#[test]
fn nodes_that_lost_their_logs_found_nothing() {
    for remembers_id in [true, false] {
        let mut network = Network::founded(5, 1);
        let id = network.directory(0).config().map(|config| config.cluster).filter(|_| remembers_id);
        for node in 0..5 {
            network.wipe(node);
        }
        // One is enough to stop the others, whose disks are empty.
        network.nodes[4].lanes[0].set_former_cluster(FormerCluster { id });
        for node in [1, 4] {
            network.init(node, 2);
            network.run(5.0);
        }
        assert_eq!(network.nodes[1].inits, [Err(InitError::AlreadyFounded)]);
        assert_eq!(network.nodes[4].inits, [Err(InitError::LogLost)]);
        assert!(network.directories().all(|directory| directory.config().is_none()));
    }
}

#[test]
fn a_node_that_lost_its_log_joins_only_its_own_cluster() {
    let mut network = Network::founded(5, 1);
    let ours = network.directory(0).config().unwrap().cluster;
    for (id, joins) in [(Some(ours), true), (None, true), (Some(ClusterId(ours.0 ^ 1)), false)] {
        network.wipe(4);
        network.nodes[4].lanes[0].set_former_cluster(FormerCluster { id });
        network.run(1.0);
        assert_eq!(network.nodes[4].lanes[0].has_lost_log(), !joins);
    }
}

#[test]
fn a_silent_node_is_missed_and_refutes_that_when_it_is_back() {
    let mut network = Network::founded(20, 2);
    network.parted = [7].into();
    network.run(10.0);
    let down = |node| (0..20).filter(|&other| !network.directory(node).is_up(id(other))).collect::<Vec<_>>();
    assert_eq!(down(0), [7]);
    assert_eq!(down(7), [0; 0], "a deaf node accuses nobody");
    assert!(network.nodes[7].lanes[0].is_isolated(network.now));
    network.nodes[0].lanes[0].declare_lost(network.now, id(7));
    network.run(1.0);
    assert_eq!(network.directory(12).node(id(7)).unwrap().health, Health::Lost);
    network.parted.clear();
    network.run(2.0);
    assert!(all_up(&network));
}

#[test]
fn the_halves_of_a_long_partition_find_each_other() {
    let mut network = Network::founded(20, 1);
    network.parted = (10..20).collect();
    network.run(30.0);
    network.nodes[15].lanes[0].handle_record(
        network.now,
        loom_cluster::Record::Rule(loom_cluster::RuleRecord {
            target: "room".into(),
            version: 1,
            place: Some(Place::Apart),
        }),
    );
    (network.parted, network.loss_percent) = (BTreeSet::new(), 10);
    network.run(5.0);
    assert!(all_up(&network));
    assert!(network.directories().all(|directory| directory.rule("room").is_some()));
}

#[test]
fn a_node_that_was_declared_lost_and_came_back_is_only_down_when_it_next_fails() {
    for told in 0..7 {
        let mut network = Network::founded(20, 1);
        network.nodes[7].lanes.clear();
        network.run(4.0);
        network.nodes[told].lanes[0].declare_lost(network.now, id(7));
        network.run(1.0);
        network.wipe(7);
        network.run(1.0);
        network.nodes[7].lanes.clear();
        network.run(5.0);
        assert_eq!(network.directory(12).node(id(7)).unwrap().health, Health::Down, "n{told} was told");
    }
}

#[test]
fn so_it_is_if_only_a_node_that_was_cut_off_knew_its_last_versions_and_the_declaration() {
    let mut network = Network::founded(5, 1);
    network.parted = [3, 4].into();
    for _ in 0..3 {
        network.nodes[3].lanes[0].handle_refused(network.now, id(4));
        network.run(1.0);
    }
    network.nodes[4].lanes.clear();
    network.nodes[3].lanes[0].declare_lost(network.now, id(4));
    network.parted = [3].into();
    network.wipe(4);
    network.run(1.0);
    network.nodes[4].lanes.clear();
    network.parted.clear();
    network.run(10.0);
    assert_eq!(network.directory(0).node(id(4)).unwrap().health, Health::Down);
}

/// Stops all of 40 nodes but these, the seeds among them, and sees that those left find each other.
fn survivors_meet(survivors: &[usize], are_restarted: bool) {
    let mut network = Network::founded(40, 1);
    network.run(2.0);
    network
        .nodes
        .iter_mut()
        .enumerate()
        .filter(|(node, _)| !survivors.contains(node))
        .for_each(|(_, node)| node.lanes.clear());
    survivors.iter().filter(|_| are_restarted).for_each(|&node| network.restart(node));
    network.nodes[survivors[0]].lanes[0].handle_record(
        network.now,
        loom_cluster::Record::Rule(loom_cluster::RuleRecord {
            target: "room".into(),
            version: 1,
            place: Some(Place::Apart),
        }),
    );
    network.run(30.0);
    for &node in survivors {
        let directory = network.directory(node);
        assert!(directory.rule("room").is_some(), "n{node} of {survivors:?}");
        assert!(survivors.iter().all(|&other| directory.is_up(id(other))), "n{node} of {survivors:?}");
    }
}

#[test]
fn nodes_that_start_with_all_their_neighbours_and_seeds_dead_find_each_other() {
    (3..9).for_each(|first| survivors_meet(&[first, first + 10, first + 20, first + 30], true));
}

#[test]
fn nodes_that_outlive_all_their_neighbours_and_seeds_find_each_other() {
    (3..9).for_each(|first| survivors_meet(&[first, first + 10, first + 20], false));
}

#[test]
fn groups_that_come_back_with_new_addresses_find_each_other_through_seeds_that_answer_late() {
    let mut network = Network::founded(5, 1);
    for node in 0..5 {
        let identity = &mut network.nodes[node].identity;
        identity.peer_address = format!("new address of {node}");
        identity.seeds = (0..5).map(|seed| seed.to_string()).collect();
        network.wrong_addresses.extend((0..5).filter(|&other| other != node).map(|other| (other, node)));
        network.restart(node);
    }
    network.parted = [0, 1].into();
    network.run(10.0);
    network.parted.clear();
    network.run(10.0);
    assert!(all_up(&network));
}

#[test]
fn news_that_never_ends_costs_four_messages_a_second_on_each_link_and_still_arrives() {
    let mut network = Network::founded(30, 1);
    let mut record = ShardRecord { term: Term(1), ..network.directory(0).shards().next().unwrap().clone() };
    let mut flap_for = |network: &mut Network, seconds: usize| {
        network.nodes.iter_mut().for_each(|node| node.sent = 0);
        for _ in 0..seconds * 50 {
            record.counter += 1;
            record.healthy = vec![(record.members[0], GenerationId(record.counter))];
            network.nodes[0].lanes[0].publish_shard(network.now, record.clone());
            network.run(0.02);
        }
        network.nodes.iter().map(|node| node.sent).max().unwrap() / seconds
    };
    flap_for(&mut network, 5);
    let busiest = flap_for(&mut network, 10);
    assert!(busiest <= 4 * 4, "{busiest} messages a second from one node");
    network.run(1.5);
    assert!(network.directories().all(|directory| directory.shard(record.id).unwrap().counter == record.counter));
}

#[test]
fn a_stopped_cluster_remembers_its_shards_but_vouches_for_nothing() {
    let mut network = Network::founded(6, 2);
    let record = network.directory(0).shards().next().unwrap().clone();
    let healthy = record.members.iter().map(|&node| (node, GenerationId(1))).collect();
    network.nodes[0].lanes[0].publish_shard(network.now, ShardRecord { term: Term(1), healthy, ..record });
    network.run(1.0);
    (0..6).for_each(|node| network.restart(node));
    network.run(1.0);
    assert!(all_up(&network));
    for directory in network.directories() {
        assert_eq!(directory.shards().len(), 12);
        assert!(directory.shards().all(|shard| shard.healthy.is_empty()));
    }
}

#[test]
fn a_joining_node_adopts_an_orphan_or_else_founds_a_shard() {
    let mut network = Network::founded(6, 1);
    let record = network.directory(0).shards().find(|shard| shard.preferred_leader == id(5)).unwrap().clone();
    let orphan = ShardRecord {
        term: Term(2),
        leader: id(0),
        flags: loom_cluster::ShardFlags { orphaned: true, ..Default::default() },
        ..record
    };
    network.nodes[0].lanes[0].publish_shard(network.now, orphan.clone());
    let joiners = [network.join(1, 0..3), network.join(1, 0..3)];
    network.run(2.0);
    let directory = network.directory(0);
    let offers = joiners.iter().filter(|&&node| directory.node(id(node)).unwrap().adopting == [orphan.id]);
    assert_eq!((offers.count(), directory.shards().len()), (1, 7));
}

#[test]
fn a_data_directory_of_another_node_or_cluster_halts_its_node() {
    let mut network = Network::founded(6, 1);
    network.nodes[5].saved = network.nodes[4].saved.clone();
    network.restart(5);
    let mut other = Network::start(2, 5, 1);
    other.init(0, 2);
    other.run(3.0);
    network.nodes[0].saved = other.nodes[0].saved.clone();
    network.restart(0);
    network.run(5.0);
    assert!(network.nodes[5].halted.as_ref().unwrap().contains("belongs to the node `n4`"));
    assert!(network.nodes[0].halted.as_ref().unwrap().contains("another cluster"));
    assert!(network.nodes[1..5].iter().all(|node| node.halted.is_none()));
}

#[test]
fn a_node_in_company_halts_once_all_its_seeds_are_of_another_running_cluster() {
    let mut network = Network::founded(6, 1);
    network.nodes[5].identity.seeds = ["10", "11", "12"].map(String::from).into();
    network.restart(5);
    network.run(1.0);
    let mut turn_away = |seed: &str, in_company: bool| {
        let (now, node) = (network.now, &mut network.nodes[5]);
        node.lanes[0].handle_other_cluster(now, seed, in_company, std::time::Duration::from_secs(3));
        network.run(if seed == "12" { 2.0 } else { 0.0 });
        network.nodes[5].halted.is_some()
    };
    assert!(!turn_away("10", true) && !turn_away("11", true));
    assert!(!turn_away("12", false), "a lone seed may itself have the wrong disk");
    assert!(turn_away("12", true));
}

#[test]
fn an_idle_nodes_peers_and_messages_do_not_grow_with_the_cluster() {
    for count in [25, 200] {
        let mut network = Network::founded(count, 1);
        network.run(6.0);
        network.nodes.iter_mut().for_each(|node| (node.peers, node.sent) = Default::default());
        network.run(5.0);
        assert!(all_up(&network));
        assert!(network.nodes.iter().all(|node| node.peers.len() <= 4 && node.sent <= 40), "with {count} nodes");
    }
}

#[test]
fn nodes_dial_only_their_fellows_and_at_a_rate_that_does_not_grow_with_the_cluster() {
    for count in [25, 400] {
        let mut network = Network::founded(count, 1);
        network.run(6.0);
        assert_eq!(network.directory(0).shards().len(), count);
        let dials: usize = network.nodes.iter().map(|node| BTreeSet::from_iter(&node.dials).len()).sum();
        assert!(dials <= 10 * count, "{dials} pairs among {count} nodes");
        network.nodes.iter_mut().for_each(|node| node.dials.clear());
        network.run(4.0);
        assert!(network.nodes.iter().all(|node| node.dials.len() <= 8), "with {count} nodes");
    }
}

#[test]
fn nodes_that_all_hear_nobody_greet_the_seeds_seldom_and_dial_no_fellow() {
    let mut network = Network::founded(200, 1);
    network.loss_percent = 100;
    network.run(4.0);
    network.nodes.iter_mut().for_each(|node| (node.greetings, node.dials) = (0, Vec::new()));
    network.run(10.0);
    let greetings: usize = network.nodes.iter().map(|node| node.greetings).sum();
    assert!((500..=1100).contains(&greetings), "{greetings} greetings in 10 s");
    assert!(network.nodes.iter().all(|node| node.dials.is_empty()));
    network.loss_percent = 0;
    network.run(5.0);
    assert!(all_up(&network));
}

#[test]
fn a_node_that_joins_a_closed_fork_founds_no_shard_until_that_opens() {
    let mut network = Network::founded(5, 1);
    for node in 0..5 {
        let identity = &mut network.nodes[node].identity;
        (identity.fork, identity.is_unproven_fork) = (Some(ClusterId(7)), true);
        network.restart(node);
    }
    let newcomer = network.join(1, 0..3);
    network.run(5.0);
    let has_shard = |network: &Network| network.directory(0).shards().any(|it| it.preferred_leader == id(newcomer));
    assert_eq!(network.directory(0).node(id(newcomer)).unwrap().fitness.unfit, Some(Unfitness::ClosedFork));
    assert!(!has_shard(&network));
    let config = network.directory(0).config().unwrap();
    network.nodes[0].lanes[0].handle_record(network.now, Record::Config(config));
    network.run(2.0);
    assert!(has_shard(&network));
}

#[test]
fn a_burst_of_news_is_told_in_few_messages() {
    let mut network = Network::founded(300, 1);
    network.run(4.0);
    network.nodes.iter_mut().for_each(|node| node.sent = 0);
    for node in 0..300 {
        network.nodes[(node + 1) % 300].lanes[0].handle_refused(network.now, id(node));
        network.run(0.01);
    }
    network.run(7.0);
    assert!(all_up(&network));
    let mean = network.nodes.iter().map(|node| node.sent).sum::<usize>() / 300;
    assert!(mean < 250, "{mean} messages from each node");
}

#[test]
fn a_node_that_was_lost_a_year_ago_is_forgotten_unless_a_shard_still_names_it() {
    let mut network = Network::founded(5, 1);
    [3, 4].into_iter().for_each(|node| network.nodes[node].lanes.clear());
    network.run(5.0);
    network.nodes[0].lanes[0].declare_lost(network.now, id(4));
    // No Raft runs here, so the test speaks for the leaders that have replaced it.
    for shard in Vec::from_iter(network.directory(0).shards().cloned()) {
        let (members, term) = ((0..4).map(id).collect(), loom_units::Term(99));
        let record =
            loom_cluster::ShardRecord { term, counter: 1, members, leader: id(0), preferred_leader: id(0), ..shard };
        network.nodes[0].lanes[0].publish_shard(network.now, record);
    }
    network.run(100.0);
    assert_eq!(network.directory(1).node(id(4)).unwrap().health, Health::Lost);
    for _ in 0..12 {
        network.now = network.now + std::time::Duration::from_secs(31 * 24 * 3600);
        network.run(5.0);
    }
    assert!((0..3).all(|node| network.directory(1).is_up(id(node))));
    let records = network.directory(1).changes_since(loom_cluster::Cursor::default());
    assert_eq!(records.filter(|(_, record)| matches!(record, loom_cluster::Record::Node(_))).count(), 4);
    assert!(network.directory(1).node(id(4)).is_none());

    network.wipe(4);
    network.run(5.0);
    assert!(network.directory(1).is_up(id(4)));
}

/// Six nodes, of which the last has moved to a new address, has stopped and has been forgotten. The node n3 missed the move.
fn with_a_forgotten_node() -> Network {
    let mut network = Network::founded(6, 2);
    network.parted = [3].into();
    network.nodes[5].identity.peer_address = "elsewhere".into();
    network.wrong_addresses.insert((3, 5));
    network.restart(5);
    network.run(3.0);
    network.nodes[5].lanes.clear();
    network.run(5.0);
    for shard in Vec::from_iter(network.directory(0).shards().cloned()) {
        let record =
            ShardRecord { term: Term(99), counter: 1, members: (0..5).map(id).collect(), leader: id(0), ..shard };
        network.nodes[0].lanes[0].publish_shard(network.now, record);
    }
    network.nodes[0].lanes[0].forget(network.now, id(5));
    network.run(3.0);
    network.parted.clear();
    network.run(10.0);
    assert!(network.directories().all(|directory| directory.node(id(5)).is_none()));
    network
}

#[test]
fn a_node_that_was_just_forgotten_returns_with_any_disk_and_all_can_reach_it() {
    for start in [Network::restart, Network::wipe] {
        let mut network = with_a_forgotten_node();
        start(&mut network, 5);
        network.run(10.0);
        assert_eq!(network.wrong_addresses, [].into());
        assert!(all_up(&network));
    }
}

/// It starts from version 1 again, which is below what all the disks have.
#[test]
fn a_node_that_was_wiped_in_a_blackout_can_be_declared_lost() {
    let mut network = Network::founded(5, 1);
    for _ in 0..5 {
        network.restart(4);
        network.run(20.0);
    }
    (0..4).for_each(|node| network.restart(node));
    network.wipe(4);
    network.run(5.0);
    assert!(all_up(&network));
    network.nodes[4].lanes.clear();
    network.run(5.0);
    network.nodes[0].lanes[0].declare_lost(network.now, id(4));
    network.run(40.0);
    assert!(network.directories().all(|directory| directory.node(id(4)).unwrap().health == Health::Lost));
}
