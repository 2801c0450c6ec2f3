//! What a crash must leave of a Linux machine, whose flushes save its memory.

use roost_harness::checker::Promise;
use roost_harness::history::{FaultKind, Role};

use crate::script::*;

const DISK: &[(&str, u64)] = &[("disk", 16)];

/// A Linux machine that has written to its root disk.
fn linux(volume: Option<&str>) -> Script {
    let mut s = Script::empty(Role::Sequential);
    s.image = "base";
    s.create("m", volume);
    s.work(DISK);
    s
}

#[test]
fn a_machine_that_is_asleep_must_be_resumed() {
    tells_apart(Promise::MemoryResumed, |bad| {
        let mut s = linux(None);
        s.call("suspend");
        s.crashes(if bad { s.booted(&s.guest) } else { s.guest.clone() });
        s.work(&[]);
        s
    });
}

#[test]
fn a_running_machine_may_boot_only_if_its_volume_changed_or_a_fault_hindered_its_flushes() {
    for fault in [None, Some(FaultKind::KillGuest), Some(FaultKind::BucketDown)] {
        tells_apart(Promise::LinuxCrash, |bad| {
            let mut s = linux(Some("v"));
            s.call("flush");
            s.work(if bad || fault.is_some() { DISK } else { &[("volume", 0)] });
            fault.filter(|_| !bad).into_iter().for_each(|kind| s.fault(kind, "a", 0));
            s.crashes(s.booted(&s.guest));
            s.work(&[]);
            s
        });
    }
}

#[test]
fn resumed_memory_is_no_older_than_the_last_flush_nor_than_a_minute() {
    for is_flushed in [false, true] {
        tells_apart(Promise::LinuxCrash, |bad| {
            let mut s = linux(None);
            let earlier = s.guest.clone();
            s.work(&[("memory", 16)]);
            match (bad, is_flushed) {
                (true, true) => drop(s.call("flush")),
                (true, false) => s.wait(60),
                (false, _) => s.wait(55),
            }
            s.work(&[]);
            s.crashes(earlier);
            s.work(&[]);
            s
        });
    }
}
