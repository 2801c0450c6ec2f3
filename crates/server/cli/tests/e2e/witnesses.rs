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
