//! `roost export` and `roost import`.

use std::cell::Cell;
use std::process::Stdio;
use std::time::Duration;

use roost_client::probe::{PAGE_BYTES, Space, page_bytes};
use roost_store::{Backend, Condition, Part};
use tokio::process::Command;

use crate::fsck::fsck;
use crate::harness::processes::{fails, freeze, roost, signal, succeeds};
use crate::harness::*;

/// `roost` with these words, on the bucket of `lab` and through its tap.
pub fn on_bucket(lab: &Lab, words: &str) -> Command {
    let ((endpoint, url), spec) = (lab.bucket_location(), lab.spec());
    let mut command = roost(lab.dir(), words);
    command.env("ROOST_BUCKET", url).env("ROOST_BUCKET_ENDPOINT", endpoint);
    command.env("AWS_ACCESS_KEY_ID", &spec.access_key_id);
    command.env("AWS_SECRET_ACCESS_KEY", &spec.secret_access_key);
    command
}

/// The same, with a backup that lies under `backup/` in the store of `keeper`, which has no hosts.
pub fn with_backup(lab: &Lab, keeper: &Lab, verb: &str, words: &str) -> Command {
    let ((endpoint, url), spec) = (keeper.bucket_location(), keeper.spec());
    let mut command = on_bucket(lab, &format!("{verb} {url}/backup {words}"));
    command.env("ROOST_BACKUP_ENDPOINT", endpoint);
    command.env("ROOST_BACKUP_ACCESS_KEY_ID", &spec.access_key_id);
    command.env("ROOST_BACKUP_SECRET_ACCESS_KEY", &spec.secret_access_key);
    command
}

/// A machine with 12 MiB of memory, a checkpoint at mark 1, mark 2 saved, and the volume `data`.
async fn make_vole(client: &Client) -> String {
    client.make_with_volume("vole", "data").await;
    client.fill("vole", Volume, 0..100, 7).await;
    client.fill("vole", Memory, 1000..4000, 8).await;
    client.mark("vole", 1).await;
    let checkpoint = client.checkpoint("vole").await.unwrap();
    client.mark("vole", 2).await;
    client.suspend("vole").await.unwrap();
    checkpoint
}

async fn check_vole(client: &Client) {
    until("the machine is known", async || client.machine("vole").await.is_ok()).await;
    retried(async || client.wake("vole").await).await;
    client.check_mark("vole", 2).await;
    client.check("vole", Memory, 1000..4000, Some(8)).await;
    client.check("vole", Volume, 0..100, Some(7)).await;
}

#[tokio::test]
async fn a_fork_with_a_copy_of_a_volume_is_exported_whole_without_its_parent() {
    let (lab, keeper, empty) = tokio::join!(Lab::start(1), Lab::start(0), Lab::start(1));
    make_vole(&lab.client(0)).await;
    succeeds(&mut lab.cli("fork vole shrew --volume copy")).await;
    succeeds(&mut with_backup(&lab, &keeper, "export", "shrew")).await;
    succeeds(&mut with_backup(&empty, &keeper, "import", "")).await;

    let client = empty.client(0);
    until("the machine is known", async || client.machine("shrew").await.is_ok()).await;
    retried(async || client.wake("shrew").await).await;
    client.check_mark("shrew", 2).await;
    client.check("shrew", Volume, 0..100, Some(7)).await;
    succeeds(&mut on_bucket(&empty, "fsck")).await;
}

/// L1910.
#[tokio::test]
async fn an_imported_checkpoint_of_a_superseded_guest_does_not_have_the_id_of_a_later_one() {
    /// Has the machine taken from the first host while that is stopped. Returns its guest's checkpoint.
    async fn supersede(lab: &Lab, mark: u64) -> String {
        let epoch = lab.client(0).machine("vole").await.unwrap().epoch;
        lab.client(0).mark("vole", mark).await;
        lab.add_host(HostSpec::default()).await.unwrap();
        lab.acquainted().await;
        lab.converged(1).await;
        lab.stop_past_its_lease(0).await;
        retried(async || lab.client(1).count("vole").await).await;
        lab.signal(0, Signal::CONT);
        until("its guest is kept", async || lab.times_logged(0, "has kept its guest") == 1).await;
        format!("superseded-{epoch}")
    }
    let (lab, keeper, empty) = tokio::join!(Lab::start(1), Lab::start(0), Lab::start(1));
    lab.client(0).make("vole").await;
    // This is the epoch in which an imported machine would first run.
    succeeds(&mut lab.cli("reboot vole")).await;
    let imported = supersede(&lab, 1).await;
    succeeds(&mut with_backup(&lab, &keeper, "export", "vole")).await;
    succeeds(&mut with_backup(&empty, &keeper, "import", "")).await;

    let client = empty.client(0);
    until("the machine is known", async || client.machine("vole").await.is_ok()).await;
    retried(async || client.wake("vole").await).await;
    let later = supersede(&empty, 2).await;
    for (checkpoint, mark) in [(later, 2), (imported, 1)] {
        client.restore("vole", &checkpoint).await.unwrap();
        client.check_mark("vole", mark).await;
    }
}

const RING_PAGES: u64 = 64;

/// The number of the last write to a ring in which write N fills page N mod its size from seed N.
/// Fails unless the pages are all as they were after that one write.
async fn last_write(client: &Client, name: &str, space: Space, most: u64) -> u64 {
    let found = retried(async || client.get_pages(name, space, 0, RING_PAGES).await).await.body;
    let is_there = |write: u64| {
        let page = write % RING_PAGES;
        found[page as usize * PAGE_BYTES..][..PAGE_BYTES] == page_bytes(write, page)
    };
    let last = (0..=most).rev().find(|&write| is_there(write)).unwrap();
    assert!((last + 1 - RING_PAGES..last).all(is_there), "{name}: {space:?} is of no one moment");
    last
}

#[tokio::test]
async fn an_export_under_load_comes_back_whole_in_an_empty_fleet() {
    let (lab, keeper, empty) = tokio::join!(Lab::start(3), Lab::start(0), Lab::start(2));
    let client = lab.client(0);
    let checkpoint = make_vole(&client).await;
    client.make("parent").await;
    client.mark("parent", 3).await;
    client.fork("parent", "fork", None).await.unwrap();
    client.delete("parent").await.unwrap();
    client.make_with_volume("writer", "ledger").await;
    client.make("sleeper").await;

    // One machine commits to its volume without pause, and the other sleeps after every few writes.
    let (saved, is_done) = ([Cell::new(0), Cell::new(0)], Cell::new(false));
    let load = async |name: &str, space: Space, saved: &Cell<u64>| {
        for write in (0..).take_while(|_| !is_done.get()) {
            client.fill(name, space, write % RING_PAGES..write % RING_PAGES + 1, write).await;
            if space == Disk && write % 4 == 0 {
                client.suspend(name).await.unwrap();
            }
            saved.set(if space == Disk { write - write % 4 } else { write });
        }
    };
    let exports = async {
        let mut floors = [RING_PAGES; 2];
        for _ in 0..3 {
            let has_moved_on = |at: usize| saved[at].get() > floors[at] + RING_PAGES;
            until("all is overwritten", async || has_moved_on(0) && has_moved_on(1)).await;
            floors = saved.each_ref().map(Cell::get);
            succeeds(&mut with_backup(&lab, &keeper, "export", "")).await;
        }
        is_done.set(true);
        floors
    };
    let ((), (), floors) =
        tokio::join!(load("writer", Volume, &saved[0]), load("sleeper", Disk, &saved[1]), exports);

    let said = succeeds(&mut with_backup(&empty, &keeper, "import", "")).await;
    assert!(said.contains("export 3: 4 machines, 2 volumes, 0 images;"), "{said}");
    let client = empty.client(1);
    check_vole(&client).await;
    client.restore("vole", &checkpoint).await.unwrap();
    client.check("vole", Disk, MARKED, Some(1 + (1 << 40))).await;
    assert!(last_write(&client, "writer", Volume, saved[0].get()).await >= floors[0]);
    assert!(last_write(&client, "sleeper", Disk, saved[1].get() + 4).await >= floors[1]);
    assert_eq!(refusal(client.delete_volume("ledger").await), 409);
    // The hosts find this one and take it over though nobody asks for it.
    empty.converged(4).await;
    retried(async || client.wake("fork").await).await;
    client.check_mark("fork", 3).await;
    succeeds(&mut fsck(&empty)).await;
}

#[tokio::test]
async fn an_export_whose_packs_are_collected_under_it_takes_the_later_state() {
    let (lab, empty) = tokio::join!(Lab::start(1), Lab::start(1));
    let client = lab.client(0);
    client.make("vole").await;
    client.fill("vole", Memory, 1000..4000, 1).await;
    client.suspend("vole").await.unwrap();
    let pack = side_pack(&lab, "machines/vole/").await;

    let hold = lab.tap.hold_reads(&pack);
    let file = lab.dir().join("backup.tar").display().to_string();
    let export = on_bucket(&lab, &format!("export {file}")).stdout(Stdio::null()).spawn();
    let mut export = export.unwrap();
    hold.caught_one().await;
    freeze(export.id().unwrap()).await;
    lab.tap.stop_catching();
    client.fill("vole", Memory, 1000..4000, 2).await;
    client.suspend("vole").await.unwrap();
    until("the pack is collected", async || lab.objects(&pack).await.is_empty()).await;
    assert_eq!(hold.release().await[0], 404);
    signal(export.id().unwrap(), Signal::CONT);
    assert!(export.wait().await.unwrap().success());

    succeeds(&mut on_bucket(&empty, &format!("import {file}"))).await;
    retried(async || empty.client(0).wake("vole").await).await;
    empty.client(0).check("vole", Memory, 1000..4000, Some(2)).await;
}

#[tokio::test]
async fn an_export_has_a_root_disk_and_its_volume_as_of_one_instant() {
    let (lab, empty) = tokio::join!(Lab::start(1), Lab::start(1));
    let client = lab.client(0);
    client.create_volume("data", 16).await.unwrap();
    client.create(&NewMachine { volume: Some("data".into()), ..sleepless("vole") }).await.unwrap();
    client.fill("vole", Volume, 0..1, 1).await;

    let hold = lab.tap.hold_reads("volumes/data/");
    let file = lab.dir().join("backup.tar").display().to_string();
    let export = on_bucket(&lab, &format!("export {file}")).stdout(Stdio::null()).spawn();
    let mut export = export.unwrap();
    hold.caught_one().await;
    freeze(export.id().unwrap()).await;
    lab.tap.stop_catching();
    // The page goes from the volume to the root disk, in the order that no crash can spoil.
    client.fill("vole", Disk, 0..1, 1).await;
    retried(async || client.call(&post("/v1/machines/vole/flush")).await).await;
    client.fill("vole", Volume, 0..1, 2).await;
    hold.release().await;
    signal(export.id().unwrap(), Signal::CONT);
    assert!(export.wait().await.unwrap().success());

    succeeds(&mut on_bucket(&empty, &format!("import {file}"))).await;
    retried(async || empty.client(0).wake("vole").await).await;
    empty.client(0).check("vole", Volume, 0..1, Some(2)).await;
    empty.client(0).check("vole", Disk, 0..1, Some(1)).await;
}

/// Kills the command once it has got as far as a write under `prefix` in the store of `lab`. That
/// write never lands.
async fn interrupt(lab: &Lab, prefix: &str, mut command: Command) {
    let hold = lab.tap.hold_writes(prefix, Stage::Request);
    let mut child = command.spawn().unwrap();
    hold.caught_one().await;
    child.kill().await.unwrap();
    lab.tap.stop_catching();
}

#[tokio::test]
async fn interrupted_runs_go_on_and_copy_nothing_twice_and_deleting_what_came_frees_its_space() {
    let (lab, keeper) = tokio::join!(Lab::start(1), Lab::start(0));
    let (client, run) = (lab.client(0), |verb, words| with_backup(&lab, &keeper, verb, words));
    make_vole(&client).await;
    interrupt(&keeper, "backup/exports/", run("export", "vole")).await;
    assert!(fails(&mut run("import", "")).await.contains("no export has finished"));
    let said = succeeds(&mut run("export", "vole")).await;
    assert_eq!(said, "export 1: 1 machine, 1 volume, 0 images; 0 B copied\n");

    let side_packs = lab.objects("machines/").await.into_iter().map(|(key, _)| key);
    let side_packs = Vec::from_iter(side_packs.filter(|key| key.contains('.')));
    client.mark("vole", 3).await;
    client.suspend("vole").await.unwrap();
    let size = async || keeper.objects("backup/").await.iter().map(|it| it.1).sum::<u64>();
    let before = size().await;
    keeper.tap.take_calls("");
    succeeds(&mut run("export", "")).await;
    assert!(size().await - before < before / 10);
    let calls = keeper.tap.take_calls("backup/machines/");
    let is_used = |key: &String| calls.iter().any(|call| call.key == format!("backup/{key}"));
    assert!(!side_packs.iter().any(is_used), "old side packs were used: {calls:?}");

    let mut intents = lab.objects("index/").await.into_iter().map(|(key, _)| key);
    let intent = intents.find(|key| key.contains("machine.vole.")).unwrap();
    client.delete("vole").await.unwrap();
    client.delete_volume("data").await.unwrap();
    // The machine's packs are all there by the time that its intent record is written.
    interrupt(&lab, intent.rsplit_once('.').unwrap().0, run("import", "--export 1")).await;
    lab.tap.take_calls("");
    interrupt(&lab, "machines/vole/", run("import", "--export 1")).await;
    let calls = lab.tap.take_calls("machines/vole/");
    assert!(!calls.iter().any(|it| it.method == Method::PUT && it.key.contains('.')), "{calls:?}");
    assert_eq!(refusal(client.machine("vole").await), 404);
    // That was the birth, for which the volume is reserved. Deleting the volume aborts it for good.
    retried(async || client.delete_volume("data").await).await;
    succeeds(&mut run("import", "--export 1")).await;
    check_vole(&client).await;
    let said = succeeds(&mut run("import", "--export 1")).await;
    assert!(said.contains("2 more had been imported before"), "{said}");

    client.fork("vole", "fork", None).await.unwrap();
    succeeds(&mut fsck(&lab)).await;
    for name in ["vole", "fork"] {
        client.delete(name).await.unwrap();
    }
    client.delete_volume("data").await.unwrap();
    until("the space returns", async || lab.stored_bytes().await < 64 << 10).await;
}

/// Flips a bit in the middle of the object at `key`, or flips it back.
async fn flip(lab: &Lab, key: &str) {
    let mut bytes = lab.store.get(key, Part::Whole).await.unwrap().bytes.to_vec();
    let middle = bytes.len() / 2;
    bytes[middle] ^= 1;
    lab.store.put(key, vec![bytes.into()], Condition::None).await.unwrap();
}

async fn side_pack(lab: &Lab, prefix: &str) -> String {
    let is_one = |(key, size): &(String, u64)| *size == 4 << 20 && key.contains('.');
    lab.objects(prefix).await.into_iter().find(is_one).unwrap().0
}

#[tokio::test]
async fn bad_input_gets_an_error_that_says_what_to_do_and_changes_nothing() {
    let (lab, keeper, empty) = tokio::join!(Lab::start(1), Lab::start(0), Lab::start(0));
    make_vole(&lab.client(0)).await;
    lab.client(0).make("sound").await;
    let refused = async |mut command: Command, why: &str| {
        let complaint = fails(&mut command).await;
        assert!(complaint.contains(why), "{complaint}");
    };
    let export = |words| with_backup(&lab, &keeper, "export", words);
    let import = |words| with_backup(&empty, &keeper, "import", words);
    refused(export("shrew"), "there is no machine shrew").await;
    refused(export("token/vole"), "volume/NAME").await;
    refused(with_backup(&empty, &keeper, "export", ""), "no fleet has used").await;
    refused(import(""), "not a backup").await;
    refused(on_bucket(&lab, &format!("export {}", lab.bucket_location().1)), "empty prefix").await;
    assert_eq!(keeper.objects("").await, []);

    // Damage in the fleet spoils only that machine's export, and is not used once it is repaired.
    let pack = side_pack(&lab, "machines/vole/").await;
    flip(&lab, &pack).await;
    refused(export(""), &format!("not in export 1:\n  machine vole: {pack} is missing or")).await;
    flip(&lab, &pack).await;
    let before = keeper.objects("backup/machines/vole/").await;
    succeeds(&mut export("")).await;
    let mut added = keeper.objects("backup/machines/vole/").await;
    added.retain(|object| !before.contains(object));
    let [(copy, _)] = &added[..] else { panic!("one sound copy was wanted: {added:?}") };
    let listed = succeeds(&mut import("--list --export 1")).await;
    assert!(listed.ends_with("export 1 holds:\nmachine sound\nvolume data\n"), "{listed}");
    refused(import("--export 1 vole"), "export 1 has no machine vole").await;
    refused(import("--export 3"), "no export 3").await;
    refused(with_backup(&lab, &keeper, "import", "vole"), "has one of that name").await;

    let catalog = "backup/exports/00000002".to_owned();
    let pack = copy.strip_prefix("backup/").unwrap();
    for (key, why) in [(copy.clone(), pack), (catalog, "export 2 is damaged")] {
        flip(&keeper, &key).await;
        refused(import(""), why).await;
        refused(import("--check"), why).await;
        flip(&keeper, &key).await;
    }
    assert_eq!(empty.objects("").await, []);
    succeeds(&mut import("")).await;
    succeeds(&mut fsck(&empty)).await;
    refused(with_backup(&empty, &keeper, "export", ""), "another fleet's backup").await;
}

#[tokio::test]
async fn calls_on_a_backup_with_keys_of_its_own_are_signed_for_the_region() {
    check_signed_for_eu_west_1(&[("AWS_REGION", "eu-west-1")]).await;
}

#[tokio::test]
async fn a_backup_can_be_in_another_region_than_its_fleet() {
    check_signed_for_eu_west_1(&[
        ("AWS_REGION", "eu-north-1"),
        ("ROOST_BACKUP_REGION", "eu-west-1"),
    ])
    .await;
}

async fn check_signed_for_eu_west_1(regions: &[(&str, &str)]) {
    use tokio::io::{AsyncBufReadExt, BufReader};

    let store = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
    let dir = tempfile::tempdir().unwrap();
    let mut import = roost(dir.path(), "import s3://roost/backup --list");
    import.env("ROOST_BACKUP_ENDPOINT", format!("http://{}", store.local_addr().unwrap()));
    import.env("ROOST_BACKUP_ACCESS_KEY_ID", "id").env("ROOST_BACKUP_SECRET_ACCESS_KEY", "secret");
    let _import = import.envs(regions.iter().copied()).kill_on_drop(true).spawn().unwrap();

    let mut head = BufReader::new(store.accept().await.unwrap().0).lines();
    let mut line = String::new();
    while !line.starts_with("authorization:") {
        line = head.next_line().await.unwrap().unwrap();
    }
    assert!(line.contains("/eu-west-1/s3/"), "{line}");
}

#[tokio::test]
async fn an_import_founds_a_fleet_in_no_newer_a_format_than_its_hosts_are_held_at() {
    let (lab, keeper, empty) = tokio::join!(Lab::start(1), Lab::start(0), Lab::start(0));
    lab.client(0).make("vole").await;
    succeeds(&mut with_backup(&lab, &keeper, "export", "")).await;
    succeeds(with_backup(&empty, &keeper, "import", "").env("ROOST_MAX_FORMAT", "7")).await;
    let record = empty.store.get("fleet.json", Part::Whole).await.unwrap().bytes;
    assert_eq!(serde_json::from_slice::<Value>(&record).unwrap()["format"], 7);
}

#[tokio::test]
async fn the_schedule_of_an_imported_machine_waits_for_its_first_call() {
    let (lab, keeper, empty) = tokio::join!(Lab::start(1), Lab::start(0), Lab::start(0));
    let new = json!({"name": "vole", "wake_every_s": 5});
    lab.client(0).call(&post("/v1/machines").json(&new)).await.unwrap();
    succeeds(&mut with_backup(&lab, &keeper, "export", "")).await;
    succeeds(&mut with_backup(&empty, &keeper, "import", "")).await;
    empty.add_host(HostSpec::default()).await.unwrap();
    empty.converged(1).await;
    tokio::time::sleep(Duration::from_secs(7)).await;
    assert_eq!(empty.total_so_far("roost_alarms_total").await, 0.0);
    retried(async || empty.client(0).count("vole").await).await;
    until("an alarm comes", async || empty.total_so_far("roost_alarms_total").await > 0.0).await;
}

#[tokio::test]
async fn an_export_that_the_backup_has_no_room_for_adds_no_catalog() {
    let (lab, keeper) = tokio::join!(Lab::start(1), Lab::start(0));
    make_vole(&lab.client(0)).await;
    lab.client(0)
        .call(&post("/v1/volumes").json(&json!({"name": "empty", "size_mib": 16})))
        .await
        .unwrap();
    keeper.tap.set(Mode::Unwritable("backup/machines/"));
    let complaint = fails(&mut with_backup(&lab, &keeper, "export", "")).await;
    assert!(complaint.contains("cannot write to the backup"), "{complaint}");
    assert_eq!(keeper.objects("backup/exports/").await, []);
}

/// L3192.
#[tokio::test]
async fn a_whole_import_can_leave_out_a_machine_that_stands_in_its_way() {
    let (lab, keeper, other) = tokio::join!(Lab::start(1), Lab::start(0), Lab::start(1));
    crate::projects::project(&lab.client(0), "acme", json!({})).await.make("mole").await;
    lab.client(0).make("vole").await;
    other.client(0).make("vole").await;
    succeeds(&mut with_backup(&lab, &keeper, "export", "")).await;
    let refused = with_backup(&other, &keeper, "import", "").output().await.unwrap();
    assert!(String::from_utf8_lossy(&refused.stderr).contains("--except"), "{refused:?}");

    succeeds(&mut with_backup(&other, &keeper, "import", "--except vole")).await;
    let client = other.client(0);
    client.call(&get("/v1/projects/acme")).await.unwrap();
    until("the machine is known", async || client.machine("mole").await.is_ok()).await;
}
