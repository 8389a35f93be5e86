//! The report's tables and sentences, apart from how they are drawn.

use std::collections::BTreeMap;

use comfy_table::CellAlignment;
use loom_protocol::timing::Share;

use super::limits::Limit;
use super::summary::{Figures, MoveFigures, Summary};
use super::{Measurements, grouped};
use crate::measure::NEVER_MS;

const MAX_NOTICES: usize = 12;
/// Of the slowest events' causes, this many are shown for the whole run, and this many for each window.
const MAX_CAUSES: usize = 12;
const CAUSES_IN_A_WINDOW: usize = 3;
const MEGABYTE: f64 = 1e6;

pub(super) struct Table {
    pub title: &'static str,
    pub header: Vec<String>,
    pub rows: Vec<Vec<String>>,
}

impl Table {
    fn new(title: &'static str, header: &[&str], rows: impl IntoIterator<Item = Vec<String>>) -> Self {
        Self { title, header: header.iter().map(|&name| name.to_owned()).collect(), rows: rows.into_iter().collect() }
    }

    pub(super) fn for_terminal(&self) -> String {
        let mut table = comfy_table::Table::new();
        table.load_style(comfy_table::presets::NOTHING).set_header(&self.header).add_rows(&self.rows);
        table.column_iter_mut().skip(1).for_each(|column| column.set_cell_alignment(CellAlignment::Right));
        table.trim_fmt()
    }
}

/// The last line of a run. Scripts read it, so it keeps its form.
pub(super) fn headline(summary: &Summary) -> String {
    let Summary { events_per_s, worst_window_p99_ms, cpu_us_per_event, verdict, .. } = summary;
    let mut line = format!(
        "{events_per_s:.0} events/s, worst-window p99 {worst_window_p99_ms:.1} ms, {cpu_us_per_event:.1} µs CPU/event, {verdict}"
    );
    for (count, what) in [
        (summary.total.failed, "events failed"),
        (summary.notices as u64, "notices"),
        (summary.total.unsent, "events unsent"),
        (summary.total.given_up, "events given up"),
        (summary.runner.lagged_seconds.len() as u64, "s of runner lag"),
    ] {
        if count > 0 {
            line += &format!(", {count} {what}");
        }
    }
    for Limit { cause, seconds, .. } in &summary.runner.limits {
        line += &format!(", {} s limited by the runner's {}", seconds.len(), cause.name());
    }
    line
}

pub(super) fn all(summary: &Summary, raw: &Measurements) -> Vec<Table> {
    let incidents = raw.tally.incidents.iter().map(|(what, &count)| vec![what.clone(), grouped(count as f64)]);
    let incidents = Table::new("Incidents", &["", "times"], incidents);
    let tables = [
        streams(summary),
        windows(summary),
        overload(summary),
        causes(summary),
        causes_by_window(summary),
        faults(summary),
        moves(summary),
        incidents,
    ];
    tables.into_iter().filter(|table| !table.rows.is_empty()).collect()
}

pub(super) fn remarks(summary: &Summary, raw: &Measurements) -> Vec<String> {
    let (observations, runner, outputs) = (&raw.observations, &summary.runner, summary.output_lag);
    let mut remarks = vec![format!("Nodes: {}, using {:.2} cores in all", raw.about.nodes, summary.cores_used)];
    if summary.memory_bytes > 0 {
        remarks[0] += &format!(" and at most {} MB", grouped(summary.memory_bytes as f64 / MEGABYTE));
    }
    for (region, counts) in &observations.spread {
        let most = counts.iter().map(|&(_, count)| count).max();
        if let (Some((_, first)), Some(most @ 2..), Some((_, last))) = (counts.first(), most, counts.last()) {
            remarks.push(format!("Nodes hosting {region}: {first} at first, {most} at most, {last} in the end"));
        }
    }
    if outputs.count > 0 {
        let (p50, p99, max) = (ms(outputs.p50_ms), ms(outputs.p99_ms), ms(outputs.max_ms));
        remarks.push(format!(
            "Outputs: {} came after their reply by p50 {p50}, p99 {p99}, max {max} ms",
            grouped(outputs.count as f64)
        ));
    }
    let crowds = summary.crowd_delay;
    if crowds.count > 0 {
        let (p50, p99, max) = (ms(crowds.p50_ms), ms(crowds.p99_ms), ms(crowds.max_ms));
        let worst = ms(summary.crowd_delay_by_window.iter().map(|window| window.p99_ms).fold(0.0, f64::max));
        remarks.push(format!(
            "Crowds: heard a `say` after it was due by p50 {p50}, p99 {p99}, max {max} ms; worst-window p99 {worst} ms"
        ));
    }
    let mirrors = summary.mirror_lag;
    if mirrors.count > 0 {
        let (p50, p99, max) = (ms(mirrors.p50_ms), ms(mirrors.p99_ms), ms(mirrors.max_ms));
        let updates = grouped(mirrors.count as f64);
        remarks
            .push(format!("Mirrors: {updates} updates came after their reply by p50 {p50}, p99 {p99}, max {max} ms"));
    }
    if summary.slowest.calls > 0 {
        let slowest = &summary.slowest;
        let (events, mean, share) = (grouped(slowest.calls as f64), ms(slowest.mean_ms), percent(slowest.unattributed));
        remarks
            .push(format!("Slowest 1%: {events} events took {mean} ms on average, of which {share} is unattributed"));
    }
    let (p99, max) = (ms(runner.lag.p99_ms), ms(runner.lag.max_ms));
    remarks.push(format!(
        "Runner: {:.1} µs CPU/event; sent p99 {p99}, max {max} ms after the due time",
        runner.cpu_us_per_event
    ));
    for Limit { cause, seconds, explanation } in &runner.limits {
        let (cause, count, first) = (cause.name(), seconds.len(), seconds[0]);
        remarks.push(format!(
            "The runner's own {cause} was the limit in {count} seconds, first at {first} s: {explanation}"
        ));
    }
    if runner.limits.is_empty() {
        let busiest = percent(runner.busiest_thread);
        remarks.push(format!("The runner was not the limit: its busiest thread worked at most {busiest} of a second"));
    }
    remarks.extend(observations.notices.iter().take(MAX_NOTICES).map(|notice| format!("Notice: {notice}")));
    if observations.notices.len() > MAX_NOTICES {
        remarks.push(format!("… and {} more notices", observations.notices.len() - MAX_NOTICES));
    }
    remarks.extend(observations.crashes.iter().cloned());
    remarks
}

const FIGURES: [&str; 9] = ["", "events/s", "rejected", "failed", "given up", "p50", "p99", "p99.9", "max"];

fn figures(label: String, figures: &Figures) -> Vec<String> {
    let latency = figures.latency;
    let failed = figures.failed + figures.unsent;
    let counts = [figures.events_per_s, figures.rejected as f64, failed as f64, figures.given_up as f64].map(grouped);
    [label]
        .into_iter()
        .chain(counts)
        .chain([latency.p50_ms, latency.p99_ms, latency.p999_ms, latency.max_ms].map(ms))
        .collect()
}

fn streams(summary: &Summary) -> Table {
    let row = |label: String, of: &Figures| [figures(label, of), vec![ms(of.worst_window_p99_ms)]].concat();
    let mut rows = Vec::new();
    for stream in &summary.streams {
        rows.push(row(stream.name.clone(), &stream.figures));
        rows.extend(stream.kinds.iter().map(|(kind, of)| row(format!("  {kind}"), of)));
    }
    rows.push(row("all".to_owned(), &summary.total));
    Table::new(
        "By stream and kind of event (ms; failed includes unsent)",
        &[&FIGURES[..], &["worst 10 s p99"]].concat(),
        rows,
    )
}

fn windows(summary: &Summary) -> Table {
    let apart = if summary.streams.len() > 1 { &summary.streams[..] } else { &[] };
    let rows = summary.windows.iter().enumerate().map(|(index, window)| {
        let mut row = figures(format!("{} s", window.from_second), &window.figures);
        row.extend([grouped(window.answered_per_s), format!("{:.1}", window.cpu_us_per_event)]);
        row.extend(apart.iter().map(|stream| ms(stream.figures.window_p99_ms.get(index).copied().unwrap_or(0.0))));
        row
    });
    let mut table = Table::new("By 10 s window (ms)", &[&FIGURES[..], &["replies/s", "µs CPU"]].concat(), rows);
    table.header.extend(apart.iter().map(|stream| format!("p99 {}", stream.name)));
    table
}

/// Once events are dropped, the other tables say little of the rest.
fn overload(summary: &Summary) -> Table {
    let row = |label: String, figures: &Figures| {
        let (sent, all) = (figures.sent, figures.latency.count.max(1) as f64);
        let mut row = vec![label, percent(figures.given_up as f64 / all), percent(figures.unsent as f64 / all)];
        row.extend([sent.p50_ms, sent.p99_ms, sent.p999_ms, sent.max_ms].map(ms));
        row
    };
    let mut rows = Vec::new();
    if summary.total.given_up + summary.total.unsent > 0 {
        rows.extend(summary.windows.iter().map(|window| row(format!("{} s", window.from_second), &window.figures)));
        rows.extend(summary.streams.iter().map(|stream| row(stream.name.clone(), &stream.figures)));
    }
    let header = ["", "given up", "unsent", "p50", "p99", "p99.9", "max"];
    Table::new("Without the events that were given up or unsent (ms)", &header, rows)
}

fn causes(summary: &Summary) -> Table {
    let row = |part: &Share| vec![format!("{} at {}", part.cause, part.node), percent(part.share), ms(part.mean_ms)];
    let rows = summary.slowest.causes.iter().take(MAX_CAUSES).map(row);
    Table::new("The slowest 1%, by cause and node (ms)", &["", "share", "mean"], rows)
}

fn causes_by_window(summary: &Summary) -> Table {
    let rows = summary.windows.iter().filter(|window| window.slowest.calls > 0).map(|window| {
        let slowest = &window.slowest;
        let mut row = vec![format!("{} s", window.from_second), ms(slowest.mean_ms), percent(slowest.unattributed)];
        let largest = slowest.causes.iter().take(CAUSES_IN_A_WINDOW);
        row.extend(largest.map(|part| format!("{} at {} {:.0}%", part.cause, part.node, part.share * 100.0)));
        row
    });
    let header = ["", "mean", "unattributed", "largest cause", "second", "third"];
    Table::new("Each window's slowest 1% (ms)", &header, rows)
}

fn percent(share: f64) -> String {
    format!("{:.1}%", share * 100.0)
}

fn faults(summary: &Summary) -> Table {
    let rows = summary.faults.iter().map(|fault| {
        let mark = &fault.mark;
        let nodes = if mark.nodes.len() > 3 { format!("{} nodes", mark.nodes.len()) } else { mark.nodes.join(" ") };
        let seconds = |second: Option<f64>| second.map_or("-".to_owned(), |second| format!("{second:.1} s"));
        let mut row = vec![format!("{} {nodes}", mark.what), seconds(Some(mark.from)), seconds(mark.until)];
        row.extend(
            [
                fault.affected.p99_ms,
                fault.affected.max_ms,
                fault.bystanders_worst_second_p99_ms,
                fault.bystanders.max_ms,
            ]
            .map(ms),
        );
        row.push(seconds(fault.tolerant_again_after_s));
        row
    });
    let header =
        ["", "at", "back at", "affected p99", "max", "bystanders' worst 1 s p99", "max", "tolerant again after"];
    Table::new("Happenings (ms)", &header, rows)
}

fn moves(summary: &Summary) -> Table {
    let mut by_reason: BTreeMap<&str, Vec<&MoveFigures>> = BTreeMap::new();
    summary.moves.iter().for_each(|moved| by_reason.entry(&moved.seen.why).or_default().push(moved));
    let spread = |mut values: Vec<f64>| {
        values.sort_by(f64::total_cmp);
        let rank = |share: f64| ((values.len() as f64 * share).ceil() as usize).saturating_sub(1);
        [0.5, 0.99, 1.0].map(|share| ms(values.get(rank(share)).copied().unwrap_or(0.0)))
    };
    let rows = by_reason.into_iter().map(|(why, moves)| {
        let last = moves.iter().map(|moved| moved.seen.ended).fold(0.0, f64::max);
        let mut row = vec![why.to_owned(), moves.len().to_string(), format!("{last:.0} s")];
        row.extend(spread(moves.iter().map(|moved| moved.seen.pause_ms).collect()));
        row.extend(spread(moves.iter().filter_map(|moved| moved.longest_wait_ms).collect()));
        row
    });
    let header =
        ["why", "moves", "last at", "reported pause p50", "p99", "max", "clients' longest wait p50", "p99", "max"];
    Table::new("Moves (ms)", &header, rows)
}

fn ms(value: f64) -> String {
    match value {
        0.0 => "-".to_owned(),
        NEVER_MS => "never".to_owned(),
        ..100.0 => format!("{value:.1}"),
        _ => grouped(value),
    }
}
