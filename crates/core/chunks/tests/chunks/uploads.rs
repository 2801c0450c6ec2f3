//! Side packs on their way to a bucket that fails now and then, or lies behind a narrow link.

use std::collections::BTreeSet;
use std::time::Duration;

use futures::future::join;
use roost_chunks::{Draft, Manifest, PageRun, Space, verify};
use roost_store::{Class, Condition};
use roost_types::{PAGE_BYTES, Position};

use crate::rig::{Rig, fill, log, read, run};

#[test]
fn a_draft_that_keeps_trying_stores_each_pack_once() {
    run(async {
        let rig = Rig::new();
        let host = rig.host();
        let space = Space::open(&host, Manifest::default(), 1 << 14);
        fill(&space, 0..1 << 14, 1);
        rig.meter().write_time = Duration::from_millis(100);
        let position = Position { generation: 1, index: 0 };
        let mut draft = Draft::new(&host, log("vole"), position, Class::Suspend).keep_trying();
        let commit = async {
            let added = draft.add(&space.freeze()).await.unwrap();
            drop(draft.finish().await.unwrap());
            added.manifest
        };
        let outage = async {
            while rig.meter().puts == 0 {
                rig.env.sleep(Duration::from_millis(10)).await;
            }
            rig.meter().is_down = true;
            rig.env.sleep(Duration::from_secs(20)).await;
            rig.meter().is_down = false;
        };
        let (manifest, ()) = join(commit, outage).await;
        let side_packs = manifest.packs().filter(|pack| pack.side.is_some());
        let stored = BTreeSet::from_iter(rig.meter().sizes.keys().cloned());
        assert_eq!(stored, side_packs.map(|pack| pack.key()).collect());
    });
}

#[test]
fn packs_are_small_once_an_upload_has_held_up_the_lease() {
    run(async {
        let mut rig = Rig::new();
        let write = |key, bytes: usize, class| {
            rig.bucket.put(key, vec![vec![0; bytes].into()], Condition::None, class)
        };
        write("lease", 1, Class::Lease).await.unwrap();
        rig.meter().write_time = Duration::from_millis(900);
        let both = join(write("pack", 1 << 20, Class::Suspend), write("lease", 1, Class::Lease));
        assert!(matches!(both.await, (Ok(_), Ok(_))));
        rig.env.sleep(Duration::from_millis(10)).await;

        let host = rig.host();
        let space = Space::open(&host, Manifest::default(), 1 << 18);
        fill(&space, 0..4000, 1);
        let manifest = rig.commit(&host, "vole", &space).await.manifest;
        let largest = *rig.meter().sizes.values().max().unwrap();
        assert!(largest < 1100 << 10, "{largest}");
        let report = verify(&rig.bucket, &manifest).await.unwrap();
        assert_eq!((report.pages, report.problems), (4000, Vec::new()));
    });
}

#[test]
fn one_small_pack_goes_ahead_to_find_out_whether_the_link_is_narrow() {
    for (write_ms, is_narrow) in [(50, false), (600, true)] {
        run(async {
            let mut rig = Rig::new();
            rig.bucket.put("lease", Vec::new(), Condition::None, Class::Lease).await.unwrap();
            rig.env.sleep(Duration::from_millis(10)).await;
            rig.meter().write_time = Duration::from_millis(write_ms);
            let host = rig.host();
            let space = Space::open(&host, Manifest::default(), 1 << 18);
            fill(&space, 0..3000, 1);
            rig.commit(&host, "vole", &space).await;
            let largest = *rig.meter().sizes.values().max().unwrap();
            assert_eq!(largest < 1100 << 10, is_narrow, "{largest}");
        });
    }
}

/// Commits so many pages that are like text, and then so many of noise, over a link of which
/// nothing is known. Returns the objects' sizes.
fn sizes_of_text_and_noise(ms_per_mib: u64, text: u64, noise: u64) -> Vec<u64> {
    run(async {
        let mut rig = Rig::new();
        rig.bucket.put("lease", Vec::new(), Condition::None, Class::Lease).await.unwrap();
        rig.env.sleep(Duration::from_millis(10)).await;
        rig.meter().write_time_per_mib = Duration::from_millis(ms_per_mib);
        let host = rig.host();
        let space = Space::open(&host, Manifest::default(), 1 << 18);
        (0..text)
            .for_each(|number| space.write(number, format!("{number:PAGE_BYTES$}").as_bytes()));
        fill(&space, text..text + noise, 1);
        let manifest = rig.commit(&host, "vole", &space).await.manifest;
        let report = verify(&rig.bucket, &manifest).await.unwrap();
        assert_eq!((report.pages, report.problems), (text + noise, Vec::new()));
        rig.meter().sizes.values().copied().collect()
    })
}

/// L57. The link carries 2 MiB/s. After 1900 pages of text, a pack is full at about 600 KiB.
#[test]
fn pages_that_compress_do_not_pass_the_test_of_a_narrow_link() {
    for text in [64, 256, 1900, 5000] {
        let largest = sizes_of_text_and_noise(500, text, 6000).into_iter().max().unwrap();
        assert!(largest < 1300 << 10, "{largest} bytes, after {text} pages of text");
    }
}

#[test]
fn pages_that_compress_are_not_cut_into_small_packs_to_test_a_link() {
    let objects = sizes_of_text_and_noise(10, 16_000, 0).len();
    assert!(objects <= 10, "{objects}");
}

#[test]
fn a_draft_that_is_given_up_names_every_pack_that_it_has_stored() {
    run(async {
        let rig = Rig::new();
        let host = rig.host();
        let space = Space::open(&host, Manifest::default(), 1 << 12);
        fill(&space, 0..1 << 12, 1);
        rig.meter().write_time = Duration::from_millis(100);
        let mut draft = Draft::new(&host, log("vole"), Position::default(), Class::Suspend);
        draft.add(&space.freeze()).await.unwrap();
        let named = BTreeSet::from_iter(draft.abandon().await.iter().map(|pack| pack.key()));
        assert!(!named.is_empty() && rig.meter().sizes.keys().eq(&named));
    });
}

#[test]
fn a_space_can_be_committed_in_steps_while_it_is_written() {
    run(async {
        let mut rig = Rig::new();
        let (host, all) = (rig.host(), [PageRun { first: 0, count: 400 }]);
        let space = Space::open(&host, Manifest::default(), 400);
        fill(&space, 0..400, 1);
        for (seed, left) in [(1000, 310), (2000, 210), (3000, 110), (4000, 10)] {
            let step = space.freeze().step(100);
            fill(&space, 0..10, seed);
            let before = read(&space, &all).await;
            rig.commit_all(&host, "vole", &[step]).await;
            assert_eq!(space.unsaved_pages(), left);
            assert!(read(&space, &all).await == before);
        }
        rig.commit_all(&host, "vole", &[space.freeze()]).await;
        assert!(read(&space.as_committed(), &all).await == read(&space, &all).await);
    });
}

#[test]
fn a_moment_that_is_staged_in_steps_is_committed_without_any_later_write() {
    run(async {
        let mut rig = Rig::new();
        let (host, all) = (rig.host(), [PageRun { first: 0, count: 500 }]);
        let space = Space::open(&host, Manifest::default(), 500);
        fill(&space, 0..400, 1);
        let (moment, before) = (space.freeze(), read(&space, &all).await);
        fill(&space, 390..500, 1000);
        fill(&space, 0..10, 2000);
        let latest = read(&space, &all).await;
        assert_eq!(space.pages_to_upload(), 520);
        for left in [300, 200, 100, 0] {
            rig.commit_all(&host, "vole", &[moment.step(100)]).await;
            assert_eq!((moment.unsaved_weight(), space.pages_to_upload()), (left, left + 120));
        }
        assert!(read(&space.as_committed(), &all).await == before);
        assert!(read(&space, &all).await == latest);
    });
}
