//! The fleet's zones, and whether it has room to lose one.
//!
//! A zone is only a hint. It decides who witnesses a lease (`liveness/witnesses.rs`) and through
//! whom shared packs are read (`pack_homes.rs`). It has no part in a machine's ranking, which spreads
//! the machines of any set of lost hosts evenly over all the others.

use std::collections::BTreeSet;
use std::sync::Arc;

use roost_gossip::{Gossip, Member, Status};
use roost_types::{Env, Incarnation, Instant, Network, Zone};

use crate::calls::{Answer, Call, Peers, Route, ZoneRoom};

/// Every zone by name, going by the replica.
pub(crate) fn room(gossip: &Gossip) -> Vec<ZoneRoom> {
    let mut hosts = gossip.members();
    hosts.retain(|it| it.status != Status::Dead && !gossip.has_ended(it.incarnation.id));
    // Rows spread sooner than the counts in load reports.
    for host in &mut hosts {
        host.summary.machines = gossip.owned_by(host.incarnation.id) as u32;
    }
    room_among(&hosts, gossip.digest().0)
}

/// The same for these live `hosts`, in a fleet of so many `machines`.
fn room_among(hosts: &[Member], machines: usize) -> Vec<ZoneRoom> {
    let room_for = |zone: &Zone| {
        let (inside, mut others): (Vec<_>, Vec<_>) =
            hosts.iter().partition(|it| it.zone.as_ref() == Some(zone));
        others.retain(|it| !it.summary.draining);
        // Any of the zone's machines may need any of its drivers.
        let capacity = |Member { summary, .. }: &Member| {
            let is_able = inside.iter().all(|it| summary.drivers.covers(it.summary.drivers));
            i64::from(if is_able { summary.slots } else { summary.machines })
        };
        ZoneRoom {
            zone: zone.clone(),
            hosts: inside.len() as u32,
            machines: inside.iter().map(|it| u64::from(it.summary.machines)).sum(),
            spare_slots: others.into_iter().map(capacity).sum::<i64>() - machines as i64,
        }
    };
    let zones = BTreeSet::from_iter(hosts.iter().filter_map(|it| it.zone.as_ref()));
    zones.into_iter().map(room_for).collect()
}

/// The zones as `host` sees them, for a program that is no host itself. None if it does not say.
pub async fn ask_for_zones(
    env: &Env,
    network: Arc<dyn Network>,
    host: &Incarnation,
    deadline: Instant,
) -> Option<Vec<ZoneRoom>> {
    match Peers(network, env.clone()).call(Route::to(host), Call::Zones, deadline).await {
        Ok(Answer::Zones(zones)) => Some(zones),
        _ => None,
    }
}

#[cfg(test)]
mod tests {
    use roost_gossip::Summary;
    use roost_types::{Drivers, IncarnationId};

    use super::*;

    fn host(zone: &str, slots: u32, machines: u32) -> Member {
        let (host, address) = ("host".parse().unwrap(), "10.0.0.1:7".parse().unwrap());
        Member {
            incarnation: Incarnation { id: IncarnationId(1), host, address },
            status: Status::Alive,
            summary: Summary { slots, machines, ..Summary::default() },
            zone: zone.parse().ok(),
        }
    }

    fn spare(hosts: &[Member], machines: usize) -> Vec<i64> {
        room_among(hosts, machines).iter().map(|it| it.spare_slots).collect()
    }

    #[test]
    fn only_hosts_that_would_take_a_zones_machines_count_as_room_for_them() {
        let mut hosts = [host("a", 20, 12), host("b", 10, 4), host("", 10, 2)];
        assert_eq!(spare(&hosts, 18), [2, 12]);
        assert_eq!(spare(&hosts, 21), [-1, 9], "three orphans need slots too");
        hosts[0].summary.drivers = Drivers::LINUX;
        assert_eq!(spare(&hosts, 18), [-12, 12]);
        hosts[2].summary.draining = true;
        assert_eq!(spare(&hosts, 18), [-14, 2]);
    }
}
