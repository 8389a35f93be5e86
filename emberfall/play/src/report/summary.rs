//! The figures of a run, as people and scripts read them. Latencies are in ms.
//!
//! An event that was given up or left unsent counts as slower than any other, except where a field says otherwise.

use std::ops::Range;

use loom_protocol::timing::{Profile, Slowest};
use serde::Serialize;

use super::Measurements;
use super::limits::{self, Limit};
use crate::measure::{Absorb, Histogram, Outcomes, SLICES_PER_SECOND, Tally, WINDOW_SECONDS};
use crate::scenario::Kind;
use crate::stage::{Mark, MoveSeen};

/// The runner has lagged if its own p99 delay in some second passes its tick by this much.
const LAG_ALLOWED_MS: f64 = 5.0;
/// A window's p99 is held against a kind of event only if there were so many.
const EVENTS_FOR_A_P99: u64 = 100;
/// A fault's figures run until the next one, or this long after its end.
const AFTERMATH_SECONDS: f64 = 10.0;

#[derive(Serialize)]
pub(super) struct Summary {
    /// No promise was broken, and no node crashed.
    pub passed: bool,
    /// `passed`, `not checked`, or what failed.
    pub verdict: String,
    /// Replies a second. This and the CPU figures leave out the first window of a longer run, where rates ramp up.
    pub events_per_s: f64,
    pub cpu_us_per_event: f64,
    pub cores_used: f64,
    /// The most that all nodes together held.
    pub memory_bytes: u64,
    /// Over all events, in the worst 10 s window.
    pub worst_window_p99_ms: f64,
    pub total: Figures,
    pub streams: Vec<StreamFigures>,
    pub windows: Vec<Window>,
    /// Over all events, by the second in which they were due.
    pub seconds: Vec<Second>,
    pub faults: Vec<FaultFigures>,
    pub moves: Vec<MoveFigures>,
    pub output_lag: Latency,
    pub mirror_lag: Latency,
    /// From when a `say` was due until a watcher in a crowd had its output: in all, and in each window.
    pub crowd_delay: Latency,
    pub crowd_delay_by_window: Vec<Latency>,
    pub runner: Runner,
    /// The time of the run's slowest 1% of events, by cause and node.
    pub slowest: Slowest,
    /// How many things did not go as the scenario said, such as a happening that was skipped.
    pub notices: usize,
}

#[derive(Clone, Copy, Default, Serialize)]
pub(super) struct Latency {
    pub count: u64,
    pub p50_ms: f64,
    pub p99_ms: f64,
    pub p999_ms: f64,
    pub max_ms: f64,
}

#[derive(Serialize)]
pub(super) struct Second {
    #[serde(flatten)]
    pub latency: Latency,
    /// The events that were given up or left unsent, and the latency of all others.
    pub dropped: u64,
    pub sent: Latency,
}

#[derive(Serialize)]
pub(super) struct Figures {
    /// Committed events, by when they were due.
    pub events_per_s: f64,
    pub rejected: u64,
    pub failed: u64,
    pub unsent: u64,
    pub given_up: u64,
    #[serde(flatten)]
    pub latency: Latency,
    /// Of the events that were neither given up nor left unsent.
    pub sent: Latency,
    pub window_p99_ms: Vec<f64>,
    pub worst_window_p99_ms: f64,
}

#[derive(Serialize)]
pub(super) struct StreamFigures {
    pub name: String,
    #[serde(flatten)]
    pub figures: Figures,
    pub kinds: Vec<(Kind, Figures)>,
}

#[derive(Serialize)]
pub(super) struct Window {
    pub from_second: usize,
    #[serde(flatten)]
    pub figures: Figures,
    /// By when the replies came.
    pub answered_per_s: f64,
    pub cpu_us_per_event: f64,
    pub slowest: Slowest,
}

#[derive(Serialize)]
pub(super) struct FaultFigures {
    #[serde(flatten)]
    pub mark: Mark,
    pub affected: Latency,
    pub bystanders: Latency,
    pub bystanders_worst_second_p99_ms: f64,
    /// From the fault until the cluster again tolerated as much as at the start.
    pub tolerant_again_after_s: Option<f64>,
}

#[derive(Serialize)]
pub(super) struct MoveFigures {
    #[serde(flatten)]
    pub seen: MoveSeen,
    /// For a move of the scenario: the longest that any of its context's events waited, usual latency included.
    pub longest_wait_ms: Option<f64>,
}

#[derive(Serialize)]
pub(super) struct Runner {
    pub lag: Latency,
    /// The seconds in which the runner itself was late, so that their latencies are partly its own.
    pub lagged_seconds: Vec<usize>,
    pub cpu_us_per_event: f64,
    /// The largest share of a second that any load thread worked.
    pub busiest_thread: f64,
    /// When the runner's own CPU, machine or network was the limit. Empty if it never was.
    pub limits: Vec<Limit>,
}

impl From<&Histogram> for Latency {
    fn from(histogram: &Histogram) -> Self {
        Self::beside(0, histogram)
    }
}

impl Latency {
    fn beside(dropped: u64, histogram: &Histogram) -> Self {
        let [p50_ms, p99_ms, p999_ms, max_ms] =
            [0.5, 0.99, 0.999, 1.0].map(|share| histogram.quantile_beside_ms(dropped, share));
        Self { count: histogram.count() + dropped, p50_ms, p99_ms, p999_ms, max_ms }
    }
}

impl Figures {
    fn of(windows: &[Outcomes], seconds: usize) -> Self {
        let mut all = Outcomes::default();
        windows.iter().for_each(|window| all.absorb(window));
        let latency = |window: &Outcomes| Latency::beside(window.unsent + window.given_up, &window.latency);
        let p99 = |window: &Outcomes| latency(window).p99_ms;
        let telling = windows.iter().filter(|window| latency(window).count >= EVENTS_FOR_A_P99);
        Self {
            events_per_s: ratio((all.latency.count() - all.rejected - all.failed) as f64, seconds as f64),
            rejected: all.rejected,
            failed: all.failed,
            unsent: all.unsent,
            given_up: all.given_up,
            latency: latency(&all),
            sent: (&all.latency).into(),
            window_p99_ms: windows.iter().map(p99).collect(),
            worst_window_p99_ms: telling.map(p99).fold(p99(&all), f64::max),
        }
    }
}

impl Summary {
    pub(super) fn of(raw: &Measurements) -> Self {
        let (tally, seconds) = (&raw.tally, raw.about.seconds as usize);
        let (mut by_window, mut by_second) = (Vec::<Outcomes>::new(), Vec::<Histogram>::new());
        let mut dropped = Vec::<u64>::new();
        let streams = raw.about.streams.iter().zip(&tally.streams).map(|(name, stream)| {
            let mut windows = Vec::new();
            stream.kinds.values().for_each(|kind| windows.absorb(kind));
            by_window.absorb(&windows);
            by_second.absorb(&stream.seconds);
            dropped.absorb(&stream.dropped);
            let kinds = stream.kinds.iter().map(|(&kind, windows)| (kind, Figures::of(windows, seconds))).collect();
            StreamFigures { name: name.clone(), figures: Figures::of(&windows, seconds), kinds }
        });
        let streams = streams.collect();
        by_second.resize_with(by_second.len().max(dropped.len()), Histogram::default);
        dropped.resize(by_second.len(), 0);
        let by_second = by_second.iter().zip(dropped).map(|(sent, dropped)| Second {
            latency: Latency::beside(dropped, sent),
            dropped,
            sent: sent.into(),
        });

        let nodes = || raw.observations.nodes.values();
        let answered = |range: &Range<usize>| part(&tally.answered, range).iter().sum::<u64>() as f64;
        let cpu =
            |range: &Range<usize>| nodes().flat_map(|node| part(node, range)).fold(0.0, |sum, second| sum + second.cpu);
        let memory = |second: usize| nodes().filter_map(|node| node.get(second)).map(|used| used.memory_bytes).sum();
        let windows = (0..seconds).step_by(WINDOW_SECONDS).zip(by_window.chunks(1)).map(|(from_second, window)| {
            let range = from_second..seconds.min(from_second + WINDOW_SECONDS);
            Window {
                from_second,
                figures: Figures::of(window, range.len()),
                answered_per_s: answered(&range) / range.len() as f64,
                cpu_us_per_event: ratio(cpu(&range) * 1e6, answered(&range)),
                slowest: tally.profiles.get(from_second / WINDOW_SECONDS).unwrap_or(&Profile::default()).slowest(),
            }
        });
        let steady = if seconds >= 2 * WINDOW_SECONDS { WINDOW_SECONDS..seconds } else { 0..seconds };
        let total = Figures::of(&by_window, seconds);
        let mut profile = Profile::default();
        for window in &tally.profiles {
            profile.absorb(window);
        }
        let (passed, verdict) = judge(raw);
        let moves = raw.observations.moves.iter().filter(|seen| seen.ended >= 0.0);
        Self {
            passed,
            verdict,
            events_per_s: ratio(answered(&steady), steady.len() as f64),
            cpu_us_per_event: ratio(cpu(&steady) * 1e6, answered(&steady)),
            cores_used: ratio(cpu(&steady), steady.len() as f64),
            memory_bytes: (0..seconds).map(memory).max().unwrap_or(0),
            worst_window_p99_ms: total.worst_window_p99_ms,
            streams,
            windows: windows.collect(),
            seconds: by_second.collect(),
            faults: raw.observations.marks.iter().map(|mark| FaultFigures::of(mark, raw)).collect(),
            moves: moves.map(|seen| MoveFigures::of(seen, raw)).collect(),
            output_lag: (&tally.output_lag).into(),
            mirror_lag: (&tally.mirror_lag).into(),
            crowd_delay: (&Histogram::from_iter(&tally.crowd_delay)).into(),
            crowd_delay_by_window: (tally.crowd_delay.chunks(WINDOW_SECONDS))
                .map(|seconds| (&Histogram::from_iter(seconds)).into())
                .collect(),
            runner: Runner::of(raw, total.sent.count),
            slowest: profile.slowest(),
            notices: raw.observations.notices.len(),
            total,
        }
    }
}

impl Runner {
    fn of(raw: &Measurements, events: u64) -> Self {
        let (lag, allowed) = (&raw.tally.own_lag, raw.about.tick_us as f64 / 1000.0 + LAG_ALLOWED_MS);
        let lagged_seconds = Vec::from_iter((0..lag.len()).filter(|&second| lag[second].quantile_ms(0.99) > allowed));
        let Tally { efforts, traffic, .. } = &raw.tally;
        Self {
            lag: (&lag.iter().collect::<Histogram>()).into(),
            busiest_thread: efforts.iter().map(|effort| effort.working).fold(0.0, f64::max),
            limits: limits::find(raw.about.seconds as usize, efforts, traffic, &lagged_seconds),
            lagged_seconds,
            cpu_us_per_event: ratio(raw.about.runner_cpu_s * 1e6, events as f64),
        }
    }
}

impl FaultFigures {
    fn of(mark: &Mark, raw: &Measurements) -> Self {
        let later = raw.observations.marks.iter().map(|other| other.from.floor()).filter(|&from| from > mark.from);
        let end = later.fold(mark.until.unwrap_or(f64::INFINITY) + AFTERMATH_SECONDS, f64::min);
        let range = mark.from as usize..end.ceil() as usize;
        let bystanders = part(&raw.tally.bystanders, &range);
        let is_whole = |&&(_, tolerates): &&(f64, i64)| tolerates >= raw.about.tolerates as i64;
        let mut since = raw.observations.tolerates.iter().filter(|(second, _)| *second > mark.from);
        let noticed = since.find(|sample| !is_whole(sample)).is_some_and(|&(second, _)| second <= end);
        Self {
            mark: mark.clone(),
            affected: (&part(&raw.tally.affected, &range).iter().collect::<Histogram>()).into(),
            bystanders: (&bystanders.iter().collect::<Histogram>()).into(),
            bystanders_worst_second_p99_ms: bystanders
                .iter()
                .map(|second| second.quantile_ms(0.99))
                .fold(0.0, f64::max),
            tolerant_again_after_s: since.find(is_whole).filter(|_| noticed).map(|(second, _)| second - mark.from),
        }
    }
}

impl MoveFigures {
    fn of(seen: &MoveSeen, raw: &Measurements) -> Self {
        let slices = (seen.began * SLICES_PER_SECOND) as usize..(seen.ended * SLICES_PER_SECOND) as usize + 1;
        let waits = raw.tally.longest_waits_us.get(&seen.context).filter(|_| seen.why == "scenario");
        let longest = waits.and_then(|waits| part(waits, &slices).iter().max());
        Self { seen: seen.clone(), longest_wait_ms: longest.map(|&micros| f64::from(micros) / 1000.0) }
    }
}

fn judge(raw: &Measurements) -> (bool, String) {
    let broken: Vec<&str> = raw.verdict.iter().flat_map(|verdict| verdict.broken()).collect();
    let check = match &raw.verdict {
        None => "not checked".to_owned(),
        Some(_) if broken.is_empty() && raw.about.is_checked_by_parts => {
            "check passed, as far as a part's goes".to_owned()
        }
        Some(_) if broken.is_empty() => "check passed".to_owned(),
        Some(_) => format!("CHECK FAILED: {}", broken.join(", ")),
    };
    match raw.observations.crashes.len() {
        0 => (broken.is_empty(), check),
        crashes => (false, format!("{check}, NODES CRASHED: {crashes}")),
    }
}

/// As much of `range` as the series has.
fn part<'a, T>(series: &'a [T], range: &Range<usize>) -> &'a [T] {
    series.get(range.start..range.end.min(series.len())).unwrap_or_default()
}

fn ratio(amount: f64, per: f64) -> f64 {
    if per > 0.0 { amount / per } else { 0.0 }
}
