//! A machine's timeout, as its owner counts it.
//!
//! A client that keeps its machine alive cannot put the timeout off while its calls are refused. So
//! after such an *outage* nothing is deleted until the client has had time to call again.

use std::ops::Range;
use std::time::Duration;

use parking_lot::Mutex;
use roost_fence::lease::Lease;
use roost_types::{Env, Instant, OnTimeout, Profile};

use crate::calls::Timeout;
use crate::machine::table::Machines;
use crate::tuning::machine::{
    IDLE_BEFORE_TIMEOUT, TIME_TO_EXTEND, TIME_TO_EXTEND_AFTER_LONG_OUTAGE,
};

/// Fires at a machine's timeout. The bucket's clock is read only once, when the timeout is set or
/// the machine is acquired.
pub(super) struct Timer {
    /// It can be changed while the owner waits for an upload.
    at: Mutex<Option<(Instant, u64)>>,
    action: OnTimeout,
    /// When a client last set it here. No earlier outage has kept that client from anything.
    changed_at: Mutex<Instant>,
    /// The outages of this machine that were no lapses of its present lease.
    outages: Vec<Range<Instant>>,
}

impl Timer {
    pub fn new(machines: &Machines, profile: &Profile) -> Self {
        let (at, changed_at) = (Mutex::default(), machines.env.now().into());
        let timer = Self { at, action: profile.on_timeout, changed_at, outages: Vec::new() };
        timer.load(machines, profile);
        timer
    }

    /// Takes the timeout from the machine's record.
    pub fn load(&self, machines: &Machines, profile: &Profile) {
        self.set(&machines.env, profile.timeout_unix_ms, machines.host.parts.bucket.unix_time_ms());
    }

    /// Notes that no call could change the timeout in that time, which is just over.
    pub fn note_outage(&mut self, outage: Range<Instant>) {
        if self.deletes() {
            self.outages.retain(|it| it.end + (it.end - it.start) + TIME_TO_EXTEND > outage.end);
            self.outages.push(outage);
        }
    }

    /// Returns the new timeout, by the bucket's clock.
    pub fn change(&self, machines: &Machines, timeout: Timeout) -> Option<u64> {
        let now_unix_ms = machines.host.parts.bucket.unix_time_ms();
        let unix_ms = timeout.apply(self.at.lock().map(|(_, unix_ms)| unix_ms), now_unix_ms);
        self.set(&machines.env, unix_ms, now_unix_ms);
        *self.changed_at.lock() = machines.env.now();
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

    /// Whether a timeout would delete the machine, and a pause has removed the one that it had.
    pub fn is_disarmed(&self) -> bool {
        self.is_unset() && self.action == OnTimeout::Delete
    }

    /// Whether it is set, and will delete the machine.
    pub fn deletes(&self) -> bool {
        self.at().is_some() && self.action == OnTimeout::Delete
    }

    /// Completes when the machine, which was claimed under `lease`, is to be deleted.
    pub async fn deletion_due(&self, env: &Env, lease: &Lease) {
        let Some(at) = self.at().filter(|_| self.action == OnTimeout::Delete) else {
            return std::future::pending().await;
        };
        env.sleep_until(at).await;
        // This is boxed to keep a sleeping machine's task small.
        while Box::pin(lease.until_live()).await {
            let changed_at = *self.changed_at.lock();
            let outages = lease.lapses().into_iter().chain(self.outages.clone());
            match outages.filter(|it| it.end >= changed_at).map(|it| spared_until(at, it)).max() {
                Some(until) if env.now() < until => env.sleep_until(until).await,
                _ => return,
            }
        }
        std::future::pending().await
    }
}

/// Until when a timeout `at` that time is not acted on, because of an `outage`. The client gets back
/// what the outage took of the time that was left, and some more for its call to arrive.
fn spared_until(at: Instant, outage: Range<Instant>) -> Instant {
    let was_left = (at.max(outage.start) - outage.start).max(TIME_TO_EXTEND_AFTER_LONG_OUTAGE);
    outage.end + (outage.end - outage.start + TIME_TO_EXTEND).min(was_left)
}
