//! The `emberfall-check` command: merges the histories of a run's load machines and checks them.

use std::path::PathBuf;
use std::process::ExitCode;
use std::time::Duration;

use clap::Parser;
use emberfall_check::{History, Limits, check};
use rayon::prelude::*;

/// Checks recorded histories against Loom's promises. Exits with 1 if one is broken, and 2 if a file is unreadable.
#[derive(Parser)]
struct Args {
    /// The histories of one run, one from each load machine.
    #[arg(required = true)]
    files: Vec<PathBuf>,
    /// How far two load machines' clocks may differ.
    #[arg(long, default_value_t = Limits::default().clock_margin.as_millis() as u64)]
    clock_margin_ms: u64,
    /// Skip the promises about waiting.
    #[arg(long)]
    safety_only: bool,
    /// Print the report as JSON.
    #[arg(long)]
    json: bool,
}

fn main() -> ExitCode {
    let args = Args::parse();
    let load = |file: &PathBuf| History::load(file).map_err(|error| format!("{}: {error}", file.display()));
    let mut history = History::default();
    match args.files.par_iter().map(load).collect::<Result<Vec<_>, _>>() {
        Ok(parts) => parts.into_iter().for_each(|part| history.merge(part)),
        Err(error) => {
            eprintln!("{error}");
            return ExitCode::from(2);
        }
    }
    let limits = if args.safety_only { Limits::safety_only() } else { Limits::default() };
    let report = check(&mut history, &Limits { clock_margin: Duration::from_millis(args.clock_margin_ms), ..limits });
    if args.json {
        println!("{:#}", serde_json::json!(report));
    } else {
        print!("{report}");
    }
    if report.passed() { ExitCode::SUCCESS } else { ExitCode::FAILURE }
}
