//! A host's actor for one name, as `roost_node` runs it. It can be paused between any two calls.
//!
//! A crash needs no step of its own: it is a pause that never ends.

mod arrival;
mod collect;
mod owner;
mod superseded;

pub use self::superseded::SetAside;
use crate::bucket::{Bucket, Pin, Read, Write, insert};
use crate::promise::Ledger;
use crate::record::{Birth, Deeds, HostId, Key, Machine, Name, Record, Resume};
use crate::{Fleet, Op, World};

const MAX_OPS: u8 = 12;

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct Host {
    pub ops_begun: u8,
    pub task: Task,
    /// The entry that was the last of its log when the task's listing began, if one is under way.
    pub listing: Option<Record>,
    /// Its latest lease, unless that is its first, which has the host's own number.
    pub new_lease: Option<HostId>,
    /// The last entry that it committed, while it believes that it owns the machine.
    pub owned: Option<Record>,
    pub volume: Option<Attached>,
    /// Whether it has a guest whose answers it would release, given a live lease.
    pub is_open: bool,
    /// The entry that is to save its frozen guest's memory, the disks that this has seen, and the
    /// epoch in which it was frozen.
    pub frozen: Option<(Key, Resume, u8)>,
    /// The root disk that its guest has, if that has been staged and not saved.
    pub staged_disk: Option<Key>,
    /// The terms of a capture whose memory is still being uploaded. They name its root disk.
    pub capture: Option<Resume>,
    /// It knows that nobody has seen anything of the epochs after this one.
    pub unseen_since: Option<u8>,
}

/// A volume that has been claimed. Its commits go on beside the host's task.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Attached {
    last: Record,
    written: u8,
    /// The epoch that the volume is to be claimed again for.
    wanted_epoch: u8,
    pub contents: Deeds,
    pub commit: Option<Write>,
}

impl Attached {
    pub fn is_claimed(&self) -> bool {
        self.last.epoch >= self.wanted_epoch
    }
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub enum Task {
    #[default]
    Idle,
    Reading(Read, AfterRead),
    Writing(Write, AfterWrite),
    /// To take over from this tail, whose owner's lease is read next.
    ReadingLease(Record),
    /// To pad the log after this tail, whose owner's lease is read next.
    ReadingLeaseToPad(Record),
    /// To commit this, once so many writes of the volume are durable.
    AwaitingVolume(u8, Record, AfterWrite),
    /// For this birth.
    Pinning(Record),
    /// Before this tombstone of the volume.
    Marking(Write),
    /// This intent record, which has been looked into.
    Unmarking(Key),
    /// With the position of this record, whose share has closed.
    MarkingClosed(Record),
    /// For this birth, which has its pin.
    ReadingClosingMark(Record),
    /// Of the share in this record.
    ListingPins(Record),
    JudgingPins(Record, Vec<Pin>),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum AfterRead {
    TakeOver,
    Pad,
    Create(Op),
    /// Check that the share is open for this birth, in a record no older than this closing mark.
    CheckShare(Record, Option<Key>),
    FindHolder(Want),
    /// Judge the holder named in this tail of the volume.
    JudgeHolder(Want, Record),
    ClaimVolume,
    AbortBirth(Name),
    /// Free the volume of this deleted machine.
    Detach(Birth),
    Audit(Key),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum AfterWrite {
    TookOver,
    /// The first of two entries that only move the log on.
    Padded,
    Born,
    /// The volume, for this birth.
    Reserved(Record),
    AbortedBirth(Want),
    ClaimedVolume,
    Detached(Birth),
    Committed,
    WentBack,
    Reclaimed,
    Resigned,
    /// A tombstone, at the position of this commit.
    Overtook(Record),
    Nothing,
}

/// What an unattached volume is wanted for.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Want {
    Birth(Record),
    Delete,
}

/// One host, with all that it can touch in one step.
pub struct Turn<'a> {
    world: &'a World,
    id: HostId,
    name: Name,
    host: &'a mut Host,
    bucket: &'a mut Bucket,
    ledger: &'a mut Ledger,
    leases: &'a mut Vec<crate::lease::Lease>,
}

impl<'a> Turn<'a> {
    pub fn of(world: &'a World, fleet: &'a mut Fleet, id: HostId) -> Self {
        let Fleet { hosts, leases, bucket, ledger } = fleet;
        let (name, host) = (world.hosts[usize::from(id)].name, &mut hosts[usize::from(id)]);
        Self { world, id, name, host, bucket, ledger, leases }
    }

    /// Begins `op`, short of its first call. None if it makes no sense now.
    pub fn begin(&mut self, op: Op) -> Option<()> {
        self.host.ops_begun += 1;
        let is_owner = self.host.owned.is_some();
        self.host.task = match op {
            Op::WriteVolume => return self.write_volume(),
            Op::Overtake => self.overtake()?,
            _ if self.host.task != Task::Idle => return None,
            Op::TakeOver if !is_owner => read(self.name, AfterRead::TakeOver),
            Op::Pad if !is_owner => read(self.name, AfterRead::Pad),
            Op::Create | Op::CreateCopy | Op::CreateWithVolume | Op::Fork if !is_owner => {
                read(self.name, AfterRead::Create(op))
            }
            Op::DeleteVolume => read(Name::Volume, AfterRead::FindHolder(Want::Delete)),
            Op::AuditVolume => read(Name::Volume, AfterRead::Audit(*self.bucket.intents.first()?)),
            Op::AbortBirth(name) => read(name, AfterRead::AbortBirth(name)),
            Op::ClearTombstone(name) => self.collect_life(name)?,
            Op::UnpinAhead(name) => self.unpin_ahead(name)?,
            _ => self.obey(op)?,
        };
        Some(())
    }

    /// Begins the task's next call, if that is a listing, and leaves its end to a later step.
    pub fn begin_listing(&mut self) -> Option<()> {
        let log = match &self.host.task {
            Task::Reading(read, _) => read.lists(),
            Task::Writing(write, _) => write.lists(),
            _ => None,
        };
        self.host.listing.is_none().then_some(())?;
        self.host.listing = Some(self.bucket.last(log?)?);
        Some(())
    }

    /// Makes the task's next call. None if it is waiting.
    pub fn step(&mut self) -> Option<()> {
        let began = self.host.listing.take();
        self.host.task = match std::mem::take(&mut self.host.task) {
            Task::Idle | Task::AwaitingVolume(..) => return None,
            Task::Reading(mut read, then) => match read.step(self.world, self.bucket, began) {
                None => Task::Reading(read, then),
                Some(tail) => self.after_read(tail, then).unwrap_or_default(),
            },
            Task::Writing(mut write, then) => match write.step(self.world, self.bucket, began) {
                None => Task::Writing(write, then),
                Some(true) => self.after_write(write.record, then),
                Some(false) => self.after_refusal(write.record, then),
            },
            Task::ReadingLease(tail) => self.claim_machine(tail)?,
            Task::ReadingLeaseToPad(tail) => self.pad(Some(tail), AfterWrite::Padded)?,
            Task::Pinning(birth) => self.pin(birth)?,
            Task::Marking(tombstone) => {
                insert(&mut self.bucket.intents, tombstone.record.key);
                Task::Writing(tombstone, AfterWrite::Nothing)
            }
            Task::Unmarking(intent) => {
                self.bucket.intents.retain(|other| *other != intent);
                Task::Idle
            }
            Task::MarkingClosed(record) => {
                self.bucket.closed_at = self.bucket.closed_at.max(Some(record.key));
                Task::ListingPins(record)
            }
            Task::ReadingClosingMark(birth) => {
                let mark = self.bucket.closed_at;
                read(birth.machine()?.origin?.log, AfterRead::CheckShare(birth, mark))
            }
            Task::ListingPins(record) => self.list_pins(record),
            Task::JudgingPins(record, pins) => self.judge_pin(record, pins),
        };
        Some(())
    }

    /// Has the task's next call time out, if that is the write of an entry.
    pub fn time_out(&mut self) -> Option<()> {
        let Task::Writing(write, _) = &self.host.task else { return None };
        write.time_out(self.world, self.bucket)
    }

    /// None if the host gives up.
    fn after_read(&mut self, tail: Option<Record>, then: AfterRead) -> Option<Task> {
        match then {
            AfterRead::TakeOver => self.take_over(tail?),
            AfterRead::Pad => {
                self.pad(tail, AfterWrite::Padded).or(tail.map(Task::ReadingLeaseToPad))
            }
            AfterRead::Create(op) => self.create(tail, op),
            AfterRead::CheckShare(birth, mark) => {
                self.check_share(tail.filter(|tail| Some(tail.key) >= mark)?, birth)
            }
            AfterRead::FindHolder(want) => self.find_holder(tail?, want),
            AfterRead::JudgeHolder(want, volume) => self.judge_holder(tail, volume, want),
            AfterRead::ClaimVolume => self.claim_volume(tail?),
            AfterRead::AbortBirth(log) => self.abort_birth(log, tail, AfterWrite::Nothing),
            AfterRead::Detach(birth) => self.detach(tail?, birth),
            AfterRead::Audit(intent) => self.audit(tail?, intent),
        }
    }

    fn after_write(&mut self, record: Record, then: AfterWrite) -> Task {
        self.ledger.acknowledge(record.key.log, record.deeds);
        match then {
            AfterWrite::TookOver | AfterWrite::Born => {
                self.sweep(&record);
                self.took_over(record);
                self.host.owned = Some(record);
                return self.wake();
            }
            AfterWrite::Padded => {
                return self.pad(Some(record), AfterWrite::Nothing).unwrap_or_default();
            }
            AfterWrite::Reserved(birth) => {
                self.attach(record);
                return give_birth(birth);
            }
            AfterWrite::ClaimedVolume => {
                self.attach(record);
                return self.wake();
            }
            AfterWrite::WentBack => {
                self.committed(record);
                return self.wake();
            }
            AfterWrite::AbortedBirth(want) => {
                return read(Name::Volume, AfterRead::FindHolder(want));
            }
            AfterWrite::Detached(birth) => self.finish_tombstone(&record, birth),
            AfterWrite::Committed => self.committed(record),
            AfterWrite::Reclaimed => self.reclaimed(record),
            AfterWrite::Resigned | AfterWrite::Overtook(_) => self.let_go(),
            AfterWrite::Nothing => {}
        }
        Task::Idle
    }

    fn after_refusal(&mut self, record: Record, then: AfterWrite) -> Task {
        match then {
            AfterWrite::AbortedBirth(want) => {
                return read(Name::Volume, AfterRead::FindHolder(want));
            }
            AfterWrite::Born => {
                self.ledger.refused_a_birth_that_landed |= self.bucket.entries.contains(&record);
                self.let_go();
            }
            AfterWrite::Reclaimed => {
                let tail = self.bucket.last(self.name);
                self.ledger.killed_needlessly |= tail.is_some_and(|tail| tail.author == self.id);
                self.let_go();
            }
            AfterWrite::Overtook(commit) if self.bucket.get(commit.key) == Some(commit) => {
                return self.follow(commit);
            }
            AfterWrite::Committed
            | AfterWrite::WentBack
            | AfterWrite::Resigned
            | AfterWrite::Overtook(_) => self.let_go(),
            AfterWrite::TookOver
            | AfterWrite::Padded
            | AfterWrite::Reserved(_)
            | AfterWrite::ClaimedVolume
            | AfterWrite::Detached(_)
            | AfterWrite::Nothing => {}
        }
        Task::Idle
    }

    /// The lease that a claim by this host names as the owner.
    fn incarnation(&self) -> HostId {
        self.host.new_lease.unwrap_or(self.id)
    }

    /// Tells the latest operation from all others, of any host.
    fn op_number(&self) -> u8 {
        assert!(self.host.ops_begun < MAX_OPS, "a role has too many operations");
        self.id * MAX_OPS + self.host.ops_begun
    }

    fn deed(&self) -> Deeds {
        1 << self.op_number()
    }

    fn owned(&self) -> Option<(Record, Machine)> {
        self.host.owned.and_then(|record| Some((record, record.machine()?)))
    }

    /// The terms on which memory that is captured now, beside `disk`, may be resumed.
    fn terms(&self, disk: Option<Key>) -> Resume {
        let (volume_writes, contents) =
            self.host.volume.map_or((0, 0), |v| (v.written, v.contents));
        Resume { volume_writes, saved_with: (disk, contents) }
    }
}

fn read(log: Name, then: AfterRead) -> Task {
    Task::Reading(Read::List(log), then)
}

/// Nobody appends to an empty log or after a tombstone, so a birth needs no confirming.
fn give_birth(birth: Record) -> Task {
    Task::Writing(Write::append(birth), AfterWrite::Born)
}
