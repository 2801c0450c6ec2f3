//! Backups of a fleet whose bucket has lost something, and of one that has recovered from that.

use roost_store::{Backend, Condition, Part};
use tokio::process::Command;

use crate::backups::on_bucket;
use crate::harness::processes::{fails, succeeds};
use crate::harness::*;

fn run(lab: &Lab, verb: &str, words: &str) -> Command {
    on_bucket(lab, &format!("{verb} {} {words}", lab.dir().join("backup.tar").display()))
}

async fn stop(lab: &Lab) {
    assert!(lab.terminate(0, TEST_TIMEOUT).await.unwrap().success());
}

async fn start(lab: &Lab) -> Client {
    lab.wipe_cache(0).unwrap();
    lab.restart(0).await.unwrap();
    lab.client(0)
}

async fn lose(lab: &Lab, prefix: &str) {
    let keys = Vec::from_iter(lab.objects(prefix).await.into_iter().map(|(key, _)| key));
    lab.store.delete(&keys).await.unwrap();
}

/// Saves the root disk in two entries, so that the second holds the map and the first only pages.
async fn write_disk(client: &Client, seed: u64) {
    retried(async || client.wake("vole").await).await;
    for pages in [0..500, 500..1000] {
        client.fill("vole", Disk, pages, seed).await;
        client.flush("vole").await.unwrap();
    }
}

/// Checks that export N gives back what seed N wrote.
async fn check_both_exports(lab: &Lab) {
    let client = lab.client(0);
    for number in [1, 2] {
        retried(async || client.delete("vole").await).await;
        succeeds(&mut run(lab, "import", &format!("--export {number}"))).await;
        until("it has arrived", async || client.wake("vole").await.is_ok()).await;
        client.check("vole", Disk, 0..1000, Some(number)).await;
    }
}

#[tokio::test]
async fn exports_from_before_and_after_the_bucket_was_put_back_are_both_whole() {
    let lab = Lab::start(1).await;
    lab.client(0).make("vole").await;
    stop(&lab).await;
    let mut copy = Vec::new();
    for (key, _) in lab.objects("").await {
        copy.push((lab.store.get(&key, Part::Whole).await.unwrap().bytes, key));
    }
    write_disk(&start(&lab).await, 1).await;
    succeeds(&mut run(&lab, "export", "")).await;

    stop(&lab).await;
    lose(&lab, "").await;
    for (bytes, key) in copy {
        lab.store.put(&key, vec![bytes], Condition::None).await.unwrap();
    }
    write_disk(&start(&lab).await, 2).await;
    succeeds(&mut run(&lab, "export", "")).await;
    check_both_exports(&lab).await;
}

#[tokio::test]
async fn exports_from_before_and_after_a_log_was_lost_are_both_whole() {
    let lab = Lab::start(1).await;
    lab.client(0).make("vole").await;
    stop(&lab).await;
    for seed in [1, 2] {
        write_disk(&start(&lab).await, seed).await;
        succeeds(&mut run(&lab, "export", "")).await;
        if seed == 1 {
            stop(&lab).await;
            lose(&lab, "machines/").await;
            lose(&lab, "index/").await;
            succeeds(&mut run(&lab, "import", "")).await;
        }
    }
    check_both_exports(&lab).await;
}

#[tokio::test]
async fn a_deleted_machines_token_does_not_open_one_that_is_imported_after_its_log_was_lost() {
    let lab = Lab::start(1).await;
    let client = lab.client(0);
    client.make("vole").await;
    let dead = client.create_token(&["vole"], 3600).await.unwrap().token;
    client.delete("vole").await.unwrap();
    client.make("vole").await;
    succeeds(&mut run(&lab, "export", "")).await;
    stop(&lab).await;
    lose(&lab, "machines/").await;
    let intents = lab.objects("index/").await.into_iter().map(|(key, _)| key);
    let intents = Vec::from_iter(intents.filter(|key| key.contains("machine.vole.")));
    lab.store.delete(&intents).await.unwrap();

    succeeds(&mut run(&lab, "import", "")).await;
    let client = start(&lab).await;
    retried(async || client.wake("vole").await).await;
    assert_eq!(refusal(client.with_token(&dead).count("vole").await), 403);
}

#[tokio::test]
async fn a_machines_token_does_not_open_the_next_of_its_name_though_the_bucket_has_forgotten_it() {
    let lab = Lab::start(1).await;
    let client = lab.client(0);
    client.make("vole").await;
    let dead = client.create_token(&["vole"], 3600).await.unwrap().token;
    retried(async || client.with_token(&dead).count("vole").await).await;
    stop(&lab).await;
    let keys = lab.objects("").await.into_iter().map(|(key, _)| key);
    lab.store.delete(&Vec::from_iter(keys.filter(|key| key.contains("vole")))).await.unwrap();

    let client = start(&lab).await;
    client.make("vole").await;
    retried(async || client.wake("vole").await).await;
    assert_eq!(refusal(client.with_token(&dead).count("vole").await), 403);
    assert_eq!(refusal(client.with_token(&dead).delete("vole").await), 403);
}

#[tokio::test]
async fn a_token_for_a_free_name_opens_the_next_machine_and_no_later_one_though_the_bucket_forgets()
{
    let lab = Lab::start(1).await;
    let client = lab.client(0);
    let first = client.create_token(&["vole"], 3600).await.unwrap().token;
    let second = client.create_token(&["vole"], 3600).await.unwrap().token;
    client.make("vole").await;
    for token in [&first, &second] {
        retried(async || client.with_token(token).count("vole").await).await;
    }
    stop(&lab).await;
    let keys = lab.objects("").await.into_iter().map(|(key, _)| key);
    lab.store.delete(&Vec::from_iter(keys.filter(|key| key.contains("vole")))).await.unwrap();

    let client = start(&lab).await;
    client.make("vole").await;
    retried(async || client.wake("vole").await).await;
    assert_eq!(refusal(client.with_token(&first).count("vole").await), 403);
    assert_eq!(refusal(client.with_token(&second).delete("vole").await), 403);
}

#[tokio::test]
async fn an_export_fails_for_a_lost_log_and_finds_a_machine_that_the_index_has_lost() {
    let lab = Lab::start(1).await;
    for name in ["lost", "unlisted"] {
        lab.client(0).make(name).await;
        lab.client(0).mark(name, 1).await;
    }
    let are_noted = async || lab.objects("index/").await.iter().all(|(_, size)| *size > 0);
    until("the births are noted", are_noted).await;
    stop(&lab).await;
    lose(&lab, "machines/lost/").await;
    let mut intents = lab.objects("index/").await.into_iter().map(|(key, _)| key);
    lab.store.delete(&[intents.find(|key| key.contains("unlisted")).unwrap()]).await.unwrap();

    let complaint = fails(&mut run(&lab, "export", "")).await;
    assert!(complaint.contains("machine lost: ") && complaint.contains("missing"), "{complaint}");
    let listed = succeeds(&mut run(&lab, "import", "--list")).await;
    assert!(listed.ends_with("export 1 holds:\nmachine unlisted\n"), "{listed}");
}
