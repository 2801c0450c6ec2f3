//! Reading a manifest back, to see whether it is whole.

use roost_chunks::{InUse, Manifest, PackId, ReadBack, ReadError, Space, verify};
use roost_store::{Backend, Condition, Part};
use roost_types::{Kind, LogName, PAGE_BYTES};

use crate::rig::*;

async fn flip(rig: &Rig, pack: &PackId, at: usize) {
    let mut bytes = rig.store.objects.get(&pack.key(), Part::Whole).await.unwrap().bytes.to_vec();
    bytes[at] ^= 1;
    rig.store.put(&pack.key(), vec![bytes.into()], Condition::None).await.unwrap();
}

async fn check(rig: &Rig, manifest: &Manifest, in_use: &InUse) -> Result<(), ReadError> {
    sendable(ReadBack::new(&rig.host()).check(manifest, in_use)).await
}

/// The map has several layers, and is too large to be held at once.
#[test]
fn it_finds_the_damage_that_a_verification_finds_and_no_other() {
    run(async {
        let mut rig = Rig::new();
        let host = rig.host();
        let space = Space::open(&host, Manifest::default(), SPACE_PAGES);
        for (seed, step) in [(1, 1), (30_000, 7), (60_000, 101)] {
            (0..24_000).step_by(step).for_each(|at| fill(&space, at..at + 1, seed));
            space.write(seed % 1000, &page(0));
            rig.commit(&host, "a", &space).await;
        }
        let (manifest, nothing) = (space.manifest(), InUse::default());
        let before = rig.meter().read_bytes;
        check(&rig, &manifest, &nothing).await.unwrap();
        let read_bytes = rig.meter().read_bytes - before;
        assert!((manifest.live_bytes()..2 * manifest.live_bytes()).contains(&read_bytes));

        let mut outcomes = [0, 0];
        for (turn, pack) in manifest.packs().enumerate() {
            let size = rig.meter().sizes[&pack.key()] as usize;
            let at = (turn * 977 * PAGE_BYTES + 100) % size;
            flip(&rig, &pack, at).await;
            let is_whole = verify(&rig.bucket, &manifest).await.unwrap().problems.is_empty();
            match check(&rig, &manifest, &nothing).await {
                Ok(()) => assert!(is_whole, "{pack} is damaged"),
                Err(error) => assert!(!is_whole && error.is_damage(), "{pack}: {error}"),
            }
            outcomes[usize::from(is_whole)] += 1;
            flip(&rig, &pack, at).await;
        }
        assert!(outcomes.iter().all(|&count| count > 0), "{outcomes:?}");

        rig.meter().is_down = true;
        assert!(check(&rig, &manifest, &nothing).await.unwrap_err().is_retryable());
    });
}

#[test]
fn it_reads_a_page_of_an_image_only_if_that_is_no_longer_in_use() {
    run(async {
        let mut rig = Rig::new();
        let host = rig.host();
        let built = Space::open(&host, Manifest::default(), SPACE_PAGES);
        fill(&built, 0..1000, 1);
        let built = rig.commit(&host, "base", &built).await.manifest;
        let of_image = |pack: &PackId| PackId {
            log: LogName { kind: Kind::Image, ..pack.log.clone() },
            ..pack.clone()
        };
        for pack in built.packs() {
            let bytes = rig.store.get(&pack.key(), Part::Whole).await.unwrap().bytes;
            rig.store.put(&of_image(&pack).key(), vec![bytes], Condition::None).await.unwrap();
        }
        let image = built.with_packs_renamed(of_image);
        flip(&rig, &image.packs().next().unwrap(), 500 * PAGE_BYTES).await;
        rig.pin("a", &image);
        rig.pin("base", &image);

        let space = Space::open(&host, image.clone(), SPACE_PAGES);
        fill(&space, 0..10, 2);
        let before = rig.meter().read_bytes;
        check(&rig, &image, &space.in_use()).await.unwrap();
        assert!(rig.meter().read_bytes - before < image.live_bytes() / 10);
        fill(&space, 490..510, 2);
        assert!(check(&rig, &image, &space.in_use()).await.unwrap_err().is_damage());
        rig.commit(&host, "a", &space).await;
        assert!(check(&rig, &image, &space.in_use()).await.unwrap_err().is_damage());
    });
}

/// Each would otherwise keep a full read of its own ahead of the host's saves.
#[test]
fn many_readers_have_no_more_in_flight_than_one_may() {
    run(async {
        let mut rig = Rig::new();
        let host = rig.host();
        let space = Space::open(&host, Manifest::default(), SPACE_PAGES);
        fill(&space, 0..1024, 1);
        let (manifest, nothing) = (rig.commit(&host, "a", &space).await.manifest, InUse::default());
        let readers = Vec::from_iter((0..32).map(|_| ReadBack::new(&host)));
        let checks = readers.iter().map(|reader| reader.check(&manifest, &nothing));
        let mut checked = std::pin::pin!(futures::future::try_join_all(checks));
        // Reads that end within less than the time of one were in flight together.
        loop {
            let (before, end) =
                (rig.meter().read_bytes, tokio::time::Instant::now() + READ_TIME / 2);
            let outcome = tokio::time::timeout_at(end, &mut checked).await;
            let bytes = rig.meter().read_bytes - before;
            assert!(bytes <= 17 << 20, "{bytes} bytes came at once");
            if let Ok(outcome) = outcome {
                break drop(outcome.unwrap());
            }
        }
    });
}
