//! Follow-ups that go after their receivers, and an operator who deals with those that are rejected.

use std::time::{Duration, Instant};

use loom_local::{LocalCluster, Options};
use serde_json::{Value, json};

use crate::shell::Shell;

const SENDER: &str = "/camp:0/wagon:0/rider:bob";
const OLD: &str = "/camp:1/wagon:1/rider:ada";
const NEW: &str = "/camp:2/wagon:1/rider:ada";

fn start(nodes: usize) -> (LocalCluster, Shell) {
    let environment = vec![(crate::APPLICATION.into(), "caravan".into())];
    let cluster = LocalCluster::start(Options { nodes, environment, ..Options::default() }).unwrap();
    let loom = Shell::of(&cluster);
    (cluster, loom)
}

fn call(loom: &Shell, to: &str, event: &str, args: &Value) {
    loom.says(&format!("call {to} {event} {args}"), "");
}

#[track_caller]
fn await_metric(cluster: &LocalCluster, name: &str, expected: f64) {
    let at_node = |address: &String| {
        let (_, page) = cluster.operator().request(address, "/metrics", None).unwrap();
        page.lines().find_map(|line| line.strip_prefix(name)?.strip_prefix(' ')?.parse::<f64>().ok()).unwrap()
    };
    let start = Instant::now();
    while cluster.addresses().iter().map(at_node).sum::<f64>() != expected {
        assert!(start.elapsed() < Duration::from_secs(60), "{name} never came to {expected}");
        std::thread::sleep(Duration::from_millis(100));
    }
}

pub(crate) fn they_are_kept_through_failures_and_a_restore_and_retried_once() {
    let (mut cluster, loom) = start(5);
    for (camp, rider) in [("0", "bob"), ("1", "ada"), ("2", "eve")] {
        call(&loom, "/", "join", &json!({"camp": camp, "wagon": camp, "rider": rider}));
    }
    let write = |first: u64, count: u64| {
        call(&loom, SENDER, "write", &json!({"to": OLD, "first": first, "count": count, "fallback": "Nothing"}));
    };
    call(&loom, "/", "drive", &json!({"wagon": "1", "from": "/camp:1", "to": "/camp:2"}));
    write(1, 2);
    loom.soon_says(&format!("--json call {NEW} diary"), r#""received":[1,2]"#);
    loom.says("dead-letters", "There are no dead letters.");

    call(&loom, NEW, "rest", &json!({"asleep": true}));
    call(&loom, NEW, "oversleep", &json!({}));
    write(3, 4);
    await_metric(&cluster, "loom_timers_rejected_total", 1.0);
    await_metric(&cluster, "loom_dead_letters", 4.0);
    let next = (cluster.host_of("/camp:0").unwrap() + 1) % 5;
    loom.soon_says(&format!("move /camp:0 {}", cluster.name(next)), " is on ");
    cluster.kill(next);
    cluster.restart_all(&[next]).unwrap();
    cluster.await_health().unwrap();
    await_metric(&cluster, "loom_dead_letters", 4.0);
    loom.soon_says("status", "not handled: 4");
    loom.soon_says("dead-letters --limit 1", "--after");
    loom.soon_says("dead-letters --from /camp:1", "There are no dead letters.");
    let file = cluster.folder().join("backup").display().to_string();
    loom.soon_says(&format!("backup {file} --force"), "contexts");

    let (_restored, loom) = start(1);
    loom.says(&format!("restore {file}"), "Restored");
    loom.soon_says("status", "not handled: 4");
    let letters = loom.json("dead-letters")["dead_letters"].take();
    assert_eq!([&letters[0]["to"], &letters[0]["code"]], [OLD, "asleep"]);
    assert_eq!(letters[3]["args"]["letter"]["id"], 6);
    let id = |place: usize| letters[place]["id"].as_str().unwrap();
    call(&loom, NEW, "rest", &json!({"asleep": false}));
    assert!(loom.run(&format!("dead-letters retry {} --to /camp:1", id(0))).1.contains("the same kind"));
    loom.says(&format!("dead-letters retry {}", id(0)), "Sent again: 1.");
    loom.says(&format!("dead-letters retry {}", id(0)), "Sent again: 0. Unknown, or already retried or discarded: 1.");
    loom.ends_with(1, &format!("dead-letters discard {}", id(1)), "--yes");
    loom.says(&format!("dead-letters discard --yes {}", id(1)), "Discarded: 1.");
    loom.says("dead-letters retry --from /", "Sent again: 2.");
    loom.soon_says(&format!("--json call {NEW} diary"), r#""received":[1,2,3,5,6]"#);
    loom.says("dead-letters", "There are no dead letters.");
}

fn write_to_nobody(loom: &Shell) {
    call(loom, "/", "join", &json!({"camp": "0", "wagon": "0", "rider": "bob"}));
    call(loom, SENDER, "write", &json!({"to": OLD, "first": 1, "count": 2, "fallback": "Nothing"}));
    loom.soon_says("status", "not handled: 2");
}

pub(crate) fn a_retry_of_all_says_which_it_leaves_for_want_of_a_receiver() {
    let (_cluster, loom) = start(1);
    write_to_nobody(&loom);
    call(&loom, "/", "join", &json!({"camp": "1", "wagon": "1", "rider": "ada"}));
    let letter = loom.json("dead-letters")["dead_letters"][0].take();
    loom.ends_with(1, &format!("dead-letters retry {}", letter["id"].as_str().unwrap()), "--to-occupant");
    loom.says("dead-letters retry --from /", "add --to-occupant");
    assert_eq!(loom.json("dead-letters retry --from /"), json!({"found": 0, "receiver_unknown": 2}));
    loom.says("dead-letters retry --from / --to-occupant", "Sent again: 2.");
    loom.soon_says(&format!("--json call {OLD} diary"), r#""received":[1,2]"#);
}

pub(crate) fn a_move_after_a_restore_takes_no_output_for_their_tally() {
    let (old, loom) = start(1);
    write_to_nobody(&loom);
    let file = old.folder().join("backup").display().to_string();
    loom.soon_says(&format!("backup {file} --force"), "contexts");

    // The stamps are large now, so the 67th output's cell begins as a tally's does.
    let (cluster, loom) = start(3);
    loom.says(&format!("restore {file}"), "Restored");
    (0..70).for_each(|verse| call(&loom, SENDER, "sing", &json!({"verse": verse, "bytes": 0})));
    let next = (cluster.host_of("/camp:0").unwrap() + 1) % 3;
    loom.soon_says(&format!("move /camp:0 {}", cluster.name(next)), " is on ");
    call(&loom, SENDER, "write", &json!({"to": OLD, "first": 3, "count": 1, "fallback": "Nothing"}));
    await_metric(&cluster, "loom_dead_letters", 3.0);
}
