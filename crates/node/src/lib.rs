//! The process around a node's lanes: threads, sockets, TLS, tokens and metrics. It makes no protocol decisions.
//!
//! | thread | does | in |
//! | --- | --- | --- |
//! | one for each lane | runs the lane, with its share of the WebSockets and of the links to other nodes | `worker` |
//! | the acceptor | accepts and dials, shakes hands and speaks HTTP, then hands connections and calls to lanes | `http`, `peers` |
//! | a few for tasks, once one is started | run the application's calls to the outside | `tasks` |
//! | the watchdog | notices a handler that never returns, or that aborts | `watchdog`, `aborts` |
//! | two each for standard output and error | keep a reader that is stuck from stopping any other thread | `relay` |
//! | the main thread | starts the others, and waits for a reason to stop | `process` |
//!
//! Threads reach a lane through its `inbox`, and share nothing else but what is in `node`.

mod aborts;
mod acquaintance;
mod addresses;
mod affinity;
mod args;
mod banned_subjects;
mod clients;
mod clock;
mod cluster_id;
mod config;
mod container;
mod copies;
mod drain;
mod failed_dials;
mod faults;
#[doc(hidden)]
pub mod fuzzing;
mod guarded;
mod http;
mod inbox;
mod kernel;
mod key_watch;
mod limits;
mod logging;
mod memory_limit;
mod metrics;
mod names;
mod node;
mod peer_protocol;
mod peers;
mod poisoned;
mod process;
mod quarantines;
mod redialling;
mod refusals;
mod relay;
mod saved_names;
mod socket;
mod stream;
mod tasks;
mod watchdog;
mod worker;

pub use args::NodeArgs;
pub use container::{InitArgs, ProbeArgs};
pub use copies::ForkArgs;
pub use loom_keys::{KeysArgs, TokenArgs};
pub use process::{Unfit, run};
