//! Runs a range of the simulator's seeds.

use std::collections::BTreeMap;
use std::ops::{ControlFlow, Range};
use std::process::ExitCode;
use std::time::Duration;

use clap::Parser;
use loom_sim::workloads::{Compared, compare_layouts};
use loom_sim::{Summary, for_each_seed, print_trace, run_seed, run_seed_with_backups};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

/// Runs Loom on a simulated clock, network and disk, and checks its promises.
#[derive(Parser)]
struct Arguments {
    /// One seed, or a range such as 0..100000.
    #[arg(default_value = "0..1000", value_parser = parse_seeds)]
    seeds: Range<u64>,
    /// How many runs at once [default: one for each core].
    #[arg(long)]
    threads: Option<usize>,
    /// Stop after so many failures.
    #[arg(long, default_value_t = 5)]
    failures: u64,
    /// Take backups all through the faults, and restore and judge them.
    #[arg(long)]
    backups: bool,
    /// Instead of a cluster, play generated programs on several layouts of shards, and compare the answers.
    #[arg(long, conflicts_with = "backups")]
    layouts: bool,
    /// Print the run: `sim` (faults), `calls`, `packets`, or any filter of RUST_LOG.
    #[arg(long, value_name = "FILTER", num_args = 0..=1, default_missing_value = "debug")]
    trace: Option<String>,
    /// Plant each deliberate bug in turn, and tell which check catches it and how soon.
    /// Given a text, only those whose names have it.
    #[cfg(feature = "planted")]
    #[arg(long, num_args = 0..=1, require_equals = true, default_missing_value = "")]
    planted: Option<String>,
}

fn parse_seeds(text: &str) -> Result<Range<u64>, std::num::ParseIntError> {
    match text.split_once("..") {
        Some((first, end)) => Ok(first.parse()?..end.parse()?),
        None => text.parse().map(|seed: u64| seed..seed.saturating_add(1)),
    }
}

fn main() -> ExitCode {
    let arguments = Arguments::parse();
    arguments.trace.iter().for_each(|filter| print_trace(filter));
    let cores = std::thread::available_parallelism().map_or(1, usize::from);
    let threads = if arguments.trace.is_some() { 1 } else { arguments.threads.unwrap_or(cores) };
    #[cfg(feature = "planted")]
    if let Some(text) = &arguments.planted {
        return hunt_planted_bugs(text, arguments.seeds, threads);
    }
    if arguments.layouts {
        return run_layouts(arguments.seeds, threads, arguments.failures);
    }
    run_seeds(arguments.seeds, threads, arguments.failures, arguments.backups)
}

/// Simulated time, and the processor time that it took.
#[derive(Default)]
struct Speed(Duration, Duration);

impl Speed {
    fn add(&mut self, simulated: Duration, took: Duration) {
        *self = Self(self.0 + simulated, self.1 + took);
    }

    fn ratio(&self) -> f64 {
        self.0.as_secs_f64() / self.1.as_secs_f64().max(f64::EPSILON)
    }
}

/// Unlike a wall clock, this stands still while other programs have the core.
fn thread_time() -> Duration {
    rustix::time::clock_gettime(rustix::time::ClockId::ThreadCPUTime).try_into().unwrap_or_default()
}

fn run_seeds(seeds: Range<u64>, threads: usize, most_failures: u64, backups: bool) -> ExitCode {
    let (mut total, mut passed, mut weakened) = (Summary::default(), 0, 0);
    let mut failed = BTreeMap::<String, u64>::new();
    let (mut all, mut small) = (Speed::default(), Speed::default());
    let timed = |seed| {
        let started = thread_time();
        (if backups { run_seed_with_backups(seed) } else { run_seed(seed) }, thread_time() - started)
    };
    for_each_seed(seeds, threads, timed, |(result, took)| {
        match result {
            Ok(run) => {
                (passed, weakened) = (passed + 1, weakened + u64::from(run.expired > 0));
                all.add(run.simulated, took);
                if run.lanes == 5 {
                    small.add(run.simulated, took);
                }
                total += run;
            }
            Err(failure) => {
                println!("{failure}");
                *failed.entry(failure.violation.check).or_default() += 1;
            }
        }
        if failed.values().sum::<u64>() < most_failures { ControlFlow::Continue(()) } else { ControlFlow::Break(()) }
    });
    let Summary { simulated, commits, moves, packets, .. } = total;
    println!("{passed} seeds passed, {weakened} of them with events whose outcome had expired");
    println!("{commits} commits, {moves} moves and {packets} packets in {simulated:.0?} of simulated time");
    println!("{} calls were refused at the bound on retry records", total.at_bound);
    println!("they met: {}", total.cases);
    if backups {
        println!("{} backups were restored and judged", total.backups);
    }
    println!(
        "a core runs {:.0} times faster than real time, and {:.0} times with five lanes",
        all.ratio(),
        small.ratio()
    );
    if failed.is_empty() {
        return ExitCode::SUCCESS;
    }
    println!("failed checks: {failed:?}");
    ExitCode::FAILURE
}

fn run_layouts(seeds: Range<u64>, threads: usize, most_failures: u64) -> ExitCode {
    let (mut total, mut passed, mut failed) = (Compared::default(), 0, 0);
    let compare = |seed| (seed, compare_layouts(seed));
    for_each_seed(seeds, threads, compare, |(seed, result)| {
        match result {
            Ok(compared) => {
                passed += 1;
                total += compared;
            }
            Err(violation) => {
                failed += 1;
                println!("seed {seed}: {}", violation.evidence);
            }
        }
        if failed < most_failures { ControlFlow::Continue(()) } else { ControlFlow::Break(()) }
    });
    let Compared { commits, rejections, outputs } = total;
    println!("{passed} seeds passed and {failed} failed");
    println!("the layouts agreed on {commits} commits, {rejections} rejections and {outputs} outputs");
    if failed == 0 { ExitCode::SUCCESS } else { ExitCode::FAILURE }
}

#[cfg(feature = "planted")]
fn hunt_planted_bugs(text: &str, seeds: Range<u64>, threads: usize) -> ExitCode {
    println!(
        "| bug | first seed | check | at simulated time | seeds that caught it |\n| --- | --- | --- | --- | --- |"
    );
    let mut code = ExitCode::SUCCESS;
    for bug in loom_sim::planted::BUGS.iter().filter(|bug| bug.name.contains(text)) {
        let failures = bug.hunt(seeds.clone(), threads);
        let mut checks = BTreeMap::<&str, u64>::new();
        failures.iter().for_each(|failure| *checks.entry(&failure.violation.check).or_default() += 1);
        let checks: Vec<_> = checks.iter().map(|(check, count)| format!("`{check}` {count}")).collect();
        let Some(loom_sim::Failure { seed, violation, .. }) = failures.first() else {
            println!("| {} | none | | | 0 |", bug.name);
            code = ExitCode::FAILURE;
            continue;
        };
        let (check, at) = (&violation.check, violation.at - loom_units::Moment(0));
        println!("| {} | {seed} | `{check}` | {at:.1?} | {}: {} |", bug.name, failures.len(), checks.join(", "));
    }
    code
}
