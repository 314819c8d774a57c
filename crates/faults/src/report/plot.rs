//! Rate and latency of the recorded commits over time, with each fault as a band behind them, as SVG.

use crate::history::{History, Injection, Micros};

const WIDTH: f64 = 1400.0;
const LEFT: f64 = 70.0;
const RIGHT: f64 = WIDTH - 20.0;
const PANEL_HEIGHT: f64 = 170.0;
/// Room above it for the faults' names.
const RATE_TOP: f64 = 150.0;
const LATENCY_TOP: f64 = RATE_TOP + PANEL_HEIGHT + 35.0;
const BOTTOM: f64 = LATENCY_TOP + PANEL_HEIGHT;
/// Latency runs from 0.1 ms over this many powers of ten.
const DECADES: f64 = 5.0;
const BUCKETS: u64 = 600;

pub fn draw(history: &History, title: &str) -> String {
    let acknowledged = history.acknowledged();
    let end = history.transactions.iter().map(|t| t.span.ended).max().unwrap_or(0).max(1_000_000);
    let bucket = (end / BUCKETS).max(100_000);
    let mut latencies = vec![Vec::new(); (end / bucket + 1) as usize];
    for span in acknowledged {
        latencies[(span.ended / bucket) as usize].push(span.ended - span.began);
    }
    latencies.iter_mut().for_each(|bucket| bucket.sort_unstable());

    let axis = TimeAxis { end, bucket };
    let bands = axis.bands(&history.injections);
    let height = BOTTOM + 35.0;
    format!(
        "<svg xmlns='http://www.w3.org/2000/svg' viewBox='0 0 {WIDTH} {height}' font-family='sans-serif' \
         font-size='11'>\n<rect width='100%' height='100%' fill='white'/>\n\
         <text x='{LEFT}' y='22' font-size='15'>{title}</text>\n{bands}{}{}{}</svg>\n",
        axis.rate_panel(&latencies),
        axis.latency_panel(&latencies),
        axis.ticks(),
    )
}

struct TimeAxis {
    end: Micros,
    bucket: Micros,
}

impl TimeAxis {
    fn x(&self, time: Micros) -> f64 {
        LEFT + (RIGHT - LEFT) * (time as f64 / self.end as f64).min(1.0)
    }

    /// Names that would overlap are pushed to the right.
    fn bands(&self, injections: &[Injection]) -> String {
        let mut injections = Vec::from_iter(injections);
        injections.sort_by_key(|injection| injection.span.began);
        let (mut name_x, name_y, height) = (0.0_f64, RATE_TOP - 18.0, BOTTOM - RATE_TOP);
        let band = |Injection { span, kind, detail }: &Injection| {
            let x = self.x(span.began);
            let width = (self.x(span.ended) - x).max(1.0);
            name_x = (x + 4.0).max(name_x + 10.0);
            let (kind, detail) = (escape(kind), escape(detail));
            format!(
                "<rect x='{x:.1}' y='{RATE_TOP}' width='{width:.1}' height='{height}' fill='#e8590c' opacity='0.15'>\
                 <title>{kind} {detail}</title></rect>\n\
                 <text transform='translate({name_x:.1} {name_y}) rotate(-75)' font-size='10' fill='#a33'>{kind}</text>\n"
            )
        };
        injections.into_iter().map(band).collect()
    }

    fn rate_panel(&self, latencies: &[Vec<Micros>]) -> String {
        let rate = |bucket: &Vec<Micros>| bucket.len() as f64 * 1e6 / self.bucket as f64;
        let top = (latencies.iter().map(rate).fold(1.0, f64::max) / 400.0).ceil() * 400.0;
        let grid = (0..=4)
            .map(|step| grid_line(RATE_TOP, step as f64 / 4.0, &format!("{}", top * step as f64 / 4.0)));
        let line = self.line(RATE_TOP, "#1971c2", latencies.iter().map(|bucket| Some(rate(bucket) / top)));
        grid.collect::<String>() + &line + &caption(RATE_TOP, "recorded commits a second")
    }

    fn latency_panel(&self, latencies: &[Vec<Micros>]) -> String {
        let labels = ["0.1 ms", "1 ms", "10 ms", "100 ms", "1 s", "10 s"].into_iter().enumerate();
        let grid: String =
            labels.map(|(step, label)| grid_line(LATENCY_TOP, step as f64 / DECADES, label)).collect();
        let percentile = |percent: usize, colour| {
            let level = |bucket: &Vec<Micros>| {
                Some((*bucket.get(bucket.len() * percent / 100)? as f64 / 100.0).log10() / DECADES)
            };
            self.line(LATENCY_TOP, colour, latencies.iter().map(level))
        };
        let legend = "latency: <tspan fill='#2f9e44'>median</tspan> and <tspan fill='#9c36b5'>p99</tspan>";
        grid + &percentile(99, "#9c36b5") + &percentile(50, "#2f9e44") + &caption(LATENCY_TOP, legend)
    }

    /// A line through each bucket's level, from 0 to 1, broken where there is none.
    fn line(&self, top: f64, colour: &str, levels: impl Iterator<Item = Option<f64>>) -> String {
        let (mut path, mut pen) = (String::new(), 'M');
        for (index, level) in levels.enumerate() {
            if let Some(level) = level {
                path += &format!(
                    "{pen}{:.1} {:.1}",
                    self.x(index as u64 * self.bucket + self.bucket / 2),
                    y(top, level)
                );
            }
            pen = if level.is_some() { 'L' } else { 'M' };
        }
        format!("<path d='{path}' fill='none' stroke='{colour}'/>\n")
    }

    fn ticks(&self) -> String {
        let seconds = self.end / 1_000_000;
        let step = [1, 5, 10, 30, 60, 300].into_iter().find(|step| seconds / step <= 20).unwrap_or(1800);
        let tick = |second| {
            format!(
                "<text x='{:.1}' y='{}' text-anchor='middle'>{second} s</text>\n",
                self.x(second * 1_000_000),
                BOTTOM + 18.0
            )
        };
        (0..=seconds).step_by(step as usize).map(tick).collect()
    }
}

fn y(top: f64, level: f64) -> f64 {
    top + PANEL_HEIGHT * (1.0 - level.clamp(0.0, 1.0))
}

fn grid_line(top: f64, level: f64, label: &str) -> String {
    let y = y(top, level);
    format!(
        "<path d='M{LEFT} {y:.1}H{RIGHT}' stroke='#ddd'/><text x='{}' y='{:.1}' text-anchor='end'>{label}</text>\n",
        LEFT - 6.0,
        y + 4.0,
    )
}

fn caption(top: f64, text: &str) -> String {
    format!("<text x='{LEFT}' y='{}' font-weight='bold'>{text}</text>\n", top - 5.0)
}

fn escape(text: &str) -> String {
    text.replace('&', "&amp;").replace('<', "&lt;")
}
