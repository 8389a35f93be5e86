//! An answer must not depend on where the contexts that an event calls live.

use loom_client::Error;
use loom_local::LocalCluster;
use serde_json::json;

use crate::support::{Caller, eventually, start};

const STALL: &str = "/stall:0";
const SHELF: &str = "/stall:0/shelf:0";

/// A market with three shelves. The stall and its first shelf live so many nodes along from the root.
fn market(stall_offset: usize, shelf_offset: usize) -> (LocalCluster, Caller) {
    let (cluster, caller) = start("market", &[]);
    caller.send("/", "open", json!({"shelves": 3}));
    let root = eventually(|| cluster.host_of("/"));
    for (context, offset) in [(STALL, stall_offset), (SHELF, shelf_offset)] {
        let node = cluster.name((root + offset) % cluster.all().len());
        let pin = json!({"target": context, "place": "pin", "node": node});
        eventually(|| cluster.operator().post(&cluster.address(0), "/v1/rules", &pin));
        eventually(|| {
            cluster.operator().post(&cluster.address(0), "/v1/move", &json!({"context": context, "node": node}))
        });
    }
    (cluster, caller)
}

fn rejection(caller: &Caller, event: &str, args: serde_json::Value) -> String {
    match caller.try_call::<u64>("/", event, args) {
        Err(Error::Rejected { rejection, .. }) => format!("{}: {}", rejection.code, rejection.message),
        other => panic!("{event} gave {other:?}"),
    }
}

fn check_answers(stall_offset: usize, shelf_offset: usize) {
    let (_cluster, caller) = market(stall_offset, shelf_offset);
    let (first, second): (u64, u64) = caller.call("/", "dice", json!({}));
    assert_ne!(first, second);
    assert_eq!(caller.call::<u64>("/", "first_free", json!({"stall": STALL})), 3);
    assert_eq!(rejection(&caller, "pay_too_late", json!({})), "no_such_context: there is no context /stall:0");
    assert_eq!(caller.call::<u64>("/", "pay_until", json!({"goal": 2000})), 2000);
    assert_eq!(caller.call::<u64>("/", "sell", json!({"things": 2000})), 2000);
    assert_eq!(caller.call::<u64>("/", "sell", json!({"things": 1})), 2001);
}

#[test]
fn searches_dice_and_long_loops_are_answered_on_one_node() {
    check_answers(0, 0);
}

#[test]
fn searches_dice_and_long_loops_are_answered_alike_across_three() {
    check_answers(1, 2);
}
