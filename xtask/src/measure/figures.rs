//! The few figures that are taken from a run's report, and the table of several runs.

use std::collections::BTreeMap;
use std::fmt;

use anyhow::{Context, Result};
use serde::Deserialize;

use super::workloads::Workload;

/// The latency that a report gives to events that were never sent.
const NEVER_MS: f64 = 1e9;

/// A part of the `summary` that `emberfall play --json` writes.
#[derive(Deserialize)]
pub(super) struct Figures {
    passed: bool,
    verdict: String,
    events_per_s: f64,
    cpu_us_per_event: f64,
    memory_bytes: f64,
    worst_window_p99_ms: f64,
    total: Latency,
    windows: Vec<Latency>,
    faults: Vec<Fault>,
    /// How many things did not go as the scenario said.
    notices: usize,
}

#[derive(Deserialize)]
struct Latency {
    p99_ms: f64,
    max_ms: f64,
}

#[derive(Deserialize)]
struct Fault {
    bystanders: Latency,
}

impl Figures {
    pub(super) fn parse(json: &str) -> Result<Self> {
        #[derive(Deserialize)]
        struct Report {
            summary: Figures,
        }
        let mut figures = serde_json::from_str::<Report>(json).context("can't read the run's report")?.summary;
        if figures.notices > 0 {
            figures.verdict += ", with notices";
        }
        Ok(figures)
    }
}

impl fmt::Display for Figures {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { events_per_s, cpu_us_per_event, verdict, .. } = self;
        let windows = Vec::from_iter(self.windows.iter().map(|window| number(window.p99_ms, 0))).join(" ");
        write!(f, "{events_per_s:.0}/s, {cpu_us_per_event:.1} µs, p99 {windows}, {verdict}")
    }
}

/// One build's runs of one workload.
pub(super) struct Row {
    pub workload: &'static Workload,
    /// Counted from 1.
    pub build: usize,
    /// A run that could not be made has no figures.
    pub runs: Vec<Option<Figures>>,
}

impl Row {
    pub(super) fn new(workload: &'static Workload, build: usize) -> Self {
        Self { workload, build, runs: Vec::new() }
    }

    pub(super) fn passed(&self) -> bool {
        self.runs.iter().all(|run| run.as_ref().is_some_and(|figures| figures.passed))
    }

    /// The least and the greatest of a figure, if any run has it.
    fn extremes(&self, figure: fn(&Figures) -> Option<f64>) -> Option<(f64, f64)> {
        let values = || self.runs.iter().flatten().filter_map(figure);
        values().reduce(f64::min).zip(values().reduce(f64::max))
    }

    fn cost(&self, decimals: usize, figure: fn(&Figures) -> Option<f64>) -> String {
        self.extremes(figure).map(|(best, worst)| cell(worst, best, decimals)).unwrap_or_default()
    }

    fn verdicts(&self) -> String {
        let mut counts = BTreeMap::<&str, u32>::new();
        for run in &self.runs {
            *counts.entry(run.as_ref().map_or("NOT MADE", |figures| &figures.verdict)).or_default() += 1;
        }
        Vec::from_iter(counts.iter().map(|(verdict, count)| format!("{count} {verdict}"))).join("; ")
    }

    fn cells(&self) -> [String; 9] {
        [
            self.workload.name.to_owned(),
            self.build.to_string(),
            self.extremes(|run| Some(run.events_per_s)).map(|(worst, best)| cell(worst, best, 0)).unwrap_or_default(),
            self.cost(1, |run| Some(run.cpu_us_per_event)),
            self.cost(0, |run| Some(run.worst_window_p99_ms)),
            self.cost(0, |run| Some(run.total.max_ms)),
            self.cost(0, |run| run.faults.iter().map(|fault| fault.bystanders.max_ms).reduce(f64::max)),
            self.cost(0, |run| Some(run.memory_bytes / 1e6)),
            self.verdicts(),
        ]
    }
}

pub(super) fn table(rows: &[Row]) -> String {
    let mut table = "Each figure is that of the worst run, with the best in brackets. Latencies are in ms.\n\n\
        | workload | build | events/s | µs an event | p99 of the worst 10 s | longest wait | slowest bystander | MB | runs |\n\
        | --- | --- | --- | --- | --- | --- | --- | --- | --- |"
        .to_owned();
    table.extend(rows.iter().map(|row| format!("\n| {} |", row.cells().join(" | "))));
    table
}

fn cell(worst: f64, best: f64, decimals: usize) -> String {
    let (worst, best) = (number(worst, decimals), number(best, decimals));
    if worst == best { worst } else { format!("{worst} ({best})") }
}

fn number(value: f64, decimals: usize) -> String {
    if value >= NEVER_MS { "never".to_owned() } else { format!("{value:.decimals$}") }
}

#[test]
fn the_table_leads_with_the_worst_run_and_hides_no_failure() {
    let run = |rate: f64, p99: f64, verdict: &str| {
        let latency = serde_json::json!({ "p99_ms": p99, "max_ms": p99 });
        let report = serde_json::json!({ "summary": {
            "passed": verdict == "check passed", "verdict": verdict, "events_per_s": rate, "cpu_us_per_event": 8e3 / rate,
            "memory_bytes": 5e6, "worst_window_p99_ms": p99, "total": latency, "windows": [latency], "faults": [],
            "notices": 0,
        }});
        Some(Figures::parse(&report.to_string()).unwrap())
    };
    let mut row = Row::new(&super::workloads::ALL[0], 1);
    row.runs.push(run(800.0, 20.0, "check passed"));
    assert!(row.passed());
    row.runs.push(None);
    assert!(!row.passed());
    row.runs.push(run(500.0, NEVER_MS, "CHECK FAILED: waits"));
    assert_eq!(
        table(&[row]).lines().last().unwrap(),
        "| world | 1 | 500 (800) | 16.0 (10.0) | never (20) | never (20) |  | 5 | \
         1 CHECK FAILED: waits; 1 NOT MADE; 1 check passed |"
    );
}
