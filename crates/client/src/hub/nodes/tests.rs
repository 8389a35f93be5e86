//! Leaving and dialling, on a clock that the test sets. The links that are spawned never get to run.

use super::*;
use crate::Settings;

fn ms(count: u64) -> Moment {
    Moment(0) + Duration::from_millis(count)
}

/// A client of so many nodes, which is dialling the first.
fn starting(count: usize) -> Nodes {
    let settings = Settings::new((1..=count).map(|port| format!("127.0.0.1:{port}")));
    let mut nodes = Nodes::new(Transport::new(settings).unwrap(), mpsc::channel(1).0);
    nodes.tick(ms(0));
    nodes
}

fn connected(count: usize) -> Nodes {
    let mut nodes = starting(count);
    open(&mut nodes, 0, 0);
    nodes
}

fn open(nodes: &mut Nodes, at: u64, node: NodeIndex) {
    nodes.handle_opened(ms(at), node, Handle::new().0);
    nodes.tick(ms(at));
}

fn silent(nodes: &mut Nodes, at: u64, node: NodeIndex, times: u32) {
    nodes.handle_silence(ms(at), node, times);
    nodes.tick(ms(at));
}

fn dials(nodes: &Nodes) -> usize {
    nodes.nodes.iter().filter(|node| matches!(node.state, State::Candidate { .. })).count()
}

#[tokio::test]
async fn one_reply_teaches_the_route_to_a_room_and_a_guess_for_its_region() {
    let mut nodes = connected(3);
    for (node, player) in [(1, "/region:a/room:a/player:a"), (2, "/region:a/room:b/player:b")] {
        nodes.handle_via(ms(0), player.parse().ok(), &nodes.nodes[node].address.to_string(), None);
        open(&mut nodes, 0, node);
    }
    let paths = ["/region:a/room:a", "/region:a/room:b/player:c", "/region:a/room:c/player:d", "/region:b"];
    assert_eq!(paths.map(|path| nodes.route(ms(0), &path.parse().unwrap())), [Some(1), Some(2), Some(1), None]);
}

#[tokio::test]
async fn a_silent_node_is_left_as_soon_as_another_answers() {
    let mut nodes = connected(3);
    silent(&mut nodes, 1000, 0, 1);
    assert!(nodes.nodes[0].is_open() && dials(&nodes) == 1);
    open(&mut nodes, 1010, 1);
    assert!(!nodes.nodes[0].is_open() && nodes.primary() == Some(1));
}

#[tokio::test]
async fn a_node_that_speaks_again_first_is_kept_and_given_more_time_for_a_while() {
    let mut nodes = connected(3);
    silent(&mut nodes, 1000, 0, 1);
    nodes.handle_late_answer(ms(1100), 0);
    open(&mut nodes, 1200, 1);
    assert!(!nodes.nodes[1].is_open() && nodes.primary() == Some(0));
    silent(&mut nodes, 5000, 0, PATIENCE_UNDER_STRAIN - 1);
    assert_eq!(dials(&nodes), 0);
    nodes.handle_late_answer(ms(5100), 0);
    silent(&mut nodes, 16_000, 0, 1);
    assert_eq!(dials(&nodes), 1);
}

#[tokio::test]
async fn a_move_that_was_slow_or_did_not_help_makes_the_next_wait_longer() {
    for (opened_at, silent_at, is_patient) in [(1010, 3000, true), (2500, 12_000, true), (1010, 12_000, false)] {
        let mut nodes = connected(3);
        silent(&mut nodes, 1000, 0, 1);
        open(&mut nodes, opened_at, 1);
        silent(&mut nodes, silent_at, 1, 1);
        assert_eq!(nodes.is_sound(ms(silent_at), 1), is_patient);
    }
}

#[tokio::test]
async fn a_slow_first_connection_does_not_slow_a_failover() {
    let mut nodes = starting(3);
    open(&mut nodes, 2000, 0);
    silent(&mut nodes, 4000, 0, 1);
    assert!(!nodes.is_sound(ms(4000), 0));
}

#[tokio::test]
async fn two_nodes_that_fail_together_are_both_left_in_the_usual_time() {
    let mut nodes = connected(3);
    nodes.handle_via(ms(0), Some(Path::root()), &nodes.nodes[1].address.to_string(), None);
    open(&mut nodes, 10, 1);
    silent(&mut nodes, 1000, 0, 1);
    silent(&mut nodes, 1100, 1, 1);
    open(&mut nodes, 1110, 2);
    assert!(!nodes.nodes[0].is_open() && !nodes.nodes[1].is_open() && nodes.primary() == Some(2));
}

#[tokio::test]
async fn dials_that_hang_are_followed_by_ever_fewer_and_the_silent_node_is_left_in_the_end() {
    let mut nodes = connected(100);
    silent(&mut nodes, 1000, 0, 1);
    (1000..6000).step_by(50).for_each(|at| nodes.tick(ms(at)));
    assert_eq!(dials(&nodes), 5);
    silent(&mut nodes, 7000, 0, MAX_SILENCE);
    assert!(!nodes.nodes[0].is_open());
}

/// Primaries that fail one after another look like a large message on a slow link.
#[tokio::test]
async fn a_fifth_primary_in_a_row_that_falls_silent_is_left_within_ten_seconds() {
    let mut nodes = connected(6);
    for (node, at, silences) in [(0, 5000, 4), (1, 10_000, 4), (2, 15_000, 4), (3, 24_000, 8)] {
        silent(&mut nodes, at, node, silences);
        open(&mut nodes, at + 10, node + 1);
    }
    silent(&mut nodes, 35_000, 4, 10);
    assert!(!nodes.is_sound(ms(35_000), 4), "a node that has been silent for 10 s is still used");
}

/// Has the primary fall silent until the client dials, and has that node answer. Returns the time by then.
fn stall(nodes: &mut Nodes, mut at: u64) -> u64 {
    let (primary, since) = (nodes.primary().unwrap(), at);
    while nodes.is_sound(ms(at), primary) {
        at += 1000;
        silent(nodes, at, primary, ((at - since) / 1000) as u32);
    }
    while dials(nodes) == 0 {
        at += 50;
        nodes.tick(ms(at));
    }
    let next = nodes.nodes.iter().position(|node| matches!(node.state, State::Candidate { .. })).unwrap();
    open(nodes, at + 10, next);
    nodes.handle_closed(ms(at + 10), primary, String::new());
    at + 10
}

#[tokio::test]
async fn a_large_message_soon_gets_a_long_grace_however_many_nodes_there_are() {
    let mut nodes = connected(100);
    let at = (0..5).fold(0, |at, _| stall(&mut nodes, at));
    assert!(stall(&mut nodes, at) - at > 30_000);
}

#[tokio::test]
async fn connections_that_settle_before_they_fall_silent_earn_no_grace() {
    let (mut nodes, mut at) = (connected(1), 0);
    for _ in 0..16 {
        nodes.handle_settled(nodes.primary().unwrap());
        let lost_at = at + 2000;
        at = stall(&mut nodes, lost_at);
        assert!(at - lost_at < 1200, "{at} after {lost_at}");
    }
}

#[tokio::test]
async fn the_only_address_is_dialled_again_beside_dials_that_hang_but_seldom() {
    let mut nodes = starting(1);
    for (at, expected) in [(1450, 1), (1500, 2), (2950, 2), (3000, 3)] {
        nodes.tick(ms(at));
        assert_eq!(dials(&nodes), expected);
    }
}

/// Behind one address, nodes that fail one after another before they have answered still look like a large message on a slow link.
#[tokio::test]
#[should_panic(expected = "clients-9")]
async fn a_fifth_connection_in_a_row_to_one_address_that_falls_silent_is_left_within_ten_seconds() {
    let mut nodes = connected(1);
    let at = (0..4).fold(0, |at, _| stall(&mut nodes, at));
    assert!(stall(&mut nodes, at) - at <= 10_000, "clients-9: a node that has been silent for 10 s is still used");
}
