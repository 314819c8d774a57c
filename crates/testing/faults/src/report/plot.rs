//! Rate and latency of the recorded commits over time, with each fault as a band behind them, as SVG.

use std::path::Path;

use anyhow::Result;
use plotters::coord::ranged1d::ValueFormatter;
use plotters::coord::types::RangedCoordf64;
use plotters::prelude::*;

use crate::history::{History, Injection, Micros};

const BUCKETS: u64 = 600;
/// In milliseconds. A latency outside this range is drawn at its edge.
const LATENCIES: std::ops::Range<f64> = 0.1..10_000.0;
const FAULT_COLOUR: RGBColor = RGBColor(200, 70, 10);

/// Seconds across, and `Y` upward.
type Panel<'a, 'b, Y> = ChartContext<'a, SVGBackend<'b>, Cartesian2d<RangedCoordf64, Y>>;

pub fn draw(history: &History, title: &str, file: &Path) -> Result<()> {
    let end = history.transactions.iter().map(|t| t.span.ended).max().unwrap_or(0).max(1_000_000);
    let width = (end / BUCKETS).max(100_000);
    let mut buckets = vec![Vec::new(); (end / width + 1) as usize];
    for span in history.acknowledged() {
        buckets[(span.ended / width) as usize].push(span.ended - span.began);
    }
    buckets.iter_mut().for_each(|latencies| latencies.sort_unstable());
    let buckets: Vec<_> = (0..).map(|index| seconds(index * width + width / 2)).zip(buckets).collect();
    let rates = buckets.iter().map(|(at, latencies)| (*at, latencies.len() as f64 / seconds(width)));
    let peak = rates.clone().map(|(_, rate)| rate).fold(1.0, f64::max);

    let page = SVGBackend::new(file, (1400, 620)).into_drawing_area();
    page.fill(&WHITE)?;
    let (upper, lower) = page.titled(title, ("sans-serif", 20))?.split_vertically(360);
    let layout = |area| {
        let mut builder = ChartBuilder::on(area);
        builder.margin_left(10).margin_right(20).x_label_area_size(30).y_label_area_size(70);
        builder
    };

    let mut rate = layout(&upper).margin_top(120).build_cartesian_2d(0.0..seconds(end), 0.0..peak * 1.05)?;
    draw_background(&mut rate, "recorded commits a second", &history.injections)?;
    rate.draw_series(LineSeries::new(rates, BLUE))?;
    name_faults(&rate, &history.injections)?;

    let mut latency = layout(&lower).build_cartesian_2d(0.0..seconds(end), LATENCIES.log_scale())?;
    draw_background(&mut latency, "latency in ms", &history.injections)?;
    for (name, percent, colour) in
        [("p99", 99, RGBColor(156, 54, 181)), ("median", 50, RGBColor(47, 158, 68))]
    {
        let point = |(at, latencies): &(f64, Vec<Micros>)| {
            (*at, latencies[latencies.len() * percent / 100] as f64 / 1e3)
        };
        // The line breaks where nothing was committed.
        let stretches = buckets.split(|(_, latencies)| latencies.is_empty()).filter(|run| !run.is_empty());
        let lines = stretches.map(|run| PathElement::new(Vec::from_iter(run.iter().map(point)), colour));
        latency
            .draw_series(lines)?
            .label(name)
            .legend(move |(x, y)| PathElement::new([(x, y), (x + 20, y)], colour));
    }
    latency.configure_series_labels().position(SeriesLabelPosition::UpperRight).draw()?;
    Ok(page.present()?)
}

/// Draws the axes, and a band for each fault.
fn draw_background<Y>(panel: &mut Panel<Y>, caption: &str, faults: &[Injection]) -> Result<()>
where
    Y: Ranged<ValueType = f64> + ValueFormatter<f64>,
{
    let (time, level) = (|at: &f64| format!("{at} s"), |level: &f64| format!("{}", *level as f32));
    let mut mesh = panel.configure_mesh();
    mesh.disable_x_mesh().max_light_lines(0).y_labels(6).y_desc(caption);
    mesh.x_label_formatter(&time).y_label_formatter(&level).draw()?;
    let levels = panel.y_range();
    panel.draw_series(faults.iter().map(|Injection { span, .. }| {
        let corners = [(seconds(span.began), levels.start), (seconds(span.ended), levels.end)];
        Rectangle::new(corners, FAULT_COLOUR.mix(0.15).filled())
    }))?;
    Ok(())
}

/// Writes each fault's kind above its band. Names that would overlap are pushed to the right.
fn name_faults(panel: &Panel<RangedCoordf64>, faults: &[Injection]) -> Result<()> {
    let mut faults = Vec::from_iter(faults);
    faults.sort_by_key(|fault| fault.span.began);
    let style = ("sans-serif", 12).into_font().transform(FontTransform::Rotate270).color(&FAULT_COLOUR);
    let (top, mut free) = (panel.y_range().end, 0);
    for fault in faults {
        let corner = (seconds(fault.span.began), top);
        let x = panel.backend_coord(&corner).0;
        let shift = (free - x).max(0);
        free = x + shift + 10;
        let name = Text::new(fault.kind.clone(), (shift, -4), &style);
        panel.plotting_area().draw(&(EmptyElement::at(corner) + name))?;
    }
    Ok(())
}

fn seconds(time: Micros) -> f64 {
    time as f64 / 1e6
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::history::{Answer, Span, Transaction};

    /// A run that went badly is the one whose plot is wanted, so no history may fail to be drawn.
    #[test]
    fn an_empty_history_and_one_off_the_scale_are_drawn() {
        let folder = tempfile::tempdir().unwrap();
        let file = folder.path().join("plot.svg");
        let mut history = History::default();
        draw(&history, "nothing", &file).unwrap();

        history.transactions = Vec::from([(5, 5), (0, 90_000_000)].map(|(began, ended)| Transaction {
            mark: ended,
            member: None,
            span: Span { began, ended },
            id: None,
            findings: Vec::new(),
            writes: Vec::new(),
            answer: Answer::Committed(None),
        }));
        let span = Span { began: 95_000_000, ended: 99_000_000 };
        history.injections.push(Injection { span, kind: "<late>".into(), detail: String::new() });
        draw(&history, "extremes", &file).unwrap();
        assert!(std::fs::read_to_string(file).unwrap().contains("&lt;late&gt;"));
    }
}
