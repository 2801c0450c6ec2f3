//! Whether a larger group could run the machines of a host that is cut off from it. If not, that host
//! keeps them, since it can still serve the clients that reach it.

use std::net::SocketAddr;

use roost_fence::lease::Slots;
use roost_gossip::{Gossip, Member, Summary};
use roost_types::{Drivers, IncarnationId, Row};

/// The room of a host that has not been heard from yet.
pub(super) const UNKNOWN: Slots = Slots { all: u32::MAX, linux: u32::MAX };

/// The free slots of this host and of the `peers` in its group.
pub(super) fn free(own: &Summary, peers: &[Member]) -> Slots {
    let hosts = peers.iter().map(|peer| &peer.summary).chain([own]);
    hosts.map(free_on).fold(Slots::default(), |sum, free| Slots {
        all: sum.all.saturating_add(free.all),
        linux: sum.linux.saturating_add(free.linux),
    })
}

fn free_on(host: &Summary) -> Slots {
    if host.slots == 0 {
        return UNKNOWN;
    }
    let all = if host.draining { 0 } else { host.slots.saturating_sub(host.machines) };
    Slots { all, linux: if host.drivers.covers(Drivers::LINUX) { all } else { 0 } }
}

/// How many slots the host at `address` needs. Those of its `peers` with lower addresses come first,
/// so that they do not all count on the same slots.
pub(super) fn needed(address: SocketAddr, own: &Summary, peers: &[Member]) -> u32 {
    let ahead = peers.iter().filter(|peer| own.machines > 0 && peer.incarnation.address < address);
    ahead.fold(own.machines, |sum, peer| sum.saturating_add(peer.summary.machines))
}

/// How many Linux machines `owner` has. This looks at all its rows.
pub(super) fn linux_machines(gossip: &Gossip, owner: IncarnationId) -> u32 {
    let rows = gossip.rows_by(owner);
    let owned = rows.iter().filter_map(Row::machine).filter(|it| it.owner == Some(owner));
    owned.filter(|it| it.settings.needs() != Drivers::NONE).count() as u32
}

#[cfg(test)]
mod tests {
    use roost_fence::lease::Group;

    use super::*;

    #[test]
    fn a_group_without_qemu_has_room_for_probes_and_for_no_linux_machine() {
        let host = Summary { slots: 10, machines: 4, ..Summary::default() };
        let group = |host| Group { size: 2, call: 1, free: Some(free(&host, &[])) };
        assert!(group(host).may_have(Slots { all: 6, linux: 0 }));
        assert!(!group(host).may_have(Slots { all: 7, linux: 0 }));
        assert!(!group(host).may_have(Slots { all: 1, linux: 1 }));
        assert!(
            group(Summary { drivers: Drivers::LINUX, ..host }).may_have(Slots { all: 6, linux: 6 })
        );
    }
}
