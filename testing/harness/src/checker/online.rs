//! The checks of one machine, made while it is under load.

use std::collections::BTreeSet;

use super::call::{Effect, Op};
use super::checks::{Contents, Counters, Epochs, check_answer};
use super::faults::deadline_by_arrival_us;
use super::{Promise, Report, Violation};
use crate::history::Exchange;

/// Checks one machine's answers as they come, in memory that does not grow with their number.
///
/// It makes the checks of [`check`](super::check) that need no other machine's history and no list
/// of the faults: the form of each answer, epochs, counters and digests. It must see every request
/// that is sent to the machine. It cannot know whether going back was lawful, and leaves that to
/// [`Report::judge_rollbacks`].
#[derive(Clone)]
pub struct OnlineChecker {
    epochs: Epochs,
    counters: Counters,
    /// When each request that is still in flight began, and a number among those of that time.
    in_flight: BTreeSet<(u64, u32)>,
    report: Report,
}

impl OnlineChecker {
    /// The checker of a new probe.
    pub fn new(name: &str) -> Self {
        Self::with(Counters::new(name, false, Some(Contents::bounded())))
    }

    /// The checker of a fork that was made while this machine had no request in flight.
    pub fn fork(&mut self, name: &str) -> Self {
        Self::with(self.counters.fork(name))
    }

    fn with(counters: Counters) -> Self {
        let (epochs, in_flight, report) = Default::default();
        Self { epochs, counters, in_flight, report }
    }

    /// Notes that a request is about to be sent. No answer that overlaps it is checked until
    /// [`Self::end`] is called with the same time.
    pub fn begin(&mut self, now_us: u64) {
        let number = self.last_begun_at(now_us).map_or(0, |(_, last)| last + 1);
        self.in_flight.insert((now_us, number));
    }

    fn last_begun_at(&self, time_us: u64) -> Option<(u64, u32)> {
        self.in_flight.range((time_us, 0)..=(time_us, u32::MAX)).next_back().copied()
    }

    /// Takes what became of the request that began at `began_us`.
    pub fn end(&mut self, began_us: u64, exchange: &Exchange) {
        let begun = self.last_begun_at(began_us).expect("the request had begun");
        self.in_flight.remove(&begun);
        let (op, report) = (Op::new(exchange, false), &mut self.report);
        check_answer(&op, report);
        // The load's requests are well formed and carry a good token, and its machines exist.
        if let Some(status) = exchange.status().filter(|_| op.is_to_guest() && !op.is_done())
            && !matches!(status, 502 | 503)
        {
            let promise = if status == 404 { Promise::Never404 } else { Promise::AnswerShape };
            report.violated(promise, Violation::shown_by("neither served nor retryable", &[&op]));
        }
        // A refusal explains no step of the counter, and a long outage makes millions of them.
        if self.epochs.check(&op, report) && op.effect != Effect::Refused {
            self.counters.push(&op, deadline_by_arrival_us(exchange));
        }
        let oldest_us = self.in_flight.first().map_or(u64::MAX, |(us, _)| us.saturating_sub(1));
        let checked = report.rollbacks.len();
        self.counters.advance(oldest_us, report);
        // Only a fault of the last host that answered can cost the reference load its memory.
        report.rollbacks[checked..].iter_mut().for_each(|it| it.skipped_an_epoch = false);
    }

    /// What has been found so far.
    pub fn report(&self) -> &Report {
        &self.report
    }

    /// The pages of memory that no digest can be checked against until they are written again.
    pub fn unsure_memory(&self) -> impl Iterator<Item = u64> {
        self.counters.contents.iter().flat_map(Contents::unsure_memory)
    }

    /// Whether the machine has booted again, and so lost its data, since this was last asked.
    pub fn take_lost_memory(&mut self) -> bool {
        self.counters.contents.as_mut().is_some_and(|it| std::mem::take(&mut it.lost_memory))
    }
}
