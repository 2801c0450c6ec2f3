//! `roost doctor --fleet`, and the call that moves one machine.

use std::process::Stdio;

use crate::harness::processes::{signal, succeeds};
use crate::harness::*;

/// Each step that a run has timed, with the kind of wake that it met.
pub async fn steps_of_a_run(lab: &Lab) -> Vec<(String, String)> {
    let report = succeeds(&mut lab.cli("doctor --fleet --json")).await;
    let report: Value = serde_json::from_str(&report).unwrap();
    let step = |it: &Value| {
        assert!(it["slowest_ms"].as_f64() >= it["median_ms"].as_f64() && it["median_ms"] != 0.0);
        let [step, wake] = ["step", "wake"].map(|field| it[field].as_str().unwrap_or("").into());
        (step, wake)
    };
    report["steps"].as_array().unwrap().iter().map(step).collect()
}

async fn names(lab: &Lab) -> Vec<String> {
    lab.client(0).machines().await.unwrap().into_iter().map(|it| it.name).collect()
}

#[tokio::test]
async fn a_check_of_the_fleet_times_every_step_and_deletes_its_own_machines_and_no_others() {
    let lab = Lab::start(2).await;
    let client = lab.client(0);
    let (abandoned, under_way) = ("doctor-1000000000-0", "doctor-9000000000-0");
    for name in [abandoned, under_way] {
        let new = json!({"name": name, "labels": {"made-by": "roost-doctor"}});
        client.call(&post("/v1/machines").json(&new)).await.unwrap();
    }
    let bystander = "doctor-1000000000-1";
    client.make(bystander).await;
    client.mark(bystander, 1).await;
    let epoch = client.machine(bystander).await.unwrap().epoch;

    let steps = steps_of_a_run(&lab).await;
    for (step, wake) in [
        ("create", ""),
        ("request while awake", "none"),
        ("request after idling", "hot"),
        ("request after a suspend", "warm"),
        ("fork", ""),
        ("move while awake", ""),
        ("move while asleep", ""),
    ] {
        assert!(steps.contains(&(step.into(), wake.into())), "{steps:?}");
    }
    until("only the others are listed", async || names(&lab).await == [bystander, under_way]).await;
    assert_eq!(client.machine(bystander).await.unwrap().epoch, epoch);
    client.check_mark(bystander, 1).await;
}

#[tokio::test]
async fn a_check_that_is_interrupted_during_its_create_still_deletes_that_machine() {
    for interruption in [Signal::INT, Signal::TERM, Signal::HUP] {
        let lab = Lab::start(1).await;
        let hold = lab.tap.hold_writes("machines/doctor-", Stage::Request);
        let doctor = lab.cli("doctor --fleet").stdout(Stdio::null()).stderr(Stdio::piped()).spawn();
        let doctor = doctor.unwrap();
        hold.caught_one().await;
        signal(doctor.id().unwrap(), interruption);
        lab.tap.stop_catching();
        hold.release().await;
        let output = doctor.wait_with_output().await.unwrap();
        assert!(String::from_utf8_lossy(&output.stderr).contains("interrupted"), "{output:?}");
        assert_eq!((output.status.code(), names(&lab).await), (Some(1), Vec::new()));
    }
}

#[tokio::test]
async fn a_machine_that_is_told_to_move_keeps_its_memory_on_another_host_if_there_is_one() {
    let lab = Lab::start(1).await;
    let (client, call) = (lab.client(0), post("/v1/machines/vole/move"));
    assert_eq!(refusal(client.call(&call).await), 404);
    client.make("vole").await;
    client.mark("vole", 1).await;
    assert_eq!(refusal(client.call(&call).await), 422);
    let stale = post("/v1/machines/vole/move").header("roost-if-epoch", 99_u64);
    assert_eq!(refusal(client.call(&stale).await), 409);

    lab.add_host(HostSpec::default()).await.unwrap();
    lab.acquainted().await;
    for _ in 0..2 {
        let before = lab.owner("vole").await;
        let moved: Value = retried(async || client.call_json(&call).await).await;
        assert_eq!(moved["host"], lab.name(1 - before));
        client.check_mark("vole", 1).await;
    }
}
