//! For how long the rescue leaves a lost host's machines alone.
//!
//! A host whose lease was ended may only have been stopped, and then keeps whatever nobody else has
//! claimed. One that has crashed may be restarted, with its cache. So their machines wait for a while,
//! unless they are asked for. An alarm ends that wait only if the host is gone, since nothing shows for
//! sure that a machine was asleep. A host that has resigned claims nothing again, and its lease says so.

use std::collections::BTreeSet;
use std::time::Duration;

use futures::future::join_all;
use roost_store::{Class, Work};
use roost_types::{IncarnationId, Instant, Row, Schedule};

use crate::absences::Presence;
use crate::local::LocalIncarnation;
use crate::tuning::reconcile::{LEASE_READ_TIMEOUT, LEASE_READS_AT_ONCE};
use crate::tuning::routing::FAILOVER_TAKES;

/// Finds out which of the owners in `rows` have resigned. A takeover would have to read each of these
/// leases anyway, and then need not.
pub(super) async fn read_leases(local: &LocalIncarnation, rows: &[Row]) {
    let unread = BTreeSet::from_iter(rows.iter().filter_map(owner_of)).into_iter().filter(|&it| {
        local.host.absences.awaited_until(it) > Some(local.env.now())
            && local.fence.seen_end(it).is_none()
            && has_headroom(local)
    });
    let read = |owner| local.fence.lease_end(owner, Class::Background);
    let reads = join_all(unread.take(LEASE_READS_AT_ONCE).map(read));
    // A read that is cut short is made again in the next round.
    let _ = local.env.timeout(LEASE_READ_TIMEOUT, reads).await;
}

/// When the machine in `row` is due to be rescued, if it has an owner whose lease has ended.
pub(super) fn due_at(local: &LocalIncarnation, row: &Row) -> Option<Instant> {
    let (owner, absences) = (owner_of(row)?, &local.host.absences);
    let (began, until) = (local.gossip().ended_at(owner)?, absences.awaited_until(owner)?);
    if local.fence.seen_end(owner).is_some_and(|end| end.is_handed_over()) {
        return Some(began);
    }
    let schedule = Schedule::new(row.name(), row.machine()?.wake_every_s);
    let Some(schedule) = schedule.filter(|_| absences.presence(owner) == Presence::Gone) else {
        return Some(until);
    };
    let (now, now_unix_ms) = (local.env.now(), local.host.parts.bucket.unix_time_ms());
    let away_ms = (now - began + FAILOVER_TAKES).as_millis() as u64;
    let alarm = schedule.alarm_after(now_unix_ms.saturating_sub(away_ms));
    let left = alarm.checked_sub(now_unix_ms).map(Duration::from_millis);
    Some(left.map_or(began, |left| until.min(now + left)))
}

pub(super) fn is_held_back(local: &LocalIncarnation, row: &Row) -> bool {
    due_at(local, row) > Some(local.env.now())
}

pub(super) fn owner_of(row: &Row) -> Option<IncarnationId> {
    row.machine()?.owner
}

/// Whether no request is queueing for the bucket to take its machine over.
pub(super) fn has_headroom(local: &LocalIncarnation) -> bool {
    local.host.parts.bucket.limiter().has_headroom(Work::Takeover)
}
