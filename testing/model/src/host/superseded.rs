//! `machine::superseded`: a guest whose machine was taken is kept as a checkpoint, and may be restored.

use super::{Task, Turn};
use crate::Safeguard;
use crate::record::{Machine, Record, Resume, Snapshot};

/// A guest that its host has set aside. The pages that it has changed come from that host, and need no pack.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct SetAside {
    epoch: u8,
    /// The packs that it pages from, and the terms of its memory.
    snapshot: Snapshot,
}

impl Turn<'_> {
    /// What the claim of `machine`, which is in `tail`, keeps for a guest that its last owner may have.
    pub(super) fn awaited_after(&self, tail: Record, machine: Machine) -> Option<(u8, Snapshot)> {
        if !self.world.keeps_superseded_guests || machine.owner.is_none() {
            return machine.awaited;
        }
        let holds = self.world.upholds(Safeguard::HoldTheTakenGuestsPacks);
        Some((tail.epoch, if holds { machine.saved } else { Snapshot::default() }))
    }

    /// The epoch after which that claim knows of no effect. Only a release says so of its own epoch.
    pub(super) fn unseen_after(&self, tail: Record, machine: Machine) -> Option<u8> {
        let doubts =
            machine.owner.is_some() && self.world.upholds(Safeguard::UnseenEndsWithItsOwner);
        let is_lost = machine.owner.is_some() && self.world.keeps_superseded_guests;
        machine.unseen_since.filter(|_| !doubts).or(is_lost.then_some(tail.epoch))
    }

    /// Begins to watch for a first effect.
    pub(super) fn took_over(&mut self, claim: Record) {
        self.host.unseen_since = claim.machine().and_then(|it| it.unseen_since);
    }

    /// An answer, a packet or an acknowledgement leaves.
    pub(super) fn show_effect(&mut self) -> Option<()> {
        let epoch = self.host.owned?.epoch;
        if self.world.keeps_superseded_guests {
            self.ledger.seen_epoch = self.ledger.seen_epoch.max(epoch);
            self.host.unseen_since.take_if(|_| self.world.upholds(Safeguard::RestoreOnlyIfUnseen));
        }
        Some(())
    }

    /// The host has heard of a later epoch, has no commit in doubt, and lets go of the machine.
    pub(super) fn set_aside(&mut self, last: Record, machine: Machine) -> Option<Task> {
        (self.host.is_open && self.bucket.last(self.name)?.epoch > last.epoch).then_some(())?;
        let has_its_volume = self.host.volume.is_none_or(|it| {
            it.last.volume().is_some_and(|durable| durable.writes == it.written)
                || !self.world.upholds(Safeguard::SetAsideOnlyDurableMemory)
        });
        let resume: Option<Resume> = has_its_volume.then(|| self.terms(machine.saved.disk));
        let snapshot = Snapshot { resume, ..machine.saved }.usable();
        self.ledger.set_aside = Some(SetAside { epoch: last.epoch, snapshot });
        self.let_go();
        Some(Task::Idle)
    }

    /// The owner commits that guest. It may be offered any number of times, to any owner.
    pub(super) fn keep(&mut self, last: Record, machine: Machine) -> Option<Task> {
        let SetAside { epoch, snapshot } = self.ledger.set_aside?;
        let is_awaited = machine.awaited.is_some_and(|it| it.0 == epoch);
        let is_held = snapshot.packs().all(|pack| last.packs().any(|it| it == pack));
        // The real owner checks the packs too. Here that is left to the promises.
        if !is_awaited && (is_held || self.world.upholds(Safeguard::KeepOnlyWhileAwaited)) {
            return None;
        }
        self.ledger.has_kept_superseded = true;
        self.commit(Machine {
            checkpoint: Some(snapshot),
            superseded: Some(epoch),
            awaited: None,
            ..machine
        })
    }

    /// The owner restores that checkpoint unasked.
    pub(super) fn take_back(&mut self, machine: Machine) -> Option<Task> {
        let (epoch, saved) = (machine.superseded?, machine.checkpoint?);
        self.host.unseen_since.take().filter(|&it| it == epoch)?;
        let volume_writes =
            (!machine.has_volume).then_some(0).or(self.host.volume.map(|it| it.written))?;
        if saved.resume?.volume_writes != volume_writes {
            return None;
        }
        self.ledger.has_taken_back = true;
        // The fence refuses the restore of an owner that has been replaced.
        let may_land = self.bucket.last(self.name) == self.host.owned;
        self.ledger.undid_what_was_seen |= may_land && self.ledger.seen_epoch > epoch;
        self.go_back(Machine { saved, ..machine })
    }
}
