//! The `node` command line. Each setting comes from a flag, or else the environment, or else the TOML file.

use std::path::PathBuf;

use serde::Deserialize;

/// Runs one node of a cluster.
///
/// A restart is the same command line, whether the data folder is intact, old or empty.
#[derive(Clone, Debug, Default, clap::Args, Deserialize)]
#[serde(default, deny_unknown_fields, rename_all = "kebab-case")]
pub struct NodeArgs {
    /// A TOML file with any of these settings, named like the flags. Flags and the environment override it.
    #[arg(long, env = "LOOM_CONFIG", value_name = "FILE")]
    #[serde(skip)]
    pub config: Option<PathBuf>,
    /// This node's name, unique in the cluster. Required.
    #[arg(long, env = "LOOM_NAME")]
    pub name: Option<String>,
    /// The folder for this node's data. Required.
    #[arg(long, env = "LOOM_DATA", value_name = "DIR")]
    pub data: Option<PathBuf>,
    /// Where to serve clients and operators. Required.
    #[arg(long, env = "LOOM_LISTEN", value_name = "HOST:PORT")]
    pub listen: Option<String>,
    /// Where to serve other nodes. Required.
    #[arg(long, env = "LOOM_PEER_LISTEN", value_name = "HOST:PORT")]
    pub peer_listen: Option<String>,
    /// Some nodes' peer addresses. This node's own may be among them.
    #[arg(long, env = "LOOM_SEEDS", value_name = "HOST:PORT,...", value_delimiter = ',')]
    pub seeds: Vec<String>,
    /// The host that others dial [default: the one listened on, or the host name if that is a wildcard]
    #[arg(long, env = "LOOM_ADVERTISE", value_name = "HOST")]
    pub advertise: Option<String>,
    /// The unit of failure: no two copies of anything share one [default: the host name]
    #[arg(long, env = "LOOM_MACHINE", value_name = "LABEL")]
    pub machine: Option<String>,
    /// A larger unit of failure. With three or more zones, a whole one may be lost.
    #[arg(long, env = "LOOM_ZONE", value_name = "LABEL")]
    pub zone: Option<String>,
    /// How many cores to use [default: all that are available]
    #[arg(long, env = "LOOM_CORES", value_name = "N")]
    pub cores: Option<usize>,
    /// Turns off TLS and tokens, and makes every caller an operator.
    #[arg(long, env = "LOOM_INSECURE")]
    pub insecure: bool,
    /// The folder of this node's keys, as the `keys` command makes it. Required unless insecure.
    #[arg(long, env = "LOOM_KEYS", value_name = "DIR")]
    pub keys: Option<PathBuf>,
    /// How much memory resident contexts may take, in MiB [default: 1024]
    #[arg(long, env = "LOOM_RESIDENT_MIB", value_name = "MIB")]
    pub resident_mib: Option<usize>,
    /// How long an event's id is remembered, in seconds [default: 600]
    #[arg(long, env = "LOOM_RETRY_WINDOW", value_name = "SECONDS")]
    pub retry_window: Option<u64>,
    /// What to log: a level, or a list such as `warn,loom_node=debug` [default: info]
    #[arg(long, env = "LOOM_LOG", value_name = "FILTER")]
    pub log: Option<String>,
    /// Writes the log as one JSON object a line.
    #[arg(long, env = "LOOM_LOG_JSON")]
    pub log_json: bool,
    /// Lets `POST /v1/faults` cut and delay this node's links, for tests. Only on an insecure node.
    #[arg(long, hide = true)]
    pub allow_faults: bool,
}
