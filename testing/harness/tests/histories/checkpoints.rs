//! What is said to be saved: checkpoints, restores, and a status of `asleep`.

use roost_harness::checker::Promise;
use roost_harness::history::{FaultKind, Role};
use serde_json::json;

use crate::script::{Script, error, tells_apart};

fn with_a_checkpoint() -> Script {
    let mut s = Script::new(Role::Sequential, false);
    s.call("checkpoints");
    s
}

fn delete_checkpoint(s: &mut Script, status: u16) {
    let delete = s.api("DELETE /v1/machines/m/checkpoints/c", json!({}), json!({}));
    if status >= 400 {
        delete.outcome = error(status);
    }
}

fn list(s: &mut Script, ids: &[&str]) {
    let checkpoints: Vec<_> = ids.iter().map(|id| json!({"id": id})).collect();
    s.api("GET /v1/machines/m/checkpoints", json!({}), json!({"checkpoints": checkpoints}));
}

fn status(s: &mut Script, state: &str, epoch: u64) {
    let machine = json!({"address": "m.localhost", "state": state, "epoch": epoch});
    s.api("GET /v1/machines/m", json!({}), machine);
}

#[test]
fn a_checkpoint_is_missed_only_after_a_delete_that_may_have_happened() {
    for by_restore in [false, true] {
        tells_apart(Promise::CheckpointKept, |bad| {
            let mut s = with_a_checkpoint();
            delete_checkpoint(&mut s, if bad { 503 } else { 502 });
            if by_restore {
                s.call("restore").outcome = error(404);
            } else {
                list(&mut s, &[]);
            }
            s
        });
    }
}

#[test]
fn a_deleted_checkpoint_is_listed_no_more() {
    tells_apart(Promise::CheckpointKept, |bad| {
        let mut s = with_a_checkpoint();
        delete_checkpoint(&mut s, if bad { 204 } else { 502 });
        list(&mut s, &["c"]);
        s
    });
}

#[test]
fn only_other_hosts_may_show_the_epoch_before_a_restore() {
    tells_apart(Promise::OwnWrites, |bad| {
        let mut s = with_a_checkpoint();
        s.epoch = 2;
        s.call("restore");
        s.via = if bad { "entry" } else { "other" };
        status(&mut s, "orphaned", 1);
        s
    });
}

#[test]
fn a_machine_that_was_said_to_be_asleep_loses_nothing_in_a_crash() {
    let faults = [None, Some(FaultKind::KillGuest), Some(FaultKind::BucketCut)];
    for (lawful_state, fault) in ["running", "running", "unknown"].into_iter().zip(faults) {
        tells_apart(Promise::DiskFlushed, |bad| {
            let mut s = Script::new(Role::Sequential, false);
            let before = s.guest.clone();
            s.work(&[("disk", 16)]);
            if let Some(fault) = fault {
                s.fault(fault, s.host, 0);
            }
            status(&mut s, if bad { "asleep" } else { lawful_state }, 1);
            s.crashes(s.booted(&before));
            s.work(&[]);
            s
        });
    }
}

#[test]
fn a_partition_between_hosts_excuses_no_lost_state() {
    tells_apart(Promise::BackOnlyOnCrash, |bad| {
        let mut s = Script::new(Role::Sequential, false);
        let before = s.guest.clone();
        s.work(&[("disk", 16)]);
        s.fault(if bad { FaultKind::Partition } else { FaultKind::BucketCut }, s.host, 0);
        s.moves(s.booted(&before));
        s.work(&[]);
        s
    });
}

#[test]
fn a_running_machine_whose_owner_is_cut_off_is_not_asleep() {
    tells_apart(Promise::SuspendSleeps, |bad| {
        let mut s = Script::new(Role::Sequential, false);
        s.work(&[]);
        s.fault(FaultKind::Partition, s.host, 5);
        status(&mut s, if bad { "asleep" } else { "unknown" }, 1);
        s.wake = "none";
        s.work(&[]);
        s
    });
}

#[test]
fn a_paused_guest_is_not_thawed_in_a_later_epoch() {
    tells_apart(Promise::SuspendSleeps, |bad| {
        let mut s = Script::new(Role::Sequential, false);
        s.work(&[]);
        status(&mut s, "paused", 1);
        s.fault(FaultKind::Pause, s.host, 5);
        s.wait(6);
        (s.epoch, s.wake) = (2, if bad { "hot" } else { "warm" });
        s.work(&[]);
        s
    });
}
