//! Frozen guests. One counts as ended until it is thawed, so the checks of an epoch hold a thaw to
//! all that they ask of a resume.

use roost_fence::record::Machine;
use roost_types::Name;

use super::{GuestId, Moment, Oracle, demand};
use crate::executor::ProcessId;

impl Oracle {
    pub(crate) fn guest_frozen(&mut self, guest: GuestId) {
        tracing::debug!(?guest, "a guest is frozen");
        self.guests[guest.0].is_frozen = true;
        self.frozen.insert(guest);
        if let Some(epoch_state) = self.epoch_state_of(guest) {
            epoch_state.guest.take_if(|running| *running == guest);
        }
    }

    /// A guest of a host that has just lost the machine may be thawed, but must never answer.
    pub(crate) fn guest_thawed(&mut self, guest: GuestId, moment: Moment) {
        tracing::info!(?guest, ?moment, "a guest is thawed");
        self.count("thaws");
        self.guests[guest.0].is_frozen = false;
        self.frozen.remove(&guest);
        self.cache_was_woken(guest, moment.memory, self.guests[guest.0].volume.is_some());
        let Some(epoch_state) = self.epoch_state_of(guest) else { return };
        let (rival, live) = (epoch_state.guest.replace(guest), epoch_state.live);
        let name = &self.guests[guest.0].name;
        demand!(self, rival.is_none(), "one-host", "{name} has two guests in one epoch");
        demand!(self, live == Some(moment), "nothing-lost", "{name} is {live:?}, not {moment:?}");
    }

    /// The owner of `machine` has itself written the entry that ends its epoch.
    pub(super) fn demand_owner_froze_none(&self, name: &Name, machine: &Machine) {
        if let Some(owner) = &machine.owner {
            self.demand_none_frozen(name, self.leases[&owner.id].holder, "its epoch ended");
        }
    }

    pub(super) fn demand_none_frozen(&self, name: &Name, process: ProcessId, when: &str) {
        let mut frozen = self.frozen.iter().map(|guest| &self.guests[guest.0]);
        let is_kept = frozen.any(|it| it.name == *name && it.process == process);
        demand!(self, !is_kept, "paused", "{name} still had a frozen guest when {when}");
    }

    /// In a fleet that has settled, a living host keeps only guests of its machines' epochs.
    pub(crate) fn check_frozen_guests(&mut self, process: ProcessId) {
        for guest in self.frozen.clone() {
            let is_current = self.epoch_state_of(guest).is_some();
            let (name, host) = (&self.guests[guest.0].name, self.guests[guest.0].process);
            demand!(self, is_current || host != process, "paused", "{name} left a frozen guest");
        }
    }
}
