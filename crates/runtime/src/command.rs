//! The command line that every application's binary shares.

use std::process::ExitCode;

use clap::Parser;

use crate::schema::client_types;
use crate::{Root, application};

/// What any application's binary can do. One with subcommands of its own flattens this into its `clap` parser.
///
/// ```no_run
/// use clap::Parser;
/// # #[loom::context] struct World {}
/// # #[loom::events] impl World {}
///
/// #[derive(Parser)]
/// enum Program {
///     #[command(flatten)]
///     Loom(loom::Command),
///     Credits,
/// }
///
/// match Program::parse() {
///     Program::Loom(command) => drop(command.run::<World>()),
///     Program::Credits => println!("Made by Ada."),
/// }
/// ```
#[derive(clap::Subcommand)]
pub enum Command {
    /// Run one node of a cluster
    Node(Box<loom_node::NodeArgs>),
    /// Run a whole cluster on this machine, until Ctrl-C
    Dev(loom_local::DevArgs),
    /// Print what this build stores, for `loom check-build`
    StoredSchema,
    /// Make a cluster's certificates and its secret for tokens
    Keys(loom_node::KeysArgs),
    /// Make a token for a player, a server or an operator
    Token(loom_node::TokenArgs),
    /// Found a cluster once its first nodes have met, unless it is founded
    Init(loom_node::InitArgs),
    /// Make a copy of a node's data directory part of a new cluster
    Fork(loom_node::ForkArgs),
    /// Ask a node for one of its health checks
    Probe(loom_node::ProbeArgs),
}

impl Command {
    /// Carries out the command for the application whose root is an `R`, and reports any error.
    pub fn run<R: Root>(self) -> ExitCode {
        if let Err(places) = client_types::check::<R>() {
            eprintln!("error: {places}");
            return loom_node::Unfit::EXIT_STATUS.into();
        }
        let application = application::<R>();
        let result = match self {
            Self::Node(args) => loom_node::run(*args, application),
            Self::Dev(args) => loom_local::dev(args),
            Self::StoredSchema => {
                let mut build = serde_json::json!(application.stored_schema());
                build["peer_protocol"] = loom_node::PEER_PROTOCOL.into();
                serde_json::to_writer_pretty(std::io::stdout(), &build).map_err(Into::into)
            }
            Self::Keys(args) => args.run(),
            Self::Token(args) => args.run(),
            Self::Init(args) => args.run(),
            Self::Fork(args) => args.run(),
            Self::Probe(args) => args.run(),
        };
        result.map_or_else(
            |error| {
                eprintln!("error: {error:#}");
                if error.is::<loom_node::Unfit>() { loom_node::Unfit::EXIT_STATUS.into() } else { ExitCode::FAILURE }
            },
            |()| ExitCode::SUCCESS,
        )
    }
}

#[derive(Parser)]
#[command(about = "An application on Loom. Start with `dev`.", long_about = None)]
struct Arguments {
    #[command(subcommand)]
    command: Command,
}

// Clippy sees this workspace with all features at once, and some of its programs set an allocator themselves.
#[cfg(all(feature = "mimalloc", not(clippy)))]
#[global_allocator]
static ALLOCATOR: crate::Allocator = crate::Allocator;

/// The whole `main` of the application whose root is an `R`.
pub fn main<R: Root>() -> ExitCode {
    Arguments::parse().command.run::<R>()
}
