//! The command lines. Old commits are timed with these, so flags are only ever added.

use std::path::PathBuf;

use loom_local::CpuList;
use loom_protocol::Encoding;

use crate::plan::Part;

/// Plays a scenario against a cluster, reports the latencies, and checks every promise.
///
/// Exits with 1 if a promise was broken or a node crashed, and with 2 if the run could not be made.
#[derive(clap::Args, Clone, Debug)]
pub struct PlayArgs {
    /// A TOML file, as described in emberfall/README.md.
    pub(crate) scenario: PathBuf,
    /// Play this long instead.
    #[arg(long)]
    pub(crate) seconds: Option<u32>,
    /// Multiply every rate by this.
    #[arg(long, default_value_t = 1.0, value_name = "FACTOR")]
    pub(crate) rate_scale: f64,
    /// Scale every rate so that together they peak at this many events/s.
    #[arg(long, value_name = "RATE", conflicts_with = "rate_scale")]
    pub(crate) peak_rate: Option<f64>,
    /// Use this seed instead.
    #[arg(long)]
    pub(crate) seed: Option<u64>,
    /// Record no history, and check nothing.
    #[arg(long)]
    pub(crate) no_check: bool,
    /// Check up to this many million events exactly. Each million takes about 100 MB [default: as many as fit in memory]
    #[arg(long, value_name = "N", conflicts_with = "no_check")]
    pub(crate) check_millions: Option<u32>,
    /// Write the history to this file, for `emberfall merge` or `emberfall-check`.
    #[arg(long, value_name = "FILE", conflicts_with = "no_check")]
    pub(crate) history: Option<PathBuf>,
    #[command(flatten)]
    pub(crate) outputs: Outputs,
    #[command(flatten)]
    pub(crate) clients: ClientArgs,
    #[command(flatten)]
    pub(crate) own: OwnClusterArgs,
    #[command(flatten)]
    pub(crate) running: RunningClusterArgs,
    #[command(flatten)]
    pub(crate) search: SearchArgs,
}

#[derive(clap::Args, Clone, Debug)]
#[command(next_help_heading = "Searching, with a new cluster for each run")]
#[group(multiple = false, conflicts_with_all = ["cluster", "history", "html", "keys"])]
pub(crate) struct SearchArgs {
    /// Find the most events/s that the cluster answers when it is full, with one call open for each client.
    #[arg(long)]
    pub find_capacity: bool,
    /// Find the highest rate at which the p99 of every 10 s window stays within so many milliseconds.
    #[arg(long, value_name = "P99")]
    pub find_rate: Option<f64>,
}

#[derive(clap::Args, Clone, Debug)]
pub(crate) struct Outputs {
    /// Write all figures to this file.
    #[arg(long, value_name = "FILE")]
    pub json: Option<PathBuf>,
    /// Write a report with plots to this file.
    #[arg(long, value_name = "FILE")]
    pub html: Option<PathBuf>,
}

#[derive(clap::Args, Clone, Debug)]
#[command(next_help_heading = "Clients")]
pub(crate) struct ClientArgs {
    /// `binary` or `json`.
    #[arg(long, default_value = "binary", value_parser = parse_encoding)]
    pub encoding: Encoding,
    /// Load threads [default: one for every 250,000 events/s of the peak, or for every 2,500 sockets]
    #[arg(long, value_parser = clap::value_parser!(u16).range(1..=1024))]
    pub threads: Option<u16>,
    /// Hold the runner to these processors, such as 8-31.
    #[arg(long, value_name = "LIST")]
    pub load_cpus: Option<CpuList>,
    /// How long calls gather before they leave together. It counts in their latency.
    #[arg(long, default_value_t = 1000, value_name = "MICROSECONDS", value_parser = clap::value_parser!(u64).range(50..=100_000))]
    pub tick_us: u64,
    /// How many events a player may have open. Further ones are reported as unsent.
    #[arg(long, default_value_t = 256, value_name = "EVENTS", value_parser = clap::value_parser!(u32).range(1..))]
    pub max_open: u32,
    /// Give each player a socket of its own, subscribed to its room.
    #[arg(long)]
    pub socket_per_player: bool,
    /// What this machine's network carries each way, if its interface does not say. The report tells when it is full.
    #[arg(long, value_name = "MBIT/S")]
    pub link_mbit: Option<f64>,
}

#[derive(clap::Args, Clone, Debug)]
#[command(next_help_heading = "A cluster that the runner starts")]
#[group(conflicts_with = "cluster")]
pub(crate) struct OwnClusterArgs {
    /// Start this many nodes instead.
    #[arg(long)]
    pub nodes: Option<usize>,
    /// Give each this many cores instead.
    #[arg(long)]
    pub cores: Option<usize>,
    /// Hold all nodes to these processors, such as 0-7. With one for each lane, every node gets its own.
    #[arg(long, value_name = "LIST")]
    pub server_cpus: Option<CpuList>,
    /// Hold every packet between nodes this long. A round trip grows by twice as much.
    #[arg(long, value_name = "MS")]
    pub delay_ms: Option<u64>,
    /// Use TLS and tokens, with keys made for this run.
    #[arg(long, conflicts_with = "delay_ms")]
    pub secure: bool,
    /// Make those keys in this new folder, and list the nodes' addresses in its file `nodes`, so that other clients can
    /// take part.
    #[arg(long, value_name = "FOLDER", requires = "secure")]
    pub keys: Option<PathBuf>,
    /// Run the nodes from this build of Emberfall, such as an older one.
    #[arg(long, value_name = "FILE")]
    pub binary: Option<PathBuf>,
    /// Put the nodes' temporary data beneath this folder, to choose their disk.
    #[arg(long, value_name = "FOLDER")]
    pub data: Option<PathBuf>,
    /// Keep the nodes' logs in this folder.
    #[arg(long, value_name = "FOLDER")]
    pub logs: Option<PathBuf>,
    /// More flags for every node, after `--`.
    #[arg(last = true)]
    pub node_flags: Vec<String>,
}

#[derive(clap::Args, Clone, Debug)]
#[command(next_help_heading = "A running cluster")]
pub(crate) struct RunningClusterArgs {
    /// Some nodes of a founded cluster whose world is empty.
    #[arg(long, value_name = "HOST:PORT,...", value_delimiter = ',')]
    pub cluster: Vec<String>,
    /// The certificate authority of a secure cluster.
    #[arg(long, value_name = "FILE", requires_all = ["cluster", "token"])]
    pub ca: Option<PathBuf>,
    /// An operator's token for a secure cluster.
    #[arg(long, env = "LOOM_TOKEN", hide_env_values = true)]
    pub token: Option<String>,
    /// A shell command that does what happens to machines. It is given $LOOM_ACTION (kill, stop, start, wipe,
    /// snapshot, rewind, pause, resume, cut, reconnect or join), $LOOM_NODES and $LOOM_ADDRESSES. Without it, such
    /// happenings are skipped.
    #[arg(long, value_name = "COMMAND", requires = "cluster")]
    pub fault_command: Option<String>,
    /// Play one share of the world, as load machine i of n, counting from 0. Machine 0 does the happenings.
    #[arg(long, value_name = "I/N", requires_all = ["cluster", "start_at"])]
    pub part: Option<Part>,
    /// Where each part listens for the others, in order. With it, busy regions are split, and players travel between parts.
    #[arg(long, value_name = "HOST:PORT,...", value_delimiter = ',', requires = "part")]
    pub meet: Vec<String>,
    /// A file in which something else reports the faults that it makes, read by machine 0 when play ends. Each line is
    /// like {"node":"n3","what":"power loss","from":1798841306.25,"until":1798841326}, with Unix times.
    #[arg(long, value_name = "FILE", requires = "cluster")]
    pub faults: Option<PathBuf>,
    /// Start to play at this Unix time, in seconds. Leave time for setting up the world.
    #[arg(long, value_name = "TIME")]
    pub start_at: Option<u32>,
}

/// Adds up the results of a scenario that was played in parts, and checks their histories as one.
#[derive(clap::Args, Clone, Debug)]
pub struct MergeArgs {
    /// The file that `--json` wrote, from every part.
    #[arg(required = true)]
    pub(crate) results: Vec<PathBuf>,
    /// The file that `--history` wrote, from every part. Without them, the parts' own verdicts are added up.
    #[arg(long, value_name = "FILE", num_args = 1..)]
    pub(crate) history: Vec<PathBuf>,
    #[command(flatten)]
    pub(crate) outputs: Outputs,
}

fn parse_encoding(name: &str) -> Result<Encoding, &'static str> {
    Encoding::from_subprotocol(&format!("loom.{name}")).ok_or("expected `binary` or `json`")
}
