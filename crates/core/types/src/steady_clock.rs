//! The clock that leases go by: one that no time daemon can slew, and that counts a suspend.
//!
//! Linux has no such clock. chrony changes the rate of `CLOCK_BOOTTIME` and `CLOCK_MONOTONIC` by up to
//! 8.3%, and `CLOCK_MONOTONIC_RAW` stops while the computer is suspended. But the first two are slewed
//! alike, so they differ by just the time suspended, and that is added to the third.

use std::sync::atomic::{AtomicI64, Ordering::SeqCst};
use std::time::Duration;

use rustix::time::{ClockId, clock_gettime};

use crate::Instant;

static SYSTEM: SteadyClock = SteadyClock::new();

/// Reads the clock. This makes no system call, takes no lock, and writes memory only after a suspend.
pub(crate) fn now() -> Instant {
    SYSTEM.read(|clock| {
        let time = clock_gettime(clock);
        time.tv_sec * 1_000_000_000 + time.tv_nsec
    })
}

/// Completes once `now` has reached `deadline`. Tokio's timers follow `CLOCK_MONOTONIC`, and so fire
/// early while that is slewed forward.
pub(crate) fn sleep_until(
    deadline: Instant,
    now: impl Fn() -> Instant,
) -> impl Future<Output = ()> {
    let timer = tokio::time::sleep(deadline - now());
    async move {
        let mut timer = std::pin::pin!(timer);
        loop {
            timer.as_mut().await;
            match deadline - now() {
                Duration::ZERO => return,
                left => timer.as_mut().reset(tokio::time::Instant::now() + left),
            }
        }
    }
}

struct SteadyClock {
    /// The most that `CLOCK_BOOTTIME` has been seen to be ahead. A time namespace can make it negative.
    suspended_nanos: AtomicI64,
}

impl SteadyClock {
    const fn new() -> Self {
        Self { suspended_nanos: AtomicI64::new(i64::MIN) }
    }

    /// The order of the three readings matters. A thread that is held up between the first two finds too
    /// little time suspended, but finds the third later by as much. So the sum is a time within this call.
    fn read(&self, nanos_of: impl Fn(ClockId) -> i64) -> Instant {
        let seen = nanos_of(ClockId::Boottime) - nanos_of(ClockId::Monotonic);
        let mut suspended = self.suspended_nanos.load(SeqCst);
        if seen > suspended {
            suspended = self.suspended_nanos.fetch_max(seen, SeqCst).max(seen);
        }
        Instant::from_nanos((nanos_of(ClockId::MonotonicRaw) + suspended).max(0) as u64)
    }
}

#[cfg(test)]
mod tests {
    use std::cell::Cell;

    use super::*;

    const SECOND: i64 = 1_000_000_000;

    /// A computer's clocks, while a time daemon makes them run at `percent` of the true rate.
    #[derive(Default)]
    struct Computer {
        percent: i64,
        awake: Cell<i64>,
        suspended: Cell<i64>,
    }

    impl Computer {
        fn read(&self, clock: ClockId) -> i64 {
            let slewed = self.awake.get() * self.percent / 100;
            match clock {
                ClockId::MonotonicRaw => self.awake.get(),
                ClockId::Monotonic => slewed,
                _ => slewed + self.suspended.get(),
            }
        }
    }

    /// W1377.
    #[test]
    fn the_clock_keeps_the_true_rate_while_it_is_slewed_and_counts_a_suspend() {
        for percent in [91, 100, 109] {
            let (computer, clock) =
                (Computer { percent, ..Computer::default() }, SteadyClock::new());
            let began = clock.read(|it| computer.read(it));
            computer.awake.set(100 * SECOND);
            computer.suspended.set(7 * SECOND);
            assert_eq!(clock.read(|it| computer.read(it)) - began, Duration::from_secs(107));
        }
    }

    #[test]
    fn a_thread_that_is_held_up_between_its_readings_gets_a_time_within_its_call() {
        for held_up_after in [ClockId::Boottime, ClockId::Monotonic, ClockId::MonotonicRaw] {
            let (computer, clock) =
                (Computer { percent: 100, ..Computer::default() }, SteadyClock::new());
            clock.read(|it| computer.read(it));
            computer.suspended.set(10 * SECOND);
            let read = clock.read(|it| {
                let nanos = computer.read(it);
                computer.awake.update(|awake| awake + i64::from(it == held_up_after) * SECOND);
                nanos
            });
            assert!((10 * SECOND..=11 * SECOND).contains(&(read.as_nanos() as i64)));
            assert!(clock.read(|it| computer.read(it)) >= read);
        }
    }

    #[tokio::test(start_paused = true)]
    async fn a_timer_does_not_fire_early_while_its_own_clock_is_slewed_forward() {
        let origin = tokio::time::Instant::now();
        let now = || Instant::default() + origin.elapsed() * 92 / 100;
        let deadline = now() + Duration::from_secs(5);
        sleep_until(deadline, now).await;
        assert!((deadline..deadline + Duration::from_millis(2)).contains(&now()));
    }
}
