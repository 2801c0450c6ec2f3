//! The descriptors and tasks that guests take. [`GuestMemory`](super::GuestMemory) counts them as it does
//! memory: it evicts paused guests to keep two reserves free, and starts no guest into the last one.

use roost_driver::{Allowance, HostHandles};

use crate::tuning::admission::{
    GUESTS_DESCRIPTORS_ONE_IN, LINUX_DESCRIPTORS, LINUX_TASKS, MIN_RESERVE_TASKS,
    PROBE_DESCRIPTORS, PROBE_TASKS, RESERVE_ONE_IN,
};

#[derive(Clone, Copy)]
pub(super) enum Handle {
    Descriptor,
    Task,
}

impl Handle {
    pub const ALL: [Self; 2] = [Self::Descriptor, Self::Task];

    pub fn plural(self) -> &'static str {
        match self {
            Self::Descriptor => "descriptors",
            Self::Task => "tasks",
        }
    }

    /// How many one guest is taken to have, until the next reading.
    pub fn per_guest(self, is_linux: bool) -> u64 {
        match (self, is_linux) {
            (Self::Descriptor, true) => LINUX_DESCRIPTORS,
            (Self::Descriptor, false) => PROBE_DESCRIPTORS,
            (Self::Task, true) => LINUX_TASKS,
            (Self::Task, false) => PROBE_TASKS,
        }
    }

    pub fn of(self, host: &mut HostHandles) -> &mut Allowance {
        match self {
            Self::Descriptor => &mut host.descriptors,
            Self::Task => &mut host.tasks,
        }
    }

    /// Whether a guest that takes so many, beside the `running` ones, has no room. Strangers' connections can use
    /// the reserve up, so guests are never refused the share of descriptors that those cannot take.
    pub fn refuses(self, host: Option<HostHandles>, running: u64, per_guest: u64) -> bool {
        let own_share = match (self, host) {
            (Self::Descriptor, Some(host)) => host.descriptors.total / GUESTS_DESCRIPTORS_ONE_IN,
            _ => 0,
        };
        self.shortfall(host, 1, per_guest) > 0 && (running + 1) * per_guest > own_share
    }

    /// How many are missing for so many `reserves` to be free, and `extra` beside them.
    pub fn shortfall(self, host: Option<HostHandles>, reserves: u64, extra: u64) -> u64 {
        let Some(mut host) = host else { return 0 };
        let Allowance { total, available } = *self.of(&mut host);
        let reserve = match self {
            Self::Descriptor => total / RESERVE_ONE_IN,
            Self::Task => (total / RESERVE_ONE_IN).max(MIN_RESERVE_TASKS),
        };
        (reserves * reserve + extra).saturating_sub(available)
    }
}
