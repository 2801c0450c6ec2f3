//! The sleeps of all this host's machines that are not in the bucket yet.
//!
//! Each holds its changed pages twice, as they were and packed. If the bucket falls behind, more
//! would only fill the host's memory and lengthen the queue, so idle guests are left running.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::sync::atomic::Ordering::SeqCst;
use std::time::Duration;

use parking_lot::Mutex;
use roost_types::Instant;

use super::registry::MachineStatus;

/// The bucket is behind if this many have waited this long. A few large machines may rightly take
/// longer, and a herd may rightly be more.
const BEHIND_SLEEPS: usize = 16;
const BEHIND_AFTER: Duration = Duration::from_secs(1);

/// When each began, and a number to tell those of one instant apart.
#[derive(Clone, Default)]
pub(super) struct Sleeps(Arc<Mutex<BTreeSet<(Instant, u32)>>>);

/// One of them, until this is dropped.
pub(super) struct Sleep {
    all: Sleeps,
    key: (Instant, u32),
    notice: Arc<MachineStatus>,
}

impl Sleeps {
    pub fn begin(&self, notice: &Arc<MachineStatus>, now: Instant) -> Sleep {
        let mut all = self.0.lock();
        let same_instant = all.range((now, 0)..=(now, u32::MAX)).next_back();
        let key = (now, same_instant.map_or(0, |&(_, number)| number + 1));
        all.insert(key);
        notice.sleeps_in_flight.fetch_add(1, SeqCst);
        Sleep { all: self.clone(), key, notice: notice.clone() }
    }

    pub fn is_behind(&self, now: Instant) -> bool {
        let all = self.0.lock();
        all.iter().nth(BEHIND_SLEEPS - 1).is_some_and(|&(began, _)| now - began > BEHIND_AFTER)
    }
}

impl Drop for Sleep {
    fn drop(&mut self) {
        self.all.0.lock().remove(&self.key);
        self.notice.sleeps_in_flight.fetch_sub(1, SeqCst);
    }
}
