//! What an owner does by itself for a running guest: putting it to sleep, and flushing its disk.

use std::ops::ControlFlow::Continue;
use std::time::Duration;

use roost_types::{Drivers, Instant};

use super::capture::Uncaptured;
use super::roll_back::Loss;
use super::{Guest, Owner, Step};
use crate::admission::ExpiringPermit;
use crate::machine::gate::RequestGate;
use crate::machine::log_writer::{Contents, Edit};
use crate::machine::table::Machines;
use crate::tuning::admission::SLEEP_PERMIT_TIME;
use crate::tuning::machine::{
    BUSY_GUEST_INTERVAL, IDLE_PAUSE_TIMEOUT, MAX_TICK_INTERVAL, MIN_TICK_INTERVAL,
};

impl Owner<'_> {
    /// Puts a running machine to sleep if it is idle, and flushes its root disk if that is due.
    pub(super) async fn tick(&mut self) -> Step {
        let machines = &self.context.machines;
        let (idle_timeout, needs) = (self.settings().idle_timeout(), self.settings().needs());
        let Guest::Running { gate, tick_at, .. } = &mut self.guest else { return Continue(()) };
        let now = machines.env.now();
        *tick_at = self.timer.next_tick(now, MAX_TICK_INTERVAL);
        // A guest that is waiting for its volume cannot pause, and requests that do not need the
        // bucket would wait while it tried.
        let can_sleep = self.context.lease.is_live()
            && self.context.status.commits.admits_idle_sleep(now)
            && !self.spaces.is_volume_stalled();
        match self.timer.idle_timeout(idle_timeout, gate.opened, now) {
            Some(timeout) if can_sleep => match admit_sleep(machines, gate, timeout, needs).await {
                Ok(_permit) => return self.sleep_for_idleness().await,
                Err(idle_at) => *tick_at = idle_at.clamp(now + MIN_TICK_INTERVAL, *tick_at),
            },
            Some(_) => *tick_at = now + MAX_TICK_INTERVAL / 16,
            None => {}
        }
        // If the bucket delays one flush, the next may be overdue as soon as that one lands.
        if self.spaces.disk.needs_flush(now) {
            *tick_at = (*tick_at).min(now + MAX_TICK_INTERVAL / 32);
        }
        self.flush_if_due();
        Continue(())
    }

    /// Acts on a new `pause` or idle timeout. The other settings are read where they are used.
    pub(super) async fn follow_settings(&mut self) -> Step {
        if !self.may_pause() {
            self.drop_paused_guest().await;
        }
        self.tick().await
    }

    async fn sleep_for_idleness(&mut self) -> Step {
        let by = self.context.machines.env.now() + IDLE_PAUSE_TIMEOUT;
        match self.stop_running(by, self.may_pause()).await {
            Ok(()) => {}
            Err(Uncaptured::Crashed) => return self.recover(Loss::Crashed).await,
            // The guest is still at work, perhaps on a request whose client has given up.
            Err(Uncaptured::Refused(_)) => {
                if let Guest::Running { tick_at, .. } = &mut self.guest {
                    *tick_at =
                        self.timer.next_tick(self.context.machines.env.now(), MAX_TICK_INTERVAL);
                }
            }
        }
        Continue(())
    }

    fn flush_if_due(&self) {
        if self.spaces.disk.needs_flush(self.context.machines.env.now()) {
            self.start_flush();
        }
    }

    fn start_flush(&self) {
        if !self.context.status.commits.has_urgent_pages() {
            self.log_writer.submit(Contents::Disk(self.spaces.disk.freeze()), Edit::None, None);
        }
    }

    /// Waits for the guest to do `work`, for which it may first need room on its root disk.
    pub(super) async fn while_flushing<T>(&self, work: impl Future<Output = T>) -> T {
        let mut work = std::pin::pin!(work);
        loop {
            tokio::select! {
                biased;
                done = &mut work => return done,
                () = self.spaces.disk.filling() => {}
                () = self.context.machines.env.sleep(BUSY_GUEST_INTERVAL) => {}
            }
            // A host that is leaving may be killed while it waits, and should then lose least.
            if self.context.machines.is_leaving() && self.spaces.disk.is_dirty() {
                self.start_flush();
            } else {
                self.flush_if_due();
            }
        }
    }
}

/// Closes the gate of a guest that has been idle for `timeout`, or else says when to try again. A
/// microVM's capture costs more than its thaw, so it first waits for a permit, and answers requests
/// meanwhile.
async fn admit_sleep(
    machines: &Machines,
    gate: &RequestGate,
    timeout: Duration,
    needs: Drivers,
) -> Result<Option<ExpiringPermit>, Instant> {
    let (env, mut permit) = (&machines.env, None);
    if needs != Drivers::NONE {
        gate.check_idle(timeout)?;
        let waited = env.timeout(SLEEP_PERMIT_TIME, machines.wake_queue.wait(env, needs)).await;
        permit = Some(waited.ok().flatten().ok_or(env.now())?.expiring_after(SLEEP_PERMIT_TIME));
    }
    gate.close_if_idle(timeout).await.map(|()| permit)
}
