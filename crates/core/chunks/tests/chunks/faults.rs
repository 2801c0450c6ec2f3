//! A bucket that is away, has lost something or lies; and reads that race commits.

use std::sync::LazyLock;

use futures::future::join_all;
use proptest::collection::vec;
use proptest::prelude::*;
use roost_chunks::{DraftError, Manifest, PackId, PageRun, Problem, ReadError, Space, verify};
use roost_store::{Backend, Class, Condition, Part};
use roost_types::PAGE_BYTES;

use crate::rig::{READ_TIME, Rig, buffer_for, fill, one, page, read, run};

const PAGES: u64 = 3000;

/// Commits a space of two full side packs and an entry, and gives the first side pack.
async fn saved(rig: &mut Rig) -> (Manifest, PackId) {
    let host = rig.host();
    let space = Space::open(&host, Manifest::default(), PAGES);
    fill(&space, 0..PAGES, 1);
    space.set_working_set(vec![PageRun { first: 2900, count: 50 }]);
    let manifest = rig.commit(&host, "vole", &space).await.manifest;
    let first = manifest.packs().next().unwrap();
    assert!(first.side.is_some() && manifest.packs().count() == 3);
    (manifest, first)
}

async fn read_error(rig: &Rig, manifest: &Manifest, number: u64) -> ReadError {
    let space = Space::open(&rig.host(), manifest.clone(), PAGES);
    space.read(&one(number), &mut page(0)).await.unwrap_err()
}

#[test]
fn a_chunk_that_cannot_be_had_is_an_error_that_says_why() {
    run(async {
        let mut rig = Rig::new();
        let (manifest, pack) = saved(&mut rig).await;
        let report = verify(&rig.bucket, &manifest).await.unwrap();
        assert_eq!((report.pages, report.packs[&pack].live_bytes), (PAGES, 4 << 20));

        rig.meter().is_down = true;
        assert!(read_error(&rig, &manifest, 5).await.is_retryable());
        assert!(verify(&rig.bucket, &manifest).await.is_err());
        rig.meter().is_down = false;

        let mut bytes = rig.store.get(&pack.key(), Part::Whole).await.unwrap().bytes.to_vec();
        bytes[5 * PAGE_BYTES + 77] ^= 1;
        bytes.truncate(bytes.len() - 10);
        rig.store.put(&pack.key(), vec![bytes.into()], Condition::None).await.unwrap();
        for number in [5, 1023] {
            let error = read_error(&rig, &manifest, number).await;
            assert!(
                matches!(&error, ReadError::Damaged(it) if *it == pack) && !error.is_retryable()
            );
        }
        assert_eq!(
            read(&Space::open(&rig.host(), manifest.clone(), PAGES), &one(6)).await,
            page(7)
        );
        let problems = verify(&rig.bucket, &manifest).await.unwrap().problems;
        assert_eq!(problems, [Problem::Damaged { pack: pack.clone(), chunks: 2 }]);

        rig.store.delete(&[pack.key()]).await.unwrap();
        assert!(
            matches!(read_error(&rig, &manifest, 6).await, ReadError::Missing(it) if it == pack)
        );
        let problems = verify(&rig.bucket, &manifest).await.unwrap().problems;
        assert_eq!(problems, [Problem::Missing { pack, chunks: 1024 }]);
    });
}

#[test]
fn damage_is_remembered_only_while_a_guest_has_not_had_its_page() {
    run(async {
        let mut rig = Rig::new();
        let (manifest, pack) = saved(&mut rig).await;
        let space = Space::open(&rig.host(), manifest, PAGES);
        let sound = rig.store.get(&pack.key(), Part::Whole).await.unwrap().bytes;
        rig.store.delete(&[pack.key()]).await.unwrap();

        space.read(&one(5), &mut page(0)).await.unwrap_err();
        assert!(space.damage().is_none(), "no guest has asked");
        space.read_or_stall(&one(5), &mut page(0)).await.unwrap_err();
        space.read_or_stall(&one(2900), &mut page(0)).await.unwrap();
        assert!(matches!(space.damage(), Some(ReadError::Missing(it)) if it == pack));

        rig.store.put(&pack.key(), vec![sound], Condition::None).await.unwrap();
        space.read_or_stall(&one(5), &mut page(0)).await.unwrap();
        assert!(space.damage().is_none(), "the guest has had its page");
    });
}

#[test]
fn a_lost_map_is_an_error_and_never_zeros() {
    run(async {
        let mut rig = Rig::new();
        let (manifest, _) = saved(&mut rig).await;
        let entry = manifest.packs().find(|pack| pack.side.is_none()).unwrap();
        rig.store.put(&entry.key(), vec![vec![0; 5 << 20].into()], Condition::None).await.unwrap();
        assert!(matches!(read_error(&rig, &manifest, 0).await, ReadError::Damaged(_)));
        let problems = verify(&rig.bucket, &manifest).await.unwrap().problems;
        assert!(matches!(&problems[..], [Problem::Damaged { pack, .. }, ..] if *pack == entry));
    });
}

#[test]
fn a_failed_side_pack_fails_the_draft_and_loses_nothing() {
    run(async {
        let mut rig = Rig::new();
        let host = rig.host();
        let space = Space::open(&host, Manifest::default(), PAGES);
        fill(&space, 0..PAGES, 1);
        rig.meter().is_down = true;
        let error = rig.stage(&host, "vole", &[space.freeze()]).await.err().unwrap();
        assert!(matches!(error, DraftError::Upload(_)) && error.is_retryable());
        rig.meter().is_down = false;
        let manifest = rig.commit(&host, "vole", &space).await.manifest;
        let report = verify(&rig.bucket, &manifest).await.unwrap();
        assert_eq!((report.pages, report.problems), (PAGES, Vec::new()));
    });
}

#[test]
fn a_read_whose_pack_is_collected_under_it_looks_again() {
    run(async {
        let mut rig = Rig::new();
        let (manifest, pack) = saved(&mut rig).await;
        let host = rig.host();
        let space = Space::open(&host, manifest, PAGES);
        read(&space, &[PageRun { first: 1000, count: 2000 }]).await;
        let overwrite = async {
            fill(&space, 0..1024, 5000);
            rig.commit(&host, "vole", &space).await;
            assert!(!rig.meter().sizes.contains_key(&pack.key()));
        };
        let first = one(0);
        assert_eq!(futures::join!(read(&space, &first), overwrite).0, page(5000));
    });
}

#[test]
fn an_old_freeze_does_not_undo_a_later_commit() {
    run(async {
        let mut rig = Rig::new();
        let host = rig.host();
        let space = Space::open(&host, Manifest::default(), 1);
        space.write(0, &page(1));
        let old = space.freeze();
        space.write(0, &page(2));
        rig.commit(&host, "vole", &space).await;
        assert!(!rig.commit_all(&host, "vole", &[old]).await[0].changed);
        assert_eq!(read(&space, &one(0)).await, page(2));
    });
}

#[test]
fn a_herd_of_wakes_shares_one_round_of_reads() {
    run(async {
        let mut rig = Rig::new();
        let (manifest, _) = saved(&mut rig).await;
        Space::open(&rig.host(), manifest.clone(), PAGES).prefetch().await.unwrap();
        let (alone, host, start) = (rig.meter().gets, rig.host(), rig.env.now());
        let forks: Vec<_> = (0..50).map(|_| Space::open(&host, manifest.clone(), PAGES)).collect();
        assert!(join_all(forks.iter().map(Space::prefetch)).await.iter().all(Result::is_ok));
        assert!(rig.env.now() - start < 2 * READ_TIME);
        assert_eq!(rig.meter().gets, 2 * alone);
        let runs = forks[7].working_set();
        assert!(runs.len() == 1 && forks[7].read_cached(&runs, &mut buffer_for(&runs)));
    });
}

#[test]
fn a_waiting_commit_compacts_an_uncached_volume_without_waiting_for_it() {
    run(async {
        let mut rig = Rig::new();
        rig.class = Class::Waiting;
        let (mut manifest, mut slow_commits) = (Manifest::default(), 0);
        // Each host has seen only the last few of the packs that it must merge.
        for turn in 0..10 {
            let host = rig.host();
            let space = Space::open(&host, manifest.clone(), PAGES);
            space.prefetch().await.unwrap();
            for number in turn * 30..(turn + 1) * 30 {
                space.write(number, &page(number + 1));
                let start = rig.env.now();
                manifest = rig.commit(&host, "vole", &space).await.manifest;
                slow_commits += u32::from(rig.env.now() - start >= READ_TIME);
                assert!(manifest.packs().count() <= 40);
                rig.env.sleep(2 * READ_TIME).await;
            }
        }
        assert_eq!(slow_commits, 0);
    });
}

#[test]
fn a_read_that_does_not_fit_is_refused() {
    run(async {
        let space = Space::open(&Rig::new().host(), Manifest::default(), 10);
        for (first, bytes) in
            [(10, PAGE_BYTES), (u64::MAX, PAGE_BYTES), (0, 0), (0, PAGE_BYTES + 1)]
        {
            let outcome = space.read(&one(first), &mut vec![0; bytes]).await;
            assert!(matches!(outcome, Err(ReadError::OutOfRange)));
        }
    });
}

type Objects = Vec<(String, bytes::Bytes)>;

/// The objects of a small machine with some history, and its encoded manifest.
static SAMPLE: LazyLock<(Objects, Vec<u8>)> = LazyLock::new(|| {
    run(async {
        let mut rig = Rig::new();
        let host = rig.host();
        let (space, mut manifest) =
            (Space::open(&host, Manifest::default(), PAGES), Manifest::default());
        for pages in [0..120, 20..30, 100..103] {
            fill(&space, pages.clone(), pages.end << 16);
            space.set_working_set(vec![PageRun { first: 10, count: 100 }]);
            manifest = rig.commit(&host, "vole", &space).await.manifest;
        }
        (rig.store.objects.contents(), postcard::to_stdvec(&manifest).unwrap())
    })
});

proptest! {
    #[test]
    fn junk_never_panics_the_manifest_parser(
        junk in vec(prop_oneof![0..4u8, any::<u8>()], 0..200),
    ) {
        let _ = postcard::from_bytes::<Manifest>(&junk);
    }

    #[test]
    fn mutated_packs_give_the_right_bytes_or_an_error(
        damage in vec((any::<[prop::sample::Index; 2]>(), 0..=255u8, any::<bool>()), 1..4),
    ) {
        let manifest = postcard::from_bytes::<Manifest>(&SAMPLE.1).unwrap();
        run(async {
            let rig = Rig::new();
            let store =
                async |key: &str, bytes| rig.store.put(key, vec![bytes], Condition::None).await;
            for (key, bytes) in &SAMPLE.0 {
                store(key, bytes.clone()).await.unwrap();
            }
            let open = || Space::open(&rig.host(), manifest.clone(), PAGES);
            let right = read(&open(), &[PageRun { first: 0, count: 130 }]).await;
            for ([object, place], byte, aims_at_the_map) in damage {
                let (key, bytes) = object.get(&SAMPLE.0);
                let mut bytes = bytes.to_vec();
                let span = if aims_at_the_map { bytes.len().min(PAGE_BYTES) } else { bytes.len() };
                let at = bytes.len() - 1 - place.index(span);
                if byte < 32 { bytes.truncate(at) } else { bytes[at] ^= byte }
                store(key, bytes.into()).await.unwrap();
            }
            let space = open();
            let _ = space.prefetch().await;
            for (number, right) in (0..).zip(right.chunks(PAGE_BYTES)) {
                let mut found = page(0);
                assert!(space.read(&one(number), &mut found).await.is_err() || found == right);
            }
        });
    }

    #[test]
    fn a_mutated_manifest_never_panics_its_users(
        damage in vec((any::<prop::sample::Index>(), prop_oneof![0..8u8, any::<u8>()]), 1..3),
    ) {
        let (objects, mut bytes) = (&SAMPLE.0, SAMPLE.1.clone());
        damage.into_iter().for_each(|(at, byte)| *at.get_mut(&mut bytes) = byte);
        let Ok(manifest) = postcard::from_bytes::<Manifest>(&bytes) else { return Ok(()) };
        run(async {
            let rig = Rig::new();
            for (key, bytes) in objects {
                rig.store.put(key, vec![bytes.clone()], Condition::None).await.unwrap();
            }
            let (host, all) = (rig.host(), [PageRun { first: 0, count: 130 }]);
            let space = Space::open(&host, manifest.clone(), PAGES);
            let _ = verify(&rig.bucket, &manifest).await;
            let _ = space.prefetch().await;
            let _ = space.read(&all, &mut buffer_for(&all)).await;
            fill(&space, 0..100, 1);
            let _ = rig.stage(&host, "vole", &[space.freeze()]).await;
        });
    }
}

/// The count is in the stored manifest, right after the pack's size. Too low, it reaches zero while
/// a page is still there, and it never goes below zero on the way.
#[test]
fn a_wrong_count_of_references_never_lets_a_live_page_go() {
    for error in [-1, -30, 1] {
        run(async {
            let mut rig = Rig::new();
            let host = rig.host();
            let space = Space::open(&host, Manifest::default(), PAGES);
            fill(&space, 0..80, 1);
            let manifest = rig.commit(&host, "vole", &space).await.manifest;
            let pack = manifest.packs().next().unwrap();
            let mut stored = postcard::to_stdvec(&manifest).unwrap();
            let size = stored.windows(2).position(|pair| pair == [81, 81]).unwrap();
            stored[size + 1] = 81u8.strict_add_signed(error);

            let space = Space::open(&host, postcard::from_bytes(&stored).unwrap(), PAGES);
            fill(&space, 1..80, 1000);
            // Someone waits and the cache is empty, so compaction cannot carry the last page out.
            let (cold, frozen) = (rig.host(), space.freeze());
            rig.class = Class::Waiting;
            let manifest = rig.commit_all(&cold, "vole", &[frozen]).await.remove(0).manifest;

            let elsewhere = Space::open(&rig.host(), manifest.clone(), PAGES);
            assert_eq!(read(&elsewhere, &one(0)).await, page(1), "with an error of {error}");
            let problems = verify(&rig.bucket, &manifest).await.unwrap().problems;
            assert_eq!(problems, [Problem::Miscounted(pack)]);
        });
    }
}
