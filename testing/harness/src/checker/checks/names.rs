//! Names and attachments: who got them, and whether hosts know what exists.

use std::collections::{BTreeMap, BTreeSet};

use crate::checker::call::{Call, Effect, Op};
use crate::checker::faults::Faults;
use crate::checker::index::{Existence, Index, Name};
use crate::checker::{Promise, Report, Violation};

pub(super) fn check(index: &Index<'_>, names: &[Name<'_>], report: &mut Report) {
    let existences: BTreeMap<_, _> = names.iter().map(|it| (it.name, it.existence())).collect();
    for name in names {
        let existence = &existences[name.name];
        check_claims(name, existence, report);
        for op in name.ops.iter().filter(|op| op.machine.as_deref() == Some(name.name)) {
            check_existence(op, name, existence, &index.faults, report);
        }
    }
    for op in index.ops.iter().filter(|op| op.is_done()) {
        if let Some(listing) = Listing::of(op) {
            check_listing(&listing, &existences, &index.faults, report);
        }
    }
    check_attachments(index, &existences, report);
}

fn same_key(a: &Op<'_>, b: &Op<'_>) -> bool {
    a.exchange.request.key.is_some() && a.exchange.request.key == b.exchange.request.key
}

/// Whether one of `deletes` can have come after `first` and before `second`.
fn freed_between(deletes: &[&Op<'_>], first: &Op<'_>, second: &Op<'_>) -> bool {
    first.sent_us() <= second.done_us()
        && deletes.iter().any(|delete| {
            first.sent_us() <= delete.settled_us() && delete.sent_us() <= second.done_us()
        })
}

fn check_claims(name: &Name<'_>, existence: &Existence<'_>, report: &mut Report) {
    let mut winners: Vec<&Op<'_>> = Vec::new();
    for claim in name.claims() {
        if claim.exchange.status() == Some(409) {
            report.held(Promise::UniqueName);
        } else if claim.is_done() && !winners.iter().any(|winner| same_key(winner, claim)) {
            for winner in &winners {
                let freed = freed_between(&existence.deletes, winner, claim)
                    || freed_between(&existence.deletes, claim, winner);
                report.judge(Promise::UniqueName, freed, || {
                    Violation::shown_by("one name was given out twice", &[winner, claim])
                });
            }
            winners.push(claim);
        }
    }
}

fn check_existence(
    op: &Op<'_>,
    name: &Name<'_>,
    existence: &Existence<'_>,
    faults: &Faults<'_>,
    report: &mut Report,
) {
    let Some(answer) = op.exchange.answer().filter(|_| op.claims() != Some(name.name)) else {
        return;
    };
    let (from_us, to_us) = (op.sent_us(), op.done_us());
    // A call that names a checkpoint may get 404 for the checkpoint's sake.
    let names_more = matches!(
        op.call,
        Call::Other | Call::DeleteCheckpoint(_) | Call::Restore { .. } | Call::Fork { .. }
    );
    let unknown = answer.status == 404 && answer.error.is_some() && !names_more;
    if let Some(claim) = existence.surely_made(from_us, to_us).next() {
        report.judge(Promise::Never404, !unknown, || {
            Violation::shown_by("an acknowledged machine is unknown", &[claim, op])
        });
    } else if let Some(delete) = existence.surely_deleted(from_us, to_us).last() {
        // Another host's replica may lag, and a status may come from it. Nothing else may.
        let promise = match op.call {
            Call::Status if !same_host(delete, op, faults) => return,
            Call::Status => Promise::OwnWrites,
            Call::Delete => return,
            _ => Promise::DeletedStays,
        };
        report.judge(promise, !op.is_done(), || {
            Violation::shown_by("a deleted machine is still there", &[delete, op])
        });
    } else if existence.claims.is_empty()
        && let Some(refused) = name.claims().next()
    {
        report.judge(Promise::RefusalNoEffect, !op.is_done(), || {
            Violation::shown_by("a machine exists that was refused", &[refused, op])
        });
    }
}

fn same_host(earlier: &Op<'_>, later: &Op<'_>, faults: &Faults<'_>) -> bool {
    let via = &later.exchange.via;
    earlier.exchange.via == *via && !faults.may_restart(via, earlier.sent_us(), later.done_us())
}

/// One page of `GET /v1/machines`.
pub(super) struct Listing<'h> {
    pub op: &'h Op<'h>,
    after: &'h str,
    /// The last name that it covers; none if it goes to the end.
    next: Option<String>,
    pub names: BTreeSet<String>,
}

impl<'h> Listing<'h> {
    pub fn of(op: &'h Op<'h>) -> Option<Self> {
        let Call::List { after } = &op.call else { return None };
        let body = op.json();
        let names = body["machines"].as_array()?.iter().filter_map(|it| it["name"].as_str());
        let next = body["next"].as_str().map(str::to_owned);
        Some(Self { op, after, next, names: names.map(str::to_owned).collect() })
    }

    pub fn covers(&self, name: &str) -> bool {
        self.after < name && self.next.as_deref().is_none_or(|next| name <= next)
    }
}

fn check_listing(
    listing: &Listing<'_>,
    existences: &BTreeMap<&str, Existence<'_>>,
    faults: &Faults<'_>,
    report: &mut Report,
) {
    let (op, from_us, to_us) = (listing.op, listing.op.sent_us(), listing.op.done_us());
    for (name, existence) in existences.iter().filter(|(name, _)| listing.covers(name)) {
        let made = existence.surely_made(from_us, to_us).map(|call| (call, true));
        let deleted = existence.surely_deleted(from_us, to_us).map(|call| (call, false));
        if let Some((call, exists)) = made.chain(deleted).find(|it| same_host(it.0, op, faults)) {
            report.judge(Promise::OwnWrites, listing.names.contains(*name) == exists, || {
                Violation::shown_by("a host's list does not show its own answer", &[call, op])
            });
        }
    }
}

fn check_attachments(
    index: &Index<'_>,
    existences: &BTreeMap<&str, Existence<'_>>,
    report: &mut Report,
) {
    let mut volumes: BTreeMap<&str, Vec<&Op<'_>>> = BTreeMap::new();
    for op in index.ops.iter().filter(|op| op.effect != Effect::Unknown) {
        if let Call::Create { volume: Some(volume) } | Call::DeleteVolume(volume) = &op.call {
            volumes.entry(volume).or_default().push(op);
        }
    }
    // Whether `first` had let go of the volume by `second`. Clients never reuse a volume's name.
    let let_go = |first: &Op<'_>, second: &Op<'_>| match first.claims() {
        Some(name) => freed_between(&existences[name].deletes, first, second),
        None => second.claims().is_none(),
    };
    for ops in volumes.values() {
        let mut winners: Vec<&Op<'_>> = Vec::new();
        for op in ops {
            if op.exchange.status() == Some(409) {
                report.held(Promise::UniqueAttachment);
            } else if op.is_done() && !winners.iter().any(|winner| same_key(winner, op)) {
                let rival = winners.iter().find(|it| !let_go(it, op) && !let_go(op, it));
                report.judge(Promise::UniqueAttachment, rival.is_none(), || {
                    let ops: Vec<_> = rival.into_iter().chain([op]).copied().collect();
                    Violation::shown_by("a volume was taken from under a machine", &ops)
                });
                winners.push(op);
            }
        }
    }
}
