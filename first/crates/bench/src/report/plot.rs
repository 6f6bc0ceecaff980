//! A report as a folder of plots, with the JSON that they were drawn from.

use std::fs;
use std::path::Path;

use anyhow::{Context, Result};
use plotters::coord::Shift;
use plotters::prelude::*;

use super::{LATENCY_LIMIT_MS, Point, Report};
use crate::tally::{TICK_MS, Tick};

type Canvas<'a> = DrawingArea<SVGBackend<'a>, Shift>;
type Draw = fn(&Report, &Canvas<'_>) -> Result<()>;

const WRITES: RGBColor = RGBColor(213, 94, 0);
const READS: RGBColor = RGBColor(0, 114, 178);
const OTHER: RGBColor = RGBColor(90, 90, 90);
const FONT: (&str, u32) = ("sans-serif", 16);
const LOWEST_MS: f64 = 0.1;
/// Infinite latencies are drawn here.
const HIGHEST_MS: f64 = 1000.0;

struct Line {
    label: &'static str,
    color: RGBAColor,
    points: Vec<(f64, f64)>,
}

impl Report {
    pub fn save(&self, folder: &Path) -> Result<()> {
        let unwritable = || format!("cannot write the report to {}", folder.display());
        fs::create_dir_all(folder).with_context(unwritable)?;
        fs::write(folder.join("report.json"), serde_json::to_vec(self)?)
            .with_context(unwritable)?;
        let plots: [(&str, Draw); 3] =
            [("latency.svg", latency), ("timeline.svg", timeline), ("cpu.svg", cpu)];
        for (name, draw) in plots {
            let path = folder.join(name);
            let canvas = SVGBackend::new(&path, (900, 540)).into_drawing_area();
            canvas.fill(&WHITE)?;
            draw(self, &canvas)?;
            canvas.present().with_context(unwritable)?;
        }
        Ok(())
    }

    fn title(&self, subject: &str) -> String {
        format!("{subject}: {}, {}", self.run.workload, self.run.client_shape)
    }
}

fn short(value: &f64) -> String {
    match *value {
        value if value >= 1e6 => format!("{}M", (value / 1e4).round() / 100.0),
        value if value >= 1e3 => format!("{}k", (value / 10.0).round() / 100.0),
        value => format!("{}", (value * 100.0).round() / 100.0),
    }
}

/// The height of a latency on a logarithmic axis.
fn height(ms: Option<f64>) -> f64 {
    ms.unwrap_or(HIGHEST_MS).clamp(LOWEST_MS, HIGHEST_MS).log10()
}

/// Draws lines from x = 0. `is_latency` says that their y is a [`height`].
fn lines(canvas: &Canvas<'_>, axes: [&str; 2], is_latency: bool, lines: Vec<Line>) -> Result<()> {
    let points = || lines.iter().flat_map(|line| &line.points);
    let right = points().map(|point| point.0).fold(1.0, f64::max);
    let top = points().map(|point| point.1).fold(1.0, f64::max) * 1.25;
    let heights = if is_latency { height(Some(0.0))..height(None) } else { 0.0..top };
    let mut chart = ChartBuilder::on(canvas)
        .margin(16)
        .x_label_area_size(44)
        .y_label_area_size(70)
        .build_cartesian_2d(0.0..right, heights)?;
    let label = |y: &f64| if is_latency { short(&10f64.powf(*y)) } else { short(y) };
    let mut mesh = chart.configure_mesh();
    mesh.x_desc(axes[0]).y_desc(axes[1]).x_label_formatter(&short).y_label_formatter(&label);
    mesh.y_labels(5).max_light_lines(0).label_style(FONT).draw()?;
    if is_latency {
        let limit = [0.0, right].map(|x| (x, height(Some(LATENCY_LIMIT_MS))));
        chart.draw_series(DashedLineSeries::new(limit, 6, 4, OTHER.into()))?;
    }
    for Line { label, color, points } in lines {
        let (style, dots) = (color.filled().stroke_width(2), if points.len() < 30 { 3 } else { 0 });
        let series = chart.draw_series(LineSeries::new(points, style).point_size(dots))?;
        series.label(label).legend(move |(x, y)| PathElement::new([(x, y), (x + 18, y)], style));
    }
    let mut legend = chart.configure_series_labels();
    legend.position(SeriesLabelPosition::UpperLeft).background_style(WHITE.mix(0.8));
    Ok(legend.label_font(FONT).draw()?)
}

fn latency(report: &Report, canvas: &Canvas<'_>) -> Result<()> {
    let mut trials = report.run.search.clone();
    if trials.is_empty() {
        trials.push(report.point());
    }
    trials.sort_by(|a, b| a.offered.total_cmp(&b.offered));
    let line = |label, color, ms: fn(&Point) -> Option<f64>| {
        let points = trials.iter().map(|trial| (trial.offered, height(ms(trial)))).collect();
        Line { label, color, points }
    };
    let all = vec![
        line("writes, p99", WRITES.into(), |trial| trial.writes.p99_ms),
        line("reads, p99", READS.into(), |trial| trial.reads.p99_ms),
        line("writes, median", WRITES.mix(0.4), |trial| trial.writes.p50_ms),
        line("reads, median", READS.mix(0.4), |trial| trial.reads.p50_ms),
    ];
    let canvas = canvas.titled(&report.title("Latency against rate"), FONT)?;
    lines(&canvas, ["operations a second, offered", "ms"], true, all)
}

fn timeline(report: &Report, canvas: &Canvas<'_>) -> Result<()> {
    const TICK_S: f64 = TICK_MS as f64 / 1000.0;
    let line = |label, color: RGBColor, y: fn(&Tick) -> f64| {
        let ticks = report.run.raw.timeline.iter().zip(1..);
        let points = ticks.map(|(tick, number)| (f64::from(number) * TICK_S, y(tick))).collect();
        Line { label, color: color.into(), points }
    };
    fn over_answers(tick: &Tick, ms: f64) -> f64 {
        height((tick.writes + tick.reads > 0).then_some(ms))
    }
    let rates = vec![
        line("writes", WRITES, |tick| tick.writes as f64 / TICK_S),
        line("reads", READS, |tick| tick.reads as f64 / TICK_S),
        line("refused", OTHER, |tick| tick.refused as f64 / TICK_S),
    ];
    let latencies = vec![
        line("slowest", OTHER, |tick| over_answers(tick, tick.max_latency_us as f64 / 1e3)),
        line("mean", RGBColor(0, 158, 115), |tick| {
            over_answers(
                tick,
                tick.total_latency_us as f64 / 1e3 / (tick.writes + tick.reads) as f64,
            )
        }),
    ];
    let (upper, lower) = canvas.titled(&report.title("Timeline"), FONT)?.split_vertically(260);
    lines(&upper, ["", "a second"], false, rates)?;
    lines(&lower, ["seconds", "ms"], true, latencies)
}

fn cpu(report: &Report, canvas: &Canvas<'_>) -> Result<()> {
    let roles: Vec<_> = report.cpu.iter().collect();
    let most = roles.iter().map(|(_, role)| role.cores).fold(0.1, f64::max);
    let subject = format!("CPU by role at {} operations/s", short(&report.achieved));
    let mut chart = ChartBuilder::on(canvas)
        .caption(report.title(&subject), FONT)
        .margin(16)
        .x_label_area_size(44)
        .build_cartesian_2d(0.0..most * 1.05, 0.0..roles.len() as f64)?;
    let mut mesh = chart.configure_mesh();
    mesh.disable_y_mesh().max_light_lines(0).x_desc("cores").label_style(FONT).draw()?;
    for (row, (name, role)) in (0..).map(f64::from).zip(roles) {
        let bar = Rectangle::new([(0.0, row + 0.1), (role.cores, row + 0.55)], READS.filled());
        let label = format!("{name} × {}: {:.2} µs an operation", role.nodes, role.us_per_op);
        chart.draw_series([bar])?;
        chart.draw_series([Text::new(label, (0.0, row + 0.85), FONT)])?;
    }
    Ok(())
}
