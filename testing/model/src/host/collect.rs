//! `background::shares` and `audit`, and `Fence::collect_life`: letting go of what is no longer
//! needed.

use super::{AfterRead, AfterWrite, Task, Turn, read};
use crate::Safeguard;
use crate::bucket::{Pin, Write};
use crate::record::{Birth, Key, Machine, Name, Record, Share, Snapshot, State, Volume};

impl Turn<'_> {
    pub(super) fn drop_share(&mut self, last: Record) -> Option<Task> {
        let is_open = last.machine()?.share?.open;
        if !is_open && self.marks_closings() && self.bucket.closed_at < Some(last.key) {
            return Some(Task::MarkingClosed(last));
        }
        (!is_open || !self.world.upholds(Safeguard::CloseThenList))
            .then_some(Task::ListingPins(last))
    }

    /// Where each listing is of one instant the mark changes nothing, and only adds states.
    pub(super) fn marks_closings(&self) -> bool {
        self.world.has_slow_listings && self.world.upholds(Safeguard::ClosingMark)
    }

    /// `Fence::find_tombstone`. A machine's tombstone is a fence entry that nothing undoes, so finding it
    /// needs no steps of its own.
    pub(super) fn collect_life(&mut self, log: Name) -> Option<Task> {
        self.bucket.tombstones().rfind(|it| it.key.log == log).copied().map(Task::ListingPins)
    }

    /// `Fence::collect_together`. Each thing that it has read stays true, so it needs no steps of its own.
    pub(super) fn unpin_ahead(&mut self, log: Name) -> Option<Task> {
        let birth = self.bucket.pins.iter().map(|pin| pin.child).rfind(|it| it.key.log == log)?;
        (self.deleted(birth).is_some() && self.needs_nothing(birth)).then(|| {
            self.bucket.pins.retain(|pin| pin.child != birth);
            Task::Idle
        })
    }

    fn deleted(&self, birth: Birth) -> Option<Machine> {
        self.bucket.tombstones().find_map(|entry| match entry.state {
            State::Tombstone(machine) => machine.filter(|it| it.birth == birth),
            _ => None,
        })
    }

    /// `Link::need`.
    fn needs_nothing(&self, birth: Birth) -> bool {
        let Some(machine) = self.deleted(birth) else {
            return !self.world.upholds(Safeguard::OnlyDeletedForksNeedNothing);
        };
        let is_heir = |pin: &&Pin| machine.share.is_some_and(|share| share.id == pin.share);
        self.bucket.pins.iter().filter(is_heir).all(|pin| self.needs_nothing(pin.child))
    }

    pub(super) fn list_pins(&mut self, record: Record) -> Task {
        let share = machine_in(&record).and_then(|machine| machine.share).map(|share| share.id);
        let pins = self.bucket.pins.iter().filter(|pin| Some(pin.share) == share);
        self.after_pins(record, pins.copied().collect())
    }

    /// `Fence::is_pinned`, one pin at a time.
    pub(super) fn judge_pin(&mut self, record: Record, mut pins: Vec<Pin>) -> Task {
        let pin = pins.remove(0);
        let holds = match self.bucket.get(pin.child.key) {
            Some(found) => {
                let reads_redacted = self.world.upholds(Safeguard::RedactionKeepsTheBirth);
                found.birth() == Some(pin.child) && (reads_redacted || found.machine().is_some())
            }
            None => self.world.upholds(Safeguard::UnbornForksCount),
        };
        if holds {
            return self.conclude(record, true).unwrap_or_default();
        }
        self.bucket.pins.retain(|other| *other != pin);
        self.after_pins(record, pins)
    }

    fn after_pins(&mut self, record: Record, pins: Vec<Pin>) -> Task {
        match pins.is_empty() {
            true => self.conclude(record, false).unwrap_or_default(),
            false => Task::JudgingPins(record, pins),
        }
    }

    fn conclude(&mut self, record: Record, is_pinned: bool) -> Option<Task> {
        let machine = machine_in(&record)?;
        if record.machine().is_some() {
            return if is_pinned { None } else { self.commit(Machine { share: None, ..machine }) };
        }
        let share = machine.share.filter(|_| is_pinned);
        let shared: Vec<_> =
            share.iter().flat_map(|Share { snapshot, .. }| snapshot.packs()).collect();
        let inherited = share.and_then(|share| self.read_through(share));
        let mut kept = shared.clone();
        kept.retain(|&pack| inherited.is_none_or(|it| it.packs().any(|it| it == pack)));
        let kept =
            if self.world.upholds(Safeguard::TombstoneKeepsShares) { &kept[..] } else { &[] };
        if let Some(inherited) = inherited {
            self.narrow_pin(&record, machine.birth, inherited);
        }
        self.bucket.sweep(self.world, &record, kept);
        self.bucket.closed_at.take_if(|mark| mark.log == record.key.log);
        if shared.iter().all(|&pack| record.owns(pack))
            || !self.world.upholds(Safeguard::TombstoneKeepsItsPin)
        {
            self.bucket.pins.retain(|pin| pin.child != machine.birth);
        }
        let is_done = self.bucket.get(machine.birth.key).is_some_and(|it| it.machine().is_none());
        if machine.has_volume && !is_done {
            return Some(read(Name::Volume, AfterRead::Detach(machine.birth)));
        }
        self.redact_life(machine.birth);
        None
    }

    /// `Fence::read_through`. Each thing that it reads stays true, so it needs no steps of its own.
    fn read_through(&self, share: Share) -> Option<Snapshot> {
        let mut read = Snapshot::default();
        for pin in self.bucket.pins.iter().filter(|pin| pin.share == share.id) {
            let its = match self.bucket.get(pin.child.key) {
                None if self.world.upholds(Safeguard::UnbornForksReadAll) => return None,
                Some(born) if born.birth() == Some(pin.child) => {
                    pin.inherited.or(born.machine().map(|it| it.saved))?
                }
                _ => continue,
            };
            (read.memory, read.disk) = (read.memory.or(its.memory), read.disk.or(its.disk));
        }
        Some(read)
    }

    /// `Fence::narrow_pin`.
    fn narrow_pin(&mut self, record: &Record, birth: Birth, read: Snapshot) {
        let is_listed = |pack: &Key| {
            !record.owns(*pack) && self.world.upholds(Safeguard::PinListsAllThatIsInherited)
        };
        let (memory, disk) = (read.memory.filter(is_listed), read.disk.filter(is_listed));
        for pin in self.bucket.pins.iter_mut().filter(|pin| pin.child == birth) {
            pin.inherited = Some(Snapshot { memory, disk, resume: None });
        }
        self.bucket.pins.dedup();
    }

    fn redact_life(&mut self, birth: Birth) {
        let ends_it =
            |it: &&Record| matches!(it.state, State::Tombstone(Some(m)) if m.birth == birth);
        let tombstone = self.bucket.tombstones().find(ends_it).copied();
        if let Some(tombstone) = tombstone.filter(|_| self.world.redacts) {
            self.bucket.redact_life(&tombstone, birth);
        }
    }

    /// `Fence::detach_volume`.
    pub(super) fn detach(&mut self, tail: Record, birth: Birth) -> Option<Task> {
        let volume = tail.volume()?;
        let is_its = volume.holder == Some(birth)
            || !self.world.upholds(Safeguard::TombstoneFreesOnlyItsOwn);
        if !is_its || !self.world.upholds(Safeguard::TombstoneFencesItsVolume) {
            self.finish_tombstone(&tail, birth);
            return None;
        }
        let free = State::Volume(Volume { holder: None, ..volume });
        let claim = Record::fence_entry(Name::Volume, Some(tail), self.id, free);
        Some(Task::Writing(Write::claim(self.world, &tail, claim), AfterWrite::Detached(birth)))
    }

    /// Sweeps the volume up to `last`. The tombstone's intent record then goes, and nobody comes
    /// here again.
    pub(super) fn finish_tombstone(&mut self, last: &Record, birth: Birth) {
        self.sweep(last);
        self.ledger.cleared_holder = Some(birth);
        self.redact_life(birth);
    }

    /// `Audit::look`. The deleter may never tell anyone, so only this tells the replicas.
    pub(super) fn audit(&mut self, tail: Record, intent: Key) -> Option<Task> {
        (tail.key >= intent).then(|| {
            self.ledger.told_of_the_volumes_tombstone |= tail.volume().is_none();
            Task::Unmarking(intent)
        })
    }

    /// `Fence::narrow_own_pin`. A share does not say which of an ancestor's packs it has.
    pub(super) fn narrow_own_pin(&mut self, last: Record) -> Option<Task> {
        let machine = last.machine().filter(|machine| machine.origin.is_some())?;
        let is_inherited = |pack: &Key| !last.owns(*pack);
        let passes_on =
            machine.share.is_some_and(|it| it.snapshot.packs().any(|it| is_inherited(&it)));
        if passes_on && self.world.upholds(Safeguard::NarrowOnlyWithoutHeirs) {
            return None;
        }
        let (saved, kept) = (machine.saved, machine.checkpoint.unwrap_or_default());
        let memory = saved.memory.filter(is_inherited).or(kept.memory);
        let disk = saved.disk.filter(is_inherited).or(kept.disk);
        self.narrow_pin(&last, machine.birth, Snapshot { memory, disk, resume: None });
        Some(Task::Idle)
    }

    pub(super) fn unpin(&mut self, last: Record) -> Option<Task> {
        let machine = last.machine().filter(|machine| machine.origin.is_some())?;
        let inherits = last.packs().any(|pack| !last.owns(pack));
        (!inherits || !self.world.upholds(Safeguard::UnpinLast)).then(|| {
            self.bucket.pins.retain(|pin| pin.child != machine.birth);
            Task::Idle
        })
    }
}

fn machine_in(record: &Record) -> Option<Machine> {
    match record.state {
        State::Machine(machine) | State::Tombstone(Some(machine)) => Some(machine),
        _ => None,
    }
}
