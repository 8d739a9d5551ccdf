//! Draws lines as SVG, in panels above each other that share their horizontal axis.

use std::fmt::{self, Formatter};

pub const BLUE: &str = "#1f5fa8";
pub const ORANGE: &str = "#e08a1e";
pub const GREEN: &str = "#2e8b57";
pub const RED: &str = "#c62828";
pub const GREY: &str = "#dcdcdc";
pub const LIGHT_GREY: &str = "#f1f1f1";

const WIDTH: f64 = 960.0;
const LEFT: f64 = 70.0;
const RIGHT: f64 = WIDTH - 30.0;
const TOP: f64 = 85.0;
const PANEL_HEIGHT: f64 = 180.0;
const PANEL_GAP: f64 = 40.0;

pub struct Plot {
    pub title: String,
    pub caption: String,
    pub x: Axis,
    /// Later ones cover earlier ones.
    pub shades: Vec<Shade>,
    pub panels: Vec<Panel>,
}

pub struct Shade {
    pub label: String,
    pub from: f64,
    pub to: f64,
    pub colour: &'static str,
}

pub struct Panel {
    pub name: String,
    pub y: Axis,
    pub lines: Vec<Line>,
    /// Where requests failed.
    pub failures: Vec<f64>,
}

/// Lines of one name share an entry in the legend.
pub struct Line {
    pub name: String,
    pub colour: &'static str,
    pub points: Vec<(f64, f64)>,
}

pub struct Axis {
    least: f64,
    most: f64,
    logarithmic: bool,
    ticks: Vec<(f64, String)>,
}

impl Axis {
    /// From zero to `most`, with round ticks.
    pub fn linear(most: f64, unit: &str) -> Axis {
        let most = if most > 0.0 { most } else { 1.0 };
        let power = 10f64.powf((most / 8.0).log10().floor());
        let step = power * [1.0, 2.0, 5.0].into_iter().find(|step| most / (step * power) <= 8.0).unwrap_or(10.0);
        let ticks = (0..=(most / step) as u32).map(|n| tick(f64::from(n) * step, unit)).collect();
        Axis { least: 0.0, most, logarithmic: false, ticks }
    }

    /// Both ends must be above zero.
    pub fn logarithmic(least: f64, most: f64, unit: &str) -> Axis {
        let round = (-3..12).flat_map(|power| [1.0, 2.0, 5.0].map(|digit| digit * 10f64.powi(power)));
        let ticks = round.filter(|value| (least..=most).contains(value)).map(|value| tick(value, unit)).collect();
        Axis { least, most, logarithmic: true, ticks }
    }

    /// In milliseconds.
    pub fn latency() -> Axis {
        let ticks = [(0.1, "0.1 ms"), (1.0, "1 ms"), (10.0, "10 ms"), (100.0, "100 ms"), (1e3, "1 s"), (1e4, "10 s")];
        Axis { least: 0.1, most: 1e4, logarithmic: true, ticks: ticks.map(|(ms, label)| (ms, label.into())).into() }
    }

    /// How far along a value is, from 0 to 1.
    fn share(&self, value: f64) -> f64 {
        let scale = |value: f64| if self.logarithmic { value.ln() } else { value };
        (scale(value.clamp(self.least, self.most)) - scale(self.least)) / (scale(self.most) - scale(self.least))
    }
}

fn tick(value: f64, unit: &str) -> (f64, String) {
    (value, format!("{}{unit}", value as f32))
}

fn escaped(text: &str) -> String {
    text.replace('&', "&amp;").replace('<', "&lt;")
}

impl fmt::Display for Plot {
    fn fmt(&self, f: &mut Formatter<'_>) -> fmt::Result {
        let top = |panel: usize| TOP + panel as f64 * (PANEL_HEIGHT + PANEL_GAP);
        let bottom = top(self.panels.len()) - PANEL_GAP;
        writeln!(f, r#"<svg xmlns="http://www.w3.org/2000/svg" width="{WIDTH}" height="{}""#, bottom + 30.0)?;
        writeln!(f, r#" font-family="sans-serif" font-size="12"><rect width="100%" height="100%" fill="white"/>"#)?;
        writeln!(f, r#"<text x="{LEFT}" y="22" font-size="16">{}</text>"#, escaped(&self.title))?;
        writeln!(f, r#"<text x="{LEFT}" y="40">{}</text>"#, escaped(&self.caption))?;
        self.shades.iter().try_for_each(|shade| self.shade(f, shade, bottom))?;
        self.panels.iter().enumerate().try_for_each(|(place, panel)| self.panel(f, panel, top(place)))?;
        for (value, label) in &self.x.ticks {
            writeln!(
                f,
                r#"<text x="{:.1}" y="{}" text-anchor="middle">{label}</text>"#,
                self.x(*value),
                bottom + 18.0
            )?;
        }
        writeln!(f, "</svg>")
    }
}

impl Plot {
    fn shade(&self, f: &mut Formatter<'_>, Shade { label, from, to, colour }: &Shade, bottom: f64) -> fmt::Result {
        let left = self.x(*from);
        let top = TOP - 20.0;
        let width = (self.x(*to) - left).max(1.0);
        let height = bottom - top;
        writeln!(f, r#"<rect x="{left:.1}" y="{top}" width="{width:.1}" height="{height}" fill="{colour}"/>"#)?;
        let middle = left + width / 2.0;
        let y = top - 4.0;
        writeln!(f, r#"<text x="{middle:.1}" y="{y}" text-anchor="middle">{}</text>"#, escaped(label))
    }

    fn panel(&self, f: &mut Formatter<'_>, panel: &Panel, top: f64) -> fmt::Result {
        let y = |value| top + PANEL_HEIGHT * (1.0 - panel.y.share(value));
        writeln!(f, r#"<text x="{LEFT}" y="{}" font-weight="bold">{}</text>"#, top - 6.0, escaped(&panel.name))?;
        for (value, label) in &panel.y.ticks {
            writeln!(f, r#"<path d="M{LEFT} {:.1}H{RIGHT}" stroke="gray" stroke-width="0.3"/>"#, y(*value))?;
            writeln!(f, r#"<text x="{}" y="{:.1}" text-anchor="end">{label}</text>"#, LEFT - 6.0, y(*value) + 4.0)?;
        }
        let mut named = Vec::new();
        let mut legend_end = RIGHT;
        for Line { name, colour, points } in &panel.lines {
            let points: Vec<_> = points.iter().map(|&(x, value)| format!("{:.1},{:.1}", self.x(x), y(value))).collect();
            let points = points.join(" ");
            writeln!(f, r#"<polyline fill="none" stroke="{colour}" stroke-linejoin="round" points="{points}"/>"#)?;
            if !named.contains(&name) {
                let y = top - 6.0;
                let text = escaped(name);
                writeln!(f, r#"<text x="{legend_end}" y="{y}" text-anchor="end" fill="{colour}">{text}</text>"#)?;
                legend_end -= 7.0 * name.len() as f64 + 16.0;
                named.push(name);
            }
        }
        let mut marks = panel.failures.iter().map(|&x| self.x(x));
        marks.try_for_each(|x| writeln!(f, r#"<circle cx="{x:.1}" cy="{top}" r="2.5" fill="{RED}"/>"#))
    }

    fn x(&self, value: f64) -> f64 {
        LEFT + (RIGHT - LEFT) * self.x.share(value)
    }
}
