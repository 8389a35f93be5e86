//! The process around a node's lanes: threads, sockets, TLS, tokens and metrics. It makes no protocol decisions.

mod args;

use std::sync::Arc;

pub use args::NodeArgs;
use loom_engine::Application;

/// Runs a node until it is told to stop. It sets up logging and starts its own threads: call it from plain `main`.
pub fn run(_args: NodeArgs, _application: Arc<dyn Application>) -> anyhow::Result<()> {
    anyhow::bail!("this build can't run a node")
}
