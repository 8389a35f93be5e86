//! Every command that looks at a cluster or changes its shape.

use std::time::{Duration, Instant};

use loom_local::{LocalCluster, Options};
use serde_json::{Value, json};

use crate::shell::Shell;

pub(crate) fn a_cluster_is_founded_played_and_looked_into() {
    let mut cluster = LocalCluster::start_unfounded(Options { nodes: 3, ..Options::default() }).unwrap();
    let loom = Shell::of(&cluster);
    loom.soon_says("status", "Not founded: 3 nodes have met");
    loom.ends_with(1, "init", "--tolerate 1");
    loom.says("init --tolerate 1", "ready, with 3 nodes");
    loom.soon_says("status --shards", "Ready, and 1 machine may be lost. 3 of 3 nodes up");
    loom.says("schema", "player: string, text: string");

    loom.open_room();
    assert_eq!(loom.json(r#"call /region:7/room:12/player:99 walk {"x":3,"y":4}"#)["ok"], json!({"steps": 1}));
    loom.says(r#"call /region:7/room:12 say {"player":"99","text":"hello"}"#, "{}");
    loom.says("watch /region:7/room:12 --from 1 --count 1", r#"1  {"said":{"player":"99","text":"hello"}}"#);
    assert_eq!(loom.json("watch /region:7/room:12 --from 1 --count 1")["n"], 1);
    loom.says("inspect /region:7", r#""treasury": 500"#);
    assert_eq!(loom.json("inspect /region:7/room:12/player:99")["fields"]["items"], json!({"axe": 1}));
    loom.says("where /region:7/room:12", "with replicas on n");
    loom.says("top", "EVENTS/S");
    loom.says("waits", "Nothing is waiting.");
    explains_slow_calls(&mut cluster, &loom);
    loom.says("completions bash", "complete -F _loom");
}

pub(crate) fn a_caller_can_be_any_player() {
    let cluster = LocalCluster::start(Options { nodes: 1, believe_tokens: true, ..Options::default() }).unwrap();
    let loom = Shell::of(&cluster);
    loom.open_room();
    let walk = r#"call /region:7/room:12/player:99 walk {"x":3,"y":4}"#;
    loom.says(&format!("{walk} --as 99"), "steps");
    loom.ends_with(1, &format!("{walk} --as 98"), "may not send `walk`");

    loom.says(&format!("{} --as 99", walk.replace('{', "\u{feff}{")), "steps");

    loom.says("ban 99 --for 7d", "99 is banned until 20");
    loom.says("bans", "99 ");
    loom.ends_with(1, &format!("{walk} --as 99"), "unauthorized");
    loom.says("unban 99", "99 is not banned");
    loom.says("bans", "Nobody is banned.");
    loom.says(&format!("{walk} --as 99"), "steps");
}

fn explains_slow_calls(cluster: &mut LocalCluster, loom: &Shell) {
    cluster.delay_links(Duration::from_millis(50)).unwrap();
    loom.says("call /region:7 audit", "gold");
    cluster.delay_links(Duration::ZERO).unwrap();
    loom.soon_says("why", "unattributed");
    let why = loom.json("why --limit 100");
    let audit = why["calls"].as_array().unwrap().iter().find(|call| call["event"] == "audit").unwrap();
    let one = format!("why {} {}", audit["client"].as_str().unwrap(), audit["seq"]);
    loom.says(&one, "`audit` at /region:7");
    loom.says(&one, "network");
    loom.ends_with(1, "why nobody 1", "no node has a record");
    loom.ends_with(1, "why -CK72wGxpOcBiVGU0 1", "no node has a record");

    // A grant from another shard locks the player's gold for a few round trips, and a look at the player waits for it.
    let elsewhere = cluster.name((cluster.host_of("/region:7").unwrap() + 1) % 3);
    loom.says(&format!("move /region:7/room:12 {elsewhere}"), "is on");
    cluster.delay_links(Duration::from_millis(20)).unwrap();
    let began = Instant::now();
    let blocked = loop {
        std::thread::scope(|threads| {
            let grant =
                threads.spawn(|| loom.says(r#"call /region:7 grant {"room":"12","player":"99","gold":1}"#, "gold"));
            while !grant.is_finished() {
                loom.says("call /region:7/room:12/player:99 inspect", "axe");
            }
        });
        let why = loom.json("why --limit 1000");
        let has_waited = |call: &&Value| call["stages"].as_array().unwrap().iter().any(|span| span["cause"] == "lock");
        if let Some(call) = why["calls"].as_array().unwrap().iter().find(has_waited) {
            break format!("why {} {}", call["client"].as_str().unwrap(), call["seq"]);
        }
        assert!(began.elapsed() < Duration::from_secs(60), "no call was said to wait for a lock: {why:#}");
    };
    cluster.delay_links(Duration::ZERO).unwrap();
    loom.soon_says(&blocked, "`grant` at /region:7");
    loom.says(&blocked, "other_shard");
}

pub(crate) fn contexts_and_nodes_are_rearranged() {
    let mut cluster = LocalCluster::start(Options { nodes: 7, ..Options::default() }).unwrap();
    let loom = Shell::of(&cluster);
    loom.open_room();
    loom.says("move /region:7 n1", "/region:7 is on n1");
    loom.says("move /region:7/room:12 n2", "/region:7/room:12 is on n2");
    assert_eq!(loom.json("where /region:7/room:12/player:99")["node"], "n2");
    loom.soon_says("tree /region:7", "room:12");
    loom.soon_says("moves", "operator");

    loom.says("rules /region:7 pin n1", "pin");
    loom.soon_says("rules", "/region:7");
    loom.says("rules /region:7 default", "no rules");

    loom.says("drain n2", "can be stopped");
    assert_ne!(loom.json("where /region:7/room:12")["node"], "n2");
    loom.ends_with(1, "lost n1 --yes", "node_up");
    cluster.kill(1);
    loom.soon_says("failovers", "failure");
    loom.soon_says("status", " down ");
    loom.ends_with(1, "lost n1", "Add --yes");
    loom.says("lost n1 --yes", "declared lost");
    assert_eq!(loom.json("call /region:7 audit")["ok"], json!({"players": 1, "gold": 525}));
}

pub(crate) fn failures_say_what_to_do_next() {
    let mut cluster = LocalCluster::start(Options { nodes: 1, ..Options::default() }).unwrap();
    let loom = Shell::of(&cluster);
    loom.open_room();
    loom.ends_with(3, r#"call /region:7 open_room {"room":"12"}"#, "rejected (exists)");
    assert_eq!(loom.json("call /region:8 audit")["rejected"]["code"], "no_such_context");
    loom.ends_with(1, "call /region:7 fly", "next: `loom schema`");
    assert_eq!(loom.json("call /region:7 fly")["error"]["code"], "unknown_event");
    loom.ends_with(1, "call /region:7 audit {x}", "must be JSON");
    loom.ends_with(2, "where region7", "kind:name");
    loom.ends_with(1, "watch /region:8", "no_such_context");
    loom.ends_with(1, "move /region:7 n9", "next: `loom status`");

    loom.says(r#"call /region:7 open_room {"room":"13"}"#, "{}");
    loom.says(r#"call / travel {"player":"99","from":"/region:7/room:12","to":"/region:7/room:13"}"#, "25");
    loom.ends_with(3, "call /region:7/room:12/player:99 inspect", "It is now /region:7/room:13/player:99");
    loom.says("call /region:7/room:12/player:99 inspect --follow", "axe");
    loom.ends_with(1, "watch /region:7/room:12/player:99", "`loom watch /region:7/room:13/player:99`");
    assert_eq!(loom.json("watch /region:7/room:12/player:99")["error"]["moved_to"], "/region:7/room:13/player:99");

    cluster.kill(0);
    loom.ends_with(1, "status", "--address");
}
