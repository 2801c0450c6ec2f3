//! The machines' part in a shortage of memory. `background/shortage.rs` decides which of them goes where.

use std::sync::Arc;

use roost_types::tuning::TICK;
use roost_types::{Epoch, Name, PAGE_BYTES, Result, Settings};

use super::phase::{Phase, WakeFor};
use super::table::Machines;
use crate::admission::{Growth, GuestMemory};
use crate::tuning::uploads::MIN_LAST_COPY_PAGES;

/// A running machine, as a host that is short of memory sees it.
pub(crate) struct Sheddable {
    pub name: Name,
    pub epoch: Epoch,
    pub resident_bytes: u64,
    pub is_halted: bool,
}

impl Machines {
    /// Starts to read how much memory is left. When that is too little, this evicts paused guests, and then
    /// halts the running ones that grow.
    pub fn watch_memory(self: &Arc<Self>) {
        let machines = self.clone();
        self.env.spawn(async move {
            let (env, driver) = (&machines.env, &machines.host.parts.driver);
            let (memory, mut growth) = (&machines.guest_memory, Growth::default());
            loop {
                memory.note_handles(driver.handles(), machines.summary().running.into());
                if memory.update(driver.memory()) && machines.lease().is_live() {
                    machines.advertise();
                }
                match memory.left_of_reserve() {
                    Some(bytes) => growth.check(driver.haltable_guests(), bytes),
                    None => growth = Growth::default(),
                }
                match memory.sample_interval() {
                    soon if soon < TICK => env.sleep(soon).await,
                    later => env.sleep_coarsely(later).await,
                }
            }
        });
    }

    pub fn guest_memory(&self) -> &GuestMemory {
        &self.guest_memory
    }

    /// The running machines in the order in which they should give way: those that have been halted, and
    /// then the largest.
    pub fn to_shed(&self) -> Vec<Sheddable> {
        let describe = |name: Name| {
            let status = self.status(&name)?;
            let (guest, epoch) = (&status.gate?.guest, status.record?.epoch);
            let resident_bytes = guest.usage().map_or(0, |it| it.resident_bytes);
            Some(Sheddable { name, epoch, resident_bytes, is_halted: guest.is_halted() })
        };
        let running = self.names_where(|it| it.gate.is_some());
        let mut running = Vec::from_iter(running.into_iter().filter_map(describe));
        running.sort_by_key(|it| std::cmp::Reverse((it.is_halted, it.resident_bytes)));
        running
    }

    /// How many of a guest's pages may be copied for an upload at once. Each is held again in its pack and in the
    /// cache, and other guests need room meanwhile.
    pub(super) fn pages_that_fit(&self) -> usize {
        let bytes = self.host.parts.driver.memory().map_or(u64::MAX, |it| it.available_bytes);
        (bytes as usize / PAGE_BYTES / 4).max(MIN_LAST_COPY_PAGES)
    }

    /// Makes room for a guest that is about to start, or refuses it.
    pub(super) fn admit_start(&self, name: &Name, settings: &Settings) -> Result<()> {
        let status = self.status(name).unwrap_or_default();
        // A machine that was shed needs no room to sync before it is ended. Nor does it wait on a host that
        // runs no other, where no more room may ever come.
        let only_syncs = matches!(status.phase, Phase::Starting(WakeFor::LastSync { .. }, _));
        if let Some(record) = status.record.filter(|_| !only_syncs && self.summary().running > 0) {
            self.guest_memory.check_shed(name, record.epoch)?;
        }
        self.guest_memory.admit_start(settings)?;
        self.guest_memory.forget_shed(name);
        Ok(())
    }
}
