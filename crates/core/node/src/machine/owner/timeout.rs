//! A machine's timeout, as its owner counts it.

use std::time::Duration;

use roost_types::{Env, Instant, OnTimeout, Profile};

use crate::Timeout;
use crate::local::LocalIncarnation;

/// How long a machine must have been quiet to sleep at its timeout. A client in the middle of a row
/// of calls would only wake it again.
const QUIET: Duration = Duration::from_millis(500);

/// The bucket's clock is read once, when the timeout is set or the machine arrives.
#[derive(Clone, Copy)]
pub(super) struct Alarm {
    pub unix_ms: Option<u64>,
    at: Option<Instant>,
    action: OnTimeout,
}

impl Alarm {
    pub fn new(local: &LocalIncarnation, profile: &Profile) -> Self {
        let mut alarm = Self { unix_ms: None, at: None, action: profile.on_timeout };
        alarm.set(&local.env, profile.timeout_unix_ms, local.host.parts.bucket.unix_time_ms());
        alarm
    }

    pub fn change(&mut self, local: &LocalIncarnation, timeout: Timeout) {
        let now_unix_ms = local.host.parts.bucket.unix_time_ms();
        self.set(&local.env, timeout.apply(self.unix_ms, now_unix_ms), now_unix_ms);
    }

    fn set(&mut self, env: &Env, unix_ms: Option<u64>, now_unix_ms: u64) {
        let left = |at: u64| Duration::from_millis(at.saturating_sub(now_unix_ms));
        (self.unix_ms, self.at) = (unix_ms, unix_ms.map(|at| env.now() + left(at)));
    }

    /// The end of a `nap` that begins `now`, and is cut short if the timeout comes first.
    pub fn no_later(&self, now: Instant, nap: Duration) -> Instant {
        self.at.filter(|at| now < *at).map_or(now + nap, |at| at.min(now + nap))
    }

    /// How long a guest that started at `woken` may be idle just now, unless that is for ever.
    pub fn idle_timeout(
        &self,
        usual: Option<Duration>,
        woken: Instant,
        now: Instant,
    ) -> Option<Duration> {
        match self.at {
            Some(at) if now < at => None,
            Some(at) if woken < at => Some(QUIET),
            _ => usual,
        }
    }

    /// Completes when the machine is to be deleted.
    pub async fn doom(&self, env: &Env) {
        match self.at.filter(|_| self.action == OnTimeout::Delete) {
            Some(at) => env.sleep_until(at).await,
            None => std::future::pending().await,
        }
    }
}
