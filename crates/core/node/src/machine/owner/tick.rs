//! What an owner does by itself for a running guest: putting it to sleep, and flushing it.

use std::ops::ControlFlow::Continue;
use std::time::Duration;

use roost_types::{Drivers, Instant};

use super::{Guest, Owner, Run, Step, machine_of};
use crate::admission::ExpiringPermit;
use crate::machine::gate::RequestGate;
use crate::machine::phase::{SaveFor, SaveStep};
use crate::machine::table::Machines;
use crate::tuning::admission::SLEEP_PERMIT_TIME;
use crate::tuning::machine::{
    BUSY_GUEST_INTERVAL, IDLE_PAUSE_TIMEOUT, MAX_TICK_INTERVAL, MIN_TICK_INTERVAL,
};

impl Owner<'_> {
    /// Puts a running machine to sleep if it is idle, and flushes it if that is due.
    pub(super) async fn tick(&mut self, was_uploading: bool) -> Step {
        self.note_work();
        let machines = &self.context.machines;
        let (idle_timeout, needs) = (self.settings().idle_timeout(), self.settings().needs());
        let Guest::Running(Run { gate, tick_at, .. }) = &mut self.guest else {
            return Continue(());
        };
        let now = machines.env.now();
        *tick_at = self.timer.next_tick(now, MAX_TICK_INTERVAL);
        // A guest that is waiting for its volume cannot pause, and requests that do not need the
        // bucket would wait while it tried.
        let can_sleep = self.context.lease.is_live()
            && self.context.status.commits.admits_idle_sleep(now)
            && !self.spaces.is_volume_stalled();
        let project = self.ownership.profile.project.as_ref();
        let cap = || machines.awake_caps.get(&machines.env, &machines.fence, project?);
        match self.timer.idle_timeout(idle_timeout, now) {
            Some(_) if now < self.alarms.stay_until => {
                *tick_at = self.alarms.stay_until.min(*tick_at)
            }
            Some(timeout) if can_sleep => {
                match admit_sleep(machines, gate, timeout, needs, cap).await {
                    Ok(_permit) => self.sleep_for_idleness(timeout).await?,
                    Err(Wakeful::Until(idle_at)) => {
                        *tick_at = idle_at.clamp(now + MIN_TICK_INTERVAL, *tick_at);
                    }
                    Err(Wakeful::Busy) => {
                        *tick_at = (machines.env.now() + BUSY_GUEST_INTERVAL).min(*tick_at);
                        self.mark();
                    }
                }
            }
            Some(_) => *tick_at = now + MAX_TICK_INTERVAL / 16,
            None => self.mark_if_due(),
        }
        self.flush_if_due(was_uploading).await
    }

    /// Acts on a new `pause`, idle timeout or service. The rest is read where it is used.
    pub(super) async fn follow_settings(&mut self) -> Step {
        if !self.may_pause() {
            self.drop_paused_guest().await;
        }
        self.declare_service();
        self.tick(false).await
    }

    /// Tells a running guest which service and which rules it is to have.
    pub(super) fn declare_service(&self) {
        if let Some(gate) = self.gate() {
            gate.guest.follow_rules();
            gate.guest.declare_service(machine_of(&self.record()).profile.service.as_deref());
        }
    }

    /// Requests are let in until the guest has synced, since that may have to wait for the bucket.
    async fn sleep_for_idleness(&mut self, timeout: Duration) -> Step {
        let (by, mut idle_at) = (self.env.now() + IDLE_PAUSE_TIMEOUT, None);
        let Some(mut save) = self.new_save(SaveFor::Idleness, by) else { return Continue(()) };
        let slept = async {
            self.make_room(&mut save).await?;
            self.sync(&mut save, SaveStep::Syncing).await?;
            idle_at = save.gate.close_if_idle(timeout, save.sync_began).err();
            save.by = self.env.now() + IDLE_PAUSE_TIMEOUT;
            if idle_at.is_none() { self.stop_running(&mut save).await } else { Ok(()) }
        };
        let slept = slept.await;
        // The guest may still be at work, perhaps on a request whose client has given up.
        if let Guest::Running(run) = &mut self.guest {
            run.tick_at = self.timer.next_tick(self.env.now(), MAX_TICK_INTERVAL);
            idle_at.inspect(|&at| run.tick_by(at.max(self.env.now() + MIN_TICK_INTERVAL)));
        }
        self.end_save(slept).await
    }
}

/// Why a guest does not sleep yet.
enum Wakeful {
    /// It may then.
    Until(Instant),
    /// A job keeps it awake.
    Busy,
}

impl From<Instant> for Wakeful {
    fn from(idle_at: Instant) -> Self {
        Self::Until(idle_at)
    }
}

/// Lets a guest that has been idle for `timeout` sleep, or else says why it may not. A microVM's
/// capture costs more than its thaw, so it first waits for a permit, and answers requests meanwhile.
async fn admit_sleep(
    machines: &Machines,
    gate: &RequestGate,
    timeout: Duration,
    needs: Drivers,
    awake_cap: impl FnOnce() -> Option<Duration>,
) -> Result<Option<ExpiringPermit>, Wakeful> {
    let (env, mut permit) = (&machines.env, None);
    if needs != Drivers::NONE {
        gate.check_idle(timeout)?;
        let waited = env.timeout(SLEEP_PERMIT_TIME, machines.wake_queue.wait(env, needs)).await;
        permit = Some(waited.ok().flatten().ok_or(env.now())?.expiring_after(SLEEP_PERMIT_TIME));
    }
    gate.check_idle(timeout)?;
    let is_within = |cap| gate.check_idle(cap).is_err() && !gate.is_unwanted_for(cap);
    if gate.guest.is_busy().await && awake_cap().is_none_or(is_within) {
        return Err(Wakeful::Busy);
    }
    gate.check_idle(timeout)?;
    Ok(permit)
}
