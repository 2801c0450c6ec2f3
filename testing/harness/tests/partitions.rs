//! Real hosts, each in a network namespace, whose links to each other are cut. Each test starts
//! itself again in namespaces of its own, so it needs the process that `cargo nextest` gives it.

#![allow(clippy::unwrap_used, reason = "a test")]

use std::path::Path;
use std::time::{Duration, Instant};

use futures::future::join_all;
use roost_client::probe::Status;
use roost_client::{Client, NewMachine};
use roost_harness::{Namespaces, between};
use roost_launcher::{Fleet, FleetSpec};
use rustix::process::{Pid, Signal, kill_process};
use tokio::time::sleep;

/// Only a failing test waits this long.
const TIMEOUT: Duration = Duration::from_secs(90);

struct Lab {
    namespaces: Namespaces,
    fleet: Fleet,
    /// Each machine's guest, which runs with a count of 1, and its host.
    guests: Vec<(Status, usize)>,
}

impl Lab {
    async fn start(hosts: usize) -> Self {
        let namespaces = Namespaces::enter().unwrap().expect("network namespaces are allowed");
        let roost = Path::new(env!("CARGO_BIN_EXE_roost-test")).with_file_name("roost");
        namespaces.wire(hosts).await.unwrap();
        let mut spec = FleetSpec { bucket: Namespaces::bucket(), ..FleetSpec::new(roost, hosts) };
        spec.hosts.iter_mut().enumerate().for_each(|(host, spec)| Namespaces::place(host, spec));
        let fleet = Fleet::start(spec).await.unwrap();
        for client in fleet.clients() {
            let alive = async || {
                client.hosts().await.unwrap().hosts.iter().filter(|it| it.status == "alive").count()
            };
            until(async || alive().await == hosts).await;
        }
        let make = async |number| {
            let (name, client) = (format!("m{number}"), fleet.client(0));
            let machine = NewMachine { idle_timeout_ms: Some(0), ..NewMachine::named(&name) };
            let host = client.create(&machine).await.unwrap().host.unwrap();
            (client.count(&name).await.unwrap().0, fleet.index_of(&host).unwrap())
        };
        let guests = join_all((0..8 * hosts).map(make)).await;
        Self { namespaces, fleet, guests }
    }

    fn guests_of(&self, host: usize) -> Vec<&Status> {
        self.guests.iter().filter(|(_, on)| *on == host).map(|(guest, _)| guest).collect()
    }

    async fn split(&self, few: &[usize], meanwhile: impl Future<Output = ()>) {
        let rest: Vec<_> = (0..self.fleet.host_count()).filter(|it| !few.contains(it)).collect();
        let links = between(few, &rest);
        self.namespaces.cut("cut", &links).await.unwrap();
        meanwhile.await;
        self.namespaces.mend("cut", &links).await.unwrap();
    }

    /// How many leases were given up by their holders, and how many were taken from them.
    async fn resigned_and_lost(&self) -> [f64; 2] {
        let mut sums = [0.0; 2];
        for client in self.fleet.clients() {
            let metrics = client.metrics().await.unwrap();
            sums[0] += metrics.sum("roost_resignations_total", "").unwrap();
            sums[1] += metrics.sum("roost_leases_lost_total", "").unwrap();
        }
        sums
    }

    /// What a host says of itself in `GET /v1/hosts`.
    async fn status(&self, host: usize) -> String {
        let (name, listed) = (self.fleet.name(host), self.fleet.client(host).hosts().await);
        listed.unwrap().hosts.into_iter().find(|it| it.name == name).unwrap().status
    }
}

async fn until(mut holds: impl AsyncFnMut() -> bool) {
    let began = Instant::now();
    while !holds().await {
        assert!(began.elapsed() < TIMEOUT, "waited in vain");
        sleep(Duration::from_millis(100)).await;
    }
}

/// Waits until these machines answer through `client`, each with the memory that it had.
async fn answer_whole(client: &Client, guests: &[&Status]) {
    let began = Instant::now();
    let ask = async |before: &&Status| {
        until(async || match client.status(&before.name).await {
            Ok((now, _)) => {
                assert_eq!((&now.boot_id, now.counter), (&before.boot_id, 1), "{}", before.name);
                true
            }
            Err(error) if error.is_retryable() => false,
            Err(error) => panic!("{error}"),
        })
        .await;
    };
    join_all(guests.iter().map(ask)).await;
    println!("{} machines had answered after {:.1?}", guests.len(), began.elapsed());
}

#[tokio::test]
async fn a_host_that_is_cut_off_hands_its_machines_over_with_their_memory() {
    let lab = Lab::start(3).await;
    let few = lab.guests[0].1;
    lab.split(&[few], async {
        answer_whole(&lab.fleet.client((few + 1) % 3), &lab.guests_of(few)).await;
        assert_eq!(lab.status(few).await, "draining");
        let refusal = lab.fleet.client(few).create(&NewMachine::named("more")).await;
        assert!(refusal.unwrap_err().is_retryable());
    })
    .await;
    until(async || lab.status(few).await == "alive").await;
    answer_whole(&lab.fleet.client(few), &lab.guests_of(few)).await;
    assert_eq!(lab.resigned_and_lost().await, [1.0, 0.0]);
}

#[tokio::test]
async fn a_guest_that_will_not_pause_holds_up_no_other_and_loses_nothing() {
    let lab = Lab::start(3).await;
    let few = (0..3).max_by_key(|&host| lab.guests_of(host).len()).unwrap();
    let (guests, far) = (lab.guests_of(few), lab.fleet.client((few + 1) % 3));
    let busy = Pid::from_raw(guests[0].pid.cast_signed()).unwrap();
    kill_process(busy, Signal::STOP).unwrap();
    lab.split(&[few], async {
        answer_whole(&far, &guests[1..]).await;
        assert_eq!(lab.resigned_and_lost().await, [0.0, 0.0]);
        kill_process(busy, Signal::CONT).unwrap();
        answer_whole(&far, &guests[..1]).await;
    })
    .await;
}

#[tokio::test]
async fn nobody_resigns_in_an_even_split() {
    let lab = Lab::start(4).await;
    lab.split(&[0, 1], sleep(Duration::from_secs(20))).await;
    let all: Vec<_> = lab.guests.iter().map(|(guest, _)| guest).collect();
    answer_whole(&lab.fleet.client(0), &all).await;
    assert_eq!(lab.resigned_and_lost().await, [0.0, 0.0]);
}

#[tokio::test]
async fn a_host_that_peers_hear_but_cannot_connect_to_hands_its_machines_over() {
    let lab = Lab::start(3).await;
    let few = lab.guests[0].1;
    let (far, links) = ((few + 1) % 3, between(&[few], &[(few + 1) % 3, (few + 2) % 3]));
    lab.namespaces.cut_only("firewall", &links, "meta l4proto tcp").await.unwrap();
    answer_whole(&lab.fleet.client(far), &lab.guests_of(few)).await;
    lab.namespaces.mend("firewall", &links).await.unwrap();
    until(async || lab.status(few).await == "alive").await;
    answer_whole(&lab.fleet.client(few), &lab.guests_of(few)).await;
    assert_eq!(lab.resigned_and_lost().await, [1.0, 0.0]);
}
