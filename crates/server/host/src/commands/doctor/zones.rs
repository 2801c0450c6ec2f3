//! Whether the fleet has room to lose any one zone. Only its hosts know, so this asks one, as a peer.

use std::net::Ipv4Addr;

use anyhow::Context;
use futures::{StreamExt, stream};
use roost_fence::Fence;
use roost_fence::lease::LeaseState;
use roost_node::ZoneRoom;
use roost_peer::PeerPort;
use roost_store::{Bucket, Class};
use roost_types::{Env, FleetFormat, SystemRuntime};

use super::Finding;
use super::Verdict::{Fine, Skipped, Weak};
use crate::process::cluster_key::ClusterKey;
use crate::tuning::{DOCTOR_ASKS_AT_ONCE, DOCTOR_ASKS_FOR};

pub(super) async fn check(url: &str, endpoint: Option<&str>) -> Finding {
    let env = Env::new(SystemRuntime::current());
    match env.timeout(DOCTOR_ASKS_FOR, ask(&env, url, endpoint)).await {
        Ok(Ok(zones)) => judge(&zones),
        Ok(Err(why)) => Skipped.because(why),
        Err(_) => Skipped.because(format!("no host answered in {DOCTOR_ASKS_FOR:?}")),
    }
}

async fn ask(env: &Env, url: &str, endpoint: Option<&str>) -> anyhow::Result<Vec<ZoneRoom>> {
    let backend = roost_store::connect(env, url, endpoint)?;
    let fence = &Fence::new(env.clone(), Bucket::new(env.clone(), backend));
    let fleet = fence.read_fleet(Class::Waiting).await?.context("the fleet has no host yet")?;
    anyhow::ensure!(fleet.format >= FleetFormat::OLDEST, "its hosts are too old to be asked");
    let key = ClusterKey::from_environment().ok().context("no host answers without the secrets")?;
    let keys = key.for_joining(fence).await?.for_fleet(&fleet.id, &roost_store::prefix_of(url)?);
    // Nothing calls back, so the port need not be one that hosts can reach.
    let port = &PeerPort::bind(env.clone(), &keys, (Ipv4Addr::LOCALHOST, 0).into(), None)?;
    let ask_holder = |lease| async move {
        let lease = fence.read_lease(lease, Class::Waiting).await.ok()??.record;
        let host = (lease.state == LeaseState::Held).then_some(lease.incarnation)?;
        let deadline = env.now() + DOCTOR_ASKS_FOR / 3;
        roost_node::ask_for_zones(env, port.peer_client(), &host, deadline).await
    };
    let leases = stream::iter(fence.leases(Class::Waiting).await?);
    let answers = leases.map(ask_holder).buffer_unordered(DOCTOR_ASKS_AT_ONCE);
    let answer = answers.filter_map(std::future::ready).next().await;
    answer.context("no host is running, or none can be reached at its peer port")
}

fn judge(zones: &[ZoneRoom]) -> Finding {
    let Some(ZoneRoom { zone, spare_slots, .. }) = zones.iter().min_by_key(|it| it.spare_slots)
    else {
        return Skipped.because("no host has a --zone");
    };
    if *spare_slots >= 0 {
        return Fine.because(format!(
            "the others have room for any one zone's machines; without {zone}, {spare_slots} slots \
             would be free"
        ));
    }
    let short = zones.iter().filter(|it| it.spare_slots < 0);
    let short = Vec::from_iter(short.map(|it| format!("{} without {}", -it.spare_slots, it.zone)));
    Weak.because(format!(
        "the other zones would have no room for some machines: {}",
        short.join(", ")
    ))
    .fix("add hosts in other zones, or raise --slots there")
}
