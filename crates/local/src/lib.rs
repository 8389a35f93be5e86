//! A cluster of real node processes on loopback, and the means to hurt it. It knows nothing of the application.
//!
//! ```no_run
//! use loom_local::{LocalCluster, Options};
//!
//! # fn main() -> anyhow::Result<()> {
//! let mut cluster = LocalCluster::start(Options::new("target/release/emberfall"))?;
//! let host = cluster.host_of("/")?;
//! cluster.kill(host);
//! cluster.restart(host)?;
//! cluster.await_health()?;
//! # Ok(()) }
//! ```
//!
//! Nodes are numbered from 0, and node `i` is named `n{i}`. Every call blocks. However the owning process ends, even
//! by `kill -9`, no node is left running and no file is left behind but those that [`Options`] asks to keep.

mod cluster;
mod dev;
mod faults;
mod janitor;
mod operator;
mod options;
mod ports;
mod process;

pub use cluster::LocalCluster;
pub use dev::{DevArgs, dev};
pub use faults::DiskCopy;
pub use loom_protocol::operator::{NodeStatus, Placement, Status};
pub use operator::{Access, Operator};
pub use options::{CpuList, Options};
pub use ports::Port;
pub use process::{Usage, allow_many_sockets};
