//! What ranks, ranges and queries cost through a real client: `cargo bench -p loom-system-tests --bench ranks -- 1000000`.
//!
//! The argument is the number of players on the board. This program is also the nodes' own.

use std::process::ExitCode;
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use loom::prelude::*;
use loom::serde::de::IgnoredAny;
use loom_client::{Client, Path, Settings};
use loom_local::{LocalCluster, Options};
use serde_json::{Value, json};
use tokio::task::JoinSet;

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

const FILLED_AT_ONCE: u64 = 10_000;
const SESSIONS: usize = 1000;
const RANKS_AT_ONCE: u32 = 2000;

#[loom::context]
struct World {
    boards: Children<Board>,
}

/// The board `plain` uses its map, and any other its leaderboard.
#[loom::context(owner = World)]
struct Board {
    ranked: Ranked<u64, u64>,
    plain: Map<u64, u64>,
}

#[loom::events]
impl World {
    #[event]
    fn open(&self, board: Name) {
        self.boards.create(&board);
    }
}

#[loom::events]
impl Board {
    /// Gives so many players a score: those from `first` on, or else any below `players`.
    #[event]
    fn submit(&self, cx: &Cx<Self>, first: Option<u64>, count: u64, players: u64) {
        let is_plain = cx.address().name() == "plain";
        for nth in 0..count {
            let player = first.map_or_else(|| cx.random_below(players), |first| first + nth);
            let score = cx.random_below(1 << 24);
            if is_plain {
                self.plain.insert(&player, score)
            } else {
                self.ranked.insert(&player, score)
            };
        }
    }

    #[query]
    fn ranks(&self, cx: &Cx, count: u32, players: u64) -> u64 {
        (0..count).filter_map(|_| self.ranked.rank(&cx.random_below(players))).sum()
    }

    #[query]
    fn range(&self, cx: &Cx, players: u64) -> Vec<(u64, u64)> {
        self.plain.range(cx.random_below(players)..).take(20).collect()
    }

    #[query]
    fn page(&self, from: u64, lines: usize) -> Vec<Standing<u64, u64>> {
        self.ranked.page(from, lines)
    }

    #[event(read_only)]
    fn recorded_page(&self, from: u64, lines: usize) -> Vec<Standing<u64, u64>> {
        self.ranked.page(from, lines)
    }

    #[event]
    fn clear(&self) {
        self.ranked.clear();
        self.plain.clear();
    }
}

fn main() -> Result<ExitCode> {
    match std::env::args().nth(1).as_deref() {
        Some("--bench") | None => measure(1_000_000),
        Some(argument) => argument.parse().map_or_else(|_| Ok(loom::main::<World>()), measure),
    }
}

#[tokio::main(worker_threads = 2)]
async fn measure(players: u64) -> Result<ExitCode> {
    let mut cluster = LocalCluster::start(Options::default())?;
    let client = Client::connect(Settings::new(cluster.addresses())).await?;
    let (plain, ranked): (Path, Path) = ("/board:plain".parse()?, "/board:ranked".parse()?);

    fill(&client, &plain, players).await?;
    println!("a range of 20: {:.2?}", median(&client, &plain, "range", json!({"players": players})).await?);
    time(&client, &plain, "clear", &json!({})).await?;

    fill(&client, &ranked, players).await?;
    let ranks = |count| median(&client, &ranked, "ranks", json!({"count": count, "players": players}));
    let (one, many) = (ranks(1).await?, ranks(1 + RANKS_AT_ONCE).await?);
    println!("a rank: {one:.2?}, and each further one {:.2?}", many.saturating_sub(one) / RANKS_AT_ONCE);
    let page = json!({"from": players / 2, "lines": 500});
    for event in ["page", "recorded_page"] {
        let alone = median(&client, &ranked, event, page.clone()).await?;
        println!("{event}, 500 lines: {alone:.2?}; {:.0} a second", rate(&client, &ranked, event, &page, 32).await?);
    }

    let before = client.session().call::<Value>(&ranked, "page", &page).await?.value;
    cluster.kill(cluster.host_of(ranked.as_str())?);
    let killed = Instant::now();
    ensure!(client.session().call::<Value>(&ranked, "page", &page).await?.value == before, "the board has changed");
    println!("the first page after its node is killed: {:.2?}", killed.elapsed());

    println!("clearing: {:.2?}", time(&client, &ranked, "clear", &json!({})).await?);
    let (cleared, mut slowest) = (Instant::now(), Duration::ZERO);
    while cleared.elapsed() < Duration::from_secs(1) {
        slowest = slowest.max(time(&client, &ranked, "page", &page).await?);
    }
    println!("the slowest call in the next second: {slowest:.2?}");
    Ok(ExitCode::SUCCESS)
}

/// Creates and fills a board, and tells how fast it then takes single scores.
async fn fill(client: &Client, board: &Path, players: u64) -> Result<()> {
    time(client, &Path::root(), "open", &json!({"board": board.last().map(|(_, name)| name)})).await?;
    let began = Instant::now();
    for first in (0..players).step_by(FILLED_AT_ONCE as usize) {
        let args = json!({"first": first, "count": FILLED_AT_ONCE.min(players - first), "players": players});
        time(client, board, "submit", &args).await?;
    }
    let filled = began.elapsed();
    let rate = rate(client, board, "submit", &json!({"count": 1, "players": players}), SESSIONS).await?;
    println!("{board} was filled in {filled:.2?}, and takes {rate:.0} scores a second");
    Ok(())
}

async fn time(client: &Client, to: &Path, event: &str, args: &Value) -> Result<Duration> {
    let sent = Instant::now();
    client.session().call::<IgnoredAny>(to, event, args).await?;
    Ok(sent.elapsed())
}

async fn median(client: &Client, to: &Path, event: &str, args: Value) -> Result<Duration> {
    let mut times = Vec::new();
    for _ in 0..51 {
        times.push(time(client, to, event, &args).await?);
    }
    times.sort_unstable();
    Ok(times[times.len() / 2])
}

/// Calls a second, with one in flight from each of so many sessions.
async fn rate(client: &Client, to: &Path, event: &'static str, args: &Value, sessions: usize) -> Result<f64> {
    let (began, mut callers) = (Instant::now(), JoinSet::new());
    for _ in 0..sessions {
        let (session, to, args) = (client.session(), to.clone(), args.clone());
        callers.spawn(async move {
            let mut calls = 0.0;
            while began.elapsed() < Duration::from_secs(3) {
                session.call::<IgnoredAny>(&to, event, &args).await?;
                calls += 1.0;
            }
            Ok(calls)
        });
    }
    Ok(callers.join_all().await.into_iter().sum::<Result<f64>>()? / began.elapsed().as_secs_f64())
}
