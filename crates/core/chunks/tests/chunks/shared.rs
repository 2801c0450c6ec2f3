//! Reads of a parent's packs through their home.

use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use futures::FutureExt;
use futures::future::{BoxFuture, join_all};
use roost_chunks::{Chunks, Manifest, PackHomes, PackRead, PageRun, Space};
use roost_types::PAGE_BYTES;

use crate::rig::*;

const PAGES: u64 = 1500;

/// One host is the home of every pack, and its answers pass through the function.
struct Home(Chunks, fn(Bytes) -> Option<Bytes>);

impl PackHomes for Home {
    fn read(&self, read: PackRead) -> BoxFuture<'_, Option<Bytes>> {
        async move { self.0.read_as_home(&read).await.and_then(self.1) }.boxed()
    }
}

async fn parent(rig: &mut Rig, pages: u64) -> Manifest {
    let host = rig.host();
    let space = Space::open(&host, Manifest::default(), pages);
    fill(&space, 0..pages, 1);
    rig.commit(&host, "parent", &space).await.manifest
}

/// A host with an empty cache reads these pages as the machine `name`, and checks them.
async fn read_as(rig: &Rig, name: &str, home: &Arc<Home>, manifest: &Manifest, pages: Range<u64>) {
    let chunks = rig.host().for_log(log(name), home.clone());
    let space = Space::open(&chunks, manifest.clone(), pages.end);
    let expected: Vec<u8> = pages.clone().flat_map(|it| page(1 + it)).collect();
    let run = PageRun { first: pages.start, count: (pages.end - pages.start) as u32 };
    assert!(read(&space, &[run]).await == expected);
}

#[test]
fn hosts_that_read_overlapping_parts_of_a_parent_read_the_bucket_about_once() {
    run(async {
        let mut rig = Rig::new();
        let manifest = parent(&mut rig, PAGES).await;
        let (home, before) = (Arc::new(Home(rig.host(), Some)), rig.meter().read_bytes);
        let runs = (0..40).map(|host| host * 13..PAGES - (40 - host) * 13);
        join_all(runs.map(|run| read_as(&rig, "fork", &home, &manifest, run))).await;
        let read = rig.meter().read_bytes - before;
        assert!(read < PAGES * PAGE_BYTES as u64 * 3 / 2, "{read} bytes");
    });
}

#[test]
fn a_home_that_fails_or_gives_wrong_bytes_costs_only_time() {
    let faults: [fn(Bytes) -> Option<Bytes>; 3] = [
        |_| None,
        |bytes| Some(bytes.slice(..bytes.len() / 2)),
        |bytes| Some(bytes.iter().map(|byte| !byte).collect()),
    ];
    run(async {
        let mut rig = Rig::new();
        let manifest = parent(&mut rig, PAGES).await;
        for fault in faults {
            let home = Arc::new(Home(rig.host(), fault));
            read_as(&rig, "fork", &home, &manifest, 0..PAGES).await;
        }
    });
}

#[test]
fn a_parent_that_is_larger_than_its_home_can_hold_is_read_whole() {
    run(async {
        let mut rig = Rig::new();
        let (manifest, home) = (parent(&mut rig, 8192).await, Arc::new(Home(rig.host(), Some)));
        read_as(&rig, "fork", &home, &manifest, 0..8192).await;
    });
}

#[test]
fn a_machine_reads_its_own_packs_from_the_bucket() {
    run(async {
        let mut rig = Rig::new();
        let manifest = parent(&mut rig, PAGES).await;
        let home = Arc::new(Home(rig.host(), |_| panic!("the home was asked")));
        read_as(&rig, "parent", &home, &manifest, 0..PAGES).await;
    });
}
