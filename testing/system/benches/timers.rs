//! How late timers fire while a million are pending: `cargo bench -p loom-system-tests --bench timers`.
//!
//! The timers are spread evenly over the ships, and over a span of time of which only the start is waited for. Some
//! ships have a subscriber, who sees when each handler ran, and when its committed output arrived.

use std::time::{Duration, SystemTime};

use anyhow::{Result, ensure};
use clap::Parser;
use loom_client::{Client, Path, Settings, Update};
use loom_local::{LocalCluster, Options};
use loom_test_apps::harbor::Bell;
use serde_json::{Value, json};

#[derive(Parser)]
struct Arguments {
    /// How many are still pending when the measurement ends
    #[arg(long, default_value_t = 1_000_000)]
    pending: u64,
    /// How many fire each second
    #[arg(long, default_value_t = 5_000)]
    rate: u64,
    /// For how long to measure
    #[arg(long, default_value_t = 30)]
    seconds: u64,
    /// How many contexts have timers
    #[arg(long, default_value_t = 50_000)]
    ships: u64,
    /// How many of those are watched
    #[arg(long, default_value_t = 2_000)]
    watched: u64,
    /// How many seconds to allow for setting the timers
    #[arg(long, default_value_t = 20)]
    lead: u64,
    /// More flags for every node
    #[arg(long, allow_hyphen_values = true)]
    node_flag: Vec<String>,
    /// Passed by `cargo bench`
    #[arg(long, hide = true)]
    bench: bool,
}

const DOCKS: u64 = 20;
const CALLS_IN_FLIGHT: usize = 500;

#[tokio::main(worker_threads = 2)]
async fn main() -> Result<()> {
    let arguments = Arguments::parse();
    let options = Options { flags: arguments.node_flag.clone(), ..Options::new(env!("CARGO_BIN_EXE_test-app")) };
    let cluster = LocalCluster::start(options)?;
    let client = Client::connect(Settings::new(cluster.addresses())).await?;
    let Arguments { pending, rate, seconds, ships, watched, lead, .. } = arguments;
    let dock = |ship: u64| format!("/dock:{}", ship % DOCKS);
    let berth = |ship: u64| format!("{}/ship:{ship}", dock(ship));

    call_all(&client, "open", (0..DOCKS).map(|dock| ("/".into(), json!({"dock": dock.to_string()})))).await?;
    call_all(&client, "launch", (0..ships).map(|ship| (dock(ship), json!({"ship": ship.to_string()})))).await?;

    let (count, apart_ms) = ((pending + rate * seconds).div_ceil(ships), ships * 1000 / rate);
    let (start_ms, end_ms) = (now_ms() + lead * 1000, now_ms() + (lead + seconds) * 1000);
    let first_due = |ship: u64| start_ms + ship * apart_ms / ships;
    let wind = |ship| json!({"first": 0, "count": count, "from_ms": first_due(ship), "apart_ms": apart_ms});
    call_all(&client, "wind", (0..ships).map(|ship| (berth(ship), wind(ship)))).await?;

    let mut watchers = tokio::task::JoinSet::new();
    // An odd stride, so that every dock has its share.
    for ship in (0..ships).step_by((ships / watched) as usize | 1) {
        let due = end_ms.saturating_sub(first_due(ship)).div_ceil(apart_ms).min(count);
        watchers.spawn(watch(client.clone(), berth(ship).parse()?, due));
    }
    ensure!(now_ms() + 1000 < start_ms, "setting the timers took too long: raise --lead");
    println!("{} timers are set on {ships} contexts, and {rate} fire each second for {seconds} s.", count * ships);

    let all = tokio::time::timeout(Duration::from_secs(lead + seconds + 60), watchers.join_all()).await?;
    let (ran, seen): (Vec<_>, Vec<_>) = all.into_iter().collect::<Result<Vec<_>>>()?.into_iter().flatten().unzip();
    report("its handler ran", ran);
    report("a subscriber had its committed output", seen);
    Ok(())
}

async fn call_all(client: &Client, event: &str, calls: impl Iterator<Item = (String, Value)>) -> Result<()> {
    let mut answers = std::collections::VecDeque::new();
    for (to, args) in calls {
        answers.push_back(client.session().call::<Value>(&to.parse()?, event, &args));
        if let Some(oldest) = (answers.len() > CALLS_IN_FLIGHT).then(|| answers.pop_front()).flatten() {
            oldest.await?;
        }
    }
    for answer in answers {
        answer.await?;
    }
    Ok(())
}

/// For each of a ship's first timers, the ms from its time until it ran, and until it was seen here.
async fn watch(client: Client, ship: Path, count: u64) -> Result<Vec<(u64, u64)>> {
    let (mut bells, mut lateness) = (client.subscribe(&ship, Some(1)).await?, Vec::new());
    while (lateness.len() as u64) < count {
        let Update::Output(output) = bells.next().await? else { anyhow::bail!("{ship} had a gap") };
        let Bell { due, ran } = output.data.to_value()?;
        ensure!(ran >= due, "a timer of {ship} fired early");
        lateness.push((ran - due, now_ms().saturating_sub(due)));
    }
    Ok(lateness)
}

fn report(what: &str, mut lateness: Vec<u64>) {
    lateness.sort_unstable();
    let [p50, p99, max] = [50, 99, 100].map(|percent| lateness[(lateness.len() - 1) * percent / 100]);
    println!("From a timer's time until {what}: p50 {p50} ms, p99 {p99} ms, max {max} ms ({} timers)", lateness.len());
}

fn now_ms() -> u64 {
    SystemTime::UNIX_EPOCH.elapsed().map_or(0, |since| since.as_millis() as u64)
}
