//! Damage in the bucket: `roost fsck` reports it, and no guest ever reads it.

use roost_store::{Backend, Condition, Part};
use tokio::process::Command;

use crate::harness::processes::{fails, roost, succeeds};
use crate::harness::*;

pub fn fsck(lab: &Lab) -> Command {
    let ((endpoint, url), spec) = (lab.bucket_location(), lab.spec());
    let mut fsck = roost(lab.dir(), &format!("fsck --bucket {url} --bucket-endpoint {endpoint}"));
    fsck.env("AWS_ACCESS_KEY_ID", &spec.access_key_id);
    fsck.env("AWS_SECRET_ACCESS_KEY", &spec.secret_access_key);
    fsck
}

/// Two sleeping machines. Gives the key of an old object that holds most of the first one's memory.
async fn two_machines(lab: &Lab) -> String {
    let client = lab.client(0);
    client.make("vole").await;
    client.fill("vole", Memory, 100..356, 1).await;
    client.suspend("vole").await.unwrap();
    client.make_with_volume("neighbour", "data").await;
    for name in ["vole", "neighbour"] {
        client.mark(name, 2).await;
        client.suspend(name).await.unwrap();
    }
    lab.objects("machines/vole/").await.into_iter().max_by_key(|(_, size)| *size).unwrap().0
}

async fn check_damage_is_reported_and_never_read(lab: &Lab) {
    fails(&mut fsck(lab)).await;
    let output = fsck(lab).arg("--json").output().await.unwrap();
    let report: Value = serde_json::from_slice(&output.stdout).unwrap();
    let problems = report["problems"].as_array().unwrap();
    let is_about_it = |problem: &Value| problem.as_str().unwrap().contains("machine vole");
    assert!(!problems.is_empty() && problems.iter().all(is_about_it), "{report}");

    lab.replace_every_host().await;
    let client = lab.client(0);
    retried(async || client.wake("neighbour").await).await;
    match client.get_pages("vole", Memory, 100, 256).await {
        Ok(answer) => panic!("damaged memory was read: {:?}", answer.headers),
        Err(error) => assert!(error.is_retryable(), "{error}"),
    }
    client.check_mark("neighbour", 2).await;
    client.delete("vole").await.unwrap();
    succeeds(&mut fsck(lab)).await;
}

#[tokio::test]
async fn a_sound_bucket_is_counted_and_left_untouched() {
    let lab = Lab::start(1).await;
    two_machines(&lab).await;
    lab.client(0).checkpoint("vole").await.unwrap();
    lab.client(0).fork("vole", "child", None).await.unwrap();
    lab.kill(0).await;
    let report = async || -> Value {
        serde_json::from_str(&succeeds(fsck(&lab).arg("--json")).await).unwrap()
    };

    let sound = report().await;
    let counts = ["machines", "checkpoints", "volumes"].map(|count| sound[count].as_u64().unwrap());
    assert_eq!((counts, &sound["problems"]), ([3, 1, 1], &json!([])));
    assert!(sound["needed"]["bytes"].as_u64() > Some(1 << 20));

    // A side pack whose commit never came.
    let objects = lab.objects("machines/vole/").await;
    let (last, _) = objects.iter().rfind(|(key, _)| !key.contains('.')).unwrap();
    let stray = format!("{last}.00000000000000aa");
    lab.store.put(&stray, vec![vec![1; 5 << 20].into()], Condition::None).await.unwrap();
    lab.tap.take_calls("");
    assert!(report().await["garbage"]["bytes"].as_u64() >= Some(5 << 20));
    assert!(lab.tap.take_calls("").iter().all(|call| call.method == Method::GET));
}

#[tokio::test]
async fn a_missing_pack_is_reported_and_never_read_as_zeros() {
    let lab = Lab::start(1).await;
    let key = two_machines(&lab).await;
    lab.store.delete(&[key]).await.unwrap();
    check_damage_is_reported_and_never_read(&lab).await;
}

#[tokio::test]
async fn a_missing_pack_is_reported_while_its_pages_are_being_overwritten() {
    let lab = Lab::start(1).await;
    let client = lab.client(0);
    client.make_with_volume("vole", "data").await;
    client.fill("vole", Volume, 0..900, 1).await;
    let objects = lab.objects("volumes/data/").await;
    let (key, _) = objects.into_iter().max_by_key(|(_, size)| *size).unwrap();
    // From here on the page map is in a later pack.
    client.fill("vole", Volume, 1000..1900, 1).await;
    lab.store.delete(std::slice::from_ref(&key)).await.unwrap();

    // Every read of the pack waits for one more write, so no two looks find as many chunks lost.
    let overwrite = async {
        let mut hold = lab.tap.hold_reads(&key);
        for page in 0.. {
            hold.caught_one().await;
            client.fill("vole", Volume, page..page + 1, 2).await;
            std::mem::replace(&mut hold, lab.tap.hold_reads(&key)).release().await;
        }
    };
    let mut fsck = fsck(&lab);
    let output = tokio::select! {
        output = fsck.output() => output.unwrap(),
        () = overwrite => unreachable!(),
    };
    let said = String::from_utf8_lossy(&output.stdout);
    assert!(said.contains(&format!("{key} is missing")), "{said}");
    assert_eq!(output.status.code(), Some(1));
}

#[tokio::test]
async fn a_log_that_could_not_be_checked_does_not_pass_for_sound() {
    let lab = Lab::start(1).await;
    lab.client(0).make("vole").await;
    lab.tap.set(Mode::Throttled("machines/vole/"));
    let output = fsck(&lab).arg("--json").output().await.unwrap();
    let report: Value = serde_json::from_slice(&output.stdout).unwrap();
    assert_eq!(report["unchecked"][0], "machine vole", "{report}");
    assert_eq!(output.status.code(), Some(1));
}

#[tokio::test]
async fn a_flipped_bit_is_reported_and_never_read() {
    let lab = Lab::start(1).await;
    let key = two_machines(&lab).await;
    let mut bytes = lab.store.get(&key, Part::Whole).await.unwrap().bytes.to_vec();
    let middle = bytes.len() / 2;
    bytes[middle] ^= 1;
    lab.store.put(&key, vec![bytes.into()], Condition::None).await.unwrap();
    check_damage_is_reported_and_never_read(&lab).await;
}

#[tokio::test]
async fn an_object_under_a_log_that_roost_did_not_write_is_reported() {
    let lab = Lab::start(1).await;
    lab.client(0).make("vole").await;
    let key = "machines/vole/zzz";
    lab.store.put(key, vec!["junk".into()], Condition::None).await.unwrap();
    check_the_only_problem_names(&lab, key).await;
}

#[tokio::test]
async fn an_unreadable_first_entry_is_reported_until_its_machine_is_deleted() {
    let lab = Lab::start(1).await;
    two_machines(&lab).await;
    let (first, _) = lab.objects("machines/vole/").await.remove(0);
    lab.store.put(&first, vec!["x".into()], Condition::None).await.unwrap();
    check_the_only_problem_names(&lab, &first).await;
    lab.client(0).delete("vole").await.unwrap();
    succeeds(&mut fsck(&lab)).await;
}

async fn check_the_only_problem_names(lab: &Lab, key: &str) {
    let output = fsck(lab).arg("--json").output().await.unwrap();
    let report: Value = serde_json::from_slice(&output.stdout).unwrap();
    let problems = report["problems"].as_array().unwrap();
    assert!(problems.len() == 1 && problems[0].as_str().unwrap().contains(key), "{report}");
    assert_eq!(output.status.code(), Some(1));
}

#[tokio::test]
async fn a_lost_pin_of_one_of_an_imports_pools_on_another_is_reported() {
    let (from, to) = tokio::join!(Lab::start(1), Lab::start(0));
    let client = from.client(0);
    client.make("vole").await;
    for (pages, forks) in [(100..120, ["a", "b"]), (200..220, ["c", "d"])] {
        client.fill("vole", Memory, pages, 1).await;
        client.suspend("vole").await.unwrap();
        for fork in forks {
            client.fork("vole", fork, None).await.unwrap();
        }
    }
    let file = from.dir().join("backup.tar").display().to_string();
    succeeds(&mut crate::backups::on_bucket(&from, &format!("export {file}"))).await;
    succeeds(&mut crate::backups::on_bucket(&to, &format!("import {file}"))).await;
    succeeds(&mut fsck(&to)).await;

    let pins = to.objects("forks/").await;
    let (pin, _) = pins.into_iter().find(|(key, _)| key.matches("-import").count() == 2).unwrap();
    to.store.delete(std::slice::from_ref(&pin)).await.unwrap();
    let said = String::from_utf8(fsck(&to).output().await.unwrap().stdout).unwrap();
    assert!(said.contains(&format!("Write an empty object at {pin}")), "{said}");
}
