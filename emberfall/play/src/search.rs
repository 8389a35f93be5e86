//! Finds how much of a scenario a build carries, by playing it again and again at other rates, each time on a new cluster.

use anyhow::{Context, Result, anyhow, ensure};
use serde::Serialize;

use crate::args::PlayArgs;
use crate::report::{self, Outline};
use crate::run;

/// A cluster is full once it answers less than this share of what it is offered. Some events are left unsent well before,
/// since a player who has one open sends no other.
const FULL: f64 = 0.6;
/// The search for a rate ends when one that is kept and one that is not are within this factor.
const CLOSE_ENOUGH: f64 = 1.05;
const MAX_TRIALS: usize = 16;

#[derive(Clone, Serialize)]
struct Trial {
    /// The scenario's peak rate in this run, as `--peak-rate` takes it.
    peak_rate: f64,
    #[serde(flatten)]
    outline: Outline,
}

struct Search {
    args: PlayArgs,
    trials: Vec<Trial>,
}

/// Returns whether every run passed.
pub(crate) fn find(args: &PlayArgs) -> Result<bool> {
    let mut search = Search { args: args.clone(), trials: Vec::new() };
    let first = run::read_scenario(args)?.peak_rate();
    ensure!(first > 0.0, "the scenario has no traffic");
    let (goal, found) = match args.search.find_rate {
        Some(p99_ms) => {
            (format!("Highest rate with a p99 of at most {p99_ms} ms"), search.highest_rate(first, p99_ms)?)
        }
        None => ("Capacity".to_owned(), search.capacity(first)?),
    };
    // The rate that was not kept says as much about the cluster as the one that was.
    let deciding = search.trials.iter().filter(|trial| trial.peak_rate >= found.peak_rate);
    let mut deciding = Vec::from_iter(deciding);
    deciding.sort_by(|one, other| one.peak_rate.total_cmp(&other.peak_rate));
    let is_runners_limit = deciding.iter().take(2).any(|trial| trial.outline.runner_was_the_limit);
    let caveat = if is_runners_limit { " or more, since the runner was a limit" } else { "" };
    let events_per_s = found.outline.events_per_s;
    println!("{goal}: {events_per_s:.0} events/s{caveat}");
    if let Some(file) = &args.outputs.json {
        let document = serde_json::json!({
            "events_per_s": events_per_s,
            "peak_rate": found.peak_rate,
            "runner_was_the_limit": is_runners_limit,
            "trials": search.trials,
        });
        std::fs::write(file, document.to_string()).with_context(|| format!("writing {}", file.display()))?;
    }
    Ok(search.trials.iter().all(|trial| trial.outline.passed))
}

impl Search {
    /// What the cluster answers when it is full, and each client has one call open.
    fn capacity(&mut self, mut rate: f64) -> Result<Trial> {
        self.args.clients.max_open = 1;
        let mut best = self.play(rate)?;
        loop {
            rate *= 2.0;
            let trial = self.play(rate)?;
            let has_risen = trial.outline.events_per_s > best.outline.events_per_s * CLOSE_ENOUGH;
            let is_full = trial.outline.share_answered < FULL && !has_risen;
            if trial.outline.events_per_s > best.outline.events_per_s {
                best = trial;
            }
            if is_full {
                return Ok(best);
            }
        }
    }

    /// Doubles or halves the rate until one is kept and one is not, and then bisects.
    fn highest_rate(&mut self, mut rate: f64, p99_ms: f64) -> Result<Trial> {
        let mut kept: Option<Trial> = None;
        let mut missed = None;
        loop {
            let trial = self.play(rate)?;
            if trial.outline.worst_window_p99_ms <= p99_ms && trial.outline.is_complete {
                kept = Some(trial);
            } else {
                missed = Some(rate);
            }
            rate = match (&kept, missed) {
                (Some(kept), Some(missed)) if missed <= kept.peak_rate * CLOSE_ENOUGH => return Ok(kept.clone()),
                (Some(kept), Some(missed)) => (kept.peak_rate * missed).sqrt(),
                (Some(_), None) => rate * 2.0,
                (None, _) => rate / 2.0,
            };
        }
    }

    fn play(&mut self, peak_rate: f64) -> Result<Trial> {
        ensure!(self.trials.len() < MAX_TRIALS, "{MAX_TRIALS} runs found no answer");
        self.args.peak_rate = Some(peak_rate);
        // A run holds its thread to `--load-cpus`, which the next run's nodes must not inherit.
        let played = std::thread::scope(|scope| scope.spawn(|| run::measure(&self.args)).join());
        let outline = report::outline(&played.map_err(|_| anyhow!("a run panicked"))??);
        println!("At a peak of {} events/s: {}", report::grouped(peak_rate), outline.headline);
        let trial = Trial { peak_rate, outline };
        self.trials.push(trial.clone());
        Ok(trial)
    }
}
