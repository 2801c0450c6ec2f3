//! Epochs, counters and time, on machines that may have many clients.

use roost_harness::checker::Promise;
use roost_harness::history::{FaultKind, Outcome, Role, SECOND_US};

use crate::script::{Script, error, tells_apart};

const MEMORY: &[(&str, u64)] = &[("memory", 16)];

fn machine() -> Script {
    Script::new(Role::Load, false)
}

#[test]
fn two_hosts_need_two_epochs() {
    tells_apart(Promise::OneHost, |bad| {
        let mut s = machine();
        s.moves(s.guest.clone());
        s.epoch -= u64::from(bad);
        s.work(&[]);
        s
    });
}

#[test]
fn an_old_epoch_may_answer_only_what_was_already_on_its_way() {
    tells_apart(Promise::EpochOrder, |bad| {
        let mut s = machine();
        let old = s.guest.clone();
        s.crashes(s.booted(&old));
        let overlapping_us = s.work(&[]).sent_us;
        (s.host, s.epoch, s.guest) = ("a", 1, old);
        let late = s.work(&[]);
        late.sent_us = if bad { late.sent_us } else { overlapping_us };
        s
    });
}

#[test]
fn a_reused_name_goes_on_to_a_higher_epoch() {
    tells_apart(Promise::EpochOrder, |bad| {
        let mut s = machine();
        s.delete("m");
        s.create("m", None);
        (s.epoch, s.guest) = (if bad { 1 } else { 2 }, s.booted(&s.guest));
        s.work(&[]);
        s
    });
}

#[test]
fn even_a_crash_loses_memory_only_with_a_new_epoch() {
    tells_apart(Promise::NothingLost, |bad| {
        let mut s = machine();
        s.fault(FaultKind::Kill, "a", 0);
        (s.epoch, s.guest) = (if bad { 1 } else { 2 }, s.booted(&s.guest));
        s.work(&[]);
        s
    });
}

#[test]
fn answers_may_cross_only_if_their_requests_overlap() {
    tells_apart(Promise::NothingLost, |bad| {
        let mut s = machine();
        let first = s.work(&[]).clone();
        s.wait(1);
        let second = s.work(&[]);
        (second.sent_us, second.done_us) =
            (first.sent_us - 9, first.sent_us + 9 - 10 * u64::from(bad));
        s
    });
}

#[test]
fn a_page_holds_its_last_write_or_one_of_unknown_fate() {
    tells_apart(Promise::NothingLost, |bad| {
        let mut s = machine();
        s.work(MEMORY);
        if bad {
            s.guest.pages.clear();
        } else {
            s.failed_work(MEMORY, 502, true);
        }
        s.work(&[]);
        s
    });
}

#[test]
fn only_a_crash_of_its_own_host_excuses_going_back() {
    use FaultKind::{BucketDown, Drain, Kill, Terminate};
    for (kind, host) in [(Terminate, "a"), (Drain, "a"), (BucketDown, "a"), (Kill, "c")] {
        tells_apart(Promise::BackOnlyOnCrash, |bad| {
            let mut s = machine();
            let saved = s.guest.clone();
            s.work(MEMORY);
            if bad {
                s.fault(kind, host, 0)
            } else {
                s.fault(Kill, "a", 0)
            }
            s.moves(saved);
            s.work(&[]);
            s
        });
    }
}

#[test]
fn a_lost_lease_excuses_going_back_only_if_another_host_claimed_the_machine() {
    for kind in [FaultKind::Pause, FaultKind::BucketCut] {
        tells_apart(Promise::BackOnlyOnCrash, |bad| {
            let mut s = machine();
            let saved = s.guest.clone();
            s.work(MEMORY);
            s.fault(kind, "a", 0);
            s.moves(saved);
            s.host = if bad { "a" } else { "b" };
            s.work(&[]);
            s
        });
    }
}

#[test]
fn a_guest_that_is_kept_in_a_new_epoch_has_not_been_saved_by_that() {
    let mut s = Script::new(Role::Sequential, true);
    let saved = s.booted(&s.guest);
    s.work(&[("memory", 16), ("disk", 16), ("volume", 0)]);
    s.fault(FaultKind::Pause, "a", 0);
    (s.epoch, s.wake) = (2, "none");
    s.work(&[]);
    s.crashes(saved);
    s.work(&[]);
    let report = roost_harness::checker::check(&s.history);
    assert_eq!(report.broken(), [], "{report}");
}

#[test]
fn damage_to_a_cache_excuses_only_the_guests_that_were_there() {
    tells_apart(Promise::BackOnlyOnCrash, |bad| {
        let mut s = machine();
        s.fault(FaultKind::Cache, "a", 0);
        s.wait(30);
        s.wake = if bad { "warm" } else { "none" };
        s.work(&[]);
        s.moves(s.booted(&s.guest));
        s.work(&[]);
        s
    });
}

#[test]
fn a_request_of_unknown_fate_explains_one_step_and_not_two() {
    tells_apart(Promise::AtMostOnce, |bad| {
        let mut s = machine();
        s.failed_work(&[], 502, true);
        s.work(&[]);
        s.guest.counter += u64::from(bad);
        s.work(&[]);
        s
    });
}

#[test]
fn a_502_may_have_had_effect_and_a_503_may_not() {
    tells_apart(Promise::RefusalNoEffect, |bad| {
        let mut s = machine();
        s.failed_work(&[], if bad { 503 } else { 502 }, true);
        s.work(&[]);
        s
    });
}

#[test]
fn a_lost_request_arrives_late_only_through_a_host_that_was_stopped() {
    tells_apart(Promise::Delivery, |bad| {
        let mut s = machine();
        s.fault(FaultKind::Pause, if bad { "other" } else { "entry" }, 8);
        s.failed_work(&[], 502, false);
        s.wait(12);
        s.work(&[]);
        s.guest.counter += 1;
        s.work(&[]);
        s
    });
}

#[test]
fn a_partition_excuses_a_slow_request_but_not_a_slow_call() {
    tells_apart(Promise::AnswerInTime, |bad| {
        let mut s = machine();
        s.fault(FaultKind::Partition, "a", 20);
        let slow = if bad { s.call("suspend") } else { s.work(&[]) };
        slow.done_us += 12 * SECOND_US;
        slow.outcome = Outcome::Lost("timed out".into());
        s
    });
}

#[test]
fn a_fault_excuses_a_wait_only_until_ten_seconds_after_it_is_over() {
    for (kind, is_save) in
        [(FaultKind::Partition, false), (FaultKind::Pause, false), (FaultKind::BucketSlow, true)]
    {
        tells_apart(Promise::AnswerInTime, |bad| {
            let mut s = machine();
            s.fault(kind, "a", 5);
            let slow = if is_save { s.call("suspend") } else { s.work(&[]) };
            slow.done_us += if bad { 17 } else { 13 } * SECOND_US;
            slow.outcome = Outcome::Lost("timed out".into());
            s
        });
    }
}

#[test]
fn a_sigterm_in_an_outage_does_not_excuse_going_back() {
    tells_apart(Promise::BackOnlyOnCrash, |bad| {
        let mut s = machine();
        let saved = s.guest.clone();
        s.work(MEMORY);
        s.fault(FaultKind::BucketDown, "a", 0);
        s.fault(if bad { FaultKind::Terminate } else { FaultKind::Kill }, "a", 0);
        s.moves(saved);
        s.work(&[]);
        s
    });
}

#[test]
fn a_stopped_guest_excuses_only_its_own_slow_requests() {
    tells_apart(Promise::AnswerInTime, |bad| {
        let mut s = machine();
        s.fault(FaultKind::StopGuest, "a", 20);
        s.history.faults[0].machine = Some(if bad { "another" } else { s.name }.into());
        let slow = s.work(&[]);
        slow.done_us += 12 * SECOND_US;
        slow.outcome = Outcome::Lost("timed out".into());
        s
    });
}

#[test]
fn a_dead_hosts_machine_may_be_refused_for_ten_seconds() {
    tells_apart(Promise::Failover, |bad| {
        let mut s = machine();
        s.crashes(s.booted(&s.guest));
        for _ in 0..if bad { 12 } else { 8 } {
            s.work(&[]).outcome = error(503);
            s.guest.counter = 0;
        }
        s.work(&[]);
        s
    });
}

#[test]
fn a_refusal_that_the_next_fault_explains_is_no_slow_failover() {
    tells_apart(Promise::Failover, |bad| {
        let mut s = machine();
        s.crashes(s.booted(&s.guest));
        s.list(&[s.name]);
        s.wait(10);
        if !bad {
            s.fault(FaultKind::BucketDown, "a", 1);
        }
        s.failed_work(&[], 503, false);
        s.wait(2);
        s.work(&[]);
        s
    });
}

#[test]
fn a_refusal_after_the_machine_has_answered_again_is_no_slow_failover() {
    tells_apart(Promise::Failover, |bad| {
        let mut s = machine();
        s.crashes(s.booted(&s.guest));
        s.list(&[s.name]);
        s.now_us += 9_250_000;
        if !bad {
            s.work(&[]);
        }
        s.failed_work(&[], 503, false);
        s.wait(2);
        s.work(&[]);
        s
    });
}

#[test]
fn the_ten_seconds_count_only_while_a_host_is_up() {
    tells_apart(Promise::Failover, |bad| {
        let mut s = machine();
        s.crashes(s.booted(&s.guest));
        for second in 0..12 {
            let down = !bad && second < 6;
            s.work(&[]).outcome =
                if down { Outcome::NotSent("refused".into()) } else { error(503) };
            s.guest.counter = 0;
        }
        s.work(&[]);
        s
    });
}

#[test]
fn an_address_reaches_its_own_machine() {
    tells_apart(Promise::Address, |bad| {
        let mut s = machine();
        s.name = if bad { "other" } else { "m" };
        s.work(&[]).request.machine = Some("m".into());
        s
    });
}

#[test]
fn an_answer_says_boot_only_if_it_waited_for_one() {
    tells_apart(Promise::WakeHeader, |bad| {
        let mut s = Script::new(Role::Other, false);
        s.crashes(if bad { s.guest.clone() } else { s.booted(&s.guest) });
        s.wake = "boot";
        s.work(&[]);
        s
    });
}
