//! Each answer by itself: its form, whom it came from, and how long it took.

use std::collections::BTreeMap;

use crate::checker::call::{Call, Op};
use crate::checker::faults::{BOUND_US, Faults, TRANSIT_US};
use crate::checker::index::Index;
use crate::checker::{Promise, Report, Violation};
use crate::history::{Answer, Outcome};

pub(super) fn check(index: &Index<'_>, report: &mut Report) {
    let mut addresses = BTreeMap::new();
    let mut first_answers = BTreeMap::new();
    let mut boots = BTreeMap::new();
    for op in &index.ops {
        check_time(op, &index.faults, report);
        let Some(answer) = op.exchange.answer() else { continue };
        check_answer(op, report);
        if op.exchange.request.anonymous {
            report.judge(Promise::Private, answer.status == 401, || {
                Violation::shown_by("a request without a token did not get 401", &[op])
            });
        }
        if index.roomy && op.claims().is_some() {
            report.judge(Promise::Slots, answer.status != 507, || {
                Violation::shown_by("every host has a free slot", &[op])
            });
        }
        if let Some(reply) = &op.reply {
            let first: &Op<'_> = boots.entry(&reply.boot_id).or_insert(op);
            if answer.wake.as_deref() == Some("boot") {
                report.judge(Promise::WakeHeader, first.done_us() >= op.sent_us(), || {
                    Violation::shown_by("that boot was over before it was sent", &[first, op])
                });
            }
        }
        if op.is_done() && matches!(op.call, Call::Create { .. } | Call::Status) {
            let first: &Op<'_> = addresses.entry(&op.machine).or_insert(op);
            report.judge(Promise::Address, first.json()["address"] == op.json()["address"], || {
                Violation::shown_by("the address changed", &[first, op])
            });
        }
        if let Some(key) = &op.exchange.request.key {
            check_repeat(op, first_answers.entry(key).or_default(), report);
        }
    }
}

/// Checks that an answer has the documented form, and comes from the machine that was asked.
pub(crate) fn check_answer(op: &Op<'_>, report: &mut Report) {
    let Some(answer) = op.exchange.answer() else { return };
    let flaw = flaw(op, answer);
    report.judge(Promise::AnswerShape, flaw.is_none(), || {
        Violation::shown_by(flaw.unwrap_or_default(), &[op])
    });
    if let Some(reply) = &op.reply {
        report.judge(Promise::Address, Some(&reply.name) == op.machine.as_ref(), || {
            Violation::shown_by("another machine answered", &[op])
        });
    }
}

/// Clients in a trial repeat a key only while what it made exists.
fn check_repeat<'h>(op: &'h Op<'h>, first: &mut Option<&'h Op<'h>>, report: &mut Report) {
    match *first {
        None => *first = Some(op).filter(|op| op.is_done()),
        Some(_) if matches!(op.exchange.status(), Some(502 | 503)) => {}
        Some(first) => {
            let same = first.exchange.status() == op.exchange.status() && first.json() == op.json();
            report.judge(Promise::Idempotency, same, || {
                Violation::shown_by("a repeated key got another answer", &[first, op])
            });
        }
    }
}

fn flaw(op: &Op<'_>, answer: &Answer) -> Option<&'static str> {
    if answer.error.is_some() || answer.status >= 400 && answer.host.is_none() {
        return error_flaw(op, answer);
    }
    if !op.is_to_guest() {
        use Call::{Checkpoint, Flush, Restore, Status, Suspend, Wake};
        let on_machine =
            matches!(op.call, Status | Suspend | Wake | Flush | Checkpoint | Restore { .. });
        return (on_machine && answer.epoch.is_none()).then_some("Roost-Epoch is missing");
    }
    if answer.host.is_none() || answer.epoch.is_none() || answer.timing.is_none() {
        Some("Roost-Host, Roost-Epoch or Server-Timing is missing")
    } else if !matches!(answer.wake.as_deref(), Some("none" | "hot" | "warm" | "cold" | "boot")) {
        Some("Roost-Wake is missing or unknown")
    } else if op.is_done() && matches!(op.call, Call::Look | Call::Work(_)) && op.reply.is_none() {
        Some("the guest's answer cannot be read")
    } else {
        None
    }
}

fn error_flaw(op: &Op<'_>, answer: &Answer) -> Option<&'static str> {
    let error = &op.json()["error"];
    let retryable = matches!(answer.status, 502 | 503);
    let retry_after_s = answer.retry_after.as_ref().and_then(|text| text.parse::<u64>().ok());
    if !matches!(answer.status, 400 | 401 | 403 | 404 | 409 | 413 | 422 | 502 | 503 | 507) {
        Some("the status is not one of Roost's")
    } else if answer.error.is_none() || error["code"].as_str() != answer.error.as_deref() {
        Some("Roost-Error and the body's code are missing or differ")
    } else if !error["message"].is_string() || !error["retryable"].is_boolean() {
        Some("the error's body lacks a field")
    } else if answer.status != 507 && error["retryable"] != retryable {
        Some("`retryable` does not go with the status")
    } else if retryable && retry_after_s.is_none_or(|seconds| seconds > 2) {
        Some("Retry-After is missing or above 2 s")
    } else {
        None
    }
}

fn check_time(op: &Op<'_>, faults: &Faults<'_>, report: &mut Report) {
    let in_time = op.exchange.wait_us() <= BOUND_US + TRANSIT_US;
    match op.exchange.outcome {
        Outcome::Answered(_) => {}
        Outcome::Lost(_) if !in_time => {}
        Outcome::Lost(_) | Outcome::NotSent(_) => return,
    }
    if in_time || op.done_us() > faults.answer_due_us(op) {
        report.judge(Promise::AnswerInTime, in_time, || {
            Violation::shown_by("no answer within 10 s", &[op])
        });
    }
}
