//! The root disk and the volume.

use std::sync::atomic::Ordering;

use roost_client::probe::{Read, Space, Write, digest_hex, page_bytes, page_sum};
use roost_driver::Guest;
use tokio::task::JoinHandle;

use crate::client::Client;
use crate::rig::{DISK_PAGES, Machine, stays_pending, until};

pub async fn large_transfers_arrive_whole_and_in_order() {
    let machine = Machine::new(DISK_PAGES).await;
    machine.volume.sync_permits.add_permits(1);
    let (_guest, mut client) = machine.wake().await;
    let body: Vec<u8> = (0..5000).flat_map(|page| page_bytes(1, page)).collect();
    for space in ["memory", "disk", "volume"] {
        assert_eq!(client.send("PUT", &format!("/{space}/3192"), body.clone()).await.0, 204);
        let path = format!("/{space}/3192?count=5000");
        assert!(client.send("GET", &path, Vec::new()).await == (200, body.clone().into()));
    }

    machine.disk.writes.lock().clear();
    let runs = [(70, 2), (5, 1500), (70, 1), (0, 1)];
    let writes = runs.map(|(page, count)| Write { space: Space::Disk, page, count, seed: 2 });
    client.work(Vec::new(), writes.into()).await;
    assert_eq!(*machine.disk.writes.lock(), [70..72, 5..1029, 1029..1505, 70..71, 0..1]);

    let reads = [(Space::Disk, 5, 1500), (Space::Disk, 0, 2), (Space::Memory, 3192, 1)];
    let reads = reads.map(|(space, page, count)| Read { space, page, count });
    let sums = (5..1505).map(|page| page_sum(2, page)).chain([page_sum(2, 0), 0, page_sum(1, 0)]);
    assert_eq!(client.work(reads.into(), Vec::new()).await.digest, Some(digest_hex(sums)));
}

/// Writes three runs of the volume in one request, on a connection of its own.
async fn write_volume(guest: &dyn Guest, first: u64) -> JoinHandle<()> {
    let mut client = Client::to(guest).await;
    let run = |page| Write { space: Space::Volume, page, count: 1, seed: 5 };
    let writes = [first, first + 2, first + 4].map(run);
    tokio::spawn(async move { drop(client.work(Vec::new(), writes.into()).await) })
}

pub async fn volume_answers_wait_for_a_sync_that_writers_share() {
    let machine = Machine::new(256).await;
    let syncs = || machine.volume.syncs_begun.load(Ordering::SeqCst);
    let (guest, mut client) = machine.wake().await;
    let mut first = write_volume(&*guest, 0).await;
    until(|| syncs() == 1).await;
    assert_eq!(machine.volume.writes.lock().len(), 3);
    let mut others = Vec::new();
    for writer in 1..=10 {
        others.push(write_volume(&*guest, 10 * writer).await);
    }
    until(|| machine.volume.writes.lock().len() == 33).await;

    assert_eq!(client.status().await.counter, 11, "other requests go on meanwhile");
    let mut reader = tokio::spawn(async move { client.send("GET", "/volume/10", vec![]).await });
    stays_pending(&mut first).await;
    machine.volume.sync_permits.add_permits(1);
    first.await.expect("the first write");
    stays_pending(&mut reader).await;
    assert!(!others.iter().any(JoinHandle::is_finished));

    machine.volume.sync_permits.add_permits(1);
    futures::future::try_join_all(others).await.expect("the other writes");
    assert_eq!(reader.await.expect("the read").1, page_bytes(5, 10));
    assert_eq!(syncs(), 2);
}

pub async fn a_capture_waits_for_the_sync_and_a_kill_does_not() {
    let machine = Machine::new(256).await;
    let (guest, _client) = machine.wake().await;
    let writer = write_volume(&*guest, 0).await;
    until(|| machine.volume.syncs_begun.load(Ordering::SeqCst) == 1).await;
    let mut capture = guest.capture();
    stays_pending(&mut capture).await;
    machine.volume.sync_permits.add_permits(1);
    capture.await.expect("a capture");
    writer.await.expect("the answer leaves before the pause");

    let mut client = Client::to(&*guest).await;
    let mut put = Box::pin(client.try_send("PUT", "/volume/0", vec![1; 4096]));
    stays_pending(&mut put).await;
    assert_eq!(machine.volume.writes.lock().len(), 3, "a paused guest does nothing");
    guest.resume().await.expect("a resume");
    until(|| machine.volume.syncs_begun.load(Ordering::SeqCst) == 2).await;
    guest.kill().await;
    assert!(put.await.is_err());
}

pub async fn a_failed_disk_ends_the_guest() {
    let machine = Machine::new(256).await;
    let (guest, mut client) = machine.wake().await;
    machine.disk.is_broken.store(true, Ordering::SeqCst);
    assert!(client.try_send("PUT", "/disk/0", vec![1; 4096]).await.is_err());
    guest.exited().await;
}
