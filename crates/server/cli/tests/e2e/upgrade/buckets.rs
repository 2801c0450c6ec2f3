//! The small buckets that are committed under `testing/fixtures`, one for each format.

use std::path::{Path, PathBuf};

use roost_fixtures::{Kept, frozen_formats, is_updating, read_formats, save_file};
use roost_store::{Backend, Condition, Part};
use roost_types::FleetFormat;

use super::keys::KeyedCalls;
use crate::backups::on_bucket;
use crate::fleet::{record, tool};
use crate::harness::processes::succeeds;
use crate::harness::*;

/// Pages that all differ and compress well. They are more than one node of the page map holds.
fn text_pages() -> Vec<u8> {
    (0..100).flat_map(|page| format!("page {page:03}").repeat(512).into_bytes()).collect()
}

/// The one host of a committed bucket. Its key is no secret, and opens nothing else.
async fn start_fixture_host(lab: &Lab, max_format: FleetFormat) -> Client {
    let mut host = HostSpec::default();
    host.process.env.push(("ROOST_CLUSTER_KEY".into(), "the key of the fixtures ".repeat(2)));
    host.process.args = vec![format!("--max-format={max_format}")];
    lab.client(lab.add_host(host).await.unwrap())
}

/// Lets a real host write some of everything in `format`, and saves its bucket in `folder` and an export beside it.
async fn save_bucket(format: FleetFormat, folder: &Path) {
    let lab = Lab::start(0).await;
    let client = start_fixture_host(&lab, format).await;
    client.make("vole").await;
    client.fill("vole", Memory, 16..18, 1).await;
    client.put_pages("vole", Disk, 0, text_pages()).await.unwrap();
    client.checkpoint("vole").await.unwrap();
    client.fork("vole", "pup", None).await.unwrap();
    client.fill("vole", Memory, 16..17, 2).await;
    client.make_with_volume("mole", "data").await;
    client.fill("mole", Volume, 0..1, 3).await;
    client.make("shrew").await;
    client.delete("shrew").await.unwrap();
    assert!(lab.terminate(0, TEST_TIMEOUT).await.unwrap().success());
    for (key, _) in lab.objects("").await {
        save_file(&folder.join(&key), &lab.store.get(&key, Part::Whole).await.unwrap().bytes);
    }
    let export = roost_fixtures::path(format, "export.tar");
    succeeds(&mut on_bucket(&lab, &format!("export {}", export.display()))).await;
}

fn files_under(path: &Path) -> Vec<PathBuf> {
    match std::fs::read_dir(path) {
        Ok(entries) => entries.flat_map(|entry| files_under(&entry.unwrap().path())).collect(),
        Err(_) => vec![path.to_owned()],
    }
}

/// A fleet with no hosts, and the bucket that was committed for `format`.
async fn load_bucket(format: FleetFormat) -> Lab {
    let folder = &roost_fixtures::path(format, "bucket");
    assert!(folder.exists(), "format {format} has no bucket: run scripts/fixtures");
    let lab = Lab::start(0).await;
    for file in files_under(folder) {
        let key = file.strip_prefix(folder).unwrap().to_str().unwrap();
        let bytes = std::fs::read(&file).unwrap();
        lab.store.put(key, vec![bytes.into()], Condition::None).await.unwrap();
    }
    lab
}

async fn check_bucket(format: FleetFormat) {
    let lab = load_bucket(format).await;
    succeeds(&mut tool(&lab, "fsck", "")).await;
    assert_eq!(record(&lab).await["format"], format.0, "only a writer raises the format");
    check_machines(&lab).await;
}

async fn check_machines(lab: &Lab) {
    let client = start_fixture_host(lab, FleetFormat::NEWEST).await;
    lab.converged(3).await;
    for (name, seed) in [("vole", 2), ("pup", 1)] {
        client.check(name, Memory, 16..17, Some(seed)).await;
        client.check(name, Memory, 17..18, Some(1)).await;
        assert!(client.get_pages(name, Disk, 0, 100).await.unwrap().body == text_pages());
    }
    client.check("mole", Volume, 0..1, Some(3)).await;
    assert_eq!(refusal(client.machine("shrew").await), 404);
    let listed: Value = client.call_json(&get("/v1/machines/vole/checkpoints")).await.unwrap();
    client.restore("vole", listed["checkpoints"][0]["id"].as_str().unwrap()).await.unwrap();
    client.check("vole", Memory, 16..18, Some(1)).await;
}

#[tokio::test]
async fn the_buckets_that_earlier_builds_left_are_still_read() {
    let folder = |format| roost_fixtures::path(format, "bucket");
    for format in frozen_formats().filter(|&format| is_updating() && !folder(format).exists()) {
        save_bucket(format, &folder(format)).await;
    }
    for format in read_formats(Kept::Stored) {
        check_bucket(format).await;
    }
}

/// Each `export.tar` is an export of its format's bucket.
#[tokio::test]
async fn the_exports_that_earlier_builds_left_are_still_imported() {
    for format in read_formats(Kept::Stored).filter(|it| it.0 >= 5) {
        let (lab, export) = (Lab::start(0).await, roost_fixtures::path(format, "export.tar"));
        succeeds(&mut on_bucket(&lab, &format!("import {}", export.display()))).await;
        check_machines(&lab).await;
    }
}

/// A repeat finds what it made by its name, which follows from the fleet's identity and a hash of
/// the request. These are the names that the last build of format 5 gave in that format's bucket.
#[tokio::test]
async fn a_call_with_an_idempotency_key_generates_the_name_that_it_did_in_format_5() {
    let lab = load_bucket(FleetFormat(5)).await;
    let client = start_fixture_host(&lab, FleetFormat::NEWEST).await;
    let expected = [
        "keyed",
        "keyed",
        "jaunty-eider-nznjzxke2v1r",
        "frosty-swan-c1rc49k4zaqa",
        "f6c7a0c3e75e45a4",
        "glad-raven-94kvh3q8eey9",
    ];
    assert_eq!(KeyedCalls::make(&client).await.names(), expected);
}
