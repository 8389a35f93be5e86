//! `emberfall merge`: one report from the parts of a run that was split over load machines.

use std::path::Path;
use std::process::ExitCode;

use anyhow::{Context, Result, ensure};
use emberfall_check::History;

use crate::args::MergeArgs;
use crate::measure::Absorb;
use crate::report::{self, Measurements};

/// Runs `emberfall merge`.
pub fn merge(args: &MergeArgs) -> ExitCode {
    report::exit_code(run(args))
}

fn run(args: &MergeArgs) -> Result<bool> {
    let named = |file: &Path| format!("reading {}", file.display());
    let read = args.results.iter().map(|file| report::read(file).with_context(|| named(file)));
    let mut parts: Vec<Measurements> = read.collect::<Result<_>>()?;
    parts.sort_by(|one, other| one.about.parts.cmp(&other.about.parts));
    let mut whole = parts.remove(0);
    for part in parts {
        let same_run =
            (part.about.started_unix_ms, &part.about.streams) == (whole.about.started_unix_ms, &whole.about.streams);
        ensure!(same_run, "these results are not of one run");
        whole.tally.absorb(&part.tally);
        whole.about.parts.extend(part.about.parts);
        whole.about.runner_cpu_s += part.about.runner_cpu_s;
        whole.observations.notices.extend(part.observations.notices);
        whole.verdict = whole.verdict.zip(part.verdict).map(|(verdict, other)| verdict.plus(other));
    }
    let (given, count) = (&whole.about.parts, whole.about.part_count);
    ensure!(given.iter().copied().eq(0..count), "the run had {count} parts, but these results are of {given:?}");
    if !args.history.is_empty() {
        ensure!(args.history.len() == count as usize, "the check needs the histories of all {count} parts");
        let mut history = History::default();
        for file in &args.history {
            history.merge(History::load(file).with_context(|| named(file))?);
        }
        eprintln!("Checking {} events…", history.event_count());
        let verdict = emberfall_check::check(&mut history, &crate::run::limits(whole.about.tolerates));
        whole.verdict = Some(verdict);
        whole.about.is_checked_by_parts = false;
    }
    report::publish(&whole, &args.outputs)
}
