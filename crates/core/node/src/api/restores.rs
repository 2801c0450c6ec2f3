//! Keeping a restore that has waited from following its machine past a later call.
//!
//! Its client may have given up, and have built on a reboot or another restore since. An owner sees
//! that only of the attempt that it has. So the host that sends them remembers where the machine stood.
//! Its replica may lag, and would then show an earlier call as a later one, so it asks the bucket too.

use std::sync::Arc;

use parking_lot::Mutex;
use roost_store::Class;
use roost_types::{Epoch, IncarnationId, Instant, LogName, MachineRow, Name};

use crate::calls::RouteError;
use crate::local::LocalIncarnation;
use crate::machine::overtaken;
use crate::tuning::machine::LONG_WAIT_FOR_CHECK;

/// A client's restore, over all its attempts.
pub(super) struct Restoring {
    began: Instant,
    /// The latest epoch that no later call can have begun, and its owner.
    found: Mutex<Option<(Epoch, Option<IncarnationId>)>>,
}

impl Restoring {
    /// Reads the machine's log beside the first attempt, which does not wait for that.
    pub fn begin(local: Arc<LocalIncarnation>, name: &Name) -> Arc<Self> {
        let restoring = Arc::new(Self { began: local.env.now(), found: Mutex::default() });
        let (env, log) = (local.env.clone(), LogName::machine(name));
        env.spawn(restoring.clone().read_starting_epoch(local, log));
        restoring
    }

    async fn read_starting_epoch(self: Arc<Self>, local: Arc<LocalIncarnation>, log: LogName) {
        // The router looks up a row that is missing, and that of this host's own machine does not lag.
        let may_lag = |it: &MachineRow| it.owner != Some(local.id());
        let row = local.gossip().get(&log).filter(|row| row.machine().is_some_and(may_lag));
        let Some(row) = row else { return };
        let (log, due) = (local.fence.log(log), self.began + LONG_WAIT_FOR_CHECK);
        let read = local.env.timeout_at(due, log.tail_near(row.stamp, Class::Waiting)).await;
        let mut found = self.found.lock();
        // A host that was stopped gets its answer late, and that may show a later call.
        if let Ok(Ok(Some(tail))) = read
            && local.env.now() < due
            && let Some(machine) = tail.record.machine()
            && found.is_none_or(|(epoch, _)| tail.record.epoch > epoch)
        {
            *found = Some((tail.record.epoch, machine.owner.as_ref().map(|it| it.id)));
        }
    }

    /// The last epoch in which an attempt that goes `to` an incarnation may act, if the restore has
    /// waited for long. This fails if the machine's `row` shows an epoch that is no mere change of owner.
    pub fn last_epoch_at(
        &self,
        to: IncarnationId,
        name: &Name,
        row: Option<MachineRow>,
        now: Instant,
    ) -> Result<Option<Epoch>, RouteError> {
        let mut found = self.found.lock();
        let Some(row) = row else { return Ok(found.map(|(epoch, _)| epoch)) };
        let waited_in = found.filter(|_| now - self.began >= LONG_WAIT_FOR_CHECK);
        if found.is_none_or(|(epoch, _)| row.epoch > epoch) {
            let has_only_moved = |(epoch, owner): (Epoch, _)| {
                row.epoch == epoch.next() && row.owner.is_some() && row.owner != owner
            };
            if !waited_in.is_none_or(has_only_moved) {
                return Err(overtaken(name));
            }
            *found = Some((row.epoch, row.owner));
        }
        Ok(waited_in.map(|_| if row.owner == Some(to) { row.epoch } else { row.epoch.next() }))
    }
}
