//! One epoch of one machine: what its guests have made, and how much of that is in the bucket.

use std::collections::VecDeque;
use std::time::Duration;

use roost_chunks::PackId;
use roost_driver::{DiskError, Launch};
use roost_fence::record::{Machine, Record, Snapshot};
use roost_types::{Epoch, Kind, LogName, Name};

use super::calls::Effect;
use super::files::Files;
use super::superseded::superseded_in;
use super::{Oracle, demand};
use crate::client::Ask;
use crate::executor::ProcessId;
use crate::guest::{Done, device_state};
use crate::versions::{Disks, PageWrite, Version};

/// The oldest that an unflushed write may be when its machine answers.
pub(super) const FLUSHED_WITHIN: Duration = Duration::from_secs(60);

/// The youngest that saved memory may be when it is given up, by a host whose clock runs fast.
pub(super) const EXPIRES_AFTER: Duration = Duration::from_secs(48);

/// Names a guest.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct GuestId(pub(super) usize);

impl GuestId {
    pub(crate) fn number(self) -> u64 {
        self.0 as u64
    }
}

/// All of a guest's state.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Moment {
    pub memory: Version,
    pub disks: Disks,
}

/// What a snapshot holds.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Saved {
    /// Unless it is not to be resumed.
    pub memory: Option<Version>,
    pub root: Version,
}

impl Saved {
    /// Whether it has all of a `moment` of the same epoch.
    pub fn covers(&self, moment: Moment) -> bool {
        self.memory >= Some(moment.memory) && self.root >= moment.disks.root
    }
}

pub(super) struct Capture {
    at: Duration,
    pub oldest_cached_file: Option<Duration>,
}

pub struct EpochState {
    /// Each state that was committed, from the one that it began with.
    pub saved: Vec<Saved>,
    /// The present state, once there has been a guest.
    pub live: Option<Moment>,
    pub guest: Option<GuestId>,
    /// Each state in which a guest was captured.
    captured: Vec<Saved>,
    /// Whether a guest was made to crash.
    pub(super) has_failed: bool,
    /// Whether the root disk may go back too: the volume was seized, or a guest failed to start.
    may_lose_writes: bool,
    /// The versions of the root disk that are not in the bucket, and when each was made.
    unflushed: VecDeque<(Version, Duration)>,
    pub(super) files: Files,
}

impl EpochState {
    pub fn durable(&self) -> Saved {
        *self.saved.last().expect("an epoch begins with a commit")
    }
}

/// Where a guest belongs. It has no epoch if its host had already lost the machine.
pub struct Birthplace {
    pub(super) name: Name,
    pub(super) process: ProcessId,
    pub(super) epoch: Option<Epoch>,
    pub(super) volume: Option<Name>,
    /// Whether it has been frozen and not thawed, even if it has ended since.
    pub(super) is_frozen: bool,
    /// Its first state, if it was booted and no request has reached it.
    booted_as: Option<Moment>,
}

impl Oracle {
    pub(super) fn read_saved(&self, snapshot: &Snapshot) -> Saved {
        let read = |manifest| self.reader.version(manifest).unwrap_or(Version(u64::MAX));
        let memory = snapshot.resume.as_ref().map(|_| read(&snapshot.memory));
        Saved { memory, root: read(&snapshot.disk) }
    }

    /// The epoch in which `name` has an owner, going by the bucket.
    pub(super) fn owned_epoch(&self, name: &Name) -> Option<Epoch> {
        let record = self.tail(&LogName::machine(name))?;
        record.machine()?.owner.as_ref().map(|_| record.epoch)
    }

    /// Whether a write at `key` is for a machine that has memory to save, and so weighs much.
    pub(crate) fn saves_state(&self, key: &str) -> bool {
        let has_unsaved = |pack: PackId| {
            let epoch = self.owned_epoch(&pack.log.name).filter(|_| pack.log.kind == Kind::Machine);
            let state = self.epoch_states.get(&(pack.log.name, epoch?))?;
            Some(!state.durable().covers(state.live?))
        };
        PackId::parse(key).and_then(has_unsaved) == Some(true)
    }

    /// When the oldest write to the root disk of `name` that is not in the bucket was made.
    pub fn unflushed_since(&self, name: &Name) -> Option<Duration> {
        let epoch_state = self.epoch_states.get(&(name.clone(), self.owned_epoch(name)?))?;
        epoch_state.unflushed.front().map(|(_, written)| *written)
    }

    /// When the memory that a crash of `name` would resume was captured.
    pub fn memory_saved_at(&self, name: &Name) -> Option<Duration> {
        let epoch_state = self.epoch_states.get(&(name.clone(), self.owned_epoch(name)?))?;
        Some(self.captures.get(&(name.clone(), epoch_state.durable().memory?))?.at)
    }

    pub(super) fn name_of(&self, guest: GuestId) -> &Name {
        &self.guests[guest.0].name
    }

    /// The epoch of a guest, unless that is over.
    pub(super) fn epoch_state_of(&mut self, guest: GuestId) -> Option<&mut EpochState> {
        let Birthplace { name, epoch, .. } = &self.guests[guest.0];
        let epoch = epoch.filter(|_| *epoch == self.owned_epoch(name))?;
        self.epoch_states.get_mut(&(name.clone(), epoch))
    }

    /// Checks a machine's new `record`, which follows `last`.
    pub(super) fn state_committed(&mut self, name: &Name, last: Option<&Record>, record: &Record) {
        let machine = record.machine().expect("the caller has looked");
        let saved = self.read_saved(&machine.saved);
        if let Some(memory) = saved.memory {
            let fits = self.versions.disks_of(memory).root == saved.root;
            demand!(self, fits, "memory-with-disks", "{name} saved {saved:?}, of two moments");
        }
        match last.and_then(|last| Some((last.epoch, last.machine()?))) {
            None => {
                let origin = machine.origin.as_ref().filter(|it| it.parent.kind == Kind::Machine);
                let parent = origin.map(|origin| origin.parent.name.clone());
                self.effect(
                    name,
                    Effect::Born { settings: machine.settings.clone(), parent, saved },
                );
            }
            Some((epoch, before)) => {
                self.checkpoints_committed(name, record.epoch, before, machine, saved);
                if epoch == record.epoch {
                    return self.saved_within_epoch(name, epoch, machine, saved);
                }
                let is_fenced = before.owner == machine.owner || record.is_fence;
                demand!(self, is_fenced, "one-host", "{name} changed owners without a fence entry");
                if self.is_second_claim(name, epoch, before, machine) {
                    return self.claimed_again(name, epoch, record, before, saved);
                }
                self.epoch_ended(name, epoch, before, machine, saved);
            }
        }
        let (live, guest, captured, unflushed) = Default::default();
        let epoch_state = EpochState {
            saved: vec![saved],
            live,
            guest,
            captured,
            has_failed: false,
            may_lose_writes: false,
            unflushed,
            files: Files::default(),
        };
        self.epoch_states.insert((name.clone(), record.epoch), epoch_state);
    }

    fn saved_within_epoch(&mut self, name: &Name, epoch: Epoch, machine: &Machine, saved: Saved) {
        let key = (name.clone(), epoch);
        let (before, live) = (self.epoch_states[&key].durable(), self.epoch_states[&key].live);
        let is_between =
            |old, new, live| new == old || new > old && self.versions.includes(live, new);
        let now = live.unwrap_or_default();
        let root_is_lawful = is_between(before.root, saved.root, now.disks.root);
        demand!(self, root_is_lawful, "disk-moment", "{name} saved {saved:?} over {before:?}");
        let memory_is_lawful = match saved.memory {
            Some(memory) => is_between(before.memory.unwrap_or_default(), memory, now.memory),
            None => {
                before.root != saved.root
                    || before.memory.is_none_or(|it| self.may_expire(name, it))
            }
        };
        demand!(self, memory_is_lawful, "memory-resumed", "{name} saved {saved:?} over {before:?}");
        let is_whole = machine.owner.is_some() || live.is_none_or(|live| saved.covers(live));
        demand!(self, is_whole, "back-only-on-crash", "{name} was released without {live:?}");

        self.demand_old_files_in(saved, name, epoch);

        let epoch_state = self.epoch_states.get_mut(&key).expect("it was there a moment ago");
        epoch_state.saved.push(saved);
        epoch_state.unflushed.retain(|(version, _)| *version > saved.root);
    }

    /// The captures that a later root disk has overtaken, or that have expired on their way. No crash
    /// would resume them, so they need never become the machine's saved state. A checkpoint or a fork
    /// may still be made of one.
    pub(super) fn overtaken<'a>(&'a self, of: &'a EpochState) -> impl Iterator<Item = &'a Saved> {
        let has_expired = |memory: Version| {
            self.flushes_memory && self.now() - self.memory_made_at[&memory] >= EXPIRES_AFTER
        };
        let is_overtaken =
            move |it: &&Saved| it.root < of.durable().root || it.memory.is_some_and(has_expired);
        of.captured.iter().filter(is_overtaken)
    }

    /// Whether saved `memory` may be given up, so that no crash resumes it when it is too old.
    fn may_expire(&self, name: &Name, memory: Version) -> bool {
        let age = self.now() - self.memory_made_at[&memory];
        self.flushes_memory && (age >= EXPIRES_AFTER || self.may_be_flushed_by_a_call(name))
    }

    /// The process that owned a machine in `epoch` has claimed it under a new lease. All that it
    /// had passes to the new epoch, so the checks within an epoch now forbid losing any of it.
    fn claimed_again(
        &mut self,
        name: &Name,
        epoch: Epoch,
        record: &Record,
        before: &Machine,
        saved: Saved,
    ) {
        self.demand_owner_froze_none(name, before);
        let old = self.epoch_states.get_mut(&(name.clone(), epoch)).expect("it had an owner");
        let (durable, unflushed) = (old.durable(), old.unflushed.clone());
        let (captured, files) = (old.captured.clone(), old.files.clone());
        let new = EpochState { saved: vec![saved], captured, unflushed, files, ..*old };
        demand!(self, saved == durable, "disk-flushed", "{name} had {durable:?}, now {saved:?}");
        for guest in self.guests.iter_mut().filter(|it| it.name == *name && it.epoch == Some(epoch))
        {
            guest.epoch = Some(record.epoch);
        }
        self.count(if new.guest.is_some() { "guests kept" } else { "sleeping machines kept" });
        self.epoch_states.insert((name.clone(), record.epoch), new);
    }

    /// Whether a host has claimed what it had under its last lease, and so must carry on from there.
    /// One that resigned takes its own machine over instead, which differs only if the guest failed.
    fn is_second_claim(
        &self,
        name: &Name,
        epoch: Epoch,
        before: &Machine,
        after: &Machine,
    ) -> bool {
        let Some(owner) = before.owner.as_ref().filter(|_| before.owner != after.owner) else {
            return false;
        };
        let has_failed = self.epoch_states[&(name.clone(), epoch)].has_failed;
        self.has_same_process(before, after) && (self.leases[&owner.id].was_taken || !has_failed)
    }

    fn has_same_process(&self, before: &Machine, after: &Machine) -> bool {
        let holder = |it: &Machine| it.owner.as_ref().map(|owner| self.leases[&owner.id].holder);
        holder(before) == holder(after)
    }

    fn epoch_ended(
        &mut self,
        name: &Name,
        epoch: Epoch,
        before: &Machine,
        after: &Machine,
        saved: Saved,
    ) {
        let old = &self.epoch_states[&(name.clone(), epoch)];
        let (durable, live, has_failed) = (old.durable(), old.live, old.has_failed);
        if before.owner == after.owner {
            self.demand_owner_froze_none(name, before);
            let has_every_write = saved.root == live.map_or(durable.root, |live| live.disks.root);
            let memory = durable.memory.filter(|_| saved.root == durable.root);
            let is_recovery = has_every_write && saved.memory == memory
                || saved == durable && (old.may_lose_writes || self.awaits_first_sync(name, epoch));
            if has_failed && is_recovery {
                if !self.may_be_ended_by_a_call(name) {
                    self.demand_old_files_in(saved, name, epoch);
                }
                return self.count("recoveries of a guest");
            }
            if self.is_taken_back(name, epoch, after, saved) {
                return;
            }
            let could_be_reboot = has_every_write && saved.memory.is_none();
            return self.effect(name, Effect::WentBack { to: saved, could_be_reboot });
        }
        demand!(self, saved == durable, "disk-flushed", "{name} had {durable:?}, now {saved:?}");
        let Some(owner) = &before.owner else { return self.count("moves") };
        let lease = &self.leases[&owner.id];
        // The end of a lease excuses nothing by itself. Another host must have claimed the machine.
        let is_excused = has_failed
            || !self.has_same_process(before, after)
                && (lease.was_taken || self.troubles.was_killed(lease.holder));
        let is_whole = live.is_none_or(|live| saved.covers(live));
        demand!(self, is_whole || is_excused, "back-only-on-crash", "{name} lost {live:?}");
        let host = lease.holder;
        if !is_whole && !self.troubles.was_killed(host) {
            self.count("memories lost on living hosts");
        }
        if !self.has_same_process(before, after) {
            self.machine_taken(name, epoch, before, host);
        }
        self.count("rescues");
    }

    fn checkpoints_committed(
        &mut self,
        name: &Name,
        epoch: Epoch,
        before: &Machine,
        after: &Machine,
        saved: Saved,
    ) {
        for old in before.checkpoints.iter().filter(|old| !after.checkpoints.contains(old)) {
            if !self.has_expired(before, old)
                || self.is_asked(name, |it| *it == Ask::DropCheckpoint(old.id.clone()))
            {
                self.effect(name, Effect::CheckpointDropped(old.id.clone()));
            }
        }
        for new in after.checkpoints.iter().filter(|new| !before.checkpoints.contains(new)) {
            let kept = self.read_saved(&new.snapshot);
            if let Some(epoch) = superseded_in(new) {
                self.superseded_kept(name, epoch, after, kept);
                self.ledger.checkpoints.push((name.clone(), new.id.clone(), epoch, kept));
                continue;
            }
            let epoch_state = self.epoch_states.get(&(name.clone(), epoch));
            let is_lawful = kept == saved
                || epoch_state.is_some_and(|it| self.overtaken(it).any(|it| *it == kept));
            demand!(self, is_lawful, "restore", "{name} kept {kept:?} while it was {saved:?}");
            self.ledger.checkpoints.push((name.clone(), new.id.clone(), epoch, kept));
            self.effect(name, Effect::CheckpointMade);
        }
    }

    /// Checks what a new guest has `found`, and returns the state that it runs from.
    pub(crate) fn guest_started(
        &mut self,
        launch: &Launch,
        process: ProcessId,
        found: Moment,
    ) -> (GuestId, Moment) {
        let (name, id) = (&launch.name, GuestId(self.guests.len()));
        let owner = self.tail(&LogName::machine(name)).and_then(|it| it.machine()?.owner.as_ref());
        let is_owner = owner.is_some_and(|owner| self.leases[&owner.id].holder == process);
        let epoch = self.owned_epoch(name).filter(|_| is_owner);
        let volume = launch.settings.volume.clone();
        let durable_volume = volume.as_ref().map(|it| self.volume_version(it)).unwrap_or_default();
        self.demand_none_frozen(name, process, "it got another guest");
        self.guests.push(Birthplace {
            name: name.clone(),
            process,
            epoch,
            volume,
            is_frozen: false,
            booted_as: None,
        });
        tracing::info!(%name, ?id, ?epoch, ?found, "a guest starts");
        self.count(if launch.resume.is_some() { "resumes" } else { "boots" });

        let devices = (found.memory != Version(0)).then(|| device_state(found.memory));
        demand!(
            self,
            launch.resume == devices,
            "nothing-lost",
            "{name} has another moment's devices"
        );
        let mut moment = found;
        if launch.resume.is_none() {
            moment.memory = self.versions.add(Version(0), PageWrite::default(), found.disks);
            self.memory_made_at.insert(moment.memory, self.now());
            self.guests[id.0].booted_as = Some(moment);
        }
        self.cache_was_woken(id, moment.memory, launch.volume.is_some());
        let Some(epoch_state) = self.epoch_state_of(id) else { return (id, moment) };
        let (rival, live) = (epoch_state.guest.replace(id), epoch_state.live.replace(moment));
        let Saved { memory, root } = epoch_state.durable();
        demand!(self, rival.is_none(), "one-host", "{name} has two guests in one epoch");
        if let Some(live) = live {
            demand!(
                self,
                found == live,
                "nothing-lost",
                "{name} slept as {live:?}, woke as {found:?}"
            );
            return (id, moment);
        }
        let disks = Disks { root, volume: durable_volume };
        demand!(
            self,
            found.disks.root == root,
            "disk-flushed",
            "{name} has {found:?}, not {disks:?}"
        );
        demand!(
            self,
            found.disks == disks,
            "volume-durable",
            "{name} has {found:?}, not {disks:?}"
        );
        match memory.filter(|memory| self.versions.disks_of(*memory) == disks) {
            Some(it) => demand!(self, found.memory == it, "memory-resumed", "{name} lost {it:?}"),
            None => demand!(
                self,
                launch.resume.is_none(),
                "memory-with-disks",
                "{name} resumed {found:?}"
            ),
        }
        (id, moment)
    }

    pub(crate) fn guest_read(&mut self, guest: GuestId, version: Version, page: u64, word: u64) {
        let (name, is_right) = (self.name_of(guest), self.versions.allows(version, page, word));
        demand!(self, is_right, "nothing-lost", "{name} misread page {page} of {version:?}");
    }

    pub(crate) fn guest_changed(&mut self, guest: GuestId, moment: Moment) {
        tracing::debug!(?guest, ?moment, "a guest writes");
        let now = self.now();
        self.memory_made_at.entry(moment.memory).or_insert(now);
        self.excuse_superseded_memory(guest, Some(moment));
        if let Some(epoch_state) = self.epoch_state_of(guest)
            && epoch_state.live.replace(moment).is_some_and(|it| it.disks.root != moment.disks.root)
        {
            epoch_state.unflushed.push_back((moment.disks.root, now));
        }
    }

    pub(crate) fn guest_captured(&mut self, guest: GuestId, moment: Moment) {
        self.count("captures");
        let (at, name) = (self.now(), self.name_of(guest).clone());
        if let Some(epoch_state) = self.epoch_state_of(guest) {
            epoch_state
                .captured
                .push(Saved { memory: Some(moment.memory), root: moment.disks.root });
            let capture = Capture { at, oldest_cached_file: epoch_state.files.oldest_cached() };
            self.captures.insert((name, moment.memory), capture);
        }
    }

    pub(crate) fn guest_synced_some(&mut self, guest: GuestId) {
        let (name, now) = (&self.guests[guest.0].name, self.now());
        self.ledger.synced_at.entry(name.clone()).or_default().push(now);
        self.ledger.moves.entry(name.clone()).or_default().push(now);
    }

    pub(crate) fn guest_failed(&mut self, guest: GuestId) {
        tracing::info!(?guest, name = %self.guests[guest.0].name, "a guest crashes");
        // The death of a frozen guest excuses nothing.
        if self.guests[guest.0].is_frozen {
            self.frozen.remove(&guest);
            return self.count("deaths of a frozen guest");
        }
        self.excuse_superseded_memory(guest, None);
        self.epoch_state_of(guest)
            .into_iter()
            .for_each(|epoch_state| epoch_state.has_failed = true);
    }

    /// Its host has given up its start. That excuses no loss.
    pub(crate) fn guest_abandoned(&mut self, guest: GuestId) {
        if let Some(epoch_state) = self.epoch_state_of(guest) {
            epoch_state.guest.take_if(|running| *running == guest);
        }
    }

    /// The guest that is taken to run in the machine's present epoch.
    pub(crate) fn guest_of(&self, name: &Name) -> Option<GuestId> {
        self.epoch_states.get(&(name.clone(), self.owned_epoch(name)?))?.guest
    }

    /// A client may now have seen its memory, even if it changes nothing.
    pub(crate) fn guest_was_asked(&mut self, guest: GuestId) {
        self.guests[guest.0].booted_as = None;
    }

    /// Its host has dropped it, which ends a real one. If it had booted and done nothing, as when a
    /// command cuts a start short, its epoch may have another boot.
    pub(crate) fn guest_dropped(&mut self, guest: GuestId) {
        let booted_as = self.guests[guest.0].booted_as;
        if let Some(epoch_state) = self.epoch_state_of(guest)
            && booted_as.is_some()
            && (epoch_state.guest, epoch_state.live) == (Some(guest), booted_as)
        {
            (epoch_state.guest, epoch_state.live) = (None, None);
        }
    }

    /// No client has seen what this guest wrote, so it need not be kept.
    pub(crate) fn guest_never_started(&mut self, guest: GuestId) {
        self.epoch_state_of(guest)
            .into_iter()
            .for_each(|epoch_state| epoch_state.may_lose_writes = true);
    }

    /// The machine that holds the volume in `record` may now go back, as if its guest had crashed.
    pub(crate) fn volume_was_seized(&mut self, record: &Record) {
        let holder = record.volume().and_then(|volume| volume.holder.as_ref());
        let key = holder.map(|holder| (holder.machine.clone(), record.epoch));
        let epoch_state = key.and_then(|key| self.epoch_states.get_mut(&key));
        let epoch_state = epoch_state.expect("it is attached");
        (epoch_state.has_failed, epoch_state.may_lose_writes) = (true, true);
    }

    /// A host kills a guest. Unless that `was_captured`, its memory is gone, which needs a reason
    /// for as long as no other host has claimed the machine.
    pub(crate) fn guest_ended(&mut self, guest: GuestId, process: ProcessId, was_captured: bool) {
        tracing::debug!(?guest, "a guest is killed");
        if self.guests[guest.0].is_frozen {
            self.frozen.remove(&guest);
            return;
        }
        let Some(epoch_state) = self.epoch_state_of(guest) else {
            return self.count("guests taken from a living host");
        };
        let was_running = epoch_state.guest.take_if(|running| *running == guest).is_some();
        if !was_running || was_captured || epoch_state.has_failed {
            return;
        }
        let name = &self.guests[guest.0].name;
        let has_reason = self.may_be_ended_by_a_call(name)
            || self.may_be_taken_back(name)
            || self.tail(&LogName::machine(name)).is_some_and(|it| self.has_timed_out(it))
            || self.ledger.unwilling.contains_key(&process)
                && self.troubles.any_since(Duration::ZERO, |it| it.hinders(process));
        demand!(
            self,
            has_reason,
            "back-only-on-crash",
            "the guest of {name} was killed for nothing"
        );
    }

    /// Only the guest of a host that has lost its lease may be refused by a disk.
    pub(crate) fn guest_lost_a_disk(&mut self, guest: GuestId, error: &DiskError) {
        self.excuse_superseded_memory(guest, None);
        let is_current = self.epoch_state_of(guest).is_some();
        let name = &self.guests[guest.0].name;
        demand!(self, !is_current, "nothing-lost", "a disk of {name} failed: {error}");
    }

    /// An answer leaves the guest's host.
    pub(crate) fn answer_released(&mut self, done: Done, epoch: Epoch) {
        let now = self.now();
        self.epoch_was_seen(&self.name_of(done.guest).clone(), epoch, None);
        let oldest = self.epoch_state_of(done.guest).map(|it| it.unflushed.front().map(|it| it.1));
        let Birthplace { name, epoch: own, volume, .. } = &self.guests[done.guest.0];
        let Some(oldest) = oldest.filter(|_| *own == Some(epoch)) else {
            return self.report("epoch-order", format!("an outdated copy of {name} answered"));
        };
        let is_flushed = oldest.is_none_or(|written| now - written <= FLUSHED_WITHIN);
        demand!(self, is_flushed, "disk-minute", "{name} answered, unflushed since {oldest:?}");
        if let (Some(synced), Some(volume)) = (done.synced, volume) {
            let is_durable = self.versions.includes(self.volume_version(volume), synced);
            demand!(self, is_durable, "volume-durable", "{volume} lacks acknowledged {synced:?}");
        }
        self.files_were_shown(done.guest, epoch);
    }
}
