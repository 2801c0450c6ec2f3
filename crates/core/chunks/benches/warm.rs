//! What the chunk layer adds to a warm wake and its sleep: `cargo bench -p roost-chunks`.
//!
//! Many machines take turns, so that none finds its pages in the processor's caches. The cache is a
//! real file in `$TMPDIR`. Commits are prepared and taken as landed; no bucket is timed.

#![allow(clippy::unwrap_used, clippy::disallowed_methods)]

use std::collections::BTreeMap;
use std::hint::black_box;
use std::sync::Arc;
use std::time::{Duration, Instant};

use rand::rngs::SmallRng;
use rand::{Rng, RngCore, SeedableRng};
use roost_chunks::{Cache, Chunks, Draft, Manifest, PageRun, Space};
use roost_store::{Bucket, Class, MemoryBackend};
use roost_types::{Env, LogName, PAGE_BYTES, Position, SystemRuntime};

const RUNS: usize = 32;
const RUN_PAGES: u32 = 8;
const WRITES: usize = 25;

struct Machine {
    space: Space,
    runs: Vec<PageRun>,
    commits: u64,
}

impl Machine {
    fn new(chunks: &Chunks, data_pages: u64, rng: &mut SmallRng) -> Self {
        let space = Space::open(chunks, Manifest::default(), 1 << 20);
        let plots = rand::seq::index::sample(rng, data_pages.max(16_384) as usize / 12, RUNS);
        let run = |plot| PageRun { first: plot as u64 * 12, count: RUN_PAGES };
        let runs: Vec<_> = plots.iter().map(run).collect();
        let mut page = [0; PAGE_BYTES];
        for number in (0..data_pages).chain(runs.iter().flat_map(PageRun::pages)) {
            rng.fill_bytes(&mut page);
            space.write(number, &page);
        }
        Self { space, runs, commits: 0 }
    }

    async fn sleep(&mut self, chunks: &Chunks) {
        self.space.set_working_set(self.runs.clone());
        self.commits += 1;
        let position = Position { generation: 1, index: self.commits };
        let log = LogName::machine(&"vole".parse().unwrap());
        let mut draft = Draft::new(chunks, log, position, Class::Suspend);
        draft.add(&self.space.freeze()).await.unwrap();
        draft.finish().await.unwrap().1.committed();
        self.space.rest();
    }
}

async fn measure(machines: usize, data_pages: u64, wakes: usize) {
    let (env, rng) = (Env::new(SystemRuntime::current()), &mut SmallRng::seed_from_u64(1));
    let dir = tempfile::tempdir().unwrap();
    let bucket = Bucket::new(env.clone(), Arc::new(MemoryBackend::default()));
    let chunks = Chunks::new(env, bucket, Cache::on_disk(dir.path(), 4 << 30).unwrap());
    let mut machines: Vec<_> =
        (0..machines).map(|_| Machine::new(&chunks, data_pages, rng)).collect();
    let start = Instant::now();
    for machine in &mut machines {
        machine.sleep(&chunks).await;
    }
    let (count, took) = (machines.len(), start.elapsed());
    println!("{count} machines with {data_pages} more pages of data, first saved in {took:.2?}");

    let mut times: BTreeMap<&str, Vec<Duration>> = BTreeMap::new();
    let mut out = vec![0; RUNS * RUN_PAGES as usize * PAGE_BYTES];
    let mut fresh = vec![[0; PAGE_BYTES]; WRITES];
    for wake in 0..wakes {
        let machine = &mut machines[wake % count];
        rng.fill_bytes(fresh.as_flattened_mut());
        let mut last = Instant::now();
        let mut lap = |step| {
            times.entry(step).or_default().push(last.elapsed());
            last = Instant::now();
        };
        machine.space.prefetch().await.unwrap();
        lap("1 prefetch");
        assert!(machine.space.read_cached(&machine.space.working_set(), &mut out));
        lap("2 read_cached, 256 pages");
        for page in &fresh {
            let run = machine.runs[rng.random_range(0..RUNS)];
            machine.space.write(rng.random_range(run.pages()), page);
        }
        lap("3 write, 25 pages");
        machine.sleep(&chunks).await;
        lap("4 commit");
        out.chunks(PAGE_BYTES).for_each(|page| _ = black_box(blake3::hash(page)));
        lap("(blake3::hash of 256 pages in turn)");
    }
    for (step, mut times) in times {
        times.sort_unstable();
        let [p50, p99] = [50, 99].map(|percent| times[times.len() * percent / 100].as_micros());
        println!("  {step:<38} p50 {p50:>5} µs   p99 {p99:>5} µs");
    }
}

fn main() {
    let runtime = tokio::runtime::Builder::new_current_thread().enable_time().build().unwrap();
    runtime.block_on(async {
        measure(200, 0, 10_000).await;
        measure(1, 0, 2_000).await;
        measure(1, 1 << 18, 2_000).await;
    });
}
