//! Data directories of earlier releases must open with everything in them. `README.md` tells what they hold.

mod attic;
mod names;
mod reused_ids;
mod tavern;
mod treasury;

use std::fmt::Debug;
use std::path::Path;
use std::process::{Command, Output};
use std::thread::sleep;
use std::time::{Duration, Instant, SystemTime};

use loom_local::{LocalCluster, Options};
use serde_json::{Value, json};
use tempfile::TempDir;

/// Only tells a hang from a slow machine.
const PATIENCE: Duration = Duration::from_secs(60);

fn unpack(name: &str) -> TempDir {
    let folder = tempfile::tempdir().unwrap();
    let file = Path::new(env!("CARGO_MANIFEST_DIR")).join("tests/old_data").join(name);
    assert!(Command::new("tar").arg("-xzf").arg(file).arg("-C").arg(folder.path()).status().unwrap().success());
    folder
}

/// A fork dials none of the addresses that its directories record.
fn unpack_forked(name: &str, nodes: usize) -> TempDir {
    let folder = unpack(name);
    (0..nodes).for_each(|node| assert!(fork(&folder, node, &[]).status.success()));
    folder
}

fn fork(folder: &TempDir, node: usize, flags: &[&str]) -> Output {
    let mut fork = Command::new(env!("CARGO_BIN_EXE_test-app"));
    fork.args(["fork", "--label=test", "--data"]).arg(folder.path().join(format!("n{node}"))).args(flags);
    fork.env("LOOM_TEST_APP", "archive").output().unwrap()
}

fn options(folder: &TempDir, nodes: usize, application: &str) -> Options {
    // As `make.py` numbers its hosts.
    let maker = ["archive", "attic", "cellar", "harbor", "tavern"].iter().position(|it| *it == application);
    let moved_from = format!("--moved-from=127.88.{}.{nodes}", maker.unwrap_or(0));
    Options {
        nodes,
        data_folder: Some(folder.path().into()),
        log_folder: Some(folder.path().join("logs")),
        flags: vec!["--retry-window=1500000000".into(), moved_from],
        environment: vec![("LOOM_TEST_APP".into(), application.into())],
        ..Options::new(env!("CARGO_BIN_EXE_test-app"))
    }
}

#[track_caller]
fn await_value<T: PartialEq + Debug>(expected: T, mut read: impl FnMut() -> T) {
    let deadline = Instant::now() + PATIENCE;
    while Instant::now() < deadline {
        if read() == expected {
            return;
        }
        sleep(Duration::from_millis(50));
    }
    assert_eq!(read(), expected);
}

/// The first answer that is not a retryable error.
fn ask(cluster: &LocalCluster, path: &str, body: Option<&Value>) -> Value {
    let deadline = Instant::now() + PATIENCE;
    loop {
        let (status, text) = cluster.operator().request(&cluster.address(0), path, body).unwrap();
        if !matches!(status, 429 | 503) {
            return serde_json::from_str(&text).unwrap();
        }
        assert!(Instant::now() < deadline, "{path}: {text}");
        sleep(Duration::from_millis(50));
    }
}

/// Sends a new event, with an id of its own so that it can be repeated.
fn call(cluster: &LocalCluster, to: &str, event: &str, args: Value) -> Value {
    let now = SystemTime::UNIX_EPOCH.elapsed().unwrap();
    let (client, at) = (now.as_nanos().to_string(), now.as_millis() as u64);
    let call = json!({"client": client, "seq": 1, "at": at, "to": to, "event": event, "args": args});
    ask(cluster, "/v1/call", Some(&call))
}

/// One member of each entry of a list in an answer, in order.
fn sorted(list: &Value, pointer: &str) -> Vec<String> {
    let members = list.as_array().into_iter().flatten().filter_map(|entry| entry.pointer(pointer)?.as_str());
    let mut members = Vec::from_iter(members.map(String::from));
    members.sort();
    members
}

/// Tasks whose deadline has passed are parked.
fn resume_tasks(cluster: &LocalCluster) {
    for id in sorted(&ask(cluster, "/v1/tasks", None)["tasks"], "/id") {
        ask(cluster, "/v1/tasks/retry", Some(&json!({"ids": [id]})));
    }
}

/// What a wing holds.
fn contents(cluster: &LocalCluster, wing: &str) -> Value {
    resume_tasks(cluster);
    let mut contents = call(cluster, wing, "contents", json!({}))["ok"].take();
    // A repeating timer may fall due again at any time.
    for done in contents["done"].as_array_mut().into_iter().flatten() {
        if done[0].as_str().unwrap().starts_with("daily") {
            done[1] = json!(1);
        }
    }
    contents
}

/// The calls that were sent to the old nodes, each with its reply.
fn answers(folder: &TempDir) -> Vec<Value> {
    let mut answers: Value =
        serde_json::from_slice(&std::fs::read(folder.path().join("answers.json")).unwrap()).unwrap();
    serde_json::from_value(answers["calls"].take()).unwrap()
}

fn assert_retry_gets_first_reply(cluster: &LocalCluster, answer: &Value) {
    let (first, again) = (&answer["reply"], ask(cluster, "/v1/call", Some(&answer["call"])));
    assert!(["stamp", "ok", "rejected"].iter().all(|key| again.get(key) == first.get(key)), "{first}, but {again}");
}

fn assert_all_is_there(cluster: &LocalCluster, answers: &[Value]) {
    // These come first, so that the contents show it if one is applied again.
    answers.iter().for_each(|answer| assert_retry_gets_first_reply(cluster, answer));

    let once = |labels: &[&str]| Vec::from_iter(labels.iter().map(|label| json!([label, 1])));
    let a = json!({
        "card": {"title": "Über", "year": 1859, "marks": ["Rare", {"Weight": 0.1}, {"Lent": {"days": -3}}]},
        "shelves": Vec::from_iter((1..=8).map(|number| json!([format!("shelf {number}"), number]))),
        "visits": 8,
        "latest": [[6, 6], [7, 7], [8, 8]],
        "books": [],
        "done": once(&["daily checkpointed", "daily logged", "task 1 2", "task 5 6", "timer checkpointed", "timer logged"]),
    });
    let b = json!({
        "card": {"title": "", "year": null, "marks": []},
        "shelves": [],
        "visits": 0,
        "latest": [],
        "books": [1, 5],
        "done": once(&["follow-up checkpointed", "follow-up logged"]),
    });
    await_value([a, b], || ["/wing:a", "/wing:b"].map(|wing| contents(cluster, wing)));

    let dead_letters = || sorted(&ask(cluster, "/v1/dead-letters", None)["dead_letters"], "/args/what");
    await_value(["dead letter checkpointed", "dead letter logged"].map(String::from).to_vec(), dead_letters);
    assert_eq!(sorted(&ask(cluster, "/v1/rules", None)["rules"], "/target"), ["/wing:a", "/wing:b"]);
    for name in ["checkpointed", "logged"] {
        let reply = call(cluster, "/", "enrol", json!({"wing": "/wing:a", "name": name, "books": 0}));
        assert_eq!(reply["rejected"]["code"], "taken", "{reply}");
    }
}

fn assert_it_opens(name: &str, nodes: usize) {
    assert_archive_opens(&unpack(name), nodes);
}

fn assert_archive_opens(folder: &TempDir, nodes: usize) {
    let answers = answers(folder);
    let mut cluster = LocalCluster::start_unfounded(options(folder, nodes, "archive")).unwrap();
    cluster.await_health().unwrap();
    assert_all_is_there(&cluster, &answers);

    // Now the files hold both versions' writes.
    cluster.restart_all(&Vec::from_iter(cluster.all())).unwrap();
    cluster.await_health().unwrap();
    assert_all_is_there(&cluster, &answers);
    assert_eq!(call(&cluster, "/wing:a", "visit", json!({"shelf": "new", "number": 9}))["ok"], 9);

    // A replica that was not understood must not hide behind its repair from the others.
    for node in cluster.all() {
        assert!(!cluster.data_directory(node).join("set-aside").exists(), "{}", cluster.log_tail(node));
    }
}

#[test]
fn a_lone_node_of_format_4_opens_with_all_that_it_held() {
    assert_it_opens("format-4/one-node.tar.gz", 1);
}

#[test]
fn five_nodes_of_format_4_open_with_all_that_they_held() {
    assert_it_opens("format-4/five-nodes.tar.gz", 5);
}

#[test]
fn a_lone_node_of_format_5_opens_with_all_that_it_held() {
    assert_it_opens("format-5/one-node.tar.gz", 1);
}

#[test]
fn five_nodes_of_format_5_open_with_all_that_they_held() {
    assert_it_opens("format-5/five-nodes.tar.gz", 5);
}

#[test]
fn a_lone_node_of_format_6_opens_with_all_that_it_held() {
    assert_it_opens("format-6/one-node.tar.gz", 1);
}

#[test]
fn five_nodes_of_format_6_open_with_all_that_they_held() {
    assert_it_opens("format-6/five-nodes.tar.gz", 5);
}

#[test]
fn a_lone_node_of_format_7_opens_with_all_that_it_held() {
    assert_it_opens("format-7/one-node.tar.gz", 1);
}

#[test]
fn five_nodes_of_format_7_open_with_all_that_they_held() {
    assert_it_opens("format-7/five-nodes.tar.gz", 5);
}

#[test]
fn a_lone_node_of_format_8_opens_with_all_that_it_held() {
    assert_it_opens("format-8/one-node.tar.gz", 1);
}

#[test]
fn five_nodes_of_format_8_open_with_all_that_they_held() {
    assert_it_opens("format-8/five-nodes.tar.gz", 5);
}

#[test]
fn the_visits_feed_tables_and_travelling_mail_of_format_8_go_on() {
    assert_tavern_goes_on(&unpack("format-8/tavern.tar.gz"));
}

#[test]
fn a_lone_node_of_format_9_opens_with_all_that_it_held() {
    assert_archive_opens(&unpack_forked("format-9/one-node.tar.gz", 1), 1);
}

#[test]
fn five_nodes_of_format_9_open_with_all_that_they_held() {
    assert_archive_opens(&unpack_forked("format-9/five-nodes.tar.gz", 5), 5);
}

#[test]
fn the_visits_feed_tables_and_travelling_mail_of_format_9_go_on() {
    assert_tavern_goes_on(&unpack_forked("format-9/tavern.tar.gz", 5));
}

#[test]
fn a_lone_node_of_format_9b_opens_with_all_that_it_held() {
    assert_archive_opens(&unpack_forked("format-9b/one-node.tar.gz", 1), 1);
}

#[test]
fn five_nodes_of_format_9b_open_with_all_that_they_held() {
    assert_archive_opens(&unpack_forked("format-9b/five-nodes.tar.gz", 5), 5);
}

#[test]
fn the_visits_feed_tables_and_travelling_mail_of_format_9b_go_on() {
    assert_tavern_goes_on(&unpack_forked("format-9b/tavern.tar.gz", 5));
}

#[test]
fn the_bans_rules_and_marked_work_of_format_9b_are_kept() {
    assert_treasury_is_kept(treasury::Written::Format9b, unpack_forked("format-9b/treasury.tar.gz", 5));
}

#[test]
fn a_lone_node_of_format_10_opens_with_all_that_it_held() {
    assert_archive_opens(&unpack_forked("format-10/one-node.tar.gz", 1), 1);
}

#[test]
fn five_nodes_of_format_10_open_with_all_that_they_held() {
    assert_archive_opens(&unpack_forked("format-10/five-nodes.tar.gz", 5), 5);
}

#[test]
fn the_visits_feed_tables_and_travelling_mail_of_format_10_go_on() {
    assert_tavern_goes_on(&unpack_forked("format-10/tavern.tar.gz", 5));
}

#[test]
fn the_bans_rules_and_marked_work_of_format_10_are_kept() {
    assert_treasury_is_kept(treasury::Written::Format10, unpack_forked("format-10/treasury.tar.gz", 5));
}

#[test]
fn a_lone_node_of_format_11_opens_with_all_that_it_held() {
    assert_archive_opens(&unpack_forked("format-11/one-node.tar.gz", 1), 1);
}

#[test]
fn five_nodes_of_format_11_open_with_all_that_they_held() {
    assert_archive_opens(&unpack_forked("format-11/five-nodes.tar.gz", 5), 5);
}

#[test]
fn the_visits_feed_tables_and_travelling_mail_of_format_11_go_on() {
    assert_tavern_goes_on(&unpack_forked("format-11/tavern.tar.gz", 5));
}

#[test]
fn the_bans_rules_and_marked_work_of_format_11_are_kept() {
    assert_treasury_is_kept(treasury::Written::Format11, unpack_forked("format-11/treasury.tar.gz", 5));
}

fn assert_treasury_is_kept(written: treasury::Written, folder: TempDir) {
    let mut cluster = LocalCluster::start_unfounded(options(&folder, 5, "treasury")).unwrap();
    for _ in 0..2 {
        cluster.await_health().unwrap();
        answers(&folder).iter().for_each(|answer| assert_retry_gets_first_reply(&cluster, answer));
        let list = |name: &str| ask(&cluster, &format!("/v1/{name}"), None)[name.replace('-', "_")].take();
        let call = |to: &str, event: &str, args| call(&cluster, to, event, args)["ok"].take();
        treasury::assert_all_is_there(written, call, list, &|expected, read| await_value(expected, read));
        let rules = list("rules");
        assert_eq!(
            [sorted(&rules, "/target"), sorted(&rules, "/place")],
            [["/town:port", "purse"], ["pin", "with_owner"]]
        );
        cluster.restart_all(&Vec::from_iter(cluster.all())).unwrap();
    }
}

fn assert_tavern_goes_on(folder: &TempDir) {
    let answers = answers(folder);
    let mut cluster = LocalCluster::start_unfounded(options(folder, 5, "tavern")).unwrap();
    cluster.await_health().unwrap();
    answers.iter().for_each(|answer| assert_retry_gets_first_reply(&cluster, answer));
    tavern::assert_all_is_there(&answers, |to, event, args, is_right| {
        await_value(Ok(()), || {
            resume_tasks(&cluster);
            let reply = call(&cluster, to, event, args.clone());
            if reply.get("ok").is_some_and(is_right) { Ok(()) } else { Err(format!("{to} {event}: {reply}")) }
        });
    });
    assert_eq!(ask(&cluster, "/v1/dead-letters", None)["dead_letters"], json!([]));
}

#[test]
fn an_old_directory_that_may_be_a_copy_is_neither_started_nor_forked_unasked() {
    for format in 4..=8 {
        let folder = unpack(&format!("format-{format}/one-node.tar.gz"));
        let identity = || std::fs::read_to_string(folder.path().join("n0/identity")).unwrap();
        let (before, unmoved) = (identity(), Options { flags: Vec::new(), ..options(&folder, 1, "archive") });
        let refusal = LocalCluster::start_unfounded(unmoved).err().map(|error| format!("{error:#}"));
        assert!(refusal.as_ref().is_some_and(|it| it.contains("--moved-from 127.88.0.1")), "{format}: {refusal:?}");
        let refusal = fork(&folder, 0, &[]);
        assert!(!refusal.status.success() && String::from_utf8_lossy(&refusal.stderr).contains("--even-if-torn"));
        assert_eq!(identity(), before);

        assert!(fork(&folder, 0, &["--even-if-torn"]).status.success());
        assert_ne!(identity(), before, "an earlier build would take the fork for its original");
        assert_archive_opens(&folder, 1);
    }
}

#[test]
fn a_torn_fork_stays_closed_though_a_node_of_format_9b_has_joined_it_with_an_empty_disk() {
    let folder = unpack("format-9b/torn-fork.tar.gz");
    let mut options = options(&folder, 3, "archive");
    options.flags[1] = "--moved-from=127.88.0.2".into();
    let standing = |cluster: &LocalCluster| {
        let status = ask(cluster, "/v1/status", None);
        let is_known_torn = status["torn_shards"].as_array().is_some_and(|shards| !shards.is_empty());
        (is_known_torn, sorted(&status["unfit"], "/why"))
    };
    let cluster = LocalCluster::start_unfounded(options.clone()).unwrap();
    await_value((true, vec!["closed_fork".to_owned(); 3]), || standing(&cluster));
    let id = ask(&cluster, "/v1/status", None)["cluster"].take();
    assert!(folder.path().join("n0/unproven").exists());
    drop(cluster);

    options.flags.push(format!("--even-if-torn={}", id.as_str().unwrap()));
    let cluster = LocalCluster::start_unfounded(options).unwrap();
    await_value((true, Vec::new()), || standing(&cluster));
}

#[test]
fn a_fork_of_format_8_is_refused() {
    assert!(!fork(&unpack("format-8/five-nodes.tar.gz"), 0, &[]).status.success());
}

#[test]
fn the_old_stored_schema_still_keeps_out_a_build_that_would_lose_state() {
    for format in 4..=8 {
        let name = &format!("format-{format}/one-node.tar.gz");
        let folder = unpack(name);
        // The node may end before it has answered, or after.
        if let Ok(mut cluster) = LocalCluster::start_unfounded(options(&folder, 1, "guild-first")) {
            await_value(1, || cluster.take_exits().len());
        }
        let log = std::fs::read_to_string(folder.path().join("logs/n0.log")).unwrap();
        assert!(log.contains("wing") && log.contains("--force-schema"), "{log}");
    }
}
