//! How much of a guest's running its saved memory lacks. This is kept only for a guest whose flushes
//! save its memory, since only that is promised a limit.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use roost_types::{Env, Instant};
use tokio::sync::Notify;

use crate::tuning::machine::flush_memory_after;

/// A guest's time is made of runs. Each begins with a wake or a resume, and ends with a capture.
pub struct MemoryAge {
    /// How old saved memory may get before it is saved again.
    pub flush_after: Duration,
    runs: Mutex<Runs>,
    has_begun: Notify,
}

#[derive(Default)]
struct Runs {
    /// How many are in the bucket.
    saved: usize,
    /// When each of the others began.
    unsaved: VecDeque<Instant>,
    /// How many runs each capture holds that may yet be committed, oldest first.
    captures: Vec<usize>,
    is_running: bool,
}

/// The runs that one capture holds.
pub struct CapturedRuns {
    age: Arc<MemoryAge>,
    count: usize,
}

impl MemoryAge {
    pub fn new(ride_out: Duration) -> Arc<Self> {
        let flush_after = flush_memory_after(ride_out);
        Arc::new(Self { flush_after, runs: Mutex::default(), has_begun: Notify::new() })
    }

    /// Notes that the guest runs, if it did not already.
    pub fn begin_run(&self, now: Instant) {
        let mut runs = self.runs.lock();
        if !std::mem::replace(&mut runs.is_running, true) {
            runs.unsaved.push_back(now);
            self.has_begun.notify_waiters();
        }
    }

    pub fn capture(self: &Arc<Self>) -> CapturedRuns {
        let mut runs = self.runs.lock();
        runs.is_running = false;
        let count = runs.saved + runs.unsaved.len();
        runs.captures.push(count);
        CapturedRuns { age: self.clone(), count }
    }

    /// When the guest first ran on from the oldest capture that is on its way to the bucket.
    pub fn uncaptured_since(&self) -> Option<Instant> {
        let runs = self.runs.lock();
        runs.unsaved.get(runs.captures.first()?.saturating_sub(runs.saved)).copied()
    }

    /// When the guest first ran on from the last capture that is in the bucket.
    pub fn unsaved_since(&self) -> Option<Instant> {
        self.runs.lock().unsaved.front().copied()
    }
}

impl Drop for CapturedRuns {
    fn drop(&mut self) {
        let captures = &mut self.age.runs.lock().captures;
        if let Some(index) = captures.iter().position(|&count| count == self.count) {
            captures.remove(index);
        }
    }
}

impl CapturedRuns {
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
