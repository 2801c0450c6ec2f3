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
const BOOTED: Charge = (Promise::LinuxCrash, "it booted, though its volume had not changed");
const STALE_MEMORY: Charge =
    (Promise::LinuxCrash, "memory lacks a change that was flushed, or is over 60 s old");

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
    /// The same, with flushes too. Those of a Linux machine save its memory.
    flushed: (usize, u64),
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
#[derive(Default)]
pub(super) struct Moments {
    all: Vec<Moment>,
}

/// What a crash must leave of a machine's memory.
#[derive(Default)]
struct Demands {
    /// The charge if it boots with this root disk, or with any if that is none.
    boot: Option<(Charge, Option<BTreeMap<u64, u64>>)>,
    /// The least depth that a Linux machine may be resumed at.
    depth: usize,
}

impl Moments {
    pub fn state(&self, world: &World) -> &State {
        &self.all[world.moment].state
    }

    /// A world that begins, durably, in `state`: a new machine, a fork, or a restore.
    pub fn begin(&mut self, state: State, op: &Op<'_>, charge: Option<Charge>) -> World {
        let at_us = op.done_us();
        self.all.push(Moment { state, before: None, depth: 0, at_us, disk_written_us: None });
        let moment = self.all.len() - 1;
        let (saved, flushed) = (Some((moment, op.sent_us())), (moment, op.sent_us()));
        World { moment, flushed_depth: 0, saved, flushed, handled: BTreeSet::new(), charge }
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

    pub fn flush_as_asked(&self, world: &mut World, op: &Op<'_>) {
        self.flush(world);
        world.flushed = (world.moment, op.sent_us());
    }

    pub fn save(&self, world: &mut World, op: &Op<'_>) {
        self.flush_as_asked(world, op);
        world.saved = Some((world.moment, op.sent_us()));
    }

    /// A probe changes its disks only when it is asked to.
    fn demands_of_probe(&self, world: &World, volume: VolumeWrites) -> Demands {
        let saved = world.saved.filter(|(_, asked_us)| !volume.maybe_after(*asked_us));
        let state = saved.map(|(moment, _)| &self.all[moment].state);
        let state = state.filter(|state| matches!(state.boot, Boot::Id(_)));
        Demands { boot: state.map(|state| (NOT_RESUMED, Some(state.disk.clone()))), depth: 0 }
    }

    /// Linux changes its root disk unasked, but every flush since `calm_us` has saved its memory too.
    fn demands_of_linux(
        &self,
        world: &World,
        answered_us: u64,
        volume: VolumeWrites,
        calm_us: u64,
    ) -> Demands {
        let boot = &self.state(world).boot;
        let holds = |&(moment, from_us): &(usize, u64)| {
            matches!(boot, Boot::Id(_))
                && self.all[moment].state.boot == *boot
                && from_us >= calm_us
                && !volume.maybe_after(from_us)
        };
        let mut past = std::iter::successors(Some(world.moment), |it| self.all[*it].before);
        let minute_old =
            past.find(|it| self.all[*it].at_us.saturating_add(MAX_DISK_AGE_US) < answered_us);
        let kept = [Some(world.flushed), minute_old.map(|it| (it, self.all[it].at_us))];
        let depth = kept.into_iter().flatten().filter(holds).map(|it| self.all[it.0].depth).max();
        let is_unused = world.saved.is_some_and(|saved| holds(&saved) && saved.1 > answered_us);
        let charge = if is_unused { Some(NOT_RESUMED) } else { depth.map(|_| BOOTED) };
        Demands { boot: charge.map(|charge| (charge, None)), depth: depth.unwrap_or(0) }
    }

    /// Every world that a crash can leave of `world`, whose guest last answered at `answered_us`.
    /// A Linux machine has a time from which no fault has hindered the flushes of its memory.
    pub fn crash(
        &mut self,
        world: &World,
        answered_us: u64,
        volume: VolumeWrites,
        linux_calm_us: Option<u64>,
    ) -> Vec<World> {
        let saved_depth = world.saved.map_or(0, |(moment, _)| self.all[moment].depth);
        let demands = match linux_calm_us {
            Some(calm_us) => self.demands_of_linux(world, answered_us, volume, calm_us),
            None => self.demands_of_probe(world, volume),
        };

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
                .or((depth < saved_depth).then_some(OLD_MEMORY))
                .or((depth < demands.depth).then_some(STALE_MEMORY));
            let resumed = match state.boot {
                Boot::Fresh => self.advance(&back, state.resumed(), at_us),
                _ => back.clone(),
            };
            worlds.push(World { charge, ..resumed });
            if disk_is_new {
                let boot = demands.boot.as_ref();
                let boot =
                    boot.filter(|(_, disk)| disk.as_ref().is_none_or(|it| *it == state.disk));
                let charge = disk_charge.or(boot.map(|(charge, _)| *charge));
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

    /// Drops worlds that no answer could tell from another, keeping the most lawful of each.
    pub fn distinct(&self, mut worlds: Vec<World>) -> Vec<World> {
        worlds.sort_by_key(|world| world.charge.map(|(promise, _)| !promise.rests_on_speed()));
        let mut seen = BTreeSet::new();
        worlds.retain(|world| seen.insert((self.state(world), world.handled.clone())));
        worlds
    }
}
