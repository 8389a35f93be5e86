//! A plot over the time of a run, as SVG, with its faults and moves marked.

use anyhow::Result;
use plotters::prelude::*;

use super::{Measurements, grouped};

const SIZE: (u32, u32) = (1100, 250);
/// Chosen to be told apart with any kind of colour vision.
pub(super) const COLOURS: [RGBColor; 8] = [
    RGBColor(0, 114, 178),
    RGBColor(230, 159, 0),
    RGBColor(0, 158, 115),
    RGBColor(204, 121, 167),
    RGBColor(86, 180, 233),
    RGBColor(213, 94, 0),
    RGBColor(60, 60, 60),
    RGBColor(160, 150, 40),
];
const FAULT: RGBColor = RGBColor(200, 30, 30);
const MOVE: RGBColor = RGBColor(110, 60, 190);

/// A name, and points of seconds and values. A value that is not a number leaves a gap.
pub(super) type Line = (String, Vec<(f64, f64)>);

#[derive(Clone, Copy, PartialEq)]
pub(super) enum Scale {
    Linear,
    /// For latencies, which span from a millisecond to seconds in one run.
    Logarithmic,
}

pub(super) fn draw(lines: &[Line], scale: Scale, raw: &Measurements) -> Result<String> {
    let height = |value: f64| if scale == Scale::Linear { value } else { value.max(0.1).log10() };
    let values = || lines.iter().flat_map(|(_, points)| points).map(|&(_, value)| value);
    let heights = || values().filter(|value| !value.is_nan()).map(height);
    let (bottom, top) = (heights().fold(0.0, f64::min).floor(), heights().fold(0.01, f64::max));
    let top = if scale == Scale::Linear { top * 1.15 } else { (top + 0.15).ceil() };
    let end = f64::from(raw.about.seconds.max(1));
    let label = |&height: &f64| match if scale == Scale::Linear { height } else { 10_f64.powf(height) } {
        value @ 0.001..9.99 => format!("{}", (value * 100.0).round() / 100.0),
        value => grouped(value),
    };

    let mut svg = String::new();
    {
        let area = SVGBackend::with_string(&mut svg, SIZE).into_drawing_area();
        let mut chart = ChartBuilder::on(&area)
            .margin(12)
            .margin_right(28)
            .x_label_area_size(20)
            .y_label_area_size(64)
            .build_cartesian_2d(0.0..end, bottom..top)?;
        chart
            .configure_mesh()
            .max_light_lines(0)
            .bold_line_style(BLACK.mix(0.08))
            .label_style(("sans-serif", 15))
            .y_labels(if scale == Scale::Linear { 7 } else { (top - bottom) as usize + 1 })
            .x_label_formatter(&|second| format!("{second} s"))
            .y_label_formatter(&label)
            .draw()?;
        for mark in &raw.observations.marks {
            let until = mark.until.unwrap_or(end).min(end);
            chart.draw_series([Rectangle::new([(mark.from, bottom), (until, top)], FAULT.mix(0.08).filled())])?;
            chart.draw_series(LineSeries::new([(mark.from, bottom), (mark.from, top)], FAULT.mix(0.6)))?;
            if mark.what != "snapshot" {
                chart.draw_series([Text::new(
                    mark.what.clone(),
                    (mark.from + end / 400.0, top),
                    ("sans-serif", 15).into_font().color(&FAULT),
                )])?;
            }
        }
        let moves = raw.observations.moves.iter().map(|moved| moved.ended).filter(|second| (0.0..end).contains(second));
        chart.draw_series(moves.map(|second| {
            PathElement::new([(second, bottom), (second, bottom + (top - bottom) / 15.0)], MOVE.stroke_width(2))
        }))?;
        for ((_, points), colour) in lines.iter().zip(COLOURS.iter().cycle()) {
            let style = colour.stroke_width(if lines.len() > COLOURS.len() { 1 } else { 2 });
            for stretch in points.split(|&(second, value)| value.is_nan() || second > end) {
                chart.draw_series(LineSeries::new(
                    stretch.iter().map(|&(second, value)| (second, height(value))),
                    style,
                ))?;
            }
        }
        area.present()?;
    }
    Ok(svg)
}
