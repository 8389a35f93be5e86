//! Nodes that return with their old build.

use std::sync::Arc;

use loom_cluster::Health;
use loom_protocol::schema::{Build, Kind};

use crate::network::{Network, id};

const LAST: usize = 3;
const ABSENCES: [fn(&mut Network); 2] = [declare_lost, forget];

/// Restarts these nodes with a version of the application. It is forced, since no root shard is there to enroll it.
fn deploy(network: &mut Network, nodes: std::ops::Range<usize>, version: u32) {
    let build = Arc::new(Build { kinds: vec![Kind { name: "town".into(), version, ..Kind::default() }] });
    for node in nodes {
        network.nodes[node].identity.build = build.clone();
        network.nodes[node].identity.forced_schema = Some(build.id());
        network.restart(node);
        network.nodes[node].identity.forced_schema = None;
        network.run(2.0);
    }
}

/// Four nodes, which were started with the first version and without force.
fn first_version() -> Network {
    let mut network = Network::start(1, 4, 2);
    network.run(2.0);
    network.init(0, 1);
    network.run(2.0);
    deploy(&mut network, 0..4, 1);
    assert!((0..4).all(|node| !is_refused(&mut network, node)));
    network
}

/// The last node stops once a deploy has reached `early` others. After `then`, it reaches the rest.
fn deployed_without_the_last(early: usize, then: fn(&mut Network)) -> Network {
    let mut network = first_version();
    deploy(&mut network, 0..early, 2);
    network.nodes[LAST].lanes.clear();
    network.run(5.0);
    then(&mut network);
    network.run(1.0);
    deploy(&mut network, early..LAST, 2);
    network
}

fn declare_lost(network: &mut Network) {
    network.nodes[0].lanes[0].declare_lost(network.now, id(LAST));
}

fn forget(network: &mut Network) {
    network.nodes[0].lanes[0].forget(network.now, id(LAST));
}

fn has_halted(network: &mut Network, node: usize) -> bool {
    network.run(5.0);
    network.nodes[node].halted.take().is_some_and(|advice| advice.contains("--force-schema"))
}

fn is_refused(network: &mut Network, node: usize) -> bool {
    network.restart(node);
    has_halted(network, node)
}

#[test]
fn a_node_without_which_a_deploy_has_ended_is_refused_until_it_has_the_new_build() {
    for (early, then) in (0..=LAST).flat_map(|early| ABSENCES.map(|then| (early, then))) {
        let mut network = deployed_without_the_last(early, then);
        assert!(is_refused(&mut network, LAST));
        assert!(is_refused(&mut network, LAST), "at its second start");
        network.nodes[LAST].saved = None;
        assert!(is_refused(&mut network, LAST), "with an empty disk");
        deploy(&mut network, LAST..4, 2);
        assert!(!is_refused(&mut network, LAST));
    }
}

#[test]
fn the_end_of_a_deploy_outlasts_a_restart_of_all_nodes() {
    for then in ABSENCES {
        let mut network = deployed_without_the_last(0, then);
        (0..LAST).for_each(|node| network.restart(node));
        assert!(is_refused(&mut network, LAST));
    }
}

#[test]
fn a_lost_node_is_refused_though_all_others_were_stopped_before_the_deploy() {
    let mut network = first_version();
    network.nodes[LAST].lanes.clear();
    network.run(5.0);
    declare_lost(&mut network);
    for _ in ["once", "twice"] {
        network.run(1.0);
        (0..LAST).for_each(|node| network.restart(node));
    }
    network.run(1.0);
    (0..LAST).for_each(|node| network.nodes[node].lanes.clear());
    deploy(&mut network, 0..LAST, 2);
    assert_eq!(network.directory(0).node(id(LAST)).unwrap().health, Health::Down, "it may have run since");
    assert!(is_refused(&mut network, LAST));
}

#[test]
fn a_node_that_ran_on_behind_a_cut_stops_when_it_hears_that_a_deploy_has_ended() {
    let mut network = first_version();
    network.parted.insert(LAST);
    network.run(10.0);
    declare_lost(&mut network);
    network.run(1.0);
    deploy(&mut network, 0..LAST, 2);
    assert!(!has_halted(&mut network, LAST));
    network.parted.clear();
    network.run(30.0);
    assert!(has_halted(&mut network, LAST));
}

#[test]
fn a_deploy_has_not_ended_while_an_old_node_is_only_down() {
    for early in 0..=LAST {
        assert!(!is_refused(&mut deployed_without_the_last(early, |_| {}), LAST));
    }
}

#[test]
fn an_old_build_that_is_forced_in_begins_a_deploy_of_its_own() {
    let mut network = deployed_without_the_last(0, forget);
    deploy(&mut network, LAST..4, 1);
    assert!(!is_refused(&mut network, LAST));
    deploy(&mut network, 0..LAST, 1);
    assert!((0..4).all(|node| !is_refused(&mut network, node)));
    deploy(&mut network, 0..1, 3);
    assert!((0..4).all(|node| !is_refused(&mut network, node)));
}

#[test]
fn a_minority_that_calls_the_others_lost_ends_no_deploy() {
    let mut network = first_version();
    deploy(&mut network, 0..1, 2);
    network.parted.insert(0);
    network.run(10.0);
    (1..4).for_each(|node| network.nodes[0].lanes[0].declare_lost(network.now, id(node)));
    network.run(1.0);
    network.parted.clear();
    network.run(30.0);
    assert!((0..4).all(|node| !has_halted(&mut network, node)));
}

#[test]
fn a_node_that_was_refused_is_let_in_once_the_deploy_is_turned_back() {
    let mut network = deployed_without_the_last(0, declare_lost);
    assert!(is_refused(&mut network, LAST));
    network.nodes[LAST].lanes.clear();
    deploy(&mut network, 0..LAST, 1);
    assert!(!is_refused(&mut network, LAST));
}
