//! `--zone`, as clients and operators see it. The simulator tests the loss of a zone.

use crate::doctor::{examine, finding};
use crate::harness::processes::roost;
use crate::harness::*;

/// A fleet with a host in each of `zones`, once all its hosts know them.
async fn in_zones(zones: &[&str], slots: u32) -> Lab {
    let lab = Lab::start(0).await;
    for zone in zones {
        let mut host = HostSpec::default();
        host.process.args = vec![format!("--zone={zone}"), format!("--slots={slots}")];
        lab.add_host(host).await.unwrap();
    }
    for host in lab.running() {
        until("every zone is known", async || {
            let fleet = fleet_seen_by(&lab, host).await;
            fleet["hosts"].as_array().unwrap().iter().map(|it| &it["zone"]).eq(zones)
        })
        .await;
    }
    lab
}

async fn fleet_seen_by(lab: &Lab, host: usize) -> Value {
    let answer = lab.client(host).call(&Request::api(Method::GET, "/v1/hosts")).await.unwrap();
    serde_json::from_slice(&answer.body).unwrap()
}

#[tokio::test]
async fn the_api_the_metrics_and_doctor_say_whether_a_zone_could_be_lost() {
    let lab = in_zones(&["eu-west-1a", "eu-west-1a", "eu-west-1b"], 2).await;
    let client = lab.client(0);
    for (name, spare, mark) in [("a", 1, "ok"), ("b", 0, "ok"), ("c", -1, "warn")] {
        client.make(name).await;
        lab.converged((2 - spare) as u64).await;
        let zones = &fleet_seen_by(&lab, 0).await["zones"];
        assert_eq!((&zones[0]["name"], &zones[0]["hosts"]), (&json!("eu-west-1a"), &json!(2)));
        assert_eq!([&zones[0]["spare_slots"], &zones[1]["spare_slots"]], [spare, spare + 2]);
        assert_eq!(lab.total("roost_zone_spare_slots").await, f64::from(3 * spare));
        let (passed, report) = examine(&lab, "").await;
        let (found, said) = finding(&report, "zones");
        assert!(passed && found == mark && said.contains("without eu-west-1a"), "{report}");
    }
}

#[tokio::test]
async fn a_parents_pages_are_read_through_peers_only_within_a_zone() {
    for (zones, are_shared) in [(["a", "a", "a"], true), (["a", "b", "c"], false)] {
        // With one slot each, every host gets one of the machines.
        let lab = in_zones(&zones, 1).await;
        let client = lab.client(0);
        client.make("parent").await;
        client.mark("parent", 1).await;
        for name in ["one", "other"] {
            client.fork("parent", name, None).await.unwrap();
            client.check_mark(name, 1).await;
        }
        let through_peers = lab.total_so_far("roost_chunks_bytes_from_peers_total").await
            + lab.total_so_far("roost_chunks_home_failures_total").await;
        assert_eq!(through_peers > 0.0, are_shared, "{zones:?}");
    }
}

#[tokio::test]
async fn a_host_refuses_a_zone_that_is_no_name() {
    let dir = tempfile::tempdir().unwrap();
    for zone in ["", "a/b", &"z".repeat(64)] {
        let output = roost(dir.path(), &format!("host --zone={zone}")).output().await.unwrap();
        let said = String::from_utf8(output.stderr).unwrap();
        assert!(!output.status.success() && said.contains("1 to 63 letters"), "{said}");
    }
}

#[tokio::test]
async fn every_host_shows_its_build_and_its_pressure_and_settles() {
    let lab = in_zones(&["a", "b"], 1).await;
    for name in ["one", "other"] {
        lab.client(0).make(name).await;
    }
    let hosts = async || fleet_seen_by(&lab, 0).await["hosts"].as_array().unwrap().clone();
    until("both hosts are full, and have settled", async || {
        hosts().await.iter().all(|it| it["pressure"] == 1.0 && it["settled"] == true)
    })
    .await;
    let builds = Vec::from_iter(hosts().await.into_iter().map(|it| it["build"].clone()));
    let (version, id) = builds[0].as_str().unwrap().split_once('+').unwrap();
    assert_eq!((version, id.len(), &builds[1]), (env!("CARGO_PKG_VERSION"), 8, &builds[0]));
    assert_eq!(lab.total("roost_build_info").await, 2.0);
    assert!(lab.total("roost_host_pressure").await >= 2.0);
}
