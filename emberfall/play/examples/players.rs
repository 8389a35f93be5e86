//! Plays a crowd with the Rust client itself: each player has a client, a token and a feed of its own.
//!
//!     cargo run --release --package emberfall-play --example players -- --cluster 127.0.0.1:7700 --players 2475 --rate 1875
//!
//! It shows what the client's own choice of connections costs a new cluster, and how soon a crowd is back after a failure.
//! It prints a line of JSON each second. The scenario runner is far cheaper for each player, and checks the answers too.

use std::path::PathBuf;
use std::sync::{Arc, Mutex, PoisonError};
use std::time::Duration;

use anyhow::{Result, bail};
use clap::{Parser, ValueEnum};
use loom_client::{Client, Session, Settings, Update};
use loom_keys::{Role, TokenArgs};
use loom_protocol::{Path, Payload};
use serde_json::{Value, json};
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep_until};

#[derive(Parser)]
struct Args {
    /// The nodes' addresses.
    #[arg(long, value_delimiter = ',', required = true)]
    cluster: Vec<String>,
    /// The cluster's key folder, unless it is insecure.
    #[arg(long)]
    keys: Option<PathBuf>,
    #[arg(long)]
    players: u32,
    /// The first player's number, so that several of these programs can share a world.
    #[arg(long, default_value_t = 0)]
    first: u32,
    /// How many players share a room. All rooms are in one region.
    #[arg(long, default_value_t = 33, value_parser = clap::value_parser!(u32).range(1..))]
    room: u32,
    /// Events a second, of all players together.
    #[arg(long)]
    rate: u32,
    #[arg(long, default_value = "subscription")]
    feed: Feed,
    #[arg(long, default_value_t = 30)]
    seconds: u64,
}

#[derive(Clone, Copy, ValueEnum)]
enum Feed {
    None,
    Subscription,
    Mirror,
}

struct Game {
    args: Args,
    /// The game's server, which alone may trade.
    server: Client,
    /// Of the events that have ended since the last line.
    latencies: Mutex<Vec<Duration>>,
}

impl Args {
    async fn connect(&self, subject: String, role: Role) -> Result<Client> {
        let mut settings = Settings::new(&self.cluster);
        if let Some(keys) = self.keys.clone() {
            settings = settings.authority(std::fs::read(loom_keys::authority_certificate(&keys))?);
            settings =
                settings.token(TokenArgs { keys, subject, role, valid_for: Duration::from_secs(24 * 3600) }.make()?);
        }
        Ok(Client::connect(settings).await?)
    }
}

impl Game {
    /// A rejection is an outcome too.
    async fn send(&self, session: &Session, to: &str, event: &str, args: Value) -> Result<()> {
        session.send(&to.parse()?, event, Payload::from_value(self.server.encoding(), &args)?).await?;
        Ok(())
    }

    fn room_of(&self, player: u32) -> String {
        format!("/region:0/room:{}", player / self.args.room)
    }

    /// Spawns a player, and connects it.
    async fn join(self: Arc<Self>, player: u32) -> Result<(u32, Client)> {
        let (session, room) = (self.server.session(), (player / self.args.room).to_string());
        self.send(&session, "/region:0", "open_room", json!({"room": room})).await?;
        let spawn = json!({"player": player.to_string(), "gold": 1_000_000, "items": {"item0": 1000}});
        self.send(&session, &self.room_of(player), "spawn", spawn).await?;
        Ok((player, self.args.connect(player.to_string(), Role::Player).await?))
    }

    /// Ends only if the feed fails.
    async fn watch(self: Arc<Self>, player: u32, client: Client) -> Result<()> {
        let room: Path = self.room_of(player).parse()?;
        match self.args.feed {
            Feed::None => Ok(()),
            Feed::Subscription => {
                let mut outputs = client.subscribe(&room, None).await?;
                while let Update::Output(_) = outputs.next().await? {}
                bail!("player {player} got a gap")
            }
            Feed::Mirror => {
                let mut mirror = client.mirror(&room).await?;
                loop {
                    mirror.next().await?;
                }
            }
        }
    }

    /// An event's latency counts from when it was due, though the one before may have been open then.
    async fn play(self: Arc<Self>, player: u32, client: Client) -> Result<()> {
        let (own, server, mut due) = (client.session(), self.server.session(), Instant::now());
        let (room, name) = (self.room_of(player), player.to_string());
        let neighbour = (player - player % self.args.room + (player + 1) % self.args.room).to_string();
        let (me, mean_wait) =
            (format!("{room}/player:{name}"), f64::from(self.args.players) / f64::from(self.args.rate));
        while let Ok(wait) = Duration::try_from_secs_f64(-mean_wait * rand::random::<f64>().ln()) {
            due += wait;
            sleep_until(due).await;
            let deal = || json!({"seller": name, "buyer": neighbour, "item": "item0", "count": 1, "price": 20});
            let (session, to, event, args) = match rand::random_range(0..100) {
                0..56 => (&own, &me, "walk", json!({"x": rand::random_range(0..1000), "y": 0})),
                56..82 => (&server, &room, "trade", deal()),
                82..90 => (&own, &room, "say", json!({"player": name, "text": "a".repeat(40)})),
                _ => (&own, &me, "inspect", json!({})),
            };
            self.send(session, to, event, args).await?;
            self.latencies.lock().unwrap_or_else(PoisonError::into_inner).push(due.elapsed());
        }
        Ok(())
    }
}

#[tokio::main]
async fn main() -> Result<()> {
    let args = Args::parse();
    loom_local::allow_many_sockets();
    let server = args.connect("server".into(), Role::Server).await?;
    let game = Arc::new(Game { args, server, latencies: Mutex::default() });
    game.send(&game.server.session(), "/", "open_region", json!({"region": "0", "treasury": 0})).await?;

    let (mut clients, mut tasks) = (Vec::new(), JoinSet::new());
    for batch in Vec::from_iter(game.args.first..game.args.first + game.args.players).chunks(100) {
        for joined in JoinSet::from_iter(batch.iter().map(|&player| game.clone().join(player))).join_all().await {
            let (player, client) = joined?;
            tasks.spawn(game.clone().watch(player, client.clone()));
            clients.push((player, client));
        }
    }
    for (player, client) in &clients {
        tasks.spawn(game.clone().play(*player, client.clone()));
    }

    let start = Instant::now();
    for second in 1..=game.args.seconds {
        sleep_until(start + Duration::from_secs(second)).await;
        while let Some(ended) = tasks.try_join_next() {
            ended??;
        }
        let mut latencies = std::mem::take(&mut *game.latencies.lock().unwrap_or_else(PoisonError::into_inner));
        latencies.sort_unstable();
        let ms = |rank: usize| latencies.iter().rev().nth(rank).map(|latency| latency.as_secs_f64() * 1e3);
        let events = latencies.len();
        println!("{}", json!({"second": second, "events": events, "p99_ms": ms(events / 100), "max_ms": ms(0)}));
    }
    Ok(())
}
