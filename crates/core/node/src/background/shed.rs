//! Moving busy machines from a host that is short of CPU to hosts that are not.
//!
//! What hosts know of each other's pressure is seconds old, and all of them may decide on it at once. So
//! each fills only its own part of the room that a taker has, and looks again once that has shown. The
//! taker still sets the pace of each move.

use std::collections::BTreeMap;
use std::sync::Arc;

use futures::{StreamExt, stream};
use roost_fence::lease::Renewals;
use roost_gossip::{Member, Status};
use roost_types::{IncarnationId, Name};

use super::hand_over::hand_over;
use crate::local::LocalIncarnation;
use crate::ranking::{cpu_of, is_much_busier};
use crate::rate_limit::RateLimit;
use crate::tuning::background::{
    FLEET_MOVES_PER_S, OFFERS_AT_ONCE, PRESSURE_GAP, SETTLE_FOR, SHORTEST_BALANCE_ROUND,
};

/// For each taker, the share of this host's load that it may be given.
pub(super) type Room = BTreeMap<IncarnationId, f32>;

/// Sheds load whenever this host has been much busier than some other for several rounds on end. Each move
/// holds a machine's requests up, so a passing burst must cause none.
pub async fn shed_when_pressed(local: Arc<LocalIncarnation>) {
    let (env, machines) = (&local.env, &local.machines);
    let (mut pressed, mut held_until) = (None, env.now());
    while !machines.is_leaving() {
        let interval =
            RateLimit::share(FLEET_MOVES_PER_S, local.membership.live_hosts(), 0).interval();
        env.sleep_coarsely(env.jitter(SHORTEST_BALANCE_ROUND.max(interval))).await;
        let (room, now) = (room_elsewhere(&local), env.now());
        // A bucket that has just been away has uploads to catch up on, and may go again.
        if !is_bucket_answering(&local) {
            held_until = now + SETTLE_FOR.end;
        }
        pressed = match pressed {
            _ if room.is_empty() || now < held_until => None,
            None => Some((now, machines.cpu_times())),
            Some((since, cpu_times)) if now >= since + 3 * SHORTEST_BALANCE_ROUND => {
                shed(&local, machines.loads_since(&cpu_times), room).await;
                None
            }
            pressed => pressed,
        };
    }
}

/// A guest that was stopped for a move in an outage would stay so until that had ended.
fn is_bucket_answering(local: &LocalIncarnation) -> bool {
    local.lease.is_live() && local.lease.renewals() == Renewals::Timely
}

/// Moves the busiest of the machines that have these shares of the host's load, for as long as there is
/// `room`. Each goes to the first host of its ranking that has some.
pub(super) async fn shed(
    local: &Arc<LocalIncarnation>,
    mut loads: Vec<(Name, f32)>,
    mut room: Room,
) {
    loads.sort_by(|a, b| b.1.total_cmp(&a.1));
    let mut moves = Vec::new();
    for (name, load) in loads {
        // A machine that overshoots by less than it mends still makes the two more even.
        let has_room =
            |it: &Member| room.get(&it.incarnation.id).is_some_and(|room| load < 2.0 * room);
        if room.values().any(|room| load < 2.0 * room)
            && let Some(taker) = local
                .ranking()
                .takers(&name)
                .find(|it| has_room(it) && local.ranking().fits_well(&name, it))
        {
            room.entry(taker.incarnation.id).and_modify(|room| *room -= load);
            moves.push((name.clone(), taker));
        }
    }
    let make = |(name, taker): (Name, Member)| async move {
        tracing::info!(machine = %name, to = %taker.incarnation.host, "moving a machine to a host that is less busy");
        metrics::counter!("roost_pressure_moves_total").increment(1);
        hand_over(local, &name, &taker, || {
            is_bucket_answering(local) && local.machines.may_move_unasked(&name)
        })
        .await;
    };
    stream::iter(moves).for_each_concurrent(OFFERS_AT_ONCE, make).await;
}

/// The room of the hosts that are much less busy than this one. Each one's distance from the fleet's mean
/// is shared among the hosts above that mean. A move costs its machine more than the usual peak does, so
/// only a host that is well above that peak looks for room.
fn room_elsewhere(local: &LocalIncarnation) -> Room {
    let own = local.machines.summary();
    if own.draining
        || !local.lease.is_live()
        || !local.machines.moves.under_way.is_empty()
        || cpu_of(&own) <= 3 * PRESSURE_GAP
    {
        return Room::new();
    }
    let mut hosts = local.gossip().members();
    hosts.retain(|it| it.status == Status::Alive && it.summary.condition.is_some());
    let is_rolling = hosts.iter().any(|it| it.summary.draining && it.summary.machines > 0);
    hosts.retain(|it| !it.summary.draining);
    let cpu = |it: &Member| f32::from(cpu_of(&it.summary));
    let mean = hosts.iter().map(cpu).sum::<f32>() / hosts.len() as f32;
    let all_excess: f32 = hosts.iter().map(|it| (cpu(it) - mean).max(0.0)).sum();
    let own_cpu = f32::from(cpu_of(&own));
    hosts
        .retain(|it| cpu(it) < mean && mean < own_cpu && is_much_busier(&own, cpu_of(&it.summary)));
    // In a rolling restart, a machine that went to any other host would soon have to move again.
    let restarted = local.gossip().newcomers();
    if is_rolling {
        hosts.retain(|it| restarted.contains(&it.incarnation.id));
    }
    let part = ((own_cpu - mean) / all_excess).min(1.0);
    hosts.iter().map(|it| (it.incarnation.id, (mean - cpu(it)) * part / own_cpu)).collect()
}
