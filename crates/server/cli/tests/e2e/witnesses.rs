//! Leases that are backed by witnesses, with real processes.

use std::time::Duration;

use tokio::time::sleep;

use crate::harness::*;

/// Well over a term, which is all that a lease lasts without grants.
const OUTAGE: Duration = Duration::from_secs(8);

async fn until_each_has_witnesses(lab: &Lab, count: usize) {
    let all = (lab.running().len() * count) as f64;
    until("all have witnesses", async || lab.total("roost_lease_witnesses").await == all).await;
}

async fn witnessed_fleet(hosts: usize) -> Lab {
    let lab = Lab::with_flags(hosts, &["--ride-out-s=55"]).await;
    lab.client(0).create(&sleepless("vole")).await.unwrap();
    lab.client(0).status("vole").await.unwrap();
    until_each_has_witnesses(&lab, hosts - 1).await;
    lab
}

/// The machine must answer through every host while no lease can be written.
async fn ride_out_an_outage(lab: &Lab) {
    let hold = lab.tap.hold_writes("leases/", Stage::Request);
    sleep(OUTAGE).await;
    for host in lab.running() {
        lab.client(host).status("vole").await.unwrap();
    }
    lab.tap.stop_catching();
    hold.release().await;
}

#[tokio::test]
async fn a_running_machine_answers_while_no_lease_can_be_written() {
    let lab = witnessed_fleet(3).await;
    ride_out_an_outage(&lab).await;
    assert_eq!(lab.total("roost_leases_ended_total").await, 0.0);
}

#[tokio::test]
async fn a_witness_that_has_died_is_replaced_before_the_next_outage() {
    let lab = witnessed_fleet(3).await;
    lab.kill((lab.owner("vole").await + 1) % 3).await;
    until_each_has_witnesses(&lab, 1).await;
    ride_out_an_outage(&lab).await;
}

#[tokio::test]
async fn a_link_that_turns_narrow_in_a_burst_of_uploads_costs_no_guest_its_memory() {
    let lab = Lab::start(0).await;
    lab.tap.set(Mode::Slow(Duration::from_millis(50)));
    let link = lab.tap.branch().await;
    let bucket_endpoint = Some(link.endpoint());
    lab.add_host(HostSpec { bucket_endpoint, ..HostSpec::default() }).await.unwrap();
    let owner = lab.client(0);
    owner.create(&NewMachine { memory_mib: Some(1024), ..sleepless("big") }).await.unwrap();
    owner.make("vole").await;
    for run in 1..=50 {
        owner.fill("big", Memory, 1024 * run..1024 * (run + 1), 1).await;
    }
    let before = owner.status("vole").await.unwrap().0;
    for _ in 0..2 {
        lab.add_host(HostSpec::default()).await.unwrap();
    }
    lab.converged(2).await;
    until_each_has_witnesses(&lab, 2).await;

    link.set(Mode::NarrowAfter(40 << 20));
    let keep_asking = async {
        loop {
            drop(lab.client(1).status("vole").await);
            sleep(Duration::from_millis(300)).await;
        }
    };
    let burst = async { tokio::join!(owner.suspend("big"), keep_asking) };
    drop(tokio::time::timeout(Duration::from_secs(45), burst).await);
    link.set(Mode::Normal);
    let after = retried(async || lab.client(1).status("vole").await).await.0;
    assert_eq!(after.boot_id, before.boot_id);
    assert_eq!(lab.total("roost_leases_ended_total").await, 0.0);
}

#[tokio::test]
async fn a_host_that_loses_the_bucket_saves_through_a_peer_and_hands_its_memory_over() {
    let lab = Lab::start(0).await;
    let link = lab.tap.branch().await;
    let bucket_endpoint = Some(link.endpoint());
    lab.add_host(HostSpec { bucket_endpoint, ..HostSpec::default() }).await.unwrap();
    let owner = lab.client(0);
    owner.create(&sleepless("vole")).await.unwrap();
    owner.fill("vole", Memory, 1024..4096, 1).await;
    let before = owner.status("vole").await.unwrap().0;
    lab.add_host(HostSpec::default()).await.unwrap();
    lab.converged(1).await;
    until_each_has_witnesses(&lab, 1).await;

    link.set(Mode::Away);
    let machines = async || lab.client(1).metrics().await.unwrap().sum("roost_machines", "");
    until("the other host takes it", async || machines().await == Some(1.0)).await;
    assert_eq!(retried(async || owner.status("vole").await).await.0.boot_id, before.boot_id);
    owner.check("vole", Memory, 1024..4096, Some(1)).await;
    assert!(lab.terminate(0, TEST_TIMEOUT).await.unwrap().success());
    assert_eq!(lab.total("roost_leases_ended_total").await, 0.0);
    lab.client(1).check("vole", Memory, 1024..4096, Some(1)).await;
}
