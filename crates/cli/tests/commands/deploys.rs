//! A build that would lose or misread state is refused, before and at joining and at a restore, and the others go through.

use std::process::Command;
use std::time::{Duration, Instant};

use loom_local::{LocalCluster, Options};
use loom_protocol::schema::UPGRADE;
use serde_json::json;

use crate::APPLICATION;
use crate::paused::Paused;
use crate::shell::Shell;

const HEROES: usize = 20;
const DROPPED: &str = "`hero` no longer has the field `silver`";
const RETYPED: &str = "in `hero`, `silver` was a counter field, and is a value field";

fn build(name: &str) -> Vec<(String, String)> {
    vec![(APPLICATION.into(), name.into())]
}

fn start(name: &str, nodes: usize) -> (LocalCluster, Shell) {
    let cluster = LocalCluster::start(Options { nodes, environment: build(name), ..Options::default() }).unwrap();
    let loom = Shell::of(&cluster);
    (cluster, loom)
}

/// Each hero has 300 copper.
fn guild(name: &str, nodes: usize) -> (LocalCluster, Shell) {
    let (cluster, loom) = start(name, nodes);
    for hero in 0..HEROES {
        loom.says(&format!(r#"call / enlist {{"hero":"{hero}"}}"#), "{}");
        loom.says(&format!(r#"call /hero:{hero} earn {{"silver":3}}"#), "{}");
    }
    (cluster, loom)
}

/// What `loom check-build` says of a build, unless it succeeds. This program is every build.
fn check(loom: &Shell, name: &str) -> Result<(), String> {
    let mut command = Command::new(env!("CARGO_BIN_EXE_loom"));
    command.arg("check-build").arg(std::env::current_exe().unwrap()).env("LOOM_ADDRESS", &loom.0).envs(build(name));
    let output = command.output().unwrap();
    if output.status.success() { Ok(()) } else { Err(String::from_utf8(output.stderr).unwrap()) }
}

pub(crate) fn a_build_that_can_not_talk_to_the_nodes_passes_only_for_a_full_stop() {
    let (cluster, loom) = start("guild-first", 1);
    let printed =
        Command::new(std::env::current_exe().unwrap()).arg("stored-schema").envs(build("guild-first")).output();
    let own: serde_json::Value = serde_json::from_slice(&printed.unwrap().stdout).unwrap();
    let file = cluster.folder().join("build.json");
    let check = format!("check-build {}", file.display());
    std::fs::write(&file, own.to_string()).unwrap();
    loom.says(&check, "can take over");
    for version in [serde_json::json!(9999), serde_json::Value::Null] {
        std::fs::write(&file, serde_json::json!({"kinds": own["kinds"], "peer_protocol": version}).to_string())
            .unwrap();
        loom.ends_with(1, &check, "stop all nodes");
        loom.says(&format!("{check} --full-stop"), "can take over");
    }
}

fn deploy(cluster: &mut LocalCluster, name: &str, nodes: std::ops::Range<usize>) {
    cluster.options_mut().environment = build(name);
    for node in nodes {
        if cluster.pid(node).is_some() {
            assert!(cluster.terminate(node).unwrap().success());
        }
        cluster.restart(node).unwrap();
        cluster.await_health().unwrap();
    }
}

/// Restarts a node with a build, and returns what it said before it ended.
fn refusal(cluster: &mut LocalCluster, name: &str, node: usize) -> String {
    cluster.kill(node);
    let logged = std::fs::read_to_string(cluster.log_file(node)).unwrap().len();
    cluster.options_mut().environment = build(name);
    // It may end before or after it first answers.
    if cluster.restart(node).is_ok() {
        let start = Instant::now();
        while !cluster.take_exits().iter().any(|(ended, status)| *ended == node && !status.success()) {
            assert!(start.elapsed() < Duration::from_secs(60), "{name} was let in");
            std::thread::sleep(Duration::from_millis(20));
        }
    }
    std::fs::read_to_string(cluster.log_file(node)).unwrap().split_off(logged)
}

#[track_caller]
fn assert_says(said: &str, expected: &[&str]) {
    assert!(expected.iter().all(|part| said.contains(part)), "{said}");
}

pub(crate) fn a_bad_build_is_refused_and_one_that_declares_its_change_is_rolled_out() {
    let (mut cluster, loom) = guild("guild-added", 5);
    let worth = |expected: usize| assert_eq!(loom.json("call / worth")["ok"], expected);

    for (name, expected) in
        [("guild-renamed", [DROPPED, "version = 2"]), ("guild-retyped", [RETYPED, "#[upgrade(converts"])]
    {
        assert_says(&check(&loom, name).unwrap_err(), &expected);
        assert_says(&refusal(&mut cluster, name, 0), &expected);
        worth(300 * HEROES);
    }
    cluster.wipe(0).unwrap();
    assert_says(&refusal(&mut cluster, "guild-renamed", 0), &[DROPPED]);
    assert_says(&refusal(&mut cluster, "guild-first", 0), &["the field `fame`", "retired = [\"fame\"]"]);

    for name in ["guild-retired", "guild-upgraded"] {
        assert_eq!(check(&loom, name), Ok(()));
    }
    deploy(&mut cluster, "guild-retired", 0..5);
    deploy(&mut cluster, "guild-upgraded", 0..2);
    loom.ends_with(1, "upgrade", "Finish the deploy first");
    // A deploy that has not reached every node can be turned back.
    assert_eq!(check(&loom, "guild-retired"), Ok(()));
    deploy(&mut cluster, "guild-retired", 1..2);
    deploy(&mut cluster, "guild-upgraded", 1..5);

    let fields = |flag: &str| loom.json(&format!("inspect /hero:7{flag}"))["fields"].take();
    assert_eq!(fields(""), json!({"copper": 301, "$version": 2, "$stored_version": 1}));
    assert_eq!(fields(" --stored"), json!({"copper": 0, "$version": 1}));
    let host = cluster.host_of("/hero:7").unwrap();
    std::thread::scope(|scope| {
        let upgrade = scope.spawn(|| loom.json("upgrade"));
        cluster.kill(host);
        assert_eq!(upgrade.join().unwrap()["upgraded"], HEROES);
    });
    assert_eq!(fields(" --stored"), json!({"copper": 301, "$version": 2}));
    assert_eq!(loom.json("upgrade")["upgraded"], 0);
    worth(301 * HEROES);

    let said = refusal(&mut cluster, "guild-retired", (host + 1) % 5);
    assert_says(&said, &["`hero` has version 1, but its state may have version 2"]);
    let id = said.split_once("--force-schema ").unwrap().1[..16].to_owned();
    cluster.options_mut().flags.extend(["--force-schema".into(), id]);
    cluster.restart((host + 1) % 5).unwrap();
    loom.soon_says("upgrade", "Finish the deploy first");
}

pub(crate) fn a_backup_carries_its_schema_and_a_failing_upgrade_is_shown() {
    let (cluster, loom) = guild("guild-first", 1);
    let file = cluster.folder().join("backup").display().to_string();
    loom.says(&format!("backup {file}"), "contexts");

    let (_renamed, loom) = start("guild-renamed", 1);
    loom.ends_with(1, &format!("restore {file}"), DROPPED);
    loom.says(&format!("restore {file} --force-schema"), "Restored");

    let (mut botched, loom) = start("guild-botched", 1);
    loom.says(&format!("restore {file}"), "Restored");
    loom.says("inspect /hero:3", "as it is stored. Its upgrade fails: the handler panicked: no luck");
    loom.ends_with(1, "upgrade", "upgraded 19 contexts, but 1 are left as they were:\n  /hero:3: the handler panicked");
    // The new cluster remembers the old one's builds too, and a lone node has only its own disk to tell it so.
    assert_says(&refusal(&mut botched, "guild-renamed", 0), &[DROPPED]);
}

pub(crate) fn an_upgrade_of_all_misses_no_context_that_has_left_its_address_to_a_namesake() {
    let (mut cluster, loom) = start("inn-first", 1);
    let lodge = r#"call / lodge {"room":"a","guest":"ada"}"#;
    loom.says(lodge, "{}");
    deploy(&mut cluster, "inn-second", 0..1);
    let upgrade = Paused::start(&loom, "upgrade", |sent| sent.contains(UPGRADE));
    loom.says(r#"call / rehouse {"guest":"ada","from":"a","to":"b"}"#, "{}");
    loom.says(lodge, "{}");
    let (code, said) = upgrade.finish();
    assert_eq!(code, 0, "{said}");
    assert_eq!(loom.json("inspect /room:b/guest:ada --stored")["fields"]["$version"], 2, "{said}");
}

pub(crate) fn a_restored_subtree_takes_its_unique_names_unless_one_is_taken() {
    let sign_up =
        |region: &str, name: &str| format!(r#"call / sign_up {{"region":"/region:{region}","name":"{name}"}}"#);
    let (cluster, loom) = start("realm", 1);
    let file = cluster.folder().join("backup").display().to_string();
    loom.says(r#"call / found {"region":"eu"}"#, "{}");
    loom.says(&sign_up("eu", "ada"), "{}");
    loom.says(&sign_up("eu", "bob"), "{}");
    loom.says(&format!("backup {file} --context /region:eu"), "3 contexts");

    let (_other, loom) = start("realm", 1);
    loom.says(r#"call / found {"region":"us"}"#, "{}");
    loom.says(&sign_up("us", "bob"), "{}");
    loom.ends_with(1, &format!("restore {file}"), "/region:us/account:bob has its unique name");
    loom.says(r#"call /region:us close {"name":"bob"}"#, "{}");
    loom.soon_says(&format!("restore {file}"), "Restored");
    loom.ends_with(3, &sign_up("us", "ada"), "taken");
    loom.says(r#"call /region:us write {"to":"ada","first":77,"count":1}"#, "{}");
    loom.soon_says("call /region:eu/account:ada inbox", "77");
    loom.says("name auth0|5f7c", "sub.Zi3QpZZa-i_EUjkZ92LB_Dn2mo78rO5Uzn1OzsDt_hc");
}
