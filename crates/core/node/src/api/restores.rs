//! Keeping a restore that has waited from following its machine past a later call.
//!
//! Its client may have given up, and have built on a reboot or another restore since. An owner sees
//! that only of the attempt that it has. So the host that sends them remembers where the machine stood.

use roost_types::{Epoch, IncarnationId, Instant, MachineRow, Name};

use crate::calls::RouteError;
use crate::machine::overtaken;
use crate::tuning::machine::LONG_WAIT_FOR_CHECK;

/// A client's restore, over all its attempts.
#[derive(Clone, Copy)]
pub(super) struct Restoring {
    began: Instant,
    /// The latest epoch that no later call can have begun, and its owner.
    found: Option<(Epoch, Option<IncarnationId>)>,
}

impl Restoring {
    pub fn new(began: Instant) -> Self {
        Self { began, found: None }
    }

    /// The last epoch in which an attempt that goes `to` an incarnation may act, if the restore has
    /// waited for long. This fails if the machine's `row` shows an epoch that is no mere change of owner.
    pub fn last_epoch_at(
        &mut self,
        to: IncarnationId,
        name: &Name,
        row: Option<MachineRow>,
        now: Instant,
    ) -> Result<Option<Epoch>, RouteError> {
        let Some(row) = row else { return Ok(self.found.map(|(epoch, _)| epoch)) };
        let waited_in = self.found.filter(|_| now - self.began >= LONG_WAIT_FOR_CHECK);
        if self.found.is_none_or(|(epoch, _)| row.epoch > epoch) {
            let has_only_moved = |(epoch, owner): (Epoch, _)| {
                row.epoch == epoch.next() && row.owner.is_some() && row.owner != owner
            };
            if !waited_in.is_none_or(has_only_moved) {
                return Err(overtaken(name));
            }
            self.found = Some((row.epoch, row.owner));
        }
        Ok(waited_in.map(|_| if row.owner == Some(to) { row.epoch } else { row.epoch.next() }))
    }
}
