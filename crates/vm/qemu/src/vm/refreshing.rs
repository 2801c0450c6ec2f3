//! Giving a guest what it cannot know after a pause: the time, fresh randomness and its name.

use std::sync::Arc;
use std::time::{Duration, UNIX_EPOCH};

use parking_lot::Mutex;
use roost_driver::{Clock, GuestError};
use roost_init::protocol::{Call, Refresh};
use roost_types::Name;
use tokio::time::Instant;
use tokio_util::task::AbortOnDropHandle;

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
}

/// Sets a guest's clock again in the background. Clones share it.
#[derive(Clone, Default)]
pub struct CatchingUp(Arc<Mutex<Option<AbortOnDropHandle<()>>>>);

impl CatchingUp {
    /// Calls until init answers promptly, since a reading that waited leaves the clock behind.
    pub fn begin(&self, refresher: Refresher, qemu: Arc<Qemu>) {
        let task = tokio::spawn(async move { until_prompt(|| refresher.call(&qemu)).await });
        *self.0.lock() = Some(AbortOnDropHandle::new(task));
    }

    pub fn end(&self) {
        self.0.lock().take();
    }
}

/// A guest that is always slow is given longer each time.
async fn until_prompt<Call: Future<Output = Result<(), GuestError>>>(
    mut call: impl FnMut() -> Call,
) {
    let (mut began, mut slack) = (Instant::now(), CLOCK_SLACK);
    while call().await.is_ok() && began.elapsed() > slack {
        (began, slack) = (Instant::now(), 2 * slack);
    }
}

#[cfg(test)]
mod tests {
    use futures::FutureExt;

    use super::*;

    /// How many calls are made if they take so many milliseconds.
    async fn calls(millis: impl IntoIterator<Item = u64>) -> usize {
        let (mut times, mut count) = (millis.into_iter().map(Duration::from_millis), 0);
        until_prompt(|| {
            count += 1;
            tokio::time::sleep(times.next().unwrap()).map(Ok)
        })
        .await;
        count
    }

    #[tokio::test(start_paused = true)]
    async fn the_time_is_sent_again_after_each_stall_but_not_for_ever_to_a_slow_guest() {
        assert_eq!(calls([15_000, 15_000, 5, 5]).await, 3);
        assert_eq!(calls(std::iter::repeat(1000)).await, 5);
    }
}
