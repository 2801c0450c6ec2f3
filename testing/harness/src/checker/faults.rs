//! What the faults in a history excuse. Every allowance that the checks make is in this file.

use crate::checker::call::{Call, Op};
use crate::checker::report::Rollback;
use crate::history::{Exchange, Fault, FaultKind, SECOND_US};

/// The bound on delivery, on answers and on failover.
pub(crate) const BOUND_US: u64 = 10 * SECOND_US;
/// Clients time a request from outside, on a busy machine; hosts time it from inside.
pub(crate) const TRANSIT_US: u64 = SECOND_US / 2;
/// How long after a fault has ended a takeover that it began may still land.
const AFTERMATH_US: u64 = 10 * SECOND_US;
/// How long a restore of unknown fate may take to happen: longer than any fault in a trial.
pub(crate) const LATE_RESTORE_US: u64 = 60 * SECOND_US;

/// The latest that a request may reach a guest, where the faults are not known. An answer shows
/// that it had arrived, and so does the kernel's acknowledgement. Only one that was still on its
/// way when its client gave up has more than 10 s from then.
pub(crate) fn deadline_by_arrival_us(exchange: &Exchange) -> u64 {
    let arrived_us = match exchange.arrived_by {
        Some((by_us, _)) if by_us > exchange.done_us => by_us,
        Some((by_us, _)) => exchange.done_us.min(by_us.max(exchange.sent_us) + TRANSIT_US),
        None => exchange.done_us,
    };
    arrived_us.saturating_add(BOUND_US)
}

pub(crate) struct Faults<'r>(pub &'r [Fault]);

impl<'r> Faults<'r> {
    /// The faults in force at some time in `from_us..=to_us`.
    pub fn during(&self, from_us: u64, to_us: u64) -> impl Iterator<Item = &'r Fault> + use<'r> {
        self.0.iter().filter(move |fault| fault.start_us <= to_us && from_us <= fault.end_us)
    }

    /// Like [`Self::during`], with the faults whose consequences may not have played out yet.
    pub fn around(&self, from_us: u64, to_us: u64) -> impl Iterator<Item = &'r Fault> + use<'r> {
        self.during(from_us.saturating_sub(AFTERMATH_US), to_us)
    }

    /// The latest that a request may reach a guest. A stopped host receives nothing, so there the
    /// clock starts when it is continued.
    pub fn deadline_us(&self, op: &Op<'_>) -> u64 {
        let stopped =
            self.during(op.sent_us(), op.sent_us().saturating_add(TRANSIT_US)).filter(|f| {
                f.kind == FaultKind::Unknown
                    || f.kind == FaultKind::Pause && f.hits(&op.exchange.via)
            });
        let arrival_us = stopped.map(|fault| fault.end_us).fold(op.sent_us(), u64::max);
        arrival_us.saturating_add(BOUND_US + TRANSIT_US)
    }

    /// The latest that `op` may be answered. A request to a guest has its 10 s from when a live
    /// owner exists. An API call has no such excuse, unless its own host is stopped or it is moving
    /// data through a throttled bucket. No fault excuses a wait that begins after it is over.
    pub fn answer_due_us(&self, op: &Op<'_>) -> u64 {
        use Call::{Checkpoint, Flush, Fork, Restore, Suspend, Wake};
        let moves_data =
            matches!(op.call, Suspend | Wake | Flush | Checkpoint | Restore { .. } | Fork { .. });
        let is_over_us = |fault: &Fault| match fault.kind {
            FaultKind::Unknown => Some(u64::MAX),
            // A computer that has lost power answers nothing, and may not end its connections.
            FaultKind::Kill if fault.hits(&op.exchange.via) => Some(u64::MAX),
            FaultKind::Kill if op.is_to_guest() => Some(fault.end_us.saturating_add(BOUND_US)),
            FaultKind::Pause if fault.hits(&op.exchange.via) => Some(fault.end_us),
            FaultKind::BucketSlow if moves_data => Some(fault.end_us),
            _ => {
                (op.is_to_guest() && fault.may_block(op.machine.as_deref())).then_some(fault.end_us)
            }
        };
        let mut faults = Vec::from_iter(self.during(op.sent_us(), op.done_us()));
        faults.sort_by_key(|fault| fault.start_us);
        let after = |from_us: u64| from_us.saturating_add(BOUND_US + TRANSIT_US);
        faults.into_iter().fold(after(op.sent_us()), |due_us, fault| match is_over_us(fault) {
            Some(over_us) if fault.start_us <= due_us => due_us.max(after(over_us)),
            _ => due_us,
        })
    }

    /// Whether the guest that was lost in `rollback` can have crashed, or another host can have
    /// claimed its machine.
    pub fn may_lose(&self, rollback: &Rollback) -> bool {
        let &Rollback { ref machine, ref host, woke_us, from_us, .. } = rollback;
        let to_us = rollback.violation.at_us;
        let hit = |fault: &Fault| rollback.skipped_an_epoch || fault.hits(host);
        // A host that has only lost its lease keeps what no other host has claimed.
        let is_kept = rollback.has_stayed && !self.may_restart(host, from_us, to_us);
        // Damage to a cache waits there until the guest needs the page.
        let damaged = self.around(woke_us, to_us).any(|f| f.kind == FaultKind::Cache && hit(f));
        damaged
            || self.around(from_us, to_us).any(|fault| match fault.kind {
                FaultKind::Kill => hit(fault),
                FaultKind::Pause | FaultKind::BucketCut => hit(fault) && !is_kept,
                FaultKind::KillGuest => {
                    fault.machine.as_ref().map_or(hit(fault), |it| it == machine)
                }
                // A host that must exit waits for the bucket.
                FaultKind::Terminate => false,
                FaultKind::Unknown => true,
                // A host that is cut off from its peers saves its machines before it resigns.
                FaultKind::Partition => false,
                FaultKind::Cache | FaultKind::Drain | FaultKind::StopGuest => false,
                FaultKind::BucketDown | FaultKind::BucketSlow => false,
            })
    }

    /// Whether a stream that entered at `via` may stay open in silence. A stopped host ends
    /// nothing, a stopped guest says nothing, and an answer waits at its owner while the bucket is
    /// away or slow.
    pub fn may_hold_stream(&self, machine: &str, via: &str, from_us: u64, to_us: u64) -> bool {
        self.during(from_us, to_us).any(|fault| match fault.kind {
            FaultKind::Pause => fault.hits(via),
            FaultKind::StopGuest => fault.machine.as_deref() == Some(machine),
            FaultKind::BucketDown | FaultKind::BucketSlow | FaultKind::Unknown => true,
            _ => false,
        })
    }

    /// Whether guests were killed about then, and nothing befell their hosts, which therefore kept
    /// every write to a root disk.
    pub fn hit_only_guests(&self, from_us: u64, to_us: u64) -> bool {
        use FaultKind::{Drain, KillGuest, StopGuest};
        let kinds = || self.around(from_us, to_us).map(|fault| fault.kind);
        kinds().any(|kind| kind == KillGuest)
            && kinds().all(|kind| matches!(kind, KillGuest | StopGuest | Drain))
    }

    /// The time from which, until `to_us`, no fault can have kept a Linux machine's memory from
    /// being flushed, nor have ended its guest alone, which leaves the disks newer than the memory.
    pub fn memory_flushed_from_us(&self, machine: &str, to_us: u64) -> u64 {
        use FaultKind::{Drain, Kill, Partition, Terminate};
        let hinders = |fault: &&Fault| {
            !matches!(fault.kind, Kill | Terminate | Drain | Partition)
                && fault.machine.as_deref().is_none_or(|it| it == machine)
        };
        let ends = self.during(0, to_us).filter(hinders).map(|fault| fault.end_us);
        ends.max().map_or(0, |end_us| end_us.saturating_add(AFTERMATH_US))
    }

    /// Whether `host` may have been restarted, and so be a new host with an old name.
    pub fn may_restart(&self, host: &str, from_us: u64, to_us: u64) -> bool {
        self.during(from_us, to_us).any(|fault| match fault.kind {
            FaultKind::Kill | FaultKind::Terminate => fault.hits(host),
            kind => kind == FaultKind::Unknown,
        })
    }
}

impl Fault {
    /// Whether this was done to `host`.
    pub fn hits(&self, host: &str) -> bool {
        self.hosts.iter().any(|name| name == host)
    }

    /// Whether `machine` may be left without a live owner that can be reached, for as long as this
    /// lasts, or without a guest that answers. A kill is not such a fault: the fleet has 10 s to
    /// get over it.
    pub(crate) fn may_block(&self, machine: Option<&str>) -> bool {
        use FaultKind::{BucketCut, BucketDown, BucketSlow, Partition, Pause, Unknown};
        matches!(self.kind, Pause | Partition | BucketCut | BucketDown | BucketSlow | Unknown)
            || self.kind == FaultKind::StopGuest && self.machine.as_deref() == machine
    }
}
