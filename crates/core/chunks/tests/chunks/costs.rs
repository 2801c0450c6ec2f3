//! What sleeps and wakes cost in the long run, counted in bytes, objects and bucket reads.
//!
//! Each test prints its figures: `cargo test -p roost-chunks costs -- --nocapture`.
//! The runs are seeded, so a bound that is not a target can lie just above what was measured.

use std::collections::BTreeSet;

use rand::distr::weighted::WeightedIndex;
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use roost_chunks::{Cache, Chunks, Manifest, MemoryMedium, PageRun, Space};
use roost_store::Class;
use roost_types::PAGE_BYTES;

use crate::rig::{READ_TIME, Rig, SPACE_PAGES, cold_wake, fill, one, page, read, run};

const RUN_PAGES: u64 = 8;
/// A run slides within a plot, all of which holds data.
const PLOT_PAGES: u64 = 12;

#[derive(Clone, Copy, Debug)]
struct Workload {
    runs: usize,
    /// Pages written from 0 at the start. If none, only the working set's plots hold data.
    image_pages: u64,
    /// For each wake: writes to the working set, runs that slide by a page, runs that jump.
    writes: usize,
    slides: usize,
    jumps: usize,
    sleeps: usize,
}

const REFERENCE: Workload =
    Workload { runs: 32, image_pages: 0, writes: 26, slides: 13, jumps: 0, sleeps: 3000 };

/// A machine's memory under a workload.
struct Machine {
    load: Workload,
    rng: SmallRng,
    /// The plot and the offset in it of each run.
    runs: Vec<(u64, u64)>,
    space: Space,
}

impl Machine {
    fn new(host: &Chunks, manifest: Manifest, load: Workload, seed: u64) -> Self {
        let mut rng = SmallRng::seed_from_u64(seed);
        let plots = rand::seq::index::sample(&mut rng, Self::plots(&load) as usize, load.runs);
        let runs = plots.iter().map(|plot| (plot as u64, 2)).collect();
        Self { load, rng, runs, space: Space::open(host, manifest, SPACE_PAGES) }
    }

    fn plots(load: &Workload) -> u64 {
        (if load.image_pages == 0 { 16_384 } else { load.image_pages }) / PLOT_PAGES
    }

    fn fill(&self) {
        fill(&self.space, 0..self.load.image_pages, 1);
        for (plot, _) in self.runs.iter().filter(|_| self.load.image_pages == 0) {
            fill(&self.space, plot * PLOT_PAGES..(plot + 1) * PLOT_PAGES, 1);
        }
    }

    fn working_set(&self) -> Vec<PageRun> {
        let run = |(plot, offset): &(u64, u64)| (plot * PLOT_PAGES + offset, RUN_PAGES as u32);
        self.runs.iter().map(run).map(|(first, count)| PageRun { first, count }).collect()
    }

    fn drift(&mut self) {
        for at in rand::seq::index::sample(&mut self.rng, self.load.runs, self.load.slides) {
            let offset = &mut self.runs[at].1;
            let left = *offset == PLOT_PAGES - RUN_PAGES || *offset > 0 && self.rng.random();
            *offset = if left { *offset - 1 } else { *offset + 1 };
        }
        for at in rand::seq::index::sample(&mut self.rng, self.load.runs, self.load.jumps) {
            self.runs[at].0 = self.rng.random_range(0..Self::plots(&self.load));
        }
    }

    /// Does one wake's writes, and says how many pages changed.
    fn work(&mut self) -> u64 {
        let runs = self.working_set();
        for _ in 0..self.load.writes {
            let run = runs[self.rng.random_range(0..runs.len())];
            self.space.write(self.rng.random_range(run.pages()), &page(self.rng.random()));
        }
        self.space.set_working_set(runs);
        self.space.unsaved_pages() as u64
    }
}

/// Means over the sleeps after the first tenth, and worst cases.
#[derive(Debug, Default)]
struct Costs {
    written_per_changed: f64,
    puts_per_sleep: f64,
    stored_per_live: f64,
    worst_stored_per_live: f64,
    most_packs: usize,
    manifest_bytes: f64,
    cold_reads: f64,
    most_cold_reads: u64,
    cold_kib: f64,
    /// Serial rounds of reads, if the guest asks for each run of its working set in turn.
    cold_rounds: f64,
}

async fn measure(load: Workload) -> Costs {
    const COLD_EVERY: usize = 7;
    let mut rig = Rig::new();
    let host = rig.host();
    let mut machine = Machine::new(&host, Manifest::default(), load, 1);
    machine.fill();
    let live_pages = machine.space.unsaved_pages();
    let (mut costs, mut changed, mut colds) = (Costs::default(), 0, 0.0);
    let (warm_up, sleeps) = (load.sleeps / 10, (load.sleeps - load.sleeps / 10) as f64);
    for sleep in 0..load.sleeps {
        if sleep == warm_up {
            let mut meter = rig.meter();
            (costs, changed, colds) = (Costs::default(), 0, 0.0);
            (meter.puts, meter.written_bytes) = (0, 0);
        }
        changed += machine.work() * PAGE_BYTES as u64;
        let manifest = rig.commit(&host, "vole", &machine.space).await.manifest;
        machine.space.rest();
        machine.drift();
        let stored_per_live = rig.stored_bytes() as f64 / (live_pages * PAGE_BYTES) as f64;
        costs.stored_per_live += stored_per_live / sleeps;
        costs.worst_stored_per_live = costs.worst_stored_per_live.max(stored_per_live);
        costs.most_packs = costs.most_packs.max(manifest.packs().count());
        costs.manifest_bytes += postcard::to_stdvec(&manifest).unwrap().len() as f64 / sleeps;
        if sleep % COLD_EVERY == 0 {
            let (reads, bytes, rounds) = cold_wake(&rig, manifest, &machine.working_set()).await;
            costs.most_cold_reads = costs.most_cold_reads.max(reads);
            costs.cold_reads += reads as f64;
            costs.cold_kib += bytes as f64 / 1024.0;
            costs.cold_rounds += rounds as f64;
            colds += 1.0;
        }
        machine.space.prefetch().await.unwrap();
    }
    assert_eq!(machine.space.fetches(), 0, "every wake on the first host is warm");
    for sum in [&mut costs.cold_reads, &mut costs.cold_kib, &mut costs.cold_rounds] {
        *sum /= colds;
    }
    costs.written_per_changed = rig.meter().written_bytes as f64 / changed as f64;
    costs.puts_per_sleep = rig.meter().puts as f64 / sleeps;
    println!("{load:?}\n  {costs:.2?}");
    costs
}

/// The targets for the reference load.
fn assert_cheap(costs: &Costs) {
    assert!(costs.written_per_changed <= 2.5);
    assert!(costs.puts_per_sleep < 1.001);
    assert!(costs.worst_stored_per_live <= 2.0);
    assert!(costs.most_cold_reads <= 24);
    assert!(costs.cold_rounds < 1.1);
}

#[test]
fn the_reference_load_stays_cheap_for_ten_thousand_sleeps() {
    let costs = run(measure(Workload { sleeps: 10_000, ..REFERENCE }));
    assert_cheap(&costs);
    assert!(costs.most_packs <= 26 && costs.manifest_bytes < 600.0);
}

#[test]
fn a_large_image_around_the_working_set_costs_little_more() {
    let costs = run(measure(Workload { image_pages: 65_536, ..REFERENCE }));
    assert_cheap(&costs);
    assert!(costs.cold_kib < 4096.0);
}

#[test]
fn a_working_set_that_is_only_read_is_gathered_once() {
    let load = Workload { image_pages: 65_536, writes: 0, slides: 0, ..REFERENCE };
    run(async {
        let mut rig = Rig::new();
        let host = rig.host();
        let mut machine = Machine::new(&host, Manifest::default(), load, 1);
        machine.fill();
        rig.commit(&host, "vole", &machine.space).await;
        machine.work();
        let added = rig.commit(&host, "vole", &machine.space).await;
        assert!(!added.changed);
        let (reads, bytes, rounds) =
            cold_wake(&rig, added.manifest.clone(), &machine.working_set()).await;
        assert!(reads <= 14 && bytes < 2 << 20 && rounds == 1, "{reads} {bytes} {rounds}");
        machine.work();
        assert_eq!(rig.commit(&host, "vole", &machine.space).await.manifest, added.manifest);
    });
}

#[test]
fn a_tiny_working_set_stays_cheap() {
    let costs = run(measure(Workload { runs: 2, slides: 1, ..REFERENCE }));
    assert!(costs.written_per_changed <= 2.5 && costs.most_cold_reads <= 12);
    assert!(costs.cold_rounds < 1.1 && costs.stored_per_live <= 2.0);
}

#[test]
fn a_huge_working_set_stays_cheap() {
    let costs = run(measure(Workload { runs: 1024, slides: 410, sleeps: 1000, ..REFERENCE }));
    assert!(costs.written_per_changed <= 2.6 && costs.worst_stored_per_live <= 2.0);
    assert!(costs.most_cold_reads <= 105 && costs.cold_rounds < 1.1);
}

#[test]
fn a_working_set_that_jumps_about_is_not_chased_at_any_price() {
    let costs = run(measure(Workload { image_pages: 16_384, slides: 0, jumps: 16, ..REFERENCE }));
    // Gathering it at every sleep would write 128 more pages for each 25 that change.
    assert!(costs.written_per_changed <= 3.25 && costs.worst_stored_per_live <= 2.0);
    // Each run that jumped would cost a round or two, if the rest were not prefetched.
    assert!(costs.most_packs <= 75 && costs.cold_rounds <= 7.0);
}

#[test]
fn a_small_space_wakes_in_one_round_wherever_its_working_set_jumps() {
    let costs =
        run(measure(Workload { image_pages: 900, slides: 0, jumps: 16, sleeps: 100, ..REFERENCE }));
    assert!(costs.cold_rounds < 1.1);
}

#[test]
fn a_cache_of_a_third_of_the_data_keeps_most_wakes_warm() {
    const MACHINES: u64 = 150;
    const WAKES: usize = 6000;
    run(async {
        let (mut rig, mut rng) = (Rig::new(), SmallRng::seed_from_u64(1));
        let data_bytes = MACHINES * REFERENCE.runs as u64 * PLOT_PAGES * PAGE_BYTES as u64;
        let host = rig.host_with(Cache::in_memory(MemoryMedium::default(), data_bytes / 3));
        let mut machines = Vec::new();
        for seed in 0..MACHINES {
            let machine = Machine::new(&host, Manifest::default(), REFERENCE, seed);
            for (plot, _) in &machine.runs {
                fill(&machine.space, plot * PLOT_PAGES..(plot + 1) * PLOT_PAGES, (seed + 1) << 32);
            }
            machines.push(machine);
        }
        let zipf = WeightedIndex::new((1..=MACHINES).map(|rank| 1.0 / rank as f64)).unwrap();
        let mut warm = 0;
        for wake in 0..WAKES {
            let chosen = rng.sample(&zipf);
            let machine = &mut machines[chosen];
            let fetches = machine.space.fetches();
            machine.space.prefetch().await.unwrap();
            read(&machine.space, &machine.working_set()).await;
            warm += usize::from(wake >= WAKES / 2 && machine.space.fetches() == fetches);
            machine.work();
            rig.commit(&host, &format!("vole-{chosen}"), &machine.space).await;
            machine.space.rest();
            machine.drift();
            rig.env.sleep(2 * READ_TIME).await;
        }
        let warm = warm as f64 / (WAKES / 2) as f64;
        println!("with a cache of a third, {warm:.2} of wakes were warm");
        assert!(warm > 0.6);
    });
}

#[test]
fn a_volume_written_page_by_page_keeps_few_packs_and_small_commits() {
    for span in [64, 4096, SPACE_PAGES] {
        run(async {
            const COMMITS: u64 = 10_000;
            let (mut rig, mut rng) = (Rig::new(), SmallRng::seed_from_u64(1));
            rig.class = Class::Waiting;
            let host = rig.host();
            let space = Space::open(&host, Manifest::default(), SPACE_PAGES);
            let (mut live, mut packs, mut manifest_bytes) = (BTreeSet::new(), 0, 0);
            let mut sizes = Vec::new();
            for seed in 1..=COMMITS {
                let (number, before) = (rng.random_range(0..span), rig.meter().written_bytes);
                live.insert(number);
                space.write(number, &page(seed));
                let manifest = rig.commit(&host, "vole", &space).await.manifest;
                packs = packs.max(manifest.packs().count());
                manifest_bytes = manifest_bytes.max(postcard::to_stdvec(&manifest).unwrap().len());
                sizes.push((rig.meter().written_bytes - before) / 1024);
            }
            sizes.sort_unstable();
            let [p50, p99, max] =
                [sizes.len() / 2, sizes.len() * 99 / 100, sizes.len() - 1].map(|at| sizes[at]);
            let stored = rig.stored_bytes() as f64 / (live.len() * PAGE_BYTES) as f64;
            let mean = rig.meter().written_bytes / COMMITS / 1024;
            println!(
                "volume of {span} pages: at most {packs} packs and {manifest_bytes} bytes of \
                 manifest; {stored:.2} stored per live; \
                 KiB a commit: mean {mean}, p50 {p50}, p99 {p99}, max {max}"
            );
            assert!(packs <= 68 && manifest_bytes <= 1200 && stored <= 2.2);
            assert!(p50 <= 16 && max <= 4200);
            assert_eq!((rig.meter().puts, space.fetches()), (COMMITS, 0));
        });
    }
}

#[test]
fn a_fork_stays_small_and_shares_the_cache() {
    run(async {
        let load = Workload { image_pages: 65_536, ..REFERENCE };
        let mut rig = Rig::new();
        let host = rig.host();
        let mut parent = Machine::new(&host, Manifest::default(), load, 1);
        parent.fill();
        parent.work();
        let manifest = rig.commit(&host, "parent", &parent.space).await.manifest;
        rig.pin("fork", &manifest);
        let (before, mut most) = (rig.stored_bytes(), 0);

        let mut fork = Machine::new(&host, manifest, load, 2);
        for sleep in 0..300 {
            fork.space.prefetch().await.unwrap();
            read(&fork.space, &fork.working_set()).await;
            fork.work();
            rig.commit(&host, "fork", &fork.space).await;
            fork.drift();
            most = most.max(rig.stored_bytes() - before);
            assert!(sleep > 0 || most < before / 100);
        }
        println!("a fork of {} KiB added at most {} KiB", before / 1024, most / 1024);
        // Twice its plots, with a page of margin on each.
        assert!(most < 2 * load.runs as u64 * (PLOT_PAGES + 1) * PAGE_BYTES as u64);
        assert_eq!(rig.meter().gets, 0);
    });
}

#[test]
fn zeros_duplicates_and_unchanged_pages_are_not_stored() {
    run(async {
        let mut rig = Rig::new();
        let host = rig.host();
        let space = Space::open(&host, Manifest::default(), SPACE_PAGES);
        space.write(0, &page(0).repeat(100));
        let added = rig.commit(&host, "vole", &space).await;
        assert_eq!((added.changed, added.manifest), (false, Manifest::default()));

        space.write(0, &page(7).repeat(80));
        let first = rig.commit(&host, "vole", &space).await;
        assert!(first.changed && rig.stored_bytes() < 3 * PAGE_BYTES as u64);
        space.write(0, &page(7).repeat(80));
        let again = rig.commit(&host, "vole", &space).await;
        assert_eq!((again.changed, again.manifest), (false, first.manifest));
        assert_eq!((read(&space, &one(79)).await, space.unsaved_pages()), (page(7), 0));

        space.write(0, &page(0).repeat(80));
        assert_eq!(rig.commit(&host, "vole", &space).await.manifest.packs().count(), 0);
    });
}

#[test]
fn discarded_pages_read_as_zeros_and_those_that_were_zeros_cost_nothing() {
    run(async {
        let mut rig = Rig::new();
        let host = rig.host();
        let space = Space::open(&host, Manifest::default(), 1 << 16);
        fill(&space, 0..1000, 1);
        rig.commit(&host, "vole", &space).await;
        fill(&space, 2000..2010, 1);

        let freed = (100..1 << 16).collect();
        assert_eq!([space.discard(&freed), space.discard(&freed)], [910, 0]);
        assert_eq!(space.unsaved_pages(), 910);
        let manifest = rig.commit(&host, "vole", &space).await.manifest;
        let space = Space::open(&rig.host(), manifest, 1 << 16);
        for (first, is_kept) in [(99, true), (100, false), (2000, false)] {
            let page = read(&space, &[PageRun { first, count: 1 }]).await;
            assert_eq!(page.iter().any(|&byte| byte != 0), is_kept);
        }
    });
}

/// P626.
#[test]
fn pages_are_discarded_though_their_map_is_not_cached() {
    run(async {
        let mut rig = Rig::new();
        let (host, cold) = (rig.host(), rig.host());
        let space = Space::open(&host, Manifest::default(), 1 << 16);
        fill(&space, 0..1000, 1);
        let space = Space::open(&cold, rig.commit(&host, "vole", &space).await.manifest, 1 << 16);
        assert_eq!(space.discard(&(0..1000).collect()), 1000);
        assert_eq!(rig.commit(&cold, "vole", &space).await.manifest.live_bytes(), 0);
    });
}

/// L623.
#[test]
fn zeros_weigh_next_to_nothing_in_a_space_and_in_its_steps() {
    run(async {
        let mut rig = Rig::new();
        let host = rig.host();
        let space = Space::open(&host, Manifest::default(), 1 << 16);
        space.write(0, &vec![0; 6500 * roost_types::PAGE_BYTES]);
        fill(&space, 6400..6550, 1);
        let moment = space.freeze();
        for left in [250, 180, 110, 40, 0] {
            assert_eq!([moment.unsaved_weight(), space.unsaved_weight()], [left; 2]);
            rig.commit_all(&host, "vole", &[moment.step(70)]).await;
        }
    });
}
