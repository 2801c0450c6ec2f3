use std::collections::BTreeSet;

use proptest::collection::vec;
use proptest::prelude::*;
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};

use super::*;

const MEMORY_PAGES: u64 = 1 << 20;

/// What one wake cost.
#[derive(Debug)]
struct Wake {
    brought: usize,
    staged: usize,
    missed: usize,
}

/// Wakes a guest that reads `reads`. As in life, a read of a mapped page is not seen.
fn wake(set: &mut WorkingSet, reads: &BTreeSet<u64>) -> Wake {
    let placed = |how| set.plan().filter(move |(_, found)| *found == how).map(|(page, _)| page);
    let mapped: BTreeSet<u64> = placed(Placement::Mapped).collect();
    let staged: BTreeSet<u64> = placed(Placement::Staged).collect();
    let seen = reads - &mapped;
    let (runs, history) = set.learn(&seen.iter().copied().collect(), MEMORY_PAGES).save();
    *set = WorkingSet::load(&runs, &history, MEMORY_PAGES);
    let (brought, missed) = (mapped.len() + staged.len(), (&seen - &staged).len());
    Wake { brought, staged: staged.len(), missed }
}

fn runs_of_eight(firsts: &[u64]) -> BTreeSet<u64> {
    firsts.iter().flat_map(|&first| first..first + 8).collect()
}

fn firsts() -> Vec<u64> {
    (1..=32).map(|run| run * 4096).collect()
}

fn settled(reads: &BTreeSet<u64>) -> WorkingSet {
    let mut set = WorkingSet::default();
    for _ in 0..3 {
        wake(&mut set, reads);
    }
    set
}

#[test]
fn a_steady_set_is_brought_in_exactly_and_mostly_mapped() {
    let reads = runs_of_eight(&firsts());
    let mut set = settled(&reads);
    for _ in 0..300 {
        let wake = wake(&mut set, &reads);
        assert!(wake.brought == 256 && wake.missed == 0 && wake.staged <= 128, "{wake:?}");
    }
}

#[test]
fn a_drifting_set_is_followed_without_faults_or_growth() {
    let (mut firsts, mut chance) = (firsts(), StdRng::seed_from_u64(1));
    let mut set = WorkingSet::default();
    for round in 0..2000 {
        for run in rand::seq::index::sample(&mut chance, 32, 13) {
            firsts[run] = if chance.random() { firsts[run] + 1 } else { firsts[run] - 1 };
        }
        let wake = wake(&mut set, &runs_of_eight(&firsts));
        assert!(round < 1 || (wake.missed == 0 && wake.brought < 384), "{round}: {wake:?}");
    }
}

#[test]
fn pages_that_move_at_random_do_not_pile_up() {
    let (mut pages, mut chance) = (Vec::from_iter(0..256), StdRng::seed_from_u64(2));
    let mut set = WorkingSet::default();
    for round in 0..2000 {
        for moved in rand::seq::index::sample(&mut chance, 256, 128) {
            pages[moved] = chance.random_range(0..MEMORY_PAGES);
        }
        let wake = wake(&mut set, &pages.iter().copied().collect());
        assert!(round < 20 || (wake.missed <= 128 && wake.brought < 3 * 256), "{round}: {wake:?}");
    }
}

#[test]
fn quiet_wakes_wear_a_set_away_slowly() {
    let (reads, quiet) = (runs_of_eight(&firsts()), BTreeSet::from([0]));
    let mut set = settled(&reads);
    for _ in 0..4 {
        wake(&mut set, &quiet);
    }
    assert_eq!(wake(&mut set, &reads).missed, 0);
    for _ in 0..8 {
        wake(&mut set, &quiet);
    }
    assert_eq!(wake(&mut set, &quiet).brought, 1);
}

#[test]
fn a_sweep_of_memory_neither_swells_the_set_nor_displaces_it() {
    let reads = runs_of_eight(&firsts());
    let mut set = settled(&reads);
    wake(&mut set, &reads.iter().copied().chain(500_000..600_000).collect());
    let after = wake(&mut set, &reads);
    assert_eq!((after.brought, after.missed), (256, 0));
    wake(&mut set, &(0..100_000).map(|page| 2 * page).collect());
    assert_eq!(wake(&mut set, &reads).brought, MAX_WORKING_SET_PAGES);
    assert!(wake(&mut set, &reads).brought < 512);
}

proptest! {
    #[test]
    fn any_saved_hints_give_a_sound_plan(
        runs in vec(
            (prop_oneof![0..600_u64, any::<u64>()], prop_oneof![0..9_u32, any::<u32>()]),
            0..9,
        ),
        (wakes, drift_wakes) in any::<(u8, u8)>(),
        levels in vec(any::<u8>(), 0..20),
        used in vec(0..512_u64, 0..30),
    ) {
        let runs: Vec<_> =
            runs.into_iter().map(|(first, count)| PageRun { first, count }).collect();
        let fingerprint = WorkingSet::load(&runs, &History::default(), 512).save().1.fingerprint;
        let history = History { wakes, drift_wakes, fingerprint, levels };
        let set = WorkingSet::load(&runs, &history, 512);
        for set in [set.learn(&used.into_iter().collect(), 512), set] {
            let pages: Vec<u64> = set.plan().map(|(page, _)| page).collect();
            prop_assert!(pages.is_sorted_by(|a, b| a < b) && pages.iter().all(|&page| page < 512));
        }
    }
}

#[derive(Default)]
struct Unstaged {
    set: WorkingSet,
    surprises: Surprises,
}

/// Returns how many pages were installed, how many more were read, and how many of those were
/// not even fetched.
fn wake_unstaged(guest: &mut Unstaged, reads: &BTreeSet<u64>) -> (usize, usize, usize) {
    let Unstaged { set, surprises } = guest;
    let installed: BTreeSet<u64> = set.plan_unstaged().iter().flat_map(PageRun::pages).collect();
    let fetched = set.plan().map(|(page, _)| page).collect();
    (*set, *surprises) = set.learn_unstaged(&reads.iter().copied().collect(), surprises);
    let (runs, history) = set.save();
    *set = WorkingSet::load(&runs, &history, 1 << 20);
    (installed.len(), (reads - &installed).len(), (reads - &fetched).len())
}

#[test]
fn pages_that_are_no_longer_used_are_dropped_and_those_that_are_seldom_used_are_kept() {
    let (mut guest, all) = (Unstaged::default(), (0..8000).collect());
    let often: BTreeSet<u64> = (0..8000).step_by(10).collect();
    let seldom = &often | &(9000..9100).collect();
    wake_unstaged(&mut guest, &(&all | &seldom));
    let wakes: Vec<_> = (1..=160)
        .map(|n| wake_unstaged(&mut guest, if n % 4 == 0 { &seldom } else { &often }))
        .collect();
    for &(installed, faults, _) in &wakes[20..] {
        assert!(installed <= 900 && faults <= 100, "{installed}, {faults}");
    }
    assert!(guest.set.plan().count() <= 900);
    assert!(wakes[20..].iter().map(|wake| wake.2).sum::<usize>() <= 35 * 100 / 4);
}

#[test]
fn a_guest_that_uses_the_same_pages_at_every_wake_faults_on_none() {
    let (mut guest, often) = (Unstaged::default(), BTreeSet::from_iter((0..8000).step_by(4)));
    wake_unstaged(&mut guest, &often);
    (0..70).for_each(|_| assert_eq!(wake_unstaged(&mut guest, &often), (2000, 0, 0)));
}

#[test]
fn what_only_a_servers_start_used_is_forgotten_at_the_next_wake() {
    let (mut guest, often) = (Unstaged::default(), BTreeSet::from_iter(60_000..61_000));
    wake_unstaged(&mut guest, &often);
    wake_unstaged(&mut guest, &(&often | &(0..12_000).collect()));
    wake_unstaged(&mut guest, &often);
    assert!(guest.set.plan().map(|(page, _)| page).eq(often));
}

#[test]
fn pages_that_are_used_once_never_join_a_settled_set_and_foretell_misses() {
    let (mut guest, mut often) = (Unstaged::default(), BTreeSet::from_iter((0..8000).step_by(4)));
    wake_unstaged(&mut guest, &often);
    for wake in 0..20 {
        // Some lie between pages of the set.
        let once = (0..50).flat_map(|it| [4 * (50 * wake + it) + 1, 10_000 + 1000 * it + wake]);
        wake_unstaged(&mut guest, &(&often | &once.collect()));
        assert!(guest.set.plan().map(|(page, _)| page).eq(often.iter().copied()));
        assert!(
            guest.surprises.forecast().misses >= 50 - u64::from(crate::tuning::HARMLESS_CLUMPS)
        );
    }
    often.insert(9000);
    let unfetched = [(); 3].map(|()| wake_unstaged(&mut guest, &often).2);
    assert_eq!((unfetched, guest.surprises.forecast().misses), ([1, 1, 0], 0));
}
