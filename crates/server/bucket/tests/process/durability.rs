//! What survives `kill -9`, and what goes when it is deleted.

use std::path::Path;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use bytes::Bytes;
use futures::future::join_all;
use rand::Rng;
use roost_store::{Backend, Condition, Part, S3Backend, StoreError};
use rustix::fs::FallocateFlags;

use crate::server::Server;

/// One writer's key. `None` is a deleted object.
#[derive(Default)]
struct Key {
    name: String,
    acknowledged: Option<Bytes>,
    /// The write that the kill interrupted, which may have landed.
    in_doubt: Option<Bytes>,
}

fn noise(size: usize) -> Bytes {
    let mut bytes = vec![0; size];
    rand::rng().fill(&mut bytes[..]);
    bytes.into()
}

async fn read(store: &S3Backend, key: &str) -> Option<Bytes> {
    match store.get(key, Part::Whole).await {
        Err(StoreError::NotFound) => None,
        outcome => Some(outcome.unwrap().bytes),
    }
}

/// Overwrites and deletes its keys at random, until the bucket dies.
async fn churn(store: &S3Backend, keys: &mut [Key], writes: &AtomicU64) {
    loop {
        let key = &mut keys[rand::random_range(0..keys.len())];
        let body =
            [None, Some(100), Some(9000), Some(200_000)][rand::random_range(0..4)].map(noise);
        key.in_doubt = body.clone();
        let outcome = match body.clone() {
            Some(body) => store.put(&key.name, vec![body], Condition::None).await.map(drop),
            None => store.delete(std::slice::from_ref(&key.name)).await,
        };
        if outcome.is_err() {
            return;
        }
        key.acknowledged = body;
        writes.fetch_add(1, Ordering::Relaxed);
    }
}

#[tokio::test]
async fn kill_9_under_load_loses_no_write_and_revives_no_delete() {
    let dir = tempfile::tempdir().unwrap();
    let mut keys: Vec<Key> =
        (0..256).map(|n| Key { name: format!("k{n}"), ..Key::default() }).collect();
    for round in 0..8 {
        let server = Server::start(dir.path(), &[]);
        let store = server.client();
        for key in &mut keys {
            let found = read(&store, &key.name).await;
            assert!(found == key.acknowledged || found == key.in_doubt, "{} in {round}", key.name);
            (key.acknowledged, key.in_doubt) = (found.clone(), found);
        }
        let listed = store.list("", None).await.unwrap().objects.len();
        assert_eq!(listed, keys.iter().filter(|key| key.acknowledged.is_some()).count());

        let writes = AtomicU64::new(0);
        let kill = async {
            while writes.load(Ordering::Relaxed) < 200 {
                tokio::time::sleep(Duration::from_millis(5)).await;
            }
            // Around the compactor's first turns, so that some kills fall within a compaction.
            tokio::time::sleep(Duration::from_millis(rand::random_range(100..500))).await;
            drop(server);
        };
        let writers = join_all(keys.chunks_mut(16).map(|keys| churn(&store, keys, &writes)));
        let both = futures::future::join(writers, kill);
        tokio::time::timeout(Duration::from_secs(120), both).await.unwrap();
    }
}

/// L1540. A power cut would otherwise take the mark by which rot is told from a torn write.
#[tokio::test]
async fn nothing_that_a_put_writes_is_unsynced_when_it_is_answered() {
    let dir = tempfile::tempdir().unwrap();
    let trace = dir.path().join("trace");
    let server = Server::traced(&dir.path().join("bucket"), &trace);
    server.client().put("key", vec![noise(100)], Condition::None).await.unwrap();
    let trace = std::fs::read_to_string(trace).unwrap();
    let calls = trace.lines().filter_map(|line| line.split_once('(')?.0.split(' ').next_back());
    let steps = Vec::from_iter(calls.map(|it| if it == "fdatasync" { "sync" } else { "write" }));
    assert!(steps.ends_with(&["write", "sync", "write", "sync"]), "{trace}");
}

async fn shrinks_to(dir: &Path, bytes: u64) {
    let used = || -> u64 {
        let files = std::fs::read_dir(dir.join("objects")).unwrap();
        files.filter_map(|file| file.ok()?.metadata().ok()).map(|file| file.len()).sum()
    };
    for _ in 0..1200 {
        if used() <= bytes {
            return;
        }
        tokio::time::sleep(Duration::from_millis(100)).await;
    }
    panic!("{} bytes are still in use", used());
}

#[tokio::test]
async fn space_comes_back_from_between_the_objects_that_stay() {
    const MIB: u64 = 1 << 20;
    let dir = tempfile::tempdir().unwrap();
    let server = Server::start(dir.path(), &[]);
    let store = server.client();
    let objects: Vec<_> = (0..400).map(|n| (format!("k{n}"), noise(256 << 10))).collect();
    for (key, body) in &objects {
        store.put(key, vec![body.clone()], Condition::Absent).await.unwrap();
    }
    let (kept, doomed): (Vec<_>, Vec<_>) = objects.into_iter().partition(|o| o.0.ends_with('0'));
    store.delete(&doomed.into_iter().map(|(key, _)| key).collect::<Vec<_>>()).await.unwrap();
    shrinks_to(dir.path(), 21 * MIB).await;

    drop(server);
    let server = Server::start(dir.path(), &[]);
    let store = server.client();
    assert_eq!(server.stats()["stored_bytes"], 10 * MIB);
    for (key, body) in kept {
        assert!(read(&store, &key).await == Some(body));
        store.delete(&[key]).await.unwrap();
    }
    shrinks_to(dir.path(), MIB).await;
}

/// H1043. Each segment keeps some of its objects, so none can go until those have been copied.
#[tokio::test]
async fn a_disk_that_the_bucket_has_filled_has_room_again_after_deletes() {
    let dir = tempfile::tempdir().unwrap();
    let server = Server::on_disk_of(dir.path(), 32);
    let store = server.client();
    let put = async |key: &str, body| store.put(key, vec![body], Condition::None).await.is_ok();
    let mut objects = Vec::new();
    for bytes in [256 << 10, 8 << 10, 4000, 1] {
        while let (key, body) = (format!("k{}", objects.len()), noise(bytes))
            && put(&key, body.clone()).await
        {
            objects.push((key, body));
        }
    }
    let (kept, doomed): (Vec<_>, Vec<_>) =
        objects.into_iter().enumerate().partition(|it| it.0 % 7 == 0);
    store.delete(&Vec::from_iter(doomed.into_iter().map(|(_, (key, _))| key))).await.unwrap();
    let has_room = async {
        while !put("large", noise(8 << 20)).await {
            tokio::time::sleep(Duration::from_millis(100)).await;
        }
    };
    tokio::time::timeout(Duration::from_secs(60), has_room).await.expect("the disk stays full");
    for (_, (key, body)) in kept {
        assert!(read(&store, &key).await == Some(body));
    }
}

/// H1330. The garbage lies among small objects that stay, so no segment comes to be half dead.
#[tokio::test]
async fn a_full_disk_takes_small_writes_for_ever_and_gives_back_the_room_of_a_few_deletes() {
    let dir = tempfile::tempdir().unwrap();
    let server = Server::on_disk_of(dir.path(), 16);
    let store = server.client();
    let put = async |key: &str, body| store.put(key, vec![body], Condition::None).await;
    let mut objects = Vec::new();
    while let body = noise(if objects.len() < 1000 { 4000 } else { 64 << 10 })
        && let key = format!("k{}", objects.len())
        && put(&key, body.clone()).await.is_ok()
    {
        objects.push((key, body));
    }
    // Together they write more than the disk holds.
    let body = noise(4000);
    let host = async |host: usize| {
        for turn in 0..300 {
            put(&format!("lease{host}"), body.clone()).await.expect("a renewal was refused");
            let record = format!("log{host}/{turn}");
            put(&record, body.clone()).await.expect("a record was refused");
            store.delete(&[record]).await.unwrap();
        }
    };
    join_all((0..8).map(host)).await;

    let (doomed, kept): (Vec<_>, Vec<_>) =
        objects.into_iter().enumerate().partition(|it| it.0 % 5 == 0);
    store.delete(&Vec::from_iter(doomed.into_iter().map(|(_, (key, _))| key))).await.unwrap();
    for number in 0..20 {
        put(&format!("new{number}"), noise(64 << 10)).await.expect("no room came back");
    }
    for (_, (key, body)) in kept {
        assert!(read(&store, &key).await == Some(body));
    }
}

#[tokio::test]
async fn a_disk_that_small_objects_have_filled_still_takes_renewals() {
    let dir = tempfile::tempdir().unwrap();
    let server = Server::on_disk_of(dir.path(), 4);
    let (store, body) = (server.client(), noise(4000));
    let put =
        async |n: usize| store.put(&format!("k{n}"), vec![body.clone()], Condition::None).await;
    let mut count = 0;
    while put(count).await.is_ok() {
        count += 1;
    }
    for turn in 0..1100 {
        put(turn * 97 % count).await.expect("a renewal was refused");
    }
}

/// Has another program's file leave so many MiB of the disk free.
fn fill(disk: &Path, but_mib: u64) {
    let free = rustix::fs::statvfs(disk).map(|it| it.f_bavail * it.f_frsize).unwrap();
    let file = std::fs::File::create(disk.join("another-programs")).unwrap();
    rustix::fs::fallocate(file, FallocateFlags::empty(), 0, free - (but_mib << 20)).unwrap();
}

/// H1542. Here 16 MiB count as free, and not even root can use them.
#[tokio::test]
async fn a_full_ext4_takes_renewals_though_no_segment_can_be_copied() {
    let dir = tempfile::tempdir().unwrap();
    let server = Server::on_ext4_of(dir.path(), 800);
    let store = server.client();
    let put = async |key: &str, body| store.put(key, vec![body], Condition::None).await.unwrap();
    let pages = Vec::from_iter((0..60).map(|n| format!("pages{n}")));
    for key in pages.iter().map(String::as_str).chain(["lease"]) {
        put(key, noise(1 << 20)).await;
    }
    fill(&server.view_of(dir.path()), 4);
    let work = async {
        store.delete(&Vec::from_iter(pages.iter().step_by(3).cloned())).await.unwrap();
        for _ in 0..500 {
            put("lease", noise(100)).await;
        }
    };
    tokio::time::timeout(Duration::from_secs(60), work).await.expect("a renewal hangs");
}

/// H1440. Segments hold up to 8 MiB here.
#[tokio::test]
async fn a_disk_with_no_room_to_copy_a_segment_takes_small_objects_and_has_room_after_deletes() {
    let dir = tempfile::tempdir().unwrap();
    let server = Server::on_disk_of(dir.path(), 64);
    let store = server.client();
    let put = async |key: &str, body| store.put(key, vec![body], Condition::None).await;
    let (pages, body) = (Vec::from_iter((0..124).map(|n| format!("pages{n}"))), noise(4000));
    for key in &pages {
        put(key, noise(256 << 10)).await.unwrap();
    }
    for number in 0..1500 {
        put(&format!("small{number}"), body.clone()).await.unwrap();
    }
    fill(&server.view_of(dir.path()), 3);

    // Together they write more than is free.
    for turn in 0..1000 {
        put(&format!("small{}", turn * 97 % 1500), body.clone()).await.expect("no renewal");
        put("tombstone", body.clone()).await.expect("a new small object was refused");
        store.delete(&["tombstone".into()]).await.unwrap();
    }
    assert!(put("new", noise(256 << 10)).await.is_err());
    // On the way, segments are half dead and still too full to be copied.
    for number in 0..pages.len() {
        put(&format!("tombstone{number}"), noise(100)).await.expect("no room for a tombstone");
        store.delete(&[pages[number * 37 % pages.len()].clone()]).await.unwrap();
    }
    put("new", noise(256 << 10)).await.expect("no room came back");
}

/// H1543. A fleet takes a machine over, or drops its checkpoints, before it deletes it.
#[tokio::test]
async fn a_full_disk_takes_a_long_record_that_has_no_pages_and_a_long_lease() {
    let dir = tempfile::tempdir().unwrap();
    let server = Server::on_disk_of(dir.path(), 16);
    let store = server.client();
    let put = async |key: &str, body| store.put(key, body, Condition::None).await;
    let entry = |pages: usize, record: u32| {
        let footer = [&[0; 32], &record.to_le_bytes()[..], b"ROO"].concat();
        vec![noise(pages * 4096 + record as usize), footer.into(), "2".into()]
    };
    put("lease", vec![noise(100)]).await.unwrap();
    let mut count = 0;
    for pages in [64, 1] {
        while put(&format!("k{count}"), entry(pages, 100)).await.is_ok() {
            count += 1;
        }
    }
    for record in [5000, 50_000] {
        put(&format!("record{record}"), entry(0, record)).await.expect("a record was refused");
    }
    put("lease", vec![noise(9000)]).await.expect("a renewal was refused");
    assert!(put("pages", entry(1, 5000)).await.is_err());
}
