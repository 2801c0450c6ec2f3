//! Draws a history as one HTML page with no scripts: faults, waits and errors over the same time.

use std::collections::{BTreeMap, BTreeSet};

use crate::checker::Report;
use crate::history::{Exchange, Fault, FaultKind, History, SECOND_US, seconds};

const LEFT: f64 = 110.0;
const WIDTH: f64 = 1110.0;
const COLUMNS: u64 = 370;
const LANE: f64 = 20.0;
const WAITS_HEIGHT: f64 = 210.0;
const COUNTS_HEIGHT: f64 = 110.0;
/// The wait axis runs from 100 µs over this many powers of ten.
const DECADES: f64 = 5.3;

const OUTCOMES: [(&str, &str); 5] = [
    ("no answer", "#5b21b6"),
    ("502", "#c81e1e"),
    ("503", "#f0a020"),
    ("4xx", "#94a3b8"),
    ("served", "#bfe3cd"),
];

pub fn draw(history: &History, report: &Report) -> String {
    let end_us = history.exchanges.iter().map(|it| it.done_us).fold(SECOND_US, u64::max);
    let mut columns = vec![Vec::new(); COLUMNS as usize];
    for exchange in history.exchanges.iter().filter(|it| it.request.machine.is_some()) {
        let column = exchange.sent_us.min(end_us) / (end_us / COLUMNS + 1);
        columns[column as usize].push(exchange);
    }
    let mut chart = Chart { svg: String::new(), top: 0.0, end_us };
    chart.faults(&history.faults);
    chart.waits(&columns);
    chart.outcomes(&columns);
    let svg = chart.finish(history, report);

    let verdict = match report.broken().len() {
        0 => r#"<span class="held">No promise was seen broken.</span>"#.to_owned(),
        count => format!(r#"<span class="broken">Promises broken: {count}.</span>"#),
    };
    let (requests, faults) = (history.exchanges.len(), history.faults.len());
    let mut body = format!("<p>{verdict} {requests} requests, {faults} faults.</p>");
    for left_out in &history.header.left_out {
        body += &format!("<p>Left out: {}</p>", escape(left_out));
    }
    body += &(svg + &verdicts(report));
    let page = include_str!("timeline.html").replace("{title}", &escape(&history.header.title));
    page.replace("{body}", &body)
}

fn escape(text: &str) -> String {
    text.replace('&', "&amp;").replace('<', "&lt;").replace('{', "&#123;")
}

fn verdicts(report: &Report) -> String {
    let mut evidence = String::new();
    let mut table = "<table><tr><th>promise<th>verdict<th>observations<th>".to_owned();
    for (promise, tally) in report.tallies() {
        let verdict = match tally.broken {
            0 => r#"<td class="held">held"#.to_owned(),
            times => format!(r#"<td class="broken">broken ×{times}"#),
        };
        let (id, tested, summary) = (promise.id(), tally.tested, promise.summary());
        table += &format!(r#"<tr><td>{id}{verdict}<td class="number">{tested}<td>{summary}"#);
        for example in &tally.examples {
            evidence += &format!("<pre><b>{id}</b>: {}</pre>", escape(&example.evidence));
        }
    }
    table + "</table>" + &evidence
}

/// Panels, drawn from the top down.
struct Chart {
    svg: String,
    top: f64,
    end_us: u64,
}

impl Chart {
    fn x(&self, time_us: u64) -> f64 {
        LEFT + WIDTH * time_us.min(self.end_us) as f64 / self.end_us as f64
    }

    fn column_x(column: usize) -> f64 {
        LEFT + WIDTH * column as f64 / COLUMNS as f64
    }

    fn heading(&mut self, title: &str, legend: &[(&str, &str)]) {
        let y = self.top + 26.0;
        self.svg += &format!(r#"<text x="{LEFT}" y="{y}"><tspan class="heading">{title}</tspan>"#);
        for (label, colour) in legend {
            self.svg += &format!(r#"<tspan dx="14" style="fill:{colour}">■</tspan> {label}"#);
        }
        self.svg += "</text>";
        self.top += 36.0;
    }

    fn row_label(&mut self, y: f64, label: &str) {
        let (x, end, label) = (LEFT - 8.0, LEFT + WIDTH, escape(label));
        self.svg += &format!(
            r#"<line class="grid" x1="{LEFT}" x2="{end}" y1="{y:.1}" y2="{y:.1}"/>
            <text x="{x}" y="{y:.1}" dy="4" text-anchor="end">{label}</text>"#
        );
    }

    fn faults(&mut self, faults: &[Fault]) {
        let legend: BTreeMap<_, _> = faults.iter().map(|fault| style(fault.kind)).collect();
        self.heading("Faults", &Vec::from_iter(legend));
        let lanes_of = |fault: &Fault| match fault.kind {
            FaultKind::KillGuest | FaultKind::StopGuest => vec!["guests".to_owned()],
            FaultKind::Unknown => vec!["outside".to_owned()],
            _ if fault.hosts.is_empty() => vec!["bucket".to_owned()],
            // A host that comes back as `host-3-a7f` keeps the lane of `host-3`.
            _ => (fault.hosts.iter())
                .map(|host| host.split('-').take(2).collect::<Vec<_>>().join("-"))
                .collect(),
        };
        for lane in faults.iter().flat_map(lanes_of).collect::<BTreeSet<_>>() {
            self.row_label(self.top + LANE / 2.0, &lane);
            let mut here: Vec<_> =
                faults.iter().filter(|it| lanes_of(it).contains(&lane)).collect();
            // Short ones last, on top.
            here.sort_by_key(|fault| {
                std::cmp::Reverse(fault.end_us.saturating_sub(fault.start_us))
            });
            for fault in here {
                let (x, colour) = (self.x(fault.start_us), style(fault.kind).1);
                let width = (self.x(fault.end_us) - x).max(3.0);
                let inset = if fault.kind == FaultKind::Partition { 1.0 } else { 4.0 };
                let (y, height) = (self.top + inset, LANE - 2.0 * inset);
                let (note, from, to) =
                    (escape(&fault.note), seconds(fault.start_us), seconds(fault.end_us));
                self.svg += &format!(
                    r#"<rect x="{x:.1}" y="{y}" width="{width:.1}" height="{height}" fill="{colour}"
                    ><title>{note}, {from:.1} to {to:.1} s</title></rect>"#
                );
            }
            self.top += LANE;
        }
    }

    fn waits(&mut self, columns: &[Vec<&Exchange>]) {
        let lines = [("slowest", "#c4cad4"), ("p99", "#2563eb"), ("median", "#0f766e")];
        self.heading("Wait of each served request, by when it was sent", &lines);
        let bottom = self.top + WAITS_HEIGHT;
        let y = |wait_us: u64| {
            bottom - WAITS_HEIGHT * (((wait_us as f64).log10() - 2.0) / DECADES).clamp(0.0, 1.0)
        };
        for (power, label) in (2..).zip(["0.1 ms", "1 ms", "10 ms", "100 ms", "1 s", "10 s"]) {
            self.row_label(y(10_u64.pow(power)), label);
        }
        for ((_, colour), percent) in lines.into_iter().zip([100, 99, 50]) {
            let (mut path, mut pen) = (String::new(), 'M');
            for (column, exchanges) in columns.iter().enumerate() {
                let served = exchanges.iter().filter(|it| it.success().is_some());
                let mut waits_us: Vec<_> = served.map(|it| it.wait_us()).collect();
                waits_us.sort_unstable();
                match waits_us.get(waits_us.len().saturating_sub(1) * percent / 100) {
                    Some(wait_us) => {
                        path += &format!("{pen}{:.1} {:.1}", Self::column_x(column), y(*wait_us));
                        pen = 'L';
                    }
                    None => pen = 'M',
                }
            }
            self.svg += &format!(r#"<path d="{path}" fill="none" stroke="{colour}"/>"#);
        }
        self.top = bottom;
    }

    fn outcomes(&mut self, columns: &[Vec<&Exchange>]) {
        self.heading("Requests a second, by outcome", &OUTCOMES);
        let bottom = self.top + COUNTS_HEIGHT;
        let most = columns.iter().map(Vec::len).fold(1, usize::max) as f64;
        let most_per_s = most * COLUMNS as f64 / seconds(self.end_us);
        self.row_label(self.top, &format!("{most_per_s:.0}"));
        self.row_label(bottom, "0");
        for (column, exchanges) in columns.iter().enumerate() {
            let (x, width, mut y) = (Self::column_x(column), WIDTH / COLUMNS as f64, bottom);
            for (label, colour) in OUTCOMES {
                let count = exchanges.iter().filter(|it| outcome(it) == label).count();
                if count > 0 {
                    // Never so thin that a lone error cannot be seen.
                    let height = (COUNTS_HEIGHT * count as f64 / most).max(1.5);
                    y -= height;
                    self.svg += &format!(
                        r#"<rect x="{x:.1}" y="{y:.1}" width="{width:.1}" height="{height:.1}"
                        fill="{colour}"><title>{label}: {count}</title></rect>"#
                    );
                }
            }
        }
        self.top = bottom;
    }

    /// Adds what runs through all panels: the time axis, the healing, and the violations.
    fn finish(self, history: &History, report: &Report) -> String {
        let (bottom, height) = (self.top, self.top + 44.0 + 13.0 * report.broken().len() as f64);
        let rule = |time_us: u64, style: &str, label: &str, drop: f64| {
            let (x, y) = (self.x(time_us), bottom + drop);
            format!(
                r#"<line x1="{x:.1}" x2="{x:.1}" y1="36" y2="{bottom}" {style}/>
                <text x="{x:.1}" y="{y}" text-anchor="middle">{label}</text>"#
            )
        };
        let steps_s = [1, 2, 5, 10, 20, 30, 60, 120, 300, 600];
        let fits = |step_us: &u64| self.end_us / step_us <= 16;
        let step_us =
            steps_s.map(|s| s * SECOND_US).into_iter().find(fits).unwrap_or(self.end_us / 8);
        let mut svg = format!(r#"<svg viewBox="0 0 1240 {height}" role="img">"#);
        for time_us in (0..=self.end_us / step_us).map(|tick| tick * step_us) {
            svg += &rule(time_us, r#"class="grid""#, &format!("{} s", time_us / SECOND_US), 16.0);
        }
        svg += &self.svg;
        if let Some(healed) = &history.healed {
            svg += &rule(
                healed.at_us,
                r##"stroke="#1a7f45" stroke-dasharray="4""##,
                "final reads",
                32.0,
            );
        }
        // Each label on a line of its own: one bug often breaks several promises in one instant.
        let mut drop = 32.0;
        for (promise, tally) in report.tallies() {
            if let Some(first) = tally.examples.iter().map(|example| example.at_us).min() {
                svg +=
                    &rule(first, r##"stroke="#c81e1e" stroke-dasharray="2""##, promise.id(), drop);
                drop += 13.0;
            }
        }
        svg + "</svg>"
    }
}

fn outcome(exchange: &Exchange) -> &'static str {
    match exchange.status() {
        None => "no answer",
        Some(..400) => "served",
        Some(400..500) => "4xx",
        Some(503) => "503",
        Some(_) => "502",
    }
}

fn style(kind: FaultKind) -> (&'static str, &'static str) {
    match kind {
        FaultKind::Kill | FaultKind::KillGuest => ("killed", "#111827"),
        FaultKind::Pause | FaultKind::StopGuest => ("stopped", "#7c3aed"),
        FaultKind::Terminate | FaultKind::Drain => ("SIGTERM or drain", "#16a34a"),
        FaultKind::Cache => ("cache", "#db2777"),
        FaultKind::Partition => ("partition", "#a9cdf7"),
        FaultKind::BucketCut | FaultKind::BucketDown => ("bucket away", "#ea580c"),
        FaultKind::BucketSlow => ("bucket throttled", "#facc15"),
        FaultKind::Unknown => ("from outside", "#94a3b8"),
    }
}
