//! The date, as every host of a fleet can agree on it.
//!
//! Timeouts and expiries are dates, which one host writes and another acts on. If each went by its
//! own wall clock, one wrong clock could delete machines and tokens early. So a host believes its
//! wall clock only as far as the `Date` on the bucket's answers allows.
//! `journal/decisions/clocks.md` says why.

use std::time::Duration;

use parking_lot::Mutex;
use roost_types::{Env, Instant};

/// A `Date` header leaves out the fraction of its second.
const RESOLUTION: Duration = Duration::from_secs(1);

#[derive(Default)]
pub(crate) struct Clock(Mutex<Option<Reading>>);

/// The bucket's clock stood between `unix_ms` and `uncertainty` later, at the instant `at`.
#[derive(Clone, Copy)]
struct Reading {
    unix_ms: u64,
    uncertainty: Duration,
    at: Instant,
}

impl Clock {
    /// Takes the date on the answer to a call that was `sent` then, and has returned `now`.
    pub fn record(&self, unix_ms: u64, sent: Instant, now: Instant) {
        let mut reading = self.0.lock();
        // The host may have been paused during a slow call, which then says little about the
        // present.
        if now - sent <= RESOLUTION || reading.is_none() {
            *reading = Some(Reading { unix_ms, uncertainty: RESOLUTION + (now - sent), at: now });
        }
    }

    /// The wall clock, kept within what the bucket last said and the steady clock has counted
    /// since.
    pub fn unix_time_ms(&self, env: &Env) -> u64 {
        let Some(Reading { unix_ms, uncertainty, at }) = *self.0.lock() else {
            return env.unix_time_ms();
        };
        let earliest = unix_ms + (env.now() - at).as_millis() as u64;
        env.unix_time_ms().clamp(earliest, earliest + uncertainty.as_millis() as u64)
    }
}

#[cfg(test)]
mod tests {
    use roost_types::TokioTimeRuntime;

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn a_right_clock_is_left_alone_and_a_wrong_one_is_kept_near_the_buckets() {
        let env = Env::new(TokioTimeRuntime::seeded(1));
        env.sleep(Duration::from_secs(7200)).await;
        let (clock, hour) = (Clock::default(), 3_600_000);
        let wall = env.unix_time_ms();
        for (date, read) in
            [(wall - 300, wall), (wall + hour, wall + hour), (wall - hour, wall - hour + 1000)]
        {
            clock.record(date, env.now(), env.now());
            assert_eq!(clock.unix_time_ms(&env), read);
        }
        // The answer to a call that was sent before a long pause is passed over.
        let sent = env.now();
        env.sleep(Duration::from_secs(60)).await;
        clock.record(wall - hour, sent, env.now());
        assert_eq!(clock.unix_time_ms(&env), wall - hour + 61_000);
    }
}
