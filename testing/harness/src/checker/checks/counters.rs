//! The guest's counter puts the requests that it answered in the order that it handled them, however
//! many clients there were. Every step of the counter must be some request's doing, once.

use crate::checker::call::{Call, Effect, Op, Reply};
use crate::checker::faults::{Faults, LATE_RESTORE_US};
use crate::checker::history::Life;
use crate::checker::{Promise, Report, Violation};

/// An answer in which the guest told its counter.
#[derive(Clone, Copy)]
pub(super) struct Step<'h> {
    pub op: &'h Op<'h>,
    pub epoch: u64,
    pub reply: &'h Reply,
}

impl Step<'_> {
    /// The counter as this request found it.
    pub fn found(&self) -> u64 {
        self.reply.counter.saturating_sub(u64::from(self.op.work().is_some()))
    }
}

/// A machine's steps, in the order that its guests took them.
pub(super) fn steps<'h>(life: &Life<'h>) -> Vec<Step<'h>> {
    let step = |op: &&'h Op<'h>| Some(Step { op, epoch: op.epoch()?, reply: op.reply.as_ref()? });
    let mut steps: Vec<_> = life.ops.iter().filter_map(step).collect();
    steps.sort_by_key(|step| (step.epoch, step.reply.counter, step.found(), step.op.sent_us()));
    steps
}

pub(super) fn check(life: &Life<'_>, faults: &Faults<'_>, report: &mut Report) {
    let failed = life.ops.iter().copied().filter(|op| op.work().is_some() && !op.is_done());
    let mut ledger = Ledger { life, faults, unspent: failed.collect(), woke_us: 0 };
    let mut previous: Option<Step<'_>> = None;
    // Of the steps so far in this epoch, the one that was sent last.
    let mut newest: Option<Step<'_>> = None;
    for step in steps(life) {
        newest = newest.filter(|newest| newest.epoch == step.epoch);
        match previous {
            None if life.is_fork() => {}
            None => ledger.explain(life.birth, step, step.found(), report),
            Some(previous) if previous.epoch == step.epoch => ledger.within(previous, step, report),
            Some(previous) => ledger.across(previous, step, report),
        }
        if let Some(newest) = newest {
            check_order(newest, step, faults, report);
        }
        newest = newest.filter(|newest| newest.op.sent_us() > step.op.sent_us()).or(Some(step));
        if step.op.exchange.answer().is_some_and(|answer| answer.wake.as_deref() != Some("none")) {
            ledger.woke_us = step.op.sent_us();
        }
        previous = Some(step);
    }
}

/// The guest handled `first` before `second`.
fn check_order(first: Step<'_>, second: Step<'_>, faults: &Faults<'_>, report: &mut Report) {
    let ops = [second.op, first.op];
    if first.op.sent_us() > second.op.done_us() && first.found() < second.reply.counter {
        report.violated(Promise::NothingLost, Violation::shown_by("the counter fell", &ops));
    } else if second.op.work().is_some() {
        report.judge(
            Promise::Delivery,
            first.op.sent_us() <= faults.deadline_us(second.op),
            || Violation::shown_by("a request was handled after one sent over 10 s later", &ops),
        );
    }
}

struct Ledger<'a, 'h> {
    life: &'a Life<'h>,
    faults: &'a Faults<'h>,
    /// Failed requests that have not yet been needed to explain a step, in the order sent.
    unspent: Vec<&'h Op<'h>>,
    /// When the last request was sent that had to wait for a new guest.
    woke_us: u64,
}

impl<'h> Ledger<'_, 'h> {
    fn within(&mut self, previous: Step<'h>, step: Step<'h>, report: &mut Report) {
        let kept = follows(previous, step);
        report.judge(Promise::NothingLost, kept.is_some(), || {
            Violation::shown_by("memory went back within an epoch", &[previous.op, step.op])
        });
        if let Some(gap) = kept {
            self.explain(previous.op, step, gap, report);
        }
    }

    fn across(&mut self, previous: Step<'h>, step: Step<'h>, report: &mut Report) {
        let (from_us, to_us) = (previous.op.sent_us(), step.op.done_us());
        let restored = self.life.ops.iter().any(|op| {
            let lingers_us = if op.is_done() { 0 } else { LATE_RESTORE_US };
            matches!(op.call, Call::Restore { .. })
                && op.effect != Effect::Refused
                && op.sent_us() <= to_us
                && from_us <= op.done_us().saturating_add(lingers_us)
        });
        if restored {
            return;
        }
        if let Some(gap) = follows(previous, step) {
            report.held(Promise::BackOnlyOnCrash);
            return self.explain(previous.op, step, gap, report);
        }
        // An epoch that no client saw may have been on any host.
        let host = previous.op.host().filter(|_| step.epoch - previous.epoch == 1);
        let excused =
            self.faults.may_lose(self.life.name, host, self.woke_us, [previous.op, step.op]);
        report.judge(Promise::BackOnlyOnCrash, excused, || {
            let what = "memory went back, and nothing had been done to the guest or its host";
            Violation::shown_by(what, &[previous.op, step.op])
        });
    }

    /// Finds the requests that raised the counter by `gap` between `previous` and `step`. Taking
    /// the oldest that fits leaves the most for later gaps.
    fn explain(&mut self, previous: &Op<'_>, step: Step<'h>, gap: u64, report: &mut Report) {
        let faults = self.faults;
        let was_sent = |op: &Op<'_>| op.sent_us() <= step.op.done_us();
        let in_time = |op: &Op<'_>| faults.deadline_us(op) >= previous.sent_us();
        let mut missing = gap;
        self.unspent.retain(|op| {
            let fits = missing > 0 && op.effect == Effect::Unknown && was_sent(op) && in_time(op);
            missing -= u64::from(fits);
            !fits
        });
        if missing == 0 {
            report.held(Promise::AtMostOnce);
            let refused = |op: &&Op<'_>| op.effect == Effect::Refused && was_sent(op);
            let cleared = self.unspent.extract_if(.., |op| refused(&&**op) && !in_time(op));
            cleared.for_each(|_| report.held(Promise::RefusalNoEffect));
            return;
        }
        let suspect = |effect| self.unspent.iter().rfind(|op| op.effect == effect && was_sent(op));
        let refused = suspect(Effect::Refused).filter(|op| in_time(op));
        let (promise, suspect) = match (refused, suspect(Effect::Unknown)) {
            (Some(refused), _) => (Promise::RefusalNoEffect, *refused),
            (None, Some(late)) => (Promise::Delivery, *late),
            (None, None) => (Promise::AtMostOnce, step.op),
        };
        let what = format!("the counter rose by {missing} more than lawful deliveries explain");
        let mut ops = vec![previous, suspect, step.op];
        ops.dedup_by(|a, b| std::ptr::eq(a.exchange, b.exchange));
        report.violated(promise, Violation::shown_by(what, &ops));
    }
}

/// If `step` can have come after `previous` with nothing lost, the number of steps between them.
pub(super) fn follows(previous: Step<'_>, step: Step<'_>) -> Option<u64> {
    let same_boot = previous.reply.boot_id == step.reply.boot_id;
    step.found().checked_sub(previous.reply.counter).filter(|_| same_boot)
}
