//! A client that attacks nodes in every way we know of, one after another, for as long as it is told.
//!
//! It is one caller: a player if it is given a token, and else a stranger without one. Run it beside honest load, which
//! must not notice. After each attack it prints a line of JSON, with what it sent and what came of it.

mod attacks;
mod socket;

use std::net::{IpAddr, SocketAddr};
use std::path::PathBuf;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::thread;
use std::time::{Duration, Instant};

use clap::{Parser, ValueEnum};
use loom_protocol::Path;
use rustls::ClientConfig;
use serde_json::{Value, json};

use crate::attacks::Attack;
use crate::socket::Socket;

const THREADS_PER_NODE: usize = 4;
/// The pause after a round in which no socket took or gave anything.
const IDLE_PAUSE: Duration = Duration::from_millis(10);

/// Attacks the nodes of a cluster. Use it only on your own.
#[derive(Parser)]
struct Args {
    /// The nodes' client addresses. All are attacked at once.
    #[arg(long, value_name = "IP:PORT,...", value_delimiter = ',', required = true)]
    nodes: Vec<SocketAddr>,
    /// The cluster's certificate authority. An insecure cluster takes everyone for an operator, and limits no rates.
    #[arg(long, value_name = "FILE")]
    ca: PathBuf,
    /// A player's token.
    #[arg(long)]
    token: Option<String>,
    /// The address to connect from, such as 127.0.0.2.
    #[arg(long, value_name = "IP")]
    source: Option<IpAddr>,
    /// The context to call and to subscribe to.
    #[arg(long, value_name = "PATH", default_value = "/")]
    to: Path,
    /// An event of that context which needs no arguments, and which a player may call.
    #[arg(long)]
    event: String,
    /// The attacks to go round [default: all]
    #[arg(long, value_delimiter = ',')]
    attacks: Vec<Attack>,
    /// How many sockets to keep open at each node [default: 16 with a token, and 256 without]
    #[arg(long)]
    sockets: Option<usize>,
    /// How long each attack lasts.
    #[arg(long, value_name = "SECONDS", default_value_t = 20)]
    each: u64,
    /// How long to go on.
    #[arg(long, default_value_t = 3600)]
    seconds: u64,
}

/// What came of one attack.
#[derive(Default)]
struct Tally {
    opened: AtomicU64,
    failed_to_open: AtomicU64,
    closed_by_node: AtomicU64,
    bytes_sent: AtomicU64,
    bytes_received: AtomicU64,
}

fn main() -> anyhow::Result<()> {
    let args = Args::parse();
    let tls = socket::trusting(&args.ca)?;
    socket::raise_open_file_limit()?;
    let attacks = if args.attacks.is_empty() { Attack::value_variants() } else { &args.attacks };
    let end = Instant::now() + Duration::from_secs(args.seconds);
    for &attack in attacks.iter().cycle().take_while(|_| Instant::now() < end) {
        let (tally, until) = (Tally::default(), end.min(Instant::now() + Duration::from_secs(args.each)));
        thread::scope(|scope| {
            for &node in &args.nodes {
                for _ in 0..THREADS_PER_NODE {
                    let (args, tls, tally) = (&args, &tls, &tally);
                    scope.spawn(move || keep_attacking(args, tls, node, attack, until, tally));
                }
            }
        });
        println!("{}", tally.report(attack));
    }
    Ok(())
}

/// Keeps this thread's sockets full, and opens another whenever one is missing.
fn keep_attacking(
    args: &Args,
    tls: &Arc<ClientConfig>,
    node: SocketAddr,
    attack: Attack,
    until: Instant,
    tally: &Tally,
) {
    let wanted = args.sockets.unwrap_or(if args.token.is_some() { 16 } else { 256 }).div_ceil(THREADS_PER_NODE);
    let mut sockets: Vec<Socket> = Vec::new();
    while Instant::now() < until {
        let mut is_idle = true;
        if sockets.len() < wanted {
            match Socket::open(node, args.source, tls, &attack.first_request(args)) {
                Ok(socket) => {
                    tally.opened.fetch_add(1, Relaxed);
                    is_idle = false;
                    if attack != Attack::Handshakes {
                        sockets.push(socket);
                    }
                }
                Err(_) => _ = tally.failed_to_open.fetch_add(1, Relaxed),
            }
        }
        sockets.retain_mut(|socket| {
            let sent = socket.send(|rounds| attack.next_bytes(args, rounds));
            let received = if attack == Attack::UnreadReplies { Ok(0) } else { socket.receive() };
            let (Ok(sent), Ok(received)) = (sent, received) else {
                tally.closed_by_node.fetch_add(1, Relaxed);
                return false;
            };
            tally.bytes_sent.fetch_add(sent as u64, Relaxed);
            tally.bytes_received.fetch_add(received as u64, Relaxed);
            is_idle &= sent + received == 0;
            true
        });
        if is_idle {
            thread::sleep(IDLE_PAUSE);
        }
    }
}

impl Tally {
    fn report(self, attack: Attack) -> Value {
        json!({
            "attack": attack.to_possible_value().map(|value| value.get_name().to_owned()),
            "opened": self.opened.into_inner(),
            "failed_to_open": self.failed_to_open.into_inner(),
            "closed_by_node": self.closed_by_node.into_inner(),
            "bytes_sent": self.bytes_sent.into_inner(),
            "bytes_received": self.bytes_received.into_inner(),
        })
    }
}
