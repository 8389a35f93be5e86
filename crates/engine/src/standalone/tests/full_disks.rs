//! What is served when less than half of the disks' reserve is left.

use loom_protocol::backup::{DIRECTORY_PREFIX, RELIST};

use super::bench::*;
use super::*;
use crate::core::{Growth, LogLimits};

fn world_with_a_child() -> Standalone {
    let mut world = world_of(|scope, method, _| match method {
        "create" => assert!(scope.create_child("kind", "a")),
        "delete" => {
            assert!(scope.delete_child("kind", "a"));
            scope.send(&format!("{DIRECTORY_PREFIX}1").parse().unwrap(), RELIST, vec![0; 200], false);
        }
        "query" => scope.begin_query(),
        "write" => scope.put(FieldId::of("field"), &[], &[0; 100]),
        _ => {}
    });
    commit(&mut world, "create", 0);
    world
}

fn fill(world: &mut Standalone) {
    world.shards[0].engine.handle_log_limits(LogLimits { growth: Growth::None, ..LogLimits::NONE });
}

fn is_served(world: &mut Standalone, method: &str, seq: u64, ack: u64) -> bool {
    let (client, at) = ("client".into(), world.now.unix_ms);
    send_call(world, seq, Call { client, seq, at, ack, to: Path::root(), event: method.into(), args: args(&0) });
    let is_answer = |message: &Outgoing| {
        matches!(message, Outgoing::Gateway(_, ToGateway::Response(_, Response::Done(Outcome::Ok(..)))))
    };
    settle(world).iter().any(is_answer)
}

#[test]
fn a_query_is_served() {
    let mut world = world_with_a_child();
    fill(&mut world);
    assert!(is_served(&mut world, "query", 1, 0));
}

#[test]
fn a_read_is_served_if_its_record_takes_the_place_of_another() {
    let mut world = world_with_a_child();
    assert!(is_served(&mut world, "read", 1, 0));
    fill(&mut world);
    assert!((2..200).all(|seq| is_served(&mut world, "read", seq, seq - 1)));
    assert!(!is_served(&mut world, "write", 200, 199));
    assert!(!is_served(&mut world, "read", 200, 198));
}

#[test]
fn a_deletion_is_served_though_it_tells_the_directory_of_names() {
    let mut world = world_with_a_child();
    fill(&mut world);
    assert!(is_served(&mut world, "delete", 1, 0));
}
