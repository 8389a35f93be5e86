//! The `dev` subcommand, which gives every application a local cluster to try things on.

mod builds;
mod supervisor;

use std::fs;
use std::io::ErrorKind;
use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Context, Result, ensure};

use self::builds::Builds;
use self::supervisor::Supervisor;
use crate::{LocalCluster, Options};

const DEFAULT_NODES: usize = 5;
const LOOK_INTERVAL: Duration = Duration::from_millis(100);

/// Runs a cluster of this application on loopback, until Ctrl-C. Each rebuild of the program is rolled in.
///
/// ```
/// use clap::Parser;
///
/// #[derive(Parser)]
/// enum Program {
///     Dev(loom_local::DevArgs),
/// }
///
/// let Program::Dev(args) = Program::parse_from(["game", "dev", "--nodes", "7"]);
/// assert_eq!(args.nodes, Some(7));
/// ```
#[derive(clap::Args, Clone, Debug)]
pub struct DevArgs {
    /// How many nodes. Five survive the loss of any two [default: 5, or as many as --data has]
    #[arg(long)]
    pub nodes: Option<usize>,
    /// Cores for each node.
    #[arg(long, default_value_t = 1)]
    pub cores: usize,
    /// The first node's client port; the others follow. 0 takes any free ports.
    #[arg(long, default_value_t = 7700)]
    pub port: u16,
    /// Keep the nodes' data in this folder, and go on from what it holds.
    #[arg(long, value_name = "FOLDER")]
    pub data: Option<PathBuf>,
    /// Keep the nodes' logs in this folder.
    #[arg(long, value_name = "FOLDER")]
    pub logs: Option<PathBuf>,
    /// More flags for every node, after `--`.
    #[arg(last = true)]
    pub node_flags: Vec<String>,
}

/// Runs the cluster until the process is interrupted, restarting any node that is killed.
pub fn dev(args: DevArgs) -> Result<()> {
    let nodes = match &args.data {
        Some(folder) => nodes_in(folder, args.nodes).with_context(|| format!("can't use {}", folder.display()))?,
        None => args.nodes.unwrap_or(DEFAULT_NODES),
    };
    println!("Starting {nodes} nodes…");
    let (mut builds, first) = Builds::watch(std::env::current_exe()?)?;
    let cluster = LocalCluster::start(Options {
        nodes,
        cores: args.cores,
        first_port: (args.port != 0).then_some(args.port),
        data_folder: args.data.clone(),
        believe_tokens: true,
        log_folder: args.logs,
        flags: args.node_flags,
        ..Options::new(first.program())
    })?;
    greet(&cluster, args.data.as_deref());

    let mut supervisor = Supervisor::new(cluster, first);
    loop {
        std::thread::sleep(LOOK_INTERVAL);
        match builds.poll() {
            Ok(Some(build)) => supervisor.roll_in(build),
            Ok(None) => {}
            Err(error) => println!("The program was rebuilt, but is not rolled in: {error:#}"),
        }
        supervisor.step()?;
    }
}

/// The size of the cluster in a data folder. It is fixed by the first start, since a cluster needs all its nodes back.
fn nodes_in(folder: &Path, wanted: Option<usize>) -> Result<usize> {
    let file = folder.join("nodes");
    match fs::read_to_string(&file) {
        Ok(text) => {
            let nodes = text.trim().parse().with_context(|| format!("{} holds no number", file.display()))?;
            ensure!(wanted.is_none_or(|it| it == nodes), "it holds a cluster of {nodes} nodes, so leave out --nodes");
            Ok(nodes)
        }
        Err(error) if error.kind() == ErrorKind::NotFound => {
            let nodes = wanted.unwrap_or(DEFAULT_NODES);
            ensure!(nodes > 0, "a cluster needs at least one node");
            fs::create_dir_all(folder)?;
            fs::write(file, format!("{nodes}\n"))?;
            Ok(nodes)
        }
        Err(error) => Err(error.into()),
    }
}

fn greet(cluster: &LocalCluster, data: Option<&Path>) {
    for node in cluster.all() {
        let (pid, log) = (cluster.pid(node).unwrap_or_default(), cluster.log_file(node));
        println!("  {}  {}  pid {pid}  log {}", cluster.name(node), cluster.address(node), log.display());
    }
    let address = cluster.address(0);
    println!("\nThe cluster is ready.");
    println!("  Dashboard    http://{address}/");
    println!("  Clients      ws://{address}/v1/ws");
    println!("  Its events   curl http://{address}/v1/schema");
    println!("  Be a player  loom call --as ada …, or present the token player:ada. Without one, you are an operator.");
    println!("Kill a node to see the others take over. Run `cargo build` to roll a change in.");
    match data {
        Some(folder) => println!("Ctrl-C stops all nodes. Their data stays in {}.", folder.display()),
        None => println!("Ctrl-C stops all nodes and removes their data. To keep it, start with --data FOLDER."),
    }
}
