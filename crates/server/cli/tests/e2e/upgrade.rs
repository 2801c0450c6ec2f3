//! Upgrading a fleet host by host, across a change of format.
//!
//! A host with `--max-format 5` stands for the older release: it reads and writes only that format.

use std::cell::Cell;
use std::collections::BTreeSet;
use std::path::{Path, PathBuf};
use std::time::Duration;

use futures::future::join_all;
use roost_fixtures::{Kept, frozen_formats, is_updating, read_formats, save_file};
use roost_store::{Backend, Condition, Part};
use roost_types::FleetFormat;
use tokio::sync::RwLock;

use crate::fleet::{record, refused, tool};
use crate::harness::processes::succeeds;
use crate::harness::*;

const OLD: &[&str] = &["--max-format=5"];
const NEW: &[&str] = &[];
const HOSTS: usize = 3;

fn old_host() -> HostSpec {
    let mut host = HostSpec::default();
    host.process.args = OLD.iter().map(ToString::to_string).collect();
    host
}

/// The version bytes of the records under `prefix`. Format 5 writes 6, and format 6 writes 7.
async fn record_versions(lab: &Lab, prefix: &str) -> Vec<u8> {
    let mut found = BTreeSet::new();
    for (key, _) in lab.objects(prefix).await {
        let Ok(entry) = lab.store.get(&key, Part::Whole).await else { continue };
        // An entry ends with its record, a hash of 32 bytes, the record's length and a mark.
        if let [rest @ .., a, b, c, d, b'R', b'O', b'O' | b'B', _] = &entry.bytes[..] {
            found.insert(rest[rest.len() - 32 - u32::from_le_bytes([*a, *b, *c, *d]) as usize]);
        }
    }
    found.into_iter().collect()
}

/// A fleet of old hosts, and the names of its busy machines, each of which has a volume.
async fn old_fleet() -> (Lab, Vec<String>) {
    let lab = Lab::start(0).await;
    for host in join_all([(); HOSTS].map(|()| lab.add_host(old_host()))).await {
        host.unwrap();
    }
    lab.acquainted().await;
    let names: Vec<_> = (0..8).map(|number| format!("vole-{number}")).collect();
    for (name, idle_timeout_ms) in names.iter().zip([0, 20].into_iter().cycle()) {
        lab.client(0).create_volume(name, 16).await.unwrap();
        let (idle_timeout_ms, volume) = (Some(idle_timeout_ms), Some(name.clone()));
        let machine = NewMachine { idle_timeout_ms, volume, ..sleepless(name) };
        lab.client(0).create(&machine).await.unwrap();
    }
    // This one is saved in the old format, and not asked for again until the end.
    lab.client(0).make("dormouse").await;
    lab.client(0).mark("dormouse", 1).await;
    lab.client(0).suspend("dormouse").await.unwrap();
    (lab, names)
}

#[tokio::test]
async fn a_fleet_is_upgraded_under_load_across_a_change_of_format_and_no_answer_is_wrong() {
    let (lab, names) = old_fleet().await;
    // As behind a load balancer: a host is sent nothing while it restarts, and nothing is retried.
    let (in_service, rounds) = ([(); HOSTS].map(RwLock::new), Cell::new(0));
    let load = join_all(names.iter().enumerate().map(async |(number, name)| {
        let seed = |round: u64| round * 100 + number as u64;
        for round in 1.. {
            let open = std::iter::repeat_with(|| rand::random_range(0..HOSTS))
                .find_map(|host| Some((lab.client(host), in_service[host].try_read().ok()?)));
            let (client, permit) = open.unwrap();
            if round > 1 {
                client.check_mark(name, seed(round - 1)).await;
                client.check(name, Volume, 0..2, Some(seed(round - 1))).await;
            }
            client.fill(name, Volume, 0..2, seed(round)).await;
            assert_eq!(client.mark(name, seed(round)).await.counter, 2 * round, "{name}");
            drop(permit);
            rounds.set(rounds.get() + 1);
            tokio::time::sleep(Duration::from_millis(rand::random_range(0..60))).await;
        }
    }));
    let work = async || {
        let enough = rounds.get() + 40;
        until("the fleet has done some work", async || rounds.get() > enough).await;
    };
    let restart = async |host: usize, release: &[&str]| {
        let out_of_service = in_service[host].write().await;
        assert!(lab.terminate(host, TEST_TIMEOUT).await.unwrap().success());
        lab.set_args(host, release);
        lab.restart(host).await.unwrap();
        drop(out_of_service);
        work().await;
    };
    let formats = async || {
        let metrics = join_all(lab.clients().iter().map(Client::metrics)).await.into_iter();
        metrics.map(|it| it.unwrap().sum("roost_fleet_format", "").unwrap()).collect::<Vec<_>>()
    };

    let upgrade = async {
        work().await;
        restart(0, NEW).await;
        restart(1, NEW).await;
        // With one old host left, nothing is in the new format, so the others can still go back.
        let shown = succeeds(&mut tool(&lab, "fleet show", "")).await;
        assert!(shown.contains("host-2 reads up to format 5"), "{shown}");
        restart(0, OLD).await;
        restart(2, NEW).await;
        assert_eq!(
            (record(&lab).await["format"].as_u64(), formats().await),
            (Some(5), vec![5.; 3])
        );
        assert_eq!(record_versions(&lab, "machines/").await, [6]);
        assert_eq!(record_versions(&lab, "volumes/").await, [6]);

        restart(0, NEW).await;
        until("every host writes the new format", async || formats().await == [6.; 3]).await;
        work().await;
        // Its machines move by entries in the new format.
        restart(1, NEW).await;
        assert_eq!(record_versions(&lab, "machines/").await, [6, 7]);
        assert_eq!(record_versions(&lab, "volumes/").await, [6, 7]);
        assert_eq!(lab.total("roost_gossip_skipped_total").await, 0.0);

        let complaint = refused(&lab, old_host()).await;
        assert!(complaint.contains("the fleet writes format 6"), "{complaint}");
        work().await;
    };
    tokio::select! {
        _ = load => {}
        () = upgrade => println!("{} rounds of five requests were checked", rounds.get()),
    }
    lab.client(0).check_mark("dormouse", 1).await;
    lab.converged(9).await;
    succeeds(&mut tool(&lab, "fsck", "")).await;
}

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

/// Lets a real host write some of everything in `format`, and saves its bucket in `folder`.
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
}

fn files_under(path: &Path) -> Vec<PathBuf> {
    match std::fs::read_dir(path) {
        Ok(entries) => entries.flat_map(|entry| files_under(&entry.unwrap().path())).collect(),
        Err(_) => vec![path.to_owned()],
    }
}

async fn check_bucket(format: FleetFormat, folder: &Path) {
    assert!(folder.exists(), "format {format} has no bucket: run scripts/fixtures");
    let lab = Lab::start(0).await;
    for file in files_under(folder) {
        let key = file.strip_prefix(folder).unwrap().to_str().unwrap();
        let bytes = std::fs::read(&file).unwrap();
        lab.store.put(key, vec![bytes.into()], Condition::None).await.unwrap();
    }
    succeeds(&mut tool(&lab, "fsck", "")).await;
    let client = start_fixture_host(&lab, FleetFormat::NEWEST).await;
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
        check_bucket(format, &folder(format)).await;
    }
}
