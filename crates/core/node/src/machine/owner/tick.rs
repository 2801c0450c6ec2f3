//! What an owner does by itself for a running guest: putting it to sleep, and flushing it.

use std::ops::ControlFlow::Continue;
use std::time::Duration;

use roost_types::{Drivers, Instant};

use super::reasons::{Found, Reason};
use super::{Guest, Owner, Step, machine_of};
use crate::admission::ExpiringPermit;
use crate::machine::gate::RequestGate;
use crate::machine::phase::{SaveFor, SaveStep};
use crate::tuning::admission::SLEEP_PERMIT_TIME;
use crate::tuning::machine::{
    BUSY_GUEST_INTERVAL, IDLE_PAUSE_TIMEOUT, MAX_TICK_INTERVAL, MIN_TICK_INTERVAL,
};

impl Owner<'_> {
    /// Puts a running machine to sleep if it is idle, and flushes it if that is due.
    pub(super) async fn tick(&mut self, was_uploading: bool) -> Step {
        self.note_work();
        let (Some(gate), now) = (self.gate().cloned(), self.env.now()) else { return Continue(()) };
        self.run().tick_at = self.timer.next_tick(now, MAX_TICK_INTERVAL);
        self.run().awaits_commit = false;
        match self.admit_sleep(&gate).await {
            Ok((timeout, _permit)) => self.sleep_for_idleness(timeout).await?,
            Err(Wakeful::Until(at) | Wakeful::For(Reason::Alarm { until: at })) => {
                self.run().tick_by(at.max(now + MIN_TICK_INTERVAL));
            }
            Err(Wakeful::For(Reason::NeverIdle)) => self.mark_if_due(),
            Err(Wakeful::For(_)) => {
                let next = self.env.now() + BUSY_GUEST_INTERVAL;
                self.run().tick_by(next);
                self.mark();
            }
        }
        drop(gate);
        self.flush_if_due(was_uploading).await?;
        self.look_for_job_if_due().await;
        Continue(())
    }

    /// Lets a guest sleep, and gives the timeout for which it has been idle, or else says why it may not. A
    /// microVM's capture costs more than its thaw, so it first waits for a permit, and answers requests meanwhile.
    async fn admit_sleep(
        &self,
        gate: &RequestGate,
    ) -> Result<(Duration, Option<ExpiringPermit>), Wakeful> {
        let (env, needs, mut permit) = (&self.env, self.settings().needs(), None);
        let check_reasons = |found| match self.reason_to_run(found) {
            Some(reason) if reason.prevents_idle_sleep() => Err(Wakeful::For(reason)),
            _ => Ok(()),
        };
        check_reasons(Found::Nothing)?;
        // A guest that is waiting for its volume cannot pause, and requests that do not need the
        // bucket would wait while it tried.
        let can_sleep = self.context.lease.is_live()
            && self.context.status.commits.admits_idle_sleep(env.now())
            && !self.spaces.is_volume_stalled();
        let timeout =
            self.idle_timeout().filter(|_| can_sleep).ok_or(env.now() + MAX_TICK_INTERVAL / 16)?;
        if needs != Drivers::NONE {
            gate.check_idle(timeout)?;
            let waiting = self.context.machines.wake_queue.wait(env, needs);
            let waited = env.timeout(SLEEP_PERMIT_TIME, waiting).await;
            permit =
                Some(waited.ok().flatten().ok_or(env.now())?.expiring_after(SLEEP_PERMIT_TIME));
        }
        gate.check_idle(timeout)?;
        check_reasons(Found::by_asking(gate).await)?;
        gate.check_idle(timeout)?;
        Ok((timeout, permit))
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
            let profile = machine_of(&self.record()).profile.clone();
            gate.guest.declare_service(profile.service.as_deref(), profile.service_counts);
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
    For(Reason),
}

impl From<Instant> for Wakeful {
    fn from(idle_at: Instant) -> Self {
        Self::Until(idle_at)
    }
}
