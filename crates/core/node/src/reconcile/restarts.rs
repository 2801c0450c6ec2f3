//! Keeps machines with their host, and so with its cache, while that host restarts.
//!
//! A host that exits releases its sleeping machines and offers them to nobody. For a short while the
//! others then leave those alone ([`Awaited`]), and a new host of the same name claims them
//! ([`take_back`]). A request waits for neither: it takes its machine at once, like any orphan.
//!
//! All of this only says who should try, and when. Each claim is an ordinary takeover.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use futures::future::join_all;
use roost_gossip::{Member, Status, Summary};
use roost_store::{Class, Work};
use roost_types::tuning::{REQUEST_DEADLINE, SHORT_PAUSE};
use roost_types::{HostName, IncarnationId, Instant, Row};

use crate::calls::Command;
use crate::local::LocalIncarnation;
use crate::machine::Preconditions;
use crate::rate_limit::{RateLimit, give_way};
use crate::tuning::reconcile::{
    FLEET_LEASE_READS_PER_ROUND, FLEET_RESCUES_PER_S, LEASE_READ_TIMEOUT, LEASE_READS_AT_ONCE,
    LOOKUPS_AT_ONCE, POLL_INTERVAL, RESCUE_DELAY, RETURN_WITHIN,
};

/// Claims the machines that earlier processes of this host have left. Each is tried once, and what
/// fails is rescued like any other orphan.
pub(super) async fn take_back(local: Arc<LocalIncarnation>) {
    let mut moving = Some(local.machines.moves.under_way.token());
    while !local.gossip().is_caught_up() {
        local.env.sleep(SHORT_PAUSE).await;
    }
    // The lease of a process that crashed may take some seconds more to end.
    let (until, mut tried) = (local.env.now() + RESCUE_DELAY, BTreeSet::new());
    while local.env.now() < until {
        let mut rows = left_by_predecessors(&local);
        rows.retain(|row| local.lease.is_live() && tried.insert(row.name().clone()));
        let token =
            moving.take().or_else(|| rows.first().map(|_| local.machines.moves.under_way.token()));
        let in_fleet = local.gossip().unowned().max(rows.len()).max(1);
        let share_per_s = FLEET_RESCUES_PER_S.end() * rows.len() / in_fleet;
        let limit = RateLimit::new(share_per_s.max(1) as u32, 1);
        limit.for_each(&local.env, rows, LOOKUPS_AT_ONCE / 2, |row| claim(&local, row)).await;
        drop(token);
        local.env.sleep_coarsely(POLL_INTERVAL).await;
    }
}

fn left_by_predecessors(local: &LocalIncarnation) -> Vec<Row> {
    let (gossip, me) = (local.gossip(), local.lease.incarnation());
    let ended = gossip.ended_authors().into_iter().filter_map(|id| gossip.member(id));
    let predecessors = ended.map(|member| member.incarnation).filter(|it| it.host == me.host);
    let left = predecessors.flat_map(|earlier| {
        // A host of the same name at another address may only be stopped, and still have its guests.
        let is_surely_dead = move |owner| owner == earlier.id && earlier.address == me.address;
        let rows = gossip.rows_by(earlier.id).into_iter();
        rows.filter(move |row| row.machine().is_some_and(|it| it.owner.is_none_or(is_surely_dead)))
    });
    left.collect()
}

async fn claim(local: &LocalIncarnation, row: Row) {
    give_way(&local.env).await;
    while !local.host.parts.bucket.limiter().has_headroom(Work::Takeover) {
        local.env.sleep(local.env.jitter(POLL_INTERVAL)).await;
    }
    // This host may have come back with another QEMU, or without KVM.
    if local.replica.known_position(&row.key) == row.stamp
        && !local.machines.is_draining()
        && local.ranking().takers_for_its_memory(row.name()).is_empty()
    {
        let take = Command::Take { from: None, even_if_awake: false };
        let (name, deadline) = (row.name(), local.env.now() + REQUEST_DEADLINE);
        let taken = local.machines.send_command(name, take, Preconditions::default(), deadline);
        if let Err(error) = taken.await {
            tracing::debug!(machine = %name, ?error, "cannot take back");
        }
    }
}

/// Whether `row` is of a machine that its last owner has released.
pub(super) fn is_released(row: &Row) -> bool {
    row.machine().is_some_and(|machine| machine.owner.is_none())
}

/// The hosts that may be about to come back for the machines which they released.
#[derive(Default)]
pub(super) struct Awaited {
    leavers: BTreeMap<IncarnationId, Leaver>,
    /// Until when this host waits for the rest of a fleet that was stopped as a whole.
    fleet_until: Option<Instant>,
    /// Whose the leases in the bucket are, or None for one that has gone.
    holders: BTreeMap<IncarnationId, Option<HostName>>,
}

/// An incarnation that has ended.
struct Leaver {
    until: Instant,
    /// Whether its host was back, and how many machines it had left, at the last look.
    seen: (bool, usize),
}

impl Awaited {
    /// Whether to leave alone the machines that `leaver` released, of which there are so many `left`.
    /// The wait begins again when its host is back, and for as long as that is taking them.
    pub fn awaits_host(
        &mut self,
        local: &LocalIncarnation,
        leaver: IncarnationId,
        left: usize,
    ) -> bool {
        let (gossip, now) = (local.gossip(), local.env.now());
        self.leavers.retain(|&id, _| gossip.member(id).is_some());
        let Some(member) = gossip.member(leaver) else { return false };
        let new = Leaver { until: now + RETURN_WITHIN, seen: (false, left) };
        let wait = self.leavers.entry(leaver).or_insert(new);
        if now < wait.until && running_hosts(local).contains(&member.incarnation.host) {
            let (was_back, were_left) = std::mem::replace(&mut wait.seen, (true, left));
            if !was_back || left < were_left {
                wait.until = now + RETURN_WITHIN;
            }
        }
        now < wait.until
    }

    /// Whether a host that has just started should leave alone the released machines that it has
    /// found in the bucket. Nothing says whose those were. But a machine mostly lives on the first
    /// host of its ranking, so it finds its way home once all the hosts that have leases are back.
    pub async fn awaits_fleet(&mut self, local: &LocalIncarnation, has_found_some: bool) -> bool {
        let (gossip, now) = (local.gossip(), local.env.now());
        if !gossip.is_caught_up() {
            return true;
        }
        if now >= *self.fleet_until.get_or_insert(now + RETURN_WITHIN) || !has_found_some {
            return false;
        }
        let members = gossip.members().into_iter().map(|member| member.incarnation);
        self.holders.extend(members.map(|it| (it.id, Some(it.host))));
        let leases = local.membership.listing();
        let unread = leases.keys().filter(|id| !self.holders.contains_key(id));
        let count = (FLEET_LEASE_READS_PER_ROUND / leases.len().max(1)).min(LEASE_READS_AT_ONCE);
        let reads = Vec::from_iter(unread.take(count).map(|&id| holder(local, id)));
        let read = local.env.timeout(LEASE_READ_TIMEOUT, join_all(reads)).await;
        self.holders.extend(read.into_iter().flatten().flatten());

        let running = running_hosts(local);
        let is_back = |host: &Option<HostName>| host.as_ref().is_none_or(|it| running.contains(it));
        !leases.keys().all(|id| self.holders.get(id).is_some_and(is_back))
    }
}

async fn holder(
    local: &LocalIncarnation,
    id: IncarnationId,
) -> Option<(IncarnationId, Option<HostName>)> {
    let lease = local.fence.read_lease(id, Class::Background).await.ok()?;
    Some((id, lease.map(|lease| lease.record.incarnation.host)))
}

/// The hosts that are alive, and have said what they can take.
fn running_hosts(local: &LocalIncarnation) -> BTreeSet<HostName> {
    let is_running = |it: &Member| it.status == Status::Alive && it.summary != Summary::default();
    local.gossip().members().into_iter().filter(is_running).map(|it| it.incarnation.host).collect()
}
