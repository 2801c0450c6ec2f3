//! What saved memory depends on, and so which hosts can resume it.

use serde::{Deserialize, Serialize};

use crate::tuning::CLOCK_TOLERANCE;

/// What a Linux guest booted on, or what a host would boot one on. A probe's memory needs none.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Platform {
    /// QEMU's major and minor version. Its `microvm` promises nothing from one to the next.
    pub qemu: (u16, u16),
    /// Under KVM, a hash of the processor's model and features. An emulated processor is the same
    /// everywhere.
    pub kvm_processor: Option<[u8; 4]>,
    /// The rate of the time-stamp counter. Each host measures it, and it is rounded so that hosts
    /// which are alike say the same.
    pub counter_mhz: u16,
}

impl Platform {
    /// Whether the guest runs under KVM, or the host has it.
    pub fn has_kvm(&self) -> bool {
        self.kvm_processor.is_some()
    }

    /// Why memory that was saved on `self` cannot be resumed on `host`.
    pub fn conflict(&self, host: &Self) -> Option<Conflict> {
        let (saved_mhz, host_mhz) = (self.counter_mhz, host.counter_mhz);
        if self.has_kvm() && !host.has_kvm() {
            Some(Conflict::NoKvm)
        } else if self.qemu != host.qemu {
            Some(Conflict::Qemu(self.qemu, host.qemu))
        } else if self.has_kvm() && self.kvm_processor != host.kvm_processor {
            Some(Conflict::Processor)
        } else if saved_mhz.abs_diff(host_mhz) > host_mhz / CLOCK_TOLERANCE {
            Some(Conflict::Clock(saved_mhz, host_mhz))
        } else {
            None
        }
    }
}

/// Why a host cannot resume some memory. Of two values, the memory's comes first.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Conflict {
    /// The host emulates its guests.
    #[error("it was saved under KVM")]
    NoKvm,
    /// The host has another version of QEMU.
    #[error("it was saved by QEMU {}.{}, not {}.{}", .0.0, .0.1, .1.0, .1.1)]
    Qemu((u16, u16), (u16, u16)),
    /// The host has another model of processor, or other features.
    #[error("it was saved on another kind of processor")]
    Processor,
    /// The host's counter has another rate.
    #[error("it was saved on a processor of {0} MHz, not {1}")]
    Clock(u16, u16),
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn memory_moves_only_between_hosts_that_are_alike_where_it_matters() {
        let host = Platform { qemu: (10, 0), kvm_processor: Some([1; 4]), counter_mhz: 2300 };
        let emulated = Platform { kvm_processor: None, ..host };
        let fits = |saved: Platform| saved.conflict(&host).is_none();
        assert!(fits(Platform { counter_mhz: 2301, ..host }));
        assert!(fits(emulated));
        assert!(!fits(Platform { kvm_processor: Some([2; 4]), ..host }));
        assert!(!fits(Platform { counter_mhz: 2500, ..emulated }));
        assert!(!fits(Platform { qemu: (10, 1), ..emulated }));
        assert_eq!(host.conflict(&emulated), Some(Conflict::NoKvm));
    }
}
