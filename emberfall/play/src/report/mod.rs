//! What a run leaves: tables on the terminal, JSON for scripts, and a page with plots.
//!
//! [`Measurements`] are raw and add up. A [`Summary`] has the figures that are drawn from them, and the terminal and
//! the page show the same `tables` of it.

mod html;
mod limits;
mod plot;
mod summary;
mod tables;

use std::path::Path;
use std::process::ExitCode;

use anyhow::{Context, Result, ensure};
use serde::{Deserialize, Serialize};
use summary::Summary;

use crate::args::Outputs;
use crate::measure::Tally;
use crate::stage::Observations;

const FORMAT_VERSION: u32 = 1;

#[derive(Serialize, Deserialize)]
pub(crate) struct Measurements {
    pub about: About,
    pub tally: Tally,
    pub observations: Observations,
    pub verdict: Option<emberfall_check::Report>,
}

#[derive(Serialize, Deserialize)]
pub(crate) struct About {
    pub scenario: String,
    pub command: Vec<String>,
    pub seconds: u32,
    pub started_unix_ms: u64,
    pub streams: Vec<String>,
    pub nodes: usize,
    pub tolerates: usize,
    pub encoding: String,
    pub tick_us: u64,
    /// The load machines whose figures these are, of how many.
    pub parts: Vec<u32>,
    pub part_count: u32,
    pub runner_cpu_s: f64,
    /// Whether the verdict is only what load machines could say of their own rooms.
    #[serde(default)]
    pub is_checked_by_parts: bool,
}

/// A run in a few figures, for comparing it with others.
#[derive(Clone, Serialize)]
pub(crate) struct Outline {
    pub passed: bool,
    pub events_per_s: f64,
    pub worst_window_p99_ms: f64,
    /// Of the events that were due.
    pub share_answered: f64,
    /// Whether no event failed.
    pub is_complete: bool,
    pub runner_was_the_limit: bool,
    pub headline: String,
}

pub(crate) fn outline(raw: &Measurements) -> Outline {
    let summary = Summary::of(raw);
    let answered: u64 = raw.tally.answered.iter().take(raw.about.seconds as usize).sum();
    Outline {
        passed: summary.passed,
        events_per_s: summary.events_per_s,
        worst_window_p99_ms: summary.worst_window_p99_ms,
        share_answered: answered as f64 / summary.total.latency.count.max(1) as f64,
        is_complete: summary.total.failed == 0,
        runner_was_the_limit: !summary.runner.limits.is_empty(),
        headline: tables::headline(&summary),
    }
}

/// Prints and writes the report. Returns whether the run passed.
pub(crate) fn publish(raw: &Measurements, outputs: &Outputs) -> Result<bool> {
    let summary = Summary::of(raw);
    for table in tables::all(&summary, raw) {
        println!("\n{}\n{}", table.title, table.for_terminal());
    }
    raw.verdict.iter().for_each(|verdict| print!("\n{verdict}"));
    println!();
    tables::remarks(&summary, raw).iter().for_each(|remark| println!("{remark}"));
    println!("{}", tables::headline(&summary));

    let write =
        |file: &Path, text: String| std::fs::write(file, text).with_context(|| format!("writing {}", file.display()));
    if let Some(file) = &outputs.json {
        write(file, serde_json::json!({ "version": FORMAT_VERSION, "summary": summary, "raw": raw }).to_string())?;
    }
    if let Some(file) = &outputs.html {
        write(file, html::page(&summary, raw)?)?;
    }
    Ok(summary.passed)
}

/// Reads what `--json` wrote.
pub(crate) fn read(file: &Path) -> Result<Measurements> {
    let mut document: serde_json::Value = serde_json::from_slice(&std::fs::read(file)?)?;
    ensure!(document["version"] == FORMAT_VERSION, "this is no result of `emberfall play`, or one of another version");
    Ok(serde_json::from_value(document["raw"].take())?)
}

pub(crate) fn exit_code(passed: Result<bool>) -> ExitCode {
    match passed {
        Ok(passed) => ExitCode::from(u8::from(!passed)),
        Err(error) => {
            eprintln!("error: {error:#}");
            ExitCode::from(2)
        }
    }
}

/// A whole number with its thousands set apart.
pub(crate) fn grouped(number: f64) -> String {
    let mut digits = format!("{number:.0}");
    for end in (1..digits.len()).rev().skip(2).step_by(3) {
        digits.insert(end, ',');
    }
    digits
}

#[test]
fn thousands_are_set_apart() {
    assert_eq!([0.2, 999.0, 1000.0, 1_234_567.0].map(grouped), ["0", "999", "1,000", "1,234,567"]);
}
