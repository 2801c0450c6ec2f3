//! Memory whose small changes are stored as patches. `model` checks that it reads rightly.

use std::collections::BTreeMap;

use rand::rngs::SmallRng;
use rand::{Rng, RngCore, SeedableRng};
use roost_chunks::{Chunks, Draft, InUse, Manifest, PackId, ReadBack, Space, runs_of, verify};
use roost_store::{Class, Condition};
use roost_types::{PAGE_BYTES, Position};

use crate::rig::{Rig, SPACE_PAGES, buffer_for, cold_wake, log, one, page, read, run};

/// A machine's memory, and what it should hold.
struct Memory {
    rig: Rig,
    host: Chunks,
    space: Space,
    pages: BTreeMap<u64, Vec<u8>>,
    rng: SmallRng,
}

impl Memory {
    async fn new(count: u64) -> Self {
        let rig = Rig::new();
        let host = rig.host();
        let space = Space::open(&host, Manifest::default(), SPACE_PAGES).with_patches();
        let pages = BTreeMap::from_iter((0..count).map(|number| (number, page(number + 1))));
        pages.iter().for_each(|(number, bytes)| space.write(*number, bytes));
        let mut memory = Self { rig, host, space, pages, rng: SmallRng::seed_from_u64(1) };
        memory.sleep().await;
        memory
    }

    /// Gives each of `pages` so many new bytes, from the byte `at`.
    fn edit(&mut self, pages: impl IntoIterator<Item = u64>, at: usize, bytes: usize) {
        for number in pages {
            let page = self.pages.get_mut(&number).unwrap();
            self.rng.fill_bytes(&mut page[at..at + bytes]);
            self.space.write(number, page);
        }
    }

    /// Returns the KiB that it uploaded.
    async fn sleep(&mut self) -> u64 {
        let before = self.rig.meter().written_bytes;
        self.rig.commit(&self.host, "vole", &self.space).await;
        self.space.rest();
        (self.rig.meter().written_bytes - before) >> 10
    }

    async fn assert_bucket_holds_it(&self) {
        self.assert_is_in(self.space.manifest()).await;
    }

    async fn assert_is_in(&self, manifest: Manifest) {
        assert_eq!(verify(&self.rig.bucket, &manifest).await.unwrap().problems, []);
        let space = Space::open(&self.rig.host(), manifest, SPACE_PAGES);
        let found = read(&space, &runs_of(self.pages.keys().copied())).await;
        assert!(found.chunks(PAGE_BYTES).eq(self.pages.values()));
    }
}

#[test]
fn small_changes_upload_little_and_a_drifting_working_set_wakes_in_few_reads() {
    const PAGES: u64 = 24_000;
    run(async {
        let mut memory = Memory::new(PAGES).await;
        let (mut set, mut uploads) = (Vec::from_iter((0..PAGES).step_by(8)), Vec::new());
        for sleep in 0..60 {
            for _ in 0..5 {
                set[memory.rng.random_range(0..3000)] = memory.rng.random_range(0..PAGES);
            }
            memory.edit(set[..500].iter().copied(), 64 * (sleep % 4), 24);
            memory.space.set_working_set(set.iter().flat_map(|&page| one(page)).collect());
            uploads.push(memory.sleep().await);
            if sleep % 11 == 4 {
                let (manifest, runs) = (memory.space.manifest(), memory.space.working_set());
                let (reads, bytes, rounds) = cold_wake(&memory.rig, manifest, &runs).await;
                let times = bytes as f64 / (set.len() * PAGE_BYTES) as f64;
                assert!(reads <= 12 && times <= 1.5 && rounds == 1, "{reads}, {times}, {rounds}");
            }
        }
        // Each sleep changes 2,000 KiB of pages, and the first few gather the working set.
        let mean = uploads[5..].iter().sum::<u64>() / 55;
        assert!(mean <= 150, "{uploads:?}");
        memory.assert_bucket_holds_it().await;
    });
}

/// Sleeps of which one in a `period` plans the cold wake. Gives the most reads of such a wake, and the KiB
/// that were uploaded, once the working set has been gathered.
async fn costs_of_planning_every(period: usize) -> (u64, u64) {
    const PAGES: u64 = 24_000;
    let mut memory = Memory::new(PAGES).await;
    let (set, _kept) = (Vec::from_iter((0..PAGES).step_by(8)), memory.space.keep_map());
    let (runs, mut reads, mut uploads) = (runs_of(set.iter().copied()), Vec::new(), Vec::new());
    for sleep in 0..48 {
        memory.edit(set[..500].iter().copied(), 64 * (sleep % 4), 24);
        memory.edit(set[500 + 20 * sleep..][..20].iter().copied(), 0, PAGE_BYTES);
        match sleep % period {
            0 => memory.space.set_working_set(runs.clone()),
            _ => memory.space.keep_wake_plan(),
        }
        uploads.push(memory.sleep().await);
        if sleep >= 12 {
            let (count, bytes, rounds) =
                cold_wake(&memory.rig, memory.space.manifest(), &runs).await;
            let times = bytes as f64 / (set.len() * PAGE_BYTES) as f64;
            assert!(times <= 1.5 && rounds == 1, "{times}, {rounds}");
            assert!(reads.last().is_none_or(|last| count <= last + 1), "{reads:?}, {count}");
            reads.push(count);
        }
    }
    memory.assert_bucket_holds_it().await;
    (reads.into_iter().max().unwrap(), uploads[12..].iter().sum())
}

#[test]
fn sleeps_that_keep_the_plan_of_a_cold_wake_each_add_one_read_to_its_one_round() {
    let [(reads, kib), (more_reads, other_kib)] = [1, 4].map(|it| run(costs_of_planning_every(it)));
    assert!(more_reads <= reads + 4 && other_kib <= kib, "{more_reads}, {other_kib} of {kib}");
}

#[test]
fn a_kept_map_outlasts_sleeps_and_is_dropped_with_its_guest() {
    run(async {
        let mut memory = Memory::new(8000).await;
        let (kept, mut most_bytes) = (memory.space.keep_map(), 0);
        for sleep in 0..40 {
            memory.edit((0..8000).step_by(40), 0, 8);
            memory.sleep().await;
            most_bytes = if sleep < 5 { most_bytes.max(kept.bytes()) } else { most_bytes };
            // The layers of patches that have been merged do not pile up.
            assert!((8000 * 48..=most_bytes).contains(&kept.bytes()), "{}", kept.bytes());
        }
        drop(kept);
        assert_eq!(memory.space.keep_map().bytes(), 0);
    });
}

#[test]
fn a_forks_first_sleep_copies_none_of_its_parents_pages() {
    const PAGES: u64 = 24_000;
    run(async {
        let mut memory = Memory::new(PAGES).await;
        let set = runs_of((0..PAGES).step_by(6));
        memory.edit((0..3000).step_by(6), 0, 24);
        memory.space.set_working_set(set.clone());
        memory.sleep().await;
        let parents = memory.space.manifest();
        memory.rig.pin("wren", &parents);
        memory.space = Space::open(&memory.host, parents, SPACE_PAGES).with_patches();
        memory.edit((0..3000).step_by(6), 64, 24);
        memory.space.set_working_set(set);
        memory.rig.meter().written_bytes = 0;
        memory.rig.commit(&memory.host, "wren", &memory.space).await;
        let kib = memory.rig.meter().written_bytes >> 10;
        assert!(kib <= 100, "{kib} KiB");
        memory.assert_bucket_holds_it().await;
    });
}

#[test]
fn patches_that_pile_up_are_folded_into_their_pages() {
    const PAGES: u64 = 8000;
    run(async {
        let mut memory = Memory::new(PAGES).await;
        let unpatched_bytes = memory.space.manifest().live_bytes();
        for sleep in 0..32 {
            memory.edit((sleep % 16..PAGES).step_by(16), sleep as usize / 16 * 1000, 1000);
            memory.sleep().await;
            assert!(memory.space.manifest().live_bytes() <= unpatched_bytes + (5 << 20));
        }
        memory.assert_bucket_holds_it().await;
    });
}

#[test]
fn a_few_small_changes_get_no_patches() {
    run(async {
        let mut memory = Memory::new(100).await;
        for (pages, has_patches) in [(2, false), (100, true)] {
            memory.edit(0..pages, 0, 8);
            memory.sleep().await;
            assert_eq!(memory.space.manifest().has_patches(), has_patches);
        }
        memory.assert_bucket_holds_it().await;
    });
}

#[test]
fn a_lost_base_or_patch_is_found_and_never_reads_as_an_older_page() {
    for lost in 0..3 {
        run(async {
            let mut memory = Memory::new(100).await;
            for at in [0, 100] {
                memory.edit(0..100, at, 500);
                memory.sleep().await;
            }
            let (rig, manifest) = (&memory.rig, memory.space.manifest());
            let key = manifest.packs().nth(lost).unwrap().key();
            rig.bucket.delete(&[key], Class::Background).await.unwrap();

            assert_eq!(verify(&rig.bucket, &manifest).await.unwrap().problems.len(), 1);
            let read_back = ReadBack::new(&rig.host()).check(&manifest, &InUse::default()).await;
            assert!(read_back.unwrap_err().is_damage());
            let space = Space::open(&rig.host(), manifest, SPACE_PAGES);
            assert!(space.read(&one(7), &mut buffer_for(&one(7))).await.unwrap_err().is_damage());
        });
    }
}

#[test]
fn a_cold_wake_brings_the_likely_pages_in_its_one_round() {
    run(async {
        let mut memory = Memory::new(8000).await;
        memory.edit(0..100, 0, 8);
        memory.space.set_working_set(runs_of(0..2000));
        memory.space.set_likely((5000..5512).collect());
        memory.sleep().await;
        let runs = [one(5), one(5000), one(5300), one(5511)].concat();
        let (_, bytes, rounds) = cold_wake(&memory.rig, memory.space.manifest(), &runs).await;
        assert!(bytes <= 11 << 20 && rounds == 1, "{bytes}, {rounds}");
    });
}

#[test]
fn a_copy_has_the_patched_pages_even_if_its_donor_has_their_base_chunks() {
    run(async {
        let mut memory = Memory::new(100).await;
        let donor = memory.space.manifest();
        memory.edit(20..60, 0, 8);
        memory.sleep().await;
        let entry = PackId { log: log("copy"), position: Position::default(), side: None };
        let mut draft = Draft::new(&memory.rig.host(), log("copy"), entry.position, Class::Suspend);
        let copy = draft.add_copy(&memory.space.manifest(), &donor).await.unwrap();
        let (body, _) = draft.finish().await.unwrap();
        memory.rig.bucket.put(&entry.key(), body, Condition::Absent, Class::Suspend).await.unwrap();
        memory.assert_is_in(copy).await;
    });
}
