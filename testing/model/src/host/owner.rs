//! `machine::owner`, `log_writer` and `disks`: what an owner does with its machine and its volume.

use super::{AfterRead, AfterWrite, Task, Turn, read};
use crate::bucket::Write;
use crate::record::{Key, Machine, Name, Record, Share, Snapshot, State, Volume};
use crate::{Op, Safeguard};

impl Turn<'_> {
    /// Fences the volume, and only then chooses between resuming and booting.
    pub(super) fn wake(&mut self) -> Task {
        let Some((_, machine)) = self.owned() else { return Task::Idle };
        if machine.has_volume && self.host.volume.is_none() {
            return read(Name::Volume, AfterRead::ClaimVolume);
        }
        let now = self.terms(machine.saved.disk);
        let resumed = machine.saved.resume.filter(|resume| {
            resume.volume_writes == now.volume_writes
                || !self.world.upholds(Safeguard::CompareVolumeWrites)
        });
        self.ledger.resumed_with_other_disks |=
            resumed.is_some_and(|resume| resume.saved_with != now.saved_with);
        self.host.is_open = true;
        Task::Idle
    }

    pub(super) fn obey(&mut self, op: Op) -> Option<Task> {
        let (last, mut machine) = self.owned()?;
        let (entry, saved) = (last.next(), machine.saved);
        match op {
            // Captures are committed in the order in which they were made.
            Op::Sleep | Op::Pause if self.host.is_open && self.host.capture.is_none() => {
                machine.saved.disk = self.host.staged_disk.take().or(saved.disk);
                let resume = self.terms(machine.saved.disk);
                if op == Op::Pause {
                    self.host.is_open = false;
                    self.host.frozen = Some((entry, resume, last.epoch));
                }
                (machine.saved.memory, machine.saved.resume) = (Some(entry), Some(resume));
                let waits = self.world.upholds(Safeguard::VolumeBeforeMemory);
                let writes = if waits { resume.volume_writes } else { 0 };
                return Some(self.once_durable(
                    writes,
                    self.entry(machine)?,
                    AfterWrite::Committed,
                ));
            }
            Op::Thaw => return self.thaw(saved, last.epoch),
            Op::Evict => return self.host.frozen.take().map(|_| self.wake()),
            Op::Flush if self.host.is_open => {
                (machine.saved.disk, self.host.staged_disk) = (Some(entry), None);
                machine
                    .saved
                    .resume
                    .take_if(|_| self.world.upholds(Safeguard::FlushWithdrawsMemory));
            }
            Op::StageDisk if self.host.is_open => self.host.staged_disk = Some(entry),
            Op::FlushStaged => {
                machine.saved.disk = Some(self.host.staged_disk.take()?);
                let withdraws = self.world.upholds(Safeguard::StagedFlushWithdrawsMemory);
                machine.saved.resume.take_if(|_| withdraws);
            }
            Op::BeginCapture if self.host.is_open && self.host.capture.is_none() => {
                self.host.capture = Some(self.terms(self.host.staged_disk.or(saved.disk)));
                return Some(Task::Idle);
            }
            Op::EndCapture => return self.end_capture(entry, machine),
            Op::Checkpoint if machine.checkpoint.is_none() => {
                machine.checkpoint = Some(saved.usable());
            }
            Op::DropCheckpoint => drop(machine.checkpoint.take()?),
            Op::Share if machine.share.is_none() => {
                let snapshot = machine.checkpoint.unwrap_or(saved.usable());
                let snapshot =
                    if machine.has_volume { snapshot.without_memory() } else { snapshot };
                machine.share = Some(Share { id: entry, open: true, snapshot });
            }
            Op::CloseShare => machine.share.as_mut().filter(|share| share.open)?.open = false,
            Op::Answer if self.host.is_open => return self.show_effect().map(|()| Task::Idle),
            Op::SetAside => return self.set_aside(last, machine),
            Op::Keep => return self.keep(last, machine),
            Op::TakeBack => return self.take_back(machine),
            Op::StopAwaiting => drop(machine.awaited.take()?),
            Op::Reclaim => return self.reclaim(last, machine),
            Op::DropShare => return self.drop_share(last),
            Op::NarrowPin => return self.narrow_own_pin(last),
            Op::Unpin => return self.unpin(last),
            Op::LoseGuest => return self.go_back(Machine { saved: saved.usable(), ..machine }),
            Op::Restore => return self.go_back(Machine { saved: machine.checkpoint?, ..machine }),
            Op::Release => {
                let unseen_since = self.host.unseen_since;
                let released = Machine { owner: None, held: [None; 2], unseen_since, ..machine };
                return self.resign(State::Machine(released));
            }
            Op::Delete => return self.resign(State::Tombstone(Some(machine))),
            _ => return None,
        }
        self.commit(machine)
    }

    fn thaw(&mut self, saved: Snapshot, epoch: u8) -> Option<Task> {
        let (memory, resume, frozen_in) = self.host.frozen.take()?;
        self.ledger.thawed_another_state |=
            saved.memory != Some(memory) || resume != self.terms(saved.disk) || frozen_in != epoch;
        (self.ledger.has_thawed, self.host.is_open) = (true, true);
        Some(Task::Idle)
    }

    fn end_capture(&mut self, entry: Key, mut machine: Machine) -> Option<Task> {
        let resume = self.host.capture.take()?;
        let (disk, saved_disk) = (resume.saved_with.0, machine.saved.disk);
        let captured = Snapshot { memory: Some(entry), disk, resume: Some(resume) };
        (machine.checkpoint, machine.saved) = (Some(captured), captured);
        self.host.staged_disk.take_if(|staged| Some(*staged) == disk);
        if saved_disk > disk {
            self.ledger.has_overtaken = true;
            machine.saved.disk = saved_disk;
            let withdraws = self.world.upholds(Safeguard::OvertakenCaptureIsNotResumed);
            machine.saved.resume.take_if(|_| withdraws);
        }
        Some(self.once_durable(resume.volume_writes, self.entry(machine)?, AfterWrite::Committed))
    }

    fn entry(&self, mut machine: Machine) -> Option<Record> {
        let captured_disk = self.host.capture.and_then(|capture| capture.saved_with.0);
        machine.held = [
            self.host.staged_disk.filter(|_| self.world.upholds(Safeguard::HoldStagedDisk)),
            captured_disk.filter(|_| self.world.upholds(Safeguard::HoldCapturedDisk)),
        ];
        let mut entry = self.host.owned?.then(self.id, State::Machine(machine));
        entry.deeds |= self.deed();
        Some(entry)
    }

    pub(super) fn commit(&mut self, machine: Machine) -> Option<Task> {
        let entry = self.entry(machine)?;
        if !self.world.upholds(Safeguard::CommitThenDelete) {
            self.bucket.discard_dropped(self.world, &self.host.owned?, &entry, true);
        }
        Some(Task::Writing(Write::append(entry), AfterWrite::Committed))
    }

    pub(super) fn committed(&mut self, entry: Record) {
        if let Some(before) = self.host.owned.replace(entry) {
            self.bucket.discard_dropped(self.world, &before, &entry, self.has_tenure());
        }
        if let Some(share) = entry.machine().and_then(|m| m.share).filter(|s| s.id == entry.key) {
            self.ledger.offered = Some(share);
        }
    }

    /// `Tenure`: whether entries that no fence entry follows may be deleted. The worst case is that
    /// the lease is renewed just after each commit, and ends as late as it can.
    fn has_tenure(&self) -> bool {
        let lease = self.owned().and_then(|(_, machine)| machine.owner);
        let has_ended = lease.is_some_and(|lease| self.bucket.ended.contains(&lease));
        let is_resigning = matches!(
            self.host.task,
            Task::Writing(_, AfterWrite::Resigned | AfterWrite::Overtook(_))
        );
        !(self.world.has_slow_listings && (has_ended || is_resigning))
            || !self.world.upholds(Safeguard::DeleteUnderTheLease)
    }

    fn once_durable(&self, writes: u8, entry: Record, then: AfterWrite) -> Task {
        let durable = self.host.volume.and_then(|volume| volume.last.volume());
        match durable.is_none_or(|durable| durable.writes >= writes) {
            true => Task::Writing(Write::append(entry), then),
            false => Task::AwaitingVolume(writes, entry, then),
        }
    }

    fn stop_answering(&mut self) {
        self.host.is_open &= !self.world.upholds(Safeguard::StopBeforeSending);
        (self.host.staged_disk, self.host.capture) = (None, None);
        self.end_frozen_guest();
    }

    fn end_frozen_guest(&mut self) {
        self.host.frozen.take_if(|_| self.world.upholds(Safeguard::FrozenGuestEnds));
    }

    pub(super) fn go_back(&mut self, machine: Machine) -> Option<Task> {
        self.stop_answering();
        let mut entry = self.entry(machine)?;
        entry.epoch += 1;
        Some(self.once_durable(self.terms(None).volume_writes, entry, AfterWrite::WentBack))
    }

    /// The second claim is written like any commit, and so comes after the host's commits in doubt.
    fn reclaim(&mut self, last: Record, machine: Machine) -> Option<Task> {
        self.leases[usize::from(self.incarnation())].has_ended().then_some(())?;
        self.bucket.note_end(self.world, self.incarnation());
        self.end_frozen_guest();
        self.host.new_lease = Some(self.leases.len() as u8);
        self.leases.push(self.world.new_lease());
        let mut claim = self.entry(Machine { owner: self.host.new_lease, ..machine })?;
        claim.epoch += 1;
        claim.is_fence = self.world.upholds(Safeguard::SecondClaimIsAFence);
        let tail = self.bucket.last(self.name)?;
        if !self.world.upholds(Safeguard::ReclaimAtOwnPosition) {
            claim.key = tail.next();
        }
        if !self.world.upholds(Safeguard::ReclaimByWriting) && tail == last {
            self.host.owned = Some(Record { state: claim.state, ..last });
            return Some(Task::Idle);
        }
        Some(Task::Writing(Write::append(claim), AfterWrite::Reclaimed))
    }

    /// The guest answers again once the volume has been claimed too.
    pub(super) fn reclaimed(&mut self, claim: Record) {
        self.committed(claim);
        // What had to stay for want of a lease may go now.
        if self.world.has_slow_listings {
            self.sweep(&claim);
            self.host.volume.inspect(|volume| self.sweep(&volume.last));
        }
        if let Some(volume) = &mut self.host.volume {
            volume.wanted_epoch = claim.epoch;
            self.begin_volume_commit();
        }
    }

    fn resign(&mut self, state: State) -> Option<Task> {
        self.stop_answering();
        let mut fence_entry = Record::fence_entry(self.name, self.host.owned, self.id, state);
        fence_entry.deeds |= self.deed();
        Some(Task::Writing(Write::append(fence_entry), AfterWrite::Resigned))
    }

    /// The commit may have landed, and been collected by a taker since. So this tombstone is a claim.
    pub(super) fn overtake(&mut self) -> Option<Task> {
        let Task::Writing(commit, AfterWrite::Committed) = self.host.task else { return None };
        let (last, machine) = self.owned()?;
        commit.abandon(self.bucket);
        let Task::Writing(mut tombstone, _) = self.resign(State::Tombstone(Some(machine)))? else {
            return None;
        };
        if self.world.upholds(Safeguard::OvertakerConfirms) {
            tombstone = Write::claim(self.world, &last, tombstone.record);
        }
        Some(Task::Writing(tombstone, AfterWrite::Overtook(commit.record)))
    }

    /// The commit has won, so the tombstone goes after it, and is made from it.
    pub(super) fn follow(&mut self, commit: Record) -> Task {
        self.host.owned = Some(commit);
        self.resign(State::Tombstone(commit.machine())).expect("an owner can always resign")
    }

    pub(super) fn let_go(&mut self) {
        (self.host.owned, self.host.is_open, self.host.unseen_since) = (None, false, None);
        (self.host.staged_disk, self.host.capture) = (None, None);
        self.end_frozen_guest();
        if let Some(commit) = self.host.volume.take().and_then(|volume| volume.commit) {
            commit.abandon(self.bucket);
        }
    }

    pub(super) fn write_volume(&mut self) -> Option<()> {
        let deed = self.deed();
        let volume = self.host.volume.as_mut().filter(|_| self.host.is_open)?;
        volume.written += 1;
        volume.contents |= deed;
        if !self.world.upholds(Safeguard::DurableAck) {
            self.ledger.acknowledge(Name::Volume, deed);
        }
        self.begin_volume_commit()
    }

    /// Whatever is written while one commit is under way goes into the next.
    fn begin_volume_commit(&mut self) -> Option<()> {
        let attached = self.host.volume.as_mut()?;
        let (last, volume) = (attached.last, attached.last.volume()?);
        let has_writes = attached.written > volume.writes;
        if attached.commit.is_none() && (has_writes || !attached.is_claimed()) {
            let data = if has_writes { Some(last.next()) } else { volume.data };
            let volume = Volume { data, writes: attached.written, ..volume };
            let entry = last.then(self.id, State::Volume(volume));
            let (deeds, epoch) = (attached.contents, attached.wanted_epoch);
            attached.commit = Some(Write::append(Record { deeds, epoch, ..entry }));
        }
        Some(())
    }

    pub fn time_out_volume(&mut self) -> Option<()> {
        self.host.volume?.commit?.time_out(self.world, self.bucket)
    }

    /// Makes the next call of the volume's commit.
    pub fn step_volume(&mut self) -> Option<()> {
        let may_delete = self.has_tenure();
        let attached = self.host.volume.as_mut()?;
        let commit = attached.commit.as_mut()?;
        match (commit.step(self.world, self.bucket, None), commit.record) {
            (None, _) => {}
            (Some(true), entry) => {
                self.bucket.discard_dropped(self.world, &attached.last, &entry, may_delete);
                self.ledger.acknowledge(Name::Volume, entry.deeds);
                (attached.last, attached.commit) = (entry, None);
                self.begin_volume_commit()?;
                if let Task::AwaitingVolume(writes, entry, then) = self.host.task {
                    self.host.task = self.once_durable(writes, entry, then);
                }
            }
            (Some(false), _) => self.lose_volume(),
        }
        Some(())
    }

    /// The guest dies of it, and a sleep that was waiting for the volume is not committed.
    fn lose_volume(&mut self) {
        let tail = self.bucket.last(self.name);
        let is_rightful = tail.is_some_and(|tail| tail.has_writer() && tail.author == self.id);
        self.ledger.refused_the_owners_volume |= is_rightful;
        (self.host.volume, self.host.is_open, self.host.frozen) = (None, false, None);
        match self.host.task {
            Task::AwaitingVolume(_, entry, then @ AfterWrite::WentBack) => {
                self.host.task = Task::Writing(Write::append(entry), then);
            }
            Task::AwaitingVolume(..) => self.host.task = Task::Idle,
            _ => {}
        }
    }
}
