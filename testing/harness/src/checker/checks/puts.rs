//! Spans of pages that are only ever written by `PUT`, whole, each time with a new seed. A `PUT`
//! does not step the counter, so it is the reads of the span that show what became of it.

use std::collections::BTreeMap;

use crate::checker::call::{Call, Effect, Op, Space};
use crate::checker::faults::Faults;
use crate::checker::index::Life;
use crate::checker::{Promise, Report, Violation};
use crate::history::Content;

#[derive(Default)]
struct Span<'h> {
    /// By seed.
    puts: BTreeMap<u64, &'h Op<'h>>,
    /// In the order sent.
    reads: Vec<(&'h Op<'h>, &'h [Content])>,
}

pub(super) fn check(life: &Life<'_>, faults: &Faults<'_>, report: &mut Report) {
    let mut spans: BTreeMap<(Space, u64), Span<'_>> = BTreeMap::new();
    for op in &life.ops {
        match (&op.call, op.exchange.success()) {
            (Call::Put(run), _) => {
                spans.entry((run.space, run.page)).or_default().puts.insert(run.seed, op);
            }
            (Call::Read(space, page), Some(answer)) => {
                spans.entry((*space, *page)).or_default().reads.push((op, &answer.pages));
            }
            _ => {}
        }
    }
    for ((space, _), span) in spans.iter().filter(|(_, span)| !span.puts.is_empty()) {
        for (index, &(read, pages)) in span.reads.iter().enumerate() {
            span.check_whole(*space, read, pages, report);
            if let Some(found) = one_content(pages) {
                span.check_source(read, found, faults, report);
                span.check_once(index, found, report);
            }
        }
    }
}

fn one_content(pages: &[Content]) -> Option<Content> {
    pages.first().copied().filter(|first| pages.iter().all(|page| page == first))
}

impl<'h> Span<'h> {
    fn source(&self, content: Content) -> Option<&'h Op<'h>> {
        let Content::Seed(seed) = content else { return None };
        self.puts.get(&seed).copied()
    }

    /// Memory is saved between requests. A disk may be left by a crash with half a `PUT` on it, but
    /// not in the epoch that acknowledged that `PUT`.
    fn check_whole(&self, space: Space, read: &Op<'_>, pages: &[Content], report: &mut Report) {
        let written = pages.iter().all(|it| *it == Content::Zero || self.source(*it).is_some());
        let mut sources = pages.iter().filter_map(|page| self.source(*page));
        let cut_short = space != Space::Memory && sources.any(|put| put.epoch() != read.epoch());
        let held = written && (one_content(pages).is_some() || cut_short);
        report.judge(Promise::PutWhole, held, || {
            let mut found = pages.to_vec();
            found.dedup();
            Violation::shown_by(format!("the pages hold, in turn, {found:?}"), &[read])
        });
    }

    /// The `PUT` that was found must not have been refused, nor replaced in this epoch.
    fn check_source(
        &self,
        read: &Op<'_>,
        found: Content,
        faults: &Faults<'_>,
        report: &mut Report,
    ) {
        let source = self.source(found);
        if let Some(refused) = source.filter(|put| put.effect == Effect::Refused) {
            let violation = Violation::shown_by("a refused PUT was written", &[refused, read]);
            return report.violated(Promise::RefusalNoEffect, violation);
        }
        let before = |put: &&&Op<'_>| put.epoch() == read.epoch() && put.done_us() < read.sent_us();
        let Some(newest) = self.puts.values().filter(before).max_by_key(|put| put.sent_us()) else {
            return;
        };
        let (promise, over_us) = match source {
            Some(put) if put.is_done() => (Promise::NothingLost, put.done_us()),
            Some(put) => (Promise::Delivery, faults.deadline_us(put)),
            None if found == Content::Zero => (Promise::NothingLost, 0),
            None => return,
        };
        report.judge(promise, newest.sent_us() <= over_us, || {
            let ops: Vec<_> = source.into_iter().chain([*newest, read]).collect();
            Violation::shown_by("an older PUT was read after a newer one", &ops)
        });
    }

    /// A seed that was seen, and then seen replaced, can come back only by a second delivery.
    fn check_once(&self, index: usize, found: Content, report: &mut Report) {
        let read = self.reads[index].0;
        let earlier = || {
            let reads = self.reads[..index].iter().rev();
            let of_epoch = reads.filter(|(op, _)| op.epoch() == read.epoch());
            of_epoch.filter(|(op, _)| op.done_us() < read.sent_us())
        };
        let Some((other, _)) = earlier().find(|(_, pages)| pages.iter().any(|it| *it != found))
        else {
            return;
        };
        let first = earlier().find(|(op, pages)| {
            op.done_us() < other.sent_us()
                && pages.first() == Some(&found)
                && one_content(pages).is_some()
        });
        match first {
            None => report.held(Promise::AtMostOnce),
            Some((first, _)) => report.violated(
                Promise::AtMostOnce,
                Violation::shown_by("a PUT was written again", &[first, other, read]),
            ),
        }
    }
}
