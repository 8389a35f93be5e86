//! `check-build` and `upgrade`: what comes before a deploy, and what may come after.

use std::collections::BTreeSet;
use std::num::NonZeroU32;
use std::path::PathBuf;
use std::process::Command;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use clap::Args;
use indicatif::{HumanCount, ProgressBar};
use loom_client::{Client, Encoding, Error, Path};
use loom_protocol::schema::{Build, Remembered, UPGRADE, explain};
use serde::Deserialize;
use serde_json::json;
use tokio::task::JoinSet;

use crate::backup::list_contexts;
use crate::connection::Connection;
use crate::screen::Screen;

/// So many upgrades are in flight, each from a session of its own.
const SESSIONS: u32 = 32;
const FAILURES_SHOWN: usize = 10;

#[derive(Args)]
pub(crate) struct CheckBuildArgs {
    /// The application's new binary, or a .json file with what its `stored-schema` subcommand prints
    build: PathBuf,
    /// All nodes will be stopped before any starts with it, so it need not be able to talk to them
    #[arg(long)]
    full_stop: bool,
}

/// What a build prints of itself, or a node's status says. Earlier releases of Loom name no version.
#[derive(Deserialize, PartialEq)]
struct Speaker {
    peer_protocol: Option<u16>,
}

pub(crate) async fn check_build(args: CheckBuildArgs, cluster: &Connection, screen: Screen) -> Result<()> {
    let name = args.build.display();
    let (build, speaker) = read_build(&args.build).with_context(|| format!("can't learn what {name} stores"))?;
    let remembered: Remembered = cluster.operator()?.get("stored-schema", &[]).await?;
    let (id, differences) = (build.id(), build.differences(&remembered.kinds));
    let is_running = remembered.running.values().any(|running| *running == id);
    ensure!(
        differences.is_empty()
            || build.ids(&remembered.kinds).iter().any(|id| remembered.running.values().any(|running| running == id)),
        "{name} can't take over the cluster's state, so its nodes would be refused:\n{}",
        explain(&differences)
    );
    ensure!(
        args.full_stop || speaker.peer_protocol.is_some() && speaker == cluster.operator()?.get("status", &[]).await?,
        "{name} fits the cluster's state, but is not known to speak its nodes' peer protocol, since it is built on another \
         release of Loom. A node that was restarted with it would be cut off. Take a backup, stop all nodes, and start them all \
         with it. To check a build for that, add --full-stop"
    );
    let notes = build.notes(&remembered.build, &remembered.kinds);
    screen.show(&json!({ "schema": id, "running": is_running, "differences": differences, "notes": notes }), |_| {
        let notes = String::from_iter(notes.iter().map(|note| format!("\nNote: {note}.")));
        if differences.is_empty() {
            return format!("{name} can take over the cluster's state.{notes}");
        }
        format!("{name} may join only for as long as some node runs its schema:\n{}{notes}", explain(&differences))
    })
}

fn read_build(file: &std::path::Path) -> Result<(Build, Speaker)> {
    let printed = if file.extension().is_some_and(|extension| extension == "json") {
        std::fs::read(file)?
    } else {
        let output = Command::new(std::path::absolute(file)?).arg("stored-schema").output()?;
        ensure!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr).trim());
        output.stdout
    };
    Ok((serde_json::from_slice(&printed)?, serde_json::from_slice(&printed)?))
}

#[derive(Args)]
pub(crate) struct UpgradeArgs {
    /// The root of the subtree to upgrade
    #[arg(long, default_value = "/")]
    context: Path,
    /// How many contexts to visit each second, at most
    #[arg(long, default_value = "2000")]
    rate: NonZeroU32,
}

/// What one visit to each context came to.
#[derive(Default)]
struct Pass {
    upgraded: u64,
    failures: Vec<String>,
}

/// The build that all nodes run.
async fn common_build(cluster: &Connection) -> Result<Build> {
    let Remembered { running, build, .. } = cluster.operator()?.get("stored-schema", &[]).await?;
    ensure!(
        running.values().collect::<BTreeSet<_>>().len() == 1,
        "the nodes run different schemas, and an old one can't read upgraded state. Finish the deploy first:\n{}",
        running.iter().map(|(node, id)| format!("  {node}  {id}")).collect::<Vec<_>>().join("\n")
    );
    Ok(build)
}

pub(crate) async fn upgrade(args: UpgradeArgs, cluster: &Connection, screen: Screen) -> Result<()> {
    let mut build = common_build(cluster).await?;
    let client = cluster.client(Encoding::Binary).await?;
    let mut upgraded = 0;
    // A visit can miss a context that changes owner, so only a listing can show that none is left.
    let (contexts, failures) = loop {
        let spinner = screen.spinner(format!("Listing the contexts in {}", args.context));
        let version = |kind: &str| build.kind(kind).map_or(1, |kind| kind.version);
        let (contexts, is_any_outdated) = list_contexts(&client, cluster, &args.context, version).await?;
        drop(spinner);
        let doing = if upgraded == 0 { "Upgrading" } else { "Checking" };
        let bar = screen.progress(Some(contexts.len() as u64), "{msg} {wide_bar} {human_pos} contexts ({eta} left)");
        let pass = visit_all(&client, &contexts, args.rate, &bar.with_message(doing)).await?;
        upgraded += pass.upgraded;
        if pass.upgraded == 0 {
            if !is_any_outdated || !pass.failures.is_empty() {
                break (contexts.len() as u64, pass.failures);
            }
            // No visit would ever upgrade it if its node has been given an older build meanwhile.
            build = common_build(cluster).await?;
        }
    };
    ensure!(
        failures.is_empty(),
        "upgraded {} contexts, but {} are left as they were:\n  {}",
        HumanCount(upgraded),
        HumanCount(failures.len() as u64),
        failures[..failures.len().min(FAILURES_SHOWN)].join("\n  ")
    );
    screen.show(&json!({ "context": args.context, "upgraded": upgraded, "checked": contexts }), |_| {
        format!("Upgraded {} contexts. All in {} now have the latest version.", HumanCount(upgraded), args.context)
    })
}

async fn visit_all(client: &Client, contexts: &[Path], rate: NonZeroU32, bar: &ProgressBar) -> Result<Pass> {
    let mut workers = JoinSet::new();
    for first in 0..SESSIONS as usize {
        let share = contexts.iter().skip(first).step_by(SESSIONS as usize).cloned().collect();
        let period = Duration::from_secs(SESSIONS.into()) / rate.get();
        workers.spawn(visit(client.clone(), share, period, bar.clone()));
    }
    let mut whole = Pass::default();
    while let Some(pass) = workers.join_next().await {
        let pass = pass??;
        whole.upgraded += pass.upgraded;
        whole.failures.extend(pass.failures);
    }
    whole.failures.sort();
    Ok(whole)
}

async fn visit(client: Client, contexts: Vec<Path>, period: Duration, bar: ProgressBar) -> Result<Pass> {
    #[derive(Deserialize)]
    struct Visited {
        upgraded: bool,
    }

    let (session, mut pass) = (client.session(), Pass::default());
    let mut next = tokio::time::Instant::now();
    for mut context in contexts {
        tokio::time::sleep_until(next).await;
        next = tokio::time::Instant::now() + period;
        match session.call_following::<Visited>(&mut context, UPGRADE, &json!({})).await {
            Ok(visited) => pass.upgraded += u64::from(visited.value.upgraded),
            Err(error) if error.code() == Some("no_such_context") => {}
            Err(Error::Rejected { rejection, .. }) => pass.failures.push(format!("{context}: {}", rejection.message)),
            Err(error) => return Err(error.into()),
        }
        bar.inc(1);
    }
    Ok(pass)
}
