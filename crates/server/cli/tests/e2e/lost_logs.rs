//! The bucket loses entries that the replicas have rows for, and the log still holds something, or
//! does again. A machine that has lost its end is damaged. Any other row has to give way.

use bytes::Bytes;
use roost_store::{Backend, Condition, Part};

use crate::damage::{assert_damaged, births_noted, lose};
use crate::fsck::fsck;
use crate::harness::processes::{fails, freeze, succeeds};
use crate::harness::*;

/// Makes a public machine, on host 0.
async fn make_public_vole(lab: &Lab) {
    let machine = post("/v1/machines").json(&json!({"name": "vole", "public": true}));
    lab.client(0).call(&machine).await.unwrap();
    births_noted(lab).await;
    move_to(lab, 0).await;
}

fn undrain(lab: &Lab, host: usize) -> Request {
    delete(format!("/v1/hosts/{}/drain", lab.name(host)))
}

/// Moves the machine to `host`, and leaves the other host drained so that it stays there.
async fn move_to(lab: &Lab, host: usize) {
    let (client, other) = (lab.client(host), 1 - host);
    retried(async || client.call(&undrain(lab, host)).await).await;
    retried(async || lab.client(other).drain(&lab.name(other)).await).await;
    let is_there =
        async || client.machine("vole").await.is_ok_and(|it| it.host == Some(lab.name(host)));
    until("it has moved", is_there).await;
}

/// Moves the machine to each of `hosts`, and makes it private. Then the last of them crashes, and
/// the bucket loses every object of the machine's but those that are `kept`. Returns what was lost.
async fn move_on_and_lose(lab: &Lab, hosts: &[usize], kept: &[String]) -> Vec<(String, Bytes)> {
    for &host in hosts {
        move_to(lab, host).await;
    }
    retried(async || lab.client(0).call(&update("vole", json!({"public": false}))).await).await;
    listed_as(lab, Some(false)).await;
    let owner = *hosts.last().unwrap();
    // A crash would end its lease at once, and the machine could be taken before the loss.
    freeze(lab.pid(owner).unwrap()).await;
    let mut lost = keys(lab).await;
    lost.retain(|key| !kept.contains(key));
    let mut copy = Vec::new();
    for key in &lost {
        // The other host may still be collecting.
        let object = lab.store.get(key, Part::Whole).await;
        copy.extend(object.map(|object| (key.clone(), object.bytes)));
    }
    lab.store.delete(&lost).await.unwrap();
    lab.kill(owner).await;
    lab.restart(owner).await.unwrap();
    retried(async || lab.client(1 - owner).call(&undrain(lab, 1 - owner)).await).await;
    copy
}

async fn put_back(lab: &Lab, objects: &[(String, Bytes)]) {
    for (key, bytes) in objects {
        lab.store.put(key, vec![bytes.clone()], Condition::None).await.unwrap();
    }
}

/// Every host refuses the machine as damaged, goes on listing it as private, and adds nothing to
/// its log.
async fn check_is_damaged(lab: &Lab) {
    let before = keys(lab).await;
    for client in lab.clients() {
        until("it is woken, or refused for good", async || match client.wake("vole").await {
            Err(CallError::Refused(answer)) => answer.error_code() == Some("damaged"),
            outcome => outcome.is_ok(),
        })
        .await;
        assert_damaged(client.wake("vole").await);
    }
    listed_as(lab, Some(false)).await;
    assert!(keys(lab).await.iter().all(|key| before.contains(key)));
}

async fn keys(lab: &Lab) -> Vec<String> {
    let keys = lab.objects("").await.into_iter().map(|(key, _)| key);
    keys.filter(|key| key.contains("vole")).collect()
}

/// Waits until every host lists the machine as `is_public`, or with None does not list it.
async fn listed_as(lab: &Lab, is_public: Option<bool>) {
    for client in lab.clients() {
        until("it is listed as the bucket has it", async || {
            let list: Value = client.call_json(&get("/v1/machines")).await.unwrap();
            list["machines"][0]["public"].as_bool() == is_public
        })
        .await;
    }
}

/// The machine is listed and served unasked, and its later rows win too.
async fn check_rows_follow_the_log(lab: &Lab) {
    listed_as(lab, Some(true)).await;
    for client in lab.clients() {
        let stranger = client.without_token();
        retried(async || stranger.count("vole").await).await;
    }
    retried(async || lab.client(0).call(&update("vole", json!({"public": false}))).await).await;
    listed_as(lab, Some(false)).await;
    succeeds(&mut fsck(lab)).await;
}

#[tokio::test]
async fn a_machine_whose_log_has_lost_its_end_is_damaged_and_can_be_deleted() {
    let lab = Lab::start(2).await;
    make_public_vole(&lab).await;
    let lost = move_on_and_lose(&lab, &[1, 0, 1, 0], &keys(&lab).await).await;
    check_is_damaged(&lab).await;
    retried(async || lab.client(0).call(&delete("/v1/machines/vole")).await).await;
    listed_as(&lab, None).await;
    // Whoever uses the name next may not have the lost row, which another host still has.
    let generation = |key: &String| key.strip_prefix("machines/vole/").map(|it| it[..8].to_owned());
    let last_lost = lost.iter().filter_map(|(key, _)| generation(key)).max();
    let last = keys(&lab).await.iter().filter_map(generation).max();
    assert!(last >= last_lost, "the log ends in generation {last:?}, before {last_lost:?}");

    let machine = post("/v1/machines").json(&json!({"name": "vole", "public": true}));
    retried(async || lab.client(0).call(&machine).await).await;
    assert!(lab.client(0).machine("vole").await.unwrap().epoch > 30);
    check_rows_follow_the_log(&lab).await;
}

/// No other host may take it, and the one that the log names has given it up.
#[tokio::test]
async fn a_machine_whose_log_is_cut_back_to_an_owner_that_is_alive_is_damaged() {
    let lab = Lab::start(2).await;
    make_public_vole(&lab).await;
    move_on_and_lose(&lab, &[1, 0, 1], &keys(&lab).await).await;
    check_is_damaged(&lab).await;
    retried(async || lab.client(1).call(&delete("/v1/machines/vole")).await).await;
    listed_as(&lab, None).await;

    let machine = post("/v1/machines").json(&json!({"name": "vole", "public": true}));
    retried(async || lab.client(0).call(&machine).await).await;
    check_rows_follow_the_log(&lab).await;
}

#[tokio::test]
async fn a_log_that_is_being_put_back_is_not_taken_over_half_way() {
    let lab = Lab::start(2).await;
    make_public_vole(&lab).await;
    let mut lost = move_on_and_lose(&lab, &[1, 0, 1], &[]).await;
    // The intent record comes first, and then the birth.
    lost.sort();
    let birth = lost.iter().position(|(key, _)| key.starts_with("machines/")).unwrap();
    put_back(&lab, &lost[..=birth]).await;
    until("it is not taken for deleted", async || {
        let Err(CallError::Refused(answer)) = lab.client(0).wake("vole").await else { return true };
        answer.error_code() == Some("damaged")
    })
    .await;
    assert_damaged(lab.client(0).wake("vole").await);
    put_back(&lab, &lost[birth + 1..]).await;
    retried(async || lab.client(0).wake("vole").await).await;
    listed_as(&lab, Some(false)).await;
    succeeds(&mut fsck(&lab)).await;
}

/// The hosts' row is just past the log's end, and only the owner that the log names may move it on.
#[tokio::test]
async fn a_log_that_is_put_back_behind_its_row_with_an_owner_that_is_alive_is_listed_again() {
    let lab = Lab::start(2).await;
    lab.tap.hold_scans();
    make_public_vole(&lab).await;
    // The tombstone then has the same generation as the entry before it.
    for is_public in [false, true] {
        lab.client(0).call(&update("vole", json!({"public": is_public}))).await.unwrap();
    }
    let mut copy = Vec::new();
    for key in keys(&lab).await {
        let object = lab.store.get(&key, Part::Whole).await;
        copy.extend(object.map(|object| (key, object.bytes)));
    }
    retried(async || lab.client(0).call(&delete("/v1/machines/vole")).await).await;
    listed_as(&lab, None).await;
    until("it is collected", async || lab.objects("index/").await.is_empty()).await;
    lab.store.delete(&keys(&lab).await).await.unwrap();
    put_back(&lab, &copy).await;
    lab.tap.stop_catching();
    check_rows_follow_the_log(&lab).await;
}

/// Its log is then just as if it had been imported again, but its intent record is not.
#[tokio::test]
async fn an_imported_machine_that_loses_all_but_its_birth_is_damaged() {
    let lab = Lab::start(2).await;
    make_public_vole(&lab).await;
    let backup = lab.dir().join("vole.tar");
    succeeds(&mut lab.on_bucket(&["export", backup.to_str().unwrap()])).await;
    retried(async || lab.client(0).call(&delete("/v1/machines/vole")).await).await;
    // No host may take it before the keys of its birth have been noted.
    freeze(lab.pid(0).unwrap()).await;
    freeze(lab.pid(1).unwrap()).await;
    succeeds(&mut lab.on_bucket(&["import", backup.to_str().unwrap()])).await;
    let birth = keys(&lab).await;
    (0..2).for_each(|host| lab.signal(host, Signal::CONT));
    retried(async || lab.client(0).wake("vole").await).await;
    move_on_and_lose(&lab, &[1, 0, 1], &birth).await;
    check_is_damaged(&lab).await;
}

#[tokio::test]
async fn such_an_import_is_not_served_exported_or_passed_though_no_row_shows_the_loss() {
    let case = async |is_put_back| {
        let lab = Lab::start(1).await;
        let (client, backup) = (lab.client(0), lab.dir().join("vole.tar"));
        let export = |file| lab.on_bucket(&["export", lab.dir().join(file).to_str().unwrap()]);
        client.make("vole").await;
        succeeds(&mut export("vole.tar")).await;
        client.delete("vole").await.unwrap();
        lab.kill(0).await;
        succeeds(&mut lab.on_bucket(&["import", backup.to_str().unwrap()])).await;
        succeeds(&mut export("fresh.tar")).await;
        let birth = copy_of_log(&lab).await;

        lab.restart(0).await.unwrap();
        retried(async || client.wake("vole").await).await;
        client.mark("vole", 2).await;
        client.suspend("vole").await.unwrap();
        let is_noted = async || lab.objects("index/").await.iter().any(|it| it.1 == 5);
        until("its intent record says `owned`", is_noted).await;
        lab.kill(0).await;
        let whole = copy_of_log(&lab).await;
        lose(&lab, "machines/vole/", "").await;
        lose(&lab, "registers/", "").await;
        put_back(&lab, &birth).await;

        fails(&mut fsck(&lab)).await;
        let complaint = fails(&mut export("lost.tar")).await;
        assert!(complaint.contains("its log ends as it was imported"), "{complaint}");
        lab.restart(0).await.unwrap();
        assert_damaged(client.wake("vole").await);
        if is_put_back {
            put_back(&lab, &whole).await;
            retried(async || client.wake("vole").await).await;
            client.check_mark("vole", 2).await;
        } else {
            retried(async || client.delete("vole").await).await;
        }
        succeeds(&mut fsck(&lab)).await;
    };
    futures::join!(case(true), case(false));
}

async fn copy_of_log(lab: &Lab) -> Vec<(String, Bytes)> {
    let mut copy = Vec::new();
    for (key, _) in lab.objects("machines/vole/").await {
        let object = lab.store.get(&key, Part::Whole).await;
        copy.extend(object.map(|object| (key, object.bytes)));
    }
    copy
}

/// Has the only host save the machine in two epochs, and leaves that host dead, so that no row is
/// left. The log is then as it was after the first. Returns the whole log.
async fn lose_the_last_epoch(lab: &Lab) -> Vec<(String, Bytes)> {
    let client = lab.client(0);
    client.mark("vole", 1).await;
    client.suspend("vole").await.unwrap();
    lab.kill(0).await;
    let first = copy_of_log(lab).await;
    lab.restart(0).await.unwrap();
    retried(async || client.wake("vole").await).await;
    client.mark("vole", 2).await;
    client.suspend("vole").await.unwrap();
    lab.kill(0).await;
    let whole = copy_of_log(lab).await;
    lose(lab, "machines/vole/", "").await;
    lose(lab, "registers/", "").await;
    put_back(lab, &first).await;
    whole
}

#[tokio::test]
async fn a_machine_that_is_behind_its_volume_is_not_exported() {
    let lab = Lab::start(1).await;
    lab.client(0).make_with_volume("vole", "data").await;
    let whole = lose_the_last_epoch(&lab).await;
    let export = |file| lab.on_bucket(&["export", lab.dir().join(file).to_str().unwrap()]);
    let complaint = fails(&mut export("first.tar")).await;
    assert!(complaint.contains("machine vole: its log ends before epoch"), "{complaint}");
    put_back(&lab, &whole).await;
    succeeds(&mut export("second.tar")).await;
}

#[tokio::test]
async fn a_machine_that_is_behind_its_volume_is_not_taken_over_though_no_row_shows_the_loss() {
    let case = async |is_put_back| {
        let lab = Lab::start(1).await;
        let client = lab.client(0);
        client.make_with_volume("vole", "data").await;
        let whole = lose_the_last_epoch(&lab).await;
        let before = keys(&lab).await;
        lab.restart(0).await.unwrap();
        assert_damaged(client.wake("vole").await);
        assert_eq!(keys(&lab).await, before);
        if is_put_back {
            put_back(&lab, &whole).await;
            retried(async || client.wake("vole").await).await;
            client.check_mark("vole", 2).await;
        } else {
            retried(async || client.delete("vole").await).await;
            client.delete_volume("data").await.unwrap();
        }
        succeeds(&mut fsck(&lab)).await;
    };
    futures::join!(case(true), case(false));
}

/// W22. The bucket and the hosts are then just as if the machine had never been woken again.
#[tokio::test]
async fn a_machine_whose_log_loses_its_end_without_a_trace_is_served_whole_as_of_the_rest() {
    let lab = Lab::start(1).await;
    lab.client(0).make("vole").await;
    lose_the_last_epoch(&lab).await;
    lab.restart(0).await.unwrap();
    retried(async || lab.client(0).wake("vole").await).await;
    lab.client(0).check_mark("vole", 1).await;
}

#[tokio::test]
async fn fsck_names_the_pin_of_a_fork_that_is_lost_without_a_trace() {
    let lab = Lab::start(1).await;
    let client = lab.client(0);
    client.make("parent").await;
    client.mark("parent", 1).await;
    client.make("vole").await;
    client.delete("vole").await.unwrap();
    client.fork("parent", "vole", None).await.unwrap();
    succeeds(&mut fsck(&lab)).await;
    lab.kill(0).await;
    let is_its = |key: &String| {
        key.starts_with("machines/vole/") || key.starts_with("index/") && key.contains("vole")
    };
    let lost = Vec::from_iter(lab.objects("").await.into_iter().map(|it| it.0).filter(is_its));
    lab.store.delete(&lost).await.unwrap();
    let (pin, _) = lab.objects("forks/").await.remove(0);
    let report = fsck(&lab).output().await.unwrap();
    assert!(!report.status.success());
    assert!(String::from_utf8_lossy(&report.stdout).contains(&pin));
}

#[tokio::test]
async fn a_machine_that_is_imported_after_its_row_was_withdrawn_is_listed() {
    let lab = Lab::start(2).await;
    make_public_vole(&lab).await;
    let backup = lab.dir().join("vole.tar");
    succeeds(&mut lab.on_bucket(&["export", backup.to_str().unwrap()])).await;
    move_on_and_lose(&lab, &[1, 0, 1], &[]).await;
    listed_as(&lab, None).await;
    succeeds(&mut lab.on_bucket(&["import", backup.to_str().unwrap()])).await;
    check_rows_follow_the_log(&lab).await;
}

/// A fleet that has the row of a lost volume of 32 MiB, in whose place one of 16 has been imported.
async fn fleet_with_a_replaced_volume() -> Lab {
    let lab = Lab::start(1).await;
    let (client, backup) = (lab.client(0), lab.dir().join("data.tar"));
    client.create_volume("data", 16).await.unwrap();
    succeeds(&mut lab.on_bucket(&["export", backup.to_str().unwrap()])).await;
    client.delete_volume("data").await.unwrap();
    until("it is collected", async || lab.objects("index/").await.is_empty()).await;
    client.create_volume("data", 32).await.unwrap();
    births_noted(&lab).await;
    // A scan between these steps would notice the loss.
    freeze(lab.pid(0).unwrap()).await;
    lose(&lab, "", "data").await;
    succeeds(&mut lab.on_bucket(&["import", backup.to_str().unwrap()])).await;
    lab.signal(0, Signal::CONT);
    lab
}

async fn listed_size(lab: &Lab) -> Option<u64> {
    let list: Value = lab.client(0).call_json(&get("/v1/volumes")).await.unwrap();
    list["volumes"][0]["size_mib"].as_u64()
}

#[tokio::test]
async fn a_volume_in_place_of_a_lost_one_is_listed_as_it_was_last_read_or_deleted() {
    let lab = fleet_with_a_replaced_volume().await;
    retried(async || lab.client(0).call(&get("/v1/volumes/data")).await).await;
    assert_eq!(listed_size(&lab).await, Some(16));
    retried(async || lab.client(0).delete_volume("data").await).await;
    assert_eq!(listed_size(&lab).await, None);
}

#[tokio::test]
async fn a_volume_in_place_of_a_lost_one_is_listed_as_it_is_though_nobody_reads_it() {
    let lab = fleet_with_a_replaced_volume().await;
    until("it is listed with its own size", async || listed_size(&lab).await == Some(16)).await;
    succeeds(&mut fsck(&lab)).await;
}
