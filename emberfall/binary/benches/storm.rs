//! Thousands of players, each with a Rust client of its own: `cargo bench -p emberfall --bench storm`.
//!
//! The scenario runner has its own connections, so it says nothing of how the client pings, leaves and dials. Run this
//! under `emberfall/play/scripts/starve-clients` for a network that is short of packets, or with `--fault` for a node that fails.

use std::path::PathBuf;
use std::sync::{Arc, Mutex};
use std::time::{Duration, Instant};

use anyhow::Result;
use clap::{Parser, ValueEnum};
use loom_client::{Client, Error, Path, Settings, Subscription, Update};
use loom_local::{LocalCluster, Options};
use serde_json::{Value, json};
use tokio::time::{sleep, sleep_until};

#[derive(Parser)]
struct Arguments {
    /// How many clients
    #[arg(long, default_value_t = 3_000)]
    players: u32,
    /// How many of them share a room, to which each subscribes
    #[arg(long, default_value_t = 30)]
    per_room: u32,
    /// The time between a player's events, of which every third is an output to its room
    #[arg(long, default_value_t = 1_333)]
    apart_ms: u64,
    /// For how long to play
    #[arg(long, default_value_t = 60)]
    seconds: u64,
    /// What happens to the first room's node, a third of the way through
    #[arg(long)]
    fault: Option<Fault>,
    /// Run the nodes from this build of Emberfall
    #[arg(long, default_value = env!("CARGO_BIN_EXE_emberfall"))]
    binary: PathBuf,
    /// Passed by `cargo bench`
    #[arg(long, hide = true)]
    bench: bool,
}

#[derive(Clone, Copy, ValueEnum)]
enum Fault {
    Kill,
    Pause,
}

/// What the players saw since it was last reported.
#[derive(Default)]
struct Tally {
    waits: Vec<Duration>,
    outputs: u64,
    gaps: u64,
}

type SharedTally = Arc<Mutex<Tally>>;

/// Where `emberfall/play/scripts/starve-clients` expects the nodes.
const FIRST_PORT: u16 = 7700;
const WINDOW: Duration = Duration::from_secs(5);
const REGIONS: u32 = 5;

#[tokio::main(worker_threads = 6)]
async fn main() -> Result<()> {
    let Arguments { players, per_room, apart_ms, seconds, fault, binary, .. } = Arguments::parse();
    loom_local::allow_many_sockets();
    let mut cluster = LocalCluster::start(Options { first_port: Some(FIRST_PORT), ..Options::new(binary) })?;
    let settings = Settings::new(cluster.addresses());
    let rooms = open_rooms(&settings, players.div_ceil(per_room)).await?;

    let (tally, apart) = (SharedTally::default(), Duration::from_millis(apart_ms));
    let mut joining = tokio::task::JoinSet::new();
    for player in 0..players {
        joining.spawn(join(settings.clone(), rooms[(player / per_room) as usize].clone(), player));
    }
    let (joined, start) = (joining.join_all().await, Instant::now());
    for joined in joined {
        let (client, room, player, outputs) = joined?;
        tokio::spawn(listen(outputs, tally.clone()));
        tokio::spawn(play(client, room, player, start + apart * player / players, apart, tally.clone()));
    }

    let (victim, elections_before) = (cluster.host_of(rooms[0].as_str())?, elections(&cluster, None)?);
    let windows = (seconds / WINDOW.as_secs()) as u32;
    println!("until s  replies/s  outputs/s  gaps  wait p50, p99, max ms  largest node MB");
    for window in 1..=windows {
        sleep_until((start + WINDOW * window).into()).await;
        report(WINDOW * window, std::mem::take(&mut tally.lock().unwrap()), &cluster);
        match fault.filter(|_| window == windows / 3) {
            Some(Fault::Kill) => cluster.kill(victim),
            Some(Fault::Pause) => cluster.pause(victim),
            None => {}
        }
    }
    let elections_after = elections(&cluster, fault.map(|_| victim))?;
    let won: f64 =
        elections_after.iter().zip(elections_before).filter_map(|(after, before)| Some((*after)? - before?)).sum();
    println!("Elections won: {won}");
    Ok(())
}

async fn open_rooms(settings: &Settings, count: u32) -> Result<Vec<Path>> {
    let session = Client::connect(settings.clone()).await?.session();
    let mut rooms = Vec::new();
    for room in 0..count {
        let region = room % REGIONS;
        if room < REGIONS {
            let args = json!({"region": region.to_string(), "treasury": 0});
            session.call::<Value>(&Path::root(), "open_region", &args).await?;
        }
        let args = json!({"room": room.to_string()});
        session.call::<Value>(&format!("/region:{region}").parse()?, "open_room", &args).await?;
        rooms.push(format!("/region:{region}/room:{room}").parse()?);
    }
    // New regions are placed a moment after they are made.
    sleep(Duration::from_secs(1)).await;
    Ok(rooms)
}

async fn join(settings: Settings, room: Path, player: u32) -> Result<(Client, Path, u32, Subscription)> {
    let client = Client::start(settings)?;
    let args = json!({"player": player.to_string(), "gold": 0, "items": {}});
    client.session().call::<Value>(&room, "spawn", &args).await?;
    let outputs = client.subscribe(&room, None).await?;
    Ok((client, room, player, outputs))
}

async fn listen(mut outputs: Subscription, tally: SharedTally) {
    while let Ok(update) = outputs.next().await {
        let mut tally = tally.lock().unwrap();
        match update {
            Update::Output(_) => tally.outputs += 1,
            Update::Gap { .. } => tally.gaps += 1,
        }
    }
}

/// Sends each event when it is due, whether or not the earlier ones are answered.
async fn play(client: Client, room: Path, player: u32, first_due: Instant, apart: Duration, tally: SharedTally) {
    let (session, own) = (client.session(), format!("{room}/player:{player}").parse().unwrap());
    for turn in 0.. {
        let due = first_due + apart * turn;
        sleep_until(due.into()).await;
        let answer = match (player + turn) % 3 {
            0 => session.call::<Value>(&room, "say", &json!({"player": player.to_string(), "text": "hello"})),
            _ => session.call::<Value>(&own, "walk", &json!({"x": turn, "y": 0})),
        };
        let tally = tally.clone();
        tokio::spawn(async move {
            match answer.await {
                Ok(_) => tally.lock().unwrap().waits.push(due.elapsed()),
                // The run is over.
                Err(Error::Stopped) => {}
                Err(error) => panic!("an event failed: {error}"),
            }
        });
    }
}

fn report(until: Duration, Tally { mut waits, outputs, gaps }: Tally, cluster: &LocalCluster) {
    waits.sort_unstable();
    let rank = |percent: usize| waits.get(waits.len().saturating_sub(1) * percent / 100).map_or(0, Duration::as_millis);
    let megabytes = cluster.all().map(|node| cluster.usage(node).memory_bytes >> 20).max().unwrap_or(0);
    let (replies, outputs) = (waits.len() as u64 / WINDOW.as_secs(), outputs / WINDOW.as_secs());
    let (until, p50, p99, max) = (until.as_secs(), rank(50), rank(99), rank(100));
    println!("{until:7} {replies:10} {outputs:10} {gaps:5} {p50:8} {p99:6} {max:6} {megabytes:16}");
}

/// How many each node has won, but for the one that has `failed`.
fn elections(cluster: &LocalCluster, failed: Option<usize>) -> Result<Vec<Option<f64>>> {
    let won_by = |node| {
        let (_, metrics) = cluster.operator().request(&cluster.address(node), "/metrics", None)?;
        let counts = metrics.lines().filter(|line| line.starts_with("loom_elections_total"));
        anyhow::Ok(counts.filter_map(|line| line.rsplit(' ').next()?.parse::<f64>().ok()).sum())
    };
    cluster.all().map(|node| (Some(node) != failed).then(|| won_by(node)).transpose()).collect()
}
