//! A new build must take over the state of the old one, node by node.

use loom_local::LocalCluster;
use serde_json::{Value, json};

use crate::support::{Caller, build, during, restart_every_node, start, upheaval};

const HEROES: u64 = 6;

fn guild() -> (LocalCluster, Caller, Vec<String>) {
    let (cluster, caller) = start("guild-first", &[]);
    (0..HEROES).for_each(|hero| caller.send("/", "enlist", json!({"hero": hero.to_string()})));
    (cluster, caller, (0..HEROES).map(|hero| format!("/hero:{hero}")).collect())
}

#[test]
fn a_rolling_restart_adds_a_field_an_argument_and_an_event_and_fails_no_event() {
    let (mut cluster, caller, heroes) = guild();
    let unknown = caller.try_call::<Value>(&heroes[0], "fame", json!({})).unwrap_err();
    assert_eq!(unknown.code(), Some("unknown_event"));

    let mut copper = 0;
    let roll = || {
        cluster.options_mut().environment = build("guild-added");
        for node in cluster.all() {
            assert!(cluster.terminate(node).unwrap().success());
            cluster.restart(node).unwrap();
            cluster.await_health().unwrap();
        }
    };
    during(roll, |random| {
        caller.send(&heroes[random.below(HEROES) as usize], "earn", json!({"silver": 1}));
        copper += 100;
        assert_eq!(caller.call::<i64>("/", "worth", json!({})), copper);
    });

    caller.send(&heroes[0], "earn", json!({"silver": 0, "fame": 3}));
    assert_eq!(caller.call::<i64>(&heroes[0], "fame", json!({})), 3);
}

#[test]
fn an_upgrade_runs_once_for_each_context_whether_a_write_a_read_or_a_wide_read_comes_first() {
    let (mut cluster, caller, heroes) = guild();
    heroes.iter().for_each(|hero| caller.send(hero, "earn", json!({"silver": 2})));
    upheaval(&mut cluster, &heroes);
    cluster.options_mut().environment = build("guild-upgraded");
    restart_every_node(&mut cluster);

    caller.send(&heroes[0], "earn", json!({"silver": 0}));
    assert_eq!(caller.call::<i64>(&heroes[1], "worth", json!({})), 201);
    caller.send("/", "enlist", json!({"hero": "new"}));
    let mut copper = 201 * HEROES as i64;
    during(
        || upheaval(&mut cluster, &heroes),
        |random| {
            assert_eq!(caller.call::<i64>("/", "worth", json!({})), copper);
            caller.send(&heroes[random.below(HEROES) as usize], "earn", json!({"silver": 1}));
            copper += 100;
        },
    );

    // Their paths stay with other shards than the guild's, so each is told across shards that it is new.
    for hero in (0..HEROES).map(|hero| json!({"hero": hero.to_string()})) {
        caller.send("/", "dismiss", hero.clone());
        caller.send("/", "enlist", hero);
    }
    assert_eq!(caller.call::<i64>("/", "worth", json!({})), 0);
}
