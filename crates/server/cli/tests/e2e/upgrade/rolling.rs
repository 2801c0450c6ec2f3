//! Upgrading a fleet host by host, from format 7 to format 8.

use std::cell::Cell;
use std::path::PathBuf;
use std::time::Duration;

use futures::future::join_all;
use tokio::sync::RwLock;

use super::keys::KeyedCalls;
use crate::fleet::{record, refused, tool};
use crate::harness::processes::succeeds;
use crate::harness::*;

const NEW: &Release = &Release { binary: None, args: &[] };
pub const HOSTS: usize = 3;

/// What a host is started as.
pub struct Release {
    /// None for this build.
    pub binary: Option<PathBuf>,
    pub args: &'static [&'static str],
}

impl Release {
    fn host(&self) -> HostSpec {
        let mut host = HostSpec::default();
        host.process.binary.clone_from(&self.binary);
        host.process.args = self.args.iter().map(ToString::to_string).collect();
        host
    }
}

/// A fleet of old hosts, and the names of its busy machines, each of which has a volume.
pub async fn old_fleet(old: &Release) -> (Lab, Vec<String>) {
    let lab = Lab::start(0).await;
    for host in join_all([(); HOSTS].map(|()| lab.add_host(old.host()))).await {
        host.unwrap();
    }
    lab.acquainted().await;
    let names: Vec<_> = (0..8).map(|number| format!("vole-{number}")).collect();
    for (name, idle_timeout_ms) in names.iter().zip([0, 20].into_iter().cycle()) {
        lab.client(0).create_volume(name, 16).await.unwrap();
        let (idle_timeout_ms, volume) = (Some(idle_timeout_ms), Some(name.clone()));
        let machine = NewMachine { idle_timeout_ms, volume, ..sleepless(name) };
        lab.client(0).create(&machine).await.unwrap();
    }
    // This one is saved in the old format, and not woken until the end.
    lab.client(0).make("dormouse").await;
    lab.client(0).mark("dormouse", 1).await;
    lab.client(0).suspend("dormouse").await.unwrap();
    (lab, names)
}

/// Writes and checks each machine for ever, half of them with `token`, and counts the `rounds`.
pub async fn load(
    lab: &Lab,
    names: &[String],
    token: &str,
    in_service: &[RwLock<()>],
    rounds: &Cell<u64>,
) {
    join_all(names.iter().enumerate().map(async |(number, name)| {
        let seed = |round: u64| round * 100 + number as u64;
        for round in 1.. {
            let open = std::iter::repeat_with(|| rand::random_range(0..HOSTS))
                .find_map(|host| Some((lab.client(host), in_service[host].try_read().ok()?)));
            let (client, permit) = open.unwrap();
            let client = if number < 4 { client.with_token(token) } else { client };
            if round > 1 {
                client.check_mark(name, seed(round - 1)).await;
                client.check(name, Volume, 0..2, Some(seed(round - 1))).await;
            }
            client.fill(name, Volume, 0..2, seed(round)).await;
            assert_eq!(client.mark(name, seed(round)).await.counter, 2 * round, "{name}");
            drop(permit);
            rounds.set(rounds.get() + 1);
            tokio::time::sleep(Duration::from_millis(rand::random_range(0..60))).await;
        }
    }))
    .await;
}

/// Has each host make a token for a free name, which the next host forks `dormouse` to, and which
/// the one after that accepts. So every kind of call crosses between the releases.
pub async fn fork_through_each_host(lab: &Lab) {
    for host in 0..HOSTS {
        let [first, second, third] = [0, 1, 2].map(|step| lab.client((host + step) % HOSTS));
        let token = first.create_token(&["pup"], 3600).await.unwrap().token;
        second.fork("dormouse", "pup", None).await.unwrap();
        third.with_token(&token).check_mark("pup", 1).await;
        first.delete("pup").await.unwrap();
    }
}

/// This build, held to format 7, stands for the older release.
#[tokio::test]
async fn a_fleet_is_upgraded_under_load_across_a_change_of_format_and_no_answer_is_wrong() {
    upgrade_under_load(Release { binary: None, args: &["--max-format=7"] }).await;
}

/// Upgrades a fleet, with one roll-back on the way. No request may fail or get a wrong answer.
pub async fn upgrade_under_load(old: Release) {
    let (lab, names) = old_fleet(&old).await;
    let keyed = KeyedCalls::make(&lab.client(0)).await;
    let holders = Vec::from_iter(names.iter().map(String::as_str).chain(["unborn"]));
    let token = lab.client(0).create_token(&holders, 3600).await.unwrap().token;
    // As behind a load balancer: a host is sent nothing while it restarts, and nothing is retried.
    let (in_service, rounds) = ([(); HOSTS].map(RwLock::new), Cell::new(0));
    let load = load(&lab, &names, &token, &in_service, &rounds);
    let work = async || {
        let enough = rounds.get() + 40;
        until("the fleet has done some work", async || rounds.get() > enough).await;
    };
    let restart = async |host: usize, release: &Release| {
        let out_of_service = in_service[host].write().await;
        assert!(lab.terminate(host, TEST_TIMEOUT).await.unwrap().success());
        lab.set_binary(host, release.binary.clone());
        lab.set_args(host, release.args);
        lab.restart(host).await.unwrap();
        drop(out_of_service);
        work().await;
        keyed.check_repeats(&lab.client(host)).await;
        fork_through_each_host(&lab).await;
    };
    let formats = async || {
        let metrics = join_all(lab.clients().iter().map(Client::metrics)).await.into_iter();
        metrics.map(|it| it.unwrap().sum("roost_fleet_format", "").unwrap()).collect::<Vec<_>>()
    };

    let upgrade = async {
        work().await;
        restart(0, NEW).await;
        restart(1, NEW).await;
        // With one old host left, nothing is in the new format, so the others can still go back.
        let shown = succeeds(&mut tool(&lab, "fleet show", "")).await;
        assert!(shown.contains("host-2 reads up to format 7"), "{shown}");
        restart(0, &old).await;
        restart(2, NEW).await;
        assert_eq!(
            (record(&lab).await["format"].as_u64(), formats().await),
            (Some(7), vec![7.; 3])
        );

        restart(0, NEW).await;
        until("every host writes the new format", async || formats().await == [8.; 3]).await;
        work().await;
        // Its machines move by entries in the new format.
        restart(1, NEW).await;
        assert_eq!(lab.total("roost_gossip_skipped_total").await, 0.0);

        let complaint = refused(&lab, old.host()).await;
        assert!(complaint.contains("the fleet writes format 8"), "{complaint}");
        work().await;
    };
    tokio::select! {
        () = load => {}
        () = upgrade => println!("{} rounds of five requests were checked", rounds.get()),
    }
    lab.client(0).check_mark("dormouse", 1).await;
    lab.client(0).make("unborn").await;
    lab.client(1).with_token(&token).count("unborn").await.unwrap();
    lab.converged(10 + KeyedCalls::MACHINES).await;
    succeeds(&mut tool(&lab, "fsck", "")).await;
}
