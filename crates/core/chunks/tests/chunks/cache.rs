//! The cache keeps what matters within its bound, and survives anything done to its directory.

use std::fs;
use std::path::{Path, PathBuf};

use roost_chunks::{Cache, Chunks, Manifest, MemoryMedium, PageRun, Space};
use roost_types::PAGE_BYTES;

use crate::rig::{Rig, buffer_for, fill, page, read, run};

const WORKING_SET: [PageRun; 1] = [PageRun { first: 0, count: 200 }];

async fn sleeper(rig: &mut Rig, host: &Chunks, name: &str, seed: u64) -> Space {
    let space = Space::open(host, Manifest::default(), 1 << 16);
    fill(&space, 0..200, seed);
    space.set_working_set(WORKING_SET.to_vec());
    rig.commit(host, name, &space).await;
    space.rest();
    space
}

/// Wakes a machine, checks the pages that nothing rewrites, and says whether the wake was warm.
async fn wakes_warm(space: &Space, seed: u64) -> bool {
    let before = space.fetches();
    space.prefetch().await.unwrap();
    let bytes = read(space, &WORKING_SET).await;
    assert!(bytes.chunks(PAGE_BYTES).zip(seed..).skip(70).all(|(it, seed)| it == page(seed)));
    space.rest();
    space.fetches() == before
}

/// The cache's file, which must be the only one in `dir`.
fn file_in(dir: &Path) -> PathBuf {
    let paths = fs::read_dir(dir).unwrap().map(|entry| entry.unwrap().path());
    let [file] = paths.filter(|path| path.is_file()).collect::<Vec<_>>().try_into().unwrap();
    file
}

fn pages(count: u64) -> u64 {
    count * PAGE_BYTES as u64
}

#[test]
fn whatever_is_done_to_the_directory_costs_one_cold_wake() {
    let harms: [fn(&Path, &Path); 7] = [
        |dir, _| fs::remove_dir_all(dir).unwrap(),
        |_, file| fs::remove_file(file).unwrap(),
        |_, file| fs::write(file, b"").unwrap(),
        |_, file| fs::File::options().write(true).open(file).unwrap().set_len(100_000).unwrap(),
        |_, file| fs::write(file, vec![0x5A; fs::read(file).unwrap().len()]).unwrap(),
        |dir, file| {
            fs::copy(file, dir.join("copy")).unwrap();
            fs::rename(dir.join("copy"), file).unwrap();
        },
        |_, file| {
            fs::remove_file(file).unwrap();
            fs::create_dir_all(file.join("junk")).unwrap();
        },
    ];
    run(async {
        let (mut rig, scratch) = (Rig::new(), tempfile::tempdir().unwrap());
        let dir = scratch.path().join("cache");
        let host = rig.host_with(Cache::on_disk(&dir, 1 << 24).unwrap());
        let space = sleeper(&mut rig, &host, "vole", 1).await;
        for (at, harm) in harms.into_iter().enumerate() {
            assert!(wakes_warm(&space, 1).await, "before harm {at}");
            harm(&dir, &file_in(&dir));
            assert!(!wakes_warm(&space, 1).await, "after harm {at}");
        }
        assert!(wakes_warm(&space, 1).await);
    });
}

#[test]
fn a_directory_that_cannot_be_made_is_made_up_for_in_memory_while_that_lasts() {
    run(async {
        let (mut rig, scratch) = (Rig::new(), tempfile::tempdir().unwrap());
        let dir = scratch.path().join("cache");
        let host = rig.host_with(Cache::on_disk(&dir, 1 << 24).unwrap());
        fs::remove_dir_all(&dir).unwrap();
        fs::write(&dir, b"in the way").unwrap();
        let elsewhere = rig.host();
        let saved = sleeper(&mut rig, &elsewhere, "vole", 1).await.manifest();
        let space = Space::open(&host, saved, 1 << 16);
        space.prefetch().await.unwrap();
        assert!(space.read_cached(&WORKING_SET, &mut buffer_for(&WORKING_SET)));
        assert!(wakes_warm(&space, 1).await);

        fs::remove_file(&dir).unwrap();
        let space = sleeper(&mut rig, &host, "wren", 1000).await;
        assert!(wakes_warm(&space, 1000).await);
        assert!(fs::metadata(file_in(&dir)).unwrap().len() >= pages(200));
    });
}

#[test]
fn a_cache_opens_on_a_disk_that_takes_no_file_and_uses_it_once_it_does() {
    run(async {
        let (mut rig, scratch) = (Rig::new(), tempfile::tempdir().unwrap());
        let (disk, dir) = (scratch.path().join("disk"), scratch.path().join("disk/cache"));
        fs::write(&disk, b"in the way").unwrap();
        let host = rig.host_with(Cache::on_disk(&dir, 1 << 24).unwrap());
        assert!(wakes_warm(&sleeper(&mut rig, &host, "vole", 1).await, 1).await);

        fs::remove_file(&disk).unwrap();
        assert!(wakes_warm(&sleeper(&mut rig, &host, "wren", 1000).await, 1000).await);
        assert!(fs::metadata(file_in(&dir)).unwrap().len() >= pages(200));
    });
}

#[test]
fn a_full_disk_makes_a_smaller_cache() {
    run(async {
        let (mut rig, medium) = (Rig::new(), MemoryMedium::default());
        let host = rig.host_with(Cache::in_memory(medium.clone(), 1 << 30));
        for seed in [1000, 2000, 3000] {
            sleeper(&mut rig, &host, &format!("old-{seed}"), seed).await;
        }
        medium.set_full(true);
        let space = sleeper(&mut rig, &host, "vole", 1).await;
        assert!(!wakes_warm(&space, 1).await && wakes_warm(&space, 1).await);
    });
}

#[test]
fn neither_a_scan_nor_rewriting_evicts_a_sleeping_machine() {
    run(async {
        let (mut rig, dir) = (Rig::new(), tempfile::tempdir().unwrap());
        let host = rig.host_with(Cache::on_disk(dir.path(), pages(3000)).unwrap());
        let (quiet, busy) = (
            sleeper(&mut rig, &host, "quiet", 1).await,
            sleeper(&mut rig, &host, "busy", 1000).await,
        );
        // Enough for merges of its map, which write most nodes again unchanged.
        for round in 1..=6 {
            fill(&quiet, 0..70, round << 40);
            rig.commit(&host, "quiet", &quiet).await;
            quiet.rest();
            for turn in 1..=300 {
                fill(&busy, 0..50, (round << 32) + (turn << 16));
                rig.commit(&host, "busy", &busy).await;
            }
            assert!(wakes_warm(&quiet, 1).await, "round {round}");
        }

        let bulky = Space::open(&host, Manifest::default(), 1 << 16);
        fill(&bulky, 0..20_000, 1 << 20);
        rig.commit(&host, "bulky", &bulky).await;
        assert!(wakes_warm(&quiet, 1).await && wakes_warm(&busy, 1000).await);
        assert!(fs::metadata(file_in(dir.path())).unwrap().len() <= pages(3000));
    });
}

#[test]
fn a_cache_too_small_for_everyone_keeps_those_that_wake_often() {
    run(async {
        let mut rig = Rig::new();
        let cache = Cache::in_memory(MemoryMedium::default(), pages(1400));
        let host = rig.host_with(cache.clone());
        let mut spaces = Vec::new();
        for seed in (1..=20).map(|machine| machine * 1000) {
            spaces.push((sleeper(&mut rig, &host, &format!("vole-{seed}"), seed).await, seed));
        }
        let ((popular, popular_seed), others) = spaces.split_first().unwrap();
        wakes_warm(popular, *popular_seed).await;
        for (space, seed) in others.iter().cycle().take(60) {
            wakes_warm(space, *seed).await;
            assert!(wakes_warm(popular, *popular_seed).await);
            assert!(cache.used_bytes() <= pages(1400));
        }
    });
}

#[test]
fn a_herd_larger_than_the_cache_reads_each_working_set_once() {
    run(async {
        let mut rig = Rig::new();
        let (old, new) = (rig.host(), Cache::in_memory(MemoryMedium::default(), pages(32_768)));
        let new = rig.host_with(new);
        let mut herd = Vec::new();
        for seed in (1..=300).map(|machine| machine * 1000) {
            let manifest = sleeper(&mut rig, &old, &format!("vole-{seed}"), seed).await.manifest();
            herd.push((Space::open(&new, manifest, 1 << 16), seed));
        }
        futures::future::join_all(herd.iter().map(|(space, seed)| wakes_warm(space, *seed))).await;
        // Some reads are hedged.
        let gets = rig.meter().gets;
        println!("{gets} reads for 300 wakes");
        assert!(gets < 360);
    });
}

#[test]
fn unsaved_pages_do_not_depend_on_the_cache() {
    run(async {
        let rig = Rig::new();
        let host = rig.host_with(Cache::in_memory(MemoryMedium::default(), 0));
        let space = Space::open(&host, Manifest::default(), 200);
        fill(&space, 0..200, 1);
        drop(rig.stage(&host, "vole", &[space.freeze()]).await.unwrap());
        let mut out = buffer_for(&WORKING_SET);
        assert!(space.read_cached(&WORKING_SET, &mut out));
        assert!(out.chunks(PAGE_BYTES).zip(1..).all(|(it, seed)| it == page(seed)));
    });
}

#[test]
fn a_page_that_one_machine_overwrites_stays_for_another_that_has_the_same() {
    run(async {
        let mut rig = Rig::new();
        let host = rig.host();
        let twins =
            [sleeper(&mut rig, &host, "quiet", 1).await, sleeper(&mut rig, &host, "busy", 1).await];
        // Enough to push out all that was overwritten at first.
        for turn in 1..=100 {
            fill(&twins[1], 0..200, turn << 16);
            rig.commit(&host, "busy", &twins[1]).await;
        }
        assert!(wakes_warm(&twins[0], 1).await);
    });
}

#[test]
fn a_host_reads_a_parent_once_however_many_of_its_forks_it_rescues() {
    // The larger is read only in part.
    rescue_forks(0, 500);
    rescue_forks(3000, 540);
}

fn rescue_forks(unused_pages: u64, most_pages: u64) {
    run(async {
        let mut rig = Rig::new();
        let (dead, rescuer) = (rig.host(), rig.host());
        let parent = sleeper(&mut rig, &dead, "parent", 1).await;
        fill(&parent, 1000..1000 + unused_pages, 1);
        let shared = rig.commit(&dead, "parent", &parent).await.manifest;
        let mut forks = Vec::new();
        for number in 1..=20 {
            let name = format!("fork-{number}");
            rig.pin(&name, &shared);
            let fork = Space::open(&dead, shared.clone(), 1 << 16);
            // Each needs another part of the parent's pack.
            fill(&fork, 0..number, number << 16);
            let saved = rig.commit(&dead, &name, &fork).await.manifest;
            forks.push(Space::open(&rescuer, saved, 1 << 16));
        }
        forks.reverse();
        let (at_once, in_turn) = forks.split_at(10);
        futures::future::join_all(at_once.iter().map(|fork| wakes_warm(fork, 1))).await;
        for fork in in_turn {
            assert!(!wakes_warm(fork, 1).await);
        }
        // The parent's 200 pages, the forks' 210, and their maps.
        assert!(
            rig.meter().read_bytes < pages(most_pages),
            "{}",
            rig.meter().read_bytes / pages(1)
        );
    });
}

#[test]
fn two_hosts_that_are_given_one_directory_both_stay_warm() {
    run(async {
        let (mut rig, dir) = (Rig::new(), tempfile::tempdir().unwrap());
        let first = rig.host_with(Cache::on_disk(dir.path(), 1 << 24).unwrap());
        let vole = sleeper(&mut rig, &first, "vole", 1).await;
        let second = rig.host_with(Cache::on_disk(dir.path(), 1 << 24).unwrap());
        let wren = sleeper(&mut rig, &second, "wren", 1000).await;
        assert!(wakes_warm(&vole, 1).await && wakes_warm(&wren, 1000).await);
    });
}

/// Uses twice as much of the cache as [`small_host`] has.
async fn churn(rig: &mut Rig, host: &Chunks, round: u64) {
    for seed in (1..=10).map(|machine| round << 32 | machine << 16) {
        wakes_warm(&sleeper(rig, host, &format!("other-{seed}"), seed).await, seed).await;
    }
}

fn small_host(rig: &Rig) -> Chunks {
    rig.host_with(Cache::in_memory(MemoryMedium::default(), pages(1000)))
}

fn is_cached(space: &Space) -> bool {
    space.rest();
    space.read_cached(&WORKING_SET, &mut buffer_for(&WORKING_SET))
}

#[test]
fn pinned_pages_stay_through_commits_and_churn_until_the_pin_is_dropped() {
    run(async {
        let mut rig = Rig::new();
        let host = small_host(&rig);
        let space = sleeper(&mut rig, &host, "vole", 1).await;
        churn(&mut rig, &host, 1).await;
        assert!(!is_cached(&space));

        fill(&space, 0..70, 1 << 50);
        let (fetches, pin) = (space.fetches(), space.pin_in_cache(&WORKING_SET).await.unwrap());
        rig.commit(&host, "vole", &space).await;
        // A task moves the pin, and nothing else here ever waits.
        tokio::task::yield_now().await;
        churn(&mut rig, &host, 2).await;
        assert!(is_cached(&space) && space.fetches() == fetches);
        assert!(is_cached(&sleeper(&mut rig, &host, "newcomer", 5000).await));

        drop(pin);
        churn(&mut rig, &host, 3).await;
        assert!(!is_cached(&space));
    });
}

#[test]
fn pins_get_half_of_the_cache_and_what_they_share_counts_once() {
    run(async {
        let mut rig = Rig::new();
        let (host, mut pins) = (small_host(&rig), Vec::new());
        for (name, seed) in [("vole", 1), ("twin", 1), ("wren", 1000)] {
            let space = sleeper(&mut rig, &host, name, seed).await;
            pins.push(space.pin_in_cache(&WORKING_SET).await.unwrap());
        }
        let late = sleeper(&mut rig, &host, "late", 2000).await;
        assert!(late.pin_in_cache(&WORKING_SET).await.is_none());
        pins.pop();
        assert!(late.pin_in_cache(&WORKING_SET).await.is_some());
    });
}
