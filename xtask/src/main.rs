//! The repository's chores, as `cargo xtask`. `.ci/run` has everything that a change must pass.

mod check;
mod cycles;
mod docs;
mod examples;
mod instructions;
mod measure;
mod packages;

use std::path::Path;
use std::process::{Command, Stdio};

use anyhow::{Context, Result, ensure};
use clap::Parser;

/// What a profile-guided build of Emberfall is trained on. Code that none of them reaches is optimized for size, so they
/// have overload, a crowd, a backup, faults, TLS and JSON. Threads that share counters are slow, so most have few.
const TRAINING: &[&str] = &[
    "game.toml --seconds 20 --rate-scale 0.5 --cores 1 --threads 1 --max-open 1",
    "trade.toml --seconds 10 --cores 1 --threads 1 --max-open 4",
    "small-evening.toml --seconds 43 --threads 1 --secure",
    "smoke.toml --seconds 10 --rate-scale 10 --cores 2 --encoding json --secure",
];

/// The repository's chores.
#[derive(Parser)]
#[command(bin_name = "cargo xtask")]
enum Task {
    /// Check quickly, without real nodes: format, lints, the changed packages' tests, and a short run of the simulator
    Check,
    /// Check that no crate in `crates/` has a cycle between its modules
    Cycles,
    /// Check the documents' links, and that the manual has no history
    Docs,
    /// Check that every public type's documentation has an example
    Examples,
    /// Count the benchmarks' instructions for an event, by stage. It needs Valgrind
    Instructions(instructions::Args),
    /// Measure the figures of `docs/performance.md` that need only one machine, and print the worst runs
    Measure(measure::Args),
    /// Make the packages of a release in `target/package`, then build and run the guide's application from them alone
    Packages,
    /// Build Emberfall and `loom`, guided by a profile of the game, and print the programs' paths
    Pgo,
}

fn main() -> Result<()> {
    let task = Task::parse();
    std::env::set_current_dir(Path::new(env!("CARGO_MANIFEST_DIR")).join(".."))?;
    match task {
        Task::Check => check::check(),
        Task::Cycles => check_cycles(),
        Task::Docs => docs::check(),
        Task::Examples => examples::check(),
        Task::Instructions(args) => instructions::count(&args),
        Task::Measure(args) => measure::measure(&args),
        Task::Packages => packages::check(),
        Task::Pgo => build_profile_guided(),
    }
}

fn build_profile_guided() -> Result<()> {
    let runs = Vec::from_iter(TRAINING.iter().map(|run| format!("emberfall play --no-check scenarios/{run}")));
    // No package is named, since the runner's backups need the `loom` command beside it.
    let mut build = cargo("run --quiet --package loom-cli -- build --profile-guided -- sh -c");
    run(build.arg(runs.join(" && ")))
}

fn check_cycles() -> Result<()> {
    let mut found = Vec::new();
    for package in std::fs::read_dir("crates")? {
        let sources = package?.path().join("src");
        for root in [sources.join("lib.rs"), sources.join("main.rs")] {
            if root.exists() {
                found.extend(cycles::find(&root)?);
            }
        }
    }
    found.sort();
    ensure!(found.is_empty(), "these imports are part of a cycle between modules:\n{}", found.join("\n"));
    Ok(())
}

fn cargo(arguments: &str) -> Command {
    let mut command = Command::new(env!("CARGO"));
    command.args(arguments.split(' '));
    command
}

fn run(command: &mut Command) -> Result<()> {
    let program = Path::new(command.get_program()).file_name().unwrap_or_default().display().to_string();
    let arguments = Vec::from_iter(command.get_args().map(|argument| argument.to_string_lossy()));
    println!("== {program} {}", arguments.join(" "));
    let status = command.status().with_context(|| format!("can't start {program}"))?;
    ensure!(status.success(), "{program} failed");
    Ok(())
}

fn output_of(command: &mut Command) -> Result<String> {
    let output = command.stderr(Stdio::inherit()).output().with_context(|| format!("can't start {command:?}"))?;
    ensure!(output.status.success(), "{command:?} failed");
    Ok(String::from_utf8(output.stdout)?)
}
