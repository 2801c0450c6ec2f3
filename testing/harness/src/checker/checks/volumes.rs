//! Each page of a volume is a register that never goes back, whichever machine holds the volume.
//! Every write has its own seed, so a read names the write that it saw.

use std::collections::BTreeMap;

use crate::checker::call::{Call, Effect, Op, Space};
use crate::checker::faults::Faults;
use crate::checker::index::Life;
use crate::checker::{Promise, Report, Violation};
use crate::history::Content;

/// A write's seed, and the request that carried it.
type Write<'h> = (u64, &'h Op<'h>);

pub(super) fn check(lives: &[Life<'_>], faults: &Faults<'_>, report: &mut Report) {
    let ops = || {
        let attached = lives.iter().filter_map(|life| Some((life.volume()?, life)));
        attached.flat_map(|(volume, life)| life.ops.iter().map(move |op| (volume, *op)))
    };
    let mut writes: BTreeMap<(&str, u64), Vec<Write<'_>>> = BTreeMap::new();
    for (volume, op) in ops() {
        for (page, seed) in op.writes(Space::Volume) {
            writes.entry((volume, page)).or_default().push((seed, op));
        }
    }
    for (volume, read) in ops() {
        let (Call::Read(Space::Volume, first), Some(answer)) =
            (&read.call, read.exchange.success())
        else {
            continue;
        };
        for (page, found) in (*first..u64::MAX).zip(&answer.pages) {
            let writes = writes.get(&(volume, page)).map_or(&[][..], Vec::as_slice);
            match judge(read, *found, writes, faults) {
                Ok(()) if writes.is_empty() => {}
                Ok(()) => report.held(Promise::VolumeDurable),
                Err((promise, what, ops)) => {
                    let what = format!("page {page} of volume {volume} holds {found:?}: {what}");
                    report.violated(promise, Violation::shown_by(what, &ops));
                }
            }
        }
    }
}

fn judge<'h>(
    read: &'h Op<'h>,
    found: Content,
    writes: &[Write<'h>],
    faults: &Faults<'_>,
) -> Result<(), (Promise, &'static str, Vec<&'h Op<'h>>)> {
    let acknowledged =
        writes.iter().filter(|(_, op)| op.is_done() && op.done_us() < read.sent_us());
    let newest = acknowledged.map(|(_, op)| *op).max_by_key(|op| op.sent_us());
    // A client that retries sends one seed more than once: any of those attempts will do.
    let carried = |write: &&Write<'_>| found == Content::Seed(write.0);
    let sources: Vec<_> = (writes.iter().filter(carried).map(|(_, op)| *op))
        .filter(|op| op.sent_us() <= read.done_us())
        .collect();
    let current = |op: &&Op<'_>| {
        let over_us = if op.is_done() { op.done_us() } else { faults.deadline_us(op) };
        op.effect != Effect::Refused && newest.is_none_or(|newest| newest.sent_us() <= over_us)
    };
    if sources.iter().any(current) || found == Content::Zero && newest.is_none() {
        return Ok(());
    }
    let ops = sources.last().copied().into_iter().chain(newest).chain([read]).collect();
    if sources.is_empty() && found != Content::Zero {
        Err((Promise::VolumeDurable, "nobody wrote that", ops))
    } else if !sources.is_empty() && sources.iter().all(|op| op.effect == Effect::Refused) {
        Err((Promise::RefusalNoEffect, "that write was refused", ops))
    } else {
        Err((Promise::VolumeDurable, "an acknowledged write is lost", ops))
    }
}
