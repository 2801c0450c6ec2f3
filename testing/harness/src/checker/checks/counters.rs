//! Puts one machine's answers in the order that its guests gave them, and checks each against the
//! one before.
//!
//! Requests overlap, so their answers arrive in any order. But each answer carries an epoch and the
//! guest's counter, which give the true order however many clients there were. Every step of the
//! counter must be the doing of one request, and no request may take two steps. This holds for any
//! guest that answers with a boot id and a counter.

use std::collections::BTreeMap;

use super::contents::Contents;
use super::failed::Failed;
use crate::checker::call::{Call, Effect, Op, Reply, Work};
use crate::checker::faults::LATE_RESTORE_US;
use crate::checker::report::{Evidence, Rollback};
use crate::checker::{Promise, Report, Violation};

/// An answer in which the guest told its counter.
#[derive(Clone)]
pub(crate) struct Step {
    pub request: Sent,
    /// None if it is the parent's last answer, as a fork has inherited it.
    pub epoch: Option<u64>,
    pub host: Option<String>,
    /// Whether the request had to wait for a new guest.
    pub woke: bool,
    pub reply: Reply,
    /// The counter as this request found it.
    pub found: u64,
}

/// A request to the guest, whatever became of it.
#[derive(Clone)]
pub(crate) struct Sent {
    pub evidence: Evidence,
    /// The latest that it may reach the guest.
    pub deadline_us: u64,
    /// What it reads and writes; none if it does not step the counter.
    pub work: Option<Work>,
}

#[derive(Clone)]
enum Event {
    Answer(Box<Step>),
    /// An acknowledged suspend, with the epoch that it saved.
    Suspend(u64),
}

/// An event's epoch, the counter after and before it, when it was sent, and a serial number.
type Position = (u64, u64, u64, u64, u64);

/// The checker of one machine. [`Self::push`] takes operations in the order that they ended, and
/// [`Self::advance`] checks those whose place in the order is certain, and forgets them.
#[derive(Clone, Default)]
pub(crate) struct Counters {
    name: String,
    /// Events that wait for their turn, each with the time that it ended.
    queue: BTreeMap<Position, (u64, Event)>,
    pushed: u64,
    /// One is dropped once it is too late for it to reach the guest.
    failed: Failed,
    /// The spans of time in which a restore may have happened.
    restores: Vec<(u64, u64)>,
    /// The last answer that was checked. A fork's is at first its parent's.
    previous: Option<Step>,
    /// Of the answers so far in this epoch, the one that was sent last, and the counter it found.
    newest: Option<(Evidence, u64)>,
    /// When the last request was sent that had to wait for a new guest.
    woke_us: u64,
    /// Whether the machine began as a copy of a state that this checker has not seen.
    origin_is_unknown: bool,
    /// None if the machine's pages are another check's business.
    pub contents: Option<Contents>,
}

impl Counters {
    pub fn new(name: &str, origin_is_unknown: bool, contents: Option<Contents>) -> Self {
        Self { name: name.to_owned(), origin_is_unknown, contents, ..Self::default() }
    }

    /// The checker of a fork that was made while this machine had no request in flight.
    pub fn fork(&mut self, name: &str) -> Self {
        assert!(self.queue.is_empty(), "{} was forked with answers still unchecked", self.name);
        let previous = self.previous.clone().map(|step| Step { epoch: None, ..step });
        let counter = previous.as_ref().map_or(0, |step| step.reply.counter);
        let contents = self.contents.as_mut().map(|contents| contents.fork(counter));
        Self { previous, ..Self::new(name, self.origin_is_unknown, contents) }
    }

    pub fn push(&mut self, op: &Op<'_>, deadline_us: u64) {
        let (sent_us, done_us) = (op.sent_us(), op.done_us());
        let request = || Sent { evidence: op.into(), deadline_us, work: op.work().cloned() };
        self.pushed += 1;
        match (&op.call, op.epoch(), &op.reply) {
            (_, Some(epoch), Some(reply)) => {
                let found = reply.counter.saturating_sub(op.work().is_some().into());
                let (host, reply) = (op.host().map(str::to_owned), reply.clone());
                let position = (epoch, reply.counter, found, sent_us, self.pushed);
                let step = Step {
                    request: request(),
                    epoch: Some(epoch),
                    host,
                    woke: op.woke(),
                    reply,
                    found,
                };
                self.queue.insert(position, (done_us, Event::Answer(step.into())));
            }
            (Call::Work(_), ..) => {
                let (request, was_refused) = (request(), op.effect == Effect::Refused);
                if let Some(contents) = self.contents.as_mut().filter(|_| !was_refused) {
                    contents.may_be_written(&request);
                }
                self.failed.add(self.pushed, request, was_refused);
            }
            (Call::Suspend, Some(epoch), _) => {
                // It saved at least every answer that had come before it was sent.
                let saved = self.queue.iter().rfind(|(_, event)| event.0 < sent_us);
                let (a, b, c, d, _) = saved.map(|(position, _)| *position).unwrap_or_default();
                self.queue.insert((a, b, c, d, self.pushed), (done_us, Event::Suspend(epoch)));
            }
            (Call::Restore { .. }, ..) if op.effect != Effect::Refused => {
                let lingers_us = if op.is_done() { 0 } else { LATE_RESTORE_US };
                self.restores.push((sent_us, done_us.saturating_add(lingers_us)));
            }
            _ => {}
        }
    }

    /// Checks the events that nothing can still come before. Every request that was sent up to
    /// `pushed_until_us` must have been pushed.
    pub fn advance(&mut self, pushed_until_us: u64, report: &mut Report) {
        while let Some(first) = self.queue.first_entry().filter(|it| it.get().0 <= pushed_until_us)
        {
            match (first.remove().1, &self.previous, &mut self.contents) {
                (Event::Answer(step), ..) => self.check(*step, report),
                (Event::Suspend(epoch), Some(last), Some(contents))
                    if last.epoch == Some(epoch) =>
                {
                    contents.suspended(last.reply.counter);
                }
                (Event::Suspend(_), ..) => {}
            }
        }
    }

    fn check(&mut self, mut step: Step, report: &mut Report) {
        let (previous, violations) = (self.previous.take(), report.violations());
        let previous = previous.as_ref();
        if let Some(previous) = previous {
            self.expire(previous.request.evidence.sent_us, report);
        }
        if step.request.work.is_some() && step.reply.counter == 0 {
            let violation =
                Violation::citing("work left the counter at 0", [&step.request.evidence]);
            report.violated(Promise::NothingLost, violation);
        }
        match previous {
            None if self.origin_is_unknown => {}
            None => self.explain(None, &step, step.found, report),
            Some(previous) if previous.epoch == step.epoch => self.within(previous, &step, report),
            Some(previous) => self.across(previous, &step, report),
        }
        self.check_order(&step, report);
        let is_decided = (self.contents.as_mut())
            .is_none_or(|contents| contents.check(previous, &step, &self.failed, report));
        if report.violations() == violations {
            *(if is_decided { &mut report.right } else { &mut report.undecided }) += 1;
        }
        if step.woke {
            self.woke_us = step.request.evidence.sent_us;
        }
        step.request.work = None;
        self.previous = Some(step);
    }

    /// Drops the failed requests that cannot reach the guest after one that was sent at `sent_us`.
    fn expire(&mut self, sent_us: u64, report: &mut Report) {
        while let Some((request, was_refused)) = self.failed.expire_one(sent_us) {
            if was_refused {
                report.held(Promise::RefusalNoEffect);
            } else if let Some(contents) = &mut self.contents {
                contents.may_no_longer_be_written(&request);
            }
        }
    }

    fn within(&mut self, previous: &Step, step: &Step, report: &mut Report) {
        let gap = step.gap_after(previous);
        report.judge(Promise::NothingLost, gap.is_some(), || {
            step.violation("memory went back within an epoch", Some(previous))
        });
        if let Some(gap) = gap {
            self.explain(Some(previous), step, gap, report);
        }
    }

    fn across(&mut self, previous: &Step, step: &Step, report: &mut Report) {
        self.newest = None;
        let (from_us, to_us) = (previous.request.evidence.sent_us, step.request.evidence.done_us);
        if self.restores.iter().any(|restore| restore.0 <= to_us && from_us <= restore.1) {
            return;
        }
        let gap = step.gap_after(previous);
        if previous.epoch.is_some() {
            report.new_epochs += 1;
            match gap {
                Some(_) => report.held(Promise::BackOnlyOnCrash),
                None => report.rollbacks.push(self.rollback(previous, step)),
            }
        }
        // A new boot counts from 0.
        if let Some(gap) = gap.or((!step.has_boot_of(previous)).then_some(step.found)) {
            self.explain(Some(previous), step, gap, report);
        }
    }

    fn rollback(&self, previous: &Step, step: &Step) -> Rollback {
        let what = "memory went back, and nothing had been done to the guest or its host";
        let skipped_an_epoch = step.epoch > previous.epoch.map(|it| it.saturating_add(1));
        Rollback {
            machine: self.name.clone(),
            host: previous.host.clone().unwrap_or_default(),
            skipped_an_epoch,
            has_stayed: !skipped_an_epoch && step.host == previous.host,
            woke_us: self.woke_us,
            from_us: previous.request.evidence.sent_us,
            violation: step.violation(what, Some(previous)),
        }
    }

    /// Compares the order in which the guest took requests with the order in which they were sent.
    fn check_order(&mut self, step: &Step, report: &mut Report) {
        let Sent { evidence, deadline_us, work } = &step.request;
        if let Some((first, found)) = &self.newest {
            if first.sent_us > evidence.done_us && *found < step.reply.counter {
                let violation = Violation::citing("the counter fell", [evidence, first]);
                report.violated(Promise::NothingLost, violation);
            } else if work.is_some() {
                report.judge(Promise::Delivery, first.sent_us <= *deadline_us, || {
                    let what = "a request was handled after one sent over 10 s later";
                    Violation::citing(what, [evidence, first])
                });
            }
        }
        if self.newest.as_ref().is_none_or(|(first, _)| first.sent_us <= evidence.sent_us) {
            self.newest = Some((evidence.clone(), step.found));
        }
    }

    /// Finds the requests that raised the counter by `gap` between `previous` and `step`.
    fn explain(&mut self, previous: Option<&Step>, step: &Step, gap: u64, report: &mut Report) {
        let mut missing = gap;
        while missing > 0 && self.failed.spend_one(step.request.evidence.done_us) {
            missing -= 1;
        }
        if missing == 0 {
            return report.held(Promise::AtMostOnce);
        }
        let (promise, violation) = self.accuse(previous, step, missing);
        report.violated(promise, violation);
    }

    /// Names the failed requests that may have taken the `missing` steps, and the promise that the
    /// likeliest of them would have broken.
    fn accuse(&self, previous: Option<&Step>, step: &Step, missing: u64) -> (Promise, Violation) {
        let [refused, late, spent] = self.failed.suspects(step.request.evidence.done_us);
        let promise = match (refused.is_empty(), late.is_empty()) {
            (false, _) => Promise::RefusalNoEffect,
            (true, false) => Promise::Delivery,
            (true, true) => Promise::AtMostOnce,
        };
        let what = format!("the counter rose by {missing} more than lawful deliveries explain");
        let violation = (step.violation(what, previous))
            .and("these were refused:", refused)
            .and("these were too late to explain it:", late)
            .and("these were in time, but each explains another step:", spent);
        (promise, violation)
    }
}

impl Step {
    pub fn has_boot_of(&self, previous: &Self) -> bool {
        self.reply.boot_id == previous.reply.boot_id
    }

    /// If this can have come after `previous` with nothing lost, the number of steps between them.
    pub fn gap_after(&self, previous: &Self) -> Option<u64> {
        self.found.checked_sub(previous.reply.counter).filter(|_| self.has_boot_of(previous))
    }

    pub fn violation(&self, what: impl std::fmt::Display, previous: Option<&Self>) -> Violation {
        Violation::citing(what, previous.into_iter().chain([self]).map(|it| &it.request.evidence))
    }
}
