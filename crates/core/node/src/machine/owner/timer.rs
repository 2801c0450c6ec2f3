//! A machine's timeout, as its owner counts it.

use std::time::Duration;

use parking_lot::Mutex;
use roost_types::{Env, Instant, OnTimeout, Profile};

use crate::calls::Timeout;
use crate::machine::table::Machines;
use crate::tuning::machine::IDLE_BEFORE_TIMEOUT;

/// Fires at a machine's timeout. The bucket's clock is read only once, when the timeout is set or
/// the machine is acquired.
pub(super) struct Timer {
    /// It can be changed while the owner waits for an upload.
    at: Mutex<Option<(Instant, u64)>>,
    action: OnTimeout,
}

impl Timer {
    pub fn new(machines: &Machines, profile: &Profile) -> Self {
        let timer = Self { at: Mutex::default(), action: profile.on_timeout };
        let now_unix_ms = machines.host.parts.bucket.unix_time_ms();
        timer.set(&machines.env, profile.timeout_unix_ms, now_unix_ms);
        timer
    }

    /// Returns the new timeout, by the bucket's clock.
    pub fn change(&self, machines: &Machines, timeout: Timeout) -> Option<u64> {
        let now_unix_ms = machines.host.parts.bucket.unix_time_ms();
        let unix_ms = timeout.apply(self.at.lock().map(|(_, unix_ms)| unix_ms), now_unix_ms);
        self.set(&machines.env, unix_ms, now_unix_ms);
        unix_ms
    }

    fn set(&self, env: &Env, unix_ms: Option<u64>, now_unix_ms: u64) {
        let left = |at: u64| Duration::from_millis(at.saturating_sub(now_unix_ms));
        *self.at.lock() = unix_ms.map(|unix_ms| (env.now() + left(unix_ms), unix_ms));
    }

    fn at(&self) -> Option<Instant> {
        self.at.lock().map(|(at, _)| at)
    }

    /// The end of an `interval` that begins `now`, or the timeout if that comes first.
    pub fn next_tick(&self, now: Instant, interval: Duration) -> Instant {
        self.at().filter(|at| now < *at).map_or(now + interval, |at| at.min(now + interval))
    }

    /// How long a running guest may be idle just now, unless that is for ever.
    pub fn idle_timeout(&self, usual: Option<Duration>, now: Instant) -> Option<Duration> {
        match self.at() {
            Some(at) if now < at => None,
            Some(_) => Some(IDLE_BEFORE_TIMEOUT),
            None => usual,
        }
    }

    /// A new run has no timeout if that has come already, and only had the machine sleep.
    pub fn begin_run(&mut self, now: Instant) {
        if self.action != OnTimeout::Delete && self.at().is_some_and(|at| at <= now) {
            *self.at.get_mut() = None;
        }
    }

    /// Whether there is no timeout. The record may still have one that came before this run.
    pub fn is_unset(&self) -> bool {
        self.at().is_none()
    }

    /// Whether it is set, and will delete the machine.
    pub fn deletes(&self) -> bool {
        self.at().is_some() && self.action == OnTimeout::Delete
    }

    /// Completes when the machine is to be deleted.
    pub async fn deletion_due(&self, env: &Env) {
        match self.at().filter(|_| self.action == OnTimeout::Delete) {
            Some(at) => env.sleep_until(at).await,
            None => std::future::pending().await,
        }
    }
}
