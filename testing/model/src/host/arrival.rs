//! `machine::arrival` and `volumes`: creating, forking, taking over, and getting the volume.

use super::{AfterRead, AfterWrite, Attached, Task, Turn, Want, give_birth, read};
use crate::bucket::{Pin, Write, insert};
use crate::record::{Birth, Machine, Name, Record, State, Volume};
use crate::{Op, Safeguard};

impl Turn<'_> {
    pub(super) fn take_over(&mut self, tail: Record) -> Option<Task> {
        tail.machine()?;
        Some(self.claim_machine(tail).unwrap_or(Task::ReadingLease(tail)))
    }

    /// The machine in `tail`, once its owner's lease has ended. That is final, so waiting is as good
    /// as asking.
    fn vacancy(&mut self, tail: Record) -> Option<Machine> {
        let machine = tail.machine()?;
        let has_ended = |owner| {
            owner == self.incarnation()
                || self.leases[usize::from(owner)]
                    .counts_as_ended(self.world, Safeguard::TakerReadsTheLease)
        };
        if !machine.owner.is_none_or(has_ended) && self.world.upholds(Safeguard::AwaitLeaseEnd) {
            return None;
        }
        if let Some(owner) = machine.owner.filter(|&owner| owner != self.incarnation()) {
            self.bucket.note_end(self.world, owner);
        }
        Some(machine)
    }

    /// One claim of `Log::pad_past` or `Log::pad_machine_past`. None until the owner's lease has
    /// ended. Nothing is read between one such claim and the next.
    pub(super) fn pad(&mut self, tail: Option<Record>, then: AfterWrite) -> Option<Task> {
        let mut claim = Record::fence_entry(self.name, tail, self.id, State::Tombstone(None));
        if let Some(tail) = tail.filter(|tail| tail.machine().is_some()) {
            claim.state = State::Machine(Machine { owner: None, ..self.vacancy(tail)? });
            claim.epoch += 1;
        }
        if !self.world.upholds(Safeguard::PaddingSkipsNothing) {
            claim.key.position.generation += 1;
        }
        let write = tail.map_or(Write::append(claim), |it| Write::claim(self.world, &it, claim));
        Some(Task::Writing(write, then))
    }

    /// None until the owner's lease has ended.
    pub(super) fn claim_machine(&mut self, tail: Record) -> Option<Task> {
        let machine = self.vacancy(tail)?;
        let machine = Machine {
            owner: Some(self.incarnation()),
            saved: machine.saved.usable(),
            held: [None; 2],
            awaited: self.awaited_after(tail, machine),
            unseen_since: self.unseen_after(tail, machine),
            ..machine
        };
        let mut claim =
            Record::fence_entry(self.name, Some(tail), self.id, State::Machine(machine));
        claim.epoch += 1;
        Some(Task::Writing(Write::claim(self.world, &tail, claim), AfterWrite::TookOver))
    }

    pub(super) fn create(&mut self, tail: Option<Record>, op: Op) -> Option<Task> {
        let is_copy = op == Op::CreateCopy;
        if tail
            .is_some_and(|tail| tail.machine().is_some() || is_copy && self.has_tombstone_of(tail))
        {
            return None;
        }
        let share = if op == Op::Fork { Some(self.ledger.offered?) } else { None };
        let mut birth = Record::fence_entry(self.name, tail, self.id, State::Tombstone(None));
        birth.epoch += 1;
        birth.deeds |= self.deed();
        birth.state = State::Machine(Machine {
            birth: Birth { key: birth.key, nonce: self.op_number(), is_copy },
            owner: Some(self.incarnation()),
            has_volume: op == Op::CreateWithVolume,
            saved: share.map(|share| share.snapshot).unwrap_or_default(),
            checkpoint: None,
            share: None,
            held: [None; 2],
            origin: share.map(|share| share.id),
            awaited: None,
            superseded: None,
            unseen_since: None,
        });
        Some(match (op, share) {
            (_, Some(_)) if self.world.upholds(Safeguard::PinThenCheck) => Task::Pinning(birth),
            (_, Some(share)) => read(share.id.log, AfterRead::CheckShare(birth, None)),
            (Op::CreateWithVolume, _) => {
                read(Name::Volume, AfterRead::FindHolder(Want::Birth(birth)))
            }
            _ => give_birth(birth),
        })
    }

    /// `Log::has_tombstone_of`. A tombstone never changes and is never deleted, so reading one
    /// needs no step.
    fn has_tombstone_of(&self, tail: Record) -> bool {
        let is_read = |entry: &&Record| {
            entry.key == tail.key
                || entry.key.log == tail.key.log
                    && entry.key < tail.key
                    && self.world.upholds(Safeguard::CreateReadsEarlierTombstones)
        };
        let is_it =
            |entry: &Record| matches!(entry.state, State::Tombstone(Some(it)) if it.birth.is_copy);
        self.world.upholds(Safeguard::CreateKnowsItsTombstone)
            && self.bucket.entries.iter().filter(is_read).any(is_it)
    }

    pub(super) fn pin(&mut self, birth: Record) -> Option<Task> {
        let child = birth.machine()?;
        let share = child.origin?;
        insert(&mut self.bucket.pins, Pin { share, child: child.birth, inherited: None });
        Some(match self.world.upholds(Safeguard::PinThenCheck) {
            true if self.marks_closings() => Task::ReadingClosingMark(birth),
            true => read(share.log, AfterRead::CheckShare(birth, None)),
            false => give_birth(birth),
        })
    }

    pub(super) fn check_share(&mut self, parent: Record, birth: Record) -> Option<Task> {
        let origin = birth.machine()?.origin?;
        parent.machine()?.share.filter(|share| share.id == origin && share.open)?;
        let is_pinned = self.world.upholds(Safeguard::PinThenCheck);
        Some(if is_pinned { give_birth(birth) } else { Task::Pinning(birth) })
    }

    pub(super) fn find_holder(&mut self, tail: Record, want: Want) -> Option<Task> {
        match tail.volume()?.holder {
            Some(holder) => Some(read(holder.key.log, AfterRead::JudgeHolder(want, tail))),
            None => self.seize(tail, want),
        }
    }

    /// `Fence::outcome_of`, and what `unattached` does about each birth_outcome.
    pub(super) fn judge_holder(
        &mut self,
        tail: Option<Record>,
        volume: Record,
        want: Want,
    ) -> Option<Task> {
        let holder = volume.volume()?.holder?;
        let is_pending = tail.is_none_or(|tail| tail.key < holder.key);
        if tail.and_then(|tail| tail.machine()).is_some_and(|machine| machine.birth == holder) {
            None
        } else if is_pending && self.world.upholds(Safeguard::AbortBirthFirst) {
            self.abort_birth(holder.key.log, tail, AfterWrite::AbortedBirth(want))
        } else {
            self.seize(volume, want)
        }
    }

    pub(super) fn abort_birth(
        &mut self,
        log: Name,
        tail: Option<Record>,
        then: AfterWrite,
    ) -> Option<Task> {
        let is_vacant = tail.is_none_or(|tail| tail.machine().is_none());
        let tombstone = Record::fence_entry(log, tail, self.id, State::Tombstone(None));
        is_vacant.then(|| Task::Writing(Write::append(tombstone), then))
    }

    fn seize(&mut self, tail: Record, want: Want) -> Option<Task> {
        let mut claim =
            Record::fence_entry(Name::Volume, Some(tail), self.id, State::Tombstone(None));
        let Want::Birth(birth) = want else {
            let tombstone = Write::claim(self.world, &tail, claim);
            return Some(match self.world.upholds(Safeguard::MarkBeforeTombstone) {
                true => Task::Marking(tombstone),
                false => Task::Writing(tombstone, AfterWrite::Nothing),
            });
        };
        let holder = Some(birth.machine()?.birth);
        (claim.epoch, claim.state) =
            (birth.epoch, State::Volume(Volume { holder, ..tail.volume()? }));
        Some(Task::Writing(Write::claim(self.world, &tail, claim), AfterWrite::Reserved(birth)))
    }

    pub(super) fn claim_volume(&mut self, tail: Record) -> Option<Task> {
        let (record, machine) = self.owned()?;
        let is_anothers = tail.volume()?.holder != Some(machine.birth);
        if is_anothers && self.world.upholds(Safeguard::VolumeHolderRule)
            || tail.epoch > record.epoch && self.world.upholds(Safeguard::VolumeEpochRule)
        {
            return None;
        }
        if !self.world.upholds(Safeguard::FenceTheVolume) {
            self.attach(tail);
            return Some(self.wake());
        }
        let mut claim = Record::fence_entry(Name::Volume, Some(tail), self.id, tail.state);
        claim.epoch = record.epoch;
        Some(Task::Writing(Write::claim(self.world, &tail, claim), AfterWrite::ClaimedVolume))
    }

    pub(super) fn attach(&mut self, last: Record) {
        self.sweep(&last);
        let written = last.volume().map_or(0, |volume| volume.writes);
        let (wanted_epoch, contents) = (last.epoch, last.deeds);
        self.host.volume = Some(Attached { last, written, wanted_epoch, contents, commit: None });
    }

    /// `collect::garbage`.
    pub(super) fn sweep(&mut self, claim: &Record) {
        self.bucket.sweep(self.world, claim, &claim.packs().collect::<Vec<_>>());
    }
}
