//! What an owner does by itself for a running guest: putting it to sleep, and flushing it.

use std::ops::ControlFlow::Continue;
use std::time::Duration;

use roost_types::{Drivers, Instant};

use super::capture::Uncaptured;
use super::roll_back::Loss;
use super::{Guest, Owner, Step, machine_of};
use crate::admission::ExpiringPermit;
use crate::machine::gate::RequestGate;
use crate::machine::table::Machines;
use crate::tuning::admission::SLEEP_PERMIT_TIME;
use crate::tuning::machine::{IDLE_PAUSE_TIMEOUT, MAX_TICK_INTERVAL, MIN_TICK_INTERVAL};

impl Owner<'_> {
    /// Puts a running machine to sleep if it is idle, and flushes it if that is due.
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
        self.flush_if_due().await
    }

    /// Acts on a new `pause`, idle timeout or service. The rest is read where it is used.
    pub(super) async fn follow_settings(&mut self) -> Step {
        if !self.may_pause() {
            self.drop_paused_guest().await;
        }
        self.declare_service();
        self.tick().await
    }

    /// Tells a running guest which service it is to have.
    pub(super) fn declare_service(&self) {
        if let Guest::Running { gate, .. } = &self.guest {
            gate.guest.declare_service(machine_of(&self.record()).profile.service.as_deref());
        }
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
