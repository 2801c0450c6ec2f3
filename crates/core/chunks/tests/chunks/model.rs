//! Any history of writes, commits, forks and mishaps reads as a plain table of pages would.

use std::collections::BTreeMap;

use proptest::collection::vec;
use proptest::prelude::*;
use roost_chunks::{
    Cache, Chunks, Frozen, InUse, KeptMap, Manifest, MemoryMedium, PageRun, ReadBack, Space, verify,
};
use roost_store::Class;
use roost_types::PAGE_BYTES;

use crate::rig::{Rig, buffer_for, read, run, sendable};

/// Enough for side packs, and for a layer that is loaded lazily.
const PAGES: u64 = 4000;
const EDITS_AT: u32 = 56;

/// Two pages in three are noise, and the third compresses well: so some frames do and some do not.
/// A seed's top bits are *edits*, each of which flips some bytes. Pages that differ only in those are
/// stored as patches, unless they differ in too many.
fn page(seed: u64) -> Vec<u8> {
    let (edits, seed) = (seed >> EDITS_AT, seed % (1 << EDITS_AT));
    let mut bytes = crate::rig::page(seed);
    if seed.is_multiple_of(3) {
        bytes[100..].fill(0);
    }
    for edit in (0..8).filter(|edit| edits >> edit & 1 == 1) {
        bytes[edit * 401..][..7 << edit].iter_mut().for_each(|byte| *byte ^= 1 + edit as u8);
    }
    bytes
}

/// The seed of each page that is not zero.
type Table = BTreeMap<u64, u64>;

#[derive(Clone, Debug)]
enum Step {
    /// Page n of the run gets the seed `seed + n * stride`.
    Write {
        space: usize,
        run: PageRun,
        seed: u64,
        stride: u64,
    },
    /// Many small commits, which is what sets compaction going.
    Churn {
        space: usize,
        commits: u64,
        seed: u64,
        span: u64,
    },
    /// Makes or undoes edits in these pages. Any more rounds than one each follow a commit.
    Edit {
        space: usize,
        run: PageRun,
        rounds: Vec<u8>,
    },
    Read {
        space: usize,
        runs: Vec<PageRun>,
    },
    SetWorkingSet {
        space: usize,
        runs: Vec<PageRun>,
    },
    /// Whether its guest stays in memory, so that its first space keeps its map and its plan of a wake.
    Stay(bool),
    Freeze,
    Commit {
        waiting: bool,
    },
    FailCommit,
    SleepAndWake,
    /// The host dies, and another with this much cache takes over.
    Move {
        cache_pages: u64,
    },
    /// Forks the machine, and turns to the next one.
    Fork,
    NextMachine,
    HarmCache(u8, u64),
}

fn runs(longest: u32) -> impl Strategy<Value = PageRun> {
    (prop_oneof![0..64u64, 0..PAGES], 1..=longest)
        .prop_map(|(first, count)| PageRun { first, count: count.min((PAGES - first) as u32) })
}

fn steps() -> impl Strategy<Value = Step> {
    let space = || prop_oneof![3 => Just(0), 1 => Just(1)];
    // Few seeds and a stride of 0 make zero pages, duplicates, and writes that change nothing.
    let write = |longest| {
        (space(), runs(longest), prop_oneof![0..3u64, 0..1u64 << 60], 0..3u64)
            .prop_map(|(space, run, seed, stride)| Step::Write { space, run, seed, stride })
    };
    let edit = |longest, rounds| {
        (space(), runs(longest), vec(prop_oneof![0..8u8, any::<u8>()], 1..=rounds))
            .prop_map(|(space, run, rounds)| Step::Edit { space, run, rounds })
    };
    prop_oneof![
        8 => write(40),
        2 => write(3500),
        8 => edit(60, 14),
        2 => edit(4000, 4),
        3 => (space(), 1..40u64, 0..1u64 << 60, prop_oneof![Just(64), Just(PAGES)])
            .prop_map(|(space, commits, seed, span)| Step::Churn { space, commits, seed, span }),
        4 => (space(), vec(runs(50), 0..5)).prop_map(|(space, runs)| Step::Read { space, runs }),
        3 => (space(), vec(runs(8), 0..60))
            .prop_map(|(space, runs)| Step::SetWorkingSet { space, runs }),
        3 => prop::bool::weighted(0.7).prop_map(Step::Stay),
        2 => Just(Step::Freeze),
        8 => any::<bool>().prop_map(|waiting| Step::Commit { waiting }),
        2 => Just(Step::FailCommit),
        2 => Just(Step::SleepAndWake),
        2 => prop_oneof![Just(0), 1..300u64, Just(1 << 20)]
            .prop_map(|cache_pages| Step::Move { cache_pages }),
        1 => Just(Step::Fork),
        1 => Just(Step::NextMachine),
        3 => (0..6u8, any::<u64>()).prop_map(|(harm, seed)| Step::HarmCache(harm, seed)),
    ]
}

/// Two spaces that commit together, and what they should hold.
struct Machine {
    name: String,
    spaces: [Space; 2],
    now: [Table; 2],
    saved: [Table; 2],
    manifests: [Manifest; 2],
    frozen: Option<([Frozen; 2], [Table; 2])>,
    kept_map: Option<KeptMap>,
}

impl Machine {
    fn open(host: &Chunks, name: String, manifests: [Manifest; 2], saved: [Table; 2]) -> Self {
        let spaces =
            manifests.clone().map(|manifest| Space::open(host, manifest, PAGES).with_patches());
        Self { name, spaces, now: saved.clone(), saved, manifests, frozen: None, kept_map: None }
    }

    fn reopen(&self, host: &Chunks, name: String) -> Self {
        Self::open(host, name, self.manifests.clone(), self.saved.clone())
    }

    fn write(&mut self, space: usize, run: PageRun, seed: u64, stride: u64) {
        let mut bytes = Vec::new();
        for number in run.pages() {
            let seed = seed + (number - run.first) * stride;
            bytes.extend(page(seed));
            match seed {
                0 => self.now[space].remove(&number),
                _ => self.now[space].insert(number, seed),
            };
        }
        self.spaces[space].write(run.first, &bytes);
    }

    fn freeze(&self) -> ([Frozen; 2], [Table; 2]) {
        self.kept_map.iter().for_each(|_| self.spaces[0].keep_wake_plan());
        (self.spaces.each_ref().map(Space::freeze), self.now.clone())
    }

    async fn commit(&mut self, rig: &mut Rig, host: &Chunks) {
        let (frozen, tables) = self.frozen.take().unwrap_or_else(|| self.freeze());
        for (at, added) in rig.commit_all(host, &self.name, &frozen).await.into_iter().enumerate() {
            assert_eq!(added.changed, tables[at] != self.saved[at]);
            self.manifests[at] = added.manifest;
        }
        self.saved = tables;
    }

    async fn check(&self, space: usize, runs: &[PageRun]) {
        let seeds = runs.iter().flat_map(PageRun::pages).map(|it| self.now[space].get(&it));
        let expected =
            seeds.map(|seed| page(seed.copied().unwrap_or(0))).collect::<Vec<_>>().concat();
        let mut cached = buffer_for(runs);
        assert!(!self.spaces[space].read_cached(runs, &mut cached) || cached == expected);
        assert!(sendable(read(&self.spaces[space], runs)).await == expected);
    }
}

struct World {
    rig: Rig,
    medium: MemoryMedium,
    host: Chunks,
    machines: Vec<Machine>,
}

impl World {
    async fn take(&mut self, step: Step) {
        let Self { rig, medium, host, machines } = self;
        let (count, machine) = (machines.len(), &mut machines[0]);
        match step {
            Step::Write { space, run, seed, stride } => machine.write(space, run, seed, stride),
            Step::Churn { space, commits, seed, span } => {
                for seed in seed..seed + commits {
                    let first = seed.wrapping_mul(0x9E37_79B9_7F4A_7C15) % (span - 8);
                    machine.write(
                        space,
                        PageRun { first, count: seed as u32 % 8 + 1 },
                        seed,
                        1 << 8,
                    );
                    machine.commit(rig, host).await;
                }
            }
            Step::Edit { space, run, rounds } => {
                for (round, edits) in rounds.into_iter().enumerate() {
                    if round > 0 {
                        machine.commit(rig, host).await;
                    }
                    for first in run.pages().filter(|page| !(page + round as u64).is_multiple_of(5))
                    {
                        let old = machine.now[space].get(&first).copied().unwrap_or(0);
                        let seed = old ^ u64::from(edits) << EDITS_AT;
                        machine.write(space, PageRun { first, count: 1 }, seed, 0);
                    }
                }
            }
            Step::Read { space, runs } => machine.check(space, &runs).await,
            Step::SetWorkingSet { space, runs } => machine.spaces[space].set_working_set(runs),
            Step::Stay(stays) => machine.kept_map = stays.then(|| machine.spaces[0].keep_map()),
            Step::Freeze => machine.frozen = Some(machine.freeze()),
            Step::Commit { waiting } => {
                rig.class = if waiting { Class::Waiting } else { Class::Suspend };
                machine.commit(rig, host).await;
            }
            Step::FailCommit => {
                let frozen = machine.frozen.take().unwrap_or_else(|| machine.freeze());
                drop(rig.stage(host, &machine.name, &frozen.0).await.unwrap());
                machine.frozen = Some(frozen);
            }
            Step::SleepAndWake => {
                machine.spaces[0].rest();
                sendable(machine.spaces[0].prefetch()).await.unwrap();
                machine.check(0, &machine.spaces[0].working_set()).await;
            }
            Step::Move { cache_pages } => {
                *medium = MemoryMedium::default();
                let cache = Cache::in_memory(medium.clone(), cache_pages * PAGE_BYTES as u64);
                *host = rig.host_with(cache);
                machines.iter_mut().for_each(|it| *it = it.reopen(host, it.name.clone()));
            }
            Step::Fork => {
                let fork = machine.reopen(host, format!("fork-{count}"));
                fork.manifests.iter().for_each(|manifest| rig.pin(&fork.name, manifest));
                machines.insert(0, fork);
            }
            Step::NextMachine => machines.rotate_left(1),
            Step::HarmCache(0, _) => medium.wipe(),
            Step::HarmCache(1, _) => medium.snapshot(),
            Step::HarmCache(2, _) => medium.roll_back(),
            Step::HarmCache(3, seed) => medium.set_full(seed % 2 == 0),
            Step::HarmCache(_, seed) => medium.damage(seed),
        }
    }

    async fn check_everything(&self) {
        let all = [PageRun { first: 0, count: PAGES as u32 }];
        for machine in &self.machines {
            let elsewhere = machine.reopen(&self.rig.host(), machine.name.clone());
            for space in 0..2 {
                machine.check(space, &all).await;
                elsewhere.check(space, &all).await;
                let report = verify(&self.rig.bucket, &machine.manifests[space]).await.unwrap();
                assert_eq!(report.problems, []);
                let (manifest, nothing) = (&machine.manifests[space], InUse::default());
                ReadBack::new(&self.host).check(manifest, &nothing).await.unwrap();
                assert_eq!(report.pages, machine.saved[space].len() as u64);
            }
        }
    }
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(ProptestConfig::default().cases / 4))]

    #[test]
    fn spaces_read_as_a_plain_table_would(steps in vec(steps(), 1..80)) {
        run(async {
            let (rig, medium) = (Rig::new(), MemoryMedium::default());
            let host = rig.host_with(Cache::in_memory(medium.clone(), 1 << 30));
            let first =
                Machine::open(&host, "first".into(), Default::default(), Default::default());
            let mut world = World { rig, medium, host, machines: vec![first] };
            for step in steps {
                world.take(step).await;
            }
            world.check_everything().await;
        });
    }
}
