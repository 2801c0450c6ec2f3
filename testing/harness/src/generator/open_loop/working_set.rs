//! Which pages a machine's requests touch.
//!
//! Memory is divided into plots, each a little longer than a run. A run slides within its plot,
//! and the whole plot holds data: a working set that drifted onto zero pages would cost a host
//! nothing to fetch.

use std::collections::HashSet;

use rand::Rng;
use rand::seq::index;
use roost_client::probe::{FIRST_FREE_PAGE, Read, Space, Work, Write};

use super::workload::{DISK_PAGES, Workload};

const WAKE_WRITES: usize = 16;
const TOUCH_READS: usize = 4;

#[derive(Clone, Copy, Debug)]
struct Run {
    plot: u32,
    offset: u32,
}

/// Plans requests. Their seeds are left 0, to be drawn afresh for each attempt.
#[derive(Clone, Debug)]
pub(super) struct WorkingSet {
    runs: Vec<Run>,
    /// Whether every plot holds data, and not only this set's.
    in_fill: bool,
    has_volume: bool,
}

impl WorkingSet {
    pub fn new(load: &Workload, in_fill: bool, has_volume: bool, rng: &mut impl Rng) -> Self {
        let slack = (load.plot_pages() - load.run_pages) as u32;
        let plots = index::sample(rng, load.plots() as usize, load.runs() as usize);
        let run = |plot| Run { plot: plot as u32, offset: rng.random_range(0..=slack) };
        Self { runs: plots.into_iter().map(run).collect(), in_fill, has_volume }
    }

    /// The writes that give a new machine its data, none longer than `max_pages`.
    pub fn fill(&self, load: &Workload, max_pages: u64) -> Vec<Write> {
        let write =
            |at, count| Write { space: Space::Memory, page: FIRST_FREE_PAGE + at, count, seed: 0 };
        let (arena, plot) = (load.arena_pages(), load.plot_pages());
        if self.in_fill {
            let starts = (0..arena).step_by(max_pages as usize);
            starts.map(|at| write(at, max_pages.min(arena - at))).collect()
        } else {
            self.runs.iter().map(|run| write(u64::from(run.plot) * plot, plot)).collect()
        }
    }

    /// Moves the working set, then reads all of it and writes 16 of its pages.
    pub fn wake(&mut self, load: &Workload, rng: &mut impl Rng) -> Work {
        let moving_pages = load.moving_share * load.working_set_pages as f64;
        if load.move_randomly && self.in_fill {
            self.jump(load, round_fairly(moving_pages / load.run_pages as f64, rng), rng);
        } else {
            self.slide(load, round_fairly(moving_pages, rng), rng);
        }
        let run =
            |run| Read { space: Space::Memory, page: start(load, run), count: load.run_pages };
        let read = self.runs.iter().map(run).collect();
        let write = self.pages(load, WAKE_WRITES, rng).map(one(Space::Memory)).collect();
        Work { read, write }
    }

    /// Reads 4 of its pages and writes 1.
    pub fn touch(&self, load: &Workload, rng: &mut impl Rng) -> Work {
        let page = |page| Read { space: Space::Memory, page, count: 1 };
        let read = self.pages(load, TOUCH_READS, rng).map(page).collect();
        let mut write: Vec<_> = self.pages(load, 1, rng).map(one(Space::Memory)).collect();
        if self.has_volume && rng.random_bool(load.volume_write_share) {
            write.push(one(Space::Volume)(rng.random_range(0..DISK_PAGES)));
        }
        Work { read, write }
    }

    /// The pages of the volume that the load may have written, and as many of the root disk.
    pub fn disks(&self) -> Option<[Read; 2]> {
        let read = |space| Read { space, page: 0, count: DISK_PAGES };
        self.has_volume.then(|| [Space::Disk, Space::Volume].map(read))
    }

    fn pages(
        &self,
        load: &Workload,
        count: usize,
        rng: &mut impl Rng,
    ) -> impl Iterator<Item = u64> {
        let (all, length) = (load.working_set_pages as usize, load.run_pages as usize);
        let chosen = index::sample(rng, all, count.min(all)).into_iter();
        chosen.map(move |at| start(load, &self.runs[at / length]) + (at % length) as u64)
    }

    /// Sliding a run by one page swaps one page of the set for a neighbour.
    fn slide(&mut self, load: &Workload, pages: usize, rng: &mut impl Rng) {
        let slack = (load.plot_pages() - load.run_pages) as u32;
        let sliding = pages.min(self.runs.len());
        for (nth, at) in index::sample(rng, self.runs.len(), sliding).into_iter().enumerate() {
            let step = ((pages + nth) / sliding) as u32;
            let offset = &mut self.runs[at].offset;
            let (left, right) = (step.min(*offset), step.min(slack - *offset));
            let go_left = if left == right { rng.random() } else { left > right };
            *offset = if go_left { *offset - left } else { *offset + right };
        }
    }

    fn jump(&mut self, load: &Workload, runs: usize, rng: &mut impl Rng) {
        let mut taken: HashSet<_> = self.runs.iter().map(|run| run.plot).collect();
        for at in index::sample(rng, self.runs.len(), runs.min(self.runs.len())) {
            // Ends, because there are at least twice as many plots as runs.
            self.runs[at].plot = loop {
                let plot = rng.random_range(0..load.plots() as u32);
                if taken.insert(plot) {
                    break plot;
                }
            };
        }
    }
}

fn start(load: &Workload, run: &Run) -> u64 {
    FIRST_FREE_PAGE + u64::from(run.plot) * load.plot_pages() + u64::from(run.offset)
}

fn one(space: Space) -> impl Fn(u64) -> Write {
    move |page| Write { space, page, count: 1, seed: 0 }
}

/// Rounds up or down so that the mean is kept.
fn round_fairly(value: f64, rng: &mut impl Rng) -> usize {
    (value + rng.random::<f64>()) as usize
}

#[cfg(test)]
mod tests {
    use rand::SeedableRng;
    use rand::rngs::SmallRng;

    use super::*;

    /// Checks every wake's size and that it reads only data; gives the mean share that moved.
    fn moved_share(load: &Workload) -> f64 {
        assert_eq!(load.problem(), None);
        let rng = &mut SmallRng::seed_from_u64(1);
        let mut set = WorkingSet::new(load, load.fill_mib > 0, false, rng);
        let fill = set.fill(load, 1000);
        let data: HashSet<_> = fill.iter().flat_map(|run| run.page..run.page + run.count).collect();
        let wakes: Vec<HashSet<u64>> = (0..=1000)
            .map(|_| {
                let work = set.wake(load, rng);
                let read: HashSet<_> =
                    work.read.iter().flat_map(|run| run.page..run.page + run.count).collect();
                assert_eq!((read.len() as u64, work.write.len()), (load.working_set_pages, 16));
                assert!(read.is_subset(&data) && work.write.iter().all(|w| read.contains(&w.page)));
                read
            })
            .collect();
        let moved: usize = wakes.windows(2).map(|pair| pair[1].difference(&pair[0]).count()).sum();
        moved as f64 / 1000.0 / load.working_set_pages as f64
    }

    #[test]
    fn the_asked_share_moves_and_only_onto_data() {
        let reference = Workload::reference(1, 1.0);
        let small = Workload { working_set_pages: 16, ..reference.clone() };
        let random =
            Workload { moving_share: 0.5, move_randomly: true, fill_mib: 4, ..reference.clone() };
        for load in [reference, small, random] {
            let moved = moved_share(&load);
            assert!((moved / load.moving_share - 1.0).abs() < 0.05, "{moved} for {load:?}");
        }
    }
}
