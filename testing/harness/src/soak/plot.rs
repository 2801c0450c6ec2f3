//! The soak as a picture.

use std::path::Path;

use plotters::prelude::*;

use super::{Measure, Sample};

const COLOURS: [RGBColor; 3] =
    [RGBColor(31, 95, 168), RGBColor(46, 139, 87), RGBColor(190, 60, 50)];

const PANELS: [(&str, &[(&str, Measure)]); 4] = [
    (
        "Bucket, MiB",
        &[
            ("stored", |s| s.bucket_mib),
            ("live data", |s| s.live_mib),
            ("twice that", |s| 2.0 * s.live_mib),
        ],
    ),
    ("Largest cache on disk, MiB", &[("", |s| s.cache_mib)]),
    ("Largest host's memory, MiB", &[("", |s| s.memory_mib)]),
    ("Most descriptors open in a host", &[("", |s| s.descriptors)]),
];

pub(super) fn draw(samples: &[Sample], path: &Path) -> anyhow::Result<()> {
    let page = SVGBackend::new(path, (960, 600)).into_drawing_area();
    page.fill(&WHITE)?;
    let minutes = samples.last().map_or(0.0, |last| last.minute).max(1.0);
    for (area, (title, lines)) in page.split_evenly((2, 2)).iter().zip(PANELS) {
        let values = lines.iter().flat_map(|(_, measure)| samples.iter().map(measure));
        let mut chart = ChartBuilder::on(area)
            .caption(title, ("sans-serif", 18))
            .margin(14)
            .x_label_area_size(34)
            .y_label_area_size(44)
            .build_cartesian_2d(0.0..minutes, 0.0..values.fold(1.0, f64::max) * 1.1)?;
        let whole = |value: &f64| format!("{value:.0}");
        chart
            .configure_mesh()
            .max_light_lines(0)
            .x_desc("minutes")
            .x_label_formatter(&whole)
            .y_label_formatter(&whole)
            .draw()?;
        for ((name, measure), colour) in lines.iter().zip(COLOURS) {
            let points = samples.iter().map(|sample| (sample.minute, measure(sample)));
            chart
                .draw_series(LineSeries::new(points, colour.stroke_width(2)))?
                .label(*name)
                .legend(move |(x, y)| {
                    PathElement::new([(x, y), (x + 16, y)], colour.stroke_width(2))
                });
        }
        if lines.len() > 1 {
            chart.configure_series_labels().position(SeriesLabelPosition::LowerRight).draw()?;
        }
    }
    Ok(page.present()?)
}
