//! Letting a sleeping machine lie dormant, and carrying on from that.

use std::future::pending;

use roost_types::LogName;

use super::{Guest, Owner, machine_of};
use crate::machine::context::ActorContext;
use crate::machine::dormant::{CleanupDue, Dormant, Storage};
use crate::machine::superseded;
use crate::machine::transfer::Arrival;
use crate::tuning::machine::{DORMANT_AFTER, DORMANT_IF_UNWOKEN_AFTER};

impl<'a> Owner<'a> {
    /// Carries on with a machine that has lain `dormant`.
    pub fn revive(context: &'a mut ActorContext, dormant: &Dormant) -> Self {
        let (fence, log) = (&context.machines.fence, LogName::machine(&context.name));
        let writer = dormant.writer.unpack(fence, log);
        let volume =
            dormant.volume.as_ref().zip(machine_of(writer.last()).settings.volume.as_ref());
        let volume = volume.map(|(packed, name)| packed.unpack(fence, LogName::volume(name)));
        (context.lease, context.exposure) = (dormant.lease.clone(), dormant.exposure.clone());
        dormant.console.iter().for_each(|kept| context.status.console.restore(kept));
        context.status.update(|it| {
            (it.record, it.suspended_in) =
                (Some(writer.last().clone().into()), dormant.suspended_in);
        });
        context.slot = context.machines.remove_dormant(&context.name);
        Self { history: dormant.history, ..Self::new(context, writer, volume, false) }
    }

    /// Completes once the machine has slept for long enough, with all that has to be kept of it.
    pub(super) async fn dormancy_due(&self) -> Box<Dormant> {
        let has_plans = self.wake_at.is_some()
            || self.schedule().is_some()
            || self.timer.deletes()
            || self.unfenced.is_some();
        if has_plans || !matches!(self.guest, Guest::Gone(_)) {
            return pending().await;
        }
        let delay = if self.history.has_wakes() { DORMANT_AFTER } else { DORMANT_IF_UNWOKEN_AFTER };
        // The owner queues no commit while it waits here.
        let mut saved_at = None;
        loop {
            let is_saved = self.context.status.commits.is_empty()
                && self.arrivals.iter().all(Arrival::is_over);
            saved_at = saved_at.or(Some(self.env.now())).filter(|_| is_saved);
            self.env.sleep(if is_saved { delay } else { DORMANT_IF_UNWOKEN_AFTER }).await;
            // The packs that a commit has dropped are deleted only if a renewal follows it.
            if saved_at.is_some_and(|at| at < self.context.lease.renewed_at())
                && let Some(dormant) = Box::pin(self.pack()).await
            {
                return Box::new(dormant);
            }
        }
    }

    /// Packs the machine, unless the owner knows anything of it that its records do not say.
    async fn pack(&self) -> Option<Dormant> {
        let writer = self.log_writer.pack().await?;
        let (record, log) = (self.record(), LogName::machine(&self.context.name));
        debug_assert_eq!(writer.last(), *record, "packing loses nothing");
        let (machine, status) = (machine_of(&record), self.status());
        let is_as_saved = matches!(&self.guest, Guest::Gone(it) if *it == machine.saved.resume)
            && !status.is_awake()
            && !self.spaces.disk.is_dirty();
        let is_in_trouble = self.must_go_back() || self.has_failed_start || self.damage.is_some();
        let volume = match machine.settings.volume {
            Some(_) => Some(Box::new(self.spaces.volume.as_ref()?.pack()?)),
            None => None,
        };
        let volumes_log = machine.settings.volume.as_ref().map(LogName::volume);
        let of_volume = volumes_log.zip(volume.as_ref().map(|it| it.last()));
        (is_as_saved && !is_in_trouble).then(|| Dormant {
            writer,
            volume,
            lease: self.context.lease.clone(),
            suspended_in: status.suspended_in,
            history: self.history,
            exposure: self.context.exposure.clone(),
            next_expiry_unix_ms: superseded::next_expiry_unix_ms(machine),
            console: self.context.status.console.copy(),
            position: record.position,
            storage: Storage::of(&log, machine),
            fork_cleanup: CleanupDue::of(&log, &record, of_volume),
        })
    }
}
