//! The checker: Roost's promises, checked against what clients sent and got.
//!
//! It was written from the public documents alone and shares no code with the hosts, so that a
//! mistake in them is not repeated here. It does no I/O. [`check`] takes a whole [`History`] and
//! gives a [`Report`]. A benchmark sends too much to keep, so there an [`OnlineChecker`] for each
//! machine runs the same checks of answers as they come. `docs/promises.md` lists the promises and
//! how each can be seen broken.

mod call;
mod checks;
mod faults;
mod index;
mod online;
mod promise;
mod report;

use crate::history::History;
pub use online::OnlineChecker;
pub use promise::Promise;
pub use report::{Report, Rollback, Tally, Violation};

/// Checks a history against every promise.
pub fn check(history: &History) -> Report {
    let index = index::Index::new(history);
    let mut report = Report::default();
    checks::run_all(&index, &mut report);
    report.judge_rollbacks(&history.faults);
    for finding in &history.findings {
        report.judge(finding.promise, finding.held, || {
            Violation::at(finding.at_us, finding.detail.clone())
        });
    }
    report
}
