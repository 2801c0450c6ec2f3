//! The progress bar of one step, which is drawn only on a terminal.

use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use futures::{StreamExt, stream};
use indicatif::{HumanBytes, ProgressBar, ProgressStyle};

use crate::tuning::ITEMS_AT_ONCE;

pub struct Progress {
    bar: ProgressBar,
    copied_bytes: AtomicU64,
}

impl Progress {
    pub fn new() -> Self {
        let style = ProgressStyle::with_template("{prefix} {wide_bar} {pos}/{len} {msg}");
        let bar = ProgressBar::no_length().with_style(style.expect("the template is sound"));
        Self { bar, copied_bytes: AtomicU64::new(0) }
    }

    /// Runs a few `jobs` at a time, as the step `what`, and returns their outcomes in any order.
    pub async fn step<F: Future>(
        &self,
        what: &'static str,
        jobs: impl IntoIterator<Item = F>,
    ) -> Vec<F::Output> {
        let jobs = Vec::from_iter(jobs);
        self.bar.reset();
        self.bar.set_prefix(what);
        self.bar.set_length(jobs.len() as u64);
        let outcomes = stream::iter(jobs).buffer_unordered(ITEMS_AT_ONCE);
        let outcomes = outcomes.inspect(|_| self.bar.inc(1)).collect().await;
        self.bar.finish_and_clear();
        outcomes
    }

    pub fn add_copied(&self, bytes: usize) {
        self.copied_bytes.fetch_add(bytes as u64, Relaxed);
        self.bar.set_message(format!("{} copied", self.copied()));
    }

    pub fn copied(&self) -> HumanBytes {
        HumanBytes(self.copied_bytes.load(Relaxed))
    }
}
