//! Counts the requests that begin while a host waits for earlier ones to end.

use parking_lot::Mutex;
use tokio_util::task::TaskTracker;
use tokio_util::task::task_tracker::TaskTrackerToken;

/// The requests that have begun since they were last taken.
#[derive(Default)]
pub struct LateRequests(Mutex<TaskTracker>);

impl LateRequests {
    /// Counts a request until the token is dropped.
    pub fn count(&self) -> TaskTrackerToken {
        self.0.lock().token()
    }

    /// Gives the requests so far, to be waited for. Later ones are counted apart.
    pub fn take(&self) -> TaskTracker {
        let taken = std::mem::take(&mut *self.0.lock());
        taken.close();
        taken
    }
}
