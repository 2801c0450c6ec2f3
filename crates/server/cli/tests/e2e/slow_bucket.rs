//! One call to the bucket takes far longer than it should, while all the others go through.

use std::time::Duration;

use roost_client::probe::{Work, Write};
use tokio::time::sleep;

use crate::harness::*;

/// Longer than a suspend's grace and the time after which a guest counts as hung, together.
const LONGER_THAN_A_HANG: Duration = Duration::from_secs(9);

/// Leaves `host` as the only one of two that takes machines.
async fn send_machines_to(lab: &Lab, host: usize) {
    let name = async |host| lab.client(host).hosts().await.unwrap().own;
    let undrain = delete(format!("/v1/hosts/{}/drain", name(host).await));
    lab.client(host).call(&undrain).await.unwrap();
    lab.client(1 - host).drain(&name(1 - host).await).await.unwrap();
}

/// Once `hold` has caught a call, begins `action`, and lets the call go after `length`.
async fn while_held<F: Future>(lab: &Lab, hold: &Hold, length: Duration, action: F) -> F::Output {
    hold.caught_one().await;
    let release = async {
        sleep(length).await;
        lab.tap.stop_catching();
        hold.release().await;
    };
    tokio::join!(action, release).0
}

#[tokio::test]
async fn a_create_that_was_stuck_does_not_bring_back_a_deleted_machine() {
    let lab = Lab::start(2).await;
    send_machines_to(&lab, 0).await;
    let [first, second] = [0, 1].map(|host| lab.client(host).with_timeout(TEST_TIMEOUT));
    let create = post("/v1/machines").json(&sleepless("vole")).header("Idempotency-Key", "k");
    let hold = lab.tap.hold_next_write("machines/vole/", Stage::Request);
    assert_eq!(refusal(first.call(&create).await), 502);

    send_machines_to(&lab, 1).await;
    retried(async || second.call(&create).await).await;
    second.delete("vole").await.unwrap();
    send_machines_to(&lab, 0).await;
    hold.release().await;

    // This queues behind the stuck create, and finds the name taken if that goes through.
    retried(async || first.create(&sleepless("vole")).await).await;
}

#[tokio::test]
async fn a_create_that_went_to_two_hosts_does_not_bring_back_a_deleted_machine() {
    delete_under_a_stray_create(0).await;
}

#[tokio::test]
async fn a_stray_create_brings_nothing_back_when_the_name_has_had_other_lives_meanwhile() {
    delete_under_a_stray_create(2).await;
}

async fn delete_under_a_stray_create(later_lives: usize) {
    let lab = Lab::start(1).await;
    let (client, mut relay) = (lab.client(0).with_timeout(TEST_TIMEOUT), Relay::bind().await);
    let mut spec = HostSpec::default();
    spec.process.args = vec![format!("--peer-advertise={}", relay.front)];
    let far = lab.add_host(spec).await.unwrap();
    relay.lead_to(lab.peer_addr(far));
    lab.acquainted().await;
    let mut names = (0..).map(|number| format!("vole-{number}"));
    let name = loop {
        let made = client.create(&sleepless(&names.next().unwrap())).await.unwrap();
        client.delete(&made.name).await.unwrap();
        if made.host == Some(lab.name(far)) {
            break made.name;
        }
    };

    // The far host's answer is lost, so the near one creates the machine itself.
    let hold = lab.tap.hold_next_write(&format!("machines/{name}/"), Stage::Request);
    let lose_the_answer = async {
        hold.caught_one().await;
        relay.break_connections();
    };
    let machine = sleepless(&name);
    tokio::join!(client.create(&machine), lose_the_answer).0.unwrap();
    client.delete(&name).await.unwrap();
    if later_lives > 0 {
        // The far host is still busy with its copy, so these must go to the near one.
        lab.client(far).drain(&lab.name(far)).await.unwrap();
        until("it is known to be draining", async || {
            client.hosts().await.unwrap().hosts.iter().any(|host| host.status == "draining")
        })
        .await;
        for _ in 0..later_lives {
            client.create(&machine).await.unwrap();
            client.delete(&name).await.unwrap();
        }
        let undrain = Request::api(Method::DELETE, format!("/v1/hosts/{}/drain", lab.name(far)));
        lab.client(far).call(&undrain).await.unwrap();
    }
    hold.release().await;

    // This queues behind the far host's copy, and finds the name taken if that goes through.
    retried(async || lab.client(far).create(&machine).await).await;
}

#[tokio::test]
async fn a_delete_that_was_stuck_does_not_destroy_a_volume_that_has_been_used_since() {
    let lab = Lab::start(1).await;
    let client = lab.client(0).with_timeout(TEST_TIMEOUT);
    client.create_volume("data", 16).await.unwrap();
    let hold = lab.tap.hold_next_write("volumes/data/", Stage::Request);
    assert_eq!(refusal(client.delete_volume("data").await), 502);

    let user = NewMachine { volume: Some("data".into()), ..sleepless("vole") };
    client.create(&user).await.unwrap();
    client.fill("vole", Volume, 0..4, 1).await;
    client.delete("vole").await.unwrap();
    hold.release().await;
    // Nothing outside tells when the host has given up.
    sleep(Duration::from_secs(2)).await;

    client.create(&user).await.unwrap();
    client.check("vole", Volume, 0..4, Some(1)).await;
}

#[tokio::test]
async fn an_owner_says_nothing_of_a_machine_once_it_has_sent_its_last_entry() {
    let lab = Lab::start(1).await;
    let client = lab.client(0).with_timeout(TEST_TIMEOUT);
    client.make("vole").await;
    let hold = lab.tap.hold_next_write("machines/vole/", Stage::Answer);
    let status = async {
        hold.caught_one().await;
        let status = client.machine("vole").await;
        hold.release().await;
        status
    };
    // The tombstone is in the bucket, so any other host would say that the machine is gone.
    assert_eq!(refusal(tokio::join!(client.delete("vole"), status).1), 404);
}

#[tokio::test]
async fn a_guest_that_is_waiting_for_a_flush_is_not_taken_for_hung() {
    let lab = Lab::start(1).await;
    let client = lab.client(0).with_timeout(TEST_TIMEOUT);
    client.create(&NewMachine { disk_mib: Some(512), ..sleepless("vole") }).await.unwrap();
    let before = client.mark("vole", 1).await;

    // More than a host will hold unsaved, and then some: the guest needs two flushes to finish.
    let write = vec![Write { space: Disk, page: 100, count: 400 << 8, seed: 2 }];
    let work = Work { read: Vec::new(), write };
    let hold = lab.tap.hold_writes("machines/vole/", Stage::Request);
    let suspend = while_held(&lab, &hold, LONGER_THAN_A_HANG, client.suspend("vole"));
    drop(tokio::join!(client.work("vole", &work), suspend));

    assert_eq!(retried(async || client.status("vole").await).await.0.boot_id, before.boot_id);
    client.check_mark("vole", 1).await;
}

#[tokio::test]
async fn a_host_that_is_told_to_stop_finishes_the_create_that_it_has_in_hand() {
    let lab = Lab::start(2).await;
    send_machines_to(&lab, 0).await;
    let hold = lab.tap.hold_writes("machines/vole/", Stage::Request);
    let stop = while_held(&lab, &hold, Duration::from_secs(2), lab.terminate(0, TEST_TIMEOUT));
    let (client, vole) = (lab.client(0), sleepless("vole"));
    let (created, status) = tokio::join!(client.create(&vole), stop);
    created.unwrap();
    assert!(status.unwrap().success());
}

#[tokio::test]
async fn a_host_asks_systemd_for_more_time_for_as_long_as_it_is_saving() {
    let (lab, folder) = (Lab::start(1).await, tempfile::tempdir().unwrap());
    let path = folder.path().join("notify");
    let systemd = tokio::net::UnixDatagram::bind(&path).unwrap();
    lab.kill(0).await;
    lab.set_env(0, &[("NOTIFY_SOCKET", path.to_str().unwrap())]);
    lab.restart(0).await.unwrap();
    lab.client(0).create(&sleepless("vole")).await.unwrap();
    lab.client(0).fill("vole", Memory, 1024..1040, 1).await;
    let hold = lab.tap.hold_writes("machines/vole/", Stage::Request);
    let listen = async {
        let mut message = [0; 64];
        for _ in 0..3 {
            let length = tokio::time::timeout(TEST_TIMEOUT, systemd.recv(&mut message)).await;
            assert_eq!(&message[..length.unwrap().unwrap()], b"EXTEND_TIMEOUT_USEC=120000000\n");
        }
        lab.tap.stop_catching();
        hold.release().await;
    };
    assert!(tokio::join!(lab.terminate(0, TEST_TIMEOUT), listen).0.unwrap().success());
}

/// Machine `vole` runs, and page 1000 of its root disk is only in the bucket. Gives its epoch too.
async fn with_a_page_in_the_bucket() -> (Lab, u64) {
    let lab = Lab::start(1).await;
    lab.client(0).make("vole").await;
    lab.client(0).fill("vole", Disk, 1000..1001, 1).await;
    lab.client(0).suspend("vole").await.unwrap();
    lab.replace_every_host().await;
    let (_, answer) = retried(async || lab.client(0).status("vole").await).await;
    lab.wipe_cache(0).unwrap();
    (lab, answer.epoch().unwrap())
}

#[tokio::test]
async fn a_request_whose_guest_gets_no_page_is_refused_and_can_be_sent_again() {
    let (lab, epoch) = with_a_page_in_the_bucket().await;
    let client = lab.client(0).with_timeout(TEST_TIMEOUT);
    let hold = lab.tap.hold_reads("machines/vole/");
    assert!(matches!(refusal(client.get_pages("vole", Disk, 1000, 1).await), 502 | 503));

    lab.tap.stop_catching();
    hold.release().await;
    client.check("vole", Disk, 1000..1001, Some(1)).await;
    assert_eq!(client.status("vole").await.unwrap().1.epoch(), Some(epoch));
}

#[tokio::test]
async fn a_guest_that_is_waiting_for_a_page_is_not_taken_for_hung() {
    let (lab, epoch) = with_a_page_in_the_bucket().await;
    let client = lab.client(0).with_timeout(TEST_TIMEOUT);
    let hold = lab.tap.hold_reads("machines/vole/");
    let suspend = while_held(&lab, &hold, LONGER_THAN_A_HANG, client.suspend("vole"));
    drop(tokio::join!(client.get_pages("vole", Disk, 1000, 1), suspend));

    let (_, after) = retried(async || client.status("vole").await).await;
    assert_eq!(after.epoch(), Some(epoch));
}

#[tokio::test]
async fn a_move_does_not_undo_a_suspend_that_overlaps_it() {
    let lab = Lab::start(2).await;
    lab.client(0).make("vole").await;
    lab.client(0).wake("vole").await.unwrap();
    let old = lab.owner("vole").await;
    let new = lab.besides(old).with_timeout(TEST_TIMEOUT);

    // The birth and the release each end a generation, so this is the new host's claim.
    let hold = lab.tap.hold_writes("machines/vole/00000002-", Stage::Answer);
    new.drain(&lab.name(old)).await.unwrap();
    let suspend = retried(async || new.suspend("vole").await);
    while_held(&lab, &hold, Duration::from_millis(500), suspend).await;

    sleep(Duration::from_secs(1)).await;
    assert_eq!(new.machine("vole").await.unwrap().state, "asleep");
}

#[tokio::test]
async fn a_delete_does_not_wait_for_an_upload_and_a_pack_that_lands_late_is_collected() {
    let lab = Lab::start(1).await;
    let client = lab.client(0).with_timeout(TEST_TIMEOUT);
    client.make("vole").await;
    // These pages overflow the entry, so the commit's first write is a side pack.
    client.fill("vole", Memory, 100..6100, 1).await;
    let hold = lab.tap.hold_next_write("machines/vole/", Stage::Request);
    let delete = async {
        hold.caught_one().await;
        client.delete("vole").await.unwrap();
    };
    assert_eq!(refusal(tokio::join!(client.suspend("vole"), delete).0), 404);

    until("it has been collected", async || lab.objects("index/").await.is_empty()).await;
    assert!(hold.release().await[0].is_success());
    until_within(TEST_TIMEOUT, "only the fence entries are left", async || {
        lab.objects("machines/vole/").await.iter().all(|(_, size)| *size < 1024)
    })
    .await;
}

#[tokio::test]
async fn a_delete_waits_for_an_entry_that_has_been_sent() {
    let lab = Lab::start(1).await;
    let client = lab.client(0).with_timeout(TEST_TIMEOUT);
    client.make("vole").await;
    client.mark("vole", 1).await;
    // A tombstone that did not wait would aim at this entry's position, and be refused.
    let hold = lab.tap.hold_next_write("machines/vole/", Stage::Answer);
    let delete = while_held(&lab, &hold, Duration::from_secs(1), client.delete("vole"));
    tokio::join!(client.suspend("vole"), delete).1.unwrap();
}
