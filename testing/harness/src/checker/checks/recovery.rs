//! Progress: after a host's death, and after the last fault.

use std::collections::BTreeMap;

use super::names::Listing;
use crate::checker::call::{Call, Op};
use crate::checker::faults::{BOUND_US, Faults, TRANSIT_US};
use crate::checker::index::{Index, Name};
use crate::checker::{Promise, Report, Violation};
use crate::history::{Fault, FaultKind, Healed, Outcome, seconds};

pub(super) fn check(index: &Index<'_>, names: &[Name<'_>], report: &mut Report) {
    let faults = &index.faults;
    for kill in faults.0.iter().filter(|fault| fault.kind == FaultKind::Kill) {
        let Some(end_us) = failover_end_us(kill, index) else { continue };
        for name in names.iter().filter(|name| !is_disturbed(kill, name, end_us, faults)) {
            check_failover(kill, end_us.saturating_add(TRANSIT_US), name, faults, report);
        }
    }
    if let Some(healed) = index.healed {
        check_replicas(index, healed, report);
        check_machines(index, healed, names, report);
    }
}

/// When the 10 s end in which a killed host's machines must answer, unless another fault disturbs
/// them. They count only while some host is up, and start again if a rescuer dies too.
fn failover_end_us(kill: &Fault, index: &Index<'_>) -> Option<u64> {
    let mut later = index.ops.iter().filter(|op| op.sent_us() > kill.end_us);
    let up_us = later.find(|op| op.exchange.answer().is_some())?.sent_us();
    Some(up_us.saturating_add(BOUND_US))
}

/// Whether another fault can have held up the rescue of `name`, between `kill` and `until_us`.
fn is_disturbed(kill: &Fault, name: &Name<'_>, until_us: u64, faults: &Faults<'_>) -> bool {
    faults.during(kill.start_us, until_us).any(|other| {
        other.may_block(Some(name.name))
            || other.kind == FaultKind::Kill && other.start_us > kill.end_us
    })
}

fn check_failover(
    kill: &Fault,
    due_us: u64,
    name: &Name<'_>,
    faults: &Faults<'_>,
    report: &mut Report,
) {
    let served = || name.ops.iter().filter(|op| op.is_served());
    let Some(last) = served().rfind(|op| op.done_us() < kill.start_us) else { return };
    let exists = name.existence().surely_made(kill.start_us, due_us).next().is_some();
    if !exists || !last.host().is_some_and(|host| kill.hits(host)) {
        return;
    }
    let first = served().filter(|op| op.sent_us() > kill.end_us).map(|op| op.done_us()).min();
    if first.is_some_and(|done_us| done_us <= due_us) {
        return report.held(Promise::Failover);
    }
    // Nobody may have asked. It takes a request that a live host left waiting, or turned down.
    let failed = name.ops.iter().find(|op| {
        let waited = op.sent_us().saturating_add(BOUND_US / 10) < due_us;
        // One that came only about when the time was up may have met the next fault instead.
        let had_until_us = op.sent_us().saturating_add(BOUND_US / 10).min(op.done_us());
        // Once the machine has answered again, a refusal has another cause, such as its deletion.
        let turned_down = !op.is_done()
            && first.is_none_or(|served_us| op.sent_us() < served_us)
            && op.sent_us() < due_us.saturating_add(BOUND_US / 10)
            && !is_disturbed(kill, name, had_until_us, faults);
        op.is_to_guest()
            && !op.exchange.request.anonymous
            && !matches!(op.exchange.outcome, Outcome::NotSent(_))
            && !faults.may_restart(&op.exchange.via, op.sent_us(), op.done_us())
            && op.sent_us() > kill.end_us
            && op.done_us() > due_us
            && (waited || turned_down)
    });
    if let Some(failed) = failed {
        let what = format!(
            "its host died at {:.3} s, and no answer had come by {:.3} s",
            seconds(kill.end_us),
            seconds(due_us)
        );
        report.violated(Promise::Failover, Violation::shown_by(what, &[last, failed]));
    }
}

/// The trial asks until the replicas agree or its timeout ends, so the last answers are judged.
fn check_replicas(index: &Index<'_>, healed: &Healed, report: &mut Report) {
    let asked = index.ops.iter().filter(|op| matches!(op.call, Call::Replica));
    let answers = asked.filter(|op| op.is_done() && op.sent_us() >= healed.at_us);
    let last: BTreeMap<&str, &Op<'_>> = answers.map(|op| (op.exchange.via.as_str(), op)).collect();
    let last: Vec<_> =
        healed.hosts.iter().filter_map(|it| last.get(it.as_str()).copied()).collect();
    let agree = last.len() == healed.hosts.len()
        && last.iter().all(|op| op.json()["digest"].is_string() || op.json()["digest"].is_number())
        && last.windows(2).all(|pair| pair[0].json() == pair[1].json());
    report.judge(Promise::Converge, agree, || {
        Violation::shown_by(format!("the replicas of {:?} do not agree", healed.hosts), &last)
    });
}

fn check_machines(index: &Index<'_>, healed: &Healed, names: &[Name<'_>], report: &mut Report) {
    let after_healing = |op: &&Op<'_>| op.sent_us() >= healed.at_us;
    let listings: Vec<_> = index.ops.iter().filter(after_healing).filter_map(Listing::of).collect();
    for name in names {
        let existence = name.existence();
        let made = existence.surely_made(healed.at_us, u64::MAX).next();
        if let Some(claim) = made {
            let asked =
                || name.ops.iter().copied().filter(after_healing).filter(|op| op.is_to_guest());
            report.judge(Promise::AllAnswer, asked().any(Op::is_served), || {
                let ops: Vec<_> = [claim].into_iter().chain(asked().next_back()).collect();
                Violation::shown_by("a machine has not answered since the healing", &ops)
            });
        }
        let deleted = existence.surely_deleted(healed.at_us, u64::MAX).last();
        let last_listing = listings.iter().rfind(|listing| listing.covers(name.name));
        if let (Some(listing), Some(call)) = (last_listing, made.or(deleted)) {
            let promise = if made.is_some() { Promise::Converge } else { Promise::DeletedStays };
            report.judge(promise, listing.names.contains(name.name) == made.is_some(), || {
                Violation::shown_by("the last list does not show this", &[call, listing.op])
            });
        }
    }
}
