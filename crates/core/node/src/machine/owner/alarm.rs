//! Waking a machine on its schedule, and keeping it awake for a while afterwards.

use std::future::pending;
use std::time::Duration;

use roost_types::{Instant, Schedule};

use super::{Guest, Owner, machine_of};
use crate::machine::log_writer::{Contents, Edit};
use crate::machine::phase::WakeFor;
use crate::machine::schedule;
use crate::tuning::machine::ALARM_CHECK_INTERVAL;

/// What an owner knows of the machine's alarms besides what its record says.
#[derive(Default)]
pub(super) struct Alarms {
    /// The date up to which it has acted on them.
    handled_unix_ms: u64,
    /// Whether it has let a schedule run that was held, though the record may not say so yet.
    has_begun: bool,
    /// When to try again, after a wake has failed.
    retry_at: Instant,
    /// When the last one rang, and its stay.
    last: Option<(Instant, Duration)>,
}

impl Alarms {
    /// Until when the last one keeps a guest with this `idle_timeout` awake.
    pub fn awake_until(&self, idle_timeout: Duration) -> Option<Instant> {
        self.last.map(|(rang_at, stay)| rang_at + stay.max(idle_timeout))
    }
}

impl Owner<'_> {
    pub(super) fn schedule(&self) -> Option<Schedule> {
        schedule::of(machine_of(&self.record()), &self.context.name)
    }

    fn is_schedule_held(&self) -> bool {
        schedule::is_held(machine_of(&self.record())) && !self.alarms.has_begun
    }

    /// Completes when an alarm has come, by the bucket's clock, or a call has ended the schedule's hold.
    pub(super) async fn alarm_due(&self) -> Schedule {
        let Some(schedule) = self.schedule() else { return pending().await };
        if self.is_schedule_held() {
            return if matches!(self.guest, Guest::Running(_)) {
                schedule
            } else {
                pending().await
            };
        }
        let kept_until = schedule::kept_until(machine_of(&self.record()));
        let alarm = schedule.alarm_after(kept_until.max(self.alarms.handled_unix_ms));
        loop {
            let left = Duration::from_millis(alarm.saturating_sub(self.date_unix_ms()));
            let not_before = self.alarms.retry_at.max(self.context.left_alone_until());
            match left.max(not_before - self.env.now()) {
                Duration::ZERO => return schedule,
                left => self.env.sleep(left.min(ALARM_CHECK_INTERVAL)).await,
            }
        }
    }

    /// Wakes the machine unless it runs, or else sets a time to try again.
    pub(super) async fn ring(&mut self, schedule: Schedule) {
        if self.is_schedule_held() {
            (self.alarms.has_begun, self.alarms.handled_unix_ms) = (true, self.date_unix_ms());
            self.log_writer.submit(Contents::None, Edit::BeginSchedule, None);
            return;
        }
        let may_wake = self.context.lease.is_live() && self.check_may_wake().is_ok();
        if may_wake && let Ok(gate) = self.wake(WakeFor::Client).await {
            self.alarms.handled_unix_ms = self.date_unix_ms();
            self.alarms.last = Some((self.env.now(), schedule.stay()));
            gate.touch();
            metrics::counter!("roost_alarms_total").increment(1);
        } else {
            self.alarms.retry_at = self.next_try_to_wake();
        }
    }

    /// The date up to which a sleep would now leave no alarm owed. One that it cuts short rings again on the
    /// next owner, which then has the same reason to keep the machine running.
    pub(super) fn kept_alarms_unix_ms(&self) -> u64 {
        let until = self.alarms.awake_until(self.idle_timeout().unwrap_or_default());
        if until > Some(self.env.now()) { 0 } else { self.alarms.handled_unix_ms }
    }

    /// Forgets the alarms that have come so far, because a client wants the machine asleep.
    pub(super) fn dismiss_alarms(&mut self) {
        self.alarms = Alarms { handled_unix_ms: self.date_unix_ms(), ..Alarms::default() };
    }

    fn date_unix_ms(&self) -> u64 {
        self.context.machines.host.parts.bucket.unix_time_ms()
    }
}
