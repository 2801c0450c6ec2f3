//! What the sleeps of a Linux machine cost in the long run, replayed without a guest.
//!
//! The numbers of changed pages were read off the commits of real guests under the Linux reference
//! load. The working set is more scattered than theirs, and moves faster. Pages hold noise, so
//! compression flatters nothing. Each test prints its figures:
//! `cargo test -p roost-chunks linux -- --nocapture`.

use std::collections::{BTreeMap, BTreeSet};

use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use roost_chunks::{Chunks, Manifest, Space, runs_of, verify};
use roost_types::{LogName, PAGE_BYTES};

use crate::rig::{Rig, SPACE_PAGES, cold_wake, fill, log, page, read, run};

const SLEEPS: usize = 250;
/// The pages of memory that hold data, and those of them that are the server's heap.
const DATA_PAGES: u64 = 50_000;
const HEAP_PAGES: u64 = 28_000;
const JOURNAL_PAGES: u64 = 1024;
/// A page stays in the working set for this many wakes after its last use.
const REMEMBERED_WAKES: usize = 8;

/// What the guest does in each wake, in pages.
struct Load {
    /// Scattered pages of code and tables that it reads, and those that it changes.
    read: usize,
    changed: usize,
    /// Objects of the heap that it reads, and those that it changes.
    objects_read: usize,
    objects_changed: usize,
    /// A garbage collection changes up to so many more pages, in one wake in so many.
    collection: Option<(usize, u32)>,
}

const PYTHON: Load =
    Load { read: 3000, changed: 430, objects_read: 100, objects_changed: 50, collection: None };
const NODE: Load = Load { read: 4000, changed: 380, collection: Some((2400, 15)), ..PYTHON };

/// One sleep: the changed pages of the memory, the devices and the root disk, and the working set.
struct Capture {
    changed: [BTreeSet<u64>; 3],
    working_set: Vec<u64>,
}

impl Load {
    fn captures(&self) -> impl Iterator<Item = Capture> {
        let mut rng = SmallRng::seed_from_u64(1);
        let mut pairs = |count: usize| -> Vec<u64> {
            let firsts = (0..count / 2).map(|_| rng.random_range(HEAP_PAGES..DATA_PAGES - 1));
            firsts.flat_map(|first| [first, first + 1]).collect()
        };
        let (read, always) = (pairs(self.read), pairs(self.changed));
        let mut last_used = BTreeMap::new();
        (0..SLEEPS).map(move |sleep| {
            let collected = (self.collection.filter(|&(_, one_in)| rng.random_ratio(1, one_in)))
                .map_or(0, |(most, _)| rng.random_range(0..most));
            let mut object = |_| match rng.random_ratio(7, 8) {
                true => rng.random_range(0..HEAP_PAGES / 10) * 10,
                false => rng.random_range(0..HEAP_PAGES),
            };
            let objects = (0..self.objects_changed + collected).map(&mut object);
            let memory: BTreeSet<u64> = objects.chain(always.iter().copied()).collect();
            let used =
                (0..self.objects_read).map(object).chain(memory.iter().chain(&read).copied());
            last_used.extend(used.map(|page| (page, sleep)));
            last_used.retain(|_, at| *at + REMEMBERED_WAKES > sleep);
            let journal = (0..3).map(|block| 2 + (3 * sleep as u64 + block) % JOURNAL_PAGES);
            Capture {
                changed: [memory, [0, 1].into(), journal.chain([0, 1]).collect()],
                working_set: last_used.keys().copied().collect(),
            }
        })
    }
}

/// Means over all the sleeps, and worst cases.
#[derive(Debug, Default)]
struct Costs {
    puts_per_sleep: f64,
    written_per_changed: f64,
    /// The most chunks that one sleep wrote beyond three times those that had changed.
    worst_spike_chunks: u64,
    /// Both of the machine's own packs, after the first tenth of the sleeps.
    worst_stored_per_live: f64,
    cold_reads: f64,
    cold_mib: f64,
    cold_rounds: f64,
}

/// A machine that has just filled its heap, as the log `name`.
async fn started(rig: &mut Rig, host: &Chunks, name: &str) -> Manifest {
    let space = Space::open(host, Manifest::default(), SPACE_PAGES);
    fill(&space, 0..DATA_PAGES, 1);
    rig.commit(host, name, &space).await.manifest
}

/// Replays the sleeps of a machine that started as `parent`: itself, or another that it forked.
async fn replay(parent: &str, captures: impl Iterator<Item = Capture>) -> Costs {
    const COLD_EVERY: usize = 61;
    let (mut rig, mut rng) = (Rig::new(), SmallRng::seed_from_u64(2));
    let (host, own) = (rig.host(), log("vole"));
    let memory = started(&mut rig, &host, parent).await;
    let shared_bytes = if log(parent) == own { 0 } else { rig.stored_bytes() };
    rig.pin("vole", &memory);
    let spaces = [memory, Manifest::default(), Manifest::default()]
        .map(|manifest| Space::open(&host, manifest, SPACE_PAGES));
    let (mut costs, mut changed, mut written, mut puts) = (Costs::default(), 0, 0, 0);
    let mut seeds: [BTreeMap<u64, u64>; 3] = Default::default();
    seeds[0].extend((0..DATA_PAGES).map(|number| (number, 1 + number)));
    let (mut colds, mut sleeps) = (Vec::new(), 0);
    for (sleep, capture) in captures.enumerate() {
        for (at, pages) in capture.changed.iter().enumerate() {
            for &number in pages {
                let seed = *seeds[at].entry(number).insert_entry(rng.random()).get();
                spaces[at].write(number, &page(seed));
            }
        }
        let working_set = runs_of(capture.working_set.into_iter());
        spaces[0].set_working_set(working_set.clone());
        let fresh: u64 = spaces.iter().map(|space| space.unsaved_pages() as u64).sum();
        rig.meter().puts = 0;
        rig.meter().written_bytes = 0;
        rig.commit_all(&host, "vole", &spaces.each_ref().map(Space::freeze)).await;
        let chunks = rig.meter().written_bytes / PAGE_BYTES as u64;
        (changed, written, puts) = (changed + fresh, written + chunks, puts + rig.meter().puts);
        costs.worst_spike_chunks = costs.worst_spike_chunks.max(chunks.saturating_sub(3 * fresh));
        sleeps += 1;
        if sleep >= SLEEPS / 10 {
            let ratio = (rig.stored_bytes() - shared_bytes) as f64 / live_bytes(&spaces, &own);
            costs.worst_stored_per_live = costs.worst_stored_per_live.max(ratio);
        }
        if sleep % COLD_EVERY == 2 {
            colds.push(cold_wake(&rig, spaces[0].manifest(), &working_set).await);
        }
    }
    for (space, seeds) in spaces.iter().zip(seeds) {
        assert_holds(&rig, space.manifest(), seeds).await;
    }
    let mean = |total: u64| total as f64 / colds.len() as f64;
    costs.cold_reads = mean(colds.iter().map(|(reads, _, _)| reads).sum());
    costs.cold_mib = mean(colds.iter().map(|(_, bytes, _)| bytes >> 20).sum());
    costs.cold_rounds = mean(colds.iter().map(|(_, _, rounds)| rounds).sum());
    costs.puts_per_sleep = puts as f64 / f64::from(sleeps);
    costs.written_per_changed = written as f64 / changed as f64;
    println!("{costs:.2?}");
    costs
}

/// Checks that the bucket alone has every page, as its seed makes it.
async fn assert_holds(rig: &Rig, manifest: Manifest, seeds: BTreeMap<u64, u64>) {
    assert_eq!(verify(&rig.bucket, &manifest).await.unwrap().problems, []);
    let space = Space::open(&rig.host(), manifest, SPACE_PAGES);
    let found = read(&space, &runs_of(seeds.keys().copied())).await;
    assert!(found.chunks(PAGE_BYTES).zip(seeds.values()).all(|(it, &seed)| it == page(seed)));
}

fn live_bytes(spaces: &[Space], own: &LogName) -> f64 {
    spaces.iter().map(|space| space.manifest().live_bytes_in(own)).sum::<u64>() as f64
}

/// The targets for the Linux reference load.
fn assert_cheap(costs: &Costs) {
    assert!(costs.puts_per_sleep <= 1.2);
    assert!(costs.written_per_changed <= 2.0);
    assert!(costs.worst_stored_per_live <= 2.0);
    // Merging all the layers of the map writes some 600 chunks.
    assert!(costs.worst_spike_chunks <= 1024);
}

#[test]
fn a_fork_that_runs_python_stays_cheap() {
    assert_cheap(&run(replay("parent", PYTHON.captures())));
}

#[test]
fn a_machine_that_runs_node_stays_cheap() {
    assert_cheap(&run(replay("vole", NODE.captures())));
}

#[test]
fn garbage_does_not_pile_up_behind_commits_that_nearly_fill_their_entries() {
    const PAGES: u64 = 12_000;
    run(async {
        let (mut rig, mut rng) = (Rig::new(), SmallRng::seed_from_u64(1));
        let host = rig.host();
        let space = Space::open(&host, Manifest::default(), SPACE_PAGES);
        fill(&space, 0..PAGES, 1);
        for _ in 0..25 {
            rig.commit(&host, "vole", &space).await;
            let stored_per_live = rig.stored_bytes() as f64 / space.manifest().live_bytes() as f64;
            assert!(stored_per_live <= 2.05, "{stored_per_live}");
            for number in rand::seq::index::sample(&mut rng, PAGES as usize, 3500) {
                space.write(number as u64, &page(rng.random()));
            }
        }
    });
}
