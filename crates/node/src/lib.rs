//! The process around a node's lanes: threads, sockets, TLS, tokens and metrics. It makes no protocol decisions.
//!
//! | thread | does | in |
//! | --- | --- | --- |
//! | one for each lane | runs the lane, with its share of the WebSockets and of the links to other nodes | `worker` |
//! | the acceptor | accepts and dials, shakes hands and speaks HTTP, then hands connections and calls to lanes | `http`, `peers` |
//! | a few for tasks, once one is started | run the application's calls to the outside | `tasks` |
//! | the watchdog | notices a handler that never returns, or that aborts | `watchdog`, `supervision` |
//! | two each for standard output and error | keep a reader that is stuck from stopping any other thread | `os::stdio` |
//! | the main thread | starts the others, and waits for a reason to stop | `process` |
//!
//! Threads reach a lane through its `inbox`, and share nothing else but what is in `node`.

mod args;
mod clients;
mod commands;
mod config;
#[doc(hidden)]
pub mod fuzzing;
mod http;
mod inbox;
mod known_peers;
mod limits;
mod logging;
mod metrics;
mod node;
mod os;
mod peer_protocol;
mod peers;
mod process;
mod proxies;
mod supervision;
mod tasks;
mod transport;
mod unfit;
mod watchdog;
mod worker;

pub use args::NodeArgs;
pub use commands::container::{InitArgs, ProbeArgs};
pub use commands::fork::ForkArgs;
pub use loom_keys::{KeysArgs, TokenArgs};
pub use peer_protocol::handshake::VERSION as PEER_PROTOCOL;
pub use process::run;
pub use unfit::Unfit;
