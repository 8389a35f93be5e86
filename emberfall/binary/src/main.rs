//! Emberfall's one binary: a node, a local cluster of them, the scenario runner and the demo.

use std::process::ExitCode;

use clap::Parser;

#[global_allocator]
static ALLOCATOR: loom::Allocator = loom::Allocator;

/// Emberfall, Loom's reference game. Without a command, it runs a demo on five local nodes.
#[derive(Parser)]
#[command(version)]
struct Arguments {
    #[command(subcommand)]
    command: Option<Command>,
}

#[derive(clap::Subcommand)]
enum Command {
    #[command(flatten)]
    Loom(loom::Command),
    Play(Box<emberfall_play::PlayArgs>),
    Merge(emberfall_play::MergeArgs),
}

fn main() -> ExitCode {
    match Arguments::parse().command {
        Some(Command::Loom(command)) => command.run::<emberfall::World>(),
        Some(Command::Play(args)) => emberfall_play::play(&args),
        Some(Command::Merge(args)) => emberfall_play::merge(&args),
        None => emberfall_play::demo(),
    }
}
