//! Counts a benchmark's instructions for each event, by stage, under Callgrind. Unlike a time, a count is the same on a busy machine.

mod benchmarks;

use std::cmp::Reverse;
use std::collections::HashMap;
use std::io::{BufRead, BufReader};
use std::process::Command;

use anyhow::{Context, Result, ensure};
use regex_lite::Regex;

use self::benchmarks::{BENCHMARKS, Benchmark, Cost};
use crate::{cargo, output_of};

/// How many of a function's callers can decide its stage.
const CALLERS: usize = 12;
const FUNCTIONS_SHOWN: usize = 25;

#[derive(clap::Args)]
pub(crate) struct Args {
    /// The benchmarks to count; by default all
    #[arg(value_parser = Vec::from_iter(BENCHMARKS.iter().map(|benchmark| benchmark.name)))]
    names: Vec<String>,
    /// Fail if a stage exceeds its bound
    #[arg(long)]
    check: bool,
    /// Also list the costliest functions of the stages whose names contain this
    #[arg(long, value_name = "TEXT")]
    detail: Option<String>,
}

/// The instructions of each function in one stage.
type Functions = HashMap<String, u64>;

pub(crate) fn count(args: &Args) -> Result<()> {
    let is_wanted = |benchmark: &&Benchmark| args.names.is_empty() || args.names.iter().any(|it| it == benchmark.name);
    let mut exceeded = Vec::new();
    for benchmark in BENCHMARKS.iter().filter(is_wanted) {
        let (events, stages) = profile(benchmark)?;
        let mut total = 0;
        for (nth, functions) in stages.iter().enumerate() {
            let each = functions.values().sum::<u64>() / events;
            let (name, cost) = benchmark.stages.get(nth).map_or(("the rest", None), |it| (it.name, Some(it.cost)));
            total += if cost == Some(Cost::Harness) { 0 } else { each };
            if let Some(Cost::AtMost(bound)) = cost {
                println!("{each:8}  {name} (at most {bound})");
                exceeded.extend((each > bound).then(|| format!("{}: {name}", benchmark.name)));
            } else {
                println!("{each:8}  {name}");
            }
            if args.detail.as_ref().is_some_and(|text| name.contains(text)) {
                let mut functions = Vec::from_iter(functions);
                functions.sort_by_key(|&(name, count)| (Reverse(count), name));
                for (name, count) in functions.into_iter().take(FUNCTIONS_SHOWN) {
                    println!("{:16}  {name}", count / events);
                }
            }
        }
        println!("{total:8}  instructions an event, without the benchmark itself\n");
    }
    ensure!(!args.check || exceeded.is_empty(), "these stages exceed their bounds:\n{}", exceeded.join("\n"));
    Ok(())
}

/// Returns how many events were counted, and each stage's functions, followed by those that no stage claims.
fn profile(benchmark: &Benchmark) -> Result<(u64, Vec<Functions>)> {
    let out = tempfile::NamedTempFile::new()?;
    let mut valgrind = Command::new("valgrind");
    valgrind.args(["--quiet", "--tool=callgrind", "--instr-atstart=no", "--compress-strings=no"]);
    valgrind.arg(format!("--separate-callers={CALLERS}")).arg(format!("--callgrind-out-file={}", out.path().display()));
    let said = output_of(valgrind.arg(build(benchmark.program)?).args(benchmark.arguments.split(' ')))?;
    print!("== {}\n{said}", benchmark.name);
    let events = said.lines().find_map(|line| line.strip_prefix("counted ")?.strip_suffix(" events")?.parse().ok());
    let events = events.filter(|&events| events > 0).context("the benchmark has counted no events")?;
    let patterns = benchmark.stages.iter().map(|stage| Regex::new(stage.pattern)).collect::<Result<Vec<_>, _>>()?;
    let stages = attribute(BufReader::new(out.reopen()?), &patterns)?;
    ensure!(stages.iter().any(|functions| !functions.is_empty()), "instructions are counted only on x86-64");
    Ok((events, stages))
}

/// Returns the program's path.
fn build(program: &str) -> Result<String> {
    let mut build = cargo("build --release --locked --package emberfall-game --message-format json-render-diagnostics");
    // Inlining across crates would blur the stages, and the bounds hold for one profile only.
    build.env("CARGO_PROFILE_RELEASE_LTO", "off");
    let messages = output_of(build.args(["--bench", program]))?;
    let path_in = |line| Some(serde_json::from_str::<serde_json::Value>(line).ok()?["executable"].as_str()?.to_owned());
    messages.lines().rev().find_map(path_in).context("Cargo has named no program")
}

/// Reads Callgrind's output, in which a function's name is followed by those of its callers.
fn attribute(output: impl BufRead, patterns: &[Regex]) -> Result<Vec<Functions>> {
    let mut stages = vec![Functions::new(); patterns.len() + 1];
    let mut claims = HashMap::<String, Option<usize>>::new();
    let (mut stage, mut function, mut is_call) = (patterns.len(), String::new(), false);
    for line in output.lines() {
        let line = line?;
        if let Some(chain) = line.strip_prefix("fn=") {
            let claim = |name: &str| {
                *claims.entry(name.into()).or_insert_with(|| patterns.iter().position(|it| it.is_match(name)))
            };
            stage = chain.split('\'').find_map(claim).unwrap_or(patterns.len());
            function = chain.split('\'').next().unwrap_or(chain).into();
        } else if line.starts_with("calls=") {
            is_call = true;
        } else if line.starts_with(|first: char| first.is_ascii_digit() || "+-*".contains(first))
            // The line after a call has the callee's costs, which are listed there too.
            && !std::mem::take(&mut is_call)
            && let Some(cost) = line.split(' ').nth(1)
        {
            *stages[stage].entry(function.clone()).or_default() += cost.parse::<u64>()?;
        }
    }
    Ok(stages)
}

#[test]
fn a_shared_function_counts_for_its_nearest_caller_that_a_stage_claims() {
    let output = "fn=pack'turn\n0 10\ncfn=memcpy'pack'turn\ncalls=1 0\n0 5\n+1 2\nfn=memcpy'pack'turn\n0 5\nfn=memcpy'turn\n* 3\nfn=main\n0 1";
    let stages = attribute(output.as_bytes(), &["turn", "pack"].map(|name| Regex::new(name).unwrap())).unwrap();
    assert_eq!(Vec::from_iter(stages.iter().map(|functions| functions.values().sum::<u64>())), [3, 17, 1]);
}
