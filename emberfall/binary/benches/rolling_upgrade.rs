//! Upgrades every node in turn to a build with one more field and event, while `scenarios/peak.toml` is played and
//! checked: `cargo bench -p emberfall --bench rolling_upgrade`. Exits with an error if an event fails.

use std::path::{Path, PathBuf};
use std::process::Command;
use std::thread::sleep;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use loom_local::{LocalCluster, Options};
use serde_json::{Value, json};

/// As in the scenario.
const NODES: usize = 8;
const SECONDS: u64 = 60;
/// For setting up the world, and some seconds of undisturbed play.
const HEAD_START: Duration = Duration::from_secs(10);
const BETWEEN_NODES: Duration = Duration::from_secs(2);

fn main() -> Result<()> {
    let (old, new) = (env!("CARGO_BIN_EXE_emberfall"), build_with_titles()?);
    let mut cluster = LocalCluster::start(Options { nodes: NODES, ..Options::new(old) })?;
    let figures = cluster.folder().join("figures.json");
    let mut play = Command::new(old)
        .args(["play", concat!(env!("CARGO_MANIFEST_DIR"), "/../../scenarios/peak.toml")])
        .args(["--cluster", &cluster.addresses().join(","), "--seconds", &SECONDS.to_string(), "--json"])
        .arg(&figures)
        .spawn()?;
    let started = Instant::now();
    sleep(HEAD_START);

    let rolled = roll(&mut cluster, new).map(|()| started.elapsed());
    let played = play.wait()?;
    ensure!(rolled? < Duration::from_secs(SECONDS), "the play ended before the upgrade did");
    try_new_event(&cluster)?;

    let figures: Value = serde_json::from_slice(&std::fs::read(figures)?)?;
    let total = &figures["summary"]["total"];
    println!(
        "Rolling upgrade: {} events, {} failed; p99 {} ms, longest wait {} ms",
        total["count"], total["failed"], total["p99_ms"], total["max_ms"]
    );
    ensure!(played.success() && total["failed"] == 0, "the upgrade was not seamless");
    Ok(())
}

fn build_with_titles() -> Result<PathBuf> {
    let target = Path::new(env!("CARGO_TARGET_TMPDIR")).join("titles");
    let build = ["build", "--release", "--package", "emberfall", "--features", "titles", "--target-dir"];
    ensure!(Command::new(env!("CARGO")).args(build).arg(&target).status()?.success(), "the new build failed");
    Ok(target.join("release/emberfall"))
}

/// What an operator does: SIGTERM, start the new build, wait until the cluster is whole, and go on to the next.
fn roll(cluster: &mut LocalCluster, binary: PathBuf) -> Result<()> {
    cluster.options_mut().binary = Some(binary);
    for node in cluster.all() {
        let began = Instant::now();
        ensure!(cluster.terminate(node)?.success(), "{} did not stop cleanly", cluster.name(node));
        cluster.restart(node)?;
        cluster.await_health()?;
        eprintln!("Upgraded {} in {:.1?}.", cluster.name(node), began.elapsed());
        sleep(BETWEEN_NODES);
    }
    Ok(())
}

/// Gives a title to a player that the old build made.
fn try_new_event(cluster: &LocalCluster) -> Result<()> {
    let (operator, address, room) = (cluster.operator(), cluster.address(0), "/region:0/room:0");
    let state: Value = operator.get(&address, &format!("/v1/inspect?context={room}"))?;
    let player = state["fields"]["players"][0].as_str().context("the room is empty")?;
    for (title, before) in [("the Bold", ""), ("the Wise", "the Bold")] {
        let call = json!({"to": format!("{room}/player:{player}"), "event": "entitle", "args": {"title": title}});
        let reply = operator.post(&address, "/v1/call", &call)?;
        ensure!(reply["ok"] == before, "the new event answered {reply}");
    }
    Ok(())
}
