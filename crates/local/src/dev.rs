//! The `dev` subcommand, which gives every application a local cluster to try things on.

use std::path::PathBuf;
use std::time::Duration;

use anyhow::{Result, bail};

use crate::{LocalCluster, Options};

/// Starts a throwaway cluster of this application on loopback, until Ctrl-C.
#[derive(clap::Args, Clone, Debug)]
pub struct DevArgs {
    /// How many nodes. Five survive the loss of any two.
    #[arg(long, default_value_t = 5)]
    pub nodes: usize,
    /// Cores for each node.
    #[arg(long, default_value_t = 1)]
    pub cores: usize,
    /// The first node's client port; the others follow. 0 takes any free ports.
    #[arg(long, default_value_t = 7700)]
    pub port: u16,
    /// Keep the nodes' logs in this folder.
    #[arg(long, value_name = "FOLDER")]
    pub logs: Option<PathBuf>,
    /// More flags for every node, after `--`.
    #[arg(last = true)]
    pub node_flags: Vec<String>,
}

/// Runs the cluster until the process is interrupted, restarting any node that is killed.
pub fn dev(args: DevArgs) -> Result<()> {
    /// Long enough to watch the others take over.
    const RESTART_AFTER: Duration = Duration::from_secs(5);

    println!("Starting {} nodes…", args.nodes);
    let mut cluster = LocalCluster::start(Options {
        nodes: args.nodes,
        cores: args.cores,
        first_port: (args.port != 0).then_some(args.port),
        log_folder: args.logs,
        flags: args.node_flags,
        ..Options::default()
    })?;
    for node in cluster.all() {
        let (pid, log) = (cluster.pid(node).unwrap_or_default(), cluster.log_file(node));
        println!("  {}  {}  pid {pid}  log {}", cluster.name(node), cluster.address(node), log.display());
    }
    let address = cluster.address(0);
    println!("\nThe cluster is ready.");
    println!("  Dashboard    http://{address}/");
    println!("  Clients      ws://{address}/v1/ws");
    println!("  Its events   curl http://{address}/v1/schema");
    println!("Kill a node to see the others take over. Ctrl-C stops them all and removes their data.");
    loop {
        std::thread::sleep(Duration::from_millis(200));
        let exits = cluster.take_exits();
        for &(node, status) in &exits {
            if status.code().is_some_and(|code| code != 0) {
                bail!("{} failed ({status}):\n{}", cluster.name(node), cluster.log_tail(node));
            }
            println!("{} ended ({status}); it restarts in {RESTART_AFTER:?}", cluster.name(node));
        }
        if !exits.is_empty() {
            std::thread::sleep(RESTART_AFTER);
            cluster.restart_all(&exits.iter().map(|&(node, _)| node).collect::<Vec<_>>())?;
        }
    }
}
