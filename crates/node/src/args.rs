//! The `node` command line. Each setting comes from a flag, or else the environment, or else the TOML file.
//! An empty value is as if it were not given, since templates leave such values.

use std::any::TypeId;
use std::ffi::OsStr;
use std::num::{NonZeroU32, NonZeroU64, NonZeroUsize};
use std::path::PathBuf;

use anyhow::{Context, ensure};
use clap::Arg;
use clap::builder::BoolishValueParser;
use loom_protocol::schema::SchemaId;
use serde::{Deserialize, Serialize};
use serde_json::{Map, Value};

/// How the name of each setting's variable begins.
const VARIABLES: &str = "LOOM_";

/// Runs one node of a cluster.
///
/// A restart is the same command line, whether the data directory is intact, old or empty.
#[derive(Clone, Debug, Default, clap::Args, Serialize, Deserialize)]
#[command(mut_args = adapt)]
#[serde(default, deny_unknown_fields, rename_all = "kebab-case")]
pub struct NodeArgs {
    /// A TOML file with any of these settings, named like the flags. Flags and the environment override it.
    #[arg(long, env = "LOOM_CONFIG", value_name = "FILE")]
    #[serde(skip)]
    pub config: Option<PathBuf>,
    /// This node's name, unique in the cluster. Required.
    #[arg(long, env = "LOOM_NAME")]
    pub name: Option<String>,
    /// The directory for this node's data. Required.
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
    /// The cluster's id, as `init` printed it. With it, a node founds no cluster and joins no other, even if its disk is empty.
    /// A secure node needs it to serve players [default: `cluster.id` among the keys]
    #[arg(long, env = "LOOM_CLUSTER", value_name = "ID")]
    pub cluster: Option<String>,
    /// The host that others dial [default: the one listened on, or the host name if that is a wildcard]
    #[arg(long, env = "LOOM_ADVERTISE", value_name = "HOST")]
    pub advertise: Option<String>,
    /// The host under which the data directory last ran, if this node has moved with it for good. Without this, a directory
    /// from another host is taken for a copy, and does not start.
    #[arg(long, env = "LOOM_MOVED_FROM", value_name = "HOST")]
    pub moved_from: Option<String>,
    /// Lets players into the cluster with this id, though it has not been found whole. One node's restart opens all.
    #[arg(long, env = "LOOM_EVEN_IF_TORN", value_name = "ID")]
    pub even_if_torn: Option<String>,
    /// Where clients are told to reach this node: HOST:PORT or a URL, or `none` if they reach only a load balancer
    /// [default: the advertised host, and the port of --listen]
    #[arg(long, env = "LOOM_PUBLIC_ADDRESS", value_name = "ADDRESS")]
    pub public_address: Option<String>,
    /// The addresses or ranges, such as 10.0.1.0/24, from which your proxies connect. They are believed about their clients'
    /// addresses, and nobody else is. It needs --proxy-protocol or --proxy-header.
    #[arg(long, env = "LOOM_PROXIES", value_name = "RANGE,...", value_delimiter = ',')]
    pub proxies: Vec<String>,
    /// The proxies begin each client's connection with the PROXY protocol, version 1 or 2.
    #[arg(long, env = "LOOM_PROXY_PROTOCOL", value_parser = BoolishValueParser::new())]
    pub proxy_protocol: Option<bool>,
    /// The proxies end TLS, and add the client's address to this header of each request, such as X-Forwarded-For or Forwarded.
    #[arg(long, env = "LOOM_PROXY_HEADER", value_name = "NAME")]
    pub proxy_header: Option<String>,
    /// The unit of failure: no two replicas of anything share one [default: the running kernel, which all containers on a host
    /// share]
    #[arg(long, env = "LOOM_MACHINE", value_name = "LABEL")]
    pub machine: Option<String>,
    /// A larger unit of failure. With three or more zones, a whole one may be lost.
    #[arg(long, env = "LOOM_ZONE", value_name = "LABEL")]
    pub zone: Option<String>,
    /// How many cores to use [default: all that are available]
    #[arg(long, env = "LOOM_CORES", value_name = "N")]
    pub cores: Option<usize>,
    /// Turns off TLS and tokens, and makes every caller an operator.
    #[arg(long, env = "LOOM_INSECURE", value_parser = BoolishValueParser::new())]
    pub insecure: Option<bool>,
    /// On an insecure node, takes a caller that presents a token for whoever it names, such as `player:ada`.
    #[arg(long, env = "LOOM_BELIEVE_TOKENS", value_parser = BoolishValueParser::new())]
    pub believe_tokens: Option<bool>,
    /// On an insecure node, the hosts whose web pages may call it, beside localhost and its own.
    #[arg(long, env = "LOOM_ALLOW_SITES", value_name = "HOST,...", value_delimiter = ',')]
    pub allow_sites: Vec<String>,
    /// On SIGTERM, first drains this node, for at most so many seconds [default: 0]
    #[arg(long, env = "LOOM_DRAIN_ON_STOP", value_name = "SECONDS")]
    pub drain_on_stop: Option<u32>,
    /// On SIGTERM, announces that this node will be back within so many seconds, so that nothing is copied away meanwhile [default: 0]
    #[arg(long, env = "LOOM_AWAY_ON_STOP", value_name = "SECONDS", value_parser = clap::value_parser!(u32).range(..=3600))]
    pub away_on_stop: Option<u32>,
    /// The folder of this node's keys, as the `keys` command makes it. Required unless insecure.
    #[arg(long, env = "LOOM_KEYS", value_name = "DIR")]
    pub keys: Option<PathBuf>,
    /// The `iss` that tokens signed by the keys in `jwks.json` must claim.
    #[arg(long, env = "LOOM_TOKEN_ISSUER", value_name = "ISS")]
    pub token_issuer: Option<String>,
    /// The `aud` that tokens signed by the keys in `jwks.json` must claim.
    #[arg(long, env = "LOOM_TOKEN_AUDIENCE", value_name = "AUD")]
    pub token_audience: Option<String>,
    /// The highest `role` that tokens signed by the keys in `jwks.json` may claim [default: player]
    #[arg(long, env = "LOOM_TOKEN_MAX_ROLE", value_name = "ROLE", value_parser = loom_keys::parse_role)]
    pub token_max_role: Option<loom_keys::Role>,
    /// The claims that access rules and handlers see, of tokens signed by `token.secret` or the keys in `jwks.json`.
    #[arg(long, env = "LOOM_TOKEN_CLAIMS", value_name = "NAME,...", value_delimiter = ',')]
    pub token_claims: Vec<String>,
    /// How many HTTP connections, and WebSockets still without a token, one address may have [default: 1024, or a
    /// quarter of all connections if that is less]
    #[arg(long, env = "LOOM_ADDRESS_CONNECTIONS", value_name = "N")]
    pub address_connections: Option<usize>,
    /// How many messages a second one address may send without a token, or 0 for any number [default: 2000]
    #[arg(long, env = "LOOM_ADDRESS_RATE", value_name = "N")]
    pub address_rate: Option<u32>,
    /// How much memory one address's WebSockets without a token may take, in MiB [default: 16]
    #[arg(long, env = "LOOM_ADDRESS_MIB", value_name = "MIB")]
    pub address_mib: Option<usize>,
    /// How many WebSockets and HTTP calls one player may have at this node [default: 16]
    #[arg(long, env = "LOOM_PLAYER_CONNECTIONS", value_name = "N")]
    pub player_connections: Option<usize>,
    /// How many calls a player's WebSocket may have in flight [default: 256]
    #[arg(long, env = "LOOM_PLAYER_CALLS", value_name = "N")]
    pub player_calls: Option<usize>,
    /// How many subscriptions a player's WebSocket may have [default: 64]
    #[arg(long, env = "LOOM_PLAYER_SUBSCRIPTIONS", value_name = "N")]
    pub player_subscriptions: Option<usize>,
    /// How many messages a second one player may send to this node, or 0 for any number [default: 500]
    #[arg(long, env = "LOOM_PLAYER_RATE", value_name = "N")]
    pub player_rate: Option<u32>,
    /// How much memory one player's WebSockets may take, in MiB [default: 64]
    #[arg(long, env = "LOOM_PLAYER_MIB", value_name = "MIB")]
    pub player_mib: Option<usize>,
    /// How much memory one server's or operator's WebSockets may take, in MiB [default: a quarter of --memory-mib, and at
    /// most 1024 for each core]
    #[arg(long, env = "LOOM_SERVER_MIB", value_name = "MIB")]
    pub server_mib: Option<usize>,
    /// After how long a handler is taken never to return, in ms [default: 2000]
    #[arg(long, env = "LOOM_HANDLER_LIMIT_MS", value_name = "MS")]
    pub handler_limit_ms: Option<u64>,
    /// Sends every batch to all replicas at once, and not first to just enough of them to commit.
    // A follower that stalls then delays no commit. It is off because it sends about 45% more packets, and gained nothing
    // on steady machines. Try it where followers often stall (journal/decisions/lazy-replication.md).
    #[arg(long, env = "LOOM_EAGER_REPLICATION", value_parser = BoolishValueParser::new())]
    pub eager_replication: Option<bool>,
    /// Moves no contexts for load from the shards that this node leads. Give it to every node.
    #[arg(long, env = "LOOM_NO_BALANCING", value_parser = BoolishValueParser::new())]
    pub no_balancing: Option<bool>,
    /// The budget from which all the node's bounds on memory are derived, in MiB [default: three quarters of what its
    /// control group or its machine has]
    #[arg(long, env = "LOOM_MEMORY_MIB", value_name = "MIB")]
    pub memory_mib: Option<NonZeroUsize>,
    /// How much the log and the page stores may take together, in MiB [default: what they take and what the disk has free]
    #[arg(long, env = "LOOM_DISK_MIB", value_name = "MIB")]
    pub disk_mib: Option<NonZeroU64>,
    /// How much memory resident contexts may take, in MiB [default: what the other bounds leave of --memory-mib]
    #[arg(long, env = "LOOM_RESIDENT_MIB", value_name = "MIB")]
    pub resident_mib: Option<usize>,
    /// How much a shard may write between two checkpoints, in MiB. Less costs more CPU, and more a slower failover [default: 256]
    #[arg(long, env = "LOOM_PENDING_MIB", value_name = "MIB")]
    pub pending_mib: Option<NonZeroUsize>,
    /// How long an event's id is remembered, in seconds [default: 600]
    #[arg(long, env = "LOOM_RETRY_WINDOW", value_name = "SECONDS")]
    pub retry_window: Option<u32>,
    /// How soon deleted and overwritten data leaves the disks, in seconds [default: 86400]
    #[arg(long, env = "LOOM_ERASE_WITHIN", value_name = "SECONDS")]
    pub erase_within: Option<NonZeroU32>,
    /// How much one player's unacknowledged results may take on one shard, in MiB [default: 64]
    #[arg(long, env = "LOOM_PLAYER_RECORDS_MIB", value_name = "MIB")]
    pub player_records_mib: Option<NonZeroU64>,
    /// The same for one server or operator, and for all callers of an insecure node together [default: 8192]
    #[arg(long, env = "LOOM_SERVER_RECORDS_MIB", value_name = "MIB")]
    pub server_records_mib: Option<NonZeroU64>,
    /// Joins with the build that has this stored schema, even if it loses or misreads state. A refusal gives the id.
    #[arg(long, env = "LOOM_FORCE_SCHEMA", value_name = "ID")]
    pub force_schema: Option<SchemaId>,
    /// What to log: a level, or a list such as `warn,loom_node=debug` [default: info]
    #[arg(long, env = "LOOM_LOG", value_name = "FILTER")]
    pub log: Option<String>,
    /// Writes the log as one JSON object a line.
    #[arg(long, env = "LOOM_LOG_JSON", value_parser = BoolishValueParser::new())]
    pub log_json: Option<bool>,
    /// Lets `POST /v1/faults` cut and delay this node's links, for tests. Only on an insecure node.
    #[arg(long, hide = true)]
    pub allow_faults: Option<bool>,
}

impl NodeArgs {
    /// Drops empty values, and fills in from the TOML file what flags and the environment left open.
    pub(crate) fn completed(self) -> anyhow::Result<Self> {
        let mut settings = Map::new();
        if let Some(path) = &self.config {
            let text = std::fs::read_to_string(path).with_context(|| format!("can't read {}", path.display()))?;
            let file: Self = toml::from_str(&text).with_context(|| format!("{} has a mistake", path.display()))?;
            settings.extend(file.by_name()?.into_iter().filter(|(_, value)| !is_empty(value)));
        }
        let unset = Self::default().by_name()?;
        for (name, value) in self.by_name()?.into_iter().filter(|(name, value)| *value != unset[name]) {
            if is_empty(&value) {
                let variable = format!("{VARIABLES}{}", name.to_uppercase().replace('-', "_"));
                let is_hidden = std::env::var_os(&variable).is_some_and(|it| !is_blank(&it));
                ensure!(!is_hidden, "--{name} is empty, and would hide {variable}: drop one of them");
            } else {
                settings.insert(name, value);
            }
        }
        Ok(serde_json::from_value(settings.into())?)
    }

    fn by_name(&self) -> anyhow::Result<Map<String, Value>> {
        serde_json::to_value(self).and_then(serde_json::from_value).context("a setting is malformed")
    }

    pub(crate) fn is_insecure(&self) -> bool {
        self.insecure == Some(true)
    }
}

/// Lets a switch stand alone or take a value, and passes over a variable that is empty.
fn adapt(mut argument: Arg) -> Arg {
    let is_switch = argument.get_value_parser().type_id() == TypeId::of::<bool>();
    if is_switch && argument.get_action().takes_values() {
        argument = argument.num_args(0..=1).require_equals(true).default_missing_value("true");
        argument = argument.value_name("BOOL").hide_possible_values(true);
    }
    unless_blank(argument)
}

/// Passes over an argument's variable if that is empty.
pub(crate) fn unless_blank(argument: Arg) -> Arg {
    let is_blank = argument.get_env().and_then(std::env::var_os).is_some_and(|value| is_blank(&value));
    if is_blank { argument.env(None) } else { argument }
}

fn is_blank(text: &OsStr) -> bool {
    text.as_encoded_bytes().trim_ascii().is_empty()
}

fn is_empty(value: &Value) -> bool {
    match value {
        Value::String(text) => is_blank(text.as_ref()),
        Value::Array(items) => items.iter().all(is_empty),
        other => other.is_null(),
    }
}

#[cfg(test)]
mod tests;
