//! Giving a guest what it cannot know after a pause: the time, fresh randomness and its name.

use std::sync::Arc;
use std::time::{Duration, UNIX_EPOCH};

use roost_driver::{Clock, GuestError};
use roost_init::protocol::{Call, Refresh};
use roost_types::Name;
use tokio::time::Instant;

use crate::process::Qemu;
use crate::tuning::CLOCK_SLACK;

#[derive(Clone)]
pub struct Refresher {
    pub name: Name,
    pub clock: Option<Clock>,
}

impl Refresher {
    pub fn now(&self) -> Refresh {
        let now = match &self.clock {
            Some(clock) => Duration::from_millis(clock()),
            None => UNIX_EPOCH.elapsed().unwrap_or_default(),
        };
        Refresh { unix_ns: now.as_nanos() as u64, seed: rand::random(), name: self.name.clone() }
    }

    /// Refreshes a guest that is not parked, by a call to its init.
    pub async fn call(&self, qemu: &Qemu) -> Result<(), GuestError> {
        let call = qemu.network.call(|| Call::Refresh(self.now()));
        qemu.lifecycle.stop.run_until_cancelled(call).await.map(drop).ok_or(GuestError::Gone)
    }

    /// Calls until init answers promptly, since a reading that waited leaves the clock behind. A
    /// guest that is always slow is given longer each time.
    pub async fn catch_up(self, qemu: Arc<Qemu>) {
        let (mut began, mut slack) = (Instant::now(), CLOCK_SLACK);
        while self.call(&qemu).await.is_ok() && began.elapsed() > slack {
            (began, slack) = (Instant::now(), 2 * slack);
        }
    }
}
