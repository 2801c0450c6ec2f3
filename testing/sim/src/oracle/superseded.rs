//! A guest whose machine is taken from a living host ends up in a checkpoint, and is restored unasked only if
//! that undoes nothing which anybody has seen.

use std::time::Duration;

use roost_fence::record::{Birth, Checkpoint, Machine};
use roost_types::{Epoch, LogName, Name};

use super::epoch_state::{Moment, Saved};
use super::{GuestId, Oracle, Trouble, demand};
use crate::client::Ask;
use crate::executor::ProcessId;

/// A host has this long to return with its guest.
const RETURN_WITHIN: Duration = Duration::from_secs(600);
/// A machine keeps so many such checkpoints, and each for so long.
const MOST_KEPT: usize = 4;
const KEPT_FOR: Duration = Duration::from_secs(7 * 24 * 3600);

/// An epoch that ended in a takeover.
pub struct Taken {
    birth: Birth,
    host: ProcessId,
    at: Duration,
    /// What its guest had made by then, and how much of that was in the bucket.
    live: Option<Moment>,
    durable: Saved,
    /// Whether the fleet's format let the claim await that guest, and no delete may have dropped it.
    is_owed: bool,
    /// Whether its memory may be lost all the same, to a crash or to a volume that has moved on.
    may_lack_memory: bool,
    kept: Option<Saved>,
    /// The first and the last of the later epochs, once they have been undone for it.
    undone: Option<(Epoch, Epoch)>,
}

/// The epoch of the guest in `checkpoint`, if that was superseded.
pub(super) fn superseded_in(checkpoint: &Checkpoint) -> Option<Epoch> {
    (checkpoint.id == format!("superseded-{}", checkpoint.epoch)).then_some(checkpoint.epoch)
}

impl Oracle {
    /// Notes that the machine which was as `before` in `epoch` has been taken from `host`.
    pub(super) fn machine_taken(
        &mut self,
        name: &Name,
        epoch: Epoch,
        before: &Machine,
        host: ProcessId,
    ) {
        let old = &self.epoch_states[&(name.clone(), epoch)];
        let taken = Taken {
            birth: before.birth,
            host,
            at: self.now(),
            live: old.live,
            durable: old.durable(),
            is_owed: !self.is_asked(name, |ask| *ask == Ask::Delete),
            may_lack_memory: old.has_failed || self.may_be_ended_by_a_call(name),
            kept: None,
            undone: None,
        };
        self.taken.insert((name.clone(), epoch), taken);
    }

    /// Notes that a guest has crashed or written to its volume, if its machine has been taken.
    pub(super) fn excuse_superseded_memory(&mut self, guest: GuestId, if_not: Option<Moment>) {
        let place = &self.guests[guest.0];
        let key = place.epoch.map(|epoch| (place.name.clone(), epoch));
        if let Some(taken) = key.and_then(|key| self.taken.get_mut(&key)) {
            let volume = |it: Option<Moment>| Some(it?.disks.volume);
            taken.may_lack_memory |= if_not.is_none() || volume(if_not) != volume(taken.live);
        }
    }

    /// Checks the checkpoint that has `kept` the guest of `epoch`.
    pub(super) fn superseded_kept(
        &mut self,
        name: &Name,
        epoch: Epoch,
        machine: &Machine,
        kept: Saved,
    ) {
        let key = (name.clone(), epoch);
        let Some(taken) =
            self.taken.get(&key).filter(|it| it.birth == machine.birth && it.kept.is_none())
        else {
            return self
                .report("set-aside", format!("{name} has no guest of epoch {epoch} to keep"));
        };
        let root = taken.live.map_or(taken.durable.root, |it| it.disks.root);
        let is_whole = self.versions.includes(kept.root, root)
            && match (kept.memory, taken.live) {
                (Some(memory), live) => {
                    self.versions.disks_of(memory).root == kept.root
                        && live.is_none_or(|it| self.versions.includes(memory, it.memory))
                }
                (None, _) => self.may_lack_memory(name, taken),
            };
        demand!(self, is_whole, "set-aside", "{name} kept {kept:?} of {:?}", taken.live);
        self.taken.entry(key).and_modify(|it| it.kept = Some(kept));
        self.count("guests set aside");
    }

    fn may_lack_memory(&self, name: &Name, taken: &Taken) -> bool {
        let Some(live) = taken.live else { return true };
        let machine = self.tail(&LogName::machine(name)).and_then(|it| it.machine());
        let volume = machine.and_then(|it| it.settings.volume.as_ref());
        // The present guest's writes need not have been committed.
        let later =
            self.epoch_states.range((name.clone(), Epoch(0))..=(name.clone(), Epoch(u64::MAX)));
        let has_moved_on = volume.is_some_and(|volume| {
            let mut latest = later.rev().filter_map(|(_, it)| Some(it.live?.disks.volume)).take(1);
            self.volume_version(volume) != live.disks.volume
                || latest.any(|it| it != live.disks.volume)
        });
        let hangs = |it| matches!(it, Trouble::Guest | Trouble::OneGuest(_));
        taken.may_lack_memory || has_moved_on || self.troubles.any_since(taken.at, hangs)
    }

    /// Whether `checkpoint`, which `machine` has, may be dropped though no client asks for that.
    pub(super) fn has_expired(&self, machine: &Machine, checkpoint: &Checkpoint) -> bool {
        let newer = machine.checkpoints.iter().rev().take_while(|it| it.id != checkpoint.id);
        let age =
            Duration::from_millis(self.unix_time_ms().saturating_sub(checkpoint.created_unix_ms));
        superseded_in(checkpoint).is_some()
            && (newer.filter_map(superseded_in).count() >= MOST_KEPT
                || age.mul_f64(1.02) >= KEPT_FOR)
    }

    fn is_unseen_since(&self, name: &Name, epoch: Epoch) -> bool {
        self.seen.get(name).is_none_or(|&seen| seen <= epoch)
    }

    /// Whether the machine's present guest may be ended for one that has been kept.
    pub(super) fn may_be_taken_back(&self, name: &Name) -> bool {
        let mut taken =
            self.taken.range((name.clone(), Epoch(0))..=(name.clone(), Epoch(u64::MAX)));
        taken.any(|((_, epoch), it)| {
            it.kept.is_some_and(|it| it.memory.is_some())
                && it.undone.is_none()
                && self.is_unseen_since(name, *epoch)
        })
    }

    /// Whether the owner that has ended `epoch`, and gone back `to` saved state, has taken a superseded guest back.
    pub(super) fn is_taken_back(
        &mut self,
        name: &Name,
        epoch: Epoch,
        machine: &Machine,
        to: Saved,
    ) -> bool {
        let volume = machine.settings.volume.as_ref().map(|it| self.volume_version(it));
        let has_its_volume = to
            .memory
            .is_some_and(|it| self.versions.disks_of(it).volume == volume.unwrap_or_default());
        let is_it = |it: &&Checkpoint| self.read_saved(&it.snapshot) == to;
        let Some(from) = machine.checkpoints.iter().rev().filter(is_it).find_map(superseded_in)
        else {
            return false;
        };
        let is_unseen = self.is_unseen_since(name, from);
        let restores_it = |ask: &Ask| *ask == Ask::Restore(format!("superseded-{from}"));
        if !(is_unseen && has_its_volume) {
            return false;
        }
        if self.is_asked(name, restores_it) {
            // That call may have done it, and would then have been seen.
            return true;
        }
        self.taken
            .entry((name.clone(), from))
            .and_modify(|it| it.undone = Some((from.next(), epoch)));
        self.count("guests taken back");
        true
    }

    /// Notes that an answer of `epoch` has left its host, or that a client has been told of a success there.
    pub(super) fn epoch_was_seen(&mut self, name: &Name, epoch: Epoch, ask: Option<&Ask>) {
        if matches!(
            ask,
            Some(Ask::Status | Ask::CreateVolume | Ask::DeleteVolume | Ask::Create { .. })
        ) {
            return;
        }
        let mut taken = self.taken.range((name.clone(), Epoch(0))..(name.clone(), epoch));
        let is_undone = taken
            .any(|(_, it)| it.undone.is_some_and(|(first, last)| (first..=last).contains(&epoch)));
        demand!(
            self,
            !is_undone,
            "back-only-on-crash",
            "epoch {epoch} of {name} was seen, and undone"
        );
        let seen = self.seen.entry(name.clone()).or_default();
        *seen = epoch.max(*seen);
    }

    /// The guests that have state which only their living hosts have, and that no checkpoint keeps yet.
    pub fn unkept_guests(&self) -> Vec<(Name, Epoch)> {
        let is_owed = |(name, epoch): &(Name, Epoch), taken: &Taken| {
            let lives =
                self.tail(&LogName::machine(name)).and_then(|it| it.birth()) == Some(taken.birth);
            let later =
                self.taken.range((name.clone(), epoch.next())..=(name.clone(), Epoch(u64::MAX)));
            let has_more = taken.live.is_some_and(|live| match self.may_lack_memory(name, taken) {
                true => live.disks.root > taken.durable.root,
                false => !taken.durable.covers(live),
            });
            let is_away = |it| matches!(it, Trouble::Paused(host) if host == taken.host);
            taken.is_owed
                && taken.kept.is_none()
                && lives
                && has_more
                && later.count() < MOST_KEPT
                && !self.ended_hosts.contains(&taken.host)
                && !(self.now() > taken.at + RETURN_WITHIN
                    && self.troubles.any_since(taken.at + RETURN_WITHIN, is_away))
        };
        self.taken.iter().filter(|(key, it)| is_owed(key, it)).map(|(key, _)| key.clone()).collect()
    }
}
