//! The digests of machines with many clients at once, such as the reference load's. Memory is
//! rebuilt in the counter's order. A page that a request of unknown fate may have written is in
//! doubt until it is written again, and a digest over such a page proves nothing.

use std::collections::HashMap;

use super::counters::{Step, follows, steps};
use crate::checker::call::{Call, Effect, Op, Space};
use crate::checker::faults::Faults;
use crate::checker::history::Life;
use crate::checker::record::Role;
use crate::checker::{Promise, Report, Violation, probe};

/// The sum of a page's words; none if it is in doubt.
type Sum = Option<u64>;

#[derive(Default)]
struct Memory {
    sums: HashMap<u64, Sum>,
    /// How to go back: the counter that a change came with, the page, and what it held before.
    undo: Vec<(u64, u64, Sum)>,
}

impl Memory {
    fn set(&mut self, counter: u64, page: u64, sum: Sum) {
        let before = self.sums.insert(page, sum).unwrap_or(Some(0));
        self.undo.push((counter, page, before));
    }

    fn go_back(&mut self, counter: u64) {
        while let Some((_, page, before)) = self.undo.pop_if(|change| change.0 > counter) {
            self.sums.insert(page, before);
        }
    }

    /// Puts in doubt all that `unknown` write and all that was written after `counter`.
    fn doubt(&mut self, counter: u64, unknown: &[&Op<'_>]) {
        let replaced = self.undo.iter().rev().take_while(|change| change.0 > counter);
        let mut pages: Vec<_> = replaced.map(|change| change.1).collect();
        pages.extend(unknown.iter().flat_map(|op| op.writes(Space::Memory)).map(|(page, _)| page));
        for page in pages {
            self.set(counter.saturating_add(1), page, None);
        }
    }

    fn digest(&self, op: &Op<'_>) -> Option<String> {
        let runs = &op.work()?.read;
        if runs.is_empty() || runs.iter().any(|run| run.space != Space::Memory) {
            return None;
        }
        let pages = runs.iter().flat_map(|run| run.pages());
        let sums = pages.map(|page| self.sums.get(&page).copied().unwrap_or(Some(0)));
        Some(probe::digest(sums.collect::<Option<Vec<_>>>()?))
    }
}

pub(super) fn check(life: &Life<'_>, faults: &Faults<'_>, report: &mut Report) {
    let opaque = |op: &&Op<'_>| {
        matches!(op.call, Call::Restore { .. }) || op.exchange.request.method == "PUT"
    };
    if life.birth.exchange.role == Role::Witness || life.is_fork() || life.ops.iter().any(opaque) {
        return;
    }
    let unknown: Vec<_> = life.ops.iter().filter(|op| op.effect == Effect::Unknown).collect();
    let mut memory = Memory::default();
    let mut previous: Option<Step<'_>> = None;
    for step in steps(life) {
        let since_us = previous.map_or(0, |previous| previous.op.sent_us());
        let open =
            |op: &&Op<'_>| op.sent_us() <= step.op.done_us() && faults.deadline_us(op) >= since_us;
        let open = || unknown.iter().map(|op| **op).filter(open).collect::<Vec<_>>();
        let resumed = previous.filter(|previous| previous.reply.boot_id == step.reply.boot_id);
        let same_epoch = previous.is_some_and(|previous| previous.epoch == step.epoch);
        match resumed {
            Some(previous) if same_epoch && follows(previous, step) == Some(0) => {}
            Some(previous) if same_epoch => memory.doubt(previous.reply.counter, &open()),
            Some(previous) => {
                // Memory may have gone further back, and been brought here by unknown requests.
                let open = open();
                memory.go_back(step.found());
                let furthest = step.found().saturating_sub(open.len() as u64);
                memory.doubt(furthest.min(previous.reply.counter), &open);
            }
            None => {
                memory = Memory::default();
                if step.found() > 0 {
                    memory.doubt(0, &open());
                }
            }
        }
        if let Some(expected) = memory.digest(step.op) {
            let held = step.reply.digest.as_ref() == Some(&expected);
            let promise = if same_epoch { Promise::NothingLost } else { Promise::MemoryResumed };
            report.judge(promise, held, || {
                let ops: Vec<_> = previous.iter().chain([&step]).map(|step| step.op).collect();
                Violation::shown_by(format!("wrong bytes: the digest should be {expected}"), &ops)
            });
            if !held {
                return;
            }
        }
        for (page, seed) in step.op.writes(Space::Memory) {
            memory.set(step.reply.counter, page, Some(probe::page_sum(seed, page)));
        }
        previous = Some(step);
    }
}
