//! Emberfall's one binary: a node, or a local cluster of them.

use std::process::ExitCode;

use clap::Parser;

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

/// Emberfall, Loom's reference game
#[derive(Parser)]
#[command(version)]
struct Arguments {
    #[command(subcommand)]
    command: Command,
}

#[derive(clap::Subcommand)]
enum Command {
    #[command(flatten)]
    Loom(loom::Command),
}

fn main() -> ExitCode {
    match Arguments::parse().command {
        Command::Loom(command) => command.run::<emberfall::World>(),
    }
}
