//! How much of a guest's running its saved memory lacks. This is kept only for a guest whose flushes
//! save its memory, since only that is promised a limit.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use roost_fence::record::Resume;
use roost_types::{Env, Instant};
use tokio::sync::Notify;

use crate::tuning::machine::{EXPIRE_MEMORY_AFTER, flush_memory_after, lag_in_outage};

/// A guest's time is made of runs. Each begins with a wake or a resume, and ends with a capture.
pub struct MemoryAge {
    /// How old saved memory may get before it is saved again.
    pub flush_after: Duration,
    /// How long a file is taken to have been in the guest's cache, while an outage is ridden out.
    pub lag_in_outage: Duration,
    runs: Mutex<Runs>,
    /// Only the log writer waits for this.
    has_begun: Notify,
}

#[derive(Default)]
struct Runs {
    /// How many are in the bucket.
    saved: usize,
    /// When each of the others began.
    unsaved: VecDeque<Instant>,
    /// How many runs the capture holds whose last entry is on its way, if that is to be resumed.
    committing: Option<usize>,
    is_running: bool,
    /// When the last run ended.
    stopped_at: Instant,
    /// How many runs must be in the bucket before it no longer has memory that was resumed unparked.
    past_unparked: usize,
}

/// The runs that one capture holds.
pub struct CapturedRuns {
    age: Arc<MemoryAge>,
    count: usize,
}

impl Runs {
    /// When the guest ran on from the capture that holds so many runs.
    fn left_behind_at(&self, count: usize) -> Option<Instant> {
        self.unsaved.get(count.saturating_sub(self.saved)).copied()
    }
}

impl MemoryAge {
    pub fn new(ride_out: Duration) -> Arc<Self> {
        Arc::new(Self {
            flush_after: flush_memory_after(ride_out),
            lag_in_outage: lag_in_outage(ride_out),
            runs: Mutex::default(),
            has_begun: Notify::new(),
        })
    }

    /// Notes that the guest runs, if it did not already.
    pub fn begin_run(&self, now: Instant) {
        let mut runs = self.runs.lock();
        if !std::mem::replace(&mut runs.is_running, true) {
            runs.unsaved.push_back(now);
            self.has_begun.notify_one();
        }
    }

    /// Notes that the next run is from `resume`.
    pub fn note_resuming(&self, resume: &Resume) {
        if resume.is_unparked {
            let mut runs = self.runs.lock();
            runs.past_unparked = runs.saved + runs.unsaved.len() + 1;
        }
    }

    /// Whether a crash could have the guest draw again the random numbers that it has drawn. Nothing that it
    /// sends may leave the host meanwhile.
    pub fn could_repeat(&self) -> bool {
        let runs = self.runs.lock();
        runs.saved < runs.past_unparked
    }

    /// Notes that the bucket no longer has any memory to resume.
    pub fn note_expired(&self) {
        self.runs.lock().past_unparked = 0;
    }

    /// Completes when a run may have begun.
    pub async fn run_begun(&self) {
        self.has_begun.notified().await;
    }

    pub fn capture(self: &Arc<Self>, now: Instant) -> CapturedRuns {
        let mut runs = self.runs.lock();
        (runs.is_running, runs.stopped_at) = (false, now);
        CapturedRuns { age: self.clone(), count: runs.saved + runs.unsaved.len() }
    }

    /// When the guest first ran on from the capture that may land at any moment.
    pub fn uncaptured_since(&self) -> Option<Instant> {
        let runs = self.runs.lock();
        runs.left_behind_at(runs.committing?)
    }

    /// When the last capture that is in the bucket gets too old for a guest that is running.
    pub fn expires_at(&self) -> Option<Instant> {
        let runs = self.runs.lock();
        Some(*runs.unsaved.front().filter(|_| runs.is_running)? + EXPIRE_MEMORY_AFTER)
    }

    /// When the guest first ran on from the last capture that is in the bucket.
    pub fn unsaved_since(&self) -> Option<Instant> {
        self.runs.lock().unsaved.front().copied()
    }
}

impl Drop for CapturedRuns {
    fn drop(&mut self) {
        self.age.runs.lock().committing.take_if(|count| *count == self.count);
    }
}

impl CapturedRuns {
    /// Says whether a crash may resume the capture, whose last entry is about to be sent. It may not if
    /// the upload took so long that the guest's answers have left it too far behind.
    pub fn begin_commit(&self, now: Instant) -> bool {
        let mut runs = self.age.runs.lock();
        let ran_until = if runs.is_running { now } else { runs.stopped_at };
        let left_behind_at = runs.left_behind_at(self.count);
        let is_recent = left_behind_at.is_none_or(|at| ran_until < at + EXPIRE_MEMORY_AFTER);
        runs.committing = is_recent.then_some(self.count);
        is_recent
    }

    pub fn mark_durable(&self) {
        let mut runs = self.age.runs.lock();
        while runs.saved < self.count {
            runs.unsaved.pop_front();
            runs.saved += 1;
        }
    }

    /// Completes once the guest runs again, and this capture has to be committed if it is to go on
    /// answering.
    pub async fn commit_due(&self, env: &Env) {
        loop {
            let has_begun = self.age.has_begun.notified();
            let since = {
                let runs = self.age.runs.lock();
                runs.unsaved.front().copied().filter(|_| runs.is_running)
            };
            match since {
                Some(since) => return env.sleep_until(since + self.age.flush_after).await,
                None => has_begun.await,
            }
        }
    }
}
