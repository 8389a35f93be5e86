//! The scenario runner and the demo, run as a person would run them: real processes, real faults, the checker on.

use std::io::{BufRead, BufReader};
use std::path::Path;
use std::process::{Command, Output, Stdio};
use std::sync::{Mutex, MutexGuard, PoisonError};
use std::time::{Duration, Instant, SystemTime};

use loom_local::{LocalCluster, Operator, Options, Port};
use serde_json::{Value, json};

const BINARY: &str = env!("CARGO_BIN_EXE_emberfall");

/// The checker holds a cluster to its promises about waiting, so clusters do not compete for a small machine.
fn one_at_a_time() -> MutexGuard<'static, ()> {
    static TURN: Mutex<()> = Mutex::new(());
    TURN.lock().unwrap_or_else(PoisonError::into_inner)
}

fn play(scenario: &str, folder: &Path) -> Command {
    let mut command = Command::new(BINARY);
    let file = format!("{}/../../scenarios/{scenario}.toml", env!("CARGO_MANIFEST_DIR"));
    command.args(["play", &file]).current_dir(folder).stdout(Stdio::piped()).stderr(Stdio::piped());
    command
}

/// Demands a run in which every happening took place, every event was answered, and these checks had work to do.
fn expect_clean(output: &Output, folder: &Path, checks: &[&str]) {
    let printed = format!("{}{}", String::from_utf8_lossy(&output.stdout), String::from_utf8_lossy(&output.stderr));
    assert!(output.status.success(), "{printed}");
    let result: Value = serde_json::from_slice(&std::fs::read(folder.join("result.json")).unwrap()).unwrap();
    assert_eq!(result["summary"]["verdict"], "check passed", "{printed}");
    assert_eq!(result["summary"]["total"]["failed"], 0, "{printed}");
    assert_eq!(result["raw"]["observations"]["notices"], json!([]), "{printed}");
    for name in checks {
        let check = result["raw"]["verdict"]["checks"].as_array().unwrap().iter().find(|check| check["name"] == *name);
        assert!(check.is_some_and(|check| check["examined"] != 0), "{name} examined nothing:\n{printed}");
    }
}

fn eventually(what: &str, holds: impl Fn() -> bool) {
    let start = Instant::now();
    while !holds() {
        assert!(start.elapsed() < Duration::from_secs(120), "gave up waiting until {what}");
        std::thread::sleep(Duration::from_millis(100));
    }
}

#[test]
fn smoke_keeps_every_promise() {
    let (_turn, folder) = (one_at_a_time(), tempfile::tempdir().unwrap());
    let output =
        play("smoke", folder.path()).args(["--json", "result.json", "--html", "report.html"]).output().unwrap();
    expect_clean(&output, folder.path(), &["replay", "order", "retries", "outputs", "waits", "moves"]);
    assert!(std::fs::read_to_string(folder.path().join("report.html")).unwrap().contains("<svg"));
}

#[test]
fn mirrors_of_rooms_stay_exact_through_moves_and_a_failure() {
    let (_turn, folder) = (one_at_a_time(), tempfile::tempdir().unwrap());
    let output = play("mirrors", folder.path()).args(["--json", "result.json"]).output().unwrap();
    expect_clean(&output, folder.path(), &["replay", "mirrors"]);
}

#[test]
fn every_kind_of_happening_keeps_every_promise() {
    let (_turn, folder) = (one_at_a_time(), tempfile::tempdir().unwrap());
    let output =
        play("happenings", folder.path()).args(["--json", "result.json", "--encoding", "json"]).output().unwrap();
    expect_clean(&output, folder.path(), &["replay", "outputs", "bystanders"]);
    let named = |cause| windows_naming(folder.path(), cause, 0.0) > 0;
    assert!(named("election") && (named("disconnected") || named("silent_node")));
}

#[test]
fn a_small_evening_begins_with_a_backup_while_a_crowd_watches() {
    let (_turn, folder) = (one_at_a_time(), tempfile::tempdir().unwrap());
    let flags = ["--json", "result.json", "--secure", "--seconds", "14", "--rate-scale", "0.1"];
    let output = play("small-evening", folder.path()).args(flags).output().unwrap();
    expect_clean(&output, folder.path(), &["replay", "outputs"]);
    let result: Value = serde_json::from_slice(&std::fs::read(folder.path().join("result.json")).unwrap()).unwrap();
    let backup = &result["summary"]["faults"][0];
    assert!(backup["what"] == "backup" && backup["until"].is_number(), "{backup}");
}

#[test]
fn the_report_puts_slow_links_down_to_the_network() {
    let (_turn, folder) = (one_at_a_time(), tempfile::tempdir().unwrap());
    let flags = ["--json", "result.json", "--delay-ms", "15", "--seconds", "2", "--rate-scale", "0.1", "--no-check"];
    let output = play("five-nodes", folder.path()).args(flags).output().unwrap();
    let printed = String::from_utf8_lossy(&output.stdout);
    assert!(printed.contains("network at n") && printed.contains("is unattributed"), "{printed}");
    assert_eq!(windows_naming(folder.path(), "network", 15.0), 1, "{printed}");
}

/// In how many windows the slowest events spent over `least_ms` on this cause, at all nodes together.
fn windows_naming(folder: &Path, cause: &str, least_ms: f64) -> usize {
    let result: Value = serde_json::from_slice(&std::fs::read(folder.join("result.json")).unwrap()).unwrap();
    let spent = |window: &Value| {
        let parts = window["slowest"]["causes"].as_array().unwrap().iter().filter(|part| part["cause"] == cause);
        parts.map(|part| part["mean_ms"].as_f64().unwrap()).sum::<f64>()
    };
    result["summary"]["windows"].as_array().unwrap().iter().filter(|window| spent(window) > least_ms).count()
}

#[test]
fn players_with_their_own_secure_sockets_keep_every_promise() {
    let (_turn, folder) = (one_at_a_time(), tempfile::tempdir().unwrap());
    let flags = ["--json", "result.json", "--secure", "--socket-per-player", "--seconds", "3", "--rate-scale", "0.2"];
    expect_clean(&play("smoke", folder.path()).args(flags).output().unwrap(), folder.path(), &["replay", "outputs"]);
}

#[test]
fn a_crowd_that_is_split_among_threads_gets_every_output_while_its_room_moves() {
    let (_turn, folder) = (one_at_a_time(), tempfile::tempdir().unwrap());
    let flags = "--json result.json --socket-per-player --threads 2 --seconds 10 --peak-rate 40";
    let output = play("watched-hot-room", folder.path()).args(flags.split(' ')).output().unwrap();
    expect_clean(&output, folder.path(), &["replay", "outputs", "moves"]);
}

#[test]
fn an_audience_is_dealt_over_all_parts_and_judged_by_the_one_that_plays_its_room() {
    let (_turn, folder) = (one_at_a_time(), tempfile::tempdir().unwrap());
    let scenario = r#"
        seconds = 3
        world = { regions = 2, rooms_per_region = 1, players = 10, item_kinds = 1 }
        stream = [{ name = "talk", within = "/", rate = [[0, 100]], mix = { say = 1 } }]
        watch.audience = { "/region:0/room:0" = 30 }
    "#;
    std::fs::write(folder.path().join("talk.toml"), scenario).unwrap();
    let cluster = LocalCluster::start(Options::new(BINARY)).unwrap();
    let start = SystemTime::UNIX_EPOCH.elapsed().unwrap().as_secs() + 6;
    let ports = [(); 2].map(|()| Port::any().unwrap());
    let meet = ports.each_ref().map(Port::address).join(",");
    let parts = [0, 1].map(|part| {
        let address = cluster.address(0);
        let words = format!(
            "play talk.toml --cluster {address} --part {part}/2 --meet {meet} --start-at {start} --json {part}"
        );
        (
            part,
            Command::new(BINARY)
                .args(words.split(' '))
                .current_dir(folder.path())
                .stdout(Stdio::piped())
                .spawn()
                .unwrap(),
        )
    });
    let [first, second] = parts.map(|(part, process)| {
        let output = process.wait_with_output().unwrap();
        assert!(output.status.success(), "{}", String::from_utf8_lossy(&output.stdout));
        let result: Value =
            serde_json::from_slice(&std::fs::read(folder.path().join(part.to_string())).unwrap()).unwrap();
        let mut checks = result["raw"]["verdict"]["checks"].as_array().unwrap().iter();
        let examined = &checks.find(|check| check["name"] == "outputs").unwrap()["examined"];
        (result["summary"]["crowd_delay"]["count"].as_u64().unwrap(), examined.as_u64().unwrap())
    });
    assert!(first.0 > 0 && second.0 > 0 && first.1 == first.0 + second.0, "{first:?} and {second:?}");
}

#[test]
fn the_parts_of_a_run_merge_into_one_that_is_checked() {
    let (_turn, folder) = (one_at_a_time(), tempfile::tempdir().unwrap());
    let cluster = LocalCluster::start(Options::new(BINARY)).unwrap();
    let start = SystemTime::UNIX_EPOCH.elapsed().unwrap().as_secs() + 8;
    let parts = [0, 1].map(|part| {
        let flags = format!(
            "--cluster {} --part {part}/2 --start-at {start} --json {part}.json --history {part}.history",
            cluster.address(0)
        );
        play("smoke", folder.path()).args(flags.split(' ')).args(["--seconds", "5", "--threads", "2"]).spawn().unwrap()
    });
    for part in parts {
        let output = part.wait_with_output().unwrap();
        assert!(output.status.success(), "{output:?}");
    }
    let merge = |words: &str| Command::new(BINARY).args(words.split(' ')).current_dir(folder.path()).output().unwrap();
    expect_clean(
        &merge("merge 0.json 1.json --history 0.history 1.history --json result.json"),
        folder.path(),
        &["replay"],
    );
    assert_eq!(merge("merge 0.json").status.code(), Some(2));
}

#[test]
fn parts_that_meet_split_regions_and_each_judges_a_fault_that_was_made_from_outside() {
    let (_turn, folder) = (one_at_a_time(), tempfile::tempdir().unwrap());
    let mut cluster = LocalCluster::start(Options::new(BINARY)).unwrap();
    let now = || SystemTime::UNIX_EPOCH.elapsed().unwrap().as_secs_f64();
    let start = now() as u64 + 6;
    let ports = [(); 2].map(|()| Port::any().unwrap());
    let meet = ports.each_ref().map(Port::address).join(",");
    let parts = [0, 1].map(|part| {
        let flags = format!(
            "--cluster {} --part {part}/2 --meet {meet} --faults faults --start-at {start} --seconds 8 \
             --json {part}.json --history {part}.history",
            cluster.address(0)
        );
        play("smoke", folder.path()).args(flags.split(' ')).spawn().unwrap()
    });
    std::thread::sleep(Duration::from_secs_f64(start as f64 + 6.0 - now()));
    let fault = json!({ "node": cluster.name(4), "what": "kill", "from": now() });
    cluster.kill(4);
    std::fs::write(folder.path().join("faults"), fault.to_string()).unwrap();

    let read =
        |file: String| serde_json::from_slice::<Value>(&std::fs::read(folder.path().join(file)).unwrap()).unwrap();
    for (part, process) in parts.into_iter().enumerate() {
        let output = process.wait_with_output().unwrap();
        let printed = String::from_utf8_lossy(&output.stdout);
        assert!(output.status.success() && printed.contains("check passed"), "{printed}{output:?}");
        let result = read(format!("{part}.json"));
        assert_eq!(result["summary"]["total"]["failed"], 0, "{printed}");
        for check in result["raw"]["verdict"]["checks"].as_array().unwrap() {
            let must_work = ["replay", "order", "outputs", "bystanders"].contains(&check["name"].as_str().unwrap());
            assert!(!must_work || check["examined"] != 0, "{printed}");
        }
    }
    let fault = &read("0.json".into())["summary"]["faults"][0];
    assert!(fault["bystanders"]["p99_ms"].as_f64().is_some_and(|p99| p99 > 0.0), "{fault}");
    let words = "merge 0.json 1.json --history 0.history 1.history --json result.json".split(' ');
    let output = Command::new(BINARY).args(words).current_dir(folder.path()).output().unwrap();
    let printed = String::from_utf8_lossy(&output.stdout);
    assert!(output.status.success() && printed.contains("2000 of 2000 players were inspected"), "{printed}");
}

#[test]
fn a_runner_that_is_offered_more_than_it_can_send_says_so() {
    let (_turn, folder) = (one_at_a_time(), tempfile::tempdir().unwrap());
    let flags = "--json result.json --peak-rate 100000000 --threads 1 --max-open 1 --seconds 1 --no-check";
    let output = play("five-nodes", folder.path()).args(flags.split(' ')).output().unwrap();
    let printed = String::from_utf8_lossy(&output.stdout);
    assert!(printed.contains("limited by the runner's"), "{printed}");
}

#[test]
fn a_malformed_scenario_is_refused_with_its_line() {
    let file = tempfile::NamedTempFile::new().unwrap();
    std::fs::write(&file, "seed = 1\nseconds = \"long\"\n").unwrap();
    let output = Command::new(BINARY).arg("play").arg(file.path()).output().unwrap();
    assert_eq!(output.status.code(), Some(2));
    assert!(String::from_utf8_lossy(&output.stderr).contains("line 2"));
}

#[test]
fn the_demo_keeps_its_gold_through_a_kill_and_leaves_nothing_behind() {
    let (_turn, folder) = (one_at_a_time(), tempfile::tempdir().unwrap());
    let mut demo = KilledOnDrop(
        Command::new(BINARY).env("TMPDIR", folder.path()).stdin(Stdio::null()).stdout(Stdio::piped()).spawn().unwrap(),
    );
    let mut lines = BufReader::new(demo.0.stdout.take().unwrap()).lines();
    let link = lines.find_map(|line| Some(line.ok()?.split_once("http://")?.1.to_owned())).expect("the demo ended");
    let (node, port) = link.split_once("/?demo=").unwrap();
    let (operator, buttons) = (Operator::new(None).unwrap(), format!("127.0.0.1:{port}"));
    let gold = || operator.get::<Value>(&buttons, "/demo").unwrap()["gold"].clone();

    operator.post(&buttons, "/demo/kill", &json!({ "node": "n1" })).unwrap();
    assert_eq!(operator.request(&buttons, "/demo/kill", Some(&json!({ "node": "n1" }))).unwrap().0, 409);
    let audits = gold()["audits"].as_u64().unwrap();
    eventually("the gold is audited again", || gold()["audits"].as_u64().unwrap() > audits + 1);
    assert_eq!(gold()["mismatches"], 0);

    drop(demo);
    eventually("the files are gone", || std::fs::read_dir(folder.path()).unwrap().next().is_none());
    eventually("the nodes are gone", || operator.status(node).is_err());
}

struct KilledOnDrop(std::process::Child);

impl Drop for KilledOnDrop {
    fn drop(&mut self) {
        let _ = self.0.kill();
        let _ = self.0.wait();
    }
}
