//! Fencing a machine's volume, when the claim that followed the takeover has failed, or was put off.
//!
//! Until a claim lands, so can a write of the old owner. So it is tried again on a timer, and no
//! client's command is carried out meanwhile.

use roost_fence::claim::Contended;
use roost_types::{Instant, LogName};

use super::{Owner, machine_of};
use crate::calls::{Command, RouteError};
use crate::machine::message::Envelope;
use crate::tuning::machine::{
    SLEEPING_RECLAIM_INTERVAL, UNFENCED_DELETE_AFTER, VOLUME_CLAIM_PAUSE,
};

/// A volume that the machine's old owner may still be able to write to.
#[derive(Clone, Copy)]
pub(super) struct Unfenced {
    since: Instant,
    retry_at: Instant,
}

impl Unfenced {
    pub fn new(now: Instant) -> Self {
        Self { since: now, retry_at: now }
    }
}

impl Owner<'_> {
    /// Completes when a volume that is unfenced should be claimed again. A host's retries take
    /// turns, however many machines it has taken.
    pub(super) async fn volume_claim_due(&self) {
        let Some(unfenced) = &self.unfenced else { return std::future::pending().await };
        let machines = &self.context.machines;
        // This is boxed to keep a sleeping machine's task small.
        Box::pin(async {
            machines.env.sleep_until(unfenced.retry_at.max(self.context.left_alone_until())).await;
            let _turn = machines.reclaim_queue.lock().await;
            machines.env.sleep(SLEEPING_RECLAIM_INTERVAL).await;
        })
        .await;
    }

    /// Fences the volume, unless that is done. Only then is it known whether memory can be resumed.
    pub(super) async fn claim_volume(&mut self) -> Result<(), RouteError> {
        let is_held = self.spaces.volume.is_some();
        let Some(volume) = &self.settings().volume.filter(|_| !is_held) else { return Ok(()) };
        let record = self.record();
        let claimed =
            self.context.machines.claim_volume(volume, machine_of(&record), record.epoch).await;
        if let Some(failed) = self.unfenced.as_ref().filter(|it| it.retry_at > it.since)
            && !matches!(claimed, Err(RouteError::Later(_)))
        {
            self.timer.note_outage(failed.since..self.env.now());
        }
        match claimed {
            Err(RouteError::Later(_)) => self.put_volume_claim_off(),
            // No retry helps a volume that is damaged, or that is no longer this owner's to claim.
            _ => self.unfenced = None,
        }
        self.attach(claimed?.ok_or_else(|| Contended(LogName::volume(volume)))?);
        Ok(())
    }

    pub(super) async fn retry_volume_claim(&mut self) {
        match self.context.lease.is_live() {
            true => drop(self.claim_volume().await),
            false => self.put_volume_claim_off(),
        }
    }

    /// Each pause is about as long as all the earlier ones together.
    fn put_volume_claim_off(&mut self) {
        let env = &self.env;
        if let Some(unfenced) = &mut self.unfenced {
            let (now, pause) = (env.now(), VOLUME_CLAIM_PAUSE);
            unfenced.retry_at =
                now + env.jitter((now - unfenced.since).clamp(pause.start, pause.end));
        }
    }

    /// Fences the volume before `command`, or else refuses that. What hosts ask of each other goes
    /// ahead, since the machine's next owner may do better. So in the end does a delete, which is
    /// the way out of any trouble, and whose garbage collection fences the volume too.
    pub(super) async fn fence_volume_for(
        &mut self,
        command: &Command,
        envelope: &Envelope,
    ) -> Result<(), RouteError> {
        let Some(Unfenced { since, .. }) = self.unfenced.as_deref().copied() else { return Ok(()) };
        let goes_ahead = match command {
            Command::Take { .. } | Command::Release { .. } | Command::ForkCleanup(_) => true,
            Command::Create(_) | Command::Kill | Command::ListCheckpoints => true,
            Command::Suspend => envelope.preconditions.call.is_none(),
            // A wake makes the claim itself.
            Command::Wake => true,
            Command::Delete => {
                self.damaged_in.is_some() || self.env.now() >= since + UNFENCED_DELETE_AFTER
            }
            _ => false,
        };
        if goes_ahead {
            return Ok(());
        }
        self.validate(command, envelope)?;
        let claimed = Box::pin(self.claim_volume()).await;
        if self.unfenced.is_some() { claimed } else { Ok(()) }
    }
}
