//! Giving hosts that have well under their share the machines that they rank first for.
//!
//! A machine only ever moves to its first choice, so it cannot go back and forth. A move may cost a
//! cold wake, and nobody is waiting for it. So the fleet as a whole moves few machines a second,
//! those that have least to lose go first, and nothing moves while any host is missing or a dead
//! one's machines are being taken over. A host that has restarted gets its own machines back first.

use std::collections::BTreeMap;
use std::sync::Arc;

use roost_gossip::{Member, Status};
use roost_types::{IncarnationId, Instant, Name};

use crate::local::LocalIncarnation;
use crate::machine::Purpose;
use crate::ranking::Fit;
use crate::rate_limit::RateLimit;
use crate::tuning::background::{
    FLEET_MOVES_PER_S, OFFERS_AT_ONCE, SETTLE_FOR, SETTLE_PER_NEWCOMER, SHORTEST_BALANCE_ROUND,
    STARVED_BELOW,
};

struct Balancer {
    local: Arc<LocalIncarnation>,
    /// Since when each host has been alive, with slots, and not draining.
    eligible_since: BTreeMap<IncarnationId, Instant>,
    /// The hosts that were short, the number of hosts and the number of this host's machines, when
    /// a round last found no machine to move. Hashing always leaves a few hosts of a large fleet
    /// short, and ranking every machine is costly, so rounds are skipped until this changes.
    fruitless: (Vec<IncarnationId>, usize, u32),
    /// How many machines dead hosts still owned in the last round.
    orphans: usize,
}

pub async fn run(local: Arc<LocalIncarnation>) {
    let (eligible_since, fruitless) = Default::default();
    let mut balancer = Balancer { local: local.clone(), eligible_since, fruitless, orphans: 0 };
    while !local.machines.is_leaving() {
        let (began, limit) = (
            local.env.now(),
            RateLimit::share(FLEET_MOVES_PER_S, local.membership.live_hosts(), 0),
        );
        let round = SHORTEST_BALANCE_ROUND.max(limit.interval());
        if local.lease.is_live() && !local.machines.summary().draining {
            let mut moves = balancer.plan();
            moves.truncate(round.div_duration_f64(limit.interval()).round() as usize);
            let local = &local;
            let make = |(name, purpose): (Name, Purpose)| async move {
                local.machines.hand_over(&name, purpose).await;
            };
            limit.for_each(&local.env, moves, OFFERS_AT_ONCE, make).await;
        }
        // A host that lags has better uses for its time.
        let next = began + local.env.jitter(round * local.env.stretch());
        local.env.sleep_coarsely(next - local.env.now()).await;
    }
}

impl Balancer {
    /// The moves that would be right now, the cheapest first.
    fn plan(&mut self) -> Vec<(Name, Purpose)> {
        let (local, now) = (self.local.clone(), self.local.env.now());
        let mut members = local.gossip().members();
        members.retain(|m| m.status == Status::Alive && !m.summary.draining && m.summary.slots > 0);
        let since = |m: &Member| self.eligible_since.get(&m.incarnation.id).copied().unwrap_or(now);
        self.eligible_since = members.iter().map(|m| (m.incarnation.id, since(m))).collect();
        let age = |m: &Member| now - self.eligible_since[&m.incarnation.id];

        // A move would queue for the bucket behind the takeovers, with its machine out of service.
        // Orphans that no host can take must not stop balancing for ever, so only a change counts.
        let dead = local.gossip().ended_authors().into_iter();
        let orphans = dead.map(|owner| local.gossip().owned_by(owner)).sum();
        if std::mem::replace(&mut self.orphans, orphans) != orphans && orphans > 0 {
            return Vec::new();
        }

        let sum = |of: fn(&Member) -> u32| members.iter().map(|m| f64::from(of(m))).sum::<f64>();
        let fleet_fullness = sum(|m| m.summary.machines) / sum(|m| m.summary.slots).max(1.0);
        let share = |m: &Member| fleet_fullness * f64::from(m.summary.slots);
        let is_short = |m: &&Member| f64::from(m.summary.machines + 2) < 0.9 * share(m);
        let short = members.iter().filter(|m| m.incarnation.id != local.id()).filter(is_short);
        let short = short.filter(|m| m.summary.spare_mib > 0);
        let other_newcomers = short.clone().filter(|m| age(m) <= SETTLE_FOR.end).count().max(1) - 1;
        let settled =
            (SETTLE_FOR.start + SETTLE_PER_NEWCOMER * other_newcomers as u32).min(SETTLE_FOR.end);
        let mut needy: BTreeMap<_, _> =
            short.filter(|m| age(m) > settled).map(|m| (m.incarnation.id, m.clone())).collect();
        // A host is short only for the moment while its last process still has machines to its name.
        for earlier in
            local.gossip().ended_authors().into_iter().filter_map(|id| local.gossip().member(id))
        {
            let has_left_some = || {
                local
                    .gossip()
                    .rows_by(earlier.incarnation.id)
                    .iter()
                    .any(|it| it.machine().is_some())
            };
            needy.retain(|_, m| m.incarnation.host != earlier.incarnation.host || !has_left_some());
        }
        let state =
            (needy.keys().copied().collect(), members.len(), local.machines.summary().machines);
        // Behind a partition, a host's first choice is only the first on its side.
        if needy.is_empty() || state == self.fruitless || !local.gossip().missing().is_empty() {
            return Vec::new();
        }

        // A machine that has made no commit since it came has nothing in the cache to lose. Those
        // that were kept for their requests take turns at the end, or they might fill every round.
        let (mut owned, own) = (local.machines.owned(), local.machines.summary());
        for (name, _, is_in_use) in &mut owned {
            *is_in_use |=
                local.machines.is_in_demand(name) && local.machines.is_costly_to_move(name);
        }
        owned.sort_by_cached_key(|(name, position, is_in_use)| {
            (*is_in_use, local.machines.put_off_until(name), position.index)
        });
        let (mut moves, mut is_fruitless) = (Vec::new(), true);
        for (name, _, is_in_use) in owned {
            let Some(first) = local.ranking().eligible(&name).next() else { continue };
            let Some(taker) = needy.get_mut(&first.incarnation.id) else { continue };
            let has = f64::from(taker.summary.machines);
            let is_starved = has < share(taker) * STARVED_BELOW && age(taker) > SETTLE_FOR.end;
            is_fruitless = false;
            let (settings, platform) = local.ranking().describe(&name);
            let fit = |host| Fit::of(settings.memory_mib, platform, host);
            if fit(&taker.summary) <= fit(&own) && has < share(taker) && (!is_in_use || is_starved)
            {
                taker.summary.machines += 1;
                let to = first.incarnation.id;
                moves.push((name, Purpose::Balance { to, even_if_awake: is_starved }));
            }
        }
        self.fruitless = if is_fruitless { state } else { Default::default() };
        moves
    }
}
