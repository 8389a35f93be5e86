//! The report as one page that needs no other file, no script and no network.

use std::fmt::Write;

use anyhow::Result;

use super::plot::{self, COLOURS, Line, Scale};
use super::summary::Summary;
use super::{Measurements, tables};
use crate::measure::Histogram;
use crate::stage::NodeSecond;

/// Of more nodes than this, a plot shows those with the highest peaks.
const MAX_LINES: usize = 24;

const STYLE: &str = "
body { font: 15px/1.45 system-ui, sans-serif; color: #222; max-width: 1100px; margin: 2em auto; padding: 0 1em }
h1 { margin-bottom: .2em } h2 { font-size: 1.05em; margin: 1.8em 0 .2em }
.headline { font-size: 1.15em; padding: .6em .9em; border-radius: 6px; background: #e6f5ec }
.headline.failed { background: #fde8e8 }
.legend, .aside { color: #555; font-size: .9em } .legend span { margin-right: 1.2em; display: inline-block }
svg { max-width: 100%; height: auto } pre { overflow-x: auto } li { white-space: pre-wrap }
table { border-collapse: collapse; font-variant-numeric: tabular-nums }
th, td { padding: .15em .7em; text-align: right; border-bottom: 1px solid #e4e4e4 }
th:first-child, td:first-child { text-align: left; white-space: pre }";

pub(super) fn page(summary: &Summary, raw: &Measurements) -> Result<String> {
    let (title, class) = (escape(&raw.about.scenario), if summary.passed { "" } else { " failed" });
    let mut page =
        format!("<!doctype html><html lang=en><meta charset=utf-8><title>{title}</title><style>{STYLE}</style>");
    write!(page, "<h1>{title}</h1><p class=aside><code>{}</code>", escape(&raw.about.command.join(" ")))?;
    write!(page, "<p class='headline{class}'>{}<ul>", escape(&tables::headline(summary)))?;
    tables::remarks(summary, raw).iter().try_for_each(|remark| write!(page, "<li>{}", escape(remark)))?;
    page += "</ul><p class=aside>Red bands are happenings, and purple ticks are moves. Latency runs from when an event was due.";

    for (title, scale, mut lines) in plots(raw) {
        lines.retain(|(_, points)| points.iter().any(|&(_, value)| value > 0.0));
        if lines.is_empty() {
            continue;
        }
        write!(page, "<h2>{title}</h2><div class=legend>")?;
        if lines.len() > MAX_LINES {
            let peak = |line: &Line| line.1.iter().map(|&(_, value)| value).fold(0.0, f64::max);
            lines.sort_by(|one, other| peak(other).total_cmp(&peak(one)));
            write!(page, "<span>The {MAX_LINES} highest of {}:</span>", lines.len())?;
            lines.truncate(MAX_LINES);
        }
        for ((name, _), colour) in lines.iter().zip(COLOURS.iter().cycle()) {
            write!(
                page,
                "<span><b style='color:rgb({},{},{})'>━</b> {}</span>",
                colour.0,
                colour.1,
                colour.2,
                escape(name)
            )?;
        }
        write!(page, "</div>{}", plot::draw(&lines, scale, raw)?)?;
    }
    for table in tables::all(summary, raw) {
        write!(page, "<h2>{}</h2><table>", table.title)?;
        for (tag, row) in [("th", &table.header)].into_iter().chain(table.rows.iter().map(|row| ("td", row))) {
            page += "<tr>";
            row.iter().try_for_each(|cell| write!(page, "<{tag}>{}", escape(cell)))?;
        }
        page += "</table>";
    }
    raw.verdict
        .iter()
        .try_for_each(|verdict| write!(page, "<h2>Promises</h2><pre>{}</pre>", escape(&verdict.to_string())))?;
    Ok(page)
}

fn plots(raw: &Measurements) -> Vec<(&'static str, Scale, Vec<Line>)> {
    let (tally, seen) = (&raw.tally, &raw.observations);
    let p99 = |name: &str, seconds: &[Histogram]| {
        line(name, seconds, |second| (second.count() > 0).then(|| second.quantile_ms(0.99)))
    };
    let streams = || raw.about.streams.iter().zip(&tally.streams);
    let by_node = |value: fn(&NodeSecond) -> f64| {
        seen.nodes.iter().map(|(name, seconds)| line(name, seconds, |second| Some(value(second)))).collect()
    };
    let sent = streams().map(|(name, stream)| line(name, &stream.seconds, |second| Some(second.count() as f64)));
    let replies = line("all replies", &tally.answered, |&count| Some(count as f64));
    let dropped = streams().map(|(name, stream)| line(name, &stream.dropped, |&count| Some(count as f64)));
    let spread = seen.spread.iter().map(|(region, counts)| {
        (region.clone(), counts.iter().map(|&(second, count)| (second, count as f64)).collect())
    });
    vec![
        (
            "p99 of each second, by stream, without the events that were given up or unsent (ms)",
            Scale::Logarithmic,
            streams().map(|(name, stream)| p99(name, &stream.seconds)).collect(),
        ),
        ("Events/s, by stream", Scale::Linear, sent.chain([replies]).collect()),
        (
            "p99 of each second around faults (ms)",
            Scale::Logarithmic,
            vec![p99("bystanders", &tally.bystanders), p99("affected", &tally.affected)],
        ),
        (
            "p99 of each second, by the node called (ms)",
            Scale::Logarithmic,
            tally.nodes.iter().map(|(name, seconds)| p99(name, seconds)).collect(),
        ),
        ("Events/s, by node", Scale::Linear, by_node(|second| second.events_per_s)),
        ("Cores used, by node", Scale::Linear, by_node(|second| second.cpu)),
        ("Memory, by node (MB)", Scale::Linear, by_node(|second| second.memory_bytes as f64 / 1e6)),
        ("Nodes hosting a region", Scale::Linear, spread.collect()),
        ("Events given up or unsent in each second, by stream", Scale::Linear, dropped.collect()),
        ("The runner's own delay, p99 of each second (ms)", Scale::Logarithmic, vec![p99("runner", &tally.own_lag)]),
    ]
}

fn line<T>(name: &str, seconds: &[T], value: impl Fn(&T) -> Option<f64>) -> Line {
    let points =
        seconds.iter().enumerate().map(|(second, item)| (second as f64 + 0.5, value(item).unwrap_or(f64::NAN)));
    (name.to_owned(), points.collect())
}

fn escape(text: &str) -> String {
    text.replace('&', "&amp;").replace('<', "&lt;")
}
