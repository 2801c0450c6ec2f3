//! What is left after a crash, a restore or a fork.

use roost_harness::checker::Promise;
use roost_harness::history::{Content, FaultKind, Role};

use crate::script::{Script, tells_apart};

const MEMORY: &[(&str, u64)] = &[("memory", 16)];
const DISK: &[(&str, u64)] = &[("disk", 16)];
const OTHER_DISK: &[(&str, u64)] = &[("disk", 17)];
const VOLUME: &[(&str, u64)] = &[("volume", 0)];

fn sequential() -> Script {
    Script::new(Role::Sequential, false)
}

fn with_volume() -> Script {
    Script::new(Role::Sequential, true)
}

/// A lawful history with a little of everything.
pub fn eventful() -> Script {
    let mut s = with_volume();
    s.work(VOLUME);
    s.call("checkpoints");
    let saved = s.guest.clone();
    s.work(DISK);
    s.failed_work(OTHER_DISK, 502, true);
    s.crashes(s.booted(&s.guest));
    s.failed_work(MEMORY, 502, true);
    s.work(MEMORY);
    s.read_volume();
    s.call("restore");
    s.moves(saved);
    s.work(&[]);
    s.echo(s.epoch, true);
    (s.name, s.role) = ("n", Role::Other);
    s.create("n", None);
    let put = s.put("memory", 204);
    s.get("memory", [put, put]);
    s
}

#[test]
fn a_lawful_history_passes_and_is_counted() {
    let report = roost_harness::checker::check(&eventful().history);
    assert_eq!(report.broken(), [], "{report}");
    for promise in [Promise::VolumeDurable, Promise::DiskMoment, Promise::Restore] {
        assert_eq!(report.tested(promise), 1, "{report}");
    }
    assert_eq!(report.tested(Promise::DiskMinute), 0, "{report}");
}

#[test]
fn a_volume_write_may_be_lost_only_if_it_was_not_acknowledged() {
    tells_apart(Promise::VolumeDurable, |bad| {
        let mut s = with_volume();
        s.work(VOLUME);
        let older = s.volume;
        if bad {
            s.work(VOLUME);
        } else {
            s.failed_work(VOLUME, 502, true)
        }
        s.crashes(s.booted(&s.guest));
        s.volume = older;
        s.read_volume();
        s
    });
}

#[test]
fn a_stale_owners_write_does_not_land_on_a_newer_one() {
    tells_apart(Promise::VolumeDurable, |bad| {
        let mut s = with_volume();
        s.failed_work(VOLUME, 502, true);
        let stale = s.volume;
        s.crashes(s.booted(&s.guest));
        s.work(&[]);
        s.wait(12);
        s.work(if bad { VOLUME } else { MEMORY });
        s.volume = stale;
        s.read_volume();
        s
    });
}

#[test]
fn a_volume_goes_whole_to_its_next_machine() {
    for wrong in [Content::Zero, Content::Garbage] {
        tells_apart(Promise::VolumeDurable, |bad| {
            let mut s = with_volume();
            s.work(VOLUME);
            s.delete("m");
            s.create("next", Some("v"));
            (s.name, s.volume) = ("next", if bad { wrong } else { s.volume });
            s.read_volume();
            s
        });
    }
}

#[test]
fn a_root_disk_may_lack_its_last_write_but_not_only_an_earlier_one() {
    tells_apart(Promise::DiskMoment, |bad| {
        let mut s = sequential();
        s.work(DISK);
        s.work(OTHER_DISK);
        s.guest.pages.remove(if bad { &DISK[0] } else { &OTHER_DISK[0] });
        s.crashes(s.booted(&s.guest));
        s.work(&[]);
        s
    });
}

#[test]
fn a_root_disk_keeps_what_was_flushed() {
    for verb in ["flush", "suspend", "checkpoints"] {
        tells_apart(Promise::DiskFlushed, |bad| {
            let mut s = sequential();
            s.work(OTHER_DISK);
            let before = s.guest.clone();
            s.work(DISK);
            s.call(if bad { verb } else { "wake" });
            s.crashes(s.booted(&before));
            s.work(&[]);
            s
        });
    }
}

#[test]
fn a_root_disk_may_be_up_to_a_minute_older_than_the_last_answer() {
    tells_apart(Promise::DiskMinute, |bad| {
        let mut s = sequential();
        let before = s.guest.clone();
        s.work(DISK);
        s.wait(if bad { 61 } else { 58 });
        s.work(&[]);
        s.wait(30);
        s.crashes(s.booted(&before));
        s.work(&[]);
        s
    });
}

#[test]
fn a_suspended_machine_boots_only_if_a_disk_has_changed_since() {
    for change in [DISK, VOLUME] {
        tells_apart(Promise::MemoryResumed, |bad| {
            let mut s = with_volume();
            s.call("suspend");
            s.work(if bad { MEMORY } else { change });
            s.call("flush");
            s.crashes(s.booted(&s.guest));
            s.work(&[]);
            s
        });
    }
}

#[test]
fn a_volume_write_of_unknown_fate_allows_both_booting_and_resuming() {
    for boots in [false, true] {
        let mut s = with_volume();
        s.call("suspend");
        let saved = s.guest.clone();
        s.failed_work(VOLUME, 502, false);
        s.crashes(if boots { s.booted(&saved) } else { saved });
        s.work(&[]);
        assert_eq!(roost_harness::checker::check(&s.history).broken(), []);
    }
}

#[test]
fn memory_is_no_older_than_its_suspend() {
    tells_apart(Promise::MemoryResumed, |bad| {
        let mut s = sequential();
        let before = s.guest.clone();
        s.work(MEMORY);
        s.call(if bad { "suspend" } else { "flush" });
        s.crashes(before);
        s.work(&[]);
        s
    });
}

#[test]
fn memory_is_not_resumed_on_a_newer_root_disk() {
    tells_apart(Promise::MemoryWithDisks, |bad| {
        let mut s = sequential();
        s.call("suspend");
        let mut saved = s.guest.clone();
        s.work(DISK);
        if bad {
            saved.pages = s.guest.pages.clone();
        }
        s.crashes(saved);
        s.work(&[]);
        s
    });
}

#[test]
fn memory_is_not_resumed_on_a_newer_volume() {
    for restore in [false, true] {
        tells_apart(Promise::MemoryWithDisks, |bad| {
            let mut s = with_volume();
            s.work(VOLUME);
            s.call("checkpoints");
            let saved = s.guest.clone();
            s.work(if bad { VOLUME } else { MEMORY });
            if restore {
                s.call("restore");
                s.moves(saved);
            } else {
                s.crashes(saved);
            }
            s.work(&[]);
            s
        });
    }
}

#[test]
fn a_restore_brings_back_its_checkpoint() {
    tells_apart(Promise::Restore, |bad| {
        let mut s = sequential();
        s.call("checkpoints");
        let saved = s.guest.clone();
        s.work(DISK);
        s.call("restore");
        s.moves(if bad { s.guest.clone() } else { saved });
        s.work(&[]);
        s
    });
}

#[test]
fn a_fork_does_not_see_its_parents_later_writes() {
    tells_apart(Promise::Fork, |bad| {
        let mut s = sequential();
        s.work(DISK);
        s.call("fork");
        let forked = s.guest.clone();
        s.work(DISK);
        (s.name, s.guest) = ("child", if bad { s.guest.clone() } else { forked });
        s.work(&[]);
        s
    });
}

#[test]
fn a_fork_of_a_machine_with_a_volume_boots() {
    tells_apart(Promise::MemoryWithDisks, |bad| {
        let mut s = with_volume();
        s.work(DISK);
        s.call("fork");
        (s.name, s.guest) = ("child", if bad { s.guest.clone() } else { s.booted(&s.guest) });
        s.work(&[]);
        s
    });
}

#[test]
fn a_move_does_not_undo_a_suspend() {
    tells_apart(Promise::SuspendSleeps, |bad| {
        let mut s = sequential();
        s.call("suspend");
        s.moves(s.guest.clone());
        s.wait(1);
        s.wake = if bad { "none" } else { "cold" };
        s.work(&[]);
        s
    });
}

#[test]
fn after_a_suspend_the_guest_is_gone() {
    tells_apart(Promise::SuspendSleeps, |bad| {
        let mut s = sequential();
        s.call(if bad { "suspend" } else { "flush" });
        s.wake = "none";
        s.work(&[]);
        s
    });
}

#[test]
fn the_death_of_a_hosts_children_excuses_only_that_hosts_machines() {
    tells_apart(Promise::BackOnlyOnCrash, |bad| {
        let mut s = sequential();
        s.fault(FaultKind::KillGuest, if bad { "b" } else { "a" }, 0);
        s.moves(s.booted(&s.guest));
        s.work(&[]);
        s
    });
}

#[test]
fn a_replay_is_given_up_only_under_unknown_faults_and_the_report_says_so() {
    for (kind, given_up) in [(FaultKind::Unknown, &["m"][..]), (FaultKind::BucketDown, &[])] {
        let mut s = sequential();
        s.fault(kind, "a", 60);
        (0..4).for_each(|_| s.failed_work(MEMORY, 502, true));
        s.work(&[]);
        let report = roost_harness::checker::check(&s.history);
        assert_eq!(report.broken(), [], "{report}");
        assert_eq!(report.unreplayed, given_up);
    }
}

#[test]
fn a_long_run_of_failed_work_before_a_crash_still_gets_a_verdict() {
    tells_apart(Promise::DiskFlushed, |bad| {
        let mut s = sequential();
        (0..20).for_each(|_| _ = s.work(DISK));
        let unflushed = s.guest.clone();
        s.work(DISK);
        s.call("flush");
        s.fault(FaultKind::BucketDown, "a", 60);
        for writes in [DISK, MEMORY, OTHER_DISK].into_iter().cycle().take(9) {
            s.failed_work(writes, 502, true);
        }
        s.crashes(s.booted(if bad { &unflushed } else { &s.guest }));
        s.call("suspend");
        s.work(&[]);
        s
    });
}

#[test]
fn a_root_disk_goes_back_with_a_host_but_not_with_a_guest_alone() {
    tells_apart(Promise::DiskFlushed, |bad| {
        let mut s = sequential();
        let before = s.guest.clone();
        s.work(DISK);
        s.fault(if bad { FaultKind::KillGuest } else { FaultKind::Kill }, s.host, 0);
        s.epoch += 1;
        s.guest = s.booted(&before);
        s.work(&[]);
        s
    });
}

/// What the soak looks for: a pack that was collected too soon.
#[test]
fn memory_comes_back_whole_from_sleep_and_in_a_fork() {
    for (verb, name, promise) in
        [("suspend", "m", Promise::NothingLost), ("fork", "child", Promise::Fork)]
    {
        tells_apart(promise, |bad| {
            let mut s = sequential();
            s.work(MEMORY);
            s.call(verb);
            s.name = name;
            if bad {
                s.guest.pages.clear();
            }
            s.work(&[]);
            s
        });
    }
}
