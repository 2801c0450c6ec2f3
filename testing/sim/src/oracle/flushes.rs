//! A write to a root disk is in the bucket within a minute, whatever else its host uploads, for as
//! long as the host's link keeps to the floor that `docs/promises.md` assumes.

use std::time::Duration;

use roost_types::{LogName, Name};

use super::epoch_state::FLUSHED_WITHIN;
use super::{Oracle, Trouble, demand};

/// How long after it has ended a fault may still hold uploads up.
const AFTERMATH: Duration = Duration::from_secs(10);

impl Oracle {
    /// Checks the oldest write that the machine has yet to flush. Every entry in its log is preceded
    /// by this, so no write is flushed or lost unchecked.
    pub(super) fn demand_timely_flush(&self, name: &Name) {
        let Some(written) = self.unflushed_since(name) else { return };
        let age = self.now() - written;
        if age <= FLUSHED_WITHIN || !self.has_large_guests {
            return;
        }
        let record = self.tail(&LogName::machine(name)).and_then(|it| it.machine());
        let owner = record.and_then(|it| it.owner.as_ref()).expect("an unflushed write has one");
        let host = self.leases[&owner.id].holder;
        let matters = |trouble: Trouble| match trouble {
            Trouble::Starved(it) | Trouble::BelowFloor(it) => it == host,
            _ => trouble.hinders(host),
        };
        let epoch = self.owned_epoch(name).expect("it has an owner");
        let is_excused = self.awaits_first_sync(name, epoch)
            && self.troubles.any_since(written.saturating_sub(AFTERMATH), |it| {
                matches!(it, Trouble::Guest | Trouble::OneGuest(_))
            })
            || self.troubles.any_since(written.saturating_sub(AFTERMATH), matters);
        demand!(self, is_excused, "flush-minute", "{name} has been unflushed for {age:?}");
    }
}
