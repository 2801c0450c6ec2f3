//! The states that a machine may be in, and the ways it may get from one to another.
//!
//! A client cannot know whether a lost request was handled, nor how far a crash took the machine
//! back. So every possibility is kept as a [`World`] until an answer rules it out. Unlawful worlds
//! are kept as well, each with its [`Charge`]: if only those are left, the charge names the
//! promise.

use std::collections::{BTreeMap, BTreeSet};

use roost_client::probe;

use crate::checker::Promise;
use crate::checker::call::{Op, Space};
use crate::history::SECOND_US;

const MAX_DISK_AGE_US: u64 = 60 * SECOND_US;
/// How far past the last lawful moment to look for the one that a machine wrongly went back to.
const UNLAWFUL_MOMENTS: usize = 200;

#[derive(Clone, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Boot {
    /// Booted since the last answer, so its id is a new one.
    #[default]
    Fresh,
    /// Saved before any client saw its id.
    Unseen,
    Id(String),
}

/// Memory and root disk. Pages map to the seeds that wrote them.
#[derive(Clone, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct State {
    pub boot: Boot,
    pub counter: u64,
    pub memory: BTreeMap<u64, u64>,
    pub disk: BTreeMap<u64, u64>,
}

impl State {
    pub fn booted(&self) -> Self {
        Self { disk: self.disk.clone(), ..Self::default() }
    }

    pub fn resumed(&self) -> Self {
        let boot = if self.boot == Boot::Fresh { Boot::Unseen } else { self.boot.clone() };
        Self { boot, ..self.clone() }
    }

    pub fn pages(&self, space: Space) -> Option<&BTreeMap<u64, u64>> {
        match space {
            Space::Memory => Some(&self.memory),
            Space::Disk => Some(&self.disk),
            Space::Volume => None,
        }
    }

    /// What `op` would get as its digest; none if it is not work or reads the volume.
    pub fn digest(&self, op: &Op<'_>) -> Option<String> {
        let mut sums = Vec::new();
        for run in &op.work()?.read {
            let seeds = self.pages(run.space)?;
            let sum = |page| seeds.get(&page).map_or(0, |seed| probe::page_sum(*seed, page));
            sums.extend(run.pages().map(sum));
        }
        Some(probe::digest_hex(sums))
    }
}

pub(super) type Charge = (Promise, &'static str);
pub(super) const NOT_RESUMED: Charge =
    (Promise::MemoryResumed, "it booted, though memory had been saved with these very disks");
pub(super) const WRONGLY_RESUMED: Charge =
    (Promise::MemoryWithDisks, "memory was resumed, though the volume is not the one it knew");
const OLD_MEMORY: Charge = (Promise::MemoryResumed, "memory is older than its acknowledged save");
const UNFLUSHED: Charge = (Promise::DiskFlushed, "the root disk lacks a write that was saved");
const TOO_OLD: Charge = (Promise::DiskMinute, "the root disk lacks a write over 60 s old");

/// A state that a machine passed through, and the one before it.
struct Moment {
    state: State,
    before: Option<usize>,
    depth: usize,
    /// The end of the request that brought it about, or that first may have found it.
    at_us: u64,
    /// When the write to the root disk that led here was acknowledged.
    disk_written_us: Option<u64>,
}

#[derive(Clone, Debug)]
pub(super) struct World {
    moment: usize,
    /// The depth of the last acknowledged suspend, checkpoint or flush.
    flushed_depth: usize,
    /// The moment of the last acknowledged save of memory, and when that was asked for.
    saved: Option<(usize, u64)>,
    /// The requests of unknown fate that were handled in this world, by when they were sent.
    pub handled: BTreeSet<u64>,
    pub charge: Option<Charge>,
}

/// What is known of the writes to a machine's volume.
#[derive(Clone, Copy, Default)]
pub(super) struct VolumeWrites {
    /// When the last acknowledged one was sent.
    pub acknowledged_us: Option<u64>,
    /// The latest that any, of whatever fate, can have happened.
    pub possible_us: Option<u64>,
}

impl VolumeWrites {
    pub fn surely_after(self, time_us: u64) -> bool {
        self.acknowledged_us.is_some_and(|sent_us| sent_us >= time_us)
    }

    pub fn maybe_after(self, time_us: u64) -> bool {
        self.possible_us.is_some_and(|latest_us| latest_us > time_us)
    }
}

/// The moments of all of one machine's worlds.
pub(super) struct Moments {
    all: Vec<Moment>,
    /// Whether the guest writes to its disks unasked, so that no client knows them to be unchanged.
    writes_unasked: bool,
}

impl Moments {
    pub fn new(writes_unasked: bool) -> Self {
        Self { all: Vec::new(), writes_unasked }
    }

    pub fn state(&self, world: &World) -> &State {
        &self.all[world.moment].state
    }

    /// A world that begins, durably, in `state`: a new machine, a fork, or a restore.
    pub fn begin(&mut self, state: State, op: &Op<'_>, charge: Option<Charge>) -> World {
        let at_us = op.done_us();
        self.all.push(Moment { state, before: None, depth: 0, at_us, disk_written_us: None });
        let moment = self.all.len() - 1;
        let saved = Some((moment, op.sent_us()));
        World { moment, flushed_depth: 0, saved, handled: BTreeSet::new(), charge }
    }

    pub fn advance(&mut self, world: &World, state: State, at_us: u64) -> World {
        let (before, depth) = (Some(world.moment), self.all[world.moment].depth + 1);
        self.all.push(Moment { state, before, depth, at_us, disk_written_us: None });
        World { moment: self.all.len() - 1, ..world.clone() }
    }

    /// The world after the guest has handled the work of `op`.
    pub fn work(&mut self, world: &World, op: &Op<'_>, at_us: u64) -> World {
        let mut state = self.state(world).clone();
        state.counter += 1;
        state.memory.extend(op.writes(Space::Memory));
        state.disk.extend(op.writes(Space::Disk));
        let world = self.advance(world, state, at_us);
        let wrote_disk = op.is_done() && op.writes(Space::Disk).next().is_some();
        self.all[world.moment].disk_written_us = wrote_disk.then_some(op.done_us());
        world
    }

    pub fn flush(&self, world: &mut World) {
        world.flushed_depth = self.all[world.moment].depth;
    }

    pub fn save(&self, world: &mut World, op: &Op<'_>) {
        self.flush(world);
        world.saved = Some((world.moment, op.sent_us()));
    }

    /// Every world that a crash can leave of `world`, whose guest last answered at `answered_us`.
    pub fn crash(&mut self, world: &World, answered_us: u64, volume: VolumeWrites) -> Vec<World> {
        let saved = world.saved.map(|(moment, asked_us)| (&self.all[moment], asked_us));
        let saved_depth = saved.map_or(0, |(moment, _)| moment.depth);
        let must_resume_with = saved
            .filter(|(moment, _)| matches!(moment.state.boot, Boot::Id(_)))
            .filter(|(_, asked_us)| !volume.maybe_after(*asked_us) && !self.writes_unasked)
            .map(|(moment, _)| moment.state.disk.clone());

        let mut worlds = Vec::new();
        let (mut next, mut disk_charge, mut disk_is_new) = (Some(world.moment), world.charge, true);
        let mut unlawful_left = UNLAWFUL_MOMENTS;
        while let Some(index) = next.filter(|_| unlawful_left > 0) {
            let Moment { ref state, before, depth, at_us, disk_written_us } = self.all[index];
            let state = state.clone();
            let flushed_depth = world.flushed_depth.min(depth);
            let back = World { moment: index, flushed_depth, ..world.clone() };

            let charge = disk_charge
                .or(volume.surely_after(at_us).then_some(WRONGLY_RESUMED))
                .or((depth < saved_depth).then_some(OLD_MEMORY));
            let resumed = match state.boot {
                Boot::Fresh => self.advance(&back, state.resumed(), at_us),
                _ => back.clone(),
            };
            worlds.push(World { charge, ..resumed });
            if disk_is_new {
                let must_resume = must_resume_with.as_ref() == Some(&state.disk);
                let charge = disk_charge.or(must_resume.then_some(NOT_RESUMED));
                let at_us = at_us.max(answered_us.saturating_add(1));
                worlds.push(World { charge, ..self.advance(&back, state.booted(), at_us) });
            }

            disk_is_new = before.is_some_and(|before| self.all[before].state.disk != state.disk);
            let age_us = disk_written_us.map_or(0, |done_us| answered_us.saturating_sub(done_us));
            if disk_is_new {
                disk_charge = disk_charge
                    .or((depth <= world.flushed_depth).then_some(UNFLUSHED))
                    .or((age_us > MAX_DISK_AGE_US).then_some(TOO_OLD));
            }
            unlawful_left -= usize::from(disk_charge.is_some());
            next = before;
        }
        worlds
    }

    /// Drops worlds that no answer could tell from another, keeping the lawful one of two.
    pub fn distinct(&self, mut worlds: Vec<World>) -> Vec<World> {
        worlds.sort_by_key(|world| world.charge.is_some());
        let mut seen = BTreeSet::new();
        worlds.retain(|world| seen.insert((self.state(world), world.handled.clone())));
        worlds
    }
}
