//! Roost's promises, checked against a record of what clients sent and got.
//!
//! This module was written from the public documents alone and shares no code with the hosts, so
//! that a mistake in them is not repeated here. It does no I/O: [`check`] takes a [`Record`] and
//! gives a [`Report`]. `docs/promises.md` lists the promises and how each can be seen broken.

mod call;
mod checks;
mod faults;
mod history;
pub mod probe;
mod promise;
pub mod record;
mod report;

pub use promise::Promise;
pub use record::Record;
pub use report::{Report, Tally, Violation};

/// Microseconds in a second: every time in a record is in microseconds since the trial began.
pub const SECOND_US: u64 = 1_000_000;

/// Checks a record against every promise.
pub fn check(record: &Record) -> Report {
    let history = history::History::new(record);
    let mut report = Report::default();
    checks::run_all(&history, &mut report);
    for finding in &record.findings {
        report.judge(finding.promise, finding.held, || {
            Violation::at(finding.at_us, finding.detail.clone())
        });
    }
    report
}
