//! The epochs under one name: one host each, and never falling, through deletes and restores.

use std::collections::BTreeMap;

use crate::checker::call::{Call, Op};
use crate::checker::faults::{BOUND_US, Faults, TRANSIT_US};
use crate::checker::index::Name;
use crate::checker::report::Evidence;
use crate::checker::{Promise, Report, Violation};
use crate::history::{Echo, seconds};

/// The first answer from each epoch of one name.
#[derive(Clone, Default)]
pub(crate) struct Epochs {
    first: BTreeMap<u64, Evidence>,
    /// The first answer that a guest gave, and its host.
    hosts: BTreeMap<u64, (Option<String>, Evidence)>,
}

impl Epochs {
    /// Checks an operation, in the order that they ended. Gives false if its epoch is outdated.
    pub fn check(&mut self, op: &Op<'_>, report: &mut Report) -> bool {
        let Some(epoch) = op.epoch() else { return true };
        if op.is_to_guest() {
            let first = || (op.host().map(str::to_owned), op.into());
            let (host, first) = self.hosts.entry(epoch).or_insert_with(first);
            report.judge(Promise::OneHost, host.as_deref() == op.host(), || {
                Violation::citing("two hosts answered in one epoch", [&*first, &op.into()])
            });
        }
        self.first.entry(epoch).or_insert_with(|| op.into());
        let Some((high, earlier)) = self.highest_before(op.sent_us()) else { return true };
        report.judge(Promise::EpochOrder, epoch >= high, || {
            Violation::citing("a lower epoch answered a later request", [earlier, &op.into()])
        });
        epoch >= high
    }

    /// The highest epoch that had answered before `time_us`.
    fn highest_before(&self, time_us: u64) -> Option<(u64, &Evidence)> {
        let (epoch, first) = self.first.iter().rfind(|(_, first)| first.done_us < time_us)?;
        Some((*epoch, first))
    }
}

pub(super) fn check(name: &Name<'_>, echoes: &[&Echo], report: &mut Report) {
    let ops: Vec<_> = name.ops.iter().filter_map(|op| Some((op.epoch()?, *op))).collect();
    let (mut epochs, mut ended) = (Epochs::default(), ops.clone());
    ended.sort_by_key(|(_, op)| op.done_us());
    ended.into_iter().for_each(|(_, op)| _ = epochs.check(op, report));
    let highest_before = |time_us| epochs.highest_before(time_us);

    let must_raise = |op: &&&Op<'_>| matches!(op.call, Call::Delete | Call::Restore { .. });
    let raisers: Vec<_> = name.ops.iter().filter(must_raise).filter(|op| op.is_done()).collect();
    for &(epoch, op) in &ops {
        if let Some(raiser) = raisers.iter().rfind(|raiser| raiser.done_us() < op.sent_us())
            && let Some((high, earlier)) = highest_before(raiser.sent_us())
            && epoch == high
        {
            let violation = Violation::citing(
                "the epoch did not rise",
                [earlier, &(**raiser).into(), &op.into()],
            );
            report.violated(Promise::EpochOrder, violation);
        }
    }

    for echo in echoes {
        check_echo(echo, highest_before(echo.sent_us), report);
    }

    for op in &name.ops {
        let Some(named) = op.exchange.request.if_epoch else { continue };
        let before = highest_before(op.sent_us()).map(|(epoch, _)| epoch);
        let after = ops.iter().find(|(_, later)| later.sent_us() > op.done_us());
        let held = match op.exchange.status() {
            Some(200..300) if matches!(op.call, Call::Restore { .. }) => before <= Some(named),
            Some(200..300) => before <= Some(named) && op.epoch().is_none_or(|e| e == named),
            Some(409) => before != Some(named) || after.is_none_or(|(epoch, _)| *epoch != named),
            _ => continue,
        };
        report.judge(Promise::IfEpoch, held, || {
            let what = format!("the call named epoch {named}, and the last seen was {before:?}");
            Violation::shown_by(what, &[op])
        });
    }
}

/// `highest` is the highest epoch that had answered before the message was sent.
fn check_echo(echo: &Echo, highest: Option<(u64, &Evidence)>, report: &mut Report) {
    let Echo { machine, epoch, sent_us, intact: Some(intact), .. } = echo else { return };
    let what =
        || format!("epoch {epoch} of {machine} echoed a message of {:.3} s", seconds(*sent_us));
    report.judge(Promise::StreamIntact, *intact, || {
        Violation::at(echo.done_us, format!("{}, but not as it was sent", what()))
    });
    if let Some((high, earlier)) = highest {
        report
            .judge(Promise::StreamFenced, *epoch >= high, || Violation::citing(what(), [earlier]));
    }
}

/// A message on a WebSocket is echoed in time, or else the socket is ended.
pub(super) fn check_stream_ends(echo: &Echo, faults: &Faults<'_>, report: &mut Report) {
    if !faults.may_hold_stream(&echo.machine, &echo.via, echo.sent_us, echo.done_us) {
        let is_timely = echo.done_us.saturating_sub(echo.sent_us) <= BOUND_US + TRANSIT_US;
        report.judge(Promise::StreamEnds, is_timely, || {
            let (machine, sent) = (&echo.machine, seconds(echo.sent_us));
            let what = format!("a WebSocket to {machine} stayed open and silent from {sent:.3} s");
            Violation::at(echo.done_us, what)
        });
    }
}
